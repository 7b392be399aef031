//! A HyperLogLog's registers, in the format of the strings that Redis keeps them in.
//!
//! ```text
//! "HYLL" | 0 if dense, 1 if sparse | 3 unused bytes | a cached count (8 bytes) | the registers
//!
//! dense:   six bits each, from the lowest bit of the first byte on
//! sparse:  00nnnnnn            n + 1 zeros
//!          01nnnnnn nnnnnnnn   n + 1 zeros
//!          1vvvvvnn            n + 1 registers of v + 1
//! ```

use std::ops::Range;

pub const HEADER_BYTES: usize = 16;
pub const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS / 4 * 3;
pub const REGISTERS: usize = 1 << INDEX_BITS;
const INDEX_BITS: u32 = 14;
/// What is left of a hash. A register's highest value is one more.
const RANK_BITS: usize = 64 - INDEX_BITS as usize;
/// Redis's default, so that both change to the dense form at the same size.
const SPARSE_BYTES_MAX: usize = 3000;
const SPARSE_VALUE_MAX: u8 = 32;

/// What the first bytes of a string say.
#[derive(Clone, Copy)]
pub struct Header {
    pub is_dense: bool,
    /// Redis leaves its last count here.
    pub count: Option<u64>,
}

/// A register's index and its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Register(u16, u8);

#[derive(Debug, PartialEq, Eq)]
pub enum Sketch {
    /// Those that are not zero, in order.
    Sparse(Vec<Register>),
    /// As they are stored.
    Dense(Vec<u8>),
}

impl Header {
    /// None unless a string of this length, which begins with these bytes, is a HyperLogLog.
    pub fn decode(start: &[u8], len: usize) -> Option<Header> {
        let is_dense = match start.strip_prefix(b"HYLL")?.first()? {
            0 if len == DENSE_BYTES => true,
            1 => false,
            _ => return None,
        };
        let count = i64::from_le_bytes(*start.get(8..)?.first_chunk()?);
        Some(Header {
            is_dense,
            count: count.try_into().ok(),
        })
    }
}

impl Register {
    /// The least that one register holds once this element has been added.
    pub fn of(element: &[u8]) -> Register {
        let hash = murmur_64a(element);
        let zeros = (hash >> INDEX_BITS).trailing_zeros().min(RANK_BITS as u32);
        Register((hash % REGISTERS as u64) as u16, zeros as u8 + 1)
    }

    /// The three bytes of a dense string that have it, and three other registers.
    pub fn place(self) -> Range<usize> {
        let start = HEADER_BYTES + usize::from(self.0) / 4 * 3;
        start..start + 3
    }

    /// Whether it is higher than what the bytes at its [place](Self::place) hold.
    pub fn exceeds(self, bytes: &[u8]) -> bool {
        (bytes.first_chunk()).is_none_or(|&it| unpack(it)[usize::from(self.0) % 4] < self.1)
    }
}

impl Sketch {
    pub const EMPTY: Sketch = Sketch::Sparse(Vec::new());

    /// None if a sparse one has too few registers or too many.
    pub fn decode(header: Header, mut body: &[u8]) -> Option<Sketch> {
        if header.is_dense {
            return Some(Sketch::Dense(body.to_vec()));
        }
        let (mut set, mut next) = (Vec::with_capacity(body.len().min(REGISTERS)), 0);
        while let Some(&code) = body.split_off_first() {
            let (value, more) = match code >> 6 {
                0 => (0, code.into()),
                1 => (
                    0,
                    u16::from_be_bytes([code & 0x3f, *body.split_off_first()?]),
                ),
                _ => ((code >> 2 & 0x1f) + 1, u16::from(code & 3)),
            };
            let run = next..next + more + 1;
            next = Some(run.end).filter(|&it| usize::from(it) <= REGISTERS)?;
            if value > 0 {
                set.extend(run.map(|index| Register(index, value)));
            }
        }
        (usize::from(next) == REGISTERS).then_some(Sketch::Sparse(set))
    }

    /// The whole string, without a cached count. A sparse one that has grown too large becomes dense.
    pub fn encode(&mut self) -> Vec<u8> {
        let mut bytes = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\x80".to_vec();
        if let Sketch::Sparse(set) = self
            && set.iter().all(|it| it.1 <= SPARSE_VALUE_MAX)
        {
            encode_sparse(set, &mut bytes);
            if bytes.len() <= SPARSE_BYTES_MAX {
                return bytes;
            }
        }
        bytes[4] = 0;
        [&bytes[..HEADER_BYTES], self.make_dense().as_flattened()].concat()
    }

