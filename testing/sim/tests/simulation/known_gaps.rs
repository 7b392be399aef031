//! Expected failures in which room, copies or time run short. Each checks its scene first. Some
//! leave their trigger out of every other world, which must then behave.

use crate::bystanders::longest_write;
use crate::ends::start_all_but;
use crate::limits::small_memories;
use crate::on_demand::write_in_own_segment;
use crate::on_demand::{ask, await_missing, destroy_replicas, expect, segment_with, show};
use crate::racks::total;
use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use crate::{failback, races, room, torn};
use scatterback_protocol::message::Message::{Backup, Coordinator};
use scatterback_protocol::message::{ToBackup, ToCoordinator};
use scatterback_sim::clients::{KeyKind, Reply};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// Whether this world leaves the trigger out. The first does.
fn is_control(world: &World) -> bool {
    world.setup.seed.is_multiple_of(2)
}

/// Only a world with the trigger can fail with the bug's message.
fn demand(world: &World, is_right: bool, bug: &str) {
    assert!(is_right || !is_control(world), "the scene fails by itself");
    assert!(is_right, "{bug}");
}

fn segments_short(world: &mut World) -> u64 {
    total(world, |it| it.segments_short)
}

fn stop(world: &mut World, node: Id) {
    world.stop(node);
    assert!(world.run_until(SECOND * 60, |it| !it.is_running(node)));
}

/// Nine nodes have no copysets, and a fourth node keeps the segment's key directory all the same.
#[test]
fn without_copysets_a_missing_segment_stops_only_its_own_keys() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @older 1");
        write_in_own_segment(world, subject, "SET @victim victims-value");
        write_in_own_segment(world, subject, "SET @newer 1");
        let lost = segment_with(world, subject.log, "victims-value");
        assert_ne!(segment_with(world, subject.log, "}older"), lost);
        destroy_replicas(world, subject.log, lost);
        world.kill(subject.master);
        let owner = world.await_recovery_master(subject);
        await_missing(world, lost);
        expect(world, owner, "GET @newer", "1");
        let older = show(ask(world, owner, "GET @older").as_ref());
        torn::accept_loss(world, subject);
        assert_eq!(
            older, "1",
            "a key that the missing segment never held is withheld"
        );
    });
}

/// The node's 12 MB would take 6 s on that link, and 1 s on the one of the other worlds.
#[test]
#[should_panic = "the move has stalled"]
fn known_bug_a_stopping_nodes_move_stalls_at_16_megabits_a_second() {
    let setup = |seed| Setup {
        segment_bytes: 8 << 20,
        small_write_bytes: 8 << 20,
        memory_bytes: 256 << 20,
        slots_used: 1,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let master = world.subject().master;
        for index in 0..24 {
            let write = format!("SET @large{index} {}", "v".repeat(500_000));
            expect(world, master, &write, "OK");
        }
        world.costs.link_kilobyte = MS * 8 / if is_control(world) { 100 } else { 16 };
        let began = world.now;
        stop(world, master);
        world.costs.link_kilobyte = Duration::ZERO;
        let took = world.now - began;
        demand(world, took < SECOND * 25, "the move has stalled");
    });
}

#[test]
#[should_panic = "the key has waited for over 2 s"]
fn known_bug_a_restart_of_everything_takes_over_2_s_if_one_node_stays_away() {
    play(7, |world| {
        let subject = world.subject();
        world.everyone().for_each(|it| world.kill(it));
        let absent = (!is_control(world)).then_some(subject.master);
        start_all_but(world, absent.as_slice());
        let read = world.begin(&[world.workload.read(subject.key)]);
        let is_prompt = world.run_until(SECOND * 2, |it| it.is_done(read));
        world.finish(read, SECOND * 20);
        demand(world, is_prompt, "the key has waited for over 2 s");
    });
}

#[test]
#[should_panic = "a write has waited for over 2 s"]
fn known_bug_a_hung_disk_among_slow_ones_holds_up_writes_for_seconds() {
    play_with(races::setup, |world| {
        let key = world.subject().key;
        world.costs.disk_trip = MS * 150;
        longest_write(world, key, SECOND * 10);
        if !is_control(world) {
            let backup = world.subject_of(key).backups[0];
            world.trouble_disk(backup, DiskTrouble::Hung, SECOND * 15);
        }
        let is_prompt = longest_write(world, key, SECOND * 5) < SECOND * 2;
        world.costs.disk_trip = Duration::ZERO;
        demand(world, is_prompt, "a write has waited for over 2 s");
    });
}

