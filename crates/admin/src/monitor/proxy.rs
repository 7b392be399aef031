//! A proxy's metrics.

use super::{Metrics, Snapshot};
use scatterback_proxy::Stats;

impl Snapshot for Stats {
    #[rustfmt::skip]
    fn write_metrics(&self, metrics: &mut Metrics) {
        let counters = &self.counters;
        metrics.gauge("proxy_nodes", self.nodes, "Live nodes in the proxy's map");
        metrics.counter("proxy_maps", counters.maps.get(), "Changes of the map that it has learned of");
        metrics.counter("proxy_node_connections", counters.node_connections.get(), "Connections that it has opened to nodes");
        metrics.gauge("proxy_clients", self.clients, "Clients that are connected");
        metrics.gauge("proxy_clients_blocked", counters.blocked.get(), "Clients in a blocking command");
        metrics.counter("proxy_connections", self.connections, "Clients that have connected");
        metrics.counter("proxy_evictions", self.evictions, "Clients that were disconnected for the memory that they held");
        metrics.gauge("proxy_buffer_bytes", self.buffer_bytes, "Memory for clients' requests, replies and subscriptions");
        metrics.counter("proxy_commands", counters.commands.get(), "Commands from clients");
        metrics.histograms(("proxy_request_seconds", "command"), self.latencies.iter().cloned(), "From when a command was read until it has its reply, with all its retries");
        metrics.counter("proxy_retries", counters.retries.get(), "Attempts after a request's first");
        metrics.gauge("proxy_requests_waiting", counters.waiting.get(), "Requests that have failed at least once, and are still being tried");
        metrics.counter("proxy_timeouts", counters.timeouts.get(), "Commands that were given up, and had no effect");
        metrics.counter("proxy_in_doubt", counters.in_doubt.get(), "Commands that were given up, and may have been applied");
        metrics.counter("proxy_late_writes", counters.late.get(), "Writes of clients that had hung up, which were left out for newer ones");
        metrics.counter("proxy_shed_clients", counters.shed.get(), "Clients that gave up while the proxy was overloaded, and whose unsent commands were left out");
    }

    fn readiness(&self) -> Result<(), &'static str> {
        self.has_map
            .then_some(())
            .ok_or("no node has lately shown it the map")
    }
}
