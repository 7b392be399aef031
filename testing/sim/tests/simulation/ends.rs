//! A short or wrong log must not pass for the whole, and a whole one should need no operator.

use crate::losses::{is_whole_or_unavailable, stays_unavailable};
use crate::on_demand::{ask, expect, show};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_coordinator::ConfirmDisks;
use scatterback_format::replica::{Block, IDENTITY_FILE, Key, Watermark};
use scatterback_protocol::admin::{AdminReply, AdminRequest, Consent, IncompleteLog};
use scatterback_protocol::disk::{DiskLane, DiskOp, Durability, FileName};
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster, ToNode, decode};
use scatterback_protocol::segment::Digest;
use scatterback_protocol::{LogId, SegmentId};
use scatterback_sim::clients::{Command, KeyKind, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::{Disk, DiskTrouble};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::store::Store;
use scatterback_sim::{Promise, Setup, World, run_script};

/// As a real cluster is set up by default.
pub fn by_default(seed: u64) -> Setup {
    Setup {
        notes: true,
        ..without_notes(seed)
    }
}

pub fn without_notes(seed: u64) -> Setup {
    Setup {
        confirm_disks: ConfirmDisks::InDoubt,
        replication_threads: seed.is_multiple_of(2),
        ..Setup::plain(seed, 9)
    }
}

pub fn with_one_master(seed: u64) -> Setup {
    Setup {
        masters: 1,
        nodes: 12,
        machines: 12,
        ..by_default(seed)
    }
}

pub fn in_memory(seed: u64) -> Setup {
    Setup {
        durability: Durability::Memory,
        masters: 1,
        ..Setup::plain(seed, 12)
    }
}

fn incomplete(world: &mut World) -> Vec<IncompleteLog> {
    let status = world.operator().status();
    status.expect("a coordinator answers").incomplete
}

fn head_of(world: &World, log: LogId) -> SegmentId {
    world.observer.head(log).expect("it has one").open.segment
}

fn start_all_but(world: &mut World, absent: &[Id]) {
    for id in world.everyone().filter(|id| !absent.contains(id)) {
        world.start(id);
    }
}

fn lose_reports_of_progress(world: &mut World) {
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        use ToCoordinator::{RaiseMinOpenSegment, Reached};
        matches!(
            packet.message,
            Message::Coordinator(Reached { .. } | RaiseMinOpenSegment { .. })
        )
    });
}

/// Returns the subject, whose last write its backups' disks have lost. No coordinator knows of it.
fn set_disks_back(world: &mut World) -> Subject {
    let subject = world.subject();
    let old_disks = subject.backups.map(|it| (it, world.copy_disk(it)));
    world.coordinators().for_each(|id| world.kill(id));
    world.set(subject.key);
    world.kill(subject.master);
    for (backup, disk) in old_disks {
        world.replace_disk(backup, disk);
    }
    subject
}

#[test]
fn by_default_disks_that_go_back_a_moment_are_not_believed() {
    for setup in [by_default, without_notes] {
        play_with(setup, |world| {
            let subject = set_disks_back(world);
            is_whole_or_unavailable(world, subject);
        });
    }
}

#[test]
fn a_second_restart_does_not_make_an_old_disk_whole() {
    play_with(without_notes, old_disks_are_restarted_twice);
}

pub fn old_disks_are_restarted_twice(world: &mut World) {
    let subject = set_disks_back(world);
    subject.backups.into_iter().for_each(|id| world.start(id));
    world.run_for(SECOND);
    subject.backups.into_iter().for_each(|id| world.kill(id));
    is_whole_or_unavailable(world, subject);
}

#[test]
fn a_head_that_was_closed_has_no_note() {
    play_with(by_default, old_disk_shows_a_closed_head);
}

/// The disk is from just before the close, so it has all of the head's records.
pub fn old_disk_shows_a_closed_head(world: &mut World) {
    let subject = world.subject();
    lose_reports_of_progress(world);
    let (head, backup) = (head_of(world, subject.log), subject.backups[0]);
    let mut old_disk = Disk::default();
    while head_of(world, subject.log) == head {
        old_disk = world.copy_disk(backup);
        world.set(subject.key);
    }
    world.run_for(SECOND / 10);
    world.replace_disk(backup, old_disk);
    world.kill(subject.master);
    world.heal_network();
    world.start(backup);
    world.obstruct(Fate::Lost, SECOND * 2, move |packet| {
        matches!(&packet.message, Message::Coordinator(ToCoordinator::Inventory(it))
            if it.log == subject.log && it.replicas.iter().any(|it| it.segment.id > head))
    });
    world.run_for(SECOND * 3);
}

