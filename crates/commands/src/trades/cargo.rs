//! What one attempt of a convoy does with its riders: it runs each on the copies as the earlier ones have left them,
//! and ends them all with one record (rule: convoys-are-serial).

use super::attempt::{Attempt, Phase};
use super::convoy::{Exit, Rider, Seat, as_request, merged};
use super::run::{Finding, Ran, Run, pack};
use super::{POLL, TURN_WORK};
use crate::host::{Access, Writes};
use crate::outcome::{Cause, Outcome, Stop};
use crate::receipts;
use crate::session::Session;
use crate::sweeper::Context;
use crate::view::Summary;
use crate::waits::BACKLOG_MAX;
use scatterback_keyspace::collection::Type;
use scatterback_log::{Kind, Write, WriteList, hidden_tag};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::trade::{self, Removal};
use scatterback_protocol::{Seq, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

/// A rider that still lacks a key after so many rounds goes alone. A script finds only one page in each, and a few large
/// collections have dozens on its way.
const ROUNDS_FOR_KEYS: u32 = 8;
const ROUNDS_FOR_PAGES: u32 = 64;
/// So does one that writes more.
const RIDER_WRITES_MAX: usize = 64 << 10;
/// What the riders write may take so much, before the writes of each key are reduced to the last.
const WRITES_MAX: usize = 2 << 20;
/// About what a receipt takes beyond its reply.
const RECEIPT_BYTES: usize = 128;
const RECEIPTS_MAX: usize = 128 << 10;

pub(super) struct Cargo {
    pub home: Slot,
    /// Those that are yet to run in this round, and those that wait for the next.
    due: VecDeque<Rider>,
    lacking: Vec<(Rider, BTreeMap<Slot, WriteList>)>,
    /// In the order in which they count.
    served: Vec<(Rider, Box<Ran>)>,
    /// These are to take the next convoy.
    pub deferred: Vec<Rider>,
    rounds: u32,
    has_all_named: bool,
    writes: BTreeMap<Slot, WriteList>,
    written_bytes: usize,
    receipt_bytes: usize,
    /// The clients that `ONCE` has named. A duplicate must not run beside its original.
    senders: BTreeSet<Vec<u8>>,
    /// A rider has put something into these for which a client may be blocked, with the least removal that could
    /// take it away (rule: waiters-come-before-removals).
    filled: BTreeMap<Vec<u8>, Removal>,
    /// For each slot that has lent, the ids that are left for new collections.
    new_ids: Arc<BTreeMap<Slot, Range<u64>>>,
    first_run_at: Option<Time>,
    pub prepared_at: Option<Time>,
    /// Its record has had to wait since then, and is not tried again before that.
    held: Option<(Time, Time)>,
}

impl Cargo {
    pub fn new(home: Slot, mut riders: Vec<Rider>) -> Cargo {
        // In any other order, more of them would be late.
        riders.sort_by_key(|it| (it.attempt.stamp.since, it.attempt.id));
        Cargo {
            home,
            due: riders.into(),
            lacking: Vec::new(),
            served: Vec::new(),
            deferred: Vec::new(),
            rounds: 0,
            has_all_named: false,
            writes: BTreeMap::new(),
            written_bytes: 0,
            receipt_bytes: 0,
            senders: BTreeSet::new(),
            filled: BTreeMap::new(),
            new_ids: Arc::default(),
            first_run_at: None,
            prepared_at: None,
            held: None,
        }
    }

    /// All its riders. Those that have run come first, so their positions are the numbers that participants know.
    pub fn unload(&mut self) -> Vec<Rider> {
        let (served, lacking) = (self.served.drain(..), self.lacking.drain(..));
        let ran = served.map(|it| it.0).chain(lacking.map(|it| it.0));
        ran.chain(self.due.drain(..)).collect()
    }

    /// If it takes any, the attempt must fail.
    pub fn take_if(&mut self, is_taken: impl Fn(&Rider) -> bool) -> Vec<Rider> {
        let (served, lacking) = (self.served.iter(), self.lacking.iter());
        let mut all = (served.map(|it| &it.0).chain(lacking.map(|it| &it.0))).chain(&self.due);
        if !all.any(&is_taken) {
            return Vec::new();
        }
        let (taken, left): (_, Vec<_>) = self.unload().into_iter().partition(is_taken);
        self.due = left.into();
        taken
    }

    /// Borrows what the riders need, runs them, and then has their writes sent. Returns a record's number if the
    /// convoy has ended.
    pub fn load(
        &mut self,
        attempt: &mut Attempt,
        session: &mut Session,
        work: &mut usize,
        context: &mut Context,
    ) -> Option<Seq> {
        let now = context.clock.now;
        if !self.has_all_named {
            // It may have asked only the slow slots so far.
            self.has_all_named = !borrow(attempt, self.due.iter().map(|it| &it.wanted));
            if !self.has_all_named {
                return None;
            }
        }
        if context.host.access(self.home) == Access::Wait {
            return None;
        }
        attempt.note_alive(now);
        for (&slot, party) in &attempt.progress.parties {
            if !self.new_ids.contains_key(&slot) {
                let first = party.loan.expect("every party has lent").1 + 1;
                Arc::make_mut(&mut self.new_ids)
                    .insert(slot, first..first + u64::from(attempt.terms.new_ids));
            }
        }
        self.first_run_at.get_or_insert(now);
        while *work < 8 * TURN_WORK
            && let Some(rider) = self.due.pop_front()
        {
            self.serve(rider, attempt, work, context);
            *work += usize::from(context.shared.timer.end_request()) * 8 * TURN_WORK;
        }
        if !self.due.is_empty() {
            return None;
        } else if !self.lacking.is_empty() {
            self.rounds += 1;
            let is_asking = borrow(attempt, self.lacking.iter().map(|it| &it.1));
            self.due.extend(self.lacking.drain(..).map(|it| it.0));
            *work += usize::from(!is_asking) * 8 * TURN_WORK;
            return None;
        } else if self.served.is_empty() {
            return Some(Seq(0));
        }
        // Its runs have gone by this node's time, so a pause must show before its record (rule: clocks-are-outvoted).
        session.freshness.note_input((1, 1), context.host);
        self.prepared_at = Some(now);
        self.prepare(attempt, context);
        None
    }

    fn serve(
        &mut self,
        mut rider: Rider,
        attempt: &mut Attempt,
        work: &mut usize,
        context: &mut Context,
    ) {
        let is_duplicate = rider
            .id()
            .is_some_and(|it| self.senders.contains(it.client));
        if rider.has_gone() {
            return;
        } else if is_duplicate || self.written_bytes > WRITES_MAX {
            return self.deferred.push(rider);
        }
        let exit = match self.run(&rider, attempt, work, context) {
            Ok(Finding::Lacks(wanted, _)) if self.rounds < rounds_max(&wanted) => {
                wanted
                    .keys()
                    .for_each(|&it| _ = rider.wanted.entry(it).or_default());
                return self.lacking.push((rider, wanted));
            }
            Ok(Finding::Ran(ran, shares)) => {
                let bytes: usize = shares.values().flatten().map(WriteList::bytes).sum();
                let receipt_bytes = rider.id().map_or(0, |_| RECEIPT_BYTES + ran.reply.len());
                let room = RECEIPTS_MAX.min(context.host.log().record_bytes_max() / 4);
                let is_owed = |(key, least): (&Vec<u8>, &Removal)| {
                    ran.named.removal_from(key) >= Some(*least)
                };
                if !ran.publications.is_empty()
                    || bytes > RIDER_WRITES_MAX
                    || bytes > 0 && !attempt.terms.needs.may_write
                    || receipt_bytes > room.min(context.host.log().value_bytes_max())
                {
                    Exit::Alone
                } else if self.receipt_bytes + receipt_bytes > room
                    || self.filled.iter().any(is_owed)
                {
                    return self.deferred.push(rider);
                } else {
                    self.written_bytes += bytes;
                    self.receipt_bytes += receipt_bytes;
                    self.senders.extend(rider.id().map(|it| it.client.to_vec()));
                    for (slot, parts) in shares {
                        rider.wanted.entry(slot).or_default();
                        (parts.iter().flat_map(WriteList::iter))
                            .for_each(|it| self.write(slot, it, attempt));
                    }
                    return self.served.push((rider, ran));
                }
            }
            // Its own request has its receipt fetched, or is answered from that.
            Err(Stop::Held(_, Cause::NotReady) | Stop::Unfinished) => Exit::Again,
            // Even an error may rest on what the earlier ones have written, which does not count yet.
            _ => Exit::Alone,
        };
        rider.leave(exit, context.clock.now, &mut context.shared.trades);
    }

    fn run(
        &self,
        rider: &Rider,
        attempt: &Attempt,
        work: &mut usize,
        context: &mut Context,
    ) -> Outcome<Finding> {
        let (caller, progress) = (&rider.caller, &attempt.progress);
        let run = Run {
            borrowed: progress.borrowed.clone().expect("it has begun"),
            marks: progress.marks.clone(),
            new_ids: self.new_ids.clone(),
            receipt: None,
            guesses: false,
            time_ms: None,
            date: rider.attempt.stamp.steady_date(context.clock.now),
            has_script: rider.attempt.terms.needs.has_script,
            supply: None,
            finding: Default::default(),
        };
        let mut session = Session {
            id: caller.id,
            role: caller.role,
            login: caller.login.clone(),
            no_hold: caller.no_hold,
            is_ordered: caller.is_ordered,
            requests: rider.attempt.request,
            ..Session::default()
        };
        session.front.began = Some(rider.attempt.began);
        let outcome = as_request(context, &mut session, |request| {
            let (args, arena) = (rider.words.each(), request.arena);
            let args = &*arena.alloc_slice_fill_iter(args.map(|it| &*arena.alloc_slice_copy(it)));
            let work_max = request.shared.config.jobs.short_work;
            request.reply.resp3 = caller.resp3;
            let outcome = request.on_slot_uncounted(Some(self.home), |call| {
                call.keys.work_max = work_max;
                receipts::run_once(call, rider.id(), |call| run.perform(call, args))?;
                Err(Stop::Unfinished)
            });
            *work += request.tally.work;
            outcome
        });
        match (outcome, run.take_finding()) {
            (Err(Stop::Held(_, Cause::Trading)), Some((_, finding))) => Ok(finding),
            (outcome, _) => outcome,
        }
    }

    /// The later riders see it as if it had been lent so.
    fn write(&mut self, slot: Slot, write: Write, attempt: &mut Attempt) {
        let progress = &mut attempt.progress;
        let borrowed = Arc::make_mut(progress.borrowed.as_mut().expect("it has begun"));
        match Type::name_of(write.kind, write.value) {
            _ if !write.kind.is_key() => {}
            "stream" => _ = self.filled.insert(write.key.into(), Removal::Discard),
            "list" | "zset" if borrowed.is_absent(write.key) => {
                self.filled.insert(write.key.into(), Removal::Routine);
            }
            _ => {}
        }
        if !Mutant::RiderSeesNoEarlierWrite.is_on() {
            borrowed.overwrite(slot, write);
        }
        if progress.marks.contains_key(write.key) && !Mutant::RiderBreaksNoWatch.is_on() {
            Arc::make_mut(&mut progress.marks).remove(write.key);
        }
        if write.kind == Kind::Anchor {
            let ids = Arc::make_mut(&mut self.new_ids).get_mut(&slot);
            ids.and_then(Range::next);
        }
        self.writes.entry(slot).or_default().push(write);
    }

    fn prepare(&mut self, attempt: &mut Attempt, context: &mut Context) {
        let (now, mut summary) = (context.clock.now, Summary::default());
        for (number, (rider, ran)) in (0..).zip(&self.served) {
            summary.add(&ran.summary);
            let mut by_slot = BTreeMap::<_, Vec<_>>::new();
            (ran.named.keys()).for_each(|key| by_slot.entry(Slot::of(key)).or_default().push(key));
            for (slot, keys) in by_slot {
                // A key that it has not borrowed is one that it has only read, in a command that has failed.
                let Some(party) = attempt.progress.parties.get_mut(&slot) else {
                    continue;
                };
                let named = WriteList::from_iter(keys.iter().map(|it| Write::tombstone(it)));
                party.riders.push(trade::Rider {
                    number,
                    claim: rider.attempt.claim(slot, now),
                    named: named.into_bytes().into(),
                    marks: Vec::from_iter(keys.iter().filter_map(|it| ran.named.mark_of(it))),
                    fields: keys
                        .iter()
                        .flat_map(|it| ran.named.fields_of(it))
                        .copied()
                        .collect(),
                    removal: keys
                        .iter()
                        .filter_map(|it| ran.named.removal_from(it))
                        .max(),
                });
            }
        }
        let shares = (std::mem::take(&mut self.writes).into_iter())
            .map(|(slot, all)| (slot, last_of_each(all)));
        let (time_ms, most) = (
            attempt.progress.clock_ms,
            context.host.log().value_bytes_max(),
        );
        let shares = pack(shares, &mut summary, (self.home, time_ms), most);
        let ran = Ran {
            summary,
            ..Ran::default()
        };
        attempt.prepare(&mut context.shared.trades, ran.into(), shares);
    }

    /// All have voted. Returns the number of the record, if the riders have their replies.
    pub fn conclude(
        &mut self,
        attempt: &mut Attempt,
        session: &mut Session,
        context: &mut Context,
    ) -> Option<Seq> {
        let (trade, home, now) = (attempt.id, self.home, context.clock.now);
        let Phase::Voting(ran, verdict) = &attempt.progress.phase else {
            unreachable!("it has run")
        };
        let loan = attempt.progress.parties[&home]
            .loan
            .expect("every party has lent");
        // A doubt since its runs may have changed the time (rule: clocks-are-outvoted).
        if ran.summary.has_used_time && context.host.knows_time_since() > self.first_run_at
            || !(context.shared.trades.loans).has_held(trade, home, loan, context.host.log())
            || self.served.iter().any(|it| it.0.has_gone())
        {
            attempt.progress.failure = Some(None);
            return None;
        }
        let is_backed_up = self.held.is_some() && context.host.writes() == Writes::Backlogged;
        let mut spoiler = None;
        let outcome = match self.held {
            _ if is_backed_up => Err(Stop::Held(home, Cause::Backlog)),
            Some((_, until)) if now < until => return None,
            // The votes have confirmed what it has read.
            _ if verdict.bytes() + self.receipt_bytes == 0 => Ok(Seq(0)),
            _ => as_request(context, session, |request| {
                request.on_slot_uncounted(Some(home), |call| {
                    call.keys.adopt(&ran.summary, verdict.iter());
                    for (number, (rider, ran)) in (0..).zip(&self.served) {
                        let mut is_new = false;
                        spoiler = Some(number);
                        call.reply.rewind(0);
                        receipts::run_once(call, rider.id(), |call| {
                            is_new = true;
                            call.reply.encoded(&ran.reply);
                            Ok(())
                        })?;
                        if !is_new && !Mutant::ConvoyIgnoresReceipt.is_on() {
                            return Err(Stop::Unfinished);
                        }
                    }
                    spoiler = None;
                    Ok(())
                })?;
                Ok(request.tally.shown)
            }),
        };
        let since = self.held.map_or(now, |it| it.0);
        let trades = &mut context.shared.trades;
        match (outcome, spoiler) {
            (Ok(record), _) => {
                Mark::ConvoyArrived.hit();
                attempt.note_decided(record > Seq(0), now, context.host, trades);
                trades.counts.finished += self.served.len() as u64;
                trades.counts.convoys += 1;
                // They are taken from the end.
                for (rider, ran) in self.served.drain(..).rev() {
                    rider.take_seat(Seat::Arrived(ran.reply, record));
                    trades.woken.extend(rider.attempt.client);
                }
                return Some(record);
            }
            // Another attempt at its request has been answered or settled meanwhile.
            (Err(_), Some(number)) => {
                self.served.remove(number).0.leave(Exit::Alone, now, trades);
                attempt.progress.failure = Some(None);
            }
            (Err(Stop::Held(_, cause @ (Cause::Backlog | Cause::Cleaner))), _)
                if now < since + BACKLOG_MAX =>
            {
                self.held = Some((since, now + POLL * u32::from(cause == Cause::Cleaner)));
                attempt.note_alive(now);
            }
            (Err(Stop::Held(_, Cause::Unconfirmed | Cause::NotReady | Cause::Locked)), _) => {}
            (Err(_), None) => {
                attempt.progress.refusers.insert(home);
                attempt.progress.failure = Some(None);
            }
        }
        None
    }
}

fn rounds_max(wanted: &BTreeMap<Slot, WriteList>) -> u32 {
    let has_key = |(&slot, keys): (&Slot, &WriteList)| {
        keys.iter().any(|it| !it.key.starts_with(&hidden_tag(slot)))
    };
    match wanted.iter().any(has_key) {
        true => ROUNDS_FOR_KEYS,
        false => ROUNDS_FOR_PAGES,
    }
}

/// Asks for what the attempt does not have yet. Returns false if that is nothing.
fn borrow<'w>(
    attempt: &mut Attempt,
    wanted: impl Iterator<Item = &'w BTreeMap<Slot, WriteList>>,
) -> bool {
    let progress = &attempt.progress;
    let borrowed = progress.borrowed.as_ref().expect("it has begun");
    let lacking = merged(wanted).into_iter().filter_map(|(slot, keys)| {
        let keys = keys.into_iter().filter(|it| !borrowed.has(it));
        let keys = WriteList::from_iter(keys.map(Write::tombstone));
        (keys.bytes() > 0 || !progress.parties.contains_key(&slot)).then_some((slot, keys))
    });
    let lacking = BTreeMap::from_iter(lacking);
    let has_any = !lacking.is_empty();
    attempt.borrow(lacking);
    has_any
}

/// Each key keeps the place of its first write, and the latest dates of all.
fn last_of_each(all: WriteList) -> WriteList {
    if all.iter().nth(1).is_none() {
        return all;
    }
    let arena = bumpalo::Bump::new();
    let (mut places, mut last) = (BTreeMap::new(), Vec::<Write>::new());
    for write in all.iter() {
        let place = *places.entry(write.key).or_insert(last.len());
        match last.get_mut(place) {
            Some(it) => {
                let dates = crate::written::dating::of_both(it.dates, write.dates, &arena);
                *it = Write { dates, ..write };
            }
            None => last.push(write),
        }
    }
    last.into_iter().collect()
}
