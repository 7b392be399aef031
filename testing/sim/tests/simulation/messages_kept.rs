//! A subscriber gets every confirmed message, once and in order, or is closed.

use crate::messages::{
    cast, content, expect_messages, is_announcement, is_delivery, publish, subscribe,
};
use crate::stage::{FOREVER, SECOND, Stage, play_with};
use crate::woken::{put_to_sleep, wake};
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::{Id, WALL_ORIGIN_MS};
use scatterback_sim::{
    Promise, Setup, World, amid_messages, feeds_of_a_channel, one_fault_after_another,
};

pub fn setup(seed: u64) -> Setup {
    Setup::plain(seed, 6)
}

pub fn script_for(mutant: Mutant) -> fn(&mut World) {
    match mutant {
        Mutant::NoIntroduction => publisher_has_not_heard_of_the_subscribers_node,
        Mutant::EpochSettlesAtOnce => slots_return_from_one_heir_after_another,
        Mutant::ConfirmWithoutLease => dead_nodes_confirm_to_each_other,
        Mutant::ConfirmBeforeDelivery => publishers_node_dies_after_its_answer,
        Mutant::BatchesAreSentOnce => link_is_cut,
        Mutant::BatchesSkipGaps => one_batch_is_lost,
        Mutant::NoWitnesses => publishers_node_dies_while_the_subscribers_is_out_of_reach,
        Mutant::WitnessesNeverDie => publisher_is_cut_off_with_its_witnesses,
        Mutant::DeadNodeKeepsSubscribers => subscribers_node_is_wrongly_declared_dead,
        Mutant::ReceiptLacksMessages => |world| script_is_answered_by_an_heir(world, false, 1),
        Mutant::ResentMessagesRepeat => |world| script_is_answered_by_an_heir(world, true, 1),
        Mutant::ResentMessagesComeLate => script_is_sent_again_long_after_a_later_one,
        Mutant::LeavingAsksNobody => {
            |world| subscriber_leaves_behind_a_late_message(world, "UNSUBSCRIBE")
        }
        Mutant::OneFeed => one_fault_after_another,
        Mutant::NewFeedCountsAtOnce => |world| feeds_change_while_messages_are_late(world, true),
        Mutant::NewFeedPassesOld => |world| feeds_change_while_messages_are_late(world, false),
        _ => unreachable!("it is not about messages"),
    }
}

/// A subscriber of "news", its node, and a node that is neither that nor the channel's home.
fn begin(world: &mut World) -> (usize, Id, Id) {
    world.run_for(world.setup.timing.resubscription());
    let [_, subscriber, other] = cast(world);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    (listener, subscriber, other)
}

/// Returns when it is confirmed, which must be within the timeout that the manual gives direct clients.
fn publish_at(world: &mut World, node: Id, number: u32) {
    let publisher = world.listen(node, &format!("PUBLISH news {number}"));
    if !world.run_until(SECOND / 4, |world| !world.heard(publisher).is_empty()) {
        Promise::Recovery.fail("a direct publisher has waited for too long");
    }
    assert!(matches!(world.heard(publisher), [Reply::Integer(_)]));
}

fn expect_closed(world: &mut World, listener: usize) {
    if !world.run_until(SECOND * 2, |world| world.was_hung_up_on(listener)) {
        Promise::RightAnswers.fail("the subscriber was neither given its message nor closed");
    }
}

fn link_is_cut(world: &mut World) {
    let (listener, subscriber, other) = begin(world);
    world.obstruct(Fate::Lost, SECOND * 3, move |it| {
        (it.from, it.to) == (other, subscriber) && matches!(it.message, Message::PubSub(_))
    });
    for number in [1, 2] {
        publish_at(world, other, number);
        expect_messages(world, listener, 1..=number);
        world.run_for(SECOND * 9);
    }
    assert!(!world.was_hung_up_on(listener));
}

#[test]
fn messages_go_round_a_cut_link() {
    play_with(setup, link_is_cut);
}

fn one_batch_is_lost(world: &mut World) {
    let (listener, _, other) = begin(world);
    let publisher = subscribe(world, other, "PUBLISH news 0");
    world.obstruct(Fate::Lost, SECOND / 200, is_delivery);
    for number in 1..=3 {
        world.say(publisher, &format!("PUBLISH news {number}"));
        world.run_for(SECOND / 150);
    }
    expect_messages(world, listener, 0..=3);
}

