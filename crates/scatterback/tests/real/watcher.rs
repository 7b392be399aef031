//! A node's watcher reports its exit, so that its keys need not wait for its lease.
//!
//! The failure timeout here is so long that a wait for the lease cannot be mistaken for a slow
//! machine.

use crate::fixture::Fixture;
use crate::harness::eventually;
use crate::secure::Secured;
use rustix::process::{Signal, kill_process};
use scatterback::local::{Cluster, Role, Settings};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

fn start(settings: Settings) -> Fixture {
    Fixture::start_keeping_timeout(Settings {
        failure_timeout: Duration::from_secs(20),
        rebalance: false,
        ..settings
    })
}

/// Returns how long after the node's death was recorded its new owners could have answered.
fn fence_of(cluster: &mut Cluster, node: &str) -> Duration {
    eventually("the node is recovered", || {
        let status = cluster.status().map_err(|it| it.to_string())?;
        let report = status.recoveries.iter().find(|it| it.node == node);
        let fenced = report.and_then(|report| report.replayed.and(report.fenced));
        fenced.ok_or(format!("{:?}", status.recoveries))
    })
}

fn renew_lease(cluster: &Cluster, node: usize) {
    let mut socket = TcpStream::connect(cluster.client_addrs()[node]).unwrap();
    socket.write_all(b"DBSIZE\r\n").unwrap();
    socket.read_exact(&mut [0]).unwrap();
}

/// A lease lasts 2.3 s here, and is renewed every 2.9 s, or by a read.
const WELL_WITHIN_A_LEASE: Duration = Duration::from_secs(1);

#[test]
fn only_a_node_whose_watcher_outlives_it_is_spared_the_lease() {
    let mut fixture = start(Settings::default());
    let watcher = fixture.cluster.watcher_of("node-0").unwrap();
    // This is what systemd sends to the processes that are left of a service.
    kill_process(watcher, Signal::TERM).unwrap();
    renew_lease(&fixture.cluster, 0);
    fixture.cluster.kill(&["node-0"]).unwrap();
    assert!(fence_of(&mut fixture.cluster, "node-0") < WELL_WITHIN_A_LEASE);
    eventually("the watcher ends by itself", || {
        let command = fs::read(format!("/proc/{}/cmdline", watcher.as_raw_nonzero()));
        let has_ended = command.unwrap_or_default().is_empty();
        has_ended.then_some(()).ok_or("it runs")
    });

    kill_process(fixture.cluster.watcher_of("node-1").unwrap(), Signal::KILL).unwrap();
    renew_lease(&fixture.cluster, 1);
    fixture.cluster.kill(&["node-1"]).unwrap();
    assert!(fence_of(&mut fixture.cluster, "node-1") > WELL_WITHIN_A_LEASE);
    fixture.check_data();
}

#[test]
fn the_proof_waits_in_the_data_folder_while_no_coordinator_runs() {
    let mut fixture = start(Settings::default());
    let coordinators = fixture.names(Role::Coordinator);
    fixture.cluster.kill(&coordinators).unwrap();
    let file = fixture.cluster.nodes()[0].data_dir.join("exit-secret");
    let watcher = fixture
        .cluster
        .watcher_of("node-0")
        .unwrap()
        .as_raw_nonzero();
    fixture.cluster.kill(&["node-0"]).unwrap();
    eventually("the watcher has left the secret, and given up", || {
        let command = fs::read(format!("/proc/{watcher}/cmdline")).unwrap_or_default();
        let is_done = command.is_empty() && fs::read(&file).unwrap() != [0; 16];
        is_done.then_some(()).ok_or("not yet")
    });
    fixture.restart(&["node-0"]);
    fixture.restart(&coordinators);
    assert!(fence_of(&mut fixture.cluster, "node-0") < WELL_WITHIN_A_LEASE);
    fixture.check_data();
}

#[test]
fn the_watcher_reports_over_tls() {
    let mut secured = Secured::new(Settings {
        nodes: 5,
        failure_timeout: Duration::from_secs(5),
        ..Secured::settings()
    });
    secured.cluster.kill(&["node-0"]).unwrap();
    assert!(fence_of(&mut secured.cluster, "node-0") < WELL_WITHIN_A_LEASE);
}
