//! Keeps the map fresh. A few nodes, the informants, each hold a `CLUSTER NEXTMAP` request of ours,
//! and answer it the moment that their map changes.
//!
//! Each proxy draws its informants at random, so a change costs every node the same few replies,
//! and no proxy ever asks for a map because a request has failed.

use crate::cluster::Cluster;
use crate::link::{Link, SILENCE_MAX};
use crate::map::{Map, Node};
use futures_util::future::select_all;
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// So the news of any two nodes' failure still arrives at once.
const INFORMANTS: usize = 3;
/// A node answers within two seconds even if nothing has changed.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// After an informant has failed. The pause doubles while its successors fail too.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(200);

pub struct Informants {
    cluster: Rc<Cluster>,
    seeds: Vec<SocketAddr>,
    chosen: RefCell<[Option<SocketAddr>; INFORMANTS]>,
    /// When a node last had the map that we use.
    confirmed_at: Cell<Instant>,
    has_warned: Cell<bool>,
}

impl Informants {
    pub fn new(cluster: Rc<Cluster>, seeds: Vec<SocketAddr>) -> Informants {
        Informants {
            cluster,
            seeds,
            chosen: RefCell::default(),
            confirmed_at: Cell::new(Instant::now()),
            has_warned: Cell::new(false),
        }
    }

    /// Returns only if a node refuses our login or certificate before any map has been read,
    /// or if the seeds are of two clusters.
    pub async fn follow(&self) -> String {
        if let Err(why) = self.cluster.survey_seeds().await {
            return why;
        }
        let seats = (0..INFORMANTS).map(|seat| Box::pin(self.keep_filled(seat)));
        select_all(seats).await.0
    }

    async fn keep_filled(&self, seat: usize) -> String {
        let mut pause = PAUSE_MIN;
        loop {
            let (node, began) = (self.choose(seat), Instant::now());
            match self.listen_to(node).await {
                Ok(()) => continue,
                Err(Error::Server(why)) if self.cluster.map().nodes().is_empty() => return why,
                Err(why) if self.is_stale() && !self.has_warned.replace(true) => {
                    let stranger = self.cluster.home.last_refusal();
                    tracing::warn!(%why, stranger, "no node shows the cluster's map: still trying")
                }
                Err(why) => tracing::debug!(node = %node.addr, %why, "no map from this node"),
            }
            let was_useful = began.elapsed() > PAUSE_MAX;
            pause = if was_useful {
                PAUSE_MIN
            } else {
                PAUSE_MAX.min(2 * pause)
            };
            sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
        }
    }

    /// A node on another machine than the other informants, if there is one. The seeds are
    /// candidates at the start, and whenever no node of the map has answered for a while.
    fn choose(&self, seat: usize) -> Node {
        let mut candidates = self.cluster.map().nodes().to_vec();
        if candidates.is_empty() || self.is_stale() && fastrand::bool() {
            candidates = Vec::from_iter(self.seeds.iter().map(|&addr| Node { addr, log: None }));
        }
        fastrand::shuffle(&mut candidates);
        let mut chosen = self.chosen.borrow_mut();
        let overlap = |node: &Node| {
            let others = || chosen.iter().flatten();
            let is_same_node = others().any(|&other| other == node.addr);
            (
                is_same_node,
                others().any(|other| other.ip() == node.addr.ip()),
            )
        };
        let node = candidates.into_iter().min_by_key(overlap);
        let node = node.expect("there is at least one seed");
        chosen[seat] = Some(node.addr);
        node
    }

    /// A seed is asked only once, or all proxies with the same seeds would stay with those.
    async fn listen_to(&self, node: Node) -> Result<(), Error> {
        let link = self.cluster.open_own(node);
        // The link's own limit may be shorter than the time for which a node holds the request.
        link.allow_silence(ANSWER_TIMEOUT);
        let mut its_map = self.cluster.map();
        loop {
            if let Some(map) = next_map(&link, its_map.digest).await? {
                its_map = Rc::new(map);
            }
            self.consider(&its_map);
            if node.log.is_none() && its_map.digest == self.cluster.map().digest {
                return Ok(());
            }
        }
    }

    /// An older version is taken only once no node has had ours for a while. The store has then
    /// lost its latest state. Maps of other clusters never get here.
    fn consider(&self, map: &Rc<Map>) {
        let ours = self.cluster.map();
        if map.version > ours.version || map.digest != ours.digest && self.is_stale() {
            self.cluster.adopt(map.clone());
        } else if map.digest != ours.digest {
            return;
        }
        self.confirmed_at.set(Instant::now());
        self.has_warned.set(false);
    }

    pub fn is_stale(&self) -> bool {
        self.confirmed_at.get().elapsed() > SILENCE_MAX
    }
}

/// None if the map has stayed the same.
pub async fn next_map(link: &Link, digest: i64) -> Result<Option<Map>, Error> {
    let request = Command::keyless("CLUSTER").arg("NEXTMAP").number(digest);
    let reply = timeout(ANSWER_TIMEOUT, link.ask(&[request])).await;
    let reply = reply.map_err(|_| Error::NoEffect("it is silent".into()))??;
    if let Some(text) = frames::error(&reply) {
        return Err(scatterback_client::routing::error_of(text.into()));
    }
    if frames::is_nil(&reply) {
        return Ok(None);
    }
    let map = Map::parse(&reply).ok_or_else(|| Error::Server("its map is malformed".into()))?;
    Ok(Some(map))
}
