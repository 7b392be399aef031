//! One time server sets most wall clocks wrong (rule: steps-need-a-word) (rule: only-dates-follow-wall-clocks).

use crate::clock_stage::*;
use crate::races::setup;
use crate::stage::{self, SECOND, Stage, Subject};
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::world::network::Packet;
use scatterback_sim::{Promise, World};
use std::time::Duration;

/// Returns a key that has ten minutes to live. So many nodes keep their right clocks.
fn step(world: &mut World, spared: usize) -> usize {
    let key = expiring_subject(world).key;
    set_expiring(world, key, SECOND * 600);
    for node in world.nodes().skip(spared) {
        stray(world, node, HOUR_MS);
        world.run_for(SECOND / 5 * (world.setup.seed % 3) as u32);
    }
    world.run_for(SECOND * 3);
    assert!(exists(world, key), "it has expired early");
    assert!(clock_status(world).may_need_word());
    key
}

fn mend(world: &mut World) {
    world.nodes().for_each(|node| stray(world, node, 0));
}

pub fn time_server_errs_while_nodes_restart_in_turn(world: &mut World) {
    let key = step(world, world.setup.seed as usize % 2);
    for node in world.nodes().take(9) {
        world.kill(node);
        world.start(node);
        world.run_for(SECOND * 3);
        assert!(exists(world, key), "it has expired early");
    }
    set_expiring(world, key, SECOND * 20);
    expect_its_whole_life_and_no_more(world, key);
    set_expiring(world, key, SECOND * 20);
    mend(world);
    expect_its_whole_life_and_no_more(world, key);
    assert_eq!(clock_status(world), Default::default());
}

#[test]
fn a_step_of_most_clocks_changes_no_lifetime() {
    for nodes in [4, 9, 13] {
        play(nodes, time_server_errs_while_nodes_restart_in_turn);
    }
}

fn restart_after_a_step(world: &mut World, survivors: usize) -> usize {
    if world.setup.seed % 2 == 1 {
        world.nodes().for_each(|it| stray(world, it, 2 * HOUR_MS));
        world.run_for(SECOND * 3);
    }
    let key = step(world, 0);
    (world.everyone().skip(survivors)).for_each(|id| world.kill(id));
    world.everyone().for_each(|id| world.start(id));
    world.run_for(SECOND * 15);
    world.nodes().for_each(|it| drop(world.try_get_at(it, key)));
    world.check_history();
    key
}

fn restart_and_mend(world: &mut World, survivors: usize) {
    let key = restart_after_a_step(world, survivors);
    mend(world);
    world.run_for(SECOND * 4);
    assert!(exists(world, key), "it has expired early");
    assert_eq!(world.observer.map.clock_step_ms, None);
}

pub fn everything_restarts_after_a_step(world: &mut World) {
    restart_and_mend(world, 0);
}

#[test]
fn nodes_that_restart_together_do_not_follow_the_step() {
    for survivors in [0, 1, 4] {
        play_with(setup, |world| restart_and_mend(world, survivors));
    }
}

#[test]
fn the_step_is_followed_once_an_operator_vouches_for_its_time() {
    for survivors in [0, 1, usize::MAX] {
        play_with(setup, |world| {
            let key = restart_after_a_step(world, survivors);
            for (error_ms, is_held) in [(0, true), (2 * HOUR_MS, true), (HOUR_MS, false)] {
                world.operator().accept_time(error_ms);
                world.run_for(SECOND * 4);
                assert_eq!(clock_status(world).may_need_word(), is_held);
            }
            // At feature level 8 the step shortens lifetimes, which this excuses.
            world.set_wall_clock(world.processes[0].machine, HOUR_MS);
            assert_eq!(exists(world, key), is_steady(world));
            assert_eq!(world.observer.map.clock_step_ms, None);
        });
    }
}

/// The last node that has kept the time restarts later.
pub fn most_nodes_restart_into_a_step(world: &mut World) {
    let key = expiring_subject(world).key;
    set_expiring(world, key, SECOND * 600);
    for node in world.nodes().skip(1) {
        world.kill(node);
        stray(world, node, HOUR_MS);
    }
    world.nodes().skip(1).for_each(|node| world.start(node));
    world.run_for(SECOND * 8);
    for node in world.nodes().take(1) {
        world.kill(node);
        world.run_for(SECOND * 3 * (world.setup.seed % 2) as u32);
        world.start(node);
    }
    world.run_for(SECOND * 15);
    world.nodes().for_each(|it| drop(world.try_get_at(it, key)));
    world.check_history();
    mend(world);
    world.run_for(SECOND * 4);
    assert!(exists(world, key), "it has expired early");
    assert_eq!(world.observer.map.clock_step_ms, None);
}

