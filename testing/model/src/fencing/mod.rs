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
mod flaw;
mod master;
mod proof;
mod watcher;

pub use flaw::Flaw;

use backup::{Backup, BackupStep, Disk};
use master::{Master, MasterStep};
use stateright::{Model, Property};
use std::hash::{Hash, Hasher};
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
    /// The backups of each head that the master may open. One with only two takes no writes (rule
    /// 9).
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

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct State {
    master: Master,
    backups: [Backup; BACKUPS_MAX],
    /// In the store.
    min_open_segment: Option<HeadId>,
    death: Option<Death>,
    watcher: Watcher,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Death {
    min_open_segment: Option<HeadId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Master(MasterStep),
    Backup(usize, BackupStep),
    RecordMinOpenSegment(HeadId),
    DeclareDead,
    Watcher(WatcherStep),
}

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (head, backups) in self.heads.iter().enumerate() {
            for &backup in *backups {
                state.backups[backup].named_in[head] = true;
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !state.watcher.has_exited() {
            self.master_steps(state, &mut |step| steps.push(Step::Master(step)));
        }
        self.watcher_steps(state, &mut |step| steps.push(Step::Watcher(step)));
        for (index, backup) in state
            .backups
            .iter()
            .enumerate()
            .filter(|(_, backup)| backup.takes_part())
        {
            self.backup_steps(state, backup, &mut |step| {
                steps.push(Step::Backup(index, step))
            });
        }
        // (rule: close-before-count) a dead log's min open segment never moves.
        if state.death.is_none() || self.has(Flaw::MinOpenSegmentMovesAfterDeath) {
            let asked = |&head: &HeadId| {
                Some(head) > state.min_open_segment && self.sent_raise_min_open_segment(state, head)
            };
            steps.extend(
                state
                    .master
                    .head_ids()
                    .filter(asked)
                    .map(Step::RecordMinOpenSegment),
            );
        }
        if state.death.is_none() {
            steps.push(Step::DeclareDead);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Master(step) => self.master_takes(&mut state, step),
            Step::Backup(index, step) => self.backup_takes(&mut state.backups[index], before, step),
            Step::RecordMinOpenSegment(head) => state.min_open_segment = Some(head),
            Step::DeclareDead => state.declare_dead(),
            Step::Watcher(step) => self.watcher_takes(&mut state, step),
        }
        (state != *before).then_some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        self.has(Flaw::ThreeBadDisks)
            || self.confirm_disks
            || !state
                .master
                .head_ids()
                .any(|head| state.is_past_saving(head))
    }

    /// Answers stay in the state while the master goes on, so these hold an end against all that
    /// happens after it was proven, too.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WRITES_SURVIVE, |model, state| {
                model
                    .provable_ends(state)
                    .all(|end| end.writes >= state.master.saved)
            }),
            Property::<Self>::always(ONE_OWNER, |model, state| {
                let waits = |end: proof::End| end.outwaits_watched && !state.watcher.waives_wait();
                !model.has_watched_lease(state)
                    || state.watcher.has_exited()
                    || model.provable_ends(state).all(waits)
            }),
            Property::<Self>::always(PROVABLE, |model, state| {
                !state.owes_proof(model.confirm_disks)
                    || model.provable_ends(state).next().is_some()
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
    fn declare_dead(&mut self) {
        self.death.get_or_insert(Death {
            min_open_segment: self.min_open_segment,
        });
    }

    fn backups_of(&self, head: HeadId) -> impl Iterator<Item = &Backup> + Clone {
        self.backups
            .iter()
            .filter(move |backup| backup.named_in[usize::from(head)])
    }

    /// The known limit: two old disks, and no sound one to contradict them, look like a shorter
    /// log.
    fn is_past_saving(&self, head: HeadId) -> bool {
        let disks = self.backups_of(head).map(Backup::disk);
        disks.clone().filter(|&disk| disk != Disk::Intact).count() == 3
            && disks.filter(|&disk| disk == Disk::Old).count() >= 2
    }

    /// Either all backups but one ran without a break and have answered, or all have answered,
    /// after any restarts, and at most one had a bad disk.
    fn owes_proof(&self, confirm_disks: bool) -> bool {
        let count = |which: fn(&Backup) -> bool| {
            self.backups
                .iter()
                .filter(|backup| backup.takes_part() && which(backup))
                .count()
        };
        let failed = count(|backup| !backup.sealed || backup.has_restarted);
        let silent = count(|backup| !backup.sealed);
        let bad_disks = count(|backup| backup.disk() != Disk::Intact);
        let outdated = count(|backup| backup.answer.is_some() && !backup.sealed);
        outdated == 0 && (failed <= 1 || (silent == 0 && bad_disks <= 1 && !confirm_disks))
    }
}

/// States that differ only in the numbering of the backups hash alike, so only one of them is
/// explored.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut backups = self.backups;
        backups.sort_unstable();
        (self.master, self.min_open_segment, self.death, self.watcher).hash(hasher);
        backups
            .iter()
            .filter(|backup| backup.takes_part())
            .for_each(|backup| backup.hash(hasher));
    }
}
