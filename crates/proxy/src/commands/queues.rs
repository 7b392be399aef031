//! Blocking commands whose keys are in several slots. Job queues that were written for a lone server use them.

use super::bells::{Bells, Listener};
use super::blocking::Blocking;
use super::claims::Claims;
use super::plan::attempts_across;
use super::waiters;
use crate::clients::{Client, Latch};
use crate::cluster::{Caller, Cluster};
use crate::machine::{GIVEN_UP, Routes};
use crate::replies::{self, unexpected, unless_error};
use crate::request::{Attempts, Body, Kind, Origin, Request};
use foldhash::HashMap;
use futures_util::future::{OptionFuture, maybe_done, select_all};
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::GRACE;
use scatterback_resp::frames;
use scatterback_resp::shape::{Keys, Split};
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::{Command as Entry, End};
use std::cell::RefCell;
use std::hash::Hash;
use std::ops::ControlFlow::{Break, Continue};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

/// A client that waits for several lists takes a connection to a node for each.
const LISTS_MAX: usize = 64;
/// So many clients' pops share a request across slots.
const POPS_AT_ONCE: usize = 64;
/// A blocking command whose client has hung up still takes an element that it can get within this time.
const LAST_CHANCE: Duration = Duration::from_millis(250);
/// Across slots a command does not block, so its timeout is only a word.
const ANY_TIMEOUT: Duration = Duration::from_millis(50);

/// The reply, or None if the client hung up first and nothing was popped.
type Popped = Result<Option<Vec<u8>>, Error>;

/// Whether it is a `BLPOP` or a `BRPOP` for each of whose lists a node can wait.
pub fn is_short_pop(entry: &Entry, args: Args) -> bool {
    entry.split == Some(Split::PopFirst) && entry.keys_in(args).count() <= LISTS_MAX
}

/// Pops from one list, without locks. None if it has popped nothing.
async fn pop_first(
    (name, key): (&[u8], &[u8]),
    cluster: &Cluster,
    client: &Client,
    origin: Origin,
) -> Popped {
    let mut has_left = std::pin::pin!(maybe_done(await_departure(client, origin)));
    let is_filled = tokio::select! {
        biased;
        () = has_left.as_mut() => false,
        is_filled = has_elements(key, cluster, origin) => is_filled?,
    };
    if !is_filled {
        return Ok(None);
    }
    // No claim holds up a blocking command, and in a transaction it does not block.
    let blocking = [Command::from_words(&[name, key, b"0"])];
    let pop = Request {
        slot: Slot::of(key),
        kind: Kind::Write,
        body: Body::Transaction(&blocking),
    };
    let mut reply = send(&pop, pop.attempts(cluster, origin), has_left.as_mut()).await?;
    while let Some(last) = frames::items(&reply).and_then(Iterator::last) {
        reply = unless_error(last.to_vec())?;
    }
    Ok(frames::string(&reply).map(|element| replies::build(false, |it| it.bulks(&[key, element]))))
}

/// After this, an element may be one that has come since the client left, and nobody would get it. A
/// client that has hung up at once may still be reading, and so gets some time.
async fn await_departure(client: &Client, origin: Origin) {
    client.ending.wait().await;
    if origin.arrived.elapsed() < GRACE {
        sleep_until(origin.arrived + LAST_CHANCE).await;
    }
}

async fn has_elements(key: &[u8], cluster: &Cluster, origin: Origin) -> Result<bool, Error> {
    let length = Command::read("LLEN", key);
    let length = Request::new(Slot::of(key), Kind::Read, &length)
        .run(cluster, origin)
        .await?;
    // A key of another type counts, so that its pop gives the error.
    Ok(frames::integer(&length) != Some(0))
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

#[derive(Default)]
pub struct Lines {
    /// For each list, the blocked commands that wait for it. Only the first waits at the node, or each new
    /// element would wake them all.
    by_list: Shared<Vec<u8>, Mutex<()>>,
    pools: Shared<(Caller, Vec<Vec<u8>>), Pool>,
    claims: Claims,
    /// For all other blocked commands.
    bells: Rc<Bells>,
}

/// Each value lasts for as long as somebody uses it.
struct Shared<K, V>(RefCell<HashMap<K, Weak<V>>>);

impl<K, V> Default for Shared<K, V> {
    fn default() -> Self {
        Shared(RefCell::default())
    }
}

impl<K: Eq + Hash, V: Default> Shared<K, V> {
    fn of(&self, key: K) -> Rc<V> {
        let mut all = self.0.borrow_mut();
        if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
        }
        all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let value = Rc::default();
            all.insert(key, Rc::downgrade(&value));
            value
        })
    }
}

/// The pops of one set of lists. Each request locks them all, so those that come meanwhile go together.
#[derive(Default)]
struct Pool {
    turn: Arc<Mutex<()>>,
    /// In the order in which they wait for that.
    pops: RefCell<Vec<Weak<Pop>>>,
}

