//! A coordinator's metrics. Those of the whole cluster come only from the active one.

use super::{Metrics, Snapshot};
use crate::status::Summary;
use scatterback_protocol::admin::{Status, StoreStatus};
use std::time::Duration;

impl Snapshot for (Option<Status>, StoreStatus) {
    #[rustfmt::skip]
    fn write_metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("coordinator_active", self.0.is_some(), "Whether it is the active one");
        metrics.gauge("store_alarm", self.1.alarm().is_some(), "Whether etcd has raised an alarm, and so refuses all writes");
        let Some(status) = &self.0 else { return };
        let summary = Summary::of(status);
        metrics.gauge("slots_served", status.slots_served, "Slots that are served, of 16384");
        metrics.gauge("slots_recovering", summary.slots_recovering, "Slots that will be served again by themselves");
        metrics.gauge("slots_unavailable", summary.slots_unavailable, "Slots whose logs are incomplete");
        metrics.gauge("slots_moving", status.slots_moving, "Slots on their way between live masters");
        metrics.gauge("feature_level", u64::from(status.feature_level.0), "Which formats and messages the cluster may use");
        metrics.gauge("slot_ranges", status.ranges, "Runs of slots with one owner");

        let up: Vec<_> = status.nodes.iter().filter(|node| node.member.up).collect();
        let missing = status.nodes.iter().filter(|node| node.is_missing()).count();
        let read_only = up.iter().filter(|node| node.health.is_some_and(|it| !it.takes_writes)).count();
        metrics.gauge("nodes_up", up.len(), "Nodes that are members now");
        metrics.gauge("nodes_down", missing, "Nodes that are down and have not been drained");
        metrics.gauge("nodes_read_only", read_only, "Nodes that are up and take no writes");
        metrics.gauge("nodes_out_of_memory", summary.refusals.nodes_out_of_memory, "Nodes that have lately refused a write for lack of memory");
        metrics.gauge("sound_machines", summary.refusals.sound_machines, "Machines that are up with a disk that works; a write needs four");
        metrics.gauge("nodes_shunned", summary.shunned.len(), "Nodes that get no slots, since they lose packets or keep falling silent");
        metrics.gauge("nodes_hot", summary.hot_nodes.len(), "Nodes with far more requests than the mean");

        metrics.gauge("pulses_heard", status.pulse.is_heard, "Whether nodes' pulses reach it; without them a silent failure takes the whole failure timeout");
        metrics.counter("pulses_missed", status.pulse.missed, "Times that two nodes have missed the pulse of a third");
        metrics.counter("pulses_stopped", status.pulse.stopped, "Those that lasted long enough for the node to be declared dead");
        metrics.counter("pulses_returned", status.pulse.returned, "Those of them in which the node was back within the failure timeout");
        metrics.gauge("pulse_patience_seconds", status.pulse.patience, "The least silence that a death now needs, because missed nodes have kept coming back");

        let own_clock = status.clocks.wrong.iter().find(|it| it.name == status.coordinator);
        metrics.gauge("clock_ahead_seconds", own_clock.map_or(0, |it| it.ahead_ms) as f64 / 1000.0, "How far its wall clock is ahead of the cluster's time, or 0 if they agree");

        metrics.gauge("slots_warm", status.warmth().0, "Slots whose standing heir has their key directories in memory");
        metrics.gauge("slots_scarred", status.slots_scarred(), "Slots that refuse some keys since an accepted loss");
        metrics.gauge("segments", summary.segments, "Segments of live masters");
        metrics.gauge("segments_short", summary.segments_short, "Those of them that lack a copy");
        metrics.gauge("segments_lone", summary.segments_lone, "Those of them that are down to one copy");
        metrics.gauge("segments_astray", summary.loss_odds.segments_astray, "Segments that are on no copyset");
        metrics.gauge("loss_odds", summary.loss_odds.chance, "The chance that a hundredth of the disks, or else three, hold all copies of a segment");
        metrics.gauge("live_bytes", summary.live_bytes, "Memory that live entries and indexes need");
        metrics.gauge("capacity_bytes", summary.capacity_bytes, "The most memory that may be live");
        metrics.gauge("growth_left_ratio", summary.growth_left as f64 / 100.0, "By how much the data can grow before writes get -OOM, up to 1");
        metrics.gauge("failures_absorbed", summary.failures_absorbed, "Fullest nodes that the others have room for");
        metrics.gauge("failures_to_absorb", status.absorb, "The coordinator's --absorb");
        if let Some(racks) = &summary.racks {
            metrics.gauge("rack_loss_has_copies", racks.can_lose_by_copies, "Whether every segment has a backup outside any one rack");
            metrics.gauge("rack_loss_has_memory", racks.can_lose_by_memory, "Whether the other racks have room for any one rack's data");
            metrics.gauge("rack_warnings", racks.warnings.len(), "What else the loss of a rack would break: see status");
        }
        if let Some(zones) = &summary.zones {
            metrics.gauge("zone_loss_has_copies", zones.can_lose_by_copies, "Whether every segment has a backup outside any one zone");
            metrics.gauge("zone_loss_has_memory", zones.can_lose_by_memory, "Whether the other zones have room for any one zone's data");
            metrics.gauge("zone_warnings", zones.warnings.len(), "What else the loss of a zone would break: see status");
        }

        let store_members_down = status.store.members.len() - status.store.members_in_quorum();
        metrics.gauge("store_members_down", store_members_down, "Members of etcd that are not part of its quorum");

        metrics.counter("recoveries", status.recoveries_ended, "Recoveries that it has ended since it became active");
        let running = status.recoveries.iter().filter(|report| report.copied.is_none()).count();
        metrics.gauge("recoveries_running", running, "Recoveries that have not ended");
        if let Some(last) = status.recoveries.iter().rev().find_map(|it| it.answering) {
            metrics.gauge("last_recovery_seconds", last, "From the declaration of a death until any key could be answered");
        }
        if let Some(forecast) = summary.next_recovery {
            let time = Duration::from_secs_f64(forecast.seconds);
            metrics.gauge("next_recovery_seconds", time, "The forecast for the node with the largest log");
        }
    }

    /// Standing by is a standby's whole job, but it could not take over without the store.
    fn readiness(&self) -> Result<(), &'static str> {
        self.1.refusal().map_or(Ok(()), Err)
    }
}
