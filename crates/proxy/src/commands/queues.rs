//! Pops and moves of lists whose keys are in several slots. Job queues that were written for a
//! lone server use them.

use super::blocking::Blocking;
use crate::clients::{Client, Latch};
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
use std::rc::Rc;
use tokio::task::spawn_local;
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
///
/// A task of its own does that, so that the element leaves the transit list even if the client has
/// gone, or has been told that the time is up.
pub fn move_element(
    entry: &'static Entry,
    args: Args<'_>,
    cluster: Rc<Cluster>,
    client: Rc<Client>,
    origin: Origin,
) -> impl Future<Output = Popped> + use<> {
    let slot = Slot::of(args[1]);
    let job = Move {
        entry,
        words: args.iter().map(|word| word.to_vec()).collect(),
        transit: format!("{}-moving-{:032x}", slot.some_key(), fastrand::u128(..)),
        cluster,
        origin,
        overdue: Rc::default(),
    };
    let overdue = job.overdue.clone();
    let task = spawn_local(async move {
        job.run(&client).await.map_err(|error| match error {
            Error::Unknown(why) => {
                tracing::warn!(key = job.transit, why, "an element may be left in transit");
                Error::Unknown(format!("the element may be left in {}: {why}", job.transit))
            }
            error => error,
        })
    });
    async move {
        tokio::select! {
            biased;
            moved = task => moved.map_err(|_| Error::Unknown("the proxy is stopping".into()))?,
            () = overdue.wait() => Err(Error::Unknown(
                "the proxy goes on until the element is in one of the two lists".into(),
            )),
        }
    }
}

struct Move {
    entry: &'static Entry,
    words: Vec<Vec<u8>>,
    transit: String,
    cluster: Rc<Cluster>,
    origin: Origin,
    /// A step is in doubt at its timeout, and the client waits no longer.
    overdue: Rc<Latch>,
}

impl Move {
    async fn run(&self, client: &Client) -> Popped {
        let args: Vec<_> = self.words.iter().map(Vec::as_slice).collect();
        let (source, destination) = (args[1], args[2]);
        let reply = self.take(&args, client).await?;
        let Some(element) = reply.as_deref().and_then(frames::string) else {
            return Ok(reply);
        };
        let (from, to) = match args[..] {
            [_, _, _, from, to, ..] => (from, to),
            _ => (&b"RIGHT"[..], &b"LEFT"[..]),
        };
        let is_left = to.eq_ignore_ascii_case(b"left");
        let push = Command::write(if is_left { "LPUSH" } else { "RPUSH" }, destination);
        let pushed = self.step(destination, push.arg(element), Instant::now(), false);
        let (clear, result) = match pushed.await {
            Ok(_) => (Command::write("DEL", &self.transit), Ok(reply)),
            Err(error @ Error::Unknown(_)) => return Err(error),
            Err(refusal) => {
                let put_back = Command::write("LMOVE", &self.transit).arg(source);
                (put_back.arg("LEFT").arg(from), Err(refusal))
            }
        };
        match self.step(source, clear, Instant::now(), true).await {
            Ok(_) => result,
            Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => {
                Err(Error::Unknown(why))
            }
        }
    }

    /// Moves the element to the transit list.
    async fn take(&self, args: Args<'_>, client: &Client) -> Popped {
        let mut words = args.to_vec();
        words[2] = self.transit.as_bytes();
        let Some(blocking) = Blocking::new(self.entry, Slot::of(args[1]), &words) else {
            let command = Command::from_words(&words);
            let taken = self.step(args[1], command, self.origin.arrived, false);
            return taken.await.map(Some);
        };
        let cancelled = async {
            tokio::select! {
                () = client.ending.wait() => {}
                () = self.overdue.wait() => {}
            }
        };
        let blocking = blocking.outlasting_doubt(&self.overdue);
        blocking.run(&self.cluster, self.origin, cancelled).await
    }

    /// A write that is tried for as long as it is in doubt. With `must_succeed`, it is tried again
    /// after refusals too, and through any number of deaths.
    async fn step(
        &self,
        key: &[u8],
        command: Command,
        arrived: Instant,
        must_succeed: bool,
    ) -> Result<Vec<u8>, Error> {
        let request = Request::new(Slot::of(key), Kind::Write, &command);
        let origin = Origin {
            arrived,
            ..self.origin
        };
        let mut attempts = request.attempts(&self.cluster, origin);
        attempts.outlast_doubt(&self.overdue);
        (attempts.retries.in_doubt, attempts.is_innocent) = (must_succeed, must_succeed);
        unless_error(attempts.run(&request).await?)
    }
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
