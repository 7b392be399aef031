//! Writes one key of an RDB file to the cluster.
//!
//! A collection that is too large for one request is built under a *staging key* in the same slot,
//! and renamed when it is complete. So clients see all of a key or none of it, and a restore that is
//! run again can take any key that exists for finished.

use super::quoted;
use anyhow::{Context, anyhow, bail, ensure};
use scatterback_client::{Client, Command, Error, Reply, Slot};
use scatterback_rdb::file::KeyRecord;
use scatterback_rdb::{self as rdb, Stream, StreamEntry, StreamId, Value};
use std::ops::Range;
use std::time::SystemTime;

/// A request takes at most this much of a collection, unless one element is larger. That keeps a
/// node from its other clients for about a millisecond.
const BATCH_ELEMENTS_MAX: usize = 512;
const BATCH_BYTES_MAX: usize = 256 << 10;
/// If a restore is given up for good, its staging keys go away after a day.
const STAGING_LIFE_MS: i64 = 24 * 3600 * 1000;

pub struct Loader {
    client: Client,
    replaces: bool,
}

pub enum Loaded {
    Written,
    /// The key was there already, and has not been changed.
    Existing,
    Expired,
}

impl Loader {
    pub fn new(client: Client, replaces: bool) -> Loader {
        Loader { client, replaces }
    }

    pub async fn load(&self, record: KeyRecord<'_>) -> anyhow::Result<Loaded> {
        let (key, expires_at_ms) = (&record.key, record.expires_at_ms);
        let value = record
            .value
            .map_err(|what| anyhow!("{what} are not supported"))?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        if expires_at_ms.is_some_and(|at_ms| at_ms <= now_ms) {
            return Ok(Loaded::Expired);
        }
        let loaded = match self
            .load_at_once(key, &value, expires_at_ms)
            .await
            .transpose()
        {
            Some(loaded) => loaded,
            None => self.load_in_batches(key, &value, expires_at_ms).await,
        };
        loaded.with_context(|| format!("cannot write {}", quoted(key)))
    }

