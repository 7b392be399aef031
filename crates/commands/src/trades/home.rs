//! A trade's way at its home. The request is held at the front of its connection, and each time that it is
//! run it takes the next step.

use super::attempt::{Attempt, Phase, Progress, Terms};
use super::convoy::{self, Convoys, Seat, Ticket};
use super::order::{Needs, home_of};
use super::run::{Finding, Ran, Run};
use super::settling::{tell_verdict, verdict_key};
use super::{BATCH_BYTES, PATIENCE, PATIENCE_MAX, TIME_FOR_EACH, Trades, lender, own_log};
use crate::arguments::{Args, Keyword};
use crate::commit::awaits_disk_room;
use crate::families::transactions;
use crate::gate;
use crate::host::{Host, Writes};
use crate::jobs::{self, Task};
use crate::outcome::{Cause, Outcome, Stop, refused};
use crate::receipts::{self, RequestId};
use crate::request::Request;
use crate::waits::{BACKLOG_MAX, OWED, WAITED_IN_VAIN};
use crate::written::{Timed, Verdict, admission, carriers};
use scatterback_datatypes::NAME_TAKEN;
use scatterback_keyspace::borrowed::{Borrowed, tie_share};
use scatterback_log::{Kind, Write, WriteList};
use scatterback_protocol::message::encode;
use scatterback_protocol::stamp::{LATE, Undated};
use scatterback_protocol::trade::TradeId;
use scatterback_protocol::{ALONE, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// An attempt that has been getting on for so long is not held up by a fault.
const LONG: Duration = Duration::from_secs(1);
/// An attempt asks so many without waiting for others, and first so many of those that the last one waited for in vain.
const FEW_SLOTS: usize = 16;
/// What each further run counts for against the limit on time, besides its work.
const ROUND_TRIP: Duration = Duration::from_micros(250);

pub fn across(request: &mut Request) -> Outcome {
    request.host.map().ok_or(crate::outcome::NO_MAP)?;
    if Keyword::new(request.args[2]).as_str() == "glance" {
        return super::glance::run(request);
    } else if let [_, _, word, key] = *request.args
        && Keyword::new(word).as_str() == "watch"
    {
        let slot = Some(Slot::of(key));
        let exists = request.on_slot(slot, |call| Ok(call.keys.get(key)?.is_some()))?;
        request.args = &request.args[2..];
        transactions::watch(request)?;
        request.reply.rewind(0);
        let token = lender::mark_of(key, request.host, request.shared) | u64::from(exists);
        request.reply.bulk(token.to_string());
        return Ok(());
    }
    run(request, request.args, None)
}

/// `ACROSS` with these arguments, and with an id if it came in `ONCE`.
pub fn run<'a>(request: &mut Request<'a>, args: Args<'a>, id: Option<RequestId>) -> Outcome {
    if let Some(ticket) = &request.session.front.trade {
        if let Some(cause) = ticket.hold() {
            return Err(Stop::Held(ticket.id.home, cause));
        } else if let Seat::Arrived(reply, shown) = &mut *ticket.seat() {
            request.reply.adopt(std::mem::take(reply));
            request.tally.shown = *shown;
            request.host.count_requests(ticket.id.home, 1);
            return Ok(());
        }
    }
    request.host.map().ok_or(crate::outcome::NO_MAP)?;
    if carriers::must_wait(request) && request.session.front.trade.is_none() {
        return Err(Stop::Held(home_of(args)?, Cause::Kept));
    }
    let (session, trades) = (&*request.session, &mut request.shared.trades);
    let mut attempt = match session
        .front
        .trade
        .as_ref()
        .and_then(|it| trades.attempts.held.remove(&it.id))
    {
        Some(attempt) if attempt.request == session.requests => attempt,
        _ if session.is_shared && id.is_none_or(|it| !it.is_settling) => {
            return Err(refused(ALONE));
        }
        left_over => {
            if let Some(mut it) = left_over {
                it.end(trades);
            }
            Attempt::first(request, home_of(args)?)
        }
    };
    let outcome = (request.admit(attempt.id.home)).and_then(|_| attempt.advance(request, args, id));
    let outcome = match outcome {
        // The pop that it would wait for needs its locks.
        Err(Stop::Held(_, Cause::Owed)) => Err(refused(OWED)),
        outcome => outcome,
    };
    if let Phase::Joining(wanted) = &mut attempt.progress.phase {
        let wanted = std::mem::take(wanted);
        attempt.progress.phase = Phase::Borrowing;
        Convoys::join(request, (args, id), attempt, wanted);
        return outcome;
    }
    let (trades, now) = (&mut request.shared.trades, request.clock.now);
    attempt.gives_way = match outcome {
        Err(Stop::Held(_, Cause::Trading | Cause::OwnJob) | Stop::Unfinished) => false,
        Err(Stop::Held(_, Cause::Backlog | Cause::Cleaner)) => {
            attempt.note_alive(now);
            false
        }
        Err(Stop::Held(..)) => true,
        _ => {
            attempt.end(trades);
            return outcome;
        }
    };
    attempt.progress.time_kept_since = request.session.front.reruns.kept_since();
    let mut work = 0;
    attempt.ask_some(&mut work, now, &mut trades.outbox);
    request.tally.work += work;
    trades.attempts.has_newcomer |= attempt.progress.is_queued();
    trades.attempts.held.insert(attempt.id, attempt);
    outcome
}

