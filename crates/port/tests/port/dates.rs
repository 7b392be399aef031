//! Which later writes make a dated one late, wherever the master has to find their dates (rule: no-late-writes).

use crate::forgotten::write_much;
use crate::rig::{Rig, START_MS, catching, encode};
use scatterback_commands::{Access, Config, Writes};
use scatterback_log::{Dates, Kind, dates};
use scatterback_probes::Mutant;
use scatterback_protocol::door::{Read, Sighting, Socket};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::{Stamp, reading_in};
use scatterback_protocol::{FeatureLevel, Seq, Slot, Time};
use std::time::Duration;

/// What each case begins with.
const START: &str = "SET s 1;RPUSH l a b c;HSET h f 1 g 1;SADD m x;ZADD z 1 x 5 w;SETBIT b 9 0;SET {s}2 2;XADD x * f 1;XADD x * f 2";

/// An abandoned write, a later one, and whether the first is late for that after its deadline, and before.
#[rustfmt::skip]
const CASES: &[(&str, &str, bool, bool)] = &[
    ("SET s old", "SET s new", true, true),
    ("SET s old", "INCR s", true, false),
    ("SET s old", "SET s new NX", false, false),
    ("SET s old", "LPUSH s wrong-type", false, false),
    ("SET s old", "PERSIST s", true, false),
    ("SET s old", "COPY s {s}3", false, false),
    ("SET s old", "SET {s}2 new", false, false),
    ("SET s old NX", "SET s new", false, false),
    ("SET s old NX", "DEL s", true, true),
    ("SET absent old", "DEL absent", true, true),
    ("SET absent old", "FLUSHALL", true, true),
    ("SET absent old", "LPOP absent", false, false),
    ("SET absent old", "SET absent new PX 1", true, true),
    ("INCR s", "INCR s", false, false),
    ("INCR s", "EXPIRE s 1000", false, false),
    ("INCR s", "EXPIRE s 0", true, true),
    ("INCR s", "SET s 5", true, true),
    ("INCR s", "SET s 5;INCR s", true, true),
    ("INCR s", "RENAME {s}2 s", true, true),
    ("INCR s", "DEL s;INCR s", true, true),
    ("INCR s", "FLUSHALL;INCR s", true, true),
    ("INCR absent", "DEL absent;INCR absent", true, true),
    ("INCR s", "GETEX s PXAT 1", true, true),
    ("SET s old", "GETEX s", false, false),
    ("INCR absent", "SET absent 3 PXAT 1", true, true),
    ("BITFIELD b SET u4 0 5", "BITFIELD b SET u4 0 0", true, false),
    ("BITFIELD b SET u4 0 5", "BITFIELD b GET u4 0", false, false),
    ("RPUSH l old", "LTRIM l 0 99", false, false),
    ("RPUSH l old", "LPOP l 3", false, false),
    ("LTRIM l 0 0", "RPUSH l new", true, false),
    ("LPOP l", "RPUSH l new", true, false),
    ("XADD x * f old", "XADD x MAXLEN 1 * f new", false, false),
    ("XADD x MAXLEN 9 * f old", "XADD x * f new", false, false),
    ("XADD x MAXLEN 1 * f old", "XADD x * f new", true, true),
    ("XADD x MAXLEN 0 * f old", "XADD x MAXLEN 1 * f new", true, true),
    ("XADD x MINID 9999999999999 * f old", "XADD x * f new", true, true),
    ("XADD x MAXLEN 1 * f old", "ACROSS 0 EXEC 5 XADD x * f new 2 INCR far", true, true),
    ("HSET h f old", "HSET h f new", true, true),
    ("HSET h f old", "HINCRBY h f 1", true, false),
    ("HSET h f old", "HEXPIRE h 1000 NX FIELDS 1 f", true, true),
    ("HSET h e old", "HDEL h e", true, true),
    ("HINCRBY h f 1", "HSET h f 5", true, true),
    ("HPEXPIRE h 100 FIELDS 1 f", "HGETEX h PERSIST FIELDS 1 f", true, true),
    ("HSET h f old", "HGETEX h EX 1000 FIELDS 1 f", true, true),
    ("HINCRBY h f 1", "HGETEX h PXAT 1 FIELDS 1 f", true, true),
    ("HGETEX h PXAT 1 FIELDS 1 f", "HSET h f new", true, true),
    ("HSET h f old", "HGETEX h FIELDS 1 f", false, false),
    ("DEL h", "HSET h g new", true, false),
    ("SREM m x", "SADD m x", true, true),
    ("SADD m y", "SINTERSTORE m {m}none", true, true),
    ("ZADD z 2 x", "ZADD z GT CH 3 x", true, true),
    ("SET s old", "ACROSS 0 CALL MSET s new far new", true, true),
    ("SET absent old", "ACROSS 0 CALL DEL absent far", true, true),
    ("HSET h f old", "ACROSS 0 EXEC 4 HSET h f new 2 INCR far", true, true),
    ("INCR s", "ACROSS 0 EXEC 2 INCR s 2 INCR far", false, false),
];

