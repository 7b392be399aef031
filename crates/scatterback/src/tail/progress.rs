//! How far behind the sink is, for the terminal and for the metrics.

use crate::copying::{Meter, Store};
use scatterback_admin::monitor::CopyStats;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::time::sleep;

const BETWEEN_REPORTS: Duration = Duration::from_millis(250);
const BETWEEN_LOOKS_AT_THE_TIME: Duration = Duration::from_secs(5);

/// Another thread reads it, so the lag that it shows grows even if this one is stuck.
#[derive(Clone)]
pub struct Progress(Arc<Mutex<Noted>>);

pub struct Noted {
    pub stats: CopyStats,
    /// The sink has saved all that was acknowledged until then. At first it is when the process began.
    fresh_at: Instant,
    /// The cluster's time, and an instant no later than that.
    clock: Option<(u64, Instant)>,
}

impl Progress {
    pub fn new(slots: usize) -> Progress {
        let stats = CopyStats {
            slots,
            ..CopyStats::default()
        };
        Progress(Arc::new(Mutex::new(Noted {
            stats,
            fresh_at: Instant::now(),
            clock: None,
        })))
    }

    pub fn stats(&self) -> CopyStats {
        let noted = self.noted();
        CopyStats {
            lag: noted.fresh_at.elapsed(),
            ..noted.stats
        }
    }

    pub fn line(&self) -> String {
        let CopyStats {
            slots,
            slots_copied,
            changes,
            is_complete,
            lag,
            ..
        } = self.stats();
        let lag = match is_complete {
            true => format!("{:.1} s behind", lag.as_secs_f64()),
            false => "not complete yet".into(),
        };
        format!("{slots_copied}/{slots} slots copied, {changes} changes, {lag}")
    }

    pub(super) fn noted(&self) -> MutexGuard<'_, Noted> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// The sink has saved each slot up to this time of the cluster's. Zero means that some slot is not complete.
    pub(super) fn note_saved(&self, fresh_ms: u64) {
        let mut noted = self.noted();
        noted.stats.is_complete = fresh_ms > 0;
        if let Some((read_ms, read_at)) = noted.clock.filter(|_| fresh_ms > 0) {
            let now_ms = read_ms + read_at.elapsed().as_millis() as u64;
            let lag = Duration::from_millis(now_ms.saturating_sub(fresh_ms));
            noted.fresh_at = Instant::now().checked_sub(lag).unwrap_or(noted.fresh_at);
        }
    }

    pub(super) async fn keep_time(&self, source: &Store) -> anyhow::Result<Infallible> {
        loop {
            let asked_at = Instant::now();
            let time_ms = source.time_ms().await?;
            // An answer that has waited for a recovery says little.
            if asked_at.elapsed() < BETWEEN_REPORTS || self.noted().clock.is_none() {
                self.noted().clock = Some((time_ms, asked_at));
            }
            sleep(BETWEEN_LOOKS_AT_THE_TIME).await;
        }
    }

    pub(super) async fn keep_reporting(
        &self,
        meter: &Meter,
        slots_copied: impl Fn() -> usize,
    ) -> anyhow::Result<Infallible> {
        let mut was_complete = false;
        loop {
            sleep(BETWEEN_REPORTS).await;
            self.noted().stats.slots_copied = slots_copied();
            let is_complete = self.stats().is_complete;
            match std::mem::replace(&mut was_complete, is_complete) == is_complete {
                true => meter.show(self.line()),
                false => meter.say(self.line()),
            }
        }
    }
}
