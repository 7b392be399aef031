//! Copies whole slots, each with its place in the feed.

use super::reading::{BETWEEN_READS, parse};
use super::source::Unfinished;
use super::{Sink, Tail};
use crate::copying::{is_own_key, position_key};
use crate::snapshots::converter::write_entry;
use crate::snapshots::slot_reader::{Form, SlotReader, is_answer};
use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_keyspace::captured::CapturedPages;
use scatterback_protocol::Slot;
use scatterback_protocol::feed::Position;
use scatterback_rdb::file::FileWriter;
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
}

/// Makes an RDB file in memory of the entries that a capture gives out.
pub struct Converter {
    file: FileWriter<Cursor<Vec<u8>>>,
    pages: CapturedPages,
    /// They wait for their pages.
    roots: Vec<Vec<u8>>,
    /// The slot is the target of a copy, so its deadlines are held.
    has_position: bool,
}

impl Converter {
    pub fn new() -> anyhow::Result<Converter> {
        Ok(Converter {
            file: FileWriter::new(Cursor::default())?,
            pages: CapturedPages::default(),
            roots: Vec::new(),
            has_position: false,
        })
    }

    pub fn add(&mut self, mut entries: &[u8]) -> anyhow::Result<()> {
        while !entries.is_empty() {
            let entry = Encoded::checked(entries)?;
            entries = &entries[entry.len()..];
            match entry.kind() {
                Kind::Page => self.pages.add(entry.decode()),
                Kind::Root => self.roots.push(entry.bytes().to_vec()),
                _ if is_own_key(entry.key()) => {
                    self.has_position |=
                        entry.key() == position_key(Slot::of(entry.key())).as_bytes()
                }
                _ => self.write(entry)?,
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> anyhow::Result<Vec<u8>> {
        for root in std::mem::take(&mut self.roots) {
            self.write(Encoded::parse(&root)?)?;
        }
        Ok(self.file.finish()?.0.into_inner())
    }

    fn write(&mut self, entry: Encoded) -> anyhow::Result<()> {
        let version = write_entry(&mut self.file, entry.decode(), &self.pages)?;
        self.file.version = self.file.version.max(version.unwrap_or(0));
        Ok(())
    }
}

pub async fn keep_copying(tail: &Tail<'_, impl Sink>) -> anyhow::Result<Infallible> {
    let mut order = Vec::from_iter(tail.source.slots.iter());
    let run_slots = order.len().div_ceil(RUNS);
    order.sort_by_key(|slot| slot.index() % run_slots);
    let take = |&slot: &Slot| {
        tail.with_lane(slot, |lane| {
            let is_due = !lane.is_busy && (lane.position.is_none() || tail.sink.wants_copy(slot));
            lane.is_busy |= is_due;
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
        .for_each(|&slot| tail.with_lane(slot, |it| it.is_busy = false));
    Ok(!slots.is_empty())
}

async fn copy(reader: &SlotReader, slot: Slot) -> anyhow::Result<SlotCopy> {
    let mut converter = Converter::new()?;
    let place = reader
        .try_to_read(slot, Form::Feed, true, |it| converter.add(it))
        .await?;
    ensure!(!converter.has_position, Unfinished);
    let place = match &place[..] {
        [position, time_ms] => parse(position).zip(time_ms.as_integer()),
        _ => None,
    };
    let (position, time_ms) = place.context("the reply to CAPTURE has an unknown form")?;
    Ok(SlotCopy {
        slot,
        rdb: converter.finish()?,
        position,
        time_ms: time_ms as u64,
        follows_gap: true,
    })
}
