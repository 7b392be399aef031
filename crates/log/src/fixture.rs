//! What the unit tests of the parts stand on: a store, and just enough around it to write to it.

use crate::disk_log::DiskLog;
use crate::memory::{Budget, Memory};
use crate::observers::Observers;
use crate::store::{Handle, Store};
use crate::tail::Tail;
use crate::{Config, Kind, SlotState, Ties, Write};
use scatterback_protocol::{AssignmentId, Slot};

pub const SLOT: Slot = Slot::at(5);
pub const ASSIGNMENT: AssignmentId = AssignmentId(1);
pub const SMALL: Config = Config {
    memory_bytes: 1 << 20,
    segment_bytes: 4 << 10,
    hash_seed: [1, 2],
};

pub struct Fixture {
    pub store: Store,
    pub tail: Tail,
    pub disk_log: DiskLog,
    pub budget: Budget,
    pub observers: Observers,
}

pub fn string<'a>(key: &'a [u8], value: &'a [u8]) -> Write<'a> {
    Write {
        kind: Kind::String,
        expires_at_ms: None,
        key,
        value,
        ties: Ties::None,
        dates: Default::default(),
    }
}

impl Fixture {
    pub fn new() -> Fixture {
        Fixture::with(SMALL)
    }

    pub fn with(config: Config) -> Fixture {
        let mut store = Store::new(config);
        store.assign(SLOT, ASSIGNMENT, SlotState::Owned);
        Fixture {
            store,
            tail: Tail::default(),
            disk_log: DiskLog::new(config),
            budget: Budget::new(config),
            observers: Observers::default(),
        }
    }

    /// Appends a record, which stays unsaved.
    pub fn append(&mut self, writes: &[Write]) {
        let bytes = self.budget.check_size(writes).unwrap();
        let (store, observers) = (&mut self.store, &mut self.observers);
        (self.tail).append(store, observers, (SLOT, ASSIGNMENT), (writes, bytes), false);
        self.disk_log.note_appended(bytes);
    }

    pub fn save(&mut self) {
        while let Some(appended) = self.tail.take_appended(self.store.buffers(), usize::MAX) {
            self.tail.mark_saved(appended.last_seq);
        }
    }

    pub fn write(&mut self, write: Write) {
        self.append(&[write]);
        self.save();
    }

    pub fn set(&mut self, key: &[u8], value: &[u8]) {
        self.write(string(key, value));
    }

    pub fn close_head(&mut self) -> Handle {
        let head = self.tail.head().unwrap();
        self.tail.close_head(self.store.buffers_mut());
        head
    }

    pub fn value(&self, key: &[u8]) -> Option<&[u8]> {
        Some(self.store.get(SLOT, key)?.decode().value)
    }

    pub fn memory(&self) -> Memory {
        self.budget.memory(self.store.footprint())
    }
}
