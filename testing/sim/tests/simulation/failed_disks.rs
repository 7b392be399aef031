//! Disks that hang or die under nodes that go on running.

use crate::on_demand::{closed_replicas, write_in_own_segment};
use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_format::replica::Key;
use scatterback_protocol::admin::{Figures, Status};
use scatterback_protocol::disk::DiskOp;
use scatterback_protocol::message::{Message, ToBackup};
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble::{self, Dead, Full, Hung, Slow};
use scatterback_sim::world::network::{Fate, peer_addr};
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

/// Without scrubbing, and with a long wait for dead backups, as in a real cluster.
pub fn patient(seed: u64) -> Setup {
    Setup {
        scrub_timeouts: 1_000_000,
        repair_timeouts: 40,
        ..Setup::plain(seed, 8)
    }
}

fn is_failed(world: &World, node: Id) -> bool {
    let mut members = world.observer.map.up();
    members.any(|it| it.profile.peer_addr == peer_addr(node) && it.is_disk_failed)
}

fn total(world: &mut World, figure: fn(Figures) -> u64) -> u64 {
    let status = world.operator().status().expect("a coordinator is up");
    let figures = status.nodes.iter().filter_map(|it| it.health);
    figures.map(figure).sum()
}

/// How long the slowest write of any of a few keys takes over this time.
fn longest_write(world: &mut World, time: Duration) -> Duration {
    let (keys, end) = (world.keys(|it| it.kind == KeyKind::Cold), world.now + time);
    let mut longest = Duration::ZERO;
    while world.now < end {
        let (began, key) = (world.now, keys[world.rng.usize(..keys.len())]);
        world.set(key);
        longest = longest.max(world.now - began);
        world.run_for(SECOND / 50);
    }
    longest
}

fn two_disks_fail_and_later_two_servers(world: &mut World, trouble: DiskTrouble) {
    let subject = world.subject();
    let [first, second, third] = subject.backups;
    for node in [first, second] {
        world.trouble_disk(node, trouble, FOREVER);
        world.run_for(SECOND * 10);
    }
    if total(world, |it| it.segments_short) > 0 {
        Promise::ThreeCopies.fail("the replicas have not been made anew");
    }
    world.wipe(subject.master);
    world.wipe(third);
    world.read_keys(|_| true);
    assert!(is_failed(world, first) && is_failed(world, second));
    assert_eq!(total(world, |it| it.is_disk_failed.into()), 2);
}

pub fn two_disks_hang_and_later_two_servers_die(world: &mut World) {
    two_disks_fail_and_later_two_servers(world, Hung);
}

#[test]
fn a_dead_disk_stops_counting_as_a_copy() {
    play_with(patient, |world| {
        two_disks_fail_and_later_two_servers(world, Dead)
    });
}

#[test]
fn a_hung_disk_stops_counting_as_a_copy() {
    play_with(patient, two_disks_hang_and_later_two_servers_die);
}

#[test]
fn hung_disks_in_one_of_three_racks_hold_up_no_write_for_long() {
    let setup = |seed| Setup {
        racks: Some(3),
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let nodes = world.nodes();
        for node in world.in_rack(0).into_iter().filter(|it| nodes.contains(it)) {
            world.trouble_disk(node, Hung, FOREVER);
        }
        let longest = longest_write(world, SECOND * 40);
        assert!(longest < SECOND, "a write took {longest:?}");
    });
}

#[test]
fn reads_go_on_when_one_of_five_disks_hangs_and_another_node_dies() {
    play(5, |world| {
        let [hung, dead, _] = world.subject().backups;
        world.trouble_disk(hung, Hung, FOREVER);
        world.run_for(SECOND * (world.setup.seed % 6) as u32 * 2);
        world.kill(dead);
        world.run_for(SECOND * 10);
        world.read_keys(|key| key.kind == KeyKind::Cold);
    });
}

#[test]
fn when_all_disks_stall_no_master_is_given_up_and_the_cluster_resumes() {
    for nodes in [4, 6] {
        play(nodes, |world| {
            if world.setup.seed % 2 == 0 {
                world.add_traffic();
            }
            let deaths = world.observer.deaths.len();
            for node in world.nodes() {
                world.trouble_disk(node, Hung, SECOND * 30);
            }
            world.run_for(SECOND * 25);
            assert!(world.nodes().all(|node| is_failed(world, node)));
            world.run_for(SECOND * 12);
            assert!(!world.nodes().any(|node| is_failed(world, node)));
            assert!(longest_write(world, SECOND) < SECOND);
            assert_eq!(world.observer.deaths.len(), deaths);
        });
    }
}

