//! A node that is stopped lends its slots, and its next process gets them back out of the same memory
//! (rule: an-image-is-the-memory).

use crate::on_demand::{expect, write_in_own_segment};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::woken::{await_no_sources, has_returned, well_filled};
use crate::{races, room};
use scatterback_probes::Mark;
use scatterback_protocol::message::Message::{Backup, Coordinator, Master};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};

fn stop(world: &mut World, node: Id) {
    world.stop(node);
    assert!(world.run_until(SECOND * 20, |world| !world.is_running(node)));
}

pub fn restart(world: &mut World, subject: Subject, while_away: impl FnOnce(&mut World, Id)) {
    stop(world, subject.master);
    let heir = world.await_recovery_master(subject);
    while_away(world, heir);
    world.start(subject.master);
    assert!(world.run_until(SECOND * 5, |world| has_returned(world, subject)));
    await_no_sources(world);
}

/// Returns the next owner, which has only what the backups had.
pub fn crash_owner(world: &mut World, subject: Subject) -> Id {
    let subject = world.subject_of(subject.key);
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    world.run_for(SECOND);
    heir
}

pub fn key_was_deleted_before_a_restart(world: &mut World) {
    let subject = world.subject();
    // With these beside it, the dead value is too little garbage for its segment to be merged.
    world.fill_heads(subject, 1);
    let filler = "x".repeat(world.setup.segment_bytes / 16);
    for number in 0..48 {
        let write = format!("MSET @filler{number} {filler} @deleted{number} 1");
        expect(world, subject.master, &write, "OK");
    }
    expect(world, subject.master, "DEL @deleted24", "1");
    write_in_own_segment(world, subject, "SET @later 1");
    restart(world, subject, |_, _| ());
    // Until then the tombstone stays for its date.
    world.run_for(scatterback_log::DATES_KEPT + SECOND * 2);
    for number in 40..48 {
        expect(world, subject.master, &format!("DEL @filler{number}"), "1");
    }
    let returned = world.subject_of(subject.key);
    world.fill_heads(returned, 30);
    let heir = crash_owner(world, subject);
    expect(world, heir, "MGET @deleted23 @deleted24", "[1 nil]");
}

#[test]
fn a_deleted_key_stays_deleted() {
    play_with(races::setup, key_was_deleted_before_a_restart);
}

#[test]
fn what_was_written_meanwhile_comes_back_with_the_slots() {
    play_with(races::setup, |world| {
        let subject @ Subject { master, .. } = world.subject();
        for length in 1..=8 {
            let push = format!("RPUSH @list {}", "x".repeat(300));
            expect(world, master, &push, &length.to_string());
        }
        expect(world, master, "MSET @kept 1 @changed 1 @deleted 1", "OK");
        expect(world, master, "SET @expired 1 PX 6000", "OK");
        restart(world, subject, |world, heir| {
            expect(
                world,
                heir,
                "SET @changed 2; DEL @deleted; RPUSH @list last",
                "9",
            );
            world.run_for(SECOND * 8);
        });
        let check = |world: &mut World, node| {
            expect(
                world,
                node,
                "MGET @kept @changed @deleted @expired",
                "[1 2 nil nil]",
            );
            expect(world, node, "LINDEX @list 8", "last");
        };
        check(world, master);
        let heir = crash_owner(world, subject);
        check(world, heir);
    });
}

#[test]
fn a_patched_value_still_pins_its_segments_after_a_restart() {
    play_with(races::setup, |world| {
        let subject @ Subject { master, .. } = world.subject();
        expect(
            world,
            master,
            &format!("SET @text {}", "-".repeat(1000)),
            "OK",
        );
        expect(world, master, "SETRANGE @text 0 a", "1000");
        restart(world, subject, |_, _| ());
        let returned = world.subject_of(subject.key);
        world.fill_heads(returned, 30);
        let heir = crash_owner(world, subject);
        expect(world, heir, "GETRANGE @text 0 1", "a-");
    });
}

#[test]
fn a_restart_makes_no_copies_and_leaves_the_map_as_it_was() {
    play_with(well_filled, |world| {
        world.run_for(SECOND * 20);
        let subject = world.subject();
        let digest = world.observer.digest(subject.log).expect("it has a head");
        let segments = digest.segments.len() as u64;
        let ranges = |world: &World| {
            Vec::from_iter(
                world
                    .observer
                    .map
                    .assignments()
                    .map(|it| (it.slots, it.node)),
            )
        };
        let before = ranges(world);
        Mark::ReplicaLinked.take_hits();
        restart(world, subject, |world, _| world.run_for(SECOND * 10));
        let links = Mark::ReplicaLinked.take_hits();
        assert!(links >= 3 * segments * 9 / 10, "{links} for {segments}");
        assert_eq!(ranges(world), before);
    });
}

