//! The steady time, and what sets it apart from the wall clocks (rule: clocks-are-outvoted) (rule: time-is-carried)
//! (rule: only-dates-follow-wall-clocks).

use crate::clock_stage::{
    HOUR_MS, asks_time, clock_status, exists, expect_its_whole_life_and_no_more, expiring_subject,
    is_reading, is_steady, level_8, set_expiring, stray,
};
use crate::races::{expiring_key_on_three_machines, setup};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with, without_spares};
use scatterback_sim::clients::{Command, Reply, Request};
use scatterback_sim::upgrade::Builds;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

fn stray_all(world: &mut World, error_ms: i64) {
    world.nodes().for_each(|it| stray(world, it, error_ms));
}

/// Sends a command about the key `KEY`, which the history does not know, to its master.
pub fn call(world: &mut World, command: &str) -> Reply {
    let Subject { key, master, .. } = expiring_subject(world);
    let name = &world.workload.keys[key].name;
    let name = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
    let client = world.listen(master, &command.replace("KEY", &name));
    world.run_for(SECOND / 10);
    world.heard(client).last().expect("an answer").clone()
}

fn number(world: &mut World, command: &str) -> i64 {
    match call(world, command) {
        Reply::Integer(number) => number,
        other => panic!("{command}: {other:?}"),
    }
}

/// By the coordinators' clocks, which stay right.
pub fn date_ms(world: &World) -> i64 {
    world.processes[world.active_coordinator()].wall_ms(world.now) as i64
}

/// How far the nodes' times are apart.
fn spread(world: &mut World) -> Duration {
    let times = Vec::from_iter(world.nodes().filter_map(|it| world.steady_time(it)));
    assert_eq!(times.len(), world.nodes().len());
    *times.iter().max().unwrap() - *times.iter().min().unwrap()
}

#[test]
fn nodes_differ_by_no_more_than_a_round_of_drift_whatever_the_wall_clocks_do() {
    for nodes in [4, 13] {
        play(nodes, |world| {
            for _ in 0..100 {
                let (node, error_ms) = (world.rng.usize(..nodes), world.rng.i64(-3000..3000));
                stray(world, node, error_ms);
                world.run_for(SECOND / 11);
                let spread = spread(world);
                assert!(spread < 2 * MS, "{spread:?}");
            }
        });
    }
}

#[test]
fn a_long_step_back_and_its_return_change_no_lifetime_and_need_no_word() {
    play(4, |world| {
        let key = expiring_subject(world).key;
        set_expiring(world, key, SECOND * 145);
        stray_all(world, -HOUR_MS);
        world.run_for(SECOND * 125);
        stray_all(world, 0);
        expect_its_whole_life_and_no_more(world, key);
        assert_eq!(clock_status(world), Default::default());
    });
}

/// A client's date is never taken for earlier than it meant, whether or not its clock has stepped too.
pub fn dates_are_named_while_the_clocks_step(world: &mut World) {
    for (error_ms, clients_error_ms) in [(HOUR_MS, 0), (-HOUR_MS, -HOUR_MS), (-700, -700), (0, 0)] {
        stray_all(world, error_ms);
        // The date is held for two minutes after a long step back.
        world.run_for(SECOND * if error_ms == -HOUR_MS { 122 } else { 2 });
        let at_ms = date_ms(world) + clients_error_ms + 2000;
        call(world, &format!("SET KEY 1 PXAT {at_ms}"));
        world.run_for(SECOND * 17 / 10);
        if number(world, "PEXPIRETIME KEY") != at_ms {
            Promise::RightAnswers.fail("a key expired before its date");
        }
        world.run_for(SECOND / 5);
        assert_eq!(number(world, "EXISTS KEY"), 0);
    }
}

#[test]
fn dates_follow_a_step_back_and_a_return_but_no_step_ahead() {
    play(5, dates_are_named_while_the_clocks_step);
}

fn expect_its_date_and_no_other(world: &mut World, at_ms: i64) {
    assert_eq!(number(world, "PEXPIRETIME KEY"), at_ms);
    world.run_for(MS * (at_ms - date_ms(world) - 300) as u32);
    assert_eq!(
        number(world, "PEXPIRETIME KEY"),
        at_ms,
        "it has gone before its date"
    );
    world.run_for(MS * 400);
    assert_eq!(number(world, "EXISTS KEY"), 0, "it has outlived its date");
}

