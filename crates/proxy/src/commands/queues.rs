//! Pops and moves of lists whose keys are in several slots. Job queues that were written for a
//! lone server use them.

use super::blocking::Blocking;
use crate::clients::{Client, Latch};
use crate::cluster::Cluster;
use crate::replies::{self, unexpected, unless_error};
use crate::request::{Attempts, Kind, Origin, Request};
use futures_util::future::{select_all, try_join_all};
use scatterback_client::routing::Ticket;
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

/// A client that waits for several lists takes a connection to a node for each.
pub const LISTS_MAX: usize = 64;

/// Pushes an element, and leaves a mark if that has worked.
const PUSH: &str = "local length = redis.pcall(ARGV[1], KEYS[1], ARGV[2]) \
    if type(length) == 'number' then redis.call('SET', KEYS[2], '') end return length";
/// The code that says that a step may have run, but that no attempt at it can run any more.
const FORGOTTEN: &str = "FORGOTTEN";
/// Before a step that has failed is made anew.
const INSIST_PAUSE: Duration = Duration::from_millis(100);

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
/// The push leaves a *mark* in the destination's slot, which is deleted last. These two keys tell how
/// far the move has got, even when the nodes have forgotten the receipts of its steps.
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
    let id = fastrand::u128(..);
    let name_beside = |key| format!("{}-moving-{id:032x}", Slot::of(key).some_key());
    let job = Move {
        entry,
        words: args.iter().map(|word| word.to_vec()).collect(),
        transit: name_beside(args[1]),
        mark: name_beside(args[2]) + "-arrived",
        is_settled: Cell::new(false),
        cluster,
        origin,
        overdue: Rc::default(),
    };
    let overdue = job.overdue.clone();
    let task = spawn_local(async move {
        let moved = job.run(&client).await;
        job.is_settled.set(!matches!(moved, Err(Error::Unknown(_))));
        moved.map_err(|error| match error {
            Error::Unknown(why) => {
                tracing::warn!(key = job.transit, why, "a move is given up");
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
    mark: String,
    is_settled: Cell<bool>,
    cluster: Rc<Cluster>,
    origin: Origin,
    /// A step is in doubt at its timeout, and the client waits no longer.
    overdue: Rc<Latch>,
}

/// That also happens when the proxy stops.
impl Drop for Move {
    fn drop(&mut self) {
        if !self.is_settled.get() {
            let (key, mark) = (&self.transit, &self.mark);
            tracing::warn!(key, mark, "an element may be left in transit");
        }
    }
}

impl Move {
    async fn run(&self, client: &Client) -> Popped {
        let args: Vec<_> = self.words.iter().map(Vec::as_slice).collect();
        let (source, destination) = (args[1], args[2]);
        let reply = match self.take(&args, client).await {
            Err(Error::Unknown(why)) if why.starts_with(FORGOTTEN) => {
                let look = Command::read("LINDEX", &self.transit).number(0);
                let found = self.insist(source, &look, None).await?;
                frames::string(&found).ok_or(Error::NoEffect(why))?;
                Some(found)
            }
            taken => taken?,
        };
        let Some(element) = reply.as_deref().and_then(frames::string) else {
            return Ok(reply);
        };
        let (from, to) = match args[..] {
            [_, _, _, from, to, ..] => (from, to),
            _ => (&b"RIGHT"[..], &b"LEFT"[..]),
        };
        let is_left = to.eq_ignore_ascii_case(b"left");
        let push = if is_left { "LPUSH" } else { "RPUSH" };
        match self.push(push, destination, element).await {
            Ok(()) => {
                for key in [&self.transit, &self.mark] {
                    let delete = Command::write("DEL", key);
                    self.insist(key.as_bytes(), &delete, None).await?;
                }
                Ok(reply)
            }
            Err(error @ Error::Unknown(_)) => Err(error),
            Err(refusal) => {
                let put_back = Command::write("LMOVE", &self.transit).arg(source);
                let put_back = put_back.arg("LEFT").arg(from);
                self.insist(source, &put_back, None).await?;
                Err(refusal)
            }
        }
    }

    async fn push(&self, push: &str, destination: &[u8], element: &[u8]) -> Result<(), Error> {
        let script = Command::keyless("EVAL").arg(PUSH).number(2);
        let script = script
            .arg(destination)
            .arg(&self.mark)
            .arg(push)
            .arg(element);
        let request = Request::new(Slot::of(destination), Kind::Write, &script);
        let mut attempts = self.attempts(&request, Instant::now());
        let why = match attempts.run(&request).await.and_then(unless_error) {
            Err(Error::Unknown(why)) => why,
            pushed => return pushed.map(drop),
        };
        // The node has forgotten the push, or is too old to say what became of it. Looking under the
        // same sender's next number keeps it from running afterwards.
        let look = Command::read("EXISTS", &self.mark);
        let found = self.insist(destination, &look, attempts.retries.ticket.take());
        match frames::integer(&found.await?) {
            Some(0) => Err(Error::NoEffect(why)),
            _ => Ok(()),
        }
    }

    /// Moves the element to the transit list.
    async fn take(&self, args: Args<'_>, client: &Client) -> Popped {
        let mut words = args.to_vec();
        words[2] = self.transit.as_bytes();
        let Some(blocking) = Blocking::new(self.entry, Slot::of(args[1]), &words) else {
            let command = Command::from_words(&words);
            let request = Request::new(Slot::of(args[1]), Kind::Write, &command);
            let mut attempts = self.attempts(&request, self.origin.arrived);
            return unless_error(attempts.run(&request).await?).map(Some);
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

    /// For a command that may run twice. It is tried again after refusals too, and through any number
    /// of deaths. If it fails all the same, the move is in doubt.
    async fn insist(
        &self,
        key: &[u8],
        command: &Command,
        mut earlier: Option<Ticket>,
    ) -> Result<Vec<u8>, Error> {
        let request = Request::new(Slot::of(key), Kind::Write, command);
        loop {
            let mut attempts = self.attempts(&request, Instant::now());
            (attempts.retries.in_doubt, attempts.is_innocent) = (true, true);
            if let Some(mut ticket) = earlier {
                ticket.renew();
                attempts.retries.ticket = Some(ticket);
            }
            let why = match attempts.run(&request).await.and_then(unless_error) {
                Ok(reply) => return Ok(reply),
                Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => why,
            };
            if !why.starts_with(FORGOTTEN) && !why.starts_with("NOPERM") {
                return Err(Error::Unknown(why));
            }
            earlier = attempts.retries.ticket.take();
            if let Some(ticket) = &mut earlier {
                ticket.postdate(&why);
            }
            sleep(INSIST_PAUSE).await;
        }
    }

    /// For a step, which is tried for as long as it is in doubt.
    fn attempts(&self, request: &Request, arrived: Instant) -> Attempts<'_> {
        let origin = Origin {
            arrived,
            ..self.origin
        };
        let mut attempts = request.attempts(&self.cluster, origin);
        attempts.outlast_doubt(&self.overdue);
        attempts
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
