//! Wall clocks that are hours from the rest (rule: clocks-are-outvoted).

use crate::clock_stage::*;
use crate::races::{self, expiring_key_on_three_machines, set_all_clocks, setup};
use crate::stage::{FOREVER, SECOND, Stage, Subject};
use scatterback_protocol::Timing;
use scatterback_protocol::clocks::ClockStatus;
use scatterback_sim::clients::{Command, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

#[test]
fn a_clock_that_jumps_expires_nothing_and_sets_no_deadlines() {
    play_with(setup, master_jumps_either_way);
}

pub const EITHER_WAY_MS: [i64; 2] = [2 * HOUR_MS, -2 * HOUR_MS];

pub fn master_jumps_either_way(world: &mut World) {
    for error_ms in EITHER_WAY_MS {
        master_jumps_and_dies(world, error_ms, expect_one_wrong_clock);
    }
}

pub fn expect_one_wrong_clock(world: &mut World, error_ms: i64) {
    let status = clock_status(world);
    assert!(
        !status.lacks_majority && status.wrong.len() == 1,
        "{status:?}"
    );
    assert!(
        status.wrong[0].ahead_ms.abs_diff(error_ms) < 1000,
        "{status:?}"
    );
}

/// `check_status` is given the clock's error.
pub fn master_jumps_and_dies(world: &mut World, error_ms: i64, check_status: fn(&mut World, i64)) {
    let Subject { key, master, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND * 20);
    stray(world, master, error_ms);
    assert!(exists(world, key), "it has expired early");
    set_expiring(world, key, SECOND * 20);
    world.run_for(SECOND * 2);
    check_status(world, error_ms);
    world.kill(master);
    expect_its_whole_life_and_no_more(world, key);
    world.end_faults();
    world.operator().demand_recovery(false);
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_serves_only_once_it_knows_the_time() {
    play_with(setup, all_restart_and_one_is_fast);
    play_with(setup, |world| {
        all_restart_and_one_is_wrong(world, -2 * HOUR_MS)
    });
}

pub fn all_restart_and_one_is_fast(world: &mut World) {
    all_restart_and_one_is_wrong(world, 2 * HOUR_MS);
}

/// The time is slow to reach the nodes. Whichever of them gets the key, its clock is the wrong one.
fn all_restart_and_one_is_wrong(world: &mut World, error_ms: i64) {
    let subject @ Subject { key, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND * 600);
    lose_readings(world, SECOND * 8, |_| true);
    for node in world.nodes() {
        world.kill(node);
        world.start(node);
    }
    let owner = world.await_recovery_master(subject);
    stray(world, owner, error_ms);
    world.run_for(SECOND * 3);
    for node in world.nodes() {
        world.try_get_at(node, key);
    }
    world.operator().await_service();
    assert!(exists(world, key), "it has expired early");
    set_expiring(world, key, SECOND * 20);
    expect_its_whole_life_and_no_more(world, key);
}

#[test]
fn the_coordinators_clocks_do_not_count() {
    play_with(setup, |world| {
        let key = expiring_subject(world).key;
        for id in world.coordinators() {
            stray(world, id, 2 * HOUR_MS);
        }
        set_expiring(world, key, SECOND * 20);
        world.kill(world.active_coordinator());
        expect_its_whole_life_and_no_more(world, key);
        let status = world.operator().status().expect("one is active");
        let wrong = Vec::from_iter(status.clocks.wrong.iter().map(|it| &it.name));
        assert_eq!(wrong, [&status.coordinator]);
    });
}

/// Everything restarts, and at first the coordinator reads the clocks of only a few nodes. Its own
/// is fast, and so is the first node's if they share a machine.
#[test]
fn the_first_few_clocks_after_a_restart_do_not_let_one_wrong_machine_set_the_time() {
    for (heard, shares_machine) in [(1, false), (1, true), (2, true), (3, true)] {
        play_with(
            |seed| Setup::plain(seed, 7),
            |world| {
                let Subject { key, master, .. } = expiring_subject(world);
                set_expiring(world, key, SECOND * 600);
                world.everyone().for_each(|id| world.kill(id));
                for id in world.coordinators().chain(shares_machine.then_some(master)) {
                    stray(world, id, 2 * HOUR_MS);
                }
                world.obstruct(Fate::Lost, SECOND * 8, move |packet| {
                    is_reading(&packet.message) && (packet.from + 7 - master) % 7 >= heard
                });
                world.everyone().for_each(|id| world.start(id));
                world.run_for(SECOND * 9);
                assert!(exists(world, key), "it has expired early");
            },
        );
    }
}

/// One node stays up, and is the only one that knows the time. Its clock jumps while it is alone.
#[test]
fn the_only_node_that_knows_the_time_does_not_pass_on_a_jump_of_its_clock() {
    for error_ms in [2 * HOUR_MS, -2 * HOUR_MS] {
        play_with(
            |seed| Setup::plain(seed, 7),
            |world| {
                let Subject { key, master, .. } = expiring_subject(world);
                set_expiring(world, key, SECOND * 600);
                let others = Vec::from_iter(world.everyone().filter(|&id| id != master));
                others.iter().for_each(|&id| world.kill(id));
                for id in world.coordinators().chain([master]) {
                    stray(world, id, error_ms);
                }
                world.run_for(SECOND * 3);
                world.obstruct(Fate::Lost, SECOND * 8, move |packet| {
                    is_reading(&packet.message) && packet.from != master
                });
                others.iter().for_each(|&id| world.start(id));
                world.run_for(SECOND * 9);
                assert!(exists(world, key), "it has expired early");
                set_expiring(world, key, SECOND * 20);
                expect_its_whole_life_and_no_more(world, key);
            },
        );
    }
}

/// The machines come back one by one, in any order, and the first shares the coordinators' error.
#[test]
fn a_wrong_machine_that_returns_long_before_the_others_does_not_set_the_time() {
    for pause in [SECOND / 5, SECOND * 3, SECOND * 20] {
        play_with(
            |seed| Setup::plain(seed, 5),
            |world| {
                let key = expiring_subject(world).key;
                set_expiring(world, key, SECOND * 600);
                world.everyone().for_each(|id| world.kill(id));
                let mut nodes = Vec::from_iter(world.nodes());
                world.rng.shuffle(&mut nodes);
                for id in world.coordinators().chain([nodes[0]]) {
                    stray(world, id, 2 * HOUR_MS);
                }
                world.coordinators().for_each(|id| world.start(id));
                for node in nodes {
                    world.start(node);
                    world.run_for(pause);
                    world.try_get_at(node, key);
                }
                assert!(exists(world, key), "it has expired early");
            },
        );
    }
}

#[test]
fn without_a_majority_the_cluster_keeps_its_time_through_failures() {
    play_with(setup, |world| {
        let Subject { key, master, .. } = expiring_subject(world);
        set_expiring(world, key, SECOND * 20);
        for id in world.everyone() {
            stray(world, id, (id as i64 + 1) * HOUR_MS);
        }
        world.kill(world.active_coordinator());
        world.kill(master);
        world.start_after(master, SECOND);
        expect_its_whole_life_and_no_more(world, key);
        assert!(clock_status(world).lacks_majority);
    });
}

#[test]
fn readings_that_were_held_up_do_not_pass_for_wrong_clocks() {
    play_with(setup, |world| {
        let key = expiring_subject(world).key;
        world.obstruct(Fate::Delayed(SECOND * 10), FOREVER, |packet| {
            is_reading(&packet.message)
        });
        world.run_for(SECOND * 12);
        assert_eq!(clock_status(world), ClockStatus::default());
        world.pause(world.active_coordinator(), Step::Receive, SECOND * 5);
        set_expiring(world, key, SECOND * 20);
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// The coordinator's monotonic clock loses a minute, so that each node in turn seems to be ahead.
#[test]
fn a_coordinator_that_was_paused_unawares_sets_no_clock_back() {
    play_with(setup, |world| {
        let Subject { key, master, .. } = expiring_subject(world);
        let active = world.active_coordinator();
        for standby in world.coordinators().filter(|&id| id != active) {
            world.kill(standby);
        }
        world.pause(active, Step::Receive, FOREVER);
        world.run_for(SECOND * 60);
        world.obstruct(Fate::Lost, SECOND * 2, move |packet| {
            packet.from != master && is_reading(&packet.message)
        });
        world.resume_unaware(active, SECOND * 60);
        world.run_for(SECOND);
        set_expiring(world, key, SECOND * 20);
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// All nodes but the master are read again after the pause. A clock that is ahead by the length of the
/// pause makes its old reading look like a new one.
#[test]
fn a_coordinator_that_was_paused_unawares_sets_no_clock_forward() {
    for error_ms in [0, 30_000] {
        play_with(setup, |world| {
            let Subject { key, master, .. } = expiring_subject(world);
            let active = world.active_coordinator();
            for standby in world.coordinators().filter(|&id| id != active) {
                world.kill(standby);
            }
            stray(world, master, error_ms);
            world.run_for(SECOND * 3);
            world.pause(active, Step::Receive, FOREVER);
            world.run_for(SECOND * 30);
            set_expiring(world, key, SECOND * 20);
            world.obstruct(Fate::Lost, SECOND * 3, move |packet| {
                packet.from == master && is_reading(&packet.message)
            });
            world.resume_unaware(active, SECOND * 30);
            expect_its_whole_life_and_no_more(world, key);
        });
    }
}

/// The master has missed a step of all clocks, and is the first to be read after the pause.
#[test]
fn nor_does_it_set_back_a_node_that_waits_to_be_told_of_a_step() {
    play_with(setup, |world| {
        let Subject { key, master, .. } = expiring_subject(world);
        let active = kill_standbys(world);
        lose_readings(world, SECOND * 10, move |it| it == master);
        set_all_clocks(world, 10_000);
        world.run_for(SECOND * 3);
        world.pause(active, Step::Receive, FOREVER);
        world.run_for(SECOND * 60);
        lose_readings(world, SECOND * 2, move |it| it != master);
        world.resume_unaware(active, SECOND * 60);
        world.run_for(SECOND);
        set_expiring(world, key, SECOND * 20);
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// Most machines are read again after the pause, but one has a wrong clock, so they are no majority.
#[test]
fn nor_does_it_set_back_a_node_while_too_few_fresh_readings_agree() {
    play_with(setup, |world| {
        let Subject { key, master, .. } = expiring_subject(world);
        let active = kill_standbys(world);
        let others = Vec::from_iter(world.nodes().filter(|&it| it != master));
        stray(world, others[0], HOUR_MS);
        world.run_for(SECOND * 3);
        world.pause(active, Step::Receive, FOREVER);
        world.run_for(SECOND * 60);
        let silent = others[1..=others.len() / 2].to_vec();
        lose_readings(world, SECOND * 4, move |it| silent.contains(&it));
        world.resume_unaware(active, SECOND * 60);
        world.run_for(SECOND * 3);
        set_expiring(world, key, SECOND * 20);
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// The master is the first to be read after a hidden pause of 60 s, and then writes a key.
fn pause_and_read_master_first(world: &mut World, active: Id, subject: Subject) {
    let Subject { key, master, .. } = subject;
    world.pause(active, Step::Receive, FOREVER);
    world.run_for(SECOND * 60);
    lose_readings(world, SECOND * 2, move |it| it != master);
    world.resume_unaware(active, SECOND * 60);
    world.run_for(SECOND);
    set_expiring(world, key, SECOND * 20);
    expect_its_whole_life_and_no_more(world, key);
}

/// The master has had another time since before the pause.
#[test]
fn a_paused_coordinator_sets_back_no_node_that_dissented_before_the_pause() {
    play_with(setup, |world| {
        let subject @ Subject { master, .. } = expiring_subject(world);
        let active = kill_standbys(world);
        world.obstruct(Fate::Lost, SECOND * 20, move |packet| {
            packet.to == master && is_reading(&packet.message)
        });
        set_all_clocks(world, 10_000);
        world.run_for(SECOND * 3);
        pause_and_read_master_first(world, active, subject);
    });
}

/// The master is not heard during a step, and its clock is slow by the length of the pause.
#[test]
fn a_paused_coordinator_sets_back_no_node_whose_slow_clock_matches_the_old_offset() {
    play_with(setup, |world| {
        let subject @ Subject { master, .. } = expiring_subject(world);
        let active = kill_standbys(world);
        lose_readings(world, SECOND * 10, move |it| it == master);
        set_all_clocks(world, 10_000);
        stray(world, master, 10_000 - 60_000);
        world.run_for(SECOND * 3);
        pause_and_read_master_first(world, active, subject);
    });
}

/// No majority of the clocks agrees during the pause. They are put right once the key is written.
#[test]
fn a_paused_coordinator_sets_no_node_back_while_there_is_no_majority() {
    play_with(setup, |world| {
        let key = expiring_subject(world).key;
        let active = kill_standbys(world);
        for node in world.nodes().take(5) {
            stray(world, node, (node as i64 + 1) * HOUR_MS);
        }
        world.run_for(SECOND * 3);
        world.pause(active, Step::Receive, FOREVER);
        world.run_for(SECOND * 60);
        world.resume_unaware(active, SECOND * 60);
        world.run_for(SECOND * 3);
        set_expiring(world, key, SECOND * 20);
        for node in world.nodes().take(5) {
            stray(world, node, 0);
        }
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// All nodes restart, and each must know the time within 2 s of its first answer. The first
/// `wrong` machines have clocks that are all different. The last `silent` nodes answer only once.
fn restart_and_expect_the_time(world: &mut World, wrong: usize, silent: usize) {
    let nodes = world.nodes().count();
    world.nodes().for_each(|node| world.kill(node));
    world.run_for(SECOND / 10);
    for node in 0..wrong {
        stray(world, node, (node as i64 + 1) * HOUR_MS);
    }
    let seen = Rc::new(RefCell::new((BTreeSet::new(), BTreeSet::new())));
    let watcher = seen.clone();
    world.obstruct(Fate::Lost, SECOND * 20, move |packet| {
        let (answered, told) = &mut *watcher.borrow_mut();
        if shows_time(&packet.message) {
            told.insert(packet.from);
        }
        is_reading(&packet.message)
            && !answered.insert(packet.from)
            && packet.from >= nodes - silent
    });
    for node in world.nodes().rev() {
        world.start(node);
        world.run_for(SECOND / 50);
    }
    let mut waited = vec![Duration::ZERO; nodes - silent];
    for _ in 0..300 {
        world.run_for(SECOND / 20);
        let (answered, told) = &*seen.borrow();
        for &node in answered.difference(told).filter(|&&it| it < nodes - silent) {
            waited[node] += SECOND / 20;
        }
    }
    assert_eq!(seen.borrow().0.len(), nodes, "not all have been asked");
    assert!(waited.iter().all(|&it| it <= SECOND * 2), "{waited:?}");
}

#[test]
fn a_node_with_a_wrong_clock_learns_the_time_although_anothers_readings_are_lost() {
    for (nodes, wrong) in [(4, 1), (9, 4)] {
        play_with(
            |seed| Setup::plain(seed, nodes),
            |world| restart_and_expect_the_time(world, wrong, 1),
        );
    }
}

/// The master answers at the end of the pause a question from before the others' last readings.
#[test]
fn a_paused_coordinator_sets_back_no_node_that_was_asked_before_the_pause() {
    play_with(setup, |world| {
        let Subject { key, master, .. } = expiring_subject(world);
        let active = kill_standbys(world);
        let held = SECOND * 60 + SECOND / 2;
        world.obstruct(Fate::Delayed(held), SECOND * 9 / 10, move |packet| {
            packet.to == master && asks_time(&packet.message)
        });
        world.run_for(SECOND * 9 / 10);
        world.pause(active, Step::Receive, FOREVER);
        world.run_for(SECOND * 60);
        lose_readings(world, SECOND * 2, move |it| it != master);
        world.resume_unaware(active, SECOND * 60);
        world.run_for(SECOND);
        set_expiring(world, key, SECOND * 20);
        expect_its_whole_life_and_no_more(world, key);
    });
}

/// Three of seven clocks are wrong, and two of the others are away for minutes.
fn right_machines_crash(world: &mut World, error_ms: i64) {
    let Subject { key, master, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND * 600);
    let others = Vec::from_iter(world.nodes().filter(|&it| it != master));
    for node in [master, others[0], others[1]] {
        stray(world, node, error_ms);
    }
    world.run_for(SECOND * 3);
    others[2..4].iter().for_each(|&node| world.kill(node));
    world.run_for(SECOND * 150);
    assert!(exists(world, key), "it has expired early");
    let status = clock_status(world);
    assert!(
        status.lacks_majority && status.wrong.len() == 3,
        "{status:?}"
    );
    set_expiring(world, key, SECOND * 20);
    others[2..4].iter().for_each(|&node| world.start(node));
    expect_its_whole_life_and_no_more(world, key);
}

fn right_machines_crash_beside_fast_ones(world: &mut World) {
    world.nodes().skip(7).for_each(|node| retire(world, node));
    right_machines_crash(world, 2 * HOUR_MS);
}

fn retire(world: &mut World, node: Id) {
    world.kill(node);
    world.run_for(SECOND * 20);
    world.operator().drain(node, false);
}

#[test]
fn a_minority_of_clocks_does_not_set_the_time_when_right_machines_are_down() {
    for error_ms in EITHER_WAY_MS {
        play(7, |world| right_machines_crash(world, error_ms));
    }
    play_with(setup, right_machines_crash_beside_fast_ones);
}

/// The four are enough to take writes, and the next machine comes a minute after them.
#[test]
fn a_minority_of_clocks_that_returns_first_does_not_set_the_time() {
    for error_ms in EITHER_WAY_MS {
        play_with(setup, |world| {
            let Subject {
                key,
                master,
                backups,
                ..
            } = expiring_subject(world);
            set_expiring(world, key, SECOND * 600);
            lose_time(world, world.nodes());
            let first = Vec::from_iter(backups.into_iter().chain([master]));
            for &node in &first {
                stray(world, node, error_ms);
                world.start(node);
            }
            for _ in 0..6 {
                world.run_for(SECOND * 10);
                first
                    .iter()
                    .for_each(|&node| drop(world.try_get_at(node, key)));
            }
            assert_eq!(clock_status(world).unsettled.len(), 4);
            world.nodes().for_each(|node| world.start(node));
            assert!(exists(world, key), "it has expired early");
            set_expiring(world, key, SECOND * 20);
            expect_its_whole_life_and_no_more(world, key);
        });
    }
}

/// Five of nine machines go one by one, and the rest then restart: first in turn, and then together.
/// An operator makes those a majority, or half.
#[test]
fn machines_that_are_gone_for_good_do_not_stop_expiry() {
    for is_majority in [false, true] {
        play_with(setup, |world| {
            let key = expiring_subject(world).key;
            for node in world.nodes().skip(4) {
                world.kill(node);
                world.run_for(SECOND * 20);
            }
            for node in 0..4 {
                world.kill(node);
                world.start(node);
                world.run_for(SECOND * 5);
            }
            set_expiring(world, key, SECOND * 20);
            expect_its_whole_life_and_no_more(world, key);
            lose_time(world, 0..4);
            (0..4).for_each(|node| world.start(node));
            world.run_for(SECOND * 10);
            assert_eq!(clock_status(world).unsettled.len(), 4);
            world.operator().drain(4, false);
            match is_majority {
                true => world.operator().drain(5, false),
                false => world.run_for(SECOND * 110),
            }
            set_expiring(world, key, SECOND * 20);
            expect_its_whole_life_and_no_more(world, key);
        });
    }
}

/// No coordinator is there to declare it dead, and its wall clock stands still too. After a much
/// longer pause, its backups would have given up its head.
pub fn master_is_paused_unawares_and_not_missed(world: &mut World) {
    let Subject { key, master, .. } = expiring_subject(world);
    world.coordinators().for_each(|id| world.kill(id));
    world.run_for(SECOND * 3);
    world.await_sent(|it| it.from == master && asks_time(&it.message));
    world.run_for(SECOND / 10);
    world.pause(master, Step::Receive, FOREVER);
    world.run_for(SECOND * 10);
    stray(world, master, -10_000);
    world.resume_unaware(master, SECOND * 10);
    set_expiring(world, key, SECOND * 20);
    world.run_for(SECOND * 15);
    assert!(exists(world, key), "it has expired early");
    world.run_for(SECOND * 8);
    assert!(!exists(world, key), "it has not expired");
}

#[test]
fn a_master_sets_no_deadline_by_a_time_that_has_stood_still() {
    play_with(setup, master_is_paused_unawares_and_not_missed);
}

/// Nobody declares the master dead, and no question for the time tells it of its pause. `before` is
/// sent just ahead of a write with a lifetime, and with it.
fn write_as_the_master_wakes(
    world: &mut World,
    pause: Duration,
    before: impl Fn(&World) -> String,
) {
    let Subject { key, master, .. } = expiring_subject(world);
    let name = &world.workload.keys[key].name;
    let name = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
    world.coordinators().for_each(|id| world.kill(id));
    let client = world.listen(master, "PING");
    let asks = |it: &Packet| it.from == master && asks_time(&it.message);
    for round in 0.. {
        world.say(client, &before(world).replace("KEY", &name));
        if world.run_until_sent(SECOND / 30, asks).is_some() && round > 100 {
            break;
        }
    }
    world.run_for(SECOND / 10);
    world.obstruct(Fate::Lost, pause + SECOND, move |packet| {
        packet.to == master && asks_time(&packet.message)
    });
    world.stall_serving_thread(master, FOREVER);
    world.stall_replication_thread(master, FOREVER);
    world.run_for(pause);
    world.say(client, &before(world).replace("KEY", &name));
    world.say(client, &format!("SET {name} 1 EX 60"));
    world.run_for(SECOND / 100);
    stray(world, master, -(pause.as_millis() as i64));
    world.resume_unaware(master, pause);
    world.run_for(SECOND * 58);
    world.say(client, &format!("EXISTS {name}"));
    world.run_for(SECOND * 4);
    world.say(client, &format!("EXISTS {name}"));
    world.run_for(SECOND);
    let replies = world.heard(client);
    let last = &replies[replies.len() - 3..];
    if let [Reply::Status(_), Reply::Integer(0), _] = last {
        Promise::RightAnswers.fail("a key expired early");
    }
    assert!(
        matches!(
            last,
            [Reply::Status(_), Reply::Integer(1), Reply::Integer(0)]
        ),
        "{last:?}"
    );
}

fn preface(_: &World) -> String {
    "CLIENT SETINFO LIB-VER 1".into()
}

pub fn master_wakes_to_a_write_with_a_lifetime(world: &mut World) {
    write_as_the_master_wakes(world, SECOND * 10, |_| "PING".into());
}

#[test]
fn a_write_that_reaches_a_waking_master_first_gets_its_whole_lifetime() {
    let befores: [fn(&World) -> String; 3] = [|_| "PING".into(), |_| "SET KEY 0".into(), preface];
    for before in befores {
        play_with(setup, |it| {
            write_as_the_master_wakes(it, SECOND * 10, before)
        });
    }
}

/// The write lies within the lease, since that is longer than the pause.
#[test]
fn so_does_a_write_under_a_long_failure_timeout() {
    let setup = |seed| Setup {
        timing: Timing {
            failure_timeout: SECOND * 10,
        },
        ..setup(seed)
    };
    play_with(setup, |it| {
        write_as_the_master_wakes(it, SECOND * 4, preface)
    });
}

/// Five of nine machines go one by one, and the clocks of the rest are wrong when those restart.
fn only_wrong_clocks_are_left(world: &mut World, error_ms: i64) -> usize {
    four_are_left(world, error_ms, lose_time)
}

pub fn four_are_left(world: &mut World, error_ms: i64, end: fn(&mut World, Range<Id>)) -> usize {
    let key = expiring_subject(world).key;
    set_expiring(world, key, SECOND * 1000);
    for node in world.nodes().skip(4) {
        world.kill(node);
        world.run_for(SECOND * 20);
    }
    end(world, 0..4);
    (0..4).for_each(|node| stray(world, node, error_ms));
    (0..4).for_each(|node| world.start(node));
    key
}

pub fn fast_clocks_are_alone_after_a_restart(world: &mut World) {
    let key = only_wrong_clocks_are_left(world, 2 * HOUR_MS);
    crate::clock_steps::restart_coordinators(world);
    world.run_for(SECOND * 20);
    (0..4).for_each(|node| drop(world.try_get_at(node, key)));
    world.check_history();
}

#[test]
fn a_minority_of_clocks_expires_nothing_however_long_it_is_alone() {
    play_with(setup, fast_clocks_are_alone_after_a_restart);
    for error_ms in EITHER_WAY_MS {
        play_with(setup, |world| {
            let key = only_wrong_clocks_are_left(world, error_ms);
            world.run_for(SECOND * 300);
            let wrong = clock_status(world).wrong;
            // By now the steady time goes on from where it was stored.
            let has_time = is_steady(world);
            assert!(has_time || wrong.is_empty(), "a right clock is blamed");
            let command = Command::SetExpiring(world.workload.values.issue(0), 1_000_000);
            let master = world.subject_of(key).master;
            world.try_get_at(master, key);
            let reply = world.try_at(master, Request { key, command });
            assert_eq!(
                matches!(reply, Some(Reply::Error(_))),
                !has_time,
                "{reply:?}"
            );
            world.nodes().for_each(|node| world.start(node));
            world.run_for(SECOND * 5);
            assert!(exists(world, key), "it has expired early");
        });
    }
}

#[test]
fn a_node_without_the_time_serves_what_does_not_depend_on_it() {
    play_with(setup, |world| {
        let key = only_wrong_clocks_are_left(world, 0);
        world.run_for(SECOND * 10);
        assert_eq!(clock_status(world).unsettled.len(), 4);
        assert!(exists(world, key));
        let name = &world.workload.keys[key].name;
        let name = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
        let master = world.subject_of(key).master;
        let client = world.listen(master, "PING");
        for (command, is_served) in [
            ("SET KEY 1", true),
            ("INCR KEY", true),
            ("TTL KEY", true),
            ("EXPIRE KEY 100", false),
            ("EXPIREAT KEY 1", false),
            ("EXPIREAT KEY 99999999999", true),
            ("TTL KEY", false),
            ("GET KEY", true),
            ("EVAL return(redis.pcall('EXPIRE',KEYS[1],9)) 1 KEY", false),
            ("DEL KEY", true),
            ("XADD KEY * a b", false),
            ("XADD KEY 1-1 a b", true),
            ("TIME", true),
            ("EVAL return(redis.call('TIME')) 0", false),
        ] {
            world.say(
                client,
                &command
                    .replace("KEY ", &format!("{name} "))
                    .replace(" KEY", &format!(" {name}")),
            );
            world.run_for(SECOND / 2);
            let reply = world.heard(client).last();
            assert_eq!(
                !matches!(reply, Some(Reply::Error(_))),
                is_served,
                "{command}: {reply:?}"
            );
        }
    });
}

/// Just under half of the machines are fast, and a third of all pairs of nodes hear no clocks of each
/// other. A panel is then often mostly wrong, and a census incomplete.
#[test]
fn a_partial_partition_at_a_restart_misleads_no_node() {
    for (nodes, machines) in [(19, 19), (21, 7)] {
        let setup = |seed| Setup {
            machines,
            ..Setup::plain(seed, nodes)
        };
        play_with(setup, |world| {
            let key = expiring_subject(world).key;
            set_expiring(world, key, SECOND * 600);
            world.nodes().for_each(|node| world.kill(node));
            (0..machines / 2).for_each(|node| stray(world, node, 2 * HOUR_MS));
            let cuts = Vec::from_iter((0..nodes * nodes).map(|_| world.rng.u8(..3) == 0));
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                is_reading(&it.message)
                    && cuts.get(it.from.min(it.to) * nodes + it.from.max(it.to)) == Some(&true)
            });
            world.nodes().for_each(|node| world.start(node));
            for _ in 0..10 {
                world.run_for(SECOND);
                world.nodes().for_each(|it| drop(world.try_get_at(it, key)));
            }
            world.end_faults();
            assert!(exists(world, key), "it has expired early");
        });
    }
}

/// Just under half of the clocks gain or lose a third, in steps that are too small to pass for jumps.
/// So many of the other machines are down meanwhile, and the key is renewed just before they return.
fn clocks_creep(world: &mut World, sign: i64, down: usize) {
    let Subject { key, master, .. } = expiring_subject(world);
    let mut others = Vec::from_iter(world.nodes().filter(|&it| it != master));
    let mut creeping = others.split_off(others.len() / 2 + 1);
    creeping.push(master);
    set_expiring(world, key, SECOND * (70 + 3 * down as u32));
    for &node in &others[..down] {
        world.kill(node);
        world.run_for(SECOND * 3);
    }
    for second in 0..60 {
        (creeping.iter()).for_each(|&it| stray(world, it, sign * second * 1000 / 3));
        world.run_for(SECOND);
    }
    world.try_get_at(master, key);
    world.check_history();
    let command = Command::SetExpiring(world.workload.values.issue(0), 20_000);
    let reply = world.try_at(master, Request { key, command });
    world.nodes().for_each(|node| world.start(node));
    match reply {
        Some(Reply::Status(_)) => {}
        _ if down > 0 => set_expiring(world, key, SECOND * 20),
        _ => panic!("{reply:?}"),
    }
    expect_its_whole_life_and_no_more(world, key);
}

pub fn fast_clocks_creep_while_right_machines_are_down(world: &mut World) {
    clocks_creep(world, 1, 2);
}

#[test]
fn a_minority_of_clocks_that_creep_expires_nothing_early_when_right_machines_are_down() {
    for (nodes, down) in [(7, 0), (7, 1), (7, 2), (19, 5)] {
        for sign in [1, -1] {
            play(nodes, |world| clocks_creep(world, sign, down));
        }
    }
}

/// Returns the active coordinator.
fn kill_standbys(world: &mut World) -> Id {
    let active = world.active_coordinator();
    for standby in world.coordinators().filter(|&id| id != active) {
        world.kill(standby);
    }
    active
}

fn lose_readings(world: &mut World, duration: Duration, of: impl Fn(Id) -> bool + 'static) {
    world.obstruct(Fate::Lost, duration, move |packet| {
        of(packet.from) && is_reading(&packet.message)
    });
}

#[test]
fn keys_expire_again_after_the_watermark_has_run_into_the_future() {
    crate::stage::play_with(level_8, watermark_runs_into_the_future);
}

pub fn watermark_runs_into_the_future(world: &mut World) {
    let Subject { key, master, .. } = expiring_key_on_three_machines(world);
    set_all_clocks(world, HOUR_MS);
    world.try_get_at(master, key);
    world.run_for(SECOND);
    assert_eq!(world.try_get_at(master, key), Some(Reply::Nil));
    set_all_clocks(world, 0);
    world.run_for(SECOND * 2);
    assert!(!exists(world, key), "it has come back");
    world.end_faults();
    world.operator().await_service();
    world.run_for(SECOND * 10);
    assert!(!exists(world, key), "it has come back");
    set_expiring(world, key, SECOND * 20);
    expect_its_whole_life_and_no_more(world, key);
}

/// Wall clocks expire keys only at feature level 8. [`crate::steady_time`] has these scenes for the steady time.
#[test]
fn no_wall_clock_brings_an_expired_key_back() {
    for script in [
        races::key_expires_and_its_next_master_has_a_slower_clock,
        races::key_expires_while_writes_are_refused_and_the_clocks_go_back,
        races::all_clocks_but_one_run_ahead_while_writes_are_refused,
    ] {
        crate::stage::play_with(level_8, script);
    }
}
