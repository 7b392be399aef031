//! One thread's client connections, and the memory that all threads' hold together.
//!
//! Whatever the proxy keeps for a client is charged to it. When the sum passes the limit, the
//! client that holds most is disconnected, so a slow or hostile client harms only itself.
//!
//! Requests stay until they end, which in an outage takes the whole timeout, even if their client has gone. Nobody is
//! disconnected for those. Once they and their copies on the links take half of the limit, the clients that hold more
//! than a small share wait. All shares together are the other half.

use crate::ending::Ending;
use crate::seats::Guest;
use crate::threads::Common;
use scatterback_client::Error;
use scatterback_protocol::Time;
use scatterback_protocol::door;
use scatterback_spec::Command as Entry;
use scatterback_spec::guesses::Guesser;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A thread keeps a smaller change of a sum to itself, for a few milliseconds.
const UNTOLD_BYTES_MAX: usize = 128 << 10;

pub struct Clients {
    pub common: Arc<Common>,
    pub thread: usize,
    bytes_max: usize,
    /// What a client may hold even while memory is short.
    share_bytes: usize,
    /// For each [`Sum`], what the other threads have yet to be told.
    untold: [Cell<isize>; 4],
    untold_max: usize,
    /// Memory has stopped being short.
    relieved: Notify,
    is_relief_awaited: Cell<bool>,
    by_id: RefCell<BTreeMap<u64, Weak<Client>>>,
    has_newcomer: Notify,
}

/// What all threads' clients hold.
#[derive(Default)]
#[repr(align(128))]
pub struct Memory {
    sums: [AtomicIsize; 4],
    /// A thread has yet to evict the client that another has chosen.
    is_evicting: AtomicBool,
    pub evictions: AtomicU64,
}

#[derive(Clone, Copy)]
enum Sum {
    Held,
    /// The part of that which clients have left behind, and no eviction can free.
    Lingering,
    /// The part that unanswered requests take.
    Requests,
    /// What the links to the nodes have yet to send. It is a copy of requests, and may outlast them.
    Unsent,
}

/// What others may know of one connection, and do to it.
pub struct Client {
    pub guest: Arc<Guest>,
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
    has_departed: Cell<bool>,
    /// The part of `bytes` that its unanswered requests take.
    request_bytes: Cell<usize>,
    /// The part that it shares with other subscribers.
    shared_bytes: Cell<usize>,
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
    pub fn new(common: Arc<Common>, thread: usize) -> Rc<Clients> {
        let (bytes_max, clients_max) = (common.config.buffer_bytes_max, common.config.clients_max);
        Rc::new(Clients {
            bytes_max,
            share_bytes: bytes_max / 2 / clients_max.max(1),
            untold: Default::default(),
            untold_max: UNTOLD_BYTES_MAX.min(bytes_max / 64 / common.mail.threads()),
            relieved: Notify::new(),
            is_relief_awaited: Cell::new(false),
            by_id: RefCell::default(),
            has_newcomer: Notify::new(),
            common,
            thread,
        })
    }

    pub fn add(self: &Rc<Clients>, guest: Arc<Guest>, addr: String) -> Rc<Client> {
        let client = Rc::new(Client {
            id: guest.number,
            guest,
            addr,
            connected_at: Instant::now(),
            name: RefCell::default(),
            user: RefCell::default(),
            commands: Cell::new(0),
            last_command: Cell::new(None),
            ending: Ending::default(),
            killed: Latch::default(),
            is_dismissed: Latch::default(),
            has_departed: Cell::new(false),
            request_bytes: Cell::new(0),
            shared_bytes: Cell::new(0),
            all: self.clone(),
        });
        (self.by_id.borrow_mut()).insert(client.id, Rc::downgrade(&client));
        self.has_newcomer.notify_waiters();
        client
    }

    pub fn all(&self) -> Vec<Rc<Client>> {
        Vec::from_iter(self.by_id.borrow().values().filter_map(Weak::upgrade))
    }

    pub fn kill(&self, id: u64) {
        let client = self.by_id.borrow().get(&id).and_then(Weak::upgrade);
        client.inspect(|it| it.kill());
    }

    /// Returns once this thread has a client.
    pub async fn await_any(&self) {
        if self.by_id.borrow().is_empty() {
            self.tell_others();
            self.has_newcomer.notified().await
        }
    }

    fn bytes(&self) -> usize {
        self.sum(Sum::Held)
    }

