//! One open head: what has arrived for it, what has yet to be written, and what is confirmed.

use crate::batch::{Achievement, Share};
use crate::housekeeping::Checkpoints;
use bytes::Bytes;
use scatterback_format::replica::{BLOCKS_BYTES, Closing, Header, Key};
use scatterback_probes::Mutant;
use scatterback_protocol::disk::{DiskOp, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Append, ToMaster};
use scatterback_protocol::segment::{Custody, OpenHead, SegmentInfo};
use scatterback_protocol::{Addr, COPIES, Time, checksum};
use std::collections::VecDeque;

pub struct Head {
    key: Key,
    master: Addr,
    file: FileName,
    records_start: u64,
    terms: OpenHead,
    /// All that has come, written or not.
    received: SegmentInfo,
    /// The same, up to the end of the last whole record.
    whole: SegmentInfo,
    /// How many bytes of records have been confirmed. None until the digest has been.
    held: Option<u32>,
    /// The highest ticket that the master has sent, which each answer repeats.
    ticket: u64,
    unwritten: VecDeque<Step>,
    /// The next write is the rest of one that did not fit one batch, or of a large record.
    is_split: bool,
    /// Set once the master has closed the head, until that is on the disk.
    closing: Option<SegmentInfo>,
    /// It confirms before it syncs, and its digest has not been synced yet.
    is_unsynced: bool,
    /// Its file has failed, and it only grants the lease.
    lacks_file: bool,
    /// The checkpoints that are to sync its digest, the records of its close, and its closing block.
    digest_checkpoint: Option<u64>,
    close_checkpoint: Option<u64>,
    block_checkpoint: Option<u64>,
}

/// What each answer says of the backup's disk.
#[derive(Clone, Copy, Default)]
pub struct DiskState {
    pub is_low: bool,
    pub takes_removals: bool,
    pub write_rate: Option<u32>,
    /// The highest counter of the store that it holds, and the highest that it is to hold.
    pub counter: u64,
    pub heard: u64,
}

/// One operation, and what is achieved once it and all before it are held.
struct Step {
    op: DiskOp,
    achieves: Option<Achievement>,
}

/// How an append relates to what its head has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// It brings no records that are wanted, and only renews the lease.
    Renewal,
    /// Its records go on exactly where the last ones ended, at this offset of the segment.
    Follows(u32),
    /// An earlier append is missing, or the records are damaged.
    Gap,
}

impl Head {
    /// A head whose file has yet to be made, from a spare file if there is one.
    pub fn create(master: Addr, header: &Header, digest: Bytes, spare: Option<FileName>) -> Head {
        let empty = SegmentInfo {
            id: header.segment,
            ..SegmentInfo::default()
        };
        let mut head = Head::new(master, header, empty, None);
        let mut ops = header.create(&head.file);
        if let Some(from) = spare {
            let to = head.file.clone();
            ops[0] = DiskOp::Rename { from, to };
        }
        let steps = ops.map(|op| Step { op, achieves: None });
        head.unwritten.extend(steps);
        head.queue(BLOCKS_BYTES as u64, digest);
        head
    }

    /// Only for a mutant: a head whose file an earlier process wrote.
    pub fn revive(master: Addr, header: &Header, held: SegmentInfo) -> Head {
        Head::new(master, header, held, Some(held.length))
    }

    fn new(master: Addr, header: &Header, received: SegmentInfo, held: Option<u32>) -> Head {
        let key = Key::head(header.log, header.segment);
        let terms = header.head.as_ref().expect("the header is a head's");
        Head {
            key,
            master,
            file: key.file_name(),
            records_start: header.records_start() as u64,
            terms: OpenHead {
                backups: terms.backups.clone(),
                lease: terms.lease,
                custody: Custody::Unbroken,
                is_whole: false,
                spares: terms.spares.clone(),
            },
            received,
            whole: received,
            held,
            ticket: 0,
            unwritten: VecDeque::new(),
            is_split: false,
            closing: None,
            is_unsynced: terms.boot_id.is_some(),
            lacks_file: false,
            digest_checkpoint: None,
            close_checkpoint: None,
            block_checkpoint: None,
        }
    }

    pub fn master(&self) -> Addr {
        self.master
    }

    pub fn terms(&self) -> &OpenHead {
        &self.terms
    }

    /// The length at which the master has closed the head, if it has.
    pub fn closing(&self) -> Option<SegmentInfo> {
        self.closing
    }

