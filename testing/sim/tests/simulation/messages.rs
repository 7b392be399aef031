//! Publish and subscribe across nodes.

use crate::exits::watched;
use crate::races::setup;
use crate::stage::{FOREVER, SECOND, Stage, play_with};
use crate::upgrades::play_before_the_level_is_raised;
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToBackup, ToNode};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const ORDERED: &str = "CLIENT ORDERED ON";

#[test]
fn messages_keep_their_order_and_go_only_to_nodes_that_want_them() {
    play_with(
        |seed| Setup::plain(seed, 12),
        |world| {
            world.run_for(world.setup.timing.resubscription());
            let by_name = subscribe(world, 1, "SUBSCRIBE a b c");
            let by_pattern = subscribe(world, 2, "PSUBSCRIBE [ac]");
            subscribe(world, 3, "SUBSCRIBE other");
            subscribe(world, 4, "PSUBSCRIBE other*");
            let publisher = world.listen(0, "PUBLISH nobody 0");
            for (number, channel) in (1..).zip(["a", "b", "c"].repeat(3)) {
                world.say(publisher, &format!("PUBLISH {channel} {number}"));
            }
            let mut reached = BTreeSet::new();
            world.run_until_sent(SECOND, |packet| {
                if let Message::PubSub(PubSubMessage::Deliver { .. }) = packet.message {
                    reached.insert(packet.to);
                }
                false
            });
            assert_eq!(reached, [1, 2].into());
            expect_messages(world, by_name, 1..=9);
            expect_messages(world, by_pattern, [1, 3, 4, 6, 7, 9]);
        },
    );
}

#[test]
fn a_confirmed_subscription_misses_nothing_although_its_announcement_was_lost() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [_, subscriber, publisher] = cast(world);
        world.obstruct(Fate::Lost, SECOND / 4, is_announcement);
        let listener = subscribe(world, subscriber, "SUBSCRIBE news");
        world.listen(publisher, "PUBLISH news 1");
        // The announcement is renewed, so it does not lapse.
        world.run_for(world.setup.timing.subscription() + SECOND);
        world.listen(publisher, "PUBLISH news 2");
        expect_messages(world, listener, [1, 2]);
    });
}

#[test]
fn no_message_is_lost_with_the_home_of_its_channel() {
    play_with(setup, home_dies_while_messages_flow);
}

/// Its publisher has given it up by then, and has gone on at another node.
#[test]
fn a_message_from_a_node_that_was_declared_dead_does_not_come_after_later_ones() {
    let pause: fn(&mut World, Id) = |world, node| world.pause(node, Step::Receive, SECOND * 3);
    let cut_off: fn(&mut World, Id) = |world, node| {
        let crosses = move |packet: &Packet| (packet.from == node) != (packet.to == node);
        world.obstruct(Fate::Held, SECOND * 3, crosses);
    };
    for fault in [pause, cut_off] {
        play_with(
            |seed| Setup::plain(seed, 6),
            |world| {
                world.run_for(world.setup.timing.resubscription());
                let [home, subscriber, other] = cast(world);
                let listener = subscribe(world, subscriber, "SUBSCRIBE news");
                let publisher = subscribe(world, home, "PING");
                fault(world, home);
                world.run_for(SECOND / 5);
                world.say(publisher, "PUBLISH news 1");
                world.run_for(SECOND * 2);
                world.listen(other, "PUBLISH news 2");
                world.run_for(SECOND * 3);
                expect_messages(world, listener, [2]);
            },
        );
    }
}

/// As when a proxy publishes in a transaction and then alone, or the channel's slot moves.
#[test]
fn ordered_connections_keep_the_order_of_messages_through_two_nodes() {
    play_with(setup, |world| {
        publish_through_two_nodes(world, SECOND / 5, false)
    });
}

#[test]
fn so_they_do_before_the_feature_level_is_raised() {
    play_before_the_level_is_raised(setup, |world| {
        publish_through_two_nodes(world, SECOND / 5, false)
    });
}

