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
use super::clearance::{Clearance, waited_in_vain};
use super::failures::Failures;
use super::line::{Line, Reads, Turn, Wait, Work, claims_of};
use super::order::{Claim, Keys, Listed, Number, Order};
use super::release::Release;
use super::request::encode_one;
use super::rest::Rest;
use super::voucher::Voucher;
use super::{
    Ask, Caller, Course, Host, Kind, Lane, Link, LinkClock, Node, Origin, Outcome, Place, Routes,
    read_clock,
};
use foldhash::HashMap;
use scatterback_client::routing::{Losses, pause};
use scatterback_client::{Command, Error};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Time;
use scatterback_protocol::late::{GRACE, Stamp, Verdict};
use scatterback_protocol::time::drift;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use tokio::time::Instant;

pub struct Pipeline<H: Host> {
    pub host: H,
    /// Names the client to the masters, among those of all proxies.
    id: u64,
    order: Rc<Order>,
    voucher: Voucher,
    pub(crate) failures: Failures,
    standing: Cell<Standing>,
    /// Once it is patient, the number of its next command.
    next_number: Cell<Number>,
    rest: RefCell<Option<Rest>>,
    release: Release,
    /// How many of its requests the session has passed.
    passed: Cell<u64>,
    /// Only the slots on which something is under way.
    lines: RefCell<HashMap<Slot, Line<H>>>,
    waits: Cell<u64>,
    /// For each slot, what withdraws the last attempt at a node that takes no stamps.
    unstamped: RefCell<BTreeMap<Slot, (Node, Caller, Command)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Connected,
    /// It has hung up, and its writes may run however late they are. So they are listed in the [`Order`].
    Patient,
    /// It has hung up after a wait, and the masters refuse those of its writes that could do harm.
    Impatient,
    /// None of its commands is sent any more.
    Dismissed,
}

