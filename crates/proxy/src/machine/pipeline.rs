//! Runs one client's commands side by side, and keeps those of each slot in order.
//!
//! Nodes keep the order of a connection, but a retry would not: a later command can succeed while
//! an earlier one is refused. So for each slot, only one of these is under way at a time.
//!
//! - **Reads**, any number, on one link. If one fails, the replies behind it are dropped, and those
//!   reads are made again after it.
//! - **One batch.** The writes that queue behind it go next, together, as one transaction. So a
//!   pipeline to one key shares its waits for the backups, and its receipts.
//! - **One job**, such as a transaction or a command across slots. It begins when it has all its slots.
//!
//! Every attempt at a write, also by a job, is first [cleared](Pipeline::clear).

use super::batch::{Batch, Next, Single};
use super::clearance::{Clearance, later, waited_in_vain};
use super::failures::Failures;
use super::line::{Line, Reads, Turn, Wait, Work, claims_of};
use super::order::{Claim, Keys, Number, Obstacle, Order};
use super::request::encode_one;
use super::rest::Rest;
use super::visit::{GIVEN_UP, Stamping, Visit};
use super::{
    Ask, Course, Host, Kind, Link, LinkClock, Node, Origin, Outcome, Place, Routes, read_clock,
};
use foldhash::{HashMap, HashSet};
use scatterback_client::routing::{Losses, NO_TIME};
use scatterback_client::{Command, Error};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Time;
use scatterback_protocol::door::{Dates, Read, Verdict};
use scatterback_protocol::stamp::{LATE, Stamp};
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use tokio::time::Instant;

/// A read waits for no other client, so it takes no number from the counter that all threads share.
const OF_A_READ: Number = (u64::MAX, 0);

pub struct Pipeline<H: Host> {
    pub host: H,
    /// Names the client to the masters, among those of all proxies.
    id: u64,
    order: Rc<Order>,
    visit: Visit,
    pub(crate) failures: Failures,
    standing: Cell<Standing>,
    /// Once it has hung up, the number of its next command.
    next_number: Cell<Number>,
    rest: RefCell<Option<Rest>>,
    /// How many of its requests the session has passed.
    passed: Cell<u64>,
    /// Only the slots on which something is under way.
    lines: RefCell<HashMap<Slot, Line<H>>>,
    /// While the session takes requests, the slots whose first writes wait for the rest.
    gathered: RefCell<Option<Vec<Slot>>>,
    waits: Cell<u64>,
    /// Since its last attempt at a write, one has had to wait for what a closed client has left.
    pub(crate) is_in_line: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Connected,
    /// It has hung up, and its writes are listed in the [`Order`].
    Departed,
    /// None of its commands is sent any more.
    Dismissed,
}

