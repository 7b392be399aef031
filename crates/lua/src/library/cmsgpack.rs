//! `cmsgpack`, which reads and writes MessagePack.

use super::{Args, Native, RESULTS_MAX, give_string, native};
use crate::meter::STEP;
use crate::operators;
use crate::value::{Str, TableId, Value};
use crate::vm::{Run, Vm};

/// Tables that are nested deeper are packed as nil, which also ends a cycle.
const PACKED_DEPTH_MAX: usize = 16;
const UNPACKED_DEPTH_MAX: usize = 1000;

pub static FUNCTIONS: &[Native] = &[
    native("pack", pack),
    native("unpack", |vm, args| unpack(vm, args, 0, 0)),
    native("unpack_limit", unpack_limit),
    native("unpack_one", unpack_one),
];

fn pack(vm: &mut Vm, args: Args) -> Run<usize> {
    if args.count == 0 {
        return Err(args.bad(vm, 0, "MessagePack pack needs input."));
    }
    let mut packed = Vec::new();
    for n in 1..=args.count {
        write(vm, args.get(vm, n), 0, &mut packed)?;
    }
    give_string(vm, packed)
}

fn write(vm: &mut Vm, value: Value, depth: usize, out: &mut Vec<u8>) -> Run {
    vm.heap.meter.charge(4 * STEP)?;
    match value {
        Value::Bool(truth) => out.push(0xc2 + u8::from(truth)),
        Value::Number(number) => write_number(number, out),
        Value::Str(string) => {
            match string.len {
                length @ ..32 => out.push(0xa0 + length as u8),
                length => write_sized(0xd9, 1, length.into(), out),
            }
            vm.heap.append(out, string)?;
        }
        Value::Table(table) if depth < PACKED_DEPTH_MAX => write_table(vm, table, depth + 1, out)?,
        _ => out.push(0xc0),
    }
    Ok(())
}

fn write_table(vm: &mut Vm, table: TableId, depth: usize, out: &mut Vec<u8>) -> Run {
    let (mut position, mut count, mut is_array) = (0, 0, true);
    while let Some((key, _)) = vm.heap.advance(table, &mut position)? {
        count += 1;
        is_array &= matches!(key, Value::Number(key) if key == count as f64);
    }
    let (short_tag, tag) = if is_array { (0x90, 0xdc) } else { (0x80, 0xde) };
    match count {
        ..16 => out.push(short_tag + count as u8),
        _ => write_sized(tag, 2, count, out),
    }
    position = 0;
    while let Some((key, value)) = vm.heap.advance(table, &mut position)? {
        if !is_array {
            write(vm, key, depth, out)?;
        }
        write(vm, value, depth, out)?;
    }
    Ok(())
}

fn write_number(number: f64, out: &mut Vec<u8>) {
    let whole = crate::number::truncate(number);
    if whole as f64 != number {
        match f64::from(number as f32) == number {
            true => write_tagged(0xca, 4, (number as f32).to_bits().into(), out),
            false => write_tagged(0xcb, 8, number.to_bits(), out),
        }
        return;
    }
    match whole {
        -32..128 => out.push(whole as u8),
        128.. => write_sized(0xcc, 1, whole as u64, out),
        -0x80.. => write_tagged(0xd0, 1, whole as u64, out),
        -0x8000.. => write_tagged(0xd1, 2, whole as u64, out),
        -0x8000_0000.. => write_tagged(0xd2, 4, whole as u64, out),
        _ => write_tagged(0xd3, 8, whole as u64, out),
    }
}

/// Writes a number in the fewest bytes. Each next tag stands for twice as many.
fn write_sized(mut tag: u8, mut size: usize, number: u64, out: &mut Vec<u8>) {
    while size < 8 && number >> (8 * size) != 0 {
        (tag, size) = (tag + 1, 2 * size);
    }
    write_tagged(tag, size, number, out);
}

fn write_tagged(tag: u8, size: usize, bits: u64, out: &mut Vec<u8>) {
    out.push(tag);
    out.extend_from_slice(&bits.to_be_bytes()[8 - size..]);
}

fn unpack_one(vm: &mut Vm, args: Args) -> Run<usize> {
    let offset = args.integer_or(vm, 2, 0)?;
    unpack(vm, args, 1, offset)
}

fn unpack_limit(vm: &mut Vm, args: Args) -> Run<usize> {
    let (limit, offset) = (args.integer(vm, 2)?, args.integer_or(vm, 3, 0)?);
    unpack(vm, args, limit, offset)
}

