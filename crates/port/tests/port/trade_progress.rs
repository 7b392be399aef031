//! Trades end, and hold up no node, however wide they are and however slow their masters.

use crate::rig::{Rig, catching, encode};
use crate::trade_outcomes::maintain;
use crate::trades::{ask, lend};
use scatterback_commands::jobs::Pace;
use scatterback_commands::{Access, Config, Writes};
use scatterback_log::SlotState;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::time::Duration;

/// Its home is the slot of `a`.
const ACROSS: &str = "ACROSS 15495";
const ENQUEUE: &str = "for i = 1, 50 do \
    redis.call('HSET', KEYS[1] .. redis.call('XADD', KEYS[1], '*', 'n', i), 'state', 'new') end return 50";

/// A job takes a short step in each millisecond.
fn rig_with_slow_jobs() -> Rig {
    let mut config = Config::default();
    config.jobs.limits.time *= 60;
    config.jobs.pace = Pace::Stepped {
        checks: 128,
        pause: Duration::from_millis(1),
    };
    Rig::with(config)
}

fn receive(rig: &mut Rig, client: usize, words: &str, script: &str) {
    let words = words.split(' ').map(|it| it.replace("SCRIPT", script));
    (rig.clients).receive(ClientId(client), &encode(&Vec::from_iter(words)));
}

/// One turn, which takes so long. Then all is saved.
fn turn(rig: &mut Rig, ms: u64) {
    rig.turn();
    rig.clock.now = rig.clock.now + Duration::from_millis(ms);
    rig.clock.wall_ms += ms;
    while let Some(appended) = rig.host.log.take_appended(usize::MAX) {
        rig.host.log.mark_saved(appended.last_seq);
    }
}

/// The client's reply, if it comes within so many turns of a millisecond.
fn reply_within(rig: &mut Rig, client: usize, turns: usize) -> String {
    let mut replies = (0..turns).map(|_| {
        turn(rig, 1);
        rig.read(client)
    });
    replies.find(|it| !it.is_empty()).unwrap_or_default()
}

/// Allocations stand for the time, since each key takes some in every step, and they can be counted exactly.
#[test]
fn no_turn_goes_through_all_the_keys_of_a_wide_transaction() {
    const KEYS: u64 = 200_000;
    for slots in [1, 2000] {
        let mut config = Config::default();
        (config.jobs.limits.time, config.jobs.limits.bytes) = (Duration::from_secs(60), 1 << 30);
        let rig = &mut Rig::with(config);
        let mut packed = b"$4\r\nEXEC\r\n".to_vec();
        for it in 0..KEYS {
            packed.extend(&encode(&["3", "SET", &format!("{{{}}}{it}", it % slots), "v"])[4..]);
        }
        let request = encode(&[b"ACROSS", &b"0"[..], b"PACKED", &packed]);
        rig.clients.receive(ClientId(0), &request);
        let mut most = 0;
        for _ in 0..20_000 {
            let it = allocation_counter::measure(|| turn(rig, 0));
            most = most.max((2 * it.count_total).saturating_add_signed(-it.count_current));
        }
        assert!(rig.read(0).starts_with(&format!("*{KEYS} +OK")));
        assert!(most < KEYS / 2, "{most} in one turn, with {slots} slots");
    }
}

#[test]
fn a_wide_trade_takes_no_longer_for_the_other_keys_that_are_watched_or_awaited() {
    let time = |command: Option<&str>| {
        let rig = &mut Rig::new();
        for (client, command) in (4..34).zip(command.iter().cycle()) {
            let keys = String::from_iter((0..1000).map(|it| format!(" {{t}}{client}:{it}")));
            rig.clients.open(ClientId(client));
            assert!(!ask(rig, client, &command.replace(" @", &keys)).starts_with('-'));
        }
        let pairs = String::from_iter((0..3000).map(|it| format!(" {it} v")));
        let times = (0..3).map(|_| {
            let began = crate::expensive::processor_time();
            assert_eq!(ask(rig, 0, &format!("{ACROSS} CALL MSET{pairs}")), "+OK");
            crate::expensive::processor_time() - began
        });
        times.min().unwrap()
    };
    let [alone, watched, awaited] = [None, Some("WATCH @"), Some("BLPOP @ 0")].map(time);
    assert!(
        watched.max(awaited) < 4 * alone,
        "{watched:?} and {awaited:?} against {alone:?}"
    );
}

