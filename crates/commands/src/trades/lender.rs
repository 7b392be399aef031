//! A participant's part in a trade, up to its vote.

use super::{BATCH_BYTES, FREED_A_TURN, Handled, Heard, own_log};
use crate::commit::{Obstacle, awaits_disk_room, current, fetch, stage};
use crate::departed::Wanted;
use crate::gate;
use crate::host::{Host, Writes};
use crate::outcome::{Cause, Outcome, Stop, refused};
use crate::shared::Shared;
use crate::waits::OWED;
use crate::written::dating::{self, Place};
use crate::written::listing::Sheets;
use crate::written::{Class, Named, Timed, Verdict, hash};
use scatterback_keyspace::borrowed::tie_share;
use scatterback_keyspace::survey;
use scatterback_log::feed::{Change, with_change};
use scatterback_log::{Gap, Grip, Kind, Log, RunningCommit, Write, WriteList, decision_key};
use scatterback_probes::Mutant;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::message::encode;
use scatterback_protocol::stamp::{self, LATE, Stamp, Undated};
use scatterback_protocol::trade::{
    Borrow, Claim, Crowd, LoanId, Prepare, Removal, Rider, TradeId, TradeMessage, TradeStep,
};
use scatterback_protocol::{AssignmentId, FeatureLevel, Seq, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

#[derive(Default)]
pub struct Loans {
    /// For each trade, when its loans end unless its home is heard from again.
    open: BTreeMap<TradeId, (Time, BTreeMap<Slot, Loan>)>,
    /// The keys of ended loans, whose locks still take memory.
    ended: Vec<WriteList>,
}

/// The keys of one slot that one trade has locked.
#[derive(Default)]
struct Loan {
    id: LoanId,
    assignment: Option<AssignmentId>,
    keys: WriteList,
    grip: Grip,
    /// Removals were refused already when it began.
    began_refused: bool,
    /// What it has lent is saved once this is.
    shown: Seq,
    /// That of the last message that it has answered.
    round: u32,
    /// That of the last whose traces it has left.
    traced: Option<u32>,
    lent_at: Time,
    /// For an undated stamp: the keys of the last round, and when they were lent.
    unjudged: (WriteList, Time),
    /// Those that others have written since the trade's stamp.
    late: WriteList,
    /// Those of them to which it may not even add.
    late_to_add: WriteList,
    commit: Option<RunningCommit>,
    /// What is left of the writes of the message that it is at.
    unstaged: Option<WriteList>,
    /// How many riders of a convoy it has judged, and those of them that it refuses.
    judged: usize,
    left_out: Vec<(u32, String)>,
    /// The feed's clock when it began.
    began_ms: u64,
    /// As much of the trade's change as has come.
    change: Option<Change>,
}

impl Loans {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    pub fn id_of(&self, trade: TradeId, slot: Slot) -> Option<LoanId> {
        Some(self.open.get(&trade)?.1.get(&slot)?.id)
    }

    /// No trade that has yet to write to these slots will have an earlier time in the feed (rule: trades-have-one-time).
    pub fn first_ms(&self, slots: SlotRange) -> Option<u64> {
        let loans = (self.open.values()).flat_map(|it| it.1.range(slots.first..=slots.last));
        loans.map(|it| it.1.began_ms).min()
    }

    /// Whether no key of this loan has changed since it was lent. A key that is locked does not even expire.
    pub fn has_held(&self, trade: TradeId, slot: Slot, id: LoanId, log: &Log) -> bool {
        let loan = self.open.get(&trade).and_then(|it| it.1.get(&slot));
        loan.is_some_and(|it| it.id == id && it.assignment == log.assignment(slot))
    }

    /// Their writes then count against others until they are retracted.
    pub fn has_judged_riders(&self, trade: TradeId, slot: Slot) -> bool {
        let loan = self.open.get(&trade).and_then(|it| it.1.get(&slot));
        loan.is_some_and(|it| it.judged > 0)
    }

    /// Whether another request has met one of the trade's locks.
    pub fn are_wanted(&self, trade: TradeId) -> bool {
        (self.open.get(&trade)).is_some_and(|it| it.1.values().any(|it| it.grip.is_wanted()))
    }

    pub fn prolong(&mut self, trade: TradeId, until: Time) {
        self.open.entry(trade).and_modify(|it| it.0 = until);
    }

    pub fn end(&mut self, trade: TradeId, slot: Slot) {
        let Some((_, loans)) = self.open.get_mut(&trade) else {
            return;
        };
        self.ended.extend(loans.remove(&slot).map(|it| it.keys));
        if loans.is_empty() {
            self.open.remove(&trade);
        }
    }

    pub fn end_all(&mut self) {
        let loans = std::mem::take(&mut self.open).into_values();
        self.ended
            .extend(loans.flat_map(|it| it.1.into_values()).map(|it| it.keys));
    }

    /// Also ends those of an earlier log, and those of trades that are `is_over`. Returns whether there were any.
    pub fn expire(
        &mut self,
        now: Time,
        host: &dyn Host,
        is_over: impl Fn(TradeId, &dyn Host) -> bool,
    ) -> bool {
        let (own, before) = (own_log(host), self.ended.len());
        let over = self.open.extract_if(.., |&trade, (until, loans)| {
            *until <= now || loans.values().take(1).any(|it| it.id.0 != own) || is_over(trade, host)
        });
        let loans = over.flat_map(|(_, (_, loans))| loans.into_values());
        self.ended.extend(loans.map(|it| it.keys));
        self.ended.len() > before
    }

    /// Frees the memory of a turn's worth of locks.
    pub fn forget_ended(&mut self, log: &mut Log) {
        let mut left = FREED_A_TURN;
        while let Some(keys) = self.ended.last_mut().filter(|_| left > 0) {
            let some = keys.iter().take(left);
            let count = some.inspect(|it| log.locks.forget(it.key)).count();
            keys.drop_first(count);
            left -= count;
            self.ended.pop_if(|it| it.bytes() == 0);
        }
    }

    /// Frees the keys, although the loan goes on.
    fn unlock(&mut self, trade: TradeId, slot: Slot) {
        if let Some(loan) = self.get(trade, slot) {
            loan.grip = Grip::default();
            let keys = std::mem::take(&mut loan.keys);
            self.ended.push(keys);
        }
    }

    fn get(&mut self, trade: TradeId, slot: Slot) -> Option<&mut Loan> {
        self.open.get_mut(&trade)?.1.get_mut(&slot)
    }
}

/// It changes with every write to a key for as long as some connection watches that. Its lowest bit is 0.
pub fn mark_of(key: &[u8], host: &mut dyn Host, shared: &Shared) -> u64 {
    shared.watches.writes_to(key).map_or(0, |writes| {
        let place = (own_log(host), host.log().assignment(Slot::of(key)));
        foldhash::quality::FixedState::default().hash_one((place, writes)) >> 2 << 1
    })
}

/// The trade's stamp on this node's clock. An undated one is known only as of when keys were `lent_at`.
fn timed(
    trade: TradeId,
    claim: Claim,
    (lent_at, now): (Time, Time),
    host: &dyn Host,
    shared: &Shared,
) -> Timed {
    let (age, clocks) = (Duration::from_nanos(claim.age_ns), &shared.written.clocks);
    let overdue = claim.overdue_ns.map(Duration::from_nanos);
    let until = overdue.map_or(Time::NEVER, |it| lent_at.back_by_up_to(it));
    let [date, seen, deadline, sent] = (claim.dated)
        .map_or([now.back_by(age), until, until, now], |it| {
            it.times.map(Time)
        });
    let stamp = Stamp {
        date,
        seen,
        deadline,
        sent,
        writer: writer_of(trade, claim, host),
        is_repeat: claim.is_repeat,
        follows: None,
        undated: (claim.dated.is_none()).then(|| claim.yields.unwrap_or(Undated::Open)),
    };
    clocks.time(stamp, claim.dated.map_or(0, |it| it.to_steady), now, now)
}

/// For an undated stamp: notes which keys were written by another between that and their loan. Each message of the
/// home tells that for the keys that were lent before it, so it is known before the writes of that time are
/// forgotten, however long the trade takes.
fn judge_early(
    (trade, slot): (TradeId, Slot),
    claim: Claim,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let (keys, lent_at) = std::mem::take(&mut shared.trades.loans.get(trade, slot)?.unjudged);
    let timed = timed(trade, claim, (lent_at, lent_at), host, shared);
    let (loan, written) = (shared.trades.loans.get(trade, slot)?, &mut shared.written);
    let running = std::mem::take(&mut written.named);
    for key in keys.iter().take_while(|_| claim.overdue_ns.is_some()) {
        for (class, late) in [
            (Class::Changes, &mut loan.late),
            (Class::Adds, &mut loan.late_to_add),
        ] {
            written.named.clear();
            written.named.add(key.key, class, true);
            if written.judge(&timed, (slot, lent_at), host) != Verdict::InTime {
                late.push(key);
            }
        }
    }
    written.named = running;
    Some(())
}

/// Each node numbers its own direct clients.
fn writer_of(trade: TradeId, claim: Claim, host: &dyn Host) -> u64 {
    match host.myself().is_some_and(|it| it.log == trade.log) {
        true => claim.writer,
        false => stamp::abroad(claim.writer, trade.log),
    }
}

/// Judges what the running request has named, as of when its keys were locked (rule: no-late-writes). It has any
/// that are not settled fetched.
pub fn judge(
    (trade, slot): (TradeId, Slot),
    claim: Claim,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Verdict {
    if claim.dated.is_none() {
        judge_early((trade, slot), claim, host, shared);
    }
    let Some(lent_at) = shared.trades.loans.get(trade, slot).map(|it| it.lent_at) else {
        return Verdict::InTime;
    };
    let timed = timed(trade, claim, (lent_at, now), host, shared);
    let written = &mut shared.written;
    let verdict = match shared.trades.loans.get(trade, slot) {
        Some(loan) if claim.dated.is_none() => {
            let late = [&loan.late, &loan.late_to_add][usize::from(claim.only_adds)];
            let is_counted = |key| {
                written
                    .named
                    .find(key)
                    .is_some_and(|it| it.class != Class::Reads)
            };
            match late.iter().any(|it| is_counted(it.key)) {
                true => Verdict::Late,
                false => Verdict::InTime,
            }
        }
        _ => written.judge(&timed, (slot, lent_at), host),
    };
    match verdict {
        Verdict::InTime => verdict,
        Verdict::Unsettled(ref keys) if keys.iter().all(|it| fetch(host, slot, it).is_ok()) => {
            verdict
        }
        _ => {
            written.keep_for_repeat(&timed.stamp, now);
            Verdict::Late
        }
    }
}

/// Locks the first of the keys, as many as fill a message. An older trade takes them from a younger one, so none
/// waits in a circle (rule: trades-wait-in-line).
pub fn lend(
    heard: &Heard,
    borrow: &Borrow,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Outcome<Handled> {
    let TradeMessage { trade, slot, .. } = heard.message;
    let &Borrow {
        round,
        may_write,
        claim,
        ..
    } = borrow;
    let earlier = shared
        .trades
        .loans
        .get(trade, slot)
        .map_or(0, |it| it.round);
    let Some(keys) = WriteList::checked(&borrow.keys).filter(|_| earlier < round) else {
        return Ok(Handled::Done);
    };
    let (trades, log) = (&mut shared.trades, &*host.log());
    for key in keys.iter().take_while(|_| borrow.is_crowd) {
        (trades.inbox.queues).note_crowd(hash(key.key), trade.home, now);
    }
    let is_taken = |key: &&[u8]| {
        let mut holders = log.locks.in_the_way(key, may_write);
        holders.any(|it| it < trade || trades.attempts.is_voting(it))
            || (trades.inbox.queues).has_ahead(trade, may_write, (slot, hash(key)))
    };
    let taken = Vec::from_iter(keys.iter().map(|it| it.key).filter(is_taken));
    if !taken.is_empty() {
        return Ok(queue_for(&taken, heard, now, shared));
    }
    let work = &mut trades.work;
    let entries = match read(&keys, borrow.needs_strings, slot, final_above, host, work)? {
        Ok(entries) => entries,
        Err(undecided) if undecided.is_empty() => return Ok(Handled::Later),
        Err(undecided) => return Ok(queue_for(&undecided, heard, now, shared)),
    };
    // A page is reached only through its collection's key.
    let visible = || entries.iter().filter(|it| Slot::of(it.key) == slot);
    let (own, writer) = (own_log(host), writer_of(trade, claim, host));
    let log = host.log();
    let rivals = visible().flat_map(|it| log.locks.in_the_way(it.key, may_write));
    let rivals = Vec::from_iter(rivals.filter(|&it| it != trade));
    // A home that has yet to hear of a loss here would write ties that are already broken.
    if log.losses().has_struck(slot, trade.losses)
        || shared.announcements.hold_up(slot)
        || may_write && must_give_way(heard, Claim { writer, ..claim }, visible(), now, shared)
        || !(log.reservations).admit_trade(sent_by(heard, claim), slot, visible().map(|it| it.key))
    {
        return Ok(Handled::Later);
    }
    if claim.dated.is_none() {
        judge_early((trade, slot), claim, host, shared);
    }
    let began_refused = matches!(host.writes(), Writes::Refused(_));
    for trade in BTreeSet::from_iter(rivals) {
        let (trades, step) = (&mut shared.trades, TradeStep::No(None));
        trades.loans.end(trade, slot);
        trades.outbox.push(TradeMessage { trade, slot, step });
        trades.inbox.queues.wake(SlotRange {
            first: slot,
            last: slot,
        });
    }
    let (log, loans) = (host.log(), &mut shared.trades.loans);
    // The trade comes after the unsaved requests that have written these keys, or if it writes, that have read
    // them. So no read may come before those any more.
    let shows_unsaved =
        visible().any(|it| log.is_unsaved(slot, it.key) || log.is_intent(slot, it.key));
    if may_write || shows_unsaved {
        log.note_expiry_seen(0);
    }
    let (until, loans) = loans.open.entry(trade).or_default();
    *until = (now + Duration::from_millis(borrow.life_ms.into())).max(*until);
    // The numbers that follow a loan's own are the ids of the collections that its trade may make.
    let loan = loans.entry(slot).or_insert_with(|| Loan {
        id: (own, log.reserve_numbers(1 + u64::from(borrow.new_ids)).0),
        assignment: log.assignment(slot),
        began_refused,
        began_ms: log.feed().clock_ms(),
        ..Loan::default()
    });
    if loan.round == 0 || keys.bytes() > 0 || claim.dated.is_none() {
        (loan.lent_at, loan.unjudged.1) = (now, now);
    }
    loan.round = round;
    loan.grip.let_read(borrow.lets_read);
    if shows_unsaved {
        loan.shown = log.last_seq();
    }
    for entry in visible() {
        if log.locks.add(entry.key, trade, may_write, &loan.grip) {
            loan.keys.push(Write::tombstone(entry.key));
            if claim.dated.is_none() {
                loan.unjudged.0.push(Write::tombstone(entry.key));
            }
        }
    }
    let clock_ms = log.feed().is_on().then(|| log.feed().clock_ms());
    let written_ago_ns = borrow.looks_back_ns.and_then(|span_ns| {
        let since = now.back_by_up_to(Duration::from_nanos(span_ns));
        let at = (shared.written).last_write(
            visible().map(|it| it.key),
            since,
            host.inherited_until(),
        )?;
        Some(now.0.saturating_sub(at.0))
    });
    let step = TradeStep::Lent {
        written_ago_ns,
        clock_ms,
        round,
        loan: loan.id,
        marks: Vec::from_iter(entries.iter().map(|it| mark_of(it.key, host, shared))),
        entries: entries.into_bytes().into(),
    };
    (shared.trades.outbox).push(TradeMessage { trade, slot, step });
    Ok(Handled::Done)
}

/// The trade has to wait for these keys, and its home is told if many do.
fn queue_for(keys: &[&[u8]], heard: &Heard, now: Time, shared: &mut Shared) -> Handled {
    let (TradeMessage { trade, slot, .. }, trades) = (&heard.message, &mut shared.trades);
    let crowds = keys.iter().filter_map(|key| {
        let home = (trades.inbox.queues).meeting_place(*trade, (*slot, hash(key)), now)?;
        let key = checksum(key);
        Some(Crowd { home, key })
    });
    if let Some(crowd) = crowds.min_by_key(|it| it.home)
        && shared.feature_level >= Some(FeatureLevel::HEAVY_LOADS)
    {
        let step = TradeStep::Crowded(crowd);
        trades.outbox.push(TradeMessage {
            step,
            ..heard.message
        });
    }
    Handled::Behind(keys.iter().map(hash).collect())
}

/// The trade's client had sent it by then.
fn sent_by(heard: &Heard, claim: Claim) -> Time {
    heard.at.back_by(Duration::from_nanos(claim.age_ns))
}

/// Whether a write of these keys would wait for a client that has hung up, or for another's repeat
/// (rule: no-late-writes). A trade waits before it locks them, or those could not go on.
fn must_give_way<'k>(
    heard: &Heard,
    claim: Claim,
    keys: impl Iterator<Item = Write<'k>>,
    now: Time,
    shared: &mut Shared,
) -> bool {
    let (written, TradeMessage { trade, slot, .. }) = (&mut shared.written, &heard.message);
    written.begin_request();
    keys.for_each(|it| written.named.add(it.key, Class::Reads, false));
    // At its home, its own client may be in that line.
    let number = shared
        .trades
        .attempts
        .number_of(*trade)
        .unwrap_or(heard.number);
    let mut is_behind = || {
        shared
            .departed
            .ahead_of(number, (Wanted::Keys(*slot), &written.named), now)
            .is_some()
    };
    !written.named.is_empty()
        && (is_behind() && !Mutant::OvertakeDeparted.is_on()
            || written.is_kept(claim.writer, sent_by(heard, claim), now))
}

/// Appends some of the trade's writes as intents, and with the last of all their promise. Returns false if it has
/// to wait.
pub fn prepare(
    heard: &Heard,
    part: &Prepare,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Outcome<bool> {
    let TradeMessage { trade, slot, .. } = heard.message;
    let (answer, trades) = (
        |step| TradeMessage { trade, slot, step },
        &mut shared.trades,
    );
    if Mutant::VoteWithoutLoan.is_on() {
        let loans = trades.loans.open.entry(trade).or_default();
        loans.1.entry(slot).or_default();
    } else if !trades.loans.has_held(trade, slot, part.loan, host.log()) {
        trades.outbox.push(answer(TradeStep::No(None)));
        return Ok(true);
    }
    let is_repeated = (trades.loans.get(trade, slot)).is_some_and(|it| it.round >= part.round);
    let Some(named) = WriteList::checked(&part.named).filter(|_| !is_repeated) else {
        return Ok(true);
    };
    if let Some(riders) = &part.riders {
        if !judge_riders(heard, riders, final_above, now, host, shared) {
            return Ok(false);
        }
        let loan = shared
            .trades
            .loans
            .get(trade, slot)
            .expect("it was just found");
        if !loan.left_out.is_empty() {
            let step = TradeStep::Without(std::mem::take(&mut loan.left_out));
            shared.trades.outbox.push(answer(step));
            shared.trades.loans.end(trade, slot);
            shared.written.retract(trade);
            return Ok(true);
        }
    } else {
        let names = (
            &named,
            part.marks.as_deref().unwrap_or_default(),
            part.fields.as_deref(),
        );
        if !admit(heard, names, (part.claim, part.removal), now, host, shared)? {
            return Ok(false);
        }
    }
    let (trades, mut has_writes) = (&mut shared.trades, !part.writes.is_empty());
    let ends_at = trades.loans.open[&trade].0;
    let loan = trades.loans.get(trade, slot).expect("it was just found");
    // As for a plain read, the watermark stands in for tombstones that cannot be written.
    if let Some(at_ms) = part.only_expiries.filter(|_| loan.commit.is_none())
        && (!has_writes || matches!(host.writes(), Writes::Refused(_)))
    {
        if !host.reach_expiry_watermark(at_ms) {
            return Err(refused(
                "TRYAGAIN a key has just expired, and writes are refused",
            ));
        }
        has_writes = false;
    }
    if part.riders.is_none() && loan.traced != Some(part.round) {
        match leave_traces(heard, part.claim, final_above, now, host, shared) {
            Err(Stop::Held(..)) => return Ok(false),
            traced => traced?,
        }
    }
    let timed = timed(trade, part.claim, (now, now), host, shared);
    let claims = part.riders.iter().flatten().map(|it| it.claim);
    let latest = claims.fold(sent_by(heard, part.claim), |at, it| {
        at.max(sent_by(heard, it))
    });
    let trades = &mut shared.trades;
    let loan = trades.loans.get(trade, slot).expect("it was just found");
    loan.traced = Some(part.round);
    if has_writes
        && !append(
            loan,
            (part, timed.lag_until(latest)),
            (trade, slot),
            final_above,
            host,
        )?
    {
        return Ok(false);
    }
    loan.round = part.round;
    if part.riders.is_none() {
        shared.written.note_vote(trade, &timed, latest, now);
    }
    let vote = answer(TradeStep::Yes(part.round));
    if !part.is_last {
        trades.outbox.push(vote);
        return Ok(true);
    }
    if let Some(commit) = loan.commit.take() {
        trades.doubts.add(slot, commit.id(), now, ends_at);
        (shared.notifier).note_promise((slot, commit.id()), part.events.as_ref());
        // A read that went back past this record would come before a trade that may already count.
        host.log().note_expiry_seen(0);
    }
    // Other writes may never be saved, if they are refused by now.
    let is_saved = !has_writes && host.log().is_saved(loan.shown);
    // The home's loan is what lets the trade be decided.
    match slot == trade.home && (has_writes || part.riders.is_some()) {
        true => trades.loans.unlock(trade, slot),
        false => trades.loans.end(trade, slot),
    }
    match Mutant::VoteBeforeSaved.is_on() {
        true => trades.outbox.push(vote),
        false if is_saved => trades.send_when_confirmed(vote, host),
        false => trades.send_when_safe(vote, has_writes, host),
    }
    Ok(true)
}

/// The keys, their marks and their fields, as in [`Prepare`].
type Names<'n> = (&'n WriteList, &'n [u8], Option<&'n [(u64, u64)]>);

/// Makes these names those of the running request, and fails if its writes must not be made. Returns false if that is
/// not known yet.
fn admit(
    heard: &Heard,
    (named, marks, fields): Names,
    (claim, removal): (Claim, Option<Removal>),
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Outcome<bool> {
    let TradeMessage { trade, slot, .. } = heard.message;
    let marks = marks.iter().copied().chain(std::iter::repeat(0));
    shared.written.begin_request();
    shared.written.named = Named::of_marks(named.iter().map(|it| it.key).zip(marks), fields);
    match judge((trade, slot), claim, now, host, shared) {
        Verdict::InTime => {}
        Verdict::Late => return Err(refused(LATE)),
        Verdict::Unsettled(_) => return Ok(false),
    }
    // It cannot wait here, since the pop needs its locks (rule: waiters-come-before-removals).
    if let Some(removal) = removal
        && !timed(trade, claim, (now, now), host, shared)
            .stamp
            .may_have_left()
        && (named.iter())
            .any(|it| (shared.waiters.claims).bar(hash(it.key), removal, host.log(), now))
    {
        return Err(refused(OWED));
    }
    Ok(true)
}

/// Appends the dates of those of the running request's writes that change nothing.
fn leave_traces(
    heard: &Heard,
    claim: Claim,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Outcome {
    let TradeMessage { trade, slot, .. } = heard.message;
    let timed = timed(trade, claim, (now, now), host, shared);
    if let Some((date, loan)) = timed
        .steady_date(now)
        .zip(shared.trades.loans.get(trade, slot))
    {
        let inherited_until = host.inherited_until();
        let place = Place {
            slot,
            final_above,
            inherited_until,
        };
        let unsettled = dating::unsettled_traces(&shared.written.named, place, host.log());
        if !unsettled.is_empty() && unsettled.iter().all(|it| fetch(host, slot, it).is_ok()) {
            return Err(Stop::Held(slot, Cause::NotReady));
        }
        let arena = bumpalo::Bump::new();
        let mut sheets = Sheets::new(slot, host.log(), &arena);
        let terms = (place, &mut sheets, host.log().part_bytes());
        let mut traces = dating::traces(&mut shared.written, (date, &timed), terms, host)?;
        traces.append(&mut sheets.all);
        loan.shown =
            (loan.shown).max(dating::append_traces(&traces, slot, host)?.unwrap_or_default());
    }
    Ok(())
}

/// Judges each of a convoy's riders as if the earlier ones had taken effect (rule: convoys-are-serial). Returns false if
/// one has to wait.
fn judge_riders(
    heard: &Heard,
    riders: &[Rider],
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> bool {
    let TradeMessage { trade, slot, .. } = heard.message;
    while let Some(rider) =
        (shared.trades.loans.get(trade, slot)).and_then(|it| riders.get(it.judged))
    {
        let named = WriteList::checked(&rider.named).unwrap_or_default();
        let names = (&named, &rider.marks[..], Some(&rider.fields[..]));
        let admitted = match admit(
            heard,
            names,
            (rider.claim, rider.removal),
            now,
            host,
            shared,
        ) {
            Ok(false) => return false,
            Err(refusal) if !Mutant::RidersAreNeverLate.is_on() => Err(refusal),
            _ => leave_traces(heard, rider.claim, final_above, now, host, shared),
        };
        let refusal = match admitted {
            Ok(()) => {
                let timed = timed(trade, rider.claim, (now, now), host, shared);
                (shared.written).note_vote(trade, &timed, sent_by(heard, rider.claim), now);
                None
            }
            Err(Stop::Refused(why)) => Some((rider.number, why.into())),
            Err(_) => return false,
        };
        let loan = shared
            .trades
            .loans
            .get(trade, slot)
            .expect("it was just found");
        loan.left_out.extend(refusal);
        loan.judged += 1;
    }
    true
}

/// Returns false if some of the writes have to wait.
fn append(
    loan: &mut Loan,
    (part, sent_by): (&Prepare, Time),
    (trade, slot): (TradeId, Slot),
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Outcome<bool> {
    let is_whole = part.is_last && loan.commit.is_none();
    let all = || {
        let mut writes = WriteList::checked(&part.writes).unwrap_or_default();
        Change::take_from(&mut writes, &mut loan.change);
        tie_share(writes, is_whole, host.log(), slot)
    };
    let writes = loan.unstaged.get_or_insert_with(all);
    while writes.bytes() > 0 || loan.change.iter().any(|it| it.is_long(host.log())) {
        if part.only_removes && !loan.began_refused && awaits_disk_room(host) {
            return Ok(false);
        }
        let Some(pass) = gate::enter(part.only_removes, host)? else {
            return Ok(false);
        };
        match host.log().gap(slot) {
            None => {}
            Some(Gap::Open) => {
                let awaited = |it| survey::awaited_by(&it, host.log(), slot, final_above);
                if let Some(key) = writes.iter().find_map(awaited) {
                    return fetch(host, slot, &key).map(|_| false);
                }
            }
            Some(Gap::Ending(_)) => {
                return Err(refused(
                    "TRYAGAIN the scars of one of its slots are being ended",
                ));
            }
            // The check after a loss withholds every key that it finds in an intent.
            Some(_) => {
                return Err(refused(
                    "UNAVAILABLE part of the log of one of its keys is missing",
                ));
            }
        }
        let log = host.log();
        // Each message has only so long, so its part of the change is not left for the last.
        if let Some(change) = loan.change.as_mut().filter(|it| it.is_long(log)) {
            match log.takes_part() && change.write_ahead(log, slot) {
                true => continue,
                false => return Ok(false),
            }
        }
        let commit = match &mut loan.commit {
            Some(_) if !log.takes_part() => return Ok(false),
            Some(it) if !log.is_intact(it) => {
                return Err(refused("TRYAGAIN one of its slots has moved"));
            }
            commit => commit.get_or_insert_with(|| log.begin_commit(slot, Vec::new())),
        };
        let Some((mut record, count)) = stage(commit, (writes, sent_by), slot, final_above, host)?
        else {
            return Ok(false);
        };
        let is_last = part.is_last && writes.iter().nth(count).is_none();
        if is_last {
            record.push(Write {
                kind: Kind::Promise,
                value: &encode(&trade),
                ..Write::tombstone(&decision_key(slot, commit.id()))
            });
        }
        let (log, record) = (host.log(), Vec::from_iter(record.iter()));
        // A write that does not read may come right after the promise, so the change must have its place by then.
        let change = is_last.then(|| loan.change.get_or_insert_with(Change::missing));
        let append = |log: &mut Log| pass.append_part(log, slot, &record, part.only_removes);
        if !with_change(log, change, append)? {
            return Ok(false);
        }
        commit.note_appended(&record);
        writes.drop_first(count);
    }
    loan.unstaged = None;
    Ok(true)
}

/// What the first of these keys have now, with tombstones for nothing. If that is not known yet, those that are
/// promised.
fn read<'k>(
    keys: &'k WriteList,
    needs_strings: bool,
    slot: Slot,
    final_above: Option<Seq>,
    host: &mut dyn Host,
    work: &mut usize,
) -> Outcome<Result<WriteList, Vec<&'k [u8]>>> {
    let log = &*host.log();
    let (mut entries, mut bytes) = (WriteList::default(), 0);
    let (mut unsettled, mut undecided) = (Vec::new(), Vec::new());
    for Write { key, .. } in keys.iter() {
        match current(log, slot, key, final_above) {
            Ok(entry) => {
                let mut entry =
                    entry.map_or(Write::tombstone(key), |it| Write { key, ..it.into() });
                bytes += entry.encoded_bytes();
                if entry.kind == Kind::String && !needs_strings {
                    entry.value = &[];
                }
                entries.push(entry);
            }
            Err(Obstacle::Unsettled(key)) => unsettled.push(key),
            Err(Obstacle::Undecided) => undecided.push(key),
        }
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    // The log checks all of a value, even if none of it is sent.
    *work += bytes / 4;
    for key in &unsettled {
        host.fetch(slot, key)
            .map_err(|why| refusal("UNAVAILABLE", why))?;
    }
    Ok(match unsettled.is_empty() && undecided.is_empty() {
        true => Ok(entries),
        false => Err(undecided),
    })
}

fn refusal(code: &str, why: &str) -> Stop {
    Stop::Refused(format!("{code} {why}").into())
}