#[test]
fn and_while_the_builds_are_mixed() {
    play_with(mixed, |world| {
        publish_through_two_nodes(world, SECOND / 5, false)
    });
}

fn mixed(seed: u64) -> Setup {
    Setup {
        mixed_builds: true,
        ..setup(seed)
    }
}

#[test]
fn a_fence_is_answered_after_the_messages_of_the_connection_that_it_closes() {
    play_with(setup, |world| {
        publish_through_two_nodes(world, SECOND / 5, true)
    });
}

#[test]
fn a_subscriber_is_closed_rather_than_given_a_message_that_was_overtaken() {
    play_with(setup, |world| {
        let listener = delay_first_of_two_messages(world, SECOND * 2, false);
        expect_messages(world, listener, [2]);
        assert!(world.was_hung_up_on(listener));
    });
}

/// The later message is published at the subscriber's own node.
#[test]
fn so_it_is_if_the_nodes_know_each_others_clocks_and_if_the_sender_has_stopped_waiting() {
    for delayed in [1, 2] {
        play_with(setup, |world| {
            world.run_for(world.setup.timing.resubscription());
            let [_, subscriber, other] = cast(world);
            let listener = subscribe(world, subscriber, "SUBSCRIBE news");
            let bystander = subscribe(world, subscriber, "SUBSCRIBE other");
            let [first, second] = [other, subscriber].map(|it| subscribe(world, it, ORDERED));
            publish(world, first, "news 0");
            if delayed == 2 {
                world.obstruct(Fate::Lost, SECOND / 2, is_delivery);
                publish(world, first, "other 0");
            }
            world.obstruct(Fate::Held, SECOND * 4 / 5 / delayed, is_delivery);
            publish(world, first, "news 1");
            publish(world, second, "news 2");
            expect_messages(world, listener, [0, 2]);
            assert!(world.was_hung_up_on(listener) && !world.was_hung_up_on(bystander));
        });
    }
}

#[test]
fn no_subscriber_is_closed_for_messages_side_by_side_or_for_a_late_one_that_nothing_has_passed() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [home, subscriber, other] = cast(world);
        let listener = subscribe(world, subscriber, "SUBSCRIBE news");
        let [first, second] = [other, home].map(|it| subscribe(world, it, ORDERED));
        let is_firsts = move |it: &Packet| it.from == other && is_delivery(it);
        for [early, late] in [[1, 2], [3, 4], [5, 6]] {
            world.obstruct(Fate::Held, SECOND * 2 / 5, is_firsts);
            world.say(first, &format!("PUBLISH news {late}"));
            publish(world, second, &format!("news {early}"));
            world.run_for(SECOND * early);
        }
        world.obstruct(Fate::Held, SECOND * 2, is_firsts);
        publish(world, first, "news 7");
        world.run_for(SECOND * 2);
        expect_messages(world, listener, 1..=7);
        assert!(!world.was_hung_up_on(listener));
    });
}

/// No coordinator runs. The first message is given up during the pause, and arrives after the second.
pub fn receiver_hides_a_pause(world: &mut World) {
    world.run_for(world.setup.timing.resubscription());
    let [home, subscriber, other] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    let [first, second] = [other, home].map(|it| subscribe(world, it, ORDERED));
    publish(world, second, "news 0");
    publish(world, first, "news 1");
    world.coordinators().for_each(|it| world.kill(it));
    let is_firsts = move |it: &Packet| it.from == other && is_delivery(it);
    world.obstruct(Fate::Held, SECOND * 3 / 2, is_firsts);
    world.obstruct(Fate::Lost, SECOND * 3 / 2, |it| {
        matches!(it.message, Message::PubSub(PubSubMessage::Relay { .. }))
    });
    world.freeze(subscriber, FOREVER);
    let began = world.now;
    publish(world, first, "news 2");
    world.run_for(began + SECOND * 5 / 4 - world.now);
    world.resume_unaware(subscriber, SECOND * 5 / 4);
    publish(world, second, "news 3");
    expect_messages(world, listener, [0, 1, 3]);
    assert!(world.was_hung_up_on(listener));
}

