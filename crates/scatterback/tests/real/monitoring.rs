//! Metrics, health checks and logs, as a monitoring system meets them.

use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, await_log, eventually};
use crate::traffic::connect;
use rustix::process::{Pid, Signal, kill_process};
use scatterback::local::{Cluster, Role, Settings, read_processes};
use scatterback_protocol::Addr;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/runbook.md");
const METRICS: &str = include_str!("../../../../docs/metrics.md");

#[test]
fn a_crash_shows_in_the_metrics_and_in_one_line_of_the_log() {
    let mut fixture = Fixture::start(Settings {
        coordinators: 1,
        // Some alerts use metrics that only a cluster with racks has.
        racks: std::num::NonZero::new(6),
        ..Settings::default()
    });
    let [node, coordinator] =
        [Role::Node, Role::Coordinator].map(|role| fixture.cluster.metrics_addrs(role)[0]);
    let (log, all) = (
        fixture.home.dir.path().join("log.json"),
        fixture.cluster.processes().to_vec(),
    );
    // The folder's `local down` finds processes by their flags, so the format comes as a variable.
    let mut start_again = |role, addr: Addr| {
        let process = all.iter().find(|process| process.role == role).unwrap();
        fixture.cluster.kill(&[&process.name]).unwrap();
        let mut command = Command::new(&process.argv[0]);
        command.args(&process.argv[1..]);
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
        eventually("it is ready", || expect(addr, "/ready", "200 OK"));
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
    let text = await_log(&log, r#""message":"recovered""#);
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
fn the_histograms_count_each_request_under_its_command() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let (key, _) = fixture.key_on("node-0");
    let addr = fixture.cluster.metrics_addrs(Role::Node)[0];
    let mut pipeline = redis::pipe();
    for _ in 0..500 {
        pipeline.strlen(&key).append(&key, "x").strlen(&key);
    }
    pipeline
        .exec(&mut fixture.connect("node-0").unwrap())
        .unwrap();
    // A port thread reports what it has answered a little later.
    let page = eventually("the reads are counted", || {
        expect(addr, "/metrics", "_count{command=\"strlen\"} 1000\n")
    });
    check_with_promtool(&page);
    let figure = |name: &str| -> f64 {
        let name = format!("scatterback_node_request_seconds_{name} ");
        let value = page.lines().find_map(|line| line.strip_prefix(&name));
        value.expect(&name).parse().unwrap()
    };
    assert_eq!(figure(r#"count{command="append"}"#), 500.0);
    // A write's time includes its round trip to the backups.
    assert_eq!(figure(r#"bucket{command="append",le="0.00001"}"#), 0.0);
    assert!(figure(r#"sum{command="append"}"#) > 0.0);
}

#[test]
fn every_process_shows_its_version_and_commit() {
    let said = Command::new(PROGRAM).arg("--version").output().unwrap();
    let said = String::from_utf8(said.stdout).unwrap();
    let (version, build) = (
        env!("CARGO_PKG_VERSION"),
        said.trim_end().split_once(' ').unwrap().1,
    );
    let commit = build
        .strip_prefix(version)
        .unwrap()
        .trim_matches([' ', '(', ')']);
    // The test may have been built before the last commit was made, so any hash will do.
    assert!(
        commit.len() == 8 && u32::from_str_radix(commit, 16).is_ok(),
        "{said}"
    );

    let home = Home::new();
    let (code, said) = home.run(
        &format!("local up --detach --base-port {}", home.ports.first),
        "",
    );
    assert_eq!(code, 0, "{said}");
    // The first is the proxy.
    for port in [home.ports.first - 1, home.ports.first] {
        let mut server = connect(([127, 0, 0, 1], port).into(), Duration::from_secs(60)).unwrap();
        let info: String = redis::cmd("INFO").arg("server").query(&mut server).unwrap();
        let lines = format!("scatterback_version:{version}\r\nscatterback_commit:{commit}\r\n");
        assert!(info.contains(&lines), "{info}");
    }
    let cluster = Cluster::attach(home.dir.path()).unwrap();
    let metric = format!(r#"scatterback_build_info{{commit="{commit}",version="{version}"}} 1"#);
    for role in [Role::Node, Role::Coordinator] {
        expect(cluster.metrics_addrs(role)[0], "/metrics", &metric).unwrap();
    }
    let (_, status) = home.run("status", "");
    assert!(
        status.contains(&format!("\nVersion      {build}\n")),
        "{status}"
    );
}

#[test]
fn the_dashboard_asks_valid_questions_about_metrics_that_local_up_serves() {
    let home = Home::new();
    let (code, said) = home.run(
        &format!("local up --detach --base-port {}", home.ports.first),
        "",
    );
    assert_eq!(code, 0, "{said}");
    let mut proxy = connect(
        ([127, 0, 0, 1], home.ports.first - 1).into(),
        Duration::from_secs(60),
    )
    .unwrap();
    redis::Cmd::set("key", "value").exec(&mut proxy).unwrap();
    let config = home.dir.path().join("prometheus.yml");
    let check = |what, path: &Path| {
        let verdict = Command::new("promtool")
            .args(["check", what])
            .arg(path)
            .output();
        let verdict = verdict.unwrap();
        assert!(verdict.status.success(), "{verdict:?}");
    };
    check("config", &config);
    let config = std::fs::read_to_string(config).unwrap();
    let targets = config.split_whitespace().filter_map(|it| it.parse().ok());
    let targets: Vec<Addr> = targets.collect();
    assert_eq!(targets.len(), 6 + 3 + 1);
    assert!(
        said.contains(&format!("\n  Page     http://{}/\n", targets[0])),
        "{said}"
    );

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = panels.filter_map(|it| it["targets"].as_array()).flatten();
    let as_rule = |query: &Value| {
        let expr = query["expr"]
            .as_str()
            .unwrap()
            .replace("$__rate_interval", "1m");
        json!({ "record": "panel", "expr": expr })
    };
    let rules: Vec<_> = queries.map(as_rule).collect();
    assert!(rules.len() > 20);
    let path = home.dir.path().join("rules.json");
    let groups = json!({ "groups": [{ "name": "dashboard", "rules": rules }] });
    std::fs::write(&path, groups.to_string()).unwrap();
    check("rules", &path);

    // One of the metrics exists only after a recovery.
    let is_empty = |node: &usize| expect(targets[3 + node], "/metrics", "_node_keys 0\n").is_ok();
    let victim = &read_processes(home.dir.path()).unwrap()[(0..6).find(is_empty).unwrap()];
    kill_process(Pid::from_raw(victim.pid as i32).unwrap(), Signal::KILL).unwrap();
    let words = DASHBOARD.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|it| it.starts_with("scatterback_")) {
        eventually(name, || {
            let scrape = |&addr: &Addr| expect(addr, "/metrics", &format!("\n{name}")).ok();
            targets.iter().find_map(scrape).ok_or("no process has it")
        });
    }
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
pub fn expect(addr: Addr, path: &str, text: &str) -> anyhow::Result<String> {
    let (mut socket, mut response) = (TcpStream::connect(addr)?, String::new());
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut response)?;
    anyhow::ensure!(response.contains(text), "{response}");
    Ok(response.split_once("\r\n\r\n").unwrap().1.into())
}

fn check_with_promtool(page: &str) {
    // The list is made from the source, so a metric that is exported in a new way could be missed.
    for family in page.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
        let row = format!("| `{} |", family.replace(' ', "` | "));
        assert!(METRICS.contains(&row), "docs/metrics.md lacks {family}");
    }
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