struct Pop {
    command: Command,
    origin: Origin,
    has_left: Latch,
    reply: RefCell<Option<Result<Vec<u8>, Error>>>,
}

/// A session that is killed is dropped, and has no time to say that it has left.
struct Presence<'p>(&'p Pop);

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        self.0.has_left.set();
    }
}

impl Pool {
    /// As [`send`] does for the command alone.
    async fn pop(
        &self,
        (home, command): (Slot, Command),
        cluster: &Rc<Cluster>,
        client: &Client,
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (has_left, reply) = Default::default();
        let own = Rc::new(Pop {
            command,
            origin,
            has_left,
            reply,
        });
        self.pops.borrow_mut().push(Rc::downgrade(&own));
        let _presence = Presence(&own);
        let mut answered = std::pin::pin!(async {
            let turn = Rc::new(self.turn.clone().lock_owned().await);
            if own.reply.borrow().is_none()
                && let pops = self.unanswered(cluster)
                && pops.len() > 1
            {
                // It outlives this session, or the others' elements would be lost with that.
                let (cluster, turn) = (cluster.clone(), turn.clone());
                let shared = spawn_local(async move {
                    pop_together(home, &pops, &cluster, origin).await;
                    drop(turn);
                });
                (shared.await).map_err(|it| Error::Unknown(it.to_string()))?;
            }
            if let Some(reply) = own.reply.take() {
                return reply;
            }
            let command = Command::across(home, &[], std::slice::from_ref(&own.command), false);
            let request = Request::new(home, Kind::Write, &command);
            send(
                &request,
                attempts_across(&request, cluster, origin),
                own.has_left.wait(),
            )
            .await
        });
        tokio::select! {
            biased;
            () = await_departure(client, origin) => own.has_left.set(),
            reply = &mut answered => return reply,
        }
        answered.await
    }

    /// A shared request has only one client's stamp, so it is for none that has hung up.
    fn unanswered(&self, cluster: &Cluster) -> Vec<Rc<Pop>> {
        let mut pops = self.pops.borrow_mut();
        pops.retain(|it| it.strong_count() > 0);
        let is_wanted = |it: &Rc<Pop>| {
            it.reply.borrow().is_none()
                && !it.has_left.is_set()
                && !waiters::is_gone(cluster, it.origin)
        };
        Vec::from_iter(
            pops.iter()
                .filter_map(Weak::upgrade)
                .filter(is_wanted)
                .take(POPS_AT_ONCE),
        )
    }
}

/// If one of their clients leaves before it has run, or it is refused, they stay unanswered.
async fn pop_together(home: Slot, pops: &[Rc<Pop>], cluster: &Cluster, origin: Origin) {
    let commands = Vec::from_iter(pops.iter().map(|it| it.command.clone()));
    let command = Command::across(home, &[], &commands, true);
    let request = Request::new(home, Kind::Write, &command);
    let any_has_left =
        async { _ = select_all(pops.iter().map(|it| Box::pin(it.has_left.wait()))).await };
    let outcome = send(
        &request,
        attempts_across(&request, cluster, origin),
        any_has_left,
    )
    .await;
    let mut items = outcome.iter().filter_map(|it| frames::items(it)).flatten();
    for pop in pops {
        *pop.reply.borrow_mut() = match &outcome {
            Ok(_) | Err(Error::Server(_)) => items.next().map(|it| unless_error(it.to_vec())),
            Err(Error::NoEffect(_)) if pop.origin.arrived.elapsed() < cluster.timeout => None,
            Err(error) => Some(Err(error.clone())),
        };
    }
}

impl Lines {
    /// It never returns.
    pub async fn keep_telling(&self, cluster: &Cluster) {
        tokio::join!(
            self.claims.keep_telling(cluster),
            self.bells.keep_telling(cluster)
        );
    }

    async fn await_element(
        &self,
        key: &[u8],
        cluster: &Cluster,
        origin: Origin,
    ) -> Result<(), Error> {
        let (blocked, line) = (
            cluster.counters().blocked.raise(),
            self.by_list.of(key.to_vec()),
        );
        let _first = line.lock().await;
        drop(blocked);
        await_element(key, cluster, origin).await
    }
}

