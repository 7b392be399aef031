//! Copies give way to a replay, but are not stopped by one. Nor does a migration crowd itself out.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::message::{Fetch, Message, Purpose, ToBackup, ToMaster};
use scatterback_protocol::takeover::{MigrationPart, Pull};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};

/// Each node has some dozens of replicas.
fn loaded(seed: u64) -> Setup {
    Setup {
        cold_keys: 1000,
        slots_used: 200,
        memory_bytes: 1 << 20,
        ..Setup::plain(seed, 6)
    }
}

/// The most chunks that one node asks for, to repair lost replicas, in this many milliseconds.
fn repair_fetches(world: &mut World, milliseconds: u32) -> usize {
    let mut counts = vec![0; world.setup.nodes];
    world.run_until_sent(SECOND / 1000 * milliseconds, |packet| {
        if let Message::Master(ToMaster::Fetch(fetch)) | Message::Backup(ToBackup::Fetch(fetch)) =
            packet.message
            && matches!(
                fetch,
                Fetch {
                    purpose: Purpose::Repair,
                    ..
                }
            )
        {
            counts[packet.from] += 1;
        }
        false
    });
    counts.into_iter().max().expect("there are nodes")
}

fn is_chunk(packet: &Packet) -> bool {
    matches!(packet.message, Message::Master(ToMaster::Chunk(_)))
}

#[test]
fn repairs_trickle_during_a_replay_and_catch_up_after_it() {
    play_with(loaded, |world| {
        let victim = world.subject().master;
        world.kill(victim);
        world.await_sent(is_chunk);
        let during = repair_fetches(world, 300);
        assert!((1..=3).contains(&during), "{during}");
        assert!(repair_fetches(world, 200) > 3);
    });
}

#[test]
fn a_replay_that_never_ends_does_not_stop_repairs() {
    play_with(loaded, |world| {
        let victim = world.subject().master;
        world.obstruct(Fate::Lost, FOREVER, is_chunk);
        world.kill(victim);
        assert!(repair_fetches(world, 8000) > 3);
        assert_eq!(repair_fetches(world, 2000), 0);
        world.heal_network();
    });
}

#[test]
fn a_late_chunk_of_a_migration_is_asked_for_ever_more_rarely() {
    play_with(loaded, |world| {
        let is_migrated_out = |packet: &Packet| {
            matches!(packet.message, Message::Master(ToMaster::MigrationChunk(_)))
        };
        let chunk_asked = |packet: &Packet| match packet.message {
            Message::Master(ToMaster::Pull(Pull {
                assignment,
                part: MigrationPart::From(_),
                ..
            })) => Some(assignment),
            _ => None,
        };
        world.obstruct(Fate::Held, FOREVER, is_migrated_out);
        let migration_source = world.subject().master;
        world.operator().drain(migration_source, false);
        let assignment = chunk_asked(&world.await_sent(|packet| chunk_asked(packet).is_some()));
        let mut repeats = 0;
        world.run_until_sent(SECOND * 2, |packet| {
            repeats += usize::from(chunk_asked(packet) == assignment);
            false
        });
        assert!((5..=10).contains(&repeats), "{repeats}");
        world.heal_network();
        world.operator().drain(migration_source, true);
    });
}
