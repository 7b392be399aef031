//! Lua's global functions, less those that load files, print, or change environments.

use super::{Args, Native, RESULTS_MAX, give, give_string, native};
use crate::code::ALL;
use crate::compiler::{CompileError, compile};
use crate::meter::STEP;
use crate::value::Value;
use crate::vm::{Fault, Run, Vm};
use crate::{number, operators};
use std::sync::Arc;

/// `os.clock` tells the time by the work done, since the interpreter has no clock.
const WORK_PER_SECOND: f64 = 2e9;

pub static FUNCTIONS: &[Native] = &[
    native("next", next),
    native("assert", assert),
    native("collectgarbage", |vm, _| give(vm, [Value::Number(0.0)])),
    native("error", error),
    native("gcinfo", |vm, _| give(vm, [Value::Number(0.0)])),
    native("getmetatable", getmetatable),
    native("ipairs", ipairs),
    native("load", load),
    native("loadstring", loadstring),
    native("pairs", pairs),
    native("pcall", pcall),
    native("rawequal", rawequal),
    native("rawget", rawget),
    native("rawset", rawset),
    native("select", select),
    native("setmetatable", setmetatable),
    native("tonumber", tonumber),
    native("tostring", tostring),
    native("type", type_of),
    native("unpack", unpack),
    native("xpcall", xpcall),
];
pub static OS_FUNCTIONS: &[Native] = &[native("clock", clock)];
pub static GLOBALS_GUARD: &[Native] = &[native("__index", missing_global)];
static NEXT_ITEM: Native = native("(for generator)", next_item);

fn assert(vm: &mut Vm, args: Args) -> Run<usize> {
    if args.any(vm, 1)?.is_true() {
        return Ok(args.count);
    }
    if args.get(vm, 2).is_nil() {
        return Err(vm.error("assertion failed!"));
    }
    let message = args.string(vm, 2)?;
    let message = vm.heap.copy(message, 2)?;
    Err(vm.error(message))
}

fn error(vm: &mut Vm, args: Args) -> Run<usize> {
    let (value, level) = (args.get(vm, 1), args.integer_or(vm, 2, 1)?);
    let position = usize::try_from(level - 1)
        .ok()
        .and_then(|up| vm.position(up));
    vm.heap.meter.note(64 * STEP);
    let Some((position, message)) = position.zip(operators::to_str(vm, value)?) else {
        return Err(Fault::Error(value));
    };
    let position = vm.heap.new_str(format!("{position}: ").as_bytes())?;
    Err(Fault::Error(Value::Str(vm.heap.join([position, message])?)))
}

fn missing_global(vm: &mut Vm, args: Args) -> Run<usize> {
    let name = args.string(vm, 2)?;
    let name = vm.heap.copy(name, 4)?;
    let start = b"Script attempted to access nonexistent global variable '";
    Err(vm.error([&start[..], &name, b"'"].concat()))
}

/// Calls the function at `at`. If it raises an error, removes what is left of the call and returns
/// the error's value. A halt is not an error, and passes through.
fn protect(vm: &mut Vm, at: usize, wanted: u16) -> Run<Option<Value>> {
    let depth = vm.thread.frames.len();
    match vm.call_at(at, wanted) {
        Err(Fault::Error(error)) => {
            vm.thread.frames.truncate(depth);
            vm.thread.stack.truncate(at);
            Ok(Some(error))
        }
        outcome => outcome.map(|()| None),
    }
}

fn pcall(vm: &mut Vm, args: Args) -> Run<usize> {
    args.any(vm, 1)?;
    let plain_nesting = vm.plain_nesting;
    vm.plain_nesting += usize::from(vm.nesting == plain_nesting);
    let outcome = protect(vm, args.function + 1, ALL);
    vm.plain_nesting = plain_nesting;
    let Some(mut error) = outcome? else {
        vm.thread.stack[args.function] = Value::Bool(true);
        return Ok(vm.thread.stack.len() - args.function);
    };
    // A command's error is a table, but scripts that catch it expect its text.
    if let Value::Table(table) = error
        && let text @ Value::Str(_) = vm.heap.field(table, "err")
    {
        error = text;
    }
    give(vm, [Value::Bool(false), error])
}

