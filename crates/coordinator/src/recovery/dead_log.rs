//! The recovery of one dead log.
//!
//! ```text
//! seal, and take inventory -> prove the end -> read its digest -> three copies of the end
//!   -> record the end -> locate every segment -> manifests to the new owners
//! ```
//!
//! Only the end is recorded. The rest is worked out anew from what backups and owners say, so a new
//! coordinator simply starts again, and a recovery that is stuck goes on by itself when a backup
//! returns.

use super::copies::Copies;
use super::digest::DigestFetcher;
use super::locator::Locator;
use super::proof::{self, Restarted};
use super::recovery_masters::RecoveryMasters;
use super::replica_map::ReplicaMap;
use crate::membership::Timeline;
use crate::store::{End, LogRecord, Process};
use crate::view::View;
use crate::{ConfirmDisks, Turn};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::admin::{Consent, IncompleteLog, LossEstimate, RecoveryReport};
use scatterback_protocol::map::Assignment;
use scatterback_protocol::message::{CopyReport, ToBackup, ToMaster};
use scatterback_protocol::segment::{Inventory, SegmentInfo, Size};
use scatterback_protocol::takeover::{Progress, TakeoverReport};
use scatterback_protocol::{
    Addr, AssignmentId, LogId, Retry, SegmentId, Seq, Slot, SlotRange, Time,
};
use std::time::Duration;

/// So many of the segments that lack a copy are considered for repair, until the next walk.
const SHORT_SEGMENTS_PER_TURN: usize = 256;

pub struct Recovery {
    log: LogId,
    declared: Time,
    replica_map: ReplicaMap,
    /// Something has been learned since the last poll.
    has_news: bool,
    digests: DigestFetcher,
    /// Until then, the dead master may hold a lease (rule: wait-out-the-lease).
    fence: Option<Time>,
    /// When its process was first known to have exited, which ends the fence.
    exited: Option<Time>,
    copies: Copies,
    /// Exists once the end is recorded and its digest is known.
    locator: Option<Locator>,
    recovery_masters: RecoveryMasters,
    /// An operator has just run `accept-loss`. It is good for one decision, which waits until every
    /// owner has heard of it.
    consent: Option<Consent>,
    /// A guess at the end takes no later head than this.
    newest_guess: SegmentId,
    ask_for_prefixes: Retry,
    announce_loss: Retry,
    restarted: Restarted,
    /// When an owner last reported, the log was incomplete.
    is_stuck: bool,
    /// The end that is recorded or proposed says that an operator has given up part of the log.
    has_gap: bool,
    report: RecoveryReport,
}

/// What a recovery wants written to the store.
pub enum Decision {
    Record(End),
    /// An operator has given up the recorded end, whose replicas are all lost. Another is to be
    /// found.
    ForgetEnd(SegmentId),
}

impl Recovery {
    pub fn new(log: LogId, view: View, turn: &Turn) -> Recovery {
        let record = &view.state.logs[&log];
        assert!(
            view.state.live_log(log).is_none() && record.has_min_open_segment(),
            "a log is sealed only after its death and its min open segment are recorded"
        );
        let node = view.state.map.members[&record.node].profile.name.clone();
        Recovery {
            log,
            declared: turn.now,
            replica_map: ReplicaMap::new(log, turn.now),
            has_news: true,
            digests: DigestFetcher::new(log),
            // Whoever recorded the end had sealed the log before, and that is all that is known.
            fence: record.valid_end().map(|end| turn.now + end.lease),
            exited: None,
            copies: Copies::new(log),
            locator: None,
            recovery_masters: RecoveryMasters::new(log),
            consent: None,
            newest_guess: SegmentId(u64::MAX),
            ask_for_prefixes: Retry::default(),
            announce_loss: Retry::default(),
            restarted: match turn.config.confirm_disks {
                ConfirmDisks::Always => Restarted::Doubted,
                ConfirmDisks::InDoubt => Restarted::IfWhole,
                ConfirmDisks::Never => Restarted::Believed,
            },
            is_stuck: false,
            has_gap: record.valid_end().is_some_and(End::has_gap),
            report: RecoveryReport {
                log,
                node,
                declared_wall_ms: turn.wall_ms,
                ..RecoveryReport::default()
            },
        }
    }

