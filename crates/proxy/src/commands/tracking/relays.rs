//! The keys and prefixes that the proxy has registered with the nodes, and what it does with their notices.

use super::teller::Teller;
use crate::clients::Latch;
use crate::cluster::Cluster;
use crate::link::{Dial, Link, encode_all};
use crate::machine::{Link as _, Place};
use crate::map::Node;
use crate::replies::{self, OK};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use scatterback_client::{Command, Error};
use scatterback_commands::outcome::Stop;
use scatterback_commands::tracking::node::BEAT;
use scatterback_commands::tracking::{Entry, KEYS_MAX_SETTING, Receiver, Registry};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use tokio::task::spawn_local;
use tokio::time::timeout;

type Trackers = Registry<Rc<Teller>, Rc<Registration>, Reader>;

/// All trackers of one proxy.
pub struct Tracking {
    pub(super) cluster: Rc<Cluster>,
    pub registry: RefCell<Trackers>,
    /// All connections, by their clients' ids.
    pub(super) tellers: RefCell<HashMap<u64, Rc<Teller>>>,
    relays: RefCell<HashMap<Node, Rc<Relay>>>,
    /// How many registrations have been confirmed.
    pub(super) confirmed: Cell<u64>,
    is_following_map: Cell<bool>,
}

struct Relay {
    link: Link,
    has_keys: Cell<bool>,
}

/// A request to a relay.
pub struct Registration {
    node: Node,
    /// Its position among the confirmed ones.
    pub(super) number: Cell<Option<u64>>,
    /// It is confirmed, or its relay has failed.
    pub(super) has_ended: Latch,
}

/// One client's copy of one key.
#[derive(Clone, Copy)]
pub struct Reader {
    /// Its reads of the key are all before this place.
    pub before: Place,
    /// A message at that place calls the copy back already.
    pub is_told: bool,
}

impl Tracking {
    pub fn new(cluster: Rc<Cluster>) -> Rc<Tracking> {
        Rc::new(Tracking {
            cluster,
            registry: RefCell::default(),
            tellers: RefCell::default(),
            relays: RefCell::default(),
            confirmed: Cell::new(0),
            is_following_map: Cell::new(false),
        })
    }

    /// Has the key registered, unless it is. Returns what a read of it must wait for.
    pub(super) fn register(
        self: &Rc<Self>,
        key: &[u8],
        reader: Option<(u64, Reader)>,
    ) -> Option<Rc<Registration>> {
        if self.registry.borrow().table.get(key).is_none() {
            let key = Bytes::copy_from_slice(key);
            let Some(node) = self.cluster.owner(Slot::of(&key)) else {
                let (tracker, reader) = reader?;
                self.tell(
                    &mut self.registry.borrow_mut(),
                    tracker,
                    Some(&[key]),
                    Some(reader),
                );
                return None;
            };
            self.relay(node).has_keys.set(true);
            let (own, readers) = (self.ask(node, order("TRACK").arg(&key)), Vec::new());
            (self.registry.borrow_mut().table).insert(key, Entry { own, readers });
        }
        let table = &mut self.registry.borrow_mut().table;
        if let Some((tracker, reader)) = reader {
            table.set_reader(key, tracker, reader);
        }
        Some(&table.get(key)?.own)
            .filter(|it| !it.has_ended.is_set())
            .cloned()
    }

    /// `CONFIG` on the limit of this proxy's own table.
    pub fn configure(&self, verb: &str, value: &[&[u8]], resp3: bool) -> Result<Vec<u8>, Error> {
        replies::try_build(resp3, |reply| {
            let table = &mut self.registry.borrow_mut().table;
            match (verb, value) {
                ("set", [count]) => table.set_keys_max(count).map(|()| reply.ok()),
                ("get", []) => {
                    reply.map(1);
                    reply
                        .field(KEYS_MAX_SETTING)
                        .bulk(table.keys_max.to_string());
                    Ok(())
                }
                _ => Err(Stop::Error(
                    "ERR the proxy takes this setting only by itself".into(),
                )),
            }
        })
        .inspect(|_| self.trim())
    }

    /// Calls back the keys for which there is no room.
    pub(super) fn trim(&self) {
        let all = &mut *self.registry.borrow_mut();
        while let Some(key) = all.table.surplus() {
            self.call_back(all, &key, None);
        }
    }

    /// Tells every master the prefixes, and returns when each has confirmed that or has failed.
    pub(super) async fn register_prefixes(self: &Rc<Self>) {
        if !self.registry.borrow().prefixes.is_empty() {
            self.owners()
                .into_iter()
                .for_each(|it| drop(self.relay(it)));
            if !self.is_following_map.replace(true) {
                spawn_local(self.clone().follow_map());
            }
        }
        self.ask_all(self.prefixes()).await;
        // A new relay calls back all copies, which is best done before the asker has any.
        tokio::task::yield_now().await;
    }

