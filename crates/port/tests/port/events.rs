//! Keyspace notifications. Each command's events are compared with Valkey's on real processes.

use crate::rig::{Rig, catching};
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::{Definitions, SettingValue};
use scatterback_protocol::map::MapChange;

fn configure(rig: &mut Rig, letters: &str) {
    let map = rig.host.map.as_mut().unwrap();
    let (revision, text) = (map.definitions.revision + 1, letters.into());
    let value = SettingValue {
        text,
        since: revision,
    };
    map.apply(MapChange::Definitions(Definitions {
        revision,
        settings: [("notify-keyspace-events".into(), value)].into(),
        ..Definitions::default()
    }));
}

fn listen(rig: &mut Rig, letters: &str) {
    configure(rig, letters);
    rig.send(1, "PSUBSCRIBE __keyevent@*");
    rig.discard_output(1);
}

fn heard(rig: &mut Rig) -> Vec<String> {
    let text = rig.read(1);
    let event = |rest: &str| Vec::from_iter(rest.split(' ').step_by(2).take(2)).join(" ");
    text.split("__keyevent@0__:").skip(1).map(event).collect()
}

/// Lets the log delete what has expired, once a millisecond.
fn sweep_for_ms(rig: &mut Rig, ms: u64) {
    for _ in 0..ms {
        rig.wait_ms(1);
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
        rig.save();
    }
}

#[test]
fn an_event_leaves_once_its_write_is_saved_and_never_if_that_is_lost() {
    catching(&[Mutant::MessageBeforeSaved], |mut rig| {
        listen(&mut rig, "EA");
        rig.send(0, "SET a 1 EX 9");
        assert!(heard(&mut rig).is_empty());
        rig.save();
        assert_eq!(heard(&mut rig), ["set a", "expire a"]);
        rig.send(2, "DEL a");
        crate::dropped_writes::drop_unsaved(&mut rig);
        rig.ask("SET b 1;SET c 1");
        assert_eq!(heard(&mut rig), ["set b", "set c"]);
    });
}

#[test]
fn a_request_that_is_repeated_long_or_across_slots_has_its_events_once() {
    let mut rig = Rig::new();
    listen(&mut rig, "EAn");
    let once = format!("ONCE me 1 0 {} INCR n", rig.clock.wall_ms);
    rig.ask(&format!("{once};{once};GET none"));
    assert_eq!(heard(&mut rig), ["new n", "incrby n"]);
    rig.ask("EVAL \"for i = 1, 5000 do redis.call('incr', 'n') end\" 1 n");
    crate::jobs::finish_jobs(&mut rig);
    assert_eq!(heard(&mut rig), ["incrby n"; 5000]);
    rig.ask("ACROSS 0 CALL RENAME n m");
    assert_eq!(heard(&mut rig), ["rename_from n", "new m", "rename_to m"]);
}

#[test]
fn a_key_expires_once_whether_it_is_read_replaced_or_left_alone() {
    let mut rig = Rig::new();
    listen(&mut rig, "Ex");
    rig.ask("SET a 1 PX 5;SET b 1 PX 5;SET c 1 PX 5");
    rig.wait_ms(10);
    rig.ask("GET a;GET a;SET b 2");
    sweep_for_ms(&mut rig, 300);
    assert_eq!(heard(&mut rig), ["expired a", "expired b", "expired c"]);
}

#[test]
fn a_key_expires_on_time_although_a_sweep_takes_long() {
    let mut rig = Rig::new();
    listen(&mut rig, "Ex");
    // Every buffer always has an expired key, so a sweep reads them all, in half a second.
    for batch in 0..1000 {
        let set = |it| format!("SET {batch}.{it} 1 EX 999");
        rig.ask(&Vec::from_iter((0..100).map(set)).join(";"));
        rig.ask(&format!("SET {0} 1 PX {0}", 2000 + batch * 377 % 1000));
    }
    sweep_for_ms(&mut rig, 1999);
    for ms in 2000..2900 {
        sweep_for_ms(&mut rig, 1);
        assert_eq!(heard(&mut rig), [format!("expired {ms}")]);
    }
    rig.ask("SET brief 1 PX 3");
    sweep_for_ms(&mut rig, 4);
    assert!(heard(&mut rig).contains(&"expired brief".into()));
}

#[test]
fn fields_expire_unread_and_the_last_takes_its_key() {
    let mut rig = Rig::new();
    listen(&mut rig, "Exg");
    rig.ask("HSET h a 1 b 2;HPEXPIRE h 100 FIELDS 1 a;HPEXPIRE h 3000 FIELDS 1 b");
    sweep_for_ms(&mut rig, 200);
    assert_eq!(heard(&mut rig), ["hexpired h"]);
    sweep_for_ms(&mut rig, 2900);
    assert_eq!(heard(&mut rig), ["hexpired h", "del h"]);
}

#[test]
fn a_blocked_pop_has_its_event_after_the_push_that_serves_it() {
    let mut rig = Rig::new();
    listen(&mut rig, "EA");
    rig.send(2, "BLMOVE {a}in {a}out LEFT RIGHT 0");
    rig.ask("MULTI;RPUSH {a}in 1;SADD {a}in wrong;EXEC");
    rig.save();
    let events = ["rpush {a}in", "rpush {a}out", "lpop {a}in", "del {a}in"];
    assert_eq!(heard(&mut rig), events);
}

#[test]
fn a_long_request_that_began_without_events_closes_the_subscribers() {
    let mut rig = crate::jobs::rig();
    crate::jobs::eval(&mut rig, 0, "redis.call('SET', KEYS[1], 1) SPIN");
    rig.wait_ms(2);
    listen(&mut rig, "EA");
    assert!(!rig.is_closed(1));
    crate::jobs::finish_jobs(&mut rig);
    assert!(rig.is_closed(1));
}

#[test]
fn events_that_pile_up_close_their_subscribers_and_hold_no_write() {
    let mut rig = Rig::new();
    listen(&mut rig, "E$");
    rig.send(2, "SUBSCRIBE news");
    // Nothing leaves a node that is not polled for its peers, and nobody reads here.
    let key = "k".repeat(60_000);
    for _ in 0..2500 {
        assert_eq!(rig.ask(&format!("SET {key} 1")), "+OK");
    }
    assert!(rig.is_closed(1) && !rig.is_closed(2));
}
