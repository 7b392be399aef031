//! Commands for keys of any type.

use crate::hash;
use crate::outcome::{Outcome, error};
use crate::request::Call;
use scatterback_log::Kind;

pub fn del(call: &mut Call) -> Outcome {
    let mut deleted = 0;
    for key in &call.args[1..] {
        if call.keys.get(key)?.is_some() {
            call.keys.delete(key);
            deleted += 1;
        }
    }
    call.reply.integer(deleted);
    Ok(())
}

pub fn exists(call: &mut Call) -> Outcome {
    let mut found = 0;
    for key in &call.args[1..] {
        found += usize::from(call.keys.get(key)?.is_some());
    }
    call.reply.integer(found);
    Ok(())
}

pub fn type_of(call: &mut Call) -> Outcome {
    let value = call.keys.get(call.args[1])?;
    call.reply
        .status(value.map_or("none", |value| type_name(value.kind)));
    Ok(())
}

pub fn rename(call: &mut Call) -> Outcome {
    move_value(call, true)?;
    call.reply.ok();
    Ok(())
}

pub fn renamenx(call: &mut Call) -> Outcome {
    let moved = move_value(call, false)?;
    call.reply.flag(moved);
    Ok(())
}

pub fn type_name(kind: Kind) -> &'static str {
    if kind == Kind::String {
        "string"
    } else {
        "hash"
    }
}

fn move_value(call: &mut Call, overwrite: bool) -> Outcome<bool> {
    let (from, to) = (call.args[1], call.args[2]);
    let value = call.keys.get(from)?.ok_or(error("ERR no such key"))?;
    if from == to || !overwrite && call.keys.get(to)?.is_some() {
        return Ok(false);
    }
    hash::note_renamed(&mut call.keys, value, to)?;
    call.keys.put_copy(to, value, value.expires_at_ms);
    call.keys.delete(from);
    Ok(true)
}
