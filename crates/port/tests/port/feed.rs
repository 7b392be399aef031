//! `FEEDREAD`, on one node that owns all the slots.

use crate::rig::{Rig, START_MS, assignment, catching, encode, member};
use scatterback_log::{Kind, feed};
use scatterback_probes::Mutant;
use scatterback_protocol::feed::{Cursor, FeedSetting};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::{ClusterId, LogId, Slot, SlotRange};
use scatterback_resp::frames;

#[derive(Debug)]
struct Read {
    cursors: Vec<String>,
    complete_ms: u64,
    /// Their commands, with commas between them.
    changes: Vec<String>,
    times: Vec<u64>,
}

fn set_run(rig: &mut Rig, run: Option<u64>) {
    let memory_percent = 1;
    let setting = run.map(|run| FeedSetting {
        run,
        memory_percent,
    });
    rig.host.log.feed_mut().follow(LogId(1), setting);
}

/// Returns a cursor for all slots.
fn turn_on(rig: &mut Rig) -> String {
    set_run(rig, Some(1));
    let cursor = rig.ask("FEED CURSOR");
    read(rig, cursor.split_once(' ').unwrap().1)
        .cursors
        .remove(0)
}

fn read(rig: &mut Rig, cursor: &str) -> Read {
    rig.send(1, &format!("FEEDREAD {cursor}"));
    rig.save();
    take(rig)
}

fn take(rig: &mut Rig) -> Read {
    let reply = rig.clients.output(ClientId(1)).to_vec();
    rig.discard_output(1);
    let items = |it| Vec::from_iter(frames::items(it).into_iter().flatten());
    let text = |it| {
        format!(
            "{:.20}",
            String::from_utf8_lossy(frames::string(it).unwrap())
        )
    };
    let command = |it| Vec::from_iter(items(it).into_iter().map(text)).join(" ");
    let change = |it| match items(it)[3] {
        commands if frames::is_nil(commands) => "behind".into(),
        commands => Vec::from_iter(items(commands).into_iter().map(command)).join(", "),
    };
    let [cursors, complete_ms, changes] = items(&reply)[..] else {
        panic!("{}", reply.escape_ascii())
    };
    let cursor = |it| String::from_utf8_lossy(frames::string(it).unwrap()).into();
    let number = |it| frames::integer(it).unwrap() as u64;
    Read {
        cursors: items(cursors).into_iter().map(cursor).collect(),
        complete_ms: number(complete_ms),
        changes: items(changes).into_iter().map(change).collect(),
        times: Vec::from_iter(items(changes).into_iter().map(|it| number(items(it)[2]))),
    }
}

fn maintain(rig: &mut Rig, ms: u64) {
    for _ in 0..ms / 10 {
        rig.wait_ms(10);
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
        rig.save();
    }
}

fn set_long(rig: &mut Rig, key: &str, bytes: usize) -> String {
    rig.send_bytes(0, &encode(&["SET", key, &"x".repeat(bytes)]));
    rig.save();
    rig.read(0)
}

#[test]
fn changes_are_effects_and_a_request_that_changes_nothing_has_none() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    rig.ask("INCR a;MULTI;SADD {s}1 m;SPOP {s}1;ZINCRBY {s}2 1.5 m;EXEC;GET a;DEL none");
    rig.ask(&format!(
        "ONCE c 1 0 {START_MS} ZADD {{s}}2 1.5 m;LPUSH a wrong"
    ));
    let expected = [
        "SET a 1",
        "SADD {s}1 m, SREM {s}1 m, DEL {s}1, ZADD {s}2 1.5 m",
    ];
    let all = read(rig, &cursor);
    assert_eq!(all.changes, expected);
    assert!(read(rig, &all.cursors[0]).changes.is_empty());
    let first = read(rig, &format!("{cursor} COUNT 1"));
    assert_eq!(
        [first.changes, read(rig, &first.cursors[0]).changes].concat(),
        expected
    );
}

#[test]
fn keys_and_fields_that_expire_are_changes_whether_they_are_read_or_not() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    rig.ask("SET read 1 PX 5;SET unread 1 PX 900;HSET h kept 1;HSETEX h PX 400 FIELDS 1 f 1");
    let cursor = read(rig, &cursor).cursors.remove(0);
    rig.wait_ms(6);
    rig.ask("GET read");
    maintain(rig, 1500);
    assert_eq!(
        read(rig, &cursor).changes,
        ["DEL read", "HDEL h f", "DEL unread"]
    );
}

