//! A request that is held has had no effect, and runs again from its start. Two kinds might then never get through:
//!
//! - A script that names keys after the time would lack other keys in each run. So it comes to keep one time, as a
//!   job does.
//! - A request for several keys that trades keep taking might never find them all free. So it becomes a job, which
//!   gets them one by one.

use super::task::Task;
use crate::outcome::{Cause, Stop, refused};
use crate::request::Request;
use scatterback_protocol::ALONE;

/// Most scripts that use the time have their keys after fewer runs, and so see the time of their last.
const RUNS_WITH_NEW_TIME: u8 = 3;
const MANY_RUNS: u8 = 8;

/// What has become of the front request's runs so far.
#[derive(Default)]
pub struct Reruns {
    /// Those in which a script has used the time, and lacked a key.
    lacking: u8,
    /// Those that have met a trade, although one had just let go of keys in the slot.
    locked_out: u8,
    wall_ms: Option<u64>,
}

impl Reruns {
    /// Whether its client would only begin at the beginning, if it sent the request again.
    pub fn has_come_far(&self) -> bool {
        self.lacking >= MANY_RUNS
    }

    pub(crate) fn note_locked_out(&mut self) {
        self.locked_out = self.locked_out.saturating_add(1);
    }

    #[inline]
    pub(super) fn is_starved(&self, task: Task) -> bool {
        self.locked_out >= MANY_RUNS && task.may_have_several_keys()
    }

    /// The time of all further runs.
    #[inline]
    pub(super) fn wall_ms(&self) -> Option<u64> {
        self.wall_ms
    }
}

/// Counts a run that has ended so, and returns what is to become of the request.
#[cold]
pub(super) fn note(request: &mut Request, task: Task, stop: Stop) -> Stop {
    let has_lacked = match stop {
        Stop::Held(_, Cause::Trading) => true,
        Stop::Held(_, Cause::NotReady) | Stop::Unfinished => request.tally.fetch.is_some(),
        _ => false,
    };
    if !has_lacked || !request.tally.has_used_time || !task.has_script() {
        return stop;
    }
    let (session, wall_ms) = (&mut *request.session, request.clock.wall_ms);
    session.reruns.lacking = session.reruns.lacking.saturating_add(1);
    // The run would have been refused if the time were in doubt. A pause must show too (rule: clocks-are-outvoted).
    if session.reruns.lacking >= RUNS_WITH_NEW_TIME
        && session.reruns.wall_ms.is_none()
        && session.freshness.confirm_beforehand(request.host)
    {
        session.reruns.wall_ms = Some(wall_ms);
    }
    match session.is_shared && session.reruns.has_come_far() {
        true => refused(ALONE),
        false => stop,
    }
}
