//! A node offers an element to a proxy's blocked client, whose proxy looks and pops (rule: waiters-pop-after-a-look).
//!
//! The proxy may stand still for any time, and what it says may be late. A second worker, which is direct, comes
//! at any moment after the first has blocked. A repeat is taken to be late as soon as its key changes after the look.

use stateright::{Model, Property};

pub const SPARED: &str = "nothing that was pushed after a client's close is popped for it";
pub const IN_TURN: &str =
    "the later worker passes the first only if that has gone or its offer has lapsed";
pub const NOT_STUCK: &str = "an element stays beside a blocked worker only while an offer stands";
pub const SERVED: &str = "the first worker is served after a lapse";

const PUSHES: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Waiters(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The node pops for a waiter as soon as there is an element.
    PopsAtOnce,
    /// The proxy sends the request again without a look for closes.
    DoesNotLook,
    /// The repeat runs whatever was pushed since the look.
    RepeatIsNeverLate,
    /// An element that has been offered is there for everybody.
    SetsNothingAside,
    /// The end of an offer wakes nobody.
    WakesNobody,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pushed: u8,
    popped: u8,
    first: First,
    /// How many elements had been pushed by then.
    closed_at: Option<u8>,
    offer_stands: bool,
    has_lapsed: bool,
    second_waits: bool,
    has_popped_for_nobody: bool,
    has_passed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum First {
    #[default]
    Blocked,
    Refused,
    /// With how many elements had been pushed by the look.
    Repeated(u8),
    Served,
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Push,
    Close,
    Look,
    RepeatArrives,
    Lapse,
    SecondComes,
}

impl Model for Waiters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Push, Close, Look, RepeatArrives, Lapse, SecondComes]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, has) = (*before, |flaw| self.0 == Some(flaw));
        match (step, it.first) {
            (Step::Push, _) if it.pushed < PUSHES => it.pushed += 1,
            (Step::Close, _) if it.closed_at.is_none() => it.closed_at = Some(it.pushed),
            (Step::Look, First::Refused) if it.closed_at.is_none() || has(Flaw::DoesNotLook) => {
                it.first = First::Repeated(it.pushed)
            }
            (Step::Look, First::Refused) => (it.first, it.offer_stands) = (First::Gone, false),
            (Step::RepeatArrives, First::Repeated(seen)) => match () {
                () if it.popped == it.pushed => {
                    (it.first, it.offer_stands) = (First::Blocked, false)
                }
                () if seen < it.pushed && !has(Flaw::RepeatIsNeverLate) => {
                    it.first = First::Refused
                }
                () => it.serve_first(),
            },
            (Step::Lapse, _) if it.offer_stands => (it.offer_stands, it.has_lapsed) = (false, true),
            (Step::SecondComes, _) if !it.second_waits => it.second_waits = true,
            _ => return None,
        }
        if matches!(step, Step::Push | Step::SecondComes) || !has(Flaw::WakesNobody) {
            self.wake(&mut it);
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SPARED, |_, it| !it.has_popped_for_nobody),
            Property::<Self>::always(IN_TURN, |_, it| !it.has_passed),
            Property::<Self>::always(NOT_STUCK, |_, it| {
                !it.second_waits || it.pushed - it.popped <= u8::from(it.offer_stands)
            }),
            Property::<Self>::sometimes(SERVED, |_, it| it.first == First::Served && it.has_lapsed),
        ]
    }
}

impl Waiters {
    fn wake(&self, it: &mut State) {
        if it.first == First::Blocked && it.popped < it.pushed {
            match self.0 {
                Some(Flaw::PopsAtOnce) => it.serve_first(),
                _ => (it.first, it.offer_stands, it.has_lapsed) = (First::Refused, true, false),
            }
        }
        let set_aside = it.offer_stands && self.0 != Some(Flaw::SetsNothingAside);
        if it.second_waits && it.pushed - it.popped > u8::from(set_aside) {
            (it.second_waits, it.popped) = (false, it.popped + 1);
            let first_waits = !matches!(it.first, First::Served | First::Gone);
            it.has_passed |= first_waits && !it.has_lapsed && it.popped == it.pushed;
        }
    }
}

impl State {
    fn serve_first(&mut self) {
        (self.first, self.offer_stands, self.popped) = (First::Served, false, self.popped + 1);
        self.has_popped_for_nobody |= self.closed_at.is_some_and(|it| it < self.popped);
    }
}
