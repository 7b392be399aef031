//! What the proxy's threads share, and how one has another do something ([why](../../../journal/proxy-threads.md)).
//!
//! A connection stays with one thread, which has its own links, subscriptions and copy of the map. To the masters,
//! all threads are one door and one sender. The first also follows the map and the cluster's clock.

use crate::blame::Slowness;
use crate::clients::Memory;
use crate::commands::info::Sums;
use crate::commands::scripts::Scripts;
use crate::door::Door;
use crate::gates::Answers;
use crate::latency::Latencies;
use crate::machine::{DoorClock, List};
use crate::map::Map;
use crate::outages::Outages;
use crate::seats::Seats;
use crate::{Config, Counters, Proxy, lock};
use scatterback_client::routing::{Home, Informants, Senders};
use scatterback_spec::guesses::Guesses;
use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

/// One proxy, without its threads. Each of those makes a [`Proxy`] from it.
pub struct Common {
    pub(crate) config: Config,
    pub(crate) started_at: Instant,
    /// Sets this process apart from all others.
    pub(crate) id: u128,
    pub(crate) mail: Mail,
    /// For each thread.
    pub(crate) counters: Vec<Counters>,
    pub(crate) latencies: Vec<Latencies>,
    pub(crate) slowness: Slowness,

    pub(crate) door: Door,
    pub(crate) answers: Answers,
    pub(crate) seats: Seats,
    pub(crate) memory: Memory,
    pub(crate) list: Arc<List>,
    pub(crate) clock: Arc<DoorClock>,
    pub(crate) senders: Arc<Senders>,
    /// A ticket of `senders` is good for one slot only, since each slot has its own numbers.
    pub(crate) roaming_senders: Arc<Senders>,

    pub(crate) home: Home,
    pub(crate) informants: Informants,
    pub(crate) maps: watch::Sender<Arc<Map>>,
    /// Some thread has an overdue request.
    pub(crate) trouble: Notify,
    pub(crate) outages: Outages,

    /// Only for the log, since the nodes see no client's address. They do the slowing.
    pub(crate) guesses: Mutex<Guesses>,
    pub(crate) changes_of_users: AtomicU64,
    pub(crate) scripts: Scripts,
    pub(crate) sums: Sums,
}

/// Each thread runs its errands in their order. It may do so in the middle of a look for closes.
pub(crate) struct Mail(Vec<Mailbox>);

type Errand = Box<dyn FnOnce(&Rc<Proxy>) + Send>;

#[derive(Default)]
#[repr(align(128))]
struct Mailbox {
    errands: Mutex<VecDeque<Errand>>,
    has_errands: AtomicBool,
    bell: Notify,
}

impl Common {
    pub fn new(config: Config, threads: usize) -> io::Result<Arc<Common>> {
        assert!(
            !config.seeds.is_empty() && threads > 0,
            "a proxy needs a node to start from, and a thread"
        );
        Ok(Arc::new(Common {
            started_at: Instant::now(),
            id: u128::from(RandomState::new().hash_one(0)) << 64
                | u128::from(fastrand::u64(..) | 1 << 31),
            mail: Mail(Vec::from_iter((0..threads).map(|_| Mailbox::default()))),
            counters: Vec::from_iter((0..threads).map(|_| Counters::default())),
            latencies: Vec::from_iter((0..threads).map(|_| Latencies::default())),
            slowness: Slowness::default(),
            door: Door::default(),
            answers: Answers::default(),
            seats: Seats::new(config.clients_max, threads),
            memory: Memory::default(),
            list: Arc::default(),
            clock: DoorClock::new(fastrand::u64(..)),
            senders: Arc::new(Senders::new()?),
            roaming_senders: Arc::new(Senders::new()?),
            home: Home::new(&config.seeds),
            informants: Informants::default(),
            maps: watch::Sender::new(Arc::new(Map::empty())),
            trouble: Notify::new(),
            outages: Outages::default(),
            guesses: Mutex::default(),
            changes_of_users: AtomicU64::new(0),
            scripts: Scripts::default(),
            sums: Sums::default(),
            config,
        }))
    }

    /// Sets a client apart from those of all other proxies. The upper half stands for the proxy.
    pub(crate) fn id_of_client(&self, number: u64) -> u64 {
        (self.id as u64) << 32 | number & u64::from(u32::MAX)
    }

    pub(crate) fn has_users(&self) -> bool {
        self.config.access.get().login.is_some()
    }
}

impl Mail {
    pub fn threads(&self) -> usize {
        self.0.len()
    }

    pub fn send(&self, thread: usize, errand: impl FnOnce(&Rc<Proxy>) + Send + 'static) {
        self.send_made(thread, || errand)
    }

    /// That thread [has mail](Self::has_any) from before the errand is made.
    pub fn send_made<E: FnOnce(&Rc<Proxy>) + Send + 'static>(
        &self,
        thread: usize,
        make: impl FnOnce() -> E,
    ) {
        let mailbox = &self.0[thread];
        let mut errands = lock(&mailbox.errands);
        mailbox.has_errands.store(true, SeqCst);
        errands.push_back(Box::new(make()));
        drop(errands);
        mailbox.bell.notify_one();
    }

    /// Has every thread answer this, in no order.
    pub async fn ask_all<T: Send + 'static>(
        &self,
        question: impl Fn(&Proxy) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let ((sender, mut receiver), mut answers) = (mpsc::unbounded_channel(), Vec::new());
        for (thread, sender) in std::iter::repeat_n(sender, self.threads()).enumerate() {
            let question = question.clone();
            self.send(thread, move |it| _ = sender.send(question(it)));
        }
        while let Some(answer) = receiver.recv().await {
            answers.push(answer);
        }
        answers
    }

    #[inline]
    pub fn has_any(&self, thread: usize) -> bool {
        self.0[thread].has_errands.load(SeqCst)
    }

    pub fn take(&self, thread: usize) -> Option<Errand> {
        let mut errands = lock(&self.0[thread].errands);
        let first = errands.pop_front();
        (self.0[thread].has_errands).store(!errands.is_empty(), SeqCst);
        first
    }

    pub async fn await_any(&self, thread: usize) {
        self.0[thread].bell.notified().await
    }
}
