//! The command line and the client port, as a user meets them.

use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, eventually};
use crate::traffic::connect;
use redis::Cmd;
use rustix::process::{Pid, Signal, kill_process};
use scatterback::local::{Cluster, Durability, Process, Settings};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

#[test]
fn a_stopped_cluster_comes_back_with_its_data() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut fixture = Fixture::start(Settings {
            durability,
            ..Settings::default()
        });
        let traffic = fixture.traffic();
        for _ in 0..2 {
            fixture.cluster.stop().unwrap();
            fixture.cluster =
                Cluster::start(PROGRAM.as_ref(), fixture.home.dir.path(), &fixture.settings)
                    .unwrap();
            fixture.check_data();
        }
        traffic.check();
    }
}

#[test]
fn ctrl_c_stops_everything_and_the_settings_stay() {
    let home = Home::new();
    let words = format!(
        "local up --nodes 4 --failure-timeout 1s --base-port {}",
        home.ports.first
    );
    let mut up = home.command(&words).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| {
        line.unwrap()
            .ends_with(&format!("redis-cli -c -p {}", home.ports.first))
    }));
    assert_one_line(home.run("local up", ""), "is running");
    kill_process(Pid::from_child(&up), Signal::INT).unwrap();
    assert!(up.wait().unwrap().success());
    assert!(
        processes(&home)
            .iter()
            .all(|process| !is_listening(process))
    );

    assert_one_line(home.run("local up --nodes 5", ""), "--nodes");
    assert_eq!(home.run("local up --detach", "").0, 0);
    let status: serde_json::Value = serde_json::from_str(&home.run("status --json", "").1).unwrap();
    assert_eq!(
        (
            status["nodes"].as_array().unwrap().len(),
            &status["slots_served"]
        ),
        (4, &16_384.into())
    );
}

#[test]
fn down_stops_a_restarted_process_and_spares_a_stranger_with_its_pid() {
    let home = Home::new();
    assert_eq!(
        home.run(
            &format!("local up --detach --base-port {}", home.ports.first),
            ""
        )
        .0,
        0
    );
    let mut all = processes(&home);
    kill_process(Pid::from_raw(all[0].pid as i32).unwrap(), Signal::KILL).unwrap();
    eventually("it is gone", || {
        if is_listening(&all[0]) {
            Err(())
        } else {
            Ok(())
        }
    });
    let mut again = Command::new(&all[0].argv[0])
        .args(&all[0].argv[1..])
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    eventually("it is back", || TcpStream::connect(all[0].peer_addr));
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    all[0].pid = stranger.id();
    std::fs::write(
        home.dir.path().join("cluster.json"),
        serde_json::json!({ "processes": all }).to_string(),
    )
    .unwrap();

    assert_eq!(home.run("local down", "").0, 0);
    assert!(all.iter().all(|process| !is_listening(process)));
    assert!(again.wait().unwrap().success());
    assert!(stranger.wait().unwrap().success());
}

