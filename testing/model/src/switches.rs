//! Two processes copy a live source and switch from it (rules: the-cluster-fences-followers, a-switch-is-proven,
//! no-guess-deletes-the-copy and fences-are-on-record).
//!
//! Both run the program's own machine, record, proof and guard. Either may begin at any time, and stall or die before
//! any step. The asker commits at any time or never. The source has one slot, a master, and a second server that is its
//! replica or an idle master. It may fail over, restart empty or migrate before any step, and a command to it may
//! arrive long after its sender has given up.
//!
//! A server that restarts after the last look at it has no fence, and nobody can know. It takes no writes here.

use scatterback_protocol::{Slot, SlotRange};
use scatterback_switchover::guard::Replacement;
use scatterback_switchover::proof::{Copied, Look};
use scatterback_switchover::{
    Claim, Denial, Edit, Goal, Line, Machine, Origin, Outcome, Record, Stage, Step,
};
use stateright::{Model, Property};
use std::collections::BTreeSet;
use std::net::SocketAddr;

pub const UNTOUCHED: &str = "no follower writes to a cluster that is in use";
pub const WHOLE: &str = "after a switch, the cluster has every write that the source confirms";
pub const KEPT: &str = "the only copy of a key is not deleted unasked";
pub const RECORDED: &str = "a fence is on record unless the switch has happened";
const SWITCHED: &str = "the second process switches from the second server";
const RETRIED: &str = "a switch happens after another was given up";

const SLOT: [Slot; 1] = [Slot::at(0)];
const SLOTS: SlotRange = SlotRange {
    first: SLOT[0],
    last: SLOT[0],
};
/// Data is a set of keys, one for each bit. The source has this one from the start.
const FIRST_KEY: u8 = 1;
const LATER_KEY: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Switches {
    pub replaces: bool,
    pub second_goal: Goal,
    /// The second server is a master without slots.
    pub migrates: bool,
    /// How often the source, or a step that talks to it, may fail.
    pub faults: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// After a failed switch, a process takes its slots whoever has had them meanwhile.
    TakesAgainUnasked,
    /// It gets its ticket only after it has checked the source.
    ChecksBeforeTicket,
    ClaimsUnchecked,
    /// The asker can still commit a stop after the slots have been taken anew.
    StopOutlivesTake,
    /// Only the master is fenced and looked at.
    ForgetsHeirs,
    /// The proof asks only for the fences.
    TrustsRoles,
    TrustsOffset,
    RaisesOffRecord,
    /// A server that did not answer is struck from the record.
    StrikesUnlifted,
    LeavesLinesOpen,
    /// A slot that must be copied anew loses its origin, and is then not guarded.
    OriginGoesWithPosition,
    /// A copy begins in a slot that has keys and no stamp, if the source shows no fence.
    TrustsTheSourcesFence,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    processes: [Process; 2],
    servers: [Server; 2],
    /// A change of a fence whose sender has given up.
    on_its_way: Option<(Line, bool)>,
    stamp: Option<u64>,
    copy: u8,
    confirmed: u8,
    faults: u8,
    /// How the cluster has come into use.
    finished_by: Option<Goal>,
    is_spoilt: bool,
    has_lost_a_key: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    machine: Machine,
    name: u64,
    has_owned: bool,
    /// The server that it follows, and that one's history.
    session: Option<(usize, u8)>,
    /// The server that a step has come to.
    cursor: usize,
    open: Vec<Line>,
    recorded: Vec<Line>,
    cleared: Vec<Line>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    is_master: bool,
    has_slot: bool,
    /// Clients have gone to the other, or nobody can know that it has lost its fence.
    takes_no_writes: bool,
    is_migrating: bool,
    is_fenced: bool,
    history: u8,
    data: u8,
    run: u8,
    clients: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Do(usize, Step),
    /// The step's request to the source gets no answer.
    TimeOut(usize, Step),
    /// A process brings the copy up to a server.
    Apply(usize, usize),
    Arrive,
    Commit,
    Write(usize),
    /// The replica becomes a master. The old one learns of that at once, or by `Demote`.
    FailOver {
        is_orderly: bool,
    },
    Demote,
    Restart(usize),
    Migrate,
    EndMigration,
}

fn addr(server: usize) -> SocketAddr {
    ([10, 0, 0, 1], server as u16).into()
}

