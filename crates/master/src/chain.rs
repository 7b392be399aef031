//! From head to head: when a write is saved, and how long the lease lasts.
//!
//! Recovery takes an open head for the end of the log. So a new head is opened before the old one
//! is closed, and it *counts*, for writes and for the lease, only when no earlier one can be taken
//! for the end any more: because all its backups closed it, or because the coordinator's min open
//! segment is above it.
//!
//! ```text
//! end N at what is saved -> open N+1 on all three -> close N, or raise the min open segment -> N+1 counts
//!                                                 -> append to N+1
//! ```

use crate::head::{Answer, Head, Trouble};
use crate::placement::BackupId;
use crate::timeout::DiskTimeout;
use crate::{Master, Turn};
use scatterback_log::Appended;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{ClusterMap, Leader};
use scatterback_protocol::message::{ToBackup, ToCoordinator, encode};
use scatterback_protocol::segment::{DurableMark, ReadOnly, SegmentInfo};
use scatterback_protocol::time::drift;
use scatterback_protocol::{Addr, COPIES, SegmentId, Seq, Time};
use std::collections::VecDeque;

/// Backups confirm whole appends, so this is how finely a slow one shows progress.
const APPEND_BYTES: usize = 128 << 10;
/// Renewals queue behind appends, so this must cross the network well within a stall.
const IN_FLIGHT_BYTES_MAX: usize = 1 << 20;
/// A master that is cut off gives up head after head. Backups report the older ones in the end.
const ENDED_MAX: usize = 4;
/// When this many heads in a row have failed, the next must wait. Each costs its backups a file.
const QUICK_CHANGES_MAX: u32 = 3;
const HEARTBEATS_PER_REMINDER: u32 = 4;
const HEARTBEATS_BEFORE_LONE_BACKUP: u32 = 6;

pub struct Chain {
    pub head: Option<Head>,
    stage: Stage,
    pub lease_until: Time,
    /// When it was last answered by as many backups as the map offers, up to three.
    pub answered_in_full: Time,
    began: Time,
    /// As the coordinator has recorded it. Until there is one, recovery takes the log to be empty.
    min_open_segment: SegmentId,
    /// Nothing waits for this min open segment but the freeing of replicas, so it is asked for at
    /// leisure.
    min_open_segment_wanted: SegmentId,
    /// The last head that counted and took writes. While a read-only one stands in for it, recovery
    /// may fall back on it, so nothing that it needs is freed and no revision is published.
    last_writable: Option<SegmentInfo>,
    /// When `min_open_segment_wanted` may next be asked for.
    lazy_min_open_segment_at: Time,
    /// How far the coordinator was last told that the log is saved, and when.
    durable_mark: (DurableMark, Time),
    /// Which coordinator that was.
    coordinator: Option<Leader>,
    /// Earlier heads, to be closed once the present one is open.
    ended: VecDeque<(SegmentInfo, Vec<BackupId>)>,
    /// Records that the present head does not have yet.
    unsent: VecDeque<Appended>,
    pub last_appended: Seq,
    /// When the head was last changed.
    changed: Time,
    /// How often that has happened since a head last counted.
    changes: u32,
    disk_timeout: DiskTimeout,
    pub heads_abandoned: u64,
}

/// How far the present head has come.
enum Stage {
    /// Some of its backups do not hold its digest yet.
    Opening {
        follows: Option<Predecessor>,
        after_trouble: bool,
    },
    /// It is open, but recovery could still take an earlier head for the end.
    Fencing {
        follows: Option<Predecessor>,
        /// When to stop hoping for the closes alone, and ask for the min open segment.
        min_open_segment_at: Time,
    },
    Counts,
}

/// The head before the present one, if closing it is enough to make that one count.
struct Predecessor {
    id: SegmentId,
    /// The backups that have yet to close it.
    unclosed: Vec<Addr>,
}

