//! The rules about how much disk and memory may be used.

use crate::bystanders::longest_write;
use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_protocol::message::{Message::Backup, Purpose, ToBackup};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::ops::Range;

#[test]
fn backups_keep_to_the_disk_limit() {
    play_with(slow_disks, recovery_on_slow_disks);
}

#[test]
fn garbage_on_disk_stays_small() {
    play_with(races::setup, one_key_is_overwritten_for_long);
}

#[test]
fn a_full_cluster_has_room_for_two_dead_masters() {
    play_with(small_memories, cluster_is_filled_and_loses_two_masters);
}

#[test]
fn writes_to_settled_keys_leave_room_for_the_rest_of_a_full_master() {
    let setup = |seed| Setup {
        memory_bytes: 128 << 10,
        cold_keys: 200,
        crowded: true,
        absorb: 0,
        ..races::setup(seed)
    };
    play_with(setup, |world| {
        let hot = world.keys(|key| key.kind == KeyKind::String);
        hot.iter().for_each(|&key| world.set(key));
        let subject = world.subject();
        let grow = |world: &mut World, master, key| {
            let command = Command::Set(world.workload.values.issue(800));
            world.try_at(master, Request { key, command });
        };
        world
            .keys(|key| key.kind == KeyKind::Cold)
            .into_iter()
            .for_each(|key| grow(world, subject.master, key));
        hot.iter().for_each(|&key| world.set(key));

        let segments = world
            .observer
            .digest(subject.log)
            .expect("it has a head")
            .segments;
        let old = segments
            .iter()
            .map(|segment| segment.highest_seq)
            .max()
            .expect("the log is long")
            .0
            - 50;
        world.lose_reads(move |read| read.segment.highest_seq.0 < old);
        world.kill(subject.master);
        let recovery_master = world.await_recovery_master(subject);
        hot.iter()
            .for_each(|&key| grow(world, recovery_master, key));
    });
}

#[test]
fn reads_go_on_when_every_disk_fills_up() {
    play_with(
        |seed| Setup {
            memory_bytes: 512 << 10,
            absorb: 0,
            ..small_memories(seed)
        },
        |world| {
            give_room(world, world.nodes(), 48);
            let refusal = grow_until_refused(world).expect("the disks fill before the memory does");
            assert!(refusal.is_error("TRYAGAIN"), "{refusal:?}");
            // Each restart leaves one more generation of logs, and there is no room for copying
            // them.
            for _ in 0..3 {
                world.read_keys(|key| key.kind == KeyKind::String);
                world.cut_all_power();
                world.end_faults();
                world.run_for(SECOND * 10);
            }
            world.read_keys(|_| true);
            world
                .nodes()
                .for_each(|node| world.processes[node].disk.capacity_bytes = None);
        },
    );
}