#[test]
fn a_failed_disk_is_needed_while_it_has_the_only_copy_of_a_dead_masters_segment() {
    let setup = |seed| Setup {
        masters: 1,
        ..patient(seed)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @key only-copy");
        let mut replicas = closed_replicas(world, subject.log);
        replicas.retain(|it| it.find("only-copy").is_some());
        let hung = replicas.pop().expect("it has three").node;
        world.trouble_disk(hung, Hung, FOREVER);
        world.operator().drain(hung, false);
        world.kill(subject.master);
        replicas.iter().for_each(|it| world.kill(it.node));
        world.run_for(SECOND * 40);
        assert!(is_failed(world, hung));
        let status = world.operator().status().expect("a coordinator is up");
        let is_drained = |status: &Status| {
            (status.nodes.iter()).any(|it| status.is_drained_but_for_failed_disk(it))
        };
        assert!(!is_drained(&status));
        let without_dead_logs = Status {
            dead_logs: Default::default(),
            incomplete: Vec::new(),
            ..status
        };
        assert!(is_drained(&without_dead_logs), "nothing else holds it up");
    });
}

#[test]
fn reads_go_on_when_all_disks_or_all_but_one_are_full_or_return_errors() {
    for (trouble, spared) in [(Dead, 0), (Dead, 1), (Full, 0), (Full, 1)] {
        play(6, |world| {
            if world.setup.seed % 2 == 0 {
                world.add_traffic();
            }
            for node in world.nodes().skip(spared) {
                world.trouble_disk(node, trouble, FOREVER);
            }
            world.run_for(SECOND * 20);
            let waiting = keys_that_must_wait(world);
            world.read_keys(|key| key.kind == KeyKind::Cold && !waiting.contains(&key.name));
        });
    }
}

/// Their own writes are unsaved, at a master where a waiting request has used a value that expires. No read
/// may be put before those (docs/internals.md, `too-few-machines`).
fn keys_that_must_wait(world: &mut World) -> Vec<String> {
    let keys = Vec::from_iter(
        world
            .workload
            .keys
            .iter()
            .map(|it| (it.slot, it.name.clone())),
    );
    let must_wait = |(slot, name): &(_, String)| {
        let log = world
            .log_in_memory(world.observer.owner(*slot).unwrap())
            .unwrap();
        let entry = log.export_key(*slot, name.as_bytes());
        let seq = entry.map(|it| scatterback_format::entry::Encoded::parse(it).unwrap().seq());
        seq.is_some_and(|it| !log.is_saved(it)) && !log.may_read_saved(u64::MAX)
    };
    keys.into_iter().filter(must_wait).map(|it| it.1).collect()
}

#[test]
fn a_master_whose_lease_has_no_file_is_fenced_and_recovered() {
    play(6, |world| {
        let subject = world.subject();
        for node in world.nodes() {
            world.trouble_disk(node, Full, SECOND * 21);
        }
        world.add_traffic();
        world.run_for(SECOND * 20);
        world.isolate(&[subject.master], FOREVER);
        world.await_recovery_master(subject);
        world.set(subject.key);
        let reply = world.try_get_at(subject.master, subject.key);
        assert!(reply.is_none_or(|it| it.is_error("")));
        world.wipe(subject.master);
    });
}

#[test]
fn a_slow_disk_has_not_failed() {
    play(6, |world| {
        world.add_traffic();
        // Each job takes up to 3 s.
        world.trouble_disk(0, Slow(6000), SECOND * 30);
        assert!(!world.run_until(SECOND * 30, |world| is_failed(world, 0)));
    });
}

#[test]
fn a_dead_logs_replicas_on_a_failed_disk_are_made_anew() {
    play_with(patient, |world| {
        let subject = world.subject();
        let [first, second, third] = subject.backups;
        // The log stays a source, since it is never replayed.
        world.hinder_replays(1, scatterback_sim::world::network::Fate::Lost);
        world.kill(subject.master);
        world.await_recovery_master(subject);
        for node in [first, second] {
            world.trouble_disk(node, Hung, FOREVER);
            world.run_for(SECOND * 12);
        }
        world.wipe(third);
        world.run_for(SECOND);
        let client = world.begin(&[world.workload.read(subject.key)]);
        let reply = world.finish(client, SECOND * 10);
        assert!(reply.is_some_and(|reply| reply.error().is_none()));
    });
}

#[test]
fn a_flipped_bit_does_not_shorten_the_record_of_a_failing_disk() {
    play(5, |world| {
        world.trouble_disk(0, DiskTrouble::FailingSyncs(10), SECOND);
        world.flip_bit(0, &"journal".into(), 0);
        assert_eq!(world.observer.damaged[0], world.now + SECOND);
    });
}

