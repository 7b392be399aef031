//! The recovery of one dead log, which goes through the [phases](super::phase).
//!
//! Only the end is recorded. The rest is worked out anew from what backups and owners say, so a new
//! coordinator simply starts again, and a recovery that is stuck goes on by itself when a backup
//! returns.

mod report;

use super::copies::Copies;
use super::digest::DigestFetcher;
use super::locator::{Located, Locator};
use super::loss::Loss;
use super::phase::Phase;
use super::proof::{self, Restarted};
use super::recovery_masters::RecoveryMasters;
use super::replica_map::ReplicaMap;
use super::salvage::salvage;
use crate::assignment::WillRecord;
use crate::store::{End, LogRecord, Process};
use crate::view::View;
use crate::{ConfirmDisks, Turn};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::admin::{Consent, RecoveryReport};
use scatterback_protocol::losses::LOST_END;
use scatterback_protocol::map::{Assignment, Member};
use scatterback_protocol::message::{CopyReport, ToBackup, ToMaster};
use scatterback_protocol::segment::{Digest, Inventory, SegmentInfo, Size};
use scatterback_protocol::takeover::{Progress, TakeoverReport};
use scatterback_protocol::will::Will;
use scatterback_protocol::{
    Addr, AssignmentId, COPIES, FeatureLevel, LogId, NodeId, Retry, SegmentId, Seq, Slot,
    SlotRange, Time,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// So many of the segments that lack a copy are considered for repair, until the next walk.
const SHORT_SEGMENTS_PER_TURN: usize = 256;

pub struct Recovery {
    /// Its master lent all of its slots and stopped, and no heir has needed it. To operators, that is a move.
    pub is_lent: bool,
    log: LogId,
    declared: Time,
    phase: Phase,
    replica_map: ReplicaMap,
    /// The new owners that this names may need only its end.
    will: Will,
    /// The end is overdue, so any digest will do for the sizes of its slots.
    is_guessing_sizes: bool,
    /// Something has been learned since the last poll.
    has_news: bool,
    digests: DigestFetcher,
    /// When its process was first known to have exited, which ends its lease.
    exited: Option<Time>,
    copies: Copies,
    recovery_masters: RecoveryMasters,
    loss: Loss,
    ask_for_prefixes: Retry,
    give_back: Retry,
    restarted: Restarted,
    /// When an owner last reported, the log was incomplete.
    is_stuck: bool,
    report: RecoveryReport,
}

/// What a recovery wants written to the store.
pub enum Decision {
    Record(End),
    /// An operator has given up the recorded end, whose replicas are all lost. Another is to be
    /// found. Until then the record keeps this one, which says whether the loss leaves scars.
    ForgetEnd(SegmentId, End),
}

impl Recovery {
    /// Sends the first seals. `dependents` are the assignments that need the log.
    pub fn begin(
        log: LogId,
        dependents: &[&Assignment],
        will: Option<&WillRecord>,
        roll_call: &mut BTreeMap<NodeId, LogId>,
        view: View,
        turn: &mut Turn,
    ) -> Recovery {
        let record = &view.state.logs[&log];
        assert!(
            view.state.live_log(log).is_none() && record.has_min_open_segment(),
            "a log is sealed only after its death and its min open segment are recorded"
        );
        let (map, member) = (&view.state.map, &view.state.map.members[&record.node]);
        let node = member.profile.name.clone();
        let load_time = if member.log == log {
            member.lends_for()
        } else {
            member.load_time
        };
        let circle = will.filter(|_| record.end.is_none() && !Mutant::SealAllFirst.is_on());
        let circle =
            circle.and_then(|it| it.circle(dependents, |it| roll_call.contains_key(&it), map));
        roll_call.extend(circle.iter().flatten().map(|&node| (node, log)));
        // Without a circle, the digest is needed at once in any case.
        let synopsis = (will.filter(|_| circle.is_some()))
            .and_then(|it| Some((it.head, it.synopsis.clone()?)));
        // The end before a head that takes no writes may be far back.
        let lowest = (will.map(WillRecord::lowest_end)).filter(|_| record.read_only.is_none());
        let mut recovery = Recovery {
            is_lent: load_time.is_some() && dependents.iter().all(|it| it.log != log),
            log,
            declared: turn.now,
            replica_map: ReplicaMap::new(log, turn.now, circle.map(|it| (it, lowest))),
            will: will.map(|it| it.will.clone()).unwrap_or_default(),
            is_guessing_sizes: false,
            has_news: true,
            digests: DigestFetcher::new(log, synopsis),
            // Whoever recorded the end had sealed the log before, and that is all that is known.
            phase: record
                .valid_end()
                .map_or(Phase::Proving, |end| Phase::Recorded {
                    lease_until: turn.now + end.lease,
                }),
            exited: None,
            copies: Copies::new(log),
            recovery_masters: RecoveryMasters::new(log),
            loss: Loss::new(
                record
                    .valid_end()
                    .is_some_and(|it| it.unscarred_count() > 0),
            ),
            ask_for_prefixes: Retry::default(),
            give_back: Retry::default(),
            restarted: match turn.config.confirm_disks {
                ConfirmDisks::Always => Restarted::Doubted,
                ConfirmDisks::InDoubt => Restarted::IfWhole,
                ConfirmDisks::Never => Restarted::Believed,
            },
            is_stuck: false,
            report: RecoveryReport {
                log,
                node,
                declared_wall_ms: turn.wall_ms,
                ..RecoveryReport::default()
            },
        };
        recovery.follow_map(dependents, view, turn);
        // The last head that the master has named is likely to be the end.
        if let Some(will) = will.filter(|_| record.end.is_none() && !recovery.digests.has_sizes()) {
            let backups = will
                .jurors
                .iter()
                .take(COPIES)
                .filter_map(|it| map.members.get(it));
            let backups = backups.filter(|it| it.up).map(|it| it.profile.peer_addr);
            recovery.digests.ask(will.head, backups, turn);
        }
        recovery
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
        let asked_at = self.replica_map.all_asked_at().unwrap_or(self.declared);
        match turn.now < asked_at + turn.config.timing.heartbeat() {
            true => self.replica_map.unanswered_count(),
            false => 0,
        }
    }

    pub fn awaits(&self, inventory: &Inventory) -> bool {
        self.replica_map.awaits(inventory)
    }

    pub fn asks(&self, node: NodeId) -> bool {
        self.replica_map.asks(node)
    }

    /// Whether some backups have not been asked to seal the log yet.
    pub fn is_narrow(&self) -> bool {
        self.replica_map.all_asked_at().is_none()
    }

    /// Whether its keys wait only for the coordinator and its circle.
    pub fn is_hurried(&self, turn: &Turn) -> bool {
        self.is_narrow()
            && (self.phase.lease_until().is_none() || self.recovery_masters.progress().is_none())
            && self.age(turn.now) < turn.config.timing.failure_timeout * 2
    }

    /// If it is time to ask those, how soon, the lowest first. While new owners have what they need, it waits until
    /// the nodes have the map that leads clients to them, and the requests that have piled up are answered. An heir that
    /// the will does not name, or that does not answer soon after it was sent the end, needs the manifest.
    pub fn need_of_all(
        &self,
        (is_map_out, has_answers_queued): (bool, bool),
        view: View,
        turn: &Turn,
    ) -> Option<Option<Progress>> {
        let (age, timing) = (self.age(turn.now), turn.config.timing);
        let has_heard_circle = || {
            self.replica_map.has_nearly_all_answers(view)
                || age >= timing.renewal() && !has_answers_queued
        };
        let progress = self.recovery_masters.progress();
        let has_passed = |step: Option<Duration>, time| step.is_none_or(|it| age >= it + time);
        let is_due = || match self.phase {
            Phase::Recorded { .. } if progress >= Some(Progress::Answering) => {
                is_map_out && has_passed(self.report.answering, timing.replay_pause() / 2)
            }
            Phase::CopyingEnd if self.copies.is_under_way() => !self.is_hurried(turn),
            Phase::Recording { .. } => !self.is_hurried(turn),
            _ if age >= timing.failure_timeout => true,
            Phase::Proving | Phase::CopyingEnd => has_heard_circle(),
            Phase::Recorded { .. } => {
                let is_overdue = has_passed(self.report.proven, timing.round() * 2);
                let is_needed = || is_overdue || !self.recovery_masters.follow(&self.will);
                is_map_out && progress.is_some() && is_needed()
            }
            _ => false,
        };
        let is_pressed = self.phase.seeks_end() || self.replica_map.is_widening();
        (self.is_narrow() && is_due()).then(|| progress.filter(|_| !is_pressed))
    }

    pub fn widen(&mut self, view: View, turn: &mut Turn) {
        self.replica_map.widen(view, turn);
        // The manifest will need it.
        let end = view.state.logs[&self.log].valid_end();
        if let Some(head) = end.and_then(|it| it.head).filter(|_| !self.is_narrow()) {
            self.digests.fetch(head.id, &self.replica_map, turn);
        }
    }

    pub fn is_sealed_by(&self, node: NodeId) -> bool {
        self.replica_map.has_answered(node)
    }

    /// Whether its end is found, and it is known who lives to inherit its slots.
    pub fn is_ready(&self, view: View) -> bool {
        !self.phase.seeks_end() && self.replica_map.has_nearly_all_answers(view)
    }

    /// Whether some of its keys should have been answered by now, and cannot be.
    pub fn is_late(&self, turn: &Turn) -> bool {
        turn.now >= self.declared + turn.config.timing.probe()
            && self.recovery_masters.progress() < Some(Progress::Answering)
    }

    /// The digest of its recorded end, if that was proven and nothing is missing.
    pub fn sound_digest(&self, record: &LogRecord) -> Option<&Digest> {
        let head = record.valid_end().filter(|it| !it.has_gap())?.head?;
        let is_whole = self.phase.located().is_some_and(|it| it.missing.is_empty());
        (self.digests.of(head.id)).filter(|_| is_whole && !self.loss.is_pending())
    }

    pub fn is_walking(&self) -> bool {
        self.phase.locator().is_some_and(Locator::is_walking)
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
        !self.loss.expects_gap() && self.recovery_masters.has_replayed(assignment)
    }

    pub fn is_giving_up(&self) -> bool {
        self.loss.is_pending()
    }

    /// How long ago its master was declared dead, at least.
    pub fn age(&self, now: Time) -> Duration {
        now - self.declared
    }

    /// An owner may have read a part before that was lost. Until it knows that older values are to be served, it
    /// takes writes that the next owner would remove (rule: no-torn-collections). A scar removes nothing.
    fn do_owners_know(&self) -> bool {
        !self.loss.will_serve_older()
            || self.recovery_masters.unaware_count() == 0
            || Mutant::GiveUpUnannounced.is_on()
    }

    /// Says how much longer a new owner may put off copying, if that differs from its own plan. It
    /// is wanted for at most so long after the death, and never once a segment is down to one copy.
    pub fn postpone_copying(&mut self, wanted: Option<Duration>, turn: &Turn) -> Option<Duration> {
        let located = self.phase.located();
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
        // The digest of the likely end is asked for before any backup has answered the seal.
        let is_premature = self.is_unproven() && !self.is_guessing_sizes;
        self.digests.has_sizes() && !is_premature || self.phase.locator().is_some()
    }

    /// None until its segments are known.
    pub fn log_bytes(&self) -> Option<u64> {
        self.phase.locator().map(|_| self.report.log_bytes)
    }

    pub fn is_unproven(&self) -> bool {
        matches!(self.phase, Phase::Proving)
    }

    pub fn size_of(&self, slot: Slot) -> Option<Size> {
        self.digests.size_of(slot)
    }

    /// The highest number in the log, if it has this end and that end's digest is at hand.
    pub fn highest_seq(&self, end: &End) -> Option<Seq> {
        let named = match end.head {
            Some(head) => Some(
                self.digests
                    .synopsis_of(head.id)?
                    .highest_seq
                    .max(head.highest_seq),
            ),
            None => None,
        };
        let salvaged = end.salvaged.iter().map(|it| it.highest_seq);
        (salvaged.chain(named).max()).filter(|_| !Mutant::EndWithoutHighestNumber.is_on())
    }

    /// Whether the end that would replace the recorded one might outrank what new owners have
    /// written, and the operator has not accepted that (rule: writes-outrank-sources). Only an end
    /// that was recorded without its highest number is such a risk.
    pub fn risks_later_writes(&self, consent: &Consent, view: View) -> bool {
        let record = &view.state.logs[&self.log];
        let head = record.valid_end().and_then(|end| end.head);
        head.is_some_and(|head| consent.segments.contains(&head.id))
            && record.seq_max.is_none()
            && self.phase.locator().is_none()
            && !consent.later_writes
            && !Mutant::EndWithoutHighestNumber.is_on()
    }

    pub fn accept_loss(&mut self, consent: Consent) {
        self.loss.accept(consent);
        self.recovery_masters.tell_all_again();
        self.confirm_disks();
    }

    pub fn confirm_disks(&mut self) {
        (self.restarted, self.has_news) = (Restarted::Confirmed, true);
    }

    pub fn follow_map(&mut self, dependents: &[&Assignment], view: View, turn: &mut Turn) {
        self.replica_map.follow_map(view, turn);
        // It may have taken writes since the operator decided, which the loss would now take too.
        if self.recovery_masters.has_unaware_died(&view.state.map)
            && self.loss.will_serve_older()
            && self.loss.take_consent().is_some()
        {
            tracing::warn!(log = %self.log, "a new owner has died, so the loss is not accepted");
        }
        self.recovery_masters
            .follow_map(dependents.iter().copied(), &view.state.map);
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
        if self.is_lent && report.progress != scatterback_protocol::takeover::Progress::Replayed {
            let mut assignments = view.state.map.assignments();
            self.is_lent = assignments.all(|it| it.id != report.assignment || it.is_return());
        }
        self.report.note_harm(&report.removed, &report.withheld);
        let located = self.phase.located();
        let (checksum, expects_gap) = (located.map(|it| it.checksum), self.loss.expects_gap());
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
        self.has_news |= self.phase.locator().is_some();
        let incomplete = self.incomplete(view, turn);
        self.is_stuck = incomplete.is_some();
        if let Some(incomplete) =
            incomplete.filter(|_| lacks_manifest && self.phase.locator().is_none())
        {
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
        self.has_news |= !self.is_early(turn) && self.replica_map.drop_short_answers();
        let record = &view.state.logs[&self.log];
        if record
            .valid_end()
            .is_some_and(|it| it.unscarred_count() > 0)
        {
            self.loss.note_gap();
        }
        if record.process == Process::Exited && self.exited.is_none() {
            (self.exited, self.has_news) = (Some(turn.now), true);
            self.recovery_masters.tell_all_again();
        }
        let is_locating = self.is_walking() || self.phase.located().is_none();
        let has_work = record.valid_end().is_some() && is_locating;
        if !(may_record && (std::mem::take(&mut self.has_news) || is_tick || has_work)) {
            return None;
        }
        if let Some(end) = record.valid_end() {
            return self.use_end(end, work_left, view, turn);
        }
        match self.find_end(record, view, turn) {
            Ok((end, lease_until)) => {
                self.phase.enter(Phase::Recording { lease_until });
                // An operator who has accepted an unproven end has not seen which segments it
                // lacks. And the loss of an earlier end may have been accepted under another
                // coordinator.
                let consent = self.loss.take_consent();
                let is_guess = consent.is_some() || record.has_lost_an_end();
                let was_scarred = (record.end.iter()).any(|it| it.scarred.contains(&LOST_END));
                let is_scarred = is_guess && consent.map_or(was_scarred, |it| !it.serve_older);
                let salvages = is_guess && !Mutant::GuessSalvagesNothing.is_on();
                let mut end = End { is_guess, ..end };
                end.scarred.extend(is_scarred.then_some(LOST_END));
                if salvages {
                    let digest = |id| self.digests.of(id).expect("an end has its digest");
                    let head = end.head.map(|head| (head, digest(head.id)));
                    end.salvaged = salvage(&self.replica_map, record, head, self.loss.floor());
                }
                Some(Decision::Record(end))
            }
            Err(phase) => {
                self.phase.enter(phase);
                None
            }
        }
    }

    /// Returns an end only when it can no longer be lost (rule: end-recorded-first), together with the
    /// end of its master's lease. Otherwise it says what is awaited.
    fn find_end(
        &mut self,
        record: &LogRecord,
        view: View,
        turn: &mut Turn,
    ) -> Result<(End, Time), Phase> {
        let lease = turn.config.timing.lease();
        let may_guess = self.loss.may_guess_end(|| self.is_gone(record, view));
        let proof = proof::prove(&self.replica_map, record, self.restarted, turn.now);
        let is_guess = proof.is_none();
        let proven = match proof {
            None if may_guess => {
                proof::best_guess(&self.replica_map, self.loss.newest_guess(), turn.now, lease)
            }
            Some(newest) if !self.is_early(turn) => Some(proof::with_most_copies(
                &self.replica_map,
                record,
                self.restarted,
                newest,
            )),
            proven => proven,
        };
        let Some(proven) = proven else {
            self.learn_sizes(turn);
            self.check_prefixes(record, turn);
            // The head that an earlier guess went back to may only have gone away.
            let is_last_guess = self.loss.guess_anew();
            let nothing = (End::proven(None, lease), turn.now + lease);
            return (may_guess && is_last_guess)
                .then_some(nothing)
                .ok_or(Phase::Proving);
        };
        let end = (End::proven(proven.head, proven.lease), proven.fence);
        let Some(head) = proven.head else {
            return Ok(end);
        };
        // With a synopsis, only a guess needs the digest here. Those of a whole zone would take a second to pass through.
        let is_plain = !is_guess && !self.loss.is_pending() && !record.has_lost_an_end();
        let can_do_without = is_plain
            && self.digests.synopsis_of(head.id).is_some()
            && view.state.map.feature_level >= FeatureLevel::HEAVY_LOADS;
        let mut digest = Bytes::new();
        if !can_do_without {
            let fetched = self.digests.fetch(head.id, &self.replica_map, turn);
            let fetched = fetched.ok_or(Phase::ReadingDigest)?;
            if is_guess
                && let Some(short) = proof::cut_short(&self.replica_map, &fetched.digest.segments)
                && short < head.id
            {
                self.loss.guess_no_later_than(short, &fetched.digest);
                self.has_news = true;
                return Err(Phase::Proving);
            }
            digest = fetched.bytes.clone();
        }
        let is_safe = self.copies.replicate_end(
            (head, digest),
            &proven.backups,
            self.declared,
            &self.replica_map,
            view,
            turn,
        );
        (is_safe || Mutant::RecordEndUncopied.is_on())
            .then_some(end)
            .ok_or(Phase::CopyingEnd)
    }

    /// Whether the log would have its end if its master were known to have exited (rule: lease-without-writes).
    pub fn lacks_only_a_fence(&self, record: &LogRecord, turn: &Turn) -> bool {
        let has_end = |it: &LogRecord| {
            proof::prove(&self.replica_map, it, self.restarted, turn.now).is_some()
        };
        let exited = LogRecord {
            process: Process::Exited,
            ..record.clone()
        };
        record.valid_end().is_none() && !has_end(record) && has_end(&exited)
    }

    /// Whether the log's master has exited, or has been succeeded at its address and on its disk while
    /// every backup that it could use has sealed the log.
    pub fn is_gone(&self, record: &LogRecord, view: View) -> bool {
        record.process == Process::Exited
            || super::fence::is_succeeded(&self.replica_map, record)
                && self.silent_backups(view).next().is_none()
    }

    /// A node whose drain has ended holds nothing, and opens no head.
    fn silent_backups<'a>(&self, view: View<'a>) -> impl Iterator<Item = &'a Member> {
        let members = view.state.map.members.values();
        members.filter(|it| !it.is_drained && !self.replica_map.has_whole_answer(it.id))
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
        if let Phase::Recording { lease_until } = self.phase {
            self.phase.enter(Phase::Recorded { lease_until });
        }
        self.tell_end(end, view, turn);
        let is_early = self.is_early(turn);
        if let Phase::Recorded { lease_until } = self.phase {
            let (answers, round) = (&self.replica_map, turn.config.timing.round());
            if self.is_narrow()
                || !answers.has_nearly_all_answers(view) && !answers.has_waited(round, turn.now)
            {
                return None;
            }
            let is_lost =
                |it: &SegmentInfo| self.loss.covers(it.id) && !self.replica_map.has_digest(it.id);
            if let Some(head) = end.head.filter(is_lost) {
                return self.give_up_end(head.id, end, turn);
            }
            let locator = Box::new(self.list_segments(end, view, turn)?);
            self.phase.enter(Phase::Locating {
                lease_until,
                locator,
            });
        }
        let Phase::Locating { locator, .. } = &mut self.phase else {
            unreachable!("only this recovery records an end");
        };
        let missing_before = locator.located().map(|located| located.missing.len());
        if locator.give_up(end) {
            self.recovery_masters.tell_all_again();
        }
        let is_urgent = is_early && missing_before != Some(0);
        locator.poll(&self.replica_map, is_urgent, work_left, view, turn);
        let located = locator.located()?;
        if missing_before.is_some_and(|before| before != located.missing.len()) {
            self.recovery_masters.tell_all_again();
        }
        if self.do_owners_know()
            && let Some(consent) = self.loss.take_consent()
        {
            let lost = self.lost_segments().into_iter().map(|segment| segment.id);
            let lost = Vec::from_iter(lost.filter(|id| consent.segments.contains(id)));
            if !lost.is_empty() {
                Mark::LossAccepted.hit();
                let mut end = end.clone();
                match consent.serve_older {
                    true => self.loss.note_gap(),
                    false => end.scarred.extend(&lost),
                }
                end.given_up.extend(lost);
                return Some(Decision::Record(end));
            }
        }
        self.repair(end, view, turn);
        self.give_back(end, view, turn);
        self.tell_recovery_masters(end, is_early, view.state.counter, turn);
        None
    }

    fn give_up_end(&mut self, head: SegmentId, end: &End, turn: &mut Turn) -> Option<Decision> {
        if !self.do_owners_know() {
            let owners = self.recovery_masters.unaware_owners();
            self.loss.announce(self.log, owners, turn);
            return None;
        }
        self.loss.allow_another_end();
        let mut end = End {
            is_guess: true,
            ..end.clone()
        };
        end.scarred.retain(|&it| it != LOST_END);
        (end.scarred).extend((!self.loss.will_serve_older()).then_some(LOST_END));
        Some(Decision::ForgetEnd(head, end))
    }

    /// None until the end's digest has come.
    fn list_segments(&mut self, end: &End, view: View, turn: &mut Turn) -> Option<Locator> {
        let mut segments = Vec::from_iter(end.head);
        if let Some(head) = end.head {
            let fetched = self.digests.fetch(head.id, &self.replica_map, turn)?;
            segments.extend(&fetched.digest.segments);
        }
        segments.extend(&end.salvaged);
        segments.retain(|segment| segment.length > 0);
        self.report.segments = segments.len();
        self.report.log_bytes = segments.iter().map(|it| u64::from(it.length)).sum();
        Some(self.locator_of(segments, end, view))
    }

    fn locator_of(&self, segments: Vec<SegmentInfo>, end: &End, view: View) -> Locator {
        let seq_max = (view.state.logs[&self.log].seq_max)
            .filter(|_| !Mutant::EndWithoutHighestNumber.is_on());
        let mut locator = Locator::new(segments, end, seq_max);
        locator.date_watermark = end
            .head
            .and_then(|it| self.digests.synopsis_of(it.id)?.date_watermark);
        locator
    }

    /// Sends only the recorded end, while there is no manifest. A standing heir has the rest (rule: a-will-is-a-cache).
    fn tell_end(&mut self, end: &End, view: View, turn: &mut Turn) {
        let is_plain = !end.has_gap() && end.scarred.is_empty() && !self.loss.is_pending();
        let has_manifest = self.phase.located().is_some_and(|it| it.missing.is_empty());
        if !self.will.shares.is_empty()
            && is_plain
            && !has_manifest
            && self.recovery_masters.does_any_lack_end()
            && let Some(head) = end.head
            && let Some(synopsis) = self.digests.synopsis_of(head.id)
        {
            let heads = Vec::from_iter(Some(head).filter(|it| it.length > 0));
            let mut locator = self.locator_of(heads, end, view);
            locator.rest = Some(synopsis.segments);
            locator.poll(&self.replica_map, true, &mut 1, view, turn);
            if let Some(located) = locator.into_located().filter(|it| it.missing.is_empty()) {
                Mark::EndSentAhead.hit();
                self.report.proven.get_or_insert(self.age(turn.now));
                self.tell(Some(&located), end, view.state.counter, turn);
            }
        }
    }

    /// While anything is missing, an operator may yet give up the end, and all that is intact may be wanted.
    fn give_back(&mut self, end: &End, view: View, turn: &mut Turn) {
        let is_whole = self.phase.located().is_some_and(|it| it.missing.is_empty());
        if is_whole
            && !self.loss.is_pending()
            && view.state.map.feature_level >= FeatureLevel::RELEASE_0_7
            && !Mutant::KeepUnlisted.is_on()
            && let Some(digest) = end.head.and_then(|it| self.digests.of(it.id))
            && self
                .give_back
                .fire(turn.now, turn.config.timing.heartbeat())
        {
            let counter = view.state.counter;
            super::unlisted::give_back((end, digest), counter, &self.replica_map, turn);
        }
    }

    /// Has the segments that lack a copy copied again.
    fn repair(&mut self, end: &End, view: View, turn: &mut Turn) {
        let Some(located) = self.phase.located() else {
            return;
        };
        // A source is usually dropped within seconds, and repairing it meanwhile would only slow
        // that down. But a segment with one copy cannot wait, once the backups have had time to
        // answer.
        let delay = match self.recovery_masters.progress() {
            Some(Progress::Replayed) => turn.config.timing.replayed_repair_delay(),
            _ => turn.config.timing.source_repair_delay(),
        };
        let all_are_due = turn.now >= self.declared + delay;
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

    /// Sends the manifest, unless more of it is about to be found.
    fn tell_recovery_masters(&mut self, end: &End, is_early: bool, counter: u64, turn: &mut Turn) {
        let Some(located) = self.phase.located() else {
            return;
        };
        if located.missing.is_empty() {
            self.report.proven.get_or_insert(turn.now - self.declared);
        }
        let is_lacking = !located.missing.is_empty() || located.lacks_keeper;
        if is_lacking && is_early && self.replica_map.unanswered_count() > 0 {
            // Keys would be called unavailable although their backups are about to answer.
            return;
        }
        self.report.backups_read = self.report.backups_read.max(located.readers);
        self.tell(None, end, counter, turn);
    }

    /// Sends the manifest, or `only_end`. With either, the new owners may serve once the fence has passed.
    fn tell(&mut self, only_end: Option<&Located>, end: &End, counter: u64, turn: &mut Turn) {
        let located = only_end.or(self.phase.located());
        let Some((located, lease_until)) = located.zip(self.phase.lease_until()) else {
            return;
        };
        let fence = lease_until.min(self.exited.unwrap_or(Time::NEVER));
        // Saving a later write would have renewed the lease (rule: no-late-writes).
        let wrote_at = fence.min(lease_until.back_by(end.lease));
        self.report.fenced = Some(fence - self.declared);
        let size_of = |slot| self.digests.size_of(slot);
        let is_giving_up = self.loss.will_serve_older();
        let times = (
            wrote_at,
            self.replica_map.last_word(turn.now),
            fence,
            counter,
        );
        (self.recovery_masters).tell(located, times, is_giving_up, size_of, turn);
    }

    /// Whether some backups may still be about to answer.
    fn is_early(&self, turn: &Turn) -> bool {
        !(self.replica_map).has_waited(turn.config.timing.failure_timeout, turn.now)
    }

    /// The end is slow to be proven, and the slots will soon be divided without it. The newest
    /// digest that can be had gives nearly the same sizes. Nothing is served from it.
    fn learn_sizes(&mut self, turn: &mut Turn) {
        self.is_guessing_sizes = self.age(turn.now) >= turn.config.timing.failure_timeout / 2;
        if self.is_guessing_sizes
            && let Some(guess) = proof::best_guess(
                &self.replica_map,
                self.loss.newest_guess(),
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
        let Some(locator) = self.phase.locator() else {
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