#[test]
fn no_batch_passes_one_that_was_lost() {
    play_with(setup, one_batch_is_lost);
}

#[test]
fn a_node_that_nobody_could_reach_gets_its_messages_afterwards() {
    play_with(setup, |world| {
        let (listener, _, other) = begin(world);
        world.obstruct(Fate::Lost, SECOND * 5, is_delivery);
        (1..=20).for_each(|number| publish_at(world, other, number));
        world.run_for(SECOND * 5);
        expect_messages(world, listener, 1..=20);
    });
}

/// Witnesses have stood in for its node, and a node that has nothing to do with it answers no roll call.
fn subscriber_leaves_behind_a_late_message(world: &mut World, command: &str) {
    let (listener, subscriber, other) = begin(world);
    let silent = world.nodes().find(|it| !cast(world).contains(it));
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        Some(it.from) == silent && matches!(it.message, Message::PubSub(_))
    });
    world.obstruct(Fate::Held, SECOND / 2, move |it| {
        it.to != other && is_delivery(it)
    });
    let late = subscribe(world, subscriber, "SUBSCRIBE news");
    publish_at(world, other, 1);
    world.say(late, command);
    world.run_for(SECOND * 9 / 10);
    expect_messages(world, listener, [1]);
    if !matches!(world.heard(late), [_, message, _] if message.message().is_some()) {
        Promise::RightAnswers.fail(format!("it has heard {:?}", world.heard(late)));
    }
}

#[test]
fn a_subscriber_gets_the_confirmed_messages_that_are_on_their_way_before_it_leaves() {
    for command in ["UNSUBSCRIBE", "RESET", "QUIT"] {
        play_with(setup, |world| {
            subscriber_leaves_behind_a_late_message(world, command)
        });
    }
}

#[test]
fn a_subscriber_that_leaves_is_closed_if_its_confirmed_message_does_not_come() {
    play_with(setup, |world| {
        let (listener, _, other) = begin(world);
        world.obstruct(Fate::Lost, FOREVER, is_delivery);
        publish_at(world, other, 1);
        world.say(listener, "UNSUBSCRIBE");
        expect_closed(world, listener);
        assert_eq!(world.heard(listener).len(), 1);
    });
}

#[test]
fn a_pipeline_of_unsubscriptions_does_not_wait_for_two_silent_nodes() {
    play_with(setup, |world| {
        let (listener, subscriber, _) = begin(world);
        let silent = Vec::from_iter(world.nodes().filter(|&it| it != subscriber).take(2));
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            silent.contains(&it.from) && matches!(it.message, Message::PubSub(_))
        });
        (0..500).for_each(|it| world.say(listener, &format!("UNSUBSCRIBE other{it}")));
        assert!(world.run_until(SECOND / 4, |it| it.heard(listener).len() == 501));
    });
}

fn publishers_node_dies_after_its_answer(world: &mut World) {
    let (listener, _, other) = begin(world);
    world.obstruct(Fate::Held, SECOND / 20, |it| {
        matches!(it.message, Message::PubSub(PubSubMessage::Answer { .. }))
    });
    publish_at(world, other, 1);
    world.kill(other);
    expect_messages(world, listener, [1]);
}

#[test]
fn a_confirmed_message_outlives_its_publishers_node() {
    play_with(setup, publishers_node_dies_after_its_answer);
}

fn publishers_node_dies_while_the_subscribers_is_out_of_reach(world: &mut World) {
    let (listener, _, other) = begin(world);
    world.obstruct(Fate::Lost, FOREVER, is_delivery);
    publish_at(world, other, 1);
    world.kill(other);
    expect_closed(world, listener);
}

#[test]
fn witnesses_have_the_subscribers_of_a_dead_nodes_undelivered_message_closed() {
    play_with(
        setup,
        publishers_node_dies_while_the_subscribers_is_out_of_reach,
    );
}

