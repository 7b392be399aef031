//! Which writes a command can undo, and which can undo it.
//!
//! The view tells which keys and fields it has written. Its [`Effect`] adds what it meant to do, and may say that a
//! change has only added. A change that neither explains counts as replacing its key.

use crate::arguments::{Args, Keyword};
use crate::view::View;
use crate::view::touches::{Noting, Touch, has_written_fields, owns_write_of, unnamed_writes};
use scatterback_datatypes::named::{Class, Named, REPLACED, TAKEN};
use scatterback_log::Kind;
use scatterback_probes::Mutant;
use scatterback_spec::Effect;
use scatterback_spec::{Command, Keys};

/// What the view is to note while this command runs.
#[inline]
pub fn noting(command: &Command, is_write: bool) -> Noting {
    match command.effect {
        _ if !is_write => Noting::Nothing,
        Effect::Sets | Effect::Counts => Noting::LookUps,
        _ => Noting::Changes,
    }
}

/// Notes what a write command has done, unless it `has_failed`.
#[inline]
pub fn note(
    named: &mut Named,
    (command, args): (&Command, Args),
    has_failed: bool,
    reply: &[u8],
    view: &mut View,
) {
    let is_destination =
        |key| command.destination(args) == Some(key) && command.keys_in(args).nth(1).is_some();
    let is_setting = |it: &&[u8]| matches!(Keyword::new(it).as_str(), "set" | "incrby");
    let only_counts = command.effect == Effect::Counts || view.touches.only_counts;
    let only_creates = view.touches.only_creates;
    view.touches.sort();
    for key in command.keys_in(args) {
        let (is_written, entry) = (owns_write_of(view, key), view.written(key));
        let fields = view.touches.fields_of(key);
        let has_fields = fields.len() > 0;
        let class = match command.effect {
            _ if has_failed && !is_written => Class::Reads,
            // A value whose time is over leaves an absent key as it is.
            Effect::Replaces if reply == b"+OK\r\n" && matches!(command.keys, Keys::First) => {
                Class::Replaces
            }
            Effect::Deletes => Class::Replaces,
            Effect::Stores if is_destination(key) => Class::Replaces,
            Effect::Expires if is_written && entry == Some(Kind::Tombstone) => Class::Replaces,
            Effect::Expires if args.len() > 2 => Class::Changes,
            Effect::MaySet if args[2..].iter().any(is_setting) => Class::Changes,
            Effect::Sets | Effect::Counts if has_fields => Class::Adds,
            // It has found no field of a stream.
            Effect::Sets if !has_written_fields(view, key) && entry != Some(Kind::Tombstone) => {
                [Class::Reads, Class::Adds][usize::from(is_written)]
            }
            Effect::Adds if has_fields || !is_written || !has_written_fields(view, key) => {
                Class::Adds
            }
            Effect::Takes if is_written && key != args[1] && is_destination(key) => Class::Adds,
            Effect::Takes if is_written => Class::Changes,
            Effect::Changes => Class::Changes,
            _ if is_written => Class::Replaces,
            _ => Class::Reads,
        };
        named.add(key, class, entry.is_some());
        if has_fields && matches!(class, Class::Adds | Class::Changes) {
            // A command that changes its key in any way is itself judged by that key.
            let taken = TAKEN * u64::from(class == Class::Changes);
            let is_replaced = |touch| match touch {
                Touch::Seen => !only_counts && !only_creates,
                Touch::Put => !only_counts,
                _ => taken == 0 || !Mutant::TakenOnlyCounts.is_on(),
            };
            let marked =
                |(field, touch)| field | taken | (REPLACED * u64::from(is_replaced(touch)));
            named.add_fields(fields.clone().map(marked));
            if fields.clone().any(|it| it.1 == Touch::Many) {
                named.note_many_taken(key);
            }
        }
    }
    unnamed_writes(view).for_each(|key| named.add(key, Class::Replaces, true));
}