    pub fn log(&self) -> LogId {
        self.log
    }

    /// Whether it waits for a backup to return, and so is no reason to hold up other work.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// A backup that has not answered within a heartbeat is probably not about to.
    pub fn seals_awaited(&self, turn: &Turn) -> usize {
        if turn.now < self.declared + turn.config.timing.heartbeat() {
            self.replica_map.unanswered_count()
        } else {
            0
        }
    }

    pub fn awaits(&self, inventory: &Inventory) -> bool {
        self.replica_map.awaits(inventory)
    }

    pub fn is_walking(&self) -> bool {
        self.locator.as_ref().is_some_and(Locator::is_walking)
    }

    pub fn holders(&self) -> impl Iterator<Item = Addr> {
        self.replica_map
            .answers()
            .filter(|answer| answer.holds_any())
            .map(|answer| answer.addr)
            // One that has not answered may hold some too, and its inventories are rare.
            .chain(self.replica_map.unanswered())
    }

    /// The slots of a live assignment that has this log as a source.
    pub fn slots_of(&self, assignment: AssignmentId) -> Option<SlotRange> {
        self.recovery_masters.slots_of(assignment)
    }

    /// Whether its owner may stand in for this log. It may not for one with a gap, since the next
    /// owner would serve without hearing of that (rule: no-torn-collections).
    pub fn has_replayed(&self, assignment: AssignmentId) -> bool {
        !self.expects_gap() && self.recovery_masters.has_replayed(assignment)
    }

    fn expects_gap(&self) -> bool {
        self.has_gap || self.is_giving_up()
    }

    pub fn is_giving_up(&self) -> bool {
        self.consent.is_some()
    }

    /// An owner may have read a part before that was lost. Until it knows that the part is given
    /// up, it takes writes that the next owner would remove (rule: no-torn-collections).
    fn do_owners_know(&self) -> bool {
        self.recovery_masters.unaware_count() == 0 || Mutant::GiveUpUnannounced.is_on()
    }

    /// Says how much longer a new owner may put off copying, if that differs from its own plan. It
    /// is wanted for at most so long after the death, and never once a segment is down to one copy.
    pub fn postpone_copying(&mut self, wanted: Option<Duration>, turn: &Turn) -> Option<Duration> {
        let located = self.locator.as_ref().and_then(Locator::located);
        let is_sound = located.is_some_and(|it| {
            it.missing.is_empty() && (it.lone == 0 || self.seals_awaited(turn) > 0)
        });
        let Some(delay) = wanted.filter(|&delay| is_sound && turn.now < self.declared + delay)
        else {
            return self.report.postponed.map(|_| Duration::ZERO);
        };
        self.report.postponed = Some(delay);
        Some((self.declared + delay - turn.now).min(turn.config.timing.postponement()))
    }

    /// Also true of a log that never had a writable head. It is proven empty, and needs no digest.
    pub fn has_digest(&self) -> bool {
        self.digests.latest().is_some() || self.locator.is_some()
    }

    pub fn size_of(&self, slot: Slot) -> Option<Size> {
        self.digests.size_of(slot)
    }

    /// The highest number in the log, if it has this end and that end's digest is at hand.
    pub fn highest_seq(&self, end: &End) -> Option<Seq> {
        let head = (end.head).filter(|_| !Mutant::EndWithoutHighestNumber.is_on())?;
        let known = self.digests.latest().filter(|it| it.head == head.id)?;
        let segments = known.digest.segments.iter().chain([&head]);
        let highest = segments.map(|it| it.highest_seq).max();
        highest.max(known.digest.era_start)
    }

