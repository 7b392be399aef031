//! Who fails, what their logs leave on the disks and with their heirs, and who says so.

use super::{Cluster, Node, coordinator, secret_of};
use crate::full_size::Fault;
use crate::full_size::dead_log::DeadLog;
use crate::full_size::figures::{RACKS, SEGMENT_COST, ZONES};
use crate::full_size::network::{Event, Place, addr_of, place_of};
use crate::full_size::recovery_master::RecoveryMaster;
use crate::full_size::wills;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster, decode};
use scatterback_protocol::pulse::{MISSES, Missed, PulseMessage, first_report};
use scatterback_protocol::segment::{Custody, OpenHead, Replica, ReplicaState, Spare};
use scatterback_protocol::takeover::{Manifest, Progress, TakeoverReport};
use scatterback_protocol::{COPIES, LogId, NodeId, Timing};
use std::collections::BTreeSet;

/// Anything longer is a whole manifest.
const END_BYTES_MAX: usize = 1024;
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
        let mut logs = Vec::new();
        for &victim in victims {
            let (log, holders) = self.scatter_log(victim, Custody::Unbroken);
            if *self.dead.asked.get_or_insert(log) == log {
                self.warm_heirs(victim, &holders);
            }
            logs.push(log);
        }
        self.dead.has_stand_in_heirs = self.scenario.has_warm_heirs;
        (victims.iter()).for_each(|&it| self.nodes[it].incarnation = None);
        for (&victim, log) in victims.iter().zip(logs) {
            if self.scenario.fault == Fault::Crash {
                let noticed = self.fault_at + self.scenario.one_way;
                let secret = secret_of(victim, self.nodes[victim].nonce);
                self.tell_at(noticed, victim, ToCoordinator::Exited { secret });
                for backup in self.nodes[victim].jury.clone().into_iter().take(COPIES) {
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

    /// Puts the master's log on the disks as if it had been written. Returns it, and each segment's holders.
    fn scatter_log(&mut self, master: Place, custody: Custody) -> (LogId, Vec<[Place; COPIES]>) {
        let (log, lease) = (
            id_of(&self.nodes[master]).1,
            Timing::default().short_lease(),
        );
        let assignment = self.map.assignments().find(|it| it.log == log);
        let slots = assignment.expect("every node has slots").slots;
        let dead_log = DeadLog::new(log, slots, self.fault_at + lease, self.scenario);
        let mut all_holders = Vec::new();
        for &segment in &dead_log.segments {
            let (mut places, mut state) = (self.draw_backups(master), ReplicaState::Closed);
            if segment == dead_log.end() {
                places.clone_from(&self.nodes[master].jury);
                // The notes by which a restarted spare votes are not modelled.
                places.truncate(if custody == Custody::Unbroken {
                    usize::MAX
                } else {
                    COPIES
                });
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
            let holders: [Place; COPIES] = std::array::from_fn(|it| places[it]);
            let is_slow =
                |&place: &Place| self.nodes[place].backup.disk.rate < self.scenario.disk.rate;
            self.outcome.segments_only_on_slow_disks += usize::from(holders.iter().all(is_slow));
            for place in holders {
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
            all_holders.push(holders);
        }
        self.dead.logs.insert(log, dead_log);
        (log, all_holders)
    }

    /// Each has the directories of the closed segments, and keeps its connections to their backups.
    fn warm_heirs(&mut self, master: Place, holders: &[[Place; COPIES]]) {
        let (log, will) = (
            id_of(&self.nodes[master]).1,
            self.nodes[master].will.clone(),
        );
        for (node, heir) in BTreeSet::from_iter(will.shares.iter().map(|it| (it.node, it.heir))) {
            let place = place_of(self.map.members[&node].profile.peer_addr);
            let brief = wills::brief((log, &self.dead.logs[&log]), holders, &will, heir);
            let mut master = RecoveryMaster::new(heir, self.scenario);
            master.stand_by(brief, &self.dead, &self.map);
            self.nodes[place].master = Some(master);
            for &holder in holders.as_flattened() {
                (self.network).connect(place, holder, Message::from(ToBackup::KeepOpen).lane());
            }
        }
    }

    /// The backups come first.
    pub(super) fn draw_jury(&mut self, master: Place) {
        let mut jury = self.draw_backups(master);
        self.draw_more(
            &mut jury,
            (COPIES + SPARES).min(self.nodes.len() - 1),
            master,
        );
        self.nodes[master].jury = jury;
    }

    fn draw_backups(&mut self, master: Place) -> Vec<Place> {
        let mut places = Vec::new();
        while places.is_empty()
            && let Some(copyset) = self.rng.choice(&self.copysets)
        {
            let is_beside = |&it: &Place| it == master || self.share_a_rack(it, master);
            places.extend(copyset.iter().filter(|_| !copyset.iter().any(is_beside)));
        }
        self.draw_more(&mut places, COPIES, master);
        places
    }

    /// A stand-in heir takes an end or a manifest. A cold one would need all the directories too, which is not modelled.
    pub(super) fn stand_in(&mut self, place: Place, message: ToMaster, out: &mut Outbox) {
        let ToMaster::Manifest {
            source,
            manifest,
            fence,
            ..
        } = message
        else {
            return;
        };
        let (log, me) = (&self.dead.logs[&source], id_of(&self.nodes[place]).1);
        let cost = SEGMENT_COST * log.segments.len() as u32;
        self.nodes[place].thread.spend(cost);
        let is_end = manifest.len() < END_BYTES_MAX
            && decode::<Manifest>(&manifest).is_ok_and(|it| it.rest.is_some());
        let slots = log.slots.iter().filter_map(|it| self.map.assignment_of(it));
        for assignment in Vec::from_iter(slots.filter(|it| it.log == me).cloned())
            .chunk_by(|one, next| one.id == next.id)
            .map(|it| &it[0])
        {
            if is_end && self.is_cold(assignment) {
                continue;
            }
            if self.stood_in.insert(assignment.id) {
                self.slots_left.0 -= assignment.slots.count();
                let answers = self.network.now + fence.max(self.nodes[place].thread.spent());
                self.outcome.answering = self.outcome.answering.max(answers - self.fault_at);
            } else if is_end {
                continue;
            }
            let report = TakeoverReport {
                source,
                assignment: assignment.id,
                manifest: Some(checksum(&manifest)),
                progress: Progress::Answering,
                damaged: Vec::new(),
                removed: Vec::new(),
                knows_gap: false,
                withheld: Vec::new(),
            };
            out.send(
                addr_of(self.network.coordinator),
                ToCoordinator::Takeover(report),
            );
        }
    }

    /// Whether it has sources, whose masters had not left all of it to its owner.
    pub(super) fn is_cold(&self, assignment: &Assignment) -> bool {
        assignment.sources.iter().any(|source| {
            let mut dead = self.map.members.values().filter(|it| it.log == source.log);
            let will = dead
                .next()
                .map(|it| &self.nodes[place_of(it.profile.peer_addr)].will);
            let heir_of = |slot| Some(will?.share_of(slot)?.heir);
            (assignment.slots.iter()).any(|it| heir_of(it) != Some(assignment.log))
        })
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
