//! How the node is doing, for the coordinator and for monitoring.

use crate::Node;
use crate::leaving::Leaving;
use scatterback_commands::{ClientStats, Command, CommandLatency};
use scatterback_log::Usage;
use scatterback_master::Master;
use scatterback_protocol::Time;
use scatterback_protocol::admin::Figures;
use scatterback_protocol::halves::DiskStats;
use scatterback_protocol::health::Health;
use scatterback_protocol::room::SLOTS_REPORTED;

pub struct Report {
    /// Both are None between incarnations.
    pub figures: Option<Figures>,
    pub usage: Option<Usage>,
    pub is_stopping: bool,
    pub disk: DiskStats,
    pub clients: ClientStats,
    pub latencies: Vec<(&'static Command, CommandLatency)>,
}

impl Node {
    pub fn report(&mut self, now: Time) -> Report {
        Report {
            figures: self
                .master
                .as_ref()
                .map(|master| self.figures(master, &self.health(master, now), now)),
            usage: self.master.as_mut().map(|master| master.log().usage()),
            is_stopping: !matches!(self.leaving, Leaving::No),
            disk: self.backup.status(now).disk,
            clients: self.clients.stats(),
            latencies: self.clients.latencies().by_command().collect(),
        }
    }

    pub(crate) fn figures(&self, master: &Master, health: &Health, now: Time) -> Figures {
        let disk = self.backup.status(now).disk;
        Figures {
            slots_served: health.slots_served,
            slots_waiting: health.slots_waiting,
            slots_kept: health.slots_kept,
            takes_writes: health.takes_writes,
            live_bytes: health.live_bytes,
            capacity_bytes: health.capacity_bytes,
            largest_slots: health.largest_slots,
            log_bytes: health.log_bytes,
            is_disk_low: health.is_disk_low,
            requests_per_second: self.traffic.exact_rate,
            hottest: health.hottest,
            reads: self.traffic.latency[0],
            writes: self.traffic.latency[1],
            replicas: disk.replicas as u64,
            is_draining: self.backup.status(now).is_draining,
            disk_rate: disk.rate,
            sync_us: disk.syncs.recent.as_micros() as u64,
            ..master.figures(&self.map)
        }
    }

    pub(crate) fn health(&self, master: &Master, now: Time) -> Health {
        let (mut largest_slots, mut inherited_bytes) = ([0; SLOTS_REPORTED], 0);
        for (slot, size) in master.slot_sizes() {
            let bytes = size.memory_bytes();
            if let Some(rank) = largest_slots.iter().position(|&other| other < bytes) {
                largest_slots[rank..].rotate_right(1);
                largest_slots[rank] = bytes;
            }
            let assignment = self.map.assignment_of(slot);
            if assignment.is_some_and(|it| it.log == master.member().log && !it.sources.is_empty())
            {
                inherited_bytes += bytes;
            }
        }
        let disk = self.backup.status(now).disk;
        Health {
            is_disk_low: disk.is_disk_low,
            requests_per_second: self.traffic.total_rate(),
            hottest: self
                .traffic
                .rates
                .iter()
                .copied()
                .max_by_key(|&(_, rate)| rate),
            wall_ms: self.wall_ms,
            awaits_expiry_watermark: (self.map.expiry_watermark_ms + 1..=self.wall_ms)
                .contains(&self.expiry_watermark_wanted_ms),
            map_version: self.map.version,
            largest_slots,
            inherited_bytes,
            ..master.health(now)
        }
    }
}
