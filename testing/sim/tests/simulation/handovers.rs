//! Slots whose owner cannot replay them must reach a node that can, whatever they have been
//! through. Here no takeover can end, and the owners' complaints are made up.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::Slot;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{Message, ToCoordinator};
use scatterback_sim::clients::{KeyKind, Reply};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};
use std::collections::BTreeMap;

fn keep_sources(world: &mut World) {
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Message::Coordinator(ToCoordinator::DropSources { .. })
        )
    });
}

fn assignment_of(world: &World, slot: Slot) -> Assignment {
    world
        .observer
        .map
        .assignment_of(slot)
        .expect("every slot has one")
        .clone()
}

fn demand_handover(world: &mut World, slot: Slot) {
    let before = assignment_of(world, slot);
    let from = world.observer.owner(slot).expect("it is alive");
    let to = world.observer.coordinator().expect("one is active");
    let packet = world.await_sent(|packet| (packet.from, packet.to) == (from, to));
    let message = ToCoordinator::CannotReplay {
        log: before.log,
        assignment: before.id,
    }
    .into();
    world.transmit(Box::new(Packet { message, ..packet }));
    world.run_for(SECOND / 4);
    assert_ne!(assignment_of(world, slot).log, before.log, "{before:?}");
}

#[test]
fn slots_that_were_handed_on_six_times_still_reach_a_node_with_plenty_of_room() {
    play(10, |world| {
        let subject = world.subject();
        let slot = world.workload.keys[subject.key].slot;
        keep_sources(world);
        world.kill(subject.master);
        world.run_for(SECOND * 2);
        (0..7).for_each(|_| demand_handover(world, slot));
    });
}

/// No node is started. Each owner has written to the slots, so each one's log is needed.
#[test]
fn slots_that_every_survivor_has_handed_on_get_an_owner_and_no_other_key_freezes() {
    play(6, |world| {
        let subject = world.subject();
        let slot = world.workload.keys[subject.key].slot;
        keep_sources(world);
        world.kill(subject.master);
        world.run_for(SECOND * 2);
        let mut keys = world.keys(|key| key.slot == slot && key.kind == KeyKind::String);
        for _ in 0..4 {
            keys.iter().for_each(|&key| world.set(key));
            keys.pop();
            demand_handover(world, slot);
        }
        let last = world.subject_of(subject.key);
        let mut others = world.keys(|key| key.kind == KeyKind::Cold);
        let owner = |world: &World, key: usize| world.observer.owner(world.workload.keys[key].slot);
        others.retain(|&key| owner(world, key) != Some(last.master));
        world.kill(last.master);
        world.heal_network();

        let (began, reader) = (
            world.now,
            world.begin_patiently(&[world.workload.read(last.key)]),
        );
        for &key in others.iter().cycle() {
            if world.is_done(reader) {
                break;
            }
            assert!(
                world.now - began < SECOND * 10,
                "the slots have no living owner"
            );
            let other = world.begin(&[world.workload.read(key)]);
            assert!(world.run_until(world.timeout(), |world| world.is_done(other)));
            world.run_for(SECOND / 100);
        }
        assert!(matches!(world.last_reply(reader), Some(Reply::Bulk(_))));
        world.read_keys(|_| true);
        world.run_for(SECOND * 10);
        assert_eq!(world.observer.deaths.len(), 3);
        assert_eq!(world.observer.map.up().count(), 4);
    });
}

/// Has every node but two own the slot of a key and hand it on. Returns that key and its last owner.
fn hand_on_to_the_last(world: &mut World) -> Subject {
    let subject = world.subject();
    let slot = world.workload.keys[subject.key].slot;
    keep_sources(world);
    world.kill(subject.master);
    world.run_for(SECOND * 2);
    for _ in 2..world.nodes().len() {
        world.set(subject.key);
        demand_handover(world, slot);
    }
    world.subject_of(subject.key)
}

/// While a master lives, its memory stands in for the copies that wait for their backup's return.
#[test]
fn a_log_that_was_ended_to_find_an_heir_survives_the_loss_of_two_machines() {
    let setup = |seed| Setup {
        repair_timeouts: 43,
        ..Setup::plain(seed, 8)
    };
    play_with(setup, |world| {
        let last = hand_on_to_the_last(world);
        // The copies that the first death has cost are made again.
        world.run_for(SECOND * 20);
        let heads = world.observer.map.up().map(|it| {
            let head = world.observer.head(it.log).expect("it has a head");
            (it.log, world.observer.backups(head))
        });
        let backups = BTreeMap::from_iter(heads);
        world.destroy(last.master);
        world.heal_network();
        assert!(world.run_until(SECOND * 10, |world| world.observer.deaths.len() == 3));

        let holders = backups[&world.observer.deaths[2]].iter();
        for &holder in holders.filter(|&&it| it != last.master).take(2) {
            world.destroy(holder);
        }
        world.read_keys(|_| true);
    });
}

