//! Any three of a head's five jurors stand in for all its backups (rule: any-three-jurors).

use crate::coordinators_away::OUTAGES;
use crate::ends::{lose_reports_of_progress, start_all_but};
use crate::hidden_pauses::{longest_read, settled_subject};
use crate::races::{have_wrongly_declared_dead, setup, setup_in_memory, watch_leases};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with, try_play};
use scatterback_coordinator::ConfirmDisks;
use scatterback_probes::Mutant;
use scatterback_protocol::LogId;
use scatterback_protocol::admin::AdminRequest;
use scatterback_protocol::disk::DiskLane;
use scatterback_protocol::message::Message::{Backup, Master};
use scatterback_protocol::message::{ToBackup, ToMaster};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

const DEATHS: [fn(&mut World, Id); 2] = [World::kill, World::cut_power];

pub fn with_notes(seed: u64) -> Setup {
    Setup {
        notes: true,
        confirm_disks: ConfirmDisks::InDoubt,
        ..setup(seed)
    }
}

fn cut(world: &mut World, master: Id, from: &[Id]) {
    let others = from.to_vec();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master && others.contains(&it.to)
    });
}

/// For two seconds, the recovery hears nothing from these.
fn recover_without(world: &mut World, log: LogId, silent: Vec<Id>) {
    world.obstruct(Fate::Lost, SECOND * 2, move |it| {
        matches!(it.message, Backup(ToBackup::Seal { log: of, .. }) if of == log)
            && silent.contains(&it.to)
    });
    world.run_for(SECOND * 3);
}

/// The master is asked for a write that only its jury can help to save, and dies. Returns the jurors of
/// its last head, apart from those that are `heard`.
fn write_and_die(world: &mut World, subject: Subject, heard: &[Id]) -> Vec<Id> {
    lose_reports_of_progress(world);
    for _ in 0..3 {
        let write = world.new_value(subject.key);
        world.try_at(subject.master, write);
        world.run_for(MS * 100);
    }
    let mut jurors = world.jury_of(subject.log);
    jurors.retain(|it| !heard.contains(it));
    world.kill(subject.master);
    world.heal_network();
    jurors
}

#[test]
fn two_replaced_backups_and_a_spare_prove_no_end() {
    play_with(with_notes, replaced_backups_and_a_spare_answer_first);
    play_with(
        with_notes,
        replaced_backups_and_a_restarted_spare_answer_first,
    );
    play_with(with_notes, spares_hold_the_next_head_and_are_told_nothing);
}

fn replace_two_backups(world: &mut World, meanwhile: fn(&mut World, Id)) {
    let subject @ Subject { backups, .. } = world.subject();
    let spare = world.jury_of(subject.log)[3];
    cut(world, subject.master, &backups[..2]);
    let silent = write_and_die(world, subject, &[backups[0], backups[1], spare]);
    meanwhile(world, spare);
    recover_without(world, subject.log, silent);
}

pub fn replaced_backups_and_a_spare_answer_first(world: &mut World) {
    replace_two_backups(world, |_, _| ());
}

pub fn replaced_backups_and_a_restarted_spare_answer_first(world: &mut World) {
    replace_two_backups(world, |world, spare| {
        world.kill(spare);
        world.start(spare);
    });
}

pub fn spares_hold_the_next_head_and_are_told_nothing(world: &mut World) {
    let master = world.subject().master;
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master && matches!(it.message, Backup(ToBackup::Confirm(_)))
    });
    replaced_backups_and_a_spare_answer_first(world);
}

/// With spares, these scenes are harmless even if their rules are broken.
#[test]
fn the_rules_for_heads_without_spares_still_hold() {
    use crate::{ends, hidden_pauses, races, stage::without_spares};
    play_with(
        hidden_pauses::roomy_without_spares,
        hidden_pauses::backups_restart_during_a_hidden_pause,
    );
    play_with(
        |seed| without_spares(ends::by_default(seed)),
        ends::old_disk_shows_a_closed_head,
    );
    play_with(
        |seed| without_spares(setup(seed)),
        races::two_old_disks_show_a_freed_head,
    );
}