impl Process {
    fn new(goal: Goal, name: u64) -> Process {
        Process {
            machine: Machine::new(goal),
            name,
            has_owned: false,
            session: None,
            cursor: 0,
            open: Vec::new(),
            recorded: Vec::new(),
            cleared: Vec::new(),
        }
    }

    fn claim(&self) -> Claim {
        Claim {
            slots: SLOTS,
            name: self.name,
        }
    }
}

impl Server {
    fn look(&self) -> Look {
        Look {
            is_fenced: self.is_fenced,
            is_master: self.is_master,
            is_failing_over: false,
            is_migrating: self.is_migrating,
            slots: SLOT.into_iter().filter(|_| self.has_slot).collect(),
            history: self.history.to_string(),
            offset: self.data.into(),
        }
    }
}

impl State {
    fn dial(&mut self, server: usize, client: u64) -> Line {
        self.servers[server].clients.insert(client);
        let run = self.servers[server].run.to_string();
        Line {
            server: addr(server),
            run,
            client,
        }
    }

    /// None if the line has been closed.
    fn reach(&mut self, line: &Line) -> Option<&mut Server> {
        let server = &mut self.servers[usize::from(line.server.port())];
        (server.run.to_string() == line.run && server.clients.contains(&line.client))
            .then_some(server)
    }

    fn write_to_cluster(&mut self) {
        self.is_spoilt |= self.finished_by.is_some();
    }

    /// The second server gets the slot and its keys.
    fn hand_over(&mut self) {
        let [old, new] = &mut self.servers;
        (new.is_master, new.has_slot, new.data, new.history) = (true, true, old.data, 5);
        (old.is_migrating, new.is_migrating, old.takes_no_writes) = (false, false, true);
    }
}

impl Switches {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn stopped_servers(&self, process: &Process) -> Vec<usize> {
        let master = process.session.expect("it follows").0;
        let heir = (!self.has(Flaw::ForgetsHeirs)).then_some(1 - master);
        [master].into_iter().chain(heir).collect()
    }

    /// None if the step has more servers to go to, or cannot be done yet.
    fn perform(
        &self,
        state: &mut State,
        it: &mut Process,
        promotes: bool,
    ) -> Result<Option<Outcome>, Denial> {
        let (claim, mut is_done) = (it.claim(), true);
        match it.machine.step() {
            Step::Enrol => state.record.edit(claim, &Edit::Enrol)?,
            Step::Check => {
                let is_switched = |(at, server): (usize, &Server)| {
                    server.has_slot && server.is_fenced && !state.record.may_have_fenced(addr(at))
                };
                let has_other_keys = state.stamp.is_none()
                    && state.copy != 0
                    && !self.has(Flaw::TrustsTheSourcesFence);
                if !promotes
                    && (has_other_keys || state.servers.iter().enumerate().any(is_switched))
                {
                    return Ok(Some(Outcome::Failed));
                }
            }
            Step::Resign => state.record.edit(claim, &Edit::Resign)?,
            Step::Take => return self.take(state, it, promotes).map(Some),
            Step::Redial => self.redial(state, it, &[0, 1])?,
            Step::Lift => self.lift(state, it),
            Step::Strike => {
                let cleared = std::mem::take(&mut it.cleared);
                state.record.edit(claim, &Edit::StrikeLines(&cleared))?;
                it.recorded.clear();
            }
            Step::Claim => {
                if !self.has(Flaw::ClaimsUnchecked) {
                    state.record.ensure_owner(claim)?;
                }
                state.stamp = Some(it.name);
                state.write_to_cluster();
            }
            Step::Undo => {
                state.record.edit(claim, &Edit::Stage(None))?;
                state
                    .record
                    .origins
                    .retain(|_, _| !self.has(Flaw::OriginGoesWithPosition));
            }
            Step::Follow if it.session.is_none() || !state.record.lines.is_empty() => {
                return Ok(None);
            }
            Step::Follow => state
                .record
                .edit(claim, &Edit::Stage(Some(Stage::Released(0))))?,
            Step::Dial => {
                let servers = self.stopped_servers(it).into_iter();
                it.open = servers.map(|at| state.dial(at, 2 * claim.name)).collect();
                let lines = if self.has(Flaw::RaisesOffRecord) {
                    &[]
                } else {
                    &it.open[..]
                };
                state.record.edit(claim, &Edit::AddLines(lines))?;
            }
            // It ends by itself at any time, so nothing may rest on it.
            Step::Pause => {}
            Step::Fence => {
                let Some(server) = state.reach(&it.open[it.cursor]) else {
                    return Ok(Some(Outcome::GivenUp));
                };
                (server.is_fenced, it.cursor) = (true, it.cursor + 1);
                is_done = it.cursor == it.open.len();
            }
            Step::Prove => {
                if !self.proves(state, it) {
                    return Ok(Some(Outcome::GivenUp));
                }
                it.cursor += 1;
                is_done = it.cursor == it.open.len();
            }
            Step::Stop => {
                let (until_ms, attempt) = (0, it.name);
                state.record.edit(
                    claim,
                    &Edit::Stage(Some(Stage::Stopped { until_ms, attempt })),
                )?;
            }
            Step::Reopen => it
                .open
                .retain(|line| state.reach(line).map(|it| it.is_fenced = false).is_some()),
            Step::Promote => {
                state.record.edit(claim, &Edit::Stage(Some(Stage::Done)))?;
                state.finished_by = Some(Goal::Promote);
            }
            Step::CleanUp => {
                if state.record.stage(SLOTS)? == Some(Stage::Done) {
                    state.stamp = None;
                }
                state.record.edit(claim, &Edit::Forget)?;
            }
            Step::End => is_done = false,
        }
        Ok(is_done.then_some(Outcome::Done))
    }

