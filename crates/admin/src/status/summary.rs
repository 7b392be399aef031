//! What a status comes to: the answers that `status` prints, and that coordinators export as
//! metrics.

use super::{LossOdds, Racks, Refusals};
use scatterback_protocol::Slot;
use scatterback_protocol::admin::{Figures, NodeStatus, Status};
use scatterback_protocol::health::Health;
use scatterback_protocol::latency::Histogram;
use scatterback_protocol::map::site::Domain;
use scatterback_protocol::map::{Duty, Fault};
use scatterback_protocol::room;
use scatterback_protocol::slot::SLOT_COUNT;
use serde::Serialize;
use std::cmp::Reverse;

/// For the forecast: what a disk without a limit is taken to read in a second, and a master to
/// replay.
const DISK_RATE_ASSUMED: f64 = 500e6;
const REPLAY_RATE: f64 = 500e6;
/// Fewer requests a second than this trouble nobody.
const HOT_MIN: u64 = 1000;
/// A disk is slow beyond the first if it stands out, and beyond the second even if all do as badly.
const SLOW_US: (u64, u64) = (20_000, 100_000);

#[derive(Serialize)]
pub struct Summary<'a> {
    /// Their logs are incomplete.
    pub slots_unavailable: usize,
    /// The others that are not served.
    pub slots_recovering: usize,
    pub refusals: Refusals,
    /// Nodes that count as up, and have not been heard lately. The figures have them as they were, or not at all.
    pub nodes_unheard: usize,
    /// No segment is known to lack a copy, and none can have been overlooked.
    pub has_all_copies: bool,
    pub segments: u64,
    pub segments_short: u64,
    pub segments_delayed: u64,
    pub segments_lone: u64,
    pub loss_odds: LossOdds,
    pub live_bytes: u64,
    pub capacity_bytes: u64,
    /// How many nodes may fail at once with room on the others for each of their slots.
    pub failures_absorbed: usize,
    /// And with room on their disks, up to the coordinator's `absorb`. None if some node does not say what room it has.
    pub failures_absorbed_on_disk: Option<usize>,
    /// By how many percent, up to 100, the data can grow before writes that add more are refused.
    pub growth_left: usize,
    /// None if no node names a rack.
    pub racks: Option<Racks<'a>>,
    /// None if no rack is in a zone.
    pub zones: Option<Racks<'a>>,
    pub next_recovery: Option<Forecast<'a>>,
    pub requests_per_second: u64,
    pub reads: Histogram,
    pub writes: Histogram,
    pub median_sync_us: u64,
    pub heads_abandoned: u64,
    /// These three have the worst first.
    pub hot_nodes: Vec<Outlier<'a>>,
    pub hot_slots: Vec<HotSlot<'a>>,
    pub slow_disks: Vec<Outlier<'a>>,
    /// The nodes whose disks hang, or keep returning errors.
    pub failed_disks: Vec<&'a str>,
    pub shunned: Vec<(&'a str, Fault)>,
}

/// For the node that would take longest: from its falling silent until all its keys are back.
#[derive(Serialize)]
pub struct Forecast<'a> {
    pub node: &'a str,
    pub log_bytes: u64,
    pub seconds: f64,
}

#[derive(Serialize)]
pub struct Outlier<'a> {
    pub node: &'a str,
    /// Requests a second, or microseconds a sync.
    pub figure: u64,
}

#[derive(Serialize)]
pub struct HotSlot<'a> {
    pub slot: Slot,
    pub node: &'a str,
    pub requests_per_second: u64,
}

pub(super) type Heard<'a> = (&'a NodeStatus, Figures);

