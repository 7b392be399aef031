//! Clients that scan or flush the masters one by one, while the coordinator has reason to move
//! slots.

use crate::failback;
use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::clients::{KeyKind, Reply};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;

fn setup(seed: u64) -> Setup {
    Setup {
        cold_keys: 1500,
        memory_bytes: 1 << 20,
        ..failback::setup(seed)
    }
}

fn ask(world: &mut World, node: Id, command: &str) -> Option<Reply> {
    let request = world.workload.text(0, command);
    world.try_at(node, request)
}

/// None if the node says to begin again.
fn scan(world: &mut World, node: Id) -> Option<Vec<Vec<u8>>> {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let reply = ask(world, node, &format!("SCAN {cursor} COUNT 100"));
        if (reply.as_ref()).is_some_and(|it| it.is_error("ERR this node's slots have changed")) {
            return None;
        }
        cursor = take_keys(&reply, &mut keys);
        if cursor == "0" {
            return Some(keys);
        }
    }
}

/// Returns the next cursor.
fn take_keys(reply: &Option<Reply>, keys: &mut impl Extend<Vec<u8>>) -> String {
    let Some(Reply::Array(parts)) = reply else {
        panic!("a scan got {reply:?}");
    };
    let [Reply::Bulk(next), Reply::Array(found)] = &parts[..] else {
        panic!("a scan got {reply:?}");
    };
    keys.extend(found.iter().filter_map(|it| match it {
        Reply::Bulk(key) => Some(key.clone()),
        _ => None,
    }));
    String::from_utf8_lossy(next).into()
}

fn slots_of(world: &World, node: Id) -> usize {
    let assignments = world.observer.map.assignments();
    let own = assignments.filter(|it| world.observer.owner(it.slots.first) == Some(node));
    own.map(|it| it.slots.count()).sum()
}

/// Scans each master, lets `between` act on what it found, and demands that no cold key is missed.
fn scan_each_master(world: &mut World, between: impl Fn(&mut World, Id, &[Vec<u8>])) {
    try_each_master(world, between).expect("no scan is told to begin again");
}

/// The same, but None if a master says to begin again.
fn try_each_master(world: &mut World, between: impl Fn(&mut World, Id, &[Vec<u8>])) -> Option<()> {
    let mut met = BTreeSet::new();
    for node in world.nodes() {
        let keys = scan(world, node)?;
        between(world, node, &keys);
        met.extend(keys);
    }
    demand_cold_keys(world, &met);
    Some(())
}

fn demand_cold_keys(world: &World, met: &BTreeSet<Vec<u8>>) {
    let keys = world.workload.keys.iter();
    let mut cold = keys.filter(|it| it.kind == KeyKind::Cold);
    if !cold.all(|it| met.contains(it.name.as_bytes())) {
        Promise::RightAnswers.fail("a scan of each master has missed keys");
    }
}

/// Scans this node now and then, for so many seconds.
fn keep_scanning(world: &mut World, node: Id, seconds: u32) {
    for _ in 0..seconds {
        ask(world, node, "SCAN 0");
        world.run_for(SECOND);
    }
}

#[test]
fn a_job_that_deletes_what_it_scans_misses_nothing_and_balancing_goes_on_afterwards() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let before = slots_of(world, 0);
        scan_each_master(world, |world, node, found| {
            let is_found = |name: &String| found.iter().any(|it| it == name.as_bytes());
            for key in world.keys(|it| node < 2 && it.kind == KeyKind::Cold && is_found(&it.name)) {
                world.delete(key);
            }
            world.run_for(SECOND * 2);
        });
        assert_eq!(slots_of(world, 0), before);
        world.run_for(SECOND * 40);
        assert!(slots_of(world, 0) > before);
    });
}