    fn take(&self, state: &mut State, it: &mut Process, promotes: bool) -> Result<Outcome, Denial> {
        let flaw = if it.has_owned {
            Flaw::TakesAgainUnasked
        } else {
            Flaw::ChecksBeforeTicket
        };
        if self.has(flaw) {
            state.record.edit(it.claim(), &Edit::Enrol)?;
        }
        let (before, old) = (it.name, state.record.stage(SLOTS)?);
        let claim = Claim {
            name: before + 1,
            ..it.claim()
        };
        state.record.edit(claim, &Edit::Take { before, promotes })?;
        if self.has(Flaw::StopOutlivesTake) {
            state.record.stages.extend(old.map(|it| (SLOTS, it)));
        }
        (it.name, it.has_owned, it.session) = (claim.name, true, None);
        Ok(Outcome::Taken(state.record.stage(SLOTS)?))
    }

    fn redial(
        &self,
        state: &mut State,
        it: &mut Process,
        answering: &[usize],
    ) -> Result<(), Denial> {
        it.open
            .retain(|line| state.record.lines.contains(&(SLOTS, line.clone())));
        for &at in answering {
            if state.record.may_have_fenced(addr(at))
                && it.open.iter().all(|it| it.server != addr(at))
            {
                it.open.push(state.dial(at, 2 * it.name + 1));
            }
        }
        state.record.edit(it.claim(), &Edit::AddLines(&it.open))?;
        it.recorded = state.record.lines_of(SLOTS).cloned().collect();
        Ok(())
    }

    fn lift(&self, state: &mut State, it: &mut Process) {
        for own in std::mem::take(&mut it.open) {
            let Some(server) = state.reach(&own) else {
                continue;
            };
            for line in it.recorded.iter().filter(|it| it.server == own.server) {
                if line.run == own.run && (*line == own || !self.has(Flaw::LeavesLinesOpen)) {
                    server.clients.remove(&line.client);
                }
                it.cleared.push(line.clone());
            }
            server.is_fenced = false;
        }
        if self.has(Flaw::StrikesUnlifted) {
            it.cleared.clone_from(&it.recorded);
        }
    }

    fn proves(&self, state: &mut State, it: &Process) -> bool {
        let (history, offset) = (
            it.session.expect("it follows").1.to_string(),
            state.copy.into(),
        );
        let Some(mut look) = state.reach(&it.open[it.cursor]).map(|it| it.look()) else {
            return false;
        };
        let copied = Copied {
            slots: &SLOT,
            history: &history,
            offset,
        };
        let is_followed = it.cursor == 0;
        if self.has(Flaw::TrustsRoles) {
            (look.is_master, look.history) = (true, history.clone());
            look.slots = SLOT.into_iter().filter(|_| is_followed).collect();
        } else if self.has(Flaw::TrustsOffset) {
            look.offset = offset;
        }
        look.proves(is_followed.then_some(copied)).is_ok()
    }

