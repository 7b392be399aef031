//! Publish and subscribe.
//!
//! The proxy subscribes once for all its clients of one user that want a channel or a pattern, at
//! the owner of the name's slot. Whenever a subscription lapses, its clients' connections are closed, so that
//! they know of the gap. A `PUBLISH` that may have gone out is never repeated.

use super::whole;
use crate::any_node;
use crate::clients::{Charge, Client};
use crate::cluster::{Caller, Cluster, UserId};
use crate::fence;
use crate::last_message::await_all_told;
use crate::link::{Dial, Link, encode_all};
use crate::machine::Link as _;
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::replies::{self, unless_error};
use crate::request::{Attempts, Kind, Origin, unless_refused};
use foldhash::HashMap;
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_commands::{NO_KEYSPACE_EVENTS, asks_for_keyspace_events, glob};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::sync::{oneshot, watch};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout_at};

pub const MESSAGE_LOST: &str =
    "its node did not answer, so the message has gone out once or never will";
/// What a subscription costs besides its name.
const SUBSCRIPTION_BYTES: usize = 2 << 10;
/// After a node has refused a subscription for a reason that retrying will not soon cure.
const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// How long a topic that has lapsed remembers its messages. No node passes one on so late.
const HEARD_KEPT: Duration = Duration::from_secs(60);
/// How long `PUBSUB` waits for each node.
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
/// The most pairs of bytes that are compared to count the patterns that one request matches.
const MATCH_WORK_MAX: usize = 64 << 10;
/// A message's stamp is the id of the node where it was published, and then a number that rises.
const STAMP_NODE_BYTES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    Channel,
    Pattern,
    Shard,
}

/// All subscriptions of all clients.
pub struct Hub {
    cluster: Rc<Cluster>,
    topics: RefCell<BTreeMap<TopicKey, Weak<Topic>>>,
    feeds: RefCell<HashMap<(Node, Caller), Weak<Feed>>>,
    /// What the topics that have lately lapsed had heard, for the clients that come back.
    lapsed: RefCell<BTreeMap<TopicKey, (Instant, Rc<Heard>)>>,
}

/// The stamp of the last message from each node. After a change of feed, the new node may yet
/// receive and deliver messages that the old one has delivered.
type Heard = RefCell<BTreeMap<[u8; STAMP_NODE_BYTES], u128>>;

type TopicKey = (Family, Vec<u8>, Option<UserId>);

/// One subscription of the proxy's. It ends when the last client lets go of it.
struct Topic {
    hub: Rc<Hub>,
    key: TopicKey,
    /// By client id.
    listeners: RefCell<BTreeMap<u64, Listener>>,
    /// Only this feed's messages count, so a subscription that lingers elsewhere repeats none.
    feed: RefCell<Option<Rc<Feed>>>,
    heard: Rc<Heard>,
    /// None while it is being made.
    state: watch::Sender<Option<Result<(), Error>>>,
    /// The node has ended the subscription, because the channel's slot has left it.
    has_ended: watch::Sender<bool>,
    keeper: OnceCell<AbortHandle>,
}

struct Listener {
    pipeline: Rc<Pipeline>,
    resp3: bool,
}

/// A link in RESP3 that carries only subscriptions.
struct Feed {
    node: Node,
    link: Link,
    /// The error that the latest command got, if any.
    error: Rc<Cell<Option<Vec<u8>>>>,
}

/// One client's subscriptions.
pub struct Subscriptions {
    client: Rc<Client>,
    pipeline: Rc<Pipeline>,
    topics: BTreeMap<(Family, Vec<u8>), (Rc<Topic>, Charge)>,
    shard_count: usize,
}

/// Whether a command publishes. Of a script that can only be guessed, from its text and arguments.
pub fn may_publish(args: Args) -> bool {
    const WORD: &[u8] = b"publish";
    let is_command = |word: &[u8]| matches!(Keyword::new(word).as_str(), "publish" | "spublish");
    match args {
        [name, text, rest @ ..] if name.eq_ignore_ascii_case(b"eval") => {
            text.windows(WORD.len())
                .any(|it| it.eq_ignore_ascii_case(WORD))
                || rest.iter().any(|word| is_command(word))
        }
        _ => is_command(args[0]),
    }
}

impl Family {
    /// The prefix of its commands and messages.
    fn letter(self) -> &'static str {
        match self {
            Family::Channel => "",
            Family::Pattern => "p",
            Family::Shard => "s",
        }
    }
}

