//! Keeps each topic at its nodes, and tells those what they need to know.

use super::topic::{Source, Stage};
use super::{Feed, FeedId, Feeds, Key, News, Outside, Question, RETRY_PAUSE, has_shares};
use crate::map::Node;
use scatterback_client::Command;
use scatterback_client::routing::SILENCE_MAX;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_resp::slot::Slot;
use scatterback_spec::messages::Scope;
use std::collections::{BTreeMap, VecDeque};

/// One poll looks at so many topics, which also bounds its commands.
const TOPICS_A_POLL: usize = 1024;

/// What one poll sends. A refusal of a command is one of all its topics, so each kind has its own.
struct Orders<U> {
    shares: BTreeMap<(FeedId, Mode, Scope), Vec<Order<U>>>,
    catch_ups: BTreeMap<FeedId, Vec<(Key<U>, u64, u64)>>,
}

struct Order<U> {
    key: Key<U>,
    source: u64,
    id: u64,
    told: (u32, bool),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Update,
    New,
    Join,
}

impl<U: Copy + Ord> Feeds<U> {
    /// Sends what is due, and returns when to be called again.
    pub fn poll(&mut self, now: Time, outside: &mut impl Outside<U>) -> Time {
        if self.retry_at <= now {
            self.retry_at = Time::NEVER;
            self.changed.append(&mut self.waiting);
        }
        if self.ping_at <= now {
            self.ping(now, outside);
        }
        let mut orders = Orders {
            shares: BTreeMap::new(),
            catch_ups: BTreeMap::new(),
        };
        for _ in 0..TOPICS_A_POLL {
            let Some(key) = self.changed.pop_first() else {
                break;
            };
            if self.topics.contains_key(&key) {
                self.leave(&key, outside);
                self.recruit(&key, now, outside);
                self.begin_if_ready(&key, now, outside);
                self.instruct(&key, &mut orders, outside);
            }
        }
        self.send(orders, outside);
        self.wake = match self.changed.is_empty() {
            false => now,
            true if self.feeds.is_empty() && self.lapsed.is_empty() => self.retry_at,
            true => self.retry_at.min(self.ping_at),
        };
        self.wake
    }

    /// A node that is stopping waits for that, so it is let go as soon as another is sound.
    fn leave(&mut self, key: &Key<U>, outside: &mut impl Outside<U>) {
        let topic = self.topics.get_mut(key).expect("it is being tended");
        let is_leaving = |source: &Source| self.leaving.contains(&self.feeds[&source.feed].node);
        let has_other = (topic.sources.iter()).any(|it| it.is_sound() && !is_leaving(it));
        let is_needed =
            |it: &Source| it.is_sound() && topic.is_live && (!has_other || it.is_doubted);
        let (kept, gone) = std::mem::take(&mut topic.sources)
            .into_iter()
            .partition::<Vec<_>, _>(|it| !is_leaving(it) || is_needed(it));
        topic.sources = kept;
        (gone.iter()).for_each(|it| self.release(key, it.feed, outside));
    }

    fn recruit(&mut self, key: &Key<U>, now: Time, outside: &mut impl Outside<U>) {
        let wanted = 1 + usize::from(has_shares(&self.map) && !Mutant::OneFeed.is_on());
        loop {
            let topic = &self.topics[key];
            let feeds = topic.sources.iter().map(|it| &self.feeds[&it.feed]);
            let staying = Vec::from_iter(
                feeds
                    .map(|it| it.node)
                    .filter(|it| !self.leaving.contains(it)),
            );
            if staying.len() >= wanted {
                return;
            } else if now < topic.refused_until {
                return self.look_again(key.clone(), topic.refused_until);
            }
            let Some(node) = self.choose(key, staying.first().copied(), now) else {
                return self.look_again(key.clone(), now + RETRY_PAUSE);
            };
            self.numbers += 1;
            let id = *self.by_node.entry((node, key.2)).or_insert(self.numbers);
            let feed = self.feeds.entry(id).or_insert_with(|| {
                outside.open(id, node, key.2);
                Feed {
                    node,
                    user: key.2,
                    sources: 0,
                    asked: VecDeque::new(),
                    reply: None,
                    is_behind: false,
                }
            });
            feed.sources += 1;
            let topic = self.topics.get_mut(key).expect("it is being tended");
            topic.sources.push(Source {
                number: self.numbers,
                feed: id,
                stage: Stage::Asked,
                told: None,
                is_new: true,
                is_doubted: false,
                has_ended: false,
            });
        }
    }

