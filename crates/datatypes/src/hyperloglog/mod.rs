//! HyperLogLog, which counts different elements in at most 12 kB. Each is a string in Redis's format.
//!
//! A dense one is stored in small chunks, so that raising one register appends only its chunk.

mod sketch;

use crate::call::Call;
use crate::outcome::{Outcome, Stop, error};
use crate::view::View;
use scatterback_keyspace::string::Text;
use sketch::{DENSE_BYTES, HEADER_BYTES, Header, REGISTERS, Register, Sketch};

const NOT_A_SKETCH: Stop = error("WRONGTYPE Key is not a valid HyperLogLog string value.");
const DAMAGED: Stop = error("INVALIDOBJ Corrupted HLL object detected");
const CHUNK_BYTES: usize = 640;
/// For up to so many elements, it pays to see first whether their registers need raising at all.
const PROBES_MAX: usize = 4;
/// What decoding, using and encoding a byte of each form costs, in bytes copied.
const DENSE_BYTE_WORK: usize = 6;
const SPARSE_BYTE_WORK: usize = 96;
const ELEMENT_WORK: usize = 384;

/// If a string is a HyperLogLog: the same in the dense form, without its cached count.
pub fn registers(string: &[u8]) -> Option<Vec<u8>> {
    let header = Header::decode(string, string.len())?;
    let mut dense = Sketch::Dense(vec![0; DENSE_BYTES - HEADER_BYTES]);
    dense.merge(Sketch::decode(header, &string[HEADER_BYTES..])?);
    Some(dense.encode())
}

pub fn pfadd(call: &mut Call) -> Outcome {
    let (keys, elements) = (&mut call.keys, &call.args[2..]);
    let (text, header) = open(keys, call.args[1])?;
    keys.charge(elements.iter().map(|it| ELEMENT_WORK + it.len()).sum())?;
    let registers = Vec::from_iter(elements.iter().map(|it| Register::of(it)));
    let mut may_change = registers.len() > PROBES_MAX || !header.is_some_and(|it| it.is_dense);
    for register in &registers {
        may_change = may_change || register.exceeds(text.read(keys, register.place())?);
    }
    let mut has_changed = !text.exists();
    if may_change {
        let mut sketch = load(keys, &text, header)?;
        (registers.into_iter()).for_each(|it| has_changed |= sketch.raise(it));
        if has_changed {
            store(keys, text, sketch)?;
        }
    }
    call.reply.flag(has_changed);
    Ok(())
}

/// Redis would write the count into the string. Here that would make a read wait for three disks.
pub fn pfcount(call: &mut Call) -> Outcome {
    let count = match call.args[1..] {
        [key] => match open(&mut call.keys, key)? {
            (
                _,
                Some(Header {
                    count: Some(count), ..
                }),
            ) => count as i64,
            (text, header) => load(&mut call.keys, &text, header)?.estimate(),
        },
        _ => union(call)?.estimate(),
    };
    call.reply.integer(count);
    Ok(())
}

pub fn pfmerge(call: &mut Call) -> Outcome {
    let sketch = union(call)?;
    let text = Text::open(&mut call.keys, call.args[1])?;
    store(&mut call.keys, text, sketch)?;
    call.reply.ok();
    Ok(())
}

/// Of all the command's keys.
fn union(call: &mut Call) -> Outcome<Sketch> {
    let mut all = Sketch::EMPTY;
    call.keys.gather(&call.args[1..], |keys, key| {
        let (text, header) = open(keys, key)?;
        load(keys, &text, header).map(|it| all.merge(it))
    })?;
    Ok(all)
}

/// There is no header if the key does not exist.
fn open<'a, 'log>(
    keys: &mut View<'a, 'log>,
    key: &'a [u8],
) -> Outcome<(Text<'a, 'log>, Option<Header>)> {
    let text = Text::open(keys, key)?;
    match Header::decode(text.read(keys, 0..HEADER_BYTES)?, text.len()) {
        None if text.exists() => Err(NOT_A_SKETCH),
        header => Ok((text, header)),
    }
}

fn load<'a, 'log>(
    keys: &mut View<'a, 'log>,
    text: &Text<'a, 'log>,
    header: Option<Header>,
) -> Outcome<Sketch> {
    let Some(header) = header else {
        return Ok(Sketch::EMPTY);
    };
    // No register takes more than two bytes.
    if text.len() > HEADER_BYTES + 2 * REGISTERS {
        return Err(DAMAGED);
    }
    let body = text.read(keys, HEADER_BYTES..text.len())?;
    keys.charge(
        body.len()
            * if header.is_dense {
                DENSE_BYTE_WORK
            } else {
                SPARSE_BYTE_WORK
            },
    )?;
    Sketch::decode(header, body).ok_or(DAMAGED)
}

fn store<'a, 'log>(keys: &mut View<'a, 'log>, text: Text<'a, 'log>, mut sketch: Sketch) -> Outcome {
    match sketch.encode() {
        dense if dense.len() == DENSE_BYTES => text.rewrite_in_chunks(keys, &dense, CHUNK_BYTES),
        sparse => text.rewrite(keys, &sparse),
    }
}
