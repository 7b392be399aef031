//! Publish and subscribe.
//!
//! The proxy subscribes once for all its clients of one user that want a channel or a pattern. [`crate::feeds`] decides
//! where, and this drives it. A `PUBLISH` that may have gone out is never repeated.

use super::whole;
use crate::any_node;
use crate::clients::{Charge, Client};
use crate::cluster::{Caller, Cluster, UserId};
use crate::feeds::{FeedId, Feeds, Key, News, Outside, has_shares};
use crate::fence;
use crate::last_message::await_all_told;
use crate::link::{Dial, Link, encode_all};
use crate::machine::{Link as _, Routes};
use crate::map::Node;
use crate::message::{Message, Share};
use crate::pipeline::Pipeline;
use crate::replies::{self, unless_error};
use crate::request::{Attempts, Origin};
use futures_util::stream::{FuturesUnordered, StreamExt};
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_protocol::pubsub::Count;
use scatterback_resp::frames;
use scatterback_resp::glob;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::{CHANNEL_BYTES_MAX, NAME_TOO_LONG};
use scatterback_spec::{NO_KEYSPACE_EVENTS, asks_for_keyspace_events};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, timeout_at};

pub use scatterback_spec::messages::Scope as Family;

pub const MESSAGE_LOST: &str =
    "its node did not answer, so the message has gone out once or never will";
/// What a subscription costs besides its name.
const SUBSCRIPTION_BYTES: usize = 2 << 10;
/// How long `PUBSUB` waits for each node, and a client until a second node counts it.
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
/// The most pairs of bytes that are compared to count the patterns that one request matches.
const MATCH_WORK_MAX: usize = 64 << 10;

/// All subscriptions of all clients.
pub struct Hub {
    cluster: Rc<Cluster>,
    topics: RefCell<BTreeMap<TopicKey, Weak<Topic>>>,
    /// Those that have come or gone, or whose listeners have, since `feeds` was last told.
    changed: RefCell<BTreeSet<TopicKey>>,
    feeds: RefCell<Feeds<Option<UserId>>>,
    links: RefCell<BTreeMap<FeedId, Link>>,
    is_running: Cell<bool>,
    has_news: Notify,
}

type TopicKey = Key<Option<UserId>>;

/// One subscription of the proxy's. It ends when the last client lets go of it.
struct Topic {
    hub: Rc<Hub>,
    key: TopicKey,
    /// By client id.
    listeners: RefCell<BTreeMap<u64, Listener>>,
    /// How many of those are leaving.
    leaving: Cell<usize>,
    /// None while it is being made.
    state: watch::Sender<Option<Result<(), Error>>>,
}

struct Listener {
    pipeline: Rc<Pipeline>,
    resp3: bool,
    /// Until its subscription is confirmed, the messages that are to follow that.
    early: Option<Vec<Share>>,
    /// It is no longer counted, and only waits for the messages that are on their way.
    is_leaving: bool,
}

/// One client's subscriptions.
pub struct Subscriptions {
    client: Rc<Client>,
    pipeline: Rc<Pipeline>,
    topics: BTreeMap<(Family, Vec<u8>), (Rc<Topic>, Charge)>,
    shard_count: usize,
}

impl Hub {
    pub fn new(cluster: Rc<Cluster>) -> Rc<Hub> {
        Rc::new(Hub {
            cluster,
            topics: RefCell::default(),
            changed: RefCell::default(),
            feeds: RefCell::default(),
            links: RefCell::default(),
            is_running: Cell::new(false),
            has_news: Notify::new(),
        })
    }

    /// `PUBLISH` or `SPUBLISH`. A message whose answer was lost is reported as in doubt,
    /// once it can no longer arrive after later ones.
    pub async fn publish(
        &self,
        origin: Origin,
        family: Family,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        let (channel, command) = (args[1], Command::from_words(args));
        let mut attempts = Attempts::new(&self.cluster, Slot::of(channel), origin);
        let (reply, node) = loop {
            let node = attempts.next_node().await?;
            match fence::send(&self.cluster, &attempts, (node, origin.caller), &command).await {
                Ok(Some(reply)) => break (reply, node),
                Ok(None) => {
                    if family != Family::Shard || has_shares(&self.cluster.map()) {
                        let told = await_all_told(&self.cluster, origin.arrived, None);
                        attempts.in_time(Box::pin(told)).await?;
                    }
                    return Err(Error::Unknown(MESSAGE_LOST.into()));
                }
                Err(error) => attempts.pause_after(error, node).await?,
            }
        };
        Ok(self.complete_count(reply, family, channel, Some(node), &mut 0))
    }

