//! Clients that close at once, or while their proxy cannot see when. Their writes run, unless they would undo a
//! newer one (rule: no-late-writes).

use crate::late::{Fault, NEW, Node, PATIENCE, fill, once};
use crate::rig::{Connection, Instant, Socket, await_that, for_each, sleep};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::sync::atomic::Ordering::SeqCst;

/// A node without a fault, and a client that has written to it.
fn healthy() -> (Node, Connection) {
    let node = Node::new(Fault::Refuses);
    node.is_over.store(true, SeqCst);
    let mut client = node.rig.connect();
    assert_eq!(client.ask("SET k first", 1), "+OK");
    (node, client)
}

pub fn send_and_close(mut client: Connection, commands: &str) {
    client.ask(commands, 0);
}

/// Each case has an older write that is held up, a newer one at another proxy, a read, and its reply.
fn close_at_once_and_go_on(cases: &[[&str; 4]]) {
    let cases = (cases.iter()).flat_map(|&it| [(it, Fault::Refuses), (it, Fault::Delays)]);
    for_each(cases, |([older, newer, read, expected], fault)| {
        let node = Node::new(fault);
        node.close_at_once(older);
        sleep(PATIENCE);
        node.write_elsewhere(newer);
        assert_eq!(node.finally(read), expected, "{older}");
    });
}

#[test]
pub fn a_client_that_has_closed_at_once_can_go_on_at_another_proxy() {
    let script = "EVAL \"return redis.call('SET', 'k', 'old')\" 0";
    close_at_once_and_go_on(&[
        ["SET k old", "SET k new", "GET k", NEW],
        ["SET k old", "APPEND k new", "GET k", NEW],
        ["SET k old", "DEL k", "GET k", "$-1"],
        ["APPEND k old", "SET k new", "GET k", NEW],
        ["APPEND k old", "SET k new KEEPTTL", "GET k", NEW],
        ["DEL k {k}old", "SET k new", "GET k", NEW],
        ["MSET k old a 1", "SET k new", "GET k", NEW],
        ["MSET a old k 1", "SET k new", "GET k", NEW],
        ["CLIENT REPLY OFF;SET k old", "SET k new", "GET k", NEW],
        ["MULTI;INCR {k}n;SET k old;EXEC", "SET k new", "GET k", NEW],
        [script, "SET k new", "GET k", NEW],
        ["HSET k f old", "HSET k f new", "HGET k f", NEW],
        ["HSET k f old", "HINCRBY k f 1", "HGET k f", "$1 1"],
    ]);
}

#[test]
fn its_write_to_a_member_or_its_addition_undoes_no_other_kind_of_write() {
    let counts = "MULTI;HINCRBY a old 1;HINCRBY k f 5;EXEC";
    close_at_once_and_go_on(&[
        ["HSET k f old", "HSETNX k f new", "HGET k f", NEW],
        ["ZADD k 1 m 1 old", "ZADD k CH 2 m", "ZSCORE k m", "$1 2"],
        ["APPEND k old", "SET k new NX", "GET k", NEW],
        [counts, "HSET k f 1", "HGET k f", "$1 1"],
    ]);
}

#[test]
fn nor_a_request_across_slots() {
    close_at_once_and_go_on(&[
        ["APPEND k old", "MSET a 1 k new", "GET k", NEW],
        ["APPEND a old", "MSET k 1 a new", "GET a", NEW],
        [
            "HSET k f old",
            "MULTI;INCR a;HSET k f new;EXEC",
            "HGET k f",
            NEW,
        ],
    ]);
}

#[test]
fn it_loses_no_write_that_undoes_nothing() {
    let across = "MULTI;RPUSH k old;RPUSH a 1;EXEC";
    close_at_once_and_go_on(&[
        ["SET k old", "SET {k}b new", "GET k", "$3 old"],
        ["SET k old;SET {k}b 1", "SET k new", "GET {k}b", "$1 1"],
        ["RPUSH k old", "RPUSH k 1 2;LPOP k", "LLEN k", ":2"],
        ["HSET k f old", "HSET k g new", "HLEN k", ":2"],
        [across, "RPUSH k 1;RPUSH a 1", "LLEN k", ":2"],
    ]);
}

#[test]
pub fn a_wait_that_a_paused_proxy_cannot_see_lets_no_write_replace_a_newer_one() {
    for says_quit in [true, false] {
        let (node, mut client) = healthy();
        node.rig.while_paused(|| {
            if says_quit {
                client.ask("SET k old", 0);
                sleep(PATIENCE);
            }
            send_and_close(client, if says_quit { "QUIT" } else { "SET k old" });
            node.write_elsewhere("SET k new");
        });
        node.rig.await_request("old", 0);
        assert_eq!(node.finally("GET k"), NEW);
    }
}