#[test]
fn a_step_that_nodes_meet_as_they_restart_is_not_followed() {
    play(5, most_nodes_restart_into_a_step);
}

pub fn clocks_step_back_and_return(world: &mut World) {
    let key = expiring_subject(world).key;
    for is_set_meanwhile in [false, true] {
        set_expiring(world, key, SECOND * 22);
        world.nodes().for_each(|node| stray(world, node, -HOUR_MS));
        world.run_for(SECOND * 2);
        if is_set_meanwhile {
            set_expiring(world, key, SECOND * 20);
        }
        mend(world);
        world.run_for(SECOND * 15);
        assert!(exists(world, key), "it has expired early");
        world.run_for(SECOND * 8);
        if exists(world, key) {
            Promise::RightAnswers.fail("a key has outlived its time");
        }
        assert_eq!(clock_status(world), Default::default());
    }
}

#[test]
fn a_brief_step_back_changes_no_lifetime() {
    for nodes in [4, 13] {
        play(nodes, clocks_step_back_and_return);
    }
}

/// They forget the time that they have heard.
pub fn restart_coordinators(world: &mut World) {
    world.coordinators().for_each(|id| world.kill(id));
    world.coordinators().for_each(|id| world.start(id));
}

/// Returns a key that had a minute to live. So many nodes go on running, with their right clocks.
fn restart_fast(
    world: &mut World,
    spared: usize,
    error_ms: i64,
    meanwhile: fn(&mut World),
) -> usize {
    let key = expiring_subject(world).key;
    set_expiring(world, key, SECOND * 60);
    for node in world.nodes().skip(spared) {
        world.kill(node);
        stray(world, node, error_ms);
    }
    meanwhile(world);
    world.nodes().for_each(|node| world.start(node));
    world.run_for(SECOND * 8);
    key
}

#[test]
fn clocks_that_were_fast_at_a_restart_are_followed_as_soon_as_they_are_mended() {
    for meanwhile in [|_: &mut World| {}, restart_coordinators] {
        play(5, |world| {
            let key = restart_fast(world, 0, 35_000, meanwhile);
            mend(world);
            world.run_for(SECOND * 30);
            assert!(exists(world, key), "it has expired early");
        });
    }
}

/// In the end, no node has taken its time from the clocks itself.
pub fn most_nodes_restart_again_after_a_fast_start(world: &mut World) {
    let key = restart_fast(world, 0, 25_000, restart_coordinators);
    for node in world.nodes() {
        world.kill(node);
        world.start(node);
        world.run_for(SECOND * 18 / world.nodes().len() as u32);
    }
    mend(world);
    world.run_for(SECOND * 25);
    assert!(exists(world, key), "it has expired early");
}

#[test]
fn so_they_are_by_nodes_that_have_restarted_again() {
    play(5, most_nodes_restart_again_after_a_fast_start);
}

fn mend_and_expect(world: &mut World, key: usize) {
    world.run_for(SECOND * 10);
    world.nodes().for_each(|it| drop(world.try_get_at(it, key)));
    mend(world);
    world.run_for(SECOND * 4);
    assert!(exists(world, key), "it has expired early");
}

#[test]
fn a_step_is_not_followed_once_the_clocks_come_part_of_the_way_back() {
    play(5, |world| {
        let key = restart_fast(world, 1, HOUR_MS, |_| {});
        world.kill(0);
        world.start(0);
        world.run_for(SECOND * 8);
        (world.nodes().skip(1)).for_each(|it| stray(world, it, HOUR_MS / 2));
        mend_and_expect(world, key);
    });
}

pub fn nodes_restart_fast_while_the_last_is_paused(world: &mut World) {
    let key = restart_fast(world, 1, HOUR_MS, |world| world.freeze(0, SECOND * 6));
    mend_and_expect(world, key);
}

#[test]
fn nodes_that_restart_fast_while_the_others_are_paused_do_not_follow_their_clocks() {
    play(5, nodes_restart_fast_while_the_last_is_paused);
}

#[test]
fn one_standby_that_has_kept_running_shows_the_step() {
    play(5, |world| {
        world.run_for(SECOND * 2);
        let key = restart_fast(world, 0, HOUR_MS, |it| it.kill(it.active_coordinator()));
        mend_and_expect(world, key);
    });
}

