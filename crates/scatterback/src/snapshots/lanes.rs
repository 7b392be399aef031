//! Decides which of the keys that have been read are sent next.
//!
//! Each write that is under way at once in a slot leaves a receipt there, which takes the cluster's
//! memory for ten minutes. A snapshot has a slot's keys together. So a slot begins with one write at
//! a time, and gets more as its data grows, while the keys of later slots fill the gap.

use scatterback_client::Slot;
use std::collections::{BTreeMap, VecDeque};

/// A receipt takes about 100 bytes, so those of one run come to a fortieth of its data.
const BYTES_PER_WRITER: usize = 4096;
/// What a key takes in a node beyond its bytes in the file.
const KEY_OVERHEAD_BYTES: usize = 32;
const IN_FLIGHT_MAX: usize = 512;
/// For the keys that are waiting or in flight. The bytes are those of their file.
const KEYS_MAX: usize = 1 << 16;
const BYTES_MAX: usize = 32 << 20;

pub struct Lanes<T> {
    by_slot: BTreeMap<Slot, Lane<T>>,
    in_flight: usize,
    keys: usize,
    bytes: usize,
}

struct Lane<T> {
    /// While there are any, at least one key is in flight.
    waiting: VecDeque<T>,
    in_flight: usize,
    loaded_bytes: usize,
}

impl<T> Lanes<T> {
    pub fn new() -> Lanes<T> {
        Lanes {
            by_slot: BTreeMap::new(),
            in_flight: 0,
            keys: 0,
            bytes: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < IN_FLIGHT_MAX && self.keys < KEYS_MAX && self.bytes < BYTES_MAX
    }

    /// This and [`Self::finish`] must be followed by calls of [`Self::start`] until it gives nothing.
    pub fn add(&mut self, slot: Slot, bytes: usize, key: T) {
        let lane = self.by_slot.entry(slot).or_insert_with(|| Lane {
            waiting: VecDeque::new(),
            in_flight: 0,
            loaded_bytes: 0,
        });
        lane.waiting.push_back(key);
        (self.keys, self.bytes) = (self.keys + 1, self.bytes + bytes);
    }

    /// A key of this slot that may be sent now.
    pub fn start(&mut self, slot: Slot) -> Option<T> {
        let lane = self.by_slot.get_mut(&slot)?;
        let may_send = self.in_flight < IN_FLIGHT_MAX
            && lane.in_flight <= lane.loaded_bytes / BYTES_PER_WRITER;
        let key = lane.waiting.pop_front_if(|_| may_send)?;
        if lane.waiting.is_empty() {
            lane.waiting.shrink_to_fit();
        }
        (self.in_flight, lane.in_flight) = (self.in_flight + 1, lane.in_flight + 1);
        Some(key)
    }

    pub fn finish(&mut self, slot: Slot, bytes: usize) {
        let lane = self.by_slot.get_mut(&slot).expect("its key was added");
        lane.loaded_bytes += bytes + KEY_OVERHEAD_BYTES;
        (self.in_flight, lane.in_flight) = (self.in_flight - 1, lane.in_flight - 1);
        (self.keys, self.bytes) = (self.keys - 1, self.bytes - bytes);
    }
}
