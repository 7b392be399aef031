//! How a mirror's copy ends, and what else an operator may do to it meanwhile.

use super::{fails, mirror, small_mirror};
use crate::delays::delaying;
use crate::harness::eventually;
use crate::running::Running;
use crate::snapshots::{empty_cluster, say, succeed, tool};
use crate::valkey::Valkey;
use redis::Commands;
use rustix::process::Signal;
use scatterback_protocol::Slot;

#[test]
fn a_mirror_that_was_left_running_does_not_replace_its_promoted_copy() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (ours, theirs) = (&mut source.stock_client(), &mut valkey.connection);
    let command = |flag| small_mirror(&from, to, flag);
    say(ours, "SET a old");
    let mut running = Running::start(&mut command("--replace"));
    running.await_lag();
    running.signal(Signal::STOP);
    succeed(&mut command("--promote"));
    say(theirs, "SET a new");
    say(ours, "SET a stale");
    running.signal(Signal::CONT);
    running.await_failure("has been finished");
    assert_eq!(theirs.keys("*"), Ok(vec!["a".to_owned()]));
    // Its operator may not have seen the first one end.
    succeed(&mut command("--promote"));
    assert_eq!(theirs.get("a"), Ok("new".to_owned()));
}

#[test]
fn a_promotion_leaves_a_store_that_is_no_copy_alone() {
    let mut valkey = Valkey::start(None);
    say(&mut valkey.connection, "SET a 1 PXAT 5000000000000000");
    let mut command = small_mirror(&[valkey.addr], valkey.addr, "--promote");
    let (code, said) = crate::snapshots::run(&mut command);
    assert!(
        code == 0 && said.contains("no unfinished copy") && !said.contains("ready for use"),
        "{said}"
    );
    assert_eq!(
        valkey.connection.pexpire_time("a"),
        Ok(5_000_000_000_000_000_i64)
    );
}

#[test]
fn an_interrupted_finish_is_ended_by_a_promotion_and_never_mirrored_over() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (command, theirs) = (|flag| small_mirror(&from, to, flag), &mut valkey.connection);
    say(&mut source.stock_client(), "SET a 1 EX 9000");
    let mut running = Running::start(&mut command(""));
    running.await_lag();
    say(theirs, "ACL SETUSER default -pexpireat");
    fails(command("--finish"), "Run --promote");
    running.await_failure("cannot change the deadlines");
    say(theirs, "ACL SETUSER default +pexpireat");
    fails(command("--replace"), "run --promote");
    succeed(&mut command("--promote"));
    assert!((8000..=9000).contains(&theirs.ttl::<_, i64>("a").unwrap()));
}

#[test]
fn an_unfinished_copy_is_neither_mirrored_back_nor_archived() {
    let [first, second] = [(); 2].map(|()| empty_cluster(4));
    let [here, there] = [&first, &second].map(|it| it.cluster.client_addrs());
    let (client, slot) = (&mut first.stock_client(), Slot::of(b"a").to_string());
    say(client, "SET a 1 EX 9000");
    let mut forth = Running::start(&mut small_mirror(&here, there[0], ""));
    forth.await_lag();
    let back = |flags| small_mirror(&there, here[0], flags);
    Running::start(&mut back("--replace")).await_failure("unfinished copy");
    let folder = tempfile::tempdir().unwrap();
    Running::start(tool("archive", &there, &["--slots", &slot, "--to"]).arg(folder.path()))
        .await_failure("unfinished copy");
    succeed(&mut small_mirror(&here, there[0], "--finish"));
    let mut running = Running::start(&mut back("--replace"));
    running.await_lag();
    succeed(&mut back("--finish"));
    assert!((8000..=9000).contains(&client.ttl::<_, i64>("a").unwrap()));
}

