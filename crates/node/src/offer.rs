//! Telling the coordinator what this node could give away, and to whom.
//!
//! A move stops its slots until the target has heard from the giver. Both may answer the
//! coordinator and yet not reach each other, so the giver first probes those that might take.

use crate::Node;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{SlotLoad, ToCoordinator};
use scatterback_protocol::probes::Probes;
use scatterback_protocol::{Addr, LogId, Time};
use std::collections::BTreeMap;

pub struct Offer {
    coordinator: Addr,
    probes: Probes,
    reached: Vec<LogId>,
}

impl Offer {
    pub fn start(
        coordinator: Addr,
        targets: &[(LogId, Addr)],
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
        }
    }

    pub fn answered(&mut self, log: LogId) {
        self.reached
            .extend(self.probes.answered(log).then_some(log));
    }
}

impl Node {
    /// Sends it once all have answered, or have had their time.
    pub(crate) fn finish_offer(&mut self, now: Time, out: &mut Outbox) -> Time {
        let is_due = |offer: &mut Offer| offer.probes.due().is_none_or(|due| now >= due);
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
            .and_then(|offer| offer.probes.due())
            .unwrap_or(Time::NEVER)
    }
}
