//! The active coordinator. Beyond the ledger it holds only what it can learn again by asking.

use crate::assignment::Assigner;
use crate::balance::Balancer;
use crate::chronicle::{Chronicle, ROUTINE};
use crate::cut_off::CutOff;
use crate::detector::Detector;
use crate::durable_marks::DurableMarks;
use crate::ledger::Ledger;
use crate::recovery::{Decision, Recovery, View};
use crate::state::{Change, LogRecord};
use crate::unfiled::Unfiled;
use crate::{Ticks, Turn};
use scatterback_probes::Mutant;
use scatterback_protocol::admin::RecoveryReport;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster, ToNode, encode};
use scatterback_protocol::takeover::Progress;
use scatterback_protocol::{Addr, AssignmentId, LogId, Time, Timing};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const REPORTS_KEPT: usize = 32;
/// A recovery asks every backup. When a whole cluster restarts, that is a million questions, which
/// are put this many at a time so that the coordinator stays responsive.
const SEALS_AWAITED_MAX: usize = 16_384;
/// A turn files so many replicas, and locates so many segments. Each takes a few milliseconds.
const SEGMENTS_PER_TURN: usize = 8192;

pub struct Active {
    pub ledger: Ledger,
    /// When no write was last under way.
    store_idle_at: Time,
    pub detector: Detector,
    pub cut_off: CutOff,
    pub assigner: Assigner,
    pub balancer: Balancer,
    pub durable_marks: DurableMarks,
    /// One for each dead log that some slot needs.
    pub recoveries: BTreeMap<LogId, Recovery>,
    /// Such logs whose recoveries have not begun.
    queued: VecDeque<LogId>,
    inventories: Unfiled,
    pub reports: VecDeque<RecoveryReport>,
    pub recoveries_ended: u64,
    /// When each standby was last heard.
    pub standbys: BTreeMap<Addr, Ticks>,
    pub chronicle: Chronicle,
    /// Dead logs whose processes are proven to have exited, and since when that awaits recording.
    pub late_exits: BTreeMap<LogId, Ticks>,
    /// Each change of the map goes to every node, so those that can wait are gathered.
    pub sources_to_drop: BTreeSet<(LogId, AssignmentId)>,
    /// Encoding it for each of a thousand nodes takes so long that a standby would take over.
    whole_map: OnceCell<ToNode>,
}

impl Active {
    /// The ledger's first write, which names this coordinator, has just succeeded.
    pub fn new(ledger: Ledger, turn: &mut Turn) -> Active {
        let mut active = Active {
            chronicle: Chronicle::new(*ledger.draft.history.clone()),
            ledger,
            store_idle_at: turn.now,
            detector: Detector::new(turn.ticks),
            cut_off: CutOff::default(),
            assigner: Assigner::default(),
            balancer: Balancer::default(),
            durable_marks: DurableMarks::default(),
            recoveries: BTreeMap::new(),
            queued: VecDeque::new(),
            inventories: Unfiled::default(),
            reports: VecDeque::new(),
            recoveries_ended: 0,
            standbys: BTreeMap::new(),
            late_exits: BTreeMap::new(),
            sources_to_drop: BTreeSet::new(),
            whole_map: OnceCell::new(),
        };
        let what = "Became the active coordinator";
        (active.chronicle).note(what, ROUTINE, &turn.config.name, turn.wall_ms);
        active.committed(turn);
        active
    }

    pub fn handle(&mut self, from: Addr, message: ToCoordinator, turn: &mut Turn) {
        let state = &self.ledger.committed;
        match message {
            ToCoordinator::Join {
                profile,
                nonce,
                replaces,
                watch,
                ..
            } => self.join(from, profile, nonce, replaces, *watch, turn),
            ToCoordinator::WantMap { have } if have < state.map.version => {
                turn.out.send(from, self.whole_map())
            }
            ToCoordinator::Pong {
                node,
                incarnation,
                figures,
                ..
            } => self.detector.ponged(
                node,
                incarnation.map(|incarnation| *incarnation),
                figures,
                turn,
            ),
            ToCoordinator::Exited { .. } if Mutant::ExitEndsSuccessor.is_on() => {
                self.presume_exit(from)
            }
            ToCoordinator::Exited { secret } => self.record_exits(&[secret.hash()].into(), turn),
            ToCoordinator::Leave { log } => self.let_leave(log),
            ToCoordinator::Loads {
                log,
                slots,
                reached,
            } => self.plan_moves(log, &slots, &reached, turn),
            ToCoordinator::CannotReplay { log, assignment } => {
                self.assigner.note_complaint(log, assignment, turn)
            }
            ToCoordinator::Suspect { log } => self.detector.suspect(log, state, turn),
            ToCoordinator::RaiseMinOpenSegment {
                log,
                min_open_segment,
                read_only,
            } => self.raise_min_open_segment(from, log, min_open_segment, read_only, turn),
            ToCoordinator::Reached { log, durable_mark } => {
                self.durable_marks.heard(log, durable_mark, turn.wall_ms)
            }
            ToCoordinator::DropSources { log, assignment } => {
                self.sources_to_drop.insert((log, assignment));
            }
            ToCoordinator::Inventory(inventory) if state.is_retired(inventory.log) => {
                turn.out
                    .send(from, ToBackup::Retired { log: inventory.log });
            }
            ToCoordinator::Inventory(inventory) => self.inventories.add(from, inventory),
            // The log would seem incomplete, although its backups have answered.
            ToCoordinator::Takeover(report) if self.inventories.has_any_of(report.source) => {}
            // One that no node can reach had better let a standby try.
            ToCoordinator::Watching
                if self.detector.hears_anyone(turn) || !state.map.is_formed() =>
            {
                self.standbys.insert(from, turn.ticks);
                turn.out.send(
                    from,
                    ToCoordinator::Leading {
                        counter: state.counter,
                    },
                );
            }
            ToCoordinator::Admin(request) => {
                let reply = self.administer(request, turn);
                turn.out.send(from, reply);
            }
            message => {
                let replayed = match &message {
                    ToCoordinator::Takeover(report) if report.progress == Progress::Replayed => {
                        Some(report.assignment)
                    }
                    _ => None,
                };
                if let Some(recovery) =
                    Recovery::subject(&message).and_then(|log| self.recoveries.get_mut(&log))
                {
                    recovery.handle(
                        from,
                        message,
                        View {
                            state,
                            detector: &self.detector,
                        },
                        turn,
                    );
                }
                if let Some(assignment) = replayed {
                    self.postpone_copying(assignment, turn);
                }
            }
        }
    }

