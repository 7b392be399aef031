//! How fast the disk takes large writes. Masters are told, so that they can leave a slow disk
//! before they have sent it much.

use scatterback_protocol::{Average, Time};
use std::time::Duration;

/// A smaller batch shows the disk's latency rather than its throughput.
const SAMPLE_BYTES_MIN: u64 = 512 << 10;
const MEGABYTE: f64 = 1e6;
/// Masters avoid a slow disk, which can then not show that it has recovered.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Throughput {
    /// When the running batch began, and its bytes.
    batch: Option<(Time, u64)>,
    time_per_megabyte: Average<2>,
    measured_at: Time,
}

impl Throughput {
    pub fn begin(&mut self, now: Time, bytes: u64) {
        self.batch = (bytes >= SAMPLE_BYTES_MIN).then_some((now, bytes));
    }

    pub fn end(&mut self, now: Time) {
        let Some((began, bytes)) = self.batch.take() else {
            return;
        };
        if self.is_forgotten(now) {
            self.time_per_megabyte = Average::default();
        }
        let sample = (now - began).mul_f64(MEGABYTE / bytes as f64);
        self.time_per_megabyte.add(sample);
        self.measured_at = now;
    }

    /// In bytes a second. None if there has been no large batch lately.
    pub fn rate(&self, now: Time) -> Option<u64> {
        let time = self.time_per_megabyte.get()?;
        (!self.is_forgotten(now)).then(|| (MEGABYTE / time.as_secs_f64()) as u64)
    }

    fn is_forgotten(&self, now: Time) -> bool {
        now >= self.measured_at + FORGOTTEN_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recent_large_batches_count() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut throughput = Throughput::default();
        throughput.begin(at(0), 4096);
        throughput.end(at(100));
        assert_eq!(throughput.rate(at(100)), None);
        throughput.begin(at(100), 1_000_000);
        throughput.end(at(350));
        assert_eq!(throughput.rate(at(350)), Some(4_000_000));
        assert_eq!(throughput.rate(at(7000)), None);
    }
}
