//! Every disk is slow, and the cleaners never catch up. Moves still end soon, and files do not pile
//! up.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::COPIES;
use scatterback_protocol::admin::Figures;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::clients::{Command, Habits, KeyKind, Request};
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};

const NODES: usize = 6;

#[test]
fn a_move_does_not_queue_behind_the_cleaners() {
    // Edits that change little become patches, and would leave the cleaners no backlog.
    saturated_with(true, |world| {
        let staged =
            |world: &mut World| -> u64 { healths(world).iter().map(|it| it.segments_staged).sum() };
        let has_backlog = (0..50).any(|_| {
            staged(world) > 2 * NODES as u64 || {
                world.run_for(SECOND / 5);
                false
            }
        });
        assert!(has_backlog, "{} segments are staged", staged(world));
        let log = world.observer.log_of(0);
        let began = world.now;
        stop_without_lending(world, 0);
        assert!(world.run_until(SECOND * 60, |world| !world.is_running(0)));
        assert!(
            world
                .observer
                .map
                .assignments()
                .all(|assignment| Some(assignment.log) != log && assignment.sources.is_empty())
        );
        assert!(
            world.now - began < SECOND * 9,
            "it took {:?}",
            world.now - began
        );
    });
}

#[test]
fn small_files_are_deleted_as_fast_as_they_are_made() {
    saturated(|world| {
        // A merge frees many segments at once, and their files go a moment later. So one look says little.
        let (mut needed, mut files) = (0, 0);
        for _ in 0..10 {
            for health in healths(world) {
                needed += health.segments * COPIES as u64;
                files += health.replicas;
            }
            world.run_for(SECOND * 2);
        }
        assert!(
            files < needed + needed * 3 / 20,
            "{files} files, and {needed} are needed"
        );
    });
}

#[test]
fn a_node_that_is_hot_and_full_gives_its_heat_away_first() {
    let setup = |seed| Setup {
        rebalance: true,
        slots_used: 60,
        cold_keys: 120,
        ..Setup::plain(seed, NODES)
    };
    play_with(setup, |world| {
        // The balancer is kept waiting until the node is both.
        world.obstruct(Fate::Lost, FOREVER, |packet| {
            matches!(packet.message, Message::Node(ToNode::WantLoads { .. }))
        });
        world.run_for(SECOND * 5);
        let Subject {
            master: node, log, ..
        } = world.subject();
        let is_given = move |assignment: &&Assignment| {
            assignment.sources.iter().any(|source| source.log == log)
        };
        let mut keys = world
            .keys(|key| key.kind == KeyKind::Cold && world.observer.owner(key.slot) == Some(node));
        for &key in &keys {
            let command = Command::Set(world.workload.values.issue(800));
            let client = world.begin(&[Request { key, command }]);
            world.finish(client, SECOND);
        }
        keys.truncate(6);
        let reads: Vec<_> = keys.iter().map(|&key| world.workload.read(key)).collect();
        let is_moving = |world: &World| world.observer.map.assignments().any(|it| is_given(&it));
        for tick in 0.. {
            assert!(tick < 100, "nothing moves");
            world.begin(&reads.iter().cycle().take(60).cloned().collect::<Vec<_>>());
            if tick == 50 {
                world.heal_network();
            }
            if world.run_until(SECOND / 10, is_moving) {
                break;
            }
        }
        let hot: Vec<_> = keys
            .iter()
            .map(|&key| world.workload.keys[key].slot)
            .collect();
        for assignment in world.observer.map.assignments().filter(is_given) {
            assert!(
                assignment.slots.iter().all(|slot| hot.contains(&slot)),
                "{assignment:?} is not hot"
            );
        }
    });
}

/// The script begins when the queues have had time to fill.
fn saturated(script: impl Fn(&mut World)) {
    saturated_with(false, script)
}

fn saturated_with(edits_change_all: bool, script: impl Fn(&mut World)) {
    let setup = |seed| Setup {
        disk_latency: SECOND / 10,
        slots_used: 200,
        hot_keys: 12,
        ..Setup::plain(seed, NODES)
    };
    play_with(setup, |world| {
        world.workload.values.edits_change_all = edits_change_all;
        for _ in 0..24 {
            world.add_load(Habits {
                pause_max: SECOND / 100,
                timeout: SECOND * 5,
                pipeline_max: 8,
                stubborn: false,
            });
        }
        world.run_for(SECOND * 20);
        script(world);
    });
}

fn healths(world: &mut World) -> Vec<Figures> {
    world
        .operator()
        .status()
        .expect("a coordinator answers")
        .nodes
        .iter()
        .filter_map(|node| node.health)
        .collect()
}

/// Its slots get new copies before it exits, as below feature level 7.
fn stop_without_lending(world: &mut World, node: usize) {
    use Message::Coordinator;
    use ToCoordinator::Leave;
    world.obstruct(Fate::Lost, FOREVER, |it| {
        matches!(
            it.message,
            Coordinator(Leave {
                load_time: Some(_),
                ..
            })
        )
    });
    world.stop(node);
    let mut request = world.await_sent(|it| matches!(it.message, Coordinator(Leave { .. })));
    let (log, load_time) = (world.observer.log_of(node).expect("it has one"), None);
    request.message = Leave { log, load_time }.into();
    world.transmit(Box::new(request));
}