#[test]
fn a_kill_of_everything_needs_no_confirmation() {
    for durability in [Durability::Disk, Durability::Memory] {
        let setup = |seed| Setup {
            durability,
            ..by_default(seed)
        };
        play_with(setup, |world| {
            world.add_traffic();
            for _ in 0..3 {
                let time = world.rng.u32(1..1000);
                world.run_for(SECOND * time / 1000);
                world.everyone().for_each(|id| world.kill(id));
                world.end_faults();
            }
            world.end_load();
            world.operator().demand_recovery(false);
            assert_eq!(world.observer.confirmations, 0);
        });
    }
}

#[test]
fn after_a_clean_stop_all_is_served_although_two_servers_stay_away() {
    play_with(without_notes, |world| {
        let subject = world.subject();
        world.add_traffic();
        world.run_for(SECOND);
        for group in [world.coordinators(), world.nodes()] {
            group.clone().for_each(|id| world.stop(id));
            let have_ended = |world: &World| !group.clone().any(|id| world.is_running(id));
            assert!(world.run_until(SECOND, have_ended));
        }
        world.cut_all_power();
        world.end_load();
        start_all_but(world, &subject.backups[..2]);
        world.run_for(SECOND * 10);
        world.read_keys(|_| true);
    });
}

#[test]
fn after_a_power_cut_a_confirmation_stands_in_for_one_absent_backup() {
    play_with(by_default, |world| {
        let subject = world.subject();
        world.cut_all_power();
        start_all_but(world, &subject.backups[..1]);
        world.run_for(SECOND * 5);
        world
            .operator()
            .ask(&AdminRequest::ConfirmDisks(Vec::new()));
        stays_unavailable(world, subject);
        let waiting = incomplete(world);
        assert!(waiting.iter().all(|log| log.awaits_confirmation));
        let logs = waiting.iter().map(|log| log.log).collect();
        world.operator().ask(&AdminRequest::ConfirmDisks(logs));
        world.read_keys(|_| true);
    });
}

#[test]
fn a_longer_replica_with_a_misplaced_record_is_outvoted() {
    play(9, disk_puts_a_later_record_in_the_last_place);
}

/// Only one backup gets the last, long record, and writes it over the saved one before it.
pub fn disk_puts_a_later_record_in_the_last_place(world: &mut World) {
    let first = world.subject();
    world.fill_heads(first, 1);
    let subject = world.subject();
    let (faulty, head) = (subject.backups[0], head_of(world, subject.log));
    let name = Key::head(subject.log, head).file_name();
    let contents = |world: &World| {
        let mut files = world.processes[faulty].disk.files();
        Vec::from(files.find(|it| *it.0 == name).expect("it has the head").1)
    };
    let start_of_next = |world: &World| {
        let file = contents(world);
        let header = scatterback_format::replica::Header::read_from(&file).ok();
        let start = header.expect("it is sound").records_start();
        start + scatterback_format::entry::whole_records(&file[start..]).0
    };
    world.coordinators().for_each(|id| world.kill(id));
    let saved_at = start_of_next(world);
    world.set(subject.key);
    let unsaved_at = start_of_next(world);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == subject.master && it.to != faulty
    });
    let master_of = |key: &scatterback_sim::clients::Key| world.observer.owner(key.slot);
    let others =
        world.keys(|key| key.kind == KeyKind::Cold && master_of(key) == Some(subject.master));
    let key = others.first().copied().unwrap_or(subject.key);
    let command = Command::Set(world.workload.values.issue(200));
    world.begin_at(subject.master, Request { key, command });
    assert!(world.run_until(SECOND, |world| start_of_next(world) > unsaved_at));
    world.everyone().for_each(|id| world.kill(id));
    // The old journal would put the record back, and without any the replica would be doubted.
    world.start(faulty);
    world.run_for(SECOND);
    world.kill(faulty);

    let mut file = contents(world);
    file.drain(saved_at..unsaved_at);
    file[Watermark::PLACE].fill(0);
    let mut disk = world.copy_disk(faulty);
    disk.truncate(&name, 0);
    let write = DiskOp::Write {
        file: name.clone(),
        offset: 0,
        bytes: file.into(),
    };
    let written = disk.execute(&write, world.now, &mut world.rng, |_, _, _| ());
    assert!(written.is_ok());
    world.replace_disk(faulty, disk);
    world.end_faults();
    world.operator().demand_recovery(false);
}