/// Both can stand. That shows only while the master remembers the fields.
const OTHER_FIELDS: &[(&str, &str)] = &[
    ("HSET h f old", "HSET h g new"),
    ("HINCRBY h f 1", "HINCRBY h f 1"),
    ("HEXPIRE h 1000 FIELDS 1 f", "HSETEX h EX 9 FIELDS 1 g f"),
    ("ZADD z 2 x", "ZADD z 2 y"),
    ("XADD x MAXLEN 2 * f old", "XADD x MAXLEN 2 * f new"),
    ("HSET h f old", "ACROSS 0 EXEC 4 HSET h g new 2 INCR far"),
];

/// The later one removes the member that the first would bring back, and no other.
const REMOVALS: &[(&str, &str, &str)] = &[
    ("SADD m x", "SADD m y", "SPOP m"),
    ("ZADD z 1 x", "ZADD z 1 y", "ZPOPMIN z"),
    ("ZADD z NX 1 x", "ZADD z NX 1 y", "ZPOPMIN z"),
    ("ZINCRBY z 1 x", "ZINCRBY z 1 w", "ZREMRANGEBYRANK z 0 0"),
    ("ZADD z 1 x", "ZADD z 1 y", "BZPOPMIN z 0"),
    ("ZADD z 5 w", "ZADD z 1 y", "ZMPOP 1 z MAX"),
    ("ZADD z 1 x", "ZADD z 1 w", "ZREMRANGEBYSCORE z 0 2"),
    (
        "ZADD z 1 x",
        "ZADD z 1 y",
        "ACROSS 0 CALL ZMPOP 2 far z MIN",
    ),
];

pub const DOOR: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    NoTime,
    Time,
    /// A new master has only the log.
    Failover,
}

fn fail_over(rig: &mut Rig) {
    let watermark = *dates::watermark(&rig.host.log);
    rig.save();
    rig.recover();
    dates::inherit_watermark(&mut rig.host.log, Some(watermark));
    rig.clients = Rig::new().clients;
    rig.host.inherited_until = rig.clock.now;
}

fn begin(rig: &mut Rig) -> Stamp {
    rig.wait_ms(1000);
    rig.ask(START);
    rig.wait_ms(1);
    let stamp = Stamp::fresh(rig.clock.now, DOOR);
    rig.wait_ms(1);
    stamp
}

fn words_of(command: &str) -> Vec<Vec<u8>> {
    command.split(' ').map(Vec::from).collect()
}

/// Sends these words as a proxy would, which has held them until now.
pub fn forward_words(rig: &mut Rig, stamp: Stamp, words: Vec<Vec<u8>>) -> String {
    let sent = rig.clock.now;
    forward_as_sent(rig, Stamp { sent, ..stamp }, words)
}

fn forward_as_sent(rig: &mut Rig, stamp: Stamp, words: Vec<Vec<u8>>) -> String {
    let mut sent_ms = START_MS.to_string().into_bytes();
    stamp.encode(|bytes| sent_ms.extend(bytes));
    let prefix = words_of(&format!("ONCE proxy-{} 1 0", rig.host.log.last_seq().0));
    rig.send_bytes(1, &encode(&[prefix, vec![sent_ms], words].concat()));
    rig.save();
    rig.read(1)
}

