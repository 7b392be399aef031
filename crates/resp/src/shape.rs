//! What must be known of a command to route it without running it. The server's table of commands
//! describes each command in these terms, and the proxy reads the same table.

use crate::words::{Args, Keyword, parse_integer};
use std::ops::Range;
use std::time::Duration;

/// Stands for any longer wait.
const FOR_EVER: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
/// A node refuses a longer timeout, as Redis does, since its end would not fit a signed count from 1970.
const TIMEOUT_MS_MAX: f64 = i64::MAX as f64 - 1.7e12;

/// How many arguments of `ONCE`, its name among them, come before the command that it wraps.
pub const ONCE_PREFIX_ARGS: usize = 5;

/// Which arguments are keys. A command's name is argument 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keys {
    None,
    First,
    FirstTwo,
    All,
    /// All but the last, as in `BLPOP`.
    AllButLast,
    /// All but the first, as in `BITOP`.
    AllButFirst,
    /// Only the second, as in `MEMORY USAGE`.
    Second,
    /// Keys and values by turns.
    Pairs,
    /// A number, then so many keys and values by turns.
    Counted,
    /// The argument at this position is a number, and so many keys follow it, as in `EVAL`.
    NumKeys(u8),
    /// A destination, a number, and so many keys, as in `ZUNIONSTORE`.
    FirstAndNumKeys,
    /// The first half of what follows `STREAMS`, as in `XREAD`.
    Streams,
    /// The first argument, and the one after `STORE`, as in `SORT`.
    FirstAndStore,
    /// The same where the options begin at this position, and `STOREDIST` counts too, as in `GEORADIUS`.
    FirstAndStoreFrom(u8),
    /// The first key of the command that `ONCE` wraps.
    Wrapped,
}

/// Where a blocking command has its timeout. A timeout of 0 means for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timeout {
    /// In seconds, as the last argument: `BLPOP`.
    LastSeconds,
    /// In seconds, as the first argument: `BLMPOP`.
    FirstSeconds,
    /// In milliseconds, after the option `BLOCK`, without which the command does not block: `XREAD`.
    BlockOptionMs,
}

/// The commands whose keys may be in several slots without a lock on all of them, or with `--split-writes=off`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Split {
    /// Cluster libraries cut it by slot. The reply has an item for each key, in the keys' order: `MGET`.
    Values,
    /// The same, but the reply is the sum of the parts' replies: `DEL`.
    Sum,
    /// It waits for all its lists, and then pops from one: `BLPOP`.
    PopFirst,
    /// It waits for its first list: `LMOVE`.
    Move,
}

impl Keys {
    /// The keys among these arguments. A count that is malformed or too large names no keys, and
    /// the command itself then reports the mistake.
    pub fn of<'a>(self, args: Args<'a>) -> impl Iterator<Item = &'a [u8]> {
        self.positions_in(args).map(|position| args[position])
    }

    /// The positions of the keys among these arguments, in order.
    #[inline]
    pub fn positions_in(self, args: Args) -> impl Iterator<Item = usize> + use<> {
        let end = args.len();
        let counted = |at: usize, width: usize| {
            let count = usize::try_from(parse_integer(args.get(at)?)?).ok()?;
            let keys = at + 1..count.checked_mul(width)?.checked_add(at + 1)?;
            (keys.end <= end).then_some(keys)
        };
        let (has_first, more, step) = match self {
            Keys::None => (false, 0..0, 1),
            Keys::First => (true, 0..0, 1),
            Keys::FirstTwo => (false, 1..3, 1),
            Keys::All => (false, 1..end, 1),
            Keys::AllButLast => (false, 1..end.saturating_sub(1), 1),
            Keys::AllButFirst => (false, 2..end, 1),
            Keys::Second => (false, 2..3, 1),
            Keys::Pairs => (false, 1..end, 2),
            Keys::Counted => (false, counted(1, 2).unwrap_or_default(), 2),
            Keys::NumKeys(at) => (false, counted(at.into(), 1).unwrap_or_default(), 1),
            Keys::FirstAndNumKeys => (true, counted(2, 1).unwrap_or_default(), 1),
            Keys::Streams => (false, streams(args), 1),
            Keys::FirstAndStore => (true, store(args, 2), 1),
            Keys::FirstAndStoreFrom(at) => (true, store(args, at.into()), 1),
            Keys::Wrapped => (false, ONCE_PREFIX_ARGS + 1..ONCE_PREFIX_ARGS + 2, 1),
        };
        let first = (has_first && end > 1).then_some(1);
        first
            .into_iter()
            .chain((more.start..more.end.min(end)).step_by(step))
    }

    /// As `COMMAND` gives them: the first, the last (counted from the end if negative), and the
    /// step.
    pub fn positions(self) -> [i8; 3] {
        match self {
            Keys::None | Keys::Counted | Keys::NumKeys(_) | Keys::Streams => [0, 0, 0],
            Keys::First
            | Keys::FirstAndNumKeys
            | Keys::FirstAndStore
            | Keys::FirstAndStoreFrom(_) => [1, 1, 1],
            Keys::FirstTwo => [1, 2, 1],
            Keys::All => [1, -1, 1],
            Keys::AllButLast => [1, -2, 1],
            Keys::AllButFirst => [2, -1, 1],
            Keys::Second => [2, 2, 1],
            Keys::Pairs => [1, -1, 2],
            Keys::Wrapped => [ONCE_PREFIX_ARGS as i8 + 1, ONCE_PREFIX_ARGS as i8 + 1, 1],
        }
    }

    /// Whether [`Self::positions`] does not tell all, so that a client must ask `COMMAND GETKEYS`.
    pub fn are_movable(self) -> bool {
        matches!(
            self,
            Keys::Counted
                | Keys::NumKeys(_)
                | Keys::FirstAndNumKeys
                | Keys::Streams
                | Keys::FirstAndStore
                | Keys::FirstAndStoreFrom(_)
        )
    }
}