#[test]
fn disks_that_go_back_do_not_lose_a_takeover_unnoticed() {
    play(9, disks_go_back_to_before_a_takeover_ended);
}

pub fn disks_go_back_to_before_a_takeover_ended(world: &mut World) {
    let subject = world.subject();
    world.kill(subject.master);
    world.await_recovery_master(subject);
    world.run_for(SECOND / 5);
    let old_disks = Vec::from_iter(world.nodes().map(|id| (id, world.copy_disk(id))));
    lose_reports_of_progress(world);
    world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::Retired { .. })));
    let subject = world.subject_of(subject.key);
    for (node, disk) in old_disks {
        world.replace_disk(node, disk);
    }
    is_whole_or_unavailable(world, subject);
}

#[test]
fn a_power_cut_without_syncs_loses_only_recent_writes() {
    play_with(in_memory, power_is_lost_as_segments_are_freed);
    play_with(in_memory, power_is_lost_as_a_head_is_closed);
    play_with(in_memory, power_is_lost_as_a_takeover_ends);
}

/// The backups are slow to sync the digest that lists the new owner's copies.
pub fn power_is_lost_as_a_takeover_ends(world: &mut World) {
    let subject = world.subject();
    let old_key = world.keys(|key| key.kind == KeyKind::Cold)[0];
    let old = world.subject_of(old_key);
    world.run_for(SECOND * 6);
    world.kill(old.master);
    let heir = world.await_recovery_master(old);
    let lists_copies = |packet: &Packet| {
        matches!(&packet.message, Message::Backup(ToBackup::Open(open)) if packet.from == heir
            && decode::<Digest>(&open.digest).is_ok_and(|it| !it.segments.is_empty()))
    };
    let slow = [(); 3].map(|()| world.await_sent(lists_copies).to);
    for backup in slow {
        world.trouble_disk(backup, DiskTrouble::Stuck(DiskLane::Background), SECOND * 2);
    }
    world.run_for(SECOND / 2);
    lose_only_recent_writes(world, subject, &slow);
}

/// The backups of each new head are slow to sync it, and the others are quick to delete.
fn power_is_lost_as_segments_are_freed(world: &mut World) {
    let subject = overwrite_one_key(world);
    let mut slow = Vec::new();
    let is_open = |message: &Message| matches!(message, Message::Backup(ToBackup::Open(_)));
    loop {
        let packet = world.await_sent(|packet| {
            is_open(&packet.message)
                || matches!(packet.message, Message::Backup(ToBackup::Free { .. }))
        });
        if !is_open(&packet.message) {
            break;
        }
        world.trouble_disk(
            packet.to,
            DiskTrouble::Stuck(DiskLane::Background),
            SECOND * 2,
        );
        slow.push(packet.to);
    }
    world.run_for(SECOND / 20);
    lose_only_recent_writes(world, subject, &slow[slow.len().saturating_sub(3)..]);
}

/// The next head's digest is synced, and the end of the head before it is not.
fn power_is_lost_as_a_head_is_closed(world: &mut World) {
    let first = world.subject();
    world.fill_heads(first, 1);
    let old_key = world.keys(|key| key.kind == KeyKind::Cold)[0];
    world.set(old_key);
    let subject = overwrite_one_key(world);
    for backup in subject.backups {
        world.trouble_disk(backup, DiskTrouble::Stuck(DiskLane::Background), SECOND * 2);
    }
    world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::Close { .. })));
    world.run_for(SECOND / 200);
    lose_only_recent_writes(world, subject, &subject.backups);
}

/// Begins once all other keys are synced.
fn overwrite_one_key(world: &mut World) -> Subject {
    let subject = world.subject();
    world.run_for(SECOND * 6);
    let subject = world.subject_of(subject.key);
    let writes = Vec::from_iter((0..3000).map(|_| world.new_value(subject.key)));
    world.begin(&writes);
    subject
}

