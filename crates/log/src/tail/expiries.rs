//! The earliest time of expiry among the values that waiting requests have seen.

use scatterback_protocol::Seq;
use std::collections::VecDeque;

/// Each pair is the record that a request waits for, and the time at which a value that it saw
/// expires. Both rise from front to back, since only the earliest time matters.
#[derive(Default)]
pub(super) struct ExpiriesSeen(VecDeque<(Seq, u64)>);

impl ExpiriesSeen {
    pub fn add(&mut self, seq: Seq, at_ms: u64) {
        while self.0.pop_back_if(|(_, other)| *other >= at_ms).is_some() {}
        if self.0.back().is_none_or(|&(other, _)| other < seq) {
            self.0.push_back((seq, at_ms));
        }
    }

    pub fn forget_through(&mut self, saved: Seq) {
        while self.0.pop_front_if(|(seq, _)| *seq <= saved).is_some() {}
    }

    pub fn earliest_ms(&self) -> Option<u64> {
        self.0.front().map(|&(_, at_ms)| at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_earliest_time_is_that_of_a_request_that_still_waits() {
        let mut seen = ExpiriesSeen::default();
        for (seq, at_ms) in [(1, 50), (2, 30), (2, 90), (3, 70)] {
            seen.add(Seq(seq), at_ms);
        }
        for (saved, earliest) in [(0, Some(30)), (1, Some(30)), (2, Some(70)), (3, None)] {
            seen.forget_through(Seq(saved));
            assert_eq!(seen.earliest_ms(), earliest);
        }
    }
}
