//! What follows each attempt at one request: where the next goes, when, and with what question.
//!
//! The rules are the Rust client's, in [`Retries`]. A write goes inside `ONCE`, so it may be sent
//! again even if an earlier attempt has taken effect.

use super::{Kind, Lane, Node, Origin, Routes, Stamping};
use scatterback_client::Error;
use scatterback_client::routing::{Losses, Retries};
use scatterback_protocol::Time;
use scatterback_protocol::stamp::reading_in;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::Instant;

/// An attempt gets at least this long, even if its request has used up its time in a queue.
const ATTEMPT_MIN: Duration = Duration::from_millis(500);
/// For an attempt at a long request. Nodes keep receipts for twice as long.
const LONG_ATTEMPT_MAX: Duration = Duration::from_secs(300);

pub struct Course {
    pub slot: Slot,
    pub origin: Origin,
    pub retries: Retries,
    pub losses: Losses<Node>,
    /// It writes to all the slots of its job, and not only to this one.
    pub is_across: bool,
    /// It may write slots that its job has not claimed. Later writes wait for it there as part of its client's input.
    pub is_unlisted: bool,
    /// The next attempt is made only if the client is still there.
    pub is_late: bool,
    pub stamping: Stamping,
    pub(super) has_been_sent: bool,
    /// It has waited for the write of a client that has hung up.
    pub(super) has_queued: bool,
    /// Until its next attempt, it does not wait for those whose closes have this number or a later one.
    pub(super) line_ends: u64,
    /// It has failed, and counts among the requests that wait.
    pub(super) is_waiting: bool,
    /// Where the next attempt goes, unless the slot's owner is no longer this one. A redirection never
    /// changes the map. So a node with an old map cannot send later requests to a dead one.
    redirected: Option<Box<(SocketAddr, Option<Node>)>>,
    /// When the last attempt began, and the longest that any has taken on a link of its own. That does not
    /// count toward the timeout.
    attempt_began: Instant,
    longest_alone: Duration,
    /// An error that may concern only the last attempt, while the node is asked for the receipt.
    unconfirmed: Option<Vec<u8>>,
}

impl Course {
    pub fn new(routes: &impl Routes, slot: Slot, origin: Origin) -> Course {
        Course {
            slot,
            origin,
            retries: Retries::new(origin.arrived, routes.timeout()),
            losses: Losses::default(),
            is_across: false,
            is_unlisted: false,
            is_late: false,
            stamping: Stamping::of(origin.client.map(|it| it.dates).unwrap_or_default()),
            has_been_sent: false,
            has_queued: false,
            line_ends: u64::MAX,
            is_waiting: false,
            redirected: None,
            attempt_began: origin.arrived,
            longest_alone: Duration::ZERO,
            unconfirmed: None,
        }
    }

    /// Where the next attempt goes. None while the slot has no owner, which may last until the deadline.
    pub fn next_node(&mut self, routes: &impl Routes) -> Result<Option<Node>, Error> {
        if let Some(ticket) = &mut self.retries.ticket {
            ticket.stamp = None;
        }
        if self.retries.is_alone {
            self.attempt_began = routes.now();
        }
        let owner = routes.owner(self.slot);
        let redirected = self.redirected.take().filter(|it| it.1 == owner);
        let Some(node) = redirected.and_then(|it| routes.node_at(it.0)).or(owner) else {
            let failure = Error::NoEffect(format!("slot {} has no owner", self.slot));
            self.become_waiter(routes);
            return (self.retries.after(failure, None, 0, routes.now())).map(|_| None);
        };
        let departures = routes.departures().borrow();
        self.losses.backdate(&departures);
        self.losses.permit(&node, &departures).map(|()| Some(node))
    }

    /// Sends the next attempt where the last was meant to go, since that was never made.
    pub(super) fn stay_at(&mut self, routes: &impl Routes, node: Node) {
        self.redirected = Some(Box::new((node.addr, routes.owner(self.slot))));
    }

    /// When the attempt that is under way was sent, by the node's clock, if later writes may follow it. They do
    /// not follow a repeat, which is likely to fail too.
    pub(super) fn sent_ahead(&self) -> Option<Time> {
        let stamp = self.retries.ticket.as_ref()?.stamp.as_ref()?;
        (!self.is_waiting).then_some(stamp.sent)
    }

