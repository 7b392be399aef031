//! The life of one request: sent, redirected, refused or lost, and sent again when that is safe.

use crate::informants::OVERDUE;
use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map, Worry};
use crate::once::Ticket;
use crate::retry::{Losses, Redirection, Retries, error_of};
use crate::{Command, Error, Reply};
use std::net::SocketAddr;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

pub struct Request<'a> {
    /// What is sent ahead of the command, to no effect of its own.
    pub before: &'a [Command],
    pub command: Command,
    pub attempts: Retries,
    /// If false, it is sent only once.
    pub retries: bool,
    pub losses: Losses<SocketAddr>,
}

impl<'a> Request<'a> {
    pub fn new(
        before: &'a [Command],
        command: Command,
        ticket: Option<Ticket>,
        map: &Map,
    ) -> Request<'a> {
        let options = &map.dialer.options;
        let mut attempts = Retries::new(Instant::now(), options.timeout);
        (attempts.ticket, attempts.outwait_unavailable) = (ticket, options.outwait_unavailable);
        Request {
            before,
            command,
            attempts,
            retries: true,
            losses: Losses::default(),
        }
    }

    /// Uses the connections that all requests share.
    pub async fn run(mut self, map: &Map) -> Result<Reply, Error> {
        let lane = Lane::of(self.command.writes);
        if let Some(ticket) = &mut self.attempts.ticket {
            let mut commands = self.before.iter().chain([&self.command]);
            ticket.is_placed_by_script = commands.any(Command::is_script_without_keys);
        }
        self.run_over(map, |node, frames| map.send(node, lane, frames))
            .await
    }

    pub async fn run_over<F: Future<Output = Outcome>>(
        mut self,
        map: &Map,
        mut send: impl FnMut(SocketAddr, Frames) -> F,
    ) -> Result<Reply, Error> {
        let result = self.until_answered(map, &mut send).await;
        if let (Err(Error::Server(why)), false) = (&result, self.attempts.in_doubt)
            && (self.attempts.ticket.take_if(|it| it.is_unusable(why))).is_some()
        {
            return self.until_answered(map, &mut send).await;
        }
        let (Err(Error::Server(why)), true) = (&result, self.attempts.in_doubt) else {
            return result;
        };
        // The error may be the write's saved reply, or may concern only its last attempt.
        let unknown = Err(Error::Unknown(why.clone()));
        let Some(ticket) = &mut self.attempts.ticket else {
            return unknown;
        };
        ticket.is_settling = true;
        match self.until_answered(map, &mut send).await {
            Ok(Reply::Array(mut saved)) => match saved.pop() {
                Some(Reply::Error(text)) => Err(Error::Server(text)),
                Some(reply) => Ok(reply),
                None => result,
            },
            _ => unknown,
        }
    }

    async fn until_answered<F: Future<Output = Outcome>>(
        &mut self,
        map: &Map,
        send: &mut impl FnMut(SocketAddr, Frames) -> F,
    ) -> Result<Reply, Error> {
        let (slot, writes) = (self.command.slot, self.command.may_have_effect());
        let deadline = self.attempts.deadline;
        let mut worry = None;
        let mut asked_node = None;
        loop {
            let owner = map.owner(slot);
            let (node, frames) = match asked_node.take() {
                Some(node) => (node, self.frames().after(&Command::keyless("ASKING"))),
                None => (owner, self.frames()),
            };
            self.losses.permit(&node, &map.departures())?;
            let outcome = self
                .await_answer(send(node, frames), map, owner, deadline, &mut worry)
                .await;
            if let Outcome::Lost(_) = outcome {
                self.losses.note(node);
            }
            let result = result_of(outcome, writes);
            let failure = match result.map_err(|it| self.attempts.unless_postdated(it)) {
                Err(failure @ (Error::NoEffect(_) | Error::Unknown(_))) => failure,
                settled => return settled,
            };
            worry.get_or_insert_with(|| map.worry());
            if !self.retries {
                return Err(failure);
            }
            let retry = self
                .attempts
                .after(failure, Some(node), map.worries(), Instant::now())?;
            let Some(Redirection { to, is_ask }) = retry.redirection else {
                let _ = timeout_at(retry.at, map.moved_from(slot, owner)).await;
                continue;
            };
            if is_ask {
                asked_node = Some(to);
            } else {
                map.redirect(slot, to);
            }
            if retry.at > Instant::now() {
                sleep_until(retry.at).await;
            }
        }
    }

    pub fn frames(&self) -> Frames {
        Frames::new(self.before).then(&self.command, self.attempts.ticket.as_ref())
    }

    /// Gives up on a node that is silent and has been replaced.
    pub async fn await_answer<'m>(
        &self,
        answer: impl Future<Output = Outcome>,
        map: &'m Map,
        owner: SocketAddr,
        deadline: Instant,
        worry: &mut Option<Worry<'m>>,
    ) -> Outcome {
        tokio::pin!(answer);
        if let Ok(outcome) = timeout(OVERDUE, &mut answer).await {
            return outcome;
        }
        worry.get_or_insert_with(|| map.worry());
        tokio::select! {
            biased;
            outcome = answer => outcome,
            () = map.outlived(self.command.slot, owner) => Outcome::Lost(format!("{owner} left the cluster without answering")),
            () = sleep_until(deadline) => Outcome::Lost(format!("{owner} did not answer")),
        }
    }
}

/// What one sending says about a command's effect.
pub fn result_of(outcome: Outcome, writes: bool) -> Result<Reply, Error> {
    match outcome {
        Outcome::Answered(Reply::Error(text)) => Err(error_of(text)),
        Outcome::Answered(reply) => Ok(reply),
        Outcome::Lost(why) if writes => Err(Error::Unknown(why)),
        Outcome::Lost(why) | Outcome::NotSent(why) => Err(Error::NoEffect(why)),
    }
}