#[test]
fn slots_without_an_heir_get_one_although_the_coordinator_or_a_node_dies_meanwhile() {
    for delay in [400, 800, 1200, 1600] {
        play(7, |world| {
            let last = hand_on_to_the_last(world);
            world.add_traffic();
            world.kill(last.master);
            world.heal_network();
            world.run_for(SECOND / 1000 * delay);
            let running = Vec::from_iter(world.nodes().filter(|&it| world.is_running(it)));
            match world.setup.seed % 2 {
                0 => world.kill(world.active_coordinator()),
                _ => {
                    let victim = running[world.rng.usize(..running.len())];
                    world.kill(victim);
                }
            }
            world.read_keys(|_| true);
        });
    }
}

/// The promise for a failed master's keys is 2 s.
#[test]
#[should_panic(expected = "the slots without an heir were frozen for")]
fn known_bug_slots_that_every_survivor_has_handed_on_freeze_for_over_2_s() {
    let setup = |seed| Setup {
        disk_rate: 200_000,
        memory_bytes: 2 << 20,
        cold_keys: 1000,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let last = hand_on_to_the_last(world);
        world.kill(last.master);
        world.heal_network();
        let began = world.now;
        let reader = world.begin_patiently(&[world.workload.read(last.key)]);
        world.finish(reader, SECOND * 60);
        let took = world.now - began;
        assert!(
            took < SECOND * 2,
            "the slots without an heir were frozen for {took:?}"
        );
    });
}

/// Three machines take no writes, but they serve reads of a dead master's other keys.
#[test]
#[should_panic(expected = "the slots have no heir among three machines")]
fn known_bug_slots_that_the_last_three_machines_have_handed_on_get_no_owner() {
    play(5, |world| {
        let last = hand_on_to_the_last(world);
        world.kill(last.master);
        world.heal_network();
        let reader = world.begin_patiently(&[world.workload.read(last.key)]);
        let is_read = world.run_until(SECOND * 30, |world| world.is_done(reader));
        assert!(is_read, "the slots have no heir among three machines");
    });
}

/// A log that only ever had a read-only head is proven empty without a digest.
#[test]
fn slots_are_handed_on_although_one_of_their_sources_never_took_a_write() {
    play(5, |world| {
        let subject = world.subject();
        let slot = world.workload.keys[subject.key].slot;
        keep_sources(world);
        let others = world.nodes().filter(|&node| node != subject.master);
        let too_few: Vec<_> = others.take(2).chain([subject.master]).collect();
        for returning in [too_few, world.nodes().collect()] {
            world.nodes().for_each(|node| world.kill(node));
            returning.into_iter().for_each(|node| world.start(node));
            world.run_for(SECOND * 3);
        }
        assert!(assignment_of(world, slot).sources.len() >= 2);
        demand_handover(world, slot);
    });
}

#[test]
fn a_loop_of_crashes_adds_no_sources_beyond_the_bound_and_loses_no_write() {
    play_with(few_keys, crash_loop);
}

pub fn few_keys(seed: u64) -> Setup {
    Setup {
        hot_keys: 4,
        cold_keys: 4,
        ..Setup::plain(seed, 4)
    }
}

/// All nodes crash again and again, and each owner is asked for a write before it does.
pub fn crash_loop(world: &mut World) {
    let key = world.subject().key;
    let slot = world.workload.keys[key].slot;
    keep_sources(world);
    let crash = |world: &mut World| {
        world.nodes().for_each(|node| world.kill(node));
        world.nodes().for_each(|node| world.start(node));
    };
    for _ in 1..64 {
        crash(world);
        world.set(key);
    }
    for _ in 0..3 {
        crash(world);
        world.run_for(SECOND);
        let owner = world.observer.owner(slot).expect("it has returned");
        let write = world.new_value(key);
        world.try_at(owner, write);
    }
    let counts = world.observer.map.assignments().map(|it| it.sources.len());
    assert_eq!(counts.max(), Some(64), "the map grows without a bound");
    crash(world);
    world.heal_network();
    world.read_keys(|_| true);
    world.set(key);
}

/// A master that dies with fewer sources has its keys served while the copies are made.
#[test]
#[should_panic(expected = "the slots with the most sources are frozen")]
fn known_bug_slots_with_the_most_sources_are_frozen_until_they_are_copied() {
    play_with(few_keys, |world| {
        let key = world.subject().key;
        keep_sources(world);
        for _ in 0..=64 {
            world.nodes().for_each(|node| world.kill(node));
            world.nodes().for_each(|node| world.start(node));
            let reader = world.begin_patiently(&[world.workload.read(key)]);
            let is_read = world.run_until(SECOND * 10, |world| world.is_done(reader));
            let slot = world.workload.keys[key].slot;
            let assignment = world.observer.map.assignment_of(slot).expect("it has one");
            assert!(
                is_read || !assignment.awaits_copies,
                "the slots with the most sources are frozen"
            );
        }
    });
}
