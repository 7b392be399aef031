//! What a slot answers once a scar stands for some of its records (rule: scars-refuse-what-is-lost).

use crate::rig::{Rig, START_MS, encode};
use crate::torn::{KEYS, change, large_hash, reads, write};
use fastrand::Rng;
use scatterback_commands::Access;
use scatterback_format::directory::Builder;
use scatterback_format::entry::whole_records;
use scatterback_format::scar::Scar;
use scatterback_log::{Kind, entries, scar_key};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::losses::Wound;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::pubsub::MADE_UP_NAME;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::stamp::Stamp;
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Slot, SlotRange};
use std::ops::Range;

const LOG: LogId = LogId(7);

fn slot() -> Slot {
    Slot::of(b"t")
}

/// Recovers with a scar in place of this part of the log.
fn lose(rig: &mut Rig, lost: Range<usize>) {
    let bytes = Vec::from_iter(rig.saved.drain(lost));
    scar(rig, &bytes, true);
}

/// Recovers as if the cleaner had moved the newest entries of these keys to one segment, and that was lost.
fn lose_copies(rig: &mut Rig, mut is_lost: impl FnMut(&[u8]) -> bool) {
    let (log, mut parts) = (&rig.host.log, [Vec::new(), Vec::new()]);
    log.scan(slot(), 0, usize::MAX, |entry| {
        let stored =
            scatterback_format::entry::Encoded::parse(log.export_key(slot(), entry.key).unwrap());
        let (part, stored) = (&mut parts[usize::from(is_lost(entry.key))], stored.unwrap());
        let start = part.len();
        part.resize(start + stored.len(), 0);
        stored.copy_to(stored.assignment(), &mut part[start..]);
    });
    let [kept, lost] = parts;
    rig.saved = kept;
    scar(rig, &lost, true);
}

fn scar(rig: &mut Rig, lost: &[u8], has_directory: bool) {
    let map = rig.host.map.as_mut().unwrap();
    let count = map.losses.wounds().len() as u32;
    let segment = SegmentInfo {
        id: SegmentId(count.into()),
        length: lost.len() as u32,
        checksum: checksum(lost),
        highest_seq: whole_records(lost).1,
    };
    let mut builder = Builder::new(LOG);
    builder.add(lost);
    let scar = Scar {
        below: segment.highest_seq,
        cells: has_directory.then(|| (LOG, builder.finish(segment).unwrap().runs())),
    };
    let (first, last) = (slot(), slot());
    let wound = Wound {
        log: LOG,
        parts: vec![segment.id],
        slots: vec![SlotRange { first, last }],
        until_ms: rig.clock.wall_ms,
    };
    map.apply(MapChange::Wound(count, wound));
    scar.encode(
        (slot(), AssignmentId(1)),
        &scar_key(slot(), LOG, segment.id),
        &mut rig.saved,
    );
    rig.recover();
    rig.serve();
}

fn is_torn(rig: &mut Rig, command: &str) -> bool {
    rig.ask_patiently(command).starts_with("-TORN")
}

fn end(rig: &mut Rig, remedy: &str) {
    loop {
        let reply = rig.ask_patiently(&format!("SCARS {{t}} END {remedy}"));
        assert!(reply.starts_with("*3"), "{reply}");
        if reply.starts_with("*3 :1") {
            return assert_eq!(rig.count(Kind::Scar) + rig.count(Kind::Lost), 0);
        }
    }
}

/// Runs a request across slots, whose home is this key's slot.
fn trade(rig: &mut Rig, home: &str, request: &str) -> String {
    rig.ask_patiently(&format!("ACROSS {} {request}", Slot::of(home.as_bytes())))
}

