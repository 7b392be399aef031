//! A record that one disk has misplaced, in a cluster that is being upgraded (rule: proof-of-end).

use crate::ends;
use crate::stage::{FOREVER, SECOND, Stage};
use crate::upgrades::{play_before_the_level_is_raised, restart, roll_back};
use scatterback_probes::Mutant;
use scatterback_protocol::admin::IncompleteLog;
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToNode};
use scatterback_protocol::segment::ReplicaState;
use scatterback_sim::upgrade::Builds;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};

/// `old` says which processes come back as old builds, given the backup with the faulty disk.
fn a_record_is_misplaced(old: fn(&World, Id) -> Vec<Id>) {
    play_before_the_level_is_raised(
        |seed| Setup::plain(seed, 9),
        |world| {
            let faulty = ends::misplace_a_record_and_stop_everything(world);
            roll_back(world, old(world, faulty));
            world.end_faults();
            world.operator().demand_recovery(false);
        },
    );
}

#[test]
fn a_misplaced_record_is_outvoted_before_the_level_is_raised() {
    a_record_is_misplaced(|_, _| Vec::new());
}

#[test]
fn a_misplaced_record_is_outvoted_by_old_backups() {
    a_record_is_misplaced(|world, faulty| world.nodes().filter(|&id| id != faulty).collect());
}

/// The answers never arrive, so the end cannot be proven until the backups are rolled back.
#[test]
fn a_rollback_leaves_no_recovery_waiting_for_the_check_of_a_prefix() {
    play_before_the_level_is_raised(
        |seed| Setup::plain(seed, 9),
        |world| {
            let subject = ends::subject_with_room(world);
            world.set(subject.key);
            world.coordinators().for_each(|id| world.kill(id));
            world.obstruct(Fate::Lost, SECOND, move |it| {
                it.from == subject.master && it.to != subject.backups[0]
            });
            let write = world.new_value(subject.key);
            world.begin_at(subject.master, write);
            world.run_for(SECOND / 10);
            world.nodes().for_each(|id| world.kill(id));
            world.run_for(SECOND);
            let is_answer = |it: &Message| {
                matches!(
                    it,
                    Message::Coordinator(ToCoordinator::PrefixChecked { .. })
                )
            };
            world.obstruct(Fate::Lost, FOREVER, move |it| is_answer(&it.message));
            world.everyone().for_each(|id| world.start(id));
            world.await_sent(|it| is_answer(&it.message));
            roll_back(world, subject.backups);
            world.operator().demand_recovery(false);
        },
    );
}

#[test]
fn a_misplaced_record_is_outvoted_on_a_backup_of_8b5a952() {
    a_record_is_misplaced(|_, faulty| vec![faulty]);
    a_record_is_misplaced(|world, _| world.nodes().collect());
}

#[test]
fn a_misplaced_record_is_outvoted_under_a_coordinator_of_8b5a952() {
    a_record_is_misplaced(|world, _| world.coordinators().collect());
    a_record_is_misplaced(|world, faulty| world.everyone().filter(|&id| id != faulty).collect());
}

/// The coordinator of this build is kept from its check, and then rolled back.
fn an_old_coordinator_takes_over(are_pings_lost: bool, are_others_old: bool) {
    play_before_the_level_is_raised(
        |seed| Setup::plain(seed, 9),
        |world| {
            let faulty = ends::misplace_a_record_and_stop_everything(world);
            world.heal_network();
            let is_check =
                |it: &Message| matches!(it, Message::Backup(ToBackup::CheckPrefix { .. }));
            world.obstruct(Fate::Lost, FOREVER, move |it| is_check(&it.message));
            if are_others_old {
                roll_back(world, world.nodes().filter(|&id| id != faulty));
            }
            world.everyone().for_each(|id| world.start(id));
            world.await_sent(|it| is_check(&it.message));
            world.run_for(SECOND);
            roll_back(world, world.coordinators());
            if are_pings_lost {
                world.obstruct(Fate::Lost, SECOND * 5, move |it| {
                    it.to == faulty && matches!(it.message, Message::Node(ToNode::Ping { .. }))
                });
                world.run_for(SECOND * 5);
            }
        },
    );
}

#[test]
fn a_misplaced_record_is_outvoted_although_a_coordinator_of_8b5a952_takes_over() {
    an_old_coordinator_takes_over(false, false);
}

#[test]
fn so_it_is_if_the_seal_of_that_coordinator_comes_before_its_pings() {
    an_old_coordinator_takes_over(true, false);
}

