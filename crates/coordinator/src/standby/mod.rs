//! A standby watches the active coordinator, and takes over with one write to the store.
//!
//! That write makes every later write of the old one fail, so taking over wrongly costs only time.

mod fencing;
mod lateness;
mod store_check;

pub use lateness::Lateness;

use crate::membership::Membership;
use crate::store::{Change, State, Store};
use crate::{Ticks, Turn};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::admin::{AdminReply, AdminRequest, StoreBehind, StoreStatus};
use scatterback_protocol::detour::{self, Cargo};
use scatterback_protocol::fence::{Fence, InquiryId};
use scatterback_protocol::map::{Leader, MapChange, Member};
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::store::{RESTART_MIN, StoreReply, StoreRequest};
use scatterback_protocol::{
    Addr, AssignmentId, Build, ClusterId, FeatureLevel, LogId, Time, Timing,
};
use std::collections::BTreeSet;
use std::ops::Range;
use store_check::{Lacking, StoreCheck};

/// A standby that wants to take over pings so many nodes at each tick.
const NODES_SAMPLED: usize = 8;
/// While it misses the active coordinator, it also asks that one through so many nodes each time.
const DETOURS_TRIED: usize = 2;
/// Far more ids of logs than the commits can have given out of which fewer than three machines have
/// heard. The distance is drawn from so many that two takeovers from one state do not meet.
const LOGS_SKIPPED: Range<u64> = 1000..1 << 24;
/// A coordinator that only the nodes hear may yet be stuck, so it is replaced after so many timeouts.
const UNREACHED_TIMEOUTS_MAX: Ticks = 64;

pub struct Standby {
    step: Step,
    /// The active coordinator, when the store was last read.
    leader: Option<Addr>,
    /// The store's cluster and counter then.
    known: Option<(ClusterId, u64)>,
    /// The cluster's feature level then.
    level: FeatureLevel,
    /// The nodes that were up then, and those that have asked to join since.
    nodes: BTreeSet<Addr>,
    /// Its timeout with the active coordinator is doubled this many times, until it has heard it.
    backoff: u32,
    /// Until then the active coordinator's silence is put down to the link between the two.
    link_blamed_until: Ticks,
    /// Reads of the store that have failed in a row. The log tells of ever fewer of them.
    failed_loads: u64,
    /// The active coordinator has told this one the store's counter so lately that, until this
    /// time, a takeover need not wait for the nodes to vouch for the store.
    trusts_store_until: Time,
    /// When this coordinator last knew the store's latest counter. That holds for each read of the
    /// store that follows such a time by less than [`RESTART_MIN`].
    knew_store_at: Option<Time>,
    /// When it first heard the active coordinator, if it has not had to read the store since.
    hears_leader_since: Option<Time>,
    store_check: StoreCheck,
    /// Set while the store is found to have lost writes.
    behind: Option<StoreBehind>,
    lacking: Lacking,
}

/// `leader_is_gone`: the last active coordinator has fallen silent. If the store names the same one
/// again, this one tries to take over.
enum Step {
    Load {
        at: Ticks,
        leader_is_gone: bool,
    },
    Loading {
        must_reach: u64,
        leader_is_gone: bool,
    },
    Watching {
        heard: Ticks,
    },
    /// It is the standby that may be cut off. It takes over only when some node has answered it.
    AskingNodes {
        state: Box<State>,
        since: Ticks,
        was_answered: bool,
    },
    /// The write that names this coordinator is on its way.
    Claiming(Box<Store>),
}

impl Standby {
    pub fn new(backoff: u32, knew_store_at: Option<Time>) -> Standby {
        Standby {
            step: Step::Load {
                at: 0,
                leader_is_gone: false,
            },
            leader: None,
            known: None,
            level: FeatureLevel::default(),
            nodes: BTreeSet::new(),
            backoff,
            link_blamed_until: 0,
            failed_loads: 0,
            trusts_store_until: Time(0),
            knew_store_at,
            hears_leader_since: None,
            store_check: StoreCheck::default(),
            behind: None,
            lacking: Lacking::default(),
        }
    }

