//! How many requests each slot gets, for balancing and for operators.

use scatterback_port::Latencies;
use scatterback_protocol::latency::Histogram;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Slot, SlotRange, Time};
use std::time::Duration;

pub struct Traffic {
    counts: Box<[u32]>,
    counted: u64,
    since: Time,
    /// Requests a second in the last whole window, for the slots that had any, in order.
    rates: Vec<(Slot, u32)>,
    /// The same for all slots. It counts those whose own rates are rounded to zero.
    exact_rate: u64,
    /// How long reads and writes took in that window, and in all the time before its end.
    latency: [Histogram; 2],
    latency_ever: [Histogram; 2],
}

impl Traffic {
    pub fn new() -> Traffic {
        Traffic {
            counts: vec![0; SLOT_COUNT].into(),
            counted: 0,
            since: Time(0),
            rates: Vec::new(),
            exact_rate: 0,
            latency: Default::default(),
            latency_ever: Default::default(),
        }
    }

    pub fn count(&mut self, slot: Slot, requests: u32) {
        self.counts[slot.index()] += requests;
        self.counted += u64::from(requests);
    }

    pub fn rate_of(&self, slot: Slot) -> u32 {
        let place = self.rates.binary_search_by_key(&slot, |&(slot, _)| slot);
        place.map_or(0, |place| self.rates[place].1)
    }

    /// The slot with the highest rate, and that rate.
    pub fn hottest(&self) -> Option<(Slot, u32)> {
        self.rates.iter().copied().max_by_key(|&(_, rate)| rate)
    }

    pub fn exact_rate(&self) -> u64 {
        self.exact_rate
    }

    /// How long reads, and writes, took in the last whole window.
    pub fn latency(&self) -> [Histogram; 2] {
        self.latency
    }

    /// The sum of the slots' rates.
    pub fn total_rate(&self) -> u64 {
        self.rates.iter().map(|(_, rate)| u64::from(*rate)).sum()
    }

    pub fn poll(&mut self, now: Time, window: Duration, latencies: &Latencies) {
        if now < self.since + window {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        let before = std::mem::replace(&mut self.latency_ever, latencies.reads_and_writes());
        self.latency = [0, 1].map(|kind| self.latency_ever[kind].since(before[kind]));
        self.exact_rate = (self.counted as f64 / seconds).round() as u64;
        self.rates.clear();
        if std::mem::take(&mut self.counted) > 0 {
            let busy = SlotRange::ALL
                .iter()
                .zip(&mut self.counts)
                .filter(|(_, count)| **count > 0);
            self.rates.extend(busy.map(|(slot, count)| {
                (
                    slot,
                    (f64::from(std::mem::take(count)) / seconds).round() as u32,
                )
            }));
        }
    }
}
