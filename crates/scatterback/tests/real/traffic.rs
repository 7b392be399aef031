//! Clients that read and write all through a test, and check the record at its end.

use crate::harness::eventually;
use redis::{Cmd, Connection, RedisResult, Value};
use scatterback_history::{Action, History, Operation, Outcome};
use scatterback_protocol::Addr;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const CLIENTS: u32 = 4;
const KEYS: u32 = 64;
const TIMEOUT: Duration = Duration::from_millis(500);
const NO_EFFECT: [&str; 6] = ["MOVED", "ASK", "TRYAGAIN", "LOADING", "OOM", "UNAVAILABLE"];

pub struct Traffic {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Client>>,
}

struct Shared {
    nodes: Vec<Addr>,
    began: Instant,
    stop: AtomicBool,
    saved: AtomicUsize,
}

/// It follows redirections itself, because a cluster client would repeat a write whose outcome is
/// unknown.
struct Client {
    id: u32,
    shared: Arc<Shared>,
    random: fastrand::Rng,
    owners: HashMap<u32, Addr>,
    connections: HashMap<Addr, Connection>,
    record: Vec<(u32, Operation)>,
}

pub fn connect(addr: Addr, timeout: Duration) -> RedisResult<Connection> {
    let info = redis::IntoConnectionInfo::into_connection_info(format!("redis://{addr}"))?;
    // Without a greeting, even a paused node can be connected to.
    let info =
        info.set_redis_settings(redis::RedisConnectionInfo::default().set_skip_set_lib_name());
    let connection = redis::Client::open(info)?.get_connection_with_timeout(timeout)?;
    connection.set_read_timeout(Some(timeout))?;
    Ok(connection)
}

impl Traffic {
    /// Returns once it is flowing.
    pub fn start(nodes: Vec<Addr>) -> Traffic {
        let shared = Arc::new(Shared {
            nodes,
            began: Instant::now(),
            stop: false.into(),
            saved: 0.into(),
        });
        let threads = (0..CLIENTS).map(|id| {
            let (random, record) = (fastrand::Rng::with_seed(id.into()), Vec::new());
            let client = Client {
                id,
                shared: shared.clone(),
                random,
                owners: [].into(),
                connections: [].into(),
                record,
            };
            std::thread::spawn(|| client.run())
        });
        let traffic = Traffic {
            threads: threads.collect(),
            shared,
        };
        traffic.await_writes();
        traffic
    }

    pub fn await_writes(&self) {
        let goal = self.shared.saved.load(Relaxed) + 300;
        let saved = || self.shared.saved.load(Relaxed);
        eventually("more writes are saved", || {
            if saved() >= goal {
                Ok(())
            } else {
                Err(goal - saved())
            }
        });
    }

    /// Every key must answer once more, and its whole history must be linearizable.
    pub fn check(mut self) {
        self.await_writes();
        self.shared.stop.store(true, Relaxed);
        let mut clients: Vec<_> = self
            .threads
            .drain(..)
            .map(|thread| thread.join().unwrap())
            .collect();
        for key in 0..KEYS {
            eventually("every key answers", || clients[0].perform(key, Action::Get));
        }
        let mut history = History::default();
        clients
            .into_iter()
            .flat_map(|client| client.record)
            .for_each(|(key, it)| history.record(key, it));
        if let Err((key, violation)) = history.check() {
            panic!("key {key}: {violation}");
        }
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
    }
}

impl Client {
    fn run(mut self) -> Client {
        let mut unique = i64::from(self.id) << 32;
        while !self.shared.stop.load(Relaxed) {
            unique += 1;
            let key = self.random.u32(..KEYS);
            let action = match self.random.u8(..10) {
                0..5 => Action::Get,
                _ if key.is_multiple_of(2) => Action::Add(1),
                5 => Action::Delete,
                _ => Action::Set(unique),
            };
            if self.perform(key, action).is_ok() && action != Action::Get {
                self.shared.saved.fetch_add(1, Relaxed);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        self
    }

    fn perform(&mut self, key: u32, action: Action) -> RedisResult<()> {
        let addr = self
            .owners
            .remove(&key)
            .unwrap_or_else(|| *self.random.choice(&self.shared.nodes).unwrap());
        let connection = match self.connections.entry(addr) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(connect(addr, TIMEOUT)?),
        };
        let now = || self.shared.began.elapsed().as_nanos() as u64;
        let (sent, reply, answered) = (
            now(),
            command(key, action).query::<Value>(connection),
            now(),
        );
        let outcome = match &reply {
            Ok(value) => {
                self.owners.insert(key, addr);
                outcome(action, value.clone())
            }
            Err(error) if error.code().is_some_and(|code| NO_EFFECT.contains(&code)) => {
                self.owners.extend(
                    error
                        .redirect_node()
                        .map(|(owner, _)| (key, owner.parse().unwrap())),
                );
                return reply.map(drop);
            }
            Err(_) => {
                self.connections.remove(&addr);
                Outcome::Unknown
            }
        };
        self.record.push((
            key,
            Operation {
                client: self.id,
                sent,
                answered,
                action,
                outcome,
            },
        ));
        reply.map(drop)
    }
}

fn command(key: u32, action: Action) -> Cmd {
    let key = format!("traffic:{key}");
    match action {
        Action::Set(value) => Cmd::set(key, value),
        Action::Add(amount) => Cmd::incr(key, amount),
        Action::Delete => Cmd::del(key),
        _ => Cmd::get(key),
    }
}

fn outcome(action: Action, reply: Value) -> Outcome {
    match action {
        Action::Set(_) => Outcome::Done,
        Action::Delete => Outcome::Existed(redis::from_redis_value(reply).unwrap()),
        _ => Outcome::Value(redis::from_redis_value(reply).unwrap()),
    }
}
