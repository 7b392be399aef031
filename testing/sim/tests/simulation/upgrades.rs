//! The feature level: when it can be raised, and what it keeps out afterwards.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use crate::{clocks, failed_disks, limits, races};
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode, decode};
use scatterback_protocol::{FeatureLevel, FeatureLevels};
use scatterback_sim::upgrade::Builds;
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};

const HIGHEST: FeatureLevel = FeatureLevels::OF_THIS_BUILD.highest;
const LOWEST: FeatureLevel = FeatureLevels::OF_THIS_BUILD.lowest;

fn mixed(seed: u64) -> Setup {
    Setup {
        mixed_builds: true,
        ..Setup::plain(seed, 6)
    }
}

pub fn restart(world: &mut World, id: Id, builds: Builds) {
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

pub fn roll_back(world: &mut World, ids: impl IntoIterator<Item = Id>) {
    ids.into_iter()
        .for_each(|id| restart(world, id, Builds::Old));
}

/// The coordinators, or else one node that does not have the expiring key.
fn roll_back_a_part(world: &mut World, is_coordinators: bool) {
    let master = clocks::expiring_subject(world).master;
    match is_coordinators {
        true => roll_back(world, world.coordinators()),
        false => roll_back(world, world.nodes().find(|&id| id != master)),
    }
}

#[test]
fn a_wrong_clock_is_outvoted_before_the_level_is_raised() {
    play_before_the_level_is_raised(races::setup, clocks::master_jumps_either_way);
}

#[test]
fn a_node_waits_for_the_time_before_the_level_is_raised() {
    play_before_the_level_is_raised(races::setup, clocks::all_restart_and_one_is_fast);
}

#[test]
fn a_rollback_leaves_no_node_waiting_for_the_time() {
    for is_coordinators in [true, false] {
        play_before_the_level_is_raised(races::setup, |world| {
            let subject = clocks::expiring_subject(world);
            clocks::set_expiring(world, subject.key, SECOND * 600);
            world.obstruct(Fate::Lost, FOREVER, |packet| {
                matches!(packet.message, Message::Node(ToNode::TellTime { .. }))
            });
            world.nodes().for_each(|id| restart(world, id, Builds::New));
            world.await_recovery_master(subject);
            roll_back_a_part(world, is_coordinators);
            assert!(clocks::exists(world, subject.key));
        });
    }
}

/// Nobody would confirm the jump, so a node that took it off would be wrong for good.
#[test]
fn after_a_rollback_the_nodes_follow_a_correction_of_all_clocks() {
    for is_coordinators in [true, false] {
        play_before_the_level_is_raised(races::setup, |world| {
            roll_back_a_part(world, is_coordinators);
            world.operator().demand_recovery(false);
            let key = clocks::expiring_subject(world).key;
            clocks::set_expiring(world, key, SECOND * 600);
            races::set_all_clocks(world, clocks::HOUR_MS);
            assert!(!clocks::exists(world, key), "it has not expired");
        });
    }
}

#[test]
fn a_wrong_clock_is_outvoted_again_once_a_rollback_is_undone() {
    for is_coordinators in [true, false] {
        play_before_the_level_is_raised(races::setup, |world| {
            roll_back_a_part(world, is_coordinators);
            world.operator().demand_recovery(false);
            for id in world.everyone() {
                if !world.processes[id].feature_levels().contains(HIGHEST) {
                    restart(world, id, Builds::New);
                }
            }
            world.operator().demand_recovery(false);
            clocks::master_jumps_either_way(world);
        });
    }
}

fn is_ping(message: &Message, of_new_build: bool) -> bool {
    matches!(message, Message::Node(ToNode::Ping { can_tell_time, .. }) if *can_tell_time == of_new_build)
}

fn expect_it_within_2_s(world: &mut World, key: usize) {
    let began = world.now;
    assert!(clocks::exists(world, key));
    let took = world.now - began;
    assert!(took < SECOND * 2, "the key has waited {took:?}");
}

/// The nodes wait for the time, and what the last new coordinator sent keeps arriving.
#[test]
fn late_pings_from_before_a_rollback_leave_no_node_waiting_for_the_time() {
    for fate in [Fate::Lost, Fate::Delayed(SECOND * 4)] {
        play_before_the_level_is_raised(races::setup, |world| {
            let subject = clocks::expiring_subject(world);
            clocks::set_expiring(world, subject.key, SECOND * 600);
            world.obstruct(Fate::Repeated(SECOND * 4), FOREVER, |it| {
                is_ping(&it.message, true)
            });
            world.obstruct(fate, FOREVER, |it| {
                matches!(it.message, Message::Node(ToNode::TellTime { .. }))
            });
            world.nodes().for_each(|id| restart(world, id, Builds::New));
            world.await_recovery_master(subject);
            roll_back(world, world.coordinators());
            expect_it_within_2_s(world, subject.key);
            world.run_for(SECOND * 5);
            races::set_all_clocks(world, clocks::HOUR_MS);
            assert!(!clocks::exists(world, subject.key), "it has not expired");
        });
    }
}

/// The master's clock is fast, and the key must outlive the next 10 s.
fn expect_the_master_to_keep_the_time(world: &mut World) {
    let subject = clocks::expiring_subject(world);
    clocks::set_expiring(world, subject.key, SECOND * 600);
    clocks::stray(world, subject.master, 2 * clocks::HOUR_MS);
    world.run_for(SECOND * 10);
    assert!(clocks::exists(world, subject.key), "it has expired early");
}

#[test]
fn late_pings_of_an_old_coordinator_make_no_node_forget_the_time() {
    play_before_the_level_is_raised(races::setup, |world| {
        roll_back(world, world.coordinators());
        world.operator().demand_recovery(false);
        world.obstruct(Fate::Repeated(SECOND * 10), FOREVER, |it| {
            is_ping(&it.message, false)
        });
        world.run_for(SECOND * 2);
        (world.coordinators()).for_each(|id| restart(world, id, Builds::New));
        world.run_for(SECOND * 3);
        expect_the_master_to_keep_the_time(world);
    });
}

/// It hears nobody, so it keeps asking the nodes whether it may take over.
#[test]
fn the_pings_of_an_old_standby_make_no_node_forget_the_time() {
    play_before_the_level_is_raised(races::setup, |world| {
        let active = world.active_coordinator();
        let standby = world.coordinators().find(|&id| id != active).unwrap();
        world.obstruct(Fate::Lost, FOREVER, move |it| it.to == standby);
        roll_back(world, [standby]);
        world.await_sent(|it| is_ping(&it.message, false));
        expect_the_master_to_keep_the_time(world);
    });
}

#[test]
fn a_dead_old_node_does_not_keep_a_wrong_clock_from_being_outvoted() {
    play_before_the_level_is_raised(races::setup, |world| {
        let master = clocks::expiring_subject(world).master;
        let old = world.nodes().find(|&id| id != master).unwrap();
        roll_back(world, [old]);
        world.operator().demand_recovery(false);
        world.kill(old);
        world.run_for(SECOND * 3);
        expect_the_master_to_keep_the_time(world);
    });
}

/// The time never arrives, and the old node is up only for moments.
#[test]
fn an_old_node_in_a_crash_loop_leaves_no_node_waiting_for_the_time() {
    play_before_the_level_is_raised(races::setup, |world| {
        let subject = clocks::expiring_subject(world);
        clocks::set_expiring(world, subject.key, SECOND * 600);
        let old = world.nodes().find(|&id| id != subject.master).unwrap();
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(it.message, Message::Node(ToNode::TellTime { .. }))
        });
        world.nodes().for_each(|id| restart(world, id, Builds::New));
        world.await_recovery_master(subject);
        for _ in 0..5 {
            roll_back(world, [old]);
            world.run_for(SECOND / 10);
            world.kill(old);
            world.run_for(SECOND / 10);
        }
        expect_it_within_2_s(world, subject.key);
    });
}

