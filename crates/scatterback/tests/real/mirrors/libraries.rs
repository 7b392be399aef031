//! Libraries of functions, which no batch can carry.

use super::{fails, small_mirror};
use crate::delays::delaying;
use crate::harness::{TIMEOUT, eventually};
use crate::running::Running;
use crate::snapshots::{empty_cluster, say, succeed, tool};
use crate::traffic::connect;
use crate::valkey::Valkey;
use redis::{RedisResult, cmd};
use rustix::process::Signal;
use std::net::SocketAddr;

#[test]
fn a_mirror_follows_the_sources_libraries_and_leaves_others_alone() {
    let (source, valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    load(to, "theirs", 1);
    load(from[0], "gone", 2);
    let mut running = Running::start(&mut small_mirror(&from, to, ""));
    eventually("the library has come", || call(to, "gone"));
    say(
        &mut source.connect("node-0").unwrap(),
        "FUNCTION DELETE gone",
    );
    load(from[0], "theirs", 3);
    fails(
        small_mirror(&from, to, "--compare"),
        "lacks the source's library",
    );
    running.await_saying("another library named theirs");
    assert!(call(to, "gone").is_err() && call(to, "theirs") == Ok(1));
}

#[test]
fn a_library_that_is_on_its_way_to_valkey_is_not_loaded_after_a_takeover() {
    let (source, valkey) = (empty_cluster(4), Valkey::start(None));
    let from = source.cluster.client_addrs();
    let (slow, delays) = delaying(valkey.addr, b"#!lua name=");
    say(&mut source.stock_client(), "SET a 1");
    let mut running = Running::start(&mut small_mirror(&from, slow, ""));
    running.await_lag();
    load(from[0], "late", 1);
    let delay = eventually("the library is sent", || delays.try_recv());
    running.signal(Signal::STOP);
    succeed(&mut small_mirror(&from, valkey.addr, "--promote"));
    let execs = || {
        let stats: String = cmd("INFO")
            .arg("commandstats")
            .query(&mut connect(valkey.addr, TIMEOUT).unwrap())
            .unwrap();
        stats.contains("cmdstat_exec:") || stats.contains("cmdstat_function|restore:")
    };
    assert!(!execs());
    drop(delay);
    eventually("the request has arrived", || {
        execs().then_some(()).ok_or("")
    });
    assert!(call(valkey.addr, "late").is_err());
    running.signal(Signal::CONT);
    running.await_failure("has been finished");
    assert!(call(valkey.addr, "late").is_err());
}

/// A client of ours goes to the addresses in the map, so no relay can delay it. The test is the stalled process: it
/// learns the revision as that does, and sends its attempt only after the takeover.
#[test]
fn a_library_that_is_on_its_way_to_a_cluster_of_ours_is_not_loaded_after_a_takeover() {
    let (mut source, target) = (Valkey::start(None), empty_cluster(4));
    let (to, from) = (target.cluster.client_addrs(), source.addr.to_string());
    let follow = || Running::start(&mut tool("follow", &to, &["--from", &from, "--slots", "7"]));
    let attempt = |revision: &str| {
        let words = ("ATREVISION", revision, "LOAD", "REPLACE", code("it", 1));
        target
            .ask::<String>("node-0", cmd("FUNCTION").arg(words))
            .unwrap_err()
    };
    load(source.addr, "it", 2);
    let mut first = follow();
    first.await_saying("All slots are copied");
    first.signal(Signal::STOP);
    let answer = attempt("-1");
    let revision = answer.detail().unwrap().split(' ').next().unwrap();
    follow().await_saying("All slots are copied");
    assert_eq!(attempt(revision).code(), Some("REVISION"));

    say(&mut source.connection, "FUNCTION FLUSH");
    first.signal(Signal::CONT);
    first.await_failure("taken over");
    assert_eq!(call(to[0], "it"), Ok(2));
}

/// It has one function, of the same name.
pub fn load(server: SocketAddr, name: &str, answer: i64) {
    let load = cmd("FUNCTION")
        .arg(("LOAD", "REPLACE", code(name, answer)))
        .clone();
    eventually("a library is loaded", || {
        load.exec(&mut connect(server, TIMEOUT)?)
    });
}

fn code(name: &str, answer: i64) -> String {
    format!("#!lua name={name}\nredis.register_function('{name}', function() return {answer} end)")
}

fn call(server: SocketAddr, name: &str) -> RedisResult<i64> {
    cmd("FCALL")
        .arg((name, 0))
        .query(&mut connect(server, TIMEOUT)?)
}