    /// Below feature level 9, adds to a node's reply to `PUBLISH` those of our clients that it has not counted. If the
    /// node is unknown, it is taken to have counted each of our subscriptions. All messages of a transaction
    /// share one `work`.
    pub fn complete_count(
        &self,
        reply: Vec<u8>,
        family: Family,
        channel: &[u8],
        node: Option<Node>,
        work: &mut usize,
    ) -> Vec<u8> {
        if has_shares(&self.cluster.map()) {
            return reply;
        }
        let mut more = self.uncounted(family, channel, node);
        if family == Family::Channel {
            more += self.uncounted_patterns(channel, node, work);
        }
        frames::integer(&reply).map_or(reply, |count| replies::integer(count + more))
    }

    /// `PUBSUB`. Each node knows only its own subscribers.
    pub async fn pubsub(&self, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
        let (cluster, subcommand) = (&*self.cluster, Keyword::new(args[1]));
        let first = any_node::question(cluster, origin, Command::from_words(args)).await;
        let first = unless_error(first?)?;
        let caller = Caller {
            resp3: false,
            ..origin.caller
        };
        let (has_shares, mut question) = (has_shares(&cluster.map()), args.to_vec());
        let family = match subcommand.as_str() {
            "channels" | "shardchannels" | "numpat" => None,
            "numsub" => Some(Family::Channel),
            "shardnumsub" => Some(Family::Shard),
            _ => return Ok(first),
        };
        match subcommand.as_str() {
            "numpat" if has_shares => question[1] = b"PATTERNS",
            "numsub" if has_shares => question[1] = b"SHARES",
            "shardnumsub" if has_shares => question[1] = b"SHARDSHARES",
            _ => {}
        }
        let origin = Origin { caller, ..origin };
        let all = whole::ask_all(cluster, origin, &question, NODE_TIMEOUT).await;
        let lists = || all.iter().filter_map(|reply| frames::items(reply));
        let Some(family) = family else {
            let names = Vec::from_iter(BTreeSet::from_iter(lists().flatten()));
            let counted: i64 = all.iter().filter_map(|it| frames::integer(it)).sum();
            return Ok(match subcommand.as_str() {
                "numpat" => replies::integer(names.len() as i64 + counted),
                _ => replies::array(&names),
            });
        };
        let uncounted = |name: &&[u8]| Count {
            direct: match has_shares {
                true => 0,
                false => self.uncounted(family, name, None) as u64,
            },
            shared: Vec::new(),
        };
        let mut counts = Vec::from_iter(args[2..].iter().map(uncounted));
        for list in lists() {
            let theirs = counts.iter_mut().zip(list.filter_map(count_of));
            theirs.for_each(|(count, more)| count.add(more));
        }
        Ok(replies::build(false, |reply| {
            reply.array(2 * counts.len());
            for (name, count) in args[2..].iter().zip(counts) {
                reply.bulk(name);
                reply.integer(count.total());
            }
        }))
    }

    fn uncounted(&self, family: Family, name: &[u8], node: Option<Node>) -> i64 {
        let topics = self.topics.borrow();
        let from_name = topics.range((family, name.to_vec(), None)..);
        let same = from_name.take_while(|(key, _)| key.0 == family && key.1 == name);
        let topics = same.filter_map(|(_, topic)| topic.upgrade());
        topics.map(|topic| topic.uncounted_by(node)).sum()
    }

    fn uncounted_patterns(&self, channel: &[u8], node: Option<Node>, work: &mut usize) -> i64 {
        let topics = self.topics.borrow();
        let patterns =
            topics.range((Family::Pattern, Vec::new(), None)..(Family::Shard, Vec::new(), None));
        let affordable = patterns.take_while(|((_, pattern, _), _)| {
            *work += (pattern.len() + 1) * (channel.len() + 1);
            *work <= MATCH_WORK_MAX
        });
        let matching = affordable.filter(|((_, pattern, _), _)| glob::matches(pattern, channel));
        matching
            .filter_map(|(_, topic)| topic.upgrade())
            .map(|topic| topic.uncounted_by(node))
            .sum()
    }