fn xpcall(vm: &mut Vm, args: Args) -> Run<usize> {
    let (handler, at) = (args.any(vm, 2)?, args.function + 1);
    vm.thread.stack.truncate(at + 1);
    let error = protect(vm, at, ALL)?;
    if let Some(error) = error {
        vm.thread.stack.extend([handler, error]);
        if protect(vm, at, 1)?.is_some() {
            give_string(vm, "error in error handling")?;
        }
    }
    vm.thread.stack[args.function] = Value::Bool(error.is_none());
    Ok(vm.thread.stack.len() - args.function)
}

fn getmetatable(vm: &mut Vm, args: Args) -> Run<usize> {
    let value = args.any(vm, 1)?;
    let shown = match operators::metamethod(vm, value, "__metatable") {
        Value::Nil => operators::metatable(vm, value).map_or(Value::Nil, Value::Table),
        substitute => substitute,
    };
    give(vm, [shown])
}

fn setmetatable(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.writable_table(vm, 1)?;
    let metatable = match args.get(vm, 2) {
        Value::Table(metatable) => Some(metatable),
        Value::Nil if args.count >= 2 => None,
        _ => return Err(args.bad(vm, 2, "nil or table expected")),
    };
    if !operators::metamethod(vm, Value::Table(table), "__metatable").is_nil() {
        return Err(vm.error("cannot change a protected metatable"));
    }
    vm.heap.open(table).0.metatable = metatable;
    give(vm, [Value::Table(table)])
}

fn next(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, key) = (args.table(vm, 1)?, args.get(vm, 2));
    let (table, mut context) = vm.heap.open(table);
    match table.next(key, &mut context) {
        Ok(Some((key, value))) => give(vm, [key, value]),
        Ok(None) => give(vm, [Value::Nil]),
        Err(_) => Err(vm.plain_error("invalid key to 'next'")),
    }
}

fn pairs(vm: &mut Vm, args: Args) -> Run<usize> {
    let (next, table) = (Value::Native(&FUNCTIONS[0]), args.table(vm, 1)?);
    give(vm, [next, Value::Table(table), Value::Nil])
}

fn ipairs(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = Value::Table(args.table(vm, 1)?);
    give(vm, [Value::Native(&NEXT_ITEM), table, Value::from(0)])
}

fn next_item(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, key) = (args.table(vm, 1)?, Value::Number(args.number(vm, 2)? + 1.0));
    match vm.heap.get(table, key) {
        Value::Nil => Ok(0),
        item => give(vm, [key, item]),
    }
}

fn load(vm: &mut Vm, args: Args) -> Run<usize> {
    let (reader, mut source) = (args.callable(vm, 1)?, Vec::new());
    while let piece = vm.call(reader, &[])?
        && let Some(piece) = operators::to_str(vm, piece)?.filter(|piece| piece.len > 0)
    {
        vm.heap.append(&mut source, piece)?;
    }
    give_compiled(vm, &source, "(load)")
}

fn loadstring(vm: &mut Vm, args: Args) -> Run<usize> {
    let source = args.string(vm, 1)?;
    let source = vm.heap.copy(source, 0)?;
    let line = source.iter().take(43).take_while(|&&byte| byte != b'\n');
    let shown = &source[..line.count()];
    let rest = if shown.len() < source.len() {
        "..."
    } else {
        ""
    };
    let name = format!("[string \"{}{rest}\"]", String::from_utf8_lossy(shown));
    give_compiled(vm, &source, &name)
}

/// Only source text can be loaded: there is no such thing as a binary chunk.
fn give_compiled(vm: &mut Vm, source: &[u8], name: &str) -> Run<usize> {
    match compile(source, name, &mut vm.heap.meter) {
        Ok(chunk) => {
            vm.heap.meter.allocate(2 * chunk.footprint())?;
            let function = vm.load(&Arc::new(chunk))?;
            give(vm, [function])
        }
        Err(CompileError::Syntax(message)) => {
            Ok(give(vm, [Value::Nil])? + give_string(vm, message)?)
        }
        Err(CompileError::Halt(halt)) => Err(halt.into()),
    }
}

