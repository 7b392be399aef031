//! Judging what a replica's file holds, from its bytes alone.
//!
//! In doubt, a file is taken to hold less (rule: keep-while-needed).

use scatterback_format::replica::{Block, Closing, HeadHeader, Header, Key, Unread, Watermark};
use scatterback_probes::Mutant;
use scatterback_protocol::ClusterId;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::segment::{Custody, OpenHead, ReplicaState, SegmentInfo};

#[derive(Debug, PartialEq, Eq)]
pub enum Contents {
    Holds(Header, SegmentInfo, ReplicaState),
    /// The blocks alone do not tell.
    NeedsWholeFile,
    Damaged,
    OtherVersion(u8),
}

/// Judges a file of which nothing is known, from its blocks or from the `whole` of it.
pub fn identify(key: Key, file: &[u8], whole: bool, cluster: ClusterId, boot_id: u64) -> Contents {
    let header = match Header::read_from(file) {
        Ok(header) if header.entry_format == scatterback_format::entry::FORMAT_VERSION => header,
        Ok(Header {
            entry_format: version,
            ..
        })
        | Err(Unread::OtherVersion(version)) => {
            return Contents::OtherVersion(version);
        }
        Err(_) => return Contents::Damaged,
    };
    let is_ours = cluster == ClusterId::UNKNOWN || cluster == header.cluster;
    if !is_ours
        || (header.log, header.segment) != (key.log, key.segment)
        || whole && !has_its_digest(&header, file)
    {
        return Contents::Damaged;
    }
    match (Closing::read_from(file), &header.head) {
        (Ok(Closing(segment)), head) => {
            if segment.id != key.segment || whole && !has_its_records(&header, segment, file) {
                return Contents::Damaged;
            }
            let state = if head.is_some() {
                ReplicaState::Closed
            } else {
                ReplicaState::Copy
            };
            Contents::Holds(header, segment, state)
        }
        (Err(_), None) => Contents::Damaged,
        (Err(_), Some(_)) if !whole => Contents::NeedsWholeFile,
        (Err(closing), Some(head)) => {
            let (segment, state) = unclosed_head(&header, head, closing, file, boot_id);
            Contents::Holds(header, segment, state)
        }
    }
}

/// A head without a sound closing block holds whatever whole records it has.
fn unclosed_head(
    header: &Header,
    head: &HeadHeader,
    closing: Unread,
    file: &[u8],
    boot_id: u64,
) -> (SegmentInfo, ReplicaState) {
    let (id, watermark) = (header.segment, Watermark::read_from(file).ok());
    if watermark.is_some_and(|watermark| !has_its_records(header, watermark.segment, file)) {
        // Nothing says which records are right, but the digest is.
        return (
            SegmentInfo {
                id,
                ..SegmentInfo::default()
            },
            ReplicaState::Copy,
        );
    }
    let records = file.get(header.records_start()..).unwrap_or_default();
    let (length, highest_seq) = scatterback_format::entry::whole_records(records);
    let segment = SegmentInfo {
        id,
        length: length as u32,
        checksum: checksum(&records[..length]),
        highest_seq,
    };
    if !matches!(closing, Unread::Blank) {
        // It may have been closed, so it says nothing about the end.
        return (segment, ReplicaState::Copy);
    }
    let lost_unsynced = head.boot_id.is_some_and(|boot| boot != boot_id)
        && !watermark.is_some_and(|watermark| watermark.is_final)
        && !Mutant::TrustHeadAfterReboot.is_on();
    let custody = if lost_unsynced {
        Custody::Rebooted
    } else {
        Custody::Restarted
    };
    (
        segment,
        ReplicaState::Open(OpenHead {
            backups: head.backups.clone(),
            lease: head.lease,
            custody,
        }),
    )
}

/// Judges the whole of a file that is thought to hold this.
pub fn still_holds(header: &Header, segment: SegmentInfo, file: &[u8]) -> bool {
    let blocks_are_sound = Header::read_from(file).is_ok_and(|found| found == *header)
        && !matches!(Closing::read_from(file), Err(Unread::Damaged));
    blocks_are_sound && has_its_digest(header, file) && has_its_records(header, segment, file)
}

fn has_its_digest(header: &Header, file: &[u8]) -> bool {
    file.get(header.digest_range())
        .is_some_and(|digest| checksum(digest) == header.digest_checksum)
}

fn has_its_records(header: &Header, segment: SegmentInfo, file: &[u8]) -> bool {
    let records =
        file.get(header.records_start()..header.records_start() + segment.length as usize);
    records.is_some_and(|records| checksum(records) == segment.checksum)
}
