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
//! | `attempt` | the home's messages to the participants |
//! | `run` | step 2, which is a job if it takes long |
//! | `lender` | the participant's side of steps 1 and 3 |
//! | `settling` | step 5 on both sides, which any later owner carries on |
//! | `glance` | reads across slots that need no trade |

mod attempt;
mod glance;
mod home;
mod lender;
mod order;
mod run;
mod settling;

pub use home::{across, run};
pub use order::has_script;
pub use run::Run;

pub(crate) use settling::trade_of_verdict;

use crate::host::{Access, Host};
use crate::outcome::Stop;
use crate::pubsub::Peers;
use crate::shared::Shared;
use scatterback_log::Log;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::trade::{TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{LogId, Seq, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After this long without an answer, a home tries anew, and whoever waits for an outcome asks again.
const PATIENCE: Duration = Duration::from_millis(20);
/// A message that cannot be dealt with for this long is dropped. Its sender has given up by then.
const PARKED_MAX: Duration = Duration::from_secs(1);
/// Every wait for an answer is longer by this much for each key or slot that has to answer.
const TIME_FOR_EACH: Duration = Duration::from_micros(40);
/// While any trade is under way, its timeouts are looked at this often.
const POLL: Duration = Duration::from_millis(5);
/// Messages, and the entries in one, go together up to about this size.
const BATCH_BYTES: usize = 256 << 10;
/// A turn deals with so many small messages, which takes about a millisecond.
const MESSAGES_A_TURN: usize = 256;

/// All that one node keeps in memory about trades.
#[derive(Default)]
pub struct Trades {
    attempts: attempt::Attempts,
    loans: lender::Loans,
    doubts: settling::Doubts,
    inbox: Vec<Heard>,
    /// In the order of the log.
    gated: Vec<Gated>,
    /// Each is for the owner of its destination, which may be this node.
    pub outbox: Vec<TradeMessage>,
    /// Those whose own requests have met a lock or a promise in these slots.
    pub(crate) waiters: BTreeSet<(Slot, ClientId)>,
    /// Their front requests are to be run again.
    pub woken: Vec<ClientId>,
    /// Ordinary requests get a turn in these slots before the next trade, or trades could keep a key for ever.
    yielded: BTreeSet<Slot>,
    /// Keys have come free since the last poll began.
    has_freed: bool,
    map_version: u64,
    pub counts: Counts,
}

/// For a node's metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The trades that it has run as their home.
    pub finished: u64,
    /// How often one has had to begin again.
    pub repeated: u64,
    /// How many of its promises wait for an outcome.
    pub promises: usize,
}

struct Heard {
    message: TradeMessage,
    at: Time,
    /// Its place among the clients that have hung up, from the turn in which it came.
    number: Option<u64>,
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
    pub fn hear(&mut self, messages: impl IntoIterator<Item = TradeMessage>, at: Time) {
        for message in messages {
            match message.step {
                TradeStep::Hold(ms) => {
                    (self.loans).prolong(message.trade, at + Duration::from_millis(ms.into()))
                }
                _ => self.inbox.push(Heard {
                    message,
                    at,
                    number: None,
                }),
            }
        }
    }

    /// Sends all that is for one master together. Returns whether this one has to be polled again at once.
    pub fn tell(&mut self, peers: &mut Peers) -> bool {
        let (mut batches, had) = (BTreeMap::<_, (Vec<_>, usize)>::new(), self.inbox.len());
        for message in std::mem::take(&mut self.outbox) {
            let assignment = peers.map.assignment_of(message.destination());
            let Some(owner) = assignment.and_then(|it| peers.map.owner(it)) else {
                continue;
            };
            if owner.id == peers.myself.id {
                self.hear([message], peers.now);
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
        self.inbox.len() > had || self.has_freed
    }

    fn note_freed(&mut self, slot: Slot) {
        let all = (slot, ClientId(0))..=(slot, ClientId(usize::MAX));
        for (slot, client) in self.waiters.extract_if(all, |_| true) {
            self.woken.push(client);
            self.yielded.insert(slot);
        }
        self.has_freed = true;
    }

    /// Whether the slot has a promise from before that time. Its trade may have been answered by then.
    pub(crate) fn has_doubt(&self, log: &Log, slot: Slot, before: Time) -> bool {
        self.doubts.has_any(log, slot, before)
    }

    fn send_when_safe(&mut self, message: TradeMessage, has_written: bool, host: &mut dyn Host) {
        let ticket = if has_written {
            Time(0)
        } else {
            host.next_ticket()
        };
        if host.confirmed_at() < ticket {
            host.ask_confirmation(ticket);
        }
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
    settling::follow_losses(host);
    let trades = &mut shared.trades;
    let is_idle = trades.inbox.is_empty()
        && trades.gated.is_empty()
        && trades.attempts.0.is_empty()
        && trades.loans.is_empty()
        && trades.doubts.is_empty();
    if is_idle && !host.log().has_trades() {
        trades.waiters.clear();
        trades.has_freed = false;
        return Time::NEVER;
    }
    let version = host.map().map_or(trades.map_version, |it| it.version);
    let is_map_new = std::mem::replace(&mut trades.map_version, version) != version;
    let is_over = |trade, host: &dyn Host| is_map_new && has_lost_its_home(trade, host);
    trades.loans.expire(now, host, is_over);
    if is_map_new {
        trades.doubts.ask_anew();
    }
    let mut inbox = std::mem::take(&mut trades.inbox);
    let is_borrow = |it: &Heard| matches!(it.message.step, TradeStep::Borrow(_));
    // What frees keys goes first, and then the oldest borrower.
    inbox.sort_by_key(|it| is_borrow(it).then_some(it.message.trade));
    let aborts = inbox
        .iter()
        .filter(|it| it.message.step == TradeStep::Abort);
    let aborted = BTreeSet::from_iter(aborts.map(|it| (it.message.trade, it.message.slot)));
    let mut count = 0;
    inbox.retain_mut(|heard| {
        let TradeMessage { trade, slot, .. } = heard.message;
        (heard.number).get_or_insert_with(|| shared.departed.number_at(now));
        let is_void = match heard.message.step {
            TradeStep::Borrow(_) | TradeStep::Prepare(_) => {
                aborted.contains(&(trade, slot)) || is_over(trade, host)
            }
            _ => false,
        };
        if is_void || now >= heard.at + PARKED_MAX {
            return false;
        } else if count >= MESSAGES_A_TURN
            || is_borrow(heard) && shared.trades.yielded.contains(&slot)
        {
            return true;
        }
        let sent = shared.trades.outbox.len();
        if handle(heard, now, host, shared).is_none() {
            return true;
        }
        let both = shared.trades.outbox[sent..].iter().chain([&heard.message]);
        count += 1 + both.map(TradeMessage::bytes).sum::<usize>() * MESSAGES_A_TURN / BATCH_BYTES;
        if let TradeStep::Prepare(_) | TradeStep::Commit | TradeStep::Abort = heard.message.step {
            shared.trades.note_freed(slot);
        }
        false
    });
    let trades = &mut shared.trades;
    (trades.inbox, trades.has_freed) = (inbox, false);
    let new_map = host.map().filter(|_| is_map_new);
    (trades.attempts).poll(now, new_map, &mut trades.outbox, &mut trades.woken);
    trades.doubts.poll(now, host, &mut trades.outbox);
    trades.counts.promises = trades.doubts.promises.len();
    let own = own_log(host);
    trades
        .gated
        .drain(..trades.gated.partition_point(|it| it.log != own));
    let saved = trades
        .gated
        .partition_point(|it| host.log().is_saved(it.shown));
    let is_safe = |it: &mut Gated| {
        let is_confirmed = host.confirmed_at() >= it.ticket;
        if !is_confirmed {
            host.ask_confirmation(it.ticket);
        }
        is_confirmed
    };
    (trades.outbox).extend(
        trades
            .gated
            .extract_if(..saved, is_safe)
            .map(|it| it.message),
    );
    let has_more = !std::mem::take(&mut trades.yielded).is_empty() || count >= MESSAGES_A_TURN;
    if has_more { now } else { now + POLL }
}

/// Such a trade can no longer be decided.
fn has_lost_its_home(trade: TradeId, host: &dyn Host) -> bool {
    host.map().and_then(|map| owner_of(trade.home, map)) != Some(trade.log)
}

fn owner_of(slot: Slot, map: &ClusterMap) -> Option<LogId> {
    Some(map.owner(map.assignment_of(slot)?)?.log)
}

/// None if the message has to wait.
fn handle(
    heard @ Heard { message, .. }: &Heard,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let (trades, slot) = (&mut shared.trades, message.destination());
    let answer = |step| TradeMessage { step, ..*message };
    let final_above = match (&message.step, host.access(slot)) {
        (TradeStep::Lent { .. } | TradeStep::Yes(_) | TradeStep::No(_), _) => {
            let limits = (now, shared.config.jobs.limits.bytes);
            (trades.woken).extend(trades.attempts.hear(message, limits, &mut trades.outbox));
            return Some(());
        }
        (TradeStep::Done, _) => {
            trades.doubts.note_done(message);
            return Some(());
        }
        (_, Access::Open) => None,
        (_, Access::Restoring { final_above, .. }) => Some(final_above),
        (TradeStep::Borrow(_), Access::Unavailable(why)) => {
            trades
                .outbox
                .push(answer(TradeStep::No(Some(format!("UNAVAILABLE {why}")))));
            return Some(());
        }
        // The sender may have a newer map.
        _ => return None,
    };
    let is_done = match &message.step {
        TradeStep::Borrow(it) => lender::lend(heard, it, final_above, now, host, shared),
        TradeStep::Prepare(it) => lender::prepare(heard, it, final_above, now, host, shared),
        TradeStep::Ask => return settling::answer(message, final_above, host, trades),
        _ => return settling::apply(message, final_above, host, shared),
    };
    if let Err(Stop::Refused(why)) = &is_done {
        (shared.trades.outbox).push(answer(TradeStep::No(Some(why.to_string()))));
    }
    is_done.unwrap_or(true).then_some(())
}

fn own_log(host: &dyn Host) -> LogId {
    host.myself().map(|it| it.log).unwrap_or_default()
}
