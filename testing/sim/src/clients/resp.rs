//! As much of RESP as the simulated clients need.

use std::io::Write;

#[derive(Clone, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Array(Vec<Reply>),
    Nil,
}

pub fn encode(words: &[&[u8]], out: &mut Vec<u8>) {
    write!(out, "*{}\r\n", words.len()).expect("a Vec takes any amount");
    for word in words {
        write!(out, "${}\r\n", word.len()).expect("a Vec takes any amount");
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

/// The first reply and what follows it, or None if it is not all there. Panics if it is malformed.
pub fn parse(bytes: &[u8]) -> Option<(Reply, &[u8])> {
    let end = memchr::memchr(b'\n', bytes)?;
    let line = str::from_utf8(&bytes[1..end])
        .ok()
        .and_then(|line| line.strip_suffix('\r'))
        .expect("a line of RESP");
    let number = || line.parse::<i64>().expect("a number in RESP");
    let mut rest = &bytes[end + 1..];
    let reply = match bytes[0] {
        b'+' => Reply::Status(line.into()),
        b'-' => Reply::Error(line.into()),
        b':' => Reply::Integer(number()),
        b'$' | b'*' if number() == -1 => Reply::Nil,
        b'$' => {
            let bulk;
            (bulk, rest) = rest.split_at_checked(number() as usize + 2)?;
            Reply::Bulk(
                bulk.strip_suffix(b"\r\n")
                    .expect("a bulk string's end")
                    .to_vec(),
            )
        }
        b'_' => Reply::Nil,
        kind @ (b'*' | b'>' | b'%') => {
            let mut items = Vec::new();
            for _ in 0..number() << u8::from(kind == b'%') {
                let item;
                (item, rest) = parse(rest)?;
                items.push(item);
            }
            Reply::Array(items)
        }
        other => panic!("no reply starts with {:?}", other as char),
    };
    Some((reply, rest))
}

impl Reply {
    pub fn error(&self) -> Option<&str> {
        if let Reply::Error(text) = self {
            Some(text)
        } else {
            None
        }
    }

    /// Whether the command had no effect and never will, by the server's word.
    pub fn is_refusal(&self) -> bool {
        let code = self.error().and_then(|text| text.split(' ').next());
        matches!(
            code,
            Some("MOVED" | "ASK" | "TRYAGAIN" | "LATE" | "LOADING" | "OOM" | "UNAVAILABLE")
        )
    }

    /// The channel and the payload, if this is a published message.
    pub fn message(&self) -> Option<(&str, &str)> {
        let Reply::Array(items) = self else {
            return None;
        };
        match &items[..] {
            [
                Reply::Bulk(kind),
                ..,
                Reply::Bulk(channel),
                Reply::Bulk(payload),
            ] if kind.ends_with(b"message") => str::from_utf8(channel)
                .ok()
                .zip(str::from_utf8(payload).ok()),
            _ => None,
        }
    }

    pub fn is_error(&self, code: &str) -> bool {
        self.error().is_some_and(|text| text.starts_with(code))
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Reply::Status(text) => write!(f, "+{text}"),
            Reply::Error(text) => write!(f, "-{text}"),
            Reply::Integer(number) => write!(f, ":{number}"),
            Reply::Bulk(bytes) => write!(f, "${}", bytes[..bytes.len().min(12)].escape_ascii()),
            Reply::Array(items) => items.fmt(f),
            Reply::Nil => write!(f, "nil"),
        }
    }
}
