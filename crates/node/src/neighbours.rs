//! Where a master without a lease sends its clients.
//!
//! It may have been declared dead, and most clients ask for a new map only when they are
//! redirected. So it sends them to one of a few *neighbours*, which may know better. But without a
//! coordinator it can be stuck for long while its neighbours know nothing newer, and they would
//! send the clients straight back. So it then asks them.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{LogId, Slot, Time, Timing};
use std::collections::BTreeMap;

const NEIGHBOURS: usize = 8;

pub struct Neighbours {
    timing: Timing,
    /// Until then a coordinator is taken to be there, and able to record its decisions.
    supervised_until: Time,
    /// Those that have been asked, and until when each one's last answer is believed.
    asked: BTreeMap<LogId, Time>,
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
            let believed_until = earlier.get(&neighbour.log).copied();
            (self.asked).insert(neighbour.log, believed_until.unwrap_or(Time(0)));
        }
    }

    pub fn answered(&mut self, log: LogId, now: Time) {
        if let Some(believed_until) = self.asked.get_mut(&log) {
            *believed_until = now + self.timing.gossip();
        }
    }

    /// Whether most neighbours have lately shown that a redirection would lead back here.
    pub fn know_no_better(&self, now: Time) -> bool {
        self.asked.values().filter(|&&until| now < until).count() * 2 > self.asked.len()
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
