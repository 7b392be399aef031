//! All client connections, and the memory that they hold together.
//!
//! Whatever the proxy keeps for a client is charged to it. When the sum passes the limit, the
//! client that holds most is disconnected, so a slow or hostile client harms only itself.
//!
//! The requests of a client that has hung up or is disconnected stay until they end, which in an outage
//! takes the whole timeout. Nobody is disconnected for those.
//! While they keep the sum above the limit, the clients that hold more than a small share wait.
//! They also wait while the links have more than the limit unsent, since some commands end with their
//! client and leave only their bytes there.

use crate::ending::Ending;
use scatterback_client::Error;
use scatterback_runtime::lobby::Lobby;
use scatterback_spec::Command as Entry;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::rc::{Rc, Weak};
use tokio::sync::Notify;
use tokio::time::Instant;

pub struct Clients {
    bytes_max: usize,
    clients_max: usize,
    /// What a client may hold even while memory is short.
    share_bytes: usize,
    bytes: Cell<usize>,
    /// The part of `bytes` that clients have left behind, which no eviction can free.
    lingering_bytes: Cell<usize>,
    /// What the links to the nodes have yet to send. Most of it is a copy of what `bytes` counts.
    unsent_bytes: Cell<usize>,
    /// Memory has stopped being short.
    relieved: Notify,
    evictions: Cell<u64>,
    last_id: Cell<u64>,
    /// How many of the clients have hung up.
    departed: Cell<usize>,
    by_id: RefCell<BTreeMap<u64, Weak<Client>>>,
    /// Those that have yet to finish their handshakes or to log in.
    strangers: RefCell<Lobby>,
    /// They may not use up the files that other clients and the links need.
    strangers_max: usize,
}

/// What others may know of one connection, and do to it.
pub struct Client {
    pub id: u64,
    pub addr: String,
    pub connected_at: Instant,
    pub name: RefCell<Vec<u8>>,
    pub user: RefCell<String>,
    /// How many commands it has sent.
    pub commands: Cell<u64>,
    pub last_command: Cell<Option<(&'static Entry, Instant)>>,
    pub ending: Ending,
    /// It is to close at once.
    pub killed: Latch,
    /// It has hung up, and the proxy does not go on with its requests, since that would harm others.
    pub is_dismissed: Latch,
    /// A node is checking its password.
    pub is_logging_in: Cell<bool>,
    has_departed: Cell<bool>,
    /// The part of `bytes` that its unanswered requests take.
    request_bytes: Cell<usize>,
    bytes: Cell<usize>,
    all: Rc<Clients>,
}

/// Memory that counts against a client until this is dropped.
pub struct Charge {
    client: Rc<Client>,
    bytes: usize,
}

/// A flag that is set once, and can be awaited.
#[derive(Default)]
pub struct Latch {
    is_set: Cell<bool>,
    waiters: Notify,
}

impl Clients {
    pub fn new(bytes_max: usize, clients_max: usize) -> Rc<Clients> {
        Rc::new(Clients {
            bytes_max,
            clients_max,
            share_bytes: bytes_max / 2 / clients_max.max(1),
            bytes: Cell::new(0),
            lingering_bytes: Cell::new(0),
            unsent_bytes: Cell::new(0),
            relieved: Notify::new(),
            evictions: Cell::new(0),
            last_id: Cell::new(0),
            departed: Cell::new(0),
            by_id: RefCell::default(),
            strangers: RefCell::default(),
            strangers_max: scatterback_runtime::raise_file_limit() / 2,
        })
    }

    pub fn add(self: &Rc<Clients>, addr: String) -> Rc<Client> {
        self.last_id.update(|id| id + 1);
        let client = Rc::new(Client {
            id: self.last_id.get(),
            addr,
            connected_at: Instant::now(),
            name: RefCell::default(),
            user: RefCell::default(),
            commands: Cell::new(0),
            last_command: Cell::new(None),
            ending: Ending::default(),
            killed: Latch::default(),
            is_dismissed: Latch::default(),
            is_logging_in: Cell::new(false),
            has_departed: Cell::new(false),
            request_bytes: Cell::new(0),
            bytes: Cell::new(0),
            all: self.clone(),
        });
        self.by_id
            .borrow_mut()
            .insert(client.id, Rc::downgrade(&client));
        client
    }

    pub fn all(&self) -> Vec<Rc<Client>> {
        self.by_id
            .borrow()
            .values()
            .filter_map(Weak::upgrade)
            .collect()
    }

    /// A client counts until the last of its requests has ended, even if it has hung up.
    pub fn count(&self) -> usize {
        self.by_id.borrow().len()
    }

    /// Those that have hung up have as many seats again. So their writes can wait out an outage in their
    /// order, and keep nobody out until those seats are taken too.
    pub fn has_seat(&self) -> bool {
        self.count() - self.departed.get().min(self.clients_max) < self.clients_max
    }

    /// Closes strangers' connections while one more client would be too many.
    pub fn make_room(&self, newcomer: IpAddr) {
        while (!self.has_seat() || self.strangers.borrow().len() >= self.strangers_max)
            && let Some(stranger) = self.push_out_stranger(newcomer)
        {
            stranger.kill();
        }
    }

    fn push_out_stranger(&self, newcomer: IpAddr) -> Option<Rc<Client>> {
        let client = |id| self.by_id.borrow().get(&(id as u64))?.upgrade();
        let is_busy = |id| client(id).is_some_and(|it| it.is_logging_in.get());
        let id = self
            .strangers
            .borrow_mut()
            .push_out_for(newcomer, is_busy)?;
        client(id)
    }

