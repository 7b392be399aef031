//! One key through accepted losses (rule: scars-refuse-what-is-lost).
//!
//! The cleaner and moves can put any entries together, so a lost segment is any part of the log, scars included. Its
//! highest number may be that of another key's entry, and its directory may be lost or have a false hit.

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const RIGHT: &str = "the key is refused, or has its last value";
pub const HEALED: &str = "a write from after the last loss is served";
pub const SPARED: &str = "a key is served after a loss, with no later write";

const WRITES_MAX: u8 = 4;
const LOSSES_MAX: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Scars {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A scar covers only a key that has an entry.
    SpareAbsentKeys,
    /// A tombstone is dropped as soon as it hides no value.
    DropTombstones,
    /// A covered key expires by its own deadline.
    ExpireUnderScar,
    /// A covered entry is written again, as when a commit is tidied or undone.
    RewriteUnderScar,
    /// A new owner reads the key before it has the scars.
    ServeBeforeScars,
    /// A segment's scar says nothing of the scars that were in it.
    ForgetLostScar,
}

/// Which write it was, and whether it has a deadline.
type Value = (u8, bool);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    seq: u8,
    holds: Holds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Holds {
    /// None is a tombstone.
    Key(Option<Value>),
    /// Whether it hits the key, and whether it hits all others too.
    Scar(bool, bool),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    log: BTreeSet<Entry>,
    last_seq: u8,
    truth: Option<Value>,
    writes: u8,
    losses: u8,
    is_healed: bool,
    /// A new owner has fetched the key, and not the scars.
    lacks_scars: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Set {
        expires: bool,
    },
    Delete,
    Expire,
    Rewrite,
    Clean(Entry),
    DropTombstone,
    /// The segment has the entries that these bits choose.
    Lose {
        entries: u16,
        highest: u8,
        directory: Directory,
    },
    ChangeOwner,
    FetchScars,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Directory {
    Exact,
    FalseHit,
    Lost,
}

impl State {
    fn keys(&self) -> impl DoubleEndedIterator<Item = (u8, Option<Value>)> {
        self.log.iter().filter_map(|it| match it.holds {
            Holds::Key(value) => Some((it.seq, value)),
            Holds::Scar(..) => None,
        })
    }

    /// Whether a scar covers an entry with this number. Zero stands for none.
    fn covers(&self, seq: u8) -> bool {
        (self.log.iter()).any(|it| matches!(it.holds, Holds::Scar(true, _)) && seq < it.seq)
    }

    fn append(&mut self, value: Option<Value>) {
        (self.last_seq, self.writes) = (self.last_seq + 2, self.writes + 1);
        let (seq, holds) = (self.last_seq, Holds::Key(value));
        self.log.insert(Entry { seq, holds });
    }
}

impl Scars {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// None is a refusal, or a wait.
    fn answer(&self, state: &State) -> Option<Option<Value>> {
        let (seq, value) = state.keys().next_back().unwrap_or((0, None));
        let is_refused = match state.lacks_scars {
            true => !self.has(Flaw::ServeBeforeScars),
            false => state.covers(seq) && !(seq == 0 && self.has(Flaw::SpareAbsentKeys)),
        };
        (!is_refused).then_some(value)
    }

    fn lose(&self, state: &mut State, entries: u16, highest: u8, directory: Directory) {
        let chosen = (0..)
            .zip(&state.log)
            .filter(|(at, _)| entries >> at & 1 == 1);
        let lost = Vec::from_iter(chosen.map(|it| *it.1));
        state.log.retain(|it| !lost.contains(it));
        let has_scar = lost.iter().any(|it| matches!(it.holds, Holds::Scar(..)));
        let hits_all = directory == Directory::Lost || has_scar && !self.has(Flaw::ForgetLostScar);
        let has_key = lost.iter().any(|it| matches!(it.holds, Holds::Key(_)));
        let holds = Holds::Scar(
            hits_all || has_key || directory == Directory::FalseHit,
            hits_all,
        );
        state.log.insert(Entry {
            seq: highest,
            holds,
        });
        (state.losses, state.is_healed) = (state.losses + 1, false);
    }
}

impl Model for Scars {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.lacks_scars {
            return steps.push(Step::FetchScars);
        }
        let newest = state.keys().next_back();
        let is_covered = state.covers(newest.map_or(0, |it| it.0));
        let may_write = state.writes < WRITES_MAX;
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        allow(Step::ChangeOwner, true);
        for step in [
            Step::Set { expires: false },
            Step::Set { expires: true },
            Step::Delete,
        ] {
            allow(step, may_write);
        }
        let expires = matches!(newest, Some((_, Some((_, true)))));
        allow(
            Step::Expire,
            may_write && expires && (!is_covered || self.has(Flaw::ExpireUnderScar)),
        );
        allow(
            Step::Rewrite,
            may_write && (!is_covered || self.has(Flaw::RewriteUnderScar)),
        );
        for &entry in &state.log {
            let is_garbage =
                matches!(entry.holds, Holds::Key(_)) && Some(entry.seq) < newest.map(|it| it.0);
            allow(Step::Clean(entry), is_garbage);
        }
        let is_needed = state.covers(0) && !self.has(Flaw::DropTombstones);
        allow(
            Step::DropTombstone,
            newest.is_some() && state.keys().all(|it| it.1.is_none()) && !is_needed,
        );
        for entries in (0..1 << state.log.len()).filter(|_| state.losses < LOSSES_MAX) {
            let chosen = (0..)
                .zip(&state.log)
                .filter(|(at, _)| entries >> at & 1 == 1);
            // Other keys' entries have the odd numbers.
            for highest in chosen.map(|it| it.1.seq).max().unwrap_or(1)..=state.last_seq + 1 {
                for directory in [Directory::Exact, Directory::FalseHit, Directory::Lost] {
                    allow(
                        Step::Lose {
                            entries,
                            highest,
                            directory,
                        },
                        true,
                    );
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Set { .. } | Step::Delete => {
                state.truth = match step {
                    Step::Set { expires } => Some((state.writes, expires)),
                    _ => None,
                };
                state.append(state.truth);
                state.is_healed = true;
            }
            Step::Expire => {
                state.truth.take_if(|it| it.1);
                state.append(None);
            }
            Step::Rewrite => {
                let value = state.keys().next_back().and_then(|it| it.1);
                state.append(value);
            }
            Step::Clean(entry) => drop(state.log.remove(&entry)),
            Step::DropTombstone => state.log.retain(|it| it.holds != Holds::Key(None)),
            Step::Lose {
                entries,
                highest,
                directory,
            } => self.lose(&mut state, entries, highest, directory),
            Step::ChangeOwner | Step::FetchScars => state.lacks_scars = step == Step::ChangeOwner,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT, |model: &Scars, state: &State| {
                model.answer(state).is_none_or(|it| it == state.truth)
            }),
            Property::always(HEALED, |model: &Scars, state: &State| {
                !state.is_healed || state.lacks_scars || model.answer(state).is_some()
            }),
            Property::sometimes(SPARED, |model: &Scars, state: &State| {
                state.losses > 0 && !state.is_healed && model.answer(state).flatten().is_some()
            }),
        ]
    }
}
