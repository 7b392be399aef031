//! Ends that random seeds have left without proof although only two disks were lost, and the edges of
//! the excuses for that.

use crate::ends::{five_nodes, incomplete};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play};
use scatterback_format::replica::Key;
use scatterback_protocol::LogId;
use scatterback_protocol::admin::IncompleteLog;
use scatterback_protocol::disk::{DiskOp, Durability};
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet, id_of};
use scatterback_sim::{Promise, Setup, Summary, World, run_script};

fn play_to_a_limit(setup: Setup, script: impl FnOnce(&mut World)) -> Summary {
    let result = run_script(setup, |world| {
        world.operator().await_service();
        world.operator().demand_recovery(false);
        script(world);
        world.end_faults();
        world.operator().demand_recovery(false);
    });
    result.unwrap_or_else(|failure| panic!("{failure}"))
}

/// The log must wait for an operator just if it `should`, and the simulator must excuse it just then.
fn expect_to_wait(world: &mut World, log: LogId, should: bool) {
    world.end_faults();
    world.run_for(SECOND * 10);
    let lost = incomplete(world).into_iter().find(|it| it.log == log);
    assert_eq!(lost.is_some(), should, "seed {}", world.setup.seed);
    let unproven = IncompleteLog {
        log,
        node: String::new(),
        slots: Vec::new(),
        end_proven: false,
        missing_segments: Vec::new(),
        missing_bytes: 0,
        silent_backups: Vec::new(),
        awaits_confirmation: false,
        loss: Default::default(),
        master_may_run: false,
    };
    assert_eq!(world.observer.is_known_limit(&unproven), should);
}

#[test]
fn a_disk_does_not_pass_for_a_new_one_after_its_start_up_was_interrupted() {
    play(6, power_fails_during_start_ups);
}

/// A disk that seems to have lost its journal no longer shows which heads it never got.
pub fn power_fails_during_start_ups(world: &mut World) {
    let node = world.subject().backups[0];
    let restart = |world: &mut World, limit| {
        match world.rng.bool() {
            true => world.cut_power(world.processes[node].machine),
            false => world.kill(node),
        }
        world.start(node);
        let is_join = |it: &Packet| {
            it.from == node
                && matches!(it.message, Message::Coordinator(ToCoordinator::Join { .. }))
        };
        let join = world.run_until_sent(limit, is_join);
        if let Some(Message::Coordinator(ToCoordinator::Join {
            disk_since: None, ..
        })) = join.map(|it| it.message)
        {
            Promise::ThreeCopies.fail("a sound disk passes for a new one");
        }
    };
    world.run_for(SECOND * 6);
    let began = world.now;
    restart(world, SECOND);
    let start_up = world.now - began;
    for percent in 1..=100 {
        restart(world, start_up * percent / 100);
    }
    restart(world, SECOND);
}

#[test]
fn beside_two_lost_disks_only_a_half_made_file_leaves_an_end_unproven() {
    for (seed, is_torn) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        play_to_a_limit(Setup::plain(seed, 8), |world| {
            let log = all_crash_as_a_head_is_opened(world, is_torn);
            expect_to_wait(world, log, is_torn);
        });
    }
}

#[test]
#[should_panic(expected = "the log stays refused")]
fn known_bug_a_half_made_head_beside_two_lost_disks_leaves_a_log_refused() {
    play_to_a_limit(Setup::plain(0, 8), |world| {
        all_crash_as_a_head_is_opened(world, true);
        world.end_faults();
        world.run_for(SECOND * 10);
        assert!(incomplete(world).is_empty(), "the log stays refused");
    });
}

