//! What an operator asks of the cluster, and demands of it once the faults have stopped.

use crate::clients::{Command, Key, KeyKind, Reply, Request};
use crate::failure::Promise;
use crate::health;
use crate::memory::MemoryAudit;
use crate::upgrade::{Builds, NEW};
use crate::world::network::{OPERATOR, id_of};
use crate::world::store::Store;
use crate::world::{Id, WALL_ORIGIN_MS, World};
use scatterback_coordinator::ConfirmDisks;
use scatterback_format::replica::{Block, IDENTITY_FILE, Identity};
use scatterback_protocol::admin::{AdminReply, AdminRequest, IncompleteLog, Status};
use scatterback_protocol::map::Duty;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{COPIES, ClusterId, FeatureLevel, Time};
use std::collections::{BTreeMap, BTreeSet};

/// In failure timeouts: how long a log must have been incomplete before it counts as lost.
const LOST_AFTER: u32 = 16;
/// In failure timeouts: how long the sweeps may take to free what nobody needs.
const SWEEP_TIMEOUTS: u32 = 100;

/// The operator stands outside the world, like the nemesis and the scripts, and lets time pass
/// while it waits.
pub struct Operator<'a> {
    world: &'a mut World,
    /// Where it may, it accepts a loss without `--serve-older` first.
    keeps_scars: bool,
}

impl<'a> Operator<'a> {
    pub(crate) fn new(world: &'a mut World) -> Operator<'a> {
        let keeps_scars = false;
        Operator { world, keeps_scars }
    }

    pub(crate) fn keeping_scars(self, keeps_scars: bool) -> Operator<'a> {
        Operator {
            keeps_scars,
            ..self
        }
    }

    /// Returns the active coordinator's answer, if it gives one.
    pub fn ask(&mut self, request: &AdminRequest) -> Option<AdminReply> {
        self.world.observer.admin_replies.clear();
        self.tell(request.clone());
        self.world.run_for(self.world.timeout() / 4);
        let mut replies = self.world.observer.admin_replies.drain(..);
        replies.find(|reply| !matches!(reply, AdminReply::NotActive(_)))
    }

    /// Does not wait for an answer.
    pub fn drain(&mut self, node: Id, cancel: bool) {
        let node = self.world.processes[node].name.clone();
        self.tell(AdminRequest::Drain { node, cancel });
    }

    /// Vouches for a time that is this far from the true one, and does not wait for an answer.
    pub fn accept_time(&mut self, error_ms: i64) {
        let true_ms = WALL_ORIGIN_MS + self.world.now.0 / 1_000_000;
        self.tell(AdminRequest::AcceptTime(
            true_ms.saturating_add_signed(error_ms),
        ));
    }

    /// Vouches for the true time, and that it has passed.
    pub fn accept_elapsed_time(&mut self) {
        let true_ms = WALL_ORIGIN_MS + self.world.now.0 / 1_000_000;
        self.tell(AdminRequest::AcceptElapsedTime(true_ms));
    }

    pub fn status(&mut self) -> Option<Status> {
        match self.ask(&AdminRequest::Status)? {
            AdminReply::Status(status) => Some(*status),
            _ => None,
        }
    }

    pub fn raise_feature_level(&mut self) -> Option<AdminReply> {
        self.ask(&AdminRequest::RaiseFeatureLevel(NEW.highest))
    }

    /// Replaces the old processes of a healthy cluster, and asks for the new level. It does not
    /// wait for the nodes to hear of that level, so faults may strike while only some of them use
    /// it.
    pub fn finish_upgrade(&mut self) {
        self.upgrade_processes();
        self.ask_for_highest_level();
    }

    /// It ends with an audit of the disks, which needs logs at rest.
    pub(crate) fn upgrade_processes(&mut self) {
        let is_old = |world: &World, id: Id| world.processes[id].feature_levels() != NEW;
        if self.world.nodes().any(|node| is_old(self.world, node))
            && self.raise_feature_level() == Some(AdminReply::Done)
            // That may be the late answer to an earlier request.
            && (self.world).run_until(self.world.recovery_timeout(), |it| {
                it.observer.map.feature_level == NEW.highest
            })
        {
            Promise::Stability.fail("the feature level was raised while an old node was a member");
        }
        self.world.builds = Builds::New;
        for id in self.world.everyone() {
            if is_old(self.world, id) {
                self.world.stop(id);
            }
        }
        self.demand_recovery(false);
    }

