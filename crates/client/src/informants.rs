//! Keeps the map fresh. A few nodes, the informants, each hold a `CLUSTER NEXTMAP` request of ours,
//! and answer it the moment that their map changes.
//!
//! Each client or proxy draws its informants at random, so a change costs every node the same few
//! replies. They may all have fallen silent with a master, so more are added while a request is overdue.

use crate::access::{denied, is_denial};
use crate::connect::Stream;
use crate::home::Home;
use crate::pushed_map::{Map, Node};
use crate::retry::error_of;
use crate::{Command, Error};
use futures_util::future::{join_all, select_all};
use scatterback_resp::frames::{self, Scanner};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

/// So the news of any two nodes' failure still arrives at once.
const INFORMANTS: usize = 3;
/// When a third of the nodes fails, these and the others are all among them once in 170,000 times.
const EXTRA_INFORMANTS: usize = 8;
/// A request that has waited this long may be at a master that has failed.
pub const OVERDUE: Duration = Duration::from_millis(20);
/// A node that owes an answer and says nothing for this long is given up, and so is a map that no node shows.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A node answers within two seconds even if nothing has changed.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// After an informant has failed. The pause doubles while its successors fail too.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// A client or a proxy, as its informants see it.
pub trait Follower {
    /// The cluster that it keeps to.
    fn home(&self) -> &Home;
    /// A new connection under its own login.
    fn connect(&self, node: Node) -> impl Future<Output = io::Result<Box<dyn Stream>>>;
    /// The map that it uses.
    fn map(&self) -> Arc<Map>;
    /// It is to use this map.
    fn adopt(&self, map: Arc<Map>);
    /// Returns when its map has lost this node.
    fn outlive(&self, node: Node) -> impl Future<Output = ()>;
    /// Returns when a request is [`OVERDUE`], or has been refused.
    fn await_trouble(&self) -> impl Future<Output = ()>;
}

/// The nodes that one [`Follower`] listens to.
#[derive(Debug)]
pub struct Informants(Mutex<State>);

#[derive(Debug)]
struct State {
    chosen: [Option<SocketAddr>; INFORMANTS + EXTRA_INFORMANTS],
    /// When a node last had the map that we use.
    confirmed_at: Instant,
    has_warned: bool,
}

impl Default for Informants {
    fn default() -> Informants {
        Informants(Mutex::new(State {
            chosen: Default::default(),
            confirmed_at: Instant::now(),
            has_warned: false,
        }))
    }
}

impl Informants {
    /// Returns only if a node refuses our login or certificate before any map has been read.
    pub async fn follow(&self, follower: &impl Follower) -> io::Error {
        let seats = (0..INFORMANTS).map(|seat| Box::pin(self.keep_filled(seat, follower)));
        let turn = &tokio::sync::Mutex::new(());
        let extras =
            (0..EXTRA_INFORMANTS).map(|it| self.fill_in_trouble(INFORMANTS + it, turn, follower));
        tokio::select! {
            (why, ..) = select_all(seats) => why,
            _ = join_all(extras) => unreachable!("they never end"),
        }
    }

    /// Whether no node has shown the map that is in use for a while.
    pub fn is_stale(&self) -> bool {
        self.state().confirmed_at.elapsed() > SILENCE_MAX
    }

