//! Rebuilding an assignment's slots from its sources.
//!
//! For a dead source the coordinator sends a *manifest*, and has backups send a *chunk* for each
//! segment in it. The master only says what it still lacks, again and again, so it does not matter
//! which message was lost or which coordinator is listening. A live source is a [`Migration`].
//!
//! ```text
//! frozen -> thawing, newest keys first -> served -> copied to this log's backups -> sources dropped
//! ```

use crate::migration::Migration;
use crate::slots::Service;
use crate::{Master, Turn};
use bytes::{Buf, Bytes};
use scatterback_log::{Log, ReplayError, RevisionId, SlotState};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, ClusterMap};
use scatterback_protocol::message::{MigrationChunk, ToCoordinator};
use scatterback_protocol::segment::Size;
use scatterback_protocol::time::drift;
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, Slot, SlotRange, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// About half a millisecond's work, after which the master's other keys get their turn.
const TURN_BYTES: usize = 512 << 10;
/// A migration source is asked for more only while fewer than this are waiting to be replayed.
const MIGRATED_CHUNKS_WAITING_MAX: usize = 2;
/// A smaller share is replayed before the old lease ends. Another thread would only take a core
/// from others.
const LARGE_SHARE_BYTES: u64 = 96 << 20;
const NO_MEMORY: &str = "its new master has no memory left for it";
const UNKNOWN_KIND: &str = "its log has a kind of entry that only a later build can read";

/// One assignment, from when it is assigned until its sources are dropped.
pub struct Replay {
    assignment: AssignmentId,
    pub slots: SlotRange,
    sources: BTreeMap<LogId, Source>,
    /// All that is known to be unreplayed, each with its chunk if that has come.
    unreplayed: BTreeMap<Part, Option<Bytes>>,
    /// How many of those chunks have come.
    chunks_waiting: usize,
    /// Numbers the migration sources' answers.
    chunks_migrated: u64,
    /// Counts the migrated chunks that have been replayed, each of which makes more keys final.
    progress: u64,
    /// It needs most of the free memory, so no key thaws early: writes to those could take the
    /// memory for good.
    is_tight: bool,
    /// It comes from a live owner that could not replay it. That one's writes replace entries of
    /// the earlier sources, and a migration does not come newest first, so no key is final until
    /// all are.
    was_handed_on: bool,
    /// Why this master cannot replay the next chunk. It then asks for the slots to be handed on.
    obstacle: Option<&'static str>,
    stage: Stage,
    /// All is replayed and the fence has passed.
    pub is_served: bool,
    report_at: Time,
}

/// A segment of a source, or one answer of a migration source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    /// No entry above this can be replaced by one in this part. It is 0 for a migration source's
    /// answer, since a migration source has only the last word on each key.
    highest_seq: Seq,
    source: LogId,
    segment: SegmentId,
}

#[derive(Default)]
struct Source {
    /// The segments whose chunks have not come, once the manifest has.
    lacking: Option<BTreeMap<SegmentId, Seq>>,
    /// Set if its master was alive when the assignment began, until a manifest takes its place.
    migration: Option<Migration>,
    /// Why the coordinator cannot complete it.
    blocked: Option<String>,
    /// Until then, its master may still be answering (rule 7).
    fence: Time,
}

enum Stage {
    Replaying,
    /// Other masters are still replaying, and clients catching up. Copying would only slow them
    /// down.
    Resting {
        until: Time,
    },
    /// The replayed entries join the master's own log with these.
    Copying(Vec<RevisionId>),
    /// It tells the coordinator so, until the map shows the assignment without sources.
    DroppingSources,
}

impl Replay {
    pub fn new(assignment: &Assignment, timing: Timing, turn: &Turn) -> Replay {
        if assignment.sources.len() > 1 {
            Mark::ChainOfSources.hit();
        }
        let source = |log| Source {
            migration: turn.map.master_of(log).map(|migration_source| {
                Migration::new(migration_source.profile.peer_addr, assignment.slots)
            }),
            ..Source::default()
        };
        Replay {
            assignment: assignment.id,
            slots: assignment.slots,
            sources: assignment
                .sources
                .iter()
                .map(|known| (known.log, source(known.log)))
                .collect(),
            unreplayed: BTreeMap::new(),
            chunks_waiting: 0,
            chunks_migrated: 0,
            progress: 0,
            is_tight: false,
            was_handed_on: assignment
                .sources
                .iter()
                .skip(1)
                .any(|source| turn.map.master_of(source.log).is_some()),
            obstacle: None,
            stage: Stage::Replaying,
            is_served: false,
            report_at: turn.now + timing.renewal(),
        }
    }

