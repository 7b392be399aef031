//! Keeps a connection whose requests have been waiting from writing after its client has given up.
//!
//! The client may have closed the connection, and be writing over another. While the node reads
//! nothing, TCP keeps that close behind the unread requests, perhaps on the client's machine. But a
//! socket that is closed answers any data with a reset. So after a silence, the node sends a
//! reply and waits for a reset before it writes again. A client that has left replies unread needs none
//! of this, since its close is a reset. It may read none until it has sent all its requests.
//!
//! If there is no reply to send, one write runs to make one, ahead of any that came later (see
//! [`crate::precedence`]). After a long silence, it is refused instead.

use scatterback_protocol::Time;
use std::time::Duration;

/// A client that hangs up after waiting for so long has probably given up.
pub const GIVEN_UP_AFTER: Duration = Duration::from_millis(100);
/// After so long without a reply, no write runs before a hidden close has been looked for.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// How long a reset may take to come back.
const RESET_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Stall {
    /// The front request has had to wait.
    is_waiting: bool,
    /// When a request first had to wait, since the last reply was sent.
    since: Option<Time>,
    /// Input has been left unread, and from this time on a close may be hidden behind it.
    doubt_at: Option<Time>,
    reset_due: Time,
}

/// What becomes of a request that wants to write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writing {
    Allowed,
    /// A reply will show whether the client is still there.
    Held,
    /// There is no other reply to send for that purpose.
    Refused,
}

impl Stall {
    pub fn note_wait(&mut self, is_input_full: bool, now: Time) {
        self.is_waiting = true;
        self.note_turn_ended(is_input_full, now);
    }

    /// The requests can run, but other connections go first.
    pub fn note_turn_ended(&mut self, is_input_full: bool, now: Time) {
        let since = *self.since.get_or_insert(now);
        if is_input_full {
            (self.doubt_at).get_or_insert(since.max(self.reset_due) + GIVEN_UP_AFTER);
        }
    }

    /// The node puts off a write only to keep the order. That must not make a client count as having
    /// given up, or loaders would lose their writes with no fault at all.
    pub fn note_put_off(&mut self, is_input_full: bool, now: Time) {
        self.is_waiting = false;
        if !self.is_long(now) {
            self.since = None;
        }
        if is_input_full {
            (self.doubt_at).get_or_insert(now.max(self.reset_due) + GIVEN_UP_AFTER);
        }
    }

    /// The socket may have been full for a long time before the node read it.
    pub fn note_neglect(&mut self) {
        self.doubt_at = Some(Time(0));
    }

    pub fn note_request_done(&mut self) {
        self.is_waiting = false;
    }

    pub fn note_reply_sent(&mut self, now: Time) {
        if self.is_in_doubt(now) {
            self.reset_due = now + RESET_WAIT;
        }
        self.since = self.is_waiting.then_some(now);
        let next_doubt = now.max(self.reset_due) + GIVEN_UP_AFTER;
        self.doubt_at = (self.is_waiting && self.doubt_at.is_some()).then_some(next_doubt);
    }

    pub fn is_long(&self, now: Time) -> bool {
        self.since.is_some_and(|it| now >= it + GIVEN_UP_AFTER)
    }

    pub fn writing(&self, has_unsent_reply: bool, now: Time) -> Writing {
        match self.is_in_doubt(now) {
            true if has_unsent_reply => Writing::Held,
            true if self.since.is_some_and(|it| now >= it + SILENCE_MAX) => Writing::Refused,
            _ if now < self.reset_due => Writing::Held,
            _ => Writing::Allowed,
        }
    }

    fn is_in_doubt(&self, now: Time) -> bool {
        self.doubt_at.is_some_and(|it| now >= it)
    }
}
