//! Reads keys of a source and of its copy, and says whether they are the same.

use super::hold;
use anyhow::bail;
use scatterback_client::{Command, Reply};
use scatterback_datatypes::hyperloglog::registers;
use scatterback_rdb::{self as rdb, Stream, Value};

/// How much of a key is read.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Whole,
    /// Only its type and length, for a value that is too large for a reply.
    Outline,
}

/// A key, as one transaction has shown it.
pub struct Dumped {
    /// As `DUMP` gives it, if the key exists.
    pub payload: Option<Vec<u8>>,
    pub deadline: Option<u64>,
}

impl Depth {
    /// The commands that read a key. Their number is the same for all keys.
    pub fn commands(self, key: &[u8]) -> impl Iterator<Item = Command> {
        let names: &[_] = match self {
            Depth::Whole => &["PEXPIRETIME", "DUMP"],
            Depth::Outline => &[
                "PEXPIRETIME",
                "STRLEN",
                "LLEN",
                "SCARD",
                "ZCARD",
                "HLEN",
                "XLEN",
            ],
        };
        names.iter().map(move |name| Command::read(name, key))
    }

    /// Takes the replies to one key's commands.
    pub fn read(self, replies: impl Iterator<Item = Reply>) -> anyhow::Result<Dumped> {
        let (mut replies, mut lengths) = (replies.take(self.commands(b"").count()), Vec::new());
        let deadline = match replies.next() {
            Some(Reply::Integer(at_ms)) => at_ms.try_into().ok(),
            other => bail!("{other:?}"),
        };
        for reply in replies {
            match reply {
                Reply::Error(why) if !why.starts_with("WRONGTYPE") => bail!(why),
                reply if self == Depth::Whole => {
                    return Ok(Dumped {
                        payload: reply.into_bytes(),
                        deadline,
                    });
                }
                reply => lengths.extend(reply.as_integer().unwrap_or(0).to_le_bytes()),
            }
        }
        let exists = lengths.iter().any(|&it| it != 0);
        let payload = exists.then(|| rdb::dump(&Value::String(lengths.into())));
        Ok(Dumped { payload, deadline })
    }
}

impl Dumped {
    pub fn bytes(&self) -> usize {
        self.payload.as_ref().map_or(0, Vec::len)
    }

    /// Whether `copy`, whose deadlines are held, has the same apart from what has expired by this time.
    pub fn agrees_with(&self, copy: &Dumped, now_ms: u64) -> anyhow::Result<bool> {
        Ok(essence(self, hold, now_ms)? == essence(copy, Ok, now_ms)?)
    }
}

/// What is left of a key at this time, in a form that does not depend on how it is stored.
fn essence(
    Dumped { payload, deadline }: &Dumped,
    held: fn(u64) -> anyhow::Result<u64>,
    now_ms: u64,
) -> anyhow::Result<Option<(Value<'_>, Option<u64>)>> {
    let now_ms = hold(now_ms)?;
    let lives = |deadline: Option<u64>| deadline.is_none_or(|it| it > now_ms);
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
