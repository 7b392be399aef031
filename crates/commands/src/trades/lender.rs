//! A participant's part in a trade, up to its vote.

use super::{BATCH_BYTES, Heard, own_log};
use crate::commit::{Obstacle, current, stage};
use crate::host::{Host, Writes};
use crate::outcome::{OUT_OF_MEMORY, Outcome, Stop, refused, too_large};
use crate::shared::Shared;
use scatterback_keyspace::borrowed::tie_share;
use scatterback_log::{AppendError, Kind, Log, RunningCommit, Write, WriteList, decision_key};
use scatterback_probes::Mutant;
use scatterback_protocol::late::{self, LATE, Stamp};
use scatterback_protocol::message::encode;
use scatterback_protocol::trade::{
    Borrow, Claim, LoanId, Prepare, TradeId, TradeMessage, TradeStep,
};
use scatterback_protocol::{AssignmentId, Seq, Slot, Time};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

/// For each trade, when its loans end unless its home is heard from again.
#[derive(Default)]
pub struct Loans(BTreeMap<TradeId, (Time, BTreeMap<Slot, Loan>)>);

/// The keys of one slot that one trade has locked.
#[derive(Default)]
struct Loan {
    id: LoanId,
    assignment: Option<AssignmentId>,
    /// With whether each existed. The log expires keys whether they are locked or not.
    keys: BTreeMap<Vec<u8>, bool>,
    /// That of the last message that it has answered.
    round: u32,
    /// The keys of the last round, and when they were lent.
    unjudged: (WriteList, Time),
    /// Those that others have written since the trade's stamp, and whether even adding to them is late.
    late: Vec<(Vec<u8>, bool)>,
    commit: Option<RunningCommit>,
    /// What is left of the writes of the message that it is at.
    unstaged: Option<WriteList>,
}

impl Loans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn id_of(&self, trade: TradeId, slot: Slot) -> Option<LoanId> {
        Some(self.0.get(&trade)?.1.get(&slot)?.id)
    }

    /// Whether no key of this loan has changed since it was lent.
    pub fn has_held(&self, trade: TradeId, slot: Slot, id: LoanId, log: &Log) -> bool {
        let is_gone = |key: &[u8]| (log.get(slot, key)).is_none_or(|it| it.kind == Kind::Tombstone);
        let loan = self.0.get(&trade).and_then(|it| it.1.get(&slot));
        loan.is_some_and(|loan| {
            loan.id == id
                && loan.assignment == log.assignment(slot)
                && !(loan.keys.iter()).any(|(key, &existed)| existed && is_gone(key))
        })
    }

    pub fn prolong(&mut self, trade: TradeId, until: Time) {
        self.0.entry(trade).and_modify(|it| it.0 = until);
    }

    pub fn end(&mut self, trade: TradeId, slot: Slot, log: &mut Log) {
        let Some((_, loans)) = self.0.get_mut(&trade) else {
            return;
        };
        (loans.remove(&slot).iter_mut()).for_each(|it| it.unlock(trade, log));
        if loans.is_empty() {
            self.0.remove(&trade);
        }
    }

    /// Also ends those of an earlier log, and those of trades that are `is_over`.
    pub fn expire(
        &mut self,
        now: Time,
        host: &mut dyn Host,
        is_over: impl Fn(TradeId, &dyn Host) -> bool,
    ) {
        let own = own_log(host);
        let over = self.0.extract_if(.., |&trade, (until, loans)| {
            *until <= now || loans.values().take(1).any(|it| it.id.0 != own) || is_over(trade, host)
        });
        for (trade, (_, mut loans)) in Vec::from_iter(over) {
            (loans.values_mut()).for_each(|it| it.unlock(trade, host.log()));
        }
    }

    fn get(&mut self, trade: TradeId, slot: Slot) -> Option<&mut Loan> {
        self.0.get_mut(&trade)?.1.get_mut(&slot)
    }
}

impl Loan {
    fn unlock(&mut self, trade: TradeId, log: &mut Log) {
        (std::mem::take(&mut self.keys).keys()).for_each(|key| log.locks.remove(key, trade));
    }
}

/// It changes with every write to a key for as long as some connection watches that. Its lowest bit is 0.
pub fn mark_of(key: &[u8], host: &mut dyn Host, shared: &Shared) -> u64 {
    shared.watches.writes_to(key).map_or(0, |writes| {
        let place = (own_log(host), host.log().assignment(Slot::of(key)));
        foldhash::quality::FixedState::default().hash_one((place, writes)) >> 2 << 1
    })
}

