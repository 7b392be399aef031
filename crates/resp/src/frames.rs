//! Finds where replies end, in RESP2 or RESP3, so that they can be passed on without decoding them.

use crate::words::parse_integer;

/// Measures the replies at the front of a growing buffer. It keeps its place between calls, so a
/// reply costs the same however it is split up.
#[derive(Default)]
pub struct Scanner {
    /// How much of the buffer is behind us.
    position: usize,
    /// How many items are still to come, at whatever depth.
    left: usize,
}

#[derive(Debug, thiserror::Error)]
#[error("its answer is not RESP")]
pub struct NotResp;

/// The first line of a reply, and its bytes if it is a string.
struct Item {
    bytes: usize,
    children: usize,
}

impl Scanner {
    /// The length of the first `count` replies, once all of them have arrived. Until then, each
    /// call must be given the same `count`, and a buffer that begins at the same place.
    #[inline]
    pub fn scan(&mut self, buffer: &[u8], count: usize) -> Result<Option<usize>, NotResp> {
        if self.position == 0 {
            self.left = count;
        }
        while self.left > 0 {
            let Some(item) = item(&buffer[self.position..])? else {
                return Ok(None);
            };
            self.position += item.bytes;
            self.left = (self.left - 1).checked_add(item.children).ok_or(NotResp)?;
        }
        Ok(Some(std::mem::take(&mut self.position)))
    }
}

/// Each of the whole replies in `bytes`.
pub fn replies(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = Scanner::default().scan(bytes, 1).ok()??;
        bytes.split_off(..length)
    })
}

/// The items of a reply that is an array or a push. None for nil, and for any other reply.
pub fn items(reply: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let (line, rest) = first_line(reply)?;
    matches!(line, [b'*' | b'>', b'0'..=b'9', ..]).then(|| replies(rest))
}

pub fn integer(reply: &[u8]) -> Option<i64> {
    parse_integer(first_line(reply)?.0.strip_prefix(b":")?)
}

/// The bytes of a bulk string, or of a status.
pub fn string(reply: &[u8]) -> Option<&[u8]> {
    match first_line(reply)? {
        ([b'$', ..], [bytes @ .., b'\r', b'\n']) | ([b'+', bytes @ ..], _) => Some(bytes),
        _ => None,
    }
}

pub fn error(reply: &[u8]) -> Option<std::borrow::Cow<'_, str>> {
    let (text, _) = first_line(reply.strip_prefix(b"-")?)?;
    Some(String::from_utf8_lossy(text))
}

pub fn is_nil(reply: &[u8]) -> bool {
    matches!(reply, b"_\r\n" | b"$-1\r\n" | b"*-1\r\n")
}

#[inline]
fn first_line(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let end = bytes.iter().position(|&byte| byte == b'\n')?;
    Some((&bytes[..end.saturating_sub(1)], &bytes[end + 1..]))
}

#[inline]
fn item(buffer: &[u8]) -> Result<Option<Item>, NotResp> {
    let Some((line, rest)) = first_line(buffer) else {
        return Ok(None);
    };
    let (kind, text) = line.split_first().ok_or(NotResp)?;
    let count = || {
        let count = parse_integer(text).and_then(|count| u32::try_from(count).ok());
        count.map(|count| count as usize).ok_or(NotResp)
    };
    let (body, children) = match kind {
        b'+' | b'-' | b':' | b'_' | b',' | b'#' | b'(' => (0, 0),
        b'$' | b'*' if text == b"-1" => (0, 0),
        b'$' | b'=' | b'!' => (count()? + 2, 0),
        b'*' | b'~' | b'>' => (0, count()?),
        b'%' => (0, 2 * count()?),
        // Attributes belong to the reply that follows them.
        b'|' => (0, 2 * count()? + 1),
        _ => return Err(NotResp),
    };
    let bytes = line.len() + 2 + body;
    Ok((body <= rest.len()).then_some(Item { bytes, children }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_may_be_cut_anywhere() {
        let two = b"*3\r\n$3\r\na\r\n\r\n%1\r\n,1.5\r\n~1\r\n_\r\n*-1\r\n=5\r\ntxt:x\r\n";
        let mut scanner = Scanner::default();
        for end in 0..two.len() {
            assert_eq!(scanner.scan(&two[..end], 2).unwrap(), None);
        }
        assert_eq!(scanner.scan(two, 2).unwrap(), Some(two.len()));
        let first = replies(two).next().unwrap();
        let strings: Vec<_> = items(first).unwrap().map(string).collect();
        assert_eq!(strings, [Some(&b"a\r\n"[..]), None, None]);
    }

    #[test]
    fn nonsense_is_an_error() {
        for wire in [&b"\n"[..], b"\r\n", b"$-2\r\n", b"?\r\n", b"*x\r\n"] {
            assert!(Scanner::default().scan(wire, 1).is_err());
        }
    }
}
