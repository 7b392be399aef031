//! What the slots have lost for good (rule: scars-refuse-what-is-lost).
//!
//! A *scar* is a hidden entry that stands for one lost part of a log in one slot. It *covers* a key
//! that the lost part may have held, unless the key has a newer entry. This is an index of the scars,
//! which is made from the entries alone, so they follow their slots like any key.
//!
//! A promise whose verdict another slot has lost is replaced by a *lost decision*. That counts as a scar of the
//! promise's slot, so whatever refuses, waits or ends for the sake of a scar does so for it too.

use super::orphans::collection_of;
use crate::store::{KeyHash, Observer, hidden_tag};
use scatterback_format::entry::{Encoded, Entry, Kind};
use scatterback_format::scar::Scar;
use scatterback_probes::Mutant;
use scatterback_protocol::{LogId, SegmentId, Seq, Slot};
use std::collections::BTreeMap;

/// A hold that has not been renewed for so long ends.
const HOLD_MS: u64 = 5_000;

/// The key of the scar for this part of that log.
pub fn scar_key(slot: Slot, log: LogId, part: SegmentId) -> [u8; 20] {
    let mut key = [b's'; 20];
    key[..3].copy_from_slice(&hidden_tag(slot));
    key[4..12].copy_from_slice(&log.0.to_le_bytes());
    key[12..].copy_from_slice(&part.0.to_le_bytes());
    key
}

fn is_scar(entry: Encoded) -> bool {
    let hidden = || entry.key().strip_prefix(&hidden_tag(entry.slot()));
    entry.kind() == Kind::Scar || entry.kind() == Kind::Lost && commit_of(hidden()).is_some()
}

/// The id in a decision's key, which is given without its tag.
fn commit_of(hidden: Option<&[u8]>) -> Option<u64> {
    let id = hidden?.strip_prefix(b"d")?;
    id.try_into().ok().map(u64::from_le_bytes)
}

/// The scars of one slot, by their keys.
#[derive(Default)]
pub struct SlotScars {
    /// Each with its number. A lost decision covers no key, since its intents lead to it.
    all: BTreeMap<Vec<u8>, (Seq, Option<Scar>)>,
    /// The id of the hold on the slot's older collections, and when it was last renewed.
    hold: Option<(Seq, u64)>,
}

#[derive(Default)]
pub(crate) struct Scars {
    /// By slot, up to the last that has had any. So a log without scars pays one comparison.
    slots: Vec<Option<Box<SlotScars>>>,
    held: Vec<Slot>,
}

impl SlotScars {
    /// Takes in a scar.
    pub fn add(&mut self, entry: &Entry) {
        let scar = (entry.kind == Kind::Scar).then(|| Scar::of(entry));
        self.all.insert(entry.key.into(), (entry.seq, scar));
    }

    /// The keys of their entries.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.all.keys().map(Vec::as_slice)
    }

    /// Whether this is one of those.
    pub fn has(&self, key: &[u8]) -> bool {
        self.all.contains_key(key)
    }

    /// They cover no entry with this number or a higher one, and nothing of a collection or a commit with such an id.
    pub fn bound(&self) -> Seq {
        self.all.values().map(|it| it.0).max().unwrap_or(Seq(0))
    }

    /// Whether a lost entry may be newer than the key's own, which has this number if there is one.
    pub fn cover(&self, slot: Slot, key: &[u8], seq: Option<Seq>) -> bool {
        if seq.is_none() && Mutant::ScarSparesAbsentKeys.is_on() {
            return false;
        }
        let commit = commit_of(key.strip_prefix(&hidden_tag(slot)));
        // An id is lower than the numbers of all entries that have it in their keys.
        let id = collection_of(slot, key).or(commit).map(Seq);
        let newest = seq.max(id).unwrap_or(Seq(0));
        (self.all.values().flat_map(|it| &it.1))
            .any(|it| newest < it.below && it.may_hold(slot, key))
    }
}

impl Scars {
    /// None if the slot has no scar.
    #[inline]
    pub fn of(&self, slot: Slot) -> Option<&SlotScars> {
        self.slots.get(slot.index())?.as_deref()
    }

    /// See [`SlotScars::cover`].
    #[inline]
    pub fn cover(&self, slot: Slot, key: &[u8], seq: Option<Seq>) -> bool {
        self.of(slot).is_some_and(|it| it.cover(slot, key, seq))
    }

    /// Whether a key would be refused without its tombstone. The requests that read receipts and
    /// verdicts can tell by other means that theirs are from after the loss, and a trace has only a date.
    pub fn need_tombstone(&self, slot: Slot, key: &[u8]) -> bool {
        let hidden = || key.strip_prefix(&hidden_tag(slot));
        self.cover(slot, key, None)
            && !matches!(
                hidden(),
                Some([b'r' | b'q' | b'v' | b's', ..] | [b'd', _, _, _, _, _])
            )
            && !Mutant::ScarDropsTombstones.is_on()
    }

    pub fn slot_count(&self) -> usize {
        self.slots.iter().flatten().count()
    }

    #[inline]
    pub fn hold_on(&self, slot: Slot) -> Option<Seq> {
        Some(self.of(slot)?.hold?.0)
    }

    pub fn hold(&mut self, slot: Slot, id: Seq, wall_ms: u64) {
        if let Some(Some(scars)) = self.slots.get_mut(slot.index())
            && scars.hold.replace((id, wall_ms)).is_none()
        {
            self.held.push(slot);
        }
    }

    /// Ends the holds that were last renewed long before this time, or all of them.
    pub fn end_holds(&mut self, wall_ms: Option<u64>) {
        let is_over = |it: &mut (Seq, u64)| wall_ms.is_none_or(|now| now.abs_diff(it.1) >= HOLD_MS);
        self.held.retain(|slot| {
            let scars = self.slots[slot.index()].as_mut();
            scars.is_some_and(|it| it.hold.take_if(is_over).is_none() && it.hold.is_some())
        });
    }

    pub fn forget_slot(&mut self, slot: Slot) {
        self.slots.get_mut(slot.index()).map(Option::take);
    }

    #[cold]
    fn note(&mut self, new: Encoded) {
        let at = new.slot().index();
        (self.slots).resize_with(self.slots.len().max(at + 1), || None);
        let scars = self.slots[at].get_or_insert_default();
        match is_scar(new) {
            true => scars.add(&new.decode()),
            false => drop(scars.all.remove(new.key())),
        }
        self.slots[at].take_if(|it| it.all.is_empty());
    }
}

impl Observer for Scars {
    #[inline]
    fn observe(&mut self, _: KeyHash, old: Option<Encoded>, new: Encoded) {
        if is_scar(new) || old.is_some_and(is_scar) {
            self.note(new);
        }
    }
}