fn lose_only_recent_writes(world: &mut World, subject: Subject, unsynced: &[Id]) {
    for node in world.nodes() {
        let mut disk = world.processes[node].disk.clone();
        disk.lose_unsynced(
            if unsynced.contains(&node) { 0 } else { 100 },
            &mut world.rng,
        );
        world.kill(node);
        world.processes[node].disk = disk;
    }
    world.cut_all_power();
    world.end_faults();
    for _ in 0..3 {
        world.run_for(SECOND * 6);
        for lost in incomplete(world) {
            let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true)));
            world.operator().ask(&request);
        }
    }
    world.finish_all(SECOND * 60);
    world.forfeit(subject.key);
    world.read_keys(|_| true);
}

#[test]
fn a_power_cut_without_syncs_leaves_the_old_value_of_a_key_whose_new_one_it_takes() {
    for are_syncs_slow in [false, true] {
        let setup = |seed| Setup {
            slots_used: 1,
            ..in_memory(seed)
        };
        play_with(setup, |world| {
            let subject = world.subject();
            let (earlier, _) = overwrite_until_cleaned(world, subject, are_syncs_slow);
            for &backup in &earlier {
                world.trouble_disk(backup, DiskTrouble::Stuck(DiskLane::Background), SECOND * 2);
            }
            world.run_for(SECOND / 20);
            lose_only_recent_writes(world, subject, &earlier);
            expect_every_old_key(world, subject);
        });
    }
}

/// The second manifest has the segments that the cleaner's in the first had replaced.
#[test]
fn a_new_owner_reads_the_segments_of_a_second_end() {
    let setup = |seed| Setup {
        slots_used: 1,
        masters: 1,
        ..Setup::plain(seed, 12)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        let (_, head) = overwrite_until_cleaned(world, subject, false);
        world.obstruct(Fate::Lost, FOREVER, |packet| {
            matches!(packet.message, Message::Backup(ToBackup::Free { .. }))
        });
        world.hinder_replays(1, Fate::Lost);
        world.set(subject.key);
        world.kill(subject.master);
        world.run_for(SECOND * 2);

        for key in world.keys(|_| true) {
            world.forfeit(key);
        }
        let is_lost = |name: &FileName| {
            Key::from_file_name(name).is_some_and(|it| it.log == subject.log && it.segment >= head)
        };
        for node in world.nodes() {
            let disk = &mut world.processes[node].disk;
            let names = Vec::from_iter(disk.files().map(|it| it.0.clone()).filter(is_lost));
            names.iter().for_each(|name| disk.truncate(name, 0));
        }
        world.run_for(SECOND * 10);
        world.coordinators().for_each(|id| world.kill(id));
        world.coordinators().for_each(|id| world.start(id));
        world.run_for(SECOND * 5);
        let [lost] = &incomplete(world)[..] else {
            panic!("one log lacks its end");
        };
        assert!(lost.end_proven);
        let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true)));
        assert_eq!(world.operator().ask(&request), Some(AdminReply::Done));
        world.run_for(SECOND * 2);
        world.heal_network();
        world.run_for(SECOND * 5);
        expect_every_old_key(world, subject);
    });
}

const OLD_KEYS: usize = 400;

/// Writes many keys, lets them be synced, and overwrites them until a digest lacks a segment that
/// the cleaner has replaced. Returns the backups of the head before, and the head with that digest.
fn overwrite_until_cleaned(
    world: &mut World,
    subject: Subject,
    are_syncs_slow: bool,
) -> (Vec<Id>, SegmentId) {
    let write = |indexes: &[usize]| {
        let pair = |index| format!(" @old{index} {}", "v".repeat(200));
        format!("MSET{}", String::from_iter(indexes.iter().map(pair)))
    };
    (0..OLD_KEYS).for_each(|index| expect(world, subject.master, &write(&[index]), "OK"));
    world.run_for(SECOND * 6);
    let (mut head, mut backups, mut listed) = (SegmentId(0), Vec::new(), Vec::new());
    // Every tenth key stays as it is, so that the cleaner has entries to keep.
    for _ in 0..OLD_KEYS {
        let indexes = [(); 12].map(|()| world.rng.usize(..OLD_KEYS * 9 / 10) * 10 / 9);
        let request = world.workload.text(0, &write(&indexes));
        world.begin_at(subject.master, request);
        let is_open = |it: &Packet| {
            it.from == subject.master && matches!(it.message, Message::Backup(ToBackup::Open(_)))
        };
        while let Some(packet) = world.run_until_sent(SECOND * 3 / 5, is_open) {
            let Message::Backup(ToBackup::Open(open)) = packet.message else {
                unreachable!()
            };
            if open.segment > head {
                let digest: Digest = decode(&open.digest).expect("it is sound");
                if listed.iter().any(|it| !digest.segments.contains(it)) {
                    return (backups, open.segment);
                }
                (head, backups, listed) = (open.segment, Vec::new(), digest.segments);
            }
            backups.push(packet.to);
            if are_syncs_slow {
                let trouble = DiskTrouble::Stuck(DiskLane::Background);
                world.trouble_disk(packet.to, trouble, SECOND / 2);
            }
        }
    }
    panic!("the cleaner has not run");
}

