//! The write of a client that has given up replaces no newer one, and other clients lose none
//! (rule: no-late-writes).

use crate::rig::{Rig, START_MS, encode};
use scatterback_commands::{Access, Config, Writes};
use scatterback_protocol::door::{READ_ON_BYTES, Read, Sighting, Socket};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::{Stamp, Undated, reading_in};
use scatterback_protocol::{FeatureLevel, Time};
use std::time::Duration;

/// Whether the second of each changes anything depends on the first, and it leaves `k` absent.
const UNDOINGS: [(&str, &str); 8] = [
    ("SET k old", "DEL k"),
    ("SET k old", "MULTI;DEL k;EXEC"),
    ("SET k old", "DEL {k}other k"),
    ("SET k old", "EVAL \"return redis.call('del', 'k')\" 0"),
    (
        "SET k old",
        "EVAL \"if redis.call('get', 'k') then redis.call('del', 'k') end\" 1 k",
    ),
    ("SET k old", "FLUSHALL"),
    ("SADD k m", "SREM k m"),
    ("HSET k f v", "HDEL k f"),
];

/// A newer write, and an older one that would undo it.
const CHANGES: [(&str, &str); 8] = [
    ("DEL k", "SET k old"),
    ("PEXPIRE k 100000", "PERSIST k"),
    ("HSET h f newer", "HSET h f older"),
    ("HSET h f newer", "DEL h"),
    ("SET k new", "EVAL \"redis.call('set', 'k', 'old')\" 0"),
    ("SET k new", "MSET {k}2 old k old"),
    ("SET k new", "MULTI;SET {k}2 old;SET k old;EXEC"),
    ("SET k new", "FLUSHALL"),
];

/// As a proxy of release 0.5.0 stamps a write, and a later one below feature level 9.
pub const UNDATED: Stamp = Stamp {
    date: Time::NEVER,
    seen: Time(0),
    deadline: Time(0),
    undated: Some(Undated::Open),
    ..Stamp::NEVER_LATE
};

pub fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.wait_ms(1000);
    rig
}

/// The kernel has the close, and the driver has read these requests but not yet the end of the input.
fn close_at_once(rig: &mut Rig, client: usize, requests: &str) {
    rig.clients.note_poll(rig.clock.now);
    rig.clients.receive(ClientId(client), requests.as_bytes());
    rig.hang_up(client, true);
}

/// Client 1 has filled its socket with `older` at the end, and hangs up after a wait. Its close is stuck until
/// `newer` has run.
fn hang_up_unseen(rig: &mut Rig, older: &str, newer: &str, still_reads: bool) {
    rig.show(1, Socket::Full);
    rig.wait_ms(100);
    assert!(!rig.ask(newer).is_empty());
    rig.hang_up(1, still_reads);
    rig.send(1, "PING");
    rig.discard_output(1);
    rig.send(1, older);
    rig.clients.end_input(ClientId(1));
}

/// Client 1 sends these commands as a proxy would, the last of them in `ONCE`.
pub fn forward(rig: &mut Rig, seq: u64, stamp: Stamp, commands: &str) -> String {
    let (earlier, last) = commands.rsplit_once(';').unwrap_or(("", commands));
    let mut sent_ms = START_MS.to_string().into_bytes();
    stamp.encode(|bytes| sent_ms.extend(bytes));
    let prefix = format!("ONCE proxy {seq} 0");
    let words = |text: &str| text.split(' ').map(Vec::from).collect::<Vec<_>>();
    rig.send(1, earlier);
    rig.send_bytes(
        1,
        &encode(&[words(&prefix), vec![sent_ms], words(last)].concat()),
    );
    rig.save();
    rig.read(1)
}

/// Returns a stamp that expires now, and lets some time pass.
pub fn expiring_stamp(rig: &mut Rig) -> Stamp {
    rig.send(1, "CLIENT NO-HOLD ON");
    rig.discard_output(1);
    rig.wait_ms(1);
    let until = Time(rig.ask("CLIENT CLOCK")[1..].parse().unwrap());
    rig.wait_ms(1);
    Stamp {
        seen: until,
        sent: until,
        writer: 77,
        ..UNDATED
    }
}

