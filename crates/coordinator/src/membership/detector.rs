//! Pings the nodes, keeps their latest health reports, and finds out who is dead.
//!
//! A silent node is declared dead only when three things agree: another node has reported it, it
//! does not answer the coordinator, and some *witnesses* do. So neither one bad link nor a
//! coordinator that is itself cut off can kill anyone. A wrong verdict is safe, but costs a
//! recovery. The decision itself is in [`verdict`]. It comes much sooner for a node whose
//! [pulse](super::pulses) has stopped.

use super::links::LinkTests;
use super::verdict::{self, Conditions, Evidence, Verdict};
use super::walks::Walks;
use crate::balance::Reserve;
use crate::store::State;
use crate::{Ticks, Turn};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::admin::Figures;
use scatterback_protocol::detour::{self, Cargo};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::map::Member;
use scatterback_protocol::message::{ToNode, decode};
use scatterback_protocol::{Addr, LogId, NodeId, Time, Timing};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// So many nodes are pinged along with a suspect, to show that the coordinator itself is heard.
const WITNESSES: usize = 5;
/// So many nodes are asked to probe one that only the coordinator misses.
const SECOND_OPINIONS: usize = 2;
/// They are chosen among so many.
const HELPERS_DRAWN: usize = 32;

pub struct Detector {
    /// One for each member that is up.
    contacts: BTreeMap<NodeId, Contact>,
    probes: BTreeMap<NodeId, Probe>,
    last_heard: Ticks,
    /// When witnesses were last called, the order in which they were chosen then, and those that were pinged.
    called: (Time, Vec<NodeId>, BTreeSet<NodeId>),
    /// Counts answers, to tell those before a probe from those after it.
    answers: u64,
    /// For the nodes whose answers have lately taken over a tick: how long at most, and when.
    slow_answers: BTreeMap<NodeId, (Ticks, Ticks)>,
    /// Each ping tells its node how far it may grow. None until all nodes' figures have come.
    reserve: Option<Reserve>,
    /// Each ping also tells its node whether the store answers.
    can_record: bool,
    /// And when all data last had its copies.
    copied_as_of: u64,
    /// And how fast the steady time is to run.
    pace_ppm: Option<i16>,
    pub walks: Walks,
    pub link_tests: LinkTests,
}

#[derive(Default)]
struct Contact {
    log: LogId,
    /// When the oldest unanswered ping was sent.
    asked: Option<Ticks>,
    is_overdue: bool,
    /// What `Detector::answers` was after its last answer.
    last_answer: u64,
    health: Option<Health>,
    /// How far this coordinator's wall clock was ahead of the node's time when `health` came.
    clock_lead_ms: Option<i64>,
    /// What came with `health` for operators to see. It is decoded only when one asks.
    figures: Bytes,
    /// It answers, but is no longer the master of `log`, or is not yet.
    is_rejoining: bool,
    /// It has been told how far it may grow.
    is_limited: bool,
}

/// A suspect that has been pinged, and has not answered since.
struct Probe {
    since: Ticks,
    answers_before: u64,
    witnesses: Vec<NodeId>,
    /// Nothing listens at its address. Its machine is up, so there is no need to wait.
    was_refused: bool,
    /// Only its pulse is missed, so the probe ends when that is back.
    is_for_pulse: bool,
}

impl Detector {
    pub fn new(ticks: Ticks) -> Detector {
        Detector {
            contacts: BTreeMap::new(),
            probes: BTreeMap::new(),
            last_heard: ticks,
            called: Default::default(),
            answers: 0,
            slow_answers: BTreeMap::new(),
            reserve: None,
            can_record: true,
            copied_as_of: 0,
            pace_ppm: None,
            walks: Walks::default(),
            link_tests: LinkTests::default(),
        }
    }

    pub fn set_reserve(&mut self, reserve: Reserve) {
        self.reserve = Some(reserve);
    }

