//! The alarms of all pipelines, which one task rings.
//!
//! A new map can end the waits of ten thousand requests. Were they all sent at once, each step of every
//! other request would queue behind them, and stamps would expire on the way (journal/backlogs.md). So they
//! are let go a few at a time, and those of shallow pipelines first.

use crate::map::{Map, Node};
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use tokio::sync::{Notify, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// All sockets are served between any two such groups.
const RINGS_PER_TURN: usize = 512;

#[derive(Default)]
pub struct Alarms {
    all: RefCell<BTreeMap<Key, Entry>>,
    last_number: Cell<u64>,
    has_earlier: Notify,
}

/// Dropping it cancels it.
pub struct Alarm(Rc<Alarms>, Key);

type Key = (Instant, u64);

pub struct Entry {
    /// It rings early if this slot gets another owner than this.
    pub owned: Option<(Slot, Option<Node>)>,
    /// How many requests its client had under way.
    pub depth: usize,
    pub ring: Box<dyn FnOnce()>,
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.take(self.1);
    }
}

impl Alarms {
    pub fn set(self: &Rc<Self>, at: Instant, entry: Entry) -> Alarm {
        self.last_number.update(|it| it + 1);
        let (mut all, key) = (self.all.borrow_mut(), (at, self.last_number.get()));
        if all.keys().next().is_none_or(|&first| key < first) {
            self.has_earlier.notify_one();
        }
        all.insert(key, entry);
        Alarm(self.clone(), key)
    }

    /// Returns when there will be no more maps.
    pub async fn ring(self: Rc<Self>, mut maps: watch::Receiver<Arc<Map>>) {
        let (mut moved, mut map) = (BTreeSet::new(), maps.borrow().clone());
        loop {
            if !Arc::ptr_eq(&map, &maps.borrow_and_update()) {
                map = maps.borrow().clone();
                let has_moved = |it: &Entry| it.owned.is_some_and(|it| map.owner(it.0) != it.1);
                let all = self.all.borrow();
                let found = all.iter().filter(|it| has_moved(it.1));
                moved = found.map(|(&key, it)| (it.depth, key)).collect();
            }
            let (now, mut count) = (Instant::now(), 0);
            while count < RINGS_PER_TURN
                && let Some(key) = (self.first().filter(|it| it.0 <= now))
                    .or_else(|| moved.pop_first().map(|it| it.1))
            {
                self.take(key).into_iter().for_each(|it| (it.ring)());
                count += 1;
            }
            let next = self.first().map(|it| it.0);
            tokio::select! {
                () = yield_now(), if count > 0 => {}
                () = sleep_until(next.unwrap_or(now)), if count == 0 && next.is_some() => {}
                () = self.has_earlier.notified(), if count == 0 => {}
                changed = maps.changed(), if count == 0 => if changed.is_err() {
                    return;
                }
            }
        }
    }

    fn first(&self) -> Option<Key> {
        self.all.borrow().keys().next().copied()
    }

    /// The table is free again before the entry rings or is dropped, since either may set or cancel others.
    fn take(&self, key: Key) -> Option<Entry> {
        self.all.borrow_mut().remove(&key)
    }
}
