//! The keys that are lent to trades. They are in memory only, since losing one only aborts its trade.

use scatterback_protocol::trade::TradeId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// For each key, the trades that hold it.
#[derive(Default)]
pub struct Locks {
    holders: BTreeMap<Vec<u8>, Vec<Holder>>,
    /// The trade whose own record is being appended.
    pub running: Option<TradeId>,
}

/// Dropping it frees all the keys that were locked with it, however many they are.
#[derive(Default)]
pub struct Grip(Arc<Flags>);

#[derive(Default)]
struct Flags {
    is_wanted: AtomicBool,
    lets_read: AtomicBool,
}

struct Holder {
    trade: TradeId,
    may_write: bool,
    grip: Weak<Flags>,
}

impl Grip {
    /// Whether one of its keys has been [in the way](Locks::in_the_way).
    pub fn is_wanted(&self) -> bool {
        self.0.is_wanted.load(Relaxed)
    }

    /// Its trade counts only after it has taken that back (rule: trades-lock-first).
    pub fn let_read(&self, lets_read: bool) {
        self.0.lets_read.store(lets_read, Relaxed);
    }
}

impl Locks {
    /// The trades that keep others from reading this key, or from writing it.
    pub fn in_the_way(&self, key: &[u8], of_write: bool) -> impl Iterator<Item = TradeId> {
        let holders = self.holders_of(key);
        let rivals = holders.filter(move |it| of_write || it.may_write);
        rivals
            .filter(|it| Some(it.trade) != self.running)
            .map(|it| {
                it.grip
                    .upgrade()
                    .inspect(|it| it.is_wanted.store(true, Relaxed));
                it.trade
            })
    }

    /// Whether any trade has this key.
    pub fn is_lent(&self, key: &[u8]) -> bool {
        self.holders_of(key).next().is_some()
    }

    /// Whether there are any such.
    #[inline]
    pub fn forbid(&self, key: &[u8], a_write: bool) -> bool {
        !self.holders.is_empty() && self.in_the_way(key, a_write).next().is_some()
    }

    /// The same for a read that needs the key to stay as it is only for this turn.
    #[inline]
    pub fn forbid_short_read(&self, key: &[u8]) -> bool {
        let is_shut = |it: &Holder| {
            it.grip
                .upgrade()
                .is_some_and(|it| !it.lets_read.load(Relaxed))
        };
        !self.holders.is_empty() && self.holders_of(key).any(is_shut) && self.forbid(key, false)
    }

    /// Whether any trade has a key that it may write.
    pub fn has_writer(&self) -> bool {
        (self.holders.values().flatten()).any(|it| it.may_write && it.grip.strong_count() > 0)
    }

    /// No other trade may be in the way. Returns false if this one has the key already.
    pub fn add(&mut self, key: &[u8], trade: TradeId, may_write: bool, grip: &Grip) -> bool {
        if self.holders_of(key).any(|it| it.trade == trade) {
            return false;
        }
        assert!(!self.forbid(key, may_write), "a key is lent to one writer");
        self.holders.entry(key.into()).or_default().push(Holder {
            trade,
            may_write,
            grip: Arc::downgrade(&grip.0),
        });
        true
    }

    /// Frees the memory of this key's locks whose grips have been dropped.
    pub fn forget(&mut self, key: &[u8]) {
        if let Some(holders) = self.holders.get_mut(key) {
            holders.retain(|it| it.grip.strong_count() > 0);
            if holders.is_empty() {
                self.holders.remove(key);
            }
        }
    }

    fn holders_of(&self, key: &[u8]) -> impl Iterator<Item = &Holder> {
        let holders = self.holders.get(key).into_iter().flatten();
        holders.filter(|it| it.grip.strong_count() > 0)
    }
}
