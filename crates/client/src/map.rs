//! Who owns each slot, as far as this client knows, and the task that keeps that fresh.
//!
//! Scatterback pushes its map to the [`Informants`]. Redis and Valkey have to be polled.

use crate::connect::{Stream, dial};
use crate::door::Door;
use crate::home::Home;
use crate::informants::{Follower, Informants};
use crate::keeper::{Keeper, Task};
use crate::link::{Answer, Dialer, Frames, Link, Outcome};
use crate::pushed_map::{self, Node};
use crate::retry::{Departures, address};
use crate::{Command, Options, Reply, Slot};
use scatterback_names::{Host, addresses};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Between two readings of the map, while any request is in trouble.
const POLL_PAUSE: Duration = Duration::from_millis(10);

/// How long one node has to show its map before the next is asked as well.
const POLL_TIMEOUT: Duration = Duration::from_millis(20);

/// Maps have no version, so staying with one node keeps them in order. Moving on escapes a stale
/// node.
const POLLS_PER_NODE: usize = 16;

/// For each node. More are kept only for a while, since the requests of a convoy end together and come back together.
const SPARES_MAX: usize = 32;
const SPARES_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Map {
    pub dialer: Arc<Dialer>,
    pub door: Door,
    pub keeper: Keeper,
    owners: watch::Sender<Owners>,
    pushed: watch::Sender<Arc<pushed_map::Map>>,
    /// How many requests are in trouble.
    worries: watch::Sender<usize>,
    links: Mutex<HashMap<SocketAddr, Links>>,
    departures: Mutex<Departures<SocketAddr>>,
}

/// The connections to one node.
#[derive(Debug, Default)]
struct Links {
    by_lane: [Option<Link>; 2],
    /// Each has served a `WATCH` or a request across slots until then, and waits for the next.
    spares: Vec<(Instant, Link)>,
}

/// Each node gets one connection for each of these, when first needed.
#[derive(Clone, Copy, Debug)]
pub enum Lane {
    Reads,
    Writes,
}

/// The map is read again and again while one of these exists.
pub struct Worry<'a>(&'a Map);

#[derive(Debug, PartialEq)]
struct Owners {
    by_slot: Vec<SocketAddr>,
    /// Sorted.
    nodes: Vec<SocketAddr>,
}

impl Lane {
    pub fn of(writes: bool) -> Lane {
        if writes { Lane::Writes } else { Lane::Reads }
    }
}

impl Map {
    /// Some seed must have an address. Until a map has been read, the first stands for the owner of
    /// every slot.
    pub fn new(seeds: &[Host], options: Options, task: &Arc<Task>) -> Arc<Map> {
        Arc::new_cyclic(|map| Map {
            keeper: Keeper::new(map, task),
            door: Door::default(),
            departures: Mutex::default(),
            dialer: Arc::new(Dialer {
                options,
                home: Home::new(seeds),
                denial: Default::default(),
                failure: Default::default(),
            }),
            owners: watch::Sender::new(Owners {
                by_slot: vec![addresses(seeds)[0]; SLOT_COUNT],
                nodes: Vec::new(),
            }),
            pushed: watch::Sender::new(Arc::new(pushed_map::Map::empty())),
            worries: watch::Sender::new(0),
            links: Mutex::default(),
        })
    }

    pub fn owner(&self, slot: Slot) -> SocketAddr {
        self.owners.borrow().by_slot[slot.index()]
    }

    /// Empty until a map has been read.
    pub fn nodes(&self) -> Vec<SocketAddr> {
        self.owners.borrow().nodes.clone()
    }

    /// A node whose map is behind may name one that has died, and no later map would put that right.
    pub fn redirect(&self, slot: Slot, to: SocketAddr) {
        let pushed = self.pushed.borrow();
        if !pushed.nodes().is_empty() && pushed.node_at(to).is_none() {
            return;
        }
        self.owners.send_if_modified(|owners| {
            std::mem::replace(&mut owners.by_slot[slot.index()], to) != to
        });
    }

    /// Fails if a node does not let us in.
    pub async fn first_read(&self) -> Result<(), String> {
        let _worry = self.worry();
        let mut denial = self.dialer.denial.subscribe();
        tokio::select! {
            () = self.await_nodes() => Ok(()),
            Ok(why) = denial.wait_for(Option::is_some) => Err(why.clone().unwrap_or_default()),
        }
    }

    /// Returns once a map has been read.
    pub async fn await_nodes(&self) {
        drop(
            (self
                .owners
                .subscribe()
                .wait_for(|owners| !owners.nodes.is_empty()))
            .await,
        );
    }

