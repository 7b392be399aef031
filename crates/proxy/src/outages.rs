//! How long `-UNAVAILABLE` is tried again. It may end within a second, as when several nodes restart together, or
//! last until an operator acts. So the wait counts from the start of the outage, and later requests fail at once.

use foldhash::HashMap;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The requests that wait for an outage ask more often than this.
const QUIET_MAX: Duration = Duration::from_secs(1);
/// Nobody waits for one that has lasted, so only a far longer quiet shows its end.
const LASTING_QUIET_MAX: Duration = Duration::from_secs(60);

/// By the text of their refusals. By slot, each of a log's thousands would be waited for in turn.
#[derive(Default)]
pub struct Outages(Mutex<HashMap<String, Outage>>);

struct Outage {
    waited_for_until: Instant,
    seen_at: Instant,
}

impl Outages {
    /// Whether a request that has just got this refusal is to be sent again.
    pub fn note(&self, refusal: &str, now: Instant, timeout: Duration) -> bool {
        let mut all = crate::lock(&self.0);
        all.retain(|_, it| match it.seen_at + QUIET_MAX < it.waited_for_until {
            true => now < it.seen_at + QUIET_MAX,
            false => now < it.seen_at + LASTING_QUIET_MAX,
        });
        let outage = all.entry(refusal.into()).or_insert(Outage {
            waited_for_until: now + timeout,
            seen_at: now,
        });
        outage.seen_at = now;
        now < outage.waited_for_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_waited_for_once_and_the_next_one_anew() {
        let (outages, start) = (Outages::default(), Instant::now());
        let waits = |text, tenths: u64| {
            outages.note(
                text,
                start + Duration::from_millis(100 * tenths),
                Duration::from_secs(30),
            )
        };
        assert!((0..10).chain(200..500).all(|it| waits("log 7", it)));
        assert!(![500, 900, 1400].into_iter().any(|it| waits("log 7", it)));
        assert!(waits("log 8", 1400) && waits("log 7", 2000));
    }
}
