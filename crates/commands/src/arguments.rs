//! Reading a command's arguments as Redis does.

use crate::outcome::{NOT_AN_INTEGER, Outcome, Stop, error_from, wrong_arity};
use std::borrow::Cow;

/// A command's name and its arguments.
pub type Args<'a> = &'a [&'a [u8]];

/// A name or an option in lower case, ready to be matched. Empty if it is too long to be one.
#[derive(Clone, Copy)]
pub struct Keyword([u8; 16]);

impl Keyword {
    pub fn new(word: &[u8]) -> Keyword {
        if word.is_empty() || word.len() > 16 || word.contains(&0) {
            return Keyword([0; 16]);
        }
        // Gathered in registers: reading back as one number what was stored bytewise stalls the
        // processor.
        let letters = word.iter().fold(0, |letters, byte| {
            letters << 8 | u128::from(byte.to_ascii_lowercase())
        });
        Keyword((letters << (8 * (16 - word.len()))).to_be_bytes())
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).map_or("", |word| word.trim_end_matches('\0'))
    }

    /// Sorts as the word does.
    pub fn as_number(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

/// Accepts only the one way in which each number is printed: no `+`, spaces or leading zeros.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text.strip_prefix(b"-").unwrap_or(text) {
        [b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => (text == b"0").then_some(0),
    }
}

pub fn integer(argument: &[u8]) -> Outcome<i64> {
    parse_integer(argument).ok_or(NOT_AN_INTEGER)
}

/// The start of an argument, for an error message.
pub fn excerpt(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(128)])
}

/// The arguments from `first` on, two by two.
pub fn pairs(args: Args<'_>, first: usize) -> Outcome<&[[&[u8]; 2]]> {
    match args[first..].as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(wrong_arity(Keyword::new(args[0]).as_str())),
    }
}

pub fn unknown_subcommand(args: Args) -> Stop {
    let (command, subcommand) = (excerpt(args[0]).to_uppercase(), excerpt(args[1]));
    error_from(format!(
        "ERR unknown subcommand or wrong number of arguments for {command} '{subcommand}'"
    ))
}