#[test]
fn empty_disks_do_not_let_replaced_backups_prove_an_end() {
    play_with(setup, all_backups_of_the_next_head_are_wiped);
}

pub fn all_backups_of_the_next_head_are_wiped(world: &mut World) {
    let subject = world.subject();
    cut(world, subject.master, &subject.backups[..2]);
    for &node in &write_and_die(world, subject, &[])[..3] {
        world.wipe(node);
    }
    world.end_faults();
    world.operator().demand_recovery(true);
}

#[test]
fn nor_do_disks_that_return_after_they_were_replaced() {
    play_with(with_rebalancing, replaced_machines_return);
}

pub fn with_rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        ..setup(seed)
    }
}

/// Their disks are older than the heads, and have no trace of the last, as if they had never been asked.
pub fn replaced_machines_return(world: &mut World) {
    let retired = Vec::from_iter(world.nodes().map(|it| world.copy_disk(it)));
    for node in world.nodes() {
        world.wipe(node);
        world.start(node);
        world.operator().demand_recovery(false);
        world.run_for(SECOND * 5);
    }
    world.run_for(SECOND * 30);
    let subject = world.subject();
    cut(world, subject.master, &subject.backups[..2]);
    let returning = write_and_die(world, subject, &[])[..3].to_vec();
    for &node in &returning {
        world.replace_disk(node, retired[node].clone());
    }
    world.end_faults();
    world.run_for(SECOND * 10);
    let status = world.operator().status().expect("one is active");
    if status.incomplete.iter().all(|it| it.log != subject.log) {
        Promise::RightAnswers.fail("an end was proven before a saved write");
    }
    let mut names = Vec::from_iter(returning.iter().map(|it| format!("n{it}")));
    names.sort();
    assert_eq!(status.store.changed, names);
    world.operator().demand_recovery(true);
}

#[test]
fn an_empty_head_on_a_spare_hides_no_later_one() {
    play_with(setup, head_after_an_empty_one_is_wiped);
}

/// The idle master replaces one backup again and again, until it has left both spares with empty heads.
/// Returns the backups of the head that then gets a write.
fn write_after_empty_heads(world: &mut World, subject: Subject) -> Vec<Id> {
    lose_reports_of_progress(world);
    let (first_jury, mut left) = (world.jury_of(subject.log), subject.backups[0]);
    while first_jury.contains(&left) {
        cut(world, subject.master, &[left]);
        world.run_for(SECOND);
        let mut backups = world.jury_of(subject.log).into_iter().take(3);
        left = backups.find(|it| !subject.backups.contains(it)).unwrap();
    }
    world.set(subject.key);
    world.jury_of(subject.log)[..3].to_vec()
}

pub fn head_after_an_empty_one_is_wiped(world: &mut World) {
    let subject = world.subject();
    let backups = write_after_empty_heads(world, subject);
    world.kill(subject.master);
    backups.into_iter().for_each(|it| world.wipe(it));
    world.end_faults();
    world.operator().demand_recovery(true);
}

/// The master goes on behind a cut with all that it needs, so a second owner would split the key's history.
#[test]
fn an_empty_head_on_a_spare_gives_a_living_master_no_rival() {
    let setup = |seed| Setup {
        nodes: 12,
        machines: 12,
        ..with_notes(seed)
    };
    play_with(setup, master_lives_on_after_an_empty_head);
    Mutant::activate(Some(Mutant::EmptyHeadIsPassedOver));
    let broken = try_play(setup, master_lives_on_after_an_empty_head);
    Mutant::activate(None);
    assert!(broken.is_err_and(|(_, it)| it.broken != Promise::NoPanic));
}

