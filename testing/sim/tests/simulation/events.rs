//! From a verdict to the new owners' manifests: how many commits and maps that takes, and how long.

use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToMaster, ToNode, decode};
use scatterback_protocol::{LogId, Time};
use scatterback_sim::world::Id;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

pub fn three_zones(seed: u64) -> Setup {
    Setup {
        racks: Some(3),
        ..Setup::plain(seed, 27)
    }
}

pub fn watched(seed: u64) -> Setup {
    Setup {
        watchers: true,
        ..Setup::plain(seed, 7)
    }
}

/// What the coordinators did until some new owner had the manifest of each log.
#[derive(Debug, Default)]
struct Course {
    /// The versions of the map that had deaths, and those that had new owners.
    maps_with_deaths: BTreeSet<u64>,
    maps_with_heirs: BTreeSet<u64>,
    heirs: BTreeSet<LogId>,
    /// When the last death was published, and the last manifest sent.
    declared: Time,
    told: Time,
    /// How many writes to the store lay between those two.
    commits: u64,
}

fn follow(world: &mut World, dead: &[Id]) -> Course {
    let mut awaited = BTreeSet::from_iter(dead.iter().filter_map(|&it| world.observer.log_of(it)));
    let mut course = Course::default();
    while !awaited.is_empty() {
        let packet = world.await_sent(|it| {
            matches!(
                it.message,
                Message::Node(ToNode::Map { since: 1.., .. })
                    | Message::Master(ToMaster::Manifest { .. })
            )
        });
        match packet.message {
            Message::Node(ToNode::Map {
                version, changes, ..
            }) => {
                for change in decode::<Vec<MapChange>>(&changes).unwrap() {
                    match change {
                        MapChange::Member(it)
                            if !it.up && course.maps_with_deaths.insert(version) =>
                        {
                            course.declared = world.now;
                        }
                        MapChange::Assignment(it) if !it.sources.is_empty() => {
                            course.maps_with_heirs.insert(version);
                            course.heirs.insert(it.log);
                        }
                        _ => {}
                    }
                }
            }
            Message::Master(ToMaster::Manifest {
                source, counter, ..
            }) if awaited.remove(&source) => {
                course.told = world.now;
                course.commits = counter - course.maps_with_deaths.last().unwrap();
            }
            _ => {}
        }
    }
    course
}

fn demand(holds: bool, what: &str, course: &Course) {
    if !holds {
        Promise::Recovery.fail(format!("{what}: {course:?}"));
    }
}

/// Cuts the power of a zone, with or without the active coordinator.
fn lose_zone(world: &mut World, has_coordinator: bool) -> (Time, Course) {
    world.add_traffic();
    world.run_for(SECOND * 2);
    let active = world.active_coordinator();
    let zone = (0..3).find(|&it| world.in_rack(it).contains(&active) == has_coordinator);
    let (zone, began) = (zone.unwrap(), world.now);
    for machine in world.machines_in(zone) {
        world.cut_power(machine);
    }
    let course = follow(world, &world.in_rack(zone));
    (began, course)
}

pub fn zone_loses_power(world: &mut World) {
    let (_, course) = lose_zone(world, false);
    let maps = course.maps_with_heirs.len();
    let is_one_event = course.commits == 1 && maps <= course.maps_with_deaths.len();
    demand(is_one_event, "the deaths are not one event", &course);
    let took = course.told - course.declared;
    demand(took < MS * 15, "the manifests are late", &course);
    world.read_keys(|_| true);
}

#[test]
fn the_ends_and_the_heirs_of_a_whole_zone_take_one_commit_and_one_map() {
    play_with(three_zones, zone_loses_power);
}

#[test]
fn a_crash_takes_one_commit_for_the_death_and_one_for_the_rest() {
    play_with(watched, |world| {
        world.add_traffic();
        let master = world.subject().master;
        world.kill(master);
        let (began, course) = (world.now, follow(world, &[master]));
        assert_eq!(course.commits, 1, "{course:?}");
        assert!(course.told - began < MS * 15, "{course:?}");
    });
}

#[test]
fn new_owners_get_their_manifests_before_the_other_nodes_get_the_map() {
    play_with(three_zones, |world| {
        let subject = world.subject();
        world.kill(subject.master);
        world.await_recovery_master(subject);
        let map = world.observer.map.clone();
        let inherited = map.assignments().filter(|it| !it.sources.is_empty());
        let heirs =
            BTreeSet::from_iter(inherited.filter_map(|it| world.observer.owner(it.slots.first)));
        let mut told = BTreeSet::new();
        world.await_sent(|it| {
            let is_manifest = matches!(it.message, Message::Master(ToMaster::Manifest { .. }));
            told.extend(is_manifest.then_some(it.to));
            matches!(it.message, Message::Node(ToNode::Map { .. })) && !heirs.contains(&it.to)
        });
        assert_eq!(told, heirs);
    });
}

/// The watcher reports the one long before the other is missed.
pub fn master_crashes_as_another_machine_falls_silent(world: &mut World) {
    let master = world.subject().master;
    let silent = (master + 1) % world.nodes().len();
    let log = world.observer.log_of(silent).unwrap();
    world.cut_power(silent);
    world.kill(master);
    let course = follow(world, &[master]);
    demand(
        !course.heirs.contains(&log),
        "a dead node got slots",
        &course,
    );
    world.read_keys(|_| true);
}

#[test]
fn a_node_that_has_not_answered_the_seal_inherits_nothing() {
    play_with(watched, master_crashes_as_another_machine_falls_silent);
}
