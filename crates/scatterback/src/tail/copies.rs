//! Copies whole slots, each with its place in the feed.

use super::reading::{BETWEEN_READS, parse};
use super::{Sink, Tail};
use crate::copying::{Unfinished, is_own_key, position_key};
use crate::snapshots::converter::Converted;
use crate::snapshots::pile;
use crate::snapshots::slot_reader::{SlotReader, is_answer};
use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use scatterback_client::Reply;
use scatterback_format::entry::Entry;
use scatterback_log::Cut;
use scatterback_protocol::Slot;
use scatterback_protocol::feed::Position;
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::Changes;
use scatterback_rdb::file::{Dialect, FileWriter};
use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io::Cursor;
use std::time::{Duration, Instant};

/// A sink gets many small slots at once, since each call may cost it some round trips.
const BATCH_BYTES: usize = 16 << 20;
const BATCH_TIME: Duration = Duration::from_millis(250);
/// The copied slots grow in so many runs. That spreads the jobs over the nodes, and each run's changes cost one read.
const RUNS: usize = 64;

pub struct SlotCopy {
    pub slot: Slot,
    /// A whole file.
    pub rdb: Vec<u8>,
    /// It has exactly the changes up to this.
    pub position: Position,
    /// None of those is later.
    pub time_ms: u64,
    /// Otherwise the slot's changes go on from where they were, and not from this copy.
    pub follows_gap: bool,
    /// How many keys it leaves out, since they are refused after an accepted loss.
    pub withheld: u64,
}

pub async fn keep_copying(tail: &Tail<'_, impl Sink>) -> anyhow::Result<Infallible> {
    let mut order = Vec::from_iter(tail.source.slots.iter());
    let run_slots = order.len().div_ceil(RUNS);
    order.sort_by_key(|slot| slot.index() % run_slots);
    let take = |&slot: &Slot| {
        tail.with_lane(slot, |lane| {
            let is_due =
                !lane.is_being_copied && (lane.position.is_none() || tail.sink.wants_copy(slot));
            lane.is_being_copied |= is_due;
            is_due
        })
    };
    let reader = |_| SlotReader::new(tail.source.store.client.clone(), tail.source.rate);
    let readers = Vec::from_iter((0..tail.source.jobs).map(reader));
    loop {
        let due = RefCell::new(order.iter().copied().filter(take));
        while copy_batch(tail, &readers, || due.borrow_mut().next()).await? {}
        tokio::time::sleep(BETWEEN_READS).await;
    }
}

/// Returns whether there was any slot to copy.
async fn copy_batch(
    tail: &Tail<'_, impl Sink>,
    readers: &[SlotReader],
    next: impl Fn() -> Option<Slot>,
) -> anyhow::Result<bool> {
    let (began, bytes) = (Instant::now(), Cell::new(0));
    let job = async |reader| {
        let mut tried = Vec::new();
        while bytes.get() < BATCH_BYTES
            && began.elapsed() < BATCH_TIME
            && let Some(slot) = next()
        {
            while tail.with_lane(slot, |it| it.is_being_read) {
                tail.read_ended.notified().await;
            }
            let copy = match copy(reader, slot).await {
                // A capture ends when its slot moves. Any other refusal would be repeated for ever.
                Err(why)
                    if why.is::<Unfinished>()
                        || is_answer(&why, "") && !is_answer(&why, "NOCAPTURE") =>
                {
                    return Err(why.context(format!("cannot copy slot {slot}")));
                }
                copy => copy
                    .inspect_err(|why| {
                        tail.warn(format_args!("slot {slot} will be copied later: {why:#}"))
                    })
                    .ok(),
            };
            bytes.update(|sum| sum + copy.as_ref().map_or(0, |it| it.rdb.len()));
            tried.push((slot, copy));
        }
        Ok(tried)
    };
    let readers = readers
        .iter()
        .flat_map(|it| std::iter::repeat_n(it, it.breadth()));
    let tried = try_join_all(readers.map(job)).await?;
    let (slots, copies): (Vec<_>, Vec<_>) = tried.into_iter().flatten().unzip();
    let mut copies = Vec::from_iter(copies.into_iter().flatten());
    for copy in &mut copies {
        if let withheld @ 1.. = copy.withheld {
            tracing::warn!(
                "the copy of slot {} lacks {withheld} keys, which are refused since an accepted loss",
                copy.slot
            );
        }
        tail.with_lane(copy.slot, |lane| {
            copy.follows_gap = lane.position.is_none();
            lane.position.get_or_insert(copy.position);
        });
    }
    if !copies.is_empty() {
        tail.sink.take_copies(copies).await?;
    }
    slots
        .iter()
        .for_each(|&slot| tail.with_lane(slot, |it| it.is_being_copied = false));
    Ok(!slots.is_empty())
}

async fn copy(reader: &SlotReader, slot: Slot) -> anyhow::Result<SlotCopy> {
    const UNKNOWN: &str = "the reply to CAPTURE has an unknown form";
    let mut entries = Vec::new();
    let keep = |more: &[u8]| pile::check(more).map(|()| entries.extend_from_slice(more));
    let place = reader.try_to_read(slot, "FEED", true, keep).await?;
    let [position, Reply::Integer(time_ms), Reply::Bytes(context)] = &place[..] else {
        bail!(UNKNOWN)
    };
    let context: Changes = decode(context)?;
    let (cut, mut is_unfinished) = (Cut::of_copies(&context), false);
    let is_clients = |entry: &Result<Entry, _>| {
        let own = entry
            .iter()
            .find(|it| it.kind.is_key() && is_own_key(it.key));
        is_unfinished |= own.is_some_and(|it| it.key == position_key(slot).as_bytes());
        own.is_none()
    };
    let mut converted = Converted::new(
        FileWriter::new(Cursor::<Vec<u8>>::default())?,
        Dialect::Valkey,
    );
    converted.add_all(
        cut.patch(slot).apply(&entries).filter(is_clients),
        context.calendar,
    )?;
    ensure!(!is_unfinished, Unfinished);
    converted.records.version = converted.version;
    Ok(SlotCopy {
        slot,
        rdb: converted.records.finish()?.0.into_inner(),
        position: parse(position).context(UNKNOWN)?,
        time_ms: *time_ms as u64,
        follows_gap: true,
        withheld: converted.withheld,
    })
}