#[test]
fn very_many_watches_of_written_keys_are_broken_over_several_turns_and_none_is_missed() {
    for command in [&format!("{ACROSS} CALL MSET"), "MSET"] {
        let (rig, watchers) = (&mut rig_with_slow_jobs(), 4..44);
        let key = |it| format!(" {{t}}{it}");
        for client in watchers.clone().chain(44..84) {
            let first = client % 40 * 1000;
            let count = if client < watchers.end { 1 } else { 1000 };
            let keys = String::from_iter((first..first + count).map(key));
            rig.clients.open(ClientId(client));
            assert_eq!(ask(rig, client, &format!("WATCH{keys}")), "+OK");
        }
        let pairs = String::from_iter((0..40_000).map(|it| key(it) + " v"));
        receive(rig, 0, &format!("{command}{pairs}"), "");
        assert_eq!(reply_within(rig, 0, 20_000), "+OK");
        for client in watchers.clone() {
            (rig.clients).receive(ClientId(client), b"MULTI\r\nEXEC\r\n");
        }
        receive(rig, 0, "GET t", "");
        assert_eq!(reply_within(rig, 0, 3), "", "it has all been done at once");
        assert_eq!(reply_within(rig, 0, 30), "$-1");
        rig.wait_ms(5);
        watchers.for_each(|it| assert_eq!(rig.read(it), "+OK *-1"));
    }
}

#[test]
fn wide_trades_that_queue_behind_each_other_are_not_begun_again() {
    let (rig, clients) = (&mut Rig::new(), 4..68);
    for client in clients.clone() {
        let pairs = String::from_iter((0..300).map(|it| format!(" {client}:{it} v")));
        rig.clients.open(ClientId(client));
        receive(rig, client, &format!("{ACROSS} CALL MSET{pairs}"), "");
    }
    (0..10).for_each(|_| turn(rig, 5));
    receive(rig, 0, &format!("{ACROSS} CALL MSET a 1 b 1"), "");
    assert_eq!(reply_within(rig, 0, 1500), "+OK");
    let overtaken = 65 - rig.clients.stats().trade_counts.finished;
    assert!(overtaken > 16, "a narrow one has passed only {overtaken}");
    (0..1500).for_each(|_| turn(rig, 5));
    assert_eq!(rig.clients.stats().trade_counts.repeated, 0);
    clients.for_each(|it| assert_eq!(rig.read(it), "+OK"));
}

/// The machine is so busy that each attempt lasts longer than the time between two stalls.
#[test]
fn a_large_trade_ends_although_its_node_keeps_stalling() {
    let rig = &mut rig_with_slow_jobs();
    let pairs = String::from_iter((0..40_000).map(|it| format!(" {it} v")));
    receive(rig, 0, &format!("{ACROSS} CALL MSET{pairs}"), "");
    let mut replies = (1..5000).map(|count| {
        turn(rig, if count % 70 == 0 { 1500 } else { 100 });
        (rig.read(0), count)
    });
    let (reply, turns) = replies.find(|it| !it.0.is_empty()).unwrap_or_default();
    assert_eq!(reply, "+OK");
    assert!(turns > 140, "it has met too few stalls in {turns} turns");
    assert_eq!(rig.clients.stats().trade_counts.repeated, 0);
}

#[test]
fn a_trade_waits_for_slow_backups_as_a_plain_write_does() {
    let rig = &mut Rig::new();
    rig.host.writes = Writes::Backlogged;
    rig.send(0, &format!("{ACROSS} CALL MSET a 1 b 1"));
    // The promise and then the verdict each wait to be appended, and to be saved.
    for _ in 0..2 {
        rig.wait_ms(3000);
        rig.host.writes = Writes::Open;
        rig.wait_ms(3000);
        rig.host.writes = Writes::Backlogged;
        assert!(rig.save_one_record());
    }
    assert_eq!(rig.read(0), "+OK");
    assert_eq!(rig.clients.stats().trade_counts.repeated, 0);
}

