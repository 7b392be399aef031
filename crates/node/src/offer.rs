//! Telling the coordinator what this node could give away, and to whom.
//!
//! A move stops its slots until the target has heard from the giver. Both may answer the
//! coordinator and yet not reach each other, so the giver first probes those that might take.
//!
//! The slots also stop until the giver has saved their last writes. So it first sees that the writes
//! it has now are saved in good time. If they are not, a giver that could as well keep its slots
//! offers nothing. One that must give them away holds new writes, and offers once all are saved.

use crate::traffic::Traffic;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{SlotLoad, ToCoordinator};
use scatterback_protocol::probes::Probes;
use scatterback_protocol::segment::Size;
use scatterback_protocol::{Addr, LogId, Seq, Slot, Time};

pub struct Offer {
    coordinator: Addr,
    probes: Probes,
    reached: Vec<LogId>,
    /// The write that must be saved before the offer is made.
    awaited_write: Option<Seq>,
    deadline: Time,
}

impl Offer {
    pub fn start(
        coordinator: Addr,
        targets: &[(LogId, Addr)],
        awaited_write: Option<Seq>,
        deadline: Time,
        out: &mut Outbox,
    ) -> Offer {
        let mut probes = Probes::default();
        for &(log, addr) in targets {
            probes.send(log, addr, deadline, out);
        }
        Offer {
            coordinator,
            probes,
            reached: Vec::new(),
            awaited_write,
            deadline,
        }
    }

    pub fn answered(&mut self, log: LogId) {
        self.reached
            .extend(self.probes.answered(log).then_some(log));
    }

    /// Stops waiting for the write, if that is saved now.
    pub fn follow_log(&mut self, is_saved: impl Fn(Seq) -> bool) {
        self.awaited_write.take_if(|seq| is_saved(*seq));
    }

    pub fn await_write(&mut self, seq: Seq) {
        self.awaited_write = Some(seq);
    }

    pub fn awaits_a_write(&self) -> bool {
        self.awaited_write.is_some()
    }

    /// When the targets and the write have had their time. None once nothing is awaited.
    pub fn deadline(&self) -> Option<Time> {
        (self.probes.due()).or(self.awaited_write.map(|_| self.deadline))
    }

    pub fn is_ready(&self, now: Time) -> bool {
        self.deadline().is_none_or(|deadline| now >= deadline)
    }

    /// Withdraws the offer from all targets.
    pub fn reach_nobody(&mut self) {
        self.reached.clear();
    }

    /// Tells the coordinator of the slots of this node's log.
    pub fn send(self, log: LogId, sizes: Vec<(Slot, Size)>, traffic: &Traffic, out: &mut Outbox) {
        let slots = sizes.into_iter().map(|(slot, size)| SlotLoad {
            slot,
            bytes: size.memory_bytes(),
            requests_per_second: traffic.rate_of(slot),
        });
        let loads = ToCoordinator::Loads {
            slots: slots.collect(),
            log,
            reached: self.reached,
        };
        out.send(self.coordinator, loads);
    }
}
