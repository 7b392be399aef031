//! A cluster that is offered more than its disks or processors can do slows its writers, goes on
//! reading, declares no live node dead, still recovers a real death, and soon is itself again.

use crate::ends::cut_power_and_accept_losses;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::disk::{DiskLane, Durability};
use scatterback_protocol::message::{Message, Origin, ToBackup, ToMaster, ToNode};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::costs::Costs;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);
const NODES: usize = 8;

fn setup(seed: u64) -> Setup {
    Setup {
        segment_bytes: 64 << 10,
        memory_bytes: 4 << 20,
        hot_keys: 24,
        ..Setup::plain(seed, NODES)
    }
}

/// Each takes 200 kB a second at best, and a change of head takes longer than a lease.
fn slow_disks() -> Costs {
    Costs {
        disk_trip: MS * 15,
        disk_kilobyte: MS * 5,
        ..Costs::default()
    }
}

fn slow_processors() -> Costs {
    Costs {
        message: MS,
        disk_trip: MS,
        ..Costs::default()
    }
}

/// Starts a writer for each string key, which pipelines so many large writes.
fn burst(world: &mut World, writes: usize) -> Vec<usize> {
    let keys = world.keys(|key| key.kind == KeyKind::String);
    let start = |key| {
        let write = |_| Request {
            key,
            command: Command::Set(world.workload.values.issue(4000)),
        };
        let requests: Vec<Request> = (0..writes).map(write).collect();
        world.begin_patiently(&requests)
    };
    keys.into_iter().map(start).collect()
}

fn time_of(world: &mut World, request: Request) -> Duration {
    let (began, client) = (world.now, world.begin_patiently(&[request]));
    world.finish(client, SECOND * 30);
    world.now - began
}

/// Within 5 s of the end of the excess, writes are as quick as these costs allow.
fn demand_settling(world: &mut World, writers: Vec<usize>, write_time_max: Duration) {
    for writer in writers {
        world.finish(writer, SECOND * 120);
    }
    world.run_for(SECOND * 5);
    for key in world.keys(|key| key.kind == KeyKind::String) {
        let write = world.new_value(key);
        let took = time_of(world, write);
        assert!(took <= write_time_max, "{took:?}");
    }
}

#[test]
fn an_overloaded_cluster_reads_on_and_settles() {
    for (costs, read_time_max, write_time_max) in [
        (slow_disks(), MS * 5, MS * 600),
        (slow_processors(), MS * 200, MS * 100),
    ] {
        play_with(setup, |world| {
            world.costs = costs;
            let (began, writers) = (world.now, burst(world, 20));
            let cold = world.keys(|key| key.kind == KeyKind::Cold);
            while !writers.iter().all(|&writer| world.is_done(writer)) {
                let key = cold[world.rng.usize(..cold.len())];
                let took = time_of(world, world.workload.read(key));
                assert!(took <= read_time_max, "a read took {took:?}");
                assert!(world.now - began < SECOND * 60);
                world.run_for(MS * 20);
            }
            demand_settling(world, writers, write_time_max);
            assert_eq!(world.observer.deaths, []);
            world.costs = Costs::default();
        });
    }
}

#[test]
fn masters_do_not_add_to_the_work_of_disks_that_are_all_slow() {
    play_with(setup, |world| {
        world.costs = slow_disks();
        let writers = burst(world, 40);
        let mut heads = BTreeSet::new();
        world.run_until_sent(SECOND * 10, |packet| {
            if let Message::Backup(ToBackup::Open(open)) = &packet.message {
                heads.insert((open.log, open.segment));
            }
            false
        });
        assert!(!writers.iter().all(|&writer| world.is_done(writer)));
        // Fewer than one a second for each master, those that are simply full included.
        assert!(heads.len() < NODES * 10, "{}", heads.len());
        world.costs = Costs::default();
    });
}

