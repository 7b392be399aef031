//! A *carrier* is a write that may put what one key holds into another. It can take old data past a flush, which goes
//! key by key. So a proxy asks afterwards whether any has run, and if so, flushes again while they wait.

use crate::arguments::integer;
use crate::jobs::Task;
use crate::outcome::{Cause, Outcome, SYNTAX, Stop};
use crate::request::Request;
use scatterback_protocol::{Slot, SlotRange, Time};
use scatterback_spec::{Command, Keys};
use std::time::Duration;

const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Carriers {
    ran_at: Time,
    wait_until: Time,
}

/// `INSLOTS first last CARRIERS [ms]`. They are to wait for so long from now on. Answers how many microseconds ago the
/// last may have run.
pub fn carriers(request: &mut Request, slots: SlotRange, ms: Option<&[u8]>) -> Outcome {
    let flush = Command::named(b"flushall").ok_or(SYNTAX)?;
    (flush.permit(&[b"flushall"], request.session.role)).map_err(Stop::Refused)?;
    let wait_ms = ms.map(|it| integer(it)?.try_into().map_err(|_| SYNTAX));
    let wait = wait_ms.transpose()?.map(Duration::from_millis);
    for slot in slots.iter() {
        request.admit(slot)?;
    }
    request.admit_whole_slot(slots.first)?;
    let (now, carriers) = (request.clock.now, &mut request.shared.written.carriers);
    carriers.wait_until = wait.map_or(carriers.wait_until, |it| now + it.min(WAIT_MAX));
    // A trade locks the key that it writes before it frees the one that it has read.
    let last = match request.host.log().locks.has_writer() {
        true => now,
        false => (carriers.ran_at.max(request.shared.trades.decided_at))
            .max(request.host.inherited_until()),
    };
    request.reply.integer((now - last).as_micros() as u64);
    Ok(())
}

/// Whether the write that has just run on a view is one. A script does not name the keys that it reads.
#[inline]
fn is_carrier(request: &Request) -> bool {
    request.shared.written.named.hashes().len() > 1
        || request
            .tally
            .command
            .is_some_and(|it| it.keys != Keys::First)
}

/// The same for a job that has yet to begin.
pub fn may_become_one(request: &Request, task: Task) -> bool {
    matches!(task, Task::Transaction(..))
        || (request.tally.command).is_some_and(|it| it.writes && it.keys != Keys::First)
}

/// Goes before such a write takes effect. One that holds keys already goes on, since the flush would wait for it.
#[inline]
pub fn admit(request: &Request, slot: Slot) -> Outcome {
    let front = &request.session.front;
    match must_wait(request) && is_carrier(request) && front.job.is_none() && front.trade.is_none()
    {
        true => Err(Stop::Held(slot, Cause::Kept)),
        false => Ok(()),
    }
}

#[inline]
pub fn must_wait(request: &Request) -> bool {
    request.clock.now < request.shared.written.carriers.wait_until
}

/// It has taken effect.
#[inline]
pub fn note(request: &mut Request) {
    if is_carrier(request) {
        request.shared.written.carriers.ran_at = request.clock.now;
    }
}
