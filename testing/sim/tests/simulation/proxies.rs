//! The proxies' core under storms, with clients that time out, close and write again elsewhere. Ordinary
//! seeds tell this story too, in clusters of every shape.

use crate::stage::play;
use scatterback_sim::world::process::Step;
use scatterback_sim::{World, storm_through_proxies, through_proxies};

#[test]
fn no_abandoned_write_follows_its_successor_through_any_proxy() {
    play(6, storm_through_proxies);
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