/// With a limit or an offset, the values come after the offset of the next one, or -1.
fn unpack(vm: &mut Vm, args: Args, limit: i64, offset: i64) -> Run<usize> {
    let data = args.string(vm, 1)?;
    let length = data.len();
    if offset < 0 || limit < 0 {
        return Err(vm.error(format!(
            "Invalid request to unpack with offset of {offset} and limit of {length}."
        )));
    }
    if offset as usize > length {
        return Err(vm.error(format!(
            "Start offset {offset} greater than input length {length}."
        )));
    }
    let (mut rest, wants_all) = (
        data.slice(offset as usize..length),
        (limit, offset) == (0, 0),
    );
    let (first, mut count) = (vm.thread.stack.len(), 0);
    while rest.len > 0 && (wants_all || count < limit as usize) {
        if count == RESULTS_MAX {
            return Err(vm.error("stack overflow (too many return values at once)"));
        }
        let value = read(vm, &mut rest, 0)?;
        vm.push(value);
        count += 1;
    }
    if !wants_all {
        let next = if rest.len == 0 {
            -1.0
        } else {
            (length - rest.len()) as f64
        };
        vm.thread.stack.insert(first, Value::Number(next));
    }
    Ok(vm.thread.stack.len() - first)
}

fn read(vm: &mut Vm, rest: &mut Str, depth: usize) -> Run<Value> {
    vm.heap.meter.charge(4 * STEP)?;
    if depth > UNPACKED_DEPTH_MAX {
        return Err(vm.error("stack overflow (too many nested tables)"));
    }
    let tag = read_bits(vm, rest, 1)?;
    // What follows a tag, or what is left of a short one, is a number or a length.
    let bits = match tag {
        0x80..=0x9f => tag % 16,
        0xa0..=0xbf => tag % 32,
        0xca | 0xcb => read_bits(vm, rest, 4 << (tag - 0xca))?,
        0xcc..=0xd3 => read_bits(vm, rest, 1 << (tag % 4))?,
        0xd9..=0xdb => read_bits(vm, rest, 1 << (tag - 0xd9))?,
        0xdc..=0xdf => read_bits(vm, rest, 2 << (tag % 2))?,
        _ => tag,
    };
    Ok(match tag {
        0x00..=0x7f | 0xcc..=0xcf => Value::Number(bits as f64),
        0xd0 | 0xe0.. => Value::Number((bits as i8).into()),
        0xd1 => Value::Number((bits as i16).into()),
        0xd2 => Value::Number((bits as i32).into()),
        0xd3 => Value::Number(bits as i64 as f64),
        0xca => Value::Number(f32::from_bits(bits as u32).into()),
        0xcb => Value::Number(f64::from_bits(bits)),
        0xc0 => Value::Nil,
        0xc2 | 0xc3 => Value::Bool(tag == 0xc3),
        0xa0..=0xbf | 0xd9..=0xdb => Value::Str(take(vm, rest, bits as usize)?),
        0x80..=0x9f | 0xdc..=0xdf => {
            let (table, is_array) = (vm.heap.new_table()?, matches!(tag, 0x90..=0xdd));
            let mut items = Vec::new();
            for _ in 0..bits {
                let first = read(vm, rest, depth + 1)?;
                if is_array {
                    items.push(first);
                } else {
                    let value = read(vm, rest, depth + 1)?;
                    operators::assign_raw(vm, table, first, value)?;
                }
            }
            let (list, mut context) = vm.heap.open(table);
            let length = crate::holes::length(&items, context.meter)?;
            list.set_list(0, &items[..length], &mut context)?;
            for (key, &item) in (1usize..).zip(&items).skip(length) {
                list.set(key.into(), item, &mut context)?;
            }
            Value::Table(table)
        }
        _ => return Err(vm.error("Bad data format in input.")),
    })
}

fn read_bits(vm: &mut Vm, rest: &mut Str, size: usize) -> Run<u64> {
    let bytes = take(vm, rest, size)?;
    Ok(vm
        .heap
        .bytes(bytes)
        .iter()
        .fold(0, |bits, &byte| bits << 8 | u64::from(byte)))
}

fn take(vm: &mut Vm, rest: &mut Str, size: usize) -> Run<Str> {
    if size > rest.len() {
        return Err(vm.error("Missing bytes in input."));
    }
    let taken = rest.slice(0..size);
    *rest = rest.slice(size..rest.len());
    Ok(taken)
}
