//! How often the most frequent of any number of keys were lately sampled, in bounded memory.

use super::Countdown;
use foldhash::quality::FixedState;
use scatterback_protocol::culprits::{Culprit, RANKS};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

/// When there are so many, the rarer half is forgotten.
const COUNTS_MAX: usize = 1024;
/// The seconds after which a request counts for half in a rate, and in a total.
const RATE_HALF_LIFE: f64 = 1.0;
const TOTAL_HALF_LIFE: f64 = 60.0;
/// With fewer samples, a key may have been met by chance, and its rate would mean nothing.
const SAMPLES_RANKED_MIN: f64 = 4.0;

#[derive(Default)]
pub struct HotKeys {
    /// The serving thread's.
    pub countdown: Countdown,
    /// By the hash of each key.
    counts: BTreeMap<u64, Box<Count>>,
    requests_per_second: u64,
}

#[derive(Default)]
struct Count {
    /// Most keys are met only once, and need no name.
    named: Option<Culprit>,
    in_window: f64,
    /// These two are of the earlier windows.
    rate: f64,
    total: f64,
    samples: f64,
}

impl HotKeys {
    pub fn add(&mut self, key: &[u8], weight: u64) {
        if self.counts.len() >= COUNTS_MAX {
            let mut claims = Vec::from_iter(self.counts.values().map(|it| it.claim()));
            let median = *claims
                .select_nth_unstable_by(COUNTS_MAX / 2, f64::total_cmp)
                .1;
            self.counts.retain(|_, it| it.claim() > median);
        }
        let count = self.counts.entry(hash(key)).or_default();
        count.in_window += weight as f64;
        count.samples += 1.0;
        if count.samples >= SAMPLES_RANKED_MIN {
            count.named.get_or_insert_with(|| Culprit::new(key, 0));
        }
    }

    pub(super) fn total(&self, key: &[u8]) -> u64 {
        let estimate = |it: &Count| match it.named {
            Some(_) => it.total + it.in_window,
            // It may have been met by chance, so only its samples are certain.
            None => it.samples,
        };
        (self.counts.get(&hash(key))).map_or(0, |it| estimate(it).round() as u64)
    }

    /// Those of any kind, in the last whole window.
    pub fn requests_per_second(&self) -> u64 {
        self.requests_per_second
    }

    /// Returns the keys with the highest rates.
    pub(super) fn end_window(&mut self, length: Duration, requests: u64) -> Vec<Culprit> {
        let seconds = length.as_secs_f64();
        self.requests_per_second = (requests as f64 / seconds).round() as u64;
        let [of_rate, of_total] =
            [RATE_HALF_LIFE, TOTAL_HALF_LIFE].map(|it| (-seconds / it).exp2());
        self.counts.retain(|_, it| {
            let more = std::mem::take(&mut it.in_window);
            it.rate = it.rate * of_rate + more / seconds * (1.0 - of_rate);
            it.total = it.total * of_total + more;
            it.samples *= of_total;
            it.total >= 0.5
        });
        let named = self
            .counts
            .values()
            .filter_map(|it| Some((it.rate, it.named.as_ref()?)));
        let mut ranked = Vec::from_iter(named.filter(|it| it.0 >= 1.0));
        ranked.sort_by(|one, other| other.0.total_cmp(&one.0));
        let with_rate = |(rate, it): (f64, &Culprit)| Culprit {
            amount: rate.round() as u64,
            ..it.clone()
        };
        ranked.into_iter().take(RANKS).map(with_rate).collect()
    }
}

impl Count {
    /// About its requests in one second, so that a newcomer can outrank those with a long past.
    fn claim(&self) -> f64 {
        self.in_window + self.total / TOTAL_HALF_LIFE
    }
}

fn hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_one_request_in_twenty_stands_out_among_a_million_others() {
        let (mut hot, mut samples) = (HotKeys::default(), 0);
        for request in 0..1_000_000_u32 {
            if let Some(weight) = hot.countdown.tick() {
                let cold = request.to_le_bytes();
                hot.add(
                    if request % 20 == 0 { b"hot" } else { &cold },
                    weight.into(),
                );
                samples += 1;
            }
        }
        assert!(samples < 2100, "{samples}");
        let estimate = hot.total(b"hot");
        assert!((35_000..65_000).contains(&estimate), "{estimate}");
        let ranks = hot.end_window(Duration::from_secs(1), 1_000_000);
        assert_eq!(ranks[0].key.to_string(), "hot");
        assert_eq!(ranks.len(), 1, "a key that was met by chance is not hot");
    }
}
