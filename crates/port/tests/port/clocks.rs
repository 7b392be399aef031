//! Requests that take effect later than they have read the time.

use crate::jobs::{self, eval, finish_jobs};
use crate::rig::{Rig, START_MS, encode};
use scatterback_commands::Writes;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

const HOUR_MS: u64 = 3_600_000;

fn learn_the_time(rig: &mut Rig) {
    rig.wait_ms(1);
    rig.clock.wall_ms = START_MS;
    rig.host.knows_time_since = Some(rig.clock.now);
    for _ in 0..100 {
        rig.save();
        rig.wait_ms(1);
    }
}

#[test]
fn a_trade_expires_nothing_by_a_time_that_is_in_doubt() {
    let rig = &mut Rig::new();
    rig.ask("SET a 1 EX 1800;SET b 2 EX 1800");
    (rig.host.knows_time_since, rig.clock.wall_ms) = (None, START_MS + HOUR_MS);
    rig.send(1, "ACROSS 0 CALL MGET a b");
    assert!(rig.read(1).contains("does not know the time"));
    learn_the_time(rig);
    assert_eq!(rig.ask("GET a;GET b"), "$1 1 $1 2");
}

/// The node's clocks have stood still, and it learns of that while the trade's promises are being saved.
#[test]
fn a_trade_runs_again_if_its_time_has_been_doubted_since() {
    let mut rig = Rig::new();
    rig.clock.wall_ms -= HOUR_MS;
    rig.send(1, "ACROSS 0 CALL MSETEX 2 a 1 b 2 EX 1800");
    learn_the_time(&mut rig);
    assert_eq!(rig.read(1), ":1");
    assert_eq!(rig.ask("TTL a;TTL b"), ":1800 :1800");
}

/// The jurors answer all that has arrived, and then this much time passes, or seems to.
fn answer_and_wait(rig: &mut Rig, ms: u64) {
    rig.host.confirmed_at = Some(rig.clock.now);
    rig.clock.now = rig.clock.now + Duration::from_millis(ms);
    rig.clock.wall_ms += ms;
    rig.serve();
    rig.save();
}

#[test]
fn each_read_on_a_shared_connection_waits_for_the_first_question_after_it_and_no_longer() {
    // The later ones of a long line share the last one's question.
    for (reads, own) in [(5, 5), (50, 32)] {
        let rig = &mut Rig::new();
        rig.host.confirmed_at = Some(rig.clock.now);
        let arrivals = Vec::from_iter((0..reads).map(|_| {
            rig.wait_ms(1);
            rig.send(1, "EXISTS a");
            rig.clock.now
        }));
        for (read, at) in (1..).zip(arrivals) {
            assert_eq!(rig.read(1), "");
            rig.host.confirmed_at = Some(at);
            rig.wait_ms(1);
            let answered = match read {
                _ if read <= own => 1,
                _ if read == reads => reads - own,
                _ => 0,
            };
            assert_eq!(rig.read(1), vec![":0"; answered].join(" "), "read {read}");
        }
    }
}

/// The request has its confirmation, and the clock leaps before it runs.
#[test]
fn nothing_expires_until_the_jurors_have_confirmed_a_time_after_its_deadline() {
    jobs::catching(&[Mutant::ExpiryUnconfirmed], || {
        let (key, field) = ("SET {t} 1 PX 30", "HSETEX {t} PX 30 FIELDS 1 f 1");
        let script = format!("{} return redis.call('INCR', KEYS[1])", jobs::SPIN);
        for (set, request, [alive, expired]) in [
            (key, &["INCR", "{t}"][..], [":2", ":1"]),
            (key, &["SET", "{t}", "2", "NX"], ["$-1", "+OK"]),
            (key, &["RENAME", "{t}", "{t}2"], ["+OK", "-ERR no such key"]),
            (key, &["KEYS", "*"], ["*1 $3 {t}", "*0"]),
            (key, &["EVAL", &script, "1", "{t}"], [":2", ":1"]),
            (
                key,
                &["ACROSS", "0", "CALL", "DEL", "{t}", "a"],
                [":1", ":0"],
            ),
            (field, &["HINCRBY", "{t}", "f", "1"], [":2", ":1"]),
        ] {
            for (has_leapt, expected) in [(true, alive), (false, expired)] {
                let rig = &mut jobs::rig();
                rig.ask(set);
                rig.wait_ms(1);
                rig.host.confirmed_at = Some(rig.clock.now);
                rig.send_bytes(1, &[&b"BLPOP q 0.02\r\n"[..], &encode(request)].concat());
                answer_and_wait(rig, 35);
                for _ in 0..300 {
                    rig.wait_ms(1);
                    rig.save();
                }
                assert_eq!(rig.read(1), "*-1", "{request:?}");
                if has_leapt {
                    rig.clock.wall_ms = START_MS - 1000;
                    rig.host.knows_time_since = Some(rig.clock.now);
                }
                rig.host.confirmed_at = None;
                for _ in 0..300 {
                    rig.wait_ms(1);
                    rig.save();
                }
                assert_eq!(rig.read(1), expected, "{request:?}");
            }
        }
    });
}

