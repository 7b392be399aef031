//! Probing on a peer that the coordinator cannot reach. The fault may be the coordinator's own.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::{Addr, LogId, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Checks(BTreeMap<LogId, Check>);

struct Check {
    peer: Addr,
    coordinator: Addr,
    deadline: Time,
}

impl Checks {
    pub fn start(
        &mut self,
        log: LogId,
        peer: Addr,
        coordinator: Addr,
        deadline: Time,
        out: &mut Outbox,
    ) {
        self.0.entry(log).or_insert(Check {
            peer,
            coordinator,
            deadline,
        });
        out.send(peer, ToNode::Probe);
    }

    pub fn answered(&mut self, log: LogId) {
        self.0.remove(&log);
    }

    pub fn refused(&mut self, peer: Addr, now: Time) {
        self.0
            .values_mut()
            .filter(|check| check.peer == peer)
            .for_each(|check| check.deadline = now);
    }

    pub fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        for (log, check) in self.0.extract_if(.., |_, check| now >= check.deadline) {
            out.send(check.coordinator, ToCoordinator::Suspect { log });
        }
        self.0
            .values()
            .map(|check| check.deadline)
            .fold(Time::NEVER, Time::min)
    }
}
