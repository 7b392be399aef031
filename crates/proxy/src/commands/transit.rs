//! The steps of a move between two slots, and how any proxy settles one that is left unfinished.
//!
//! Each slot has a *ledger*, a hash with a field for each move that is under way from or to it.
//! Every step is atomic:
//!
//! 1. The destination's ledger notes that the element is expected.
//! 2. The element goes to a *transit list* in its own slot, and that slot's ledger notes where it was.
//! 3. If it is still expected, it is pushed, and noted as arrived.
//! 4. The transit list and its note are deleted.
//! 5. The destination's note is deleted.
//!
//! To settle a move, a proxy deletes a note that says "expected", so that step 3 can never happen, and
//! puts the element back. If the note says "arrived", it makes steps 4 and 5. A missing note also means
//! that the element goes back, since after step 5 there is none in transit.
//!
//! That is right at any time, however many proxies do it, and even if the move's own proxy is alive.
//! Time only decides when it is worth doing.

use crate::cluster::{Caller, Cluster};
use crate::replies::unless_error;
use crate::request::{Kind, Origin, Request};
use futures_util::{StreamExt, stream};
use scatterback_client::routing::Ticket;
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::slot::{Slot, SlotRange};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Between two readings of all ledgers.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);
/// A move that is found is left to its own proxy for this long, or for the timeout if that is less.
const GRACE: Duration = Duration::from_secs(5);
/// Before a proxy tries again to settle a move of its own.
const SETTLE_PAUSE: Duration = Duration::from_secs(1);
const MOVING: &str = "-moving-";
const NODES_AT_ONCE: usize = 8;
const LEDGERS_AT_ONCE: usize = 128;
const MOVES_AT_ONCE: usize = 32;

// In each script, KEYS[1] is the slot's ledger, and ARGV[1] is the move's name.
// The source's note has the end, the source's time to live, and its name. The transit list has a
// copy of it behind the element, since an accepted loss can take the ledger and spare the list.
const TAKE: &str = "local life = string.format(' %.0f ', redis.call('PTTL', KEYS[3])) \
    local note = ARGV[2] .. life .. KEYS[3] redis.call('HSET', KEYS[1], ARGV[1], note) \
    local element = redis.pcall('LMOVE', KEYS[3], KEYS[2], ARGV[2], 'LEFT') \
    redis.call('RPUSHX', KEYS[2], note) return element";
const PUSH: &str = "if redis.call('HGET', KEYS[1], ARGV[1]) ~= 'expected' then return 0 end \
    local length = redis.pcall(ARGV[2], KEYS[2], ARGV[3]) \
    if type(length) == 'number' then redis.call('HSET', KEYS[1], ARGV[1], 'arrived') end \
    return length";
const STOP_EXPECTING: &str = "local state = redis.call('HGET', KEYS[1], ARGV[1]) \
    if state == 'expected' then redis.call('HDEL', KEYS[1], ARGV[1]) end return state";
const DISCARD: &str = "redis.call('DEL', KEYS[2]) return redis.call('HDEL', KEYS[1], ARGV[1])";
const PUT_BACK: &str = "local place = redis.call('HGET', KEYS[1], ARGV[1]) \
    or redis.call('LINDEX', KEYS[2], 1) \
    if not place then return 0 end local _, gap, side, life = place:find('^(%S+) (%S+) ') \
    local source = place:sub(gap + 1) local is_gone = redis.call('EXISTS', source) == 0 \
    redis.call('LMOVE', KEYS[2], source, 'LEFT', side) redis.call('UNLINK', KEYS[2]) \
    if is_gone and tonumber(life) > 0 then redis.pcall('PEXPIRE', source, life) end \
    return redis.call('HDEL', KEYS[1], ARGV[1])";

/// One move. Its name tells all of this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transit {
    id: u128,
    from: Slot,
    to: Slot,
}

/// What the destination's ledger has said of an element.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Arrived,
    /// It was expected, and now can never arrive.
    Stopped,
    /// It can never arrive from now on. If it has, the move is over.
    Unlisted,
}

/// Runs the steps of one move for one caller, until that caller's time is up.
#[derive(Clone, Copy)]
pub struct Steps<'c> {
    pub transit: Transit,
    pub cluster: &'c Cluster,
    pub origin: Origin,
}

