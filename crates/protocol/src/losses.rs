//! Which slots have had writes given up.

use crate::trade::TradeId;
use crate::{LogId, SegmentId, Slot, SlotRange};
use minicbor::{Decode, Encode};
use std::sync::Arc;

/// Among a log's lost segments, this stands for whatever lay beyond the end that could be found.
pub const LOST_END: SegmentId = SegmentId(u64::MAX);

/// Why `accept-loss` is refused below feature level 9.
pub const SCARS_NEED_LEVEL: &str = "below feature level 9 the cluster cannot keep refusing the keys that have lost \
    writes. Run `scatterback raise-feature-level` first. Or add --serve-older, and such keys may vanish, go back to \
    older values or return after a delete, with no error";

/// A loss whose keys are refused (rule: scars-refuse-what-is-lost). It names the scars that its slots may have.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Wound {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub parts: Vec<SegmentId>,
    #[n(2)]
    pub slots: Vec<SlotRange>,
    /// The log's master ran no request after this time of the cluster.
    #[n(3)]
    pub until_ms: u64,
}

/// All accepted losses, in the order of their acceptance. The lists only grow, so their lengths say when something
/// happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    wounds: Arc<Vec<Wound>>,
    /// The slots of the other losses, after which older values are served (rule: no-torn-transactions).
    slots: Arc<Vec<SlotRange>>,
    /// The cluster's time when the last was accepted. It is noted from feature level 8 on.
    pub latest_ms: Option<u64>,
}

impl Losses {
    pub fn wounds(&self) -> &[Wound] {
        &self.wounds
    }

    /// Those of this slot that came after so many of all.
    pub fn wounds_of(&self, slot: Slot, since: u32) -> impl Iterator<Item = &Wound> {
        let later = self.wounds.iter().skip(since as usize);
        later.filter(move |it| it.slots.iter().any(|it| it.contains(slot)))
    }

    /// The names of all scars that this slot may have.
    pub fn parts_lost_by(&self, slot: Slot) -> impl Iterator<Item = (LogId, SegmentId)> {
        (self.wounds_of(slot, 0)).flat_map(|it| it.parts.iter().map(|&part| (it.log, part)))
    }

    /// No request whose receipt a scar of this slot covers has run after this time.
    pub fn wounded_until_ms(&self, slot: Slot) -> u64 {
        let times = self.wounds_of(slot, 0).map(|it| it.until_ms);
        times.max().unwrap_or(0)
    }

    /// The same for the scars that may have been ended, since the slot has this dedup watermark. An ending raises that
    /// to the time of their loss. Nothing then says which receipts and verdicts they have covered.
    pub fn ended_until_ms(&self, slot: Slot, since: u32, dedup_watermark_ms: u64) -> Option<u64> {
        let times = self.wounds_of(slot, since).map(|it| it.until_ms);
        times.filter(|&it| it <= dedup_watermark_ms).max()
    }

    /// Whether a loss with scars has struck the trade's home since it began. No earlier one can have had its verdict.
    pub fn have_wounded(&self, trade: TradeId) -> bool {
        (self.wounds_of(trade.home, trade.wounds_before()).next()).is_some()
    }

    pub fn has_wound(&self, log: LogId, part: SegmentId) -> bool {
        (self.wounds.iter()).any(|it| it.log == log && it.parts.contains(&part))
    }

    /// It follows so many others. A repeat changes nothing.
    pub fn add_wound(&mut self, after: u32, wound: Wound) {
        if after as usize >= self.wounds.len() {
            Arc::make_mut(&mut self.wounds).push(wound);
        }
    }

    /// These change with each loss.
    pub fn counts(&self) -> (usize, usize) {
        (self.slots.len(), self.wounds.len())
    }

    /// How many there have been after which older values are served.
    pub fn count(&self) -> u32 {
        self.slots.len() as u32
    }

    /// Those that came after so many.
    pub fn since(&self, count: u32) -> &[SlotRange] {
        self.slots.get(count as usize..).unwrap_or_default()
    }

    pub fn has_struck(&self, slot: Slot, since: u32) -> bool {
        self.since(since).iter().any(|it| it.contains(slot))
    }

    /// The receipt of a request to this slot may be lost if it was sent by this time.
    #[inline]
    pub fn receipts_lost_until_ms(&self, slot: Slot) -> u64 {
        self.latest_ms
            .filter(|_| self.has_struck(slot, 0))
            .unwrap_or(0)
    }

    /// These follow so many others. A repeat changes nothing.
    pub fn add(&mut self, after: u32, slots: &[SlotRange]) {
        let known = self.count().saturating_sub(after) as usize;
        Arc::make_mut(&mut self.slots).extend(slots.iter().skip(known));
    }
}
