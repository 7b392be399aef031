//! A request that is held has had no effect, and runs again from its start. Two kinds might then never get through:
//!
//! - A script that names keys after the time would lack other keys in each run. So it comes to keep one time, as a
//!   job does. It gives that up if it then meets a key that was written later, or it would see the time go back.
//! - A request for several keys that trades keep taking might never find them all free. So it becomes a job, which
//!   gets them one by one.

use super::task::Task;
use crate::outcome::{Cause, Stop, refused};
use crate::request::Request;
use scatterback_protocol::{ALONE, Clock, Seq, Time};

/// A script whose keys do not depend on the time gets further with each run, and so sees the time of its last.
const SETBACKS_WITH_NEW_TIME: u8 = 3;
const RUNS_WITH_NEW_TIME: u8 = 16;
const MANY_RUNS: u8 = 8;

/// What has become of the front request's runs so far.
#[derive(Default)]
pub struct Reruns {
    /// Those in which a script has used the time, and lacked a key.
    lacking: u8,
    /// The work that the last of those had done by then, and how many have got no further than the one before.
    reached: u32,
    setbacks: u8,
    /// Those that have met a trade, although one had just let go of keys in the slot.
    locked_out: u8,
    /// One has judged expiry by an earlier time than `TIME` then showed it, so the others go by that from their start.
    pub(crate) reads_time: bool,
    /// The time of all further runs, with when it was read, the log's last entry by then, and its microseconds.
    kept: Option<Box<(Clock, Seq, u16)>>,
}

impl Reruns {
    /// Whether its client would only begin at the beginning, if it sent the request again.
    pub fn has_come_far(&self) -> bool {
        self.lacking >= MANY_RUNS
    }

    /// One that works through keys up to the present gets further with each run, but so does its end.
    fn may_chase_the_time(&self) -> bool {
        self.setbacks >= SETBACKS_WITH_NEW_TIME || self.lacking >= RUNS_WITH_NEW_TIME
    }

    /// When the time that it keeps was read.
    pub(crate) fn kept_since(&self) -> Option<Time> {
        self.kept.as_ref().map(|it| it.0.now)
    }

    #[inline]
    pub(crate) fn kept_micros(&self) -> Option<u16> {
        self.kept.as_ref().map(|it| it.2)
    }

    /// The log's last entry by then.
    pub(super) fn kept_at(&self) -> Option<Seq> {
        self.kept.as_ref().map(|it| it.1)
    }

    /// A key that a trade has borrowed may have been written as late as this.
    pub(crate) fn note_write_at(&mut self, at: Time) {
        self.kept.take_if(|it| it.0.now < at);
    }

    /// A run has read this entry of the node's own log. Returns whether its time was too early for that.
    #[inline]
    pub(crate) fn is_outdated_by(&mut self, entry: Seq) -> bool {
        self.kept.take_if(|it| it.1 < entry).is_some()
    }

    pub(crate) fn note_locked_out(&mut self) {
        self.locked_out = self.locked_out.saturating_add(1);
    }

    #[inline]
    pub(super) fn is_starved(&self, task: Task) -> bool {
        self.locked_out >= MANY_RUNS && task.may_have_several_keys()
    }
}

/// The time by which the request is to run.
#[inline]
pub(super) fn wall_ms(request: &mut Request) -> u64 {
    let (kept, host) = (&mut request.session.front.reruns.kept, &*request.host);
    // A doubt may have changed the time (rule: clocks-are-outvoted). And keys up to the watermark may have been shown
    // as expired, without a tombstone (rule: only-saved-is-shown).
    kept.take_if(|it| {
        host.knows_time_since().is_none_or(|since| since > it.0.now)
            || host
                .map()
                .is_some_and(|map| map.expiry_watermark_ms > it.0.wall_ms)
    });
    kept.as_ref().map_or(request.clock, |it| it.0).wall_ms
}

/// Counts a run that has ended so, and returns what is to become of the request.
#[cold]
pub(super) fn note(request: &mut Request, task: Task, stop: Stop) -> Stop {
    let has_lacked = match stop {
        Stop::Held(_, Cause::Trading | Cause::Counting) => true,
        Stop::Held(_, Cause::NotReady) | Stop::Unfinished => request.tally.fetch.is_some(),
        _ => false,
    };
    if !has_lacked || !request.tally.has_used_time || !task.has_script() {
        return stop;
    }
    let session = &mut *request.session;
    session.front.reruns.lacking = session.front.reruns.lacking.saturating_add(1);
    let reached = match task {
        Task::Trade(run, _) => run.work_until_lack(),
        _ => request.tally.began_fetch.then_some(request.tally.work),
    };
    if let Some(work) = reached.map(|it| u32::try_from(it).unwrap_or(u32::MAX))
        && work <= std::mem::replace(&mut session.front.reruns.reached, work)
    {
        session.front.reruns.setbacks = session.front.reruns.setbacks.saturating_add(1);
    }
    // The run would have been refused if the time were in doubt. A pause must show too (rule: clocks-are-outvoted).
    if session.front.reruns.may_chase_the_time()
        && session.front.reruns.kept.is_none()
        && session.freshness.confirm_beforehand(request.host)
    {
        session.front.reruns.kept = Some(Box::new((
            request.clock,
            request.host.log().last_seq(),
            request.tally.micros,
        )));
    }
    match session.is_shared && session.front.reruns.has_come_far() {
        true => refused(ALONE),
        false => stop,
    }
}
