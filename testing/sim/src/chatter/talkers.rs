//! The clients that publish or subscribe at a node.

use super::record::Record;
use super::{CHANNELS, Lines, SHARDED, say, topics};
use crate::clients::Surroundings;
use crate::dice::Dice;
use crate::failure::Promise;
use crate::world::{Id, WALL_ORIGIN_MS};
use scatterback_protocol::{Slot, Time};
use scatterback_pubsub::Scope;
use scatterback_resp::frames;
use std::collections::VecDeque;

const SCRIPT: &str = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', ARGV[1], ARGV[2])";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// It pipelines its messages at one node.
    Direct,
    /// It sends one at a time, each to any node, as a proxy does.
    Ordered,
    /// It has a channel of its own, and repeats a script under `ONCE` until that is answered, as a proxy does.
    Script,
}

pub struct Publisher {
    index: usize,
    manner: Manner,
    line: Option<(usize, Id)>,
    /// The messages that await their replies, and when the first began to.
    awaited: VecDeque<usize>,
    since: Time,
    /// The script's message, and when it was first sent.
    script: Option<(usize, u64)>,
    /// What the reply has to say.
    count: Option<usize>,
}

#[derive(Default)]
pub struct Subscriber {
    line: Option<(usize, Id, (Scope, &'static str))>,
    ear: Option<usize>,
    asked_at: Time,
}

/// Any node for a plain channel.
fn node_for(around: &mut Surroundings, channel: &str) -> Option<Id> {
    match channel == SHARDED {
        true => around.cx.observer.owner(Slot::of(channel.as_bytes())),
        false => Some(around.cx.rng.usize(..around.cx.setup.nodes)),
    }
}

impl Publisher {
    pub fn new((index, manner): (usize, Manner)) -> Publisher {
        Publisher {
            index,
            manner,
            line: None,
            awaited: VecDeque::new(),
            since: Time(0),
            script: None,
            count: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty() && self.script.is_none()
    }

    pub fn act(
        &mut self,
        around: &mut Surroundings,
        lines: &mut Lines,
        record: &mut Record,
        is_calm: bool,
    ) {
        let now = around.cx.now;
        if let Some((socket, node)) = self.line {
            let is_dead =
                self.manner != Manner::Direct && around.cx.observer.log_of(node).is_none();
            let is_late = !self.awaited.is_empty() && now - self.since > around.cx.timeout() * 8;
            if is_dead || is_late || !lines.is_open(socket) {
                self.hang_up(around, lines);
            }
        }
        let may_begin = !is_calm && around.cx.rng.one_in(3);
        match self.manner {
            Manner::Direct if may_begin && self.awaited.len() < 4 => {
                let channel = CHANNELS[around.cx.rng.usize(..CHANNELS.len())];
                let node = self
                    .line
                    .map(|it| it.1)
                    .or_else(|| node_for(around, channel));
                self.publish(around, (lines, record), channel, node);
            }
            Manner::Ordered if may_begin && self.awaited.is_empty() => {
                let channel = CHANNELS[around.cx.rng.usize(..CHANNELS.len())];
                let node = node_for(around, channel);
                self.publish(around, (lines, record), channel, node);
            }
            Manner::Script if self.awaited.is_empty() && (may_begin || self.script.is_some()) => {
                self.run_script(around, lines, record)
            }
            _ => {}
        }
    }

    /// Nothing else is going on, so its reply must count every subscriber once.
    pub fn count_all(
        &mut self,
        around: &mut Surroundings,
        (lines, record): (&mut Lines, &mut Record),
    ) {
        let channel = CHANNELS[around.cx.rng.usize(..CHANNELS.len())];
        let node = around.cx.observer.owner(Slot::of(channel.as_bytes()));
        self.count = Some(record.subscribers_of(channel));
        self.hang_up(around, lines);
        self.publish(around, (lines, record), channel, node);
    }

    fn publish(
        &mut self,
        around: &mut Surroundings,
        (lines, record): (&mut Lines, &mut Record),
        channel: &'static str,
        node: Option<Id>,
    ) {
        let Some(socket) = node.map(|it| self.line_to(around, lines, it)) else {
            return;
        };
        // An ordered publisher's order holds across nodes, but only within a channel.
        let series = match self.manner {
            Manner::Direct => socket,
            _ => CHANNELS.iter().position(|&it| it == channel).unwrap_or(0),
        };
        let message = record.send(channel, (self.index, series), around.cx.now);
        let verb = if channel == SHARDED {
            "SPUBLISH"
        } else {
            "PUBLISH"
        };
        say(around, socket, &[verb, channel, &message.to_string()]);
        self.expect(message, around.cx.now);
    }

    fn run_script(&mut self, around: &mut Surroundings, lines: &mut Lines, record: &mut Record) {
        let (now, key, channel) = (
            around.cx.now,
            format!("chatter{}", self.index),
            CHANNELS[self.index % 2],
        );
        let Some(node) = around.cx.observer.owner(Slot::of(key.as_bytes())) else {
            return;
        };
        let (message, sent_ms) = *self.script.get_or_insert_with(|| {
            let message = record.send(channel, (self.index, 0), now);
            (message, WALL_ORIGIN_MS + now.0 / 1_000_000)
        });
        let [number, acked, sent_ms] =
            [message as u64 + 1, message as u64, sent_ms].map(|it| it.to_string());
        let words = [
            "ONCE", &key, &number, &acked, &sent_ms, "EVAL", SCRIPT, "1", &key, channel, &acked,
        ];
        let socket = self.line_to(around, lines, node);
        say(around, socket, &words);
        self.expect(message, now);
    }

    fn expect(&mut self, message: usize, now: Time) {
        if self.awaited.is_empty() {
            self.since = now;
        }
        self.awaited.push_back(message);
    }

    fn line_to(&mut self, around: &mut Surroundings, lines: &mut Lines, node: Id) -> usize {
        if self.line.is_some_and(|it| it.1 != node) {
            self.hang_up(around, lines);
        }
        let line = self.line.get_or_insert_with(|| {
            let socket = lines.open(around, node);
            if self.manner != Manner::Direct {
                say(around, socket, &["CLIENT", "ORDERED", "ON"]);
            }
            (socket, node)
        });
        line.0
    }

    fn hang_up(&mut self, around: &mut Surroundings, lines: &mut Lines) {
        self.awaited.clear();
        (self.line.take().into_iter()).for_each(|it| lines.close(around, it.0));
    }

    pub fn receive(
        &mut self,
        around: &mut Surroundings,
        (_, record): (&mut Lines, &mut Record),
        socket: usize,
        frame: Option<&[u8]>,
    ) {
        let is_mine = self.line.is_some_and(|it| it.0 == socket);
        let Some(reply) = frame.filter(|it| is_mine && *it != b"+OK\r\n") else {
            return;
        };
        let message = self.awaited.pop_front().expect("a reply has a request");
        self.since = around.cx.now;
        if let Some(count) = frames::integer(reply) {
            record.confirm(message);
            self.script = None;
            if let Some(expected) = self.count.filter(|&it| it as i64 != count) {
                Promise::RightAnswers.fail(format!(
                    "PUBLISH has counted {count} of {expected} subscribers"
                ));
            }
        } else if reply.starts_with(b"-FORGOTTEN") || reply.starts_with(b"-ERR sent-ms") {
            self.script = None;
        }
    }
}

impl Subscriber {
    pub fn act(
        &mut self,
        around: &mut Surroundings,
        lines: &mut Lines,
        record: &mut Record,
        is_calm: bool,
    ) {
        let (now, rng) = (around.cx.now, &mut *around.cx.rng);
        let is_late =
            self.ear.is_none() && now - self.asked_at > around.cx.setup.timing.announcing() * 2;
        if self.line.is_some() && (is_late || !is_calm && rng.one_in(2000)) {
            self.end(around, lines, record);
        } else if self.line.is_none() && !is_calm && rng.one_in(20) {
            let topic = rng.pick(&Vec::from_iter(topics()));
            if let Some(node) = node_for(around, topic.1) {
                let socket = lines.open(around, node);
                say(
                    around,
                    socket,
                    &[&format!("{}subscribe", topic.0.prefix()), topic.1],
                );
                (self.line, self.asked_at) = (Some((socket, node, topic)), now);
            }
        }
    }

    /// That shows whether its machine has lost power since.
    pub fn ping(&self, around: &mut Surroundings) {
        self.line.iter().for_each(|it| say(around, it.0, &["PING"]));
    }

    pub fn receive(
        &mut self,
        around: &mut Surroundings,
        (lines, record): (&mut Lines, &mut Record),
        socket: usize,
        frame: Option<&[u8]>,
    ) {
        let Some((_, node, topic)) = self.line.filter(|it| it.0 == socket) else {
            return;
        };
        let items = Vec::from_iter(frame.and_then(frames::items).into_iter().flatten());
        let kind = items.first().and_then(|it| frames::string(it));
        match (kind.unwrap_or_default(), self.ear) {
            (b"pong", _) => {}
            (kind, Some(ear)) if kind.ends_with(b"message") => record.hear(ear, items.into_iter()),
            (kind, None) if kind.ends_with(b"subscribe") => {
                let name = format!("a subscriber at n{node}");
                self.ear = Some(record.subscribe(name, topic, around.cx.now));
            }
            _ => self.end(around, lines, record),
        }
    }

    fn end(&mut self, around: &mut Surroundings, lines: &mut Lines, record: &mut Record) {
        (self.line.take().into_iter()).for_each(|it| lines.close(around, it.0));
        self.ear.take().into_iter().for_each(|it| record.close(it));
    }
}
