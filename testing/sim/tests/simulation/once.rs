//! An exactly-once write runs only once, although its receipt has to be fetched on demand.

use crate::on_demand::expect;
use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, play_with, try_play};
use scatterback_probes::Mutant;
use scatterback_protocol::LogId;
use scatterback_protocol::map::Source;
use scatterback_protocol::message::Message::Master;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::takeover::{Cursor, MigrationPart, Pull, ReadPart};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::{Id, WALL_ORIGIN_MS};
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

#[test]
fn a_repeated_write_finds_its_receipt_before_the_replay_does() {
    play_with(races::setup, write_is_repeated_to_the_next_owner);
}

#[test]
fn a_receipt_outlives_the_migration_source_of_its_slot() {
    play_with(rebalancing, slots_go_home_from_a_live_master_alone);
}

#[test]
fn a_receipt_outlives_a_migration_source_that_had_a_source_itself() {
    play_with(rebalancing, slots_go_home_uncopied);
}

/// A script that did not lead to a second run of the write would pass whatever the nodes did.
#[test]
fn each_script_notices_a_write_that_runs_again() {
    Mutant::activate(Some(Mutant::DuplicateRunsAgain));
    let results = [
        try_play(races::setup, write_is_repeated_to_the_next_owner),
        try_play(rebalancing, slots_go_home_from_a_live_master_alone),
        try_play(rebalancing, slots_go_home_uncopied),
    ];
    Mutant::activate(None);
    let broken = results.map(|result| result.err().map(|(_, failure)| failure.broken));
    assert_eq!(broken, [Some(Promise::RightAnswers); 3]);
}

#[test]
fn a_write_whose_receipt_was_dropped_does_not_run_again() {
    play_with(forgetful, write_is_repeated_after_its_receipt_was_dropped);
}

pub fn forgetful(seed: u64) -> Setup {
    Setup {
        forgetful: true,
        ..races::setup(seed)
    }
}

pub fn write_is_repeated_after_its_receipt_was_dropped(world: &mut World) {
    let master = world.subject().master;
    let now_ms = WALL_ORIGIN_MS + world.now.0 / 1_000_000;
    let request = format!("ONCE me 1 0 {now_ms} INCR @count");
    expect(world, master, &request, "1");
    world.run_for(SECOND * 30);
    expect(world, master, &request, "-FORGOTTEN");
    expect(world, master, "GET @count", "1");
}

fn rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        cold_keys: 400,
        slots_used: 400,
        value_bytes_max: 50,
        ..Setup::plain(seed, 6)
    }
}

fn write_is_repeated_to_the_next_owner(world: &mut World) {
    let subject = world.subject();
    let repeat = set_once(world, subject.master, subject.key);
    kill_and_stall_replay(world, subject.master, subject.log);
    let recovery_master = world.await_recovery_master(subject);
    overwrite_and_repeat(world, recovery_master, repeat);
}

fn slots_go_home_from_a_live_master_alone(world: &mut World) {
    let until_copied = world.setup.timing.copy_delay() + SECOND * 2;
    write_is_repeated_after_its_migration_source_died(world, until_copied);
}

fn slots_go_home_uncopied(world: &mut World) {
    write_is_repeated_after_its_migration_source_died(world, Duration::ZERO);
}

/// The migration source's log goes on beyond the target's writes, so once it is replayed from disk
/// they are not final.
fn write_is_repeated_after_its_migration_source_died(world: &mut World, absence: Duration) {
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Master(ToMaster::Pull(Pull {
                part: MigrationPart::From(cursor),
                ..
            })) if cursor.position != u32::MAX
        )
    });
    world.kill(0);
    world.run_for(absence);
    world.start(0);
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let migrating_in = |world: &World| {
        cold.iter().find_map(|&key| {
            let assignment = world
                .observer
                .map
                .assignment_of(world.workload.keys[key].slot)?;
            let is_live = |source: &Source| world.observer.map.master_of(source.log).is_some();
            let is_moving = assignment.sources.iter().any(is_live);
            is_moving.then_some((key, assignment.id))
        })
    };
    assert!(world.run_until(SECOND * 20, |world| migrating_in(world).is_some()));
    let (key, assignment) = migrating_in(world).expect("it has just been found");

    // One answer lets the slots be served, and the rest of the migration never comes.
    let nodes = world.nodes();
    let packet = world.await_sent(|packet| {
        // The coordinator passes on the requests of a move that has been stuck for a while.
        let is_direct = nodes.contains(&packet.from) && nodes.contains(&packet.to);
        is_direct
            && matches!(&packet.message, Master(ToMaster::Pull(it)) if it.assignment == assignment)
    });
    let Master(ToMaster::Pull(pull)) = packet.message.clone() else {
        unreachable!()
    };
    let (target, migration_source, log) = (packet.from, packet.to, pull.source);
    let message = ToMaster::Pull(Pull {
        part: MigrationPart::From(Cursor {
            slot: world.workload.keys[key].slot,
            position: u32::MAX,
        }),
        ..pull
    })
    .into();
    world.transmit(Box::new(Packet { message, ..packet }));
    let repeat = set_once(world, target, key);

    let is_kept = |key: &&usize| {
        world.observer.owner(world.workload.keys[**key].slot) == Some(migration_source)
    };
    let kept = *cold
        .iter()
        .find(is_kept)
        .expect("the migration source has other keys");
    (0..400).for_each(|_| world.set(kept));
    kill_and_stall_replay(world, migration_source, log);
    overwrite_and_repeat(world, target, repeat);
}

/// Returns the request's duplicate.
fn set_once(world: &mut World, node: Id, key: usize) -> Request {
    let value = world.workload.values.issue(16);
    let request = |is_repeat| Request {
        key,
        command: Command::SetOnce { value, is_repeat },
    };
    assert!(matches!(
        world.try_at(node, request(false)),
        Some(Reply::Status(_))
    ));
    request(true)
}

fn kill_and_stall_replay(world: &mut World, master: Id, dead: LogId) {
    world.lose_reads(move |read| read.source == dead && matches!(read.part, ReadPart::Entries(_)));
    world.kill(master);
    world.run_for(SECOND);
}

fn overwrite_and_repeat(world: &mut World, node: Id, repeat: Request) {
    world.set(repeat.key);
    assert!(matches!(world.try_at(node, repeat), Some(Reply::Status(_))));
    world.try_get_at(node, repeat.key);
}
