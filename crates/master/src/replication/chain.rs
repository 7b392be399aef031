//! From head to head, and when a write is saved. [`Changes`] decides when to change.
//!
//! Recovery takes an open head for the end of the log. So a new head is opened before the old one
//! is closed, and it *counts* only when the [`EarlierHeads`] are ruled out. No write is saved before then.
//!
//! ```text
//! end N at what is saved -> open N+1 on all three -> its jury or the coordinator rules N out -> N+1 counts
//!                                                 -> append to N+1
//! ```

use super::changes::{Changes, Situation, Step};
use super::confirmation::{Confirmations, Testimony};
use super::earlier_heads::EarlierHeads;
use super::head::{Answer, Head};
use super::lease::Lease;
use super::placement::Placement;
use super::segments::Segments;
use crate::{Config, Turn};
use scatterback_log::{Appended, Log};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::map::{ClusterMap, Leader};
use scatterback_protocol::message::{ToCoordinator, encode};
use scatterback_protocol::segment::{DurableMark, ReadOnly, SegmentInfo};
use scatterback_protocol::will::Synopsis;
use scatterback_protocol::{
    Addr, COPIES, FeatureLevel, LogId, Retry, SegmentId, Seq, Time, Timing,
};
use std::collections::VecDeque;
use std::time::Duration;

/// A larger record is sent in parts. So this is how finely a slow backup shows progress.
const APPEND_BYTES_MAX: usize = 128 << 10;
/// Renewals queue behind appends, so this must cross the network well within a stall.
const UNCONFIRMED_BYTES_MAX: usize = 1 << 20;

pub struct Chain {
    log: LogId,
    timing: Timing,
    is_crowded: bool,
    append_bytes: usize,
    head: Option<Head>,
    /// That of the newest head's digest.
    pub synopsis: Option<Synopsis>,
    stage: Stage,
    earlier: EarlierHeads,
    /// In an ordinary change, when the closes count as late.
    closes_due: Time,
    lease: Lease,
    confirmations: Confirmations,
    /// When requests may last have been sent to the backups.
    driven: Time,
    /// A renewal is to be sent then, ahead of its time.
    renewal_wanted: Time,
    /// Until then the master does not rest, but keeps its lease running.
    lease_wanted_until: Time,
    changes: Changes,
    /// Records of which the present head does not have all yet.
    unsent: VecDeque<Appended>,
    last_appended: Seq,
    /// The last head that counted and took writes. While a read-only one stands in for it, recovery
    /// may fall back on it, so nothing that it needs is freed and no revision is published.
    last_writable: Option<SegmentInfo>,
    /// The last of those that a loss of power everywhere would leave, with all that its digest names
    /// (rule: synced-before-freed).
    last_lasting: SegmentId,
    /// Ended heads that no backup is known to have synced, and when to stop waiting for word of that.
    unsynced: Vec<(SegmentId, Time)>,
    /// The store's counter on which new writes rely (rule: store-never-goes-back).
    counter: u64,
    /// The counter of which renewals tell the backups, whether or not anything is written.
    read_counter: u64,
    coordinator: Option<Leader>,
    /// For a min open segment that only lets replicas be freed.
    ask_at_leisure: Retry,
    /// How far the coordinator was last told that the log is saved, and when.
    durable_mark: (DurableMark, Time),
}

/// The rest of the master, as far as a change of head needs it.
pub struct Parts<'a> {
    pub log: &'a mut Log,
    pub segments: &'a mut Segments,
    pub placement: &'a mut Placement,
}

/// How far the present head has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Some of its backups do not hold its digest yet.
    Opening {
        after_trouble: bool,
    },
    /// It is open, but recovery could still take an earlier head for the end. `ask` says when to
    /// stop hoping for the closes alone, and ask for the min open segment.
    RulingOut {
        ask: Retry,
    },
    Counts,
}