    pub fn count_ever(&self) -> u64 {
        self.last_id.get()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn evictions(&self) -> u64 {
        self.evictions.get()
    }

    /// Whether a client that holds this much must wait before it reads or begins more.
    #[inline]
    pub fn must_wait(&self, held_bytes: usize) -> bool {
        self.bytes().max(self.unsent_bytes.get()) > self.bytes_max && held_bytes > self.share_bytes
    }

    /// What one link has yet to send has changed.
    #[inline]
    pub fn adjust_unsent(&self, before: usize, after: usize) {
        let earlier = self.unsent_bytes.get();
        self.unsent_bytes.set(earlier + after - before);
        if earlier > self.bytes_max && self.unsent_bytes.get() <= self.bytes_max {
            self.relieved.notify_waiters();
        }
    }

    /// Returns when the sum next falls below the limit.
    pub async fn await_relief(&self) {
        self.relieved.notified().await
    }

    #[cold]
    fn evict_largest(&self) {
        let living = self.all().into_iter().filter(|it| !it.killed.is_set());
        if let Some(largest) = living.max_by_key(|client| client.bytes()) {
            tracing::warn!(
                addr = largest.addr,
                bytes = largest.bytes(),
                "closing the client that holds most memory"
            );
            self.evictions.update(|count| count + 1);
            largest.kill();
        }
    }
}

impl Client {
    /// Until it is [welcomed](Self::welcome), it may be closed to make room.
    pub fn treat_as_stranger(&self, ip: IpAddr) {
        self.all.strangers.borrow_mut().enter(self.id as usize, ip);
    }

    pub fn welcome(&self) {
        self.all.strangers.borrow_mut().leave(self.id as usize);
    }

    #[inline]
    pub fn note_command(&self, entry: &'static Entry, arrived: Instant) {
        self.commands.update(|it| it + 1);
        self.last_command.set(Some((entry, arrived)));
    }

    pub async fn unless_dismissed<T>(
        &self,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.is_dismissed.wait() => Err(Error::Unknown("its client has hung up".into())),
            result = request => result,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// How many bytes of replies it may leave unread before its requests wait. The room is generous
    /// because many clients write a whole pipeline before they read anything.
    pub fn unread_bytes_max(&self) -> usize {
        self.all.bytes_max / 8
    }

    /// Whether the clients that have hung up, and hold so much, take over half of their seats or of the memory.
    pub fn are_departed_too_many(&self, their_bytes: usize) -> bool {
        self.all.departed.get() > self.all.clients_max / 2 || their_bytes > self.all.bytes_max / 2
    }

    pub fn note_departure(&self) {
        let is_news = !self.change(|| self.has_departed.replace(true));
        self.all.departed.update(|it| it + usize::from(is_news));
    }

    pub fn is_memory_ample(&self) -> bool {
        self.all.bytes() <= self.all.bytes_max / 2
    }

    pub fn is_memory_idle(&self) -> bool {
        self.all.bytes() <= self.all.bytes_max / 4
    }

    /// No other client is evicted for its memory from now on, since that will be freed.
    pub fn kill(&self) {
        self.note_departure();
        self.ending.set();
        self.change(|| self.killed.set());
    }

    pub fn request_bytes(&self) -> usize {
        self.request_bytes.get()
    }

    /// They are charged separately.
    #[inline]
    pub fn set_request_bytes(&self, bytes: usize) {
        self.change(|| self.request_bytes.set(bytes));
    }

    /// Keeps the sum of what lingers right across a change.
    #[inline]
    fn change<T>(&self, change: impl FnOnce() -> T) -> T {
        let lingering = || match (self.has_departed.get(), self.killed.is_set()) {
            (false, _) => 0,
            (true, false) => self.request_bytes(),
            (true, true) => self.bytes(),
        };
        let (before, result) = (lingering(), change());
        (self.all.lingering_bytes).update(|it| it + lingering() - before);
        result
    }

    #[inline]
    fn adjust(&self, before: usize, after: usize) {
        let (all, change) = (&self.all, |bytes| bytes + after - before);
        let was_short = all.bytes() > all.bytes_max;
        self.change(|| self.bytes.update(change));
        all.bytes.update(change);
        if after > before
            && all.bytes() > all.bytes_max + all.lingering_bytes.get()
            && !self.killed.is_set()
        {
            all.evict_largest();
        }
        if was_short && all.bytes() <= all.bytes_max {
            all.relieved.notify_waiters();
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.all.by_id.borrow_mut().remove(&self.id);
        self.all.strangers.borrow_mut().leave(self.id as usize);
        (self.all.departed).update(|it| it - usize::from(self.has_departed.get()));
    }
}

impl Charge {
    pub fn new(client: &Rc<Client>, bytes: usize) -> Charge {
        client.adjust(0, bytes);
        let client = client.clone();
        Charge { client, bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        self.client
            .adjust(std::mem::replace(&mut self.bytes, bytes), bytes);
    }

    pub fn add(&mut self, bytes: usize) {
        self.set(self.bytes + bytes);
    }

    pub fn subtract(&mut self, bytes: usize) {
        self.set(self.bytes - bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Latch {
    pub fn is_set(&self) -> bool {
        self.is_set.get()
    }

    pub fn set(&self) {
        self.is_set.set(true);
        self.waiters.notify_waiters();
    }

    pub async fn wait(&self) {
        if !self.is_set() {
            self.waiters.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_client_that_holds_most_is_evicted() {
        let clients = Clients::new(100, 10);
        let [large, small] = ["large", "small"].map(|addr| clients.add(addr.into()));
        let (much, mut little) = (Charge::new(&large, 90), Charge::new(&small, 10));
        little.add(5);
        little.add(5);
        assert!(large.killed.is_set() && !small.killed.is_set());
        drop(much);
        assert_eq!(clients.bytes(), 20);
    }
}
