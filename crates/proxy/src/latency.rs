//! How long commands take, from when they were read until they have their replies.
//!
//! Reading a clock would be a large part of a pipelined `GET`. So commands that share a name and an arrival are only
//! counted, and the clock is read once for all that were answered since replies were last written.

use crate::lock;
use crate::threads::Common;
use scatterback_protocol::latency::Histogram;
use scatterback_spec::Command as Entry;
use std::cell::RefCell;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

/// A command, and when it arrived.
pub type Begun = (&'static Entry, Instant);

/// One thread's times by [`Entry::number`], each with their sum.
#[derive(Default)]
#[repr(align(128))]
pub struct Latencies(Mutex<Vec<(Histogram, Duration)>>);

/// One thread's commands that are not timed yet.
pub struct Answered {
    runs: RefCell<Vec<(usize, Instant, u32)>>,
    common: Arc<Common>,
    thread: usize,
}

impl Answered {
    pub fn new(common: Arc<Common>, thread: usize) -> Answered {
        let runs = RefCell::default();
        Answered {
            runs,
            common,
            thread,
        }
    }

    #[inline]
    pub fn note(&self, (entry, arrived): Begun) {
        let mut runs = self.runs.borrow_mut();
        match runs.last_mut() {
            Some((number, at, count)) if (*number, *at) == (entry.number, arrived) => *count += 1,
            _ => runs.push((entry.number, arrived, 1)),
        }
    }

    /// They have all been answered just now.
    pub fn record(&self) {
        let mut runs = self.runs.borrow_mut();
        if runs.is_empty() {
            return;
        }
        let (now, mut all) = (Instant::now(), lock(&self.common.latencies[self.thread].0));
        for (number, arrived, count) in runs.drain(..) {
            if all.len() <= number {
                all.resize(number + 1, Default::default());
            }
            let ((histogram, total), took) = (&mut all[number], now - arrived);
            histogram.record(took, count.into());
            *total += took * count;
        }
    }
}

/// For each command that has been used: its name, and its times at all threads.
pub fn sum(threads: &[Latencies]) -> Vec<(String, Histogram, Duration)> {
    let threads = Vec::from_iter(threads.iter().map(|it| lock(&it.0).clone()));
    let of = |entry: &Entry| {
        let parts = threads
            .iter()
            .filter_map(|it| it.get(entry.number).copied());
        let (histogram, total) = parts.reduce(|a, b| (a.0.plus(b.0), a.1 + b.1))?;
        (histogram.count() > 0).then(|| (entry.name().as_str().to_owned(), histogram, total))
    };
    Entry::all().filter_map(of).collect()
}
