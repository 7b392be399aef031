//! The store may lose a commit of which fewer than three machines have heard, and a coordinator then
//! rightly takes over. What those few have made of the commit must do no harm afterwards
//! (rule: store-never-goes-back).

use crate::ends::by_default;
use crate::old_stores::with_one_master;
use crate::on_demand::show;
use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_format::replica::Key;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::{LogId, NodeId};
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet, peer_addr};
use scatterback_sim::world::process::Step;
use scatterback_sim::world::store::Store;
use scatterback_sim::{Promise, Setup, World};
use std::cell::Cell;

/// The node is cut off as it joins, opens head after head on three backups, and dies. Its next log
/// must not be taken to end with one of those.
#[test]
fn the_id_of_a_log_that_the_store_has_forgotten_is_not_used_again() {
    play_with(by_default, |world| {
        let node = world.subject().master;
        world.run_for(SECOND * 2);
        let (old, coordinators) = (world.store.clone(), world.coordinators());
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            coordinators.contains(&it.from) && it.to < coordinators.start && it.to != node
        });
        world.kill(node);
        world.start(node);
        let is_open = move |it: &Packet| {
            it.from == node && matches!(it.message, Message::Backup(ToBackup::Open(_)))
        };
        let misled = [(); 3].map(|()| world.await_sent(is_open).to);
        kill_coordinators(world);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            it.to == node || it.from == node && !(is_open(it) && misled.contains(&it.to))
        });
        world.run_for(SECOND * 3);
        world.kill(node);
        let present = lose_commits(world, old);
        assert!(takes_over(world, present));
        world.run_for(SECOND);
        world.start(node);
        world.run_for(SECOND);

        let owns_a_key = |world: &World| {
            let mut keys = world.workload.keys.iter();
            keys.any(|key| world.observer.owner(key.slot) == Some(node))
        };
        let mut others = Vec::from_iter(
            world
                .nodes()
                .filter(|it| *it != node && !misled.contains(it)),
        );
        // A single slot with keys might go to another node.
        others.sort_by_key(|&giver| {
            world
                .keys(|key| world.observer.owner(key.slot) != Some(giver))
                .len()
        });
        for &giver in &others[..2] {
            world.operator().drain(giver, false);
        }
        world.run_for(SECOND * 3);
        assert!(owns_a_key(world));
        world.kill(node);
        world.run_for(SECOND * 3);
        world.read_keys(|_| true);
    });
}

/// The master is idle, so no write takes the counter to its backups.
#[test]
fn a_min_open_segment_that_only_its_master_was_told_is_not_lost_unnoticed() {
    play_with(with_one_master, |world| {
        let subject = world.subject();
        let (master, left) = (subject.master, subject.backups[0]);
        world.run_for(SECOND * 2);
        let old = world.store.clone();
        world.lose_briefs(master);
        let cut_link = move |it: &Packet| (it.from, it.to) == (master, left);
        world.obstruct(Fate::Lost, FOREVER, cut_link);
        world.await_sent(is_raised);
        kill_coordinators(world);
        let present = std::mem::replace(&mut world.store, old);
        world.run_for(SECOND * 6);
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, SECOND, move |it| {
            it.from == master && coordinators.contains(&it.to)
        });
        takes_over(world, present);
        world.set(subject.key);
        let slow = world.subject_of(subject.key).backups;
        world.obstruct(Fate::Held, SECOND, move |it| {
            let is_inventory = matches!(
                it.message,
                Message::Coordinator(ToCoordinator::Inventory(_))
            );
            is_inventory && slow.contains(&it.from)
        });
        world.kill(master);
        world.run_for(SECOND * 3);
        world.read_keys(|_| true);
    });
}

/// Both sides of a move are paused from when they hear of it until a coordinator has taken over.
#[test]
fn nodes_that_wake_just_after_the_store_has_lost_their_move_lose_no_writes() {
    lose_a_move(Move::sides, |world, lost| {
        world.run_for(SECOND / 100);
        lost.sides().into_iter().for_each(|node| world.resume(node));
    });
}

/// The nodes hear nothing more of the coordinator, so no log is sealed and no map is replaced.
#[test]
fn a_lost_move_is_not_acted_on_before_the_news_of_the_takeover_arrives() {
    lose_a_move(Move::sides, wake_without_coordinators);
}

#[test]
fn a_lost_move_is_not_passed_on_to_a_node_that_has_answered() {
    lose_a_move(|lost| vec![lost.giver], wake_without_coordinators);
}