/// A round trip takes 3 ms, and a field expires in each millisecond.
#[test]
fn a_pipeline_waits_only_once_for_a_hash_whose_fields_keep_expiring() {
    let rig = &mut Rig::new();
    for ms in 1..100 {
        rig.ask(&format!("HSETEX h PX {ms} FIELDS 1 f{ms} 1"));
    }
    rig.wait_ms(1);
    answer_and_wait(rig, 3);
    rig.send(1, "HSET h a 1;HLEN h;HEXPIRE h 0 FIELDS 1 a;HEXISTS h a");
    assert_eq!(rig.read(1), "");
    answer_and_wait(rig, 3);
    assert_eq!(rig.read(1), ":1 :96 *1 :2 :0");
}

#[test]
fn a_job_revives_nothing_that_has_expired_while_writes_were_refused() {
    jobs::catching(&[Mutant::JobIgnoresWatermark], || {
        for (write, renewal, read) in [
            ("SET {t} 1 PX 5", "'EXPIRE', '{t}', 600", "GET {t}"),
            (
                "HSET {t} a 1;HSETEX {t} PX 5 FIELDS 1 b 2",
                "'HEXPIRE', '{t}', 600, 'FIELDS', 1, 'b'",
                "HGET {t} b",
            ),
        ] {
            for script in ["redis.call(RENEWAL) SPIN", "SPIN redis.call(RENEWAL)"] {
                let rig = &mut jobs::rig();
                rig.ask(write);
                eval(rig, 1, &script.replace("RENEWAL", renewal));
                rig.host.writes = Writes::Refused("too few machines");
                rig.wait_ms(6);
                rig.host.map.as_mut().unwrap().expiry_watermark_ms = rig.clock.wall_ms;
                assert_eq!([rig.ask(read), rig.read(1)], ["$-1", ""]);
                rig.host.writes = Writes::Open;
                finish_jobs(rig);
                assert_eq!([rig.ask(read), rig.read(1)], ["$-1"; 2], "{script}");
            }
        }
    });
}

/// The dates are so far ahead of the time by which keys expire.
fn set_lead(rig: &mut Rig, lead_ms: i64) {
    rig.host.map.as_mut().unwrap().calendar.lead_ms = lead_ms;
}