    /// When an attempt that begins now is given up.
    pub fn end_of_attempt(&self, now: Instant) -> Instant {
        match self.retries.is_alone {
            true => now + LONG_ATTEMPT_MAX,
            false => self.retries.deadline.max(now + ATTEMPT_MIN),
        }
    }

    /// The lane for the next attempt.
    pub fn lane(&self, kind: Kind) -> Lane {
        match self.retries.is_alone {
            true => Lane::Alone,
            false => kind.lane(),
        }
    }

    /// `failure` must not have been weighed.
    pub fn note_loss(&mut self, failure: &Error, node: Node) {
        if let Error::Unknown(_) = failure {
            self.losses.note(node);
        }
    }

    /// Returns the time for the next attempt, or fails if there is to be none. News of another owner
    /// ends the pause early.
    pub fn after(
        &mut self,
        routes: &impl Routes,
        failure: Error,
        node: Node,
    ) -> Result<Instant, Error> {
        self.is_late |= matches!(&failure, Error::NoEffect(why) if reading_in(why).is_some());
        routes
            .cold()
            .note_failure(self.slot, &failure, routes.time());
        self.become_waiter(routes);
        let (now, waiters) = (routes.now(), routes.counters().waiting.get() as usize);
        if self.retries.is_alone {
            let longer = (now - self.attempt_began).saturating_sub(self.longest_alone);
            self.longest_alone += longer;
            self.retries.deadline += longer;
        } else if matches!(&failure, Error::NoEffect(why) if why == scatterback_protocol::ALONE) {
            // Nothing has failed, although it may have used up its time behind its client's other long requests.
            self.retries.deadline = self.retries.deadline.max(now + ATTEMPT_MIN);
        }
        self.retries.outwait_unavailable = matches!(&failure, Error::NoEffect(why)
            if why.starts_with("UNAVAILABLE") && routes.outwaits(why));
        let retry = (self.retries).after(failure, Some(node.addr), waiters, now)?;
        routes.counters().retries.add(1);
        if self.is_late {
            self.stay_at(routes, node);
            return Ok(now);
        }
        self.redirected = (retry.redirection).map(|it| Box::new((it.to, routes.owner(self.slot))));
        Ok(retry.at)
    }

    /// Fails if the write is to be sent again with the present time in place of a later one.
    pub fn unless_postdated<R: AsRef<[u8]>>(&self, reply: R) -> Result<R, Error> {
        let ticket = (self.retries.ticket.as_ref()).filter(|_| !self.retries.in_doubt);
        match frames::error(reply.as_ref()).zip(ticket) {
            Some((why, ticket)) if ticket.is_too_late(&why) => Err(Error::Server(why.into())),
            _ => Ok(reply),
        }
    }

    /// Takes a reply that is no refusal. Returns the one that holds for all attempts, or None if the
    /// request must first be sent once more.
    ///
    /// While an earlier attempt is in doubt, only a receipt settles the request. Any reply but an
    /// error is one. After an error, the node is asked for the receipt.
    pub fn conclude(&mut self, reply: Vec<u8>) -> Result<Option<Vec<u8>>, Error> {
        let doubt = |error: &[u8]| Error::Unknown(frames::error(error).unwrap_or_default().into());
        if let Some(error) = self.unconfirmed.take() {
            let saved = frames::items(&reply).ok_or_else(|| doubt(&error))?.next();
            return Ok(Some(saved.map_or(error, <[u8]>::to_vec)));
        }
        if frames::error(&reply).is_none() || !self.retries.in_doubt {
            return Ok(Some(reply));
        }
        let ticket = self.retries.ticket.as_mut().filter(|it| !it.is_settling);
        ticket.ok_or_else(|| doubt(&reply))?.is_settling = true;
        self.unconfirmed = Some(reply);
        Ok(None)
    }

    /// What the client is told if no further attempt is made, for this reason.
    pub fn abandon(&self, why: Error) -> Error {
        match why {
            Error::NoEffect(why) | Error::Server(why) if self.retries.in_doubt => {
                Error::Unknown(why)
            }
            why => why,
        }
    }

    /// It must be called when the request ends, in whatever way.
    pub fn end(&mut self, routes: &impl Routes) {
        if std::mem::take(&mut self.is_waiting) {
            routes.counters().waiting.subtract(1);
        }
    }

    fn become_waiter(&mut self, routes: &impl Routes) {
        if !std::mem::replace(&mut self.is_waiting, true) {
            routes.counters().waiting.add(1);
        }
    }
}