impl<H: Host> Pipeline<H> {
    pub fn new(host: H, id: u64, order: Rc<Order>, connected_after: Time) -> Rc<Pipeline<H>> {
        Rc::new(Pipeline {
            host,
            id,
            order,
            visit: Visit::new(connected_after),
            failures: Failures::default(),
            standing: Cell::new(Standing::Connected),
            next_number: Cell::default(),
            rest: RefCell::default(),
            passed: Cell::new(0),
            lines: RefCell::default(),
            gathered: RefCell::default(),
            waits: Cell::new(0),
            is_in_line: Cell::default(),
        })
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn note_tls(&self) {
        self.visit.note_tls()
    }

    pub fn last_seen(&self) -> Time {
        self.visit.last_seen()
    }

    /// Whether to [look](Self::look) before the next read.
    #[inline]
    pub fn wants_look(&self, now: Time) -> bool {
        self.visit.wants_look_at_loader(now)
    }

    /// Input has been read, perhaps ahead of its turn.
    #[inline]
    pub fn note_read(&self, read: Read) -> Dates {
        self.visit.note_read(read)
    }

    /// The next commands end in the input of these dates.
    pub fn take_input(&self, dates: Dates) {
        self.visit.take_input(dates)
    }

    /// If they are provisional, the host must poll for closes before it asks for a write.
    pub fn dates_of_input(&self) -> Dates {
        self.visit.dates_of_input()
    }

    /// Replies have gone to the socket since that time.
    pub fn note_replies(&self, began: Time) {
        self.visit.note_reply(began)
    }

    /// It must be called as soon as the client's socket reports a hang-up.
    pub fn look(&self) {
        self.visit.look(&self.host);
        self.tidy();
    }

    /// For the next command of the last input.
    #[inline]
    pub fn ask(&self, place: Place, may_write: bool) -> Ask {
        let next = |(arrival, count): Number| (arrival, count + 1);
        Ask {
            client: self.id,
            place,
            number: match self.standing.get() {
                Standing::Departed => self.next_number.replace(next(self.next_number.get())),
                _ if may_write => self.order.next_number(),
                _ => OF_A_READ,
            },
            dates: match may_write {
                true => self.visit.dates_of_write(&self.host),
                false => self.visit.dates_of_input(),
            },
        }
    }

    /// Whether the client has left input that has yet to be looked through.
    pub fn has_unseen_rest(&self) -> bool {
        self.rest.borrow().as_ref().is_some_and(Rest::is_unseen)
    }

    /// That input has such a write, after so many of the client's requests. Without a slot, it may change
    /// any key at all.
    pub fn foresee(&self, request: u64, slot: Option<Slot>, keys: &Keys) {
        if let (Some(rest), true) = (&mut *self.rest.borrow_mut(), request >= self.passed.get()) {
            rest.add(request, slot, keys);
        }
    }

    /// It has no others.
    pub fn note_rest_seen(&self) {
        self.rest
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.note_seen(self.passed.get()));
        self.tidy();
    }

    /// So many requests have ended, or are in the pipeline. With `u64::MAX`, no further one will write.
    #[inline]
    pub fn pass(&self, requests: u64) {
        self.passed.update(|it| it.max(requests));
        if self.standing.get() != Standing::Connected {
            match (&mut *self.rest.borrow_mut(), requests) {
                (rest, u64::MAX) => *rest = None,
                (Some(rest), _) => {
                    rest.pass(requests);
                    if !rest.is_unseen() {
                        self.order.note_advance(self.host.routes().now());
                    }
                }
                (None, _) => {}
            }
            self.tidy();
        }
    }

    /// Later writes stop waiting for the keys of that input that are not known. Their dates protect them.
    pub fn release_unknown(&self) {
        self.change_rest(|rest| rest.release_unknown(|| self.note_passed()))
    }

    /// The client stands still. Writes go on waiting for its input only at the masters that hold it up, among them
    /// that of this slot.
    pub fn step_aside(&self, held_at: Option<Slot>) {
        if self.rest.borrow().is_none() {
            return;
        }
        let routes = self.host.routes();
        let slots = Vec::from_iter(self.lines.borrow().keys().copied().chain(held_at));
        let stuck = HashSet::from_iter(slots.into_iter().map(|it| routes.owner(it)));
        let is_released = |slot| !stuck.contains(&routes.owner(slot));
        self.change_rest(|rest| rest.release_slots(is_released, || self.note_passed()))
    }

    /// Nothing waits any more for this long script or what is behind it, since its master can end it for another request.
    pub fn expose(&self, ask: Ask) {
        self.note_passed();
        for line in self.lines.borrow_mut().values_mut() {
            let is_first = |claim: &&mut Claim| claim.number == ask.number;
            if line.claims().next().as_ref().is_some_and(is_first) {
                line.claims().for_each(Claim::unlist);
            }
        }
        self.pass(u64::MAX);
    }

    fn change_rest(&self, change: impl FnOnce(&mut Rest)) {
        self.rest.borrow_mut().as_mut().map(change);
        self.tidy();
    }

    fn note_passed(&self) {
        self.visit.is_passed.set(true);
        let (clock, seen) = (self.host.routes().clock(), self.visit.last_seen());
        if clock.covers(seen) {
            let seen = clock.at(seen).max(self.failures.last_seen());
            self.order.note_passed(self.next_number.get(), seen);
        }
    }

    /// Gives back the room that a deep pipeline has taken, if nothing is under way.
    pub fn trim(&self) {
        let mut lines = self.lines.borrow_mut();
        if lines.is_empty() {
            lines.shrink_to(1);
        }
    }