#[test]
fn an_expired_stamp_is_refused_only_if_another_has_written_its_key() {
    let mut rig = rig();
    rig.ask("SET k before");
    let stamp = expiring_stamp(&mut rig);
    rig.ask("GET k;SET {k}other new");
    assert_eq!(forward(&mut rig, 1, stamp, "APPEND k 1"), ":7");
    assert_eq!(forward(&mut rig, 2, stamp, "APPEND k 2"), ":8");
    rig.ask("SET k new");
    assert_eq!(
        forward(&mut rig, 2, stamp, "APPEND k 2"),
        ":8",
        "it has a receipt"
    );
    let refusal = forward(&mut rig, 3, stamp, "APPEND k 3");
    assert_eq!(reading_in(&refusal[1..]), Some(rig.clock.now));
    assert_eq!(forward(&mut rig, 4, stamp, "GET k"), "$3 new");
    let until = rig.clock.now + Duration::from_millis(20);
    assert_eq!(
        forward(
            &mut rig,
            3,
            Stamp {
                seen: until,
                ..stamp
            },
            "APPEND k 3"
        ),
        ":4"
    );
}

#[test]
fn or_if_the_slots_earlier_owner_may_have() {
    let mut rig = rig();
    let stamp = expiring_stamp(&mut rig);
    rig.host.inherited_until = stamp.seen;
    assert_eq!(forward(&mut rig, 1, stamp, "INCR a"), ":1");
    rig.host.inherited_until = Time(stamp.seen.0 + 1);
    assert!(forward(&mut rig, 2, stamp, "INCR b").starts_with("-LATE"));
}

#[test]
fn a_blocked_pop_is_not_late_for_the_push_that_it_has_waited_for() {
    let mut rig = rig();
    let stamp = expiring_stamp(&mut rig);
    assert_eq!(forward(&mut rig, 1, stamp, "BLPOP q 0"), "");
    rig.ask("RPUSH q a");
    assert_eq!(rig.read(1), "*2 $1 q $1 a");
}

#[test]
fn a_client_that_has_given_up_undoes_no_later_change_and_its_other_writes_run() {
    for (newer, older) in CHANGES {
        let mut rig = rig();
        rig.ask("SET k first;HSET h f first");
        hang_up_unseen(&mut rig, older, newer, false);
        rig.wait_ms(100);
        assert_eq!(rig.save(), 0, "{newer}, {older}");

        let mut rig = self::rig();
        hang_up_unseen(&mut rig, "INCR {k}n;INCR {k}n", newer, false);
        rig.save();
        assert_eq!(rig.read(1), ":1 :2");
    }
}

#[test]
fn nor_a_write_that_has_changed_nothing() {
    for (older, newer) in UNDOINGS {
        let mut rig = rig();
        hang_up_unseen(&mut rig, older, newer, false);
        assert_eq!(rig.ask("EXISTS k"), ":0", "{older}, then {newer}");
    }
}

/// Without dates, the slot's earlier owner may have had a later write.
#[test]
fn below_level_9_a_client_that_gave_up_on_its_only_request_is_told_so() {
    let mut rig = Rig::at_level(FeatureLevel::RELEASE_0_5);
    rig.wait_ms(1000);
    rig.host.access = Access::Wait;
    rig.send(1, "SET k old;GET k;SET other v");
    rig.wait_ms(100);
    rig.hang_up(1, false);
    rig.wait_ms(100);
    (rig.host.access, rig.host.inherited_until) = (Access::Open, rig.clock.now);
    rig.serve();
    assert!(rig.read(1).starts_with("-LATE"));
    assert_eq!(rig.ask("EXISTS k"), ":0");
}

/// They find the node paused, which then comes to them all at once.
#[test]
fn the_writes_of_clients_that_have_closed_all_run_in_their_order_whether_or_not_they_have_waited() {
    let script = "EVAL \"redis.call('SET', 'k', (redis.call('GET', 'k') or '') .. ARGV[1])\" 1 k";
    for (write, waited_ms) in [("APPEND k", 0), ("APPEND k", 30), (script, 0), (script, 30)] {
        let mut rig = rig();
        let paused_at = rig.clock.now;
        rig.clock.now = paused_at + Duration::from_secs(1);
        for number in (0..10).rev() {
            let client = ClientId(10 + number);
            let date = paused_at + Duration::from_millis((waited_ms + 1) * (number as u64 + 1));
            let (request, now) = (format!("{write} {number}\r\n"), rig.clock.now);
            let read = Read {
                idle_at: paused_at,
                arrived: Some(date),
                ..Read::at_once(request.len(), now)
            };
            let sighting = Sighting {
                socket: Socket::HungUp,
                ..Sighting::default()
            };
            rig.clients.open(client);
            rig.clients.date_hang_up(client, date);
            rig.clients.observe(client, now, sighting, paused_at);
            rig.clients.receive_dated(client, request.as_bytes(), read);
            rig.clients.end_input(client);
        }
        assert_eq!(rig.ask("APPEND k !"), ":11");
        assert_eq!(rig.ask("GET k"), "$11 0123456789!");
    }
}

