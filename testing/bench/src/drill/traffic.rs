//! The keys of a drill, and the choice of each timed request.
//!
//! Each class has keys of its own. No cold, absent or new key is used twice, so that no request
//! can warm the key of a later one.

use super::record::Class;
use crate::harness::{Crew, Failure, Keys, Sizes, Strings, Zipf};
use anyhow::{Result, ensure};
use fastrand::Rng;
use scatterback_client::Slot;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

const SIZES: Sizes = Sizes(100, 4000);
/// New keys are small, so that a long drill adds little data.
const NEW_SIZES: Sizes = Sizes(50, 200);
const SKEW: f64 = 0.99;

/// How many of the last overwrites make a key recent.
const RECENT_MAX: usize = 2048;

/// Successive cold keys are this far apart, so that they come from all over a master's log. It is a
/// prime above any count of keys, and therefore no key comes twice before all have come once.
const COLD_STRIDE: u64 = 6_942_069_049;

pub struct Traffic {
    /// The keys that are overwritten, and then read while they are recent.
    hot: Keys,
    read_only: Keys,
    cold: Keys,
    new: Keys,
    hot_ranks: Zipf,
    read_only_ranks: Zipf,
    recent: Mutex<VecDeque<u32>>,
    cold_used: AtomicU32,
    absent_used: AtomicU32,
    new_used: AtomicU32,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub class: Class,
    id: u32,
}

impl Traffic {
    /// A tenth of the bytes are hot keys, a tenth are read-only, and the rest are cold. There are
    /// enough new keys for this many requests.
    pub fn new(prefix: &str, bytes: u64, requests: u32) -> Traffic {
        let named = |class| &*format!("{prefix}:{class}").leak();
        let weighing = |class, bytes| Keys::weighing(named(class), bytes, SIZES, Vec::new());
        let (hot, read_only) = (weighing("hot", bytes / 10), weighing("read", bytes / 10));
        Traffic {
            hot_ranks: Zipf::new(hot.count(), SKEW),
            read_only_ranks: Zipf::new(read_only.count(), SKEW),
            hot,
            read_only,
            cold: weighing("cold", bytes / 10 * 8),
            new: Keys::new(named("new"), requests / 8 + 1000, NEW_SIZES, Vec::new()),
            // Key 0 is the last that is loaded.
            recent: Mutex::new(VecDeque::from([0])),
            cold_used: AtomicU32::new(0),
            absent_used: AtomicU32::new(0),
            new_used: AtomicU32::new(0),
        }
    }

    pub fn hot(&self) -> &Keys {
        &self.hot
    }

    /// Writes the keys that exist from the start, and returns their number. The read-only ones go
    /// first, so that they lie in the oldest segments.
    pub fn load(&self, crew: &Crew) -> Result<u64> {
        let families = [&self.read_only, &self.cold, &self.hot];
        families.iter().try_for_each(|keys| crew.load(keys))?;
        Ok(families.iter().map(|it| u64::from(it.count())).sum())
    }

    /// Reads back every key that was loaded or added, and returns their number.
    pub fn check(&self, crew: &Crew) -> Result<u64> {
        let added = self.new_used.load(Relaxed);
        crew.sweep("checking", added, async |client, id| {
            Ok(self.new.read(client, id).await?)
        })?;
        let families = [&self.hot, &self.read_only, &self.cold];
        families.iter().try_for_each(|keys| crew.check(keys))?;
        let loaded: u64 = families.iter().map(|it| u64::from(it.count())).sum();
        Ok(loaded + u64::from(added))
    }

    /// Fails if the cold or the new keys are used up.
    pub fn draw(&self, rng: &mut Rng) -> Result<Request> {
        let next = |used: &AtomicU32, keys: &Keys| {
            let number = used.fetch_add(1, Relaxed);
            ensure!(
                number < keys.count(),
                "the unused keys have run out: raise --size, or lower --rate"
            );
            Ok(number)
        };
        let (class, id) = match rng.u32(..20) {
            0..5 => {
                let recent = self.recent();
                (Class::Recent, recent[rng.usize(..recent.len())])
            }
            5..10 => (Class::ReadOnly, self.read_only_ranks.draw(rng)),
            10..13 => {
                let (number, count) = (next(&self.cold_used, &self.cold)?, self.cold.count());
                let stride = COLD_STRIDE % u64::from(count);
                let id = u64::from(number) * stride % u64::from(count);
                (Class::Cold, id as u32)
            }
            13..16 => (Class::Absent, self.absent_used.fetch_add(1, Relaxed)),
            16..18 => (Class::New, next(&self.new_used, &self.new)?),
            _ => (Class::Overwrite, self.hot_ranks.draw(rng)),
        };
        Ok(Request { class, id })
    }

    pub fn key(&self, Request { class, id }: Request) -> String {
        match class {
            Class::Absent => self.keys(class).absent_name(id),
            _ => self.keys(class).name(id),
        }
    }

    pub fn slot(&self, request: Request) -> Slot {
        Slot::of(self.key(request).as_bytes())
    }

    /// Sends the request once, and checks its answer.
    pub async fn send(&self, request: Request, store: &impl Strings) -> Result<(), Failure> {
        let (keys, id) = (self.keys(request.class), request.id);
        match request.class {
            Class::Recent | Class::ReadOnly | Class::Cold => keys.read(store, id).await?,
            Class::Absent => keys.read_absent(store, id).await?,
            Class::New => keys.write(store, id).await?,
            Class::Overwrite => {
                keys.write(store, id).await?;
                let mut recent = self.recent();
                recent.push_front(id);
                recent.truncate(RECENT_MAX);
            }
        }
        Ok(())
    }

    fn keys(&self, class: Class) -> &Keys {
        match class {
            Class::Recent | Class::Overwrite => &self.hot,
            Class::ReadOnly => &self.read_only,
            Class::Cold | Class::Absent => &self.cold,
            Class::New => &self.new,
        }
    }

    fn recent(&self) -> MutexGuard<'_, VecDeque<u32>> {
        self.recent.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn no_cold_absent_or_new_key_is_used_twice() {
        let (traffic, mut rng) = (Traffic::new("k", 5_000_000, 100_000), Rng::with_seed(1));
        let (mut keys, mut cold) = (HashSet::new(), 0);
        while let Ok(request) = traffic.draw(&mut rng) {
            let is_first_use = keys.insert(traffic.key(request));
            let must_be = matches!(request.class, Class::Cold | Class::Absent | Class::New);
            assert!(is_first_use || !must_be, "{}", traffic.key(request));
            cold += u32::from(request.class == Class::Cold);
        }
        assert_eq!(cold, traffic.cold.count());
    }
}
