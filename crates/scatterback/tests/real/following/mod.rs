//! `scatterback follow`, with Valkey as the source.

mod choices;
mod fences;
mod guards;
mod heirs;
mod relays;
mod running;
mod scene;
mod storm;
mod switching;

use crate::harness::eventually;
use crate::snapshots::{
    OnDrop, assert_same, empty_cluster, read_cluster, run, say, succeed, sum, tool,
    write_every_type,
};
use crate::traffic::connect;
use crate::valkey::{Valkey, ValkeyCluster};
use redis::cmd;
use running::Running;
use rustix::process::Signal;
use scatterback_protocol::Slot;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tempfile::NamedTempFile;

const FOLLOWS: &str = "All slots are copied";
const FINISHED: &str = "The copy is finished";
const LIBRARY: &str = "#!lua name=it\nredis.register_function('f', function() return 7 end)";

#[test]
fn a_lone_server_is_followed_exactly_while_the_tool_its_link_and_a_master_are_killed() {
    let mut source = Valkey::start_with(None, "--repl-backlog-size 256mb");
    let (mut target, from) = (empty_cluster(5), source.addr);
    let (to, is_over) = (target.cluster.client_addrs(), AtomicBool::new(false));
    let follow = |flags| command(from, &to, flags);
    write_every_type(&mut source.connection);
    let many = Vec::from_iter(0..70_000);
    cmd("SADD")
        .arg(("many", many))
        .exec(&mut source.connection)
        .unwrap();
    let trades = std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        let trades = scope.spawn(|| trade(from, &is_over));
        drop(run_until("Copying", follow("")));
        let first = run_until(FOLLOWS, follow(""));
        let victim = target.owner("node-0", "trades");
        target.cluster.kill(&[victim]).unwrap();
        await_saved(&mut source);
        drop(first);
        // The first deadlines are long past when the target hears of them.
        let renewed = "redis.call('SET', 'session', 1, 'PX', 50) redis.call('PEXPIRE', 'session', 9e6)
            redis.call('HSETEX', 'cart', 'PX', 50, 'FIELDS', 1, 'f', 1) redis.call('HPERSIST', 'cart', 'FIELDS', 1, 'f')";
        let pipe = &mut redis::pipe();
        pipe.cmd("EVAL").arg((renewed, 0));
        pipe.cmd("FUNCTION").arg(("LOAD", LIBRARY));
        pipe.rpush("long", Vec::from_iter(0..140_000));
        pipe.cmd("XADD").arg(("wide", "*", vec![1; 8000]));
        pipe.cmd("SORT")
            .arg(("numbers:100", "BY", "purse:*", "STORE", "sorted"));
        pipe.rename("zset:20000", "board")
            .exec(&mut source.connection)
            .unwrap();
        let mut second = run_until(FOLLOWS, follow(""));
        say(&mut source.connection, "CLIENT KILL TYPE replica");
        await_saved(&mut source);
        second.await_saying("It is safe to switch");
        succeed(&mut follow("--switch"));
        assert!(!second.await_end(0, FINISHED).contains("Copying"));
        trades.join().unwrap()
    });
    let expected = source.read();
    assert!(sum(&expected, "trades") == trades && expected.contains_key(&b"session"[..]));
    let keys = expected.keys().cloned().collect();
    assert_same(
        &crate::snapshots::read(&mut target.stock_client(), keys),
        &expected,
    );
    assert_eq!(
        cmd("FCALL")
            .arg(("f", 1, "k"))
            .query(&mut target.stock_client()),
        Ok(7)
    );
}