    fn find(&self, key: &TopicKey) -> Option<Rc<Topic>> {
        self.topics.borrow().get(key)?.upgrade()
    }

    fn topic(self: &Rc<Hub>, key: TopicKey) -> Rc<Topic> {
        if !self.is_running.replace(true) {
            spawn_local(self.clone().run());
        }
        self.find(&key).unwrap_or_else(|| {
            // The last one of that name may be gone without `feeds` having heard.
            self.drive(|feeds, driver, _| feeds.remove(&key, driver));
            let topic = Rc::new(Topic {
                hub: self.clone(),
                key: key.clone(),
                listeners: RefCell::default(),
                leaving: Cell::new(0),
                state: watch::Sender::new(None),
            });
            (self.topics.borrow_mut()).insert(key, Rc::downgrade(&topic));
            topic.note_change();
            topic
        })
    }

    async fn run(self: Rc<Hub>) {
        let mut map = None;
        loop {
            let newest = self.cluster.map();
            if !map.as_ref().is_some_and(|it| Arc::ptr_eq(it, &newest)) {
                self.drive(|feeds, driver, now| feeds.follow(newest.clone(), now, driver));
            }
            let digest = map.insert(newest).digest;
            let wait = self.poll();
            if wait.is_zero() {
                yield_now().await;
                continue;
            }
            tokio::select! {
                () = self.has_news.notified() => {}
                () = self.cluster.await_map(|it| it.digest != digest) => {}
                () = sleep(wait) => {}
            }
        }
    }

    /// Returns how soon to be called again.
    fn poll(self: &Rc<Hub>) -> Duration {
        self.drive(|feeds, driver, now| {
            for key in self.changed.take() {
                let Some(topic) = self.find(&key) else {
                    feeds.remove(&key, driver);
                    continue;
                };
                feeds.add(&key, fastrand::u64(..));
                feeds.set_clients(&key, topic.staying() as u32);
            }
            feeds.poll(now, driver) - now
        })
    }

    fn drive<T>(
        self: &Rc<Hub>,
        act: impl FnOnce(&mut Feeds<Option<UserId>>, &mut Driver, Time) -> T,
    ) -> T {
        let (feeds, now) = (&mut *self.feeds.borrow_mut(), self.cluster.time());
        let result = act(feeds, &mut Driver(self), now);
        if feeds.has_news() {
            self.has_news.notify_one();
        }
        result
    }

    /// Returns when the nodes of these topics count their present listeners. One node of each is enough if the other is
    /// slow. Both can be, since a feed answers nothing while an earlier subscription waits for a silent node.
    async fn await_counted(self: &Rc<Hub>, keys: impl Iterator<Item = TopicKey>) {
        if !has_shares(&self.cluster.map()) {
            return;
        }
        let feeds_of = |key| Vec::from_iter(self.feeds.borrow().feeds_of(&key).map(|it| it.0));
        let mut uncounted = BTreeSet::from_iter(keys.map(feeds_of).filter(|it| !it.is_empty()));
        self.tell_changes().await;
        let ping = |id| self.ping(id);
        let asked = BTreeSet::from_iter(uncounted.iter().flatten().copied());
        let mut answers = FuturesUnordered::from_iter(asked.into_iter().filter_map(ping));
        let began = Instant::now();
        let mut until = began + self.cluster.timeout;
        while let Ok(Some((id, has_answered))) = timeout_at(until, answers.next()).await {
            uncounted.retain(|it| !(has_answered && it.contains(&id)));
            if uncounted.is_empty() {
                until = began + NODE_TIMEOUT;
            }
        }
    }

    /// Returns whether these topics have passed on the messages that were confirmed before the call
    /// (rule: leaving-comes-last). One feed of each is enough.
    async fn await_confirmed(self: &Rc<Hub>, mut keys: Vec<TopicKey>) -> bool {
        let until = Instant::now() + self.cluster.timeout;
        self.tell_changes().await;
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        while !keys.is_empty() {
            // A topic may have changed its feeds meanwhile.
            let sound = |key| Vec::from_iter(self.feeds.borrow().sound_feeds_of(key));
            for id in keys.iter().flat_map(sound).filter(|&it| asked.insert(it)) {
                self.drive(|feeds, driver, _| feeds.ask_for_confirmed(id, driver));
                answers.extend(self.ping(id));
            }
            let Ok(Some((id, has_answered))) = timeout_at(until, answers.next()).await else {
                return false;
            };
            keys.retain(|it| !(has_answered && self.feeds.borrow().has_shown_confirmed(id, it)));
        }
        true
    }

