//! Nodes learn the time from the era's founder and from each other, with the real [`Tally`] and [`Vote`]. All clocks are
//! right, so the offset is 0. A stall of the asker or of the one that it asks holds up a question or an answer for an hour.

use super::{Flaw, HOUR};
use scatterback_protocol::steady::{Bounds, Tally, Vote};
use stateright::{Model, Property};

/// So a key expires no sooner than it should at any node, and no lifetime counts from too early a time.
pub const WITHIN: &str = "the right time is within every node's bounds";
pub const NARROWS: &str = "quick answers leave no node with mere bounds while one knows better";

/// Bounds that have been handed on so often are not followed further.
const HOURS_MAX: i64 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Handover {
    pub machines: usize,
    pub flaw: Option<Flaw>,
}

/// A node's bounds in hours, if it has any.
type Kept = Option<[i64; 2]>;

/// What became of one question.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Exchange {
    Quick,
    SlowQuestion,
    SlowAnswer,
    Lost,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Restart(usize),
    /// With whether the round is over, and an exchange with each other node.
    Count(usize, bool, Vec<Exchange>),
}

fn vote([least, greatest]: [i64; 2], exchange: Exchange) -> Vote {
    let bounds = Bounds {
        least: (least - i64::from(exchange == Exchange::SlowAnswer)) * HOUR,
        greatest: (greatest + i64::from(exchange == Exchange::SlowQuestion)) * HOUR,
    };
    let is_rough = least < greatest;
    Vote { bounds, is_rough }
}

impl Handover {
    fn count(&self, all: &[Kept], node: usize, is_over: bool, exchanges: &[Exchange]) -> Kept {
        let own = all[node].map(|it| vote(it, Exchange::Quick));
        let mut tally = Tally {
            own,
            ..Tally::default()
        };
        for (other, &exchange) in (0..all.len()).filter(|&it| it != node).zip(exchanges) {
            match all[other] {
                _ if exchange == Exchange::Lost => tally.silent += 1,
                Some(kept) => tally.heard.push(vote(kept, exchange)),
                None => tally.timeless += 1,
            }
        }
        if self.flaw == Some(Flaw::RoughVotesBlur) {
            (tally.heard.iter_mut().chain(&mut tally.own)).for_each(|it| it.is_rough = false);
        }
        let middle = match is_over {
            true => tally.middle_of_the_heard(Default::default()),
            false => tally.middle(),
        };
        let Some(middle) = middle.filter(|it| it.is_finite()) else {
            return all[node];
        };
        let guess = match own {
            Some(own) if !own.is_rough => own.bounds.least,
            _ => tally.guess().unwrap_or(middle.middle()),
        };
        let new = match own {
            Some(own) => own.after(middle, guess),
            // Twice the middle, since half hours are not kept.
            None if self.flaw == Some(Flaw::TakeTheMiddle) => {
                Vote::within(Bounds::point(middle.middle() * 2), guess)
            }
            None => Vote::within(middle, guess),
        };
        Some([new.bounds.least / HOUR, new.bounds.greatest / HOUR])
    }
}

impl Model for Handover {
    type State = Vec<Kept>;
    type Action = Step;

    fn init_states(&self) -> Vec<Vec<Kept>> {
        let mut all = vec![None; self.machines - 1];
        all.push(Some([0, 0]));
        vec![all]
    }

    fn actions(&self, all: &Vec<Kept>, steps: &mut Vec<Step>) {
        use Exchange::{Lost, Quick, SlowAnswer, SlowQuestion};
        let others = all.len() - 1;
        for node in 0..all.len() {
            steps.push(Step::Restart(node));
            for choice in 0..1usize << (2 * others) {
                let exchange = |it| [Quick, SlowQuestion, SlowAnswer, Lost][choice >> (2 * it) & 3];
                let exchanges = || (0..others).map(exchange).collect();
                steps.extend([false, true].map(|is_over| Step::Count(node, is_over, exchanges())));
            }
        }
    }

    fn next_state(&self, before: &Vec<Kept>, step: Step) -> Option<Vec<Kept>> {
        let mut all = before.clone();
        match step {
            Step::Restart(node) => all[node] = None,
            Step::Count(node, is_over, exchanges) => {
                all[node] = self.count(before, node, is_over, &exchanges)
            }
        }
        all.sort_unstable();
        let is_near = (all.iter().flatten()).all(|[least, greatest]| greatest - least <= HOURS_MAX);
        is_near.then_some(all)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WITHIN, |_, all: &Vec<Kept>| {
                (all.iter().flatten()).all(|&[least, greatest]| least <= 0 && 0 <= greatest)
            }),
            Property::always(NARROWS, |model: &Self, all: &Vec<Kept>| {
                let quick = vec![Exchange::Quick; all.len() - 1];
                !all.contains(&Some([0, 0]))
                    || (0..all.len()).all(|it| model.count(all, it, false, &quick) == Some([0, 0]))
            }),
        ]
    }
}
