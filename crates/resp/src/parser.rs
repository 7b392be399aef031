//! Cuts a client's bytes into requests: arrays of strings, or lines typed by hand.
//!
//! The parser keeps its place between calls, so a request costs the same however it is split up. It
//! copies nothing, and allocates only for arguments that have arrived.

use crate::words::parse_integer;
use std::ops::Range;

/// It has room for the longest string, or for a transaction of some hundred thousand commands.
pub const REQUEST_BYTES_MAX: usize = 72 << 20;
/// It has room for a million pairs.
pub const ARGUMENTS_MAX: usize = 1 << 21;
/// The refusal of a request beyond either.
pub const REQUEST_TOO_LARGE: &str =
    "ERR the request is too large: it may have 72 MiB and 2097152 arguments";
pub const TRANSACTION_TOO_LARGE: &str = "ERR the transaction is too large: it may have 72 MiB, counting 48 bytes more for each argument";
/// The parser allows so much more, for what a proxy puts around a request.
const WRAPPER_ARGUMENTS_MAX: usize = 16;
const WRAPPER_BYTES_MAX: usize = 4 << 10;
const COMMON_ARGUMENTS_MAX: usize = 16;
const QUICK_ARGUMENTS_MAX: usize = 1024;
const STRING_BYTES_MIN: usize = "$0\r\n\r\n".len();
const INLINE_BYTES_MAX: usize = 64 << 10;
const HEADER_BYTES_MAX: usize = 24;
/// A longer string is taken for garbage, not for a request that is too large.
const DECLARED_BYTES_MAX: usize = 512 << 20;
const WATCH: &[u8] = b"watch";

#[derive(Clone, Default)]
pub struct Parser {
    state: State,
    /// How much of the input is behind us.
    position: usize,
    arguments: Vec<Range<usize>>,
    /// The request is read to its end without being kept, so that the connection can go on.
    oversized: bool,
    /// None until its first string has been seen. This is all that is kept of an oversized request.
    is_watch: Option<bool>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Parsed {
    Incomplete,
    Request,
    Oversized,
}

/// The rest of the stream cannot be understood.
#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    #[error("invalid multibulk length")]
    Count,
    #[error("invalid bulk length")]
    Length,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    NotAString(u8),
    #[error("invalid CRLF in request")]
    Terminator,
    #[error("too big inline request")]
    LongLine,
    #[error("unbalanced quotes in request")]
    Quotes,
}

/// `left` counts the strings that are not yet complete.
#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Start,
    Line,
    Header {
        left: usize,
    },
    Body {
        left: usize,
        length: usize,
    },
    Done,
}

impl Parser {
    /// `input` begins with the request, and only grows between calls. A typed line is unquoted in
    /// place.
    pub fn parse(&mut self, input: &mut [u8]) -> Result<Parsed, Malformed> {
        if matches!(self.state, State::Start) {
            if self.common_request(input).is_some() {
                return Ok(Parsed::Request);
            }
            self.arguments.clear();
        }
        loop {
            let next = match self.state {
                State::Start => self.start(input)?,
                State::Line => self.line(input)?,
                State::Header { left } => self.header(input, left)?,
                State::Body { left, length } => self.body(input, left, length)?,
                State::Done if self.oversized => return Ok(Parsed::Oversized),
                State::Done => return Ok(Parsed::Request),
            };
            let Some(next) = next else {
                return Ok(Parsed::Incomplete);
            };
            self.state = next;
        }
    }

    pub fn arguments(&self) -> &[Range<usize>] {
        if self.oversized { &[] } else { &self.arguments }
    }

    pub fn is_oversized(&self) -> bool {
        self.oversized
    }

    /// Whether an oversized request was a `WATCH`, whose refusal must fail the next transaction.
    pub fn is_watch(&self) -> bool {
        self.is_watch == Some(true)
    }

    /// How far the request is known to reach.
    pub fn extent(&self) -> usize {
        match self.state {
            State::Body { length, .. } if !self.oversized => self.position + length,
            _ => self.position,
        }
    }

