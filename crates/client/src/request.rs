//! One request's incarnation: sent, redirected, refused or lost, and sent again when that is safe.

use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map, Worry, address};
use crate::once::Ticket;
use crate::{Command, Error, Reply};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// A request that has waited this long starts to look for a new owner.
const OVERDUE: Duration = Duration::from_millis(20);

/// A refused request pauses for an eighth of the time that it has waited so far, within these
/// bounds.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(25);

/// With thousands waiting the upper bound rises, or their retries would take the CPU from healthy
/// requests.
const PAUSE_MAX_PER_WAITER: Duration = Duration::from_micros(50);

/// The errors after which a command has had no effect, and never will have.
const REFUSALS: [&str; 7] = [
    "MOVED",
    "ASK",
    "TRYAGAIN",
    "LOADING",
    "CLUSTERDOWN",
    "OOM",
    "UNAVAILABLE",
];

pub struct Request<'a> {
    /// What is sent ahead of the command, to no effect of its own.
    pub before: &'a [Command],
    pub command: Command,
    /// With one, a write may be sent again although an earlier sending may have taken effect.
    pub ticket: Option<Ticket<'a>>,
    /// An earlier sending may have taken effect.
    pub in_doubt: bool,
    pub retries: bool,
}

impl<'a> Request<'a> {
    pub fn new(before: &'a [Command], command: Command, ticket: Option<Ticket<'a>>) -> Request<'a> {
        Request {
            before,
            command,
            ticket,
            in_doubt: false,
            retries: true,
        }
    }

    /// Uses the connections that all requests share.
    pub async fn run(self, map: &Map) -> Result<Reply, Error> {
        let lane = Lane::of(self.command.writes);
        self.run_over(map, |node, frames| map.send(node, lane, frames))
            .await
    }

    pub async fn run_over<F: Future<Output = Outcome>>(
        mut self,
        map: &Map,
        mut send: impl FnMut(SocketAddr, Frames) -> F,
    ) -> Result<Reply, Error> {
        let (slot, writes) = (self.command.slot, self.command.writes);
        let began = Instant::now();
        let deadline = began + map.dialer.options.timeout;
        let mut worry = None;
        let mut asked_node = None;
        let mut may_hurry = true;
        loop {
            let owner = map.owner(slot);
            let (node, frames) = match asked_node.take() {
                Some(node) => (node, self.frames().after(&Command::keyless("ASKING"))),
                None => (owner, self.frames()),
            };
            let outcome = self
                .await_answer(send(node, frames), map, owner, deadline, &mut worry)
                .await;
            let (why, may_retry) = match result_of(outcome, writes) {
                Err(Error::NoEffect(why)) => {
                    self.note_assignment(&why);
                    let lasting = is_lasting(&why, map);
                    (why, self.in_doubt || !lasting)
                }
                Err(Error::Unknown(why)) => {
                    self.in_doubt = true;
                    let forgotten = code(&why) == "FORGOTTEN";
                    (why, self.ticket.is_some() && !forgotten)
                }
                settled => return settled,
            };
            worry.get_or_insert_with(|| map.worry());
            let now = Instant::now();
            if !(may_retry && self.retries && now < deadline) {
                return Err(if self.in_doubt {
                    Error::Unknown(why)
                } else {
                    Error::NoEffect(why)
                });
            }
            let pause_end = deadline.min(now + pause(now - began, map));
            let Some(target) = redirection(&why, node) else {
                let _ = timeout_at(pause_end, map.moved_from(slot, owner)).await;
                continue;
            };
            if code(&why) == "ASK" {
                asked_node = Some(target);
            } else {
                map.redirect(slot, target);
            }
            // Two nodes whose maps differ point at each other, so only every other redirection is
            // prompt.
            if !may_hurry {
                sleep_until(pause_end).await;
            }
            may_hurry = !may_hurry;
        }
    }

    pub fn frames(&self) -> Frames {
        let wrapped = self
            .ticket
            .as_ref()
            .map(|ticket| ticket.wrap(&self.command));
        Frames::new(
            self.before
                .iter()
                .chain([wrapped.as_ref().unwrap_or(&self.command)]),
        )
    }

    /// A slot that is being replayed refuses with `TRYAGAIN ... @assignment`.
    fn note_assignment(&mut self, refusal: &str) {
        if let Some(ticket) = self
            .ticket
            .as_mut()
            .filter(|_| !self.in_doubt && code(refusal) == "TRYAGAIN")
        {
            ticket.untried_before = refusal
                .rsplit_once(" @")
                .and_then(|(_, assignment)| assignment.parse().ok());
        }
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
        Outcome::Answered(Reply::Error(text)) if REFUSALS.contains(&code(&text)) => {
            Err(Error::NoEffect(text))
        }
        Outcome::Answered(Reply::Error(text)) if code(&text) == "FORGOTTEN" => {
            Err(Error::Unknown(text))
        }
        Outcome::Answered(Reply::Error(text)) => Err(Error::Server(text)),
        Outcome::Answered(reply) => Ok(reply),
        Outcome::Lost(why) if writes => Err(Error::Unknown(why)),
        Outcome::Lost(why) | Outcome::NotSent(why) => Err(Error::NoEffect(why)),
    }
}

/// Whether it says that something is wrong for longer than a caller would want to wait unawares.
pub fn is_lasting(refusal: &str, map: &Map) -> bool {
    code(refusal) == "OOM"
        || code(refusal) == "UNAVAILABLE" && !map.dialer.options.outwait_unavailable
}

/// Before a request that has waited so long is sent again.
pub fn pause(waited: Duration, map: &Map) -> Duration {
    (waited / 8).clamp(
        PAUSE_MIN,
        PAUSE_MAX.max(PAUSE_MAX_PER_WAITER * map.worries() as u32),
    )
}

fn code(error: &str) -> &str {
    error.split_once(' ').map_or(error, |(code, _)| code)
}

/// Where `MOVED slot host:port` or `ASK slot host:port` points.
fn redirection(error: &str, author: SocketAddr) -> Option<SocketAddr> {
    let (_slot, target) = error
        .strip_prefix("MOVED ")
        .or(error.strip_prefix("ASK "))?
        .split_once(' ')?;
    let (host, port) = target.rsplit_once(':')?;
    address(host, port.parse().ok()?, author)
}
