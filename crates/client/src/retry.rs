//! When a request may be sent again, where to, and what its failure means. The client and the proxy
//! both follow these rules.

use crate::once::Ticket;
use crate::{Command, Error};
use scatterback_protocol::ALONE;
use scatterback_protocol::stamp::LATE;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::Instant;

/// A refused request pauses for an eighth of the time that it has waited at that node, within these
/// bounds.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(25);
/// With thousands waiting the upper bound rises, or their retries would take the CPU from healthy
/// requests.
const PAUSE_MAX_PER_WAITER: Duration = Duration::from_micros(50);

/// A request is given up when so many masters have died while they had it, since it may be what
/// kills them. That is one more than the failures which the cluster promises to ride out.
const DEATHS_MAX: usize = 3;
/// So many more are allowed while other nodes die too. There must be a bound, since two fatal
/// requests would excuse each other.
const EXCUSED_MAX: usize = 3;
/// The deaths from one fault are declared within about this time.
const SAME_FAULT: Duration = Duration::from_millis(250);

/// A write in doubt is repeated for so long in case `-OOM` passes, since settling it takes memory too.
const BRIEFLY_FULL: Duration = Duration::from_millis(250);

/// A larger request would hold up a shared connection just by being sent and parsed.
const SHARED_BYTES_MAX: usize = 2 << 20;

/// The errors after which a command has had no effect, and never will have.
const REFUSALS: [&str; 8] = [
    "MOVED",
    "ASK",
    "TRYAGAIN",
    "LOADING",
    "CLUSTERDOWN",
    "OOM",
    "UNAVAILABLE",
    LATE,
];

/// What one request remembers from one attempt to the next.
pub struct Retries {
    /// With one, a write may be sent again although an earlier attempt may have taken effect.
    pub ticket: Option<Ticket>,
    /// An earlier attempt may have taken effect.
    pub in_doubt: bool,
    /// Whether `-UNAVAILABLE` is tried again until the deadline.
    pub outwait_unavailable: bool,
    /// The request takes long, so it needs a connection of its own.
    pub is_alone: bool,
    /// No attempt begins after this.
    pub deadline: Instant,
    /// The node at which it last failed other than by a redirection, and since when it fails there.
    failing_at: (Option<SocketAddr>, Instant),
    may_hurry: bool,
}

/// How to make the next attempt.
pub struct Retry {
    /// The node that the last one was redirected to.
    pub redirection: Option<Redirection>,
    /// When to make it. Without a redirection, news of another owner ends the pause early.
    pub at: Instant,
}

/// A `MOVED` or an `ASK`.
pub struct Redirection {
    /// The node that it names.
    pub to: SocketAddr,
    /// It is an `ASK`, so it holds for one attempt, which must begin with `ASKING`.
    pub is_ask: bool,
}

/// The masters that were sent a request, and never answered it.
pub struct Losses<N> {
    nodes: Vec<N>,
    first_at: Option<Instant>,
}

/// The nodes that have most lately left the map.
#[derive(Debug)]
pub struct Departures<N>(VecDeque<Departure<N>>);

#[derive(Debug)]
struct Departure<N> {
    node: N,
    at: Instant,
    process: Option<u32>,
    /// That process has joined again, so it was only paused or cut off.
    has_survived: bool,
}

impl<N> Default for Losses<N> {
    fn default() -> Self {
        Losses {
            nodes: Vec::new(),
            first_at: None,
        }
    }
}

impl<N> Default for Departures<N> {
    fn default() -> Self {
        Departures(VecDeque::new())
    }
}

impl<N: PartialEq> Departures<N> {
    /// A new map no longer has this node.
    pub fn note(&mut self, node: N, process: Option<u32>) {
        self.0.retain(|it| it.node != node);
        self.0.push_front(Departure {
            node,
            at: Instant::now(),
            process,
            has_survived: false,
        });
        // Enough to hold all of a request's own losses, and all the others that can excuse them.
        self.0.truncate(DEATHS_MAX + 2 * EXCUSED_MAX);
    }

    /// A new map has these processes.
    pub fn note_living(&mut self, processes: &[u32]) {
        for it in &mut self.0 {
            it.has_survived |= it.process.is_some_and(|it| processes.contains(&it));
        }
    }
}

impl<N: PartialEq> Losses<N> {
    /// An attempt was sent to this node, and got no answer.
    pub fn note(&mut self, node: N) {
        self.first_at.get_or_insert_with(Instant::now);
        if !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }

    /// The first loss came no later than its node left the map, however late a busy process has noted it. This
    /// is only for a kind of node that never returns, since a departure could otherwise be an old one.
    pub fn backdate(&mut self, departures: &Departures<N>) {
        let first = self.nodes.first();
        if let Some(it) = first.and_then(|node| departures.0.iter().find(|it| it.node == *node)) {
            self.first_at = self.first_at.min(Some(it.at));
        }
    }

    /// Whether one more death could end the request.
    pub fn is_last_chance(&self) -> bool {
        self.nodes.len() + 1 >= DEATHS_MAX
    }