fn master_lives_on_after_an_empty_head(world: &mut World) {
    let subject = world.subject();
    let mut island = write_after_empty_heads(world, subject);
    for _ in 0..2 {
        let newest = *island
            .iter()
            .find(|it| !subject.backups.contains(it))
            .unwrap();
        cut(world, subject.master, &[newest]);
        world.wipe(newest);
        world.start(newest);
        world.set(subject.key);
        world.run_for(SECOND);
        island = world.jury_of(subject.log)[..3].to_vec();
    }
    island.push(subject.master);
    world.isolate(&island, FOREVER);
    world.await_death(subject.log);
    world.run_for(SECOND * 5);
    (world.operator()).ask(&AdminRequest::ConfirmDisks(vec![subject.log]));
    read_in_a_while(world, subject);
}

/// The key may be unavailable, but must not have an old value.
fn read_in_a_while(world: &mut World, subject: Subject) {
    world.run_for(SECOND * 10);
    let owner = (world.observer).owner(world.workload.keys[subject.key].slot);
    world.try_get_at(owner.unwrap(), subject.key);
    world.check_history();
}

#[test]
fn a_spare_whose_head_was_damaged_hides_no_write() {
    for is_repaired_in_place in [false, true] {
        play_with(setup, |it| spares_head_is_damaged(it, is_repaired_in_place));
    }
}

pub fn spares_head_is_damaged(world: &mut World, is_repaired_in_place: bool) {
    let subject @ Subject { log, backups, .. } = world.subject();
    let spare = world.jury_of(log)[3];
    lose_reports_of_progress(world);
    cut(world, subject.master, &backups[..2]);
    world.set(subject.key);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        matches!(&it.message, Backup(ToBackup::Copy(order)) if order.log == log)
            && (it.to == spare) != is_repaired_in_place
    });
    let head = world.observer.head(log).unwrap().open.segment;
    // After this restart, the journal can no longer mend the file.
    world.kill(spare);
    world.start(spare);
    world.run_for(SECOND * 5);
    world.kill(spare);
    let mut disk = world.copy_disk(spare);
    disk.truncate(&format!("{log}-{head}.head").into(), 0);
    world.replace_disk(spare, disk);
    world.start(spare);
    world.run_for(SECOND * 20);

    world.kill(subject.master);
    let witnesses = [backups[0], backups[1], spare];
    (world.nodes().filter(|it| !witnesses.contains(it))).for_each(|it| world.wipe(it));
    world.end_faults();
    read_in_a_while(world, subject);
    world.operator().demand_recovery(true);
}

#[test]
fn two_jurors_rule_out_no_head() {
    play_with(setup, master_reaches_only_two_jurors);
}

pub fn master_reaches_only_two_jurors(world: &mut World) {
    let subject = world.subject();
    let unreached = &world.jury_of(subject.log)[1..4];
    cut(world, subject.master, unreached);
    let silent = write_and_die(world, subject, unreached);
    recover_without(world, subject.log, silent);
}

#[test]
fn a_spare_that_was_only_told_rules_out_no_head() {
    play_with(setup, spares_are_told_and_then_all_power_is_lost);
}

pub fn spares_are_told_and_then_all_power_is_lost(world: &mut World) {
    let subject @ Subject {
        master, backups, ..
    } = world.subject();
    let (jury, old_disk) = (world.jury_of(subject.log), world.copy_disk(backups[2]));
    let spares = jury[3..].to_vec();
    cut(world, master, &backups[..2]);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master
            && spares.contains(&it.to)
            && matches!(it.message, Backup(ToBackup::Open(_)))
    });
    let silent = write_and_die(world, subject, &jury);
    world.cut_all_power();
    world.replace_disk(backups[2], old_disk);
    start_all_but(world, &[]);
    recover_without(world, subject.log, silent);
}

#[test]
fn two_jurors_confirm_no_read() {
    play_with(setup, master_is_cut_off_with_two_backups);
}

