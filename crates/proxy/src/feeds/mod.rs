//! The proxy's subscriptions at the nodes, without I/O, so that the simulator runs them too (rule: feeds-overlap).
//!
//! A *topic* is one channel or pattern of one user, however many clients share it. It is held at two nodes in different
//! racks, over links that are called *feeds*. Both show every message, and whichever is first has it passed on.
//!
//! When one is lost or its node is stopping, the topic *joins* another. That one's messages are held until the old
//! feed's node has caught up with all that was published before. Only a topic that loses its last sound feed lapses,
//! and has its clients closed. Below feature level 9 a topic has one feed, at the owner of its slot.

mod heard;
mod tending;
mod topic;

use crate::map::{Map, Node};
use heard::{Heard, Label};
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_resp::frames;
use scatterback_spec::messages::{Scope, Stamp};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use topic::{Joining, Stage, Topic};

/// Before a node that has failed is tried again, if there is no other.
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// After a node has refused a subscription for a reason that retrying will not soon cure.
const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// How long a topic that has lapsed remembers its messages. No node passes one on so late.
const HEARD_KEPT: Duration = Duration::from_secs(60);

pub type FeedId = u64;
/// `U` stands for a user.
pub type Key<U> = (Scope, Vec<u8>, U);

/// What [`Feeds`] has its driver do. None of it may call back.
pub trait Outside<U> {
    /// A link in RESP3, with `CLIENT ORDERED ON`.
    fn open(&mut self, feed: FeedId, node: Node, user: U);
    /// The last command is a `PING`. Its reply goes to [`Feeds::complete`], and all before it to [`Feeds::receive`].
    fn send(&mut self, feed: FeedId, commands: &[Command]);
    fn close(&mut self, feed: FeedId);
    /// The message's items, without the line that counts them.
    fn pass_on(&mut self, topic: &Key<U>, items: &[u8]);
    fn report(&mut self, topic: &Key<U>, news: News);
}

pub enum News {
    /// All that is published from now on will be passed on.
    Live,
    Refused(Error),
    /// Messages may be missing, so its clients must be closed. It is then made anew.
    Lapsed,
}

pub struct Feeds<U> {
    map: Arc<Map>,
    topics: BTreeMap<Key<U>, Topic>,
    feeds: BTreeMap<FeedId, Feed<U>>,
    by_node: BTreeMap<(Node, U), FeedId>,
    /// For feeds and sources.
    numbers: u64,
    /// The topics that the next poll looks at, and those that it looks at from `retry_at` on.
    changed: BTreeSet<Key<U>>,
    waiting: BTreeSet<Key<U>>,
    retry_at: Time,
    /// What the last poll returned.
    wake: Time,
    /// When each node last failed or refused.
    failures: BTreeMap<Node, Time>,
    /// The nodes that have said that they are stopping.
    leaving: BTreeSet<Node>,
    ping_at: Time,
    /// The topics that have lately lapsed, and what those had heard that are gone since.
    lapsed: BTreeMap<Key<U>, (Time, Option<Heard>)>,
}

struct Feed<U> {
    node: Node,
    user: U,
    sources: usize,
    /// What it has been sent and has not answered, and the reply to the first so far.
    asked: VecDeque<Question<U>>,
    reply: Option<Result<(), Error>>,
    /// Its node could not say, when it was last asked, that it had shown all confirmed messages.
    is_behind: bool,
}

enum Question<U> {
    /// Nothing depends on the answer.
    Other,
    Confirmed,
    /// Each with the number of its source.
    Subscribe(Vec<(Key<U>, u64)>),
    /// Each with the numbers of the source that is joining, and of the one on this feed.
    CatchUp(Vec<(Key<U>, u64, u64)>),
}

impl<U: Copy + Ord> Default for Feeds<U> {
    fn default() -> Self {
        Feeds {
            map: Arc::new(Map::empty()),
            topics: BTreeMap::new(),
            feeds: BTreeMap::new(),
            by_node: BTreeMap::new(),
            numbers: 0,
            changed: BTreeSet::new(),
            waiting: BTreeSet::new(),
            retry_at: Time::NEVER,
            wake: Time::NEVER,
            failures: BTreeMap::new(),
            leaving: BTreeSet::new(),
            ping_at: Time(0),
            lapsed: BTreeMap::new(),
        }
    }
}

