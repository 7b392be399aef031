//! From head to head: when to change, and when a write is saved.
//!
//! Recovery takes an open head for the end of the log. So a new head is opened before the old one
//! is closed, and it *counts* only when the [`Fence`] is behind it. No write is saved before then.
//!
//! ```text
//! end N at what is saved -> open N+1 on all three -> close N, or raise the min open segment -> N+1 counts
//!                                                 -> append to N+1
//! ```

use super::confirmation::{Confirmations, Testimony};
use super::fence::Fence;
use super::head::{Answer, Head, Trouble};
use super::hedging::Hedging;
use super::lease::Lease;
use super::placement::Placement;
use super::segments::Segments;
use crate::{Config, Turn};
use scatterback_log::{Appended, Log};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::{ClusterMap, Leader};
use scatterback_protocol::message::{ToCoordinator, encode};
use scatterback_protocol::segment::{DurableMark, ReadOnly, SegmentInfo};
use scatterback_protocol::{Addr, COPIES, LogId, Retry, SegmentId, Seq, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// A larger record is sent in parts. So this is how finely a slow backup shows progress.
const APPEND_BYTES_MAX: usize = 128 << 10;
/// Renewals queue behind appends, so this must cross the network well within a stall.
const UNCONFIRMED_BYTES_MAX: usize = 1 << 20;
/// When this many heads in a row have failed, the next must wait. Each costs its backups a file.
const QUICK_CHANGES_MAX: u32 = 3;
/// So many heads in a row may be left for a slow disk. Where most disks are slow, the master would
/// otherwise never get to write.
const SLOW_HEADS_LEFT_MAX: u32 = 2;

pub struct Chain {
    log: LogId,
    timing: Timing,
    append_bytes: usize,
    head: Option<Head>,
    stage: Stage,
    fence: Fence,
    lease: Lease,
    confirmations: Confirmations,
    /// When requests may last have been sent to the backups.
    driven: Time,
    /// A renewal is to be sent then, ahead of its time.
    renewal_wanted: Time,
    hedging: Hedging,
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
    /// When the head was last changed.
    changed: Time,
    /// How often that has happened since a head last counted.
    changes: u32,
    /// How many heads in a row have been left for a slow disk.
    slow_heads_left: u32,
    /// A disk of the head is too full for deletes, and the head is to be left for that.
    seeks_room_for_removals: bool,
    heads_abandoned: u64,
    supervised_until: Time,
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
    Fencing {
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
            trusts_clocks,
            ..
        }: Config,
        now: Time,
    ) -> Chain {
        Chain {
            log,
            timing,
            append_bytes: APPEND_BYTES_MAX.min(segment_bytes / 4),
            head: None,
            stage: Stage::Opening {
                after_trouble: false,
            },
            fence: Fence::default(),
            lease: Lease::new(timing, now),
            confirmations: Confirmations::new(log, timing, trusts_clocks),
            driven: now,
            renewal_wanted: Time::NEVER,
            hedging: Hedging::new(timing, now),
            unsent: VecDeque::new(),
            last_appended: Seq(0),
            last_writable: None,
            last_lasting: SegmentId(0),
            unsynced: Vec::new(),
            counter: 0,
            read_counter: 0,
            changed: now,
            changes: 0,
            slow_heads_left: 0,
            seeks_room_for_removals: false,
            heads_abandoned: 0,
            supervised_until: Time::NEVER,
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

    pub fn confirmed_at(&self) -> Time {
        self.confirmations.confirmed()
    }

    pub fn ask_confirmation(&mut self, ticket: Time) {
        self.confirmations.want(ticket);
    }

    pub fn hear(&mut self, testimony: Testimony, now: Time) {
        self.confirmations.hear(testimony, self.lease.grant(), now);
    }

    pub fn last_appended(&self) -> Seq {
        self.last_appended
    }

    /// Whether deletes can be saved, if only once the head has been changed.
    pub fn takes_removals(&self) -> bool {
        self.head().is_some_and(Head::takes_removals) || self.seeks_room_for_removals
    }

    pub fn heads_abandoned(&self) -> u64 {
        self.heads_abandoned
    }

    /// No recovery can end the log with a head before this one.
    pub fn earliest_end(&self) -> SegmentId {
        if Mutant::FreeAboveMinOpenSegment.is_on() {
            return SegmentId(u64::MAX);
        }
        self.fence.min_open_segment().min(self.last_lasting)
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
        self.head().is_some_and(|head| head.id() != id) && !self.fence.is_closing(id)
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
        self.supervised_until = until;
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
        let present = self.head.as_mut().filter(|head| head.id() == id);
        let is_present = present.is_some();
        let Some(head) = present.or_else(|| self.fence.ended(id)) else {
            return;
        };
        if let Some(BackupId { incarnation, .. }) = head.backup_at(from) {
            let testimony = Testimony {
                incarnation,
                ticket: Time(answer.ticket),
                reading,
                is_datagram: false,
            };
            (self.confirmations).hear(testimony, self.lease.grant(), turn.now);
        }
        if let Some(took) = head.round_trip(from, answer, turn.now) {
            self.hedging.note_round_trip(from, took, turn.now);
        }
        let is_progress = head.is_progress(from, answer);
        if is_present && head.is_first_without(from, answer, self.read_counter) {
            self.renewal_wanted = self.renewal_wanted.min(turn.now);
        }
        if let Some(trip) = head.acked(from, answer, turn.now) {
            self.hedging.note_trip(trip, turn.now);
        }
        if !is_present {
            // It cannot be told to close that head while the present one is not open.
            if is_progress && self.fence.has_ended_last(id) {
                placement.note_caught_up(from, turn.now);
            }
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
            let wait = if self.fence.closes_may_do() && takes_writes && !after_trouble {
                self.hedging.wait_for_closes(turn.now)
            } else {
                Duration::ZERO
            };
            let ask = Retry::at(turn.now + wait);
            self.stage = Stage::Fencing { ask };
        }
        self.seeks_room_for_removals = self.could_take_removals(placement, turn);
    }

    /// Whether another head might take the deletes for which this one has no room.
    fn could_take_removals(&self, placement: &mut Placement, turn: &Turn) -> bool {
        let Some(head) = self.head().filter(|head| !head.takes_removals()) else {
            return false;
        };
        let keep = head.backups_for_removals();
        let is_settled = |it| keep.contains(&it) || placement.is_too_full(it, turn.now);
        head.backups().all(is_settled)
            && !placement.has_room()
            && !self.needs_closes(turn.now)
            && placement.may_find_room_for_removals(keep, turn)
    }

    pub fn closed(&mut self, from: Addr, id: SegmentId, now: Time) {
        self.fence.closed(from, id);
        self.unsynced.retain(|&(unsynced, _)| unsynced != id);
        if self.fence.closes_awaited() == 1 {
            self.hurry_min_open_segment(now + self.hedging.wait_for_one(Duration::ZERO, now));
        }
    }

    pub fn refused(&mut self, from: Addr, id: SegmentId, now: Time, placement: &mut Placement) {
        if let Some(head) = self.head.as_mut().filter(|head| head.id() == id)
            && let Some(backup) = head.backup_at(from)
        {
            head.mark_broken();
            placement.penalize(backup, now);
        } else {
            self.fence.refused(from, id);
            if !self.fence.closes_may_do() {
                self.hurry_min_open_segment(now);
            }
        }
    }

    /// A connection to this peer has closed, and whatever was on its way is lost.
    pub fn disconnected(&mut self, peer: Addr, now: Time, placement: &mut Placement) {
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
        self.fence.min_open_segment_raised(to);
    }

    /// The only place where a write becomes saved, or the lease longer (rule: close-before-count, and rule: wait-out-the-lease).
    pub fn count_confirmations(&mut self, log: &mut Log, placement: &Placement, now: Time) {
        let Some(head) = &mut self.head else { return };
        if head.takes_writes() || placement.can_expect_no_more_than(head.backups().count()) {
            self.lease.note_full_answer(head.granted());
        }
        if matches!(self.stage, Stage::Fencing { .. }) && self.fence.is_behind(head) {
            (self.stage, self.changes) = (Stage::Counts, 0);
            self.hedging.note_change(now - self.changed);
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
            self.lease.extend_from(head.granted());
        } else if let Some(ended) = self.fence.granted().filter(|_| head.takes_writes()) {
            // Reads go on while slow disks open and close heads.
            if Mutant::LeaseFromNewHeadAlone.is_on() {
                self.lease.extend_from(head.granted());
            }
            self.lease.extend_from(head.granted().min(ended));
        }
    }

    /// Reads need the word of the backups that the lease does (rule: wait-out-the-lease).
    pub fn confirm_reads(&mut self, now: Time) {
        let provers = self.head.as_ref().and_then(|head| {
            let counts = self.stage == Stage::Counts;
            let ended = self.fence.ended_heads().filter(move |_| !counts);
            let are_all = counts || head.takes_writes() && self.fence.granted().is_some();
            are_all.then(|| ended.chain([head]).flat_map(Head::open_backups))
        });
        self.confirmations.count(provers, self.lease.grant(), now);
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
        let closes = self.close_ended_heads(parts.segments, turn);
        if !self.head().is_some_and(Head::takes_writes) {
            parts.placement.probe_penalized(turn);
        }
        if let Some(trouble) = self.reason_to_leave(parts.placement, turn) {
            self.leave_head(trouble, parts, turn);
        } else if !self.head_is_outdated(parts, turn) {
            self.send_appends(parts.log, turn);
        } else if self.head().is_none_or(Head::is_drained) {
            let too_full = self.head().filter(|_| self.seeks_room_for_removals);
            let keep = too_full.map(Head::backups_for_removals).unwrap_or_default();
            let backups = self.next_backups(&keep, parts.placement, turn);
            self.slow_heads_left = 0;
            self.change_head(&backups, false, parts, turn);
        }
        self.tell_durable_mark(turn);
        let min_open_segment = self.ask_for_min_open_segment(parts.segments, turn);
        let renewal = self.renew(turn).min(self.ask_backups(turn));
        closes.min(min_open_segment).min(renewal)
    }

    fn ask_backups(&mut self, turn: &mut Turn) -> Time {
        let (now, fence) = (turn.now, &self.fence);
        self.confirmations.ask(now, turn.out, |backup, out| {
            let ended = fence.ended_heads().filter(|_| fence.closes_may_do());
            for head in ended.chain(&self.head) {
                head.send_renewal_to(|it| it == backup, now, out);
            }
        })
    }

    fn renew(&mut self, turn: &mut Turn) -> Time {
        let Some(head) = &mut self.head else {
            return Time::NEVER;
        };
        let is_wanted = turn.now >= self.renewal_wanted;
        if is_wanted {
            self.renewal_wanted = Time::NEVER;
        }
        if is_wanted || turn.now >= head.renewal_due() {
            // Oldest first, since a backup opens no head below one that it has opened.
            self.fence.send_renewals(turn.now, turn.out);
            head.set_read_counter(self.read_counter);
            head.send_renewal(turn.now, turn.out);
        }
        let writes_wait = !(self.unsent.is_empty() && head.is_drained());
        let trouble_at = head.trouble(&self.hedging, writes_wait, turn.now).err();
        let renew_at = head.renewal_due().min(self.renewal_wanted);
        renew_at.min(trouble_at.unwrap_or(Time::NEVER))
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

    /// A master gives up on a backup without waiting for a verdict on it (rule: fixed-backups), but only if a
    /// new head can help.
    fn reason_to_leave(&self, placement: &mut Placement, turn: &Turn) -> Option<Trouble> {
        let head = self.head()?;
        let writes_wait = !(self.unsent.is_empty() && head.is_drained());
        let trouble = head.trouble(&self.hedging, writes_wait, turn.now).ok();
        let trouble = match trouble {
            Some(Trouble::Broken) => trouble,
            _ => failed_disks(head, placement, turn.map).or(trouble),
        };
        let trouble = trouble.or_else(|| self.foreseen_trouble(head))?;
        let must_rest = self.changes >= QUICK_CHANGES_MAX
            && turn.now < self.changed + self.timing.head_change().first;
        let would_help = match &trouble {
            Trouble::Broken => true,
            // The next head could count only once these very backups had closed this one.
            _ if self.needs_closes(turn.now) => false,
            // These backups still grant the lease, and their disks may return.
            _ if placement.have_all_disks_failed() => false,
            Trouble::Silent(_) | Trouble::DiskFailed(_) => true,
            Trouble::Late(late)
                if late.len() == 1
                    && head.takes_writes()
                    && self.hedging.is_overdue(head.waited(turn.now), turn.now) =>
            {
                placement.find_any_spare(head.backups(), turn)
            }
            // A slow backup is better than none.
            Trouble::Late(late) => {
                late.len() == head.backups().count() || placement.has_spare(head.backups(), turn)
            }
            Trouble::Slow(_) => placement.has_spare(head.backups(), turn),
        };
        (would_help && !must_rest).then_some(trouble)
    }

    /// A slow disk is best left before the writes are sent to it.
    fn foreseen_trouble(&self, head: &Head) -> Option<Trouble> {
        if self.slow_heads_left >= SLOW_HEADS_LEFT_MAX || !head.takes_writes() {
            return None;
        }
        let unsent_bytes = self.unsent.iter().map(|it| it.range.len()).sum();
        let slow = head.slow_backups(unsent_bytes, self.hedging.wait_for_slow_disk());
        (!slow.is_empty()).then_some(Trouble::Slow(slow))
    }

    /// No coordinator is expected to help, but the present backups can still do without one.
    fn needs_closes(&self, now: Time) -> bool {
        // A master that fails with head after head may itself be cut off. It gives up its last way of
        // doing without a coordinator only when it has heard one since.
        let heard_since_change =
            self.supervised_until > self.changed + self.timing.coordinator_silence();
        (now >= self.supervised_until || self.fence.is_full() && !heard_since_change)
            && self.head().is_some_and(Head::takes_writes)
            && (self.stage == Stage::Counts || self.fence.closes_may_do())
    }

    fn leave_head(&mut self, trouble: Trouble, parts: &mut Parts, turn: &mut Turn) {
        let head = self.head().expect("it is in trouble");
        tracing::info!(log = %self.log, head = %head.id(), ?trouble, "leaving the head");
        Mark::HeadAbandoned.hit();
        let (mut prompt, waited) = (Vec::new(), head.waited(turn.now));
        if let Trouble::Silent(culprits) | Trouble::Late(culprits) | Trouble::Slow(culprits) =
            &trouble
        {
            prompt.extend(head.backups().filter(|it| !culprits.contains(it)));
            for &backup in culprits {
                parts.placement.penalize(backup, turn.now);
                parts.placement.note_slow(backup, turn);
            }
            self.heads_abandoned += 1;
        }
        match &trouble {
            Trouble::Late(late) => self.hedging.note_hedge(late.len(), waited, turn.now),
            Trouble::Slow(_) => self.slow_heads_left += 1,
            Trouble::Broken | Trouble::Silent(_) | Trouble::DiskFailed(_) => {}
        }
        let backups = self.next_backups(&prompt, parts.placement, turn);
        self.change_head(&backups, true, parts, turn);
    }

    /// Whether a sound head should give way to another, once what was sent to it is saved.
    fn head_is_outdated(&self, parts: &mut Parts, turn: &Turn) -> bool {
        let Some(head) = self.head() else {
            return true;
        };
        if self.stage != Stage::Counts || parts.placement.have_all_disks_failed() {
            return false;
        }
        if let Some(((buffer, start), next)) = head.start().zip(self.unsent.front()) {
            // A head mirrors one buffer, and the log has gone on to the next.
            if buffer != next.buffer {
                return true;
            }
            // A record that has been sent in part is finished first.
            if start + head.sent_bytes() > next.range.start {
                return false;
            }
        }
        // A change holds up writes for two trips to the disks, so those that can wait are spaced
        // out. One that lets writes resume cannot wait.
        let has_rested = turn.now >= self.changed + self.hedging.between_changes();
        if !head.takes_writes() {
            let one_will_do = self.lease.one_backup_will_do(turn.now);
            let found = parts.placement.for_head(&[], one_will_do, turn).len();
            return found == COPIES || has_rested && found > head.backups().count();
        }
        if !has_rested {
            return false;
        }
        let is_eligible = |backup| parts.placement.is_still_eligible(backup);
        parts.segments.has_ready_revision(parts.log) && self.may_publish()
            || !head.backups().all(is_eligible)
            || self.seeks_room_for_removals
            || self.could_be_in_more_racks(head, parts.placement, turn)
    }

    fn could_be_in_more_racks(&self, head: &Head, placement: &mut Placement, turn: &Turn) -> bool {
        let is_new = turn.now < self.changed + self.timing.crowded_head();
        // Without a coordinator the next head would have the same backups.
        if is_new || self.needs_closes(turn.now) {
            return false;
        }
        let backups: Vec<BackupId> = head.backups().collect();
        placement.misplaced(&backups, turn).is_some()
    }

    /// Backups that have just been `prompt` are kept: they are known to work, and are connected.
    fn next_backups(
        &self,
        prompt: &[BackupId],
        placement: &mut Placement,
        turn: &Turn,
    ) -> Vec<BackupId> {
        // With no coordinator the map may name the dead, and a head that failed on one of those
        // could never be left. So a master then stays with the backups that it knows.
        let may_stay =
            |backup: BackupId| backup.is_alive(turn.map) && placement.is_still_eligible(backup);
        match self.head() {
            Some(head) if self.needs_closes(turn.now) && head.backups().all(may_stay) => {
                head.backups().collect()
            }
            _ => placement.for_head(prompt, self.lease.one_backup_will_do(turn.now), turn),
        }
    }

    fn change_head(
        &mut self,
        backups: &[BackupId],
        after_trouble: bool,
        parts: &mut Parts,
        turn: &mut Turn,
    ) {
        let may_publish = self.may_publish();
        self.end_head(parts, turn);
        let ended = self.fence.ended_heads().flat_map(Head::backups);
        let witnesses = Vec::from_iter(ended.chain(backups.iter().copied()));
        self.confirmations.set_witnesses(&witnesses);
        self.seeks_room_for_removals = false;
        (self.stage, self.changed) = (Stage::Opening { after_trouble }, turn.now);
        if backups.is_empty() {
            return;
        }
        self.changes += 1;
        let id = parts.segments.new_id();
        if backups.len() == COPIES && may_publish {
            parts.segments.publish_revisions(id, parts.log);
        }
        let digest = encode(&parts.segments.digest(parts.log));
        let mut head = Head::new((self.log, id), backups, digest, self.timing, turn.now);
        if parts.segments.has_published() {
            head.set_digest_counter(self.counter);
        }
        head.send_renewal(turn.now, turn.out);
        if !head.takes_writes() {
            Mark::ReadOnlyHead.hit();
        }
        self.head = Some(head);
        if Mutant::CloseBeforeOpen.is_on() {
            self.fence.send_closes(turn.now, self.timing, turn.out);
        }
    }

    /// The head joins the log with what is saved. The rest will be appended again (rule: fixed-backups).
    fn end_head(&mut self, parts: &mut Parts, turn: &Turn) {
        let Some(mut head) = self.head.take() else {
            return;
        };
        self.hedging.note_lag(head.usual_lag(turn.now), turn.now);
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
        self.fence.add_ended(head, self.stage == Stage::Counts);
    }

    /// Earlier heads are closed only when recovery can do without them: once the present one is
    /// open, or if that takes no writes, once it counts.
    fn close_ended_heads(&mut self, segments: &mut Segments, turn: &mut Turn) -> Time {
        match (&self.head, self.stage) {
            (Some(head), Stage::Counts) => {
                if self.fence.ended_heads().next().is_some() {
                    (self.confirmations).set_witnesses(&Vec::from_iter(head.backups()));
                }
                for ended in self.fence.finish(turn.out) {
                    if ended.saved().length == 0 {
                        segments.retire(ended.id(), ended.backups().collect(), head.id());
                    }
                }
                Time::NEVER
            }
            (Some(head), Stage::Fencing { .. }) if head.takes_writes() => {
                self.fence.send_closes(turn.now, self.timing, turn.out)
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

    fn hurry_min_open_segment(&mut self, at: Time) {
        if let Stage::Fencing { ask } = &mut self.stage
            && (ask.tries() == 0 || at == Time(0))
        {
            *ask = Retry::at(at.min(ask.due()));
        }
    }

    /// Asks at once if the head cannot count without it, and at leisure if it only lets replicas be
    /// freed.
    fn ask_for_min_open_segment(&mut self, segments: &Segments, turn: &mut Turn) -> Time {
        let recorded = self.fence.min_open_segment();
        let Some(head) = self.head.as_ref().filter(|head| head.id() > recorded) else {
            return Time::NEVER;
        };
        let (ask, backoff) = match &mut self.stage {
            Stage::Fencing { ask } => (ask, self.timing.head_change()),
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

fn failed_disks(head: &Head, placement: &Placement, map: &ClusterMap) -> Option<Trouble> {
    let ineligible = head
        .backups()
        .filter(|it| !placement.is_still_eligible(*it));
    let failed = Vec::from_iter(ineligible.filter(|it| it.is_disk_failed(map)));
    (!failed.is_empty()).then_some(Trouble::DiskFailed(failed))
}