impl Timeout {
    /// The position of the timeout among these arguments, or None if they do not ask to block.
    pub fn position_in(self, args: Args) -> Option<usize> {
        let position = match self {
            Timeout::LastSeconds => args.len().checked_sub(1)?,
            Timeout::FirstSeconds => 1,
            Timeout::BlockOptionMs => stream_option(args, "block")?,
        };
        (position < args.len()).then_some(position)
    }

    /// How long this argument asks to wait. None if it is malformed.
    pub fn parse(self, word: &[u8]) -> Option<Duration> {
        let ms = match self {
            Timeout::BlockOptionMs => parse_integer(word)? as f64,
            _ => {
                let decimal = str::from_utf8(word).ok()?.parse().ok();
                (decimal.or_else(|| hexadecimal_seconds(word))? * 1000.0).ceil()
            }
        };
        let wait = Duration::try_from_secs_f64(ms / 1000.0)
            .ok()
            .filter(|_| ms < TIMEOUT_MS_MAX)?;
        Some(if ms == 0.0 {
            FOR_EVER
        } else {
            wait.min(FOR_EVER)
        })
    }

    /// The argument for this wait. It is never 0, which would mean for ever.
    pub fn text(self, wait: Duration) -> String {
        let ms = wait.as_micros().div_ceil(1000).max(1);
        match self {
            Timeout::BlockOptionMs => ms.to_string(),
            _ => format!("{}.{:03}", ms / 1000, ms % 1000),
        }
    }
}

/// As in Valkey, a timeout may be written like `0x1e`.
pub fn hexadecimal_seconds(text: &[u8]) -> Option<f64> {
    let digits = str::from_utf8(text.strip_prefix(b"0x")?).ok()?;
    Some(u64::from_str_radix(digits, 16).ok()? as f64)
}

/// The position of the value that the last such option of `XREAD`, `XREADGROUP` or `FEEDREAD` has.
pub fn stream_option(args: Args, name: &str) -> Option<usize> {
    let last = stream_options(args).filter(|&at| is(args[at], name)).last();
    last.map(|at| at + 1).filter(|&at| at < args.len())
}

/// The positions of the options, of which `STREAMS` is the last.
fn stream_options(args: Args) -> impl Iterator<Item = usize> {
    let next = |&at: &usize| match Keyword::new(args.get(at)?).as_str() {
        "streams" => None,
        "noack" => Some(at + 1),
        "group" => Some(at + 3),
        _ => Some(at + 2),
    };
    let has_cursor = args.first().is_some_and(|it| is(it, "feedread"));
    std::iter::successors(Some(1 + usize::from(has_cursor)), next).take_while(|&at| at < args.len())
}

fn streams(args: Args) -> Range<usize> {
    stream_option(args, "streams").map_or(0..0, |at| at..at + (args.len() - at) / 2)
}

/// The last `STORE` counts. The values of other options are skipped, as they may be that word.
fn store(args: Args, mut at: usize) -> Range<usize> {
    let mut destination = 0..0;
    while let Some(option) = args.get(at) {
        at += match Keyword::new(option).as_str() {
            "limit" => 3,
            "by" | "get" => 2,
            "store" | "storedist" => {
                destination = at + 1..at + 2;
                2
            }
            _ => 1,
        };
    }
    destination
}

fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(line: &str) -> Vec<&[u8]> {
        line.split(' ').map(str::as_bytes).collect()
    }

    #[test]
    fn keys_are_found_in_every_form() {
        for (keys, line, expected) in [
            (Keys::Pairs, "MSET a 1 b 2", "a b"),
            (Keys::Counted, "MSETEX 2 a 1 b 2 NX", "a b"),
            (Keys::AllButLast, "BLPOP a b 0", "a b"),
            (Keys::NumKeys(2), "EVAL body 2 a b c", "a b"),
            (Keys::NumKeys(2), "EVAL body 9223372036854775807 a", ""),
            (Keys::NumKeys(2), "EVAL body -1 a", ""),
            (Keys::FirstAndNumKeys, "ZUNIONSTORE d 1 a WEIGHTS 2", "d a"),
            (Keys::Streams, "XREAD COUNT 1 STREAMS a b 0 0", "a b"),
            (Keys::FirstAndStore, "SORT a BY store STORE d", "a d"),
            (Keys::FirstAndStore, "SORT a STORE", "a"),
            (
                Keys::FirstAndStoreFrom(5),
                "GEORADIUSBYMEMBER a store 1 m STOREDIST d",
                "a d",
            ),
            (
                Keys::Streams,
                "XREADGROUP GROUP block streams NOACK STREAMS a >",
                "a",
            ),
            (Keys::Second, "MEMORY DOCTOR", ""),
        ] {
            let args = words(line);
            let found = keys.of(&args).collect::<Vec<_>>().join(&b' ');
            assert_eq!(found, expected.as_bytes(), "{line}");
        }
    }

    #[test]
    fn a_stream_named_block_is_not_an_option() {
        let position = |line| Timeout::BlockOptionMs.position_in(&words(line));
        assert_eq!(position("XREAD COUNT 1 BLOCK 5 STREAMS a 0"), Some(4));
        assert_eq!(position("XREAD STREAMS a block 0 0"), None);
    }
}