#[test]
fn a_removal_of_more_than_can_be_saved_in_a_minute_ends() {
    let rig = &mut Rig::new();
    let keys = Vec::from_iter((0..100).map(|it| format!("{{b}}{it}")));
    for key in &keys {
        ask(rig, 0, &format!("SET {key} {}", "v".repeat(100_000)));
    }
    rig.send(0, &format!("{ACROSS} CALL DEL {}", keys.join(" ")));
    while rig.save_one_record() {
        rig.wait_ms(700);
    }
    assert_eq!(rig.read(0), ":100");
}

#[test]
fn a_trade_that_gets_nowhere_is_refused_in_time_and_frees_its_keys() {
    for value_bytes in [1, 500_000] {
        let rig = &mut Rig::new();
        rig.host.writes = Writes::Backlogged;
        let value = "v".repeat(value_bytes);
        receive(rig, 0, &format!("{ACROSS} CALL MSET a 1 b {value}"), "");
        rig.wait_ms(31_000);
        assert!(rig.read(0).starts_with("-TRYAGAIN"));
        assert_eq!(ask(rig, 1, "GET b"), "$-1");
    }
}

/// Clients 1 and 2 each write one of the keys, and do so again as soon as they are answered.
fn reply_beside_trades(rig: &mut Rig, keys: [&str; 2], words: &str, script: &str) -> String {
    for round in 0..1500 {
        for (client, key) in (1..).zip(keys) {
            if round == 2 * client || !rig.read(client).is_empty() {
                let trade = format!("{ACROSS} CALL MSET {{a}}{client} 1 {key} 1");
                receive(rig, client, &trade, "");
            }
        }
        if round == 50 {
            receive(rig, 0, words, script);
        }
        turn(rig, 1);
    }
    assert!(rig.clients.stats().trade_counts.finished > 100);
    rig.read(0)
}

#[test]
fn a_job_waits_for_the_trade_that_has_its_key_and_is_not_run_again() {
    for last in ["'STRLEN', '{t}busy'", "'DEL', '{t}busy'"] {
        let rig = &mut rig_with_slow_jobs();
        let script = format!("for i = 1, 2e6 do end return redis.call({last})");
        let reply = reply_beside_trades(rig, ["{t}busy"; 2], "EVAL SCRIPT 1 t", &script);
        assert_eq!(reply, ":1");
        assert_eq!(rig.clients.stats().job_counts.repeated, 0);
    }
}

#[test]
fn a_short_request_gets_keys_that_trades_never_leave_free_together() {
    let rig = &mut Rig::new();
    let reply = reply_beside_trades(rig, ["{t}1", "{t}2"], "EXISTS {t}1 {t}2", "");
    assert_eq!((&*reply, rig.clients.stats().job_counts.begun), (":2", 1));
}

/// A job would wait for all older trades, where a short request gets its key from the first.
#[test]
fn a_proxys_batch_for_one_key_does_not_become_a_job_for_being_locked_out() {
    for (other, jobs, reply) in [("t", 0, ":1 :2"), ("{t}2", 1, ":1 :1")] {
        let rig = &mut Rig::new();
        lend(rig, b"t", 60_000);
        let batch = format!("MULTI;INCR t;INCR {other};PING batched-writes;EXEC");
        rig.send(0, &batch);
        for _ in 0..20 {
            receive(rig, 1, &format!("{ACROSS} CALL MSET a 1 {{t}}3 1"), "");
            assert_eq!(reply_within(rig, 1, 50), "+OK");
        }
        assert!(rig.read(0).ends_with("+QUEUED"));
        assert_eq!(rig.clients.stats().job_counts.begun, jobs);
        rig.host.map.as_mut().unwrap().version += 1;
        assert_eq!(
            reply_within(rig, 0, 100),
            format!("*3 {reply} $14 batched-writes")
        );
    }
}

