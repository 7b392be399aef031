//! Each script sets up the race that one rule is there to win. The world's checks judge the
//! outcome.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::LogId;
use scatterback_protocol::disk::{DiskLane, Durability};
use scatterback_protocol::message::Message::{Backup, Coordinator, Master, Node};
use scatterback_protocol::message::{Open, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};
use std::time::Duration;

/// The cluster follows most of its clocks once each node has had a turn.
const TIME_TO_FOLLOW_CLOCKS: Duration = Duration::from_millis(200);

/// One slot has all the keys, so that a script knows where each write goes.
pub fn setup(seed: u64) -> Setup {
    Setup {
        slots_used: 1,
        ..Setup::plain(seed, 9)
    }
}

pub fn setup_in_memory(seed: u64) -> Setup {
    Setup {
        durability: Durability::Memory,
        ..setup(seed)
    }
}

/// So little data that a master which gives it away sees no need to clean.
pub fn setup_nearly_empty(seed: u64) -> Setup {
    Setup {
        hot_keys: 1,
        cold_keys: 4,
        value_bytes_max: 200,
        ..setup(seed)
    }
}

macro_rules! tests {
    ($($script:ident),*) => {
        mod won {$(
            #[test]
            fn $script() {
                super::play_with(super::setup, super::$script);
            }
        )*}
    };
}

tests!(
    master_wrongly_declared_dead_is_asked_at_once,
    zombie_wakes_after_its_backups_restarted,
    zombie_wakes_after_its_backups_restarted_and_gets_no_map,
    zombie_opens_a_head_where_it_is_not_sealed,
    zombie_is_renewed_by_its_new_head_alone,
    write_reaches_its_backups_after_the_seal,
    abandoned_head_stays_open_while_the_one_before_is_closed,
    open_is_repeated_to_a_wiped_backup,
    only_backup_with_the_chosen_end_is_wiped,
    two_old_disks_show_a_freed_head,
    three_backups_that_were_cut_off_answer_first,
    two_replicas_of_the_head_are_rotten,
    cleaner_runs_while_nothing_can_be_saved,
    recovery_master_deletes_a_key_and_dies_before_dropping_its_source,
    recovery_masters_die_one_after_another,
    watched_slot_leaves_and_returns,
    key_is_read_behind_an_unsaved_write_during_replay,
    source_loses_one_disk_after_another,
    power_is_lost_while_only_the_journal_is_synced,
    power_is_lost_while_only_the_journal_names_the_head,
    power_is_lost_after_the_journals_have_rotted,
    slot_is_migrated_with_an_unsaved_write_and_both_sides_die,
    segment_becomes_unreadable_after_serving_began
);

#[test]
fn power_is_lost_everywhere_before_a_sync() {
    play_with(setup_in_memory, power_is_lost_everywhere);
}

#[test]
fn a_slot_that_returns_revives_no_deleted_keys() {
    play_with(setup_nearly_empty, slot_moves_away_loses_keys_and_returns);
}

pub fn is_data(packet: &Packet) -> bool {
    matches!(&packet.message, Backup(ToBackup::Append(append)) if !append.records.is_empty())
}

/// Only these backups hear that the log is sealed.
fn limit_seal(world: &mut World, dead: LogId, to: &[Id]) {
    let to = to.to_vec();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        matches!(packet.message, Backup(ToBackup::Seal { log, .. }) if log == dead)
            && !to.contains(&packet.to)
    });
}

fn keep_sources(world: &mut World) {
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Coordinator(ToCoordinator::DropSources { .. })
        )
    });
}

pub fn have_wrongly_declared_dead(world: &mut World, subject: Subject) {
    world.hint(world.active_coordinator(), subject.master, true);
    world.await_death(subject.log);
}

