//! A recovery always finishes, and stops no write (rule: one-log-can-be-freed, and rule: copies-come-in-lots).

use crate::limits::{give_room, give_unlimited_room, grow_until_refused, much_data};
use crate::room;
use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_format::replica::Key;
use scatterback_protocol::message::{Message, Purpose, ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::{COPIES, LogId};
use scatterback_sim::clients::{Command, KeyKind, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet, id_of};
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

/// Each log has about 60 segments, and each disk three times as many.
pub fn setup(seed: u64) -> Setup {
    Setup {
        cold_keys: 3600,
        slots_used: 300,
        memory_bytes: 2 << 20,
        absorb: 0,
        ..Setup::plain(seed, 6)
    }
}

fn is_takeover_copy(packet: &Packet) -> bool {
    matches!(&packet.message, Message::Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed)
}

fn await_copies(world: &mut World, count: usize, is_heir: impl Fn(Id) -> bool) {
    (0..count).for_each(|_| _ = world.await_sent(|it| is_heir(it.from) && is_takeover_copy(it)));
}

fn segments_on_disks(world: &World, log: LogId) -> usize {
    segments_at(world, world.nodes(), log)
}

fn segments_at(world: &World, nodes: impl Iterator<Item = Id>, log: LogId) -> usize {
    let files = nodes.flat_map(|it| world.processes[it].disk.files());
    let its = files.filter(|it| Key::from_file_name(it.0).is_some_and(|it| it.log == log));
    its.map(|it| it.1.len()).sum::<usize>() / world.setup.segment_bytes
}

pub fn is_needed(world: &World, log: LogId) -> bool {
    let mut assignments = world.observer.map.assignments();
    assignments.any(|it| it.log == log || it.sources.iter().any(|it| it.log == log))
}

fn demand_all_freed(world: &mut World) {
    demand_all_freed_within(world, SECOND * 65);
}

fn demand_all_freed_within(world: &mut World, limit: Duration) {
    let is_done = |it: &World| {
        it.observer
            .map
            .assignments()
            .all(|it| it.sources.is_empty())
    };
    world.run_for(SECOND * 5);
    if !world.run_until(limit - SECOND * 5, is_done) {
        Promise::Recovery.fail("the copies are stuck");
    }
}

#[test]
fn a_full_heir_takes_writes_although_its_copies_are_held_up() {
    play_with(room::one_slot, heir_is_overwritten_before_its_copies);
}

pub fn heir_is_overwritten_before_its_copies(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    (cold.iter()).for_each(|&key| assert!(room::grow_at_once(world, key)));
    world.obstruct(Fate::Lost, FOREVER, is_takeover_copy);
    world.kill(room::master_of(world, cold[0]));
    world.run_for(SECOND * 3);
    let began = world.now;
    for _ in 0..400 {
        let key = cold[world.rng.usize(..cold.len())];
        room::grow_at_once(world, key);
        if world.now - began > SECOND * 2 {
            Promise::Limits.fail("overwrites wait for the copies");
        }
    }
    world.heal_network();
    room::shrink(world, cold);
}

#[test]
fn the_unfinished_copies_of_a_dead_heir_are_given_back() {
    play_with(one_slot, heir_dies_in_the_middle_of_its_copies);
}

/// The slot has about 100 segments.
pub fn one_slot(seed: u64) -> Setup {
    Setup {
        cold_keys: 1000,
        slots_used: 1,
        ..setup(seed)
    }
}

pub fn heir_dies_in_the_middle_of_its_copies(world: &mut World) {
    let subject = world.subject();
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    let log = world.observer.log_of(heir).expect("it has a log");
    await_copies(world, 150, |it| it == heir);
    world.obstruct(Fate::Lost, FOREVER, is_takeover_copy);
    world.run_for(SECOND / 4);
    assert!(segments_on_disks(world, log) > 100);
    world.kill(heir);
    world.run_for(SECOND * 8);
    let left = segments_on_disks(world, log);
    assert!(is_needed(world, log));
    if left > 20 {
        Promise::Limits.fail(format!("a log that has no key keeps {left} segments"));
    }
    world.read_keys(|_| true);
}

/// What it had copied is gone when it wakes, and its memory has been compacted.
#[test]
fn an_heir_that_is_wrongly_declared_dead_in_the_middle_of_its_copies_wakes() {
    play_with(setup, |world| {
        let subject = world.subject();
        world.add_traffic();
        world.kill(subject.master);
        let heir = world.await_recovery_master(subject);
        await_copies(world, 24, |it| it == heir);
        world.isolate(&[heir], SECOND * 2);
        world.run_for(SECOND * 20);
        world.nodes().for_each(|id| world.kill(id));
    });
}

#[test]
fn an_heir_is_stopped_or_drained_in_the_middle_of_its_copies() {
    play_with(setup, |world| {
        let subject = world.subject();
        world.add_traffic();
        world.kill(subject.master);
        let heir = world.await_recovery_master(subject);
        await_copies(world, 24, |it| it == heir);
        match world.setup.seed % 2 {
            0 => world.stop(heir),
            _ => world.operator().drain(heir, false),
        }
        world.run_for(SECOND * 20);
        world.nodes().for_each(|id| world.kill(id));
    });
}

#[test]
fn disks_that_clients_have_filled_outlast_restarts_in_the_middle_of_the_copies() {
    play_with(setup, everything_restarts_again_and_again);
}

pub fn everything_restarts_again_and_again(world: &mut World) {
    give_room(world, world.nodes(), 170);
    grow_until_refused(world).expect("the disks fill before the memory does");
    for _ in 0..5 {
        world.everyone().for_each(|id| world.kill(id));
        world.end_faults();
        world.run_for(SECOND / 10);
        await_copies(world, 100, |_| true);
    }
    demand_all_freed(world);
    give_unlimited_room(world);
}

/// The disks are a third full, as the manual has them, and half full once they have all copies again.
#[test]
fn two_crashes_among_six_stop_no_write_on_disks_of_the_manuals_size() {
    play_with(setup, |world| {
        let subject = world.subject();
        let used: u64 = world
            .nodes()
            .map(|it| world.processes[it].disk.used_bytes())
            .sum();
        let capacity = used / 6 * 3 + 32 * world.setup.segment_bytes as u64;
        (world.nodes()).for_each(|it| world.processes[it].disk.capacity_bytes = Some(capacity));
        let victims = world.nodes().filter(|&it| it != subject.master).take(2);
        victims.for_each(|it| world.kill(it));
        for _ in 0..100 {
            world.run_for(SECOND / 5);
            let write = world.new_value(subject.key);
            let reply = world.try_at(subject.master, write);
            assert!(
                !reply.as_ref().is_some_and(|it| it.is_refusal()),
                "{reply:?}"
            );
        }
        demand_all_freed(world);
        give_unlimited_room(world);
    });
}

#[test]
fn a_log_that_cannot_be_replayed_does_not_keep_the_last_room() {
    play_with(eight_nodes, one_of_two_logs_cannot_be_replayed);
}

pub fn eight_nodes(seed: u64) -> Setup {
    Setup {
        nodes: 8,
        machines: 8,
        masters: 8,
        ..setup(seed)
    }
}

pub fn one_of_two_logs_cannot_be_replayed(world: &mut World) {
    let [stuck, other] = [0, 1].map(|it| world.observer.log_of(it).expect("it has a log"));
    for room in (64..112).rev().step_by(4) {
        let roomy = world.observer.map.up().filter(|it| !it.is_disk_low);
        for node in Vec::from_iter(roomy.map(|it| id_of(it.profile.peer_addr))) {
            give_room(world, node..node + 1, room);
        }
        world.run_for(SECOND * 4);
    }
    assert!(world.observer.map.up().all(|it| it.is_disk_low));
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        matches!(it.message, Message::Master(ToMaster::Manifest { source, .. }) if source == stuck)
    });
    [0, 1].into_iter().for_each(|it| world.kill(it));
    if !world.run_until(SECOND * 60, |it| !is_needed(it, other)) {
        Promise::Recovery.fail("a log waits for one that cannot be finished");
    }
    assert!(is_needed(world, stuck));
    give_unlimited_room(world);
}