/// The client's clock is right throughout. The servers' clocks return before the date, after it, or after the hold.
#[test]
fn a_date_that_is_named_while_most_clocks_are_behind_comes_on_time() {
    for (before_s, returns) in [(2, true), (2, false), (125, true)] {
        play(5, |world| {
            world.run_for(SECOND * 2);
            stray_all(world, -HOUR_MS);
            world.run_for(SECOND * before_s);
            let at_ms = date_ms(world) + 5000;
            call(world, &format!("SET KEY 1 PXAT {at_ms}"));
            if returns {
                stray_all(world, 0);
            }
            expect_its_date_and_no_other(world, at_ms);
        });
    }
}

/// The cluster's date was an hour ahead when the key got its deadline, or an hour behind.
#[test]
fn a_date_stays_as_it_was_named_when_an_operator_corrects_the_clusters() {
    for error_ms in [HOUR_MS, -HOUR_MS] {
        play(5, |world| {
            let accept = |world: &mut World, error_ms| {
                for machine in
                    Vec::from_iter(world.everyone().map(|it| world.processes[it].machine))
                {
                    world.set_stray_wall_clock(machine, error_ms);
                }
                for _ in 0..4 {
                    world.run_for(SECOND / 2);
                    world.operator().accept_time(error_ms);
                }
                world.run_for(SECOND);
            };
            accept(world, error_ms);
            let at_ms = date_ms(world) - error_ms + error_ms.max(0) + 10_000;
            call(world, &format!("SET KEY 1 PXAT {at_ms}"));
            accept(world, 0);
            let left_ms = at_ms - date_ms(world);
            assert!(number(world, "PTTL KEY").abs_diff(left_ms) < 200);
            assert_eq!(number(world, "PEXPIRETIME KEY"), at_ms);
        });
    }
}

/// While the date is held, that client's deadline has passed by it.
#[test]
fn a_client_whose_clock_has_stepped_back_too_keeps_its_key() {
    play(5, |world| {
        world.run_for(SECOND * 2);
        stray_all(world, -HOUR_MS);
        world.run_for(SECOND * 2);
        call(
            world,
            &format!("SET KEY 1 PXAT {}", date_ms(world) - 60_000),
        );
        assert_eq!(number(world, "EXISTS KEY"), 0);
        call(
            world,
            &format!("SET KEY 1 PXAT {}", date_ms(world) - HOUR_MS + 2000),
        );
        world.run_for(SECOND * 17 / 10);
        assert_eq!(number(world, "EXISTS KEY"), 1);
        world.run_for(SECOND / 5);
        assert_eq!(number(world, "EXISTS KEY"), 0);
    });
}

pub fn date_passes_unwritten_and_the_clocks_step_back(world: &mut World) {
    let Subject { key, master, .. } = expiring_subject(world);
    let name = &world.workload.keys[key].name;
    let name = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
    call(world, &format!("SET KEY 1 PXAT {}", date_ms(world) + 8000));
    let others = Vec::from_iter(world.nodes().filter(|&it| it != master).skip(2));
    others.iter().for_each(|&it| world.kill(it));
    world.run_for(SECOND * 3);
    others
        .iter()
        .for_each(|&it| world.operator().drain(it, false));
    world.run_for(SECOND * 6);
    let ask = |world: &mut World| {
        let client = world.listen(master, &format!("GET {name}"));
        world.run_for(SECOND);
        world.heard(client).last().cloned()
    };
    assert!(ask(world).is_some_and(|it| it.is_error("TRYAGAIN")));
    assert_eq!(ask(world), Some(Reply::Nil));
    stray_all(world, -HOUR_MS);
    world.run_for(SECOND * 125);
    if ask(world) != Some(Reply::Nil) {
        Promise::RightAnswers.fail("a key has come back");
    }
}

#[test]
fn no_key_comes_back_when_the_date_goes_back() {
    play_with(setup, date_passes_unwritten_and_the_clocks_step_back);
}