#[test]
fn a_transaction_that_is_late_keeps_its_watch_for_its_repeat() {
    for (meanwhile, reply) in [("GET {s}2", "*1 +OK"), ("SET {s}2 3", "*-1")] {
        let rig = &mut Rig::new();
        let stamp = begin(rig);
        let queue = |rig: &mut Rig, before: &str| {
            rig.send(1, &format!("{before};MULTI;SET s old"));
            rig.save();
            rig.read(1)
        };
        queue(rig, "WATCH {s}2");
        rig.ask("SET s new");
        let seen = reading_in(&forward(rig, stamp, "EXEC")[1..]).expect("it is late");
        rig.ask(meanwhile);
        queue(rig, "PING");
        assert_eq!(forward(rig, Stamp { seen, ..stamp }, "EXEC"), reply);
    }
}

pub fn forward(rig: &mut Rig, stamp: Stamp, command: &str) -> String {
    forward_words(rig, stamp, words_of(command))
}

/// The command by itself, in a script, and as one part of a trade.
fn forms_of(command: &str) -> [Vec<Vec<u8>>; 3] {
    let script = ["EVAL", "return redis.call(unpack(ARGV))", "0"].map(Vec::from);
    let trade = format!(
        "ACROSS 1 EXEC {} {command} 2 INCR other",
        words_of(command).len()
    );
    let words = words_of(command);
    [
        words.clone(),
        [&script[..], &words].concat(),
        words_of(&trade),
    ]
}

fn is_late(form: Vec<Vec<u8>>, newer: &str, meanwhile: Meanwhile) -> bool {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    match newer.starts_with("ACROSS") {
        true => forward(rig, Stamp::fresh(rig.clock.now, DOOR / 2), newer),
        false => rig.ask(newer),
    };
    if meanwhile != Meanwhile::NoTime {
        rig.wait_ms(30);
        rig.ask("GET absent");
    }
    if meanwhile == Meanwhile::Failover {
        fail_over(rig);
    }
    let reply = forward_words(rig, stamp, form);
    assert!(!reply.is_empty() && !reply.starts_with("-ERR"), "{reply}");
    reply.starts_with("-LATE")
}

fn check_table(meanwhile: Meanwhile) {
    let has_failed = meanwhile == Meanwhile::Failover;
    let fields = OTHER_FIELDS
        .iter()
        .map(|it| (it.0, it.1, has_failed, false));
    for (older, newer, after, before) in CASES.iter().copied().chain(fields) {
        let expected = if meanwhile == Meanwhile::NoTime {
            before
        } else {
            after
        };
        for (number, form) in forms_of(older).into_iter().enumerate() {
            let found = is_late(form, newer, meanwhile);
            assert_eq!(found, expected, "{older} in form {number}, for {newer}");
        }
    }
}

#[test]
fn a_new_masters_own_writes_count_only_against_what_they_meet() {
    let fields = OTHER_FIELDS.iter().map(|it| (it.0, it.1, false));
    let cases = CASES.iter().map(|it| (it.0, it.1, it.2)).chain(fields);
    for (older, newer, is_late) in cases.filter(|it| !it.1.starts_with("ACROSS")) {
        for (number, form) in forms_of(older).into_iter().enumerate() {
            let rig = &mut Rig::new();
            let stamp = begin(rig);
            rig.wait_ms(30);
            fail_over(rig);
            rig.ask(newer);
            let found = forward_words(rig, stamp, form).starts_with("-LATE");
            assert_eq!(found, is_late, "{older} in form {number}, for {newer}");
        }
    }
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("HSET h f new");
    fail_over(rig);
    rig.ask("HSET h g new;HSET h g newer");
    assert!(forward(rig, stamp, "HSET h f old").starts_with("-LATE"));
}

#[test]
fn a_write_that_was_dropped_unsaved_is_no_rival() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("SET {s}2 saved;HSET h g saved");
    rig.send(2, "SET s dropped");
    rig.wait_ms(30);
    crate::dropped_writes::drop_unsaved(rig);
    assert_eq!(forward(rig, stamp, "SET s old"), "+OK");
    assert!(forward(rig, stamp, "SET {s}2 old").starts_with("-LATE"));
    assert!(forward(rig, stamp, "HSET h g old").starts_with("-LATE"));
}

#[test]
fn before_its_deadline_a_write_is_late_only_for_an_overwrite() {
    catching(&[Mutant::OverwriteHasGrace], |_| {
        check_table(Meanwhile::NoTime)
    });
}

#[test]
fn after_it_for_whatever_it_would_undo() {
    catching(&[Mutant::NoDeadline, Mutant::OneDateForAll], |_| {
        check_table(Meanwhile::Time)
    });
}

