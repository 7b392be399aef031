//! A request whose writes take several records is whole or undone, wherever its master dies
//! (rule: one-record-decides).
//!
//! The request adds to two keys, and is sent again until it is answered. Meanwhile another client
//! increments either key, and the owner tidies up. A crash keeps any prefix of the unsaved records,
//! and the new owner gets the entries back one by one. A move is a crash that keeps them all.

use stateright::{Model, Property};

pub const WHOLE: &str = "no reader sees half of the request";
pub const ONCE: &str = "the request is applied at most once";
pub const KEPT: &str = "an answered request stays applied";
pub const NO_LOST_WRITE: &str = "the other client's writes all count";
pub const TIDIED: &str = "the request can be applied, and leave nothing behind";

const KEYS: usize = 2;
const ATTEMPTS: usize = 3;
const CRASHES: u8 = 2;
const INCREMENTS: u8 = 1;
const UNSAVED_MAX: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Commits {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The decision is written before the last intent.
    DecideEarly,
    /// A commit is decided although one of its intents has been replaced.
    IgnoreReplacedIntent,
    /// A decision that is not back yet is taken to be absent.
    UnfetchedIsAbsent,
    /// A decision is deleted while it has intents.
    DropDecisionEarly,
    /// The owner tidies up before all entries are back.
    TidyDuringReplay,
    /// The receipt follows in a record of its own.
    ReceiptApart,
    /// The reply does not wait for the decision to be saved.
    ReplyUnsaved,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Value {
    requests: u8,
    increments: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Entry {
    value: Value,
    /// A commit, and the value that counts once it is decided.
    intent: Option<(usize, Value)>,
}

/// What the log holds up to some record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Contents {
    keys: [Entry; KEYS],
    decisions: [bool; ATTEMPTS],
    has_receipt: bool,
    /// What the keys' increments should add up to.
    increments: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Attempt {
    id: usize,
    staged: [bool; KEYS],
    is_decided: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    saved: Contents,
    /// The contents after each unsaved record.
    unsaved: Vec<Contents>,
    /// The keys, and last the decisions, that the new owner has yet to get back.
    lacking: [bool; KEYS + 1],
    running: Option<Attempt>,
    attempts: usize,
    crashes: u8,
    is_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Begin,
    Stage(usize),
    Decide,
    Finish,
    /// As for want of memory.
    GiveUp,
    Answer,
    Increment(usize),
    Resolve(usize),
    DropDecision(usize),
    Save,
    Crash,
    Fetch(usize),
}

impl Model for Commits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Begin, Decide, Finish, GiveUp, Answer, Save, Crash]);
        steps.extend((0..KEYS).flat_map(|key| [Stage(key), Increment(key), Resolve(key)]));
        steps.extend((0..ATTEMPTS).map(DropDecision));
        steps.extend((0..=KEYS).map(Fetch));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, mut log) = (before.clone(), before.newest());
        let only_if = |condition: bool| condition.then_some(());
        let may_tidy = |id| {
            (before.lacking == [false; KEYS + 1] || self.has(Flaw::TidyDuringReplay))
                && before.running.is_none_or(|it| it.id != id)
        };
        let has_intent = |key: usize, id| {
            !before.lacking[key]
                && before.newest().keys[key]
                    .intent
                    .is_some_and(|it| it.0 == id)
        };
        match step {
            Step::Begin => {
                only_if(state.running.is_none() && !log.has_receipt && state.attempts < ATTEMPTS)?;
                state.running = Some(Attempt {
                    id: state.attempts,
                    staged: [false; KEYS],
                    is_decided: false,
                });
                state.attempts += 1;
            }
            Step::Stage(key) => {
                let attempt = state.running.as_mut().filter(|it| !it.staged[key])?;
                let value = self.read(before, &log, key)?;
                let requests = value.requests + 1;
                let intent = Some((attempt.id, Value { requests, ..value }));
                (log.keys[key], attempt.staged[key]) = (Entry { value, intent }, true);
            }
            Step::Decide => {
                let attempt = state.running.as_mut().filter(|it| !it.is_decided)?;
                let is_ready = |key: usize| match attempt.staged[key] {
                    _ if has_intent(key, attempt.id) => true,
                    true => self.has(Flaw::IgnoreReplacedIntent),
                    false => self.has(Flaw::DecideEarly),
                };
                only_if((0..KEYS).all(is_ready))?;
                (log.decisions[attempt.id], attempt.is_decided) = (true, true);
                log.has_receipt = !self.has(Flaw::ReceiptApart);
            }
            Step::Finish => {
                state.running.take().filter(|it| it.is_decided)?;
                log.has_receipt = true;
            }
            Step::GiveUp => _ = state.running.take().filter(|it| !it.is_decided)?,
            Step::Answer => {
                let is_hasty = log.has_receipt && self.has(Flaw::ReplyUnsaved);
                state.is_answered |= state.saved.has_receipt || is_hasty;
            }
            Step::Increment(key) => {
                only_if(log.increments < INCREMENTS)?;
                let mut value = self.read(before, &log, key)?;
                value.increments += 1;
                log.increments += 1;
                log.keys[key] = Entry::plain(value);
            }
            Step::Resolve(key) => {
                let (id, after) = log.keys[key].intent?;
                only_if(has_intent(key, id) && may_tidy(id))?;
                let is_decided = log.decisions[id] && !state.lacking[KEYS];
                let old = log.keys[key].value;
                log.keys[key] = Entry::plain(if is_decided { after } else { old });
            }
            Step::DropDecision(id) => {
                let is_needed = (0..KEYS).any(|key| has_intent(key, id));
                only_if(may_tidy(id) && (!is_needed || self.has(Flaw::DropDecisionEarly)))?;
                log.decisions[id] = false;
            }
            Step::Save => {
                only_if(!state.unsaved.is_empty())?;
                state.saved = state.unsaved.remove(0);
            }
            Step::Crash => {
                only_if(state.crashes < CRASHES)?;
                (state.unsaved, state.running) = (Vec::new(), None);
                (state.lacking, state.crashes) = ([true; KEYS + 1], state.crashes + 1);
            }
            Step::Fetch(entry) => state.lacking[entry] = false,
        }
        if log != before.newest() {
            only_if(state.unsaved.len() < UNSAVED_MAX)?;
            state.unsaved.push(log);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |model, state| {
                (model.readings(state)).all(|[a, b]| a.requests == b.requests)
            }),
            Property::<Self>::always(ONCE, |model, state| {
                (model.readings(state).flatten()).all(|it| it.requests <= 1)
            }),
            Property::<Self>::always(KEPT, |model, state| {
                !state.is_answered || (model.readings(state).flatten()).all(|it| it.requests > 0)
            }),
            Property::<Self>::always(NO_LOST_WRITE, |model, state| {
                let log = state.newest();
                let both = model.read(state, &log, 0).zip(model.read(state, &log, 1));
                both.is_none_or(|(a, b)| a.increments + b.increments == log.increments)
            }),
            Property::<Self>::sometimes(TIDIED, |_, state| {
                state.is_answered
                    && state.crashes == CRASHES
                    && state.saved.decisions == [false; ATTEMPTS]
                    && state.saved.keys.iter().all(|it| it.intent.is_none())
            }),
        ]
    }
}

impl Commits {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// None if the reader is held.
    fn read(&self, state: &State, log: &Contents, key: usize) -> Option<Value> {
        let Entry { value, intent } = log.keys[key];
        match intent {
            _ if state.lacking[key] => None,
            Some(_) if state.lacking[KEYS] => self.has(Flaw::UnfetchedIsAbsent).then_some(value),
            Some((id, after)) if log.decisions[id] => Some(after),
            _ => Some(value),
        }
    }

    /// What a read of both keys could return now, from the saved records or from all.
    fn readings(&self, state: &State) -> impl Iterator<Item = [Value; KEYS]> {
        let read = |log| Some([self.read(state, &log, 0)?, self.read(state, &log, 1)?]);
        [state.saved, state.newest()].into_iter().filter_map(read)
    }
}

impl Entry {
    fn plain(value: Value) -> Entry {
        let intent = None;
        Entry { value, intent }
    }
}

impl State {
    fn newest(&self) -> Contents {
        *self.unsaved.last().unwrap_or(&self.saved)
    }
}