    /// Whether the request is known to be longer than this, if only by the number of its strings.
    pub fn exceeds(&self, bytes: usize) -> bool {
        let unseen = match self.state {
            State::Header { left } => left,
            State::Body { left, .. } => left - 1,
            State::Start | State::Line | State::Done => 0,
        };
        self.oversized || self.extent() + unseen * STRING_BYTES_MIN > bytes
    }

    /// Of a request that is incomplete: how many bytes the caller must now drop from the input.
    pub fn take_discarded(&mut self) -> usize {
        if self.oversized {
            std::mem::take(&mut self.position)
        } else {
            0
        }
    }

    /// Moves on to the next request, and says how many bytes the caller must drop.
    pub fn finish(&mut self) -> usize {
        self.arguments.clear();
        self.arguments.shrink_to(COMMON_ARGUMENTS_MAX);
        (self.state, self.oversized, self.is_watch) = (State::Start, false, None);
        std::mem::take(&mut self.position)
    }

    /// A shortcut for a request that has arrived whole, with short strings, as nearly all do.
    #[inline]
    fn common_request(&mut self, input: &[u8]) -> Option<()> {
        let (count, mut position) =
            short_header(input, b'*').filter(|(count, _)| *count <= QUICK_ARGUMENTS_MAX)?;
        self.arguments
            .reserve(count.min(input.len() / STRING_BYTES_MIN));
        for _ in 0..count {
            let (length, header) = short_header(&input[position..], b'$')?;
            let string = position + header..position + header + length;
            position = string.end + 2;
            input
                .get(string.end..position)
                .filter(|end| end == b"\r\n")?;
            self.arguments.push(string);
        }
        (self.state, self.position) = (State::Done, position);
        Some(())
    }

    fn start(&mut self, input: &[u8]) -> Result<Option<State>, Malformed> {
        match input.first() {
            None => Ok(None),
            Some(b'*') => Ok(self.number(input, Malformed::Count)?.map(|count| {
                let left = usize::try_from(count).unwrap_or(0);
                self.oversized = left > ARGUMENTS_MAX + WRAPPER_ARGUMENTS_MAX;
                State::Header { left }
            })),
            Some(_) => Ok(Some(State::Line)),
        }
    }

    fn header(&mut self, input: &[u8], left: usize) -> Result<Option<State>, Malformed> {
        match input.get(self.position) {
            _ if left == 0 => return Ok(Some(State::Done)),
            None => return Ok(None),
            Some(b'$') => {}
            Some(&other) => return Err(Malformed::NotAString(other)),
        }
        let Some(length) = self.number(input, Malformed::Length)? else {
            return Ok(None);
        };
        let length = usize::try_from(length)
            .ok()
            .filter(|&length| length <= DECLARED_BYTES_MAX);
        let length = length.ok_or(Malformed::Length)?;
        self.oversized |= self.position + length > REQUEST_BYTES_MAX + WRAPPER_BYTES_MAX;
        Ok(Some(State::Body { left, length }))
    }

    fn body(
        &mut self,
        input: &[u8],
        left: usize,
        length: usize,
    ) -> Result<Option<State>, Malformed> {
        let end = self.position + length;
        match input.get(end..end + 2) {
            Some(b"\r\n") => {
                self.is_watch
                    .get_or_insert(input[self.position..end].eq_ignore_ascii_case(WATCH));
                if !self.oversized {
                    self.arguments.push(self.position..end);
                }
                self.position = end + 2;
                Ok(Some(State::Header { left: left - 1 }))
            }
            Some(_) => Err(Malformed::Terminator),
            None if self.oversized && (self.is_watch.is_some() || length != WATCH.len()) => {
                self.is_watch.get_or_insert(false);
                self.position = end.min(input.len());
                self.state = State::Body {
                    left,
                    length: end - self.position,
                };
                Ok(None)
            }
            None => Ok(None),
        }
    }