#[test]
#[should_panic = "a node that lost its processor for a moment is declared dead"]
fn known_bug_a_healthy_node_is_declared_dead_after_a_stall_of_150_ms() {
    play_with(crate::pulses::setup, |world| {
        let master = world.subject().master;
        assert!(world.observer.deaths.is_empty() && MS * 150 < world.timeout() / 2);
        world.freeze(master, MS * 150);
        world.run_for(SECOND);
        assert!(
            world.observer.deaths.is_empty(),
            "a node that lost its processor for a moment is declared dead"
        );
    });
}

/// The budget of the Helm chart lets a node go while all are ready, as `/copied` tells from these reports.
#[test]
#[should_panic = "a node may be evicted although its keys then wait"]
fn known_bug_nodes_are_ready_for_an_eviction_while_the_store_refuses_writes() {
    play(6, |world| {
        let are_all_ready = |world: &mut World| {
            world.nodes().all(|node| {
                let report = world.processes[node].report(world.now).expect("it runs");
                report.has_seen_all_copied && report.figures.is_some_and(|it| it.takes_writes)
            })
        };
        let subject = world.subject();
        world.run_for(SECOND * 5);
        assert!(are_all_ready(world));
        world.trouble_store(1, FOREVER);
        world.run_for(SECOND * 20);
        if are_all_ready(world) {
            stop(world, subject.master);
            let read = world.begin(&[world.workload.read(subject.key)]);
            let is_read = world.run_until(SECOND * 10, |it| it.is_done(read));
            assert!(is_read, "a node may be evicted although its keys then wait");
        }
    });
}

/// Five nodes at over half full have no room for two more failures.
#[test]
fn new_keys_are_taken_while_a_paused_node_is_taken_for_dead() {
    let setup = |seed| Setup {
        memory_bytes: 256 << 10,
        ..small_memories(seed)
    };
    play_with(setup, |world| {
        let mut grown = vec![Vec::new(); 6];
        for key in world.keys(|it| it.kind == KeyKind::Cold) {
            let owner = room::master_of(world, key);
            if grown[owner].len() < 135 {
                assert!(room::grow(world, key));
                grown[owner].push(key);
            }
        }
        let add_key = |world: &mut World, name: &str| {
            let write = format!("SET @{name} {}", "v".repeat(800));
            let write = world.workload.text(grown[1][0], &write);
            show(world.try_at(1, write).as_ref())
        };
        assert_eq!(add_key(world, "before"), "OK");
        world.freeze(0, SECOND * 5);
        world.run_for(SECOND * 3);
        let reply = add_key(world, "during");
        assert_ne!(reply, "-OOM", "a new key is refused during a pause");
        room::shrink(world, grown.concat());
    });
}

#[test]
#[should_panic = "segments lack a copy during a restart"]
fn limit_segments_have_two_copies_while_a_node_restarts() {
    play_with(failback::setup, |world| {
        let node = world.subject().backups[0];
        world.run_for(SECOND * 5);
        assert_eq!(segments_short(world), 0);
        stop(world, node);
        world.run_for(SECOND * 5);
        let short = segments_short(world);
        assert_eq!(short, 0, "segments lack a copy during a restart");
    });
}

/// The node says that it needs so long to read its memory, and never returns.
fn segments_short_a_minute_after_a_stop(world: &mut World, load_time: Duration) -> u64 {
    let node = world.subject().backups[0];
    let load_time = Some(load_time);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        matches!(it.message, Coordinator(ToCoordinator::Leave { load_time: own, .. }) if own != load_time)
    });
    world.stop(node);
    let mut request =
        world.await_sent(|it| matches!(it.message, Coordinator(ToCoordinator::Leave { .. })));
    let log = world.observer.log_of(node).expect("it has one");
    request.message = ToCoordinator::Leave { log, load_time }.into();
    world.transmit(Box::new(request));
    assert!(world.run_until(SECOND * 20, |it| !it.is_running(node)));
    world.run_for(SECOND * 60);
    segments_short(world)
}

/// A node of 60 GB says 5 minutes.
#[test]
#[should_panic = "segments still lack a copy"]
fn limit_repairs_wait_for_minutes_after_a_large_node_has_stopped() {
    let setup = |seed| Setup {
        repair_timeouts: 43,
        cold_keys: 200,
        ..Setup::plain(seed, 7)
    };
    play_with(setup, |world| {
        let load_time = SECOND * if is_control(world) { 1 } else { 300 };
        let short = segments_short_a_minute_after_a_stop(world, load_time);
        demand(world, short == 0, "segments still lack a copy");
    });
}

