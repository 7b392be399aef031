//! Wing and Gong's depth-first search for a legal order, with Lowe's memory of visited positions.

use crate::model::State;
use crate::problem::{Problem, Step};
use crate::{Action, Outcome};
use std::collections::BTreeMap;

pub struct Stuck {
    pub operation: usize,
    pub certain: bool,
}

pub fn run(problem: &Problem) -> Result<(), Stuck> {
    let mut search = Search::new(problem);
    let mut path: Vec<Taken> = Vec::new();
    let mut first_choice = 0;
    let mut furthest = (0, 0);
    for _ in 0..MOVES_MAX + MOVES_PER_STEP_MAX * problem.steps.len() {
        let Some(&urgent) = search.open.first() else {
            return Ok(());
        };
        furthest = furthest.max((
            problem.steps[urgent].answered,
            problem.steps[urgent].operation,
        ));
        if let Some(taken) = search.advance(first_choice) {
            path.push(taken);
            first_choice = 0;
        } else if let Some(taken) = path.pop() {
            first_choice = search.undo(&taken);
        } else {
            return Err(Stuck {
                operation: furthest.1,
                certain: true,
            });
        }
    }
    Err(Stuck {
        operation: furthest.1,
        certain: false,
    })
}

const MOVES_MAX: usize = 20_000_000;
const MOVES_PER_STEP_MAX: usize = 50;

struct Search<'a> {
    problem: &'a Problem,
    state: State,
    /// The steps that may come next, the one answered first at the front.
    open: Vec<usize>,
    /// Steps from here on were sent after an open one was answered.
    admitted: usize,
    doubts_used: Vec<u32>,
    readers_left: Vec<u32>,
    /// The `doubts_used` with which each position was reached.
    visited: BTreeMap<(usize, u64, State), Vec<Vec<u32>>>,
}

struct Taken {
    choice: Choice,
    /// Where to go on trying if this fails.
    next_choice: usize,
    state: State,
    admitted: usize,
}

#[derive(Clone, Copy)]
enum Choice {
    Step(usize),
    Expire,
    Doubt(usize),
}

impl<'a> Search<'a> {
    fn new(problem: &'a Problem) -> Self {
        let mut search = Search {
            problem,
            state: State::default(),
            open: Vec::new(),
            admitted: 0,
            doubts_used: vec![0; problem.doubts.len()],
            readers_left: problem.readers.clone(),
            visited: BTreeMap::new(),
        };
        search.admit();
        search
    }

    /// Takes the first legal choice from this one on.
    fn advance(&mut self, first_choice: usize) -> Option<Taken> {
        if first_choice == 0 {
            // Putting off a read that fits can gain nothing, so no other choice need be tried.
            if let Some(&read) = self.open.iter().find(|&&step| self.is_fitting_read(step)) {
                return Some(self.take(Choice::Step(read), self.state, usize::MAX));
            }
            if self.has_overshot() || !self.is_first_visit() {
                return None;
            }
        }
        (first_choice..self.open.len() + 1 + self.doubts_used.len()).find_map(|number| {
            let (choice, state) = self.choice(number)?;
            (state.value == self.state.value || !self.is_awaited())
                .then(|| self.take(choice, state, number + 1))
        })
    }

    fn choice(&self, number: usize) -> Option<(Choice, State)> {
        let steps = &self.problem.steps;
        if let Some(&index) = self.open.get(number) {
            let Step {
                action, outcome, ..
            } = steps[index];
            let state = self.state.after(action, outcome)?;
            // Of two equal steps, the one that must end sooner may as well go first.
            let is_twin =
                |&other: &usize| (steps[other].action, steps[other].outcome) == (action, outcome);
            return (!self.open[..number].iter().any(is_twin))
                .then_some((Choice::Step(index), state));
        }
        let Some(kind) = (number - self.open.len()).checked_sub(1) else {
            return self
                .state
                .expiring
                .then_some((Choice::Expire, State::default()));
        };
        let doubts = &self.problem.doubts[kind];
        let sent = *doubts.sent.get(self.doubts_used[kind] as usize)?;
        let state = self.state.after(doubts.action, Outcome::Unknown)?;
        (sent <= steps[self.open[0]].answered).then_some((Choice::Doubt(kind), state))
    }