/// The write replaces nothing in memory, but the key does have a saved value, in the dead log.
pub fn key_is_read_behind_an_unsaved_write_during_replay(world: &mut World) {
    let subject = world.subject();
    let chunks_come_at = world.now + SECOND;
    world.obstruct(Fate::Held, SECOND, |packet| {
        matches!(packet.message, Master(ToMaster::Chunk(_)))
    });
    world.kill(subject.master);
    let recovery_master = world.await_recovery_master(subject);
    world.run_for(chunks_come_at - world.now - SECOND / 100);
    world.obstruct(Fate::Held, SECOND / 10, is_data);
    let write = world.new_value(subject.key);
    world.begin_at(recovery_master, write);
    world.run_for(SECOND / 25);
    world.try_get_at(recovery_master, subject.key);
}

pub fn master_wrongly_declared_dead_is_asked_at_once(world: &mut World) {
    let subject = world.subject();
    world.isolate(&[subject.master], FOREVER);
    watch_leases(world, subject);
    have_wrongly_declared_dead(world, subject);
    world.await_recovery_master(subject);
    world.set(subject.key);
    world.try_get_at(subject.master, subject.key);
}

/// A read that waits for a confirmation would not show that two leases overlap.
pub fn watch_leases(world: &mut World, subject: Subject) {
    world.watched_slot = Some(world.workload.keys[subject.key].slot);
}

pub fn zombie_wakes_after_its_backups_restarted(world: &mut World) {
    let subject @ Subject {
        key,
        master,
        log,
        backups,
    } = world.subject();
    let coordinators = world.coordinators();
    world.run_for(SECOND / 100);
    world.pause(master, Step::Receive, FOREVER);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        matches!(packet.message, Backup(ToBackup::Retired { log: it, .. }) if it == log)
            || packet.to == master && coordinators.contains(&packet.from)
    });
    world.await_recovery_master(subject);
    world.set(key);
    world.run_for(SECOND);
    for backup in backups {
        world.cut_power(backup);
        world.start(backup);
    }
    world.run_for(SECOND);
    world.resume(master);
    world.run_for(SECOND / 100);
    world.try_get_at(master, key);
}

/// Otherwise other nodes tell it of its death before its old backups can answer.
pub fn zombie_wakes_after_its_backups_restarted_and_gets_no_map(world: &mut World) {
    let master = world.subject().master;
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.to == master && matches!(packet.message, Node(ToNode::Map { .. }))
    });
    zombie_wakes_after_its_backups_restarted(world);
}

pub fn zombie_opens_a_head_where_it_is_not_sealed(world: &mut World) {
    let subject @ Subject {
        key,
        master,
        log,
        backups,
    } = world.subject();
    limit_seal(world, log, &backups);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_about_heads = matches!(packet.message, Master(_));
        packet.to == master && (backups.contains(&packet.from) || !is_about_heads)
    });
    have_wrongly_declared_dead(world, subject);
    world.run_for(SECOND / 2);
    let write = world.new_value(key);
    world.try_at(master, write);
    // The slots may return to the zombie's memory, which would hide that the write was lost.
    let heir = world.await_recovery_master(subject);
    world.try_get_at(heir, key);
}

/// The master hears nothing but acks, so it would pass one on to its client.
pub fn write_reaches_its_backups_after_the_seal(world: &mut World) {
    let subject @ Subject {
        key, master, log, ..
    } = world.subject();
    world.run_for(SECOND / 100);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        matches!(packet.message, Backup(ToBackup::Retired { log: it, .. }) if it == log)
            || packet.to == master && !matches!(packet.message, Master(ToMaster::Ack { .. }))
    });
    have_wrongly_declared_dead(world, subject);
    world.run_for(SECOND / 100);
    let write = world.new_value(key);
    world.try_at(master, write);
    let heir = world.await_recovery_master(subject);
    world.try_get_at(heir, key);
}