    pub fn rest_bytes(&self) -> usize {
        self.rest.borrow().as_ref().map_or(0, Rest::bytes)
    }

    /// Another client's write that this one must wait for. Without a slot, it may change any key at all.
    pub fn obstacle_of(&self, ask: Ask, slot: Option<Slot>, keys: &Keys) -> Option<Obstacle> {
        self.admit((ask, u64::MAX), slot, keys, None).err()
    }

    /// For a command on one slot that can be part of a transaction. A read has no keys to change.
    pub fn submit(self: &Rc<Self>, slot: Slot, keys: Keys, command: Command, origin: Origin) {
        let single = Single {
            is_announced: false,
            ask: origin.client.expect("a pipeline's commands have a client"),
            origin,
            command,
            losses: Losses::default(),
        };
        let work = match keys.is_empty() {
            true => Work::Read(single),
            false => {
                let claim = self.claim(single.ask, slot, keys);
                Work::Write(single, claim)
            }
        };
        self.enqueue(slot, work);
    }

    /// The writes that are submitted from now on wait for [`Self::send_gathered`], so that those to one slot go as
    /// one batch. That must be called before any other client has a turn.
    #[inline]
    pub fn gather(&self) {
        self.gathered.borrow_mut().get_or_insert_default();
    }

    #[inline]
    pub fn send_gathered(self: &Rc<Self>) {
        for slot in self.gathered.take().into_iter().flatten() {
            self.change(slot, |_| {});
        }
    }

    /// For anything else. `slots` must not be empty or name a slot twice, and says of each what the job may
    /// change there. `start` must not call back at once, and each slot must later be [released](Self::release).
    pub fn submit_job(
        self: &Rc<Self>,
        ask: Ask,
        slots: Vec<(Slot, Keys)>,
        start: impl FnOnce() + 'static,
    ) {
        let job: Rc<Box<dyn FnOnce()>> = Rc::new(Box::new(start));
        // One on several slots has a link to itself.
        let can_be_followed = slots.len() == 1;
        for (job, (slot, keys)) in std::iter::repeat_n(job, slots.len()).zip(slots) {
            let mut claim = self.claim(ask, slot, keys);
            claim.can_be_followed = can_be_followed;
            self.enqueue(slot, Work::Job(job, claim));
        }
    }

    /// The job that has this slot writes no more to it, although it may still wait for other masters.
    pub fn note_written(self: &Rc<Self>, slot: Slot) {
        self.change(slot, |line| {
            if let Turn::Job(claim) = &mut line.turn {
                *claim = Claim::new(claim.number, Keys::default());
            }
        });
    }

    /// The job that has this slot has ended.
    pub fn release(self: &Rc<Self>, slot: Slot) {
        self.change(slot, |line| {
            assert!(matches!(line.turn, Turn::Job(_)), "no job has slot {slot}");
            line.turn = Turn::Nothing;
        });
    }

    /// Fails all the client's commands that have not been answered, except for jobs.
    pub fn dismiss(self: &Rc<Self>) {
        self.standing.set(Standing::Dismissed);
        self.pass(u64::MAX);
        let mut slots = Vec::from_iter(self.lines.borrow().keys().copied());
        slots.sort_unstable();
        for slot in slots {
            self.change(slot, |line| {
                if let Turn::Batch(batch, wait) = &mut line.turn {
                    batch.course.retries.in_doubt |= wait.is_sent && batch.kind.writes();
                    self.go_on(line, Next::AttemptAt(self.host.routes().now()));
                }
            });
        }
    }

    /// Whether the client has been there since that time. For [`Time::NEVER`], whether it is there just now.
    pub fn judge(&self, ask: Ask, since: Time) -> Verdict {
        let verdict = self.visit.judge(&self.host, ask, since, true);
        self.tidy();
        verdict
    }

    /// Whether the client is known to have closed only after this command's grace. No write with a date is left out
    /// for that.
    pub fn has_timed_out(&self, ask: Ask) -> bool {
        self.visit.may_have_closed() && self.visit.has_waited(ask.dates)
    }