#[test]
fn every_date_is_converted_and_no_lifetime_is() {
    for lead_ms in [-(HOUR_MS as i64), HOUR_MS as i64] {
        for rig in [&mut Rig::new(), &mut Rig::with_brief_jobs()] {
            set_lead(rig, lead_ms);
            let now_ms = rig.clock.wall_ms.saturating_add_signed(lead_ms);
            let (at, past) = (now_ms + 5000, now_ms - 1);
            rig.ask(&format!("SET a 1 PXAT {at};SET b 1;PEXPIREAT b {at};SET c 1;GETEX c PXAT {at};SET d 1 PX 5000"));
            for key in ["a", "b", "c", "d"] {
                assert_eq!(
                    rig.ask(&format!("PTTL {key};PEXPIRETIME {key}")),
                    format!(":5000 :{at}")
                );
            }
            rig.ask(&format!(
                "HSETEX h PXAT {at} FIELDS 1 f 1;SET gone 1 PXAT {past}"
            ));
            let found = rig.ask("HPTTL h FIELDS 1 f;HPEXPIRETIME h FIELDS 1 f;EXISTS gone");
            assert_eq!(found, format!("*1 :5000 *1 :{at} :0"));
            assert!(rig.ask("TIME").contains(&(now_ms / 1000).to_string()));
            assert!(rig.ask("XADD s * a b").ends_with(&format!("{now_ms}-0")));
            rig.ask("XGROUP CREATE s g 0;XREADGROUP GROUP g me STREAMS s >");
            rig.ask(&format!("XCLAIM s g me 0 {now_ms}-0 TIME {}", now_ms - 70));
            assert!(rig.ask("XPENDING s g - + 1").ends_with(":70 :2"));
            let report = rig.ask("XINFO STREAM s FULL");
            assert!(
                report.contains(&format!("seen-time :{now_ms}"))
                    && report.contains(&format!(":{}", now_ms - 70))
            );
            assert_eq!(
                rig.ask(&format!("PEXPIREAT a {0};PEXPIRETIME a", i64::MAX)),
                format!(":1 :{}", i64::MAX)
            );
        }
    }
}

#[test]
fn a_step_of_the_date_moves_no_date_and_no_lifetime() {
    for rig in [&mut Rig::new(), &mut Rig::with_brief_jobs()] {
        let at = rig.clock.wall_ms + 5000;
        rig.ask(&format!(
            "SET a 1 PXAT {at};SET b 1;PEXPIREAT b {at};SET c 1;GETEX c PXAT {at};SET d 1 PX 5000"
        ));
        rig.ask(&format!(
            "SET e 1 PXAT {at};SET e 2 KEEPTTL;SET {{f}}0 1 PXAT {at};RENAME {{f}}0 f"
        ));
        set_lead(rig, 3000);
        for key in ["a", "b", "c", "e", "f"] {
            assert_eq!(
                rig.ask(&format!("PTTL {key};PEXPIRETIME {key}")),
                format!(":2000 :{at}")
            );
        }
        let compared = rig.ask(&format!(
            "PTTL d;PEXPIRE a 2001 LT;PEXPIREAT d {} GT",
            at + 2999
        ));
        assert_eq!(compared, ":5000 :0 :0");
        rig.clock.wall_ms += 2000;
        assert_eq!(rig.ask("KEYS *;EXISTS a"), "*1 $1 d :0");
    }
}

#[test]
fn a_dump_holds_dates_and_so_fits_a_cluster_with_another_calendar() {
    let (from, to) = (&mut Rig::new(), &mut Rig::new());
    set_lead(from, HOUR_MS as i64);
    to.clock.wall_ms += 3 * HOUR_MS;
    set_lead(to, -2 * HOUR_MS as i64);
    from.ask("HSETEX h PX 5000 FIELDS 1 f 1;XADD s 1 a b;XGROUP CREATE s g 0;XREADGROUP GROUP g me STREAMS s >");
    let at = from.clock.wall_ms + HOUR_MS + 9000;
    for key in ["h", "s"] {
        from.send(1, &format!("DUMP {key}"));
        from.save();
        let bulk = from.clients.output(ClientId(1)).to_vec();
        from.discard_output(1);
        let payload = &bulk[bulk.iter().position(|&it| it == b'\n').unwrap() + 1..bulk.len() - 2];
        let words: [&[u8]; 5] = [
            b"RESTORE",
            key.as_bytes(),
            &at.to_string().into_bytes(),
            payload,
            b"ABSTTL",
        ];
        to.send_bytes(1, &crate::rig::encode(&words));
        to.serve();
        to.save();
        assert_eq!(
            [to.read(1), to.ask(&format!("PTTL {key}"))],
            ["+OK", ":9000"]
        );
    }
    for read in [
        "HPTTL h FIELDS 1 f",
        "XPENDING s g - + 1",
        "XINFO CONSUMERS s g",
    ] {
        assert_eq!(to.ask(read), from.ask(read));
    }
}

