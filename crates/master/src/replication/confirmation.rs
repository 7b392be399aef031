//! Shows that no other node had answered for this master's slots when some reads arrived
//! (rule: wait-out-the-lease).
//!
//! The master asks its backups, by datagram, whether they have sealed its log. If three jurors have
//! not, no clock comes into it. So when a backup is late, the spares are asked too. Each question to a
//! jury with spares also renews the lease, which is then short.
//!
//! A head without spares needs the word of all its backups, since a recovery may have sealed only one.
//!
//! Any answer to an open, an append or a renewal says as much. A backup from which no datagram has
//! come is also asked over its connection, which gets through any firewall that replication does.

use super::head::Head;
use super::line::Line;
use super::pauses::{Pauses, Sample};
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::{Brief, Confirm};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::{Addr, Backoff, COPIES, LogId, Retry, SegmentId, Time, Timing};
use std::time::Duration;

pub struct Confirmations {
    log: LogId,
    timing: Timing,
    /// The newest ticket that is confirmed, and the newest that a request waits for.
    confirmed: Time,
    wanted: Time,
    /// How long the quickest backup last took, so that a busy cluster gets no needless repeats.
    trip: Duration,
    again: Retry,
    /// The jurors of the head, and of those that are being closed.
    witnesses: Vec<Witness>,
    /// There is only one such head, and it has three backups.
    needs_any_three: bool,
    /// One of those heads has spares.
    has_spares: bool,
    /// The newest head with which a recovery could do without the earlier ones.
    open_head: SegmentId,
    /// From then on, the spares of earlier heads are told of it.
    notices_at: Time,
    answers: Answers,
    pub pauses: Pauses,
    /// No question is repeated sooner.
    pub least_patience: Duration,
}

/// How many questions the backups have answered, and how.
#[derive(Clone, Copy, Debug, Default)]
pub struct Answers {
    pub by_datagram: u64,
    pub by_connection: u64,
}

struct Witness {
    backup: BackupId,
    line: Line,
    clock: Option<Sample>,
    /// It has had to be asked again, and has not caught up since.
    is_late: bool,
    /// It is a backup of one of the heads.
    is_backup: bool,
    /// The newest of them of which it is a spare, or 0.
    spare_of: SegmentId,
    /// The newest open head that it is known to have been told of, and when to tell it again.
    told: SegmentId,
    tell: Retry,
}

/// A backup had not sealed the log when it had got this ticket, and its clock showed this.
#[derive(Clone, Copy)]
pub struct Testimony {
    pub incarnation: LogId,
    pub ticket: Time,
    pub reading: Option<Time>,
    pub is_datagram: bool,
    pub brief: Option<Brief>,
}

impl Confirmations {
    pub fn new(log: LogId, timing: Timing) -> Confirmations {
        Confirmations {
            log,
            timing,
            confirmed: Time(0),
            wanted: Time(0),
            trip: Duration::ZERO,
            again: Retry::NEVER,
            witnesses: Vec::new(),
            needs_any_three: false,
            has_spares: false,
            open_head: SegmentId(0),
            notices_at: Time(0),
            answers: Answers::default(),
            pauses: Pauses::default(),
            least_patience: Duration::ZERO,
        }
    }

    pub fn confirmed(&self) -> Time {
        if Mutant::RestoreWithoutLease.is_on() {
            return Time::NEVER;
        }
        self.confirmed
    }

    pub fn answers(&self) -> Answers {
        self.answers
    }

    pub fn want(&mut self, ticket: Time) {
        self.wanted = self.wanted.max(ticket);
    }

    pub fn is_waiting(&self) -> bool {
        self.wanted > self.confirmed
    }

    /// Whether the answer that this juror has just given may confirm something, or lets it be asked again.
    pub fn is_news(&self, juror: LogId) -> bool {
        let ahead = (self.witnesses.iter()).filter(|it| it.line.answered > self.confirmed);
        let is_held_back =
            |it: &Witness| it.backup.incarnation == juror && it.line.is_held_back(self.wanted);
        !self.needs_any_three || ahead.count() >= COPIES || self.witnesses.iter().any(is_held_back)
    }

    pub fn put_off_notices(&mut self, until: Time) {
        self.notices_at = until;
    }

    /// Has the spares asked if some backups answer renewals, and others have missed two since the master's rest.
    pub fn rescue_lease(&mut self, excused: Time, now: Time) {
        let stalls_at = self.confirmed.max(excused) + self.timing.renewal() * 3 / 2;
        if self.has_spares
            && (self.witnesses.iter()).any(|it| it.is_backup && it.line.answered >= stalls_at)
        {
            self.want(now);
        }
    }

