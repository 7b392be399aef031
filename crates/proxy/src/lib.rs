//! A small process beside each application, which shows a whole cluster as one plain Redis server.
//! Through any fault that the cluster recovers from, its clients see only a short wait, and each
//! write is applied exactly once. `docs/applications.md` says what it promises.
//!
//! Each connection stays with one thread, so most parts share their state without locks.
//!
//! | file | concept |
//! |---|---|
//! | `threads` | what all threads share |
//! | `door`, `seats` | finding connections and closes in one order, and choosing a thread for each client |
//! | `hall`, `listener`, `clients` | beginning to serve a connection, and the memory that all hold |
//! | `input`, `silence`, `session` | one client's requests, when they came, and how each is run |
//! | [`machine`] | the core, without I/O: the order of effects, retries, and stamps against late writes |
//! | `pipeline`, `hang_ups` | what that core needs of a client's socket, and of the runtime |
//! | [`kernel`] | sockets and the clock, behind traits |
//! | `foresight` | the writes in the input that a client has left by hanging up |
//! | `gates` | how many clients may have requests at an overloaded master |
//! | `clocks` | reading the cluster's clock |
//! | `output` | the order of one client's replies |
//! | `message` | a published message that its subscribers share |
//! | `commands` | whatever cannot simply be passed on |
//! | `request` | one request's attempts, for the commands that run in a task |
//! | [`feeds`] | its subscriptions at the nodes, also without I/O |
//! | `outages` | how long a missing part of a log is waited for |
//! | `last_message` | keeping a dead node's last message from coming after later ones |
//! | `fence`, `any_node` | requests that `ONCE` cannot guard, and those that need no particular node |
//! | `cluster`, `link` | connections to nodes |

mod any_node;
mod clients;
mod clocks;
mod cluster;
mod commands;
mod door;
mod ending;
pub mod feeds;
mod fence;
mod foresight;
mod gates;
mod hall;
mod hang_ups;
mod input;
pub mod kernel;
mod last_message;
mod link;
mod listener;
pub mod machine;
mod message;
mod outages;
mod output;
mod pipeline;
mod replies;
mod request;
mod seats;
mod session;
mod silence;
mod stats;
mod threads;
mod tls;

pub use stats::{Counter, Counters, Stats};
pub use threads::Common;

use clients::Clients;
use cluster::Cluster;
use commands::glance::Glances;
use commands::pubsub::Hub;
use commands::queues::Lines;
use commands::waiters;
use futures_util::future::join_all;
use hall::Hall;
use kernel::{Kernel, Listener};
use listener::Greeter;
use scatterback_client::routing::map;
use scatterback_client::{Host, Login, Tls};
use scatterback_runtime::Live;
use scatterback_runtime::tls::Acceptor;
use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How often a proxy that is stopping looks whether its clients have gone.
const DRAIN_POLL: Duration = Duration::from_millis(5);
/// How often one that is starting looks whether it knows the time, and for how long.
const CLOCK_POLL: Duration = Duration::from_millis(1);
const CLOCK_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Config {
    /// The client addresses of some nodes. There must be at least one.
    pub seeds: Vec<Host>,
    /// Whether writes may span slots.
    pub splits_writes: bool,
    /// How long a command is tried, not counting the time that it asks to block.
    pub timeout: Duration,
    pub clients_max: usize,
    /// For all clients' requests and replies together.
    pub buffer_bytes_max: usize,
    pub access: Live<Access>,
    /// For the clients that connect by TCP.
    pub client_tls: Option<Acceptor>,
}

/// What the proxy needs for each new connection to a node.
#[derive(Default)]
pub struct Access {
    /// For a cluster that has users. The proxy uses it for the map and the clocks, and never for a
    /// client's request.
    pub login: Option<Login>,
    pub tls: Option<Tls>,
    /// It counts only at the start, when the proxy chooses its cluster.
    pub cluster_name: Option<String>,
}

/// One of its threads. It must be made and run in that thread's local runtime.
pub struct Proxy {
    common: Arc<Common>,
    cluster: Rc<Cluster>,
    clients: Rc<Clients>,
    hub: Rc<Hub>,
    glances: Glances,
    lines: Lines,
    hall: Hall,
    greeter: Greeter,
    /// A client has sent something.
    has_input: Notify,
}

