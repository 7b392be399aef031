//! Finding out what a library's code is called, and which functions it has.

use crate::arguments::excerpt;
use crate::outcome::{Outcome, Stop, error, error_from};
use bytes::Bytes;
use scatterback_lua::{CompileError, Deadline, Sandbox, Script, is_valid_name};
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Function, Library};

/// For all that one command does. It compiles the most code that a cluster may have.
pub const WORK_MAX: usize = 64 << 20;
/// A library's body runs again for every call, so it gets about a millisecond.
const BODY_WORK_MAX: usize = 2 << 20;
const SANDBOX_WORK: usize = 128 << 10;
const TOO_SLOW: Stop = error("ERR FUNCTION LOAD timeout");

/// Adds what it costs to `work`.
pub fn read_all(codes: &[impl AsRef<[u8]>], work: &mut usize) -> Outcome<Vec<Library>> {
    let (mut sandbox, mut room) = (Sandbox::default(), FUNCTIONS_BYTES_MAX);
    *work += SANDBOX_WORK;
    let read = |code: &[u8]| {
        room.checked_sub(code.len()).ok_or_else(too_large)?;
        let library = read(code, &mut sandbox, work)?;
        room = room.checked_sub(library.bytes()).ok_or_else(too_large)?;
        Ok(library)
    };
    codes.iter().map(AsRef::as_ref).map(read).collect()
}

pub fn too_large() -> Stop {
    error_from(format!(
        "ERR all libraries together may have {FUNCTIONS_BYTES_MAX} bytes"
    ))
}

fn read(code: &[u8], sandbox: &mut Sandbox, work: &mut usize) -> Outcome<Library> {
    let name = read_name(code)?;
    let (script, spent) =
        Script::compile_library(code, WORK_MAX.saturating_sub(*work), Deadline::default());
    *work += spent;
    let script = script.map_err(|why| match why {
        CompileError::Syntax(why) => error_from(format!("ERR Error compiling function: {why}")),
        CompileError::Halt(_) => TOO_SLOW,
    })?;
    let (registered, spent) = sandbox.list_functions(&script, BODY_WORK_MAX);
    *work += spent;
    let registered = registered.map_err(|why| {
        why.map_or(TOO_SLOW, |why| {
            error_from(format!("ERR Error registering functions: {why}"))
        })
    })?;
    if registered.is_empty() {
        return Err(error("ERR No functions registered"));
    }
    let functions = registered.into_iter().map(|it| Function {
        name: it.name,
        description: it.description.map(Bytes::from),
        flags: it.flags.into_iter().map(String::from).collect(),
    });
    Ok(Library {
        name,
        code: Bytes::copy_from_slice(code),
        functions: functions.collect(),
    })
}

/// From a first line such as `#!lua name=inventory`.
fn read_name(code: &[u8]) -> Outcome<String> {
    if code.starts_with("\u{feff}".as_bytes()) {
        return Err(error(
            "ERR Missing library metadata: the code begins with a byte-order mark",
        ));
    }
    let rest = code
        .strip_prefix(b"#!")
        .ok_or(error("ERR Missing library metadata"))?;
    let end = rest.iter().position(|&byte| byte == b'\n');
    let mut words =
        rest[..end.ok_or(error("ERR Invalid library metadata"))?].split(u8::is_ascii_whitespace);
    let (engine, mut name) = (words.next().unwrap_or_default(), None);
    for word in words.filter(|it| !it.is_empty()) {
        name = match word
            .split_at_checked(5)
            .filter(|it| it.0.eq_ignore_ascii_case(b"name="))
        {
            None => {
                return Err(error_from(format!(
                    "ERR Invalid metadata value given: {}",
                    excerpt(word)
                )));
            }
            _ if name.is_some() => {
                return Err(error(
                    "ERR Invalid metadata value, name argument was given multiple times",
                ));
            }
            Some((_, [b'"', name @ .., b'"'] | [b'\'', name @ .., b'\''] | name)) => Some(name),
        };
    }
    let name = name.ok_or(error("ERR Library name was not given"))?;
    if !is_valid_name(name) {
        Err(error(
            "ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one character long",
        ))
    } else if !engine.eq_ignore_ascii_case(b"lua") {
        Err(error_from(format!(
            "ERR Engine '{}' not found",
            excerpt(engine)
        )))
    } else {
        Ok(String::from_utf8_lossy(name).into_owned())
    }
}