/// Whether one of the keys that are `is_named` was written by another between the trade's stamp and its loan
/// (rule: no-late-writes). Each message of the home tells that for the keys that were lent before it, so it
/// is known before the writes of that time are forgotten, however long the trade takes.
pub fn is_late(
    (trade, slot): (TradeId, Slot),
    claim: Claim,
    is_named: impl Fn(&[u8]) -> bool,
    now: Time,
    host: &dyn Host,
    shared: &mut Shared,
) -> bool {
    let (Some(loan), written) = (shared.trades.loans.get(trade, slot), &mut shared.written) else {
        return false;
    };
    let (keys, lent_at) = std::mem::take(&mut loan.unjudged);
    let stamp = Stamp {
        until: Time(lent_at.0.saturating_sub(claim.overdue_ns.unwrap_or(0))),
        writer: claim.writer,
        waited: Duration::from_nanos(claim.age_ns) * claim.is_repeat.into(),
        yields: claim.yields,
        ..Stamp::default()
    };
    for Write { key, .. } in keys.iter().take_while(|_| claim.overdue_ns.is_some()) {
        written.begin_request();
        written.name(key, false);
        if written.is_late(stamp, host.inherited_until()) {
            let is_addition_late = written.is_addition_late(stamp, host.inherited_until());
            loan.late.push((key.into(), is_addition_late));
        }
    }
    written.begin_request();
    let late = loan.late.iter().filter(|it| it.1 || !claim.only_adds);
    (late.filter(|it| is_named(&it.0))).for_each(|it| written.name(&it.0, false));
    let is_late = written.has_named() && !Mutant::RunLateWrites.is_on();
    if is_late {
        written.begin_request();
        (loan.keys.keys().filter(|it| is_named(it))).for_each(|it| written.name(it, false));
        written.keep_for_repeat(stamp, now);
    }
    is_late
}

/// Locks the first of the keys, as many as fill a message. An older trade takes them from a younger one, so none
/// waits in a circle. Returns false if it has to wait.
pub fn lend(
    heard: &Heard,
    borrow: &Borrow,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Outcome<bool> {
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
        return Ok(true);
    };
    let Some(entries) = read(&keys, borrow.needs_strings, slot, final_above, host)? else {
        return Ok(false);
    };
    // A page is reached only through its collection's key.
    let visible = || entries.iter().filter(|it| Slot::of(it.key) == slot);
    let (own, log) = (own_log(host), host.log());
    let rivals = visible().flat_map(|it| log.locks.in_the_way(it.key, may_write));
    let rivals = Vec::from_iter(rivals.filter(|&it| it != trade));
    // A home that has yet to hear of a loss here would write ties that are already broken.
    if log.losses().has_struck(slot, trade.losses)
        || rivals.iter().any(|&it| it < trade)
        || visible().any(|it| log.reservations.holder(slot, it.key).is_some())
        || may_write && must_give_way(heard, claim, visible(), now, shared)
    {
        return Ok(false);
    }
    is_late((trade, slot), claim, |_| false, now, host, shared);
    let (log, loans) = (host.log(), &mut shared.trades.loans);
    rivals.into_iter().for_each(|it| loans.end(it, slot, log));
    // The trade comes after the unsaved requests that have written these keys, or if it writes, that have read
    // them. So no read may come before those any more.
    if may_write || visible().any(|it| log.is_unsaved(slot, it.key) || log.is_intent(slot, it.key))
    {
        log.note_expiry_seen(0);
    }
    let (until, loans) = loans.0.entry(trade).or_default();
    *until = now + Duration::from_millis(borrow.life_ms.into());
    // The numbers that follow a loan's own are the ids of the collections that its trade may make.
    let loan = loans.entry(slot).or_insert_with(|| Loan {
        id: (own, log.reserve_numbers(1 + u64::from(borrow.new_ids)).0),
        assignment: log.assignment(slot),
        ..Loan::default()
    });
    (loan.round, loan.unjudged.1) = (round, now);
    for entry in visible() {
        loan.keys.entry(entry.key.into()).or_insert_with(|| {
            log.locks.add(entry.key, trade, may_write);
            loan.unjudged.0.push(Write::tombstone(entry.key));
            entry.kind.is_key()
        });
    }
    let step = TradeStep::Lent {
        round,
        loan: loan.id,
        marks: Vec::from_iter(entries.iter().map(|it| mark_of(it.key, host, shared))),
        entries: entries.into_bytes().into(),
    };
    (shared.trades.outbox).push(TradeMessage { trade, slot, step });
    Ok(true)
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
    keys.for_each(|it| written.name(it.key, false));
    let sent_by = || late::earlier(heard.at, Duration::from_nanos(claim.age_ns));
    // At its home, its own client may be in that line.
    let number = shared.trades.attempts.number_of(*trade).or(heard.number);
    let is_behind = |number| shared.departed.ahead_of(number, Some(*slot)).is_some();
    written.has_named()
        && (number.is_some_and(is_behind) && !Mutant::OvertakeDeparted.is_on()
            || written.is_kept(claim.writer, sent_by, now))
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
        let loans = trades.loans.0.entry(trade).or_default();
        loans.1.entry(slot).or_default();
    } else if !trades.loans.has_held(trade, slot, part.loan, host.log()) {
        trades.outbox.push(answer(TradeStep::No(None)));
        return Ok(true);
    }
    let is_repeated = (trades.loans.get(trade, slot)).is_some_and(|it| it.round >= part.round);
    let Some(named) = WriteList::checked(&part.named).filter(|_| !is_repeated) else {
        return Ok(true);
    };
    let mut named = Vec::from_iter(named.iter().map(|it| it.key));
    named.sort_unstable();
    let is_named = |key: &[u8]| named.binary_search(&key).is_ok();
    if is_late((trade, slot), part.claim, is_named, now, host, shared) {
        return Err(refused(LATE));
    }
    let (trades, has_writes) = (&mut shared.trades, !part.writes.is_empty());
    let ends_at = trades.loans.0[&trade].0;
    let loan = trades.loans.get(trade, slot).expect("it was just found");
    if has_writes && !append(loan, part, (trade, slot), final_above, host)? {
        return Ok(false);
    }
    loan.round = part.round;
    let vote = answer(TradeStep::Yes(part.round));
    if !part.is_last {
        trades.outbox.push(vote);
        return Ok(true);
    }
    if let Some(commit) = loan.commit.take() {
        trades.doubts.add(slot, commit.id(), now, ends_at);
        // A read that went back past this record would come before a trade that may already count.
        host.log().note_expiry_seen(0);
    }
    // The home's loan is what lets the trade be decided.
    match slot == trade.home && has_writes {
        true => loan.unlock(trade, host.log()),
        false => trades.loans.end(trade, slot, host.log()),
    }
    match Mutant::VoteBeforeSaved.is_on() {
        true => trades.outbox.push(vote),
        false => trades.send_when_safe(vote, has_writes, host),
    }
    let written = &mut shared.written;
    written.begin_request();
    written.note_sent_by(late::earlier(
        heard.at,
        Duration::from_nanos(part.claim.age_ns),
    ));
    named.iter().for_each(|it| written.name(it, false));
    written.end_request(part.claim.writer, now);
    Ok(true)
}

