//! Splitting a segment of a dead log into one chunk for each partition.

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
    /// In the order of their slots. Those with the same slots differ in their source's assignment.
    partitions: Vec<Partition>,
    chunks: Vec<Vec<u8>>,
    length: usize,
    checksum: u32,
    /// The start of an entry whose end has not been read yet.
    unsplit: Vec<u8>,
}

impl Splitter {
    pub fn new(log: LogId, expected: SegmentInfo, mut partitions: Vec<Partition>) -> Splitter {
        partitions.sort_by_key(|partition| partition.slots);
        // Partitions are about even, and growing a chunk would copy it.
        let usual = (expected.length as usize / partitions.len().max(1) * 9 / 8)
            .min(expected.length as usize);
        let chunks = partitions
            .iter()
            .map(|_| Vec::with_capacity(usual))
            .collect();
        Splitter {
            log,
            expected,
            partitions,
            chunks,
            length: 0,
            checksum: 0,
            unsplit: Vec::new(),
        }
    }

    pub fn does_same_as(&self, other: &Splitter) -> bool {
        (self.log, self.expected, &self.partitions)
            == (other.log, other.expected, &other.partitions)
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        self.checksum = checksum::extend(self.checksum, bytes);
        self.unsplit.extend_from_slice(bytes);
        let mut split = 0;
        for entry in scatterback_format::entry::entries(&self.unsplit).map_while(Result::ok) {
            split += entry.bytes.len();
            let first = self
                .partitions
                .partition_point(|partition| partition.slots.last < entry.slot);
            let candidates = self.partitions[first..]
                .iter()
                .zip(&mut self.chunks[first..]);
            for (partition, chunk) in
                candidates.take_while(|(partition, _)| partition.slots.contains(entry.slot))
            {
                // Rule 12: this log may have had the slot in another assignment, whose deletions
                // are elsewhere.
                if partition.source.epoch == entry.assignment
                    || Mutant::ReplayOtherAssignments.is_on()
                {
                    chunk.extend_from_slice(entry.bytes);
                }
            }
        }
        self.unsplit.drain(..split);
    }

    /// An empty chunk is sent too: its master has to know that this segment holds nothing for it.
    pub fn send_if_sound(self, out: &mut Outbox) -> bool {
        let matches =
            (self.length, self.checksum) == (self.expected.length as usize, self.expected.checksum);
        if !(matches && self.unsplit.is_empty() || Mutant::BelieveAnyReplica.is_on()) {
            return false;
        }
        for (
            Partition {
                master, assignment, ..
            },
            chunk,
        ) in self.partitions.into_iter().zip(self.chunks)
        {
            out.send(
                master,
                ToMaster::Chunk {
                    assignment,
                    source: self.log,
                    segment: self.expected.id,
                    entries: chunk.into(),
                },
            );
        }
        true
    }
}