/// The master's own clock is two hours behind the key's deadline.
#[test]
fn a_key_that_has_expired_stays_gone_when_its_master_is_no_longer_told_the_time() {
    for is_coordinators in [true, false] {
        play_before_the_level_is_raised(races::setup, |world| {
            let subject = clocks::expiring_subject(world);
            clocks::stray(world, subject.master, -2 * clocks::HOUR_MS);
            clocks::set_expiring(world, subject.key, SECOND * 20);
            clocks::expect_its_whole_life_and_no_more(world, subject.key);
            roll_back_a_part(world, is_coordinators);
            world.run_for(SECOND * 3);
            assert!(!clocks::exists(world, subject.key), "it has come back");
        });
    }
}

/// Each way has a cluster of its own, since the old node may inherit the key.
#[test]
fn one_wrong_clock_is_outvoted_beside_a_node_of_8b5a952() {
    for error_ms in clocks::EITHER_WAY_MS {
        play_before_the_level_is_raised(races::setup, |world| {
            roll_back_a_part(world, false);
            world.operator().demand_recovery(false);
            clocks::master_jumps_and_dies(world, error_ms, clocks::expect_one_wrong_clock);
        });
    }
}

/// That coordinator's `status` says nothing of clocks.
#[test]
fn one_wrong_clock_is_outvoted_under_a_coordinator_of_8b5a952() {
    play_before_the_level_is_raised(races::setup, |world| {
        roll_back_a_part(world, true);
        world.operator().demand_recovery(false);
        for error_ms in clocks::EITHER_WAY_MS {
            clocks::master_jumps_and_dies(world, error_ms, |_, _| ());
        }
    });
}

