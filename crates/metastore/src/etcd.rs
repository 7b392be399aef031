//! The store for real clusters.
//!
//! The counter is the version of one key, which etcd raises with each put. Each record is filed
//! under the counter that it brought about, behind a random tag and a checksum. An append that
//! finds its own tag in its place knows that an earlier copy of it got through. So every request
//! may be sent any number of times, and a slow member is never waited for: the next one is simply
//! asked as well.
//!
//! A record that is too large for one request continues in *parts*, which are written before it and
//! filed under its counter and its tag. Its checksum covers them too.

use crate::gateway::{self, Gateway, to_base64};
use crate::survey::{Addresses, Surveyor};
use crate::tls::StoreTls;
use bytes::Bytes;
use scatterback_names::Host;
use scatterback_protocol::Timing;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use serde_json::{Value, json};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

pub(crate) const COUNTER_KEY: &str = "scatterback/counter";
const TAG_BYTES: usize = 8;
/// Copies of a larger record cost etcd enough to keep it from ever answering, if they come too
/// fast.
const SMALL_RECORD_BYTES_MAX: usize = 16 << 10;
/// By default etcd refuses a request of over 1.5 MiB. This leaves room for the keys.
const PART_BYTES: usize = (3 << 19) - 4096;

pub struct Etcd {
    addresses: Addresses,
    /// The member that answered last.
    favourite: Host,
    /// The last member whose records were damaged. It is not preferred, even as the leader.
    damaged: Option<Host>,
    /// Whether a record may be the first of all.
    may_be_first: fn(&[u8]) -> bool,
    /// The last load got no answer, perhaps because there was too much to read at once.
    reads_singly: bool,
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
    pub fn new(members: Vec<impl Into<Host>>, timing: Timing, tls: Option<&StoreTls>) -> Etcd {
        let timeout = (timing.failure_timeout * 5).max(Duration::from_secs(2));
        let members = Vec::from_iter(members.into_iter().map(Into::into));
        Etcd {
            favourite: *members.first().expect("a store has a member"),
            damaged: None,
            may_be_first: |_| true,
            reads_singly: false,
            addresses: Addresses::new(members),
            gateway: Gateway::new(timeout, tls),
            tls: tls.cloned(),
            timing,
            large_interval: timing.retry(),
            timeout,
        }
    }

    /// Only the writer knows a snapshot from other records. With this test, a load notices that a
    /// member has lost the first record.
    pub fn beginning_with(self, may_be_first: fn(&[u8]) -> bool) -> Etcd {
        Etcd {
            may_be_first,
            ..self
        }
    }

    /// Whatever the surveyor learns of replaced members, this client uses too.
    pub fn surveyor(&self) -> Surveyor {
        Surveyor::new(self.addresses.clone(), self.tls.as_ref())
    }

    /// etcd does not notice damage to its database file, so nothing that a member says is believed
    /// unchecked (rule: store-never-goes-back).
    fn load(&mut self) -> Result<StoreReply, String> {
        let (mut records, mut parts) = (records_below(u64::MAX), parts_below(u64::MAX));
        let reads_singly = std::mem::replace(&mut self.reads_singly, true);
        (records["keys_only"], parts["keys_only"]) = (reads_singly.into(), true.into());
        let reads = [json!({ "key": to_base64(COUNTER_KEY) }), records, parts];
        let reads = reads.map(|range| json!({ "requestRange": range }));
        let answer = self.transact(json!({ "success": reads }), false)?;
        let lister = self.favourite;
        let counter = counter_in(&answer.body["responses"][0]["response_range"]);
        let Some(first) = first_counter(found(&answer, 1), counter) else {
            return Err(self.shun(lister, "lacks a record, or has a damaged counter"));
        };
        let mut records = Vec::new();
        for (entry, counter) in found(&answer, 1).iter().zip(first..) {
            let mut value = self.value_of(entry)?;
            let prefix = parts_of(counter, value.first_chunk().unwrap_or(&[0; TAG_BYTES]));
            for part in found(&answer, 2) {
                if gateway::bytes(&part["key"]).is_some_and(|it| it.starts_with(prefix.as_bytes()))
                {
                    value.extend(self.value_of(part)?);
                }
            }
            let Some(record) = unwrap_record(&value) else {
                return Err(self.shun(self.favourite, "holds a record that is damaged or not ours"));
            };
            records.push(record);
        }
        if records.first().is_some_and(|it| !(self.may_be_first)(it)) {
            return Err(self.shun(lister, "lacks the first record"));
        }
        self.reads_singly = records.iter().map(Bytes::len).sum::<usize>() > 4 * PART_BYTES;
        Ok(StoreReply::Loaded { counter, records })
    }

