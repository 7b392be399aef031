//! Later writes do not overtake those of a client that may have gone, and that client loses none.

use crate::rig::Rig;
use scatterback_commands::{Config, PasswordHash, Role, User, Writes};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

/// The kernel has the close. The driver has read these requests, and not yet the end of the input.
fn hang_up_behind(rig: &mut Rig, client: usize, requests: &str) {
    rig.clients.receive(ClientId(client), requests.as_bytes());
    rig.clients.hang_up(ClientId(client), Duration::ZERO);
}

#[test]
fn a_write_waits_for_all_the_input_of_a_client_that_hung_up_before_it() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, &"SET k old\r\n".repeat(2000));
    assert_eq!(rig.ask("SET k new"), "");
    rig.send(2, "GET k");
    assert_eq!(rig.read(2), "$3 old");
    rig.send(1, "SET k last");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
    assert_eq!(rig.read(1).matches("+OK").count(), 2001);
}

/// Whether the second of each changes anything depends on the first, and it leaves `k` absent.
const UNDOINGS: [(&str, &str); 7] = [
    ("SET k old", "DEL k"),
    ("SET k old", "MULTI;DEL k;EXEC"),
    ("SET k old", "DEL {k}other k"),
    ("SET k old", "EVAL \"return redis.call('del', 'k')\" 0"),
    ("SET k old", "FLUSHALL"),
    ("SADD k m", "SREM k m"),
    ("HSET k f v", "HDEL k f"),
];

/// Returns the reply to the older request, which comes so much later than the newer one.
fn undo_in_advance(rig: &mut Rig, (older, newer): (&str, &str), delay_ms: u64) -> String {
    hang_up_behind(rig, 1, "PING\r\n");
    rig.send(0, newer);
    rig.wait_ms(delay_ms);
    rig.send(1, older);
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(1);
    rig.save();
    assert!(!rig.read(0).contains('-'), "{newer}");
    assert_eq!(rig.ask("EXISTS k"), ":0", "{older}, then {newer}");
    rig.read(1)
}

#[test]
fn so_does_a_write_that_would_change_nothing_if_it_ran_first() {
    let release = "EVAL \"if redis.call('get', 'k') then return redis.call('del', 'k') end\" 1 k";
    for case in UNDOINGS.into_iter().chain([("SET k old", release)]) {
        assert!(!undo_in_advance(&mut Rig::new(), case, 0).contains('-'));
    }
}

#[test]
fn a_write_that_has_changed_nothing_is_not_undone_by_input_that_takes_over_a_second() {
    for case in UNDOINGS {
        let mut rig = Rig::new();
        rig.ask("SET {k}other v");
        assert!(undo_in_advance(&mut rig, case, 1100).contains("-TRYAGAIN"));
    }
}

#[test]
fn a_script_that_reads_and_a_pop_that_times_out_have_no_write_of_a_slow_loader_refused() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.send(0, "EVAL \"return redis.call('llen', 'k')\" 1 k;BLPOP k 0.1");
    rig.wait_ms(1100);
    rig.wait_ms(200);
    assert_eq!(rig.read(0), ":0 *-1");
    rig.send(1, "RPUSH k a");
    rig.save();
    assert_eq!(rig.read(1), "+PONG :1");
}

#[test]
fn clients_that_hang_up_write_in_turn_and_lose_nothing_by_waiting() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 3, "RPUSH q a\r\n");
    rig.clients
        .receive(ClientId(2), b"RPUSH q c\r\nBLPOP q 0\r\n");
    rig.clients.end_input(ClientId(2));
    hang_up_behind(&mut rig, 1, "RPUSH q d\r\n");
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(900);
    rig.send(3, "RPUSH q b");
    rig.clients.end_input(ClientId(3));
    assert_eq!(rig.ask("DEL other;RPUSH q e"), ":0 :4");
    assert_eq!(rig.ask("LRANGE q 0 -1"), "*4 $1 b $1 c $1 d $1 e");
    assert_eq!(rig.read(2), ":3 *2 $1 q $1 a");
}

