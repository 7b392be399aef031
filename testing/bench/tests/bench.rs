//! Each benchmark, at a small size. They check every answer themselves, and fail on a wrong one.

use rustix::process::{Pid, Signal, kill_process};
use scatterback::local::{Cluster, Settings, try_port};
use serde_json::Value;
use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_scatterback-bench");

#[test]
fn recovery_reports_a_freeze_and_draws_it() {
    for fault in ["kill", "freeze"] {
        let flags = format!(
            "recovery --nodes 6 --size 10MB --segment-size 256KiB --rate 2000 --fault {fault}"
        );
        let (report, folder) = bench(&format!("{flags} --overwrite --warm-up-seconds 1"));
        let figure = |name: &str| report.pointer(name).and_then(Value::as_f64).unwrap();
        assert!(
            figure("/sample_keys") > 0.0 && figure("/log_bytes") > figure("/dead_bytes"),
            "{report}"
        );
        assert!(
            figure("/phases/declared_ms") < figure("/sample_back_ms"),
            "{report}"
        );
        assert!(
            figure("/sample_back_ms") <= figure("/all_back_ms"),
            "{report}"
        );
        let phases = ["declared", "answering", "replayed"];
        let [declared, answering, replayed] = phases.map(|it| figure(&format!("/phases/{it}_ms")));
        assert!(declared < answering && answering <= replayed, "{report}");
        assert_eq!(report["requests_unanswered"], 0);
        let picture = std::fs::read_to_string(folder.path().join("recovery.svg")).unwrap();
        assert!(picture.starts_with("<svg"));
        assert!(picture.contains("any key answers") && picture.contains("all in memory"));
    }
}

/// The benchmark fails unless every value is right afterwards, and has three copies again.
#[test]
fn a_whole_rack_fails_under_load_with_the_active_coordinator_and_nothing_is_lost() {
    for fault in ["kill", "freeze"] {
        let flags = "recovery --nodes 16 --racks 4 --size 5MB --segment-size 64KiB --rate 2000";
        let (report, _) = bench(&format!("{flags} --warm-up-seconds 1 --fault {fault}"));
        assert_eq!(report["dead_nodes"], 4);
        assert_eq!(report["requests_unanswered"], 0);
    }
}

/// The benchmark fails on a wrong answer, and unless the accounts add up.
#[test]
fn each_kind_of_request_is_answered_again_after_an_overload_with_a_crash() {
    let flags = "--nodes 5 --keys 2000 --clients 200 --seconds 2 --peak-seconds 0.3";
    let (report, _) = bench(&format!("overload {flags}"));
    let runs = report["runs"].as_array().unwrap();
    assert_eq!(runs.len(), 3);
    for run in runs {
        let last = run["windows"].as_array().unwrap().last().unwrap();
        assert!(last["done"].as_f64() > Some(0.0), "{run}");
    }
}

#[test]
fn payments_add_up_at_two_proxies_and_at_rust_clients() {
    for proxies in [2, 0] {
        let flags = "payments --scenes zipf,hot,overwrite --clients 64 --seconds 1";
        let (report, _) = bench(&format!("{flags} --proxies {proxies}"));
        let rates = (0..3).map(|scene| report[scene]["per_second"].as_f64());
        assert!(rates.min_by(|a, b| a.partial_cmp(b).unwrap()) > Some(Some(0.0)));
    }
}

#[test]
fn traffic_reports_reads_and_writes() {
    let (report, _) = bench("traffic --mix ycsb-a --nodes 4 --keys 1000 --rate 1000 --seconds 1");
    assert!(
        report["reads"]["count"].as_u64() > Some(0) && report["writes"]["count"].as_u64() > Some(0)
    );
    assert_eq!(
        (&report["failed"], &report["exactly_once"]),
        (&0.into(), &true.into())
    );
}

#[test]
fn traffic_is_measured_again_during_snapshots() {
    let (report, _) = bench("traffic --nodes 4 --keys 1000 --rate 1000 --seconds 1 --snapshots .");
    let during = &report["with_snapshots"];
    assert!(
        during["reads"]["count"].as_u64() > Some(0)
            && during["taken"]["bytes_per_second"].as_u64() > Some(0)
            && during["failed"] == 0,
        "{report}"
    );
}

#[test]
fn traffic_runs_against_a_valkey_cluster() {
    let flags =
        "traffic --mix ycsb-a --nodes 4 --keys 1000 --rate 1000 --seconds 1 --json --valkey";
    let (output, _) = run_bench(flags.split(' ').chain([valkey_server().as_str()]));
    let report: Value = serde_json::from_str(&output).unwrap();
    assert!(
        report["reads"]["count"].as_u64() > Some(0) && report["writes"]["count"].as_u64() > Some(0)
    );
    assert_eq!(
        (&report["failed"], &report["exactly_once"]),
        (&0.into(), &false.into())
    );
}

