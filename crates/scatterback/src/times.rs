//! Points in time, as people read them.

use jiff::Timestamp;
use std::time::SystemTime;

/// In UTC, with so many digits of a second: `2027-01-10T03:43:20.125Z`.
pub fn rfc3339(time: SystemTime, digits: usize) -> String {
    let time = Timestamp::try_from(time).unwrap_or(Timestamp::MAX);
    format!("{time:.digits$}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flags;
    use std::time::Duration;

    #[test]
    fn a_point_in_time_has_a_fixed_width() {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(1_800_000_000_900);
        assert_eq!(rfc3339(time, 3), "2027-01-15T08:00:00.900Z");
        assert_eq!(rfc3339(time, 0), "2027-01-15T08:00:00Z");
    }

    #[test]
    fn a_length_of_time_may_be_written_in_the_usual_ways() {
        for (texts, ms) in [
            ("0|0s|0ns| 0ms ", 0),
            ("2ms|2 msec|2millis|2000us|2000µs|2000usec|2000000nanos", 2),
            ("1.5s|1s 500ms|1s500ms|1.5 seconds|1500ms", 1500),
            (
                "90m|90min|1.5h|1h 30m|1hr 30mins|1hour 30minutes",
                5_400_000,
            ),
            ("7d|7days|1w|1week|168h|6d 24h", 604_800_000),
        ] {
            let expected = Duration::from_millis(ms);
            // The second is how `local up` hands a time on.
            for text in texts.split('|').chain([&*format!("{expected:?}")]) {
                assert_eq!(flags::time(text), Ok(expected), "{text}");
            }
        }
        for text in
            "|10|s|-1s|1s ago|10M|1month|1y|60,000ms|1,440m|1,5s|99999999999999999999s".split('|')
        {
            assert!(flags::time(text).is_err(), "{text}");
        }
    }
}
