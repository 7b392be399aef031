//! Nodes that lose packets or keep falling silent are shunned, and trusted more slowly each time.

use crate::stage::{SECOND, play_with};
use scatterback_protocol::map::{Fault, Trust};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};
use std::time::Duration;

const NODES: usize = 10;

fn setup(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        ..Setup::plain(seed, NODES)
    }
}

/// Its trust, and whether it has slots. None while it is down.
fn standing(world: &World, id: Id) -> Option<(Trust, bool)> {
    let (map, log) = (&world.observer.map, world.observer.log_of(id)?);
    Some((
        map.master_of(log)?.trust,
        map.assignments().any(|it| it.log == log),
    ))
}

fn await_shunning(world: &mut World, id: Id, fault: Fault, strikes: u8) {
    let shunned_for = Some(fault);
    let wanted = Some((
        Trust {
            shunned_for,
            strikes,
        },
        false,
    ));
    world.run_until(SECOND * 5, |world| standing(world, id) == wanted);
    assert_eq!(standing(world, id), wanted);
}

fn time_until_it_has_slots(world: &mut World, id: Id) -> Duration {
    let (began, has_slots) = (world.now, |world: &World| {
        standing(world, id).is_some_and(|it| it.1)
    });
    world.run_until(SECOND * 40, has_slots);
    assert!(has_slots(world));
    world.now - began
}

/// Only datagrams are lost, since TCP would send the rest again.
fn lose_packets(world: &mut World, time: Duration, is_lossy: fn(Id) -> bool) {
    world.obstruct_some(16, Fate::Lost, time, move |it| {
        it.message.datagram().is_some() && (is_lossy(it.from) || is_lossy(it.to))
    });
}

#[test]
fn a_lossy_node_loses_its_slots_until_it_has_behaved_for_a_while() {
    play_with(setup, |world| {
        let began = world.now;
        lose_packets(world, SECOND * 15, |id| id == 0);
        await_shunning(world, 0, Fault::LosesPackets, 1);
        time_until_it_has_slots(world, 0);
        assert!((24..30).contains(&(world.now - began).as_secs()));
        assert_eq!(world.observer.deaths.len(), 1);
    });
}

#[test]
fn no_node_is_blamed_for_a_lossy_network() {
    play_with(setup, |world| {
        lose_packets(world, SECOND * 8, |_| true);
        world.run_for(SECOND * 10);
        assert!((0..NODES).all(|id| standing(world, id) == Some((Trust::default(), true))));
    });
}

/// Some nodes also pulse to the coordinators, and those sound links must not hide the network's loss.
#[test]
fn nor_for_a_slight_loss_between_all_nodes() {
    play_with(setup, |world| {
        world.obstruct_some(100, Fate::Lost, SECOND * 120, |it| {
            it.message.datagram().is_some() && it.from < NODES && it.to < NODES
        });
        world.run_for(SECOND * 120);
        assert_eq!(world.observer.deaths, []);
    });
}

#[test]
fn a_node_that_keeps_falling_silent_is_trusted_more_slowly_each_time() {
    play_with(setup, |world| {
        for (strikes, seconds) in [(0, 0..5), (0, 0..5), (1, 9..14), (2, 19..24)] {
            world.freeze(0, SECOND / 2);
            world.run_for(SECOND / 2);
            if strikes > 0 {
                await_shunning(world, 0, Fault::FallsSilent, strikes);
            }
            assert!(seconds.contains(&time_until_it_has_slots(world, 0).as_secs()));
        }
    });
}

#[test]
fn only_a_fifth_of_the_nodes_are_shunned() {
    play_with(setup, |world| {
        for id in [0, 1, 2, 3].repeat(3) {
            world.freeze(id, SECOND / 2);
            world.run_for(SECOND);
        }
        assert_eq!(
            world
                .observer
                .map
                .up()
                .filter(|it| !it.is_trusted())
                .count(),
            2
        );
    });
}
