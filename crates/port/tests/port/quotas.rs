//! Quotas at one master. The simulator shares them out among several.

use crate::rig::{Rig, START_MS, catching, encode};
use scatterback_log::quotas;
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::{Definitions, SettingValue};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::{Slot, SlotRange};

fn define(rig: &mut Rig, name: &str, text: &str) {
    let map = rig.host.map.as_mut().unwrap();
    let mut next = Definitions::clone(&map.definitions);
    next.revision += 1;
    let (text, since) = (text.into(), next.revision);
    (next.settings).insert(name.into(), SettingValue { text, since });
    map.apply(MapChange::Definitions(next));
}

/// In the form in which the store keeps them.
pub fn set(rig: &mut Rig, quotas: &str) {
    define(rig, "quotas", quotas);
    rig.serve();
}

fn used(rig: &Rig) -> u64 {
    quotas::used(&rig.host.log, 0)
}

/// Returns how many were taken.
fn fill(rig: &mut Rig, prefix: &str, count: usize) -> usize {
    let set =
        |number: &usize| rig.ask_patiently(&format!("SET {prefix}{number} {:0100}", 0)) == "+OK";
    (0..count).filter(set).count()
}

fn ask_for_ms(rig: &mut Rig, line: &str, ms: u64) -> String {
    rig.send(0, line);
    for _ in 0..ms {
        rig.wait_ms(1);
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
        rig.save();
    }
    rig.read(0)
}

#[test]
fn a_full_prefix_refuses_only_its_own_growth() {
    let mut rig = Rig::new();
    set(&mut rig, "10000 refuse {t}a:");
    let taken = fill(&mut rig, "{t}a:", 200);
    let (before, long) = (used(&rig), "v".repeat(300));
    assert!((60..100).contains(&taken) && (9800..=10_000).contains(&before));
    for line in [
        format!("APPEND {{t}}a:1 {long}"),
        format!("ONCE me 1 0 {START_MS} RPUSH {{t}}a:list {long}"),
        format!("MULTI;SET {{t}}b 1;SET {{t}}a:new {long};EXEC"),
        format!("SET {{t}}c {long};RENAME {{t}}c {{t}}a:new"),
        format!("SET far {long};ACROSS 0 CALL RENAME far {{t}}a:new"),
        "SETRANGE {t}a:new 3000000 x".into(),
    ] {
        let reply = ask_for_ms(&mut rig, &line, 200);
        assert!(
            reply.contains("-OOM") && reply.contains("quota"),
            "{line} got {reply}"
        );
    }
    assert_eq!((used(&rig), fill(&mut rig, "{t}a:", 200)), (before, taken));
    let replies = rig.ask("EXISTS {t}b;DEL {t}a:1 {t}a:2 {t}a:3;RENAME {t}c {t}a:new");
    assert_eq!(replies, ":0 :3 +OK");
}

#[test]
fn a_share_follows_the_slots_that_the_keys_can_have() {
    let mut rig = Rig::new();
    set(
        &mut rig,
        "40000 refuse a\n40000 refuse {a}\n40000 evict {b}",
    );
    rig.ask("SET {a}1 x;SET {b}1 x");
    let (first, last) = (Slot::at(4096), Slot::at(16_383));
    rig.host.log.drop_slots(SlotRange { first, last });
    let figures = quotas::usage(&rig.host.log).map(|it| (it.1 > 0, it.2));
    assert_eq!(
        Vec::from_iter(figures),
        [(false, 10_000), (false, 0), (true, 40_000)]
    );
}

#[test]
fn only_a_caches_own_keys_are_evicted_and_they_stay_gone() {
    catching(&[Mutant::EvictAnyKey], |mut rig| {
        set(&mut rig, "20000 evict {t}c:\n1000000 refuse {t}c:keep");
        for (prefix, count) in [("{t}d:", 50), ("{t}c:keep", 50), ("{t}c:", 2000)] {
            assert_eq!(fill(&mut rig, prefix, count), count);
        }
        rig.wait_ms(10);
        rig.save();
        let before = (used(&rig), rig.ask("DBSIZE"));
        assert!((18_000..=20_000).contains(&before.0), "{before:?}");
        rig.recover();
        rig.serve();
        for (pattern, count) in [("{t}d:*", 50), ("{t}c:keep*", 50), ("{t}c:199?", 10)] {
            let keys = rig.ask(&format!("KEYS {pattern}"));
            assert!(keys.starts_with(&format!("*{count} ")), "{pattern}: {keys}");
        }
        assert_eq!((used(&rig), rig.ask("DBSIZE")), before);
    });
}

#[test]
fn a_burst_takes_a_cache_beyond_its_share_by_one_write_at_most() {
    let mut rig = Rig::new();
    set(&mut rig, "20000 evict c:");
    assert_eq!(fill(&mut rig, "c:", 1000), 1000);
    let burst = (0..300).map(|it| encode(&["SET", &format!("c:new{it}"), &"v".repeat(100)]));
    (rig.clients).receive(ClientId(0), &Vec::from_iter(burst).concat());
    rig.turn();
    assert!((20_000..20_200).contains(&used(&rig)), "{}", used(&rig));
}

