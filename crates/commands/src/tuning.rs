//! The settings of `SLOWLOG` and `LATENCY`. Each node and each proxy has its own, until it restarts.

use crate::arguments::{excerpt, parse_integer};
use crate::outcome::{Outcome, error_from};
use std::ops::RangeInclusive;

/// `SLOWLOG GET` of more would hold up its node.
pub const SLOWLOG_LENGTH_MAX: i64 = 1024;
const PERCENTILES_MAX: usize = 16;

pub struct Tuning {
    /// Below zero, nothing is logged.
    pub slow_us: i64,
    pub slowlog_length: i64,
    /// A request that takes so long is a spike. At 0, none is.
    pub spike_ms: i64,
    /// Without it, requests are timed neither for `LATENCY` nor for `status` and the metrics.
    pub tracks_latency: bool,
    pub percentiles: Vec<f64>,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            slow_us: 10_000,
            slowlog_length: 128,
            spike_ms: 10,
            tracks_latency: true,
            percentiles: vec![50.0, 99.0, 99.9],
        }
    }
}

impl Tuning {
    /// As `CONFIG GET` gives them.
    pub fn values(&self) -> [(&'static str, String); 5] {
        let percentiles = Vec::from_iter(self.percentiles.iter().map(f64::to_string));
        [
            ("slowlog-log-slower-than", self.slow_us.to_string()),
            ("slowlog-max-len", self.slowlog_length.to_string()),
            ("latency-monitor-threshold", self.spike_ms.to_string()),
            (
                "latency-tracking",
                if self.tracks_latency { "yes" } else { "no" }.into(),
            ),
            ("latency-tracking-info-percentiles", percentiles.join(" ")),
        ]
    }

    /// A failure changes nothing.
    pub fn set(&mut self, name: &[u8], value: &[u8]) -> Outcome {
        let given = excerpt(name);
        let failure = |why: &str| {
            error_from(format!(
                "ERR CONFIG SET failed (possibly related to argument '{given}') - {why}"
            ))
        };
        let within = |range: RangeInclusive<i64>| {
            let why = format!(
                "argument must be between {} and {} inclusive",
                range.start(),
                range.end()
            );
            parse_integer(value)
                .filter(|it| range.contains(it))
                .ok_or_else(|| failure(&why))
        };
        let text = excerpt(value).to_lowercase();
        match given.to_lowercase().as_str() {
            "slowlog-log-slower-than" => self.slow_us = within(i64::MIN..=i64::MAX)?,
            "slowlog-max-len" => self.slowlog_length = within(0..=SLOWLOG_LENGTH_MAX)?,
            "latency-monitor-threshold" => self.spike_ms = within(0..=i64::MAX)?,
            "latency-tracking" if text == "yes" || text == "no" => {
                self.tracks_latency = text == "yes"
            }
            "latency-tracking" => return Err(failure("argument must be 'yes' or 'no'")),
            "latency-tracking-info-percentiles" => {
                let percentile =
                    |word: &str| word.parse().ok().filter(|it| (0.0..=100.0).contains(it));
                let all: Option<Vec<_>> = text.split_whitespace().map(percentile).collect();
                let all = all.filter(|it| it.len() <= PERCENTILES_MAX && text.len() == value.len());
                let why = format!("give up to {PERCENTILES_MAX} numbers from 0 to 100");
                self.percentiles = all.ok_or_else(|| failure(&why))?;
            }
            _ => {
                return Err(error_from(format!(
                    "ERR Unknown option or number of arguments for CONFIG SET - '{given}'"
                )));
            }
        }
        Ok(())
    }
}
