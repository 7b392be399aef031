//! The trades that wait at a lender for keys that others have (rule: trades-wait-in-line).
//!
//! Each such key has a *line*, by age. Only its head is tried again, when keys of its slot come free. Since a trade
//! waits only for older ones and for those that need no further key, none waits in a circle.

use super::inbox::Heard;
use super::{PATIENCE, PATIENCE_MAX, POLL};
use crate::waits::HOLD_MAX;
use scatterback_protocol::trade::{TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// So many readers at the head of a line are woken together. Each that leaves wakes more.
const READERS_AT_ONCE: usize = 16;
/// A trade that finds so many in a line has met a crowd.
const CROWDED_LINE: usize = 2;
/// So has one that waits for a key which a large convoy has wanted this lately.
const CROWD_LASTS: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Queues {
    /// For such keys: the lowest home of those convoys, and until when it counts.
    crowds: foldhash::HashMap<u64, (Slot, Time)>,
    /// By the hashes of their keys.
    lines: BTreeMap<(Slot, u64), Line>,
    waiters: BTreeMap<TradeId, Waiter>,
    /// When each waiter's home is next told how it fares.
    notices: BTreeSet<(Time, TradeId)>,
    /// These are to be tried again.
    pub woken: Vec<Heard>,
}

#[derive(Default)]
struct Line {
    /// With whether each may write.
    trades: BTreeMap<TradeId, bool>,
    /// When one of them last got the key.
    moved_at: Time,
}

struct Waiter {
    places: BTreeMap<Slot, Place>,
    since: Time,
    /// When one of its lines was last seen to have moved.
    moved_at: Time,
    due: Time,
}

#[derive(Default)]
struct Place {
    /// None while it is being tried again.
    borrow: Option<Heard>,
    keys: Vec<u64>,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Whether an older trade waits for this key, and cannot share it.
    pub fn has_ahead(&self, trade: TradeId, may_write: bool, key: (Slot, u64)) -> bool {
        (self.lines.get(&key))
            .is_some_and(|line| line.trades.range(..trade).any(|it| may_write || *it.1))
    }

    /// A large convoy with this home wants the key.
    pub fn note_crowd(&mut self, key: u64, home: Slot, now: Time) {
        if self.crowds.len() == self.crowds.capacity() {
            self.crowds.retain(|_, it| now < it.1);
        }
        let known = self.crowds.entry(key).or_insert((home, now));
        if home <= known.0 || known.1 <= now {
            *known = (home, now + CROWD_LASTS);
        }
    }

    /// Where those that wait for this key are to meet, if they are many (rule: convoys-are-serial).
    pub fn meeting_place(&self, trade: TradeId, key: (Slot, u64), now: Time) -> Option<Slot> {
        let others = self
            .lines
            .get(&key)
            .into_iter()
            .flat_map(|it| it.trades.keys());
        let is_long = others
            .filter(|&&it| it != trade)
            .nth(CROWDED_LINE - 1)
            .is_some();
        let convoy = self.crowds.get(&key.1).filter(|it| now < it.1);
        convoy.map(|it| it.0).or(is_long.then_some(key.0))
    }

    /// Puts a `Borrow` in the lines of the keys that are in its way. It also keeps its other places while its lines
    /// move, or it might never have all its keys at once.
    pub fn join(&mut self, heard: Heard, may_write: bool, mut keys: Vec<u64>, now: Time) {
        let TradeMessage { trade, slot, .. } = heard.message;
        let waiter = self.waiters.entry(trade).or_insert_with(|| {
            self.notices.insert((now + POLL, trade));
            Waiter {
                places: BTreeMap::new(),
                since: now,
                moved_at: now,
                due: now + POLL,
            }
        });
        let place = waiter.places.entry(slot).or_default();
        let mut left = std::mem::take(&mut place.keys);
        if now < waiter.moved_at + PATIENCE {
            keys.append(&mut left);
        }
        keys.sort_unstable();
        keys.dedup();
        left.retain(|it| keys.binary_search(it).is_err());
        for &key in &keys {
            let line = self.lines.entry((slot, key)).or_default();
            line.trades.insert(trade, may_write);
        }
        (place.borrow, place.keys) = (Some(heard), keys);
        self.step_out(trade, slot, &left, None);
    }

    /// It has got its keys at that time, or else waits for them no more.
    pub fn leave(&mut self, trade: TradeId, slot: Slot, served_at: Option<Time>) {
        let Some(waiter) = self.waiters.get_mut(&trade) else {
            return;
        };
        let place = waiter.places.remove(&slot).unwrap_or_default();
        if waiter.places.is_empty() {
            self.notices.remove(&(waiter.due, trade));
            self.waiters.remove(&trade);
        }
        self.step_out(trade, slot, &place.keys, served_at);
    }

    pub fn leave_all(&mut self, is_over: impl Fn(TradeId) -> bool) {
        for trade in Vec::from_iter(self.waiters.keys().copied().filter(|&it| is_over(it))) {
            self.dismiss(trade);
        }
    }

    /// Some keys of these slots may have come free.
    pub fn wake(&mut self, slots: SlotRange) {
        let lines = self.lines.range((slots.first, 0)..=(slots.last, u64::MAX));
        for (&(slot, _), line) in lines {
            line.wake(slot, &mut self.waiters, &mut self.woken);
        }
    }

    /// Tells the homes that are due whether their trades are getting on. The longer one has waited, the more patient its
    /// home is. Their lines' heads are tried again too, since not all that frees a key is announced.
    pub fn tell(&mut self, now: Time, knows_waiting: bool, out: &mut Vec<TradeMessage>) {
        while let Some(&(due, trade)) = self.notices.first()
            && due <= now
        {
            self.notices.pop_first();
            let waiter = self.waiters.get_mut(&trade).expect("it has a notice");
            let places = waiter.places.iter();
            let keys = places.flat_map(|(&slot, it)| it.keys.iter().map(move |&key| (slot, key)));
            let keys = Vec::from_iter(keys);
            let moved_at = keys.iter().map(|it| self.lines[it].moved_at).max();
            let has_moved = moved_at > Some(waiter.moved_at);
            waiter.moved_at = if has_moved { now } else { waiter.moved_at };
            waiter.due = now + ((now - waiter.since) / 2).clamp(POLL, PATIENCE_MAX / 4);
            self.notices.insert((waiter.due, trade));
            // Its home has given up by now.
            if waiter.moved_at + HOLD_MAX <= now {
                self.dismiss(trade);
                continue;
            }
            let step = match has_moved {
                true => Some(TradeStep::Busy),
                false => knows_waiting.then_some(TradeStep::Waiting),
            };
            let slot = keys[0].0;
            out.extend(step.map(|step| TradeMessage { trade, slot, step }));
            for key in keys {
                let line = &self.lines[&key];
                if line.trades.keys().next() == Some(&trade) {
                    line.wake(key.0, &mut self.waiters, &mut self.woken);
                }
            }
        }
    }

    fn dismiss(&mut self, trade: TradeId) {
        for slot in Vec::from_iter(self.waiters[&trade].places.keys().copied()) {
            self.leave(trade, slot, None);
        }
    }

    fn step_out(&mut self, trade: TradeId, slot: Slot, keys: &[u64], served_at: Option<Time>) {
        for &key in keys {
            let line = self.lines.get_mut(&(slot, key)).expect("it stands there");
            line.trades.remove(&trade);
            line.moved_at = served_at.unwrap_or(line.moved_at);
            line.wake(slot, &mut self.waiters, &mut self.woken);
            if line.trades.is_empty() {
                self.lines.remove(&(slot, key));
            }
        }
    }
}

impl Line {
    fn wake(&self, slot: Slot, waiters: &mut BTreeMap<TradeId, Waiter>, woken: &mut Vec<Heard>) {
        let readers = self.trades.values().take(READERS_AT_ONCE);
        let count = readers.take_while(|may_write| !**may_write).count().max(1);
        for trade in self.trades.keys().take(count) {
            let place = waiters
                .get_mut(trade)
                .and_then(|it| it.places.get_mut(&slot));
            woken.extend(place.expect("each in line has a place").borrow.take());
        }
    }
}
