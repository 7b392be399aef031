//! Proof that the last member with a log has every commit that was acted on.
//!
//! It cannot know that itself: the other two may have committed without it just before they lost
//! their disks. But only coordinators use the store, so if none of them has seen a higher counter
//! than that member holds, nothing that matters is missing. A coordinator testifies to a member
//! while that one waits. Any later commit needs both of the others, so the testimony stays good for
//! as long as it waits.

use scatterback_protocol::Addr;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

const PATH: &str = "/scatterback/seen/";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Testimony {
    pub coordinator: Addr,
    /// The highest that it has been told of. It has read the store, so this covers its earlier
    /// processes.
    pub counter: u64,
}

/// What each coordinator has testified. Clones share it.
#[derive(Clone)]
pub struct Testimonies(Arc<Mutex<BTreeMap<Addr, Option<u64>>>>);

impl Testimony {
    pub fn to_path(self) -> String {
        format!("{PATH}{}/{}", self.coordinator, self.counter)
    }

    pub fn from_path(path: &str) -> Option<Testimony> {
        let (coordinator, counter) = path.strip_prefix(PATH)?.split_once('/')?;
        Some(Testimony {
            coordinator: coordinator.parse().ok()?,
            counter: counter.parse().ok()?,
        })
    }
}

impl Testimonies {
    pub fn new(coordinators: &[Addr]) -> Testimonies {
        Testimonies(Arc::new(Mutex::new(
            coordinators.iter().map(|&addr| (addr, None)).collect(),
        )))
    }

    pub fn hear(&self, testimony: Testimony) {
        if let Some(counter) = self.0.lock().unwrap().get_mut(&testimony.coordinator) {
            *counter = Some(testimony.counter).max(*counter);
        }
    }

    /// None until all have testified, and if none is known.
    pub fn highest_counter(&self) -> Option<u64> {
        let counters: Option<Vec<_>> = self.0.lock().unwrap().values().copied().collect();
        counters?.into_iter().max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_coordinator_must_testify_and_no_other_counts() {
        let [a, b, stranger] =
            ["10.0.0.1:1", "[::1]:2", "10.0.0.3:3"].map(|addr| addr.parse().unwrap());
        let testimonies = Testimonies::new(&[a, b]);
        for (coordinator, counter, highest) in [
            (a, 7, None),
            (stranger, 7, None),
            (b, 5, Some(7)),
            (b, 9, Some(9)),
            (b, 5, Some(9)),
        ] {
            testimonies.hear(
                Testimony::from_path(
                    &Testimony {
                        coordinator,
                        counter,
                    }
                    .to_path(),
                )
                .unwrap(),
            );
            assert_eq!(testimonies.highest_counter(), highest);
        }
        assert_eq!(Testimonies::new(&[]).highest_counter(), None);
    }
}