#[test]
fn a_late_write_takes_no_other_with_it() {
    let mut rig = rig();
    hang_up_unseen(&mut rig, "SET k old;INCR {k}n;INCR k", "SET k 5", false);
    for _ in 0..5 {
        rig.wait_ms(1);
        rig.save();
        rig.discard_output(1);
    }
    assert_eq!(rig.ask("MGET k {k}n"), "*2 $1 5 $1 1");
    assert_eq!(rig.clients.stats().writes_left_out, 2);
}

#[test]
fn no_write_waits_over_20_ms_for_unread_input_or_for_connections_that_are_not_accepted() {
    for is_accepted in [true, false] {
        let mut rig = rig();
        match is_accepted {
            true => close_at_once(&mut rig, 1, "PING\r\n"),
            false => rig.clients.set_hang_ups_told_until(Time(0)),
        }
        assert_eq!(rig.ask("INCR n;INCR n"), "");
        rig.wait_ms(20);
        rig.save();
        assert_eq!(rig.read(0), ":1 :2");
    }
}

/// Both sockets were full while the node was paused, and the retry is the first to be whole.
#[test]
fn a_large_retry_is_not_replaced_by_its_abandoned_first_attempt() {
    let mut rig = rig();
    let paused_at = rig.clock.now;
    let receive = |rig: &mut Rig, client, bytes: &[u8]| {
        let read = Read {
            idle_at: paused_at,
            ..Read::at_once(bytes.len(), rig.clock.now)
        };
        rig.clients.receive_dated(ClientId(client), bytes, read);
    };
    let [old, new] = ["o", "n"].map(|it| encode(&["SET", "k", &it.repeat(200_000)]));
    rig.clock.now = paused_at + Duration::from_millis(500);
    receive(&mut rig, 1, &old[..65_536]);
    receive(&mut rig, 0, &new);
    assert_eq!(rig.ask("GETRANGE k 0 0"), "+OK $1 n");
    rig.wait_ms(200);
    receive(&mut rig, 1, &old[65_536..]);
    rig.hang_up(1, false);
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(10);
    assert_eq!(rig.ask("GETRANGE k 0 0"), "$1 n");
}

#[test]
fn a_blocking_pop_of_a_client_that_has_closed_takes_nothing_that_was_pushed_since() {
    let mut rig = rig();
    rig.show(1, Socket::Full);
    rig.wait_ms(1);
    assert_eq!(rig.ask("RPUSH q job"), ":1");
    rig.hang_up(1, false);
    let read = Read::at_once(0, Time(0) + Duration::from_secs(1));
    (rig.clients).receive_dated(ClientId(1), b"BLPOP q 0\r\n", read);
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(5);
    assert_eq!(rig.ask("LLEN q"), ":1");
}

#[test]
fn a_slow_loader_that_acknowledges_its_replies_loses_no_write_to_a_key_that_others_change() {
    let mut rig = rig();
    hang_up_unseen(&mut rig, "INCR n", "INCR n", true);
    rig.wait_ms(1);
    rig.save();
    assert_eq!(rig.ask("GET n"), "$1 2");
}

/// The close comes just after the node's first turn, and the kernel says so. Then the node is paused.
#[test]
fn nor_does_one_whose_node_is_paused_just_before_it_sees_the_close() {
    let mut rig = rig();
    (rig.clients).receive(ClientId(1), &b"INCR n\r\n".repeat(1000));
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.clock.now = rig.clock.now + Duration::from_millis(100);
    rig.hang_up(1, false);
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("INCR n"), ":1001");
}

/// Client 1 has filled its socket during a backlog, and client 0 then writes first.
fn stall_deep_pipeline(backlog_ms: u64) -> Rig {
    stall_deep_pipeline_at(rig(), backlog_ms)
}

fn stall_deep_pipeline_at(mut rig: Rig, backlog_ms: u64) -> Rig {
    let full = Sighting {
        socket: Socket::Full,
        ..Sighting::default()
    };
    rig.sockets.insert(1, full);
    rig.host.writes = Writes::Backlogged;
    rig.send_bytes(1, &b"APPEND k old\r\n".repeat(7000));
    assert!(!rig.clients.wants_input(ClientId(1)));
    rig.wait_ms(backlog_ms);
    rig.send(0, "SET k new");
    rig.host.writes = Writes::Open;
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
    rig
}

