//! Asks every other living node until it has met a demand.
//!
//! That is work for each node of the cluster, so it follows only a change: a node has joined or been given slots,
//! a proxy has lost a feed, or a subscriber leaves.

use super::peers::{Members, Peers};
use scatterback_probes::Mutant;
use scatterback_protocol::pubsub::{Demand, Party, PubSubMessage};
use scatterback_protocol::{LogId, Retry, Time};
use std::collections::BTreeMap;

pub struct RollCall {
    round: u64,
    demand: Demand,
    silent: BTreeMap<LogId, Party>,
    retry: Retry,
    /// The newest map that an answer has shown.
    map_version: u64,
    /// A node has died without an answer.
    pub has_casualty: bool,
}

/// Numbers the roll calls for messages, of which a node may have two under way.
#[derive(Default)]
pub struct Rounds(u64);

impl Rounds {
    pub fn next(&mut self, is_for_leaving: bool) -> u64 {
        self.0 += 1;
        2 * self.0 + u64::from(is_for_leaving)
    }

    /// Tells the two apart, by the round that a call has been sent with.
    pub fn kind_of(round: u64) -> bool {
        round & 2 != 0
    }
}

impl RollCall {
    /// No other roll call of this incarnation with such a demand may have had that `round`.
    pub fn new(round: u64, demand: Demand, members: &Members, peers: &Peers) -> RollCall {
        let others = members.all().filter(|it| it.log != peers.myself.log);
        let others = others.filter(|_| !Mutant::RollCallAsksNobody.is_on());
        RollCall {
            round: 2 * round + u64::from(demand == Demand::Messages),
            demand,
            silent: others.map(|it| (it.log, it)).collect(),
            retry: Retry::default(),
            map_version: 0,
            has_casualty: false,
        }
    }

    pub fn hear(&mut self, round: u64, by: LogId, map_version: u64) {
        if round == self.round && self.silent.remove(&by).is_some() {
            self.map_version = self.map_version.max(map_version);
        }
    }

    /// How many have yet to answer.
    pub fn silent(&self) -> usize {
        self.silent.len()
    }

    /// Returns when to be called again, or None once all have answered or died.
    pub fn poll(&mut self, members: &Members, peers: &mut Peers) -> Option<Time> {
        if !self.silent.is_empty() && self.retry.fire(peers.now, peers.backoff()) {
            let before = self.silent.len();
            self.silent.retain(|_, it| !members.has_lost(*it));
            self.has_casualty |= self.silent.len() < before;
            let (caller, round, demand) = (peers.me(), self.round, self.demand);
            for &party in self.silent.values() {
                let call = PubSubMessage::RollCall {
                    caller,
                    round,
                    demand,
                };
                peers.insist(party, self.retry, call);
            }
        }
        // A node with a newer map may know that the caller's slots have left again, and has not told it of those.
        let is_behind = self.demand != Demand::Messages && peers.map.version < self.map_version;
        match self.silent.is_empty() {
            true => is_behind.then_some(Time::NEVER),
            false => Some(self.retry.due()),
        }
    }

    /// After a death.
    pub fn hurry(&mut self, now: Time) {
        self.retry.hurry(now);
    }
}