#[test]
fn rebalancing_waits_for_a_snapshot_too() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let before = slots_of(world, 0);
        let follow_for = |world: &mut World, time| {
            let owner = world.observer.owner(world.workload.keys[0].slot).unwrap();
            ask(world, owner, "CAPTURE @ FOLLOW 0 0 0 16383");
            world.run_for(time);
        };
        follow_for(world, SECOND * 2);
        let mut keys = world.keys(|it| it.kind == KeyKind::Cold);
        keys.retain(|&it| world.observer.owner(world.workload.keys[it].slot) < Some(2));
        for key in keys {
            world.delete(key);
            follow_for(world, SECOND / 50);
        }
        assert_eq!(slots_of(world, 0), before);
        world.run_for(SECOND * 20);
        assert!(slots_of(world, 0) > before);
    });
}

#[test]
fn slots_do_not_fail_back_during_a_scan() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        world.kill(0);
        world.run_for(SECOND * 3);
        world.start(0);
        assert!(world.run_until(SECOND * 5, |world| world.observer.log_of(0).is_some()));
        while ask(world, 0, "DBSIZE") != Some(Reply::Integer(0)) {
            world.run_for(SECOND / 1000);
        }
        scan_each_master(world, |world, _, _| world.run_for(SECOND));
    });
}

#[test]
fn a_client_that_scans_for_ever_stops_neither_a_drain_nor_a_recovery() {
    play_with(setup, |world| {
        keep_scanning(world, 0, 2);
        world.operator().drain(1, false);
        keep_scanning(world, 0, 20);
        assert_eq!(slots_of(world, 1), 0);
        world.kill(2);
        keep_scanning(world, 0, 5);
        let mut assignments = world.observer.map.assignments();
        assert!(assignments.all(|it| it.sources.is_empty()) && slots_of(world, 2) == 0);
    });
}

#[test]
fn a_client_that_scans_for_ever_does_not_keep_a_node_out_of_memory() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let before = slots_of(world, 1);
        let mut keys = world.keys(|_| true);
        keys.retain(|&it| world.observer.owner(world.workload.keys[it].slot) == Some(1));
        keep_scanning(world, 0, 1);
        for (index, &key) in keys.iter().cycle().enumerate() {
            let key = &world.workload.keys[key];
            let command = format!("SET {}-{index} {}", key.name, "x".repeat(800));
            if ask(world, 1, &command).is_some_and(|it| it.is_error("OOM")) {
                break;
            }
            ask(world, 0, "SCAN 0");
            assert_eq!(slots_of(world, 1), before);
        }
        keep_scanning(world, 0, 10);
        assert!(slots_of(world, 1) < before);
    });
}

/// The last master loses its slots just before it is visited. The client must be told, and its next
/// scan must find every key.
fn scan_again_after(world: &mut World, loss: impl Fn(&mut World, Id)) {
    world.run_for(SECOND * 20);
    let first = try_each_master(world, |world, node, _| {
        if node + 2 == world.nodes().end {
            loss(world, node + 1);
        }
    });
    assert!(first.is_none());
    scan_each_master(world, |_, _, _| {});
}

fn drain(world: &mut World, node: Id) {
    world.operator().drain(node, false);
    world.run_for(SECOND * 20);
}

#[test]
fn a_drain_between_the_visits_to_two_masters_hides_no_keys_from_a_scan() {
    play_with(setup, |world| scan_again_after(world, drain));
}

#[test]
fn nor_does_a_master_that_has_crashed_and_returned() {
    play_with(setup, |world| {
        scan_again_after(world, |world, node| {
            world.run_for(SECOND / 10);
            world.kill(node);
            world.run_for(SECOND * 3);
            world.start(node);
            world.run_for(SECOND * 10);
        })
    });
}

#[test]
fn nor_does_one_that_has_lost_the_first_map_after_its_return() {
    play_with(setup, |world| {
        scan_again_after(world, |world, node| {
            world.run_for(SECOND / 10);
            world.kill(node);
            world.run_for(SECOND * 3);
            world.obstruct(Fate::Lost, SECOND * 10, move |it| {
                it.to == node
                    && matches!(
                        it.message,
                        Message::Node(ToNode::Map {
                            is_walked: true,
                            ..
                        })
                    )
            });
            world.start(node);
            world.run_for(SECOND * 10);
        })
    });
}

