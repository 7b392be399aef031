//! An array of numbers that is both small and readable in place.
//!
//! ```text
//! | width: 1 | shift: 1 | base: 8 | numbers: `width` bytes each |      number = base + (stored << shift)
//! ```

/// Each number is read as eight bytes and masked, so this many must follow the last column.
pub const PADDING: [u8; 8] = [0; 8];

#[derive(Clone, Copy)]
pub struct Column<'v> {
    /// From the first number to the end of the page.
    bytes: &'v [u8],
    base: u64,
    width: u8,
    shift: u8,
}

impl<'v> Column<'v> {
    pub fn encode(numbers: impl Iterator<Item = u64> + Clone, out: &mut Vec<u8>) {
        let base = numbers.clone().min().unwrap_or(0);
        let bits = numbers
            .clone()
            .fold(0, |bits, number| bits | (number - base));
        let shift = bits.trailing_zeros() % 64;
        let width = 8 - (bits >> shift).leading_zeros() as usize / 8;
        out.extend([width as u8, shift as u8]);
        out.extend(base.to_le_bytes());
        for number in numbers {
            out.extend(((number - base) >> shift).to_le_bytes());
            out.truncate(out.len() - 8 + width);
        }
    }

    /// Takes a column of `count` numbers from the front of `bytes`.
    #[inline]
    pub fn decode(bytes: &mut &'v [u8], count: usize) -> Option<Self> {
        let (&[width @ ..=8, shift @ ..64, ref base @ ..], numbers) =
            bytes.split_first_chunk::<10>()?
        else {
            return None;
        };
        *bytes = numbers.get(count * usize::from(width)..)?;
        Some(Column {
            bytes: numbers,
            base: u64::from_le_bytes(*base),
            width,
            shift,
        })
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        let bytes = self.bytes.get(index * usize::from(self.width)..);
        let word = bytes
            .and_then(<[u8]>::first_chunk)
            .map_or(0, |&it| u64::from_le_bytes(it));
        let mask = !u64::MAX.unbounded_shl(8 * u32::from(self.width));
        self.base.wrapping_add((word & mask) << self.shift)
    }
}