#[test]
fn a_blocked_reader_gets_a_change_once_it_is_saved_and_its_cursor_at_the_timeout() {
    catching(&[Mutant::FeedShowsUnsaved], |mut rig| {
        let cursor = turn_on(&mut rig);
        rig.send(1, &format!("FEEDREAD {cursor} BLOCK 0"));
        rig.wait_ms(5000);
        rig.send(0, "SET a 1");
        rig.serve();
        assert_eq!(rig.read(1), "");
        rig.save();
        let first = take(&mut rig);
        assert_eq!(first.changes, ["SET a 1"]);
        rig.send(1, &format!("FEEDREAD {} BLOCK 100", first.cursors[0]));
        rig.wait_ms(99);
        assert_eq!(rig.read(1), "");
        rig.wait_ms(1);
        let second = take(&mut rig);
        assert_eq!(
            (second.cursors, second.complete_ms),
            (first.cursors, first.complete_ms + 100)
        );
    });
}

#[test]
fn a_reader_goes_on_after_a_recovery_and_sees_nothing_that_was_not_saved() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    rig.ask("INCR a");
    rig.send(3, "INCR a");
    rig.recover();
    set_run(rig, Some(1));
    let saved = rig.saved.len();
    let first = read(rig, &cursor);
    assert_eq!(first.changes, ["SET a 1"]);
    assert!(
        rig.saved.len() > saved,
        "the heir saves the number that it has given out"
    );
    rig.ask("INCRBY a 5");
    assert_eq!(read(rig, &first.cursors[0]).changes, ["SET a 6"]);
}

#[test]
fn only_the_slot_that_has_lost_changes_is_behind_also_after_a_recovery() {
    catching(&[Mutant::FeedIgnoresFloor], |mut rig| {
        let (cursor, rig) = (turn_on(&mut rig), &mut rig);
        let most = feed::bytes_max(&rig.host.log);
        for _ in 0..12 {
            set_long(rig, "busy", most / 10);
            maintain(rig, 20);
        }
        rig.ask("SET quiet 1");
        for _ in 0..2 {
            maintain(rig, 20);
            assert!(rig.host.log.usage().feed.bytes <= most as u64);
            let (mut changes, mut cursor) = (Vec::new(), cursor.clone());
            while let mut more = read(rig, &cursor)
                && !more.changes.is_empty()
            {
                changes.append(&mut more.changes);
                cursor = more.cursors.remove(0);
            }
            changes.dedup();
            assert_eq!(
                changes,
                ["behind", "SET busy xxxxxxxxxxxxxxxxxxxx", "SET quiet 1"]
            );
            rig.recover();
            set_run(rig, Some(1));
        }
    });
}

#[test]
fn a_long_request_is_one_change_and_one_that_is_too_large_is_told_as_a_gap() {
    catching(&[Mutant::FeedHidesGaps], |mut rig| {
        let (cursor, rig) = (turn_on(&mut rig), &mut rig);
        let script = "for i = 1, 9000 do redis.call('SET', KEYS[1] .. i, i) end";
        rig.send_bytes(0, &encode(&["EVAL", script, "1", "{k}"]));
        rig.save();
        let first = read(rig, &cursor);
        let all = Vec::from_iter((1..=9000).map(|it| format!("SET {{k}}{it} {it}")));
        assert!(first.changes == [all.join(", ")] && rig.count(Kind::Change) > 1);
        let most = feed::bytes_max(&rig.host.log);
        assert!(set_long(rig, "huge", most).ends_with("+OK"));
        rig.ask("DEL huge");
        assert_eq!(read(rig, &first.cursors[0]).changes, ["behind", "DEL huge"]);
    });
}

#[test]
fn as_many_values_fit_with_the_feed_as_without_it() {
    let [without, with] = [None, Some(1)].map(|run| {
        let rig = &mut Rig::new();
        set_run(rig, run);
        rig.host.log.set_growth_limit(Some(2 << 20));
        let fits = |it: &u32| set_long(rig, &format!("{{k}}{it}"), 50_000) == "+OK";
        let count = (0..).take_while(fits).count();
        assert_eq!(set_long(rig, "{k}0", 50_000), "+OK");
        count
    });
    assert_eq!(with, without);
}

#[test]
fn a_trade_has_one_time_and_a_change_in_each_slot_that_it_writes() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    rig.ask("RPUSH a 1 2;ACROSS 0 CALL RENAME a b");
    let mut all = read(rig, &cursor);
    all.changes.sort();
    assert_eq!(all.changes, ["DEL a", "DEL b, RPUSH b 1 2", "RPUSH a 1 2"]);
    assert_eq!(all.times, [START_MS; 3]);
}

#[test]
fn a_convoy_has_one_change_in_each_slot_with_the_commands_of_all_its_riders() {
    catching(&[Mutant::FeedLosesRiders], |mut rig| {
        let home = Slot::at(0).some_key();
        let (cursor, rig) = (turn_on(&mut rig), &mut rig);
        crate::convoys::ride(
            rig,
            &[(); 3].map(|()| format!("EXEC 2 DECR {home} 2 INCR b")),
        );
        let mut changes = read(rig, &cursor).changes;
        changes.sort_by_key(|it| it.starts_with("SET b"));
        let paid = format!("SET {home} -1, SET {home} -2, SET {home} -3");
        assert_eq!(changes, [&paid, "SET b 1, SET b 2, SET b 3"]);
    });
}

