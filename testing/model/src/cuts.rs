//! A snapshot holds each trade whole or not at all, although no trade waits for it (rule: snapshots-cut-no-trade).
//!
//! Three slots stand in a row, and each of the first two is the home of a trade that also writes the next. The reader
//! copies each slot at any time, and then goes round them twice. A copy shows only the promises and verdicts that are
//! there at its instant. Once, the middle slot changes its owner, who knows nothing of the changes before that.

use stateright::{Model, Property};

pub const WHOLE: &str = "both slots of each trade agree on whether it has happened";
pub const FINISHES_A_TRADE: &str =
    "a snapshot can hold a trade that a participant has only promised";

const SLOTS: usize = 3;
const TRADES: usize = SLOTS - 1;
/// A trade's records, in their order, and whether each is its participant's.
const COURSE: [(Record, bool); 5] = [
    (Record::Promise, true),
    (Record::Verdict, false),
    (Record::Decision, true),
    (Record::Deletion, true),
    (Record::Deletion, false),
];

#[derive(Clone, Copy, Debug)]
pub struct Cuts {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The cut begins at the copies, and goes only as far as the trades that it can see demand.
    StartAtCopies,
    /// The first round begins before the last slot is copied.
    EarlyRound,
    NoSecondRound,
    /// The second round begins before the first has ended.
    RoundsOverlap,
    /// The cut begins at the second round.
    StartAtSecondRound,
    /// A slot is not taken on to its part of a trade that another shows.
    NoMovingOn,
    /// It is, but the trades that it then shows are overlooked.
    MoveOnOnce,
    PromisesNeverCount,
    /// The copy of a slot that has changed its owner is kept.
    IgnoreNewOwner,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Record {
    Promise,
    Verdict,
    Decision,
    /// Of the verdict or the decision, after which nothing shows that a trade has written the slot.
    Deletion,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    slots: [SlotState; SLOTS],
    progress: [usize; TRADES],
    has_moved: bool,
}

/// Positions are lengths of the log.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct SlotState {
    log: Vec<(usize, Record)>,
    copied_at: Option<usize>,
    /// The reader gets no changes beyond this.
    left_at: Option<usize>,
    rounds: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Trade(usize),
    Move(usize),
    Copy(usize),
    Ask(usize),
}

impl Model for Cuts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if self.cut(state).is_none() {
            steps.extend((0..TRADES).map(Step::Trade).chain([Step::Move(1)]));
            steps.extend((0..SLOTS).flat_map(|it| [Step::Copy(it), Step::Ask(it)]));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, only_if) = (before.clone(), |condition: bool| condition.then_some(()));
        match step {
            Step::Trade(trade) => {
                let &(record, is_participants) = COURSE.get(it.progress[trade])?;
                it.slots[trade + usize::from(is_participants)]
                    .log
                    .push((trade, record));
                it.progress[trade] += 1;
            }
            Step::Move(slot) => {
                only_if(!it.has_moved && it.slots[slot].copied_at.is_some())?;
                (it.has_moved, it.slots[slot].left_at) = (true, Some(it.slots[slot].log.len()));
            }
            Step::Copy(slot) => {
                let slot = &mut it.slots[slot];
                only_if(slot.copied_at.replace(slot.log.len()).is_none())?;
            }
            Step::Ask(slot) => {
                let slot = &mut it.slots[slot];
                let round = slot.rounds.len();
                only_if(slot.copied_at.is_some() && round < self.rounds())?;
                only_if(before.slots.iter().all(|other| match round {
                    0 => other.copied_at.is_some() || self.has(Flaw::EarlyRound),
                    _ => !other.rounds.is_empty() || self.has(Flaw::RoundsOverlap),
                }))?;
                slot.rounds.push(slot.left_at.unwrap_or(slot.log.len()));
                if slot.left_at.is_some() && !self.has(Flaw::IgnoreNewOwner) {
                    (slot.copied_at, slot.left_at) = (None, None);
                    it.slots.iter_mut().for_each(|it| it.rounds.clear());
                }
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |model, it| {
                model.cut(it).is_none_or(|(ends, counted)| {
                    (0..TRADES).all(|trade| {
                        let has = |slot: usize, record| {
                            it.slots[slot].log[..ends[slot]].contains(&(trade, record))
                        };
                        let counts = counted[trade] && !model.has(Flaw::PromisesNeverCount);
                        let at_participant = has(trade + 1, Record::Decision)
                            || has(trade + 1, Record::Promise) && counts;
                        has(trade, Record::Verdict) == at_participant
                    })
                })
            }),
            Property::<Self>::sometimes(FINISHES_A_TRADE, |model, it| {
                it.progress[0] == 2 && model.cut(it).is_some_and(|(_, counted)| counted[0])
            }),
        ]
    }
}

impl Cuts {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn rounds(&self) -> usize {
        2 - usize::from(self.has(Flaw::NoSecondRound))
    }

    /// Where each slot ends, and which trades count. None until the reader has finished.
    fn cut(&self, state: &State) -> Option<([usize; SLOTS], [bool; TRADES])> {
        (state
            .slots
            .iter()
            .all(|it| it.rounds.len() == self.rounds()))
        .then_some(())?;
        let mut ends = state.slots.each_ref().map(|it| match self.flaw {
            Some(Flaw::StartAtCopies) => it.copied_at.unwrap_or_default(),
            Some(Flaw::StartAtSecondRound) => it.rounds[1],
            _ => it.rounds[0],
        });
        let mut counted = [false; TRADES];
        for _ in 0..if self.has(Flaw::MoveOnOnce) {
            1
        } else {
            TRADES
        } {
            for (slot, position, trade, record) in state.seen() {
                counted[trade] |= record != Record::Promise && position <= ends[slot];
            }
            for (slot, position, trade, record) in state.seen() {
                if counted[trade] && record != Record::Decision && !self.has(Flaw::NoMovingOn) {
                    ends[slot] = ends[slot].max(position);
                }
            }
        }
        Some((ends, counted))
    }
}

impl State {
    /// The slot, the position and the trade of each record that the reader has, in a copy or as a change.
    fn seen(&self) -> impl Iterator<Item = (usize, usize, usize, Record)> {
        (self.slots.iter().enumerate()).flat_map(|(slot, it)| {
            let copied = &it.log[..it.copied_at.unwrap_or_default()];
            let read = &it.log[..it.rounds.last().copied().unwrap_or_default()];
            let all = (1..)
                .zip(read)
                .map(move |(position, &(trade, record))| (slot, position, trade, record));
            all.filter(|&(.., trade, record)| {
                record != Record::Deletion && !copied.contains(&(trade, Record::Deletion))
            })
        })
    }
}