    async fn keep_filled(&self, seat: usize, follower: &impl Follower) -> io::Error {
        let mut pause = PAUSE_MIN;
        loop {
            let (node, began) = (self.choose(seat, follower), Instant::now());
            match self.listen_to(node, true, follower).await {
                Ok(()) => continue,
                Err(why) if is_denial(&why) && follower.map().nodes().is_empty() => {
                    return denied(format!("{}: {why}", node.addr));
                }
                Err(why)
                    if self.is_stale()
                        && !std::mem::replace(&mut self.state().has_warned, true) =>
                {
                    let (node, stranger) = (node.addr, follower.home().last_refusal());
                    tracing::warn!(%node, %why, stranger, "no node shows the cluster's map: still trying")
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

    /// The extra seats take turns, so that a short wait costs one connection.
    async fn fill_in_trouble(
        &self,
        seat: usize,
        turn: &tokio::sync::Mutex<()>,
        follower: &impl Follower,
    ) {
        loop {
            let turn = turn.lock().await;
            follower.await_trouble().await;
            let rest = async {
                sleep(OVERDUE).await;
                drop(turn);
                sleep(PAUSE_MAX).await;
            };
            let listen = async {
                let filled = self.state().chosen.iter().flatten().count();
                if filled < follower.map().nodes().len() {
                    let _ = self
                        .listen_to(self.choose(seat, follower), false, follower)
                        .await;
                }
            };
            tokio::join!(rest, listen);
            self.state().chosen[seat] = None;
        }
    }

    /// A node on another machine than the other informants, if there is one. The seeds are
    /// candidates at the start, and whenever no node of the map has answered for a while.
    fn choose(&self, seat: usize, follower: &impl Follower) -> Node {
        let mut candidates = follower.map().nodes().to_vec();
        if candidates.is_empty() || self.is_stale() && fastrand::bool() {
            let seeds = follower.home().seeds().into_iter();
            candidates = Vec::from_iter(seeds.map(|addr| Node { addr, log: None }));
        }
        fastrand::shuffle(&mut candidates);
        let chosen = &mut self.state().chosen;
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

    /// A seed is asked only once, or all who have the same seeds would stay with those. Unless the
    /// node `is_kept`, it is left once it has no news.
    async fn listen_to(
        &self,
        node: Node,
        is_kept: bool,
        follower: &impl Follower,
    ) -> io::Result<()> {
        let listen = async {
            let mut stream = follower.connect(node).await?;
            let mut its_map = follower.map();
            loop {
                let news = next_map(&mut stream, its_map.digest).await?;
                let is_over = news.is_none() && !is_kept;
                its_map = news.map_or(its_map, Arc::new);
                self.consider(&its_map, follower);
                if is_over || node.log.is_none() && its_map.digest == follower.map().digest {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            end = listen => end,
            () = follower.outlive(node) => Ok(()),
        }
    }

    /// An older version is taken only once no node has had ours for a while. The store has then
    /// lost its latest state. Maps of other clusters never get here.
    fn consider(&self, map: &Arc<Map>, follower: &impl Follower) {
        let ours = follower.map();
        if map.version > ours.version || map.digest != ours.digest && self.is_stale() {
            follower.adopt(map.clone());
        } else if map.digest != ours.digest {
            return;
        }
        let mut state = self.state();
        (state.confirmed_at, state.has_warned) = (Instant::now(), false);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Waits until the node's map has another digest. None if it has stayed the same for a while.
pub async fn next_map(stream: &mut impl Stream, digest: i64) -> io::Result<Option<Map>> {
    let ask = async {
        let (mut request, mut reply, mut scanner) = (Vec::new(), Vec::new(), Scanner::default());
        (Command::keyless("CLUSTER").arg("NEXTMAP").number(digest)).encode(&mut request);
        stream.write_all(&request).await?;
        stream.flush().await?;
        loop {
            reply.reserve(4096);
            if stream.read_buf(&mut reply).await? == 0 {
                return Err(io::Error::other("it closed the connection"));
            }
            if scanner.scan(&reply, 1).map_err(io::Error::other)?.is_some() {
                return Ok(reply);
            }
        }
    };
    let reply = timeout(ANSWER_TIMEOUT, ask).await??;
    match frames::error(&reply) {
        // As from a server that is not Scatterback.
        Some(text) if matches!(error_of(text.to_string()), Error::Server(_)) => {
            Err(denied(text.into_owned()))
        }
        Some(text) => Err(io::Error::other(text.into_owned())),
        None if frames::is_nil(&reply) => Ok(None),
        None => Map::parse(&reply)
            .map(Some)
            .ok_or_else(|| io::Error::other("its map is malformed")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::watch;

    const NODES: u16 = 30;

    /// The nodes answer by themselves, unless they are among the dead, whom their map then lacks.
    struct Cluster {
        home: Home,
        dead: watch::Sender<Vec<u16>>,
        adopted: watch::Sender<Arc<Map>>,
        is_troubled: watch::Sender<bool>,
        dialled: Mutex<Vec<u16>>,
    }

    fn encoded_map(dead: &[u16]) -> String {
        let alive = Vec::from_iter((0..NODES).filter(|it| !dead.contains(it)));
        let nodes: String = alive
            .iter()
            .map(|it| format!("+127.0.0.1:{it}\r\n:{it}\r\n"))
            .collect();
        let (version, fields) = (dead.len(), 2 * alive.len());
        format!("*4\r\n:{version}\r\n:{version}\r\n*{fields}\r\n{nodes}*2\r\n:16383\r\n:0\r\n")
    }

    impl Follower for Cluster {
        fn home(&self) -> &Home {
            &self.home
        }

        async fn connect(&self, node: Node) -> io::Result<Box<dyn Stream>> {
            let (port, mut dead) = (node.addr.port(), self.dead.subscribe());
            self.dialled.lock().unwrap().push(port);
            let (ours, mut theirs) = tokio::io::duplex(4096);
            tokio::spawn(async move {
                let dead = dead.wait_for(|it| !it.is_empty()).await.unwrap().clone();
                if !dead.contains(&port) {
                    theirs
                        .write_all(encoded_map(&dead).as_bytes())
                        .await
                        .unwrap();
                }
                let _ = theirs.read_to_end(&mut Vec::new()).await;
            });
            Ok(Box::new(ours))
        }

        fn map(&self) -> Arc<Map> {
            self.adopted.borrow().clone()
        }

        fn adopt(&self, map: Arc<Map>) {
            self.adopted.send_replace(map);
        }

        async fn outlive(&self, node: Node) {
            let _ = self
                .adopted
                .subscribe()
                .wait_for(|it| it.has_lost(node))
                .await;
        }

        async fn await_trouble(&self) {
            let _ = self.is_troubled.subscribe().wait_for(|&it| it).await;
        }
    }

    /// How long the news takes when so many of the informants die.
    async fn news_takes(victims: usize, is_troubled: bool) -> Duration {
        let map = Map::parse(encoded_map(&[]).as_bytes()).unwrap();
        let cluster = Cluster {
            home: Home::new(&[]),
            dead: Default::default(),
            adopted: watch::Sender::new(Arc::new(map)),
            is_troubled: Default::default(),
            dialled: Default::default(),
        };
        let fail = async {
            sleep(Duration::from_millis(500)).await;
            let (began, informants) = (Instant::now(), cluster.dialled.lock().unwrap().clone());
            assert_eq!(informants.len(), INFORMANTS);
            cluster.dead.send_replace(informants[..victims].to_vec());
            cluster.is_troubled.send_replace(is_troubled);
            let _ = cluster
                .adopted
                .subscribe()
                .wait_for(|it| it.version > 0)
                .await;
            began.elapsed()
        };
        let informants = Informants::default();
        tokio::select! {
            why = informants.follow(&cluster) => panic!("{why}"),
            time = fail => time,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn news_needs_no_timer_while_one_informant_lives() {
        assert_eq!(news_takes(INFORMANTS - 1, false).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_in_trouble_gets_the_news_although_all_informants_have_died() {
        assert!(news_takes(INFORMANTS, false).await > Duration::from_secs(1));
        assert_eq!(news_takes(INFORMANTS, true).await, Duration::ZERO);
    }
}
