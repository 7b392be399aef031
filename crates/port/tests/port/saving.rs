//! No reply shows what is not saved, and none denies what was appended.

use crate::rig::{Rig, addr, catching, encode};
use scatterback_commands::{Access, Writes};
use scatterback_probes::Mutant;

#[test]
fn pipelined_writes_run_at_once_and_are_answered_as_they_are_saved() {
    catching(&[Mutant::ReplyBeforeSaved], |mut rig| {
        rig.send(0, "PING; SET a 1; PING; INCR a; GET b");
        assert_eq!(
            (rig.read(0), rig.host.log.last_seq().0),
            ("+PONG".into(), 2)
        );
        rig.save_one_record();
        assert_eq!(rig.read(0), "+OK +PONG");
        rig.save_one_record();
        assert_eq!(rig.read(0), ":2 $-1");
    });
}

#[test]
fn whatever_depends_on_an_unsaved_write_waits_for_it() {
    catching(&[Mutant::ReadShowsUnsaved], |mut rig| {
        for (write, read, answer) in [
            ("SET k w", "SET k x NX", "$-1"),
            (
                "SET k y",
                "INCR k",
                "-ERR value is not an integer or out of range",
            ),
            ("SET k z", "WATCH k", "+OK"),
            ("DEL k", "GETEX k", "$-1"),
            ("SET k v", "DBSIZE", ":1"),
            ("DEL k", "SCAN 0", "*2 $1 0 *0"),
        ] {
            rig.send(0, write);
            rig.send(1, read);
            rig.send(2, "GET other");
            assert_eq!([rig.read(1), rig.read(2)], ["", "$-1"], "{read}");
            rig.save();
            assert_eq!(rig.read(1), answer);
        }
    });
}

#[test]
fn a_read_is_put_before_the_unsaved_writes_of_others() {
    catching(&[Mutant::ReadShowsUnsaved], |mut rig| {
        rig.send(0, "SET {k} 1; MSET {k} 2 {k}other 2; DEL {k}");
        for answer in ["*2 $-1 $-1", "*2 $1 1 $-1", "*2 $1 2 $1 2"] {
            rig.send(1, "MGET {k} {k}other");
            assert_eq!(rig.read(1), answer);
            rig.save_one_record();
        }
        rig.send(1, "MGET {k} {k}other");
        assert_eq!(rig.read(1), "*2 $-1 $1 2");
    });
}

#[test]
fn a_read_is_never_put_before_what_its_own_connection_did_or_saw() {
    catching(&[Mutant::SavedReadPassesOwnWrite], |mut rig| {
        rig.send(0, "SET k v; GET k");
        rig.send(1, "WATCH k; GET k");
        assert_eq!([rig.read(0), rig.read(1)], ["", ""]);
        rig.save();
        assert_eq!([rig.read(0), rig.read(1)], ["+OK $1 v", "+OK $1 v"]);
    });
}

#[test]
fn a_read_waits_if_the_saved_value_has_expired() {
    let mut rig = Rig::new();
    rig.ask("SET k old PX 100");
    rig.send(0, "SET k new");
    rig.clock.wall_ms += 200;
    rig.send(1, "GET k");
    assert_eq!(rig.read(1), "");
    rig.save();
    assert_eq!(rig.read(1), "$3 new");
}

#[test]
fn a_read_waits_if_an_unsaved_request_has_seen_a_value_that_has_expired_since() {
    for waiting in [
        "MULTI; SET {k} new PX 100; GET {k}; EXEC",
        "MULTI; SET {k} new; GET {k}brief; EXEC",
        "SET {k} new PX 100",
        "SET {k} new; GET {k}brief",
    ] {
        let mut rig = Rig::new();
        rig.ask("SET {k} old; SET {k}brief 1 PX 100");
        rig.send(0, waiting);
        rig.send(1, "GET {k}");
        assert_eq!(rig.read(1), "$3 old");
        rig.clock.wall_ms += 200;
        rig.send(1, "GET {k}");
        assert_eq!(rig.read(1), "", "{waiting}");

        rig.save();
        assert_ne!(rig.read(1), "");
        rig.ask("SET {k} saved");
        rig.send(0, "SET {k} unsaved");
        rig.send(1, "GET {k}");
        assert_eq!(rig.read(1), "$5 saved");
    }
}

#[test]
fn a_replayed_key_does_not_wait_for_unsaved_writes_with_lower_numbers() {
    let mut dead = Rig::new();
    dead.ask("SET inherited 1; SET inherited 2; SET inherited 3");
    let mut recovery_master = Rig::new();
    recovery_master.send(0, "SET own 1");
    recovery_master
        .host
        .log
        .replay(&dead.saved, usize::MAX)
        .unwrap();
    recovery_master.send(1, "GETEX inherited; GETEX own");
    assert_eq!(recovery_master.read(1), "$1 3");
}

