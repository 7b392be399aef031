//! The limits on processor time, which hold even if some work has been priced too low.
//!
//! A request that passes its deadline is stopped at its next charge, and becomes a job. A turn
//! that has taken long ends after the request that is running. Time for which the thread did not run
//! counts for neither.

use scatterback_cost::{Deadline, ProcessorClock};
use std::time::Duration;

/// By the prices, a turn of small requests takes about a millisecond.
const TURN_TIME: Duration = Duration::from_millis(10);

/// How much processor time one request may take.
#[derive(Clone, Copy, Debug)]
pub struct TimeLimit {
    /// The driver supplies it, since the port reads no clock of its own.
    pub clock: ProcessorClock,
    /// It should be several times what the limit on work allows, and well below the failure timeout.
    pub per_request: Duration,
}

#[derive(Default)]
pub struct Timer {
    limit: Option<TimeLimit>,
    turn_began: Duration,
    request_began: Duration,
}

impl Timer {
    pub fn new(limit: Option<TimeLimit>) -> Timer {
        Timer {
            limit,
            ..Timer::default()
        }
    }

    pub fn begin_turn(&mut self) {
        self.end_request();
        self.turn_began = self.request_began;
    }

    /// The next request's time counts from now. Returns whether the turn is over.
    #[inline]
    pub fn end_request(&mut self) -> bool {
        if let Some(limit) = self.limit {
            self.request_began = (limit.clock)();
        }
        self.request_began >= self.turn_began + TURN_TIME
    }

    /// It is the same for all runs of the request in this turn.
    #[inline]
    pub fn deadline(&self) -> Deadline {
        let at = |limit: TimeLimit| self.request_began.saturating_add(limit.per_request);
        (self.limit).map_or_else(Deadline::default, |it| Deadline::At(it.clock, at(it)))
    }
}
