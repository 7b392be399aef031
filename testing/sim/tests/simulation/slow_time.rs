//! No delay of a message or a process ends a lifetime early (rule: clocks-are-outvoted) (rule: time-is-carried).

use crate::clock_stage::{HOUR_MS, asks_time, exists, expiring_subject, is_reading};
use crate::clock_stage::{set_expiring, stray};
use crate::stage::{SECOND, Stage, Subject, play};
use crate::steady_time::{call, date_ms, power_off};
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World, run_script};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// A key's lifetime ends between two times of the world.
struct Lease {
    key: usize,
    ends: [Time; 2],
    lifetime: Duration,
}

impl Lease {
    fn take(world: &mut World, lifetime: Duration) -> Lease {
        let (key, asked_at) = (expiring_subject(world).key, world.now);
        set_expiring(world, key, lifetime);
        let ends = [asked_at + lifetime, world.now + lifetime];
        Lease {
            key,
            ends,
            lifetime,
        }
    }

    /// The world checks that the key has lived long enough. Its crystals gain up to a thousandth.
    fn expect_its_end(&self, world: &mut World) {
        assert!(world.now + self.lifetime / 10 < self.ends[0], "too late");
        world.run_for(self.ends[0] - world.now - self.lifetime / 500 - 7 * MS);
        exists(world, self.key);
        world.run_for(self.ends[1] - world.now + self.lifetime / 1000 + 7 * MS);
        if exists(world, self.key) {
            Promise::RightAnswers.fail("a key has outlived its lifetime");
        }
    }
}

fn is_report(message: &Message) -> bool {
    matches!(message, Message::Coordinator(ToCoordinator::Pong { incarnation, .. }) if incarnation.is_some())
}

fn restart(world: &mut World, nodes: impl Iterator<Item = usize> + Clone) {
    nodes.clone().for_each(|it| world.kill(it));
    nodes.for_each(|it| world.start(it));
}

/// All nodes restart, and these messages are 180 ms on their way for a second.
fn restart_slowly(world: &mut World, is_slow: fn(&Message) -> bool) {
    world.run_for(SECOND * 2);
    let lease = Lease::take(world, SECOND * 6);
    restart(world, world.nodes());
    world.obstruct(Fate::Delayed(MS * 180), SECOND, move |it| {
        is_slow(&it.message)
    });
    world.operator().await_service();
    lease.expect_its_end(world);
}

pub fn founder_is_slow_to_hear(world: &mut World) {
    restart_slowly(world, asks_time);
}

pub fn first_reports_are_slow(world: &mut World) {
    restart_slowly(world, is_report);
}

#[test]
fn no_slow_question_answer_ping_or_report_moves_the_time_of_a_new_era() {
    play(6, founder_is_slow_to_hear);
    play(6, first_reports_are_slow);
    play(6, |world| restart_slowly(world, is_reading));
    play(6, |world| {
        restart_slowly(world, |it| matches!(it, Message::Node(ToNode::Ping { .. })))
    });
}

/// The other nodes do not hear the survivor, so the coordinator hands its time to one of them.
fn leave_a_lone_keeper(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    world.run_for(SECOND * 2);
    let (lease, active) = (Lease::take(world, SECOND * 8), world.active_coordinator());
    (world.coordinators().filter(|&it| it != active)).for_each(|it| world.kill(it));
    world.obstruct(Fate::Lost, SECOND * 4, |it| {
        it.from == 0 && is_reading(&it.message)
    });
    restart(world, 1..world.nodes().end);
    meanwhile(world);
    world.run_for(SECOND * 4);
    lease.expect_its_end(world);
}

pub fn heirs_of_a_lone_keeper_report_slowly(world: &mut World) {
    leave_a_lone_keeper(world, |world| {
        world.obstruct(Fate::Delayed(MS * 180), SECOND, |it| {
            it.from != 0 && is_report(&it.message)
        });
    });
}

#[test]
fn no_slow_report_or_stall_of_the_coordinator_moves_the_time_that_it_hands_on() {
    play(6, heirs_of_a_lone_keeper_report_slowly);
    for step in [Step::Receive, Step::ReadClock, Step::Poll, Step::Send] {
        play(6, |world| {
            leave_a_lone_keeper(world, |world| {
                for _ in 0..world.nodes().len() * 2 {
                    world.await_sent(|it| it.from != 0 && is_report(&it.message));
                }
                world.pause(world.active_coordinator(), step, SECOND);
            })
        });
    }
}

