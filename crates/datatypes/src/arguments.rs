//! Reading a command's arguments as Redis does.

use crate::outcome::{NOT_AN_INTEGER, Outcome, Stop, error_from, wrong_arity};
use crate::reply::Reply;
use scatterback_spec::Command;

pub use scatterback_resp::errors::excerpt;
pub use scatterback_resp::words::{Args, Keyword, parse_integer};

pub fn integer(argument: &[u8]) -> Outcome<i64> {
    parse_integer(argument).ok_or(NOT_AN_INTEGER)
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

/// For `HELP`, gives the command's usage with a line for each subcommand. Any other subcommand is unknown.
pub fn help(args: Args, reply: &mut Reply) -> Outcome {
    if !matches!(args, [_, word] if word.eq_ignore_ascii_case(b"help")) {
        return Err(unknown_subcommand(args));
    }
    let command = Command::find(args)?;
    let name = command.name().as_str().to_uppercase();
    let lines = Vec::from_iter(command.forms().map(|it| format!("{name} {it}")));
    reply.array(lines.len());
    lines.iter().for_each(|line| reply.status(line));
    Ok(())
}
