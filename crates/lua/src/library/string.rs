//! `string`. A substring is a view of the same bytes, and costs nothing.

use super::pattern::{Capture, MatchError, Matcher};
use super::{Args, Native, RESULTS_MAX, format, give, give_string, native};
use crate::heap::Function;
use crate::meter::{ALLOCATION, STEP};
use crate::operators;
use crate::value::{Str, Value};
use crate::vm::{Run, Vm};
use std::ops::Range;

pub static FUNCTIONS: &[Native] = &[
    native("byte", byte),
    native("char", char),
    // Its result could only be loaded, and Valkey refuses that too.
    native("dump", |vm, _| give_string(vm, "\x1bLua")),
    native("find", find),
    native("format", format::format),
    native("gfind", gmatch),
    native("gmatch", gmatch),
    native("gsub", gsub),
    native("len", len),
    native("lower", |vm, args| {
        transform(vm, args, <[u8]>::make_ascii_lowercase)
    }),
    native("match", first_match),
    native("rep", rep),
    native("reverse", |vm, args| transform(vm, args, <[u8]>::reverse)),
    native("sub", sub),
    native("upper", |vm, args| {
        transform(vm, args, <[u8]>::make_ascii_uppercase)
    }),
];
static NEXT_MATCH: Native = native("(for generator)", next_match);

struct Found {
    subject: Str,
    range: Range<usize>,
    captures: Vec<Capture>,
}

impl Found {
    /// The first capture of a pattern that has none is the whole match.
    fn capture(&self, vm: &mut Vm, index: usize) -> Run<Value> {
        match self.captures.get(index) {
            Some(Capture::Text(range)) => Ok(Value::Str(self.subject.slice(range.clone()))),
            Some(Capture::Position(at)) => Ok(Value::from(at + 1)),
            Some(Capture::Open(_)) => Err(vm.error("unfinished capture")),
            None if index == 0 => Ok(Value::Str(self.whole())),
            None => Err(vm.error("invalid capture index")),
        }
    }

    fn whole(&self) -> Str {
        self.subject.slice(self.range.clone())
    }

    fn push_captures(&self, vm: &mut Vm, at_least: usize) -> Run<usize> {
        let count = self.captures.len().max(at_least);
        for index in 0..count {
            let capture = self.capture(vm, index)?;
            vm.push(capture);
        }
        Ok(count)
    }
}

/// Turns positions that count from 1, or from the end if negative, into a range of the string.
fn span(string: Str, first: i64, last: i64) -> Range<usize> {
    let length = i64::from(string.len);
    let absolute = |at: i64| if at < 0 { at + length + 1 } else { at };
    let start = (absolute(first) - 1).clamp(0, length);
    start as usize..absolute(last).clamp(start, length) as usize
}

fn byte(vm: &mut Vm, args: Args) -> Run<usize> {
    let (string, first) = (args.string(vm, 1)?, args.integer_or(vm, 2, 1)?);
    let part = string.slice(span(string, first, args.integer_or(vm, 3, first)?));
    if part.len() >= RESULTS_MAX {
        return Err(vm.error("stack overflow (string slice too long)"));
    }
    vm.heap.meter.charge(part.len() * STEP)?;
    let codes = vm.heap.bytes(part).iter();
    vm.thread
        .stack
        .extend(codes.map(|&code| Value::Number(code.into())));
    Ok(part.len())
}

fn char(vm: &mut Vm, args: Args) -> Run<usize> {
    let code = |n| u8::try_from(args.integer(vm, n)?).map_err(|_| args.bad(vm, n, "invalid value"));
    let bytes = (1..=args.count).map(code).collect::<Run<Vec<u8>>>()?;
    vm.heap.meter.note(ALLOCATION);
    give_string(vm, bytes)
}

fn len(vm: &mut Vm, args: Args) -> Run<usize> {
    let string = args.string(vm, 1)?;
    give(vm, [string.len().into()])
}

