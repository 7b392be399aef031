//! Commands for keys of any type.

use crate::arguments::{Keyword, integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, error};
use crate::telling::as_whole;
use crate::view::View;
use scatterback_keyspace::changes::tell;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::string::using_only;
use scatterback_log::Kind;
use scatterback_protocol::Slot;

const UNCOUNTED: &str =
    "UNCOUNTED the keys are deleted, but an accepted loss hides how many of them existed";

/// After an accepted loss, nothing may say whether a key was there (rule: scars-refuse-what-is-lost). It is deleted all
/// the same, since it would otherwise have no way back to being absent. Only a script that needs the count is refused.
pub fn del(call: &mut Call) -> Outcome {
    let (mut deleted, mut is_unknown) = (0, false);
    for key in &call.args[1..] {
        if let Some(kind) = call.keys.kind_to_replace(key)? {
            call.keys.delete(key);
            deleted += 1;
            is_unknown |= kind == Kind::Lost;
        }
    }
    match is_unknown {
        true if !call.is_scripted => call.reply.error(UNCOUNTED),
        true if call.is_reply_used => return Err(scatterback_keyspace::outcome::LOST),
        _ => call.reply.integer(deleted),
    }
    Ok(())
}

pub fn exists(call: &mut Call) -> Outcome {
    let mut found = 0;
    for key in &call.args[1..] {
        found += usize::from(using_only(&mut call.keys, 0..0, |keys| keys.get(key))?.is_some());
    }
    call.reply.integer(found);
    Ok(())
}

pub fn type_of(call: &mut Call) -> Outcome {
    let value = using_only(&mut call.keys, 0..0, |keys| keys.get(call.args[1]))?;
    call.reply
        .status(value.map_or("none", |value| Type::name_of(value.kind, value.bytes)));
    Ok(())
}

pub fn rename(call: &mut Call) -> Outcome {
    if call.args[1] == call.args[2] {
        call.keys.release_if_torn(call.args[1])?;
    }
    move_value(call, true)?;
    call.reply.ok();
    Ok(())
}

pub fn renamenx(call: &mut Call) -> Outcome {
    let moved = move_value(call, false)?;
    call.reply.flag(moved);
    Ok(())
}

pub fn copy(call: &mut Call) -> Outcome {
    let (from, to, mut options) = (call.args[1], call.args[2], &call.args[3..]);
    let mut overwrite = false;
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_str() {
            "replace" => overwrite = true,
            "db" if integer(options.split_off_first().ok_or(SYNTAX)?)? == 0 => {}
            "db" => return Err(error("ERR DB index is out of range")),
            _ => return Err(SYNTAX),
        }
    }
    if from == to {
        return Err(error("ERR source and destination objects are the same"));
    }
    let mut value = call.keys.get(from)?;
    if value.is_some() && !overwrite && call.keys.get(to)?.is_some() {
        value = None;
    }
    if let Some(value) = value {
        as_whole(&mut call.keys, to, |keys| {
            match Collection::of_value(keys, from, value)? {
                Some(collection) => collection.copy_to(keys, to)?,
                None => keys.put_copy(to, value, value.expires_at_ms),
            }
            Ok(())
        })?;
    }
    call.reply.flag(value.is_some());
    Ok(())
}

fn move_value<'a>(call: &mut Call<'a, '_>, overwrite: bool) -> Outcome<bool> {
    let (from, to) = (call.args[1], call.args[2]);
    let value = call.keys.get(from)?.ok_or(error("ERR no such key"))?;
    if from == to || !overwrite && call.keys.get(to)?.is_some() {
        return Ok(false);
    }
    call.keys.pass_ties(from, to);
    let is_far = call.keys.is_across() && Slot::of(from) != Slot::of(to);
    if let Some(collection) = Collection::of_value(&mut call.keys, from, value)? {
        // Pages cannot change their slot.
        if is_far {
            as_whole(&mut call.keys, to, |keys| {
                keys.moving(|keys| collection.copy_to(keys, to))
            })?;
            call.keys.delete(from);
            return Ok(true);
        }
        collection.note_renamed(&mut call.keys, to);
    }
    let put = |keys: &mut View<'a, '_>| {
        keys.put_copy(to, value, value.expires_at_ms);
        Ok(())
    };
    match is_far {
        true => as_whole(&mut call.keys, to, put)?,
        false => {
            tell(&mut call.keys, from, |it| it.say("RENAME", &[to])).by(&mut call.keys, put)?
        }
    }
    call.keys.delete(from);
    Ok(true)
}
