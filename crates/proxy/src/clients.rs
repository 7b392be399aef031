//! All client connections, and the memory that they hold together.
//!
//! Whatever the proxy keeps for a client is charged to it. When the sum passes the limit, the
//! client that holds most is disconnected, so a slow or hostile client harms only itself.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use tokio::sync::Notify;
use tokio::time::Instant;

pub struct Clients {
    bytes_max: usize,
    bytes: Cell<usize>,
    evictions: Cell<u64>,
    last_id: Cell<u64>,
    by_id: RefCell<BTreeMap<u64, Weak<Client>>>,
}

/// What others may know of one connection, and do to it.
pub struct Client {
    pub id: u64,
    pub addr: String,
    pub connected_at: Instant,
    pub name: RefCell<Vec<u8>>,
    pub user: RefCell<String>,
    /// It is to take no more requests, and to close once it has answered those that it has.
    pub ending: Latch,
    /// It is to close at once.
    pub killed: Latch,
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
    pub fn new(bytes_max: usize) -> Rc<Clients> {
        Rc::new(Clients {
            bytes_max,
            bytes: Cell::new(0),
            evictions: Cell::new(0),
            last_id: Cell::new(0),
            by_id: RefCell::default(),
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
            ending: Latch::default(),
            killed: Latch::default(),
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

    pub fn count_ever(&self) -> u64 {
        self.last_id.get()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn evictions(&self) -> u64 {
        self.evictions.get()
    }

    #[cold]
    fn evict_largest(&self) {
        if let Some(largest) = self.all().into_iter().max_by_key(|client| client.bytes()) {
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
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// How many bytes of replies it may leave unread before its requests wait. The room is generous
    /// because many clients write a whole pipeline before they read anything.
    pub fn unread_bytes_max(&self) -> usize {
        self.all.bytes_max / 8
    }

    /// Its memory stops counting at once, or others would be evicted before it is freed.
    pub fn kill(&self) {
        self.adjust(self.bytes(), 0);
        self.ending.set();
        self.killed.set();
    }

    #[inline]
    fn adjust(&self, before: usize, after: usize) {
        if self.killed.is_set() {
            return;
        }
        self.bytes.update(|bytes| bytes + after - before);
        self.all.bytes.update(|bytes| bytes + after - before);
        if after > before && self.all.bytes() > self.all.bytes_max {
            self.all.evict_largest();
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.all.by_id.borrow_mut().remove(&self.id);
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
        let clients = Clients::new(100);
        let [large, small] = ["large", "small"].map(|addr| clients.add(addr.into()));
        let (much, mut little) = (Charge::new(&large, 90), Charge::new(&small, 10));
        little.add(5);
        little.add(5);
        assert!(large.killed.is_set() && !small.killed.is_set());
        drop(much);
        assert_eq!(clients.bytes(), 20);
    }
}