/// The standby's machine is the only one that keeps running, and all the others come back an hour fast.
#[test]
fn a_standbys_slow_reports_do_not_anchor_the_time_ahead() {
    play(5, |world| {
        let active = world.active_coordinator();
        let standby = world.coordinators().find(|&it| it != active).unwrap();
        world.kill(standby);
        world.cut_power(world.processes[standby].machine);
        world.obstruct(Fate::Delayed(MS * 80), SECOND * 5, move |it| {
            it.from == standby && it.to == active
        });
        world.start(standby);
        let key = expiring_subject(world).key;
        set_expiring(world, key, SECOND * 40);
        power_off(world, &[standby], HOUR_MS);
        assert!(exists(world, key));
    });
}

/// The answers are too slow to show where the time is, and allow that the master's clock is right.
pub fn pause_is_hidden_behind_slow_answers(world: &mut World) {
    let Subject { master, .. } = expiring_subject(world);
    world.coordinators().for_each(|id| world.kill(id));
    world.obstruct(Fate::Delayed(MS * 50), SECOND / 2, |it| {
        is_reading(&it.message) || asks_time(&it.message)
    });
    world.hide_pause(master, MS * 30);
    stray(world, master, -30);
    let key = expiring_subject(world).key;
    // It runs only once the master has ended its doubt, so its lifetime counts from then.
    set_expiring(world, key, SECOND * 2);
    world.run_for(SECOND * 2 - MS * 10);
    if !exists(world, key) {
        Promise::RightAnswers.fail("a lifetime was short");
    }
    world.run_for(MS * 100);
    assert!(!exists(world, key));
}

#[test]
fn a_lifetime_counts_from_the_latest_that_the_time_can_be() {
    play(6, pause_is_hidden_behind_slow_answers);
}

/// Returns whether a read from just before the key's end has found it, and whether that was answered by then.
fn read_before_the_end_between_wide_bounds(world: &mut World) -> (bool, bool) {
    let Subject { key, master, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND);
    let end = world.now + SECOND;
    world.obstruct(Fate::Delayed(MS * 50), SECOND * 2, |it| {
        is_reading(&it.message) || asks_time(&it.message)
    });
    world.leap_clock(master, MS * 30);
    world.run_for(end - world.now - MS * 15);
    let outcome = (exists(world, key), world.now < end);
    world.run_for(MS * 100);
    assert!(!exists(world, key));
    outcome
}

#[test]
fn a_key_expires_by_the_earliest_that_the_time_can_be() {
    play(6, |world| {
        assert_ne!(
            read_before_the_end_between_wide_bounds(world),
            (false, true)
        );
    });
    // Without the wait for the bounds, the read shows the lower one itself.
    play(6, |world| {
        Mutant::activate(Some(Mutant::AliveBetweenBounds));
        let (is_alive, _) = read_before_the_end_between_wide_bounds(world);
        Mutant::activate(None);
        assert!(is_alive);
    });
}

/// The master knows only that the time is at most 50 ms ahead of that by which keys expire.
pub fn key_ends_between_wide_bounds(world: &mut World) {
    let Subject { key, master, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND);
    let end = world.now + SECOND;
    world.obstruct(Fate::Delayed(MS * 50), SECOND * 2, |it| {
        is_reading(&it.message)
    });
    world.leap_clock(master, MS * 30);
    world.run_for(end - world.now + MS * 3);
    if exists(world, key) {
        Promise::RightAnswers.fail("a key has outlived its lifetime");
    }
}

#[test]
fn a_request_waits_for_a_deadline_that_lies_between_the_bounds() {
    play(6, key_ends_between_wide_bounds);
}

/// Faults strike between the forming of the cluster and its first era.
#[test]
fn a_new_cluster_does_not_take_its_date_from_the_one_machine_that_is_left() {
    for (seed, error_ms) in (0..8).zip([HOUR_MS, -HOUR_MS].repeat(4)) {
        let story = |world: &mut World| {
            stray(world, 0, error_ms);
            world.operator().await_service();
            world.everyone().for_each(|it| world.kill(it));
            assert_eq!(world.observer.map.era.map(|it| it.number), Some(0));
            (world.coordinators().chain([0])).for_each(|it| world.start(it));
            world.run_for(SECOND * 10);
            world.nodes().for_each(|it| world.start(it));
            let has_era = |it: &World| it.observer.map.era.is_some_and(|it| it.number > 0);
            assert!(world.run_until(SECOND * 10, has_era));
            let first = world.observer.map.calendar;
            world.operator().demand_recovery(false);
            assert_eq!((first.lead_ms, world.observer.map.calendar), (0, first));
            let Reply::Array(time) = call(world, "TIME") else {
                panic!("no time")
            };
            let Reply::Bulk(seconds) = &time[0] else {
                panic!("no seconds")
            };
            let seconds = String::from_utf8_lossy(seconds).parse::<i64>().unwrap();
            assert!(seconds.abs_diff(date_ms(world) / 1000) <= 1);
        };
        run_script(Setup::plain(seed, 5), story).unwrap();
    }
}