/// Every machine but these is off for half a minute.
pub fn power_off(world: &mut World, spared: &[Id], error_ms: i64) {
    world.run_for(SECOND * 2);
    world.everyone().for_each(|id| world.kill(id));
    for id in world.everyone().filter(|it| !spared.contains(it)) {
        world.cut_power(world.processes[id].machine);
    }
    stray_all(world, error_ms);
    world.run_for(SECOND * 30);
    world.everyone().for_each(|id| world.start(id));
    world.operator().await_service();
}

#[test]
fn an_outage_counts_towards_lifetimes_and_moves_no_date() {
    for spared in [&[][..], &[0], &[0, 1, 2], &[0, 1, 2, 3, 4]] {
        play(5, |world| {
            let (key, at_ms) = (expiring_subject(world).key, date_ms(world) + 50_000);
            set_expiring(world, key, SECOND * 20);
            call(world, &format!("SET KEY 1 PXAT {at_ms}"));
            power_off(world, spared, 0);
            assert!(!exists(world, key), "a session has outlived the outage");
            assert_eq!(number(world, "PEXPIRETIME KEY"), at_ms);
            let left_ms = at_ms - date_ms(world);
            assert!(number(world, "PTTL KEY").abs_diff(left_ms) < 50);
            assert_eq!(clock_status(world), Default::default());
        });
    }
}

/// The last of these is a coordinator's.
#[test]
fn one_machine_that_has_kept_running_shows_that_the_clocks_of_the_others_are_fast() {
    for spared in [&[0][..], &[1, 3], &[0, 1, 2], &[5]] {
        play(5, |world| {
            let key = expiring_subject(world).key;
            set_expiring(world, key, SECOND * 52);
            power_off(world, spared, HOUR_MS);
            expect_its_whole_life_and_no_more(world, key);
        });
    }
}

#[test]
fn a_step_from_before_every_machine_reboots_is_no_part_of_the_outage() {
    for (before_ms, after_ms) in [(HOUR_MS, HOUR_MS), (-HOUR_MS, 0)] {
        play(5, |world| {
            let key = expiring_subject(world).key;
            set_expiring(world, key, SECOND * 54);
            stray_all(world, before_ms);
            world.run_for(SECOND * 2);
            power_off(world, &[], after_ms);
            expect_its_whole_life_and_no_more(world, key);
        });
    }
}

/// They are most of those that have come back so far, and near enough to agree with the third.
#[test]
fn two_fast_clocks_of_five_shorten_no_lifetime_after_every_machine_has_rebooted() {
    play(5, |world| {
        let key = expiring_subject(world).key;
        set_expiring(world, key, SECOND * 54);
        let end = world.now + SECOND * 54;
        world.run_for(SECOND * 2);
        world.cut_all_power();
        (0..2).for_each(|node| stray(world, node, 1500));
        world.run_for(SECOND * 20);
        (0..3)
            .chain(world.coordinators())
            .for_each(|id| world.start(id));
        world.run_for(SECOND * 5);
        (3..5).for_each(|id| world.start(id));
        world.operator().await_service();
        world.run_for(end - world.now - SECOND / 4);
        assert!(exists(world, key), "it has expired early");
        world.run_for(SECOND / 2);
        assert!(!exists(world, key), "it has not expired");
    });
}

#[test]
fn slow_clocks_after_every_machine_has_rebooted_only_prolong_lifetimes() {
    play(5, |world| {
        let key = expiring_subject(world).key;
        set_expiring(world, key, SECOND * 20);
        power_off(world, &[], -HOUR_MS);
        assert!(exists(world, key));
        world.run_for(SECOND * 30);
        assert!(!exists(world, key), "it waits for the clocks to catch up");
    });
}

