//! A held write of a field meets only the writes of that field, however many others there were (rule: fields-have-dates).

use crate::dates::{DOOR, begin, fail_over, forward, forward_as_sent, sweep, words_of};
use crate::forgotten::write_much;
use crate::rig::{Rig, catching};
use scatterback_commands::{Access, Config, Lendable};
use scatterback_log::{Kind, Log, SlotState, dates};
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::Stamp;
use scatterback_protocol::time::earlier;
use scatterback_protocol::{AssignmentId, FeatureLevel, Slot, SlotRange};
use std::time::Duration;

fn is_late(rig: &mut Rig, stamp: Stamp, command: &str) -> bool {
    let reply = forward(rig, stamp, command);
    assert!(!reply.is_empty() && !reply.starts_with("-ERR"), "{reply:?}");
    reply.starts_with("-LATE")
}

/// Adds these members to `z`, so many by each command.
fn add(rig: &mut Rig, members: std::ops::Range<usize>, each: usize) {
    for first in members.step_by(each) {
        let pairs = String::from_iter((first..first + each).map(|it| format!(" 1 m{it}")));
        rig.ask(&format!("ZADD z{pairs}"));
    }
}

fn list_bytes(rig: &Rig, key: &str) -> usize {
    let entry = rig.host.log.get(Slot::of(key.as_bytes()), key.as_bytes());
    entry.unwrap().dates.fields.len()
}

/// That is more than the ring of fields holds, and more sheets than one look reads.
#[test]
fn a_flood_of_one_keys_fields_hides_no_rival_and_makes_up_none() {
    for has_failed in [false, true] {
        let rig = &mut Rig::new();
        let stamp = begin(rig);
        add(rig, 0..140_000, 20);
        rig.wait_ms(30);
        has_failed.then(|| fail_over(rig));
        let trade = "ACROSS 1 EXEC 4 ZADD z 2 traded 2 INCR other";
        assert!(has_failed || !is_late(rig, stamp, trade));
        for member in ["new", "m0", "w", "m70000", "m139999", "m140000"] {
            let found = is_late(rig, stamp, &format!("ZADD z 2 {member}"));
            assert_eq!(found, member.starts_with('m') && member != "m140000");
        }
    }
}

#[test]
fn nor_does_a_flood_of_other_keys() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("HSET h f new;HDEL h e");
    write_much(rig);
    rig.wait_ms(30);
    let found = ["f", "e", "g"].map(|it| is_late(rig, stamp, &format!("HSET h {it} old")));
    assert_eq!(found, [true, true, false]);
}

#[test]
fn a_list_stays_short_and_forgets_only_what_is_a_minute_older_than_its_entry() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    for _ in 0..100 {
        rig.ask("HINCRBY new f 1");
        rig.wait_ms(1);
    }
    assert_eq!((list_bytes(rig, "new"), rig.count(Kind::Tombstone)), (5, 0));
    rig.ask("HSET h f new");
    rig.wait_ms(59_000);
    rig.ask("HSET h g new");
    fail_over(rig);
    assert!(is_late(rig, stamp, "HSET h f old") && !is_late(rig, stamp, "HSET h e old"));
    rig.wait_ms(61_000);
    rig.ask("HSET h g newer");
    assert_eq!(list_bytes(rig, "h"), 5);
    fail_over(rig);
    assert!(is_late(rig, stamp, "HSET h f old"));
    assert_eq!([list_bytes(rig, "l"), list_bytes(rig, "s")], [0, 0]);
}

#[test]
fn a_sheet_goes_after_a_minute_and_then_counts_against_its_own_key_alone() {
    catching(&[Mutant::SweptSheetIsBlank], |mut rig| {
        let stamp = begin(&mut rig);
        add(&mut rig, 0..20, 20);
        rig.wait_ms(59_000);
        sweep(&mut rig);
        assert_eq!(rig.count(Kind::Tombstone), 1);
        rig.wait_ms(1000);
        sweep(&mut rig);
        assert_eq!(rig.count(Kind::Tombstone), 0);
        assert_eq!(dates::watermark(&rig.host.log).if_any(), None);
        rig.clients = Rig::new().clients;
        rig.host.inherited_until = rig.clock.now;
        assert!(is_late(&mut rig, stamp, "ZADD z 2 m0"));
        assert!(!is_late(&mut rig, stamp, "SADD absent m0"));
    });
}

