//! `CLIENT TRACKING`, for which the proxy is itself a tracked client of the nodes (rule: copies-are-called-back).
//!
//! The clients of one thread and user, with the same prefixes if any, are an *audience*. That has a link of its own to
//! each node concerned. A read is passed on only once its keys' masters have noted them on those links. Whatever is not
//! known to be noted there is called back: if a master refuses a key, and when a link closes or falls silent.

use crate::Proxy;
use crate::clients::Charge;
use crate::cluster::{Caller, Cluster, UserId};
use crate::link::{Dial, Link, encode_all};
use crate::machine::Link as _;
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::replies::{self, OK, mistake};
use futures_util::future::join_all;
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::reply::Reply;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::tracking::{self, Mode, NO_TARGET, Options, Switch, Table};
use scatterback_spec::{Command as Entry, VOUCHED_MAX};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};

/// So often each link is shown to work, and one that is missing is tried again.
const BETWEEN_CHECKS: Duration = Duration::from_millis(500);
/// A link that owes an answer for this long is given up. A dead node's is as soon as the map shows that.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Of one audience: about half a million keys. Beyond that, some are called back.
const TABLE_BYTES_MAX: usize = 64 << 20;
/// So many keys are called back before other tasks get a turn.
const KEYS_AT_ONCE: usize = 1024;

type Prefixes = BTreeSet<Vec<u8>>;
type Name = (Option<UserId>, Prefixes);

/// Those of one thread.
#[derive(Default)]
pub struct Audiences(RefCell<BTreeMap<Name, Weak<Audience>>>);

/// It ends with its last client.
struct Audience {
    cluster: Rc<Cluster>,
    user: Option<UserId>,
    /// Without any, it is told of the keys that it has read.
    prefixes: Prefixes,
    caches: RefCell<BTreeMap<u64, Rc<Cache>>>,
    table: RefCell<Table>,
    lines: RefCell<BTreeMap<Node, Rc<Line>>>,
}

struct Line {
    link: Link,
    /// Those of which it has been sent keys.
    slots: RefCell<BTreeSet<Slot>>,
}

struct Cache {
    pipeline: Rc<Pipeline>,
    redirect: Option<Redirect>,
}

struct Redirect {
    own_thread: usize,
    thread: usize,
    id: u64,
    is_broken: Arc<AtomicBool>,
}

/// How a connection can be told, by its protocol and its subscriptions.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Form {
    #[default]
    None,
    Message,
    Push,
}

/// A client's tracking, until this is dropped.
pub struct Tracker {
    options: Options,
    audience: Rc<Audience>,
    cache: Rc<Cache>,
    /// What its open transaction reads.
    queued: Vec<Vec<u8>>,
    charge: Charge,
}

/// By its `CLIENT ID`, if it is on this thread.
fn pipeline_of(proxy: &Proxy, id: u64) -> Option<Rc<Pipeline>> {
    let pipeline = (proxy.cluster.hang_ups).pipeline(proxy.common.id_of_client(id));
    pipeline.filter(|it| it.host.output.client().id == id)
}