/// All others restart. One standby runs on, but is silent until so long after a restarted coordinator has taken over.
fn restart_fast_around_a_standby(world: &mut World, silence: Duration) {
    world.run_for(SECOND * 2);
    let key = expiring_subject(world).key;
    set_expiring(world, key, SECOND * 60);
    let active = world.active_coordinator();
    let standby = world.coordinators().find(|&it| it != active).unwrap();
    world.freeze(standby, SECOND * 60);
    let others = Vec::from_iter(world.everyone().filter(|&it| it != standby));
    for &id in &others {
        world.kill(id);
        stray(world, id, HOUR_MS);
    }
    others.iter().for_each(|&id| world.start(id));
    world.await_sent(|it| {
        matches!(
            it.message,
            Message::Node(ToNode::Ping {
                map_version: 1..,
                ..
            })
        )
    });
    world.run_for(silence);
    world.resume(standby);
    world.coordinators().for_each(|it| stray(world, it, 0));
    mend_and_expect(world, key);
}

pub fn standby_loses_the_takeover(world: &mut World) {
    restart_fast_around_a_standby(world, SECOND / 20);
}

#[test]
fn so_does_one_that_loses_the_takeover_to_a_restarted_coordinator() {
    play(5, standby_loses_the_takeover);
}

#[test]
fn fast_clocks_are_not_followed_however_late_the_last_standby_is_heard() {
    stage::play(5, |world| restart_fast_around_a_standby(world, SECOND * 5));
}

/// All wall clocks are right. The standby's machine is suspended until the others have all restarted.
#[test]
fn a_standby_that_was_suspended_bars_no_right_clocks_after_a_restart_of_all_others() {
    stage::play(5, |world| {
        world.run_for(SECOND * 2);
        let active = world.active_coordinator();
        let standby = world.coordinators().find(|&it| it != active).unwrap();
        let others = Vec::from_iter(world.everyone().filter(|&it| it != standby));
        let began = world.now;
        world.freeze(standby, SECOND * 60);
        others.iter().for_each(|&id| world.kill(id));
        world.run_for(SECOND * 6);
        others.iter().for_each(|&id| world.start(id));
        world.await_sent(|it| {
            matches!(
                it.message,
                Message::Node(ToNode::Ping {
                    map_version: 1..,
                    ..
                })
            )
        });
        world.resume_unaware(standby, world.now - began);
        world.run_for(SECOND * 10);
        assert!(
            !clock_status(world).may_need_word(),
            "right clocks wait for an operator"
        );
    });
}

/// All clocks are right. Every process is down for five seconds, and then gets such a message from before.
fn restart_and_deliver_late(world: &mut World, is_wanted: fn(&Message) -> bool) {
    world.run_for(SECOND * 2);
    let late = world.await_sent(|it| is_wanted(&it.message));
    world.everyone().for_each(|id| world.kill(id));
    world.run_for(SECOND * 5);
    let others = Vec::from_iter(world.everyone().filter(|&it| it != late.from));
    others.iter().for_each(|&id| world.start(id));
    for _ in 0..1000 {
        for &to in &others {
            world.transmit(Box::new(Packet { to, ..late.clone() }));
        }
        world.run_for(SECOND / 1000);
    }
    world.run_for(SECOND * 3);
    world.start(late.from);
    world.run_for(SECOND * 10);
    if clock_status(world).may_need_word() {
        Promise::Recovery.fail("a late report of the time bars right clocks");
    }
}

pub fn late_ping_meets_a_restart(world: &mut World) {
    restart_and_deliver_late(world, |it| matches!(it, Message::Node(ToNode::Ping { .. })));
}

#[test]
fn a_late_ping_leaves_no_node_without_a_time() {
    play(5, late_ping_meets_a_restart);
}

#[test]
fn nor_does_a_late_answer_to_a_ping() {
    let is_pong = |it: &Message| matches!(it, Message::Coordinator(ToCoordinator::Pong { .. }));
    play(5, |world| restart_and_deliver_late(world, is_pong));
}

#[test]
fn nor_does_a_late_answer_to_a_standby() {
    let is_leading =
        |it: &Message| matches!(it, Message::Coordinator(ToCoordinator::Leading { .. }));
    play(5, |world| restart_and_deliver_late(world, is_leading));
}

#[test]
fn nor_does_a_late_reading_of_a_clock() {
    play(5, |world| restart_and_deliver_late(world, is_reading));
}

