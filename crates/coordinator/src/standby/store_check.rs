//! Decides when a standby has heard enough nodes to trust the store
//! (rule: store-never-goes-back).
//!
//! Each node's answer carries the highest counter that it has seen, and so may show that the store
//! has lost writes. That must be found out before taking over, because the new coordinator's own
//! writes would soon raise the counter past the gap.

use super::fencing::Fencing;
use super::ping;
use crate::membership::witnesses;
use crate::store::State;
use crate::{Config, ConfirmDisks, Ticks, Turn};
use scatterback_protocol::fence::InquiryId;
use scatterback_protocol::map::Member;
use scatterback_protocol::map::provenance::{Provenance, Stamp};
use scatterback_protocol::message::{CounterDoubt, ToCoordinator};
use scatterback_protocol::{Addr, LogId, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// The nodes that have answered a standby.
#[derive(Default)]
pub struct StoreCheck {
    inquiry: Option<InquiryId>,
    answered: BTreeSet<Addr>,
    /// Those that have answered a ping. A request to join does not show that the inquiry was read.
    ponged: BTreeSet<Addr>,
    first_answer: Option<Ticks>,
    /// When another coordinator was last seen to have written to the store.
    pub store_moved_at: Ticks,
    /// Those that are still members.
    running: BTreeSet<Addr>,
    /// Those whose last answer to a ping had a doubt.
    doubts: BTreeMap<Addr, CounterDoubt>,
    /// The names of those that have asked to join, perhaps from new addresses. Each has the nonces
    /// of its requests that had a doubt.
    joining: BTreeMap<String, BTreeMap<u64, CounterDoubt>>,
    /// The stamp and the disk with which each of those last asked.
    places: BTreeMap<String, (Option<Stamp>, Option<LogId>)>,
    /// When it pinged those that had only asked to join.
    pinged_joining_at: Option<Ticks>,
    /// An operator has vouched for the store.
    is_confirmed: bool,
    /// Those that may be working as backups, each with the last fence that it has confirmed, or 0.
    fences: BTreeMap<Addr, u64>,
    /// Those that were asked for a fence in vain, and have answered no ping since.
    mute: BTreeSet<Addr>,
    /// Those that have asked to join since they were last asked for a fence in vain.
    still_asking: BTreeSet<Addr>,
    fencing: Option<Fencing>,
}

/// The names of the nodes that keep a standby from taking over.
#[derive(Default)]
pub struct Lacking {
    pub silent: Vec<String>,
    pub doubtful: Vec<String>,
    /// Those that ask to join with files which have been copied, moved or put back.
    pub changed: Vec<String>,
}

impl Lacking {
    pub fn is_empty(&self) -> bool {
        self.silent.is_empty() && self.doubtful.is_empty()
    }
}

impl StoreCheck {
    /// The name of this round of questions. No other process has this seed.
    pub fn inquiry(&mut self, turn: &Turn) -> InquiryId {
        *self.inquiry.get_or_insert_with(|| {
            // Earlier answers were given while the store was in sight.
            (self.answered, self.ponged, self.first_answer) = Default::default();
            InquiryId(fastrand::Rng::with_seed(turn.config.seed ^ turn.now.0).u64(1..))
        })
    }

    /// Whether this is an answer whose sender may not have read the inquiry, and so would still take
    /// late news.
    pub fn may_precede_inquiry(&self, message: &ToCoordinator) -> bool {
        matches!(message, ToCoordinator::Pong { inquiry, .. }
            if self.inquiry.is_some() && *inquiry != self.inquiry)
    }

    pub fn hear(&mut self, node: Addr, ticks: Ticks) {
        self.answered.insert(node);
        self.first_answer.get_or_insert(ticks);
    }

    /// Takes what a message shows of its sender's memory.
    pub fn note(&mut self, from: Addr, message: &ToCoordinator) {
        match message {
            ToCoordinator::Pong {
                incarnation,
                doubt,
                fence,
                ..
            } => {
                self.mute.remove(&from);
                self.ponged.insert(from);
                let known = self.fences.entry(from).or_default();
                if *fence != 0 {
                    *known = *fence;
                }
                self.running.extend(incarnation.as_ref().map(|_| from));
                match doubt {
                    Some(doubt) => self.doubts.insert(from, *doubt),
                    None => self.doubts.remove(&from),
                };
            }
            ToCoordinator::Join {
                profile,
                nonce,
                doubt,
                replaces,
                disk_since,
                ..
            } => {
                let place = (profile.stamp, disk_since.as_deref().copied());
                self.places.insert(profile.name.clone(), place);
                self.still_asking.insert(from);
                // A node goes on as a backup between two incarnations.
                if replaces.is_some() && doubt.is_none() {
                    self.fences.entry(from).or_default();
                }
                let doubts = self.joining.entry(profile.name.clone()).or_default();
                doubts.extend(doubt.as_ref().map(|doubt| (*nonce, **doubt)));
            }
            _ => {}
        }
    }

    pub fn confirm(&mut self) {
        self.is_confirmed = true;
    }

    /// The nodes that are silent or may have forgotten a counter, if they alone could have known of
    /// a later state of the store that something has relied on. Three machines know of each.
    /// `has_followed` says that the store has had no time to restart without some member.
    pub fn lacking(&self, state: &State, has_followed: bool, config: &Config) -> Lacking {
        let map = &state.map;
        let is_running = |it: &&Member| self.running.contains(&it.profile.peer_addr);
        if has_followed && map.up().filter(is_running).count() * 2 > map.up().count()
            || self.is_confirmed
            || config.confirm_disks == ConfirmDisks::Never
        {
            return Lacking::default();
        }
        let up = map
            .up()
            .map(|it| (&it.profile.name, &it.profile.machine, Some(it), it.nonce));
        let others = state.witnesses.iter().map(|(name, witness)| {
            let member = map.members.values().find(|it| it.profile.name == *name);
            let nonce = witness.newcomer.or(member.map(|it| it.nonce));
            (name, &witness.machine, member, nonce.unwrap_or_default())
        });
        let (mut lacking, mut machines) = (Lacking::default(), BTreeSet::new());
        for (name, machine, member, nonce) in up.chain(others) {
            let (next, (stamp, disk)) = (
                state.last_log.next(),
                self.places.get(name).copied().unwrap_or_default(),
            );
            if Provenance::after(member, next, stamp, disk).changed_as == Some(next) {
                lacking.changed.push(name.clone());
            }
            match self.is_sure(name, member, nonce) {
                Some(true) => continue,
                Some(false) => lacking.doubtful.push(name.clone()),
                // It has answered, so an operator need not wait for it. A node that has lost its
                // disk answers no ping, and so would otherwise pass for silent for ever.
                None if self.answer(name, member, nonce) == Some(false)
                    || member
                        .is_some_and(|it| self.still_asking.contains(&it.profile.peer_addr)) =>
                {
                    lacking.doubtful.push(name.clone())
                }
                None => lacking.silent.push(name.clone()),
            }
            machines.insert(machine);
        }
        // Nodes that restart before they hear of their cluster have empty disks. A state in which no
        // log has begun deserves as much trust as the one before it, in which there was no cluster.
        let is_new = !state.logs.values().any(|it| it.has_min_open_segment())
            && lacking.silent.is_empty()
            && self.mute.is_empty();
        match is_new || machines.len() < witnesses::machines_that_know(state) {
            true => Lacking::default(),
            false => lacking,
        }
    }

    /// Whether this node has forgotten no counter that it heard of. None if it is silent. The store
    /// has its request to join with this nonce, so the process that sent that has forgotten nothing.
    fn is_sure(&self, name: &str, member: Option<&Member>, nonce: u64) -> Option<bool> {
        if member.is_some_and(|it| self.mute.contains(&it.profile.peer_addr)) {
            return None;
        }
        self.answer(name, member, nonce)
    }

    /// The same, even if the node has since been asked for a fence in vain.
    fn answer(&self, name: &str, member: Option<&Member>, nonce: u64) -> Option<bool> {
        let is_void =
            |doubt: &CounterDoubt| member.is_some_and(|it| doubt.stopped_as == Some(it.log));
        if let Some(doubts) = self.joining.get(name) {
            return Some(
                (doubts.iter()).all(|(&asked_with, it)| asked_with == nonce || is_void(it)),
            );
        }
        let addr = member?.profile.peer_addr;
        (self.has_heard(addr)).then(|| self.doubts.get(&addr).is_none_or(is_void))
    }

    /// Has all nodes that answer fence those that do not. Returns whether that is done
    /// (rule: store-never-goes-back).
    pub fn fence_the_silent(&mut self, state: &State, turn: &mut Turn) -> bool {
        if self.is_confirmed || turn.config.confirm_disks == ConfirmDisks::Never {
            self.fencing = None;
            return true;
        }
        self.fencing.take_if(|it| !it.is_for(state));
        if self.fencing.is_none() {
            let is_witness = |it: &&Member| it.up || state.witnesses.contains_key(&it.profile.name);
            let members = state.map.members.values().filter(is_witness);
            let silent = Vec::from_iter(members.filter(|it| self.is_silent(it)));
            if silent.is_empty() && state.witnesses.values().all(|it| it.newcomer.is_none()) {
                return true;
            }
            if self.awaits_joining(&silent, state, turn) {
                return false;
            }
            self.fencing = Some(Fencing::new(&silent, state, turn));
        }
        let inquiry = self.inquiry(turn);
        let fencing = self.fencing.as_mut().expect("it has just been set");
        let is_awaited = |it: &&Member| {
            let addr = it.profile.peer_addr;
            let confirmed = self.fences.get(&addr).copied();
            confirmed.is_some_and(|id| id != fencing.id()) && !self.mute.contains(&addr)
        };
        let awaited = Vec::from_iter(state.map.members.values().filter(is_awaited));
        if !awaited.is_empty() && !fencing.ask(&awaited, state, inquiry, turn) {
            // They have fallen silent since they answered, so the next fence is for them too.
            for addr in awaited.iter().map(|it| it.profile.peer_addr) {
                self.mute.insert(addr);
                self.still_asking.remove(&addr);
            }
            self.fencing = None;
        }
        // No node is declared dead after less silence than usual.
        let waited = self.first_answer.map_or(0, |first| turn.ticks - first);
        awaited.is_empty()
            && (waited >= turn.config.ticks_in(|timing| timing.failure_timeout)
                || self.fenced_and_silent(state).is_empty())
    }

    /// A node that has just started asks to join before any ping has reached it. It gets time to answer
    /// one, or the fence would name every node after a blackout.
    fn awaits_joining(&mut self, silent: &[&Member], state: &State, turn: &mut Turn) -> bool {
        let is_joining = |addr| self.has_heard(addr) && !self.has_ponged(addr);
        let joining = Vec::from_iter(silent.iter().filter(|it| is_joining(it.profile.peer_addr)));
        if joining.is_empty() {
            return false;
        }
        let inquiry = Some(self.inquiry(turn));
        let since = *self.pinged_joining_at.get_or_insert_with(|| {
            (joining.iter()).for_each(|node| ping(node, state, inquiry, None, turn));
            turn.ticks
        });
        turn.ticks - since <= turn.config.ticks_in(Timing::probe)
    }

    /// The live logs that have been fenced, and whose nodes have still not answered.
    pub fn fenced_and_silent(&self, state: &State) -> Vec<LogId> {
        let is_fenced = |log| self.fencing.as_ref().is_some_and(|it| it.names(log));
        let silent = state.map.up().filter(|it| self.is_silent(it));
        (silent.map(|it| it.log).filter(|&log| is_fenced(log))).collect()
    }

    /// The live logs whose nodes have restarted, and may have forgotten a commit that they acted on.
    pub fn forgetful(&self, state: &State, config: &Config) -> Vec<LogId> {
        if self.is_confirmed || config.confirm_disks == ConfirmDisks::Never {
            return Vec::new();
        }
        let is_forgetful = |it: &&Member| {
            !self.running.contains(&it.profile.peer_addr)
                && self.answer(&it.profile.name, Some(it), it.nonce) == Some(false)
        };
        (state.map.up().filter(is_forgetful).map(|it| it.log)).collect()
    }

    fn is_silent(&self, member: &Member) -> bool {
        let addr = member.profile.peer_addr;
        !self.has_ponged(addr) || self.mute.contains(&addr)
    }

    pub fn has_ponged(&self, node: Addr) -> bool {
        self.answered.contains(&node) && self.ponged.contains(&node)
    }

    pub fn has_heard(&self, node: Addr) -> bool {
        self.answered.contains(&node)
    }

    /// Whether all of these nodes have answered, or the silent ones have had their time. A standby that
    /// only dead nodes answer would condemn all others, so it also waits until the store stands still.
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
        } else if heard.is_empty() {
            waited.min(ticks - self.store_moved_at) > config.ticks_in(Timing::store_check)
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
    fn a_node_that_missed_a_fence_and_came_back_empty_is_doubtful_and_not_silent() {
        let (mut config, store) = (Driver::new().config, crate::testing::store(4));
        config.confirm_disks = ConfirmDisks::InDoubt;
        let (state, mut check) = (store.committed(), StoreCheck::default());
        let profile = &state.map.up().next().unwrap().profile;
        check.mute.insert(profile.peer_addr);
        assert_eq!(check.lacking(state, false, &config).silent.len(), 4);

        let doubts = BTreeMap::from([(u64::MAX, CounterDoubt { stopped_as: None })]);
        check.joining.insert(profile.name.clone(), doubts);
        let lacking = check.lacking(state, false, &config);
        assert_eq!(lacking.doubtful, std::slice::from_ref(&profile.name));
        assert_eq!(lacking.silent.len(), 3);
    }

    #[test]
    fn a_node_that_missed_a_fence_and_asks_to_join_without_a_doubt_is_not_named_as_silent() {
        let (mut config, store) = (Driver::new().config, crate::testing::store(4));
        config.confirm_disks = ConfirmDisks::InDoubt;
        let (state, mut check) = (store.committed(), StoreCheck::default());
        let profile = &state.map.up().next().unwrap().profile;
        check.mute.insert(profile.peer_addr);
        let join = ToCoordinator::Join {
            disk_since: None,
            profile: profile.clone().into(),
            nonce: u64::MAX,
            replaces: None,
            counter: 0,
            watch: Box::default(),
            doubt: None,
        };
        check.note(profile.peer_addr, &join);
        let silent = check.lacking(state, false, &config).silent;
        assert!(
            !silent.contains(&profile.name),
            "a node that asks to join is named as silent"
        );
    }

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