#[test]
fn a_line_of_clients_that_have_hung_up_does_not_take_a_turn_each() {
    let mut rig = Rig::new();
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

#[test]
fn a_write_does_not_wait_for_a_client_that_hung_up_after_it() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    assert_eq!(rig.ask("INCR n;INCR n"), "");
    hang_up_behind(&mut rig, 2, "PING\r\n");
    rig.clients.close(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!(rig.read(0), ":1 :2");
}

#[test]
fn nor_for_one_that_cannot_go_on() {
    let large = format!("SET large {}", "v".repeat(60_000));
    for requests in ["GET large\r\n".repeat(200), "BLPOP q 0\r\n".into()] {
        let mut rig = Rig::new();
        rig.ask(&large);
        hang_up_behind(&mut rig, 1, &requests);
        assert_eq!(rig.ask("INCR n"), ":1");
    }
}

#[test]
fn a_pause_of_the_node_does_not_use_up_the_time_for_which_writes_wait() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    assert_eq!(rig.ask("INCR n"), "");
    rig.clock.now = rig.clock.now + Duration::from_secs(5);
    rig.wait_ms(800);
    assert_eq!(rig.save(), 0);
    rig.wait_ms(100);
    rig.save();
    assert_eq!(rig.read(0), ":1");
}

/// A second's worth of input stands for any that takes longer.
#[test]
fn a_closed_clients_input_that_takes_over_a_second_replaces_no_later_write() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.send(0, "SET k new");
    rig.wait_ms(1000);
    rig.send(1, "SET k old");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
    assert!(rig.read(1).starts_with("+PONG -TRYAGAIN"));
}

#[test]
fn nor_a_later_change_of_any_kind_and_its_other_writes_run() {
    let fields: String = (0..2000).map(|it| format!(" field-{it} value")).collect();
    for (newer, older) in [
        ("DEL k", "SET k old"),
        ("PEXPIRE k 100000", "PERSIST k"),
        ("HSET h field-7 newer", "HSET h field-7 older"),
        ("HSET h field-7 newer", "DEL h"),
        ("SET k new", "EVAL \"redis.call('set', 'k', 'old')\" 0"),
        ("SET k new", "MSET {k}2 old k old"),
    ] {
        let mut rig = Rig::new();
        rig.ask(&format!("SET k first;HSET h{fields}"));
        hang_up_behind(&mut rig, 1, "INCR n\r\n");
        rig.serve();
        rig.wait_ms(1000);
        rig.ask(newer);
        rig.send(1, &format!("{older};INCR {{k}}n;INCR {{k}}n"));
        rig.save();
        let replies = rig.read(1);
        let is_right = replies.starts_with(":1 -TRYAGAIN") && replies.ends_with(":1 :2");
        assert!(is_right, "{newer}, {older}: {replies}");
    }
}

#[test]
fn nor_does_the_input_of_a_client_that_reads_its_replies_late() {
    let mut rig = Rig::new();
    rig.ask(&format!("SET large {}", "v".repeat(60_000)));
    hang_up_behind(
        &mut rig,
        1,
        &("GET large\r\n".repeat(200) + "SET k old\r\n"),
    );
    assert_eq!(rig.ask("SET k new"), "+OK");
    rig.discard_output(1);
    assert_eq!(rig.ask("GET k"), "$3 new");
    assert!(rig.read(1).contains("-TRYAGAIN"));
}

#[test]
fn a_client_that_has_hung_up_too_waits_ten_seconds_so_that_no_write_is_refused() {
    for (wait_ms, replies) in [(9900, "+PONG :1"), (10_000, "+PONG -TRYAGAIN")] {
        let mut rig = Rig::new();
        hang_up_behind(&mut rig, 1, "PING\r\n");
        hang_up_behind(&mut rig, 2, "INCR n\r\n");
        rig.serve();
        rig.wait_ms(wait_ms);
        rig.send(1, "INCR n");
        rig.clients.end_input(ClientId(1));
        rig.serve();
        rig.save();
        assert!(rig.read(1).starts_with(replies) && rig.read(2).starts_with(':'));
    }
}

/// Client 1 is a slow loader, and each of the others has hung up behind it with one of these.
fn rig_with_clients_behind_a_loader(requests: &[&str]) -> Rig {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    for (client, requests) in (2..).zip(requests) {
        rig.clients.open(ClientId(client));
        hang_up_behind(&mut rig, client, requests);
        rig.clients.end_input(ClientId(client));
    }
    rig.serve();
    rig
}