#[test]
fn a_new_master_finds_the_same_in_the_log() {
    use Mutant::*;
    let mutants = [
        IgnoreEarlierOwner,
        RefuseWhatIsForgotten,
        NoOpLeavesNoDate,
        DropEarlierDates,
        FlushLeavesNoDate,
        ForgottenFieldsRun,
    ];
    catching(&mutants, |_| check_table(Meanwhile::Failover));
}

#[test]
fn a_member_that_a_later_write_has_found_and_removed_does_not_come_back() {
    for &(same, other, newer) in REMOVALS {
        for (older, expected) in [(same, true), (other, false)] {
            for form in forms_of(older) {
                assert_eq!(
                    is_late(form, newer, Meanwhile::Time),
                    expected,
                    "{older}, for {newer}"
                );
            }
        }
    }
    let many = String::from_iter((0..200).map(|it| format!(" 0 {it}")));
    let newer = format!("ZADD z{many};ZREMRANGEBYSCORE z 0 2");
    assert!(is_late(words_of("ZADD z 1 x"), &newer, Meanwhile::Time));
}

#[test]
fn an_acknowledgement_meets_only_its_own_groups_entry() {
    let start = "XADD y 1 f v;XADD y 2 f v;XGROUP CREATE y mail 0;XGROUP CREATE y audit 0;\
        XREADGROUP GROUP mail me STREAMS y >;XREADGROUP GROUP audit me STREAMS y >";
    for (older, newer, is_late) in [
        ("XACK y mail 1-0", "XACK y audit 1-0", false),
        ("XDEL y 1-0", "XACK y audit 1-0", false),
        ("XACK y mail 1", "XCLAIM y audit other 0 1-0", false),
        ("XACK y mail 2", "XCLAIM y mail other 0 1-0", false),
        ("XACK y mail 1", "XCLAIM y mail other 0 1-0", true),
        ("XDEL y 3", "XADD y 3-0 f new", true),
    ] {
        let rig = &mut Rig::new();
        rig.ask(start);
        let stamp = begin(rig);
        rig.ask(newer);
        rig.wait_ms(30);
        let reply = forward(rig, stamp, older);
        assert_eq!(reply != ":1", is_late, "{older}, for {newer}: {reply}");
    }
}

#[test]
fn a_refused_stamp_from_the_far_future_holds_up_only_its_own_connection() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    let ahead = Stamp::fresh(Time(1 << 60), DOOR);
    assert!(forward_as_sent(rig, ahead, words_of("ACROSS 0 NONSENSE")).starts_with("-ERR"));
    rig.wait_ms(1);
    let follower = |rig: &Rig| Stamp {
        follows: Some(rig.clock.now),
        ..stamp
    };
    assert!(forward(rig, follower(rig), "SET s 2").starts_with("-TRYAGAIN"));
    rig.wait_ms(1);
    // One of these shares the first one's mark.
    for _ in 0..32 {
        rig.clients.close(ClientId(1));
        rig.clients.open(ClientId(1));
        assert_eq!(forward(rig, follower(rig), "SET s 2"), "+OK");
    }
}

#[test]
fn of_two_writes_with_one_date_the_confirmed_one_stays() {
    for (is_direct, has_failed) in [(true, false), (false, false), (true, true), (false, true)] {
        let rig = &mut Rig::new();
        begin(rig);
        let stamp = Stamp::fresh(rig.clock.now, DOOR);
        match is_direct {
            true => rig.ask("SET s new"),
            false => forward(rig, Stamp::fresh(stamp.date, DOOR | 1 << 32), "SET s new"),
        };
        if has_failed {
            fail_over(rig);
        }
        assert!(forward(rig, stamp, "SET s old").starts_with("-LATE"));
    }
}

#[test]
fn so_does_one_that_has_forgotten_them() {
    catching(&[Mutant::ForgetOldWrites], |mut rig| {
        let stamp = begin(&mut rig);
        rig.ask("SET s new;DEL absent;RPUSH l new");
        write_much(&mut rig);
        rig.wait_ms(30);
        for late in ["APPEND s old", "SET absent old", "DEL l"] {
            assert!(
                forward(&mut rig, stamp, late).starts_with("-LATE"),
                "{late}"
            );
        }
        for uncontested in ["RPUSH l old", "SET {s}2 a", "SET {s}2 b", "SET {x}none a"] {
            assert!(!forward(&mut rig, stamp, uncontested).starts_with('-'));
        }
    });
}

