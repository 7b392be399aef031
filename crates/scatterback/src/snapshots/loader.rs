//! Writes one key of an RDB file to the cluster.
//!
//! A value that is too large for one request is built under a *staging key* in the same slot,
//! and renamed when it is complete. So clients see all of a key or none of it, and a restore that is
//! run again can take any key that exists for finished.
//!
//! No two attempts share a staging key, so nothing but a deletion can change one. A *marker*, whose
//! name depends only on the key, names the latest attempt. The next finds there what to delete.

mod groups;
pub mod in_place;

use super::patient::{Patient, is_full};
use super::quoted;
use super::restore::cluster_time_ms;
use anyhow::{Context, anyhow, bail, ensure};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_keyspace::collection::{ENTRY_OVERHEAD_BYTES, Type, whole_bytes_max};
use scatterback_keyspace::sorted_set::Score;
use scatterback_keyspace::string::sparse_bytes;
use scatterback_rdb::file::KeyRecord;
use scatterback_rdb::{self as rdb, ExpiringField, StreamEntry, StreamId, Value};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

/// A request takes at most this much of a collection, unless one element is larger. That keeps a
/// node from its other clients for about a millisecond.
const BATCH_ELEMENTS_MAX: usize = 512;
const BATCH_BYTES_MAX: usize = 256 << 10;
/// If a restore is given up for good, its staging keys go away after a day.
const STAGING_LIFE_MS: i64 = 24 * 3600 * 1000;

pub struct Loader {
    client: Patient,
    replaces: Replaces,
    /// The cluster's time in milliseconds, and when it was read. This machine's may be wrong.
    time: (u64, Instant),
}

/// Which of the cluster's keys a restore overwrites.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replaces {
    None,
    All,
    /// Those that are refused since an accepted loss. It writes no other key, even if that is absent.
    Torn,
}

pub enum Loaded {
    Written,
    /// The key was there already, and has not been changed.
    Existing,
    /// The same, but it is refused since an accepted loss.
    Torn,
    Expired,
    /// The fault is with this key alone. The error names it.
    Failed(anyhow::Error),
}

impl Loader {
    pub fn new(client: Patient, replaces: Replaces, now_ms: u64) -> Loader {
        let time = (now_ms, Instant::now());
        Loader {
            client,
            replaces,
            time,
        }
    }

    pub async fn load(&self, record: KeyRecord<'_>) -> anyhow::Result<Loaded> {
        let (key, expires_at_ms) = (&record.key, record.expires_at_ms);
        let value = record
            .value
            .map_err(|what| anyhow!("{what} are not supported"))?;
        if self.has_expired(&value, expires_at_ms) {
            return Ok(Loaded::Expired);
        }
        if self.replaces == Replaces::Torn && !is_torn(self.client.call(if_torn(key)).await)? {
            return Ok(Loaded::Existing);
        }
        let loaded = match self
            .load_at_once(key, &value, expires_at_ms)
            .await
            .transpose()
        {
            Some(loaded) => loaded,
            None => self.load_in_batches(key, &value, expires_at_ms).await,
        };
        match loaded.with_context(|| format!("cannot write {}", quoted(key))) {
            Err(error) if is_about_one_key(&error) => Ok(Loaded::Failed(error)),
            // A collection exists although some of its pages are refused.
            Ok(Loaded::Existing) if self.replaces == Replaces::None => {
                let is_refused = self.client.call(if_torn(key)).await.is_ok();
                Ok(if is_refused {
                    Loaded::Torn
                } else {
                    Loaded::Existing
                })
            }
            loaded => loaded,
        }
    }

    /// A hash also ends with its last field.
    fn has_expired(&self, value: &Value, expires_at_ms: Option<u64>) -> bool {
        let now_ms = self.time.0 + self.time.1.elapsed().as_millis() as u64;
        ends_by(value, now_ms) || expires_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
    }

