//! A proxy with one client for each topic, or with one for all the topics of keyspace notifications.

use super::onlookers::TOPICS;
use super::record::Record;
use super::{Lines, say, topics};
use crate::clients::Surroundings;
use crate::world::Id;
use crate::world::network::id_of;
use crate::world::sockets::SocketEvent;
use scatterback_client::Command;
use scatterback_client::routing::map::{Map, Node};
use scatterback_commands::next_map::EncodedMap;
use scatterback_proxy::feeds::{FeedId, Feeds, Key, News, Outside};
use scatterback_pubsub::Scope;
use scatterback_resp::frames;
use scatterback_resp::reply::Reply;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Hub {
    feeds: Feeds<()>,
    state: State,
    map_version: u64,
}

#[derive(Default)]
struct State {
    /// Each with its socket, and the replies to its greetings that are still to come.
    links: BTreeMap<FeedId, (usize, usize)>,
    ears: BTreeMap<Key<()>, usize>,
    lapsed: Option<String>,
    /// Those of the keyspace notifications that are live, and their client's ear once all are.
    live: BTreeSet<Key<()>>,
    onlooker: Option<usize>,
}

struct Driver<'a, 'w> {
    around: &'a mut Surroundings<'w>,
    lines: &'a mut Lines,
    record: &'a mut Record,
    state: &'a mut State,
}

fn keys() -> impl Iterator<Item = Key<()>> {
    topics().map(|(scope, name)| (scope, name.into(), ()))
}

impl Hub {
    pub fn new(
        around: &mut Surroundings,
        topics: impl Iterator<Item = (Scope, &'static str)>,
    ) -> Hub {
        let mut feeds = Feeds::default();
        topics.for_each(|it| feeds.add(&(it.0, it.1.into(), ()), around.cx.rng.u64(..)));
        Hub {
            feeds,
            state: State::default(),
            map_version: 0,
        }
    }

    pub fn has_spares(&self) -> bool {
        keys().all(|key| self.feeds.spares(&key) > 0)
    }

    pub fn nodes_of(&self, channel: &str) -> Vec<Id> {
        let key = (Scope::Channel, channel.into(), ());
        self.feeds
            .feeds_of(&key)
            .map(|it| id_of(it.1.addr))
            .collect()
    }

    /// The first topic whose clients it has closed.
    pub fn lapsed(&self) -> Option<&String> {
        self.state.lapsed.as_ref()
    }

    pub fn act(&mut self, around: &mut Surroundings, lines: &mut Lines, record: &mut Record) {
        let (cx, mut reply) = (&around.cx, Reply::default());
        let map = &cx.observer.map;
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            EncodedMap::of(map).write(map, cx.setup.timing, &mut reply);
        }
        self.drive(around, (lines, record), |feeds, driver| {
            if let Some(map) = Map::parse(&reply.bytes) {
                feeds.follow(Arc::new(map), driver.around.cx.now, driver);
            }
        });
    }

    pub fn receive(
        &mut self,
        around: &mut Surroundings,
        parts: (&mut Lines, &mut Record),
        socket: usize,
        frame: Option<&[u8]>,
    ) {
        let Some((&id, (_, greetings))) = self.state.links.iter_mut().find(|it| it.1.0 == socket)
        else {
            return;
        };
        if frame.is_some() && *greetings > 0 {
            return *greetings -= 1;
        }
        let now = around.cx.now;
        self.drive(around, parts, |feeds, driver| match frame {
            None => feeds.lose(id, None, now, driver),
            Some(b"+PONG\r\n") => feeds.complete(id, now, driver),
            Some(frame) => feeds.receive(id, frame, now, driver),
        });
    }

    fn drive(
        &mut self,
        around: &mut Surroundings,
        (lines, record): (&mut Lines, &mut Record),
        act: impl FnOnce(&mut Feeds<()>, &mut Driver),
    ) {
        let (now, state) = (around.cx.now, &mut self.state);
        let mut driver = Driver {
            around,
            lines,
            record,
            state,
        };
        act(&mut self.feeds, &mut driver);
        (driver.state.ears.keys()).for_each(|key| self.feeds.set_clients(key, 1));
        self.feeds.poll(now, &mut driver);
    }
}

impl Driver<'_, '_> {
    fn report_on_events(&mut self, key: &Key<()>, news: News) {
        let (state, onlookers) = (&mut *self.state, &mut self.record.onlookers);
        match news {
            News::Live => state.live.insert(key.clone()),
            News::Lapsed => state.live.remove(key),
            News::Refused(error) => panic!("events were refused: {error}"),
        };
        (state.onlooker.take().into_iter()).for_each(|it| onlookers.close(it));
        state.onlooker =
            (state.live.len() == TOPICS.len()).then(|| onlookers.open(self.around.cx.now));
    }
}

impl Outside<()> for Driver<'_, '_> {
    fn open(&mut self, feed: FeedId, node: Node, (): ()) {
        let id = id_of(node.addr);
        tracing::debug!("feed {feed} is at n{id}");
        let socket = self.lines.open(self.around, id);
        say(self.around, socket, &["CLIENT", "ORDERED", "ON"]);
        say(self.around, socket, &["HELLO", "3"]);
        self.state.links.insert(feed, (socket, 2));
    }

    fn send(&mut self, feed: FeedId, commands: &[Command]) {
        let mut bytes = Vec::new();
        commands.iter().for_each(|it| it.encode(&mut bytes));
        (self.around).send(self.state.links[&feed].0, SocketEvent::ToNode(bytes));
    }

    fn close(&mut self, feed: FeedId) {
        let link = self.state.links.remove(&feed);
        link.inspect(|it| self.lines.close(self.around, it.0));
    }

    fn pass_on(&mut self, topic: &Key<()>, items: &[u8]) {
        if let Some(&ear) = self.state.ears.get(topic) {
            self.record.hear(ear, frames::replies(items));
        } else if let Some(ear) = self.state.onlooker {
            (self.record.onlookers).hear(ear, &Vec::from_iter(frames::replies(items)));
        }
    }

    fn report(&mut self, key: &Key<()>, news: News) {
        let Some(topic) = topics().find(|it| it.1.as_bytes() == key.1) else {
            return self.report_on_events(key, news);
        };
        match news {
            News::Live => {
                let ear = (self.record).subscribe(
                    "a proxy's subscriber".into(),
                    topic,
                    self.around.cx.now,
                );
                self.state.ears.insert(key.clone(), ear);
            }
            News::Lapsed => {
                self.record
                    .close(self.state.ears.remove(key).expect("it was live"));
                self.state.lapsed.get_or_insert(topic.1.into());
            }
            News::Refused(error) => panic!("{} was refused: {error}", topic.1),
        }
    }
}
