//! The formats that Redis packs into one string: lists of small elements, and LZF compression.

use crate::{Blob, Error, Reader};

pub type Format = for<'v> fn(&mut Reader<'v, '_>) -> Elements<'v>;
type Elements<'v> = Result<Vec<Blob<'v>>, Error>;

const END: u8 = 0xff;

/// `total bytes (4) | count (2) | elements | END`. After each element comes its size, for reading
/// backwards.
pub fn listpack<'v>(reader: &mut Reader<'v, '_>) -> Elements<'v> {
    check_total_bytes(reader)?;
    reader.bytes(2)?;
    until_end(reader, |reader, first| {
        let start = reader.rest().len() + 1;
        let element = match first {
            0x00..0x80 => reader.digits(first.into()),
            0x80..0xc0 => reader.element(usize::from(first - 0x80)),
            0xc0..0xe0 => {
                let thirteen_bits = i16::from_be_bytes([first, reader.byte()?]) << 3 >> 3;
                reader.digits(thirteen_bits.into())
            }
            0xe0..0xf0 => {
                let length = u16::from_be_bytes([first - 0xe0, reader.byte()?]);
                reader.element(length.into())
            }
            0xf0 => {
                let length = u32::from_le_bytes(reader.array()?);
                reader.element(length as usize)
            }
            0xf1..=0xf3 => reader.integer(usize::from(first - 0xf1) + 2),
            0xf4 => reader.integer(8),
            _ => Err(Error::Malformed),
        }?;
        let size = start - reader.rest().len();
        let expected = back_length(size, reader.rest().starts_with(&[0]));
        let is_sound = reader.bytes(expected.len())?.iter().copied().eq(expected);
        is_sound.then_some(element).ok_or(Error::Malformed)
    })
}

/// `total bytes (4) | offset of the last (4) | count (2) | elements | END`. Before each element
/// comes the size of the one before it.
pub fn ziplist<'v>(reader: &mut Reader<'v, '_>) -> Elements<'v> {
    check_total_bytes(reader)?;
    reader.bytes(6)?;
    until_end(reader, |reader, previous_size| {
        reader.bytes(if previous_size == 0xfe { 4 } else { 0 })?;
        let first = reader.byte()?;
        let length = match first {
            0x00..0x40 => first.into(),
            0x40..0x80 => u16::from_be_bytes([first - 0x40, reader.byte()?]).into(),
            0x80..0xc0 => u32::from_be_bytes(reader.array()?),
            0xfe => return reader.integer(1),
            0xc0 => return reader.integer(2),
            0xf0 => return reader.integer(3),
            0xd0 => return reader.integer(4),
            0xe0 => return reader.integer(8),
            0xf1..=0xfd => return reader.digits((first - 0xf1).into()),
            _ => return Err(Error::Malformed),
        };
        reader.element(length as usize)
    })
}

/// `count (1) | fields and values | END`. Each has its length, and a value may have spare bytes.
pub fn zipmap<'v>(reader: &mut Reader<'v, '_>) -> Elements<'v> {
    let mut is_value = false;
    reader.byte()?;
    until_end(reader, |reader, first| {
        let length = if first == 0xfe {
            u32::from_le_bytes(reader.array()?)
        } else {
            first.into()
        };
        let spare = if is_value { reader.byte()? } else { 0 };
        let element = reader.element(length as usize)?;
        reader.bytes(spare.into())?;
        is_value = !is_value;
        Ok(element)
    })
}

/// `width (4) | count (4) | numbers`.
pub fn intset<'v>(reader: &mut Reader<'v, '_>) -> Elements<'v> {
    let width = u32::from_le_bytes(reader.array()?) as usize;
    let count = u32::from_le_bytes(reader.array()?) as usize;
    if !matches!(width, 2 | 4 | 8) || reader.rest().len() != width * count {
        return Err(Error::Malformed);
    }
    (0..count).map(|_| reader.integer(width)).collect()
}

/// None unless it comes to exactly `length` bytes.
pub fn decompress(mut input: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    while let Some(&control) = input.split_off_first() {
        let (mut count, low_bits) = (usize::from(control >> 5), usize::from(control % 32));
        if count == 0 {
            output.extend_from_slice(input.split_off(..low_bits + 1)?);
        } else {
            if count == 7 {
                count += usize::from(*input.split_off_first()?);
            }
            let distance = (low_bits << 8) + usize::from(*input.split_off_first()?) + 1;
            let start = output.len().checked_sub(distance)?;
            // The copy may run into what it has just added.
            (start..start + count + 2).for_each(|at| output.push(output[at]));
        }
        if output.len() > length {
            return None;
        }
    }
    (output.len() == length).then_some(output)
}

/// Makes a listpack.
#[derive(Default)]
pub struct ListpackBuilder {
    elements: Vec<u8>,
    count: usize,
}

impl ListpackBuilder {
    pub fn string(&mut self, bytes: &[u8]) {
        match bytes.len() {
            length @ ..64 => self.add(&[0x80 + length as u8], bytes),
            length @ ..4096 => self.add(&(0xe000 + length as u16).to_be_bytes(), bytes),
            length => self.add(
                &[&[0xf0], &(length as u32).to_le_bytes()[..]].concat(),
                bytes,
            ),
        }
    }

    pub fn integer(&mut self, number: i64) {
        match number {
            0..128 => self.add(&[number as u8], &[]),
            -0x80_0000..0x80_0000 => self.add(&[0xf2], &number.to_le_bytes()[..3]),
            _ => self.add(&[0xf4], &number.to_le_bytes()),
        }
    }

    pub fn finish(self) -> Vec<u8> {
        let total_bytes = (self.elements.len() as u32 + 7).to_le_bytes();
        let count = u16::try_from(self.count).unwrap_or(u16::MAX).to_le_bytes();
        [&total_bytes[..], &count, &self.elements, &[END]].concat()
    }

    fn add(&mut self, head: &[u8], body: &[u8]) {
        let size = head.len() + body.len();
        self.elements.extend_from_slice(head);
        self.elements.extend_from_slice(body);
        self.elements.extend(back_length(size, false));
        self.count += 1;
    }
}

/// What follows a listpack's element of this size: seven bits to a byte, the highest first. The top
/// bit is set in all bytes but the first. Redis, and Valkey before 9.1, pad three sizes with a zero.
/// Both forms are read, and the later one is written.
fn back_length(size: usize, may_pad: bool) -> impl ExactSizeIterator<Item = u8> {
    let is_padded = may_pad && matches!(size, 16_383 | 2_097_151 | 268_435_455);
    let last = (size | 1).ilog2() as usize / 7 + usize::from(is_padded);
    (0..last + 1).map(move |at| (size >> (7 * (last - at))) as u8 & 0x7f | u8::from(at > 0) << 7)
}

fn check_total_bytes(reader: &mut Reader) -> Result<(), Error> {
    let total = u32::from_le_bytes(reader.array()?) as usize;
    (total == 4 + reader.rest().len())
        .then_some(())
        .ok_or(Error::Malformed)
}

/// `element` is given each element's first byte.
fn until_end<'v>(
    reader: &mut Reader<'v, '_>,
    mut element: impl FnMut(&mut Reader<'v, '_>, u8) -> Result<Blob<'v>, Error>,
) -> Elements<'v> {
    let mut elements = Vec::new();
    loop {
        match reader.byte()? {
            END if reader.rest().is_empty() => return Ok(elements),
            END => return Err(Error::Malformed),
            first => elements.push(element(reader, first)?),
        }
    }
}