    /// Fails if the request must not go to `next`. A node that has lost the request counts as dead
    /// once another has taken its place, so connections may break any number of times.
    ///
    /// A request cannot have killed a node that never had it. Each such node that has left in the
    /// meantime shows that something else is wrong, and excuses one death. So does each of its own
    /// masters whose process has survived.
    pub fn permit(&self, next: &N, departures: &Departures<N>) -> Result<(), Error> {
        let deaths = self.nodes.iter().filter(|&node| node != next).count();
        let Some(first_at) = self.first_at.filter(|_| deaths >= DEATHS_MAX) else {
            return Ok(());
        };
        let others = (departures.0.iter())
            .filter(|it| it.node != *next && (it.has_survived || !self.nodes.contains(&it.node)))
            .filter(|it| it.at + SAME_FAULT >= first_at);
        if deaths < DEATHS_MAX + others.count().min(EXCUSED_MAX) {
            return Ok(());
        }
        Err(Error::Unknown(format!(
            "{deaths} masters have failed while they had this request, so it is not sent again"
        )))
    }
}

impl Retries {
    /// For a request that has been waiting since `began`, and may take `timeout` in all.
    pub fn new(began: Instant, timeout: Duration) -> Retries {
        Retries {
            ticket: None,
            in_doubt: false,
            outwait_unavailable: false,
            is_alone: false,
            deadline: began + timeout,
            failing_at: (None, began),
            may_hurry: true,
        }
    }

    /// A request with very large commands goes alone from the start.
    pub fn note_size<'c>(&mut self, commands: impl IntoIterator<Item = &'c Command>) {
        self.is_alone |= commands.into_iter().map(Command::bytes).sum::<usize>() > SHARED_BYTES_MAX;
    }

    /// `-FORGOTTEN` says nothing of earlier attempts. But if they are all known to have had no
    /// effect, the write has not run, and may be sent as a new one with a later time. If that
    /// time is refused in turn, it goes back to the present.
    pub fn unless_postdated(&mut self, failure: Error) -> Error {
        let Some(ticket) = self.ticket.as_mut().filter(|_| !self.in_doubt) else {
            return failure;
        };
        match failure {
            // Whoever has chosen the name knows of its other attempts, and decides what follows.
            Error::Unknown(why) if ticket.is_given() && code(&why) == "FORGOTTEN" => {
                Error::Server(why)
            }
            failure if ticket.is_given() => failure,
            Error::Unknown(why) if ticket.postdate(&why) => Error::NoEffect(why),
            Error::Server(why) if ticket.backdate(&why) => Error::NoEffect(why),
            failure => failure,
        }
    }

    /// The text of a refusal that must be settled like a command's own error, since no repeat would end the doubt.
    /// That is for requests across slots. Others from before a crash may overdraw the memory.
    pub fn needs_settling<'e>(
        &self,
        failure: &'e Error,
        node: SocketAddr,
        now: Instant,
    ) -> Option<&'e str> {
        // Settling would use up a name that its caller may want to send again.
        let may_settle = (self.ticket.as_ref()).is_some_and(|it| !it.is_settling && !it.is_given());
        let has_lasted = self.failing_at.0 == Some(node) && self.failing_at.1 + BRIEFLY_FULL <= now;
        match failure {
            Error::NoEffect(why)
                if code(why) == "OOM" && self.in_doubt && may_settle && has_lasted =>
            {
                Some(why)
            }
            _ => None,
        }
    }

    /// Decides what follows a failed attempt at `node`, while `waiters` requests are in trouble. An
    /// error is the request's result, and covers all of its attempts.
    pub fn after(
        &mut self,
        failure: Error,
        node: Option<SocketAddr>,
        waiters: usize,
        now: Instant,
    ) -> Result<Retry, Error> {
        let (why, may_retry) = match self.unless_postdated(failure) {
            Error::NoEffect(why) => {
                // "No effect" would be a lie while an earlier attempt may have had one.
                let may_retry = self.in_doubt || !is_lasting(&why, self.outwait_unavailable);
                (why, may_retry)
            }
            Error::Unknown(why) => {
                self.in_doubt = true;
                let may_retry = self.ticket.is_some() && code(&why) != "FORGOTTEN";
                (why, may_retry)
            }
            // It is no receipt, so it says nothing about the earlier attempts.
            Error::Server(why) if self.in_doubt => (why, false),
            failure @ Error::Server(_) => return Err(failure),
        };
        if !may_retry || now >= self.deadline {
            return Err(if self.in_doubt {
                Error::Unknown(why)
            } else {
                Error::NoEffect(why)
            });
        }
        let redirection = node.and_then(|node| redirection(&why, node));
        // A new owner needs only milliseconds to fetch a key, however long the old one was silent.
        if redirection.is_none() && node != self.failing_at.0 {
            self.failing_at = (node, now);
        }
        let mut at = self
            .deadline
            .min(now + pause(now - self.failing_at.1, waiters));
        // Two nodes whose maps differ point at each other, so only every other redirection is
        // prompt.
        if redirection.is_some() {
            at = if self.may_hurry { now } else { at };
            self.may_hurry = !self.may_hurry;
        }
        if why == ALONE && !std::mem::replace(&mut self.is_alone, true) {
            at = now;
        }
        Ok(Retry { redirection, at })
    }
}

