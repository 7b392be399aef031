//! `scatterback mirror`, to Valkey and to a second cluster.

mod ending;
mod libraries;

use crate::churn::{Churn, SESSION_LIFE, assert_alike};
use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, Ports, eventually};
use crate::running::Running;
use crate::snapshots::{empty_cluster, read_cluster, run, say, succeed, tool, write_every_type};
use crate::valkey::{Valkey, ValkeyCluster};
use redis::{Commands, cmd};
use rustix::process::Signal;
use scatterback::local::{Cluster, Settings};
use scatterback_protocol::Slot;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

const FINISHED: &str = "The copy is finished";
/// So many large writes are more than a node's feed keeps.
const FLOOD: usize = 1000;

#[test]
fn a_valkey_cluster_is_mirrored_to_while_masters_of_both_sides_and_the_tool_are_killed() {
    let (mut ours, mut theirs) = (empty_cluster(5), ValkeyCluster::start());
    let (from, to) = (ours.cluster.client_addrs(), [theirs.nodes[0].addr]);
    write_every_type(&mut ours.stock_client());
    libraries::load(from[0], "it", 7);
    let churn = Churn::start(from.clone());
    churn.await_writes(500);
    Running::start(&mut mirror(&from, &to, &[])).await_lag();
    std::thread::sleep(SESSION_LIFE);
    let mut running = Running::start(&mut mirror(&from, &to, &[]));
    running.await_lag();
    let victim = ours.owner("node-0", "{zset:20000}");
    ours.cluster.kill(&[&victim]).unwrap();
    churn.await_writes(500);
    ours.restart(&[victim]);
    theirs.kill_last_master();
    churn.await_writes(2000);
    succeed(&mut mirror(&[], &to, &["--compare"]));
    fails(mirror(&[], &to, &["--finish"]), "still being written");
    drop(churn);
    succeed(&mut mirror(&[], &to, &["--finish"]));
    running.await_end(0, FINISHED);
    assert_alike(&theirs.read(), &read_cluster(&ours));
    for key in ["a", "b", "c"] {
        assert_eq!(
            cmd("FCALL").arg(("it", 1, key)).query(&mut theirs.client()),
            Ok(7)
        );
    }
}

#[test]
fn a_lone_server_that_comes_back_empty_or_old_is_mended_and_the_metrics_show_the_lag() {
    let (source, mut valkey, ports) = (empty_cluster(4), Valkey::start(None), Ports::claim());
    let (from, to) = (source.cluster.client_addrs(), [valkey.addr]);
    let metrics = format!("127.0.0.1:{}", ports.first);
    let command = |more: &[&str]| mirror(&from, &to, &[&["--slots", "0-4095"], more].concat());
    let await_lag = |what, is_right: fn(f64) -> bool| {
        eventually(what, || {
            let (mut link, mut page) = (TcpStream::connect(&metrics)?, String::new());
            link.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            link.read_to_string(&mut page)?;
            let lag = page
                .lines()
                .find_map(|it| it.strip_prefix("scatterback_copy_lag_seconds "));
            let is_right = lag.is_some_and(|it| is_right(it.parse().unwrap()));
            is_right.then_some(()).ok_or(std::io::Error::other(page))
        })
    };
    say(
        &mut valkey.connection,
        "CONFIG SET maxmemory 1gb maxmemory-policy volatile-lru",
    );
    Running::start(&mut command(&[])).await_failure("noeviction");
    say(&mut valkey.connection, "CONFIG SET maxmemory 0");
    let churn = Churn::start(from.clone());
    Running::start(&mut command(&[])).await_lag();
    say(&mut valkey.connection, "SAVE");
    let mut running = Running::start(&mut command(&["--metrics-addr", &metrics]));
    running.await_lag();
    valkey.kill();
    await_lag("the lag grows", |it| it > 3.0);
    valkey.restart();
    running.await_saying("has gone back");
    await_lag("the lag falls", |it| it < 3.0);
    succeed(&mut command(&["--compare"]));

    std::fs::remove_file(valkey.dir.path().join("dump.rdb")).unwrap();
    running.signal(Signal::STOP);
    valkey.restart();
    running.signal(Signal::CONT);
    churn.await_writes(1000);
    drop(churn);
    succeed(&mut command(&["--finish"]));
    running.await_end(0, FINISHED);
    let mut expected = read_cluster(&source);
    expected.retain(|key, _| Slot::of(key).index() < 4096);
    assert_alike(&valkey.read(), &expected);
}

#[test]
fn two_mirrors_apply_each_change_once_although_they_race_and_die_and_so_do_masters() {
    let (mut source, mut target) = (Fixture::start(Settings::default()), empty_cluster(5));
    let (from, to) = (source.cluster.client_addrs(), target.cluster.client_addrs());
    let start = |slots| Running::start(&mut mirror(&from, &to, &["--slots", slots]));
    let churn = Churn::start(from.clone());
    let [mut low, mut high] = ["0-7999", "8000-16383"].map(start);
    low.await_lag();
    high.await_lag();

    drop(low);
    let rival = start("8000-16383");
    std::thread::sleep(SESSION_LIFE);
    high.await_failure("taken over");
    let mut low = start("0-7999");
    for side in [&mut source, &mut target] {
        churn.await_writes(1000);
        side.cluster.kill(&["node-1"]).unwrap();
        churn.await_writes(1000);
        side.restart(&["node-1"]);
    }
    low.await_lag();
    succeed(&mut mirror(&[], &to, &["--compare"]));
    drop(churn);
    succeed(&mut mirror(&[], &to, &["--finish"]));
    for tool in [low, rival] {
        // A new copy would hide a wrong change.
        assert!(!tool.await_end(0, FINISHED).contains("copied again"));
    }
    assert_alike(&read_cluster(&target), &read_cluster(&source));
}

