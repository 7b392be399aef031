//! How a command that has found nothing asks to wait for its keys. Its node keeps the line of waiters.

use crate::arguments::parse_integer;
use crate::call::Call;
use crate::outcome::{Blocked, Outcome, Stop, error};
use crate::score::parse_double;
use crate::view::LOOKUP_WORK;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::stream::StreamId;
use scatterback_resp::shape::hexadecimal_seconds;
use std::time::Duration;

/// What a command needs to know of its own waiting. The default is for a transaction or a script,
/// in which nothing blocks.
#[derive(Clone, Copy, Default)]
pub struct Attempt<'a> {
    pub may_block: bool,
    pub ends_with_error: bool,
    /// Those of its keys whose elements are set aside for others, by their rising positions among the keys.
    pub set_aside: &'a [usize],
    /// It has blocked before.
    pub is_resumed: bool,
    /// What it noted when it first blocked.
    pub last_ids: &'a [StreamId],
}

/// What a blocking command would find in one of its keys.
pub struct Stock<'a> {
    pub key: &'a [u8],
    /// Among the command's keys.
    pub position: usize,
    /// Each group of a stream has its own entries to give.
    pub group: Option<&'a [u8]>,
    pub count: u64,
    /// The most that the command takes.
    pub wanted: u64,
    pub owed: Owed,
}

/// What a claim is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owed {
    /// Whatever may come, for a client that waits for several slots.
    Any,
    /// An element of a list or a sorted set that has been offered.
    Element,
    /// The entries of a stream after this id. So many had been added before them.
    Entries(StreamId, u64),
}

impl Attempt<'_> {
    pub fn with<'a>(self, last_ids: &'a [StreamId], set_aside: &'a [usize]) -> Attempt<'a> {
        Attempt {
            may_block: self.may_block,
            ends_with_error: self.ends_with_error,
            set_aside,
            is_resumed: self.is_resumed,
            last_ids,
        }
    }

    /// Whether it is to find nothing in the key at this position.
    pub fn passes_over(self, position: usize) -> bool {
        self.set_aside.binary_search(&position).is_ok()
    }

    /// Whether the command is in a transaction or a script.
    pub fn is_nested(self) -> bool {
        !self.may_block && !self.is_resumed
    }
}

/// For a command that has found nothing in its keys. It blocks if it may, and otherwise answers
/// nil.
pub fn block(
    call: &mut Call,
    keys: &[&[u8]],
    timeout: Option<Duration>,
    last_ids: Vec<StreamId>,
) -> Outcome {
    if call.attempt.ends_with_error {
        return Err(error("UNBLOCKED client unblocked via CLIENT UNBLOCK"));
    }
    if !call.attempt.may_block {
        call.reply.null_array();
        return Ok(());
    }
    call.keys
        .charge(keys.iter().map(|key| LOOKUP_WORK + 16 * key.len()).sum())?;
    Err(Stop::Blocked(Box::new(Blocked {
        keys: keys.iter().map(|key| key.to_vec()).collect(),
        timeout,
        last_ids,
    })))
}

/// Opens a key that a command would wait for. Once it waits, it goes on waiting while the key has a
/// value of another type.
pub fn open<'a, 'log>(
    call: &mut Call<'a, 'log>,
    key: &'a [u8],
    of: Type,
) -> Outcome<Collection<'a, 'log>> {
    match Collection::open(&mut call.keys, key, of) {
        Err(Stop::Error(_)) if call.attempt.is_resumed => Ok(Collection::blank(key, of, None)),
        outcome => outcome,
    }
}

/// None means for ever.
pub fn timeout_in_seconds(call: &mut Call, text: &[u8]) -> Outcome<Option<Duration>> {
    let seconds = parse_double(&mut call.keys, text)?.or_else(|| hexadecimal_seconds(text));
    let seconds = seconds.ok_or(error("ERR timeout is not a float or out of range"))?;
    timeout(call, (seconds * 1000.0).ceil() as i64)
}

pub fn timeout_in_ms(call: &Call, text: &[u8]) -> Outcome<Option<Duration>> {
    let ms = parse_integer(text).ok_or(error("ERR timeout is not an integer or out of range"))?;
    timeout(call, ms)
}

fn timeout(call: &Call, ms: i64) -> Outcome<Option<Duration>> {
    match ms {
        ..0 => Err(error("ERR timeout is negative")),
        0 => Ok(None),
        _ if ms.checked_add_unsigned(call.keys.rough_ms()).is_none() => {
            Err(error("ERR timeout is out of range"))
        }
        _ => Ok(Some(Duration::from_millis(ms as u64))),
    }
}