    pub fn bytes_with_copies(&self) -> usize {
        self.bytes() + self.sum(Sum::Unsent)
    }

    #[inline]
    fn sum(&self, sum: Sum) -> usize {
        let told = self.common.memory.sums[sum as usize].load(Relaxed);
        (told + self.untold[sum as usize].get()).max(0) as usize
    }

    #[inline]
    fn adjust(&self, sum: Sum, before: usize, after: usize) {
        let untold = &self.untold[sum as usize];
        untold.update(|it| it + after as isize - before as isize);
        if untold.get().unsigned_abs() > self.untold_max {
            self.tell_others();
        }
        if after < before {
            self.relieve();
        }
    }

    #[inline]
    fn relieve(&self) {
        if self.is_relief_awaited.get() && !self.is_short() {
            self.is_relief_awaited.set(false);
            self.relieved.notify_waiters();
        }
    }

    fn tell_others(&self) {
        for (sum, untold) in self.common.memory.sums.iter().zip(&self.untold) {
            sum.fetch_add(untold.take(), Relaxed);
        }
    }

    /// It is to be called every few milliseconds.
    pub fn compare_with_others(&self) {
        self.tell_others();
        self.relieve();
    }

    #[inline]
    fn is_short(&self) -> bool {
        let unsent = self.sum(Sum::Unsent);
        self.bytes_with_copies() > self.bytes_max
            || self.sum(Sum::Requests) + unsent > self.bytes_max / 2
    }

    /// Whether a client that holds this much must wait before it reads or begins more.
    #[inline]
    pub fn must_wait(&self, held_bytes: usize) -> bool {
        held_bytes > self.share_bytes && self.is_short()
    }

    /// What one link has yet to send has changed.
    #[inline]
    pub fn adjust_unsent(&self, before: usize, after: usize) {
        self.adjust(Sum::Unsent, before, after)
    }

    /// A [message](crate::message) has come or gone.
    pub fn adjust_shared(&self, before: usize, after: usize) {
        self.adjust(Sum::Held, before, after);
        if after > before && self.is_over_limit() {
            self.evict_largest();
        }
    }

    #[inline]
    fn is_over_limit(&self) -> bool {
        self.bytes() > self.bytes_max + self.sum(Sum::Lingering)
    }

    /// Returns when memory is no longer short.
    pub async fn await_relief(&self) {
        self.is_relief_awaited.set(true);
        self.relieved.notified().await
    }

    #[cold]
    fn evict_largest(&self) {
        if self.common.memory.is_evicting.swap(true, SeqCst) {
            return;
        }
        match self.common.seats.largest() {
            Some(guest) if guest.thread != self.thread => {
                let id = Some(guest.number);
                (self.common.mail).send(guest.thread, move |it| it.clients.evict(id))
            }
            guest => self.evict(guest.map(|it| it.number)),
        }
    }

    fn evict(&self, id: Option<u64>) {
        let client = id.and_then(|it| self.by_id.borrow().get(&it)?.upgrade());
        if let Some(client) = client {
            client.evict();
            // What it shares is freed only once all who are about as far behind have gone.
            let shared = client.shared_bytes.get();
            if shared > client.bytes() / 2 {
                let is_behind = |it: &&Rc<Client>| it.shared_bytes.get() > shared / 2;
                self.all()
                    .iter()
                    .filter(is_behind)
                    .for_each(|it| it.evict());
            }
        }
        self.common.memory.is_evicting.store(false, SeqCst);
    }
}

impl Client {
    /// It is no longer closed to make room for strangers.
    pub fn welcome(&self) {
        self.all.common.seats.welcome(&self.guest);
    }

    #[inline]
    pub fn note_command(&self, entry: &'static Entry, arrived: Instant) {
        self.commands.update(|it| it + 1);
        self.last_command.set(Some((entry, arrived)));
    }

