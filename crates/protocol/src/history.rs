//! What has happened to a cluster lately, for operators. It is kept in the store, and nothing is
//! decided by it.

use crate::admin::RecoveryReport;
use minicbor::{Decode, Encode};
use serde::Serialize;

const EVENTS_KEPT: usize = 128;
/// This is enough for two racks.
const RECOVERIES_KEPT: usize = 64;

/// Both lists have the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct History {
    #[n(0)]
    pub events: Vec<Event>,
    #[n(1)]
    pub recoveries: Vec<RecoveryReport>,
}

/// One thing that happened, perhaps to many nodes within seconds.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Event {
    /// One higher than that of the event before it.
    #[n(0)]
    pub id: u64,
    /// When it first happened, by the coordinator's wall clock.
    #[n(1)]
    pub wall_ms: u64,
    /// A label, such as "Declared dead". It is text, so that any build can show a later one's.
    #[n(2)]
    pub what: String,
    #[n(3)]
    pub is_trouble: bool,
    /// The first few of those to whom it happened, and how many there are in all.
    #[n(4)]
    pub subjects: Vec<String>,
    #[n(5)]
    pub count: usize,
}

impl History {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.recoveries.is_empty()
    }

    /// Takes in new items, and new versions of old ones. The oldest make room for them.
    pub fn merge(&mut self, news: History) {
        merge(&mut self.events, news.events, EVENTS_KEPT, |it| it.id);
        merge(
            &mut self.recoveries,
            news.recoveries,
            RECOVERIES_KEPT,
            |it| (it.declared_wall_ms, it.log),
        );
    }

    /// The items that `older` lacks, or has in another version.
    pub fn news_for(&self, older: &History) -> History {
        let events = self.events.iter().filter(|it| !older.events.contains(it));
        let recoveries = self.recoveries.iter();
        let recoveries = recoveries.filter(|it| !older.recoveries.contains(it));
        History {
            events: events.cloned().collect(),
            recoveries: recoveries.cloned().collect(),
        }
    }
}

fn merge<T, K: Ord>(items: &mut Vec<T>, news: Vec<T>, kept: usize, key: fn(&T) -> K) {
    for item in news {
        match items.binary_search_by_key(&key(&item), key) {
            Ok(at) => items[at] = item,
            Err(at) => items.insert(at, item),
        }
    }
    items.drain(..items.len().saturating_sub(kept));
}
