//! The stamps of release 0.5.0 (rule: no-late-writes).

use crate::Time;
pub use crate::stamp::old::{Stamp, Yield, abroad, after_breaches, proxy_of, sender_of};
pub use crate::stamp::{GRACE, LATE, STAMP_VERSION, reading_in};
use std::time::Duration;

/// The time so long before another, on the same clock.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_nanos() as u64))
}
