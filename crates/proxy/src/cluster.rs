//! One thread's side toward the nodes: the map, and the links that all its clients share.

use crate::clients::Clients;
use crate::commands::waiters::Waiters;
use crate::gates::Gates;
use crate::hang_ups::HangUps;
use crate::kernel::Kernel;
use crate::link::{Dial, Link};
use crate::machine::{ColdSlots, Coldness, DoorClock, LinkClock, Order, Routes};
use crate::map::{Map, Node};
use crate::stats::Counters;
use crate::threads::Common;
use foldhash::HashMap;
use scatterback_client::routing::{
    Departures, Follower, Home, OVERDUE, SILENCE_MAX, Stream, Ticket, survey_seeds,
};
use scatterback_client::{Command, Login};
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_resp::slot::{Slot, SlotRange};
use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// For each node and caller. More clients than this may watch or block at once, but then some open
/// a connection each.
const SPARES_MAX: usize = 32;
const SPARES_KEPT_FOR: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub common: Arc<Common>,
    pub thread: usize,
    /// How long a request is tried.
    pub timeout: Duration,
    pub home: Rc<Home>,
    pub clients: Rc<Clients>,
    /// The node that last answered a question that any node could.
    pub answerer: Cell<Option<Node>>,
    pub departures: RefCell<Departures<Node>>,
    pub hang_ups: HangUps,
    pub gates: Gates,
    pub order: Rc<Order>,
    pub waiters: Waiters,
    pub kernel: Rc<dyn Kernel>,
    /// Each read that is under way has a clone, unless it is deep in a pipeline.
    pub reads: Rc<()>,
    generation: Cell<i64>,
    /// Those that a node has accepted, so there are as few as the cluster has users.
    logins: RefCell<Vec<Login>>,
    map: RefCell<Arc<Map>>,
    maps: watch::Sender<Arc<Map>>,
    last_loss: Rc<Cell<i64>>,
    /// When a node last left our map, and the last such time whose map every node is known to have.
    pub last_loss_at: Cell<Option<Instant>>,
    pub loss_told_to_all: tokio::sync::Mutex<Option<Instant>>,
    cold: ColdSlots,
    clocks: RefCell<HashMap<Node, LinkClock>>,
    shared: RefCell<HashMap<(Node, Caller, Lane), Rc<Link>>>,
    /// The links of [`Lane::Alone`]. One is in use for as long as anybody else has it.
    alone: RefCell<HashMap<(Node, Caller), Pool>>,
    spares: RefCell<HashMap<(Node, Caller), Vec<Link>>>,
}

#[derive(Default)]
struct Pool {
    /// These may be in use.
    taken: Vec<Rc<Link>>,
    free: Vec<Rc<Link>>,
    /// The most that have been seen in use since the free ones were last thinned out, and when that was.
    peak: (usize, Option<Instant>),
}

impl Pool {
    /// The requests of a convoy end together, and their clients come back together. So links are kept for a while.
    fn take(&mut self, open: impl FnOnce() -> Rc<Link>) -> Rc<Link> {
        let now = Instant::now();
        let is_due = (self.peak.1).is_none_or(|it| it + SPARES_KEPT_FOR <= now);
        if self.free.is_empty() || is_due {
            (self.free).extend(self.taken.extract_if(.., |it| Rc::strong_count(it) == 1));
            self.peak.0 = self.peak.0.max(self.taken.len());
        }
        if is_due {
            self.free.truncate(SPARES_MAX.max(self.peak.0));
            self.peak = (0, Some(now));
        }
        let free = std::iter::from_fn(|| self.free.pop()).find(|it| it.is_idle());
        self.taken.push_mut(free.unwrap_or_else(open)).clone()
    }
}

/// Clients share a link only if they are the same in this. So the nodes check each request against
/// its own user, and answer in its own protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    pub user: Option<UserId>,
    /// Its requests go without `ONCE`, so they must not write even if its user has since been allowed to.
    pub is_read_only: bool,
    pub resp3: bool,
    /// The request is deep in a pipeline. A node runs a link's requests in order, so it goes apart
    /// from those of clients that send only a few at a time.
    pub is_deep: bool,
    /// The reply waits for the subscribers' nodes, of which one may have failed. Writes that publish
    /// nothing must not wait behind it.
    pub may_publish: bool,
    /// The slot's keys are being fetched from the backups. Those of other slots must not wait for that.
    pub is_cold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UserId(u32);

