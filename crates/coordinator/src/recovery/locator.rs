//! Finding the holders of each of a dead log's segments, and choosing which is to be read first.
//!
//! This is the only walk through a log's segments that the coordinator makes. It is made in steps,
//! so that a turn stays short however many segments there are, and it is repeated only when backups
//! have said something new.

use super::replica_map::ReplicaMap;
use crate::Turn;
use crate::store::End;
use crate::view::View;
use bytes::Bytes;
use scatterback_probes::Mutant;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::message::encode;
use scatterback_protocol::segment::{ReplicaState, SegmentInfo};
use scatterback_protocol::takeover::{LocatedSegment, Manifest};
use scatterback_protocol::will::ListSum;
use scatterback_protocol::{Addr, COPIES, NodeId, SegmentId, Seq, Time};
use std::collections::{BTreeMap, BTreeSet};

/// A larger log is walked less often: once in a beat for every so many of its segments.
const SEGMENTS_PER_BEAT: usize = 1000;

pub struct Locator {
    /// The digest's, which the manifest passes on.
    pub date_watermark: Option<scatterback_protocol::stamp::Watermark>,
    /// See [`Manifest::rest`].
    pub rest: Option<ListSum>,
    segments: Vec<SegmentInfo>,
    given_up: BTreeSet<SegmentId>,
    /// See [`Manifest::has_gap`] and [`Manifest::scarred`].
    has_gap: bool,
    scarred: Vec<SegmentId>,
    seq_max: Option<Seq>,
    walk: Option<Walk>,
    located: Option<Located>,
    /// The replica map's revision when the last walk began, unless segments were given up since.
    revision: Option<u64>,
    walked_at: Time,
}

/// The result of one walk.
pub struct Located {
    /// An encoded [`Manifest`].
    pub manifest: Bytes,
    pub checksum: u32,
    /// It is not only the end.
    pub is_whole: bool,
    /// The segments that no backup holds.
    pub missing: Vec<SegmentInfo>,
    /// Those that are on too few machines.
    pub short: Vec<SegmentInfo>,
    /// How many of those are on only one. They come first.
    pub lone: usize,
    /// Some segment is to leave scars, and no backup has said that it has its key directory.
    pub lacks_keeper: bool,
    /// How many backups are the first holder of some segment.
    pub readers: usize,
}

#[derive(Default)]
struct Walk {
    next: usize,
    manifest: Manifest,
    /// Each backup's index in the manifest.
    indexes: BTreeMap<NodeId, u32>,
    /// By that index.
    backups: Vec<Backup>,
    missing: Vec<SegmentInfo>,
    short: Vec<SegmentInfo>,
    lone: Vec<SegmentInfo>,
    lacks_keeper: bool,
    /// This is worked out only if a segment is missing.
    keepers: Option<BTreeMap<SegmentId, Addr>>,
}

struct Backup {
    machine: String,
    is_disk_failed: bool,
    /// Of the segments whose first holder it is.
    bytes_to_read: u64,
}

impl Locator {
    pub fn new(segments: Vec<SegmentInfo>, end: &End, seq_max: Option<Seq>) -> Locator {
        Locator {
            date_watermark: None,
            rest: None,
            segments,
            given_up: BTreeSet::new(),
            has_gap: end.unscarred_count() > 0,
            scarred: end.scarred.clone(),
            seq_max,
            walk: None,
            located: None,
            revision: None,
            walked_at: Time(0),
        }
    }

    pub fn located(&self) -> Option<&Located> {
        self.located.as_ref()
    }

    pub fn into_located(self) -> Option<Located> {
        self.located
    }

    pub fn is_walking(&self) -> bool {
        self.walk.is_some()
    }

    pub fn find(&self, id: SegmentId) -> Option<SegmentInfo> {
        let kept = self
            .segments
            .iter()
            .filter(|_| !self.given_up.contains(&id));
        kept.copied().find(|segment| segment.id == id)
    }

    /// Leaves out the segments whose loss an operator has accepted. Returns whether those are news.
    pub fn give_up(&mut self, end: &End) -> bool {
        let is_news = end.given_up.len() != self.given_up.len();
        if is_news {
            self.given_up = end.given_up.iter().copied().collect();
            (self.has_gap, self.scarred) = (end.unscarred_count() > 0, end.scarred.clone());
            (self.revision, self.walk, self.located) = (None, None, None);
        }
        is_news
    }

