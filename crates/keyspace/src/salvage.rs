//! What becomes of the patches whose bases an accepted loss has taken (rule: patches-keep-their-base).
//!
//! One that overwrites all that the lost writes had changed still gives the right entry, as its checksum shows. Any other
//! proves that its key's surviving value is out of date, so that is not served.

use crate::check::Checked;
use crate::view::LOOKUP_WORK;
use scatterback_log::{Log, ReplayError};
use scatterback_protocol::{Seq, Slot, SlotRange};

/// A key has up to 15 patches, and each copies and checks its value.
const VALUE_BYTE_WORK: usize = 32;

/// The first step of a [`crate::check::LossCheck`].
pub(crate) struct Salvage {
    /// Those that are left. The next is last.
    slots: Vec<Slot>,
    keys: Vec<(Slot, Vec<u8>)>,
    /// The clients' keys that have lost a later write, with the numbers of their entries.
    pub outdated: Vec<(Slot, Vec<u8>, Seq)>,
}

impl Salvage {
    pub fn new(slots: SlotRange) -> Salvage {
        Salvage {
            slots: slots.iter().rev().collect(),
            keys: Vec::new(),
            outdated: Vec::new(),
        }
    }

    pub fn advance(&mut self, log: &mut Log, work_left: &mut usize) -> Checked {
        while *work_left > 0 {
            let Some((slot, key)) = self.keys.pop() else {
                let Some(slot) = self.slots.pop() else {
                    return Checked::All;
                };
                self.keys.extend(
                    log.keys_with_stray_patches(slot)
                        .map(|it| (slot, it.into())),
                );
                continue;
            };
            let salvaged = log.salvage_patches(slot, &key);
            if salvaged == Err(ReplayError::CleanerBehind) {
                self.keys.push((slot, key));
                return Checked::Waiting;
            }
            let entry = log.get(slot, &key);
            let work = 2 * LOOKUP_WORK + entry.map_or(0, |it| it.value.len() * VALUE_BYTE_WORK);
            *work_left = work_left.saturating_sub(work);
            // A page is left to the check of its collection.
            if let Some(entry) = entry.filter(|it| it.kind.is_key() && salvaged != Ok(true)) {
                self.outdated.push((slot, key, entry.seq));
            }
        }
        Checked::Partly
    }
}
