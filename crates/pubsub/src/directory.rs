//! Which nodes have subscribers: to the channels whose home this node is, and to any pattern.
//!
//! It may name too many nodes. Where it may name too few, it says so.

use super::peers::{Members, Peers};
use super::publication::channel_id;
use super::roll_call::RollCall;
use super::subscriptions::MATCHING_WORK_MAX;
use bytes::Bytes;
use scatterback_probes::Mutant;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::pubsub::{ChannelId, Demand, Topic};
use scatterback_protocol::{AssignmentId, LogId, NodeId, Slot, SlotRange, Time};
use scatterback_resp::glob::Budget;
use std::collections::{BTreeMap, VecDeque};

/// Beyond so many entries, or bytes of patterns, announcements are dropped.
const ENTRIES_MAX: usize = 1_000_000;
const PATTERN_BYTES_MAX: usize = 1 << 20;
/// One call forgets so many entries at most.
const LAPSES_MAX: usize = 2048;

#[derive(Default)]
pub struct Directory {
    /// With the time at which each lapses.
    entries: BTreeMap<(Topic, NodeId), Time>,
    /// Has each entry once, with a time that is no later than its own.
    lapses: VecDeque<(Time, (Topic, NodeId))>,
    pattern_bytes: usize,
    /// Until then, announcements may be missing because this node has dropped some.
    overflowed_until: Time,
    /// This node's assignments, in the order of their slots.
    homes: Vec<Home>,
    /// From when it knows all patterns.
    patterns_settled_at: Option<Time>,
    /// The roll call that will settle those, and the homes that this node had in the map of that version.
    settling: Option<(RollCall, u64)>,
    roll_calls: u64,
    /// Somebody has published or subscribed since the last poll. Only then is a roll call worth its cost.
    pub is_in_use: bool,
    /// A roll call has ended since this node's own announcements last looked.
    pub has_settled: bool,
    followed: Option<(u64, LogId)>,
}

struct Home {
    slots: SlotRange,
    epoch: AssignmentId,
    /// The version of the map that gave this node the last of those slots.
    since: u64,
    /// From when it is *settled*. Every node has then told it of its subscribers, and asks no earlier home.
    settled_at: Time,
}

impl Directory {
    /// Catches up with the map and the time.
    pub fn follow(&mut self, peers: &Peers) {
        let version = (peers.map.version, peers.myself.log);
        let before = self.followed.replace(version);
        if before != Some(version) {
            if before.is_none_or(|(_, log)| log != peers.myself.log) {
                (self.homes, self.patterns_settled_at, self.settling) = Default::default();
            }
            let fresh = match peers.is_reliable() {
                true => Time::NEVER,
                false => peers.now + peers.timing.resubscription(),
            };
            let mine = (peers.map.assignments()).filter(|it| it.log == peers.myself.log);
            let homes = mine.map(|it| {
                let (since, settled_at) = self.standing(it).unwrap_or((peers.map.version, fresh));
                Home {
                    slots: it.slots,
                    epoch: it.epoch,
                    since,
                    settled_at,
                }
            });
            self.homes = homes.collect();
            self.patterns_settled_at.get_or_insert(fresh);
        }
        self.forget_lapsed(peers);
    }

    /// The latest `since` and `settled_at` of an assignment's slots, if this node has had them all. Its epoch alone
    /// does not tell that, since the slots of one epoch return to a restarted node in several maps.
    fn standing(&self, assignment: &Assignment) -> Option<(u64, Time)> {
        let (SlotRange { first, last }, epoch) = (assignment.slots, assignment.epoch);
        if Mutant::EpochSettlesAtOnce.is_on() {
            let home = self.homes.iter().find(|it| it.epoch == epoch);
            return home.map(|it| (it.since, it.settled_at));
        }
        let (mut next, mut latest) = (first, (0, Time(0)));
        for home in self.homes_from(first) {
            if home.epoch != epoch || !home.slots.contains(next) {
                break;
            }
            latest = (latest.0.max(home.since), latest.1.max(home.settled_at));
            if last <= home.slots.last {
                return Some(latest);
            }
            next = Slot::at(home.slots.last.index() + 1);
        }
        None
    }

    /// The home of that slot, if there is one, and those of later slots.
    fn homes_from(&self, slot: Slot) -> &[Home] {
        &self.homes[self.homes.partition_point(|it| it.slots.last < slot)..]
    }

    /// Calls the roll if that is needed (rule: homes-call-the-roll). Returns when to be called again.
    pub fn settle(&mut self, members: &Members, peers: &mut Peers) -> Time {
        if std::mem::take(&mut self.is_in_use)
            && self.settling.is_none()
            && self.times_up_to(u64::MAX).any(|it| *it == Time::NEVER)
        {
            self.roll_calls += 1;
            let demand = Demand::Subscribers(peers.map.version);
            let call = RollCall::new(self.roll_calls, demand, members, peers);
            self.settling = Some((call, peers.map.version));
        }
        let Some((ref mut call, version)) = self.settling else {
            return Time::NEVER;
        };
        if let Some(wake) = call.poll(members, peers) {
            return wake;
        }
        // A dead node has not answered, and may take itself for the home while it has a lease.
        if peers.now < members.fenced_at() {
            return members.fenced_at();
        }
        (self.times_up_to(version)).for_each(|it| *it = peers.now.min(*it));
        (self.settling, self.has_settled) = (None, true);
        peers.now
    }