#[test]
fn compare_finds_no_write_lost_with_a_master() {
    let (output, _) = run_bench("compare loss --fault kill --rate 200".split(' '));
    assert!(
        output.contains("writes lost: 0\n") && !output.contains("answered OK: 0\n"),
        "{output}"
    );
}

#[test]
fn compare_times_a_freeze_and_the_replay_behind_it() {
    let (output, _) = run_bench("compare freeze --masters 5 --size 10MB".split(' '));
    let seconds = |line: &str| line.split_once(", s: ")?.1.parse::<f64>().ok();
    let times: Vec<_> = output.lines().filter_map(seconds).collect();
    assert!(times.len() == 3 && times.is_sorted(), "{output}");
}

#[test]
fn limits_measures_every_case() {
    let (report, _) = bench("limits --nodes 4 --keys 1000 --connections 100 --seconds 0.3");
    assert!(
        report["waits"]
            .as_array()
            .unwrap()
            .iter()
            .all(|row| row[1]["count"].as_u64() > Some(0))
    );
    assert!(
        report["rates"]
            .as_array()
            .unwrap()
            .iter()
            .all(|row| row[1].as_u64() > Some(0))
    );
}

#[test]
fn churn_overwrites_a_full_master_without_an_error() {
    let (report, _) =
        bench("churn --cases shift-even,steady --memory 16MiB --segment-size 256KiB --times 4");
    let figure = |name: &str| report.pointer(name).and_then(Value::as_f64).unwrap();
    assert!(
        figure("/floods/0/full/live_percent") >= 90.0 && figure("/steady/live_percent") >= 90.0,
        "{report}"
    );
    assert!(
        figure("/floods/0/full/amplification") > 1.0 && figure("/steady/turns/cleaning") > 0.0,
        "{report}"
    );
}

