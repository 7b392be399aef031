//! One head: a segment that is being written to three backups, which never change (rule: fixed-backups).
//!
//! A head mirrors one stretch of one of the log's buffers. When it ends early, the next head simply
//! carries on from there, and nothing moves in memory.

use super::beats::{Beat, Beats};
use super::hedging::Hedging;
use super::jury::Jury;
use super::lateness::{Lateness, Trouble};
use super::lease::Lease;
use bytes::Bytes;
use scatterback_log::{Appended, BufferId};
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Append, Open, ToBackup};
use scatterback_protocol::segment::{SegmentInfo, Spare};
use scatterback_protocol::{Addr, COPIES, LogId, SegmentId, Time, Timing, checksum};
use std::collections::VecDeque;
use std::time::Duration;

pub struct Head {
    log: LogId,
    timing: Timing,
    links: Vec<Link>,
    pub jury: Jury,
    digest: Bytes,
    /// Where its first byte is in memory, once it has one.
    start: Option<(BufferId, usize)>,
    /// The head with all that has been sent to its backups, which may end within a record.
    sent: SegmentInfo,
    /// The part that has been confirmed to clients, or may have been.
    saved: SegmentInfo,
    /// The records that were sent beyond that, each with the head as it is up to there, and with
    /// the store's counter that it relies on.
    in_flight: VecDeque<(Appended, SegmentInfo, u64)>,
    /// The store's counter that further records rely on (rule: store-never-goes-back).
    counter: u64,
    /// The same for the revisions in its digest.
    digest_counter: u64,
    /// The counter that reads and later writes rely on, which its backups need only have heard of.
    read_counter: u64,
    /// Some backup confirms before it syncs.
    may_be_unsynced: bool,
    /// When the last renewal was sent.
    renewed: Time,
    /// None while the master may not rest.
    beats: Option<Beats>,
    pub lateness: Lateness,
    /// For [`Append::earliest`]. An older value only widens an heir's margin.
    pub earliest: Option<u64>,
    is_broken: bool,
}

/// What is known of one backup of the head.
struct Link {
    backup: BackupId,
    /// When the newest request that it has answered was sent. Each request carries that time as its
    /// *ticket*, and the answer brings it back, so the lease is timed by the master's clock alone.
    granted: Time,
    /// When the newest request was sent.
    asked: Time,
    /// How many bytes of records it holds. None until it holds the digest.
    held: Option<u32>,
    is_disk_low: bool,
    takes_removals: bool,
    /// The highest counter of the store that its disk holds.
    counter: u64,
    /// The highest that it has heard of.
    heard: u64,
    has_synced_digest: bool,
    was_told_to_close: bool,
    is_closed: bool,
}

/// What a backup says in a [`ToMaster::Ack`](scatterback_protocol::message::ToMaster::Ack).
#[derive(Clone, Copy)]
pub struct Answer {
    pub ticket: u64,
    pub held: Option<u32>,
    pub is_disk_low: bool,
    pub takes_removals: bool,
    pub write_rate: Option<u32>,
    pub counter: u64,
    pub heard: Option<u64>,
    pub is_unsynced: bool,
}

impl Head {
    /// Nothing is sent until [`send_renewal`](Self::send_renewal).
    pub fn new(
        (log, id): (LogId, SegmentId),
        (backups, spares): (&[BackupId], &[BackupId]),
        digest: Bytes,
        timing: Timing,
        now: Time,
    ) -> Head {
        assert!((1..=COPIES).contains(&backups.len()));
        let link = |&backup| Link {
            backup,
            granted: Time(0),
            asked: Time(0),
            held: None,
            is_disk_low: false,
            takes_removals: false,
            counter: 0,
            heard: 0,
            has_synced_digest: false,
            was_told_to_close: false,
            is_closed: false,
        };
        let empty = SegmentInfo {
            id,
            ..SegmentInfo::default()
        };
        Head {
            log,
            timing,
            links: backups.iter().map(link).collect(),
            jury: Jury::new(id, backups, spares),
            digest,
            start: None,
            sent: empty,
            saved: empty,
            in_flight: VecDeque::new(),
            counter: 0,
            digest_counter: 0,
            read_counter: 0,
            may_be_unsynced: false,
            renewed: now,
            beats: None,
            lateness: Lateness::new(backups, timing, now),
            earliest: None,
            is_broken: false,
        }
    }

