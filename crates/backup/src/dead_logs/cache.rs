//! What was lately read of dead logs, so that one read of the disk serves every new owner.

use scatterback_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Drops the least recently used item when it is over its size, and any that has lain unused.
pub struct Cache<K, T> {
    items: BTreeMap<K, Item<T>>,
    by_use: BTreeSet<(Time, K)>,
    bytes: usize,
    bytes_max: usize,
    unused_max: Duration,
}

struct Item<T> {
    value: T,
    bytes: usize,
    used: Time,
}

impl<K: Copy + Ord, T> Cache<K, T> {
    pub fn new(bytes_max: usize, unused_max: Duration) -> Self {
        Cache {
            items: BTreeMap::new(),
            by_use: BTreeSet::new(),
            bytes: 0,
            bytes_max,
            unused_max,
        }
    }

    pub fn insert(&mut self, name: K, value: T, bytes: usize, now: Time) {
        self.remove(name);
        while self.bytes + bytes > self.bytes_max
            && let Some(&(_, oldest)) = self.by_use.first()
        {
            self.remove(oldest);
        }
        let used = now;
        self.items.insert(name, Item { value, bytes, used });
        self.by_use.insert((now, name));
        self.bytes += bytes;
    }

    pub fn get(&mut self, name: K, now: Time) -> Option<&mut T> {
        let item = self.items.get_mut(&name)?;
        self.by_use.remove(&(item.used, name));
        self.by_use.insert((now, name));
        item.used = now;
        Some(&mut item.value)
    }

    pub fn remove(&mut self, name: K) {
        if let Some(item) = self.items.remove(&name) {
            self.by_use.remove(&(item.used, name));
            self.bytes -= item.bytes;
        }
    }

    /// Returns when the next item will have lain unused for too long.
    pub fn expire(&mut self, now: Time) -> Time {
        while let Some(&(used, name)) = self.by_use.first() {
            if now < used + self.unused_max {
                return used + self.unused_max;
            }
            self.remove(name);
        }
        Time::NEVER
    }
}
