//! Replaces a key without a staging key, for a copy that nobody reads and in which nothing expires.

use super::{
    BATCH_ELEMENTS_MAX, additions, batch_from, element_bytes, groups, is_large, length, restore,
    set_deadline, set_history,
};
use scatterback_client::Command;
use scatterback_rdb::Value;
use std::ops::Range;

/// A node builds a sorted set thirty times as fast from one `RESTORE` as from `ZADD`s. So a collection of many elements
/// begins with one that fits half of the default `job-memory`.
const BULK_ELEMENTS: Range<usize> = 1 << 16..1 << 21;
const BULK_BYTES_MAX: usize = 24 << 20;

/// They are to run in this order. Unless they are `for us`, they suit both Redis and Valkey, which have different
/// payloads for fields that expire.
pub fn commands_for(
    key: &[u8],
    value: &Value,
    expires_at_ms: Option<u64>,
    is_for_us: bool,
) -> Vec<Command> {
    if !is_large(value) && (is_for_us || !matches!(value, Value::ExpiringHash(_))) {
        return vec![restore(key, value, expires_at_ms).arg("REPLACE")];
    }
    let mut commands = vec![Command::write("UNLINK", key)];
    let mut add_elements = |value: &Value| {
        let bulk = bulk_of(value);
        let mut done = bulk.as_ref().map_or(0, length);
        commands.extend(bulk.map(|it| restore(key, &it, None)));
        while done < length(value) {
            let batch = batch_from(value, done, BATCH_ELEMENTS_MAX);
            done = batch.end;
            commands.extend(additions(key, value, batch));
        }
        match value {
            Value::Stream(stream) => commands.push(set_history(key, stream)),
            Value::ExpiringHash(fields) => {
                commands.extend(fields.iter().filter_map(|it| set_deadline(key, it)))
            }
            _ => {}
        }
    };
    match value {
        Value::Stream(stream) if !stream.groups.is_empty() => {
            let parts = groups::take_apart(key, stream.clone(), is_for_us);
            add_elements(&parts.entries);
            commands.insert(
                1,
                Command::write("RESTORE", key).number(0).arg(parts.groups),
            );
            commands.extend(parts.commands);
        }
        _ => add_elements(value),
    }
    commands.extend(expires_at_ms.map(|it| Command::write("PEXPIREAT", key).number(it as i64)));
    commands
}

/// The first elements of a collection that has many, without their deadlines.
fn bulk_of<'v>(value: &Value<'v>) -> Option<Value<'v>> {
    let mut bytes = 0;
    let fits = |&at: &usize| {
        bytes += element_bytes(value, at);
        bytes <= BULK_BYTES_MAX
    };
    let end = (0..length(value).min(BULK_ELEMENTS.end))
        .take_while(fits)
        .count();
    Some(match value {
        _ if end < BULK_ELEMENTS.start => return None,
        Value::String(_) | Value::Stream(_) => return None,
        Value::List(all) => Value::List(all[..end].into()),
        Value::Set(all) => Value::Set(all[..end].into()),
        Value::SortedSet(all) => Value::SortedSet(all[..end].into()),
        Value::Hash(all) => Value::Hash(all[..end].into()),
        Value::ExpiringHash(all) => Value::Hash(
            all[..end]
                .iter()
                .map(|it| (it.0.clone(), it.1.clone()))
                .collect(),
        ),
    })
}
