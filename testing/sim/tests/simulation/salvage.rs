//! An operator gives up a log's newest head, and with it the only digest that names some of its
//! segments (rule: guesses-keep-what-is-intact).

use crate::on_demand::{ask, closed_replicas, expect, show};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::admin::AdminRequest;
use scatterback_protocol::message::{Message, Purpose, ToBackup};
use scatterback_sim::world::network::Fate;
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

fn value(index: usize) -> String {
    format!("kept-{index}-{}", "v".repeat(200))
}

fn lose_head_after(world: &mut World, copy_keys: fn(&mut World, Subject)) {
    let first = world.subject();
    for index in 0..KEYS {
        let (value, junk) = (value(index), "j".repeat(600));
        let commands = format!("SET @junk{index} {junk}; SET @x{index} {value}");
        for command in commands.split("; ") {
            expect(world, first.master, command, "OK");
        }
    }
    copy_keys(world, first);
    world.run_for(SECOND * 10);

    let subject @ Subject { log, .. } = world.subject_of(first.key);
    (world.keys(|_| true).into_iter()).for_each(|key| world.forfeit(key));
    world.kill(subject.master);
    subject.backups.into_iter().for_each(|it| world.wipe(it));
    world.end_faults();
    world.run_for(SECOND * 10);
    let replicas = closed_replicas(world, log);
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
    let owner = world.subject_of(first.key).master;
    for index in intact {
        let found = show(ask(world, owner, &format!("GET @x{index}")).as_ref());
        if found != value(index) {
            Promise::RightAnswers.fail(format!("intact key {index} is {found}"));
        }
    }
}
