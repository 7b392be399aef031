//! Strings as arrays of bits. Bit 0 is the highest of the first byte.

use super::strings::open;
use crate::arguments::{Args, Keyword, integer, parse_integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, error};
use crate::view::STEP_WORK;
use scatterback_keyspace::string::{self, Text};
use std::ops::Range;

/// Redis's limit. A value's own is lower, and has another error.
const OFFSET_END: i64 = 1 << 32;
/// A search reads this many bytes at first, and twice as many each time after.
const FIRST_SEARCH_BYTES: usize = 4096;
const BAD_OFFSET: Stop = error("ERR bit offset is not an integer or out of range");

/// Some bits of a string, read as a number.
#[derive(Clone, Copy)]
struct Field {
    offset: usize,
    width: usize,
    is_signed: bool,
}

/// One part of a `BITFIELD` command.
enum Change {
    Get,
    Set(i64, Overflow),
    Add(i64, Overflow),
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

/// The arguments `[start [end [BYTE | BIT]]]`.
struct Bounds {
    first: i64,
    last: Option<i64>,
    unit_bits: usize,
}

pub fn getbit(call: &mut Call) -> Outcome {
    let offset = bit_offset(call.args[2], 1)?;
    let byte = string::read(&mut call.keys, call.args[1], offset / 8..offset / 8 + 1)?;
    call.reply.flag(bit(byte, offset % 8));
    Ok(())
}

pub fn setbit(call: &mut Call) -> Outcome {
    let field = Field {
        offset: bit_offset(call.args[2], 1)?,
        width: 1,
        is_signed: false,
    };
    let Some(new @ 0..=1) = parse_integer(call.args[3]) else {
        return Err(error("ERR bit is not an integer or out of range"));
    };
    apply_all(call, &[(field, Change::Set(new, Overflow::Wrap))])
}

pub fn bitcount(call: &mut Call) -> Outcome {
    let (bounds, text) = (Bounds::parse(&call.args[2..])?, open(call)?);
    let is_backwards = bounds
        .last
        .is_some_and(|last| last < bounds.first && bounds.first < 0);
    let bits = if is_backwards {
        0..0
    } else {
        bounds.bits(text.len())
    };
    let mut count = 0;
    for (_, bytes, bits) in pieces(call, &text, bits)? {
        let (before, words, after) = split_at_words(bytes, bits);
        let in_words = words
            .iter()
            .map(|word| u64::from_ne_bytes(*word).count_ones());
        let edges = masked(bytes, before).chain(masked(bytes, after));
        let at_edges = edges.map(|(_, byte, mask)| (byte & mask).count_ones());
        count += in_words.sum::<u32>() + at_edges.sum::<u32>();
    }
    call.reply.integer(count);
    Ok(())
}

pub fn bitpos(call: &mut Call) -> Outcome {
    let flip = match integer(call.args[2])? {
        0 => 0xff,
        1 => 0,
        _ => return Err(error("ERR The bit argument must be 1 or 0.")),
    };
    let (bounds, text) = (Bounds::parse(&call.args[3..])?, open(call)?);
    if !text.exists() {
        call.reply.integer(if flip == 0 { -1 } else { 0 });
        return Ok(());
    }
    let bits = bounds.bits(text.len());
    let (mut found, mut start, mut step) = (None, bits.start, 8 * FIRST_SEARCH_BYTES);
    while found.is_none() && start < bits.end {
        let mut pieces = pieces(call, &text, start..bits.end.min(start + step))?;
        found = pieces.find_map(|(first, bytes, bits)| Some(first + search(bytes, bits, flip)?));
        (start, step) = (start + step, 2 * step);
    }
    // Without an end, the string is taken to go on with zeros.
    let beyond = (flip != 0 && bounds.last.is_none() && !bits.is_empty()).then_some(bits.end);
    call.reply
        .integer(found.or(beyond).map_or(-1, |at| at as i64));
    Ok(())
}

pub fn bitop(call: &mut Call) -> Outcome {
    let (name, destination, sources) = (Keyword::new(call.args[1]), call.args[2], &call.args[3..]);
    let name = name.as_str();
    match (name, sources) {
        ("and" | "or" | "xor", _) | ("not", [_]) => {}
        ("not", _) => {
            return Err(error(
                "ERR BITOP NOT must be called with a single source key.",
            ));
        }
        _ => return Err(SYNTAX),
    }
    let mut values = Vec::new();
    for key in sources {
        values.push(string::get(&mut call.keys, key)?.map_or(&[][..], |value| value.bytes));
    }
    let length = values.iter().map(|value| value.len()).max().unwrap_or(0);
    call.keys.charge(length * values.len())?;
    let mut result = vec![
        if matches!(name, "and" | "not") {
            0xff
        } else {
            0
        };
        length
    ];
    for value in values {
        let (shared, rest) = result.split_at_mut(value.len());
        let pairs = shared.iter_mut().zip(value);
        match name {
            "and" => {
                pairs.for_each(|(byte, other)| *byte &= other);
                rest.fill(0);
            }
            "or" => pairs.for_each(|(byte, other)| *byte |= other),
            _ => pairs.for_each(|(byte, other)| *byte ^= other),
        }
    }
    if length > 0 {
        let result = call.keys.keep(&result);
        string::put(&mut call.keys, destination, None, result)?;
    } else if call.keys.get(destination)?.is_some() {
        call.keys.delete(destination);
    }
    call.reply.integer(length);
    Ok(())
}

pub fn bitfield(call: &mut Call) -> Outcome {
    let changes = parse_changes(call)?;
    call.reply.array(changes.len());
    apply_all(call, &changes)
}

pub fn bitfield_ro(call: &mut Call) -> Outcome {
    let changes = parse_changes(call)?;
    if !changes
        .iter()
        .all(|(_, change)| matches!(change, Change::Get))
    {
        return Err(error("ERR BITFIELD_RO only supports the GET subcommand"));
    }
    call.reply.array(changes.len());
    apply_all(call, &changes)
}

/// Replies with each change's number. The string first grows to hold all fields that are written.
fn apply_all(call: &mut Call, changes: &[(Field, Change)]) -> Outcome {
    let mut text = open(call)?;
    let end_of = |(field, _): &(Field, Change)| (field.offset + field.width).div_ceil(8);
    let written = changes.iter().filter(|it| !matches!(it.1, Change::Get));
    let written_end = written.map(end_of).max();
    let len = text.len().max(written_end.unwrap_or(0));
    if len > text.len() {
        text.patch(&mut call.keys, len, &[])?;
    }
    // A string of one entry is copied for each patch, so it gets only one.
    let is_one_patch = written_end.is_some() && text.stays_whole(&call.keys, len);
    for changes in changes.chunks(if is_one_patch { usize::MAX } else { 1 }) {
        let start = changes.iter().map(|it| it.0.offset / 8).min().unwrap_or(0);
        let end = changes.iter().map(end_of).max().unwrap_or(0);
        let old = text.read(&mut call.keys, start..end)?;
        call.keys.charge(old.len())?;
        let mut new = old.to_vec();
        for (field, change) in changes {
            let offset = field.offset - 8 * start;
            match change.apply(Field { offset, ..*field }, &mut new) {
                Some(number) => call.reply.integer(number),
                None => call.reply.null(),
            }
        }
        if new != old {
            text.patch(&mut call.keys, start, &new)?;
        }
    }
    Ok(())
}

/// The pieces of the string that have these bits. Each comes after the offset of its first bit, and
/// before those of its own bits that are meant.
fn pieces<'a, 'log>(
    call: &mut Call<'a, 'log>,
    text: &Text<'a, 'log>,
    bits: Range<usize>,
) -> Outcome<impl Iterator<Item = (usize, &'log [u8], Range<usize>)> + use<'log>> {
    call.keys.charge(bits.len() / 4)?;
    let pieces = text.pieces(&mut call.keys, bits.start / 8..bits.end.div_ceil(8))?;
    let mut end = bits.start / 8 * 8;
    Ok(pieces.into_iter().map(move |bytes| {
        let first = end;
        end += 8 * bytes.len();
        (
            first,
            bytes,
            bits.start.saturating_sub(first)..bits.end.min(end) - first,
        )
    }))
}

/// The first of these bits that is set, once the bytes are xored with `flip`.
fn search(bytes: &[u8], bits: Range<usize>, flip: u8) -> Option<usize> {
    let (before, words, _) = split_at_words(bytes, bits.clone());
    let skipped = words.iter().take_while(|&&word| word == [flip; 8]).count();
    let rest = masked(bytes, before.end + 64 * skipped..bits.end);
    masked(bytes, before)
        .chain(rest)
        .find_map(|(at, byte, mask)| {
            let wanted = (byte ^ flip) & mask;
            (wanted != 0).then(|| 8 * at + wanted.leading_zeros() as usize)
        })
}

fn parse_changes(call: &mut Call) -> Outcome<Vec<(Field, Change)>> {
    let (mut args, mut overflow, mut changes) = (&call.args[2..], Overflow::Wrap, Vec::new());
    call.keys.charge(args.len() * STEP_WORK)?;
    while let [verb, rest @ ..] = args {
        args = match (Keyword::new(verb).as_str(), rest) {
            ("get", [kind, offset, rest @ ..]) => {
                changes.push((Field::parse(kind, offset)?, Change::Get));
                rest
            }
            (verb @ ("set" | "incrby"), [kind, offset, number, rest @ ..]) => {
                let change = if verb == "set" {
                    Change::Set
                } else {
                    Change::Add
                };
                changes.push((
                    Field::parse(kind, offset)?,
                    change(integer(number)?, overflow),
                ));
                rest
            }
            ("overflow", [mode, rest @ ..]) => {
                overflow = match Keyword::new(mode).as_str() {
                    "wrap" => Overflow::Wrap,
                    "sat" => Overflow::Saturate,
                    "fail" => Overflow::Fail,
                    _ => return Err(error("ERR Invalid OVERFLOW type specified")),
                };
                rest
            }
            _ => return Err(SYNTAX),
        };
    }
    Ok(changes)
}

impl Change {
    /// Returns what is to be replied, or None if the new number does not fit.
    fn apply(&self, field: Field, bytes: &mut [u8]) -> Option<i64> {
        let old = field.get(bytes);
        let (wanted, overflow) = match *self {
            Change::Get => return Some(old),
            Change::Set(new, overflow) if field.is_signed => (new.into(), overflow),
            Change::Set(new, overflow) => ((new as u64).into(), overflow),
            Change::Add(step, overflow) => (i128::from(old) + i128::from(step), overflow),
        };
        let lowest = if field.is_signed {
            -1 << (field.width - 1)
        } else {
            0
        };
        let nearest = wanted.clamp(lowest, lowest + (1 << field.width) - 1);
        let new = match overflow {
            Overflow::Wrap => wanted,
            Overflow::Fail if nearest != wanted => return None,
            _ => nearest,
        };
        for place in 0..field.width {
            set_bit(
                bytes,
                field.offset + field.width - 1 - place,
                new >> place & 1 == 1,
            );
        }
        Some(if matches!(self, Change::Set(..)) {
            old
        } else {
            field.get(bytes)
        })
    }
}

impl Field {
    fn parse(kind: &[u8], offset: &[u8]) -> Outcome<Field> {
        let (width, is_signed) = match (kind.first(), kind.get(1..).and_then(parse_integer)) {
            (Some(b'i'), Some(width @ 1..=64)) => (width, true),
            (Some(b'u'), Some(width @ 1..=63)) => (width, false),
            _ => {
                return Err(error(
                    "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
                ));
            }
        };
        let offset = match offset.strip_prefix(b"#") {
            Some(index) => bit_offset(index, width)?,
            None => bit_offset(offset, 1)?,
        };
        Ok(Field {
            offset,
            width: width as usize,
            is_signed,
        })
    }

    fn get(self, bytes: &[u8]) -> i64 {
        let sign = -i64::from(self.is_signed && bit(bytes, self.offset));
        let offsets = self.offset..self.offset + self.width;
        offsets.fold(sign, |number, at| number << 1 | i64::from(bit(bytes, at)))
    }
}

impl Bounds {
    fn parse(args: Args) -> Outcome<Bounds> {
        if args.len() > 3 {
            return Err(SYNTAX);
        }
        let number = |at: usize| args.get(at).map(|it| integer(it)).transpose();
        let (first, unit) = (
            number(0)?.unwrap_or(0),
            args.get(2).map(|it| Keyword::new(it)),
        );
        let unit_bits = match unit.as_ref().map(Keyword::as_str) {
            None | Some("byte") => 8,
            Some("bit") => 1,
            _ => return Err(SYNTAX),
        };
        Ok(Bounds {
            first,
            last: number(1)?,
            unit_bits,
        })
    }

    fn bits(&self, len: usize) -> Range<usize> {
        let units = len * 8 / self.unit_bits;
        let absolute = |at: i64| if at < 0 { at + units as i64 } else { at }.max(0) as usize;
        let end = units.min(absolute(self.last.unwrap_or(-1)) + 1);
        absolute(self.first).min(end) * self.unit_bits..end * self.unit_bits
    }
}

fn bit_offset(text: &[u8], unit_bits: i64) -> Outcome<usize> {
    let offset = parse_integer(text).and_then(|it| it.checked_mul(unit_bits));
    Ok(offset
        .filter(|it| (0..OFFSET_END).contains(it))
        .ok_or(BAD_OFFSET)? as usize)
}

/// Splits these bits into the whole 64-bit words among them, and the few before and after those.
fn split_at_words(bytes: &[u8], bits: Range<usize>) -> (Range<usize>, &[[u8; 8]], Range<usize>) {
    if bits.is_empty() {
        return (bits.end..bits.end, &[], bits.end..bits.end);
    }
    let start = bits.start.next_multiple_of(8).min(bits.end);
    let (words, _) = bytes[start / 8..bits.end / 8].as_chunks();
    (bits.start..start, words, start + 64 * words.len()..bits.end)
}

/// The bytes that have some of these bits, each after its position and before the mask of those.
fn masked(bytes: &[u8], bits: Range<usize>) -> impl Iterator<Item = (usize, u8, u8)> {
    (bits.start / 8..bits.end.div_ceil(8)).map(move |at| {
        let (before, after) = (
            bits.start.saturating_sub(8 * at),
            (8 * at + 8).saturating_sub(bits.end),
        );
        (at, bytes[at], 0xff >> before & 0xff << after)
    })
}

fn bit(bytes: &[u8], offset: usize) -> bool {
    bytes
        .get(offset / 8)
        .is_some_and(|byte| byte & 0x80 >> (offset % 8) != 0)
}

fn set_bit(bytes: &mut [u8], offset: usize, is_set: bool) {
    let (byte, mask) = (&mut bytes[offset / 8], 0x80 >> (offset % 8));
    *byte = if is_set { *byte | mask } else { *byte & !mask };
}