#[test]
fn an_overloaded_cluster_recovers_a_real_death() {
    play_with(setup, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold)[0];
        let victim = world.subject_of(cold);
        world.costs = slow_disks();
        let writers = burst(world, 20);
        world.run_for(SECOND * 2);
        world.kill(victim.master);
        let took = time_of(world, world.workload.read(cold));
        assert!(took < SECOND * 5, "{took:?}");
        demand_settling(world, writers, SECOND);
        assert_eq!(world.observer.deaths, [victim.log]);
        world.costs = Costs::default();
    });
}

/// When a master dies together with a backup of its head, nothing is served until that head has
/// been copied. The copy must not be left with the tenth of the disks that writers do not use.
#[test]
fn the_end_of_a_log_is_copied_soon_although_writers_fill_the_disks() {
    let limited = |seed| Setup {
        segment_bytes: 1 << 20,
        memory_bytes: 64 << 20,
        disk_rate: 4_000_000,
        watchers: true,
        ..setup(seed)
    };
    play_with(limited, |world| {
        let key = world.subject().key;
        for _ in 0..80 {
            let command = Command::Set(world.workload.values.issue(10_000));
            let client = world.begin_patiently(&[Request { key, command }]);
            world.finish(client, SECOND * 10);
        }
        let victim = world.subject_of(key);
        world.kill(victim.master);
        world.kill(victim.backups[0]);
        let (began, writers) = (world.now, burst(world, 150));
        world.await_sent(|packet| match packet.message {
            Message::Master(ToMaster::Manifest { source, .. }) => source == victim.log,
            _ => false,
        });
        let took = world.now - began;
        assert!(took < MS * 1250, "{took:?}");
        for writer in writers {
            world.finish(writer, SECOND * 120);
        }
    });
}

#[test]
fn the_rival_of_a_slow_copy_of_an_end_reads_from_another_disk() {
    play_with(setup, |world| {
        let victim = world.subject();
        world.obstruct(Fate::Lost, SECOND * 2, |packet| {
            matches!(packet.message, Message::Backup(ToBackup::Fetched { .. }))
        });
        world.kill(victim.master);
        world.kill(victim.backups[0]);
        let mut origins = BTreeSet::new();
        let mut targets = BTreeSet::new();
        world.await_sent(|packet| {
            if let Message::Backup(ToBackup::Copy(order)) = &packet.message
                && let (true, Origin::Backup(origin)) = (order.log == victim.log, order.from)
            {
                origins.insert(origin);
                targets.insert(packet.to);
            }
            targets.len() == 2
        });
        assert_eq!(origins.len(), 2);
    });
}

/// Each trip to a disk stands for a sync and for a round trip between zones.
#[test]
fn a_long_end_is_copied_in_few_trips() {
    let large = |seed| Setup {
        segment_bytes: 8 << 20,
        memory_bytes: 256 << 20,
        disk_rate: 100_000_000,
        ..crate::races::setup(seed)
    };
    play_with(large, |world| {
        let victim = world.subject();
        for _ in 0..14 {
            let command = Command::Set(world.workload.values.issue(500_000));
            let client = world.begin(&[Request {
                key: victim.key,
                command,
            }]);
            world.finish(client, SECOND).expect("it is saved");
        }
        let victim = world.subject_of(victim.key);
        world.costs.disk_trip = MS * 5;
        world.kill(victim.master);
        world.kill(victim.backups[0]);
        let (began, mut fetches, mut bytes) = (world.now, 0, 0);
        world.await_sent(|packet| match &packet.message {
            Message::Backup(ToBackup::Fetch(fetch)) if fetch.log == victim.log => {
                (fetches, bytes) = (fetches + 1, fetch.segment.length);
                fetch.offset + fetch.length == bytes
            }
            _ => false,
        });
        let took = world.now - began;
        assert!(
            bytes > 7_000_000 && fetches <= 8,
            "{fetches} for {bytes} in {took:?}"
        );
    });
}

/// The keys that are read are never written, but they share their slots' wait for the others.
#[test]
fn a_drain_during_an_overload_makes_no_read_wait_for_seconds() {
    read_during_a_drain(MS * 2);
}

