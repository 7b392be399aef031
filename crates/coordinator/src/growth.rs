//! How far each master's data may grow, so that there is always room for dead masters' (rule 18).
//!
//! The others have room for some masters' data exactly when all the free memory, those masters'
//! included, is at least those masters' capacity. So that much is held back, and each node holds
//! back the same share of what it has free.

use scatterback_protocol::health::Health;
use std::cmp::Reverse;

/// The share of its free memory that each node holds back.
#[derive(Clone, Copy)]
pub struct Reserve(f64);

impl Reserve {
    /// For the `absorb` masters that have the most data.
    pub fn new(mut healths: Vec<Health>, absorb: usize) -> Reserve {
        healths.sort_by_key(|health| Reverse(health.live_bytes));
        let needed: f64 = healths
            .iter()
            .take(absorb)
            .map(|health| health.capacity_bytes as f64)
            .sum();
        let free: f64 = healths
            .iter()
            .map(|health| health.free_bytes() as f64)
            .sum();
        Reserve((needed / free.max(1.0)).min(1.0))
    }

    pub fn growth_limit(self, health: Health) -> u64 {
        health
            .capacity_bytes
            .saturating_sub((health.free_bytes() as f64 * self.0) as u64)
    }
}
