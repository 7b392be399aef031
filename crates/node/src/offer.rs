//! Telling the coordinator what this node could give away, and to whom.
//!
//! A move stops its slots until the target has heard from the giver. Both may answer the
//! coordinator and yet not reach each other, so the giver first probes on those that might take.

use crate::Node;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{SlotLoad, ToCoordinator, ToNode};
use scatterback_protocol::{Addr, LogId, Time};
use std::collections::{BTreeMap, BTreeSet};

pub struct Offer {
    coordinator: Addr,
    silent: BTreeSet<LogId>,
    reached: Vec<LogId>,
    deadline: Time,
}

impl Offer {
    pub fn start(
        coordinator: Addr,
        targets: &[(LogId, Addr)],
        deadline: Time,
        out: &mut Outbox,
    ) -> Offer {
        targets
            .iter()
            .for_each(|&(_, addr)| out.send(addr, ToNode::Probe));
        let silent = targets.iter().map(|&(log, _)| log).collect();
        Offer {
            coordinator,
            silent,
            reached: Vec::new(),
            deadline,
        }
    }

    pub fn answered(&mut self, log: LogId) {
        self.reached.extend(self.silent.take(&log));
    }
}

impl Node {
    /// Sends it once all have answered, or have had their time.
    pub(crate) fn finish_offer(&mut self, now: Time, out: &mut Outbox) -> Time {
        let is_due = |offer: &mut Offer| offer.silent.is_empty() || now >= offer.deadline;
        if let Some(Offer {
            coordinator,
            mut reached,
            ..
        }) = self.offer.take_if(is_due)
            && let Some(master) = &mut self.master
        {
            // Slots cannot be migrated until their last writes are saved.
            if !master.is_in_touch(now) {
                reached.clear();
            }
            let rates: BTreeMap<_, _> = self.traffic.rates.iter().copied().collect();
            let slots = master
                .log()
                .slot_sizes()
                .into_iter()
                .map(|(slot, size)| SlotLoad {
                    slot,
                    bytes: size.bytes,
                    requests_per_second: rates.get(&slot).copied().unwrap_or(0),
                });
            out.send(
                coordinator,
                ToCoordinator::Loads {
                    slots: slots.collect(),
                    log: master.member().log,
                    reached,
                },
            );
        }
        self.offer
            .as_ref()
            .map_or(Time::NEVER, |offer| offer.deadline)
    }
}
