//! Commands on the whole cluster.
//!
//! Those on all keys go by ranges of slots and not by nodes. A node refuses a range unless it has
//! all of it, so no slot is missed or counted twice while slots move.

use crate::clients::{Charge, Client};
use crate::cluster::{Cluster, Lane};
use crate::fence;
use crate::map::{Node, after};
use crate::replies::{self, OK, mistake, unexpected, unless_error};
use crate::request::{Attempts, Kind, Origin, Request};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::LATE;
use scatterback_resp::frames;
use scatterback_resp::slot::{Slot, SlotRange};
use scatterback_resp::words::Args;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::timeout;

pub const RANGES_AT_ONCE: usize = 32;
/// One `SCAN` moves on over this many ranges at most, while it has found nothing.
const SCAN_RANGES_MAX: usize = 64;

/// Where a scan stands. It fits 53 bits, since some clients keep a cursor in a double.
///
/// A place within a slot is a hash, and in release 0.2.0 each incarnation of a node hashes differently. So
/// the cursor names the incarnation, and at any other the slot is scanned from its start. The proxy's map
/// may be old, so the node is told which incarnation it is taken for.
#[derive(Clone, Copy)]
struct Cursor {
    slot: Slot,
    place: u32,
    incarnation: u64,
}

/// Of a node's 32 bits for a place. Rounding down can only repeat a key, which `SCAN` may.
const PLACE_BITS: u32 = 24;
const INCARNATION_BITS: u32 = 15;

pub async fn dbsize(cluster: &Cluster, origin: Origin) -> Result<Vec<u8>, Error> {
    let mut sum = 0;
    let add = |reply: &[u8]| frames::integer(reply).map(|count| sum += count);
    in_all_ranges(cluster, origin, &[b"DBSIZE"], add).await?;
    Ok(replies::integer(sum))
}

pub async fn keys(
    cluster: &Cluster,
    client: &Rc<Client>,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    let (mut count, mut keys, mut charge) = (0, Vec::new(), Charge::new(client, 0));
    in_all_ranges(cluster, origin, args, |reply| {
        count += frames::items(reply)?
            .map(|key| keys.extend_from_slice(key))
            .count();
        charge.set(keys.len());
        Some(())
    })
    .await?;
    Ok(replies::build(false, |reply| {
        reply.array(count);
        reply.encoded(&keys);
    }))
}

pub async fn scan(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let given = str::from_utf8(args[1])
        .ok()
        .and_then(|text| text.parse().ok());
    let given = given
        .and_then(Cursor::decode)
        .ok_or_else(|| mistake("ERR invalid cursor"))?;
    let (mut cursor, mut keys) = (given, Vec::new());
    let mut ranges = 0;
    let next = loop {
        let Some(next) = scan_step(cluster, origin, cursor, &args[2..], &mut keys).await? else {
            break 0;
        };
        ranges += usize::from(next.place == 0);
        let has_advanced = next.encode() != given.encode();
        let is_between_ranges = next.place == 0 && keys.is_empty() && ranges < SCAN_RANGES_MAX;
        if has_advanced && next.encode() != 0 && !is_between_ranges {
            break next.encode();
        }
        cursor = next;
    };
    let next = replies::build(false, |reply| reply.bulk(next.to_string()));
    Ok(replies::array(&[next, replies::array(&keys)]))
}

/// Asks the nodes in a random order, until one has a key.
pub async fn random_key(cluster: &Cluster, origin: Origin) -> Result<Vec<u8>, Error> {
    let (map, command) = (cluster.map(), Command::keyless("RANDOMKEY"));
    let (mut ranges, mut asked) = (map.ranges(), Vec::new());
    fastrand::shuffle(&mut ranges);
    for slot in ranges.into_iter().map(|range| range.first) {
        if asked.contains(&map.owner(slot)) {
            continue;
        }
        asked.push(map.owner(slot));
        let reply = Request::new(slot, Kind::Question, &command)
            .run(cluster, origin)
            .await?;
        if !frames::is_nil(&reply) {
            return Ok(reply);
        }
    }
    Ok(replies::build(origin.caller.resp3, |reply| reply.null()))
}

/// Sends a command once to every live node. Those that do not answer in time are left out.
pub async fn ask_all(
    cluster: &Cluster,
    origin: Origin,
    args: Args<'_>,
    time: Duration,
) -> Vec<Vec<u8>> {
    let command = [Command::from_words(args)];
    let ask = |&node: &Node| {
        timeout(
            time,
            cluster.link(node, origin.caller, Lane::Other).ask(&command),
        )
    };
    let answers = join_all(cluster.map().nodes().iter().map(ask)).await;
    answers.into_iter().flatten().flatten().collect()
}

/// For a setting that each node keeps for itself. It is repeated until every live node has it.
pub async fn tell_all(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let tell = async |node: Node| {
        let mut attempts = Attempts::new(cluster, Slot::default(), origin);
        tell(&mut attempts, (node, origin), || Command::from_words(args)).await
    };
    let results = join_all(cluster.map().nodes().iter().copied().map(tell)).await;
    sum_up(results)
}

/// The same for one node.
pub async fn tell(
    attempts: &mut Attempts<'_>,
    (node, origin): (Node, Origin),
    command: impl Fn() -> Command,
) -> Result<(), Error> {
    let cluster = attempts.cluster;
    while !cluster.map().has_lost(node) {
        match fence::send_repeatable(cluster, attempts, (node, origin.caller), &command()).await {
            Ok(reply) => return unless_error(reply).map(drop),
            Err(Error::NoEffect(why)) if why.starts_with(LATE) => return Err(Error::Server(why)),
            Err(error) => attempts.pause_after(error, node).await?,
        }
    }
    Ok(())
}