fn rawequal(vm: &mut Vm, args: Args) -> Run<usize> {
    let (a, b) = (args.any(vm, 1)?, args.any(vm, 2)?);
    let is_same = operators::raw_equal(vm, a, b);
    give(vm, [Value::Bool(is_same)])
}

fn rawget(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, key) = (args.table(vm, 1)?, args.any(vm, 2)?);
    let value = vm.heap.get(table, key);
    give(vm, [value])
}

fn rawset(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, key, value) = (args.table(vm, 1)?, args.any(vm, 2)?, args.any(vm, 3)?);
    operators::assign_raw(vm, table, key, value)?;
    give(vm, [Value::Table(table)])
}

fn select(vm: &mut Vm, args: Args) -> Run<usize> {
    if matches!(args.get(vm, 1), Value::Str(text) if vm.heap.bytes(text).starts_with(b"#")) {
        return give(vm, [Value::from(args.count - 1)]);
    }
    let count = args.count as i64;
    match args.integer(vm, 1)? {
        first @ 1.. => Ok((count - first).max(0) as usize),
        from_end if (1..count).contains(&-from_end) => Ok(-from_end as usize),
        _ => Err(args.bad(vm, 1, "index out of range")),
    }
}

fn tonumber(vm: &mut Vm, args: Args) -> Run<usize> {
    let number = match args.integer_or(vm, 2, 10)? {
        10 => args
            .any(vm, 1)
            .and_then(|it| operators::to_number(vm, it))?,
        base @ 2..=36 => {
            let text = args.string(vm, 1)?;
            let text = vm.heap.copy(text, 2 * STEP)?.to_ascii_lowercase();
            let (is_negative, unsigned) = number::split_sign(number::trim(&text));
            let digits = match unsigned {
                [b'0', b'x', digits @ ..] if base == 16 => digits,
                digits => digits,
            };
            // As in C's `strtoul`, a negative number wraps around unless it is too large.
            number::parse_digits(digits, base as u32).map(|it| match is_negative && it < u64::MAX {
                true => it.wrapping_neg() as f64,
                false => it as f64,
            })
        }
        _ => return Err(args.bad(vm, 2, "base out of range")),
    };
    give(vm, [number.map_or(Value::Nil, Value::Number)])
}

fn tostring(vm: &mut Vm, args: Args) -> Run<usize> {
    let value = args.any(vm, 1)?;
    let handler = operators::metamethod(vm, value, "__tostring");
    if !handler.is_nil() {
        let text = vm.call(handler, &[value])?;
        return give(vm, [text]);
    }
    if let Some(string) = operators::to_str(vm, value)? {
        return give(vm, [Value::Str(string)]);
    }
    match value {
        Value::Nil => give_string(vm, "nil"),
        Value::Bool(truth) => give_string(vm, if truth { "true" } else { "false" }),
        Value::Null => give_string(vm, "userdata: (nil)"),
        _ => {
            vm.heap.meter.note(32 * STEP);
            give_string(
                vm,
                format!("{}: {:#010x}", value.type_name(), value.identity()),
            )
        }
    }
}

fn type_of(vm: &mut Vm, args: Args) -> Run<usize> {
    let name = args.any(vm, 1)?.type_name();
    give_string(vm, name)
}

fn unpack(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, first) = (args.table(vm, 1)?, args.integer_or(vm, 2, 1)?);
    let last = args.integer_or(vm, 3, vm.heap.table(table).len() as i64)?;
    let count = (last - first + 1).max(0) as usize;
    if count >= RESULTS_MAX {
        return Err(vm.error("too many results to unpack"));
    }
    for key in first..=last {
        vm.heap.meter.charge(2 * STEP)?;
        let item = vm.heap.get(table, Value::Number(key as f64));
        vm.push(item);
    }
    Ok(count)
}

fn clock(vm: &mut Vm, _: Args) -> Run<usize> {
    let seconds = vm.heap.meter.work() as f64 / WORK_PER_SECOND;
    give(vm, [Value::Number(seconds)])
}
