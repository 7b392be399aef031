//! A proxy's script or named request is told of the subscribers on all nodes (rule: counts-come-first).

use crate::messages::{cast, content, expect_messages, subscribe};
use crate::races::setup;
use crate::stage::{FOREVER, SECOND, play_with};
use scatterback_protocol::Slot;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, World};

/// Runs a script with one key at that key's master, on a connection like a proxy's.
fn eval(world: &mut World, script: &str) -> Reply {
    let master = world.observer.owner(Slot::of(b"runs")).unwrap();
    let client = world.listen(master, "CLIENT ORDERED ON");
    world.say_words(client, &[b"EVAL", script.as_bytes(), b"1", b"runs"]);
    assert!(world.run_until(SECOND * 3, |it| it.heard(client).len() == 2));
    world.heard(client)[1].clone()
}

#[test]
fn a_script_counts_the_subscribers_of_all_nodes_and_runs_once() {
    play_with(setup, |world| {
        let [home, second, third] = cast(world);
        let listener = subscribe(world, second, "SUBSCRIBE news");
        let script = "return 100 * redis.call('incr', KEYS[1]) + redis.call('publish', 'news', 1)";
        assert_eq!(eval(world, script), Reply::Integer(101));
        subscribe(world, home, "SUBSCRIBE news");
        subscribe(world, third, "PSUBSCRIBE n*");
        assert_eq!(eval(world, script), Reply::Integer(203));
        world.obstruct(Fate::Lost, SECOND / 10, |it| {
            matches!(content(it), Some(PubSubMessage::Counted { .. }))
        });
        let long = format!("for i = 1, 300000 do end {script}");
        assert_eq!(eval(world, &long), Reply::Integer(303));
        let asking = "return redis.call('pubsub', 'numsub', 'news', 'other')[2]";
        assert_eq!(eval(world, asking), Reply::Integer(2));
        expect_messages(world, listener, [1, 1, 1]);
    });
}

#[test]
fn a_script_lists_the_channels_and_counts_the_patterns_of_all_nodes() {
    play_with(setup, |world| {
        let [first, second, third] = cast(world);
        for (node, command) in [
            (first, "SUBSCRIBE room1 other"),
            (second, "SUBSCRIBE room1 room2"),
            (second, "PSUBSCRIBE a* b*"),
            (third, "PSUBSCRIBE b* c*"),
        ] {
            subscribe(world, node, command);
        }
        world.run_for(SECOND / 10);
        let script = "return table.concat(redis.call('pubsub', 'channels', 'room*'), ' ') .. ' ' .. redis.call('pubsub', 'numpat')";
        assert_eq!(eval(world, script), Reply::Bulk("room1 room2 3".into()));
        for (node, letter) in [(first, "x"), (second, "y")] {
            let names = (0..700).map(|it| format!("{}{it}", letter.repeat(900)));
            let command = format!("SUBSCRIBE {}", Vec::from_iter(names).join(" "));
            subscribe(world, node, &command);
        }
        let too_many = eval(world, "return #redis.call('pubsub', 'channels')");
        assert!(too_many.is_error("ERR a script can list"), "{too_many:?}");
    });
}

#[test]
fn a_count_waits_for_no_dead_node_and_a_script_that_drops_it_waits_for_none() {
    play_with(setup, |world| {
        let master = world.observer.owner(Slot::of(b"runs")).unwrap();
        let mut others = world.nodes().filter(|&it| it != master);
        let [living, dying] = [(); 2].map(|()| others.next().unwrap());
        for node in [living, dying] {
            subscribe(world, node, "SUBSCRIBE news");
        }
        world.kill(dying);
        let script = "return redis.call('publish', 'news', 1)";
        assert_eq!(eval(world, script), Reply::Integer(1));
        world.obstruct(Fate::Lost, FOREVER, |it| {
            assert!(!matches!(content(it), Some(PubSubMessage::Count { .. })));
            false
        });
        let script = "redis.call('publish', 'news', 2) return 7";
        assert_eq!(eval(world, script), Reply::Integer(7));
    });
}

/// The next confirmation answers a question, or is that of a second message.
pub fn confirmation_with_counts_is_lost(world: &mut World) {
    world.run_for(world.setup.timing.resubscription());
    let [_, subscriber, node] = cast(world);
    subscribe(world, subscriber, "SUBSCRIBE news");
    let publisher = subscribe(world, node, "CLIENT ORDERED ON");
    for (fate, messages) in [(Fate::Lost, 1), (Fate::Held, 1), (Fate::Lost, 2)] {
        let is_first = std::cell::Cell::new(true);
        world.obstruct(fate, SECOND / 5, move |it| {
            matches!(content(it), Some(PubSubMessage::Delivered { counts, .. })
                if !counts.is_empty() && is_first.replace(false))
        });
        for _ in 0..messages {
            world.say(publisher, "PUBLISH news 1");
            world.run_for(SECOND / 200);
        }
        world.run_for(SECOND / 2);
    }
    let replies = &world.heard(publisher)[1..];
    if replies != [1; 4].map(Reply::Integer) {
        Promise::RightAnswers.fail(format!("one subscriber was counted as {replies:?}"));
    }
}

#[test]
fn a_count_survives_the_loss_of_its_confirmation() {
    play_with(setup, confirmation_with_counts_is_lost);
}