#[test]
fn a_restart_makes_no_copies_although_a_client_scans_once_or_all_the_time() {
    for goes_on in [false, true] {
        play_with(races::setup, |world| {
            let subject = world.subject();
            let other = world.nodes().find(|&it| it != subject.master).unwrap();
            let scan = |world: &mut World| {
                let request = world.workload.text(0, "SCAN 0");
                world.try_at(other, request);
            };
            scan(world);
            world.run_for(SECOND * 2);
            stop(world, subject.master);
            world.start(subject.master);
            let is_back = |_| {
                goes_on.then(|| scan(world));
                world.run_until(SECOND * 5, |world| has_returned(world, subject))
            };
            assert!((0..8).any(is_back));
            await_no_sources(world);
        });
    }
}

#[test]
fn an_image_that_is_lost_damaged_or_cut_short_costs_no_key() {
    let harms: [fn(&mut Vec<u8>, usize); 3] = [
        |it, _| it.clear(),
        |it, at| it[at] ^= 4,
        |it, at| it.truncate(at),
    ];
    for harm in harms {
        play_with(well_filled, |world| {
            let subject = world.subject();
            stop(world, subject.master);
            let (image, _) = world.processes[subject.master]
                .image
                .as_mut()
                .expect("it has left one");
            let at = world.rng.usize(..image.len());
            harm(image, at);
            Mark::ImageRead.take_hits();
            world.start(subject.master);
            assert_eq!(Mark::ImageRead.take_hits(), 0);
            await_no_sources(world);
        });
    }
}

#[test]
fn the_memory_is_good_whatever_has_become_of_the_nodes_disk() {
    for is_emptied in [false, true] {
        play_with(races::setup, |world| {
            let subject @ Subject { master, .. } = world.subject();
            let old_disk = (!is_emptied).then(|| world.processes[master].disk.clone());
            write_in_own_segment(world, subject, "SET @new 1");
            restart(world, subject, |world, _| {
                world.replace_disk(master, old_disk.unwrap_or_default())
            });
            expect(world, master, "GET @new", "1");
        });
    }
}

#[test]
fn the_heirs_of_a_node_that_stays_away_make_their_own_copies() {
    play_with(well_filled, |world| {
        let subject = world.subject();
        stop(world, subject.master);
        world.run_for(world.setup.timing.copy_delay());
        await_no_sources(world);
    });
}

/// A keeper gives its image only once, but a snapshot of the whole machine could bring it back.
#[test]
fn an_image_that_is_read_again_brings_back_no_old_value() {
    for is_copied in [false, true] {
        play_with(races::setup, |world| {
            let subject @ Subject { master, .. } = world.subject();
            expect(world, master, "MSET @changed 1 @deleted 1", "OK");
            stop(world, master);
            let image = world.processes[master].image.clone();
            world.start(master);
            assert!(world.run_until(SECOND * 5, |world| has_returned(world, subject)));
            world.run_for(SECOND / 1000);
            expect(world, master, "SET @changed 2; DEL @deleted", "1");
            if is_copied {
                await_no_sources(world);
            }
            world.kill(master);
            world.processes[master].image = image;
            world.start(master);
            world.run_for(SECOND * 3);
            let owner = world.subject_of(subject.key).master;
            expect(world, owner, "MGET @changed @deleted", "[2 nil]");
        });
    }
}

/// Each step is known by its first message.
#[test]
fn any_party_may_fail_or_stop_at_any_step() {
    let steps: [fn(&Packet) -> bool; 6] = [
        |it| matches!(it.message, Master(ToMaster::Pull(_))),
        |it| matches!(&it.message, Master(ToMaster::MigrationChunk(it)) if it.next.is_none()),
        |it| matches!(it.message, Coordinator(ToCoordinator::Join { .. })),
        |it| matches!(it.message, Coordinator(ToCoordinator::Woken { .. })),
        |it| matches!(&it.message, Backup(ToBackup::Copy(order)) if order.twin.is_some()),
        |it| matches!(it.message, Coordinator(ToCoordinator::DropSources { .. })),
    ];
    let faults: [fn(&mut World, Id, Id); 6] = [
        |world, node, _| world.kill(node),
        |world, node, _| world.stop(node),
        |world, _, heir| world.kill(heir),
        |world, _, heir| world.stop(heir),
        |world, _, _| world.kill(world.active_coordinator()),
        |world, _, _| world.cut_all_power(),
    ];
    let setup = |seed| Setup {
        collections: true,
        slots_used: 8,
        ..Setup::plain(seed, 7)
    };
    for (step, fault) in (0..steps.len()).flat_map(|it| faults.map(|fault| (it, fault))) {
        play_with(setup, |world| {
            let node = world.subject().master;
            world.add_traffic();
            world.run_for(SECOND / 4);
            world.stop(node);
            let heir = world.await_sent(steps[0]).from;
            if step >= 2 {
                assert!(world.run_until(SECOND * 20, |world| !world.is_running(node)));
                world.start(node);
            }
            if step >= 1 {
                world.await_sent(steps[step]);
            }
            fault(world, node, heir);
            world.run_for(SECOND * 2);
        });
    }
}

