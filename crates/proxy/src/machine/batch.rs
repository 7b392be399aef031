//! The commands of one client to one slot that go as one request. Several writes go as a transaction,
//! so they keep their order through retries, and share one receipt and one wait for the backups.

use super::order::Claim;
use super::request::{lacks_script, unless_refused};
use super::{Ask, Body, Course, Host, Kind, Node, Origin, Outcome, Request, Routes};
use crate::replies;
use foldhash::HashSet;
use scatterback_client::routing::{Losses, is_lasting};
use scatterback_client::{Command, Error};
use scatterback_protocol::ALONE;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_spec::{END_OF_BATCH, END_OF_SHORT_BATCH};
use smallvec::SmallVec;
use tokio::time::Instant;

const COMMANDS_MAX: usize = 256;
const BYTES_MAX: usize = 32 << 10;
/// A script counts as at least so many, since a batch that takes a node long is refused.
const SCRIPT_BYTES: usize = 1 << 10;

/// One command that can be part of a transaction.
pub(super) struct Single {
    /// A node has been told to fetch its keys. That is done once, in case the request kills masters.
    pub is_announced: bool,
    pub ask: Ask,
    pub origin: Origin,
    pub command: Command,
    /// Those of a read's attempts on the quick path.
    pub losses: Losses<Node>,
}

pub(super) struct Batch {
    pub course: Course,
    pub kind: Kind,
    /// One for each write.
    pub claims: SmallVec<[Claim; 1]>,
    asks: SmallVec<[Ask; 1]>,
    /// One for each ask. Several are followed by [`END_OF_BATCH`], whose reply is dropped.
    commands: SmallVec<[Command; 1]>,
    bytes: usize,
    /// It has been given the texts of its scripts.
    is_spelt_out: bool,
    /// A harmless command that goes under the ticket of a transaction which is in doubt. It either finds
    /// the saved reply, or takes the transaction's place, so that that can never run.
    probe: Option<Box<Command>>,
}

/// What follows an attempt.
pub(super) enum Next {
    AttemptAt(Instant),
    Answered,
    /// The same, with an error that may pass.
    Failed(Error),
    /// The writes have had no effect and never will, but may fare better one by one: together they may be
    /// too much, a deletion may pass where the rest gets `-OOM`, and only one of them may be late.
    OneByOne,
}

impl Single {
    fn weight(&self) -> usize {
        (self.command.bytes()).max(SCRIPT_BYTES * usize::from(runs_script(&self.command)))
    }
}

fn runs_script(command: &Command) -> bool {
    command.entry().is_some_and(|it| it.is_script())
}

impl Batch {
    pub fn new(routes: &impl Routes, slot: Slot, kind: Kind, first: Single) -> Box<Batch> {
        let mut batch = Box::new(Batch {
            course: Course::new(routes, slot, first.origin),
            kind,
            claims: SmallVec::new(),
            asks: SmallVec::from_buf([first.ask]),
            bytes: first.weight(),
            is_spelt_out: false,
            commands: SmallVec::from_buf([first.command]),
            probe: None,
        });
        batch.course.retries.ticket = kind.writes().then(|| routes.ticket(slot));
        batch.course.retries.note_size(&batch.commands);
        batch.course.losses = first.losses;
        batch
    }

    pub fn has_room_for(&self, single: &Single) -> bool {
        self.asks.len() < COMMANDS_MAX && self.bytes + single.weight() <= BYTES_MAX
    }

    /// The whole has the date of its last write, and the deadline of its first.
    pub fn add(&mut self, single: Single) {
        self.bytes += single.weight();
        let dates = &mut self.course.stamping.dates;
        (dates.date, dates.seen) = (single.ask.dates.date, single.ask.dates.seen);
        self.commands.insert(self.asks.len(), single.command);
        self.asks.push(single.ask);
        if self.asks.len() == 2 {
            self.commands.push(Command::from_words(&END_OF_BATCH));
        }
    }

    /// Whether its next attempt may change a key.
    pub fn writes(&self) -> bool {
        self.kind.writes() && self.probe.is_none()
    }

    /// Its first request, if it has a script that has turned out to be long.
    pub fn long_script(&self) -> Option<Ask> {
        (self.course.retries.is_alone && self.commands.iter().any(runs_script))
            .then(|| self.asks[0])
    }

    pub fn encode(&self, wire: &mut Vec<u8>) -> usize {
        (self.request()).encode(self.course.retries.ticket.as_ref(), wire)
    }

