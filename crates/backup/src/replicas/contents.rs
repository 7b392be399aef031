//! Judging what a replica's file holds, from its bytes alone.
//!
//! In doubt, a file is taken to hold less (rule: keep-while-needed).

use scatterback_format::replica::{
    Block, Closing, HeadHeader, Header, Key, Kind, Unread, Watermark,
};
use scatterback_probes::Mutant;
use scatterback_protocol::ClusterId;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::segment::{Custody, HeadNote, OpenHead, ReplicaState, SegmentInfo};

#[derive(Debug, PartialEq, Eq)]
pub enum Contents {
    Holds(Box<Header>, SegmentInfo, ReplicaState),
    /// The blocks alone do not tell.
    NeedsWholeFile,
    Damaged,
    OtherVersion(u8),
}

/// What is known of a file from elsewhere.
#[derive(Clone, Copy)]
pub struct Setting {
    pub cluster: ClusterId,
    pub boot_id: u64,
    /// What the process that opened this head last confirmed.
    pub note: Option<HeadNote>,
}

/// Judges a file of which nothing is known, from its blocks or from the `whole` of it.
pub fn identify(key: Key, file: &[u8], whole: bool, setting: Setting) -> Contents {
    let cluster = setting.cluster;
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
    // A copy may be a second name for a complete replica of an earlier log.
    let is_link = matches!(key.kind, Kind::Copy { .. }) && header.log < key.log;
    if !is_ours
        || header.segment != key.segment
        || header.log != key.log && !is_link
        || whole && !has_its_digest(&header, file)
    {
        return Contents::Damaged;
    }
    let head = header.head.as_ref().filter(|_| !is_link);
    match (Closing::read_from(file), head) {
        (Ok(Closing(segment)), head) => {
            if segment.id != key.segment || whole && !has_its_records(&header, segment, file) {
                return Contents::Damaged;
            }
            let state = if head.is_some() {
                ReplicaState::Closed
            } else {
                ReplicaState::Copy
            };
            Contents::Holds(header.into(), segment, state)
        }
        (Err(_), None) => Contents::Damaged,
        (Err(_), Some(_)) if !whole => Contents::NeedsWholeFile,
        (Err(closing), Some(head)) => {
            let (segment, state) = unclosed_head(&header, head, closing, file, setting);
            Contents::Holds(header.into(), segment, state)
        }
    }
}

/// A head without a sound closing block holds whatever whole records it has.
fn unclosed_head(
    header: &Header,
    head: &HeadHeader,
    closing: Unread,
    file: &[u8],
    setting: Setting,
) -> (SegmentInfo, ReplicaState) {
    let (id, watermark) = (header.segment, Watermark::read_from(file).ok());
    let nothing = SegmentInfo {
        id,
        ..SegmentInfo::default()
    };
    if watermark.is_some_and(|watermark| !has_its_records(header, watermark.segment, file)) {
        // Nothing says which records are right, but the digest is.
        return (nothing, ReplicaState::Copy);
    }
    let open = |custody, is_whole| {
        ReplicaState::Open(OpenHead {
            backups: head.backups.clone(),
            lease: head.lease,
            custody,
            is_whole,
            spares: head.spares.clone(),
        })
    };
    // A process that did not see the note has offered more, and an end may be recorded with that.
    let offered = watermark
        .filter(|it| it.is_final)
        .map(|it| it.segment.length);
    let noted = (setting.note)
        .filter(|note| note.cluster == header.cluster && offered <= Some(note.confirmed.length));
    let marked = watermark.filter(|it| it.is_whole).map(|it| it.segment);
    let confirmed = marked.or(noted.map(|note| note.confirmed));
    let is_blank = matches!(closing, Unread::Blank);
    if let Some(confirmed) = confirmed
        && is_blank
        && has_its_records(header, confirmed, file)
    {
        return (confirmed, open(Custody::Restarted, true));
    }
    let records = file.get(header.records_start()..).unwrap_or_default();
    let (length, highest_seq) = scatterback_format::entry::whole_records(records);
    if !scatterback_format::entry::are_in_order(&records[..length]) {
        // The disk has put sound entries in the wrong place.
        let checked = watermark.map_or(nothing, |watermark| watermark.segment);
        return (checked, ReplicaState::Copy);
    }
    let segment = SegmentInfo {
        id,
        length: length as u32,
        checksum: checksum(&records[..length]),
        highest_seq,
    };
    if !is_blank || confirmed.is_some() {
        // It may have been closed, or it lacks what was confirmed. So it says nothing about the end.
        return (segment, ReplicaState::Copy);
    }
    let lost_unsynced = head.boot_id.is_some_and(|boot| boot != setting.boot_id)
        && !watermark.is_some_and(|watermark| watermark.is_final)
        && !Mutant::TrustHeadAfterReboot.is_on();
    let custody = if lost_unsynced {
        Custody::Rebooted
    } else {
        Custody::Restarted
    };
    (segment, open(custody, false))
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
    const SETTING: Setting = Setting {
        cluster: CLUSTER,
        boot_id: BOOT,
        note: None,
    };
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
        match identify(head(1), file, true, SETTING) {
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
            Some(Watermark {
                segment,
                is_final,
                is_whole: false,
                may_be_short: false,
            })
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
    fn a_note_proves_a_head_whole_or_short() {
        let file = file(&head_header(head(1), None), None, None);
        let state = |cluster, confirmed: &[u8]| {
            let note = Some(HeadNote {
                cluster,
                log: head(1).log,
                confirmed: segment(confirmed),
            });
            match identify(head(1), &file, true, Setting { note, ..SETTING }) {
                Contents::Holds(_, held, ReplicaState::Open(it)) => {
                    Some((held.length, it.is_whole))
                }
                _ => None,
            }
        };
        assert_eq!(state(CLUSTER, b"ab"), Some((2, true)));
        assert_eq!(state(CLUSTER, b"abcd"), None);
        assert_eq!(state(CLUSTER, b"xy"), None);
        assert_eq!(state(ClusterId(99), b"ab"), Some((0, false)));
    }

    /// As when a cluster is killed, started with a build that keeps no notes, and upgraded again.
    #[test]
    fn a_note_takes_back_nothing_that_a_later_process_has_offered() {
        let watermark = Watermark {
            segment: segment(RECORDS),
            is_final: true,
            is_whole: false,
            may_be_short: false,
        };
        let mut file = file(&head_header(head(1), None), None, None);
        let found = |file: &[u8]| {
            let note = Some(HeadNote {
                cluster: CLUSTER,
                log: head(1).log,
                confirmed: segment(b"ab"),
            });
            match identify(head(1), file, true, Setting { note, ..SETTING }) {
                Contents::Holds(_, _, ReplicaState::Open(it)) => it.is_whole,
                other => panic!("{other:?}"),
            }
        };
        assert!(found(&file));
        let mark = watermark.to_bytes();
        file[Watermark::PLACE][..mark.len()].copy_from_slice(&mark);
        assert!(!found(&file), "the replica is cut back to its note");
    }

    #[test]
    fn only_an_unclosed_head_has_to_be_read_whole() {
        let header = head_header(head(1), None);
        let from_blocks = |closing| {
            let blocks = &file(&header, closing, None)[..header.digest_range().start];
            identify(head(1), blocks, false, SETTING)
        };
        assert_eq!(from_blocks(None), Contents::NeedsWholeFile);
        let closed = from_blocks(Some(Closing(segment(RECORDS))));
        assert!(matches!(closed, Contents::Holds(_, _, Closed)));
    }
}
