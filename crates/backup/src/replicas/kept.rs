//! Key directories that are kept apart from their segments, in case all copies of those are lost.
//!
//! A holder sends one to its *keeper*, which stores it like a copy of a segment, under
//! [an id of its own](scatterback_protocol::SegmentId::directory). So it is found at start-up, scrubbed
//! and freed as any copy is. Its bytes are the id of the log that seeds its hashes, and the directory.

use crate::catalog::Catalog;
use crate::dead_logs::select_runs;
use bytes::Bytes;
use scatterback_format::directory::Directory;
use scatterback_format::replica::Key;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::copies::KeepDirectory;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{CopyOrder, Origin, Purpose, ToBackup, ToMaster};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::takeover::{Read, ReadPart};
use scatterback_protocol::{Addr, LogId, Seq};
use std::ops::Range;

const AUTHOR_BYTES: usize = size_of::<LogId>();

/// What a directory is read for.
#[derive(PartialEq, Eq)]
pub enum Errand {
    /// A holder sends it to the keeper.
    Send { order: KeepDirectory, author: LogId },
    /// The keeper answers a new owner.
    Answer { owner: Addr, read: Read },
}

impl Errand {
    /// Returns whether the bytes were sound.
    pub fn finish(self, bytes: Vec<u8>, out: &mut Outbox) -> bool {
        match self {
            Errand::Send { mut order, author } => {
                order.bytes = [&author.0.to_le_bytes(), &bytes[..]].concat().into();
                let Some(directory) = parse(order.segment, &order.bytes) else {
                    return false;
                };
                // A read of a head's directory goes on to the end of its file.
                order.bytes.truncate(AUTHOR_BYTES + directory.bytes().len());
                out.send(order.keeper, ToBackup::KeepDirectory(order.into()));
                true
            }
            Errand::Answer { owner, read } => {
                let directory = parse(read.segment, &bytes.into());
                let answer = match (&directory, &read.part) {
                    (Some(it), ReadPart::Directory(slots)) => {
                        select_runs(&it.runs(), it.log(), slots, &read)
                    }
                    _ => ToMaster::Unreadable(read),
                };
                out.send(owner, answer);
                directory.is_some()
            }
        }
    }
}

/// The copy that stores what a holder has sent, if that is sound.
pub fn copy_of(order: &KeepDirectory) -> Option<CopyOrder> {
    parse(order.segment, &order.bytes).map(|_| CopyOrder {
        log: order.log,
        segment: SegmentInfo {
            id: order.segment.id.directory(),
            length: order.bytes.len() as u32,
            checksum: checksum(&order.bytes),
            highest_seq: Seq(0),
        },
        from: Origin::Master(order.master),
        purpose: Purpose::Merged,
        digest: Bytes::new(),
        is_urgent: false,
        skips_rests: false,
        twin: None,
    })
}

/// Where this backup keeps the directory that a new owner asks for.
pub fn find(catalog: &Catalog, read: &Read) -> Option<(Key, Range<usize>)> {
    let files = catalog.of_segment(read.source, read.segment.id.directory());
    let mut files = files.filter(|_| matches!(read.part, ReadPart::Directory(_)));
    let (key, stored) = files.find(|(_, stored)| stored.is_complete())?;
    let start = stored.header()?.records_start();
    Some((
        key,
        start..start + stored.replica()?.segment.length as usize,
    ))
}

/// A directory is believed only for the very bytes that it was built from (rule: digest-bounds-lookups).
fn parse(segment: SegmentInfo, bytes: &Bytes) -> Option<Directory> {
    let author = LogId(u64::from_le_bytes(*bytes.first_chunk()?));
    Directory::parse(author, segment, &bytes.slice(AUTHOR_BYTES..))
}