#[test]
fn a_mirror_copies_a_slot_that_is_behind_but_keeps_its_copy_when_the_feed_or_the_cluster_is_another()
 {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to, slot) = (
        source.cluster.client_addrs(),
        [valkey.addr],
        Slot::of(b"a").to_string(),
    );
    let command = |from, more: &[&str]| mirror(from, &to, &[&["--slots", &slot], more].concat());
    let start = |more| Running::start(&mut command(&from, more));
    let (ours, theirs) = (&mut source.stock_client(), &mut valkey.connection);
    let await_keys = |theirs: &mut redis::Connection, expected: &[&str]| {
        eventually("the copy has these keys", || {
            let keys: Vec<String> = theirs.keys("{a}?").unwrap();
            (keys == expected).then_some(()).ok_or(keys)
        })
    };
    say(ours, "SET {a}1 ours");
    say(theirs, "SET {a}0 theirs");
    start(&[]).await_failure("--replace");
    Running::start(&mut mirror(&from, &from, &["--replace"])).await_failure("the same cluster");
    let running = start(&["--replace"]);
    await_keys(theirs, &["{a}1"]);
    // No script can run a command with so many words.
    say(ours, &format!("XADD {{a}}0 * {}", "1 ".repeat(8000)));
    say(ours, "DEL {a}1");
    await_keys(theirs, &["{a}0"]);
    succeed(&mut command(&from, &["--compare"]));
    for damage in ["PEXPIRE {a}0 9000000", "DEL {a}0", "SET {a}0 text"] {
        say(theirs, damage);
        fails(command(&from, &["--compare"]), "such as \"{a}0\"");
    }
    say(theirs, "RENAME {a}0 {a}9");
    fails(command(&from, &["--compare"]), "2 of 2 keys differ");
    say(theirs, "RENAME {a}9 {a}0");
    drop(running);

    say(ours, "RENAME {a}0 {a}2");
    let flood = format!("SET {{a}}2 {}", "x".repeat(16_000));
    (0..FLOOD).for_each(|_| say(ours, &flood));
    let running = start(&[]);
    await_keys(theirs, &["{a}2"]);
    eventually("it says why", || {
        running
            .said()
            .contains("copied again")
            .then_some(())
            .ok_or(running.said())
    });

    let node = &mut source.connect("node-0").unwrap();
    say(node, "FEED OFF");
    running.await_failure("--copy-again");
    say(ours, "RENAME {a}2 {a}3");
    say(node, "FEED ON");
    start(&["--replace"]).await_failure("--copy-again");
    let stranger = empty_cluster(4);
    let strangers = stranger.cluster.client_addrs();
    Running::start(&mut command(&strangers, &["--replace"])).await_failure("another cluster");
    await_keys(theirs, &["{a}2"]);

    say(ours, "EXPIRE {a}3 9000");
    libraries::load(from[0], "f", 7);
    let mut running = start(&["--copy-again"]);
    running.await_lag();
    succeed(&mut command(&from, &["--compare"]));
    drop((running, source));
    succeed(&mut command(&from, &["--promote"]));
    assert_eq!(theirs.keys("*"), Ok(vec!["{a}3".to_owned()]));
    assert!((8000..=9000).contains(&theirs.ttl::<_, i64>("{a}3").unwrap()));
    assert_eq!(cmd("FCALL").arg(("f", 0)).query(theirs), Ok(7));
}

#[test]
fn a_mirror_logs_in_over_tls_on_both_sides() {
    let homes = [Home::new(), Home::new()];
    let clusters = homes.each_ref().map(|home| {
        let settings = Settings {
            nodes: 4,
            base_port: home.ports.first,
            tls: true,
            auth: true,
            ..Settings::default()
        };
        Cluster::start(PROGRAM.as_ref(), home.dir.path(), &settings).unwrap()
    });
    let to = format!("rediss://read-write@{}", clusters[1].client_addrs()[0]);
    for (password, expected) in [
        ("passwords/admin", "WRONGPASS"),
        ("passwords/read-write", "behind"),
    ] {
        let words = ["--to", &to, "--user", "admin", "--slots", "7"];
        let mut command = tool("mirror", &clusters[0].client_addrs(), &words);
        for (flag, side, file) in [
            ("--ca-file", 0, "tls/client-ca.pem"),
            ("--password-file", 0, "passwords/admin"),
            ("--to-ca-file", 1, "tls/client-ca.pem"),
            ("--to-password-file", 1, password),
        ] {
            command.arg(flag).arg(homes[side].dir.path().join(file));
        }
        let running = Running::start(&mut command);
        eventually(expected, || {
            running
                .said()
                .contains(expected)
                .then_some(())
                .ok_or(running.said())
        });
    }
}

fn mirror(from: &[SocketAddr], to: &[SocketAddr], words: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg("mirror").args(words);
    for (flag, addrs) in [("--cluster", from), ("--to", to)] {
        command.args(addrs.iter().flat_map(|it| [flag.into(), it.to_string()]));
    }
    command
}

/// Of the slot of `{a}`.
fn small_mirror(from: &[SocketAddr], to: SocketAddr, flags: &str) -> Command {
    let mut command = mirror(from, &[to], &["--slots", &Slot::of(b"a").to_string()]);
    command.args(flags.split_whitespace());
    command
}

#[track_caller]
fn fails(mut command: Command, text: &str) {
    let (code, said) = run(&mut command);
    assert!(code == 1 && said.contains(text), "{said}");
}
