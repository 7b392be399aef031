//! The column that names a command's keyspace notifications, and the channels on which those go out.

use crate::command::Command;
use crate::effect::Effect;
use scatterback_protocol::events::Classes;
use scatterback_resp::shape::Keys;
use scatterback_resp::words::{Args, Keyword};

/// The key follows this, and the message is the event's name.
pub const BY_KEY: &[u8] = b"__keyspace@0__:";
/// The event's name follows this, and the message is the key.
pub const BY_EVENT: &[u8] = b"__keyevent@0__:";

/// With its class and its name.
pub type Event<'n> = (Classes, &'n str);

pub const DELETED: Event = (Classes::GENERIC, "del");
pub const EXPIRED: Event = (Classes::EXPIRED, "expired");
pub const EVICTED: Event = (Classes::EVICTED, "evicted");
pub const FIELDS_EXPIRED: Event = (Classes::EXPIRED, "hexpired");
pub const NEW: Event = (Classes::NEW, "new");

/// The event of each key that a command writes. Its class is that of the command's family.
#[derive(Clone, Copy)]
pub enum Tells {
    /// The command's own name.
    Name,
    As(&'static str),
    /// The arguments decide, and may mean none.
    By(fn(Args) -> Option<&'static str>),
    /// One for its source, and one for its destination.
    Both(fn(Args) -> [&'static str; 2]),
    /// `set`, and then `expire` if it gives a lifetime.
    Value,
    /// `expire` or `persist`.
    Lifetime,
    /// The same as `Both`, but the source is not said to be deleted.
    Renaming,
    /// None, apart from what the command notes as it runs.
    Noted,
}

/// What a command has left in a key that it has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Left {
    Nothing,
    Lasting,
    Expiring,
}

/// The events of one key that this command has written: those before what it has noted itself, and the one after.
pub fn of_key<'c>(
    (command, args): (&'c Command, Args),
    key: &[u8],
    left: Left,
) -> ([Option<Event<'c>>; 2], Option<Event<'static>>) {
    let class = match command.family {
        "Strings" | "Bits" | "HyperLogLog" => Classes::STRING,
        "Hashes" => Classes::HASH,
        "Lists" => Classes::LIST,
        "Sets" => Classes::SET,
        "Sorted sets" | "Geo" => Classes::SORTED_SET,
        "Streams" | "Consumer groups" => Classes::STREAM,
        // `SORT` stores a list.
        _ if command.effect == Effect::Stores => Classes::LIST,
        _ => Classes::GENERIC,
    };
    let (named, generic) = (|it| Some((class, it)), |it| Some((Classes::GENERIC, it)));
    let is_gone = left == Left::Nothing;
    let events = match command.tells {
        Tells::Renaming if is_gone => return ([generic("rename_from"), None], None),
        Tells::Value | Tells::Lifetime if is_gone => return ([None; 2], Some(EXPIRED)),
        _ if is_gone && command.effect.discards() => [None; 2],
        Tells::Name => [named(command.spelling()), None],
        Tells::As(name) => [named(name), None],
        Tells::By(name) => [name(args).and_then(named), None],
        Tells::Both(names) => {
            [1, 0].map(|it| named(names(args)[it]).filter(|_| key == args[1 + it]))
        }
        Tells::Value if left == Left::Expiring && !keeps_lifetime(command, args) => {
            [named("set"), generic("expire")]
        }
        Tells::Value => [named("set"), None],
        Tells::Lifetime if left == Left::Expiring => [generic("expire"), None],
        Tells::Lifetime => [generic("persist"), None],
        Tells::Renaming => [generic("rename_to"), None],
        Tells::Noted => [None; 2],
    };
    (events, is_gone.then_some(DELETED))
}

fn is(word: &[u8], wanted: &str) -> bool {
    word.eq_ignore_ascii_case(wanted.as_bytes())
}

fn keeps_lifetime(command: &Command, args: Args) -> bool {
    let last_value = match command.keys {
        _ if command.arity > 0 => return false,
        Keys::Counted => 1 + 2 * command.keys_in(args).count(),
        _ => 2,
    };
    let options = args[last_value + 1..].split(|it| is(it, "ifeq"));
    (options.zip(0..))
        .any(|(words, skipped)| words.iter().skip(skipped).any(|it| is(it, "keepttl")))
}

pub(crate) fn of_lmove(args: Args) -> [&'static str; 2] {
    let is_left = |at: usize| usize::from(is(args[at], "left"));
    [["rpop", "lpop"][is_left(3)], ["rpush", "lpush"][is_left(4)]]
}

/// The end comes last, or before `COUNT` and its number.
pub(crate) fn of_mpop(args: Args) -> Option<&'static str> {
    let mut last = args.iter().rev().step_by(2).take(2);
    last.find_map(|it| match Keyword::new(it).as_str() {
        "left" => Some("lpop"),
        "right" => Some("rpop"),
        "min" => Some("zpopmin"),
        "max" => Some("zpopmax"),
        _ => None,
    })
}

pub(crate) fn of_zadd(args: Args) -> Option<&'static str> {
    let mut words = args[2..].iter().map(|it| Keyword::new(it));
    let next = words.find(|it| !matches!(it.as_str(), "nx" | "xx" | "gt" | "lt" | "ch"))?;
    Some(if next.as_str() == "incr" {
        "zincr"
    } else {
        "zadd"
    })
}

pub(crate) fn of_xgroup(args: Args) -> Option<&'static str> {
    match Keyword::new(args[1]).as_str() {
        "create" => Some("xgroup-create"),
        "setid" => Some("xgroup-setid"),
        "destroy" => Some("xgroup-destroy"),
        "delconsumer" => Some("xgroup-delconsumer"),
        _ => None,
    }
}

/// How a subscription stands to keyspace notifications.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interest {
    None,
    /// It is a pattern that is as good for other channels, such as `*`.
    Among,
    Only,
}

impl Interest {
    pub fn of(name: &[u8], is_pattern: bool) -> Interest {
        let is_special = |byte: &u8| is_pattern && b"*?[\\".contains(byte);
        let fixed = name.split(is_special).next().unwrap_or_default();
        let may_match = |prefix: &[u8]| {
            fixed.starts_with(prefix) || fixed.len() < name.len() && prefix.starts_with(fixed)
        };
        match may_match(BY_KEY) || may_match(BY_EVENT) {
            false => Interest::None,
            true if fixed.starts_with(b"__key") => Interest::Only,
            true => Interest::Among,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_shows_whether_its_subscribers_can_get_events() {
        for (name, as_channel, as_pattern) in [
            ("__keyevent@0__:expired", Interest::Only, Interest::Only),
            ("__keyevent@1__:expired", Interest::None, Interest::None),
            ("__key*__:*", Interest::None, Interest::Only),
            ("__keyspace@?__:a", Interest::None, Interest::Only),
            ("*:expired", Interest::None, Interest::Among),
            ("\\__keyspace@0__:a", Interest::None, Interest::Among),
            ("__keys:*", Interest::None, Interest::None),
            ("news", Interest::None, Interest::None),
        ] {
            let found = [false, true].map(|it| Interest::of(name.as_bytes(), it));
            assert_eq!(found, [as_channel, as_pattern], "{name}");
        }
    }
}
