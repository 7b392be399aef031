//! How a process that is no node follows the steady time. It only asks, so it cannot move any node's clock.
//!
//! It keeps the latest time that the answers prove, so it may lag but never leads. A lead would make an abandoned write
//! seem newer than it is, and no master could tell. A lag shows in each write's arrival (rule: no-late-writes).

use super::{Bounds, Steady, SteadyClock, nanos, wander};
use crate::Time;
use std::time::Duration;

/// The command that reads a node's steady time. The answer is an integer, or nil while the node is not sure of it, as
/// it never is below feature level 9. A node of release 0.5.0 answers with an error.
pub const QUESTION: [&str; 3] = ["CLIENT", "CLOCK", "STEADY"];

/// One wrong clock among so many misleads nobody.
const SEATS: usize = 3;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);
/// When most seats' nodes have died, a new era may step the time. It is then asked for at once, and after pauses that
/// begin with this one and double, until most seats have answered.
const FIRST_PAUSE: Duration = Duration::from_millis(8);
/// A node loses its seat after so many questions in a row have brought no reading.
const MISSES_MAX: u32 = 2;

/// Follows three nodes, of which `N` is the name.
pub struct Follower<N> {
    rng: fastrand::Rng,
    seats: Vec<Seat<N>>,
    next_round: Time,
    /// The pause before that round.
    pause: Duration,
    clock: Option<SteadyClock>,
    /// When the clock was last set, and by how much it could lag then.
    error: (Time, Duration),
}

struct Seat<N> {
    node: N,
    misses: u32,
    /// What its answers have shown, and when the last came.
    known: Option<(Bounds, Time)>,
}

impl<N: Clone + PartialEq> Follower<N> {
    /// The seed decides which nodes it asks, so that many followers spread over the cluster.
    pub fn new(seed: u64) -> Follower<N> {
        Follower {
            rng: fastrand::Rng::with_seed(seed),
            seats: Vec::new(),
            next_round: Time(0),
            pause: BETWEEN_ROUNDS,
            clock: None,
            error: (Time(0), Duration::MAX),
        }
    }

    /// When [`Self::poll`] next has questions.
    pub fn due(&self) -> Time {
        self.next_round
    }

    /// Returns those of the living `nodes` that are to be sent the [`QUESTION`] now.
    pub fn poll(&mut self, now: Time, nodes: &[N]) -> Vec<N> {
        let dead = self.seats.iter().filter(|it| !nodes.contains(&it.node));
        let is_hurried = self.pause < BETWEEN_ROUNDS;
        self.pause = match dead.count() > usize::from(!is_hurried) {
            true => FIRST_PAUSE,
            false if now < self.next_round => return Vec::new(),
            false => (self.pause * 2).min(BETWEEN_ROUNDS),
        };
        self.next_round = now + self.pause;
        let is_seated = |node: &&N| self.seats.iter().any(|it| it.node == **node);
        let mut others = Vec::from_iter(nodes.iter().filter(|it| !is_seated(it)));
        self.seats.retain(|it| nodes.contains(&it.node));
        while !others.is_empty() {
            let silent = self.seats.iter().position(|it| it.misses >= MISSES_MAX);
            match silent {
                _ if self.seats.len() < SEATS => {}
                Some(place) => drop(self.seats.remove(place)),
                None => break,
            }
            self.seats.push(Seat {
                node: others.swap_remove(self.rng.usize(..others.len())).clone(),
                misses: 0,
                known: None,
            });
        }
        let ask = |seat: &mut Seat<N>| {
            seat.known.take_if(|_| seat.misses >= MISSES_MAX);
            seat.misses = seat.misses.saturating_add(u32::from(!is_hurried));
            seat.node.clone()
        };
        self.seats.iter_mut().map(ask).collect()
    }

    /// Takes a node's answer to a question that left no sooner than `asked_at`. Nil, an error or silence need no call.
    pub fn heard(&mut self, node: &N, asked_at: Time, reading: Steady, now: Time) {
        let Some(seat) = self.seats.iter_mut().find(|it| it.node == *node) else {
            return;
        };
        // A slow answer leaves a quicker one in force, unless it contradicts that.
        let new = Bounds::new(asked_at, reading, now).widened(wander(now - asked_at));
        let shared = seat.bounds(now).and_then(|it| it.shared_with(new));
        (seat.misses, seat.known) = (0, Some((shared.unwrap_or(new), now)));

        if self.seats.iter().filter(|it| it.known.is_some()).count() > SEATS / 2 {
            self.next_round = self.next_round + (BETWEEN_ROUNDS - self.pause);
            self.pause = BETWEEN_ROUNDS;
        }
        let all = self.seats.iter().filter_map(|it| it.bounds(now));
        let bounds = Bounds::median(all).expect("one has answered");
        // A slow answer takes nothing back that quicker ones have proven, even those of nodes that are silent now.
        // Most crystals wander far less than they may, and each slow round would cost as much as a quick write takes.
        let drift = nanos(wander(now - self.error.0) / 4);
        let proven = self.clock.map(|it| it.offset().saturating_sub(drift));
        let offset = (proven.filter(|&it| bounds.contains(it))).unwrap_or(bounds.least);
        self.error = (now, Duration::from_nanos(offset.abs_diff(bounds.greatest)));
        (self.clock.get_or_insert(SteadyClock::new(offset))).correct(offset, now);
    }

