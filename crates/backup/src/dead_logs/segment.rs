//! A whole segment of a dead log, which is checked once and then cut up for its new owners.

use bytes::Bytes;
use scatterback_format::entry::Encoded;
use scatterback_probes::Mutant;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Slot, SlotRange, checksum};
use std::ops::Range;

/// Checks a segment part by part as it comes off the disk, so that no turn is long.
#[derive(Default)]
pub struct Scan {
    summed: usize,
    checksum: u32,
    parsed: usize,
    entries: Vec<(Slot, Range<u32>)>,
    has_damage: bool,
}

/// A segment that has matched the digest (rule: digest-defines-log).
pub struct Segment {
    bytes: Bytes,
    /// The sound ones.
    entries: Vec<(Slot, Range<u32>)>,
    has_damage: bool,
}

impl Scan {
    /// `bytes` is all that has been read so far.
    pub fn advance(&mut self, bytes: &[u8]) {
        self.checksum = checksum::extend(self.checksum, &bytes[self.summed..]);
        self.summed = bytes.len();
        while let Ok(entry) = Encoded::parse(&bytes[self.parsed..]) {
            let range = self.parsed as u32..(self.parsed + entry.len()) as u32;
            self.parsed += entry.len();
            if entry.is_intact() {
                self.entries.push((entry.slot(), range));
            } else {
                self.has_damage = true;
            }
        }
    }

    /// None if the replica does not match.
    pub fn finish(self, bytes: Vec<u8>, expected: SegmentInfo) -> Option<Segment> {
        let matches = (bytes.len(), self.checksum) == (expected.length as usize, expected.checksum);
        (matches || Mutant::BelieveAnyReplica.is_on()).then(|| Segment {
            has_damage: matches && (self.has_damage || self.parsed < bytes.len()),
            bytes: bytes.into(),
            entries: self.entries,
        })
    }
}

impl Segment {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.entries[..])
    }

    /// Some entry was damaged before the segment's checksum was taken, so it is in every replica.
    pub fn has_damage(&self) -> bool {
        self.has_damage
    }

    /// The sound entries of these slots, which are in order.
    pub fn select(&self, slots: &[SlotRange]) -> Bytes {
        let is_wanted = |(slot, _): &&(Slot, Range<u32>)| {
            let range = slots.partition_point(|range| range.last < *slot);
            slots.get(range).is_some_and(|range| range.contains(*slot))
        };
        let wanted = self.entries.iter().filter(is_wanted);
        let wanted: Vec<_> = wanted
            .map(|(_, it)| it.start as usize..it.end as usize)
            .collect();
        let length = wanted.iter().map(Range::len).sum();
        if length == self.bytes.len() {
            return self.bytes.clone();
        }
        let mut selected = Vec::with_capacity(length);
        for entry in wanted {
            selected.extend_from_slice(&self.bytes[entry]);
        }
        selected.into()
    }
}