#[test]
fn a_short_batch_waits_for_a_lock_and_is_refused_if_it_would_become_a_job() {
    let rig = &mut Rig::new();
    lend(rig, b"t", 100);
    rig.send(0, "MULTI;INCR t;EXPIRE t 9;PING short-batch;EXEC");
    assert!(rig.read(0).ends_with("+QUEUED"));
    assert_eq!(reply_within(rig, 0, 200), "*3 :1 :1 $11 short-batch");
    let reply = rig.ask("MULTI;EVAL 'for i = 1, 3e6 do end' 1 t;PING short-batch;EXEC");
    assert!(reply.ends_with(scatterback_protocol::ALONE), "{reply}");
}

#[test]
fn a_job_waits_for_a_locked_key_no_longer_than_a_short_request() {
    let rig = &mut rig_with_slow_jobs();
    lend(rig, b"t", 60_000);
    let script = "redis.call('INCR', '{t}2') for i = 1, 2e6 do end return redis.call('GET', 't')";
    receive(rig, 0, "EVAL SCRIPT 1 t", script);
    assert!(reply_within(rig, 0, 2500).starts_with("-TRYAGAIN"));
    assert_eq!(ask(rig, 1, "INCR {t}2"), ":1");
}

#[test]
fn a_job_and_a_trade_that_need_each_others_keys_both_end() {
    let script = |first, then| {
        format!(
            "redis.call('INCR', '{{t}}{first}') for i = 1, 2e6 do end return redis.call('INCR', '{{t}}{then}')"
        )
    };
    for older in 0..2 {
        let rig = &mut rig_with_slow_jobs();
        let requests = [
            ("EVAL SCRIPT 1 {t}1".into(), script(1, 2)),
            (format!("{ACROSS} CALL EVAL SCRIPT 1 {{t}}2"), script(2, 1)),
        ];
        for client in [older, 1 - older] {
            receive(rig, client, &requests[client].0, &requests[client].1);
            (0..8).for_each(|_| turn(rig, 1));
        }
        assert_eq!(reply_within(rig, older, 1500), ":1");
        assert_eq!(reply_within(rig, 1 - older, 1500), ":2");
    }
}

#[test]
fn a_script_that_names_keys_after_the_time_ends_across_slots() {
    let rig = &mut Rig::new();
    receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 1 a"), ENQUEUE);
    assert_eq!(reply_within(rig, 0, 1000), ":50");
    assert_eq!(rig.ask("XLEN a;DBSIZE"), ":50 :51");
}

#[test]
fn a_script_that_names_keys_after_the_time_ends_during_a_replay() {
    for setting in ["PING", "CLIENT NO-HOLD ON"] {
        let rig = &mut Rig::new();
        rig.ask(setting);
        rig.host.log.set_state(SlotRange::ALL, SlotState::Replaying);
        receive(rig, 0, "EVAL SCRIPT 1 {t}", ENQUEUE);
        for progress in 0..200 {
            rig.host.access = Access::Restoring {
                final_above: Seq(0),
                progress,
                blocked: None,
            };
            turn(rig, 1);
            for key in std::mem::take(&mut rig.host.fetches) {
                rig.host.log.settle(Slot::of(b"t"), &key, None);
            }
        }
        assert_eq!(rig.read(0), ":50");
    }
}

#[test]
fn a_collection_stays_whole_under_a_trade_that_outlasts_it() {
    catching(&[Mutant::ExpireLent], |_| {
        let rig = &mut rig_with_slow_jobs();
        let items = String::from_iter((0..3000).map(|it| format!(" {it:0100}")));
        ask(rig, 0, &format!("RPUSH b{items}"));
        rig.ask("PEXPIRE b 200");
        let script = "redis.call('GET', 't' .. table.concat(redis.call('TIME'))) \
            for i = 1, 150 do redis.call('GET', i) end \
        return #redis.call('LRANGE', 'b', 0, -1)";
        receive(rig, 0, &format!("{ACROSS} CALL EVAL_RO SCRIPT 1 b"), script);
        for round in 0..2000 {
            // The log looks for expired keys only now and then.
            rig.clock.wall_ms += if round > 100 { 1000 } else { 0 };
            rig.host.log.maintain(rig.clock.wall_ms, true);
            turn(rig, 1);
        }
        assert_eq!(rig.read(0), ":3000");
        maintain(rig);
        assert_eq!(rig.ask("DBSIZE"), ":0");
    });
}