fn expect_every_old_key(world: &mut World, subject: Subject) {
    let slot = world.workload.keys[subject.key].slot;
    for index in 0..OLD_KEYS {
        let owner = world.observer.owner(slot).expect("it stays in the map");
        let found = show(ask(world, owner, &format!("EXISTS @old{index}")).as_ref());
        if found != "1" {
            Promise::RightAnswers.fail(format!("EXISTS of old key {index} got {found}"));
        }
    }
}

#[test]
fn no_write_is_saved_before_disks_remember_the_stores_state() {
    play(6, store_goes_back_just_after_a_write);
}

fn store_goes_back_just_after_a_write(world: &mut World) {
    let subject = world.subject();
    let old = world.store.clone();
    world.kill(subject.master);
    world.set(subject.key);
    world.cut_all_power();
    world.operator().demand_refusal_of(old);
}

#[test]
fn no_source_is_dropped_before_disks_remember_the_stores_state() {
    play(6, |world| {
        let subject = world.subject();
        let old = world.store.clone();
        world.kill(subject.master);
        world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::Retired { .. })));
        world.run_for(SECOND / 20);
        world.cut_all_power();
        world.operator().demand_refusal_of(old);
    });
}

/// Returns an old store, and the only nodes that have heard of a later one: a master, and the
/// backups of a write that relies on it.
fn write_under_a_commit_that_few_know(world: &mut World) -> (Store, [Id; 4]) {
    let first = world.subject();
    let old = world.store.clone();
    let only_coordinator = world.active_coordinator();
    for standby in world.coordinators().filter(|&id| id != only_coordinator) {
        world.kill(standby);
    }
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_close = matches!(packet.message, Message::Backup(ToBackup::Close { .. }));
        is_close || packet.from == only_coordinator && packet.to != first.master
    });
    while world.store.counter == old.counter {
        world.set(first.key);
    }
    let subject = world.subject();
    let [one, two, three] = subject.backups;
    (old, [subject.master, one, two, three])
}

#[test]
fn a_node_that_has_lost_its_disk_does_not_vouch_for_the_store() {
    play_with(by_default, |world| {
        let subject = world.subject();
        kill_everything(world);
        world.wipe(subject.backups[0]);
        start_all_but(world, &subject.backups[1..]);
        let counter = world.store.counter;
        world.run_for(SECOND * 20);
        if world.store.counter != counter {
            Promise::Stability.fail("a coordinator has taken over");
        }
    });
}

/// A node that has yet to hear of its admission names no cluster, as one that has lost its disk does.
#[test]
fn coordinators_that_restart_while_the_cluster_forms_need_no_operator() {
    for (seed, uninformed) in [(0, 9), (1, 9), (2, 5), (3, 5)] {
        let story = run_script(by_default(seed), |world| {
            let coordinators = world.coordinators();
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                coordinators.contains(&it.from) && it.to < uninformed
            });
            world.operator().await_service();
            world.coordinators().for_each(|id| world.kill(id));
            world.run_for(SECOND / 10);
            let counter = world.store.counter;
            world.end_faults();
            if !world.run_until(SECOND * 20, |world| world.store.counter > counter) {
                Promise::Recovery.fail("no coordinator has taken over");
            }
            world.operator().demand_recovery(false);
        });
        if let Err(failure) = story {
            panic!("seed {seed}: {failure}");
        }
    }
}