    /// One that knows nothing, and heeds nobody until it has read the store at this tick.
    pub fn loading_at(at: Ticks) -> Standby {
        let leader_is_gone = false;
        Standby {
            step: Step::Load { at, leader_is_gone },
            ..Standby::new(0, None)
        }
    }

    pub fn awaits_store(&self) -> bool {
        matches!(self.step, Step::Loading { .. } | Step::Claiming(_))
    }

    /// What it has against the store.
    pub fn store_status(&self) -> StoreStatus {
        StoreStatus {
            behind: self.behind,
            unheard: self.lacking.silent.clone(),
            doubtful: self.lacking.doubtful.clone(),
            changed: self.lacking.changed.clone(),
            ..StoreStatus::default()
        }
    }

    pub fn leader(&self) -> Option<Addr> {
        self.leader
    }

    pub fn known(&self) -> Option<(ClusterId, u64)> {
        self.known
    }

    pub fn handle(&mut self, from: Addr, message: ToCoordinator, turn: &mut Turn) {
        if self.refuses_running_cluster(&message, turn)
            || self.store_check.may_precede_inquiry(&message)
        {
            return;
        }
        if self.known.is_some() {
            self.store_check.note(from, &message);
        }
        if matches!(message, ToCoordinator::Join { .. }) {
            self.nodes.insert(from);
        }
        match (message, &mut self.step) {
            (ToCoordinator::Admin(AdminRequest::ConfirmDisks(logs)), _)
                if logs.is_empty() && !self.lacking.is_empty() =>
            {
                tracing::warn!(silent = ?self.lacking.silent, "an operator vouches for the store");
                self.store_check.confirm();
                turn.out.send(from, AdminReply::Done);
            }
            (ToCoordinator::Admin(_), _) => turn.out.send(from, AdminReply::NotActive(self.leader)),
            (ToCoordinator::Leading { .. }, Step::AskingNodes { .. })
                if turn.pulses.standing.lossy_leader == Some(from) => {}
            (ToCoordinator::Leading { .. }, Step::Watching { .. } | Step::AskingNodes { .. })
                if self.leader == Some(from) =>
            {
                self.step = Step::Watching { heard: turn.ticks };
                // The two hear each other, so they will not take turns.
                self.backoff = 0;
                self.store_check = StoreCheck::default();
                self.hear_leader(turn);
            }
            (
                ToCoordinator::Pong { .. } | ToCoordinator::Join { .. },
                Step::AskingNodes { was_answered, .. },
            ) => {
                *was_answered = true;
                self.store_check.hear(from, turn.ticks);
            }
            _ => {}
        }
    }

    /// A takeover raises a level at which this build cannot run, and so ends the chance of a
    /// rollback. That is only for a cluster that has stopped. Returns whether it has dealt with the
    /// message.
    fn refuses_running_cluster(&mut self, message: &ToCoordinator, turn: &mut Turn) -> bool {
        let (
            ToCoordinator::Leading { counter, .. }
            | ToCoordinator::Pong {
                counter,
                incarnation: Some(_),
                ..
            },
            Some((_, known)),
            Err(why),
        ) = (
            message,
            self.known,
            turn.config.feature_levels.admit(self.level),
        )
        else {
            return false;
        };
        if *counter <= known {
            turn.out.exit = Some(Err(why));
        } else if !self.awaits_store() {
            // Another coordinator may have raised the level since.
            self.step = Step::Load {
                at: 0,
                leader_is_gone: false,
            };
        }
        true
    }

    /// The active coordinator's word may have waited, in a paused process or a broken network, while
    /// the store restarted. Such messages come all at once, and fresh ones keep coming.
    fn hear_leader(&mut self, turn: &Turn) {
        let (now, timing) = (turn.now, turn.config.timing);
        let since = *self.hears_leader_since.get_or_insert(now);
        if self.has_followed_store(now) || now > since + timing.failure_timeout {
            self.trusts_store_until = now + timing.store_trust().min(RESTART_MIN);
            self.knew_store_at = Some(now);
        }
    }

    pub fn disconnected(&mut self, peer: Addr, refused: bool, turn: &mut Turn) {
        if self.leader == Some(peer) && matches!(self.step, Step::Watching { .. }) {
            if refused {
                self.step = Step::Load {
                    at: 0,
                    leader_is_gone: true,
                };
            } else {
                turn.out.send(peer, watching(turn.config));
            }
        }
    }