#[test]
fn a_first_copy_lists_the_keys_of_a_lone_server_only_once() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (theirs, key) = (&mut valkey.connection, Slot::at(63).some_tag());
    say(theirs, &format!("SET {key} theirs"));
    // With a position key for each slot, one step of a scan must still cover all keys.
    Running::start(&mut mirror(
        &from,
        &[to],
        &["--slots", "0-997", "--replace", "--rate", "1MB"],
    ))
    .await_lag();
    let info: String = redis::cmd("INFO")
        .arg("commandstats")
        .query(theirs)
        .unwrap();
    assert!(info.contains("cmdstat_scan:calls=1,"), "{info}");
    assert_eq!(theirs.exists(key), Ok(false));
}

#[test]
fn a_mirror_and_an_archive_stop_while_their_cluster_is_a_copy() {
    let ([mut first, mut last], middle) = ([None; 2].map(Valkey::start), empty_cluster(4));
    let (addrs, slot) = (middle.cluster.client_addrs(), Slot::of(b"a").to_string());
    let folder = tempfile::tempdir().unwrap();
    let words = ["--slots", &slot, "--to", folder.path().to_str().unwrap()];
    let onward = |flag| small_mirror(&addrs, last.addr, flag);
    let start =
        || [onward(""), tool("archive", &addrs, &words)].map(|mut it| Running::start(&mut it));
    say(&mut first.connection, "SET a 1 EX 9000");
    let mut earlier = start();
    for running in &mut earlier {
        running.await_lag();
    }
    let words = ["--from", &first.addr.to_string(), "--slots", &slot];
    let mut inward = Running::start(&mut tool("follow", &addrs, &words));
    inward.await_saying("All slots are copied");
    for running in earlier {
        running.await_failure("unfinished copy");
    }
    for running in start() {
        running.await_failure("unfinished copy");
    }
    assert_eq!(last.connection.exists("a"), Ok(false));
    succeed(tool("follow", &addrs, &words).arg("--switch"));
    inward.await_end(0, super::FINISHED);
    for mut running in start() {
        running.await_lag();
    }
    succeed(&mut onward("--promote"));
    assert!((8000..=9000).contains(&last.connection.ttl::<_, i64>("a").unwrap()));
}

#[test]
fn a_mirror_that_has_been_taken_over_gives_up_no_slot() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let from = source.cluster.client_addrs();
    let (slow, delays) = delaying(valkey.addr, b"\r\nrefused");
    // It is too long for a script, so its failure takes a second request.
    let push = format!("XADD a *{}", " i".repeat(8000));
    say(&mut source.stock_client(), &push);
    let mut running = Running::start(&mut small_mirror(&from, slow, ""));
    running.await_lag();
    say(&mut valkey.connection, "SET a text");
    say(&mut source.stock_client(), &push);
    let delay = eventually("it gives up", || {
        running.assert_alive();
        delays.try_recv()
    });
    succeed(&mut small_mirror(&from, valkey.addr, "--promote"));
    drop(delay);
    running.await_failure("WRONGTYPE");
    assert_eq!(valkey.connection.keys("*"), Ok(vec!["a".to_owned()]));
}

#[test]
fn a_deadline_that_looks_held_stops_a_mirror_until_it_is_changed() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, ours) = (source.cluster.client_addrs(), &mut source.stock_client());
    let start = || Running::start(&mut small_mirror(&from, valkey.addr, ""));
    let mut running = start();
    running.await_lag();
    say(ours, "SET a 1 PXAT 5000000000000000");
    running.await_failure("\"a\": a copy cannot keep a deadline between the years");
    start().await_failure("\"a\": a copy cannot keep a deadline between the years");
    say(ours, "PEXPIREAT a 9000000000000000");
    let mut running = start();
    running.await_lag();
    succeed(&mut small_mirror(&from, valkey.addr, "--finish"));
    assert_eq!(
        valkey.connection.pexpire_time("a"),
        Ok(9_000_000_000_000_000_i64)
    );
}
