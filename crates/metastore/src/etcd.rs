//! The store for real clusters.
//!
//! The counter is the version of one key, which etcd raises with each put. Each record is filed
//! under the counter that it brought about, behind a random tag. An append that finds its own tag
//! in its place knows that an earlier copy of it got through. So every request may be sent any
//! number of times, and a slow member is never waited for: the next one is simply asked as well.

use crate::gateway::{self, Gateway, to_base64};
use crate::member::STILL_WAITING;
use crate::testimony::Testimony;
use crate::tls::StoreTls;
use bytes::Bytes;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use scatterback_protocol::{Addr, Timing};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

const COUNTER_KEY: &str = "scatterback/counter";
const TAG_BYTES: usize = 8;
/// Copies of a larger record cost etcd enough to keep it from ever answering, if they come too
/// fast.
const SMALL_RECORD_BYTES_MAX: usize = 16 << 10;

pub struct Etcd {
    members: Vec<Addr>,
    /// The index of the member that answered last.
    favourite: usize,
    gateway: Gateway,
    /// How long an attempt may be out before another joins it.
    interval: Duration,
    /// The same for large records. It doubles each time that it passes, until one of them gets
    /// through.
    large_interval: Duration,
    timeout: Duration,
    coordinator: Addr,
    /// The highest counter in any answer, from the first load on.
    seen: Option<u64>,
    /// The members that turned this request away because they have yet to start.
    waiting: BTreeSet<Addr>,
}

struct Answer {
    body: Value,
    /// How many copies of the request were sent. Any of them may have taken effect.
    attempts: usize,
}

impl Etcd {
    /// Takes the members' client addresses. Nothing else may use this etcd, because its history is
    /// discarded. They know the `coordinator` that uses this by its peer address.
    pub fn new(
        members: Vec<Addr>,
        coordinator: Addr,
        timing: Timing,
        tls: Option<&StoreTls>,
    ) -> Etcd {
        assert!(!members.is_empty());
        let timeout = (timing.failure_timeout * 5).max(Duration::from_secs(2));
        Etcd {
            members,
            favourite: 0,
            gateway: Gateway::new(timeout, tls),
            interval: timing.retry(),
            large_interval: timing.retry(),
            timeout,
            coordinator,
            seen: None,
            waiting: BTreeSet::new(),
        }
    }

    fn load(&mut self) -> Result<StoreReply, String> {
        let reads = [
            json!({ "requestRange": { "key": to_base64(COUNTER_KEY) } }),
            json!({ "requestRange": records_below(u64::MAX) }),
        ];
        let answer = self.transact(json!({ "success": reads }), false)?;
        let counter = counter_in(&answer.body["responses"][0]["response_range"]);
        self.seen = self.seen.max(Some(counter));
        let untag = |entry: &Value| {
            let tagged = Bytes::from(gateway::bytes(&entry["value"])?);
            (tagged.len() >= TAG_BYTES).then(|| tagged.slice(TAG_BYTES..))
        };
        let records = found(&answer, 1).iter().map(untag).collect::<Option<_>>();
        Ok(StoreReply::Loaded {
            counter,
            records: records.ok_or("it holds a record that is not ours")?,
        })
    }

    fn append(
        &mut self,
        expected: u64,
        record: &[u8],
        snapshot: bool,
    ) -> Result<StoreReply, String> {
        let tag: [u8; TAG_BYTES] = RandomState::new().hash_one(expected).to_le_bytes();
        let (counter_key, key) = (to_base64(COUNTER_KEY), record_key(expected + 1));
        let value = to_base64([&tag, record].concat());
        let mut writes = vec![
            json!({ "requestPut": { "key": counter_key } }),
            json!({ "requestPut": { "key": key, "value": value } }),
        ];
        if snapshot {
            writes.push(json!({ "requestDeleteRange": records_below(expected + 1) }));
        }
        let body = json!({
            "compare": [{ "key": counter_key, "target": "VERSION", "version": expected.to_string() }],
            "success": writes,
            "failure": [{ "requestRange": { "key": key } }],
        });
        let answer = self.transact(body, record.len() > SMALL_RECORD_BYTES_MAX)?;
        if answer.body["succeeded"] != true {
            match found(&answer, 0).first() {
                Some(entry) if entry["value"] == value => {}
                None if answer.attempts > 1 => {
                    return Err("a later snapshot hides what became of an append".into());
                }
                _ => return Ok(StoreReply::Conflict),
            }
        }
        self.seen = self.seen.map(|seen| seen.max(expected + 1));
        if snapshot {
            self.compact(&answer.body["header"]["revision"]);
        }
        Ok(StoreReply::Appended)
    }