/// Whether nodes take shares of subscriptions, and count them.
pub fn has_shares(map: &Map) -> bool {
    map.level >= FeatureLevel::RELEASE_0_6.0
}

impl<U: Copy + Ord> Feeds<U> {
    /// Does nothing if it has the topic. No other topic of any proxy may have that `id`.
    pub fn add(&mut self, key: &Key<U>, id: u64) {
        if !self.topics.contains_key(key) {
            let heard = self.lapsed.get_mut(key).and_then(|it| it.1.take());
            let topic = Topic {
                id,
                heard: heard.unwrap_or_default(),
                ..Topic::default()
            };
            self.topics.insert(key.clone(), topic);
            self.changed.insert(key.clone());
        }
    }

    pub fn remove(&mut self, key: &Key<U>, outside: &mut impl Outside<U>) {
        if let Some(topic) = self.topics.remove(key) {
            (topic.sources.iter()).for_each(|it| self.release(key, it.feed, outside));
            if let Some(lapsed) = self.lapsed.get_mut(key) {
                lapsed.1 = Some(topic.heard);
            }
            self.waiting.remove(key);
        }
    }

    /// Only clients that are given the topic's messages count.
    pub fn set_clients(&mut self, key: &Key<U>, clients: u32) {
        if let Some(topic) = self.topics.get_mut(key).filter(|it| it.clients != clients) {
            topic.clients = clients;
            self.changed.insert(key.clone());
        }
    }

    /// The feeds that have taken it, with their nodes.
    pub fn feeds_of(&self, key: &Key<U>) -> impl Iterator<Item = (FeedId, Node)> {
        let sources = self.topics.get(key).into_iter().flat_map(|it| &it.sources);
        let taken = sources.filter(|it| !matches!(it.stage, Stage::Asked));
        taken.map(|it| (it.feed, self.feeds[&it.feed].node))
    }

    /// The feed is to answer nothing more until it has shown the messages that are confirmed by now
    /// (rule: leaving-comes-last).
    pub fn ask_for_confirmed(&mut self, id: FeedId, outside: &mut impl Outside<U>) {
        let may_ask = self.map.level >= FeatureLevel::RELEASE_0_7.0;
        if let Some(feed) = self.feeds.get_mut(&id).filter(|_| may_ask) {
            let command = Command::keyless("CLIENT").arg("CATCHUP").arg("CONFIRMED");
            feed.ask(id, Some(command), Question::Confirmed, outside);
        }
    }

    /// Once it has answered that: whether those messages of the topic have been passed on.
    pub fn has_shown_confirmed(&self, id: FeedId, key: &Key<U>) -> bool {
        let mut sources = self.topics.get(key).into_iter().flat_map(|it| &it.sources);
        sources.any(|it| it.feed == id && it.is_sound()) && !self.feeds[&id].is_behind
    }

    /// The feeds whose messages of the topic are passed on at once.
    pub fn sound_feeds_of(&self, key: &Key<U>) -> impl Iterator<Item = FeedId> {
        let sources = self.topics.get(key).into_iter().flat_map(|it| &it.sources);
        sources.filter(|it| it.is_sound()).map(|it| it.feed)
    }

    /// How many nodes a live topic can lose without lapsing.
    pub fn spares(&self, key: &Key<U>) -> usize {
        let topic = (self.topics.get(key)).filter(|it| it.is_live);
        let sources = topic.into_iter().flat_map(|it| &it.sources);
        sources
            .filter(|it| it.is_sound() && !it.is_doubted)
            .skip(1)
            .count()
    }

    /// Whether [`Self::poll`] must be called before the time that it last returned.
    pub fn has_news(&self) -> bool {
        !self.changed.is_empty() || self.retry_at < self.wake
    }

    pub fn follow(&mut self, map: Arc<Map>, now: Time, outside: &mut impl Outside<U>) {
        if has_shares(&map) != has_shares(&self.map) {
            self.changed.extend(self.topics.keys().cloned());
        }
        self.changed.append(&mut self.waiting);
        self.map = map;
        let lost = self.feeds.iter().filter(|it| self.map.has_lost(it.1.node));
        for feed in Vec::from_iter(lost.map(|it| *it.0)) {
            self.lose(feed, None, now, outside);
        }
        self.leaving.retain(|&node| !self.map.has_lost(node));
        self.failures.retain(|&node, _| !self.map.has_lost(node));
    }