#[test]
fn a_close_that_is_stuck_on_the_clients_machine_is_found_by_reading_on() {
    for backlog_ms in [21, 99, 900, 5000] {
        let mut rig = stall_deep_pipeline(backlog_ms);
        for _ in 0..50 {
            assert!(rig.clients.wants_input(ClientId(1)));
            rig.send_bytes(1, &b"APPEND k old\r\n".repeat(4000));
        }
        rig.hang_up(1, false);
        rig.clients.end_input(ClientId(1));
        assert_eq!(rig.ask("GET k"), "$3 new");
        assert!(rig.read(1).starts_with("-LATE"));
    }
}

#[test]
fn if_there_is_none_the_loader_loses_no_write() {
    let mut rig = stall_deep_pipeline(1000);
    rig.sockets.clear();
    rig.wait_ms(15);
    rig.save();
    assert_eq!(rig.ask("STRLEN k"), ":21003");
}

pub fn stall_deep_pipeline_without_memory(limit_mib: usize, backlog_ms: u64) -> Rig {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: limit_mib << 20,
        ..Config::default()
    });
    rig.wait_ms(1000);
    rig.ask("SETRANGE large 1000000 v");
    for client in [3, 2].into_iter().take(limit_mib / 32) {
        rig.send(client, &["GET large"; 9].join(";"));
    }
    assert!(rig.clients.stats().buffer_bytes > limit_mib << 18);
    stall_deep_pipeline_at(rig, backlog_ms)
}

/// Client 1 sends for as long as it is read, and its write has not run.
fn keep_sending(rig: &mut Rig) {
    while rig.save() == 0 && rig.clients.wants_input(ClientId(1)) {
        rig.send_bytes(1, &b"PING\r\n".repeat(10_000));
    }
}

#[test]
fn a_node_that_is_short_of_memory_refuses_no_write_of_a_loader_while_it_can_read_on() {
    let mut rig = stall_deep_pipeline_without_memory(120, 1000);
    keep_sending(&mut rig);
    let replies = rig.read(1);
    assert!(replies.starts_with(":6") && !replies.contains('-'));
}

/// The acknowledgement of that refusal shows that it is there.
#[test]
fn if_it_cannot_it_refuses_only_the_first() {
    let mut rig = stall_deep_pipeline_without_memory(32, 200);
    keep_sending_until_answered(&mut rig);
    let mut replies = rig.read(1);
    rig.wait_ms(2);
    rig.save();
    replies += &rig.read(1);
    assert!(replies.starts_with("-LATE") && replies.matches('-').count() == 1);
    assert!(replies.contains(":6 :9"));
}

fn keep_sending_until_answered(rig: &mut Rig) {
    while rig.clients.output(ClientId(1)).is_empty() {
        keep_sending(rig);
        rig.wait_ms(1);
    }
}

#[test]
fn nor_does_it_run_a_write_that_may_be_abandoned() {
    for is_close_within_reach in [true, false] {
        let mut rig = stall_deep_pipeline_without_memory(32, 1000);
        if is_close_within_reach {
            assert!(rig.clients.wants_input(ClientId(1)));
            rig.hang_up(1, false);
            rig.clients.end_input(ClientId(1));
        } else {
            keep_sending(&mut rig);
        }
        // The first reply is looked at when it comes, since those to all that was read on may not fit.
        let end = rig.clock.now + Duration::from_secs(31);
        while rig.clients.output(ClientId(1)).is_empty() && rig.clock.now < end {
            rig.turn();
            rig.clock.now = rig.clock.now + Duration::from_millis(1);
        }
        assert!(rig.clients.output(ClientId(1)).starts_with(b"-"));
        rig.wait_ms(31_000);
        assert_eq!(rig.ask("GETRANGE k 0 9"), "$3 new");
    }
}

