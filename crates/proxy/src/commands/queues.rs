//! Pops and moves of lists whose keys are in several slots. Job queues that were written for a
//! lone server use them.

use super::blocking::Blocking;
use super::transit::{Steps, Transit};
use crate::clients::Client;
use crate::cluster::Cluster;
use crate::pipeline::Pipeline;
use crate::replies::{self, mistake, unexpected, unless_error};
use crate::request::{Kind, Origin, Request};
use foldhash::HashMap;
use futures_util::future::{select_all, try_join_all};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_protocol::late::GRACE;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

/// A client that waits for several lists takes a connection to a node for each.
pub const LISTS_MAX: usize = 64;
/// A blocking command whose client has hung up still takes an element that it can get within this time.
const LAST_CHANCE: Duration = Duration::from_millis(250);

/// The reply, or None if the client hung up first and nothing was popped.
type Popped = Result<Option<Vec<u8>>, Error>;

/// `BLPOP` and `BRPOP`. It pops from one list at a time, so it never gets two elements.
pub async fn pop_first(
    entry: &'static Entry,
    args: Args<'_>,
    cluster: &Cluster,
    client: &Client,
    mut origin: Origin,
) -> Popped {
    let (keys, timeout) = (&args[1..args.len() - 1], args[args.len() - 1]);
    let first = Blocking::new(entry, Slot::of(keys[0]), &[args[0], keys[0], timeout]);
    let first = first.ok_or_else(unexpected)?;
    let Some(wait) = first.wait() else {
        // The node says what is wrong with the timeout.
        return first.run(cluster, origin, client.ending.wait()).await;
    };
    let end = Instant::now() + wait;
    let is_left = Keyword::new(args[0]).as_str() == "blpop";
    loop {
        let mut has_left = std::pin::pin!(await_departure(client, origin));
        let filled = tokio::select! {
            biased;
            () = has_left.as_mut() => return Ok(None),
            filled = first_filled(keys, cluster, origin) => filled?,
        };
        if let Some(key) = filled {
            let pop = Command::write(if is_left { "LPOP" } else { "RPOP" }, key);
            let element = write(key, &pop, cluster, origin, has_left).await?;
            if let Some(element) = frames::string(&element) {
                return Ok(Some(replies::build(false, |it| it.bulks(&[key, element]))));
            }
        }
        let waits = keys
            .iter()
            .map(|key| Box::pin(await_element(key, cluster, origin)));
        tokio::select! {
            biased;
            () = client.ending.wait() => return Ok(None),
            () = sleep_until(end) => {
                return Ok(Some(replies::build(origin.caller.resp3, |it| it.null_array())));
            }
            (found, ..) = select_all(waits) => found?,
        }
        origin.arrived = Instant::now();
    }
}

/// After this, an element may be one that has come since the client left, and nobody would get it. A
/// client that has hung up at once may still be reading, and so gets some time.
async fn await_departure(client: &Client, origin: Origin) {
    client.ending.wait().await;
    if origin.arrived.elapsed() < GRACE {
        sleep_until(origin.arrived + LAST_CHANCE).await;
    }
}

async fn first_filled<'k>(
    keys: Args<'k>,
    cluster: &Cluster,
    origin: Origin,
) -> Result<Option<&'k [u8]>, Error> {
    let has_elements = async |key: &&[u8]| {
        let length = Command::read("LLEN", key);
        let length = Request::new(Slot::of(key), Kind::Read, &length)
            .run(cluster, origin)
            .await?;
        // A key of another type counts, so that its pop gives the error.
        Ok::<_, Error>(frames::integer(&length) != Some(0))
    };
    let filled = try_join_all(keys.iter().map(has_elements)).await?;
    Ok(filled.iter().position(|&it| it).map(|at| keys[at]))
}

/// Returns when the list has an element.
async fn await_element(key: &[u8], cluster: &Cluster, origin: Origin) -> Result<(), Error> {
    let reply = stay_in_place(key, b"0")?.run(cluster, origin, std::future::pending());
    reply.await?.map(unless_error).transpose().map(drop)
}