#[test]
fn the_keys_of_a_job_get_its_date_and_keep_their_own() {
    let mut config = Config::default();
    config.jobs.short_work = 64 << 10;
    let rig = &mut Rig::with(config);
    let stamp = begin(rig);
    rig.ask("SET {j}0 5");
    let script = "for i=0,999 do redis.call('incr','{j}'..i) end redis.call('del','{j}none')";
    rig.ask_patiently(&format!("EVAL \"{script}\" 1 {{j}}"));
    assert!(rig.count(Kind::Intent) > 500);
    rig.wait_ms(30);
    fail_over(rig);
    for (older, is_late) in [
        ("INCR {j}0", true),
        ("INCR {j}1", false),
        ("SET {j}2 old", true),
        ("SET {j}999 old", true),
        ("SET {j}none old", true),
        ("SET {j}1000 old", false),
    ] {
        assert_eq!(
            forward(rig, stamp, older).starts_with("-LATE"),
            is_late,
            "{older}"
        );
    }
}

#[test]
fn held_writes_of_one_door_or_of_two_all_run_in_the_order_of_their_dates() {
    catching(&[Mutant::RecordRunTime], |mut rig| {
        let writers = [DOOR, DOOR + 1, DOOR / 2, DOOR + 2, DOOR + 2];
        let stamps = writers.map(|writer| Stamp {
            writer,
            ..begin(&mut rig)
        });
        rig.wait_ms(100);
        for (number, stamp) in stamps.into_iter().enumerate() {
            (number == 3).then(|| fail_over(&mut rig));
            assert_eq!(forward(&mut rig, stamp, &format!("SET k {number}")), "+OK");
        }
        assert!(forward(&mut rig, stamps[1], "SET k 1").starts_with("-LATE"));
    });
}

#[test]
fn a_write_is_safe_although_its_doors_clock_lags_or_the_masters_has_stood_still() {
    catching(&[Mutant::TrustDoorsClock], |_| {
        for error_ms in [-500, 500] {
            let rig = &mut Rig::new();
            let off = |time: Time| Time(time.0.saturating_add_signed(error_ms * 1_000_000));
            // The master's own clock is the one that is wrong if both doors are ahead.
            let older = Stamp::fresh(off(begin(rig).date).max(rig.clock.now), DOOR);
            rig.wait_ms(1);
            for (stamp, command, reply) in [
                (
                    Stamp::fresh(off(rig.clock.now), DOOR / 2),
                    "SET k new",
                    "+OK",
                ),
                (older, "SET k old", "-LATE"),
            ] {
                let mut sent_ms = START_MS.to_string().into_bytes();
                stamp.encode(|bytes| sent_ms.extend(bytes));
                let prefix = words_of(&format!("ONCE {} 1 0", stamp.writer));
                rig.send_bytes(
                    1,
                    &encode(&[prefix, vec![sent_ms], words_of(command)].concat()),
                );
                rig.save();
                assert!(rig.read(1).starts_with(reply), "{error_ms} ms");
            }
        }
    });
}

#[test]
fn a_new_master_allows_for_the_error_of_another_doors_clock_and_of_no_other() {
    for (writer, earlier_us, is_late) in [
        (DOOR + 1, 0, false),
        (DOOR | 1 << 32, 999, true),
        (DOOR | 1 << 32, 1000, false),
    ] {
        let rig = &mut Rig::new();
        let held = begin(rig);
        let other = Stamp::fresh(Time(held.date.0 - 1000 * earlier_us), writer);
        assert_eq!(forward(rig, other, "SET k other"), "+OK");
        fail_over(rig);
        assert_eq!(
            forward(rig, held, "SET k held").starts_with("-LATE"),
            is_late
        );
    }
}

/// The door has hidden a pause of a second, so by its clock the write has only just been sent.
#[test]
fn a_new_master_that_lacks_the_time_does_not_take_a_lagging_doors_write_for_fresh() {
    for (key, reply) in [("s", "-LATE"), ("{s}2", "+OK")] {
        let rig = &mut Rig::new();
        rig.host.steady_offset = 3_600_000_000_000;
        let stamp = Stamp::fresh(begin(rig).date + Duration::from_secs(3600), DOOR);
        rig.ask("SET s new");
        fail_over(rig);
        rig.host.lacks_steady_clock = true;
        rig.wait_ms(1000);
        let found = forward_as_sent(rig, stamp, words_of(&format!("SET {key} old")));
        assert!(found.starts_with(reply), "{found}");
    }
}