impl Proxy {
    /// Thread 0 is to [run](Self::run), and all others to [help](Self::help).
    pub fn new(common: Arc<Common>, thread: usize, kernel: Rc<dyn Kernel>) -> Rc<Proxy> {
        let clients = Clients::new(common.clone(), thread);
        let cluster = Rc::new(Cluster::new(clients.clone(), kernel));
        Rc::new_cyclic(|proxy| {
            cluster.hang_ups.proxy.replace(proxy.clone());
            Proxy {
                common,
                clients,
                hub: Hub::new(cluster.clone()),
                glances: Glances::default(),
                lines: Lines::default(),
                hall: Hall::default(),
                greeter: Greeter::default(),
                has_input: Notify::new(),
                cluster,
            }
        })
    }

    /// Serves the clients that this thread is given. It never returns.
    pub async fn help(self: Rc<Proxy>) {
        let _hall = self.open_hall();
        tokio::join!(
            self.cluster.follow_first_thread(),
            hang_ups::follow(&self.cluster),
            self.lines.keep_telling(&self.cluster),
        );
    }

    /// Takes clients from when it has a map until `stop`, and then waits until all threads have finished the commands
    /// that have begun. It fails only at the start, as when the cluster refuses its login or it refuses the cluster's certificate.
    pub async fn run(
        self: Rc<Proxy>,
        listeners: Vec<Arc<dyn Listener>>,
        stop: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let _hall = self.open_hall();
        // Under TLS, nobody can send a request before being accepted, so there is no hurry.
        let plain = listeners.iter().filter(|it| !self.has_tls(&***it));
        self.common.door.watch(plain.cloned().collect())?;
        let accept = async {
            self.cluster.await_map(|map| !map.nodes().is_empty()).await;
            // Until then, it is not known whether all clients must go to the first thread.
            let has_heard = async {
                while !self.common.clock.has_heard() {
                    sleep(CLOCK_POLL).await;
                }
            };
            let _ = timeout(CLOCK_PATIENCE, has_heard).await;
            tracing::info!("proxy is ready");
            self.common.door.open();
            let accept = listeners
                .into_iter()
                .map(|it| listener::accept_for(it, &self));
            join_all(accept).await;
        };
        let serve = async {
            tokio::select! {
                () = accept => {}
                () = stop => {}
            }
            self.drain().await;
        };
        let follow = async {
            self.cluster
                .survey_seeds()
                .await
                .map_err(io::Error::other)?;
            Err(self.common.informants.follow(&*self.cluster).await)
        };
        tokio::select! {
            () = serve => Ok(()),
            () = hang_ups::follow(&self.cluster) => Ok(()),
            () = clocks::follow(&self.cluster) => Ok(()),
            () = waiters::keep_vouching(&self.cluster) => Ok(()),
            () = self.lines.keep_telling(&self.cluster) => Ok(()),
            failure = follow => failure,
        }
    }

    fn has_tls(&self, listener: &dyn Listener) -> bool {
        self.common.config.client_tls.is_some() && listener.is_tcp()
    }

    /// It must be a task, so that it yields to all others. That ends when the result is dropped.
    fn open_hall(self: &Rc<Proxy>) -> JoinSet<()> {
        let (mut task, this) = (JoinSet::new(), self.clone());
        task.spawn_local(async move { this.hall.keep_calling(&this).await });
        task
    }

    /// Returns when a client has sent something since the last call returned.
    pub async fn await_input(&self) {
        self.has_input.notified().await
    }

    /// Whether this thread awaits the reply to a read that is not part of a deep pipeline.
    pub fn awaits_read(&self) -> bool {
        Rc::strong_count(&self.cluster.reads) > 1
    }

    pub fn stats(&self) -> Stats {
        let nodes = self.cluster.map().nodes().len();
        Stats {
            has_map: nodes > 0 && !self.common.informants.is_stale(),
            nodes,
            clients: self.common.seats.count(),
            connections: self.common.seats.count_ever(),
            buffer_bytes: self.clients.bytes_with_copies(),
            evictions: self.common.memory.evictions.load(Relaxed),
            counters: Counters::sum(&self.common.counters),
        }
    }

    /// Every command has its answer within the timeout. A client that does not read it is then cut
    /// off.
    async fn drain(&self) {
        let Common { seats, mail, .. } = &*self.common;
        tracing::info!(clients = seats.count(), "stopping");
        self.common.door.close();
        for thread in 0..mail.threads() {
            mail.send(thread, |it| {
                it.hall.call_all(it);
                (it.clients.all().iter()).for_each(|client| client.ending.set_after_input())
            });
        }
        self.cluster.hang_ups.take_mail();
        let all_gone = async {
            while seats.count() > 0 {
                sleep(DRAIN_POLL).await;
            }
        };
        let _ = timeout(self.cluster.timeout + Duration::from_secs(1), all_gone).await;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics")
}