impl<H: Host> Pipeline<H> {
    pub fn new(host: H, id: u64, order: Rc<Order>, connected_at: Instant) -> Rc<Pipeline<H>> {
        let voucher = Voucher::new(host.routes().time_of(connected_at));
        Rc::new(Pipeline {
            host,
            id,
            order,
            voucher,
            failures: Failures::default(),
            standing: Cell::new(Standing::Connected),
            next_number: Cell::default(),
            rest: RefCell::default(),
            release: Release::default(),
            passed: Cell::new(0),
            lines: RefCell::default(),
            waits: Cell::new(0),
            unstamped: RefCell::default(),
        })
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// Input has been read. `drained_at` is when that read began, if it has left nothing in the socket.
    pub fn note_input(&self, now: Instant, drained_at: Option<Instant>) {
        let time_of = |it| self.host.routes().time_of(it);
        (self.voucher).note_input(time_of(now), drained_at.map(time_of), self.host.is_idle());
    }

    /// Replies have gone to the socket, and if it `is_deep`, many more are due.
    pub fn note_replies(&self, is_deep: bool) {
        (self.voucher).note_replies(self.host.routes().time(), is_deep);
    }

    /// It must be called as soon as the client's socket reports a hang-up.
    pub fn look(&self) {
        self.voucher.look(&self.host);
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
                Standing::Patient => self.next_number.replace(next(self.next_number.get())),
                _ => self.order.next_number(),
            },
            sent_after: match may_write {
                true => self.voucher.date_input(&self.host),
                false => Time(0),
            },
        }
    }

    /// Whether others wait for all the input that the client has left, until it has been looked through.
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
        self.rest.borrow_mut().as_mut().map(Rest::note_seen);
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
                        self.order.advanced_at.set(Some(self.host.routes().now()));
                    }
                }
                (None, _) => {}
            }
            self.tidy();
        }
    }

    /// Later writes stop waiting for that input, whose first request gets this place. It still runs, except where
    /// anyone has written the same key since the close.
    pub fn give_way(&self, from: Place) {
        let now = self.host.routes().time();
        self.voucher.give_way(from, now);
        (self.release).note(&self.order, self.voucher.present_until(&self.host, now));
        self.pass(u64::MAX);
    }

    /// The same only for the keys that its scripts have not declared (rule: scripts-hold-all-keys).
    pub fn release_undeclared(&self) {
        if (self.rest.borrow_mut().as_mut()).is_some_and(Rest::release_undeclared) {
            // The client may have gone on at another proxy since its close.
            let at = self
                .host
                .routes()
                .time()
                .min(self.voucher.seen_at() + GRACE);
            self.release.note(&self.order, at);
        }
        self.tidy();
    }

    pub fn undeclared(&self) -> Option<Rc<Listed>> {
        self.rest.borrow().as_ref()?.undeclared()
    }

    /// How many requests the session has passed, and the slots in which it waits.
    pub fn progress(&self) -> (u64, Vec<Slot>) {
        let slots = self.lines.borrow().keys().copied().collect();
        (self.passed.get(), slots)
    }

    pub fn rest_bytes(&self) -> usize {
        self.rest.borrow().as_ref().map_or(0, Rest::bytes)
    }

    /// Whether another client's write waits for the input that this one has left. If `for_all`, that counts
    /// only where this one may change any key at all.
    pub fn is_waited_for(&self, for_all: bool) -> bool {
        (self.rest.borrow().as_ref()).is_some_and(|it| it.is_waited_for(for_all))
    }

    /// Whether one of the client's present writes has waited for another client's.
    pub fn has_queued(&self) -> bool {
        self.voucher.has_queued()
    }

    /// Another client's write that this one must wait for. Without a slot, it may change any key at all.
    pub fn obstacle_of(&self, ask: Ask, slot: Option<Slot>, keys: &Keys) -> Option<Rc<Listed>> {
        self.admit(ask, slot, keys, None).err()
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

    /// Whether a command is so young that its client cannot have given it up.
    pub fn is_vouched_for(&self, ask: Ask) -> bool {
        let now = self.host.routes().time();
        let until = self.voucher.vouch(&self.host, ask, now);
        self.tidy();
        until > now
    }

    /// Whether the client still wants a command for which it is not vouched.
    pub fn judge(&self, ask: Ask) -> Verdict {
        let verdict = self.voucher.judge(&self.host, ask, false);
        self.tidy();
        verdict
    }

    /// The error for one that it does not.
    pub fn refusal(&self, ask: Ask) -> Error {
        self.voucher.refusal(ask)
    }

    /// For an attempt at a write that is not one of the pipeline's own batches.
    pub fn clear(
        self: &Rc<Self>,
        course: &mut Course,
        node: Node,
        link: &H::Link,
    ) -> Result<Clearance, Error> {
        let number = course.origin.client.map_or((0, 0), |ask| ask.number);
        if self.failures.bar(course, || self.slots_of(course)) {
            course.demand_proof();
        }
        let cleared = match self.lines.borrow().get(&course.slot).map(|it| &it.turn) {
            _ if let Some(earlier) = self.obstacle_across(course) => {
                match self.host.routes().now() < course.retries.deadline {
                    true => Ok(Clearance::Behind(earlier)),
                    false => Err(course.abandon(waited_in_vain())),
                }
            }
            Some(Turn::Job(claim)) if claim.number == number && !course.is_unlisted => {
                self.clear_claims(course, std::slice::from_ref(claim), node, link)
            }
            _ => {
                let cleared =
                    self.clear_claims(course, &[Claim::new(number, Keys::any())], node, link);
                // It runs alone, as part of the input, which may give way while this attempt is under way.
                let stamp = course
                    .retries
                    .ticket
                    .as_mut()
                    .and_then(|it| it.stamp.as_mut());
                let is_reading = (self.voucher).is_reading(&self.host, self.host.routes().time());
                if let Some(stamp) = stamp.filter(|it| it.until == Time::NEVER || is_reading) {
                    stamp.until = stamp.until.min(stamp.sent);
                }
                self.release.has_yielded.set(course.has_yielded);
                cleared
            }
        };
        self.tidy();
        cleared
    }

    fn obstacle_across(&self, course: &Course) -> Option<Rc<Listed>> {
        let ask = course.origin.client.filter(|_| course.is_across)?;
        claims_of(&self.lines.borrow(), ask)
            .find_map(|(slot, it)| self.obstacle_of(ask, Some(slot), &it.keys))
    }

    pub fn has_hung_up(&self) -> bool {
        self.voucher.has_hung_up()
    }

    /// For a client that takes no more replies: whether it has hung up without giving up its requests.
    pub fn wants_no_replies(&self) -> bool {
        self.look();
        self.voucher.is_patient(&self.host)
    }

    /// For a flush, if its client may have closed.
    pub fn yielding_stamp(&self, clock: &LinkClock) -> Option<Stamp> {
        self.look();
        let (until, yields) = self
            .voucher
            .since_close(clock)
            .filter(|_| !self.host.still_reads())?;
        Some(Stamp {
            until,
            writer: (self.release).writer(&self.order, self.id, false),
            yields: Some(yields),
            ..Stamp::default()
        })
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
        node: Node,
        link: &H::Link,
    ) -> Result<Clearance, Error> {
        let is_settling = (course.retries.ticket.as_ref()).is_some_and(|it| it.is_settling);
        let Some(ask) = course.origin.client.filter(|_| !is_settling) else {
            return Ok(Clearance::Go);
        };
        let (routes, clock) = (self.host.routes(), link.clock());
        let now = routes.now();
        // It cannot send a refused write again, so it outwaits a line of loaders, as it would its own input.
        if let (Standing::Patient, Time::NEVER, Some(at)) = (
            self.standing.get(),
            course.first_sent,
            self.order.advanced_at.get(),
        ) {
            course.retries.deadline = course.retries.deadline.max(at + routes.timeout());
        }
        let (time, has_time) = (routes.time_of(now), now < course.retries.deadline);
        if course.has_queued && !has_time {
            return Err(course.abandon(waited_in_vain()));
        }
        let (mut follows, way) = (Time::NEVER, Some(clock));
        for claim in claims {
            match self.admit(ask, Some(course.slot), &claim.keys, way) {
                Ok(first) => follows = follows.min(first),
                Err(earlier) => {
                    Mark::ProxyHeldWriteInOrder.hit();
                    course.has_queued = true;
                    self.voucher.note_queued(time);
                    return Ok(Clearance::Behind(earlier));
                }
            }
        }
        if !clock.is_known() {
            return Ok(Clearance::NeedsClock);
        }
        let mut until = self.voucher.vouch(&self.host, ask, time);
        let mut is_common = false;
        if course.is_unlisted
            && let Some(at) = self.release.until(|| self.voucher.last_taken(&self.host))
        {
            let is_last = !(self.rest.borrow().iter()).all(|it| it.writes_after(self.passed.get()));
            is_common = self.release.choose_name(course, is_last)?;
            until = until.min(at);
        }
        // Where no master checks the stamp, any that has expired is taken for late.
        let is_checked = course.retries.ticket.is_some() && clock.takes_stamps();
        // A reply that the client has taken since then shows that it wanted the write for longer.
        let has_yielded = course.is_late
            && course.has_yielded
            && !self.voucher.has_taken_since(&self.host, course.taken_at);
        let is_excused = course.is_late && !has_yielded;
        if course.is_late || !is_checked && until <= time {
            match self.voucher.judge(&self.host, ask, has_yielded) {
                Verdict::Again(later) => until = later,
                Verdict::Undecided if has_time => {
                    let waiters = routes.counters().waiting.get() as usize;
                    let pause = pause(now - course.origin.arrived, waiters);
                    return Ok(Clearance::NotBefore(now + pause));
                }
                _ => {
                    Mark::ProxyRefusedLateWrite.hit();
                    return Err(course.abandon(self.refusal(ask)));
                }
            }
            Mark::ProxyRepeatedLateWrite.hit();
            course.is_late = false;
        }
        if Mutant::ProxyVouchesForEver.is_on() {
            until = Time::NEVER;
        }
        if clock.is_due(time) {
            self.ask_clock(link, drop);
        }
        if let Some(ticket) = &mut course.retries.ticket {
            if Mutant::ProxyRenewsTicket.is_on() {
                ticket.renew();
            }
            course.first_sent = course.first_sent.min(time);
            let waited = time - course.first_sent;
            let (until, yields) =
                (self.voucher).stamp(&self.host, clock, ask, (until, time), is_excused);
            (course.has_yielded, course.taken_at) = (yields.is_some(), self.voucher.taken_at());
            ticket.stamp = clock.takes_stamps().then(|| Stamp {
                until,
                sent: clock.translate(time, Default::default()),
                writer: (self.release).writer(
                    &self.order,
                    self.failures.writer(self.id),
                    is_common,
                ),
                finishes: false,
                waited: waited - drift(waited),
                follows: Some(follows).filter(|&it| it != Time::NEVER),
                yields,
            });
            if ticket.stamp.is_none() {
                let withdrawal = (node, course.origin.caller, ticket.withdrawal());
                (self.unstamped.borrow_mut()).insert(course.slot, withdrawal);
            }
        }
        Ok(Clearance::Go)
    }

    #[inline]
    fn admit(
        &self,
        ask: Ask,
        slot: Option<Slot>,
        keys: &Keys,
        link: Option<&Rc<LinkClock>>,
    ) -> Result<Time, Rc<Listed>> {
        self.order.admit((self.id, ask.number), slot, keys, link)
    }

    fn claim(&self, ask: Ask, slot: Slot, keys: Keys) -> Claim {
        let mut claim = Claim::new(ask.number, keys);
        if self.standing.get() == Standing::Patient {
            claim.list(&self.order, Some(slot), self.id);
        }
        claim
    }

    /// It ends every call that may have seen a hang-up, or ended a write.
    #[inline]
    fn tidy(&self) {
        if self.standing.get() == Standing::Connected && self.voucher.has_hung_up() {
            self.host.report_closes();
            if self.standing.get() == Standing::Connected {
                self.list_writes();
            }
        }
        self.order.wake();
    }

    /// Of a client that has waited, only the attempts that are under way are listed. Their stamps may
    /// reach beyond its close.
    fn list_writes(&self) {
        let is_patient = self.voucher.may_write_late(&self.host);
        self.standing.set(match is_patient {
            true => Standing::Patient,
            false => Standing::Impatient,
        });
        self.next_number.set(self.order.next_number());
        if is_patient && self.passed.get() < u64::MAX {
            let last = (self.next_number.get().0, u32::MAX);
            self.rest
                .replace(Some(Rest::new(&self.order, self.id, last)));
        }
        for (slot, (node, caller, withdrawal)) in self.unstamped.take() {
            if !is_patient && self.host.routes().owner(slot) == Some(node) {
                (self.host.link(node, caller, Lane::Other)).send(withdrawal, encode_one, |_, _| {});
            }
        }
        for (&slot, line) in self.lines.borrow_mut().iter_mut() {
            let list = |claim: &mut Claim, is_sent: bool| {
                if is_patient || is_sent {
                    claim.list(&self.order, Some(slot), self.id);
                }
            };
            match &mut line.turn {
                Turn::Batch(batch, wait) => {
                    let target = wait.target.as_ref().filter(|_| wait.is_sent);
                    let way = target.map(|it| it.1.clock()).zip(batch.course.sent_ahead());
                    for claim in &mut batch.claims {
                        list(claim, wait.is_sent);
                        claim.set_way(way);
                    }
                }
                Turn::Job(claim) => list(claim, false),
                Turn::Nothing | Turn::Reads(_) => {}
            }
            for work in &mut line.waiting {
                if let Work::Write(_, claim) | Work::Rewrite(_, claim) | Work::Job(_, claim) = work
                {
                    list(claim, false);
                }
            }
        }
    }

    fn enqueue(self: &Rc<Self>, slot: Slot, work: Work) {
        match self.lines.borrow_mut().entry(slot) {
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
                self.unstamped.borrow_mut().remove(&slot);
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
                    owner.is_some() && self.admit(ask, Some(slot), &claim.keys, None).is_ok()
                };
                while let Some(Work::Write(next, claim)) = line.waiting.pop_front_if(|work| {
                    matches!(work, Work::Write(next, claim)
                        if gathers && batch.has_room_for(&next.command) && is_free(next.ask, claim))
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
            true => self.clear_claims(&mut batch.course, &batch.claims, node, &link)?,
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
                    (link.clock()).note_failure(failure, self.host.routes().time());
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
        for claim in &mut batch.claims {
            match self.standing.get() {
                Standing::Patient => claim.set_way(None),
                _ => claim.unlist(),
            }
        }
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
        }
    }
}