/// Its machine has just been booted, so all of that happened before its clock's zero.
#[test]
fn a_master_keeps_the_order_of_writes_that_are_older_than_its_own_clock() {
    let rig = &mut Rig::new();
    rig.host.steady_offset = 3_600_000_000_000;
    let at = |seconds: u64, writer| Stamp {
        sent: Time(3_600_000_000_000),
        ..Stamp::fresh(Time(seconds * 1_000_000_000), writer)
    };
    for (stamp, reply) in [
        (at(3590, DOOR), "+OK"),
        (at(3589, DOOR | 1 << 32), "-LATE"),
        (at(3591, DOOR | 2 << 32), "+OK"),
    ] {
        assert!(forward_as_sent(rig, stamp, words_of("SET k v")).starts_with(reply));
    }
}

#[test]
fn a_write_from_before_the_clock_went_back_runs_only_if_its_client_is_there() {
    let rig = &mut Rig::new();
    let stamp = Stamp::fresh(begin(rig).date + Duration::from_secs(5), DOOR);
    assert!(forward(rig, stamp, "SET s old").starts_with("-LATE"));
    let is_repeat = true;
    assert_eq!(
        forward(rig, Stamp { is_repeat, ..stamp }, "SET s old"),
        "+OK"
    );
}

/// Both sockets were full, so either client may have closed before its write's date.
#[test]
fn a_write_from_a_full_socket_bars_another_from_one_and_not_its_own_next() {
    let rig = &mut Rig::new();
    let first = begin(rig);
    let vague = |rig: &Rig, writer| Stamp {
        date: rig.clock.now,
        writer,
        ..first
    };
    let (older, newer) = (vague(rig, DOOR), vague(rig, DOOR + 1));
    assert_eq!(forward(rig, newer, "SET k new"), "+OK");
    assert_eq!(forward(rig, newer, "SET k newer"), "+OK");
    assert!(forward(rig, older, "SET k old").starts_with("-LATE"));
}

#[test]
fn a_repeat_on_a_hot_key_runs_the_second_time() {
    catching(&[Mutant::NoKeeping], |mut rig| {
        let mut stamp = begin(&mut rig);
        for attempt in 0..3 {
            rig.send(2, "SET k other");
            rig.wait_ms(1);
            let reply = forward(&mut rig, stamp, "SET k mine");
            assert_eq!(reply == "+OK", attempt == 2, "{reply}");
            (stamp.seen, stamp.is_repeat) = (reading_in(&reply[1..]).unwrap_or_default(), true);
            rig.wait_ms(1);
        }
        rig.wait_ms(1);
        rig.save();
        assert_eq!(rig.ask("GET k"), "$5 other");
    });
}

#[test]
fn during_a_replay_only_a_write_from_before_the_failover_waits_for_its_keys_dates() {
    catching(&[Mutant::JudgeUnsettled], |mut rig| {
        let stamp = begin(&mut rig);
        fail_over(&mut rig);
        rig.host.are_fetches_stuck = true;
        rig.host.access = Access::Restoring {
            final_above: rig.host.log.last_seq(),
            progress: 0,
            blocked: None,
        };
        rig.send(0, "SET s fresh");
        rig.save();
        assert_eq!(rig.read(0), "+OK");
        // Its receipt is settled.
        let slot = Slot::of(b"k");
        let tag = scatterback_log::hidden_tag(slot);
        let Seq(client) = rig.host.log.last_seq();
        for rest in ["h".into(), format!("rproxy-{client}")] {
            rig.host
                .log
                .settle(slot, &[&tag, rest.as_bytes()].concat(), None);
        }
        assert_eq!(forward(&mut rig, stamp, "SET k old"), "");
        rig.host.access = Access::Open;
        rig.wait_ms(1);
        rig.save();
        assert_eq!(rig.read(1), "+OK");
    });
}

fn sweep(rig: &mut Rig) {
    rig.serve();
    for step in 0..20 {
        rig.save();
        while rig.host.log.maintain(rig.clock.wall_ms + 100 * step, true) {}
    }
}