pub fn zombie_is_renewed_by_its_new_head_alone(world: &mut World) {
    let subject @ Subject {
        master, backups, ..
    } = world.subject();
    let coordinators = world.coordinators();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_cut_off = |peer: Id| backups.contains(&peer) || coordinators.contains(&peer);
        packet.to == master && is_cut_off(packet.from)
            || packet.from == master && is_cut_off(packet.to)
    });
    world.run_for(SECOND / 5);
    let new_backups = world.subject_of(subject.key).backups;
    let others: Vec<Id> = world
        .nodes()
        .filter(|node| !new_backups.contains(node))
        .collect();
    limit_seal(world, subject.log, &others);

    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.to == master && matches!(packet.message, Master(ToMaster::Sealed { .. }))
    });
    have_wrongly_declared_dead(world, subject);
    let recovery_master = world.await_recovery_master(subject);
    let write = world.new_value(subject.key);
    world.try_at(recovery_master, write);
    world.try_get_at(master, subject.key);
}

#[test]
fn an_abandoned_head_without_spares_is_not_counted_past() {
    let setup = |seed| crate::stage::without_spares(setup(seed));
    crate::stage::play_with(
        setup,
        abandoned_head_stays_open_while_the_one_before_is_closed,
    );
}

pub fn abandoned_head_stays_open_while_the_one_before_is_closed(world: &mut World) {
    let subject @ Subject {
        key,
        master,
        log,
        backups,
    } = world.subject();
    let first = world
        .observer
        .head(log)
        .expect("it has a head")
        .open
        .segment;
    let closes = move |packet: &Packet| match packet.message {
        Backup(ToBackup::Close {
            log: closed,
            segment,
        }) if closed == log => Some(segment.id),
        _ => None,
    };
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let asks = matches!(
            packet.message,
            Coordinator(ToCoordinator::RaiseMinOpenSegment { .. })
        );
        asks && packet.from == master || closes(packet).is_some_and(|id| id > first)
    });
    world.obstruct(Fate::Held, SECOND / 20, move |packet| {
        closes(packet).is_some()
    });
    world.hint(master, backups[0], false);
    world.run_for(SECOND / 50);
    let abandoned = world.subject_of(key).backups;
    world.hint(master, abandoned[0], false);
    let write = world.new_value(key);
    world.try_at(master, write);
    let newest = world.subject_of(key).backups;
    let others: Vec<Id> = world
        .nodes()
        .filter(|node| !newest.contains(node))
        .collect();
    limit_seal(world, log, &others);
    world.kill(subject.master);
    world.run_for(SECOND);
}

pub fn open_is_repeated_to_a_wiped_backup(world: &mut World) {
    let Subject {
        master,
        log,
        backups: [wiped, second, third],
        ..
    } = world.subject();
    let open = world
        .observer
        .head(log)
        .expect("it has a head")
        .open
        .clone();
    let packet = world.await_sent(|packet| (packet.from, packet.to) == (master, wiped));
    let incarnation = world.observer.log_of(wiped).expect("it is a member");
    limit_seal(world, log, &[]);
    world.kill(master);
    world.wipe(wiped);
    world.start(wiped);
    world.run_for(SECOND);
    let message = ToBackup::Open(Open {
        incarnation,
        ..open
    })
    .into();
    world.transmit(Box::new(Packet { message, ..packet }));
    world.run_for(SECOND / 10);
    world.heal_network();
    let others: Vec<Id> = world
        .nodes()
        .filter(|node| ![second, third].contains(node))
        .collect();
    limit_seal(world, log, &others);
    world.run_for(SECOND);
}