/// The node must not take writes again before it hears that its slots move.
#[test]
fn with_a_slow_store_a_drain_during_an_overload_makes_no_read_wait_for_seconds() {
    read_during_a_drain(MS * 600);
}

fn read_during_a_drain(store_latency: Duration) {
    let setup = |seed| Setup {
        rebalance: false,
        ..rebalancing(seed)
    };
    play_with(setup, |world| {
        let master = world.subject().master;
        let mut keys = world.keys(|key| key.kind == KeyKind::Cold);
        keys.retain(|&key| world.observer.owner(world.workload.keys[key].slot) == Some(master));
        (world.costs, world.setup.store_latency) = (slow_disks(), store_latency);
        let (began, writers) = (world.now, burst(world, 10));
        world.run_for(SECOND * 2);
        world.operator().drain(master, false);
        let mut longest = Duration::ZERO;
        for &key in keys.iter().cycle() {
            if writers.iter().all(|&writer| world.is_done(writer)) {
                break;
            }
            longest = longest.max(time_of(world, world.workload.read(key)));
            assert!(world.now - began < SECOND * 120);
            world.run_for(MS * 5);
        }
        world.costs = Costs::default();
        assert!(
            longest < SECOND * 2,
            "a read of a moving slot took {longest:?}"
        );
    });
}

/// The writers would never leave the node with all its writes saved.
#[test]
fn a_drain_or_a_clean_stop_moves_all_slots_while_the_overload_lasts() {
    let setup = |seed| Setup {
        rebalance: false,
        ..rebalancing(seed)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        world.costs = slow_disks();
        let writers = burst(world, 20);
        world.run_for(SECOND * 2);
        match world.setup.seed % 2 {
            0 => world.operator().drain(subject.master, false),
            _ => world.stop(subject.master),
        }
        assert!(world.run_until(SECOND * 60, |world| {
            let mut assignments = world.observer.map.assignments();
            assignments.all(|it| it.log != subject.log)
        }));
        assert!(!writers.iter().all(|&writer| world.is_done(writer)));
        assert_eq!(world.observer.deaths, []);
        world.costs = Costs::default();
        for writer in writers {
            world.finish(writer, SECOND * 120);
        }
    });
}

/// Kills a master while every disk takes so long for each sync, and returns how long a write to its
/// key then takes, up to 30 s. No disk may be taken for failed meanwhile.
fn freeze_with_slow_syncs(world: &mut World, trip: Duration) -> Duration {
    let subject = world.subject();
    world.costs.disk_trip = trip;
    world.run_for(SECOND * 5);
    world.kill(subject.master);
    let write = world.new_value(subject.key);
    let (began, writer) = (world.now, world.begin_patiently(&[write]));
    world.run_until(SECOND * 30, |world| {
        let has_failed = world.observer.map.up().any(|it| it.is_disk_failed);
        assert!(!has_failed, "a slow disk is taken for a failed one");
        world.is_done(writer)
    });
    let took = world.now - began;
    world.costs = Costs::default();
    world.finish(writer, SECOND * 60);
    took
}

#[test]
fn a_crash_freezes_writes_for_under_2_s_when_every_sync_takes_70_ms() {
    play_with(setup, |world| {
        let took = freeze_with_slow_syncs(world, MS * 70);
        assert!(took < SECOND * 2, "{took:?}");
    });
}

#[test]
fn a_crash_is_recovered_and_no_disk_fails_when_every_sync_takes_300_ms() {
    play_with(setup, |world| {
        let took = freeze_with_slow_syncs(world, MS * 300);
        assert!(took < SECOND * 30, "{took:?}");
    });
}

