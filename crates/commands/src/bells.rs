//! *Bells*: keys of whose writes a proxy wants to be told, since its clients are blocked for several slots.
//!
//! No node can run such a command whenever one of its keys is written. So the proxy runs it as a trade, which does not
//! block, and again whenever a bell rings. A needless ring costs only that trade, so a bell also rings whenever its key
//! may have changed unseen.

use scatterback_keyspace::stream;
use scatterback_log::Write;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{AssignmentId, LogId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// For all bells. So many can be dropped within one turn.
const BYTES_MAX: usize = 32 << 20;
/// What a bell takes beyond its key.
const OVERHEAD_BYTES: usize = 256;

type Key = Arc<[u8]>;

#[derive(Default)]
pub struct Bells {
    by_key: BTreeMap<Key, Bell>,
    by_client: BTreeMap<ClientId, BTreeSet<Key>>,
    /// The slots that have bells, with how many, and their assignments in the last map.
    slots: BTreeMap<Slot, (usize, Option<(AssignmentId, LogId)>)>,
    map_version: Option<u64>,
    /// What each connection is yet to be told.
    rung: BTreeMap<ClientId, BTreeSet<Key>>,
    bytes: usize,
}

#[derive(Default)]
struct Bell {
    clients: Vec<ClientId>,
    /// What [`stream::news_of`] said of the key's last write.
    news: Option<u64>,
}

fn assignment(slot: Slot, map: Option<&ClusterMap>) -> Option<(AssignmentId, LogId)> {
    map?.assignment_of(slot).map(|it| (it.id, it.log))
}

impl Bells {
    /// Returns false if there is no room for it.
    pub fn add(&mut self, client: ClientId, key: &[u8], map: Option<&ClusterMap>) -> bool {
        if self.bytes > BYTES_MAX {
            return false;
        }
        let (key, slot) = (Key::from(key), Slot::of(key));
        if self
            .by_client
            .entry(client)
            .or_default()
            .insert(key.clone())
        {
            self.bytes += OVERHEAD_BYTES + key.len();
            self.by_key.entry(key).or_default().clients.push(client);
            (self.slots.entry(slot).or_insert((0, assignment(slot, map)))).0 += 1;
        }
        true
    }

    pub fn end(&mut self, client: ClientId, key: &[u8]) {
        if (self.by_client.get_mut(&client)).is_some_and(|it| it.remove(key)) {
            self.forget(client, key);
        }
    }

    pub fn has(&self, client: ClientId) -> bool {
        self.by_client.get(&client).is_some_and(|it| !it.is_empty())
    }

    pub fn end_all(&mut self, client: ClientId) {
        self.rung.remove(&client);
        for key in self.by_client.remove(&client).unwrap_or_default() {
            self.forget(client, &key);
        }
    }

    fn forget(&mut self, client: ClientId, key: &[u8]) {
        self.bytes -= OVERHEAD_BYTES + key.len();
        let bell = self.by_key.get_mut(key).expect("both have each bell");
        bell.clients.retain(|&it| it != client);
        if bell.clients.is_empty() {
            self.by_key.remove(key);
        }
        let slot = Slot::of(key);
        self.slots.entry(slot).and_modify(|it| it.0 -= 1);
        (self.slots.extract_if(slot..=slot, |_, it| it.0 == 0)).for_each(drop);
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.by_key.keys().map(|it| &**it)
    }

    /// An acknowledgement is nothing to the consumers of a group.
    #[inline]
    pub fn note(&mut self, write: &Write) {
        if let Some(bell) = self.by_key.get_mut(write.key) {
            let news = stream::news_of(write.kind, write.value);
            if std::mem::replace(&mut bell.news, news) != news || news.is_none() {
                for &client in &bell.clients {
                    self.rung
                        .entry(client)
                        .or_default()
                        .insert(write.key.into());
                }
            }
        }
    }

    /// Rings those whose slots have changed hands, since their keys may be written elsewhere.
    #[inline]
    pub fn follow(&mut self, map: Option<&ClusterMap>) {
        let version = map.map(|it| it.version);
        if std::mem::replace(&mut self.map_version, version) == version {
            return;
        }
        let mut moved = BTreeSet::new();
        for (&slot, (_, known)) in &mut self.slots {
            let present = assignment(slot, map);
            moved.extend((std::mem::replace(known, present) != present).then_some(slot));
        }
        if !moved.is_empty() {
            self.ring_each(|key| moved.contains(&Slot::of(key)));
        }
    }

    pub fn ring_each(&mut self, has_changed: impl Fn(&[u8]) -> bool) {
        for (key, bell) in self.by_key.iter_mut().filter(|it| has_changed(it.0)) {
            bell.news = None;
            for &client in &bell.clients {
                self.rung.entry(client).or_default().insert(key.clone());
            }
        }
    }

    /// The keys that have rung, for those connections that have room for them.
    pub fn take_rung(
        &mut self,
        has_room: impl Fn(ClientId) -> bool,
    ) -> Vec<(ClientId, BTreeSet<Key>)> {
        (self.rung.extract_if(.., |&it, _| has_room(it))).collect()
    }
}