#[test]
fn a_fast_clock_that_was_outvoted_expires_no_keys_once_a_rollback_begins() {
    play_before_the_level_is_raised(races::setup, |world| {
        expect_the_master_to_keep_the_time(world);
        let key = clocks::expiring_subject(world).key;
        roll_back_a_part(world, false);
        world.run_for(SECOND);
        assert!(clocks::exists(world, key));
    });
}

#[test]
fn the_deadlines_of_a_slow_clock_do_not_pass_once_an_upgrade_ends() {
    play_before_the_level_is_raised(races::setup, |world| {
        roll_back(world, world.coordinators());
        world.operator().demand_recovery(false);
        let subject = clocks::expiring_subject(world);
        clocks::stray(world, subject.master, -2 * clocks::HOUR_MS);
        clocks::set_expiring(world, subject.key, SECOND * 600);
        (world.coordinators()).for_each(|id| restart(world, id, Builds::New));
        world.run_for(SECOND * 3);
        assert!(clocks::exists(world, subject.key));
    });
}

/// Rolls back every node but the expiring key's master and so many others.
pub fn leave_new(world: &mut World, others: usize) {
    let master = clocks::expiring_subject(world).master;
    for id in world.nodes().filter(|&id| id != master).skip(others) {
        roll_back(world, [id]);
        world.operator().demand_recovery(false);
    }
    assert_eq!(clocks::expiring_subject(world).master, master);
}

pub fn five_nodes(seed: u64) -> Setup {
    Setup {
        slots_used: 1,
        ..Setup::plain(seed, 5)
    }
}

/// Nobody is left to confirm its correction, so the next jump ends that. This one takes the node's
/// time back.
#[test]
fn the_last_new_node_keeps_its_correction_until_its_clock_next_jumps() {
    play_before_the_level_is_raised(five_nodes, |world| {
        expect_the_master_to_keep_the_time(world);
        let subject = clocks::expiring_subject(world);
        leave_new(world, 0);
        assert!(clocks::exists(world, subject.key), "it has expired early");
        clocks::set_expiring(world, subject.key, SECOND * 20);
        clocks::expect_its_whole_life_and_no_more(world, subject.key);
        races::set_all_clocks(world, -clocks::HOUR_MS);
        assert!(!clocks::exists(world, subject.key), "it has come back");
        clocks::set_expiring(world, subject.key, SECOND * 600);
        races::set_all_clocks(world, 0);
        assert!(!clocks::exists(world, subject.key), "it has not expired");
    });
}

