//! `struct`, which packs numbers and strings the way that a C compiler lays them out.

use super::format::take_while;
use super::{Args, Native, RESULTS_MAX, give, give_string, native};
use crate::meter::STEP;
use crate::value::Value;
use crate::vm::{Run, Vm};

pub static FUNCTIONS: &[Native] = &[
    native("pack", pack),
    native("size", size),
    native("unpack", unpack),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Integer {
        is_signed: bool,
    },
    Float,
    Padding,
    /// So many characters, or with a size of 0, as many as the string or the last number says.
    Chars,
    ZeroTerminated,
}

/// Reads a format string.
struct Layout<'f> {
    rest: &'f [u8],
    is_big_endian: bool,
    alignment_max: usize,
}

struct Field {
    kind: Kind,
    size: usize,
    /// The bytes before it that align it.
    gap: usize,
}

impl<'f> Layout<'f> {
    fn new(format: &'f [u8]) -> Layout<'f> {
        Layout {
            rest: format,
            is_big_endian: false,
            alignment_max: 1,
        }
    }

    /// The next field, which is to follow `offset` bytes.
    fn next(&mut self, vm: &mut Vm, args: Args, offset: usize) -> Run<Option<Field>> {
        while let Some(&letter) = self.rest.split_off_first() {
            let is_signed = letter.is_ascii_lowercase();
            let (kind, size) = match letter {
                b'b' | b'B' => (Kind::Integer { is_signed }, 1),
                b'h' | b'H' => (Kind::Integer { is_signed }, 2),
                b'l' | b'L' | b'T' => (Kind::Integer { is_signed }, 8),
                b'i' | b'I' => match self.number(vm, 4)? {
                    size @ ..=32 => (Kind::Integer { is_signed }, size),
                    size => {
                        return Err(
                            vm.error(format!("integral size {size} is larger than limit of 32"))
                        );
                    }
                },
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => (Kind::Chars, self.number(vm, 1)?),
                b's' => (Kind::ZeroTerminated, 0),
                _ => {
                    self.control(vm, args, letter)?;
                    continue;
                }
            };
            let alignment = if kind == Kind::Chars {
                1
            } else {
                size.clamp(1, self.alignment_max)
            };
            let gap = offset.wrapping_neg() & (alignment - 1);
            return Ok(Some(Field { kind, size, gap }));
        }
        Ok(None)
    }

    fn control(&mut self, vm: &mut Vm, args: Args, letter: u8) -> Run {
        match letter {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = letter == b'>',
            b'!' => match self.number(vm, 8)? {
                most if most.is_power_of_two() => self.alignment_max = most,
                most => return Err(vm.error(format!("alignment {most} is not a power of 2"))),
            },
            _ => {
                let why = format!("invalid format option '{}'", char::from(letter));
                return Err(args.bad(vm, 1, &why));
            }
        }
        Ok(())
    }

    fn number(&mut self, vm: &mut Vm, default: usize) -> Run<usize> {
        let digits = take_while(&mut self.rest, u8::is_ascii_digit);
        match str::from_utf8(digits).unwrap_or_default().parse::<i32>() {
            Ok(number) => Ok(number as usize),
            Err(_) if digits.is_empty() => Ok(default),
            Err(_) => Err(vm.error("integral size overflow")),
        }
    }

    /// Turns bytes with the lowest first into this layout's order, or back.
    fn order(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

fn format(vm: &mut Vm, args: Args) -> Run<Vec<u8>> {
    let format = args.string(vm, 1)?;
    Ok(vm.heap.copy(format, 12 * STEP)?)
}

fn pack(vm: &mut Vm, args: Args) -> Run<usize> {
    let format = format(vm, args)?;
    let (mut layout, mut packed, mut n) = (Layout::new(&format), Vec::new(), 1);
    while let Some(Field { kind, size, gap }) = layout.next(vm, args, packed.len())? {
        packed.resize(packed.len() + gap, 0);
        n += usize::from(kind != Kind::Padding);
        let bits = match kind {
            Kind::Padding => 0,
            Kind::Float if size == 4 => (args.number(vm, n)? as f32).to_bits().into(),
            Kind::Float => args.number(vm, n)?.to_bits(),
            Kind::Integer { .. } => match args.number(vm, n)? {
                negative @ ..0.0 => negative as i64 as u64,
                number => number as u64,
            },
            Kind::Chars | Kind::ZeroTerminated => {
                let text = args.string(vm, n)?;
                let size = if size == 0 { text.len() } else { size };
                if size > text.len() {
                    return Err(args.bad(vm, n, "string too short"));
                }
                vm.heap.append(&mut packed, text.slice(0..size))?;
                packed.extend((kind == Kind::ZeroTerminated).then_some(0));
                continue;
            }
        };
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&bits.to_le_bytes());
        layout.order(&mut bytes[..size]);
        vm.heap.meter.append(&mut packed, &bytes[..size])?;
    }
    give_string(vm, packed)
}

fn size(vm: &mut Vm, args: Args) -> Run<usize> {
    let format = format(vm, args)?;
    let (mut layout, mut total) = (Layout::new(&format), 0);
    while let Some(Field { kind, size, gap }) = layout.next(vm, args, total)? {
        match (kind, size) {
            (Kind::ZeroTerminated, _) => {
                return Err(args.bad(vm, 1, "option 's' has no fixed size"));
            }
            (Kind::Chars, 0) => return Err(args.bad(vm, 1, "option 'c0' has no fixed size")),
            _ => total += gap + size,
        }
    }
    give(vm, [total.into()])
}

fn unpack(vm: &mut Vm, args: Args) -> Run<usize> {
    let (format, data) = (format(vm, args)?, args.string(vm, 2)?);
    let Ok(mut at) = usize::try_from(args.integer_or(vm, 3, 1)? - 1) else {
        return Err(args.bad(vm, 3, "offset must be 1 or greater"));
    };
    let (mut layout, first) = (Layout::new(&format), vm.thread.stack.len());
    while let Some(Field {
        kind,
        mut size,
        gap,
    }) = layout.next(vm, args, at)?
    {
        if (kind, size) == (Kind::Chars, 0) {
            let Some(&Value::Number(length)) = vm.thread.stack[first..].last() else {
                return Err(vm.error("format 'c0' needs a previous size"));
            };
            vm.pop();
            size = if length < 0.0 {
                usize::MAX
            } else {
                length as usize
            };
        }
        at += gap;
        if at.saturating_add(size) > data.len() {
            return Err(args.bad(vm, 2, "data string too short"));
        }
        if vm.thread.stack.len() - first == RESULTS_MAX {
            return Err(vm.error("stack overflow (too many results)"));
        }
        let bytes = &vm.heap.bytes(data)[at..];
        match kind {
            Kind::Padding => {}
            Kind::Chars => vm.push(Value::Str(data.slice(at..at + size))),
            Kind::ZeroTerminated => {
                let length = memchr::memchr(0, bytes);
                vm.heap.meter.charge(length.unwrap_or(bytes.len()))?;
                let length = length.ok_or_else(|| vm.error("unfinished string in data"))?;
                vm.push(Value::Str(data.slice(at..at + length)));
                size = length + 1;
            }
            _ => vm.push(Value::Number(read_number(&layout, kind, &bytes[..size]))),
        }
        at += size;
    }
    vm.push(Value::from(at + 1));
    Ok(vm.thread.stack.len() - first)
}

fn read_number(layout: &Layout, kind: Kind, bytes: &[u8]) -> f64 {
    let mut ordered = [0; 32];
    ordered[..bytes.len()].copy_from_slice(bytes);
    layout.order(&mut ordered[..bytes.len()]);
    let bits = u64::from_le_bytes(ordered.as_chunks().0[0]);
    let unused = 64 - 8 * bytes.len().clamp(1, 8);
    match kind {
        Kind::Float if bytes.len() == 4 => f32::from_bits(bits as u32).into(),
        Kind::Float => f64::from_bits(bits),
        Kind::Integer { is_signed: true } => ((bits << unused) as i64 >> unused) as f64,
        _ => bits as f64,
    }
}
