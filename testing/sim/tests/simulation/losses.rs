//! Faults at and beyond the edge of the promises.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use fastrand::Rng;
use scatterback_protocol::Time;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::disk::DiskOp;
use scatterback_protocol::disk::Durability;
use scatterback_sim::world::disk::Disk;
use scatterback_sim::{Setup, World};

pub fn in_memory(seed: u64) -> Setup {
    Setup {
        durability: Durability::Memory,
        ..Setup::plain(seed, 6)
    }
}

pub fn stays_unavailable(world: &mut World, subject: Subject) {
    world.run_for(SECOND * 10);
    let slot = world.workload.keys[subject.key].slot;
    let owner = world
        .observer
        .owner(slot)
        .expect("the slot stays in the map");
    let reply = world.try_get_at(owner, subject.key);
    assert!(
        reply
            .as_ref()
            .is_some_and(|reply| reply.is_error("UNAVAILABLE")),
        "{reply:?}"
    );
    let incomplete = world
        .operator()
        .status()
        .expect("a coordinator answers")
        .incomplete;
    assert!(
        incomplete
            .iter()
            .any(|lost| lost.log == subject.log
                && lost.slots.iter().any(|slots| slots.contains(slot)))
    );
    world.read_keys(|key| {
        !incomplete
            .iter()
            .flat_map(|lost| &lost.slots)
            .any(|slots| slots.contains(key.slot))
    });
}

/// The edge from the inside, with no excuse: they go under load, with their disks, at once or in
/// turn.
#[test]
fn the_loss_of_any_two_servers_costs_nothing() {
    for (nodes, gap_ms) in [(4, 0), (4, 5), (4, 300), (5, 0), (5, 20), (7, 0), (7, 300)] {
        play(nodes, |world| {
            world.add_traffic();
            world.run_for(SECOND);
            let Subject {
                master,
                backups: [first, second, _],
                ..
            } = world.subject();
            world.wipe([master, second][world.setup.seed as usize % 2]);
            world.run_for(SECOND * gap_ms / 1000);
            world.wipe(first);
            world.run_for(SECOND * 3);
            assert_eq!(
                world
                    .operator()
                    .status()
                    .expect("a coordinator answers")
                    .incomplete,
                []
            );
        });
    }
}

#[test]
fn an_unreachable_tail_makes_its_keys_unavailable_until_a_backup_returns() {
    play(9, |world| {
        let subject = world.subject();
        world.isolate(&subject.backups, FOREVER);
        world.kill(subject.master);
        stays_unavailable(world, subject);
    });
}

#[test]
fn a_destroyed_tail_stays_unavailable_until_the_operator_accepts_the_loss() {
    play(9, |world| {
        let subject = world.subject();
        world.kill(subject.master);
        subject
            .backups
            .into_iter()
            .for_each(|backup| world.wipe(backup));
        world.end_faults();
        stays_unavailable(world, subject);
        world.operator().demand_recovery(true);
        assert!(world.observer.losses_accepted > 0);
    });
}

#[test]
fn three_old_disks_do_not_pass_for_the_whole_log() {
    play(9, all_three_disks_of_a_head_go_back);
}

#[test]
fn three_old_disks_are_found_out_by_a_coordinator_that_has_just_taken_over() {
    play(9, |world| {
        disks_go_back_after(world, |world| {
            world.run_for(SECOND / 3);
            let first = world.active_coordinator();
            world.kill(first);
            assert!(world.run_until(SECOND * 5, |world| world.active_coordinator() != first));
            world.run_for(SECOND / 10);
        })
    });
}

#[test]
fn three_disks_that_are_cut_short_do_not_pass_for_the_whole_log() {
    play(9, all_three_disks_of_a_head_are_cut_short);
}

/// They lose only the very last write, of which no coordinator has heard.
pub fn all_three_disks_of_a_head_are_cut_short(world: &mut World) {
    disks_are_cut_short(world, |_, _| {});
}

/// An empty journal is noticed by itself. An old one is not, which leaves only the watermarks.
pub fn all_three_disks_of_a_head_are_cut_short_and_have_old_journals(world: &mut World) {
    disks_are_cut_short(world, |disk, before| {
        let journal = before.files().find(|(name, _)| ***name == *"journal");
        let (file, bytes) = journal.expect("each backup has one");
        let write = DiskOp::Write {
            file: file.clone(),
            offset: 0,
            bytes: bytes.to_vec().into(),
        };
        let written = disk.execute(&write, Time(0), &mut Rng::with_seed(0), |_, _, _| {});
        written.expect("the disk is sound");
    });
}

#[test]
fn heads_that_are_cut_short_are_not_believed_although_their_journals_look_sound() {
    play_with(
        crate::races::setup,
        all_three_disks_of_a_head_are_cut_short_and_have_old_journals,
    );
}