/// Returns false if some of the writes have to wait.
fn append(
    loan: &mut Loan,
    part: &Prepare,
    (trade, slot): (TradeId, Slot),
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Outcome<bool> {
    let is_whole = part.is_last && loan.commit.is_none();
    let all = || {
        tie_share(
            WriteList::checked(&part.writes).unwrap_or_default(),
            is_whole,
            host.log(),
            slot,
        )
    };
    let writes = loan.unstaged.get_or_insert_with(all);
    while writes.bytes() > 0 {
        match host.writes() {
            Writes::OnlyRemovals(_) if part.only_removes => {}
            Writes::OnlyRemovals(why) | Writes::Refused(why) => {
                return Err(refusal("TRYAGAIN", why));
            }
            Writes::Backlogged => return Ok(false),
            Writes::Open => {}
        }
        let log = whole(host.log(), slot)?;
        let commit = match &mut loan.commit {
            Some(_) if !log.takes_part() => return Ok(false),
            Some(it) if !log.is_intact(it) => {
                return Err(refused("TRYAGAIN one of its slots has moved"));
            }
            commit => commit.get_or_insert_with(|| log.begin_commit(slot, Vec::new())),
        };
        let Some(mut record) = stage(commit, writes, slot, final_above, host)? else {
            return Ok(false);
        };
        let count = record.iter().count();
        if part.is_last && writes.iter().nth(count).is_none() {
            record.push(Write {
                kind: Kind::Promise,
                value: &encode(&trade),
                ..Write::tombstone(&decision_key(slot, commit.id()))
            });
        }
        let (log, record) = (host.log(), Vec::from_iter(record.iter()));
        match log.append_part(slot, &record, part.only_removes) {
            Ok(_) => commit.note_appended(&record),
            Err(AppendError::CleanerBehind) => return Ok(false),
            Err(AppendError::OutOfMemory) => return Err(OUT_OF_MEMORY),
            Err(AppendError::TooLarge) => return Err(too_large(log.value_bytes_max())),
        }
        writes.drop_first(count);
    }
    loan.unstaged = None;
    Ok(true)
}

/// What the first of these keys have now, with tombstones for nothing. None if that is not known yet.
fn read(
    keys: &WriteList,
    needs_strings: bool,
    slot: Slot,
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Outcome<Option<WriteList>> {
    let log = &*whole(host.log(), slot)?;
    let (mut entries, mut obstacles, mut bytes) = (WriteList::default(), Vec::new(), 0);
    for Write { key, .. } in keys.iter() {
        match current(log, slot, key, final_above) {
            Ok(entry) => {
                let mut entry = entry.map_or(Write::tombstone(key), Write::from);
                bytes += entry.encoded_bytes();
                if entry.kind == Kind::String && !needs_strings {
                    entry.value = &[];
                }
                entries.push(entry);
            }
            Err(obstacle) => obstacles.push(obstacle),
        }
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    for obstacle in &obstacles {
        if let Obstacle::Unsettled(key) = obstacle {
            host.fetch(slot, key)
                .map_err(|why| refusal("UNAVAILABLE", why))?;
        }
    }
    Ok(obstacles.is_empty().then_some(entries))
}

fn whole(log: &mut Log, slot: Slot) -> Outcome<&mut Log> {
    match log.gap(slot) {
        Some(_) => Err(refused(
            "UNAVAILABLE part of the log of one of its slots is missing",
        )),
        None => Ok(log),
    }
}

fn refusal(code: &str, why: &str) -> Stop {
    Stop::Refused(format!("{code} {why}").into())
}