/// Every other seed gives the backups threads of their own.
fn of_size(nodes: usize) -> impl Fn(u64) -> Setup {
    move |seed| Setup {
        replication_threads: seed % 2 == 1,
        ..Setup::plain(seed, nodes)
    }
}

/// Two servers are lost with their disks, which leaves only what has been copied properly.
fn lose_two_servers(world: &mut World) {
    world.end_load();
    world.operator().demand_recovery(false);
    let subject = world.subject();
    world.wipe(subject.master);
    world.wipe(subject.backups[0]);
}

/// The disks fail one after another, and return in another order.
fn all_disks_fail_for_a_while(world: &mut World, trouble: DiskTrouble) {
    world.add_traffic();
    for node in world.nodes() {
        let gap = SECOND / 10 * world.rng.u32(..1 + world.setup.seed as u32 * 2);
        world.run_for(gap);
        let span = SECOND * world.rng.u32(25..35);
        world.trouble_disk(node, trouble, span);
    }
    world.run_for(SECOND * 45);
    assert!(!world.nodes().any(|node| is_failed(world, node)));
    assert!(longest_write(world, SECOND) < SECOND);
    lose_two_servers(world);
}

#[test]
fn the_cluster_resumes_after_all_disks_have_returned_errors() {
    for nodes in [4, 6] {
        play_with(of_size(nodes), |it| all_disks_fail_for_a_while(it, Dead));
    }
}

#[test]
fn the_cluster_resumes_after_all_disks_have_hung_one_after_another() {
    for nodes in [4, 6] {
        play_with(of_size(nodes), |it| all_disks_fail_for_a_while(it, Hung));
    }
}

#[test]
fn a_master_that_dies_while_all_disks_hang_is_recovered_when_they_return() {
    play_with(of_size(6), |world| {
        let subject = world.subject();
        world.add_traffic();
        for node in world.nodes() {
            world.trouble_disk(node, Hung, SECOND * 20);
        }
        world.run_for(SECOND * 2 * world.setup.seed as u32);
        world.kill(subject.master);
        world.run_for(SECOND * 30);
        world.read_keys(|_| true);
    });
}

#[test]
fn disks_that_fail_again_and_again_lose_nothing() {
    play_with(of_size(6), |world| {
        world.add_traffic();
        for _ in 0..6 {
            for node in [0, 1] {
                let trouble = [Hung, Dead][world.rng.usize(..2)];
                let span = SECOND * world.rng.u32(2..11);
                world.trouble_disk(node, trouble, span);
            }
            let pause = SECOND * world.rng.u32(6..14);
            world.run_for(pause);
        }
        world.kill(2);
        world.run_for(SECOND * 15);
        world.read_keys(|_| true);
    });
}

#[test]
fn a_disk_that_fails_with_no_coordinator_up_stops_counting_when_one_returns() {
    play_with(of_size(6), |world| {
        let [hung, ..] = world.subject().backups;
        world.add_traffic();
        world.coordinators().for_each(|id| world.kill(id));
        world.fail_disk(hung, Hung);
        world.run_for(SECOND * 15);
        world.coordinators().for_each(|id| world.start(id));
        world.run_for(SECOND * 10);
        assert!(is_failed(world, hung));
        assert!(longest_write(world, SECOND) < SECOND);
    });
}

#[test]
fn a_disk_that_can_write_but_not_read_stays_failed() {
    play_with(of_size(6), |world| {
        world.add_traffic();
        world.fail_disk(0, DiskTrouble::FailingReads(1));
        assert!(world.run_until(SECOND * 30, |world| is_failed(world, 0)));
        let returns = world.run_until(SECOND * 30, |world| !is_failed(world, 0));
        assert!(!returns, "it counts as a copy again");
    });
}

/// The chart's budget lets the next machine go once this one passes its probe.
#[test]
fn a_node_with_a_new_disk_passes_its_probe_only_once_the_copies_are_back() {
    play_with(patient, |world| {
        let node = world.subject().backups[0];
        let passes = |world: &mut World| {
            let report = world.processes[node].report(world.now);
            report.is_some_and(|it| it.has_seen_all_copied)
        };
        world.run_for(SECOND * 3);
        assert!(passes(world));
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(it.message, Message::Backup(ToBackup::Copy(_)))
        });
        if world.setup.seed % 2 == 0 {
            world.stop(node);
            world.run_for(SECOND * 5);
        }
        world.wipe(node);
        world.start(node);
        for _ in 0..100 {
            world.run_for(SECOND / 5);
            assert!(!passes(world), "the next machine may go too soon");
        }
        world.end_faults();
        world.operator().demand_recovery(false);
        world.run_for(SECOND * 3);
        assert!(passes(world));
    });
}

