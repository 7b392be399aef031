//! The patches that a replay has met and not applied (rule: patches-keep-their-base).
//!
//! Most come before their bases, since the newest segments are replayed first. The others wait too, until
//! their key is asked for, their log is replayed or memory runs out.
//! Each would otherwise leave a whole value as garbage.

use super::settled::widen;
use crate::store::KeyHash;
use crate::store::damage::{self, Verify};
use hashbrown::HashTable;
use scatterback_format::entry::Encoded;
use scatterback_format::patch;
use scatterback_probes::Mark;
use scatterback_protocol::{Seq, Slot};
use std::collections::BTreeMap;

/// What a key takes besides its patches: its place in a table that is half full, and the heap's header.
const KEY_OVERHEAD_BYTES: usize = 80;

#[derive(Default)]
pub(super) struct HeldPatches {
    /// Each key's hash, and its patches one after another. No table is empty.
    slots: BTreeMap<Slot, HashTable<(u32, Vec<u8>)>>,
    bytes: usize,
    /// The keys that got a patch for the very entry that the log had.
    pub ready: Vec<(Slot, Box<[u8]>)>,
}

impl HeldPatches {
    /// The memory that they take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes + self.ready.len() * KEY_OVERHEAD_BYTES
    }

    /// How much of that [`Self::forget_through`] would free.
    #[inline]
    pub fn bytes_through(&self, hash: KeyHash, key: &[u8], seq: Seq) -> usize {
        self.of(hash, key)
            .filter(|it| it.seq() <= seq)
            .map(Encoded::len)
            .sum()
    }

    /// `logged` is the number of the key's entry in the log.
    pub fn hold(&mut self, hash: KeyHash, patch: Encoded, logged: Option<Seq>) {
        if logged.is_some_and(|seq| patch::follows(patch, seq)) {
            self.ready.push((hash.slot, patch.key().into()));
        }
        let table = self.slots.entry(hash.slot).or_default();
        let place = table.entry(widen(hash.hash), is_of(hash, patch.key()), |it| widen(it.0));
        let held = place.or_insert((hash.hash, Vec::new())).into_mut();
        self.bytes -= footprint(&held.1);
        held.1.reserve_exact(patch.len());
        held.1.extend_from_slice(patch.bytes());
        self.bytes += footprint(&held.1);
    }

    /// Whether a patch waits to be applied to this entry of the key.
    #[inline]
    pub fn has_one_for(&self, hash: impl FnOnce() -> KeyHash, key: &[u8], seq: Seq) -> bool {
        !self.slots.is_empty() && self.of(hash(), key).any(|it| patch::follows(it, seq))
    }

    /// What the patches make of this entry, unless none of them applies to it.
    #[inline]
    pub fn applied_to(&self, hash: KeyHash, base: Encoded) -> Option<Vec<u8>> {
        self.fold(hash, base, patch::apply)
    }

    #[inline]
    fn fold(
        &self,
        hash: KeyHash,
        base: Encoded,
        apply: fn(Encoded, Encoded) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let later = self.of(hash, base.key()).filter(|it| it.seq() > base.seq());
        let (mut later, mut result) = (Vec::from_iter(later), None::<Vec<u8>>);
        later.sort_unstable_by_key(|it| it.seq());
        for patch in later {
            if let Some(next) = apply(result.as_deref().map_or(base, parse), patch) {
                Mark::PatchApplied.hit();
                result = Some(next);
            }
        }
        result
    }

    /// The same after a loss. A patch is also tried on what comes before its missing base.
    pub fn salvaged(&self, hash: KeyHash, base: Encoded) -> Option<Vec<u8>> {
        self.fold(hash, base, patch::try_on)
    }

    /// The keys that have any.
    pub fn keys_of(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        let all = self.slots.get(&slot).into_iter().flatten();
        all.map(|it| parse(&it.1).key())
    }

    pub fn has_any_after(&self, hash: KeyHash, entry: Encoded) -> bool {
        self.of(hash, entry.key()).any(|it| it.seq() > entry.seq())
    }

    /// The log has got an entry of the key with this number.
    #[inline]
    pub fn forget_through(&mut self, hash: KeyHash, key: &[u8], seq: Seq) {
        let Some(table) = self.slots.get_mut(&hash.slot) else {
            return;
        };
        let Ok(mut held) = table.find_entry(widen(hash.hash), is_of(hash, key)) else {
            return;
        };
        self.bytes -= footprint(&held.get().1);
        let later = walk(&held.get().1).filter(|it| it.seq() > seq);
        held.get_mut().1 = Vec::from_iter(later.map(Encoded::bytes)).concat();
        self.bytes += footprint(&held.get().1);
        if held.get().1.is_empty() {
            held.remove();
        }
        if table.is_empty() {
            self.forget_slot(hash.slot);
        }
    }

    /// What is left after a replay has lost its base to the cleaner, or to an accepted loss.
    pub fn forget_slot(&mut self, slot: Slot) {
        let held = self.slots.remove(&slot).into_iter().flatten();
        self.bytes -= held.map(|it| footprint(&it.1)).sum::<usize>();
        if self.slots.is_empty() {
            self.ready = Vec::new();
        }
    }

    #[inline]
    fn of(&self, hash: KeyHash, key: &[u8]) -> impl Iterator<Item = Encoded<'_>> {
        let table = self.slots.get(&hash.slot);
        let held = table.and_then(|it| it.find(widen(hash.hash), is_of(hash, key)));
        walk(held.map_or(&[], |it| &it.1))
    }
}

fn footprint(patches: &[u8]) -> usize {
    patches.len() + KEY_OVERHEAD_BYTES * usize::from(!patches.is_empty())
}

/// For bytes that were checked when they came.
pub(super) fn parse(bytes: &[u8]) -> Encoded<'_> {
    Encoded::parse(bytes).unwrap_or_else(|_| damage::stop())
}

pub(super) fn walk(mut bytes: &[u8]) -> impl Iterator<Item = Encoded<'_>> {
    std::iter::from_fn(move || {
        let entry = (!bytes.is_empty()).then(|| parse(bytes).verified())?;
        bytes = &bytes[entry.len()..];
        Some(entry)
    })
}

fn is_of(hash: KeyHash, key: &[u8]) -> impl Fn(&(u32, Vec<u8>)) -> bool {
    move |held| held.0 == hash.hash && parse(&held.1).verified().key() == key
}