/// A crash makes a master change its head, so long after its last write. One of the new backups is a
/// straggler. The other two are held up once, by `delay`, just as they open the head. Nothing else is
/// sent to a head that is not open, so no later trip can show that the delay has passed.
fn write_past_a_straggler(idle: Duration, delay: Duration) {
    play_with(setup, |world| {
        world.run_for(SECOND * 5);
        let subject = world.subject();
        world.run_for(idle);
        world.kill(subject.backups[0]);
        let write = world.new_value(subject.key);
        let (began, writer) = (world.now, world.begin_patiently(&[write]));
        let open = world.await_sent(|packet| {
            packet.from == subject.master
                && matches!(packet.message, Message::Backup(ToBackup::Open(_)))
        });
        for node in world.nodes() {
            let span = if node == open.to { SECOND * 2 } else { delay };
            world.trouble_disk(node, DiskTrouble::Stuck(DiskLane::Head), span);
        }
        world.finish(writer, SECOND * 30);
        let took = world.now - began;
        assert!(took > delay, "the write missed the delay");
        assert!(took < SECOND, "a write at a living master took {took:?}");
    });
}

#[test]
fn a_passing_delay_makes_no_busy_master_wait_over_1_s_for_a_straggler() {
    for delay in [MS * 80, MS * 300] {
        write_past_a_straggler(MS * 100, delay);
    }
}

#[test]
fn a_passing_delay_makes_no_idle_master_wait_over_1_s_for_a_straggler() {
    write_past_a_straggler(SECOND * 5, MS * 80);
}

/// A master among six nodes leaves a backup that is late once. So long afterwards, another of its
/// backups crashes and the disk of a third hangs. Only the first can take that one's place.
fn write_with_a_spare_that_was_slow(since: Duration) {
    play(6, |world| {
        world.run_for(SECOND * 10);
        let Subject {
            key,
            backups: [once_slow, ..],
            ..
        } = world.subject();
        world.trouble_disk(once_slow, DiskTrouble::Stuck(DiskLane::Head), MS * 100);
        world.set(key);
        world.run_for(since);
        let backups = world.subject_of(key).backups;
        assert!(!backups.contains(&once_slow));
        world.trouble_disk(backups[0], DiskTrouble::Hung, SECOND * 8);
        world.kill(backups[1]);
        let write = world.new_value(key);
        let took = time_of(world, write);
        assert!(took < SECOND, "a write at a living master took {took:?}");
    });
}

#[test]
fn a_master_leaves_a_straggler_for_a_spare_that_was_slow_before() {
    write_with_a_spare_that_was_slow(SECOND * 2);
}

/// That spare has since closed the head in which it was late.
#[test]
fn a_master_leaves_a_straggler_for_a_spare_that_it_has_just_left() {
    write_with_a_spare_that_was_slow(MS * 200);
}

#[test]
fn a_master_leaves_a_straggler_for_a_spare_that_has_just_been_silent() {
    play(6, |world| {
        world.run_for(SECOND * 10);
        let Subject {
            key,
            master,
            backups: [spare, ..],
            ..
        } = world.subject();
        world.obstruct(Fate::Lost, MS * 150, move |it| {
            (it.from, it.to) == (master, spare)
        });
        world.set(key);
        world.run_for(MS * 200);
        let backups = world.subject_of(key).backups;
        assert!(!backups.contains(&spare));
        world.trouble_disk(backups[0], DiskTrouble::Hung, SECOND * 8);
        world.kill(backups[1]);
        let write = world.new_value(key);
        let took = time_of(world, write);
        assert!(took < SECOND, "a write at a living master took {took:?}");
    });
}

/// The straggler recovers just after it was left.
#[test]
fn a_master_returns_to_a_straggler_if_the_disk_of_its_only_spare_has_hung() {
    write_beside_a_hung_spare(MS * 700, MS * 1500);
}

#[test]
fn a_master_leaves_no_straggler_for_a_spare_that_has_hung() {
    write_beside_a_hung_spare(MS * 700, SECOND);
}

/// By then the last quick trip is long past, and the straggler counts as a slow machine.
#[test]
fn a_master_returns_to_a_straggler_that_recovers_late() {
    write_beside_a_hung_spare(MS * 2200, MS * 2500);
}