pub fn only_backup_with_the_chosen_end_is_wiped(world: &mut World) {
    let Subject {
        key,
        master,
        log,
        backups: [only, second, third],
    } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        is_data(packet) && packet.from == master && packet.to != only
    });
    let write = world.new_value(key);
    world.begin_at(master, write);
    world.run_for(SECOND / 200);
    let others: Vec<Id> = world
        .nodes()
        .filter(|node| ![second, third].contains(node))
        .collect();
    limit_seal(world, log, &others);
    world.lose_reads(|_| true);
    // The copies that were ordered before the end was recorded must be all that saves it.
    world.obstruct(Fate::Delayed(SECOND / 2), FOREVER, |packet| {
        matches!(packet.message, Backup(ToBackup::Fetch(_)))
    });
    world.kill(master);
    let counter = world.store.counter;
    world.await_sent(|packet| matches!(packet.message, Backup(ToBackup::Copy(_))));
    world.run_for(SECOND / 20);
    assert!(world.store.counter > counter);
    world.wipe(only);
}

/// They are a majority of the jury, so only the min open segment rules their head out.
pub fn three_backups_that_were_cut_off_answer_first(world: &mut World) {
    let Subject {
        key,
        master,
        log,
        backups,
    } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.from == master && backups.contains(&packet.to) && matches!(packet.message, Backup(_))
    });
    world.set(key);
    limit_seal(world, log, &backups);
    world.kill(master);
    world.run_for(SECOND * 2);
}

pub fn two_old_disks_show_a_freed_head(world: &mut World) {
    let subject @ Subject {
        master,
        log,
        backups: [first, second, third],
        ..
    } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Coordinator(ToCoordinator::RaiseMinOpenSegment { .. } | ToCoordinator::Reached { .. })
        )
    });
    let old_disks = [first, second].map(|backup| (backup, world.copy_disk(backup)));
    let holds_a_head = |world: &World| {
        world.processes[third]
            .disk
            .files()
            .any(|(name, _)| name.starts_with(&format!("{log}-")) && name.ends_with("head"))
    };
    for _ in 0..60 {
        if holds_a_head(world) {
            world.fill_heads(subject, 1);
        }
    }
    limit_seal(world, log, &[]);
    world.kill(master);
    for (backup, disk) in old_disks {
        world.replace_disk(backup, disk);
        world.start(backup);
    }
    world.run_for(SECOND);
    world.heal_network();
    limit_seal(world, log, &subject.backups);
    world.run_for(SECOND);
}

pub fn two_replicas_of_the_head_are_rotten(world: &mut World) {
    let Subject {
        master,
        log,
        backups,
        ..
    } = world.subject();
    let name = format!(
        "{log}-{}.head",
        world
            .observer
            .head(log)
            .expect("it has a head")
            .open
            .segment
    )
    .into();
    for &backup in &backups[..2] {
        let (_, bytes) = world.processes[backup]
            .disk
            .files()
            .find(|(other, _)| **other == name)
            .expect("it is there");
        // Within the last entry, and including its assignment: its own checksum would never be
        // looked at.
        (bytes.len() - 44..bytes.len()).for_each(|offset| world.flip_bit(backup, &name, offset));
    }
    world.kill(master);
}

pub fn cleaner_runs_while_nothing_can_be_saved(world: &mut World) {
    let Subject { master, .. } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, is_data);
    for key in world.keys(|key| key.kind == KeyKind::Cold || key.kind == KeyKind::String) {
        let write = world.new_value(key);
        world.begin_at(master, write);
    }
    world.run_for(SECOND * 2);
    world.kill(master);
}

pub fn recovery_master_deletes_a_key_and_dies_before_dropping_its_source(world: &mut World) {
    let subject = world.subject();
    keep_sources(world);
    world.kill(subject.master);
    world.await_recovery_master(subject);
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    cold.into_iter().for_each(|key| world.delete(key));
    for _ in 0..8 {
        let recovery_master = world.subject_of(subject.key);
        world.fill_heads(recovery_master, 3);
        world.run_for(SECOND / 4);
    }
    let recovery_master = world.subject_of(subject.key);
    world.kill(recovery_master.master);
}

