//! The wait of a command that blocks, such as `BLPOP`.
//!
//! A node may never hear that this client has closed a connection. So a pop under `ONCE` waits as a proxy's does: the
//! node only offers it an element, and it asks again if its caller is still there (rule: waiters-pop-after-a-look).
//! It also takes a new name for each [`SLICE`], since a node cannot say for long what became of an old one.

use crate::Command;
use crate::link::Link;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::Instant;

/// The longest that a pop waits under one name. Nodes keep receipts for several times as long.
pub const SLICE: Duration = Duration::from_secs(60);

pub struct Wait {
    since: Instant,
    until: Instant,
    slice_end: Instant,
    takes_offers: bool,
    /// A slice has ended.
    has_blocked: bool,
    /// An offer is made to a connection, so the next attempt must use the same.
    pub offered_on: Option<Box<(SocketAddr, Link)>>,
}

impl Wait {
    pub fn new(timeout: Duration, takes_offers: bool) -> Wait {
        let since = Instant::now();
        Wait {
            since,
            until: since + timeout,
            slice_end: since
                + if takes_offers {
                    timeout.min(SLICE)
                } else {
                    timeout
                },
            takes_offers,
            has_blocked: false,
            offered_on: None,
        }
    }

    pub fn left(&self) -> Duration {
        self.until.saturating_duration_since(Instant::now())
    }

    pub fn left_of_slice(&self) -> Duration {
        self.slice_end.saturating_duration_since(Instant::now())
    }

    /// The present slice has found nothing. Returns false if it was the last.
    pub fn begin_next_slice(&mut self) -> bool {
        let has_more = self.slice_end < self.until;
        (self.slice_end, self.has_blocked) = (self.until.min(Instant::now() + SLICE), true);
        has_more
    }

    /// What is sent ahead of each attempt. It also keeps the caller's place in line.
    pub fn announcement(&self) -> Option<Command> {
        self.takes_offers.then(|| {
            let waiter = Command::keyless("CLIENT").arg("WAITER").number(0);
            (waiter.arg(if self.has_blocked { "RESUMED" } else { "0" }))
                .number(self.since.elapsed().as_nanos() as i64)
        })
    }
}
