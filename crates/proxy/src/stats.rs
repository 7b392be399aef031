//! What the proxy counts.

use scatterback_protocol::latency::Histogram;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The proxy at one instant.
#[derive(Debug, Default)]
pub struct Stats {
    /// Whether it has a map that a node has lately confirmed.
    pub has_map: bool,
    pub nodes: usize,
    pub clients: usize,
    /// What all clients' requests and replies take.
    pub buffer_bytes: usize,
    /// Since the start.
    pub connections: u64,
    /// Clients that were disconnected for the memory that they held.
    pub evictions: u64,
    pub counters: Counters,
    /// For each command that has been used: its name, how many took how long, and the sum of their times.
    pub latencies: Vec<(String, Histogram, Duration)>,
}

/// Each thread has its own.
#[derive(Debug, Default)]
#[repr(align(128))]
pub struct Counters {
    pub commands: Counter,
    /// Attempts after a request's first.
    pub retries: Counter,
    /// The requests that have failed at least once, and are still being tried.
    pub waiting: Counter,
    /// The clients in a blocking command.
    pub blocked: Counter,
    /// Commands that were given up, and had no effect.
    pub timeouts: Counter,
    /// Commands that were given up, and may have been applied.
    pub in_doubt: Counter,
    /// Writes of clients that had hung up, which were left out for newer ones.
    pub late: Counter,
    /// Clients that gave up while the proxy was overloaded, and whose unsent commands were left out.
    pub shed: Counter,
    pub maps: Counter,
    /// Connections to nodes that were opened.
    pub node_connections: Counter,
}

impl Counters {
    pub(crate) fn sum(all: &[Counters]) -> Counters {
        let sum = Counters::default();
        for (total, part) in all.iter().flat_map(|it| sum.each().zip(it.each())) {
            total.add(part.get());
        }
        sum
    }

    fn each(&self) -> impl Iterator<Item = &Counter> {
        let Counters {
            commands,
            retries,
            waiting,
            blocked,
            timeouts,
            in_doubt,
            late,
            shed,
            maps,
            node_connections,
        } = self;
        let of_requests = [
            commands, retries, waiting, blocked, timeouts, in_doubt, late,
        ];
        of_requests
            .into_iter()
            .chain([shed, maps, node_connections])
    }
}

/// One thread changes it, and any may read it.
#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, amount: u64) {
        self.0.store(self.get() + amount, Relaxed);
    }

    pub(crate) fn subtract(&self, amount: u64) {
        self.0.store(self.get() - amount, Relaxed);
    }

    /// Adds one until the result is dropped.
    pub(crate) fn raise(&self) -> Raised<'_> {
        self.add(1);
        Raised(self)
    }
}

pub(crate) struct Raised<'c>(&'c Counter);

impl Drop for Raised<'_> {
    fn drop(&mut self) {
        self.0.subtract(1);
    }
}