#[test]
fn a_cluster_is_followed_through_a_failover_and_a_migration() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    say(
        &mut source.nodes[1].connection,
        "CONFIG SET repl-diskless-sync no",
    );
    let (mut counting, is_over) = (source.client(), AtomicBool::new(false));
    let parts = ["--slots 0-5000", "--slots 5001-16383"];
    let parts = parts.map(|slots| run_until(FOLLOWS, command(from, &to, slots)));
    std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        scope.spawn(|| {
            for count in (0..).take_while(|_| !is_over.load(Relaxed)) {
                drop(
                    cmd("INCR")
                        .arg(["a", "b", "c"][count % 3])
                        .exec(&mut counting),
                );
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        for line in [
            "HSETEX {b}h EX 9000 FIELDS 1 f 1",
            "ZADD {b}z 1 m",
            "SET {c}s 1 EX 9000",
        ] {
            say(&mut source.client(), line);
        }
        // A follower that does not keep up holds up no resharding.
        parts.iter().for_each(Running::pause);
        source.migrate(Slot::of(b"b"), [0, 1], || {});
        parts.iter().for_each(|it| it.signal(Signal::CONT));
        source.kill_last_master();
        succeed(&mut command(from, &to, "--compare"));
    });
    source.migrate(Slot::of(b"c"), [1, 0], || {
        fails(command(from, &to, "--switch"), "is migrating a slot")
    });
    succeed(&mut command(from, &to, "--switch"));
    for part in parts {
        assert!(part.await_end(0, FINISHED).contains(" in 1 slots"));
    }
    assert_same(&read_cluster(&target), &source.read());
    for key in ["a", "b", "c"] {
        let refusal = cmd("INCR").arg(key).exec(&mut source.client()).unwrap_err();
        assert_eq!(refusal.code(), Some("NOREPLICAS"));
    }
}

#[test]
fn another_program_at_a_dead_masters_address_is_outwaited() {
    let (mut source, target) = (Valkey::start(None), empty_cluster(4));
    let mut running = run_until(
        FOLLOWS,
        command(source.addr, &target.cluster.client_addrs(), "--slots 7"),
    );
    source.kill();
    let stranger = eventually("the address is free", || TcpListener::bind(source.addr));
    stranger.set_nonblocking(true).unwrap();
    for _ in 0..3 {
        eventually("the tool asks the stranger", || {
            running.assert_alive();
            let (mut link, mut request) = (stranger.accept()?.0, [0; 64]);
            link.set_read_timeout(Some(Duration::from_secs(1)))?;
            loop {
                let bytes = link.read(&mut request)?;
                if request[..bytes].ends_with(b"replication\r\n") {
                    return link.write_all(b"+hello\r\n");
                }
                link.write_all(b"-ERR unknown subcommand 'CLUSTER'\r\n")?;
            }
        });
    }
}