#[test]
fn an_overtaken_message_is_found_although_its_receiver_has_hidden_a_pause() {
    play_with(setup, receiver_hides_a_pause);
}

/// The first node's batch has a rival, and nothing more of that node's arrives for a while.
#[test]
fn a_batch_that_nobody_vouches_for_holds_others_up_only_for_a_moment_and_is_sent_again() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [home, subscriber, other] = cast(world);
        let listener = subscribe(world, subscriber, "SUBSCRIBE news");
        let [first, second] = [other, home].map(|it| subscribe(world, it, ORDERED));
        publish(world, first, "news 0");
        publish(world, second, "news 1");
        world.obstruct(Fate::Lost, SECOND * 3 / 10, move |it| {
            it.from == other
                && matches!(content(it), Some(PubSubMessage::Deliver { number: 0, .. }))
        });
        world.say(first, "PUBLISH news 3");
        world.run_for(SECOND / 50);
        publish(world, second, "news 2");
        let is_heard = |world: &World| world.heard(listener).len() == 4;
        assert!(!is_heard(world) && world.run_until(SECOND / 8, is_heard));
        expect_messages(world, listener, 0..=3);
        assert!(!world.was_hung_up_on(listener));
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Informed {
    Home,
    /// It has also heard that the dead node is back.
    HomeOfReturn,
    Publisher,
    /// The first proxy, which answers only when every node has the map.
    FirstProxy,
    /// The first proxy has given up on telling all nodes, and has only let time pass.
    Nobody,
}

/// How long the node tells a proxy to wait.
fn last_delivery(world: &mut World, node: Id) -> Duration {
    let request = world.workload.text(0, "CLUSTER NEXTMAP -1");
    let reply = world.try_at(node, request);
    let Some(Reply::Array(map)) = &reply else {
        panic!("NEXTMAP got {reply:?}");
    };
    let Some(&Reply::Integer(ms)) = map.get(4) else {
        panic!("NEXTMAP got {reply:?}");
    };
    Duration::from_millis(ms as u64)
}

/// A node dies while its last message is delayed, and the next is published at the channel's home.
fn publish_after_a_death(world: &mut World, informed: Informed) {
    let is_home_told = matches!(informed, Informed::Home | Informed::HomeOfReturn);
    world.run_for(world.setup.timing.resubscription());
    let [home, subscriber, other] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    let [first, second] = [other, home].map(|it| subscribe(world, it, ORDERED));
    publish(world, first, "news 0");
    world.obstruct(Fate::Lost, SECOND * 2, move |it| {
        (it.to == subscriber || it.to == home && !is_home_told)
            && matches!(it.message, Message::Node(ToNode::Map { .. }))
    });
    world.obstruct(Fate::Held, SECOND * 3 / 2, move |it| {
        it.from == other && is_delivery(it)
    });
    world.say(first, "PUBLISH news 1");
    assert!(
        world
            .run_until_sent(SECOND, |it| it.from == other && is_delivery(it))
            .is_some()
    );
    world.kill(other);
    assert!(
        world.run_until(SECOND, |world| world.observer.map.up().count()
            < world.setup.nodes)
    );
    world.run_for(SECOND / 50);
    if informed == Informed::HomeOfReturn {
        world.start(other);
        assert!(world.run_until(SECOND / 2, |world| world.observer.log_of(other).is_some()));
        world.run_for(SECOND / 50);
    }
    if informed == Informed::Publisher {
        let version = world.observer.map.version;
        world.say(second, &format!("{ORDERED} {version}"));
        assert!(world.run_until(SECOND, |world| world.heard(second).len() == 2));
    }
    if informed == Informed::FirstProxy {
        let version = world.observer.map.version as i64;
        for node in world.nodes().filter(|&it| it != other) {
            let has_map = (0..100).any(|_| {
                world.run_for(SECOND / 20);
                let request = world.workload.text(0, "CLUSTER NEXTMAP -1");
                matches!(world.try_at(node, request), Some(Reply::Array(map))
                    if matches!(map[0], Reply::Integer(it) if it >= version))
            });
            assert!(has_map);
        }
    }
    if informed == Informed::Nobody {
        let wait = last_delivery(world, home);
        world.run_for(wait);
    }
    publish(world, second, "news 2");
    for _ in 0..100 {
        if world.heard(second).last().unwrap().is_error("TRYAGAIN") {
            world.run_for(SECOND / 20);
            publish(world, second, "news 2");
        }
    }
    world.run_for(SECOND);
    match informed {
        // The publisher has had to wait for longer than the message was delayed.
        Informed::Publisher | Informed::FirstProxy => expect_messages(world, listener, 0..=2),
        _ => expect_messages(world, listener, [0, 2]),
    }
}