/// Nothing is misplaced. For a while, the backups hear nothing of each other's replicas, and then the
/// coordinator misses what they have found.
#[test]
fn a_comparison_among_backups_outlasts_lost_messages() {
    play_before_the_level_is_raised(
        |seed| Setup::plain(seed, 9),
        |world| {
            world.add_traffic();
            world.run_for(SECOND);
            world.cut_all_power();
            world.end_load();
            let nodes = world.nodes();
            world.obstruct(Fate::Lost, SECOND * 4, move |it| match &it.message {
                Message::Coordinator(ToCoordinator::Inventory(_)) => nodes.contains(&it.to),
                _ => false,
            });
            world.obstruct(Fate::Lost, SECOND * 6, |it| match &it.message {
                Message::Coordinator(ToCoordinator::Inventory(inventory)) => (inventory.replicas)
                    .iter()
                    .any(|it| matches!(it.state, ReplicaState::Open(_)) && it.segment.length > 0),
                _ => false,
            });
            roll_back(world, world.coordinators());
            world.nodes().for_each(|id| world.start(id));
            world.run_for(SECOND * 10);
            let status = world.operator().status().expect("one is active");
            let is_proven = |it: &IncompleteLog| it.end_proven || it.awaits_confirmation;
            assert!(
                status.incomplete.iter().all(is_proven),
                "{:?}",
                status.incomplete
            );
        },
    );
}

/// The sound backups can only keep the end from being proven, until a coordinator is upgraded.
fn the_faulty_backup_and_the_coordinators_are_old(setup: fn(u64) -> Setup) {
    play_before_the_level_is_raised(setup, |world| {
        let faulty = ends::misplace_a_record_and_stop_everything(world);
        // The real release has no notes.
        if std::mem::take(&mut world.setup.notes) {
            world.start(faulty);
            world.kill(faulty);
            world.setup.notes = true;
        }
        roll_back(world, world.coordinators().chain([faulty]));
        world.end_faults();
        world.run_for(SECOND * 5);
        let status = world.operator().status().expect("one is active");
        let is_held_back = |it: &IncompleteLog| !it.end_proven && !it.awaits_confirmation;
        assert!(
            status.incomplete.iter().any(is_held_back),
            "the end can be proven"
        );
        (world.coordinators()).for_each(|id| restart(world, id, Builds::New));
    });
}

#[test]
fn a_misplaced_record_does_not_win_if_its_backup_and_the_coordinator_are_of_8b5a952() {
    the_faulty_backup_and_the_coordinators_are_old(|seed| Setup::plain(seed, 9));
}

/// That coordinator takes the longest replica even if a shorter one is proven whole.
#[test]
fn nor_does_it_if_the_sound_backups_have_kept_their_notes() {
    the_faulty_backup_and_the_coordinators_are_old(|seed| Setup {
        notes: true,
        ..Setup::plain(seed, 9)
    });
}

/// One backup of the head has restarted, and can reach neither of the others. That holds nothing up.
#[test]
fn a_crash_is_recovered_in_time_although_a_comparison_cannot_end() {
    play_before_the_level_is_raised(
        |seed| Setup::plain(seed, 9),
        |world| {
            roll_back(world, world.coordinators());
            world.operator().demand_recovery(false);
            let subject = world.subject();
            let nodes = world.nodes();
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                nodes.contains(&it.from)
                    && matches!(it.message, Message::Backup(ToBackup::Seal { .. }))
            });
            world.kill(subject.master);
            restart(world, subject.backups[0], Builds::New);
            let began = world.now;
            world.set(subject.key);
            assert!(world.now - began < SECOND * 2);
        },
    );
}

#[test]
#[should_panic(expected = "no order explains")]
fn known_bug_a_misplaced_record_wins_if_all_its_backups_and_the_coordinator_are_of_8b5a952() {
    a_record_is_misplaced(|world, _| world.everyone().collect());
}

#[test]
#[should_panic(expected = "no order explains")]
fn known_bug_a_misplaced_record_wins_if_the_only_new_backup_misses_an_old_coordinators_pings() {
    an_old_coordinator_takes_over(true, true);
}

/// That coordinator believes a backup that it cannot ask, as the mutant does. Only the longest replica
/// is in question here, and that is on the old backup.
#[test]
#[should_panic(expected = "no order explains")]
fn known_bug_a_misplaced_record_on_a_backup_of_8b5a952_wins_under_a_coordinator_of_be3a1d5() {
    Mutant::activate(Some(Mutant::SkipPrefixCheck));
    let result = std::panic::catch_unwind(|| a_record_is_misplaced(|_, faulty| vec![faulty]));
    Mutant::activate(None);
    if let Err(panic) = result {
        std::panic::resume_unwind(panic);
    }
}