    /// Whether the end that would replace the recorded one might outrank what new owners have
    /// written, and the operator has not accepted that (rule: writes-outrank-sources). Only an end
    /// that was recorded without its highest number is such a risk.
    pub fn risks_later_writes(&self, consent: &Consent, view: View) -> bool {
        let record = &view.state.logs[&self.log];
        let head = record.valid_end().and_then(|end| end.head);
        head.is_some_and(|head| consent.segments.contains(&head.id))
            && record.seq_max.is_none()
            && self.locator.is_none()
            && !consent.later_writes
            && !Mutant::EndWithoutHighestNumber.is_on()
    }

    pub fn accept_loss(&mut self, consent: Consent) {
        (self.consent, self.newest_guess) = (Some(consent), SegmentId(u64::MAX));
        self.recovery_masters.tell_all_again();
        self.confirm_disks();
    }

    pub fn confirm_disks(&mut self) {
        (self.restarted, self.has_news) = (Restarted::Confirmed, true);
    }

    pub fn follow_map(&mut self, view: View, turn: &mut Turn) {
        self.replica_map.follow_map(view, turn);
        // It may have taken writes since the operator decided, which the loss would now take too.
        if self.recovery_masters.has_unaware_died(&view.state.map) && self.consent.take().is_some()
        {
            tracing::warn!(log = %self.log, "a new owner has died, so the loss is not accepted");
        }
        self.recovery_masters
            .follow_map(self.dependents(view), &view.state.map);
        let count = self.recovery_masters.count();
        self.report.recovery_masters = self.report.recovery_masters.max(count);
        self.has_news = true;
    }

    pub fn take_inventory(&mut self, inventory: Inventory, view: View, turn: &Turn) {
        self.has_news |= self.replica_map.take(inventory, view, turn);
    }

    pub fn digest_arrived(&mut self, head: SegmentId, bytes: Bytes) {
        self.has_news |= self.digests.arrived(head, bytes);
    }

    pub fn prefix_checked(&mut self, backup: LogId, prefix: SegmentInfo, matches: bool) {
        self.replica_map.prefix_checked(backup, prefix, matches);
        self.has_news = true;
    }

    pub fn copy_reported(&mut self, report: CopyReport, turn: &Turn) {
        self.has_news |= self.copies.reported(report, &mut self.replica_map, turn);
    }

    /// A new owner has said how far it has come. If it waits in vain, it is told why.
    pub fn takeover_reported(
        &mut self,
        owner: Addr,
        report: TakeoverReport,
        view: View,
        turn: &mut Turn,
    ) {
        self.report.note_harm(&report.removed, &report.withheld);
        let located = self.locator.as_ref().and_then(Locator::located);
        let (checksum, expects_gap) = (located.map(|it| it.checksum), self.expects_gap());
        let lacks_manifest = self
            .recovery_masters
            .heard(owner, report, checksum, expects_gap);
        let (progress, took) = (self.recovery_masters.progress(), turn.now - self.declared);
        if progress >= Some(Progress::Answering) {
            self.report.answering.get_or_insert(took);
        }
        if progress == Some(Progress::Replayed) {
            self.report.replayed.get_or_insert(took);
        }
        self.has_news |= self.locator.is_some();
        let incomplete = self.incomplete(view, turn);
        self.is_stuck = incomplete.is_some();
        if let Some(incomplete) = incomplete.filter(|_| lacks_manifest && self.locator.is_none()) {
            Mark::LogIncomplete.hit();
            let what = match incomplete.end_proven {
                true => "its last segment cannot be found",
                false if incomplete.awaits_confirmation => {
                    "its end awaits `scatterback confirm-disks`"
                }
                false => "its end cannot be proven",
            };
            let (source, node) = (self.log, incomplete.node);
            let why = format!(
                "log {source} of dead master {node} is incomplete: {what}; see `scatterback status`"
            );
            let is_giving_up = false;
            turn.out.send(
                owner,
                ToMaster::Incomplete {
                    source,
                    why,
                    is_giving_up,
                },
            );
        }
    }