/// Clients write until they are refused, which they are only when the disks are nearly full.
fn fill_disks(world: &mut World) {
    give_room(world, world.nodes(), 260);
    world.run_for(SECOND * 4);
    assert!(world.observer.map.up().all(|it| !it.is_disk_low));
    grow_until_refused(world).expect("the disks fill before the memory does");
}

fn demand_deletes(world: &mut World, keys: impl Iterator<Item = usize>) {
    for key in keys {
        let master = world.observer.owner(world.workload.keys[key].slot);
        let command = Command::Delete;
        let reply = world.try_at(master.expect("it has a master"), Request { key, command });
        if reply.as_ref().is_none_or(|it| it.is_refusal()) {
            Promise::Limits.fail(format!("a delete gets {reply:?}"));
        }
    }
}

fn segments_short(world: &mut World) -> u64 {
    let status = world.operator().status().expect("a coordinator answers");
    let healths = status.nodes.iter().filter_map(|it| it.health.as_ref());
    healths.map(|it| it.segments_short).sum()
}

#[test]
fn repairs_that_are_put_off_stop_neither_deletes_nor_the_copies_of_a_dead_log() {
    play_with(setup, |world| {
        give_room(world, world.nodes(), 90);
        world.run_for(SECOND * 4);
        copies_outlast_the_delay_of_repairs(world);
    });
}