#[test]
fn a_dead_nodes_last_message_is_dropped_by_a_node_that_has_no_new_map() {
    play_with(watched, |world| {
        publish_after_a_death(world, Informed::Home)
    });
}

#[test]
fn so_it_is_if_the_dead_node_has_returned_meanwhile() {
    play_with(watched, |world| {
        publish_after_a_death(world, Informed::HomeOfReturn)
    });
}

/// As a proxy does, it names the map, and tries again.
#[test]
fn a_publisher_that_knows_of_the_death_does_not_overtake_it_between_nodes_that_have_no_new_map() {
    play_with(watched, |world| {
        publish_after_a_death(world, Informed::Publisher)
    });
}

#[test]
fn nor_does_one_that_knows_nothing_once_the_first_proxy_has_answered() {
    play_with(watched, |world| {
        publish_after_a_death(world, Informed::FirstProxy)
    });
}

/// As after a script that hides its `PUBLISH`, or whose timeout has passed.
#[test]
fn nor_does_it_once_the_first_proxy_has_waited_out_the_last_delivery() {
    play_with(watched, |world| {
        publish_after_a_death(world, Informed::Nobody)
    });
}

/// It is paused between asking the channel's home and sending, and nobody concerned hears of its death.
pub fn dead_node_sends_after_a_pause(world: &mut World) {
    world.run_for(world.setup.timing.resubscription());
    let [home, subscriber, other] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    let [first, second] = [other, home].map(|it| subscribe(world, it, ORDERED));
    publish(world, first, "news 0");
    let wait = last_delivery(world, home);
    world.obstruct(Fate::Lost, SECOND * 5, move |it| {
        [home, subscriber, other].contains(&it.to)
            && matches!(it.message, Message::Node(ToNode::Map { .. }))
    });
    world.obstruct(Fate::Lost, SECOND * 5, move |it| {
        it.to == other && !matches!(it.message, Message::PubSub(_))
    });
    world.say(first, "PUBLISH news 1");
    let is_question =
        |it: &Packet| matches!(it.message, Message::PubSub(PubSubMessage::Ask { .. }));
    assert!(world.run_until_sent(SECOND, is_question).is_some());
    world.pause(other, Step::Receive, SECOND * 3);
    assert!(
        world.run_until(SECOND * 2, |world| world.observer.map.up().count()
            < world.setup.nodes)
    );
    world.run_for(wait);
    publish(world, second, "news 2");
    world.run_for(SECOND * 3);
    expect_messages(world, listener, [0, 2]);
}

#[test]
fn nor_if_the_dead_node_sends_its_last_message_only_after_a_pause() {
    play_with(setup, dead_node_sends_after_a_pause);
}

#[test]
fn a_silent_subscriber_holds_up_an_ordered_publisher_only_once() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [_, subscriber, node] = cast(world);
        subscribe(world, subscriber, "SUBSCRIBE news");
        let publisher = subscribe(world, node, "CLIENT ORDERED ON");
        world.obstruct(Fate::Lost, FOREVER, is_delivery);
        for answered in 1..=10 {
            world.say(publisher, "PUBLISH news 1");
            let patience = if answered == 1 { SECOND } else { SECOND / 5 };
            assert!(world.run_until(patience, |it| it.heard(publisher).len() > answered));
        }
    });
}