pub fn recovery_masters_die_one_after_another(world: &mut World) {
    keep_sources(world);
    world.add_traffic();
    for _ in 0..4 {
        let subject = world.subject();
        world.kill(subject.master);
        world.start_after(subject.master, SECOND / 2);
        world.await_recovery_master(subject);
        world.run_for(SECOND / 2);
        world.read_keys(|_| true);
    }
    assert!(
        world
            .observer
            .map
            .assignments()
            .any(|assignment| assignment.sources.len() == 4)
    );
}

pub fn key_expires_and_its_next_master_has_a_slower_clock(world: &mut World) {
    let Subject { key, master, .. } = world.subject();
    let command = Command::SetExpiring(world.workload.values.issue(0), 60_000);
    world.try_at(master, Request { key, command });
    // The master's clock is about to be ahead by less than the others would contradict.
    world.run_for(SECOND * 58 + SECOND / 10);
    world.obstruct(Fate::Lost, FOREVER, is_data);
    // The log's own sweep must not come to the key first.
    world.pause(master, Step::Receive, SECOND / 20);
    world.hint(master, master, false);
    world.run_for(SECOND / 100);
    world.set_wall_clock(master, 1900);
    let reader = world.begin_at(master, world.workload.read(key));
    world.run_until(SECOND / 10, |world| world.is_done(reader));
    world.kill(master);
    let reader = world.begin(&[world.workload.read(key)]);
    world.finish(reader, SECOND * 20);
}

pub fn key_expires_while_writes_are_refused_and_the_clocks_go_back(world: &mut World) {
    let Subject { key, master, .. } = expiring_key_on_three_machines(world);
    set_all_clocks(world, 120_000);
    assert!(
        world
            .try_get_at(master, key)
            .is_some_and(|reply| reply.is_error("TRYAGAIN"))
    );
    world.run_for(SECOND / 2);
    assert_eq!(world.try_get_at(master, key), Some(Reply::Nil));
    world.kill(master);
}

pub fn all_clocks_but_one_run_ahead_while_writes_are_refused(world: &mut World) {
    let Subject { key, master, .. } = expiring_key_on_three_machines(world);
    let is_right = world.nodes().find(|&node| node != master);
    for id in world.everyone().filter(|&id| Some(id) != is_right) {
        world.set_wall_clock(world.processes[id].machine, 120_000);
    }
    world.operator().accept_time(120_000);
    world.run_for(TIME_TO_FOLLOW_CLOCKS);
    for _ in 0..3 {
        assert!(
            world
                .try_get_at(master, key)
                .is_some_and(|reply| reply.is_error("TRYAGAIN"))
        );
        world.run_for(SECOND);
    }
    world.end_faults();
    world.run_for(SECOND * 3);
    assert!(matches!(
        world.try_get_at(master, key),
        Some(Reply::Bulk(_))
    ));
}

/// Returns when the cluster's time has followed them.
pub fn set_all_clocks(world: &mut World, error_ms: i64) {
    for id in world.everyone() {
        world.set_wall_clock(world.processes[id].machine, error_ms);
    }
    world.operator().accept_time(error_ms);
    world.run_for(TIME_TO_FOLLOW_CLOCKS);
}

/// It has a minute to live. The other machines are drained, so that their clocks have no votes.
pub fn expiring_key_on_three_machines(world: &mut World) -> Subject {
    let subject @ Subject { key, master, .. } = world.subject();
    let command = Command::SetExpiring(world.workload.values.issue(0), 60_000);
    world.try_at(master, Request { key, command });
    for node in world.nodes().filter(|&node| node != master).skip(2) {
        world.kill(node);
    }
    world.run_for(SECOND * 3);
    for node in world.nodes().filter(|&node| node != master).skip(2) {
        world.operator().drain(node, false);
    }
    world.run_for(SECOND);
    subject
}

