//! The active coordinator. It routes each input to the part that it concerns, and polls the parts
//! in a fixed order. Beyond the store, the parts hold only what they can learn again by asking.

use crate::Turn;
use crate::assignment::{self, Assigner, SourceDrops};
use crate::balance::{self, Balancer, Offer, Reserve};
use crate::functions::Registrar;
use crate::membership::admission::{self, Admission, JoinRequest};
use crate::membership::witnesses::Newcomers;
use crate::membership::{
    Detector, Membership, duty, expiry_watermark, feature_level, min_open_segment,
};
use crate::operator::{self, EventLog, Severity, Standbys};
use crate::publisher::Publisher;
use crate::recovery::{Recoveries, Recovery};
use crate::store::{Change, Store};
use crate::timekeeping::{Timekeeper, hearsay};
use crate::view::View;
use scatterback_probes::Mutant;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::exit::ExitHash;
use scatterback_protocol::map::{MapChange, Profile};
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::takeover::{Progress, TakeoverReport};
use scatterback_protocol::{Addr, Build, LogId, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

pub struct Active {
    store: Store,
    /// When no write to the store was last under way.
    store_idle_at: Time,
    /// The last write took so long that another could get this coordinator replaced.
    is_store_slow: bool,
    /// When it last had reason to believe that no other coordinator has written to the store.
    knew_store_at: Time,
    detector: Detector,
    membership: Membership,
    newcomers: Newcomers,
    recoveries: Recoveries,
    assigner: Assigner,
    source_drops: SourceDrops,
    balancer: Balancer,
    publisher: Publisher,
    /// Until then, the nodes that a death does not concern may go without its map, and get it with the heirs'.
    map_held_until: Time,
    event_log: EventLog,
    standbys: Standbys,
    functions: Registrar,
    timekeeper: Timekeeper,
    probation: feature_level::Probation,
}

impl Active {
    /// The first write to `store`, which names this coordinator, has just succeeded.
    pub fn new(store: Store, turn: &mut Turn) -> Active {
        let mut event_log = EventLog::new(*store.draft().history.clone());
        let what = "Became the active coordinator";
        event_log.note(what, Severity::Routine, &turn.config.name, turn.wall_ms);
        event_log.observe(store.committed(), store.current_write(), turn.wall_ms);
        let probation = feature_level::Probation::new(store.committed(), turn);
        let mut active = Active {
            store,
            is_store_slow: false,
            store_idle_at: turn.now,
            knew_store_at: turn.now,
            detector: Detector::new(turn.ticks),
            membership: Membership::default(),
            newcomers: Newcomers::new(turn.ticks),
            recoveries: Recoveries::default(),
            assigner: Assigner::default(),
            source_drops: SourceDrops::default(),
            balancer: Balancer::default(),
            publisher: Publisher::default(),
            map_held_until: Time(0),
            event_log,
            standbys: Standbys::default(),
            functions: Registrar::default(),
            timekeeper: Timekeeper::default(),
            probation,
        };
        active.committed(turn);
        active
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn knew_store_at(&self) -> Time {
        self.knew_store_at
    }

    pub fn status(&self, turn: &Turn) -> Status {
        let inputs = operator::Inputs {
            view: View::new(&self.store, &self.detector),
            membership: &self.membership,
            recoveries: &self.recoveries,
            event_log: &self.event_log,
            standbys: &self.standbys,
        };
        let mut status = operator::status(inputs, turn);
        (status.store.newcomers, status.store.unheard) = self.stuck_newcomers(turn);
        status.level_rises_in = (self.probation).time_left(&self.store.committed().map, turn);
        status
    }

    /// The nodes that wait to be admitted, and those that must first hear of them.
    pub fn stuck_newcomers(&self, turn: &Turn) -> (Vec<String>, Vec<String>) {
        self.newcomers.stuck(self.store.committed(), turn)
    }

    pub fn handle(&mut self, from: Addr, message: ToCoordinator, turn: &mut Turn) {
        let (store, view) = (&self.store, View::new(&self.store, &self.detector));
        match message {
            ToCoordinator::Join {
                mut profile,
                nonce,
                replaces,
                watch,
                disk_since,
                ..
            } => {
                crate::membership::spelling::unify(&mut profile, store.draft());
                let request = JoinRequest {
                    profile: *profile,
                    nonce,
                    replaces,
                    watch: *watch,
                    disk_since: disk_since.map(|it| *it),
                };
                self.join(from, request, turn);
            }
            ToCoordinator::WantMap { have, .. } if have < store.committed().map.version => {
                (self.publisher).catch_up(&store.committed().map, from, have, turn.out);
            }
            ToCoordinator::Pong {
                node,
                incarnation,
                figures,
                counter,
                standing,
                ..
            } => {
                self.newcomers.ponged(node, counter);
                let incarnation = incarnation.map(|boxed| *boxed);
                if let Some((log, health)) = incarnation
                    && let Some(clocks) = health.clocks
                {
                    self.timekeeper.heard_node((node, log), clocks, turn);
                }
                let was_walked = self.detector.reports_walks(node);
                self.detector.ponged(node, incarnation, figures, turn);
                // The walk waits for this.
                if !was_walked && self.detector.reports_walks(node) {
                    self.detector.ping(node, store.committed(), turn);
                }
                duty::note_drained(node, &self.detector, &mut self.store);
                if let Some(standing) = standing {
                    let view = View::new(&self.store, &self.detector);
                    self.assigner.wills.hear(&standing, view);
                    if !self.recoveries.is_any_hurried() {
                        self.assigner.wills.review(&standing, view, turn);
                    }
                }
            }
            ToCoordinator::Standing(standing) => self.assigner.wills.hear(&standing, view),
            ToCoordinator::LinkTested(_) => self.detector.link_tests.answered(from, turn),
            // Only nodes ask for the time.
            ToCoordinator::Clock(_) => {}
            ToCoordinator::Suspect { log } => self.detector.suspect(log, store.committed(), turn),
            ToCoordinator::Exited { .. } if Mutant::ExitEndsSuccessor.is_on() => {
                self.membership.presume_exit(from, &mut self.store);
            }
            ToCoordinator::Exited { secret } => self.record_exits(&[secret.hash()].into(), turn),
            ToCoordinator::Functions(it) => self.functions.change(*it, &mut self.store),
            ToCoordinator::Leave { log, load_time } => {
                duty::let_leave(log, load_time, &mut self.store)
            }
            ToCoordinator::RaiseMinOpenSegment {
                log,
                min_open_segment: segment,
                read_only,
            } => {
                min_open_segment::raise(from, log, segment, read_only, &mut self.store, turn.out);
            }
            ToCoordinator::Reached { log, durable_mark } => {
                self.membership.heard_durable_mark(log, durable_mark, turn);
            }
            ToCoordinator::Inventory(inventory) => {
                (self.recoveries).queue_inventory(from, inventory, view.state, turn.out);
            }
            ToCoordinator::Digest {
                log,
                segment,
                digest,
            } => {
                self.recoveries.digest_arrived(log, segment, digest);
            }
            ToCoordinator::PrefixChecked {
                log,
                prefix,
                incarnation,
                matches,
            } => (self.recoveries).prefix_checked(log, incarnation, prefix, matches),
            ToCoordinator::Copy(report) => self.recoveries.copy_reported(report, turn),
            ToCoordinator::Takeover(report) => self.takeover_reported(from, report, turn),
            ToCoordinator::CannotReplay { log, assignment } => {
                self.assigner.note_complaint(log, assignment, turn);
            }
            ToCoordinator::DropSources {
                log,
                assignment,
                durable_mark,
            } => self.source_drops.ask(log, assignment, durable_mark),
            ToCoordinator::Loads {
                log,
                slots,
                reached,
            } => {
                let offer = Offer {
                    log,
                    loads: &slots,
                    reached: &reached,
                };
                let (balancer, store, inputs) = self.balancing();
                balancer.consider(offer, store, inputs, turn);
            }
            ToCoordinator::Woken { log, earlier } => {
                let (balancer, store, inputs) = self.balancing();
                balancer.claimed((log, earlier), store.draft(), inputs, turn);
            }
            ToCoordinator::Watching(build, _, _, consent, clocks) => {
                if let Some(clocks) = clocks {
                    self.timekeeper.heard_standby(*clocks, turn);
                }
                self.probation.hear_standby(consent, turn);
                self.answer_standby(from, build, turn)
            }
            ToCoordinator::Admin(request) => {
                let reply = self.administer(request, turn);
                turn.out.send(from, reply);
            }
            ToCoordinator::WantMap { .. } | ToCoordinator::Leading { .. } => {}
        }
    }

    pub fn record_exits(&mut self, exits: &BTreeSet<ExitHash>, turn: &Turn) {
        self.membership.record_exits(exits, &mut self.store, turn);
    }

    pub fn disconnected(&mut self, peer: Addr, refused: bool, turn: &mut Turn) {
        if refused && Mutant::RefusalProvesExit.is_on() {
            self.membership.presume_exit(peer, &mut self.store);
        }
        let state = self.store.committed();
        self.detector.disconnected(peer, refused, state, turn);
    }

    /// Returns when it wants the next turn, if that is before the next tick.
    pub fn poll(&mut self, is_tick: bool, turn: &mut Turn) -> Time {
        if is_tick {
            self.tick(turn);
        }
        for log in self.detector.verdicts(self.store.committed(), turn) {
            self.membership.declare_dead(log, &mut self.store);
        }
        for (from, request) in (self.newcomers).poll(&mut self.store, &mut self.detector, turn) {
            self.join(from, request, turn);
        }
        self.newcomers.forget_cleared();
        let has_work_left = (self.recoveries).poll(is_tick, &mut self.store, &self.detector, turn);
        self.membership.record_late_exits(&mut self.store, turn);
        let view = View::new(&self.store, &self.detector);
        let round = self.recoveries.round_deadline(view, turn);
        if round.is_none() {
            let (assigner, store, inputs) = self.assigning();
            assigner.assign_orphans(is_tick, store, inputs, turn);
        }
        // A further death may be what the round is waiting for.
        let is_death = |it: &Change| matches!(it, Change::Map(MapChange::Member(it)) if !it.up);
        if round.is_none() || self.store.next_write().iter().any(is_death) {
            self.write(turn);
        }
        let bystanders = self.tell_bystanders(turn);
        match has_work_left {
            true => turn.now,
            false => round.unwrap_or(Time::NEVER).min(bystanders),
        }
    }

    /// Sends a slice of the maps and of the seals for which no key waits. Returns when the next is due.
    fn tell_bystanders(&mut self, turn: &mut Turn) -> Time {
        let view = View::new(&self.store, &self.detector);
        let is_held = turn.now < self.map_held_until && self.recoveries.is_any_narrow();
        if !is_held {
            self.publisher.tell_slice(&view.state.map, turn.out);
        }
        let has_widened = self
            .recoveries
            .widen(!self.publisher.owes_any(), view, turn);
        match self.publisher.owes_any() {
            _ if has_widened => turn.now,
            true if is_held => self.map_held_until,
            true => turn.now,
            false => Time::NEVER,
        }
    }

    /// Acts on what the store has just recorded (rule: store-before-acting).
    pub fn committed(&mut self, turn: &mut Turn) {
        self.knew_store_at = turn.now;
        self.is_store_slow = turn.now > self.store_idle_at + turn.config.timing.failure_timeout;
        self.recoveries.note_commit(turn.now - self.store_idle_at);
        let before = &self.store.committed().map;
        let since = if before.is_formed() {
            before.version
        } else {
            0
        };
        let mut map_changes = Vec::new();
        for change in self.store.commit() {
            let state = self.store.committed();
            match change {
                Change::Map(change) => map_changes.push(change),
                Change::Log(log, record) => {
                    min_open_segment::confirm(log, &record, state, turn.out)
                }
                Change::Retire(log) => {
                    self.assigner.wills.forget(log);
                    if let Some(report) = self.recoveries.retired(log, &state.map, turn) {
                        self.event_log.follow([report]);
                    }
                }
                Change::Found { .. }
                | Change::Time(_)
                | Change::DurableMark(..)
                | Change::Witness(..) => {}
            }
        }
        if !map_changes.is_empty() {
            self.publish(since, &map_changes, turn);
        }
    }

    /// Acts on a new map in the order in which clients need that: for the new owners of slots, then for the dead logs'
    /// jurors and heirs, and then for the masters that have lost a juror.
    fn publish(&mut self, since: u64, changes: &[MapChange], turn: &mut Turn) {
        let state = self.store.committed();
        let (mut dead, mut movers) = (BTreeMap::new(), Vec::new());
        for change in changes {
            match change {
                MapChange::Member(it) if !it.up => drop(dead.insert(it.id, it.log)),
                MapChange::Assignment(it) if !it.sources.is_empty() => {
                    let sources = it.sources.iter().filter_map(|it| state.live_log(it.log));
                    movers.extend([it.node].into_iter().chain(sources.map(|it| it.node)));
                }
                _ => {}
            }
        }
        let was_behind = self.publisher.owes_any();
        self.publisher.publish(&state.map, since, changes, turn.out);
        let has_movers = !movers.is_empty();
        self.publisher.tell(movers, &state.map, turn.out);
        if dead.is_empty() && turn.now >= self.map_held_until && !has_movers {
            self.publisher.tell_slice(&state.map, turn.out);
        }
        self.follow_map(turn);

        let is_narrow = |log: &LogId| self.recoveries.get(*log).is_some_and(Recovery::is_narrow);
        if has_movers || !dead.values().all(is_narrow) {
            self.map_held_until = Time(0);
        } else if !dead.is_empty() {
            if !was_behind {
                self.map_held_until = turn.now + turn.config.timing.round_max();
            }
            let (state, wills) = (self.store.committed(), &self.assigner.wills);
            let records = dead.values().filter_map(|&log| wills.get(log));
            let heirs = records.flat_map(|it| &it.will.shares).map(|it| it.node);
            let nodes = dead.keys().copied().collect();
            let judged = wills
                .judged_by(&nodes)
                .filter_map(|log| state.live_log(log));
            (self.publisher).tell(heirs.chain(judged.map(|it| it.node)), &state.map, turn.out);
        }
    }

    fn follow_map(&mut self, turn: &mut Turn) {
        let state = self.store.committed();
        self.detector.follow_map(state, turn);
        // The next move of these nodes waits for fresh figures, which the heartbeat would be slow
        // to bring.
        for node in (self.balancer).follow_map(self.store.draft(), &self.detector, turn) {
            self.detector.ping(node, state, turn);
        }
        (self.recoveries).follow_map(&mut self.store, &self.detector, turn);
        self.assigner.follow_map(self.store.draft(), turn);
        self.start_recoveries(turn);
    }

    fn tick(&mut self, turn: &mut Turn) {
        // The nodes may have been admitted by a coordinator that waited for more.
        admission::form_if_complete(&mut self.store, turn.config.initial_nodes);
        self.detector.tick(self.store.committed(), turn);
        let is_late = self.recoveries.running().any(|it| it.is_late(turn));
        self.detector
            .review_detours(is_late, self.store.committed(), turn);
        self.keep_sight_of_store(turn);
        (self.timekeeper).tick(
            (&mut self.store, self.is_store_slow),
            &mut self.detector,
            turn,
        );
        duty::announce_moves(&self.store, turn.out);
        self.start_recoveries(turn);
        let (assigner, store, inputs) = self.assigning();
        assigner.answer_complaints(store, inputs, turn);
        if let Some(vacated) = assigner.review_heirless(store.draft(), inputs, turn) {
            self.membership.declare_dead(vacated, &mut self.store);
        }
        if turn.is_due(Timing::retry) {
            (self.membership).declare_cut_off_masters(&mut self.store, &self.detector, turn);
            self.membership
                .review_trust(&mut self.store, &self.detector, turn);
            self.renew_reserve(turn);
            let movers = self.source_drops.propose(&mut self.store);
            self.balancer.moves_end(movers, self.store.draft());
            self.recoveries.drop_superseded_sources(&mut self.store);
            self.detector.review_copies(self.store.committed());
            duty::note_disks(&self.detector, &mut self.store);
            duty::note_needed(&mut self.store);
            hearsay::record_step(&self.detector, &mut self.store);
            expiry_watermark::advance(&self.detector, &mut self.store);
            expiry_watermark::bring_back(&self.detector, &mut self.store);
            let (balancer, store, inputs) = self.balancing();
            balancer.ask_donors(store, inputs, turn);
        }
        if turn.is_due(Timing::heartbeat) {
            self.membership.record_durable_marks(&mut self.store);
            self.probation.review(&mut self.store, turn);
            (self.event_log).review(&mut self.store, &self.detector, &self.recoveries, turn);
        }
    }

    /// Nodes would tell it of a successor. While it misses some, only a write can show that there is
    /// none, and that the store has not stopped (rule: store-never-goes-back).
    fn keep_sight_of_store(&mut self, turn: &Turn) {
        if self.store.is_writing() {
            return;
        }
        // A standby may be cut off with the dead nodes, and has no other sign that the cluster goes on.
        if turn.is_due(Timing::coordinator_silence)
            && !self.is_store_slow
            && self.detector.hears_anyone(turn)
            && self.store.committed().map.members.values().any(|it| !it.up)
        {
            self.store.touch();
        }
        if !self.store.committed().map.is_formed() || self.detector.hears_everyone(turn) {
            self.knew_store_at = turn.now;
        } else if turn.now > self.knew_store_at + turn.config.timing.heartbeat() {
            self.store.touch();
        }
    }

    /// Sends the store all that this turn and earlier ones have proposed.
    fn write(&mut self, turn: &mut Turn) {
        if !self.store.is_writing() {
            self.store_idle_at = turn.now;
        }
        let store_answers = turn.now < self.store_idle_at + turn.config.timing.failure_timeout;
        self.detector.set_can_record(store_answers);
        (self.event_log).add_to_next_write(&mut self.store, &self.recoveries, turn);
        self.store.write(turn.out);
    }

    fn join(&mut self, from: Addr, request: JoinRequest, turn: &mut Turn) {
        let is_long_silent = |node| self.detector.is_long_silent(node, turn);
        match admission::decide(&self.store.draft().map, &request, is_long_silent) {
            Admission::Admit(id) => {
                match self.newcomers.screen(from, request, &mut self.store, turn) {
                    Some(request) => {
                        let known = self.store.draft().map.members.get(&id);
                        let has_woken = known.is_some_and(|it| it.has_process_of(request.nonce));
                        self.membership.admit(id, request, &mut self.store, turn);
                        // This cannot wait for a tick, by when it might have its slots back.
                        if has_woken {
                            self.membership
                                .review_trust(&mut self.store, &self.detector, turn);
                        }
                        self.assigner.note_join(id, turn);
                    }
                    None => self.detector.heard_elsewhere(turn),
                }
            }
            Admission::Ignore => {}
            Admission::SendMap => self.send_map(from, turn),
            Admission::NeedsLevel(level) => turn.out.send(from, ToNode::LevelRequired(level)),
            Admission::NameInUse(addr) => {
                // If no node were heard, a standby would take over and begin the wait again.
                self.detector.heard_elsewhere(turn);
                let why = format!("a node named {} is running at {addr}", request.profile.name);
                turn.out.send(from, ToNode::JoinRefused(why));
            }
            Admission::AddressInUse(holder) => {
                self.detector.heard_elsewhere(turn);
                let Profile {
                    name, peer_addr, ..
                } = &self.store.draft().map.members[&holder].profile;
                let why = format!("the peer address {peer_addr} belongs to the node named {name}");
                turn.out.send(from, ToNode::JoinRefused(why));
            }
        }
    }

    fn send_map(&mut self, to: Addr, turn: &mut Turn) {
        let map = self.publisher.whole_map(&self.store.committed().map);
        turn.out.send(to, map);
    }

    /// A coordinator that no node can reach gives no answer, so that the standby takes over. Nor
    /// does one whose write has waited for longer than the store needs to elect a new leader.
    fn answer_standby(&mut self, standby: Addr, build: Option<Build>, turn: &mut Turn) {
        let state = self.store.committed();
        let store_answers = !self.store.is_writing()
            || turn.now < self.store_idle_at + turn.config.timing.failure_timeout * 2;
        if store_answers && (self.detector.hears_anyone(turn) || !state.map.is_formed()) {
            self.standbys.heard(standby, build, turn);
            let leading = ToCoordinator::Leading {
                counter: state.counter,
                heard_ms: None,
                postmark: None,
                clock: Some(turn.clock()),
            };
            turn.out.send(standby, leading);
        }
    }

    fn start_recoveries(&mut self, turn: &mut Turn) {
        let nodes_are_returning = self.assigner.nodes_are_returning(turn);
        let view = View::new(&self.store, &self.detector);
        (self.recoveries).start(nodes_are_returning, &self.assigner.wills, view, turn);
    }

    fn takeover_reported(&mut self, from: Addr, report: TakeoverReport, turn: &mut Turn) {
        // The log would seem incomplete, although its backups have answered.
        if self.recoveries.has_queued_inventories(report.source)
            && report.progress != Progress::Answering
        {
            return;
        }
        let replayed =
            (report.progress == Progress::Replayed).then_some((report.assignment, report.source));
        let view = View::new(&self.store, &self.detector);
        self.recoveries.takeover_reported(from, report, view, turn);

        let (balancer, store, inputs) = self.balancing();
        if let Some(replayed) = replayed
            && let Some(plan) = balancer.plan_failback(replayed, store.draft(), inputs, turn)
            && let Some(time) = (self.recoveries).postpone_copying(plan.source, plan.delay, turn)
        {
            plan.tell_owner(time, turn.out);
        }
    }

    /// Works out anew how far each master may grow (rule: room-for-failures). While some node's
    /// figures are lacking, the last limits stand. Repeating a limit allows nothing more.
    fn renew_reserve(&mut self, turn: &mut Turn) {
        // Slots that have just moved may be in neither owner's figures.
        if (self.balancer).lacks_figures_of_movers(View::new(&self.store, &self.detector)) {
            return;
        }
        // Without a reserve, a master's own clients may take the room that its replay needs.
        let incoming = if turn.config.absorb > 0 || turn.config.absorbed().next().is_some() {
            let (assigner, store, inputs) = self.assigning();
            assigner.incoming_bytes(store.draft(), inputs)
        } else {
            BTreeMap::new()
        };
        if self.detector.has_all_healths() {
            let view = View::new(&self.store, &self.detector);
            let mut reserve = Reserve::of_cluster(view, &incoming, turn.config);
            reserve.succeed(self.detector.reserve(), view, turn);
            let relieved = (self.detector.reserve()).map(|it| reserve.relieved_since(it));
            self.detector.set_reserve(reserve);
            for node in relieved.unwrap_or_default() {
                self.detector.ping(node, self.store.committed(), turn);
            }
        }
    }

    fn administer(&mut self, request: AdminRequest, turn: &mut Turn) -> AdminReply {
        let levels = turn.config.feature_levels;
        let outcome = match request {
            AdminRequest::Status => return AdminReply::Status(self.status(turn).into()),
            AdminRequest::Store => return AdminReply::Store(*self.status(turn).store),
            AdminRequest::FeatureLevels => return AdminReply::FeatureLevels(levels),
            AdminRequest::Drain { node, cancel } => duty::drain(&node, cancel, &mut self.store),
            AdminRequest::AcceptElapsedTime(wall_ms) => {
                self.timekeeper.accept(wall_ms, true, turn.now);
                Ok(())
            }
            AdminRequest::AcceptTime(wall_ms) => {
                self.timekeeper.accept(wall_ms, false, turn.now);
                hearsay::accept(wall_ms, &self.store.committed().map, turn);
                Ok(())
            }
            AdminRequest::RaiseFeatureLevel(level) => {
                feature_level::raise(&mut self.store, levels, level)
            }
            AdminRequest::ConfirmDisks(logs) if logs.is_empty() => {
                self.newcomers.clear_all();
                Ok(())
            }
            AdminRequest::ConfirmDisks(logs) => {
                self.recoveries.confirm_disks(&logs);
                Ok(())
            }
            AdminRequest::AcceptLoss(_, None) => {
                Err("this program is too old to say what it has shown you: use a newer one".into())
            }
            // The operator's word is as good as a watcher's, and nothing need be given up.
            AdminRequest::AcceptLoss(log, Some(consent))
                if self.recoveries.lacks_only_a_fence(
                    log,
                    &consent,
                    View::new(&self.store, &self.detector),
                    turn,
                ) =>
            {
                tracing::warn!(%log, "its master is off, and nothing else was missing");
                self.membership.record_exit(log, &mut self.store);
                Ok(())
            }
            AdminRequest::AcceptLoss(log, Some(consent)) => {
                let view = View::new(&self.store, &self.detector);
                self.recoveries
                    .accept_loss(log, consent, view, turn)
                    .map(|node| {
                        (self.event_log).note(
                            "Loss accepted",
                            Severity::Trouble,
                            &node,
                            turn.wall_ms,
                        );
                    })
            }
        };
        outcome.map_or_else(AdminReply::Refused, |()| AdminReply::Done)
    }

    /// Borrows the assigner together with what it writes to and what it reads.
    fn assigning(&mut self) -> (&mut Assigner, &mut Store, assignment::Inputs<'_>) {
        let inputs = assignment::Inputs {
            detector: &self.detector,
            recoveries: &self.recoveries,
            membership: &self.membership,
        };
        (&mut self.assigner, &mut self.store, inputs)
    }

    /// Borrows the balancer together with what it writes to and what it reads.
    fn balancing(&mut self) -> (&mut Balancer, &mut Store, balance::Inputs<'_>) {
        let inputs = balance::Inputs {
            detector: &self.detector,
            recoveries: &self.recoveries,
            assigner: &self.assigner,
        };
        (&mut self.balancer, &mut self.store, inputs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{LogRecord, Process, State};
    use crate::testing::{self, Driver};
    use scatterback_protocol::message::Message;
    use std::time::Duration;

    /// A coordinator that has just taken over this store.
    fn active(mut store: Store, driver: &mut Driver) -> Active {
        store.propose_member(testing::member(1));
        store.write(&mut driver.out);
        Active::new(store, &mut driver.turn())
    }

    #[test]
    fn nodes_that_were_admitted_earlier_form_the_cluster_once_they_are_enough() {
        for (initial_nodes, is_formed) in [(6, false), (5, true)] {
            let (mut store, mut driver) = (Store::new(State::default()), Driver::new());
            for member in (1..=5).map(testing::member) {
                let record = Change::Log(member.log, LogRecord::new(member.id, Process::Unwatched));
                store.propose_member(member);
                store.propose(record);
            }
            driver.config.initial_nodes = initial_nodes;
            let mut active = active(store, &mut driver);
            active.poll(true, &mut driver.turn());
            assert_eq!(active.store().draft().map.is_formed(), is_formed);
        }
    }

    #[test]
    fn a_coordinator_whose_store_is_silent_lets_a_standby_take_over() {
        let mut driver = Driver::new();
        let mut active = active(testing::store(4), &mut driver);
        testing::kill(&mut active.store, 2);
        active.write(&mut driver.turn());
        for (ms, expected) in [(400, true), (400, false)] {
            driver.now = driver.now + Duration::from_millis(ms);
            driver.out.messages.clear();
            active.handle(
                testing::addr(9),
                ToCoordinator::Watching(None, None, None, None, None),
                &mut driver.turn(),
            );
            let is_leading = |(_, it): &(_, _)| {
                matches!(it, Message::Coordinator(ToCoordinator::Leading { .. }))
            };
            assert_eq!(driver.out.messages.iter().any(is_leading), expected);
        }
    }
}
