//! Telling others what is here, and freeing what they no longer need.
//!
//! A backup never decides that a replica is garbage (rule: free-only-when-told). It keeps sending inventories, to a
//! live log's master and otherwise to the coordinator, and they answer with what may go.

use crate::{Backup, Membership};
use scatterback_format::replica::Key;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{ToCoordinator, ToMaster};
use scatterback_protocol::segment::Inventory;
use scatterback_protocol::{Addr, LogId, Retry, SegmentId, Time};
use std::collections::BTreeSet;

const INVENTORIES_PER_TURN: usize = 16;

#[derive(Default)]
pub struct Inventories {
    /// That of the last one sent.
    pub stamp: u64,
    due: BTreeSet<(Time, LogId)>,
    /// One log a heartbeat is sent unasked, which mends whatever a lost message left undone.
    last_in_round: LogId,
    round: Retry,
}

impl Inventories {
    pub fn announce(&mut self, log: LogId, at: Time) {
        if !self
            .due
            .iter()
            .any(|&(earlier, other)| other == log && earlier <= at)
        {
            self.due.insert((at, log));
        }
    }
}

impl Backup {
    pub(crate) fn announce_everything(&mut self, at: Time) {
        self.inventories.due = self.catalog.logs().map(|log| (at, log)).collect();
    }

    /// Once this has been answered, the log's master can save no write and renew no lease here.
    pub(crate) fn seal(
        &mut self,
        now: Time,
        coordinator: Addr,
        log: LogId,
        me: Membership,
        out: &mut Outbox,
    ) {
        if self.sealed.insert(log) {
            if !Mutant::AppendAfterSeal.is_on() {
                self.give_up_heads(|key| key.log == log);
            }
            self.cancel_copies(log);
            self.give_way_to_replay(now);
        }
        out.send(
            coordinator,
            ToCoordinator::Inventory(self.inventory(now, log, me)),
        );
    }

    pub(crate) fn free(
        &mut self,
        log: LogId,
        segments: &[SegmentId],
        stamp: Option<(LogId, u64)>,
        me: Membership,
    ) {
        // The coordinator counts on what a sealed inventory has shown it.
        if self.sealed.contains(&log) {
            return;
        }
        let files = segments
            .iter()
            .flat_map(|&segment| self.catalog.of_segment(log, segment));
        let unwanted = files.filter(|(_, stored)| {
            stamp.is_none_or(|(incarnation, stamp)| {
                incarnation == me.incarnation && stored.wanted_at < stamp
            })
        });
        for key in unwanted.map(|(key, _)| key).collect::<Vec<Key>>() {
            self.delete(key);
        }
    }

    pub(crate) fn retire(&mut self, log: LogId) {
        self.dead_logs.forget(log);
        self.cancel_copies(log);
        for key in self
            .catalog
            .of_log(log)
            .map(|(key, _)| key)
            .collect::<Vec<Key>>()
        {
            self.delete(key);
        }
    }

    pub(crate) fn send_inventories(
        &mut self,
        now: Time,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> Time {
        let Some(me) = self.membership else {
            return Time::NEVER;
        };
        let pause = self.config.timing.inventory();
        if self.inventories.round.fire(now, pause) {
            if me.is_draining {
                self.announce_everything(now);
            } else if let Some(log) = self.catalog.log_after(self.inventories.last_in_round) {
                self.inventories.last_in_round = log;
                self.inventories.announce(log, now);
            }
        }
        for _ in 0..INVENTORIES_PER_TURN {
            let Some(&(at, log)) = self.inventories.due.first().filter(|(at, _)| *at <= now) else {
                break;
            };
            self.inventories.due.remove(&(at, log));
            let inventory = self.inventory(now, log, me);
            if let Some(master) = map.master_of(log).filter(|_| inventory.sealed.is_none()) {
                out.send(master.profile.peer_addr, ToMaster::Inventory(inventory));
            } else if Mutant::FreeWhenMapLacksLog.is_on() {
                self.retire(log);
            } else if let Some(coordinator) = &map.coordinator {
                out.send(coordinator.addr, ToCoordinator::Inventory(inventory));
            }
            if self
                .catalog
                .of_log(log)
                .any(|(_, stored)| stored.is_damaged())
            {
                self.inventories.announce(log, now + pause);
            }
        }
        self.inventories
            .due
            .first()
            .map_or(Time::NEVER, |(at, _)| *at)
            .min(self.inventories.round.due())
    }

    fn inventory(&mut self, now: Time, log: LogId, me: Membership) -> Inventory {
        self.inventories.stamp += 1;
        let lease_until = self
            .catalog
            .of_log(log)
            .map(|(_, stored)| stored.lease_until)
            .max()
            .unwrap_or(now);
        Inventory {
            log,
            backup: me.node,
            incarnation: me.incarnation,
            stamp: self.inventories.stamp,
            sealed: self.sealed.contains(&log).then_some(lease_until - now),
            replicas: self
                .catalog
                .of_log(log)
                .filter_map(|(_, stored)| stored.replica.clone())
                .collect(),
        }
    }
}
