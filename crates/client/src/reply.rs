//! Replies, and their parser (RESP2).

use bytes::{Buf, BytesMut};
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
    /// Seen only within an array, as for one command of a transaction. Elsewhere it is an
    /// [`Error`](crate::Error).
    Error(String),
}

/// Remembers how far it got, so that a long array which arrives in many reads is gone through only
/// once.
#[derive(Default)]
pub struct Parser {
    /// The outermost first.
    open: Vec<OpenArray>,
}

struct OpenArray {
    length: usize,
    items: Vec<Reply>,
}

enum Chunk {
    Whole(Reply),
    ArrayOf(usize),
}

/// Deeper than a script's reply may be, and shallow enough for the stack when the reply is dropped.
const DEPTH_MAX: usize = 1024;

impl Reply {
    /// The value, if this is one.
    pub fn into_bytes(self) -> Option<Vec<u8>> {
        if let Reply::Bytes(bytes) = self {
            Some(bytes)
        } else {
            None
        }
    }

    /// None for an error, and empty unless it is a value or a status.
    pub(crate) fn text(&self) -> Option<&[u8]> {
        match self {
            Reply::Error(_) => None,
            Reply::Bytes(bytes) => Some(bytes),
            Reply::Status(text) => Some(text.as_bytes()),
            _ => Some(&[]),
        }
    }

    /// The number, whether it came as an integer or as a counter's value.
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Reply::Integer(number) => Some(*number),
            Reply::Bytes(digits) => number(digits),
            _ => None,
        }
    }
}

impl Parser {
    /// Takes the next reply off the front of `wire`, or as much of it as has arrived.
    pub fn next(&mut self, wire: &mut BytesMut) -> io::Result<Option<Reply>> {
        loop {
            let whole = self.open.pop_if(|array| array.items.len() == array.length);
            let reply = match whole {
                Some(array) => Reply::Array(array.items),
                None => match take_chunk(wire)? {
                    None => return Ok(None),
                    Some(Chunk::Whole(reply)) => reply,
                    Some(Chunk::ArrayOf(_)) if self.open.len() == DEPTH_MAX => {
                        return Err(malformed());
                    }
                    Some(Chunk::ArrayOf(length)) => {
                        self.open.push(OpenArray {
                            length,
                            items: Vec::new(),
                        });
                        continue;
                    }
                },
            };
            match self.open.last_mut() {
                Some(array) => array.items.push(reply),
                None => return Ok(Some(reply)),
            }
        }
    }
}

/// Takes nothing unless all of the chunk has arrived.
fn take_chunk(wire: &mut BytesMut) -> io::Result<Option<Chunk>> {
    let Some(end) = wire.windows(2).position(|pair| pair == b"\r\n") else {
        return Ok(None);
    };
    let (&kind, line) = wire[..end].split_first().ok_or_else(malformed)?;
    let count = || {
        number(line)
            .and_then(|count| usize::try_from(count).ok())
            .ok_or_else(malformed)
    };
    let mut length = end + 2;
    let chunk = match kind {
        b'+' => Chunk::Whole(Reply::Status(String::from_utf8_lossy(line).into())),
        b'-' => Chunk::Whole(Reply::Error(String::from_utf8_lossy(line).into())),
        b':' => Chunk::Whole(Reply::Integer(number(line).ok_or_else(malformed)?)),
        b'$' | b'*' if line == b"-1" => Chunk::Whole(Reply::Nil),
        b'$' => {
            let Some([value @ .., _, _]) = wire[length..].get(..count()? + 2) else {
                return Ok(None);
            };
            length += value.len() + 2;
            Chunk::Whole(Reply::Bytes(value.to_vec()))
        }
        b'*' => Chunk::ArrayOf(count()?),
        _ => return Err(malformed()),
    };
    wire.advance(length);
    Ok(Some(chunk))
}

fn number(digits: &[u8]) -> Option<i64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn malformed() -> io::Error {
    io::Error::other("its answer is not RESP")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_may_be_cut_anywhere() {
        let bytes = b"*5\r\n$4\r\na\r\nb\r\n:-7\r\n$-1\r\n*0\r\n*1\r\n-ERR no\r\n+OK\r\n";
        let (empty, error) = (
            Reply::Array(Vec::new()),
            Reply::Array(vec![Reply::Error("ERR no".into())]),
        );
        let items = vec![
            Reply::Bytes(b"a\r\nb".into()),
            Reply::Integer(-7),
            Reply::Nil,
            empty,
            error,
        ];
        for step in 1..=bytes.len() {
            let (mut parser, mut wire, mut replies) =
                (Parser::default(), BytesMut::new(), Vec::new());
            for chunk in bytes.chunks(step) {
                wire.extend_from_slice(chunk);
                replies.extend(std::iter::from_fn(|| parser.next(&mut wire).unwrap()));
            }
            assert_eq!(
                replies,
                [Reply::Array(items.clone()), Reply::Status("OK".into())]
            );
            assert!(wire.is_empty());
        }
    }

    #[test]
    fn nonsense_is_an_error() {
        for wire in [
            b"\r\n".to_vec(),
            b"$-2\r\n".to_vec(),
            b"?\r\n".to_vec(),
            b"*1\r\n".repeat(100_000),
        ] {
            assert!(Parser::default().next(&mut wire[..].into()).is_err());
        }
    }
}