impl Summary<'_> {
    pub fn of(status: &Status) -> Summary<'_> {
        let heard: Vec<Heard> = status
            .nodes
            .iter()
            .filter_map(|node| Some((node, node.health?)))
            .collect();
        let sum = |figure: fn(&Figures) -> u64| {
            heard.iter().map(|(_, health)| figure(health)).sum::<u64>()
        };
        let merged = |kind: fn(&Figures) -> Histogram| {
            let each = heard.iter().map(|(_, health)| kind(health));
            each.fold(Histogram::default(), Histogram::plus)
        };
        let unserved = SLOT_COUNT.saturating_sub(status.slots_served);
        let lost = status
            .incomplete
            .iter()
            .flat_map(|log| &log.slots)
            .map(|slots| slots.count());
        let slots_unavailable = lost.sum::<usize>().min(unserved);
        let requests_per_second = sum(|it| it.requests_per_second);
        let mean_requests = requests_per_second / heard.len().max(1) as u64;
        let mut syncs: Vec<u64> = heard
            .iter()
            .map(|(_, it)| it.sync_us)
            .filter(|&us| us > 0)
            .collect();
        syncs.sort();
        let median_sync_us = syncs
            .get(syncs.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0);
        let is_unheard = |it: &&NodeStatus| it.member.up && (it.is_overdue || it.health.is_none());
        let nodes_unheard = status.nodes.iter().filter(is_unheard).count();
        let segments_short = sum(|it| it.segments_short) + status.dead_logs.segments_short;
        Summary {
            nodes_unheard,
            has_all_copies: segments_short == 0 && nodes_unheard == 0 && !status.has_log_in_doubt(),
            slots_unavailable,
            slots_recovering: unserved - slots_unavailable,
            refusals: Refusals::of(status),
            segments: sum(|it| it.segments) + status.dead_logs.segments,
            segments_short,
            segments_delayed: sum(|it| it.segments_delayed),
            segments_lone: sum(|it| it.segments_lone) + status.dead_logs.segments_lone,
            loss_odds: LossOdds::of(&heard),
            live_bytes: sum(|it| it.live_bytes),
            capacity_bytes: sum(|it| it.capacity_bytes),
            failures_absorbed: room::failures_absorbed(&Vec::from_iter(heard.iter().map(room_of))),
            failures_absorbed_on_disk: super::disks::failures_absorbed(&heard, status.absorb),
            growth_left: growth_left(&heard, status),
            racks: Racks::of(Domain::Rack, status, &heard),
            zones: Racks::of(Domain::Zone, status, &heard),
            next_recovery: forecast(&heard, status),
            requests_per_second,
            reads: merged(|it| it.reads),
            writes: merged(|it| it.writes),
            median_sync_us,
            heads_abandoned: sum(|it| it.heads_abandoned),
            hot_nodes: outliers(&heard, HOT_MIN.max(mean_requests * 3 / 2), |it| {
                it.requests_per_second
            }),
            hot_slots: hot_slots(&heard, HOT_MIN.max(mean_requests / 2)),
            failed_disks: (heard.iter().filter(|(_, it)| it.is_disk_failed))
                .map(|(node, _)| node.member.profile.name.as_str())
                .collect(),
            shunned: (heard.iter().map(|(node, _)| &node.member))
                .filter_map(|it| Some((it.profile.name.as_str(), it.trust.shunned_for?)))
                .collect(),
            slow_disks: outliers(
                &heard,
                (median_sync_us * 4).clamp(SLOW_US.0, SLOW_US.1),
                |it| it.sync_us,
            ),
        }
    }
}

/// What a node holds, and has room for. One that is on its way out takes no slots.
pub(super) fn room_of(&(node, figures): &Heard) -> Health {
    Health {
        live_bytes: figures.live_bytes,
        largest_slots: figures.largest_slots,
        capacity_bytes: match node.member.duty {
            Duty::Full => figures.capacity_bytes,
            Duty::Leaving | Duty::Draining => figures.live_bytes,
        },
        ..Health::default()
    }
}

fn growth_left(heard: &[Heard], status: &Status) -> usize {
    let staying = || {
        heard
            .iter()
            .filter(|(node, _)| node.member.duty == Duty::Full)
    };
    let places = |domain| room::places_by(domain, staying().map(|it| &it.0.member.profile));
    let absorbed = Domain::ALL
        .into_iter()
        .zip([status.racks.is_absorbed, status.racks.is_zone_absorbed]);
    let racks = absorbed
        .filter(|it| it.1)
        .flat_map(|it| places(it.0).into_values());
    room::growth_left(
        &Vec::from_iter(staying().map(room_of)),
        status.absorb,
        &Vec::from_iter(racks),
    )
}

/// Every other node reads its share of the segments, and replays its share of them meanwhile.
fn forecast<'a>(nodes: &[Heard<'a>], status: &Status) -> Option<Forecast<'a>> {
    let &(
        node,
        Figures {
            log_bytes,
            segments,
            ..
        },
    ) = nodes.iter().max_by_key(|(_, it)| it.log_bytes)?;
    let others = Some(nodes.len() as u64 - 1).filter(|&others| others > 0)?;
    let rate = |(_, it): &Heard| {
        if it.disk_rate == 0 {
            DISK_RATE_ASSUMED
        } else {
            it.disk_rate as f64
        }
    };
    let disk_rate = nodes.iter().map(rate).sum::<f64>() / nodes.len() as f64;
    let share_bytes = log_bytes as f64 / segments.max(1) as f64 * segments.div_ceil(others) as f64;
    let seconds = status.failure_timeout.as_secs_f64() + share_bytes / disk_rate.min(REPLAY_RATE);
    Some(Forecast {
        node: &node.member.profile.name,
        log_bytes,
        seconds,
    })
}

