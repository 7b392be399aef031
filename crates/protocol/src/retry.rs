//! Repeating a request until it is answered, and avoiding a peer that has let us down.

use crate::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// What a request gets after `CLIENT SHARED ON`, if it would hold up those behind it for long.
pub const ALONE: &str = "TRYAGAIN alone: this request needs a connection of its own";
/// Follows `TRYAGAIN` when a write is refused for lack of room on the disks.
pub const DISKS_FULL: &str = "a write needs three other machines whose disks are not nearly full";

/// The pauses between the tries of a request: each is twice the one before, up to the longest. A
/// plain [`Duration`] converts to a backoff that does not grow.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

/// When a request is next to be sent. The default is due at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retry {
    due: Time,
    tries: u32,
}

/// Peers, or machines, that are avoided for a while.
#[derive(Clone, Debug)]
pub struct Penalties<K>(BTreeMap<K, Penalty>);

#[derive(Clone, Copy, Debug, Default)]
struct Penalty {
    until: Time,
    strikes: u32,
}

impl Backoff {
    /// The pause that follows when there have been so many before it.
    pub fn pause(self, earlier: u32) -> Duration {
        let doubled = self.first.saturating_mul(2u32.saturating_pow(earlier));
        doubled.min(self.longest)
    }
}

impl From<Duration> for Backoff {
    fn from(pause: Duration) -> Backoff {
        Backoff {
            first: pause,
            longest: pause,
        }
    }
}

impl Retry {
    pub const NEVER: Retry = Retry::at(Time::NEVER);

    /// The first try is due then.
    pub const fn at(due: Time) -> Retry {
        Retry { due, tries: 0 }
    }

    /// Says whether to send the request now, and if so plans the next try.
    pub fn fire(&mut self, now: Time, backoff: impl Into<Backoff>) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            self.due = now + backoff.into().pause(self.tries);
            self.tries = self.tries.saturating_add(1);
        }
        is_due
    }

    /// Makes the next try due no later than this.
    pub fn hurry(&mut self, at: Time) {
        self.due = self.due.min(at);
    }

    pub fn is_due(self, now: Time) -> bool {
        now >= self.due
    }

    pub fn due(self) -> Time {
        self.due
    }

    /// How often it has fired.
    pub fn tries(self) -> u32 {
        self.tries
    }
}

impl<K> Default for Penalties<K> {
    fn default() -> Self {
        Penalties(BTreeMap::new())
    }
}

impl<K: Ord> Penalties<K> {
    /// Adds a strike. A peer that is still being avoided keeps its earlier ones.
    pub fn penalize(&mut self, peer: K, now: Time, time: Duration) {
        self.expire(now);
        let penalty = self.0.entry(peer).or_default();
        penalty.until = penalty.until.max(now + time);
        penalty.strikes = penalty.strikes.saturating_add(1);
    }

    /// Makes a penalty last at least until then, without another strike.
    pub fn prolong(&mut self, peer: &K, until: Time) {
        if let Some(penalty) = self.0.get_mut(peer) {
            penalty.until = penalty.until.max(until);
        }
    }

    pub fn forgive(&mut self, peer: &K) {
        self.0.remove(peer);
    }

    pub fn forgive_all(&mut self, mut is_forgiven: impl FnMut(&K) -> bool) {
        self.0.retain(|peer, _| !is_forgiven(peer));
    }

    /// Forgets the penalties that are over, and returns whether there were any.
    pub fn expire(&mut self, now: Time) -> bool {
        let before = self.0.len();
        self.0.retain(|_, penalty| now < penalty.until);
        self.0.len() < before
    }

    /// Whether the peer was being avoided when penalties last expired, or has been penalized since.
    pub fn contains(&self, peer: &K) -> bool {
        self.0.contains_key(peer)
    }

    /// 0 unless the peer is being avoided.
    pub fn strikes(&self, peer: &K, now: Time) -> u32 {
        let current = self.0.get(peer).filter(|penalty| now < penalty.until);
        current.map_or(0, |penalty| penalty.strikes)
    }

    pub fn is_avoided(&self, peer: &K, now: Time) -> bool {
        self.strikes(peer, now) > 0
    }

    pub fn avoided(&self, now: Time) -> impl Iterator<Item = &K> {
        let current = self.0.iter().filter(move |(_, it)| now < it.until);
        current.map(|(peer, _)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn pauses_double_up_to_the_longest() {
        let backoff = Backoff {
            first: MS * 10,
            longest: MS * 30,
        };
        let mut retry = Retry::default();
        let fired = (0..100).filter(|&ms| retry.fire(Time(0) + MS * ms, backoff));
        assert_eq!(fired.collect::<Vec<_>>(), [0, 10, 30, 60, 90]);
        assert_eq!(backoff.pause(u32::MAX), MS * 30);
    }

    #[test]
    fn strikes_add_up_only_while_a_penalty_lasts() {
        let (mut penalties, at) = (Penalties::default(), |ms| Time(0) + MS * ms);
        penalties.penalize('a', at(0), MS * 10);
        penalties.penalize('a', at(5), MS * 10);
        assert_eq!(penalties.strikes(&'a', at(14)), 2);
        assert!(!penalties.is_avoided(&'a', at(15)) && !penalties.is_avoided(&'b', at(0)));
        penalties.penalize('a', at(20), MS * 10);
        assert_eq!(penalties.strikes(&'a', at(20)), 1);
    }
}
