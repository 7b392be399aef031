//! One trade whose home has a loss, and one of its keys in a sound slot (rule: scars-refuse-what-is-lost).
//!
//! The key had a lifetime, which the trade removes. The operator ends each slot's scars at any time.

use stateright::{Model, Property};

pub const RIGHT: &str =
    "until its own scar is ended, the key is refused or shows the trade's outcome";
pub const SPARED: &str = "a trade is aborted after a loss that cannot have had its verdict";

#[derive(Clone, Copy, Debug)]
pub struct Verdicts {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The home says of a covered verdict that there is none.
    LostVerdictIsAbort,
    /// It says so once its scar has ended.
    ForgetEndedScar,
    /// The participant writes the old value back, with its lifetime, and withholds it.
    OnlyWithhold,
    /// A snapshot takes any promise without a verdict for aborted.
    SnapshotIgnoresLoss,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Home {
    #[default]
    Sound,
    /// Whether the scar covers the verdict.
    Scarred(bool),
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Key {
    #[default]
    Promised,
    /// Whether it has the trade's value. Otherwise it has the old one, or has expired.
    Served(bool),
    Withheld,
    Scarred,
    /// The operator has chosen what becomes of it.
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// None while the trade is running.
    is_committed: Option<bool>,
    has_verdict: bool,
    home: Home,
    key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Decide(bool),
    Lose { covers_verdict: bool },
    EndAtHome,
    Ask,
    Expire,
    EndAtKey,
}

impl Verdicts {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn answer(&self, state: &State) -> Key {
        let is_unknown = match state.home {
            Home::Sound => false,
            Home::Scarred(covers) => covers && !self.has(Flaw::LostVerdictIsAbort),
            Home::Ended => !self.has(Flaw::ForgetEndedScar),
        };
        match state.has_verdict || !is_unknown {
            true => Key::Served(state.has_verdict),
            false if self.has(Flaw::OnlyWithhold) => Key::Withheld,
            false => Key::Scarred,
        }
    }

    /// What a reader or a snapshot gets, unless that is a refusal.
    fn shown(&self, state: &State) -> Option<bool> {
        let is_sure = state.home == Home::Sound || self.has(Flaw::SnapshotIgnoresLoss);
        match state.key {
            Key::Served(is_new) => Some(is_new),
            Key::Promised if state.has_verdict || is_sure => Some(state.has_verdict),
            _ => None,
        }
    }
}

impl Model for Verdicts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        let is_over = state.is_committed.is_some();
        for it in [false, true] {
            allow(Step::Decide(it), !is_over);
            allow(Step::Lose { covers_verdict: it }, state.home == Home::Sound);
        }
        allow(Step::EndAtHome, matches!(state.home, Home::Scarred(_)));
        allow(Step::Ask, is_over && state.key == Key::Promised);
        allow(Step::Expire, state.key == Key::Withheld);
        allow(
            Step::EndAtKey,
            matches!(state.key, Key::Withheld | Key::Scarred),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Decide(commits) => {
                (state.is_committed, state.has_verdict) = (Some(commits), commits)
            }
            Step::Lose { covers_verdict } => {
                state.is_committed.get_or_insert(false);
                state.has_verdict &= !covers_verdict;
                state.home = Home::Scarred(covers_verdict);
            }
            Step::EndAtHome => state.home = Home::Ended,
            Step::Ask => state.key = self.answer(&state),
            Step::Expire => state.key = Key::Served(false),
            Step::EndAtKey => state.key = Key::Ended,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT, |model: &Verdicts, state: &State| {
                (model.shown(state)).is_none_or(|it| it == state.is_committed.unwrap_or(false))
            }),
            Property::sometimes(SPARED, |model: &Verdicts, state: &State| {
                (state.home, state.key) == (Home::Scarred(false), Key::Promised)
                    && model.answer(state) == Key::Served(false)
            }),
        ]
    }
}
