//! An array of numbers that is both small and readable in place.
//!
//! ```text
//! | width: 1 | shift: 1 | base: 8 | numbers: `width` bytes each |      number = base + (stored << shift)
//! ```

use super::branch::CHILDREN_MAX;
use std::hint::select_unpredictable;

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
    pub fn encode(numbers: impl Iterator<Item = u64>, out: &mut Vec<u8>) {
        let (mut all, mut count) = ([0; CHILDREN_MAX], 0);
        for number in numbers {
            (all[count], count) = (number, count + 1);
        }
        let numbers = all[..count].iter();
        let base = numbers.clone().copied().min().unwrap_or(0);
        let bits = (numbers.clone()).fold(0, |bits, number| bits | (number - base));
        let shift = bits.trailing_zeros() % 64;
        let width = 8 - (bits >> shift).leading_zeros() as usize / 8;
        out.extend([width as u8, shift as u8]);
        out.extend(base.to_le_bytes());
        if width == 0 {
            return;
        }
        let (start, end) = (out.len(), out.len() + count * width);
        out.resize(end + PADDING.len(), 0);
        for (index, number) in numbers.enumerate() {
            let stored = ((number - base) >> shift).to_le_bytes();
            out[start + index * width..][..stored.len()].copy_from_slice(&stored);
        }
        out.truncate(end);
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
        self.base.wrapping_add(self.stored(index) << self.shift)
    }

    /// How many of the first `count` numbers, which ascend, are below this one.
    #[inline]
    pub fn count_below(&self, count: usize, number: u64) -> usize {
        let bound = number.saturating_sub(self.base).div_ceil(1 << self.shift);
        count_while(count, |it| self.stored(it) < bound)
    }

    #[inline(always)]
    fn stored(&self, index: usize) -> u64 {
        let at = index * usize::from(self.width);
        let word = self
            .bytes
            .get(at..at + PADDING.len())
            .and_then(<[u8]>::first_chunk);
        let mask = !u64::MAX.unbounded_shl(8 * u32::from(self.width));
        word.map_or(0, |&it| u64::from_le_bytes(it)) & mask
    }
}

/// How many of the numbers below `end` pass a test that fails for all after the first failure.
#[inline(always)]
pub fn count_while(end: usize, passes: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut size) = (0, end);
    while size > 1 {
        let half = size / 2;
        low = select_unpredictable(passes(low + half), low + half, low);
        size -= half;
    }
    low + usize::from(size == 1 && passes(low))
}