    /// `must_reach` is a value that the store's counter is known to have had.
    pub fn poll(&mut self, is_tick: bool, must_reach: u64, turn: &mut Turn) -> Time {
        let timeout = turn
            .config
            .ticks_in(|timing| timing.silence() + timing.renewal());
        let may_trust = self.check_store(turn);
        let has_followed = self.has_followed_store(turn.now);
        let standing = turn.pulses.standing;
        let is_failing = self.backoff == 0
            && [standing.silent_leader, standing.lossy_leader].contains(&self.leader);
        // A connection takes longer to heal than the pulse.
        if self.leader.is_some()
            && standing.unreached_leader == self.leader
            && !Mutant::Duel.is_on()
        {
            self.link_blamed_until = turn.ticks + timeout * 2;
        }
        let patience = match (is_failing, standing.is_lossy) {
            (true, _) => 0,
            _ if turn.ticks < self.link_blamed_until => timeout * UNREACHED_TIMEOUTS_MAX,
            // The silence of a connection then says little, and a healthy coordinator is the better one.
            (false, true) => turn.config.ticks_in(Timing::doubt) << self.backoff,
            (false, false) => {
                let allowance = turn.lateness.allowance(turn.now, turn.config.timing);
                (timeout << self.backoff).max(timeout + turn.config.ticks(allowance))
            }
        };
        match &mut self.step {
            Step::Load { at, leader_is_gone } if turn.ticks >= *at => {
                turn.out.store.push(StoreRequest::Load);
                self.step = Step::Loading {
                    must_reach,
                    leader_is_gone: *leader_is_gone,
                };
            }
            Step::Watching { heard } if turn.ticks - *heard > patience => {
                self.step = Step::Load {
                    at: 0,
                    leader_is_gone: true,
                };
                return turn.now;
            }
            Step::Watching { heard } if is_tick && turn.is_due(Timing::renewal) => {
                let is_missed = turn.ticks - *heard >= turn.config.ticks_in(Timing::retry);
                let mut routes = vec![None];
                if is_missed && !Mutant::NoDetours.is_on() && !Mutant::Duel.is_on() {
                    let nodes = self.nodes.iter().copied().map(Some);
                    routes.extend(turn.rng.choose_multiple(nodes, DETOURS_TRIED));
                }
                for (leader, via) in routes.into_iter().filter_map(|it| Some((self.leader?, it))) {
                    let (to, message) =
                        detour::route(leader, via, Cargo::Coordinator(watching(turn.config)));
                    turn.out.send(to, message);
                }
            }
            Step::AskingNodes { state, since, .. }
                if state.counter < must_reach || turn.ticks - *since > timeout =>
            {
                self.step = Step::Load {
                    at: 0,
                    leader_is_gone: true,
                };
                return turn.now;
            }
            Step::AskingNodes {
                state,
                was_answered: true,
                ..
            } if may_trust => {
                let mut unsure = self.store_check.fenced_and_silent(state);
                if !has_followed {
                    unsure.extend(self.store_check.forgetful(state, turn.config));
                }
                let store = claim(std::mem::take(&mut **state), has_followed, &unsure, turn);
                self.step = Step::Claiming(Box::new(store));
            }
            Step::AskingNodes { state, .. } if is_tick => {
                let inquiry = (!has_followed).then(|| self.store_check.inquiry(turn));
                ping_a_sample(state, self.leader, inquiry, turn)
            }
            _ => {}
        }
        Time::NEVER
    }