/// A node answers each connection in order, so requests that wait for different things go apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Reads,
    /// Those of clients that have lately fetched large values, or made slow reads.
    BulkReads,
    /// Their replies wait until the log is saved.
    Writes,
    /// Long requests, and writes that wait for one. No two are on one link at a time.
    Alone,
    /// Scans, counts and questions about a node.
    Other,
    /// Commands with an effect that cannot go inside `ONCE`.
    Fenced,
    /// Only for checking passwords, since it is logged in as whoever was checked last.
    Logins,
}

/// A link that one client has to itself, for a `WATCH` or a blocking command.
pub struct PrivateLink {
    pub node: Node,
    pub link: Link,
    caller: Caller,
}

impl PrivateLink {
    /// Whether it is logged in as this caller's user, and speaks its protocol.
    pub fn suits(&self, caller: Caller) -> bool {
        let login = |it: Caller| (it.user, it.is_read_only, it.resp3);
        login(self.caller) == login(caller)
    }
}

impl Routes for Cluster {
    fn now(&self) -> Instant {
        Instant::now()
    }

    #[inline]
    fn time(&self) -> Time {
        self.kernel.now()
    }

    fn clock(&self) -> &DoorClock {
        &self.common.clock
    }

    fn timeout(&self) -> Duration {
        self.timeout
    }

    fn owner(&self, slot: Slot) -> Option<Node> {
        self.owner(slot)
    }

    fn node_at(&self, addr: SocketAddr) -> Option<Node> {
        self.map.borrow().node_at(addr)
    }

    fn departures(&self) -> &RefCell<Departures<Node>> {
        &self.departures
    }

    fn counters(&self) -> &Counters {
        &self.common.counters[self.thread]
    }

    fn ticket(&self, slot: Slot) -> Ticket {
        self.common.senders.ticket(slot)
    }

    fn has_short_batches(&self) -> bool {
        self.map.borrow().level >= FeatureLevel::HEAVY_LOADS.0
    }

    fn cold(&self) -> &ColdSlots {
        &self.cold
    }

    fn spell_out(&self, command: &Command) -> Option<Command> {
        self.common.scripts.spell_out(command)
    }

    fn outwaits(&self, refusal: &str) -> bool {
        self.common.outages.note(refusal, self.now(), self.timeout)
    }
}

impl Follower for Cluster {
    fn home(&self) -> &Home {
        &self.home
    }

    async fn connect(&self, node: Node) -> std::io::Result<Box<dyn Stream>> {
        self.own_dial(node).connect().await
    }

    fn map(&self) -> Arc<Map> {
        self.map()
    }

    fn adopt(&self, map: Arc<Map>) {
        self.adopt(map)
    }

    async fn outlive(&self, node: Node) {
        self.await_map(|map| map.has_lost(node)).await
    }

    async fn await_trouble(&self) {
        tokio::select! {
            biased;
            () = self.await_stall() => {}
            () = self.common.trouble.notified() => {}
        }
    }
}

impl Cluster {
    pub fn new(clients: Rc<Clients>, kernel: Rc<dyn Kernel>) -> Cluster {
        let (common, thread, map) = (
            clients.common.clone(),
            clients.thread,
            Arc::new(Map::empty()),
        );
        Cluster {
            timeout: common.config.timeout,
            home: Rc::new(common.home.for_another_thread().over(kernel.network())),
            answerer: Cell::new(None),
            departures: RefCell::default(),
            hang_ups: HangUps::new(clients.clone(), kernel.clone()),
            order: Rc::new(Order::of(common.list.clone())),
            waiters: Waiters::default(),
            gates: Gates::default(),
            reads: Rc::default(),
            generation: Cell::new(0),
            logins: RefCell::default(),
            map: RefCell::new(map.clone()),
            maps: watch::Sender::new(map),
            last_loss: Rc::default(),
            last_loss_at: Cell::new(None),
            loss_told_to_all: Default::default(),
            cold: ColdSlots::default(),
            clocks: RefCell::default(),
            shared: RefCell::default(),
            alone: RefCell::default(),
            spares: RefCell::default(),
            common,
            thread,
            clients,
            kernel,
        }
    }

