//! Rebuilding a tenure's slots from its sources.
//!
//! The coordinator sends each source's *manifest*, and has backups send a *piece* for each segment in
//! it. The master only says what it still lacks, again and again, so it does not matter which message
//! was lost or which coordinator is listening.

use crate::slots::Service;
use crate::{Master, Turn};
use bytes::{Buf, Bytes};
use scatterback_log::{Log, ReplayError, RevisionId, SlotState};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::Tenure;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::time::drift;
use scatterback_protocol::{LogId, SegmentId, Seq, SlotRange, TenureId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// About half a millisecond's work, after which the master's other keys get their turn.
const TURN_BYTES: usize = 512 << 10;
const NO_MEMORY: &str = "its new master has no memory left for it";

pub struct Replay {
    tenure: TenureId,
    pub slots: SlotRange,
    sources: BTreeMap<LogId, Source>,
    /// Every segment that is not yet replayed, by its highest sequence number, and its piece if that is here.
    unreplayed: BTreeMap<(Seq, LogId, SegmentId), Option<Bytes>>,
    pieces_waiting: usize,
    /// Until then, a source's master may still be answering (rule 7).
    fence: Time,
    is_out_of_memory: bool,
    stage: Stage,
    is_served: bool,
    report_at: Time,
}

#[derive(Default)]
struct Source {
    /// The segments whose pieces have not come, once the manifest has.
    lacking: Option<BTreeMap<SegmentId, Seq>>,
    blocked: Option<String>,
}

enum Stage {
    Replaying,
    /// The replayed entries join the master's own log with these.
    Copying(Vec<RevisionId>),
    DroppingSources,
}

impl Replay {
    pub fn new(tenure: &Tenure, report_at: Time) -> Replay {
        if tenure.sources.len() > 1 {
            Mark::ChainOfSources.hit();
        }
        Replay {
            tenure: tenure.id,
            slots: tenure.slots,
            sources: tenure.sources.iter().map(|source| (source.log, Source::default())).collect(),
            unreplayed: BTreeMap::new(),
            pieces_waiting: 0,
            fence: Time(0),
            is_out_of_memory: false,
            stage: Stage::Replaying,
            is_served: false,
            report_at,
        }
    }

    /// Rule 13. Segments are read newest first, so the keys in use thaw long before the rest.
    pub fn service(&self, now: Time) -> Service<'_> {
        let blocked = self.sources.values().find_map(|source| source.blocked.as_deref());
        let blocked = blocked.or(self.is_out_of_memory.then_some(NO_MEMORY));
        if !self.has_all_manifests() || now < self.fence {
            return blocked.map_or(Service::Frozen, Service::Unavailable);
        }
        // With nothing left, the slots are about to be opened.
        let final_above = self.unreplayed.last_key_value().map_or(Seq(0), |((seq, ..), _)| *seq);
        Service::Thawing { final_above, blocked }
    }

    pub fn revision_done(&mut self, done: RevisionId) {
        if let Stage::Copying(revisions) = &mut self.stage {
            revisions.retain(|&revision| revision != done);
        }
    }

    fn has_all_manifests(&self) -> bool {
        self.sources.values().all(|source| source.lacking.is_some())
    }

    /// Replays the newest pieces that are here, and takes their size from `budget`.
    fn replay_some(&mut self, log: &mut Log, budget: &mut usize) {
        self.is_out_of_memory = false;
        while *budget > 0 && self.pieces_waiting > 0 {
            let newest =
                self.unreplayed.iter_mut().rev().find_map(|(key, piece)| Some((*key, piece.as_mut()?)));
            let (key @ (seq, source, segment), piece) = newest.expect("a piece is waiting");
            match log.replay(piece, *budget) {
                Ok(consumed) => {
                    piece.advance(consumed);
                    *budget = budget.saturating_sub(consumed);
                    if piece.is_empty() {
                        self.unreplayed.remove(&key);
                        self.pieces_waiting -= 1;
                    }
                }
                Err(ReplayError::CleanerBehind) => return,
                Err(ReplayError::OutOfMemory) => return self.is_out_of_memory = true,
                Err(ReplayError::Corrupt) => {
                    tracing::warn!(%source, %segment, "a piece was damaged on its way; asking for it again");
                    self.unreplayed.insert(key, None);
                    self.pieces_waiting -= 1;
                    self.sources
                        .get_mut(&source)
                        .and_then(|source| source.lacking.as_mut())
                        .map(|lacking| lacking.insert(segment, seq));
                }
            }
        }
    }

    fn report(&self, turn: &mut Turn, replayed: bool) {
        for (&source, Source { lacking, .. }) in &self.sources {
            let segments = lacking.as_ref().map(|lacking| lacking.keys().copied().collect());
            turn.tell_coordinator(ToCoordinator::Lacking { source, tenure: self.tenure, segments, replayed });
        }
    }
}