    pub(crate) fn ask_for_highest_level(&mut self) {
        self.tell(AdminRequest::RaiseFeatureLevel(NEW.highest));
    }

    pub fn await_service(&mut self) {
        let is_formed = |world: &World| world.observer.map.is_formed();
        let limit = self.world.recovery_timeout();
        if !self.world.run_until(limit, is_formed) {
            Promise::Recovery.fail("the cluster did not form");
        }
    }

    /// Every key must be readable and writable, and the cluster as safe as a new one. Logs may stay
    /// incomplete only if `may_have_lost`, or if their ends cannot be proven (rule: proof-of-end).
    /// Accepting their loss must then finish the job.
    pub fn demand_recovery(&mut self, may_have_lost: bool) {
        self.await_health(may_have_lost);
        if self.keeps_scars {
            self.check_and_end_scars();
        }
        self.world.read_keys(|_| true);
        let crowded = self.world.setup.crowded;
        let is_ballast = |key: &Key| crowded && key.kind == KeyKind::Cold;
        self.begin_deleting(is_ballast);
        self.world.finish_all(self.world.recovery_timeout());
        self.world.write_keys(|key| !is_ballast(key));
        self.await_health(false);
    }

    /// Deletes the hashes of a healthy cluster, and demands that soon no master holds anything live
    /// but the keys that are left and their receipts.
    pub fn demand_clean_memory(&mut self) {
        let client = self.begin_deleting(|key| key.kind == KeyKind::Hash);
        let timeout = self.world.timeout();
        self.world.finish(client, timeout * SWEEP_TIMEOUTS);
        let deadline = self.world.now + timeout * SWEEP_TIMEOUTS;
        while let Err(complaint) = self.world.nodes().try_for_each(|it| self.audit_memory(it)) {
            if self.world.now > deadline {
                Promise::Limits.fail(complaint);
            }
            self.world.run_for(timeout / 2);
        }
    }

    /// Coordinators that are restarted on a store that has lost writes must wait, and write nothing
    /// to it (rule: store-never-goes-back). The true store is put back afterwards.
    pub fn demand_refusal_of(&mut self, old: Store) {
        self.demand_refusal_while(old, |_| {});
    }

    /// The same, with further faults that begin as the coordinators start.
    pub fn demand_refusal_while(&mut self, old: Store, faults: impl FnOnce(&mut World)) {
        let (world, counter) = (&mut *self.world, old.counter);
        tracing::info!("the store goes back to counter {counter}");
        world.coordinators().for_each(|id| world.kill(id));
        let present = std::mem::replace(&mut world.store, old);
        world.end_faults();
        faults(world);
        let was_written = |world: &World| world.store.counter != counter;
        if world.run_until(world.recovery_timeout(), was_written) {
            Promise::Stability.fail("a coordinator accepts an old store");
        }
        world.store = present;
    }

    pub(crate) fn await_health(&mut self, may_have_lost: bool) {
        let limit = self.world.recovery_timeout();
        let (mut deadline, mut complete_at) = (self.world.now + limit, self.world.now);
        loop {
            self.call_everyone_back();
            let status = self.status();
            // Wrong clocks have stepped when they were mended.
            if self.world.has_clock_erred
                && status.as_ref().is_some_and(|it| it.clocks.may_need_word())
            {
                self.accept_time(0);
            }
            let Err(complaint) = health::check(self.world, status.as_ref()) else {
                return;
            };
            tracing::info!("not healthy yet: {complaint}");
            let doubts_store = (status.as_ref()).is_none_or(|it| it.store.awaits_confirmation());
            if doubts_store && self.world.setup.confirm_disks != ConfirmDisks::Never {
                self.confirm_store();
            }
            let incomplete = status.map(|status| status.incomplete).unwrap_or_default();
            if self.world.setup.confirm_disks == ConfirmDisks::InDoubt && !may_have_lost {
                self.confirm_disks(&incomplete);
            }
            let is_excused = |lost| may_have_lost || health::is_excused(self.world, lost);
            if incomplete.is_empty() {
                complete_at = self.world.now;
            } else if self.world.now - complete_at > self.world.timeout() * LOST_AFTER
                && incomplete.iter().all(is_excused)
            {
                self.accept_losses(&incomplete);
                if !may_have_lost {
                    self.world.observer.known_limits_met += incomplete.len() as u64;
                }
                (deadline, complete_at) = (self.world.now + limit, self.world.now);
            } else if self.world.now - complete_at > self.world.timeout() * LOST_AFTER {
                self.vouch_for_exits(&incomplete);
            }
            if self.world.now > deadline {
                Promise::Recovery.fail(complaint);
            }
        }
    }

