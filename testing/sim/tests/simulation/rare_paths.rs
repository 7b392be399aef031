//! Scripts for the rare paths that a fixed share of the random seeds could miss.

use crate::stage::{SECOND, play_with};
use crate::{dates, dead_logs, pulses, room};
use scatterback_probes::Mark;
use scatterback_sim::{Setup, World};

type Scripted = (Mark, fn(u64) -> Setup, fn(&mut World));

/// A mark belongs here if fewer than one seed in a hundred reaches it.
pub const SCRIPTED: &[Scripted] = &[
    (
        Mark::JudgedByDates,
        crate::races::setup,
        dates::field_is_written_again_before_a_crash,
    ),
    (
        Mark::SupersededSourcesDropped,
        dead_logs::one_slot,
        dead_logs::heir_dies_before_it_reports_its_copies,
    ),
    (Mark::VerdictWithheld, pulses::setup, no_node_can_be_heard),
    (
        Mark::ReplayBorrowed,
        room::many_keys,
        room::full_slot_has_many_tombstones,
    ),
];

#[test]
fn each_script_reaches_its_rare_path() {
    for &(mark, setup, script) in SCRIPTED {
        mark.take_hits();
        play_with(setup, script);
        assert!(mark.take_hits() > 0, "{mark:?} was not reached");
    }
}

/// A coordinator that hears no node at all may be at fault itself, so it declares none dead.
fn no_node_can_be_heard(world: &mut World) {
    world.nodes().for_each(|id| world.kill(id));
    world.run_for(SECOND * 5);
    assert_eq!(world.observer.deaths, []);
}