    /// None until a node has given a reading. From then on it runs on, whether or not nodes answer. An answer may
    /// set it back a little.
    pub fn clock(&self) -> Option<SteadyClock> {
        self.clock
    }

    /// How far the clock may be behind the middle one of the three nodes', whatever the delays on the links. That does
    /// not count a hidden pause of this process since the last answers, which leaves it behind.
    pub fn error(&self, now: Time) -> Duration {
        (self.error.1).saturating_add(wander(now - self.error.0))
    }
}

impl<N> Seat<N> {
    fn bounds(&self, now: Time) -> Option<Bounds> {
        (self.known).map(|(bounds, at)| bounds.widened(wander(now - at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;
    const LEAD: u64 = 7000 * MS;

    /// `answer` gives a node's lead, and the delays there and back.
    fn round(
        follower: &mut Follower<u8>,
        nodes: &[u8],
        mut answer: impl FnMut(u8) -> Option<(u64, u64, u64)>,
    ) -> Time {
        let began = follower.due();
        let asked = follower.poll(began, nodes).into_iter();
        let mut answers = Vec::from_iter(asked.filter_map(|it| Some((it, answer(it)?))));
        answers.sort_by_key(|(_, (_, there, back))| there + back);
        for (node, (lead, there, back)) in answers {
            let (reading, now) = (began.0 + there + lead, began.0 + there + back);
            follower.heard(&node, began, Steady(reading), Time(now));
        }
        follower.due()
    }

    fn lead(follower: &Follower<u8>, at: Time) -> u64 {
        follower.clock().unwrap().at(at).0 - at.0
    }

    #[test]
    fn it_never_leads_and_lags_by_no_more_than_it_says_whatever_the_delays() {
        let (follower, rng) = (&mut Follower::new(1), &mut fastrand::Rng::with_seed(2));
        let mut delay = || {
            let bits = rng.u32(16..27);
            rng.u64(..1 << bits)
        };
        for _ in 0..1000 {
            let now = round(follower, &[1, 2, 3, 4], |_| Some((LEAD, delay(), delay())));
            let lag = LEAD.checked_sub(lead(follower, now)).expect("it leads");
            assert!(lag <= follower.error(now).as_nanos() as u64);
        }
    }

    #[test]
    fn neither_one_wrong_node_nor_a_slow_round_moves_it() {
        let follower = &mut Follower::new(1);
        for back in [MS, MS, 90 * MS, MS] {
            let wrong = |node| u64::from(node == 2) * LEAD;
            let now = round(follower, &[1, 2, 3], |it| {
                Some((LEAD + wrong(it), MS, back))
            });
            assert!((LEAD - 3 * MS / 2..LEAD - MS).contains(&lead(follower, now)));
        }
    }

    #[test]
    fn silent_nodes_lose_their_seats() {
        let (follower, nodes) = (&mut Follower::new(1), Vec::from_iter(0..20));
        for _ in 0..60 {
            round(follower, &nodes, |it| (it < 3).then_some((LEAD, MS, MS)));
        }
        let mut asked = follower.poll(follower.due(), &nodes);
        asked.sort_unstable();
        assert_eq!(asked, [0, 1, 2]);
    }

    #[test]
    fn it_learns_a_new_eras_time_soon_after_all_nodes_have_restarted() {
        let (follower, nodes) = (&mut Follower::new(1), [4, 5, 6]);
        round(follower, &[1, 2, 3], |_| Some((LEAD, MS, MS)));
        assert_eq!(follower.poll(Time(10 * MS), &nodes).len(), 3);
        while follower.due() < Time(50 * MS) {
            round(follower, &nodes, |_| None);
        }
        let asked_at = follower.due();
        let next = round(follower, &nodes, |_| Some((2 * LEAD, MS, MS)));
        assert!(asked_at < Time(100 * MS) && next == asked_at + BETWEEN_ROUNDS);
        assert!(lead(follower, next) > 2 * LEAD - 2 * MS);
    }

    #[test]
    fn a_hidden_pause_moves_no_time_from_before_it() {
        let follower = &mut Follower::new(1);
        let before = round(follower, &[1, 2, 3], |_| Some((LEAD, MS, MS)));
        round(follower, &[1, 2, 3], |_| Some((2 * LEAD, MS, MS)));
        let after = round(follower, &[1, 2, 3], |_| Some((2 * LEAD, MS, MS)));
        assert_eq!(
            [before, after].map(|it| (lead(follower, it) + 2 * MS) / MS * MS),
            [LEAD, 2 * LEAD]
        );
    }
}
