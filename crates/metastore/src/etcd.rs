//! The store for real clusters.
//!
//! The counter is the version of one key, which etcd raises with each put. Each record is filed
//! under the counter that it brought about, behind a random tag and a checksum. An append that
//! finds its own tag in its place knows that an earlier copy of it got through. So every request
//! may be sent any number of times, and a slow member is never waited for: the next one is simply
//! asked as well.

use crate::gateway::{self, Gateway, to_base64};
use crate::survey::{Addresses, Surveyor};
use crate::tls::StoreTls;
use bytes::Bytes;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use scatterback_protocol::{Addr, Timing};
use serde_json::{Value, json};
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
    addresses: Addresses,
    /// The member that answered last.
    favourite: Addr,
    gateway: Gateway,
    tls: Option<StoreTls>,
    timing: Timing,
    /// How long an attempt with a large record may be out before another joins it. It doubles each
    /// time that it passes, until such a record gets through.
    large_interval: Duration,
    timeout: Duration,
}

struct Answer {
    body: Value,
    /// How many copies of the request were sent. Any of them may have taken effect.
    attempts: usize,
}

impl Etcd {
    /// Takes the members' client addresses. Nothing else may use this etcd, because its history is
    /// discarded.
    pub fn new(members: Vec<Addr>, timing: Timing, tls: Option<&StoreTls>) -> Etcd {
        let timeout = (timing.failure_timeout * 5).max(Duration::from_secs(2));
        Etcd {
            favourite: *members.first().expect("a store has a member"),
            addresses: Addresses::new(members),
            gateway: Gateway::new(timeout, tls),
            tls: tls.cloned(),
            timing,
            large_interval: timing.retry(),
            timeout,
        }
    }

    /// Whatever the surveyor learns of replaced members, this client uses too.
    pub fn surveyor(&self) -> Surveyor {
        Surveyor::new(self.addresses.clone(), self.tls.as_ref())
    }

    fn load(&mut self) -> Result<StoreReply, String> {
        let reads = [
            json!({ "requestRange": { "key": to_base64(COUNTER_KEY) } }),
            json!({ "requestRange": records_below(u64::MAX) }),
        ];
        let answer = self.transact(json!({ "success": reads }), false)?;
        let counter = counter_in(&answer.body["responses"][0]["response_range"]);
        let records = found(&answer, 1).iter().map(unwrap_record);
        let Some(records) = records.collect() else {
            let member = self.favourite;
            self.change_favourite();
            return Err(format!(
                "{member} holds a record that is damaged or not ours"
            ));
        };
        Ok(StoreReply::Loaded { counter, records })
    }

    fn append(
        &mut self,
        expected: u64,
        record: &[u8],
        snapshot: bool,
    ) -> Result<StoreReply, String> {
        let tag: [u8; TAG_BYTES] = RandomState::new().hash_one(expected).to_le_bytes();
        let (counter_key, key) = (to_base64(COUNTER_KEY), record_key(expected + 1));
        let value = wrap_record(tag, record);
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
        if snapshot {
            self.compact(&answer.body["header"]["revision"]);
        }
        Ok(StoreReply::Appended)
    }

    /// etcd keeps deleted records until it is told not to. If this fails, the next snapshot makes
    /// up for it.
    fn compact(&self, revision: &Value) {
        let (gateway, member) = (self.gateway.clone(), self.favourite);
        let body = json!({ "revision": revision });
        drop(
            std::thread::Builder::new()
                .spawn(move || gateway.post(member, "/v3/kv/compaction", &body)),
        );
    }

    /// Goes round the members until one answers. That includes asking the same one again, since a
    /// request that it forwarded to a dead leader is lost without a word.
    fn transact(&mut self, body: Value, is_large: bool) -> Result<Answer, String> {
        let (began, body, (sender, results)) = (Instant::now(), Arc::new(body), channel());
        let (mut attempts, mut problem) = (0, String::from("no member answers"));
        // A follower would only forward the request, which costs a round trip.
        let first = self.addresses.take_leader().unwrap_or(self.favourite);
        let members = self.addresses.starting_with(first);
        let mut refusals = 0_usize;
        'attempts: while began.elapsed() < self.timeout {
            let member = members[attempts % members.len()];
            let (gateway, body, sender) = (self.gateway.clone(), body.clone(), sender.clone());
            let attempt = move || sender.send((member, gateway.post(member, "/v3/kv/txn", &body)));
            std::thread::Builder::new()
                .spawn(attempt)
                .map_err(|error| error.to_string())?;
            attempts += 1;

            let next = Instant::now() + self.interval(is_large, began.elapsed());
            while let Ok((answering, result)) =
                results.recv_timeout(next.saturating_duration_since(Instant::now()))
            {
                problem = match result {
                    Ok(body) if body["header"].is_object() => {
                        self.favourite = answering;
                        if is_large {
                            self.large_interval = self.timing.retry();
                        }
                        return Ok(Answer { body, attempts });
                    }
                    Ok(_) => format!("{answering} is not etcd"),
                    Err(error) => error,
                };
                // A dead member must not use up a live one's turn. But if all refuse, there is a
                // pause after each round.
                refusals += 1;
                if answering == member && !refusals.is_multiple_of(members.len()) {
                    continue 'attempts;
                }
            }
            if is_large {
                self.large_interval = self.timeout.min(self.large_interval * 2);
            }
        }
        self.change_favourite();
        Err(problem)
    }

    /// How long an attempt may be out before another joins it. Copies follow each other closely for
    /// about as long as an election takes, so that a new leader gets one at once.
    fn interval(&self, is_large: bool, waited: Duration) -> Duration {
        if is_large {
            self.large_interval
        } else if waited < self.timing.failure_timeout {
            self.timing.renewal() / 2
        } else {
            self.timing.retry()
        }
    }

    fn change_favourite(&mut self) {
        let members = self.addresses.starting_with(self.favourite);
        self.favourite = members[1 % members.len()];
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
        result.unwrap_or_else(|problem| StoreReply::Failed(format!("etcd: {problem}")))
    }
}

/// Whether this member is part of a quorum. Only then can it answer a read.
pub(crate) fn has_quorum(gateway: &Gateway, member: Addr) -> bool {
    let read = json!({ "key": to_base64(COUNTER_KEY) });
    gateway.post(member, "/v3/kv/range", &read).is_ok()
}

fn wrap_record(tag: [u8; TAG_BYTES], record: &[u8]) -> String {
    to_base64([&tag[..], &checksum(record).to_le_bytes(), record].concat())
}

/// Returns the record in one of etcd's entries, if its checksum is right. etcd itself does not
/// notice damage to its database file.
fn unwrap_record(entry: &Value) -> Option<Bytes> {
    let value = gateway::bytes(&entry["value"])?;
    let (sum, record) = value.get(TAG_BYTES..)?.split_first_chunk()?;
    (checksum(record) == u32::from_le_bytes(*sum)).then(|| Bytes::copy_from_slice(record))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_record_is_not_believed() {
        let value = json!(wrap_record([7; TAG_BYTES], b"record"));
        assert_eq!(
            unwrap_record(&json!({ "value": value })),
            Some("record".into())
        );
        let sound = gateway::bytes(&value).unwrap();
        for index in TAG_BYTES..sound.len() {
            let mut damaged = sound.clone();
            damaged[index] ^= 1;
            assert_eq!(unwrap_record(&json!({ "value": to_base64(damaged) })), None);
        }
    }
}