#[test]
fn a_message_has_the_same_stamp_on_every_node() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let listeners = cast(world).map(|node| {
            let listener = subscribe(world, node, "CLIENT ORDERED ON");
            world.say(listener, "SUBSCRIBE news");
            listener
        });
        subscribe(world, cast(world)[1], "SUBSCRIBE other");
        world.run_for(SECOND);
        let publisher = world.listen(cast(world)[0], "PUBLISH news same");
        world.say(publisher, "PUBLISH other 1");
        world.say(publisher, "PUBLISH news same");
        world.run_for(SECOND);
        let heard = listeners.map(|listener| &world.heard(listener)[2..]);
        assert!(matches!(heard[0], [first, second] if first != second));
        assert!(heard[0] == heard[1] && heard[0] == heard[2]);
    });
}

fn publish_through_two_nodes(world: &mut World, delay: Duration, is_fenced: bool) {
    let listener = delay_first_of_two_messages(world, delay, is_fenced);
    expect_messages(world, listener, [1, 2]);
}

/// Returns when the publisher has its answer.
pub fn publish(world: &mut World, publisher: usize, words: &str) {
    let before = world.heard(publisher).len();
    world.say(publisher, &format!("PUBLISH {words}"));
    assert!(world.run_until(SECOND, |world| world.heard(publisher).len() > before));
}

/// The first node's messages are delayed. Message 2 is published at another as soon as the first has
/// answered, on the connection of message 1 or on one that fences it. Returns the subscriber.
fn delay_first_of_two_messages(world: &mut World, delay: Duration, is_fenced: bool) -> usize {
    world.run_for(world.setup.timing.resubscription());
    let [home, subscriber, other] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    let [mut first, second] = [other, home].map(|it| subscribe(world, it, "CLIENT ORDERED ON"));
    world.obstruct(Fate::Held, delay, move |it| {
        it.from == other && is_delivery(it)
    });
    world.say(first, "PUBLISH news 1");
    if is_fenced {
        let mut log = None;
        world.run_until_sent(SECOND, |packet| {
            if let Message::PubSub(PubSubMessage::Deliver { publisher, .. }) = packet.message {
                log = Some(publisher.0);
            }
            log.is_some()
        });
        first = world.listen(other, "PING");
        world.say(first, &format!("CLIENT FENCE proxy 2 {}", log.unwrap()));
    }
    assert!(world.run_until(SECOND, |world| world.heard(first).len() == 2));
    world.say(second, "PUBLISH news 2");
    world.run_for(delay);
    listener
}

#[test]
fn a_script_that_is_never_saved_publishes_nothing() {
    play_with(setup, script_publishes_and_its_master_dies);
}

#[test]
fn a_sharded_subscription_ends_when_its_slot_is_moved_or_recovered() {
    for lose_slot in [World::stop, |world: &mut World, home| {
        world.isolate(&[home], FOREVER)
    }] {
        play_with(
            |seed| Setup::plain(seed, 6),
            |world| {
                let [home, ..] = cast(world);
                let listener = subscribe(world, home, "SSUBSCRIBE news");
                lose_slot(world, home);
                world.run_for(SECOND * 5);
                let bulk = |text: &str| Reply::Bulk(text.into());
                let ended =
                    Reply::Array(vec![bulk("sunsubscribe"), bulk("news"), Reply::Integer(0)]);
                assert_eq!(world.heard(listener)[1..], [ended]);
            },
        );
    }
}

/// The new home is slow to hear of the subscriber.
pub fn home_dies_while_messages_flow(world: &mut World) {
    world.run_for(world.setup.timing.resubscription());
    let [home, subscriber, publisher] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    let publisher = world.listen(publisher, "PING");
    world.obstruct(Fate::Lost, SECOND, is_announcement);
    for number in 0..300 {
        if number == 10 {
            world.cut_power(world.processes[home].machine);
        }
        world.say(publisher, &format!("PUBLISH news {number}"));
        world.run_for(SECOND / 50);
    }
    expect_messages(world, listener, 0..300);
}

