//! The catalog: which replica files there are, and what each is known to hold.
//!
//! Others learn of it through *inventories*, each of which lists one log's replicas. Inventories
//! are numbered by a *stamp*, which a master repeats when it tells the backup what to free.

use scatterback_format::replica::{Header, Key};
use scatterback_probes::Mutant;
use scatterback_protocol::segment::{Custody, Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::stamp::LastWord;
use scatterback_protocol::{COPIES, LogId, SegmentId, Time};
use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};

#[derive(Default)]
pub struct Catalog {
    files: BTreeMap<Key, Stored>,
    /// The stamp of the last inventory.
    stamp: u64,
}

/// What is known of one file.
pub struct Stored {
    /// None if the header has not been read, or could not be.
    header: Option<Header>,
    /// None until the file is written far enough to be of use.
    replica: Option<Replica>,
    file_bytes: usize,
    /// This process has written or checked all of the file.
    is_verified: bool,
    /// The stamp of the last inventory before someone asked for this replica. A `Free` that answers
    /// that inventory or an earlier one did not know of the request, and so spares the file.
    wanted_at: u64,
    /// No lease that rests on this replica lasts longer.
    lease_until: Time,
    /// What its master's clock last showed at the earliest, and when that came.
    last_word: Option<(Time, Time)>,
    /// If this process opened it as a head and has since found it damaged: what it had confirmed.
    confirmed: Option<SegmentInfo>,
    /// This process began it as a head. If it is damaged, that was before any of it was confirmed.
    was_never_held: bool,
}

/// A file that should hold a segment.
#[derive(Clone, Debug)]
pub struct Place {
    pub file: Key,
    /// The log that first wrote the segment, whose id seeds its directory.
    pub author: LogId,
    pub records_start: usize,
    /// Where the directory of just that segment may be. It is empty if the file has none.
    pub directory: Range<usize>,
}

impl Stored {
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    pub fn replica(&self) -> Option<&Replica> {
        self.replica.as_ref()
    }

    pub fn file_bytes(&self) -> usize {
        self.file_bytes
    }

    pub fn was_never_held(&self) -> bool {
        self.was_never_held && self.is_damaged()
    }

    pub fn confirmed(&self) -> Option<SegmentInfo> {
        self.confirmed
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Nothing more will be added to its records, so its directory can be written behind them.
    pub fn is_complete(&self) -> bool {
        matches!(
            self.state(),
            Some(ReplicaState::Closed | ReplicaState::Copy)
        )
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self.state(), Some(ReplicaState::Damaged))
    }

    fn state(&self) -> Option<&ReplicaState> {
        self.replica.as_ref().map(|replica| &replica.state)
    }
}

impl Catalog {
    /// Adds a file that this process is about to write.
    pub fn begin(&mut self, key: Key, mut header: Header) {
        // A damaged head goes when its copy is whole, but must not be forgotten (rule: proof-of-end).
        header.is_replacement = (self.of_segment(key.log, key.segment))
            .any(|(_, it)| it.replica().is_some_and(Replica::may_have_been_head))
            && !Mutant::RepairForgetsHead.is_on();
        // A head that takes no writes is confirmed even without its file.
        let was_never_held = (header.head.as_ref()).is_some_and(|it| it.backups.len() == COPIES);
        let stored = Stored {
            header: Some(header),
            replica: None,
            file_bytes: 0,
            is_verified: true,
            wanted_at: self.stamp,
            lease_until: Time(0),
            last_word: None,
            confirmed: None,
            was_never_held,
        };
        self.files.insert(key, stored);
    }

    /// Adds a file that was listed at start-up, and has yet to be read.
    pub fn add_unread(&mut self, now: Time, key: Key, file_bytes: usize) {
        let stored = Stored {
            header: None,
            replica: None,
            file_bytes,
            is_verified: false,
            wanted_at: 0,
            lease_until: now,
            last_word: None,
            confirmed: None,
            was_never_held: false,
        };
        self.files.insert(key, stored);
    }

