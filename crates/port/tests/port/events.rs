//! Keyspace notifications. Each command's events are compared with Valkey's on real processes.

use crate::rig::{Rig, catching};
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::events::Classes;
use scatterback_protocol::map::MapChange;

fn listen(rig: &mut Rig, letters: &str) {
    let definitions = Definitions {
        revision: 1,
        events: Classes::parse(letters.as_bytes()),
        ..Definitions::default()
    };
    (rig.host.map.as_mut().unwrap()).apply(MapChange::Definitions(definitions));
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
        rig.recover();
        rig.ask("SET b 1;SET c 1");
        assert_eq!(heard(&mut rig), ["set b", "set c"]);
    });
}

#[test]
fn a_request_that_is_repeated_long_or_across_slots_has_its_events_once() {
    let mut rig = Rig::new();
    listen(&mut rig, "EAmn");
    let once = format!("ONCE me 1 0 {} INCR n", rig.clock.wall_ms);
    rig.ask(&format!("{once};{once};GET none"));
    assert_eq!(heard(&mut rig), ["new n", "incrby n", "keymiss none"]);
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
    sweep_for_ms(&mut rig, 2000);
    for ms in 2000..2900 {
        sweep_for_ms(&mut rig, 1);
        assert_eq!(heard(&mut rig), [format!("expired {ms}")]);
    }
    rig.ask("SET brief 1 PX 3");
    sweep_for_ms(&mut rig, 4);
    assert!(heard(&mut rig).contains(&"expired brief".into()));
}