#[test]
fn nor_do_they_on_disks_that_clients_have_filled() {
    play_with(setup, |world| {
        give_room(world, world.nodes(), 170);
        grow_until_refused(world).expect("the disks fill before the memory does");
        give_room(world, world.nodes(), 90);
        copies_outlast_the_delay_of_repairs(world);
    });
    play_with(setup, |world| {
        fill_disks(world);
        give_room(world, world.nodes(), 90);
        copies_outlast_the_delay_of_repairs(world);
    });
}

fn copies_outlast_the_delay_of_repairs(world: &mut World) {
    let is_fetch = |it: &Packet| matches!(&it.message, Message::Master(ToMaster::Fetch(it)) if it.purpose == Purpose::Replayed);
    world.obstruct(Fate::Lost, FOREVER, is_fetch);
    world.kill(0);
    world.run_for(SECOND * 25);
    world.heal_network();
    let mut cold = world.keys(|key| key.kind == KeyKind::Cold).into_iter();
    for _ in 0..20 {
        world.run_for(SECOND / 2);
        demand_deletes(world, cold.by_ref().take(10));
    }
    demand_all_freed(world);
    give_unlimited_room(world);
}

/// No disk has room for the dead log's copies. A master must still find the ones that have room for deletes.
#[test]
fn a_master_whose_copies_are_refused_leaves_the_fullest_disk() {
    play_with(setup, one_disk_is_fullest_while_copies_are_refused);
}

pub fn one_disk_is_fullest_while_copies_are_refused(world: &mut World) {
    let subject = world.subject();
    give_room(world, world.nodes(), 26);
    world.run_for(SECOND * 8);
    let victim = world.nodes().find(|&it| it != subject.master);
    world.kill(victim.expect("there are six"));
    world.run_for(SECOND * 20);
    give_room(world, world.nodes(), 25);
    let fullest = world.subject_of(subject.key).backups[0];
    give_room(world, fullest..fullest + 1, 20);
    world.run_for(SECOND * 8);
    demand_deletes(world, [subject.key].into_iter());
    give_unlimited_room(world);
}

#[test]
fn disks_that_clients_have_filled_have_room_for_a_lost_node_and_then_for_a_crash() {
    play_with(setup, one_node_is_lost_and_another_crashes);
}

pub fn one_node_is_lost_and_another_crashes(world: &mut World) {
    fill_disks(world);
    world.kill(0);
    demand_all_freed(world);
    world.run_for(SECOND * 40);
    if segments_short(world) > 0 {
        Promise::Limits.fail("there is no room for the lost disk's replicas");
    }
    world.kill(1);
    demand_all_freed(world);
    give_unlimited_room(world);
}

#[test]
fn repairs_leave_the_room_for_the_next_dead_log() {
    play_with(eight_nodes, node_is_lost_on_fuller_disks);
}

/// Something else has filled the disks. They have room for the dead log or for the lost replicas, and not for both.
pub fn node_is_lost_on_fuller_disks(world: &mut World) {
    const COPIES_STOP_AT_SEGMENTS: u64 = 26;
    let segment_bytes = world.setup.segment_bytes as u64;
    let largest_log = |world: &World| {
        let digests = (world.observer.map.up()).filter_map(|it| world.observer.digest(it.log));
        let bytes = digests.map(|it| it.segments.iter().map(|it| u64::from(it.length)).sum());
        COPIES as u64 * bytes.fold(0, u64::max) / segment_bytes
    };
    let room = COPIES_STOP_AT_SEGMENTS + largest_log(world) * 18 / 10 / 7;
    give_room(world, world.nodes(), room);
    world.run_for(SECOND * 4);
    world.kill(0);
    demand_all_freed(world);
    world.run_for(SECOND * 30);
    let room = (1..8).map(|node| {
        let disk = &world.processes[node].disk;
        let free_bytes = disk.capacity_bytes.expect("it is set") - disk.used_bytes();
        (free_bytes / segment_bytes).saturating_sub(COPIES_STOP_AT_SEGMENTS)
    });
    let (room, needed) = (room.sum::<u64>(), largest_log(world));
    if room < needed {
        Promise::Limits.fail(format!("a log of {needed} segments has room for {room}"));
    }
    give_unlimited_room(world);
}