    async fn tell_changes(self: &Rc<Hub>) {
        while self.poll().is_zero() {
            yield_now().await;
        }
        self.has_news.notify_one();
    }

    fn ping(&self, id: FeedId) -> Option<impl Future<Output = (FeedId, bool)> + use<>> {
        let answer = (self.links.borrow().get(&id)?).ask(&[Command::keyless("PING")]);
        Some(async move { (id, answer.await.is_ok()) })
    }
}

/// One item of the reply to `PUBSUB NUMSUB` or `SHARES`.
fn count_of(item: &[u8]) -> Option<Count> {
    let numbers = frames::items(item).into_iter().flatten().chain([item]);
    let numbers = Vec::from_iter(numbers.filter_map(frames::integer));
    let (&direct, shared) = numbers.split_first()?;
    let shared = shared.as_chunks().0.iter();
    Some(Count {
        direct: direct as u64,
        shared: (shared.map(|&[id, clients]| (id as u64, clients as u32))).collect(),
    })
}

struct Driver<'a>(&'a Rc<Hub>);

impl Outside<Option<UserId>> for Driver<'_> {
    fn open(&mut self, id: FeedId, node: Node, user: Option<UserId>) {
        let (hub, cluster) = (self.0.clone(), &self.0.cluster);
        let take_unasked = move |frame: &[u8]| {
            let is_taken = matches!(frame.first(), Some(b'>' | b'-' | b':'));
            if is_taken {
                hub.drive(|feeds, driver, now| feeds.receive(id, frame, now, driver));
            }
            is_taken
        };
        let caller = Caller {
            user,
            resp3: true,
            ..Caller::default()
        };
        let dial = Dial {
            take_unasked: Some(Box::new(take_unasked)),
            ..cluster.dial(node, caller)
        };
        // A node may hold a subscription for three failure timeouts, which is less than this.
        let grace = (2 * cluster.map().last_delivery).saturating_sub(dial.silence_max);
        let link = Link::open(dial);
        link.allow_silence(grace);
        let (hub, closed) = (self.0.clone(), link.closed());
        spawn_local(async move {
            closed.await;
            hub.drive(|feeds, driver, now| feeds.lose(id, None, now, driver));
        });
        self.0.links.borrow_mut().insert(id, link);
    }

    fn send(&mut self, id: FeedId, commands: &[Command]) {
        let encode = |_: &_, wire: &mut Vec<u8>| encode_all(commands, wire).min(1);
        self.0.links.borrow()[&id].send(self.0.clone(), encode, move |hub, outcome| {
            hub.drive(|feeds, driver, now| match outcome {
                Ok(_) => feeds.complete(id, now, driver),
                Err(error) => feeds.lose(id, Some(&error), now, driver),
            })
        });
    }

    fn close(&mut self, id: FeedId) {
        self.0.links.borrow_mut().remove(&id);
    }

    fn pass_on(&mut self, key: &TopicKey, items: &[u8]) {
        let Some(topic) = self.0.find(key) else {
            return;
        };
        let count = b'3' + u8::from(key.0 == Family::Pattern);
        let mut forms = [None, None];
        for listener in topic.listeners.borrow_mut().values_mut() {
            let form = usize::from(listener.resp3);
            let message = forms[form].get_or_insert_with(|| {
                let bytes = [&[b"*>"[form], count, b'\r', b'\n'], items].concat();
                Message::new(&self.0.cluster.clients, bytes)
            });
            let output = &listener.pipeline.host.output;
            match &mut listener.early {
                None => output.deliver(message),
                Some(early) if output.client().has_room_for(0) => {
                    early.push(Share::new(message, output.client()))
                }
                Some(early) => *early = Vec::new(),
            }
        }
    }

    fn report(&mut self, key: &TopicKey, news: News) {
        let Some(topic) = self.0.find(key) else {
            return;
        };
        topic.state.send_replace(match news {
            News::Live => Some(Ok(())),
            News::Refused(error) => Some(Err(error)),
            // As at a node, a closed connection tells a subscriber that it may have missed messages.
            News::Lapsed => {
                topic.leaving.set(0);
                for listener in topic.listeners.take().into_values() {
                    listener.pipeline.host.output.client().ending.set();
                }
                None
            }
        });
    }
}