#[test]
fn up_overwrites_no_file_that_is_not_its_own() {
    for name in [
        "settings.json",
        "cluster.json",
        "prometheus.yml",
        "proxy.json",
    ] {
        let home = Home::new();
        let path = home.dir.path().join(name);
        std::fs::write(&path, r#"{"theme": "dark"}"#).unwrap();
        let words = format!("local up --detach --base-port {}", home.ports.first);
        assert_one_line(home.run(&words, ""), "would be overwritten");
        assert_eq!(std::fs::read(&path).unwrap(), br#"{"theme": "dark"}"#);
        assert_eq!(std::fs::read_dir(home.dir.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_file_or_folder_whose_name_ends_in_new_is_not_taken_for_a_draft() {
    let home = Home::new();
    let paths = [
        "settings.json.new",
        "cluster.json.new",
        "tls/authority.new/notes",
    ];
    let paths = paths.map(|name| home.dir.path().join(name));
    for path in &paths {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "mine").unwrap();
    }
    let words = format!("local up --detach --tls --base-port {}", home.ports.first);
    assert_eq!(home.run(&words, "").0, 0);
    assert!(home.dir.path().join("tls/authority").exists());
    let found = paths.map(|path| std::fs::read_to_string(path).unwrap_or_default());
    assert_eq!(found, ["mine"; 3]);
}

#[test]
fn down_in_a_copy_of_the_folder_spares_the_original() {
    let (home, copy) = (Home::new(), Home::new());
    let words = format!("local up --detach --base-port {}", home.ports.first);
    assert_eq!(home.run(&words, "").0, 0);
    for name in ["cluster.json", "settings.json", "proxy.json"] {
        std::fs::copy(home.dir.path().join(name), copy.dir.path().join(name)).unwrap();
    }
    let said = copy.run("local down", "");
    assert!(processes(&home).iter().all(is_listening));
    assert_one_line(said, "is a copy of");
}

#[test]
fn a_mistake_gets_one_clear_line() {
    let home = Home::new();
    let (port, taken) = (home.ports.first, home.ports.first + 2);
    let _squatter = TcpListener::bind(("127.0.0.1", taken)).unwrap();
    assert_one_line(
        home.run(&format!("local up --base-port {port}"), ""),
        &format!("port {taken} is taken"),
    );
    for (words, expected) in [
        ("local up --memory lots", "--memory"),
        ("local up --memory 1MiB", "--memory"),
        ("local up --segment-size 1GiB", "16MiB"),
        ("local up --nodes 1", "--nodes"),
        ("local up --nodse 3", "--nodes"),
        ("local up --durability tape", "disk, memory"),
        ("local down", "no cluster"),
        ("status", "no cluster"),
    ] {
        assert_one_line(home.run(words, ""), expected);
    }
}

#[test]
fn a_client_that_floods_or_babbles_harms_nobody_else() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let (addr, (key, value)) = (fixture.cluster.client_addrs()[0], fixture.key_on("node-0"));
    let mut babbler = TcpStream::connect(addr).unwrap();
    babbler.write_all(b"*1\r\n$x\r\n").unwrap();
    let mut farewell = String::new();
    babbler.read_to_string(&mut farewell).unwrap();
    assert!(farewell.starts_with("-ERR"), "{farewell}");

    // Far more in both directions than the sockets hold, so the node must stop reading and start
    // again.
    const REQUESTS: usize = 300_000;
    let mut flooder = TcpStream::connect(addr).unwrap();
    flooder
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    let (mut writer, requests) = (
        flooder.try_clone().unwrap(),
        Cmd::get(&key).get_packed_command().repeat(REQUESTS),
    );
    let writing = std::thread::spawn(move || writer.write_all(&requests).unwrap());
    let mut bystander = connect(addr, Duration::from_secs(60)).unwrap();
    for _ in 0..200 {
        assert_eq!(
            Cmd::get(&key).query::<String>(&mut bystander).unwrap(),
            value
        );
    }
    let expected = format!("${}\r\n{value}\r\n", value.len())
        .repeat(100)
        .into_bytes();
    let mut replies = vec![0; expected.len()];
    for _ in 0..REQUESTS / 100 {
        flooder.read_exact(&mut replies).unwrap();
        assert!(replies == expected);
    }
    writing.join().unwrap();
}

#[track_caller]
fn assert_one_line((code, text): (i32, String), expected: &str) {
    assert!(
        code != 0 && text.lines().count() == 1 && text.contains(expected),
        "{code}: {text}"
    );
}

fn processes(home: &Home) -> Vec<Process> {
    let file = std::fs::read(home.dir.path().join("cluster.json")).unwrap();
    serde_json::from_value(
        serde_json::from_slice::<serde_json::Value>(&file).unwrap()["processes"].take(),
    )
    .unwrap()
}

fn is_listening(process: &Process) -> bool {
    TcpStream::connect(process.peer_addr).is_ok()
}

#[test]
fn a_limit_of_0_keeps_memory_out_of_a_core_dump_that_is_made_all_the_same() {
    // The error quotes the file, which is no TOML.
    let script = r#"ulimit -c 0; exec "$0" generate /proc/self/coredump_filter"#;
    let output = Command::new("sh")
        .args(["-c", script, PROGRAM])
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("00000000"),
        "{output:?}"
    );
}

#[test]
fn a_paused_child_has_no_running_thread() {
    let fixture = crate::fixture::Fixture::start(scatterback::local::Settings::default());
    let pid = fixture.cluster.nodes()[0].pid;
    for _ in 0..200 {
        fixture.cluster.pause("node-0").unwrap();
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).unwrap() {
            let stat = std::fs::read_to_string(thread.unwrap().path().join("stat")).unwrap();
            assert!(stat.contains(") T "), "{stat}");
        }
        fixture.cluster.resume("node-0").unwrap();
    }
}