pub fn watched_slot_leaves_and_returns(world: &mut World) {
    let key = world.keys(|key| key.kind == KeyKind::Guarded)[0];
    let first = world.subject_of(key);
    let watcher = world.begin_at(
        first.master,
        Request {
            key,
            command: Command::WatchAndGet,
        },
    );
    assert_eq!(
        world.finish(watcher, SECOND),
        Some(Reply::Bulk(b"1".to_vec()))
    );
    world.isolate(&[first.master], SECOND);
    let mut owner = world.await_recovery_master(first);
    world.write_keys(|key| key.kind == KeyKind::Guarded);
    while owner != first.master {
        world.run_for(SECOND * 2);
        let subject = world.subject_of(key);
        world.kill(owner);
        world.start_after(owner, SECOND / 2);
        owner = world.await_recovery_master(subject);
    }
    world.run_for(SECOND);
    world.go_on(
        watcher,
        Request {
            key,
            command: Command::SetIfUntouched(2),
        },
    );
    world.finish(watcher, SECOND);
}

/// The first master's log still has the deleted keys, as garbage of an earlier assignment.
pub fn slot_moves_away_loses_keys_and_returns(world: &mut World) {
    let first = world.subject();
    world.operator().drain(first.master, false);
    let mut owner = world.await_recovery_master(first);
    world
        .keys(|key| key.kind == KeyKind::Cold)
        .into_iter()
        .for_each(|key| world.delete(key));
    // Only then can the tombstones go.
    world.run_for(scatterback_log::DATES_KEPT + SECOND);
    world.operator().drain(first.master, true);
    world.run_for(SECOND);
    while owner != first.master {
        let subject = world.subject();
        world.fill_heads(subject, 8);
        world.run_for(SECOND);
        world.operator().drain(owner, false);
        let recovery_master = world.await_recovery_master(subject);
        world.operator().drain(owner, true);
        owner = recovery_master;
    }
    world.run_for(SECOND);
    world.kill(owner);
}

pub fn slot_is_migrated_with_an_unsaved_write_and_both_sides_die(world: &mut World) {
    let Subject { key, master, .. } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        is_data(packet) || matches!(packet.message, Backup(ToBackup::Copy(_)))
    });
    let write = world.new_value(key);
    world.begin_at(master, write);
    world.run_for(SECOND / 100);
    world.operator().drain(master, false);
    let slot = world.workload.keys[key].slot;
    world.run_until(SECOND * 2, |world| {
        world.observer.owner(slot) != Some(master)
    });
    world.run_for(SECOND / 10);
    let recovery_master = world.observer.owner(slot).expect("nobody has died");
    world.try_get_at(recovery_master, key);
    [master, recovery_master]
        .into_iter()
        .for_each(|node| world.kill(node));
}

pub fn power_is_lost_while_only_the_journal_is_synced(world: &mut World) {
    for node in world.nodes() {
        world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Background), SECOND * 5);
    }
    (0..4).for_each(|_| world.write_keys(|key| key.kind == KeyKind::Cold));
    world.cut_all_power();
}

pub fn power_is_lost_while_only_the_journal_names_the_head(world: &mut World) {
    let subject = world.subject();
    world.run_for(SECOND * 3);
    for node in world.nodes() {
        world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Background), SECOND * 5);
    }
    world.hint(subject.master, subject.backups[0], false);
    world.run_for(SECOND / 20);
    world.set(subject.key);
    world.cut_all_power();
}

/// The damage is to records that are no longer needed, and the write comes after it.
pub fn power_is_lost_after_the_journals_have_rotted(world: &mut World) {
    let subject = world.subject();
    world.run_for(SECOND * 3);
    for node in world.nodes() {
        world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Background), SECOND * 5);
        for half in [0, world.setup.segment_bytes] {
            let offset = half + world.rng.usize(..24);
            world.flip_bit(node, &"journal".into(), offset);
        }
    }
    world.hint(subject.master, subject.backups[0], false);
    world.run_for(SECOND / 20);
    world.set(subject.key);
    world.cut_all_power();
}

