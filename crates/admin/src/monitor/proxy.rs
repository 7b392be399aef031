//! A proxy's metrics.

use super::{Page, Snapshot};
use scatterback_proxy::Stats;

impl Snapshot for Stats {
    #[rustfmt::skip]
    fn write_metrics(&self, page: &mut Page) {
        let counters = &self.counters;
        page.gauge("proxy_nodes", self.nodes, "Live nodes in the proxy's map");
        page.counter("proxy_maps", counters.maps.get(), "Changes of the map that it has learned of");
        page.counter("proxy_node_connections", counters.node_connections.get(), "Connections that it has opened to nodes");
        page.gauge("proxy_clients", self.clients, "Clients that are connected");
        page.gauge("proxy_clients_blocked", counters.blocked.get(), "Clients in a blocking command");
        page.counter("proxy_connections", self.connections, "Clients that have connected");
        page.counter("proxy_evictions", self.evictions, "Clients that were disconnected for the memory that they held");
        page.gauge("proxy_buffer_bytes", self.buffer_bytes, "Memory for clients' requests, replies and subscriptions");
        page.counter("proxy_commands", counters.commands.get(), "Commands from clients");
        page.counter("proxy_retries", counters.retries.get(), "Attempts after a request's first");
        page.gauge("proxy_requests_waiting", counters.waiting.get(), "Requests that have failed at least once, and are still being tried");
        page.counter("proxy_timeouts", counters.timeouts.get(), "Commands that were given up, and had no effect");
        page.counter("proxy_in_doubt", counters.in_doubt.get(), "Commands that were given up, and may have been applied");
    }

    fn readiness(&self) -> Result<(), &'static str> {
        self.has_map
            .then_some(())
            .ok_or("no node has lately shown it the map")
    }
}