    /// It decides nothing unless it `may_record`, which is when the log's record has no change
    /// under way. It takes one from `work_left` for each segment that it looks at.
    pub fn poll(
        &mut self,
        is_tick: bool,
        may_record: bool,
        work_left: &mut usize,
        view: View,
        turn: &mut Turn,
    ) -> Option<Decision> {
        if is_tick {
            self.replica_map.ask_again(turn);
        }
        let record = &view.state.logs[&self.log];
        self.has_gap |= record.valid_end().is_some_and(End::has_gap);
        if record.process == Process::Exited && self.exited.is_none() {
            (self.exited, self.has_news) = (Some(turn.now), true);
            self.recovery_masters.tell_all_again();
        }
        let is_locating = self
            .locator
            .as_ref()
            .is_none_or(|it| it.is_walking() || it.located().is_none());
        let has_work = record.valid_end().is_some() && is_locating;
        let mut to_record = None;
        if may_record && (std::mem::take(&mut self.has_news) || is_tick || has_work) {
            to_record = match record.valid_end() {
                // An operator who has accepted an unproven end has not seen which segments it
                // lacks. And the loss of an earlier end may have been accepted under another
                // coordinator.
                None => self
                    .find_end(record, view, turn)
                    .map(|end| End {
                        is_guess: self.consent.take().is_some() || record.has_lost_an_end(),
                        ..end
                    })
                    .map(Decision::Record),
                Some(end) => self.use_end(end, work_left, view, turn),
            };
        }
        to_record
    }

    /// What is missing, once there has been time for the backups to answer.
    pub fn incomplete(&self, view: View, turn: &Turn) -> Option<IncompleteLog> {
        let record = &view.state.logs[&self.log];
        let missing: Vec<SegmentInfo> = match (&self.locator, record.valid_end()) {
            (Some(_), _) => self.lost_segments(),
            (None, Some(end)) => end
                .head
                .filter(|head| !self.replica_map.has_digest(head.id))
                .into_iter()
                .collect(),
            (None, None) => Vec::new(),
        };
        let has_end = |restarted| {
            record.valid_end().is_some()
                || proof::prove(&self.replica_map, record, restarted, turn.now).is_some()
        };
        let end_proven = has_end(self.restarted);
        let is_needed = self.recovery_masters.progress() != Some(Progress::Replayed);
        if end_proven && missing.is_empty()
            || !is_needed
            || turn.now < self.declared + turn.config.timing.failure_timeout
        {
            return None;
        }
        let silent = view
            .state
            .map
            .members
            .values()
            .filter(|member| !self.replica_map.has_answered(member.id));
        let awaits_confirmation = !end_proven && has_end(Restarted::Confirmed);
        Some(IncompleteLog {
            log: self.log,
            node: self.report.node.clone(),
            slots: self
                .dependents(view)
                .map(|assignment| assignment.slots)
                .collect(),
            end_proven,
            awaits_confirmation,
            master_may_run: !end_proven && !awaits_confirmation && !self.is_gone(record, view),
            missing_segments: missing.iter().map(|segment| segment.id).collect(),
            missing_bytes: missing
                .iter()
                .map(|segment| u64::from(segment.length))
                .sum(),
            silent_backups: silent.map(|member| member.profile.name.clone()).collect(),
            loss: LossEstimate::default(),
        })
    }