#[test]
fn a_script_keeps_no_time_from_before_a_doubt_or_from_below_the_watermark() {
    let changes: [fn(&mut Rig); 3] = [
        |_| {},
        |rig| rig.host.knows_time_since = Some(rig.clock.now),
        |rig| rig.host.map.as_mut().unwrap().expiry_watermark_ms = rig.clock.wall_ms,
    ];
    let replies = changes.map(|change| {
        let rig = &mut Rig::new();
        rig.ask("SET b 1 PX 30");
        let script = "redis.call('GET', 't' .. table.concat(redis.call('TIME'))) \
            for i = 1, 50 do redis.call('GET', i) end \
            return redis.call('PERSIST', 'b')";
        receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 0"), script);
        assert_eq!(reply_within(rig, 0, 50), "");
        change(rig);
        reply_within(rig, 0, 500)
    });
    assert_eq!(replies, [":1", ":0", ":0"]);
}

#[test]
fn a_script_that_works_through_keys_up_to_the_present_ends() {
    let rig = &mut Rig::new();
    let script = format!(
        "local now = redis.call('TIME') \
        for i = 1, 3 + (now[1] * 1000 + now[2] / 1000 - {}) * 1.1 do redis.call('GET', i) end return 1",
        rig.clock.wall_ms
    );
    receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 0"), &script);
    assert_eq!(reply_within(rig, 0, 20_000), ":1");
}

/// The script begins so, and comes to its last key after that has been given a lifetime.
fn expect_time_of_last_key(beginning: &str) {
    let script = format!(
        "{beginning} for i = 1, 12 do redis.call('GET', i) end return redis.call('PTTL', 'b')"
    );
    let left_ms = (0..60).map(|turns| {
        let rig = &mut Rig::new();
        receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 0"), &script);
        (0..turns).for_each(|_| turn(rig, 1));
        assert_eq!(ask(rig, 1, "SET b 1 PX 60000"), "+OK");
        reply_within(rig, 0, 5000)[1..].parse::<i64>().unwrap()
    });
    let most_ms = left_ms.max().unwrap();
    assert!(most_ms > 0, "it has never met the key");
    assert!(most_ms <= 60_000, "the time has gone back");
}

#[test]
fn a_script_with_many_undeclared_keys_sees_no_time_before_their_writes() {
    expect_time_of_last_key("redis.call('TIME')");
}

#[test]
fn nor_does_one_that_names_keys_after_the_time_or_has_very_many() {
    expect_time_of_last_key("redis.call('GET', 't' .. redis.call('TIME')[2])");
    expect_time_of_last_key("redis.call('TIME') for i = 20, 30 do redis.call('GET', i) end");
}

#[test]
fn nor_does_one_that_has_long_waited_for_a_replay() {
    let rig = &mut Rig::new();
    crate::holding::restore(rig, None);
    let script = "redis.call('TIME') redis.call('GET', '{b}cold') return redis.call('PTTL', 'b')";
    receive(rig, 0, "EVAL SCRIPT 1 b", script);
    for _ in 0..30 {
        if let Access::Restoring { progress, .. } = &mut rig.host.access {
            *progress += 1;
        }
        turn(rig, 1);
    }
    assert_eq!(ask(rig, 1, "SET b 1 PX 60000"), "+OK");
    rig.host.access = Access::Open;
    assert_eq!(reply_within(rig, 0, 10), ":60000");
}