pub fn source_loses_one_disk_after_another(world: &mut World) {
    let subject = world.subject();
    world.lose_reads(move |read| read.source == subject.log);
    world.kill(subject.master);
    for backup in subject.backups {
        world.run_for(SECOND * 6);
        world.wipe(backup);
        world.start(backup);
    }
}

pub fn segment_becomes_unreadable_after_serving_began(world: &mut World) {
    world.keep_heirs_cold();
    let subject = world.subject();
    world.fill_heads(subject, 1);
    world.run_for(SECOND);
    let subject @ Subject { key, log, .. } = world.subject();
    // It is newer than any cold key, so without it nothing can be said of those.
    let segments = world.observer.digest(log).expect("it has a head").segments;
    let newest = segments.iter().max_by_key(|segment| segment.highest_seq);
    let segment = newest.expect("a head was filled").id;
    world.lose_reads(move |read| (read.source, read.segment.id) == (log, segment));
    world.kill(subject.master);
    let recovery_master = world.await_recovery_master(subject);
    world.set(key);
    let holds_it = |node: &Id| {
        world.processes[*node].disk.files().any(|(name, _)| {
            name.starts_with(&format!("{log}-{segment}."))
                || name.starts_with(&format!("{log}-{segment}-"))
        })
    };
    let holders: Vec<Id> = world.nodes().filter(holds_it).collect();
    if holders.contains(&recovery_master) {
        return;
    }
    holders.into_iter().for_each(|holder| world.kill(holder));
    world.run_for(SECOND * 3);
    world.set(key);
    let cold = world.keys(|key| key.kind == KeyKind::Cold)[0];
    assert!(
        world
            .try_get_at(recovery_master, cold)
            .is_some_and(|reply| reply.is_error("UNAVAILABLE"))
    );
}

pub fn power_is_lost_everywhere(world: &mut World) {
    // Until the earlier segments are synced. Without them the log is incomplete, whatever is made
    // of its head.
    world.run_for(world.setup.timing.heartbeat() * 4);
    let key = world.subject().key;
    (0..20).for_each(|_| world.set(key));
    // Chance seldom takes the last write from all three disks, so in every other world they keep
    // nothing.
    for node in world.nodes().filter(|_| world.setup.seed.is_multiple_of(2)) {
        world.processes[node].disk.lose_unsynced(0, &mut world.rng);
    }
    world.cut_all_power();
    world.end_faults();
    world.operator().demand_recovery(true);
}

/// With too few machines a write can stay unsaved for long. That must not freeze a move of other
/// slots.
#[test]
fn a_move_does_not_wait_for_an_unsaved_write_to_another_slot() {
    let moves_seen = std::cell::Cell::new(0);
    crate::stage::play(5, |world| {
        let Subject { key, master, .. } = world.subject();
        let slot_of = |world: &World, key: usize| world.workload.keys[key].slot;
        let mut others = world.keys(|key| key.kind == KeyKind::Cold);
        others.retain(|&other| world.observer.owner(slot_of(world, other)) == Some(master));
        world.obstruct(Fate::Lost, FOREVER, is_data);
        let write = world.new_value(key);
        world.begin_at(master, write);
        world.run_for(SECOND / 100);
        world.operator().drain(master, false);
        world.run_for(SECOND);
        for other in others {
            let assignment_of = |key| {
                world
                    .observer
                    .map
                    .assignment_of(slot_of(world, key))
                    .map(|assignment| assignment.id)
            };
            let recovery_master = world
                .observer
                .owner(slot_of(world, other))
                .expect("nobody has died");
            if recovery_master != master && assignment_of(other) != assignment_of(key) {
                moves_seen.set(moves_seen.get() + 1);
                assert!(
                    world
                        .try_get_at(recovery_master, other)
                        .is_some_and(|reply| !reply.is_error(""))
                );
            }
        }
        world.operator().drain(master, true);
    });
    assert!(moves_seen.get() > 0);
}
