//! A master answers reads although its clock may stand still (rule: wait-out-the-lease).
//!
//! Time passes in ticks. In each, the master's clock may stand still. So may the one that times the
//! new owner's wait, which is the same as a later write. One grantor stands for the backup that both a lease and the proof of the
//! log's end need, which [`fencing`](crate::fencing) shows to exist. Any message may be late or lost,
//! and the seal may come at any time. A read is stale if the old master answers it although it was
//! sent after the new owner had acknowledged a write. Clocks that run do so at one rate.

use stateright::{Model, Property};

pub const FRESH: &str = "no read is stale";
pub const CONFIRMED: &str = "a read is answered on the grantor's word";
pub const VOUCHED: &str = "a read is answered without the grantor";

const TICKS: u8 = 4;
const LEASE: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Leases {
    pub judge: Judge,
    pub flaw: Option<Flaw>,
}

/// Whose clock may say that the lease still runs. Any other read waits for the grantor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judge {
    /// All clocks may then stand still together.
    Nobody,
    /// The request carries a reading of its sender's clock.
    Sender,
    /// Other backups read their clocks when they are asked. One stands for them all.
    Witness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The master believes its own clock.
    OwnClock,
    /// The judge's clock stands still together with the master's.
    PausedTogether,
    /// The judge's clock is compared with the master's by a sample that is newer than the lease.
    AnySample,
    SampleAsOldAsTheLease,
    LeaseFromTheAnswer,
    /// An answer counts for a read that came after the question had left.
    EarlierQuestion,
    ShortWait,
    SealedBackupConfirms,
    /// The master takes a confirmation for a renewal, though the grantor has promised nothing.
    ConfirmationRenews,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    ticks: u8,
    master: u8,
    judge: u8,
    /// The tickets of a renewal on its way there and back, and of the last that has returned.
    renewal: Trip,
    confirmation: Trip,
    /// The ticks for which a new owner would have to wait.
    wait: u8,
    is_sealed: bool,
    is_overwritten: bool,
    sent: Option<Read>,
    /// With the master's clock at its arrival.
    held: Option<(Read, u8)>,
    /// A witness's ticket and reading on their way, and the last that have come.
    testimony: Option<(u8, u8)>,
    heard: Option<(u8, u8)>,
    pending: Option<Sample>,
    usable: Option<Sample>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Trip {
    asked: Option<u8>,
    answered: Option<u8>,
    done: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    stamp: u8,
    follows_overwrite: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sample {
    reading: u8,
    seen: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Which of the clocks move.
    Tick {
        master: bool,
        judge: bool,
    },
    Renew,
    Grant,
    HearGrant,
    Ask,
    Confirm,
    HearConfirmation,
    Testify,
    HearWitness,
    Seal,
    Overwrite,
    Send,
    Arrive,
    UseSample,
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for clocks in (0..4).filter(|_| state.ticks < TICKS) {
            let [master, judge] = [1, 2].map(|bit| clocks & bit != 0);
            let may_stand = self.judge == Judge::Nobody || self.has(Flaw::PausedTogether);
            steps.extend((judge || may_stand).then_some(Tick { master, judge }));
        }
        steps.extend([Renew, Grant, HearGrant, Seal, Overwrite, Send, Arrive]);
        // Each judge meets only the messages that bear on it, which keeps the search small.
        match self.judge {
            Judge::Nobody => steps.extend([Ask, Confirm, HearConfirmation]),
            Judge::Sender if self.has(Flaw::ConfirmationRenews) => {
                steps.extend([UseSample, Ask, Confirm, HearConfirmation])
            }
            Judge::Sender => steps.push(UseSample),
            Judge::Witness => steps.extend([UseSample, Testify, HearWitness]),
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Tick { master, judge } => {
                state.ticks += 1;
                state.master += u8::from(master);
                state.judge += u8::from(judge && self.judge != Judge::Nobody);
                state.wait = state.wait.saturating_sub(1);
            }
            Step::Renew => state.renewal.asked = Some(state.master),
            Step::Grant if state.is_sealed => return None,
            Step::Grant => {
                (state.renewal.answered, state.wait) = (Some(state.renewal.asked.take()?), LEASE)
            }
            Step::HearGrant => {
                let ticket = state.renewal.answered.take()?;
                let is_flawed = self.has(Flaw::LeaseFromTheAnswer);
                state.renewal.done = Some(if is_flawed { state.master } else { ticket });
            }
            Step::Ask => state.confirmation.asked = Some(state.master),
            Step::Confirm if state.is_sealed && !self.has(Flaw::SealedBackupConfirms) => {
                return None;
            }
            Step::Confirm => state.confirmation.answered = Some(state.confirmation.asked.take()?),
            Step::HearConfirmation => {
                let ticket = Some(state.confirmation.answered.take()?);
                match self.has(Flaw::ConfirmationRenews) {
                    true => state.renewal.done = ticket,
                    false => state.confirmation.done = ticket,
                }
            }
            Step::Testify => state.testimony = Some((state.renewal.asked?, state.judge)),
            Step::HearWitness => {
                let (ticket, reading) = state.testimony.take()?;
                state.heard = Some((ticket, reading));
                state.note_sample(reading);
            }
            Step::Seal => state.is_sealed = true,
            Step::Overwrite => {
                let wait_left = u8::from(self.has(Flaw::ShortWait));
                state.is_overwritten |= state.is_sealed && state.wait <= wait_left;
            }
            // Only a sender's earlier requests bear on a later one.
            Step::Send if self.judge != Judge::Sender && state.held.is_some() => return None,
            Step::Send => {
                state.sent = Some(Read {
                    stamp: state.judge * u8::from(self.judge == Judge::Sender),
                    follows_overwrite: state.is_overwritten,
                })
            }
            Step::Arrive => {
                let read = state.sent.take()?;
                state.held = Some((read, state.master));
                if self.judge == Judge::Sender {
                    state.note_sample(read.stamp);
                }
            }
            Step::UseSample => {
                let (sample, from) = (state.pending.take()?, state.renewal.done?);
                let is_ripe = sample.seen < from + u8::from(self.has(Flaw::SampleAsOldAsTheLease));
                state.usable = Some((is_ripe || self.has(Flaw::AnySample)).then_some(sample)?);
            }
        }
        // No read that is held while it cannot be stale bears on any other, and there are many.
        state
            .held
            .take_if(|(read, _)| !read.follows_overwrite && state.is_sealed);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(FRESH, |model, state| {
                let is_answered = model.is_confirmed(state) || model.is_vouched(state);
                !(is_answered && state.held.is_some_and(|(read, _)| read.follows_overwrite))
            }),
            Property::<Self>::sometimes(CONFIRMED, Leases::is_confirmed),
        ];
        if self.judge != Judge::Nobody {
            properties.push(Property::<Self>::sometimes(VOUCHED, |model, state| {
                model.is_vouched(state) && !model.is_confirmed(state)
            }));
        }
        properties
    }
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether a message with this ticket left after the held read had come.
    fn follows_read(&self, state: &State, ticket: u8) -> bool {
        let slack = u8::from(self.has(Flaw::EarlierQuestion));
        (state.held).is_some_and(|(_, arrived)| ticket + slack > arrived)
    }

    fn is_confirmed(&self, state: &State) -> bool {
        let ticket = state.renewal.done.max(state.confirmation.done);
        ticket.is_some_and(|it| self.follows_read(state, it))
    }

    fn is_vouched(&self, state: &State) -> bool {
        let Some(((read, _), from)) = state.held.zip(state.renewal.done) else {
            return false;
        };
        let reading = match self.judge {
            _ if self.has(Flaw::OwnClock) => return state.master < from + LEASE,
            Judge::Nobody => None,
            Judge::Sender => Some(read.stamp),
            Judge::Witness => (state.heard)
                .filter(|&(ticket, _)| self.follows_read(state, ticket))
                .map(|(_, reading)| reading),
        };
        reading.zip(state.usable).is_some_and(|(reading, sample)| {
            sample.seen + reading.saturating_sub(sample.reading) < from + LEASE
        })
    }
}

impl State {
    fn note_sample(&mut self, reading: u8) {
        let seen = self.master;
        self.pending.get_or_insert(Sample { reading, seen });
    }
}