    pub fn may_have_closed(&self) -> bool {
        self.visit.may_have_closed()
    }

    /// See [`Visitor::note_stay`](scatterback_protocol::door::Visitor::note_stay).
    pub fn note_stay(&self, stay: std::time::Duration) {
        self.visit.note_stay(stay)
    }

    pub fn has_given_up(&self) -> bool {
        self.visit.has_given_up()
    }

    pub fn has_left_at_once(&self, ask: Ask) -> bool {
        self.visit.has_left_at_once(ask.dates)
    }

    /// For an attempt at a write that is not one of the pipeline's own batches.
    pub fn clear(self: &Rc<Self>, course: &mut Course, link: &H::Link) -> Result<Clearance, Error> {
        let number = course.origin.client.map_or((0, 0), |ask| ask.number);
        if self.failures.bar(course, || self.slots_of(course)) {
            course.is_late = true;
            course.stamping.demand_proof();
        }
        let cleared = match self.lines.borrow().get(&course.slot).map(|it| &it.turn) {
            _ if let Some(earlier) = self.obstacle_across(course) => {
                match self.host.routes().now() < course.retries.deadline {
                    true => Ok(Clearance::Behind(earlier)),
                    false => Err(course.abandon(waited_in_vain())),
                }
            }
            Some(Turn::Job(claim)) if claim.number == number && !course.is_unlisted => {
                self.clear_claims(course, std::slice::from_ref(claim), link)
            }
            _ => self.clear_claims(course, &[Claim::new(number, Keys::any())], link),
        };
        course.line_ends = match cleared {
            Ok(Clearance::Behind(_)) if course.is_across => {
                (course.line_ends).min(self.order.next_number().0)
            }
            _ => u64::MAX,
        };
        self.tidy();
        cleared
    }

    fn obstacle_across(&self, course: &Course) -> Option<Obstacle> {
        let ask = course.origin.client.filter(|_| course.is_across)?;
        claims_of(&self.lines.borrow(), ask)
            .find_map(|(slot, it)| {
                self.admit((ask, course.line_ends), Some(slot), &it.keys, None)
                    .err()
            })
            .inspect(|_| self.is_in_line.set(true))
    }

    pub fn has_hung_up(&self) -> bool {
        self.visit.has_hung_up()
    }

    /// For a flush. None while the clock that it needs is not known. A repeat says when its client was `seen`.
    pub fn stamp_alone(&self, ask: Ask, seen: Option<Time>, master: &LinkClock) -> Option<Stamp> {
        self.look();
        let (routes, mut stamping) = (self.host.routes(), Stamping::of(ask.dates));
        seen.into_iter().for_each(|it| stamping.repeat(it));
        let clock = routes.clock();
        (!clock.is_awaited() && (clock.covers(ask.dates.date) || master.is_known()))
            .then(|| self.stamp(ask, &mut stamping, master, routes.time()))
    }

    #[inline]
    fn stamp(&self, ask: Ask, stamping: &mut Stamping, master: &LinkClock, now: Time) -> Stamp {
        let writer = self.failures.writer(self.id);
        let mut stamp = (self.visit).stamp(&self.host, stamping, (writer, master), now);
        // An unread write would gain nothing by it, and could make a later one late.
        let passed = match self.visit.may_have_closed() {
            true => Time(0),
            false => self.order.passed_until(ask.number),
        };
        self.failures.put_behind(passed, &mut stamp);
        stamp
    }

    fn slots_of(&self, course: &Course) -> Vec<Slot> {
        let lines = self.lines.borrow();
        let claims = (course.origin.client.iter()).flat_map(|&ask| claims_of(&lines, ask));
        claims.map(|it| it.0).chain([course.slot]).collect()
    }

    /// Such an attempt is on its link, so later writes may follow it there.
    pub fn note_sent(&self, course: &Course, link: &H::Link) {
        if let Some(Turn::Job(claim)) = self.lines.borrow().get(&course.slot).map(|it| &it.turn)
            && course
                .origin
                .client
                .is_some_and(|ask| ask.number == claim.number)
        {
            claim.set_way(Some(link.clock()).zip(course.sent_ahead()));
        }
        self.tidy();
    }