fn transform(vm: &mut Vm, args: Args, change: fn(&mut [u8])) -> Run<usize> {
    let string = args.string(vm, 1)?;
    let mut bytes = vm.heap.copy(string, 1)?;
    change(&mut bytes);
    give_string(vm, bytes)
}

fn rep(vm: &mut Vm, args: Args) -> Run<usize> {
    let (string, count) = (args.string(vm, 1)?, args.integer(vm, 2)?.max(0) as usize);
    let repeated = vm.heap.repeat(string, count)?;
    give(vm, [Value::Str(repeated)])
}

fn sub(vm: &mut Vm, args: Args) -> Run<usize> {
    let string = args.string(vm, 1)?;
    let range = span(string, args.integer(vm, 2)?, args.integer_or(vm, 3, -1)?);
    give(vm, [Value::Str(string.slice(range))])
}

/// The first match from `start` on, or only at `start` if it is anchored.
fn search(
    vm: &mut Vm,
    subject: Str,
    pattern: Str,
    start: usize,
    anchored: bool,
) -> Run<Option<Found>> {
    let heap = &mut *vm.heap;
    heap.meter.note(ALLOCATION);
    let end = if anchored { start } else { subject.len() } + 1;
    let mut matcher = Matcher::new(subject.of(&heap.text), &mut heap.meter);
    match matcher.search(pattern.of(&heap.text), start..end) {
        Ok(range) => Ok(range.map(|range| Found {
            subject,
            range,
            captures: matcher.captures,
        })),
        Err(MatchError::Halt(halt)) => Err(halt.into()),
        Err(MatchError::Malformed(why)) => {
            vm.heap.meter.note(pattern.len() * STEP);
            Err(vm.error(why))
        }
    }
}

/// The pattern without its `^`, and whether it had one.
fn split_anchor(vm: &Vm, pattern: Str) -> (Str, bool) {
    let anchored = vm.heap.bytes(pattern).starts_with(b"^");
    (pattern.slice(anchored.into()..pattern.len()), anchored)
}

/// Searches as the arguments of `find` and `match` say.
fn search_once(vm: &mut Vm, args: Args, is_plain: bool) -> Run<Option<Found>> {
    let (subject, pattern) = (args.string(vm, 1)?, args.string(vm, 2)?);
    let start = span(subject, args.integer_or(vm, 3, 1)?, -1).start;
    if !is_plain {
        let (pattern, anchored) = split_anchor(vm, pattern);
        return search(vm, subject, pattern, start, anchored);
    }
    vm.heap
        .meter
        .charge(ALLOCATION + pattern.len() * 2 * STEP)?;
    let rest = &vm.heap.bytes(subject)[start..];
    let offset = memchr::memmem::find(rest, vm.heap.bytes(pattern));
    vm.heap.meter.note(4 * offset.unwrap_or(rest.len()));
    Ok(offset.map(|offset| Found {
        subject,
        range: start + offset..start + offset + pattern.len(),
        captures: Vec::new(),
    }))
}

fn find(vm: &mut Vm, args: Args) -> Run<usize> {
    let pattern = args.string(vm, 2)?;
    vm.heap.meter.charge(pattern.len() * STEP)?;
    let is_literal = !vm
        .heap
        .bytes(pattern)
        .iter()
        .any(|it| b"^$*+?.([%-".contains(it));
    let Some(found) = search_once(vm, args, is_literal || args.get(vm, 4).is_true())? else {
        return give(vm, [Value::Nil]);
    };
    let ends = [found.range.start + 1, found.range.end].map(Value::from);
    Ok(give(vm, ends)? + found.push_captures(vm, 0)?)
}

fn first_match(vm: &mut Vm, args: Args) -> Run<usize> {
    match search_once(vm, args, false)? {
        Some(found) => found.push_captures(vm, 1),
        None => give(vm, [Value::Nil]),
    }
}