/// Returns the subscriber and the publisher's connection, once the island is dead.
fn publish_on_an_island(world: &mut World, island: &[Id], subscriber: Id) -> [usize; 2] {
    let listener = subscribe(world, subscriber, "PSUBSCRIBE *");
    let channel = (0..)
        .map(|it| format!("c{it}"))
        .find(|it| world.observer.owner(Slot::of(it.as_bytes())) == Some(island[0]));
    let (channel, log) = (channel.unwrap(), world.observer.log_of(island[0]).unwrap());
    let publisher = subscribe(world, island[0], &format!("PUBLISH {channel} 0"));
    world.run_for(SECOND);
    world.isolate(island, FOREVER);
    world.say(publisher, &format!("PUBLISH {channel} 1"));
    world.await_death(log);
    world.run_for(SECOND);
    [listener, publisher]
}

/// It still has its lease when they stand in.
fn publisher_is_cut_off_with_its_witnesses(world: &mut World) {
    let [listener, publisher] = publish_on_an_island(world, &[0, 1, 2], 3);
    assert_eq!(world.heard(publisher).len(), 2);
    expect_closed(world, listener);
}

#[test]
fn all_subscribers_are_closed_if_a_publisher_may_have_died_with_its_witnesses() {
    play_with(setup, publisher_is_cut_off_with_its_witnesses);
}

#[test]
fn a_rack_has_no_witnesses_of_its_own_so_its_loss_closes_nobody() {
    let in_racks = |seed| Setup {
        racks: Some(4),
        ..Setup::plain(seed, 12)
    };
    play_with(in_racks, |world| {
        let [listener, publisher] = publish_on_an_island(world, &[0, 4, 8], 3);
        assert!(world.heard(publisher).len() == 1 && !world.was_hung_up_on(listener));
    });
}

#[test]
fn witnesses_that_restart_are_replaced() {
    play_with(setup, |world| {
        let (listener, subscriber, other) = begin(world);
        world.obstruct(Fate::Lost, FOREVER, is_delivery);
        publish_at(world, other, 1);
        for node in world.nodes().filter(|it| ![subscriber, other].contains(it)) {
            world.kill(node);
            world.start(node);
            world.run_for(SECOND * 3);
        }
        assert!(!world.was_hung_up_on(listener));
        world.kill(other);
        expect_closed(world, listener);
    });
}

/// Together the messages are more than a node may queue.
#[test]
fn a_node_out_of_reach_stops_no_publisher_and_has_its_subscribers_closed() {
    let result = scatterback_sim::run_script(setup(1), |world| {
        world.operator().await_service();
        let (listener, _, other) = begin(world);
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(
                it.message,
                Message::PubSub(PubSubMessage::Deliver { .. } | PubSubMessage::Relay { .. })
            )
        });
        let (publisher, payload) = (subscribe(world, other, "PING"), vec![b'x'; 1 << 20]);
        for count in 2..80 {
            world.say_words(publisher, &[b"PUBLISH", b"news", &payload]);
            assert!(world.run_until(SECOND, |it| it.heard(publisher).len() == count));
            assert_eq!(world.heard(publisher).last(), Some(&Reply::Integer(0)));
            world.run_for(SECOND / 10);
        }
        world.heal_network();
        expect_closed(world, listener);
        assert_eq!(world.heard(listener).len(), 1);
    });
    result.unwrap_or_else(|failure| panic!("{failure}"));
}

fn publisher_has_not_heard_of_the_subscribers_node(world: &mut World) {
    let (_, subscriber, other) = begin(world);
    world.kill(subscriber);
    world.run_for(SECOND * 5);
    // The home and the publisher's node then have nothing more to ask.
    publish_at(world, other, 0);
    world.run_for(SECOND);
    world.obstruct(Fate::Lost, SECOND * 5, move |it| {
        it.to == other && matches!(it.message, Message::Node(ToNode::Map { .. }))
    });
    world.start(subscriber);
    world.run_for(SECOND);
    let listener = subscribe(world, subscriber, "SUBSCRIBE news");
    publish_at(world, other, 1);
    expect_messages(world, listener, [1]);
}

#[test]
fn a_subscriber_at_a_node_that_has_just_joined_misses_nothing() {
    play_with(setup, publisher_has_not_heard_of_the_subscribers_node);
}

#[test]
fn a_new_home_does_not_rely_on_time_to_hear_of_its_subscribers() {
    play_with(setup, |world| {
        let (listener, subscriber, other) = begin(world);
        world.obstruct(Fate::Lost, SECOND * 12, move |it| {
            it.to == subscriber && matches!(it.message, Message::Node(ToNode::Map { .. }))
        });
        let [home, ..] = cast(world);
        world.operator().drain(home, false);
        for number in 1..=10 {
            publish_at(world, other, number);
            world.run_for(SECOND);
        }
        assert_ne!(cast(world)[0], home);
        expect_messages(world, listener, 1..=10);
        world.operator().drain(home, true);
    });
}

