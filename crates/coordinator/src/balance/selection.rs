//! Choosing which of a donor's slots to move, so that the map keeps few ranges.

use super::load::MOVE_BYTES_MAX;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::SlotLoad;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{NodeId, Slot, SlotRange};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// What an empty slot weighs, in bytes, so that an empty cluster evens out too.
pub const SLOT_WEIGHT: u64 = 32;

/// A donor's slots that are free to move.
pub struct Holdings {
    runs: Vec<Run>,
    loads: BTreeMap<Slot, SlotLoad>,
}

/// How much to move. The first three are weights.
#[derive(Clone, Copy)]
pub struct Quota {
    pub least: u64,
    pub wanted: u64,
    pub most: u64,
    /// The bytes that the target has room for.
    pub room: u64,
    /// Slots with this many requests a second stay where they are.
    pub hot: u32,
}

struct Run {
    slots: SlotRange,
    /// Whether the target owns the slot before it, and the one after it.
    borders_target: (bool, bool),
}

impl Holdings {
    /// `free` is in the order of its slots.
    pub fn new(
        map: &ClusterMap,
        free: &[SlotRange],
        loads: &[SlotLoad],
        target: NodeId,
    ) -> Holdings {
        let is_targets = |index: Option<usize>| {
            let slot = index.filter(|&index| index < SLOT_COUNT).map(Slot::at);
            slot.and_then(|slot| map.assignment_of(slot))
                .is_some_and(|assignment| assignment.node == target)
        };
        let runs = free
            .chunk_by(|one, next| one.last.index() + 1 == next.first.index())
            .map(|run| {
                let (first, last) = (run[0].first, run[run.len() - 1].last);
                let borders_target = (
                    is_targets(first.index().checked_sub(1)),
                    is_targets(Some(last.index() + 1)),
                );
                Run {
                    slots: SlotRange { first, last },
                    borders_target,
                }
            });
        Holdings {
            runs: runs.collect(),
            loads: loads.iter().map(|load| (load.slot, *load)).collect(),
        }
    }

    /// Slots from the ends of runs: first from those that border the target's, then from the
    /// shortest.
    pub fn edges(
        mut self,
        Quota {
            least,
            wanted,
            most,
            mut room,
            hot,
        }: Quota,
    ) -> Vec<SlotRange> {
        self.runs.sort_by_key(|run| {
            (
                Reverse(u8::from(run.borders_target.0) + u8::from(run.borders_target.1)),
                run.slots.count(),
            )
        });
        let (mut taken, mut ranges) = (0, Vec::new());
        for run in &self.runs {
            let mut slots: Vec<Slot> = run.slots.iter().collect();
            if run.borders_target == (false, true) {
                slots.reverse();
            }
            let mut chosen = Vec::new();
            for slot in slots {
                let weight = self.weight(slot);
                let is_enough = taken > 0 && taken + weight / 2 > wanted;
                if !is_enough
                    && self.requests(slot) < hot
                    && taken + weight <= most
                    && weight - SLOT_WEIGHT <= room
                {
                    (taken, room) = (taken + weight, room - (weight - SLOT_WEIGHT));
                    chosen.push(slot);
                } else if !chosen.is_empty() {
                    break;
                }
            }
            ranges.extend(
                chosen
                    .iter()
                    .min()
                    .zip(chosen.iter().max())
                    .map(|(&first, &last)| SlotRange { first, last }),
            );
            // What is left is not worth another range.
            if taken > 0 && taken >= wanted - wanted / 8 {
                break;
            }
        }
        if taken >= least { ranges } else { Vec::new() }
    }

    /// As many slots, in order, as weigh `most`, have `room` bytes and make one move. Empty slots
    /// need no room, or a full node would take them a few at a time, while other moves waited.
    pub fn front(&self, most: u64, room: u64) -> Vec<SlotRange> {
        let (mut taken, mut bytes, mut front) = (0, 0, Vec::new());
        for range in self.runs.iter().map(|run| run.slots) {
            let fits = |slot: &Slot| {
                let most = if taken == 0 {
                    most
                } else {
                    most.min(MOVE_BYTES_MAX)
                };
                taken += self.weight(*slot);
                bytes += self.weight(*slot) - SLOT_WEIGHT;
                taken <= most && bytes <= room
            };
            let last = range.iter().take_while(fits).last();
            front.extend(last.map(|last| SlotRange { last, ..range }));
            if last != Some(range.last) {
                break;
            }
        }
        front
    }