    /// Returns the outcome of the step, if this ends it.
    fn apply(
        &self,
        state: &mut State,
        it: &mut Process,
        at: usize,
    ) -> Result<Option<Outcome>, Denial> {
        let (history, data) = (state.servers[at].history, state.servers[at].data);
        let origin = Origin {
            address: 0,
            history: history.to_string(),
        };
        let known = state.record.origin_of(SLOT[0]);
        let replacement = Replacement {
            kept: (state.copy & FIRST_KEY).into(),
            offered: (data & FIRST_KEY).into(),
            is_all: true,
            is_stranger: false,
        };
        let is_asked_for = self.replaces && it.session.is_none();
        let is_overlooked = known.is_none() && self.has(Flaw::OriginGoesWithPosition);
        let is_guarded = known != Some(&origin) && !is_asked_for && !is_overlooked;
        if state.stamp != Some(it.name) || is_guarded && replacement.judge().is_err() {
            return Ok(Some(Outcome::Failed));
        }
        if it.session != Some((at, history)) {
            if it.machine.step() != Step::Follow {
                return Ok(Some(Outcome::GivenUp));
            }
            state
                .record
                .edit(it.claim(), &Edit::Origin(&origin, &SLOT))?;
        }
        state.has_lost_a_key |= state.copy & !data & FIRST_KEY != 0 && !is_asked_for;
        (state.copy, it.session) = (data, Some((at, history)));
        state.write_to_cluster();
        Ok(None)
    }

    fn time_out(&self, state: &mut State, it: &mut Process) -> Result<Option<Outcome>, Denial> {
        let step = it.machine.step();
        let outcome = match step {
            Step::Redial => self.redial(state, it, &[1]).map(|()| Outcome::Done)?,
            Step::Fence => {
                state.on_its_way = Some((it.open.remove(it.cursor), true));
                Outcome::GivenUp
            }
            Step::Lift | Step::Reopen if !it.open.is_empty() => {
                state.on_its_way = Some((it.open.remove(0), false));
                return Ok(None);
            }
            _ => Outcome::GivenUp,
        };
        Ok(Some(outcome))
    }

    fn act(&self, state: &mut State, index: usize, action: Action) {
        let mut it = state.processes[index].clone();
        let outcome = match action {
            Action::Apply(_, at) => self.apply(state, &mut it, at),
            Action::TimeOut(..) => self.time_out(state, &mut it),
            _ => self.perform(
                state,
                &mut it,
                index == 1 && self.second_goal == Goal::Promote,
            ),
        };
        if let Some(outcome) = outcome.unwrap_or_else(|it| Some(Outcome::Denied(it))) {
            it.machine.advance(outcome);
            it.cursor = 0;
        }
        // These have nothing to do, so a stall before one is a stall before the next.
        while match it.machine.step() {
            Step::Redial => state.record.lines.is_empty() && it.open.is_empty(),
            Step::Lift => it.open.is_empty() && it.recorded.is_empty(),
            Step::Strike => it.recorded.is_empty(),
            step => step == Step::Pause,
        } {
            it.machine.advance(Outcome::Done);
        }
        if it.machine.step() == Step::End {
            (it.open, it.recorded, it.cleared, it.session) = Default::default();
        }
        state.processes[index] = it;
    }
}