#[test]
fn a_small_change_of_a_large_value_is_small_in_the_feed_too() {
    let rig = &mut Rig::new();
    set_long(rig, "long", 1000);
    rig.ask(&format!("RPUSH list{}", " element".repeat(1000)));
    let cursor = turn_on(rig);
    let saved = rig.saved.len();
    rig.ask("SETRANGE long 500 new");
    assert!(rig.saved.len() < saved + 300, "it is saved as a patch");
    rig.ask("LPUSH list a b;RPOP list;LPOP list");
    let expected = [
        "SETRANGE long 500 new",
        "LPUSH list a b",
        "LTRIM list 0 1000",
        "LTRIM list 1 1000",
    ];
    assert_eq!(read(rig, &cursor).changes, expected);
}

#[test]
fn a_cursor_is_split_by_owners_and_by_losses_and_only_the_lost_slots_fail() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    let (map, [first, last]) = (rig.host.map.as_mut().unwrap(), [10, 19].map(Slot::at));
    map.apply(MapChange::Member(member(2)));
    map.apply(assignment(2, 100, 16_383));
    map.apply(assignment(1, 0, 99));
    map.losses.add(0, &[SlotRange { first, last }]);
    let cursors = read(rig, &cursor).cursors;
    let ends = cursors
        .iter()
        .map(|it| it.parse::<Cursor>().unwrap().slots.last.index());
    assert_eq!(Vec::from_iter(ends), [9, 19, 99, 16_383]);
    assert!(
        rig.ask(&format!("FEEDREAD {}", cursors[1]))
            .starts_with("-FEEDLOST")
    );
    assert!(read(rig, &cursors[2]).cursors[0].ends_with("20-99:1.1.1.0.0"));
}

#[test]
fn a_feed_that_is_turned_off_frees_its_memory_and_ends_its_cursors() {
    let rig = &mut Rig::new();
    let command = format!("FEEDREAD {}", turn_on(rig));
    rig.ask("SET a 1");
    set_run(rig, None);
    rig.ask("SET a 2");
    maintain(rig, 50);
    assert_eq!(rig.count(Kind::Change), 0);
    assert!(rig.ask(&command).starts_with("-FEEDOFF the feed is off"));
    assert!(rig.ask("CAPTURE a 0 FEED").starts_with("-FEEDOFF"));
    set_run(rig, Some(3));
    assert!(
        rig.ask(&command)
            .starts_with("-FEEDOFF the feed has been off")
    );
}

#[test]
fn slots_that_have_left_are_discounted_a_few_changes_at_a_time() {
    let rig = &mut Rig::new();
    turn_on(rig);
    rig.ask(&["INCR a"; 3000].join(";"));
    let log = &mut rig.host.log;
    log.drop_slots(SlotRange::ALL);
    let mut sizes = Vec::new();
    while log.maintain(START_MS, true) {
        sizes.push(log.feed().bytes());
    }
    sizes.dedup();
    assert!(sizes.len() > 2 && log.feed().bytes() == 0, "{sizes:?}");
}

/// Its reader would otherwise miss the new cluster's first changes, and keep the old one's keys.
#[test]
fn a_cursor_that_outlives_its_cluster_is_refused() {
    let [(_, old), (mut rig, _)] = [1, 2].map(|cluster| {
        let mut rig = Rig::new();
        rig.cluster = ClusterId(cluster);
        let cursor = turn_on(&mut rig);
        set_long(&mut rig, "a", 1);
        let cursor = read(&mut rig, &cursor).cursors.remove(0);
        (rig, cursor)
    });
    let reply = rig.ask(&format!("FEEDREAD {old}"));
    assert!(reply.contains("not from this cluster"), "{reply}");
}

#[test]
fn bad_arguments_are_named() {
    let rig = &mut Rig::new();
    let cursor = turn_on(rig);
    for (command, error) in [
        ("FEEDREAD 0", "invalid cursor"),
        ("FEEDREAD @999", "not from this cluster"),
        ("FEEDREAD @ COUNT 0", "COUNT must be"),
        ("FEEDREAD @ BLOCK -1", "timeout is negative"),
        ("FEEDREAD @ BLOCK", "syntax error"),
        ("FEED CURSOR 9 8", "out of range slot"),
        ("FEED ON MEMORY 26", "from 1 to 25"),
    ] {
        let reply = rig.ask(&command.replace('@', &cursor));
        assert!(
            reply.starts_with("-ERR") && reply.contains(error),
            "{command}: {reply}"
        );
    }
}

#[test]
fn an_eviction_is_a_deletion() {
    let mut rig = Rig::new();
    rig.ask("SET c:1 x");
    let cursor = turn_on(&mut rig);
    crate::quotas::set(&mut rig, "1 evict c:");
    rig.save();
    assert_eq!(read(&mut rig, &cursor).changes, ["DEL c:1"]);
}