#[test]
fn a_tombstone_stays_for_a_minute_and_then_the_watermark_speaks_for_it() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("DEL absent");
    rig.wait_ms(59_000);
    sweep(rig);
    assert_eq!(
        (
            rig.count(Kind::Tombstone),
            dates::watermark(&rig.host.log).absent
        ),
        (1, Dates::NONE)
    );
    rig.wait_ms(1000);
    sweep(rig);
    assert_eq!(rig.count(Kind::Tombstone), 0);
    rig.saved.clear();
    fail_over(rig);
    assert!(forward(rig, stamp, "SET absent old").starts_with("-LATE"));
    let later = Stamp::fresh(stamp.date + Duration::from_millis(2), DOOR);
    assert_eq!(forward(rig, later, "SET absent later"), "+OK");
}

#[test]
fn a_flush_that_has_been_left_spares_what_is_newer() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("SET s new;RPUSH l new");
    rig.wait_ms(30);
    fail_over(rig);
    let mut words = words_of("INSLOTS 0 16383 YIELD  FLUSHALL");
    stamp.encode(|bytes| words[4].extend(bytes));
    rig.send_bytes(1, &encode(&words));
    rig.save();
    assert!(rig.read(1).contains("some keys are left"));
    assert_eq!(rig.ask("DBSIZE;GET s;LLEN l"), ":2 $3 new :4");
    assert_eq!(forward(rig, stamp, "SET next 1"), "+OK");
}

#[test]
fn a_write_that_its_door_has_passed_does_not_follow_that_doors_flush() {
    let rig = &mut Rig::new();
    let older = begin(rig);
    let mut words = words_of("INSLOTS 0 16383 YIELD  FLUSHALL");
    Stamp::fresh(rig.clock.now, DOOR + 1).encode(|bytes| words[4].extend(bytes));
    rig.send_bytes(2, &encode(&words));
    rig.save();
    assert_eq!(rig.read(2), "+OK");
    assert!(forward(rig, older, "SET k old").starts_with("-LATE"));
}

#[test]
fn a_write_that_changes_nothing_breaks_no_watch_and_is_answered_only_with_its_trace() {
    let rig = &mut Rig::new();
    rig.send(1, "WATCH absent");
    assert_eq!(rig.ask("DEL absent;DBSIZE;KEYS *"), ":0 :0 *0");
    rig.send(1, "MULTI;PING;EXEC");
    assert!(rig.read(1).ends_with("*1 +PONG"));
    rig.host.writes = Writes::Backlogged;
    assert_eq!(rig.ask("DEL absent;SREM absent x"), "");
    rig.host.writes = Writes::OnlyRemovals("the disks are full");
    assert_eq!(rig.ask("DEL absent"), ":0 :0 :0");
    rig.host.writes = Writes::Refused("no backups");
    assert_eq!(rig.ask("DEL absent"), "-TRYAGAIN no backups");
}

#[test]
fn the_watermark_speaks_for_traces_that_have_gone_or_were_too_many() {
    let many = Vec::from_iter((0..5000).map(|it| format!("{{absent}}{it}"))).join(" ");
    let deletion = format!("DEL {many} absent;INCR absent");
    for (older, newer, is_late) in [
        ("HSET h e old", "HDEL h e", true),
        ("INCR absent", "DEL absent;INCR absent", true),
        ("INCR absent", &deletion, true),
        ("SET s old", "DEL absent", false),
        ("INCR s", "HDEL h e;INCR s", false),
    ] {
        let rig = &mut Rig::new();
        let stamp = begin(rig);
        rig.ask(newer);
        rig.wait_ms(60_000);
        sweep(rig);
        assert_eq!(rig.count(Kind::Tombstone), 0);
        rig.clients = Rig::new().clients;
        rig.host.inherited_until = rig.clock.now;
        let reply = forward(rig, stamp, older);
        assert_eq!(reply.starts_with("-LATE"), is_late, "{older}: {reply}");
    }
}

