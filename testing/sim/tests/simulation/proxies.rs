//! The proxies' core under storms, with clients that time out, close and write again elsewhere. Ordinary
//! seeds tell this story too, in clusters of every shape.

use crate::stage::{play, play_with};
use scatterback_sim::world::process::Step;
use scatterback_sim::{
    Setup, World, bearable_storm_through_proxies, storm_through_proxies, through_proxies,
};
use std::cell::Cell;

#[test]
fn no_abandoned_write_follows_its_successor_through_any_proxy() {
    for offset in [0, 1000] {
        play_with(
            |seed| Setup::plain(seed + offset, 6),
            bearable_storm_through_proxies,
        );
    }
}

/// A random storm can fail four machines so that a log's end has no proof, and the keys then show no order.
/// Further worlds take the place of those, which must be rare.
#[test]
fn nor_does_one_in_a_storm_that_harms_two_disks() {
    let (checked, beyond_limits) = (Cell::new(0), Cell::new(0));
    for offset in (0..).step_by(1000).take_while(|_| checked.get() < 24) {
        play_with(
            |seed| Setup::plain(seed + offset, 6),
            |world| {
                storm_through_proxies(world);
                match std::mem::take(&mut world.observer.known_limits_met) {
                    0 => checked.update(|it| it + 1),
                    _ => beyond_limits.update(|it| it + 1),
                }
            },
        );
        assert!(beyond_limits.get() <= 2);
    }
}

/// Each master in turn stands still for less than it takes to be declared dead.
fn pause_each_master(world: &mut World, is_hidden: bool) {
    let duration = world.timeout() / 2;
    for node in world.nodes().cycle().take(60) {
        if is_hidden {
            world.hide_pause(node, duration);
        } else {
            world.pause(node, Step::Receive, duration);
            world.run_for(duration);
        }
        world.run_for(duration / 4);
    }
}

#[test]
fn nor_does_one_that_has_waited_at_a_paused_master() {
    play(4, |world| {
        through_proxies(world, |it| pause_each_master(it, false))
    });
}

#[test]
fn nor_does_one_at_a_master_whose_clock_has_stood_still() {
    play(4, |world| {
        through_proxies(world, |it| pause_each_master(it, true))
    });
}
