//! Runs one request to one slot in a task: sent, refused or lost, and sent again until it has its reply.
//! What follows each attempt is decided by its [`Course`].

pub use crate::machine::{Body, Kind, Origin, Request, unless_refused};

use crate::cluster::Cluster;
use crate::last_message::await_all_told;
use crate::link::Link;
use crate::machine::{Clearance, Course, GIVEN_UP, Link as _, Routes};
use crate::map::Node;
use crate::pipeline::Pipeline;
use scatterback_client::routing::Ticket;
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::{LATE, reading_in};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::ops::{Deref, DerefMut};
use std::pin::pin;
use std::rc::Rc;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Makes the attempts at a request, and the pauses between them.
pub struct Attempts<'c> {
    pub cluster: &'c Cluster,
    course: Course,
    pub has_script: bool,
    /// That of a write's client, which clears each attempt.
    pipeline: Option<Rc<Pipeline>>,
}

impl Deref for Attempts<'_> {
    type Target = Course;

    fn deref(&self) -> &Course {
        &self.course
    }
}

impl DerefMut for Attempts<'_> {
    fn deref_mut(&mut self) -> &mut Course {
        &mut self.course
    }
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        self.course.end(self.cluster);
    }
}

impl Request<'_> {
    /// Returns the reply, which may be an error that the command has earned.
    pub async fn run(&self, cluster: &Cluster, origin: Origin) -> Result<Vec<u8>, Error> {
        self.attempts(cluster, origin).run(self).await
    }

    pub fn attempts<'c>(&self, cluster: &'c Cluster, origin: Origin) -> Attempts<'c> {
        self.kind.attempts(cluster, self.slot, origin)
    }

    /// Makes one attempt. Its error has yet to be [weighed](Kind::weigh).
    pub async fn send(&self, link: &Link, ticket: Option<&Ticket>) -> Result<Vec<u8>, Error> {
        let replies = link.call(|wire| self.encode(ticket, wire)).await;
        replies.and_then(|replies| match self.body {
            Body::Command(_) => unless_refused(replies),
            Body::Transaction(_) => unless_refused(self.reply_in(&replies).to_vec()),
        })
    }
}

impl Kind {
    pub fn attempts(self, cluster: &Cluster, slot: Slot, origin: Origin) -> Attempts<'_> {
        let mut attempts = Attempts::new(cluster, slot, origin);
        attempts.retries.ticket = match self {
            Kind::Write => Some(cluster.ticket(slot)),
            Kind::WriteAnywhere => Some(cluster.ticket_for_any_slot()),
            Kind::Read | Kind::BulkRead | Kind::Question => return attempts,
        };
        attempts.pipeline = (origin.client).and_then(|ask| cluster.hang_ups.pipeline_of(ask));
        attempts
    }
}

