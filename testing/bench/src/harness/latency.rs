//! Distributions of waits.

use hdrhistogram::Histogram;
use std::fmt;
use std::time::Duration;

/// Holds nanoseconds, to three digits.
pub struct Latencies(Histogram<u64>);

#[derive(Clone, Copy, serde::Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub max_us: f64,
}

impl Latencies {
    pub fn record(&mut self, wait: Duration) {
        self.0.saturating_record(wait.as_nanos() as u64);
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("all have the same bounds");
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| (self.0.value_at_quantile(quantile) as f64 / 100.0).round() / 10.0;
        Percentiles {
            count: self.0.len(),
            p50_us: at(0.5),
            p99_us: at(0.99),
            p999_us: at(0.999),
            max_us: at(1.0),
        }
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new_with_max(1 << 40, 3).expect("the bounds are valid"))
    }
}

impl Percentiles {
    /// Stands above rows that are printed with `Display`.
    pub const HEADING: &str = "       p50       p99     p99.9       max";
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        [self.p50_us, self.p99_us, self.p999_us, self.max_us]
            .iter()
            .try_for_each(|us| write!(f, " {us:>9.1}"))
    }
}