fn write_beside_a_hung_spare(straggler_hangs: Duration, limit: Duration) {
    play(6, |world| {
        world.run_for(SECOND * 10);
        let Subject {
            key,
            backups: [spare, ..],
            ..
        } = world.subject();
        world.trouble_disk(spare, DiskTrouble::Stuck(DiskLane::Head), MS * 100);
        world.set(key);
        world.run_for(MS * 200);
        let backups = world.subject_of(key).backups;
        world.trouble_disk(spare, DiskTrouble::Hung, SECOND * 8);
        world.trouble_disk(backups[0], DiskTrouble::Hung, straggler_hangs);
        world.kill(backups[1]);
        let write = world.new_value(key);
        let took = time_of(world, write);
        assert!(took < limit, "a write at a living master took {took:?}");
    });
}

/// A recovery takes several syncs, one after the other, before the new owner can save a write.
#[test]
#[should_panic(expected = "a write to the dead master's key took")]
fn known_bug_a_crash_freezes_writes_for_over_2_s_when_every_disk_is_slow() {
    play_with(setup, |world| {
        let took = freeze_with_slow_syncs(world, MS * 400);
        assert!(
            took < SECOND * 2,
            "a write to the dead master's key took {took:?} or more"
        );
    });
}

/// A master that took the slow syncs for a passing delay would leave a backup that is only busy, and
/// the change of head would make the slow disks slower still.
#[test]
fn a_crash_freezes_writes_for_under_2_s_when_every_disk_has_just_turned_slow() {
    play_with(setup, |world| {
        let subject = world.subject();
        world.costs.disk_trip = MS * 90;
        world.kill(subject.master);
        let write = world.new_value(subject.key);
        let took = time_of(world, write);
        world.costs = Costs::default();
        assert!(
            took < SECOND * 2,
            "a write to the dead master's key took {took:?}"
        );
    });
}

pub fn rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        hot_keys: 64,
        cold_keys: 200,
        slots_used: 200,
        ..setup(seed)
    }
}

#[test]
fn an_overloaded_cluster_puts_off_rebalancing_and_reads_on() {
    play_with(rebalancing, slots_are_due_to_move);
}

/// A master has restarted, and the balancer gets its first chance to give it its slots back just as
/// the overload begins, or in the midst of it.
pub fn slots_are_due_to_move(world: &mut World) {
    let owner = |world: &World, key: usize| world.observer.owner(world.workload.keys[key].slot);
    let mut keys = world.keys(|key| key.kind == KeyKind::Cold);
    let hot = world.keys(|key| key.kind == KeyKind::String)[0];
    let victim = world.subject_of(hot);
    keys.retain(|&key| owner(world, key) == Some(victim.master));
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(packet.message, Message::Node(ToNode::WantLoads { .. }))
    });
    world.kill(victim.master);
    world.run_for(SECOND * 2);
    world.start(victim.master);
    world.run_for(SECOND * 10);
    let is_back = |world: &World, key| owner(world, key) == Some(victim.master);
    assert!(!is_back(world, hot));

    // The balancer asks once in a heartbeat, so the burst is timed from one of its requests.
    world.await_sent(|packet| matches!(packet.message, Message::Node(ToNode::WantLoads { .. })));
    world.run_for(world.setup.timing.donor_rest() - MS * 50);
    world.costs = slow_disks();
    let (began, writers) = (world.now, burst(world, 10));
    let balancer_waits = SECOND * 2 * (world.setup.seed % 2) as u32;
    for &key in keys.iter().cycle() {
        if writers.iter().all(|&writer| world.is_done(writer)) {
            break;
        }
        if world.now >= began + balancer_waits {
            world.heal_network();
        }
        let took = time_of(world, world.workload.read(key));
        if took > MS * 100 {
            Promise::Limits.fail(format!("a read took {took:?}"));
        }
        assert!(world.now - began < SECOND * 120);
        world.run_for(MS * 5);
    }
    world.costs = Costs::default();
    assert!(world.run_until(SECOND * 20, |world| is_back(world, hot)));
    assert_eq!(world.observer.deaths, [victim.log]);
}

