//! The pulse: silent machines are declared dead soon, and healthy ones are not.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::message::{Datagram, Message};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};
use std::ops::Range;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

pub fn setup(seed: u64) -> Setup {
    Setup {
        replication_threads: seed % 2 == 1,
        ..Setup::plain(seed, 9)
    }
}

fn in_racks(racks: usize) -> impl Fn(u64) -> Setup {
    move |seed| Setup {
        racks: Some(racks),
        ..Setup::plain(seed, 27)
    }
}

/// Exactly these nodes are declared dead, the last of them within these times.
fn expect_deaths(world: &mut World, nodes: &[Id], ms: Range<u32>) {
    let began = world.now;
    let mut logs = Vec::from_iter(nodes.iter().flat_map(|&id| world.observer.log_of(id)));
    let are_dead = |world: &World| logs.iter().all(|it| world.observer.deaths.contains(it));
    world.run_until(SECOND * 5, are_dead);
    let took = world.now - began;
    assert!((MS * ms.start..MS * ms.end).contains(&took), "{took:?}");
    world.run_for(MS * 40);
    let mut deaths = world.observer.deaths.clone();
    deaths.sort();
    logs.sort();
    assert_eq!(deaths, logs);
}

fn expect_no_deaths(world: &mut World) {
    world.run_for(SECOND);
    if let Some(log) = world.observer.deaths.first() {
        Promise::Stability.fail(format!("the healthy master of {log} was declared dead"));
    }
}

fn lose_packets_of(world: &mut World, id: Id, odds: u32) {
    world.obstruct_some(odds, Fate::Lost, FOREVER, move |it| {
        it.from == id || it.to == id
    });
}

#[test]
fn a_silent_machine_is_declared_dead_after_about_50_ms() {
    type Fault = fn(&mut World, Id);
    #[rustfmt::skip]
    let faults: [(Fault, u32); 5] = [
        (|world, id| world.cut_power(id), 65),
        (|world, id| world.freeze(id, FOREVER), 65),
        (|world, id| world.isolate(&[id], FOREVER), 65),
        (|world, id| world.obstruct(Fate::Lost, FOREVER, move |it| it.from == id), 65),
        (|world, id| world.obstruct(Fate::Lost, FOREVER, move |it| it.to == id), 100),
    ];
    for (fault, ms_max) in faults {
        play_with(setup, |world| {
            world.add_traffic();
            let victim = world.subject().master;
            fault(world, victim);
            expect_deaths(world, &[victim], 40..ms_max);
        });
    }
}

#[test]
fn a_longer_failure_timeout_makes_the_pulse_more_patient() {
    let patient = |seed| {
        let mut setup = setup(seed);
        setup.timing.failure_timeout *= 4;
        setup
    };
    play_with(patient, |world| {
        world.cut_power(0);
        expect_deaths(world, &[0], 160..250);
    });
}

#[test]
fn a_stuck_serving_thread_has_the_whole_failure_timeout() {
    play_with(setup, |world| {
        world.stall_serving_thread(0, MS * 250);
        expect_no_deaths(world);
        world.stall_serving_thread(0, FOREVER);
        expect_deaths(world, &[0], 300..400);
    });
}

#[test]
fn so_has_a_node_whose_datagrams_are_blocked() {
    play_with(setup, |world| {
        let is_its = |it: &Packet| it.message.datagram().is_some() && (it.from == 0 || it.to == 0);
        world.obstruct(Fate::Lost, FOREVER, is_its);
        expect_no_deaths(world);
        world.cut_power(0);
        expect_deaths(world, &[0], 300..400);
    });
}

#[test]
fn a_rack_or_a_zone_is_declared_dead_at_once() {
    for (racks, failing) in [(5, 1), (3, 1), (9, 3)] {
        play_with(in_racks(racks), |world| {
            let victims = Vec::from_iter(world.nodes().filter(|id| id % racks < failing));
            world.isolate(&victims, FOREVER);
            assert!(world.run_until(MS * 70, |world| !world.observer.deaths.is_empty()));
            assert_eq!(world.observer.deaths.len(), victims.len());
            expect_deaths(world, &victims, 0..1);
        });
    }
}

