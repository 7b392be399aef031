//! Reading a command's arguments as Redis does.

use crate::outcome::{NOT_AN_INTEGER, Outcome, Stop, error_from, wrong_arity};
use std::borrow::Cow;

pub use scatterback_resp::words::{Args, Keyword, parse_integer};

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
        "ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {command} HELP."
    ))
}
