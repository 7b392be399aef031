//! Which slots have had writes given up (rule: no-torn-transactions).

use crate::{Slot, SlotRange};
use std::sync::Arc;

/// The slots of all losses that were accepted from feature level 7 on, in the order of their acceptance. The list only
/// grows, so its length says when something happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses(Arc<Vec<SlotRange>>);

impl Losses {
    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// Those that came after so many.
    pub fn since(&self, count: u32) -> &[SlotRange] {
        self.0.get(count as usize..).unwrap_or_default()
    }

    pub fn has_struck(&self, slot: Slot, since: u32) -> bool {
        self.since(since).iter().any(|it| it.contains(slot))
    }

    /// These follow so many others. A repeat changes nothing.
    pub fn add(&mut self, after: u32, slots: &[SlotRange]) {
        let known = self.count().saturating_sub(after) as usize;
        Arc::make_mut(&mut self.0).extend(slots.iter().skip(known));
    }
}
