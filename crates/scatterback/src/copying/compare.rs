//! Checks that a copy holds what its source does.

use super::deadlines::{hold, hold_exactly};
use super::store::{Kind, Store};
use crate::snapshots::loader::is_too_much;
use crate::snapshots::quoted;
use crate::snapshots::slot_reader::{Form, SlotReader};
use crate::tail::Converter;
use anyhow::{Context, anyhow, ensure};
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Reply, Slot};
use scatterback_commands::families::hyperloglog::registers;
use scatterback_protocol::SlotRange;
use scatterback_rdb::file::{FileReader, Record};
use scatterback_rdb::{self as rdb, Stream, Value};

const SLOTS_AT_ONCE: usize = 128;
/// A request is for as many keys as would have filled this, going by the last ones.
const STEP_BYTES: usize = 64 << 10;
const STEP_KEYS_MAX: usize = 64;
const KEYS_SHOWN_MAX: usize = 10;

/// A key's `DUMP`, if it exists, and its deadline.
type Dumped = (Option<Vec<u8>>, Option<u64>);

/// Returns how many keys it has compared. The target's deadlines must still be held. The error names keys that differ.
pub async fn compare(source: &Store, target: &Store, slots: SlotRange) -> anyhow::Result<u64> {
    let listings = &try_join(source.listing(), target.listing()).await?;
    let compare_slot = |slot: Slot| async move {
        let (mut keys, more) = try_join(listings.0.keys(slot), listings.1.keys(slot)).await?;
        keys.extend(more);
        keys.sort();
        keys.dedup();
        anyhow::Ok((
            keys.len() as u64,
            find_differing(source, target, &keys).await?,
        ))
    };
    let mut results = stream::iter(slots.iter())
        .map(compare_slot)
        .buffer_unordered(SLOTS_AT_ONCE);
    let (mut compared, mut differing, mut shown) = (0, 0, Vec::new());
    while let Some((count, keys)) = results.try_next().await? {
        (compared, differing) = (compared + count, differing + keys.len());
        shown.extend(
            keys.iter()
                .take(KEYS_SHOWN_MAX - shown.len())
                .map(|it| quoted(it)),
        );
    }
    ensure!(
        differing == 0,
        "{differing} of {compared} keys differ between {} and {}, such as {}",
        source.host,
        target.host,
        shown.join(", ")
    );
    Ok(compared)
}

/// The keys are of one slot.
async fn find_differing(
    source: &Store,
    target: &Store,
    mut keys: &[Vec<u8>],
) -> anyhow::Result<Vec<Vec<u8>>> {
    let (mut differing, mut count) = (Vec::new(), 4);
    while let Some(some @ [_, ..]) = keys.split_off(..count.min(keys.len())) {
        let (originals, copies) = try_join(dump(source, some), dump(target, some)).await?;
        for ((key, original), copy) in some.iter().zip(&originals).zip(&copies) {
            let agree_at = |now_ms| {
                anyhow::Ok(essence(original, hold_exactly, now_ms)? == essence(copy, Ok, now_ms)?)
            };
            let agree_at = |now_ms| {
                agree_at(now_ms).with_context(|| format!("cannot compare {}", quoted(key)))
            };
            // The copy keeps what has expired until the source gets round to deleting it.
            if !agree_at(0)? && !agree_at(source.time_ms().await?)? {
                differing.push(key.clone());
            }
        }
        let bytes: usize = originals.iter().flat_map(|it| &it.0).map(Vec::len).sum();
        count = (count * STEP_BYTES / bytes.max(1)).clamp(1, STEP_KEYS_MAX);
    }
    Ok(differing)
}

