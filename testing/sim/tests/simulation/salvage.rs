//! An operator gives up a log's newest head, and with it the only digest that names some of its
//! segments (rule: guesses-keep-what-is-intact).

use crate::dead_logs::is_needed;
use crate::on_demand::{ask, closed_replicas, expect, show};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with, try_play};
use scatterback_format::replica::Key;
use scatterback_probes::Mutant;
use scatterback_protocol::admin::AdminRequest;
use scatterback_protocol::message::{Message, Purpose, ToBackup, ToCoordinator};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};

const KEYS: usize = 60;

pub fn setup(seed: u64) -> Setup {
    Setup {
        slots_used: 1,
        ..Setup::plain(seed, 10)
    }
}

#[test]
fn keys_that_were_moved_in_outlive_the_head_that_named_their_segments() {
    play_with(setup, head_is_lost_after_a_move);
}

pub fn head_is_lost_after_a_move(world: &mut World) {
    lose_head_after(world, |world, it| world.operator().drain(it.master, false));
}

#[test]
fn so_do_keys_that_were_recovered() {
    play_with(setup, |world| {
        lose_head_after(world, |world, it| world.kill(it.master))
    });
}

#[test]
fn so_do_keys_that_the_cleaner_has_copied() {
    play_with(setup, |world| {
        lose_head_after(world, |world, subject| {
            for index in 0..KEYS {
                expect(world, subject.master, &format!("DEL @junk{index}"), "1");
            }
        })
    });
}

/// The new owner has written since, so an earlier head is left to be the guess.
#[test]
fn so_do_keys_that_were_moved_in_after_the_head_that_is_guessed() {
    play_with(setup, head_is_lost_after_writes_and_a_move);
}

pub fn head_is_lost_after_writes_and_a_move(world: &mut World) {
    lose_head_after(world, |world, subject| {
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(&it.message, Message::Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed)
        });
        world.operator().drain(subject.master, false);
        world.await_recovery_master(subject);
        let moved = world.subject_of(subject.key);
        world.fill_heads(moved, 1);
        world.set(subject.key);
        world.heal_network();
    })
}

#[test]
fn so_do_keys_whose_source_was_freed_by_a_dead_heirs_digest() {
    play_with(setup, head_of_a_silent_heir_is_lost);
}

#[test]
fn those_keys_need_the_mark_that_comes_with_the_drop() {
    Mutant::activate(Some(Mutant::DropSourcesUnmarked));
    let played = try_play(setup, head_of_a_silent_heir_is_lost);
    Mutant::activate(None);
    let (_, failure) = played.expect_err("keys are lost");
    assert!(failure.broken == Promise::RightAnswers, "{failure}");
}

/// No coordinator has heard how far the heir's log went (rule: copies-outlive-their-heir).
fn head_of_a_silent_heir_is_lost(world: &mut World) {
    let first = write_keys(world);
    let is_copy = |it: &Packet| matches!(&it.message, Message::Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed);
    world.obstruct(Fate::Lost, FOREVER, is_copy);
    world.kill(first.master);
    let heir = world.await_recovery_master(first);
    let inherited = world.subject_of(first.key);
    world.fill_heads(inherited, 1);
    world.set(first.key);
    world.heal_network();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        use ToCoordinator::{DropSources, Reached};
        it.from == heir
            && matches!(
                it.message,
                Message::Coordinator(DropSources { .. } | Reached { .. })
            )
    });
    world.run_for(SECOND * 5);
    let subject = world.subject_of(first.key);
    assert!(subject.log == inherited.log && is_needed(world, first.log));
    let head = world.observer.head(subject.log).expect("it has a head");
    let head = (subject.log, head.open.segment);
    world.obstruct(Fate::Lost, FOREVER, is_copy);
    world.kill(heir);
    assert!(world.run_until(SECOND * 10, |it| !is_needed(it, first.log)));
    world.run_for(SECOND / 4);

    (world.keys(|_| true).into_iter()).for_each(|key| world.forfeit(key));
    world.everyone().for_each(|it| world.kill(it));
    // After this restart, the journals can no longer mend the files.
    world.nodes().for_each(|it| world.start(it));
    world.run_for(SECOND * 5);
    world.nodes().for_each(|it| world.kill(it));
    for node in world.nodes() {
        let disk = &mut world.processes[node].disk;
        let names = disk.files().map(|it| it.0.clone());
        let names = names
            .filter(|it| Key::from_file_name(it).is_some_and(|it| (it.log, it.segment) == head));
        Vec::from_iter(names)
            .iter()
            .for_each(|it| disk.truncate(it, 0));
    }
    demand_intact_keys(world, subject);
}

fn value(index: usize) -> String {
    format!("kept-{index}-{}", "v".repeat(200))
}

fn write_keys(world: &mut World) -> Subject {
    let first = world.subject();
    for index in 0..KEYS {
        let (value, junk) = (value(index), "j".repeat(600));
        let commands = format!("SET @junk{index} {junk}; SET @x{index} {value}");
        for command in commands.split("; ") {
            expect(world, first.master, command, "OK");
        }
    }
    first
}

fn lose_head_after(world: &mut World, copy_keys: fn(&mut World, Subject)) {
    let first = write_keys(world);
    copy_keys(world, first);
    world.run_for(SECOND * 10);
    let subject = world.subject_of(first.key);
    (world.keys(|_| true).into_iter()).for_each(|key| world.forfeit(key));
    world.kill(subject.master);
    subject.backups.into_iter().for_each(|it| world.wipe(it));
    demand_intact_keys(world, subject);
}

fn demand_intact_keys(world: &mut World, subject: Subject) {
    world.end_faults();
    world.run_for(SECOND * 10);
    let replicas = closed_replicas(world, subject.log);
    let is_intact = |&index: &usize| replicas.iter().any(|it| it.find(&value(index)).is_some());
    let intact = Vec::from_iter((0..KEYS).filter(is_intact));
    assert!(
        intact.len() > KEYS / 2,
        "the scene leaves most keys on disk"
    );

    // The guessed end may then show segments as missing.
    for _ in 0..2 {
        let status = world.operator().status().expect("a coordinator answers");
        for lost in status.incomplete {
            let request =
                AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
            world.operator().ask(&request);
        }
        world.run_for(SECOND * 3);
    }
    let owner = world.subject_of(subject.key).master;
    for index in intact {
        let found = show(ask(world, owner, &format!("GET @x{index}")).as_ref());
        if found != value(index) {
            Promise::RightAnswers.fail(format!("intact key {index} is {found}"));
        }
    }
}