pub fn master_is_cut_off_with_two_backups(world: &mut World) {
    let subject @ Subject {
        master, backups, ..
    } = world.subject();
    world.isolate(&[master, backups[0], backups[1]], FOREVER);
    watch_leases(world, subject);
    world.await_recovery_master(subject);
    world.set(subject.key);
    world.try_get_at(master, subject.key);
}

#[test]
fn a_new_owner_waits_for_a_lease_that_spares_have_granted() {
    play_with(setup, spares_renew_a_lease_just_before_the_seal);
}

pub fn spares_renew_a_lease_just_before_the_seal(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    cut(world, master, &subject.backups[..2]);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master && matches!(it.message, Backup(ToBackup::Open(_)))
    });
    longest_read(world, subject, MS * 45);
    world.isolate(&[master], FOREVER);
    watch_leases(world, subject);
    have_wrongly_declared_dead(world, subject);
    world.set(subject.key);
}

#[test]
fn no_lease_delays_a_verdict_that_comes_after_50_ms() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        longest_read(world, subject, MS * 10);
        world.isolate(&[subject.master], FOREVER);
        let (silent_at, mut wait) = (world.now, None);
        world.await_sent(|it| {
            if let Master(ToMaster::Manifest { fence, .. }) = it.message {
                wait = Some(fence);
            }
            wait.is_some()
        });
        assert!(wait.is_some_and(|it| it.is_zero() || world.now + it < silent_at + MS * 45));
    });
}

#[test]
fn an_idle_master_sends_its_backups_only_renewals_and_its_spares_nothing() {
    play_with(setup, |world| {
        let Subject {
            master, backups, ..
        } = settled_subject(world);
        world.run_for(SECOND * 5);
        let (backups, mut sent) = (
            world.jury_of(world.observer.log_of(master).unwrap())[..backups.len()].to_vec(),
            0,
        );
        world.run_until_sent(SECOND, |it| {
            if it.from == master && matches!(it.message, Backup(_)) {
                assert!(backups.contains(&it.to), "{:?}", it.message);
                sent += 1;
            }
            false
        });
        assert!((19..=21).contains(&sent), "{sent}");
    });
}

/// The clocks' rounds add two on loopback, and 27 between machines.
#[test]
fn apart_from_its_pulse_and_its_clock_an_idle_node_sends_at_most_28_messages_a_second() {
    use scatterback_protocol::message::Message::{Node, Pulse};
    use scatterback_protocol::message::ToNode::{AskSteadyTime, SteadyTime};
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let (nodes, mut sent) = (world.nodes(), 0);
        world.run_until_sent(SECOND * 20, |it| {
            let is_apart = matches!(
                it.message,
                Pulse(_) | Node(AskSteadyTime(_) | SteadyTime(_))
            );
            sent += usize::from(nodes.contains(&it.from) && !is_apart);
            false
        });
        assert!(sent <= nodes.len() * 20 * 28, "{}", sent / nodes.len());
    });
}

#[test]
fn reads_do_not_wait_for_two_silent_backups() {
    let setup = |seed| Setup {
        blocks_datagrams: seed % 3 == 2,
        ..setup(seed)
    };
    play_with(setup, |world| {
        let subject = settled_subject(world);
        world.isolate(&subject.backups[..2], FOREVER);
        let longest = longest_read(world, subject, SECOND / 2);
        assert!(longest < MS * 10, "a read waited {longest:?}");
    });
}

