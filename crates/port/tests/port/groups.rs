//! Consumer groups. Their replies are compared with Valkey's elsewhere, so this is about saving, waiting
//! and costs.

use crate::rig::{Rig, START_MS};
use scatterback_commands::Writes;
use scatterback_protocol::machine::{ClientId, ClientPort};

const WAIT: &str = "COUNT 1 BLOCK 0 STREAMS {t}s >";

fn with_group() -> Rig {
    let mut rig = Rig::new();
    assert_eq!(rig.ask("XGROUP CREATE {t}s g 0 MKSTREAM"), "+OK");
    rig
}

/// The ids in a reply.
fn ids(reply: String) -> String {
    let is_id = |word: &&str| word.starts_with(char::is_numeric) && word.contains('-');
    Vec::from_iter(reply.split(' ').filter(is_id)).join(" ")
}

/// The work that these commands cause, and the bytes that they append.
fn cost(rig: &mut Rig, commands: &str) -> (u64, usize) {
    let before = rig.clients.stats().work;
    rig.send(0, commands);
    let appended = rig.save();
    assert!(!rig.read(0).starts_with('-'));
    (rig.clients.stats().work - before, appended)
}

#[test]
fn a_crash_neither_loses_nor_repeats_a_delivery_or_an_acknowledgement() {
    let mut rig = with_group();
    rig.ask("XADD {t}s 1 f v; XADD {t}s 2 f v; XADD {t}s 3 f v");
    let read = |seq| format!("ONCE worker {seq} 0 {START_MS} XREADGROUP GROUP g c {WAIT}");
    assert_eq!(ids(rig.ask(&read(1))), "1-0");
    rig.send(1, &format!("XACK {{t}}s g 1; {}; {}", read(2), read(3)));
    assert_eq!(rig.read(1), "");
    assert!(rig.save_one_record() && rig.save_one_record());
    rig.recover();
    assert_eq!(ids(rig.ask("XPENDING {t}s g - + 9")), "2-0");
    assert_eq!([2, 3].map(|seq| ids(rig.ask(&read(seq)))), ["2-0", "3-0"]);
    assert_eq!(
        rig.ask("XPENDING {t}s g - + 9 c"),
        "*2 *4 $3 2-0 $1 c :0 :1 *4 $3 3-0 $1 c :0 :1"
    );
}

#[test]
fn an_entry_is_claimed_only_once_it_has_been_idle_for_so_long() {
    let mut rig = with_group();
    for id in [1, 2] {
        rig.ask(&format!(
            "XADD {{t}}s {id} f v; XREADGROUP GROUP g a {WAIT}"
        ));
        rig.wait_ms(100);
    }
    assert_eq!(
        rig.ask("XPENDING {t}s g IDLE 101 - + 9"),
        "*1 *4 $3 1-0 $1 a :200 :1"
    );
    assert_eq!(rig.ask("XCLAIM {t}s g b 201 1 2"), "*0");
    assert_eq!(ids(rig.ask("XCLAIM {t}s g b 200 1 1 2")), "1-0");
    assert_eq!(ids(rig.ask("XAUTOCLAIM {t}s g c 100 -")), "0-0 2-0");
    assert_eq!(
        rig.ask("XPENDING {t}s g - + 9"),
        "*2 *4 $3 1-0 $1 b :0 :2 *4 $3 2-0 $1 c :0 :2"
    );
}

#[test]
fn each_group_serves_its_waiting_consumers_in_order_and_lists_them_meanwhile() {
    let mut rig = with_group();
    rig.ask("XGROUP CREATE {t}s h 0");
    (4..6).for_each(|it| rig.clients.open(ClientId(it)));
    for (client, group) in [(2, "g"), (4, "h"), (1, "g"), (3, "g")] {
        rig.send(
            client,
            &format!("XREADGROUP GROUP {group} c{client} {WAIT}"),
        );
    }
    rig.send(5, "XREAD BLOCK 0 STREAMS {t}s $");
    rig.save();
    assert!(rig.ask("XINFO CONSUMERS {t}s g").starts_with("*3 "));
    rig.ask("MULTI; XADD {t}s 1 f v; XADD {t}s 2 f v; EXEC");
    let got = [2, 1, 3, 4, 5].map(|client| ids(rig.read(client)));
    assert_eq!(got, ["1-0", "2-0", "", "1-0", "1-0 2-0"]);
    // A group that has nothing does not hold up the next.
    rig.ask("XGROUP SETID {t}s h $");
    rig.send(4, &format!("XREADGROUP GROUP h c4 {WAIT}"));
    rig.ask("XGROUP SETID {t}s h 1");
    assert_eq!([3, 4].map(|client| ids(rig.read(client))), ["", "2-0"]);
}

