//! How the copies of `mirror` and `follow` end, and what else an operator may do to them meanwhile.

use crate::churn::Running;
use crate::harness::eventually;
use crate::snapshots::{Valkey, empty_cluster, run, say, succeed, tool};
use redis::Commands;
use scatterback_protocol::Slot;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::spawn;

#[test]
fn a_mirror_that_was_left_running_does_not_replace_its_promoted_copy() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (ours, theirs) = (&mut source.stock_client(), &mut valkey.connection);
    let command = |flag| mirror(&from, to, Slot::of(b"a"), flag);
    say(ours, "SET a old");
    let mut running = Running::start(&mut command("--replace"));
    running.await_lag();
    succeed(&mut command("--promote"));
    say(theirs, "SET a new");
    say(ours, "SET a stale");
    running.await_failure("has been finished");
    assert_eq!(theirs.keys("*"), Ok(vec!["a".to_owned()]));
    // Its operator may not have seen the first one end.
    succeed(&mut command("--promote"));
    assert_eq!(theirs.get("a"), Ok("new".to_owned()));
}

#[test]
fn a_follower_does_not_take_a_write_for_saved_once_its_slot_has_lost_its_position() {
    let (mut source, target) = (Valkey::start(None), empty_cluster(4));
    let (from, slot) = (source.addr.to_string(), Slot::of(b"a"));
    let words = ["--from", &from, "--slots", &slot.to_string()];
    let mut running = Running::start(&mut tool("follow", &target.cluster.client_addrs(), &words));
    running.await_saying("All slots are copied");
    let emptying = format!("DEL {}", position_key(slot));
    say(&mut target.stock_client(), &emptying);
    say(&mut source.connection, "SET a 1");
    running.await_failure("been emptied");
}

#[test]
fn an_interrupted_finish_does_not_speak_for_other_slots() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (theirs, key) = (&mut valkey.connection, Slot::at(2).some_tag());
    Running::start(&mut mirror(&from, to, "0-2", "")).await_lag();
    say(&mut source.stock_client(), &format!("SET {key} last"));
    say(theirs, "ACL SETUSER default -del");
    assert_eq!(run(&mut mirror(&from, to, "0-1", "--finish")).0, 1);
    say(theirs, "ACL SETUSER default +del");
    let (code, said) = run(&mut mirror(&from, to, "0-2", "--finish"));
    assert!(code == 1 && said.contains("--slots 0-1"), "{said}");
    // So it would be if the interruption had come a little later.
    say(theirs, &format!("DEL {}", position_key(Slot::at(0))));
    for slots in ["0-1", "2"] {
        succeed(&mut mirror(&from, to, slots, "--finish"));
    }
    assert_eq!(theirs.keys("*"), Ok(vec![key.to_string()]));
}

#[test]
fn an_unfinished_copy_is_neither_mirrored_back_nor_archived() {
    let [first, second] = [(); 2].map(|()| empty_cluster(4));
    let [here, there] = [&first, &second].map(|it| it.cluster.client_addrs());
    let (client, slot) = (&mut first.stock_client(), Slot::of(b"a").to_string());
    say(client, "SET a 1 EX 9000");
    let mut forth = Running::start(&mut mirror(&here, there[0], &slot, ""));
    forth.await_lag();
    let back = |flags| mirror(&there, here[0], &slot, flags);
    Running::start(&mut back("--replace")).await_failure("unfinished copy");
    let folder = tempfile::tempdir().unwrap();
    Running::start(tool("archive", &there, &["--slots", &slot, "--to"]).arg(folder.path()))
        .await_failure("unfinished copy");
    drop(forth);
    succeed(&mut mirror(&here, there[0], &slot, "--finish"));
    succeed(&mut back("--replace --finish"));
    assert!((8000..=9000).contains(&client.ttl::<_, i64>("a").unwrap()));
}

#[test]
fn a_first_copy_lists_the_keys_of_a_lone_server_only_once() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to) = (source.cluster.client_addrs(), valkey.addr);
    let (theirs, key) = (&mut valkey.connection, Slot::at(63).some_tag());
    say(theirs, &format!("SET {key} theirs"));
    // With a position key for each slot, one step of a scan must still cover all keys.
    Running::start(&mut mirror(&from, to, "0-997", "--replace --rate 1MB")).await_lag();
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
    let onward = |flag| mirror(&addrs, last.addr, &slot, flag);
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
    drop(inward);
    succeed(tool("follow", &addrs, &words).arg("--finish"));
    for mut running in start() {
        running.await_lag();
    }
    succeed(&mut onward("--promote"));
    assert!((8000..=9000).contains(&last.connection.ttl::<_, i64>("a").unwrap()));
}

#[test]
fn a_mirror_that_has_been_taken_over_loads_no_more_functions() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, ours) = (source.cluster.client_addrs(), &mut source.stock_client());
    let command = |flag| mirror(&from, valkey.addr, Slot::of(b"a"), flag);
    say(ours, "SET a 1");
    let mut running = Running::start(&mut command(""));
    running.await_lag();
    succeed(&mut command("--promote"));
    load_library(from[0]);
    running.await_failure("has been finished");
    assert!(!has_library(&mut valkey));
}

