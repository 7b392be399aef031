//! Remembers the *preferred owner* of slots that a death or a departure has *displaced*. A node
//! that returns gets back the very slots that it lost, so that a crash or a restart leaves the map
//! with the ranges that it had. See `journal/slot-ranges.md`.
//!
//! This is only a hint, and is not stored. Without it a node is filled with whatever others can
//! spare.

use rangemap::RangeMap;
use scatterback_protocol::map::{Assignment, ClusterMap};
use scatterback_protocol::{NodeId, Slot, SlotRange, Time};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// After this long away from their preferred owner, slots belong where they are.
const CLAIM_LASTS: Duration = Duration::from_secs(3600);

/// Only a death or a departure makes a claim, and a failback ends it. So failbacks come to an
/// end.
#[derive(Default)]
pub struct PreferredOwners {
    claims: RangeMap<usize, Claim>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Claim {
    preferred: NodeId,
    until: Time,
}

impl PreferredOwners {
    pub fn follow_map(&mut self, map: &ClusterMap, now: Time) {
        let claims = std::mem::take(&mut self.claims).into_iter();
        self.claims = claims.filter(|(_, claim)| now < claim.until).collect();
        for assignment in map.assignments() {
            if map
                .owner(assignment)
                .is_some_and(|owner| owner.is_in_service())
            {
                self.forget(assignment.slots, assignment.node);
            } else {
                // What it had only inherited still belongs to the first owner.
                for gap in self
                    .claims
                    .gaps(&indices(assignment.slots))
                    .collect::<Vec<_>>()
                {
                    self.claims.insert(
                        gap,
                        Claim {
                            preferred: assignment.node,
                            until: now + CLAIM_LASTS,
                        },
                    );
                }
            }
        }
        self.adopt(map);
    }

    /// The parts of an assignment that have another preferred owner, each with that owner.
    pub fn displaced(&self, assignment: &Assignment) -> impl Iterator<Item = (SlotRange, NodeId)> {
        let claims = self.claims.overlapping(indices(assignment.slots));
        claims
            .filter(|(_, claim)| claim.preferred != assignment.node)
            .map(|(claimed, claim)| {
                let (first, last) = (Slot::at(claimed.start), Slot::at(claimed.end - 1));
                (
                    SlotRange {
                        first: first.max(assignment.slots.first),
                        last: last.min(assignment.slots.last),
                    },
                    claim.preferred,
                )
            })
    }

    /// Ends a node's claims on these slots.
    pub fn forget(&mut self, slots: SlotRange, preferred: NodeId) {
        let slots = indices(slots);
        let claims = self
            .claims
            .overlapping(&slots)
            .filter(|(_, claim)| claim.preferred == preferred);
        for claimed in claims
            .map(|(claimed, _)| claimed.clone())
            .collect::<Vec<_>>()
        {
            self.claims
                .remove(claimed.start.max(slots.start)..claimed.end.min(slots.end));
        }
    }

    /// A new node takes the place of one that is away.
    fn adopt(&mut self, map: &ClusterMap) {
        let staying = || map.up().filter(|member| member.is_in_service());
        let owners: BTreeSet<NodeId> = self
            .claims
            .iter()
            .map(|(_, claim)| claim.preferred)
            .collect();
        let absent = &owners - &staying().map(|member| member.id).collect();
        if absent.is_empty() {
            return;
        }
        let placed: BTreeSet<NodeId> = map
            .assignments()
            .map(|assignment| assignment.node)
            .chain(owners)
            .collect();
        let new =
            staying().filter(|member| !member.profile.starts_empty && !placed.contains(&member.id));
        for (absent, new) in absent.into_iter().zip(new) {
            for (slots, claim) in self
                .claims
                .clone()
                .into_iter()
                .filter(|(_, claim)| claim.preferred == absent)
            {
                self.claims.insert(
                    slots,
                    Claim {
                        preferred: new.id,
                        ..claim
                    },
                );
            }
        }
    }
}

fn indices(slots: SlotRange) -> Range<usize> {
    slots.first.index()..slots.last.index() + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::member;
    use scatterback_protocol::map::{MapChange, Member};
    use scatterback_protocol::{AssignmentId, LogId};

    #[derive(Default)]
    struct Story {
        map: ClusterMap,
        owners: PreferredOwners,
        now: Time,
    }

    impl Story {
        /// Nodes 1, 2 and 3 have a hundred slots each. Then node 1 dies, and node 2 inherits.
        fn new() -> Story {
            let mut story = Story::default();
            for node in 1..=3 {
                story.set(node, true);
                story.give(node, node as usize * 100..node as usize * 100 + 100);
            }
            story.set(1, false);
            story.give(2, 100..200);
            story
        }

        fn set(&mut self, node: u32, up: bool) {
            self.apply(MapChange::Member(Member { up, ..member(node) }));
        }

        fn give(&mut self, node: u32, slots: Range<usize>) {
            let slots = SlotRange {
                first: Slot::at(slots.start),
                last: Slot::at(slots.end - 1),
            };
            let (id, log) = (AssignmentId(1), LogId(node.into()));
            self.apply(MapChange::Assignment(Assignment {
                id,
                epoch: id,
                slots,
                node: NodeId(node),
                log,
                sources: vec![],
                awaits_copies: false,
            }));
        }

        fn apply(&mut self, change: MapChange) {
            self.map.apply(change);
            self.owners.follow_map(&self.map, self.now);
        }

        fn displaced(&self) -> Vec<String> {
            let displaced = self
                .map
                .assignments()
                .flat_map(|assignment| self.owners.displaced(assignment));
            displaced
                .map(|(slots, preferred)| format!("{slots} of {preferred}"))
                .collect()
        }
    }

    #[test]
    fn the_first_owner_keeps_its_claim_until_the_slots_are_back() {
        let mut story = Story::new();
        story.set(2, false);
        story.give(3, 100..300);
        assert_eq!(story.displaced(), ["100-199 of 1", "200-299 of 2"]);
        story.set(1, true);
        story.give(1, 100..150);
        story.give(3, 100..150);
        assert_eq!(story.displaced(), ["150-199 of 1", "200-299 of 2"]);
    }

    #[test]
    fn one_new_node_takes_the_place_of_one_that_is_away() {
        let mut story = Story::new();
        story.set(4, true);
        story.set(5, true);
        story.set(1, true);
        assert_eq!(story.displaced(), ["100-199 of 4"]);
    }

    #[test]
    fn claims_lapse() {
        let mut story = Story::new();
        story.now = story.now + CLAIM_LASTS;
        story.set(1, true);
        assert!(story.displaced().is_empty());
    }
}
