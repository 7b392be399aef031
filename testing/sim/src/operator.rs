//! What an operator asks of the cluster, and demands of it once the faults have stopped.

use crate::clients::{Command, Key, KeyKind, Request};
use crate::failure::Promise;
use crate::world::network::{OPERATOR, Packet, id_of};
use crate::world::process::Place;
use crate::world::store::Store;
use crate::world::{Id, World};
use scatterback_protocol::ClusterId;
use scatterback_protocol::admin::{AdminReply, AdminRequest, IncompleteLog, Status};
use scatterback_protocol::map::Duty;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::slot::SLOT_COUNT;
use std::time::Duration;

/// In failure timeouts: how long each stage of a recovery may take, and how long a log must have
/// been incomplete before it counts as lost.
const RECOVERY_TIMEOUTS: u32 = 100;
const LOST_AFTER: u32 = 16;

impl World {
    /// The active coordinator's answer, if it gives one.
    pub fn ask(&mut self, request: &AdminRequest) -> Option<AdminReply> {
        self.observer.admin_replies.clear();
        self.tell(request);
        self.run_for(self.timeout() / 4);
        self.observer
            .admin_replies
            .drain(..)
            .find(|reply| !matches!(reply, AdminReply::NotActive(_)))
    }

    /// Does not wait for an answer.
    pub fn drain(&mut self, node: Id, cancel: bool) {
        self.tell(&AdminRequest::Drain {
            node: self.processes[node].name.clone(),
            cancel,
        });
    }

    pub fn status(&mut self) -> Option<Status> {
        if let Some(AdminReply::Status(status)) = self.ask(&AdminRequest::Status) {
            Some(*status)
        } else {
            None
        }
    }

    pub fn await_service(&mut self) {
        let is_formed = |world: &World| world.observer.map.is_formed();
        if !self.run_until(self.recovery_timeout(), is_formed) {
            Promise::Recovery.fail("the cluster did not form");
        }
    }

    pub fn read_keys(&mut self, wanted: impl Fn(&Key) -> bool) {
        let requests: Vec<_> = self
            .keys(wanted)
            .into_iter()
            .map(|key| self.workload.read(key))
            .collect();
        let client = self.begin(&requests);
        self.finish(client, self.recovery_timeout());
    }

    pub fn write_keys(&mut self, wanted: impl Fn(&Key) -> bool) {
        let keys = self.keys(wanted).into_iter();
        let requests: Vec<_> = keys
            .map(|key| self.workload.write(key, &mut self.rng))
            .collect();
        let client = self.begin(&requests);
        self.finish(client, self.recovery_timeout());
    }

    pub fn keys(&self, wanted: impl Fn(&Key) -> bool) -> Vec<usize> {
        (0..self.workload.keys.len())
            .filter(|&key| wanted(&self.workload.keys[key]))
            .collect()
    }

    /// Every key must be readable and writable, and the cluster as safe as a new one. Logs may stay
    /// incomplete only if `may_have_lost`, or by rule: proof-of-end; accepting their loss must then finish the
    /// job.
    pub fn demand_recovery(&mut self, may_have_lost: bool) {
        self.await_health(may_have_lost);
        self.read_keys(|_| true);
        let crowded = self.setup.crowded;
        let is_ballast = |key: &Key| crowded && key.kind == KeyKind::Cold;
        let deletions = self.keys(is_ballast).into_iter().map(|key| Request {
            key,
            command: Command::Delete,
        });
        self.begin(&deletions.collect::<Vec<_>>());
        (0..self.clients.len())
            .for_each(|client| drop(self.finish(client, self.recovery_timeout())));
        self.write_keys(|key| !is_ballast(key));
        self.await_health(false);
    }

    /// (rule: store-never-goes-back) restarted on a store that has lost writes, every coordinator must wait, and write
    /// nothing to it. The true store is put back afterwards.
    pub fn demand_refusal_of(&mut self, old: Store) {
        self.demand_refusal_while(old, |_| {});
    }

    /// The same, with further faults that begin as the coordinators start.
    pub fn demand_refusal_while(&mut self, old: Store, faults: impl FnOnce(&mut World)) {
        let counter = old.counter;
        tracing::info!("the store goes back to counter {counter}");
        self.coordinators().for_each(|id| self.kill(id));
        let present = std::mem::replace(&mut self.store, old);
        self.end_faults();
        faults(self);
        let was_written = |world: &World| world.store.counter != counter;
        if self.run_until(self.recovery_timeout(), was_written) {
            Promise::Stability.fail("a coordinator accepts an old store".to_string());
        }
        self.store = present;
    }

