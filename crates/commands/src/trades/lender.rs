//! A participant's part in a trade, up to its vote.

use super::own_log;
use crate::commit::{Obstacle, current};
use crate::host::{Host, Writes};
use crate::shared::Shared;
use scatterback_log::{AppendError, Kind, Log, Write, WriteList, decision_key};
use scatterback_probes::Mutant;
use scatterback_protocol::late::{self, Stamp};
use scatterback_protocol::message::encode;
use scatterback_protocol::trade::{LoanId, TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{AssignmentId, Seq, Slot, Time};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

/// The numbers that follow a loan's own are the ids of the collections that its trade may make.
pub const NEW_COLLECTIONS_MAX: u64 = 64;

#[derive(Default)]
pub struct Loans(BTreeMap<(TradeId, Slot), Loan>);

/// The keys of one slot that one trade has locked.
struct Loan {
    id: LoanId,
    assignment: Option<AssignmentId>,
    /// With whether each existed. The log expires keys whether they are locked or not.
    keys: BTreeMap<Vec<u8>, bool>,
    lent_at: Time,
    until: Time,
}

impl Loans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn id_of(&self, trade: TradeId, slot: Slot) -> Option<LoanId> {
        self.0.get(&(trade, slot)).map(|it| it.id)
    }

    /// Whether no key of this loan has changed since it was lent.
    pub fn has_held(&self, trade: TradeId, slot: Slot, id: LoanId, log: &Log) -> bool {
        let is_gone = |key: &[u8]| {
            log.get(slot, key)
                .is_none_or(|it| it.kind == Kind::Tombstone)
        };
        self.0.get(&(trade, slot)).is_some_and(|loan| {
            loan.id == id
                && !loan
                    .keys
                    .iter()
                    .any(|(key, &existed)| existed && is_gone(key))
        })
    }

    pub fn prolong(&mut self, trade: TradeId, slot: Slot, until: Time) {
        self.0
            .entry((trade, slot))
            .and_modify(|it| it.until = until);
    }

    pub fn end(&mut self, trade: TradeId, slot: Slot, log: &mut Log) {
        let keys = self.0.remove(&(trade, slot)).map(|it| it.keys);
        (keys.into_iter().flatten()).for_each(|(key, _)| log.locks.remove(&key, trade));
    }

    /// Also ends those whose slots another master may have written.
    pub fn expire(&mut self, now: Time, host: &mut dyn Host) {
        let (own, log) = (own_log(host), host.log());
        let over = self.0.iter().filter(|&(&(_, slot), it)| {
            it.until <= now || it.id.0 != own || it.assignment != log.assignment(slot)
        });
        for (trade, slot) in Vec::from_iter(over.map(|it| *it.0)) {
            self.end(trade, slot, log);
        }
    }
}

/// It changes with every write to a key for as long as some connection watches that. Its lowest bit is 0.
pub fn mark_of(key: &[u8], host: &mut dyn Host, shared: &Shared) -> u64 {
    let place = (own_log(host), host.log().assignment(Slot::of(key)));
    let hash = |writes| foldhash::quality::FixedState::default().hash_one((place, writes));
    shared
        .watches
        .writes_to(key)
        .map_or(0, |it| hash(it) >> 2 << 1)
}

/// Locks all of the keys or none. An older trade takes them from a younger one, so none waits in a circle.
pub fn lend(
    message @ &TradeMessage { trade, slot, .. }: &TradeMessage,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let TradeStep::Borrow {
        round,
        ref keys,
        may_write,
        life_ms,
    } = message.step
    else {
        return Some(());
    };
    let keys = WriteList::checked(keys)?;
    let entries = match read_all(&keys, slot, final_above, host) {
        Ok(entries) => entries?,
        Err(refusal) => return refuse(message, Some(refusal), shared),
    };
    // A page is reached only through its collection's key.
    let visible = || entries.iter().filter(|it| Slot::of(it.key) == slot);
    let (own, log, loans) = (own_log(host), host.log(), &mut shared.trades.loans);
    let rivals = visible().flat_map(|it| log.locks.in_the_way(it.key, may_write));
    let rivals = Vec::from_iter(rivals.filter(|&it| it != trade));
    if rivals.iter().any(|&it| it < trade)
        || visible().any(|it| log.reservations.holder(slot, it.key).is_some())
    {
        return None;
    }
    rivals.into_iter().for_each(|it| loans.end(it, slot, log));
    let loan = loans.0.entry((trade, slot)).or_insert_with(|| Loan {
        id: (own, log.reserve_numbers(1 + NEW_COLLECTIONS_MAX).0),
        assignment: log.assignment(slot),
        keys: BTreeMap::new(),
        lent_at: now,
        until: now,
    });
    loan.until = now + Duration::from_millis(life_ms.into());
    for entry in visible() {
        loan.keys.entry(entry.key.into()).or_insert_with(|| {
            log.locks.add(entry.key, trade, may_write);
            entry.kind.is_key()
        });
    }
    let loan = loan.id;
    let marks = entries
        .iter()
        .map(|it| mark_of(it.key, host, shared))
        .collect();
    let entries = entries.into_bytes().into();
    let step = TradeStep::Lent {
        round,
        loan,
        entries,
        marks,
    };
    shared
        .trades
        .outbox
        .push(TradeMessage { trade, slot, step });
    Some(())
}

