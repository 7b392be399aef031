//! The ways in which a request ends, other than with its reply.

use crate::stream::StreamId;
use scatterback_protocol::Slot;
use scatterback_resp::errors::{self, Mistake};
use std::borrow::Cow;
use std::time::Duration;

/// What a command, or a step of one, returns. A command's reply is written as a side effect.
pub type Outcome<T = ()> = Result<T, Stop>;

/// Why a command did not run to its end.
#[derive(Clone, Debug)]
pub enum Stop {
    /// The command ran, and this is its answer. The rest of its transaction goes on.
    Error(Cow<'static, str>),
    /// The whole request has no effect, and gets this error.
    Refused(Cow<'static, str>),
    /// The whole request has no effect yet, and is to be run again.
    Held(Slot, Cause),
    /// The request has done a turn's work, and goes on when it is run again.
    Unfinished,
    /// The request has no effect yet, and is to be run again when one of some keys is written.
    Blocked(Box<Blocked>),
}

/// What a blocking command waits for.
#[derive(Clone, Debug)]
pub struct Blocked {
    /// A write to any of these keys makes it run again.
    pub keys: Vec<Vec<u8>>,
    /// None means for ever.
    pub timeout: Option<Duration>,
    /// For each key of an `XREAD`, the id that it reads after. What `$` means is settled only once.
    pub last_ids: Vec<StreamId>,
}

/// What a held request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The slot, or the key within it, cannot be served yet.
    NotReady,
    /// The backups have yet to confirm the lease since the request arrived.
    Unconfirmed,
    /// A request across slots has one of its keys.
    Locked,
    /// It is such a request, and waits for the other slots' owners.
    Trading,
    /// It is such a request, and waits for a convoy.
    Riding,
    /// The backups are behind.
    Backlog,
    /// The cleaner has yet to make room.
    Cleaner,
    /// Another has written one of its keys since its client was last known to want it.
    Late,
    /// One of its keys is kept for the repeat of such a write.
    Kept,
    /// It would remove elements that a proxy's blocked client is coming for.
    Owed,
    /// The requests of a client that has hung up are to run first.
    Departed,
    /// Such a client takes long, and has yet to write this slot.
    Claimed,
    /// It has become a job, which has not finished.
    OwnJob,
    /// An older job has a key that it writes.
    Reserved,
    /// A scan or flush is to begin, and the map may lack slots that this node has got.
    OldMap,
    /// A `WATCH` is to be refused, and its error depends on whether more was sent with it.
    LoneWatch,
    /// `CLUSTER NEXTMAP` waits for the map to change.
    SameMap,
    /// A new subscription is not known to the other nodes yet.
    Announcing,
    /// The other nodes have yet to say how many subscribers a channel has.
    Counting,
    /// It is a login, and comes from where passwords are being guessed.
    Guessing,
    /// The request named no key, and has turned out to need this slot. It is run again at once.
    NoSlot,
}

/// An option is unknown, or is not allowed with another.
pub const SYNTAX: Stop = error(errors::SYNTAX);
/// An argument or a stored value should have been a 64-bit integer.
pub const NOT_AN_INTEGER: Stop = error(errors::NOT_AN_INTEGER);
/// An argument or a stored value should have been a decimal number.
pub const NOT_A_FLOAT: Stop = error("ERR value is not a valid float");
/// The key has another type than the command works on.
pub const WRONG_TYPE: Stop =
    error("WRONGTYPE Operation against a key holding the wrong kind of value");
/// The node has no lease, or has not joined.
pub const NO_MAP: Stop = refused("TRYAGAIN this node has no current map of the cluster");
/// The request is beyond a limit on work or size. Most then run again as a job.
pub const TOO_MUCH: Stop = refused("ERR the request reads or writes too much at once");
/// The request has had more processor time than one request may.
pub const TOO_SLOW: Stop = refused("ERR the request ran for too long, and has had no effect");
/// The request would add data, and the log is at its limit.
pub const OUT_OF_MEMORY: Stop = refused("OOM command not allowed: there is no room for more data");
/// A value has passed its checksum, but is not in the format of its type.
pub const CORRUPT: Stop = refused("ERR the stored value cannot be decoded");
/// The key may hold part of a transaction whose rest was lost (rule: no-torn-transactions).
pub const TORN: Stop = refused(
    "TORN the key may hold half of a transaction, since a loss was accepted: overwrite it, delete \
     it, or rename it to itself to keep its value",
);
/// A scar covers the key, or one of its pages (rule: scars-refuse-what-is-lost).
pub const LOST: Stop = refused(
    "TORN the key's last write may be among an accepted loss: overwrite it, delete it, or see \
     `scatterback torn`",
);

const TOO_LARGE: &str = "ERR key, value or request too large";

impl Stop {
    /// Whether it is [`TOO_MUCH`] or [`TOO_SLOW`].
    pub fn is_too_much(&self) -> bool {
        let is_same =
            |it| matches!((self, it), (Stop::Refused(own), Stop::Refused(its)) if *own == its);
        [TOO_MUCH, TOO_SLOW].into_iter().any(is_same)
    }

    /// Whether it is [`TORN`] or [`LOST`].
    pub fn is_torn(&self) -> bool {
        matches!(self, Stop::Refused(text) if text.starts_with("TORN"))
    }

    /// Whether a job might get further.
    pub fn is_for_size(&self) -> bool {
        self.is_too_much() || matches!(self, Stop::Refused(text) if text.starts_with(TOO_LARGE))
    }
}

impl From<Mistake> for Stop {
    fn from(text: Mistake) -> Stop {
        Stop::Error(text)
    }
}

/// Makes a [`Stop::Error`]. The text begins with the error's code, and has no leading `-`.
pub const fn error(text: &'static str) -> Stop {
    Stop::Error(Cow::Borrowed(text))
}

/// Makes a [`Stop::Refused`], with a text as for [`error`].
pub const fn refused(text: &'static str) -> Stop {
    Stop::Refused(Cow::Borrowed(text))
}

/// As [`error`], for a text that is made at run time.
pub fn error_from(text: String) -> Stop {
    Stop::Error(Cow::Owned(text))
}

/// The refusal of what no log with this limit on values could take.
pub fn too_large(value_bytes_max: usize) -> Stop {
    let limits = format!(
        "a value may have {value_bytes_max} bytes, and so may an element together with its \
         header of a few bytes. A key may have {} bytes",
        scatterback_log::KEY_BYTES_MAX
    );
    Stop::Refused(format!("{TOO_LARGE}: {limits}").into())
}

/// The error for too few or too many arguments, in Redis's words.
pub fn wrong_arity(command: &str) -> Stop {
    errors::wrong_arity(command).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusal_of_what_is_too_large_names_the_limit_on_keys() {
        assert!(matches!(too_large(9), Stop::Refused(why) if why.contains("key may have 65535")));
    }
}
