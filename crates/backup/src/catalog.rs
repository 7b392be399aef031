//! The catalogue of replica files.

use crate::dead_logs::Place;
use scatterback_format::replica::{Header, Key};
use scatterback_protocol::segment::{Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::{LogId, SegmentId, Time};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

#[derive(Default)]
pub struct Catalog(BTreeMap<Key, Stored>);

pub struct Stored {
    /// None if it could not be read.
    pub header: Option<Header>,
    /// None until the file is written far enough to be of use.
    pub replica: Option<Replica>,
    pub file_bytes: usize,
    /// This process has written or checked all of it.
    pub verified: bool,
    /// The stamp of the last inventory before someone asked for it. A `Free` that answers that
    /// inventory or an earlier one did not know of the request, and so spares it.
    pub wanted_at: u64,
    /// No lease that rests on this replica lasts longer.
    pub lease_until: Time,
}

impl Stored {
    pub fn being_written(header: Header, wanted_at: u64) -> Stored {
        let header = Some(header);
        Stored {
            header,
            replica: None,
            file_bytes: 0,
            verified: true,
            wanted_at,
            lease_until: Time(0),
        }
    }

    /// Records how much of the segment the file holds now.
    pub fn advance(&mut self, segment: SegmentInfo, state: ReplicaState) {
        let header = self
            .header
            .as_ref()
            .expect("only a file with a header has records");
        self.file_bytes = self
            .file_bytes
            .max(header.records_start() + segment.length as usize);
        let has_digest = header.digest_length > 0;
        self.replica = Some(Replica {
            segment,
            state,
            has_digest,
        });
    }

    pub fn mark_damaged(&mut self, id: SegmentId) {
        let segment = SegmentInfo {
            id,
            ..SegmentInfo::default()
        };
        self.replica = Some(Replica {
            segment,
            state: ReplicaState::Damaged,
            has_digest: false,
        });
    }

    /// Nothing more will be added to its records, so its directory can be written behind them.
    pub fn is_complete(&self) -> bool {
        let state = self.replica.as_ref().map(|replica| &replica.state);
        matches!(state, Some(ReplicaState::Closed | ReplicaState::Copy))
    }

    pub fn is_damaged(&self) -> bool {
        self.replica
            .as_ref()
            .is_some_and(|replica| replica.state == ReplicaState::Damaged)
    }
}

impl Catalog {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, key: Key) -> Option<&Stored> {
        self.0.get(&key)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Stored> {
        self.0.get_mut(&key)
    }

    pub fn insert(&mut self, key: Key, stored: Stored) {
        self.0.insert(key, stored);
    }

    pub fn remove(&mut self, key: Key) {
        self.0.remove(&key);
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
                let records_start = stored.header.as_ref()?.records_start();
                let records_end = records_start + wanted.length as usize;
                let has_directory = stored.is_complete() && replica.segment.length == wanted.length;
                let file_end = if has_directory { stored.file_bytes } else { 0 };
                Some(Place {
                    file,
                    records_start,
                    directory: records_end..file_end.max(records_end),
                })
            });
        places.min_by_key(|place| place.directory.is_empty())
    }

    /// The key after this one, going round.
    pub fn after(&self, key: Option<Key>) -> Option<Key> {
        let later = key.and_then(|key| {
            self.0
                .range((Bound::Excluded(key), Bound::Unbounded))
                .next()
        });
        later.or(self.0.first_key_value()).map(|(key, _)| *key)
    }

    /// The log after this one, going round.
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
        self.0
            .range(Key::head(log, *segments.start())..=last)
            .map(|(key, stored)| (*key, stored))
    }
}