    /// Whether the nodes' answers so far allow it to take over.
    fn check_store(&mut self, turn: &mut Turn) -> bool {
        let Step::AskingNodes {
            state,
            was_answered,
            ..
        } = &self.step
        else {
            if matches!(self.step, Step::Watching { .. }) || self.behind.is_some() {
                self.lacking = Lacking::default();
            }
            return false;
        };
        let nodes = || state.map.up().map(|member| member.profile.peer_addr);
        let hears_only_the_dead = *was_answered
            && nodes().next().is_some()
            && !nodes().any(|it| self.store_check.has_heard(it));
        if !state.map.is_formed()
            || Mutant::TrustStoreUnasked.is_on()
            || turn.now < self.trusts_store_until && !hears_only_the_dead
        {
            return true;
        }
        let has_followed = self.has_followed_store(turn.now);
        if !has_followed {
            self.store_check.inquiry(turn);
        }
        if !self.store_check.is_over(nodes(), turn.ticks, turn.config) {
            self.lacking = Lacking::default();
            return false;
        }
        let lacking = (self.store_check).lacking(state, has_followed, turn.config);
        if self.lacking.is_empty() && !lacking.is_empty() {
            tracing::warn!(
                silent = lacking.silent.len(),
                doubtful = lacking.doubtful.len(),
                "too few nodes vouch for the store; start more, or run `scatterback confirm-disks`"
            );
        }
        self.lacking = lacking;
        self.lacking.is_empty() && (has_followed || self.store_check.fence_the_silent(state, turn))
    }

    /// Whether the store has had no time to restart without some member since this coordinator last
    /// knew its latest counter.
    fn has_followed_store(&self, now: Time) -> bool {
        (self.knew_store_at).is_some_and(|at| now < at + RESTART_MIN)
    }

    /// Returns its copy of the store once this coordinator is the active one.
    pub fn store_replied(&mut self, reply: StoreReply, turn: &mut Turn) -> Option<Store> {
        let again = Step::Load {
            at: turn.ticks + 1,
            leader_is_gone: true,
        };
        match (std::mem::replace(&mut self.step, again), reply) {
            (Step::Claiming(store), StoreReply::Appended) => return Some(*store),
            (Step::Loading { must_reach, .. }, StoreReply::Loaded { counter, .. })
                if counter < must_reach =>
            {
                Mark::OldStoreRefused.hit();
                self.knew_store_at = None;
                let seen = must_reach;
                if self.behind.replace(StoreBehind { counter, seen }).is_none() {
                    tracing::error!(
                        counter,
                        seen,
                        "the store has lost writes; waiting, because acting on it could lose data"
                    );
                }
                self.store_check = StoreCheck::default();
                self.step = Step::Load {
                    at: turn.ticks + turn.config.ticks_in(Timing::heartbeat),
                    leader_is_gone: true,
                };
            }
            (Step::Loading { leader_is_gone, .. }, StoreReply::Loaded { counter, records }) => {
                (self.failed_loads, self.behind) = (0, None);
                self.knew_store_at = self.has_followed_store(turn.now).then_some(turn.now);
                match State::load(counter, &records, turn.config.feature_levels) {
                    Ok(state) => self.loaded(state, leader_is_gone, turn),
                    Err(why) => turn.out.exit = Some(Err(why)),
                }
            }
            (Step::Loading { leader_is_gone, .. }, reply) => {
                self.failed_loads += 1;
                self.store_check = StoreCheck::default();
                if self.failed_loads.is_power_of_two() {
                    tracing::warn!(?reply, times = self.failed_loads, "cannot read the store");
                }
                self.step = Step::Load {
                    at: turn.ticks + turn.config.ticks_in(Timing::retry),
                    leader_is_gone,
                };
            }
            (_, StoreReply::Failed(why)) => tracing::warn!(why, "cannot take over"),
            _ => {}
        }
        None
    }