#[test]
fn what_cannot_be_followed_is_named_and_no_other_data_is_destroyed_unasked() {
    let mut source = Valkey::start_with(None, "--enable-debug-command yes");
    let (target, from) = (empty_cluster(4), source.addr);
    let (to, ours) = (target.cluster.client_addrs(), &mut target.stock_client());
    let password = NamedTempFile::new().unwrap();
    std::fs::write(&password, "\u{feff}secret\r\n").unwrap();
    let rights = "+@read +psync +replconf +info +cluster +time +multi +exec +function|dump";
    say(
        &mut source.connection,
        &format!("ACL SETUSER copier on >secret %R~* {rights}"),
    );
    let follow = |flags: &str| {
        let mut command = command(format!("redis://copier@{from}"), &to, flags);
        command.args([
            "--slots",
            &Slot::of(b"a").to_string(),
            "--from-password-file",
        ]);
        command.arg(password.path());
        command
    };
    let exist = |keys: &[&str]| {
        cmd("EXISTS")
            .arg(keys)
            .query::<usize>(&mut target.stock_client())
            .unwrap()
    };

    for line in [
        "SELECT 3",
        "SET {a}far 1",
        "SELECT 0",
        "SET {a}1 1 EX 9000",
        "SET outside 1",
    ] {
        say(&mut source.connection, line);
    }
    for flags in ["--dry-run", ""] {
        fails(follow(flags), "\"{a}far\": it is in database 3");
    }
    say(ours, "SET b 1");
    fails(command(from, &to, ""), "it has keys already, such as \"b\"");
    say(&mut source.connection, "FLUSHALL");
    let running = run_until(FOLLOWS, follow(""));
    for line in ["SELECT 3", "SET far 1", "FLUSHDB", "SELECT 0", "SET {a}1 1"] {
        say(&mut source.connection, line);
    }
    running.await_failure("SET \"far\": it is for database 3");

    let running = run_until(FOLLOWS, follow(""));
    say(&mut source.connection, "FLUSHALL");
    await_saved(&mut source);
    assert_eq!(exist(&["{a}1"]), 0);
    say(ours, "SET {a}foreign 1");
    say(&mut source.connection, "FLUSHALL");
    running.await_failure("1 of its keys are someone else's");
    assert_eq!(exist(&["{a}foreign"]), 1);

    say(&mut source.connection, "SET {a}1 1 EX 9000");
    let running = run_until(FOLLOWS, follow("--replace"));
    await_saved(&mut source);
    assert_eq!((exist(&["{a}foreign"]), exist(&["b"])), (0, 1));
    succeed(&mut follow("--compare"));
    fails(follow("--switch"), "NOPERM");
    let held: i64 = cmd("PEXPIRETIME").arg("{a}1").query(ours).unwrap();
    say(ours, &format!("PEXPIREAT {{a}}1 {}", held + 1));
    fails(follow("--compare"), "such as \"{a}1\"");
    drop(running);

    // So it looks after a restart without its data.
    say(&mut source.connection, "FLUSHALL");
    say(&mut source.connection, "DEBUG CHANGE-REPL-ID");
    fails(follow(""), "may have the only copy");
    assert_eq!(run(&mut follow("--promote")).0, 0);
    assert!((1..=9000).contains(&cmd("TTL").arg("{a}1").query::<i64>(ours).unwrap()));
    assert_eq!(read_cluster(&target).len(), 2);
}

fn command(from: impl ToString, to: &[SocketAddr], flags: &str) -> Command {
    let mut command = tool("follow", to, &["--from", &from.to_string()]);
    command.args(flags.split_whitespace());
    command
}

#[track_caller]
fn fails(mut command: Command, text: &str) {
    let (code, said) = run(&mut command);
    assert!(code == 1 && said.contains(text), "{said}");
}

/// `follow` confirms to its master only what the cluster has saved, and never the last byte.
fn await_saved(source: &mut Valkey) {
    let mut info = |name| {
        let all: redis::InfoDict = cmd("INFO").query(&mut source.connection).unwrap();
        all.get::<String>(name).unwrap_or_default()
    };
    let end: u64 = info("master_repl_offset").parse().unwrap();
    eventually("the cluster has saved all", || {
        let replicas = [info("slave0"), info("slave1")];
        let replica = replicas
            .into_iter()
            .find(|it| it.contains("port=0,"))
            .unwrap_or_default();
        let saved = replica
            .split(',')
            .find_map(|it| it.strip_prefix("offset=")?.parse().ok());
        (saved >= Some(end.saturating_sub(1)))
            .then_some(())
            .ok_or(replica)
    });
}

/// None of these commands may be repeated, and their keys are in different slots. Returns how many trades were
/// confirmed until the source refused one.
fn trade(addr: SocketAddr, is_over: &AtomicBool) -> i64 {
    let mut connection = connect(addr, Duration::from_secs(60)).unwrap();
    let trade = |count: &i64| {
        std::thread::sleep(Duration::from_millis(2));
        let pipe = &mut redis::pipe();
        pipe.atomic()
            .decr(format!("purse:{}", count % 100), 1)
            .incr("trades", 1)
            .expire("trades", 9000)
            .rpush("offers", count)
            .rpoplpush("offers", format!("sold:{}", count % 7));
        pipe.exec(&mut connection).is_ok()
    };
    let counts = (0..).take_while(|_| !is_over.load(Relaxed));
    counts.take_while(trade).count() as i64
}

fn run_until(text: &str, mut command: Command) -> Running {
    let mut running = Running::start(&mut command);
    running.await_saying(text);
    running
}
