//! Finding out who is dead.
//!
//! A silent node is declared dead only when three things agree: another node has reported it, it
//! does not answer the coordinator, and some *witnesses* do. So neither one bad link nor a
//! coordinator that is itself cut off can kill anyone. A wrong verdict is safe, but costs a
//! recovery.

use crate::growth::Reserve;
use crate::state::State;
use crate::{Config, Ticks, Turn};
use bytes::Bytes;
use scatterback_probes::Mark;
use scatterback_protocol::admin::Figures;
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{Member, Profile};
use scatterback_protocol::message::{ToNode, decode};
use scatterback_protocol::{Addr, LogId, NodeId, Timing, room};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// Nodes that are pinged along with a suspect, to show that the coordinator itself is heard.
const WITNESSES: usize = 5;
/// Nodes that are asked to probe on one that only the coordinator misses.
const SECOND_OPINIONS: usize = 2;
/// When more machines than this fall silent together, and more than an eighth of all nodes,
/// overload or the network is the likelier cause. One rack's machines are not counted, since those
/// do fail together.
const WAVE_MACHINES: usize = 4;
/// When this many nodes have lately been slow to answer, the suspect may be just the slowest of
/// them. It then gets so many times as long as they took.
const SLOW_NODES: usize = 3;
const SLOW_ALLOWANCE: Ticks = 4;

pub struct Detector {
    /// One for each member that is up.
    contacts: BTreeMap<NodeId, Contact>,
    probes: BTreeMap<NodeId, Probe>,
    last_heard: Ticks,
    /// Counts answers, to tell those before a probe from those after it.
    answers: u64,
    /// For the nodes whose answers have lately taken over a tick: how long at most, and when.
    slow_answers: BTreeMap<NodeId, (Ticks, Ticks)>,
    /// Each ping tells its node how far it may grow. None until all nodes' figures have come.
    reserve: Option<Reserve>,
    /// And whether the store answers.
    pub can_record: bool,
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
    /// What came with `health` for operators to see. It is decoded only when one asks.
    figures: Bytes,
    /// It answers, but is no longer the master of `log`, or is not yet.
    is_between_lives: bool,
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
}

