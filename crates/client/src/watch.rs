//! Optimistic transactions: `WATCH`, decide, and commit unless a watched key has changed.
//!
//! A watch lives in one connection, so the commit can be sent only there, and only once. Anywhere
//! else it would run unguarded. If its answer is lost, a harmless command is sent under the same
//! ticket instead. That either finds the commit's saved reply, or takes its place, so that the
//! commit can never run.

use crate::informants::OVERDUE;
use crate::link::{Frames, Link};
use crate::map::Map;
use crate::request::{Request, result_of};
use crate::retry::{is_lasting, pause};
use crate::{Command, Error, Reply};
use scatterback_protocol::stamp::WATCH_KEPT;
use std::net::SocketAddr;
use tokio::time::{Instant, sleep, timeout};

/// One caller's tries at a transaction.
pub struct Watch<'a> {
    map: &'a Map,
    /// `WATCH` with all the keys, and `EXISTS` with the first.
    watch: Command,
    harmless: Command,
    /// Nobody else uses it.
    link: Option<(SocketAddr, Link)>,
    began: Instant,
}

pub enum Verdict {
    Committed(Vec<Reply>),
    /// It had no effect and never will, for this reason.
    TryAgain(String),
}

impl<'a> Watch<'a> {
    pub fn new(map: &'a Map, first_key: &[u8], more_keys: &[impl AsRef<[u8]>]) -> Watch<'a> {
        let watch = more_keys
            .iter()
            .fold(Command::read("WATCH", first_key), Command::arg);
        Watch {
            map,
            watch,
            harmless: Command::write("EXISTS", first_key),
            link: None,
            began: Instant::now(),
        }
    }

    /// For one key of a transaction across slots. It [begins](Self::begin) with a token.
    pub fn across(map: &'a Map, key: &[u8]) -> Watch<'a> {
        Watch {
            watch: Command::watch_across(key),
            ..Watch::new(map, key, &[key; 0])
        }
    }

    /// Ends such a watch.
    pub async fn end(&mut self) {
        if let Some((node, link)) = self.link.take() {
            let answer = link.send(Frames::new(&[Command::keyless("UNWATCH")]));
            if timeout(OVERDUE, answer)
                .await
                .is_ok_and(|it| it.is_answered())
            {
                self.map.keep_spare(node, link);
            }
        }
    }

    /// Returns once the keys are watched at their owner.
    pub async fn begin(&mut self) -> Result<Reply, Error> {
        // A refused `WATCH` would otherwise fail the connection's next transaction.
        let before = [Command::keyless("UNWATCH")];
        let (map, link) = (self.map, &mut self.link);
        let send = |node, frames| {
            link.take_if(|(at, link)| *at != node || link.is_closed());
            link.get_or_insert_with(|| (node, map.take_spare(node)))
                .1
                .send(frames)
        };
        Request::new(&before, self.watch.clone(), None, map)
            .run_over(map, send)
            .await
    }

    /// `exec` is a transaction's request. It must follow a [`begin`](Self::begin) that succeeded.
    pub async fn commit(&mut self, exec: &mut Request<'_>) -> Result<Verdict, Error> {
        exec.await_clock(self.map).await?;
        let (node, link) = self.link.take().expect("the keys are watched");
        if self.map.owner(self.watch.slot) != node {
            return Ok(Verdict::TryAgain("the watched keys have moved".into()));
        }
        let result = loop {
            exec.stamp(self.map);
            let outcome = exec
                .await_answer(link.send(exec.frames()), self.map, node, &mut None)
                .await;
            let is_answered = outcome.is_answered();
            match result_of(outcome, exec.command.may_have_effect()) {
                // It was late, but this caller is still there (rule: no-late-writes).
                Err(Error::NoEffect(why)) if why.ends_with(WATCH_KEPT) => {
                    if !exec.dating.note_refusal(&why) || Instant::now() >= exec.attempts.deadline {
                        return Ok(Verdict::TryAgain(why));
                    }
                }
                result if is_answered => {
                    self.map.keep_spare(node, link);
                    break result;
                }
                result => break result,
            }
        };
        let result = result.map_err(|failure| exec.attempts.unless_postdated(failure));
        match (result, exec.attempts.ticket.is_some()) {
            (Ok(reply), _) => Ok(Verdict::of(reply)),
            (Err(Error::NoEffect(why)), _)
                if !is_lasting(&why, exec.attempts.outwait_unavailable) =>
            {
                Ok(Verdict::TryAgain(why))
            }
            (Err(Error::Unknown(_)), true) => self.settle(exec).await,
            (Err(error), _) => Err(error),
        }
    }

    /// Waits before the next try, for a random time so that rivals fall out of step. Fails if the
    /// time is up.
    pub async fn back_off(&self, why: String) -> Result<(), Error> {
        let waited = self.began.elapsed();
        if waited >= self.map.dialer.options.timeout {
            return Err(Error::NoEffect(why));
        }
        sleep(pause(waited, self.map.worries()).mul_f64(fastrand::f64())).await;
        Ok(())
    }

    async fn settle(&self, request: &mut Request<'_>) -> Result<Verdict, Error> {
        (request.before, request.command) = (Vec::new().into(), self.harmless.clone());
        request.attempts.deadline = Instant::now() + self.map.dialer.options.timeout;
        request.attempts.in_doubt = true;
        match request.run(self.map).await {
            Ok(reply) => Ok(Verdict::of(reply)),
            Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => {
                Err(Error::Unknown(why))
            }
        }
    }
}

impl Verdict {
    fn of(reply: Reply) -> Verdict {
        match reply {
            Reply::Array(replies) => Verdict::Committed(replies),
            Reply::Nil => Verdict::TryAgain("a watched key was changed".into()),
            _ => Verdict::TryAgain("the commit did not reach the keys' owner".into()),
        }
    }
}