    /// The owner of its slot is best, since most messages are published there. Otherwise all topics of one node take
    /// the same second one, so that few nodes have to catch up when either is lost.
    fn choose(&self, key: &Key<U>, other: Option<Node>, now: Time) -> Option<Node> {
        let owner = self.map.owner(Slot::of(&key.1));
        let has_failed =
            |node, within| (self.failures.get(&node)).is_some_and(|&at| now < at + within);
        let may_take = |node| {
            Some(node) != other && !has_failed(node, RETRY_PAUSE) && !self.leaving.contains(&node)
        };
        let is_sound = |it| may_take(it) && !has_failed(it, SILENCE_MAX);
        if !has_shares(&self.map) || other.is_none() && owner.is_some_and(is_sound) {
            return owner.filter(|&it| may_take(it));
        }
        let nodes = self.map.nodes();
        let other_at = nodes.iter().position(|&it| Some(it) == other);
        let seed = other.or(owner).and_then(|it| it.log).unwrap_or_default();
        let rank = |&(at, &node): &(usize, &Node)| {
            let nearness = other_at.map(|it| self.map.nearness(it, at));
            let lot =
                (node.log.unwrap_or_default() ^ seed << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (
                has_failed(node, SILENCE_MAX),
                nearness,
                Some(node) != owner,
                lot,
            )
        };
        let candidates = nodes.iter().enumerate().filter(|it| may_take(*it.1));
        candidates.min_by_key(rank).map(|it| *it.1)
    }

    /// Messages that were published before all its nodes had it concern no client, so those need not catch up.
    pub(super) fn begin_if_ready(
        &mut self,
        key: &Key<U>,
        now: Time,
        outside: &mut impl Outside<U>,
    ) {
        let topic = &self.topics[key];
        if topic.is_live || !topic.sources.iter().all(Source::is_sound) {
            return;
        }
        let is_enough = match &topic.sources[..] {
            [] => false,
            [_] if !has_shares(&self.map)
                || now < topic.refused_until
                || Mutant::OneFeed.is_on() =>
            {
                true
            }
            [only] => (self.choose(key, Some(self.feeds[&only.feed].node), now)).is_none(),
            _ => true,
        };
        if let Some(topic) = self.topics.get_mut(key).filter(|_| is_enough) {
            topic.is_live = true;
            outside.report(key, News::Live);
        }
    }

    fn instruct(&mut self, key: &Key<U>, orders: &mut Orders<U>, outside: &mut impl Outside<U>) {
        let topic = self.topics.get_mut(key).expect("it is being tended");
        let first = topic.sources.iter().find(|it| it.is_sound());
        let first = first.map(|it| (it.feed, it.number));
        let numbers = Vec::from_iter(topic.sources.iter().map(|it| it.number));
        for source in &mut topic.sources {
            let is_new = std::mem::take(&mut source.is_new);
            let is_first = first.map_or(numbers[0], |it| it.1) == source.number;
            let told = (topic.clients, is_first);
            if is_new && !has_shares(&self.map) {
                let command = Command::keyless(&format!("{}subscribe", key.0.prefix())).arg(&key.1);
                let question = Question::Subscribe(vec![(key.clone(), source.number)]);
                let feed = self.feeds.get_mut(&source.feed).expect("it has a source");
                feed.ask(source.feed, Some(command), question, outside);
            } else if has_shares(&self.map) && source.told != Some(told) {
                let mode = match (is_new, &source.stage) {
                    // If the node refuses the subscription, this would make it.
                    (false, Stage::Asked) => continue,
                    (false, _) => Mode::Update,
                    (true, _) if topic.is_live => Mode::Join,
                    (true, _) => Mode::New,
                };
                source.told = Some(told);
                let orders = orders.shares.entry((source.feed, mode, key.0));
                orders.or_default().push(Order {
                    key: key.clone(),
                    source: source.number,
                    id: topic.id,
                    told,
                });
            }
            if let (Stage::Joining(joining), Some((feed, sound))) = (&mut source.stage, first)
                && joining.awaits.is_none_or(|it| !numbers.contains(&it))
            {
                joining.awaits = Some(sound);
                let topics = orders.catch_ups.entry(feed).or_default();
                topics.push((key.clone(), source.number, sound));
            }
        }
    }

    fn send(&mut self, orders: Orders<U>, outside: &mut impl Outside<U>) {
        let mut ask = |id, command, question| {
            let feed = self.feeds.get_mut(&id).expect("it has a source");
            feed.ask(id, command, question, outside)
        };
        for ((feed, mode, scope), orders) in orders.shares {
            let word = if mode == Mode::Join { "JOIN" } else { "NEW" };
            let mut command = Command::keyless("CLIENT").arg("SHARE").arg(word);
            for Order { key, id, told, .. } in &orders {
                command = command.arg(scope.word()).arg(&key.1).number(*id as i64);
                command = command.number(told.0.into()).number(told.1.into());
            }
            let sources = orders.into_iter().map(|it| (it.key, it.source));
            let question = match mode {
                Mode::Update => Question::Other,
                Mode::New | Mode::Join => Question::Subscribe(sources.collect()),
            };
            ask(feed, Some(command), question);
        }
        for (feed, topics) in orders.catch_ups {
            let command = Some(Command::keyless("CLIENT").arg("CATCHUP"));
            let command = command.filter(|_| !Mutant::NewFeedCountsAtOnce.is_on());
            ask(feed, command, Question::CatchUp(topics));
        }
    }
}