/// The command is run across slots, where it does not block, until it finds something. So it sees all its keys at
/// one instant.
pub async fn block_across(
    entry: &'static Entry,
    args: Args<'_>,
    (cluster, lines): (&Rc<Cluster>, &Lines),
    client: &Client,
    mut origin: Origin,
) -> Popped {
    let (keys, is_pop) = (
        Vec::from_iter(entry.keys_in(args)),
        is_short_pop(entry, args),
    );
    let home = Slot::of(keys.first().ok_or_else(unexpected)?);
    if is_pop {
        let first = Blocking::new(entry, home, &[args[0], keys[0], args[args.len() - 1]]);
        // The node says what is wrong with the timeout.
        if let Some(first) = first.filter(|it| it.wait().is_none()) {
            return first.run(cluster, origin, client.ending.wait()).await;
        }
    }
    let mut blocking = Blocking::new(entry, home, args).ok_or_else(unexpected)?;
    blocking.pin_stream_ends(cluster, origin).await?;
    let end = Instant::now() + blocking.wait().unwrap_or_default();
    let poll = blocking.waiting_for(ANY_TIMEOUT);
    let mut command = Command::across(home, &[], std::slice::from_ref(&poll), false);
    let mut lists = match entry.split {
        _ if is_pop => &keys[..],
        Some(Split::Move) => &keys[..1],
        _ => &[],
    };
    let mut pool = is_pop.then(|| {
        let mut names = Vec::from_iter(keys.iter().map(|it| it.to_vec()));
        names.sort_unstable();
        lines.pools.of((origin.caller, names))
    });
    let (mut claims, mut has_waited, mut wrong_type) = (Vec::new(), false, None);
    // A move takes nothing from its destination.
    let sources = if lists.is_empty() { &keys } else { lists };
    let mut listener = None;
    loop {
        let round = async {
            let tried_at = Instant::now();
            // An element of the first list is the right one whatever the others hold.
            if pool.is_some()
                && let Some(reply) = pop_first((args[0], keys[0]), cluster, client, origin).await?
            {
                return Ok(Break(Some(reply)));
            }
            let reply = match &pool {
                Some(pool) => {
                    pool.pop((home, poll.clone()), cluster, client, origin)
                        .await?
                }
                None => {
                    let request = Request::new(home, Kind::of(entry.writes), &command);
                    let attempts = attempts_across(&request, cluster, origin);
                    let passing =
                        OptionFuture::from(listener.as_ref().map(Listener::pass_rings_on));
                    tokio::select! {
                        biased;
                        reply = send(&request, attempts, await_departure(client, origin)) => reply?,
                        Some(never) = passing => match never {},
                    }
                }
            };
            if reply.is_empty() || !frames::is_nil(&reply) {
                return Ok(Break(Some(reply).filter(|it| !it.is_empty())));
            }
            has_waited = true;
            // A stream keeps its entries when they are read, so nothing would end the wait of a trim.
            let takes_elements = entry.writes && entry.keys != Keys::Streams;
            if claims.is_empty() && takes_elements {
                let of_scores = entry.end == Some(End::Scores);
                claims.extend(
                    sources
                        .iter()
                        .map(|it| lines.claims.add(origin.caller, it, of_scores)),
                );
            }
            if lists.is_empty() && listener.is_none() {
                listener = Some(lines.bells.listen(
                    origin.caller,
                    (entry, args),
                    sources,
                    tried_at,
                ));
            }
            let filled = async {
                if let Some(listener) = &listener {
                    let _blocked = cluster.counters().blocked.raise();
                    listener.rung(tried_at).await;
                    return Ok(());
                }
                let waits = lists
                    .iter()
                    .map(|it| Box::pin(lines.await_element(it, cluster, origin)));
                select_all(waits).await.0
            };
            tokio::select! {
                biased;
                () = client.ending.wait() => return Ok(Break(None)),
                () = sleep_until(end) => {
                    return Ok(Break(Some(replies::build(origin.caller.resp3, |it| it.null_array()))));
                }
                filled = filled => filled?,
            }
            // The proxy may have stood still, and found the element before the close.
            if waiters::is_gone(cluster, origin) {
                client.ending.set();
                return Ok(Break(None));
            }
            Ok(Continue(()))
        };
        match round.await {
            Ok(Break(reply)) => return Ok(reply),
            Ok(Continue(())) => {}
            // A client that waits goes on waiting while a key has another type. Only a trade can pass over that key.
            Err(Error::Server(why))
                if has_waited && wrong_type.is_none() && why.starts_with("WRONGTYPE") =>
            {
                (lists, pool, wrong_type) = (&[], None, Some(why));
                command = Command::resumed_across(home, &poll);
            }
            Err(Error::Server(why)) if why.starts_with("ERR syntax") => {
                return Err(Error::Server(wrong_type.unwrap_or(why)));
            }
            Err(error) => return Err(error),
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
    attempts.stamping.has_no_grace = true;
    tokio::select! {
        biased;
        () = cancelled => {}
        reply = attempts.run(request) => match reply {
            // An attempt has seen the close first.
            Err(Error::Unknown(why)) if why.ends_with(GIVEN_UP) => {
                return unless_error(attempts.settle().await?.ok_or(Error::Server(why))?);
            }
            reply => return unless_error(reply?),
        },
    }
    match request.kind.writes() {
        true => unless_error(attempts.settle().await?.unwrap_or_default()),
        false => Ok(Vec::new()),
    }
}
