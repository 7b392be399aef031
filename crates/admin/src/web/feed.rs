//! What one coordinator knows for its page. However many browsers are open, it asks the active
//! coordinator at most twice a second.

use crate::status::Summary;
use scatterback_protocol::admin::{Status, StoreStatus};
use scatterback_protocol::latency::Histogram;
use serde::Serialize;
use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

/// The charts are kept filled at this pace while nobody is looking.
pub const UNWATCHED_PERIOD: Duration = Duration::from_secs(5);
const FRESH: Duration = Duration::from_millis(500);
const SAMPLE_GAP_MS: u64 = 900;
pub const CHART_MS: u64 = 5 * 60_000;

pub struct Feed {
    pub name: String,
    /// The last that was had, and when. It stays during an outage.
    pub status: Option<(Status, u64)>,
    pub outage: Option<Outage>,
    pub samples: VecDeque<Sample>,
    ask: Box<dyn FnMut() -> Result<Status, Outage> + Send>,
    asked: Option<Instant>,
}

/// No coordinator is active, or none that this one can reach.
pub struct Outage {
    pub why: String,
    /// The likely cause.
    pub store: Box<StoreStatus>,
}

#[derive(Serialize)]
pub struct Sample {
    wall_ms: u64,
    requests_per_second: u64,
    /// The median and the 99th percentile, if there were any such requests.
    reads_us: [Option<u64>; 2],
    writes_us: [Option<u64>; 2],
}

impl Feed {
    pub fn new(name: String, ask: Box<dyn FnMut() -> Result<Status, Outage> + Send>) -> Feed {
        Feed {
            name,
            status: None,
            outage: None,
            samples: VecDeque::new(),
            ask,
            asked: None,
        }
    }

    pub fn refresh(&mut self) {
        if self.asked.is_some_and(|asked| asked.elapsed() < FRESH) {
            return;
        }
        match (self.ask)() {
            Ok(status) => {
                self.sample(&status, wall_ms());
                (self.status, self.outage) = (Some((status, wall_ms())), None);
            }
            Err(outage) => self.outage = Some(outage),
        }
        self.asked = Some(Instant::now());
    }

    fn sample(&mut self, status: &Status, wall_ms: u64) {
        let age = |sample: &Sample| sample.wall_ms.abs_diff(wall_ms);
        self.samples.retain(|sample| age(sample) < CHART_MS);
        let is_due = self
            .samples
            .back()
            .is_none_or(|last| age(last) >= SAMPLE_GAP_MS);
        // A coordinator that has just taken over has no figures yet, which is not zero traffic.
        if is_due && !is_catching_up(status) {
            let summary = Summary::of(status);
            let quantiles = |it: Histogram| [0.5, 0.99].map(|quantile| it.quantile_us(quantile));
            self.samples.push_back(Sample {
                wall_ms,
                requests_per_second: summary.requests_per_second,
                reads_us: quantiles(summary.reads),
                writes_us: quantiles(summary.writes),
            });
        }
    }
}

/// Whether the active coordinator has yet to hear from most of the nodes that are up.
pub fn is_catching_up(status: &Status) -> bool {
    let up = || status.nodes.iter().filter(|node| node.member.up);
    up().filter(|node| node.health.is_none()).count() * 2 > up().count()
}

pub fn wall_ms() -> u64 {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since.as_millis() as u64
}