impl<'c> Attempts<'c> {
    pub fn new(cluster: &'c Cluster, slot: Slot, origin: Origin) -> Attempts<'c> {
        Attempts {
            cluster,
            course: Course::new(cluster, slot, origin),
            has_script: false,
            pipeline: None,
        }
    }

    /// Tries a request on the shared links until it has a reply that holds for all its attempts.
    pub async fn run(&mut self, request: &Request<'_>) -> Result<Vec<u8>, Error> {
        let reply = self.until_answered(request).await?;
        self.confirm(request, reply).await
    }

    /// Takes the reply to one attempt, and returns the one that holds for all.
    pub async fn confirm(
        &mut self,
        request: &Request<'_>,
        mut reply: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        loop {
            match self.conclude(reply)? {
                Some(reply) => return Ok(reply),
                None => reply = self.until_answered(request).await?,
            }
        }
    }

    /// The reply holds only for the last attempt, until it is [confirmed](Self::confirm).
    pub async fn until_answered(&mut self, request: &Request<'_>) -> Result<Vec<u8>, Error> {
        let Origin {
            caller, arrived, ..
        } = self.origin;
        self.retries.note_size(request.commands());
        loop {
            let node = self.next_node().await?;
            let caller = self.cluster.caller_for(request.slot, caller);
            let link = self.cluster.link(node, caller, self.lane(request.kind));
            let mut refusal = None;
            let mut outcome = match self.clear(&link).await? {
                Ok(()) => {
                    let mut attempt = pin!(self.in_time(self.send(request, &link)));
                    tokio::select! {
                        biased;
                        outcome = &mut attempt => outcome,
                        Some(given_up) = self.await_giving_up() => {
                            refusal = Some(given_up);
                            link.hang_up();
                            attempt.await
                        }
                    }
                }
                Err(failure) => Err(failure),
            };
            if let (Some(refusal), Err(Error::NoEffect(why))) = (refusal, &outcome)
                && reading_in(why).is_some()
            {
                return Err(self.abandon(refusal)).inspect_err(|it| self.note_failed(it));
            }
            if self.retries.in_doubt
                && outcome.is_ok()
                && (caller.may_publish || request.commands().iter().any(Command::is_script))
            {
                let told = await_all_told(self.cluster, arrived, Some(node));
                let mut until = Instant::now() + self.cluster.map().last_delivery;
                // A longer wait spares the subscribers.
                if caller.may_publish {
                    until = until.max(self.retries.deadline);
                }
                if let Ok(told) = timeout_at(until, Box::pin(told)).await {
                    outcome = told.and(outcome);
                }
            }
            match outcome {
                Ok(reply) => return Ok(reply),
                Err(ref error)
                    if self.is_across
                        && let Some(why) =
                            (self.retries).needs_settling(error, node.addr, Instant::now()) =>
                {
                    return Ok(format!("-{why}\r\n").into_bytes());
                }
                Err(error) => {
                    self.note_loss(&error, node);
                    self.pause_after(request.kind.weigh(error), node).await?
                }
            }
        }
    }

    /// Returns when the client has given up a long script, with the error for the case that its node ends that. None
    /// for any other request.
    async fn await_giving_up(&self) -> Option<Error> {
        let ask = (self.origin.client).filter(|_| self.retries.is_alone && self.has_script)?;
        let pipeline = self.cluster.hang_ups.pipeline_of(ask)?;
        pipeline.expose_if_given_up(ask).await;
        Some(Error::Server(format!("{LATE} {GIVEN_UP}")))
    }

    /// It must come before each attempt at a write, and [`Self::send`] straight after it. The outer error is
    /// the request's result. The inner one is the link's, and counts as that of the attempt.
    pub async fn clear(&mut self, link: &Link) -> Result<Result<(), Error>, Error> {
        while let Some(pipeline) = &self.pipeline {
            let (sender, receiver) = oneshot::channel();
            let cleared = pipeline.clear(&mut self.course, link);
            match cleared.inspect_err(|it| self.note_failed(it))? {
                Clearance::Go => break,
                Clearance::NotBefore(at) => sleep_until(at).await,
                Clearance::Behind(earlier) => {
                    earlier.on_progress(|| drop(sender.send(Ok(()))));
                    pipeline.host.held_at.set(Some(self.course.slot));
                    drop(timeout_at(self.course.retries.deadline, receiver).await);
                }
                Clearance::NeedsClock => {
                    pipeline.ask_clock(link, |learnt| drop(sender.send(learnt)));
                    let learnt = self.in_time(async { receiver.await.unwrap_or(Ok(())) });
                    if let Err(failure) = learnt.await {
                        return Ok(Err(Kind::Question.weigh(failure)));
                    }
                }
            }
        }
        Ok(Ok(()))
    }

    /// Makes one attempt, under the request's ticket. Its error has yet to be [weighed](Kind::weigh).
    pub async fn send(&self, request: &Request<'_>, link: &Link) -> Result<Vec<u8>, Error> {
        let note_sent = async { self.pipeline.iter().for_each(|it| it.note_sent(self, link)) };
        let attempt = request.send(link, self.retries.ticket.as_ref());
        let (outcome, ()) = tokio::join!(biased; attempt, note_sent);
        let outcome = outcome.and_then(|reply| self.unless_postdated(reply));
        if outcome.is_ok() {
            crate::blame::if_slow(self.cluster, link, self.origin, request);
        }
        if let (Err(failure), Some(pipeline)) = (&outcome, &self.pipeline) {
            self.stamping
                .note_failure(failure, link.clock(), self.cluster.time());
            pipeline.note_failure(self.slot);
        }
        outcome
    }

    /// Finds out what became of a write that is in doubt and cannot be sent again. A harmless
    /// command goes under its ticket. That either finds the write's saved reply, or takes its
    /// place, so that the write can never run. The write's reply must not be a number.
    pub async fn settle(&mut self) -> Result<Option<Vec<u8>>, Error> {
        (self.retries.in_doubt, self.is_late, self.pipeline) = (true, false, None);
        // A client may ask again under its own name, and must not get that command's reply.
        let given = self.retries.ticket.as_mut().filter(|it| it.is_given());
        let is_asked_for = given.map(|it| it.is_settling = true).is_some();
        let harmless = Command::read("EXISTS", self.slot.some_key());
        let reply = self
            .run(&Request::new(self.slot, Kind::Write, &harmless))
            .await;
        match reply {
            Ok(reply) if is_asked_for => Ok(frames::items(&reply)
                .and_then(|mut it| it.next())
                .map(<[u8]>::to_vec)),
            Ok(reply) => Ok(frames::integer(&reply).is_none().then_some(reply)),
            Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => {
                Err(Error::Unknown(why))
            }
        }
    }

    /// Where the next attempt goes. While the slot has no owner, it waits for a map that names one.
    pub async fn next_node(&mut self) -> Result<Node, Error> {
        loop {
            let next = self.course.next_node(self.cluster);
            match next.inspect_err(|it| self.note_failed(it))? {
                Some(node) => return Ok(node),
                None => self.pause_until(self.retries.deadline, None).await,
            }
        }
    }

    /// Gives up on an attempt at the deadline.
    pub async fn in_time<T>(
        &self,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let outcome = timeout_at(self.end_of_attempt(Instant::now()), attempt).await;
        outcome.unwrap_or_else(|_| Err(Error::Unknown("the node did not answer".into())))
    }

    /// Returns when it is time for the next attempt, or fails if there is to be none.
    pub async fn pause_after(&mut self, failure: Error, node: Node) -> Result<(), Error> {
        let (cluster, slot) = (self.cluster, self.slot);
        let at = self.course.after(cluster, failure, node);
        let at = at.inspect_err(|it| self.note_failed(it))?;
        if at > Instant::now() {
            self.pause_until(at, cluster.owner(slot)).await;
        }
        Ok(())
    }

    fn note_failed(&self, error: &Error) {
        self.pipeline.iter().for_each(|it| it.failures.note(error));
    }

    async fn pause_until(&self, at: Instant, owner: Option<Node>) {
        let pipeline = (self.origin.client).and_then(|ask| self.cluster.hang_ups.pipeline_of(ask));
        pipeline.inspect(|it| it.host.held_at.set(Some(self.slot)));
        self.cluster.pause_until(at, self.slot, owner).await
    }
}
