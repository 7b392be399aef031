//! Sending a dead node's slots home before their recovery masters have copied them.
//!
//! A dead log keeps its three replicas for as long as it is a source, so copying it is not urgent.
//! If the node returns within seconds, that copy would be made for nothing. So the coordinator has
//! the recovery masters put it off, and then moves each whole assignment home with the dead log
//! still as a source. See `journal/fewer-bytes.md`.

use crate::Turn;
use crate::active::Active;
use crate::shares::MOVE_BYTES_MAX;
use crate::state::Change;
use scatterback_probes::Mark;
use scatterback_protocol::map::{Assignment, Duty, MapChange, Member, Source};
use scatterback_protocol::message::{SlotLoad, ToMaster, ToNode};
use scatterback_protocol::{AssignmentId, LogId};
use std::collections::BTreeSet;

/// A node that has returned takes slots from so many logs at once.
const MOVES_HOME_MAX: usize = 2;

impl Active {
    /// The assignment's owner has said that it has replayed a source.
    pub fn postpone_copying(&mut self, id: AssignmentId, turn: &mut Turn) {
        let map = &self.ledger.draft.map;
        let Some(assignment) = map.assignments().find(|it| it.id == id) else {
            return;
        };
        let (Some(owner), [source]) = (map.owner(assignment), &assignment.sources[..]) else {
            return;
        };
        let (timing, home) = (turn.config.timing, self.home_of(assignment, turn));
        let wanted = home.map(|home| match home.up {
            true => timing.copy_delay_once_back(),
            false => timing.copy_delay(),
        });
        let targets = home
            .filter(|home| self.may_take(home))
            .map(|home| vec![(home.log, home.profile.peer_addr)]);
        let (owner, recovery) = (
            owner.profile.peer_addr,
            self.recoveries.get_mut(&source.log),
        );
        let Some(time) = recovery.and_then(|it| it.postpone_copying(wanted, turn)) else {
            return;
        };
        turn.out.send(
            owner,
            ToMaster::Postpone {
                assignment: id,
                time,
            },
        );
        if let Some(targets) = targets.filter(|_| !time.is_zero()) {
            turn.out.send(owner, ToNode::WantLoads { targets });
        }
    }

    /// A recovery master has said what it holds and whom it reaches. Returns whether it has such slots.
    pub fn send_home_uncopied(
        &mut self,
        log: LogId,
        loads: &[SlotLoad],
        reached: &[LogId],
        turn: &Turn,
    ) -> bool {
        let owned = self
            .ledger
            .draft
            .map
            .assignments()
            .filter(|it| it.log == log);
        let guests = owned.filter_map(|it| Some((it.clone(), self.home_of(it, turn)?)));
        let mut guests: Vec<_> = guests
            .filter(|(_, home)| self.may_take(home) && reached.contains(&home.log))
            .map(|(it, home)| (it, home.id, home.log))
            .collect();
        let Some(&(_, node, home_log)) = guests.first() else {
            return false;
        };
        guests.retain(|&(_, home, _)| home == node);
        let shares = self.survey(turn, |_| true).map(|survey| survey.shares);
        let Some(share) = shares
            .into_iter()
            .flatten()
            .find(|share| share.node == node)
        else {
            return false;
        };
        let (epoch, mut moved_bytes) = (self.ledger.draft.last_assignment.next(), 0);
        for (old, ..) in guests {
            let loads = loads.iter().filter(|load| old.slots.contains(load.slot));
            let bytes = loads.fold(moved_bytes, |sum: u64, load| sum.saturating_add(load.bytes));
            if share.is_crowded() || bytes > share.room() {
                if moved_bytes == 0 {
                    // They stay, and so are copied.
                    self.balancer.homes.forget(old.slots, node);
                }
                continue;
            }
            Mark::SlotsWentHomeUncopied.hit();
            let recovery_master = Source {
                log,
                epoch: old.epoch,
                is_complete: true,
            };
            let assignment = Assignment {
                id: self.ledger.draft.last_assignment.next(),
                epoch,
                slots: old.slots,
                node,
                log: home_log,
                sources: vec![old.sources[0], recovery_master],
            };
            self.ledger
                .propose(Change::Map(MapChange::Assignment(assignment)));
            moved_bytes = bytes;
            if moved_bytes >= MOVE_BYTES_MAX {
                break;
            }
        }
        true
    }

    fn may_take(&self, home: &Member) -> bool {
        let owned = self
            .ledger
            .draft
            .map
            .assignments()
            .filter(|it| it.log == home.log);
        let sources = owned.filter_map(|it| Some(it.sources.last()?.log));
        let donors: BTreeSet<LogId> = sources
            .filter(|&log| self.ledger.draft.live_log(log).is_some())
            .collect();
        home.up && self.detector.takes_slots(home.id) && donors.len() < MOVES_HOME_MAX
    }

    /// The node to which all of this assignment could go uncopied. Its owner must have replayed it,
    /// from one dead log. A longer chain of sources is copied at once.
    fn home_of(&self, assignment: &Assignment, turn: &Turn) -> Option<&Member> {
        let map = &self.ledger.draft.map;
        let [source] = assignment.sources[..] else {
            return None;
        };
        let is_replayed = self
            .recoveries
            .get(&source.log)?
            .has_replayed(assignment.id);
        let (slots, home) = self.balancer.homes.guests(assignment).next()?;
        let (owner, home) = (map.owner(assignment)?, map.members.get(&home)?);
        let both_stay = owner.duty == Duty::Full && home.duty == Duty::Full;
        // Replayed buffers cannot be cleaned until they are copied, and a node that is short of memory
        // needs the balancer, which waits for recoveries to end.
        let has_slack = self
            .detector
            .health(owner.id)
            .is_some_and(|it| it.free_bytes() >= it.capacity_bytes / 8);
        (turn.config.rebalance
            && is_replayed
            && both_stay
            && has_slack
            && slots == assignment.slots)
            .then_some(home)
    }
}
