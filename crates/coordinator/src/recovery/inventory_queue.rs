//! The backups' answers to seals, while they wait to be entered in their logs' replica maps.
//!
//! After a restart of everything they list millions of replicas. One log's are entered before the
//! next one's, because a recovery tries its proof again whenever it has been given more.

use scatterback_protocol::LogId;
use scatterback_protocol::segment::Inventory;
use std::collections::{BTreeMap, VecDeque};

/// Beyond this an answer is dropped, and its backup will be asked again.
const INVENTORIES_MAX: usize = 32_768;

#[derive(Default)]
pub struct InventoryQueue {
    /// No queue is empty.
    by_log: BTreeMap<LogId, VecDeque<Inventory>>,
    count: usize,
}

impl InventoryQueue {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn has_any_of(&self, log: LogId) -> bool {
        self.by_log.contains_key(&log)
    }

    pub fn push(&mut self, inventory: Inventory) {
        if self.count < INVENTORIES_MAX {
            let queue = self.by_log.entry(inventory.log).or_default();
            queue.push_back(inventory);
            self.count += 1;
        }
    }

    pub fn pop(&mut self) -> Option<Inventory> {
        let mut queue = self.by_log.first_entry()?;
        let next = queue.get_mut().pop_front();
        if queue.get().is_empty() {
            queue.remove();
        }
        self.count -= 1;
        next
    }
}