#[test]
fn a_subscriber_that_a_silent_node_had_not_heard_of_is_closed_when_it_has() {
    play_with(setup, |world| {
        let (_, subscriber, other) = begin(world);
        publish_at(world, other, 0);
        world.run_for(SECOND);
        world.obstruct(Fate::Lost, SECOND * 3, move |it| {
            it.to == other && is_announcement(it)
        });
        let listener = subscribe(world, subscriber, "PSUBSCRIBE else*");
        subscribe(world, other, "PUBLISH elsewhere 1");
        world.run_for(SECOND * 2);
        expect_closed(world, listener);
    });
}

/// The publisher's node is dead, and has never heard of the subscriber's. The others have no news of either.
fn dead_nodes_confirm_to_each_other(world: &mut World) {
    let (_, subscriber, other) = begin(world);
    world.kill(subscriber);
    world.run_for(SECOND * 3);
    let log = world.observer.log_of(other).unwrap();
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::PubSub(_) => [it.from, it.to] == [subscriber, other],
        Message::Node(ToNode::Map { .. }) if it.to != subscriber => true,
        _ => (it.from == other) != (it.to == other),
    });
    world.await_death(log);
    world.start(subscriber);
    world.run_for(SECOND * 2);
    let listener = subscribe(world, subscriber, "PSUBSCRIBE else*");
    let publisher = world.listen(other, "PUBLISH elsewhere 1");
    world.run_for(SECOND * 2);
    if let [Reply::Integer(_)] = world.heard(publisher) {
        expect_messages(world, listener, [1]);
    }
    assert!(world.heard(publisher)[0].is_error("TRYAGAIN"));
}

#[test]
fn a_dead_node_confirms_no_message_although_nodes_with_old_maps_take_it() {
    play_with(setup, dead_nodes_confirm_to_each_other);
}

fn subscribers_node_is_wrongly_declared_dead(world: &mut World) {
    let (listener, subscriber, other) = begin(world);
    let log = world.observer.log_of(subscriber).unwrap();
    world.freeze(subscriber, SECOND * 2);
    world.await_death(log);
    world.run_for(SECOND / 2);
    publish_at(world, other, 1);
    world.run_for(SECOND * 2);
    expect_closed(world, listener);
}

#[test]
fn a_node_that_was_declared_dead_closes_its_subscribers() {
    play_with(setup, subscribers_node_is_wrongly_declared_dead);
}

#[test]
fn so_does_one_that_stays_cut_off() {
    play_with(setup, |world| {
        let (listener, subscriber, other) = begin(world);
        world.isolate(&[subscriber], FOREVER);
        world.run_for(SECOND);
        publish_at(world, other, 1);
        expect_closed(world, listener);
    });
}

/// The master of the key "n", and a subscriber of "news" at another node.
fn begin_with_script(world: &mut World) -> (Id, usize) {
    let master = world.observer.owner(Slot::of(b"n")).unwrap();
    let listener = subscribe(world, (master + 1) % world.setup.nodes, "SUBSCRIBE news");
    (master, listener)
}

/// It publishes the count, with so much padding, on the client's first request.
fn send_script(world: &mut World, client: &str, padding: usize) -> usize {
    let script = "local n = redis.call('INCR', 'n') redis.call('PUBLISH', 'news', n .. string.rep(' ', ARGV[1])) return n";
    let (sent, padding) = (WALL_ORIGIN_MS.to_string(), padding.to_string());
    let words = [
        "ONCE", client, "1", "0", &sent, "EVAL", script, "1", "n", &padding,
    ];
    let node = world.observer.owner(Slot::of(b"n")).unwrap();
    let sender = subscribe(world, node, "CLIENT ORDERED ON");
    world.say_words(sender, &words.map(str::as_bytes));
    sender
}

fn expect_reply(world: &mut World, sender: usize, count: i64) {
    world.run_until(SECOND * 2, |it| it.heard(sender).len() == 2);
    assert_eq!(world.heard(sender)[1..], [Reply::Integer(count)]);
}

