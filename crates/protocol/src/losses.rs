//! Which slots have had writes given up (rule: no-torn-transactions).

use crate::{Slot, SlotRange};
use std::sync::Arc;

/// The slots of all losses that were accepted from feature level 7 on, in the order of their acceptance. The list only
/// grows, so its length says when something happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    slots: Arc<Vec<SlotRange>>,
    /// The cluster's time when the last was accepted. It is noted from feature level 8 on.
    pub latest_ms: Option<u64>,
}

impl Losses {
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