#[test]
fn a_client_with_little_input_is_not_refused_for_having_waited_behind_a_loader() {
    for (newer, reply) in [("RPUSH q c", ":3"), ("LPOP q", "$1 a")] {
        for delay_ms in [0, 2000] {
            let mut rig = rig_with_clients_behind_a_loader(&["RPUSH q a\r\n", "RPUSH q b\r\n"]);
            rig.wait_ms(delay_ms);
            rig.send(0, newer);
            rig.wait_ms(1001);
            rig.save();
            assert_eq!([2, 3, 0].map(|it| rig.read(it)), [":1", ":2", reply]);
            rig.send(1, "SET other v;DEL q");
            rig.save();
            assert!(rig.read(1).starts_with("+PONG +OK -TRYAGAIN"));
        }
    }
}

#[test]
fn nor_is_a_long_line_of_them_while_the_loader_keeps_the_node_busy() {
    let mut rig = rig_with_clients_behind_a_loader(&["INCR n\r\n"; 200]);
    rig.wait_ms(1001);
    (rig.clients).receive(ClientId(1), &b"PING\r\n".repeat(50_000));
    rig.clients.receive(ClientId(0), b"INCR n\r\n");
    for _ in 0..12 {
        rig.clients.serve(rig.clock, &mut rig.host);
        rig.clock.now = rig.clock.now + Duration::from_millis(100);
    }
    assert_eq!(rig.ask("GET n"), ":201 $3 201");
}

#[test]
fn it_passes_the_loader_only_for_a_write_to_its_own_key() {
    let mut rig = rig_with_clients_behind_a_loader(&["INCR {k}n\r\n"]);
    rig.wait_ms(1001);
    assert_eq!(rig.ask("SET {k}other v"), "+OK");
    rig.send(1, "INCR {k}n");
    rig.clients.end_input(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!([rig.read(1), rig.read(2)], ["+PONG :1", ":2"]);
}

#[test]
fn nor_does_it_then_replace_a_write_that_has_gone_ahead() {
    let mut rig = rig_with_clients_behind_a_loader(&["INCR n\r\nSET k old\r\n"]);
    rig.wait_ms(1001);
    assert_eq!(rig.ask("SET k new"), "+OK");
    assert_eq!(rig.ask("INCR n;GET k"), ":2 $3 new");
    assert!(rig.read(2).starts_with(":1 -TRYAGAIN"));
}

/// Its first write waited for one loader, and its second waits for another.
#[test]
fn a_key_that_it_has_written_already_delays_nobody_and_does_not_use_up_its_turn() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.send(2, "INCR first");
    hang_up_behind(&mut rig, 3, "PING\r\n");
    rig.send(2, "INCR second");
    rig.clients.end_input(ClientId(2));
    rig.serve();
    rig.clients.close(ClientId(1));
    rig.wait_ms(1001);
    assert_eq!(rig.ask("INCR first"), ":2");
    rig.wait_ms(1001);
    assert_eq!(rig.ask("INCR second"), ":2");
    assert_eq!(rig.read(2), ":1 :1");
}

/// Each of the short clients has over a second of reads left, and each has a live writer of its key.
#[test]
#[should_panic(expected = "the waits for slow clients add up")]
fn known_bug_a_write_waits_for_seconds_behind_several_slow_clients_that_have_hung_up() {
    let mut rig = Rig::new();
    rig.ask("SETRANGE large 270000 v");
    hang_up_behind(&mut rig, 1, "PING\r\n");
    let (short, live) = (|it: usize| ClientId(10 + it), |it: usize| ClientId(30 + it));
    for it in 0..14 {
        rig.clients.open(short(it));
        let requests = format!("INCR n{it}\r\n") + &"GET large\r\n".repeat(30);
        hang_up_behind(&mut rig, short(it).0, &requests);
        rig.clients.end_input(short(it));
    }
    rig.wait_ms(1001);
    for it in 0..14 {
        rig.clients.open(live(it));
        (rig.clients).receive(live(it), format!("INCR n{it}\r\n").as_bytes());
    }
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
        assert!(turns < 130, "a write waits for longer than is documented");
    }
    assert!(
        turns <= 50,
        "the waits for slow clients add up: {turns} turns"
    );
}

