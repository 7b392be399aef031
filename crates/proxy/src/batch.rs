//! The writes of one client to one slot that go as one request. Several go as a transaction, so they
//! keep their order through retries, and share one receipt and one wait for the backups.

use crate::cluster::{Caller, Cluster};
use crate::link::Outcome;
use crate::map::Node;
use crate::output::{Output, Place};
use crate::replies;
use crate::request::{Attempts, Body, Kind, Origin, Request, Unanswered, refusal, refusal_of_time};
use scatterback_client::routing::{Ticket, is_lasting};
use scatterback_client::{Command, Error};
use scatterback_commands::END_OF_BATCH;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use smallvec::SmallVec;

const COMMANDS_MAX: usize = 256;
const BYTES_MAX: usize = 32 << 10;

pub struct Batch {
    pub slot: Slot,
    origin: Origin,
    ticket: Option<Ticket>,
    places: SmallVec<[Place; 1]>,
    /// One for each place. Several are followed by [`END_OF_BATCH`], whose reply is dropped.
    commands: SmallVec<[Command; 1]>,
    bytes: usize,
}

impl Batch {
    pub fn new(slot: Slot, origin: Origin, ticket: Ticket) -> Batch {
        Batch {
            slot,
            origin,
            ticket: Some(ticket),
            places: SmallVec::new(),
            commands: SmallVec::new(),
            bytes: 0,
        }
    }

    pub fn caller(&self) -> Caller {
        self.origin.caller
    }

    /// What its first attempt will be until the node answers.
    pub fn unanswered_at(&self, node: Node) -> Option<Unanswered> {
        (self.ticket.as_ref()).map(|it| Unanswered::new(node, self.caller(), it))
    }

    pub fn has_room_for(&self, command: &Command) -> bool {
        self.places.len() < COMMANDS_MAX && self.bytes + command.bytes() <= BYTES_MAX
    }

    pub fn add(&mut self, place: Place, command: Command) {
        self.bytes += command.bytes();
        self.commands.insert(self.places.len(), command);
        self.places.push(place);
        if self.places.len() == 2 {
            self.commands.push(Command::from_words(&END_OF_BATCH));
        }
    }

    pub fn encode(&self, wire: &mut Vec<u8>) -> usize {
        self.request().encode(self.ticket.as_ref(), wire)
    }

    /// Answers the client if the first attempt has succeeded.
    pub fn try_finish(&self, outcome: Outcome, output: &Output) -> Result<(), Error> {
        let reply = self.request().reply_in(outcome?);
        let refusal = refusal(reply).or_else(|| refusal_of_time(self.ticket.as_ref(), reply));
        refusal.map_or_else(|| self.answer(reply, output), Err)
    }

    /// Tries until the client can be answered.
    pub async fn finish(
        mut self,
        first_attempt: Option<(Node, Error)>,
        cluster: &Cluster,
        output: &Output,
    ) {
        let mut attempts = Attempts::new(cluster, self.slot, self.origin);
        attempts.retries.ticket = self.ticket.take();
        let fill = |place, result| output.fill(place, &replies::of(result, cluster));
        let result = async {
            if let Some((node, failure)) = first_attempt {
                attempts.note_loss(&failure, node);
                attempts.pause_after(failure, node).await?;
            }
            // A transaction's error is settled below, before its commands go one by one.
            let reply = match self.commands.len() {
                1 => attempts.run(&self.request()).await?,
                _ => attempts.until_answered(&self.request()).await?,
            };
            self.answer(&reply, output)
        };
        let client = output.client();
        let Err(error) = client.unless_given_up(result).await else {
            return;
        };
        match self.may_go_one_by_one(error, &mut attempts, output).await {
            Ok(false) => {}
            Ok(true) => {
                drop(attempts);
                for (&place, command) in self.places.iter().zip(&self.commands) {
                    let request = Request::new(self.slot, Kind::Write, command);
                    let run = request.run(cluster, self.origin);
                    fill(place, client.unless_given_up(run).await);
                }
            }
            Err(error) => self
                .places
                .iter()
                .for_each(|&place| fill(place, Err(error.clone()))),
        }
    }

    /// Commands that failed together may fare better one by one: together they may be too much, and a
    /// deletion may pass where the rest gets `-OOM`. But it must be certain that the transaction has
    /// had no effect, and never will. False if it turns out to have run, and is now answered.
    async fn may_go_one_by_one(
        &self,
        error: Error,
        attempts: &mut Attempts<'_>,
        output: &Output,
    ) -> Result<bool, Error> {
        match error {
            _ if self.commands.len() == 1 => Err(error),
            Error::NoEffect(why) if is_lasting(&why, false) => Ok(true),
            Error::Server(_) if !attempts.retries.in_doubt => Ok(true),
            Error::Server(_) => match attempts.settle().await? {
                Some(reply) => self.answer(&reply, output).map(|()| false),
                None => Ok(true),
            },
            _ => Err(error),
        }
    }

    /// Fails, without answering, if a transaction has got an error in place of its replies.
    fn answer(&self, reply: &[u8], output: &Output) -> Result<(), Error> {
        if let [place] = self.places[..] {
            output.fill(place, reply);
            return Ok(());
        }
        let error = || frames::error(reply).map_or_else(replies::unexpected, replies::mistake);
        let mut items = frames::items(reply).ok_or_else(error)?;
        for &place in &self.places {
            output.fill(
                place,
                items
                    .next()
                    .unwrap_or(b"-ERR the node left out a reply\r\n"),
            );
        }
        Ok(())
    }

    fn request(&self) -> Request<'_> {
        let body = match &self.commands[..] {
            [command] => Body::Command(command),
            commands => Body::Transaction(commands),
        };
        Request {
            slot: self.slot,
            kind: Kind::Write,
            body,
        }
    }
}