/// The scripts are saved, and their master dies before it has answered. Returns when its heir serves the key.
fn lose_scripts(
    world: &mut World,
    master: Id,
    (clients, padding): (u32, usize),
    are_delivered: bool,
) {
    world.obstruct(Fate::Lost, FOREVER, move |it| match content(it) {
        Some(PubSubMessage::Deliver { .. }) => it.from == master && !are_delivered,
        Some(PubSubMessage::Delivered { number, .. }) => it.to == master && number > 0,
        _ => false,
    });
    for client in 1..=clients {
        send_script(world, &format!("c{client}"), padding);
        world.run_for(SECOND / 50);
    }
    world.kill(master);
    let has_heir = |it: &World| {
        it.observer
            .owner(Slot::of(b"n"))
            .is_some_and(|it| it != master)
    };
    assert!(world.run_until(SECOND * 2, has_heir));
    world.run_for(SECOND / 5);
}

/// The repeats come in the reverse order, and behind a new request.
fn script_is_answered_by_an_heir(world: &mut World, was_delivered: bool, clients: u32) {
    let (master, listener) = begin_with_script(world);
    lose_scripts(world, master, (clients, 0), was_delivered);
    let senders = Vec::from_iter(
        (1..=clients + 1)
            .rev()
            .map(|it| (send_script(world, &format!("c{it}"), 0), it)),
    );
    (senders.into_iter()).for_each(|(sender, count)| expect_reply(world, sender, count.into()));
    let again = send_script(world, "c1", 0);
    expect_reply(world, again, 1);
    expect_messages(world, listener, 1..=clients + 1);
    if world.was_hung_up_on(listener) {
        Promise::RightAnswers.fail("one crash has closed the subscriber");
    }
}

#[test]
fn scripts_that_are_answered_from_their_receipts_publish_once_and_in_order() {
    for was_delivered in [false, true] {
        play_with(setup, |world| {
            script_is_answered_by_an_heir(world, was_delivered, 3)
        });
    }
}

/// The proxy subscribes after the message, whose repeat its other feed may show at any time.
pub fn repeat_comes_to_a_new_feed(world: &mut World) {
    let (master, listener) = begin_with_script(world);
    lose_scripts(world, master, (1, 0), true);
    let feed = subscribe(world, (master + 1) % world.setup.nodes, "CLIENT ORDERED ON");
    world.say(feed, "SUBSCRIBE news");
    world.run_for(SECOND);
    for (client, count) in [("c1", 1), ("c2", 2)] {
        let sender = send_script(world, client, 0);
        expect_reply(world, sender, count);
    }
    expect_messages(world, listener, 1..=2);
    if world.heard(feed).len() != 4 {
        Promise::RightAnswers.fail(format!("the feed shows {:?}", world.heard(feed)));
    }
}

#[test]
fn each_feed_shows_a_message_from_a_receipt_in_its_place_although_its_node_has_had_it() {
    play_with(setup, repeat_comes_to_a_new_feed);
}

fn script_is_sent_again_long_after_a_later_one(world: &mut World) {
    let (master, listener) = begin_with_script(world);
    lose_scripts(world, master, (1, 0), false);
    for (client, count) in [("c2", 2), ("c1", 1)] {
        let sender = send_script(world, client, 0);
        expect_reply(world, sender, count);
    }
    expect_messages(world, listener, [2]);
    expect_closed(world, listener);
}

#[test]
fn a_message_from_a_receipt_that_has_been_overtaken_closes_its_subscribers() {
    play_with(setup, script_is_sent_again_long_after_a_later_one);
}

#[test]
fn a_message_too_long_for_its_receipt_closes_its_subscribers_only_if_they_have_missed_it() {
    for was_delivered in [false, true] {
        play_with(setup, |world| {
            let (master, listener) = begin_with_script(world);
            let bystander = subscribe(world, (master + 1) % world.setup.nodes, "SUBSCRIBE other");
            lose_scripts(world, master, (1, 5000), was_delivered);
            let sender = send_script(world, "c1", 5000);
            expect_reply(world, sender, 1);
            world.run_for(SECOND);
            assert_eq!(world.heard(listener).len(), 1 + usize::from(was_delivered));
            assert!(
                world.was_hung_up_on(listener) != was_delivered && !world.was_hung_up_on(bystander)
            );
        });
    }
}

