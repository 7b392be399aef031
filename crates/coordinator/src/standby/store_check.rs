//! Decides when a standby has heard enough nodes to trust the store
//! (rule: store-never-goes-back).
//!
//! Each node's answer carries the highest counter that it has seen, and so may show that the store
//! has lost writes. That must be found out before taking over, because the new coordinator's own
//! writes would soon raise the counter past the gap.

use crate::{Config, ConfirmDisks, Ticks};
use scatterback_protocol::map::{ClusterMap, Member, Profile};
use scatterback_protocol::{Addr, COPIES, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// The nodes that have answered a standby.
#[derive(Default)]
pub struct StoreCheck {
    answered: BTreeSet<Addr>,
    first_answer: Option<Ticks>,
    /// Those that are still members, and so have followed the store without a break.
    running: BTreeSet<Addr>,
    /// The names of those that have asked to join, perhaps from new addresses.
    joining: BTreeSet<String>,
    /// Those whose disks remember no state of the store, by name, each with the nonces of its
    /// requests to join.
    emptied: BTreeMap<String, BTreeSet<u64>>,
    /// An operator has vouched for the store.
    is_confirmed: bool,
}

impl StoreCheck {
    pub fn hear(&mut self, node: Addr, ticks: Ticks) {
        self.answered.insert(node);
        self.first_answer.get_or_insert(ticks);
    }

    pub fn note_running(&mut self, node: Addr) {
        self.running.insert(node);
    }

    pub fn note_joining(&mut self, name: &str) {
        self.joining.insert(name.into());
    }

    pub fn note_emptied(&mut self, name: &str, nonce: u64) {
        self.emptied.entry(name.into()).or_default().insert(nonce);
    }

    pub fn confirm(&mut self) {
        self.is_confirmed = true;
    }

    /// The silent and emptied nodes, if they alone could have known of a later state of the store
    /// under which a write was saved. Three machines have each such state on their disks.
    pub fn lacking(&self, map: &ClusterMap, config: &Config) -> Vec<String> {
        let profiles = || map.up().map(|member| &member.profile);
        let is_heard =
            |it: &Profile| self.has_heard(it.peer_addr) || self.joining.contains(&it.name);
        // If the store has admitted that very request, the node has forgotten nothing since.
        let has_forgotten = |it: &Member| {
            let mut nonces = self.emptied.get(&it.profile.name).into_iter().flatten();
            nonces.any(|&nonce| nonce != it.nonce)
        };
        let is_silent = |it: &&Member| !is_heard(&it.profile) || has_forgotten(it);
        let silent = || map.up().filter(is_silent).map(|it| &it.profile);
        let machines: BTreeSet<_> = silent().map(|it| &it.machine).collect();
        let running = profiles().filter(|it| self.running.contains(&it.peer_addr));
        let is_enough = machines.len() < COPIES
            || running.count() * 2 > profiles().count()
            || self.is_confirmed
            || config.confirm_disks == ConfirmDisks::Never;
        let lacking = silent().filter(|_| !is_enough);
        lacking.map(|it| it.name.clone()).collect()
    }

    pub fn has_heard(&self, node: Addr) -> bool {
        self.answered.contains(&node)
    }

    /// Whether all of these nodes have answered, or the silent ones have had their time.
    pub fn is_over(
        &self,
        nodes: impl Iterator<Item = Addr>,
        ticks: Ticks,
        config: &Config,
    ) -> bool {
        let Some(waited) = self.first_answer.map(|first| ticks - first) else {
            return false;
        };
        let (heard, silent): (Vec<_>, Vec<_>) = nodes.partition(|&node| self.has_heard(node));
        if silent.is_empty() {
            true
        } else if heard.len() > silent.len() {
            waited > config.ticks_in(Timing::probe)
        } else {
            waited > config.ticks_in(Timing::store_check)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Driver, addr};

    #[test]
    fn the_fewer_nodes_answer_the_longer_the_others_get() {
        let config = Driver::new().config;
        let short = config.ticks_in(Timing::probe);
        let long = config.ticks_in(Timing::store_check);
        for (answers, waited, expected) in [
            (0, long * 2, false),
            (5, 0, true),
            (3, short, false),
            (3, short + 1, true),
            (2, long, false),
            (2, long + 1, true),
        ] {
            let mut check = StoreCheck::default();
            (0..answers).for_each(|node| check.hear(addr(node), 0));
            let is_over = check.is_over((0..5).map(addr), waited, &config);
            assert_eq!(is_over, expected, "{answers} answers after {waited} ticks");
        }
    }
}
