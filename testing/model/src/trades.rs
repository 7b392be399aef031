//! A request across slots counts at one instant, although a plain `SET` never waits for a promise
//! (rule: trades-lock-first).
//!
//! The trade reads one key in each of three slots, and writes those of its home and of the next slot.
//! Another client reads and overwrites the keys, one request after another. Any lock may be lost at any
//! time, which stands for crashes, moves, timeouts and older trades. A record is saved as it is appended:
//! the simulator covers the time between.

use stateright::{Model, Property};

pub const SERIAL: &str =
    "the other client's replies fit one instant for the trade, or none if it has failed";
pub const SET_PASSES: &str = "a trade can commit after a SET has replaced its promised intent";

const SLOTS: usize = 3;
const HOME: usize = 0;
const WRITTEN: usize = 1;
const REQUESTS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Trades {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Locks keep out only writers.
    ReadPastLock,
    /// A reader takes a promised intent to be undecided.
    ReadPastPromise,
    /// A participant votes although it has lost its lock.
    VoteWithoutLoan,
    /// A slot that is only read does not vote.
    ReadersDoNotVote,
    /// The home says that a running trade is aborted.
    RunningCountsAsAborted,
    /// The verdict is deleted while there is a promise.
    ForgetVerdictEarly,
    /// A long trade asks one slot for its vote while another still lets its key be read.
    VoteWhileOpen,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    values: [u8; SLOTS],
    is_locked: [bool; SLOTS],
    /// Reads may pass its lock.
    is_open: [bool; SLOTS],
    copies: [Option<u8>; SLOTS],
    has_voted: [bool; SLOTS],
    has_promise: bool,
    intent: Option<u8>,
    has_verdict: bool,
    /// How many of the other client's requests had ended when the trade was answered.
    answered_after: Option<usize>,
    /// Each request's slot, and what it has read unless it was a `SET`.
    history: Vec<(usize, Option<u8>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Lend(usize),
    LoseLock(usize),
    Open(usize),
    Close(usize),
    Prepare(usize),
    Commit,
    /// The participant asks the home, and does as it says.
    Settle,
    Forget,
    Get(usize),
    Set(usize),
}

impl Model for Trades {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Commit, Settle, Forget, Prepare(1), Prepare(2)]);
        steps.extend((0..SLOTS).flat_map(|it| [Lend(it), LoseLock(it), Open(it), Close(it)]));
        if state.history.len() < REQUESTS {
            steps.extend((0..SLOTS).flat_map(|it| [Get(it), Set(it)]));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, has) = (before.clone(), |flaw| self.flaw == Some(flaw));
        let only_if = |condition: bool| condition.then_some(());
        let result = || {
            Some(result_of([
                before.copies[0]?,
                before.copies[1]?,
                before.copies[2]?,
            ]))
        };
        match step {
            Step::Lend(slot) => {
                only_if(it.copies[slot].is_none())?;
                (it.copies[slot], it.is_locked[slot]) = (Some(it.values[slot]), true);
            }
            Step::LoseLock(slot) => it.is_locked[slot] = false,
            Step::Open(slot) => {
                only_if(it.is_locked[slot] && !it.has_voted.contains(&true))?;
                it.is_open[slot] = true;
            }
            Step::Close(slot) => it.is_open[slot] = false,
            Step::Prepare(slot) => {
                only_if(!it.is_open.contains(&true) || has(Flaw::VoteWhileOpen))?;
                only_if(!it.has_voted[slot] && (it.is_locked[slot] || has(Flaw::VoteWithoutLoan)))?;
                let result = result()?;
                if slot == WRITTEN {
                    (it.intent, it.has_promise) = (Some(result), true);
                }
                (it.has_voted[slot], it.is_locked[slot]) = (true, false);
            }
            Step::Commit => {
                let has_votes = it.has_voted[1] && (it.has_voted[2] || has(Flaw::ReadersDoNotVote));
                only_if(it.is_locked[HOME] && has_votes)?;
                (it.values[HOME], it.is_locked[HOME]) = (result()?, false);
                (it.has_verdict, it.answered_after) = (true, Some(it.history.len()));
            }
            Step::Settle => {
                only_if(
                    it.has_promise && (!it.is_locked[HOME] || has(Flaw::RunningCountsAsAborted)),
                )?;
                let applied = it.intent.take().filter(|_| it.has_verdict);
                (it.values[WRITTEN], it.has_promise) =
                    (applied.unwrap_or(it.values[WRITTEN]), false);
            }
            Step::Forget => it.has_verdict &= it.has_promise && !has(Flaw::ForgetVerdictEarly),
            Step::Get(slot) => {
                only_if(!it.is_locked[slot] || it.is_open[slot] || has(Flaw::ReadPastLock))?;
                only_if(slot != WRITTEN || it.intent.is_none() || has(Flaw::ReadPastPromise))?;
                it.history.push((slot, Some(it.values[slot])));
            }
            Step::Set(slot) => {
                only_if(!it.is_locked[slot])?;
                (it.values[slot], it.intent) = (1, it.intent.filter(|_| slot != WRITTEN));
                it.history.push((slot, None));
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SERIAL, |_, it| match it.answered_after {
                Some(latest) => (0..=latest).any(|place| it.fits(Some(place))),
                None => it.fits(None),
            }),
            Property::<Self>::sometimes(SET_PASSES, |_, it| {
                it.has_verdict && it.has_promise && it.intent.is_none()
            }),
        ]
    }
}

impl State {
    /// Whether one server would have given these replies, with the trade before the request at this place.
    fn fits(&self, trade: Option<usize>) -> bool {
        let mut values = [0; SLOTS];
        self.history
            .iter()
            .enumerate()
            .all(|(place, &(slot, read))| {
                if trade == Some(place) {
                    [values[HOME], values[WRITTEN]] = [result_of(values); 2];
                }
                values[slot] = if read.is_none() { 1 } else { values[slot] };
                read.is_none_or(|it| it == values[slot])
            })
    }
}

/// What the trade writes shows all that it has read.
fn result_of([a, b, c]: [u8; SLOTS]) -> u8 {
    8 + a + 2 * b + 4 * c
}
