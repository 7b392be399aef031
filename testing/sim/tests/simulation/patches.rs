//! Values that the disk holds as a whole entry and some patches (rule: patches-keep-their-base).

use crate::on_demand::{crash_without_replay, expect, segment_with, write_in_own_segment};
use crate::races::{self, is_data};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::woken::{await_no_sources, begin, put_to_sleep, wake};
use scatterback_probes::Mark;
use scatterback_protocol::message::Message::{Backup, Master};
use scatterback_protocol::message::{ToBackup, ToMaster};
use scatterback_protocol::takeover::ReadPart;
use scatterback_sim::World;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use std::sync::OnceLock;

macro_rules! tests {
    ($($script:ident),*) => {
        mod right {$(
            #[test]
            fn $script() {
                super::play_with(super::races::setup, super::$script);
            }
        )*}
    };
}

tests!(
    patches_in_many_segments_are_read_on_demand,
    much_patched_key_takes_a_bounded_number_of_reads,
    recent_segments_are_replayed_and_an_old_one_is_not,
    first_merge_never_gets_its_copies,
    master_sleeps_on_patches_beyond_the_end,
    master_sleeps_on_patches_before_the_end
);

fn create(world: &mut World, node: Id, key: &str) {
    expect(
        world,
        node,
        &format!("SET @{key} {}", "-".repeat(1000)),
        "OK",
    );
}

pub fn patches_in_many_segments_are_read_on_demand(world: &mut World) {
    let subject = world.subject();
    create(world, subject.master, "text");
    for change in [
        "SETRANGE @text 0 a",
        "APPEND @text z; SETRANGE @text 1 b",
        "EXPIREAT @text 4102444800",
    ] {
        write_in_own_segment(world, subject, change);
    }
    let owner = crash_without_replay(world, subject);
    let read = "MULTI; GETRANGE @text 0 2; STRLEN @text; EXPIRETIME @text; EXEC";
    expect(world, owner, read, "[ab- 1001 4102444800]");
}

fn much_patched_key_takes_a_bounded_number_of_reads(world: &mut World) {
    let subject = world.subject();
    create(world, subject.master, "text");
    for at in 0..300 {
        expect(
            world,
            subject.master,
            &format!("SETRANGE @text {at} a"),
            "1000",
        );
    }
    let owner = crash_without_replay(world, subject);
    Mark::KeyFetchedOnDemand.take_hits();
    expect(
        world,
        owner,
        "GETRANGE @text 0 300",
        &("a".repeat(300) + "-"),
    );
    assert!((1..=3).contains(&Mark::KeyFetchedOnDemand.take_hits()));
}

pub fn recent_segments_are_replayed_and_an_old_one_is_not(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "SET @old 1");
    create(world, subject.master, "text");
    expect(world, subject.master, "SETRANGE @text 0 a", "1000");
    let old = segment_with(world, subject.log, "}old");
    world.lose_reads(move |it| it.segment.id == old && matches!(it.part, ReadPart::Entries(_)));
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND);
    expect(world, owner, "GETRANGE @text 0 1", "a-");
}

/// Later merges find that nothing pins the rest of the chains that the first has folded.
pub fn first_merge_never_gets_its_copies(world: &mut World) {
    let (subject @ Subject { master, .. }, first) = (world.subject(), OnceLock::new());
    (0..24).for_each(|key| create(world, master, &format!("text{key}")));
    world.run_for(SECOND);
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Backup(ToBackup::Fetched {
            fetch,
            bytes: Some(bytes),
        }) if it.from == master => {
            let is_folded = bytes.windows(4).any(|it| it == b"a---");
            is_folded && *first.get_or_init(|| fetch.segment.id) == fetch.segment.id
        }
        _ => false,
    });
    // A key that was patched again after that merge would be saved by the next.
    for key in 0..24 {
        for at in 0..9 {
            expect(
                world,
                master,
                &format!("SETRANGE @text{key} {at} a"),
                "1000",
            );
        }
    }
    for _ in 0..40 {
        create(world, master, "garbage");
    }
    world.run_for(SECOND);
    assert!(Mark::CompositeFolded.take_hits() > 0);
    world.kill(master);
    let owner = world.await_recovery_master(subject);
    for key in 0..24 {
        expect(
            world,
            owner,
            &format!("GETRANGE @text{key} 0 9"),
            "aaaaaaaaa-",
        );
    }
}

fn master_sleeps_on_patches_beyond_the_end(world: &mut World) {
    sleep_on_a_patch(world, is_data, "a-c");
}

fn master_sleeps_on_patches_before_the_end(world: &mut World) {
    sleep_on_a_patch(
        world,
        |it| matches!(it.message, Master(ToMaster::Ack { .. })),
        "abc",
    );
}

/// The woken master patches the key again, and then dies.
fn sleep_on_a_patch(world: &mut World, is_lost: fn(&Packet) -> bool, expected: &str) {
    let subject @ Subject { master, .. } = world.subject();
    world.fill_heads(subject, 1);
    create(world, master, "text");
    expect(world, master, "SETRANGE @text 0 a", "1000");
    world.obstruct(Fate::Lost, SECOND / 100, is_lost);
    begin(world, master, "SETRANGE @text 1 b");
    put_to_sleep(world, subject);
    wake(world, subject);
    expect(world, master, "GETRANGE @text 0 1", &expected[..2]);
    await_no_sources(world);
    world.run_for(SECOND);
    expect(world, master, "SETRANGE @text 2 c", "1000");
    world.heal_network();
    let slot = world.workload.keys[subject.key].slot;
    let log = world.observer.map.assignment_of(slot).unwrap().log;
    world.kill(master);
    let owner = world.await_recovery_master(Subject { log, ..subject });
    expect(world, owner, "GETRANGE @text 0 2", expected);
}
