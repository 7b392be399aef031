//! Slots go back to the node that lost them, so the map does not crumble, and then they stay put.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::message::{Message, ToCoordinator};
use scatterback_protocol::{NodeId, Slot};
use scatterback_sim::clients::{Command, KeyKind, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};
use std::collections::BTreeMap;

const NODES: usize = 8;

#[test]
fn crashes_leave_the_ranges_as_they_were() {
    ranges_survive(|world| {
        for _ in 0..12 {
            let node = crash(world);
            world.start(node);
            // Most crashes come while slots are still moving.
            assert!(world.run_until(SECOND * 20, |world| !is_recovering(world)));
            let moment = SECOND / 1000 * world.rng.u32(..1000);
            world.run_for(moment);
        }
    });
}

#[test]
fn so_does_an_absence_in_which_the_others_even_out() {
    ranges_survive(|world| {
        let node = crash(world);
        await_rest(world);
        world.start(node);
    });
}

#[test]
fn so_does_a_rolling_restart() {
    ranges_survive(|world| {
        for node in world.nodes() {
            world.stop(node);
            assert!(world.run_until(SECOND * 10, |world| !world.is_running(node)));
            world.start(node);
            world.run_for(SECOND);
        }
    });
}

#[test]
fn a_coordinator_that_knows_no_homes_still_fills_a_node() {
    play_with(setup, |world| {
        let node = crash(world);
        await_rest(world);
        restart_coordinators(world);
        assert!(slots_of(world, node) > 1800);
    });
}

#[test]
fn a_node_whose_share_has_shrunk_gets_only_part_of_its_slots_back() {
    play_with(setup, |world| {
        // While three are away, the other five have a fifth each. A new coordinator takes that for
        // home.
        (0..3).for_each(|node| world.operator().drain(node, false));
        await_rest(world);
        restart_coordinators(world);
        world.operator().drain(3, false);
        await_rest(world);
        (0..4).for_each(|node| world.operator().drain(node, true));
        assert!(!world.run_until(SECOND * 5, |world| slots_of(world, 3) > 2400));
        await_rest(world);
        (0..NODES).for_each(|node| assert!((1800..2300).contains(&slots_of(world, node))));
    });
}

#[test]
fn a_node_that_is_too_full_of_busy_slots_gives_some_away() {
    let setup = |seed| Setup {
        absorb: 0,
        cold_keys: 1200,
        slots_used: 80,
        value_bytes_max: 8,
        ..setup(seed)
    };
    play_with(setup, |world| {
        world.obstruct(Fate::Lost, FOREVER, |packet| {
            matches!(
                packet.message,
                Message::Coordinator(ToCoordinator::Loads { .. })
            )
        });
        await_rest(world);
        let owner = |world: &World, key: usize| world.observer.owner(world.workload.keys[key].slot);
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let keys_of = |node| {
            cold.iter()
                .copied()
                .filter(|&key| owner(world, key) == Some(node))
                .collect()
        };
        let keys = world
            .nodes()
            .map(keys_of)
            .max_by_key(Vec::len)
            .expect("there are nodes");
        let (node, mut busy) = (owner(world, keys[0]), BTreeMap::new());
        for key in keys.into_iter().take(180) {
            let command = Command::Set(world.workload.values.issue(800));
            let client = world.begin(&[Request { key, command }]);
            world.finish(client, SECOND * 20);
            busy.insert(world.workload.keys[key].slot, key);
        }
        let reader = world.begin(&[]);
        let moves_within = |world: &mut World, seconds: u32| {
            (0..seconds * 100).any(|_| {
                busy.values()
                    .for_each(|&key| world.go_on(reader, world.workload.read(key)));
                world.run_for(SECOND / 100);
                busy.values().any(|&key| owner(world, key) != node)
            })
        };
        assert!(!moves_within(world, 5));
        world.heal_network();
        assert!(moves_within(world, 20));
    });
}

fn setup(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        value_bytes_max: 50,
        ..Setup::plain(seed, NODES)
    }
}

fn ranges_survive(script: impl Fn(&mut World)) {
    play_with(setup, |world| {
        world.add_traffic();
        let before = await_rest(world);
        script(world);
        assert_eq!(await_rest(world), before);
    });
}

fn crash(world: &mut World) -> Id {
    let node = world.rng.usize(..NODES);
    assert!(
        world.run_until(SECOND * 20, |world| world.observer.map.up().count()
            == NODES)
    );
    let log = world.observer.log_of(node).expect("it is a member");
    world.kill(node);
    world.await_death(log);
    node
}

fn restart_coordinators(world: &mut World) {
    world.coordinators().for_each(|id| world.kill(id));
    world.everyone().for_each(|id| world.start(id));
    await_rest(world);
}

fn slots_of(world: &World, node: Id) -> usize {
    let log = world.observer.log_of(node);
    world
        .observer
        .map
        .assignments()
        .filter(|it| Some(it.log) == log)
        .map(|it| it.slots.count())
        .sum()
}

fn is_recovering(world: &World) -> bool {
    let map = &world.observer.map;
    let is_dead = |log| map.master_of(log).is_none();
    map.assignments()
        .any(|it| is_dead(it.log) || it.sources.iter().any(|source| is_dead(source.log)))
}

/// Returns the ranges, once nothing has moved for five seconds.
fn await_rest(world: &mut World) -> Vec<(Slot, NodeId)> {
    let deadline = world.now + SECOND * 60;
    loop {
        let version = world.observer.map.version;
        if !world.run_until(SECOND * 5, |world| world.observer.map.version != version) {
            break;
        }
        assert!(world.now < deadline, "slots keep moving");
    }
    let mut ranges: Vec<_> = world
        .observer
        .map
        .assignments()
        .map(|it| (it.slots.first, it.node))
        .collect();
    ranges.dedup_by_key(|(_, node)| *node);
    ranges
}
