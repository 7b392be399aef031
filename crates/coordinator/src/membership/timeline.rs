//! When a log's heads were being written, so that an operator can be told what a lost segment held.
//!
//! It is kept only in the active coordinator's memory, and nothing is decided by it.

use scatterback_protocol::SegmentId;

const SIGHTINGS_MAX: usize = 256;

/// In the order of the heads.
#[derive(Default)]
pub struct Timeline(Vec<Sighting>);

/// The first and last wall times at which a master reported one head.
struct Sighting {
    head: SegmentId,
    first_ms: u64,
    last_ms: u64,
}

impl Timeline {
    pub fn note(&mut self, head: SegmentId, wall_ms: u64) {
        match self.0.last_mut() {
            Some(last) if last.head > head => {}
            Some(last) if last.head == head => last.last_ms = wall_ms,
            _ => self.0.push(Sighting {
                head,
                first_ms: wall_ms,
                last_ms: wall_ms,
            }),
        }
        if self.0.len() > SIGHTINGS_MAX {
            // The sighting that goes is the one that leaves the smallest gap for its age, so the
            // timeline is finest for the recent past.
            let cost = |at: &usize| {
                let gap = self.0[at + 1].first_ms.abs_diff(self.0[at - 1].last_ms);
                gap.saturating_mul(1 << 16) / (wall_ms.abs_diff(self.0[*at].last_ms) + 1)
            };
            let cheapest = (1..SIGHTINGS_MAX).min_by_key(cost);
            self.0.remove(cheapest.expect("the range is not empty"));
        }
    }

    /// The last time at which the log was known not to have reached this segment.
    pub fn last_before(&self, segment: SegmentId) -> Option<u64> {
        self.0
            .iter()
            .rfind(|it| it.head < segment)
            .map(|it| it.last_ms)
    }

    /// The first time at which it was known to have passed it.
    pub fn first_after(&self, segment: SegmentId) -> Option<u64> {
        self.0
            .iter()
            .find(|it| it.head > segment)
            .map(|it| it.first_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_is_dated_to_within_a_fraction_of_its_age() {
        let mut timeline = Timeline::default();
        (0..10_000).for_each(|second| timeline.note(SegmentId(second as _), second * 1000));
        assert_eq!(timeline.0.len(), SIGHTINGS_MAX);
        for second in 1..9_999u64 {
            let segment = SegmentId(second as _);
            let after = timeline.last_before(segment).unwrap() / 1000;
            let before = timeline.first_after(segment).unwrap() / 1000;
            assert!((after + 1..before).contains(&second));
            assert!(before - after <= 2 + (10_000 - second) / 5, "{second}");
        }
    }
}