#[test]
fn a_slower_clock_does_not_revive_a_key_that_was_seen_expired() {
    catching(&[Mutant::ExpiryWithoutWrite], |mut rig| {
        for (look, answer) in [("GET k", "$-1"), ("SCAN 0 COUNT 100", "*2 $1 0 *0")] {
            rig.ask("SET k v PX 100");
            rig.clock.wall_ms += 200;
            assert_eq!(rig.ask(look), answer);
            rig.recover();
            rig.clock.wall_ms -= 200;
            assert_eq!(rig.ask("GET k"), "$-1");
        }
    });
}

#[test]
fn a_dead_log_closes_just_the_connections_that_wait_for_it() {
    catching(&[Mutant::RefuseAfterAppend], |mut rig| {
        rig.send(0, "PING; SET a 1; PING");
        rig.send(1, "PING");
        rig.recover();
        assert_eq!(rig.ask("PING"), "+PONG");
        assert_eq!([rig.is_closed(0), rig.is_closed(1)], [true, false]);
        rig.send(1, "SET b 1");
        rig.recover();
        assert_eq!(rig.read(1), "+PONG");
    });
}

#[test]
fn an_appended_write_gets_its_result_although_the_slot_has_left() {
    let mut rig = Rig::new();
    rig.send(0, "SET a 1");
    rig.host.access = Access::Moved(addr(2));
    assert_eq!(rig.ask("SET a 2"), "+OK -MOVED 15495 127.0.0.1:7002");
}

#[test]
fn a_connection_is_closed_when_a_reply_stays_unsaved_for_ten_seconds() {
    let mut rig = Rig::new();
    rig.send(0, "SET a 1");
    rig.wait_ms(6000);
    rig.send(1, "GETEX a");
    rig.wait_ms(3999);
    assert!(!rig.is_closed(0));
    rig.wait_ms(1);
    assert_eq!(
        (rig.is_closed(0), rig.read(0), rig.is_closed(1)),
        (true, String::new(), false)
    );
    rig.save();
    assert_eq!(rig.read(1), "$1 1");
}

#[test]
fn a_refused_write_leaves_nothing_and_reads_go_on() {
    let mut rig = Rig::new();
    rig.ask("SET {a}1 old");
    rig.host.writes = Writes::Refused("too few machines");
    assert_eq!(rig.ask("GETSET {a}1 new"), "-TRYAGAIN too few machines");
    assert_eq!(rig.ask("GET {a}1"), "$3 old");
    rig.host.writes = Writes::Open;
    rig.host.log.set_growth_limit(Some(0));
    assert!(rig.ask("MSET {a}1 new {a}2 new").starts_with("-OOM "));
    assert_eq!(rig.ask("MGET {a}1 {a}2; DEL {a}1"), "*2 $3 old $-1 :1");
}

#[test]
fn a_flush_that_has_begun_is_never_said_to_have_had_no_effect() {
    use scatterback_protocol::machine::{ClientId, ClientPort};
    let mut rig = Rig::new();
    for key in 0..5000 {
        rig.ask(&format!("SET {key} v"));
    }
    rig.clients.receive(ClientId(1), b"FLUSHALL\r\n");
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.host.writes = Writes::Refused("too few machines");
    rig.save();
    assert_eq!((rig.read(1), rig.is_closed(1)), (String::new(), true));
    rig.host.writes = Writes::Open;
    assert_eq!(rig.ask("FLUSHALL; DBSIZE"), "+OK :0");
    assert!(
        Rig::with(Default::default())
            .ask("FLUSHALL")
            .contains("--allow-flush")
    );
}

#[test]
fn a_capture_shows_a_write_only_once_it_is_saved() {
    let mut rig = Rig::new();
    rig.send(0, "SET k precious");
    rig.send(1, "CAPTURE k 0 RAW");
    let reply = rig.read(1);
    assert!(reply.starts_with("*4") && !reply.contains("precious"));
    rig.save();
    assert_eq!(rig.read(0), "+OK");
    assert!(rig.ask("CAPTURE k 0 RAW").contains("kprecious"));
    assert!(rig.ask("CAPTURE k 7 RAW").starts_with("-NOCAPTURE"));
}

#[test]
fn a_bulk_loader_leaves_room_in_the_backlog_for_other_writers() {
    let (mut rig, value) = (Rig::new(), "v".repeat(100_000));
    for key in 0..40 {
        rig.send_bytes(0, &encode(&["SET", &key.to_string(), &value]));
    }
    assert!(
        rig.host.log.unsaved_bytes() > 1 << 20,
        "the backups are kept busy"
    );

    rig.send(1, "SET a 1; SET b 2");
    (0..16).for_each(|_| assert!(rig.save_one_record()));
    assert_eq!(rig.read(1), "+OK +OK");
    rig.save();
    assert_eq!(rig.read(0), ["+OK"; 40].join(" "));
}

#[test]
fn a_blocked_loader_keeps_its_place_in_line_when_the_backlog_grows() {
    let (mut rig, value) = (Rig::new(), "v".repeat(100_000));
    rig.send_bytes(0, &encode(&["SET", "large", &value]));
    rig.send(0, "BLPOP queue 0");
    rig.send(1, "BLPOP queue 0");
    for key in 0..40 {
        rig.send_bytes(2, &encode(&["SET", &key.to_string(), &value]));
    }
    rig.send(3, "RPUSH queue job");
    rig.save();
    assert_eq!(rig.read(1), "");
    assert!(rig.read(0).contains("job"));
}

