//! Deciding which slots should move: off nodes that are leaving, back to those that return, and
//! from full or busy nodes to others.
//!
//! The coordinator knows only each node's totals. It picks a *donor* by those, asks it for the load
//! of each slot and whom it reaches, and decides when the answer comes. A node takes one move at a
//! time, and a move lasts until its entries have three new copies, so the disks' lowest priority
//! sets the pace.

use crate::Turn;
use crate::active::Active;
use crate::homes::Homes;
use crate::selection::{Holdings, SLOT_WEIGHT};
use crate::shares::{self, MOVE_BYTES_MAX, MOVES_PER_LEAVER_MAX, Reason, Share, Survey};
use crate::state::Change;
use scatterback_probes::Mark;
use scatterback_protocol::map::{Assignment, Duty, MapChange, Source};
use scatterback_protocol::message::{SlotLoad, ToNode};
use scatterback_protocol::{COPIES, LogId, NodeId, Penalties, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Balancing starts no move while this many are under way.
const MOVES_MAX: usize = 16;

#[derive(Default)]
pub struct Balancer {
    pub homes: Homes,
    /// A node's figures count only once it has seen this version of the map, in which its last move
    /// ended.
    stale_before: BTreeMap<NodeId, u64>,
    /// A donor that was asked, or had nothing to give, is left alone for a while.
    resting: Penalties<NodeId>,
    /// Request rates need a while to show the effect of a move.
    requests_stale_until: BTreeMap<NodeId, Time>,
}

impl Balancer {
    pub fn move_ends(&mut self, nodes: impl Iterator<Item = NodeId>, map_version: u64) {
        self.stale_before
            .extend(nodes.map(|node| (node, map_version)));
    }

    fn requests_shift(&mut self, nodes: [NodeId; 2], turn: &Turn) {
        let until =
            turn.now + turn.config.timing.traffic_window() * 2 + turn.config.timing.heartbeat();
        self.requests_stale_until
            .extend(nodes.map(|node| (node, until)));
    }
}

impl Active {
    /// Their next move waits for fresh figures, which the heartbeat would be slow to bring.
    pub fn ping_movers(&mut self, turn: &mut Turn) {
        let state = &self.ledger.committed;
        self.balancer.stale_before.retain(|&node, version| {
            self.detector
                .health(node)
                .is_some_and(|health| health.map_version < *version)
        });
        self.balancer
            .stale_before
            .keys()
            .for_each(|&node| self.detector.ping(node, state, turn));
    }

    /// Whether a move has ended of which some node's last figures know nothing.
    pub fn lacks_figures_of_movers(&self) -> bool {
        let mut movers = self.balancer.stale_before.iter();
        movers.any(|(&node, &version)| {
            version <= self.ledger.committed.map.version
                && self.detector.is_responsive(node)
                && self
                    .detector
                    .health(node)
                    .is_some_and(|it| it.map_version < version)
        })
    }

    /// Asks the nodes that have most to give for the load of each of their slots.
    pub fn ask_donors(&mut self, turn: &mut Turn) {
        let Some(survey) = self.survey(turn, |_| true) else {
            return;
        };
        let is_rested = |share: &&Share| !self.balancer.resting.is_avoided(&share.node, turn.now);
        let mut donors: Vec<&Share> = survey
            .shares
            .iter()
            .filter(is_rested)
            .filter(|share| survey.reason(share).is_some())
            .collect();
        donors.sort_by(|one, other| other.excess().total_cmp(&one.excess()));
        let targets = survey
            .shares
            .iter()
            .filter(|share| share.can_take && share.excess() < 0.0)
            .count();
        donors.truncate(targets.clamp(1, MOVES_MAX));
        // All are told of the same targets, so there must be enough for the last that answers.
        let leavers = donors.iter().filter(|donor| donor.is_leaving).count();
        let count = MOVES_MAX.max(leavers * MOVES_PER_LEAVER_MAX);
        for donor in donors {
            self.balancer
                .resting
                .penalize(donor.node, turn.now, turn.config.timing.donor_rest());
            let members = &self.ledger.draft.map.members;
            let targets = survey.likely_targets(donor, count).into_iter();
            let targets = targets
                .map(|node| (members[&node].log, members[&node].profile.peer_addr))
                .collect();
            turn.out.send(
                members[&donor.node].profile.peer_addr,
                ToNode::WantLoads { targets },
            );
        }
    }

    /// A donor has answered. One whose log has no min open segment yet cannot be a source.
    pub fn plan_moves(
        &mut self,
        log: LogId,
        loads: &[SlotLoad],
        reached: &[LogId],
        turn: &mut Turn,
    ) {
        let Some(node) = self
            .ledger
            .draft
            .live_log(log)
            .filter(|record| record.has_min_open_segment())
            .map(|record| record.node)
        else {
            return;
        };
        if self.send_home_uncopied(log, loads, reached, turn) {
            return;
        }
        // The donor's figures are those of before these moves, so only a leaver can go round again.
        while let Some(survey) = self.survey(turn, |target| reached.contains(&target))
            && let Some(donor) = survey.shares.iter().find(|share| share.node == node)
            && let Some(reason) = survey.reason(donor)
        {
            // Heat goes before memory. Busy slots take their memory along, and while they stay they
            // may grow faster than cold ones can be moved out of their way.
            let is_hot =
                matches!(reason, Reason::Memory | Reason::Requests) && survey.is_too_busy(donor);
            if is_hot && self.spread_requests(donor, log, loads, &survey, turn) {
                return;
            }
            match reason {
                Reason::Home(home) => return self.send_home(node, log, loads, home, turn),
                Reason::Requests => return,
                Reason::Leaving | Reason::Memory => {}
            }
            let targets = survey
                .shares
                .iter()
                .filter(|share| share.can_take && share.node != node);
            let Some(target) = targets.min_by(|one, other| one.excess().total_cmp(&other.excess()))
            else {
                return;
            };
            // Guests go first: they will move again anyway, and leave no scar.
            let edges = |free: Vec<SlotRange>| {
                Holdings::new(&self.ledger.draft.map, &free, loads, target.node)
                    .edges(survey.quota(donor, target))
            };
            let mut ranges = edges(self.guests(log, |_| true));
            if ranges.is_empty() {
                ranges = edges(self.free_slots(log));
            }
            if ranges.is_empty() {
                return;
            }
            self.balancer.resting.forgive(&node);
            self.start_move(log, &ranges, target.node);
        }
        // Another donor may have been quicker, which says nothing against this one.
        self.balancer.resting.forgive(&node);
    }

    /// Busy slots go too: they were spread well enough before.
    fn send_home(
        &mut self,
        donor: NodeId,
        log: LogId,
        loads: &[SlotLoad],
        home: Share,
        turn: &Turn,
    ) {
        let guests = self.guests(log, |node| node == home.node);
        let map = &self.ledger.draft.map;
        let has_guests = !self
            .guests(map.members[&home.node].log, |_| true)
            .is_empty();
        let ranges = Holdings::new(map, &guests, loads, home.node)
            .front(home.welcome(has_guests), home.room());
        if ranges.is_empty() {
            // They do not fit, and other moves must not wait for them.
            return guests
                .into_iter()
                .for_each(|slots| self.balancer.homes.forget(slots, home.node));
        }
        Mark::SlotsWentHome.hit();
        self.balancer.resting.forgive(&donor);
        self.balancer.requests_shift([donor, home.node], turn);
        self.start_move(log, &ranges, home.node);
    }

    /// Rates are slow to show the effect of a move, so a hot node gives to all the coolest at once.
    /// Returns whether anything moves.
    fn spread_requests(
        &mut self,
        donor: &Share,
        log: LogId,
        loads: &[SlotLoad],
        survey: &Survey,
        turn: &Turn,
    ) -> bool {
        let is_target =
            |share: &&Share| share.can_take && share.knows_requests && share.node != donor.node;
        let mut targets: Vec<_> = survey.shares.iter().filter(is_target).collect();
        targets.sort_by(|one, other| one.requests.total_cmp(&other.requests));
        let (mut left, hot) = (donor.requests, survey.hot_slot());
        for target in targets.into_iter().take(MOVES_MAX) {
            if left <= survey.mean_requests + f64::from(hot) {
                break;
            }
            let holdings = Holdings::new(
                &self.ledger.draft.map,
                &self.free_slots(log),
                loads,
                target.node,
            );
            let hottest = |most: f64| {
                holdings.hottest(most as u32, hot / 2, target.room().min(MOVE_BYTES_MAX))
            };
            // Up to the mean. Failing that, one slot that is hotter still, if that brings the two
            // closer.
            let half_way = (left - target.requests) / 2.0;
            let mut slots =
                hottest(half_way.min(survey.mean_requests + f64::from(hot) - target.requests));
            if slots.is_empty() {
                slots.extend(hottest(half_way).into_iter().take(1));
            }
            if !slots.is_empty() {
                left -= slots
                    .iter()
                    .map(|load| f64::from(load.requests_per_second))
                    .sum::<f64>();
                self.balancer
                    .requests_shift([donor.node, target.node], turn);
                let ranges: Vec<_> = slots
                    .iter()
                    .map(|it| SlotRange {
                        first: it.slot,
                        last: it.slot,
                    })
                    .collect();
                self.start_move(log, &ranges, target.node);
            }
        }
        left < donor.requests
    }

    fn free_assignments(&self, donor: LogId) -> impl Iterator<Item = &Assignment> {
        self.ledger
            .draft
            .map
            .assignments()
            .filter(move |assignment| assignment.log == donor && assignment.sources.is_empty())
    }

    fn free_slots(&self, donor: LogId) -> Vec<SlotRange> {
        self.free_assignments(donor)
            .map(|assignment| assignment.slots)
            .collect()
    }

    /// Those of the free slots that belong to other nodes.
    fn guests(&self, donor: LogId, is_wanted: impl Fn(NodeId) -> bool) -> Vec<SlotRange> {
        let guests = self
            .free_assignments(donor)
            .flat_map(|assignment| self.balancer.homes.guests(assignment));
        guests
            .filter_map(|(slots, home)| is_wanted(home).then_some(slots))
            .collect()
    }

    fn start_move(&mut self, from: LogId, ranges: &[SlotRange], node: NodeId) {
        Mark::SlotsMoved.hit();
        let epoch = self.ledger.draft.last_assignment.next();
        for range in ranges {
            let map = &self.ledger.draft.map;
            let log = map.members[&node].log;
            let overlapping = map
                .assignments()
                .filter(|assignment| assignment.slots.overlaps(*range));
            for old in overlapping.cloned().collect::<Vec<_>>() {
                let (first, last) = (
                    old.slots.first.max(range.first),
                    old.slots.last.min(range.last),
                );
                let (id, slots) = (
                    self.ledger.draft.last_assignment.next(),
                    SlotRange { first, last },
                );
                tracing::debug!(%slots, %from, to = %log, "moving");
                let sources = vec![Source {
                    is_complete: false,
                    log: from,
                    epoch: old.epoch,
                }];
                let assignment = Assignment {
                    id,
                    epoch,
                    slots,
                    node,
                    log,
                    sources,
                };
                self.ledger
                    .propose(Change::Map(MapChange::Assignment(assignment)));
            }
        }
    }

    /// None while no move could be finished.
    pub fn survey(&self, turn: &Turn, is_reached: impl Fn(LogId) -> bool) -> Option<Survey> {
        let map = &self.ledger.draft.map;
        if !turn.config.rebalance && map.up().all(|member| member.duty == Duty::Full) {
            return None;
        }
        // Each move is in the set twice, once under either log.
        let (mut slots, mut moves) = (BTreeMap::<LogId, usize>::new(), BTreeSet::new());
        let (mut stranded, mut stranded_owners) = (BTreeSet::new(), BTreeSet::new());
        for assignment in map.assignments() {
            *slots.entry(assignment.log).or_default() += assignment.slots.count();
            if self.assigner.is_stranded(assignment.id, turn) {
                stranded.extend(assignment.sources.iter().map(|source| source.log));
                stranded_owners.insert(assignment.log);
                continue;
            }
            moves.extend(
                assignment.sources.iter().flat_map(|source| {
                    [(assignment.log, source.log), (source.log, assignment.log)]
                }),
            );
        }
        let any_starts_full = map
            .up()
            .any(|member| member.duty == Duty::Full && !member.profile.starts_empty);
        let moves_of = |log| {
            moves
                .range((log, LogId(0))..=(log, LogId(u64::MAX)))
                .count()
        };
        let mut is_calm = turn.config.rebalance
            && self.recoveries.iter().all(|(&log, recovery)| {
                recovery.is_stuck() || stranded.contains(&log) && moves_of(log) == 0
            });
        let (mut shares, mut live_bytes) = (Vec::new(), 0.0);
        for member in map.up() {
            let Some(health) = self
                .detector
                .health(member.id)
                .filter(|_| self.is_available(member))
            else {
                is_calm = false;
                continue;
            };
            let (slots, is_leaving) = (
                slots.get(&member.log).copied().unwrap_or(0),
                member.duty != Duty::Full,
            );
            // Its weight shows only the part of a stranded slot that has fitted. An even share may
            // leave no room for the rest, so it gives other slots away until the replay can end.
            let needs_room = stranded_owners.contains(&member.log) && health.free_bytes() == 0;
            let wants_slots = !is_leaving
                && !needs_room
                && (slots > 0 || !member.profile.starts_empty || !any_starts_full);
            let Balancer {
                stale_before,
                requests_stale_until,
                ..
            } = &self.balancer;
            let is_stale = stale_before
                .get(&member.id)
                .is_some_and(|&version| health.map_version < version);
            let moves = moves_of(member.log) + usize::from(is_stale);
            live_bytes += health.live_bytes as f64;
            shares.push(Share {
                node: member.id,
                weight: if slots == 0 {
                    0.0
                } else {
                    (health.live_bytes + slots as u64 * SLOT_WEIGHT) as f64
                },
                slots,
                fair: if wants_slots {
                    health.capacity_bytes as f64
                } else {
                    0.0
                },
                requests: health.requests_per_second as f64,
                knows_requests: requests_stale_until
                    .get(&member.id)
                    .is_none_or(|&until| turn.now >= until),
                free_bytes: health.free_bytes(),
                kept_bytes: self.detector.kept_bytes(member.id),
                is_leaving,
                moves,
                can_take: wants_slots
                    && moves == 0
                    && self.detector.takes_slots(member.id)
                    && is_reached(member.log),
                takes_writes: health.takes_writes,
            });
        }
        let is_nearly_empty = shares::is_nearly_empty(&shares);
        shares::spare_keepers(&mut shares, live_bytes);
        let sum = |of: fn(&Share) -> f64| shares.iter().map(of).sum::<f64>();
        let (weight_per_capacity, masters) = (
            sum(|share| share.weight) / sum(|share| share.fair),
            sum(|share| f64::from(share.fair > 0.0)),
        );
        let mean_requests = sum(|share| share.requests) / masters;
        shares
            .iter_mut()
            .for_each(|share| share.fair *= weight_per_capacity);
        is_calm &= moves.len() / 2 < MOVES_MAX
            && shares
                .iter()
                .all(|share| !share.is_leaving || share.weight == 0.0);
        let hosts = self.hosts(&shares);
        (masters > 0.0 && shares.len() > COPIES).then_some(Survey {
            shares,
            mean_requests,
            is_calm,
            is_nearly_empty,
            hosts,
        })
    }

    /// Other moves wait for these, so it leaves out whatever could take long: a home that cannot
    /// take its slots now, a host that cannot give them, and all of them while a recovery is stuck.
    fn hosts(&self, shares: &[Share]) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
        let takes_writes = |node: &NodeId| {
            self.detector
                .health(*node)
                .is_some_and(|it| it.takes_writes)
        };
        let open: BTreeSet<NodeId> = shares
            .iter()
            .filter(|it| !it.is_crowded())
            .map(|it| it.node)
            .filter(takes_writes)
            .collect();
        let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
        let may_give =
            |assignment: &&Assignment| self.recoveries.is_empty() && takes_writes(&assignment.node);
        for assignment in self.ledger.draft.map.assignments().filter(may_give) {
            for (_, home) in self
                .balancer
                .homes
                .guests(assignment)
                .filter(|(_, home)| open.contains(home))
            {
                hosts.entry(home).or_default().insert(assignment.node);
            }
        }
        hosts
    }
}