    /// Returns when the slot belongs to another node.
    pub async fn moved_from(&self, slot: Slot, node: SocketAddr) {
        let _ = self
            .owners
            .subscribe()
            .wait_for(|owners| owners.by_slot[slot.index()] != node)
            .await;
    }

    /// Returns when the slot belongs to another node, and this one has left the map. A redirection
    /// is not enough: a master that is briefly without a lease sends new requests away, and still
    /// answers those it has taken.
    pub async fn outlived(&self, slot: Slot, node: SocketAddr) {
        let is_gone = |owners: &Owners| {
            owners.by_slot[slot.index()] != node && owners.nodes.binary_search(&node).is_err()
        };
        let _ = self.owners.subscribe().wait_for(is_gone).await;
    }

    pub fn worries(&self) -> usize {
        *self.worries.borrow()
    }

    pub fn worry(&self) -> Worry<'_> {
        self.worries.send_modify(|count| *count += 1);
        Worry(self)
    }

    pub fn send(&self, node: SocketAddr, lane: Lane, frames: Frames) -> Answer {
        let mut links = self.links();
        let link = &mut links.entry(node).or_default().by_lane[lane as usize];
        link.take_if(|link| link.is_closed());
        link.get_or_insert_with(|| Link::open(node, self.dialer.clone(), Some(lane)))
            .send(frames)
    }

    /// The same on a connection that nothing else is using.
    pub fn send_alone(&self, node: SocketAddr, frames: Frames) -> Answer {
        self.take_spare(node).send_alone(node, frames)
    }

    /// A connection that the caller has to itself.
    pub fn take_spare(&self, node: SocketAddr) -> Link {
        let spare = self
            .links()
            .get_mut(&node)
            .and_then(|links| Some(links.spares.pop()?.1));
        spare
            .filter(|link| !link.is_closed())
            .unwrap_or_else(|| Link::open(node, self.dialer.clone(), None))
    }

    pub fn keep_spare(&self, node: SocketAddr, link: Link) {
        let mut links = self.links();
        let spares = &mut links.entry(node).or_default().spares;
        let now = Instant::now();
        spares.push((now, link));
        let unused = spares.partition_point(|it| it.0 + SPARES_KEPT_FOR <= now);
        spares.drain(..unused.min(spares.len().saturating_sub(SPARES_MAX)));
    }

    /// Returns only if the client is refused at its start.
    pub async fn keep_fresh(self: Arc<Map>) {
        self.poll().await;
        let informants = Informants::default();
        tokio::select! {
            why = informants.follow(&*self) => drop(self.dialer.denial.send_replace(Some(why.to_string()))),
            () = self.door.follow(&self) => {}
        }
    }

    /// Reads the map whenever a request is in trouble, until the cluster turns out to push it.
    async fn poll(&self) {
        let mut worries = self.worries.subscribe();
        let mut turn = fastrand::usize(..1 << 20);
        // Overdue polls go on, or a cluster whose nodes are all slow would never show its map.
        let mut polls = JoinSet::new();
        let mut newest_used = Instant::now();
        while !self.dialer.home.is_scatterback() {
            // Even a worry that is over counts: one redirection means that other slots have moved
            // too.
            if *worries.borrow() == 0 {
                let _ = worries.changed().await;
            }
            worries.mark_unchanged();
            let (node, asked) = (self.informant(turn / POLLS_PER_NODE), Instant::now());
            let answer = self.send(
                node,
                Lane::Reads,
                Frames::new([&Command::keyless("CLUSTER").arg("SLOTS")]),
            );
            let may_be_lone = !self.dialer.options.exactly_once;
            polls.spawn(async move { (asked, Owners::parse(answer.await, node, may_be_lone)) });
            let answered = loop {
                let (started, owners) = tokio::select! {
                    Some(Ok(poll)) = polls.join_next() => poll,
                    () = sleep_until(asked + POLL_TIMEOUT) => break false,
                };
                let usable = owners.is_some();
                if let Some(owners) = owners.filter(|_| started >= newest_used) {
                    newest_used = started;
                    self.set_owners(owners, &Follower::map(self));
                }
                if started == asked {
                    break usable;
                }
            };
            turn += if answered { 1 } else { POLLS_PER_NODE };
            sleep((asked + POLL_PAUSE).saturating_duration_since(Instant::now())).await;
        }
    }

    /// A node that has left gets new connections if it returns. If it was cut off, TCP would keep
    /// the old ones dumb for up to as long again as the cut lasted.
    fn set_owners(&self, owners: Owners, old: &pushed_map::Map) {
        for left in self
            .nodes()
            .iter()
            .filter(|node| owners.nodes.binary_search(node).is_err())
        {
            self.links().remove(left);
            self.departures().note(*left, old.process_at(*left));
        }
        self.owners
            .send_if_modified(|old| std::mem::replace(old, owners) != *old);
    }

    pub fn departures(&self) -> MutexGuard<'_, Departures<SocketAddr>> {
        self.departures
            .lock()
            .expect("nothing panics under this lock")
    }

    fn links(&self) -> MutexGuard<'_, HashMap<SocketAddr, Links>> {
        self.links.lock().expect("nothing panics under this lock")
    }

    /// The seeds stay candidates, in case every node that is known has gone.
    fn informant(&self, number: usize) -> SocketAddr {
        let (nodes, seeds) = (&self.owners.borrow().nodes, self.dialer.home.seeds());
        let number = number % (nodes.len() + seeds.len());
        nodes
            .get(number)
            .copied()
            .unwrap_or_else(|| seeds[number - nodes.len()])
    }
}