    /// Returns when the notices of all that is saved by now have been passed on.
    pub async fn catch_up(self: &Rc<Self>) {
        self.ask_all(order("BEAT")).await
    }

    async fn ask_all(self: &Rc<Self>, command: Command) {
        let nodes = Vec::from_iter(self.relays.borrow().keys().copied());
        for asked in Vec::from_iter(nodes.into_iter().map(|it| self.ask(it, command.clone()))) {
            asked.has_ended.wait().await;
        }
    }

    /// Calls back these keys of a tracker, or all. Without a reader, any of its reads may have been of them.
    pub(super) fn tell(
        &self,
        all: &mut Trackers,
        tracker: u64,
        keys: Option<&[Bytes]>,
        reader: Option<Reader>,
    ) {
        let Some((mode, own)) = all.trackers.get_mut(&tracker) else {
            return;
        };
        let user = own.user();
        let message_for = |to: &Teller, is_own| {
            let is_subscribed = to.is_subscribed.get();
            replies::build(to.resp3.get(), |it| {
                Receiver {
                    is_own,
                    is_subscribed,
                }
                .invalidate(keys, user.as_deref().filter(|_| reader.is_none()), it)
            })
        };
        let before = reader.map_or(own.reads_end.get(), |it| it.before);
        let is_same_user = |it: &Rc<Teller>| {
            it.user()
                .zip(user.as_ref())
                .is_some_and(|it| it.0.name == it.1.name)
        };
        match mode
            .redirect
            .map(|it| self.tellers.borrow().get(&it).cloned().filter(is_same_user))
        {
            None => own.tell(
                message_for(own, true),
                before,
                reader.is_some_and(|it| it.is_told),
            ),
            Some(Some(other)) => other.tell(message_for(&other, false), Place(0), false),
            Some(None) => {
                let message = replies::build(own.resp3.get(), |it| mode.report_broken_redirect(it));
                own.tell(message, before, false)
            }
        }
    }

    fn call_back(&self, all: &mut Trackers, key: &[u8], writer: Option<u64>) {
        let Some((key, mut entry)) = all.table.remove(key) else {
            return;
        };
        entry.readers.retain(|&(tracker, reader)| {
            // It may keep what it has written, and must then hear of the next write.
            let stays = is_spared(all, tracker, writer);
            if !stays {
                self.tell(all, tracker, Some(std::slice::from_ref(&key)), Some(reader));
            }
            stays
        });
        if !entry.readers.is_empty() {
            entry.readers.shrink_to_fit();
            all.table.insert(key, entry);
        } else if let Some(relay) = self.relays.borrow().get(&entry.own.node) {
            drop(relay.link.ask(&[order("FORGET").arg(key)]));
        }
    }

    /// Removes the keys that have these registrations.
    fn call_back_where(&self, has_failed: impl Fn(&Registration) -> bool, are_told: bool) {
        let all = &mut *self.registry.borrow_mut();
        let keys = all.table.iter().filter(|it| has_failed(&it.1.own));
        for key in Vec::from_iter(keys.map(|it| it.0.clone())) {
            match are_told {
                true => drop(all.table.remove(&key)),
                false => self.call_back(all, &key, None),
            }
        }
    }

    /// Calls back all copies of all trackers, or of those with prefixes. One that has read nothing has none.
    fn call_back_all(&self, only_bcast: bool) {
        let all = &mut *self.registry.borrow_mut();
        let trackers = (all.trackers.iter())
            .filter(|(_, (mode, own))| !only_bcast || mode.is_bcast() && own.reads_end.get().0 > 0);
        for tracker in Vec::from_iter(trackers.map(|it| *it.0)) {
            let (mode, own) = &all.trackers[&tracker];
            // Every master reports a flush, but only a read since the last report can have made a copy.
            let reads_end = Some(own.reads_end.get());
            if own.emptied_at.replace(reads_end) != reads_end || mode.is_bcast() {
                self.tell(all, tracker, None, None);
            }
        }
    }