impl Detector {
    pub fn new(ticks: Ticks) -> Detector {
        Detector {
            contacts: BTreeMap::new(),
            probes: BTreeMap::new(),
            last_heard: ticks,
            answers: 0,
            slow_answers: BTreeMap::new(),
            reserve: None,
            can_record: true,
        }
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

    /// Slots may move to it: it takes writes, and has been told how far they may grow.
    pub fn takes_slots(&self, node: NodeId) -> bool {
        let contact = self.contacts.get(&node);
        contact.is_some_and(|it| it.is_limited && it.health.is_some_and(|it| it.takes_writes))
    }

    /// It has answered in this incarnation, and there is no reason to doubt it.
    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.health(node).is_some() && !self.is_in_doubt(node)
    }

    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.probes.contains_key(&node)
            || self
                .contacts
                .get(&node)
                .is_none_or(|contact| contact.is_overdue || contact.is_between_lives)
    }

    /// It has ignored pings for as long as any verdict waits, so only witnesses can be lacking.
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

    pub fn follow_map(&mut self, state: &State, turn: &mut Turn) {
        self.contacts
            .retain(|&node, contact| state.map.alive(node, contact.log).is_some());
        self.probes
            .retain(|node, _| self.contacts.contains_key(node));
        // Nodes learn which cluster they belong to only when it forms, and answer no ping before.
        for member in state.map.up().filter(|_| state.map.is_formed()) {
            if let Entry::Vacant(entry) = self.contacts.entry(member.id) {
                entry.insert(Contact {
                    log: member.log,
                    ..Contact::default()
                });
                self.ping(member.id, state, turn);
            }
        }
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
            .filter(|&took| took > 1 && contact.health.is_some())
        {
            let slowest = self.slow_answers.entry(node).or_default();
            *slowest = (took, turn.ticks).max(*slowest);
        }
        (contact.asked, contact.is_overdue, contact.last_answer) = (None, false, self.answers);
        contact.figures = figures;
        (contact.health, contact.is_between_lives) =
            (incarnation.map(|(_, health)| health), incarnation.is_none());
        if self.probes.remove(&node).is_some() {
            Mark::SuspectWasAlive.hit();
        }
    }

    /// A node has reported the master of this log.
    pub fn suspect(&mut self, log: LogId, state: &State, turn: &mut Turn) {
        if let Some(record) = state.live_log(log) {
            self.probe(record.node, state, turn);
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
            self.probe(member.id, state, turn);
            self.probes
                .entry(member.id)
                .and_modify(|probe| probe.was_refused = true);
        } else {
            self.ping(member.id, state, turn);
        }
    }

    /// The heartbeat, spread evenly over the ticks. It catches a master that died with its head's
    /// backups.
    pub fn tick(&mut self, state: &State, turn: &mut Turn) {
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
        ping_the_dead(state, turn);
        for suspect in to_check.iter().map(|node| &state.map.members[node]) {
            for helper in self.sample(suspect, SECOND_OPINIONS, state, turn) {
                let check = ToNode::Check {
                    log: suspect.log,
                    addr: suspect.profile.peer_addr,
                };
                turn.out
                    .send(state.map.members[&helper].profile.peer_addr, check);
            }
        }
    }

    /// The logs whose masters are to be declared dead now.
    pub fn verdicts(&mut self, state: &State, turn: &mut Turn) -> Vec<LogId> {
        if self.probes.is_empty() {
            return Vec::new();
        }
        let silent = self.probes.iter().filter(|(_, probe)| !probe.was_refused);
        let silent = silent.map(|(node, _)| &state.map.members[node].profile);
        let is_wave = machines_beyond_one_rack(silent) > WAVE_MACHINES.max(self.contacts.len() / 8);
        let doubt = turn.config.ticks_in(Timing::doubt);
        let timeout = self.timeout(turn);
        let (mut dead, mut unsupported) = (Vec::new(), Vec::new());
        for (&node, probe) in &self.probes {
            let has_answered = |witness: &&NodeId| {
                self.contacts
                    .get(witness)
                    .is_some_and(|contact| contact.last_answer > probe.answers_before)
            };
            let support = probe.witnesses.iter().filter(has_answered).count();
            let age = turn.ticks - probe.since;
            let is_supported = support * 2 > probe.witnesses.len();
            let is_overdue = age > timeout && is_supported && !is_wave;
            if (probe.was_refused || age >= doubt) && support > 0 || is_overdue {
                dead.push(self.contacts[&node].log);
            } else if age >= doubt {
                unsupported.push(node);
            }
        }
        for node in unsupported {
            Mark::VerdictWithheld.hit();
            self.probes.remove(&node);
        }
        dead
    }

    /// How long a suspect has to answer.
    fn timeout(&self, turn: &Turn) -> Ticks {
        let mut times: Vec<Ticks> = self.slow_answers.values().map(|(took, _)| *took).collect();
        times.sort_unstable();
        let slow = times.iter().nth_back(SLOW_NODES - 1).copied().unwrap_or(0);
        turn.config
            .ticks_in(Timing::probe)
            .max(slow * SLOW_ALLOWANCE)
    }

    fn probe(&mut self, node: NodeId, state: &State, turn: &mut Turn) {
        if self.contacts.contains_key(&node) && !self.probes.contains_key(&node) {
            let witnesses = self.sample(&state.map.members[&node], WITNESSES, state, turn);
            witnesses
                .iter()
                .chain([&node])
                .for_each(|&node| self.ping(node, state, turn));
            self.probes.insert(
                node,
                Probe {
                    since: turn.ticks,
                    answers_before: self.answers,
                    witnesses,
                    was_refused: false,
                },
            );
        }
    }

    /// Some nodes that are not in doubt, outside the suspect's machine and rack if there are any.
    fn sample(
        &self,
        suspect: &Member,
        count: usize,
        state: &State,
        turn: &mut Turn,
    ) -> Vec<NodeId> {
        let others = || {
            self.contacts
                .keys()
                .copied()
                .filter(|&node| node != suspect.id && !self.is_in_doubt(node))
        };
        let elsewhere = others().filter(|node| {
            let other = &state.map.members[node].profile;
            other.machine != suspect.profile.machine && !other.shares_rack_with(&suspect.profile)
        });
        Some(turn.rng.choose_multiple(elsewhere, count))
            .filter(|found| !found.is_empty())
            .unwrap_or_else(|| turn.rng.choose_multiple(others(), count))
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
        let ping = ToNode::Ping {
            node,
            counter,
            map_version,
            growth_limit: limit.map(|it| it.live_bytes_max),
            can_record,
            grown_bytes_max: limit.map(|it| (contact.log, it.grown_bytes_max)),
        };
        turn.out
            .send(state.map.members[&node].profile.peer_addr, ping);
    }

    /// `to_come` is what takeovers have yet to bring each node. While some node's figures are
    /// lacking, the last limits stand. Repeating one allows nothing more.
    pub fn renew_reserve(
        &mut self,
        to_come: &BTreeMap<NodeId, u64>,
        state: &State,
        config: &Config,
    ) {
        let mut contacts = self.contacts.values();
        if !contacts.all(|contact| contact.health.is_some() || contact.is_overdue) {
            return;
        }
        let heard = self.contacts.iter().filter_map(|(node, contact)| {
            let mut health = contact.health?;
            let to_come = to_come.get(node).copied().unwrap_or(0);
            health.live_bytes = health.live_bytes.saturating_add(to_come);
            Some((&state.map.members[node].profile, (contact.log, health)))
        });
        let (profiles, heard): (Vec<_>, Vec<_>) = heard.unzip();
        let racks = match config.absorb_rack {
            true => room::places_by_rack(profiles.into_iter())
                .into_values()
                .collect(),
            false => Vec::new(),
        };
        self.reserve = Some(Reserve::new(heard, config.absorb, &racks));
    }
}

/// How many machines these nodes are on, leaving out the rack that has the most of them.
fn machines_beyond_one_rack<'a>(nodes: impl Iterator<Item = &'a Profile>) -> usize {
    let machines: BTreeSet<_> = nodes.map(|node| (&node.rack, &node.machine)).collect();
    let machines = Vec::from_iter(machines);
    let racks = machines.chunk_by(|one, next| one.0 == next.0);
    let named = racks.filter(|rack| rack[0].0.is_some());
    machines.len() - named.map(<[_]>::len).max().unwrap_or(0)
}

/// They may live on under a deposed coordinator, each keeping the other in ignorance.
fn ping_the_dead(state: &State, turn: &mut Turn) {
    let heartbeat = turn.config.ticks_in(Timing::heartbeat);
    let is_due = |node: NodeId| (turn.ticks + u64::from(node.0)).is_multiple_of(heartbeat);
    let (counter, map_version) = (state.counter, state.map.version);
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
        };
        turn.out.send(dead.profile.peer_addr, ping);
    }
}