    /// Records the header that was read from a file.
    pub fn set_header(&mut self, key: Key, header: Header) {
        self.listed(key).header = Some(header);
    }

    pub fn set_verified(&mut self, key: Key, is_verified: bool) {
        self.listed(key).is_verified = is_verified;
    }

    /// Has every file checked again before it next counts as a copy.
    pub fn forget_verifications(&mut self) {
        let files = self.files.values_mut().filter(|it| it.replica.is_some());
        files.for_each(|stored| stored.is_verified = false);
    }

    /// Records how much of its segment a file holds now, and returns where its records start.
    pub fn advance(&mut self, key: Key, segment: SegmentInfo, state: ReplicaState) -> usize {
        let stored = self.listed(key);
        let header = stored.header.as_ref();
        let header = header.expect("only a file with a header has records");
        let records_end = header.records_start() + segment.length as usize;
        stored.file_bytes = stored.file_bytes.max(records_end);
        stored.replica = Some(Replica {
            segment,
            state,
            // A linked file may have the digest of the log that wrote it.
            has_digest: header.digest_length > 0 && header.log == key.log,
            is_replacement: header.is_replacement,
            is_made_as_copy: header.head.is_none(),
        });
        header.records_start()
    }

    /// Stops counting on whatever a file holds beyond this much of its segment.
    pub fn cut_back(&mut self, key: Key, segment: SegmentInfo) {
        let stored = self.files.get_mut(&key);
        if let Some(replica) = stored.and_then(|stored| stored.replica.as_mut())
            && segment.length < replica.segment.length
        {
            replica.segment = segment;
        }
    }

    /// Records that a key directory has been written behind a file's records.
    pub fn grow(&mut self, key: Key, file_bytes: usize) {
        if let Some(stored) = self.files.get_mut(&key) {
            stored.file_bytes = stored.file_bytes.max(file_bytes);
        }
    }

    pub fn note_word(&mut self, key: Key, earliest: Time, now: Time) {
        self.listed(key).last_word = Some((earliest, now));
    }

    pub fn last_word(&self, log: LogId, now: Time) -> Option<LastWord> {
        LastWord::best(self.of_log(log).filter_map(|(key, it)| {
            let ((earliest, at), segment) = (it.last_word?, key.segment);
            Some(LastWord {
                segment,
                earliest,
                ago: now - at,
            })
        }))
    }

    /// Records the end of the last lease that rests on a head (rule: wait-out-the-lease).
    pub fn set_lease(&mut self, key: Key, until: Time) {
        self.listed(key).lease_until = until;
    }

    /// Returns whether the file exists and was not known to be damaged.
    pub fn mark_damaged(&mut self, key: Key) -> bool {
        let Some(stored) = self.files.get_mut(&key).filter(|it| !it.is_damaged()) else {
            return false;
        };
        if let Some(Replica { segment, state, .. }) = &stored.replica
            && matches!(state, ReplicaState::Open(it) if it.custody == Custody::Unbroken)
        {
            stored.confirmed = Some(*segment);
        }
        stored.was_never_held &= stored.replica.is_none();
        let segment = SegmentInfo {
            id: key.segment,
            ..SegmentInfo::default()
        };
        stored.replica = Some(Replica {
            segment,
            state: ReplicaState::Damaged,
            has_digest: false,
            is_replacement: false,
            is_made_as_copy: false,
        });
        true
    }

    /// Protects a file from any `Free` that answers an inventory which has already been sent.
    pub fn mark_wanted(&mut self, key: Key) {
        if let Some(stored) = self.files.get_mut(&key) {
            stored.wanted_at = self.stamp;
        }
    }

    /// Returns the file's size, or 0 if there was none.
    pub fn remove(&mut self, key: Key) -> usize {
        self.files.remove(&key).map_or(0, |it| it.file_bytes)
    }

