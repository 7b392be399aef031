//! Metrics, health checks and logs, as a monitoring system meets them.

use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::{Role, Settings};
use serde_json::Value;
use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const MANUAL: &str = include_str!("../../../../docs/operations.md");

#[test]
fn a_crash_shows_in_the_metrics_and_in_one_line_of_the_log() {
    let mut fixture = Fixture::start(Settings {
        coordinators: 1,
        ..Settings::default()
    });
    let (node, coordinator) = (fixture.home.ports.first + 17, fixture.home.ports.first + 18);
    let (log, all) = (
        fixture.home.dir.path().join("log.json"),
        fixture.cluster.processes().to_vec(),
    );
    // The folder's `local down` finds processes by their flags, so these come as variables.
    let mut start_again = |role, port: u16| {
        let process = all.iter().find(|process| process.role == role).unwrap();
        fixture.cluster.kill(&[&process.name]).unwrap();
        let mut command = Command::new(&process.argv[0]);
        command
            .args(&process.argv[1..])
            .env("SCATTERBACK_METRICS_ADDR", format!("127.0.0.1:{port}"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log)
            .unwrap();
        let child = command
            .env("SCATTERBACK_LOG_FORMAT", "json")
            .stderr(log)
            .spawn()
            .unwrap();
        eventually("it is ready", || expect(port, "/ready", "200 OK"));
        child
    };
    let children = [
        start_again(Role::Coordinator, coordinator),
        start_again(Role::Node, node),
    ];

    let pages = [
        eventually("the recovery ends", || {
            expect(
                coordinator,
                "/metrics",
                "\nscatterback_recoveries_total 1\n",
            )
        }),
        eventually("the node takes writes", || {
            expect(node, "/metrics", "\nscatterback_node_takes_writes 1\n")
        }),
    ];
    pages.iter().for_each(|page| check_with_promtool(page));
    for name in ALERTS
        .split(|c: char| !c.is_alphanumeric() && c != '_')
        .filter(|it| it.starts_with("scatterback_"))
    {
        assert!(
            pages.concat().contains(&format!("# TYPE {name} ")),
            "an alert uses {name}"
        );
    }
    let text = std::fs::read_to_string(log).unwrap();
    let lines = text
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let recoveries: Vec<_> = lines
        .filter(|line| line["message"] == "recovered")
        .collect();
    assert!(
        matches!(&recoveries[..], [line] if line["node"] == "node-0" && line["copied_ms"].is_u64()),
        "{text}"
    );

    fixture
        .cluster
        .kill(&["node-1", "node-2", "node-3"])
        .unwrap();
    eventually("it lacks backups", || {
        expect(node, "/ready", "503 Service Unavailable")
    });
    expect(node, "/health", "200 OK").unwrap();
    expect(node, "/other", "404 Not Found").unwrap();
    drop(fixture);
    assert!(
        children
            .into_iter()
            .all(|mut child| child.wait().unwrap().success())
    );
}

#[test]
fn the_manual_says_what_to_do_about_each_alert() {
    for alert in ALERTS
        .lines()
        .filter_map(|line| line.trim().strip_prefix("- alert: "))
    {
        assert!(MANUAL.contains(&format!("\n### {alert}\n")), "{alert}");
    }
}

/// Returns the body, if the response contains the text.
fn expect(port: u16, path: &str, text: &str) -> anyhow::Result<String> {
    let (mut socket, mut response) = (TcpStream::connect(("127.0.0.1", port))?, String::new());
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut response)?;
    anyhow::ensure!(response.contains(text), "{response}");
    Ok(response.split_once("\r\n\r\n").unwrap().1.into())
}

fn check_with_promtool(page: &str) {
    let mut promtool = Command::new("promtool");
    let mut promtool = promtool
        .args(["check", "metrics"])
        .stdin(Stdio::piped())
        .spawn()
        .expect("promtool runs");
    promtool
        .stdin
        .take()
        .unwrap()
        .write_all(page.as_bytes())
        .unwrap();
    assert!(promtool.wait().unwrap().success());
}