#[test]
fn a_client_that_has_ended_its_input_and_taken_a_reply_can_still_give_up() {
    for wait in [PATIENCE / 5, PATIENCE * 3] {
        let node = Node::new(Fault::Refuses);
        let mut client = node.rig.connect();
        client.ask("SET a 1;SET k old;SET b old", 0);
        client.0.shutdown(Shutdown::Write);
        assert_eq!(client.read(1), "+OK");
        sleep(wait);
        drop(client);
        node.write_elsewhere("SET k new");
        assert_eq!(node.finally("MGET k b"), "*2 $3 new $3 old");
    }
}

#[test]
fn a_write_yields_to_a_newer_flush_but_not_to_its_own_clients() {
    close_at_once_and_go_on(&[
        ["SET k old", "FLUSHALL", "GET k", "$-1"],
        ["RPUSH k old", "FLUSHDB", "LLEN k", ":0"],
        ["MSET k old a 1", "FLUSHALL", "GET k", "$-1"],
    ]);
    let node = Node::new(Fault::Refuses);
    node.close_at_once("FLUSHALL;SET k old");
    sleep(PATIENCE);
    assert_eq!(node.finally("GET k"), "$3 old");
}

fn accepted_locally(node: &Node) -> Socket {
    let mut client = node.rig.connect_locally().0;
    client.write_all(b"PING\r\n").unwrap();
    client.read_exact(&mut [0; 7]).unwrap();
    client
}

#[test]
pub fn nor_does_one_on_a_unix_socket_and_its_uncontested_write_runs() {
    for is_accepted in [true, false] {
        let (node, _) = healthy();
        let client = is_accepted.then(|| accepted_locally(&node));
        node.rig.while_paused(|| {
            let mut client = client.unwrap_or_else(|| node.rig.connect_locally().0);
            client.write_all(b"SET k old\r\nSET a 1\r\n").unwrap();
            sleep(PATIENCE);
            drop(client);
            node.write_elsewhere("SET k new");
        });
        node.rig.await_request("old", 0);
        assert_eq!(node.finally("MGET k a"), "*2 $3 new $1 1");
    }
}

#[test]
pub fn nor_does_a_waiting_write_whose_unix_socket_closes_during_a_pause() {
    let node = Node::new(Fault::Refuses);
    let mut client = accepted_locally(&node);
    client.write_all(b"SET k old\r\n").unwrap();
    node.rig.await_request("old", 0);
    sleep(PATIENCE);
    node.rig.while_paused(|| {
        drop(client);
        node.write_elsewhere("SET k new");
        sleep(PATIENCE);
        node.is_over.store(true, SeqCst);
    });
    assert_eq!(node.finally("GET k"), NEW, "an older value has come back");
}

#[test]
pub fn an_uncontested_write_whose_client_closes_at_a_paused_proxy_runs() {
    for is_proxy_new in [true, false] {
        let node = Node::new(Fault::Refuses);
        let first = if is_proxy_new { "PING" } else { "SET a 1" };
        node.rig.connect().ask(first, 1);
        sleep(PATIENCE);
        node.write_elsewhere("SET k first;SET n 0");
        sleep(PATIENCE * 5);
        node.rig.while_paused(|| {
            for commands in ["SET k 1", "INCR n", "SET k 2", "INCR n", "SET last 1"] {
                send_and_close(node.rig.connect(), commands);
            }
            sleep(PATIENCE);
        });
        node.rig.await_request("last", 0);
        assert_eq!(node.finally("MGET k n last"), "*3 $1 2 $1 2 $1 1");
    }
}

/// A proxy that has yet to read it is still in its pause.
fn await_large_input(node: &Node) {
    await_that("it is not read", || node.rig.stats().buffer_bytes >= 45_000);
}

/// A full socket drops packets, and the client's machine sends them again long after the close.
#[test]
fn a_large_value_whose_end_comes_after_the_pause_replaces_no_newer_one() {
    let (node, mut client) = healthy();
    let value = "old".repeat(15_000);
    let request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$45000\r\n{value}");
    node.rig.while_paused(|| {
        client.0.write_all(request.as_bytes()).unwrap();
        sleep(PATIENCE);
        node.write_elsewhere("SET k new");
    });
    await_large_input(&node);
    sleep(PATIENCE);
    send_and_close(client, "");
    assert_eq!(node.finally("STRLEN k"), ":3");
}