/// The two scripts share no key, and the first has had no answer. So their messages may come in either order.
#[test]
fn one_crash_closes_no_subscriber_although_a_living_master_publishes_too() {
    play_with(setup, |world| {
        let (master, listener) = begin_with_script(world);
        let placed = |it: String| Some((world.observer.owner(Slot::of(it.as_bytes()))?, it));
        let mut keys = (0..).filter_map(|it| placed(format!("player{it}")));
        let (living, key) = keys.find(|it| it.0 != master).unwrap();
        let other = subscribe(world, living, "CLIENT ORDERED ON");
        lose_scripts(world, master, (1, 0), false);
        let script = "redis.call('PUBLISH', 'news', 0) return redis.call('INCR', KEYS[1])";
        world.say_words(other, &["EVAL", script, "1", &key].map(str::as_bytes));
        world.run_for(SECOND / 100);
        let sender = send_script(world, "c1", 0);
        expect_reply(world, sender, 1);
        expect_reply(world, other, 1);
        expect_to_stay(world, listener, 2);
    });
}

#[test]
#[should_panic(expected = "one crash has closed the subscriber")]
fn known_bug_one_crash_closes_a_subscriber_of_a_message_over_64_kib() {
    let roomy = |seed| Setup {
        segment_bytes: 1 << 20,
        memory_bytes: 32 << 20,
        ..setup(seed)
    };
    for padding in [60_000, 70_000] {
        play_with(roomy, |world| {
            let (master, listener) = begin_with_script(world);
            lose_scripts(world, master, (1, padding), false);
            let sender = send_script(world, "c1", padding);
            expect_reply(world, sender, 1);
            if padding < 64 << 10 {
                return expect_messages_of_any_text(world, listener, 1);
            }
            expect_to_stay(world, listener, 1);
        });
    }
}

fn expect_messages_of_any_text(world: &mut World, listener: usize, count: usize) {
    world.run_for(SECOND);
    let messages = world.heard(listener).iter().filter_map(Reply::message);
    assert_eq!(messages.count(), count);
}

fn expect_to_stay(world: &mut World, listener: usize, messages: usize) {
    let is_closed = world.run_until(SECOND, |it| it.was_hung_up_on(listener));
    assert!(!is_closed, "one crash has closed the subscriber");
    expect_messages_of_any_text(world, listener, messages);
}

#[test]
fn a_transaction_across_slots_publishes_in_the_shard_of_each() {
    play_with(setup, |world| {
        let owners =
            ["a", "b"].map(|it| (world.observer.owner(Slot::of(it.as_bytes())).unwrap(), it));
        let listeners =
            owners.map(|(node, name)| subscribe(world, node, &format!("SSUBSCRIBE {name}")));
        let sender = subscribe(world, owners[0].0, "CLIENT ORDERED ON");
        let script = "redis.call('SPUBLISH', 'a', 1) redis.call('SPUBLISH', 'b', 1) return 7";
        let home = Slot::of(b"a").to_string();
        world.say_words(
            sender,
            &["ACROSS", &home, "CALL", "EVAL", script, "2", "a", "b"].map(str::as_bytes),
        );
        expect_reply(world, sender, 7);
        listeners
            .into_iter()
            .for_each(|it| expect_messages(world, it, [1]));
    });
}

/// Each proxy has its share at two nodes. The longer count moves the replies behind it.
#[test]
fn a_proxy_is_told_of_every_subscriber_once() {
    play_with(setup, |world| {
        let (_, subscriber, other) = begin(world);
        let share = |world: &mut World, node, words| {
            subscribe(world, node, &format!("CLIENT SHARE NEW {words}"))
        };
        share(world, subscriber, "channel news 1 700 1 pattern n* 2 20 0");
        share(world, other, "channel news 1 700 0 shard news 3 5 1");
        share(world, cast(world)[0], "pattern n* 2 20 1 shard news 3 5 0");
        let proxy = subscribe(world, other, "CLIENT ORDERED ON");
        let commands = [
            "PUBLISH news 1",
            "MULTI",
            "PUBLISH news 2",
            "PUBLISH no 3",
            "EXEC",
            "PUBLISH else 4",
        ];
        commands.iter().for_each(|it| world.say(proxy, it));
        world.run_for(SECOND);
        let replies = format!("{:?}", &world.heard(proxy)[1..]);
        assert_eq!(replies, "[:721, +OK, +QUEUED, +QUEUED, [:721, :20], :0]");
        let own = world.nodes().map(|node| {
            let asker = subscribe(world, node, "PUBSUB NUMSUB news");
            match world.heard(asker) {
                [Reply::Array(it)] if let Reply::Integer(count) = it[1] => count,
                other => panic!("{other:?}"),
            }
        });
        assert_eq!(own.sum::<i64>(), 701);
        let publisher = subscribe(world, other, "CLIENT ORDERED ON");
        publish(world, publisher, "nobody 1");
        assert_eq!(world.heard(publisher)[1], Reply::Integer(20));
    });
}