    /// The feed's link has closed.
    pub fn lose(
        &mut self,
        id: FeedId,
        why: Option<&Error>,
        now: Time,
        outside: &mut impl Outside<U>,
    ) {
        let Some(feed) = self.feeds.remove(&id) else {
            return;
        };
        outside.close(id);
        self.by_node.remove(&(feed.node, feed.user));
        self.failures.insert(feed.node, now);
        for key in self.topics_of(id) {
            self.drop_source(&key, id, why, now, outside);
        }
    }

    /// Takes a push, or a reply other than that to a `PING`.
    pub fn receive(&mut self, id: FeedId, frame: &[u8], now: Time, outside: &mut impl Outside<U>) {
        let Some(feed) = self.feeds.get_mut(&id) else {
            return;
        };
        if frame.first() == Some(&b'>') {
            self.take_push(id, frame, now, outside);
        } else {
            let reply = crate::machine::unless_refused(frame).map(<[u8]>::to_vec);
            let reply = reply.and_then(crate::replies::unless_error);
            feed.reply = Some(reply.map(drop));
        }
    }

    /// The feed has answered the oldest of its `PING`s.
    pub fn complete(&mut self, id: FeedId, now: Time, outside: &mut impl Outside<U>) {
        let Some(feed) = self.feeds.get_mut(&id) else {
            return;
        };
        let (node, reply) = (feed.node, feed.reply.take().unwrap_or(Ok(())));
        match feed.asked.pop_front() {
            None | Some(Question::Other) => {}
            Some(Question::Confirmed) => feed.is_behind = reply.is_err(),
            Some(Question::Subscribe(topics)) => {
                if reply.is_err() {
                    self.failures.insert(node, now);
                }
                for (key, number) in topics {
                    self.note_subscription((key, number), &reply, now, outside);
                }
            }
            Some(Question::CatchUp(topics)) => {
                for (key, joining, sound) in topics {
                    self.note_catch_up((key, joining, sound), reply.is_ok(), now, outside);
                }
            }
        }
    }

    fn note_subscription(
        &mut self,
        (key, number): (Key<U>, u64),
        reply: &Result<(), Error>,
        now: Time,
        outside: &mut impl Outside<U>,
    ) {
        let Some(topic) = self.topics.get_mut(&key) else {
            return;
        };
        let is_live = topic.is_live;
        let Some(source) = topic.source(number) else {
            return;
        };
        match reply {
            Ok(()) if !source.has_ended => {
                source.stage = match is_live {
                    true => Stage::Joining(Joining::default()),
                    false => Stage::Sound,
                };
                self.changed.insert(key.clone());
                self.begin_if_ready(&key, now, outside);
            }
            _ => {
                let feed = source.feed;
                self.drop_source(&key, feed, reply.as_ref().err(), now, outside);
            }
        }
    }

    fn note_catch_up(
        &mut self,
        (key, joining, sound): (Key<U>, u64, u64),
        has_caught_up: bool,
        now: Time,
        outside: &mut impl Outside<U>,
    ) {
        let Some(topic) = self.topics.get_mut(&key) else {
            return;
        };
        if has_caught_up && topic.source(sound).is_some() {
            topic.promote(joining, |message| outside.pass_on(&key, message));
            self.changed.insert(key);
        } else if let Some(Stage::Joining(it)) = topic.source(joining).map(|it| &mut it.stage) {
            it.awaits = None;
            self.look_again(key, now + RETRY_PAUSE);
        }
    }

