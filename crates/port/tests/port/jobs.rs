//! Long requests. Here a job takes one step in each millisecond, so a test can act in the middle of one.

use crate::rig::{Rig, START_MS, addr, encode};
use scatterback_commands::jobs::{Limits, Pace};
use scatterback_commands::{Access, Config, Writes, jobs};
use scatterback_log::Kind;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::Stamp;
use std::time::Duration;

/// It takes some 20 steps.
pub const SPIN: &str = "for i = 1, 2e6 do end";
const JOB_BYTES: usize = 256 << 20;

pub fn rig() -> Rig {
    let jobs = jobs::Config {
        limits: Limits {
            time: Duration::from_secs(3),
            bytes: JOB_BYTES,
        },
        pace: Pace::Stepped {
            checks: 128,
            pause: Duration::from_millis(1),
        },
        ..Default::default()
    };
    Rig::with(Config {
        jobs,
        ..Default::default()
    })
}

pub fn eval(rig: &mut Rig, client: usize, script: &str) {
    let script = script.replace("SPIN", SPIN);
    rig.send_bytes(client, &encode(&["EVAL", &script, "1", "{t}"]));
}

/// A script that adds to a key in two steps, with a long time between them.
fn add_slowly(key: &str) -> String {
    format!("local n = redis.call('GET', '{key}') or 0 {SPIN} redis.call('SET', '{key}', n + 10) ")
}

pub fn finish_jobs(rig: &mut Rig) {
    for _ in 0..100_000 {
        rig.wait_ms(1);
        rig.save();
        if rig.clients.stats().jobs == 0 {
            assert!(rig.host.log.reservations.is_empty());
            return assert_eq!(rig.clients.stats().job_bytes, 0);
        }
    }
    panic!("some job never ends");
}

pub fn catching(mutants: &[Mutant], test: fn()) {
    test();
    for &mutant in mutants {
        Mutant::activate(Some(mutant));
        assert!(std::panic::catch_unwind(test).is_err(), "{mutant:?}");
    }
    Mutant::activate(None);
}

#[test]
fn only_the_writers_of_a_jobs_keys_and_its_own_pipeline_wait_for_it() {
    catching(&[Mutant::WriteIgnoresReservation], || {
        let rig = &mut rig();
        rig.ask("SET {t}a 1");
        eval(rig, 1, &add_slowly("{t}a"));
        rig.send(1, "SET {t}c 1");
        rig.wait_ms(3);
        rig.send(2, "INCR {t}a");
        assert_eq!(rig.ask("GET {t}a; INCR {t}b; GET {t}c"), "$1 1 :1 $-1");
        assert_eq!([rig.read(1), rig.read(2)], ["", ""]);
        finish_jobs(rig);
        assert_eq!([rig.read(1), rig.read(2)], ["$-1 +OK", ":12"]);
    });
}

#[test]
fn jobs_that_take_the_same_keys_in_opposite_orders_both_get_through() {
    let rig = &mut rig();
    eval(rig, 1, &(add_slowly("{t}a") + &add_slowly("{t}b")));
    eval(rig, 2, &(add_slowly("{t}b") + &add_slowly("{t}a")));
    finish_jobs(rig);
    assert_eq!(rig.ask("MGET {t}a {t}b"), "*2 $2 20 $2 20");
    assert_eq!(rig.clients.stats().job_counts.repeated, 1);
}

#[test]
fn a_job_that_loses_a_key_between_its_end_and_its_commit_runs_again() {
    let rig = &mut rig();
    eval(rig, 1, &format!("SPIN SPIN {}", add_slowly("{t}a")));
    eval(rig, 2, &add_slowly("{t}a"));
    rig.host.writes = Writes::Backlogged;
    rig.wait_ms(500);
    rig.host.writes = Writes::Open;
    finish_jobs(rig);
    assert_eq!(rig.ask("GET {t}a"), "$2 20");
}

