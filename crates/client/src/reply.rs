//! Replies, and their parser (RESP2).

use std::io;

/// A server's answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// No such key or field, or a condition that failed.
    Nil,
    /// A short text, such as `OK`.
    Status(String),
    /// A count, or a counter's value.
    Integer(i64),
    /// A value.
    Bytes(Vec<u8>),
    /// Several replies.
    Array(Vec<Reply>),
    /// Seen only within an array, as for one command of a transaction. Elsewhere it is an [`Error`](crate::Error).
    Error(String),
}

/// Deeper than any real reply, and shallow enough for the stack.
const DEPTH_MAX: usize = 16;

impl Reply {
    /// The value, if this is one.
    pub fn into_bytes(self) -> Option<Vec<u8>> {
        if let Reply::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    /// The number, whether it came as an integer or as a counter's value.
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Reply::Integer(number) => Some(*number),
            Reply::Bytes(digits) => number(digits).ok(),
            _ => None,
        }
    }

    /// The first reply in `wire` and its length, or None if it has not all arrived.
    pub(crate) fn parse(wire: &[u8]) -> io::Result<Option<(Reply, usize)>> {
        let mut rest = wire;
        match take_reply(&mut rest, 0) {
            Ok(reply) => Ok(Some((reply, wire.len() - rest.len()))),
            Err(Stop::Incomplete) => Ok(None),
            Err(Stop::Malformed) => Err(io::Error::other("its answer is not RESP")),
        }
    }
}

enum Stop {
    Incomplete,
    Malformed,
}

fn take_reply(rest: &mut &[u8], depth: usize) -> Result<Reply, Stop> {
    let end = rest.windows(2).position(|pair| pair == b"\r\n").ok_or(Stop::Incomplete)?;
    let (&kind, line) = rest[..end].split_first().ok_or(Stop::Malformed)?;
    *rest = &rest[end + 2..];
    let count = || usize::try_from(number(line)?).map_err(|_| Stop::Malformed);
    match kind {
        b'+' => Ok(Reply::Status(String::from_utf8_lossy(line).into())),
        b'-' => Ok(Reply::Error(String::from_utf8_lossy(line).into())),
        b':' => Ok(Reply::Integer(number(line)?)),
        b'$' | b'*' if line == b"-1" => Ok(Reply::Nil),
        b'$' => {
            let (value, after) = rest.split_at_checked(count()?).ok_or(Stop::Incomplete)?;
            *rest = after.get(2..).ok_or(Stop::Incomplete)?;
            Ok(Reply::Bytes(value.to_vec()))
        }
        b'*' if depth < DEPTH_MAX => {
            (0..count()?).map(|_| take_reply(rest, depth + 1)).collect::<Result<_, _>>().map(Reply::Array)
        }
        _ => Err(Stop::Malformed),
    }
}

fn number(digits: &[u8]) -> Result<i64, Stop> {
    str::from_utf8(digits).ok().and_then(|text| text.parse().ok()).ok_or(Stop::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_parsed_only_once_it_has_all_arrived() {
        let wire = b"*4\r\n$4\r\na\r\nb\r\n:-7\r\n$-1\r\n*1\r\n-ERR no\r\n";
        let error = Reply::Array(vec![Reply::Error("ERR no".into())]);
        let whole = Reply::Array(vec![Reply::Bytes(b"a\r\nb".into()), Reply::Integer(-7), Reply::Nil, error]);
        assert_eq!(Reply::parse(wire).unwrap(), Some((whole, wire.len())));
        for length in 0..wire.len() {
            assert_eq!(Reply::parse(&wire[..length]).unwrap(), None);
        }
    }

    #[test]
    fn nonsense_is_an_error() {
        for wire in [b"\r\n".to_vec(), b"$-2\r\n".to_vec(), b"?\r\n".to_vec(), b"*1\r\n".repeat(100_000)] {
            assert!(Reply::parse(&wire).is_err());
        }
    }
}