/// Their monotonic clocks lose a fifteenth, and all wall clocks are right.
pub fn coordinators_drift_while_all_nodes_are_down(world: &mut World) {
    world.run_for(SECOND * 2);
    world.nodes().for_each(|id| world.kill(id));
    for _ in 0..600 {
        let next = world.now + SECOND * 75 / 1000;
        (world.coordinators()).for_each(|id| world.hide_pause(id, SECOND * 5 / 1000));
        world.run_for(next - world.now);
    }
    world.nodes().for_each(|id| world.start(id));
    world.run_for(SECOND * 10);
    if clock_status(world).may_need_word() {
        Promise::Recovery.fail("a slow monotonic clock bars right clocks");
    }
}

#[test]
fn a_slow_monotonic_clock_leaves_no_node_without_a_time() {
    play(5, coordinators_drift_while_all_nodes_are_down);
}

#[test]
fn nor_do_coordinators_that_hide_a_pause_while_all_nodes_are_down() {
    stage::play(5, |world| {
        world.run_for(SECOND * 2);
        world.nodes().for_each(|id| world.kill(id));
        world
            .coordinators()
            .for_each(|id| world.freeze(id, SECOND * 60));
        world.run_for(SECOND * 3);
        (world.coordinators()).for_each(|id| world.resume_unaware(id, SECOND * 3));
        world.nodes().for_each(|id| world.start(id));
        world.run_for(SECOND * 20);
        assert!(
            clock_status(world).unsettled.is_empty(),
            "right clocks give no time"
        );
    });
}

pub fn every_process_restarts_with_a_fast_clock(world: &mut World) {
    let key = restart_fast(world, 0, HOUR_MS, restart_coordinators);
    mend_and_expect(world, key);
}

#[test]
fn fast_clocks_are_not_followed_if_every_process_restarts() {
    stage::play(5, every_process_restarts_with_a_fast_clock);
}

#[test]
fn clocks_that_creep_ahead_together_are_not_followed() {
    stage::play(5, |world| {
        let key = expiring_subject(world).key;
        set_expiring(world, key, SECOND * 60);
        for second in 0..30 {
            world.nodes().for_each(|it| stray(world, it, second * 1500));
            world.run_for(SECOND);
        }
        mend_and_expect(world, key);
    });
}

/// Any clocks step ahead and back again, by any amounts, while any nodes restart, pause or are cut off. Coordinators
/// restart too, but not at the same moment as nodes.
#[test]
fn no_key_expires_early_under_random_steps_restarts_and_pauses() {
    for nodes in [5, 6, 11] {
        play(nodes, |world| {
            let key = expiring_subject(world).key;
            set_expiring(world, key, SECOND * 600);
            for _ in 0..10 {
                world.run_for(SECOND * 4);
                let (odds, error_ms) = (world.rng.u8(1..=4), world.rng.i64(0..4) * HOUR_MS / 3);
                let restarts_nodes = world.rng.u8(..4) > 0;
                for id in world.everyone() {
                    let (is_node, span) = (id < nodes, SECOND * world.rng.u32(1..4));
                    if world.rng.u8(..4) < odds && is_node == restarts_nodes {
                        world.kill(id);
                        world.start_after(id, span / 8);
                    } else if is_node && restarts_nodes {
                        match world.rng.u8(..3) {
                            0 => world.freeze(id, span),
                            1 => world.isolate(&[id], span),
                            _ => {}
                        }
                    }
                    if world.rng.u8(..5) > 0 {
                        stray(world, id, error_ms);
                    }
                }
                world.run_for(SECOND * 4);
                world.nodes().for_each(|it| drop(world.try_get_at(it, key)));
                world.check_history();
            }
            world.coordinators().for_each(|it| stray(world, it, 0));
            mend(world);
            world.run_for(SECOND * 10);
            assert_eq!(clock_status(world), Default::default());
            assert!(exists(world, key), "it has expired early");
        });
    }
}

#[test]
fn a_minority_of_the_machines_carries_the_time_through_a_restart() {
    stage::play_with(setup, |world| {
        crate::clocks::four_are_left(world, 0, |world, all| all.for_each(|it| world.kill(it)));
        world.run_for(SECOND * 150);
        assert!(
            clock_status(world).unsettled.is_empty(),
            "right clocks give no time"
        );
    });
}

#[test]
fn one_clock_that_is_a_little_slow_shortens_no_lifetime() {
    let outlives_its_master = |error_ms| {
        move |world: &mut World| {
            let Subject { key, master, .. } = expiring_subject(world);
            stray(world, master, error_ms);
            world.run_for(SECOND * 3);
            set_expiring(world, key, SECOND * 5);
            world.kill(master);
            world.run_for(SECOND * 9 / 2);
            assert!(exists(world, key), "it has expired early");
        }
    };
    stage::play(6, outlives_its_master(-1000));
}