#[test]
#[should_panic(expected = "the library has arrived late")]
fn known_bug_a_library_that_is_on_its_way_is_loaded_after_a_takeover() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, slot) = (source.cluster.client_addrs(), Slot::of(b"a"));
    let (slow, delays) = delaying(valkey.addr, b"#!lua name=");
    say(&mut source.stock_client(), "SET a 1");
    let mut running = Running::start(&mut mirror(&from, slow, slot, ""));
    running.await_lag();
    load_library(from[0]);
    let delay = eventually("the library is sent", || delays.try_recv());
    succeed(&mut mirror(&from, valkey.addr, slot, "--promote"));
    drop(delay);
    say(&mut source.stock_client(), "SET a 2");
    running.await_failure("has been finished");
    assert!(!has_library(&mut valkey), "the library has arrived late");
}

#[test]
fn a_mirror_that_has_been_taken_over_gives_up_no_slot() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, slot) = (source.cluster.client_addrs(), Slot::of(b"a"));
    let (slow, delays) = delaying(valkey.addr, b"\r\nrefused");
    // It is too long for a script, so its failure takes a second request.
    let push = format!("RPUSH a{}", " i".repeat(41_000));
    say(&mut source.stock_client(), &push);
    let mut running = Running::start(&mut mirror(&from, slow, slot, ""));
    running.await_lag();
    say(&mut valkey.connection, "SET a text");
    say(&mut source.stock_client(), &push);
    let delay = eventually("it gives up", || {
        running.assert_alive();
        delays.try_recv()
    });
    succeed(&mut mirror(&from, valkey.addr, slot, "--promote"));
    drop(delay);
    running.await_failure("WRONGTYPE");
    assert_eq!(valkey.connection.keys("*"), Ok(vec!["a".to_owned()]));
}

#[test]
#[should_panic(expected = "the deadline has shifted")]
fn known_bug_a_copy_shifts_a_deadline_that_looks_held() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, at_ms) = (source.cluster.client_addrs(), 5_000_000_000_000_000_i64);
    say(&mut source.stock_client(), &format!("SET a 1 PXAT {at_ms}"));
    let command = |flag| mirror(&from, valkey.addr, Slot::of(b"a"), flag);
    Running::start(&mut command("")).await_lag();
    succeed(&mut command("--promote"));
    let found: i64 = valkey.connection.pexpire_time("a").unwrap();
    assert_eq!(found, at_ms, "the deadline has shifted");
}

#[test]
fn a_finish_names_a_deadline_that_it_would_shift() {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, ours) = (source.cluster.client_addrs(), &mut source.stock_client());
    let finish = || mirror(&from, valkey.addr, Slot::of(b"a"), "--finish");
    say(ours, "SET a 1 PXAT 5000000000000000");
    Running::start(&mut finish()).await_failure("between the years");
    say(ours, "PERSIST a");
    succeed(&mut finish());
    assert_eq!(valkey.connection.ttl("a"), Ok(-1));
}

fn load_library(node: SocketAddr) {
    let code = "#!lua name=late\nredis.register_function('late', function() return 1 end)";
    let mut client = redis::Client::open(format!("redis://{node}")).unwrap();
    redis::cmd("FUNCTION")
        .arg(&["LOAD", code])
        .exec(&mut client)
        .unwrap();
}

fn has_library(valkey: &mut Valkey) -> bool {
    let list = redis::cmd("FUNCTION")
        .arg("LIST")
        .query::<Vec<redis::Value>>(&mut valkey.connection);
    !list.unwrap().is_empty()
}

/// A way to this server. A request with these bytes gives out a sender, and waits until that is dropped.
fn delaying(server: SocketAddr, mark: &'static [u8]) -> (SocketAddr, Receiver<Sender<()>>) {
    let listener = TcpListener::bind((server.ip(), 0)).unwrap();
    let (addr, (tell, delays)) = (listener.local_addr().unwrap(), channel());
    spawn(move || {
        for mut near in listener.incoming().map_while(Result::ok) {
            let (mut far, tell) = (TcpStream::connect(server).unwrap(), tell.clone());
            let [mut from, mut to] = [&far, &near].map(|it| it.try_clone().unwrap());
            spawn(move || io::copy(&mut from, &mut to));
            spawn(move || {
                let mut bytes = vec![0; 1 << 20];
                while let count @ 1.. = near.read(&mut bytes)? {
                    if bytes[..count].windows(mark.len()).any(|it| it == mark) {
                        let (delay, end) = channel();
                        tell.send(delay).ok();
                        end.recv().ok();
                    }
                    far.write_all(&bytes[..count])?;
                }
                io::Result::Ok(())
            });
        }
    });
    (addr, delays)
}

fn position_key(slot: Slot) -> String {
    format!("{}scatterback:position", slot.some_tag())
}

fn mirror(from: &[SocketAddr], to: SocketAddr, slots: impl ToString, flags: &str) -> Command {
    let words = ["--to", &to.to_string(), "--slots", &slots.to_string()];
    let mut command = tool("mirror", from, &words);
    command.args(flags.split_whitespace());
    command
}
