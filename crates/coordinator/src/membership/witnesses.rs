//! Sees to it that every state of the store names nodes that would know of a later one
//! (rule: store-never-goes-back).
//!
//! A standby asks the *witnesses* of the state that it finds: the members that are up, and the other
//! nodes that the state lists for this purpose. It cannot ask a node that was admitted in a lost
//! write. So any other node is first listed as a *newcomer*, and admitted only when three machines
//! have heard of that. A store that goes back then either lists the node, or is known to be old.

use super::Detector;
use super::admission::JoinRequest;
use crate::store::{Change, State, Store, Witness};
use crate::{ConfirmDisks, Ticks, Turn};
use scatterback_probes::Mutant;
use scatterback_protocol::map::Member;
use scatterback_protocol::{Addr, COPIES, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// Dead members stay witnesses while there would otherwise be fewer machines than this. A cluster
/// then takes in newcomers although any two of its last machines are gone for good.
const MACHINES_KEPT: usize = COPIES + 2;
/// So many members are told of newcomers at once. The others hear with their next ping.
const TOLD_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Newcomers {
    waiting: BTreeMap<String, Waiting>,
    /// The highest counter that each member has heard of, while some newcomer waits.
    heard: BTreeMap<NodeId, u64>,
    /// When the last newcomer asked, or this coordinator took over.
    last_asked: Ticks,
}

struct Waiting {
    from: Addr,
    request: JoinRequest,
    since: Ticks,
    /// A counter at which the store lists it.
    listed_at: Option<u64>,
    is_cleared: bool,
}

impl Newcomers {
    pub fn new(ticks: Ticks) -> Newcomers {
        Newcomers {
            last_asked: ticks,
            ..Newcomers::default()
        }
    }

    /// Gives the request back if its node may be admitted now.
    pub fn screen(
        &mut self,
        from: Addr,
        request: JoinRequest,
        store: &mut Store,
        turn: &Turn,
    ) -> Option<JoinRequest> {
        let (state, name) = (store.draft(), &request.profile.name);
        let listed = state.witnesses.get(name);
        if !is_in_force(state, turn)
            || listed.is_some_and(|it| it.newcomer.is_none())
            || state.map.up().any(|it| it.profile.name == *name)
            || self.waiting.get(name).is_some_and(|it| it.is_cleared)
        {
            self.waiting.remove(name);
            return Some(request);
        }
        let witness = Witness {
            machine: request.profile.machine.clone(),
            newcomer: Some(request.nonce),
        };
        if listed != Some(&witness) {
            store.propose(Change::Witness(name.clone(), Some(witness)));
        }
        self.last_asked = turn.ticks;
        let earlier = self.waiting.remove(name);
        let waiting = Waiting {
            from,
            since: earlier.as_ref().map_or(turn.ticks, |it| it.since),
            listed_at: earlier.and_then(|it| it.listed_at),
            is_cleared: false,
            request,
        };
        (self.waiting).insert(waiting.request.profile.name.clone(), waiting);
        None
    }

    pub fn ponged(&mut self, node: NodeId, counter: u64) {
        if !self.waiting.is_empty() {
            let heard = self.heard.entry(node).or_default();
            *heard = counter.max(*heard);
        }
    }

    /// An operator vouches for the store.
    pub fn clear_all(&mut self) {
        (self.waiting.values_mut()).for_each(|it| it.is_cleared = true);
    }

    /// Returns the requests that need wait no longer.
    pub fn poll(
        &mut self,
        store: &mut Store,
        detector: &mut Detector,
        turn: &mut Turn,
    ) -> Vec<(Addr, JoinRequest)> {
        if turn.ticks - self.last_asked > turn.config.ticks_in(Timing::outage) {
            self.forget_all(store);
        }
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let state = store.committed();
        let mut is_news = false;
        for (name, waiting) in &mut self.waiting {
            if waiting.listed_at.is_none() && state.witnesses.contains_key(name) {
                (waiting.listed_at, is_news) = (Some(state.counter), true);
            }
        }
        if is_news {
            for member in turn.rng.choose_multiple(state.map.up(), TOLD_AT_ONCE) {
                detector.ping(member.id, state, turn);
            }
        }
        let known = self.counter_known(state);
        let mut cleared = Vec::new();
        for waiting in self.waiting.values_mut() {
            waiting.is_cleared |= waiting.listed_at.is_some_and(|at| at <= known);
            cleared.extend(
                waiting
                    .is_cleared
                    .then(|| (waiting.from, waiting.request.clone())),
            );
        }
        cleared
    }

    /// Drops those that were cleared and have not been admitted after all. They will ask again.
    pub fn forget_cleared(&mut self) {
        self.waiting.retain(|_, it| !it.is_cleared);
    }

    /// The newcomers that have waited for long, and the witnesses that they wait for.
    pub fn stuck(&self, state: &State, turn: &Turn) -> (Vec<String>, Vec<String>) {
        let is_stuck = |it: &Waiting| turn.ticks - it.since > turn.config.ticks_in(Timing::doubt);
        let stuck = || self.waiting.iter().filter(|it| is_stuck(it.1));
        let Some(counter) = stuck().filter_map(|it| it.1.listed_at).max() else {
            return Default::default();
        };
        let unheard = (state.map.up()).filter(|it| self.heard.get(&it.id) < Some(&counter));
        let unheard = unheard.map(|it| &it.profile.name);
        let unheard = unheard.chain(dead_witnesses(state).map(|it| it.0));
        (
            stuck().map(|it| it.0.clone()).collect(),
            unheard.cloned().collect(),
        )
    }

    /// The highest counter that three machines have heard of, or all if there have never been three.
    fn counter_known(&self, state: &State) -> u64 {
        let mut machines = BTreeMap::<&str, u64>::new();
        for (node, &counter) in &self.heard {
            if let Some(member) = state.map.members.get(node).filter(|it| it.up) {
                let heard = machines.entry(&member.profile.machine).or_default();
                *heard = counter.max(*heard);
            }
        }
        let mut counters = Vec::from_iter(machines.into_values());
        counters.sort_unstable();
        let needed = count_machines(state, None).clamp(1, COPIES);
        counters.into_iter().nth_back(needed - 1).unwrap_or(0)
    }

    fn forget_all(&mut self, store: &mut Store) {
        self.waiting.clear();
        self.heard.clear();
        let newcomers = store.draft().witnesses.iter();
        let newcomers = newcomers.filter(|it| it.1.newcomer.is_some());
        for name in Vec::from_iter(newcomers.map(|it| it.0.clone())) {
            store.propose(Change::Witness(name, None));
        }
    }
}

/// Follows the proposal of this member's death.
pub fn keep_if_needed(member: &Member, store: &mut Store) {
    let state = store.draft();
    if state.map.is_formed() && count_machines(state, None) < MACHINES_KEPT {
        let witness = Witness {
            machine: member.profile.machine.clone(),
            newcomer: None,
        };
        store.propose(Change::Witness(member.profile.name.clone(), Some(witness)));
    }
}

/// Follows the proposal to admit the node of this name.
pub fn drop_needless(name: &str, store: &mut Store) {
    if store.draft().witnesses.contains_key(name) {
        store.propose(Change::Witness(name.into(), None));
    }
    for name in Vec::from_iter(dead_witnesses(store.draft()).map(|it| it.0.clone())) {
        if count_machines(store.draft(), Some(&name)) >= MACHINES_KEPT {
            store.propose(Change::Witness(name, None));
        }
    }
}

/// How many silent or doubtful machines may be all that know of a later state than this one.
pub fn machines_that_know(state: &State) -> usize {
    match state.map.is_formed() {
        true => count_machines(state, None).clamp(1, COPIES),
        false => COPIES,
    }
}

fn is_in_force(state: &State, turn: &Turn) -> bool {
    state.map.is_formed()
        && turn.config.confirm_disks != ConfirmDisks::Never
        && !Mutant::AdmitUnannounced.is_on()
}

fn dead_witnesses(state: &State) -> impl Iterator<Item = (&String, &Witness)> {
    (state.witnesses.iter()).filter(|it| it.1.newcomer.is_none())
}

/// The machines of the witnesses, up to [`MACHINES_KEPT`]. Newcomers do not count.
fn count_machines(state: &State, without: Option<&str>) -> usize {
    let dead = dead_witnesses(state).filter(|it| Some(it.0.as_str()) != without);
    let up = state.map.up().map(|it| &it.profile.machine);
    let mut machines = BTreeSet::new();
    for machine in up.chain(dead.map(|it| &it.1.machine)) {
        if machines.insert(machine) && machines.len() == MACHINES_KEPT {
            break;
        }
    }
    machines.len()
}