#[test]
fn three_new_nodes_among_old_ones_tell_a_jump_from_a_correction() {
    play_before_the_level_is_raised(races::setup, |world| {
        leave_new(world, 2);
        expect_the_master_to_keep_the_time(world);
        let key = clocks::expiring_subject(world).key;
        races::set_all_clocks(world, clocks::HOUR_MS);
        assert!(!clocks::exists(world, key), "it has not expired");
    });
}

/// All nodes restart, and one clock is fast by then. The answers about clocks are slow to come.
fn all_restart_and_the_master_is_fast(world: &mut World, builds: impl Fn(bool) -> Builds) {
    let subject = clocks::expiring_subject(world);
    clocks::set_expiring(world, subject.key, SECOND * 600);
    world.nodes().for_each(|id| world.kill(id));
    clocks::stray(world, subject.master, 2 * clocks::HOUR_MS);
    world.obstruct(Fate::Lost, SECOND / 2, |it| {
        matches!(it.message, Message::Coordinator(ToCoordinator::Clock(_)))
    });
    (world.nodes()).for_each(|id| restart(world, id, builds(id == subject.master)));
    world.run_for(SECOND * 2 / 5);
    world.try_get_at(subject.master, subject.key);
    assert!(clocks::exists(world, subject.key), "it has expired early");
}

#[test]
fn a_node_waits_for_other_nodes_clocks_under_a_coordinator_of_8b5a952() {
    play_before_the_level_is_raised(five_nodes, |world| {
        roll_back(world, world.coordinators());
        all_restart_and_the_master_is_fast(world, |_| Builds::New);
    });
}

#[test]
fn silent_clocks_leave_no_node_waiting_under_a_coordinator_of_8b5a952() {
    play_before_the_level_is_raised(five_nodes, |world| {
        roll_back(world, world.coordinators());
        let subject = clocks::expiring_subject(world);
        clocks::set_expiring(world, subject.key, SECOND * 600);
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(it.message, Message::Node(ToNode::AskTime { .. }))
        });
        world.nodes().for_each(|id| restart(world, id, Builds::New));
        world.await_recovery_master(subject);
        expect_it_within_2_s(world, subject.key);
    });
}

/// Neither the balancer nor a recovery gives it any, until its clock is mended.
#[test]
fn an_old_node_with_a_wrong_clock_is_given_no_slots() {
    let setup = |seed| Setup {
        rebalance: true,
        ..five_nodes(seed)
    };
    play_before_the_level_is_raised(setup, |world| {
        let slots = |world: &mut World| {
            let nodes = world.operator().status().expect("one is active").nodes;
            let old = nodes.iter().find(|it| it.member.profile.name == "n0");
            old.expect("it has joined").slots
        };
        world.kill(0);
        world.run_for(SECOND * 3);
        clocks::stray(world, 0, 2 * clocks::HOUR_MS);
        roll_back(world, [0]);
        world.run_for(SECOND * 5);
        assert_eq!(slots(world), 0, "the balancer has given it slots");
        world.kill(1);
        world.run_for(SECOND * 3);
        assert_eq!(slots(world), 0, "a recovery has given it slots");
        clocks::expect_one_wrong_clock(world, 2 * clocks::HOUR_MS);
        clocks::stray(world, 0, 0);
        world.run_for(SECOND * 10);
        assert_ne!(slots(world), 0);
    });
}

/// The key's master comes back first or last, as an old build whose clock is fast.
fn an_old_node_returns_from_an_outage_with_a_fast_clock(is_first: bool) {
    play_before_the_level_is_raised(five_nodes, |world| {
        let Subject { key, master, .. } = clocks::expiring_subject(world);
        clocks::set_expiring(world, key, SECOND * 600);
        world.nodes().for_each(|id| world.kill(id));
        clocks::stray(world, master, 2 * clocks::HOUR_MS);
        for is_masters_turn in [is_first, !is_first] {
            world.run_for(SECOND);
            for id in world
                .nodes()
                .filter(|&id| (id == master) == is_masters_turn)
            {
                let builds = if id == master {
                    Builds::Old
                } else {
                    Builds::New
                };
                restart(world, id, builds);
            }
        }
        expect_it_within_2_s(world, key);
    });
}