/// The last coordinator's pings from before the move reach the nodes just after they have confirmed
/// the fence.
#[test]
fn a_late_ping_does_not_lift_a_fence() {
    lose_a_move(Move::sides, |world, lost| {
        lost.ping_all(world, world.store.counter - 1);
        wake_without_coordinators(world, lost);
    });
}

#[test]
fn late_pings_that_are_a_failure_timeout_apart_do_not_lift_a_fence() {
    lose_a_move(Move::sides, |world, lost| {
        let (counter, coordinators) = (world.store.counter - 1, world.coordinators());
        world.obstruct(Fate::Lost, SECOND * 2, move |it| {
            let is_late = matches!(
                it.message,
                Message::Node(ToNode::Ping { map_version, .. }) if map_version == counter
            );
            !is_late && coordinators.contains(&it.from) != coordinators.contains(&it.to)
        });
        for pause in [SECOND * 36 / 100, SECOND / 100] {
            lost.ping_all(world, counter);
            world.run_for(pause);
        }
        lost.sides().into_iter().for_each(|node| world.resume(node));
    });
}

fn wake_without_coordinators(world: &mut World, lost: &Move) {
    let coordinators = world.coordinators();
    world.obstruct(Fate::Lost, SECOND * 2, move |it| {
        coordinators.contains(&it.from) != coordinators.contains(&it.to)
    });
    lost.sides().into_iter().for_each(|node| world.resume(node));
}

#[test]
fn news_of_a_lost_move_that_arrives_during_the_next_takeover_loses_no_writes() {
    tell_late(|_, _| {});
}

/// Each side seems to have it from the other, as if that one had since lost power and forgotten it.
#[test]
fn a_lost_move_that_a_node_passed_on_before_the_next_takeover_loses_no_writes() {
    tell_late(|news, other_side| news.from = other_side);
}

/// The nodes answer the new coordinator, and only then get the last one's message.
fn tell_late(change: fn(&mut Packet, Id)) {
    lose_a_move(
        |_| Vec::new(),
        |world, lost| {
            let coordinators = world.coordinators();
            for (to, other_side) in [(lost.giver, lost.heir), (lost.heir, lost.giver)] {
                let mut news = Box::new(Packet {
                    to,
                    ..lost.news.clone()
                });
                change(&mut news, other_side);
                world.transmit(news);
            }
            world.obstruct(Fate::Held, SECOND / 100, move |it| {
                coordinators.contains(&it.from)
            });
        },
    );
}

#[test]
fn an_answer_that_is_older_than_the_inquiry_does_not_count() {
    answer_late(|world, node| {
        world.await_sent(|it| {
            let is_pong = matches!(it.message, Message::Coordinator(ToCoordinator::Pong { .. }));
            is_pong && it.from == node
        })
    });
}

/// The request is the one by which the node's present log was admitted.
#[test]
fn a_late_request_to_join_does_not_stand_for_an_answer_to_the_inquiry() {
    answer_late(|world, node| {
        let sent = world.await_sent(|it| it.from == node);
        let mut members = world.observer.map.up();
        let member = members.find(|it| it.profile.peer_addr == peer_addr(node));
        let member = member.expect("it is up");
        let join = ToCoordinator::Join {
            disk_since: None,
            profile: member.profile.clone().into(),
            nonce: member.nonce,
            replaces: None,
            counter: 0,
            watch: Box::default(),
            doubt: None,
        };
        let message = join.into();
        Packet { message, ..sent }
    });
}

/// Both sides of a lost move miss the next coordinator's questions, but it gets an earlier message of
/// each. Then they hear of the move.
fn answer_late(earlier: fn(&mut World, Id) -> Packet) {
    play_with(with_one_master, |world| {
        world.run_for(SECOND);
        let answers = Vec::from_iter(world.nodes().map(|node| earlier(world, node)));
        let (lost, old) = Move::begin(world);
        let (sides, counter) = (lost.sides(), old.counter);
        let present = lose_commits(world, old);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            is_inquiry(it) && sides.contains(&it.to)
        });
        world.coordinators().for_each(|id| world.start(id));
        let to = world.await_sent(is_inquiry).from;
        for node in lost.sides() {
            world.transmit(Box::new(Packet {
                to,
                ..answers[node].clone()
            }));
        }
        if !world.run_until(SECOND * 5, |world| world.store.counter > counter) {
            return world.store = present;
        }
        let coordinators = world.coordinators();
        (lost.sides().into_iter()).for_each(|node| lost.tell(world, node));
        world.obstruct(Fate::Held, SECOND / 100, move |it| {
            coordinators.contains(&it.from)
        });
        lost.write_and_crash(world);
    });
}