    pub fn reserve(&self) -> Option<&Reserve> {
        self.reserve.as_ref()
    }

    /// Notes whether all data has its copies. No master speaks for a dead log, so none may be needed.
    pub fn review_copies(&mut self, state: &State) {
        let map = &state.map;
        let as_of = map.up().map(|member| {
            let health = self.health(member.id).filter(|it| it.is_copied);
            health.map_or(0, |it| it.map_version)
        });
        let as_of = as_of.min().unwrap_or(0);
        if as_of > self.copied_as_of {
            let living = BTreeSet::from_iter(map.up().map(|it| it.log));
            let is_living = |it: &Assignment| {
                living.contains(&it.log) && it.sources.iter().all(|it| living.contains(&it.log))
            };
            if map.assignments().all(is_living) {
                self.copied_as_of = as_of;
            }
        }
    }

    pub fn set_pace(&mut self, ppm: i16) {
        self.pace_ppm = Some(ppm);
    }

    pub fn set_can_record(&mut self, can_record: bool) {
        self.can_record = can_record;
    }

    /// Whether every live member has reported its health, or is overdue with it.
    pub fn has_all_healths(&self) -> bool {
        let mut contacts = self.contacts.values();
        contacts.all(|contact| contact.health.is_some() || contact.is_overdue)
    }

    pub fn reports_walks(&self, node: NodeId) -> bool {
        let health = self.contacts.get(&node).and_then(|it| it.health);
        health.is_some_and(|it| it.is_walked)
    }

    /// Whether some node is being probed, and so may be declared dead at any moment.
    pub fn has_suspects(&self) -> bool {
        !self.probes.is_empty()
    }

    pub fn figures(&self, node: NodeId) -> Option<Figures> {
        decode(&self.contacts.get(&node)?.figures).ok()
    }

    pub fn health(&self, node: NodeId) -> Option<Health> {
        self.contacts.get(&node)?.health
    }

    /// What the node keeps free for other masters' largest slots (rule: room-for-failures).
    pub fn kept_bytes(&self, node: NodeId) -> u64 {
        let known = self.reserve.as_ref().zip(self.contacts.get(&node));
        known.map_or(0, |(reserve, it)| reserve.kept_for_large_slots(it.log))
    }

    /// Whether slots may move to the node: it takes writes, and has been told how far they may grow.
    pub fn takes_slots(&self, node: NodeId) -> bool {
        let contact = self.contacts.get(&node);
        contact.is_some_and(|it| it.is_limited && it.health.is_some_and(|it| it.takes_writes))
    }

    pub fn clock_lead_ms(&self, node: NodeId) -> Option<i64> {
        self.contacts.get(&node)?.clock_lead_ms
    }