    /// Requests have no timers of their own, so the links are looked at.
    async fn await_stall(&self) {
        while !self.has_stalled() {
            sleep(OVERDUE).await;
        }
    }

    fn has_stalled(&self) -> bool {
        let links = self.shared.borrow();
        links.values().filter(|it| it.is_stalled()).count() > 0
    }

    /// For any thread but the first: takes the maps from that one, and tells it of overdue requests. It never returns.
    pub async fn follow_first_thread(&self) {
        let take_maps = async {
            let (mut maps, mut last_version) = (self.common.maps.subscribe(), 0);
            loop {
                let map = maps.borrow_and_update().clone();
                // A request may have brought this thread a newer one.
                let has_gone_back = map.version < std::mem::replace(&mut last_version, map.version);
                if has_gone_back || map.version >= self.map().version {
                    self.adopt(map);
                }
                maps.changed().await.expect("this thread has the sender");
            }
        };
        let tell = async {
            loop {
                self.clients.await_any().await;
                sleep(OVERDUE).await;
                if self.has_stalled() {
                    self.common.trouble.notify_waiters();
                }
            }
        };
        tokio::join!(take_maps, tell);
    }

    pub fn map(&self) -> Arc<Map> {
        self.map.borrow().clone()
    }

    pub fn owner(&self, slot: Slot) -> Option<Node> {
        self.map.borrow().owner(slot)
    }

    /// Whether all nodes keep a confined script to its keys, and serve blocked clients between the scripts of a batch.
    pub fn confines_scripts(&self) -> bool {
        self.map.borrow().level >= FeatureLevel::HEAVY_LOADS.0
    }

    /// Returns when the map is as wanted.
    pub async fn await_map(&self, is_wanted: impl Fn(&Map) -> bool) {
        let _ = self.maps.subscribe().wait_for(|map| is_wanted(map)).await;
    }

    /// Returns at that time, or as soon as the slot has another owner than this.
    pub async fn pause_until(&self, at: Instant, slot: Slot, owner: Option<Node>) {
        let _ = timeout_at(at, self.await_map(|map| map.owner(slot) != owner)).await;
    }

    pub fn adopt(&self, map: Arc<Map>) {
        if self.thread == 0 && !Arc::ptr_eq(&map, &self.map()) {
            self.common.maps.send_replace(map.clone());
        }
        self.home.witnesses.note_level(map.level.into());
        let old = self.map.replace(map.clone());
        if old.digest == map.digest {
            return;
        }
        for &node in old.nodes().iter().filter(|&&node| map.has_lost(node)) {
            self.departures
                .borrow_mut()
                .note(node, old.process_at(node.addr));
            self.last_loss.set(map.version);
            self.last_loss_at.set(Some(Instant::now()));
        }
        self.departures.borrow_mut().note_living(map.processes());
        let has_moved = |&slot: &Slot| old.owner(slot) != map.owner(slot);
        for slot in SlotRange::ALL
            .iter()
            .filter(|_| !old.nodes().is_empty())
            .filter(has_moved)
        {
            self.cold.set(slot, Coldness::Suspected, self.time());
        }
        // The versions go back if the store has lost its latest state.
        self.last_loss.update(|it| it.min(map.version));
        if self.thread == 0 {
            tracing::info!(version = map.version, nodes = map.nodes().len(), "new map");
            self.counters().maps.add(1);
        }
        let mut shared = self.shared.borrow_mut();
        shared.retain(|&(node, ..), link| !link.is_closed() && !map.has_lost(node));
        self.spares
            .borrow_mut()
            .retain(|&(node, _), _| !map.has_lost(node));
        (self.alone.borrow_mut()).retain(|&(node, _), _| !map.has_lost(node));
        (self.clocks.borrow_mut()).retain(|&node, _| !map.has_lost(node));
        self.maps.send_replace(map);
    }

    pub fn clock_of(&self, node: Node) -> LinkClock {
        self.clocks.borrow_mut().entry(node).or_default().clone()
    }

    pub fn ticket_for_any_slot(&self) -> Ticket {
        self.common
            .roaming_senders
            .ticket(Slot::default())
            .for_any_slot()
    }