#[test]
fn a_job_whose_stamp_has_expired_commits_under_a_new_one_without_running_again() {
    let rig = &mut rig();
    let script = format!("{SPIN} return redis.call('INCR', KEYS[1])");
    let attempt = |rig: &mut Rig, client| {
        let (sent, until) = (rig.clock.now, rig.clock.now + Duration::from_millis(1));
        let stamp = Stamp {
            seen: until,
            sent,
            writer: 77,
            ..crate::late::UNDATED
        };
        let mut sent_ms = b"1000000000".to_vec();
        stamp.encode(|it| sent_ms.extend(it));
        let mut words = ["ONCE", "c", "1", "0", "", "EVAL", &script, "1", "k"].map(str::as_bytes);
        words[4] = &sent_ms;
        rig.send_bytes(client, &encode(&words));
    };
    attempt(rig, 1);
    rig.wait_ms(3);
    rig.ask("INCR k");
    rig.wait_ms(100);
    assert!(rig.read(1).starts_with("-LATE"));
    attempt(rig, 2);
    rig.save();
    assert_eq!(rig.read(2), ":2");
}

#[test]
fn a_late_job_whose_client_has_left_holds_no_key_for_a_repeat() {
    let rig = &mut rig();
    rig.wait_ms(1000);
    let stamp = Stamp::fresh(rig.clock.now, 1 << 63);
    rig.wait_ms(100);
    rig.ask("SET k new");
    let mut sent_ms = START_MS.to_string().into_bytes();
    let sent = rig.clock.now;
    Stamp { sent, ..stamp }.encode(|it| sent_ms.extend(it));
    let script = format!("redis.call('SET', 'k', 'old') {SPIN}");
    let mut words = ["ONCE", "c", "1", "0", "", "EVAL", &script, "1", "k"].map(str::as_bytes);
    words[4] = &sent_ms;
    rig.send_bytes(1, &encode(&words));
    rig.wait_ms(100);
    assert!(rig.read(1).starts_with("-LATE"));
    rig.send(2, "APPEND k er");
    rig.save();
    assert_eq!(rig.read(2), ":5");
}

#[test]
fn the_job_of_a_client_that_has_timed_out_ends_once_a_write_waits_for_it() {
    let rig = &mut rig();
    eval(rig, 1, "redis.call('INCR', '{t}a') while true do end");
    rig.wait_ms(50);
    rig.hang_up(1, false);
    rig.clients.end_input(ClientId(1));
    rig.send(0, "INCR {t}a");
    rig.wait_ms(150);
    assert_eq!(rig.ask("PING"), ":1 +PONG");
}

#[test]
fn a_write_waits_only_for_the_jobs_that_are_older() {
    let rig = &mut rig();
    let script = add_slowly("{t}a");
    (0..3).for_each(|_| eval(rig, 1, &script));
    rig.wait_ms(3);
    rig.send(3, "INCR {t}a");
    rig.wait_ms(3);
    (0..3).for_each(|_| eval(rig, 2, &script));
    finish_jobs(rig);
    assert_eq!([rig.read(3), rig.ask("GET {t}a")], [":11", "$2 61"]);
}

#[test]
fn a_key_does_not_expire_under_a_job() {
    catching(&[Mutant::ExpireReserved], || {
        let rig = &mut rig();
        rig.ask("SET {t}a 1 PX 5");
        eval(rig, 1, "redis.call('PERSIST', '{t}a') SPIN");
        rig.wait_ms(8);
        for step in 0..1000 {
            rig.host.log.maintain(rig.clock.wall_ms + 10 * step, true);
        }
        rig.save();
        rig.send(2, "GET {t}a");
        finish_jobs(rig);
        assert_eq!([rig.read(2), rig.ask("GET {t}a")], ["$1 1"; 2]);
    });
}

#[test]
fn a_script_may_find_its_slot_late() {
    let rig = &mut rig();
    let script = format!("{SPIN} return redis.call('INCR', 'k')");
    rig.send_bytes(1, &encode(&["EVAL", &script, "0"]));
    finish_jobs(rig);
    assert_eq!(rig.read(1), ":1");
}

