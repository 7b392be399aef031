//! Joining the cluster, following its map, and joining again after being declared dead.

use crate::Node;
use crate::leaving::Leaving;
use bytes::Bytes;
use scatterback_master::{Master, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::machine::{Machine, Outbox};
use scatterback_protocol::map::{ClusterMap, MapChange, Member};
use scatterback_protocol::message::{ToCoordinator, ToNode, decode, encode};
use scatterback_protocol::{Addr, ClusterId, FeatureLevel, NodeId, Retry, Time};
use std::ops::Range;

/// The log says that a node has not joined after so many requests, and again each time that their
/// number doubles.
const REQUESTS_BEFORE_COMPLAINT: u32 = 16;

pub struct Joining {
    /// Drawn anew for each incarnation, and sent with each request to join.
    nonce: u64,
    /// Whose map this node has, which matters only until it has joined for the first time.
    map_of: ClusterId,
    ask: Retry,
    requests: u32,
    refused_since: Option<Time>,
}

impl Joining {
    pub fn new(rng: &mut fastrand::Rng) -> Joining {
        Joining {
            nonce: rng.u64(..),
            map_of: ClusterId::UNKNOWN,
            ask: Retry::default(),
            requests: 0,
            refused_since: None,
        }
    }
}

impl Node {
    /// Asks to join while it has no incarnation, and for the map while it has no lease. Returns
    /// when to ask again.
    pub(crate) fn stay_joined(&mut self, now: Time, out: &mut Outbox) -> Time {
        let timing = self.config.timing;
        let due = match &self.master {
            None if !self.backup.is_loaded() => return Time::NEVER,
            None => self.joining.ask.due(),
            // Without a lease it may have been declared dead, or have missed a change of
            // coordinator.
            Some(master) => self
                .joining
                .ask
                .due()
                .max(master.lease_until() + timing.renewal()),
        };
        if now < due {
            return due;
        }
        self.joining.ask.fire(now, timing.joining());
        if self.master.is_none() && self.joining.refused_since.is_none() {
            self.complain_of_a_long_wait();
        }
        let request = match &self.master {
            Some(_) => ToCoordinator::WantMap {
                have: self.map.version,
            },
            None => ToCoordinator::Join {
                profile: self.config.profile.clone(),
                nonce: self.joining.nonce,
                replaces: self.entry_in_map().map(|member| member.log),
                counter: self.backup.status(now).counter,
                watch: Box::new(self.config.watch),
            },
        };
        self.config
            .coordinators
            .iter()
            .for_each(|&coordinator| out.send(coordinator, request.clone()));
        self.joining.ask.due()
    }

    pub(crate) fn join_refused(&mut self, now: Time, why: String, out: &mut Outbox) {
        if self.master.is_some() {
            return;
        }
        let timeout = self.config.timing.join_refusal();
        let since = *self.joining.refused_since.get_or_insert_with(|| {
            tracing::warn!("refused by the coordinator, and asking again for {timeout:?}: {why}");
            now
        });
        if now > since + timeout {
            out.exit = Some(Err(format!("cannot join: {why}")));
        }
    }

    /// The node checks the level itself, since the message may be meant for an earlier process.
    pub(crate) fn require_level(&self, level: FeatureLevel, out: &mut Outbox) {
        if let Err(why) = self.config.profile.feature_levels.admit(level)
            && self.master.is_none()
        {
            out.exit = Some(Err(format!("cannot join: {why}")));
        }
    }

    /// Applies the changes that lead from one of these versions to the other. If it has missed
    /// earlier ones, it asks for the whole map.
    pub(crate) fn update_map(
        &mut self,
        now: Time,
        (from, cluster): (Addr, ClusterId),
        versions: Range<u64>,
        encoded: &Bytes,
        out: &mut Outbox,
    ) {
        if ![cluster, ClusterId::UNKNOWN].contains(&self.cluster()) || cluster == ClusterId::UNKNOWN
        {
            return;
        }
        if std::mem::replace(&mut self.joining.map_of, cluster) != cluster {
            self.map = ClusterMap::default();
        }
        if versions.end <= self.map.version {
            return;
        }
        let Ok(changes) = decode::<Vec<MapChange>>(encoded) else {
            return;
        };
        if versions.start == 0 {
            self.map = ClusterMap::default();
        } else if versions.start != self.map.version {
            return out.send(
                from,
                ToCoordinator::WantMap {
                    have: self.map.version,
                },
            );
        }
        for other_side in self.other_sides(&changes) {
            let (since, version, changes) = (versions.start, versions.end, encoded.clone());
            out.send(
                other_side,
                ToNode::Map {
                    since,
                    version,
                    changes,
                },
            );
        }
        let replaced = self.entry_in_map().map(|member| member.log);
        self.backup
            .follow_map(versions.start == 0, versions.end, &changes);
        changes
            .into_iter()
            .for_each(|change| self.map.apply(change));
        self.map.version = versions.end;
        self.backup
            .order(now, BackupOrder::RememberCounter(versions.end));

        if self
            .master
            .as_ref()
            .is_some_and(|master| master.is_dead(&self.map))
        {
            self.end_incarnation();
        } else if self.master.is_none() {
            match self.entry_in_map().cloned() {
                // Declared dead before it heard that it had joined.
                Some(member) if member.nonce == self.joining.nonce && !member.up => {
                    self.end_incarnation()
                }
                Some(member) if member.nonce == self.joining.nonce && self.map.is_formed() => {
                    self.begin_incarnation(now, cluster, member)
                }
                // Now it knows which earlier incarnation its request must name.
                Some(member) if Some(member.log) != replaced => self.joining.ask = Retry::default(),
                _ => {}
            }
        }
        if let Some(master) = &mut self.master {
            master.follow_map(&mut Turn {
                now,
                map: &self.map,
                out,
            });
        }
    }

    pub(crate) fn answer_ping(
        &mut self,
        now: Time,
        coordinator: Addr,
        node: NodeId,
        map_version: u64,
        out: &mut Outbox,
    ) {
        if map_version > self.map.version {
            out.send(
                coordinator,
                ToCoordinator::WantMap {
                    have: self.map.version,
                },
            );
        }
        // This address may have been another node's. An answer in that node's name would keep it
        // from joining at its new one.
        let pinged = self.map.members.get(&node);
        if pinged.is_some_and(|member| member.profile.name != self.config.profile.name) {
            return;
        }
        let counter = self.backup.status(now).counter;
        let report = self.master.as_ref().map(|master| {
            let health = self.health(master, now);
            let figures = encode(&self.figures(master, &health, now));
            (Box::new((master.member().log, health)), figures)
        });
        let (incarnation, figures) = report.unzip();
        out.send(
            coordinator,
            ToCoordinator::Pong {
                node,
                counter,
                incarnation,
                figures: figures.unwrap_or_default(),
            },
        );
    }

    /// Drops the keys. As a backup the node keeps its replicas, which may be the last there are.
    pub(crate) fn end_incarnation(&mut self) {
        if let Some(master) = self.master.take() {
            if matches!(self.leaving, Leaving::No) {
                Mark::ZombieRejoined.hit();
                tracing::warn!(log = %master.member().log, "declared dead; dropping all keys and joining again");
            }
            self.clients.abandon_log();
        }
        self.joining = Joining {
            map_of: self.joining.map_of,
            ..Joining::new(&mut self.rng)
        };
    }

    fn complain_of_a_long_wait(&mut self) {
        let requests = self.joining.requests.saturating_add(1);
        self.joining.requests = requests;
        if requests >= REQUESTS_BEFORE_COMPLAINT && requests.is_power_of_two() {
            // Before a cluster has formed its coordinator is silent too, so the two cannot be told
            // apart.
            tracing::warn!(
                asked = ?self.config.coordinators,
                "not joined yet: no active coordinator answers, or fewer than its --initial-nodes have asked"
            );
        }
    }

    fn begin_incarnation(&mut self, now: Time, cluster: ClusterId, me: Member) {
        tracing::info!(node = %me.id, log = %me.log, "joined");
        self.heard_of_map(now, self.map.version, true);
        let (node, incarnation) = (me.id, me.log);
        self.backup.order(
            now,
            BackupOrder::Admit {
                cluster,
                node,
                incarnation,
            },
        );
        let config = scatterback_master::Config {
            segment_bytes: self.config.segment_bytes,
            timing: self.config.timing,
            repair_delay: self.config.repair_delay,
            seed: self.rng.u64(..),
        };
        self.master = Some(Master::new(config, me, now));
    }

    fn entry_in_map(&self) -> Option<&Member> {
        self.map
            .members
            .values()
            .find(|member| member.profile.name == self.config.profile.name)
    }
}