    /// Takes the stamp for a new inventory.
    pub fn next_stamp(&mut self) -> u64 {
        self.stamp += 1;
        self.stamp
    }

    pub fn stamp(&self) -> u64 {
        self.stamp
    }

    /// The files of these segments. Given the stamp of an inventory, it leaves out those that have
    /// been asked for since.
    pub fn freeable(&self, log: LogId, segments: &[SegmentId], stamp: Option<u64>) -> Vec<Key> {
        let files = segments.iter().flat_map(|&id| self.of_segment(log, id));
        let unwanted = files.filter(|(_, it)| stamp.is_none_or(|stamp| it.wanted_at < stamp));
        unwanted.map(|(key, _)| key).collect()
    }

    /// Those files of these segments that are of no use to a proof of their log's end.
    pub fn side_copies(&self, log: LogId, segments: &[SegmentId]) -> Vec<Key> {
        let files = segments.iter().flat_map(|&id| self.of_segment(log, id));
        let copies = files.filter(|(_, it)| it.replica().is_some_and(Replica::is_side_copy));
        copies.map(|(key, _)| key).collect()
    }

    /// When the last lease that rests on one of this log's replicas ends.
    pub fn lease_until(&self, log: LogId) -> Option<Time> {
        self.of_log(log).map(|(_, it)| it.lease_until).max()
    }

    pub fn len(&self) -> usize {
        self.files.len()
    }

    /// The size of each log's files.
    pub fn bytes_by_log(&self) -> impl Iterator<Item = (LogId, u64)> {
        let bytes = |log| self.of_log(log).map(|it| it.1.file_bytes as u64).sum();
        self.logs().map(move |log| (log, bytes(log)))
    }

    pub fn get(&self, key: Key) -> Option<&Stored> {
        self.files.get(&key)
    }

    /// Whether a file has been begun, and holds nothing of use yet.
    pub fn is_unfinished(&self, key: Key) -> bool {
        self.get(key).is_some_and(|it| it.replica.is_none())
    }

    pub fn of_log(&self, log: LogId) -> impl Iterator<Item = (Key, &Stored)> {
        self.within(log, SegmentId(0)..=SegmentId(u64::MAX))
    }

    pub fn of_segment(
        &self,
        log: LogId,
        segment: SegmentId,
    ) -> impl Iterator<Item = (Key, &Stored)> {
        self.within(log, segment..=segment)
    }

    /// A file that holds this much of a segment, and its digest too if that is needed.
    pub fn holding(&self, log: LogId, wanted: &SegmentInfo, needs_digest: bool) -> Option<Key> {
        self.of_segment(log, wanted.id).find_map(|(key, stored)| {
            let replica = stored.replica.as_ref()?;
            (replica.covers(wanted) && (replica.has_digest || !needs_digest)).then_some(key)
        })
    }

    /// A complete file of just these bytes.
    pub fn complete(&self, log: LogId, wanted: &SegmentInfo) -> Option<(Key, &Stored)> {
        self.of_segment(log, wanted.id).find(|(_, stored)| {
            stored.is_complete() && stored.replica().is_some_and(|it| it.segment == *wanted)
        })
    }

    /// A file that should hold these bytes, and where in it they start.
    pub fn covering(&self, log: LogId, wanted: &SegmentInfo) -> Option<(Key, usize)> {
        self.of_segment(log, wanted.id).find_map(|(key, stored)| {
            let covers = stored.replica.as_ref()?.covers(wanted);
            covers.then_some((key, stored.header.as_ref()?.records_start()))
        })
    }

