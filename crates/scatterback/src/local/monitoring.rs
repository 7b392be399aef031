//! Where a local cluster's web page and metrics are.

use super::plan::metrics_addr;
use super::{Cluster, Role};
use crate::private::write_private;
use scatterback_protocol::Addr;
use std::net::Ipv4Addr;

pub const SCRAPE_CONFIG: &str = "prometheus.yml";

/// No other process has an address in this network.
const PROXY_IP: Ipv4Addr = Ipv4Addr::new(127, 76, 0, 1);

impl Cluster {
    pub fn metrics_addrs(&self, role: Role) -> Vec<Addr> {
        let processes = self.processes().iter().filter(|it| it.role == role);
        processes.map(|it| metrics_addr(it.peer_addr)).collect()
    }

    /// Each coordinator serves the same page.
    pub fn page_urls(&self) -> Vec<String> {
        let addrs = self.metrics_addrs(Role::Coordinator).into_iter();
        addrs.map(|addr| format!("http://{addr}/")).collect()
    }
}

pub fn proxy_addr(cluster: &Cluster) -> Addr {
    Addr::from((PROXY_IP, cluster.metrics_addrs(Role::Node)[0].port()))
}

/// Writes the settings with which Prometheus scrapes every process.
pub fn write_scrape_config(cluster: &Cluster) -> anyhow::Result<()> {
    let mut text = String::from(
        "global:\n  scrape_interval: 5s\nscrape_configs:\n  - job_name: scatterback\n    \
         static_configs:\n      - targets:\n",
    );
    let servers = [Role::Coordinator, Role::Node].map(|role| cluster.metrics_addrs(role));
    for addr in servers.concat().into_iter().chain([proxy_addr(cluster)]) {
        text += &format!("          - {addr}\n");
    }
    write_private(&cluster.dir().join(SCRAPE_CONFIG), text)
}
