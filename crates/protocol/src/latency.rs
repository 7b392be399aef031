//! A histogram of requests' times, as nodes count it and operators see it.

use minicbor::{Decode, Encode};
use serde::Serialize;
use std::time::Duration;

/// The upper bounds of the buckets, in microseconds. One more bucket takes all longer times.
///
/// Heartbeats carry only the counts, so other bounds would need new fields in `Figures`.
pub const BOUNDS_US: [u64; 16] = [
    10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000,
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
#[cbor(transparent)]
pub struct Histogram(pub [u64; BOUNDS_US.len() + 1]);

impl Histogram {
    pub fn record(&mut self, time: Duration, requests: u64) {
        let ns = time.as_nanos() as u64;
        self.0[BOUNDS_US.partition_point(|&bound| bound * 1000 < ns)] += requests;
    }

    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn plus(self, other: Histogram) -> Histogram {
        Histogram(std::array::from_fn(|at| self.0[at] + other.0[at]))
    }

    /// What has been recorded since this histogram was `earlier`.
    pub fn since(self, earlier: Histogram) -> Histogram {
        Histogram(std::array::from_fn(|at| self.0[at] - earlier.0[at]))
    }

    /// Interpolates within a bucket, as Prometheus does. A time beyond the last bound is given as
    /// that bound. None if the histogram is empty.
    pub fn quantile_us(&self, quantile: f64) -> Option<u64> {
        let (mut rank, mut low) = (quantile * self.count() as f64, 0);
        for (&count, high) in self.0.iter().zip(BOUNDS_US) {
            if count > 0 && rank <= count as f64 {
                return Some(low + ((high - low) as f64 * rank / count as f64).ceil() as u64);
            }
            (rank, low) = (rank - count as f64, high);
        }
        (self.count() > 0).then_some(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_lie_in_the_right_buckets() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile_us(0.5), None);
        histogram.record(Duration::from_micros(100), 98);
        let earlier = histogram;
        histogram.record(Duration::from_nanos(100_001), 1);
        histogram.record(Duration::from_secs(9), 1);
        let quantiles = [0.49, 0.99, 1.0].map(|it| histogram.quantile_us(it).unwrap());
        assert_eq!(quantiles, [75, 250, 1_000_000]);
        assert_eq!(histogram.since(earlier).count(), 2);
    }
}