/// The first master is slow to hear that it has got slots of the last.
#[test]
fn the_next_try_misses_no_keys_at_a_new_owner_that_has_an_old_map() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let last = world.nodes().end - 1;
        keep_scanning(world, 0, 2);
        world.obstruct(Fate::Lost, SECOND * 10, |it| {
            it.to == 0 && matches!(it.message, Message::Node(ToNode::Map { .. }))
        });
        world.operator().drain(last, false);
        for _ in 0..100 {
            world.run_for(SECOND / 5);
            for _ in 0..2 {
                let is_ready =
                    |node| ask(world, node, "DBSIZE").is_some_and(|it| !it.is_error("TRYAGAIN"));
                if (0..=last).all(is_ready) {
                    try_each_master(world, |_, _, _| {});
                }
            }
        }
    });
}

/// Scans the cluster with `CLUSTERSCAN`, and demands that no cold key is missed. `between` may act
/// once, when the scan has come to the last master.
fn scan_cluster(world: &mut World, between: impl FnOnce(&mut World, Id)) {
    let (mut cursor, mut met, mut between) = ("0".to_owned(), BTreeSet::new(), Some(between));
    let last = world.nodes().end - 1;
    while met.is_empty() || cursor != "0" {
        let owner = |world: &World| world.observer.owner(Slot::of(cursor.as_bytes()));
        if let Some(between) = between.take_if(|_| cursor != "0" && owner(world) == Some(last)) {
            between(world, last);
        }
        let node = owner(world).expect("every slot has an owner");
        let reply = ask(world, node, &format!("CLUSTERSCAN {cursor} COUNT 100"));
        cursor = take_keys(&reply, &mut met);
    }
    assert!(between.is_none());
    demand_cold_keys(world, &met);
}

/// A scan of each master cannot be told here, since its client would not come to the drained one.
#[test]
fn a_cluster_scan_that_leaves_out_a_drained_master_misses_none_of_its_keys() {
    play_with(setup, |world| {
        scan_cluster(world, |world, last| {
            drain(world, last);
            assert_eq!(slots_of(world, last), 0);
        })
    });
}

/// A scan of each master would look like two clients' scans here.
#[test]
fn nor_does_one_that_pauses_for_long() {
    play_with(setup, |world| {
        scan_cluster(world, |world, last| {
            world.run_for(SECOND * 70);
            drain(world, last);
        })
    });
}

/// To the drained node, a scan of each master would look like the other one's next try here.
#[test]
fn nor_does_one_from_the_same_address_as_a_scan_that_was_told() {
    play_with(setup, |world| {
        scan_cluster(world, |world, last| {
            keep_scanning(world, 0, 1);
            drain(world, last);
            assert!(scan(world, last).is_none());
        })
    });
}

#[test]
fn a_scan_that_begins_shortly_after_a_move_gets_no_error() {
    // The balancer would go on to move slots just as the scan begins.
    let setup = |seed| Setup {
        rebalance: false,
        ..setup(seed)
    };
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let last = world.nodes().end - 1;
        world.operator().drain(last, false);
        assert!(world.run_until(SECOND * 5, |world| slots_of(world, last) == 0));
        world.run_for(SECOND * 2 / 5);
        scan_each_master(world, |_, _, _| {});
    });
}

/// The first master gets slots just before a scan, and no map for 10 s.
fn move_slots_unheard(world: &mut World) {
    world.run_for(SECOND * 20);
    let (last, before) = (world.nodes().end - 1, slots_of(world, 0));
    world.obstruct(Fate::Lost, SECOND * 10, |it| {
        it.to == 0 && matches!(it.message, Message::Node(ToNode::Map { .. }))
    });
    world.operator().drain(last, false);
    assert!(world.run_until(SECOND * 5, |world| slots_of(world, 0) > before));
    world.run_for(SECOND);
}

