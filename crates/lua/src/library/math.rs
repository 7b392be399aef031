//! `math`.

use super::{Args, Native, give, native};
use crate::meter::STEP;
use crate::value::{Value, mix};
use crate::vm::{Run, Vm};

/// The price of any function of the processor or the mathematics library.
const FUNCTION_WORK: usize = 8 * STEP;

pub static FUNCTIONS: &[Native] = &[
    native("abs", |vm, args| unary(vm, args, f64::abs)),
    native("acos", |vm, args| unary(vm, args, f64::acos)),
    native("asin", |vm, args| unary(vm, args, f64::asin)),
    native("atan", |vm, args| unary(vm, args, f64::atan)),
    native("atan2", |vm, args| binary(vm, args, f64::atan2)),
    native("ceil", |vm, args| unary(vm, args, f64::ceil)),
    native("cos", |vm, args| unary(vm, args, f64::cos)),
    native("cosh", |vm, args| unary(vm, args, f64::cosh)),
    native("deg", |vm, args| unary(vm, args, f64::to_degrees)),
    native("exp", |vm, args| unary(vm, args, f64::exp)),
    native("floor", |vm, args| unary(vm, args, f64::floor)),
    native("fmod", fmod),
    native("frexp", frexp),
    native("ldexp", |vm, args| binary(vm, args, scale)),
    native("log", |vm, args| unary(vm, args, f64::ln)),
    native("log10", |vm, args| unary(vm, args, f64::log10)),
    native("max", |vm, args| best(vm, args, |a, b| a > b)),
    native("min", |vm, args| best(vm, args, |a, b| a < b)),
    native("mod", fmod),
    native("modf", modf),
    native("pow", |vm, args| binary(vm, args, f64::powf)),
    native("rad", |vm, args| unary(vm, args, f64::to_radians)),
    native("random", random),
    native("randomseed", randomseed),
    native("sin", |vm, args| unary(vm, args, f64::sin)),
    native("sinh", |vm, args| unary(vm, args, f64::sinh)),
    native("sqrt", |vm, args| unary(vm, args, f64::sqrt)),
    native("tan", |vm, args| unary(vm, args, f64::tan)),
    native("tanh", |vm, args| unary(vm, args, f64::tanh)),
];

/// POSIX's `lrand48`, so that a script which sets a seed draws the same numbers as in Valkey.
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(mix(mix(seed)))
    }

    fn fraction(&mut self) -> f64 {
        const RANGE: u64 = i32::MAX as u64;
        self.0 = self.0.wrapping_mul(0x5_deec_e66d).wrapping_add(11) & ((1 << 48) - 1);
        ((self.0 >> 17) % RANGE) as f64 / RANGE as f64
    }
}

fn unary(vm: &mut Vm, args: Args, function: fn(f64) -> f64) -> Run<usize> {
    vm.heap.meter.note(FUNCTION_WORK);
    let result = function(args.number(vm, 1)?);
    give(vm, [Value::Number(result)])
}

fn binary(vm: &mut Vm, args: Args, function: fn(f64, f64) -> f64) -> Run<usize> {
    vm.heap.meter.note(FUNCTION_WORK);
    let result = function(args.number(vm, 1)?, args.number(vm, 2)?);
    give(vm, [Value::Number(result)])
}

fn best(vm: &mut Vm, args: Args, beats: fn(f64, f64) -> bool) -> Run<usize> {
    let mut best = args.number(vm, 1)?;
    for n in 2..=args.count {
        let number = args.number(vm, n)?;
        if beats(number, best) {
            best = number;
        }
    }
    give(vm, [Value::Number(best)])
}

/// An exact remainder takes a step for each binary place between the two numbers.
fn fmod(vm: &mut Vm, args: Args) -> Run<usize> {
    let places = exponent(args.number(vm, 1)?) - exponent(args.number(vm, 2)?);
    vm.heap
        .meter
        .charge(places.clamp(0, 2200) as usize * STEP)?;
    binary(vm, args, |a, b| a % b)
}

fn frexp(vm: &mut Vm, args: Args) -> Run<usize> {
    let number = args.number(vm, 1)?;
    let exponent = f64::from(exponent(number));
    give(vm, [scale(number, -exponent), exponent].map(Value::Number))
}

fn exponent(number: f64) -> i32 {
    match number {
        _ if number.is_normal() => (number.to_bits() >> 52 & 0x7ff) as i32 - 1022,
        _ if number.is_subnormal() => exponent(scale(number, 64.0)) - 64,
        _ => 0,
    }
}

/// Multiplies by a power of two, in two steps because the power itself may be out of range.
fn scale(number: f64, exponent: f64) -> f64 {
    let exponent = (exponent as i32).clamp(-2044, 2046);
    number * 2f64.powi(exponent / 2) * 2f64.powi(exponent - exponent / 2)
}

fn modf(vm: &mut Vm, args: Args) -> Run<usize> {
    let number = args.number(vm, 1)?;
    let fraction = if number.is_infinite() {
        0.0
    } else {
        number.fract()
    };
    give(vm, [number.trunc(), fraction].map(Value::Number))
}

fn random(vm: &mut Vm, args: Args) -> Run<usize> {
    let fraction = vm.settings.random.fraction();
    let (low, high) = match args.count {
        0 => return give(vm, [Value::Number(fraction)]),
        1 => (1, args.integer(vm, 1)?),
        2 => (args.integer(vm, 1)?, args.integer(vm, 2)?),
        _ => return Err(vm.error("wrong number of arguments")),
    };
    if low > high {
        return Err(args.bad(vm, args.count, "interval is empty"));
    }
    let drawn = (fraction * (high - low + 1) as f64).floor() + low as f64;
    give(vm, [Value::Number(drawn)])
}

fn randomseed(vm: &mut Vm, args: Args) -> Run<usize> {
    vm.settings.random = Random(u64::from(args.integer(vm, 1)? as u32) << 16 | 0x330e);
    Ok(0)
}
