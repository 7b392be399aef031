//! The backups' inventories, while they wait to be entered in their logs' replica maps.
//!
//! After a restart of everything the answers to seals list millions of replicas. One log's are
//! entered before the next one's, because a recovery tries its proof again whenever it has been
//! given more.
//!
//! A backup also repeats its inventory, for example whenever it finds a damaged replica. There is
//! no end to those, so they wait for the awaited answers, and then take turns.

use scatterback_protocol::segment::Inventory;
use scatterback_protocol::{LogId, NodeId};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

/// Beyond so many of its kind an inventory is dropped. Its backup is asked again, or repeats it.
const INVENTORIES_MAX: usize = 32_768;

/// The log, the backup and the backup's incarnation. Stamps compare only within an incarnation.
type Key = (LogId, NodeId, LogId);

#[derive(Default)]
pub struct InventoryQueue {
    awaited: BTreeMap<Key, Inventory>,
    others: BTreeMap<Key, Inventory>,
    /// Which of the others was taken last.
    last_other: Key,
}

impl InventoryQueue {
    pub fn awaited_count(&self) -> usize {
        self.awaited.len()
    }

    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty() && self.others.is_empty()
    }

    pub fn has_awaited_of(&self, log: LogId) -> bool {
        let next = self.awaited.range((log, NodeId(0), LogId(0))..).next();
        next.is_some_and(|(_, it)| it.log == log)
    }

    /// An inventory is whole, so a replica map keeps only the sealed one with the highest stamp, in
    /// whatever order they come. No other need wait.
    pub fn push(&mut self, inventory: Inventory, is_awaited: bool) {
        let queue = match is_awaited {
            true => &mut self.awaited,
            false => &mut self.others,
        };
        let has_room = queue.len() < INVENTORIES_MAX;
        let rank = |it: &Inventory| (it.sealed.is_some(), it.stamp);
        match queue.entry((inventory.log, inventory.backup, inventory.incarnation)) {
            Entry::Occupied(mut old) if rank(old.get()) < rank(&inventory) => {
                old.insert(inventory);
            }
            Entry::Vacant(place) if has_room => {
                place.insert(inventory);
            }
            _ => {}
        }
    }

    pub fn pop(&mut self) -> Option<Inventory> {
        if let Some((_, inventory)) = self.awaited.pop_first() {
            return Some(inventory);
        }
        let later = self.others.range((Excluded(self.last_other), Unbounded));
        self.last_other = *later.chain(&self.others).next()?.0;
        self.others.remove(&self.last_other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    fn inventory(log: u64, incarnation: u64, stamp: u64) -> Inventory {
        Inventory {
            log: LogId(log),
            backup: NodeId(1),
            incarnation: LogId(incarnation),
            stamp,
            sealed: Some(Duration::ZERO),
            since_lease: Duration::ZERO,
            last_word: None,
            seats: Vec::new(),
            disk_since: None,
            lacks_notes: None,
            process_since: None,
            lowest: None,
            directories: Vec::new(),
            replicas: Vec::new(),
        }
    }

    #[test]
    fn only_the_newest_sealed_inventory_of_each_incarnation_waits() {
        let mut queue = InventoryQueue::default();
        let unsealed = Inventory {
            sealed: None,
            ..inventory(1, 7, 9)
        };
        queue.push(unsealed.clone(), false);
        for (incarnation, stamp) in [(7, 4), (8, 1), (7, 6), (7, 5)] {
            queue.push(inventory(1, incarnation, stamp), false);
        }
        queue.push(unsealed, false);
        let left = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(left, [inventory(1, 7, 6), inventory(1, 8, 1)]);
    }

    #[test]
    fn awaited_answers_go_first_and_repeats_take_turns() {
        let mut queue = InventoryQueue::default();
        queue.push(inventory(4, 7, 1), true);
        queue.push(inventory(3, 7, 1), true);
        let taken = [1, 2, 3, 4, 5, 6].map(|stamp| {
            queue.push(inventory(1, 7, stamp), false);
            queue.push(inventory(2, 7, stamp), false);
            queue.pop().unwrap().log.0
        });
        assert_eq!(taken, [3, 4, 1, 2, 1, 2]);
    }
}
