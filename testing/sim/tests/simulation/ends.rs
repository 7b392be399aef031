//! A short or wrong log must not pass for the whole, and a whole one should need no operator.

use crate::losses::{is_whole_or_unavailable, stays_unavailable};
use crate::on_demand::{ask, expect, show};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with, try_play};
use scatterback_coordinator::ConfirmDisks;
use scatterback_format::replica::{Block, Key, Watermark};
use scatterback_probes::Mutant;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Consent, IncompleteLog};
use scatterback_protocol::disk::{DiskLane, DiskOp, Durability, FileName};
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, decode};
use scatterback_protocol::segment::Digest;
use scatterback_protocol::{LogId, SegmentId};
use scatterback_sim::clients::{Command, KeyKind, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::{Disk, DiskTrouble};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};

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

pub fn in_memory(seed: u64) -> Setup {
    Setup {
        durability: Durability::Memory,
        masters: 1,
        ..Setup::plain(seed, 12)
    }
}

pub fn incomplete(world: &mut World) -> Vec<IncompleteLog> {
    let status = world.operator().status();
    status.expect("a coordinator answers").incomplete
}

fn head_of(world: &World, log: LogId) -> SegmentId {
    world.observer.head(log).expect("it has one").open.segment
}

pub fn start_all_but(world: &mut World, absent: &[Id]) {
    for id in world.everyone().filter(|id| !absent.contains(id)) {
        world.start(id);
    }
}

pub fn lose_reports_of_progress(world: &mut World) {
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
    play_with(by_default, old_disk_and_untold_spares_show_a_closed_head);
}

pub fn old_disk_and_untold_spares_show_a_closed_head(world: &mut World) {
    let master = crate::hidden_pauses::settled_subject(world).master;
    world.lose_briefs(master);
    old_disk_shows_a_closed_head(world);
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

pub fn disk_puts_a_later_record_in_the_last_place(world: &mut World) {
    misplace_a_record_and_stop_everything(world);
    world.end_faults();
    world.operator().demand_recovery(false);
}

/// Only one backup gets the last, long record, and writes it over the saved one before it. Returns
/// that backup.
pub fn misplace_a_record_and_stop_everything(world: &mut World) -> Id {
    let subject = subject_with_room(world);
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
    faulty
}

/// Its head will take the next few small writes. A merge opens a head too, in the middle of a buffer,
/// so the master is first given so many live bytes that those writes leave nothing worth merging.
pub fn subject_with_room(world: &mut World) -> Subject {
    let subject = world.subject();
    let mut fillers = (0..).map(|it| format!("SET @filler{it} {}", "x".repeat(500)));
    let mut fill = |world: &mut World| {
        let command = fillers.next().expect("they never end");
        let request = world.workload.text(subject.key, &command);
        assert_eq!(show(world.try_at(subject.master, request).as_ref()), "OK");
    };
    (0..32).for_each(|_| fill(world));
    world.run_for(SECOND);
    fill(world);
    let head = head_of(world, subject.log);
    while head_of(world, subject.log) == head {
        fill(world);
    }
    world.subject_of(subject.key)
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
    play_with(in_memory, power_takes_a_write_that_a_replay_has_met);
    play_with(
        in_memory_at_the_lowest_level,
        power_is_lost_as_a_takeover_ends,
    );
}

fn in_memory_at_the_lowest_level(seed: u64) -> Setup {
    Setup {
        mixed_builds: true,
        ..in_memory(seed)
    }
}

/// The backups are slow to sync the digest that lists the new owner's copies.
fn power_is_lost_as_a_takeover_ends(world: &mut World) {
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

/// The new owner's copies lack the old value of a key that it has overwritten. Until that write is
/// synced, only the dead log keeps the key from vanishing.
pub fn power_takes_a_write_that_a_replay_has_met(world: &mut World) {
    let old = world.subject_of(0);
    for key in ["@overwritten", "@copied"] {
        expect(world, old.master, &format!("SET {key} old"), "OK");
    }
    world.run_for(SECOND * 6);
    world.hinder_replays(1, Fate::Held);
    world.kill(old.master);
    let heir = world.await_recovery_master(old);
    world.run_for(SECOND * 6);
    let subject = world.subject_of(old.key);
    // A backup syncs its first write after a rest at once, and then none for a second.
    expect(world, heir, "SET @first new", "OK");
    world.run_for(SECOND / 20);
    expect(world, heir, "SET @overwritten new", "OK");
    world.heal_network();
    // Another heir's new head would have the backups sync that write too.
    world.obstruct(Fate::Held, SECOND * 6 / 10, move |it| {
        it.from != heir && matches!(it.message, Message::Backup(ToBackup::Open(_)))
    });
    world.await_sent(|it| {
        it.from == heir && matches!(it.message, Message::Backup(ToBackup::Open(_)))
    });
    for backup in subject.backups {
        world.trouble_disk(backup, DiskTrouble::Stuck(DiskLane::Background), SECOND * 2);
    }
    world.run_for(SECOND);
    cut_power_and_accept_losses(world, &subject.backups);
    world.read_keys(|_| true);
    let owner = world.subject_of(old.key).master;
    expect(world, owner, "EXISTS @overwritten @copied", "2");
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
    cut_power_and_accept_losses(world, unsynced);
    world.forfeit(subject.key);
    world.read_keys(|_| true);
}

/// These nodes lose all that they have not synced, and the others lose nothing.
pub fn cut_power_and_accept_losses(world: &mut World, unsynced: &[Id]) {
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
            let request =
                AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
            world.operator().ask(&request);
        }
    }
    world.finish_all(SECOND * 60);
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
        let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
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
        let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(false).serving_older()));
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
            serve_older: true,
            end: false,
            segments: vec![SegmentId(1)],
            master_is_off: true,
            later_writes: false,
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

