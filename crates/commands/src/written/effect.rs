//! Which writes a command can undo, and which can undo it, by its [`Effect`].

use crate::arguments::{Args, Keyword};
use crate::view::View;
use scatterback_datatypes::named::{Class, Named};
use scatterback_log::Kind;
use scatterback_spec::Effect;
use scatterback_spec::{Command, Keys};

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