    /// Until then, the master of some source may still be answering (rule 7).
    fn fence(&self) -> Time {
        let fences = self.sources.values().map(|source| source.fence);
        if Mutant::ExitLiftsAllFences.is_on() {
            return fences.min().unwrap_or_default();
        }
        fences.max().unwrap_or_default()
    }

    /// Rule 13. Segments are read newest first, so the keys in use thaw long before the rest.
    pub fn service(&self, now: Time) -> Service<'_> {
        let blocked = self
            .sources
            .values()
            .find_map(|source| source.blocked.as_deref());
        let blocked = blocked.or(self.obstacle);
        // Once memory has run out nothing can grow, and deleting what has thawed is the way out.
        let must_wait = self.is_tight && self.obstacle.is_none()
            || self.was_handed_on && !Mutant::ThawBeforeMigrated.is_on();
        if !self.sources.values().all(Source::is_known) || now < self.fence() || must_wait {
            return blocked.map_or(Service::Frozen, Service::Unavailable);
        }
        let final_above = self
            .unreplayed
            .last_key_value()
            .map_or(Seq(0), |(part, _)| part.highest_seq);
        Service::Thawing {
            final_above,
            progress: self.progress,
            blocked,
        }
    }

    /// It is a move under way, in which any key can be had within a round trip.
    pub fn is_migrating_in(&self) -> bool {
        let answers =
            |migration: &Migration| migration.migration_source.is_some() && migration.has_answered;
        !self.is_served
            && self.obstacle.is_none()
            && !self.was_handed_on
            && self
                .sources
                .values()
                .all(|source| source.migration.as_ref().is_some_and(answers))
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        for (&log, source) in &mut self.sources {
            if let Some(migration) = source.migration.as_mut().filter(|migration| {
                migration.migration_source.is_some() && map.master_of(log).is_none()
            }) {
                Mark::MigrationSourceDied.hit();
                migration.migration_source = None;
            }
        }
    }

    pub fn revision_done(&mut self, done: RevisionId) {
        if let Stage::Copying(revisions) = &mut self.stage {
            revisions.retain(|&revision| revision != done);
        }
    }

    fn receive(&mut self, part: Part, entries: Bytes) {
        if entries.is_empty() {
            self.unreplayed.remove(&part);
        } else {
            self.unreplayed.insert(part, Some(entries));
            self.chunks_waiting += 1;
        }
    }

    /// Replays the newest chunks that are here, and takes their size from `budget`.
    fn replay_some(&mut self, log: &mut Log, budget: &mut usize) {
        self.obstacle = None;
        while *budget > 0 && self.chunks_waiting > 0 {
            let newest = self
                .unreplayed
                .iter_mut()
                .rev()
                .find_map(|(part, chunk)| Some((*part, chunk.as_mut()?)));
            let (part, chunk) = newest.expect("a chunk is waiting");
            match log.replay(chunk, *budget) {
                Ok(consumed) if consumed < chunk.len() => {
                    chunk.advance(consumed);
                    *budget = budget.saturating_sub(consumed);
                    continue;
                }
                Ok(consumed) => *budget = budget.saturating_sub(consumed),
                Err(ReplayError::CleanerBehind) => return,
                Err(ReplayError::OutOfMemory) => return self.obstacle = Some(NO_MEMORY),
                Err(ReplayError::UnknownKind) => return self.obstacle = Some(UNKNOWN_KIND),
                Err(ReplayError::Corrupt) => {
                    self.chunks_waiting -= 1;
                    return self.ask_again(part);
                }
            }
            self.unreplayed.remove(&part);
            self.chunks_waiting -= 1;
            self.progress += u64::from(part.is_migrated_out());
        }
    }

    /// The part's chunk was damaged on its way.
    fn ask_again(&mut self, part: Part) {
        tracing::warn!(source = %part.source, "a chunk was damaged on its way; asking for it again");
        self.unreplayed.remove(&part);
        let source = self
            .sources
            .get_mut(&part.source)
            .expect("parts come from sources");
        match (&mut source.migration, &mut source.lacking) {
            (Some(migration), _) => migration.start_again(self.slots),
            (None, Some(lacking)) if !part.is_migrated_out() => {
                lacking.insert(part.segment, part.highest_seq);
                self.unreplayed.insert(part, None);
            }
            // It was migrated, and the disks that have taken the migration source's place will send
            // all of it.
            (None, _) => {}
        }
    }

    /// Moves on to the next stage when it can. Returns whether the slots are to be opened now.
    fn advance(&mut self, log: &mut Log, timing: Timing, turn: &mut Turn) -> bool {
        if matches!(self.stage, Stage::Replaying)
            && self.unreplayed.is_empty()
            && self.sources.values().all(Source::has_sent_all)
        {
            let is_move = self
                .sources
                .values()
                .all(|source| source.migration.is_some());
            self.stage = Stage::Resting {
                until: if is_move {
                    turn.now
                } else {
                    turn.now + timing.failure_timeout
                },
            };
            self.report_lacking(turn, true);
        }
        if matches!(self.stage, Stage::Resting { until } if turn.now >= until) {
            self.stage = Stage::Copying(log.finish_replay());
        }
        // The sources still have their three replicas, so serving need not wait for new ones.
        let opens =
            !self.is_served && !matches!(self.stage, Stage::Replaying) && turn.now >= self.fence();
        if opens {
            self.is_served = true;
            log.set_state(self.slots, SlotState::Replayed);
        }
        let is_copied =
            |revisions: &[RevisionId]| revisions.is_empty() || Mutant::DropSourcesEarly.is_on();
        if self.is_served
            && matches!(&self.stage, Stage::Copying(revisions) if is_copied(revisions))
        {
            (self.stage, self.report_at) = (Stage::DroppingSources, turn.now);
        }
        opens
    }

    /// Says what it is waiting for, and returns when to do so again.
    fn ask(&mut self, own_log: LogId, timing: Timing, turn: &mut Turn) -> Time {
        if turn.now >= self.report_at {
            self.report_at = turn.now + timing.retry();
            match self.stage {
                Stage::Replaying => {
                    self.report_lacking(turn, false);
                    let mut migrations = self
                        .sources
                        .values()
                        .filter_map(|source| source.migration.as_ref());
                    if self.obstacle.is_some()
                        || migrations.any(|migration| migration.is_stuck(timing))
                    {
                        turn.tell_coordinator(ToCoordinator::CannotReplay {
                            log: own_log,
                            assignment: self.assignment,
                        });
                    }
                }
                Stage::Resting { .. } | Stage::Copying(_) => {}
                Stage::DroppingSources => turn.tell_coordinator(ToCoordinator::DropSources {
                    log: own_log,
                    assignment: self.assignment,
                }),
            }
        }
        let has_room = self.chunks_waiting < MIGRATED_CHUNKS_WAITING_MAX;
        let migrations = self
            .sources
            .iter_mut()
            .filter_map(|(&log, source)| Some((log, source.migration.as_mut()?)));
        let deadline = migrations
            .map(|(log, migration)| migration.ask(log, self.assignment, has_room, timing, turn))
            .fold(self.report_at, Time::min);
        if self.fence() > turn.now {
            deadline.min(self.fence())
        } else {
            deadline
        }
    }

    fn report_lacking(&self, turn: &mut Turn, replayed: bool) {
        for (&log, source) in &self.sources {
            let segments = match &source.migration {
                Some(migration) if migration.migration_source.is_some() => continue,
                Some(migration) => migration.is_complete().then(Vec::new),
                None => source
                    .lacking
                    .as_ref()
                    .map(|lacking| lacking.keys().copied().collect()),
            };
            turn.tell_coordinator(ToCoordinator::Lacking {
                source: log,
                assignment: self.assignment,
                segments,
                replayed,
            });
        }
    }
}

