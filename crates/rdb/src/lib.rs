//! Values in Redis's RDB format, as `DUMP`, `RESTORE` and RDB files have them.
//!
//! [`Reader`] takes every encoding that Redis and Valkey have used for the six types that we store.
//! It trusts nothing in its input, and allocates only within a budget. [`Writer`] uses the plainest
//! encodings, which every version since Redis 5 reads, except that a stream needs Redis 7 (7.2 with groups), and a hash
//! whose fields expire needs Valkey 9, or Redis 7.4 in a file of [that dialect](file::Dialect).
//!
//! A file has each value's type, then its key, then the value. A payload of `DUMP` is:
//!
//! ```text
//! type (1 byte) | value | RDB version (2 bytes, little-endian) | CRC-64 of all that (8 bytes)
//! ```

mod bitmap;
pub mod compressed;
pub mod file;
pub mod functions;
mod hash;
mod packed;
mod reader;
mod stream;
mod template;
mod writer;

pub use hash::ExpiringField;
pub use reader::Reader;
pub use stream::{Consumer, Group, Pending, Stream, StreamEntry, StreamId};
pub use writer::Writer;

use std::borrow::Cow;

/// Borrowed from the input, unless that has it compressed or as a number.
pub type Blob<'v> = Cow<'v, [u8]>;

