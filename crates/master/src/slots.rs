//! The master's slots: which of them it serves, and which it only keeps for their next owner.

use crate::Turn;
use crate::migrating::Outgoing;
use crate::takeover::Takeovers;
use scatterback_log::{Log, SlotState, lots};
use scatterback_probes::Mutant;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{AssignmentId, LogId, Slot, SlotRange, SlotSet};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Slots {
    /// This master's, in the last map.
    assignments: BTreeSet<AssignmentId>,
    /// Those that are wholly served. This is all that most requests look at.
    open: SlotSet,
    /// Those that the log has entries for: its own, and those that are migrating away or dormant.
    kept: SlotSet,
    /// Other masters' assignments that have this log as a source.
    migrating_out: BTreeMap<AssignmentId, Outgoing>,
    /// How many of the kept slots are only there in case they return to this woken master.
    dormant_count: usize,
}

impl Slots {
    #[inline]
    pub fn is_open(&self, slot: Slot) -> bool {
        self.open.contains(slot)
    }

    pub fn open(&mut self, slots: SlotRange) {
        self.open.extend(Some(slots));
    }

    pub fn all_open(&self) -> &SlotSet {
        &self.open
    }

    pub fn open_count(&self) -> usize {
        self.open.count()
    }

    pub fn kept_count(&self) -> usize {
        self.kept.count() - self.dormant_count
    }

    pub fn has_dormant(&self) -> bool {
        self.dormant_count > 0
    }

    pub fn migrating_out(&self) -> &BTreeMap<AssignmentId, Outgoing> {
        &self.migrating_out
    }

    /// Whether this map gives the master an assignment that it does not have yet.
    pub fn would_gain(&self, me: LogId, map: &ClusterMap) -> bool {
        let mut own = map.assignments().filter(|it| it.log == me);
        own.any(|it| !self.assignments.contains(&it.id))
    }

    /// The map may have skipped any number of versions, so this compares states and not changes.
    /// `earlier` is the dead log whose memory this master has kept.
    pub fn follow_map(
        &mut self,
        (me, earlier): (LogId, Option<LogId>),
        log: &mut Log,
        takeovers: &mut Takeovers,
        turn: &Turn,
    ) {
        let old = std::mem::take(self);
        // Slots that may still have to be marked as owned in the log. They are kept as ranges and
        // not by id, because assignments are cut when slots move, and merged when sources are
        // dropped.
        let mut unowned: Vec<SlotRange> = takeovers.slots().collect();
        let mut with_sources = Vec::new();
        for assignment in turn.map.assignments() {
            let slots = assignment.slots;
            if assignment.log == me {
                if !old.assignments.contains(&assignment.id) {
                    log.adopt(slots, assignment.epoch, SlotState::Replaying);
                    unowned.push(slots);
                }
                if assignment.sources.is_empty() {
                    if unowned.iter().any(|it| it.overlaps(slots)) {
                        log.set_state(slots, SlotState::Owned);
                    }
                    self.open(slots);
                } else {
                    with_sources.push(assignment);
                }
                self.assignments.insert(assignment.id);
            } else if let Some(source) = assignment.sources.iter().find(|it| it.log == me) {
                let goes_home = source.is_complete || assignment.is_return();
                let mut outgoing = old.migrating_out.get(&assignment.id).copied();
                if outgoing.is_none() {
                    log.hand_over(slots, source.epoch);
                    if assignment.sources.len() > 1
                        && !goes_home
                        && let Some(up_to) = takeovers.inherited_up_to(slots.first)
                    {
                        log.shed(slots, up_to);
                    }
                }
                let outgoing = *outgoing.get_or_insert_with(|| Outgoing {
                    slots,
                    only_above: (assignment.is_return())
                        .then(|| takeovers.written_above(slots.first)),
                });
                self.migrating_out.insert(assignment.id, outgoing);
                if Mutant::ServeWhileMigrating.is_on() {
                    self.open(slots);
                }
            } else if earlier.is_some_and(|it| assignment.epoch_of_return(it, me).is_some()) {
                self.dormant_count += slots.count();
            } else {
                continue;
            }
            self.kept.extend(Some(slots));
        }
        takeovers.follow_map(&with_sources, log, turn);
        self.open.extend(takeovers.open_slots());
        for slot in old.kept.without(&self.kept) {
            log.drop_slots(SlotRange {
                first: slot,
                last: slot,
            });
        }
        if old.kept.without(&self.kept).next().is_some() {
            // Slots that have left uncopied leave their replayed buffers behind.
            lots::discard_once_dropped(log);
        }
    }
}