#[test]
fn a_scan_that_begins_just_as_slots_move_misses_no_keys() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        let is_ready = |it: Reply| !it.is_error("TRYAGAIN");
        assert!((0..10).any(|_| ask(world, 0, "SCAN 0").is_some_and(is_ready)));
        if try_each_master(world, |_, _, _| {}).is_none() {
            world.run_for(SECOND * 20);
            assert!((0..2).any(|_| try_each_master(world, |_, _, _| {}).is_some()));
        }
    });
}

#[test]
fn a_first_scan_waits_for_one_round_trip_and_goes_ahead_without_a_coordinator() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        for node in world.nodes() {
            let began = world.now;
            assert!(matches!(ask(world, node, "SCAN 0"), Some(Reply::Array(_))));
            assert!(world.now < began + SECOND / 10);
        }
        world.run_for(SECOND * 40);
        world.coordinators().for_each(|it| world.kill(it));
        scan_each_master(world, |_, _, _| {});
    });
}

#[test]
fn a_scan_misses_no_slots_that_have_just_moved_to_a_master_that_hears_no_coordinator() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        world.obstruct(Fate::Lost, SECOND * 2, |it| {
            it.to == 0 && matches!(it.message, Message::Node(ToNode::Ping { .. }))
        });
        try_each_master(world, |_, _, _| {});
    });
}

#[test]
fn nor_if_all_coordinators_have_died_before_that_master_heard_of_the_move() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        world.coordinators().for_each(|it| world.kill(it));
        assert!(try_each_master(world, |_, _, _| {}).is_none());
    });
}

#[test]
fn nor_if_the_move_has_ended_before_the_old_owner_is_visited() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        world.obstruct(Fate::Lost, SECOND * 2, |it| {
            it.to == 0 && matches!(it.message, Message::Node(ToNode::Ping { .. }))
        });
        try_each_master(world, |world, node, _| {
            if node == 0 {
                world.run_for(SECOND * 20);
            }
        });
        scan_each_master(world, |_, _, _| {});
    });
}

#[test]
fn nor_if_the_old_owner_has_crashed_and_returned_meanwhile() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        let last = world.nodes().end - 1;
        world.kill(last);
        world.run_for(SECOND * 2);
        world.start(last);
        world.run_for(SECOND * 2);
        world.obstruct(Fate::Lost, SECOND * 2, |it| {
            it.to == 0 && matches!(it.message, Message::Node(ToNode::Ping { .. }))
        });
        try_each_master(world, |_, _, _| {});
    });
}

/// Masters are drained, crash and return, and coordinators die, while maps, pings and their answers are
/// lost. That goes on before a scan, and between its visits. Afterwards a scan must be able to pass.
#[test]
fn no_random_schedule_makes_a_scan_of_each_master_miss_keys_in_silence() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let mut random = fastrand::Rng::with_seed(world.setup.seed);
        let mut was_interrupted = false;
        for _ in 0..3 {
            (0..random.u8(..4)).for_each(|_| disturb(world, &mut random));
            was_interrupted = false;
            let mut met = BTreeSet::new();
            let has_passed = world.nodes().all(|node| {
                let keys = scan_unless_refused(world, node);
                if random.u8(..4) == 0 {
                    disturb(world, &mut random);
                    was_interrupted = true;
                }
                was_interrupted |= keys.is_none();
                keys.map(|keys| met.extend(keys)).is_some()
            });
            if has_passed {
                demand_cold_keys(world, &met);
            }
            world.run_for(SECOND * 70);
        }
        // The last scan may only have paused, so each master that it has not reached may tell it once.
        let errors = usize::from(was_interrupted) * world.nodes().end;
        assert!((0..=errors).any(|_| try_each_master(world, |_, _, _| {}).is_some()));
        world.run_for(SECOND * 70);
        scan_each_master(world, |_, _, _| {});
    });
}

