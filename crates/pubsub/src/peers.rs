//! The other nodes: which of them live, and how to reach them.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Duty, Member};
use scatterback_protocol::pubsub::{Party, PubSubMessage};
use scatterback_protocol::time::drift;
use scatterback_protocol::{
    Addr, Backoff, ClusterId, FeatureLevel, LogId, NodeId, Retry, Slot, Time, Timing,
};
use std::collections::{BTreeMap, BTreeSet};

/// So many nodes stand in for a silent receiver.
pub const WITNESSES: usize = 2;

/// This node's place in the cluster, at one instant.
pub struct Peers<'a> {
    /// The time of this poll.
    pub now: Time,
    /// The cluster's timeouts, which say when a message is sent again.
    pub timing: Timing,
    /// The cluster that this node belongs to.
    pub cluster: ClusterId,
    /// It gives the other nodes' addresses, and the owner of each channel's slot.
    pub map: &'a ClusterMap,
    /// This node's entry in the map.
    pub myself: &'a Member,
    /// Until then, no other node answers for this one's slots.
    pub lease_until: Time,
    /// Until then it could have a lease for the asking.
    pub standing_until: Time,
    /// Takes the messages for other nodes.
    pub out: &'a mut Outbox,
}

/// How a message came, and how its answer goes back.
#[derive(Clone, Copy)]
pub struct Route {
    pub addr: Addr,
    pub via: Option<Addr>,
}

/// The map's nodes, and what others have said that the map does not show yet.
#[derive(Default)]
pub struct Members {
    /// The members in the last map.
    followed: Vec<(NodeId, LogId, bool, Duty)>,
    version: Option<u64>,
    living: BTreeMap<NodeId, Party>,
    /// Each node's incarnations up to this one are dead.
    dead: BTreeMap<NodeId, LogId>,
    /// Those that have died since they were last taken.
    pub deaths: Vec<LogId>,
    /// The living ones that are stopping or being drained.
    leaving: BTreeSet<LogId>,
    /// The nodes that have died otherwise, and when that was first counted, unless that is long ago or they are back.
    casualties: Vec<(NodeId, Option<Time>)>,
    /// From then on, no node that the map shows dead has a lease.
    fenced_at: Time,
}

pub fn party_of(member: &Member) -> Party {
    Party {
        node: member.id,
        log: member.log,
        addr: member.profile.peer_addr,
    }
}

/// A machine that names none is a rack of its own.
fn rack_of(member: &Member) -> &str {
    (member.profile.rack.as_deref()).unwrap_or(&member.profile.machine)
}

/// A node's last incarnation that the map shows to be dead.
pub fn last_dead(member: &Member) -> (NodeId, LogId) {
    let log = member.log.0.saturating_sub(member.up.into());
    (member.id, LogId(log))
}

impl<'a> Peers<'a> {
    pub(crate) fn me(&self) -> Party {
        party_of(self.myself)
    }

    pub(crate) fn home(&self, slot: Slot) -> Option<&'a Member> {
        self.map.owner(self.map.assignment_of(slot)?)
    }

    /// Whether every node resends, relays, bears witness and answers roll calls.
    pub(crate) fn is_reliable(&self) -> bool {
        self.map.feature_level >= FeatureLevel::RELEASE_0_6
    }

    /// Without one it may be dead, and nobody tells a dead node of subscribers.
    pub(crate) fn has_lease(&self) -> bool {
        self.now <= self.lease_until
    }

    /// The master has been resting, and gets a lease within a round trip of wanting one.
    pub(crate) fn awaits_lease(&self) -> bool {
        self.lease_until < self.now && self.now < self.standing_until
    }

    pub(crate) fn backoff(&self) -> Backoff {
        let first = self.timing.resend();
        let longest = first * 16;
        Backoff { first, longest }
    }

    pub(crate) fn send(&mut self, route: Route, message: PubSubMessage) {
        let (from, to) = (self.myself.profile.peer_addr, route.addr);
        let Some(via) = route.via else {
            return self.out.send(to, message);
        };
        let letter = message.to_letter();
        (self.out).send(via, PubSubMessage::Relay { from, to, letter });
    }

    /// Sends a question whose `retry` has fired. From the second time on, it also goes through a third node.
    pub(crate) fn insist(&mut self, to: Party, retry: Retry, message: PubSubMessage) {
        if retry.tries() > 1 && self.is_reliable() {
            self.relay(to, retry.tries(), message.clone());
        }
        self.out.send(to.addr, message);
    }

    pub(crate) fn relay(&mut self, to: Party, turn: u32, message: PubSubMessage) {
        let thirds = self.thirds(to);
        if let Some(third) = thirds.iter().cycle().nth(turn as usize % 1024) {
            let (addr, via) = (to.addr, Some(third.profile.peer_addr));
            self.send(Route { addr, via }, message);
        }
    }

    /// The living nodes but this one and the second, in an order that spreads their work.
    fn thirds(&self, second: Party) -> Vec<&'a Member> {
        let is_third = |it: &&Member| it.id != self.myself.id && it.id != second.node;
        let mut thirds = Vec::from_iter(self.map.up().filter(is_third));
        let pair = self.myself.log.0 << 20 ^ second.log.0 << 40;
        thirds.sort_by_key(|it| (it.log.0 ^ pair).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        thirds
    }

    /// Those of them that may be its witnesses. They are in other racks, if there are enough of such.
    pub(crate) fn witnesses(&self, receiver: Party) -> Vec<&'a Member> {
        let mut thirds = self.thirds(receiver);
        let is_apart = |it: &&Member| rack_of(it) != rack_of(self.myself);
        if thirds.iter().copied().filter(is_apart).count() >= WITNESSES {
            thirds.retain(is_apart);
        }
        thirds
    }
}

