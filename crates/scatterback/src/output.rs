//! What the tools print. The standard macros panic if they cannot write, and so would leave a command half done.

use anyhow::anyhow;
use std::fmt::Arguments;
use std::io::{Error, ErrorKind, Write};
use std::sync::OnceLock;

static FIRST_ERROR: OnceLock<Error> = OnceLock::new();

macro_rules! print {
    ($($words:tt)+) => { $crate::output::print(format_args!($($words)+)) };
}

macro_rules! println {
    ($($words:tt)+) => { print!("{}\n", format_args!($($words)+)) };
}

macro_rules! eprintln {
    ($($words:tt)+) => { $crate::output::complain(format_args!($($words)+)) };
}

/// It is no error if the reader has gone, as `head` does.
pub fn print(text: Arguments) {
    if let Err(error) = anstream::stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        FIRST_ERROR.get_or_init(|| error);
    }
}

pub fn complain(line: Arguments) {
    writeln!(anstream::stderr(), "{line}").ok();
}

/// For the end of a command.
pub fn check() -> anyhow::Result<()> {
    FIRST_ERROR.get().map_or(Ok(()), |error| {
        Err(anyhow!(
            "the command has run, but its output could not be written: {error}"
        ))
    })
}