/// The iterator's state is a table of the subject, the pattern and where to go on.
fn gmatch(vm: &mut Vm, args: Args) -> Run<usize> {
    let (subject, pattern) = (args.string(vm, 1)?, args.string(vm, 2)?);
    let state = vm
        .heap
        .new_list(&[Value::Str(subject), Value::Str(pattern), 0.into()])?;
    let iterator = vm
        .heap
        .new_function(Function::Bound(&NEXT_MATCH, Value::Table(state)))?;
    give(vm, [iterator])
}

fn next_match(vm: &mut Vm, args: Args) -> Run<usize> {
    let state = args.table(vm, 1)?;
    let &mut [
        Value::Str(subject),
        Value::Str(pattern),
        Value::Number(start),
    ] = vm.heap.open(state).0.items_mut()
    else {
        return Ok(0);
    };
    let Some(found) = search(vm, subject, pattern, start as usize, false)? else {
        return Ok(0);
    };
    let next = found.range.end + usize::from(found.range.is_empty());
    vm.heap.set(state, 3.into(), next.into())?;
    found.push_captures(vm, 1)
}

fn gsub(vm: &mut Vm, args: Args) -> Run<usize> {
    let (subject, pattern) = (args.string(vm, 1)?, args.string(vm, 2)?);
    let replacement = match args.get(vm, 3) {
        Value::Str(_) | Value::Number(_) => Value::Str(args.string(vm, 3)?),
        other @ (Value::Table(_) | Value::Function(_) | Value::Native(_)) => other,
        _ => return Err(args.bad(vm, 3, "string/function/table expected")),
    };
    let (pattern, anchored) = split_anchor(vm, pattern);
    let most = args
        .integer_or(vm, 4, i64::MAX)?
        .min(if anchored { 1 } else { i64::MAX });
    let (mut result, mut copied, mut start, mut count) = (Vec::new(), 0, 0, 0);
    while count < most
        && let Some(found) = search(vm, subject, pattern, start, anchored)?
    {
        vm.heap
            .append(&mut result, subject.slice(copied..found.range.start))?;
        substitute(vm, &found, replacement, &mut result)?;
        copied = found.range.end;
        start = copied + usize::from(found.range.is_empty());
        count += 1;
    }
    vm.heap
        .append(&mut result, subject.slice(copied..subject.len()))?;
    Ok(give_string(vm, result)? + give(vm, [Value::Number(count as f64)])?)
}

fn substitute(vm: &mut Vm, found: &Found, replacement: Value, result: &mut Vec<u8>) -> Run {
    let value = match replacement {
        Value::Str(template) => return expand(vm, found, template, result),
        Value::Table(_) => {
            let key = found.capture(vm, 0)?;
            operators::index(vm, replacement, key)?
        }
        _ => {
            let function = vm.thread.stack.len();
            vm.push(replacement);
            found.push_captures(vm, 1)?;
            vm.call_at(function, 1)?;
            vm.pop()
        }
    };
    let text = match operators::to_str(vm, value)? {
        Some(text) => text,
        None if !value.is_true() => found.whole(),
        None => {
            return Err(vm.error(format!(
                "invalid replacement value (a {})",
                value.type_name()
            )));
        }
    };
    Ok(vm.heap.append(result, text)?)
}

/// Adds a template, with captures in place of `%0` to `%9`.
fn expand(vm: &mut Vm, found: &Found, mut template: Str, result: &mut Vec<u8>) -> Run {
    while let Some(at) = memchr::memchr(b'%', vm.heap.bytes(template))
        && let Some(&escaped) = vm.heap.bytes(template).get(at + 1)
    {
        vm.heap.meter.note(2 * STEP);
        vm.heap.append(result, template.slice(0..at))?;
        let part = match escaped {
            b'0' => found.whole(),
            b'1'..=b'9' => {
                let capture = found.capture(vm, usize::from(escaped - b'1'))?;
                operators::to_str(vm, capture)?.unwrap_or_default()
            }
            _ => template.slice(at + 1..at + 2),
        };
        vm.heap.append(result, part)?;
        template = template.slice(at + 2..template.len());
    }
    Ok(vm.heap.append(result, template)?)
}
