//! Numbers that take only as many bytes as they need.

/// A number in LEB128: seven bits to a byte, the lowest first.
pub struct Varint {
    bytes: [u8; 10],
    length: usize,
}

impl Varint {
    #[inline]
    pub fn new(number: u64) -> Varint {
        let mut bytes = [0; 10];
        let length = Varint::write(number, &mut bytes);
        Varint { bytes, length }
    }

    /// Returns how many bytes it took.
    #[inline]
    pub fn write(mut number: u64, out: &mut [u8]) -> usize {
        let mut last = 0;
        while number >= 0x80 {
            (out[last], last, number) = (number as u8 | 0x80, last + 1, number >> 7);
        }
        out[last] = number as u8;
        last + 1
    }

    /// Adds one number to the end of `out`.
    #[inline(always)]
    pub fn push(mut number: u64, out: &mut Vec<u8>) {
        while number >= 0x80 {
            out.push(number as u8 | 0x80);
            number >>= 7;
        }
        out.push(number as u8);
    }

    /// Takes one number from the front of `bytes`.
    #[inline(always)]
    pub fn read(bytes: &mut &[u8]) -> Option<u64> {
        let (mut number, mut shift) = (u64::from(*bytes.split_off_first()?), 7);
        if number < 0x80 {
            return Some(number);
        }
        number &= 0x7f;
        loop {
            let byte = *bytes.split_off_first()?;
            number |= u64::from(byte & 0x7f).checked_shl(shift)?;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
    }
}

impl std::ops::Deref for Varint {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