#[test]
fn a_job_lists_its_fields_and_keeps_the_lag_of_its_door() {
    let mut config = Config::default();
    config.jobs.short_work = 64 << 10;
    let rig = &mut Rig::with(config);
    let stamp = begin(rig);
    let script = "for\ti=0,999\tdo\tfor\tf=0,i%20\tdo\tredis.call('hset','{j}'..i,f,1)\tend\tend";
    let lagging = Stamp::fresh(earlier(rig.clock.now, Duration::from_millis(500)), DOOR / 2);
    let mut reply = forward_as_sent(rig, lagging, words_of(&format!("EVAL {script} 1 {{j}}")));
    while reply.is_empty() {
        rig.wait_ms(1);
        rig.save();
        reply = rig.read(1);
    }
    assert!(rig.count(Kind::Intent) > 500, "{reply}");
    rig.wait_ms(30);
    fail_over(rig);
    for key in (0..1000).step_by(37) {
        let found =
            [key % 20, 20].map(|it| is_late(rig, stamp, &format!("HSET {{j}}{key} {it} 2")));
        assert_eq!(found, [true, false], "{key}");
    }
}

#[test]
fn during_a_replay_a_write_that_changes_nothing_fetches_the_trace_that_it_replaces() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.ask("HDEL h e");
    fail_over(rig);
    let final_above = rig.host.log.last_seq();
    rig.wait_ms(30);
    rig.ask("HSET h g new");
    rig.host.are_fetches_stuck = true;
    rig.host.access = Access::Restoring {
        final_above,
        progress: 0,
        blocked: None,
    };
    assert_eq!(rig.ask("HDEL h d"), "");
    rig.host.access = Access::Open;
    rig.wait_ms(1);
    rig.save();
    assert!(is_late(rig, stamp, "HSET h e old") && !is_late(rig, stamp, "HSET h c old"));
}

#[test]
fn lists_wait_for_their_level_and_give_way_to_full_memory() {
    let rig = &mut Rig::at_level(FeatureLevel::HEAVY_LOADS);
    let stamp = begin(rig);
    rig.ask("HSET h f new");
    assert_eq!(list_bytes(rig, "h"), 0);
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::BACKENDS;
    rig.wait_ms(30);
    rig.ask("HSET h g new");
    assert!(list_bytes(rig, "h") > 5);
    fail_over(rig);
    assert!(is_late(rig, stamp, "HSET h f old"));
    let stamp = begin(rig);
    add(rig, 0..100, 100);
    let grown = rig.host.log.grown_bytes();
    rig.host.log.set_grown_bytes_max(grown);
    let pairs = String::from_iter((0..100).map(|it| format!(" 2 m{it}")));
    assert_eq!(rig.ask(&format!("ZADD z{pairs}")), ":0");
    rig.host.log.set_grown_bytes_max(grown + 9999);
    fail_over(rig);
    assert!(is_late(rig, stamp, "ZADD z 3 m5"));
}

/// Their tombstones take several times what so little data would allow.
#[test]
fn a_flood_of_deletions_leaves_the_last_ten_seconds_exact() {
    let rig = &mut Rig::new();
    rig.host.log = Lendable::new(roomy_log());
    let stamp = begin(rig);
    for round in 0..200 {
        let keys = String::from_iter((0..1000).map(|it| format!(" {{x}}{round}-{it}")));
        rig.ask(&format!("DEL{keys};SREM {{x}}{round}{keys}"));
        rig.wait_ms(45);
        (round % 20 == 0).then(|| sweep(rig));
    }
    sweep(rig);
    rig.clients = Rig::new().clients;
    rig.host.inherited_until = rig.clock.now;
    assert!(is_late(rig, stamp, "SET {x}0-0 old") && is_late(rig, stamp, "SADD {x}0 {x}0-0"));
    for command in ["SET absent old", "SET s old", "SADD {x}0 other"] {
        assert!(!is_late(rig, stamp, command), "{command}");
    }
    rig.wait_ms(20_000);
    (0..5).for_each(|_| sweep(rig));
    assert!(rig.count(Kind::Tombstone) < 20_000);
    assert!(is_late(rig, stamp, "SET {x}0-1 old"));
}

fn roomy_log() -> Log {
    let mut log = Log::new(scatterback_log::Config {
        memory_bytes: 512 << 20,
        segment_bytes: 1 << 20,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    log
}

/// Its client's last sign of life lies before the date of its writes.
#[test]
fn a_key_goes_by_its_first_dates_only_while_the_ring_has_all_later_writes() {
    let rig = &mut Rig::new();
    let stamp = begin(rig);
    rig.wait_ms(30);
    let stamp = Stamp {
        date: rig.clock.now,
        ..stamp
    };
    rig.wait_ms(30);
    fail_over(rig);
    for own in ["INCR s", "SET s 2", "DEL s", "DEL s", "INCR s"] {
        assert!(!is_late(rig, stamp, own), "{own}");
    }
    assert!(!is_late(rig, stamp, "INCR {s}2"));
    rig.ask("SET {s}2 5");
    write_much(rig);
    assert!(is_late(rig, stamp, "INCR {s}2"));
}