    fn take_push(
        &mut self,
        id: FeedId,
        push: &[u8],
        now: Time,
        outside: &mut impl Outside<U>,
    ) -> Option<()> {
        let mut items = frames::items(push)?;
        let (feed, kind) = (self.feeds.get_mut(&id)?, frames::string(items.next()?)?);
        let (scope, verb) = match kind {
            b"leaving" => {
                self.leaving.insert(feed.node);
                self.changed.extend(self.topics_of(id));
                return None;
            }
            b"message" | b"missed" | b"doubted" => (Scope::Channel, kind),
            [b'p', verb @ ..] => (Scope::Pattern, verb),
            [b's', verb @ ..] => (Scope::Shard, verb),
            _ => return None,
        };
        let key = (scope, frames::string(items.next()?)?.to_vec(), feed.user);
        let topic = self.topics.get_mut(&key)?;
        let position = topic.sources.iter().position(|it| it.feed == id)?;
        let source = &mut topic.sources[position];
        let stays = match verb {
            b"message" => {
                let label = items.nth(1 + usize::from(scope == Scope::Pattern));
                // The count has one digit.
                let message = &push[4..push.len() - label.map_or(0, <[u8]>::len)];
                let label = label.and_then(frames::string).and_then(Label::parse);
                topic.take(position, (label, message), |it| outside.pass_on(&key, it))
            }
            b"missed" => {
                let origin = items.next().and_then(frames::string);
                let origin = origin.and_then(|it| Some(Stamp::from_bytes(it.first_chunk()?)));
                origin.is_some_and(|it| topic.heard.has_origin(it))
            }
            b"doubted" => {
                source.is_doubted = true;
                true
            }
            // The end of an earlier subscription may come before this one's confirmation.
            b"subscribe" | b"unsubscribe" if scope == Scope::Shard => {
                let is_asked = matches!(source.stage, Stage::Asked);
                source.has_ended = verb == b"unsubscribe" && !(is_asked && source.told.is_some());
                !source.has_ended || is_asked
            }
            _ => true,
        };
        if !stays {
            self.drop_source(&key, id, None, now, outside);
        }
        None
    }

    /// The topic lapses if that was its last sound one.
    fn drop_source(
        &mut self,
        key: &Key<U>,
        feed: FeedId,
        why: Option<&Error>,
        now: Time,
        outside: &mut impl Outside<U>,
    ) {
        let Some(topic) = self.topics.get_mut(key) else {
            return;
        };
        let mut dropped = Vec::from_iter(topic.sources.extract_if(.., |it| it.feed == feed));
        let has_sound = topic.sources.iter().any(|it| it.is_sound());
        if topic.is_live && (!has_sound || dropped.iter().any(|it| it.is_doubted)) {
            dropped.append(&mut topic.sources);
            (topic.is_live, topic.clients) = (false, 0);
            self.lapsed.insert(key.clone(), (now + HEARD_KEPT, None));
            outside.report(key, News::Lapsed);
        }
        if let Some(error @ Error::Server(_)) = why {
            topic.refused_until = now + REFUSED_PAUSE;
            if topic.sources.is_empty() {
                outside.report(key, News::Refused(error.clone()));
            }
        }
        (dropped.iter()).for_each(|it| self.release(key, it.feed, outside));
        self.changed.insert(key.clone());
    }

    fn release(&mut self, key: &Key<U>, id: FeedId, outside: &mut impl Outside<U>) {
        if let Some(feed) = self.feeds.get_mut(&id) {
            feed.sources -= 1;
            let command = Command::keyless(&format!("{}unsubscribe", key.0.prefix())).arg(&key.1);
            feed.ask(id, Some(command), Question::Other, outside);
        }
    }

    fn topics_of(&self, feed: FeedId) -> Vec<Key<U>> {
        let is_there = |topic: &Topic| topic.sources.iter().any(|it| it.feed == feed);
        let topics = self.topics.iter().filter(|it| is_there(it.1));
        topics.map(|it| it.0.clone()).collect()
    }

    fn look_again(&mut self, key: Key<U>, at: Time) {
        self.retry_at = self.retry_at.min(at);
        self.waiting.insert(key);
    }

    /// A connection that has died silently is noticed only when it owes a reply.
    fn ping(&mut self, now: Time, outside: &mut impl Outside<U>) {
        self.ping_at = now + SILENCE_MAX;
        self.lapsed.retain(|_, it| now < it.0);
        self.feeds.retain(|&id, feed| {
            let is_needed = feed.sources > 0 || !feed.asked.is_empty();
            if is_needed {
                feed.ask(id, None, Question::Other, outside);
            } else {
                self.by_node.remove(&(feed.node, feed.user));
                outside.close(id);
            }
            is_needed
        });
    }
}

impl<U> Feed<U> {
    /// A subscription's own reply is a push, which looks like one that nobody asked for. So a `PING`
    /// follows each command, whose reply says that it is done.
    fn ask(
        &mut self,
        id: FeedId,
        command: Option<Command>,
        question: Question<U>,
        outside: &mut impl Outside<U>,
    ) {
        self.asked.push_back(question);
        let commands = command.into_iter().chain([Command::keyless("PING")]);
        outside.send(id, &Vec::from_iter(commands));
    }
}