#[test]
fn a_rack_that_takes_the_active_coordinator_with_it_takes_little_longer() {
    play_with(in_racks(5), |world| {
        let victims = Vec::from_iter(world.nodes().filter(|id| id % 5 == 0));
        victims.iter().for_each(|&id| world.cut_power(id));
        world.freeze(world.active_coordinator(), FOREVER);
        expect_deaths(world, &victims, 40..80);
    });
}

#[test]
fn short_pauses_and_a_pause_of_everyone_kill_nobody() {
    play_with(setup, |world| {
        let coordinator = world.active_coordinator();
        for id in world.everyone() {
            world.freeze(id, MS * 35);
            world.run_for(MS * 333);
        }
        for id in world.everyone() {
            let longer = MS * world.rng.u32(..60);
            world.freeze(id, MS * 100 + longer);
        }
        expect_no_deaths(world);
        assert_eq!(world.active_coordinator(), coordinator);
    });
}

#[test]
fn a_network_that_loses_datagrams_everywhere_kills_nobody() {
    play_with(setup, |world| {
        let coordinator = world.active_coordinator();
        for odds in [100, 20, 8] {
            let is_pulse = |it: &Packet| matches!(it.message, Message::Pulse(_));
            world.obstruct_some(odds, Fate::Lost, SECOND * 20, is_pulse);
            world.run_for(SECOND * 20);
        }
        expect_no_deaths(world);
        assert_eq!(world.active_coordinator(), coordinator);
    });
}

#[test]
fn a_lossy_coordinator_condemns_nobody_and_gives_way_for_good() {
    play_with(setup, |world| {
        world.add_traffic();
        let lossy = world.active_coordinator();
        lose_packets_of(world, lossy, 3);
        assert!(world.run_until(MS * 300, |world| world.active_coordinator() != lossy));
        assert!(!world.run_until(SECOND * 20, |world| world.active_coordinator() == lossy));
        expect_no_deaths(world);
    });
}

/// The coordinator's side has too few machines to recover anyone.
#[test]
fn a_coordinator_that_is_cut_off_with_a_few_nodes_is_replaced_and_does_not_believe_them() {
    for few in [&[0, 1][..], &[0, 1, 2]] {
        play_with(setup, |world| {
            world.isolate(&[few, &[world.active_coordinator()]].concat(), FOREVER);
            expect_deaths(world, few, 40..120);
            world.run_for(SECOND * 2);
            assert_eq!(world.observer.deaths.len(), few.len());
        });
    }
}

#[test]
#[should_panic = "healthy nodes are condemned"]
fn known_bug_a_cut_off_standby_condemns_healthy_nodes_on_a_slow_store() {
    cut_off_standby_must_condemn_nobody(|world, _| world.setup.store_latency = SECOND * 3 / 10);
}

/// To that standby, it looks as if all other machines had failed.
#[test]
#[should_panic = "healthy nodes are condemned"]
fn known_bug_the_last_coordinator_condemns_the_nodes_from_which_it_is_cut_off() {
    cut_off_standby_must_condemn_nobody(|world, standby| {
        (world.coordinators().filter(|&it| it != standby)).for_each(|it| world.kill(it));
    });
}

fn cut_off_standby_must_condemn_nobody(fault: impl Fn(&mut World, usize)) {
    play_with(setup, |world| {
        let active = world.active_coordinator();
        let standby = world.coordinators().find(|&it| it != active).unwrap();
        world.isolate(&[0, 1, standby], FOREVER);
        fault(world, standby);
        world.run_for(SECOND * 30);
        assert!(
            world.observer.deaths.len() <= 2,
            "healthy nodes are condemned"
        );
    });
}