/// A request that is sent again keeps its age, and so in the end is the oldest.
fn sent_by(request: &mut Request) -> Time {
    let began = request.session.front.began.unwrap_or(request.clock.now);
    admission::timed(request).sent_by().min(began)
}

/// Below feature level 9, other masters take only an undated stamp (rule: no-late-writes).
fn stamp_of(request: &mut Request) -> Timed {
    let mut timed = admission::timed(request);
    let now = request.clock.now;
    if timed.to_steady.is_none() && timed.stamp.undated.is_none() {
        timed.stamp.undated =
            Some([Undated::Open, Undated::ClosedAtOnce][usize::from(timed.is_hasty)]);
        if now < timed.deadline {
            timed.since = timed.since.max(timed.deadline);
        }
    }
    timed
}

impl Attempt {
    fn first(request: &mut Request, home: Slot) -> Box<Attempt> {
        let age_ms = (request.clock.now - sent_by(request)).as_millis() as u64;
        let began_ms = request.clock.wall_ms.saturating_sub(age_ms);
        Box::new(Attempt::begin(request, home, began_ms, Terms::default()))
    }

    pub(super) fn begin(request: &mut Request, home: Slot, began_ms: u64, terms: Terms) -> Attempt {
        let id = TradeId {
            began_ms,
            log: own_log(request.host),
            number: request.host.log().reserve_numbers(1).0,
            home,
            losses: request.host.log().losses().count(),
            wounds: (request.host.log().losses().wounds().len() as u32)
                .try_into()
                .ok(),
        };
        let (now, mut progress) = (request.clock.now, Progress::default());
        progress.borrowed = Some(Borrowed::new(home, terms.naming, request.host.log()).into());
        (request.session.front.job, request.session.front.reruns) = Default::default();
        let (stamp, sent_by) = (stamp_of(request), sent_by(request));
        Attempt {
            id,
            client: Some(request.session.origin.client),
            riders: 0,
            may_ride: true,
            request: request.session.requests,
            ticket: Arc::downgrade(request.session.front.trade.insert(Ticket::new(id).into())),
            number: request.standing.number,
            stamp,
            sent_by,
            terms,
            began: now,
            alive_at: now,
            gives_way: false,
            deadline: now + terms.patience,
            next_hold: now + terms.patience / 2,
            slow: BTreeSet::new(),
            progress,
        }
    }