/// The head's checkpoint fails on each of its backups, and its master dies.
fn all_syncs_fail_and_a_master_dies(world: &mut World, trouble: DiskTrouble) -> [Id; 3] {
    let subject = world.subject();
    world.set(subject.key);
    let subject = world.subject_of(subject.key);
    (world.nodes()).for_each(|node| world.trouble_disk(node, trouble, SECOND * 10));
    world.kill(subject.master);
    world.run_for(SECOND * 10);
    subject.backups
}

#[test]
fn a_master_that_dies_while_all_syncs_fail_is_recovered_when_they_work() {
    for trouble in [DiskTrouble::FailingSyncs(1), Dead] {
        play_with(of_size(6), |world| {
            all_syncs_fail_and_a_master_dies(world, trouble);
            world.run_for(SECOND * 20);
            world.read_keys(|_| true);
        });
    }
}

/// A new process would find each file whole in the page cache, and count it after a sync.
pub fn backups_restart_after_failed_syncs(world: &mut World) {
    let backups = all_syncs_fail_and_a_master_dies(world, DiskTrouble::FailingSyncs(1));
    // A file whose sync has just failed is still being written again. No pause before a sync is as short as this.
    world.run_for(SECOND / 200);
    world.everyone().for_each(|id| world.kill(id));
    demand_that_a_sync_would_save_all(world, backups);
}

fn demand_that_a_sync_would_save_all(world: &mut World, backups: impl IntoIterator<Item = Id>) {
    for node in backups {
        let disk = &mut world.processes[node].disk;
        let shown = disk.copy();
        let syncs = shown.files().map(|(file, _)| DiskOp::Sync(file.clone()));
        for sync in syncs.chain([DiskOp::SyncFolder]) {
            (disk.execute(&sync, world.now, &mut world.rng, |_, _, _| {})).expect("it works");
        }
        disk.lose_unsynced(0, &mut world.rng);
        let mut replicas = shown
            .files()
            .filter(|it| Key::from_file_name(it.0).is_some());
        if let Some((name, _)) = replicas.find(|&file| disk.files().all(|it| it != file)) {
            Promise::ThreeCopies.fail(format!(
                "the replica {name} of node {node} is only in the page cache"
            ));
        }
    }
}

#[test]
fn a_restart_does_not_make_a_file_count_that_a_failed_sync_has_left_off_the_disk() {
    play_with(of_size(6), backups_restart_after_failed_syncs);
}

/// Each backup dies before it can write the file again. Its disk may go on failing under the next process.
pub fn backups_die_as_their_syncs_fail(world: &mut World) {
    let subject = world.subject();
    for backup in subject.backups {
        world.trouble_disk(backup, DiskTrouble::FailingSyncs(1), SECOND * 100);
    }
    let (mut living, began) = (subject.backups.to_vec(), world.now);
    world.add_traffic();
    while !living.is_empty() {
        assert!(world.now < began + SECOND * 60, "no sync has failed");
        let has_failed = |world: &World, node: Id| {
            let mut files = world.processes[node].disk.unsynced();
            files.any(|it| Key::from_file_name(it).is_some())
        };
        world.run_until(SECOND, |it| living.iter().any(|&node| has_failed(it, node)));
        for node in Vec::from_iter(living.extract_if(.., |node| has_failed(world, *node))) {
            world.kill(node);
        }
    }
    // Nobody is left to replace or free those files.
    world.end_load();
    world.everyone().for_each(|id| world.kill(id));
    let lasts = SECOND * (world.setup.seed % 2 * 10) as u32;
    for backup in subject.backups {
        world.trouble_disk(backup, DiskTrouble::FailingSyncs(1), lasts);
        world.start(backup);
    }
    world.run_for(SECOND * 15);
    world.everyone().for_each(|id| world.kill(id));
    demand_that_a_sync_would_save_all(world, subject.backups);
}

#[test]
fn a_file_is_written_again_if_its_process_dies_as_its_sync_fails() {
    play_with(of_size(6), backups_die_as_their_syncs_fail);
}

/// The world checks at each confirmation that the write is on three disks, and not just in their caches.
#[test]
fn no_write_rests_on_a_sync_that_has_failed() {
    for odds in [20, 100] {
        play_with(of_size(6), |world| {
            world.add_traffic();
            let trouble = DiskTrouble::FailingSyncs(odds);
            (world.nodes()).for_each(|node| world.trouble_disk(node, trouble, SECOND * 20));
            world.run_for(SECOND * 25);
            lose_two_servers(world);
        });
    }
}
