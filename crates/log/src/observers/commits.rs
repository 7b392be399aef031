//! A secondary index of the commits that are running, or that have left intents or a decision.
//!
//! It is made from the entries alone, so a replay rebuilds it. It is complete only while all of a
//! slot is in memory.

use crate::store::{KeyHash, Observer, hidden_tag};
use scatterback_format::entry::{Encoded, Entry, Kind, Write};
use scatterback_format::intent::Intent;
use scatterback_protocol::losses::Losses;
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

/// A commit's slot and id.
pub(crate) type CommitKey = (Slot, u64);

/// The key of the entry that says that this commit is decided.
pub fn decision_key(slot: Slot, commit: u64) -> [u8; 12] {
    let mut key = [b'd'; 12];
    key[..3].copy_from_slice(&hidden_tag(slot));
    key[4..].copy_from_slice(&commit.to_le_bytes());
    key
}

#[derive(Default)]
pub(crate) struct Commits {
    pub all: BTreeMap<CommitKey, Traces>,
    /// The slots and keys of all verdicts.
    pub verdicts: BTreeSet<(Slot, Vec<u8>)>,
    /// The last record that any commit has staged, or that has tidied up after one.
    pub last_write: Seq,
    pub are_disks_full: bool,
    pub losses: Losses,
}

/// What the log has of one commit.
#[derive(Default)]
pub(crate) struct Traces {
    /// Those of its intents' keys, and of some that have been replaced since.
    pub hashes: Vec<u32>,
    pub intents: u64,
    /// How many of its intents are clients' keys before it is decided, and after.
    keys: [u64; 2],
    /// What their versions from before it take, and those from after.
    bytes: [u64; 2],
    pub is_decided: bool,
    /// Another slot's owner decides it, and has yet to say how.
    pub is_promised: bool,
    /// Whether it counts, if that owner has said so while nothing could be written.
    pub outcome: Option<bool>,
    /// Alive for as long as it may yet be decided.
    pub runner: Weak<()>,
    /// The ids, in order, of the collections that it writes ahead.
    pub collections: Vec<u64>,
}

impl Commits {
    pub fn within(&self, slots: SlotRange) -> impl Iterator<Item = (&CommitKey, &Traces)> {
        self.all.range((slots.first, 0)..=(slots.last, u64::MAX))
    }

    pub fn of(&self, slot: Slot) -> impl Iterator<Item = (&CommitKey, &Traces)> {
        self.all.range((slot, 0)..=(slot, u64::MAX))
    }

    /// The clients' keys that are in intents, and so not counted by the index.
    pub fn key_count(&self, slots: SlotRange) -> u64 {
        let commits = self.within(slots);
        (commits.map(|(_, it)| it.keys[usize::from(it.counts())])).sum()
    }

    /// The entry itself, or the version that counts if it is an intent.
    #[inline]
    pub fn current<'a>(&self, entry: Entry<'a>) -> Entry<'a> {
        Intent::of(&entry).map_or(entry, |intent| {
            let traces = self.all.get(&(entry.slot, intent.commit));
            intent.current(traces.is_some_and(Traces::counts))
        })
    }

    /// None may be decided any more, since some of what they have appended is being undone.
    pub fn end_all(&mut self) {
        self.all.values_mut().for_each(|it| it.runner = Weak::new());
    }

    pub fn forget_slot(&mut self, slot: Slot) {
        self.verdicts.retain(|it| it.0 != slot);
        let of_slot = (slot, 0)..=(slot, u64::MAX);
        self.all.extract_if(of_slot, |_, _| true).for_each(drop);
    }

    /// Counts an entry that has come, with its key's hash, or that has gone.
    #[cold]
    fn count(&mut self, entry: Entry, arrival: Option<u32>) {
        let change = if arrival.is_some() { 1 } else { -1 };
        if let Some(intent) = Intent::of(&entry) {
            let traces = self.all.entry((entry.slot, intent.commit)).or_default();
            traces.hashes.extend(arrival);
            traces.intents = traces.intents.strict_add_signed(change);
            for (side, version) in intent.versions.into_iter().enumerate() {
                let add = |sum: &mut u64, it: i64| *sum = sum.strict_add_signed(change * it);
                add(&mut traces.keys[side], version.kind.is_key().into());
                let bytes = Write::from(version).encoded_bytes();
                add(&mut traces.bytes[side], bytes as i64);
            }
        } else if entry.kind == Kind::Verdict {
            match arrival {
                Some(_) => self.verdicts.insert((entry.slot, entry.key.into())),
                None => self.verdicts.remove(&(entry.slot, entry.key.into())),
            };
        } else if let Some(&id) = entry
            .key
            .last_chunk()
            .filter(|_| entry.kind != Kind::Intent)
        {
            let traces = self.all.entry((entry.slot, u64::from_le_bytes(id)));
            match entry.kind {
                Kind::Promise => traces.or_default().is_promised = arrival.is_some(),
                _ => traces.or_default().is_decided = arrival.is_some(),
            }
        }
    }
}

impl Traces {
    fn counts(&self) -> bool {
        self.is_decided || self.outcome == Some(true)
    }

    pub fn is_running(&self) -> bool {
        self.runner.strong_count() > 0
    }

    /// Whether the versions that do not count take at least an eighth as much as those that do.
    pub fn holds_much_garbage(&self) -> bool {
        8 * self.bytes[usize::from(!self.is_decided)] >= self.bytes[usize::from(self.is_decided)]
    }
}

impl Observer for Commits {
    #[inline]
    fn observe(&mut self, key: KeyHash, old: Option<Encoded>, new: Encoded) {
        let is_ours = |entry: &Encoded| {
            matches!(
                entry.kind(),
                Kind::Intent | Kind::Decision | Kind::Promise | Kind::Verdict
            )
        };
        if let Some(old) = old.filter(is_ours) {
            self.count(old.decode(), None);
        }
        if is_ours(&new) {
            self.count(new.decode(), Some(key.hash));
        }
    }
}