    pub fn id(&self) -> SegmentId {
        self.sent.id
    }

    pub fn backups(&self) -> impl Iterator<Item = BackupId> {
        self.links.iter().map(|link| link.backup)
    }

    /// How long a recovery that ends the log here waits after the last grant. Without spares, a lease
    /// has to carry reads past a silent backup until that is replaced.
    pub fn lease(&self) -> Duration {
        match self.jury.has_spares() {
            true => self.timing.short_lease(),
            false => self.timing.lease(),
        }
    }

    /// Those that have not closed it.
    pub fn open_backups(&self) -> impl Iterator<Item = BackupId> {
        let open = self.links.iter().filter(|link| !link.is_closed);
        open.map(|link| link.backup)
    }

    pub fn backup_at(&self, addr: Addr) -> Option<BackupId> {
        self.backups().find(|backup| backup.addr == addr)
    }

    /// All its backups hold its digest.
    pub fn is_open(&self) -> bool {
        self.links.iter().all(|link| link.held.is_some())
    }

    pub fn takes_writes(&self) -> bool {
        self.links.len() == COPIES || Mutant::WriteWithFewBackups.is_on()
    }

    /// How many copies of its digest a loss of power everywhere would leave.
    pub fn synced_digests(&self) -> usize {
        self.links.iter().filter(|it| it.has_synced_digest).count()
    }

    /// Has its backups put this counter on their disks even if no record comes.
    pub fn set_digest_counter(&mut self, counter: u64) {
        self.digest_counter = counter;
    }

    /// The counter for which the revisions in its digest wait.
    pub fn digest_counter_awaited(&self) -> Option<u64> {
        self.if_lacking(self.digest_counter)
    }

    /// Has renewals tell its backups of this counter.
    pub fn set_read_counter(&mut self, counter: u64) {
        self.read_counter = counter;
    }

    /// Whether two of its backups, or its only one, have heard of this counter. The master makes
    /// the third machine.
    pub fn has_heard(&self, counter: u64) -> bool {
        let heard = self.links.iter().filter(|link| link.heard >= counter);
        heard.count() >= self.links.len().min(COPIES - 1)
    }

    /// Whether this answer is the first of a backup that has yet to hear of the counter.
    pub fn is_first_without(&self, from: Addr, answer: Answer, counter: u64) -> bool {
        let is_new = |link: &Link| link.backup.addr == from && link.granted == Time(0);
        let heard = answer.heard.unwrap_or(answer.counter);
        heard < counter && self.links.iter().any(is_new)
    }

    /// Whether all its backups have answered, and sync what they confirm.
    pub fn is_known_to_sync(&self) -> bool {
        self.is_open() && self.takes_writes() && !self.may_be_unsynced
    }

    /// Whether a loss of power everywhere could take some of its saved records.
    pub fn may_lose_records(&self) -> bool {
        let is_closed = self.links.iter().any(|link| link.is_closed);
        self.may_be_unsynced && self.saved.length > 0 && !is_closed
    }

    /// The records that are sent from now on are saved only when all backups hold this counter.
    pub fn rely_on(&mut self, counter: u64) {
        self.counter = self.counter.max(counter);
    }

    /// The same for those that have been sent already.
    pub fn rely_wholly_on(&mut self, counter: u64, now: Time, out: &mut Outbox) {
        self.rely_on(counter);
        (self.in_flight.iter_mut()).for_each(|(.., relied)| *relied = counter.max(*relied));
        if self.counter_awaited().is_some() {
            self.lateness.restart_wait(now);
            self.send_renewal(now, out);
        }
    }

    /// The counter for which some record waits.
    pub fn counter_awaited(&self) -> Option<u64> {
        let &(.., counter) = self.in_flight.back()?;
        self.if_lacking(counter)
    }

