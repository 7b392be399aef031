//! One disk job for heads: what has come for several heads, written and then synced
//! together.

use crate::journal::{self, Journal};
use crate::spares;
use bytes::Bytes;
use scatterback_format::replica::{Block, Key, Watermark};
use scatterback_protocol::disk::{DiskOp, DiskResult};
use scatterback_protocol::segment::SegmentInfo;
use std::ops::Range;

/// Its ranges are of the job's operations.
#[derive(Default)]
pub struct Batch {
    pub shares: Vec<Share>,
    pub journal_record: Option<Range<usize>>,
    /// A counter of the store that a master waits for, and what puts it on the disk.
    pub counter: Option<(u64, Range<usize>)>,
}

/// One head's part of a batch.
pub struct Share {
    pub key: Key,
    pub writes: Range<usize>,
    /// What makes them last.
    pub syncs: Range<usize>,
    /// It makes its file.
    pub is_new: bool,
    /// It has part of a write that takes several batches. On a slow disk those parts are small.
    pub is_large: bool,
    pub achieves: Option<Achievement>,
}

#[derive(Clone, Copy)]
pub enum Achievement {
    /// The file holds so many bytes of records, of which the segment has the whole ones.
    Holds {
        segment: SegmentInfo,
        bytes: u32,
    },
    Closed(SegmentInfo),
}

/// How one head's share of a batch has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Written,
    /// The new bytes are not held, perhaps because the disk is full. The earlier ones are unharmed.
    WriteFailed,
    /// The kernel may have dropped any of the file's dirty pages, and yet show them to a reader.
    SyncFailed,
}

impl Achievement {
    pub fn ends_within_record(self) -> bool {
        matches!(self, Achievement::Holds { segment, bytes } if bytes > segment.length)
    }
}

impl Batch {
    /// Makes the small writes last through one record of the journal, if that has room.
    pub fn add_journal_record(&mut self, ops: &mut Vec<DiskOp>, journal: &mut Journal) {
        let (mut small, mut writes) = (Vec::new(), Vec::new());
        for share in &mut self.shares {
            if let Some(more) = share.for_journal(ops) {
                writes.extend(more);
                small.push(share);
            }
        }
        if let Some(record) = journal.append(&writes) {
            let range = ops.len()..ops.len() + record.len();
            ops.extend(record);
            small
                .into_iter()
                .for_each(|share| share.syncs = range.clone());
            self.journal_record = Some(range);
        }
    }

    /// Syncs the files of the shares that are not in the journal.
    pub fn add_syncs(&mut self, ops: &mut Vec<DiskOp>) {
        for share in self
            .shares
            .iter_mut()
            .filter(|share| share.syncs.is_empty())
        {
            let first = ops.len();
            ops.push(DiskOp::Sync(share.key.file_name()));
            ops.extend(share.is_new.then_some(DiskOp::SyncFolder));
            share.syncs = first..ops.len();
        }
    }

    /// Whether this share lasts through the journal, rather than through a sync of its own file.
    pub fn is_journalled(&self, share: &Share) -> bool {
        self.journal_record.as_ref() == Some(&share.syncs)
    }

    /// Judges a share by the results of the whole job.
    pub fn outcome(&self, share: &Share, results: &[DiskResult]) -> Outcome {
        let has_failed = |ops: &Range<usize>| results[ops.clone()].iter().any(Result::is_err);
        if has_failed(&share.syncs) && !self.is_journalled(share) {
            Outcome::SyncFailed
        } else if has_failed(&share.writes) || has_failed(&share.syncs) {
            Outcome::WriteFailed
        } else {
            Outcome::Written
        }
    }

    /// Notes in each head how much of it is about to be confirmed, so that a file which later loses
    /// its end does not pass for a shorter head (rule: proof-of-end). These writes cost no sync:
    /// only a loss of power can take them.
    pub fn add_watermarks(&self, ops: &mut Vec<DiskOp>) {
        ops.push(DiskOp::StopOnFailure);
        for share in &self.shares {
            if let Some(Achievement::Holds { segment, .. }) = share.achieves {
                ops.push(
                    Watermark {
                        segment,
                        is_final: false,
                        is_whole: false,
                        may_be_short: false,
                    }
                    .write_to(&share.key.file_name()),
                );
            }
        }
    }
}

impl Share {
    /// None if it is large, or creates its file.
    fn for_journal(&self, ops: &[DiskOp]) -> Option<Vec<journal::Write>> {
        let Key { log, segment, .. } = self.key;
        let write = |offset: u64, bytes: &Bytes, spare| journal::Write {
            log,
            segment,
            offset: offset as u32,
            bytes: bytes.clone(),
            spare,
        };
        let writes = ops[self.writes.clone()].iter().map(|op| match op {
            DiskOp::Write { offset, bytes, .. } => Some(write(*offset, bytes, None)),
            DiskOp::Rename { from, .. } => Some(write(0, &Bytes::new(), spares::number_of(from))),
            _ => None,
        });
        let mut writes: Vec<journal::Write> = writes.collect::<Option<_>>()?;
        writes.retain(|write| !write.blanks_blocks());
        let bytes: usize = writes.iter().map(|write| write.bytes.len()).sum();
        // A digest is worth writing twice, since its file would need the folder synced too.
        (!self.is_large && (bytes <= journal::WRITE_BYTES_MAX || self.is_new)).then_some(writes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::head;
    use Outcome::{SyncFailed, WriteFailed, Written};
    use scatterback_protocol::disk::DiskValue;

    #[test]
    fn only_a_failed_sync_of_its_own_file_makes_a_head_doubtful() {
        // Whether the write worked, whether the sync did, and whether that was the journal's.
        let cases = [
            ([true, true], false, Written),
            ([false, true], false, WriteFailed),
            ([true, false], true, WriteFailed),
            ([true, false], false, SyncFailed),
            ([false, false], false, SyncFailed),
        ];
        for (worked, is_journalled, expected) in cases {
            let share = Share {
                key: head(1),
                writes: 0..1,
                syncs: 1..2,
                is_new: false,
                is_large: false,
                achieves: None,
            };
            let batch = Batch {
                journal_record: is_journalled.then_some(1..2),
                ..Batch::default()
            };
            let results = worked.map(|it| it.then_some(DiskValue::Done));
            let results = results.map(|it| it.ok_or(std::io::ErrorKind::Other));
            assert_eq!(batch.outcome(&share, &results), expected, "{worked:?}");
        }
    }
}