    /// What doing without the missing parts would cost, as far as the newest digest tells.
    pub fn estimate_loss(&self, log: &IncompleteLog, timeline: Option<&Timeline>) -> LossEstimate {
        let sizes = || {
            self.digests
                .latest()
                .into_iter()
                .flat_map(|it| &it.digest.slots)
        };
        let entries: u64 = sizes().map(|(_, size)| size.entries).sum();
        let bytes: u64 = sizes().map(|(_, size)| size.bytes).sum();
        let missing = u128::from(log.missing_bytes.min(bytes)) * u128::from(entries)
            / u128::from(bytes.max(1));
        let (mut first, mut last) = (
            log.missing_segments.iter().min().copied(),
            log.missing_segments.iter().max().copied(),
        );
        if !log.end_proven {
            // The loss may begin in the newest head that is known, and goes on to the death.
            let head = self.digests.latest().map(|it| it.head);
            (first, last) = (head.map(|head| first.unwrap_or(head).min(head)), None);
        }
        let died_ms = self.report.declared_wall_ms;
        LossEstimate {
            entries: self.digests.latest().is_some().then_some(entries),
            missing_entries: self.digests.latest().is_some().then_some(missing as u64),
            stored_after_ms: first.and_then(|first| timeline?.last_before(first)),
            stored_before_ms: last
                .and_then(|last| timeline?.first_after(last))
                .unwrap_or(died_ms),
        }
    }

    pub fn report(&self) -> RecoveryReport {
        let mut report = self.report.clone();
        if self.expects_gap() {
            report.unaware_of_loss = self.recovery_masters.unaware_count();
        }
        report
    }

    /// The log has been retired.
    pub fn conclude(self, now: Time) -> RecoveryReport {
        let report = RecoveryReport {
            copied: Some(now - self.declared),
            unaware_of_loss: 0,
            ..self.report()
        };
        let ms = |phase: Option<Duration>| phase.map(|time| time.as_millis() as u64);
        tracing::info!(
            node = report.node,
            log = report.log.0,
            proven_ms = ms(report.proven),
            fenced_ms = ms(report.fenced),
            answering_ms = ms(report.answering),
            replayed_ms = ms(report.replayed),
            copied_ms = ms(report.copied),
            log_bytes = report.log_bytes,
            segments = report.segments,
            backups_read = report.backups_read,
            recovery_masters = report.recovery_masters,
            "recovered"
        );
        report
    }

    /// Returns an end only when it can no longer be lost (rule: end-recorded-first).
    fn find_end(&mut self, record: &LogRecord, view: View, turn: &mut Turn) -> Option<End> {
        self.locator = None;
        let lease = turn.config.timing.lease();
        // A guess fences nobody (rule: one-owner).
        let may_guess = (self.consent.as_ref())
            .is_some_and(|it| it.end && (it.master_is_off || self.is_gone(record, view)));
        let proof = proof::prove(&self.replica_map, record, self.restarted, turn.now);
        let is_guess = proof.is_none();
        let proven = match proof {
            None if may_guess => {
                proof::best_guess(&self.replica_map, self.newest_guess, turn.now, lease)
            }
            Some(newest) if turn.now >= self.declared + turn.config.timing.failure_timeout => Some(
                proof::with_most_copies(&self.replica_map, record, self.restarted, newest),
            ),
            proven => proven,
        };
        let Some(proven) = proven else {
            self.learn_sizes(turn);
            self.check_prefixes(record, turn);
            self.fence = may_guess.then_some(turn.now + lease);
            // The head that an earlier guess went back to may only have gone away.
            let is_last_guess = self.newest_guess == SegmentId(u64::MAX);
            self.newest_guess = SegmentId(u64::MAX);
            return (may_guess && is_last_guess).then_some(End {
                head: None,
                lease,
                given_up: Vec::new(),
                is_guess: false,
            });
        };
        self.fence = Some(proven.fence);
        let end = End {
            head: proven.head,
            lease: proven.lease,
            given_up: Vec::new(),
            is_guess: false,
        };
        let Some(head) = proven.head else {
            return Some(end);
        };
        let fetched = self.digests.fetch(head.id, &self.replica_map, turn)?;
        if is_guess
            && let Some(short) = proof::cut_short(&self.replica_map, &fetched.digest.segments)
            && short < head.id
        {
            (self.newest_guess, self.has_news) = (short, true);
            return None;
        }
        let digest = fetched.bytes.clone();
        let is_safe = self.copies.replicate_end(
            (head, digest),
            &proven.backups,
            self.declared,
            &self.replica_map,
            view,
            turn,
        );
        (is_safe || Mutant::RecordEndUncopied.is_on()).then_some(end)
    }

