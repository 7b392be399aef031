//! The keys that have been looked up in a slot's sources, ahead of the replay.
//!
//! A key is *settled* when nothing that is still to be replayed can change it. The log remembers
//! such keys for a while, absent ones too. It may forget them at any time, which costs only another
//! look-up.

use crate::store::KeyHash;
use hashbrown::HashTable;
use scatterback_format::entry::Encoded;
use scatterback_protocol::{Seq, Slot};
use std::ops::Range;

/// Two generations are kept, and each stays below this size unless one entry is larger.
const GENERATION_BYTES_MAX: usize = 16 << 20;

pub(super) struct Settled {
    /// The newer comes first. Forgetting a whole generation at once takes no time.
    generations: [Generation; 2],
    generation_bytes: usize,
}

/// What is known of a settled key.
#[derive(Clone, Copy)]
pub(super) struct Verdict<'a> {
    /// The number of the key's newest entry when it was settled, or 0 if it had none.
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
        // A key is settled again if the entry that was kept for it has been damaged.
        let is_same = |old: &Record| {
            old.slot == slot && bytes[old.key.start as usize..old.key.end as usize] == *key
        };
        let place = records.entry(widen(hash), is_same, |record| widen(record.hash));
        place.insert(record);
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
pub(super) fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_format::entry::{Kind, Ties, Write};
    use scatterback_protocol::AssignmentId;

    const ABSENT: Verdict = Verdict {
        seq: Seq(0),
        entry: None,
    };

    fn hash(slot: usize, hash: u32) -> KeyHash {
        let slot = Slot::at(slot);
        KeyHash { slot, hash }
    }

    fn entry_of(key: &[u8]) -> Vec<u8> {
        let write = Write {
            kind: Kind::String,
            expires_at_ms: None,
            key,
            value: b"value",
            ties: Ties::None,
            dates: Default::default(),
        };
        let mut bytes = vec![0; write.encoded_bytes()];
        write.encode(Slot::at(1), AssignmentId(1), Seq(7), true, &mut bytes);
        bytes
    }

    #[test]
    fn a_verdict_is_for_one_key_of_one_slot_whatever_the_hash() {
        let mut settled = Settled::new(1 << 20);
        settled.insert(hash(1, 5), b"key", ABSENT);
        assert!(settled.get(hash(1, 5), b"key").is_some());
        assert!(settled.get(hash(1, 5), b"other").is_none());
        assert!(settled.get(hash(2, 5), b"key").is_none());
        settled.clear();
        assert!(settled.get(hash(1, 5), b"key").is_none());
    }

    #[test]
    fn an_entry_is_kept_with_its_verdict_and_damage_to_it_unsettles_the_key() {
        let (mut settled, bytes) = (Settled::new(1 << 20), entry_of(b"key"));
        let (seq, entry) = (Seq(7), Encoded::checked(&bytes).ok());
        settled.insert(hash(1, 5), b"key", Verdict { seq, entry });
        let verdict = settled.get(hash(1, 5), b"key").unwrap();
        assert_eq!(
            (verdict.seq, verdict.entry.unwrap().bytes()),
            (seq, &bytes[..])
        );

        *settled.generations[0].bytes.last_mut().unwrap() ^= 1;
        assert!(settled.get(hash(1, 5), b"key").is_none());
        // Otherwise its client would have it looked up again and again.
        settled.insert(hash(1, 5), b"key", Verdict { seq, entry });
        assert!(settled.get(hash(1, 5), b"key").is_some());
    }

    #[test]
    fn old_verdicts_are_forgotten_and_recent_ones_never() {
        let memory_bytes = 1 << 20;
        let mut settled = Settled::new(memory_bytes);
        let is_settled =
            |settled: &Settled, key: u32| settled.get(hash(1, key), &key.to_le_bytes()).is_some();
        for key in 0..20_000u32 {
            settled.insert(hash(1, key), &key.to_le_bytes(), ABSENT);
            assert!(is_settled(&settled, key) && is_settled(&settled, key.saturating_sub(1000)));
            let size = |it: &Generation| it.bytes.len() + it.records.len() * size_of::<Record>();
            assert!(settled.generations.iter().map(size).sum::<usize>() < memory_bytes / 7);
        }
        assert!(!is_settled(&settled, 0));
    }
}
