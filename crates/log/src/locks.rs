//! The keys that are lent to trades. They are in memory only, since losing one only aborts its trade.

use scatterback_protocol::trade::TradeId;
use std::collections::BTreeMap;

/// For each key, the trades that hold it, and whether each may write it.
#[derive(Default)]
pub struct Locks {
    holders: BTreeMap<Vec<u8>, Vec<(TradeId, bool)>>,
    /// The trade whose own record is being appended.
    pub running: Option<TradeId>,
}

impl Locks {
    /// The trades that keep others from reading this key, or from writing it.
    pub fn in_the_way(&self, key: &[u8], of_write: bool) -> impl Iterator<Item = TradeId> {
        let holders = self.holders.get(key).into_iter().flatten();
        let rivals = holders.filter(move |it| (of_write || it.1) && Some(it.0) != self.running);
        rivals.map(|it| it.0)
    }

    /// Whether there are any such.
    #[inline]
    pub fn forbid(&self, key: &[u8], a_write: bool) -> bool {
        !self.holders.is_empty() && self.in_the_way(key, a_write).next().is_some()
    }

    /// No other trade may be in the way.
    pub fn add(&mut self, key: &[u8], trade: TradeId, may_write: bool) {
        assert!(!self.forbid(key, may_write), "a key is lent to one writer");
        self.holders
            .entry(key.into())
            .or_default()
            .push((trade, may_write));
    }

    /// Does nothing unless the trade holds the key.
    pub fn remove(&mut self, key: &[u8], trade: TradeId) {
        if let Some(holders) = self.holders.get_mut(key) {
            holders.retain(|it| it.0 != trade);
            if holders.is_empty() {
                self.holders.remove(key);
            }
        }
    }
}