    /// Whether the log's master has exited, or has been succeeded at its address while every backup
    /// that it could use has sealed the log.
    fn is_gone(&self, record: &LogRecord, view: View) -> bool {
        let mut nodes = view.state.map.members.keys();
        record.process == Process::Exited
            || record.has_successor && nodes.all(|&node| self.replica_map.has_answered(node))
    }

    fn check_prefixes(&mut self, record: &LogRecord, turn: &mut Turn) {
        let (log, pause) = (self.log, turn.config.timing.retry());
        let questions = proof::prefix_questions(&self.replica_map, record);
        if !questions.is_empty() && self.ask_for_prefixes.fire(turn.now, pause) {
            for (backup, prefix) in questions {
                turn.out.send(backup, ToBackup::CheckPrefix { log, prefix });
            }
        }
    }

    /// Locates the segments that a recorded end names, and tells the recovery masters.
    fn use_end(
        &mut self,
        end: &End,
        work_left: &mut usize,
        view: View,
        turn: &mut Turn,
    ) -> Option<Decision> {
        if self.locator.is_none() {
            let mut segments = Vec::from_iter(end.head);
            if let Some(head) = end.head {
                let do_owners_know = self.do_owners_know();
                if let Some(consent) = &mut self.consent
                    && consent.segments.contains(&head.id)
                    && !self.replica_map.has_digest(head.id)
                {
                    if !do_owners_know {
                        self.announce_loss_of_end(turn);
                        return None;
                    }
                    // Its master was fenced before that end was recorded.
                    (consent.end, consent.master_is_off) = (true, true);
                    return Some(Decision::ForgetEnd(head.id));
                }
                segments.extend(
                    &self
                        .digests
                        .fetch(head.id, &self.replica_map, turn)?
                        .digest
                        .segments,
                );
            }
            segments.retain(|segment| segment.length > 0);
            self.report.segments = segments.len();
            self.report.log_bytes = segments.iter().map(|it| u64::from(it.length)).sum();
            let seq_max = (view.state.logs[&self.log].seq_max)
                .filter(|_| !Mutant::EndWithoutHighestNumber.is_on());
            self.locator = Some(Locator::new(segments, end.is_guess, seq_max));
        }
        let is_early = turn.now < self.declared + turn.config.timing.failure_timeout;
        let locator = self.locator.as_mut().expect("it has just been made");
        let missing_before = locator.located().map(|located| located.missing.len());
        if locator.give_up(&end.given_up) {
            self.recovery_masters.tell_all_again();
        }
        let is_urgent = is_early && missing_before != Some(0);
        locator.poll(&self.replica_map, is_urgent, work_left, view, turn);
        let located = self.locator.as_ref()?.located()?;
        if missing_before.is_some_and(|before| before != located.missing.len()) {
            self.recovery_masters.tell_all_again();
        }
        if self.do_owners_know()
            && let Some(consent) = self.consent.take()
        {
            let lost = self.lost_segments().into_iter().map(|segment| segment.id);
            let lost = lost.filter(|id| consent.segments.contains(id));
            let given_up: Vec<SegmentId> = end.given_up.iter().copied().chain(lost).collect();
            if given_up != end.given_up {
                Mark::LossAccepted.hit();
                self.has_gap = true;
                return Some(Decision::Record(End {
                    given_up,
                    ..end.clone()
                }));
            }
        }
        self.repair(end, view, turn);
        self.tell_recovery_masters(is_early, view.state.counter, turn);
        None
    }

    /// There is no manifest to say it with, though owners may have an earlier coordinator's.
    fn announce_loss_of_end(&mut self, turn: &mut Turn) {
        if !self
            .announce_loss
            .fire(turn.now, turn.config.timing.retry())
        {
            return;
        }
        let (source, is_giving_up) = (self.log, true);
        for owner in self.recovery_masters.unaware_owners() {
            let why = format!("the end of log {source} is being given up");
            turn.out.send(
                owner,
                ToMaster::Incomplete {
                    source,
                    why,
                    is_giving_up,
                },
            );
        }
    }