/// `CLIENT TRACKING` and its relatives.
pub async fn subcommand(
    proxy: &Proxy,
    (tracker, id): (&mut Option<Box<Tracker>>, u64),
    caller: Caller,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    let pipeline = pipeline_of(proxy, id).expect("its session is running");
    let (client, mut reply) = (pipeline.host.output.client().clone(), Reply::default());
    reply.resp3 = caller.resp3;
    let present = tracker.as_mut().map(|it| {
        it.options.is_redirect_broken =
            (it.cache.redirect.iter()).any(|it| it.is_broken.load(Relaxed));
        &mut it.options
    });
    let options = match tracking::answer(args, (present, client.commands.get()), &mut reply)
        .map_err(mistake)?
    {
        Switch::Answered => return Ok(reply.bytes),
        Switch::Off => {
            *tracker = None;
            return Ok(OK.to_vec());
        }
        Switch::On(options) => options,
    };
    let mut redirect = None;
    if let Some(id) = options.redirect {
        let user = client.user.borrow().clone();
        let find = move |it: &Proxy| {
            let target = pipeline_of(it, id)?;
            (*target.host.output.client().user.borrow() == user).then_some(it.clients.thread)
        };
        let thread = proxy
            .common
            .mail
            .ask_all(find)
            .await
            .into_iter()
            .flatten()
            .next();
        let (thread, is_broken) = (thread.ok_or_else(|| mistake(NO_TARGET))?, Arc::default());
        redirect = Some(Redirect {
            own_thread: proxy.clients.thread,
            thread,
            id,
            is_broken,
        });
    }
    let cache = Rc::new(Cache { pipeline, redirect });
    join(proxy, tracker, (caller.user, options), cache).await;
    Ok(OK.to_vec())
}

/// To be called when a client may have logged in. It is to be told of what its present user may see.
pub async fn follow_login(proxy: &Proxy, tracker: &mut Option<Box<Tracker>>, user: Option<UserId>) {
    if let Some(it) = tracker.as_ref().filter(|it| it.audience.user != user) {
        let (options, cache) = (it.options.clone(), it.cache.clone());
        join(proxy, tracker, (user, options), cache).await;
    }
}

async fn join(
    proxy: &Proxy,
    tracker: &mut Option<Box<Tracker>>,
    (user, options): (Option<UserId>, Options),
    cache: Rc<Cache>,
) {
    let client = cache.pipeline.host.output.client().clone();
    let audience = (proxy.audiences).find(&proxy.cluster, user, &options.prefixes);
    if options.mode == Mode::Broadcast {
        join_all(audience.reach_all().iter().map(|it| it.is_alive())).await;
    }
    // The earlier one goes first, since it takes the client out of its audience. Only that knew of its copies.
    if (tracker.take()).is_some_and(|it| !Rc::ptr_eq(&it.audience, &audience)) {
        cache.tell(&[]);
    }
    (audience.caches.borrow_mut()).insert(client.id, cache.clone());
    *tracker = Some(Box::new(Tracker {
        charge: Charge::new(&client, 0),
        options,
        audience,
        cache,
        queued: Vec::new(),
    }));
}

impl Tracker {
    /// To be called before each command is passed on. Returns whether it has waited.
    pub async fn prepare(
        &mut self,
        entry: &Entry,
        args: Args<'_>,
        is_in_transaction: bool,
    ) -> bool {
        let (output, (entry, args)) = (&self.cache.pipeline.host.output, entry.unwrapped(args));
        let is_queued = tracking::is_queued(entry, is_in_transaction);
        if self
            .options
            .may_keep(output.client().commands.get(), is_queued)
        {
            for key in tracking::keys_read(entry, args) {
                self.charge.add(size_of::<Vec<u8>>() + key.len());
                self.queued.push(key.into());
            }
        }
        if is_queued || self.queued.is_empty() {
            return false;
        }
        let mut keys = std::mem::take(&mut self.queued);
        self.charge.set(0);
        output.put_messages_behind_next();
        if self.options.mode == Mode::Broadcast {
            return false;
        }
        keys.sort_unstable();
        keys.dedup();
        for key in self.audience.track(&keys, output.client().id).await {
            self.cache.tell(&[key]);
        }
        true
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        let id = self.cache.pipeline.host.output.client().id;
        self.audience.caches.borrow_mut().remove(&id);
    }
}

impl Audiences {
    fn find(
        &self,
        cluster: &Rc<Cluster>,
        user: Option<UserId>,
        prefixes: &Prefixes,
    ) -> Rc<Audience> {
        let (mut all, name) = (self.0.borrow_mut(), (user, prefixes.clone()));
        all.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let audience = Rc::new(Audience {
                cluster: cluster.clone(),
                user,
                prefixes: prefixes.clone(),
                caches: RefCell::default(),
                table: RefCell::default(),
                lines: RefCell::default(),
            });
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(name, Rc::downgrade(&audience));
            if !prefixes.is_empty() {
                spawn_local(keep_reaching_all(Rc::downgrade(&audience), cluster.clone()));
            }
            audience
        })
    }
}

