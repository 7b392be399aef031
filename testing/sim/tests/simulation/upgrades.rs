//! The feature level: when it can be raised, and what it keeps out afterwards.

use crate::stage::{SECOND, Stage, play, play_with};
use crate::{clocks, ends, failed_disks, races};
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::{FeatureLevel, FeatureLevels};
use scatterback_sim::upgrade::Builds;
use scatterback_sim::world::Id;
use scatterback_sim::{Setup, World};
use std::time::Duration;

const HIGHEST: FeatureLevel = FeatureLevels::OF_THIS_BUILD.highest;
const LOWEST: FeatureLevel = FeatureLevels::OF_THIS_BUILD.lowest;

fn mixed(seed: u64) -> Setup {
    Setup {
        mixed_builds: true,
        ..Setup::plain(seed, 6)
    }
}

fn restart(world: &mut World, id: Id, builds: Builds) {
    world.kill(id);
    world.builds = builds;
    world.start(id);
    world.builds = Builds::New;
}

fn is_refused(reply: Option<AdminReply>, reason: &str) -> bool {
    matches!(reply, Some(AdminReply::Refused(why)) if why.contains(reason))
}

#[test]
fn a_new_cluster_starts_at_the_highest_level_which_cannot_be_lowered() {
    play(5, |world| {
        assert_eq!(world.observer.map.feature_level, HIGHEST);
        let reply = world
            .operator()
            .ask(&AdminRequest::RaiseFeatureLevel(LOWEST));
        assert!(is_refused(reply, "cannot be lowered"));
    });
}

#[test]
fn an_old_node_holds_the_level_back_even_when_down_until_it_is_drained() {
    play_with(mixed, |world| {
        for id in world.everyone() {
            let builds = if id == 2 { Builds::Old } else { Builds::New };
            restart(world, id, builds);
            world.operator().demand_recovery(false);
        }
        assert!(is_refused(
            world.operator().raise_feature_level(),
            "n2 supports"
        ));
        world.kill(2);
        world.run_for(SECOND * 3);
        assert!(is_refused(
            world.operator().raise_feature_level(),
            "n2 supports"
        ));
        assert_eq!(world.observer.map.feature_level, LOWEST);
        world.operator().drain(2, false);
        world.run_for(SECOND);
        assert_eq!(
            world.operator().raise_feature_level(),
            Some(AdminReply::Done)
        );
        assert_eq!(world.observer.map.feature_level, HIGHEST);
    });
}

#[test]
fn the_level_rises_by_itself_once_no_process_has_held_it_back_for_the_stated_time() {
    const PROBATION: Duration = Duration::from_secs(20);
    let setup = |seed| Setup {
        raise_level_after: Some(PROBATION),
        ..mixed(seed)
    };
    play_with(setup, |world| {
        let stays_for = |world: &mut World, time| {
            !world.run_until(time, |it| it.observer.map.feature_level != LOWEST)
        };
        for id in world.everyone() {
            restart(world, id, if id == 2 { Builds::Old } else { Builds::New });
            world.operator().demand_recovery(false);
        }
        assert!(stays_for(world, PROBATION * 2), "beside an old node");
        let (active, nodes) = (world.active_coordinator(), world.nodes());
        let mut others = world.everyone();
        let standby = others.find(|it| *it != active && !nodes.contains(it));
        let standby = standby.expect("there are three coordinators");
        restart(world, standby, Builds::Old);
        restart(world, 2, Builds::New);
        assert!(stays_for(world, PROBATION * 2), "beside an old standby");
        assert_eq!(world.operator().status().unwrap().level_rises_in, None);
        restart(world, standby, Builds::New);
        assert!(stays_for(world, PROBATION - SECOND), "too soon");
        assert!(!stays_for(world, SECOND * 5), "it does not rise");
    });
}

#[test]
fn the_wait_for_the_level_goes_on_under_the_next_coordinator_unless_a_rollback_has_ended_it() {
    const PROBATION: Duration = Duration::from_secs(24);
    for is_rolled_back in [false, true] {
        let setup = |seed| Setup {
            raise_level_after: Some(PROBATION),
            old_level: FeatureLevel::HEAVY_LOADS,
            ..mixed(seed)
        };
        play_with(setup, |world| {
            // The last node holds the level back until all else is ready.
            for id in world.everyone().rev() {
                restart(world, id, if id == 0 { Builds::Old } else { Builds::New });
                world.operator().demand_recovery(false);
            }
            world.run_for(SECOND * 2);
            restart(world, 0, Builds::New);
            let began = world.now;
            let has_risen = |it: &World| it.observer.map.feature_level == HIGHEST;
            for turn in 0..2 {
                assert!(!world.run_until(PROBATION / 3, has_risen), "too soon");
                if is_rolled_back && turn == 1 {
                    restart(world, 0, Builds::Old);
                    world.run_for(SECOND * 3);
                    restart(world, 0, Builds::New);
                }
                restart(world, world.active_coordinator(), Builds::New);
            }
            assert!(world.run_until(PROBATION * 2, has_risen));
            let took = world.now - began;
            assert!(
                took >= PROBATION && (took > PROBATION * 3 / 2) == is_rolled_back,
                "{took:?}"
            );
        });
    }
}

#[test]
fn old_builds_stop_with_a_reason_once_the_level_is_raised() {
    play_with(mixed, |world| {
        world.operator().finish_upgrade();
        world.add_traffic();
        world.run_for(SECOND);
        for id in [0, world.active_coordinator()] {
            world.exits.clear();
            restart(world, id, Builds::Old);
            world.processes[id].process.as_mut().unwrap().may_exit = true;
            assert!(world.run_until(SECOND, |world| !world.is_running(id)));
            let why = world.exits[0].1.clone().unwrap_err();
            assert!(why.contains(&format!("feature level {HIGHEST}")), "{why}");
            assert!(why.contains(&format!("only level {LOWEST}")), "{why}");
        }
    });
}

/// Every process runs the new build, but nobody has raised the level.
pub fn play_before_the_level_is_raised(setup: fn(u64) -> Setup, script: impl Fn(&mut World)) {
    let setup = |seed| Setup {
        mixed_builds: true,
        ..setup(seed)
    };
    play_with(setup, |world| {
        for id in world.everyone() {
            restart(world, id, Builds::New);
            world.operator().demand_recovery(false);
        }
        assert_eq!(world.observer.map.feature_level, LOWEST);
        script(world);
    });
}

#[test]
fn a_wrong_clock_is_outvoted_before_the_level_is_raised() {
    play_before_the_level_is_raised(races::setup, clocks::master_jumps_either_way);
}

#[test]
fn a_hung_disk_stops_counting_as_a_copy_before_the_level_is_raised() {
    play_before_the_level_is_raised(
        failed_disks::patient,
        failed_disks::two_disks_hang_and_later_two_servers_die,
    );
}

#[test]
fn a_misplaced_record_is_outvoted_whichever_builds_come_back() {
    let setup = |seed| Setup {
        mixed_builds: true,
        ..Setup::plain(seed, 9)
    };
    play_with(setup, |world| {
        ends::misplace_a_record_and_stop_everything(world);
        world.end_faults();
        world.operator().demand_recovery(false);
    });
}
