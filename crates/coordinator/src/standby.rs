//! A standby watches the active coordinator, and takes over with one write to the store.
//!
//! That write makes every later write of the old one fail, so taking over wrongly costs only time.

use crate::ledger::Ledger;
use crate::state::{Change, State};
use crate::{Ticks, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::admin::AdminReply;
use scatterback_protocol::map::{Leader, MapChange};
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::store::{StoreReply, StoreRequest};
use scatterback_protocol::{Addr, AssignmentId, ClusterId, LogId, Time, Timing};

const NODES_CANVASSED: usize = 8;

pub struct Standby {
    step: Step,
    /// The active coordinator, when the store was last read.
    leader: Option<Addr>,
    /// The store's cluster and counter then.
    known: Option<(ClusterId, u64)>,
    /// Its timeout with the active coordinator is doubled this many times.
    backoff: u32,
    /// Reads of the store that have failed in a row. The log tells of ever fewer of them.
    failed_loads: u64,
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
    Canvassing {
        state: State,
        since: Ticks,
        was_answered: bool,
    },
    /// The write that names this coordinator is on its way.
    Claiming(Box<Ledger>),
}

impl Standby {
    pub fn new(backoff: u32) -> Standby {
        Standby {
            step: Step::Load {
                at: 0,
                leader_is_gone: false,
            },
            leader: None,
            known: None,
            backoff,
            failed_loads: 0,
        }
    }

    pub fn known(&self) -> Option<(ClusterId, u64)> {
        self.known
    }

    pub fn handle(&mut self, from: Addr, message: ToCoordinator, turn: &mut Turn) {
        match (message, &mut self.step) {
            (ToCoordinator::Admin(_), _) => turn.out.send(from, AdminReply::NotActive(self.leader)),
            (ToCoordinator::Leading { .. }, Step::Watching { .. } | Step::Canvassing { .. })
                if self.leader == Some(from) =>
            {
                self.step = Step::Watching { heard: turn.ticks };
            }
            (
                ToCoordinator::Pong { .. } | ToCoordinator::Join { .. },
                Step::Canvassing { was_answered, .. },
            ) => *was_answered = true,
            _ => {}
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
                turn.out.send(peer, ToCoordinator::Watching);
            }
        }
    }

    /// `must_reach` is a value that the store's counter is known to have had.
    pub fn poll(&mut self, is_tick: bool, must_reach: u64, turn: &mut Turn) -> Time {
        let timeout = turn
            .config
            .ticks_in(|timing| timing.silence() + timing.renewal());
        match &mut self.step {
            Step::Load { at, leader_is_gone } if turn.ticks >= *at => {
                turn.out.store.push(StoreRequest::Load);
                self.step = Step::Loading {
                    must_reach,
                    leader_is_gone: *leader_is_gone,
                };
            }
            Step::Watching { heard } if turn.ticks - *heard > timeout << self.backoff => {
                self.step = Step::Load {
                    at: 0,
                    leader_is_gone: true,
                };
                return turn.now;
            }
            Step::Watching { .. }
                if is_tick
                    && turn
                        .ticks
                        .is_multiple_of(turn.config.ticks_in(Timing::renewal)) =>
            {
                self.leader
                    .into_iter()
                    .for_each(|leader| turn.out.send(leader, ToCoordinator::Watching));
            }
            Step::Canvassing { state, since, .. }
                if state.counter < must_reach || turn.ticks - *since > timeout =>
            {
                self.step = Step::Load {
                    at: 0,
                    leader_is_gone: true,
                };
                return turn.now;
            }
            Step::Canvassing {
                state,
                was_answered: true,
                ..
            } => {
                let ledger = claim(std::mem::take(state), turn);
                self.step = Step::Claiming(Box::new(ledger));
            }
            Step::Canvassing { state, .. } if is_tick => canvass(state, self.leader, turn),
            _ => {}
        }
        Time::NEVER
    }

    /// Returns the ledger once this coordinator is the active one.
    pub fn store_replied(&mut self, reply: StoreReply, turn: &mut Turn) -> Option<Ledger> {
        let again = Step::Load {
            at: turn.ticks + 1,
            leader_is_gone: true,
        };
        match (std::mem::replace(&mut self.step, again), reply) {
            (Step::Claiming(ledger), StoreReply::Appended) => return Some(*ledger),
            (Step::Loading { must_reach, .. }, StoreReply::Loaded { counter, .. })
                if counter < must_reach =>
            {
                Mark::OldStoreRefused.hit();
                turn.out.exit = Some(Err(format!(
                    "the store has lost writes: its counter is {counter}, but has been {must_reach}. \
                     It may have been restored from an old copy, and acting on it could lose data"
                )));
            }
            (Step::Loading { leader_is_gone, .. }, StoreReply::Loaded { counter, records }) => {
                self.failed_loads = 0;
                match State::load(counter, &records, turn.config.feature_levels) {
                    Ok(state) => self.loaded(state, leader_is_gone, turn),
                    Err(why) => turn.out.exit = Some(Err(why)),
                }
            }
            (Step::Loading { leader_is_gone, .. }, reply) => {
                self.failed_loads += 1;
                if self.failed_loads.is_power_of_two() {
                    tracing::warn!(?reply, times = self.failed_loads, "cannot read the store");
                }
                self.step = Step::Load {
                    at: turn.ticks + turn.config.ticks_in(Timing::retry),
                    leader_is_gone,
                };
            }
            _ => {}
        }
        None
    }

    fn loaded(&mut self, state: State, leader_is_gone: bool, turn: &mut Turn) {
        self.known = Some((state.cluster, state.counter));
        let leader = state.map.coordinator.as_ref().map(|leader| leader.addr);
        let is_still_gone = std::mem::replace(&mut self.leader, leader) == leader && leader_is_gone;
        if let Some(leader) = leader.filter(|&leader| leader != turn.config.addr && !is_still_gone)
        {
            turn.out.send(leader, ToCoordinator::Watching);
            self.step = Step::Watching { heard: turn.ticks };
        } else {
            canvass(&state, leader, turn);
            self.step = Step::Canvassing {
                was_answered: !state.map.is_formed(),
                state,
                since: turn.ticks,
            };
        }
    }
}

fn canvass(state: &State, leader: Option<Addr>, turn: &mut Turn) {
    for member in turn
        .rng
        .choose_multiple(state.map.members.values(), NODES_CANVASSED)
    {
        let ping = ToNode::Ping {
            node: member.id,
            counter: state.counter,
            map_version: 0,
            growth_limit: None,
            can_record: false,
        };
        turn.out.send(member.profile.peer_addr, ping);
    }
    leader
        .filter(|&leader| leader != turn.config.addr)
        .into_iter()
        .for_each(|leader| turn.out.send(leader, ToCoordinator::Watching));
}

fn claim(state: State, turn: &mut Turn) -> Ledger {
    let mut ledger = Ledger::new(state);
    if ledger.draft.cluster == ClusterId::UNKNOWN {
        ledger.propose(Change::Found {
            cluster: ClusterId(turn.rng.u64(1..)),
            last_log: LogId(0),
            last_assignment: AssignmentId(0),
        });
        let level = turn.config.feature_levels.highest;
        ledger.propose(Change::Map(MapChange::FeatureLevel(level)));
    }
    ledger.propose(Change::Map(MapChange::Coordinator(Leader {
        name: turn.config.name.clone(),
        addr: turn.config.addr,
    })));
    ledger.write(turn.out);
    ledger
}
