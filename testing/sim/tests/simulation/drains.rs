//! When an operator is told that a node is drained, its disk is empty and stays so. And a drain
//! that is cut short harms nobody.

use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_protocol::disk::DiskLane;
use scatterback_protocol::map::Duty;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::{Fate, Packet, peer_addr};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};

#[test]
fn files_that_wait_to_be_deleted_still_count() {
    play(6, |world| {
        world.add_traffic();
        let node = world.subject().backups[0];
        world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Background), SECOND * 15);
        world.operator().drain(node, false);
        await_drained(world, node);
        demand_empty(world, node);
    });
}

#[test]
fn a_node_that_died_during_its_drain_is_named_as_a_silent_backup() {
    play(9, |world| {
        let subject = world.subject();
        let (gone, others) = (subject.backups[0], world.nodes());
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            it.to == gone && others.contains(&it.from)
        });
        world.operator().drain(gone, false);
        world.run_for(SECOND / 10);
        let subject = world.subject();
        (subject.backups.into_iter().chain([subject.master, gone]))
            .for_each(|node| world.kill(node));
        world.run_for(SECOND * 8);
        let status = world.operator().status().expect("a coordinator answers");
        let lost = status.incomplete.first().expect("its end is away");
        assert!(lost.silent_backups.contains(&format!("n{gone}")));
    });
}

#[test]
fn a_node_that_is_drained_and_gone_is_not_named_as_a_silent_backup() {
    play(9, |world| {
        let gone = world.subject().master;
        world.operator().drain(gone, false);
        await_drained(world, gone);
        world.kill(gone);
        world.run_for(SECOND * 2);
        let subject = world.subject();
        (subject.backups.into_iter().chain([subject.master])).for_each(|node| world.kill(node));
        world.run_for(SECOND * 8);
        let status = world.operator().status().expect("a coordinator answers");
        let lost = status.incomplete.first().expect("its end is away");
        assert!(
            !lost.silent_backups.contains(&format!("n{gone}")),
            "the operator is told to wait for a drained node"
        );
    });
}

#[test]
fn a_master_that_has_not_heard_of_a_drain_cannot_undo_it() {
    play(6, |world| {
        let subject = world.subject();
        let node = world
            .nodes()
            .find(|&node| node != subject.master)
            .expect("there are others");
        // The master must hear of the drain to give up its replicas, and of the cancelling to start
        // again.
        world.operator().drain(node, false);
        await_drained(world, node);
        world.obstruct(Fate::Lost, SECOND * 2, move |packet| {
            packet.to == node && is_map(packet)
        });
        world.operator().drain(node, true);
        world.run_for(SECOND);
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            packet.to == subject.master && is_map(packet)
        });
        world.operator().drain(node, false);
        await_drained(world, node);
        for _ in 0..10 {
            world.fill_heads(subject, 1);
            demand_empty(world, node);
        }
    });
}

#[test]
fn a_node_that_has_not_heard_of_its_drain_is_not_drained() {
    play(6, |world| {
        let node = world.subject().master;
        world.operator().drain(node, false);
        await_drained(world, node);
        world.operator().drain(node, true);
        world.run_for(SECOND);
        world.obstruct(Fate::Lost, SECOND * 5, move |packet| {
            packet.to == node && is_map(packet)
        });
        world.operator().drain(node, false);
        for _ in 0..10 {
            assert!(!is_drained(world, node));
        }
        await_drained(world, node);
    });
}

#[test]
fn a_recovery_passes_a_drained_node_by() {
    play(7, |world| {
        let node = world.subject().master;
        world.operator().drain(node, false);
        await_drained(world, node);
        let subject = world.subject();
        world.kill(subject.master);
        world.kill(subject.backups[0]);
        demand_empty(world, node);
    });
}

/// The coordinator that admits the node again knows of the drain only from the store.
#[test]
fn a_drain_outlasts_false_deaths_and_ends_with_a_restart() {
    play(6, |world| {
        world.add_traffic();
        let node = world.subject().master;
        world.operator().drain(node, false);
        await_drained(world, node);
        for restarts_coordinators in [false, true] {
            let log = world.observer.log_of(node).expect("it is up");
            world.pause(node, Step::Receive, FOREVER);
            world.await_death(log);
            for id in world.coordinators().filter(|_| restarts_coordinators) {
                world.kill(id);
                world.start(id);
            }
            world.resume(node);
            await_drained(world, node);
            demand_empty(world, node);
        }
        world.kill(node);
        world.start(node);
        let all_work = |world: &World| {
            let working = world.observer.map.up().filter(|it| it.duty == Duty::Full);
            working.count() == 6
        };
        assert!(world.run_until(SECOND * 10, all_work));
    });
}