impl Chain {
    pub fn new(now: Time) -> Chain {
        Chain {
            head: None,
            stage: Stage::Opening {
                follows: None,
                after_trouble: false,
            },
            lease_until: now,
            answered_in_full: Time(0),
            began: now,
            min_open_segment: SegmentId(0),
            min_open_segment_wanted: SegmentId(0),
            last_writable: None,
            lazy_min_open_segment_at: now,
            durable_mark: (DurableMark::default(), now),
            coordinator: None,
            ended: VecDeque::new(),
            unsent: VecDeque::new(),
            last_appended: Seq(0),
            changed: now,
            changes: 0,
            disk_timeout: DiskTimeout::new(),
            heads_abandoned: 0,
        }
    }

    /// Whether no recovery can end the log before `wanted`. If one could, a higher min open segment
    /// will be asked for.
    pub fn require_min_open_segment(&mut self, wanted: SegmentId) -> bool {
        self.min_open_segment_wanted = self.min_open_segment_wanted.max(wanted);
        self.last_writable
            .is_some_and(|head| self.min_open_segment.min(head.id) >= wanted)
            || Mutant::FreeAboveMinOpenSegment.is_on()
    }

    /// A new coordinator knows only the durable mark that was last recorded.
    pub fn follow_coordinator(&mut self, map: &ClusterMap) {
        if self.coordinator != map.coordinator {
            (self.coordinator, self.durable_mark) = (map.coordinator.clone(), Default::default());
        }
    }

    fn head_if(&mut self, id: SegmentId) -> Option<&mut Head> {
        self.head.as_mut().filter(|head| head.id() == id)
    }
}

impl Master {
    pub(crate) fn acked(
        &mut self,
        from: Addr,
        segment: SegmentId,
        answer: Answer,
        turn: &mut Turn,
    ) {
        let Some(head) = self.chain.head_if(segment) else {
            return;
        };
        if let Some(backup) = head
            .backups()
            .find(|backup| answer.is_disk_low && backup.addr == from)
        {
            self.placement.note_disk_low(backup, turn);
        }
        head.acked(from, answer, turn.now);
        let takes_writes = head.takes_writes();
        if head.is_open()
            && let Stage::Opening {
                follows,
                after_trouble,
            } = &mut self.chain.stage
        {
            // A head that takes no writes counts only by the min open segment, whose record then
            // names the one before.
            follows.take_if(|_| !takes_writes);
            let closes_will_do = follows.is_some() && !*after_trouble;
            let min_open_segment_at = if closes_will_do {
                turn.now + self.timing.renewal()
            } else {
                turn.now
            };
            self.chain.stage = Stage::Fencing {
                follows: follows.take(),
                min_open_segment_at,
            };
        }
    }

    pub(crate) fn closed(&mut self, from: Addr, segment: SegmentId) {
        if let Stage::Fencing {
            follows: Some(old), ..
        } = &mut self.chain.stage
            && old.id == segment
        {
            old.unclosed.retain(|&addr| addr != from);
        }
    }

    pub(crate) fn refused(&mut self, from: Addr, segment: SegmentId, now: Time) {
        if let Some(backup) = self
            .chain
            .head_if(segment)
            .and_then(|head| head.lose_backup(from))
        {
            self.placement.penalize(backup, now);
        } else if let Stage::Fencing {
            follows: Some(old),
            min_open_segment_at,
        } = &mut self.chain.stage
            && old.id == segment
        {
            // That close will never come.
            *min_open_segment_at = now;
        }
    }

    /// A connection to this peer has closed, and whatever was on its way is lost.
    pub fn disconnected(&mut self, peer: Addr, now: Time) {
        if let Some(head) = &self.chain.head {
            self.refused(peer, head.id(), now);
        }
    }

    pub(crate) fn min_open_segment_raised(&mut self, min_open_segment: SegmentId) {
        self.chain.min_open_segment = self.chain.min_open_segment.max(min_open_segment);
    }

    pub(crate) fn check_head_backups(&mut self, turn: &Turn) {
        if let Some(head) = &mut self.chain.head {
            for backup in head
                .backups()
                .filter(|backup| !backup.is_alive(turn.map))
                .collect::<Vec<_>>()
            {
                head.lose_backup(backup.addr);
            }
        }
    }