    /// The caller pins the request, which would otherwise take its room twice.
    pub async fn unless_dismissed<T>(
        &self,
        request: impl Future<Output = Result<T, Error>> + Unpin,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.is_dismissed.wait() => Err(Error::Unknown("its client has hung up".into())),
            result = request => result,
        }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.guest.bytes.load(Relaxed)
    }

    /// How many bytes of replies it may leave unread before its requests wait. The room is generous
    /// because many clients write a whole pipeline before they read anything.
    pub fn unread_bytes_max(&self) -> usize {
        self.all.bytes_max / 8
    }

    /// Whether the clients that have hung up, and hold so much, take over half of their seats or of the memory.
    pub fn are_departed_too_many(&self, their_bytes: usize) -> bool {
        self.all.common.seats.are_departed_too_many() || their_bytes > self.all.bytes_max / 2
    }

    pub fn note_departure(&self) {
        self.change(|| self.has_departed.set(true));
        self.all.common.seats.note_departure(&self.guest);
    }

    pub fn is_memory_ample(&self) -> bool {
        self.all.bytes() <= self.all.bytes_max / 2
    }

    /// It has read so much ahead.
    pub fn may_search_under_tls(&self, bytes: usize) -> bool {
        door::may_search_under_tls(bytes, self.all.bytes(), self.all.bytes_max)
    }

    pub fn is_memory_idle(&self) -> bool {
        self.all.bytes() <= self.all.bytes_max / 4
    }

    /// No other client is evicted for its memory from now on, since that will be freed.
    pub fn kill(&self) {
        self.note_departure();
        self.ending.set();
        self.guest.is_killed.store(true, Relaxed);
        self.change(|| self.killed.set());
    }

    pub fn request_bytes(&self) -> usize {
        self.request_bytes.get()
    }

    /// They are charged separately.
    #[inline]
    pub fn set_request_bytes(&self, bytes: usize) {
        let before = self.change(|| self.request_bytes.replace(bytes));
        self.all.adjust(Sum::Requests, before, bytes);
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
        if self.has_departed.get() {
            self.all.adjust(Sum::Lingering, before, lingering());
        }
        result
    }

    #[inline]
    fn adjust(&self, before: usize, after: usize) {
        let all = &self.all;
        self.change(|| (self.guest.bytes).store(self.bytes() + after - before, Relaxed));
        all.adjust(Sum::Held, before, after);
        if after > before && all.is_over_limit() && !self.killed.is_set() {
            all.evict_largest();
        }
    }

    pub fn adjust_shares(&self, before: usize, after: usize) {
        self.shared_bytes.update(|it| it + after - before);
        self.change(|| (self.guest.bytes).store(self.bytes() + after - before, Relaxed));
    }

    /// Evictions take one client at a time, which one message to many can outrun. Beyond that slack, this one is
    /// evicted if it would hold more than its share with so many further bytes.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let all = &self.all;
        let is_overrun = all.bytes() > all.bytes_max + all.bytes_max / 8;
        if is_overrun && self.bytes() + bytes > all.share_bytes {
            self.evict();
        }
        !self.killed.is_set()
    }

    fn evict(&self) {
        if !self.killed.is_set() {
            tracing::warn!(
                addr = self.addr,
                bytes = self.bytes(),
                "closing the client that holds most memory"
            );
            self.all.common.memory.evictions.fetch_add(1, Relaxed);
            self.kill();
            self.all.tell_others();
        }
    }

    /// Whether its address has given many wrong passwords lately.
    pub fn is_guessing(&self, now: Time) -> bool {
        let (guesses, ip) = (crate::lock(&self.all.common.guesses), self.ip());
        let is_from = |is_logged_in| guesses.are_many_from(Guesser { ip, is_logged_in }, now);
        is_from(false) || is_from(true)
    }

    pub fn ip(&self) -> Option<IpAddr> {
        self.addr.parse().ok().map(|it: SocketAddr| it.ip())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.all.by_id.borrow_mut().remove(&self.id);
        self.all.common.seats.vacate(&self.guest);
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

    pub fn client(&self) -> &Client {
        &self.client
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
    use crate::Config;

    #[test]
    fn only_the_client_that_holds_most_is_evicted() {
        let config = Config {
            seeds: vec![std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into()],
            splits_writes: true,
            timeout: Default::default(),
            clients_max: 10,
            buffer_bytes_max: 100,
            access: scatterback_runtime::Live::fixed(Default::default()),
            client_tls: None,
        };
        let common = Common::new(config, 1).unwrap();
        let clients = Clients::new(common.clone(), 0);
        let [large, small] = ["large", "small"].map(|addr| {
            let guest = common.seats.take(Default::default(), &common.mail);
            clients.add(guest.unwrap(), addr.into())
        });
        let (much, mut little) = (Charge::new(&large, 90), Charge::new(&small, 10));
        little.add(5);
        little.add(5);
        assert!(large.killed.is_set() && !small.killed.is_set());
        drop(much);
        assert_eq!(clients.bytes(), 20);
    }
}
