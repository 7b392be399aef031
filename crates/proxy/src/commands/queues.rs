//! Blocking commands whose keys are in several slots. Job queues that were written for a lone server use them.

use super::blocking::Blocking;
use super::plan::attempts_across;
use crate::clients::Client;
use crate::cluster::Cluster;
use crate::replies::{self, unexpected, unless_error};
use crate::request::{Attempts, Kind, Origin, Request};
use foldhash::HashMap;
use futures_util::future::{select_all, try_join_all};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_protocol::late::GRACE;
use scatterback_resp::frames;
use scatterback_resp::shape::Split;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// A client that waits for several lists takes a connection to a node for each.
pub const LISTS_MAX: usize = 64;
/// A blocking command whose client has hung up still takes an element that it can get within this time.
const LAST_CHANCE: Duration = Duration::from_millis(250);
/// A command for which no node can wait is tried this often.
const POLL: Duration = Duration::from_millis(50);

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
            let pop = Request::new(Slot::of(key), Kind::Write, &pop);
            let element = send(&pop, pop.attempts(cluster, origin), has_left).await?;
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

/// Any other blocking command. It is run across slots, where it does not block, until it finds something.
pub async fn block_across(
    entry: &'static Entry,
    args: Args<'_>,
    (cluster, lines): (&Cluster, &Lines),
    client: &Client,
    mut origin: Origin,
) -> Popped {
    let source = entry.keys_in(args).next().ok_or_else(unexpected)?;
    let home = Slot::of(source);
    let mut blocking = Blocking::new(entry, home, args).ok_or_else(unexpected)?;
    blocking.pin_stream_ends(cluster, origin).await?;
    let end = Instant::now() + blocking.wait().unwrap_or_default();
    let command = Command::across(home, &[], &[blocking.waiting_for(POLL)], false);
    let request = Request::new(home, Kind::of(entry.writes), &command);
    loop {
        let attempts = attempts_across(&request, cluster, origin);
        let reply = send(&request, attempts, await_departure(client, origin)).await?;
        if reply.is_empty() || !frames::is_nil(&reply) {
            return Ok(Some(reply).filter(|it| !it.is_empty()));
        }
        let filled = async {
            let blocked = cluster.counters.blocked.raise();
            if entry.split != Some(Split::Move) {
                sleep(POLL).await;
                return Ok(());
            }
            let line = lines.of(source);
            let _first = line.lock().await;
            drop(blocked);
            await_element(source, cluster, origin).await
        };
        tokio::select! {
            biased;
            () = client.ending.wait() => return Ok(None),
            () = sleep_until(end) => {
                return Ok(Some(replies::build(origin.caller.resp3, |it| it.null_array())));
            }
            filled = filled => filled?,
        }
        origin.arrived = Instant::now();
    }
}

/// Once `cancelled`, it is not sent again. The reply is then empty unless it has run.
async fn send(
    request: &Request<'_>,
    mut attempts: Attempts<'_>,
    cancelled: impl Future<Output = ()>,
) -> Result<Vec<u8>, Error> {
    tokio::select! {
        biased;
        () = cancelled => {}
        reply = attempts.run(request) => return unless_error(reply?),
    }
    match request.kind.writes() {
        true => unless_error(attempts.settle().await?.unwrap_or_default()),
        false => Ok(Vec::new()),
    }
}