    /// Waits for the answers of all nodes that are not gone for good, and gives no needless word.
    pub fn confirm_store(&mut self) {
        let Some(AdminReply::Store(store)) = self.ask(&AdminRequest::Store) else {
            return;
        };
        let places = &self.world.processes;
        let is_gone = |name: &String| places.iter().any(|it| it.name == *name && it.is_gone());
        let is_named = |id: &Id| {
            let name = &places[*id].name;
            store.unheard.contains(name)
                || store.doubtful.contains(name) && self.may_have_forgotten(*id)
        };
        let machines = self
            .world
            .nodes()
            .filter(is_named)
            .map(|id| places[id].machine);
        let has_reason =
            BTreeSet::from_iter(machines).len() >= COPIES || !store.newcomers.is_empty();
        if store.awaits_confirmation() && has_reason && store.unheard.iter().all(is_gone) {
            self.world.observer.confirmations += 1;
            self.ask(&AdminRequest::ConfirmDisks(Vec::new()));
        }
    }

    /// Whether the node has met any fault that excuses a doubt about the store's counter.
    fn may_have_forgotten(&self, node: Id) -> bool {
        let (world, never) = (&*self.world, Time(0));
        let mut files = world.processes[node].disk.files();
        let identity = files
            .find(|it| **it.0 == *IDENTITY_FILE)
            .map(|it| Identity::read_from(it.1));
        let is_blank = !matches!(identity, Some(Ok(it)) if it.cluster != ClusterId::UNKNOWN);
        world.observer.lost_power[node].max(world.observer.damaged[node]) > never
            || world.observer.ended[node] > never && (is_blank || !world.setup.notes)
    }

    /// Two disks may be old, so this waits for the answers of all nodes that are not gone for good.
    fn confirm_disks(&mut self, incomplete: &[IncompleteLog]) {
        let places = &self.world.processes;
        let is_gone = |name: &String| places.iter().any(|it| it.name == *name && it.is_gone());
        let is_sure = |lost: &&IncompleteLog| {
            lost.awaits_confirmation && lost.silent_backups.iter().all(is_gone)
        };
        let logs = Vec::from_iter(incomplete.iter().filter(is_sure).map(|lost| lost.log));
        if !logs.is_empty() {
            self.world.observer.confirmations += 1;
            self.tell(AdminRequest::ConfirmDisks(logs));
        }
    }

    /// Says that the masters are off which nothing else can fence. That gives up no end and no key.
    fn vouch_for_exits(&mut self, incomplete: &[IncompleteLog]) {
        for lost in incomplete {
            if self.world.observer.has_lost_its_fence(lost) {
                self.world.observer.known_limits_met += 1;
                let mut consent = lost.consent(true);
                consent.end = false;
                self.ask(&AdminRequest::AcceptLoss(lost.log, Some(consent)));
            }
        }
    }

    /// Cancels all drains, and starts any process that has taken its time to stop.
    pub(crate) fn call_everyone_back(&mut self) {
        self.world.everyone().for_each(|id| self.world.start(id));
        let members = self.world.observer.map.up();
        let draining = members.filter(|member| member.duty == Duty::Draining);
        for node in Vec::from_iter(draining.map(|member| id_of(member.profile.peer_addr))) {
            self.drain(node, true);
        }
    }