#[test]
fn a_refused_key_is_deleted_but_not_counted() {
    let rig = &mut Rig::new();
    rig.ask("MSET {t}sound 1 {t}a 1 {t}b 1 {t}c 1");
    let start = rig.saved.len();
    rig.ask("DEL {t}a {t}b {t}c");
    lose(rig, start..rig.saved.len());
    assert!(rig.ask("DEL {t}a {t}sound").starts_with("-UNCOUNTED "));
    assert_eq!(rig.ask("EXISTS {t}a {t}sound;UNLINK {t}a"), ":0 :0");
    assert!(
        rig.ask("EVAL \"return redis.call('del',KEYS[1])\" 1 {t}b")
            .starts_with("-TORN ")
    );
    assert!(rig.ask("GET {t}b").starts_with("-TORN "));
    assert_eq!(
        rig.ask("EVAL \"redis.call('del',KEYS[1])\" 1 {t}b;GET {t}b"),
        "$-1 $-1"
    );
    let replies = rig.ask("MULTI;DEL {t}c;HSET {t}c f 1;EXEC");
    assert!(replies.contains("*2 -UNCOUNTED ") && replies.ends_with(":1"));
}

#[test]
fn the_400_keys_of_a_lost_segment_are_refused_and_all_others_are_right() {
    let rig = &mut Rig::new();
    for key in 0..20_000 {
        rig.ask(&format!("SET {{t}}{key} old"));
    }
    let start = rig.saved.len();
    for key in (0..400).step_by(4) {
        let [second, third, new] = [key + 1, key + 2, 20_000 + key];
        rig.ask(&format!(
            "SET {{t}}{key} new;DEL {{t}}{second};MSET {{t}}{third} new {{t}}{new} new"
        ));
    }
    lose(rig, start..rig.saved.len());
    let is_lost =
        |key| key < 400 && key % 4 != 3 || (20_000..20_400).contains(&key) && key % 4 == 0;
    let (mut refused, mut needlessly) = (0, 0);
    for key in 0..220_100 {
        match rig.ask(&format!("GET {{t}}{key}")) {
            reply if reply.starts_with("-TORN") && is_lost(key) => refused += 1,
            reply if reply.starts_with("-TORN") => needlessly += 1,
            reply => {
                assert!(!is_lost(key) && reply == ["$-1", "$3 old"][usize::from(key < 20_000)])
            }
        }
    }
    // A cell has 20 bits, and a bucket up to 16 cells.
    assert!(refused == 400 && needlessly < 12, "{refused}, {needlessly}");
}

/// The twin has lost nothing, and runs whatever is not refused.
#[test]
fn every_answer_about_a_collection_is_a_refusal_or_that_of_a_log_without_the_loss() {
    let (mut refused, mut answered, mut kept) = (0, 0, 0);
    for seed in 0..150 {
        let ([mut rig, mut twin], mut rng) = ([Rig::new(), Rig::new()], Rng::with_seed(seed));
        let (of, rig) = (seed as usize % 5, &mut rig);
        let (key, mut records) = (KEYS[of], Vec::new());
        for step in 0..300 {
            let command = change(of, step, &mut rng).replace('@', key);
            records.push(write(rig, &command));
            twin.ask(&command);
        }
        let first = 299 - rng.usize(..300) / rng.usize(1..20);
        let lost = records[first].start..records[(first + rng.usize(..4).pow(3)).min(299)].end;
        match seed % 3 {
            0 => lose_copies(rig, |_| rng.u8(..20) == 0),
            1 => lose(rig, lost),
            _ => {
                let bytes = Vec::from_iter(rig.saved.drain(lost));
                scar(rig, &bytes, seed % 2 == 0)
            }
        }
        for step in 300..400 {
            let commands = format!("{};{}", change(of, step, &mut rng), reads(of, &mut rng));
            for command in commands.replace('@', key).split(';') {
                let reply = rig.ask(command);
                if reply.starts_with("-TORN") {
                    refused += 1;
                } else {
                    assert_eq!(reply, twin.ask(command), "seed {seed}: {command}");
                    answered += 1;
                }
            }
        }
        let is_refused = rig.ask_patiently(&format!("IFTORN {key}")) == "+OK";
        let is_listed = rig.ask("SCARS {t} SCAN 0").contains(key);
        let is_whole = !is_torn(rig, &format!("COPY {key} {{t}}probe REPLACE"));
        assert!(is_refused || is_whole, "seed {seed}");
        assert!(is_listed || !is_refused || rig.host.log.get(slot(), key.as_bytes()).is_none());
        let remedy = ["DELETE", "SERVE-OLDER"][rng.usize(..2)];
        end(rig, remedy);
        let exists = rig.ask(&format!("EXISTS {key}")) == ":1";
        assert!(
            is_refused || exists,
            "seed {seed}: a sound collection is gone"
        );
        assert!(!(is_refused && exists && remedy == "DELETE"), "seed {seed}");
        kept += usize::from(is_refused && exists);
        // A copy is built afresh from the items, so it is sound whatever the original is.
        rig.ask_patiently(&format!("COPY {key} {{t}}copy"));
        for step in 400..500 {
            let commands = format!("{};{}", change(of, step, &mut rng), reads(of, &mut rng));
            let [found, wanted] = [key, "{t}copy"].map(|it| rig.ask(&commands.replace('@', it)));
            assert_eq!(found, wanted, "seed {seed}: {commands}");
        }
    }
    assert!(
        refused > 5000 && answered > 5000 && kept > 5,
        "{refused}, {answered}, {kept}"
    );
}

