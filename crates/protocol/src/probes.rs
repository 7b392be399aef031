//! Finding out whether some peers can be reached.

use crate::machine::Outbox;
use crate::message::ToNode;
use crate::{Addr, LogId, Time};
use std::collections::BTreeMap;

/// The incarnations that have been probed and have not answered, each with its address and deadline.
#[derive(Default)]
pub struct Probes(BTreeMap<LogId, (Addr, Time)>);

impl Probes {
    /// Probing a peer again does not move its deadline.
    pub fn send(&mut self, peer: LogId, addr: Addr, deadline: Time, out: &mut Outbox) {
        self.0.entry(peer).or_insert((addr, deadline));
        out.send(addr, ToNode::Probe);
    }

    /// Returns whether that answer was awaited.
    pub fn answered(&mut self, peer: LogId) -> bool {
        self.0.remove(&peer).is_some()
    }

    /// Nothing listens at this address, so there is no need to wait.
    pub fn refused(&mut self, refusing: Addr) {
        for (addr, deadline) in self.0.values_mut() {
            if *addr == refusing {
                *deadline = Time(0);
            }
        }
    }

    pub fn is_unanswered(&self, peer: LogId) -> bool {
        self.0.contains_key(&peer)
    }

    /// Forgets the peers whose time is over, and returns them.
    pub fn take_overdue(&mut self, now: Time) -> Vec<LogId> {
        let overdue = self.0.extract_if(.., |_, (_, deadline)| now >= *deadline);
        overdue.map(|(peer, _)| peer).collect()
    }

    /// The earliest deadline, unless all have answered.
    pub fn due(&self) -> Option<Time> {
        self.0.values().map(|(_, deadline)| *deadline).min()
    }
}