/// Two values are stored that are too large for the segments of the log that then recovers them.
/// The request must work on them.
fn demand_after_lowering_the_segment_size(request: &str) {
    let mut rig = Rig::new();
    for key in ["{k}a", "{k}b"] {
        rig.send_bytes(0, &encode(&["SET", key, &"v".repeat(100_000)]));
        assert_eq!(rig.ask("PING"), "+OK +PONG");
    }
    rig.recover_with_segments_of(64 << 10);
    assert_eq!(rig.ask("EXPIRE {k}a 100;EXPIRE {k}b 100"), ":1 :1");
    let reply = rig.ask(request);
    assert!(!reply.contains('-'), "{reply}");
}

#[test]
fn a_value_from_larger_segments_can_be_renamed() {
    demand_after_lowering_the_segment_size("RENAME {k}a {k}c");
}

#[test]
fn values_from_larger_segments_are_moved_whole_but_not_multiplied() {
    let mut rig = Rig::new();
    for (key, bytes) in [("{k}a", 100_000), ("{k}b", 20_000), ("{k}c", 20_001)] {
        rig.send_bytes(0, &encode(&["SET", key, &"v".repeat(bytes)]));
        assert_eq!(rig.ask("PING"), "+OK +PONG");
    }
    rig.recover_with_segments_of(64 << 10);
    assert!(rig.ask("COPY {k}a {k}x").contains("too large"));
    let reply = rig.ask("MULTI;DEL {k}b;COPY {k}c {k}x;EXEC");
    assert!(reply.contains("too large"), "{reply}");
    let reply = rig.ask("MULTI;RENAME {k}a {k}x;RENAME {k}b {k}y;EXPIRE {k}c 100;EXEC");
    assert!(!reply.contains('-'), "{reply}");
    for _ in 0..2 {
        let reply = rig.ask("EXISTS {k}a {k}b;STRLEN {k}x;STRLEN {k}y;STRLEN {k}c");
        assert_eq!(reply, ":0 :100000 :20000 :20001");
        rig.recover_with_segments_of(64 << 10);
    }
}

#[test]
fn one_request_writes_two_values_from_larger_segments() {
    demand_after_lowering_the_segment_size("MULTI;PERSIST {k}a;PERSIST {k}b;EXEC");
}

#[test]
fn a_collection_from_larger_segments_is_renamed_across_slots_but_not_copied() {
    let (mut rig, value) = (Rig::new(), "v".repeat(100_000));
    rig.send_bytes(0, &encode(&["RPUSH", "a", &value, "x", &value]));
    assert_eq!(rig.ask("PING"), ":3 +PONG");
    let shown = rig.ask_patiently("LRANGE a 0 -1");
    rig.recover_with_segments_of(64 << 10);
    let refusal = rig.ask_patiently("ACROSS 0 CALL COPY a b");
    assert!(refusal.contains("too large"), "{refusal}");
    assert_eq!(rig.ask_patiently("ACROSS 0 CALL RENAME a b"), "+OK");
    rig.recover_with_segments_of(64 << 10);
    assert_eq!(rig.ask("EXISTS a"), ":0");
    assert!(rig.ask_patiently("LRANGE b 0 -1") == shown);
}

#[test]
fn trades_and_receipts_take_values_from_larger_segments() {
    let (mut rig, value) = (Rig::new(), "v".repeat(100_000));
    for key in ["a", "b", "c"] {
        rig.send_bytes(0, &encode(&["SET", key, &value]));
        rig.send_bytes(0, &encode(&["RPUSH", "list", &value, "x"]));
        assert!(rig.ask("PING").ends_with("+PONG"));
    }
    rig.recover_with_segments_of(64 << 10);
    let mut number = 0;
    let mut ask = |rig: &mut Rig, command: &str| {
        number += 1;
        let sent_ms = rig.clock.wall_ms;
        rig.ask_patiently(&format!(
            "ONCE me {number} {} {sent_ms} {command}",
            number - 1
        ))
    };
    let refusal = ask(&mut rig, "ACROSS 0 CALL COPY a x");
    assert!(refusal.contains("too large"), "{refusal}");
    assert_eq!(ask(&mut rig, "ACROSS 0 CALL DEL a x"), ":1");
    assert_eq!(ask(&mut rig, "ACROSS 0 CALL RENAME b x"), "+OK");
    let shown = rig.ask("GET c");
    assert!(ask(&mut rig, "GETEX c EX 100") == shown);
    for _ in 0..3 {
        assert!(ask(&mut rig, "LPOP list") == shown);
        assert_eq!(ask(&mut rig, "LPOP list"), "$1 x");
    }
    rig.recover_with_segments_of(64 << 10);
    assert_eq!(
        rig.ask("EXISTS a;EXISTS b;STRLEN x;STRLEN c"),
        ":0 :0 :100000 :100000"
    );
}