#[test]
fn a_transaction_takes_a_hundred_thousand_commands_and_shows_all_or_none() {
    let rig = &mut rig();
    let sets = String::from_iter((0..100_000).map(|it| format!("INCR {{t}}{it};")));
    rig.send(1, &format!("MULTI;{sets}EXEC"));
    while rig.clients.stats().jobs > 0 {
        rig.wait_ms(1);
        rig.save_one_record();
        rig.send(0, "EXISTS {t}0 {t}50000 {t}99999");
    }
    rig.save();
    let counts = rig.read(0);
    assert!(
        counts.split(' ').is_sorted() && counts.split(' ').all(|it| [":0", ":3"].contains(&it))
    );
    assert!(
        rig.read(1)
            .ends_with(&format!("*100000{}", " :1".repeat(100_000)))
    );
    rig.recover();
    assert_eq!(rig.ask("EXISTS {t}0 {t}50000 {t}99999"), ":3");
}

#[test]
fn a_watch_fails_a_long_transaction_if_its_key_is_written_before_the_job_has_it() {
    for (wait_ms, reply, value) in [(0, "*-1", "$-1"), (3, "*1 $-1", "$2 10")] {
        let rig = &mut rig();
        // This takes the present millisecond's step.
        eval(rig, 2, "SPIN");
        rig.send(1, "WATCH {t}w; MULTI");
        eval(rig, 1, &add_slowly("{t}a"));
        rig.send(1, "EXEC");
        rig.wait_ms(wait_ms);
        rig.send(0, "SET {t}w 1; DEL {t}w");
        finish_jobs(rig);
        assert_eq!(rig.read(1), format!("+OK +OK +QUEUED {reply}"));
        assert_eq!(rig.ask("GET {t}a"), format!("+OK :1 {value}"));
    }
}

#[test]
fn a_jobs_writes_wake_blocked_clients_break_watches_and_publish() {
    let rig = &mut rig();
    rig.send(2, "BLPOP {t}list 0");
    rig.send(3, "SUBSCRIBE news");
    rig.wait_ms(1000);
    rig.discard_output(3);
    rig.ask("WATCH {t}list");
    let script =
        "redis.call('RPUSH', '{t}list', 'x') SPIN return redis.call('PUBLISH', 'news', 'hi')";
    eval(rig, 1, script);
    finish_jobs(rig);
    let replies = [":1", "*2 $7 {t}list $1 x", "*3 $7 message $4 news $2 hi"];
    assert_eq!([1, 2, 3].map(|it| rig.read(it)), replies);
    assert_eq!(rig.ask("MULTI; EXEC"), "+OK *-1");
}

#[test]
fn two_attempts_under_one_id_take_effect_once() {
    let rig = &mut rig();
    let script = add_slowly("{t}a") + "return n";
    let request = encode(&[
        "ONCE",
        "c",
        "1",
        "0",
        "1000000000",
        "EVAL",
        &script,
        "1",
        "{t}",
    ]);
    (1..=2).for_each(|client| rig.send_bytes(client, &request));
    finish_jobs(rig);
    assert_eq!([rig.read(1), rig.read(2)], [":0"; 2]);
    assert_eq!(rig.ask("GET {t}a"), "$2 10");
}

#[test]
fn a_reply_that_is_too_long_for_a_receipt_is_kept_in_parts_until_it_is_acknowledged() {
    let rig = &mut rig();
    let ask = |rig: &mut Rig, acked, bytes: usize| {
        let script = "return redis.call('INCR', KEYS[1]) .. string.rep('x', ARGV[1])";
        let words = [
            "ONCE",
            "c",
            "1",
            acked,
            "1000000000",
            "EVAL",
            script,
            "1",
            "k",
        ];
        rig.send_bytes(0, &encode(&[&words[..], &[&bytes.to_string()]].concat()));
        finish_jobs(rig);
        rig.read(0)
    };
    assert!(ask(rig, "0", 17 << 20).ends_with("no effect"));
    let expected = format!("$3000001 1{}", "x".repeat(3_000_000));
    for _ in 0..2 {
        assert!(ask(rig, "0", 3_000_000) == expected);
        rig.recover();
    }
    assert!(ask(rig, "SETTLE", 3_000_000) == format!("*1 {expected}"));
    assert_eq!(rig.ask("ONCE c 2 1 1000000000 INCR k"), ":2");
    assert_eq!(rig.count(Kind::Page) + rig.count(Kind::Intent), 0);
}

