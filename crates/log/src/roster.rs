//! The roster: a list of the hidden entries that commands have to look at now and then.
//!
//! A client's receipts become garbage without being overwritten, and only the `commands` crate can
//! tell when. The roster lets it find them without a scan of all other entries. It holds just their
//! hashes, and one that no longer leads to such an entry is dropped when met.

use crate::Log;
use scatterback_protocol::Slot;
use std::ops::Bound::{Excluded, Unbounded};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RosterPlace {
    pub slot: Slot,
    pub(crate) hash: u32,
}

impl Log {
    pub fn has_roster(&self) -> bool {
        !self.roster.is_empty()
    }

    /// The next place, and the keys there whose entries are [on the
    /// roster](crate::Kind::is_on_roster).
    pub fn next_on_roster(
        &mut self,
        after: Option<RosterPlace>,
    ) -> Option<(RosterPlace, Vec<Vec<u8>>)> {
        let place = *self
            .roster
            .range((after.map_or(Unbounded, Excluded), Unbounded))
            .next()?;
        let mut keys = Vec::new();
        self.scan(place.slot, place.hash, 1, |entry| {
            if entry.kind.is_on_roster()
                && self.index.hash(place.slot, entry.key).hash == place.hash
            {
                keys.push(entry.key.to_vec());
            }
        });
        if keys.is_empty() {
            self.roster.remove(&place);
        }
        Some((place, keys))
    }
}