/// The reply to a command with several parts that have effects. An error goes to the client as it
/// is only if every part got one.
pub fn sum_up(results: Vec<Result<(), Error>>) -> Result<Vec<u8>, Error> {
    let is_refused = |result: &Result<(), Error>| matches!(result, Err(Error::Server(_)));
    let are_all_refused = results.iter().all(is_refused);
    match results.into_iter().collect() {
        Ok(()) => Ok(OK.to_vec()),
        Err(error) if are_all_refused => Err(error),
        Err(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why)) => {
            Err(Error::Unknown(why))
        }
    }
}

/// Adds the keys that it finds, and returns None at the end of the last slot.
async fn scan_step(
    cluster: &Cluster,
    origin: Origin,
    cursor: Cursor,
    options: Args<'_>,
    keys: &mut Vec<Vec<u8>>,
) -> Result<Option<Cursor>, Error> {
    let command = |node: Node| {
        let place = if cursor.incarnation == incarnation(node) {
            cursor.place
        } else {
            0
        };
        let at = ((cursor.slot.index() as u64) << 32 | u64::from(place)).to_string();
        let log = node.log.unwrap_or_default().to_string();
        let check: Args = &[b"LOG", log.as_bytes()];
        let words = [check, &[b"SCAN", at.as_bytes()], options].concat();
        words.into_iter().map(<[u8]>::to_vec).collect()
    };
    let rest = SlotRange {
        first: cursor.slot,
        ..SlotRange::ALL
    };
    let (reply, node, last) = in_first_range(cluster, origin, rest, command).await?;
    let mut read = || {
        let mut items = frames::items(&reply)?;
        let next: u64 = str::from_utf8(frames::string(items.next()?)?)
            .ok()?
            .parse()
            .ok()?;
        keys.extend(frames::items(items.next()?)?.map(<[u8]>::to_vec));
        let slot = match next {
            0 => after(last),
            _ => Some(Slot::try_from(u16::try_from(next >> 32).ok()?).ok()?),
        };
        Some(slot.map(|slot| Cursor {
            slot,
            place: next as u32,
            incarnation: incarnation(node),
        }))
    };
    read().ok_or_else(unexpected)
}

/// Hands `take` one reply for each range. It returns None if it does not understand one.
pub async fn in_all_ranges(
    cluster: &Cluster,
    origin: Origin,
    args: Args<'_>,
    take: impl FnMut(&[u8]) -> Option<()>,
) -> Result<(), Error> {
    let take = RefCell::new(take);
    let take = |reply: &[u8]| take.borrow_mut()(reply);
    let cover = |slots| in_range(cluster, origin, slots, args, take);
    let mut runs = stream::iter(cluster.map().ranges())
        .map(cover)
        .buffer_unordered(RANGES_AT_ONCE);
    while let Some(result) = runs.next().await {
        result?;
    }
    Ok(())
}

/// The range may have several owners by now.
async fn in_range(
    cluster: &Cluster,
    origin: Origin,
    mut slots: SlotRange,
    args: Args<'_>,
    take: impl Fn(&[u8]) -> Option<()>,
) -> Result<(), Error> {
    let words = |_| args.iter().map(|word| word.to_vec()).collect();
    loop {
        let (reply, _, last) = in_first_range(cluster, origin, slots, words).await?;
        take(&reply).ok_or_else(unexpected)?;
        match after(last).filter(|&next| next <= slots.last) {
            Some(next) => slots.first = next,
            None => return Ok(()),
        }
    }
}

/// Runs a command on as many of these slots, from the first on, as have one owner. Returns the
/// reply, that owner, and the last of those slots.
async fn in_first_range(
    cluster: &Cluster,
    origin: Origin,
    slots: SlotRange,
    words: impl Fn(Node) -> Vec<Vec<u8>>,
) -> Result<(Vec<u8>, Node, Slot), Error> {
    let mut attempts = Attempts::new(cluster, slots.first, origin);
    loop {
        let node = attempts.next_node().await?;
        let last = cluster.map().range_from(slots.first).last.min(slots.last);
        let words = words(node);
        let command = words.iter().fold(in_slots(slots.first, last), Command::arg);
        let request = Request::new(slots.first, Kind::Question, &command);
        attempts.retries.is_alone = words[0].eq_ignore_ascii_case(b"keys");
        let link = cluster.link(node, origin.caller, attempts.lane(Kind::Question));
        let reply = attempts.in_time(request.send(&link, None)).await;
        let reply = reply.inspect_err(|error| attempts.note_loss(error, node));
        match reply.map_err(|error| Kind::Question.weigh(error)) {
            Ok(reply) => return Ok((unless_error(reply)?, node, last)),
            Err(error) => attempts.pause_after(error, node).await?,
        }
    }
}

pub fn in_slots(first: Slot, last: Slot) -> Command {
    Command::keyless("INSLOTS")
        .arg(first.to_string())
        .arg(last.to_string())
}

fn incarnation(node: Node) -> u64 {
    node.log.unwrap_or_default() % (1 << INCARNATION_BITS)
}

impl Cursor {
    /// 0 at the very start.
    fn encode(self) -> u64 {
        let place = u64::from(self.place >> (32 - PLACE_BITS));
        let incarnation = if place == 0 { 0 } else { self.incarnation };
        ((self.slot.index() as u64) << PLACE_BITS | place) << INCARNATION_BITS | incarnation
    }

    fn decode(number: u64) -> Option<Cursor> {
        let position = number >> INCARNATION_BITS;
        Some(Cursor {
            slot: u16::try_from(position >> PLACE_BITS)
                .ok()?
                .try_into()
                .ok()?,
            place: (position << (32 - PLACE_BITS)) as u32,
            incarnation: number % (1 << INCARNATION_BITS),
        })
    }
}
