//! What a key does when operations come one at a time.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Only for reports.
    pub client: u32,
    /// Both times are from one clock, in any unit. Equal times count as concurrent.
    pub sent: u64,
    /// Ignored if the outcome is unknown.
    pub answered: u64,
    pub action: Action,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    Get,
    Set(i64),
    /// The value may vanish at any later time, and must then stay away.
    SetExpiring(i64),
    SetIfAbsent(i64),
    Delete,
    /// An absent key counts as 0.
    Add(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// There was no answer. It may have taken effect, or may do so at any later time.
    Unknown,
    /// It took effect, and the answer told nothing more.
    Done,
    /// What the key held afterwards.
    Value(Option<i64>),
    /// Whether the key held anything before.
    Existed(bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct State {
    pub value: Option<i64>,
    pub expiring: bool,
}

impl Action {
    pub(crate) fn written(self) -> Option<i64> {
        match self {
            Action::Set(value) | Action::SetExpiring(value) | Action::SetIfAbsent(value) => {
                Some(value)
            }
            Action::Get | Action::Delete | Action::Add(_) => None,
        }
    }

    pub(crate) fn writing(self, value: i64) -> Action {
        match self {
            Action::Set(_) => Action::Set(value),
            Action::SetExpiring(_) => Action::SetExpiring(value),
            Action::SetIfAbsent(_) => Action::SetIfAbsent(value),
            other => other,
        }
    }
}

impl State {
    /// None if the action cannot have that outcome here.
    pub fn after(self, action: Action, outcome: Outcome) -> Option<State> {
        let next = match action {
            Action::Get => self,
            Action::SetIfAbsent(_) if self.value.is_some() => self,
            Action::Set(value) | Action::SetIfAbsent(value) => State {
                value: Some(value),
                expiring: false,
            },
            Action::SetExpiring(value) => State {
                value: Some(value),
                expiring: true,
            },
            Action::Delete => State::default(),
            Action::Add(amount) => State {
                value: Some(self.value.unwrap_or(0).wrapping_add(amount)),
                ..self
            },
        };
        let fits = match outcome {
            Outcome::Unknown | Outcome::Done => true,
            Outcome::Value(value) => value == next.value,
            Outcome::Existed(existed) => existed == self.value.is_some(),
        };
        fits.then_some(next)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Operation {
            client,
            sent,
            answered,
            action,
            outcome,
        } = self;
        match outcome {
            Outcome::Unknown => write!(f, "[{sent}..] client {client}: {action:?} -> {outcome:?}"),
            _ => write!(
                f,
                "[{sent}..{answered}] client {client}: {action:?} -> {outcome:?}"
            ),
        }
    }
}
