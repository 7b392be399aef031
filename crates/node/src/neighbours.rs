//! Where a master without a lease sends its clients.
//!
//! It may have been declared dead, and most clients ask for a new map only when they are
//! redirected. So it sends them to one of a few *neighbours*, which may know better. But without a
//! coordinator it can be stuck for long while its neighbours know nothing newer, and they would
//! send the clients straight back. So it then asks them.
//!
//! Those that answer may be cut off with it. If the cluster goes on elsewhere, it does so on nodes
//! that are silent here. So the master looks for such nodes in the rest of the map too, and sends
//! its clients to them.
//!
//! In an overload, renewals still come, but too late to give a lease. Redirections would then only add
//! to the load, so such a master holds its clients' requests for longer.

use scatterback_probes::Mutant;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, LogId, Peak, Slot, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

const NEIGHBOURS: usize = 8;
/// So many nodes beyond the neighbours are newly asked in one round. Each may cost a connection.
const DRAWN_PER_ROUND: usize = 2;
/// One node alone can serve no keys, because it needs a backup for its lease.
const SILENT_MIN: usize = 2;
/// Requests are held for so many times as long as renewals have lately taken.
const RENEWALS_AWAITED: u32 = 8;

pub struct Neighbours {
    timing: Timing,
    /// Until then a coordinator is taken to be there, and able to record its decisions.
    supervised_until: Time,
    asked: BTreeMap<LogId, Asked>,
    lease_until: Time,
    /// How long the last renewal took, and the most that two in a row have lately taken.
    last_renewal: Duration,
    slow_renewals: Peak,
}

#[derive(Clone, Copy)]
struct Asked {
    peer_addr: Addr,
    client_addr: Addr,
    is_neighbour: bool,
    /// Until when its last answer is believed.
    believed_until: Time,
    /// Its incarnation has ended since that answer.
    has_stopped: bool,
    /// In how many rounds it has been asked since that answer.
    unanswered: u32,
}

impl Asked {
    fn new(member: &Member) -> Asked {
        Asked {
            peer_addr: member.profile.peer_addr,
            client_addr: member.profile.client_addr,
            is_neighbour: false,
            believed_until: Time(0),
            has_stopped: false,
            unanswered: 0,
        }
    }

    fn is_awaited(&self) -> bool {
        self.unanswered > 0 && !self.has_stopped
    }

    /// It has let a whole round pass.
    fn is_silent(&self) -> bool {
        self.is_awaited() && self.unanswered > 1
    }
}

impl Neighbours {
    pub fn new(timing: Timing) -> Neighbours {
        Neighbours {
            timing,
            supervised_until: Time::NEVER,
            asked: BTreeMap::new(),
            lease_until: Time(0),
            last_renewal: Duration::ZERO,
            slow_renewals: Peak::default(),
        }
    }

    pub fn follow_lease(&mut self, until: Time, now: Time) {
        if std::mem::replace(&mut self.lease_until, until) < until {
            let took = now + self.timing.lease() - until;
            // One alone may have waited for a master that was paused, and is dead by now.
            let both = std::mem::replace(&mut self.last_renewal, took).min(took);
            if both > self.timing.renewal() && !Mutant::RedirectWhenLate.is_on() {
                (self.slow_renewals).add(both, now, self.timing.lag_half_life());
            }
        }
    }

    /// For how long after its lease has ended the master holds requests, and sends no client away.
    pub fn patience(&self, now: Time) -> Duration {
        let slow = self.slow_renewals.get(now, self.timing.lag_half_life());
        (slow * RENEWALS_AWAITED).clamp(self.timing.stall(), self.timing.doubt())
    }

    pub fn set_supervised_until(&mut self, until: Time) {
        self.supervised_until = until;
    }

    pub fn is_supervised(&self, now: Time) -> bool {
        now < self.supervised_until
    }

    /// To be called again and again while the master has no lease. A node that has a newer map sends
    /// it, besides answering the probe.
    pub fn ask(
        &mut self,
        now: Time,
        (map, me): (&ClusterMap, &str),
        rng: &mut fastrand::Rng,
        out: &mut Outbox,
    ) {
        let earlier = std::mem::take(&mut self.asked);
        if self.is_supervised(now) {
            return;
        }
        let is_awaited = |it: &&Member| earlier.get(&it.log).is_some_and(Asked::is_awaited);
        let (kept, rest): (Vec<_>, Vec<_>) = others(map, me).skip(NEIGHBOURS).partition(is_awaited);
        let wanted = NEIGHBOURS.saturating_sub(kept.len()).min(DRAWN_PER_ROUND);
        let further = kept.into_iter().chain(rng.choose_multiple(rest, wanted));
        let neighbours = others(map, me).take(NEIGHBOURS).map(|it| (it, true));
        for (member, is_neighbour) in neighbours.chain(further.map(|it| (it, false))) {
            let mut asked = (earlier.get(&member.log).copied()).unwrap_or(Asked::new(member));
            out.send(asked.peer_addr, ToNode::ShareMap { have: map.version });
            out.send(asked.peer_addr, ToNode::Probe);
            asked.is_neighbour = is_neighbour;
            asked.unanswered = asked.unanswered.saturating_add(1);
            self.asked.insert(member.log, asked);
        }
    }

    pub fn answered(&mut self, log: LogId, now: Time) {
        if let Some(asked) = self.asked.get_mut(&log) {
            asked.believed_until = now + self.timing.gossip();
            (asked.has_stopped, asked.unanswered) = (false, 0);
        }
    }

    /// It has refused a connection, or a process that has not joined has answered in its place.
    pub fn has_stopped(&mut self, peer: Addr) {
        for asked in self.asked.values_mut() {
            asked.has_stopped |= asked.peer_addr == peer;
        }
    }

    /// A node that may be on the coordinators' side of a partition. The choice varies with the time,
    /// or two islands could pass a slot's clients back and forth for ever.
    pub fn silent_node(&self, now: Time) -> Option<Addr> {
        let silent = || self.asked.values().filter(|it| it.is_silent());
        let count = Some(silent().count()).filter(|&count| count >= SILENT_MIN)?;
        let drawn = fastrand::Rng::with_seed(now.0).usize(..count);
        silent().nth(drawn).map(|it| it.client_addr)
    }

    /// Whether most neighbours have lately shown that a redirection would lead back here, and this
    /// one is of no more use. A silent one may be on the coordinators' side of a partition.
    pub fn know_no_better(&self, neighbour: LogId, now: Time) -> bool {
        let neighbours = || self.asked.values().filter(|it| it.is_neighbour);
        let has_answered = |it: &&Asked| now < it.believed_until;
        neighbours().filter(has_answered).count() * 2 > neighbours().count()
            && (self.asked.get(&neighbour)).is_some_and(|it| has_answered(&it) || it.has_stopped)
    }
}

/// The neighbour to which this slot's clients are sent.
pub fn for_slot<'a>(map: &'a ClusterMap, me: &'a str, slot: Slot) -> Option<&'a Member> {
    others(map, me).take(slot.index() % NEIGHBOURS + 1).last()
}

fn others<'a>(map: &'a ClusterMap, me: &'a str) -> impl Iterator<Item = &'a Member> {
    map.up().filter(move |member| member.profile.name != me)
}
