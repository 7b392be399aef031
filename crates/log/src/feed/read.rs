//! Gives out the changes of a range of slots, in the order of their numbers.
//!
//! All of those slots must be in memory, and what is given out may be shown only once the whole log is saved.

use super::{change_key, write_floor};
use crate::{AppendError, Log, decision_key};
use scatterback_format::change::StoredChange;
use scatterback_format::entry::Kind;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A batch ends with the change that takes it beyond this size.
const BATCH_BYTES: usize = 512 << 10;
/// If more changes than this are left behind a batch, their times are not looked at.
const LOOKAHEAD: usize = 4096;
/// After a replay, the first read puts so many changes in order, and then has to be made again.
const SORTED_MAX: usize = 1 << 16;

/// Some of the feed.
pub struct Batch {
    /// The slots and numbers for [`Item::at`].
    pub places: Vec<(Slot, Seq)>,
    /// Where to go on from.
    pub position: Seq,
    /// No change that the log has beyond that has an earlier time.
    pub earliest_left_ms: u64,
    /// How many slots and entries it has looked at.
    pub steps: usize,
}

/// One change, as a reader gets it.
pub struct Item<'a> {
    /// See [`super::Change::time_ms`].
    pub time_ms: u64,
    /// Only times of the same clock are sure to be in order.
    pub clock: u64,
    /// How many there are.
    pub commands: u64,
    /// Those commands in RESP, once these are joined.
    pub pieces: Vec<&'a [u8]>,
}

impl Item<'_> {
    /// None if the slot's changes up to this number are gone.
    pub fn at(log: &Log, (slot, number): (Slot, Seq)) -> Option<Item<'_>> {
        let stored = |number| {
            let entry = log.get(slot, &change_key(slot, number));
            let entry =
                entry.filter(|it| it.kind == Kind::Change && number > log.feed().floor(slot))?;
            assert_eq!(entry.seq, number, "a change keeps its number");
            StoredChange::decode(entry.value)
        };
        let change = stored(number)?;
        let parts = change.parts.iter().map(|&it| Some(stored(it)?.text));
        Some(Item {
            time_ms: change.time_ms,
            clock: change.clock,
            commands: change.commands,
            pieces: parts.chain([Some(change.text)]).collect::<Option<_>>()?,
        })
    }
}

/// Up to `count` changes whose numbers are above `after`, which is the present if it is not given. This may
/// have to append, and fails unless it `may_append`.
pub fn read(
    log: &mut Log,
    slots: SlotRange,
    after: Option<Seq>,
    count: usize,
    may_append: bool,
) -> Result<Batch, AppendError> {
    // A trade's change follows its promise, and counts only if that is kept.
    let promise_at = |(slot, id)| log.seq_of(slot, &decision_key(slot, id));
    let first_promise = open_promises(log, slots).filter_map(promise_at).min();
    let end = first_promise.filter(|_| !Mutant::FeedPassesPromises.is_on());
    let end = end.unwrap_or(Seq(u64::MAX));
    let after = match after {
        Some(after) => after,
        None => position(log, slots, may_append)?.min(end),
    };
    // Each slot's next number, with its position in the slot's line. A floor has none.
    let (mut heads, mut sorted) = (Vec::new(), 0);
    for (slot, _) in Vec::from_iter(log.feed().with_news(slots, after)) {
        let line = &mut log.feed_mut().lines[slot.index()];
        if sorted > SORTED_MAX {
            return Err(AppendError::CleanerBehind);
        }
        sorted += line.unsorted();
        let (floor, places) = (line.floor(), line.sorted());
        let at = places.partition_point(|it| it.number <= after.max(floor));
        heads.extend((places.get(at)).map(|it| Reverse((it.number, slot, Some(at)))));
        let is_behind = floor > after && !Mutant::FeedIgnoresFloor.is_on();
        heads.extend(is_behind.then_some(Reverse((floor, slot, None))));
    }
    let mut batch = Batch {
        places: Vec::new(),
        position: after,
        earliest_left_ms: u64::MAX,
        steps: heads.len(),
    };
    let (mut heads, mut bytes, mut behind) = (BinaryHeap::from(heads), 0, 0);
    while let Some(&Reverse((number, slot, at))) = heads.peek()
        && number <= end
        // Slots that have come from different logs may have the same number, and no position lies between those.
        && (batch.places.len() < count && bytes < BATCH_BYTES || number == batch.position)
    {
        heads.pop();
        let places = log.feed_mut().lines[slot.index()].sorted();
        let next = at.and_then(|at| Some((places.get(at + 1)?.number, slot, Some(at + 1))));
        assert!(next.is_none_or(|it| it.0 > number), "no change comes twice");
        heads.extend(next.map(Reverse));
        let item = Item::at(log, (slot, number));
        let pieces = item.iter().flat_map(|it| &it.pieces);
        bytes += pieces.map(|it| it.len()).sum::<usize>() + 64;
        behind += u64::from(item.is_none());
        if item.is_none_or(|it| it.commands > 0) {
            batch.places.push((slot, number));
        }
        batch.steps += 1;
        batch.position = number;
    }
    let mut left = 0;
    for Reverse((_, slot, at)) in heads {
        let places = log.feed_mut().lines[slot.index()].sorted();
        left += at.map_or(LOOKAHEAD, |at| places.len() - at);
        let times = (at.filter(|_| left < LOOKAHEAD)).map(|at| places.range(at..));
        let earliest = times.and_then(|it| it.map(|it| it.time_ms()).min());
        batch.earliest_left_ms = batch.earliest_left_ms.min(earliest.unwrap_or(0));
    }
    if batch.position > after {
        outrank(log, slots.first, batch.position, may_append)?;
    }
    if behind > 0 {
        Mark::ReaderBehind.hit();
    }
    let counts = &mut log.feed_mut().counts;
    counts.read += batch.places.len() as u64 - behind;
    counts.behind += behind;
    Ok(batch)
}

/// The promises of these slots, but for those whose outcomes a scar covers. Nothing may ever end those.
pub(crate) fn open_promises(log: &Log, slots: SlotRange) -> impl Iterator<Item = (Slot, u64)> {
    (log.promises(slots)).filter(|&(slot, id)| !log.is_lost(slot, &decision_key(slot, id)))
}

/// A position after all that these slots have now, promised or not. See [`read`] for `may_append`.
pub fn position(log: &mut Log, slots: SlotRange, may_append: bool) -> Result<Seq, AppendError> {
    let newest = log.feed().with_news(slots, Seq(0)).map(|it| it.1).max();
    outrank(log, slots.first, newest.unwrap_or_default(), may_append)?;
    Ok(log.feed().last_appended)
}

/// Makes sure that the log has a record with this number or a higher one. An inherited number alone does not bind the
/// heirs of its other slots (rule: positions-are-outranked).
fn outrank(log: &mut Log, slot: Slot, number: Seq, may_append: bool) -> Result<(), AppendError> {
    match number > log.feed().last_appended {
        false => Ok(()),
        true if may_append => write_floor(log, slot, log.feed().floor(slot)),
        true => Err(AppendError::CleanerBehind),
    }
}
