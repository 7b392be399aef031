//! What one backup's trouble costs the masters that use it.

use crate::races::setup;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::disk::DiskLane;
use scatterback_protocol::message::{CopyOutcome, Message, Purpose, ToBackup, ToMaster};
use scatterback_sim::clients::{Command, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// Each holds up this backup for so long, and then leaves it as it was.
const HICCUPS: [fn(&mut World, Id, Duration); 4] = [
    |world, backup, time| world.pause(backup, Step::Receive, time),
    |world, backup, time| world.trouble_disk(backup, DiskTrouble::Stuck(DiskLane::Head), time),
    |world, backup, time| world.obstruct(Fate::Held, time, move |packet| packet.to == backup),
    |world, backup, time| world.isolate(&[backup], time),
];

/// Overwrites the key for so long, through several heads, and returns the longest wait. A refused
/// write is repeated at once, so that no client's backoff is counted.
pub fn longest_write(world: &mut World, key: usize, time: Duration) -> Duration {
    let master = world.subject_of(key).master;
    let (end, mut began, mut longest) = (world.now + time, world.now, Duration::ZERO);
    while began < end {
        let command = Command::Set(world.workload.values.issue(400));
        let client = world.begin_at(master, Request { key, command });
        let is_saved = world
            .finish(client, SECOND * 20)
            .is_some_and(|reply| reply.error().is_none());
        longest = longest.max(world.now - began);
        assert!(longest < SECOND * 20);
        world.run_for(MS * 5);
        if is_saved {
            began = world.now;
        }
    }
    longest
}

#[test]
fn a_backup_that_pauses_limps_or_goes_dark_costs_a_write_milliseconds() {
    for hiccup in HICCUPS {
        play_with(setup, |world| {
            let Subject { key, backups, .. } = world.subject();
            hiccup(world, backups[0], SECOND / 4);
            let longest = longest_write(world, key, SECOND / 2);
            assert!(longest <= MS * 25, "{longest:?}");
        });
    }
}

#[test]
fn two_or_three_backups_at_once_cost_a_write_no_more() {
    for (hiccup, count) in HICCUPS.into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        play_with(setup, |world| {
            world.run_for(SECOND * 8);
            let Subject { key, backups, .. } = world.subject();
            (backups[..count].iter()).for_each(|&it| hiccup(world, it, SECOND / 4));
            let longest = longest_write(world, key, SECOND / 2);
            assert!(longest <= MS * 25, "{longest:?} for {count}");
        });
    }
}

/// The master may not have noticed yet that nobody can raise its min open segment.
#[test]
fn without_the_store_or_coordinators_a_hiccup_costs_no_more_than_the_hiccup() {
    let outages: [fn(&mut World); 3] = [
        |world| world.trouble_store(1, FOREVER),
        |world| world.coordinators().for_each(|id| world.kill(id)),
        |world| world.isolate(&world.coordinators().collect::<Vec<_>>(), FOREVER),
    ];
    for (outage, hiccup) in outages
        .into_iter()
        .flat_map(|it| HICCUPS.map(|hiccup| (it, hiccup)))
    {
        play_with(setup, |world| {
            outage(world);
            for time in [MS * 120, MS * 30, SECOND * 3, MS * 120] {
                let Subject { key, backups, .. } = world.subject();
                hiccup(world, backups[0], time);
                let longest = longest_write(world, key, time + SECOND / 4);
                assert!(longest <= time + MS * 120, "{longest:?} for {time:?}");
            }
        });
    }
}

#[test]
fn without_the_store_a_master_that_was_cut_off_goes_on() {
    play_with(setup, |world| {
        world.trouble_store(1, FOREVER);
        let Subject { key, master, .. } = world.subject();
        world.isolate(&[master], SECOND * 3);
        let longest = longest_write(world, key, SECOND * 4);
        assert!(longest <= SECOND * 3 + MS * 120, "{longest:?}");
    });
}

#[test]
fn a_record_that_takes_long_to_cross_the_link_is_saved_in_its_first_head() {
    let large = |seed| Setup {
        segment_bytes: 4 << 20,
        memory_bytes: 128 << 20,
        ..setup(seed)
    };
    play_with(large, |world| {
        let Subject { key, log, .. } = world.subject();
        let head = |world: &World| world.observer.head(log).map(|head| head.open.segment);
        let first = head(world);
        world.costs.link_kilobyte = MS / 8;
        let command = Command::Set(world.workload.values.issue(1_000_000));
        let client = world.begin(&[Request { key, command }]);
        world.finish(client, SECOND / 2);
        assert_eq!((head(world), world.observer.deaths.len()), (first, 0));
    });
}

#[test]
fn a_backup_that_returns_is_asked_to_check_only_a_few_replicas_at_a_time() {
    let loaded = |seed| Setup {
        cold_keys: 1000,
        slots_used: 200,
        masters: 3,
        memory_bytes: 1 << 20,
        ..Setup::plain(seed, 4)
    };
    play_with(loaded, |world| {
        world.kill(3);
        world.start_after(3, SECOND / 2);
        let (mut ordered, mut most, mut checked) = (BTreeSet::new(), 0, 0);
        world.run_until_sent(SECOND * 4, |packet| {
            match &packet.message {
                Message::Backup(ToBackup::Copy(order)) if order.purpose == Purpose::Repair => {
                    ordered.insert((order.log, order.segment.id));
                }
                Message::Master(ToMaster::Copy(report)) if report.outcome == CopyOutcome::Held => {
                    checked += usize::from(ordered.remove(&(report.log, report.segment.id)));
                }
                _ => {}
            }
            most = most.max(ordered.len());
            false
        });
        assert!(checked > 30 && most <= 3 * 4, "{checked}, {most} at once");
    });
}