fn is_inquiry(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Message::Node(ToNode::Ping {
            inquiry: Some(_),
            ..
        })
    )
}

/// The master answers the new coordinator, which then does not hear its request for the same raise.
#[test]
fn a_lost_min_open_segment_that_arrives_after_the_next_takeover_loses_no_writes() {
    play_with(with_one_master, |world| {
        let subject = world.subject();
        let (master, left) = (subject.master, subject.backups[0]);
        world.run_for(SECOND * 2);
        let old = world.store.clone();
        world.lose_briefs(master);
        let cut_link = move |it: &Packet| (it.from, it.to) == (master, left);
        world.obstruct(Fate::Lost, FOREVER, cut_link);
        world.obstruct(Fate::Lost, SECOND * 3, is_raised);
        let news = (world.run_until_sent(SECOND * 2, is_raised)).expect("the head is replaced");
        kill_coordinators(world);
        let present = std::mem::replace(&mut world.store, old);
        world.run_for(SECOND * 6);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            let is_raise = matches!(
                it.message,
                Message::Coordinator(ToCoordinator::RaiseMinOpenSegment { .. })
            );
            is_raise && it.from == master
        });
        takes_over(world, present);
        world.transmit(Box::new(news));
        world.run_for(SECOND / 10);
        let request = world.new_value(subject.key);
        world.try_at(master, request);
        world.obstruct(Fate::Held, SECOND, move |it| {
            let is_inventory = matches!(
                it.message,
                Message::Coordinator(ToCoordinator::Inventory(_))
            );
            is_inventory && it.from != left
        });
        world.kill(master);
        world.run_for(SECOND * 3);
        world.read_keys(|_| true);
    });
}

fn is_raised(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Message::Master(ToMaster::MinOpenSegmentRaised { .. })
    )
}

#[test]
fn an_inquiry_that_no_takeover_has_followed_does_not_hold_up_a_recovery() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let active = world.active_coordinator();
        inquire_in_vain(world);
        world.kill(subject.master);
        let reader = world.begin(&[world.workload.read(subject.key)]);
        assert!(world.finish(reader, SECOND).is_some());
        assert_eq!(world.active_coordinator(), active);
    });
}

/// The active coordinator's pings still reach the node, but it never learns of the node's inquiry.
#[test]
fn a_node_that_must_refuse_the_coordinators_maps_gets_them_from_other_nodes() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let is_idle = |it: &Id| *it != subject.master && !subject.backups.contains(it);
        let node = world.nodes().find(is_idle).expect("there are nine");
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            it.from == node && coordinators.contains(&it.to)
        });
        inquire_in_vain(world);
        let redirection = world.try_get_at(node, subject.key);
        world.kill(subject.master);
        // It asks one node each second, once the coordinator has counted as silent for two.
        world.run_for(SECOND * 6);
        assert_ne!(world.try_get_at(node, subject.key), redirection);
    });
}

/// The nodes have answered an inquiry, of which the standby that takes over has not heard.
#[test]
fn a_takeover_after_an_inquiry_sends_no_node_the_whole_map() {
    play_with(
        |seed| Setup {
            nodes: 24,
            machines: 24,
            ..by_default(seed)
        },
        |world| {
            inquire_in_vain(world);
            world.heal_network();
            world.run_for(SECOND * 2);
            let active = world.active_coordinator();
            let coordinators = world.coordinators();
            world.kill(active);
            let mut whole_maps = 0;
            world.run_until_sent(SECOND * 2, |it| {
                let is_whole = matches!(it.message, Message::Node(ToNode::Map { since: 0, .. }));
                whole_maps += usize::from(is_whole && coordinators.contains(&it.from));
                false
            });
            assert_ne!(world.active_coordinator(), active);
            assert_eq!(whole_maps, 0);
        },
    );
}

