//! Lua's patterns. Matching backtracks, so it can take exponential time, and pays for every step.

use crate::meter::{Halt, Meter, STEP};
use crate::number;
use std::ops::Range;

const CAPTURES_MAX: usize = 32;
const DEPTH_MAX: usize = 200;

#[derive(Clone)]
pub enum Capture {
    Open(usize),
    Text(Range<usize>),
    /// `()`, which captures where it is.
    Position(usize),
}

pub enum MatchError {
    Malformed(&'static str),
    Halt(Halt),
}

/// Where the match ends, if there is one.
type Matched = Result<Option<usize>, MatchError>;

pub struct Matcher<'m> {
    subject: &'m [u8],
    meter: &'m mut Meter,
    pub captures: Vec<Capture>,
    depth: usize,
}

impl From<Halt> for MatchError {
    fn from(halt: Halt) -> MatchError {
        MatchError::Halt(halt)
    }
}

impl<'m> Matcher<'m> {
    pub fn new(subject: &'m [u8], meter: &'m mut Meter) -> Matcher<'m> {
        Matcher {
            subject,
            meter,
            captures: Vec::new(),
            depth: 0,
        }
    }

    /// The first match that begins at one of these positions.
    pub fn search(
        &mut self,
        pattern: &[u8],
        starts: Range<usize>,
    ) -> Result<Option<Range<usize>>, MatchError> {
        for start in starts {
            if let Some(end) = self.attempt(start, pattern)? {
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    /// Leaves the captures as they were, unless it matches.
    fn attempt(&mut self, at: usize, pattern: &[u8]) -> Matched {
        if self.depth == DEPTH_MAX {
            return Err(MatchError::Malformed("pattern too complex"));
        }
        self.meter.charge(STEP)?;
        self.depth += 1;
        let matched = self.sequence(at, pattern);
        self.depth -= 1;
        matched
    }

    fn sequence(&mut self, mut at: usize, mut pattern: &[u8]) -> Matched {
        loop {
            self.meter.charge(STEP)?;
            let (end, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest),
                [b')', rest @ ..] => return self.close(at, rest),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(MatchError::Malformed("unbalanced pattern")),
                [b'%', b'f', rest @ ..] => self.frontier(at, rest)?,
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(at, *digit)?, rest),
                _ => {
                    let (item, rest) = split_item(pattern)?;
                    let fits = self.fits(at, item)?;
                    match rest {
                        [b'*', rest @ ..] => return self.longest(at, item, rest, usize::MAX),
                        [b'?', rest @ ..] => return self.longest(at, item, rest, 1),
                        [b'+', rest @ ..] if fits => {
                            return self.longest(at + 1, item, rest, usize::MAX);
                        }
                        [b'-', rest @ ..] => return self.shortest(at, item, rest),
                        _ => (fits.then_some(at + 1), rest),
                    }
                }
            };
            let Some(end) = end else { return Ok(None) };
            (at, pattern) = (end, rest);
        }
    }

    fn fits(&mut self, at: usize, item: &[u8]) -> Result<bool, Halt> {
        self.meter.charge(4 * (1 + item.len()))?;
        Ok(self
            .subject
            .get(at)
            .is_some_and(|&byte| is_in_item(item, byte)))
    }

    fn longest(&mut self, at: usize, item: &[u8], rest: &[u8], most: usize) -> Matched {
        let mut count = 0;
        while count < most && self.fits(at + count, item)? {
            count += 1;
        }
        for taken in (0..=count).rev() {
            if let Some(end) = self.attempt(at + taken, rest)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn shortest(&mut self, mut at: usize, item: &[u8], rest: &[u8]) -> Matched {
        loop {
            match self.attempt(at, rest)? {
                None if self.fits(at, item)? => at += 1,
                matched => return Ok(matched),
            }
        }
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8]) -> Matched {
        if self.captures.len() == CAPTURES_MAX {
            return Err(MatchError::Malformed("too many captures"));
        }
        self.captures.push(capture);
        let matched = self.attempt(at, rest)?;
        if matched.is_none() {
            self.captures.pop();
        }
        Ok(matched)
    }

    fn close(&mut self, at: usize, rest: &[u8]) -> Matched {
        let innermost = self
            .captures
            .iter()
            .enumerate()
            .rev()
            .find_map(|it| match it {
                (index, Capture::Open(start)) => Some((index, *start)),
                _ => None,
            });
        let (index, start) = innermost.ok_or(MatchError::Malformed("invalid pattern capture"))?;
        self.captures[index] = Capture::Text(start..at);
        let matched = self.attempt(at, rest)?;
        if matched.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(matched)
    }

    /// `%bxy`.
    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Matched {
        if self.subject.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        for (end, &byte) in (at + 2..).zip(&self.subject[at + 1..]) {
            self.meter.charge(STEP / 2)?;
            depth += if byte == close {
                -1
            } else {
                i32::from(byte == open)
            };
            if depth == 0 {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    /// `%f[set]`, of which `pattern` begins with the set.
    fn frontier<'p>(
        &mut self,
        at: usize,
        pattern: &'p [u8],
    ) -> Result<(Option<usize>, &'p [u8]), MatchError> {
        if !pattern.starts_with(b"[") {
            return Err(MatchError::Malformed("missing '[' after '%f' in pattern"));
        }
        let (set, rest) = split_item(pattern)?;
        self.meter.charge(STEP * set.len())?;
        let is_in = |at| is_in_item(set, self.subject.get(at).copied().unwrap_or(0));
        Ok((
            (!is_in(at.wrapping_sub(1)) && is_in(at)).then_some(at),
            rest,
        ))
    }

    /// `%1` to `%9`.
    fn repeated(&mut self, at: usize, digit: u8) -> Matched {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(Capture::Text(range)) => {
                self.meter.charge(range.len() / 4)?;
                let text = &self.subject[range.clone()];
                Ok(self.subject[at..]
                    .starts_with(text)
                    .then_some(at + text.len()))
            }
            Some(Capture::Position(_)) => Ok(None),
            _ => Err(MatchError::Malformed("invalid capture index")),
        }
    }
}

/// Splits off the item that begins a pattern: a character, a class or a set.
fn split_item(pattern: &[u8]) -> Result<(&[u8], &[u8]), MatchError> {
    let length = match pattern {
        [b'%'] => return Err(MatchError::Malformed("malformed pattern (ends with '%')")),
        [b'%', ..] => 2,
        [b'[', ..] => {
            let first = if pattern.get(1) == Some(&b'^') { 2 } else { 1 };
            let mut end = first;
            loop {
                match pattern.get(end) {
                    None => return Err(MatchError::Malformed("malformed pattern (missing ']')")),
                    Some(b']') if end > first => break end + 1,
                    Some(b'%') => end += 2,
                    Some(_) => end += 1,
                }
            }
        }
        _ => 1,
    };
    Ok(pattern.split_at(length))
}

fn is_in_item(item: &[u8], byte: u8) -> bool {
    match item {
        [b'.'] => true,
        [b'%', class] => is_in_class(*class, byte),
        [b'[', b'^', set @ .., b']'] => !is_in_set(set, byte),
        [b'[', set @ .., b']'] => is_in_set(set, byte),
        _ => item == [byte],
    }
}

fn is_in_set(mut set: &[u8], byte: u8) -> bool {
    loop {
        let (is_in, rest) = match set {
            [] => return false,
            [b'%', class, rest @ ..] => (is_in_class(*class, byte), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [literal, rest @ ..] => (*literal == byte, rest),
        };
        if is_in {
            return true;
        }
        set = rest;
    }
}

fn is_in_class(class: u8, byte: u8) -> bool {
    let is_in = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => number::is_space(byte),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return class == byte,
    };
    is_in == class.is_ascii_lowercase()
}