#[test]
fn a_job_whose_client_has_closed_at_once_holds_only_its_keys() {
    let rig = &mut rig();
    eval(rig, 1, "redis.call('INCR', '{t}a') while true do end");
    rig.hang_up(1, true);
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(300);
    assert_eq!(rig.ask("INCR elsewhere"), ":1");
    assert_eq!(rig.ask("INCR {t}b"), ":1", "another key has waited");
}

#[test]
fn a_job_has_no_effect_if_its_slot_leaves_or_its_connection_closes() {
    let rig = &mut rig();
    eval(rig, 1, &add_slowly("{t}a"));
    eval(rig, 2, &add_slowly("{t}b"));
    rig.wait_ms(3);
    rig.clients.close(ClientId(2));
    rig.host.access = Access::Moved(addr(2));
    rig.wait_ms(1);
    assert!(rig.read(1).starts_with("-MOVED"));
    rig.host.access = Access::Open;
    finish_jobs(rig);
    assert_eq!(rig.ask("DBSIZE"), ":0");
}

#[test]
fn a_job_runs_again_on_a_new_log() {
    let rig = &mut rig();
    rig.send(0, "SET {t}a 5");
    eval(rig, 1, &(add_slowly("{t}a") + "return n"));
    rig.wait_ms(3);
    rig.recover();
    finish_jobs(rig);
    assert_eq!(rig.read(1), ":0");
}

#[test]
fn a_job_that_is_killed_or_beyond_a_limit_says_so_and_has_no_effect() {
    let rig = &mut rig();
    let (write, forever) = ("redis.call('SET', '{t}a', 1)", "while true do end");
    eval(rig, 1, &format!("{write} {forever}"));
    rig.wait_ms(3);
    assert_eq!(rig.ask("SCRIPT KILL"), "+OK");
    eval(rig, 2, &format!("{write} {forever}"));
    eval(
        rig,
        3,
        &format!("{write} local s = string.rep('x', 2 ^ 29)"),
    );
    finish_jobs(rig);
    for (client, cause) in [
        (1, "SCRIPT KILL"),
        (2, "--job-time 3s"),
        (3, "--job-memory"),
    ] {
        let reply = rig.read(client);
        assert!(
            reply.contains(cause) && reply.ends_with("no effect"),
            "{reply}"
        );
    }
    let counts = rig.clients.stats().job_counts;
    assert_eq!(
        [counts.begun, counts.over_time, counts.over_memory],
        [3, 1, 1]
    );
    assert!(rig.ask("DBSIZE; SCRIPT KILL").starts_with(":0 -NOTBUSY"));
}

#[test]
fn a_small_request_cannot_make_a_job_allocate_beyond_its_limit() {
    let (rig, long) = (&mut rig(), "a".repeat(30_000));
    rig.ask(&format!("SET {{t}}long {long}; HSET {{t}}h {long} v"));
    for request in [
        "LCS {t}long {t}long",
        "HRANDFIELD {t}h -1000000000000",
        "HRANDFIELD {t}h -100000",
    ] {
        rig.send(1, request);
        finish_jobs(rig);
        assert!(rig.read(1).contains("too much memory"), "{request}");
    }
}