    /// Walks on, taking one from `work_left` for each segment. Unless it `is_urgent`, there is
    /// a pause between walks.
    pub fn poll(
        &mut self,
        replica_map: &ReplicaMap,
        is_urgent: bool,
        work_left: &mut usize,
        view: View,
        turn: &Turn,
    ) {
        let beats = 1 + self.segments.len() / SEGMENTS_PER_BEAT;
        let is_due = is_urgent
            || self.located.is_none()
            || turn.now >= self.walked_at + turn.config.timing.renewal() * beats as u32;
        if self.walk.is_none() && is_due && self.revision != Some(replica_map.revision()) {
            (self.walk, self.revision) = (Some(Walk::default()), Some(replica_map.revision()));
        }
        let Some(walk) = &mut self.walk else { return };
        let step = self.segments[walk.next..].iter().take(*work_left);
        (walk.next, *work_left) = (walk.next + step.len(), *work_left - step.len());
        for &segment in step {
            if !self.given_up.contains(&segment.id) {
                walk.visit(segment, replica_map, view);
            } else if self.scarred.contains(&segment.id) {
                walk.lacks_keeper |= walk.list(segment, Vec::new(), replica_map).is_none();
            }
        }
        if let Some(mut walk) = self.walk.take_if(|walk| walk.next == self.segments.len()) {
            (walk.manifest.has_gap, walk.manifest.scarred) = (self.has_gap, self.scarred.clone());
            (walk.manifest.seq_max, walk.manifest.rest) = (self.seq_max, self.rest);
            walk.manifest.date_watermark = self.date_watermark;
            (self.located, self.walked_at) = (Some(walk.finish()), turn.now);
        }
    }
}

impl Walk {
    fn visit(&mut self, segment: SegmentInfo, replica_map: &ReplicaMap, view: View) {
        let mut holders: Vec<(bool, bool, u64, u32)> = Vec::with_capacity(COPIES);
        for (answer, replica) in replica_map.holders(segment) {
            let index = *self.indexes.entry(answer.node).or_insert_with(|| {
                self.manifest.backups.push(answer.addr);
                self.backups.push(Backup {
                    machine: view.state.map.members[&answer.node].profile.machine.clone(),
                    is_disk_failed: answer.is_disk_failed,
                    bytes_to_read: 0,
                });
                self.backups.len() as u32 - 1
            });
            // A head that was never closed has no directory on the disk.
            let is_open = matches!(replica.state, ReplicaState::Open(_));
            if holders.iter().all(|&(.., other)| other != index) {
                let bytes_to_read = self.backups[index as usize].bytes_to_read;
                holders.push((answer.is_disk_failed, is_open, bytes_to_read, index));
            }
        }
        holders.sort_unstable();
        let holders: Vec<u32> = holders.into_iter().map(|(.., index)| index).collect();
        let backups = holders.iter().map(|&index| &self.backups[index as usize]);
        let sound = backups.filter(|backup| !backup.is_disk_failed);
        let machines = BTreeSet::from_iter(sound.map(|backup| &backup.machine)).len();
        match holders.first() {
            None if Mutant::IgnoreMissingSegments.is_on() => return,
            None => self.missing.push(segment),
            Some(&first) => {
                self.backups[first as usize].bytes_to_read += u64::from(segment.length);
                match machines {
                    0 | 1 => self.lone.push(segment),
                    COPIES.. => {}
                    _ => self.short.push(segment),
                }
            }
        }
        self.list(segment, holders, replica_map);
    }

    /// Puts the segment in the manifest, and returns its keeper if it has no holders.
    fn list(
        &mut self,
        segment: SegmentInfo,
        holders: Vec<u32>,
        replica_map: &ReplicaMap,
    ) -> Option<Addr> {
        let keepers = holders
            .is_empty()
            .then(|| self.keepers.get_or_insert_with(|| replica_map.keepers()));
        let (info, keeper) = (segment, keepers.and_then(|it| it.get(&segment.id).copied()));
        self.manifest.segments.push(LocatedSegment {
            info,
            holders,
            keeper,
        });
        keeper
    }

    fn finish(self) -> Located {
        let manifest = encode(&self.manifest);
        let readers = self.backups.iter().filter(|it| it.bytes_to_read > 0);
        Located {
            checksum: checksum(&manifest),
            is_whole: self.manifest.rest.is_none(),
            manifest,
            missing: self.missing,
            lacks_keeper: self.lacks_keeper,
            lone: self.lone.len(),
            short: [self.lone, self.short].concat(),
            readers: readers.count(),
        }
    }
}