    /// Reads a line such as `$12`.
    #[inline]
    fn number(&mut self, input: &[u8], malformed: Malformed) -> Result<Option<i64>, Malformed> {
        let rest = &input[self.position + 1..];
        let Some(end) = rest
            .iter()
            .take(HEADER_BYTES_MAX)
            .position(|&byte| byte == b'\n')
        else {
            return if rest.len() < HEADER_BYTES_MAX {
                Ok(None)
            } else {
                Err(malformed)
            };
        };
        let number = match rest[..end].iter().position(|&byte| byte == b'\r') {
            Some(at) if at + 1 < end => return Err(Malformed::Terminator),
            at => at.and_then(|at| parse_integer(&rest[..at])),
        };
        let number = number
            .filter(|&number| number <= i32::MAX.into())
            .ok_or(malformed)?;
        self.position += end + 2;
        Ok(Some(number))
    }

    fn line(&mut self, input: &mut [u8]) -> Result<Option<State>, Malformed> {
        let searched = &input[self.position..input.len().min(INLINE_BYTES_MAX)];
        let Some(end) = searched.iter().position(|&byte| byte == b'\n') else {
            self.position += searched.len();
            return if self.position < INLINE_BYTES_MAX {
                Ok(None)
            } else {
                Err(Malformed::LongLine)
            };
        };
        self.position += end + 1;
        let line = &mut input[..self.position];
        let mut start = 0;
        while let Some(gap) = line[start..]
            .iter()
            .position(|byte| !byte.is_ascii_whitespace())
        {
            start += gap;
            let (read, written) = unquote_word(&mut line[start..])?;
            self.arguments.push(start..start + written);
            start += read;
        }
        Ok(Some(State::Done))
    }
}

/// The number, from 1 to 9,999, in a line such as `$12`, and the line's length.
#[inline]
fn short_header(input: &[u8], marker: u8) -> Option<(usize, usize)> {
    let [first, digit @ b'1'..=b'9', ..] = *input else {
        return None;
    };
    let mut number = usize::from(digit - b'0');
    for at in 2..6 {
        match *input.get(at..at + 2).filter(|_| first == marker)? {
            [b'\r', b'\n'] => return Some((number, at + 2)),
            [digit @ b'0'..=b'9', _] => number = number * 10 + usize::from(digit - b'0'),
            _ => break,
        }
    }
    None
}

/// Rewrites the first word without its quotes and escapes. Returns its lengths before and after.
fn unquote_word(text: &mut [u8]) -> Result<(usize, usize), Malformed> {
    let (mut read, mut written, mut quote) = (0, 0, None);
    loop {
        let (byte, width) = match (quote, &text[read..]) {
            (None, [] | [b' ' | b'\t' | b'\r' | b'\n', ..]) => return Ok((read, written)),
            (None, &[mark @ (b'"' | b'\''), ..]) => {
                (quote, read) = (Some(mark), read + 1);
                continue;
            }
            (Some(_), []) => return Err(Malformed::Quotes),
            (Some(mark), [byte, ..]) if *byte == mark => {
                (quote, read) = (None, read + 1);
                continue;
            }
            (Some(b'"'), [b'\\', escaped, rest @ ..]) => unescape(*escaped, rest),
            (Some(b'\''), [b'\\', b'\'', ..]) => (b'\'', 2),
            (_, &[byte, ..]) => (byte, 1),
        };
        text[written] = byte;
        (read, written) = (read + width, written + 1);
    }
}

fn unescape(escaped: u8, rest: &[u8]) -> (u8, usize) {
    let digit = |at: usize| char::from(*rest.get(at)?).to_digit(16);
    match (escaped, digit(0), digit(1)) {
        (b'x', Some(high), Some(low)) => ((high * 16 + low) as u8, 4),
        (b'n', ..) => (b'\n', 2),
        (b'r', ..) => (b'\r', 2),
        (b't', ..) => (b'\t', 2),
        (b'a', ..) => (7, 2),
        (b'b', ..) => (8, 2),
        (other, ..) => (other, 2),
    }
}