/// Moving an element to where it already is changes nothing, so this may be repeated, or dropped at
/// any time.
fn stay_in_place(key: &[u8], timeout: &[u8]) -> Result<Blocking, Error> {
    let words: [&[u8]; _] = [b"BLMOVE", key, key, b"LEFT", b"LEFT", timeout];
    let entry = Entry::named(words[0]).ok_or_else(unexpected)?;
    let blocking = Blocking::new(entry, Slot::of(key), &words).ok_or_else(unexpected)?;
    Ok(blocking.harmless())
}

/// For each list, the blocked moves that wait for it. Only the first waits at the node, or each new
/// element would wake them all.
#[derive(Default)]
pub struct Lines(RefCell<HashMap<Vec<u8>, Weak<Mutex<()>>>>);

impl Lines {
    fn of(&self, key: &[u8]) -> Rc<Mutex<()>> {
        let mut lines = self.0.borrow_mut();
        if lines.len() == lines.capacity() {
            lines.retain(|_, line| line.strong_count() > 0);
        }
        lines.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Rc::default();
            lines.insert(key.to_vec(), Rc::downgrade(&line));
            line
        })
    }
}

/// `LMOVE` and its kin, with `--split-writes`. Its steps are in [`transit`](super::transit).
///
/// A task of its own makes them, so that the element ends in a list even if the client has gone.
pub fn move_element(
    entry: &'static Entry,
    args: Args<'_>,
    (cluster, lines): (Rc<Cluster>, &Lines),
    pipeline: Rc<Pipeline>,
    origin: Origin,
) -> Result<impl Future<Output = Popped> + use<>, Error> {
    let end = |word: &[u8]| {
        let mut ends = ["LEFT", "RIGHT"].into_iter();
        let end = ends.find(|it| word.eq_ignore_ascii_case(it.as_bytes()));
        end.ok_or_else(|| mistake("ERR syntax error"))
    };
    let (from, to) = match args {
        [_, _, _, from, to, ..] => (end(from)?, end(to)?),
        _ => ("RIGHT", "LEFT"),
    };
    let blocking = entry.timeout.map(|_| {
        stay_in_place(args[1], args[args.len() - 1]).map(|wait| (wait, lines.of(args[1])))
    });
    let blocking = blocking.transpose()?;
    let job = Move {
        source: (args[1].to_vec(), from),
        destination: (args[2].to_vec(), to),
        blocks: blocking.is_some(),
        cluster,
        client: pipeline.host.output.client().clone(),
    };
    let task = spawn_local(async move {
        // Its writes are cleared only for as long as that lives.
        let _pipeline = pipeline;
        match blocking {
            Some((wait, line)) => job.run_when_filled(wait, &line, origin).await,
            None => (job.run(origin).await).map(|moved| {
                moved.or_else(|| Some(replies::build(origin.caller.resp3, |it| it.null())))
            }),
        }
    });
    Ok(async { (task.await).map_err(|_| Error::Unknown("the proxy is stopping".into()))? })
}