#[test]
fn a_deletion_does_not_outlast_the_rest_of_its_transaction() {
    for before in ["SET {t}gold 0", "PING"] {
        let rig = &mut Rig::new();
        rig.ask(before);
        let older = rig.saved.clone();
        rig.ask("SET {t}voucher 1;MULTI;DEL {t}voucher;INCR {t}gold;EXEC;SET {t}later 1");
        let gold = |key: &[u8]| key == b"{t}gold" || key == b"{t}later";
        lose_copies(rig, gold);
        rig.saved.extend(older);
        rig.recover();
        assert_eq!(rig.ask("GET {t}voucher"), "$-1");
        assert!(is_torn(rig, "MGET {t}voucher {t}gold"), "{before}");
    }
}

#[test]
fn a_transaction_from_below_feature_level_4_is_not_left_half_applied() {
    let rig = &mut Rig::at_first_level();
    rig.ask("MSET {t}x 1 {t}y 1");
    lose_copies(rig, |key| key == b"{t}x");
    assert!(is_torn(rig, "EXISTS {t}x {t}y"));
}

#[test]
fn a_key_does_not_return_if_its_tombstone_is_lost() {
    let rig = &mut Rig::new();
    rig.ask("SET {t} 1");
    let deletion = write(rig, "DEL {t}");
    lose(rig, deletion);
    assert!(is_torn(rig, "GET {t}") && is_torn(rig, "RENAME {t} {t}"));
}

#[test]
fn a_value_is_refused_if_the_base_of_its_patch_is_lost() {
    let rig = &mut Rig::new();
    let base = write(
        rig,
        &format!("HSET {{t}} gold 100 story {}", "s".repeat(900)),
    );
    rig.ask("HSET {t} gold 101");
    lose(rig, base);
    assert!(is_torn(rig, "HGET {t} gold"));
}

/// Both halves were confirmed, so a copy of either is right. No reply shows that the other is missing.
#[test]
fn half_of_a_transaction_and_its_copy_are_served_only_beside_a_refusal_of_the_other() {
    let rig = &mut Rig::new();
    rig.ask("SET {t}x 0;MSET {t}x 1 {t}y 1;SET {t}copy 1");
    lose_copies(rig, |key| key == b"{t}x");
    assert_eq!(rig.ask("MGET {t}y {t}copy"), "*2 $1 1 $1 1");
    assert!(is_torn(rig, "GET {t}x"));
}

#[test]
fn a_write_that_waits_while_a_loss_is_accepted_runs_unless_its_clients_receipts_are_lost() {
    let (rig, once) = (&mut Rig::new(), |client: &str, seq, sent_ms| {
        format!("ONCE {client} {seq} 0 {sent_ms} INCR {{t}}{client}")
    });
    let lost = write(rig, &once("struck", 1, START_MS));
    rig.host.access = Access::Unavailable("a segment is missing");
    assert!(
        rig.ask(&once("waiting", 1, START_MS))
            .starts_with("-UNAVAILABLE")
    );
    rig.wait_ms(100);
    rig.host.access = Access::Open;
    lose(rig, lost);
    assert_eq!(rig.ask(&once("waiting", 1, START_MS)), ":1");
    rig.ask("SET {t}struck 5");
    let refusal = rig.ask(&once("struck", 1, START_MS));
    let least: u64 = refusal.rsplit(' ').next().unwrap().parse().unwrap();
    assert!(refusal.starts_with("-FORGOTTEN") && least > START_MS + 300_000);
    assert_eq!(rig.ask(&once("struck", 2, least)), ":6");
    assert!(
        rig.ask(&once("struck", 1, START_MS))
            .starts_with("-FORGOTTEN")
    );
}

