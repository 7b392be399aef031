//! How nodes keep one steady time (rule: clocks-are-outvoted). No wall clock and no coordinator has a part in it.

use super::{Bounds, CLOSE, STEP_MIN, Steady, nanos};
use crate::LogId;
use minicbor::{Decode, Encode};
use std::time::Duration;

/// A node asks another for its steady time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Question {
    /// See [`Era::number`](super::Era::number).
    #[n(0)]
    pub era: u64,
    /// By the asker's own clock.
    #[n(1)]
    pub asked_at: u64,
    /// The least that the asker's time can be. It shows a node that it has been paused unawares.
    #[n(2)]
    pub time: Option<Steady>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Answer {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub era: u64,
    /// From the question.
    #[n(2)]
    pub asked_at: u64,
    /// None if the node has yet to learn it.
    #[n(3)]
    pub time: Option<Steady>,
    /// If that is only a guess, the time lies so far to each side of it.
    #[n(4)]
    pub slack: Option<Bounds>,
}

/// What one machine says of the offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub bounds: Bounds,
    /// The machine itself has only bounds, since it has the time from slow answers. The delay of its own does not count.
    pub is_rough: bool,
}

/// What the machines that a node has asked have said, as offsets from its own clock.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// The asker's own, if it has a time.
    pub own: Option<Vote>,
    pub heard: Vec<Vote>,
    /// How many have answered that they have no time.
    pub timeless: usize,
    pub silent: usize,
}

impl Vote {
    /// That of a node which has learnt that the offset is within these. Only close bounds may stand for one offset.
    pub fn within(bounds: Bounds, guess: i64) -> Vote {
        let is_rough = bounds.width() > CLOSE;
        let bounds = match is_rough {
            true => bounds,
            false => Bounds::point(guess).clamped_to(bounds),
        };
        Vote { bounds, is_rough }
    }

    /// Whether the clock has stood still or leapt, if the time is within `middle`.
    pub fn is_refuted_by(self, middle: Bounds) -> bool {
        self.bounds.widened(STEP_MIN).shared_with(middle).is_none()
    }

    /// The node's next vote. One that is refuted says nothing of where in `middle` the time is.
    pub fn after(self, middle: Bounds, guess: i64) -> Vote {
        match self.is_refuted_by(middle) {
            true => Vote::within(middle, guess),
            false if self.is_rough => Vote::within(self.bounds.clamped_to(middle), guess),
            false => Vote::within(Bounds::point(guess).clamped_to(middle), guess),
        }
    }
}

impl Tally {
    /// Where the middle clock is, whatever the silent ones would say. So neither a late answer nor a lost one can move
    /// a node that is right.
    pub fn middle(&self) -> Option<Bounds> {
        self.middle_with(self.silent)
    }

    /// The same once the silent are given up. Two clocks then settle nothing unless they are within `tolerance`, nor does
    /// one unless most machines lack the time.
    pub fn middle_of_the_heard(&self, tolerance: Duration) -> Option<Bounds> {
        let votes = Vec::from_iter(self.votes().map(|it| it.bounds));
        let is_disputed = matches!(votes[..], [one, other]
            if one.widened(tolerance).shared_with(other).is_none());
        let are_enough = match votes.len() {
            1 => self.timeless >= self.silent,
            _ => self.heard.len() + self.timeless >= 2 && !is_disputed,
        };
        self.middle_with(0)
            .filter(|_| are_enough || self.silent == 0)
    }

    /// Rough votes can overrule the others, but do not blur them. Or else most nodes could never narrow their bounds by
    /// the few that know better.
    fn middle_with(&self, silent: usize) -> Option<Bounds> {
        let unknown = std::iter::repeat_n(Bounds::ANY, silent);
        let middle = |counts: fn(&Vote) -> bool| {
            let votes = self.votes().filter(counts).map(|it| it.bounds);
            middle_of(votes.chain(unknown.clone()).collect())
        };
        let all = middle(|_| true)?;
        let narrowed = middle(|it| !it.is_rough).and_then(|it| it.shared_with(all));
        narrowed.or(Some(all))
    }

    /// The best guess at the middle clock, which assumes that a quick answer took as long each way.
    pub fn guess(&self) -> Option<i64> {
        let quickest = self.heard.iter().map(|it| it.bounds.width()).min()?;
        let is_quick = |it: &Bounds| it.width() <= quickest.saturating_mul(2);
        let quick = self.votes().map(|it| it.bounds).filter(is_quick);
        let mut all = Vec::from_iter(quick.map(Bounds::middle));
        all.sort_unstable();
        Some(all[(all.len() - 1) / 2].midpoint(all[all.len() / 2]))
    }

    fn votes(&self) -> impl Iterator<Item = Vote> {
        self.heard.iter().copied().chain(self.own)
    }
}

/// In a tie the later half wins, since machines that stand still together are far likelier than ones that leap. But one
/// clock never takes another ahead.
fn middle_of(votes: Vec<Bounds>) -> Option<Bounds> {
    let place = match votes.len() {
        0 => return None,
        2 => 0,
        count => count / 2,
    };
    let end = |end: fn(&Bounds) -> i64| {
        *Vec::from_iter(votes.iter().map(end))
            .select_nth_unstable(place)
            .1
    };
    Some(Bounds {
        least: end(|it| it.least),
        greatest: end(|it| it.greatest),
    })
}

/// Moves an offset towards a guess, but no faster than 250 millionths of the time that has `passed`. Delays that
/// differ each way bias all guesses alike, and could otherwise run the whole cluster's time away.
pub fn nudge(offset: i64, guess: i64, passed: Duration) -> i64 {
    let most = nanos(passed / 4000);
    offset.saturating_add(guess.saturating_sub(offset).clamp(-most, most))
}
