//! The parts that must see every entry that is written or replayed, on behalf of the commands.

mod capture;
mod commits;
mod due;
mod orphans;
mod receipts;
mod scars;
mod soon;
mod trail;

pub use capture::CaptureStep;
pub use commits::decision_key;
pub(crate) use commits::{CommitKey, Traces};
pub use due::{DueCursor, DueHashes};
pub use orphans::{OrphanCandidate, OrphanCandidates};
pub use receipts::ReceiptCursor;
pub use scars::{SlotScars, scar_key};
pub(crate) use soon::Soon;

use crate::store::{KeyHash, Observer};
use capture::Captures;
use commits::Commits;
use receipts::ReceiptIndex;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_protocol::Slot;

/// Passes each event on to all of them. They know nothing of each other.
#[derive(Default)]
pub(crate) struct Observers {
    pub captures: Captures,
    pub commits: Commits,
    pub due: DueHashes,
    pub feed: crate::feed::Feed,
    pub orphans: OrphanCandidates,
    pub receipts: ReceiptIndex,
    pub scars: scars::Scars,
    pub soon: Soon,
}

impl Observers {
    pub fn forget_slot(&mut self, slot: Slot) {
        self.orphans.forget_slot(slot);
        self.captures.forget_slot(slot);
        self.commits.forget_slot(slot);
        self.due.forget_slot(slot);
        self.feed.forget_slot(slot);
        self.scars.forget_slot(slot);
    }
}

impl Observer for Observers {
    #[inline]
    fn observe(&mut self, hash: KeyHash, old: Option<Encoded>, new: Encoded) {
        self.captures.observe(hash, old, new);
        self.soon.offer(new);
        // The others have nothing to do with these.
        let is_plain =
            |it: Encoded| matches!(it.kind(), Kind::String | Kind::Page | Kind::Tombstone);
        if is_plain(new) && old.is_none_or(is_plain) {
            return;
        }
        self.receipts.observe(hash, old, new);
        self.due.observe(hash, old, new);
        self.orphans.observe(hash, old, new);
        self.commits.observe(hash, old, new);
        self.scars.observe(hash, old, new);
        self.feed.observe(hash, old, new);
    }
}