    /// Its file has failed. Returns whether it stays open. One that takes no writes does, since the store
    /// has all that a recovery needs of it (rule: lease-without-writes).
    pub fn do_without_file(&mut self) -> bool {
        self.lacks_file = (1..COPIES).contains(&self.terms.backups.len()) && self.closing.is_none();
        if self.lacks_file {
            self.unwritten.clear();
            (self.held, self.is_unsynced, self.digest_checkpoint) = (Some(0), true, None);
        }
        self.lacks_file
    }

    pub fn lacks_file(&self) -> bool {
        self.lacks_file
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Whether more than `small_bytes` of records wait for the disk, or the rest of a large record.
    /// That is never so before the digest is held.
    pub fn has_large_write(&self, small_bytes: usize) -> bool {
        let waiting = self.held.map(|held| (self.received.length - held) as usize);
        waiting.is_some_and(|bytes| bytes > small_bytes || self.is_split)
    }

    /// Queues an append's records for the disk, if they follow the earlier ones.
    pub fn receive(&mut self, append: &Append) -> Fit {
        let fit = fit(self.received, self.closing.is_some(), append);
        if let Fit::Follows(offset) = fit {
            self.received = append.segment;
            if !append.is_partial {
                self.whole = append.segment;
            }
            let records = append.records.clone();
            self.queue(self.records_start + u64::from(offset), records);
        }
        fit
    }

    /// Queues the closing block, at once or after the checkpoint that `sync` returns. Returns false
    /// if the head lacks some of that segment.
    pub fn close(&mut self, segment: SegmentInfo, sync: impl FnOnce() -> Option<u64>) -> bool {
        if self.closing.is_none() && segment.length <= self.whole.length {
            (self.closing, self.close_checkpoint) = (Some(segment), sync());
            if self.close_checkpoint.is_none() {
                self.queue_closing_block();
            }
        }
        self.closing.is_some()
    }

    /// Has a digest that was confirmed unsynced put into a checkpoint, once.
    pub fn sync_digest(&mut self, checkpoints: &mut Checkpoints) {
        if self.is_unsynced && self.digest_checkpoint.is_none() {
            self.digest_checkpoint = Some(checkpoints.demand(self.key));
        }
    }

    /// Has the closing block, which was written without a sync, put into a checkpoint.
    pub fn sync_closing_block(&mut self, checkpoints: &mut Checkpoints) {
        self.block_checkpoint = Some(checkpoints.demand(self.key));
    }

    /// Goes on with whatever waited for a checkpoint that has ended. Returns the close, if that is now synced.
    pub fn follow_checkpoints(&mut self, checkpoints: &Checkpoints) -> Option<SegmentInfo> {
        let has_ended = |checkpoint: &mut u64| checkpoints.has_ended(*checkpoint);
        self.is_unsynced &= self.digest_checkpoint.take_if(has_ended).is_none();
        if self.close_checkpoint.take_if(has_ended).is_some() {
            self.queue_closing_block();
        }
        self.block_checkpoint.take_if(has_ended).and(self.closing)
    }

    fn queue_closing_block(&mut self) {
        let segment = self.closing.expect("its master has closed it");
        self.unwritten.push_back(Step {
            op: Closing(segment).write_to_head(&self.file),
            achieves: Some(Achievement::Closed(segment)),
        });
    }

    pub fn note_ticket(&mut self, ticket: u64) {
        self.ticket = self.ticket.max(ticket);
    }

    /// Records that the disk holds so many bytes of records.
    pub fn hold(&mut self, bytes: u32) {
        let is_in_order = self.held.unwrap_or(0) <= bytes && bytes <= self.received.length;
        assert!(
            is_in_order || Mutant::AppendAfterRestart.is_on(),
            "a head confirms only what it has received, and takes nothing back"
        );
        self.held = Some(bytes);
    }

    pub fn acknowledge(&self, disk: DiskState, now: Time, out: &mut Outbox) {
        let ack = ToMaster::Ack {
            log: self.key.log,
            segment: self.key.segment,
            ticket: self.ticket,
            held: self.held,
            is_disk_low: disk.is_low,
            takes_removals: disk.is_low && disk.takes_removals,
            write_rate: disk.write_rate,
            counter: disk.counter,
            is_unsynced: self.is_unsynced,
            heard: Some(disk.heard).filter(|&heard| heard > disk.counter),
            clock: Some(now.0),
        };
        out.send(self.master, ack);
    }

    /// Moves up to `room` bytes of writes to `ops`, as this head's share of a batch.
    pub fn take_share(&mut self, room: &mut usize, ops: &mut Vec<DiskOp>) -> Share {
        let (first, was_split) = (ops.len(), self.is_split);
        let achieves = self.take_steps(room, ops);
        Share {
            key: self.key,
            writes: first..ops.len(),
            syncs: 0..0,
            is_new: matches!(ops[first], DiskOp::Create(_) | DiskOp::Rename { .. }),
            is_large: was_split || self.is_split,
            achieves,
        }
    }

    /// With these bytes, the file will hold all that has been received.
    fn queue(&mut self, offset: u64, bytes: Bytes) {
        let op = DiskOp::Write {
            file: self.file.clone(),
            offset,
            bytes,
        };
        self.unwritten.push_back(Step {
            op,
            achieves: Some(Achievement::Holds {
                segment: self.whole,
                bytes: self.received.length,
            }),
        });
    }

    /// Moves up to `room` bytes of steps to `ops`, and returns what they achieve.
    fn take_steps(&mut self, room: &mut usize, ops: &mut Vec<DiskOp>) -> Option<Achievement> {
        let mut achieved = None;
        while let Some(mut step) = self.unwritten.pop_front() {
            if let DiskOp::Write {
                file,
                offset,
                bytes,
            } = &mut step.op
            {
                // A block is never split: half of one would look like damage.
                if bytes.len() > (*room).max(BLOCKS_BYTES) {
                    let part = bytes.split_to((*room).max(BLOCKS_BYTES));
                    let part_offset = std::mem::replace(offset, *offset + part.len() as u64);
                    ops.push(DiskOp::Write {
                        file: file.clone(),
                        offset: part_offset,
                        bytes: part,
                    });
                    self.unwritten.push_front(step);
                    (*room, self.is_split) = (0, true);
                    break;
                }
                *room = room.saturating_sub(bytes.len());
            }
            ops.push(step.op);
            self.is_split = step.achieves.is_some_and(Achievement::ends_within_record);
            achieved = step.achieves.or(achieved);
            if *room == 0 {
                break;
            }
        }
        achieved
    }
}

/// A head that is being closed takes no more records, but still renews the lease.
fn fit(received: SegmentInfo, is_closing: bool, append: &Append) -> Fit {
    let (segment, records) = (append.segment, &append.records);
    if is_closing || segment.length <= received.length {
        Fit::Renewal
    } else if received.length as usize + records.len() == segment.length as usize
        && checksum::extend(received.checksum, records) == segment.checksum
    {
        Fit::Follows(received.length)
    } else {
        Fit::Gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{DIGEST, LOG, PEER, head, head_header, segment};

    /// An append of `records`, with which the head is to consist of `all`.
    fn append(all: &[u8], records: &'static [u8]) -> Append {
        Append {
            log: LOG,
            segment: segment(all),
            ticket: 0,
            records: records.into(),
            is_partial: false,
            counter: None,
            respite_ms: None,
            is_beat: None,
            earliest: None,
        }
    }

    #[test]
    fn an_append_is_taken_only_if_it_goes_on_exactly_from_what_has_come() {
        let cases = [
            ("the next", append(b"abcd", b"cd"), false, Fit::Follows(2)),
            ("a renewal", append(b"ab", b""), false, Fit::Renewal),
            ("a repeat", append(b"a", b"a"), false, Fit::Renewal),
            ("after a close", append(b"abcd", b"cd"), true, Fit::Renewal),
            ("after a lost one", append(b"abcd", b"d"), false, Fit::Gap),
            (
                "a renewal after that",
                append(b"abcd", b""),
                false,
                Fit::Gap,
            ),
            ("a damaged one", append(b"abcd", b"cx"), false, Fit::Gap),
            ("another history", append(b"xxcd", b"cd"), false, Fit::Gap),
        ];
        for (name, append, is_closing, expected) in cases {
            assert_eq!(fit(segment(b"ab"), is_closing, &append), expected, "{name}");
        }
    }

    #[test]
    fn a_head_is_not_closed_within_a_record_that_has_only_partly_come() {
        let mut head = Head::create(PEER, &head_header(head(1), None), DIGEST.into(), None);
        head.receive(&append(b"ab", b"ab"));
        head.receive(&Append {
            is_partial: true,
            ..append(b"abcd", b"cd")
        });
        assert!(!head.close(segment(b"abcd"), || None));
        assert!(head.close(segment(b"ab"), || None));
    }
}