#[test]
fn a_doors_own_write_from_after_a_loss_runs_although_its_receipts_are_lost() {
    let [low, high] = u16::from(slot()).to_le_bytes();
    let made_up = [&[7; 16][..], &[low, high | MADE_UP_NAME]].concat();
    for (name, is_new, expected) in [
        (&made_up[..], true, ":1"),
        (&made_up[..], false, "-FORGOTTEN"),
        (b"a-clients-own-name", true, "-FORGOTTEN"),
    ] {
        let rig = &mut Rig::new();
        rig.wait_ms(1000);
        let old = Stamp::fresh(rig.clock.now, 1 << 63);
        let lost = write(rig, "SET {t}other 1");
        let lost = rig.saved[lost].to_vec();
        rig.wait_ms(1000);
        scar(rig, &lost, false);
        rig.wait_ms(10);
        let sent = rig.clock.now;
        let stamp = match is_new {
            true => Stamp::fresh(sent, old.writer),
            false => Stamp { sent, ..old },
        };
        let mut time = (rig.clock.wall_ms + 60_000).to_string().into_bytes();
        stamp.encode(|bytes| time.extend(bytes));
        let words: [&[u8]; 7] = [b"ONCE", name, b"2", b"1", &time, b"DEL", b"{t}other"];
        rig.send_bytes(1, &encode(&words));
        rig.save();
        let reply = rig.read(1);
        assert!(reply.starts_with(expected), "{reply}");
    }
}

#[test]
fn a_request_whose_receipt_is_lost_does_not_run_again_once_the_scar_has_gone() {
    for earlier in ["PING".into(), format!("ONCE me 1 0 {START_MS} INCR {{t}}")] {
        let (rig, again) = (
            &mut Rig::new(),
            format!("ONCE me 2 0 {START_MS} INCR {{t}}"),
        );
        rig.ask(&earlier);
        let lost = write(rig, &format!("{again};SET {{t}}later 1"));
        lose(rig, lost);
        end(rig, "SERVE-OLDER");
        assert!(rig.ask(&again).starts_with("-FORGOTTEN"));
    }
}

#[test]
fn a_key_that_was_once_traded_with_a_damaged_slot_is_served() {
    let rig = &mut Rig::new();
    assert_eq!(trade(rig, "{t}", "CALL MSET {t}coins 0 sword 1"), "+OK");
    rig.wait_ms(60_000);
    rig.save();
    let lost = write(rig, "SET {t}coins 5");
    lose(rig, lost);
    assert_eq!(rig.ask("GET sword"), "$1 1");
    assert!(trade(rig, "sword", "CALL MGET sword {t}coins").starts_with("-TORN"));
    assert_eq!(trade(rig, "sword", "CALL MSET sword 2 {t}coins 6"), "+OK");
    assert_eq!(
        trade(rig, "sword", "CALL MGET sword {t}coins"),
        "*2 $1 2 $1 6"
    );
}