    fn loaded(&mut self, state: State, leader_is_gone: bool, turn: &mut Turn) {
        let earlier = self.known.replace((state.cluster, state.counter));
        if earlier.is_some_and(|(_, counter)| counter < state.counter) {
            self.store_check.store_moved_at = turn.ticks;
        }
        self.level = state.map.feature_level;
        self.nodes = state.map.up().map(|it| it.profile.peer_addr).collect();
        self.hears_leader_since = None;
        let leader = state.map.coordinator.as_ref().map(|leader| leader.addr);
        let is_still_gone = std::mem::replace(&mut self.leader, leader) == leader && leader_is_gone;
        if let Some(leader) = leader.filter(|&leader| leader != turn.config.addr && !is_still_gone)
        {
            // It would take over from this state unasked. If it had to earn that trust again once the
            // cluster forms, it could fence all the nodes that are still starting.
            if !state.map.is_formed() {
                self.knew_store_at = Some(turn.now);
            }
            turn.out.send(leader, watching(turn.config));
            self.step = Step::Watching { heard: turn.ticks };
            self.store_check = StoreCheck::default();
        } else {
            let has_followed = self.has_followed_store(turn.now);
            let inquiry = (!has_followed).then(|| self.store_check.inquiry(turn));
            ping_a_sample(&state, leader, inquiry, turn);
            if turn.now >= self.trusts_store_until {
                let members = state.map.members.values();
                members
                    .filter(|member| !self.store_check.has_ponged(member.profile.peer_addr))
                    .for_each(|member| ping(member, &state, inquiry, None, turn));
            }
            self.step = Step::AskingNodes {
                was_answered: !state.map.is_formed(),
                state: Box::new(state),
                since: turn.ticks,
            };
        }
    }
}

fn watching(config: &crate::Config) -> ToCoordinator {
    ToCoordinator::Watching(Some(Build::own()), None, None, config.level_consent(), None)
}

fn ping_a_sample(state: &State, leader: Option<Addr>, inquiry: Option<InquiryId>, turn: &mut Turn) {
    for member in turn
        .rng
        .choose_multiple(state.map.members.values(), NODES_SAMPLED)
    {
        ping(member, state, inquiry, None, turn);
    }
    leader
        .filter(|&leader| leader != turn.config.addr)
        .into_iter()
        .for_each(|leader| turn.out.send(leader, watching(turn.config)));
}

fn ping(
    member: &Member,
    state: &State,
    inquiry: Option<InquiryId>,
    fence: Option<&Fence>,
    turn: &mut Turn,
) {
    let ping = ToNode::Ping {
        node: member.id,
        counter: state.counter,
        map_version: 0,
        growth_limit: None,
        grown_bytes_max: None,
        walked_since: None,
        heirs: Some(Box::default()),
        copied_as_of: 0,
        heard_ms: None,
        postmark: None,
        pace_ppm: None,
        clock: None,
        can_tell_time: true,
        fence: fence.cloned().map(Box::new),
        can_record: false,
        inquiry,
        heard_inquiry: Default::default(),
    };
    turn.out.send(member.profile.peer_addr, ping);
}

/// The `unsure` logs' masters may have acted on commits that the store has lost, and nothing could tell
/// those from the next ones. So they die with this write (rule: store-never-goes-back). The id of a lost
/// assignment may then be used again, since it tells entries apart only within one log.
fn claim(state: State, has_followed: bool, unsure: &[LogId], turn: &mut Turn) -> Store {
    let mut store = Store::new(state);
    if store.draft().cluster == ClusterId::UNKNOWN {
        store.propose(Change::Found {
            cluster: ClusterId(turn.rng.u64(1..)),
            last_log: LogId(0),
            last_assignment: AssignmentId(0),
        });
        let level = turn.config.feature_levels.highest;
        store.propose(Change::Map(MapChange::FeatureLevel(level)));
    }
    let lowest = turn.config.feature_levels.lowest;
    if store.draft().map.feature_level < lowest {
        tracing::warn!("raising the feature level of this stopped cluster to {lowest}");
        store.propose(Change::Map(MapChange::FeatureLevel(lowest)));
    }
    let hash_secret =
        (store.draft().map.hash_secret()).unwrap_or_else(|| [turn.rng.u64(..), turn.rng.u64(..)]);
    let cluster_name = (turn.config.cluster_name.as_deref()).or(store.draft().map.cluster_name());
    store.propose(Change::Map(MapChange::Coordinator(Leader {
        cluster_name: cluster_name.map(String::from),
        name: turn.config.name.clone(),
        addr: turn.config.addr,
        hash_secret: Some(hash_secret),
    })));
    if !has_followed && store.draft().map.is_formed() {
        skip_ids(&mut store, turn);
    }
    for &log in unsure {
        Membership::default().declare_dead(log, &mut store);
    }
    store.write(turn.out);
    store
}

