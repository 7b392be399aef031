//! Which nodes have subscribers: to the channels whose home this node is, and to any pattern.
//!
//! It may name too many nodes. Where it may name too few, it says so.

use super::Peers;
use super::subscriptions::MATCHING_WORK_MAX;
use bytes::Bytes;
use scatterback_keyspace::glob::Budget;
use scatterback_probes::Mutant;
use scatterback_protocol::pubsub::{ChannelId, Topic};
use scatterback_protocol::{LogId, NodeId, SlotRange, Time};
use std::collections::{BTreeMap, VecDeque};

/// Beyond so many entries, or bytes of patterns, announcements are dropped.
const ENTRIES_MAX: usize = 500_000;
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
    /// Until then, announcements may be missing because this node is new, or has dropped some.
    incomplete_until: Time,
    /// The slots that this node owns, in order.
    slots: Vec<SlotRange>,
    /// Those that it owned a short while ago, each with the time when subscribers will have caught
    /// up with the map that came next.
    earlier_slots: VecDeque<(Time, Vec<SlotRange>)>,
    followed: Option<(u64, LogId)>,
}

impl Directory {
    /// Catches up with the map and the time.
    pub fn follow(&mut self, peers: &Peers) {
        let version = (peers.map.version, peers.myself.log);
        let before = self.followed.replace(version);
        if before != Some(version) {
            let caught_up_at = peers.now + peers.timing.resubscription();
            if before.is_none_or(|(_, log)| log != peers.myself.log) {
                self.incomplete_until = self.incomplete_until.max(caught_up_at);
            }
            let mine = peers
                .map
                .assignments()
                .filter(|it| it.log == peers.myself.log);
            let slots: Vec<_> = mine.map(|assignment| assignment.slots).collect();
            if slots != self.slots {
                let earlier = std::mem::replace(&mut self.slots, slots);
                self.earlier_slots.push_back((caught_up_at, earlier));
            }
        }
        while self
            .earlier_slots
            .pop_front_if(|(at, _)| *at <= peers.now)
            .is_some()
        {}
        self.forget_lapsed(peers);
    }

    pub fn note(
        &mut self,
        subscriber: NodeId,
        topics: impl IntoIterator<Item = Topic>,
        peers: &Peers,
    ) {
        let lapse_at = peers.now + peers.timing.subscription();
        for key in topics.into_iter().map(|topic| (topic, subscriber)) {
            let bytes = pattern_bytes(&key.0);
            if let Some(known) = self.entries.get_mut(&key) {
                *known = lapse_at;
            } else if self.entries.len() >= ENTRIES_MAX
                || self.pattern_bytes + bytes > PATTERN_BYTES_MAX
            {
                self.incomplete_until = lapse_at;
            } else {
                self.pattern_bytes += bytes;
                self.lapses.push_back((lapse_at, key.clone()));
                self.entries.insert(key, lapse_at);
            }
        }
    }

    /// The nodes with subscribers to a channel. None unless this node has been its home for a
    /// while.
    pub fn audience(&self, channel: ChannelId, peers: &Peers) -> Option<Vec<NodeId>> {
        let has_slot = |ranges: &Vec<SlotRange>| {
            let after = ranges.partition_point(|range| range.last < channel.slot);
            ranges
                .get(after)
                .is_some_and(|range| range.first <= channel.slot)
        };
        let is_settled = self.incomplete_until <= peers.now
            && self.earlier_slots.iter().all(|(_, slots)| has_slot(slots));
        (has_slot(&self.slots) && (is_settled || Mutant::NewHomeKnowsAll.is_on()))
            .then(|| self.announced(channel).collect())
    }

    /// The nodes that have told this one of a channel. Unless it is the home, they could not reach that.
    pub fn announced(&self, channel: ChannelId) -> impl Iterator<Item = NodeId> {
        let key = |node| (Topic::Channel(channel), NodeId(node));
        let entries = self.entries.range(key(0)..=key(u32::MAX));
        entries.map(|((_, node), _)| *node)
    }

    /// The nodes with a pattern that may match a channel, if they are known. Adds to `work`.
    pub fn pattern_audience(
        &self,
        channel: &[u8],
        now: Time,
        work: &mut usize,
    ) -> Option<Vec<NodeId>> {
        if now < self.incomplete_until {
            return None;
        }
        let (mut budget, mut nodes) = (Budget::new(MATCHING_WORK_MAX), Vec::new());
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

/// A pattern counts for more than its bytes, which bounds their number too.
fn pattern_bytes(topic: &Topic) -> usize {
    match topic {
        Topic::Channel(_) => 0,
        Topic::Pattern(pattern) => 32 + pattern.len(),
    }
}
