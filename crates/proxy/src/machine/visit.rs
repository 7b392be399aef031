//! One client at this door: when to look at its socket, and what each attempt at its writes says of it.
//! The judgement is the [`Visitor`]'s, as at a node (rule: no-late-writes).

use super::{Ask, Course, Host, LinkClock, Routes};
use scatterback_client::Error;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::door::{Dates, Prospect, Read, Search, Socket, Verdict, Visitor};
use scatterback_protocol::stamp::{self, GRACE, Stamp, Undated, reading_in};
use scatterback_protocol::time::earlier;
use std::cell::{Cell, RefCell};
use std::time::Duration;

pub const GIVEN_UP: &str = "the write could replace a newer one, and its client has hung up";

pub(super) struct Visit {
    visitor: RefCell<Visitor>,
    /// Those of the input that the session is taking, and of the last that was read.
    input: Cell<Dates>,
    last_read: Cell<Dates>,
    hang_up: Cell<Option<HangUp>>,
    /// Later writes may have gone ahead of its own.
    pub is_passed: Cell<bool>,
}

#[derive(Clone, Copy)]
struct HangUp {
    noticed_at: Time,
    /// It may have been stuck behind a full socket.
    was_hidden: bool,
}

/// What a write keeps from one attempt to the next. Its times are on the proxy's own clock.
#[derive(Default)]
pub struct Stamping {
    pub(super) dates: Dates,
    /// What its last attempt said.
    seen: Time,
    undated: Option<Undated>,
    /// On the cluster's clock, the time of the last refusal, and the same once its client has outlived that. That holds
    /// for one attempt, since the clock may go back.
    refused_at: Cell<Time>,
    outlived: Cell<Time>,
    is_repeat: bool,
    /// A pop must not take an element that has come since its client closed, however soon.
    pub has_no_grace: bool,
    /// Below feature level 9, a watched transaction cannot be repeated. So nothing makes it late before its deadline,
    /// unless its client has hung up.
    pub is_sent_once: bool,
}

impl Stamping {
    pub(super) fn of(dates: Dates) -> Stamping {
        Stamping {
            dates,
            ..Stamping::default()
        }
    }

    /// Takes the failure of an attempt at the master with this clock.
    pub fn note_failure(&self, failure: &Error, master: &LinkClock, now: Time) {
        self.outlived.take();
        match (failure, self.undated) {
            (Error::NoEffect(why), None) => {
                self.refused_at.set(reading_in(why).unwrap_or_default())
            }
            (Error::NoEffect(why), Some(_)) if let Some(it) = reading_in(why) => {
                master.learn(it, now)
            }
            _ => {}
        }
    }

    pub(super) fn repeat(&mut self, seen: Time) {
        (self.seen, self.is_repeat) = (seen, true);
    }

    /// From now on, only a client that is shown to be there at that moment has it sent.
    pub(super) fn demand_proof(&mut self) {
        (self.seen, self.undated) = (Time::NEVER, None);
    }
}

impl Visit {
    pub fn new(connected_after: Time) -> Visit {
        Visit {
            visitor: RefCell::new(Visitor::new(connected_after)),
            input: Cell::default(),
            last_read: Cell::default(),
            hang_up: Cell::default(),
            is_passed: Cell::default(),
        }
    }

    #[inline]
    pub fn note_read(&self, mut read: Read) -> Dates {
        if Mutant::ProxyDatesByRead.is_on() {
            read.arrived = Some(read.ended);
        } else if Mutant::ProxyTrustsFullSocket.is_on() {
            read.backlog_bytes = 0;
        }
        self.last_read
            .set(self.visitor.borrow_mut().note_read(read));
        self.last_read.get()
    }

    pub fn note_tls(&self) {
        self.visitor.borrow_mut().note_tls()
    }

    pub fn take_input(&self, dates: Dates) {
        self.input.set(dates)
    }

    pub fn note_reply(&self, began: Time) {
        self.visitor.borrow_mut().note_reply(began)
    }