    /// Whether the node has answered in this incarnation, and there is no reason to doubt it.
    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.health(node).is_some() && !self.is_in_doubt(node)
    }

    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.probes.contains_key(&node)
            || self
                .contacts
                .get(&node)
                .is_none_or(|contact| contact.is_overdue || contact.is_rejoining)
    }

    /// Whether the node has ignored pings for as long as any verdict waits, so that only witnesses
    /// can be lacking.
    pub fn is_long_silent(&self, node: NodeId, turn: &Turn) -> bool {
        let doubt = turn.config.ticks_in(Timing::doubt);
        let asked = self.contacts.get(&node).and_then(|contact| contact.asked);
        asked.is_some_and(|asked| turn.ticks - asked >= doubt)
    }

    /// A node has been heard from an address at which it gets no pings.
    pub fn heard_elsewhere(&mut self, turn: &Turn) {
        self.last_heard = turn.ticks;
    }

    pub fn hears_anyone(&self, turn: &Turn) -> bool {
        turn.ticks - self.last_heard <= turn.config.ticks_in(Timing::heartbeat) * 2
    }

    pub fn hears_everyone(&self, turn: &Turn) -> bool {
        let probe = turn.config.ticks_in(Timing::probe);
        let mut asked = self.contacts.values().filter_map(|contact| contact.asked);
        self.hears_anyone(turn) && asked.all(|asked| turn.ticks - asked <= probe)
    }

    pub fn follow_map(&mut self, state: &State, turn: &mut Turn) {
        self.contacts
            .retain(|&node, contact| state.map.alive(node, contact.log).is_some());
        self.probes
            .retain(|node, _| self.contacts.contains_key(node));
        self.replace_dead_witnesses(state, turn);
        let mut new = Vec::new();
        // Nodes learn which cluster they belong to only when it forms, and answer no ping before.
        for member in state.map.up().filter(|_| state.map.is_formed()) {
            if let Entry::Vacant(entry) = self.contacts.entry(member.id) {
                entry.insert(Contact {
                    log: member.log,
                    ..Contact::default()
                });
                new.push(member.id);
            }
        }
        self.walks.follow_map(state);
        new.into_iter()
            .for_each(|node| self.ping(node, state, turn));
    }

    pub fn ponged(
        &mut self,
        node: NodeId,
        incarnation: Option<(LogId, Health)>,
        figures: Bytes,
        turn: &Turn,
    ) {
        let is_its_answer =
            |contact: &&mut Contact| incarnation.is_none_or(|(log, _)| log == contact.log);
        let Some(contact) = self.contacts.get_mut(&node).filter(is_its_answer) else {
            return;
        };
        (self.answers, self.last_heard) = (self.answers + 1, turn.ticks);
        if let Some(took) = contact
            .asked
            .map(|asked| turn.ticks - asked)
            .filter(|&took| took > 1)
            && (contact.health.is_some() || !Mutant::FirstAnswersAreQuick.is_on())
        {
            let slowest = self.slow_answers.entry(node).or_default();
            *slowest = (took, turn.ticks).max(*slowest);
        }
        (contact.asked, contact.is_overdue, contact.last_answer) = (None, false, self.answers);
        contact.figures = figures;
        contact.clock_lead_ms =
            incarnation.map(|(_, it)| turn.wall_ms.wrapping_sub(it.cluster_ms()) as i64);
        if let Some((log, health)) = &incarnation {
            self.walks.hear(node, *log, health, turn);
        }
        (contact.health, contact.is_rejoining) =
            (incarnation.map(|(_, health)| health), incarnation.is_none());
        // A later process at its address may answer, and is no reason to probe all over again.
        if !turn.pulses.is_suspect(contact.log) && self.probes.remove(&node).is_some() {
            Mark::SuspectWasAlive.hit();
        }
    }

    /// A node has reported the master of this log.
    pub fn suspect(&mut self, log: LogId, state: &State, turn: &mut Turn) {
        if let Some(record) = state.live_log(log) {
            self.probe(record.node, false, state, turn);
        }
    }

    pub fn disconnected(&mut self, peer: Addr, refused: bool, state: &State, turn: &mut Turn) {
        let Some(member) = state
            .map
            .up()
            .find(|member| member.profile.peer_addr == peer)
        else {
            return;
        };
        if refused {
            self.probe(member.id, false, state, turn);
            self.probes
                .entry(member.id)
                .and_modify(|probe| probe.was_refused = true);
        } else {
            self.ping(member.id, state, turn);
        }
    }

    /// Sends the heartbeat, spread evenly over the ticks. It catches a master that died together
    /// with its head's backups, so that nobody reports it.
    pub fn tick(&mut self, state: &State, turn: &mut Turn) {
        self.walks.advance(turn);
        let (heartbeat, retry) = (
            turn.config.ticks_in(Timing::heartbeat),
            turn.config.ticks_in(Timing::retry),
        );
        self.slow_answers
            .retain(|_, (_, at)| turn.ticks - *at <= heartbeat);
        let (mut to_ping, mut to_check) = (Vec::new(), Vec::new());
        for (&node, contact) in &mut self.contacts {
            let is_due = |period: Ticks| (turn.ticks + u64::from(node.0)).is_multiple_of(period);
            let was_overdue = contact.is_overdue;
            contact.is_overdue = contact
                .asked
                .is_some_and(|asked| turn.ticks - asked >= turn.config.ticks_in(Timing::probe));
            let is_settled = contact.asked.is_none()
                && contact.is_limited
                && !self.walks.awaits_report(contact.log)
                && contact
                    .health
                    .is_some_and(|health| health.takes_writes && health.slots_waiting == 0);
            if is_due(if is_settled { heartbeat } else { retry })
                || self.probes.contains_key(&node) && is_due(retry / 2)
            {
                to_ping.push(node);
            }
            if contact.is_overdue && (!was_overdue || is_due(heartbeat)) {
                to_check.push(node);
            }
        }
        to_ping
            .into_iter()
            .for_each(|node| self.ping(node, state, turn));
        self.ping_the_dead(state, turn);
        if to_check.is_empty() {
            return;
        }
        // In an overload hundreds are overdue, and each must not cost a look at all nodes.
        let well = self
            .contacts
            .keys()
            .copied()
            .filter(|&it| !self.is_in_doubt(it));
        let well = turn.rng.choose_multiple(well, HELPERS_DRAWN);
        for suspect in to_check.iter().map(|node| &state.map.members[node]) {
            for helper in helpers(suspect, &well, state, turn) {
                let check = ToNode::Check {
                    log: suspect.log,
                    addr: suspect.profile.peer_addr,
                };
                turn.out
                    .send(state.map.members[&helper].profile.peer_addr, check);
            }
        }
    }

    /// A node that is silent, but that no other node misses, may lack only its link to this coordinator.
    pub fn review_detours(&mut self, is_recovery_late: bool, state: &State, turn: &mut Turn) {
        if Mutant::NoDetours.is_on() {
            return;
        }
        let are_in_doubt = is_recovery_late && !Mutant::CoordinatorTestsNoLink.is_on();
        self.link_tests.tick(are_in_doubt, &state.map, turn);
        let addr = |node: &NodeId| state.map.members[node].profile.peer_addr;
        let patience = turn.config.ticks_in(Timing::detour);
        let needs_one =
            |asked| turn.ticks > asked && Ticks::is_multiple_of(turn.ticks - asked, patience);
        let fails_test = |node| {
            let tests = &self.link_tests;
            !tests.is_idle() && tests.awaited_since(addr(node)).is_some_and(needs_one)
                // A detour that passes pings may drop large messages too, and is kept only while nothing is late.
                && (is_recovery_late || !turn.detours.leads_to(addr(node)))
        };
        let silent = (self.contacts.iter())
            .filter(|&(node, it)| it.asked.is_some_and(needs_one) || fails_test(node));
        let silent = Vec::from_iter(silent.map(|(&node, _)| node));
        if silent.is_empty() {
            return;
        }
        let well = self.well_linked(state, turn);
        for node in silent {
            if let Some(&via) = turn.rng.choice(&well) {
                turn.detours.open(addr(&node), via, turn.now);
                self.ping(node, state, turn);
            }
        }
    }

    /// The nodes through which a detour may lead.
    fn well_linked(&self, state: &State, turn: &Turn) -> Vec<Addr> {
        let well = self.contacts.keys().filter(|&&it| self.is_responsive(it));
        let well = well.map(|node| state.map.members[node].profile.peer_addr);
        let is_awaited = |it| (self.link_tests.awaited_since(it)).is_some_and(|it| it < turn.ticks);
        well.filter(|&it| !turn.detours.leads_to(it) && !is_awaited(it))
            .collect()
    }

    /// Pings nodes that were declared dead. One may still follow a deposed coordinator, and would
    /// otherwise never learn of the new map.
    fn ping_the_dead(&self, state: &State, turn: &mut Turn) {
        let heartbeat = turn.config.ticks_in(Timing::heartbeat);
        let is_due = |node: NodeId| (turn.ticks + u64::from(node.0)).is_multiple_of(heartbeat);
        let (counter, map_version) = (state.counter, state.map.version);
        let mut well = None;
        for dead in state
            .map
            .members
            .values()
            .filter(|member| !member.up && is_due(member.id))
        {
            let ping = ToNode::Ping {
                node: dead.id,
                counter,
                map_version,
                growth_limit: None,
                can_record: false,
                grown_bytes_max: None,
                walked_since: None,
                can_tell_time: true,
                fence: None,
                inquiry: None,
                heard_inquiry: Default::default(),
                heirs: true.then(Box::default),
                copied_as_of: 0,
                heard_ms: None,
                postmark: None,
                pace_ppm: None,
                clock: None,
            };
            turn.out.send(dead.profile.peer_addr, ping.clone());
            // Its requests to join may be lost on their link. This shows it another way.
            if !Mutant::NoDetours.is_on() {
                let well = well.get_or_insert_with(|| self.well_linked(state, turn));
                let round = (turn.ticks / heartbeat) as usize + dead.id.0 as usize;
                if let Some(via) = round.checked_rem(well.len()).map(|it| well[it]) {
                    let (via, ping) =
                        detour::route(dead.profile.peer_addr, Some(via), Cargo::Node(ping));
                    turn.out.send(via, ping);
                }
            }
        }
    }

    /// The logs whose masters are to be declared dead now.
    pub fn verdicts(&mut self, state: &State, turn: &mut Turn) -> Vec<LogId> {
        let pulses = turn.pulses;
        (self.probes)
            .retain(|node, it| !it.is_for_pulse || pulses.is_suspect(self.contacts[node].log));
        for record in pulses.suspects().filter_map(|log| state.live_log(log)) {
            self.probe(record.node, true, state, turn);
        }
        if self.probes.is_empty() {
            return Vec::new();
        }
        let silent = self.probes.iter().filter(|(_, probe)| !probe.was_refused);
        let silent = silent.map(|(node, _)| &state.map.members[node].profile);
        let slow_answers = self.slow_answers.values().map(|(took, _)| *took);
        let conditions = Conditions {
            timeout: verdict::timeout(turn.config.ticks_in(Timing::probe), slow_answers.collect()),
            timeout_max: turn.config.ticks_in(Timing::doubt),
            is_wave: verdict::is_wave(silent, state.map.up().map(|it| &it.profile)),
            is_lossy: pulses.standing.is_lossy,
        };
        let (contacts, mut dead) = (&self.contacts, Vec::new());
        self.probes.retain(|node, probe| {
            match verdict::judge(probe.evidence(*node, contacts, turn), conditions) {
                Verdict::Dead => dead.push(contacts[node].log),
                Verdict::Wait => {}
                Verdict::Withheld => {
                    Mark::VerdictWithheld.hit();
                    return false;
                }
            }
            true
        });
        dead
    }

    fn probe(&mut self, node: NodeId, is_for_pulse: bool, state: &State, turn: &mut Turn) {
        let is_new = (self.probes.get(&node)).is_none_or(|it| it.is_for_pulse && !is_for_pulse);
        if self.contacts.contains_key(&node) && is_new {
            let witnesses = self.call_witnesses(node, state, turn);
            self.ping(node, state, turn);
            self.probes.insert(
                node,
                Probe {
                    since: turn.ticks,
                    answers_before: self.answers,
                    witnesses,
                    was_refused: false,
                    is_for_pulse,
                },
            );
        }
    }

    /// The silence of a witness that has been declared dead says nothing about the coordinator.
    fn replace_dead_witnesses(&mut self, state: &State, turn: &mut Turn) {
        let mut unwitnessed = Vec::new();
        for (&node, probe) in &mut self.probes {
            let had_any = !probe.witnesses.is_empty();
            probe.witnesses.retain(|it| self.contacts.contains_key(it));
            unwitnessed.extend((had_any && probe.witnesses.is_empty()).then_some(node));
        }
        for node in unwitnessed {
            let witnesses = self.call_witnesses(node, state, turn);
            (self.probes.entry(node)).and_modify(|probe| probe.witnesses = witnesses);
        }
    }

    /// Chooses and pings a suspect's witnesses. Another machine may have failed together with the
    /// suspect's, and most of them must answer even so. So each is on a machine of its own, and
    /// two get a third from the suspect's rack.
    fn call_witnesses(&mut self, suspect: NodeId, state: &State, turn: &mut Turn) -> Vec<NodeId> {
        let profile = |node: NodeId| &state.map.members[&node].profile;
        // Suspects that appear together share their witnesses, or a zone would have every node pinged.
        if self.called.0 != turn.now || self.called.1.is_empty() {
            self.called = (
                turn.now,
                self.contacts.keys().copied().collect(),
                BTreeSet::new(),
            );
            turn.rng.shuffle(&mut self.called.1);
        }
        let is_fit = |&node: &NodeId| node != suspect && !self.is_in_doubt(node);
        let others = || self.called.1.iter().copied().filter(is_fit);
        let mut machines = BTreeSet::from([&profile(suspect).machine]);
        let mut draw = |is_in_rack: bool, count| {
            let fits = |&node: &NodeId| {
                profile(node).shares_rack_with(profile(suspect)) == is_in_rack
                    && machines.insert(&profile(node).machine)
            };
            Vec::from_iter(others().filter(fits).take(count))
        };
        let mut witnesses = draw(false, WITNESSES);
        match witnesses.len() {
            0 => witnesses = draw(true, WITNESSES),
            2 => witnesses.extend(draw(true, 1)),
            _ => {}
        }
        if witnesses.is_empty() {
            witnesses.extend(others().take(WITNESSES));
        }
        for &node in &witnesses {
            if self.called.2.insert(node) {
                self.ping(node, state, turn);
            }
        }
        witnesses
    }

    pub fn ping(&mut self, node: NodeId, state: &State, turn: &mut Turn) {
        let Some(contact) = self.contacts.get_mut(&node) else {
            return;
        };
        contact.asked.get_or_insert(turn.ticks);
        let limit = self
            .reserve
            .as_ref()
            .and_then(|it| it.limit_of(contact.log));
        contact.is_limited |= limit.is_some();
        let (counter, map_version, can_record) =
            (state.counter, state.map.version, self.can_record);
        let heirs = self.walks.heirs_of(node, contact.log, turn);
        let ping = ToNode::Ping {
            node,
            counter,
            map_version,
            growth_limit: limit.map(|it| it.live_bytes_max),
            can_record,
            grown_bytes_max: limit.map(|it| (contact.log, it.grown_bytes_max)),
            walked_since: (heirs.unwalked_until.map(|it| it + 1))
                .filter(|_| self.walks.are_under_way(turn)),
            can_tell_time: true,
            fence: None,
            inquiry: None,
            heard_inquiry: Default::default(),
            heirs: Some(Box::new(heirs)),
            copied_as_of: self.copied_as_of,
            heard_ms: None,
            postmark: None,
            pace_ppm: self.pace_ppm,
            clock: Some(turn.clock()),
        };
        turn.out
            .send(state.map.members[&node].profile.peer_addr, ping);
    }
}