impl Transit {
    pub fn new(source: &[u8], destination: &[u8]) -> Transit {
        Transit {
            id: fastrand::u128(..),
            from: Slot::of(source),
            to: Slot::of(destination),
        }
    }

    fn name(self) -> String {
        format!("{:032x}-{}-{}", self.id, self.from, self.to)
    }

    pub fn named(name: &[u8]) -> Option<Transit> {
        let mut words = str::from_utf8(name).ok()?.split('-');
        let id = u128::from_str_radix(words.next()?, 16).ok()?;
        let mut slot = || Slot::try_from(words.next()?.parse::<u16>().ok()?).ok();
        let (from, to) = (slot()?, slot()?);
        Some(Transit { id, from, to })
    }

    fn list(self) -> String {
        ledger(self.from) + &self.name()
    }

    /// For a move of this proxy's. After some time it is left to the rounds.
    pub async fn settle_soon(self, cluster: &Cluster) {
        let began = Instant::now();
        while self.settle(cluster).await.is_err() && began.elapsed() < BETWEEN_ROUNDS {
            sleep(SETTLE_PAUSE).await;
        }
    }

    /// The proxy's own user may be read-only, and the move's may be gone. Any that can write will do.
    async fn settle(self, cluster: &Cluster) -> Result<(), Error> {
        let mut settled = Ok(());
        for caller in cluster.callers() {
            settled = Steps::from_now(self, cluster, caller).settle().await;
            if !matches!(settled, Err(Error::Server(_))) {
                break;
            }
        }
        settled
    }
}