#[test]
fn nothing_is_sent_for_messages_while_nobody_publishes_or_subscribes() {
    play_with(setup, |world| {
        world.kill(0);
        world.start(0);
        let is_for_messages = |it: &Packet| matches!(it.message, Message::PubSub(_));
        assert!(world.run_until_sent(SECOND * 5, is_for_messages).is_none());
    });
}

#[test]
fn one_crash_or_restart_after_another_closes_no_subscriber_of_a_proxy() {
    play_with(setup, one_fault_after_another);
}

/// One node's messages are late, while the proxies lose another. The first may then crash before it has them.
fn feeds_change_while_messages_are_late(world: &mut World, late_node_crashes: bool) {
    amid_messages(world, |world| {
        for _ in 0..4 {
            world.run_for(SECOND);
            let [lost, late] = feeds_of_a_channel(world)[..] else {
                Promise::Recovery.fail("a proxy has found no second feed");
            };
            world.obstruct(Fate::Held, SECOND / 2, move |it| {
                it.to == late && is_delivery(it)
            });
            // Until the new feed is known, messages go only to the late one.
            world.obstruct(Fate::Held, SECOND / 5, is_announcement);
            world.kill(lost);
            world.run_for(SECOND * 9 / 20);
            if late_node_crashes {
                world.kill(late);
            }
            world.run_for(SECOND);
            world.end_faults();
            world.operator().demand_recovery(false);
        }
    });
}

#[test]
fn a_new_feed_counts_only_when_the_old_one_has_shown_all_earlier_messages() {
    for crashes in [false, true] {
        play_with(setup, |world| {
            feeds_change_while_messages_are_late(world, crashes)
        });
    }
}

#[test]
fn no_message_is_lost_when_the_slots_of_one_epoch_return_in_several_maps() {
    play_with(setup, slots_return_from_one_heir_after_another);
}

/// The woken master has called the roll for its first slots when the channel's slot follows, and is slow to hear of
/// the subscriber.
fn slots_return_from_one_heir_after_another(world: &mut World) {
    let subject = world.subject();
    let (before, first_slot) = (
        world.observer.map.clone(),
        world.workload.keys[subject.key].slot,
    );
    let first_heir = put_to_sleep(world, subject);
    world.run_for(SECOND);
    let epoch = |slot| before.assignment_of(slot).map(|it| it.epoch);
    let (channel, slot, last_heir) = (0..10_000)
        .find_map(|number| {
            let channel = format!("news{number}");
            let slot = Slot::of(channel.as_bytes());
            let heir = world.observer.owner(slot)?;
            (epoch(slot) == epoch(first_slot) && heir != first_heir)
                .then_some((channel, slot, heir))
        })
        .expect("the slots have several heirs");
    let listener = subscribe(world, first_heir, &format!("SUBSCRIBE {channel}"));
    // The last home would still know of the subscriber.
    let cast = [subject.master, first_heir, last_heir];
    let other = world.nodes().find(|it| !cast.contains(it));
    let publisher = subscribe(world, other.expect("there are six nodes"), "PING");
    world.obstruct(Fate::Lost, SECOND * 2, move |it| {
        it.to == last_heir && matches!(it.message, Message::Node(ToNode::WantLoads { .. }))
    });
    world.obstruct(Fate::Lost, SECOND * 5, is_announcement);
    wake(world, subject);
    subscribe(world, subject.master, "PUBLISH other 0");
    assert_eq!(world.observer.owner(slot), Some(last_heir));
    for number in 0..200 {
        publish(world, publisher, &format!("{channel} {number}"));
        world.run_for(SECOND / 50);
    }
    let returned = world.observer.map.assignment_of(slot);
    assert_eq!(returned.map(|it| it.epoch), epoch(slot));
    expect_messages(world, listener, 0..200);
}