impl Audience {
    /// Returns those of the keys that no master has noted.
    async fn track<'k>(self: &Rc<Audience>, keys: &'k [Vec<u8>], client: u64) -> Vec<&'k [u8]> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            let slot = Slot::of(key);
            self.table.borrow_mut().add(slot, key, client);
            by_owner
                .entry(self.cluster.owner(slot))
                .or_default()
                .push(&key[..]);
        }
        self.tell_dropped(2 * keys.len());
        let (mut unnoted, mut answers) = (by_owner.remove(&None).unwrap_or_default(), Vec::new());
        for (node, keys) in by_owner
            .iter()
            .filter_map(|(node, keys)| node.zip(Some(keys)))
        {
            let line = self.line_to(node);
            (line.slots.borrow_mut()).extend(keys.iter().map(|it| Slot::of(it)));
            for keys in keys.chunks(VOUCHED_MAX) {
                let command = keys
                    .iter()
                    .fold(Command::keyless("CLIENT").arg("TRACK"), Command::arg);
                answers.push((keys, line.link.ask(&[command])));
            }
        }
        for (keys, answer) in answers {
            if !answer.await.is_ok_and(|it| it == OK) {
                unnoted.extend(keys);
            }
        }
        unnoted
    }

    fn reach_all(self: &Rc<Audience>) -> Vec<Rc<Line>> {
        Vec::from_iter(
            self.cluster
                .map()
                .nodes()
                .iter()
                .map(|&it| self.line_to(it)),
        )
    }

    fn line_to(self: &Rc<Audience>, node: Node) -> Rc<Line> {
        let mut lines = self.lines.borrow_mut();
        lines.entry(node).or_insert_with(|| self.open(node)).clone()
    }

    fn open(self: &Rc<Audience>, node: Node) -> Rc<Line> {
        let audience = Rc::downgrade(self);
        let take = move |frame: &[u8]| {
            let is_push = frame.starts_with(b">");
            let keys = frames::items(frame)
                .filter(|_| is_push)
                .and_then(|mut it| it.nth(1));
            if let Some((audience, keys)) = audience.upgrade().zip(keys) {
                let keys = frames::items(keys).into_iter().flatten();
                audience.hear(&Vec::from_iter(keys.filter_map(frames::string)));
            }
            is_push
        };
        let caller = Caller {
            user: self.user,
            resp3: true,
            ..Caller::default()
        };
        let link = Link::open(Dial {
            take_unasked: Some(Box::new(take)),
            ..self.cluster.dial(node, caller)
        });
        let line = Rc::new(Line {
            link,
            slots: RefCell::default(),
        });
        if !self.prefixes.is_empty() {
            let on = Command::keyless("CLIENT")
                .arg("TRACKING")
                .arg("ON")
                .arg("BCAST");
            let on = (self.prefixes.iter()).fold(on, |it, prefix| it.arg("PREFIX").arg(prefix));
            let encode = |_: &_, wire: &mut Vec<u8>| encode_all(&[on], wire);
            let both = (Rc::downgrade(self), Rc::downgrade(&line));
            line.link.send(both, encode, |(audience, line), outcome| {
                match outcome.is_ok_and(|it| it == OK) {
                    // Its clients may have read from the node before that was told.
                    true => _ = audience.upgrade().map(|it| it.hear(&[])),
                    false => _ = line.upgrade().map(|it| it.link.close()),
                }
            });
        }
        spawn_local(watch(Rc::downgrade(self), node, line.clone()));
        line
    }

    /// Without keys, it is for all.
    fn hear(&self, keys: &[&[u8]]) {
        if keys.is_empty() || !self.prefixes.is_empty() {
            return self.caches.borrow().values().for_each(|it| it.tell(keys));
        }
        for key in keys {
            let clients = self.table.borrow_mut().take(Slot::of(key), key);
            self.tell(key, clients);
        }
    }

    fn tell(&self, key: &[u8], clients: Vec<u64>) {
        let caches = self.caches.borrow();
        (clients.iter().filter_map(|it| caches.get(it))).for_each(|it| it.tell(&[key]));
    }

    /// Returns whether there may be more.
    fn tell_dropped(&self, most: usize) -> bool {
        let next = || self.table.borrow_mut().next_dropped(TABLE_BYTES_MAX);
        let dropped = std::iter::from_fn(next).take(most);
        dropped
            .map(|(key, clients)| self.tell(&key, clients))
            .count()
            == most
    }
}