impl Members {
    pub fn follow(&mut self, peers: &Peers) {
        let before = self.version.replace(peers.map.version);
        if before == Some(peers.map.version) {
            return;
        }
        let mut has_death = self.fenced_at == Time::NEVER;
        let members = || peers.map.members.values();
        let now = members()
            .map(|it| (it.id, it.log, it.up, it.duty))
            .collect();
        let earlier = std::mem::replace(&mut self.followed, now);
        for (place, member) in members().enumerate() {
            // Every node does this for every map, and just after a death clients are waiting.
            if earlier.get(place) == self.followed.get(place) {
                continue;
            }
            let (node, log) = last_dead(member);
            if member.duty != Duty::Full && !self.is_dead(node, member.log) {
                self.leaving.insert(member.log);
            } else {
                self.leaving.remove(&member.log);
            }
            has_death |= self.bury(node, log);
            if member.up {
                self.meet(party_of(member));
            }
        }
        // Slots get heirs only when their log is sealed, and so can get no further lease.
        let (map, lease) = (peers.map, peers.timing.lease());
        if map.assignments().any(|it| map.owner(it).is_none()) {
            self.fenced_at = Time::NEVER;
        } else if has_death {
            self.fenced_at = peers.now + lease + drift(lease);
        }
    }

    /// Returns whether one of those incarnations was taken to be alive.
    pub fn bury(&mut self, node: NodeId, up_to: LogId) -> bool {
        let last = self.dead.entry(node).or_default();
        *last = up_to.max(*last);
        let died = self.living.get(&node).map(|it| it.log);
        let died = died.filter(|&log| log <= up_to);
        if let Some(log) = died {
            self.living.remove(&node);
            self.deaths.push(log);
            if !self.leaving.remove(&log) {
                self.casualties.push((node, None));
            }
        }
        died.is_some()
    }

    /// To be called after deaths. Whether those, with the recent ones, may include a publisher and all its witnesses.
    pub fn may_have_lost_witnesses(&mut self, peers: &Peers) -> bool {
        let has_new = self.casualties.iter().any(|it| it.1.is_none());
        self.casualties.retain_mut(|(node, since)| match *since {
            Some(at) => {
                peers.now < at + peers.timing.delivery_pause() && !self.living.contains_key(node)
            }
            None => since.replace(peers.now).is_none(),
        });
        let dead = self
            .casualties
            .iter()
            .map(|it| peers.map.members.get(&it.0));
        let racks = BTreeSet::from_iter(dead.map(|it| it.map(rack_of)));
        let apart = peers
            .map
            .up()
            .filter(|it| !racks.contains(&Some(rack_of(it))));
        has_new
            && self.casualties.len() > WITNESSES
            && (racks.len() > 1 || apart.count() <= WITNESSES)
    }

    pub fn meet(&mut self, party: Party) {
        if !self.is_dead(party.node, party.log) {
            self.bury(party.node, LogId(party.log.0.saturating_sub(1)));
            self.living.insert(party.node, party);
        }
    }

    /// An incarnation that nobody has told of is alive.
    pub fn is_dead(&self, node: NodeId, incarnation: LogId) -> bool {
        self.dead.get(&node) >= Some(&incarnation)
    }

    pub fn has_lost(&self, party: Party) -> bool {
        self.is_dead(party.node, party.log)
    }

    pub fn get(&self, node: NodeId) -> Option<Party> {
        self.living.get(&node).copied()
    }

    pub fn all(&self) -> impl Iterator<Item = Party> {
        self.living.values().copied()
    }

    pub fn len(&self) -> usize {
        self.living.len()
    }

    /// So many stand in for a silent receiver.
    pub fn witnesses_needed(&self) -> usize {
        WITNESSES.min(self.len().saturating_sub(2))
    }

    pub fn fenced_at(&self) -> Time {
        self.fenced_at
    }
}