fn disks_are_cut_short(world: &mut World, finish: fn(&mut Disk, &Disk)) {
    let subject = world.subject();
    let before = subject
        .backups
        .map(|backup| (backup, world.copy_disk(backup)));
    world.coordinators().for_each(|id| world.kill(id));
    world.set(subject.key);
    world.kill(subject.master);
    for (backup, before) in before {
        let mut disk = world.copy_disk(backup);
        for (name, bytes) in before.files() {
            disk.truncate(name, if **name == *"journal" { 0 } else { bytes.len() });
        }
        finish(&mut disk, &before);
        world.replace_disk(backup, disk);
    }
    is_whole_or_unavailable(world, subject);
}

/// In every other world the coordinators restart too, and have only the store to go by.
pub fn all_three_disks_of_a_head_go_back(world: &mut World) {
    disks_go_back_after(world, |world| {
        if world.setup.seed.is_multiple_of(2) {
            world.run_for(SECOND * 4);
            world.coordinators().for_each(|id| world.kill(id));
        } else {
            world.run_for(SECOND / 3);
        }
    });
}

pub fn confirming(seed: u64) -> Setup {
    Setup {
        confirm_disks: scatterback_coordinator::ConfirmDisks::Always,
        ..Setup::plain(seed, 9)
    }
}

#[test]
fn disks_that_go_back_a_moment_are_not_believed_if_a_confirmation_is_required() {
    play_with(confirming, all_three_disks_of_a_head_go_back_unreported);
}

/// The master dies before it has told a coordinator of its last write.
pub fn all_three_disks_of_a_head_go_back_unreported(world: &mut World) {
    disks_go_back_after(world, |_| {});
}

#[test]
fn one_confirmation_brings_all_back_after_a_power_cut() {
    play_with(confirming, |world| {
        let subject = world.subject();
        world.cut_all_power();
        world.end_faults();
        // The command first vouches for the store, and then for the logs.
        world.run_for(SECOND * 5);
        world.operator().confirm_store();
        stays_unavailable(world, subject);
        let waiting = world
            .operator()
            .status()
            .expect("a coordinator answers")
            .incomplete;
        assert!(waiting.iter().all(|log| log.awaits_confirmation));
        let logs = waiting.iter().map(|log| log.log).collect();
        world.operator().ask(&AdminRequest::ConfirmDisks(logs));
    });
}

#[test]
#[should_panic(expected = "no order explains")]
fn limit_the_last_write_vanishes_if_an_operator_vouches_for_disks_that_went_back() {
    play(9, |world| {
        let subject = world.subject();
        let old_disks = Vec::from_iter(world.nodes().map(|it| (it, world.copy_disk(it))));
        world.set(subject.key);
        world.cut_all_power();
        (old_disks.into_iter()).for_each(|(node, disk)| world.replace_disk(node, disk));
        world.end_faults();
        world.run_for(SECOND * 5);
        world.operator().confirm_store();
        world.run_for(SECOND * 10);
        let waiting = world.operator().status().expect("one is active").incomplete;
        let logs = waiting.iter().map(|it| it.log).collect();
        world.operator().ask(&AdminRequest::ConfirmDisks(logs));
        world.run_for(SECOND * 10);
        world.read_keys(|_| true);
        world.check_history();
    });
}

/// Of four machines, two fail. The other two recover the log, and then lose their disks.
#[test]
#[should_panic(expected = "two more failures have lost a log")]
fn limit_a_shrunken_cluster_loses_a_log_with_two_more_disks() {
    play(4, |world| {
        let Subject {
            master,
            backups,
            log,
            ..
        } = world.subject();
        [master, backups[0]]
            .into_iter()
            .for_each(|it| world.wipe(it));
        world.run_for(SECOND * 20);
        let is_lost = |world: &mut World| {
            let status = world.operator().status().expect("one is active");
            status.incomplete.iter().any(|it| it.log == log)
        };
        assert!(!is_lost(world));
        backups[1..].iter().for_each(|&it| world.wipe(it));
        world.end_faults();
        world.run_for(SECOND * 20);
        assert!(!is_lost(world), "two more failures have lost a log");
    });
}

#[test]
fn two_crashes_need_no_confirmation() {
    play_with(confirming, |world| {
        let subject = world.subject();
        for node in [subject.master, subject.backups[0]] {
            world.kill(node);
            world.start(node);
        }
    });
}

/// `meanwhile` comes between a master's last write and its death.
fn disks_go_back_after(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    let subject = world.subject();
    let old_disks = subject
        .backups
        .map(|backup| (backup, world.copy_disk(backup)));
    world.set(subject.key);
    meanwhile(world);
    world.kill(subject.master);
    old_disks
        .into_iter()
        .for_each(|(backup, disk)| world.replace_disk(backup, disk));
    is_whole_or_unavailable(world, subject);
}

