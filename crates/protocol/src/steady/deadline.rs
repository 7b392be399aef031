//! Deadlines as they are stored (rule: dates-stay-dates).
//!
//! ```text
//! 0            FAR                     DATED         DATED + FAR
//! | steady times | dates after year 10889 | nearer dates | dates after year 10889 ...
//! ```
//!
//! A lifetime ends at a steady time, and a date when the calendar reaches it. No one order fits both, so each index of
//! deadlines keeps two *lanes*: those below `DATED`, and the others. Within a lane, a lower number passes first.

use super::Calendar;
use crate::FeatureLevel;
use crate::clocks::TOLERANCE_MS;

/// Nothing that is so far off ever passes, so it needs no conversion.
const FAR: u64 = 1 << 48;
/// The nearer dates are stored with this added, from [`FeatureLevel::SHORT_PATHS`] on. It is no round number, because a
/// client may have stored one of those for "never".
pub const DATED: u64 = 0x5DA7 << 48;

/// Which of two indexes has this deadline.
pub fn lane_of(deadline: u64) -> usize {
    usize::from(deadline >= DATED)
}

/// Whether only a build that knows of lanes can have stored this deadline.
pub fn is_dated(deadline: u64) -> bool {
    deadline.wrapping_sub(DATED) < FAR
}

/// The lowest of some deadlines in each lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Earliest([u64; 2]);

impl Earliest {
    pub const NONE: Earliest = Earliest([u64::MAX; 2]);

    #[inline]
    pub fn add(&mut self, deadline: Option<u64>) {
        if let Some(it) = deadline {
            self.0[lane_of(it)] = self.0[lane_of(it)].min(it);
        }
    }

    /// The steady time at which the first passes.
    pub fn end_ms(self, calendar: &Calendar) -> u64 {
        calendar.end_ms(self.0[0]).min(calendar.end_ms(self.0[1]))
    }
}

impl Calendar {
    /// The steady time at which a deadline passes, unless the date steps before.
    #[inline]
    pub fn end_ms(&self, deadline: u64) -> u64 {
        match deadline.wrapping_sub(DATED) {
            FAR.. => deadline,
            date_ms if date_ms <= self.spent_ms() => 0,
            date_ms => self.steady_ms(date_ms),
        }
    }

    /// The highest deadline of each lane that has passed at this steady time.
    pub fn passed_at(&self, now_ms: u64) -> [u64; 2] {
        let date_ms = self.date_ms(now_ms).max(self.spent_ms());
        [now_ms, DATED + date_ms.min(FAR - 1)]
    }

    /// The date of a deadline. That of a lifetime moves when the date steps.
    pub fn date_of(&self, deadline: u64) -> u64 {
        match deadline {
            ..FAR => self.date_ms(deadline),
            _ if is_dated(deadline) => deadline - DATED,
            _ => deadline.min(i64::MAX as u64),
        }
    }

    /// The deadline of a lifetime that ends at this date if the date does not step.
    pub fn lifetime_until(&self, date_ms: u64) -> u64 {
        match date_ms {
            ..FAR => self.steady_ms(date_ms),
            // That takes 8,900 years off 213 million.
            _ if is_dated(date_ms) => DATED - 1,
            _ => date_ms,
        }
    }

    /// The deadline for a date that a client names at this steady time.
    pub fn deadline_at(&self, date_ms: u64, now_ms: u64, level: FeatureLevel) -> u64 {
        let (today_ms, by_clocks) = (self.date_ms(now_ms), self.by_clocks());
        // While the date is held, one that has passed and is nearer to the clocks' comes from a clock that has stepped too.
        let halfway_ms = today_ms.midpoint(by_clocks.date_ms(now_ms));
        if date_ms.saturating_add(TOLERANCE_MS / 2) < today_ms && date_ms < halfway_ms {
            return by_clocks.lifetime_until(date_ms);
        }
        match level >= FeatureLevel::SHORT_PATHS && self.spent_ms() < date_ms && date_ms < FAR {
            true => DATED + date_ms,
            false => self.lifetime_until(date_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calendar(lead_ms: i64) -> Calendar {
        let mut calendar = Calendar::default();
        calendar.lead_ms = lead_ms;
        calendar
    }

    #[test]
    fn a_step_moves_the_end_of_a_date_and_the_date_of_a_lifetime() {
        let (before, after) = (calendar(-500), calendar(1000));
        let date = before.deadline_at(9000, 2000, FeatureLevel::SHORT_PATHS);
        let lifetime = before.lifetime_until(9000);
        assert_eq!([date, lifetime].map(|it| before.end_ms(it)), [9500; 2]);
        assert_eq!([date, lifetime].map(|it| after.end_ms(it)), [8000, 9500]);
        assert_eq!([date, lifetime].map(|it| after.date_of(it)), [9000, 10_500]);
        assert_eq!(after.passed_at(8000), [8000, date]);
        assert_eq!(
            before.deadline_at(9000, 2000, FeatureLevel::RELEASE_0_6),
            lifetime
        );
    }

    #[test]
    fn a_far_date_never_passes_and_fits_63_bits_under_any_calendar() {
        for date_ms in [FAR, 1 << 62, DATED - 1, DATED + FAR, i64::MAX as u64] {
            let deadline = calendar(-500).deadline_at(date_ms, 2000, FeatureLevel::SHORT_PATHS);
            assert_eq!(
                (deadline, calendar(9).date_of(deadline)),
                (date_ms, date_ms)
            );
            assert!(calendar(9).end_ms(deadline) >= FAR);
        }
        assert!(calendar(0).end_ms(calendar(0).lifetime_until(DATED + 1)) >= FAR);
    }
}