    /// Such an attempt has failed, so no later write may count on following it.
    pub fn note_failure(&self, slot: Slot) {
        if let Some(Turn::Job(claim)) = self.lines.borrow().get(&slot).map(|it| &it.turn) {
            claim.set_way(None);
        }
    }

    pub fn ask_clock(
        self: &Rc<Self>,
        link: &H::Link,
        then: impl FnOnce(Result<(), Error>) + 'static,
    ) {
        let this = self.clone();
        read_clock(link, move || this.host.routes().time(), then);
    }

    /// The one rule for every write.
    fn clear_claims(
        self: &Rc<Self>,
        course: &mut Course,
        claims: &[Claim],
        link: &H::Link,
    ) -> Result<Clearance, Error> {
        let is_settling = (course.retries.ticket.as_ref()).is_some_and(|it| it.is_settling);
        let Some(ask) = course.origin.client.filter(|_| !is_settling) else {
            return Ok(Clearance::Go);
        };
        let (routes, clock) = (self.host.routes(), link.clock());
        let now = routes.now();
        // It cannot send a refused write again, so it outwaits a line of loaders, as it would its own input.
        if self.standing.get() == Standing::Departed
            && !course.has_been_sent
            && let Some(at) = self.order.advanced_at()
        {
            course.retries.deadline = course.retries.deadline.max(at + routes.timeout());
        }
        let has_time = now < course.retries.deadline;
        if course.has_queued && !has_time {
            return Err(course.abandon(waited_in_vain()));
        }
        let (mut follows, way) = (Time::NEVER, Some(clock));
        for claim in claims {
            match self.admit((ask, course.line_ends), Some(course.slot), &claim.keys, way) {
                Ok(first) => follows = follows.min(first),
                Err(earlier) => {
                    Mark::ProxyHeldWriteInOrder.hit();
                    course.has_queued = true;
                    self.is_in_line.set(true);
                    return Ok(Clearance::Behind(earlier));
                }
            }
        }
        if routes.clock().is_awaited() {
            return match has_time {
                true => Ok(later(course, routes)),
                false => Err(course.abandon(Error::NoEffect(NO_TIME.into()))),
            };
        }
        let is_dated = routes.clock().covers(course.stamping.dates.date);
        if !is_dated && !clock.is_known() {
            return Ok(Clearance::NeedsClock);
        }
        if course.is_late {
            // Others would wait with it for a reply that another master may be holding up.
            let may_wait = !claims.iter().any(Claim::is_waited_for);
            match self.visit.reconsider(&self.host, course, may_wait) {
                Verdict::There | Verdict::WasThere(_) => Mark::ProxyRepeatedLateWrite.hit(),
                Verdict::Undecided if has_time => return Ok(later(course, routes)),
                Verdict::Undecided | Verdict::Gone => {
                    Mark::ProxyRefusedLateWrite.hit();
                    return Err(course.abandon(Error::Server(format!("{LATE} {GIVEN_UP}"))));
                }
            }
        }
        let time = routes.time();
        if !is_dated && clock.is_due(time) {
            self.ask_clock(link, drop);
        }
        if let Some(ticket) = &mut course.retries.ticket {
            if Mutant::ProxyRenewsTicket.is_on() {
                ticket.renew();
            }
            course.has_been_sent = true;
            self.is_in_line.set(false);
            ticket.stamp = Some(Stamp {
                follows: Some(follows).filter(|&it| it != Time::NEVER),
                ..self.stamp(ask, &mut course.stamping, clock, time)
            });
        }
        Ok(Clearance::Go)
    }

    #[inline]
    fn admit(
        &self,
        (ask, line_ends): (Ask, u64),
        slot: Option<Slot>,
        keys: &Keys,
        link: Option<&Rc<LinkClock>>,
    ) -> Result<Time, Obstacle> {
        self.order
            .admit((self.id, ask.number, line_ends), slot, keys, link)
    }

    fn claim(&self, ask: Ask, slot: Slot, keys: Keys) -> Claim {
        let mut claim = Claim::new(ask.number, keys);
        if self.standing.get() == Standing::Departed {
            claim.list(&self.order, Some(slot), self.id);
        }
        claim
    }