/// The client's machine sends the end of the value, and its close, long after the node has made room.
#[test]
fn a_large_write_that_was_given_up_behind_a_full_socket_replaces_no_newer_one() {
    for is_seen_full in [true, false] {
        let mut rig = rig();
        let request = encode(&[b"SET".to_vec(), b"k".to_vec(), vec![b'v'; 200_000]]);
        let (paused_at, (first, rest)) = (rig.clock.now, request.split_at(65_536));
        rig.clock.now = paused_at + Duration::from_millis(100);
        let read = Read {
            idle_at: paused_at,
            ..Read::at_once(first.len(), rig.clock.now)
        };
        rig.clients.receive_dated(ClientId(1), first, read);
        if is_seen_full {
            rig.show(1, Socket::Full);
        }
        assert_eq!(rig.ask("SET k new"), "+OK");
        rig.wait_ms(200);
        rig.ask("PING");
        rig.clients.receive(ClientId(1), rest);
        rig.hang_up(1, false);
        rig.clients.end_input(ClientId(1));
        rig.wait_ms(10);
        rig.save();
        assert_eq!(rig.ask("STRLEN k"), ":3");
    }
}

#[test]
fn nor_is_it_read_on_without_end() {
    let mut rig = stall_deep_pipeline(1000);
    let mut read_bytes = 0;
    while rig.save() == 0 {
        assert!(rig.clients.wants_input(ClientId(1)) && read_bytes < READ_ON_BYTES);
        rig.send_bytes(1, &b"PING\r\n".repeat(10_000));
        read_bytes += 60_000;
    }
    assert!(read_bytes > READ_ON_BYTES / 2 && rig.read(1).starts_with(":6"));
}

#[test]
fn a_write_waits_for_all_the_input_of_a_client_that_hung_up_before_it() {
    let mut rig = rig();
    close_at_once(&mut rig, 1, &"SET k old\r\n".repeat(2000));
    assert_eq!(rig.ask("SET k new"), "");
    rig.send(2, "GET k");
    assert_eq!(rig.read(2), "$3 old");
    rig.send(1, "SET k last");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
    assert_eq!(rig.read(1).matches("+OK").count(), 2001);
}

#[test]
fn so_does_a_write_that_would_change_nothing_if_it_ran_first() {
    for (older, newer) in UNDOINGS {
        let mut rig = rig();
        close_at_once(&mut rig, 1, "PING\r\n");
        rig.send(0, newer);
        rig.send(1, older);
        rig.clients.end_input(ClientId(1));
        rig.serve();
        rig.save();
        assert!(!(rig.read(0) + &rig.read(1)).contains("-T"), "{newer}");
        assert_eq!(rig.ask("EXISTS k"), ":0", "{older}, then {newer}");
    }
}

#[test]
fn held_writes_run_in_the_order_of_their_arrival_whatever_they_were_held_for() {
    type Cause = fn(&mut Rig);
    let causes: [Cause; 4] = [
        |it| it.host.writes = Writes::Backlogged,
        |it| it.host.access = Access::Wait,
        // Only the older write needs the key's value, and so has to be held.
        |it| {
            it.host.access = Access::Restoring {
                final_above: it.host.log.last_seq(),
                blocked: None,
                progress: 0,
            }
        },
        // The older write waits for its connection's earlier ones to be saved.
        |it| it.send_bytes(1, &b"INCR n\r\n".repeat(5000)),
    ];
    for (cause, waited_ms) in causes.into_iter().flat_map(|it| [(it, 0), (it, 1000)]) {
        let mut rig = rig();
        cause(&mut rig);
        rig.send(1, "GETSET k old");
        rig.wait_ms(waited_ms);
        rig.hang_up(1, false);
        rig.clients.end_input(ClientId(1));
        rig.send(0, "SET k new");
        (rig.host.access, rig.host.writes) = (Access::Open, Writes::Open);
        assert_eq!(rig.ask("GET k"), "+OK $3 new");
        assert!(rig.read(1).ends_with("$-1") && rig.is_closed(1));
    }
}

#[test]
fn a_departed_client_that_is_held_for_a_key_delays_only_the_writes_to_its_own_slots() {
    let mut rig = rig();
    rig.host.access = Access::Restoring {
        final_above: rig.host.log.last_seq(),
        blocked: None,
        progress: 0,
    };
    close_at_once(&mut rig, 1, "INCR k\r\nSET behind old\r\n");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("SET other v;SET behind new"), "+OK");
    rig.host.access = Access::Open;
    assert_eq!(rig.ask("GET behind"), "+OK $3 new");
}

/// No reply could be sent since the close, so no reset has told the node that the client is gone.
#[test]
fn no_write_runs_late_behind_large_replies_that_waited_to_be_saved() {
    let mut rig = rig();
    rig.send_bytes(1, &encode(&["SET", "large", &"v".repeat(500_000)]));
    rig.send(1, &format!("{}RESET;SET k old", "GET large;".repeat(17)));
    rig.wait_ms(100);
    rig.hang_up(1, false);
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("SET other v;SET k new"), "+OK");
    rig.discard_output(1);
    rig.wait_ms(100);
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
}

