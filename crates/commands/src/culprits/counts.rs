//! How often the most frequent of any number of things were lately sampled, in bounded memory.

use foldhash::quality::FixedState;
use scatterback_protocol::culprits::{Culprit, Name, RANKS};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

/// When there are so many, the rarer half is forgotten.
const COUNTS_MAX: usize = 1024;
/// The seconds after which a request counts for half in a rate, and in a total.
const RATE_HALF_LIFE: f64 = 1.0;
const TOTAL_HALF_LIFE: f64 = 60.0;
/// With fewer samples, a thing may have been met by chance, and its rate would mean nothing.
const SAMPLES_RANKED_MIN: f64 = 4.0;

/// By the hash of each thing.
#[derive(Default)]
pub struct Counts(BTreeMap<u64, Box<Count>>);

struct Count {
    name: Name,
    in_window: f64,
    /// These two are of the earlier windows.
    rate: f64,
    total: f64,
    samples: f64,
}

impl Counts {
    pub fn add<N: AsRef<[u8]>>(&mut self, thing: impl Hash, weight: u64, name: impl FnOnce() -> N) {
        if self.0.len() >= COUNTS_MAX {
            let mut claims = Vec::from_iter(self.0.values().map(|it| it.claim()));
            let median = *claims
                .select_nth_unstable_by(COUNTS_MAX / 2, f64::total_cmp)
                .1;
            self.0.retain(|_, it| it.claim() > median);
        }
        let count = self.0.entry(hash(thing)).or_insert_with(|| {
            Box::new(Count {
                name: Name::new(name().as_ref()),
                in_window: 0.0,
                rate: 0.0,
                total: 0.0,
                samples: 0.0,
            })
        });
        count.in_window += weight as f64;
        count.samples += 1.0;
    }

    pub fn total(&self, thing: impl Hash) -> u64 {
        (self.0.get(&hash(thing))).map_or(0, |it| (it.total + it.in_window).round() as u64)
    }

    /// Returns the things with the highest rates.
    pub fn end_window(&mut self, seconds: f64) -> Vec<Culprit> {
        let [of_rate, of_total] =
            [RATE_HALF_LIFE, TOTAL_HALF_LIFE].map(|it| (-seconds / it).exp2());
        self.0.retain(|_, it| {
            let more = std::mem::take(&mut it.in_window);
            it.rate = it.rate * of_rate + more / seconds * (1.0 - of_rate);
            it.total = it.total * of_total + more;
            it.samples *= of_total;
            it.total >= 0.5
        });
        let is_ranked = |it: &&Count| it.samples >= SAMPLES_RANKED_MIN && it.rate >= 1.0;
        let mut ranked = Vec::from_iter(self.0.values().map(|it| &**it).filter(is_ranked));
        ranked.sort_unstable_by(|one, other| other.rate.total_cmp(&one.rate));
        let culprit = |it: &Count| Culprit::new(it.name.clone(), it.rate.round() as u64);
        ranked.into_iter().take(RANKS).map(culprit).collect()
    }
}

impl Count {
    /// About its requests in one second, so that a newcomer can outrank those with a long past.
    fn claim(&self) -> f64 {
        self.in_window + self.total / TOTAL_HALF_LIFE
    }
}

fn hash(thing: impl Hash) -> u64 {
    FixedState::default().hash_one(thing)
}
