//! Large collections in a log from which some records are missing.

use crate::rig::{Rig, encode};
use fastrand::Rng;
use scatterback_keyspace::check::{Checked, CollectionCheck};
use scatterback_log::Kind;
use scatterback_protocol::{Slot, SlotRange};
use std::ops::Range;

const KEYS: [&str; 5] = ["{t}hash", "{t}set", "{t}list", "{t}board", "{t}stream"];

/// A change to the collection of that type, with `@` for its key. Many keep its size the same.
fn change(of: usize, step: usize, rng: &mut Rng) -> String {
    let (name, number) = (format!("{:040}", rng.usize(..300)), rng.usize(100..400));
    let is_short = step < 100;
    match (of, if is_short { 0 } else { rng.usize(..5) }) {
        (0, ..3) => format!("HSET @ {name} {number}"),
        (0, _) => format!("HDEL @ {name}"),
        (1, ..3) => format!("SADD @ {name}"),
        (1, _) => format!("SREM @ {name}"),
        (2, ..2) => format!("RPUSH @ {name}"),
        (2, 2) => format!("LSET @ {} {name}", number / 8),
        (2, 3) => "LMOVE @ @ LEFT RIGHT".into(),
        (2, _) => "LPOP @".into(),
        (3, ..4) => format!("ZADD @ {number} {name}"),
        (3, _) => format!("ZREMRANGEBYSCORE @ {number} {number}"),
        (_, ..4) => format!("XADD @ MAXLEN 200 {}-1 f {name}", step + 1),
        (_, _) => format!("XDEL @ {}-1", step - number / 4),
    }
}

/// Reads that use the counts, the boundaries and every tree.
fn reads(of: usize, rng: &mut Rng) -> String {
    let (name, rank) = (format!("{:040}", rng.usize(..300)), rng.usize(..200));
    match of {
        0 => format!("HLEN @;HGET @ {name}"),
        1 => format!("SCARD @;SISMEMBER @ {name}"),
        2 => format!("LLEN @;LINDEX @ {rank};LINDEX @ -1"),
        3 => format!("ZCARD @;ZSCORE @ {name};ZRANK @ {name};ZRANGE @ {rank} {rank}"),
        _ => format!("XLEN @;XREVRANGE @ {} - COUNT 1", rank * 3),
    }
}

/// Runs the commands, and returns where their records are in the saved log.
fn write(rig: &mut Rig, commands: &str) -> Range<usize> {
    let start = rig.saved.len();
    rig.ask(commands);
    start..rig.saved.len()
}

/// Recovers without this part of the log, and returns the keys that the check then removes.
fn lose(rig: &mut Rig, lost: Range<usize>) -> Vec<String> {
    rig.saved.drain(lost);
    rig.recover();
    check(rig)
}

/// Returns the keys that the check removes.
fn check(rig: &mut Rig) -> Vec<String> {
    let slot = Slot::of(b"t");
    let (first, last) = (slot, slot);
    let (mut check, mut removed) = (CollectionCheck::new(SlotRange { first, last }), Vec::new());
    let mut note = |key: &[u8]| removed.push(String::from_utf8_lossy(key).into_owned());
    loop {
        match check.advance(&mut rig.host.log, true, &mut 5000, &mut note) {
            Checked::Partly => {}
            // The port stays idle, as it does in a slot that is not open yet.
            Checked::Waiting => {
                let appended = rig.host.log.take_appended(usize::MAX).unwrap();
                rig.host.log.mark_saved(appended.last_seq);
            }
            Checked::All => return removed,
        }
    }
}

/// A copy is built afresh from the items, so it is sound whatever the original is.
#[test]
fn a_collection_that_survives_a_loss_behaves_like_a_fresh_copy_of_it() {
    let (mut removed_count, mut kept_count) = (0, 0);
    for seed in 0..250 {
        let (mut rig, mut rng, of) = (Rig::new(), Rng::with_seed(seed), seed as usize % 5);
        let key = KEYS[of];
        let records: Vec<_> = (0..400)
            .map(|step| write(&mut rig, &change(of, step, &mut rng).replace('@', key)))
            .collect();
        let first = 399 - rng.usize(..400) / rng.usize(1..20);
        let last = (first + rng.usize(..4).pow(3)).min(399);
        let removed = lose(&mut rig, records[first].start..records[last].end);
        if !removed.is_empty() {
            assert_eq!(removed, [key]);
            assert_eq!(rig.ask(&format!("EXISTS {key}")), ":0");
            removed_count += 1;
            continue;
        }
        kept_count += 1;
        assert_eq!(rig.ask(&format!("COPY {key} {{t}}copy")), ":1");
        rig.wait_ms(100);
        rig.save();
        for step in 399..800 {
            let commands = format!("{};{}", change(of, step, &mut rng), reads(of, &mut rng));
            let [found, wanted] = [key, "{t}copy"].map(|it| rig.ask(&commands.replace('@', it)));
            assert_eq!(found, wanted, "seed {seed}: {commands}");
        }
    }
    assert!(removed_count > 50 && kept_count > 20);
}

#[test]
fn the_check_removes_no_collection_that_has_lost_nothing() {
    for seed in 0..10 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        for step in 0..150 * (seed as usize + 1) {
            for (of, key) in KEYS.into_iter().enumerate() {
                rig.ask(&change(of, step, &mut rng).replace('@', key));
            }
        }
        rig.ask("RENAME {t}set {t}renamed");
        let lost = write(&mut rig, "SET {t}string 1");
        assert_eq!(lose(&mut rig, lost), [""; 0]);
    }
}