#[test]
fn a_move_goes_on_although_the_coordinators_died_having_told_only_one_side() {
    for giver_is_told in [false, true] {
        play(6, |world| {
            let giver = world.subject().master;
            let coordinators: Vec<Id> = world.coordinators().collect();
            world.obstruct(Fate::Lost, FOREVER, move |packet| {
                is_map(packet)
                    && coordinators.contains(&packet.from)
                    && (packet.to == giver) != giver_is_told
            });
            world.operator().drain(giver, false);
            let is_moving = |world: &World| {
                world
                    .observer
                    .map
                    .assignments()
                    .any(|it| !it.sources.is_empty())
            };
            assert!(world.run_until(SECOND * 5, is_moving));
            world.run_for(SECOND / 10);
            world.coordinators().for_each(|id| world.kill(id));
            world.read_keys(|_| true);
            world.write_keys(|_| true);
        });
    }
}

fn is_map(packet: &Packet) -> bool {
    matches!(packet.message, Message::Node(ToNode::Map { .. }))
}

fn is_drained(world: &mut World, node: Id) -> bool {
    let nodes = world
        .operator()
        .status()
        .map(|status| status.nodes)
        .unwrap_or_default();
    nodes
        .iter()
        .any(|it| it.member.profile.peer_addr == peer_addr(node) && it.is_drained())
}

fn await_drained(world: &mut World, node: Id) {
    let deadline = world.now + SECOND * 60;
    while !is_drained(world, node) {
        assert!(world.now < deadline, "the drain does not end");
    }
}

fn demand_empty(world: &mut World, node: Id) {
    let has_replicas = |world: &World| {
        world.processes[node]
            .disk
            .files()
            .any(|(name, _)| !["identity", "journal"].contains(&&**name))
    };
    assert!(
        !has_replicas(world) && !world.run_until(SECOND * 2, has_replicas),
        "it has replicas"
    );
}

#[test]
fn nodes_that_stop_together_do_not_all_offer_their_slots_to_the_same_few() {
    play(28, |world| {
        let mut waiting: Vec<_> = (0..3)
            .filter_map(|node| world.observer.log_of(node))
            .collect();
        (0..3).for_each(|node| world.stop(node));
        // One that finds no target is not asked again for a heartbeat.
        for _ in 0..500 {
            world.run_for(SECOND / 1000);
            let sources = || {
                world
                    .observer
                    .map
                    .assignments()
                    .flat_map(|assignment| &assignment.sources)
            };
            waiting.retain(|&log| sources().all(|source| source.log != log));
        }
        assert_eq!(waiting, []);
    });
}

#[test]
fn nodes_that_start_empty_get_slots_from_a_death_and_not_from_a_drain() {
    let setup = |seed| Setup {
        masters: 3,
        rebalance: true,
        ..Setup::plain(seed, 7)
    };
    play_with(setup, |world| {
        let owns_slots = |world: &World, node| {
            world
                .observer
                .map
                .assignments()
                .any(|assignment| world.observer.owner(assignment.slots.first) == Some(node))
        };
        world.operator().drain(0, false);
        world.run_for(SECOND * 10);
        assert_eq!(
            world
                .nodes()
                .filter(|&node| owns_slots(world, node))
                .collect::<Vec<_>>(),
            [1, 2]
        );
        world.kill(1);
        world.run_for(SECOND * 3);
        assert!((3..7).any(|node| owns_slots(world, node)));
        world.operator().drain(0, true);
    });
}

#[test]
fn a_draining_node_is_a_backup_if_writes_need_it() {
    play(5, |world| {
        let subject = world.subject();
        let [drained, crashed, _] = subject.backups;
        world.operator().drain(drained, false);
        world.kill(crashed);
        world.run_for(SECOND * 10);
        let write = world.new_value(subject.key);
        let reply = world.try_at(subject.master, write);
        assert!(
            reply.is_some_and(|it| !it.is_refusal()),
            "four machines are up, and the write is refused"
        );
        world.start(crashed);
        world.operator().drain(drained, true);
    });
}

/// Otherwise a donor of many small slots gives all of them away, and then gets them back.
#[test]
fn the_slots_of_an_offer_weigh_as_much_as_their_node() {
    use scatterback_protocol::message::{Message::Coordinator, ToCoordinator::Loads};
    let setup = |seed| Setup {
        slots_used: 1000,
        cold_keys: 1000,
        value_bytes_max: 8,
        memory_bytes: 1 << 20,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        world.run_for(SECOND * 2);
        let status = world.operator().status().expect("a coordinator answers");
        let node = status.nodes.iter().find(|it| it.member.log == subject.log);
        let live_bytes = node.and_then(|it| it.health).unwrap().live_bytes;
        world.operator().drain(subject.master, false);
        let offer = world.await_sent(|it| matches!(it.message, Coordinator(Loads { .. })));
        let Coordinator(Loads { slots, .. }) = offer.message else {
            unreachable!()
        };
        let offered: u64 = slots.iter().map(|it| it.bytes).sum();
        assert!(offered > live_bytes / 10 * 9, "{offered} of {live_bytes}");
        world.operator().drain(subject.master, true);
    });
}