#[test]
fn full_memory_refuses_no_write_for_its_dates() {
    let rig = &mut Rig::at_level(FeatureLevel::RELEASE_0_5);
    rig.ask("SET undated 1");
    let key = |rig: &Rig, key: &[u8]| rig.host.log.get(Slot::of(key), key).unwrap().dates;
    assert_eq!(key(rig, b"undated"), Dates::NONE);
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::RELEASE_0_6;
    begin(rig);
    let grown = rig.host.log.grown_bytes();
    rig.host.log.set_grown_bytes_max(grown);
    assert!(rig.ask("SET new 1").starts_with("-OOM"));
    assert_eq!(rig.ask("INCR s;SET undated 2"), ":2 +OK");
    assert_eq!(key(rig, b"s").changed.time(), rig.clock.now);
    assert_eq!(
        dates::watermark(&rig.host.log).absent.changed.time(),
        rig.clock.now
    );
}

#[test]
fn a_link_that_was_reset_before_its_first_request_runs_no_other() {
    for (greeting, expected) in [("PING", ":1"), ("CLIENT NO-HOLD ON", ":0")] {
        let rig = &mut Rig::new();
        begin(rig);
        rig.wait_ms(100);
        rig.show(1, Socket::Reset);
        rig.send(1, &format!("{greeting};SET k 1"));
        rig.save();
        assert_eq!(rig.ask("EXISTS k"), expected);
    }
}

#[test]
fn a_lent_client_is_to_be_taken_back_when_it_blocks_under_tls() {
    use scatterback_protocol::side::Lender;
    for has_tls in [false, true] {
        let (rig, client) = (&mut Rig::new(), ClientId(1));
        if has_tls {
            rig.clients.note_tls(client);
        }
        rig.send(1, "PING");
        assert_eq!(rig.read(1), "+PONG");
        assert!(rig.clients.is_calm(client));
        Lender::lend(&mut rig.clients, client);
        while rig.clients.next_ready().is_some() {}
        rig.clients.receive(client, b"BLPOP jobs 0\r\n");
        rig.clients.serve(rig.clock, &mut rig.host);
        assert_eq!(rig.clients.is_calm(client), !has_tls);
        assert_eq!(rig.clients.next_ready(), has_tls.then_some(client));
    }
}

#[test]
fn a_direct_clients_setting_undoes_a_later_one_only_if_that_client_is_still_there() {
    for (socket, expected) in [(Socket::Reset, "$1 2"), (Socket::Open, "$1 1")] {
        let rig = &mut Rig::new();
        let sent = begin(rig).date;
        assert_eq!(rig.ask("CONFIG SET slowlog-log-slower-than 2"), "+OK");
        let sighting = Sighting {
            socket,
            ..Sighting::default()
        };
        rig.sockets.insert(1, sighting);
        if socket == Socket::Reset {
            rig.clients
                .observe(ClientId(1), rig.clock.now, sighting, sent);
        }
        let request = b"CONFIG SET slowlog-log-slower-than 1\r\n";
        (rig.clients).receive_dated(ClientId(1), request, Read::at_once(request.len(), sent));
        rig.wait_ms(10);
        assert!(
            rig.ask("CONFIG GET slowlog*").ends_with(expected),
            "{socket:?}"
        );
    }
}

#[test]
fn a_loader_under_tls_is_searched_for_its_goodbye_although_most_memory_is_taken() {
    assert_eq!(reply_to_a_loader_beside(8 << 20), "+OK");
}

#[test]
#[should_panic(expected = "it is still there")]
fn known_bug_a_loader_under_tls_is_refused_when_no_memory_is_left() {
    assert!(
        reply_to_a_loader_beside(10_000_000) == "+OK",
        "it is still there"
    );
}

/// Another client holds so many bytes of 10 MiB. The loader's socket is full until its write has been late.
fn reply_to_a_loader_beside(bytes: usize) -> String {
    let rig = &mut Rig::with(Config {
        buffer_bytes_max: 10 << 20,
        ..Config::default()
    });
    let (sent, loader) = (begin(rig).date, ClientId(1));
    rig.ask("SET k other");
    let unfinished = &encode(&["SET", "h", &".".repeat(bytes)])[..bytes];
    rig.send_bytes(2, unfinished);
    rig.clients.note_tls(loader);
    let sighting = Sighting {
        socket: Socket::Full,
        ..Sighting::default()
    };
    rig.sockets.insert(1, sighting);
    let read = Read {
        is_drained: false,
        ..Read::at_once(1 << 16, sent)
    };
    rig.clients.receive_dated(loader, b"SET k mine\r\n", read);
    rig.wait_ms(5);
    rig.sockets.remove(&1);
    rig.wait_ms(30);
    rig.save();
    rig.read(1)
}
