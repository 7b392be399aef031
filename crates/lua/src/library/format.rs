//! `string.format`, which is C's `printf`.

use super::{Args, give_string};
use crate::meter::{ALLOCATION, STEP};
use crate::number::{self, PRINTING_WORK};
use crate::vm::{Run, Vm};

/// What stands between a `%` and its letter.
struct Spec<'f> {
    flags: &'f [u8],
    width: usize,
    precision: Option<usize>,
}

pub fn format(vm: &mut Vm, args: Args) -> Run<usize> {
    let template = args.string(vm, 1)?;
    let template = vm.heap.copy(template, STEP)?;
    let (mut rest, mut result, mut n) = (&template[..], Vec::new(), 1);
    while let Some(&byte) = rest.split_off_first() {
        if byte != b'%' || rest.starts_with(b"%") {
            rest = &rest[usize::from(byte == b'%')..];
            result.push(byte);
            continue;
        }
        n += 1;
        if n > args.count {
            return Err(args.bad(vm, n, "no value"));
        }
        let spec = Spec::parse(&mut rest).map_err(|why| vm.error(why))?;
        let letter = rest.split_off_first().copied().unwrap_or(b' ');
        vm.heap.meter.charge(4 * ALLOCATION)?;
        let text = convert(vm, args, n, &spec, letter)?;
        vm.heap.meter.append(&mut result, &text)?;
    }
    give_string(vm, result)
}

fn convert(vm: &mut Vm, args: Args, n: usize, spec: &Spec, letter: u8) -> Run<Vec<u8>> {
    Ok(match letter {
        b'c' => spec.pad("", &[args.integer(vm, n)? as u8], false),
        b'd' | b'i' => {
            let number = number::truncate(args.number(vm, n)?);
            spec.integer(spec.sign(number < 0), &number.unsigned_abs().to_string())
        }
        b'o' | b'u' | b'x' | b'X' => {
            let number = match args.number(vm, n)? {
                negative @ ..0.0 => negative as i64 as u64,
                number => number as u64,
            };
            let (prefix, digits) = match letter {
                b'o' => ("0", format!("{number:o}")),
                b'u' => ("", format!("{number}")),
                b'x' => ("0x", format!("{number:x}")),
                _ => ("0X", format!("{number:X}")),
            };
            spec.integer(
                if spec.has(b'#') && number != 0 {
                    prefix
                } else {
                    ""
                },
                &digits,
            )
        }
        b'e' | b'E' | b'f' | b'g' | b'G' => {
            let number = args.number(vm, n)?;
            // Many digits take arithmetic on long numbers.
            let digits = spec.precision.unwrap_or(6) + (number.abs().log10() as usize).min(309);
            vm.heap
                .meter
                .charge(number::printing_work(number) + digits * PRINTING_WORK / 4)?;
            spec.float(number, letter)
        }
        b's' => {
            let text = args.string(vm, n)?;
            let shown = text.len().min(spec.precision.unwrap_or(usize::MAX));
            spec.pad("", &vm.heap.copy(text.slice(0..shown), 2)?, false)
        }
        b'q' => {
            let text = args.string(vm, n)?;
            quote(&vm.heap.copy(text, 2 * STEP)?)
        }
        _ => {
            let letter = char::from(letter);
            return Err(vm.error(format!("invalid option '%{letter}' to 'format'")));
        }
    })
}

fn quote(text: &[u8]) -> Vec<u8> {
    let mut quoted = vec![b'"'];
    for &byte in text {
        match byte {
            b'"' | b'\\' | b'\n' => quoted.extend([b'\\', byte]),
            b'\r' => quoted.extend(b"\\r"),
            0 => quoted.extend(b"\\000"),
            _ => quoted.push(byte),
        }
    }
    quoted.push(b'"');
    quoted
}

impl<'f> Spec<'f> {
    fn parse(rest: &mut &'f [u8]) -> Result<Spec<'f>, &'static str> {
        let flags = take_while(rest, |byte| b"-+ #0".contains(byte));
        if flags.len() > 5 {
            return Err("invalid format (repeated flags)");
        }
        let number = |rest: &mut &[u8]| match take_while(rest, u8::is_ascii_digit) {
            [_, _, _, ..] => Err("invalid format (width or precision too long)"),
            digits => Ok(digits
                .iter()
                .fold(0, |sum, it| sum * 10 + usize::from(it - b'0'))),
        };
        let (width, mut precision) = (number(rest)?, None);
        if let Some(after_point) = rest.strip_prefix(b".") {
            *rest = after_point;
            precision = Some(number(rest)?);
        }
        Ok(Spec {
            flags,
            width,
            precision,
        })
    }

    fn has(&self, flag: u8) -> bool {
        self.flags.contains(&flag)
    }

    fn sign(&self, is_negative: bool) -> &'static str {
        match is_negative {
            true => "-",
            false if self.has(b'+') => "+",
            false if self.has(b' ') => " ",
            false => "",
        }
    }

    fn integer(&self, prefix: &str, digits: &str) -> Vec<u8> {
        let least = self.precision.unwrap_or(1);
        let digits = format!("{:0>least$}", digits.trim_start_matches('0'));
        self.pad(prefix, digits.as_bytes(), self.precision.is_none())
    }

    fn float(&self, number: f64, letter: u8) -> Vec<u8> {
        let (size, precision) = (number.abs(), self.precision.unwrap_or(6));
        let mut digits = match (number::special(size), letter) {
            (Some(name), _) => name.to_owned(),
            (None, b'e' | b'E') => number::scientific(size, precision),
            (None, b'f') => format!("{size:.precision$}"),
            (None, _) => number::general(size, precision, self.has(b'#')),
        };
        if letter.is_ascii_uppercase() {
            digits.make_ascii_uppercase();
        }
        self.pad(
            self.sign(number.is_sign_negative()),
            digits.as_bytes(),
            number.is_finite(),
        )
    }

    fn pad(&self, prefix: &str, body: &[u8], may_take_zeros: bool) -> Vec<u8> {
        let prefix = prefix.as_bytes();
        let missing = self.width.saturating_sub(prefix.len() + body.len());
        if self.has(b'-') {
            [prefix, body, &b" ".repeat(missing)].concat()
        } else if self.has(b'0') && may_take_zeros {
            [prefix, &b"0".repeat(missing), body].concat()
        } else {
            [&b" ".repeat(missing), prefix, body].concat()
        }
    }
}

pub fn take_while<'t>(text: &mut &'t [u8], wanted: impl Fn(&u8) -> bool) -> &'t [u8] {
    let taken;
    (taken, *text) = text.split_at(text.iter().take_while(|byte| wanted(byte)).count());
    taken
}