pub fn prepare(
    message @ &TradeMessage { trade, slot, .. }: &TradeMessage,
    final_above: Option<Seq>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let TradeStep::Prepare {
        loan,
        ref writes,
        ref named,
        writer,
        overdue_ns,
        only_removes,
        age_ns,
    } = message.step
    else {
        return Some(());
    };
    let (writes, named) = (WriteList::checked(writes)?, WriteList::checked(named)?);
    let loans = &shared.trades.loans;
    if !loans.has_held(trade, slot, loan, host.log()) && !Mutant::VoteWithoutLoan.is_on() {
        return refuse(message, None, shared);
    }
    let (lent_at, ends_at) = loans
        .0
        .get(&(trade, slot))
        .map_or((now, now), |it| (it.lent_at, it.until));
    shared.written.begin_request();
    shared
        .written
        .note_sent_by(Time(now.0.saturating_sub(age_ns)));
    named
        .iter()
        .for_each(|it| shared.written.name(it.key, false));
    if let Some(overdue_ns) = overdue_ns.filter(|_| shared.written.has_named()) {
        let until = Time(lent_at.0.saturating_sub(overdue_ns));
        let stamp = Stamp {
            until,
            writer,
            waited: Duration::from_nanos(age_ns),
            ..Stamp::default()
        };
        if until < host.inherited_until() || shared.written.conflicts(stamp) {
            shared.written.keep_for_repeat(stamp, now);
            return refuse(message, Some(late::LATE.into()), shared);
        }
    }
    let has_writes = writes.bytes() > 0;
    if has_writes {
        match promise(message, &writes, only_removes, final_above, host) {
            Ok(commit) => shared.trades.doubts.add(slot, commit?, now, ends_at),
            Err(refusal) => return refuse(message, Some(refusal), shared),
        }
    }
    // A read that went back past this record would come before a trade that may already count.
    if has_writes {
        host.log().note_expiry_seen(0);
    }
    shared.written.end_request(writer, now);
    shared.trades.loans.end(trade, slot, host.log());
    let vote = TradeMessage {
        trade,
        slot,
        step: TradeStep::Yes,
    };
    match Mutant::VoteBeforeSaved.is_on() {
        true => shared.trades.outbox.push(vote),
        false => shared.trades.send_when_safe(vote, has_writes, host),
    }
    Some(())
}

/// Appends the intents and their promise as one record, and returns their commit's id. None if that has to
/// wait.
fn promise(
    &TradeMessage { trade, slot, .. }: &TradeMessage,
    writes: &WriteList,
    only_removes: bool,
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Result<Option<u64>, String> {
    match host.writes() {
        Writes::OnlyRemovals(_) if only_removes => {}
        Writes::OnlyRemovals(why) | Writes::Refused(why) => return Err(format!("TRYAGAIN {why}")),
        Writes::Backlogged => return Ok(None),
        Writes::Open => {}
    }
    let Some(olds) = read_all(writes, slot, final_above, host)? else {
        return Ok(None);
    };
    let (log, mut record) = (host.log(), WriteList::default());
    let commit = log.begin_commit(slot, Vec::new());
    for (old, new) in olds.iter().zip(writes.iter()) {
        commit.stage(Some(old), new, &mut record);
    }
    record.push(Write {
        kind: Kind::Promise,
        value: &encode(&trade),
        ..Write::tombstone(&decision_key(slot, commit.id()))
    });
    match log.append_part(slot, &Vec::from_iter(record.iter()), only_removes) {
        Ok(_) => Ok(Some(commit.id())),
        Err(AppendError::CleanerBehind) => Ok(None),
        Err(AppendError::OutOfMemory) => {
            Err("OOM command not allowed: there is no room for more data".into())
        }
        Err(AppendError::TooLarge) => {
            Err("ERR a request across slots writes too much to one of them".into())
        }
    }
}

/// What these keys have now, with tombstones for nothing. None if that is not known yet.
fn read_all(
    keys: &WriteList,
    slot: Slot,
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Result<Option<WriteList>, String> {
    let (log, mut entries, mut obstacles) = (&*host.log(), WriteList::default(), Vec::new());
    if log.gap(slot).is_some() {
        return Err("UNAVAILABLE part of the log of one of its slots is missing".into());
    }
    for Write { key, .. } in keys.iter() {
        match current(log, slot, key, final_above) {
            Ok(entry) => entries.push(entry.map_or(Write::tombstone(key), Write::from)),
            Err(obstacle) => obstacles.push(obstacle),
        }
        if entries.bytes() > log.record_bytes_max() {
            return Err("ERR a request across slots reads too much of one of them".into());
        }
    }
    for obstacle in &obstacles {
        if let Obstacle::Unsettled(key) = obstacle {
            host.fetch(slot, key)
                .map_err(|why| format!("UNAVAILABLE {why}"))?;
        }
    }
    Ok(obstacles.is_empty().then_some(entries))
}

fn refuse(message: &TradeMessage, refusal: Option<String>, shared: &mut Shared) -> Option<()> {
    let step = TradeStep::No(refusal);
    shared.trades.outbox.push(TradeMessage { step, ..*message });
    Some(())
}
