//! Links that drop only large packets, as they do where an MTU is wrong and ICMP is blocked.
//!
//! A connection that stalls with a large packet under way is followed by *narrow* ones, whose packets are small
//! in both directions. If those fail too, size was not the cause. See `journal/narrow-links.md`.

use scatterback_protocol::{Addr, Time};
use std::collections::HashMap;
use std::time::Duration;

/// With its headers, a packet then fits into the 1,280 bytes that IPv6 demands of every link and tunnel.
pub const SEGMENT_BYTES: u32 = 1024;
/// Large packets are then tried again, which stalls a link that is not mended for about a second.
const LASTS: Duration = Duration::from_secs(600);

/// The peers that get small packets, and until when.
#[derive(Default)]
pub struct NarrowLinks(HashMap<Addr, Time>);

impl NarrowLinks {
    pub fn has(&self, peer: Addr) -> bool {
        self.0.contains_key(&peer)
    }

    /// Returns whether that is news.
    pub fn add(&mut self, peer: Addr, now: Time) -> bool {
        self.0.insert(peer, now + LASTS).is_none()
    }

    pub fn remove(&mut self, peer: Addr) {
        self.0.remove(&peer);
    }

    /// Returns the peers whose time is over.
    pub fn expire(&mut self, now: Time) -> Vec<Addr> {
        let over = self.0.extract_if(|_, until| *until <= now);
        over.map(|(peer, _)| peer).collect()
    }
}