    pub fn disconnected(&mut self, peer: Addr, refused: bool, turn: &mut Turn) {
        if refused && Mutant::RefusalProvesExit.is_on() {
            self.presume_exit(peer);
        }
        self.detector
            .disconnected(peer, refused, &self.ledger.committed, turn);
    }

    pub fn poll(&mut self, is_tick: bool, turn: &mut Turn) -> Time {
        if is_tick {
            self.detector.tick(&self.ledger.committed, turn);
            self.start_recoveries(turn);
            self.answer_complaints(turn);
            if turn
                .ticks
                .is_multiple_of(turn.config.ticks_in(Timing::retry))
            {
                self.declare_cut_off_masters(turn);
                self.renew_reserve(turn);
                self.drop_sources();
                self.note_disk_low();
                self.advance_expiry_watermark();
                self.ask_donors(turn);
            }
            if turn
                .ticks
                .is_multiple_of(turn.config.ticks_in(Timing::heartbeat))
            {
                self.durable_marks.record_all(&mut self.ledger);
                self.record_history(turn);
            }
        }
        for log in self.detector.verdicts(&self.ledger.committed, turn) {
            self.declare_dead(log);
        }
        self.file_inventories(turn);
        let mut work_left = SEGMENTS_PER_TURN;
        self.poll_recoveries(is_tick, &mut work_left, turn);
        self.record_late_exits(turn);
        self.assign_orphans(is_tick, turn);
        if !self.ledger.is_writing() {
            self.store_idle_at = turn.now;
        }
        self.detector.can_record =
            turn.now < self.store_idle_at + turn.config.timing.failure_timeout;
        self.add_history_to_write(turn);
        self.ledger.write(turn.out);
        if work_left == 0 || !self.inventories.is_empty() {
            turn.now
        } else {
            Time::NEVER
        }
    }

    /// Acts on what the store has just recorded.
    pub fn committed(&mut self, turn: &mut Turn) {
        let (since, was_formed) = (
            self.ledger.committed.map.version,
            self.ledger.committed.map.is_formed(),
        );
        let mut map_changes = Vec::new();
        let changes = self.ledger.commit();
        self.whole_map.take();
        let state = &self.ledger.committed;
        for change in changes {
            match change {
                Change::Map(change) => map_changes.push(change),
                Change::Log(log, record) => {
                    if let Some(master) = state
                        .map
                        .alive(record.node, log)
                        .filter(|_| record.has_min_open_segment())
                    {
                        let raised = ToMaster::MinOpenSegmentRaised {
                            log,
                            min_open_segment: record.min_open_segment,
                            counter: state.counter,
                        };
                        turn.out.send(master.profile.peer_addr, raised);
                    }
                }
                Change::Retire(log) => {
                    let backups: Vec<Addr> = match self.recoveries.get(&log) {
                        Some(recovery) => recovery.holders().collect(),
                        None => state
                            .map
                            .up()
                            .map(|member| member.profile.peer_addr)
                            .collect(),
                    };
                    backups
                        .into_iter()
                        .for_each(|backup| turn.out.send(backup, ToBackup::Retired { log }));
                    if let Some(recovery) = self.recoveries.remove(&log) {
                        self.recoveries_ended += 1;
                        let report = recovery.conclude(turn.now);
                        self.chronicle.follow([report.clone()]);
                        self.reports.push_back(report);
                        self.reports
                            .drain(..self.reports.len().saturating_sub(REPORTS_KEPT));
                    }
                }
                Change::Found { .. } | Change::DurableMark(..) => {}
            }
        }
        if !map_changes.is_empty() {
            self.publish(if was_formed { since } else { 0 }, map_changes, turn);
            self.detector.follow_map(&self.ledger.committed, turn);
            self.balancer
                .homes
                .follow_map(&self.ledger.committed.map, turn.now);
            self.ping_movers(turn);
            self.follow_dead_logs(turn);
        }
    }