impl Model for Switches {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let master = Server {
            is_master: true,
            has_slot: true,
            data: FIRST_KEY,
            ..Server::default()
        };
        let second = Server {
            is_master: self.migrates,
            ..Server::default()
        };
        vec![State {
            record: Record::default(),
            processes: [
                Process::new(Goal::Follow, 10),
                Process::new(self.second_goal, 20),
            ],
            servers: [master, second],
            on_its_way: None,
            stamp: None,
            copy: 0,
            confirmed: FIRST_KEY,
            faults: self.faults,
            finished_by: None,
            is_spoilt: false,
            has_lost_a_key: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let ([first, second], may_fail) = (&state.servers, state.faults > 0);
        for (index, it) in state.processes.iter().enumerate() {
            let step = it.machine.step();
            // A cluster that is still empty has nothing to lose.
            let is_new_copy = step == Step::Enrol && state.finished_by.is_some() && state.copy == 0;
            let is_late_promotion = step == Step::Enrol
                && index == 1
                && self.second_goal == Goal::Promote
                && state.stamp.is_none();
            // The slots are taken at most three times before a switch, so that the search ends.
            let takes: u64 = state.processes.iter().map(|it| it.name % 10).sum();
            let is_spent = step == Step::Take && takes >= 3 && state.finished_by.is_none();
            if !is_new_copy && !is_late_promotion && !is_spent {
                actions.push(Action::Do(index, step));
            }
            let asks = match step {
                Step::Follow => it.session.is_some(),
                Step::Fence => true,
                Step::Redial => !state.record.lines.is_empty(),
                Step::Lift | Step::Reopen => !it.open.is_empty(),
                _ => false,
            };
            if asks && may_fail {
                actions.push(Action::TimeOut(index, step));
            }
            let sources = (0..2).filter(|&at| step.follows() && state.servers[at].has_slot);
            actions.extend(sources.map(|at| Action::Apply(index, at)));
        }
        actions.extend([
            Action::Arrive,
            Action::Commit,
            Action::Write(0),
            Action::Write(1),
        ]);
        match (first.has_slot, second.has_slot) {
            (true, true) => actions.push(Action::Demote),
            (true, _) if first.is_migrating => actions.push(Action::EndMigration),
            (true, _) if may_fail && self.migrates => actions.push(Action::Migrate),
            (true, _) if may_fail => {
                actions.extend([true, false].map(|is_orderly| Action::FailOver { is_orderly }))
            }
            _ => {}
        }
        if may_fail && state.finished_by.is_none() {
            actions.extend([0, 1].map(Action::Restart));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let is_fault = matches!(
            action,
            Action::TimeOut(..) | Action::FailOver { .. } | Action::Restart(_) | Action::Migrate
        );
        state.faults -= u8::from(is_fault);
        match action {
            Action::Do(index, _) | Action::TimeOut(index, _) | Action::Apply(index, _) => {
                self.act(&mut state, index, action)
            }
            Action::Arrive => {
                let (line, is_up) = state.on_its_way.take()?;
                state.reach(&line)?.is_fenced = is_up;
            }
            Action::Commit => {
                let Ok(Some(Stage::Stopped { attempt, .. })) = state.record.stage(SLOTS) else {
                    return None;
                };
                assert!(state.record.commit(&[SLOTS], attempt));
                state.finished_by = Some(Goal::Follow);
            }
            Action::Write(at) => {
                let server = &mut state.servers[at];
                if !server.has_slot || server.is_fenced || server.takes_no_writes {
                    return None;
                }
                server.data |= LATER_KEY;
                state.confirmed |= LATER_KEY;
            }
            Action::FailOver { is_orderly } => {
                state.hand_over();
                (state.servers[0].is_master, state.servers[0].has_slot) =
                    (!is_orderly, !is_orderly);
            }
            Action::Demote => {
                (state.servers[0].is_master, state.servers[0].has_slot) = (false, false)
            }
            Action::Restart(at) => {
                let has_looked = |it: &Process| match it.machine.step() {
                    Step::Prove => it.open[..it.cursor].iter().any(|it| it.server == addr(at)),
                    step => step == Step::Stop,
                };
                let is_unseen = state.processes.iter().any(has_looked)
                    || matches!(state.record.stage(SLOTS), Ok(Some(Stage::Stopped { .. })));
                let server = &mut state.servers[at];
                if server.has_slot {
                    state.confirmed &= !server.data;
                }
                (server.run, server.data, server.is_fenced) = (server.run + 1, 0, false);
                (server.history, server.clients) = (10 * server.run + at as u8, BTreeSet::new());
                server.takes_no_writes |= is_unseen;
            }
            Action::Migrate => state
                .servers
                .iter_mut()
                .for_each(|it| it.is_migrating = true),
            Action::EndMigration => {
                state.hand_over();
                (state.servers[0].has_slot, state.servers[0].data) = (false, 0);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNTOUCHED, |_, state| !state.is_spoilt),
            Property::<Self>::always(WHOLE, |_, state| {
                state.finished_by != Some(Goal::Follow) || state.confirmed & !state.copy == 0
            }),
            Property::<Self>::always(KEPT, |_, state| !state.has_lost_a_key),
            Property::<Self>::always(RECORDED, |_, state| {
                let is_known = |at: usize| {
                    !state.servers[at].is_fenced || state.record.may_have_fenced(addr(at))
                };
                state.finished_by.is_some() || (0..2).all(is_known)
            }),
            Property::<Self>::sometimes(SWITCHED, |model, state| {
                let it = &state.processes[usize::from(model.second_goal == Goal::Follow)];
                state.finished_by == Some(Goal::Follow) && it.session.is_some_and(|it| it.0 == 1)
            }),
            Property::<Self>::sometimes(RETRIED, |_, state| {
                let it = &state.processes[0];
                state.finished_by == Some(Goal::Follow) && it.name == 12 && it.session.is_some()
            }),
        ]
    }
}