#[test]
fn without_a_coordinator_a_master_outlives_any_two_jurors_again_and_again() {
    for (outage, die) in OUTAGES
        .into_iter()
        .flat_map(|it| DEATHS.map(|die| (it, die)))
    {
        play_with(setup, |world| {
            let subject @ Subject { key, log, .. } = settled_subject(world);
            outage(world);
            world.run_for(SECOND * 2 * (world.setup.seed as u32 % 2));
            for _ in 0..2 {
                let jury = world.jury_of(log);
                for juror in world.rng.choose_multiple(jury, 2) {
                    die(world, juror);
                }
                let longest = crate::bystanders::longest_write(world, key, SECOND * 3);
                assert!(longest < MS * 150, "a write waited {longest:?}");
                assert!(longest_read(world, subject, SECOND / 10) < MS * 10);
                world.run_for(SECOND * 5);
            }
        });
    }
}

#[test]
fn after_a_kill_of_everything_spares_stand_in_for_two_backups_that_stay_away() {
    play_with(with_notes, |world| {
        let subject = settled_subject(world);
        world.everyone().for_each(|id| world.kill(id));
        start_all_but(world, &subject.backups[..2]);
        world.run_for(SECOND * 10);
        world.read_keys(|_| true);
    });
}

#[test]
fn a_replaced_backup_proves_no_end_when_the_power_has_emptied_the_next_head() {
    play_with(crate::races::setup_in_memory, |world| {
        let subject @ Subject { master, log, .. } = settled_subject(world);
        lose_reports_of_progress(world);
        cut(world, master, &subject.backups[..1]);
        world.run_for(MS * 400);
        world.set(subject.key);
        let mut victims = world.jury_of(log);
        victims.truncate(3);
        world.kill(master);
        for node in victims {
            world.kill(node);
            world.processes[node].disk.lose_unsynced(0, &mut world.rng);
            world.cut_power(node);
        }
        world.end_faults();
        world.operator().demand_recovery(true);
    });
}

/// The three could have been the backups of a later head, which their disks might have lost.
#[test]
fn an_end_needs_confirmation_if_three_jurors_lose_power_with_their_master() {
    play_with(with_notes, |world| {
        let subject = settled_subject(world);
        let mut victims = world.jury_of(subject.log).split_off(2);
        victims.push(subject.master);
        victims.into_iter().for_each(|it| world.cut_power(it));
        world.end_faults();
        crate::losses::stays_unavailable(world, subject);
        world
            .operator()
            .ask(&AdminRequest::ConfirmDisks(vec![subject.log]));
        world.read_keys(|_| true);
    });
}

/// The two backups that were left still have the old head open, and all that showed a later one is gone.
fn next_head_is_lost(world: &mut World, away: usize, harm: fn(&mut World, Id)) {
    let subject @ Subject { backups, .. } = settled_subject(world);
    cut(world, subject.master, &backups[..2]);
    let next = write_and_die(world, subject, &[])[..3].to_vec();
    assert!(next.contains(&backups[2]) && !next.contains(&backups[0]));
    next.iter().for_each(|&it| world.cut_power(it));
    let absent = &backups[2..2 + away];
    (next.iter().filter(|it| !absent.contains(it))).for_each(|&it| harm(world, it));
    start_all_but(world, absent);
    world.run_for(SECOND * 10);
    // This is true: no disk has gone back.
    let confirmation = AdminRequest::ConfirmDisks(vec![subject.log]);
    if world.setup.confirm_disks == ConfirmDisks::InDoubt {
        world.operator().ask(&confirmation);
    }
    read_in_a_while(world, subject);
}

#[test]
fn three_empty_disks_do_not_show_that_the_log_has_not_gone_on() {
    play_to_a_loss(with_notes, |world| next_head_is_lost(world, 0, World::wipe));
}

#[test]
fn nor_do_two_empty_disks_while_the_third_is_away() {
    play_to_a_loss(with_notes, |world| next_head_is_lost(world, 1, World::wipe));
}

#[test]
fn nor_do_empty_disks_without_any_operator() {
    let setup = |seed| Setup {
        confirm_disks: ConfirmDisks::Never,
        ..with_notes(seed)
    };
    play_to_a_loss(setup, |world| next_head_is_lost(world, 0, World::wipe));
}

