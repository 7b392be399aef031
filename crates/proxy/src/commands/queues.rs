//! Pops and moves of lists whose keys are in several slots. Job queues that were written for a
//! lone server use them.

use super::blocking::Blocking;
use crate::cluster::Cluster;
use crate::replies::{self, unexpected, unless_error};
use crate::request::{Kind, Origin, Request};
use futures_util::future::{select_all, try_join_all};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::pin::pin;
use tokio::time::{Instant, sleep_until};

/// A client that waits for several lists takes a connection to a node for each.
pub const LISTS_MAX: usize = 64;

/// The reply, or None if the client hung up first and nothing was popped.
type Popped = Result<Option<Vec<u8>>, Error>;

/// `BLPOP` and `BRPOP`. It pops from one list at a time, so it never gets two elements.
pub async fn pop_first(
    entry: &'static Entry,
    args: Args<'_>,
    cluster: &Cluster,
    mut origin: Origin,
    cancelled: impl Future<Output = ()>,
) -> Popped {
    let (keys, timeout) = (&args[1..args.len() - 1], args[args.len() - 1]);
    let first = Blocking::new(entry, Slot::of(keys[0]), &[args[0], keys[0], timeout]);
    let first = first.ok_or_else(unexpected)?;
    let Some(wait) = first.wait() else {
        // The node says what is wrong with the timeout.
        return first.run(cluster, origin, cancelled).await;
    };
    let (end, mut cancelled) = (Instant::now() + wait, pin!(cancelled));
    let is_left = Keyword::new(args[0]).as_str() == "blpop";
    loop {
        if let Some(key) = first_filled(keys, cluster, origin).await? {
            let pop = Command::write(if is_left { "LPOP" } else { "RPOP" }, key);
            let element = write(key, &pop, cluster, origin).await?;
            if let Some(element) = frames::string(&element) {
                return Ok(Some(replies::build(false, |it| it.bulks(&[key, element]))));
            }
        }
        let waits = keys
            .iter()
            .map(|key| Box::pin(await_element(key, cluster, origin)));
        tokio::select! {
            biased;
            () = cancelled.as_mut() => return Ok(None),
            () = sleep_until(end) => {
                return Ok(Some(replies::build(origin.caller.resp3, |it| it.null_array())));
            }
            (found, ..) = select_all(waits) => found?,
        }
        origin.arrived = Instant::now();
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

/// Returns when the list has an element. Moving that to where it already is changes nothing, so
/// this may be repeated, or dropped at any time.
async fn await_element(key: &[u8], cluster: &Cluster, origin: Origin) -> Result<(), Error> {
    let words: [&[u8]; _] = [b"BLMOVE", key, key, b"LEFT", b"LEFT", b"0"];
    let entry = Entry::named(words[0]).ok_or_else(unexpected)?;
    let blocking = Blocking::new(entry, Slot::of(key), &words).ok_or_else(unexpected)?;
    let reply = blocking
        .harmless()
        .run(cluster, origin, std::future::pending());
    reply.await?.map(unless_error).transpose().map(drop)
}

/// `LMOVE` and its kin, with `--split-writes`.
///
/// The element goes to a *transit list* in its own slot, is pushed onto the destination, and is then
/// deleted from there. So no two clients get it, and it is not destroyed if the proxy dies.
pub async fn move_element(
    entry: &'static Entry,
    args: Args<'_>,
    cluster: &Cluster,
    origin: Origin,
    cancelled: impl Future<Output = ()>,
) -> Popped {
    let (source, destination, slot) = (args[1], args[2], Slot::of(args[1]));
    let transit = format!("{}-moving-{:032x}", slot.some_key(), fastrand::u128(..));
    let mut words = args.to_vec();
    words[2] = transit.as_bytes();
    let reply = match Blocking::new(entry, slot, &words) {
        Some(blocking) => blocking.run(cluster, origin, cancelled).await?,
        None => Some(write(source, &Command::from_words(&words), cluster, origin).await?),
    };
    let Some(element) = reply.as_deref().and_then(frames::string) else {
        return Ok(reply);
    };
    let origin = Origin {
        arrived: Instant::now(),
        ..origin
    };
    let (from, to) = match args {
        [_, _, _, from, to, ..] => (*from, *to),
        _ => (&b"RIGHT"[..], &b"LEFT"[..]),
    };
    // The move has begun to take effect, so no later step may be passed on as refused.
    let finish = async |key: &[u8], command: Command| {
        let request = Request::new(Slot::of(key), Kind::Write, &command);
        let mut attempts = request.attempts(cluster, origin);
        attempts.retries.in_doubt = true;
        let reply = attempts.run(&request).await;
        reply.map_err(|why| Error::Unknown(format!("the element may be left in {transit}: {why}")))
    };
    let push = if to.eq_ignore_ascii_case(b"left") {
        "LPUSH"
    } else {
        "RPUSH"
    };
    let pushed = finish(destination, Command::write(push, destination).arg(element)).await?;
    if frames::error(&pushed).is_some() {
        let put_back = Command::write("LMOVE", &transit)
            .arg(source)
            .arg("LEFT")
            .arg(from);
        finish(source, put_back).await?;
        return Ok(Some(pushed));
    }
    finish(source, Command::write("DEL", &transit)).await?;
    Ok(reply)
}

async fn write(
    key: &[u8],
    command: &Command,
    cluster: &Cluster,
    origin: Origin,
) -> Result<Vec<u8>, Error> {
    unless_error(
        Request::new(Slot::of(key), Kind::Write, command)
            .run(cluster, origin)
            .await?,
    )
}
