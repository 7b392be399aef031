//! Expected failures in which a write that had no answer replaces a newer one (rule: no-late-writes).

use crate::late::{expiring_stamp, forward, rig, stall_deep_pipeline_without_memory};
use crate::rig::Rig;
use scatterback_protocol::late::{GRACE, Stamp, Yield};

fn assert_newer_stays(rig: &mut Rig, value: &str) {
    rig.save();
    assert!(rig.ask("GET k") == value, "the older write has run last");
}

/// The client has sent its write, waited and closed before the newer one. All its packets come together.
#[test]
#[should_panic(expected = "the older write has run last")]
fn known_bug_a_write_that_the_network_has_delayed_replaces_a_newer_one() {
    let mut rig = rig();
    assert_eq!(rig.ask("SET k new"), "+OK");
    rig.hang_up(1, false);
    rig.send(1, "SET k old");
    assert_newer_stays(&mut rig, "$3 new");
}

#[test]
#[should_panic(expected = "the older write has run last")]
fn known_bug_a_write_that_has_left_its_proxy_before_the_close_runs_for_20_ms() {
    let mut rig = rig();
    let stamp = expiring_stamp(&mut rig);
    assert_eq!(rig.ask("SET k new"), "+OK");
    let until = stamp.sent + GRACE;
    forward(&mut rig, 1, Stamp { until, ..stamp }, "SET k old");
    assert_newer_stays(&mut rig, "$3 new");
}

#[test]
fn a_node_that_is_short_of_memory_does_not_trust_a_silent_loader() {
    assert_newer_stays(&mut stall_deep_pipeline_without_memory(32, 200), "$3 new");
}

/// The write is on its way when its client gives way to the flush, which comes on that proxy's fenced link.
#[test]
#[should_panic(expected = "the older write has run last")]
fn known_bug_a_write_that_has_given_way_follows_a_flush_through_its_own_proxy() {
    let mut rig = rig();
    let stamp = Stamp {
        writer: 0x1234_5678 << 32,
        yields: Some(Yield::ToKnown),
        ..expiring_stamp(&mut rig)
    };
    assert_eq!(rig.ask("CLIENT FENCE 12345678-0 1 1;FLUSHALL"), "+OK +OK");
    forward(&mut rig, 1, stamp, "SET k old");
    assert_newer_stays(&mut rig, "$-1");
}

/// The reverse: this client still reads.
#[test]
#[should_panic(expected = "the write was refused")]
fn known_bug_a_client_that_ends_its_input_after_a_wait_loses_a_contested_write() {
    let mut rig = stall_deep_pipeline_without_memory(32, 1000);
    rig.hang_up(1, true);
    rig.wait_ms(10);
    rig.save();
    assert!(!rig.read(1).starts_with("-LATE"), "the write was refused");
}