#[test]
fn after_an_outage_no_slots_wait_for_a_node_that_may_not_have_them() {
    an_old_node_returns_from_an_outage_with_a_fast_clock(false);
}

#[test]
fn a_wrong_clock_that_returns_first_from_an_outage_is_given_no_slots() {
    an_old_node_returns_from_an_outage_with_a_fast_clock(true);
}

/// Two machines of five have fast clocks, and four nodes of the seven.
#[test]
fn after_an_outage_no_slots_wait_although_most_nodes_may_not_have_theirs() {
    let setup = |seed| Setup {
        machines: 5,
        ..Setup::plain(seed, 7)
    };
    play_before_the_level_is_raised(setup, |world| {
        let machine = |world: &World, id: Id| world.processes[id].machine;
        let is_fast = |world: &World, id| {
            [0, 1]
                .map(|it| machine(world, it))
                .contains(&machine(world, id))
        };
        let (fast, right): (Vec<_>, Vec<_>) = world.nodes().partition(|&id| is_fast(world, id));
        assert!(fast.len() > right.len());
        world.nodes().for_each(|id| world.kill(id));
        clocks::stray(world, 0, 2 * clocks::HOUR_MS);
        clocks::stray(world, 1, 4 * clocks::HOUR_MS);
        world.run_for(SECOND);
        roll_back(world, right);
        world.run_for(SECOND / 2);
        roll_back(world, fast);
        world.run_for(SECOND * 2);
        let map = &world.observer.map;
        let all_have_owners = map.assignments().all(|it| map.owner(it).is_some());
        assert!(all_have_owners, "slots still wait");
        [0, 1]
            .into_iter()
            .for_each(|id| clocks::stray(world, id, 0));
    });
}

/// A third could not outvote them.
#[test]
fn after_an_outage_two_clocks_that_agree_wait_for_no_third() {
    play_before_the_level_is_raised(five_nodes, |world| {
        world.nodes().for_each(|id| world.kill(id));
        world.run_for(SECOND);
        let earlier = world.observer.log_of(1);
        roll_back(world, [0]);
        assert!(world.run_until(SECOND * 3, |world| world.observer.map.up().count() == 1));
        roll_back(world, [1]);
        let began = world.now;
        let has_its_slots =
            |world: &World| world.observer.log_of(1) != earlier && has_slots(world, 1);
        assert!(world.run_until(SECOND * 20, |world| has_its_slots(world)));
        let took = world.now - began;
        assert!(took < SECOND * 2, "they have waited {took:?}");
    });
}

/// Its clock is right again, but it still adds 10 s to that, and so is given no slots.
#[test]
fn status_names_a_node_whose_correction_has_gone_wrong() {
    play_before_the_level_is_raised(five_nodes, |world| {
        let master = clocks::expiring_subject(world).master;
        clocks::stray(world, master, -10_000);
        world.run_for(SECOND * 2);
        leave_new(world, 0);
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(it.message, Message::Node(ToNode::TellTime { .. }))
        });
        for error_ms in (-10_000..=0).step_by(250) {
            clocks::stray(world, master, error_ms);
            world.run_for(SECOND / 4);
        }
        world.run_for(SECOND);
        clocks::expect_one_wrong_clock(world, 10_000);
        restart(world, master, Builds::New);
        world.run_for(SECOND * 2);
        let status = world.operator().status().expect("one is active");
        assert_eq!(status.clocks.wrong, []);
    });
}

pub fn has_slots(world: &World, node: Id) -> bool {
    let log = world.observer.log_of(node);
    (world.observer.map.assignments()).any(|it| Some(it.log) == log)
}

/// A full cluster would have no other place for a dead node's.
#[test]
fn a_node_that_takes_its_clocks_error_off_is_given_slots() {
    let setup = |seed| Setup {
        rebalance: true,
        ..five_nodes(seed)
    };
    play_before_the_level_is_raised(setup, |world| {
        roll_back(world, [1]);
        world.operator().demand_recovery(false);
        world.kill(0);
        world.run_for(SECOND * 3);
        clocks::stray(world, 0, 2 * clocks::HOUR_MS);
        world.start(0);
        assert!(world.run_until(SECOND * 10, |world| has_slots(world, 0)));
    });
}