    /// Returns None if the value is too large for that.
    async fn load_at_once(
        &self,
        key: &[u8],
        value: &Value<'_>,
        expires_at_ms: Option<u64>,
    ) -> anyhow::Result<Option<Loaded>> {
        if batch_from(value, 0, BATCH_ELEMENTS_MAX).end < length(value) {
            return Ok(None);
        }
        let restore = Command::write("RESTORE", key)
            .number(expires_at_ms.unwrap_or(0) as i64)
            .arg(rdb::dump(value))
            .arg("ABSTTL");
        let restore = if self.replaces {
            restore.arg("REPLACE")
        } else {
            restore
        };
        match self.client.call(restore).await {
            Ok(_) => Ok(Some(Loaded::Written)),
            Err(Error::Server(why)) if why.starts_with("BUSYKEY") => Ok(Some(Loaded::Existing)),
            Err(error) if is_too_much(&error) && length(value) > 1 => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn load_in_batches(
        &self,
        key: &[u8],
        value: &Value<'_>,
        expires_at_ms: Option<u64>,
    ) -> anyhow::Result<Loaded> {
        if !self.replaces
            && self.client.call(Command::read("EXISTS", key)).await? == Reply::Integer(1)
        {
            return Ok(Loaded::Existing);
        }
        // The name is the same in every run, so a later one replaces what this one may leave.
        let (prefix, name) = (Slot::of(key).some_key(), rdb::checksum(key));
        let staging = format!("{prefix}-restoring-{name:016x}");
        self.build(&staging, value).await?;

        let expiry = match expires_at_ms {
            Some(at_ms) => Command::write("PEXPIREAT", &staging).number(at_ms as i64),
            None => Command::write("PERSIST", &staging),
        };
        let rename = if self.replaces { "RENAME" } else { "RENAMENX" };
        let rename = Command::write(rename, &staging).arg(key);
        let commands = [expiry, rename, Command::write("DEL", &staging)];
        match &self.client.transaction(&commands).await?[..] {
            [_, Reply::Status(_) | Reply::Integer(1), _] => Ok(Loaded::Written),
            [_, Reply::Integer(0), _] => Ok(Loaded::Existing),
            [Reply::Integer(1), Reply::Error(_), _] if expires_at_ms.is_some() => {
                Ok(Loaded::Expired)
            }
            replies => bail!("renaming its staging key gave {replies:?}"),
        }
    }

    async fn build(&self, staging: &str, value: &Value<'_>) -> anyhow::Result<()> {
        let begin = Command::write("RESTORE", staging)
            .number(STAGING_LIFE_MS)
            .arg(rdb::dump(&beginning(value)))
            .arg("REPLACE");
        self.client.call(begin).await?;
        let (mut done, mut batch_max) = (1, BATCH_ELEMENTS_MAX);
        while done < length(value) {
            let batch = batch_from(value, done, batch_max);
            match self
                .client
                .transaction(&additions(staging, value, batch.clone()))
                .await
            {
                Ok(replies) => done = ensure_no_error(&replies).map(|()| batch.end)?,
                // How much a node takes at once depends on its segments' size.
                Err(error) if is_too_much(&error) && batch.len() > 1 => batch_max = batch.len() / 2,
                Err(error) => return Err(error.into()),
            }
        }
        if let Value::Stream(stream) = value {
            let set_history = Command::write("XSETID", staging)
                .arg(format_id(stream.last_id))
                .arg("ENTRIESADDED")
                .arg(stream.entries_added.to_string())
                .arg("MAXDELETEDID")
                .arg(format_id(stream.max_deleted_id));
            self.client.call(set_history).await?;
        }
        let found = self
            .client
            .call(Command::read(length_command(value), staging))
            .await?;
        ensure!(
            found == Reply::Integer(length(value) as i64),
            "something else has changed its staging key: is another restore running?"
        );
        Ok(())
    }
}

/// The size of the largest thing in a value that the cluster must store in one piece.
pub fn largest_element(value: &Value) -> usize {
    let sizes = (0..length(value)).map(|at| element_bytes(value, at));
    sizes.max().unwrap_or(0)
}

fn length(value: &Value) -> usize {
    match value {
        Value::String(_) => 1,
        Value::List(elements) | Value::Set(elements) => elements.len(),
        Value::SortedSet(members) => members.len(),
        Value::Hash(fields) => fields.len(),
        Value::Stream(stream) => stream.entries.len(),
    }
}

fn length_command(value: &Value) -> &'static str {
    match value {
        Value::String(_) => "EXISTS",
        Value::List(_) => "LLEN",
        Value::Set(_) => "SCARD",
        Value::SortedSet(_) => "ZCARD",
        Value::Hash(_) => "HLEN",
        Value::Stream(_) => "XLEN",
    }
}

/// An element counts as a node stores it: with the lengths of its two parts, in LEB128.
fn element_bytes(value: &Value, at: usize) -> usize {
    let with_length = |bytes: usize| bytes + (bytes | 1).ilog2() as usize / 7 + 1;
    let item = |name: usize, value: usize| with_length(name) + with_length(value);
    match value {
        Value::String(bytes) => bytes.len(),
        Value::List(elements) | Value::Set(elements) => item(elements[at].len(), 0),
        // A score takes from none to eight bytes.
        Value::SortedSet(members) => item(members[at].0.len(), 0),
        Value::Hash(fields) => item(fields[at].0.len(), fields[at].1.len()),
        Value::Stream(stream) => {
            let fields = stream.entries[at].fields.iter();
            let bytes = fields.map(|(name, value)| item(name.len(), value.len()));
            item(size_of::<StreamId>(), bytes.sum())
        }
    }
}

fn batch_from(value: &Value, start: usize, elements_max: usize) -> Range<usize> {
    let (mut end, mut bytes) = (start, 0);
    while end < length(value).min(start + elements_max) && bytes < BATCH_BYTES_MAX {
        (end, bytes) = (end + 1, bytes + element_bytes(value, end));
    }
    start..end
}

/// The value with only its first element.
fn beginning<'v>(value: &Value<'v>) -> Value<'v> {
    match value {
        Value::String(bytes) => Value::String(bytes.clone()),
        Value::List(elements) => Value::List(elements[..1].into()),
        Value::Set(members) => Value::Set(members[..1].into()),
        Value::SortedSet(members) => Value::SortedSet(members[..1].into()),
        Value::Hash(fields) => Value::Hash(fields[..1].into()),
        Value::Stream(stream) => Value::Stream(Stream {
            entries: stream.entries[..1].into(),
            last_id: stream.entries[0].id,
            max_deleted_id: (0, 0),
            entries_added: 1,
        }),
    }
}

/// The commands that add these elements.
fn additions(key: &str, value: &Value, batch: Range<usize>) -> Vec<Command> {
    let command = |name| Command::write(name, key);
    let with_pair = |command: Command, (name, value): &(_, _)| command.arg(name).arg(value);
    match value {
        Value::String(_) => Vec::new(),
        Value::List(elements) => vec![elements[batch].iter().fold(command("RPUSH"), Command::arg)],
        Value::Set(members) => vec![members[batch].iter().fold(command("SADD"), Command::arg)],
        Value::SortedSet(members) => {
            let with_member = |command: Command, (name, score): &(_, f64)| {
                command.arg(format!("{score:e}")).arg(name)
            };
            vec![members[batch].iter().fold(command("ZADD"), with_member)]
        }
        Value::Hash(fields) => vec![fields[batch].iter().fold(command("HSET"), with_pair)],
        Value::Stream(stream) => {
            let add = |entry: &StreamEntry| {
                let add = command("XADD").arg(format_id(entry.id));
                entry
                    .fields
                    .iter()
                    .fold(add, |add, (name, value)| add.arg(name).arg(value))
            };
            stream.entries[batch].iter().map(add).collect()
        }
    }
}

fn format_id((ms, seq): StreamId) -> String {
    format!("{ms}-{seq}")
}

/// Whether a request was refused, without effect, for its size.
fn is_too_much(error: &Error) -> bool {
    matches!(error, Error::Server(why) if why.contains("too much") || why.contains("too large"))
}

fn ensure_no_error(replies: &[Reply]) -> anyhow::Result<()> {
    match replies
        .iter()
        .find(|reply| matches!(reply, Reply::Error(_)))
    {
        Some(Reply::Error(why)) => bail!("{why}"),
        _ => Ok(()),
    }
}
