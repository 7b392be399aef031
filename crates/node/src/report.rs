//! How the node is doing, for the coordinator and for monitoring.

use crate::expiry::ExpiryClock;
use crate::traffic::Traffic;
use scatterback_commands::Command;
use scatterback_log::Usage;
use scatterback_master::Master;
use scatterback_port::{ClientStats, CommandLatency};
use scatterback_protocol::admin::Figures;
use scatterback_protocol::halves::{BackupStatus, DiskStats};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::pulse::Loss;
use scatterback_protocol::room::SLOTS_REPORTED;
use scatterback_protocol::{Build, FeatureLevel, Time};

/// What a node's own monitoring port shows.
pub struct Report {
    /// This and `usage` are None between incarnations.
    pub figures: Option<Figures>,
    pub usage: Option<Usage>,
    pub is_stopping: bool,
    /// All data in the cluster has had its copies, at some time since this node last became a backup.
    pub has_seen_all_copied: bool,
    /// How far the wall clock is ahead of the cluster's time. 0 while they agree.
    pub clock_ahead_ms: i64,
    pub disk: DiskStats,
    pub clients: ClientStats,
    pub latencies: Vec<(&'static Command, CommandLatency)>,
}

/// Whether the cluster has made up for the node's last absence, so that another node may go.
#[derive(Default)]
pub struct Repairs {
    /// A version of the map from after its return.
    returned_by: Option<u64>,
    pub are_done: bool,
}

impl Repairs {
    /// A coordinator has sent these two versions of the map. `me` is the node's entry, while it is up.
    pub fn hear(&mut self, me: Option<&Member>, present: u64, copied_as_of: u64) {
        match me.is_some_and(|it| it.up && !it.is_disk_failed) {
            true => self.are_done |= copied_as_of >= *self.returned_by.get_or_insert(present),
            false => *self = Repairs::default(),
        }
    }
}

/// What the figures of a node that has joined are taken from.
pub struct Sources<'a> {
    pub master: &'a Master,
    pub backup: BackupStatus,
    pub map: &'a ClusterMap,
    pub traffic: &'a Traffic,
    pub expiry: &'a ExpiryClock,
    pub loss: Loss,
    pub cut_links: usize,
    pub is_walked: bool,
    pub visits: u64,
    pub is_captured: bool,
    pub is_out_of_memory: bool,
}

impl Sources<'_> {
    /// What the coordinator acts on.
    pub fn health(&self, now: Time) -> Health {
        let (mut largest_slots, mut inherited_bytes) = ([0; SLOTS_REPORTED], 0);
        for (slot, size) in self.master.slot_sizes() {
            let bytes = size.memory_bytes();
            if let Some(rank) = largest_slots.iter().position(|&other| other < bytes) {
                largest_slots[rank..].rotate_right(1);
                largest_slots[rank] = bytes;
            }
            if let Some(assignment) = self.map.assignment_of(slot)
                && assignment.log == self.master.member().log
                && !assignment.sources.is_empty()
            {
                inherited_bytes += bytes;
            }
        }
        let own = self.master.health(now);
        let is_short = self.master.figures(self.map).segments_short > 0;
        Health {
            is_disk_low: self.backup.disk.is_disk_low,
            is_disk_failed: self.backup.disk.is_disk_failed,
            drops_disk_marks: true,
            requests_per_second: self.traffic.total_rate(),
            hottest: self.traffic.hottest(),
            wall_ms: self.expiry.wall_ms(),
            clock_ahead_ms: self.expiry.clock_ahead_ms(),
            clocks: (self.map.feature_level >= FeatureLevel::RELEASE_0_6)
                .then(|| self.expiry.clocks(now)),
            certainty: Some(self.expiry.certainty(now)),
            swept_for_map: self.expiry.swept_for_map(),
            awaits_expiry_watermark: self.expiry.awaits_watermark(self.map),
            map_version: self.map.version,
            largest_slots,
            inherited_bytes,
            loss: self.loss,
            has_short_segments: self.loss > Loss(0) && is_short,
            is_copied: own.takes_writes && !is_short,
            is_walked: self.is_walked,
            visits: Some(self.visits),
            is_captured: self.is_captured,
            is_out_of_memory: self.is_out_of_memory,
            ..own
        }
    }

    /// What operators are shown.
    pub fn figures(&self, health: &Health) -> Figures {
        let (disk, [reads, writes]) = (self.backup.disk, self.traffic.latency());
        Figures {
            build: Some(Build::own()),
            slots_served: health.slots_served,
            slots_waiting: health.slots_waiting,
            slots_kept: health.slots_kept,
            takes_writes: health.takes_writes,
            live_bytes: health.live_bytes,
            capacity_bytes: health.capacity_bytes,
            largest_slots: health.largest_slots,
            log_bytes: health.log_bytes,
            is_disk_low: health.is_disk_low,
            is_disk_failed: health.is_disk_failed,
            requests_per_second: self.traffic.exact_rate(),
            hottest: health.hottest,
            is_walked: health.is_walked,
            is_out_of_memory: health.is_out_of_memory,
            cut_links: self.cut_links,
            reads,
            writes,
            replicas: disk.replicas as u64,
            replica_bytes: disk.replica_bytes,
            disk_room_bytes: disk.room_bytes,
            is_draining: self.backup.is_draining,
            disk_rate: disk.rate,
            sync_us: disk.syncs.recent.as_micros() as u64,
            ..self.master.figures(self.map)
        }
    }
}