fn outliers<'a>(nodes: &[Heard<'a>], limit: u64, figure: fn(&Figures) -> u64) -> Vec<Outlier<'a>> {
    let all = nodes.iter().map(|(node, it)| Outlier {
        node: &node.member.profile.name,
        figure: figure(it),
    });
    let mut outliers: Vec<_> = all.filter(|outlier| outlier.figure > limit).collect();
    outliers.sort_by_key(|outlier| Reverse(outlier.figure));
    outliers
}

/// Only each node's busiest slot is known.
fn hot_slots<'a>(nodes: &[Heard<'a>], limit: u64) -> Vec<HotSlot<'a>> {
    let all = nodes.iter().filter_map(|(node, health)| {
        let (slot, rate) = health.hottest?;
        Some(HotSlot {
            slot,
            node: &node.member.profile.name,
            requests_per_second: rate.into(),
        })
    });
    let mut hot: Vec<_> = all
        .filter(|slot| slot.requests_per_second > limit)
        .collect();
    hot.sort_by_key(|slot| Reverse(slot.requests_per_second));
    hot
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use scatterback_protocol::FeatureLevels;
    use scatterback_protocol::map::{Member, Profile};
    use scatterback_protocol::{Addr, LogId, NodeId, Timing};

    const GB: u64 = 1_000_000_000;

    /// A sound cluster, whose nodes each have 6 of 10 GB live.
    pub fn made_up(nodes: u32) -> Status {
        let slots = SLOT_COUNT / nodes as usize;
        let health = Figures {
            slots_served: slots,
            takes_writes: true,
            live_bytes: 6 * GB,
            capacity_bytes: 10 * GB,
            log_bytes: 8 * GB,
            segments: 1000,
            disk_rate: 100_000_000,
            sync_us: 900,
            requests_per_second: 20_000,
            hottest: Some((Slot::at(1), 1500)),
            ..Figures::default()
        };
        let node = |index: u32| {
            let addr = Addr::new(
                std::net::Ipv4Addr::from_bits(0x0a00_0000 + index).into(),
                7000,
            );
            let profile = Profile {
                feature_levels: FeatureLevels::OF_THIS_BUILD,
                name: format!("node-{index}"),
                machine: format!("m{index}"),
                peer_addr: addr,
                client_addr: addr,
                memory_bytes: 10 * GB,
                boot_id: None,
                stamp: None,
                starts_empty: false,
                rack: None,
            };
            let (id, log) = (NodeId(index + 1), LogId(u64::from(index) + 1));
            let member = Member {
                id,
                profile,
                nonce: 0,
                log,
                up: true,
                duty: Duty::Full,
                is_disk_low: false,
                is_disk_failed: false,
                trust: Default::default(),
                is_drained: false,
                is_needed: false,
                load_time: None,
                provenance: Default::default(),
            };
            NodeStatus {
                is_link_cut: false,
                is_overdue: false,
                member,
                slots,
                slots_served: slots,
                health: Some(health),
            }
        };
        Status {
            coordinator: "coordinator-0".into(),
            slots_served: SLOT_COUNT,
            ranges: nodes as usize,
            assignments: nodes as usize,
            absorb: 2,
            failure_timeout: Timing::default().failure_timeout,
            nodes: (0..nodes).map(node).collect(),
            ..Status::default()
        }
    }

    pub fn health(status: &mut Status, node: usize) -> &mut Figures {
        status.nodes[node].health.as_mut().unwrap()
    }

    #[test]
    fn a_sound_cluster_has_no_outliers() {
        let status = made_up(6);
        let summary = Summary::of(&status);
        assert!(
            summary.hot_nodes.is_empty()
                && summary.hot_slots.is_empty()
                && summary.slow_disks.is_empty()
        );
        assert!(Summary::of(&Status::default()).next_recovery.is_none());
    }

    #[test]
    fn the_dead_and_the_draining_absorb_nothing() {
        let mut status = made_up(6);
        assert_eq!(
            Summary::of(&status).failures_absorbed,
            2,
            "16 GB are free for 12, but not 12 for 18"
        );
        (4..6).for_each(|node| status.nodes[node].member.duty = Duty::Draining);
        assert_eq!(Summary::of(&status).failures_absorbed, 1);
    }

    #[test]
    fn more_disks_shorten_a_recovery_until_each_reads_one_segment() {
        let ms =
            |nodes| (Summary::of(&made_up(nodes)).next_recovery.unwrap().seconds * 1e3).round();
        assert_eq!(
            [ms(11), ms(101), ms(1001), ms(2001)],
            [8350.0, 1150.0, 430.0, 430.0]
        );
    }
}
