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

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::{LogId, SegmentId};

    const KEPT: Duration = Duration::from_secs(2);

    fn name(segment: u64) -> (LogId, SegmentId, u32, u32) {
        (LogId(1), SegmentId(segment), 0, 0)
    }

    #[test]
    fn the_least_recently_used_items_make_room() {
        let mut cache = Cache::new(100, KEPT);
        for segment in 0..3 {
            cache.insert(name(segment), segment, 30, Time(segment));
        }
        cache.get(name(0), Time(3));
        cache.insert(name(3), 3, 30, Time(4));
        let kept = [0, 1, 2, 3].map(|segment| cache.get(name(segment), Time(5)).copied());
        assert_eq!(kept, [Some(0), None, Some(2), Some(3)]);
    }

    /// Its readers are waiting, and could not be answered otherwise.
    #[test]
    fn an_item_that_is_larger_than_the_cache_is_kept_alone() {
        let mut cache = Cache::new(100, KEPT);
        cache.insert(name(0), (), 30, Time(0));
        cache.insert(name(1), (), 500, Time(0));
        assert!(cache.get(name(0), Time(0)).is_none() && cache.get(name(1), Time(0)).is_some());
    }

    #[test]
    fn an_item_that_is_replaced_or_removed_no_longer_counts() {
        let mut cache = Cache::new(100, KEPT);
        cache.insert(name(0), 'a', 40, Time(0));
        cache.insert(name(1), 'b', 60, Time(1));
        cache.insert(name(1), 'c', 60, Time(2));
        assert_eq!(cache.get(name(1), Time(3)).copied(), Some('c'));
        cache.remove(name(1));
        cache.insert(name(2), 'd', 60, Time(4));
        assert_eq!(cache.get(name(0), Time(5)).copied(), Some('a'));
    }

    #[test]
    fn an_item_expires_only_after_lying_unused() {
        let mut cache = Cache::new(100, KEPT);
        cache.insert(name(0), (), 1, Time(0));
        cache.insert(name(1), (), 1, Time(0));
        cache.get(name(1), Time(7));
        assert_eq!(cache.expire(Time(0) + KEPT), Time(7) + KEPT);
        assert!(cache.get(name(0), Time(0) + KEPT).is_none());
        assert_eq!(cache.expire(Time(7) + KEPT), Time::NEVER);
    }
}
