//! Redis Cluster's hash slots: the unit that is owned, partitioned and recovered.

use minicbor::{Decode, Decoder, Encode, decode};
use serde::Serialize;
use std::sync::LazyLock;

pub const SLOT_COUNT: usize = 16_384;

/// Always below [`SLOT_COUNT`], even when it came off the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Serialize)]
#[cbor(transparent)]
pub struct Slot(u16);

#[derive(Debug, thiserror::Error)]
#[error("there is no slot {0}")]
pub struct NoSuchSlot(u16);

/// Neighbouring slots, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize)]
pub struct SlotRange {
    #[n(0)]
    pub first: Slot,
    #[n(1)]
    pub last: Slot,
}

impl Slot {
    pub fn of(key: &[u8]) -> Slot {
        Slot(crc16(hash_tag(key).unwrap_or(key)) % SLOT_COUNT as u16)
    }

    /// Panics unless `index` is below [`SLOT_COUNT`].
    pub const fn at(index: usize) -> Slot {
        assert!(index < SLOT_COUNT);
        Slot(index as u16)
    }

    /// A key that is in this slot, for a command that must go there and has no key of its own.
    pub fn some_key(self) -> String {
        self.some_tag() + "scatterback"
    }

    /// A hash tag of this slot, with its braces.
    pub fn some_tag(self) -> String {
        static NUMBERS: LazyLock<Vec<u32>> = LazyLock::new(|| {
            // The numbers up to here reach every slot.
            let mut numbers = vec![0; SLOT_COUNT];
            for number in 0..110_000u32 {
                numbers[Slot::of(itoa::Buffer::new().format(number).as_bytes()).index()] = number;
            }
            numbers
        });
        format!("{{{}}}", NUMBERS[self.index()])
    }

    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl<C> Decode<'_, C> for Slot {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Slot, decode::Error> {
        Slot::try_from(decoder.u16()?).map_err(decode::Error::custom)
    }
}

impl SlotRange {
    pub const ALL: SlotRange = SlotRange {
        first: Slot::at(0),
        last: Slot::at(SLOT_COUNT - 1),
    };

    pub fn overlaps(self, other: SlotRange) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.first <= slot && slot <= self.last
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = Slot> + ExactSizeIterator + Clone {
        (self.first.0..=self.last.0).map(Slot)
    }

    pub fn count(self) -> usize {
        self.iter().len()
    }
}

impl TryFrom<u16> for Slot {
    type Error = NoSuchSlot;

    fn try_from(number: u16) -> Result<Slot, NoSuchSlot> {
        if usize::from(number) < SLOT_COUNT {
            Ok(Slot(number))
        } else {
            Err(NoSuchSlot(number))
        }
    }
}

impl From<Slot> for u16 {
    fn from(slot: Slot) -> u16 {
        slot.0
    }
}

impl std::fmt::Display for Slot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl std::fmt::Display for SlotRange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

/// The part between the first `{` and the next `}`, unless that is empty.
fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..rest.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}

/// CRC-16/XMODEM. Four bytes a step, since every request needs it and each step waits for the last.
fn crc16(bytes: &[u8]) -> u16 {
    let (words, rest) = bytes.as_chunks();
    let term = |zeros: usize, byte: u8| CRC16[zeros][usize::from(byte)];
    let crc = words
        .iter()
        .fold(0u16, |crc, &[first, second, third, fourth]| {
            term(3, first ^ (crc >> 8) as u8)
                ^ term(2, second ^ crc as u8)
                ^ term(1, third)
                ^ term(0, fourth)
        });
    rest.iter()
        .fold(crc, |crc, byte| crc << 8 ^ term(0, byte ^ (crc >> 8) as u8))
}

/// The checksum of each byte when so many zeros follow it.
static CRC16: [[u16; 256]; 4] = {
    let mut tables = [[0; 256]; 4];
    let mut byte = 0;
    while byte < 256 {
        let (mut crc, mut bit) = ((byte as u16) << 8, 0);
        while bit < 32 {
            crc = if crc & 0x8000 == 0 {
                crc << 1
            } else {
                crc << 1 ^ 0x1021
            };
            tables[bit / 8][byte] = crc;
            bit += 1;
        }
        byte += 1;
    }
    tables
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_some_key() {
        assert!(
            SlotRange::ALL
                .iter()
                .all(|slot| Slot::of(slot.some_key().as_bytes()) == slot)
        );
    }

    #[test]
    fn keys_hash_as_the_cluster_specification_says() {
        assert_eq!(Slot::of(b"123456789").index(), 0x31c3);
        assert_eq!(Slot::of(b"{user}.coins"), Slot::of(b"user"));
        assert_eq!(Slot::of(b"a{{b}}c"), Slot::of(b"{b"));
        assert_ne!(Slot::of(b"a{}{b}"), Slot::of(b"b"));
    }
}