    fn advance<'a>(
        &mut self,
        request: &mut Request<'a>,
        args: Args<'a>,
        id: Option<RequestId>,
    ) -> Outcome {
        (self.stamp, self.number) = (stamp_of(request), request.standing.number);
        if let Some(crowd) = self.progress.crowd.take()
            && convoy::may_ride(request, args, id, self)
        {
            let needs = self.terms.needs;
            // Even if its home stays, its door learns where to send the next.
            if needs.is_roaming && (crowd.home != self.id.home || !needs.is_joining) {
                return Err(Stop::Refused(crowd.refusal().into()));
            }
            self.terms.has_met_crowd = true;
            self.progress.failure.get_or_insert(None);
        }
        loop {
            let progress = &mut self.progress;
            let is_waiting = progress.is_waiting();
            let is_long = progress.bytes > BATCH_BYTES || self.began + LONG <= self.alive_at;
            // A long one has much to lose. A death still frees its keys, by the next map.
            if progress.bytes > BATCH_BYTES {
                self.terms.patience = self.terms.patience.max(PATIENCE_MAX);
            }
            match progress.failure.take() {
                Some(Some(refusal)) if refusal == LATE && request.standing.is_forwarded => {
                    return Err(admission::stop_as_late(request, self.id.home));
                }
                // This node is its sender, and looks whether the client is still there.
                Some(Some(refusal)) if refusal == LATE => {
                    self.begin_again(request)?;
                    return Err(Stop::Held(self.id.home, Cause::Late));
                }
                Some(Some(refusal)) => return Err(Stop::Refused(refusal.into())),
                Some(None) => {
                    progress.awaited.clear();
                    self.begin_again(request)?
                }
                None if is_waiting
                    && progress.unasked.is_empty()
                    && self.deadline <= request.clock.now =>
                {
                    self.begin_again(request)?
                }
                // Like a job, a long one uses up none of the time for which it may be held.
                None if is_waiting && is_long => {
                    return Err(Stop::Held(self.id.home, Cause::OwnJob));
                }
                None if is_waiting => return Err(Stop::Held(self.id.home, Cause::Trading)),
                None if matches!(progress.phase, Phase::Voting(..)) => {
                    if let Some(outcome) = self.conclude(request, id) {
                        return outcome;
                    }
                }
                None if matches!(progress.phase, Phase::Closing(..)) => {
                    if let Phase::Closing(ran, shares) = std::mem::take(&mut progress.phase) {
                        self.prepare(&mut request.shared.trades, ran, shares)
                    }
                }
                None => match self.try_to_run(request, args, id)? {
                    // It has been answered from its receipt.
                    None => return Ok(()),
                    Some(Finding::Lacks(wanted, work)) => {
                        // Its repeats keep their age, so their locks would starve the reads of its keys.
                        if id.is_some() && self.progress.parties.is_empty() {
                            gate::enter(true, request.host)?;
                        }
                        self.may_ride = convoy::may_ride(request, args, id, self);
                        let is_joining = self.terms.has_met_crowd || self.terms.needs.is_joining;
                        if is_joining && self.may_ride && self.progress.parties.is_empty() {
                            self.progress.phase = Phase::Joining(wanted);
                            return Err(Stop::Held(self.id.home, Cause::Riding));
                        }
                        // A unit of work takes about a nanosecond.
                        self.progress.spent += ROUND_TRIP + Duration::from_nanos(work as u64);
                        self.progress.note_lack(&wanted);
                        self.borrow(wanted)
                    }
                    Some(Finding::LacksIds(count)) => {
                        self.terms.new_ids = count;
                        self.begin_again(request)?
                    }
                    Some(Finding::NameTaken) => {
                        self.terms.naming = request.seed().wrapping_add(self.id.number);
                        self.begin_again(request)?
                    }
                    // It could write no verdict. Each master sees that the expiry needs none.
                    Some(Finding::Ran(ran, _))
                        if id.is_none()
                            && ran.summary.only_expiries.is_some()
                            && matches!(request.host.writes(), Writes::Refused(_)) =>
                    {
                        self.prepare(&mut request.shared.trades, ran, BTreeMap::new())
                    }
                    // A read has found a key expired, and must write that.
                    Some(Finding::Ran(_, shares))
                        if !shares.is_empty() && !self.terms.needs.may_write =>
                    {
                        self.terms.needs.may_write = true;
                        self.begin_again(request)?
                    }
                    Some(Finding::Ran(ran, shares)) => {
                        self.prepare(&mut request.shared.trades, ran, shares)
                    }
                },
            }
        }
    }

    fn try_to_run<'a>(
        &mut self,
        request: &mut Request<'a>,
        args: Args<'a>,
        id: Option<RequestId>,
    ) -> Outcome<Option<Finding>> {
        let (progress, count) = (&mut self.progress, u64::from(self.terms.new_ids));
        let limits = request.shared.config.jobs.limits;
        let guesses = progress.has_run_often();
        if guesses && progress.spent > limits.time {
            request.session.front.job = None;
            let limit = format!("--job-time {:?}", limits.time);
            let text = format!("ERR the request ran for too long ({limit}), and has had no effect");
            return Err(Stop::Refused(text.into()));
        }
        let run = if let Phase::Running(run) = std::mem::take(&mut progress.phase) {
            run
        } else {
            let loans =
                (progress.parties.iter()).filter_map(|(&slot, it)| Some((slot, it.loan?.1 + 1)));
            progress.runs += 1;
            request
                .session
                .front
                .reruns
                .note_write_at(progress.written_until);
            progress.last_run_began = request.clock.now;
            Arc::new(Run {
                date: self.stamp.steady_date(request.clock.now),
                guesses: guesses && progress.bytes < limits.bytes / 2,
                borrowed: progress.borrowed.clone().expect("it has begun"),
                marks: progress.marks.clone(),
                new_ids: Arc::new(
                    loans
                        .map(|(slot, first)| (slot, first..first + count))
                        .collect(),
                ),
                receipt: id.map(|it| (it.client.into(), it.seq)),
                has_script: self.terms.needs.has_script,
                supply: (self.terms.needs.has_script && progress.keeps_lacking_keys())
                    .then(Arc::default),
                finding: Default::default(),
            })
        };
        self.deadline = request.clock.now + self.terms.patience;
        if run.supply.as_ref().is_some_and(|it| it.answer()) {
            progress.spent += ROUND_TRIP;
            request.shared.jobs.nudge();
        }
        match jobs::perform(request, Some(self.id.home), id, Task::Trade(&run, args)) {
            Err(Stop::Held(_, Cause::Trading)) => {
                request.session.front.job = None;
                let (needs, finding) = run.take_finding().expect("it is held with a finding");
                let may_write = needs.may_write || self.terms.needs.may_write;
                self.terms.needs = Needs { may_write, ..needs };
                self.be_patient(PATIENCE + TIME_FOR_EACH * needs.keys as u32);
                Ok(Some(finding))
            }
            Err(Stop::Refused(text)) if text == NAME_TAKEN => Ok(Some(Finding::NameTaken)),
            outcome => {
                progress.phase = Phase::Running(run);
                if let Err(Stop::Held(_, Cause::OwnJob)) = outcome {
                    self.be_patient(PATIENCE_MAX);
                    self.have_judged();
                }
                outcome.map(|()| None)
            }
        }
    }

    pub(super) fn borrow(&mut self, mut wanted: BTreeMap<Slot, WriteList>) {
        let slow = std::mem::take(&mut self.slow);
        if wanted.keys().any(|it| slow.contains(it)) {
            wanted.retain(|it, _| slow.contains(it));
        }
        if self.progress.parties.is_empty() && wanted.len() > FEW_SLOTS && self.riders == 0 {
            self.progress.phase = Phase::Queued;
        }
        for (slot, keys) in wanted {
            self.progress.parties.entry(slot).or_default().wanted = keys;
            self.progress.unasked.push_back(slot);
        }
    }

    pub(super) fn prepare(
        &mut self,
        trades: &mut Trades,
        mut ran: Box<Ran>,
        mut shares: BTreeMap<Slot, VecDeque<WriteList>>,
    ) {
        let (home, progress) = (self.id.home, &mut self.progress);
        // It counts at an instant at which nobody can read any of its keys.
        if std::mem::take(&mut progress.lets_read) {
            progress.unasked = progress.parties.keys().copied().collect();
            return progress.phase = Phase::Closing(ran, shares);
        }
        // A participant may leave out all of its writes, but never some.
        let are_whole = shares.values().all(|it| it.len() == 1);
        self.progress.only_expiries = ran.summary.only_expiries.filter(|_| are_whole);
        // If the home's writes are too many for one record, it promises them like any participant. So does a convoy's.
        let is_convoy = self.riders > 0;
        let few = (shares.extract_if(home..=home, |_, it| it.len() == 1 && !is_convoy)).next();
        let mut writes = few.and_then(|mut it| it.1.pop_front()).unwrap_or_default();
        if !shares.is_empty() {
            writes.push(Write {
                kind: Kind::Verdict,
                value: &encode(&Vec::from_iter(shares.keys())),
                ..Write::tombstone(&verdict_key(self.id))
            });
            ran.summary.only_expiries = None;
        }
        // The home's own record shows that its locks have held. Without one, it votes like the others.
        let must_vote = |slot: &Slot| {
            *slot != home || is_convoy || writes.bytes() == 0 || shares.contains_key(slot)
        };
        let progress = &mut self.progress;
        progress.unasked = progress.parties.keys().copied().filter(must_vote).collect();
        progress.end_borrowing(
            Phase::Voting(ran, writes),
            &mut trades.attempts.spent_copies,
        );
        progress.bytes = shares.values().flatten().map(WriteList::bytes).sum();
        for (slot, parts) in shares {
            progress.written.insert(slot);
            progress.parties.entry(slot).or_default().unsent = parts;
        }
    }

    /// Runs the request with the trade's result in place of its commands. None if the attempt has failed.
    fn conclude(&mut self, request: &mut Request, id: Option<RequestId>) -> Option<Outcome> {
        let (trade, home, now) = (self.id, self.id.home, request.clock.now);
        let (claim, progress) = (self.claim(home, now), &mut self.progress);
        let Phase::Voting(ran, writes) = &mut progress.phase else {
            unreachable!("it has run")
        };
        let loan = progress.parties[&home].loan.expect("every party has lent");
        let (host, shared) = (&mut *request.host, &mut *request.shared);
        // A doubt since its run may have changed the time (rule: clocks-are-outvoted).
        let was_doubted = host.knows_time_since() > Some(progress.last_run_began);
        if ran.summary.has_used_time && was_doubted
            || writes.bytes() > 0 && !shared.trades.loans.has_held(trade, home, loan, host.log())
        {
            progress.failure = Some(None);
            return None;
        }
        let named = ran.named.only(|it| Slot::of(it) == home);
        // A home that has promised its writes was judged then.
        if !progress.written.contains(&home) {
            shared.written.named.clone_from(&named);
            match lender::judge((trade, home), claim, now, host, shared) {
                Verdict::InTime => {}
                Verdict::Unsettled(_) => return Some(Err(Stop::Held(home, Cause::NotReady))),
                Verdict::Late => {
                    progress.failure = Some(Some(LATE.into()));
                    return None;
                }
            }
        }
        if ran.summary.only_removes && !progress.written.is_empty() && awaits_disk_room(host) {
            return Some(Err(Stop::Held(home, Cause::Backlog)));
        }
        // Each key has met the rule on late writes as of when it was locked.
        (request.standing.stamp.seen, request.standing.number) = (Time::NEVER, 0);
        let (writes, mut is_adopted) = (tie_share(writes.clone(), true, host.log(), home), false);
        request.host.log().locks.running = Some(trade);
        request.standing.sent_by = Some(self.sent_by);
        let outcome = request.on_slot(Some(home), |call| {
            receipts::run_once(call, id, |call| {
                is_adopted = true;
                call.keys.adopt(&ran.summary, writes.iter());
                call.named.clone_from(&named);
                call.publications.clone_from(&ran.publications);
                if id.is_some() {
                    (call.reply).encoded(ran.in_receipt.as_ref().map_or(&ran.reply[..], |it| it));
                }
                Ok(())
            })
        });
        let (log, trades) = (request.host.log(), &mut request.shared.trades);
        log.locks.running = None;
        if is_adopted && outcome.is_ok() {
            request.reply.rewind(0);
            request.reply.adopt(std::mem::take(&mut ran.reply));
            trades.counts.finished += 1;
            self.note_decided(writes.bytes() > 0, now, request.host, trades);
        }
        Some(outcome)
    }

    /// It has taken effect, with a record if it has any writes.
    pub(super) fn note_decided(
        &mut self,
        has_writes: bool,
        now: Time,
        host: &mut dyn Host,
        trades: &mut Trades,
    ) {
        // Other slots have gone on from the instant of its run, so no read may come before it any more.
        has_writes.then(|| host.log().note_expiry_seen(0));
        trades.decided_at = now;
        trades.loans.end(self.id, self.id.home);
        trades.note_freed(self.id.home);
        let written = std::mem::take(&mut self.progress.written);
        tell_verdict(self.id, written, now, host, trades);
        // The verdict now speaks for it.
        self.progress.parties.clear();
    }

    /// Some of the slots that it waits for. Trades for the same keys then queue at the same first ones. The others are
    /// to find each silent master.
    pub(super) fn slowest(&self) -> BTreeSet<Slot> {
        let awaited = self.progress.awaited.iter().copied();
        let spread = awaited.clone().step_by(2 * awaited.len() / FEW_SLOTS + 1);
        awaited.take(FEW_SLOTS / 2).chain(spread).collect()
    }

    pub(super) fn end(&mut self, trades: &mut Trades) {
        self.abort(&mut trades.outbox, &mut trades.attempts.spent_copies);
    }

    /// Each attempt waits twice as long as the one before.
    fn begin_again(&mut self, request: &mut Request) -> Outcome {
        let now = request.clock.now;
        if *self.terms.failing_since.get_or_insert(now) + BACKLOG_MAX <= now {
            return Err(refused(WAITED_IN_VAIN));
        }
        self.end(&mut request.shared.trades);
        request.shared.trades.counts.repeated += 1;
        self.terms.patience = PATIENCE_MAX.min(2 * self.terms.patience);
        *self = Attempt {
            slow: self.slowest(),
            ..Attempt::begin(request, self.id.home, self.id.began_ms, self.terms)
        };
        Ok(())
    }
}
