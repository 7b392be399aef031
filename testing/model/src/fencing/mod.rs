//! One log: its master, the backups of its heads, and a coordinator that may declare it dead at any
//! moment, whether it is or not.
//!
//! **Messages** are not queued. What was ever sent can be told from the state, and may arrive at
//! any later step, any number of times, or never. A crash is a process that takes no more steps.
//!
//! **Writes** are numbered from 1 in the log's order, so a prefix of the log is a number.
//!
//! **Time** is only an order. A lease ends L after a request was sent, and a new owner starts L
//! after a grant, so they overlap exactly if the request was sent after the grant. A run therefore
//! picks any one request to *watch*, and each backup notes whether its last grant came after that
//! was sent.

mod backup;
mod backups;
mod coordinator;
mod flaw;
mod master;
mod proof;
mod watcher;

pub use flaw::Flaw;

use backup::{BackupStep, Peers};
use backups::Backups;
use coordinator::{Coordinator, CoordinatorStep};
use master::{Master, MasterStep};
use proof::{End, Evidence};
use stateright::{Model, Property};
use watcher::{Watcher, WatcherStep};

pub const WRITES_SURVIVE: &str = "every write that got an OK is within every provable end";
pub const ONE_OWNER: &str = "the master's lease is over when a new owner may serve";
pub const PROVABLE: &str = "an end is provable after the faults that we promise to survive";

const HEADS_MAX: usize = 3;
const BACKUPS_MAX: usize = 6;

type HeadId = u8;

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Fencing {
    /// The backups of each head that the master may open. One with only two takes no writes
    /// (rule: lease-without-writes).
    pub heads: &'static [&'static [usize]],
    pub writes: u8,
    pub watch_lease: bool,
    /// How many of the backups may restart, each as often as it likes.
    pub restarting: usize,
    /// The master's process may exit, and its watcher report that.
    pub watcher: bool,
    /// Restarted backups prove nothing until an operator confirms their disks, which no step does.
    pub confirm_disks: bool,
    pub flaw: Option<Flaw>,
}

/// Each party owns its part of the state, offers its own steps, and only reads the other parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct State {
    master: Master,
    backups: Backups,
    coordinator: Coordinator,
    watcher: Watcher,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Master(MasterStep),
    Backup(usize, BackupStep),
    Coordinator(CoordinatorStep),
    Watcher(WatcherStep),
}

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            backups: Backups::named_in(self.heads),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let State {
            master,
            backups,
            coordinator,
            watcher,
        } = state;
        if !watcher.has_exited() {
            let offer = &mut |step| steps.push(Step::Master(step));
            master.steps(self, backups, coordinator.min_open_segment(), offer);
        }
        watcher.steps(self, &mut |step| steps.push(Step::Watcher(step)));
        let offer = &mut |index, step| steps.push(Step::Backup(index, step));
        backups.steps(state.peers(self), offer);
        let offer = &mut |step| steps.push(Step::Coordinator(step));
        coordinator.steps(self, master, offer);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Master(step) => {
                state.master.take(step);
                if let MasterStep::SendWatched(head) = step
                    && self.has(Flaw::LeaseFromAnswer)
                {
                    state.backups.pass_old_grants_for_answers(head);
                }
            }
            Step::Backup(index, step) => state.backups.take(before.peers(self), index, step),
            Step::Coordinator(step) => state.coordinator.take(step),
            Step::Watcher(WatcherStep::Exit) => state.watcher.see_exit(),
            Step::Watcher(WatcherStep::Report(report)) => {
                state.coordinator.take_report(self, report)
            }
        }
        (state != *before).then_some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        let is_past_saving = |head| state.backups.is_past_saving(head);
        self.has(Flaw::ThreeBadDisks)
            || self.confirm_disks
            || !state.master.head_ids().any(is_past_saving)
    }

    /// Answers stay in the state while the master goes on, so these hold an end against all that
    /// happens after it was proven, too.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WRITES_SURVIVE, |model, state| {
                let mut ends = state.provable_ends(model);
                ends.all(|end| end.writes >= state.master.saved())
            }),
            Property::<Self>::always(ONE_OWNER, |model, state| {
                let waits = |end: End| end.outwaits_watched && !state.coordinator.waives_wait();
                !state.master.has_watched_lease(model, &state.backups)
                    || state.watcher.has_exited()
                    || state.provable_ends(model).all(waits)
            }),
            Property::<Self>::always(PROVABLE, |model, state| {
                !state.backups.owe_proof(model.confirm_disks)
                    || state.provable_ends(model).next().is_some()
            }),
        ]
    }
}

impl Fencing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn takes_writes(&self, head: HeadId) -> bool {
        self.heads[usize::from(head)].len() == 3
    }
}

impl State {
    fn peers<'a>(&'a self, model: &'a Fencing) -> Peers<'a> {
        Peers {
            model,
            master: &self.master,
            coordinator: &self.coordinator,
        }
    }

    fn provable_ends<'a>(&'a self, model: &'a Fencing) -> impl Iterator<Item = End> {
        Evidence::new(model, &self.master, &self.backups, &self.coordinator).provable_ends()
    }
}
