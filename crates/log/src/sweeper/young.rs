//! Keeps tombstones for their dates, which hold off the older writes that are still on their way
//! (rule: no-late-writes).
//!
//! One that has to go raises the log's *date watermark*, which stands for the dates that no entry has.
//! That can only make a write late for nothing, so it is what a shortage of memory costs.

use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{Dates, Watermark};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{Slot, Time};
use std::time::Duration;

/// Proxies and clients give up on a write long before this.
pub const DATES_KEPT: Duration = Duration::from_secs(60);
/// However little data there is, a flood pushes out none that are younger than this, unless memory is short. That
/// covers a failover several times over. See `journal/dates-of-fields.md`.
const FRESH: Duration = Duration::from_secs(10);

/// The most memory that each shelf may take.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    pub bytes: usize,
    /// The same for those that are [`FRESH`]. It is no less.
    pub fresh_bytes: usize,
}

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
    /// The feature level allows lists of fields.
    pub has_lists: bool,
    allowed: Allowance,
    swept_at: Time,
    tombstones: Shelf,
    /// They have their own, so that writes of fields cannot push out the dates of deletions.
    sheets: Shelf,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    Deletion,
    /// The tombstone of any other hidden key has dates only if it is the trace of a write that changed nothing.
    Trace,
    Sheet,
}

#[derive(Default)]
struct Shelf {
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

impl Sort {
    pub fn of(slot: Slot, key: &[u8]) -> Sort {
        match key.starts_with(&crate::hidden_tag(slot)) {
            false => Sort::Deletion,
            true if crate::dates::is_sheet(slot, key) => Sort::Sheet,
            true => Sort::Trace,
        }
    }
}

impl Shelf {
    /// Those up to `covered` are needed no more.
    fn is_due(&self, allowed: Allowance, covered: Time, now: Time) -> bool {
        self.left.span.is_some_and(|(earliest, latest)| {
            self.left.bytes > allowed.fresh_bytes
                || self.left.bytes > allowed.bytes && earliest + FRESH <= now
                || latest <= covered
        })
    }

    /// The older half goes early, so that the newest need not.
    fn begin_sweep(&mut self, allowed: Allowance, now: Time) {
        let left = std::mem::take(&mut self.left);
        if let Some((earliest, latest)) = left.span.filter(|_| left.bytes > allowed.bytes / 2) {
            let middle = earliest + (latest - earliest) / 2;
            self.cutoff = match left.bytes > allowed.fresh_bytes / 2 {
                true => middle,
                false => middle.min(earlier(now, FRESH)),
            };
        }
        self.kept = Kept::default();
    }

    fn takes(&mut self, (date, bytes): (Time, usize), allowed: Allowance, now: Time) -> bool {
        let is_fresh = now < date + FRESH;
        let bytes_max = if is_fresh {
            allowed.fresh_bytes
        } else {
            allowed.bytes
        };
        if date <= self.cutoff || self.kept.bytes + bytes > bytes_max {
            return false;
        }
        let (earliest, latest) = self.kept.span.unwrap_or((date, date));
        self.kept.span = Some((earliest.min(date), latest.max(date)));
        self.kept.bytes += bytes;
        true
    }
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
    pub fn are_due(&mut self, allowed: Allowance) -> bool {
        self.allowed = allowed;
        let old = earlier(self.now, DATES_KEPT);
        let covered = old.max(self.watermark.absent.replaced.time());
        self.tombstones.is_due(allowed, covered, self.now)
            || self.sheets.is_due(allowed, old, self.now)
    }

    /// Whether so many were left for being fresh that another sweep would not pay yet. All tombstones take these bytes.
    pub fn may_rest(&self, tombstone_bytes: usize) -> bool {
        self.tombstones.left.bytes.max(self.sheets.left.bytes) > self.allowed.bytes
            && tombstone_bytes <= self.allowed.fresh_bytes / 2
            && (self.swept_at..self.swept_at + FRESH / 4).contains(&self.now)
    }

