//! The order in which a request's writes are appended, if they are too many for one record.
//!
//! 1. New collections are *written ahead*, as they are, since no key leads to them yet. Each page
//!    follows its anchor and its parent, so the sweeper finds all that a crash leaves.
//! 2. Other writes are staged as intents. Clients' keys come last, and so are often spared that.
//! 3. What is left then goes into the record that decides (rule: one-record-decides).

use crate::pages::{self, Owned};
use scatterback_log::{Kind, Log, Write, WriteList, hidden_tag};
use scatterback_protocol::Slot;
use std::collections::VecDeque;

/// The last record may be as large as so many parts.
const LAST_PARTS: usize = 4;
/// What appending a byte costs if all writes are tiny, in bytes copied.
const BYTE_WORK: usize = 32;

/// A request's writes, away from its view. Making a plan takes time in proportion to their size.
pub struct Plan {
    /// The slot that all of them are in.
    pub slot: Slot,
    /// The ids of the collections that are written ahead, in order.
    pub collections: Vec<u64>,
    /// Their entries. Each part is one record.
    pub ahead: VecDeque<WriteList>,
    /// The writes to be staged. Parts are small, so that they are freed a little at a time.
    pub staged: VecDeque<WriteList>,
    /// Those of the last record.
    pub last: WriteList,
}

/// What a plan needs to know of the log.
#[derive(Clone, Copy)]
pub struct Sizes {
    part_bytes: usize,
    last_bytes: usize,
}

impl Sizes {
    /// The last record costs no more than the `turn_work` that a short request may.
    pub fn of(log: &Log, turn_work: usize) -> Sizes {
        Sizes {
            part_bytes: log.part_bytes(),
            last_bytes: (LAST_PARTS * log.part_bytes()).min(turn_work / BYTE_WORK),
        }
    }
}

impl Plan {
    /// There is at most one write for each key. The request has made the collections with `new_ids`,
    /// which are in order.
    pub fn new(slot: Slot, writes: &[Write], new_ids: &[u64], sizes: Sizes) -> Plan {
        let bytes: usize = writes.iter().map(Write::encoded_bytes).sum();
        let is_small = bytes <= sizes.last_bytes;
        let is_visible = |write: &Write| !write.key.starts_with(&hidden_tag(slot));
        let is_new = |id: &u64| new_ids.binary_search(id).is_ok();
        let roots = writes.iter().filter(|it| it.kind == Kind::Root);
        let ids = roots.filter_map(|it| it.value.first_chunk().copied().map(u64::from_le_bytes));
        let mut collections: Vec<u64> = ids.filter(is_new).collect();
        collections.sort_unstable();

        let (mut ahead, mut rest) = (Vec::new(), Vec::new());
        for write in writes {
            match pages::owner(slot, write).filter(|it| is_new(&it.id)) {
                // The request has both made and deleted it.
                Some(_) if write.kind == Kind::Tombstone => {}
                Some(Owned { id, .. }) if collections.binary_search(&id).is_err() => {}
                Some(Owned { depth, .. }) if !is_small => ahead.push((depth, write)),
                _ => rest.push(write),
            }
        }
        ahead.sort_by_key(|&(depth, _)| depth);
        rest.sort_by_key(|it| is_visible(it));

        let mut room = sizes.last_bytes;
        let fitting = (rest.iter().rev())
            .map_while(|it| room.checked_sub(it.encoded_bytes()).map(|left| room = left));
        let (staged, last) = rest.split_at(rest.len().saturating_sub(fitting.count().max(1)));
        Plan {
            slot,
            collections,
            ahead: in_parts(ahead.iter().map(|&(_, &it)| it), sizes.part_bytes),
            staged: in_parts(staged.iter().map(|&&it| it), sizes.part_bytes),
            last: last.iter().map(|&&it| it).collect(),
        }
    }
}

/// Only a part with one write is larger than `part_bytes`.
pub fn in_parts<'w>(
    writes: impl Iterator<Item = Write<'w>>,
    part_bytes: usize,
) -> VecDeque<WriteList> {
    let mut parts = VecDeque::<WriteList>::new();
    for write in writes {
        if (parts.back()).is_none_or(|it| it.bytes() + write.encoded_bytes() > part_bytes) {
            parts.push_back(WriteList::with_capacity(part_bytes));
        }
        parts.back_mut().expect("there is one").push(write);
    }
    parts
}
