//! Decides how long a request that cannot be served yet is held, before it gets `-TRYAGAIN`.
//!
//! Most clients send all requests for a node over one connection. So a request waits only briefly
//! once others, perhaps for healthy keys, are behind it.

use crate::input::Waiting;
use crate::outcome::Cause;
use scatterback_protocol::Time;
use std::time::Duration;

const AHEAD_OF_OTHERS: Duration = Duration::from_millis(100);
const ALONE: Duration = Duration::from_secs(2);
/// Waiting for the backups or the cleaner is backpressure, which a refusal would only turn into
/// retries.
const FOR_BACKLOG: Duration = Duration::from_secs(30);
/// Nothing announces that the cleaner has made room, that no reset has come, or that a scan may begin.
const POLL: Duration = Duration::from_millis(1);

/// What the decision depends on.
pub struct Situation {
    pub cause: Cause,
    pub waiting: Waiting,
    /// The client would rather retry than have a request held.
    pub prefers_refusal: bool,
    /// The client may have given up, and a write that ran late could replace its next one.
    pub has_hung_up: bool,
    /// Every request behind this one is for a recovering slot too.
    pub all_are_affected: bool,
    /// The connection's last hold was given up. Requests that have waited behind it are then not
    /// held in their turn.
    pub follows_refusal: bool,
}

impl Situation {
    /// When to run the request again at the latest, or `None` if it is to be refused now.
    pub fn retry_at(&self, now: Time) -> Option<Time> {
        let Waiting { front, next } = self.waiting;
        let deadline = match (self.cause, next) {
            (Cause::OldMap, _) => front + ALONE,
            // Every request waits for that, so it cannot be refused at once.
            (Cause::Unconfirmed, _) if self.has_hung_up => front + AHEAD_OF_OTHERS,
            // These waits keep the writes in order, whether or not the client has gone.
            (Cause::Reset | Cause::Precedence, _) => front + FOR_BACKLOG,
            _ if self.has_hung_up => now,
            (Cause::Backlog | Cause::Cleaner, _) => front + FOR_BACKLOG,
            (Cause::Unconfirmed, _) => front + ALONE,
            _ if self.prefers_refusal => now,
            // A refusal would help no healthy key, and would send the request to the back of the
            // line.
            _ if self.all_are_affected => front + ALONE,
            _ if self.follows_refusal && front + AHEAD_OF_OTHERS <= now => now,
            (_, Some(next)) => (next + AHEAD_OF_OTHERS).min(front + ALONE),
            (_, None) => front + ALONE,
        };
        (now < deadline).then(|| match self.cause {
            Cause::Cleaner | Cause::Reset | Cause::OldMap => now + POLL,
            _ => deadline,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Cause::{Backlog, Cleaner, NotReady, Unconfirmed};

    #[test]
    fn a_request_is_held_for_long_only_if_that_delays_no_healthy_key() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        // The request arrived at 0 ms, and the one behind it at `next_ms`.
        for (cause, next_ms, flag, now_ms, retry_ms) in [
            (NotReady, None, "", 0, Some(2000)),
            (NotReady, None, "", 2000, None),
            (NotReady, Some(50), "", 60, Some(150)),
            (NotReady, Some(50), "", 150, None),
            (NotReady, Some(1950), "", 1960, Some(2000)),
            (NotReady, Some(50), "all are affected", 150, Some(2000)),
            (NotReady, None, "follows refusal", 99, Some(2000)),
            (NotReady, None, "follows refusal", 100, None),
            (NotReady, None, "prefers refusal", 0, None),
            (Backlog, Some(0), "prefers refusal", 5000, Some(30_000)),
            (Cleaner, Some(0), "", 5000, Some(5001)),
            (Cleaner, None, "", 30_000, None),
            (Cleaner, None, "has hung up", 0, None),
            (Unconfirmed, None, "has hung up", 0, Some(100)),
        ] {
            let situation = Situation {
                cause,
                waiting: Waiting {
                    front: at(0),
                    next: next_ms.map(at),
                },
                prefers_refusal: flag == "prefers refusal",
                has_hung_up: flag == "has hung up",
                all_are_affected: flag == "all are affected",
                follows_refusal: flag == "follows refusal",
            };
            let found = situation.retry_at(at(now_ms));
            assert_eq!(
                found,
                retry_ms.map(at),
                "{cause:?} {next_ms:?} {flag} {now_ms}"
            );
        }
    }
}