#[test]
fn a_quota_on_all_keys_spares_receipts_and_the_position_of_follow() {
    let mut rig = Rig::new();
    let once = format!("ONCE me 1 0 {START_MS} INCRBY n 7");
    assert_eq!(
        rig.ask(&format!("{once};SET {{1}}scatterback:position 5")),
        ":7 +OK"
    );
    set(&mut rig, "1 evict ");
    rig.save();
    let replies = ask_for_ms(&mut rig, &format!("{once};EXISTS n;DBSIZE"), 10);
    assert_eq!(replies, ":7 :0 :1");
}

#[test]
fn an_eviction_is_announced_once_it_is_saved_and_breaks_a_watch() {
    let mut rig = Rig::new();
    define(&mut rig, "notify-keyspace-events", "AE");
    rig.ask("SET c:1 x;WATCH c:1");
    rig.send(1, "PSUBSCRIBE __keyevent@0__:*");
    rig.read(1);
    set(&mut rig, "1 evict c:");
    rig.wait_ms(10);
    assert_eq!(rig.read(1), "");
    rig.save();
    let heard = rig.read(1);
    let count = heard.matches("pmessage").count();
    assert!(
        heard.contains(":evicted ") && heard.ends_with(" c:1") && count == 1,
        "{heard}"
    );
    assert_eq!(rig.ask("MULTI;EXEC"), "+OK *-1");
}

#[test]
fn keys_are_counted_and_evicted_in_short_turns_while_they_change() {
    let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(1));
    let mut command = move || {
        let key = format!("c:{{{}}}{}", random.u8(..4), random.u16(..8000));
        let text = "v".repeat(random.usize(1..900));
        match random.u8(..4) {
            0 => encode(&["DEL", &key]),
            1 => encode(&["SET", &key, &text]),
            _ => encode(&["RPUSH", &key, &text, &text, &text]),
        }
    };
    for _ in 0..300 {
        rig.send_bytes(0, &[(); 100].map(|()| command()).concat());
        rig.save();
        rig.discard_output(0);
    }
    let mut turn = |rig: &mut Rig| {
        (rig.clients).receive(ClientId(0), &[(); 10].map(|()| command()).concat());
        rig.turn();
        used(rig)
    };
    define(&mut rig, "quotas", "1000000000 refuse c:");
    let counted = [(); 100].map(|()| turn(&mut rig));
    assert!((counted.windows(2)).all(|it| it[0].abs_diff(it[1]) < counted[99] / 8));
    rig.save();
    let kept = used(&rig);
    set(&mut rig, "1000000000 refuse c");
    assert_eq!(used(&rig), kept);
    define(&mut rig, "quotas", "1 evict c");
    rig.turn();
    assert!((kept * 9 / 10..kept).contains(&used(&rig)));
}

#[test]
fn a_request_that_is_larger_than_a_cache_ends_and_leaves_it_within_its_quota() {
    let mut rig = Rig::new();
    set(&mut rig, "10000 evict c:");
    let set = "redis.call('SET', KEYS[1] .. i, string.rep('v', 100))";
    let script = format!("EVAL \"for i = 1, 20000 do {set} end return 1\" 1 c:{{t}}");
    let trade = format!("ACROSS 0 CALL MSET c:a {0} c:b {0}", "v".repeat(20_000));
    for line in [script, trade] {
        let reply = ask_for_ms(&mut rig, &line, 1500);
        assert!(
            [":1", "+OK"].contains(&&*reply) || reply.ends_with("quota"),
            "{reply}"
        );
        assert!(used(&rig) <= 10_000);
        assert_eq!(fill(&mut rig, "c:", 200), 200);
    }
}

#[test]
fn a_size_is_read_to_its_end() {
    let mut rig = Rig::new();
    let size = format!("20000{}gb", " ".repeat(200));
    for [command, name] in [["QUOTA", "c:"], ["CONFIG", "disk-rate"]] {
        rig.send_bytes(0, &encode(&[command, "SET", name, &size]));
        let reply = rig.read(0);
        assert!(reply.contains("ambiguous"), "{command} got {reply}");
    }
}

#[test]
fn a_full_prefix_stays_full_while_a_change_of_others_has_it_counted_again() {
    let mut rig = Rig::new();
    set(&mut rig, "20000 refuse {t}a:");
    assert!(fill(&mut rig, "{t}a:", 300) < 300);
    let write = encode(&["SET", "{t}a:new", &"v".repeat(300)]);
    for quotas in [
        "20000 refuse b\n20000 refuse {t}a:",
        "20000 refuse c\n20000 refuse {t}a:",
    ] {
        define(&mut rig, "quotas", quotas);
        (rig.clients).receive(ClientId(0), &write);
        rig.turn();
        assert!(quotas::is_counting(&rig.host.log));
    }
    rig.save();
    assert_eq!(rig.read(0).matches("-OOM").count(), 2);
    // Its keys now belong to a longer prefix, so it has room.
    set(&mut rig, "20000 refuse {t}a:\n90000 refuse {t}a:1");
    assert_eq!(fill(&mut rig, "{t}a:new", 10), 10);
}
