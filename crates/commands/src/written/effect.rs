//! The column of the table of commands that says which writes a command can undo, and which can undo it.

use super::named::{Class, Named};
use crate::arguments::{Args, Keyword};
use crate::table::{Command, Keys};
use crate::view::View;
use scatterback_log::Kind;

/// What a write command does to its keys. Most count even if they have changed nothing, since an older write could
/// still bring about what they were to end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It writes none, or it is a script, whose commands speak for themselves.
    Nothing,
    /// It only adds to what is there.
    Adds,
    /// It sets or removes the fields or members that it names.
    Sets(Fields),
    /// It adds to their values, or leaves alone those that are there.
    Counts(Fields),
    /// It replaces each key that it writes. A condition may keep it from writing.
    Replaces,
    Deletes,
    /// It replaces its destination, even by nothing, and only reads the other keys.
    Stores,
    /// It sets a lifetime, which deletes the key if it is over.
    Expires,
    /// As `Changes`, but only where it writes, as a pop that finds something. It only adds to a destination.
    Takes,
    /// As `Changes` if an argument says `SET` or `INCRBY`. Otherwise it only reads.
    MaySet,
    /// Anything else.
    Changes,
}

/// Where a command's fields or members are named.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fields {
    /// By this argument alone.
    At(usize),
    /// By this argument, and then by one in each so many.
    From(usize, usize),
    /// By the last in each group of so many arguments. The groups follow the key and any options.
    AfterOptions(usize),
    /// By the first in each group of so many. They follow `FIELDS` and a number.
    AfterCount(usize),
}

impl Fields {
    /// Also says whether an option makes it add to them, or leave those alone that are there.
    fn of<'a>(self, args: Args<'a>) -> (impl Iterator<Item = &'a [u8]>, bool) {
        let is_among = |word: &[u8], all: &[&str]| all.contains(&Keyword::new(word).as_str());
        let mut is_gentle = false;
        let (first, stride) = match self {
            Fields::At(at) => (at, usize::MAX),
            Fields::From(first, stride) => (first, stride),
            Fields::AfterOptions(stride) => {
                let all = ["nx", "xx", "gt", "lt", "ch", "incr"];
                let options = args[2..].iter().take_while(|it| is_among(it, &all));
                is_gentle = options.clone().any(|it| is_among(it, &["nx", "incr"]));
                (1 + options.count() + stride, stride)
            }
            Fields::AfterCount(stride) => {
                let options = args[2..].iter().take_while(|it| !is_among(it, &["fields"]));
                (4 + options.count(), stride)
            }
        };
        (args.iter().copied().skip(first).step_by(stride), is_gentle)
    }
}

impl Effect {
    /// Whether all that its keys had may go.
    pub fn discards(self) -> bool {
        matches!(self, Effect::Replaces | Effect::Deletes | Effect::Stores)
    }
}

/// Notes what a write command has done, unless it `has_failed`. `has_put` says that it has written anything.
#[inline]
pub fn note(
    named: &mut Named,
    (command, args): (&Command, Args),
    (has_put, has_failed): (bool, bool),
    reply: &[u8],
    view: &View,
) {
    let is_destination =
        |key| command.destination(args) == Some(key) && command.keys_in(args).nth(1).is_some();
    let is_setting = |it: &&[u8]| matches!(Keyword::new(it).as_str(), "set" | "incrby");
    for key in command.keys_in(args) {
        let written = view.written(key);
        let is_written = has_put && written.is_some();
        let class = match command.effect {
            _ if has_failed => Class::Reads,
            // A value whose time is over leaves an absent key as it is.
            Effect::Replaces
                if is_written || reply == b"+OK\r\n" && matches!(command.keys, Keys::First) =>
            {
                Class::Replaces
            }
            Effect::Expires if args.len() == 2 => Class::Reads,
            Effect::MaySet if args[2..].iter().any(is_setting) => Class::Changes,
            Effect::Deletes => Class::Replaces,
            Effect::Stores if is_destination(key) => Class::Replaces,
            Effect::Expires if is_written && written == Some(Kind::Tombstone) => Class::Replaces,
            Effect::Adds | Effect::Sets(_) | Effect::Counts(_) => Class::Adds,
            Effect::Takes if is_written && key != args[1] && is_destination(key) => Class::Adds,
            Effect::Takes if is_written => Class::Changes,
            Effect::Expires | Effect::Changes => Class::Changes,
            Effect::Nothing
            | Effect::Replaces
            | Effect::Stores
            | Effect::Takes
            | Effect::MaySet => Class::Reads,
        };
        named.add(key, class, written.is_some());
        if let (Effect::Sets(fields) | Effect::Counts(fields), false) = (command.effect, has_failed)
        {
            let (names, is_gentle) = fields.of(args);
            named.add_fields(
                names,
                matches!(command.effect, Effect::Sets(_)) && !is_gentle,
            );
        }
    }
}

/// Whether its result does not depend on the strings that its keys hold.
pub fn is_blind(command: &Command, args: Args) -> bool {
    let is_expiry = |word| matches!(Keyword::new(word).as_str(), "ex" | "px" | "exat" | "pxat");
    match command.name().as_str() {
        "set" => args.len() == 3 || args.len() == 5 && is_expiry(args[3]),
        "setex" | "psetex" | "mset" | "del" | "unlink" => true,
        _ => matches!(command.effect, Effect::Sets(_)),
    }
}
