//! Redis's words for a request that is malformed.

use std::borrow::Cow;

/// The text of such an error. It begins with the error's code, and has no leading `-`.
pub type Mistake = Cow<'static, str>;

pub const SYNTAX: &str = "ERR syntax error";
pub const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";
pub const CROSS_SLOT: &str = "CROSSSLOT Keys in request don't hash to the same slot";

pub fn wrong_arity(command: &str) -> Mistake {
    format!("ERR wrong number of arguments for '{command}' command").into()
}

/// The start of an argument, for an error message.
pub fn excerpt(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(128)])
}