#[test]
#[should_panic = "the data was copied twice"]
fn known_bug_a_node_that_returns_soon_after_a_scan_has_its_data_copied_twice() {
    play_with(failback::setup, |world| {
        world.run_for(SECOND * 20);
        let victim = world.subject();
        let digest = world.observer.digest(victim.log).expect("it has a head");
        let data: u64 = digest.slots.iter().map(|(_, size)| size.bytes).sum();
        if !is_control(world) {
            let scan = ask(world, victim.backups[0], "SCAN 0");
            assert!(scan.is_some_and(|it| it.error().is_none()));
        }
        world.kill(victim.master);
        let before = failback::bytes_written(world) + 2 * world.setup.segment_bytes as u64;
        world.start_after(victim.master, SECOND * 3);
        world.run_for(SECOND * 70);
        let written = failback::bytes_written(world) - before;
        demand(world, written <= 5 * data, "the data was copied twice");
    });
}

/// Clients fill one slot after another, as fast as the cluster takes their writes. The bug shows in about half of
/// the worlds, by where their slots lie.
#[test]
#[should_panic = "two failures have left slots partly served"]
fn known_bug_a_cluster_that_is_filled_quickly_has_no_room_for_two_failures() {
    let setup = |seed| Setup {
        slots_used: 24,
        cold_keys: 1700,
        ..small_memories(seed)
    };
    play_with(setup, |world| {
        let mut cold = world.keys(|it| it.kind == KeyKind::Cold);
        cold.sort_by_key(|&it| world.workload.keys[it].slot);
        world.run_for(SECOND * 5);
        let refused = cold.iter().filter(|&&it| !room::grow_at_once(world, it));
        assert!(refused.count() > 0 && world.setup.absorb == 2);
        let (healths, mut nodes) = (room::healths(world), Vec::from_iter(world.nodes()));
        nodes.sort_by_key(|&it| std::cmp::Reverse(healths[it].live_bytes));
        nodes[..2].iter().for_each(|&it| world.kill(it));
        world.run_for(SECOND * 20);
        let waiting = total(world, |it| it.slots_waiting as u64);
        assert_eq!(waiting, 0, "two failures have left slots partly served");
        world.end_faults();
        room::shrink(world, cold);
    });
}

/// Among four nodes a master needs all three others. Only node 1 reaches them, and it has room for all slots.
/// The trigger is that the active coordinator lacks the same two links as node 0.
#[test]
#[should_panic = "slots take no writes"]
fn known_bug_cut_links_among_four_nodes_leave_slots_without_writes() {
    play(4, |world| {
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!((it.from, it.to), (0, 2 | 3) | (2 | 3, 0))
        });
        if !is_control(world) {
            let active = world.active_coordinator();
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                it.from == active && [2, 3].contains(&it.to)
                    || it.to == active && [2, 3].contains(&it.from)
            });
        }
        world.run_for(SECOND * 30);
        let report = world.processes[1].report(world.now).expect("it runs");
        assert!(report.figures.is_some_and(|it| it.takes_writes));
        let mut cold = world.keys(|it| it.kind == KeyKind::Cold).into_iter();
        let are_written = cold.all(|key| {
            let (master, write) = (room::master_of(world, key), world.new_value(key));
            (world.try_at(master, write)).is_some_and(|it| it.error().is_none())
        });
        demand(world, are_written, "slots take no writes");
    });
}

/// This shows the cause of the waits on a crowded machine, and not the waits.
#[test]
#[should_panic = "one read has woken three backups"]
fn known_bug_each_batch_of_reads_wakes_three_backups() {
    play(9, |world| {
        let subject = world.subject();
        world.run_for(SECOND);
        let read = world.begin_at(subject.master, world.workload.read(subject.key));
        let mut woken = BTreeSet::new();
        world.run_until_sent(MS * 5, |it| {
            if it.from == subject.master && matches!(it.message, Backup(ToBackup::Confirm(_))) {
                woken.insert(it.to);
            }
            false
        });
        assert!(matches!(world.finish(read, SECOND), Some(Reply::Bulk(_))));
        assert!(woken.len() < 3, "one read has woken three backups");
    });
}