#[test]
fn an_old_store_is_not_trusted_while_all_who_know_better_are_cut_off() {
    play_with(with_one_master, |world| {
        let (old, knowing) = write_under_a_commit_that_few_know(world);
        let isolate = |world: &mut World| world.isolate(&knowing, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    });
}

#[test]
fn an_old_store_is_not_trusted_if_only_nodes_that_it_lists_as_dead_have_saved_a_later_counter() {
    play_with(by_default, |world| {
        let returning = Vec::from_iter(world.nodes().take(4));
        for &node in &returning {
            world.kill(node);
            world.run_for(SECOND * 5);
        }
        let old = world.store.clone();
        // These stand for disks that have yet to save the later counter.
        let old_disks = Vec::from_iter(world.nodes().skip(4).map(|id| (id, world.copy_disk(id))));
        world.end_faults();
        world.run_for(SECOND);
        world.cut_all_power();
        for (node, disk) in old_disks {
            world.replace_disk(node, disk);
        }
        let isolate = |world: &mut World| world.isolate(&returning, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    });
}

#[test]
fn no_write_relies_only_on_nodes_that_an_old_store_lists_as_dead() {
    play_with(with_one_master, nodes_return_unknown_to_most);
}

/// Three nodes return, and only they and one master hear the coordinator any more.
pub fn nodes_return_unknown_to_most(world: &mut World) {
    let subject = world.subject();
    let others = world.nodes().filter(|&id| id != subject.master);
    let returning = Vec::from_iter(others.take(3));
    for &node in &returning {
        world.kill(node);
        world.run_for(SECOND * 5);
    }
    let (old, active) = (world.store.clone(), world.active_coordinator());
    let few = [&returning[..], &[subject.master]].concat();
    for standby in world.coordinators().filter(|&id| id != active) {
        world.kill(standby);
    }
    world.isolate(&[&few[..], &[active]].concat(), FOREVER);
    returning.iter().for_each(|&node| world.start(node));
    world.run_for(SECOND * 10);
    let request = world.new_value(subject.key);
    let client = world.begin_at(subject.master, request);
    world.run_for(SECOND * 5);
    if world
        .last_reply(client)
        .is_some_and(|it| show(Some(it)) == "OK")
    {
        let isolate = |world: &mut World| world.isolate(&few, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    }
}

#[test]
fn a_cluster_that_has_lost_nearly_all_machines_admits_others_on_an_operators_word() {
    play_with(with_one_master, |world| {
        let subject = world.subject();
        let others = Vec::from_iter(world.nodes().filter(|&id| id != subject.master));
        for &node in &others[..10] {
            world.kill(node);
            world.run_for(SECOND * 5);
        }
        let count_up = |world: &World| world.observer.map.up().count();
        world.start(others[0]);
        world.run_for(SECOND * 5);
        let store = world.operator().status().expect("one is active").store;
        assert_eq!(
            (count_up(world), store.newcomers.len(), store.unheard.len()),
            (2, 1, 3)
        );
        if world.rng.bool() {
            world
                .operator()
                .ask(&AdminRequest::ConfirmDisks(Vec::new()));
            assert_eq!(count_up(world), 3);
        } else {
            // Any of the last five machines needs nobody's word, and then vouches for the first.
            world.start(others[7]);
            world.run_for(SECOND * 2);
            assert_eq!(count_up(world), 4);
        }
    });
}

#[test]
fn a_disk_that_has_gone_back_does_not_vouch_for_an_old_store() {
    for outage in [World::cut_all_power, kill_everything] {
        play_with(by_default, |world| {
            harm_the_only_witness_that_answers(world, outage, |disk, earlier| *disk = earlier);
        });
    }
}

#[test]
fn a_disk_that_has_lost_its_identity_file_does_not_vouch_for_an_old_store() {
    for outage in [World::cut_all_power, kill_everything] {
        play_with(by_default, |world| {
            harm_the_only_witness_that_answers(world, outage, |disk, _| {
                disk.truncate(&IDENTITY_FILE.into(), 0)
            });
        });
    }
}

#[test]
fn one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store() {
    // With `confirm-disks` off, nothing else stops the coordinator.
    play(9, store_goes_back_just_after_a_change_of_head);
}

pub fn store_goes_back_just_after_a_change_of_head(world: &mut World) {
    harm_the_only_witness_that_answers(world, World::cut_all_power, |_, _| {});
}

fn kill_everything(world: &mut World) {
    world.everyone().for_each(|id| world.kill(id));
}

/// Three disks remember a commit, and two of them are cut off. `harm` is given the third, and a copy
/// of it from before the commit.
fn harm_the_only_witness_that_answers(
    world: &mut World,
    outage: fn(&mut World),
    harm: impl FnOnce(&mut Disk, Disk),
) {
    world.subject();
    let earlier = Vec::from_iter(world.nodes().map(|id| (id, world.copy_disk(id))));
    let (old, [_, witness, silent @ ..]) = write_under_a_commit_that_few_know(world);
    outage(world);
    let (_, earlier) = (earlier.into_iter().find(|it| it.0 == witness)).expect("it is a node");
    let mut disk = world.copy_disk(witness);
    harm(&mut disk, earlier);
    world.replace_disk(witness, disk);
    let isolate = |world: &mut World| world.isolate(&silent, FOREVER);
    world.operator().demand_refusal_while(old, isolate);
}

#[test]
fn an_old_store_does_not_take_back_an_unacknowledged_write_that_was_read() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let (old, [_, lacking @ ..]) = (world.store.clone(), subject.backups);
        world.forfeit(subject.key);
        world.obstruct(Fate::Lost, FOREVER, move |packet| match packet.message {
            Message::Backup(ToBackup::Append(_)) if packet.from == subject.master => {
                lacking.contains(&packet.to)
            }
            Message::Coordinator(ToCoordinator::Inventory(_)) => lacking.contains(&packet.from),
            _ => false,
        });
        let request = world.new_value(subject.key);
        world.begin_at(subject.master, request);
        world.run_for(SECOND / 500);
        world.kill(subject.master);
        let read = |world: &mut World| {
            let client = world.begin(&[world.workload.read(subject.key)]);
            world.finish(client, SECOND * 20)
        };
        let first = read(world);
        world.everyone().for_each(|id| world.kill(id));
        let present = std::mem::replace(&mut world.store, old);
        let counter = world.store.counter;
        world.end_faults();
        if !world.run_until(SECOND * 10, |world| world.store.counter != counter) {
            world.store = present;
        }
        if read(world) != first {
            Promise::RightAnswers.fail("a value that was read is gone");
        }
    });
}

