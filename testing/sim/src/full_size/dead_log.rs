//! The contents of a dead log. No entry is stored: a key says where its one entry is, so real
//! directories and entries can be made up when they are asked for.

use super::Scenario;
use bytes::Bytes;
use scatterback_format::directory::{Builder, PAGE_BYTES};
use scatterback_format::entry::{Kind, Ties, Write};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::message::encode;
use scatterback_protocol::segment::{Digest, SegmentInfo, Size};
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, Slot, SlotRange, Time};

/// More than any segment has entries.
const SEQS_PER_SEGMENT: u64 = 1 << 20;
/// One request in so many is for a key that does not exist.
const ABSENT_ODDS: u32 = 10;

pub struct DeadLog {
    log: LogId,
    /// Every segment has as much of one as of another.
    pub slots: SlotRange,
    entry_bytes: u32,
    /// The last is the head, which is half full.
    pub segments: Vec<SegmentInfo>,
    pub digest: Bytes,
    pub lease_until: Time,
}

#[derive(Clone, Copy)]
pub struct Key {
    pub slot: Slot,
    /// The id of its segment, or 0 if it does not exist, and then its place among the entries
    /// there.
    pub name: [u8; 8],
}

pub fn digest_and_head(slots: SlotRange, scenario: &Scenario) -> (Digest, SegmentInfo) {
    let full = scenario.log_bytes / u64::from(scenario.segment_bytes);
    let segment = |id| SegmentInfo {
        id: SegmentId(id),
        length: scenario.segment_bytes / if id > full { 2 } else { 1 },
        checksum: 0,
        highest_seq: Seq(id * SEQS_PER_SEGMENT),
    };
    let bytes = scenario.live_bytes / slots.count() as u64;
    let entries = bytes / u64::from(scenario.entry_bytes);
    let digest = Digest {
        era_start: None,
        staged: None,
        floor: None,
        segments: (1..=full).map(segment).collect(),
        slots: slots
            .iter()
            .map(|slot| (slot, Size { bytes, entries }))
            .collect(),
        date_watermark: None,
        inherited: None,
    };
    (digest, segment(full + 1))
}

impl DeadLog {
    pub fn new(log: LogId, slots: SlotRange, lease_until: Time, scenario: &Scenario) -> DeadLog {
        let (digest, head) = digest_and_head(slots, scenario);
        DeadLog {
            log,
            slots,
            entry_bytes: scenario.entry_bytes,
            segments: [&digest.segments[..], &[head]].concat(),
            digest: encode(&digest),
            lease_until,
        }
    }

    pub fn end(&self) -> SegmentInfo {
        self.segments[self.segments.len() - 1]
    }

    /// Old keys are as likely as new ones.
    pub fn random_key(&self, rng: &mut fastrand::Rng) -> Key {
        let segment = self.segments[rng.usize(..self.segments.len())];
        match rng.u32(..ABSENT_ODDS) {
            0 => self.key(0, rng.u32(..)),
            _ => self.key(segment.id.0, rng.u32(..segment.length / self.entry_bytes)),
        }
    }

    /// How much of the segment belongs to these slots.
    pub fn share(&self, segment: SegmentInfo, slots: &[SlotRange]) -> usize {
        let count: usize = slots.iter().map(|slots| slots.count()).sum();
        segment.length as usize * count / self.slots.count()
    }

    /// The size of the segment's whole directory: its cells and buckets, runs, and blocks.
    pub fn directory_bytes(&self, segment: SegmentInfo) -> u64 {
        let entries = (segment.length / self.entry_bytes) as usize;
        let pages = segment.length as usize / PAGE_BYTES;
        (entries * 17 / 4 + self.slots.count().min(entries) * 6 + pages * 8) as u64
    }

    /// The real runs for these slots. Their entries have no values, so only the blocks are off.
    pub fn runs(&self, segment: SegmentInfo, slots: &[SlotRange]) -> Bytes {
        let (count, mut records) = (self.slots.count(), Vec::new());
        for slot in slots.iter().flat_map(|slots| slots.iter()) {
            let rank = slot.index() - self.slots.first.index();
            let first = (rank + count - segment.id.0 as usize % count) % count;
            for place in (first as u32..segment.length / self.entry_bytes).step_by(count) {
                let key = self.key(segment.id.0, place);
                append_entry(key, AssignmentId(0), &[], &mut records);
            }
        }
        let mut builder = Builder::new(self.log);
        builder.add(&records);
        let directory = builder.finish(SegmentInfo {
            length: records.len() as u32,
            checksum: checksum(&records),
            ..segment
        });
        let directory = directory.expect("the entries are sound");
        Bytes::copy_from_slice(directory.runs().bytes())
    }

    /// No bytes if the key is not in that segment.
    pub fn entry(&self, segment: SegmentId, key: Key, epoch: AssignmentId) -> Bytes {
        let mut entry = Vec::new();
        if key.position().0 == segment.0 {
            append_entry(key, epoch, &vec![0; self.entry_bytes as usize], &mut entry);
        }
        entry.into()
    }

    fn key(&self, segment: u64, place: u32) -> Key {
        let rank = (segment as usize + place as usize) % self.slots.count();
        Key {
            slot: Slot::at(self.slots.first.index() + rank),
            name: (segment << 32 | u64::from(place)).to_le_bytes(),
        }
    }
}

impl Key {
    fn position(self) -> (u64, u64) {
        let number = u64::from_le_bytes(self.name);
        (number >> 32, number & u64::from(u32::MAX))
    }
}

fn append_entry(key: Key, epoch: AssignmentId, value: &[u8], out: &mut Vec<u8>) {
    let write = Write {
        kind: Kind::String,
        expires_at_ms: None,
        key: &key.name,
        value,
        ties: Ties::None,
        dates: Default::default(),
    };
    let ((segment, place), start) = (key.position(), out.len());
    out.resize(start + write.encoded_bytes(), 0);
    let seq = Seq((segment - 1) * SEQS_PER_SEGMENT + place + 1);
    write.encode(key.slot, epoch, seq, true, &mut out[start..]);
}
