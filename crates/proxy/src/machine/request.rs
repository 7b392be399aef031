//! A request to one slot, and its form on the wire.

use super::order::Number;
use super::{Caller, Lane};
use scatterback_client::routing::{Ticket, error_of};
use scatterback_client::{Command, Error};
use scatterback_protocol::door::Dates;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use tokio::time::Instant;

/// A request's place among its client's replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(pub u64);

/// Who asks, and since when they have waited.
#[derive(Clone, Copy)]
pub struct Origin {
    pub caller: Caller,
    pub arrived: Instant,
    /// None for a request that clients share, or for a step that must be made even if its client has
    /// given up. Such a write is never late.
    pub client: Option<Ask>,
}

/// One command of one client.
#[derive(Clone, Copy)]
pub struct Ask {
    pub client: u64,
    pub place: Place,
    /// Its position among the commands of all clients, as they have arrived.
    pub(super) number: Number,
    pub dates: Dates,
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

impl<'a> Request<'a> {
    pub fn new(slot: Slot, kind: Kind, command: &'a Command) -> Request<'a> {
        let body = Body::Command(command);
        Request { slot, kind, body }
    }

    pub fn commands(&self) -> &[Command] {
        match self.body {
            Body::Command(command) => std::slice::from_ref(command),
            Body::Transaction(commands) => commands,
        }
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
                commands.iter().for_each(|command| command.encode(wire));
                wrap(&Command::keyless("EXEC"), wire);
                commands.len() + 2
            }
        }
    }
}

impl Kind {
    pub fn of(writes: bool) -> Kind {
        if writes { Kind::Write } else { Kind::Read }
    }

    pub fn writes(self) -> bool {
        matches!(self, Kind::Write | Kind::WriteAnywhere)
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
        match error {
            Error::Unknown(why) if !self.writes() => Error::NoEffect(why),
            error => error,
        }
    }
}

/// Fails if the reply is an error that the rules for retries have a say in.
#[inline]
pub fn unless_refused<R: AsRef<[u8]>>(reply: R) -> Result<R, Error> {
    match frames::error(reply.as_ref()).map(|text| error_of(text.into())) {
        None | Some(Error::Server(_)) => Ok(reply),
        Some(refusal) => Err(refusal),
    }
}

/// Whether a node has refused a request because it has only the digest of a script. No script can answer so.
#[inline]
pub fn lacks_script(reply: &[u8]) -> bool {
    reply.starts_with(b"-NOSCRIPT ")
}

pub(super) fn encode_one(command: &Command, wire: &mut Vec<u8>) -> usize {
    command.encode(wire);
    1
}