    /// Returns None if the value is too large for that.
    async fn load_at_once(
        &self,
        key: &[u8],
        value: &Value<'_>,
        expires_at_ms: Option<u64>,
    ) -> anyhow::Result<Option<Loaded>> {
        if is_large(value) {
            return Ok(None);
        }
        let restore = restore(key, value, expires_at_ms);
        let answer = match self.replaces {
            Replaces::None => self.client.call(restore).await,
            Replaces::All => self.client.call(restore.arg("REPLACE")).await,
            Replaces::Torn => {
                let commands = [if_torn(key), restore.arg("REPLACE")];
                (self.client.transaction(&commands).await).and_then(|mut it| match it.pop() {
                    Some(Reply::Error(why)) => Err(Error::Server(why)),
                    last => Ok(last.unwrap_or(Reply::Nil)),
                })
            }
        };
        match answer {
            Ok(_) => Ok(Some(Loaded::Written)),
            Err(error) if has_code(&error, "BUSYKEY") || has_code(&error, "NOTTORN") => {
                Ok(Some(Loaded::Existing))
            }
            Err(error) if has_code(&error, "TORN") => Ok(Some(Loaded::Torn)),
            Err(error)
                if is_too_much(&error)
                    && !matches!(value, Value::String(_))
                    && length(value) > 0 =>
            {
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn load_in_batches(
        &self,
        key: &[u8],
        value: &Value<'_>,
        expires_at_ms: Option<u64>,
    ) -> anyhow::Result<Loaded> {
        let (prefix, name) = (Slot::of(key).some_key(), hex::encode(Sha256::digest(key)));
        let marker = format!("{prefix}-restoring-{name}");
        if self.replaces == Replaces::None
            && let Some(kept) = kept(self.client.call(Command::read("EXISTS", key)).await)?
        {
            // A run may have been killed at this key, just after another had finished it.
            let earlier = self.client.call(Command::read("GET", &marker)).await;
            if let Some(earlier) = earlier.ok().and_then(Reply::into_bytes) {
                let staging = format!("{marker}-{}", hex::encode(earlier));
                self.remove(Command::write("DEL", staging).arg(&marker))
                    .await?;
            }
            return Ok(kept);
        }
        let staging = self.begin_attempt(&marker).await?;
        let loaded = self
            .build_and_rename((&staging, &marker), key, value, expires_at_ms)
            .await;
        let removal = match &loaded {
            // The marker may name another run's attempt by now.
            Err(error) if is_about_one_key(error) => Command::write("DEL", staging),
            Err(error) if error.downcast_ref().is_some_and(is_full) => {
                Command::write("DEL", staging).arg(marker)
            }
            _ => return loaded,
        };
        self.remove(removal).await?;
        loaded
    }

    async fn build_and_rename(
        &self,
        (staging, marker): (&str, &str),
        key: &[u8],
        value: &Value<'_>,
        expires_at_ms: Option<u64>,
    ) -> anyhow::Result<Loaded> {
        self.build(staging, value).await?;
        let expiry = match expires_at_ms {
            Some(at_ms) => Command::write("PEXPIREAT", staging).number(at_ms as i64),
            None => Command::write("PERSIST", staging),
        };
        let rename = if self.replaces == Replaces::None {
            "RENAMENX"
        } else {
            "RENAME"
        };
        let rename = Command::write(rename, staging).arg(key);
        let removal = Command::write("DEL", staging).arg(marker);
        let guard = (self.replaces == Replaces::Torn).then(|| if_torn(key));
        let guards = guard.iter().count();
        let commands = Vec::from_iter(guard.into_iter().chain([expiry, rename, removal.clone()]));
        let replies = match self.client.transaction(&commands).await {
            Err(error) if has_code(&error, "NOTTORN") => {
                return Ok(self.remove(removal).await.map(|()| Loaded::Existing)?);
            }
            replies => replies?,
        };
        match &replies[guards..] {
            [_, Reply::Status(_) | Reply::Integer(1), _] => Ok(Loaded::Written),
            [_, Reply::Integer(0), _] => Ok(Loaded::Existing),
            [Reply::Integer(1), Reply::Error(_), _] if expires_at_ms.is_some() => {
                Ok(Loaded::Expired)
            }
            [_, Reply::Error(_), _]
                if ends_by(value, cluster_time_ms(&self.client.inner).await?) =>
            {
                Ok(Loaded::Expired)
            }
            [Reply::Integer(0), Reply::Error(_), _] => bail!("another restore has taken it over"),
            replies => bail!("renaming its staging key gave {replies:?}"),
        }
    }

    /// Runs a `DEL` whose count does not matter.
    async fn remove(&self, removal: Command) -> Result<(), Error> {
        match self.client.call(removal).await {
            Err(error) if !has_code(&error, "UNCOUNTED") => Err(error),
            _ => Ok(()),
        }
    }

    /// Deletes what an earlier attempt has built, and returns a new staging key.
    async fn begin_attempt(&self, marker: &str) -> anyhow::Result<String> {
        let mut attempt = [0; 16];
        getrandom::fill(&mut attempt)?;
        let staging = |attempt: &[u8]| format!("{marker}-{}", hex::encode(attempt));
        let mark = Command::write("SET", marker)
            .arg(attempt)
            .arg("GET")
            .arg("PX")
            .number(STAGING_LIFE_MS);
        // A marker is replaced only once its staging key is gone, since this run may end at any step.
        for mark in [mark.clone().arg("NX"), mark] {
            let mut answer = self.client.call(mark.clone()).await;
            if answer.as_ref().is_err_and(|it| has_code(it, "TORN")) {
                self.remove(Command::write("DEL", marker)).await?;
                answer = self.client.call(mark).await;
            }
            let Some(earlier) = answer?.into_bytes() else {
                break;
            };
            self.remove(Command::write("DEL", staging(&earlier)))
                .await?;
        }
        // After the loss of a head, even a new name is refused until it is written.
        (self.remove(Command::write("DEL", staging(&attempt)))).await?;
        Ok(staging(&attempt))
    }

    async fn build(&self, staging: &str, value: &Value<'_>) -> anyhow::Result<()> {
        let stream = match value {
            Value::Stream(it) if !it.groups.is_empty() => it,
            _ => return self.add_elements(staging, value).await,
        };
        let parts = groups::take_apart(staging.as_bytes(), stream.clone());
        let restore = Command::write("RESTORE", staging).number(STAGING_LIFE_MS);
        self.client.call(restore.arg(parts.groups)).await?;
        self.add_elements(staging, &parts.entries).await?;
        self.run_in_batches(&parts.commands, |it| Some(it.clone()))
            .await
    }

    async fn add_elements(&self, staging: &str, value: &Value<'_>) -> anyhow::Result<()> {
        let (mut done, mut batch_max) = (0, BATCH_ELEMENTS_MAX);
        while done < length(value) {
            let batch = batch_from(value, done, batch_max);
            let mut commands = additions(staging.as_bytes(), value, batch.clone());
            commands.push(Command::write("PEXPIRE", staging).number(STAGING_LIFE_MS));
            match self.client.transaction(&commands).await {
                Ok(replies) => done = ensure_no_error(&replies).map(|()| batch.end)?,
                // How much a node takes at once depends on its segments' size.
                Err(error) if is_too_much(&error) && batch.len() > 1 => batch_max = batch.len() / 2,
                Err(error) => return Err(error.into()),
            }
        }
        if let Value::Stream(stream) = value {
            self.client
                .call(set_history(staging.as_bytes(), stream))
                .await?;
        }
        let found = self
            .client
            .call(Command::read(length_command(value), staging))
            .await?;
        ensure!(
            found == Reply::Integer(length(value) as i64)
                || found == Reply::Integer(stored_length(value) as i64),
            "its staging key has the wrong length: another restore has taken it over"
        );
        match value {
            Value::ExpiringHash(fields) => self.set_deadlines(staging, fields).await,
            _ => Ok(()),
        }
    }

    /// This comes last, since fields that expire would change the length.
    async fn set_deadlines(
        &self,
        staging: &str,
        fields: &[ExpiringField<'_>],
    ) -> anyhow::Result<()> {
        let command = |field: &ExpiringField| set_deadline(staging.as_bytes(), field);
        self.run_in_batches(fields, command).await
    }

    /// Runs the command for each of these that has one, in order.
    async fn run_in_batches<T>(
        &self,
        mut left: &[T],
        command: impl Fn(&T) -> Option<Command>,
    ) -> anyhow::Result<()> {
        let mut batch_max = BATCH_ELEMENTS_MAX / 16;
        while !left.is_empty() {
            let (batch, rest) = left.split_at(batch_max.min(left.len()));
            let commands = Vec::from_iter(batch.iter().filter_map(&command));
            if commands.is_empty() {
                left = rest;
                continue;
            }
            match self.client.transaction(&commands).await {
                Ok(replies) => left = ensure_no_error(&replies).map(|()| rest)?,
                Err(error) if is_too_much(&error) && batch.len() > 1 => batch_max = batch.len() / 2,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Whether it takes more than one short request.
fn is_large(value: &Value) -> bool {
    batch_from(value, 0, BATCH_ELEMENTS_MAX).end < length(value)
        || matches!(value, Value::Stream(stream) if groups::are_large(stream))
}

fn restore(key: &[u8], value: &Value, expires_at_ms: Option<u64>) -> Command {
    Command::write("RESTORE", key)
        .number(expires_at_ms.unwrap_or(0) as i64)
        .arg(rdb::dump(value))
        .arg("ABSTTL")
}

fn set_history(key: &[u8], stream: &rdb::Stream) -> Command {
    // `RESTORE` takes histories that `XSETID` does not.
    let entries_added = (stream.entries_added).clamp(stream.entries.len() as u64, i64::MAX as u64);
    Command::write("XSETID", key)
        .arg(format_id(stream.last_id))
        .arg("ENTRIESADDED")
        .arg(entries_added.to_string())
        .arg("MAXDELETEDID")
        .arg(format_id(stream.max_deleted_id.min(stream.last_id)))
}

fn set_deadline(key: &[u8], (name, _, deadline): &ExpiringField) -> Option<Command> {
    let command = Command::write("HPEXPIREAT", key).number((*deadline)? as i64);
    Some(command.arg("FIELDS").number(1).arg(name))
}

/// Whether it is a hash all of whose fields have expired by this time.
fn ends_by(value: &Value, now_ms: u64) -> bool {
    let has_ended = |field: &ExpiringField| field.2.is_some_and(|at_ms| at_ms <= now_ms);
    matches!(value, Value::ExpiringHash(fields) if fields.iter().all(has_ended))
}

/// The size of a string, or of a collection's largest element.
pub fn largest_element(value: &Value) -> usize {
    let sizes = (0..length(value)).map(|at| element_bytes(value, at));
    match value {
        Value::String(bytes) => bytes.len(),
        // A collection's entry or page has one more byte, for its type.
        _ => sizes.max().unwrap_or(0) + 1,
    }
}

/// About the least memory that a node needs for a key.
pub fn stored_bytes(key: &[u8], value: &Value, value_bytes_max: usize) -> u64 {
    let bytes: usize = (0..length(value)).map(|at| element_bytes(value, at)).sum();
    let of = |of: Type| match bytes > whole_bytes_max(value_bytes_max) {
        true => of.paged_bytes(bytes as u64, length(value) as u64),
        false => bytes as u64,
    };
    let bytes = match value {
        Value::String(all) => sparse_bytes(all).unwrap_or(bytes) as u64,
        Value::List(_) => of(Type::List),
        Value::Set(_) => of(Type::Set),
        Value::SortedSet(_) => of(Type::SortedSet),
        Value::Hash(_) | Value::ExpiringHash(_) => of(Type::Hash),
        Value::Stream(_) => of(Type::Stream),
    };
    ENTRY_OVERHEAD_BYTES + key.len() as u64 + bytes
}

/// Whether the last record that loads this key would fit a segment, which is four times as large as
/// a value, or else has room for any key.
pub fn has_room_for_key(key: &[u8], value: &Value, value_bytes_max: usize) -> bool {
    /// For the entry's header and the receipt.
    const STRING_SPARE_BYTES: usize = 128;
    /// Also for the deletions of the staging key and its marker.
    const COLLECTION_SPARE_BYTES: usize = 512;
    let bytes: usize = (0..length(value)).map(|at| element_bytes(value, at)).sum();
    let is_paged = bytes > whole_bytes_max(value_bytes_max)
        && (length(value) > 1 || bytes + COLLECTION_SPARE_BYTES > value_bytes_max);
    match value {
        Value::String(_) if bytes > value_bytes_max => with_length(key.len()) <= value_bytes_max,
        Value::String(_) => key.len() + bytes + STRING_SPARE_BYTES <= 4 * value_bytes_max,
        // The key of a collection with pages is also the value of their anchor.
        _ if is_paged => with_length(key.len()) <= value_bytes_max,
        _ => key.len() + bytes + COLLECTION_SPARE_BYTES <= 4 * value_bytes_max,
    }
}

fn with_length(bytes: usize) -> usize {
    bytes + (bytes | 1).ilog2() as usize / 7 + 1
}

/// A long string counts as a list of pieces.
fn length(value: &Value) -> usize {
    match value {
        Value::String(bytes) => bytes.len().div_ceil(BATCH_BYTES_MAX).max(1),
        Value::List(elements) | Value::Set(elements) => elements.len(),
        Value::SortedSet(members) => members.len(),
        Value::Hash(fields) => fields.len(),
        Value::ExpiringHash(fields) => fields.len(),
        Value::Stream(stream) => stream.entries.len(),
    }
}

/// What [`length_command`] gives, if that is not [`length`].
fn stored_length(value: &Value) -> usize {
    match value {
        Value::Set(members) => BTreeSet::from_iter(members).len(),
        Value::SortedSet(members) => BTreeSet::from_iter(members.iter().map(|it| &it.0)).len(),
        Value::Hash(fields) => BTreeSet::from_iter(fields.iter().map(|it| &it.0)).len(),
        Value::ExpiringHash(fields) => BTreeSet::from_iter(fields.iter().map(|it| &it.0)).len(),
        Value::String(bytes) => bytes.len(),
        _ => length(value),
    }
}

fn length_command(value: &Value) -> &'static str {
    match value {
        Value::String(_) => "STRLEN",
        Value::List(_) => "LLEN",
        Value::Set(_) => "SCARD",
        Value::SortedSet(_) => "ZCARD",
        Value::Hash(_) | Value::ExpiringHash(_) => "HLEN",
        Value::Stream(_) => "XLEN",
    }
}

/// An element counts as a node stores it: with the lengths of its two parts, in LEB128.
fn element_bytes(value: &Value, at: usize) -> usize {
    let item = |name: usize, value: usize| with_length(name) + with_length(value);
    match value {
        Value::String(bytes) => piece(bytes, at).len(),
        Value::List(elements) | Value::Set(elements) => item(elements[at].len(), 0),
        Value::SortedSet(members) => {
            let (name, score) = &members[at];
            item(name.len(), Score::new(*score).item(name).value.len())
        }
        Value::Hash(fields) => item(fields[at].0.len(), fields[at].1.len()),
        Value::ExpiringHash(fields) => item(fields[at].0.len(), fields[at].1.len()),
        Value::Stream(stream) => {
            let fields = stream.entries[at].fields.iter();
            let bytes = fields.map(|(name, value)| item(name.len(), value.len()));
            item(size_of::<StreamId>(), bytes.sum())
        }
    }
}

fn piece(string: &[u8], at: usize) -> &[u8] {
    string.chunks(BATCH_BYTES_MAX).nth(at).unwrap_or_default()
}

fn batch_from(value: &Value, start: usize, elements_max: usize) -> Range<usize> {
    let (mut end, mut bytes) = (start, 0);
    while end < length(value).min(start + elements_max) && bytes < BATCH_BYTES_MAX {
        (end, bytes) = (end + 1, bytes + element_bytes(value, end));
    }
    start..end
}

/// The commands that add these elements.
fn additions(key: &[u8], value: &Value, batch: Range<usize>) -> Vec<Command> {
    let command = |name| Command::write(name, key);
    let with_pair = |command: Command, (name, value): &(_, _)| command.arg(name).arg(value);
    match value {
        Value::String(bytes) => batch
            .map(|at| command("APPEND").arg(piece(bytes, at)))
            .collect(),
        Value::List(elements) => vec![elements[batch].iter().fold(command("RPUSH"), Command::arg)],
        Value::Set(members) => vec![members[batch].iter().fold(command("SADD"), Command::arg)],
        Value::SortedSet(members) => {
            let with_member = |command: Command, (name, score): &(_, f64)| {
                command.arg(format!("{score:e}")).arg(name)
            };
            vec![members[batch].iter().fold(command("ZADD"), with_member)]
        }
        Value::Hash(fields) => vec![fields[batch].iter().fold(command("HSET"), with_pair)],
        Value::ExpiringHash(fields) => {
            let with_field = |command: Command, it: &ExpiringField| command.arg(&it.0).arg(&it.1);
            vec![fields[batch].iter().fold(command("HSET"), with_field)]
        }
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

/// What an answer to `EXISTS` says. A key that is withheld after a loss is there too.
pub fn exists(answer: Result<Reply, Error>) -> Result<bool, Error> {
    kept(answer).map(|it| it.is_some())
}

/// The same, and which of the two it is.
fn kept(answer: Result<Reply, Error>) -> Result<Option<Loaded>, Error> {
    match answer {
        Err(error) if has_code(&error, "TORN") => Ok(Some(Loaded::Torn)),
        answer => Ok((answer? == Reply::Integer(1)).then_some(Loaded::Existing)),
    }
}

fn if_torn(key: &[u8]) -> Command {
    Command::read("IFTORN", key)
}

/// What an answer to `IFTORN` says.
pub fn is_torn(answer: Result<Reply, Error>) -> Result<bool, Error> {
    match answer {
        Err(error) if has_code(&error, "NOTTORN") => Ok(false),
        answer => answer.map(|_| true),
    }
}

fn has_code(error: &Error, code: &str) -> bool {
    matches!(error, Error::Server(why) if why.split(' ').next() == Some(code))
}

/// Whether a request was refused, without effect, for its size.
pub fn is_too_much(error: &Error) -> bool {
    let reasons = ["too much", "too large", "ran for too long"];
    matches!(error, Error::Server(why) if reasons.iter().any(|it| why.contains(it)))
}

/// Otherwise it is about the cluster or the user, and would meet the next keys too.
fn is_about_one_key(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(Error::Server(why)) => why.starts_with("ERR") || why.starts_with("WRONGTYPE"),
        Some(_) => false,
        None => true,
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_keyspace::outcome::{Stop, TOO_MUCH, TOO_SLOW, TORN};

    #[test]
    fn a_withheld_key_counts_as_existing_and_does_not_stop_the_restore() {
        let Stop::Refused(why) = TORN else {
            unreachable!()
        };
        let error = scatterback_client::routing::error_of(why.into());
        assert_eq!(exists(Err(error)), Ok(true));
    }

    #[test]
    fn a_batch_is_halved_if_it_meets_the_limit_on_work_or_that_on_processor_time() {
        for stop in [TOO_MUCH, TOO_SLOW] {
            let Stop::Refused(why) = stop else {
                unreachable!()
            };
            assert!(is_too_much(&Error::Server(why.into())));
        }
    }
}
