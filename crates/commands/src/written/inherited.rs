//! The dates that collections had when they came to this master.
//!
//! Fields have no dates, so a held write of a field gives way to any later change that the earlier owner has made to its
//! key. This master's own changes replace that date, although the ring knows their fields. So it is noted beforehand.

use scatterback_log::{DATES_KEPT, Date};
use scatterback_protocol::Time;

/// They take about 2 MB. The dates of further keys only make more writes late.
const KEYS_MAX: usize = 1 << 15;

/// By the hash of each key: when it was noted, and the date of its last change before that.
#[derive(Default)]
pub struct Inherited(foldhash::HashMap<u64, (Time, Date)>);

impl Inherited {
    /// Whether writes from before the last takeover may still come. If not, all dates are dropped.
    #[inline]
    pub fn is_of_use(&mut self, inherited_until: Time, now: Time) -> bool {
        let is_recent = inherited_until > Time(0) && now < inherited_until + DATES_KEPT;
        if !is_recent && !self.0.is_empty() {
            *self = Inherited::default();
        }
        is_recent
    }

    /// The key is about to change. No write from `known_since` on is unknown to the rings.
    pub fn note(
        &mut self,
        key: u64,
        (known_since, now): (Time, Time),
        date: impl FnOnce() -> Option<Date>,
    ) {
        let has_room = self.0.len() < KEYS_MAX;
        if self.0.get(&key).map_or(has_room, |it| it.0 < known_since) {
            self.0.extend(date().map(|date| (key, (now, date))));
        }
    }

    /// The last change of the key of which the rings may know nothing.
    pub fn get(&self, key: u64, known_since: Time) -> Option<Date> {
        Some(self.0.get(&key).filter(|it| known_since <= it.0)?.1)
    }
}