#[test]
#[should_panic(expected = "a slow loader's write is refused")]
fn known_bug_a_slow_loaders_write_is_refused_if_another_client_has_since_changed_its_key() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.send(0, "INCR n");
    rig.wait_ms(1000);
    rig.send(1, "INCR n");
    rig.clients.end_input(ClientId(1));
    let is_served = rig.ask("GET n").ends_with("$1 2");
    assert!(is_served, "a slow loader's write is refused");
}

/// The first reply brings a reset, which the driver reports as a close.
fn is_newer_value_kept_behind_a_hidden_close(backlog_ms: u64) -> bool {
    let mut rig = Rig::new();
    rig.host.writes = Writes::Backlogged;
    rig.send_bytes(1, &b"SET k old\r\n".repeat(7000));
    rig.wait_ms(backlog_ms);
    rig.send(0, "SET k new");
    rig.host.writes = Writes::Open;
    rig.serve();
    rig.save_one_record();
    assert_eq!(rig.read(1), "+OK");
    rig.clients.close(ClientId(1));
    rig.ask("GET k") == "+OK $3 new"
}

#[test]
fn one_write_goes_first_and_the_rest_wait_for_a_reset_if_a_close_may_be_hidden() {
    assert!(
        [100, 999]
            .into_iter()
            .all(is_newer_value_kept_behind_a_hidden_close)
    );
}

#[test]
#[should_panic(expected = "a closed client's write has replaced a later one")]
fn known_bug_a_write_runs_late_if_a_close_stays_on_the_clients_machine_for_under_100_ms() {
    let is_kept = is_newer_value_kept_behind_a_hidden_close(99);
    assert!(is_kept, "a closed client's write has replaced a later one");
}

/// The network has delayed all its packets, or the kernel has dropped them while the listener's queue was full.
#[test]
#[should_panic(expected = "a closed client's write has replaced a later one")]
fn known_bug_a_closed_clients_write_that_reaches_a_node_late_replaces_a_newer_one() {
    let mut rig = Rig::new();
    rig.ask("SET k new");
    hang_up_behind(&mut rig, 1, "SET k old\r\n");
    rig.serve();
    rig.save();
    let is_kept = rig.ask("GET k") == "$3 new";
    assert!(is_kept, "a closed client's write has replaced a later one");
}

#[test]
fn a_loader_whose_close_shows_while_a_reset_is_awaited_waits_and_loses_nothing() {
    let mut rig = Rig::new();
    rig.clients
        .receive(ClientId(1), &b"INCR n\r\n".repeat(5000));
    rig.clients.note_neglect(ClientId(1));
    assert_eq!(rig.ask("INCR n"), ":2");
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.read(1), ":1");
    rig.wait_ms(99);
    assert_eq!(rig.ask("INCR n"), "");
    assert_eq!(rig.read(1), "");
    rig.wait_ms(1);
    rig.save();
    assert!(rig.read(1).ends_with(":5001") && rig.is_closed(1));
    assert_eq!(rig.read(0), ":5002");
}

