//! A cache at a node is told when its keys may have changed (rule: copies-are-called-back).

use crate::messages::subscribe;
use crate::stage::{SECOND, Stage, Subject, play_with};
use crate::trades::setup;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::{Promise, World};

/// Returns the cache's connection, and the one to which that redirects.
fn read_into_cache(world: &mut World, subject: Subject, options: &str) -> [usize; 2] {
    let listener = subscribe(world, subject.master, "CLIENT ID");
    let [Reply::Integer(id)] = *world.heard(listener) else {
        panic!("no id")
    };
    world.say(listener, "SUBSCRIBE __redis__:invalidate");
    let reader = subscribe(
        world,
        subject.master,
        format!("CLIENT TRACKING ON REDIRECT {id} {options}").trim(),
    );
    let name = world.workload.keys[subject.key].name.clone();
    world.say_words(reader, &[b"GET", name.as_ref()]);
    assert!(world.run_until(SECOND, |it| it.heard(reader).len() == 2
        && it.heard(listener).len() == 2));
    assert!(!(world.heard(reader).iter()).any(|it| matches!(it, Reply::Error(_))));
    [reader, listener]
}

fn expect_told(world: &mut World, [_, listener]: [usize; 2], is_told: bool) {
    if world.run_until(SECOND, |it| it.heard(listener).len() > 2) != is_told {
        Promise::RightAnswers.fail(format!("the cache has heard {:?}", world.heard(listener)));
    }
}

pub fn slot_moves(world: &mut World) {
    let subject = world.subject();
    let caches = ["", "BCAST"].map(|it| read_into_cache(world, subject, it));
    // A master that rests keeps them.
    world.run_for(SECOND * 3);
    caches.iter().for_each(|&it| expect_told(world, it, false));
    world.operator().drain(subject.master, false);
    world.await_recovery_master(subject);
    world.set(subject.key);
    caches.iter().for_each(|&it| expect_told(world, it, true));
    world.operator().drain(subject.master, true);
}

#[test]
fn a_cache_is_told_when_its_keys_slot_moves() {
    play_with(setup, slot_moves);
}

#[test]
fn a_master_that_is_cut_off_calls_its_keys_back() {
    play_with(setup, |world| {
        let subject = world.subject();
        let cache = read_into_cache(world, subject, "");
        world.isolate(&[subject.master], SECOND * 5);
        expect_told(world, cache, true);
    });
}

pub fn key_is_read_while_a_write_is_unsaved(world: &mut World) {
    let subject = world.subject();
    let write = world.new_value(subject.key);
    world.trouble_disk(subject.backups[0], DiskTrouble::Hung, SECOND / 250);
    world.begin(&[write]);
    world.run_for(SECOND / 2000);
    let [reader, listener] = read_into_cache(world, subject, "");
    world.run_for(SECOND);
    let present = world.try_get_at(subject.master, subject.key);
    if world.heard(listener).len() == 2 && world.heard(reader).last() != present.as_ref() {
        Promise::RightAnswers.fail("a cache keeps a value that has been replaced");
    }
}

#[test]
fn a_cache_keeps_no_value_that_was_being_replaced() {
    play_with(setup, key_is_read_while_a_write_is_unsaved);
}
