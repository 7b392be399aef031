//! Two parts of a snapshot that give their cuts one name have made their rounds in the order that [`crate::cuts`]
//! needs, although each acts on old notes of the other, and may lose a copy at any time.

use stateright::{Model, Property};

pub const IN_ORDER: &str = "each round of a cut begins after the other part's step before it";
pub const MEET_AGAIN: &str = "the parts can share a cut after a lost copy";

const READY: usize = 2;
const HAS_FIRST_ROUND: usize = 3;
const HAS_SECOND_ROUND: usize = 4;
const LOSSES_MAX: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Meeting {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A part that loses a copy stays in its attempt.
    NoNewAttempt,
    /// A part that hears of a newer attempt keeps its stage.
    KeepsItsStage,
    /// The note of an earlier attempt counts.
    AnyAttemptCounts,
    /// A part leaves this stage without waiting for the other.
    NoWaitAt(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    parts: [Part; 2],
    losses: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Part {
    own: Note,
    posted: Note,
    heard: Note,
    work: Work,
    /// With their attempts. The other part may use any of them, even after this one has gone back.
    shares: Vec<(u8, Work)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Note {
    attempt: u8,
    stage: usize,
}

/// What only the checker knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Work {
    setbacks: u8,
    /// For each of its rounds, the other's setbacks and true stage when that began.
    found: [(u8, usize); 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Confer,
    Advance,
    LoseCopy,
}

impl Model for Meeting {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<(usize, Step)>) {
        for step in [Step::Confer, Step::Advance, Step::LoseCopy] {
            steps.extend([(0, step), (1, step)]);
        }
    }

    fn next_state(&self, before: &State, (who, step): (usize, Step)) -> Option<State> {
        let (mut state, other) = (before.clone(), &before.parts[1 - who]);
        let (it, has) = (&mut state.parts[who], |flaw| self.flaw == Some(flaw));
        let Note { attempt, stage } = it.own;
        match step {
            Step::Confer => {
                (it.posted, it.heard) = (it.own, other.posted);
                it.own.attempt = attempt.max(it.heard.attempt);
                if it.heard.attempt > attempt && !has(Flaw::KeepsItsStage) {
                    it.go_back();
                }
            }
            Step::Advance => {
                let counts = it.heard.attempt == attempt || has(Flaw::AnyAttemptCounts);
                let may =
                    stage == 0 || counts && it.heard.stage >= stage || has(Flaw::NoWaitAt(stage));
                (may && stage < HAS_SECOND_ROUND).then_some(())?;
                it.own.stage += 1;
                if stage >= READY {
                    it.work.found[stage - READY] = (other.work.setbacks, other.own.stage);
                }
                it.shares
                    .extend((stage == HAS_FIRST_ROUND).then_some((attempt, it.work)));
            }
            Step::LoseCopy => {
                (stage > 0 && state.losses < LOSSES_MAX).then_some(())?;
                it.own.attempt += u8::from(stage >= READY && !has(Flaw::NoNewAttempt));
                it.go_back();
                state.losses += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, it: &State| {
                it.cuts().all(|(_, a, b)| a.follows(b) && b.follows(a))
            }),
            Property::sometimes(MEET_AGAIN, |_, it: &State| it.cuts().any(|it| it.0 > 0)),
        ]
    }
}

impl State {
    fn cuts(&self) -> impl Iterator<Item = (u8, Work, Work)> {
        self.parts[0].shares.iter().flat_map(|&(attempt, own)| {
            let others = self.parts[1]
                .shares
                .iter()
                .filter(move |it| it.0 == attempt);
            others.map(move |it| (attempt, own, it.1))
        })
    }
}

impl Part {
    fn go_back(&mut self) {
        (self.own.stage, self.work.setbacks) = (0, self.work.setbacks + 1);
    }
}

impl Work {
    fn follows(self, other: Work) -> bool {
        (self.found.iter().zip(READY..)).all(|(it, stage)| *it >= (other.setbacks, stage))
    }
}
