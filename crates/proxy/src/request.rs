//! One request to one slot: sent, refused or lost, and sent again until it has its reply.
//!
//! The rules are the Rust client's, in [`Retries`]. A write goes inside `ONCE`, so it may be sent
//! again even if an earlier attempt has taken effect.

use crate::cluster::{Caller, Cluster, Lane};
use crate::last_message::await_all_told;
use crate::link::{Link, encode_all};
use crate::map::Node;
use crate::stats::Raised;
use scatterback_client::routing::{Losses, Retries, Retry, Ticket, UNKNOWN_WORD, error_of};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::collections::hash_map::Entry;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// An attempt gets at least this long, even if its request has used up its time in a queue.
const ATTEMPT_MIN: Duration = Duration::from_millis(500);

/// An error with one of these in it comes only from a command or a script that has run, and so has a
/// receipt. An error that is missing here costs only an `-INDOUBT`, and only at an old node.
const EARNED: [&str; 10] = [
    "WRONGTYPE Operation",
    "BUSYKEY Target",
    "ERR no such key",
    "ERR index out of range",
    "ERR value is not",
    "ERR hash value is not",
    "ERR increment",
    "ERR The ID specified",
    "ERR syntax error",
    "user_script",
];

/// Who asks, and since when they have waited.
#[derive(Clone, Copy)]
pub struct Origin {
    pub caller: Caller,
    pub arrived: Instant,
    /// None for a request that clients share, or that outlives its client.
    pub client: Option<u64>,
}

pub struct Request<'a> {
    pub slot: Slot,
    pub kind: Kind,
    pub body: Body<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    /// A read by a client that has lately fetched large values.
    BulkRead,
    Write,
    /// A write that names no key, such as a script, and may turn out to be on any slot.
    WriteAnywhere,
    /// It is about a node rather than a key, and does no harm however often or late it runs.
    Question,
}

#[derive(Clone, Copy)]
pub enum Body<'a> {
    Command(&'a Command),
    /// What goes between `MULTI` and `EXEC`.
    Transaction(&'a [Command]),
}

/// An attempt at a write that a node has not answered.
#[derive(Clone, Copy)]
pub struct Unanswered {
    node: Node,
    caller: Caller,
    id: ([u8; 18], i64),
}

/// Says where each attempt at a request goes, and makes the pauses between them.
pub struct Attempts<'c> {
    cluster: &'c Cluster,
    slot: Slot,
    caller: Caller,
    arrived: Instant,
    pub retries: Retries,
    pub losses: Losses<Node>,
    /// A redirection holds for one attempt, and never changes the map. So a node with an old map
    /// cannot send later requests to a dead one.
    redirected: Option<Node>,
    waiting: Option<Raised<'c>>,
    client: Option<u64>,
    /// It has failed by more than one redirection, and is counted in [`Cluster::held_up`].
    is_held_up: bool,
    unanswered: Option<Unanswered>,
}

impl Body<'_> {
    fn has_script(self) -> bool {
        match self {
            Body::Command(command) => command.is_script(),
            Body::Transaction(commands) => commands.iter().any(Command::is_script),
        }
    }
}

impl Unanswered {
    pub fn new(node: Node, caller: Caller, ticket: &Ticket) -> Unanswered {
        let id = ticket.id();
        Unanswered { node, caller, id }
    }

    /// Has the node refuse it, if it is still waiting there.
    pub fn withdraw(self, cluster: &Cluster) {
        if !cluster.map().has_lost(self.node) {
            let command = Command::keyless("CLIENT").arg("WITHDRAW");
            let command = command.arg(&self.id.0[..]).number(self.id.1);
            let link = cluster.link(self.node, self.caller, Lane::Other);
            drop(link.ask(&[command]));
        }
    }
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        (self.cluster.abandoned.borrow_mut()).extend(self.unanswered);
        if self.is_held_up
            && let Entry::Occupied(mut count) = self.cluster.held_up.borrow_mut().entry(self.client)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl<'a> Request<'a> {
    pub fn new(slot: Slot, kind: Kind, command: &'a Command) -> Request<'a> {
        let body = Body::Command(command);
        Request { slot, kind, body }
    }

    /// Returns the reply, which may be an error that the command has earned.
    pub async fn run(&self, cluster: &Cluster, origin: Origin) -> Result<Vec<u8>, Error> {
        self.attempts(cluster, origin).run(self).await
    }

    pub fn attempts<'c>(&self, cluster: &'c Cluster, origin: Origin) -> Attempts<'c> {
        let mut attempts = self.kind.attempts(cluster, self.slot, origin);
        if let (Kind::WriteAnywhere, Some(ticket)) = (self.kind, &mut attempts.retries.ticket) {
            ticket.is_placed_by_script = match self.body {
                Body::Command(command) => command.is_script_without_keys(),
                Body::Transaction(commands) => commands.iter().any(Command::is_script_without_keys),
            };
        }
        attempts
    }