/// A standby that does not hear the active coordinator asks all nodes, and dies before it takes over.
fn inquire_in_vain(world: &mut World) {
    let active = world.active_coordinator();
    let standby = (world.coordinators().find(|it| *it != active)).expect("there are three");
    let coordinators = world.coordinators();
    world.kill(standby);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.to == standby && (it.from == active || !coordinators.contains(&it.from))
    });
    world.start(standby);
    world.await_sent(is_inquiry);
    world.run_for(SECOND / 100);
    world.kill(standby);
}

/// The `sleepers` are paused and told of a move, which the store then loses. After a coordinator's
/// takeover and `then`, a moved key is written, and both sides of the move crash.
fn lose_a_move(sleepers: fn(&Move) -> Vec<Id>, then: impl Fn(&mut World, &Move)) {
    let refusals = Cell::new(0);
    play_with(with_one_master, |world| {
        let (lost, old) = Move::begin(world);
        for node in sleepers(&lost) {
            world.pause(node, Step::Receive, FOREVER);
            lost.tell(world, node);
        }
        let present = lose_commits(world, old);
        // Now and then a ping has told another node of the commit.
        if !takes_over(world, present) {
            return refusals.set(refusals.get() + 1);
        }
        then(world, &lost);
        lost.write_and_crash(world);
    });
    assert!(refusals.get() <= 4, "the loss is too often noticed");
}

/// The master misses one standby's question, but answers the standby that takes over.
#[test]
fn a_fence_that_no_takeover_has_followed_is_lifted() {
    play_with(by_default, |world| {
        let subject = world.subject();
        kill_coordinators(world);
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, FOREVER, move |it| match it.message {
            Message::Coordinator(ToCoordinator::Pong { fence, .. }) if fence > 0 => true,
            _ => it.from == subject.master && coordinators.contains(&it.to),
        });
        world.coordinators().for_each(|id| world.start(id));
        world.await_sent(is_fence);
        world.run_for(SECOND / 20);
        kill_coordinators(world);
        world.run_for(SECOND / 20);
        world.end_faults();
        world.run_for(SECOND * 3);
        let request = world.new_value(subject.key);
        assert_eq!(show(world.try_at(subject.master, request).as_ref()), "OK");
        assert_eq!(world.observer.log_of(subject.master), Some(subject.log));
    });
}

/// A standby reaches neither the active coordinator nor the master, and dies before it takes over.
#[test]
fn a_fence_beside_an_active_coordinator_is_lifted() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let active = world.active_coordinator();
        let standby = (world.coordinators().find(|it| *it != active)).expect("there are three");
        world.kill(standby);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            let is_detour = matches!(it.message, Message::Detour(_));
            it.to == standby && (is_detour || [active, subject.master].contains(&it.from))
        });
        world.start(standby);
        world.await_sent(is_fence);
        world.run_for(SECOND / 20);
        world.kill(standby);
        // The active coordinator pings each node once in a heartbeat, and it takes two pings.
        let ack = world.run_until_sent(SECOND * 11 / 10, |it| {
            it.to == subject.master && matches!(it.message, Message::Master(ToMaster::Ack { .. }))
        });
        assert!(ack.is_some(), "the master stays fenced");
        world.run_for(SECOND);
        world.set(subject.key);
        assert_eq!(world.observer.log_of(subject.master), Some(subject.log));
    });
}

/// It answers the question, and then no more. It may hear of a lost commit from the first.
#[test]
fn a_node_that_does_not_confirm_a_fence_is_fenced_too() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let silent = [subject.master, subject.backups[0]];
        kill_coordinators(world);
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            it.from == silent[0] && coordinators.contains(&it.to)
        });
        let counter = world.store.counter;
        world.coordinators().for_each(|id| world.start(id));
        world.await_sent(is_fence);
        world.obstruct(Fate::Lost, FOREVER, move |it| it.from == silent[1]);
        let logs = silent.map(|node| world.observer.log_of(node).expect("it is alive"));
        assert!(world.run_until(SECOND * 5, |world| world.store.counter > counter));
        world.run_for(SECOND / 50);
        assert!(logs.iter().all(|log| world.observer.deaths.contains(log)));
    });
}

#[test]
fn a_log_that_began_in_a_lost_commit_is_not_served_before_the_news_of_the_takeover_arrives() {
    play_with(by_default, |world| {
        let node = world.subject().master;
        world.run_for(SECOND * 2);
        let old = world.store.clone();
        tell_only(world, node);
        admit_and_pause(world, node);
        let present = lose_commits(world, old);
        assert!(takes_over(world, present));
        is_not_served(world, node);
    });
}

