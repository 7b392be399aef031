//! What the client must know of commands. The servers' whole table would bring the servers with it, so a test of
//! the proxy compares the two.

use scatterback_resp::shape::{Keys, Timeout};
use scatterback_resp::words::Keyword;

/// Where the first key of a write is.
pub fn first_key_of(name: &[u8]) -> Keys {
    match Keyword::new(name).as_str() {
        "eval" | "evalsha" | "fcall" | "blmpop" | "bzmpop" => Keys::NumKeys(2),
        "lmpop" | "zmpop" | "msetex" | "bitop" | "xgroup" => Keys::Second,
        "xreadgroup" => Keys::Streams,
        _ => Keys::First,
    }
}

/// Where a command's timeout is, if it may block.
pub fn timeout_of(name: &[u8]) -> Option<Timeout> {
    match Keyword::new(name).as_str() {
        "blpop" | "brpop" | "blmove" | "brpoplpush" | "bzpopmin" | "bzpopmax" => {
            Some(Timeout::LastSeconds)
        }
        "blmpop" | "bzmpop" => Some(Timeout::FirstSeconds),
        "xread" | "xreadgroup" => Some(Timeout::BlockOptionMs),
        _ => None,
    }
}