impl Part {
    fn is_migrated_out(self) -> bool {
        self.highest_seq == Seq(0)
    }
}

impl Source {
    /// Its highest sequence number is known, and when its master stops answering.
    fn is_known(&self) -> bool {
        self.lacking.is_some()
            || self
                .migration
                .as_ref()
                .is_some_and(|migration| migration.has_answered)
    }

    fn has_sent_all(&self) -> bool {
        self.migration.as_ref().map_or(
            self.lacking.as_ref().is_some_and(BTreeMap::is_empty),
            Migration::is_complete,
        )
    }
}

impl Master {
    /// `fence` is how much longer the dead master may answer, and `sizes` how much of its data is
    /// to come here.
    pub(crate) fn take_manifest(
        &mut self,
        log: LogId,
        segments: &[(SegmentId, Seq)],
        fence: Duration,
        sizes: &[(Slot, Size)],
        turn: &mut Turn,
    ) {
        let bytes = sizes
            .iter()
            .fold(0, |sum: u64, (_, size)| sum.saturating_add(size.bytes));
        let usage = self.log.usage();
        let is_tight = bytes > usage.capacity_bytes.saturating_sub(usage.live_bytes) / 4 * 3;
        let expected_bytes = self
            .expected_bytes
            .max(usage.live_entry_bytes)
            .saturating_add(bytes);
        let fence = turn.now + fence.saturating_add(drift(fence));
        for replay in self.slots.replays.values_mut() {
            let Some(source) = replay.sources.get_mut(&log) else {
                continue;
            };
            source.blocked = None;
            let manifest: BTreeMap<SegmentId, Seq> = segments.iter().copied().collect();
            let part = |(segment, highest_seq)| Part {
                highest_seq,
                source: log,
                segment,
            };
            if let Some(lacking) = &mut source.lacking {
                // A later manifest differs if the master's process is known to have exited, or if
                // an operator has given up on some segments.
                source.fence = source.fence.min(fence);
                for given_up in lacking.extract_if(.., |segment, _| !manifest.contains_key(segment))
                {
                    replay.unreplayed.remove(&part(given_up));
                }
            } else if !source.has_sent_all() {
                replay.is_tight |= is_tight;
                if bytes >= LARGE_SHARE_BYTES {
                    self.expected_bytes = expected_bytes;
                }
                for &(slot, size) in sizes
                    .iter()
                    .filter(|&&(slot, _)| replay.slots.contains(slot))
                {
                    self.log.expect_entries(slot, size.entries);
                }
                replay
                    .unreplayed
                    .extend(segments.iter().map(|&segment| (part(segment), None)));
                if !Mutant::NoWaitForLease.is_on() {
                    source.fence = fence;
                }
                if !Mutant::ReuseSequenceNumbers.is_on() {
                    self.log
                        .skip_past(manifest.values().copied().max().unwrap_or_default());
                }
                (source.lacking, source.migration, replay.report_at) =
                    (Some(manifest), None, turn.now);
            }
        }
    }

