//! What the proxy counts.

use std::cell::Cell;

/// The proxy at one instant.
#[derive(Clone, Debug, Default)]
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
}

#[derive(Clone, Debug, Default)]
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
    pub maps: Counter,
    /// Connections to nodes that were opened.
    pub node_connections: Counter,
}

#[derive(Clone, Debug, Default)]
pub struct Counter(Cell<u64>);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.get()
    }

    pub(crate) fn add(&self, amount: u64) {
        self.0.set(self.get() + amount);
    }

    pub(crate) fn subtract(&self, amount: u64) {
        self.0.set(self.get() - amount);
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
