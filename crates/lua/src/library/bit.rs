//! `bit`: operations on 32-bit numbers, as in LuaBitOp.

use super::{Args, Native, give, give_string, native};
use crate::meter::STEP;
use crate::value::Value;
use crate::vm::{Run, Vm};

pub static FUNCTIONS: &[Native] = &[
    native("arshift", |vm, args| {
        shift(vm, args, |a, by| (a as i32 >> by) as u32)
    }),
    native("band", |vm, args| fold(vm, args, |a, b| a & b)),
    native("bnot", |vm, args| unary(vm, args, |a| !a)),
    native("bor", |vm, args| fold(vm, args, |a, b| a | b)),
    native("bswap", |vm, args| unary(vm, args, u32::swap_bytes)),
    native("bxor", |vm, args| fold(vm, args, |a, b| a ^ b)),
    native("lshift", |vm, args| shift(vm, args, |a, by| a << by)),
    native("rol", |vm, args| shift(vm, args, u32::rotate_left)),
    native("ror", |vm, args| shift(vm, args, u32::rotate_right)),
    native("rshift", |vm, args| shift(vm, args, |a, by| a >> by)),
    native("tobit", |vm, args| unary(vm, args, |a| a)),
    native("tohex", tohex),
];

/// Adding 2^52 + 2^51 rounds a number, and leaves its lowest bits at the end of the mantissa.
fn bits(vm: &mut Vm, args: Args, n: usize) -> Run<u32> {
    Ok((args.number(vm, n)? + (3u64 << 51) as f64).to_bits() as u32)
}

fn give_bits(vm: &mut Vm, bits: u32) -> Run<usize> {
    give(vm, [Value::Number(f64::from(bits as i32))])
}

fn unary(vm: &mut Vm, args: Args, operation: fn(u32) -> u32) -> Run<usize> {
    let result = operation(bits(vm, args, 1)?);
    give_bits(vm, result)
}

fn shift(vm: &mut Vm, args: Args, operation: fn(u32, u32) -> u32) -> Run<usize> {
    let result = operation(bits(vm, args, 1)?, bits(vm, args, 2)? % 32);
    give_bits(vm, result)
}

fn fold(vm: &mut Vm, args: Args, operation: fn(u32, u32) -> u32) -> Run<usize> {
    let mut result = bits(vm, args, 1)?;
    for n in 2..=args.count {
        result = operation(result, bits(vm, args, n)?);
    }
    give_bits(vm, result)
}

/// A negative number of digits asks for capitals.
fn tohex(vm: &mut Vm, args: Args) -> Run<usize> {
    let number = bits(vm, args, 1)?;
    let digits = if args.count < 2 {
        8
    } else {
        bits(vm, args, 2)? as i32
    };
    vm.heap.meter.note(32 * STEP);
    let text = match digits {
        0.. => format!("{number:08x}"),
        _ => format!("{number:08X}"),
    };
    give_string(vm, &text[8 - digits.unsigned_abs().min(8) as usize..])
}