    /// The name of a caller's series of fenced links, and a number above all that it has had.
    /// By the id in the name, a master tells this proxy's flushes from other doors'.
    pub fn next_in_series(&self, caller: Caller) -> (String, i64) {
        self.generation.update(|it| it + 1);
        let user = caller.user.map_or(0, |UserId(position)| position + 1);
        let name = format!(
            "{:x}-{}-{user}-{}",
            self.common.id,
            self.thread,
            u8::from(caller.resp3) + 2 * u8::from(caller.is_read_only)
        );
        (name, self.generation.get())
    }

    pub fn has_users(&self) -> bool {
        self.common.has_users()
    }

    /// `login` must have been accepted by a node.
    pub fn register(&self, login: Login) -> UserId {
        let mut logins = self.logins.borrow_mut();
        let is_same = |known: &Login| known.user == login.user && known.password == login.password;
        let position = logins.iter().position(is_same).unwrap_or_else(|| {
            logins.push(login.clone());
            logins.len() - 1
        });
        UserId(position as u32)
    }

    pub fn link(&self, node: Node, caller: Caller, lane: Lane) -> Rc<Link> {
        let is_deep = caller.is_deep && matches!(lane, Lane::Reads | Lane::Writes);
        let may_publish = caller.may_publish && lane == Lane::Writes;
        let caller = Caller {
            is_deep,
            may_publish,
            is_cold: caller.is_cold
                && matches!(
                    lane,
                    Lane::Reads | Lane::BulkReads | Lane::Writes | Lane::Other
                ),
            ..caller
        };
        let open = || match lane {
            Lane::Logins => Rc::new(self.open_own(node)),
            _ => Rc::new(Link::open(Dial {
                lane: Some(lane),
                ..self.dial(node, caller)
            })),
        };
        if lane == Lane::Alone {
            let mut alone = self.alone.borrow_mut();
            return alone.entry((node, caller)).or_default().take(open);
        }
        let mut shared = self.shared.borrow_mut();
        let link = shared.entry((node, caller, lane)).or_insert_with(open);
        if link.is_closed() {
            *link = open();
        }
        link.clone()
    }

    pub fn take_private(&self, node: Node, caller: Caller) -> PrivateLink {
        let caller = Caller {
            is_deep: false,
            may_publish: false,
            ..caller
        };
        let mut spares = self.spares.borrow_mut();
        let spares = spares.entry((node, caller)).or_default();
        let spare = std::iter::from_fn(|| spares.pop()).find(|link| !link.is_closed());
        let link = spare.unwrap_or_else(|| Link::open(self.dial(node, caller)));
        PrivateLink { node, link, caller }
    }

    /// The link must owe nothing, and watch nothing.
    pub fn give_back(&self, private: PrivateLink) {
        let mut spares = self.spares.borrow_mut();
        let spares = spares.entry((private.node, private.caller)).or_default();
        if spares.len() < SPARES_MAX && !private.link.is_closed() {
            private.link.allow_silence(Duration::ZERO);
            spares.push(private.link);
        }
    }

    /// Fails if the seeds are of more than one cluster.
    pub async fn survey_seeds(&self) -> Result<(), String> {
        let access = self.common.config.access.get();
        let name = access.cluster_name.as_deref();
        survey_seeds(&self.home, name, access.tls.as_ref(), access.login.as_ref()).await
    }

    /// A new link under the proxy's own login. No client's request may go on it.
    pub fn open_own(&self, node: Node) -> Link {
        Link::open(self.own_dial(node))
    }

    fn own_dial(&self, node: Node) -> Dial {
        Dial {
            login: self.common.config.access.get().login.clone(),
            ..self.dial(node, Caller::default())
        }
    }

    pub fn dial(&self, node: Node, caller: Caller) -> Dial {
        self.counters().node_connections.add(1);
        let login = |UserId(position)| self.logins.borrow()[position as usize].clone();
        Dial {
            node,
            clock: self.clock_of(node),
            home: self.home.clone(),
            tls: self.common.config.access.get().tls.clone(),
            login: caller.user.map(login),
            resp3: caller.resp3,
            is_read_only: caller.is_read_only,
            is_deep: caller.is_deep,
            reads: Rc::downgrade(&self.reads),
            maps: self.maps.subscribe(),
            last_loss: self.last_loss.clone(),
            silence_max: SILENCE_MAX.min(self.timeout),
            clients: self.clients.clone(),
            lane: None,
            take_unasked: None,
        }
    }
}