/// A change that makes odd shapes: items larger than a page, long runs of one score, and removals
/// of whole branches. Names share long prefixes, which makes for long boundaries and deep trees.
fn odd_change(step: usize, rng: &mut Rng) -> String {
    let name = |rng: &mut Rng| {
        let length = [0, 0, 0, 8, 60, 200, 3000][rng.usize(..7)];
        format!("{}{}", "n".repeat(length), rng.usize(..400))
    };
    let count = [1, 1, 1, 3, 60][rng.usize(..5)];
    let mut many =
        |before: &str| String::from_iter((0..count).map(|_| format!("{before} {}", name(rng))));
    let (names, pairs, members) = (many(""), many(&format!(" {step}")), many(" 7"));
    let (one, at) = (name(rng), rng.i64(-300..300));
    let end = at + rng.i64(..).rem_euclid(200);
    match rng.usize(..26) {
        0 => format!("HSET {{t}}hash{}", names.repeat(2)),
        1 => format!("HDEL {{t}}hash{names};HSET {{t}}hash{pairs}"),
        2 | 3 => format!("SADD {{t}}set{names}"),
        4 => format!("SREM {{t}}set{names};SPOP {{t}}set {count}"),
        5 => format!("LPUSH {{t}}list{names}"),
        6 => format!("RPUSH {{t}}list{names}"),
        7 => format!("LSET {{t}}list {at} {one};LINSERT {{t}}list AFTER {one} {one}"),
        8 => format!("LREM {{t}}list 0 {one};RPOP {{t}}list {count}"),
        9 => format!("LTRIM {{t}}list {count} -{count}"),
        10..13 => format!("ZADD {{t}}board{members}"),
        13 => format!("ZADD {{t}}board -0 {one};ZADD {{t}}board -inf {one}"),
        14 => format!("ZINCRBY {{t}}board {at}.1 {one};ZREM {{t}}board{names}"),
        15 => format!("ZREMRANGEBYRANK {{t}}board {at} {end};ZPOPMIN {{t}}board {count}"),
        16 => "ZUNIONSTORE {t}union 2 {t}board {t}set".into(),
        17..22 => format!("XADD {{t}}stream 1-* f {one}"),
        22 => format!("XTRIM {{t}}stream MAXLEN {}", at.abs()),
        23 => format!(
            "XDEL {{t}}stream 1-{};XSETID {{t}}stream 1-{}",
            step / 6,
            step / 5
        ),
        24 => format!("COPY {} {{t}}copy REPLACE", KEYS[step % 5]),
        _ => "RENAME {t}copy {t}renamed;PEXPIRE {t}renamed 9999999".into(),
    }
}

#[test]
fn the_check_removes_no_collection_of_an_odd_shape() {
    for seed in 0..6 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        for step in 0..1000 {
            for command in odd_change(step, &mut rng).split(';') {
                rig.send_bytes(0, &encode(&Vec::from_iter(command.split(' '))));
                rig.save();
                assert!(!rig.read(0).is_empty());
            }
            if step % 10 == 9 {
                let before = rig.host.log.last_seq();
                assert_eq!(check(&mut rig), [""; 0], "seed {seed}, step {step}");
                assert_eq!(rig.host.log.last_seq(), before);
            }
        }
        assert!(rig.count(Kind::Root) > 0);
    }
}

fn large_hash(key: &str) -> String {
    let fields = (0..500).map(|number| format!(" field-{number} {number}"));
    format!("HSET {key}{}", String::from_iter(fields))
}

#[test]
fn of_two_keys_that_share_their_pages_after_a_lost_rename_the_newer_keeps_them() {
    for (old, new) in [("{t}a", "{t}b"), ("{t}b", "{t}a")] {
        let mut rig = Rig::new();
        rig.ask(&large_hash(old));
        let lost = write(&mut rig, &format!("RENAME {old} {new}"));
        rig.ask(&format!("HSET {new} field-0 9"));
        assert_eq!(lose(&mut rig, lost), [old]);
        rig.wait_ms(1000);
        rig.save();
        assert_eq!(rig.ask(&format!("HGET {new} field-0")), "$1 9");
        assert_eq!(rig.ask(&format!("EXISTS {old}")), ":0");
    }
}

#[test]
fn the_sweeper_spares_a_collection_whose_rename_was_lost_and_whose_old_key_is_reused() {
    let mut rig = Rig::new();
    rig.ask(&large_hash("{t}old"));
    let lost = write(&mut rig, "RENAME {t}old {t}new");
    rig.ask("HSET {t}new field-0 9;SET {t}old 1");
    assert_eq!(lose(&mut rig, lost), [""; 0]);
    rig.wait_ms(1000);
    rig.save();
    assert_eq!(rig.ask("HGET {t}new field-499"), "$3 499");
}

/// This is why an accepted loss cannot leave every transaction whole or gone.
#[test]
fn a_copied_entry_does_not_tell_whether_it_was_part_of_a_transaction() {
    let [together, apart] = ["MSET {t}x 1 {t}y 2", "SET {t}x 1;SET {t}y 2"].map(|commands| {
        let mut rig = Rig::new();
        rig.ask(commands);
        rig.recover();
        let copy = |key| {
            rig.host
                .log
                .export_key(Slot::of(key), key)
                .unwrap()
                .to_vec()
        };
        [copy(b"{t}x"), copy(b"{t}y")]
    });
    assert_eq!(together, apart);
}
