//! Publish and subscribe: one connection changes its subscriptions at random, and another publishes.

use super::compare::Pair;
use super::script::{self, Command};
use super::wire::{Frame, Wire};
use std::net::SocketAddr;

const ROUNDS: usize = 300;

/// A subscriber sends the first seven. No two patterns match one channel, since their order is not
/// defined.
#[rustfmt::skip]
pub const COMMANDS: &[&str] = &[
    "SUBSCRIBE key [key]", "UNSUBSCRIBE key [key]", "PSUBSCRIBE *2|{t}1*", "PUNSUBSCRIBE *2|{t}1*|none",
    "SSUBSCRIBE key [key]", "SUNSUBSCRIBE key [key]", "GET|PING {t}absent",
    "PUBLISH key value", "SPUBLISH key value", "PUBSUB NUMSUB|SHARDNUMSUB key [key]", "PUBSUB NUMPAT",
    "PUBSUB CHANNELS|SHARDCHANNELS key",
];

pub fn compare(pair: &mut Pair, ours: SocketAddr, valkey: SocketAddr, protocol: &str) {
    let mut subscribers = [ours, valkey].map(|addr| Wire::connect(addr).unwrap());
    for subscriber in &mut subscribers {
        subscriber.call(protocol).unwrap();
    }
    for _ in 0..ROUNDS {
        let mut draw = |templates| {
            let template = script::pick(&mut pair.random, templates);
            script::command(&mut pair.random, &template)
        };
        let (change, others) = (draw(&COMMANDS[..7]), [(); 3].map(|()| draw(&COMMANDS[7..])));
        let [ours, valkey] = subscribers
            .each_mut()
            .map(|it| all_until_answered(it, &change));
        assert_eq!(ours, valkey, "{change:?}");
        pair.compare(&others);
    }
    for subscriber in &mut subscribers {
        all_until_answered(subscriber, &vec!["RESET".into()]);
    }
}

/// The messages that are waiting, and the command's replies, of which there may be several.
fn all_until_answered(wire: &mut Wire, command: &Command) -> Vec<Frame> {
    let mut frames = wire
        .pipeline(&[command.clone(), vec!["PING".into(), "the end".into()]])
        .unwrap();
    while !format!("{:?}", frames.last()).contains("the end") {
        frames.push(wire.read().unwrap());
    }
    // The order in which all subscriptions end is not defined.
    let is_end = |frame: &&mut Frame| {
        frame
            .items
            .first()
            .is_some_and(|it| it.text.contains("unsub"))
    };
    let mut ended: Vec<_> = frames
        .iter_mut()
        .filter(is_end)
        .map(|it| &mut it.items[1])
        .collect();
    let mut names: Vec<Frame> = ended.iter().map(|name| (*name).clone()).collect();
    names.sort();
    ended
        .iter_mut()
        .zip(names)
        .for_each(|(place, name)| **place = name);
    frames
}