async fn dump(store: &Store, keys: &[Vec<u8>]) -> anyhow::Result<Vec<Dumped>> {
    let ask = |key| ["DUMP", "PEXPIRETIME"].map(|name| Command::read(name, key));
    let commands = Vec::from_iter(keys.iter().flat_map(ask));
    let unreadable = |key, why| anyhow!("cannot read {} at {}: {why}", quoted(key), store.host);
    let mut replies = match store.insist(|| store.client.transaction(&commands)).await {
        Err(error) if is_too_much(&error) && keys.len() > 1 => {
            let (some, more) = keys.split_at(keys.len() / 2);
            let mut all = Box::pin(dump(store, some)).await?;
            all.extend(Box::pin(dump(store, more)).await?);
            return Ok(all);
        }
        Err(error) if is_too_much(&error) && store.kind == Kind::Scatterback => {
            let captured = capture(store, &keys[0]).await;
            return Ok(vec![
                captured.map_err(|why| unreadable(&keys[0], format!("{why:#}")))?,
            ]);
        }
        replies => replies
            .map_err(|why| unreadable(&keys[0], why.to_string()))?
            .into_iter(),
    };
    let read = |key| match (replies.next(), replies.next()) {
        (Some(Reply::Error(why)), _) => Err(unreadable(key, why)),
        (Some(value), Some(Reply::Integer(at_ms))) => {
            Ok((value.into_bytes(), at_ms.try_into().ok()))
        }
        (_, other) => Err(unreadable(key, format!("{other:?}"))),
    };
    keys.iter().map(Vec::as_slice).map(read).collect()
}

/// A value that is too large for `DUMP` is picked from a copy of its slot.
async fn capture(store: &Store, key: &[u8]) -> anyhow::Result<Dumped> {
    let (reader, mut converter) = (SlotReader::new(store.client.clone(), 0), Converter::new()?);
    (reader.try_to_read(Slot::of(key), Form::Plain, false, |it| converter.add(it))).await?;
    let file = converter.finish()?;
    let mut records = FileReader::new(&file)?;
    while let Some(record) = records.next_record()? {
        if let Record::Key(record) = record
            && record.key == key
        {
            return Ok((
                record.value.as_ref().ok().map(rdb::dump),
                record.expires_at_ms,
            ));
        }
    }
    Ok((None, None))
}

/// What is left of a key at this time, in a form that does not depend on how it is stored.
fn essence(
    (payload, deadline): &Dumped,
    held: fn(u64) -> anyhow::Result<u64>,
    now_ms: u64,
) -> anyhow::Result<Option<(Value<'_>, Option<u64>)>> {
    let lives = |deadline: Option<u64>| deadline.is_none_or(|it| it > hold(now_ms));
    let deadline = deadline.map(held).transpose()?;
    let Some(payload) = payload.as_ref().filter(|_| lives(deadline)) else {
        return Ok(None);
    };
    let mut value = match rdb::restore(payload, &mut { usize::MAX })? {
        Value::Hash(fields) => {
            Value::ExpiringHash(fields.into_iter().map(|it| (it.0, it.1, None)).collect())
        }
        other => other,
    };
    match &mut value {
        Value::String(bytes) => {
            if let Some(registers) = registers(bytes) {
                *bytes = registers.into();
            }
        }
        Value::Set(members) => members.sort_unstable(),
        Value::SortedSet(members) => members.sort_unstable_by(|a, b| a.0.cmp(&b.0)),
        Value::ExpiringHash(fields) => {
            for field in &mut *fields {
                field.2 = field.2.map(held).transpose()?;
            }
            fields.retain(|it| lives(it.2));
            fields.sort_unstable();
            if fields.is_empty() {
                return Ok(None);
            }
        }
        Value::Stream(stream) => forget_what_replicas_lack(stream),
        Value::List(_) | Value::Hash(_) => {}
    }
    Ok(Some((value, deadline)))
}

/// Redis tells its replicas neither of a consumer's idle time, nor that it has read its pending entries again.
fn forget_what_replicas_lack(stream: &mut Stream) {
    stream.groups.sort_by(|a, b| a.name.cmp(&b.name));
    for group in &mut stream.groups {
        group.entries_read = None;
        group.consumers.retain(|it| !it.pending.is_empty());
        group.consumers.sort_by(|a, b| a.name.cmp(&b.name));
        for consumer in &mut group.consumers {
            (consumer.seen_ms, consumer.active_ms) = (0, None);
            consumer.pending.sort_by_key(|it| it.id);
            (consumer.pending.iter_mut()).for_each(|it| (it.delivered_ms, it.deliveries) = (0, 0));
        }
    }
}