    /// It ends every call that may have seen a hang-up, or ended a write.
    #[inline]
    fn tidy(&self) {
        if self.standing.get() == Standing::Connected && self.visit.has_hung_up() {
            self.host.report_closes();
            if self.standing.get() == Standing::Connected {
                self.list_writes();
            }
        }
        self.order.wake();
    }

    fn list_writes(&self) {
        self.standing.set(Standing::Departed);
        let number = self.host.number_of_close();
        (self.next_number).set(number.unwrap_or_else(|| self.order.next_number()));
        if self.passed.get() < u64::MAX {
            let last = (self.next_number.get().0, u32::MAX);
            (self.rest).replace(Some(Rest::new(&self.order, self.id, last)));
            self.host.note_unknown(self.id);
        }
        for (&slot, line) in self.lines.borrow_mut().iter_mut() {
            let closed = (self.id, self.next_number.get().0);
            (line.claims()).for_each(|claim| claim.list_as_of(&self.order, Some(slot), closed));
            if let Turn::Batch(batch, wait) = &line.turn {
                let target = wait.target.as_ref().filter(|_| wait.is_sent);
                let way = target.map(|it| it.1.clock()).zip(batch.course.sent_ahead());
                batch.claims.iter().for_each(|claim| claim.set_way(way));
            }
        }
    }

    fn enqueue(self: &Rc<Self>, slot: Slot, work: Work) {
        match self.lines.borrow_mut().entry(slot) {
            Entry::Vacant(free)
                if let (Work::Write(..), Some(slots)) =
                    (&work, &mut *self.gathered.borrow_mut()) =>
            {
                slots.push(slot);
                let (turn, waiting) = (Turn::Nothing, VecDeque::from([work]));
                free.insert(Line { turn, waiting });
            }
            Entry::Vacant(free) => {
                let mut line = Line {
                    turn: Turn::Nothing,
                    waiting: VecDeque::new(),
                };
                self.begin(slot, &mut line, work);
                if self.advance(slot, &mut line) {
                    free.insert(line);
                }
            }
            Entry::Occupied(mut busy) => match (busy.get_mut(), work) {
                (
                    Line {
                        turn: Turn::Reads(reads),
                        waiting,
                    },
                    Work::Read(read),
                ) if waiting.is_empty() && reads.to_repeat.is_empty() => {
                    self.send_read(slot, reads, read)
                }
                (line, work) => {
                    line.waiting.push_back(work);
                    self.foresee_waiting(slot, line)
                }
            },
        }
        self.tidy();
    }

    #[inline]
    fn change(self: &Rc<Self>, slot: Slot, change: impl FnOnce(&mut Line<H>)) {
        if let Entry::Occupied(mut line) = self.lines.borrow_mut().entry(slot) {
            change(line.get_mut());
            if !self.advance(slot, line.get_mut()) {
                line.remove();
            }
        }
        self.tidy();
    }

    /// Begins what is next until something is under way. False if nothing is left.
    #[inline]
    fn advance(self: &Rc<Self>, slot: Slot, line: &mut Line<H>) -> bool {
        while let Turn::Nothing = line.turn {
            let Some(work) = line.waiting.pop_front() else {
                return false;
            };
            self.begin(slot, line, work);
        }
        self.foresee_waiting(slot, line);
        true
    }

    #[inline]
    fn foresee_waiting(self: &Rc<Self>, slot: Slot, line: &mut Line<H>) {
        if !line.waiting.is_empty() {
            let singles = line.waiting.iter_mut().filter_map(Work::single);
            super::cold::announce(self, slot, singles);
        }
    }