impl Topic {
    /// Its own node counts it as one subscriber, however many clients share it, and others as none.
    fn uncounted_by(&self, node: Option<Node>) -> i64 {
        let own = self.hub.feeds.borrow().feeds_of(&self.key).next();
        let is_counted = node.is_none() || node == own.map(|it| it.1);
        self.staying().saturating_sub(is_counted.into()) as i64
    }

    fn staying(&self) -> usize {
        self.listeners.borrow().len() - self.leaving.get()
    }

    fn has(&self, client: u64) -> bool {
        self.listeners.borrow().contains_key(&client)
    }

    fn begin_leaving(&self, client: u64) {
        if let Some(listener) = self.listeners.borrow_mut().get_mut(&client)
            && !std::mem::replace(&mut listener.is_leaving, true)
        {
            self.leaving.update(|it| it + 1);
            self.note_change();
        }
    }

    fn note_change(&self) {
        self.hub.changed.borrow_mut().insert(self.key.clone());
        self.hub.has_news.notify_one();
    }

    fn remove_listener(&self, client: u64) {
        let listener = self.listeners.borrow_mut().remove(&client);
        if listener.is_some_and(|it| it.is_leaving) {
            self.leaving.update(|it| it - 1);
        }
        self.note_change();
    }
}

impl Drop for Topic {
    fn drop(&mut self) {
        self.hub.topics.borrow_mut().remove(&self.key);
        self.note_change();
    }
}