struct Move {
    /// Each with its end.
    source: (Vec<u8>, &'static str),
    destination: (Vec<u8>, &'static str),
    blocks: bool,
    cluster: Rc<Cluster>,
    /// A proxy that is stopping waits for as long as it has clients.
    client: Rc<Client>,
}

/// How an attempt at a move has ended.
enum Moved {
    /// With this reply.
    Element(Vec<u8>),
    Nothing,
    /// It was so slow that some proxy took it for abandoned.
    Stopped,
}

impl Move {
    async fn run_when_filled(&self, wait: Blocking, line: &Mutex<()>, origin: Origin) -> Popped {
        let (cluster, ending, mut origin) = (&*self.cluster, &self.client.ending, origin);
        let end = Instant::now() + wait.wait().unwrap_or_default();
        if wait.wait().is_none() {
            // The node says what is wrong with the timeout, or else does the waiting.
            let reply = wait.run(cluster, origin, ending.wait()).await?;
            reply.map(unless_error).transpose()?;
            origin.arrived = Instant::now();
        }
        loop {
            if let Some(reply) = self.run(origin).await? {
                return Ok(Some(reply));
            }
            let filled = async {
                let blocked = cluster.counters.blocked.raise();
                let _first = line.lock().await;
                drop(blocked);
                await_element(&self.source.0, cluster, origin).await
            };
            tokio::select! {
                biased;
                () = ending.wait() => return Ok(None),
                () = sleep_until(end) => {
                    return Ok(Some(replies::build(origin.caller.resp3, |it| it.null_array())));
                }
                filled = filled => filled?,
            }
            origin.arrived = Instant::now();
        }
    }

    /// None if the source is empty, or if the element may have come after the client had left.
    async fn run(&self, origin: Origin) -> Result<Option<Vec<u8>>, Error> {
        let (cluster, source) = (&*self.cluster, [&self.source.0[..]]);
        while first_filled(&source, cluster, origin).await?.is_some() {
            if self.is_abandoned(origin) {
                break;
            }
            match self.try_once(origin).await? {
                Moved::Element(reply) => return Ok(Some(reply)),
                Moved::Nothing => break,
                Moved::Stopped if origin.arrived.elapsed() < cluster.timeout => {}
                Moved::Stopped => return Err(Error::NoEffect("the move took too long".into())),
            }
        }
        Ok(None)
    }

    fn is_abandoned(&self, origin: Origin) -> bool {
        let has_stalled = origin.arrived.elapsed() >= LAST_CHANCE;
        self.client.is_dismissed.is_set()
            || self.blocks && has_stalled && self.client.ending.is_set()
    }

    async fn try_once(&self, origin: Origin) -> Result<Moved, Error> {
        let (cluster, transit) = (
            &*self.cluster,
            Transit::new(&self.source.0, &self.destination.0),
        );
        let steps = Steps {
            transit,
            cluster,
            origin,
        };
        match steps.expect().await {
            Ok(()) => {}
            Err(Error::Unknown(why)) => {
                self.settle_later(transit);
                return Err(Error::NoEffect(why));
            }
            Err(refusal) => return Err(refusal),
        }
        let taken = steps.take(&self.source.0, self.source.1).await;
        let is_taken = (taken.as_ref()).is_ok_and(|reply| !frames::is_nil(reply));
        let moved = match taken {
            Ok(_) if self.is_abandoned(origin) => Ok(Moved::Nothing),
            Ok(reply) => self.deliver(steps, reply).await,
            Err(error) => Err(error),
        };
        let cleared = match &moved {
            Err(error @ Error::Unknown(_)) => Err(error.clone()),
            Ok(Moved::Element(_)) => steps.clear_source(true).await,
            // The destination may have used up the time.
            _ if is_taken => {
                let steps = Steps::from_now(transit, cluster, origin.caller);
                steps.clear_source(false).await
            }
            _ => steps.clear_source(false).await,
        };
        if cleared.is_err() || steps.clear_destination().await.is_err() {
            self.settle_later(transit);
        }
        match cleared {
            Err(error) if is_taken && !matches!(moved, Ok(Moved::Element(_))) => {
                Err(Error::Unknown(format!(
                    "the element will be in one of the two lists: {error}"
                )))
            }
            _ => moved,
        }
    }

    async fn deliver(&self, steps: Steps<'_>, taken: Vec<u8>) -> Result<Moved, Error> {
        let Some(element) = frames::string(&taken) else {
            return Ok(Moved::Nothing);
        };
        let (destination, end) = &self.destination;
        Ok(match steps.push(destination, end, element).await? {
            true => Moved::Element(taken),
            false => Moved::Stopped,
        })
    }

    fn settle_later(&self, transit: Transit) {
        let (cluster, client) = (self.cluster.clone(), self.client.clone());
        spawn_local(async move {
            transit.settle_soon(&cluster).await;
            drop(client);
        });
    }
}

/// Once `cancelled`, it is not sent again. The reply is then empty unless it has run.
async fn write(
    key: &[u8],
    command: &Command,
    cluster: &Cluster,
    origin: Origin,
    cancelled: impl Future<Output = ()>,
) -> Result<Vec<u8>, Error> {
    let request = Request::new(Slot::of(key), Kind::Write, command);
    let mut attempts = request.attempts(cluster, origin);
    tokio::select! {
        biased;
        () = cancelled => {}
        reply = attempts.run(&request) => return unless_error(reply?),
    }
    unless_error(attempts.settle().await?.unwrap_or_default())
}