    fn take(&mut self, choice: Choice, state: State, next_choice: usize) -> Taken {
        let taken = Taken {
            choice,
            next_choice,
            state: self.state,
            admitted: self.admitted,
        };
        self.state = state;
        match choice {
            Choice::Step(step) => {
                self.open.retain(|&other| other != step);
                self.readers_left_of(step)
                    .into_iter()
                    .for_each(|left| *left -= 1);
                self.admit();
            }
            Choice::Expire => {}
            Choice::Doubt(kind) => self.doubts_used[kind] += 1,
        }
        taken
    }

    fn undo(&mut self, taken: &Taken) -> usize {
        (self.state, self.admitted) = (taken.state, taken.admitted);
        match taken.choice {
            Choice::Step(step) => {
                self.open.retain(|&other| other < taken.admitted);
                self.readers_left_of(step)
                    .into_iter()
                    .for_each(|left| *left += 1);
                self.insert_open(step);
            }
            Choice::Expire => {}
            Choice::Doubt(kind) => self.doubts_used[kind] -= 1,
        }
        taken.next_choice
    }

    fn admit(&mut self) {
        let steps = &self.problem.steps;
        while let Some(step) = steps.get(self.admitted)
            && self
                .open
                .first()
                .is_none_or(|&urgent| step.sent <= steps[urgent].answered)
        {
            self.insert_open(self.admitted);
            self.admitted += 1;
        }
    }

    fn insert_open(&mut self, step: usize) {
        let order = |step: usize| (self.problem.steps[step].answered, step);
        let place = self
            .open
            .partition_point(|&other| order(other) < order(step));
        self.open.insert(place, step);
    }

    fn is_fitting_read(&self, step: usize) -> bool {
        let Step {
            action, outcome, ..
        } = self.problem.steps[step];
        let changes_nothing = matches!(
            (action, outcome),
            (Action::Get, _)
                | (Action::Delete, Outcome::Existed(false))
                | (Action::SetIfAbsent(_), Outcome::Existed(true))
        );
        changes_nothing && self.state.after(action, outcome).is_some()
    }

    fn readers_left_of(&mut self, step: usize) -> Option<&mut u32> {
        let Outcome::Value(Some(value)) = self.problem.steps[step].outcome else {
            return None;
        };
        self.readers_left.get_mut(usize::try_from(value).ok()?)
    }

    /// Whether the present value, which cannot come back, has yet to be read by someone.
    fn is_awaited(&self) -> bool {
        let name = self
            .state
            .value
            .and_then(|value| usize::try_from(value).ok());
        name.and_then(|name| self.readers_left.get(name))
            .is_some_and(|&left| left > 0)
    }

    fn has_overshot(&self) -> bool {
        let is_passed = |&step: &usize| match self.problem.steps[step] {
            Step {
                action: Action::Add(amount),
                outcome: Outcome::Value(Some(total)),
                ..
            } => Some(total.saturating_sub(amount)) < self.state.value,
            Step {
                outcome: Outcome::Value(value),
                ..
            } => value < self.state.value,
            _ => false,
        };
        self.problem.only_grows && self.open.iter().any(is_passed)
    }

    /// An earlier visit that had used up no more of the doubtful writes could do all that this one
    /// can.
    fn is_first_visit(&mut self) -> bool {
        let open = self.open.iter().fold(0u64, |hash, &step| {
            (hash.rotate_left(29) ^ (step as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        let visits = self
            .visited
            .entry((self.admitted, open, self.state))
            .or_default();
        let is_first = !visits
            .iter()
            .any(|used| used.iter().zip(&self.doubts_used).all(|(a, b)| a <= b));
        if is_first {
            visits.push(self.doubts_used.clone());
        }
        is_first
    }
}