#[test]
fn a_line_of_clients_that_have_hung_up_writes_in_order_and_does_not_take_a_turn_each() {
    let mut rig = rig();
    (1..=100).for_each(|it| rig.clients.open(ClientId(it)));
    (1..=100).for_each(|it| rig.clients.receive(ClientId(it), b"INCR n\r\n"));
    (1..=100)
        .rev()
        .for_each(|it| rig.clients.end_input(ClientId(it)));
    for _ in 0..10 {
        rig.clients.serve(rig.clock, &mut rig.host);
    }
    rig.host.writes = Writes::Backlogged;
    rig.save();
    assert_eq!([rig.read(100), rig.read(1)], [":1", ":100"]);
}

/// A proxy's connection gets more input all the time. Client 3 hangs up between its two last writes.
#[test]
fn a_write_does_not_wait_for_a_client_that_hung_up_after_it() {
    let mut rig = rig();
    close_at_once(&mut rig, 1, "PING\r\n");
    assert_eq!(rig.ask("INCR n;INCR n"), "");
    close_at_once(&mut rig, 3, "PING\r\n");
    assert_eq!(rig.ask("INCR n"), "");
    rig.clients.close(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!(rig.read(0), ":1 :2");
    rig.clients.close(ClientId(3));
    assert_eq!(rig.ask("GET n"), ":3 $1 3");
}

#[test]
fn nor_for_one_that_cannot_go_on() {
    let large = format!("SET large {}", "v".repeat(60_000));
    for requests in ["GET large\r\n".repeat(200), "BLPOP q 0\r\n".into()] {
        let mut rig = rig();
        rig.ask(&large);
        close_at_once(&mut rig, 1, &requests);
        rig.clients.end_input(ClientId(1));
        assert_eq!(rig.ask("INCR n"), ":1");
    }
}

/// Each of the short clients has over a second of reads left, and each has a live writer of its key.
#[test]
fn the_waits_for_several_slow_clients_that_have_hung_up_do_not_add_up() {
    let mut rig = rig();
    rig.ask("SETRANGE large 270000 v");
    close_at_once(&mut rig, 1, "PING\r\n");
    let (short, live) = (|it: usize| ClientId(10 + it), |it: usize| ClientId(30 + it));
    for it in 0..14 {
        rig.clients.open(short(it));
        let requests = format!("INCR n{it}\r\n") + &"GET large\r\n".repeat(30);
        close_at_once(&mut rig, short(it).0, &requests);
        rig.clients.end_input(short(it));
    }
    rig.wait_ms(1001);
    for it in 0..14 {
        rig.clients.open(live(it));
        (rig.clients).receive(live(it), format!("INCR n{it}\r\n").as_bytes());
    }
    rig.clients.end_input(ClientId(1));
    // Each read takes a turn, and each turn takes 100 ms.
    let mut turns = 0;
    while (0..14).any(|it| rig.clients.output(live(it)).is_empty()) {
        rig.clients.serve(rig.clock, &mut rig.host);
        while let Some(appended) = rig.host.log.take_appended(1) {
            rig.host.log.mark_saved(appended.last_seq);
        }
        (0..14).for_each(|it| rig.discard_output(short(it).0));
        rig.clock.now = rig.clock.now + Duration::from_millis(100);
        turns += 1;
        assert!(turns <= 50, "the waits for slow clients add up");
    }
}

/// The network has delayed all the first connection's packets. Without `ONCE`, they are those of a stranger
/// who writes last, so that write must run.
#[test]
fn once_keeps_a_write_that_reaches_a_node_late_from_replacing_a_newer_one() {
    let mut rig = rig();
    rig.ask(&format!("ONCE me 2 1 {START_MS} SET k new"));
    close_at_once(
        &mut rig,
        1,
        &format!("ONCE me 1 0 {START_MS} SET k old\r\n"),
    );
    assert_eq!(rig.ask("GET k"), "$3 new");
    assert!(rig.read(1).starts_with("-FORGOTTEN"));
    rig.send(1, "SET k stranger");
    rig.save();
    assert_eq!(rig.ask("GET k"), "$8 stranger");
}

#[test]
fn a_client_that_has_closed_at_once_with_much_left_to_run_replaces_no_later_write() {
    let mut rig = rig();
    rig.ask("SETRANGE large 1000000 v");
    close_at_once(&mut rig, 1, "PING\r\n");
    rig.send(0, "SET k new");
    for _ in 0..100 {
        rig.send(1, "GET large");
        rig.discard_output(1);
    }
    rig.send(1, "SET k old");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
}

/// Client 1 hangs up at once, with far more to do before its last write than all writes wait for. Returns
/// how many turns the writes of `other` and of `k` took.
pub fn write_behind_much_work(rig: &mut Rig, last: &[u8], still_reads: bool) -> [usize; 2] {
    rig.ask("SETRANGE large 1000000 v");
    let input = [
        &b"GET large\r\n".repeat(200),
        &b"PING\r\n".repeat(50_000),
        last,
    ]
    .concat();
    let (mut unread, mut turns) = (input.chunks(65_536), [0; 2]);
    // All of its input has come before its close.
    let read = Read::at_once(0, rig.clock.now);
    rig.hang_up(1, still_reads);
    rig.clock.now = rig.clock.now + Duration::from_micros(10);
    rig.clients.note_poll(rig.clock.now);
    rig.clients.receive(ClientId(2), b"SET other new\r\n");
    rig.clients.receive(ClientId(0), b"SET k new\r\n");
    for _ in 0..2000 {
        match rig.clients.wants_input(ClientId(1)).then(|| unread.next()) {
            Some(Some(bytes)) => rig.clients.receive_dated(ClientId(1), bytes, read),
            Some(None) => rig.clients.end_input(ClientId(1)),
            None => {}
        }
        rig.turn();
        while let Some(appended) = rig.host.log.take_appended(1) {
            rig.host.log.mark_saved(appended.last_seq);
        }
        rig.clock.now = rig.clock.now + Duration::from_micros(100);
        rig.discard_output(1);
        for (turns, client) in turns.iter_mut().zip([2, 0]) {
            *turns += usize::from(rig.clients.output(ClientId(client)).is_empty());
        }
    }
    turns
}

#[test]
fn meanwhile_only_the_keys_that_it_is_going_to_write_wait() {
    let once = format!("ONCE me 1 0 {START_MS} SET k old\r\n");
    let typed = ["SET \"k\" old\r\n", "MULTI\r\nSET k old\r\nEXEC\r\n", &once].map(Vec::from);
    for last in typed
        .into_iter()
        .chain([encode(&["SET", "k", &"v".repeat(300_000)])])
    {
        let mut rig = rig();
        let [other, k] = write_behind_much_work(&mut rig, &last, false);
        assert!(
            other < 50 && k > 200 && rig.is_closed(1),
            "{other} and {k} turns"
        );
        assert_eq!(rig.ask("GET k"), "+OK $3 new");
    }
}

#[test]
fn a_script_that_names_no_key_undoes_no_write_that_has_passed_it() {
    let mut rig = rig();
    write_behind_much_work(
        &mut rig,
        b"EVAL \"redis.call('set', 'k', 'old')\" 0\r\n",
        false,
    );
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
}

/// A large value looks like a full socket.
#[test]
fn a_client_that_closes_at_once_loses_no_write_because_of_an_earlier_large_value() {
    let mut rig = rig();
    rig.send(1, &format!("SET large {}", "v".repeat(40_000)));
    rig.save();
    assert_eq!(rig.read(1), "+OK");
    rig.wait_ms(50);
    rig.ask("INCR n");
    rig.wait_ms(50);
    close_at_once(&mut rig, 1, "INCR n\r\n");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("INCR n"), ":3");
}