impl Probe {
    fn evidence(
        &self,
        node: NodeId,
        contacts: &BTreeMap<NodeId, Contact>,
        turn: &Turn,
    ) -> Evidence {
        let witnesses = self.witnesses.iter().filter_map(|node| contacts.get(node));
        // The silence of one that other nodes miss too says nothing about the coordinator.
        let witnesses = witnesses.filter(|it| !turn.pulses.has_stopped(it.log));
        let heard = witnesses
            .clone()
            .filter(|contact| contact.last_answer > self.answers_before);
        Evidence {
            age: if self.is_for_pulse {
                0
            } else {
                turn.ticks - self.since
            },
            has_no_pulse: turn.pulses.has_stopped(contacts[&node].log),
            was_refused: self.was_refused,
            witnesses: witnesses.count(),
            witnesses_heard: heard.count(),
        }
    }
}

/// Some of the nodes that are `well`, outside the suspect's machine and rack if there are any.
fn helpers(suspect: &Member, well: &[NodeId], state: &State, turn: &mut Turn) -> Vec<NodeId> {
    let elsewhere = well.iter().copied().filter(|node| {
        let other = &state.map.members[node].profile;
        other.machine != suspect.profile.machine && !other.shares_rack_with(&suspect.profile)
    });
    Some(turn.rng.choose_multiple(elsewhere, SECOND_OPINIONS))
        .filter(|found| !found.is_empty())
        .unwrap_or_else(|| (turn.rng).choose_multiple(well.iter().copied(), SECOND_OPINIONS))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};

    #[test]
    fn a_suspect_dies_only_if_it_stays_silent_while_witnesses_answer() {
        for (answering, expected) in [(2..5, vec![LogId(1)]), (1..5, vec![]), (0..0, vec![])] {
            let (store, mut driver) = (testing::store(4), Driver::new());
            let (state, mut detector) = (store.committed(), driver.detector(&store, healthy));
            detector.suspect(LogId(1), state, &mut driver.turn());
            for node in answering {
                let incarnation = Some((LogId(node.into()), healthy(NodeId(node))));
                detector.ponged(NodeId(node), incarnation, Bytes::new(), &driver.turn());
            }
            assert_eq!(detector.verdicts(state, &mut driver.turn()), []);
            driver.ticks += driver.config.ticks_in(Timing::probe) + 1;
            assert_eq!(detector.verdicts(state, &mut driver.turn()), expected);
        }
    }

    /// Machines 0 and 1 fail. Each case gives the nodes on a machine, and each machine's rack.
    #[test]
    fn two_machines_that_fall_silent_together_do_not_delay_each_others_verdicts() {
        let cases: [(u32, &[&str]); 5] = [
            (6, &[""; 5]),
            (1, &["a", "b", "a", "a", "b"]),
            (1, &["a", "b", "a", "b"]),
            (1, &["a", "b", "a", "a", "a"]),
            (3, &["a", "a", "a", "b", "b"]),
        ];
        let mut driver = Driver::new();
        for (per_machine, racks) in cases.repeat(20) {
            let store = testing::store(per_machine * racks.len() as u32);
            let mut state = store.committed().clone();
            let machine = |node: NodeId| node.0 as usize % racks.len();
            for member in state.map.members.values_mut() {
                let rack = racks[machine(member.id)];
                member.profile.machine = machine(member.id).to_string();
                member.profile.rack = (!rack.is_empty()).then(|| rack.into());
            }
            let store = crate::store::Store::new(state.clone());
            let mut detector = driver.detector(&store, healthy);
            let (silent, sound): (Vec<_>, Vec<_>) =
                (state.map.members.keys().copied()).partition(|&node| machine(node) < 2);
            for node in &silent {
                detector.suspect(LogId(node.0.into()), &state, &mut driver.turn());
            }
            for _ in 0..2 {
                for &node in &sound {
                    let incarnation = Some((LogId(node.0.into()), healthy(node)));
                    detector.ponged(node, incarnation, Bytes::new(), &driver.turn());
                }
                driver.ticks += driver.config.ticks_in(Timing::probe) + 1;
                for log in detector.verdicts(&state, &mut driver.turn()) {
                    let node = state.logs[&log].node;
                    state.map.members.get_mut(&node).unwrap().up = false;
                }
                detector.follow_map(&state, &mut driver.turn());
            }
            assert_eq!(
                Vec::from_iter(state.map.up().map(|it| it.id)),
                sound,
                "{racks:?}"
            );
        }
    }
}
