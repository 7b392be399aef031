//! Indirect probes: this node probes a peer that the coordinator cannot reach, and reports it if it
//! is silent here too. The fault may be the coordinator's own.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::probes::Probes;
use scatterback_protocol::{Addr, LogId, Time};

#[derive(Default)]
pub struct IndirectProbes {
    probes: Probes,
    /// The coordinator that asked last.
    coordinator: Option<Addr>,
}

impl IndirectProbes {
    pub fn start(
        &mut self,
        log: LogId,
        peer: Addr,
        coordinator: Addr,
        deadline: Time,
        out: &mut Outbox,
    ) {
        self.coordinator = Some(coordinator);
        self.probes.send(log, peer, deadline, out);
    }

    pub fn answered(&mut self, log: LogId) {
        self.probes.answered(log);
    }

    pub fn refused(&mut self, peer: Addr) {
        self.probes.refused(peer);
    }

    pub fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if let Some(coordinator) = self.coordinator {
            for log in self.probes.take_overdue(now) {
                out.send(coordinator, ToCoordinator::Suspect { log });
            }
        }
        self.probes.due().unwrap_or(Time::NEVER)
    }
}
