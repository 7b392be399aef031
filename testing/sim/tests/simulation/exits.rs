//! A watcher's proof of an exit spares the wait for a lease, and nothing else does
//! (rule: wait-out-the-lease).

use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with, without_spares};
use scatterback_protocol::message::Message::{Coordinator, Master};
use scatterback_protocol::message::{ToCoordinator, ToMaster};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};
use std::time::Duration;

pub fn watched(seed: u64) -> Setup {
    Setup {
        watchers: true,
        ..races::setup(seed)
    }
}

fn is_report(packet: &Packet) -> bool {
    matches!(packet.message, Coordinator(ToCoordinator::Exited { .. }))
}

/// Returns how long the next manifest of the subject's log tells its new owner to wait.
fn next_fence(world: &mut World, subject: Subject) -> Duration {
    let fence_in = |packet: &Packet| match packet.message {
        Master(ToMaster::Manifest { source, fence, .. }) if source == subject.log => Some(fence),
        _ => None,
    };
    fence_in(&world.await_sent(|packet| fence_in(packet).is_some())).expect("it is a manifest")
}

/// Returns how long the key's new owner takes to answer for it.
fn time_until_served(world: &mut World, subject: Subject) -> Duration {
    let began = world.now;
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND / 500);
    assert!(world.try_get_at(owner, subject.key).is_some());
    world.now - began
}

#[test]
fn a_proven_exit_is_recovered_without_a_probe_or_a_lease() {
    play_with(watched, |world| {
        let subject = world.subject();
        // No witness can support a verdict.
        world.obstruct(Fate::Lost, SECOND / 10, |packet| {
            matches!(packet.message, Coordinator(ToCoordinator::Pong { .. }))
        });
        world.kill(subject.master);
        assert!(time_until_served(world, subject) < world.setup.timing.lease() / 5);
    });
}

/// The script is told how long a lease lasts.
fn play_with_both_leases(script: fn(&mut World, Duration)) {
    play_with(watched, |it| script(it, it.setup.timing.short_lease()));
    let long = |seed| without_spares(watched(seed));
    play_with(long, |it| script(it, it.setup.timing.lease()));
}

#[test]
fn without_a_report_the_lease_is_waited_out() {
    play_with_both_leases(|world, lease| {
        let subject = world.subject();
        world.obstruct(Fate::Lost, FOREVER, is_report);
        world.kill(subject.master);
        assert!(time_until_served(world, subject) > lease / 2);
    });
}

#[test]
fn a_report_that_comes_after_the_manifest_ends_the_wait() {
    play_with(
        |seed| without_spares(watched(seed)),
        |world| {
            let subject = world.subject();
            world.obstruct(Fate::Held, SECOND / 20, is_report);
            world.kill(subject.master);
            assert!(next_fence(world, subject) > world.setup.timing.lease() / 2);
            assert!(time_until_served(world, subject) < world.setup.timing.lease() / 3);
        },
    );
    play_with(watched, |world| {
        let subject = world.subject();
        world.obstruct(Fate::Held, FOREVER, is_report);
        world.kill(subject.master);
        assert!(next_fence(world, subject) > world.setup.timing.short_lease() / 2);
        world.heal_network();
        assert!(time_until_served(world, subject) < world.setup.timing.short_lease() / 3);
    });
}

#[test]
fn a_report_that_comes_just_after_the_verdict_is_recorded_with_the_end() {
    play_with(watched, |world| {
        let subject = world.subject();
        world.obstruct(Fate::Held, FOREVER, is_report);
        world.kill(subject.master);
        world.await_death(subject.log);
        world.heal_network();
        assert_eq!(next_fence(world, subject), Duration::ZERO);
    });
}

#[test]
fn a_standby_uses_the_report_if_the_active_coordinator_dies_too() {
    play_with(watched, |world| {
        let subject = world.subject();
        world.kill(world.active_coordinator());
        world.kill(subject.master);
        assert_eq!(next_fence(world, subject), Duration::ZERO);
    });
}

#[test]
fn nodes_bring_their_predecessors_proofs_after_a_restart_of_everything() {
    play_with(watched, |world| {
        let subject = world.subject();
        world.everyone().rev().for_each(|id| world.kill(id));
        world.run_for(SECOND / 100);
        world.everyone().for_each(|id| world.start(id));
        assert_eq!(next_fence(world, subject), Duration::ZERO);
    });
}

/// The coordinator knows of the outage from its start, and must not tire of waiting before it ends.
#[test]
fn nodes_that_all_exited_long_ago_get_their_own_slots_back() {
    play_with(watched, |world| {
        let subject = world.subject();
        world.nodes().for_each(|id| world.kill(id));
        world.run_for(SECOND * 20);
        for node in world.nodes().filter(|&id| id != subject.master) {
            world.start(node);
            world.run_for(SECOND / 4);
        }
        world.start(subject.master);
        assert_eq!(world.await_recovery_master(subject), subject.master);
    });
}

#[test]
fn nothing_but_its_own_proof_ends_a_masters_lease() {
    play_with(watched, firewall_refuses_for_a_master);
    play_with(watched, report_comes_after_a_restart);
    play_with(watched, recovery_master_of_a_zombie_exits);
}

pub fn firewall_refuses_for_a_master(world: &mut World) {
    races::master_wrongly_declared_dead_is_asked_at_once(world);
}

pub fn report_comes_after_a_restart(world: &mut World) {
    let Subject { key, master, .. } = world.subject();
    let delay = SECOND * 5;
    let arrival = world.now + delay;
    world.obstruct(Fate::Held, delay, is_report);
    // In an outage a node gets its own slots back.
    world.nodes().for_each(|id| world.kill(id));
    world.nodes().for_each(|id| world.start(id));
    world.set(key);
    world.run_for(arrival - world.now - SECOND / 1000);
    // The successor is cut off just before the report about its predecessor arrives.
    let successor = world.subject_of(key);
    assert_eq!(successor.master, master);
    races::watch_leases(world, successor);
    // A master that rests has no lease, so this read gets it one.
    world.try_get_at(master, key);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        (packet.from == master || packet.to == master) && !is_report(packet)
    });
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.from != master && is_report(packet)
    });
    world.await_recovery_master(successor);
    world.set(key);
    world.try_get_at(master, key);
}

pub fn recovery_master_of_a_zombie_exits(world: &mut World) {
    let subject = world.subject();
    world.isolate(&[subject.master], FOREVER);
    races::watch_leases(world, subject);
    world.hint(world.active_coordinator(), subject.master, true);
    world.await_recovery_master(subject);
    let second = world.subject_of(subject.key);
    world.kill(second.master);
    world.await_recovery_master(second);
    world.set(subject.key);
    world.try_get_at(subject.master, subject.key);
}
