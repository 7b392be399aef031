//! A node pops for a proxy's blocked client only shortly after that has closed (rule: waiters-are-vouched-for).
//!
//! The proxy may stand still for any time, and what it says may be late or lost. So may the close of the waiter's
//! link, which is therefore left out.

use stateright::{Model, Property};

pub const SPARED: &str = "nothing is popped for a client that closed a whole term ago";
pub const SERVED: &str = "a client is served after its first term";

const TICKS: u8 = 8;
const TERM: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Waiters(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A term begins when the node hears of it.
    CountsFromArrival,
    /// The proxy vouches without a look for closes.
    DoesNotLook,
    /// It reads its clock after that look.
    ReadsClockLast,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: u8,
    closed_at: Option<u8>,
    /// The proxy's time as it has read it, once it has looked, on its way, and at the node.
    read: Option<u8>,
    seen: Option<u8>,
    sent: Option<u8>,
    heard: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Close,
    ReadClock,
    Look,
    Send,
    Hear,
}

impl Model for Waiters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((state.now < TICKS).then_some(Tick));
        steps.extend([Close, ReadClock, Look, Send, Hear]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let now_if = |flaw, time| {
            if self.0 == Some(flaw) {
                before.now
            } else {
                time
            }
        };
        let seems_there = state.closed_at.is_none() || self.0 == Some(Flaw::DoesNotLook);
        match step {
            Step::Tick => state.now += 1,
            Step::Close => state.closed_at = state.closed_at.or(Some(state.now)),
            Step::ReadClock => state.read = Some(state.now),
            Step::Look => state.seen = state.read.take().filter(|_| seems_there),
            Step::Send => state.sent = Some(now_if(Flaw::ReadsClockLast, state.seen.take()?)),
            Step::Hear => state.heard = now_if(Flaw::CountsFromArrival, state.sent.take()?),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SPARED, |_, it| {
                !it.may_pop() || it.closed_at.is_none_or(|at| it.now < at + TERM)
            }),
            Property::<Self>::sometimes(SERVED, |_, it| it.may_pop() && it.now > TERM),
        ]
    }
}

impl State {
    fn may_pop(&self) -> bool {
        self.now < self.heard + TERM
    }
}