fn disturb(world: &mut World, random: &mut fastrand::Rng) {
    let (node, last) = (random.usize(world.nodes()), world.nodes().end - 1);
    let time = SECOND / 1000 * random.u32(..4000);
    match random.u8(..7) {
        0 | 1 => world.obstruct(Fate::Lost, time * 2, move |it| {
            it.to == node && matches!(it.message, Message::Node(ToNode::Map { .. }))
        }),
        2 => world.obstruct(Fate::Lost, time, move |it| {
            it.to == node && matches!(it.message, Message::Node(ToNode::Ping { .. }))
                || it.from == node
                    && matches!(it.message, Message::Coordinator(ToCoordinator::Pong { .. }))
        }),
        3 => {
            world.operator().drain(last, random.bool());
            world.run_for(time / 4);
        }
        4 | 5 => {
            world.kill(node);
            world.run_for(time);
            world.start(node);
            world.run_for(time / 2);
        }
        _ => {
            world.coordinators().for_each(|it| world.kill(it));
            world.coordinators().for_each(|it| world.start(it));
            world.run_for(time);
        }
    }
}

/// None after any error, or silence.
fn scan_unless_refused(world: &mut World, node: Id) -> Option<Vec<Vec<u8>>> {
    let reply = ask(world, node, "SCAN 0 COUNT 10000").filter(|it| matches!(it, Reply::Array(_)));
    let mut keys = Vec::new();
    (take_keys(&Some(reply?), &mut keys) == "0").then_some(keys)
}

/// The last master crashes and returns, and the first does not hear that it is one of the heirs.
fn return_unheard(world: &mut World) {
    world.run_for(SECOND * 20);
    let last = world.nodes().end - 1;
    world.obstruct(Fate::Lost, SECOND * 10, |it| {
        it.to == 0 && matches!(it.message, Message::Node(ToNode::Map { .. }))
    });
    world.kill(last);
    world.run_for(SECOND * 2);
    world.start(last);
    world.run_for(SECOND * 2);
    world.obstruct(Fate::Lost, SECOND * 2, |it| {
        it.to == 0 && matches!(it.message, Message::Node(ToNode::Ping { .. }))
    });
}

#[test]
fn a_scan_misses_no_slots_of_a_returned_master_at_an_heir_that_hears_no_coordinator() {
    play_with(setup, |world| {
        return_unheard(world);
        try_each_master(world, |_, _, _| {});
    });
}

#[test]
fn nor_if_all_coordinators_have_died_before_that_heir_heard_of_the_crash() {
    play_with(setup, |world| {
        return_unheard(world);
        world.coordinators().for_each(|it| world.kill(it));
        world.run_for(SECOND * 3);
        try_each_master(world, |_, _, _| {});
    });
}

/// The next try must pass, even if the recovery does not end.
#[test]
fn nor_if_the_heir_has_heard_before_the_returned_master_is_visited() {
    for is_stuck in [false, true] {
        play_with(setup, |world| {
            return_unheard(world);
            try_each_master(world, |world, node, _| {
                if node == 0 {
                    if is_stuck {
                        world.obstruct(Fate::Lost, SECOND * 25, |it| {
                            matches!(
                                it.message,
                                Message::Coordinator(ToCoordinator::DropSources { .. })
                            )
                        });
                    }
                    world.run_for(SECOND * 15);
                }
            });
            scan_each_master(world, |_, _, _| {});
        });
    }
}

/// The next coordinator finds no recovery, and so does not know who the heirs were.
#[test]
fn nor_if_the_coordinator_has_died_before_it_told_the_returned_master_of_that_visit() {
    play_with(setup, |world| {
        return_unheard(world);
        try_each_master(world, |world, node, _| {
            if node == 0 {
                let last = world.nodes().end - 1;
                world.obstruct(Fate::Lost, SECOND * 10, move |it| {
                    it.to == last
                        && matches!(
                            it.message,
                            Message::Node(ToNode::Ping { .. } | ToNode::Map { .. })
                        )
                });
                world.run_for(SECOND * 9);
                world.coordinators().for_each(|it| world.kill(it));
                world.run_for(SECOND);
                world.coordinators().for_each(|it| world.start(it));
                world.run_for(SECOND * 5);
            }
        });
        scan_each_master(world, |_, _, _| {});
    });
}