    fn if_lacking(&self, counter: u64) -> Option<u64> {
        let is_lacking = self.links.iter().any(|link| link.counter < counter);
        is_lacking.then_some(counter)
    }

    pub fn is_disk_low(&self) -> bool {
        self.links.iter().any(|link| link.is_disk_low)
    }

    /// Whether no backup has said that it lacks the room even for writes that only remove data.
    pub fn takes_removals(&self) -> bool {
        self.links.iter().all(Link::has_room_for_removals)
    }

    /// The backups that have not said so.
    pub fn backups_for_removals(&self) -> Vec<BackupId> {
        self.those(Link::has_room_for_removals)
    }

    pub fn lateness(&self) -> &Lateness {
        &self.lateness
    }

    pub fn start(&self) -> Option<(BufferId, usize)> {
        self.start
    }

    pub fn saved(&self) -> SegmentInfo {
        self.saved
    }

    pub fn sent_bytes(&self) -> usize {
        self.sent.length as usize
    }

    /// All that was sent to it is saved.
    pub fn is_drained(&self) -> bool {
        self.sent == self.saved
    }

    /// The bytes that have been sent, and that some backup does not hold yet.
    pub fn unconfirmed_bytes(&self) -> usize {
        let held = self.links.iter().map(|link| link.held).min().flatten();
        (self.sent.length - held.unwrap_or(0)) as usize
    }

    /// When the newest request was sent that all its backups have answered, apart from those that
    /// have closed it.
    pub fn granted(&self) -> Time {
        let open = self.links.iter().filter(|link| !link.is_closed);
        open.map(|link| link.granted).fold(Time::NEVER, Time::min)
    }

    /// Sends the next part of these records, at most so many bytes. Returns whether that was the
    /// last of it.
    pub fn append(
        &mut self,
        (appended, records): (&Appended, &[u8]),
        bytes_max: usize,
        now: Time,
        out: &mut Outbox,
    ) -> bool {
        assert!(
            self.is_open(),
            "data shows that all three opened (rule: proof-of-end)"
        );
        let (buffer, start) = *self
            .start
            .get_or_insert((appended.buffer, appended.range.start));
        assert_eq!(buffer, appended.buffer, "a head mirrors one buffer");
        let rest = &records[start + self.sent.length as usize - appended.range.start..];
        let (part, is_partial) = (&rest[..rest.len().min(bytes_max)], rest.len() > bytes_max);
        self.sent.length += part.len() as u32;
        self.sent.checksum = checksum::extend(self.sent.checksum, part);
        if !is_partial {
            self.sent.highest_seq = appended.last_seq;
            self.in_flight
                .push_back((appended.clone(), self.sent, self.counter));
        }
        self.lateness.note_sent(self.sent.length, now);
        let append = Append {
            log: self.log,
            segment: self.sent,
            ticket: now.0,
            records: Bytes::copy_from_slice(part),
            is_partial,
            counter: self.counter_awaited(),
            respite_ms: None,
            is_beat: None,
            earliest: self.earliest,
        };
        for (place, link) in self.links.iter().enumerate() {
            let append = Append {
                respite_ms: self.respite_ms(place),
                ..append.clone()
            };
            out.send(link.backup.addr, ToBackup::Append(append));
        }
        self.note_asked_all(now);
        !is_partial
    }

    /// How long this answer took, if it is the first to its request.
    pub fn round_trip(&self, from: Addr, answer: Answer, now: Time) -> Option<Duration> {
        let link = self.links.iter().find(|link| link.backup.addr == from)?;
        (Time(answer.ticket) > link.granted).then(|| now - Time(answer.ticket))
    }

    /// Whether this answer says that its backup holds more than was known.
    pub fn is_progress(&self, from: Addr, answer: Answer) -> bool {
        let mut links = self.links.iter();
        links.any(|link| link.backup.addr == from && answer.held > link.held)
    }