impl<'c> Steps<'c> {
    pub fn from_now(transit: Transit, cluster: &'c Cluster, caller: Caller) -> Steps<'c> {
        let arrived = Instant::now();
        Steps {
            transit,
            cluster,
            origin: Origin {
                caller,
                arrived,
                client: None,
            },
        }
    }

    /// Only the taking of the element can be late. Every other step is made whatever the client does.
    fn regardless(self) -> Origin {
        Origin {
            client: None,
            ..self.origin
        }
    }

    pub async fn expect(self) -> Result<(), Error> {
        let to = self.transit.to;
        let note = Command::write("HSET", ledger(to)).arg(self.transit.name());
        self.run(to, &note.arg("expected"), None).await.map(drop)
    }

    /// The reply is the element, or nil if the source is empty. It may be made only once.
    pub async fn take(self, source: &[u8], end: &str) -> Result<Vec<u8>, Error> {
        let (from, list) = (self.transit.from, self.transit.list());
        let script = self.script(TAKE, from, &[list.as_bytes(), source]).arg(end);
        let request = Request::new(from, Kind::Write, &script);
        let mut attempts = request.attempts(self.cluster, self.origin);
        let why = match attempts.run(&request).await.and_then(unless_error) {
            Err(Error::Unknown(why)) => why,
            taken => return taken,
        };
        // Looking under the same sender's next number keeps a lost attempt from running afterwards.
        let look = Command::read("LINDEX", list).number(0);
        match self.run(from, &look, attempts.retries.ticket.take()).await {
            Ok(found) if frames::is_nil(&found) => Err(Error::NoEffect(why)),
            found => found.map_err(|_| Error::Unknown(why)),
        }
    }

    /// False if the element is no longer expected. Any error but `Unknown` also says that it has
    /// not arrived, and never will.
    pub async fn push(self, destination: &[u8], end: &str, element: &[u8]) -> Result<bool, Error> {
        let push = if end == "LEFT" { "LPUSH" } else { "RPUSH" };
        let script = self.script(PUSH, self.transit.to, &[destination]);
        let script = script.arg(push).arg(element);
        let request = Request::new(self.transit.to, Kind::Write, &script);
        let pushed = request.run(self.cluster, self.regardless()).await;
        match pushed.and_then(unless_error) {
            Err(Error::Unknown(why)) => match self.stop_expecting().await {
                Ok(Fate::Arrived) => Ok(true),
                Ok(Fate::Stopped) => Err(Error::NoEffect(why)),
                Ok(Fate::Unlisted) | Err(_) => Err(Error::Unknown(why)),
            },
            pushed => Ok(frames::integer(&pushed?) != Some(0)),
        }
    }

    /// Empties the transit list. The element goes back unless it has arrived.
    pub async fn clear_source(self, has_arrived: bool) -> Result<(), Error> {
        let (from, list) = (self.transit.from, self.transit.list());
        let text = if has_arrived { DISCARD } else { PUT_BACK };
        let script = self.script(text, from, &[list.as_bytes()]);
        self.run(from, &script, None).await.map(drop)
    }

    /// Only after [`Self::clear_source`].
    pub async fn clear_destination(self) -> Result<(), Error> {
        let to = self.transit.to;
        let delete = Command::write("HDEL", ledger(to)).arg(self.transit.name());
        self.run(to, &delete, None).await.map(drop)
    }

    async fn stop_expecting(self) -> Result<Fate, Error> {
        let script = self.script(STOP_EXPECTING, self.transit.to, &[]);
        let state = self.run(self.transit.to, &script, None).await?;
        Ok(match frames::string(&state) {
            Some(b"arrived") => Fate::Arrived,
            Some(_) => Fate::Stopped,
            None => Fate::Unlisted,
        })
    }

    async fn settle(self) -> Result<(), Error> {
        let has_arrived = self.stop_expecting().await? == Fate::Arrived;
        self.clear_source(has_arrived).await?;
        if has_arrived {
            self.clear_destination().await?;
        }
        Ok(())
    }

    fn script(self, text: &str, slot: Slot, keys: &[&[u8]]) -> Command {
        let count = 1 + keys.len() as i64;
        let script = Command::keyless("EVAL").arg(text).number(count);
        let script = keys.iter().fold(script.arg(ledger(slot)), Command::arg);
        script.arg(self.transit.name())
    }

    async fn run(
        self,
        slot: Slot,
        command: &Command,
        earlier: Option<Ticket>,
    ) -> Result<Vec<u8>, Error> {
        let request = Request::new(slot, Kind::Write, command);
        let mut attempts = request.attempts(self.cluster, self.regardless());
        if let Some(mut ticket) = earlier {
            ticket.renew();
            attempts.retries.ticket = Some(ticket);
        }
        unless_error(attempts.run(&request).await?)
    }
}

/// Reads all ledgers from time to time, and settles the moves that they list. What cannot be read or
/// settled waits for the next round.
pub async fn settle_abandoned(cluster: &Cluster) -> ! {
    let grace = GRACE.min(cluster.timeout);
    sleep(grace).await;
    loop {
        let found = stream::iter(cluster.map().ranges_by_owner())
            .map(|ranges| read_ledgers(cluster, ranges))
            .buffer_unordered(NODES_AT_ONCE);
        let found: BTreeSet<_> = found.flat_map(stream::iter).collect().await;
        sleep(grace).await;
        let settle = async |transit: Transit| {
            if let Err(error) = transit.settle(cluster).await {
                tracing::warn!(key = transit.list(), %error, "a move cannot be settled yet");
            }
        };
        let settled = stream::iter(found).map(settle);
        settled.buffer_unordered(MOVES_AT_ONCE).count().await;
        sleep(BETWEEN_ROUNDS).await;
    }
}

/// Those of one node's slots.
async fn read_ledgers(cluster: &Cluster, ranges: Vec<SlotRange>) -> Vec<Transit> {
    let slots = Vec::from_iter(ranges.into_iter().flat_map(SlotRange::iter));
    let Some(node) = cluster.owner(slots[0]) else {
        return Vec::new();
    };
    let (link, mut found) = (cluster.open_own(node), Vec::new());
    for slots in slots.chunks(LEDGERS_AT_ONCE) {
        let reads = Vec::from_iter(slots.iter().map(|&it| Command::read("HKEYS", ledger(it))));
        let Ok(replies) = link.ask(&reads).await else {
            break;
        };
        let names = frames::replies(&replies).filter_map(frames::items);
        found.extend((names.flatten()).filter_map(|it| Transit::named(frames::string(it)?)));
    }
    found
}

fn ledger(slot: Slot) -> String {
    slot.some_key() + MOVING
}

/// What follows the name of its slot's ledger, if a key begins with that.
pub fn ledger_suffix(key: &[u8]) -> Option<&[u8]> {
    let is_likely =
        key.starts_with(b"{") && key.windows(MOVING.len()).any(|it| it == MOVING.as_bytes());
    is_likely.then(|| key.strip_prefix(ledger(Slot::of(key)).as_bytes()))?
}