#[test]
fn nor_because_its_value_was_long_on_its_way() {
    let mut rig = rig();
    let request = encode(&[b"SET".to_vec(), b"k".to_vec(), vec![b'v'; 200_000]]);
    for part in request.chunks(60_000) {
        rig.ask("SET k other");
        rig.wait_ms(30);
        rig.clients.receive(ClientId(1), part);
        if part.len() == 60_000 {
            rig.serve();
        }
    }
    rig.hang_up(1, true);
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("APPEND k v"), ":200001");
}

/// Client 1 reads all its replies, and so gets to its end. Returns the value that `k` then has.
fn value_after_the_rest(rig: &mut Rig) -> String {
    for _ in 0..100 {
        rig.discard_output(1);
        rig.wait_ms(1);
        rig.save();
    }
    assert!(rig.is_closed(1));
    assert_eq!(rig.read(0), "+OK");
    rig.ask("GET k")
}

#[test]
fn no_later_write_passes_a_departed_client_with_many_unread_replies() {
    let value_behind = |megabytes: usize| {
        let mut rig = rig();
        rig.ask("SETRANGE large 1000000 v");
        let requests = "GET large\r\n".repeat(megabytes) + "SET k old\r\n";
        close_at_once(&mut rig, 1, &requests);
        rig.clients.end_input(ClientId(1));
        rig.send(0, "SET k new");
        rig.save();
        value_after_the_rest(&mut rig)
    };
    assert_eq!(value_behind(7), "$3 new");
    assert_eq!(value_behind(10), "$3 new", "the later write has gone first");
}