/// It still reaches the store, and those few answer it. Nobody writes, so nothing else moves the store.
#[test]
fn a_coordinator_that_stays_cut_off_with_a_few_nodes_condemns_no_others() {
    for (blocks_datagrams, is_active) in
        [(true, true), (false, true), (true, false), (false, false)]
    {
        let setup = |seed| Setup {
            blocks_datagrams,
            ..setup(seed)
        };
        play_with(setup, |world| {
            let active = world.active_coordinator();
            let cut_off = world.coordinators().find(|&id| (id == active) == is_active);
            world.isolate(&[0, 1, cut_off.unwrap()], FOREVER);
            for _ in 0..3 {
                world.run_for(SECOND * 10);
                let deaths = world.observer.deaths.len();
                assert_eq!(
                    deaths, 2,
                    "without datagrams: {blocks_datagrams}, active: {is_active}"
                );
            }
        });
    }
}

#[test]
fn machines_that_fail_one_after_another_are_each_noticed_in_time() {
    for gap_ms in (10..100).step_by(10) {
        play_with(setup, |world| {
            world.cut_power(0);
            world.run_for(MS * gap_ms);
            world.cut_power(1);
            expect_deaths(world, &[0, 1], 35..65);
        });
    }
}

#[test]
fn a_standby_that_was_briefly_cut_off_does_not_take_over() {
    play_with(setup, |world| {
        let active = world.active_coordinator();
        let standby = world.coordinators().find(|&id| id != active).unwrap();
        for ms in (20..150).step_by(7) {
            world.isolate(&[standby], MS * ms);
            assert!(!world.run_until(SECOND, |world| world.active_coordinator() != active));
        }
    });
}

pub fn only_other_nodes_miss_a_pulse(world: &mut World) {
    let nodes = world.nodes();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == 0 && nodes.contains(&it.to) && it.message.datagram() == Some(Datagram::Pulse)
    });
    world.stall_serving_thread(0, MS * 160);
    expect_no_deaths(world);
}

pub fn reports_wait_for_a_busy_coordinator(world: &mut World) {
    world.stall_serving_thread(world.active_coordinator(), MS * 120);
    world.stall_serving_thread(0, MS * 160);
    world.stall_pulse(0, MS * 90);
    expect_no_deaths(world);
}

/// The first stalls are survived, and must serve as a warning.
pub fn ever_longer_stalls_hit_one_node_after_another(world: &mut World) {
    for (id, ms) in [38, 38, 38, 38, 38, 38, 55, 55, 55].into_iter().enumerate() {
        world.freeze(id, MS * ms);
        world.run_for(MS * 101);
    }
    expect_no_deaths(world);
    world.run_for(SECOND * 8);
    world.cut_power(0);
    expect_deaths(world, &[0], 40..65);
}

/// Its stalls are too far apart to make the cluster patient.
pub fn one_machine_keeps_stalling(world: &mut World) {
    for _ in 0..3 {
        world.freeze(0, MS * 90);
        world.run_for(SECOND * 7);
    }
    if std::mem::take(&mut world.observer.deaths).len() > 1 {
        Promise::Stability.fail("one wrong verdict did not serve as a warning");
    }
    world.cut_power(1);
    expect_deaths(world, &[1], 40..65);
}

#[test]
fn a_machine_that_keeps_stalling_gets_more_time_and_no_other_does() {
    play_with(setup, one_machine_keeps_stalling);
}

#[test]
fn two_machines_that_stall_every_second_delay_no_other_verdict() {
    play_with(setup, |world| {
        for stall in 0..12 {
            world.freeze(stall % 2, MS * 120);
            world.run_for(SECOND / 2);
        }
        world.observer.deaths.clear();
        world.cut_power(2);
        expect_deaths(world, &[2], 40..65);
    });
}

#[test]
fn a_machine_that_has_stalled_is_declared_dead_with_the_rest_of_its_rack() {
    play_with(in_racks(9), |world| {
        world.freeze(0, MS * 150);
        world.run_for(SECOND * 7);
        world.observer.deaths.clear();
        let rack = [0, 9, 18];
        rack.iter().for_each(|&id| world.cut_power(id));
        expect_deaths(world, &rack, 40..90);
    });
}

#[test]
fn a_node_that_answers_the_coordinator_stays_alive() {
    play_with(setup, only_other_nodes_miss_a_pulse);
    play_with(setup, reports_wait_for_a_busy_coordinator);
}

#[test]
fn the_cluster_grows_patient_and_then_quick_again() {
    play_with(setup, ever_longer_stalls_hit_one_node_after_another);
}
