//! Keeps a refused write from replacing a later one of its pipeline (rule: refusals-are-not-overtaken).
//!
//! A command that was still on the network when a refusal left looks like one that was sent after it, and runs.
//! But the refused write can be recognised when its library sends it again. If the connection has meanwhile
//! written one of its keys, it gets an error that no library retries.

use scatterback_commands::Command;
use scatterback_commands::arguments::Args;
use scatterback_commands::request::Request;
use scatterback_keyspace::outcome::{Outcome, Stop, refused};
use scatterback_protocol::Time;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;
use std::time::Duration;

/// Libraries retry within some tenths of a second.
const EXPECTED_FOR: Duration = Duration::from_secs(10);
/// Beyond so many keys, the oldest are forgotten.
const KEYS_MAX: usize = 1024;
/// Beyond so many in all, some that were overtaken are.
const OVERTAKEN_MAX: usize = 1 << 16;
const OVERTAKEN: Stop = refused(
    "UNAVAILABLE this command was refused, and a later one of its connection has since written its key",
);

/// The keys of the writes that one connection has been told to send again, the oldest first.
#[derive(Default)]
pub struct Retries(Vec<Expected>);

struct Expected {
    /// The hashes of the whole request, and of one of its keys.
    request: u64,
    key: u64,
    until: Time,
}

/// The refused writes of all connections whose keys those have written since, and until when each is expected.
/// A library with a pool sends one again on any of its connections.
#[derive(Default)]
pub struct Overtaken {
    writes: BTreeMap<Sought, Time>,
    swept_at: Time,
}

/// A client's address, and the hashes of a key and of a whole request.
type Sought = (Option<IpAddr>, u64, u64);

impl Retries {
    /// A request that is refused again keeps its place.
    pub fn expect(&mut self, args: Args, now: Time) {
        let (request, until, mut is_new) = (hash(args), now + EXPECTED_FOR, true);
        for it in self.0.iter_mut().filter(|it| it.request == request) {
            (it.until, is_new) = (until, false);
        }
        if is_new {
            self.0
                .extend(written_keys(args).into_iter().map(|key| Expected {
                    request,
                    key,
                    until,
                }));
            self.0.drain(..self.0.len().saturating_sub(KEYS_MAX));
            self.0.shrink_to(2 * KEYS_MAX);
        }
    }

    /// Whether none is expected any more.
    pub fn are_over(&mut self, now: Time) -> bool {
        self.0.retain(|it| now < it.until);
        self.0.is_empty()
    }

    /// Runs the request, and hands on the earlier ones that it overtakes.
    fn run(&mut self, request: &mut Request, keys: &[u64], overtaken: &mut Overtaken) -> Outcome {
        let is_written = |it: &Expected| keys.binary_search(&it.key).is_ok();
        if !self.0.iter().any(is_written) {
            return request.run();
        }
        let this = hash(request.args);
        let outcome = match request.run() {
            outcome @ (Ok(()) | Err(Stop::Error(_))) => outcome,
            unfinished => return unfinished,
        };
        let earlier = self.0.iter().take_while(|it| it.request != this);
        let mut ended = vec![this];
        for it in earlier.filter(|it| outcome.is_ok() && is_written(it)) {
            overtaken.add((host_of(request), it.key, it.request), it.until);
            ended.push(it.request);
        }
        self.0.retain(|it| !ended.contains(&it.request));
        outcome
    }
}

impl Overtaken {
    fn add(&mut self, write: Sought, until: Time) {
        if self.writes.len() == OVERTAKEN_MAX {
            self.writes.pop_first();
        }
        self.writes.insert(write, until);
    }

    /// Runs a request of a connection with these retries, unless it is one that has been overtaken.
    #[inline]
    pub fn run(&mut self, request: &mut Request, retries: Option<&mut Retries>) -> Outcome {
        if self.writes.is_empty() && retries.is_none() || request.session.no_hold {
            return request.run();
        }
        let now = request.clock.now;
        if self.swept_at + EXPECTED_FOR / 10 <= now {
            self.swept_at = now;
            self.writes.retain(|_, until| now < *until);
        }
        let (host, keys, args) = (host_of(request), written_keys(request.args), request.args);
        let (this, mut is_overtaken) = (LazyCell::new(|| hash(args)), false);
        for &key in &keys {
            if self
                .writes
                .range((host, key, 0)..=(host, key, u64::MAX))
                .next()
                .is_some()
            {
                is_overtaken |= self.writes.remove(&(host, key, *this)).is_some();
            }
        }
        match retries {
            _ if is_overtaken => Err(OVERTAKEN),
            Some(retries) => retries.run(request, &keys, self),
            None => request.run(),
        }
    }
}

fn host_of(request: &Request) -> Option<IpAddr> {
    request.session.origin.addr.map(|it| it.ip())
}

/// Their hashes, in order.
fn written_keys(args: Args) -> Vec<u64> {
    let command = (!args.is_empty())
        .then(|| Command::find(args).ok())
        .flatten();
    let keys = command.filter(|it| it.writes).map(|it| it.keys_in(args));
    let mut keys = Vec::from_iter(keys.into_iter().flatten().map(hash));
    keys.sort_unstable();
    keys
}

fn hash(it: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(it)
}