    fn accept_losses(&mut self, incomplete: &[IncompleteLog]) {
        let is_lost = |key: &Key| {
            let mut ranges = incomplete.iter().flat_map(|lost| &lost.slots);
            ranges.any(|slots| slots.contains(key.slot))
        };
        self.world.read_keys(|key| !is_lost(key));
        if self.keeps_scars && self.world.observer.map.feature_level >= FeatureLevel::RELEASE_0_6 {
            let used = self.world.workload.keys.iter().map(|it| it.slot.index());
            scatterback_probes::set_used_slots(Some(used.collect()));
            return self.accept_with_scars(incomplete);
        }
        for key in self.world.keys(is_lost) {
            self.world.forfeit(key);
        }
        for lost in incomplete {
            tracing::info!("the operator accepts the loss of {lost:?}");
            self.world.observer.losses_accepted += 1;
            // All faults have ended, so no master that was declared dead is still serving.
            let consent = lost.consent(true).serving_older();
            self.ask(&AdminRequest::AcceptLoss(lost.log, Some(consent)));
        }
    }

    /// A plain `accept-loss` of each. It forfeits no key.
    pub fn accept_with_scars(&mut self, incomplete: &[IncompleteLog]) {
        for lost in incomplete {
            tracing::info!("the operator accepts the loss of {lost:?}, with scars");
            self.world.observer.losses_accepted += 1;
            for key in &mut self.world.workload.keys {
                key.is_scarred |= lost.slots.iter().any(|it| it.contains(key.slot));
            }
            self.ask(&AdminRequest::AcceptLoss(
                lost.log,
                Some(lost.consent(true)),
            ));
        }
    }

    /// Reads and writes the keys of the scarred slots, and then has their older values served.
    pub fn check_and_end_scars(&mut self) {
        if self
            .world
            .keys(|key| key.is_scarred && !key.forfeited)
            .is_empty()
        {
            return;
        }
        self.world.read_keys(|key| key.is_scarred);
        if !self.world.setup.crowded {
            self.world
                .write_keys(|key| key.is_scarred && key.name.ends_with(['0', '3', '6']));
            self.world.read_keys(|key| key.is_scarred);
        }
        self.end_scars("SERVE-OLDER");
    }

    /// As `scatterback torn` does, in the slots of the workload.
    pub fn end_scars(&mut self, remedy: &str) {
        let losses = self.world.observer.map.losses.clone();
        let keys = (self.world).keys(|it| losses.wounds_of(it.slot, 0).next().is_some());
        keys.iter().for_each(|&key| self.world.forfeit(key));
        let slots = BTreeMap::from_iter(
            keys.into_iter()
                .map(|it| (self.world.workload.keys[it].slot, it)),
        );
        for key in slots.into_values() {
            let step = self
                .world
                .workload
                .text(key, &format!("SCARS @ END {remedy}"));
            loop {
                let client = self.world.begin(&[step]);
                match self.world.finish(client, self.world.recovery_timeout()) {
                    Some(Reply::Array(parts)) if parts[0] == Reply::Integer(1) => break,
                    Some(Reply::Array(_)) => {}
                    reply => Promise::Recovery.fail(format!("SCARS END got {reply:?}")),
                }
            }
        }
    }

    /// Returns the client that deletes those keys.
    fn begin_deleting(&mut self, wanted: impl Fn(&Key) -> bool) -> usize {
        let (keys, command) = (self.world.keys(wanted).into_iter(), Command::Delete);
        let deletions = Vec::from_iter(keys.map(|key| Request { key, command }));
        self.world.begin(&deletions)
    }

    fn audit_memory(&mut self, node: Id) -> Result<(), String> {
        let audit = MemoryAudit::new(self.world, node);
        let log = self.world.log_in_memory(node);
        log.map_or(Ok(()), |log| audit.check(log))
    }

    /// Does not wait for an answer.
    pub fn tell(&mut self, request: AdminRequest) {
        let message = ToCoordinator::Admin(request).into();
        self.world.tell_coordinators(OPERATOR, message);
    }
}