#[test]
fn a_pause_that_every_machine_hides_counts_once_an_operator_says_that_it_has_elapsed() {
    play(5, |world| {
        let (key, at_ms) = (expiring_subject(world).key, date_ms(world) + 90_000);
        set_expiring(world, key, SECOND * 20);
        call(world, &format!("SET KEY 1 PXAT {at_ms}"));
        world.everyone().for_each(|id| world.freeze(id, FOREVER));
        world.run_for(SECOND * 30);
        (world.everyone()).for_each(|id| world.resume_unaware(id, SECOND * 30));
        world.run_for(SECOND * 3);
        assert!(exists(world, key) && clock_status(world).may_need_word());
        for _ in 0..4 {
            world.operator().accept_elapsed_time();
            world.run_for(SECOND / 2);
        }
        assert!(!exists(world, key) && !clock_status(world).may_need_word());
        assert_eq!(number(world, "PEXPIRETIME KEY"), at_ms);
        let left_ms = at_ms - date_ms(world);
        assert!(number(world, "PTTL KEY").abs_diff(left_ms) < 50);
    });
}

#[test]
fn deadlines_keep_their_meaning_when_the_level_rises() {
    for error_ms in [0, HOUR_MS] {
        play_with(level_8, |world| {
            let (key, at_ms) = (expiring_subject(world).key, date_ms(world) + 600_000);
            call(world, &format!("SET KEY 1 PXAT {at_ms}"));
            world.builds = Builds::New;
            world.everyone().for_each(|id| world.stop(id));
            world.operator().demand_recovery(false);
            stray_all(world, error_ms);
            world.run_for(SECOND * 3);
            set_expiring(world, key, SECOND * 20);
            assert!(!is_steady(world));
            world.operator().raise_feature_level();
            expect_its_whole_life_and_no_more(world, key);
            assert!(is_steady(world) && spread(world) < 2 * MS);
            assert_eq!(number(world, "PEXPIRETIME KEY"), at_ms);
            let left_ms = at_ms - date_ms(world);
            assert!(number(world, "PTTL KEY").abs_diff(left_ms) < 100);
        });
    }
}

/// No coordinator misses the master, and its wall clock stands still too.
#[test]
fn a_hidden_pause_of_a_few_milliseconds_shortens_no_lifetime() {
    for pause in [8 * MS, 20 * MS, 150 * MS, 1500 * MS] {
        play(6, |world| {
            let Subject { key, master, .. } = expiring_subject(world);
            world.coordinators().for_each(|id| world.kill(id));
            world.hide_pause(master, pause);
            stray(world, master, -(pause.as_millis() as i64));
            set_expiring(world, key, SECOND);
            world.run_for(SECOND - 7 * MS);
            assert!(exists(world, key));
        });
    }
}

pub fn clock_of_the_master_leaps(world: &mut World) {
    for by in [SECOND, FOREVER] {
        let Subject { key, master, .. } = expiring_subject(world);
        set_expiring(world, key, SECOND);
        world.leap_clock(master, by);
        assert!(exists(world, key));
        world.run_for(SECOND * 9 / 10);
        assert!(exists(world, key) && spread(world) < 2 * MS);
    }
}

/// The master is idle, and the leap too short for it to miss its jurors.
#[test]
fn nor_does_a_short_leap_let_a_sweep_or_a_write_take_a_key_for_expired() {
    for (set, leap_ms, pause_ms, then, expected) in [
        ("SET KEY 1 PX 600", 320, 150, "EXISTS KEY", 1),
        ("HSETEX KEY PX 600 FIELDS 1 f 1", 320, 150, "HLEN KEY", 1),
        ("SET KEY 1 PX 420", 150, 0, "INCR KEY", 2),
        ("SET KEY 1 PX 370", 90, 0, "INCR KEY", 2),
        ("SET KEY 1 PX 370", 90, 0, "EXISTS KEY", 1),
    ] {
        play(6, |world| {
            let master = expiring_subject(world).master;
            for _ in 0..3 {
                world.run_for(MS * world.setup.seed as u32 * 70 + SECOND * 2);
                call(world, set);
                world.run_for(MS * 200);
                world.leap_clock(master, MS * leap_ms);
                world.run_for(MS * pause_ms);
                assert_eq!(number(world, then), expected, "{then}");
            }
        });
    }
}

pub fn with_long_leases(seed: u64) -> Setup {
    without_spares(Setup::plain(seed, 6))
}