    /// The only place where a write becomes saved, or the lease longer (rule 2).
    pub(crate) fn count_confirmations(&mut self) {
        let chain = &mut self.chain;
        let Some(head) = &mut chain.head else { return };
        if head.takes_writes()
            || self
                .placement
                .can_expect_no_more_than(head.backups().count())
        {
            chain.answered_in_full = chain.answered_in_full.max(head.granted());
        }
        if let Stage::Fencing { follows, .. } = &chain.stage {
            let all_closed = follows.as_ref().is_some_and(|old| old.unclosed.is_empty());
            let hasty = Mutant::HeadCountsAtOnce.is_on() && chain.min_open_segment > SegmentId(0);
            if all_closed || chain.min_open_segment >= head.id() || hasty {
                (chain.stage, chain.changes) = (Stage::Counts, 0);
            }
        }
        if matches!(chain.stage, Stage::Counts) {
            if head.confirm() {
                self.log.mark_saved(head.saved.highest_seq);
            }
            if head.takes_writes() {
                chain.last_writable = Some(head.saved);
                for revision in self.segments.take_published() {
                    self.log.revision_done(revision);
                    self.takeovers.revision_done(revision);
                }
            }
            let lease = self.timing.lease();
            chain.lease_until = chain
                .lease_until
                .max(head.granted() + (lease - drift(lease)));
        }
    }

    /// Takes the log's new records, and joins neighbours so that a backlog goes out in few
    /// messages.
    pub(crate) fn collect_appends(&mut self) {
        while let Some(appended) = self.log.take_appended(APPEND_BYTES) {
            self.chain.last_appended = appended.last_seq;
            match self.chain.unsent.back_mut() {
                Some(last)
                    if last.buffer == appended.buffer
                        && appended.range.end - last.range.start <= APPEND_BYTES =>
                {
                    (last.range.end, last.last_seq) = (appended.range.end, appended.last_seq);
                }
                _ => self.chain.unsent.push_back(appended),
            }
        }
    }

    /// Does whatever the head needs next, and returns when to look at it again.
    pub(crate) fn drive_head(&mut self, turn: &mut Turn) -> Time {
        // Earlier heads are closed only when recovery can do without them.
        let may_close = |head: &&Head| {
            head.is_open() && (head.takes_writes() || head.id() <= self.chain.min_open_segment)
        };
        if let Some(successor) = self.chain.head.as_ref().filter(may_close).map(Head::id) {
            self.close_ended_heads(successor, turn);
        }
        if !self.takes_writes() {
            self.placement.probe_on_penalized(turn);
        }
        let may_change = self.chain.changes < QUICK_CHANGES_MAX
            || turn.now >= self.chain.changed + self.timing.renewal();
        let is_in_trouble = may_change && self.penalize_troublemakers(turn);
        let is_outdated = self.head_is_outdated(turn);
        let is_drained = self
            .chain
            .head
            .as_ref()
            .is_none_or(|head| head.in_flight.is_empty());
        if is_in_trouble || (is_outdated && is_drained) {
            self.change_head(is_in_trouble, turn);
        } else if !is_outdated {
            self.send_appends(turn);
        }
        let renewal = self
            .chain
            .head
            .as_mut()
            .map_or(Time::NEVER, |head| head.renew(turn));
        self.tell_durable_mark(turn);
        renewal.min(self.ask_for_min_open_segment(turn))
    }

    fn send_appends(&mut self, turn: &mut Turn) {
        // Data in a head tells recovery that this head is open on all three (rule 4).
        let Some(head) = self
            .chain
            .head
            .as_mut()
            .filter(|head| head.is_open() && head.takes_writes())
        else {
            return;
        };
        while head.unsaved_bytes() < IN_FLIGHT_BYTES_MAX
            && let Some(next) = self
                .chain
                .unsent
                .pop_front_if(|next| head.start.is_none_or(|(buffer, _)| buffer == next.buffer))
        {
            let records = self
                .log
                .checked_bytes(next.buffer, next.range.clone())
                .expect("unsaved records stay in place");
            head.append(next, records, turn);
        }
    }

