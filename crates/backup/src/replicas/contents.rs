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

pub fn has_its_digest(header: &Header, file: &[u8]) -> bool {
    file.get(header.digest_range())
        .is_some_and(|digest| checksum(digest) == header.digest_checksum)
}

fn has_its_records(header: &Header, segment: SegmentInfo, file: &[u8]) -> bool {
    let records =
        file.get(header.records_start()..header.records_start() + segment.length as usize);
    records.is_some_and(|records| checksum(records) == segment.checksum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CLUSTER, DIGEST, head, head_header, open, segment};
    use Custody::{Rebooted, Restarted};
    use ReplicaState::{Closed, Copy};

    const BOOT: u64 = 1;
    const RECORDS: &[u8] = b"abc";

    fn file(header: &Header, closing: Option<Closing>, watermark: Option<Watermark>) -> Vec<u8> {
        let closing = closing.map_or(vec![0; Closing::PLACE.len()], |it| it.to_bytes());
        let watermark = watermark.map_or(vec![0; Watermark::PLACE.len()], |it| it.to_bytes());
        [
            &header.to_bytes()[..],
            &closing,
            &watermark,
            DIGEST,
            RECORDS,
        ]
        .concat()
    }

    fn flipped(mut file: Vec<u8>, byte: usize) -> Vec<u8> {
        file[byte] ^= 1;
        file
    }

    /// The length and state that a whole file is found to have, or None if it is damaged.
    fn worth(file: &[u8]) -> Option<(u32, ReplicaState)> {
        match identify(head(1), file, true, CLUSTER, BOOT) {
            Contents::Holds(_, segment, state) => Some((segment.length, state)),
            Contents::Damaged => None,
            other => panic!("{other:?}"),
        }
    }

    /// The records here are no entries, so an unclosed head is found to have none.
    #[test]
    fn what_a_file_that_is_found_at_start_up_is_worth() {
        let synced = head_header(head(1), None);
        let this_boot = head_header(head(1), Some(BOOT));
        let last_boot = head_header(head(1), Some(BOOT + 1));
        let copy = Header::new(CLUSTER, head(1), DIGEST, None);
        let misnamed = head_header(head(2), None);
        let foreign = Header::new(ClusterId(99), head(1), DIGEST, None);
        let closing = Some(Closing(segment(RECORDS)));
        let mark = |bytes, is_final| {
            let segment = segment(bytes);
            Some(Watermark { segment, is_final })
        };
        let closed = file(&synced, closing, None);
        let bad_header = flipped(closed.clone(), 9);
        let bad_closing = flipped(closed.clone(), Closing::PLACE.start);
        let bad_digest = flipped(closed.clone(), synced.digest_range().start);
        let bad_records = flipped(closed.clone(), synced.records_start());
        let (restarted, rebooted) = (Some((0, open(Restarted))), Some((0, open(Rebooted))));
        #[rustfmt::skip]
        let cases = [
            ("a closed head", closed, Some((3, Closed))),
            ("a complete copy", file(&copy, closing, None), Some((3, Copy))),
            ("an incomplete copy", file(&copy, None, None), None),
            ("another segment's file", file(&misnamed, closing, None), None),
            ("another cluster's file", file(&foreign, closing, None), None),
            ("a damaged header", bad_header, None),
            ("a damaged digest", bad_digest, None),
            ("damaged records", bad_records, None),
            ("a head that may have been closed", bad_closing, Some((0, Copy))),
            ("a head that lost its end", file(&synced, None, mark(b"abcd", false)), Some((0, Copy))),
            ("a synced head", file(&synced, None, None), restarted.clone()),
            ("an unsynced head", file(&this_boot, None, None), restarted.clone()),
            ("the same after a reboot", file(&last_boot, None, mark(b"", false)), rebooted),
            ("the same after a clean stop", file(&last_boot, None, mark(b"", true)), restarted),
        ];
        for (name, file, expected) in cases {
            assert_eq!(worth(&file), expected, "{name}");
        }
    }

    #[test]
    fn only_an_unclosed_head_has_to_be_read_whole() {
        let header = head_header(head(1), None);
        let from_blocks = |closing| {
            let blocks = &file(&header, closing, None)[..header.digest_range().start];
            identify(head(1), blocks, false, CLUSTER, BOOT)
        };
        assert_eq!(from_blocks(None), Contents::NeedsWholeFile);
        let closed = from_blocks(Some(Closing(segment(RECORDS))));
        assert!(matches!(closed, Contents::Holds(_, _, Closed)));
    }
}
