//! A master answers reads although any clock may stand still (rule: wait-out-the-lease).
//!
//! The master's clock only numbers its messages, and moves at any time or never. So does every other
//! clock, which is why the new owner waits for nothing but the seal. One grantor stands for the juror
//! that both a confirmation and the proof of the log's end need, which [`fencing`](crate::fencing) shows
//! to exist. Any message may be late or lost, and the seal may come at any time. A read is stale if the old
//! master answers it although it was sent after the new owner had acknowledged a write.

use stateright::{Model, Property};

pub const FRESH: &str = "no read is stale";
pub const CONFIRMED: &str = "a read is answered on the grantor's word";

const TICKS: u8 = 6;
const LEASE: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Leases {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The master believes its own clock.
    OwnClock,
    /// It believes the clock of the read's sender, which was set by its own.
    SendersClock,
    /// An answer counts for the reads that came before it did.
    CountsFromTheAnswer,
    /// An answer counts for a read that came after the question had left, within one tick.
    EarlierQuestion,
    SealedBackupConfirms,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    master: u8,
    sender: u8,
    /// The tickets of a question on its way there and back, and of the last that has returned.
    asked: Option<u8>,
    answered: Option<u8>,
    confirmed: Option<u8>,
    is_sealed: bool,
    is_overwritten: bool,
    sent: Option<Read>,
    /// With the master's clock at its arrival.
    held: Option<(Read, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    stamp: u8,
    follows_overwrite: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    MasterTicks,
    SenderTicks,
    Ask,
    Confirm,
    Hear,
    Seal,
    Overwrite,
    Send,
    Arrive,
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((state.master < TICKS).then_some(MasterTicks));
        steps.extend((state.sender < TICKS).then_some(SenderTicks));
        steps.extend([Ask, Confirm, Hear, Seal, Overwrite, Send, Arrive]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::MasterTicks => state.master += 1,
            Step::SenderTicks => state.sender += 1,
            Step::Ask => state.asked = Some(state.master),
            Step::Confirm if state.is_sealed && !self.has(Flaw::SealedBackupConfirms) => {
                return None;
            }
            Step::Confirm => state.answered = Some(state.asked.take()?),
            Step::Hear => {
                let ticket = state.answered.take()?;
                let is_flawed = self.has(Flaw::CountsFromTheAnswer);
                state.confirmed = Some(if is_flawed { state.master } else { ticket });
            }
            Step::Seal => state.is_sealed = true,
            Step::Overwrite => state.is_overwritten |= state.is_sealed,
            Step::Send => {
                state.sent = Some(Read {
                    stamp: state.sender,
                    follows_overwrite: state.is_overwritten,
                })
            }
            Step::Arrive => state.held = Some((state.sent.take()?, state.master)),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FRESH, |model, state| {
                let is_stale = state.held.is_some_and(|(read, _)| read.follows_overwrite);
                !(is_stale && model.is_answered(state))
            }),
            Property::<Self>::sometimes(CONFIRMED, Leases::is_answered),
        ]
    }
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_answered(&self, state: &State) -> bool {
        let Some(((read, arrived), ticket)) = state.held.zip(state.confirmed) else {
            return false;
        };
        match self.flaw {
            Some(Flaw::OwnClock) => state.master < ticket + LEASE,
            Some(Flaw::SendersClock) => read.stamp < ticket + LEASE,
            Some(Flaw::EarlierQuestion) => ticket >= arrived,
            _ => ticket > arrived,
        }
    }
}