    /// Gives up on stalled backups without waiting for a verdict on them (rule 1). Returns whether
    /// there are any.
    fn penalize_troublemakers(&mut self, &Turn { now, map, .. }: &Turn) -> bool {
        let chain = &mut self.chain;
        let Some(head) = &chain.head else {
            return false;
        };
        let mut troubles = head.troubles(now, chain.disk_timeout.current(now, self.timing));
        // A slow backup is better than none.
        let mut has_spare = || {
            self.placement
                .another(map, now, &head.backups().collect::<Vec<_>>())
                .is_some()
        };
        troubles.retain(|trouble| !matches!(trouble, Trouble::Lagging(_)) || has_spare());
        for trouble in &troubles {
            tracing::info!(log = %self.me.log, head = %head.id(), ?trouble, "leaving the head");
            if let Trouble::Silent(backup) | Trouble::SlowDisk(backup) | Trouble::Lagging(backup) =
                trouble
            {
                self.placement.penalize(*backup, now);
            }
        }
        if troubles
            .iter()
            .any(|trouble| matches!(trouble, Trouble::SlowDisk(_) | Trouble::Lagging(_)))
        {
            chain.disk_timeout.note_slow_disk(now);
        }
        chain.heads_abandoned +=
            u64::from(troubles.iter().any(|trouble| *trouble != Trouble::Broken));
        !troubles.is_empty()
    }

    /// Whether a sound head should give way to another, once what was sent to it is saved.
    fn head_is_outdated(&mut self, turn: &Turn) -> bool {
        let Some(head) = &self.chain.head else {
            return true;
        };
        if !matches!(self.chain.stage, Stage::Counts) {
            return false;
        }
        // A head mirrors one buffer, and the log has gone on to the next.
        let is_full = head
            .start
            .zip(self.chain.unsent.front())
            .is_some_and(|((buffer, _), next)| buffer != next.buffer);
        // A change holds up writes for two round trips, so those that can wait are spaced out.
        let has_rested = turn.now >= self.chain.changed + self.timing.retry();
        let is_deserted = head
            .backups()
            .any(|backup| !self.placement.is_still_eligible(backup, turn.map));
        let one_will_do = self.one_backup_will_do(turn.now);
        let mut could_be_stronger = || {
            self.placement
                .for_head(turn.map, turn.now, one_will_do)
                .len()
                > head.backups().count()
        };
        is_full
            || has_rested
                && if head.takes_writes() {
                    self.segments.has_ready_revision(&self.log) || is_deserted
                } else {
                    could_be_stronger()
                }
    }

    /// With no coordinator the map may name the dead, and a head that fails on one of those could
    /// never be left (rule 2). So a master then stays with the backups that it knows to be alive.
    fn same_backups(&self, after_trouble: bool, turn: &Turn) -> Option<Vec<BackupId>> {
        let head = self
            .chain
            .head
            .as_ref()
            .filter(|head| head.takes_writes() && !after_trouble)?;
        let are_eligible = head
            .backups()
            .all(|backup| self.placement.is_still_eligible(backup, turn.map));
        (turn.now >= self.supervised_until && are_eligible).then(|| head.backups().collect())
    }

    /// Were a lone backup lost with its master, nobody could fence the log. So that is risked only
    /// once the coordinator has had time to give the slots to a better connected node, and has
    /// found none.
    fn one_backup_will_do(&self, now: Time) -> bool {
        now >= self.chain.answered_in_full.max(self.chain.began)
            + self.timing.heartbeat() * HEARTBEATS_BEFORE_LONE_BACKUP
    }

    fn change_head(&mut self, after_trouble: bool, turn: &mut Turn) {
        let one_will_do = self.one_backup_will_do(turn.now);
        let backups = self
            .same_backups(after_trouble, turn)
            .unwrap_or_else(|| self.placement.for_head(turn.map, turn.now, one_will_do));
        let mut follows = None;
        // From here on the old head renews nothing, so its last lease began before the new one was
        // opened. That is what lets recovery time the lease from any head that it takes for the end
        // (rule 7).
        if let Some(old) = self.chain.head.take() {
            // The closes of fewer than three backups could be undone by two old disks.
            if matches!(self.chain.stage, Stage::Counts) && old.takes_writes() {
                let unclosed = old.backups().map(|backup| backup.addr).collect();
                follows = Some(Predecessor {
                    id: old.id(),
                    unclosed,
                });
            }
            self.end_head(old, turn);
        }
        if after_trouble {
            Mark::HeadAbandoned.hit();
        }
        (self.chain.stage, self.chain.changed) = (
            Stage::Opening {
                follows,
                after_trouble,
            },
            turn.now,
        );
        if backups.is_empty() {
            return;
        }
        self.chain.changes += 1;
        let id = self.segments.new_id();
        if backups.len() == COPIES {
            self.publish_revisions(id);
        }
        let digest = encode(&self.segments.digest(self.log.slot_sizes()));
        let head = Head::open(self.me.log, id, &backups, digest, self.timing, turn);
        if !head.takes_writes() {
            Mark::ReadOnlyHead.hit();
        }
        self.chain.head = Some(head);
        if Mutant::CloseBeforeOpen.is_on() {
            self.close_ended_heads(id, turn);
        }
    }