/// What a node's error reply says about the command's effect.
pub fn error_of(text: String) -> Error {
    match code(&text) {
        "FORGOTTEN" => Error::Unknown(text),
        code if REFUSALS.contains(&code) => Error::NoEffect(text),
        _ => Error::Server(text),
    }
}

/// Whether a refusal says that something is wrong for longer than a caller would want to wait
/// unawares.
pub fn is_lasting(refusal: &str, outwait_unavailable: bool) -> bool {
    code(refusal) == "OOM" || code(refusal) == "UNAVAILABLE" && !outwait_unavailable
}

/// The pause before a request that has waited so long is sent again.
pub fn pause(waited: Duration, waiters: usize) -> Duration {
    let longest = PAUSE_MAX.max(PAUSE_MAX_PER_WAITER * waiters as u32);
    (waited / 8).clamp(PAUSE_MIN, longest)
}

/// An empty host stands for that of the node which named it.
pub(crate) fn address(host: &str, port: u16, author: SocketAddr) -> Option<SocketAddr> {
    let ip = if host.is_empty() {
        author.ip()
    } else {
        host.trim_matches(['[', ']']).parse().ok()?
    };
    Some(SocketAddr::new(ip, port))
}

fn code(error: &str) -> &str {
    error.split_once(' ').map_or(error, |(code, _)| code)
}

/// Reads `MOVED slot host:port` or `ASK slot host:port`.
fn redirection(error: &str, author: SocketAddr) -> Option<Redirection> {
    let (_slot, target) = error
        .strip_prefix("MOVED ")
        .or(error.strip_prefix("ASK "))?
        .split_once(' ')?;
    let (host, port) = target.rsplit_once(':')?;
    Some(Redirection {
        to: address(host, port.parse().ok()?, author)?,
        is_ask: code(error) == "ASK",
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deaths_from_before_a_requests_trouble_excuse_nothing() {
        for (earlier_by, is_permitted) in [(SAME_FAULT, true), (2 * SAME_FAULT, false)] {
            let (mut losses, mut departures) = (Losses::default(), Departures::default());
            departures.note(9, None);
            tokio::time::advance(earlier_by).await;
            for node in 0..3 {
                losses.note(node);
                departures.note(node, None);
            }
            assert_eq!(losses.permit(&3, &departures).is_ok(), is_permitted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_loss_that_is_noted_late_keeps_the_excuse_of_its_own_fault_only() {
        for (earlier_by, is_permitted) in [(Duration::ZERO, true), (2 * SAME_FAULT, false)] {
            let (mut losses, mut departures) = (Losses::default(), Departures::default());
            departures.note(9, None);
            tokio::time::advance(earlier_by).await;
            for node in 0..3 {
                departures.note(node, None);
                tokio::time::advance(2 * SAME_FAULT).await;
                losses.note(node);
                losses.backdate(&departures);
            }
            assert_eq!(losses.permit(&3, &departures).is_ok(), is_permitted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn masters_that_were_only_paused_are_excused_up_to_a_bound() {
        let (mut losses, mut departures) = (Losses::default(), Departures::default());
        for node in 1..=DEATHS_MAX + EXCUSED_MAX {
            assert!(losses.permit(&node, &departures).is_ok(), "{node}");
            losses.note(node);
            departures.note(node, Some(node as u32));
            departures.note_living(&[node as u32 - 1]);
        }
        assert!(losses.permit(&0, &departures).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_start_short_again_at_a_new_owner() {
        let mut retries = Retries::new(Instant::now(), Duration::from_secs(30));
        let mut pause_at = |port| {
            let (refusal, node) = (Error::NoEffect("TRYAGAIN".into()), ([127, 0, 0, 1], port));
            retries
                .after(refusal, Some(node.into()), 0, Instant::now())
                .unwrap()
                .at
                - Instant::now()
        };
        pause_at(1);
        tokio::time::advance(Duration::from_millis(400)).await;
        assert_eq!([pause_at(1), pause_at(2)], [PAUSE_MAX, PAUSE_MIN]);
    }

    /// Each master dies of the request, and an unrelated node leaves the map each time.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the request has killed 6 masters")]
    async fn known_bug_a_request_that_kills_its_master_is_repeated_on_six() {
        let (mut losses, mut departures) = (Losses::default(), Departures::default());
        let kills = |master: &u32| {
            let is_sent = losses.permit(master, &departures).is_ok();
            losses.note(*master);
            departures.note(*master, None);
            departures.note(master + 100, None);
            is_sent
        };
        let killed = (0..20).take_while(kills).count();
        assert!(killed <= 1, "the request has killed {killed} masters");
    }
}
