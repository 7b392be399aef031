//! Shows that no other node had answered for this master's slots when some reads arrived
//! (rule: wait-out-the-lease).
//!
//! The master asks its backups, by datagram, whether they have sealed its log. If none that could
//! prove the log's end has, no clock comes into it. If one is late, the clocks of two others may show
//! that its last grant still runs. So a silent backup holds up reads no sooner than the lease ends.
//!
//! Any answer to an open, an append or a renewal says as much. A backup from which no datagram has
//! come is also asked over its connection, which gets through any firewall that replication does.

use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::{Confirm, Grant, OtherClock};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::{Addr, Backoff, LogId, Retry, Time, Timing};
use std::time::Duration;

/// With so many, a stale read takes three machines whose clocks stand still together.
const CLOCKS_MIN: usize = 2;

pub struct Confirmations {
    log: LogId,
    timing: Timing,
    trusts_clocks: bool,
    /// The newest ticket that is confirmed, and the newest that a request waits for.
    confirmed: Time,
    wanted: Time,
    /// How long the quickest backup last took, so that a busy cluster gets no needless repeats.
    trip: Duration,
    again: Retry,
    /// The backups of the head, and of those that are being closed.
    witnesses: Vec<Witness>,
    answers: Answers,
}

/// How many questions the backups have answered, and how.
#[derive(Clone, Copy, Debug, Default)]
pub struct Answers {
    pub by_datagram: u64,
    pub by_connection: u64,
}

struct Witness {
    backup: BackupId,
    /// The newest tickets that it was sent in a datagram and over its connection, and has answered.
    asked: Time,
    asked_by_connection: Time,
    answered: Time,
    /// What its clock showed when it last answered. Release 0.1 does not say.
    reading: Option<Time>,
    clock: OtherClock,
    /// A ticket that another has answered and it has not, and when that makes it late.
    behind: Option<(Time, Time)>,
    answers_datagrams: bool,
}

/// A backup had not sealed the log when it had got this ticket, and its clock showed this.
#[derive(Clone, Copy)]
pub struct Testimony {
    pub incarnation: LogId,
    pub ticket: Time,
    pub reading: Option<Time>,
    pub is_datagram: bool,
}