/// The recovery has ended by then. The last master is visited before or after the first is heard.
#[test]
fn nor_if_the_master_returns_before_the_next_coordinator_has_heard_of_the_scan() {
    for pause in [SECOND * 2, SECOND * 6] {
        play_with(setup, |world| {
            world.run_for(SECOND * 20);
            try_each_master(world, |world, node, _| {
                if node == 0 {
                    let last = world.nodes().end - 1;
                    world.kill(last);
                    world.run_for(SECOND * 20);
                    world.coordinators().for_each(|it| world.kill(it));
                    world.obstruct(Fate::Lost, SECOND * 4, |it| {
                        it.to == 0 && matches!(it.message, Message::Node(ToNode::Ping { .. }))
                    });
                    world.coordinators().for_each(|it| world.start(it));
                    world.start(last);
                    world.run_for(pause);
                }
            });
        });
    }
}

/// The last master crashes, and is recovered. It returns under the next coordinator, whose pings to
/// the nodes in `deaf` are lost for 4 s.
fn return_under_the_next_coordinator(world: &mut World, deaf: Vec<Id>) {
    let last = world.nodes().end - 1;
    world.kill(last);
    world.run_for(SECOND * 20);
    world.coordinators().for_each(|it| world.kill(it));
    world.obstruct(Fate::Lost, SECOND * 4, move |it| {
        deaf.contains(&it.to) && matches!(it.message, Message::Node(ToNode::Ping { .. }))
    });
    world.coordinators().for_each(|it| world.start(it));
    world.start(last);
    while ask(world, last, "DBSIZE") != Some(Reply::Integer(0)) {
        world.run_for(SECOND / 1000);
    }
}

#[test]
fn nor_if_that_master_is_visited_before_its_first_ping() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        try_each_master(world, |world, node, _| {
            if node == 0 {
                let last = world.nodes().end - 1;
                return_under_the_next_coordinator(world, vec![0, last]);
            }
        });
        world.run_for(SECOND * 20);
        assert!((0..=world.nodes().end).any(|_| try_each_master(world, |_, _, _| {}).is_some()));
    });
}

#[test]
fn a_node_that_has_just_joined_can_be_scanned_without_a_coordinator() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        return_under_the_next_coordinator(world, vec![0]);
        world.coordinators().for_each(|it| world.kill(it));
        world.run_for(SECOND * 10);
        let last = world.nodes().end - 1;
        let has_passed = (0..3).any(|_| scan(world, last).is_some());
        assert!(has_passed, "the node cannot be scanned");
    });
}

/// A cursor's mark of its log can repeat. Without one, a node takes any cursor for its own.
#[test]
fn a_scan_misses_no_key_although_the_next_log_takes_its_cursor_for_its_own() {
    play_with(setup, |world| {
        let slot = Slot::of(b"t");
        let owner = |world: &World| world.observer.owner(slot).expect("it has an owner");
        let keys = BTreeSet::from_iter((0..60).map(|it| format!("{{t}}{it}")));
        let ask_owner = |world: &mut World, command: &str| ask(world, owner(world), command);
        keys.iter()
            .for_each(|key| drop(ask_owner(world, &format!("SET {key} 1"))));
        let (mut cursor, mut met) = (0, Vec::new());
        for count in [20, 20, 1000] {
            let command = format!("INSLOTS {slot} {slot} SCAN {cursor} MATCH {{t}}* COUNT {count}");
            let next: u64 = take_keys(&ask_owner(world, &command), &mut met)
                .parse()
                .unwrap();
            cursor = next - next % 256;
            for id in [world.active_coordinator(), owner(world)] {
                world.kill(id);
                world.start_after(id, SECOND * 5);
                world.run_for(SECOND * 30);
            }
        }
        met.sort();
        assert!(
            met.iter().eq(keys.iter().map(String::as_bytes)),
            "it met {}",
            met.len()
        );
    });
}