#[test]
fn chaos_finds_nothing_wrong() {
    let (report, _) = bench("chaos --seed 1 --seconds 15 --rate 1000");
    assert!(
        ["writes_saved", "increments", "transfers"]
            .iter()
            .all(|name| report[name].as_u64() > Some(0))
    );
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[test]
fn chaos_finds_nothing_wrong_under_tls() {
    let (report, _) = bench("chaos --seed 2 --seconds 10 --rate 1000 --tls");
    assert!(
        report["writes_saved"].as_u64() > Some(0)
            && !report["faults"].as_object().unwrap().is_empty()
    );
}

#[test]
fn chaos_finds_nothing_wrong_behind_the_proxy() {
    let (report, _) = bench("chaos --seed 3 --seconds 15 --rate 200 --proxy");
    for name in [
        "foreseen_replies",
        "shared_operations",
        "watched_commits",
        "pops",
    ] {
        assert!(report["proxy"][name].as_u64() > Some(0), "{report}");
    }
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[test]
fn stock_clients_count_exactly_through_the_proxy() {
    let (report, _) = bench("sidecar clients --together --faults kill,pause");
    let rows = report.as_array().unwrap();
    assert!(rows.len() == 10 && rows.iter().all(|row| row["increments"].as_u64() > Some(0)));
}

#[test]
fn sidecar_speed_measures_both_ways() {
    let (report, _) = bench("sidecar speed --seconds 0.1 --rounds 1");
    assert!(
        report[0]["proxied"]["gets_per_second"].as_f64() > Some(0.0),
        "{report}"
    );
}

#[test]
fn operations_leave_the_cluster_even_and_lose_nothing() {
    let steps = "grow,heat,drain,crash,big-slot";
    let flags = "--nodes 5 --size 4MB --segment-size 64KiB --rate 400 --crashes 5";
    let (report, _) = bench(&format!("operations --steps {steps} {flags}"));
    let crashes = &report["steps"][3];
    assert!(
        crashes["nodes"] == 10 && crashes["uneven_percent"].as_f64() <= Some(10.0),
        "{report}"
    );
    assert!(
        crashes["ranges"].as_u64() < Some(200) && report["writes_saved"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn witness_names_the_master_that_someone_else_stopped() {
    // The benchmarks' own clusters take ports from 12,000 up.
    let is_free = |port| try_port(([127, 0, 0, 1], port).into()).is_ok();
    let mut first_ports = (9_900..10_000).step_by(10);
    let settings = Settings {
        nodes: 6,
        base_port: first_ports
            .find(|&first| (first..first + 10).all(is_free))
            .unwrap(),
        segment_bytes: 64 << 10,
        failure_timeout: Duration::from_secs(1),
        ..Settings::default()
    };
    let folder = TempDir::new().unwrap();
    let mut cluster = Cluster::start(PROGRAM.as_ref(), folder.path(), &settings).unwrap();
    let (seed, victim) = (
        cluster.nodes()[0].client_addr.unwrap(),
        cluster.nodes()[1].clone(),
    );
    let flags =
        format!("witness --cluster {seed} --size 2MB --rate 1000 --history-rate 500 --json");
    let mut command = Command::new(PROGRAM);
    let mut child = command
        .args(flags.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(progress.any(|line| line.contains("Faults may begin")));
    // With its watcher's report, the freeze would be too short to count as an outage.
    kill_process(cluster.watcher_of(&victim.name).unwrap(), Signal::KILL).unwrap();
    cluster.kill(&[&victim.name]).unwrap();
    let victim = victim.client_addr.unwrap().to_string();
    assert!(progress.any(|line| line.contains(&victim)));
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let report: Value = serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap();
    assert!(
        report["outages"]
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|it| it["freezes"].as_array().unwrap())
            .any(|it| it["master"] == victim.as_str() && it["length_ms"].is_u64()),
        "{report}"
    );
    assert!(
        report["history"]["writes_saved"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn drill_charges_a_freeze_to_every_class_of_the_failed_masters_keys() {
    let is_free = |port| try_port(([127, 0, 0, 1], port).into()).is_ok();
    let base_port = (9_800..9_900)
        .step_by(10)
        .find(|&first| (first..first + 10).all(is_free))
        .unwrap();
    let settings = Settings {
        nodes: 6,
        base_port,
        segment_bytes: 64 << 10,
        failure_timeout: Duration::from_secs(5),
        ..Settings::default()
    };
    let folder = TempDir::new().unwrap();
    let mut cluster = Cluster::start(PROGRAM.as_ref(), folder.path(), &settings).unwrap();
    let (seed, victim) = (cluster.client_addrs()[0], cluster.nodes()[1].clone());
    let start = |flags: String| {
        let mut command = Command::new(PROGRAM);
        command.args(flags.split(' ')).current_dir(&folder);
        Running(command.stdout(Stdio::piped()).spawn().unwrap())
    };
    let proxy = format!("127.0.0.1:{}", base_port + 9);
    let _proxy = start(format!(
        "proxy --cluster {seed} --listen {proxy} --split-writes"
    ));
    while TcpStream::connect(&proxy).is_err() {
        sleep(Duration::from_millis(10));
    }
    let mut load = start(format!(
        "drill load --cluster {seed} --proxy {proxy} --record record --size 10MB --rate 2000 \
         --connections 500 --seconds 5 --history-rate 200 --sessions"
    ));
    let progress = BufReader::new(load.0.stdout.take().unwrap());
    let mut progress = progress.lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("Faults may begin")));
    sleep(Duration::from_secs(1));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    // Without its watcher's report, the node's keys wait for a verdict by its pulse, after 700 ms.
    kill_process(cluster.watcher_of(&victim.name).unwrap(), Signal::KILL).unwrap();
    cluster.kill(&[&victim.name]).unwrap();
    assert!(progress.any(|line| line.contains("No answer was wrong")));

    let fault = format!("{now} kill {}={}", victim.name, victim.client_addr.unwrap());
    fs::write(folder.path().join("faults"), fault).unwrap();
    let logs = fs::read_dir(cluster.dir().join("logs")).unwrap();
    let logs: Vec<_> = logs
        .map(|file| file.unwrap().path().display().to_string())
        .collect();
    let flags = "drill report record --faults faults --rows rows --logs";
    let mut report = start(format!("{flags} {}", logs.join(",")));
    assert!(report.0.wait().unwrap().success());
    let rows = fs::read_to_string(folder.path().join("rows")).unwrap();
    let (names, figures) = rows.trim_end().split_once('\n').unwrap();
    let row: HashMap<_, _> = names.split(',').zip(figures.split(',')).collect();
    for class in ["recent", "read_only", "cold", "absent", "new", "overwrite"] {
        let freeze_ms = row[&*format!("{class}_ms")].parse::<u64>();
        assert!(freeze_ms.is_ok_and(|ms| ms > 400), "{rows}");
    }
    assert_eq!(row["deaths"], "1", "{rows}");
}

/// A process that is killed when the test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the report, and the folder that it ran in.
fn bench(arguments: &str) -> (Value, TempDir) {
    let (output, folder) = run_bench(arguments.split(' ').chain(["--json"]));
    (serde_json::from_str(&output).unwrap(), folder)
}

fn run_bench<'a>(arguments: impl Iterator<Item = &'a str>) -> (String, TempDir) {
    let folder = TempDir::new().unwrap();
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments)
        .current_dir(&folder)
        .stderr(Stdio::inherit());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed");
    (String::from_utf8(output.stdout).unwrap(), folder)
}

fn valkey_server() -> String {
    let installed = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../target/tools/valkey-server"
    );
    std::env::var("VALKEY_SERVER").unwrap_or(installed.into())
}