/// Each such crash leaves the commit undecided, and its intents hold what the keys had before.
#[test]
fn a_long_write_that_is_undone_heals_no_key() {
    let rig = &mut Rig::new();
    rig.ask("SET {t}0 old");
    let lost = write(rig, "SET {t}0 new;SET {t}1 new");
    lose(rig, lost);
    let pairs = (0..3000).flat_map(|it| [format!("{{t}}{it}"), format!("{it:040}")]);
    let (start, words) = (
        rig.saved.len(),
        Vec::from_iter(["MSET".into()].into_iter().chain(pairs)),
    );
    rig.send_bytes(0, &encode(&words));
    assert_eq!(rig.ask_patiently(""), "+OK");
    let first_record = whole_records(&rig.saved[start..start + rig.host.log.part_bytes() * 2]).0;
    rig.saved.truncate(start + first_record);
    assert!(entries(&rig.saved[start..]).count() > 2);
    rig.recover();
    assert!(rig.count(Kind::Intent) > 2);
    while rig.count(Kind::Intent) > 0 {
        assert!(is_torn(rig, "GET {t}0") && is_torn(rig, "GET {t}1"));
        rig.host.log.maintain(START_MS, true);
        rig.save();
    }
    assert!(is_torn(rig, "GET {t}0") && is_torn(rig, "GET {t}1"));
    assert_eq!(rig.ask("GET {t}2"), "$-1");
    end(rig, "SERVE-OLDER");
    assert_eq!(rig.ask("DBSIZE"), ":0");
}

#[test]
fn a_lost_rename_frees_no_page_and_the_newer_key_keeps_them_all() {
    for remedy in ["DELETE", "SERVE-OLDER"] {
        let rig = &mut Rig::new();
        rig.ask(&large_hash("{t}old"));
        let lost = write(rig, "RENAME {t}old {t}new;SET {t}later 1");
        rig.ask("HSET {t}new field-0 9");
        lose(rig, lost);
        rig.ask("SET {t}old 1");
        for _ in 0..2 {
            rig.wait_ms(1000);
            rig.save();
            assert_eq!(rig.ask("HMGET {t}new field-0 field-499"), "*2 $1 9 $3 499");
            end(rig, remedy);
        }
        rig.ask("DEL {t}new");
        rig.wait_ms(1000);
        rig.save();
        assert_eq!(rig.count(Kind::Page), 0);
    }
}

#[test]
fn a_transaction_that_begins_with_iftorn_changes_only_a_refused_key() {
    let rig = &mut Rig::new();
    let lost = write(rig, "SET {t}torn 1;SET {t}healed 1");
    lose(rig, lost);
    rig.ask("SET {t}healed 2");
    for (key, value) in [("torn", "$1 9"), ("healed", "$1 2"), ("absent", "$-1")] {
        rig.ask(&format!("MULTI;IFTORN {{t}}{key};SET {{t}}{key} 9;EXEC"));
        assert_eq!(rig.ask(&format!("GET {{t}}{key}")), value);
    }
}

#[test]
fn the_end_of_a_scar_breaks_the_watches_of_the_keys_that_it_deletes() {
    let rig = &mut Rig::new();
    rig.ask(&large_hash("{t}"));
    let lost = write(rig, "HSET {t} field-0 9;SET {t}later 1");
    rig.ask("HSET {t} field-499 9");
    lose(rig, lost);
    rig.send(1, "WATCH {t};HGET {t} field-499");
    end(rig, "DELETE");
    rig.send(1, "MULTI;HSET {t} field-499 10;EXEC");
    rig.save();
    assert_eq!(rig.read(1), "+OK $1 9 +OK +QUEUED *-1");
}

#[test]
fn an_ending_that_is_given_up_holds_the_slots_collections_only_for_seconds() {
    let rig = &mut Rig::new();
    (0..5000).for_each(|key| drop(rig.ask(&format!("SET {{t}}{key} 1"))));
    rig.ask(&large_hash("{t}"));
    let lost = write(rig, "SET {t}0 2");
    lose(rig, lost);
    assert!(rig.ask("SCARS {t} END DELETE").starts_with("*3 :0"));
    assert_eq!(rig.ask("INCR {t}1"), ":2");
    assert_eq!(rig.ask("HSET {t} field-0 9"), "");
    rig.host.log.maintain(rig.clock.wall_ms + 5000, true);
    // No lease is renewed here, so only the end of its hold makes the request run again.
    rig.wait_ms(2000);
    rig.save();
    assert_eq!(rig.read(0), ":0");
    assert!(is_torn(rig, "DBSIZE"));
    end(rig, "DELETE");
    assert_eq!(rig.ask("DBSIZE"), ":5000");
}