impl Confirmations {
    pub fn new(log: LogId, timing: Timing, trusts_clocks: bool) -> Confirmations {
        Confirmations {
            log,
            timing,
            trusts_clocks,
            confirmed: Time(0),
            wanted: Time(0),
            trip: Duration::ZERO,
            again: Retry::NEVER,
            witnesses: Vec::new(),
            answers: Answers::default(),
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

    pub fn set_witnesses(&mut self, backups: &[BackupId]) {
        self.witnesses.retain(|it| backups.contains(&it.backup));
        for &backup in backups {
            if self.witnesses.iter().all(|it| it.backup != backup) {
                self.witnesses.push(Witness::new(backup));
            }
        }
    }

    pub fn hear(&mut self, testimony: Testimony, grant: Grant, now: Time) {
        let is_first = self
            .witnesses
            .iter()
            .all(|it| it.answered < testimony.ticket);
        if testimony.is_datagram && is_first {
            self.trip = now - testimony.ticket;
        }
        let mut witnesses = self.witnesses.iter_mut();
        let Some(it) = witnesses.find(|it| it.backup.incarnation == testimony.incarnation) else {
            return;
        };
        if testimony.is_datagram {
            self.answers.by_datagram += 1;
        } else if testimony.ticket == it.asked_by_connection {
            self.answers.by_connection += 1;
        }
        it.answered = it.answered.max(testimony.ticket.min(now));
        it.behind.take_if(|(ticket, _)| *ticket <= it.answered);
        it.answers_datagrams |= testimony.is_datagram;
        it.reading = it.reading.max(testimony.reading);
        if let Some(reading) = testimony.reading {
            it.clock.note(reading, now, grant);
        }
    }

    /// `provers` are all the backups that could prove the log's end, if the master knows them all.
    pub fn count(
        &mut self,
        provers: Option<impl Iterator<Item = BackupId>>,
        grant: Grant,
        now: Time,
    ) {
        let before = self.confirmed;
        self.confirmed = before.max(grant.from);
        if self.confirmed < self.wanted {
            let answered = |backup| {
                let witness = self.witnesses.iter().find(|it| it.backup == backup);
                witness.map_or(Time(0), |it| it.answered)
            };
            let answers = provers.into_iter().flatten().map(answered);
            let by_all = match Mutant::ConfirmByOneBackup.is_on() {
                true => answers.max(),
                false => answers.min(),
            };
            self.confirmed = self.confirmed.max(by_all.unwrap_or_default());
        }
        if self.confirmed < self.wanted && self.trusts_clocks {
            self.do_without_the_late(grant, now);
        }
        if self.confirmed > before {
            self.again = Retry::NEVER;
        }
    }

    fn do_without_the_late(&mut self, grant: Grant, now: Time) {
        // Only questions count, since an append is answered as late as its disk is slow.
        let lead = self.witnesses.iter().map(|it| it.answered.min(it.asked));
        let lead = lead.max().unwrap_or_default();
        let (mut by_prompt, mut vouching) = (Time::NEVER, 0);
        for it in &mut self.witnesses {
            if it.answered < lead {
                let patience = self.timing.confirmation();
                if now >= it.behind.get_or_insert((lead, now + patience)).1 {
                    it.answers_datagrams = false;
                    continue;
                }
            }
            by_prompt = by_prompt.min(it.answered);
            match it.reading.and_then(|at| it.clock.is_within(at, grant)) {
                Some(false) if !Mutant::IgnoreWitnessClocks.is_on() => return,
                Some(_) => vouching += 1,
                None => {}
            }
        }
        if vouching >= CLOCKS_MIN && by_prompt > self.confirmed {
            Mark::ConfirmedByClocks.hit();
            self.confirmed = by_prompt;
        }
    }

    /// Asks those that have yet to be asked, and returns when to be called again. A backup of release
    /// 0.1 knows no such question, so `renew` sends it a renewal.
    pub fn ask(
        &mut self,
        now: Time,
        out: &mut Outbox,
        mut renew: impl FnMut(Addr, &mut Outbox),
    ) -> Time {
        let (log, wanted) = (self.log, self.wanted);
        if wanted <= self.confirmed {
            return Time::NEVER;
        } else if now < wanted {
            return wanted;
        }
        let longest = self.timing.renewal();
        let first = (self.trip * 2).clamp(self.timing.confirmation(), longest);
        let is_repeat = self.again.fire(now, Backoff { first, longest });
        if self.again == Retry::NEVER {
            self.again = Retry::at(now + first);
        }
        let mut due = self.again.due();
        for it in self.witnesses.iter_mut().filter(|it| it.answered < wanted) {
            it.answers_datagrams &= !is_repeat;
            let question = |is_datagram| {
                ToBackup::Confirm(Confirm {
                    log,
                    incarnation: it.backup.incarnation,
                    ticket: now.0,
                    is_datagram,
                })
            };
            if it.asked < wanted || is_repeat {
                it.asked = now;
                out.send(it.backup.addr, question(true));
            }
            // One at a time, its open included, so that none pile up for a backup that is paused.
            if !it.answers_datagrams && it.asked_by_connection.max(Time(1)) <= it.answered {
                it.asked_by_connection = now;
                match it.reading {
                    Some(_) => out.send(it.backup.addr, question(false)),
                    None => renew(it.backup.addr, out),
                }
            }
            let late_at = it.behind.map(|(_, at)| at).filter(|&at| at > now);
            due = due.min(late_at.unwrap_or(Time::NEVER));
        }
        due
    }
}

impl Witness {
    fn new(backup: BackupId) -> Witness {
        Witness {
            backup,
            asked: Time(0),
            asked_by_connection: Time(0),
            answered: Time(0),
            reading: None,
            clock: OtherClock::default(),
            behind: None,
            answers_datagrams: false,
        }
    }
}