    /// Makes one attempt. Its error has yet to be [weighed](Kind::weigh).
    pub async fn send(&self, link: &Link, ticket: Option<&Ticket>) -> Result<Vec<u8>, Error> {
        let replies = link.call(|wire| self.encode(ticket, wire)).await;
        replies.and_then(|replies| match self.body {
            Body::Command(_) => unless_refused(replies),
            Body::Transaction(_) => unless_refused(self.reply_in(&replies).to_vec()),
        })
    }

    /// The reply that counts, among all that an attempt got. If a command could not be queued, its
    /// error says more than the `EXECABORT` that follows.
    pub fn reply_in<'r>(&self, replies: &'r [u8]) -> &'r [u8] {
        match self.body {
            Body::Command(_) => replies,
            Body::Transaction(_) => frames::replies(replies)
                .find(|reply| !reply.starts_with(b"+"))
                .unwrap_or(b"-ERR the node did not run the transaction\r\n"),
        }
    }

    /// Returns how many replies it will get.
    pub fn encode(&self, ticket: Option<&Ticket>, wire: &mut Vec<u8>) -> usize {
        let wrap = |command: &Command, wire: &mut Vec<u8>| match ticket {
            Some(ticket) => ticket.encode(command, wire),
            None => command.encode(wire),
        };
        match self.body {
            Body::Command(command) => {
                wrap(command, wire);
                1
            }
            Body::Transaction(commands) => {
                Command::keyless("MULTI").encode(wire);
                let queued = encode_all(commands, wire);
                wrap(&Command::keyless("EXEC"), wire);
                queued + 2
            }
        }
    }
}

impl Kind {
    pub fn of(writes: bool) -> Kind {
        if writes { Kind::Write } else { Kind::Read }
    }

    pub fn attempts(self, cluster: &Cluster, slot: Slot, origin: Origin) -> Attempts<'_> {
        let mut attempts = Attempts::new(cluster, slot, origin);
        attempts.retries.ticket = match self {
            Kind::Write => Some(cluster.ticket(slot)),
            Kind::WriteAnywhere => Some(cluster.ticket_for_any_slot()),
            Kind::Read | Kind::BulkRead | Kind::Question => None,
        };
        attempts
    }

    pub fn lane(self) -> Lane {
        match self {
            Kind::Read => Lane::Reads,
            Kind::BulkRead => Lane::BulkReads,
            Kind::Write | Kind::WriteAnywhere => Lane::Writes,
            Kind::Question => Lane::Other,
        }
    }

    /// A request that changes nothing is never in doubt.
    pub fn weigh(self, error: Error) -> Error {
        match (self, error) {
            (Kind::Read | Kind::BulkRead | Kind::Question, Error::Unknown(why)) => {
                Error::NoEffect(why)
            }
            (_, error) => error,
        }
    }
}

