//! Keeps tombstones for their dates, which hold off the older writes that are still on their way
//! (rule: no-late-writes).
//!
//! One that has to go raises the log's *date watermark*, which stands for the dates that no entry has.
//! That can only make a write late for nothing, so it is what a shortage of memory costs.

use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{Dates, Watermark};
use scatterback_protocol::{SteadyClock, Time};
use std::time::Duration;

/// Proxies and clients give up on a write long before this.
pub const DATES_KEPT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Young {
    /// The cluster's time.
    pub now: Time,
    pub watermark: Watermark,
    /// The feature level allows all of its fields.
    pub has_whole_watermark: bool,
    /// The last watermark that was wanted on disk at once, with the revision whose digest has it, and the one before.
    pub saving: Option<(Watermark, crate::RevisionId)>,
    pub saved: Watermark,
    /// The revision whose digest has the watermark's last lag.
    pub lag_saving: Option<crate::RevisionId>,
    /// It allows the margin too.
    pub has_margin: bool,
    /// See [`crate::dates::set_error`].
    pub clock: Option<SteadyClock>,
    pub error: Duration,
    /// Earlier owners' clocks that wait for this node to learn the time, as given to [`crate::dates::inherit_clock`].
    pub unplaced: Vec<(Result<Time, Duration>, Time)>,
    /// The most memory that these tombstones may take.
    allowed_bytes: usize,
    /// Those from before this are to go, since they were too many.
    cutoff: Time,
    /// What the running sweep has kept, and what the last did.
    kept: Kept,
    left: Kept,
}

#[derive(Clone, Copy, Default)]
struct Kept {
    bytes: usize,
    /// The earliest date and the latest.
    span: Option<(Time, Time)>,
}

impl Young {
    pub fn within_level(&self, watermark: Watermark) -> Watermark {
        match self.has_whole_watermark {
            true => watermark,
            false => Watermark::of_absent(watermark.absent),
        }
    }

    pub fn raise(&mut self, to: Watermark) {
        self.watermark = self.watermark.and(self.within_level(to));
    }

    /// Whether a sweep would now drop some of those that the last has left.
    pub fn are_due(&mut self, allowed_bytes: usize) -> bool {
        self.allowed_bytes = allowed_bytes;
        self.left.span.is_some_and(|(_, latest)| {
            self.left.bytes > allowed_bytes
                || latest + DATES_KEPT <= self.now
                || latest <= self.watermark.absent.replaced.time()
        })
    }

    /// The older half goes early, so that the newest need not.
    pub fn begin_sweep(&mut self) {
        let left = std::mem::take(&mut self.left);
        if let Some((earliest, latest)) = left.span.filter(|_| left.bytes > self.allowed_bytes / 2)
        {
            self.cutoff = earliest + (latest - earliest) / 2;
        }
        self.kept = Kept::default();
    }

    pub fn end_sweep(&mut self) {
        self.left = self.kept;
    }

    /// Whether a tombstone that hides nothing is to stay. If not, the watermark now covers it. That of a hidden
    /// key has dates only if it is the trace of a write that changed nothing.
    pub fn keeps(&mut self, dates: Dates, is_hidden: bool, bytes: usize) -> bool {
        let date = dates.changed.time();
        // A date from a clock that was wrong would stay in the watermark.
        if dates == Dates::NONE || date > self.now + DATES_KEPT {
            return false;
        }
        if self.watermark.absent.and(dates) == self.watermark.absent
            || date <= self.cutoff
            || date + DATES_KEPT <= self.now
            || self.kept.bytes + bytes > self.allowed_bytes
        {
            self.raise(match is_hidden && !Mutant::TracesAreForgotten.is_on() {
                true => Watermark::of_trace(dates),
                false => Watermark::of_absent(dates),
            });
            return false;
        }
        let (earliest, latest) = self.kept.span.unwrap_or((date, date));
        self.kept.span = Some((earliest.min(date), latest.max(date)));
        self.kept.bytes += bytes;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    /// Those that one sweep leaves of tombstones with these dates, each of one byte.
    fn sweep(young: &mut Young, seconds: &[u64]) -> Vec<u64> {
        young.begin_sweep();
        let left = seconds.iter().copied();
        let left = Vec::from_iter(
            left.filter(|&it| young.keeps(Dates::of(crate::Date::new(at(it), 0), true), false, 1)),
        );
        young.end_sweep();
        left
    }

    #[test]
    fn tombstones_stay_for_a_minute_and_then_raise_the_watermark() {
        let mut young = Young {
            now: at(65),
            ..Young::default()
        };
        assert!(!young.are_due(100));
        assert_eq!(sweep(&mut young, &[5, 6, 7]), [6, 7]);
        assert_eq!(young.watermark.absent.replaced.time(), at(5));
        assert!(!young.are_due(100));
        young.now = at(67);
        assert!(young.are_due(100) && sweep(&mut young, &[6, 7]).is_empty());
        assert_eq!(young.watermark.absent.replaced.time(), at(7));
    }

    #[test]
    fn a_shortage_takes_the_older_half_and_never_leaves_more_than_is_allowed() {
        let (mut young, all) = (Young::default(), Vec::from_iter(1..=8));
        young.now = at(10);
        young.are_due(10);
        assert_eq!(sweep(&mut young, &all), all);
        assert_eq!(sweep(&mut young, &all), [5, 6, 7, 8]);
        assert_eq!(young.watermark.absent.replaced.time(), at(4));
        assert!(young.are_due(1));
        assert_eq!(sweep(&mut young, &[5, 6, 7, 8]), [7]);
        assert_eq!(young.watermark.absent.replaced.time(), at(8));
    }
}