impl Line {
    /// A link that fails this is closed.
    async fn is_alive(&self) -> bool {
        let answer = timeout(SILENCE_MAX, self.link.ask(&[Command::keyless("PING")])).await;
        let is_alive = matches!(answer, Ok(Ok(_)));
        if !is_alive {
            self.link.close();
        }
        is_alive
    }
}

/// Calls back all that rests on a link, once that is lost.
async fn watch(audience: Weak<Audience>, node: Node, line: Rc<Line>) {
    while timeout(BETWEEN_CHECKS, line.link.closed()).await.is_err()
        && audience.strong_count() > 0
        && line.is_alive().await
    {}
    let Some(audience) = audience.upgrade() else {
        return;
    };
    audience.lines.borrow_mut().remove(&node);
    if !audience.prefixes.is_empty() {
        return audience.hear(&[]);
    }
    let slots = line.slots.take();
    audience
        .table
        .borrow_mut()
        .drop_slots(|it| slots.contains(&it));
    while audience.tell_dropped(KEYS_AT_ONCE) {
        yield_now().await;
    }
}

async fn keep_reaching_all(audience: Weak<Audience>, cluster: Rc<Cluster>) {
    while audience.upgrade().map(|it| it.reach_all()).is_some() {
        let digest = cluster.map().digest;
        tokio::select! {
            () = cluster.await_map(|it| it.digest != digest) => {}
            () = sleep(BETWEEN_CHECKS) => {}
        }
    }
}

impl Cache {
    fn tell(&self, keys: &[&[u8]]) {
        let output = &self.pipeline.host.output;
        let message = |resp3| replies::build(resp3, |it| tracking::write_invalidation(keys, it));
        let takes_pushes = output.client().form.get() == Form::Push;
        let Some(Redirect {
            own_thread,
            thread,
            id,
            is_broken,
        }) = &self.redirect
        else {
            if takes_pushes {
                output.interject(&message(true));
            }
            return;
        };
        let (id, is_broken, messages) = (*id, is_broken.clone(), [false, true].map(message));
        let mail = &self.pipeline.host.cluster.common.mail;
        let (own_thread, own_id) = (*own_thread, output.client().id);
        mail.send(*thread, move |proxy| match pipeline_of(proxy, id) {
            Some(target) => match target.host.output.client().form.get() {
                Form::None => {}
                form => (target.host.output).interject(&messages[usize::from(form == Form::Push)]),
            },
            None if !is_broken.swap(true, Relaxed) && takes_pushes => {
                proxy.common.mail.send(own_thread, move |proxy| {
                    let message =
                        replies::build(true, |it| tracking::write_broken_redirect(id, it));
                    (pipeline_of(proxy, own_id)).inspect(|it| it.host.output.interject(&message));
                })
            }
            None => {}
        });
    }
}

/// To be called when a connection's protocol or subscriptions may have changed.
pub fn note_form(form: &Cell<Form>, resp3: bool, is_subscriber: bool) {
    form.set(match (resp3, is_subscriber) {
        (true, _) => Form::Push,
        (false, true) => Form::Message,
        (false, false) => Form::None,
    });
}