    /// The host must have polled for closes since undated input was read.
    #[inline]
    pub fn dates_of_write(&self, host: &impl Host) -> Dates {
        if self.input.get().is_provisional {
            // No poll reports a close that follows the end of the input.
            if self.has_hung_up() {
                self.look(host);
            }
            self.input.update(|it| self.visitor.borrow().settle(it));
        }
        self.input.get()
    }

    pub fn dates_of_input(&self) -> Dates {
        self.input.get()
    }

    pub fn look(&self, host: &impl Host) {
        self.look_closely(host, || false)
    }

    fn look_closely(&self, host: &impl Host, still_reads: impl FnOnce() -> bool) {
        let (now, mut sighting) = (host.routes().time(), host.sight());
        sighting.is_reading |= sighting.socket == Socket::HungUp && still_reads();
        if Mutant::ProxyTrustsFullSocket.is_on() && sighting.socket == Socket::Full {
            sighting.socket = Socket::Open;
        }
        let mut visitor = self.visitor.borrow_mut();
        visitor.observe(now, sighting, host.told_until());
        if visitor.has_hung_up() && self.hang_up.get().is_none() {
            self.hang_up.set(Some(HangUp {
                noticed_at: host.routes().time(),
                was_hidden: visitor.may_hide_close(now),
            }));
        }
    }

    /// Before a read. Only a reply that is acknowledged shows that a loader is still there.
    #[inline]
    pub fn wants_look_at_loader(&self, now: Time) -> bool {
        let visitor = self.visitor.borrow();
        visitor.may_hide_close(now) && visitor.wants_look(now)
    }

    #[inline]
    pub fn has_hung_up(&self) -> bool {
        self.hang_up.get().is_some()
    }

    /// Its last sign of life so far.
    pub fn last_seen(&self) -> Time {
        let visitor = self.visitor.borrow();
        visitor.seen(visitor.settle(self.last_read.get()))
    }

    pub fn may_have_closed(&self) -> bool {
        self.visitor.borrow().may_have_closed()
    }

    /// Whether it is known to have hung up only after waiting for a command of these dates.
    pub fn has_waited(&self, dates: Dates) -> bool {
        self.hang_up.get().is_some_and(|it| !it.was_hidden)
            && self.visitor.borrow().has_outstayed(dates)
    }

    pub fn note_stay(&self, stay: Duration) {
        self.visitor.borrow_mut().note_stay(stay)
    }

    pub fn has_given_up(&self) -> bool {
        self.visitor.borrow().has_given_up()
    }

    /// Whether it is known not to have waited.
    pub fn has_left_at_once(&self, dates: Dates) -> bool {
        (self.hang_up.get()).is_some_and(|it| it.noticed_at < dates.seen + GRACE)
    }

    /// Looks for a sign of life from after `seen`. A reply that is due counts only if `may_wait`.
    pub fn judge(&self, host: &impl Host, ask: Ask, seen: Time, may_wait: bool) -> Verdict {
        self.look_closely(host, || host.still_reads());
        let mut prospect = Prospect {
            has_replies_due: may_wait && !host.has_sent_all_before(ask.place),
            search: Search::GoesOn,
        };
        let judge = |prospect| self.visitor.borrow_mut().after_late(seen, prospect);
        match judge(prospect) {
            _ if Mutant::ProxyRefusesUnseen.is_on() => Verdict::Gone,
            Verdict::Undecided if !self.has_hung_up() => {
                prospect.search = host.read_on();
                judge(prospect)
            }
            verdict => verdict,
        }
    }