    /// Reads the value of an entry, unless it came with its key. No value ever changes.
    fn value_of(&mut self, entry: &Value) -> Result<Vec<u8>, String> {
        if let Some(value) = gateway::bytes(&entry["value"]) {
            return Ok(value);
        }
        let read = json!({ "success": [{ "requestRange": { "key": entry["key"] } }] });
        let answer = self.transact(read, true)?;
        let value = found(&answer, 0).first();
        let value = value.and_then(|entry| gateway::bytes(&entry["value"]));
        value.ok_or_else(|| {
            let member = self.favourite;
            self.change_favourite();
            format!("{member} no longer has a record that was being read")
        })
    }

    /// Turns to another member than this one, and returns the complaint.
    fn shun(&mut self, member: Host, why: &str) -> String {
        (self.favourite, self.damaged) = (member, Some(member));
        self.change_favourite();
        format!("{member} {why}")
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
        let compare =
            json!([{ "key": counter_key, "target": "VERSION", "version": expected.to_string() }]);
        for (index, part) in record.chunks(PART_BYTES).enumerate().skip(1) {
            let key = to_base64(format!("{}{index:06}", parts_of(expected + 1, &tag)));
            let put = json!({ "requestPut": { "key": key, "value": to_base64(part) } });
            let answer = self.transact(json!({ "compare": compare, "success": [put] }), true)?;
            if answer.body["succeeded"] != true {
                return Ok(StoreReply::Conflict);
            }
        }
        let mut writes = vec![
            json!({ "requestPut": { "key": counter_key } }),
            json!({ "requestPut": { "key": key, "value": value } }),
        ];
        if snapshot {
            writes.push(json!({ "requestDeleteRange": records_below(expected + 1) }));
            writes.push(json!({ "requestDeleteRange": parts_below(expected + 1) }));
        }
        let body = json!({
            "compare": compare,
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
        let leader = self.addresses.take_leader();
        let first = (leader.filter(|&it| Some(it) != self.damaged)).unwrap_or(self.favourite);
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
pub(crate) fn has_quorum(gateway: &Gateway, member: Host) -> bool {
    let read = json!({ "key": to_base64(COUNTER_KEY) });
    gateway.post(member, "/v3/kv/range", &read).is_ok()
}

fn wrap_record(tag: [u8; TAG_BYTES], record: &[u8]) -> String {
    let beginning = &record[..record.len().min(PART_BYTES)];
    to_base64([&tag[..], &checksum(record).to_le_bytes(), beginning].concat())
}

/// Returns the record in a value that has been joined with its parts, if its checksum is right.
fn unwrap_record(value: &[u8]) -> Option<Bytes> {
    let (sum, record) = value.get(TAG_BYTES..)?.split_first_chunk()?;
    (checksum(record) == u32::from_le_bytes(*sum)).then(|| Bytes::copy_from_slice(record))
}

/// The counter of the first of these records, if they run without a gap up to `counter`.
fn first_counter(entries: &[Value], counter: u64) -> Option<u64> {
    let first = counter.checked_sub(entries.len() as u64)?.checked_add(1)?;
    let mut places = entries.iter().zip(first..);
    let is_whole = places.all(|(entry, place)| entry["key"] == record_key(place));
    (is_whole && (counter == 0 || !entries.is_empty())).then_some(first)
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

/// How the keys of this record's parts begin.
fn parts_of(counter: u64, tag: &[u8; TAG_BYTES]) -> String {
    let tag = u64::from_le_bytes(*tag);
    format!("scatterback/parts/{counter:020}/{tag:016x}/")
}

fn parts_below(counter: u64) -> Value {
    let key = |counter: u64| to_base64(format!("scatterback/parts/{counter:020}"));
    json!({ "key": key(0), "range_end": key(counter) })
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
        let sound = gateway::bytes(&value).unwrap();
        assert_eq!(unwrap_record(&sound), Some("record".into()));
        for index in TAG_BYTES..sound.len() {
            let mut damaged = sound.clone();
            damaged[index] ^= 1;
            assert_eq!(unwrap_record(&damaged), None);
        }
    }
}