impl Hub {
    pub fn new(cluster: Rc<Cluster>) -> Rc<Hub> {
        Rc::new(Hub {
            cluster,
            topics: RefCell::default(),
            feeds: RefCell::default(),
            lapsed: RefCell::default(),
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
                    if family != Family::Shard {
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

    /// Adds to a node's reply to `PUBLISH` those of our clients that it has not counted. If the node
    /// is unknown, it is taken to have counted each of our subscriptions. All messages of a
    /// transaction share one `work`.
    pub fn complete_count(
        &self,
        reply: Vec<u8>,
        family: Family,
        channel: &[u8],
        node: Option<Node>,
        work: &mut usize,
    ) -> Vec<u8> {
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
        let all = whole::ask_all(cluster, Origin { caller, ..origin }, args, NODE_TIMEOUT).await;
        let lists = || all.iter().filter_map(|reply| frames::items(reply));
        let family = match subcommand.as_str() {
            "channels" | "shardchannels" => {
                let names: BTreeSet<_> = lists().flatten().collect();
                return Ok(replies::array(&Vec::from_iter(names)));
            }
            "numpat" => {
                return Ok(replies::integer(
                    all.iter().filter_map(|it| frames::integer(it)).sum(),
                ));
            }
            "numsub" => Family::Channel,
            "shardnumsub" => Family::Shard,
            _ => return Ok(first),
        };
        let mut counts: Vec<_> = args[2..]
            .iter()
            .map(|name| self.uncounted(family, name, None))
            .collect();
        for list in lists() {
            let theirs = list.filter_map(frames::integer);
            counts
                .iter_mut()
                .zip(theirs)
                .for_each(|(count, more)| *count += more);
        }
        Ok(replies::build(false, |reply| {
            reply.array(2 * counts.len());
            for (name, count) in args[2..].iter().zip(counts) {
                reply.bulk(name);
                reply.integer(count);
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
        self.find(&key).unwrap_or_else(|| {
            let topic = Rc::new(Topic {
                hub: self.clone(),
                key: key.clone(),
                listeners: RefCell::default(),
                feed: RefCell::default(),
                heard: (self.lapsed.borrow().get(&key)).map_or_else(Rc::default, |it| it.1.clone()),
                state: watch::Sender::new(None),
                has_ended: watch::Sender::new(false),
                keeper: OnceCell::new(),
            });
            self.topics
                .borrow_mut()
                .insert(key.clone(), Rc::downgrade(&topic));
            let keeper = spawn_local(self.clone().keep_subscribed(key, topic.has_ended.clone()));
            topic.keeper.get_or_init(|| keeper.abort_handle());
            topic
        })
    }

    /// Runs until the topic is dropped. It never holds the topic while it waits.
    async fn keep_subscribed(self: Rc<Hub>, key: TopicKey, has_ended: watch::Sender<bool>) {
        let report = |state| self.find(&key).map(|topic| topic.state.send_replace(state));
        loop {
            has_ended.send_replace(false);
            match self.subscribe(&key).await {
                Ok(feed) => {
                    report(Some(Ok(())));
                    let mut has_ended = has_ended.subscribe();
                    tokio::select! {
                        () = feed.link.closed() => {}
                        _ = has_ended.wait_for(|&it| it) => {}
                    }
                    report(None);
                    self.remember_heard(&key);
                    self.dismiss_listeners(&key);
                }
                Err(error) => {
                    report(Some(Err(error)));
                    sleep(REFUSED_PAUSE).await;
                    report(None);
                }
            }
        }
    }

    fn remember_heard(self: &Rc<Hub>, key: &TopicKey) {
        let (hub, key, now) = (self.clone(), key.clone(), Instant::now());
        let entry = self
            .find(&key)
            .map(|it| (key.clone(), (now, it.heard.clone())));
        self.lapsed.borrow_mut().extend(entry);
        spawn_local(async move {
            sleep(HEARD_KEPT).await;
            let mut lapsed = hub.lapsed.borrow_mut();
            if lapsed.get(&key).is_some_and(|it| it.0 == now) {
                lapsed.remove(&key);
            }
        });
    }

    fn dismiss_listeners(&self, key: &TopicKey) {
        self.find(key).inspect(|topic| topic.dismiss_listeners());
    }

    async fn subscribe(self: &Rc<Hub>, key: &TopicKey) -> Result<Rc<Feed>, Error> {
        let (family, name, user) = key;
        let caller = Feed::caller(*user);
        let origin = Origin {
            caller,
            arrived: Instant::now(),
            client: None,
        };
        let mut attempts = Attempts::new(&self.cluster, Slot::of(name), origin);
        loop {
            let feed = self.feed(attempts.next_node().await?, caller);
            if let Some(topic) = self.find(key) {
                topic.feed.replace(Some(feed.clone()));
            }
            let confirmed = feed.command(&format!("{}subscribe", family.letter()), name);
            match attempts.in_time(confirmed).await {
                Ok(()) => return Ok(feed),
                Err(error) => {
                    attempts
                        .pause_after(Kind::Question.weigh(error), feed.node)
                        .await?
                }
            }
        }
    }

    fn feed(self: &Rc<Hub>, node: Node, caller: Caller) -> Rc<Feed> {
        let is_open = |feed: &Rc<Feed>| !feed.link.is_closed();
        let mut feeds = self.feeds.borrow_mut();
        if let Some(feed) = feeds
            .get(&(node, caller))
            .and_then(Weak::upgrade)
            .filter(is_open)
        {
            return feed;
        }
        let error = Rc::new(Cell::new(None));
        let (hub, latest_error) = (self.clone(), error.clone());
        let take_unasked = move |frame: &[u8]| {
            match frame.first() {
                Some(b'>') => drop(hub.deliver(frame, node, caller.user)),
                Some(b'-') => latest_error.set(Some(frame.to_vec())),
                _ => return false,
            }
            true
        };
        let link = Link::open(Dial {
            take_unasked: Some(Box::new(take_unasked)),
            ..self.cluster.dial(node, caller)
        });
        let feed = Rc::new(Feed { node, link, error });
        feeds.retain(|_, feed| feed.strong_count() > 0);
        feeds.insert((node, caller), Rc::downgrade(&feed));
        spawn_local(Feed::keep_pinging(Rc::downgrade(&feed)));
        feed
    }

    fn deliver(&self, push: &[u8], node: Node, user: Option<UserId>) -> Option<()> {
        let mut items = frames::items(push)?.map(frames::string);
        let (kind, name) = (items.next()??, items.next()??);
        let family = match kind {
            b"message" | b"missed" => Family::Channel,
            b"pmessage" | b"pmissed" => Family::Pattern,
            b"smessage" | b"ssubscribe" | b"sunsubscribe" => Family::Shard,
            _ => return None,
        };
        let topic = self.find(&(family, name.to_vec(), user))?;
        topic
            .feed
            .borrow()
            .as_ref()
            .filter(|feed| feed.node == node)?;
        // The end of an earlier subscription may come before this one's confirmation.
        if kind.ends_with(b"subscribe") {
            topic.has_ended.send_replace(kind == b"sunsubscribe");
            return None;
        }
        if kind.ends_with(b"missed") {
            self.dismiss_listeners(&topic.key);
            return None;
        }
        let count = 3 + usize::from(family == Family::Pattern);
        let stamp = frames::items(push)?.nth(count);
        if let Some(stamp) = stamp
            && !topic.is_news(frames::string(stamp)?)
        {
            return None;
        }
        // Both counts have one digit.
        let body = &push[2..push.len() - stamp.map_or(0, <[u8]>::len)];
        let [as_array, as_push] = [b'*', b'>'].map(|it| [&[it, b'0' + count as u8], body].concat());
        for listener in topic.listeners.borrow().values() {
            let message = if listener.resp3 { &as_push } else { &as_array };
            listener.pipeline.host.output.interject(message);
        }
        Some(())
    }
}

impl Feed {
    fn caller(user: Option<UserId>) -> Caller {
        Caller {
            user,
            resp3: true,
            ..Caller::default()
        }
    }

    /// The command's own reply is a push, which looks like one that nobody asked for. So a `PING`
    /// follows it, whose reply says that the command is done.
    fn command(
        &self,
        name: &str,
        argument: &[u8],
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let commands = [
            Command::keyless(name).arg(argument),
            Command::keyless("PING"),
        ];
        let (sender, receiver) = oneshot::channel();
        let encode = |_: &_, wire: &mut Vec<u8>| encode_all(&commands, wire) - 1;
        self.link
            .send(self.error.clone(), encode, |error, outcome| {
                let reply = outcome.map(|_| error.take().unwrap_or_default());
                let _ = sender.send(
                    reply
                        .and_then(unless_refused)
                        .and_then(unless_error)
                        .map(drop),
                );
            });
        async {
            receiver
                .await
                .unwrap_or_else(|_| Err(replies::unexpected()))
        }
    }

    /// A connection that has died silently is noticed only when it owes a reply.
    async fn keep_pinging(feed: Weak<Feed>) {
        while let Some(alive) = feed.upgrade().filter(|feed| !feed.link.is_closed()) {
            drop(alive.link.ask(&[Command::keyless("PING")]));
            drop(alive);
            sleep(SILENCE_MAX).await;
        }
    }
}

impl Topic {
    /// Its own node counts it as one subscriber, however many clients share it, and others as none.
    fn uncounted_by(&self, node: Option<Node>) -> i64 {
        let own = self.feed.borrow().as_ref().map(|feed| feed.node);
        let is_counted = node.is_none() || node == own;
        (self.listeners.borrow().len()).saturating_sub(is_counted.into()) as i64
    }

    /// As at a node, a closed connection tells a subscriber that it may have missed messages.
    fn dismiss_listeners(&self) {
        for listener in self.listeners.take().into_values() {
            listener.pipeline.host.output.client().ending.set();
        }
    }

    /// Notes a message's stamp, and returns whether it is later than all from its node so far.
    fn is_news(&self, stamp: &[u8]) -> bool {
        let parts = stamp.split_first_chunk::<STAMP_NODE_BYTES>();
        let Some((&node, Ok(number))) = parts.map(|(node, rest)| (node, rest.try_into())) else {
            return true;
        };
        let (number, mut heard) = (u128::from_be_bytes(number), self.heard.borrow_mut());
        let is_news = heard.get(&node).is_none_or(|&last| last < number);
        if is_news {
            heard.insert(node, number);
        }
        is_news
    }
}

impl Drop for Topic {
    fn drop(&mut self) {
        self.keeper.get().inspect(|keeper| keeper.abort());
        self.hub.topics.borrow_mut().remove(&self.key);
        if let Some(feed) = self.feed.take() {
            drop(feed.command(&format!("{}unsubscribe", self.key.0.letter()), &self.key.1));
        }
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
        let (caller, mut wanted) = (origin.caller, Vec::new());
        for name in names.iter().take_while(|_| !self.client.killed.is_set()) {
            let charge = Charge::new(&self.client, 3 * name.len() + SUBSCRIPTION_BYTES);
            wanted.push((hub.topic((family, name.to_vec(), caller.user)), charge));
        }
        for (name, (topic, charge)) in names.iter().zip(wanted) {
            let mut state = topic.state.subscribe();
            let made = timeout_at(
                origin.arrived + hub.cluster.timeout,
                state.wait_for(Option::is_some),
            )
            .await;
            let made = made.ok().and_then(|state| state.ok()?.clone());
            made.unwrap_or_else(|| Err(Error::NoEffect("no node took the subscription".into())))?;
            let was_subscribed = self.topics.contains_key(&(family, name.to_vec()));
            // It has been dismissed, and must hear no more before its connection closes.
            if self.remove(family, name).is_none() && was_subscribed {
                break;
            }
            let listener = Listener {
                pipeline: self.pipeline.clone(),
                resp3: caller.resp3,
            };
            (topic.listeners.borrow_mut()).insert(self.client.id, listener);
            self.topics.insert((family, name.to_vec()), (topic, charge));
            self.shard_count += usize::from(family == Family::Shard);
            self.confirm(caller, family, "subscribe", Some(name));
        }
        Ok(())
    }

    /// Without names, it ends all subscriptions of the family.
    pub fn unsubscribe(&mut self, caller: Caller, family: Family, names: Args) {
        let mut names: Vec<_> = names.iter().map(|name| name.to_vec()).collect();
        if names.is_empty() {
            let own = self.topics.keys().filter(|(its, _)| *its == family);
            names.extend(own.map(|(_, name)| name.clone()));
        }
        if names.is_empty() {
            self.confirm(caller, family, "unsubscribe", None);
        }
        for name in names {
            self.remove(family, &name);
            self.confirm(caller, family, "unsubscribe", Some(&name));
        }
    }

    /// For a client that has changed its protocol.
    pub fn set_resp3(&self, resp3: bool) {
        for (topic, _) in self.topics.values() {
            if let Some(listener) = topic.listeners.borrow_mut().get_mut(&self.client.id) {
                listener.resp3 = resp3;
            }
        }
    }

    fn remove(&mut self, family: Family, name: &[u8]) -> Option<Listener> {
        let (topic, _) = self.topics.remove(&(family, name.to_vec()))?;
        self.shard_count -= usize::from(family == Family::Shard);
        topic.listeners.borrow_mut().remove(&self.client.id)
    }

    /// Like a message, it is sent even to a client whose replies are off.
    fn confirm(&self, caller: Caller, family: Family, verb: &str, name: Option<&[u8]>) {
        self.pipeline
            .host
            .output
            .interject(&replies::build(caller.resp3, |reply| {
                reply.encoded(if caller.resp3 { b">3\r\n" } else { b"*3\r\n" });
                reply.bulk(format!("{}{verb}", family.letter()));
                reply.optional(name);
                reply.integer(match family {
                    Family::Shard => self.shard_count,
                    _ => self.topics.len() - self.shard_count,
                });
            }));
    }
}

impl Drop for Subscriptions {
    fn drop(&mut self) {
        for (topic, _) in self.topics.values() {
            topic.listeners.borrow_mut().remove(&self.client.id);
        }
    }
}