/// The client has read the one reply, so its close is no reset.
#[test]
fn a_newer_value_stays_if_a_client_closes_while_a_reset_is_awaited() {
    let mut rig = Rig::new();
    (rig.clients).receive(ClientId(1), &b"SET k old\r\n".repeat(5000));
    rig.clients.note_neglect(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!(rig.read(1), "+OK");
    rig.wait_ms(50);
    rig.clients.end_input(ClientId(1));
    rig.send(0, "SET k new");
    rig.wait_ms(200);
    rig.save();
    assert_eq!(rig.ask("GET k"), "+OK $3 new");
}

#[test]
fn a_deep_pipeline_that_is_held_delays_no_write_to_another_slot() {
    let mut rig = Rig::new();
    rig.host.writes = Writes::Backlogged;
    rig.send_bytes(1, &b"SET k old\r\n".repeat(7000));
    rig.send(0, "SET other 1");
    rig.host.writes = Writes::Open;
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.save_one_record();
    assert_eq!(rig.read(0), "+OK");
}

/// A proxy's connection gets more input all the time. Client 3 hangs up between its two last writes.
#[test]
fn nor_does_a_write_wait_for_a_later_hang_up_because_more_has_come_behind_it() {
    let mut rig = Rig::new();
    hang_up_behind(&mut rig, 1, "PING\r\n");
    assert_eq!(rig.ask("INCR n;INCR n"), "");
    hang_up_behind(&mut rig, 3, "PING\r\n");
    assert_eq!(rig.ask("INCR n"), "");
    rig.clients.close(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!(rig.read(0), ":1 :2");
    rig.clients.close(ClientId(3));
    assert_eq!(rig.ask("GET n"), ":3 $1 3");
}

fn rig_with_a_reader() -> Rig {
    let users = [("reader", Role::ReadOnly), ("writer", Role::ReadWrite)];
    let users = users.map(|(name, role)| User {
        name: name.into(),
        role,
        password: PasswordHash::of(b"secret"),
    });
    let mut rig = Rig::with(Config {
        users: users.into(),
        ..Config::default()
    });
    assert_eq!(rig.ask("AUTH writer secret"), "+OK");
    hang_up_behind(&mut rig, 1, "AUTH reader secret\r\n");
    rig.serve();
    rig
}

#[test]
fn a_client_that_may_only_read_holds_up_no_write() {
    let mut rig = rig_with_a_reader();
    rig.send(0, "SET k new");
    rig.send(1, "PING");
    rig.save();
    assert_eq!(rig.read(0), "+OK");
    // Having given way, it cannot replace that value as another user.
    rig.send(1, "AUTH writer secret;SET k old");
    assert!(rig.read(1).starts_with("+OK +PONG +OK -TRYAGAIN"));

    let mut rig = rig_with_a_reader();
    rig.send(1, "AUTH writer secret;SET k old");
    rig.save();
    assert_eq!(rig.read(1), "+OK +OK +OK");
}

/// The close comes just after the node's first turn, and the kernel says so. Then the node is paused.
#[test]
#[should_panic(expected = "a loader that has not waited is refused")]
fn known_bug_a_loader_is_refused_if_its_node_is_paused_just_before_it_sees_the_close() {
    let mut rig = Rig::new();
    (rig.clients).receive(ClientId(1), &b"INCR n\r\n".repeat(1000));
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.clock.now = rig.clock.now + Duration::from_millis(100);
    rig.clients.hang_up(ClientId(1), Duration::ZERO);
    rig.clients.end_input(ClientId(1));
    let is_served = rig.ask("GET n") == "$4 1000";
    assert!(is_served, "a loader that has not waited is refused");
}

/// The driver has read these requests, and has yet to accept the connections that were waiting then.
fn receive_deferred(rig: &mut Rig, client: usize, requests: &str) {
    rig.clients.receive(ClientId(client), requests.as_bytes());
    rig.clients.defer(ClientId(client), requests.len());
    rig.serve();
}

#[test]
fn a_deferred_write_waits_for_a_close_that_is_told_later_and_a_read_does_not() {
    let mut rig = Rig::new();
    let (first, second) = ("GET k\r\nRPUSH q b\r\n", "RPUSH q c\r\n");
    receive_deferred(&mut rig, 0, first);
    receive_deferred(&mut rig, 0, second);
    assert_eq!((rig.save(), rig.read(0)), (0, "$-1".into()));
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.clients.end_deferral(ClientId(0), first.len());
    rig.serve();
    rig.send(1, "RPUSH q a");
    rig.clients.end_input(ClientId(1));
    rig.serve();
    rig.save();
    assert_eq!(rig.read(0), ":2");
    rig.clients.end_deferral(ClientId(0), second.len());
    assert_eq!(rig.ask("LRANGE q 0 -1"), ":3 *3 $1 a $1 b $1 c");
}

#[test]
fn a_deferred_deep_pipeline_that_is_held_makes_no_claim_ahead_of_that_close() {
    let (mut rig, requests) = (Rig::new(), "SET k new\r\n".repeat(7000));
    rig.host.writes = Writes::Backlogged;
    receive_deferred(&mut rig, 0, &requests);
    rig.host.writes = Writes::Open;
    hang_up_behind(&mut rig, 1, "PING\r\n");
    rig.clients.end_deferral(ClientId(0), requests.len());
    rig.serve();
    assert_eq!(rig.save(), 0);
}