    /// For a write that was late. Unless the result is `Undecided` or `Gone`, it can be stamped again.
    pub fn reconsider(&self, host: &impl Host, course: &mut Course, may_wait: bool) -> Verdict {
        let ask = course.origin.client.expect("only a client's write is late");
        let it = &mut course.stamping;
        let verdict = match self.judge(host, ask, it.seen, may_wait) {
            // That stamp was late even for a write that can stand beside it.
            Verdict::Gone if it.undated == Some(Undated::Open) && self.has_hung_up() => {
                Verdict::WasThere(it.seen)
            }
            verdict => verdict,
        };
        match verdict {
            Verdict::There => {
                it.outlived.set(it.refused_at.get());
                it.seen = self.looked_at()
            }
            Verdict::WasThere(at) => it.seen = at,
            Verdict::Undecided | Verdict::Gone => return verdict,
        }
        (it.is_repeat, course.is_late) = (true, false);
        verdict
    }

    /// For an attempt that is made `now`. If the cluster's clock does not cover it, `master` must be known.
    #[inline]
    pub fn stamp(
        &self,
        host: &impl Host,
        it: &mut Stamping,
        (writer, master): (u64, &LinkClock),
        now: Time,
    ) -> Stamp {
        let (clock, dates) = (host.routes().clock(), it.dates);
        if self.visitor.borrow().wants_look(now) {
            self.look(host);
        }
        it.seen = it.seen.max(self.visitor.borrow().seen(dates));
        if Mutant::ProxyVouchesForEver.is_on() {
            it.seen = Time::NEVER;
        }
        if !clock.covers(dates.date) {
            let has_grace = now < dates.deadline && !clock.is_expected();
            if it.is_sent_once && has_grace && !self.visitor.borrow().has_hung_up() {
                it.seen = it.seen.max(dates.deadline);
            }
            return self.undated_stamp(it, writer, (master, clock.is_expected()), now);
        }
        it.undated = None;
        let may_hide_close = self.visitor.borrow().may_hide_close(dates.date);
        // If its close may be stuck, the door keeps no write behind it. So one of the same date counts as later.
        let tie = Duration::from_nanos(u64::from(it.seen <= dates.date && may_hide_close));
        let stamp = clock.translate(Stamp {
            date: dates.date,
            seen: it.seen,
            deadline: dates.deadline,
            sent: now.max(self.looked_at()),
            writer,
            is_repeat: it.is_repeat,
            follows: None,
            undated: None,
        });
        Stamp {
            seen: earlier(stamp.seen, tie).max(it.outlived.get()),
            deadline: if it.has_no_grace {
                Time(0)
            } else {
                stamp.deadline
            },
            ..stamp
        }
    }

    /// For a write from when the cluster was below feature level 9. Once that `has_dates`,
    /// none may undo a newer one, so there is no grace, and what its master may have forgotten always counts.
    #[cold]
    fn undated_stamp(
        &self,
        it: &mut Stamping,
        writer: u64,
        (clock, has_dates): (&LinkClock, bool),
        now: Time,
    ) -> Stamp {
        let undated = match self.hang_up.get() {
            None => Undated::Open,
            Some(_) if has_dates => Undated::Closed,
            Some(_) if self.has_left_at_once(it.dates) || !self.may_have_closed() => {
                Undated::ClosedAtOnce
            }
            Some(_) => Undated::Closed,
        };
        it.undated = Some(undated);
        let at = |own| match undated {
            Undated::Open => clock.translate(own, Duration::ZERO),
            Undated::Closed | Undated::ClosedAtOnce => clock.estimate(own),
        };
        let sent = clock.translate(now, Duration::ZERO);
        let is_passed = self.is_passed.get() || self.hang_up.get().is_some_and(|it| it.was_hidden);
        Stamp {
            // It gives the write's age, which no lack of readings may add to.
            date: earlier(sent, now - it.dates.date),
            seen: at(it.seen),
            // A hidden pause may lie between any two times, so the grace is counted from its start.
            deadline: match has_dates {
                true => Time(0),
                false => clock.translate(earlier(it.dates.deadline, GRACE), GRACE),
            },
            sent,
            writer: if is_passed {
                stamp::passed(writer)
            } else {
                writer
            },
            is_repeat: it.is_repeat,
            follows: None,
            undated: Some(undated),
        }
    }

    fn looked_at(&self) -> Time {
        self.visitor.borrow().looked_at()
    }
}