    /// Has the segments that lack a copy copied again.
    fn repair(&mut self, end: &End, view: View, turn: &mut Turn) {
        let Some(located) = self.locator.as_ref().and_then(Locator::located) else {
            return;
        };
        // A source is usually dropped within seconds, and repairing it meanwhile would only slow
        // that down. But a segment with one copy cannot wait, once the backups have had time to
        // answer.
        let all_are_due = turn.now >= self.declared + turn.config.timing.source_repair_delay();
        let lone_are_due = located.lone > 0 && self.seals_awaited(turn) == 0;
        if (all_are_due || lone_are_due) && !Mutant::NoSourceRepair.is_on() {
            let head = end
                .head
                .zip(self.digests.latest())
                .inspect(|(head, digest)| assert_eq!(head.id, digest.head, "an end has its digest"))
                .map(|(head, digest)| (head, digest.bytes.clone()));
            let due = if all_are_due {
                located.short.len()
            } else {
                located.lone
            };
            let short = located.short[..due]
                .iter()
                .copied()
                .take(SHORT_SEGMENTS_PER_TURN);
            self.copies
                .repair(head, short, &self.replica_map, view, turn);
        }
    }

    /// Sends the manifest, with which the new owners may serve once the fence has passed.
    fn tell_recovery_masters(&mut self, is_early: bool, counter: u64, turn: &mut Turn) {
        let Some(located) = self.locator.as_ref().and_then(Locator::located) else {
            return;
        };
        if located.missing.is_empty() {
            self.report.proven.get_or_insert(turn.now - self.declared);
        } else if is_early && self.replica_map.unanswered_count() > 0 {
            // Keys would be called unavailable although their backups are about to answer.
            return;
        }
        let Some(fence) = self.fence else { return };
        let fence = fence.min(self.exited.unwrap_or(Time::NEVER));
        self.report.fenced = Some(fence - self.declared);
        self.report.backups_read = self.report.backups_read.max(located.readers);
        let size_of = |slot| self.digests.size_of(slot);
        let is_giving_up = self.is_giving_up();
        self.recovery_masters
            .tell(located, (fence, counter), is_giving_up, size_of, turn);
    }

    /// The end is slow to be proven, and the slots will soon be divided without it. The newest
    /// digest that can be had gives nearly the same sizes. Nothing is served from it.
    fn learn_sizes(&mut self, turn: &mut Turn) {
        if turn.now >= self.declared + turn.config.timing.failure_timeout / 2
            && let Some(guess) = proof::best_guess(
                &self.replica_map,
                self.newest_guess,
                turn.now,
                Duration::ZERO,
            )
            && let Some(known) = guess
                .head
                .and_then(|head| self.digests.fetch(head.id, &self.replica_map, turn))
        {
            let lengths = known.digest.segments.iter().map(|it| u64::from(it.length));
            self.report.log_bytes = lengths.sum();
        }
    }

    /// The segments that no backup holds, or that have damaged entries.
    fn lost_segments(&self) -> Vec<SegmentInfo> {
        let Some(locator) = &self.locator else {
            return Vec::new();
        };
        let missing = locator.located().into_iter().flat_map(|it| &it.missing);
        // A holder may have returned since the last walk.
        let missing = missing.filter(|&&it| self.replica_map.holders(it).next().is_none());
        let damaged = self
            .recovery_masters
            .damaged()
            .filter_map(|id| locator.find(id));
        missing.copied().chain(damaged).collect()
    }

    /// The assignments that need this log, with or without a live owner.
    fn dependents<'a>(&self, view: View<'a>) -> impl Iterator<Item = &'a Assignment> + use<'a> {
        let log = self.log;
        view.state.map.assignments().filter(move |assignment| {
            assignment.log == log || assignment.sources.iter().any(|source| source.log == log)
        })
    }
}