    /// etcd keeps deleted records until it is told not to. If this fails, the next snapshot makes
    /// up for it.
    fn compact(&self, revision: &Value) {
        let (gateway, member) = (self.gateway.clone(), self.members[self.favourite]);
        let body = json!({ "revision": revision });
        drop(
            std::thread::Builder::new()
                .spawn(move || gateway.post(member, "/v3/kv/compaction", &body)),
        );
    }

    /// Only between requests, when no answer is on its way that could make it untrue.
    fn testify(&self, member: Addr) {
        if let Some(counter) = self.seen {
            drop(
                self.gateway.get(
                    member,
                    &Testimony {
                        coordinator: self.coordinator,
                        counter,
                    }
                    .to_path(),
                ),
            );
        }
    }

    /// Goes round the members until one answers. That includes asking the same one again, since a
    /// request that it forwarded to a dead leader is lost without a word.
    fn transact(&mut self, body: Value, is_large: bool) -> Result<Answer, String> {
        let (began, body, (sender, results)) = (Instant::now(), Arc::new(body), channel());
        let (mut attempts, mut problem) = (0, String::from("no member answers"));
        'attempts: while began.elapsed() < self.timeout {
            let index = (self.favourite + attempts) % self.members.len();
            let (gateway, member, body, sender) = (
                self.gateway.clone(),
                self.members[index],
                body.clone(),
                sender.clone(),
            );
            let attempt = move || sender.send((index, gateway.post(member, "/v3/kv/txn", &body)));
            std::thread::Builder::new()
                .spawn(attempt)
                .map_err(|error| error.to_string())?;
            attempts += 1;

            let next = Instant::now()
                + if is_large {
                    self.large_interval
                } else {
                    self.interval
                };
            while let Ok((index, result)) =
                results.recv_timeout(next.saturating_duration_since(Instant::now()))
            {
                match result {
                    Ok(body) if body["header"].is_object() => {
                        self.favourite = index;
                        if is_large {
                            self.large_interval = self.interval;
                        }
                        return Ok(Answer { body, attempts });
                    }
                    Ok(_) => problem = format!("{} is not etcd", self.members[index]),
                    Err(error) => {
                        self.waiting.extend(
                            error
                                .ends_with(STILL_WAITING)
                                .then_some(self.members[index]),
                        );
                        problem = error;
                    }
                }
                // A refusal moves us on at once, but only through the first round.
                if attempts < self.members.len() {
                    continue 'attempts;
                }
            }
            if is_large {
                self.large_interval = self.timeout.min(self.large_interval * 2);
            }
        }
        self.favourite = (self.favourite + 1) % self.members.len();
        Err(problem)
    }
}

impl Store for Etcd {
    fn answer(&mut self, request: StoreRequest) -> StoreReply {
        let result = match request {
            StoreRequest::Load => self.load(),
            StoreRequest::Append {
                expected,
                record,
                snapshot,
            } => self.append(expected, &record, snapshot),
        };
        let waiting = std::mem::take(&mut self.waiting);
        result.unwrap_or_else(|problem| {
            waiting.into_iter().for_each(|member| self.testify(member));
            StoreReply::Failed(format!("etcd: {problem}"))
        })
    }
}

/// The counter as far as this one member has applied its log. That needs no quorum.
pub(crate) fn counter_at(gateway: &Gateway, member: Addr) -> Result<u64, String> {
    let read = json!({ "key": to_base64(COUNTER_KEY), "serializable": true });
    Ok(counter_in(&gateway.post(member, "/v3/kv/range", &read)?))
}

fn counter_in(range: &Value) -> u64 {
    gateway::number(&range["kvs"][0]["version"])
}

/// The entries that the transaction's operation number `index` read.
fn found(answer: &Answer, index: usize) -> &[Value] {
    gateway::list(&answer.body["responses"][index]["response_range"]["kvs"])
}

fn record_key(counter: u64) -> String {
    to_base64(format!("scatterback/records/{counter:020}"))
}

fn records_below(counter: u64) -> Value {
    json!({ "key": record_key(0), "range_end": record_key(counter) })
}
