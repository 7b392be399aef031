//! Where trades keep each other, or other requests, waiting.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use crate::trades::{four_machines, purses_and_time, setup};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode, encode};
use scatterback_protocol::trade::TradeStep;
use scatterback_sim::World;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use std::collections::BTreeMap;
use std::time::Duration;

/// A key of each of several masters. The first is the trades' home.
struct Keys(Vec<(Id, String)>);

impl Keys {
    fn new(world: &mut World) -> Keys {
        let purses = purses_and_time(world).0.into_iter();
        let owned =
            purses.filter_map(|it| Some((world.observer.owner(Slot::of(it.as_bytes()))?, it)));
        Keys(Vec::from_iter(BTreeMap::from_iter(owned)))
    }

    /// Sends a command with so many keys at each of two masters, each followed by `value`.
    fn send(&self, world: &mut World, command: &str, count: usize, value: &str) -> usize {
        let names = (0..count).flat_map(|at| {
            self.0[..2]
                .iter()
                .map(move |it| format!(" {}{at}{value}", it.1))
        });
        let home = Slot::of(self.0[0].1.as_bytes());
        world.listen(
            self.0[0].0,
            &format!("ACROSS {home} CALL {command}{}", String::from_iter(names)),
        )
    }
}

fn succeeds(world: &mut World, client: usize, within: Duration) -> bool {
    world.run_until(within, |it| !it.heard(client).is_empty());
    !matches!(world.heard(client), [] | [Reply::Error(_)])
}

fn has_vote(packet: &Packet) -> bool {
    matches!(&packet.message, Message::Node(ToNode::Trade(batch))
        if batch.iter().any(|it| matches!(it.step, TradeStep::Yes(_))))
}

#[test]
fn a_wide_write_that_cannot_be_saved_does_not_keep_its_keys_from_being_read() {
    play_with(four_machines, |world| {
        let keys = Keys::new(world);
        let victim = world
            .nodes()
            .find(|&node| keys.0[..2].iter().all(|it| it.0 != node));
        let victim = victim.expect("there are four");
        keys.send(world, "MSET", 1000, " new");
        world.await_sent(has_vote);
        world.kill(victim);
        world.run_for(SECOND * 2);
        let read = keys.send(world, "MGET", 1000, "");
        assert!(succeeds(world, read, SECOND));
        assert!(world.heard(read) == [Reply::Array(vec![Reply::Nil; 2000])]);
        world.start(victim);
    });
}

#[test]
fn trades_pass_a_link_that_loses_only_large_messages() {
    play_with(setup, |world| {
        let keys = Keys::new(world);
        let link = (keys.0[0].0, keys.0[1].0);
        world.obstruct(Fate::TooLarge, FOREVER, move |it| {
            (it.from, it.to) == link && encode(&it.message).len() > 1500
        });
        let small = keys.send(world, "MSET", 1, " v");
        assert!(succeeds(world, small, SECOND * 2));
        let large = keys.send(world, "MSET", 1, &format!(" {}", "v".repeat(2000)));
        assert!(
            succeeds(world, large, SECOND * 2),
            "the large trade is stuck"
        );
    });
}

#[test]
#[should_panic = "a living master's key waits"]
fn known_bug_a_promised_key_waits_for_the_recovery_of_its_trades_home() {
    play_with(setup, |world| {
        let keys = Keys::new(world);
        keys.send(world, "MSET", 1, " new");
        world.await_sent(has_vote);
        world.pause(keys.0[0].0, Step::Receive, FOREVER);
        let read = world.listen(keys.0[1].0, &format!("GET {}0", keys.0[1].1));
        let is_prompt = succeeds(world, read, SECOND / 50);
        assert!(succeeds(world, read, SECOND * 2));
        assert!(is_prompt, "a living master's key waits");
    });
}
