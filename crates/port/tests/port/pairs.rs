//! Histories that a node cannot tell from others, and which of each pair it serves. The guarantees name the pairs
//! (rule: no-late-writes).

use crate::dates::forward;
use crate::late::{rig, stall_deep_pipeline_without_memory};
use scatterback_protocol::stamp::Stamp;

/// The client has sent its write, waited and closed before the newer one. All its packets come together.
#[test]
fn a_write_that_the_network_has_delayed_runs_last_like_a_strangers() {
    let mut rig = rig();
    assert_eq!(rig.ask("SET k new"), "+OK");
    rig.hang_up(1, false);
    rig.send(1, "SET k old");
    rig.save();
    assert_eq!(rig.ask("GET k"), "$3 old");
}

#[test]
fn for_20_ms_an_overwrite_runs_behind_a_newer_addition_but_never_behind_a_newer_overwrite() {
    for (newer, held_ms, value) in [
        ("INCR k", 19, "$1 5"),
        ("INCR k", 20, "$1 1"),
        ("SET k 1", 1, "$1 1"),
    ] {
        let mut rig = rig();
        let stamp = Stamp::fresh(rig.clock.now, 1 << 63);
        rig.wait_ms(held_ms);
        rig.ask(newer);
        forward(&mut rig, stamp, "SET k 5");
        assert_eq!(rig.ask("GET k"), value);
    }
}

#[test]
fn a_node_that_is_short_of_memory_does_not_trust_a_silent_loader() {
    let mut rig = stall_deep_pipeline_without_memory(32, 200);
    rig.save();
    assert!(rig.ask("GET k") == "$3 new", "the older write has run last");
}

/// This client still reads.
#[test]
fn a_client_that_ends_its_input_after_a_wait_is_told_that_its_contested_write_is_late() {
    let mut rig = stall_deep_pipeline_without_memory(32, 1000);
    rig.hang_up(1, true);
    rig.wait_ms(10);
    rig.save();
    assert!(rig.read(1).starts_with("-LATE"));
}