#[test]
fn a_departed_clients_script_replaces_no_later_write_with_keys_or_without() {
    let value_with = |keys: &str| {
        let mut rig = rig();
        let script = format!("EVAL \"redis.call('set', 'k', 'old')\" {keys}\r\n");
        write_behind_much_work(&mut rig, script.as_bytes(), false);
        value_after_the_rest(&mut rig)
    };
    assert_eq!(value_with("1 k"), "$3 new");
    assert_eq!(value_with("0"), "$3 new", "the later write has gone first");
}

#[test]
fn nor_one_that_cannot_be_scouted_for_lack_of_memory() {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: 32 << 20,
        ..Config::default()
    });
    rig.ask("SETRANGE large 1000000 v");
    rig.send(3, &["GET large"; 9].join(";"));
    let [other, _] = write_behind_much_work(&mut rig, b"SET k old\r\n", false);
    assert_eq!(value_after_the_rest(&mut rig), "$3 new");
    assert!(other >= 199, "the client was scouted after all");
}

#[test]
fn a_departed_client_that_takes_no_replies_loses_its_place_and_no_write() {
    let mut rig = rig();
    rig.ask("SETRANGE large 1000000 v");
    let requests = "GET large\r\n".repeat(60) + "APPEND k old\r\n";
    close_at_once(&mut rig, 1, &requests);
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("SET other v;APPEND k new"), "+OK");

    // As long as it reads, it keeps its place.
    for _ in 0..3 {
        rig.wait_ms(15);
        rig.discard_output(1);
    }
    assert_eq!(rig.save(), 0);
    rig.wait_ms(20);
    assert_eq!(rig.ask("GET k"), ":3 $3 new");
    for _ in 0..4 {
        rig.discard_output(1);
        rig.serve();
        rig.save();
    }
    assert_eq!(rig.ask("GET k"), "$6 newold");
}

#[test]
fn writes_wait_for_the_connections_that_came_before_them_and_closes_count_by_their_dates() {
    let mut rig = rig();
    let [early, late] = [100, 200].map(|ms| Time(0) + Duration::from_millis(ms));
    rig.clients.set_hang_ups_told_until(Time(0));
    assert_eq!(rig.ask("EXISTS k;APPEND k c"), ":0");
    for (client, date, request) in [(1, late, "APPEND k b\r\n"), (2, early, "APPEND k a\r\n")] {
        rig.clients.date_hang_up(ClientId(client), date);
        close_at_once(&mut rig, client, request);
        rig.clients.end_input(ClientId(client));
        rig.wait_ms(1);
    }
    let until = rig.clock.now;
    rig.wait_ms(1);
    rig.send(3, "APPEND k d");
    assert_eq!(rig.save(), 0);
    for (until, value) in [(until, ":3 $3 abc"), (Time::NEVER, "$4 abcd")] {
        rig.clients.set_hang_ups_told_until(until);
        assert!(rig.clients.has_news());
        rig.serve();
        rig.save();
        assert_eq!(rig.ask("GET k"), value);
    }
}

#[test]
fn only_a_script_that_can_reach_the_server_holds_up_all_writes_and_for_20_ms() {
    for (script, can) in [
        ("for i = 1, 9 do end return 'reload'", false),
        ("server.call('del', 'k')", true),
        ("_G['re' .. 'dis'].call('del', 'k')", true),
        ("loadstring('return re' .. 'dis')().call('del', 'k')", true),
    ] {
        let digest = rig().ask(&format!("SCRIPT LOAD \"{script}\""));
        for last in [["EVAL", script, "0"], ["EVALSHA", &digest[4..], "0"]] {
            let mut rig = rig();
            rig.ask(&format!("SCRIPT LOAD \"{script}\""));
            let [other, _] = write_behind_much_work(&mut rig, &encode(&last), false);
            assert!((other > 50) == can && other <= 202, "{last:?}: {other}");
            assert_eq!(rig.ask("GET k"), "+OK $3 new");
        }
    }
}