#[test]
fn a_long_script_sees_no_time_before_the_write_of_a_key_that_it_comes_to_late() {
    // The second names another key in each run, and the third only overwrites one.
    for (ending, runs) in [
        ("return redis.call('PTTL', '{b}0') - 60000", 2),
        (
            "return redis.call('PTTL', '{b}' .. math.floor(redis.call('TIME')[2] / 1000) % 16) - 60000",
            3,
        ),
        (
            "redis.call('TIME') redis.call('SET', '{b}0', 1) return 0",
            2,
        ),
    ] {
        let rig = &mut rig_with_slow_jobs();
        let script = format!("for i = 1, 20000 do redis.call('GET', '{{b}}x' .. i) end {ending}");
        receive(rig, 0, "EVAL SCRIPT 1 b", &script);
        let mut replies = (0..50_000).map(|_| {
            for key in 0..16 {
                if rig.read(1 + key) == "+OK" || rig.clients.stats().jobs == 0 {
                    receive(rig, 1 + key, &format!("SET {{b}}{key} 1 PX 60000"), "");
                }
            }
            reply_within(rig, 0, 1)
        });
        let reply = replies.find(|it| !it.is_empty()).expect("it ends");
        let gained_ms: i64 = reply[1..].parse().expect(&reply);
        assert!(gained_ms <= 0, "the time has gone back: {ending}");
        assert_eq!(
            rig.clients.stats().job_counts.repeated + 1,
            runs,
            "{ending}"
        );
    }
}

#[test]
fn long_scripts_that_take_a_busy_key_from_each_other_hold_up_no_other_key() {
    let rig = &mut rig_with_slow_jobs();
    let (hot, other) = (2, 3);
    // The older one comes to the key while the younger one has it for its second run.
    for (client, steps, last) in [(0, 30_000, "EXISTS"), (1, 20_000, "PTTL")] {
        let script = format!(
            "for i = 1, {steps} do redis.call('GET', '{{b}}{client}:' .. i) end return redis.call('{last}', 'b')"
        );
        receive(rig, client, "EVAL SCRIPT 1 b", &script);
    }
    receive(rig, hot, "SET b 1 PX 60000", "");
    (0..10).for_each(|_| turn(rig, 1));
    let mut running = vec![0, 1];
    for _ in 0..50_000 {
        if rig.read(hot) == "+OK" {
            receive(rig, hot, "SET b 1 PX 60000", "");
        }
        receive(rig, other, "SET {b}other 1", "");
        assert_eq!(reply_within(rig, other, 3), "+OK", "beside {running:?}");
        running.retain(|&it| !rig.read(it).starts_with(':'));
        if running.is_empty() {
            return;
        }
    }
    panic!("{running:?} have not ended");
}

#[test]
fn script_kill_ends_a_script_that_is_still_finding_its_keys() {
    let rig = &mut Rig::new();
    let script = "redis.call('SET', 'a', 1) for i = 1, 500 do redis.call('INCR', i) end";
    receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 1 a"), script);
    assert_eq!(reply_within(rig, 0, 100), "");
    assert_eq!(ask(rig, 1, "SCRIPT KILL"), "+OK");
    assert!(rig.read(0).starts_with("-ERR Script killed"));
    assert_eq!(rig.ask("GET a;GET 1"), "$-1 $-1");
}

#[test]
fn a_trade_whose_client_has_given_up_ends_once_another_request_waits_for_it() {
    let rig = &mut rig_with_slow_jobs();
    let script = "redis.call('INCR', 'a') redis.call('INCR', 'b') while true do end";
    receive(rig, 0, &format!("{ACROSS} CALL EVAL SCRIPT 2 a b"), script);
    rig.wait_ms(1000);
    rig.hang_up(0, false);
    rig.clients.end_input(ClientId(0));
    rig.wait_ms(1000);
    assert_eq!(rig.clients.stats().jobs, 1);
    rig.send(1, "INCR b");
    assert_eq!(reply_within(rig, 1, 500), ":1");
}

