//! The changes up to any time hold no half of a trade, and none that depends on a later one
//! (rule: trades-have-one-time).
//!
//! Two slots have an owner each, whose clocks tick at any moments. A trade writes one key in each. Other requests write
//! that key while it is not lent.

use stateright::{Model, Property};

pub const CONSISTENT: &str =
    "times follow each key's writes, agree for the trade, and lie beyond what was complete";

const TIME_MAX: u8 = 3;
const WRITES_MAX: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Times {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Each share gets the time of its own append.
    OwnTimes,
    /// The trade gets the time of the first slot's loan.
    HomesTime,
    /// A share does not raise its owner's clock.
    ClockStays,
    /// A time is called complete although a loan is older.
    IgnoreLoans,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct SlotState {
    clock: u8,
    lent_at: Option<u8>,
    share: Option<u8>,
    /// Those of the key's writes.
    times: Vec<u8>,
    /// The reader has been told that it has all changes before this.
    complete_before: u8,
    has_late_change: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Write,
    Lend,
    Share,
    Read,
}

impl Model for Times {
    type State = [SlotState; 2];
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Default::default()]
    }

    fn actions(&self, _: &Self::State, steps: &mut Vec<(usize, Step)>) {
        use Step::*;
        steps.extend(
            [Tick, Write, Lend, Share, Read]
                .into_iter()
                .flat_map(|it| [(0, it), (1, it)]),
        );
    }

    fn next_state(&self, before: &Self::State, (at, step): (usize, Step)) -> Option<Self::State> {
        let mut both = before.clone();
        let it = &mut both[at];
        let loan = it.lent_at.filter(|_| it.share.is_none());
        match step {
            Step::Tick if it.clock < TIME_MAX => it.clock += 1,
            Step::Write if loan.is_none() && it.times.len() < WRITES_MAX => it.times.push(it.clock),
            Step::Lend if it.lent_at.is_none() => it.lent_at = Some(it.clock),
            Step::Share if loan.is_some() => {
                let (homes, others) = before[0].lent_at.zip(before[1].lent_at)?;
                let time = match self.flaw {
                    Some(Flaw::OwnTimes) => it.clock,
                    Some(Flaw::HomesTime) => homes,
                    _ => homes.max(others),
                };
                it.times.push(time);
                (it.share, it.has_late_change) = (Some(time), time < it.complete_before);
                if self.flaw != Some(Flaw::ClockStays) {
                    it.clock = it.clock.max(time);
                }
            }
            Step::Read => {
                let loan = loan.filter(|_| self.flaw != Some(Flaw::IgnoreLoans));
                it.complete_before = loan.unwrap_or(it.clock);
            }
            _ => return None,
        }
        Some(both)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(CONSISTENT, |_, both| {
            (both[0].share.zip(both[1].share)).is_none_or(|(one, other)| one == other)
                && (both.iter()).all(|it| it.times.is_sorted() && !it.has_late_change)
        })]
    }
}
