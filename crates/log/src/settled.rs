//! The keys that have been looked up in a slot's sources, ahead of the replay.
//!
//! A key is *settled* when nothing that is still to be replayed can change it. The log remembers
//! such keys for a while, absent ones too. It may forget them at any time, which costs only another
//! look-up.

use crate::index::KeyHash;
use hashbrown::HashTable;
use scatterback_format::entry::Encoded;
use scatterback_protocol::{Seq, Slot};
use std::ops::Range;

/// Two generations are kept, and each stays below this size unless one entry is larger.
const GENERATION_BYTES_MAX: usize = 16 << 20;

pub(crate) struct Settled {
    /// The newer comes first. Forgetting a whole generation at once takes no time.
    generations: [Generation; 2],
    generation_bytes: usize,
}

/// What is known of a settled key.
#[derive(Clone, Copy)]
pub(crate) struct Verdict<'a> {
    /// That of the key's newest entry when it was settled, or 0 if it had none.
    pub seq: Seq,
    /// That entry, if the log had no room for it (rule: settled-with-its-entry).
    pub entry: Option<Encoded<'a>>,
}

#[derive(Default)]
struct Generation {
    records: HashTable<Record>,
    bytes: Vec<u8>,
}

struct Record {
    slot: Slot,
    hash: u32,
    seq: Seq,
    key: Range<u32>,
    /// The entry follows the key. It is empty if there is none.
    entry_end: u32,
}

impl Settled {
    pub fn new(memory_bytes: usize) -> Settled {
        Settled {
            generations: Default::default(),
            generation_bytes: (memory_bytes / 16).min(GENERATION_BYTES_MAX),
        }
    }

    pub fn insert(&mut self, KeyHash { slot, hash }: KeyHash, key: &[u8], verdict: Verdict) {
        let newer = &self.generations[0];
        if newer.bytes.len() + newer.records.len() * size_of::<Record>() > self.generation_bytes {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        let Generation { records, bytes } = &mut self.generations[0];
        let start = bytes.len() as u32;
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(verdict.entry.map_or(&[], Encoded::bytes));
        let record = Record {
            slot,
            hash,
            seq: verdict.seq,
            key: start..start + key.len() as u32,
            entry_end: bytes.len() as u32,
        };
        records.insert_unique(widen(hash), record, |record| widen(record.hash));
    }

    #[inline]
    pub fn get(&self, KeyHash { slot, hash }: KeyHash, key: &[u8]) -> Option<Verdict<'_>> {
        self.generations.iter().find_map(|generation| {
            let bytes = |start, end| &generation.bytes[start as usize..end as usize];
            let record = generation.records.find(widen(hash), |record| {
                record.slot == slot && bytes(record.key.start, record.key.end) == key
            })?;
            Some(Verdict {
                seq: record.seq,
                entry: Encoded::checked(bytes(record.key.end, record.entry_end)).ok(),
            })
            .filter(|verdict| verdict.entry.is_some() || record.key.end == record.entry_end)
        })
    }

    pub fn clear(&mut self) {
        self.generations = Default::default();
    }
}

/// The table uses both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