impl Subscriptions {
    pub fn new(client: &Rc<Client>, pipeline: &Rc<Pipeline>) -> Subscriptions {
        Subscriptions {
            client: client.clone(),
            pipeline: pipeline.clone(),
            topics: BTreeMap::new(),
            shard_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    /// Each name is confirmed once later messages will reach the client. All its earlier requests
    /// must have been answered.
    pub async fn subscribe(
        &mut self,
        hub: &Rc<Hub>,
        origin: Origin,
        family: Family,
        names: Args<'_>,
    ) -> Result<(), Error> {
        if family != Family::Shard && asks_for_keyspace_events(names, family == Family::Pattern) {
            return Err(replies::mistake(NO_KEYSPACE_EVENTS));
        }
        if names.iter().any(|it| it.len() > CHANNEL_BYTES_MAX) {
            return Err(replies::mistake(NAME_TOO_LONG));
        }
        let (caller, mut wanted) = (origin.caller, VecDeque::new());
        for name in names.iter().take_while(|_| !self.client.killed.is_set()) {
            let charge = Charge::new(&self.client, 3 * name.len() + SUBSCRIPTION_BYTES);
            wanted.push_back((hub.topic((family, name.to_vec(), caller.user)), charge));
        }
        while let Some((first, _)) = wanted.front() {
            let mut state = first.state.subscribe();
            let made = timeout_at(
                origin.arrived + hub.cluster.timeout,
                state.wait_for(Option::is_some),
            )
            .await;
            let made = made.ok().and_then(|state| state.ok()?.clone());
            made.unwrap_or_else(|| Err(Error::NoEffect("no node took the subscription".into())))?;
            let is_live = |it: &mut (Rc<Topic>, _)| matches!(*it.0.state.borrow(), Some(Ok(())));
            let live = std::iter::from_fn(|| wanted.pop_front_if(is_live));
            if !self.join(hub, caller, live.collect()).await {
                break;
            }
        }
        Ok(())
    }

    /// A client gets messages from when any node counts it, and is told so once all do. Returns false if it has been
    /// dismissed, and must hear no more before its connection closes.
    async fn join(
        &mut self,
        hub: &Rc<Hub>,
        caller: Caller,
        topics: Vec<(Rc<Topic>, Charge)>,
    ) -> bool {
        let (mut joined, count) = (Vec::new(), topics.len());
        for (topic, charge) in topics {
            let name = (topic.key.0, topic.key.1.clone());
            let listener = Listener {
                pipeline: self.pipeline.clone(),
                resp3: caller.resp3,
                early: Some(Vec::new()),
                is_leaving: false,
            };
            let had_it = self.topics.get(&name).map(|it| it.0.clone());
            if (had_it.iter()).any(|it| !it.has(self.client.id)) {
                break;
            }
            self.shard_count += usize::from(name.0 == Family::Shard && had_it.is_none());
            // It may have logged in as another user since.
            let other = had_it.filter(|it| !Rc::ptr_eq(it, &topic));
            other.inspect(|it| it.remove_listener(self.client.id));
            (topic.listeners.borrow_mut().entry(self.client.id)).or_insert(listener);
            topic.note_change();
            self.topics.insert(name, (topic.clone(), charge));
            joined.push((self.count(topic.key.0), topic));
        }
        hub.await_counted(joined.iter().map(|it| it.1.key.clone()))
            .await;
        let has_all = joined.len() == count;
        for (count, topic) in joined {
            let mut listeners = topic.listeners.borrow_mut();
            let Some(listener) = listeners.get_mut(&self.client.id) else {
                return false;
            };
            self.confirm(
                caller,
                (topic.key.0, "subscribe"),
                Some(&topic.key.1),
                count,
            );
            for message in listener.early.take().into_iter().flatten() {
                self.pipeline.host.output.deliver(message.message());
            }
        }
        has_all
    }

    /// Without names, it ends all subscriptions of the family.
    pub async fn unsubscribe(
        &mut self,
        hub: &Rc<Hub>,
        caller: Caller,
        family: Family,
        names: Args<'_>,
    ) {
        let mut names: Vec<_> = names.iter().map(|name| name.to_vec()).collect();
        if names.is_empty() {
            let own = self.topics.keys().filter(|(its, _)| *its == family);
            names.extend(own.map(|(_, name)| name.clone()));
        }
        if names.is_empty() {
            self.confirm(caller, (family, "unsubscribe"), None, self.count(family));
        }
        let own = |name: &Vec<u8>| Some(self.topics.get(&(family, name.clone()))?.0.clone());
        if !self
            .leave(hub, names.iter().filter_map(own).collect())
            .await
        {
            return;
        }
        for name in names {
            let name = (family, name);
            if let Some((topic, _)) = self.topics.remove(&name) {
                self.shard_count -= usize::from(family == Family::Shard);
                topic.remove_listener(self.client.id);
            }
            let count = self.count(family);
            self.confirm(caller, (family, "unsubscribe"), Some(&name.1), count);
        }
    }

    /// Ends them all, with no confirmations. Returns false if the client has been dismissed instead.
    pub async fn reset(&mut self, hub: &Rc<Hub>) -> bool {
        let topics = self.topics.values().map(|it| it.0.clone());
        let has_left = self.leave(hub, topics.collect()).await;
        *self = Subscriptions::new(&self.client, &self.pipeline);
        has_left
    }

    /// Returns when the client is no longer counted for these topics, and has their confirmed messages. If it may lack
    /// some, it is dismissed, and this returns false.
    async fn leave(&self, hub: &Rc<Hub>, topics: Vec<Rc<Topic>>) -> bool {
        if topics.is_empty() {
            return true;
        }
        topics
            .iter()
            .for_each(|it| it.begin_leaving(self.client.id));
        let keys = || topics.iter().map(|it| it.key.clone());
        let (has_all, ()) = tokio::join!(
            biased;
            hub.await_confirmed(keys().collect()),
            hub.await_counted(keys())
        );
        let has_all = has_all && topics.iter().all(|it| it.has(self.client.id));
        if !has_all {
            self.client.ending.set();
        }
        has_all
    }

    /// For a client that has changed its protocol.
    pub fn set_resp3(&self, resp3: bool) {
        for (topic, _) in self.topics.values() {
            if let Some(listener) = topic.listeners.borrow_mut().get_mut(&self.client.id) {
                listener.resp3 = resp3;
            }
        }
    }

    fn count(&self, family: Family) -> usize {
        match family {
            Family::Shard => self.shard_count,
            _ => self.topics.len() - self.shard_count,
        }
    }

    /// Like a message, it is sent even to a client whose replies are off.
    fn confirm(
        &self,
        caller: Caller,
        (family, verb): (Family, &str),
        name: Option<&[u8]>,
        count: usize,
    ) {
        self.pipeline
            .host
            .output
            .interject(&replies::build(caller.resp3, |reply| {
                reply.encoded(if caller.resp3 { b">3\r\n" } else { b"*3\r\n" });
                reply.bulk(format!("{}{verb}", family.prefix()));
                reply.optional(name);
                reply.integer(count);
            }));
    }
}

impl Drop for Subscriptions {
    fn drop(&mut self) {
        for (topic, _) in self.topics.values() {
            topic.remove_listener(self.client.id);
        }
    }
}