/// The store may have lost commits that too few nodes know of for that to be noticed. A log that
/// began in one of them may have left heads behind, which would pass for the end of a later log with
/// its id (rule: store-never-goes-back). The distance is random, since this write may be lost too.
fn skip_ids(store: &mut Store, turn: &mut Turn) {
    let state = store.draft();
    store.propose(Change::Found {
        cluster: state.cluster,
        last_log: LogId(state.last_log.0 + turn.rng.u64(LOGS_SKIPPED)),
        last_assignment: state.last_assignment,
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};

    #[test]
    fn a_standby_that_was_often_deposed_is_slow_only_until_it_hears_the_active_coordinator() {
        for (hears_leader, takes_over) in [(false, false), (true, true)] {
            let (mut standby, mut driver) = (Standby::new(5, None), Driver::new());
            let (mut state, addr) = (testing::store(4).committed().clone(), testing::addr(9));
            let name = "other".into();
            state.map.coordinator = Some(Leader {
                name,
                addr,
                hash_secret: None,
                cluster_name: None,
            });
            standby.loaded(state, false, &mut driver.turn());
            if hears_leader {
                standby.handle(
                    addr,
                    ToCoordinator::Leading {
                        counter: 1,
                        heard_ms: None,
                        postmark: None,
                        clock: None,
                    },
                    &mut driver.turn(),
                );
            }
            for _ in 0..driver.config.ticks_in(|timing| timing.failure_timeout) {
                driver.ticks += 1;
                standby.poll(true, 0, &mut driver.turn());
            }
            assert_eq!(!driver.out.store.is_empty(), takes_over);
        }
    }

    #[test]
    fn only_a_standby_that_has_seen_the_cluster_unformed_follows_the_store_from_its_start() {
        for (mut state, follows) in [(State::default(), true), (founded(), false)] {
            let (mut standby, mut driver) = (Standby::new(0, None), Driver::new());
            let (name, addr, hash_secret) = ("other".into(), testing::addr(9), None);
            state.map.coordinator = Some(Leader {
                name,
                addr,
                hash_secret,
                cluster_name: None,
            });
            standby.loaded(state, false, &mut driver.turn());
            assert_eq!(standby.has_followed_store(driver.now), follows);
            assert!(!standby.has_followed_store(driver.now + RESTART_MIN));
        }
    }

    fn founded() -> State {
        let state = testing::store(4).committed().clone();
        let cluster = ClusterId(1);
        State { cluster, ..state }
    }

    #[test]
    fn coordinators_that_keep_restarting_do_not_use_up_the_ids_of_assignments() {
        let state = founded();
        let store = claim(state.clone(), false, &[], &mut Driver::new().turn());
        assert_eq!(store.draft().last_assignment, state.last_assignment);
    }

    /// The first takeover is lost, and so are the admissions that followed it.
    #[test]
    fn two_takeovers_from_one_state_give_out_ids_of_logs_that_are_far_apart() {
        let (state, mut driver) = (founded(), Driver::new());
        let mut take_over = || claim(state.clone(), false, &[], &mut driver.turn());
        let mut last_log = || take_over().draft().last_log.0;
        let close = (0..1000).filter(|_| last_log().abs_diff(last_log()) < 100);
        assert_eq!(close.count(), 0);
    }

    #[test]
    fn a_long_failure_timeout_does_not_prolong_the_trust_in_the_store() {
        for (waited, takes_over) in [(RESTART_MIN / 2, true), (RESTART_MIN, false)] {
            let mut driver = Driver::new();
            let mut standby = Standby::new(0, Some(driver.now));
            driver.config.timing.failure_timeout = std::time::Duration::from_secs(2);
            let (mut state, addr) = (testing::store(4).committed().clone(), testing::addr(9));
            let name = "other".into();
            state.map.coordinator = Some(Leader {
                name,
                addr,
                hash_secret: None,
                cluster_name: None,
            });
            standby.loaded(state.clone(), false, &mut driver.turn());
            let leading = ToCoordinator::Leading {
                counter: 1,
                heard_ms: None,
                postmark: None,
                clock: None,
            };
            standby.handle(addr, leading, &mut driver.turn());
            driver.now = driver.now + waited;
            standby.loaded(state, true, &mut driver.turn());
            assert_eq!(standby.check_store(&mut driver.turn()), takes_over);
        }
    }
}