/// The test sends the last packets by hand, as the machine of a client that has closed would.
#[test]
pub fn what_reaches_a_full_socket_during_a_pause_is_no_sign_of_its_client() {
    for ends_in_pause in [false, true] {
        let (node, mut client) = healthy();
        let value = "old".repeat(23_000);
        let request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$69003\r\n{value}");
        let mut open = None;
        node.rig.while_paused(|| {
            client.0.write_all(request.as_bytes()).unwrap();
            sleep(PATIENCE);
            node.write_elsewhere("SET k new");
            sleep(PATIENCE);
            client.0.write_all(b"old").unwrap();
            match ends_in_pause {
                true => send_and_close(client, ""),
                false => open = Some(client),
            }
            sleep(PATIENCE);
        });
        sleep(PATIENCE);
        open.into_iter().for_each(|it| send_and_close(it, ""));
        assert_eq!(node.finally("STRLEN k"), ":3", "{ends_in_pause}");
    }
}

#[test]
fn a_loader_that_gives_up_just_as_its_last_input_is_read_adds_nothing_to_a_newer_value() {
    let (node, mut client) = healthy();
    let value = "old".repeat(15_000);
    let request = format!("*3\r\n$6\r\nAPPEND\r\n$1\r\nk\r\n$45000\r\n{value}");
    node.rig.while_paused(|| {
        client.0.write_all(request.as_bytes()).unwrap();
        sleep(PATIENCE * 2);
    });
    node.is_over.store(false, SeqCst);
    await_large_input(&node);
    sleep(PATIENCE);
    send_and_close(client, "");
    node.rig.await_request("old", 0);
    sleep(PATIENCE);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("STRLEN k"), ":3");
}

#[test]
fn a_proxy_that_has_no_room_to_look_for_a_stuck_close_lets_the_newer_value_stand() {
    let node = Node::with(Fault::Delays, |it| it.buffer_bytes_max = 4 << 20);
    let mut client = node.waiting("SET k old");
    fill(&mut client);
    drop(client);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("GETRANGE k 0 9"), NEW);
}

#[test]
fn a_pipeline_that_is_sent_again_after_a_refusal_keeps_its_order() {
    for (shared, has_waited) in [("{k}shared", true), ("far", true), ("{k}shared", false)] {
        let node = Node::new(Fault::Refuses);
        let first = once(1, &format!("MSET {shared} 1 k old"));
        let pipeline = format!("{first};{}", once(2, "SET k new").replace(" 2 1 ", " 2 0 "));
        match has_waited {
            true => drop(node.waiting(&pipeline)),
            false => node.close_at_once(&pipeline),
        }
        sleep(PATIENCE);
        node.write_elsewhere(&format!("SET {shared} 2"));
        node.finally("PING");
        assert_eq!(node.rig.connect().ask(&pipeline, 2), "+OK +OK");
        assert_eq!(node.finally("GET k"), NEW, "{shared} {has_waited}");
    }
}

#[test]
fn a_write_in_doubt_replaces_no_later_one_of_its_own_connection() {
    for older in ["SET k old", "MULTI;SET k old;EXEC"] {
        let node = Node::with(Fault::Delays, |it| it.timeout = PATIENCE * 10);
        let mut client = node.rig.connect();
        let replies = client.ask(older, older.split(';').count());
        assert!(replies.contains("-INDOUBT"), "{replies}");
        // Under the name that the older write has left free, it would bar that by itself.
        assert_eq!(client.ask(&once(1, "SET k new"), 1), "+OK");
        node.is_over.store(true, SeqCst);
        node.rig.await_writes(node.rig.seen("old").len() + 1);
        assert_eq!(client.ask("GET k", 1), NEW, "{older}");
    }
}

#[test]
fn the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older() {
    for held in ["SET b old", "GET old"] {
        let node = Node::new(Fault::Refuses);
        let other = node.rig.other_proxy();
        let mut newer = other.connect();
        assert_eq!(newer.ask("SET a 1", 1), "+OK");
        sleep(PATIENCE);
        node.close_at_once(&format!("{held};FLUSHALL"));
        assert_eq!(newer.ask("SET k new", 1), "+OK");
        // Like any write, a flush yields only once it has been held up.
        sleep(PATIENCE);
        let values = node.finally("MGET k a b");
        assert_eq!(values, "*3 $3 new $-1 $-1", "{held}");
    }
}