    pub fn begin_sweep(&mut self) {
        self.tombstones.begin_sweep(self.allowed, self.now);
        self.sheets.begin_sweep(self.allowed, self.now);
        self.swept_at = self.now;
    }

    pub fn end_sweep(&mut self) {
        (self.tombstones.left, self.sheets.left) = (self.tombstones.kept, self.sheets.kept);
    }

    /// Whether a tombstone that hides nothing is to stay. If not, the watermark now covers it, or the link to a sheet.
    pub fn keeps(&mut self, dates: Dates, sort: Sort, bytes: usize) -> bool {
        let date = dates.changed.time();
        // A date from a clock that was wrong would stay in the watermark.
        if dates == Dates::NONE || date > self.now + DATES_KEPT {
            return false;
        }
        let is_young = self.now < date + DATES_KEPT;
        if sort == Sort::Sheet {
            return is_young && self.sheets.takes((date, bytes), self.allowed, self.now);
        }
        let is_kept = is_young
            && self.watermark.absent.and(dates) != self.watermark.absent
            && self.tombstones.takes((date, bytes), self.allowed, self.now);
        if !is_kept {
            self.raise(
                match sort == Sort::Trace && !Mutant::TracesAreForgotten.is_on() {
                    true => Watermark::of_trace(dates),
                    false => Watermark::of_absent(dates),
                },
            );
        }
        is_kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    fn at_most(bytes: usize) -> Allowance {
        let fresh_bytes = bytes;
        Allowance { bytes, fresh_bytes }
    }

    /// Those that one sweep leaves of tombstones with these dates, each of one byte.
    fn sweep(young: &mut Young, seconds: &[u64]) -> Vec<u64> {
        young.begin_sweep();
        let left = seconds.iter().copied();
        let left = Vec::from_iter(left.filter(|&it| {
            young.keeps(
                Dates::of(crate::Date::new(at(it), 0), true),
                Sort::Deletion,
                1,
            )
        }));
        young.end_sweep();
        left
    }

    #[test]
    fn tombstones_stay_for_a_minute_and_then_raise_the_watermark() {
        let mut young = Young {
            now: at(65),
            ..Young::default()
        };
        assert!(!young.are_due(at_most(100)));
        assert_eq!(sweep(&mut young, &[5, 6, 7]), [6, 7]);
        assert_eq!(young.watermark.absent.replaced.time(), at(5));
        assert!(!young.are_due(at_most(100)));
        young.now = at(67);
        assert!(young.are_due(at_most(100)) && sweep(&mut young, &[6, 7]).is_empty());
        assert_eq!(young.watermark.absent.replaced.time(), at(7));
    }

    #[test]
    fn a_shortage_takes_the_older_half_and_never_leaves_more_than_is_allowed() {
        let (mut young, all) = (Young::default(), Vec::from_iter(1..=8));
        young.now = at(10);
        young.are_due(at_most(10));
        assert_eq!(sweep(&mut young, &all), all);
        assert_eq!(sweep(&mut young, &all), [5, 6, 7, 8]);
        assert_eq!(young.watermark.absent.replaced.time(), at(4));
        assert!(young.are_due(at_most(1)));
        assert_eq!(sweep(&mut young, &[5, 6, 7, 8]), [7]);
        assert_eq!(young.watermark.absent.replaced.time(), at(8));
    }

    #[test]
    fn the_last_ten_seconds_stay_while_memory_is_free_and_are_not_swept_again_and_again() {
        let (mut young, all) = (Young::default(), Vec::from_iter(1..=20));
        let allowed = Allowance {
            bytes: 4,
            fresh_bytes: 100,
        };
        young.now = at(20);
        young.are_due(allowed);
        let left = sweep(&mut young, &all);
        assert_eq!(sweep(&mut young, &left), all[10..]);
        assert_eq!(young.watermark.absent.replaced.time(), at(10));
        assert!(!young.are_due(allowed) && young.may_rest(50) && !young.may_rest(51));
        young.now = at(30);
        assert!(young.are_due(allowed) && !young.may_rest(10));
        assert!(sweep(&mut young, &all[10..]).len() <= 4);
    }
}
