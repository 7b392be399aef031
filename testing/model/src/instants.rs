//! A snapshot shows all masters as they were at one instant (rule: snapshots-share-an-instant).
//!
//! Masters save writes at any time, since a hold may lapse or be refused. The reader asks each of them twice.

use stateright::{Model, Property};

pub const ONE_INSTANT: &str = "the cluster has been in the state that the snapshot shows";
pub const ENDS_AMID_WRITES: &str = "a snapshot can end between two writes";

const MASTERS: usize = 3;
const WRITES: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Instants {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The second answers are not compared with the first.
    TrustHolds,
    /// A master is asked again before all have answered once.
    RoundsOverlap,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// How many writes each master has saved, now and in each earlier state.
    saved: [u8; MASTERS],
    past: Vec<[u8; MASTERS]>,
    answers: [Vec<u8>; MASTERS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Save(usize),
    Ask(usize),
}

impl Model for Instants {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, it: &State, steps: &mut Vec<Step>) {
        let may_ask_again =
            self.flaw == Some(Flaw::RoundsOverlap) || it.answers.iter().all(|it| !it.is_empty());
        for master in 0..MASTERS {
            steps.extend((it.saved[master] < WRITES).then_some(Step::Save(master)));
            let is_due = it.answers[master].len() <= usize::from(may_ask_again);
            steps.extend(is_due.then_some(Step::Ask(master)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut it = before.clone();
        match step {
            Step::Save(master) => {
                it.past.push(it.saved);
                it.saved[master] += 1;
            }
            Step::Ask(master) => it.answers[master].push(it.saved[master]),
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_INSTANT, |model, it| {
                model
                    .shown(it)
                    .is_none_or(|shown| shown == it.saved || it.past.contains(&shown))
            }),
            Property::<Self>::sometimes(ENDS_AMID_WRITES, |model, it| {
                model.shown(it) == Some([1; MASTERS])
            }),
        ]
    }
}

impl Instants {
    fn shown(&self, state: &State) -> Option<[u8; MASTERS]> {
        let has_lasted =
            |it: &Vec<u8>| it.len() == 2 && (it[0] == it[1] || self.flaw == Some(Flaw::TrustHolds));
        (state.answers.iter().all(has_lasted)).then(|| state.answers.each_ref().map(|it| it[0]))
    }
}