#[test]
fn replacements_with_empty_disks_do_not_fence_a_master() {
    play_with(five_nodes, backups_of_a_head_without_writes_are_replaced);
}

pub fn five_nodes(seed: u64) -> Setup {
    Setup::plain(seed, 5)
}

/// The coordinator sees the same if the master and its backups have been cut off together, and still serve reads.
pub fn backups_of_a_head_without_writes_are_replaced(world: &mut World) {
    let subject = world.subject();
    replace_backups_of_a_head_without_writes(world, (subject.master, subject.backups[0]));
    world.wipe(subject.master);
    stays_unfenced(world, subject);
}

fn stays_unfenced(world: &mut World, subject: Subject) {
    world.end_faults();
    world.run_for(SECOND * 10);
    if !(incomplete(world).iter()).any(|it| it.log == subject.log && it.master_may_run) {
        Promise::RightAnswers.fail("a master that may still have its lease was not fenced");
    }
    world.operator().demand_recovery(true);
}

#[test]
fn nor_do_replacements_with_disks_that_were_replaced_before() {
    let setup = |seed| Setup {
        rebalance: true,
        ..five_nodes(seed)
    };
    play_with(setup, |world| {
        let Subject {
            master, backups, ..
        } = world.subject();
        let retired = [master, backups[0]].map(|it| (it, world.copy_disk(it)));
        for (node, _) in &retired {
            world.wipe(*node);
            world.start(*node);
            world.operator().demand_recovery(false);
        }
        world.run_for(SECOND * 30);
        let key = (world.keys(|it| it.kind == KeyKind::String).into_iter())
            .find(|&it| world.observer.owner(world.workload.keys[it].slot) == Some(master));
        let subject = world.subject_of(key.expect("it has got slots again"));
        replace_backups_of_a_head_without_writes(world, (master, backups[0]));
        for (node, disk) in retired {
            world.replace_disk(node, disk);
        }
        stays_unfenced(world, subject);
    });
}

#[test]
fn a_replacement_with_an_image_of_a_disk_does_not_pass_for_a_restart() {
    play_with(five_nodes, master_is_replaced_by_its_image);
    play_with(five_nodes, backups_are_replaced_by_their_images);
    Mutant::activate(Some(Mutant::ImageFences));
    let broken = try_play(five_nodes, backups_are_replaced_by_their_images);
    Mutant::activate(None);
    assert!(broken.is_err());
}

pub fn master_is_replaced_by_its_image(world: &mut World) {
    let subject = world.subject();
    let image = world.copy_disk(subject.master);
    replace_backups_of_a_head_without_writes(world, (subject.master, subject.backups[0]));
    world.replace_disk(subject.master, image);
    world.processes[subject.master].stamp.machine += 1;
    stays_unfenced(world, subject);
}

