//! Large collections and transactions in a log from which some records are missing.

use crate::rig::{Rig, encode};
use fastrand::Rng;
use scatterback_format::entry::Encoded;
use scatterback_keyspace::check::{Checked, Harm, LossCheck};
use scatterback_log::{Kind, ReplayNeeds, SlotState, Ties};
use scatterback_protocol::{FeatureLevel, Seq, Slot, SlotRange};
use std::ops::Range;

pub const KEYS: [&str; 5] = ["{t}hash", "{t}set", "{t}list", "{t}board", "{t}stream"];

/// A change to the collection of that type, with `@` for its key. Many keep its size the same.
pub fn change(of: usize, step: usize, rng: &mut Rng) -> String {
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
pub fn reads(of: usize, rng: &mut Rng) -> String {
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
pub fn write(rig: &mut Rig, commands: &str) -> Range<usize> {
    let start = rig.saved.len();
    rig.ask(commands);
    start..rig.saved.len()
}

/// Recovers without this part of the log, and returns the keys that the check then removes.
pub fn lose(rig: &mut Rig, lost: Range<usize>) -> Vec<String> {
    rig.saved.drain(lost);
    rig.recover();
    check(rig)
}

/// Returns the keys that the check removes.
pub fn check(rig: &mut Rig) -> Vec<String> {
    check_for(Harm::Removed, rig)
}

/// Whether the check ends without a write. It begins no era after the first.
pub fn is_found_sound(rig: &mut Rig) -> bool {
    let (first, last) = (Slot::of(b"t"), Slot::of(b"t"));
    while rig.host.log.has_commits(SlotRange { first, last }) {
        rig.host.log.maintain(0, true);
        rig.save();
    }
    let (mut check, mut work) = (LossCheck::new(SlotRange { first, last }), usize::MAX);
    let (level, log) = (
        rig.host.map.as_ref().unwrap().feature_level,
        &mut rig.host.log,
    );
    check.advance(log, Seq(0), level, false, &mut work, |_, _| {}) == Checked::All
}

fn check_for(wanted: Harm, rig: &mut Rig) -> Vec<String> {
    let slot = Slot::of(b"t");
    let (first, last) = (slot, slot);
    let (mut check, mut removed) = (LossCheck::new(SlotRange { first, last }), Vec::new());
    let mut note = |harm, key: &[u8]| {
        removed.extend((harm == wanted).then(|| String::from_utf8_lossy(key).into_owned()))
    };
    let inherited = rig.host.log.last_seq();
    let level = rig.host.map.as_ref().unwrap().feature_level;
    loop {
        let log = &mut rig.host.log;
        match check.advance(log, inherited, level, true, &mut 5000, &mut note) {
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
        let (mut rig, mut rng, of) = (
            Rig::at_first_level(),
            Rng::with_seed(seed),
            seed as usize % 5,
        );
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
        let (mut rig, mut rng) = (Rig::at_first_level(), Rng::with_seed(seed));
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
        let (mut rig, mut rng) = (Rig::at_first_level(), Rng::with_seed(seed));
        for step in 0..1000 {
            for command in odd_change(step, &mut rng).split(';') {
                rig.send_bytes(0, &encode(&Vec::from_iter(command.split(' '))));
                rig.save();
                assert!(!rig.read(0).is_empty());
            }
            if step % 10 == 9 {
                assert!(is_found_sound(&mut rig), "seed {seed}, step {step}");
            }
        }
        assert!(rig.count(Kind::Root) > 0);
    }
}

pub fn large_hash(key: &str) -> String {
    let fields = (0..500).map(|number| format!(" field-{number} {number}"));
    format!("HSET {key}{}", String::from_iter(fields))
}

#[test]
fn of_two_keys_that_share_their_pages_after_a_lost_rename_the_newer_keeps_them() {
    for (old, new) in [("{t}a", "{t}b"), ("{t}b", "{t}a")] {
        let mut rig = Rig::at_first_level();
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

/// The older key's sum is wrong too, and withholding it must not make it pass for the newer.
#[test]
fn the_newer_of_two_keys_keeps_their_pages_also_if_they_have_a_sum() {
    for (old, new) in [("{t}a", "{t}b"), ("{t}b", "{t}a")] {
        let mut rig = Rig::new();
        rig.ask(&large_hash(old));
        let lost = write(&mut rig, &format!("RENAME {old} {new}"));
        rig.ask(&format!("HSET {new} field-0 9"));
        assert_eq!(lose(&mut rig, lost), [old]);
        let reply = rig.ask(&format!("HGET {new} field-0;EXISTS {old}"));
        assert_eq!(reply, "$1 9 :0");
    }
}

#[test]
fn the_sweeper_spares_a_collection_whose_rename_was_lost_and_whose_old_key_is_reused() {
    let mut rig = Rig::at_first_level();
    rig.ask(&large_hash("{t}old"));
    let lost = write(&mut rig, "RENAME {t}old {t}new");
    rig.ask("HSET {t}new field-0 9;SET {t}old 1");
    assert_eq!(lose(&mut rig, lost), [""; 0]);
    rig.wait_ms(1000);
    rig.save();
    assert_eq!(rig.ask("HGET {t}new field-499"), "$3 499");
}

/// This is why nothing can protect a transaction that was written below feature level 4.
#[test]
fn a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on() {
    let copies = |mut rig: Rig, commands: &str| {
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
    };
    let (together, apart) = ("MSET {t}x 1 {t}y 2", "SET {t}x 1;SET {t}y 2");
    let plain = copies(Rig::at_first_level(), apart);
    assert_eq!(copies(Rig::at_first_level(), together), plain);
    let at_level_8 = || Rig::at_level(scatterback_protocol::FeatureLevel::RELEASE_0_5);
    assert_eq!(copies(at_level_8(), apart), plain);
    assert_ne!(copies(at_level_8(), together), plain);
}

/// Recovers from copies of the entries that are in use, as a move or the cleaner leaves them,
/// without those that `is_lost` picks by their keys. Returns the keys that are then withheld.
pub fn lose_copies(rig: &mut Rig, mut is_lost: impl FnMut(&[u8]) -> bool) -> Vec<String> {
    let (log, slot, mut kept) = (&rig.host.log, Slot::of(b"t"), Vec::new());
    log.scan(slot, 0, usize::MAX, |entry| {
        if entry.kind != Kind::Tombstone && !is_lost(entry.key) {
            kept.extend(log.export_key(slot, entry.key).unwrap());
        }
    });
    rig.saved = kept;
    rig.recover();
    let mut withheld = check_for(Harm::Withheld, rig);
    withheld.sort();
    withheld
}

/// Each transaction appends its name to some keys, so a value shows which ones it has in it.
#[test]
fn whatever_entries_are_lost_a_transaction_is_served_whole_or_not_at_all() {
    let (mut withheld_count, mut served_count) = (0, 0);
    for seed in 0..300 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        let (count, padding) = (
            rng.usize(3..60),
            "k".repeat([0, 0, 30, 300][rng.usize(..4)]),
        );
        let key = |it: usize| format!("{}{padding}{{t}}{}", it % 3, it / 3);
        let transactions = Vec::from_iter((0..rng.usize(1..60)).map(|name| {
            let width = [1, 1, 2, 2, 2, 3, 4, 50][rng.usize(..if seed % 4 == 0 { 8 } else { 7 })];
            let keys = rng.choose_multiple(0..count, width);
            let appends = keys
                .iter()
                .map(|&it| format!("APPEND {} <{name}>;", key(it)));
            rig.ask(&format!("MULTI;{}EXEC", String::from_iter(appends)));
            keys
        }));
        // Some keys vanish, and others go back to an older value.
        let all = std::mem::take(&mut rig.saved);
        let entries = scatterback_log::entries(&all).flatten();
        let kept = entries.filter(|_| rng.usize(..10) > 0);
        rig.saved = Vec::from_iter(kept.flat_map(|it| it.bytes).copied());
        rig.recover();
        withheld_count += check_for(Harm::Withheld, &mut rig).len();
        let values = Vec::from_iter((0..count).map(|it| rig.ask(&format!("GET {}", key(it)))));
        for (name, keys) in transactions.iter().enumerate() {
            let served = keys
                .iter()
                .map(|&it| &values[it])
                .filter(|it| !it.starts_with("-TORN"));
            let has_it = Vec::from_iter(served.map(|it| it.contains(&format!("<{name}>"))));
            assert!(
                has_it.iter().all(|&it| it == has_it[0]),
                "seed {seed}, transaction {name}"
            );
            served_count += usize::from(has_it.len() > 1 && has_it[0]);
        }
    }
    assert!(withheld_count > 300 && served_count > 300);
}

#[test]
fn only_the_keys_whose_partners_are_lost_are_withheld() {
    let mut rig = Rig::new();
    for pair in 0..5 {
        rig.ask(&format!("MSET x{{t}}{pair} 1 y{{t}}{pair} 1"));
    }
    rig.ask("SET y{t}1 new;INCR y{t}2;COPY y{t}3 {t}copy;RENAME y{t}4 {t}renamed");
    rig.ask("MSET {t}a 1 {t}b 1;INCR {t}a;SET {t}b 2;SET {t}old 1;RENAME {t}old {t}new");
    let withheld = lose_copies(&mut rig, |key| key.starts_with(b"x"));
    assert_eq!(
        withheld,
        ["y{t}0", "y{t}2", "y{t}3", "{t}copy", "{t}renamed"]
    );
}

#[test]
fn a_key_is_served_if_a_tombstone_shows_that_its_partner_was_deleted_later() {
    let mut rig = Rig::new();
    rig.ask("MSET {t}x 1 {t}y 1;DEL {t}x");
    rig.recover();
    assert_eq!(check_for(Harm::Withheld, &mut rig), [""; 0]);
}

#[test]
fn a_key_is_withheld_if_its_partner_is_removed_as_a_torn_collection() {
    let mut rig = Rig::new();
    rig.ask("MULTI;HSET {t}hash first 1;SET {t}y 1;EXEC");
    rig.ask(&large_hash("{t}hash"));
    assert_eq!(
        lose_copies(&mut rig, |key| key.starts_with(b"{a}p")),
        ["{t}y"]
    );
}

#[test]
fn a_key_is_withheld_if_the_page_that_was_written_with_it_is_older() {
    // It has no sum, since it became large below that level.
    let mut rig = Rig::at_first_level();
    rig.ask(&large_hash("{t}hash"));
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::SAFEGUARDS;
    let record = write(&mut rig, "MULTI;HSET {t}hash field-0 9;SET {t}y 1;EXEC");
    lose_first_page(&mut rig, record);
    assert_eq!(rig.ask("HGET {t}hash field-0").get(..5), Some("-TORN"));
    assert_eq!(rig.ask("GET {t}y").get(..5), Some("-TORN"));
    // The sweeper must not take the withheld collection for a deleted one.
    rig.wait_ms(1000);
    rig.save();
    assert_eq!(
        rig.ask("RENAME {t}hash {t}hash;HGET {t}hash field-499"),
        "+OK $3 499"
    );
}

#[test]
fn the_sum_of_a_collections_items_stays_right_whatever_changes_it() {
    for seed in 0..4 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        for step in 0..600 {
            let of = step % 5;
            rig.ask(&change(of, step, &mut rng).replace('@', KEYS[of]));
            // A rename writes two keys, and so has ties.
            for command in odd_change(step, &mut rng)
                .split(';')
                .filter(|it| !it.starts_with("RENAME"))
            {
                rig.send_bytes(0, &encode(&Vec::from_iter(command.split(' '))));
                rig.save();
                assert!(!rig.read(0).is_empty());
            }
            if step % 20 == 19 {
                assert!(is_found_sound(&mut rig), "seed {seed}, step {step}");
            }
        }
        assert!(rig.count(Kind::Root) > 0);
    }
}

/// Recovers without the first page in this part of the log.
fn lose_first_page(rig: &mut Rig, record: Range<usize>) {
    let (mut entries, mut at) = (
        scatterback_log::entries(&rig.saved[record.clone()]),
        record.start,
    );
    let is_page = |bytes: &[u8]| {
        bytes.windows(4).any(|it| it == b"{a}p")
            && (bytes.len() > 300 || Encoded::parse(bytes).unwrap().is_patch())
    };
    let page = entries.find_map(|entry| {
        let bytes = entry.unwrap().bytes;
        at += bytes.len();
        is_page(bytes).then_some(at - bytes.len()..at)
    });
    drop(entries);
    lose(rig, page.unwrap());
}

#[test]
fn a_withheld_key_can_only_be_replaced_deleted_or_released() {
    let mut rig = Rig::new();
    rig.ask("MSET {t}x 1 {t}0 1 {t}1 1 {t}2 1 {t}3 1;PEXPIRE {t}3 500");
    assert_eq!(lose_copies(&mut rig, |key| key == b"{t}x").len(), 4);
    for command in [
        "GET @",
        "EXISTS @",
        "INCR @",
        "DUMP @",
        "RENAME @ {t}z",
        "SETNX @ 1",
    ] {
        let reply = rig.ask(&command.replace('@', "{t}0"));
        assert!(reply.starts_with("-TORN"), "{command}: {reply}");
    }
    assert!(rig.ask("MULTI;SET {t}z 1;INCR {t}0;EXEC").contains("-TORN"));
    let capture = rig.host.log.begin_capture(Slot::of(b"t"), 0).unwrap().0;
    let cut = scatterback_log::Cut::default();
    let shown = (cut.patch(Slot::of(b"t")).apply(&capture.entries))
        .flatten()
        .count();
    assert_eq!((shown, capture.next), (0, None));
    rig.wait_ms(1000);
    assert_eq!(
        rig.ask("SET {t}0 2;DEL {t}1;RENAME {t}2 {t}2"),
        "+OK :1 +OK"
    );
    assert_eq!(
        rig.ask("INCR {t}0;INCR {t}1;INCR {t}2;EXISTS {t}3 {t}z"),
        ":3 :1 :2 :0"
    );
}

#[test]
fn a_key_that_is_written_alone_has_no_ties() {
    let [without, with] = [Rig::at_first_level(), Rig::new()].map(|mut rig| {
        rig.ask("SET {t}x 1;INCR {t}x;MULTI;GET {t}x;SET {t}y 1;INCR {t}y;EXEC;RPUSH {t}list 1");
        rig.ask(&large_hash("{t}hash"));
        rig.host.log.scan(Slot::of(b"t"), 0, usize::MAX, |it| {
            assert_eq!(it.ties, Ties::None)
        });
        rig.host.log.get(Slot::of(b"t"), b"{t}y").map(|it| it.seq)
    });
    assert_eq!(without, with);
}

#[test]
fn ties_do_not_make_a_transaction_too_large() {
    let mut rig = Rig::new();
    let keys = [
        "{t}0", "{t}1", "{t}2", "{t}3", "{t}4", "{t}5", "{t}6", "{t}7",
    ];
    let value = "v".repeat(rig.host.log.record_bytes_max() / keys.len() - 27);
    let pairs = keys.iter().flat_map(|&key| [key, &value]);
    rig.send_bytes(
        0,
        &encode(&Vec::from_iter(["MSET"].into_iter().chain(pairs))),
    );
    rig.save();
    assert_eq!(rig.read(0), "+OK");
    assert_eq!(lose_copies(&mut rig, |key| key == b"{t}0"), keys[1..]);
}

#[test]
fn a_write_to_several_pages_of_one_collection_is_not_left_half_applied() {
    lose_a_page_of_a_write(Rig::new());
}

/// The collection has no sum, and gets none when the level is raised.
#[test]
fn nor_is_a_write_to_a_collection_from_below_feature_level_4() {
    lose_a_page_of_a_write(Rig::at_first_level());
}

/// Each write changes two pages, and neither their sizes nor the header need show it.
#[test]
fn whatever_entries_are_lost_a_collection_without_a_sum_is_withheld() {
    for seed in 0..100 {
        let (mut rig, mut rng) = (Rig::at_first_level(), Rng::with_seed(seed));
        let whole = write(&mut rig, &large_hash("{t}hash"));
        // The level is raised before or between the writes.
        for it in 100..104 {
            if it == 100 + seed % 4 {
                rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::SAFEGUARDS;
            }
            rig.ask(&format!("HSET {{t}}hash field-100 {it} field-499 {it}"));
        }
        let later = rig.saved.split_off(whole.end);
        let kept = (scatterback_log::entries(&later).flatten()).filter(|_| rng.bool());
        rig.saved.extend(kept.flat_map(|it| it.bytes));
        rig.recover();
        check(&mut rig);
        let reply = rig.ask("HMGET {t}hash field-100 field-499");
        assert!(reply.starts_with("-TORN"), "seed {seed}: {reply}");
    }
}

#[test]
fn a_collection_without_a_sum_is_withheld_by_one_loss_at_level_4_and_then_has_a_sum() {
    let (mut rig, mut rng) = (Rig::at_first_level(), Rng::with_seed(1));
    let mut change_all = |rig: &mut Rig, steps: Range<usize>| {
        for step in steps {
            for (of, key) in KEYS.into_iter().enumerate() {
                let reply = rig.ask(&change(of, step, &mut rng).replace('@', key));
                assert!(!reply.starts_with("-TORN"));
            }
        }
    };
    change_all(&mut rig, 0..300);
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::SAFEGUARDS;
    // A copy has a sum from the start.
    rig.ask("COPY {t}hash {t}copy;SADD {t}small 1");
    let headers = |rig: &mut Rig| {
        KEYS.map(|key| {
            rig.host
                .log
                .get(Slot::of(b"t"), key.as_bytes())
                .unwrap()
                .value
                .to_vec()
        })
    };
    let before = headers(&mut rig);
    assert_eq!(lose_copies(&mut rig, |_| false).len(), KEYS.len());
    for (old, new) in before.iter().zip(headers(&mut rig)) {
        assert_eq!(*old, new[..new.len() - 8]);
    }
    for key in KEYS {
        assert_eq!(rig.ask(&format!("RENAME {key} {key}")), "+OK");
    }
    change_all(&mut rig, 300..400);
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
}

/// A wrong sum would show only at the next loss.
#[test]
fn a_collection_of_an_odd_shape_gets_a_sum_that_later_writes_keep_right() {
    for seed in 0..6 {
        let (mut rig, mut rng) = (Rig::at_first_level(), Rng::with_seed(seed));
        for step in 0..1000 {
            if step == 500 {
                rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::SAFEGUARDS;
                let large = rig.count(Kind::Root);
                let withheld = lose_copies(&mut rig, |_| false);
                assert!(large > 0 && withheld.len() == large, "seed {seed}");
                for key in withheld {
                    assert_eq!(rig.ask(&format!("RENAME {key} {key}")), "+OK");
                }
            }
            for command in odd_change(step, &mut rng).split(';') {
                rig.send_bytes(0, &encode(&Vec::from_iter(command.split(' '))));
                rig.save();
                assert!(!rig.read(0).starts_with("-TORN"));
            }
            if step % 10 == 9 {
                assert!(is_found_sound(&mut rig), "seed {seed}, step {step}");
            }
        }
    }
}

/// The collection is made at the rig's feature level, and the write at level 4.
fn lose_a_page_of_a_write(mut rig: Rig) {
    rig.ask(&large_hash("{t}hash"));
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::SAFEGUARDS;
    let fields = Vec::from_iter((100..130).map(|it| format!("field-{it}")));
    let record = write(
        &mut rig,
        &format!("HSET {{t}}hash {} new", fields.join(" new ")),
    );
    lose_first_page(&mut rig, record);
    let count = rig
        .ask(&format!("HMGET {{t}}hash {}", fields.join(" ")))
        .matches("new")
        .count();
    assert!(
        count == 0 || count == fields.len(),
        "half of a write is served"
    );
}

/// Each transaction puts its number in all of its keys, and in one of a large hash's many pages.
#[test]
fn whatever_entries_are_lost_a_large_collection_agrees_with_the_keys_that_were_written_with_it() {
    let (mut withheld_count, mut served_count) = (0, 0);
    for seed in 0..200 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        let whole = write(&mut rig, &large_hash("{t}hash"));
        let fields = rng.choose_multiple(100..500, 12);
        for it in &fields {
            rig.ask(&format!(
                "MULTI;HSET {{t}}hash field-{it} new;APPEND {{t}}y <{it}>;EXEC"
            ));
        }
        let later = rig.saved.split_off(whole.end);
        let kept = (scatterback_log::entries(&later).flatten()).filter(|_| rng.usize(..12) > 0);
        rig.saved.extend(kept.flat_map(|it| it.bytes));
        rig.recover();
        withheld_count += check_for(Harm::Withheld, &mut rig).len();
        let y = rig.ask("GET {t}y");
        for it in &fields {
            let value = rig.ask(&format!("HGET {{t}}hash field-{it}"));
            if !y.starts_with("-TORN") && !value.starts_with("-TORN") {
                let has_it = y.contains(&format!("<{it}>"));
                assert_eq!(value == "$3 new", has_it, "seed {seed}, field {it}");
                served_count += 1;
            }
        }
    }
    assert!(withheld_count > 50 && served_count > 50);
}

/// Each page keeps its items, its count and its size.
#[test]
fn a_transaction_that_only_reorders_a_large_list_is_not_left_half_applied() {
    let mut rig = Rig::new();
    let items = String::from_iter((1000..2000).map(|it| format!(" {it}")));
    rig.ask(&format!("RPUSH {{t}}list{items}"));
    let swaps = "LSET @ 0 1001;LSET @ 1 1000;LSET @ 500 1501;LSET @ 501 1500";
    let commands = format!("MULTI;{swaps};EXEC").replace('@', "{t}list");
    let record = write(&mut rig, &commands);
    lose_first_page(&mut rig, record);
    let reply = rig.ask("LINDEX {t}list 0;LINDEX {t}list 500");
    assert!(reply.starts_with("-TORN"), "{reply}");
}

#[test]
fn the_pages_of_a_collection_with_a_sum_do_not_fill_its_partners_lists() {
    let mut rig = Rig::new();
    rig.ask(&large_hash("{t}hash"));
    for it in 0..100 {
        let field = it * 5;
        rig.ask(&format!(
            "MULTI;HINCRBY {{t}}hash field-{field} 1;DECR {{t}}gold;EXEC"
        ));
    }
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
}

#[test]
fn a_collection_that_was_released_is_not_withheld_again_for_the_same_loss() {
    let mut rig = Rig::new();
    rig.ask(&large_hash("{t}hash"));
    let record = write(&mut rig, "HSET {t}hash field-100 new");
    lose_first_page(&mut rig, record);
    assert!(rig.ask("HLEN {t}hash").starts_with("-TORN"));
    assert_eq!(rig.ask("RENAME {t}hash {t}hash;HLEN {t}hash"), "+OK :500");
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
}

#[test]
fn a_receipt_is_no_partner() {
    let mut rig = Rig::new();
    let now = rig.clock.wall_ms;
    assert_eq!(rig.ask(&format!("ONCE client 1 0 {now} INCR {{t}}x")), ":1");
    assert_eq!(rig.count(Kind::Receipts), 1);
    rig.host.log.scan(Slot::of(b"t"), 0, usize::MAX, |it| {
        assert_eq!(it.ties, Ties::None)
    });
}

/// This is why no check can keep a deletion from outlasting the rest of its transaction. What the loss
/// leaves is a log that never had the transaction, and whose key is rightly served.
#[test]
fn a_loss_can_leave_no_trace_of_a_transaction_that_deleted_a_key() {
    let mut torn = Rig::new();
    let uncleaned = write(&mut torn, "SET {t}gold 0");
    torn.ask("SET {t}voucher 1;MULTI;DEL {t}voucher;INCR {t}gold;EXEC");
    // The cleaner has copied the new gold out of the rest, and that copy is lost.
    torn.saved.truncate(uncleaned.end);
    let mut sound = Rig::new();
    sound.ask("SET {t}gold 0");
    assert_eq!(torn.saved, sound.saved);
    sound.recover();
    check(&mut sound);
    assert_eq!(sound.ask("MGET {t}voucher {t}gold"), "*2 $-1 $1 0");
}

#[test]
fn a_key_is_withheld_again_if_a_second_loss_takes_its_mark() {
    let mut rig = Rig::new();
    rig.ask("MSET {t}x 10 {t}y 10");
    // The mark is not among what is saved afterwards, as if its segment were lost.
    assert_eq!(lose_copies(&mut rig, |key| key == b"{t}y"), ["{t}x"]);
    assert_eq!(rig.ask("INCR {t}y"), ":1");
    rig.recover();
    check(&mut rig);
    assert_ne!(
        rig.ask("MGET {t}x {t}y"),
        "*2 $2 10 $1 1",
        "half of a transaction is served"
    );
}

/// Loses all that the commands wrote but the voucher's tombstone, and returns both keys' values.
pub fn lose_all_but_a_tombstone(before: &str, commands: &str) -> String {
    let mut rig = Rig::new();
    rig.ask(before);
    let record = write(&mut rig, commands);
    let tombstone = rig.host.log.export_key(Slot::of(b"t"), b"{t}voucher");
    let tombstone = tombstone.unwrap().to_vec();
    rig.saved.extend(tombstone);
    lose(&mut rig, record);
    rig.ask("MGET {t}voucher {t}gold")
}

#[test]
fn a_tombstone_that_outlasts_its_transaction_has_the_keys_withheld_that_went_back() {
    for commands in [
        "MULTI;DEL {t}voucher;INCR {t}gold;EXEC",
        "DEL {t}voucher {t}gold",
        "RENAME {t}voucher {t}gold",
    ] {
        let values = lose_all_but_a_tombstone("SET {t}gold 0;SET {t}voucher 1", commands);
        assert!(values.starts_with("-TORN"), "{commands}: {values}");
        let mut rig = Rig::new();
        rig.ask(&format!("SET {{t}}gold 0;SET {{t}}voucher 1;{commands}"));
        assert_eq!(lose_copies(&mut rig, |_| false), [""; 0], "{commands}");
    }
}

/// While a log takes over any slot, it counts all its tombstones as staying. These would be four times their keys.
#[test]
fn the_lists_of_tombstones_take_no_room_that_a_takeover_needs() {
    let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(1));
    let keys = Vec::from_iter((0..4000).map(|_| format!("{{t}}{:012x}", rng.u64(..1 << 48))));
    for key in &keys {
        assert_eq!(rig.ask(&format!("SET {key} 1")), "+OK");
    }
    let (log, first, last) = (&mut rig.host.log, Slot::of(b"x"), Slot::of(b"x"));
    log.set_state(SlotRange { first, last }, SlotState::Replaying);
    let room_bytes = log.usage().capacity_bytes - log.usage().live_bytes;
    log.set_replay_needs(ReplayNeeds {
        reserved_bytes: room_bytes as usize - 100_000,
        directory_bytes: 0,
    });
    assert!(log.has_room_for_all_replays());
    for keys in keys.chunks(8) {
        assert_eq!(rig.ask(&format!("DEL {}", keys.join(" "))), ":8");
    }
    assert!(rig.host.log.has_room_for_all_replays());
}

/// Nor can a check tell a key that was lost from one that was deleted later, once its tombstone is dropped.
#[test]
fn a_loss_of_the_key_that_a_transaction_made_looks_like_its_later_deletion() {
    let surviving = |later: &str| {
        let mut rig = Rig::new();
        rig.ask("SET {t}voucher 1;MULTI;DEL {t}voucher;INCR {t}gold;EXEC");
        rig.ask(later);
        let tombstone = rig.host.log.export_key(Slot::of(b"t"), b"{t}voucher");
        (
            tombstone.unwrap().to_vec(),
            rig.ask("MGET {t}voucher {t}gold"),
        )
    };
    let ((torn, _), (sound, right)) = (surviving("PING"), surviving("DEL {t}gold"));
    assert_eq!(torn, sound);
    let commands = "MULTI;DEL {t}voucher;INCR {t}gold;EXEC";
    assert_eq!(
        lose_all_but_a_tombstone("SET {t}voucher 1", commands),
        right
    );
}

/// `{t}x` is replaced, so the first loss withholds nothing. The second brings its older entry back.
fn lose_a_partner_and_then_a_replacement(era: u64) {
    let mut rig = Rig::new();
    rig.host.log.skip_past(Seq::first_of_era(era));
    rig.ask("MSET {t}x 10 {t}y 10");
    let older = rig.host.log.export_key(Slot::of(b"t"), b"{t}x").unwrap();
    let older = older.to_vec();
    rig.ask("SET {t}x 5");
    assert_eq!(lose_copies(&mut rig, |key| key == b"{t}y"), [""; 0]);
    let replacement = 0..rig.saved.len();
    rig.saved.extend(older);
    // The rig has no digests, so only a write saves the era.
    rig.ask("SET {t}other 1");
    rig.recover();
    assert_eq!(rig.ask("INCR {t}y"), ":1");
    lose(&mut rig, replacement);
    assert_ne!(
        rig.ask("MGET {t}x {t}y"),
        "*2 $2 10 $1 1",
        "half of a transaction is served"
    );
}

#[test]
fn a_key_that_a_second_loss_sets_back_is_withheld_if_the_first_took_its_partner() {
    lose_a_partner_and_then_a_replacement(0);
    lose_a_partner_and_then_a_replacement(511);
}

#[test]
fn so_it_is_after_512_losses_when_no_era_is_left() {
    lose_a_partner_and_then_a_replacement(512);
}

#[test]
fn only_a_loss_within_the_last_era_withholds_a_sound_transaction() {
    let mut rig = Rig::new();
    rig.host.log.skip_past(Seq::first_of_era(511));
    rig.ask("MSET {t}a 1 {t}b 1");
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
    assert_eq!(rig.host.log.last_seq().era(), 512);
    rig.ask("MSET {t}x 1 {t}y 1;SET {t}plain 1");
    rig.recover();
    assert_eq!(rig.ask("EXISTS {t}a {t}b {t}x {t}y"), ":4");
    // The key that is judged second has a withheld partner, and may be served.
    assert_ne!(lose_copies(&mut rig, |_| false), [""; 0]);
    assert_eq!(rig.ask("EXISTS {t}a {t}b {t}plain"), ":3");
    rig.ask("RENAME {t}x {t}x;RENAME {t}y {t}y");
    assert_eq!(rig.ask("EXISTS {t}x {t}y"), ":2");
}

#[test]
fn a_second_loss_spares_transactions_that_are_untouched_or_made_since_the_first() {
    let mut rig = Rig::new();
    rig.ask("MSET {t}a 1 {t}b 1;MSET {t}x 1 {t}y 1");
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
    rig.ask("MULTI;INCR {t}x;INCR {t}y;EXEC;INCR {t}x");
    assert_eq!(lose_copies(&mut rig, |_| false), [""; 0]);
}

/// The proxy sends a client's pipelined writes to one slot in this form.
fn batch(commands: &str) -> String {
    format!("MULTI;{commands};PING batched-writes;EXEC")
}

#[test]
fn writes_that_only_travel_together_are_not_tied() {
    let mut rig = Rig::new();
    let sets = Vec::from_iter((0..100).map(|it| format!("SET {{t}}{it} 1")));
    rig.ask(&batch(&sets.join(";")));
    rig.ask(&batch(&format!("INCR {{t}}0;{}", large_hash("{t}hash"))));
    assert_eq!(rig.count(Kind::String), 100);
    rig.host.log.scan(Slot::of(b"t"), 0, usize::MAX, |it| {
        assert_eq!(it.ties, Ties::None)
    });
}

#[test]
fn a_batch_keeps_old_ties_and_ties_the_keys_of_each_command() {
    let mut rig = Rig::new();
    rig.ask("MSET x{t}0 1 y{t}0 1;SET y{t}2 1");
    rig.ask(&batch("INCR y{t}0;SET {t}plain 1"));
    rig.ask(&batch("SET y{t}1 0;MSET x{t}1 1 y{t}1 1;INCR y{t}1"));
    rig.ask(&batch("SET x{t}2 0;MSET x{t}2 1 y{t}2 1"));
    let withheld = lose_copies(&mut rig, |key| key.starts_with(b"x"));
    assert_eq!(withheld, ["y{t}0", "y{t}1", "y{t}2"]);
}