    fn hear(&self, node: Node, notice: &[u8]) -> Option<()> {
        let mut items = frames::items(notice)?;
        let (keys, prefix) = (frames::items(items.next()?), frames::string(items.next()?));
        let writer = frames::string(items.next()?).and_then(|it| it.try_into().ok());
        let writer = writer.map(u64::from_le_bytes);
        // A notice that comes ahead of a confirmation is older than every read that relies on that.
        let is_meant = |it: &Registration| it.node == node && it.number.get().is_some();
        let Some(keys) = keys else {
            self.call_back_all(prefix.is_some());
            // Lettuce heeds only messages that name their keys. A flush has none, as in Valkey.
            return prefix
                .is_none()
                .then(|| self.call_back_where(is_meant, writer.is_some()));
        };
        let (keys, all) = (
            keys.filter_map(frames::string),
            &mut *self.registry.borrow_mut(),
        );
        let Some(prefix) = prefix else {
            for key in keys {
                if all.table.get(key).is_some_and(|it| is_meant(&it.own)) {
                    self.call_back(all, key, writer);
                }
            }
            return Some(());
        };
        let keys = Vec::from_iter(keys.map(Bytes::copy_from_slice));
        for tracker in all.prefixes.get(prefix)?.clone() {
            if !is_spared(all, tracker, writer) {
                self.tell(all, tracker, Some(&keys), None);
            }
        }
        Some(())
    }

    /// Any answer but `OK` ends the relay.
    fn ask(self: &Rc<Self>, node: Node, command: Command) -> Rc<Registration> {
        let registration = Rc::new(Registration {
            node,
            number: Cell::new(None),
            has_ended: Latch::default(),
        });
        let (this, relay) = (self.clone(), self.relay(node));
        let encode = |_: &_, wire: &mut Vec<u8>| encode_all(&[command], wire);
        relay
            .clone()
            .link
            .send(registration.clone(), encode, move |it, outcome| {
                match outcome {
                    Ok(OK) => it
                        .number
                        .set(Some(this.confirmed.replace(this.confirmed.get() + 1))),
                    Ok(refusal) => {
                        tracing::warn!(refusal = %refusal.escape_ascii(), "a node does not track keys for this proxy");
                        relay.link.close()
                    }
                    Err(_) => relay.link.close(),
                }
                it.has_ended.set();
            });
        registration
    }

    fn relay(self: &Rc<Self>, node: Node) -> Rc<Relay> {
        if let Some(relay) = self.relays.borrow().get(&node) {
            return relay.clone();
        }
        let this = self.clone();
        let take_notice =
            move |frame: &[u8]| (frame[0] == b'>').then(|| this.hear(node, frame)).is_some();
        let link = Link::open(Dial {
            resp3: true,
            take_unasked: Some(Box::new(take_notice)),
            ..self.cluster.own_dial(node)
        });
        let has_keys = Cell::new(false);
        let relay = Rc::new(Relay { link, has_keys });
        self.relays.borrow_mut().insert(node, relay.clone());
        spawn_local(
            self.clone()
                .keep(relay.clone(), self.ask(node, self.prefixes())),
        );
        relay
    }

    /// Runs for as long as a relay answers, and anybody needs it.
    async fn keep(self: Rc<Self>, relay: Rc<Relay>, first: Rc<Registration>) {
        let is_confirmed = async |it: &Registration| {
            timeout(BEAT * 5 / 2, it.has_ended.wait()).await.is_ok() && !relay.link.is_closed()
        };
        if is_confirmed(&first).await {
            // Until now, nobody has heard of this node's writes.
            self.call_back_all(true);
            while timeout(BEAT, relay.link.closed()).await.is_err()
                && !self.registry.borrow().trackers.is_empty()
                && is_confirmed(&self.ask(first.node, order("BEAT"))).await
            {}
        }
        relay.link.close();
        self.relays.borrow_mut().remove(&first.node);
        self.call_back_all(true);
        if relay.has_keys.get() {
            self.call_back_where(|it| it.node == first.node, false);
        }
    }

    /// While there are prefixes, every master must have a relay, or one that keeps failing.
    async fn follow_map(self: Rc<Self>) {
        while !self.registry.borrow().prefixes.is_empty() {
            self.owners()
                .into_iter()
                .for_each(|it| drop(self.relay(it)));
            let digest = self.cluster.map().digest;
            drop(timeout(BEAT, self.cluster.await_map(|it| it.digest != digest)).await);
        }
        self.is_following_map.set(false);
    }

    fn owners(&self) -> HashSet<Node> {
        let map = self.cluster.map();
        (map.ranges().iter().filter_map(|it| map.owner(it.first))).collect()
    }

    fn prefixes(&self) -> Command {
        (self.registry.borrow().prefixes.keys()).fold(order("PREFIXES"), Command::arg)
    }
}

fn order(verb: &str) -> Command {
    Command::keyless("CLIENT").arg("RELAY").arg(verb)
}

/// Whether this is a tracker's own write, of which it does not want to hear.
fn is_spared(all: &Trackers, tracker: u64, writer: Option<u64>) -> bool {
    (all.trackers.get(&tracker))
        .is_some_and(|(mode, own)| mode.is_noloop && writer == Some(own.pipeline.id()))
}
