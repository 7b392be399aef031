//! Publishers and subscribers, at nodes and behind proxies, and the promise that each subscriber gets every confirmed
//! message once and in order, or is closed.
//!
//! | file | concept |
//! |---|---|
//! | `talkers` | the clients that publish or subscribe at a node |
//! | `hub` | a proxy's subscriptions, which are the real [`scatterback_proxy::feeds`] |
//! | `record` | every message and who has heard it, and the checks |
//! | `onlookers` | the same for keyspace notifications |

mod hub;
mod onlookers;
mod record;
mod talkers;

use crate::clients::{Surroundings, resp};
use crate::dice::Dice;
use crate::failure::Promise;
use crate::nemesis::Nemesis;
use crate::world::agenda::Event;
use crate::world::sockets::{Caller, SocketEvent};
use crate::world::{Id, World};
use hub::Hub;
use record::Record;
use scatterback_protocol::message::Message;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_pubsub::Scope;
use scatterback_resp::frames;
use std::collections::BTreeMap;
use talkers::{Manner, Publisher, Subscriber};

const SHARDED: &str = "shard";
const CHANNELS: [&str; 5] = ["chat0", "chat1", "chat2", "chat3", SHARDED];
const PATTERN: &str = "chat*";

#[derive(Default)]
pub(crate) struct Chatter {
    publishers: Vec<Publisher>,
    subscribers: Vec<Subscriber>,
    hubs: Vec<Hub>,
    record: Record,
    lines: Lines,
    /// Nobody begins anything more.
    is_calm: bool,
    has_ended: bool,
}

/// The open connections, by their sockets, each with what has arrived and not been read.
#[derive(Default)]
struct Lines(BTreeMap<usize, Vec<u8>>);

impl Lines {
    fn open(&mut self, around: &mut Surroundings, node: Id) -> usize {
        let socket = around.connect(Caller::Chatter, node);
        self.0.insert(socket, Vec::new());
        socket
    }

    fn close(&mut self, around: &mut Surroundings, socket: usize) {
        self.0.remove(&socket);
        around.send(socket, SocketEvent::ClientCloses);
    }

    fn is_open(&self, socket: usize) -> bool {
        self.0.contains_key(&socket)
    }
}

fn say(around: &mut Surroundings, socket: usize, words: &[&str]) {
    let mut bytes = Vec::new();
    resp::encode(
        &Vec::from_iter(words.iter().map(|it| it.as_bytes())),
        &mut bytes,
    );
    around.send(socket, SocketEvent::ToNode(bytes));
}

fn topics() -> impl Iterator<Item = (Scope, &'static str)> {
    let scope = |name| {
        if name == SHARDED {
            Scope::Shard
        } else {
            Scope::Channel
        }
    };
    let channels = CHANNELS.map(|name| (scope(name), name));
    channels.into_iter().chain([(Scope::Pattern, PATTERN)])
}

impl Chatter {
    pub fn tick(&mut self, around: &mut Surroundings) {
        if self.has_ended {
            return;
        }
        let (lines, record) = (&mut self.lines, &mut self.record);
        for publisher in &mut self.publishers {
            publisher.act(around, lines, record, self.is_calm);
        }
        for subscriber in &mut self.subscribers {
            subscriber.act(around, lines, record, self.is_calm);
        }
        (self.hubs.iter_mut()).for_each(|it| it.act(around, lines, record));
        record.onlookers.act(around, lines, self.is_calm);
        let pause = around.cx.rng.up_to(around.cx.timeout() / 12);
        around.cx.schedule(pause, Event::Chatter);
    }

    /// Without bytes, the node has closed that socket.
    pub fn receive(&mut self, around: &mut Surroundings, socket: usize, bytes: Option<&[u8]>) {
        let (lines, record) = (&mut self.lines, &mut self.record);
        let Some(unread) = lines.0.get_mut(&socket) else {
            return;
        };
        let mut frames = vec![None];
        if let Some(bytes) = bytes {
            unread.extend_from_slice(bytes);
            frames = Vec::from_iter(frames::replies(unread).map(|it| Some(it.to_vec())));
            unread.drain(..frames.iter().flatten().map(Vec::len).sum::<usize>());
        } else {
            lines.0.remove(&socket);
        }
        for frame in frames.iter().map(Option::as_deref) {
            for publisher in &mut self.publishers {
                publisher.receive(around, (lines, record), socket, frame);
            }
            for subscriber in &mut self.subscribers {
                subscriber.receive(around, (lines, record), socket, frame);
            }
            record.onlookers.receive((around, lines), socket, frame);
            (self.hubs.iter_mut())
                .for_each(|it| it.receive(around, (lines, record), socket, frame));
        }
    }

    fn start(&mut self, around: &mut Surroundings) {
        use Manner::*;
        let manners = [Direct, Direct, Ordered, Ordered, Script, Script];
        self.publishers = Vec::from_iter((0..).zip(manners).map(Publisher::new));
        self.subscribers = Vec::from_iter((0..5).map(|_| Subscriber::default()));
        self.hubs = Vec::from_iter((0..2).map(|_| Hub::new(around, topics())));
        self.tick(around);
    }

    fn has_spares(&self) -> bool {
        self.hubs.iter().all(Hub::has_spares)
    }
}