#[test]
fn once_goes_by_the_date() {
    let rig = &mut Rig::new();
    set_lead(rig, HOUR_MS as i64);
    let now_ms = rig.clock.wall_ms + HOUR_MS;
    let send = |rig: &mut Rig, seq, sent_ms| rig.ask(&format!("ONCE me {seq} 0 {sent_ms} INCR n"));
    assert_eq!(send(rig, 1, now_ms), ":1");
    assert!(send(rig, 2, now_ms + HOUR_MS).ends_with(&format!("shows {now_ms}")));
    for (minutes, reply) in [(9, ":1"), (3, "-FORGOTTEN")] {
        (0..minutes * 60).for_each(|_| {
            rig.wait_ms(1000);
            rig.save();
        });
        assert!(send(rig, 1, now_ms).starts_with(reply));
    }
}

/// A rate limiter names each call after its time. All of these run in one turn.
#[test]
fn no_two_requests_are_shown_the_same_microsecond() {
    let rig = &mut Rig::new();
    let script = "local now = redis.call('TIME') \
        return redis.call('ZADD', KEYS[1], 0, now[1] .. '.' .. now[2])";
    rig.send_bytes(1, &encode(&["EVAL", script, "1", "calls"]).repeat(50));
    rig.save();
    assert_eq!(rig.read(1), [":1"; 50].join(" "));
    // The proxy sends a pipeline's scripts as one request.
    let calls = encode(&["EVAL", script, "1", "calls"]).repeat(5);
    rig.send_bytes(
        1,
        &[&b"MULTI\r\n"[..], &calls, b"EXEC\r\n"].concat().repeat(2),
    );
    rig.save();
    assert_eq!(rig.ask("ZCARD calls"), ":60");
    rig.wait_ms(1);
    rig.clock.now = rig.clock.now + Duration::from_micros(250);
    let time = rig.ask("TIME");
    assert!(time.ends_with("250"), "{time}");
}

/// A round trip takes 3 ms, so the confirmed time is always behind the one that `TIME` shows.
#[test]
fn a_script_finds_no_key_alive_whose_date_is_before_its_own_time() {
    let now = "local t = redis.call('TIME') t = t[1] * 1000 + math.floor(t[2] / 1000)";
    let sets = format!(
        "{now} redis.call('SET', KEYS[1], 1) redis.call('PEXPIREAT', KEYS[1], t - 1) \
         return redis.call('EXISTS', KEYS[1])"
    );
    let looks_first = format!(
        "redis.call('GET', KEYS[2]) local n = redis.call('EXISTS', KEYS[1]) {now} return n"
    );
    for script in [sets, looks_first] {
        let rig = &mut Rig::new();
        rig.ask("SET {t}a 1 PX 5;SET {t}b 1 PX 2");
        rig.wait_ms(1);
        answer_and_wait(rig, 3);
        rig.send_bytes(1, &encode(&["EVAL", &script, "2", "{t}a", "{t}b"]));
        assert_eq!(rig.read(1), "");
        (0..3).for_each(|_| answer_and_wait(rig, 3));
        assert_eq!(rig.read(1), ":0", "{script}");
    }
}

#[test]
fn time_does_not_go_back_after_a_large_transaction() {
    for filler in ["PING\r\n", "TIME\r\n"] {
        for rig in [&mut Rig::new(), &mut Rig::with_brief_jobs()] {
            let last_us = |reply: String| {
                let words: Vec<_> = reply.rsplit(' ').collect();
                [words[2], words[0]].map(|it| it.parse::<u64>().expect(&reply))
            };
            let queued = format!("MULTI\r\nGET a\r\nTIME\r\n{}TIME\r\n", filler.repeat(4000));
            rig.send_bytes(0, queued.as_bytes());
            (0..100).for_each(|_| _ = rig.save());
            rig.read(0);
            let within = last_us(rig.ask_patiently("EXEC"));
            let after = last_us(rig.ask("TIME"));
            assert!(within < after, "{filler}: {within:?}, then {after:?}");
        }
    }
}
