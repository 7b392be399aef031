//! Decides how long a request that cannot be served yet is held, before it gets `-TRYAGAIN`.
//!
//! The requests behind it wait with it. Refusing it sooner would not help them, since they must not
//! overtake it (rule: refusals-are-not-overtaken).

use scatterback_commands::guesses::LOGIN_DELAY;
use scatterback_commands::session::Session;
pub use scatterback_commands::waits::HOLD_MAX;
use scatterback_commands::waits::{BACKED_UP, BACKLOG_MAX, OWED, WAITED_IN_VAIN};
use scatterback_keyspace::outcome::Cause;
use scatterback_protocol::Time;
use scatterback_protocol::stamp::GRACE;
use std::time::Duration;

/// Most keys are fetched within this, and the retries of thousands would hold up a proxy's other
/// requests for longer (journal/where-requests-wait.md).
const FOR_ONE_FETCH: Duration = Duration::from_millis(20);
/// For this long, a job goes on although its client has given up.
pub const JOB_PATIENCE: Duration = Duration::from_millis(100);
/// Nothing announces that the cleaner has made room, that a reply is acknowledged, or that a scan may begin.
const POLL: Duration = Duration::from_millis(1);

/// All that differs between the causes of a hold.
pub struct Policy {
    /// None if what it waits for has a limit of its own.
    limit: Option<Duration>,
    /// After `CLIENT NO-HOLD ON` a client would rather retry than wait for longer.
    no_hold_limit: Option<Duration>,
    pub waker: Waker,
    /// A blocking command is still held when its client has hung up.
    pub outlasts_close: bool,
    /// What it gets at its limit. None names its slot.
    pub refusal: Option<&'static str>,
}

/// What has a held request run again before its limit, besides those who know its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waker {
    /// A change in its slot's conditions.
    Slot,
    /// That, or each [`POLL`].
    Poll,
    Job,
    Nothing,
}

impl Policy {
    #[rustfmt::skip]
    pub fn of(cause: Cause) -> Policy {
        use {Cause::*, Waker::*};
        let (short, long, at_once) = (Some(HOLD_MAX), Some(BACKLOG_MAX), Some(Duration::ZERO));
        let (limit, no_hold_limit, waker, outlasts_close, refusal) = match cause {
            NotReady => (short, Some(FOR_ONE_FETCH), Slot, false, None),
            // Within a lease it is confirmed, or the slot is not served any more.
            Unconfirmed => (None, None, Slot, true, None),
            Locked => (short, None, Poll, false, Some(WAITED_IN_VAIN)),
            Trading => (short, None, Slot, false, Some(WAITED_IN_VAIN)),
            Riding => (short, None, Nothing, false, Some(WAITED_IN_VAIN)),
            Backlog => (long, None, Slot, false, Some(BACKED_UP)),
            Cleaner => (long, None, Poll, false, Some(BACKED_UP)),
            Late => (long, None, Poll, true, Some(BACKED_UP)),
            Kept => (long, at_once, Poll, true, Some(BACKED_UP)),
            Owed => (long, at_once, Poll, false, Some(OWED)),
            Departed => (long, None, Slot, true, Some(BACKED_UP)),
            Claimed => (long, at_once, Slot, true, Some(BACKED_UP)),
            OwnJob | Reserved => (None, None, Job, false, None),
            OldMap => (short, None, Poll, false, Some("TRYAGAIN this node's map may be old")),
            LoneWatch => (None, None, Poll, false, None),
            Counting => (long, None, Nothing, false, Some("TRYAGAIN the subscribers could not be counted in time")),
            Guessing => (Some(LOGIN_DELAY), None, Nothing, false, None),
            SameMap | Announcing | NoSlot => (short, None, Slot, false, Some(BACKED_UP)),
        };
        Policy { limit, no_hold_limit, waker, outlasts_close, refusal }
    }
}

/// When to run a request again at the latest, or `None` if it is to be refused now. It has waited `since` then.
pub fn retry_at(cause: Cause, since: Time, session: &Session, now: Time) -> Option<Time> {
    let (policy, began) = (Policy::of(cause), session.front.began.unwrap_or(now));
    // A retry would lose what it has fetched, and a client that has hung up sends none.
    let must_stay = cause == Cause::NotReady && session.front.reruns.has_come_far()
        || cause == Cause::Claimed && session.has_hung_up;
    let no_hold_limit = (policy.no_hold_limit).filter(|_| session.no_hold && !must_stay);
    let deadline = (no_hold_limit.or(policy.limit)).map_or(Time::NEVER, |it| since + it);
    (now < deadline).then(|| match policy.waker {
        Waker::Poll => now + POLL,
        Waker::Job if session.has_hung_up => now + JOB_PATIENCE,
        // Only a poll after that shows that a client which then closes has waited.
        Waker::Job if now < began + GRACE => began + GRACE,
        _ => deadline,
    })
}