    /// The reply of an attempt, unless that has failed.
    pub fn reply_in<'r>(&self, outcome: Outcome<'r>) -> Outcome<'r> {
        let reply = unless_refused(self.request().reply_in(outcome?))?;
        self.course.unless_postdated(reply)
    }

    /// `outcome` is what [`Self::reply_in`] has made of an attempt at this node.
    pub fn take(&mut self, host: &impl Host, node: Node, outcome: Outcome) -> Next {
        let next = match outcome {
            Ok(reply) => self.take_reply(host, reply),
            Err(Error::NoEffect(why))
                if why == ALONE && !self.may_wait_whole() && !self.keep_short(host.routes()) =>
            {
                Ok(self.take_apart(host))
            }
            Err(failure) => {
                self.course.note_loss(&failure, node);
                let failure = self.kind.weigh(failure);
                (self.course.after(host.routes(), failure, node)).map(Next::AttemptAt)
            }
        };
        next.unwrap_or_else(|error| self.fail(host, error))
    }

    /// No further attempt is made at the whole.
    pub fn fail(&self, host: &impl Host, error: Error) -> Next {
        match error {
            Error::NoEffect(why) if self.asks.len() > 1 && is_lasting(&why, false) => {
                Next::OneByOne
            }
            Error::Server(_) if self.asks.len() > 1 => Next::OneByOne,
            error => {
                (self.asks.iter()).for_each(|ask| host.answer(ask.place, Err(error.clone())));
                Next::Failed(error)
            }
        }
    }

    pub fn into_writes(self) -> impl DoubleEndedIterator<Item = (Single, Claim)> {
        let origin = self.course.origin;
        let single = move |(ask, command)| Single {
            is_announced: false,
            ask,
            origin: Origin {
                client: Some(ask),
                ..origin
            },
            command,
            losses: Losses::default(),
        };
        let singles = self.asks.into_iter().zip(self.commands).map(single);
        singles.zip(self.claims)
    }

    fn take_reply(&mut self, host: &impl Host, reply: &[u8]) -> Result<Next, Error> {
        let (is_error, is_whole) = (frames::error(reply).is_some(), self.probe.is_none());
        if lacks_script(reply) && !std::mem::replace(&mut self.is_spelt_out, true) {
            self.spell_out(host.routes());
            return Ok(Next::AttemptAt(host.routes().now()));
        }
        if is_error && self.is_transaction() {
            return Ok(self.take_apart(host));
        }
        if !is_error && is_whole && !self.course.retries.in_doubt {
            return self.answer(host, reply);
        }
        match self.course.conclude(reply.to_vec())? {
            None => Ok(Next::AttemptAt(host.routes().now())),
            Some(reply) if !is_whole && frames::items(&reply).is_none() => Ok(Next::OneByOne),
            Some(reply) => self.answer(host, &reply),
        }
    }

    /// A node keeps a script that it has run, so each needs its text only once.
    fn spell_out(&mut self, routes: &impl Routes) {
        let mut digests = HashSet::default();
        for command in self.commands.iter_mut().filter(|it| runs_script(it)) {
            if digests.insert(command.each_word().nth(1).map(<[u8]>::to_vec))
                && let Some(longer) = routes.spell_out(command)
            {
                *command = longer;
            }
        }
    }

    fn is_transaction(&self) -> bool {
        self.probe.is_none() && self.asks.len() > 1
    }

    /// Whether it may go on a link of its own. There it can become a job, which goes by the time of its start, so
    /// its first writes would use up the lifetimes of its last. But one by one, each write waits anew for a key
    /// that trades keep taking.
    fn may_wait_whole(&self) -> bool {
        let writes = &self.commands[..self.asks.len()];
        let first = writes[0].key_of_plain();
        !self.is_transaction()
            || first.is_some() && writes.iter().all(|it| it.key_of_plain() == first)
    }

    /// Any other goes there once, and says that it is to be refused again if it would become a job.
    fn keep_short(&mut self, routes: &impl Routes) -> bool {
        let may_try = routes.has_short_batches() && !self.course.retries.is_alone;
        if may_try {
            self.commands[self.asks.len()] = Command::from_words(&END_OF_SHORT_BATCH);
        }
        may_try
    }

    /// The writes go one by one, once it is certain that the whole has not run.
    fn take_apart(&mut self, host: &impl Host) -> Next {
        if !self.course.retries.in_doubt {
            return Next::OneByOne;
        }
        self.probe = Some(Command::read("EXISTS", self.course.slot.some_key()).into());
        Next::AttemptAt(host.routes().now())
    }

    fn answer(&self, host: &impl Host, reply: &[u8]) -> Result<Next, Error> {
        if let [ask] = self.asks[..] {
            host.answer(ask.place, Ok(reply));
            return Ok(Next::Answered);
        }
        let unexpected = || Error::Unknown(replies::unexpected().to_string());
        let mut items = frames::items(reply).ok_or_else(unexpected)?;
        for ask in &self.asks {
            host.answer(ask.place, items.next().ok_or_else(unexpected));
        }
        Ok(Next::Answered)
    }

    pub fn request(&self) -> Request<'_> {
        let body = match (self.probe.as_deref(), &self.commands[..]) {
            (Some(command), _) | (None, [command]) => Body::Command(command),
            (None, commands) => Body::Transaction(commands),
        };
        Request {
            slot: self.course.slot,
            kind: self.kind,
            body,
        }
    }
}