fn churning(seed: u64) -> Setup {
    Setup {
        durability: Durability::Memory,
        cold_keys: 1200,
        slots_used: 200,
        value_bytes_max: 8,
        segment_bytes: 8 << 10,
        ..Setup::plain(seed, NODES)
    }
}

/// Heads change so often that each backup always has one to sync. If the cleaner's copies wait for
/// all of those syncs, the logs on disk reach their bound, and writes stop.
#[test]
fn the_syncs_of_heads_do_not_starve_the_cleaners_copies() {
    play_with(churning, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let write = |world: &mut World, key| Request {
            key,
            command: Command::Set(world.workload.values.issue(700)),
        };
        for &key in &cold {
            let request = write(world, key);
            time_of(world, request);
        }
        world.costs.disk_trip = MS * 2;
        let (began, mut writers) = (world.now, [None; 100]);
        while world.now - began < SECOND * 8 {
            for writer in &mut writers {
                if let Some((client, since)) = *writer {
                    let waited = world.now - since;
                    assert!(waited < SECOND, "a write has waited {waited:?}");
                    if !world.is_done(client) {
                        continue;
                    }
                }
                let key = cold[world.rng.usize(..cold.len())];
                let request = write(world, key);
                *writer = Some((world.begin_patiently(&[request]), world.now));
            }
            world.run_for(MS * 2);
        }
        world.costs = Costs::default();
        world.finish_all(SECOND * 30);
    });
}

/// The same load, under which copies and syncs take turns. In every other world a crash adds the
/// copies of a recovery.
#[test]
fn a_power_cut_among_copies_and_syncs_loses_only_recent_writes() {
    play_with(churning, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        world.run_for(SECOND * 3);
        world.costs.disk_trip = MS * 2;
        let cut_at = world.now + SECOND * 5 + MS * world.rng.u32(..2000);
        let crashes = world.setup.seed.is_multiple_of(2);
        let mut crash_at = crashes.then(|| world.now + SECOND * 2);
        // Each key has one writer, so its values rise.
        let (mut writers, mut saved) = ([None; 100], Vec::new());
        while world.now < cut_at {
            for (writer, keys) in writers.iter_mut().zip(cold.chunks(12)) {
                if let Some((client, key, value)) = *writer {
                    if !world.is_done(client) {
                        continue;
                    }
                    if matches!(world.last_reply(client), Some(Reply::Status(_))) {
                        saved.push((world.now, key, value));
                    }
                }
                let key = keys[world.rng.usize(..keys.len())];
                let value = world.workload.values.issue(700);
                let command = Command::Set(value);
                let client = world.begin_patiently(&[Request { key, command }]);
                *writer = Some((client, key, value));
            }
            if crash_at.take_if(|at| *at <= world.now).is_some() {
                let master = world.subject_of(cold[0]).master;
                world.kill(master);
            }
            world.run_for(MS * 2);
        }
        assert!(saved.len() > cold.len(), "{} writes", saved.len());
        world.costs = Costs::default();
        let nodes = Vec::from_iter(world.nodes());
        cut_power_and_accept_losses(world, &nodes);
        let mut window = Duration::ZERO;
        for key in world.keys(|key| key.kind == KeyKind::Cold) {
            world.forfeit(key);
            let client = world.begin_patiently(&[world.workload.read(key)]);
            let found = match world.finish(client, SECOND * 30) {
                Some(Reply::Bulk(bytes)) => world.workload.values.number(&bytes),
                other => panic!("key {key} has {other:?}"),
            };
            if let Some(&(at, ..)) = saved.iter().find(|it| it.1 == key && it.2 > found) {
                window = window.max(cut_at - at.min(cut_at));
            }
        }
        assert!(window <= MS * 2400, "{window:?} of writes were lost");
    });
}