/// The four that are left would each have to hold twice as much.
#[test]
#[should_panic = "the copies are stuck"]
fn known_bug_a_dead_log_stays_once_several_lost_nodes_have_left_filled_disks_no_room() {
    play_with(eight_nodes, |world| {
        fill_disks(world);
        for node in 0..4 {
            world.kill(node);
            demand_all_freed(world);
            world.run_for(SECOND * 30);
        }
        give_unlimited_room(world);
    });
}

fn is_drop_of_sources(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Message::Coordinator(ToCoordinator::DropSources { .. })
    )
}

#[test]
fn copies_finish_on_well_filled_disks_after_restarts_of_everything_in_a_row() {
    play_with(much_data, |world| restart_in_a_row(world, 3));
    play_with(much_data, restarts_come_just_as_the_copies_end);
}

pub fn restarts_come_just_as_the_copies_end(world: &mut World) {
    restart_in_a_row(world, 5);
}

/// Each restart but the last is cut short by the next, just before its old logs would be freed.
fn restart_in_a_row(world: &mut World, count: usize) {
    give_room(world, world.nodes(), 120);
    grow_until_refused(world).expect("the disks fill before the memory does");
    let restart = |world: &mut World| {
        world.everyone().for_each(|id| world.kill(id));
        world.end_faults();
    };
    for _ in 1..count {
        restart(world);
        world.obstruct(Fate::Lost, FOREVER, is_drop_of_sources);
        world.run_for(SECOND * 20);
    }
    restart(world);
    demand_all_freed_within(world, SECOND * 60);
    give_unlimited_room(world);
}

/// The next heir has read both logs, and gets no copy of its own. So the dead heir's must do for the one after it.
#[test]
fn the_copies_of_an_heir_that_could_not_report_them_stand_in_for_its_source() {
    play_with(one_slot, heir_dies_before_it_reports_its_copies);
}

pub fn heir_dies_before_it_reports_its_copies(world: &mut World) {
    let subject = world.subject();
    world.add_traffic();
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == heir && is_drop_of_sources(it)
    });
    await_copies(world, 1, |it| it == heir);
    world.run_for(SECOND * 3);
    world.obstruct(Fate::Lost, FOREVER, is_takeover_copy);
    match world.setup.seed % 2 {
        0 => world.kill(heir),
        _ => world.isolate(&[heir], SECOND * 2),
    }
    world.run_for(SECOND * 10);
    assert!(!is_needed(world, subject.log));
    // A killed heir cannot free its own replicas.
    let is_killed = |node| node == heir && world.setup.seed.is_multiple_of(2);
    let running = world.nodes().filter(|&it| !is_killed(it));
    assert_eq!(segments_at(world, running, subject.log), 0);
    world.nodes().for_each(|id| world.kill(id));
}

#[test]
fn unfinished_copies_do_not_stand_in_for_a_source() {
    play_with(one_slot, two_heirs_die_before_their_copies_end);
}

pub fn two_heirs_die_before_their_copies_end(world: &mut World) {
    let subject = world.subject();
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    await_copies(world, 30, |it| it == heir);
    world.obstruct(Fate::Lost, FOREVER, is_takeover_copy);
    let inherited = world.subject_of(subject.key);
    world.fill_heads(inherited, 2);
    world.kill(heir);
    world.run_for(SECOND * 10);
    world.nodes().for_each(|id| world.kill(id));
}

/// Such a node is no juror, and has no replica. Its next inventory would free the file too, but much later.
#[test]
fn a_node_that_keeps_only_a_key_directory_of_a_log_hears_of_its_retirement() {
    let keepers_seen = std::cell::Cell::new(0);
    play(16, |world| {
        let subject = world.subject();
        world.fill_heads(subject, 3);
        world.run_for(SECOND * 8);
        let files = |world: &World, node: Id| {
            let keys =
                (world.processes[node].disk.files()).filter_map(|it| Key::from_file_name(it.0));
            Vec::from_iter(keys.filter(|it| it.log == subject.log))
        };
        let keeps_only = |keys: Vec<Key>| {
            !keys.is_empty() && keys.iter().all(|it| it.segment.described().is_some())
        };
        let keepers = Vec::from_iter(world.nodes().filter(|&it| keeps_only(files(world, it))));
        world.kill(subject.master);
        world.await_sent(|it| {
            matches!(it.message, Message::Backup(ToBackup::Retired { log, .. }) if log == subject.log)
        });
        world.run_for(SECOND / 10);
        keepers_seen.update(|it| it + keepers.len());
        (keepers.into_iter()).for_each(|it| assert_eq!(files(world, it), []));
    });
    assert!(keepers_seen.get() > 0);
}