/// The proxy sees the same as if the other write had come second.
#[test]
fn an_unread_write_on_a_paused_proxys_unix_socket_counts_from_before_the_pause() {
    let (node, _) = healthy();
    let mut client = accepted_locally(&node);
    node.rig.while_paused(|| {
        sleep(PATIENCE);
        node.write_elsewhere("SET k first");
        sleep(PATIENCE);
        client.write_all(b"SET k new\r\n").unwrap();
        drop(client);
    });
    node.rig.await_request("new", 0);
    assert_eq!(node.finally("GET k"), "$5 first");
}

#[test]
pub fn a_client_that_closes_without_reading_has_all_of_its_pipeline_run() {
    let (node, _) = healthy();
    let mut client = accepted_locally(&node);
    let requests = format!("PING\r\n{}SET k new\r\n", "SET a 1\r\n".repeat(2000));
    node.rig.while_paused(|| {
        client.write_all(requests.as_bytes()).unwrap();
        client.shutdown(Shutdown::Both);
    });
    assert_eq!(
        node.finally("GET k"),
        NEW,
        "the end of the pipeline was dropped"
    );
}

#[test]
fn but_no_blocking_pop_of_it_takes_an_element() {
    for pop in ["BLPOP q 0", "BLPOP other q 0", "BLMPOP 0 2 other q LEFT"] {
        let (node, mut worker) = healthy();
        // That leaves an open link for the next one.
        worker.ask("RPUSH q a b;BLPOP q 0", 2);
        drop(worker);
        let mut client = accepted_locally(&node);
        let requests = format!("{}SET k new\r\n{pop}\r\n", "PING\r\n".repeat(5000));
        node.rig.while_paused(|| {
            client.write_all(requests.as_bytes()).unwrap();
            client.shutdown(Shutdown::Both);
        });
        assert_eq!(node.finally("GET k"), NEW);
        assert_eq!(node.finally("LLEN q"), ":1", "{pop}");
    }
}

#[test]
pub fn a_half_close_on_a_unix_socket_overtakes_no_close_over_tcp() {
    let (node, _) = healthy();
    let mut newer = accepted_locally(&node);
    node.rig.while_paused(|| {
        send_and_close(node.rig.connect(), "SET k old");
        newer.write_all(b"SET k new\r\n").unwrap();
        newer.shutdown(Shutdown::Write);
    });
    assert_eq!(std::io::read_to_string(newer).unwrap(), "+OK\r\n");
    assert_eq!(
        node.finally("GET k"),
        NEW,
        "the closes have counted in the wrong order"
    );
}

#[test]
fn a_pipeline_that_is_sent_again_keeps_its_order_on_a_scripts_undeclared_key() {
    let node = Node::new(Fault::Refuses);
    let pipeline = [
        once(1, "SET {a}shared old"),
        once(2, "EVAL \"return redis.call('SET', 'k', 'first')\" 1 {a}x").replace(" 2 1 ", " 2 0 "),
        once(3, "SET k new").replace(" 3 2 ", " 3 0 "),
    ]
    .join(";");
    drop(node.waiting(&pipeline));
    sleep(PATIENCE);
    node.write_elsewhere("SET {a}shared 2");
    node.finally("PING");
    assert_eq!(node.rig.connect().ask(&pipeline, 3), "+OK +OK +OK");
    assert_eq!(node.finally("GET k"), NEW);
}

#[test]
pub fn a_client_that_others_have_passed_replaces_no_write_from_between_its_close_and_that() {
    let (script, tail) = (
        "EVAL \"return redis.call('SET', 'k', 1)\"",
        "EVAL \"return 1\" 0",
    );
    let cases = [
        format!("GET old;{script} 0"),
        format!("GET old;WATCH a;UNWATCH;SET k 1;{tail}"),
        format!("SET old 1;{script} 1 a;{tail}"),
    ];
    let cases = (cases.iter()).flat_map(|it| [(it, std::time::Duration::ZERO), (it, PATIENCE)]);
    for_each(cases, |(left, wait)| {
        let node = Node::new(Fault::Refuses);
        let other = node.rig.other_proxy();
        let mut elsewhere = other.connect();
        assert_eq!(elsewhere.ask("SET {k}a 1", 1), "+OK");
        node.close_at_once(left);
        sleep(wait);
        assert_eq!(elsewhere.ask("SET k new", 1), "+OK");
        assert_eq!(node.rig.connect().ask("SET b 1", 1), "+OK");
        assert_eq!(node.finally("GET k"), NEW, "{left} {wait:?}");
    });
}

