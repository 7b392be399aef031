//! Who fails, what their logs leave on the disks, and who says so.

use super::{Cluster, Node, coordinator, secret_of};
use crate::full_size::Fault;
use crate::full_size::dead_log::DeadLog;
use crate::full_size::figures::{ONE_WAY, RACKS, ZONES};
use crate::full_size::network::{Event, Place};
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::pulse::{MISSES, Missed, PulseMessage, first_report};
use scatterback_protocol::segment::{Custody, OpenHead, Replica, ReplicaState, Spare};
use scatterback_protocol::{COPIES, LogId, NodeId, Timing};

const SPARES: usize = 2;
/// So many living nodes miss a silent one's pulse.
const OBSERVERS: usize = 3;

impl Cluster<'_> {
    pub(super) fn strike(&mut self) {
        (self.fault_at, self.outcome) = (self.network.now, Default::default());
        let mut places: Vec<Place> = (0..self.nodes.len()).collect();
        self.rng.shuffle(&mut places);
        let (slow, slow_rate) = self.scenario.slow_disks;
        for &place in &places[1..=slow] {
            self.nodes[place].backup.disk.rate = slow_rate;
        }
        let first = places[0];
        match self.scenario.fault {
            Fault::Restart => self.restart_all(),
            Fault::Crash | Fault::Dark => self.fail(&[first]),
            fault @ (Fault::Rack | Fault::Zone) => {
                let domains = if fault == Fault::Rack { RACKS } else { ZONES };
                places.retain(|it| it % domains == first % domains);
                self.fail(&places);
            }
        }
        self.dead.make_stand_ins();
        let slots = self.dead.logs.values().map(|log| log.slots.count()).sum();
        self.slots_left = (slots, slots);
    }

    /// Clients ask for the keys of the first.
    fn fail(&mut self, victims: &[Place]) {
        let scatter = |&it| self.scatter_log(it, Custody::Unbroken);
        let logs = Vec::from_iter(victims.iter().map(scatter));
        self.dead.asked = Some(logs[0].0);
        (victims.iter()).for_each(|&it| self.nodes[it].incarnation = None);
        for (&victim, (log, jury)) in victims.iter().zip(logs) {
            if self.scenario.fault == Fault::Crash {
                let noticed = self.fault_at + ONE_WAY;
                let secret = secret_of(victim, self.nodes[victim].nonce);
                self.tell_at(noticed, victim, ToCoordinator::Exited { secret });
                for &backup in &jury[..COPIES] {
                    self.tell_at(noticed, backup, ToCoordinator::Suspect { log });
                }
                continue;
            }
            let mut observers = Vec::new();
            while observers.len() < OBSERVERS {
                let place = self.rng.usize(..self.nodes.len());
                let is_fit = self.nodes[place].incarnation.is_some() && !observers.contains(&place);
                observers.extend(is_fit.then_some(place));
            }
            let at = self.fault_at + first_report(Timing::default().pulse() * MISSES);
            for observer in observers {
                (self.network).schedule(at, Event::Miss { log, observer });
            }
        }
        self.network.schedule(self.fault_at, Event::Request);
    }

    /// A partner reports the silence at each pulse, until the map shows the death.
    pub(super) fn miss_pulse(&mut self, log: LogId, partner: Place) {
        let Some(master) = self.map.master_of(log) else {
            return;
        };
        let (now, pulse) = (self.network.now, Timing::default().pulse());
        let (silence, limit) = (now - self.fault_at, pulse * MISSES);
        let missed = Missed {
            log,
            addr: master.profile.peer_addr,
            observer: id_of(&self.nodes[partner]).1,
            silence,
            limit,
        };
        self.tell_at(now, partner, PulseMessage::Missed(missed));
        let next = match silence < limit {
            true => (now + pulse).min(self.fault_at + limit),
            false => now + pulse,
        };
        let observer = partner;
        self.network.schedule(next, Event::Miss { log, observer });
    }

    fn restart_all(&mut self) {
        for place in 0..self.nodes.len() {
            self.scatter_log(place, Custody::Restarted);
        }
        for (place, node) in self.nodes.iter_mut().enumerate() {
            (node.nonce, node.incarnation) = (node.nonce + 1, None);
            let loaded_at = self.fault_at + node.backup.start_up_time();
            self.network.schedule(loaded_at, Event::Join(place));
        }
        self.coordinator.0 = coordinator(self.scenario, self.rng.u64(..));
    }

    /// Puts the master's log on the disks as if it had been written. Returns it, and its head's
    /// jurors, of which the backups come first.
    fn scatter_log(&mut self, master: Place, custody: Custody) -> (LogId, Vec<Place>) {
        let (log, lease) = (
            id_of(&self.nodes[master]).1,
            Timing::default().short_lease(),
        );
        let assignment = self.map.assignments().find(|it| it.log == log);
        let slots = assignment.expect("every node has slots").slots;
        let dead_log = DeadLog::new(log, slots, self.fault_at + lease, self.scenario);
        let mut places = Vec::new();
        for (index, &segment) in dead_log.segments.iter().enumerate() {
            places.clear();
            while places.is_empty()
                && let Some(copyset) = self.rng.choice(&self.copysets)
            {
                let is_beside = |&it: &Place| it == master || self.share_a_rack(it, master);
                places.extend(copyset.iter().filter(|_| !copyset.iter().any(is_beside)));
            }
            self.draw_more(&mut places, COPIES, master);
            let is_slow =
                |&place: &Place| self.nodes[place].backup.disk.rate < self.scenario.disk.rate;
            self.outcome.segments_only_on_slow_disks += usize::from(places.iter().all(is_slow));
            let mut state = ReplicaState::Closed;
            if index + 1 == dead_log.segments.len() {
                // The notes by which a restarted spare votes are not modelled.
                let spares = if custody == Custody::Unbroken {
                    SPARES
                } else {
                    0
                };
                let jurors = (COPIES + spares).min(self.nodes.len() - 1);
                self.draw_more(&mut places, jurors, master);
                let ids = places.iter().map(|&it| id_of(&self.nodes[it]));
                let spare = |(node, incarnation)| Spare { node, incarnation };
                state = ReplicaState::Open(OpenHead {
                    is_whole: false,
                    backups: ids.clone().take(COPIES).map(|it| it.0).collect(),
                    spares: ids.skip(COPIES).map(spare).collect(),
                    lease,
                    custody,
                });
            }
            for &place in &places[..COPIES] {
                let (state, has_digest) = (state.clone(), true);
                let replicas = self.nodes[place].backup.replicas.entry(log).or_default();
                replicas.push(Replica {
                    segment,
                    state,
                    has_digest,
                    is_replacement: false,
                    is_made_as_copy: false,
                });
            }
        }
        self.dead.logs.insert(log, dead_log);
        (log, places)
    }

    /// Adds any nodes outside the master's zone.
    fn draw_more(&mut self, places: &mut Vec<Place>, count: usize, master: Place) {
        while places.len() < count {
            let place = self.rng.usize(..self.nodes.len());
            let is_beside =
                place == master || self.scenario.has_racks && place % ZONES == master % ZONES;
            places.extend((!is_beside && !places.contains(&place)).then_some(place));
        }
    }

    fn share_a_rack(&self, one: Place, other: Place) -> bool {
        self.scenario.has_racks && one % RACKS == other % RACKS
    }
}

fn id_of(node: &Node) -> (NodeId, LogId) {
    node.incarnation.expect("it has joined")
}