#[test]
fn a_proxys_abandoned_script_is_ended_only_by_a_write_to_its_own_keys() {
    for request in [
        "EVAL SCRIPT 1 a".into(),
        format!("{ACROSS} CALL EVAL SCRIPT 2 a b"),
    ] {
        let rig = &mut rig_with_slow_jobs();
        rig.ask("CLIENT ORDERED ON");
        receive(
            rig,
            0,
            &request,
            "redis.call('INCR', 'a') while true do end",
        );
        rig.wait_ms(1000);
        rig.hang_up(0, false);
        rig.clients.end_input(ClientId(0));
        rig.send(1, "INCR {a}other");
        assert_eq!(reply_within(rig, 1, 500), ":1");
        assert_eq!(rig.read(0), "", "{request}");
        rig.send(1, "INCR a");
        assert_eq!(reply_within(rig, 1, 500), ":1");
    }
}

#[test]
fn a_trade_ends_a_proxys_abandoned_script() {
    let rig = &mut rig_with_slow_jobs();
    rig.ask("CLIENT ORDERED ON");
    let endless = "redis.call('INCR', 'a') while true do end";
    receive(rig, 0, "EVAL SCRIPT 1 a", endless);
    rig.wait_ms(1000);
    rig.hang_up(0, false);
    rig.clients.end_input(ClientId(0));
    rig.send(1, &format!("{ACROSS} CALL MSET a 1 b 1"));
    let reply = reply_within(rig, 1, 500);
    assert!(!reply.is_empty(), "a trade waits for an abandoned script");
}

#[test]
fn a_short_read_does_not_wait_for_a_long_script_across_slots() {
    let rig = &mut rig_with_slow_jobs();
    rig.ask("SET b old");
    receive(
        rig,
        0,
        &format!("{ACROSS} CALL EVAL SCRIPT 2 a b"),
        "while true do end",
    );
    rig.wait_ms(100);
    rig.send(1, "GET b");
    assert_eq!(
        reply_within(rig, 1, 500),
        "$3 old",
        "the read waits for the script"
    );
}

#[test]
fn no_read_shows_an_old_value_once_a_long_trade_has_let_go_of_another_key() {
    let rig = &mut rig_with_slow_jobs();
    rig.ask("SET a old;SET b old");
    let script =
        "redis.call('GET', 'c') for i = 1, 4e7 do end redis.call('MSET', 'a', 'new', 'b', 'new')";
    receive(
        rig,
        0,
        &format!("{ACROSS} CALL EVAL SCRIPT 3 a b c"),
        script,
    );
    rig.wait_ms(20);
    assert_eq!(ask(rig, 1, "GET a"), "$3 old");
    receive(rig, 2, "SET c later", "");
    receive(rig, 2, "GET a", "");
    assert_eq!(reply_within(rig, 0, 5000), "$-1");
    rig.wait_ms(5);
    assert_eq!(rig.read(2), "+OK $3 new");
}

#[test]
fn wide_trades_for_the_same_keys_repeat_no_work() {
    let [apart, together] = [1, 0].map(|step| {
        let rig = &mut Rig::new();
        for client in 0..32 {
            let pairs = (0..1000).map(|it| format!(" {}:{it} v", client * step));
            rig.clients.open(ClientId(client));
            receive(
                rig,
                client,
                &format!("{ACROSS} CALL MSET{}", String::from_iter(pairs)),
                "",
            );
        }
        (0..32).for_each(|client| assert!(!reply_within(rig, client, 60_000).is_empty()));
        rig.clients.stats().trade_counts.repeated
    });
    assert!(
        together <= apart,
        "they have repeated their work: {together} times"
    );
}

/// Each request needs the one hot key, and is refused once it has waited for 2 s. A proxy then sends it again, so
/// the crowd does not shrink.
#[test]

fn a_larger_crowd_finishes_no_fewer_trades_for_one_hot_key() {
    let [smaller, larger] = [1000, 3000].map(|crowd| {
        let rig = &mut Rig::new();
        for client in 0..crowd {
            rig.clients.open(ClientId(client));
            let request = format!("{ACROSS} CALL MSET a 1 own:{client} 1");
            receive(rig, client, &request, "");
        }
        (0..2100).for_each(|_| turn(rig, 1));
        (0..crowd).filter(|&it| rig.read(it) == "+OK").count()
    });
    assert!(smaller > 0);
    assert!(
        larger >= smaller,
        "the larger crowd has got less done: {larger} against {smaller}"
    );
}