#[test]
fn a_crowd_of_jobs_keeps_within_the_memory_and_all_get_through() {
    let rig = &mut rig();
    let script = "local s = string.rep('x', 1e5) for i = 1, 400 do redis.call('EXISTS', '{t}' .. ARGV[1], '{t}' .. s .. ARGV[1]) end return 1";
    for client in 4..24 {
        rig.clients.open(ClientId(client));
        rig.send_bytes(
            client,
            &encode(&["EVAL", script, "1", "{t}", &client.to_string()]),
        );
    }
    while rig.clients.stats().jobs > 0 {
        rig.wait_ms(1);
        assert!(rig.clients.stats().job_bytes <= JOB_BYTES);
    }
    assert!(rig.clients.stats().job_counts.repeated > 0);
    (4..24).for_each(|client| assert_eq!(rig.read(client), ":1"));
}

#[test]
fn a_shared_connection_waits_for_no_job() {
    let rig = &mut rig();
    eval(rig, 1, &add_slowly("{t}a"));
    rig.wait_ms(3);
    rig.ask("CLIENT NO-HOLD ON; CLIENT SHARED ON");
    eval(rig, 0, "SPIN");
    let alone = scatterback_protocol::ALONE;
    assert_eq!(
        rig.ask("INCR {t}a; INCR {t}b"),
        format!("-{alone} -{alone} :1")
    );
}

#[test]
fn a_job_does_not_wait_for_a_departed_client_that_waits_for_the_job() {
    for is_dated_earlier in [false, true] {
        let rig = &mut rig();
        rig.wait_ms(1000);
        eval(rig, 1, &add_slowly("{t}a"));
        rig.wait_ms(3);
        if is_dated_earlier {
            (rig.clients).date_hang_up(ClientId(2), scatterback_protocol::Time(1));
        }
        rig.clients.receive(ClientId(2), b"INCR {t}a\r\n");
        rig.clients.end_input(ClientId(2));
        finish_jobs(rig);
        assert_eq!(rig.read(1), "$-1");
        assert_eq!(rig.ask("GET {t}a"), "$2 11");
    }
}

#[test]
fn a_loader_that_ends_its_input_during_its_job_loses_no_write() {
    let rig = &mut rig();
    rig.wait_ms(1000);
    eval(rig, 1, &("SPIN ".repeat(10) + &add_slowly("{t}a")));
    rig.wait_ms(30);
    rig.hang_up(1, true);
    rig.clients.end_input(ClientId(1));
    rig.wait_ms(90);
    rig.clients.end_input(ClientId(1));
    finish_jobs(rig);
    assert_eq!(rig.read(1), "$-1");
}

#[test]
fn a_late_job_is_not_taken_over_by_the_same_number_in_another_slot() {
    let rig = &mut rig();
    rig.wait_ms(1000);
    let stamp = crate::late::expiring_stamp(rig);
    rig.ask("SET {t}a 1");
    let start = crate::rig::START_MS;
    let mut sent = start.to_string().into_bytes();
    stamp.encode(|bytes| sent.extend(bytes));
    let script = add_slowly("{t}a") + "return 77";
    let words: [&[u8]; 9] = [
        b"ONCE",
        b"me",
        b"1",
        b"0",
        &sent,
        b"EVAL",
        script.as_bytes(),
        b"1",
        b"{t}",
    ];
    rig.send_bytes(1, &encode(&words));
    rig.wait_ms(100);
    assert!(rig.read(1).starts_with("-LATE"));
    assert_eq!(rig.ask(&format!("ONCE me 1 0 {start} INCR other")), ":1");
}

#[test]
fn a_wait_ends_although_its_time_ran_out_during_a_job_that_found_nothing() {
    let rig = &mut rig();
    let keys = Vec::from_iter((0..5000).map(|it| format!("{{t}}{it}")));
    let (names, ids) = (keys.join(" "), " 5".repeat(keys.len()));
    rig.send(1, &format!("XREAD BLOCK 10000 STREAMS {names}{ids}"));
    finish_jobs(rig);
    // Each run takes some 10 ms.
    rig.wait_ms(9995);
    rig.ask("XADD {t}7 1 f v");
    assert_eq!((rig.clients.stats().jobs, rig.read(1)), (1, "".into()));
    rig.wait_ms(50);
    finish_jobs(rig);
    assert_eq!(rig.read(1), "*-1");
}