    /// The busiest slots that have `least` requests a second each, `most` together, fit in `room`
    /// bytes and make one move.
    pub fn hottest(&self, mut most: u32, least: u32, room: u64) -> Vec<SlotLoad> {
        let is_free = |load: &&SlotLoad| self.runs.iter().any(|run| run.slots.contains(load.slot));
        let mut loads: Vec<_> = self
            .loads
            .values()
            .filter(|load| load.requests_per_second >= least)
            .filter(is_free)
            .collect();
        loads.sort_by_key(|load| Reverse(load.requests_per_second));
        let mut bytes = 0u64;
        let take = |load: &SlotLoad| {
            let room = if bytes == 0 {
                room
            } else {
                room.min(MOVE_BYTES_MAX)
            };
            let with_it = bytes.checked_add(load.bytes).filter(|&sum| sum <= room);
            (most, bytes) = most.checked_sub(load.requests_per_second).zip(with_it)?;
            Some(*load)
        };
        loads.into_iter().filter_map(take).collect()
    }

    fn weight(&self, slot: Slot) -> u64 {
        self.loads
            .get(&slot)
            .map_or(0, |load| load.bytes.min(u64::MAX >> 16))
            + SLOT_WEIGHT
    }

    fn requests(&self, slot: Slot) -> u32 {
        self.loads
            .get(&slot)
            .map_or(0, |load| load.requests_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::map::{Assignment, MapChange};
    use scatterback_protocol::{AssignmentId, LogId};

    /// Node 1 has slots 0-99 and 200-209, node 2 has 100-199, and node 3 the rest. Slot 50 is busy.
    fn holdings(target: u32) -> Holdings {
        let mut map = ClusterMap::default();
        for (id, (node, first, last)) in
            (1..).zip([(1, 0, 99), (2, 100, 199), (1, 200, 209), (3, 210, 16_383)])
        {
            let slots = SlotRange {
                first: Slot::at(first),
                last: Slot::at(last),
            };
            let assignment = Assignment {
                id: AssignmentId(id),
                epoch: AssignmentId(id),
                slots,
                node: NodeId(node),
                log: LogId(node.into()),
                sources: vec![],
                awaits_copies: false,
            };
            map.apply(MapChange::Assignment(assignment));
        }
        let load = |slot| SlotLoad {
            slot: Slot::at(slot),
            bytes: 1000 - SLOT_WEIGHT,
            requests_per_second: if slot == 50 { 900 } else { 1 },
        };
        let free: Vec<_> = map
            .assignments()
            .filter(|it| it.log == LogId(1))
            .map(|it| it.slots)
            .collect();
        Holdings::new(
            &map,
            &free,
            &(0..100).chain(200..210).map(load).collect::<Vec<_>>(),
            NodeId(target),
        )
    }

    fn quota(wanted: u64) -> Quota {
        Quota {
            least: 0,
            wanted,
            most: u64::MAX,
            room: u64::MAX,
            hot: 100,
        }
    }

    fn text(ranges: Vec<SlotRange>) -> Vec<String> {
        ranges.iter().map(SlotRange::to_string).collect()
    }

    #[test]
    fn slots_next_to_the_targets_go_first_and_short_runs_go_whole() {
        assert_eq!(text(holdings(2).edges(quota(30_000))), ["200-209", "80-99"]);
        assert_eq!(text(holdings(3).edges(quota(4_000))), ["206-209"]);
    }

    #[test]
    fn a_busy_slot_moves_only_for_its_requests() {
        assert_eq!(text(holdings(2).edges(quota(90_000))), ["200-209", "51-99"]);
        assert!(
            matches!(holdings(2).hottest(1000, 50, u64::MAX)[..], [load] if load.slot == Slot::at(50))
        );
        assert!(holdings(2).hottest(800, 50, u64::MAX).is_empty());
    }

    #[test]
    fn slots_fail_back_in_order_for_as_long_as_they_fit() {
        assert_eq!(
            text(holdings(2).front(u64::MAX, u64::MAX)),
            ["0-99", "200-209"]
        );
        assert_eq!(
            text(holdings(2).front(102_500, u64::MAX)),
            ["0-99", "200-201"]
        );
        assert!(holdings(2).front(900, u64::MAX).is_empty());
        assert!(holdings(2).front(u64::MAX, 900).is_empty());
    }

    #[test]
    fn empty_slots_fail_back_to_a_full_node_all_at_once() {
        let mut holdings = holdings(2);
        holdings.loads.retain(|slot, _| slot.index() >= 205);
        assert_eq!(text(holdings.front(u64::MAX, 0)), ["0-99", "200-204"]);
    }

    #[test]
    fn nothing_moves_that_does_not_fit() {
        assert!(
            holdings(2)
                .edges(Quota {
                    room: 900,
                    ..quota(30_000)
                })
                .is_empty()
        );
        assert!(
            holdings(2)
                .edges(Quota {
                    least: 5000,
                    most: 4000,
                    ..quota(30_000)
                })
                .is_empty()
        );
    }
}