pub fn script_publishes_and_its_master_dies(world: &mut World) {
    let key = world.keys(|key| key.kind == KeyKind::Account)[0];
    let master = world.subject_of(key).master;
    let listener = world.listen_to_totals((master + 1) % world.setup.nodes, false);
    world.run_until(SECOND, |world| !world.heard(listener).is_empty());
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.from == master
            && matches!(
                packet.message,
                Message::Backup(ToBackup::Append(_) | ToBackup::Open(_))
            )
    });
    let command = Command::TransferByScript;
    world.begin_at(master, Request { key, command });
    world.run_for(world.setup.timing.audience() * 3 / 2);
    world.kill(master);
    world.heal_network();
    let reader = world.begin(&[world.workload.read(key)]);
    world.finish(reader, SECOND * 20);
    expect_messages(world, listener, []);
}

/// The home of the channel "news", and two other nodes.
pub fn cast(world: &World) -> [Id; 3] {
    let home = world
        .observer
        .owner(Slot::of(b"news"))
        .expect("every slot has an owner");
    [0, 1, 2].map(|offset| (home + offset) % world.setup.nodes)
}

/// Also if it goes through a third node.
pub fn content(packet: &Packet) -> Option<PubSubMessage> {
    match &packet.message {
        Message::PubSub(PubSubMessage::Relay { letter, .. }) => PubSubMessage::from_letter(letter),
        Message::PubSub(message) => Some(message.clone()),
        _ => None,
    }
}

pub fn is_delivery(packet: &Packet) -> bool {
    matches!(content(packet), Some(PubSubMessage::Deliver { .. }))
}

pub fn is_announcement(packet: &Packet) -> bool {
    matches!(content(packet), Some(PubSubMessage::Announce { .. }))
}

/// Returns as soon as the subscription is confirmed.
pub fn subscribe(world: &mut World, node: Id, command: &str) -> usize {
    let listener = world.listen(node, command);
    assert!(world.run_until(SECOND * 2, |world| !world.heard(listener).is_empty()));
    listener
}

pub fn expect_messages(world: &mut World, listener: usize, numbers: impl IntoIterator<Item = u32>) {
    world.run_for(SECOND);
    let messages = world.heard(listener).iter().filter_map(Reply::message);
    let heard: Vec<_> = messages.map(|(_, payload)| payload).collect();
    let expected: Vec<_> = numbers.into_iter().map(|it| it.to_string()).collect();
    if heard != expected {
        Promise::RightAnswers.fail(format!("a subscriber heard {heard:?}, not {expected:?}"));
    }
}

#[test]
fn a_restarted_publisher_learns_of_a_subscriber_that_cannot_reach_the_home() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [home, subscriber, publisher] = cast(world);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            is_announcement(it) && it.to == home
        });
        let listener = subscribe(world, subscriber, "SUBSCRIBE news");
        for number in 1..=3 {
            world.run_for(SECOND * 3);
            world.kill(publisher);
            world.start(publisher);
            world.run_for(world.setup.timing.resubscription() + SECOND);
            world.listen(publisher, &format!("PUBLISH news {number}"));
        }
        expect_messages(world, listener, [1, 2, 3]);
    });
}

#[test]
fn a_subscription_misses_nothing_although_its_node_cannot_reach_the_home() {
    play_with(setup, |world| {
        world.run_for(world.setup.timing.resubscription());
        let [home, subscriber, publisher] = cast(world);
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            is_announcement(it) && it.to == home
        });
        let listener = subscribe(world, subscriber, "SUBSCRIBE news");
        world.listen(publisher, "PUBLISH news 1");
        world.run_for(world.setup.timing.subscription() + SECOND);
        world.listen(publisher, "PUBLISH news 2");
        expect_messages(world, listener, [1, 2]);
    });
}