    /// The head joins the log with what is saved. The rest will be appended again (rule 1).
    fn end_head(&mut self, mut head: Head, turn: &Turn) {
        if Mutant::KeepUnsavedTail.is_on()
            && let Some((_, sent)) = head.in_flight.pop_back()
        {
            head.saved = sent;
            head.in_flight.clear();
            self.log.mark_saved(sent.highest_seq);
        }
        let backups: Vec<BackupId> = head.backups().collect();
        if let Some((buffer, start)) = head.start.filter(|_| head.saved.length > 0) {
            self.add_ended_head(head.saved, buffer, start, &backups, turn.map);
        }
        for (appended, _) in head.in_flight.into_iter().rev() {
            Mark::TailAppendedAgain.hit();
            self.chain.unsent.push_front(appended);
        }
        // The oldest stays: it is the one that may hold saved writes.
        if self.chain.ended.len() == ENDED_MAX {
            self.chain.ended.remove(1);
        }
        self.chain.ended.push_back((head.saved, backups));
    }

    fn close_ended_heads(&mut self, successor: SegmentId, turn: &mut Turn) {
        for (segment, backups) in self.chain.ended.drain(..) {
            for backup in &backups {
                turn.out.send(
                    backup.addr,
                    ToBackup::Close {
                        log: self.me.log,
                        segment,
                    },
                );
            }
            if segment.length == 0 {
                self.segments.retire(segment.id, backups, successor);
            }
        }
    }

    /// Often while writes are being saved. Seldom otherwise, for a coordinator that has restarted
    /// or missed it.
    fn tell_durable_mark(&mut self, turn: &mut Turn) {
        let Some(durable_mark) = self.chain.last_writable.map(DurableMark::from) else {
            return;
        };
        let (told, told_at) = self.chain.durable_mark;
        let pause = if durable_mark > told {
            self.timing.silence()
        } else {
            self.timing.heartbeat() * HEARTBEATS_PER_REMINDER
        };
        if turn.now >= told_at + pause {
            self.chain.durable_mark = (durable_mark, turn.now);
            turn.tell_coordinator(ToCoordinator::Reached {
                log: self.me.log,
                durable_mark,
            });
        }
    }

    /// Asks at once if the head cannot count without it, and at leisure if it only lets replicas be
    /// freed.
    fn ask_for_min_open_segment(&mut self, turn: &mut Turn) -> Time {
        let chain = &mut self.chain;
        // The min open segment may only be a head that recovery can find.
        let Some(head) = chain
            .head
            .as_ref()
            .filter(|head| head.is_open() && head.id() > chain.min_open_segment)
        else {
            return Time::NEVER;
        };
        let (due, pause) = match &mut chain.stage {
            Stage::Fencing {
                min_open_segment_at,
                ..
            } => (min_open_segment_at, self.timing.renewal()),
            Stage::Counts if chain.min_open_segment_wanted > chain.min_open_segment => {
                (&mut chain.lazy_min_open_segment_at, self.timing.heartbeat())
            }
            _ => return Time::NEVER,
        };
        if turn.now >= *due {
            *due = turn.now + pause;
            let read_only = (!head.takes_writes()).then(|| ReadOnly {
                backups: head
                    .backups()
                    .map(|backup| (backup.node, backup.addr))
                    .collect(),
                lease: self.timing.lease(),
                last_writable: chain.last_writable,
            });
            turn.tell_coordinator(ToCoordinator::RaiseMinOpenSegment {
                log: self.me.log,
                min_open_segment: head.id(),
                read_only,
            });
        }
        *due
    }
}
