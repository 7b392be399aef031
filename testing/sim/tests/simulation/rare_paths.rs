//! Scripts for the rare paths that a fixed share of the random seeds could miss.

use crate::stage::{SECOND, play_with};
use crate::{dates, feed, notifications, pulses, room};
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
        Mark::SheetRead,
        crate::races::setup,
        dates::fields_meet_crashes,
    ),
    (
        Mark::EventOvertaken,
        crate::trades::setup,
        notifications::event_is_late_while_its_slot_moves,
    ),
    (
        Mark::EventsLeftOut,
        crate::trades::setup,
        notifications::promise_moves,
    ),
    (
        Mark::ChangeLeftOut,
        crate::trades::setup,
        feed::change_is_too_large,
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