#[test]
fn a_client_that_others_have_passed_loses_no_write_to_its_own_flush() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once("FLUSHALL;GET old;WATCH a;UNWATCH;SET k 1;EVAL \"return 1\" 0");
    assert_eq!(node.rig.connect().ask("SET b 1", 1), "+OK");
    let value = node.finally("GET k");
    assert_eq!(value, "$1 1", "a write that nobody had passed was dropped");
}

#[test]
pub fn a_flush_through_the_same_proxy_neither_deletes_a_newer_write_nor_is_undone() {
    let node = Node::new(Fault::Refuses);
    node.rig.connect().ask("SET a 1", 1);
    node.close_at_once("CLIENT REPLY OFF;GET old;FLUSHALL");
    assert_eq!(node.write_newer_value().read(1), "+OK");
    assert_eq!(node.finally("MGET k a"), "*2 $3 new $-1");

    let node = Node::new(Fault::Refuses);
    node.close_at_once("GET old;EVAL \"return redis.call('SET', 'k', 1)\" 0");
    assert_eq!(node.rig.connect().ask("FLUSHALL", 1), "+OK");
    assert_eq!(node.finally("GET k"), "$-1");
}

#[test]
pub fn unread_additions_at_a_paused_proxy_all_run_in_their_order() {
    for wait in [std::time::Duration::ZERO, PATIENCE / 5] {
        let (node, _) = healthy();
        node.rig.while_paused(|| {
            for number in 0..10 {
                let mut client = node.rig.connect();
                client.ask(&format!("APPEND n {number}"), 0);
                sleep(wait);
            }
        });
        assert_eq!(node.finally("GET n"), "$10 0123456789");
    }
}

#[test]
fn an_unread_write_is_not_left_out_for_one_that_its_proxy_has_just_confirmed() {
    let (node, mut other) = healthy();
    for is_local in [false, true] {
        for round in 0..20 {
            other.ask("SET k older", 1);
            let client = if is_local {
                node.rig.connect_locally()
            } else {
                node.rig.connect()
            };
            send_and_close(client, &format!("SET k {round}"));
            sleep(PATIENCE / 50);
            assert!(other.ask("GET k", 1).ends_with(&format!(" {round}")));
        }
    }
    assert_eq!(node.rig.stats().counters.late.get(), 0);
}

/// The older write reaches its master only a millisecond after the newer.
#[test]
fn a_write_in_its_first_moments_undoes_no_overwrite_at_another_proxy() {
    let node = Node::new(Fault::Delays);
    let other = node.rig.other_proxy();
    let mut newer = other.connect();
    send_and_close(node.rig.connect(), "SET k old");
    sleep(PATIENCE / 1000);
    assert_eq!(newer.ask("SET k new", 1), "+OK");
    assert_eq!(node.finally("GET k"), NEW);
    assert_eq!(node.rig.stats().counters.late.get(), 1);
}

/// A watched transaction is on its way when another proxy overwrites one of its keys.
fn overtake_watched(closes: bool, newer: &str) -> (Node, Option<Connection>) {
    let node = Node::new(Fault::Delays);
    let other = node.rig.other_proxy();
    let (mut client, mut rival) = (node.rig.connect(), other.connect());
    client.ask("WATCH {k}w;MULTI;SET k old;EXEC", 3);
    node.rig.await_request("old", 0);
    let client = (!closes).then_some(client);
    rival.ask(newer, newer.split(';').count());
    node.is_over.store(true, SeqCst);
    (node, client)
}

#[test]
fn nor_does_a_watched_transaction() {
    assert_eq!(overtake_watched(true, "SET k new").0.finally("GET k"), NEW);
}

#[test]
fn one_whose_client_is_there_is_repeated_under_the_same_watch() {
    let cases = [("SET k new", "*1 +OK"), ("SET k new;SET {k}w 1", "*-1")];
    for_each(cases, |(newer, reply)| {
        let (_node, client) = overtake_watched(false, newer);
        assert_eq!(client.unwrap().read(1), reply);
    });
}

#[test]
fn writes_wait_only_for_the_grace_for_keys_that_are_not_known() {
    for left in ["EVAL return 0", "EVAL return 1 {k}old", "FLUSHALL"] {
        let node = Node::new(Fault::Refuses);
        node.close_at_once(&format!("GET old;{left}"));
        let began = Instant::now();
        assert_eq!(node.write_newer_value().read(1), "+OK");
        let waited = began.elapsed().as_millis();
        assert!((15..30).contains(&waited), "{left}: {waited} ms");
    }
}
