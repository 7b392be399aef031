//! Decides how long a request that cannot be served yet is held, before it gets `-TRYAGAIN`.
//!
//! The requests behind it wait with it. Refusing it sooner would not help them, since they must not
//! overtake it (rule: refusals-are-not-overtaken).

use scatterback_commands::guesses::LOGIN_DELAY;
use scatterback_commands::session::Session;
use scatterback_commands::waits::BACKLOG_MAX;
pub use scatterback_commands::waits::HOLD_MAX;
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

/// When to run a request again at the latest, or `None` if it is to be refused now. It has waited `since`
/// then. After `CLIENT NO-HOLD ON` a client would rather retry than wait long for a slot, and one that has hung up cannot.
pub fn retry_at(cause: Cause, since: Time, session: &Session, now: Time) -> Option<Time> {
    let deadline = match cause {
        Cause::Kept | Cause::Owed if session.no_hold => now,
        Cause::Claimed if session.no_hold && !session.has_hung_up => now,
        Cause::Backlog
        | Cause::Cleaner
        | Cause::Late
        | Cause::Kept
        | Cause::Owed
        | Cause::Claimed
        | Cause::Departed => since + BACKLOG_MAX,
        Cause::Guessing => since + LOGIN_DELAY,
        // Within a lease it is confirmed, or the slot is not served any more.
        Cause::Unconfirmed => Time::NEVER,
        // It waits only for itself and for older jobs, which have limits of their own.
        Cause::OwnJob | Cause::Reserved => Time::NEVER,
        Cause::NotReady if session.no_hold && !session.reruns.has_come_far() => {
            since + FOR_ONE_FETCH
        }
        _ => since + HOLD_MAX,
    };
    (now < deadline).then(|| match cause {
        Cause::Cleaner
        | Cause::Late
        | Cause::Kept
        | Cause::Owed
        | Cause::OldMap
        | Cause::Locked => now + POLL,
        Cause::OwnJob | Cause::Reserved if session.has_hung_up => now + JOB_PATIENCE,
        // Only a poll after that shows that a client which then closes has waited.
        Cause::OwnJob | Cause::Reserved if session.began.is_none_or(|it| now < it + GRACE) => {
            session.began.unwrap_or(now) + GRACE
        }
        _ => deadline,
    })
}