    pub fn acked(&mut self, from: Addr, answer: Answer, now: Time) {
        let Some(link) = self.links.iter_mut().find(|link| link.backup.addr == from) else {
            return;
        };
        (link.is_disk_low, link.takes_removals) = (answer.is_disk_low, answer.takes_removals);
        link.counter = link.counter.max(answer.counter);
        link.heard = (link.heard.max(link.counter)).max(answer.heard.unwrap_or(0));
        link.has_synced_digest |= answer.held.is_some() && !answer.is_unsynced;
        self.may_be_unsynced |= answer.is_unsynced;
        link.granted = link.granted.max(Time(answer.ticket).min(now));
        self.jury.acked(from, link.granted);
        (self.lateness).note_answer(from, answer, link.granted < self.renewed, now);
        if answer.held <= link.held || answer.held > Some(self.sent.length) {
            return;
        }
        link.held = answer.held;
        self.lateness.note_held(from, answer.held, now)
    }

    /// Moves `saved` over what all three backups hold, and says whether it moved.
    pub fn confirm(&mut self) -> bool {
        let all_hold = |(_, segment, counter): &mut (Appended, SegmentInfo, u64)| {
            let lacks = |link: &&Link| link.held < Some(segment.length) || link.counter < *counter;
            let lacking = self.links.iter().filter(lacks).count();
            lacking == 0 || (lacking == 1 && Mutant::OkAfterTwoBackups.is_on())
        };
        let before = self.saved;
        while let Some((_, segment, _)) = self.in_flight.pop_front_if(all_hold) {
            assert!(self.takes_writes(), "OK means three backups");
            self.saved = segment;
        }
        self.saved != before
    }