/// The images have the head's file, and all machines have been replaced.
fn backups_are_replaced_by_their_images(world: &mut World) {
    let subject = world.subject();
    let others = Vec::from_iter((0..5).filter(|&it| it != subject.master));
    others[2..].iter().for_each(|&it| world.kill(it));
    world.run_for(SECOND * 10);
    for node in [subject.master, others[0], others[1]] {
        world.kill(node);
        world.processes[node].stamp.machine += 1;
    }
    stays_unfenced(world, subject);
}

#[test]
fn an_operator_who_stands_in_for_a_fence_gives_nothing_up() {
    play_with(five_nodes, |world| {
        let subject = world.subject();
        world.run_for(SECOND);
        replace_backups_of_a_head_without_writes(world, (subject.master, subject.backups[0]));
        world.run_for(SECOND * 10);
        let lost = incomplete(world)
            .into_iter()
            .find(|it| it.log == subject.log);
        let consent = lost.expect("it lacks a fence").consent(true);
        (world.operator()).ask(&AdminRequest::AcceptLoss(subject.log, Some(consent)));
        world.run_for(SECOND * 5);
        assert!(incomplete(world).iter().all(|it| it.log != subject.log));
        assert_eq!(world.observer.map.losses.count(), 0);
        world.end_faults();
        world.operator().demand_recovery(true);
    });
}

#[test]
fn backups_that_restart_with_their_own_disks_fence_a_head_that_has_no_file() {
    play_with(five_nodes, |world| {
        let subject = world.subject();
        let others = Vec::from_iter((0..5).filter(|&it| it != subject.master));
        for &node in &others {
            world.fail_disk(node, DiskTrouble::Dead);
        }
        let write = world.new_value(subject.key);
        world.try_at(subject.master, write);
        world.run_for(SECOND * 20);
        assert!(world.observer.head(subject.log).unwrap().open.backups.len() < 3);
        world.kill(subject.master);
        others.iter().for_each(|&it| world.kill(it));
        world.wipe(subject.master);
        world.end_faults();
        world.read_keys(|_| true);
    });
}

#[test]
fn but_a_master_that_restarts_with_its_disk_needs_no_fence() {
    play_with(five_nodes, |world| {
        let subject = world.subject();
        replace_backups_of_a_head_without_writes(world, (subject.master, subject.backups[0]));
        let is_incomplete = |world: &mut World| {
            world.run_for(SECOND * 10);
            incomplete(world).iter().any(|it| it.log == subject.log)
        };
        assert!(is_incomplete(world));
        world.start(subject.master);
        assert!(!is_incomplete(world));
        world.end_faults();
        world.operator().demand_recovery(true);
    });
}

/// Three machines are left. The master dies, the two others get empty disks, and the first two return.
fn replace_backups_of_a_head_without_writes(world: &mut World, (master, backup): (Id, Id)) {
    let others = Vec::from_iter((0..5).filter(|it| *it != master && *it != backup));
    let (replaced, away) = ([backup, others[0]], &others[1..]);
    away.iter().for_each(|&it| world.kill(it));
    world.run_for(SECOND * 10);
    world.kill(master);
    replaced.into_iter().for_each(|it| world.wipe(it));
    start_all_but(world, &[master]);
}

#[test]
fn only_a_successor_with_the_masters_disk_shows_that_it_has_ended() {
    for is_replaced in [false, true] {
        play(9, |world| {
            let subject = world.subject();
            world.kill(subject.master);
            subject.backups.iter().for_each(|&it| world.wipe(it));
            if is_replaced {
                world.wipe(subject.master);
            }
            world.end_faults();
            world.run_for(SECOND * 10);
            let lost = incomplete(world)
                .into_iter()
                .find(|it| it.log == subject.log);
            let lost = lost.expect("it has no end");
            assert_eq!(lost.master_may_run, is_replaced);
            let request =
                AdminRequest::AcceptLoss(lost.log, Some(lost.consent(false).serving_older()));
            if is_replaced {
                let reply = world.operator().ask(&request);
                assert!(matches!(reply, Some(AdminReply::Refused(_))), "{reply:?}");
            }
            world.operator().demand_recovery(true);
        });
    }
}