#[test]
fn a_coordinator_that_has_just_taken_over_gives_no_slots_to_a_wrong_clock() {
    play_before_the_level_is_raised(five_nodes, |world| {
        let subject = clocks::expiring_subject(world);
        let old = world.nodes().find(|&id| id != subject.master).unwrap();
        world.kill(old);
        world.run_for(SECOND * 3);
        clocks::stray(world, old, 2 * clocks::HOUR_MS);
        roll_back(world, [old]);
        world.run_for(SECOND * 3);
        world.kill(world.active_coordinator());
        world.kill(subject.master);
        world.run_for(SECOND * 5);
        assert!(!has_slots(world, old));
    });
}

#[test]
fn a_crash_is_recovered_beside_an_old_node_although_all_clocks_differ() {
    for is_coordinators in [true, false] {
        play_before_the_level_is_raised(five_nodes, |world| {
            roll_back_a_part(world, is_coordinators);
            world.operator().demand_recovery(false);
            let Subject { key, master, .. } = clocks::expiring_subject(world);
            clocks::set_expiring(world, key, SECOND * 600);
            for id in world.everyone() {
                world.set_wall_clock(world.processes[id].machine, id as i64 * 10_000);
            }
            world.run_for(SECOND * 2);
            world.kill(master);
            expect_it_within_2_s(world, key);
            for id in world.nodes() {
                let is_old = id == master && !is_coordinators;
                restart(world, id, if is_old { Builds::Old } else { Builds::New });
            }
            expect_it_within_2_s(world, key);
        });
    }
}

/// As a time daemon would, in steps too small to pass for jumps. The clock was 30 s slow.
fn slew_the_masters_clock(world: &mut World, new_others: usize, are_coordinators_old: bool) {
    let Subject { key, master, .. } = clocks::expiring_subject(world);
    clocks::stray(world, master, -30_000);
    world.run_for(SECOND * 2);
    leave_new(world, new_others);
    if are_coordinators_old {
        roll_back(world, world.coordinators());
        world.operator().demand_recovery(false);
    }
    clocks::set_expiring(world, key, SECOND * 40);
    for error_ms in (-30_000..=0).step_by(250) {
        clocks::stray(world, master, error_ms);
        world.run_for(SECOND / 4);
        assert!(clocks::exists(world, key), "it has expired early");
    }
}

#[test]
fn three_new_nodes_among_old_ones_keep_the_time_while_a_clock_is_slewed() {
    play_before_the_level_is_raised(races::setup, |world| {
        slew_the_masters_clock(world, 2, false)
    });
}