/// A request is confirmed while it waits behind a blocked one. The leap ends that wait, but not the lease.
pub fn clock_leaps_after_the_jurors_have_answered(world: &mut World) {
    let Subject { key, master, .. } = expiring_subject(world);
    let name = &world.workload.keys[key].name;
    let name = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
    let client = world.listen(master, &format!("SET {name} 1 PX 100"));
    world.say(client, &format!("BLPOP {name}s 0.1"));
    world.say(client, &format!("INCR {name}"));
    world.run_for(MS * 20);
    world.leap_clock(master, MS * 120);
    world.run_for(SECOND / 2);
    if world.heard(client).last() != Some(&Reply::Integer(2)) {
        Promise::RightAnswers.fail(format!("{:?}", world.heard(client)));
    }
}

#[test]
fn nor_does_a_leap_between_the_jurors_answer_and_the_request_that_it_confirms() {
    play_with(with_long_leases, clock_leaps_after_the_jurors_have_answered);
}

#[test]
fn a_master_whose_clock_leaps_expires_nothing() {
    play(6, clock_of_the_master_leaps);
}

pub fn two_clocks_leap_and_answer_first(world: &mut World) {
    let Subject { key, master, .. } = expiring_subject(world);
    set_expiring(world, key, SECOND * 20);
    let wrong = Vec::from_iter(world.nodes().filter(|&it| it != master).take(2));
    let (deaf, prompt) = (wrong.clone(), wrong.clone());
    world.obstruct(Fate::Lost, SECOND * 4, move |it| {
        is_reading(&it.message) && deaf.contains(&it.to)
    });
    world.obstruct(Fate::Delayed(SECOND / 10), SECOND * 4, move |it| {
        is_reading(&it.message) && !prompt.contains(&it.from) && !prompt.contains(&it.to)
    });
    wrong.iter().for_each(|&it| world.leap_clock(it, FOREVER));
    for _ in 0..3 {
        world.await_sent(|it| it.from == master && asks_time(&it.message));
        world.run_for(20 * MS);
        world.try_get_at(master, key);
    }
    world.check_history();
}

#[test]
fn a_minority_that_leaps_takes_no_node_with_it_however_quickly_it_answers() {
    play_with(setup, two_clocks_leap_and_answer_first);
}

/// The master dies before the expiry is saved. Every machine then reboots with a slow clock, so the time goes back to
/// where it was stored.
pub fn key_expires_unsaved_and_the_time_goes_back(world: &mut World) {
    let Subject { key, master, .. } = world.subject();
    let command = Command::SetExpiring(world.workload.values.issue(0), 20_000);
    world.try_at(master, Request { key, command });
    world.run_for(SECOND * 20 - 30 * MS);
    world.obstruct(Fate::Lost, SECOND, crate::races::is_data);
    // The log's own sweep must not come to the key first.
    world.freeze(master, 40 * MS);
    let reader = world.begin_at(master, world.workload.read(key));
    world.run_until(SECOND / 10, |world| world.is_done(reader));
    reboot_into_the_past(world, key);
}

fn reboot_into_the_past(world: &mut World, key: usize) {
    world.cut_all_power();
    stray_all(world, -HOUR_MS);
    world.everyone().for_each(|id| world.start(id));
    world.operator().await_service();
    exists(world, key);
}

pub fn key_expires_unwritten_and_the_time_goes_back(world: &mut World) {
    let Subject { key, master, .. } = expiring_key_on_three_machines(world);
    world.run_for(SECOND * 57);
    let reply = world.try_get_at(master, key);
    assert!(reply.is_some_and(|it| it.is_error("TRYAGAIN")));
    world.run_for(SECOND / 2);
    assert_eq!(world.try_get_at(master, key), Some(Reply::Nil));
    reboot_into_the_past(world, key);
}

#[test]
fn no_key_comes_back_when_the_steady_time_goes_back() {
    play_with(setup, key_expires_unsaved_and_the_time_goes_back);
    play_with(setup, key_expires_unwritten_and_the_time_goes_back);
}

#[test]
fn the_nodes_of_one_machine_agree_too() {
    let setup = |seed| Setup {
        machines: 4,
        ..Setup::plain(seed, 12)
    };
    play_with(setup, |world| {
        for node in world.nodes() {
            world.kill(node);
            world.start(node);
            world.run_for(SECOND);
        }
        assert!(spread(world) < 2 * MS);
    });
}
