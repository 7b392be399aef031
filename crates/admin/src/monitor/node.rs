//! A node's metrics.

use super::{Metrics, Snapshot};
use scatterback_node::Report;
use std::time::Duration;

impl Snapshot for Report {
    #[rustfmt::skip]
    fn write_metrics(&self, metrics: &mut Metrics) {
        let Report { clients, disk, .. } = self;
        metrics.gauge("node_connections", clients.connections, "Open client connections");
        metrics.gauge("node_connections_held", clients.connections_held, "Connections whose request is held");
        metrics.gauge("node_connection_buffer_bytes", clients.buffer_bytes, "Memory in connections' buffers");
        metrics.counter("node_requests", clients.requests, "Requests that were run");
        let latencies = self.latencies.iter().map(|(command, it)| (command.name().as_str().into(), it.histogram, it.total));
        metrics.histograms(("node_request_seconds", "command"), latencies, "From a request's first run until its reply may be sent");
        metrics.counter("node_slow_requests", clients.slow_requests, "Requests that went into SLOWLOG");
        metrics.counter("node_shed_requests", clients.requests_shed, "Requests of direct clients that gave up in an overload, before their turn");
        metrics.counter("node_late_writes", clients.writes_left_out, "Writes of direct clients that had hung up, and that would have undone a later write");
        metrics.gauge("node_jobs_under_way", clients.jobs, "Long requests that are running, or wait for their turn");
        metrics.gauge("node_job_bytes", clients.job_bytes, "Memory that counts against --job-memory");
        metrics.counter("node_trades", clients.trade_counts.finished, "Requests across slots that this node has run");
        metrics.counter("node_convoys", clients.trade_counts.convoys, "Groups in which some of those have gone together, since they wanted the same keys");
        metrics.counter("node_trade_repeats", clients.trade_counts.repeated, "Attempts at those that met a rival or a silent master, and were made again");
        metrics.gauge("node_trades_in_doubt", clients.trade_counts.promises, "Writes of requests across slots that wait for their outcome, counted once for each slot");
        metrics.counter("node_jobs", clients.job_counts.begun, "Requests that were too long for the serving thread");
        metrics.counter("node_job_repeats", clients.job_counts.repeated, "Runs of long requests that had to be made again");
        metrics.counter("node_jobs_over_time", clients.job_counts.over_time, "Requests that --job-time has refused");
        metrics.counter("node_jobs_over_memory", clients.job_counts.over_memory, "Requests that --job-memory has refused");
        metrics.counter("node_writes_held_for_jobs", clients.job_counts.writes_held, "Waits of writes for a long request that had their key");
        metrics.gauge("clock_ahead_seconds", self.clock_ahead_ms as f64 / 1000.0, "How far its wall clock is ahead of the cluster's time, or 0 if they agree");
        metrics.gauge("node_replicas", disk.replicas, "Files that it keeps as a backup");
        metrics.gauge("node_disk_nearly_full", disk.is_disk_low, "Whether masters are asked to use other backups");
        metrics.gauge("node_disk_failed", disk.is_disk_failed, "Whether its disk hangs or keeps returning errors");
        metrics.counter("node_disk_read_bytes", disk.charged.bytes_read, "Bytes read from its disk");
        metrics.counter("node_disk_written_bytes", disk.charged.bytes_written, "Bytes written to its disk");
        metrics.counter("node_syncs", disk.syncs.count, "Batches of other masters' writes that it has stored");
        metrics.counter("node_sync_seconds", disk.syncs.total, "The time that those batches took");

        let (Some(figures), Some(usage)) = (self.figures, self.usage) else { return };
        metrics.gauge("node_recent_sync_seconds", Duration::from_micros(figures.sync_us), "How long a batch takes now");
        metrics.gauge("node_slots_served", figures.slots_served, "Slots that it serves");
        metrics.gauge("node_slots_waiting", figures.slots_waiting, "Slots that it owns and has not replayed yet");
        metrics.gauge("node_slots_willed", figures.slots_willed, "Other masters' slots of which it is the standing heir");
        metrics.gauge("node_slots_warm", figures.slots_warm, "Those of them whose key directories it has in memory");
        metrics.gauge("node_warm_bytes", figures.warm_bytes, "Memory that those take");
        metrics.gauge("node_warm_entries", figures.warm_entries, "Entries that those list");
        metrics.gauge("node_takes_writes", figures.takes_writes, "Whether it has a lease and three backups");
        metrics.gauge("node_keys", usage.keys, "Keys that it holds");
        metrics.gauge("node_live_bytes", figures.live_bytes, "Memory that live entries and the index need");
        metrics.gauge("node_used_bytes", usage.used_bytes, "Memory that its log and index take, with garbage");
        metrics.gauge("node_capacity_bytes", figures.capacity_bytes, "The most memory that may be live");
        metrics.gauge("node_feed_bytes", usage.feed.bytes, "Memory that the feed's changes take");
        metrics.gauge("node_feed_kept_seconds", Duration::from_millis(usage.feed.kept_ms), "The age of its oldest change, which is how far a reader may lag");
        metrics.counter("node_feed_changes", usage.feed.changes, "Changes that it has added to the feed");
        metrics.counter("node_feed_changes_left_out", usage.feed.left_out, "Changes for which the feed had no room");
        metrics.counter("node_feed_changes_read", usage.feed.read, "Changes that it has given to readers");
        metrics.counter("node_feed_gaps_read", usage.feed.behind, "Times that a reader was told to copy a slot again");
        metrics.gauge("node_log_bytes", figures.log_bytes, "One copy of its log on disk");
        metrics.gauge("node_segments", figures.segments, "Segments in its log");
        metrics.gauge("node_segments_short", figures.segments_short, "Segments of its log that lack a copy");
        metrics.counter("node_heads_abandoned", figures.heads_abandoned, "Heads left for a silent or slow backup");
        let hottest = figures.hottest.map_or(0, |(_, rate)| u64::from(rate));
        metrics.gauge("node_hottest_slot_request_rate", hottest, "Requests a second to its busiest slot");
    }

    fn awaits_copies(&self) -> bool {
        !self.has_seen_all_copied
    }

    /// Slots that it is taking over do not count against it: it serves its others meanwhile.
    fn readiness(&self) -> Result<(), &'static str> {
        match self.figures {
            _ if self.is_stopping => Err("it is stopping"),
            _ if self.disk.is_disk_failed => Err("its disk has failed"),
            None => Err("it has not joined the cluster"),
            Some(figures) if !figures.takes_writes => Err(
                "it has no lease, or too few backups for writes: too few machines are up, or have room on their disks",
            ),
            Some(_) => Ok(()),
        }
    }
}
