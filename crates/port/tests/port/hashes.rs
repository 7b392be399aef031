//! How hashes are stored. What their commands answer is compared with Valkey elsewhere.

use crate::rig::Rig;
use scatterback_commands::Access;
use scatterback_log::{Kind, Ties, Write};
use scatterback_protocol::Slot;
use std::collections::BTreeSet;

fn fill(rig: &mut Rig, key: &str, fields: usize) {
    for field in 0..fields {
        rig.ask(&format!("HSET {key} item:{field} {field:040}"));
    }
}

fn sweep(rig: &mut Rig) -> [usize; 2] {
    rig.wait_ms(3000);
    rig.save();
    [rig.count(Kind::Anchor), rig.count(Kind::Page)]
}

#[test]
fn no_change_to_one_field_appends_more_than_4_kb() {
    for value_bytes in [1, 100, 1000] {
        let (mut rig, value) = (Rig::new(), "v".repeat(value_bytes));
        for command in [
            format!("HSET h FIELD {value}"),
            format!("HSET h FIELD {value}w"),
            "HDEL h FIELD".into(),
        ] {
            for field in 0..10_000 {
                rig.send(0, &command.replace("FIELD", &format!("item:{field}")));
                assert!((1..=4000).contains(&rig.save()));
                rig.discard_output(0);
            }
        }
        assert_eq!(
            (rig.ask("EXISTS h"), sweep(&mut rig)),
            (":0".into(), [0, 0])
        );
    }
}

#[test]
fn a_hash_that_has_lost_a_page_can_still_be_read_and_mended() {
    let (mut rig, slot) = (Rig::new(), Slot::of(b"h"));
    fill(&mut rig, "h", 500);
    let (whole, mut pages) = (rig.ask("HGETALL h"), Vec::new());
    rig.host.log.scan(slot, 0, usize::MAX, |entry| {
        let is_leaf = entry.kind == Kind::Page && entry.value.len() > 100 && entry.value[0] == 0;
        pages.extend(is_leaf.then(|| entry.key.to_vec()))
    });
    let loss = Write {
        kind: Kind::Tombstone,
        expires_at_ms: None,
        key: &pages[0],
        value: &[],
        ties: Ties::None,
        dates: Default::default(),
    };
    rig.host.log.append(slot, &[loss]).unwrap();
    rig.save();
    let left = rig.ask("HGETALL h").matches("item:").count();
    assert!((400..500).contains(&left), "{left} fields are left");
    fill(&mut rig, "h", 500);
    assert_eq!(rig.ask("HGETALL h").len(), whole.len());
}

#[test]
fn a_small_hash_is_as_lean_as_a_string() {
    let mut rig = Rig::new();
    let [string, hash] = ["SET a coins12sword1", "HSET b coins 12 sword 1"].map(|command| {
        rig.send(0, command);
        rig.save()
    });
    // Its type, two lengths for each field, and the list of its last write's fields.
    assert_eq!(hash, string + 1 + 2 * 2 + (4 + 2 * 4));
}

#[test]
fn the_pages_of_a_hash_go_when_it_does_and_not_before() {
    for ending in [
        "DEL {t}h",
        "SET {t}h v",
        "PEXPIRE {t}h 1",
        "SET {t}s v; RENAME {t}s {t}h",
        "FLUSHALL",
    ] {
        let mut rig = Rig::new();
        fill(&mut rig, "{t}first", 12_000);
        let stored = sweep(&mut rig);
        rig.ask("RENAME {t}first {t}h");
        assert_eq!(sweep(&mut rig), stored);
        assert_eq!(
            rig.ask("HLEN {t}h; HSTRLEN {t}h item:2999; DBSIZE"),
            ":12000 :40 :1"
        );
        rig.send(0, ending);
        rig.wait_ms(200);
        // The log itself deletes the key that has expired.
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
        // The sweep is cut short by a crash, and the next owner has to finish it.
        rig.wait_ms(1500);
        (0..3).for_each(|_| assert!(rig.save_one_record()));
        rig.recover();
        assert!(rig.count(Kind::Page) > 0, "{ending}");
        assert_eq!(sweep(&mut rig), [0, 0], "{ending}");
    }
}

/// No time passes, so only the writes themselves can pay for the sweeping.
#[test]
fn pages_are_freed_as_fast_as_they_are_made_however_many_hashes_live() {
    let mut rig = Rig::new();
    let fields: String = (0..80).map(|n| format!(" item:{n} {n:040}")).collect();
    for live in 0..3000 {
        rig.ask(&format!("HSET live:{live}{fields}"));
    }
    // The new log has checked none of the live hashes yet.
    rig.recover();
    let live_pages = rig.count(Kind::Page);
    for round in 0..3000 {
        let key = format!("h{}", round % 10);
        let ending = ["DEL KEY", "SET KEY v; DEL KEY", "PEXPIRE KEY 0"][round % 3];
        let ending = ending.replace("KEY", &key);
        rig.ask(&format!("MULTI; {ending}; HSET {key}{fields}; EXEC"));
        if round % 100 == 99 {
            let others = rig.count(Kind::Page) - live_pages;
            assert!(others < live_pages / 50, "{others} pages in round {round}");
        }
    }
}

#[test]
fn a_hash_in_pages_waits_for_the_pages_that_it_needs() {
    let mut rig = Rig::new();
    fill(&mut rig, "h", 1000);
    let final_above = rig.host.log.last_seq();
    rig.ask("HSET h new 1");
    rig.host.access = Access::Restoring {
        final_above,
        blocked: None,
        progress: 0,
    };
    assert_eq!(rig.ask("HLEN h; HEXISTS h item:1"), ":1001");
    rig.host.access = Access::Open;
    rig.serve();
    assert_eq!(rig.read(0), ":1");
}

#[test]
fn a_scan_meets_every_field_that_stays_while_pages_split_and_merge() {
    let mut rig = Rig::new();
    fill(&mut rig, "h", 2000);
    let (mut cursor, mut seen) = ("0".to_owned(), BTreeSet::new());
    for step in 0.. {
        let reply = rig.ask(&format!("HSCAN h {cursor} MATCH item:* NOVALUES"));
        seen.extend(
            reply
                .split(' ')
                .filter(|word| word.starts_with("item:"))
                .map(str::to_owned),
        );
        cursor = reply.split(' ').nth(2).unwrap().to_owned();
        if cursor == "0" {
            break;
        }
        for extra in 0..200 {
            rig.ask(&if step % 2 == 0 {
                format!("HSET h {extra} {:0900}", 0)
            } else {
                format!("HDEL h {extra}")
            });
        }
    }
    assert_eq!(seen.len(), 2000);
}
