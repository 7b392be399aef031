//! The life of one request: sent, redirected, refused or lost, and sent again when that is safe.

use crate::door::Dating;
use crate::informants::OVERDUE;
use crate::link::{Answer, Frames, Outcome};
use crate::map::{Lane, Map, Worry};
use crate::once::Ticket;
use crate::retry::{Losses, Redirection, Retries, error_of};
use crate::wait::Wait;
use crate::{Command, Error, Reply, Slot};
use scatterback_protocol::ALONE;
use scatterback_protocol::stamp::reading_in;
use std::borrow::Cow;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

pub struct Request<'a> {
    /// What is sent ahead of the command, to no effect of its own.
    pub before: Cow<'a, [Command]>,
    pub command: Command,
    pub attempts: Retries,
    /// If false, it is sent only once.
    pub retries: bool,
    pub losses: Losses<SocketAddr>,
    pub dating: Dating,
    /// The attempt that is under way, and who owned its slot when it was sent.
    under_way: Option<(Answer, SocketAddr)>,
    /// That is the abandoned write itself, and no question about it.
    awaits_original: bool,
    /// If it blocks.
    wait: Option<Box<Wait>>,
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
        let wait = command.wait().map(|timeout| {
            let takes_offers = attempts.ticket.is_some() && !map.dialer.home.is_below_level_9();
            Box::new(Wait::new(timeout, takes_offers))
        });
        attempts.is_alone = wait.is_some();
        Request {
            wait,
            awaits_original: false,
            before: before.into(),
            command,
            attempts,
            retries: true,
            losses: Losses::default(),
            dating: Dating::default(),
            under_way: None,
        }
    }

    /// The slot that it writes, unless only a node can know.
    pub fn slot(&self) -> Option<Slot> {
        match self.before.is_empty() {
            true => self.command.written_slot(),
            false => self.before.iter().find_map(Command::written_slot),
        }
    }

    /// If an attempt may yet run, this takes what [`Self::settle`] needs. `slot` is its [own](Self::slot).
    pub fn take_settlement(&mut self, slot: Option<Slot>) -> Option<Request<'static>> {
        if !self.attempts.in_doubt && self.under_way.is_none() {
            return None;
        }
        let mut attempts = Retries::new(Instant::now(), Duration::ZERO);
        attempts.outwait_unavailable = self.attempts.outwait_unavailable;
        attempts
            .ticket
            .insert(self.attempts.ticket.take()?)
            .is_settling = true;
        let (before, command, losses) =
            match slot.or(self.command.is_across().then_some(self.command.slot)) {
                Some(slot) => (
                    Vec::new(),
                    Command::write("EXISTS", slot.some_tag()),
                    Losses::default(),
                ),
                // The node has to run the script to find its slot, and that may be what kills masters.
                None => (
                    self.before.to_vec(),
                    self.command.clone(),
                    std::mem::take(&mut self.losses),
                ),
            };
        Some(Request {
            before: before.into(),
            command,
            attempts,
            retries: true,
            losses,
            dating: Dating::default(),
            // A connection of its own is reset instead, so that the node drops the request.
            under_way: (self.under_way.take())
                .filter(|it| !self.attempts.in_doubt && it.0.seems_sent() && it.0.spare.is_none()),
            awaits_original: true,
            wait: None,
        })
    }

    /// Returns once the write that this was taken from has run or never will. It may be dropped, and
    /// called again.
    pub async fn settle(&mut self, map: &Map) -> Result<(), String> {
        // Otherwise every write would take two round trips for callers that give up after less.
        if self.awaits_original && self.under_way.is_some() {
            let outcome = self.await_under_way(map, &mut None).await;
            if !matches!(outcome, Outcome::Lost(_)) {
                return Ok(());
            }
        }
        (self.awaits_original, self.under_way) = (false, None);
        // Asking has no effect of its own, so a lasting refusal need not be waited out.
        self.attempts.in_doubt = false;
        let mut send = |node, frames| map.send(node, Lane::Writes, frames);
        let result = self.until_answered(map, &mut send).await;
        let owner = map.owner(self.command.slot);
        match result {
            // Any attempt would get the same error.
            Ok(_) | Err(Error::Server(_)) => Ok(()),
            Err(Error::Unknown(why)) if why.starts_with("FORGOTTEN") => Ok(()),
            // The masters that had its attempts are dead.
            Err(_) if self.losses.permit(&owner, &map.departures()).is_err() => Ok(()),
            Err(Error::Unknown(why) | Error::NoEffect(why)) => Err(why),
        }
    }

    /// Uses the connections that all requests share.
    pub async fn run(&mut self, map: &Map) -> Result<Reply, Error> {
        // What has no ticket can keep its order only by sharing a connection.
        let lane = Lane::of(self.command.may_have_effect());
        (self.attempts).note_size(self.before.iter().chain([&self.command]));
        loop {
            let result = (self.run_over(map, |node, frames| map.send(node, lane, frames))).await;
            if !matches!(result, Ok(Reply::Nil)) || !self.begin_next_slice(map) {
                return result;
            }
        }
    }

    /// No attempt so far has found anything, or ever will. Returns true if it is to wait on, as a new request.
    fn begin_next_slice(&mut self, map: &Map) -> bool {
        if !self.wait.as_mut().is_some_and(|it| it.begin_next_slice()) {
            return false;
        }
        self.attempts.ticket.iter_mut().for_each(Ticket::renew);
        self.attempts.in_doubt = false;
        self.attempts.deadline = Instant::now() + map.dialer.options.timeout;
        (self.losses, self.dating) = Default::default();
        true
    }

    pub async fn run_over(
        &mut self,
        map: &Map,
        mut send: impl FnMut(SocketAddr, Frames) -> Answer,
    ) -> Result<Reply, Error> {
        let result = self.until_answered(map, &mut send).await;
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
                None => Err(error_of(why.clone())),
            },
            // The keys that it declares are in several slots, so every attempt is refused before it runs. No script
            // can give this answer to `SETTLE`. A request across slots gets it for the level, which may differ.
            Err(Error::Server(why))
                if why.starts_with("CROSSSLOT ") && !self.command.is_across() =>
            {
                Err(Error::Server(why))
            }
            _ => unknown,
        }
    }

    async fn until_answered(
        &mut self,
        map: &Map,
        send: &mut impl FnMut(SocketAddr, Frames) -> Answer,
    ) -> Result<Reply, Error> {
        let (slot, writes) = (self.command.slot, self.command.may_have_effect());
        let mut worry = None;
        let mut asked_node = None;
        self.await_clock(map).await?;
        loop {
            let owner = map.owner(slot);
            self.stamp(map);
            let (node, frames) = match asked_node.take() {
                Some(node) => (node, self.frames().after(&Command::keyless("ASKING"))),
                None => (owner, self.frames()),
            };
            self.losses.permit(&node, &map.departures())?;
            let offered_on = self.wait.as_mut().and_then(|it| it.offered_on.take());
            let answer = match offered_on.filter(|it| it.0 == node) {
                Some(own) => own.1.send_alone(node, frames),
                None if self.attempts.is_alone => map.send_alone(node, frames),
                None => send(node, frames),
            };
            let outcome = self.await_answer(answer, map, owner, &mut worry).await;
            if let Outcome::Lost(_) = outcome {
                self.losses.note(node);
            }
            let result = result_of(outcome, writes);
            let failure = match result.map_err(|it| self.attempts.unless_postdated(it)) {
                Err(failure @ (Error::NoEffect(_) | Error::Unknown(_))) => failure,
                settled => return settled,
            };
            // Nothing is wrong, and this caller is still there.
            if matches!(&failure, Error::NoEffect(why) if self.dating.note_refusal(why))
                && Instant::now() < self.attempts.deadline
            {
                continue;
            }
            worry.get_or_insert_with(|| map.worry());
            if !self.retries && !matches!(&failure, Error::NoEffect(why) if why == ALONE) {
                self.attempts.in_doubt |= matches!(failure, Error::Unknown(_));
                return Err(failure);
            }
            if self.command.is_across()
                && let Some(why) = (self.attempts).needs_settling(&failure, node, Instant::now())
            {
                return Err(Error::Server(why.into()));
            }
            map.keeper.ensure();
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

    /// A write that has yet to be sent waits until it can be dated.
    pub async fn await_clock(&self, map: &Map) -> Result<(), Error> {
        match &self.attempts.ticket {
            Some(it) if !it.is_settling && !self.attempts.in_doubt => {
                map.door.await_clock(map, self.attempts.deadline).await
            }
            _ => Ok(()),
        }
    }

    /// Dates the next attempt, if it is a write.
    pub fn stamp(&mut self, map: &Map) {
        if let Some(ticket) = &mut self.attempts.ticket {
            ticket.stamp = (!ticket.is_settling)
                .then(|| self.dating.next(&map.door))
                .flatten();
        }
    }

    pub fn frames(&self) -> Frames {
        let wait = (self.wait.as_ref()).map_or(Duration::ZERO, |it| it.left_of_slice());
        let shortened = (self.wait.as_ref()).and_then(|_| self.command.waiting_for(wait));
        let announcement = self.wait.as_ref().and_then(|it| it.announcement());
        let command = shortened.as_ref().unwrap_or(&self.command);
        let mut frames = Frames::new(self.before.iter().chain(&announcement))
            .then(command, self.attempts.ticket.as_ref());
        frames.wait = wait;
        frames
    }

    fn wait_left(&self) -> Duration {
        self.wait.as_ref().map_or(Duration::ZERO, |it| it.left())
    }

    pub async fn await_answer<'m>(
        &mut self,
        answer: Answer,
        map: &'m Map,
        owner: SocketAddr,
        worry: &mut Option<Worry<'m>>,
    ) -> Outcome {
        self.under_way = Some((answer, owner));
        self.await_under_way(map, worry).await
    }

    /// Gives up on a node that is silent and has been replaced.
    async fn await_under_way<'m>(
        &mut self,
        map: &'m Map,
        worry: &mut Option<Worry<'m>>,
    ) -> Outcome {
        let wait = self.wait_left();
        let &mut (ref mut answer, owner) = self.under_way.as_mut().expect("one has been sent");
        if let Ok(outcome) = timeout(OVERDUE, &mut *answer).await {
            return self.end_attempt(map, outcome, wait);
        }
        // A blocked request is in no trouble, and Scatterback pushes its map unasked.
        if wait.is_zero() || !map.dialer.home.is_scatterback() {
            worry.get_or_insert_with(|| map.worry());
        } else {
            *worry = None;
        }
        let outcome = tokio::select! {
            biased;
            outcome = answer => outcome,
            () = map.outlived(self.command.slot, owner) => Outcome::Lost(format!("{owner} left the cluster without answering")),
            () = sleep_until(self.attempts.deadline + wait) => Outcome::Lost(format!("{owner} did not answer")),
            never = Box::pin(map.keeper.stand_by()) => never,
        };
        self.end_attempt(map, outcome, wait)
    }

    /// So much of its `wait` was left when the attempt began.
    fn end_attempt(&mut self, map: &Map, outcome: Outcome, wait: Duration) -> Outcome {
        if !wait.is_zero() && !matches!(outcome, Outcome::NotSent(_)) {
            let blocked = wait.saturating_sub(self.wait_left());
            self.attempts.deadline += blocked;
            // An offer may have lain unread for long, and taking it up is a request of its own.
            if matches!(&outcome, Outcome::Answered(Reply::Error(why)) if reading_in(why).is_some())
            {
                let renewed = Instant::now() + map.dialer.options.timeout;
                self.attempts.deadline = self.attempts.deadline.max(renewed);
            }
        }
        let spare = self.under_way.take().and_then(|it| it.0.spare);
        match (spare, &mut self.wait, &outcome) {
            (spare, Some(wait), Outcome::Answered(Reply::Error(why)))
                if reading_in(why).is_some() =>
            {
                wait.offered_on = spare
            }
            (Some(spare), _, Outcome::Answered(_)) => map.keep_spare(spare.0, spare.1),
            _ => {}
        }
        outcome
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