#[test]
fn a_waiting_consumer_notices_whatever_ends_its_group_or_sets_it_back() {
    for (change, expected) in [
        ("DEL {t}s", "-NOGROUP"),
        ("FLUSHALL", "-NOGROUP"),
        ("XGROUP DESTROY {t}s g", "-NOGROUP"),
        ("SET {t}s text", "-WRONGTYPE"),
        ("XGROUP SETID {t}s g 0", "1-0"),
        ("COPY {t}earlier {t}s REPLACE", "1-0"),
        ("RENAME {t}earlier {t}s", "1-0"),
    ] {
        let mut rig = with_group();
        rig.ask("XADD {t}s 1 f v; COPY {t}s {t}earlier");
        rig.ask(&format!("XREADGROUP GROUP g c {WAIT}"));
        rig.send(1, &format!("XREADGROUP GROUP g c {WAIT}"));
        rig.ask(&format!("XACK {{t}}s g 1; {change}"));
        assert!(rig.read(1).contains(expected), "{change}");
    }
}

#[test]
fn a_consumer_that_cannot_be_listed_yet_waits_all_the_same() {
    let mut rig = with_group();
    rig.host.writes = Writes::Backlogged;
    rig.send(1, &format!("XREADGROUP GROUP g c {WAIT}"));
    rig.host.writes = Writes::Open;
    rig.ask("XADD {t}s 1 f v");
    assert_eq!(ids(rig.read(1)), "1-0");
    assert_eq!(ids(rig.ask("XPENDING {t}s g - + 9 c")), "1-0");
}

#[test]
fn a_thousand_waiting_consumers_add_little_to_the_cost_of_a_write() {
    let costs = [2, 1000].map(|consumers| {
        let mut rig = with_group();
        for client in 4..4 + consumers {
            rig.clients.open(ClientId(client));
            rig.send(client, &format!("XREADGROUP GROUP g c {WAIT}"));
        }
        ["XADD {t}s 1 f v", "XACK {t}s g 1"].map(|it| cost(&mut rig, it).0)
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn a_million_pending_entries_make_no_command_much_dearer() {
    let (mut rig, adds) = (with_group(), "XADD {t}s 1-* f v;".repeat(100));
    for _ in 0..10_000 {
        let replies = rig.ask(&format!(
            "MULTI; {adds} XREADGROUP GROUP g c STREAMS {{t}}s >; EXEC"
        ));
        assert!(replies.ends_with(" v"), "{replies}");
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
        while let Some(revision) = rig.host.log.take_revision() {
            rig.host.log.revision_done(revision.id);
        }
        rig.saved.clear();
    }
    assert!(rig.ask("XPENDING {t}s g").starts_with("*4 :1000000 "));
    for command in [
        "XADD {t}s 2 f v",
        "XREADGROUP GROUP g c STREAMS {t}s >",
        "XACK {t}s g 1-500000",
        "XCLAIM {t}s g d 0 1-700000",
        "XAUTOCLAIM {t}s g d 0 1-300000 COUNT 1",
        "XREADGROUP GROUP g d STREAMS {t}s 0",
        "XPENDING {t}s g - + 9 d",
        "XINFO STREAM {t}s FULL COUNT 1",
        "XGROUP DELCONSUMER {t}s g d",
    ] {
        let (work, appended) = cost(&mut rig, command);
        assert!(
            work < 400_000 && appended < 6000,
            "{command}: {work} {appended}"
        );
    }
}

#[test]
fn workers_can_empty_a_queue_that_has_filled_the_memory_but_cannot_hoard_it() {
    let mut rig = with_group();
    for id in 1..=3000 {
        rig.ask(&format!("XADD {{t}}s {id} f {id:0100}"));
    }
    rig.host.log.set_growth_limit(Some(1000));
    assert!(rig.ask("XADD {t}s * f v").starts_with("-OOM"));
    assert!(
        rig.ask("XREADGROUP GROUP g c COUNT 200 STREAMS {t}s >")
            .starts_with("-OOM")
    );
    for id in 1..=2000 {
        let read = rig.ask(&format!("XREADGROUP GROUP g c {WAIT}"));
        assert_eq!(ids(read), format!("{id}-0"));
        assert_eq!(
            rig.ask(&format!("XACK {{t}}s g {id}; XDEL {{t}}s {id}")),
            ":1 :1"
        );
    }
}

#[test]
fn raising_a_register_of_a_dense_hyperloglog_appends_only_its_chunk() {
    let (mut rig, mut most) = (Rig::new(), 0);
    rig.ask(&(0..3000).fold("PFADD h".to_owned(), |all, it| format!("{all} a{it}")));
    assert_eq!(rig.ask("STRLEN h"), ":12304");
    for element in 0..2000 {
        most = most.max(cost(&mut rig, &format!("PFADD h b{element}")).1);
    }
    assert!((1..1500).contains(&most), "{most}");
    assert_eq!(cost(&mut rig, "PFADD h a1 b1; PFCOUNT h").1, 0);
    rig.recover();
    assert!(
        rig.ask("PFCOUNT h")[1..]
            .parse::<u32>()
            .unwrap()
            .abs_diff(5000)
            < 100
    );
}