    pub(crate) fn note_incomplete(&mut self, log: LogId, why: &str) {
        let sources = self
            .slots
            .replays
            .values_mut()
            .filter_map(|replay| replay.sources.get_mut(&log));
        sources
            .filter(|source| !source.has_sent_all())
            .for_each(|source| source.blocked = Some(why.to_owned()));
    }

    pub(crate) fn take_chunk(
        &mut self,
        assignment: AssignmentId,
        log: LogId,
        segment: SegmentId,
        entries: Bytes,
    ) {
        let Some(replay) = self.slots.replays.get_mut(&assignment) else {
            return;
        };
        let Some(source) = replay.sources.get_mut(&log) else {
            return;
        };
        let Some(highest_seq) = source
            .lacking
            .as_mut()
            .and_then(|lacking| lacking.remove(&segment))
        else {
            return;
        };
        if source.has_sent_all() {
            source.blocked = None;
        }
        replay.receive(
            Part {
                highest_seq,
                source: log,
                segment,
            },
            entries,
        );
        let sources = self
            .slots
            .replays
            .values_mut()
            .flat_map(|replay| replay.sources.values_mut());
        sources
            .filter_map(|source| source.migration.as_mut())
            .for_each(Migration::excuse_delay);
    }

    pub(crate) fn take_migrated(
        &mut self,
        MigrationChunk {
            source,
            assignment,
            highest_seq,
            span,
            entries,
        }: MigrationChunk,
        now: Time,
    ) {
        let Some(replay) = self.slots.replays.get_mut(&assignment) else {
            return;
        };
        let Some(migration) = replay
            .sources
            .get_mut(&source)
            .and_then(|source| source.migration.as_mut())
        else {
            return;
        };
        self.log.skip_past(highest_seq);
        if migration.answered(span, now) {
            replay.chunks_migrated += 1;
            replay.receive(
                Part {
                    highest_seq: Seq(0),
                    source,
                    segment: SegmentId(replay.chunks_migrated),
                },
                entries,
            );
        }
    }

    /// A client is waiting for this key of a thawing slot. Without memory, the answers would only
    /// pile up.
    pub fn hurry(&mut self, slot: Slot, key: &[u8]) {
        let sources = self
            .slots
            .replays
            .values_mut()
            .filter(|replay| replay.slots.contains(slot) && replay.obstacle.is_none())
            .flat_map(|replay| replay.sources.values_mut());
        if self.log.get(slot, key).is_none() {
            sources
                .filter_map(|source| source.migration.as_mut())
                .for_each(|migration| migration.want(slot, key));
        }
    }

    pub(crate) fn replay(&mut self, turn: &mut Turn) -> Time {
        let mut budget = TURN_BYTES;
        for replay in self.slots.replays.values_mut() {
            replay.replay_some(&mut self.log, &mut budget);
            self.slots.open.extend(
                replay
                    .advance(&mut self.log, self.timing, turn)
                    .then_some(replay.slots),
            );
        }
        if !self
            .slots
            .replays
            .values()
            .any(|replay| matches!(replay.stage, Stage::Replaying))
        {
            self.expected_bytes = 0;
        }
        let to_come = self
            .expected_bytes
            .saturating_sub(self.log.usage().live_entry_bytes);
        turn.out.pages.extend(self.log.order_pages(to_come));
        if budget == 0 { turn.now } else { Time::NEVER }
    }

    pub(crate) fn ask_for_sources(&mut self, turn: &mut Turn) -> Time {
        self.slots
            .replays
            .values_mut()
            .map(|replay| replay.ask(self.me.log, self.timing, turn))
            .fold(Time::NEVER, Time::min)
    }
}
