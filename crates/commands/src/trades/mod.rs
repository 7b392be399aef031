//! *Trades*: requests on the keys of several slots (rule: trades-lock-first).
//!
//! The owner of one slot, the *home*, runs the request. The owners of all its slots are *participants*.
//!
//! 1. The home *borrows* each key. Its owner locks it in memory, and sends a copy.
//! 2. The home runs the ordinary commands on the copies. This is the instant at which the trade counts.
//! 3. Each participant checks that its locks have held, saves its writes as intents beside a *promise*, and votes.
//! 4. The home appends its own writes, the receipt and a *verdict* as one record, and replies.
//! 5. Each participant turns its promise into a decision. When all have saved that, the verdict is deleted.
//!
//! A reader that meets an intent with a promise waits. A writer that does not read need not, even at a new
//! owner that has yet to find the intent, since it comes after the instant of step 2 in any case.
//!
//! | file | concept |
//! |---|---|
//! | `order` | the arguments of `ACROSS` |
//! | `home` | steps 1, 2 and 4, which are the request's: start here |
//! | `lender` | the participant's side of steps 1 and 3 |
//! | `settling` | step 5 on both sides, which any later owner carries on |

mod home;
mod lender;
mod order;
mod settling;

pub use home::{across, run};

use crate::host::{Access, Host};
use crate::pubsub::Peers;
use crate::shared::Shared;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::trade::{TradeMessage, TradeStep};
use scatterback_protocol::{LogId, Seq, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A message that cannot be dealt with for this long is dropped. Its sender has given up by then.
const PARKED_MAX: Duration = Duration::from_secs(1);
/// Every wait for an answer is longer by this much for each key or slot that has to answer.
const TIME_FOR_EACH: Duration = Duration::from_micros(40);
/// While any trade is under way, its timeouts are looked at this often.
const POLL: Duration = Duration::from_millis(5);
/// Messages, and the entries in one, go together up to about this size.
const BATCH_BYTES: usize = 256 << 10;

/// All that one node keeps in memory about trades.
#[derive(Default)]
pub struct Trades {
    attempts: home::Attempts,
    loans: lender::Loans,
    doubts: settling::Doubts,
    /// Each with the time at which it is dropped.
    inbox: Vec<(TradeMessage, Time)>,
    gated: Vec<Gated>,
    /// Each is for the owner of its destination, which may be this node.
    pub outbox: Vec<TradeMessage>,
    /// Those whose own requests have met a lock or a promise in these slots.
    pub(crate) waiters: BTreeSet<(Slot, ClientId)>,
    /// Their front requests are to be run again.
    pub woken: Vec<ClientId>,
}

/// A message that shows what is in the log, and so waits as a reply to a client does.
struct Gated {
    message: TradeMessage,
    log: LogId,
    shown: Seq,
    /// It is not needed after a write (rule: wait-out-the-lease).
    ticket: Time,
}

impl Trades {
    pub fn hear(&mut self, messages: Vec<TradeMessage>, now: Time) {
        (self.inbox).extend(messages.into_iter().map(|it| (it, now + PARKED_MAX)));
    }

    /// Sends all that is for one master together. Returns whether anything was for this one.
    pub fn tell(&mut self, peers: &mut Peers) -> bool {
        let (mut batches, had) = (BTreeMap::<_, (Vec<_>, usize)>::new(), self.inbox.len());
        for message in self.outbox.drain(..) {
            let assignment = peers.map.assignment_of(message.destination());
            let Some(owner) = assignment.and_then(|it| peers.map.owner(it)) else {
                continue;
            };
            if owner.id == peers.myself.id {
                self.inbox.push((message, peers.now + PARKED_MAX));
                continue;
            }
            let to = owner.profile.peer_addr;
            let batch = batches.entry(to).or_default();
            batch.1 += batch.0.push_mut(message).bytes();
            if batch.1 >= BATCH_BYTES {
                peers.out.send(to, ToNode::Trade(std::mem::take(batch).0));
            }
        }
        for (to, (batch, _)) in batches.into_iter().filter(|it| it.1.1 > 0) {
            peers.out.send(to, ToNode::Trade(batch));
        }
        self.inbox.len() > had
    }

    /// Whether the slot has a promise from before that time. Its trade may have been answered by then.
    pub(crate) fn has_doubt(&self, slot: Slot, before: Time) -> bool {
        self.doubts.has_any(slot, before)
    }

    fn send_when_safe(&mut self, message: TradeMessage, has_written: bool, host: &mut dyn Host) {
        let ticket = if has_written {
            Time(0)
        } else {
            host.next_ticket()
        };
        let (log, shown) = (own_log(host), host.log().last_seq());
        self.gated.push(Gated {
            message,
            log,
            shown,
            ticket,
        });
    }
}

/// Does what needs no request, and returns when to be called again.
pub fn poll(now: Time, host: &mut dyn Host, shared: &mut Shared) -> Time {
    let trades = &mut shared.trades;
    let is_idle = trades.inbox.is_empty()
        && trades.gated.is_empty()
        && trades.attempts.is_empty()
        && trades.loans.is_empty()
        && trades.doubts.is_empty();
    if is_idle && !host.log().has_trades() {
        trades.waiters.clear();
        return Time::NEVER;
    }
    trades.loans.expire(now, host);
    let mut inbox = std::mem::take(&mut trades.inbox);
    // What frees keys goes first, and then the oldest borrower.
    inbox.sort_by_key(|(it, _)| (matches!(it.step, TradeStep::Borrow { .. }), it.trade));
    let aborts = inbox.iter().filter(|(it, _)| it.step == TradeStep::Abort);
    let aborted = BTreeSet::from_iter(aborts.map(|(it, _)| (it.trade, it.slot)));
    let mut yielded = BTreeSet::new();
    inbox.retain(|(message @ TradeMessage { slot, step, .. }, until)| {
        if now >= *until || *step != TradeStep::Abort && aborted.contains(&(message.trade, *slot)) {
            return false;
        } else if matches!(step, TradeStep::Borrow { .. }) && yielded.contains(slot) {
            return true;
        }
        let is_done = handle(message, now, host, shared).is_some();
        // Ordinary requests get a turn between two trades, or those could keep a key from them for ever.
        if is_done
            && matches!(
                step,
                TradeStep::Prepare { .. } | TradeStep::Commit | TradeStep::Abort
            )
        {
            let (trades, all) = (
                &mut shared.trades,
                (*slot, ClientId(0))..=(*slot, ClientId(usize::MAX)),
            );
            for (slot, client) in trades.waiters.extract_if(all, |_| true) {
                trades.woken.push(client);
                yielded.insert(slot);
            }
        }
        !is_done
    });
    let trades = &mut shared.trades;
    trades.inbox = inbox;
    trades
        .attempts
        .poll(now, &mut trades.outbox, &mut trades.woken);
    trades.doubts.poll(now, host, &mut trades.outbox);
    trades.gated.retain(|it| it.log == own_log(host));
    let is_safe = |it: &mut Gated| {
        let is_confirmed = host.confirmed_at() >= it.ticket;
        if !is_confirmed {
            host.ask_confirmation(it.ticket);
        }
        is_confirmed && host.log().is_saved(it.shown)
    };
    (trades.outbox).extend(trades.gated.extract_if(.., is_safe).map(|it| it.message));
    if yielded.is_empty() { now + POLL } else { now }
}

/// None if the message has to wait.
fn handle(
    message: &TradeMessage,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let (trades, slot) = (&mut shared.trades, message.destination());
    let answer = |step| TradeMessage { step, ..*message };
    let final_above = match (&message.step, host.access(slot)) {
        (TradeStep::Lent { .. } | TradeStep::Yes | TradeStep::No(_), _) => {
            trades.woken.extend(trades.attempts.hear(message, now));
            return Some(());
        }
        (TradeStep::Done, _) => {
            trades.doubts.note_done(message);
            return Some(());
        }
        (_, Access::Open) => None,
        (_, Access::Restoring { final_above, .. }) => Some(final_above),
        (TradeStep::Borrow { .. }, Access::Unavailable(why)) => {
            trades
                .outbox
                .push(answer(TradeStep::No(Some(format!("UNAVAILABLE {why}")))));
            return Some(());
        }
        // The sender may have a newer map.
        _ => return None,
    };
    match message.step {
        TradeStep::Borrow { .. } => lender::lend(message, final_above, now, host, shared),
        TradeStep::Prepare { .. } => lender::prepare(message, final_above, now, host, shared),
        TradeStep::Ask => settling::answer(message, final_above, host, trades),
        _ => settling::apply(message, final_above, host, shared),
    }
}

fn own_log(host: &dyn Host) -> LogId {
    host.myself().map(|it| it.log).unwrap_or_default()
}