pub fn is_whole_or_unavailable(world: &mut World, subject: Subject) {
    world.end_faults();
    world.run_for(SECOND * 10);
    // A word on the store is none on the logs.
    if world.operator().status().is_none() {
        world.operator().confirm_store();
        world.run_for(SECOND * 10);
    }

    let status = world.operator().status().expect("a coordinator answers");
    if status.incomplete.is_empty() {
        // The log went on in a head elsewhere. If not, this finds a write missing.
        return world.operator().demand_recovery(false);
    }
    let slot = world.workload.keys[subject.key].slot;
    let mut waiting = status.incomplete.iter().flat_map(|it| &it.slots);
    if waiting.any(|it| it.contains(slot)) {
        stays_unavailable(world, subject);
    } else {
        // Only a backup's own log is incomplete. The history is checked before any loss can excuse it.
        world.read_keys(|it| it.slot == slot);
        world.check_history();
    }
    world.operator().demand_recovery(true);
}

#[test]
fn all_comes_back_after_power_is_lost_everywhere() {
    play(6, |world| {
        world.add_traffic();
        world.run_for(SECOND * 2);
        world.cut_all_power();
        world.end_faults();
    });
}

#[test]
fn a_tail_held_only_in_memory_is_unproven_after_power_is_lost_everywhere() {
    play_with(in_memory, |world| {
        let subject = world.subject();
        world.cut_all_power();
        world.end_faults();
        stays_unavailable(world, subject);
        world.operator().demand_recovery(true);
    });
}

#[test]
fn a_cluster_that_was_stopped_cleanly_needs_no_power_even_with_memory_durability() {
    play_with(in_memory, power_is_lost_after_a_clean_stop);
}

pub fn power_is_lost_after_a_clean_stop(world: &mut World) {
    world.add_traffic();
    world.run_for(SECOND);
    for group in [world.coordinators(), world.nodes()] {
        group.clone().for_each(|id| world.stop(id));
        assert!(world.run_until(SECOND, |world| {
            !group.clone().any(|id| world.is_running(id))
        }));
    }
    assert!(world.exits.iter().all(|(_, result)| result.is_ok()));
    world.cut_all_power();
    world.end_load();
    world.end_faults();
    world.operator().demand_recovery(false);
}

/// Coordinators refuse a store that has lost writes (rule: store-never-goes-back). In every other
/// world the nodes restart too, and have only their disks to go by.
pub fn store_goes_back(world: &mut World) {
    let old = world.store.clone();
    let subject = world.subject();
    world.kill(subject.master);
    world.start(subject.master);
    world.operator().demand_recovery(false);
    world.run_for(SECOND * 10);
    if world.setup.seed.is_multiple_of(2) {
        world.nodes().for_each(|id| world.kill(id));
    }
    world.operator().demand_refusal_of(old);
    world.operator().demand_recovery(false);
}

#[test]
fn coordinators_wait_while_the_store_has_gone_back() {
    play(6, store_goes_back);
}

/// The first node to answer has lost its disk, and so has nothing to say against the store.
pub fn store_goes_back_and_an_empty_node_answers_first(world: &mut World) {
    let old = world.store.clone();
    let forgetful = world.subject().master;
    world.kill(forgetful);
    world.start(forgetful);
    world.operator().demand_recovery(false);
    world.run_for(SECOND * 10);
    world.nodes().for_each(|id| world.kill(id));
    world.wipe(forgetful);
    world.operator().demand_refusal_while(old, |world| {
        for id in world.nodes().filter(|&id| id != forgetful) {
            world.kill(id);
            world.start_after(id, SECOND);
        }
    });
    world.operator().demand_recovery(false);
}

#[test]
fn one_nodes_word_does_not_vouch_for_the_store() {
    play(6, store_goes_back_and_an_empty_node_answers_first);
}

/// `scatterback accept-loss` waits until the status counts no such owner.
#[test]
#[should_panic(expected = "the only node has not heard of the loss")]
fn known_bug_a_loss_is_not_acknowledged_while_only_one_node_is_up() {
    let unaware_among = |nodes_up: usize| {
        let world = &mut World::new(Setup {
            watchers: true,
            ..Setup::plain(0, 8)
        });
        world.operator().await_service();
        world.operator().demand_recovery(false);
        world.nodes().for_each(|node| world.kill(node));
        (1..nodes_up).for_each(|node| world.wipe(node));
        (0..nodes_up).for_each(|node| world.start(node));
        world.run_for(SECOND * 5);
        let lost = world.operator().status().unwrap().incomplete.remove(0);
        let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
        assert_eq!(world.operator().ask(&request), Some(AdminReply::Done));
        world.run_for(SECOND * 60);
        let recoveries = world.operator().status().unwrap().recoveries;
        recoveries
            .iter()
            .any(|it| it.log == lost.log && it.unaware_of_loss > 0)
    };
    assert!(!unaware_among(4));
    assert!(!unaware_among(1), "the only node has not heard of the loss");
}