impl Follower for Map {
    fn home(&self) -> &Home {
        &self.dialer.home
    }

    async fn connect(&self, Node { addr, .. }: Node) -> io::Result<Box<dyn Stream>> {
        let Dialer {
            options,
            home,
            failure,
            ..
        } = &*self.dialer;
        let (tls, login) = (options.tls.as_ref(), options.login.as_ref());
        let stream = dial(addr, home, tls, login, options.timeout).await;
        stream.inspect_err(|why| drop(failure.send_replace(Some(format!("{addr}: {why}")))))
    }

    fn map(&self) -> Arc<pushed_map::Map> {
        self.pushed.borrow().clone()
    }

    fn adopt(&self, map: Arc<pushed_map::Map>) {
        // A node that has just restarted greets without a level.
        self.dialer.home.note_level(map.level.into());
        let old = self.pushed.send_replace(map.clone());
        if let Some(owners) = Owners::of(&map) {
            self.set_owners(owners, &old);
        }
        self.departures().note_living(map.processes());
    }

    async fn outlive(&self, node: Node) {
        let _ = self
            .pushed
            .subscribe()
            .wait_for(|map| map.has_lost(node))
            .await;
    }

    async fn await_trouble(&self) {
        let _ = self.worries.subscribe().wait_for(|&count| count > 0).await;
    }
}

impl Drop for Worry<'_> {
    /// The end of a worry is no reason to read the map, so it wakes nobody.
    fn drop(&mut self) {
        self.0.worries.send_if_modified(|count| {
            *count -= 1;
            false
        });
    }
}

impl Owners {
    /// A slot without an owner goes to any master, who will say what is wrong with it.
    fn of(map: &pushed_map::Map) -> Option<Owners> {
        let owner = |slot| Some(map.owner(slot)?.addr);
        let masters = map.ranges().into_iter().filter_map(|it| owner(it.first));
        let nodes = Vec::from_iter(BTreeSet::from_iter(masters));
        let any = *fastrand::choice(&nodes)?;
        let by_slot = (0..SLOT_COUNT).map(|it| owner(Slot::at(it)).unwrap_or(any));
        Some(Owners {
            by_slot: by_slot.collect(),
            nodes,
        })
    }

    /// A slot that the reply leaves out goes to its author, who will say what is wrong with it.
    fn parse(outcome: Outcome, author: SocketAddr, may_be_lone: bool) -> Option<Owners> {
        let (mut by_slot, mut nodes) = (vec![author; SLOT_COUNT], BTreeSet::new());
        let ranges = match outcome {
            Outcome::Answered(Reply::Array(ranges)) => ranges,
            // A lone Redis or Valkey has every slot.
            Outcome::Answered(Reply::Error(why))
                if may_be_lone && why.contains("cluster support disabled") =>
            {
                nodes.insert(author);
                Vec::new()
            }
            _ => return None,
        };
        for range in &ranges {
            let (slots, owner) = parse_range(range, author)?;
            by_slot.get_mut(slots)?.fill(owner);
            nodes.insert(owner);
        }
        (!nodes.is_empty()).then(|| Owners {
            by_slot,
            nodes: nodes.into_iter().collect(),
        })
    }
}

fn parse_range(range: &Reply, author: SocketAddr) -> Option<(RangeInclusive<usize>, SocketAddr)> {
    let Reply::Array(range) = range else {
        return None;
    };
    let [
        Reply::Integer(first),
        Reply::Integer(last),
        Reply::Array(owner),
        ..,
    ] = &range[..]
    else {
        return None;
    };
    let [Reply::Bytes(host), Reply::Integer(port), ..] = &owner[..] else {
        return None;
    };
    let owner = address(str::from_utf8(host).ok()?, (*port).try_into().ok()?, author)?;
    Some(((*first).try_into().ok()?..=(*last).try_into().ok()?, owner))
}