    /// One of its backups is gone or has refused.
    pub fn mark_broken(&mut self) {
        self.is_broken = true;
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// What is wrong with it, or else when to look again. There is no hurry unless `writes_wait`.
    pub fn trouble(
        &self,
        hedging: &Hedging,
        writes_wait: bool,
        now: Time,
    ) -> Result<Trouble, Time> {
        if self.is_broken {
            return Ok(Trouble::Broken);
        }
        // Spares keep the lease going, so there is time to find out whether anybody else answers.
        let silence_max = hedging.wait_for_renewal(now)
            * (1 + u32::from(self.jury.has_spares() && self.is_open()));
        (self.lateness).trouble(
            hedging,
            (writes_wait, self.lack_counter()),
            silence_max,
            now,
        )
    }

    pub fn trial_due(&self, hedging: &Hedging, writes_wait: bool, now: Time) -> Time {
        (self.lateness).trial_due(hedging, (writes_wait, self.lack_counter().len()), now)
    }

    /// Has these nodes show how quick they would be as backups.
    pub fn send_trials(&mut self, nodes: &[BackupId], now: Time, out: &mut Outbox) {
        self.lateness.note_trials(nodes, now);
        for node in nodes {
            let question = Confirm {
                log: self.log,
                incarnation: node.incarnation,
                ticket: now.0,
                is_datagram: false,
                brief: None,
                is_trial: true,
            };
            out.send(node.addr, ToBackup::Confirm(question));
        }
    }

    fn lack_counter(&self) -> Vec<BackupId> {
        let counter = self.counter_awaited().unwrap_or(0);
        self.those(|link| link.counter < counter)
    }

    /// An interval after the last renewal or answered append, or after the master's rest has ended.
    pub fn renewal_due(&self, lease: &Lease) -> Time {
        let last = self.granted().max(self.renewed);
        // Until there are beats, nothing else shows the backups that the master is there.
        self.beat_due().map_or(last, |_| lease.calm_until(last)) + self.timing.renewal()
    }

    pub fn allow_rest(&mut self, interval: Duration) {
        if self.links.len() == COPIES {
            (self.beats).get_or_insert(Beats::new(interval, self.timing));
        }
    }

    /// When the next beat is due, if the backups expect beats.
    pub fn beat_due(&self) -> Option<Time> {
        self.beats.as_ref()?.due()
    }

    /// Its backups have answered every request, and there is nothing to tell them or to hear of their disks.
    pub fn is_settled(&self) -> bool {
        let owes_nothing = |it: &Link| {
            it.granted >= it.asked && it.heard >= self.read_counter && it.has_synced_digest
        };
        self.links.iter().all(owes_nothing)
            && self.is_drained()
            && self.digest_counter_awaited().is_none()
            && !self.is_broken
    }

    pub fn send_beat(&mut self, now: Time, out: &mut Outbox) {
        let Some(Beat { place, is_renewal }) = self.beats.as_mut().map(|it| it.take(now)) else {
            return;
        };
        let link = &self.links[place];
        out.send(
            link.backup.addr,
            self.renewal(link, (COPIES - 1, !is_renewal), now),
        );
        if is_renewal {
            self.links[place].asked = now;
        }
    }

    pub fn send_renewal(&mut self, now: Time, out: &mut Outbox) {
        self.renewed = now;
        let links = self.links.iter().enumerate();
        for (place, link) in links.filter(|(_, it)| !it.is_closed) {
            out.send(link.backup.addr, self.renewal(link, (place, false), now));
        }
        self.note_asked_all(now);
        self.lateness.note_renewal(now);
    }

    fn note_asked_all(&mut self, now: Time) {
        self.links.iter_mut().for_each(|it| it.asked = now);
        if self.is_open() {
            self.beats.iter_mut().for_each(|it| it.restart(now));
        }
    }

    fn respite_ms(&self, place: usize) -> Option<u32> {
        self.beats.as_ref()?.respite_ms(place)
    }

    /// The backup is to expect its next request as one in that `place` would.
    fn renewal(&self, link: &Link, (place, is_beat): (usize, bool), now: Time) -> ToBackup {
        let spare = |it: BackupId| Spare {
            node: it.node,
            incarnation: it.incarnation,
        };
        // A backup that has yet to answer may have missed the open, for not having joined yet.
        if link.held.is_none() && link.granted == Time(0) {
            return ToBackup::Open(Open {
                log: self.log,
                segment: self.id(),
                incarnation: link.backup.incarnation,
                backups: self.backups().map(|backup| backup.node).collect(),
                spares: self.jury.spares().map(spare).collect(),
                lease: self.lease(),
                ticket: now.0,
                digest: self.digest.clone(),
            });
        }
        ToBackup::Append(Append {
            log: self.log,
            segment: self.sent,
            ticket: now.0,
            records: Bytes::new(),
            is_partial: false,
            counter: (self.counter_awaited().max(self.digest_counter_awaited()))
                .max(Some(self.read_counter).filter(|&it| it > link.heard)),
            respite_ms: self.respite_ms(place),
            is_beat: is_beat.then_some(true),
            earliest: self.earliest,
        })
    }

    /// Ends it at what is saved, and returns the whole records beyond that, which the next head
    /// must have (rule: fixed-backups).
    pub fn end(&mut self) -> VecDeque<Appended> {
        if Mutant::KeepUnsavedTail.is_on()
            && let Some((_, sent, _)) = self.in_flight.drain(..).next_back()
        {
            self.saved = sent;
        }
        self.sent = self.saved;
        self.in_flight.drain(..).map(|(it, ..)| it).collect()
    }

    /// Tells the backups that have not closed it yet to do so. One that has never answered may have
    /// missed the open, which renewals repeat, and is left out. The last call tells only those.
    pub fn send_close(&mut self, is_last: bool, out: &mut Outbox) {
        assert!(self.is_drained(), "it has ended");
        let is_due = |link: &&mut Link| match is_last {
            true => !link.was_told_to_close,
            false => !link.is_closed && link.granted > Time(0),
        };
        for link in self.links.iter_mut().filter(is_due) {
            let (log, segment) = (self.log, self.saved);
            link.was_told_to_close = true;
            out.send(link.backup.addr, ToBackup::Close { log, segment });
        }
    }

    pub fn closed(&mut self, from: Addr) {
        let links = self.links.iter_mut();
        links.for_each(|link| link.is_closed |= link.backup.addr == from);
        self.jury.closed(from);
    }

    /// Whether this backup is one of its own, and has not closed it.
    pub fn awaits_close_by(&self, addr: Addr) -> bool {
        let mut open = self.links.iter().filter(|link| !link.is_closed);
        open.any(|link| link.backup.addr == addr)
    }

    fn those(&self, chosen: impl Fn(&Link) -> bool) -> Vec<BackupId> {
        let links = self.links.iter().filter(|link| chosen(link));
        links.map(|link| link.backup).collect()
    }
}

impl Link {
    fn has_room_for_removals(&self) -> bool {
        !self.is_disk_low || self.takes_removals
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use scatterback_protocol::{NodeId, Seq};

    pub fn at(ms: u32) -> Time {
        Time(0) + Duration::from_millis(ms.into())
    }

    pub fn backup(number: u8) -> BackupId {
        BackupId {
            node: NodeId(number.into()),
            incarnation: LogId(number.into()),
            addr: ([10, 0, 0, number], 1).into(),
        }
    }

    pub fn answer(ticket: Time, held: u32) -> Answer {
        Answer {
            heard: None,
            ticket: ticket.0,
            held: Some(held),
            is_disk_low: false,
            takes_removals: false,
            write_rate: None,
            counter: u64::MAX,
            is_unsynced: false,
        }
    }

    /// Its backups are 0, 1 and 2, which all opened it after a millisecond.
    pub fn open_head(id: u64) -> Head {
        let (name, backups) = ((LogId(9), SegmentId(id)), [0, 1, 2].map(backup));
        let mut head = Head::new(
            name,
            (&backups, &[]),
            Bytes::new(),
            Timing::default(),
            at(1),
        );
        for backup in backups {
            head.acked(backup.addr, answer(at(1), 0), at(2));
        }
        head
    }

    fn append(head: &mut Head, length: usize, bytes_max: usize, now: Time) -> bool {
        let appended = Appended {
            buffer: BufferId(0),
            range: 0..length,
            last_seq: Seq(1),
        };
        let records = (&appended, &vec![7; length][..]);
        head.append(records, bytes_max, now, &mut Outbox::default())
    }

    #[test]
    fn a_record_in_parts_is_saved_only_when_all_three_hold_all_of_it() {
        let mut head = open_head(1);
        assert!(!append(&mut head, 150, 100, at(3)) && append(&mut head, 150, 100, at(3)));
        for (number, held) in [(0, 150), (1, 150), (2, 100)] {
            head.acked(backup(number).addr, answer(at(3), held), at(4));
        }
        assert!(!head.confirm() && head.unconfirmed_bytes() == 50);
        head.acked(backup(2).addr, answer(at(3), 150), at(5));
        assert!(head.confirm() && head.is_drained());
    }

    #[test]
    fn a_slow_disk_matters_only_beside_a_fast_one_and_when_there_is_much_to_write() {
        let (mut head, bearable) = (open_head(1), Duration::from_millis(5));
        let report = |head: &mut Head, number, write_rate| {
            let answer = Answer {
                write_rate: Some(write_rate),
                ..answer(at(1), 0)
            };
            head.acked(backup(number).addr, answer, at(3));
        };
        report(&mut head, 0, 3_000_000);
        report(&mut head, 1, 3_000_000);
        assert_eq!(head.lateness.slow_backups(10_000, bearable), []);
        assert_eq!(
            head.lateness.slow_backups(20_000, bearable),
            [0, 1].map(backup)
        );
        report(&mut head, 2, 10_000_000);
        assert_eq!(head.lateness.slow_backups(1 << 20, bearable), []);
    }

    #[test]
    fn waiting_for_a_repeat_of_the_open_is_no_lag() {
        let (name, backups) = ((LogId(9), SegmentId(1)), [0, 1, 2].map(backup));
        for (ticket, lag_ms) in [(at(1), 39), (at(40), 0)] {
            let mut head = Head::new(
                name,
                (&backups, &[]),
                Bytes::new(),
                Timing::default(),
                at(1),
            );
            head.acked(backups[0].addr, answer(at(1), 0), at(2));
            for backup in &backups[1..] {
                head.acked(backup.addr, answer(ticket, 0), at(41));
            }
            assert_eq!(head.lateness.usual_lag(at(41)).as_millis(), lag_ms);
        }
    }

    /// These nodes are given a trial at one time, and pass it at another.
    fn pass(head: &mut Head, numbers: &[u8], began: u32, now: u32) {
        for node in numbers.iter().copied().map(backup) {
            head.send_trials(&[node], at(began), &mut Outbox::default());
            head.lateness
                .note_passed(node.incarnation, at(began), at(now));
        }
    }

    /// A write is sent at 50 s, and so many backups confirm it after this time.
    fn waiting(prompt: u8, trip_ms: u32) -> (Head, Hedging) {
        let mut head = open_head(1);
        append(&mut head, 10, 10, at(50_000));
        for number in 0..prompt {
            head.acked(
                backup(number).addr,
                answer(at(50_000), 10),
                at(50_000 + trip_ms),
            );
        }
        (head, Hedging::new(Timing::default(), at(0)))
    }

    #[test]
    fn a_backup_is_given_many_trips_if_even_its_successor_is_slow() {
        let (mut head, hedging) = waiting(2, 150);
        pass(&mut head, &[3], 50_305, 50_455);
        assert_eq!(head.trouble(&hedging, true, at(50_455)), Err(at(52_540)));
    }

    #[test]
    fn a_passing_delay_does_not_make_writes_wait_long_for_a_hung_disk() {
        let (mut head, hedging) = waiting(2, 400);
        assert_eq!(head.trial_due(&hedging, true, at(50_400)), at(50_805));
        pass(&mut head, &[3], 50_805, 50_806);
        let late = Ok(Trouble::Late(vec![backup(2)]));
        assert_eq!(head.trouble(&hedging, true, at(50_806)), late);
    }

    #[test]
    fn all_backups_are_left_only_once_two_other_disks_have_proven_quicker() {
        let (mut head, hedging) = waiting(0, 0);
        pass(&mut head, &[3], 50_007, 50_008);
        assert_eq!(head.trouble(&hedging, true, at(60_000)), Err(Time::NEVER));
        pass(&mut head, &[4], 50_007, 50_008);
        let late = Ok(Trouble::Late([0, 1, 2].map(backup).into()));
        assert_eq!(head.trouble(&hedging, true, at(50_008)), late);
    }

    /// All three confirm the write within 2 ms, and two of them the counter within 4 ms.
    #[test]
    fn a_write_does_not_wait_long_for_one_disk_that_hangs_before_it_holds_a_counter() {
        let (mut head, hedging) = (open_head(1), Hedging::new(Timing::default(), at(0)));
        head.links.iter_mut().for_each(|link| link.counter = 0);
        head.rely_on(1);
        append(&mut head, 10, 10, at(50_000));
        for (backups, counter, now) in [(0..3, 0, 50_002), (0..2, 1, 50_004)] {
            let answer = Answer {
                counter,
                ..answer(at(50_000), 10)
            };
            for number in backups {
                head.acked(backup(number).addr, answer, at(now));
            }
        }
        assert!(!head.confirm());
        assert_eq!(head.trial_due(&hedging, true, at(50_004)), at(50_011));
        pass(&mut head, &[3], 50_011, 50_013);
        let late = Ok(Trouble::Late(vec![backup(2)]));
        assert_eq!(head.trouble(&hedging, true, at(50_013)), late);
    }

    #[test]
    fn a_backup_is_late_only_by_comparison_with_the_others() {
        let (mut head, hedging) = waiting(2, 2);
        // It gets the 2 ms that the others took, and 5 more.
        assert_eq!(head.trial_due(&hedging, true, at(50_008)), at(50_009));
        pass(&mut head, &[3], 40_000, 40_001);
        assert!(head.trouble(&hedging, true, at(50_500)).is_err());
        pass(&mut head, &[3], 50_009, 50_011);
        let late = Trouble::Late(vec![backup(2)]);
        assert_eq!(head.trouble(&hedging, true, at(50_011)), Ok(late));
        assert_eq!((head.end().len(), head.saved().length), (1, 0));
    }
}