    fn begin(self: &Rc<Self>, slot: Slot, line: &mut Line<H>, mut work: Work) {
        let routes = self.host.routes();
        let owner = (routes.owner(slot)).filter(|_| self.standing.get() != Standing::Dismissed);
        let kind = Kind::of(matches!(work, Work::Write(..) | Work::Rewrite(..)));
        if let Some(it) = work.single()
            && let Err(error) = self.failures.admit(routes, (kind, &[slot], it.origin))
        {
            return self.host.answer(it.ask.place, Err(error));
        }
        let gathers = matches!(work, Work::Write(..));
        let batch = match (work, owner) {
            (Work::Read(first), Some(node)) => return self.begin_reads(slot, line, node, first),
            (Work::Read(read) | Work::Reread(read), _) => {
                Batch::new(routes, slot, self.host.kind_of_reads(), read)
            }
            (Work::Write(first, claim) | Work::Rewrite(first, claim), _) => {
                let mut batch = Batch::new(routes, slot, Kind::Write, first);
                batch.claims.push(claim);
                // The batch waits only for what arrived before its first write.
                let is_free = |ask, claim: &Claim| {
                    owner.is_some() && self.obstacle_of(ask, Some(slot), &claim.keys).is_none()
                };
                while let Some(Work::Write(next, claim)) = line.waiting.pop_front_if(|work| {
                    matches!(work, Work::Write(next, claim)
                        if gathers && batch.has_room_for(next) && is_free(next.ask, claim))
                }) {
                    batch.add(next);
                    batch.claims.push(claim);
                }
                batch
            }
            (Work::Job(job, claim), _) => {
                line.turn = Turn::Job(claim);
                return Rc::into_inner(job).into_iter().for_each(|start| start());
            }
        };
        self.attempt(line, batch);
    }

    fn begin_reads(self: &Rc<Self>, slot: Slot, line: &mut Line<H>, node: Node, first: Single) {
        let lane = self.host.kind_of_reads().lane();
        let caller = self.host.routes().caller_for(slot, first.origin.caller);
        let mut reads = Reads {
            node,
            link: self.host.link(node, caller, lane),
            lane,
            unanswered: 0,
            to_repeat: Vec::new(),
        };
        self.send_read(slot, &mut reads, first);
        let is_read = |work: &mut Work| matches!(work, Work::Read(_));
        while let Some(Work::Read(read)) = line.waiting.pop_front_if(is_read) {
            self.send_read(slot, &mut reads, read);
        }
        line.turn = Turn::Reads(reads);
    }

    fn send_read(self: &Rc<Self>, slot: Slot, reads: &mut Reads<H>, read: Single) {
        reads.unanswered += 1;
        let this = self.clone();
        reads.link.send(
            read,
            |read, wire| encode_one(&read.command, wire),
            move |read, outcome| {
                this.change(slot, |line| line.end_read(&this.host, slot, read, outcome))
            },
        );
    }

    /// The line must have no turn.
    fn attempt(self: &Rc<Self>, line: &mut Line<H>, mut batch: Box<Batch>) {
        match self.try_attempt(&mut batch) {
            Ok(wait) => line.turn = Turn::Batch(batch, wait),
            Err(error) => {
                let next = batch.fail(&self.host, error);
                self.follow(line, batch, next);
            }
        }
    }

    fn try_attempt(self: &Rc<Self>, batch: &mut Batch) -> Result<Wait<H>, Error> {
        let (routes, slot) = (self.host.routes(), batch.course.slot);
        if self.standing.get() == Standing::Dismissed {
            let why = Error::NoEffect("its client has hung up".into());
            return Err(batch.course.abandon(why));
        }
        let Some(node) = batch.course.next_node(routes)? else {
            return Ok(self.pause_until(slot, batch.course.retries.deadline));
        };
        let caller = routes.caller_for(slot, batch.course.origin.caller);
        let link = self.host.link(node, caller, batch.course.lane(batch.kind));
        let cleared = match batch.writes() {
            true => self.clear_claims(&mut batch.course, &batch.claims, &link)?,
            false => Clearance::Go,
        };
        let (this, mut wait) = (self.clone(), self.new_wait());
        let number = wait.number;
        if !matches!(cleared, Clearance::Go) {
            batch.course.stay_at(routes, node);
        }
        match cleared {
            Clearance::NotBefore(at) => return Ok(self.pause_until(slot, at)),
            Clearance::Behind(earlier) => {
                let wait = self.pause_until(slot, batch.course.retries.deadline);
                earlier.on_progress(move || this.resume(slot, wait.number));
                return Ok(wait);
            }
            Clearance::NeedsClock => self.ask_clock(&link, move |learnt| match learnt {
                Ok(()) => this.resume(slot, number),
                Err(error) => this.end_attempt(slot, number, Err(error)),
            }),
            Clearance::Go => {
                wait.is_sent = true;
                let encode = |_: &(), wire: &mut Vec<u8>| batch.encode(wire);
                link.send((), encode, move |(), it| this.end_attempt(slot, number, it));
                let way = Some(link.clock()).zip(batch.course.sent_ahead());
                batch.claims.iter().for_each(|claim| claim.set_way(way));
                wait._long_script =
                    (batch.long_script()).and_then(|it| self.host.follow_long_script(it, &link));
            }
        }
        wait.target = Some((node, link));
        // A first attempt costs no alarm, since a link that is silent closes.
        if batch.course.is_waiting {
            let (this, end) = (self.clone(), batch.course.end_of_attempt(routes.now()));
            let silence = match wait.is_sent {
                true => Error::Unknown,
                false => Error::NoEffect,
            };
            wait._alarm = Some(self.host.alarm(end, None, move || {
                let silence = silence("the node did not answer".into());
                this.end_attempt(slot, number, Err(silence))
            }));
        }
        Ok(wait)
    }