/// Only a former spare has the next head. Two jurors of both heads then lose their disks.
fn all_crash_as_a_head_is_opened(world: &mut World, is_torn: bool) -> LogId {
    let subject = world.subject();
    world.run_for(SECOND * 6);
    let subject = world.subject_of(subject.key);
    let (master, log, [leaver, torn, wiped]) = (subject.master, subject.log, subject.backups);
    let spares = world.jury_of(log).split_off(3);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        matches!(it.message, Message::Backup(ToBackup::Open(_)))
            && (it.from != master || [torn, wiped].contains(&it.to))
    });
    world.kill(leaver);
    let ack = world.await_sent(|it| {
        spares.contains(&it.from)
            && it.to == master
            && matches!(
                it.message,
                Message::Master(ToMaster::Ack { held: Some(_), .. })
            )
    });
    let Message::Master(ToMaster::Ack { segment, .. }) = ack.message else {
        unreachable!()
    };
    world.everyone().for_each(|id| world.kill(id));
    if is_torn {
        let create = DiskOp::Create(Key::head(log, segment).file_name());
        let disk = &mut world.processes[torn].disk;
        assert!((disk.execute(&create, world.now, &mut world.rng, |_, _, _| ())).is_ok());
    }
    let other_spare = spares.into_iter().find(|&it| it != ack.from);
    world.wipe(other_spare.expect("it had two"));
    world.wipe(wiped);
    log
}

#[test]
fn after_all_have_crashed_only_a_power_cut_makes_an_empty_head_hide_the_end() {
    for (seed, loses_power) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let setup = Setup {
            durability: Durability::Memory,
            ..Setup::plain(seed, 8)
        };
        play_to_a_limit(setup, |world| {
            let (log, holder) = all_crash_as_one_stranger_has_a_head(world);
            if loses_power {
                let disk = world.copy_disk(holder);
                world.processes[holder].disk = disk;
                world.cut_power(world.processes[holder].machine);
            }
            expect_to_wait(world, log, loses_power);
        });
    }
}

/// Returns the log, and the only node that has a head which shares no backup with the last that took writes.
fn all_crash_as_one_stranger_has_a_head(world: &mut World) -> (LogId, Id) {
    let subject = world.subject();
    world.run_for(SECOND * 6);
    let Subject {
        master, backups, ..
    } = world.subject_of(subject.key);
    let holder = world.jury_of(subject.log)[3];
    let members = world.observer.map.members.values();
    let old = members.filter(|it| backups.contains(&id_of(it.profile.peer_addr)));
    let old = Vec::from_iter(old.map(|it| it.id));
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::Backup(ToBackup::Open(open)) => {
            (it.from, it.to) != (master, holder) || open.backups.iter().any(|it| old.contains(it))
        }
        _ => false,
    });
    world.coordinators().for_each(|id| world.kill(id));
    backups.into_iter().for_each(|id| world.kill(id));
    world.await_sent(|it| {
        (it.from, it.to) == (holder, master)
            && matches!(
                it.message,
                Message::Master(ToMaster::Ack { held: Some(_), .. })
            )
    });
    world.everyone().for_each(|id| world.kill(id));
    (subject.log, holder)
}

#[test]
fn a_master_whose_disk_is_lost_with_that_of_its_only_backup_needs_a_word_and_loses_nothing() {
    for seed in 0..4 {
        let summary = play_to_a_limit(five_nodes(seed), lease_givers_lose_their_disks);
        assert!(summary.known_limits_met > 0);
        assert_eq!(summary.losses_accepted, 0);
    }
}

#[test]
#[should_panic(expected = "the log has waited for an operator")]
fn known_bug_a_log_waits_for_an_operator_once_its_lease_givers_have_lost_their_disks() {
    let summary = play_to_a_limit(five_nodes(0), lease_givers_lose_their_disks);
    assert!(
        summary.known_limits_met == 0,
        "the log has waited for an operator"
    );
}

fn lease_givers_lose_their_disks(world: &mut World) {
    let subject = world.subject();
    world.run_for(SECOND);
    let left = [subject.master, subject.backups[0]];
    let others = world.nodes().filter(|it| !left.contains(it));
    others.for_each(|id| world.kill(id));
    world.run_for(SECOND * 10);
    left.into_iter().for_each(|id| world.wipe(id));
}