    pub fn whole_map(&self) -> ToNode {
        let map = &self.ledger.committed.map;
        let encode_all = || ToNode::Map {
            since: 0,
            version: map.version,
            changes: encode(&map.to_changes()),
        };
        self.whole_map.get_or_init(encode_all).clone()
    }

    fn file_inventories(&mut self, turn: &mut Turn) {
        let view = View {
            state: &self.ledger.committed,
            detector: &self.detector,
        };
        let mut work_left = SEGMENTS_PER_TURN;
        while work_left > 0
            && let Some((from, inventory)) = self.inventories.take_next()
        {
            work_left = work_left.saturating_sub(1 + inventory.replicas.len());
            if let Some(recovery) = self.recoveries.get_mut(&inventory.log) {
                recovery.handle(from, ToCoordinator::Inventory(inventory), view, turn);
            }
        }
    }

    fn poll_recoveries(&mut self, is_tick: bool, work_left: &mut usize, turn: &mut Turn) {
        for (&log, recovery) in &mut self.recoveries {
            let view = View {
                state: &self.ledger.committed,
                detector: &self.detector,
            };
            let unchanged = self
                .ledger
                .draft
                .logs
                .get(&log)
                .filter(|draft| Some(*draft) == view.state.logs.get(&log));
            // A tick would ask again for answers that have come.
            let is_tick = is_tick && !self.inventories.has_any_of(log);
            if let Some(decision) =
                recovery.poll(is_tick, unchanged.is_some(), work_left, view, turn)
                && let Some(record) = unchanged
            {
                let end = match decision {
                    Decision::Record(end) => Some(end),
                    Decision::ForgetEnd => None,
                };
                self.ledger.propose(Change::Log(
                    log,
                    LogRecord {
                        end,
                        ..record.clone()
                    },
                ));
            }
        }
    }

    /// A member whose own entry has changed may have just joined, and gets the whole map.
    fn publish(&self, since: u64, changes: Vec<MapChange>, turn: &mut Turn) {
        let map = &self.ledger.committed.map;
        if !map.is_formed() {
            return;
        }
        let changed_logs = changes.iter().filter_map(|change| match change {
            MapChange::Member(member) => Some(member.log),
            _ => None,
        });
        let newcomers: BTreeSet<LogId> = changed_logs.collect();
        let update = ToNode::Map {
            since,
            version: map.version,
            changes: encode(&changes),
        };
        for member in map.up() {
            let needs_all = since == 0 || newcomers.contains(&member.log);
            turn.out.send(
                member.profile.peer_addr,
                if needs_all {
                    self.whole_map()
                } else {
                    update.clone()
                },
            );
        }
    }

    /// Recovers the dead logs that some slot needs, and retires the others (rule: free-only-when-told).
    fn follow_dead_logs(&mut self, turn: &mut Turn) {
        let state = &self.ledger.committed;
        let mut needed = BTreeSet::new();
        for assignment in state.map.assignments() {
            needed.extend(
                state
                    .map
                    .owner(assignment)
                    .is_none()
                    .then_some(assignment.log),
            );
            needed.extend(
                assignment
                    .sources
                    .iter()
                    .map(|source| source.log)
                    .filter(|_| !Mutant::RetireSources.is_on()),
            );
        }
        let mut unneeded = Vec::new();
        self.queued.clear();
        for (log, record) in state.dead_logs() {
            let view = View {
                state,
                detector: &self.detector,
            };
            if !needed.contains(&log) {
                unneeded.extend(self.ledger.draft.logs.contains_key(&log).then_some(log));
            } else if let Some(recovery) = self.recoveries.get_mut(&log) {
                recovery.follow_map(view, turn);
            } else if record.has_min_open_segment() {
                self.queued.push_back(log);
            }
        }
        unneeded
            .into_iter()
            .for_each(|log| self.ledger.propose(Change::Retire(log)));
        self.assigner.follow_map(&self.ledger.draft, turn);
        self.start_recoveries(turn);
    }

    fn start_recoveries(&mut self, turn: &mut Turn) {
        let view = View {
            state: &self.ledger.committed,
            detector: &self.detector,
        };
        let backups = view.state.map.members.len();
        let is_many = self.queued.len() * backups > SEALS_AWAITED_MAX;
        let must_wait = is_many && self.assigner.nodes_are_returning(turn);
        if self.queued.is_empty() || must_wait || self.inventories.len() >= SEALS_AWAITED_MAX / 4 {
            return;
        }
        let mut awaited: usize = self
            .recoveries
            .values()
            .map(|recovery| recovery.seals_awaited(turn))
            .sum();
        while let Some(log) = self.queued.pop_front_if(|_| awaited < SEALS_AWAITED_MAX) {
            self.recoveries
                .entry(log)
                .or_insert_with(|| Recovery::new(log, view, turn))
                .follow_map(view, turn);
            awaited += backups;
        }
    }
}
