//! Quotas at one master. The simulator shares them out among several.

use crate::rig::{Rig, START_MS, catching, encode};
use scatterback_log::quotas;
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::events::Classes;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::quotas::Quota;

fn change(rig: &mut Rig, change: impl FnOnce(&mut Definitions)) {
    let map = rig.host.map.as_mut().unwrap();
    let mut next = Definitions::clone(&map.definitions);
    next.revision += 1;
    change(&mut next);
    map.apply(MapChange::Definitions(next));
}

fn set(rig: &mut Rig, quotas: &[(&str, u64, bool)]) {
    let quota = |&(prefix, bytes, evicts): &(&str, _, _)| Quota {
        prefix: prefix.into(),
        bytes,
        evicts,
    };
    change(rig, |it| it.quotas = quotas.iter().map(quota).collect());
}

fn used(rig: &Rig) -> u64 {
    quotas::used(&rig.host.log).unwrap().bytes[0]
}

/// Returns how many were taken.
fn fill(rig: &mut Rig, prefix: &str, count: usize) -> usize {
    let set = |number: &usize| rig.ask(&format!("SET {prefix}{number} {:0100}", 0)) == "+OK";
    (0..count).filter(set).count()
}

#[test]
fn a_full_prefix_refuses_only_its_own_growth() {
    let mut rig = Rig::new();
    set(&mut rig, &[("{t}a:", 10_000, false)]);
    rig.serve();
    assert_eq!(fill(&mut rig, "{t}a:", 200), 72);
    let (before, long) = (used(&rig), "v".repeat(300));
    for line in [
        format!("APPEND {{t}}a:1 {long}"),
        format!("ONCE me 1 0 {START_MS} RPUSH {{t}}a:list {long}"),
        format!("MULTI;SET {{t}}b 1;SET {{t}}a:new {long};EXEC"),
        format!("SET {{t}}c {long};RENAME {{t}}c {{t}}a:new"),
        format!("SET far {long};ACROSS 0 CALL RENAME far {{t}}a:new"),
        "SETRANGE {t}a:new 3000000 x".into(),
    ] {
        rig.send(0, &line);
        for _ in 0..200 {
            rig.wait_ms(1);
            rig.save();
        }
        let reply = rig.read(0);
        assert!(
            reply.contains("-OOM") && reply.contains("quota"),
            "{line} got {reply}"
        );
    }
    assert_eq!((used(&rig), fill(&mut rig, "{t}a:", 200)), (before, 72));
    let replies = rig.ask("EXISTS {t}b;DEL {t}a:1 {t}a:2 {t}a:3;RENAME {t}c {t}a:new");
    assert_eq!(replies, ":0 :3 +OK");
}

#[test]
fn only_a_caches_own_keys_are_evicted_and_they_stay_gone() {
    catching(&[Mutant::EvictDurable], |mut rig| {
        set(
            &mut rig,
            &[("{t}c:", 20_000, true), ("{t}c:keep", 1 << 20, false)],
        );
        rig.serve();
        let counts = [("{t}d:", 50), ("{t}c:keep", 50), ("{t}c:", 2000)];
        for (prefix, count) in counts {
            assert_eq!(fill(&mut rig, prefix, count), count);
        }
        let before = (used(&rig), rig.ask("DBSIZE"));
        assert!((19_000..=20_000).contains(&before.0), "{before:?}");
        rig.recover();
        for pattern in ["{t}d:*", "{t}c:keep*", "{t}c:19[5-9]?"] {
            assert!(
                rig.ask(&format!("KEYS {pattern}")).starts_with("*50 "),
                "{pattern}"
            );
        }
        assert_eq!((used(&rig), rig.ask("DBSIZE")), before);
    });
}

#[test]
fn an_eviction_is_announced_once_it_is_saved_and_breaks_a_watch() {
    let mut rig = Rig::new();
    change(&mut rig, |it| it.events = Classes::parse(b"EA"));
    rig.ask("SET c:1 x;WATCH c:1");
    rig.send(1, "PSUBSCRIBE __keyevent@0__:*");
    rig.read(1);
    set(&mut rig, &[("c:", 1, true)]);
    rig.wait_ms(10);
    assert_eq!(rig.read(1), "");
    rig.save();
    let heard = rig.read(1);
    assert!(
        heard.ends_with(":evicted $3 c:1") && heard.matches("pmessage").count() == 1,
        "{heard}"
    );
    assert_eq!(rig.ask("MULTI;EXEC"), "+OK *-1");
}

#[test]
fn keys_are_counted_and_evicted_in_short_turns_while_they_change() {
    let (mut rig, mut random) = (Rig::new(), fastrand::Rng::with_seed(1));
    let mut command = move || {
        let (key, text) = (
            format!("c:{{{}}}{}", random.u8(..4), random.u16(..8000)),
            "v".repeat(random.usize(1..900)),
        );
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
        use scatterback_protocol::machine::{ClientId, ClientPort};
        rig.clients
            .receive(ClientId(0), &[(); 10].map(|()| command()).concat());
        rig.clients.serve(rig.clock, &mut rig.host);
        used(rig)
    };
    set(&mut rig, &[("c:", 1 << 30, false)]);
    let counted = [(); 100].map(|()| turn(&mut rig));
    assert!(
        counted
            .windows(2)
            .all(|it| it[0].abs_diff(it[1]) < counted[99] / 8)
    );
    rig.save();
    let kept = used(&rig);
    set(&mut rig, &[("c", 1 << 30, false)]);
    rig.serve();
    assert_eq!(used(&rig), kept);
    set(&mut rig, &[("c", 1, true)]);
    assert!((kept * 9 / 10..kept).contains(&turn(&mut rig)));
}

#[test]
fn a_request_does_not_wait_for_the_eviction_of_keys_that_it_holds_itself() {
    let mut rig = Rig::new();
    set(&mut rig, &[("c:", 10_000, true), ("d:", 10_000, true)]);
    rig.serve();
    let script = |count, bytes| {
        let set = format!("redis.call('SET', KEYS[1 + i % 2] .. i, string.rep('v', {bytes}))");
        format!("EVAL \"for i = 1, {count} do {set} end return 1\" 2 c:{{t}} d:{{t}}")
    };
    let trade = |bytes| format!("ACROSS 0 CALL MSET c:a {0} c:b {0}", "v".repeat(bytes));
    for (line, expected) in [(script(20_000, 100), ":1"), (trade(20_000), "+OK")] {
        rig.send(0, &line);
        for _ in 0..1000 {
            rig.wait_ms(1);
            rig.save();
        }
        assert_eq!(rig.read(0), expected);
        assert!(used(&rig) <= 10_000);
    }
}
