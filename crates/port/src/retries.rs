//! Keeps a refused write from replacing a later one of its pipeline (rule: refusals-are-not-overtaken).
//!
//! A command that was still on the network when a refusal left looks like one that was sent after it, and runs.
//! But the refused write can be recognised when its library sends it again. If the connection has meanwhile
//! written one of its keys, it gets an error that no library retries. A transaction counts as one write.

use scatterback_commands::Command;
use scatterback_commands::arguments::Args;
use scatterback_commands::families::transactions::is_exec;
use scatterback_commands::request::Request;
use scatterback_keyspace::outcome::{Outcome, Stop, refused};
use scatterback_protocol::Time;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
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

/// What a write is known by: the hashes of all its commands together, and of the keys that they write.
#[derive(Clone, Default)]
pub struct Print {
    request: u64,
    keys: Vec<u64>,
}

/// A connection's open transaction.
#[derive(Default)]
pub struct Draft {
    pub print: Print,
    /// One of its commands has got `-TRYAGAIN`, so it will not run, and is expected again.
    pub is_refused: bool,
}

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

impl Print {
    pub fn add(&mut self, args: Args) {
        self.request = hash((self.request, args));
        let command = (!args.is_empty()).then(|| Command::find(args).ok());
        let keys = (command.flatten().filter(|it| it.writes)).map(|it| it.keys_in(args));
        self.keys.extend(keys.into_iter().flatten().map(hash));
    }

    /// Adds the last command.
    pub fn with(mut self, args: Args) -> Print {
        self.add(args);
        self.keys.sort_unstable();
        self.keys.dedup();
        self
    }
}

impl Retries {
    /// A request that is refused again keeps its place.
    pub fn expect(&mut self, Print { request, keys }: Print, now: Time) {
        let (until, mut is_new) = (now + EXPECTED_FOR, true);
        for it in self.0.iter_mut().filter(|it| it.request == request) {
            (it.until, is_new) = (until, false);
        }
        if is_new {
            self.0.extend(keys.into_iter().map(|key| Expected {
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
    fn run(&mut self, request: &mut Request, print: &Print, overtaken: &mut Overtaken) -> Outcome {
        let is_written = |it: &Expected| print.keys.binary_search(&it.key).is_ok();
        if !self.0.iter().any(is_written) {
            return request.run();
        }
        let this = print.request;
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
    pub fn run(
        &mut self,
        request: &mut Request,
        retries: Option<&mut Retries>,
        draft: Option<&Draft>,
    ) -> Outcome {
        if self.writes.is_empty() && retries.is_none()
            || request.session.no_hold
            || draft.is_some_and(|it| it.is_refused || !is_exec(request.args))
        {
            return request.run();
        }
        let now = request.clock.now;
        if self.swept_at + EXPECTED_FOR / 10 <= now {
            self.swept_at = now;
            self.writes.retain(|_, until| now < *until);
        }
        let print = (draft.map(|it| it.print.clone()).unwrap_or_default()).with(request.args);
        let (host, mut is_overtaken) = (host_of(request), false);
        for &key in &print.keys {
            is_overtaken |= self.writes.remove(&(host, key, print.request)).is_some();
        }
        match retries {
            _ if is_overtaken => Err(OVERTAKEN),
            Some(retries) => retries.run(request, &print, self),
            None => request.run(),
        }
    }
}

fn host_of(request: &Request) -> Option<IpAddr> {
    request.session.origin.addr.map(|it| it.ip())
}

fn hash(it: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(it)
}