#[test]
fn the_last_new_nodes_keep_the_time_while_a_clock_is_slewed() {
    for new_others in [0, 1] {
        play_before_the_level_is_raised(five_nodes, |world| {
            slew_the_masters_clock(world, new_others, false)
        });
    }
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_under_a_coordinator_of_8b5a952_the_last_new_node_goes_wrong_as_its_clock_is_slewed() {
    play_before_the_level_is_raised(five_nodes, |world| slew_the_masters_clock(world, 0, true));
}

/// The old node is the only one with room, and is given no slots until its clock is mended.
#[test]
#[should_panic(expected = "the recovery has waited for the clock")]
fn known_bug_a_full_cluster_waits_for_the_wrong_clock_of_an_old_node() {
    let setup = |seed| Setup {
        nodes: 5,
        machines: 5,
        masters: 4,
        absorb: 1,
        ..limits::small_memories(seed)
    };
    play_before_the_level_is_raised(setup, |world| {
        world.kill(4);
        world.run_for(SECOND * 3);
        clocks::stray(world, 4, 2 * clocks::HOUR_MS);
        roll_back(world, [4]);
        world.run_for(SECOND * 3);
        let cold = limits::fill_until_refused(world);
        let dead = world.observer.log_of(0).expect("it is up");
        let is_recovered = |world: &World| {
            let mut assignments = world.observer.map.assignments();
            assignments.all(|it| it.log != dead && it.sources.is_empty())
        };
        world.kill(0);
        let was_in_time = world.run_until(SECOND * 10, is_recovered);
        clocks::stray(world, 4, 0);
        assert!(
            world.run_until(SECOND * 20, is_recovered),
            "there is no room at all"
        );
        assert!(was_in_time, "the recovery has waited for the clock");
        cold.into_iter().for_each(|key| world.delete(key));
    });
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_two_fast_clocks_of_three_new_nodes_bear_each_other_out() {
    play_before_the_level_is_raised(five_nodes, |world| {
        leave_new(world, 3);
        let Subject { key, master, .. } = clocks::expiring_subject(world);
        let others = Vec::from_iter(world.nodes().filter(|&id| id != master));
        clocks::set_expiring(world, key, SECOND * 600);
        clocks::stray(world, others[0], 2 * clocks::HOUR_MS);
        clocks::stray(world, master, 2 * clocks::HOUR_MS);
        world.run_for(SECOND * 2);
        assert!(clocks::exists(world, key));
        roll_back(world, [others[2]]);
        world.run_for(SECOND * 2);
        clocks::exists(world, key);
    });
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_a_node_of_8b5a952_expires_its_own_keys_by_a_fast_clock() {
    play_before_the_level_is_raised(five_nodes, |world| {
        roll_back(world, world.nodes());
        world.operator().demand_recovery(false);
        expect_the_master_to_keep_the_time(world);
    });
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_a_node_of_8b5a952_sets_deadlines_by_a_slow_clock() {
    play_before_the_level_is_raised(five_nodes, |world| {
        roll_back(world, world.nodes());
        world.operator().demand_recovery(false);
        clocks::master_jumps_and_dies(world, -2 * clocks::HOUR_MS, clocks::expect_one_wrong_clock);
    });
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_one_of_the_only_two_new_nodes_expires_its_own_keys_by_a_fast_clock() {
    play_before_the_level_is_raised(five_nodes, |world| {
        leave_new(world, 1);
        expect_the_master_to_keep_the_time(world);
    });
}

#[test]
#[should_panic(expected = "expired early")]
fn known_bug_a_coordinator_of_8b5a952_gives_slots_to_a_fast_clock_among_old_nodes() {
    play_before_the_level_is_raised(five_nodes, |world| {
        roll_back(world, world.coordinators());
        all_restart_and_the_master_is_fast(world, |is_master| match is_master {
            true => Builds::New,
            false => Builds::Old,
        });
    });
}

#[test]
fn a_hung_disk_stops_counting_as_a_copy_before_the_level_is_raised() {
    play_before_the_level_is_raised(
        failed_disks::patient,
        failed_disks::two_disks_hang_and_later_two_servers_die,
    );
}

/// A node may have dropped the mark under an old coordinator, so each new one sends it again.
#[test]
fn the_mark_of_a_failed_disk_is_repeated_and_ends_with_a_rollback() {
    play_before_the_level_is_raised(five_nodes, |world| {
        let is_marked = |world: &World| world.observer.map.up().any(|it| it.is_disk_failed);
        world.trouble_disk(0, DiskTrouble::Dead, FOREVER);
        assert!(world.run_until(SECOND * 10, is_marked));
        world.run_for(SECOND * 3);
        world.kill(world.active_coordinator());
        world.await_sent(|it| match &it.message {
            Message::Node(ToNode::Map {
                since: 1..,
                changes,
                ..
            }) => {
                let changes: Vec<MapChange> = decode(changes).expect("they are sound");
                changes
                    .iter()
                    .any(|it| matches!(it, MapChange::Member(it) if it.is_disk_failed))
            }
            _ => false,
        });
        roll_back(world, [1]);
        assert!(world.run_until(SECOND * 3, |world| !is_marked(world)));
    });
}

#[test]
#[should_panic(expected = "is unanswered after")]
fn known_bug_beside_a_process_of_8b5a952_a_hung_disk_counts_as_a_copy() {
    play_before_the_level_is_raised(failed_disks::patient, |world| {
        roll_back(world, world.coordinators());
        world.operator().demand_recovery(false);
        failed_disks::two_disks_hang_and_later_two_servers_die(world);
    });
}