#[derive(Clone, Debug, PartialEq)]
pub enum Value<'v> {
    String(Blob<'v>),
    List(Vec<Blob<'v>>),
    Set(Vec<Blob<'v>>),
    /// No score is NaN.
    SortedSet(Vec<(Blob<'v>, f64)>),
    Hash(Vec<(Blob<'v>, Blob<'v>)>),
    ExpiringHash(Vec<ExpiringField<'v>>),
    Stream(Stream<'v>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the payload's version or checksum is wrong")]
    BadFooter,
    #[error("the data ends too early")]
    Truncated,
    #[error("the data is malformed")]
    Malformed,
    /// Like the next, it leaves the reader just after the value.
    #[error("the collection is empty")]
    Empty,
    #[error("{0} are not supported")]
    Odd(&'static str),
    #[error("its type, number {0}, is not one that Scatterback has")]
    UnknownType(u8),
    #[error("the value is too large")]
    TooLarge,
    #[error("{0} are not supported")]
    Unsupported(&'static str),
}

/// The first byte of a stored value, which names its type and its encoding.
mod tag {
    pub const STRING: u8 = 0;
    pub const LIST: u8 = 1;
    pub const SET: u8 = 2;
    pub const SORTED_SET_WITH_TEXT_SCORES: u8 = 3;
    pub const HASH: u8 = 4;
    pub const SORTED_SET: u8 = 5;
    pub const MODULE: u8 = 7;
    pub const HASH_ZIPMAP: u8 = 9;
    pub const LIST_ZIPLIST: u8 = 10;
    pub const SET_INTSET: u8 = 11;
    pub const SORTED_SET_ZIPLIST: u8 = 12;
    pub const HASH_ZIPLIST: u8 = 13;
    pub const LIST_OF_ZIPLISTS: u8 = 14;
    pub const STREAM_1: u8 = 15;
    pub const HASH_LISTPACK: u8 = 16;
    pub const SORTED_SET_LISTPACK: u8 = 17;
    pub const LIST_OF_LISTPACKS: u8 = 18;
    pub const STREAM_2: u8 = 19;
    pub const SET_LISTPACK: u8 = 20;
    pub const STREAM_3: u8 = 21;
    /// Redis has four: a table and a listpack, and the same two with the earliest deadline before them.
    pub const EXPIRING_HASH: u8 = 22;
    pub const EXPIRING_HASH_FROM_EARLIEST: u8 = 24;
    pub const LAST_EXPIRING_HASH: u8 = 25;
    /// The rest are of Redis alone.
    pub const STREAM_4: u8 = 26;
    pub const STREAM_5: u8 = 27;
    pub const ARRAY: u8 = 28;
    pub const TEMPLATE_AND_LISTPACK: u8 = 29;
    pub const TEMPLATE_ID_AND_LISTPACK: u8 = 30;
    pub const TEMPLATE_ID_AND_VALUES: u8 = 32;
    pub const BITMAP: u8 = 33;
    pub const EXPIRING_SET_LISTPACK: u8 = 34;
    pub const EXPIRING_SET: u8 = 35;
}

impl Value<'_> {
    /// Converts the deadlines of fields, and the times of a stream's consumers and deliveries. Ids are names, and stay.
    pub fn convert_dates(&mut self, deadline: impl Fn(u64) -> u64, other: impl Fn(u64) -> u64) {
        let apply = |ms: &mut u64| *ms = other(*ms);
        match self {
            Value::ExpiringHash(fields) => {
                (fields.iter_mut()).for_each(|it| it.2 = it.2.map(&deadline))
            }
            Value::Stream(stream) => {
                for it in stream.groups.iter_mut().flat_map(|it| &mut it.consumers) {
                    let deliveries = it.pending.iter_mut().map(|it| &mut it.delivered_ms);
                    (deliveries.chain([&mut it.seen_ms]).chain(&mut it.active_ms)).for_each(apply);
                }
            }
            _ => {}
        }
    }

    /// The byte that [`Reader::value`] needs, to read what [`Writer::value`] has written.
    pub fn tag(&self) -> u8 {
        match self {
            Value::String(_) => tag::STRING,
            Value::List(_) => tag::LIST,
            Value::Set(_) => tag::SET,
            Value::SortedSet(_) => tag::SORTED_SET,
            Value::Hash(_) => tag::HASH,
            Value::ExpiringHash(_) => tag::EXPIRING_HASH,
            Value::Stream(stream) if stream.groups.is_empty() => tag::STREAM_2,
            Value::Stream(_) => tag::STREAM_3,
        }
    }

    /// The lowest RDB version that has it as we write it.
    pub fn version(&self) -> u16 {
        match self {
            Value::ExpiringHash(_) => VALKEY_VERSION,
            Value::Stream(stream) => 10 + u16::from(!stream.groups.is_empty()),
            _ => 9,
        }
    }
}

/// What it costs, in bytes copied, to decode as much as takes one byte of a [budget](Reader::new).
pub const DECODING_WORK: usize = 6;

/// Valkey has jumped to this version, to keep out of Redis's way.
const VALKEY_VERSION: u16 = 80;

/// A payload of any other version is refused, as Redis would.
fn is_known_version(version: u16) -> bool {
    matches!(version, 1..=17 | VALKEY_VERSION..=81)
}

/// The checksum that ends a payload or a file.
pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Redis, bytes)
}

/// What `DUMP` answers.
pub fn dump(value: &Value) -> Vec<u8> {
    let mut payload = vec![value.tag()];
    Writer(&mut payload).value(value);
    seal_payload(payload, value.version())
}

fn seal_payload(mut payload: Vec<u8>, version: u16) -> Vec<u8> {
    payload.extend(version.to_le_bytes());
    payload.extend(checksum(&payload).to_le_bytes());
    payload
}

/// Returns its body and its version.
fn open_payload(payload: &[u8]) -> Result<(&[u8], u16), Error> {
    let (summed, sum) = payload.split_last_chunk().ok_or(Error::BadFooter)?;
    let (body, version) = summed.split_last_chunk().ok_or(Error::BadFooter)?;
    let version = u16::from_le_bytes(*version);
    let is_sound = is_known_version(version) && checksum(summed).to_le_bytes() == *sum;
    is_sound.then_some((body, version)).ok_or(Error::BadFooter)
}

/// Reads what `RESTORE` is given, and takes what that costs from the [budget](Reader::new).
pub fn restore<'v>(payload: &'v [u8], budget: &mut usize) -> Result<Value<'v>, Error> {
    let (body, version) = open_payload(payload)?;
    let mut reader = Reader::new(body, budget);
    reader.is_of_valkey = version >= VALKEY_VERSION;
    let value = reader
        .byte()
        .and_then(|tag| reader.value(tag))
        .map_err(|error| match error {
            Error::Empty | Error::Odd(_) | Error::UnknownType(_) => Error::Malformed,
            other => other,
        })?;
    reader
        .rest()
        .is_empty()
        .then_some(value)
        .ok_or(Error::Malformed)
}