    /// A new head's jury has not heard the answers so far.
    pub fn ask_anew(&mut self, now: Time) {
        if self.has_spares && self.wanted > self.confirmed {
            self.want(now);
        }
    }

    pub fn trip(&self) -> Duration {
        self.trip
    }

    pub fn has_spares(&self) -> bool {
        self.has_spares
    }

    /// These are all the heads that a recovery could take for the end, the oldest first.
    pub fn set_heads<'a>(&mut self, heads: impl Iterator<Item = &'a Head>) {
        let mut earlier = std::mem::take(&mut self.witnesses);
        (earlier.iter_mut()).for_each(|it| (it.is_backup, it.spare_of) = (false, SegmentId(0)));
        // A firewall that passes some datagrams probably passes all.
        let answers_datagrams = earlier.iter().any(|it| it.line.answers_datagrams);
        for (place, head) in heads.enumerate() {
            self.needs_any_three = place == 0 && head.takes_writes();
            for juror in head.jury.all() {
                let take =
                    |all: &mut Vec<Witness>| all.extract_if(.., |it| it.backup == juror).next();
                let known = take(&mut self.witnesses).or_else(|| take(&mut earlier));
                let mut it = known.unwrap_or_else(|| {
                    let mut new = Witness::new(juror);
                    new.line.answers_datagrams = answers_datagrams;
                    new
                });
                match head.backups().any(|it| it == juror) {
                    true => it.is_backup = true,
                    false => it.spare_of = head.id(),
                }
                self.witnesses.push(it);
            }
        }
        self.has_spares = self.witnesses.iter().any(|it| it.spare_of > SegmentId(0));
    }

    /// A recovery can do without the heads before this one, so their spares may give them up.
    pub fn set_open_head(&mut self, id: SegmentId) {
        if std::mem::replace(&mut self.open_head, id) != id {
            (self.witnesses.iter_mut()).for_each(|it| it.tell.hurry(Time(0)));
        }
    }

    /// The spares that have left a brief unanswered more than so many times.
    pub fn silent_spares(&self, times: u32) -> impl Iterator<Item = BackupId> {
        let silent = (self.witnesses.iter()).filter(move |it| it.tell.tries() > times + 1);
        silent.map(|it| it.backup)
    }

    /// A spare is sent nothing while all is well, so this has it show that it is still there.
    pub fn disconnected(&mut self, peer: Addr) {
        let witnesses = self.witnesses.iter_mut();
        (witnesses.filter(|it| it.backup.addr == peer)).for_each(|it| it.told = SegmentId(0));
    }

    pub fn hear(&mut self, testimony: Testimony, now: Time) {
        let is_first = self
            .witnesses
            .iter()
            .all(|it| it.line.answered < testimony.ticket);
        if testimony.is_datagram && is_first {
            self.trip = now - testimony.ticket;
        }
        let mut witnesses = self.witnesses.iter_mut();
        let Some(it) = witnesses.find(|it| it.backup.incarnation == testimony.incarnation) else {
            return;
        };
        if testimony.is_datagram {
            self.answers.by_datagram += 1;
        } else if testimony.ticket == it.line.asked_by_connection {
            self.answers.by_connection += 1;
        }
        let ticket = testimony.ticket.min(now);
        (it.line).hear(ticket, testimony.is_datagram, self.timing, now);
        it.is_late &= it.line.answered <= self.confirmed && it.line.answered < it.line.asked;
        if let Some(reading) = testimony.reading {
            (self.pauses).note(&mut it.clock, (testimony.ticket, reading), now);
        }
        if let Some(brief) = testimony.brief {
            it.told = it.told.max(brief.open_head);
            if it.told >= self.open_head {
                it.tell = Retry::default();
            }
        }
    }

    /// `provers` are all the backups that could prove the log's end, if the master knows them all.
    /// With spares, every answer has gone into the time that is `granted` already.
    pub fn count(&mut self, provers: Option<impl Iterator<Item = BackupId>>, granted: Time) {
        let before = self.confirmed;
        self.confirmed = before.max(granted);
        if self.confirmed < self.wanted && !self.has_spares {
            let answered = |backup| {
                let witness = self.witnesses.iter().find(|it| it.backup == backup);
                witness.map_or(Time(0), |it| it.line.answered)
            };
            let answers = provers.into_iter().flatten().map(answered);
            let by_all = match Mutant::ConfirmByOneBackup.is_on() {
                true => answers.max(),
                false => answers.min(),
            };
            self.confirmed = self.confirmed.max(by_all.unwrap_or_default());
        }
        if self.confirmed > before {
            self.again = Retry::NEVER;
        }
    }

    /// Tells the spares of the open head, and returns when to be called again.
    pub fn tell_spares(&mut self, now: Time, out: &mut Outbox) -> Time {
        let (question, mut due) = (self.question(now), Time::NEVER);
        let is_untold = |it: &&mut Witness| it.spare_of > SegmentId(0) && it.told < self.open_head;
        for it in self.witnesses.iter_mut().filter(is_untold) {
            if it.spare_of < self.open_head && now < self.notices_at {
                due = due.min(self.notices_at);
            } else if it.spare_of <= self.open_head {
                // Every question has the brief too.
                if it.tell.fire(now, self.timing.briefing())
                    && it.line.asked.max(it.line.asked_by_connection) < now
                {
                    it.line.asked_by_connection = now;
                    out.send(it.backup.addr, question(it, false));
                }
                due = due.min(it.tell.due());
            }
        }
        due
    }

    fn question(&self, now: Time) -> impl Fn(&Witness, bool) -> ToBackup + use<> {
        let (log, open_head) = (self.log, self.open_head);
        let lease = self.has_spares.then(|| self.timing.short_lease());
        move |it, is_datagram| {
            ToBackup::Confirm(Confirm {
                log,
                incarnation: it.backup.incarnation,
                ticket: now.0,
                is_datagram,
                is_trial: false,
                brief: lease.map(|lease| Brief {
                    open_head,
                    spare_of: it.spare_of,
                    lease,
                }),
            })
        }
    }

    /// How long the answers may take. One juror that was slow says nothing about the next, but two say
    /// that the network or the processors are overloaded.
    pub fn usual_trip(&self, now: Time) -> Duration {
        let (mut slowest, mut second) = (Duration::ZERO, self.trip);
        for trip in (self.witnesses.iter()).map(|it| it.line.trip(self.timing, now)) {
            (slowest, second) = (slowest.max(trip), second.max(slowest.min(trip)));
        }
        second.min(self.timing.silence())
    }

    /// When a question is first repeated.
    fn patience(&self, now: Time) -> Duration {
        let patience = self.usual_trip(now) * 2;
        (patience.clamp(self.timing.confirmation(), self.timing.silence())).max(self.least_patience)
    }

    /// The same, if all of these answer datagrams in time.
    pub fn patience_for_datagrams(&self, asked: [BackupId; COPIES], now: Time) -> Option<Duration> {
        let mut backups = self
            .witnesses
            .iter()
            .filter(|it| asked.contains(&it.backup));
        (backups.all(|it| it.line.answers_datagrams && !it.is_late)).then(|| self.patience(now))
    }

    /// Asks those that have yet to be asked, and returns when to be called again.
    pub fn ask(&mut self, now: Time, out: &mut Outbox) -> Time {
        let wanted = self.wanted;
        if wanted <= self.confirmed {
            return Time::NEVER;
        } else if now < wanted {
            return wanted;
        }
        let first = self.patience(now);
        let longest = first.max(self.timing.renewal());
        let is_repeat = self.again.fire(now, Backoff { first, longest });
        let repeat = is_repeat.then(|| self.again.tries());
        if self.again == Retry::NEVER {
            self.again = Retry::at(now + first);
        }
        let question = self.question(now);
        // Spares are of no use until some backup has answered, and would only add to an overload.
        let is_ahead = |it: &Witness| it.line.answered > self.confirmed;
        if is_repeat && self.witnesses.iter().any(|it| it.is_backup && is_ahead(it)) {
            (self.witnesses.iter_mut()).for_each(|it| it.is_late |= !is_ahead(it));
        }
        let needs_spares = self.witnesses.iter().any(|it| it.is_backup && it.is_late);
        let is_due =
            |it: &&mut Witness| it.line.answered < wanted && (it.is_backup || needs_spares);
        for it in self.witnesses.iter_mut().filter(is_due) {
            let is_spared = it.is_late && self.has_spares;
            let ways = it.line.ask(wanted, (repeat, is_spared), self.timing, now);
            if ways.datagram {
                out.send(it.backup.addr, question(it, true));
            }
            if ways.connection {
                out.send(it.backup.addr, question(it, false));
            }
        }
        self.again.due()
    }
}

impl Witness {
    fn new(backup: BackupId) -> Witness {
        Witness {
            backup,
            line: Line::default(),
            clock: None,
            is_late: false,
            is_backup: false,
            spare_of: SegmentId(0),
            told: SegmentId(0),
            tell: Retry::default(),
        }
    }
}
