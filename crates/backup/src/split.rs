//! Splitting a segment of a dead log into one piece for each partition.

use scatterback_probes::Mutant;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Partition, ToMaster};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{LogId, checksum};

/// Takes the segment as it comes off the disk, so that no turn is long, but sends nothing until all
/// of it has matched the digest (rule 3).
pub struct Splitter {
    log: LogId,
    expected: SegmentInfo,
    /// In the order of their slots. Those with the same slots differ in their source's tenure.
    partitions: Vec<Partition>,
    pieces: Vec<Vec<u8>>,
    length: usize,
    checksum: u32,
    /// The start of an entry whose end has not been read yet.
    unsplit: Vec<u8>,
}

impl Splitter {
    pub fn new(log: LogId, expected: SegmentInfo, mut partitions: Vec<Partition>) -> Splitter {
        partitions.sort_by_key(|partition| partition.slots);
        // Partitions are about even, and growing a piece would copy it.
        let usual =
            (expected.length as usize / partitions.len().max(1) * 9 / 8).min(expected.length as usize);
        let pieces = partitions.iter().map(|_| Vec::with_capacity(usual)).collect();
        Splitter { log, expected, partitions, pieces, length: 0, checksum: 0, unsplit: Vec::new() }
    }

    pub fn does_same_as(&self, other: &Splitter) -> bool {
        (self.log, self.expected, &self.partitions) == (other.log, other.expected, &other.partitions)
    }

    pub fn feed(&mut self, mut bytes: &[u8]) {
        self.length += bytes.len();
        self.checksum = checksum::extend(self.checksum, bytes);
        // Only an entry that lies across two reads is copied to be put together.
        let mut unsplit = std::mem::take(&mut self.unsplit);
        while !unsplit.is_empty() && !bytes.is_empty() {
            let (more, rest) = bytes.split_at(bytes.len().min(unsplit.len()));
            unsplit.extend_from_slice(more);
            let left = unsplit.len() - self.split_whole_entries(&unsplit);
            if left <= more.len() {
                bytes = &bytes[more.len() - left..];
                unsplit.clear();
            } else {
                bytes = rest;
            }
        }
        unsplit.extend_from_slice(&bytes[self.split_whole_entries(bytes)..]);
        self.unsplit = unsplit;
    }

    /// An empty piece is sent too: its master has to know that this segment holds nothing for it.
    pub fn send_if_sound(self, out: &mut Outbox) -> bool {
        let matches = (self.length, self.checksum) == (self.expected.length as usize, self.expected.checksum);
        if !(matches && self.unsplit.is_empty() || Mutant::BelieveAnyReplica.is_on()) {
            return false;
        }
        for (Partition { master, tenure, .. }, piece) in self.partitions.into_iter().zip(self.pieces) {
            out.send(
                master,
                ToMaster::Piece {
                    tenure,
                    source: self.log,
                    segment: self.expected.id,
                    entries: piece.into(),
                },
            );
        }
        true
    }

    /// Returns their length.
    fn split_whole_entries(&mut self, bytes: &[u8]) -> usize {
        let mut split = 0;
        for entry in scatterback_log::entries(bytes).map_while(Result::ok) {
            split += entry.bytes.len();
            let first = self.partitions.partition_point(|partition| partition.slots.last < entry.slot);
            let candidates = self.partitions[first..].iter().zip(&mut self.pieces[first..]);
            for (partition, piece) in
                candidates.take_while(|(partition, _)| partition.slots.contains(entry.slot))
            {
                // Rule 12: this log may have had the slot in another tenure, whose deletions are elsewhere.
                if partition.source.batch == entry.tenure || Mutant::ReplayOtherTenures.is_on() {
                    piece.extend_from_slice(entry.bytes);
                }
            }
        }
        split
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_log::{Config, Kind, Log, SlotState, Write};
    use scatterback_protocol::map::Source;
    use scatterback_protocol::message::Message;
    use scatterback_protocol::{Addr, Slot, SlotRange, TenureId};

    #[test]
    fn the_pieces_are_the_same_wherever_the_reads_end() {
        let (log, tenure) = (LogId(1), TenureId(1));
        let mut master =
            Log::new(Config { memory_bytes: 1 << 20, segment_bytes: 64 << 10, hash_seed: [1, 2] });
        master.adopt(SlotRange::ALL, tenure, SlotState::Owned);
        let (mut segment, mut expected) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (number, length) in [0, 700, 1, 30, 30, 300, 0, 0, 90].into_iter().enumerate() {
            let write = Write { kind: Kind::String, expires_at_ms: None, key: b"k", value: &vec![7; length] };
            master.append(Slot::at(number % 2), &[write]).unwrap();
            let appended = master.take_appended(usize::MAX).unwrap();
            let entry = master.bytes(appended.buffer, appended.range).unwrap();
            segment.extend_from_slice(entry);
            expected[number % 2].extend_from_slice(entry);
        }
        let (length, checksum) = (segment.len() as u32, checksum::checksum(&segment));
        let partitions = [0, 1].map(Slot::at).map(|slot| Partition {
            master: Addr::from(([10, 0, 0, 1], 1)),
            tenure,
            slots: SlotRange { first: slot, last: slot },
            source: Source { log, batch: tenure },
        });
        for step in 1..=segment.len() {
            let info = SegmentInfo { length, checksum, ..SegmentInfo::default() };
            let (mut splitter, mut out) = (Splitter::new(log, info, partitions.into()), Outbox::default());
            segment.chunks(step).for_each(|read| splitter.feed(read));
            assert!(splitter.send_if_sound(&mut out));
            let pieces = out.messages.into_iter().map(|(_, message)| match message {
                Message::Master(ToMaster::Piece { entries, .. }) => entries,
                other => panic!("{other:?}"),
            });
            assert_eq!(pieces.collect::<Vec<_>>(), expected);
        }
    }
}
