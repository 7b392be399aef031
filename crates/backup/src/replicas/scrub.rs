//! The check of one replica's file, a chunk at a time as the chunks are read.
//!
//! Checking a whole segment at once would take milliseconds, in which the thread confirms no write
//! and, if it is the node's only one, answers no read.

use super::contents::has_its_digest;
use scatterback_format::directory::{Builder, Directory};
use scatterback_format::replica::{Block, Closing, Header, Unread};
use scatterback_protocol::checksum;
use scatterback_protocol::segment::SegmentInfo;

pub struct Scrub {
    /// What the file was thought to hold when the check began.
    header: Header,
    segment: SegmentInfo,
    /// The blocks and the digest.
    before_records: Vec<u8>,
    records_seen: usize,
    records_checksum: u32,
    /// Only a replica that is complete has a directory.
    builder: Option<Builder>,
    after_records: Vec<u8>,
}

impl Scrub {
    pub fn new(header: Header, segment: SegmentInfo, is_complete: bool) -> Scrub {
        Scrub {
            builder: is_complete.then(|| Builder::new(header.log)),
            header,
            segment,
            before_records: Vec::new(),
            records_seen: 0,
            records_checksum: checksum::checksum(&[]),
            after_records: Vec::new(),
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn segment(&self) -> SegmentInfo {
        self.segment
    }

    /// Takes the next bytes of the file.
    pub fn add(&mut self, chunk: &[u8]) {
        let missing = self.header.records_start() - self.before_records.len();
        let (before, rest) = chunk.split_at(missing.min(chunk.len()));
        let missing = self.segment.length as usize - self.records_seen;
        let (records, after) = rest.split_at(missing.min(rest.len()));
        self.before_records.extend_from_slice(before);
        self.records_seen += records.len();
        self.records_checksum = checksum::extend(self.records_checksum, records);
        if let Some(builder) = &mut self.builder {
            builder.add(records);
            self.after_records.extend_from_slice(after);
        }
    }

    /// Whether the file, all of which has been added, holds what it was thought to.
    pub fn is_sound(&self) -> bool {
        let start = &self.before_records;
        Header::read_from(start).is_ok_and(|found| found == self.header)
            && !matches!(Closing::read_from(start), Err(Unread::Damaged))
            && has_its_digest(&self.header, start)
            && start.len() == self.header.records_start()
            && self.records_seen == self.segment.length as usize
            && self.records_checksum == self.segment.checksum
    }

    /// The directory of a sound and complete replica, unless the file has just that one
    /// (rule: directories-are-scrubbed).
    pub fn missing_directory(&self) -> Option<Directory> {
        let directory = self.builder.as_ref()?.finish(self.segment)?;
        (!self.after_records.starts_with(directory.bytes())).then_some(directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_format::replica::{BLOCKS_BYTES, Key};
    use scatterback_protocol::disk::DiskOp;
    use scatterback_protocol::{ClusterId, LogId, SegmentId};

    #[test]
    fn damage_or_a_short_file_is_found_however_the_file_is_cut_into_chunks() {
        let (key, digest, records) = (Key::head(LogId(1), SegmentId(2)), [7; 40], [9; 500]);
        let header = Header::new(ClusterId(3), key, &digest, None);
        let segment = SegmentInfo {
            id: key.segment,
            length: records.len() as u32,
            checksum: checksum::checksum(&records),
            highest_seq: Default::default(),
        };
        let mut file = [&[0; BLOCKS_BYTES][..], &digest, &records].concat();
        for op in header.create(&key.file_name()) {
            if let DiskOp::Write { offset, bytes, .. } = op {
                file[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
            }
        }
        for chunk_bytes in [1, 100, BLOCKS_BYTES, BLOCKS_BYTES + 40, 10_000] {
            let is_sound = |file: &[u8]| {
                let mut scrub = Scrub::new(header.clone(), segment, false);
                file.chunks(chunk_bytes).for_each(|chunk| scrub.add(chunk));
                scrub.is_sound()
            };
            assert!(is_sound(&file) && is_sound(&[&file[..], b"a tail"].concat()));
            for place in [5, BLOCKS_BYTES, BLOCKS_BYTES + 40, file.len() - 1] {
                let mut damaged = file.clone();
                damaged[place] ^= 1;
                assert!(!is_sound(&damaged) && !is_sound(&file[..place]), "{place}");
            }
        }
    }
}