impl Chain {
    pub fn new(
        log: LogId,
        Config {
            segment_bytes,
            timing,
            is_crowded,
            ..
        }: Config,
        now: Time,
    ) -> Chain {
        Chain {
            log,
            timing,
            is_crowded,
            append_bytes: APPEND_BYTES_MAX.min(segment_bytes / 4),
            head: None,
            synopsis: None,
            stage: Stage::Opening {
                after_trouble: false,
            },
            earlier: EarlierHeads::default(),
            closes_due: Time::NEVER,
            lease: Lease::new(timing, now),
            confirmations: Confirmations::new(log, timing),
            driven: now,
            renewal_wanted: Time::NEVER,
            lease_wanted_until: Time(0),
            changes: Changes::new(log, timing, now),
            unsent: VecDeque::new(),
            last_appended: Seq(0),
            last_writable: None,
            last_lasting: SegmentId(0),
            unsynced: Vec::new(),
            counter: 0,
            read_counter: 0,
            coordinator: None,
            ask_at_leisure: Retry::default(),
            durable_mark: (DurableMark::default(), now),
        }
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// A time that no request to the backups has had yet.
    pub fn next_ticket(&self, now: Time) -> Time {
        now.max(self.driven + Duration::from_nanos(1))
    }

    pub fn confirmations(&self) -> &Confirmations {
        &self.confirmations
    }

    /// While the head counts, no recovery does without the seal of one of these (rule: witnesses-vouch).
    pub fn witnesses(&self) -> Option<[BackupId; COPIES]> {
        let head = match self.stage {
            Stage::Counts => self.head(),
            _ if Mutant::WitnessesOfNewestHead.is_on() => self.head(),
            _ if Mutant::WitnessesOfOldestHead.is_on() => self.earlier.ended_heads().next(),
            _ => None,
        };
        let mut backups = head?.backups();
        Some([backups.next()?, backups.next()?, backups.next()?])
    }

    pub fn take_hidden_pauses(&mut self) -> Duration {
        self.confirmations.pauses.take()
    }

    pub fn ask_confirmation(&mut self, ticket: Time) {
        self.confirmations.want(ticket);
    }

    pub fn keep_lease(&mut self, until: Time, now: Time) {
        if std::mem::replace(&mut self.lease_wanted_until, until) <= now && now < until {
            self.renewal_wanted = self.renewal_wanted.min(now);
            // The spares then stand in for a backup that is silent.
            self.confirmations.want(self.next_ticket(now));
        }
    }

    pub fn hear(&mut self, testimony: Testimony, now: Time) {
        self.confirmations.hear(testimony, now);
        if let Some(brief) = testimony.brief {
            for head in self.earlier.ended_heads_mut().chain(&mut self.head) {
                (head.jury).briefed(testimony.incarnation, testimony.ticket.min(now), brief);
            }
        } else if let Some(head) = self.head.as_mut().filter(|_| !testimony.is_datagram) {
            (head.lateness).note_echo(testimony.incarnation, testimony.ticket);
        }
    }

    pub fn last_appended(&self) -> Seq {
        self.last_appended
    }

    /// Whether deletes can be saved, if only once the head has been changed.
    pub fn takes_removals(&self) -> bool {
        self.head().is_some_and(Head::takes_removals) || self.changes.seeks_room_for_removals()
    }

    pub fn heads_abandoned(&self) -> u64 {
        self.changes.heads_abandoned()
    }

    /// No recovery can end the log with a head before this one.
    pub fn earliest_end(&self) -> SegmentId {
        if Mutant::FreeAboveMinOpenSegment.is_on() {
            return SegmentId(u64::MAX);
        }
        self.earlier.min_open_segment().min(self.last_lasting)
    }

    /// While no coordinator raises the min open segment: the last head that every recovery will find to have counted.
    /// Earlier heads need only leave proof that the log went on (rule: end-recorded-first).
    pub fn lasting_unaided(&self, turn: &Turn) -> Option<SegmentId> {
        let is_unaided = !self.changes.is_supervised(turn.now)
            && turn.map.feature_level >= FeatureLevel::HEAVY_LOADS;
        is_unaided.then_some(self.last_lasting)
    }

    /// Whether some write waits for its backups to hold a counter of the store.
    pub fn awaits_counter(&self) -> bool {
        self.head().and_then(Head::counter_awaited).is_some()
    }

    pub fn durable_mark(&self) -> DurableMark {
        self.last_writable
            .map(DurableMark::from)
            .unwrap_or_default()
    }

    /// Further writes would be lost if the store went back to before this counter. The next renewal
    /// tells the backups of it: by the time of a write, an old store may have reached that counter
    /// again, and their holding it would prove nothing (rule: store-never-goes-back).
    pub fn rely_on(&mut self, counter: u64) {
        if !Mutant::SaveBeforeCounterIsHeld.is_on() {
            self.counter = self.counter.max(counter);
            self.read_counter = self.read_counter.max(counter);
        }
    }

    /// Tells the backups of this counter, unless they have heard of it.
    pub fn tell_counter(&mut self, counter: u64, now: Time) {
        self.read_counter = self.read_counter.max(counter);
        if !self.is_counter_heard(counter) {
            self.renewal_wanted = self.renewal_wanted.min(now);
        }
    }

    /// Whether three machines have heard of this counter, or all that the master has.
    pub fn is_counter_heard(&self, counter: u64) -> bool {
        self.head.as_ref().is_some_and(|it| it.has_heard(counter))
            || Mutant::ReadBeforeCounterIsHeard.is_on()
    }

    /// Whether there is a head, and this is not it nor one that is still being closed.
    pub fn is_past(&self, id: SegmentId) -> bool {
        self.head().is_some_and(|head| head.id() != id) && !self.earlier.is_closing(id)
    }

    /// Every recovery will use the present head's digest, or a later one, and no store that has
    /// forgotten whose entries it lists would go unnoticed (rule: store-never-goes-back).
    pub fn has_saved_its_digest(&self) -> bool {
        self.head().is_some_and(|head| {
            head.id() == self.last_lasting && head.digest_counter_awaited().is_none()
        })
    }

    /// A revision lacks the entries that recent writes have replaced. If the power takes those
    /// writes, recovery must find the head that had them, and end there (rule: synced-before-freed).
    fn may_publish(&self) -> bool {
        let would_be_found = |head: &Head| !head.may_lose_records() || head.synced_digests() >= 2;
        self.unsynced.is_empty() && self.head().is_none_or(would_be_found)
    }

    pub fn set_supervised_until(&mut self, until: Time) {
        self.changes.set_supervised_until(until);
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        if let Some(head) = &mut self.head
            && head.backups().any(|backup| !backup.is_alive(map))
        {
            head.mark_broken();
        }
        // A new coordinator knows only the durable mark that was last recorded.
        if self.coordinator != map.coordinator {
            (self.coordinator, self.durable_mark) = (map.coordinator.clone(), Default::default());
            self.hurry_min_open_segment(Time(0));
        }
    }

    pub fn acked(
        &mut self,
        from: Addr,
        id: SegmentId,
        (answer, reading): (Answer, Option<Time>),
        placement: &mut Placement,
        turn: &Turn,
    ) {
        if answer.held.is_some() && !answer.is_unsynced {
            self.note_synced_head(from, id);
        }
        let present = self.head.as_mut().filter(|head| head.id() == id);
        let is_present = present.is_some();
        let Some(head) = present.or_else(|| self.earlier.ended(id)) else {
            return;
        };
        if let Some(BackupId { incarnation, .. }) = head.backup_at(from) {
            let testimony = Testimony {
                incarnation,
                ticket: Time(answer.ticket),
                reading,
                is_datagram: false,
                brief: None,
            };
            self.confirmations.hear(testimony, turn.now);
        }
        if let Some(took) = head.round_trip(from, answer, turn.now) {
            self.changes.hedging.note_round_trip(from, took, turn.now);
        }
        let is_progress = head.is_progress(from, answer);
        if is_present && head.is_first_without(from, answer, self.read_counter) {
            self.renewal_wanted = self.renewal_wanted.min(turn.now);
        }
        head.acked(from, answer, turn.now);
        if !is_present {
            return;
        }
        if let Some(backup) = head.backup_at(from) {
            if is_progress {
                placement.note_progress(backup, turn.map);
            }
            if answer.is_disk_low {
                placement.note_disk_low(backup, turn);
            }
            let has_room = !answer.is_disk_low || answer.takes_removals;
            placement.note_room_for_removals(backup, has_room, turn.now);
        }
        let takes_writes = head.takes_writes();
        if head.is_open()
            && let Stage::Opening { after_trouble } = self.stage
        {
            let has_failed = |it| after_trouble && placement.has_failed(it, turn);
            let may_do = self.earlier.can_do_without(has_failed)
                && (self.confirmations.has_spares() || !after_trouble);
            let hedging = &self.changes.hedging;
            let wait = match self.confirmations.has_spares() {
                _ if !(may_do && takes_writes) => Duration::ZERO,
                true => hedging
                    .wait_for_slow_disk()
                    .max(self.confirmations.trip() * 2),
                false => hedging.wait_for_closes(turn.now),
            };
            // In an ordinary change the closes usually do, so the spares are told only if those are late.
            let is_ordinary = self.confirmations.has_spares() && !after_trouble;
            let notices_at = turn.now + wait * u32::from(is_ordinary);
            self.confirmations.put_off_notices(notices_at);
            let ask = Retry::at(notices_at + wait);
            self.stage = Stage::RulingOut { ask };
            self.closes_due = if is_ordinary && !self.is_crowded {
                notices_at
            } else {
                Time::NEVER
            };
        }
        let (changes, situation) = self.situation();
        changes.look_for_room(situation, placement, turn);
    }

    fn note_synced_head(&mut self, from: Addr, id: SegmentId) {
        let heads = || self.earlier.ended_heads().chain(&self.head);
        let Some(holder) = (heads().find(|it| it.id() == id)).and_then(|it| it.backup_at(from))
        else {
            return;
        };
        for head in self.earlier.ended_heads_mut().filter(|it| it.id() < id) {
            head.jury.note_later_head(holder);
        }
    }

    fn situation(&mut self) -> (&mut Changes, Situation<'_>) {
        let situation = Situation {
            head: self.head.as_ref(),
            counts: self.stage == Stage::Counts,
            earlier: &self.earlier,
            lease: &self.lease,
            confirmations: &self.confirmations,
            unsent: &self.unsent,
            may_publish: self.may_publish(),
        };
        (&mut self.changes, situation)
    }

    pub fn closed(&mut self, from: Addr, id: SegmentId, now: Time) {
        self.earlier.closed(from, id);
        self.unsynced.retain(|&(unsynced, _)| unsynced != id);
        if self.earlier.closes_awaited() == 1 {
            self.hurry_min_open_segment(
                now + self.changes.hedging.wait_for_one(Duration::ZERO, now),
            );
        }
    }

    pub fn refused(&mut self, from: Addr, id: SegmentId, now: Time, placement: &mut Placement) {
        if let Some(head) = self.head.as_mut().filter(|head| head.id() == id)
            && let Some(backup) = head.backup_at(from)
        {
            head.mark_broken();
            placement.penalize(backup, now);
        } else {
            self.earlier.refused(from, id);
            if !self.earlier.closes_may_do() {
                self.hurry_min_open_segment(now);
            }
        }
    }

    /// A connection to this peer has closed, and whatever was on its way is lost.
    pub fn disconnected(&mut self, peer: Addr, now: Time, placement: &mut Placement) {
        self.confirmations.disconnected(peer);
        if let Some(head) = self.head().filter(|head| head.backup_at(peer).is_some()) {
            self.refused(peer, head.id(), now, placement);
        }
    }

    pub fn min_open_segment_raised(&mut self, to: SegmentId, counter: u64, turn: &mut Turn) {
        // A store that forgot this would take an earlier head for the end.
        if self.stage != Stage::Counts && self.head().is_some_and(|head| head.id() <= to) {
            self.rely_on(counter);
            if let Some(head) = &mut self.head {
                head.rely_wholly_on(self.counter, turn.now, turn.out);
                self.driven = turn.now;
            }
        }
        self.earlier.min_open_segment_raised(to);
    }

    /// The only place where a write becomes saved, or the lease longer (rule: close-before-count, and rule: wait-out-the-lease).
    pub fn count_confirmations(&mut self, log: &mut Log, placement: &Placement, now: Time) {
        let Some(head) = &mut self.head else { return };
        // The answer to a question grants only a short lease.
        let granted = |head: &Head, is_short| match is_short {
            true => head.jury.granted(),
            false => head.granted(),
        };
        if head.takes_writes() || placement.can_expect_no_more_than(head.backups().count()) {
            self.lease.note_full_answer(head.granted());
        }
        if matches!(self.stage, Stage::RulingOut { .. }) && self.earlier.are_ruled_out_by(head) {
            self.stage = Stage::Counts;
            let lacks_close = |it: &Head| it.jury.has_spares() && it.is_broken();
            if self.earlier.min_open_segment() < head.id()
                && self.earlier.ended_heads().any(lacks_close)
            {
                Mark::BackupReplacedUnaided.hit();
            }
            self.changes.note_done(now);
        }
        if self.stage == Stage::Counts {
            assert!(head.is_open());
            if head.confirm() {
                log.mark_saved(head.saved().highest_seq);
            }
            if head.takes_writes() {
                self.last_writable = Some(head.saved());
                self.unsynced.retain(|&(_, until)| now < until);
                if head.synced_digests() > 0 && self.unsynced.is_empty()
                    || Mutant::FreeBeforeSynced.is_on()
                {
                    self.last_lasting = head.id();
                }
            }
            self.lease
                .extend_from(granted(head, head.jury.has_spares()), head.lease());
        } else if self.earlier.is_complete() && head.takes_writes() {
            // Reads go on while slow disks open and close heads.
            let is_short = self.confirmations.has_spares();
            let ended = || self.earlier.ended_heads();
            let length = ended().map(Head::lease).fold(head.lease(), Duration::min);
            let asked = ended().filter(|_| !Mutant::LeaseFromNewHeadAlone.is_on());
            let grants = asked.map(|it| granted(it, is_short));
            (self.lease).extend_from(grants.fold(granted(head, is_short), Time::min), length);
        }
    }

    /// Reads need the word of the backups that the lease does (rule: wait-out-the-lease).
    pub fn confirm_reads(&mut self) {
        let provers = self.head.as_ref().and_then(|head| {
            let counts = self.stage == Stage::Counts;
            let ended = self.earlier.ended_heads().filter(move |_| !counts);
            let are_all = counts || head.takes_writes() && self.earlier.is_complete();
            are_all.then(|| ended.chain([head]).flat_map(Head::open_backups))
        });
        self.confirmations.count(provers, self.lease.grant().from);
    }

    /// Whether no unsaved record can be saved, nor found by any recovery (rule: stranded-writes-are-dropped).
    pub fn strands_writes(&self) -> bool {
        self.stage == Stage::Counts
            && self.head().is_some_and(|it| !it.takes_writes())
            && self.is_counter_heard(self.counter)
    }

    pub fn forget_unsent(&mut self) {
        self.unsent.clear();
    }

    /// Takes the log's new records, and joins neighbours so that a backlog goes out in few
    /// messages.
    pub fn collect_appends(&mut self, log: &mut Log) {
        while let Some(appended) = log.take_appended(self.append_bytes) {
            self.last_appended = appended.last_seq;
            match self.unsent.back_mut() {
                Some(last)
                    if last.buffer == appended.buffer
                        && appended.range.end - last.range.start <= self.append_bytes =>
                {
                    (last.range.end, last.last_seq) = (appended.range.end, appended.last_seq);
                }
                _ => self.unsent.push_back(appended),
            }
        }
    }

    /// Does whatever the head needs next, and returns when to look at it again.
    pub fn drive(&mut self, parts: &mut Parts, turn: &mut Turn) -> Time {
        self.driven = turn.now;
        if self.is_crowded {
            let trip = self.confirmations.usual_trip(turn.now);
            self.changes.hedging.note_crowding(trip, turn.now);
            // Renewals, repeats and probes would only lengthen the waits that have caused them.
            let wait = self.changes.hedging.wait_for_a_core(turn.now);
            self.lease.set_slack(wait);
            self.confirmations.least_patience = wait / 2;
        }
        if let Some(head) = &mut self.head {
            head.earliest = scatterback_log::dates::earliest(parts.log, turn.now);
        }
        let closes = self.close_ended_heads(parts.segments, turn);
        if !self.head().is_some_and(Head::takes_writes) {
            parts.placement.probe_penalized(turn);
        }
        let (changes, situation) = self.situation();
        match changes.decide(situation, parts, turn) {
            Step::Append => self.send_appends(parts.log, turn),
            Step::Drain => {}
            Step::Change {
                backups,
                spares,
                after_trouble,
            } => self.change_head((&backups, &spares), after_trouble, parts, turn),
        }
        self.tell_durable_mark(turn);
        self.review_closes(parts.placement, turn);
        let min_open_segment = self.ask_for_min_open_segment(parts.segments, turn);
        let renewal = self.renew(turn).min(self.try_others(parts.placement, turn));
        let questions = self.confirmations.ask(turn.now, turn.out);
        let briefs = self.confirmations.tell_spares(turn.now, turn.out);
        (closes.min(min_open_segment).min(renewal)).min(briefs.min(questions))
    }

    /// While backups are late, gives the spares a trial, and one other node in case those fail it.
    fn try_others(&mut self, placement: &mut Placement, turn: &mut Turn) -> Time {
        let Some(head) = &mut self.head else {
            return Time::NEVER;
        };
        let writes_wait = !(self.unsent.is_empty() && head.is_drained());
        let due = head.trial_due(&self.changes.hedging, writes_wait, turn.now);
        if turn.now < due {
            return due;
        }
        // A head on any other may need a coordinator, so the spares get the first chance.
        let has_few = head.jury.spares().count() == 0 || head.lateness.has_tried();
        let other = has_few
            .then(|| placement.any_other(&Vec::from_iter(head.jury.all()), turn))
            .flatten();
        head.send_trials(
            &Vec::from_iter(head.jury.spares().chain(other)),
            turn.now,
            turn.out,
        );
        head.trial_due(&self.changes.hedging, writes_wait, turn.now)
    }

    pub fn passed_trial(&mut self, trial: Confirm, now: Time) {
        if let Some(head) = &mut self.head {
            (head.lateness).note_passed(trial.incarnation, Time(trial.ticket), now);
        }
    }

    fn renew(&mut self, turn: &mut Turn) -> Time {
        let Some(head) = &mut self.head else {
            return Time::NEVER;
        };
        head.set_read_counter(self.read_counter);
        if turn.map.feature_level >= FeatureLevel::SHORT_PATHS {
            head.allow_rest(match self.is_crowded {
                true => self.timing.crowded_beat(),
                false => self.timing.renewal(),
            });
        }
        self.review_rest(turn.now);
        let head = self.head.as_mut().expect("there is one");
        let is_wanted = turn.now >= self.renewal_wanted;
        if is_wanted {
            self.renewal_wanted = Time::NEVER;
        }
        if is_wanted || turn.now >= head.renewal_due(&self.lease) {
            // Oldest first, since a backup opens no head below one that it has opened.
            self.earlier.send_renewals(turn.now, turn.out);
            head.send_renewal(turn.now, turn.out);
            (self.confirmations).rescue_lease(self.lease.excused(), turn.now);
            self.lease.end_rest(turn.now);
        } else if head.beat_due().is_some_and(|it| turn.now >= it) {
            head.send_beat(turn.now, turn.out);
            self.review_rest(turn.now);
        }
        let head = self.head.as_ref().expect("there is one");
        let renew_at = (head.renewal_due(&self.lease))
            .min(head.beat_due().unwrap_or(Time::NEVER))
            .min(self.renewal_wanted);
        let (changes, situation) = self.situation();
        let trouble_at = changes.trouble(situation, turn.now).err();
        renew_at.min(trouble_at.unwrap_or(Time::NEVER))
    }

    /// Notes whether the master rests, which it does whenever it is waiting for nothing.
    pub fn review_rest(&mut self, now: Time) {
        let waits = self.stage != Stage::Counts
            || self.confirmations.is_waiting()
            || !self.unsent.is_empty()
            || now < self.lease_wanted_until;
        let settled = self.head().filter(|it| !waits && it.is_settled());
        match settled.and_then(Head::beat_due) {
            Some(until) => self.lease.rest_until(until),
            None => self.lease.end_rest(now),
        }
    }

    fn send_appends(&mut self, log: &Log, turn: &mut Turn) {
        let takes_records = |head: &&mut Head| head.is_open() && head.takes_writes();
        let Some(head) = self.head.as_mut().filter(takes_records) else {
            return;
        };
        head.rely_on(self.counter);
        while head.unconfirmed_bytes() < UNCONFIRMED_BYTES_MAX
            && let Some(next) = self.unsent.front()
            && head.start().is_none_or(|(buffer, _)| buffer == next.buffer)
        {
            // The backups take the checksum that is computed here, so damage must be found first.
            let records = log.checked_bytes(next.buffer, next.range.clone());
            let records = records.expect("unsaved records stay in place");
            if head.append((next, records), self.append_bytes, turn.now, turn.out) {
                self.unsent.pop_front();
            }
        }
    }

    fn change_head(
        &mut self,
        (backups, spares): (&[BackupId], &[BackupId]),
        after_trouble: bool,
        parts: &mut Parts,
        turn: &mut Turn,
    ) {
        let may_publish = self.may_publish();
        let are_heads_synced = self.head().is_some_and(Head::is_known_to_sync);
        self.end_head(parts, turn);
        self.stage = Stage::Opening { after_trouble };
        if after_trouble {
            // If a backup has died, its recovery needs the store first.
            self.ask_at_leisure = Retry::at(turn.now + self.timing.retry());
        }
        if backups.is_empty() {
            return self.confirmations.set_heads(self.earlier.ended_heads());
        }
        let id = parts.segments.new_id();
        if backups.len() == COPIES && may_publish {
            parts.segments.publish_revisions(id, parts.log);
        }
        let mut digest = parts.segments.digest(parts.log, self.last_lasting);
        // No source may be dropped for a digest that a power cut could take (rule: synced-before-freed).
        if are_heads_synced && turn.map.feature_level >= FeatureLevel::RELEASE_0_7 {
            digest.inherited = parts.segments.inherited();
        }
        self.synopsis = Some(Synopsis::of(&digest));
        let mut head = Head::new(
            (self.log, id),
            (backups, spares),
            encode(&digest),
            self.timing,
            turn.now,
        );
        self.lease.shorten(head.lease());
        (self.confirmations).set_heads(self.earlier.ended_heads().chain([&head]));
        self.confirmations.ask_anew(turn.now);
        if parts.segments.has_published() {
            head.set_digest_counter(self.counter);
        }
        head.send_renewal(turn.now, turn.out);
        if !head.takes_writes() {
            Mark::ReadOnlyHead.hit();
        }
        self.head = Some(head);
        if Mutant::CloseBeforeOpen.is_on() {
            self.earlier.send_closes(turn.now, self.timing, turn.out);
        }
    }

    /// The head joins the log with what is saved. The rest will be appended again (rule: fixed-backups).
    fn end_head(&mut self, parts: &mut Parts, turn: &Turn) {
        let Some(mut head) = self.head.take() else {
            return;
        };
        for appended in head.end().into_iter().rev() {
            Mark::TailAppendedAgain.hit();
            self.unsent.push_front(appended);
        }
        if let Some(start) = head.start().filter(|_| head.saved().length > 0) {
            if Mutant::KeepUnsavedTail.is_on() {
                parts.log.mark_saved(head.saved().highest_seq);
            }
            let segments = &mut *parts.segments;
            segments.add_ended_head(head.saved(), start, head.backups(), parts.log, turn.map);
        }
        if head.may_lose_records() {
            // Its backups sync it even if every close is lost.
            let until = turn.now + self.timing.checkpoint() * 4;
            self.unsynced.push((head.id(), until));
        }
        self.earlier.add_ended(head, self.stage == Stage::Counts);
    }

    /// Earlier heads are closed only when recovery can do without them: once the present one is
    /// open, or if that takes no writes, once it counts.
    fn close_ended_heads(&mut self, segments: &mut Segments, turn: &mut Turn) -> Time {
        match (&self.head, self.stage) {
            (Some(head), Stage::Counts) => {
                self.confirmations.set_open_head(head.id());
                if self.earlier.ended_heads().next().is_some() {
                    self.confirmations.set_heads([head].into_iter());
                }
                for ended in self.earlier.finish(turn.out) {
                    if ended.saved().length == 0 {
                        segments.retire(ended.id(), ended.backups().collect(), head.id());
                    }
                }
                Time::NEVER
            }
            (Some(head), Stage::RulingOut { .. }) if head.takes_writes() => {
                assert!(
                    head.is_open(),
                    "no juror gives up the only head that can be found"
                );
                self.confirmations.set_open_head(head.id());
                self.earlier.send_closes(turn.now, self.timing, turn.out)
            }
            _ => Time::NEVER,
        }
    }

    /// Often while writes are being saved. Seldom otherwise, for a coordinator that has restarted
    /// or missed it.
    fn tell_durable_mark(&mut self, turn: &mut Turn) {
        let Some(durable_mark) = self.last_writable.map(DurableMark::from) else {
            return;
        };
        let ((told, told_at), pauses) = (self.durable_mark, self.timing.durable_mark());
        let pause = if durable_mark > told {
            pauses.first
        } else {
            pauses.longest
        };
        if turn.now >= told_at + pause {
            self.durable_mark = (durable_mark, turn.now);
            let log = self.log;
            turn.tell_coordinator(ToCoordinator::Reached { log, durable_mark });
        }
    }

    /// The spares can stand in for two backups whose closes are late, but not for three.
    fn review_closes(&mut self, placement: &mut Placement, turn: &Turn) {
        if turn.now < self.closes_due {
            return;
        }
        self.closes_due = Time::NEVER;
        let unclosed = (self.earlier.ended_heads()).find(|it| it.open_backups().count() == COPIES);
        if let Some(head) = unclosed {
            head.backups().for_each(|it| placement.note_slow(it, turn));
            self.hurry_min_open_segment(turn.now);
        }
    }

    fn hurry_min_open_segment(&mut self, at: Time) {
        if let Stage::RulingOut { ask } = &mut self.stage
            && (ask.tries() == 0 || at == Time(0))
        {
            *ask = Retry::at(at.min(ask.due()));
        }
    }

    /// Asks at once if the head cannot count without it, and at leisure if it only lets replicas be
    /// freed.
    fn ask_for_min_open_segment(&mut self, segments: &Segments, turn: &mut Turn) -> Time {
        let recorded = self.earlier.min_open_segment();
        let Some(head) = self.head.as_ref().filter(|head| head.id() > recorded) else {
            return Time::NEVER;
        };
        let (ask, backoff) = match &mut self.stage {
            Stage::RulingOut { ask } => (ask, self.timing.head_change()),
            Stage::Counts if segments.min_open_segment_wanted() > recorded => {
                (&mut self.ask_at_leisure, self.timing.freeing().into())
            }
            _ => return Time::NEVER,
        };
        assert!(head.is_open(), "recovery must be able to find it");
        if ask.fire(turn.now, backoff) {
            let read_only = (!head.takes_writes()).then(|| ReadOnly {
                backups: head.backups().map(|it| (it.node, it.addr)).collect(),
                lease: self.timing.lease(),
                last_writable: self.last_writable,
                incarnations: head.backups().map(|it| it.incarnation).collect(),
                disks: Vec::new(),
            });
            turn.tell_coordinator(ToCoordinator::RaiseMinOpenSegment {
                log: self.log,
                min_open_segment: head.id(),
                read_only,
            });
        }
        ask.due()
    }
}