#[test]
fn nor_do_disks_that_have_lost_unsynced_records_with_the_power() {
    let setup = |seed| Setup {
        durability: scatterback_protocol::disk::Durability::Memory,
        ..with_notes(seed)
    };
    play_to_a_loss(setup, |world| next_head_is_lost(world, 1, |_, _| ()));
}

#[test]
fn backups_that_have_lost_their_power_do_not_show_that_a_later_head_is_empty() {
    play_with(setup_in_memory, next_head_only_looks_empty);
}

/// The power takes the next head's records from one backup, and its whole file from the two others.
pub fn next_head_only_looks_empty(world: &mut World) {
    let key = crate::ends::subject_with_room(world).key;
    world.run_for(SECOND);
    let subject = world.subject_of(key);
    let jury = world.jury_of(subject.log);
    let mut disks = Vec::from_iter(jury[2..4].iter().map(|&it| world.copy_disk(it)));
    lose_reports_of_progress(world);
    cut(world, subject.master, &jury[..2]);
    world.run_for(SECOND);
    disks.push(world.copy_disk(jury[4]));
    let next = write_and_die(world, subject, &[]);
    assert!(jury[2..].iter().all(|it| next[..3].contains(it)));
    for (&node, disk) in jury[2..].iter().zip(disks) {
        world.cut_power(node);
        world.replace_disk(node, disk);
    }
    world.end_faults();
    read_in_a_while(world, subject);
    world.operator().demand_recovery(true);
}

#[test]
fn a_power_cut_undoes_no_close_that_has_counted() {
    play_with(setup_in_memory, backups_close_a_head_and_lose_their_power);
}

/// Two backups sync nothing from before the master leaves an empty head, and the spare that joins them gets an old disk.
pub fn backups_close_a_head_and_lose_their_power(world: &mut World) {
    let subject @ Subject { master, log, .. } = settled_subject(world);
    cut(world, master, &subject.backups[..1]);
    world.run_for(SECOND * 3);
    let jury = world.jury_of(log);
    let disks = Vec::from_iter(jury[1..].iter().map(|&it| (it, world.copy_disk(it))));
    for &node in &jury[1..3] {
        world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Background), FOREVER);
    }
    cut(world, master, &jury[..1]);
    let next = write_and_die(world, subject, &[]);
    let spare = jury[3..].iter().find(|it| next[..3].contains(it));
    let victims = [jury[1], jury[2], *spare.expect("a spare is a backup now")];
    for (node, disk) in disks.into_iter().filter(|it| victims.contains(&it.0)) {
        world.cut_power(node);
        world.replace_disk(node, disk);
    }
    world.end_faults();
    read_in_a_while(world, subject);
    world.operator().demand_recovery(true);
}

#[test]
fn jurors_that_have_run_all_along_show_that_the_next_head_was_a_dead_end() {
    play_with(setup_in_memory, |world| {
        next_head_reaches_one_spare(world);
        world.end_faults();
        world.read_keys(|_| true);
        // Three machines have lost their power, which may have taken the end of a log without keys.
        world.operator().demand_recovery(true);
    });
}

#[test]
#[should_panic(expected = "its end cannot be proven")]
fn known_bug_a_spare_that_has_restarted_with_its_power_on_does_not_show_it() {
    play_with(setup_in_memory, |world| {
        let other_spare = next_head_reaches_one_spare(world);
        world.kill(other_spare);
        world.end_faults();
        world.read_keys(|_| true);
    });
}