/// The next coordinator gets a late copy of the node's request to join, so no node is silent.
#[test]
fn a_log_that_began_in_a_lost_commit_is_not_served_if_its_node_seems_to_be_joining() {
    play_with(by_default, |world| {
        let node = world.subject().master;
        world.run_for(SECOND * 2);
        let old = world.store.clone();
        let counter = old.counter;
        tell_only(world, node);
        let join = admit_and_pause(world, node);
        lose_commits(world, old);
        world.coordinators().for_each(|id| world.start(id));
        let to = world.await_sent(is_inquiry).from;
        world.transmit(Box::new(Packet { to, ..join }));
        assert!(world.run_until(SECOND * 5, |world| world.store.counter > counter));
        is_not_served(world, node);
    });
}

/// The lost commits include a takeover, which has skipped ids.
#[test]
fn a_log_that_began_after_a_lost_takeover_is_not_served() {
    play_with(by_default, |world| {
        let node = world.subject().master;
        world.run_for(SECOND * 2);
        kill_coordinators(world);
        let (old, old_map) = (world.store.clone(), world.observer.map.clone());
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            coordinators.contains(&it.from)
                && it.to < coordinators.start
                && it.to != node
                && !is_inquiry(it)
                || it.from == node && it.to < coordinators.start
        });
        assert!(takes_over(world, old.clone()));
        admit_and_pause(world, node);
        let present = lose_commits(world, old);
        // The observer would take the next maps for those that it has seen.
        world.observer.map = old_map;
        assert!(takes_over(world, present));
        // Ids above the skipped ones are now in use.
        let other = world
            .nodes()
            .find(|it| *it != node)
            .expect("there are nine");
        world.kill(other);
        world.start(other);
        world.run_for(SECOND);
        is_not_served(world, node);
    });
}

/// For all that the coordinator can tell, the node has written under an assignment that the store has
/// lost, whose id will be given out again. Its requests to join are lost, so only the takeover can end
/// its log.
#[test]
fn a_log_whose_node_may_have_forgotten_a_lost_assignment_dies_with_the_takeover() {
    play_with(by_default, |world| {
        let subject = world.subject();
        world.cut_power(subject.master);
        let present = lose_commits(world, world.store.clone());
        world.obstruct(Fate::Lost, SECOND * 6, |it| {
            matches!(it.message, Message::Coordinator(ToCoordinator::Join { .. }))
        });
        world.start(subject.master);
        world.run_for(SECOND / 2);
        assert!(takes_over(world, present));
        world.await_sent(|it| matches!(it.message, Message::Node(ToNode::Map { .. })));
        assert!(world.observer.deaths.contains(&subject.log));
    });
}

/// No other node hears the coordinators or this one.
fn tell_only(world: &mut World, node: Id) {
    let coordinators = world.coordinators();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        coordinators.contains(&it.from) && it.to < coordinators.start && it.to != node
            || it.from == node && it.to < coordinators.start
    });
}

/// The node restarts, and is paused as it opens its first head. Returns its request to join.
fn admit_and_pause(world: &mut World, node: Id) -> Packet {
    world.kill(node);
    world.start(node);
    let join = world
        .await_sent(|it| matches!(it.message, Message::Coordinator(ToCoordinator::Join { .. })));
    world.await_sent(|it| {
        it.from == node && matches!(it.message, Message::Backup(ToBackup::Open(_)))
    });
    world.pause(node, Step::Receive, FOREVER);
    join
}

/// The node wakes before any news of the takeover has arrived.
fn is_not_served(world: &mut World, node: Id) {
    let coordinators = world.coordinators();
    world.obstruct(Fate::Lost, SECOND, move |it| {
        coordinators.contains(&it.from) != coordinators.contains(&it.to)
            || (it.to == node || it.from == node) && matches!(it.message, Message::Node(_))
    });
    world.resume(node);
    let answer = world.run_until_sent(SECOND / 2, |it| {
        it.to == node && matches!(it.message, Message::Master(ToMaster::Ack { .. }))
    });
    assert!(answer.is_none(), "a backup serves the lost log");
    // Its counter would still show that the store is old.
    world.kill(node);
    world.run_for(SECOND * 3);
}

