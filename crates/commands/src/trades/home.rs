//! A trade's way at its home. The request is held at the front of its connection, and each time that it is
//! run it takes the next step.

use super::lender::{self, NEW_COLLECTIONS_MAX};
use super::order::Order;
use super::settling::verdict_key;
use super::{TIME_FOR_EACH, own_log};
use crate::arguments::{Args, Keyword};
use crate::families::transactions;
use crate::outcome::{Cause, Outcome, Stop, TOO_MUCH, refused, too_large};
use crate::pubsub::Publication;
use crate::receipts::{self, RequestId};
use crate::request::{self, Request};
use crate::view::{Summary, View};
use crate::written::Named;
use scatterback_keyspace::borrowed::{Borrowed, MARK};
use scatterback_log::{KEY_BYTES_MAX, Kind, Write, WriteList};
use scatterback_protocol::ALONE;
use scatterback_protocol::late::{self, LATE};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::message::encode;
use scatterback_protocol::trade::{LoanId, NEEDS_LEVEL, TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{FeatureLevel, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// For how long the first attempt waits for a participant. Each later one waits twice as long.
const PATIENCE: Duration = Duration::from_millis(20);
const PATIENCE_MAX: Duration = Duration::from_millis(640);

/// By their sessions' ids.
#[derive(Default)]
pub struct Attempts {
    running: BTreeMap<u64, Attempt>,
}

struct Attempt {
    id: TradeId,
    client: ClientId,
    /// Which of its session's requests it is for.
    request: u64,
    ticket: Weak<()>,
    may_write: bool,
    patience: Duration,
    deadline: Time,
    /// The slots for which the last attempt waited in vain. No other key is locked until they have lent.
    slow: BTreeSet<Slot>,
    parties: BTreeMap<Slot, Party>,
    awaited: BTreeSet<Slot>,
    borrowed: Arc<Borrowed>,
    marks: BTreeMap<Vec<u8>, u64>,
    /// A participant has said no, perhaps with an error for the client.
    failure: Option<Option<String>>,
    result: Option<Ran>,
}

#[derive(Default)]
struct Party {
    /// With the time at which it was first heard of.
    loan: Option<(LoanId, Time)>,
    keys: Vec<Vec<u8>>,
    round: u32,
}

/// What counts once the trade does.
struct Ran {
    reply: Vec<u8>,
    summary: Summary,
    publications: Vec<Publication>,
    named: Named,
    /// Those of the home slot, with the verdict.
    writes: WriteList,
}

pub fn across(request: &mut Request) -> Outcome {
    if let [_, _, word, key] = *request.args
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
    let order = Order::parse(args, request.session.role)?;
    request.admit(order.home)?;
    if request.shared.feature_level < Some(FeatureLevel::RELEASE_0_4) {
        return Err(refused(NEEDS_LEVEL));
    } else if request.session.is_shared {
        return Err(refused(ALONE));
    }
    let trades = &mut request.shared.trades;
    let mut attempt = match trades.attempts.running.remove(&request.session.id) {
        Some(attempt) if attempt.request == request.session.requests => attempt,
        left_over => {
            left_over.inspect(|it| it.abort(&mut trades.outbox));
            let age = request.clock.now - sent_by(request);
            Attempt::begin(
                request,
                &order,
                request.clock.wall_ms.saturating_sub(age.as_millis() as u64),
            )
        }
    };
    let outcome = attempt.advance(request, &order, id);
    let trades = &mut request.shared.trades;
    match outcome {
        Err(Stop::Held(..)) => drop(trades.attempts.running.insert(request.session.id, attempt)),
        _ => attempt.abort(&mut trades.outbox),
    }
    outcome
}

/// A request that is sent again keeps its age, and so in the end is the oldest.
fn sent_by(request: &Request) -> Time {
    late::earlier(
        request.session.began.unwrap_or(request.clock.now),
        request.standing.stamp.waited,
    )
}

impl Attempts {
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Takes in a participant's answer. Returns the client if its request can now go on.
    pub fn hear(&mut self, message: &TradeMessage, now: Time) -> Option<ClientId> {
        let attempt = self
            .running
            .values_mut()
            .find(|it| it.id == message.trade)?;
        let party = attempt
            .parties
            .get_mut(&message.slot)
            .filter(|_| attempt.awaited.contains(&message.slot))?;
        match &message.step {
            TradeStep::Lent {
                round,
                loan,
                entries,
                marks,
            } if *round == party.round => {
                if party.loan.get_or_insert((*loan, now)).0 != *loan {
                    attempt.failure = Some(None);
                }
                for (entry, &mark) in WriteList::checked(entries)?.iter().zip(marks) {
                    Arc::make_mut(&mut attempt.borrowed).add(message.slot, entry);
                    attempt
                        .marks
                        .extend((mark != 0).then(|| (entry.key.into(), mark)));
                    party.keys.push(entry.key.into());
                }
            }
            TradeStep::Yes => {}
            TradeStep::No(refusal) => attempt.failure = Some(refusal.clone()),
            _ => return None,
        }
        attempt.awaited.remove(&message.slot);
        (attempt.failure.is_some() || attempt.awaited.is_empty()).then_some(attempt.client)
    }

    /// Wakes those that have waited too long, and ends those whose requests have gone.
    pub fn poll(&mut self, now: Time, out: &mut Vec<TradeMessage>, woken: &mut Vec<ClientId>) {
        let gone = self.running.extract_if(.., |_, it| {
            it.ticket.strong_count() == 0 || it.deadline + PATIENCE_MAX <= now
        });
        gone.for_each(|(_, it)| it.abort(out));
        woken.extend(
            self.running
                .values()
                .filter(|it| it.deadline <= now)
                .map(|it| it.client),
        );
    }
}

impl Attempt {
    fn begin(request: &mut Request, order: &Order, began_ms: u64) -> Attempt {
        let patience = PATIENCE + TIME_FOR_EACH * order.keys().count() as u32;
        let (log, home) = (own_log(request.host), order.home);
        Attempt {
            id: TradeId {
                began_ms,
                log,
                number: request.host.log().reserve_numbers(1).0,
                home,
            },
            client: request.session.origin.client,
            request: request.session.requests,
            ticket: Arc::downgrade(request.session.trade.get_or_insert_default()),
            may_write: order.writes(),
            patience,
            deadline: request.clock.now + patience,
            slow: BTreeSet::new(),
            parties: BTreeMap::new(),
            awaited: BTreeSet::new(),
            borrowed: Arc::new(Borrowed::new(home, request.host.log().value_bytes_max())),
            marks: BTreeMap::new(),
            failure: None,
            result: None,
        }
    }

    fn advance<'a>(
        &mut self,
        request: &mut Request<'a>,
        order: &Order<'a>,
        id: Option<RequestId>,
    ) -> Outcome {
        let held = Stop::Held(order.home, Cause::Trading);
        loop {
            let is_waiting = !self.awaited.is_empty();
            match self.failure.take() {
                Some(Some(refusal)) if refusal == LATE => {
                    let now = request.shared.written.reading(request.clock.now);
                    return Err(Stop::Refused(request::late(now).into()));
                }
                Some(Some(refusal)) => return Err(Stop::Refused(refusal.into())),
                Some(None) => self.begin_again(request, order),
                None if is_waiting && self.deadline <= request.clock.now => {
                    self.begin_again(request, order)
                }
                None if is_waiting => return Err(held),
                None if self.result.is_some() => match self.conclude(request, id) {
                    Some(outcome) => return outcome,
                    None => self.begin_again(request, order),
                },
                None => {
                    // Its receipt, or a redirection, may end the request without its body.
                    let mut step = None;
                    let outcome = request.on_slot_uncounted(Some(order.home), |call| {
                        receipts::run_once(call, id, |call| {
                            step = Some(self.try_to_run(call, order));
                            Err(held.clone())
                        })
                    });
                    match (step, outcome) {
                        (Some(step), Err(Stop::Held(..))) => self.send(request, step?)?,
                        (_, outcome) => return outcome,
                    }
                }
            }
        }
    }

    /// Runs the commands, once all the keys that they name are here.
    fn try_to_run<'a>(
        &mut self,
        call: &mut request::Call<'a, '_>,
        order: &Order<'a>,
    ) -> Outcome<Step> {
        if order.keys().any(|it| it.starts_with(&MARK)) {
            return Err(request::RESERVED_NAME);
        }
        let lacking = order.keys().filter(|it| !self.borrowed.has(it));
        let lacking = Vec::from_iter(lacking.map(<[u8]>::to_vec));
        if !lacking.is_empty() || !self.parties.contains_key(&order.home) {
            return Ok(Step::Borrow(lacking));
        }
        let across = View::across(&call.keys, self.borrowed.clone());
        let own = std::mem::replace(&mut call.keys, across);
        let outcome = order.run(call, |key| self.marks.get(key).copied());
        let keys = std::mem::replace(&mut call.keys, own);
        call.keys.count_work(keys.work());
        let (reply, has_overflowed) = (call.reply.written().to_vec(), call.reply.overflowed());
        call.reply.rewind(0);
        let most = keys.value_bytes_max();
        match outcome {
            Err(Stop::Held(..)) => return Ok(Step::Borrow(keys.into_summary().awaited)),
            Err(stop) => return Err(stop),
            Ok(()) if has_overflowed => return Err(TOO_MUCH),
            Ok(()) if keys.writes().iter().any(|it| it.value.len() > most) => {
                return Err(too_large(most));
            }
            Ok(()) => {}
        }
        // A script may write keys that it has neither named nor read.
        let written = keys.writes().iter().map(|it| it.key);
        let lacking = written.filter(|it| !it.starts_with(&MARK) && !self.borrowed.has(it));
        let lacking = Vec::from_iter(lacking.map(<[u8]>::to_vec));
        if !lacking.is_empty() {
            return Ok(Step::Borrow(lacking));
        }
        let mut counts = BTreeMap::<Slot, u64>::new();
        let new_id = |slot| {
            let count = counts.entry(slot).and_modify(|it| *it += 1).or_insert(1);
            let ((_, first), _) = self.parties.get(&slot)?.loan?;
            (*count <= NEW_COLLECTIONS_MAX).then_some(first + *count)
        };
        let shares = self
            .borrowed
            .share_out(keys.writes(), new_id)
            .ok_or(TOO_MUCH)?;
        self.result = Some(Ran {
            reply,
            summary: keys.into_summary(),
            publications: std::mem::take(&mut call.publications),
            named: call.written.take_named(),
            writes: WriteList::default(),
        });
        Ok(Step::Prepare(shares))
    }

    fn send(&mut self, request: &mut Request, step: Step) -> Outcome {
        let steps = match step {
            Step::Borrow(keys) if keys.iter().any(|it| it.len() > KEY_BYTES_MAX) => {
                return Err(too_large(request.host.log().value_bytes_max()));
            }
            Step::Borrow(keys) => self.borrowings(&keys),
            // A read has found a key expired, and must write that.
            Step::Prepare(shares) if !shares.is_empty() && !self.may_write => {
                (self.may_write, self.failure) = (true, Some(None));
                return Ok(());
            }
            Step::Prepare(shares) => self.preparations(request, shares),
        };
        self.awaited = steps.iter().map(|it| it.0).collect();
        self.deadline = request.clock.now + self.patience;
        let (trade, trades) = (self.id, &mut request.shared.trades);
        trades
            .loans
            .prolong(trade, trade.home, self.deadline + self.patience);
        (trades.outbox).extend(steps.into_iter().map(|(slot, step)| TradeMessage {
            trade,
            slot,
            step,
        }));
        Ok(())
    }

    fn borrowings(&mut self, keys: &[Vec<u8>]) -> Vec<(Slot, TradeStep)> {
        let mut wanted = BTreeMap::<Slot, WriteList>::new();
        if !self.parties.contains_key(&self.id.home) {
            wanted.insert(self.id.home, WriteList::default());
        }
        for (slot, key) in BTreeSet::from_iter(keys.iter().map(|it| self.borrowed.place_of(it))) {
            wanted.entry(slot).or_default().push(Write::tombstone(&key));
        }
        let slow = std::mem::take(&mut self.slow);
        if wanted.keys().any(|it| slow.contains(it)) {
            wanted.retain(|it, _| slow.contains(it));
        }
        assert!(
            !wanted.is_empty(),
            "a view is held only for keys that it lacks"
        );
        let (may_write, life_ms) = (self.may_write, 2 * self.patience.as_millis() as u32);
        let step = |(slot, keys): (Slot, WriteList)| {
            let (round, keys) = (
                self.parties.entry(slot).or_default().ask(),
                keys.into_bytes().into(),
            );
            (
                slot,
                TradeStep::Borrow {
                    round,
                    keys,
                    may_write,
                    life_ms,
                },
            )
        };
        wanted.into_iter().map(step).collect()
    }

    fn preparations(
        &mut self,
        request: &Request,
        mut shares: BTreeMap<Slot, WriteList>,
    ) -> Vec<(Slot, TradeStep)> {
        let (ran, home) = (self.result.as_mut().expect("it has run"), self.id.home);
        ran.writes = shares.remove(&home).unwrap_or_default();
        if !shares.is_empty() {
            ran.writes.push(Write {
                kind: Kind::Verdict,
                value: &encode(&Vec::from_iter(shares.keys())),
                ..Write::tombstone(&verdict_key(self.id))
            });
            ran.summary.only_expiries = None;
        }
        // The home's own record shows that its locks have held. Without one, it votes like the others.
        let voters = self
            .parties
            .iter_mut()
            .filter(|it| *it.0 != home || ran.writes.bytes() == 0);
        let stamp = request.standing.stamp;
        let step = |(&slot, party): (&Slot, &mut Party)| {
            party.ask();
            let (loan, heard_at) = party.loan.expect("every party has lent");
            let named = party.keys.iter().filter(|it| ran.named.has(it));
            let named = WriteList::from_iter(named.map(|it| Write::tombstone(it)));
            let step = TradeStep::Prepare {
                loan,
                writes: shares.remove(&slot).unwrap_or_default().into_bytes().into(),
                named: named.into_bytes().into(),
                writer: stamp.writer,
                overdue_ns: (stamp.until <= request.clock.now)
                    .then(|| heard_at.0.saturating_sub(stamp.until.0)),
                only_removes: ran.summary.only_removes,
                age_ns: request.clock.now.0 - sent_by(request).0,
            };
            (slot, step)
        };
        voters.map(step).collect()
    }

    /// Runs the request with the trade's result in place of its commands. None if that is out of date.
    fn conclude(&mut self, request: &mut Request, id: Option<RequestId>) -> Option<Outcome> {
        let (ran, home) = (self.result.as_ref()?, self.id.home);
        let (loan, _) = self.parties[&home].loan?;
        let loans = &request.shared.trades.loans;
        if ran.writes.bytes() > 0 && !loans.has_held(self.id, home, loan, request.host.log()) {
            return None;
        }
        let (mut is_adopted, sent_by) = (false, sent_by(request));
        request.host.log().locks.running = Some(self.id);
        let outcome = request.on_slot(Some(home), |call| {
            receipts::run_once(call, id, |call| {
                is_adopted = true;
                call.keys.adopt(&ran.summary, ran.writes.iter());
                call.written.note_sent_by(sent_by);
                call.written.adopt_named(&ran.named);
                call.publications.clone_from(&ran.publications);
                call.reply.encoded(&ran.reply);
                Ok(())
            })
        });
        request.host.log().locks.running = None;
        if is_adopted && outcome.is_ok() {
            // Other slots have gone on from the instant of its run, so no read may come before it any more.
            request.host.log().note_expiry_seen(0);
            // The verdict now speaks for it, and the home has only a loan to end.
            self.parties.retain(|&slot, _| slot == home);
        }
        Some(outcome)
    }

    fn begin_again(&mut self, request: &mut Request, order: &Order) {
        self.abort(&mut request.shared.trades.outbox);
        *self = Attempt {
            may_write: self.may_write,
            patience: PATIENCE_MAX.min(2 * self.patience).max(self.patience),
            slow: std::mem::take(&mut self.awaited),
            ..Attempt::begin(request, order, self.id.began_ms)
        };
    }

    fn abort(&self, out: &mut Vec<TradeMessage>) {
        let (trade, step) = (self.id, || TradeStep::Abort);
        out.extend(self.parties.keys().map(|&slot| TradeMessage {
            trade,
            slot,
            step: step(),
        }));
    }
}

/// What a run has shown to be next.
enum Step {
    /// The keys are as the view knows them.
    Borrow(Vec<Vec<u8>>),
    Prepare(BTreeMap<Slot, WriteList>),
}

impl Party {
    /// Returns the number of the new round.
    fn ask(&mut self) -> u32 {
        self.round += 1;
        self.round
    }
}