impl Master {
    pub(crate) fn take_manifest(
        &mut self,
        log: LogId,
        segments: &[(SegmentId, Seq)],
        fence: Duration,
        turn: &mut Turn,
    ) {
        for replay in self.slots.replays.values_mut() {
            let Some(source) = replay.sources.get_mut(&log) else { continue };
            source.blocked = None;
            let manifest: BTreeMap<SegmentId, Seq> = segments.iter().copied().collect();
            if let Some(lacking) = &mut source.lacking {
                // A later manifest differs only if an operator has given up on some segments.
                for (segment, seq) in lacking.extract_if(.., |segment, _| !manifest.contains_key(segment)) {
                    replay.unreplayed.remove(&(seq, log, segment));
                }
                continue;
            }
            replay.unreplayed.extend(segments.iter().map(|&(segment, seq)| ((seq, log, segment), None)));
            if !Mutant::NoWaitForLease.is_on() {
                replay.fence = replay.fence.max(turn.now + fence.saturating_add(drift(fence)));
            }
            if !Mutant::ReuseSequenceNumbers.is_on() {
                self.log.skip_past(manifest.values().copied().max().unwrap_or_default());
            }
            source.lacking = Some(manifest);
            replay.report_at = turn.now;
        }
    }

    pub(crate) fn note_incomplete(&mut self, log: LogId, why: &str) {
        for source in self.slots.replays.values_mut().filter_map(|replay| replay.sources.get_mut(&log)) {
            source.blocked = Some(why.to_owned());
        }
    }

    pub(crate) fn take_piece(&mut self, tenure: TenureId, log: LogId, segment: SegmentId, entries: Bytes) {
        let Some(replay) = self.slots.replays.get_mut(&tenure) else { return };
        let Some(source) = replay.sources.get_mut(&log) else { return };
        let Some(lacking) = &mut source.lacking else { return };
        let Some(seq) = lacking.remove(&segment) else { return };
        if lacking.is_empty() {
            source.blocked = None;
        }
        if entries.is_empty() {
            replay.unreplayed.remove(&(seq, log, segment));
        } else {
            replay.unreplayed.insert((seq, log, segment), Some(entries));
            replay.pieces_waiting += 1;
        }
    }

    pub(crate) fn replay(&mut self, turn: &mut Turn) -> Time {
        let (mut deadline, mut budget, mut finished) = (Time::NEVER, TURN_BYTES, Vec::new());
        for replay in self.slots.replays.values_mut() {
            replay.replay_some(&mut self.log, &mut budget);
            if matches!(replay.stage, Stage::Replaying)
                && replay.has_all_manifests()
                && replay.unreplayed.is_empty()
            {
                replay.stage = Stage::Copying(self.log.finish_replay());
                replay.report(turn, true);
            }
            // The sources still have their three replicas, so serving need not wait for new ones.
            if !replay.is_served && !matches!(replay.stage, Stage::Replaying) && turn.now >= replay.fence {
                replay.is_served = true;
                self.log.set_state(replay.slots, SlotState::Borrowed);
                finished.push(replay.slots);
            }
            let is_copied = matches!(&replay.stage, Stage::Copying(revisions) if revisions.is_empty() || Mutant::DropSourcesEarly.is_on());
            if is_copied && replay.is_served {
                (replay.stage, replay.report_at) = (Stage::DroppingSources, turn.now);
            }
            if turn.now >= replay.report_at {
                replay.report_at = turn.now + self.timing.retry();
                match replay.stage {
                    Stage::Replaying => replay.report(turn, false),
                    Stage::Copying(_) => {}
                    Stage::DroppingSources => turn.tell_coordinator(ToCoordinator::DropSources {
                        log: self.me.log,
                        tenure: replay.tenure,
                    }),
                }
            }
            deadline = deadline.min(replay.report_at);
            if replay.fence > turn.now {
                deadline = deadline.min(replay.fence);
            }
        }
        finished.into_iter().for_each(|slots| self.slots.open(slots));
        if budget == 0 { turn.now } else { deadline }
    }
}