/// The backups are told to free a dead log, but no node hears of the commits that allow it. The store
/// loses those, and a new owner that has its own copies of that log dies.
#[test]
fn a_log_that_was_retired_in_a_lost_commit_is_not_needed_again() {
    play_with(by_default, |world| {
        let subject = world.subject();
        world.obstruct(Fate::Lost, SECOND * 5, |it| {
            matches!(
                it.message,
                Message::Coordinator(ToCoordinator::DropSources { .. })
            )
        });
        world.kill(subject.master);
        world.run_for(SECOND * 5);
        let old = world.store.clone();
        let heir = world.subject_of(subject.key).master;
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(
                it.message,
                Message::Node(ToNode::Map { .. } | ToNode::Ping { .. })
            )
        });
        world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::Retired { .. })));
        world.run_for(SECOND / 1000);
        let present = lose_commits(world, old);
        world.kill(heir);
        takes_over(world, present);
        world.run_for(SECOND * 5);
        let status = world.operator().status().expect("a coordinator is active");
        assert!(
            status.incomplete.is_empty(),
            "the freed log is needed again"
        );
    });
}

/// The order to free the dead log arrives only after the store has lost the commits that allow it.
#[test]
fn a_lost_retirement_that_arrives_after_the_next_takeover_frees_nothing() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let keep_sources = |world: &mut World| {
            world.obstruct(Fate::Lost, SECOND * 5, |it| {
                matches!(
                    it.message,
                    Message::Coordinator(ToCoordinator::DropSources { .. })
                )
            })
        };
        keep_sources(world);
        world.kill(subject.master);
        world.run_for(SECOND * 5);
        let old = world.store.clone();
        world.obstruct(Fate::Lost, FOREVER, |it| {
            is_retirement(it)
                || matches!(
                    it.message,
                    Message::Node(ToNode::Map { .. } | ToNode::Ping { .. })
                )
        });
        let late = world.await_sent(is_retirement);
        let present = lose_commits(world, old);
        keep_sources(world);
        assert!(takes_over(world, present));
        world.run_for(SECOND);
        let replicas = replicas_of(world, subject.log);
        for to in world.nodes() {
            world.transmit(Box::new(Packet { to, ..late.clone() }));
        }
        world.run_for(SECOND);
        assert!(replicas > 0 && replicas_of(world, subject.log) >= replicas);
    });
}

/// The coordinator learns of the inquiry only when the backups have refused its order.
#[test]
fn a_dead_log_is_freed_after_an_inquiry_that_no_takeover_has_followed() {
    play_with(by_default, |world| {
        let subject = world.subject();
        world.obstruct(Fate::Held, FOREVER, is_retirement);
        world.kill(subject.master);
        world.await_sent(is_retirement);
        inquire_in_vain(world);
        world.heal_network();
        world.run_for(SECOND / 100);
        assert!(replicas_of(world, subject.log) > 0);
        world.run_for(SECOND * 15);
        assert_eq!(replicas_of(world, subject.log), 0);
    });
}

fn is_retirement(packet: &Packet) -> bool {
    matches!(packet.message, Message::Backup(ToBackup::Retired { .. }))
}

fn replicas_of(world: &World, log: LogId) -> usize {
    let count = |node| {
        let disk = world.copy_disk(node);
        let keys = disk.files().filter_map(|it| Key::from_file_name(it.0));
        keys.filter(|it| it.log == log).count()
    };
    world.nodes().map(count).sum()
}

/// The nodes start last, so the coordinators hear their requests to join before any answer to a ping.
#[test]
fn a_blackout_fences_only_the_nodes_that_stay_away() {
    for absent in [0, 1] {
        play_with(by_default, |world| {
            world.run_for(SECOND * 2);
            world.everyone().for_each(|id| world.kill(id));
            world.coordinators().for_each(|id| world.start(id));
            world.run_for(SECOND);
            world.nodes().skip(absent).for_each(|id| world.start(id));
            let mut fenced = 0;
            world.run_until_sent(SECOND, |it| {
                if let Message::Node(ToNode::Ping {
                    fence: Some(fence), ..
                }) = &it.message
                {
                    fenced = fenced.max(fence.silent.len());
                }
                false
            });
            assert_eq!(fenced, absent);
        });
    }
}

fn is_fence(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Message::Node(ToNode::Ping { fence: Some(_), .. })
    )
}

/// A move that the store has recorded, and of which no node has heard.
struct Move {
    giver: Id,
    heir: Id,
    key: usize,
    news: Packet,
}