    /// Returns whether that register was lower.
    pub fn raise(&mut self, new @ Register(index, value): Register) -> bool {
        match self {
            // A longer list would be slow to insert into, and would hardly stay sparse.
            Sketch::Sparse(set) if set.len() < SPARSE_BYTES_MAX => {
                match set.binary_search_by_key(&index, |it| it.0) {
                    Ok(at) if set[at].1 >= value => return false,
                    Ok(at) => set[at] = new,
                    Err(at) => set.insert(at, new),
                }
            }
            _ => {
                let bytes = &mut self.make_dense()[usize::from(index) / 4];
                if !new.exceeds(bytes) {
                    return false;
                }
                let mut four = unpack(*bytes);
                four[usize::from(index) % 4] = value;
                *bytes = pack(four);
            }
        }
        true
    }

    /// Makes this the sketch of both sets' union. It is dense if either was.
    pub fn merge(&mut self, other: Sketch) {
        match other {
            _ if *self == Sketch::EMPTY => *self = other,
            Sketch::Sparse(set) => set.into_iter().for_each(|it| _ = self.raise(it)),
            Sketch::Dense(theirs) => {
                let ours = self.make_dense().as_flattened_mut().as_chunks_mut().0;
                for (ours, theirs) in ours.iter_mut().zip(theirs.as_chunks().0) {
                    *ours = highest_of_each(*ours, *theirs);
                }
            }
        }
    }

    /// The number of different elements, by the improved estimator of Otmar Ertl, which Redis uses too.
    pub fn estimate(&self) -> i64 {
        let (counts, all) = (self.histogram().map(f64::from), REGISTERS as f64);
        let of_highest = all * tau(1.0 - counts[RANK_BITS + 1] / all);
        let of_nonzero =
            (counts[1..=RANK_BITS].iter()).rfold(of_highest, |sum, it| (sum + it) / 2.0);
        let sum = of_nonzero + all * sigma(counts[0] / all);
        (std::f64::consts::LOG2_E / 2.0 * all * all / sum).round() as i64
    }

    /// How many registers have each value.
    fn histogram(&self) -> [u16; 64] {
        // Neighbours often have one value, and each would wait for the last one's count to be stored.
        let mut counts = [[0; 64]; 4];
        match self {
            Sketch::Sparse(set) => {
                counts[0][0] = (REGISTERS - set.len()) as u16;
                set.iter().for_each(|it| counts[1][usize::from(it.1)] += 1);
            }
            Sketch::Dense(bytes) => {
                for &three in bytes.as_chunks().0 {
                    for (counts, value) in counts.iter_mut().zip(unpack(three)) {
                        counts[usize::from(value)] += 1;
                    }
                }
            }
        }
        std::array::from_fn(|value| counts.iter().map(|it| it[value]).sum())
    }

    fn make_dense(&mut self) -> &mut [[u8; 3]] {
        if let Sketch::Sparse(_) = self {
            let zeros = Sketch::Dense(vec![0; DENSE_BYTES - HEADER_BYTES]);
            let sparse = std::mem::replace(self, zeros);
            self.merge(sparse);
        }
        match self {
            Sketch::Dense(bytes) => bytes.as_chunks_mut().0,
            Sketch::Sparse(_) => unreachable!("it has just been replaced"),
        }
    }
}

fn encode_sparse(set: &[Register], out: &mut Vec<u8>) {
    let zeros = |count: u16, out: &mut Vec<u8>| match count {
        0 => {}
        1..=64 => out.push(count as u8 - 1),
        _ => out.extend((0x4000 + count - 1).to_be_bytes()),
    };
    let mut next = 0;
    let runs = set.chunk_by(|a, b| (a.0 + 1, a.1) == (b.0, b.1));
    for run in runs.flat_map(|run| run.chunks(4)) {
        let Register(index, value) = run[0];
        zeros(index - next, out);
        out.push(0x80 | (value - 1) << 2 | (run.len() as u8 - 1));
        next = index + run.len() as u16;
    }
    zeros(REGISTERS as u16 - next, out);
}

#[inline]
fn unpack([a, b, c]: [u8; 3]) -> [u8; 4] {
    let bits = u32::from_le_bytes([a, b, c, 0]);
    [0, 6, 12, 18].map(|shift| (bits >> shift) as u8 & 0x3f)
}