#[test]
fn deleting_keys_frees_full_disks() {
    let setup = |seed| Setup {
        memory_bytes: 512 << 10,
        absorb: 0,
        ..small_memories(seed)
    };
    play_with(setup, |world| {
        let key = world.subject().key;
        give_room(world, world.nodes(), 48);
        let refusal = grow_until_refused(world).expect("the disks fill before the memory does");
        assert!(refusal.is_error("TRYAGAIN"), "{refusal:?}");
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        cold.into_iter().for_each(|key| world.delete(key));
        world.run_for(SECOND * 10);
        for node in world.nodes() {
            let disk = &world.processes[node].disk;
            let free_bytes = disk.capacity_bytes.expect("it is set") - disk.used_bytes();
            assert!(free_bytes >= 32 * world.setup.segment_bytes as u64);
        }
        world.set(key);
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

/// Something else has filled the disks, so the dead master's data has no room for its new copies.
#[test]
fn after_a_crash_on_full_disks_deletes_are_taken_and_free_them() {
    play_with(much_data, |world| {
        let subject = world.subject();
        grow_until_refused(world);
        give_room(world, world.nodes(), 30);
        world.run_for(SECOND * 8);
        world.kill(subject.master);
        world.run_for(SECOND * 25);
        world.start(subject.master);
        world.run_for(SECOND * 20);
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        cold.into_iter().for_each(|key| world.delete(key));
        world.run_for(SECOND * 20);
        world.set(subject.key);
        give_unlimited_room(world);
    });
}

#[test]
fn disks_that_clients_have_filled_have_room_for_a_restart_of_everything() {
    restart_everything_on_full_disks(|_| {});
}

/// Clients try again as soon as the nodes are back. On real disks, that is minutes before the copies end.
#[test]
fn nor_do_clients_take_that_room_during_the_restart() {
    restart_everything_on_full_disks(|world| {
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(&it.message, Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed)
        });
        world.run_for(SECOND * 5);
        for key in world.keys(|key| key.kind == KeyKind::Cold) {
            world.run_for(SECOND / 200);
            let master = world.observer.owner(world.workload.keys[key].slot);
            let command = Command::Set(world.workload.values.issue(800));
            world.try_at(master.expect("it has a master"), Request { key, command });
        }
        world.heal_network();
    });
}

fn restart_everything_on_full_disks(meanwhile: fn(&mut World)) {
    play_with(much_data, |world| {
        let key = world.subject().key;
        give_room(world, world.nodes(), 120);
        grow_until_refused(world).expect("the disks fill before the memory does");
        world.everyone().for_each(|id| world.kill(id));
        world.end_faults();
        meanwhile(world);
        world.run_for(SECOND * 30);
        let mut assignments = world.observer.map.assignments();
        assert!(
            assignments.all(|it| it.sources.is_empty()),
            "the copies are stuck"
        );
        drop(assignments);
        world.delete(key);
        give_unlimited_room(world);
    });
}

pub fn much_data(seed: u64) -> Setup {
    Setup {
        memory_bytes: 512 << 10,
        absorb: 0,
        ..small_memories(seed)
    }
}

pub fn give_unlimited_room(world: &mut World) {
    for node in world.nodes() {
        world.processes[node].disk.capacity_bytes = None;
    }
}

#[test]
fn writes_resume_on_disks_that_get_back_the_room_that_they_had() {
    play(6, |world| {
        let subject = world.subject();
        for (room, is_refused) in [(36, false), (30, true), (36, false)] {
            give_room(world, world.nodes(), room);
            world.run_for(SECOND * 8);
            let write = world.new_value(subject.key);
            let reply = world.try_at(subject.master, write).expect("it answers");
            assert_eq!(reply.is_refusal(), is_refused, "{room}: {reply:?}");
        }
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

/// The rest of the room is for the cleaner's copies, and for the heads that reads need.
#[test]
fn deletes_leave_the_last_of_the_disks_alone() {
    play_with(small_memories, |world| {
        let key = world.subject().key;
        give_room(world, world.nodes(), 20);
        world.run_for(SECOND * 8);
        let (master, command) = (world.subject_of(key).master, Command::Delete);
        let reply = world.try_at(master, Request { key, command });
        assert!(reply.expect("it answers").is_error("TRYAGAIN"));
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

#[test]
fn with_full_disks_deletes_are_still_taken() {
    let setup = |seed| Setup {
        memory_bytes: 512 << 10,
        absorb: 0,
        ..small_memories(seed)
    };
    play_with(setup, |world| {
        let key = world.subject().key;
        give_room(world, world.nodes(), 30);
        world.run_for(SECOND * 8);
        let master = world.subject_of(key).master;
        let write = world.new_value(key);
        let refusal = world.try_at(master, write).expect("it answers");
        assert!(refusal.is_error("TRYAGAIN"), "{refusal:?}");
        let command = Command::Delete;
        let reply = world
            .try_at(master, Request { key, command })
            .expect("it answers");
        assert!(!reply.is_refusal(), "the delete was refused: {reply:?}");
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

/// Four other backups have the room.
#[test]
fn one_fuller_disk_among_full_disks_does_not_refuse_a_masters_deletes() {
    delete_beside_one_fuller_disk(small_memories);
}

/// Of five nodes in four racks, three are alone in theirs.
#[test]
#[should_panic(expected = "the delete was refused")]
fn known_bug_a_fuller_disk_that_a_head_needs_for_its_rack_refuses_deletes() {
    delete_beside_one_fuller_disk(|seed| Setup {
        racks: Some(4),
        ..Setup::plain(seed, 5)
    });
}

fn delete_beside_one_fuller_disk(setup: fn(u64) -> Setup) {
    play_with(setup, |world| {
        let key = world.subject().key;
        give_room(world, world.nodes(), 30);
        world.run_for(SECOND * 8);
        let subject = world.subject_of(key);
        give_room(world, subject.backups[0]..subject.backups[0] + 1, 20);
        world.run_for(SECOND * 8);
        let command = Command::Delete;
        let reply = world.try_at(subject.master, Request { key, command });
        let reply = reply.expect("it answers");
        assert!(!reply.is_refusal(), "the delete was refused: {reply:?}");
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

/// Each new head takes room on three disks. Only two disks have room for deletes, so none can help.
#[test]
fn a_master_seldom_changes_its_head_in_a_vain_search_for_room() {
    play(10, |world| {
        let subject = world.subject();
        give_room(world, world.nodes(), 20);
        for backup in &subject.backups[..2] {
            give_room(world, *backup..backup + 1, 30);
        }
        world.run_for(SECOND * 8);
        let head = |world: &World| {
            world
                .observer
                .head(subject.log)
                .expect("it has one")
                .open
                .segment
                .0
        };
        let (first, key, mut refused) = (head(world), subject.key, 0);
        for _ in 0..40 {
            let command = Command::Delete;
            let reply = world.try_at(subject.master, Request { key, command });
            refused += usize::from(reply.expect("it answers").is_error("TRYAGAIN"));
            let reply = world.try_get_at(subject.master, key);
            assert!(reply.is_some_and(|it| it.error().is_none()));
            world.run_for(SECOND / 2);
        }
        assert_eq!(refused, 40);
        let changes = head(world) - first;
        assert!(changes < 20, "{changes}");
        world
            .nodes()
            .for_each(|node| world.processes[node].disk.capacity_bytes = None);
    });
}

#[test]
fn a_disk_that_is_nearly_full_is_spared_and_holds_up_no_write() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        let disk_low = subject.backups[0];
        give_room(world, disk_low..disk_low + 1, 30);
        world.run_for(SECOND * 8);
        for _ in 0..20 {
            world.fill_heads(subject, 1);
            assert!(!world.subject_of(subject.key).backups.contains(&disk_low));
        }
    });
}

#[test]
fn a_disk_that_is_nearly_full_is_left_without_a_coordinator_too() {
    play_with(races::setup, |world| {
        world.coordinators().for_each(|id| world.kill(id));
        let subject = world.subject();
        give_room(world, subject.backups[0]..subject.backups[0] + 1, 30);
        world.run_for(SECOND * 8);
        world.fill_heads(subject, 5);
    });
}

#[test]
fn a_new_head_is_left_at_once_if_one_of_its_disks_turns_out_nearly_full() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        // No coordinator tells the master of the disk.
        world.trouble_store(1, FOREVER);
        let is_other = |it: &Id| *it != subject.master && !subject.backups.contains(it);
        let full = world.nodes().find(is_other).expect("there are spares");
        give_room(world, full..full + 1, 30);
        let longest = longest_write(world, subject.key, SECOND * 12);
        assert!(longest <= SECOND / 40, "{longest:?}");
    });
}

#[test]
fn a_dead_log_is_copied_and_freed_without_delay_while_a_disk_is_nearly_full() {
    play_with(crate::failback::setup, |world| {
        let subject = world.subject();
        give_room(world, subject.backups[0]..subject.backups[0] + 1, 30);
        world.run_for(SECOND * 10);
        world.kill(subject.master);
        world.run_for(SECOND * 8);
        let status = world.operator().status().expect("a coordinator answers");
        let copied = Vec::from_iter(status.recoveries.iter().map(|it| it.copied.is_some()));
        assert_eq!(copied, [true]);
    });
}

pub fn give_room(world: &mut World, nodes: Range<Id>, segments: u64) {
    for node in nodes {
        let disk = &mut world.processes[node].disk;
        disk.capacity_bytes = Some(disk.used_bytes() + segments * world.setup.segment_bytes as u64);
    }
}

pub fn grow_until_refused(world: &mut World) -> Option<Reply> {
    world
        .keys(|key| key.kind == KeyKind::Cold)
        .into_iter()
        .find_map(|key| {
            let master = world
                .observer
                .owner(world.workload.keys[key].slot)
                .expect("it has a master");
            let command = Command::Set(world.workload.values.issue(800));
            world.run_for(SECOND / 50);
            world
                .try_at(master, Request { key, command })
                .filter(Reply::is_refusal)
        })
}

pub fn slow_disks(seed: u64) -> Setup {
    Setup {
        disk_rate: 200_000,
        cold_keys: 200,
        ..races::setup(seed)
    }
}

pub fn small_memories(seed: u64) -> Setup {
    Setup {
        memory_bytes: 128 << 10,
        cold_keys: 1200,
        slots_used: 1000,
        value_bytes_max: 8,
        ..Setup::plain(seed, 6)
    }
}

/// A recovery keeps within the disk limit (rule: heads-go-first).
pub fn recovery_on_slow_disks(world: &mut World) {
    let subject = world.subject();
    world.kill(subject.master);
    let moved = |world: &World| {
        world
            .nodes()
            .map(|node| world.processes[node].disk.bytes_moved)
            .collect::<Vec<_>>()
    };
    for _ in 0..20 {
        let before = moved(world);
        world.run_for(SECOND / 10);
        let most = moved(world)
            .iter()
            .zip(before)
            .map(|(after, before)| after - before)
            .max();
        // A tenth of a second's worth, a saved-up fiftieth, and on each lane one chunk at either
        // end.
        if most > Some(world.setup.disk_rate * 12 / 100 + 6 * 4096) {
            Promise::Limits.fail(format!("a disk moved {most:?} bytes in 100 ms"));
        }
    }
}

/// What a recovery has to read does not grow with the writes (rule: garbage-is-bounded).
pub fn one_key_is_overwritten_for_long(world: &mut World) {
    let subject = world.subject();
    let on_disk = |world: &World| {
        let segments = world
            .observer
            .digest(subject.log)
            .expect("it has a head")
            .segments;
        segments
            .iter()
            .map(|segment| segment.length as usize)
            .sum::<usize>()
    };
    let at_first = on_disk(world) + world.setup.segment_bytes;
    world.fill_heads(subject, 40);
    world.run_for(SECOND);
    if on_disk(world) > at_first + at_first / 4 + 3 * world.setup.segment_bytes {
        Promise::Limits.fail(format!(
            "the log has grown from {at_first} to {} bytes",
            on_disk(world)
        ));
    }
}

/// A full cluster still has room for the keys of two masters (rule: room-for-failures).
pub fn cluster_is_filled_and_loses_two_masters(world: &mut World) {
    let cold = fill_until_refused(world);
    (0..2).for_each(|node| world.kill(node));
    world.read_keys(|_| true);
    cold.into_iter().for_each(|key| world.delete(key));
}

/// Tries to enlarge every cold key, and returns them.
pub fn fill_until_refused(world: &mut World) -> Vec<usize> {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let mut refused = 0;
    for &key in &cold {
        let master = world
            .observer
            .owner(world.workload.keys[key].slot)
            .expect("it has a master");
        let command = Command::Set(world.workload.values.issue(800));
        refused += usize::from(
            world
                .try_at(master, Request { key, command })
                .as_ref()
                .is_some_and(Reply::is_refusal),
        );
        world.run_for(SECOND / 50);
    }
    assert!(refused > 0);
    cold
}