    /// As [`Self::covering`], but a complete replica of just these bytes is preferred, since it has
    /// their directory.
    pub fn place_of(&self, log: LogId, wanted: &SegmentInfo) -> Option<Place> {
        let places = self
            .of_segment(log, wanted.id)
            .filter_map(|(file, stored)| {
                let replica = stored.replica.as_ref().filter(|it| it.covers(wanted))?;
                let header = stored.header.as_ref()?;
                let records_start = header.records_start();
                let records_end = records_start + wanted.length as usize;
                let has_directory = stored.is_complete() && replica.segment.length == wanted.length;
                let file_end = if has_directory { stored.file_bytes } else { 0 };
                Some(Place {
                    file,
                    author: header.log,
                    records_start,
                    directory: records_end..file_end.max(records_end),
                })
            });
        places.min_by_key(|place| place.directory.is_empty())
    }

    /// The key after this one. The first follows the last.
    pub fn after(&self, key: Option<Key>) -> Option<Key> {
        let later = key.and_then(|key| {
            self.files
                .range((Bound::Excluded(key), Bound::Unbounded))
                .next()
        });
        later.or(self.files.first_key_value()).map(|(key, _)| *key)
    }

    /// The log after this one. The first follows the last.
    pub fn log_after(&self, log: LogId) -> Option<LogId> {
        self.after(Some(Key::last(log, SegmentId(u64::MAX))))
            .map(|key| key.log)
    }

    pub fn logs(&self) -> impl Iterator<Item = LogId> {
        let first = self.after(None).map(|key| key.log);
        std::iter::successors(first, |&log| self.log_after(log).filter(|&next| next > log))
    }

    fn within(
        &self,
        log: LogId,
        segments: RangeInclusive<SegmentId>,
    ) -> impl Iterator<Item = (Key, &Stored)> {
        let last = Key::last(log, *segments.end());
        self.files
            .range(Key::head(log, *segments.start())..=last)
            .map(|(key, stored)| (*key, stored))
    }

    fn listed(&mut self, key: Key) -> &mut Stored {
        let stored = self.files.get_mut(&key);
        stored.expect("a file that is in use is in the catalog")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CLUSTER, LOG, catalog_of, head, head_header, open, segment};
    use scatterback_protocol::segment::Custody;

    #[test]
    fn a_free_spares_what_was_asked_for_after_the_inventory_that_it_answers() {
        let (mut catalog, both) = (catalog_of(&[head(1), head(2)]), [1, 2].map(SegmentId));
        let first = catalog.next_stamp();
        catalog.mark_wanted(head(2));
        assert_eq!(catalog.freeable(LOG, &both, Some(first)), [head(1)]);
        assert_eq!(catalog.freeable(LOG, &both, None).len(), 2);
        let second = catalog.next_stamp();
        assert_eq!(catalog.freeable(LOG, &both, Some(second)).len(), 2);
    }

    #[test]
    fn neither_an_unfinished_nor_a_damaged_file_holds_anything() {
        let (mut catalog, wanted) = (Catalog::default(), segment(b"abc"));
        catalog.begin(head(1), head_header(head(1), None));
        assert_eq!(catalog.holding(LOG, &wanted, false), None);
        catalog.advance(head(1), wanted, ReplicaState::Closed);
        assert_eq!(catalog.holding(LOG, &wanted, true), Some(head(1)));
        assert!(catalog.mark_damaged(head(1)) && !catalog.mark_damaged(head(1)));
        assert_eq!(catalog.holding(LOG, &wanted, false), None);
    }

    #[test]
    fn a_file_with_the_segments_directory_is_preferred_to_a_longer_head() {
        let (mut catalog, wanted) = (Catalog::default(), segment(b"abc"));
        catalog.begin(head(1), head_header(head(1), None));
        catalog.advance(head(1), segment(b"abcdef"), open(Custody::Unbroken));
        let copy = Key::copy(LOG, wanted, false);
        catalog.begin(copy, Header::new(CLUSTER, copy, b"", None));
        let end = catalog.advance(copy, wanted, ReplicaState::Copy) + 3;
        catalog.grow(copy, end + 40);
        let place = catalog.place_of(LOG, &wanted).unwrap();
        assert_eq!((place.file, place.directory), (copy, end..end + 40));
    }
}