    /// When the patterns are settled, and each home that this node has had since that map.
    fn times_up_to(&mut self, version: u64) -> impl Iterator<Item = &mut Time> {
        let homes = self.homes.iter_mut().filter(move |it| it.since <= version);
        (homes.map(|it| &mut it.settled_at)).chain(&mut self.patterns_settled_at)
    }

    pub fn roll_call(&mut self) -> Option<&mut RollCall> {
        self.settling.as_mut().map(|it| &mut it.0)
    }

    /// Whether this node is the settled home of all the channels among them.
    pub fn is_home_of_all(&mut self, topics: &[Topic], peers: &Peers) -> bool {
        self.is_in_use = true;
        (topics.iter())
            .all(|it| !matches!(it, Topic::Channel(id) if !self.is_home_of(id.slot, peers)))
    }

    pub fn note(&mut self, subscriber: NodeId, topics: Vec<Topic>, peers: &Peers) {
        let lapse_at = peers.now + peers.timing.subscription();
        for key in topics.into_iter().map(|topic| (topic, subscriber)) {
            let bytes = pattern_bytes(&key.0);
            if let Some(known) = self.entries.get_mut(&key) {
                *known = lapse_at;
            } else if self.entries.len() >= ENTRIES_MAX
                || self.pattern_bytes + bytes > PATTERN_BYTES_MAX
            {
                self.overflowed_until = lapse_at;
            } else {
                self.pattern_bytes += bytes;
                self.lapses.push_back((lapse_at, key.clone()));
                self.entries.insert(key, lapse_at);
            }
        }
    }

    fn is_home_of(&self, slot: Slot, peers: &Peers) -> bool {
        let home = (self.homes_from(slot).first()).filter(|it| it.slots.contains(slot));
        is_settled(home.map(|it| it.settled_at), peers.now)
    }

    /// The other nodes with subscribers to a channel. None unless this node is its settled home.
    pub fn audience(&self, channel: ChannelId, peers: &Peers) -> Option<Vec<NodeId>> {
        let is_believed = self.overflowed_until <= peers.now && peers.has_lease();
        (self.is_home_of(channel.slot, peers) && is_believed)
            .then(|| self.announced(channel).collect())
    }

    fn announced(&self, channel: ChannelId) -> impl Iterator<Item = NodeId> {
        let key = |node| (Topic::Channel(channel), NodeId(node));
        let entries = self.entries.range(key(0)..=key(u32::MAX));
        entries.map(|((_, node), _)| *node)
    }

    /// The nodes that have told all others that they may want this message, if they are known. They have a
    /// pattern, or could not rely on the channel's home. Adds to `work`.
    pub fn told_of(
        &self,
        (channel, is_sharded): (&[u8], bool),
        now: Time,
        work: &mut usize,
    ) -> Option<Vec<NodeId>> {
        if !is_settled(self.patterns_settled_at, now) || now < self.overflowed_until {
            return None;
        } else if self.entries.is_empty() {
            return Some(Vec::new());
        }
        let mut nodes = Vec::from_iter(self.announced(channel_id(channel)));
        if is_sharded {
            return Some(nodes);
        }
        let mut budget = Budget::new(MATCHING_WORK_MAX);
        for (topic, node) in self
            .entries
            .range((Topic::Pattern(Bytes::new()), NodeId(0))..)
            .map(|it| it.0)
        {
            if matches!(topic, Topic::Pattern(it) if budget.matches(it, channel) != Some(false)) {
                nodes.push(*node);
            }
        }
        *work += budget.spent();
        Some(nodes)
    }

    fn forget_lapsed(&mut self, peers: &Peers) {
        for _ in 0..LAPSES_MAX {
            let Some((_, key)) = self.lapses.pop_front_if(|(at, _)| *at <= peers.now) else {
                return;
            };
            if self.entries.get(&key).is_some_and(|&at| at > peers.now) {
                self.lapses
                    .push_back((peers.now + peers.timing.subscription(), key));
            } else {
                self.pattern_bytes -= pattern_bytes(&key.0);
                self.entries.remove(&key);
            }
        }
    }
}

fn is_settled(at: Option<Time>, now: Time) -> bool {
    at.is_some_and(|at| at <= now || Mutant::NewHomeKnowsAll.is_on())
}

/// A pattern counts for more than its bytes, which bounds their number too.
fn pattern_bytes(topic: &Topic) -> usize {
    match topic {
        Topic::Channel(_) => 0,
        Topic::Pattern(pattern) => 32 + pattern.len(),
    }
}
