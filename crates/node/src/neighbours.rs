//! Where a master without a lease sends its clients.
//!
//! It may have been declared dead, and most clients ask for a new map only when they are
//! redirected. So it sends them to one of a few *neighbours*, which may know better. But without a
//! coordinator it can be stuck for long while its neighbours know nothing newer, and they would
//! send the clients straight back. So it then asks them.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, LogId, Slot, Time, Timing};
use std::collections::BTreeMap;

const NEIGHBOURS: usize = 8;

pub struct Neighbours {
    timing: Timing,
    /// Until then a coordinator is taken to be there, and able to record its decisions.
    supervised_until: Time,
    asked: BTreeMap<LogId, Asked>,
}

#[derive(Clone, Copy, Default)]
struct Asked {
    /// Until when its last answer is believed.
    believed_until: Time,
    /// It has refused a connection since that answer.
    has_stopped: bool,
}

impl Neighbours {
    pub fn new(timing: Timing) -> Neighbours {
        Neighbours {
            timing,
            supervised_until: Time::NEVER,
            asked: BTreeMap::new(),
        }
    }

    pub fn set_supervised_until(&mut self, until: Time) {
        self.supervised_until = until;
    }

    pub fn is_supervised(&self, now: Time) -> bool {
        now < self.supervised_until
    }

    /// To be called again and again while the master has no lease. A neighbour that has a newer
    /// map sends it, besides answering the probe.
    pub fn ask(&mut self, now: Time, map: &ClusterMap, me: &str, out: &mut Outbox) {
        let earlier = std::mem::take(&mut self.asked);
        for neighbour in all(map, me).filter(|_| now >= self.supervised_until) {
            let (addr, have) = (neighbour.profile.peer_addr, map.version);
            out.send(addr, ToNode::ShareMap { have });
            out.send(addr, ToNode::Probe);
            let asked = earlier.get(&neighbour.log).copied();
            self.asked.insert(neighbour.log, asked.unwrap_or_default());
        }
    }

    pub fn answered(&mut self, log: LogId, now: Time) {
        if let Some(asked) = self.asked.get_mut(&log) {
            (asked.believed_until, asked.has_stopped) = (now + self.timing.gossip(), false);
        }
    }

    pub fn refused(&mut self, peer: Addr, map: &ClusterMap, me: &str) {
        let neighbour = all(map, me).find(|it| it.profile.peer_addr == peer);
        if let Some(asked) = neighbour.and_then(|it| self.asked.get_mut(&it.log)) {
            asked.has_stopped = true;
        }
    }

    /// Whether most neighbours have lately shown that a redirection would lead back here, and this
    /// one is of no more use. A silent one may be on the coordinators' side of a partition.
    pub fn know_no_better(&self, neighbour: LogId, now: Time) -> bool {
        let has_answered = |it: &&Asked| now < it.believed_until;
        self.asked.values().filter(has_answered).count() * 2 > self.asked.len()
            && (self.asked.get(&neighbour)).is_some_and(|it| has_answered(&it) || it.has_stopped)
    }
}

/// The neighbour to which this slot's clients are sent.
pub fn for_slot<'a>(map: &'a ClusterMap, me: &'a str, slot: Slot) -> Option<&'a Member> {
    all(map, me).take(slot.index() % NEIGHBOURS + 1).last()
}

fn all<'a>(map: &'a ClusterMap, me: &'a str) -> impl Iterator<Item = &'a Member> {
    let others = map.up().filter(move |member| member.profile.name != me);
    others.take(NEIGHBOURS)
}