/// The nodes at which one of the proxies holds one of its channels.
pub fn feeds_of_a_channel(world: &World) -> Vec<Id> {
    world.chatter.hubs[0].nodes_of(CHANNELS[2])
}

/// The story of an ordinary seed.
pub(crate) fn storm_of_messages(world: &mut World) {
    amid_messages(world, |world| {
        let duration = world.timeout() * world.rng.u32(8..24);
        Nemesis::new(world).storm(world, duration);
    })
}

/// Keys are written, traded and left to expire throughout a storm, with keyspace notifications on.
pub fn storm_of_events(world: &mut World) {
    world.operator().await_service();
    let is_on = (0..20).any(|_| {
        // The node may not have joined yet.
        world.run_for(world.timeout());
        let admin = world.listen(0, onlookers::SETTING);
        world.run_until(world.timeout() * 10, |it| !it.heard(admin).is_empty())
            && !matches!(world.heard(admin), [resp::Reply::Error(_)])
    });
    assert!(is_on, "the setting is never taken");
    world.with_chatter(|it, around| {
        it.record.onlookers.start();
        it.hubs = Vec::from_iter((0..2).map(|_| Hub::new(around, onlookers::TOPICS.into_iter())));
        it.tick(around);
    });
    let duration = world.timeout() * world.rng.u32(8..24);
    Nemesis::new(world).storm(world, duration);
    world.end_faults();
    world.operator().demand_recovery(false);
    world.run_for(world.timeout() * 4);
    world.chatter.is_calm = true;
    // What has been lost is sent again by then, and whoever has missed something is told.
    world.run_for(world.timeout() * 12);
    world.with_chatter(|it, around| it.record.onlookers.ping(around));
    world.run_for(world.timeout() * 2);
    let onlookers = &world.chatter.record.onlookers;
    if let Some(missing) = onlookers.first_missing() {
        Promise::RightAnswers.fail(missing);
    } else if onlookers.heard() == 0 {
        Promise::Recovery.fail("no event was ever heard");
    }
    world.chatter.has_ended = true;
}

/// Nodes crash, fall silent or restart, one after another. No subscriber of a proxy may be closed.
pub fn one_fault_after_another(world: &mut World) {
    amid_messages(world, |world| {
        let mut has_crashed = true;
        for _ in 0..world.rng.u32(2..7) {
            // A node that is asked to stop waits for the proxies by itself.
            let crashes = world.rng.bool();
            if (crashes || has_crashed)
                && !world.run_until(world.timeout() * 10, |it| it.chatter.has_spares())
            {
                Promise::Recovery.fail("a proxy has found no second feed");
            }
            has_crashed = crashes;
            let mut node = world.rng.usize(world.nodes());
            // A node that has just asked a channel's home has a message that nobody else has.
            let is_question =
                |it: &Message| matches!(it, Message::PubSub(PubSubMessage::Ask { .. }));
            if crashes
                && let Some(packet) =
                    world.run_until_sent(world.timeout(), |it| is_question(&it.message))
            {
                node = if world.rng.one_in(4) {
                    node
                } else {
                    packet.from
                };
            }
            let log = world.observer.log_of(node).expect("all nodes are up");
            match (crashes, world.rng.u32(..3)) {
                (false, _) => world.stop(node),
                (true, 0) => world.cut_power(world.processes[node].machine),
                (true, 1) => world.freeze(node, world.timeout() * 4),
                (true, _) => world.kill(node),
            }
            let has_left =
                |it: &World| it.observer.deaths.contains(&log) && (crashes || !it.is_running(node));
            assert!(world.run_until(world.recovery_timeout(), has_left));
            world.start(node);
            assert!(world.run_until(world.recovery_timeout(), |it| {
                it.observer.log_of(node).is_some()
            }));
            if crashes {
                world.operator().demand_recovery(false);
            }
        }
        world.run_for(world.timeout() * 4);
        if let Some(topic) = world.chatter.hubs.iter().find_map(Hub::lapsed) {
            Promise::RightAnswers.fail(format!(
                "one fault has closed a proxy's subscribers of {topic}"
            ));
        }
    })
}

/// Clients publish and subscribe throughout these faults, and what they have heard is checked afterwards.
pub fn amid_messages(world: &mut World, faults: impl FnOnce(&mut World)) {
    world.operator().await_service();
    world.with_chatter(Chatter::start);
    let lead = world.rng.up_to(world.timeout() * 2);
    world.run_for(lead);
    faults(world);
    world.end_faults();
    world.operator().demand_recovery(false);
    world.chatter.is_calm = true;
    let is_over = |it: &World| {
        it.chatter.publishers.iter().all(Publisher::is_idle) && it.chatter.has_spares()
    };
    if !world.run_until(world.recovery_timeout(), is_over) {
        Promise::Recovery.fail("a message is never confirmed, or a proxy finds no second feed");
    }
    // What has been lost is sent again by then, and whoever has missed something is told.
    world.run_for(world.timeout() * 12);
    world.with_chatter(|it, around| it.subscribers.iter().for_each(|it| it.ping(around)));
    world.run_for(world.timeout() * 2);
    world.chatter.record.check();
    world.with_chatter(|it, around| {
        it.publishers[2].count_all(around, (&mut it.lines, &mut it.record))
    });
    if !world.run_until(world.recovery_timeout(), is_over) {
        Promise::Recovery.fail("a message is never confirmed");
    }
    world.chatter.has_ended = true;
}