#[test]
fn a_scan_that_pauses_for_long_is_told_of_a_drain_during_its_pause() {
    for (before, after) in [(70, 0), (5, 70)] {
        play_with(setup, |world| {
            scan_again_after(world, |world, node| {
                world.run_for(SECOND * before);
                drain(world, node);
                world.run_for(SECOND * after);
            })
        });
    }
}

#[test]
#[should_panic(expected = "a scan of each master has missed keys")]
fn limit_a_scan_that_leaves_out_a_drained_master_misses_its_keys() {
    play_with(setup, |world| {
        let (last, mut met) = (world.nodes().end - 1, BTreeSet::new());
        for node in 0..last {
            met.extend(scan(world, node).expect("no slot has moved yet"));
        }
        drain(world, last);
        assert_eq!(slots_of(world, last), 0);
        demand_cold_keys(world, &met);
    });
}

#[test]
#[should_panic(expected = "a scan of each master has missed keys")]
fn limit_a_scan_from_the_same_address_as_one_that_was_told_misses_a_drained_masters_keys() {
    play_with(setup, |world| {
        try_each_master(world, |world, node, _| {
            if node + 2 == world.nodes().end {
                drain(world, node + 1);
                assert!(scan(world, node + 1).is_none());
            }
        });
    });
}

#[test]
fn a_scan_that_pauses_for_long_after_another_has_overtaken_it_misses_no_keys() {
    play_with(setup, |world| {
        try_each_master(world, |world, node, _| {
            if node + 2 == world.nodes().end {
                scan_each_master(world, |_, _, _| {});
                world.run_for(SECOND * 70);
                drain(world, node + 1);
            }
        });
    });
}

#[test]
fn a_scan_that_pauses_for_long_misses_no_keys_of_a_master_that_has_restarted() {
    let setup = |seed| Setup {
        rebalance: false,
        ..setup(seed)
    };
    play_with(setup, |world| {
        try_each_master(world, |world, node, _| {
            if node + 2 == world.nodes().end {
                world.run_for(SECOND * 70);
                world.kill(node + 1);
                world.start_after(node + 1, SECOND * 20);
                world.run_for(SECOND * 30);
            }
        });
    });
}

#[test]
fn a_second_scan_that_pauses_for_long_misses_no_keys_of_a_drained_master() {
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        scan_each_master(world, |_, _, _| {});
        try_each_master(world, |world, node, _| {
            if node + 2 == world.nodes().end {
                world.run_for(SECOND * 70);
                drain(world, node + 1);
            }
        });
    });
}

#[test]
fn a_restart_between_whole_scans_costs_no_error() {
    play_with(setup, |world| {
        for victim in [0, world.active_coordinator(), 1] {
            world.run_for(SECOND * 70);
            world.kill(victim);
            world.start_after(victim, SECOND * 5);
            world.run_for(SECOND * 70);
            scan_each_master(world, |_, _, _| {});
        }
    });
}

#[test]
#[should_panic(expected = "a scan of each master has missed keys")]
fn limit_a_scan_that_resumes_long_after_another_was_told_misses_keys() {
    play_with(setup, |world| {
        try_each_master(world, |world, node, _| {
            if node + 2 == world.nodes().end {
                drain(world, node + 1);
                assert!(scan(world, node + 1).is_none());
                world.run_for(SECOND * 100);
            }
        });
    });
}

#[test]
#[should_panic(expected = "the master cannot be scanned")]
fn known_bug_a_master_that_has_lost_slots_refuses_scans_while_all_coordinators_are_down() {
    play_with(setup, |world| {
        move_slots_unheard(world);
        world.coordinators().for_each(|it| world.kill(it));
        world.run_for(SECOND * 60);
        let last = world.nodes().end - 1;
        let has_passed = (0..3).any(|_| scan(world, last).is_some());
        assert!(has_passed, "the master cannot be scanned");
    });
}
