//! From a verdict to the new owners' manifests: how many commits and maps that takes, and how long.

use crate::late::without_pulses;
use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToMaster, ToNode};
use scatterback_protocol::{LogId, Time};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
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
    let (mut course, mut published) = (Course::default(), BTreeSet::new());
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
                for change in scatterback_protocol::map::packing::unpack(&changes).unwrap() {
                    match change {
                        // Some nodes get a death only later, together with the heirs.
                        MapChange::Member(it) if !it.up && published.insert(it.log) => {
                            course.maps_with_deaths.insert(version);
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
        // These are the maps of the commit that is being published, and the manifests among them.
        let (mut sent, mut newest) = (Vec::new(), 0);
        let survivors = world.setup.nodes - 1;
        world.await_sent(|it| {
            match it.message {
                Message::Master(ToMaster::Manifest { .. }) => sent.push((it.to, true)),
                Message::Node(ToNode::Map { version, .. }) => {
                    sent.retain(|_| version == newest);
                    newest = version;
                    sent.push((it.to, false));
                }
                _ => {}
            }
            sent.iter().any(|it| it.1) && sent.len() >= survivors
        });
        let map = world.observer.map.clone();
        let inherited = map.assignments().filter(|it| !it.sources.is_empty());
        let heirs =
            BTreeSet::from_iter(inherited.filter_map(|it| world.observer.owner(it.slots.first)));
        let first = sent.iter().take_while(|(to, _)| heirs.contains(to));
        let told = BTreeSet::from_iter(first.filter(|it| it.1).map(|it| it.0));
        assert!(!heirs.is_empty());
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

#[test]
fn a_zone_that_takes_the_active_coordinator_with_it_has_manifests_within_a_tenth_of_a_second() {
    play_with(three_zones, |world| {
        let (began, course) = lose_zone(world, true);
        assert!(course.told - began < MS * 100, "from {began:?}: {course:?}");
        world.read_keys(|_| true);
    });
}

/// Returns how often another coordinator has become the active one meanwhile.
fn count_takeovers(world: &mut World, duration: Duration) -> usize {
    let (end, mut count) = (world.now + duration, 0);
    loop {
        let active = world.active_coordinator();
        if !world.run_until(end - world.now, |it| it.active_coordinator() != active) {
            return count;
        }
        count += 1;
    }
}

fn part_coordinators(world: &mut World, duration: Duration) {
    let all = world.coordinators();
    world.obstruct(Fate::Lost, duration, move |it| {
        all.contains(&it.from) && all.contains(&it.to)
    });
}

pub fn coordinators_lose_touch(world: &mut World) {
    world.add_traffic();
    part_coordinators(world, SECOND * 10);
    let count = count_takeovers(world, SECOND * 12);
    if count > 0 {
        Promise::Recovery.fail(format!("the coordinators took turns {count} times"));
    }
}

#[test]
fn coordinators_that_cannot_hear_each_other_do_not_take_turns() {
    play_with(watched, coordinators_lose_touch);
}

#[test]
fn coordinators_whose_links_stay_cut_never_take_turns_with_pulses_or_without() {
    let setup = |seed| Setup {
        blocks_datagrams: seed % 2 == 1,
        ..watched(seed)
    };
    play_with(setup, |world| {
        part_coordinators(world, SECOND * 40);
        assert_eq!(count_takeovers(world, SECOND * 40), 0);
    });
}

#[test]
fn a_coordinator_that_only_the_nodes_heard_is_replaced_when_it_dies_or_hangs() {
    play_with(watched, |world| {
        part_coordinators(world, SECOND * 60);
        world.run_for(SECOND * 2);
        let active = world.active_coordinator();
        let limit = if world.setup.seed.is_multiple_of(4) {
            world.stall_serving_thread(active, SECOND * 18);
            SECOND * 17
        } else {
            world.freeze(active, SECOND * 5);
            SECOND
        };
        assert!(world.run_until(limit, |it| it.active_coordinator() != active));
    });
}

/// As on a crowded machine, whose nodes send no pulses, whichever coordinator is active keeps waiting
/// for a core. Returns how often another took over.
fn starve_the_active_coordinator(world: &mut World) -> usize {
    let mut leaders = vec![world.active_coordinator()];
    for ms in [120, 160, 140, 540, 130, 330, 200, 850].repeat(4) {
        world.freeze(world.active_coordinator(), MS * ms);
        world.run_for(MS * (ms + 30));
        leaders.push(world.active_coordinator());
    }
    leaders.dedup();
    leaders.len() - 1
}

#[test]
fn starved_coordinators_do_not_depose_each_other() {
    play_with(without_pulses, |world| {
        assert_eq!(starve_the_active_coordinator(world), 0);
        assert_eq!(world.observer.deaths.len(), 0);
    });
}

#[test]
fn a_master_that_falls_silent_along_with_a_starved_coordinator_is_recovered_within_2_s() {
    play_with(without_pulses, |world| {
        let subject = world.subject();
        starve_the_active_coordinator(world);
        let (active, began) = (world.active_coordinator(), world.now);
        world.isolate(&[active], SECOND * 4);
        world.freeze(subject.master, SECOND * 4);
        // A client that asked earlier would wait for its own timeout.
        world.run_for(MS * 1700);
        world.set(subject.key);
        assert!(world.now - began < SECOND * 2, "{:?}", world.now - began);
    });
}

#[test]
fn a_coordinator_that_hiccups_is_replaced_at_most_once_and_no_write_waits() {
    play_with(watched, |world| {
        let (key, deaths) = (world.subject().key, world.observer.deaths.len());
        for ms in [20, 45, 55, 70, 100, 300, 300, 1000] {
            let (active, end) = (world.active_coordinator(), world.now + MS * (ms + 50));
            world.freeze(active, MS * ms);
            let mut leaders = vec![active];
            while world.now < end {
                let began = world.now;
                world.set(key);
                assert!(world.now - began < MS * 15, "{:?}", world.now - began);
                leaders.push(world.active_coordinator());
                world.run_for(MS * 2);
            }
            leaders.dedup();
            let count = leaders.len() - 1 + count_takeovers(world, SECOND * 2);
            assert!(
                (usize::from(ms >= 1000)..=usize::from(ms > 20)).contains(&count),
                "{count} in {ms} ms"
            );
        }
        assert_eq!(world.observer.deaths.len(), deaths);
    });
}

/// Each node is held up a little longer than the last, as on a machine with too few cores.
pub fn new_coordinator_meets_slow_nodes(world: &mut World) {
    let deaths = world.observer.deaths.len();
    world.run_for(SECOND);
    world.kill(world.active_coordinator());
    for node in 12..27 {
        world.stall_serving_thread(node, MS * 50 * (node as u32 - 11));
    }
    if world.run_until(SECOND * 3, |it| it.observer.deaths.len() > deaths) {
        Promise::Recovery.fail("a node was declared dead for being as slow as the others");
    }
}

#[test]
fn a_new_coordinator_learns_from_the_first_answers_that_many_nodes_are_slow() {
    play_with(three_zones, new_coordinator_meets_slow_nodes);
}

/// The backups' answers take ever longer, until they give no lease.
pub fn renewals_are_late(world: &mut World) {
    let (subject, mut readers) = (world.subject(), Vec::new());
    for ms in (60..330).step_by(10).chain([330; 8]) {
        for node in world.nodes() {
            world.stall_serving_thread(node, MS * (ms - 1));
            world.run_for(MS * ms / world.nodes().len() as u32);
        }
        readers.push(world.begin_at(subject.master, world.workload.read(subject.key)));
    }
    for reader in readers {
        if let Some(Reply::Error(error)) = world.finish(reader, SECOND * 5)
            && error.starts_with("MOVED")
        {
            Promise::Recovery.fail("a living master has sent its client away");
        }
    }
}

#[test]
fn a_master_whose_renewals_are_only_late_does_not_send_its_clients_around() {
    play_with(watched, renewals_are_late);
}