    fn await_health(&mut self, may_have_lost: bool) {
        let (mut deadline, mut complete_at) = (self.now + self.recovery_timeout(), self.now);
        loop {
            // One that was asked to stop may have taken its time.
            self.everyone().for_each(|id| self.start(id));
            let draining = self
                .observer
                .map
                .up()
                .filter(|member| member.duty == Duty::Draining);
            for node in draining
                .map(|member| id_of(member.profile.peer_addr))
                .collect::<Vec<_>>()
            {
                self.drain(node, true);
            }
            let status = self.status();
            let Err(complaint) = self.check_health(status.as_ref()) else {
                return;
            };
            tracing::info!("not healthy yet: {complaint}");
            let incomplete = status.map(|status| status.incomplete).unwrap_or_default();
            let is_excused = |lost: &IncompleteLog| {
                may_have_lost || self.observer.is_known_limit(lost) || self.awaits_the_gone(lost)
            };
            if incomplete.is_empty() {
                complete_at = self.now;
            } else if self.now - complete_at > self.timeout() * LOST_AFTER
                && incomplete.iter().all(is_excused)
            {
                self.accept_losses(&incomplete);
                self.observer.known_limits_met += if may_have_lost {
                    0
                } else {
                    incomplete.len() as u64
                };
                (deadline, complete_at) = (self.now + self.recovery_timeout(), self.now);
            }
            if self.now > deadline {
                Promise::Recovery.fail(complaint);
            }
        }
    }

    /// (rule: proof-of-end) once none of a head's backups has run without a break, all three must answer. If one
    /// is gone for good, only an operator can end the wait.
    fn awaits_the_gone(&self, lost: &IncompleteLog) -> bool {
        let mut heads = self.observer.heads.get(&lost.log).into_iter().flatten();
        !lost.end_proven
            && heads.any(|head| {
                let backups = self.observer.backups(head);
                let has_ended = |&id: &Id| {
                    self.processes[id].is_gone || self.observer.ended[id] >= head.opened_at
                };
                backups.iter().any(|&id| self.processes[id].is_gone)
                    && backups.iter().all(has_ended)
            })
    }

    fn check_health(&self, status: Option<&Status>) -> Result<(), String> {
        let is_stopping = |place: &&Place| {
            place
                .process
                .as_ref()
                .is_none_or(|process| process.may_exit)
        };
        if let Some(place) = self
            .processes
            .iter()
            .filter(|place| !place.is_gone)
            .find(is_stopping)
        {
            return Err(format!("{} has yet to stop and start again", place.name));
        }
        let status = status.ok_or("no coordinator answers")?;
        if !status.incomplete.is_empty() {
            let mut logs: Vec<_> = status.incomplete.iter().collect();
            logs.sort_by_key(|lost| self.observer.is_known_limit(lost));
            let IncompleteLog {
                log,
                end_proven,
                missing_segments,
                ..
            } = logs[0];
            let what = if *end_proven {
                format!("lacks {missing_segments:?}")
            } else {
                "has no proven end".into()
            };
            return Err(format!("log {log} {what} ({} incomplete)", logs.len()));
        }
        if status.nodes.len() < self.setup.nodes || status.slots_served < SLOT_COUNT {
            let healths = status.nodes.iter().filter_map(|node| node.health);
            let free = healths.map(|it| it.capacity_bytes as i64 - it.live_bytes as i64);
            let free: Vec<_> = free.collect();
            let unfinished = self
                .observer
                .map
                .assignments()
                .filter(|it| !it.sources.is_empty());
            let unfinished: Vec<_> = unfinished.take(3).collect();
            return Err(format!(
                "{} nodes serve {} slots, with {free:?} bytes free; unfinished: {unfinished:?}",
                status.nodes.len(),
                status.slots_served
            ));
        }
        for node in &status.nodes {
            if self.processes[id_of(node.member.profile.peer_addr)].is_gone && !node.member.up {
                continue;
            }
            let is_well = node.health.is_some_and(|health| !health.is_copying());
            if !node.member.up || node.member.duty != Duty::Full || !is_well {
                return Err(format!(
                    "{} is unwell: up {}, {:?}",
                    node.member.profile.name, node.member.up, node.health
                ));
            }
        }
        if let Some(assignment) = self
            .observer
            .map
            .assignments()
            .find(|assignment| !assignment.sources.is_empty())
        {
            return Err(format!("sources are left: {assignment:?}"));
        }
        self.audit_replicas()
    }

    fn accept_losses(&mut self, incomplete: &[IncompleteLog]) {
        let is_lost = |key: &Key| {
            incomplete
                .iter()
                .flat_map(|lost| &lost.slots)
                .any(|slots| slots.contains(key.slot))
        };
        self.read_keys(|key| !is_lost(key));
        self.keys(is_lost)
            .into_iter()
            .for_each(|key| self.forfeit(key));
        for lost in incomplete {
            tracing::info!("the operator accepts the loss of {lost:?}");
            self.observer.losses_accepted += 1;
            self.ask(&AdminRequest::AcceptLoss(lost.log));
        }
    }

    pub(crate) fn tell(&mut self, request: &AdminRequest) {
        for to in self.coordinators() {
            let message = ToCoordinator::Admin(request.clone()).into();
            self.transmit(Box::new(Packet {
                from: OPERATOR,
                to,
                cluster: ClusterId::UNKNOWN,
                message,
            }));
        }
    }

    fn recovery_timeout(&self) -> Duration {
        self.timeout() * RECOVERY_TIMEOUTS
    }
}