fn pack([a, b, c, d]: [u8; 4]) -> [u8; 3] {
    [a | b << 6, b >> 2 | c << 4, c >> 4 | d << 2]
}

/// For eight registers at once. Taking every other one leaves a spare bit above each, which a
/// subtraction borrows only where the second is higher.
#[inline]
fn highest_of_each(first: [u8; 6], second: [u8; 6]) -> [u8; 6] {
    const ONES: u64 = 0x10_0100_1001;
    let number = |[a, b, c, d, e, f]: [u8; 6]| u64::from_le_bytes([a, b, c, d, e, f, 0, 0]);
    let half = |shift: u32| {
        let [first, second] = [first, second].map(|it| (number(it) >> shift) & (ONES * 0x3f));
        let from_first = ((((first | ONES << 6) - second) >> 6) & ONES) * 0x3f;
        (first & from_first | second & !from_first) << shift
    };
    let [highest @ .., _, _] = (half(0) | half(6)).to_le_bytes();
    highest
}

/// x + x² + 2x⁴ + 4x⁸ + ..., which corrects for the registers that are still zero.
fn sigma(x: f64) -> f64 {
    let terms = std::iter::successors(Some((x * x, 1.0)), |it| Some((it.0 * it.0, it.1 * 2.0)));
    match x < 1.0 {
        true => limit(x, terms.map(|(power, weight)| power * weight)),
        false => f64::INFINITY,
    }
}

/// (1 - x - (1 - √x)²/2 - (1 - √√x)²/4 - ...) / 3, which corrects for those that can rise no further.
fn tau(x: f64) -> f64 {
    let terms = std::iter::successors(Some((x.sqrt(), -0.5)), |it| Some((it.0.sqrt(), it.1 / 2.0)));
    limit(
        1.0 - x,
        terms.map(|(root, weight)| (1.0 - root).powi(2) * weight),
    ) / 3.0
}

/// Adds terms until they make no difference.
fn limit(first: f64, mut terms: impl Iterator<Item = f64>) -> f64 {
    let add = |sum: f64, term| Some(sum + term).filter(|&it| it != sum).ok_or(sum);
    terms.try_fold(first, add).unwrap_or_else(|sum| sum)
}

/// Austin Appleby's MurmurHash64A, with the seed that the format prescribes.
fn murmur_64a(bytes: &[u8]) -> u64 {
    let multiply = |it: u64| it.wrapping_mul(0xc6a4_a793_5bd1_e995);
    let fold = |it: u64| it ^ it >> 47;
    let (words, tail) = bytes.as_chunks();
    let mut hash = 0xadc8_3b19 ^ multiply(bytes.len() as u64);
    for &word in words {
        hash = multiply(hash ^ multiply(fold(multiply(u64::from_le_bytes(word)))));
    }
    if !tail.is_empty() {
        hash = multiply(
            hash ^ tail
                .iter()
                .rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        );
    }
    fold(multiply(fold(hash)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch_of(elements: Range<u32>) -> Sketch {
        let mut sketch = Sketch::EMPTY;
        elements.for_each(|it| _ = sketch.raise(Register::of(it.to_string().as_bytes())));
        sketch
    }

    #[test]
    fn a_sketch_of_any_size_reads_back_and_is_within_three_percent() {
        for count in [0, 1, 2, 70, 1_000, 1_900, 5_000, 300_000] {
            let mut sketch = sketch_of(0..count);
            let bytes = sketch.encode();
            let header = Header::decode(&bytes, bytes.len()).unwrap();
            assert_eq!((header.is_dense, header.count), (count > 1_000, None));
            assert!(sketch.estimate().abs_diff(count.into()) <= u64::from(count) * 3 / 100);
            assert_eq!(Sketch::decode(header, &bytes[HEADER_BYTES..]), Some(sketch));
        }
    }

    #[test]
    fn merging_two_sketches_is_as_adding_the_elements_of_both() {
        for (middle, end) in [
            (0, 9),
            (9, 90),
            (9, 90_000),
            (89_990, 90_000),
            (40_000, 90_000),
        ] {
            let mut merged = sketch_of(0..middle);
            merged.merge(sketch_of(middle..end));
            assert_eq!(merged.encode(), sketch_of(0..end).encode());
        }
    }
}