#[test]
fn a_backup_that_could_not_make_the_next_head_shows_that_it_saved_nothing() {
    play_with(setup_in_memory, |world| {
        let subject @ Subject { master, log, .. } = settled_subject(world);
        let jury = world.jury_of(log);
        let head = world.observer.head(log).unwrap().open.segment;
        let (failing, holder) = (jury[1], jury[2]);
        world.trouble_disk(failing, DiskTrouble::FailingWrites(1), MS * 300);
        cut(world, master, &subject.backups[..1]);
        world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
            Backup(ToBackup::Open(open)) if it.from == master => {
                open.segment > head.next() || ![failing, holder].contains(&it.to)
            }
            Backup(ToBackup::Close { .. }) => it.from == master,
            _ => false,
        });
        world.await_sent(|it| it.to == holder && matches!(it.message, Backup(ToBackup::Open(_))));
        world.run_for(MS * 10);
        world.isolate(&[master], FOREVER);
        for node in [master, jury[0], jury[3], jury[4]] {
            world.kill(node);
        }
        world.cut_power(holder);
        world.end_faults();
        world.read_keys(|_| true);
    });
}

/// The master dies as it changes its head, and three jurors lose power. Returns the other spare, which has no
/// file of the log.
fn next_head_reaches_one_spare(world: &mut World) -> Id {
    let subject @ Subject { master, .. } = settled_subject(world);
    let jury = world.jury_of(subject.log);
    let holder = jury[3];
    cut(world, master, &jury[..2]);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master && it.to != holder && matches!(it.message, Backup(ToBackup::Open(_)))
    });
    world.await_sent(|it| {
        it.from == holder
            && it.to == master
            && matches!(it.message, Master(ToMaster::Ack { held: Some(_), .. }))
    });
    world.isolate(&[master], FOREVER);
    world.run_for(MS);
    world.kill(master);
    for &node in &jury[1..4] {
        let disk = world.copy_disk(node);
        world.cut_power(node);
        world.replace_disk(node, disk);
    }
    jury[4]
}

fn play_to_a_loss(setup: impl Fn(u64) -> Setup, script: impl Fn(&mut World)) {
    for seed in 0..8 {
        let mut world = World::new(setup(seed));
        world.operator().await_service();
        script(&mut world);
    }
}

/// Cuts the chosen files of a disk down to nothing.
fn lose_files(world: &mut World, node: Id, is_lost: fn(&str) -> bool) {
    let (before, mut disk) = (world.copy_disk(node), world.copy_disk(node));
    for (name, _) in before.files().filter(|(name, _)| is_lost(name)) {
        disk.truncate(name, 0);
    }
    world.replace_disk(node, disk);
}

#[test]
fn lost_journals_do_not_show_that_the_log_has_not_gone_on() {
    for away in [0, 1] {
        play_to_a_loss(with_notes, |world| {
            next_head_is_lost(world, away, |world, node| {
                lose_files(world, node, |name| name == "journal")
            })
        });
    }
}

#[test]
fn lost_files_beside_a_sound_identity_do_not_show_it_either() {
    for away in [0, 1] {
        play_to_a_loss(with_notes, |world| {
            next_head_is_lost(world, away, |world, node| {
                lose_files(world, node, |name| name != "identity")
            })
        });
    }
}

/// No script may need an excuse, so this shows that `awaits_the_gone` takes more than two failures.
#[test]
fn no_log_waits_for_an_operator_after_one_server_is_gone_and_another_has_restarted() {
    for offset in [0, 100, 200, 300] {
        let setup = |seed| Setup {
            notes: seed % 2 == 0,
            ..setup(seed + offset)
        };
        play_with(setup, |world| {
            let subject = settled_subject(world);
            world.add_traffic();
            let mut servers = world.jury_of(subject.log);
            world.rng.shuffle(&mut servers);
            servers.insert(world.rng.usize(..3), subject.master);
            let destroyed = world.rng.usize(..2);
            for (turn, &id) in servers[..2].iter().enumerate() {
                let gap = MS * world.rng.u32(..1000) / (1 << world.rng.u32(..14));
                world.run_for(gap);
                if turn == destroyed {
                    world.destroy(world.processes[id].machine);
                } else {
                    world.kill(id);
                    world.start(id);
                }
            }
            world.run_for(SECOND);
        });
    }
}