impl Move {
    /// Kills the coordinators. Also returns the store as it was before the move.
    fn begin(world: &mut World) -> (Move, Store) {
        let subject = world.subject();
        world.run_for(SECOND * 2);
        let giver = subject.master;
        world.operator().drain(giver, false);
        let mut old = world.store.clone();
        let is_move = |it: &Packet| match &it.message {
            Message::Node(ToNode::Map { changes, .. }) => {
                scatterback_protocol::map::packing::unpack(changes).is_some_and(|it| {
                    it.iter()
                        .any(|it| matches!(it, MapChange::Assignment(it) if !it.sources.is_empty()))
                })
            }
            _ => false,
        };
        // Each write to the store takes longer than one of these steps.
        let mut last = old.clone();
        // The same commit may raise other masters' min open segments, which would tell them of it.
        world.obstruct(Fate::Lost, FOREVER, move |it| is_move(it) || is_raised(it));
        let deadline = world.now + SECOND * 5;
        let news = loop {
            assert!(world.now < deadline, "no move begins");
            let sent = world.run_until_sent(SECOND / 50_000, is_move);
            if world.store.counter != last.counter {
                old = std::mem::replace(&mut last, world.store.clone());
            }
            if let Some(packet) = sent {
                break packet;
            }
        };
        let moving = (world.observer.map.assignments()).filter(|it| !it.sources.is_empty());
        let moving = Vec::from_iter(moving.map(|it| it.slots));
        let mut keys = [KeyKind::Cold, KeyKind::String]
            .into_iter()
            .flat_map(|kind| {
                let world = &*world;
                (moving.iter())
                    .flat_map(move |it| world.keys(|key| key.kind == kind && it.contains(key.slot)))
            });
        let key = keys.next().expect("a key is being moved");
        let slot = world.workload.keys[key].slot;
        let heir = world.observer.owner(slot).expect("it is alive");
        kill_coordinators(world);
        world.heal_network();
        (
            Move {
                giver,
                heir,
                key,
                news,
            },
            old,
        )
    }

    fn tell(&self, world: &mut World, to: Id) {
        world.transmit(Box::new(Packet {
            to,
            ..self.news.clone()
        }));
    }

    /// Sends each node a ping that the last coordinator could have sent just before the move, at `counter`.
    fn ping_all(&self, world: &mut World, counter: u64) {
        let mut news = self.news.clone();
        news.message = Message::Node(ToNode::Ping {
            node: NodeId(0),
            counter,
            map_version: counter,
            growth_limit: None,
            can_record: true,
            grown_bytes_max: None,
            walked_since: None,
            can_tell_time: true,
            heirs: Some(Box::default()),
            copied_as_of: 0,
            heard_ms: None,
            postmark: None,
            pace_ppm: None,
            clock: None,
            fence: None,
            inquiry: None,
            heard_inquiry: *news.message.heard_inquiry().expect("it is a map"),
        });
        for to in world.nodes() {
            world.transmit(Box::new(Packet { to, ..news.clone() }));
        }
    }

    fn sides(&self) -> Vec<Id> {
        vec![self.giver, self.heir]
    }

    fn write_and_crash(&self, world: &mut World) {
        let (giver, heir, key) = (self.giver, self.heir, self.key);
        world.run_for(SECOND / 5);
        world.forfeit(key);
        let request = world.new_value(key);
        let is_saved = show(world.try_at(heir, request).as_ref()) == "OK";
        let written = world.try_get_at(heir, key);
        world.kill(giver);
        world.kill(heir);
        let reader = world.begin(&[world.workload.read(key)]);
        if is_saved && world.finish(reader, SECOND * 20) != written {
            Promise::RightAnswers.fail("a write under the lost move is gone");
        }
    }
}

/// All coordinators stop, and the store is down for long enough to come back as `old`. Returns the
/// store as it should be.
fn lose_commits(world: &mut World, old: Store) -> Store {
    kill_coordinators(world);
    world.run_for(SECOND * 6);
    world.heal_network();
    std::mem::replace(&mut world.store, old)
}

/// Starts the coordinators. If they refuse the store, it is put right.
fn takes_over(world: &mut World, present: Store) -> bool {
    let counter = world.store.counter;
    world.coordinators().for_each(|id| world.start(id));
    let is_accepted = world.run_until(SECOND * 5, |world| world.store.counter > counter);
    if !is_accepted {
        world.store = present;
    }
    is_accepted
}

fn kill_coordinators(world: &mut World) {
    world.coordinators().for_each(|id| world.kill(id));
}