fn slots_of(world: &World, node: Id) -> usize {
    let log = world.observer.log_of(node);
    let own = world.observer.map.assignments();
    own.filter(|it| Some(it.log) == log)
        .map(|it| it.slots.count())
        .sum()
}

#[test]
fn a_node_that_is_stopped_waits_while_another_keeps_all_new_owners_busy() {
    play_with(with_keys_everywhere, second_node_stops_during_slow_moves);
}

pub fn with_keys_everywhere(seed: u64) -> Setup {
    Setup::plain(seed, 9)
}

pub fn second_node_stops_during_slow_moves(world: &mut World) {
    let first = world.subject().master;
    let second = usize::from(first == 0);
    world.obstruct(Fate::Held, SECOND * 7 / 2, |it| {
        matches!(it.message, Master(ToMaster::MigrationChunk(_)))
    });
    // Their moves take up the three nodes that stay.
    let others = world.nodes().filter(|&it| it != first && it != second);
    others.take(4).chain([first]).for_each(|it| world.stop(it));
    world.run_for(SECOND / 2);
    world.stop(second);
    world.run_until(SECOND * 20, |it| {
        slots_of(it, second) == 0 || !it.is_running(second)
    });
    if !world.is_running(second) {
        Promise::Stability.fail("a node exits without handing over its slots");
    }
}

#[test]
fn a_node_does_not_wait_for_copies_of_the_slots_that_it_has_lent() {
    play_with(races::setup, last_slots_find_no_taker);
}

pub fn last_slots_find_no_taker(world: &mut World) {
    let master = world.subject().master;
    let before = slots_of(world, master);
    world.stop(master);
    assert!(world.run_until(SECOND, |it| slots_of(it, master) < before));
    world.obstruct(Fate::Lost, FOREVER, |it| {
        matches!(it.message, Coordinator(ToCoordinator::Loads { .. }))
    });
    if !world.run_until(SECOND * 5, |it| !it.is_running(master)) {
        Promise::Recovery.fail("a stop waits although no slot is moving");
    }
}

#[test]
fn a_node_stays_until_the_slots_that_it_has_lent_have_arrived() {
    play_with(races::setup, last_chunks_are_slow);
}

pub fn last_chunks_are_slow(world: &mut World) {
    let master = world.subject().master;
    world.obstruct(
        Fate::Held,
        SECOND * 2,
        |it| matches!(&it.message, Master(ToMaster::MigrationChunk(it)) if it.next.is_none()),
    );
    world.stop(master);
    if world.run_until(SECOND * 3 / 2, |it| !it.is_running(master)) {
        Promise::Stability.fail("a node exits before its slots have arrived");
    }
}

/// Five nodes have no room for two more failures, and the sixth none for its own data twice.
#[test]
fn a_restart_at_over_half_full_refuses_no_new_key() {
    let setup = |seed| Setup {
        absorb: 2,
        memory_bytes: 256 << 10,
        rebalance: false,
        ..crate::limits::small_memories(seed)
    };
    play_with(setup, |world| {
        let (master, keys) = (
            world.subject().master,
            world.keys(|it| it.kind == KeyKind::Cold),
        );
        let mut grown = vec![Vec::new(); 6];
        let mut spare = Vec::new();
        for key in keys {
            let owner = room::master_of(world, key);
            if grown[owner].len() < 135 {
                assert!(room::grow(world, key));
                grown[owner].push(key);
            } else if owner == master {
                spare.push(key);
            }
        }
        let health = room::healths(world)[master];
        assert!(health.live_bytes > health.capacity_bytes / 2, "{health:?}");
        let write_for_a_while = |world: &mut World| {
            for _ in 0..150 {
                world.run_for(SECOND / 50);
                let owner = room::master_of(world, spare[0]);
                for command in ["SET @new 1", "DEL @new"] {
                    let request = world.workload.text(spare[0], command);
                    assert!(
                        !world
                            .try_at(owner, request)
                            .is_some_and(|it| it.is_error("OOM"))
                    );
                }
            }
        };
        stop(world, master);
        write_for_a_while(world);
        world.start(master);
        write_for_a_while(world);
        // The same again, while a scan holds the slots back.
        await_no_sources(world);
        let scan = world.workload.text(0, "SCAN 0");
        world.try_at(usize::from(master == 0), scan);
        stop(world, master);
        world.start(master);
        world.run_for(SECOND * 16);
        write_for_a_while(world);
        room::shrink(world, grown.concat());
    });
}
