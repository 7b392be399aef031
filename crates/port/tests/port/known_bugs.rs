//! Expected failures. Each sets the scene of a known issue, and ends by asserting the right behaviour.

use crate::holding::restore;
use crate::maps::{restart, step_of};
use crate::rig::Rig;
use scatterback_log::{Config, Log, SlotState};
use scatterback_protocol::{AssignmentId, SlotRange};
use std::collections::BTreeSet;

/// How many of a slot's keys a scan misses, if they pass from log 1 to this one after its first step.
fn missed_by_scan(next_log: u64) -> usize {
    let mut rig = Rig::new();
    (0..200).for_each(|key| drop(rig.ask(&format!("SET {{t}}{key} 1"))));
    let (cursor, early) = step_of(&rig.ask("INSLOTS 0 16383 SCAN 0 COUNT 50"));

    // Another process has another hash seed, and so keeps the keys in another order.
    rig.clients.abandon_log();
    rig.host.log = Log::new(Config {
        memory_bytes: 256 << 20,
        segment_bytes: 8 << 20,
        hash_seed: [3, 4],
    });
    (rig.host.log).adopt(SlotRange::ALL, AssignmentId(2), SlotState::Owned);
    rig.host.log.replay(&rig.saved, usize::MAX).unwrap();
    restart(&mut rig, next_log);
    assert_eq!(rig.ask("INSLOTS 0 16383 DBSIZE"), ":200");

    let (end, rest) = step_of(&rig.ask(&format!("INSLOTS 0 16383 SCAN {cursor} COUNT 1000")));
    assert_eq!(end, "0");
    200 - BTreeSet::from_iter(early.iter().chain(&rest)).len()
}

#[test]
#[should_panic(expected = "the scan has missed keys")]
fn known_bug_a_scan_misses_keys_if_the_next_log_has_the_same_mark() {
    assert_eq!(missed_by_scan(255), 0);
    assert_eq!(missed_by_scan(256), 0, "the scan has missed keys");
}

#[test]
#[should_panic(expected = "the healthy key has waited for over a second")]
fn known_bug_a_healthy_key_waits_behind_one_that_is_being_recovered() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    assert_eq!(rig.ask("SET healthy v;GET healthy"), "+OK $1 v");
    rig.send(0, "GET old;GET healthy");
    rig.wait_ms(1000);
    let in_time = rig.read(0);
    rig.wait_ms(1000);
    assert!((in_time.clone() + &rig.read(0)).ends_with("$1 v"));
    assert!(
        in_time.ends_with("$1 v"),
        "the healthy key has waited for over a second"
    );
}
