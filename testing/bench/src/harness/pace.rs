//! Open-loop traffic: requests begin when they are due, whether or not earlier ones have been
//! answered.

use anyhow::Result;
use fastrand::Rng;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use std::time::{Duration, Instant};

/// Beyond this many unanswered requests new ones begin late. Their waits still count from when they
/// were due.
const UNDER_WAY_MAX: usize = 100_000;

/// Requests begun in one turn, so that a generator which has fallen behind still reads its answers.
const BURST_MAX: usize = 256;

pub struct Pace {
    pub per_second: f64,
    pub waiting: Waiting,
    pub rng: Rng,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Waiting {
    /// Requests begin up to 2 ms late.
    Sleep,
    /// Takes a whole core, and is on time to a few microseconds.
    Spin,
}

impl Pace {
    /// Begins requests at random (Poisson) times while `go_on` holds, and then waits for those
    /// under way. `begin` is told when each was due, and `end` gets each result.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        mut self,
        go_on: impl Fn(Instant) -> bool,
        mut begin: impl FnMut(Instant, &mut Rng) -> F,
        mut end: impl FnMut(T),
    ) -> Result<()> {
        let mut under_way = FuturesUnordered::new();
        let mut due = Instant::now();
        loop {
            let now = Instant::now();
            if !go_on(now) {
                break;
            }
            let full = under_way.len() + BURST_MAX;
            while due <= now && under_way.len() < full.min(UNDER_WAY_MAX) {
                under_way.push(begin(due, &mut self.rng));
                due += Duration::from_secs_f64(-(1.0 - self.rng.f64()).ln() / self.per_second);
            }
            while let Some(Some(result)) = under_way.next().now_or_never() {
                end(result?);
            }
            if self.waiting == Waiting::Spin || due <= now {
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                Some(result) = under_way.next() => end(result?),
                () = tokio::time::sleep_until(due.into()) => {}
            }
        }
        while let Some(result) = under_way.next().await {
            end(result?);
        }
        Ok(())
    }
}
