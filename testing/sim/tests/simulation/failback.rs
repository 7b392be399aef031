//! A node that returns within seconds costs the cluster one new set of copies of its data.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{Message, Purpose, ToBackup, ToCoordinator, ToMaster};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};

pub fn setup(seed: u64) -> Setup {
    Setup {
        cold_keys: 4000,
        slots_used: 600,
        segment_bytes: 16 << 10,
        memory_bytes: 2 << 20,
        rebalance: true,
        repair_timeouts: 43,
        ..Setup::plain(seed, 7)
    }
}

pub fn bytes_written(world: &World) -> u64 {
    world
        .nodes()
        .map(|node| world.processes[node].disk.bytes_written)
        .sum()
}

fn is_repair(packet: &Packet) -> bool {
    matches!(&packet.message, Message::Backup(ToBackup::Copy(order)) if order.purpose == Purpose::Repair)
}

#[test]
fn a_node_that_returns_soon_makes_the_cluster_write_at_most_four_times_its_data() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let victim = world.subject();
        let digest = world.observer.digest(victim.log).expect("it has a head");
        let data: u64 = digest.slots.iter().map(|(_, size)| size.bytes).sum();
        world.kill(victim.master);
        // Each start writes a blank journal, whose size does not depend on the data.
        let before = bytes_written(world) + 2 * world.setup.segment_bytes as u64;
        world.start_after(victim.master, SECOND * 3);
        world.run_for(SECOND * 30);
        assert_eq!(world.subject_of(victim.key).master, victim.master);
        let written = bytes_written(world) - before;
        assert!(written <= 4 * data, "{written} for {data}");
    });
}

#[test]
fn slots_that_go_home_in_two_commits_are_not_copied_for_nothing() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let victim = world.subject().master;
        world.kill(victim);
        world.start_after(victim, SECOND * 3);
        let drops = move |packet: &Packet, parity| match packet.message {
            Message::Coordinator(ToCoordinator::DropSources { assignment, .. }) => {
                packet.from == victim && assignment.0 % 2 == parity
            }
            _ => false,
        };
        world.obstruct(Fate::Lost, FOREVER, move |it| drops(it, 0));
        world.await_sent(|it| drops(it, 1));
        let copy = world.run_until_sent(SECOND / 2, |packet| match &packet.message {
            Message::Backup(ToBackup::Copy(order)) => {
                packet.from != victim && order.purpose == Purpose::Replayed
            }
            _ => false,
        });
        assert!(copy.is_none(), "{copy:?}");
    });
}

#[test]
fn delays_are_shown_and_end_although_the_node_stays_away() {
    play_with(setup, |world| {
        let victim = world.subject();
        world.kill(victim.master);
        assert!(world.run_until_sent(SECOND * 10, is_repair).is_none());
        let status = world.operator().status().expect("a coordinator answers");
        let mut figures = status.nodes.iter().filter_map(|node| node.health.as_ref());
        assert!(figures.any(|it| it.segments_delayed > 0));
        assert!(
            status
                .recoveries
                .iter()
                .any(|it| it.postponed.is_some() && it.copied.is_none())
        );
        world.run_for(SECOND * 10);
        let status = world.operator().status().expect("a coordinator answers");
        let mut figures = status.nodes.iter().filter_map(|node| node.health.as_ref());
        assert!(figures.all(|it| it.segments_short == 0));
        assert!(status.recoveries.iter().all(|it| it.copied.is_some()));
    });
}

#[test]
fn repair_does_not_wait_for_a_node_that_has_returned_without_its_disk() {
    play_with(setup, |world| {
        let victim = world.subject().master;
        world.kill(victim);
        world.wipe(victim);
        world.start_after(victim, SECOND);
        world.run_for(SECOND * 7);
        let status = world.operator().status().expect("a coordinator answers");
        let mut figures = status.nodes.iter().filter_map(|node| node.health.as_ref());
        assert!(figures.all(|it| it.segments_short == 0));
    });
}

#[test]
fn a_segment_that_is_down_to_one_copy_is_repaired_at_once() {
    play_with(setup, |world| {
        let subject = world.subject();
        world.kill(subject.backups[0]);
        world.kill(subject.backups[1]);
        assert!(world.run_until_sent(SECOND, is_repair).is_some());
    });
}

#[test]
fn the_dead_log_is_read_again_if_a_recovery_master_dies_while_sending_slots_home() {
    play_with(setup, recovery_master_dies_while_sending_slots_home);
}

pub fn recovery_master_dies_while_sending_slots_home(world: &mut World) {
    let is_chunk =
        |packet: &Packet| matches!(packet.message, Message::Master(ToMaster::MigrationChunk(_)));
    world.run_for(SECOND * 20);
    let victim = world.subject().master;
    world.kill(victim);
    world.start_after(victim, SECOND);
    world.obstruct(Fate::Lost, FOREVER, is_chunk);
    let recovery_master = world.await_sent(is_chunk).from;
    world.kill(recovery_master);
    world.heal_network();
}

#[test]
fn a_write_during_a_failback_outranks_the_dead_log() {
    play_with(setup, idle_recovery_master_dies_before_its_first_chunk);
}

/// The recovery master writes nothing, so its log on disk has only low numbers. The node that has
/// returned gets that log's manifest long before the one of its own former log.
pub fn idle_recovery_master_dies_before_its_first_chunk(world: &mut World) {
    world.run_for(SECOND * 20);
    let victim = world.subject();
    let rewrites = Vec::from_iter((0..3000).map(|_| world.new_value(victim.key)));
    let client = world.begin(&rewrites);
    world.finish(client, SECOND * 60);
    world.kill(victim.master);
    let recovery_master = world.await_recovery_master(victim);
    world.start_after(victim.master, SECOND);
    world.obstruct(Fate::Lost, FOREVER, move |packet| match packet.message {
        Message::Master(ToMaster::MigrationChunk(_)) => true,
        Message::Master(ToMaster::Manifest { source, .. }) => {
            source == victim.log && packet.to == victim.master
        }
        _ => false,
    });
    let slot = world.workload.keys[victim.key].slot;
    let is_going_home = |world: &World| world.observer.owner(slot) == Some(victim.master);
    assert!(world.run_until(SECOND * 20, is_going_home));
    world.kill(recovery_master);
    let write = world.new_value(victim.key);
    let client = world.begin(&[write]);
    world.run_for(SECOND);
    world.heal_network();
    world.finish(client, SECOND * 20);
}

/// Some slots are home, and the others' source is not dropped until the returned node has died again.
#[test]
fn data_gets_its_copies_although_a_failback_ends_only_for_some_slots() {
    for victim_is_lost in [false, true] {
        play_with(setup, |world| {
            world.run_for(SECOND * 20);
            let victim = world.subject().master;
            world.kill(victim);
            world.start_after(victim, SECOND * 3);
            world.obstruct(Fate::Lost, FOREVER, move |it| match it.message {
                Message::Coordinator(ToCoordinator::DropSources { assignment, .. }) => {
                    it.from == victim && assignment.0 % 2 == 0
                }
                _ => false,
            });
            world.run_for(SECOND * 8);
            let is_going_home = |it: &Assignment| it.sources.iter().any(|it| it.is_complete);
            assert!(world.observer.map.assignments().any(is_going_home));
            if victim_is_lost {
                world.destroy(victim);
                world.run_for(SECOND * 25);
            }
            let others = world.nodes().filter(|&it| it != victim);
            let pair = world.rng.choose_multiple(others, 2);
            pair.into_iter().for_each(|node| world.destroy(node));
            world.read_keys(|_| true);
        });
    }
}
