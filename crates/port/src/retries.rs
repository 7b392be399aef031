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
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

/// Libraries retry within some tenths of a second.
const EXPECTED_FOR: Duration = Duration::from_secs(10);
/// Beyond so many keys, the oldest are forgotten.
const KEYS_MAX: usize = 1024;
const OVERTAKEN: Stop = refused(
    "UNAVAILABLE this command was refused, and a later one of this connection has since written its key",
);

/// The keys of the writes that one connection has been told to send again, the oldest first.
#[derive(Default)]
pub struct Retries(Vec<Expected>);

struct Expected {
    /// The hashes of the whole request, and of one of its keys.
    request: u64,
    key: u64,
    until: Time,
    is_overtaken: bool,
}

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
                    is_overtaken: false,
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

    /// Runs the request, unless it is one that has been overtaken.
    pub fn run(&mut self, request: &mut Request) -> Outcome {
        let keys = written_keys(request.args);
        let is_written = |it: &Expected| keys.binary_search(&it.key).is_ok();
        if keys.is_empty() || !self.0.iter().any(is_written) {
            return request.run();
        }
        let this = hash(request.args);
        let outcome = match (self.0.iter()).any(|it| it.request == this && it.is_overtaken) {
            true => Err(OVERTAKEN),
            false => match request.run() {
                outcome @ (Ok(()) | Err(Stop::Error(_))) => outcome,
                unfinished => return unfinished,
            },
        };
        let earlier = self.0.iter_mut().take_while(|it| it.request != this);
        earlier.for_each(|it| it.is_overtaken |= outcome.is_ok() && is_written(it));
        self.0.retain(|it| it.request != this);
        outcome
    }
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