#[test]
fn no_dead_log_is_read_before_three_machines_know_of_its_end() {
    play_with(by_default, only_the_new_owner_is_told_of_the_end);
}

pub fn only_the_new_owner_is_told_of_the_end(world: &mut World) {
    let subject = world.subject();
    let is_manifest =
        |it: &Packet| matches!(it.message, Message::Master(ToMaster::Manifest { .. }));
    world.obstruct(Fate::Lost, FOREVER, is_manifest);
    // The end is recorded by a write of its own, which changes no map.
    world.obstruct(Fate::Lost, SECOND, |it| {
        matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Inventory(_))
        )
    });
    world.kill(subject.master);
    let mut old = world.store.clone();
    let ping_counter = |it: &Packet| match it.message {
        Message::Node(ToNode::Ping { counter, .. }) => counter,
        _ => 0,
    };
    let mut last = world.store.clone();
    while world.run_until_sent(SECOND / 5000, is_manifest).is_none() {
        if world.store.counter != last.counter {
            old = std::mem::replace(&mut last, world.store.clone());
        }
    }
    if world.store.counter != last.counter {
        old = last;
    }
    let slot = world.workload.keys[subject.key].slot;
    let heir = world.observer.owner(slot).expect("it has been assigned");
    let (coordinators, known) = (world.coordinators(), old.counter);
    world.heal_network();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        let is_news =
            ping_counter(it) > known || !matches!(it.message, Message::Node(ToNode::Ping { .. }));
        coordinators.contains(&it.from) && it.to != heir && is_news
    });
    let mut is_read = || {
        world.run_for(SECOND / 1000);
        let client = world.begin_at(heir, world.workload.read(subject.key));
        !show(world.finish(client, SECOND).as_ref()).starts_with('-')
    };
    assert!((0..100).any(|_| is_read()));
    kill_everything(world);
    let isolate = |world: &mut World| world.isolate(&[heir], FOREVER);
    world.operator().demand_refusal_while(old, isolate);
}

