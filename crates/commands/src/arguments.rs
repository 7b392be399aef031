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

/// Which of these subcommands is called. Each comes with its arity, which counts as a command's does.
pub fn subcommand(args: Args, known: &[(&'static str, i8)]) -> Outcome<&'static str> {
    let (command, given) = (Keyword::new(args[0]), Keyword::new(args[1]));
    let Some(&(name, arity)) = known.iter().find(|it| it.0 == given.as_str()) else {
        let (command, given) = (command.as_str().to_uppercase(), excerpt(args[1]));
        return Err(error_from(format!(
            "ERR unknown subcommand '{given}'. Try {command} HELP."
        )));
    };
    match fits_arity(args.len(), arity) {
        true => Ok(name),
        false => Err(wrong_arity(&format!("{}|{name}", command.as_str()))),
    }
}

/// A negative arity allows more arguments than that many.
pub fn fits_arity(count: usize, arity: i8) -> bool {
    let needed = usize::from(arity.unsigned_abs());
    count == needed || arity < 0 && count > needed
}