impl<'c> Attempts<'c> {
    pub fn new(cluster: &'c Cluster, slot: Slot, origin: Origin) -> Attempts<'c> {
        Attempts {
            cluster,
            slot,
            caller: origin.caller,
            arrived: origin.arrived,
            retries: Retries::new(origin.arrived, cluster.timeout),
            losses: Losses::default(),
            redirected: None,
            waiting: None,
            client: origin.client,
            is_held_up: false,
            unanswered: None,
        }
    }

    /// Tries a request on the shared links until it has a reply that holds for all its attempts.
    pub async fn run(&mut self, request: &Request<'_>) -> Result<Vec<u8>, Error> {
        let reply = self.until_answered(request).await?;
        let reply = self.confirm(request, reply).await?;
        // A node runs a script whose slot may vary only outside `ONCE`, so it cannot be repeated.
        if let Some(why) = frames::error(&reply).filter(|_| !self.retries.in_doubt)
            && (self.retries.ticket.take_if(|it| it.is_unusable(&why))).is_some()
        {
            return self.until_answered(request).await;
        }
        Ok(reply)
    }

    /// As [`Self::run`], but an error reply may concern only the last attempt.
    pub async fn until_answered(&mut self, request: &Request<'_>) -> Result<Vec<u8>, Error> {
        loop {
            let node = self.next_node().await?;
            let link = self.cluster.link(node, self.caller, request.kind.lane());
            let sent = request.send(&link, self.retries.ticket.as_ref());
            self.unanswered =
                (self.retries.ticket.as_ref()).map(|it| Unanswered::new(node, self.caller, it));
            let mut outcome = self.in_time(sent).await;
            self.unanswered = None;
            if self.retries.in_doubt
                && outcome.is_ok()
                && (self.caller.may_publish || request.body.has_script())
            {
                let told = await_all_told(self.cluster, self.arrived, Some(node));
                let mut until = Instant::now() + self.cluster.map().last_delivery;
                // A longer wait spares the subscribers.
                if self.caller.may_publish {
                    until = until.max(self.retries.deadline);
                }
                if let Ok(told) = timeout_at(until, Box::pin(told)).await {
                    outcome = told.and(outcome);
                }
            }
            match outcome.and_then(|reply| self.unless_too_late(reply)) {
                Ok(reply) => return Ok(reply),
                Err(error) => {
                    self.note_loss(&error, node);
                    self.pause_after(request.kind.weigh(error), node).await?
                }
            }
        }
    }

    /// Fails if the write is to be sent again with the present time in place of a later one.
    pub fn unless_too_late(&self, reply: Vec<u8>) -> Result<Vec<u8>, Error> {
        let ticket = (self.retries.ticket.as_ref()).filter(|_| !self.retries.in_doubt);
        refusal_of_time(ticket, &reply).map_or(Ok(reply), Err)
    }

    /// While an earlier attempt is in doubt, only a receipt settles the request. Any reply but an
    /// error is one. After an error, the node is asked for the receipt.
    pub async fn confirm(
        &mut self,
        request: &Request<'_>,
        reply: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let Some(why) = frames::error(&reply).filter(|_| self.retries.in_doubt) else {
            return Ok(reply);
        };
        let unknown = || Error::Unknown(why.to_string());
        let ticket = self.retries.ticket.as_mut().ok_or_else(unknown)?;
        ticket.is_settling = true;
        let answer = self.until_answered(request).await?;
        // The receipt's slot must be known.
        if frames::error(&answer).is_some_and(|text| text == UNKNOWN_WORD)
            && request.kind == Kind::Write
        {
            // The script earns no error of its own. So an earned one is the write's saved reply.
            let is_saved = |text: &str| text == why && EARNED.iter().any(|it| text.contains(it));
            return match self.settle_at_old_node().await? {
                Some(answer) if frames::error(&answer).is_some_and(|text| !is_saved(&text)) => {
                    Err(unknown())
                }
                saved => Ok(saved.unwrap_or(reply)),
            };
        }
        let saved = frames::items(&answer).ok_or_else(unknown)?.next();
        Ok(saved.map_or(reply, <[u8]>::to_vec))
    }

    /// A script that returns a random word goes under the write's ticket. If that word comes back,
    /// the write has not run and never will, and the result is None. Any other reply is the write's
    /// own, or else a refusal.
    async fn settle_at_old_node(&mut self) -> Result<Option<Vec<u8>>, Error> {
        if let Some(ticket) = &mut self.retries.ticket {
            ticket.is_settling = false;
        }
        let word = format!("{:032x}", fastrand::u128(..));
        let script = Command::keyless("EVAL").arg("return ARGV[1]").number(1);
        let script = script.arg(self.slot.some_key()).arg(&word);
        let request = Request::new(self.slot, Kind::Write, &script);
        let reply = self.until_answered(&request).await?;
        Ok((frames::string(&reply) != Some(word.as_bytes())).then_some(reply))
    }

    /// `failure` must not have been weighed.
    pub fn note_loss(&mut self, failure: &Error, node: Node) {
        if let Error::Unknown(_) = failure {
            self.losses.note(node);
        }
    }

    /// Finds out what became of a write that is in doubt and cannot be sent again. A harmless
    /// command goes under its ticket. That either finds the write's saved reply, or takes its
    /// place, so that the write can never run. The write's reply must not be a number.
    pub async fn settle(&mut self) -> Result<Option<Vec<u8>>, Error> {
        self.retries.in_doubt = true;
        let harmless = Command::read("EXISTS", self.slot.some_key());
        let reply = self
            .run(&Request::new(self.slot, Kind::Write, &harmless))
            .await;
        match reply {
            Ok(reply) => Ok(frames::integer(&reply).is_none().then_some(reply)),
            Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => {
                Err(Error::Unknown(why))
            }
        }
    }

    /// Where the next attempt goes. While the slot has no owner, it waits for a map that names one.
    pub async fn next_node(&mut self) -> Result<Node, Error> {
        let (cluster, slot) = (self.cluster, self.slot);
        loop {
            if let Some(node) = self.redirected.take().or_else(|| cluster.owner(slot)) {
                let permitted = self.losses.permit(&node, &cluster.departures.borrow());
                return permitted.map(|()| node);
            }
            self.become_waiter();
            self.note_held_up();
            let owned = cluster.await_map(|map| map.owner(slot).is_some());
            if timeout_at(self.retries.deadline, owned).await.is_err() {
                let failure = Error::NoEffect(format!("slot {slot} has no owner"));
                self.after(failure, None, 0)?;
            }
        }
    }

    /// Gives up on an attempt at the deadline.
    pub async fn in_time<T>(
        &self,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let deadline = self.retries.deadline.max(Instant::now() + ATTEMPT_MIN);
        let outcome = timeout_at(deadline, attempt).await;
        outcome.unwrap_or_else(|_| Err(Error::Unknown("the node did not answer".into())))
    }

    /// Returns when it is time for the next attempt, or fails if there is to be none.
    pub async fn pause_after(&mut self, failure: Error, node: Node) -> Result<(), Error> {
        let (cluster, slot) = (self.cluster, self.slot);
        let is_first = self.waiting.is_none();
        self.become_waiter();
        let waiters = cluster.counters.waiting.get() as usize;
        let retry = self.after(failure, Some(node), waiters)?;
        cluster.counters.retries.add(1);
        if !is_first || retry.redirection.is_none() {
            self.note_held_up();
        }
        let owner = cluster.owner(slot);
        if retry.at > Instant::now() {
            tokio::select! {
                () = sleep_until(retry.at) => {}
                () = cluster.await_map(|map| map.owner(slot) != owner) => return Ok(()),
            }
        }
        self.redirected = retry
            .redirection
            .and_then(|it| cluster.map().node_at(it.to));
        Ok(())
    }

    fn after(
        &mut self,
        failure: Error,
        node: Option<Node>,
        waiters: usize,
    ) -> Result<Retry, Error> {
        (self.retries).after(failure, node.map(|node| node.addr), waiters)
    }

    fn note_held_up(&mut self) {
        if !std::mem::replace(&mut self.is_held_up, true) {
            *self
                .cluster
                .held_up
                .borrow_mut()
                .entry(self.client)
                .or_default() += 1;
        }
    }

    fn become_waiter(&mut self) {
        self.waiting
            .get_or_insert_with(|| self.cluster.counters.waiting.raise());
    }
}

/// None unless the reply is an error that the rules for retries have a say in.
#[inline]
pub fn refusal(reply: &[u8]) -> Option<Error> {
    Some(error_of(frames::error(reply)?.into())).filter(|error| !matches!(error, Error::Server(_)))
}

/// None unless the reply refuses a later time that the slot has demanded before.
#[inline]
pub fn refusal_of_time(ticket: Option<&Ticket>, reply: &[u8]) -> Option<Error> {
    let why = frames::error(reply)?;
    ticket?.is_too_late(&why).then(|| Error::Server(why.into()))
}

pub fn unless_refused(reply: Vec<u8>) -> Result<Vec<u8>, Error> {
    refusal(&reply).map_or(Ok(reply), Err)
}