#[test]
fn a_rack_that_fails_during_a_short_outage_of_the_store_needs_no_operator() {
    play_with(by_default, |world| {
        let rack = world.subject().backups;
        if world.rng.bool() {
            let active = world.active_coordinator();
            world.kill(active);
        }
        world.trouble_store(1, SECOND * 3);
        rack.into_iter().for_each(|id| world.kill(id));
        world.run_for(SECOND * 12);
        let status = world.operator().status().expect("a coordinator is active");
        assert_eq!(status.nodes.iter().filter(|it| !it.member.up).count(), 3);
    });
}

#[test]
fn a_disk_that_has_gone_back_to_an_earlier_clean_stop_does_not_vouch_for_the_store() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let old_disks = subject.backups.map(|id| {
            world.stop(id);
            assert!(world.run_until(SECOND * 30, |world| !world.is_running(id)));
            let disk = world.copy_disk(id);
            world.start(id);
            world.run_for(SECOND * 5);
            (id, disk)
        });
        kill_everything(world);
        for (id, disk) in old_disks {
            world.cut_power(world.processes[id].machine);
            world.replace_disk(id, disk);
        }
        world.end_faults();
        world.run_for(SECOND * 10);
        let reply = world.operator().ask(&AdminRequest::Store);
        assert!(matches!(reply, Some(AdminReply::Store(store)) if store.doubtful.len() == 3));
    });
}

#[test]
fn a_store_is_not_trusted_while_three_machines_are_silent() {
    play_with(by_default, |world| {
        let absent = world.subject().backups;
        kill_everything(world);
        start_all_but(world, &absent);
        world.run_for(SECOND / 10);
        let counter = world.store.counter;
        world.run_for(SECOND * 20);
        if world.store.counter != counter || world.operator().status().is_some() {
            Promise::Stability.fail("a coordinator has taken over");
        }
        let reply = world.operator().ask(&AdminRequest::Store);
        assert!(matches!(reply, Some(AdminReply::Store(store)) if store.unheard.len() == 3));
        let reply = world
            .operator()
            .ask(&AdminRequest::ConfirmDisks(Vec::new()));
        assert_eq!(reply, Some(AdminReply::Done));
        world.run_for(SECOND * 2);
        assert!(world.operator().status().is_some());
    });
}

#[test]
fn the_loss_of_a_master_that_may_be_running_is_not_accepted() {
    play(9, |world| {
        let subject = world.subject();
        let island = [&subject.backups[..], &[subject.master]].concat();
        world.isolate(&island, FOREVER);
        world.run_for(SECOND * 10);
        let mut logs = incomplete(world).into_iter();
        let lost = logs
            .find(|it| it.log == subject.log)
            .expect("it has no end");
        assert!(lost.master_may_run);
        let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(false)));
        let reply = world.operator().ask(&request);
        assert!(matches!(reply, Some(AdminReply::Refused(_))), "{reply:?}");
        world.run_for(SECOND * 5);
        assert!(incomplete(world).iter().any(|it| it.log == subject.log));
    });
}

#[test]
fn only_what_the_operator_was_shown_is_given_up() {
    play(9, |world| {
        let subject = world.subject();
        world.isolate(&subject.backups, FOREVER);
        world.kill(subject.master);
        world.run_for(SECOND * 5);
        let of_another_time = Consent {
            end: false,
            segments: vec![SegmentId(1)],
            master_is_off: true,
        };
        for consent in [None, Some(of_another_time)] {
            let reply = world
                .operator()
                .ask(&AdminRequest::AcceptLoss(subject.log, consent));
            assert!(matches!(reply, Some(AdminReply::Refused(_))), "{reply:?}");
        }
        stays_unavailable(world, subject);
    });
}

#[test]
fn a_proven_exit_fences_a_master_whose_only_backup_is_gone() {
    let setup = |seed| Setup {
        masters: 2,
        watchers: true,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        (2..6).for_each(|id| world.kill(id));
        world.run_for(SECOND * 10);
        (0..2).for_each(|id| world.kill(id));
        (2..6).for_each(|id| world.start(id));
        world.run_for(SECOND * 10);
        assert_eq!(incomplete(world), []);
        world.read_keys(|_| true);
    });
}