    fn end_attempt(self: &Rc<Self>, slot: Slot, number: u64, outcome: Outcome) {
        self.change(slot, |line| match &mut line.turn {
            Turn::Batch(batch, wait) if wait.number == number => {
                let (node, link) = wait.target.as_ref().expect("an attempt has a target");
                let outcome = batch.reply_in(outcome);
                if let Err(failure) = &outcome {
                    (batch.course.stamping).note_failure(
                        failure,
                        link.clock(),
                        self.host.routes().time(),
                    );
                }
                let next = batch.take(&self.host, *node, outcome);
                self.go_on(line, next);
            }
            _ => {}
        });
    }

    fn resume(self: &Rc<Self>, slot: Slot, number: u64) {
        self.change(slot, |line| {
            if matches!(&line.turn, Turn::Batch(_, wait) if wait.number == number) {
                self.go_on(line, Next::AttemptAt(self.host.routes().now()));
            }
        });
    }

    /// Ends the wait of the line's batch.
    fn go_on(self: &Rc<Self>, line: &mut Line<H>, next: Next) {
        let Turn::Batch(batch, _) = std::mem::replace(&mut line.turn, Turn::Nothing) else {
            panic!("no batch was waiting");
        };
        self.follow(line, batch, next);
    }

    fn follow(self: &Rc<Self>, line: &mut Line<H>, mut batch: Box<Batch>, next: Next) {
        let routes = self.host.routes();
        batch.claims.iter().for_each(|claim| claim.set_way(None));
        match next {
            Next::AttemptAt(at) if at <= routes.now() => self.attempt(line, batch),
            Next::AttemptAt(at) => {
                let wait = self.pause_until(batch.course.slot, at);
                line.turn = Turn::Batch(batch, wait);
            }
            Next::Failed(error) => {
                self.failures.note(&error);
                let (kind, slots) = (Kind::of(batch.kind.writes()), [batch.course.slot]);
                (self.failures).note_end(routes, (kind, &slots, batch.course.origin), &error);
                batch.course.end(routes)
            }
            Next::Answered => batch.course.end(routes),
            Next::OneByOne => {
                batch.course.end(routes);
                for (write, claim) in batch.into_writes().rev() {
                    line.waiting.push_front(Work::Rewrite(write, claim));
                }
            }
        }
    }

    fn pause_until(self: &Rc<Self>, slot: Slot, at: Instant) -> Wait<H> {
        let (this, wait) = (self.clone(), self.new_wait());
        let ring = move || this.resume(slot, wait.number);
        Wait {
            _alarm: Some(self.host.alarm(at, Some(slot), ring)),
            ..wait
        }
    }

    fn new_wait(&self) -> Wait<H> {
        Wait {
            number: self.waits.replace(self.waits.get() + 1),
            target: None,
            is_sent: false,
            _alarm: None,
            _long_script: None,
        }
    }
}
