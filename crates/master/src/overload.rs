//! Notices that this master's writes are slow to be saved.
//!
//! A move stops its slots, for reads too, until the old owner has saved their last writes. So an
//! overloaded master takes no part in moves that can be put off. See
//! `journal/moves-under-overload.md`.

use scatterback_protocol::{Seq, Time, Timing};

/// Times one unsaved write after another.
#[derive(Default)]
pub struct Overload {
    /// The write that is being timed, and when it was appended.
    sample: Option<(Seq, Time)>,
    until: Time,
}

impl Overload {
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    /// Called at the end of each turn, with the number of the log's newest entry.
    pub fn follow(&mut self, last: Seq, is_saved: impl Fn(Seq) -> bool, now: Time, timing: Timing) {
        if let Some((_, appended)) = self.sample
            && now >= appended + timing.slow_write()
        {
            self.until = now + timing.overload();
        }
        if self.sample.is_none_or(|(seq, _)| is_saved(seq)) {
            self.sample = (!is_saved(last)).then_some((last, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_a_slow_write_and_not_merely_a_steady_stream() {
        let timing = Timing::default();
        let step = timing.slow_write() / 10;
        for (steps_to_save, expected) in [(0, false), (9, false), (11, true)] {
            let (mut overload, mut now) = (Overload::default(), Time(0));
            for last in 1..100 {
                now = now + step;
                overload.follow(Seq(last), |seq| seq.0 + steps_to_save <= last, now, timing);
            }
            assert_eq!(overload.is_on(now), expected, "{steps_to_save}");
            assert!(!overload.is_on(now + timing.overload()));
        }
    }
}
