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
//! A home gives an attempt up when it has heard nothing for a while, since that frees the keys that it has. A master
//! that is only slow, or has the trade in a line that moves, therefore keeps saying that it is *busy*.
//!
//! | file | concept |
//! |---|---|
//! | `order` | the arguments of `ACROSS` |
//! | `home` | steps 1, 2 and 4, which are the request's: start here |
//! | `attempt` | the home's messages to the participants |
//! | `run` | step 2, which is a job if it takes long |
//! | `convoy` | short trades that want the same keys, and go as one |
//! | `cargo` | steps 2 and 4 for those |
//! | `inbox` | the order in which messages are dealt with |
//! | `queues` | the lines of those that wait for a key |
//! | `lender` | the participant's side of steps 1 and 3 |
//! | `settling` | step 5 on both sides, which any later owner carries on |
//! | `glance` | reads across slots that need no trade |

mod attempt;
mod cargo;
mod convoy;
mod glance;
mod home;
mod inbox;
mod lender;
mod order;
mod queues;
mod run;
mod settling;

pub use convoy::{Ticket, drive};
pub use home::{across, run};
pub use run::Run;
pub(crate) use settling::{may_get_scar, trade_of_verdict};

use crate::host::{Access, Host, Writes};
use crate::outcome::Stop;
use crate::pubsub::Peers;
use crate::shared::Shared;
use crate::waits::{BACKED_UP, BACKLOG_MAX};
use inbox::{Heard, Inbox};
use scatterback_log::Log;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::trade::{TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{FeatureLevel, LogId, Seq, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// After this long without an answer, a home tries anew, and whoever waits for an outcome asks again.
const PATIENCE: Duration = Duration::from_millis(20);
/// That grows with what is at stake and with the time that has passed, up to this.
const PATIENCE_MAX: Duration = Duration::from_millis(640);
/// A message that cannot be dealt with for this long is dropped. Its sender has given up by then.
const PARKED_MAX: Duration = Duration::from_secs(1);
/// Every wait for an answer is longer by this much for each key or slot that has to answer.
const TIME_FOR_EACH: Duration = Duration::from_micros(40);
/// While any trade is under way, its timeouts are looked at this often.
const POLL: Duration = Duration::from_millis(5);
/// Messages, and the entries in one, go together up to about this size.
const BATCH_BYTES: usize = 256 << 10;
/// Work is counted in the bytes of messages. A turn does so much of each kind, which takes about a millisecond.
const TURN_WORK: usize = 256 << 10;
const MESSAGE_WORK: usize = 1 << 10;
const KEY_WORK: usize = 128;
/// A turn that leaves messages in line also takes so many from its end.
const YOUNGEST_A_TURN: usize = 32;
/// A turn frees the memory of so many locks and so many copies, which is more than it can make.
const FREED_A_TURN: usize = 4 * TURN_WORK / KEY_WORK;

/// All that one node keeps in memory about trades.
#[derive(Default)]
pub struct Trades {
    attempts: attempt::Attempts,
    convoys: convoy::Convoys,
    loans: lender::Loans,
    doubts: settling::Doubts,
    inbox: Inbox,
    /// What messages have cost beyond their own size.
    work: usize,
    polled_at: Time,
    /// When to tell homes again that this node is busy.
    next_notice: Time,
    /// In the order of the log.
    gated: VecDeque<Gated>,
    /// What these show is saved.
    unconfirmed: Vec<Gated>,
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
    /// When the last one took effect whose home is here.
    pub(crate) decided_at: Time,
    pub counts: Counts,
}

/// For a node's metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The trades that it has run as their home.
    pub finished: u64,
    /// How often one has had to begin again.
    pub repeated: u64,
    /// In so many convoys, some of those have gone together.
    pub convoys: u64,
    /// How many of its promises wait for an outcome.
    pub promises: usize,
}

/// A message that shows what is in the log, and so waits as a reply to a client does.
struct Gated {
    message: TradeMessage,
    since: Time,
    log: LogId,
    shown: Seq,
    /// It is not needed after a write (rule: wait-out-the-lease).
    ticket: Time,
}

impl Trades {
    pub fn hear(&mut self, messages: impl IntoIterator<Item = TradeMessage>, at: Time) {
        for message in messages {
            self.attempts.note_arrival(&message, at);
            match message.step {
                TradeStep::Hold(ms) => {
                    let until = at + Duration::from_millis(ms.into());
                    self.loans.prolong(message.trade, until);
                    self.doubts.note_running(message.trade, until);
                    if self.loans.are_wanted(message.trade) {
                        let step = TradeStep::Wanted;
                        self.outbox.push(TradeMessage { step, ..message });
                    }
                }
                TradeStep::Wanted => {
                    let attempt = self.attempts.held.entry(message.trade);
                    attempt.and_modify(|it| it.progress.is_wanted = true);
                }
                TradeStep::Busy | TradeStep::Waiting => {}
                _ => self.inbox.add(message, at),
            }
        }
    }

    /// Sends all that is for one master together. Returns whether this one has to be polled again at once.
    pub fn tell(&mut self, peers: &mut Peers) -> bool {
        let mut batches = BTreeMap::<_, (Vec<_>, usize)>::new();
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
        self.has_more() || self.has_freed
    }

    /// The records after this one are gone, so no copy, vote or verdict of theirs may count
    /// (rule: stranded-writes-are-dropped).
    pub fn drop_unsaved(&mut self, saved: Seq) {
        self.gated
            .retain(|it| it.shown <= saved || Mutant::TellOfDroppedWrites.is_on());
        self.loans.end_all();
        self.doubts.ask_anew();
        self.inbox.queues.wake(SlotRange::ALL);
        self.has_freed = true;
    }

    /// Whether another request may be waiting for this trade, at any master.
    pub fn is_awaited(&self, ticket: &Ticket) -> bool {
        (self.attempts.held.get(&ticket.id)).is_some_and(|it| it.progress.is_wanted)
    }

    /// Ends the long scripts that are yet to find all their keys, and returns whether there were any.
    pub(crate) fn kill_scripts(&mut self) -> bool {
        let before = self.woken.len();
        self.woken.extend(self.attempts.kill_scripts());
        self.woken.len() > before
    }

    /// Whether some work waits only for the next turn.
    fn has_more(&self) -> bool {
        self.inbox.has_untried()
            || self.attempts.has_more()
            || self.convoys.has_news
            || self.loans.has_ended()
    }

    /// Tells the homes of the trades that wait only for this node's turns or its backups. One that is parked is
    /// not told, since it may have a key that is needed by whatever it waits for.
    fn say_busy(&mut self, now: Time, host: &mut dyn Host) {
        let saves = !matches!(host.writes(), Writes::Refused(_)) || host.log().are_disks_full();
        let is_saving = |slot| saves && is_served(slot, host);
        let [queued, parked] = self.inbox.firsts();
        let staging = parked.filter(|it| is_staging(&it.message, host));
        let heard = queued.chain(staging).map(|it| (&it.message, it.at));
        let is_vote = |it: &&Gated| matches!(it.message.step, TradeStep::Yes(_));
        let votes = [&*self.gated.make_contiguous(), &self.unconfirmed]
            .into_iter()
            .flat_map(|it| it.chunk_by(|a, b| a.message.trade == b.message.trade))
            .filter_map(|it| it.iter().find(is_vote))
            .filter(|it| now < it.since + BACKLOG_MAX && is_saving(it.message.slot));
        let all = heard.chain(votes.map(|it| (&it.message, it.since)));
        let slow = all.filter(|it| it.1 + POLL <= now);
        for (trade, slot) in BTreeMap::from_iter(slow.map(|it| (it.0.trade, it.0.slot))) {
            let step = TradeStep::Busy;
            self.outbox.push(TradeMessage { trade, slot, step });
        }
        self.next_notice = now + POLL;
    }

    fn note_freed(&mut self, slot: Slot) {
        let all = (slot, ClientId(0))..=(slot, ClientId(usize::MAX));
        for (slot, client) in self.waiters.extract_if(all, |_| true) {
            self.woken.push(client);
            self.yielded.insert(slot);
        }
        let (first, last) = (slot, slot);
        self.inbox.queues.wake(SlotRange { first, last });
        self.has_freed = true;
    }

    /// Whether the slot has a promise from before that time. Its trade may have been answered by then.
    pub(crate) fn has_doubt(&self, log: &Log, slot: Slot, before: Time) -> bool {
        self.doubts.has_any(log, slot, before)
    }

    fn send_when_safe(&mut self, message: TradeMessage, has_written: bool, host: &mut dyn Host) {
        self.gated.push_back(self.gate(message, has_written, host));
    }

    /// The same for a message that shows nothing unsaved.
    fn send_when_confirmed(&mut self, message: TradeMessage, host: &mut dyn Host) {
        self.unconfirmed.push(self.gate(message, false, host));
    }

    fn gate(&self, message: TradeMessage, has_written: bool, host: &mut dyn Host) -> Gated {
        let ticket = if has_written {
            Time(0)
        } else {
            host.next_ticket()
        };
        if host.confirmed_at() < ticket {
            host.ask_confirmation(ticket);
        }
        let (log, shown) = (own_log(host), host.log().last_seq());
        Gated {
            message,
            since: self.polled_at,
            log,
            shown,
            ticket,
        }
    }
}

/// Does what needs no request, and returns when to be called again.
pub fn poll(now: Time, host: &mut dyn Host, shared: &mut Shared) -> Time {
    settling::follow_losses(host);
    let trades = &mut shared.trades;
    trades.polled_at = now;
    let is_idle = trades.inbox.is_empty()
        && !trades.has_more()
        && !trades.has_freed
        && trades.gated.is_empty()
        && trades.unconfirmed.is_empty()
        && trades.attempts.held.is_empty()
        && trades.convoys.is_empty()
        && trades.loans.is_empty()
        && trades.doubts.is_empty();
    if is_idle && !host.log().has_trades() {
        trades.waiters.clear();
        return Time::NEVER;
    }
    let version = host.map().map_or(trades.map_version, |it| it.version);
    let is_map_new = std::mem::replace(&mut trades.map_version, version) != version;
    let is_over = |trade, host: &dyn Host| is_map_new && has_lost_its_home(trade, host);
    if trades.loans.expire(now, host, is_over) {
        trades.inbox.queues.wake(SlotRange::ALL);
        trades.has_freed = true;
    }
    trades.inbox.begin_turn(|| shared.departed.number_at(now));
    if is_map_new {
        trades.doubts.ask_anew();
        trades.inbox.withdraw_all(|it| is_over(it, host));
    }
    work_off(|it| it.take_queued(false), now, host, shared);
    let has_more_parked = work_off(Inbox::take_parked, now, host, shared);
    work_off(|it| it.take_queued(true), now, host, shared);
    // Or a small trade would wait for all the wide ones that are older.
    let mut few = 0..YOUNGEST_A_TURN;
    work_off(
        |it| few.next().and_then(|_| it.take_youngest(YOUNGEST_A_TURN)),
        now,
        host,
        shared,
    );
    let trades = &mut shared.trades;
    if std::mem::take(&mut trades.has_freed) {
        shared.jobs.note_unlocked(host.log());
    }
    trades.loans.forget_ended(host.log());
    if trades.next_notice <= now {
        trades.say_busy(now, host);
    }
    let is_level_11 = shared.feature_level >= Some(FeatureLevel::HEAVY_LOADS);
    (trades.inbox.queues).tell(now, is_level_11, &mut trades.outbox);
    let new_map = host.map().filter(|_| is_map_new);
    (trades.attempts).poll(
        now,
        (new_map, is_level_11),
        &shared.written,
        &mut trades.outbox,
        &mut trades.woken,
    );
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
    trades.unconfirmed.retain(|it| it.log == own);
    trades.unconfirmed.extend(trades.gated.drain(..saved));
    let safe = trades.unconfirmed.extract_if(.., is_safe);
    trades.outbox.extend(safe.map(|it| it.message));
    let has_more = !std::mem::take(&mut trades.yielded).is_empty() || has_more_parked;
    trades.convoys.has_news = false;
    if has_more || trades.has_more() {
        now
    } else {
        now + POLL
    }
}

/// Deals with a turn's worth of messages. Returns whether some got further, and there may be more.
fn work_off(
    mut next: impl FnMut(&mut Inbox) -> Option<Heard>,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> bool {
    let (mut work, mut has_advanced) = (0, false);
    while work < TURN_WORK {
        let Some(mut heard) = next(&mut shared.trades.inbox) else {
            return false;
        };
        let (message, slot) = (&heard.message, heard.message.slot);
        let (sent, unsaved) = (shared.trades.outbox.len(), host.log().unsaved_bytes());
        let yields =
            matches!(message.step, TradeStep::Borrow(_)) && shared.trades.yielded.contains(&slot);
        let handled = match yields {
            true => Handled::Later,
            false => handle(&heard, now, host, shared),
        };
        let is_done = matches!(handled, Handled::Done);
        let (trades, appended) = (&mut shared.trades, host.log().unsaved_bytes() - unsaved);
        let both = trades.outbox[sent..].iter().chain([message]);
        // One that still has to wait is hardly looked at.
        let most = if is_done || heard.stuck_since.is_none() {
            usize::MAX
        } else {
            8 * MESSAGE_WORK
        };
        work += MESSAGE_WORK + both.map(work_of).sum::<usize>().min(most);
        work += appended + std::mem::take(&mut trades.work);
        if is_done || appended > 0 {
            (has_advanced, heard.stuck_since) = (true, None);
        }
        let stuck_for = now - *heard.stuck_since.get_or_insert(now);
        if let TradeStep::Borrow(borrow) = &message.step {
            let (queues, may_write) = (&mut trades.inbox.queues, borrow.may_write);
            if let Handled::Behind(keys) = handled {
                heard.stuck_since = None;
                queues.join(heard, may_write, keys, now);
                continue;
            } else if !yields {
                queues.leave(message.trade, slot, is_done.then_some(now));
            }
        }
        if is_done {
            use TradeStep::{Abort, Commit, Prepare, Unknown};
            if let Prepare(_) | Commit | Abort | Unknown = message.step {
                trades.note_freed(slot);
            }
        } else if stuck_for >= BACKLOG_MAX && is_staging(message, host) {
            let step = TradeStep::No(Some(BACKED_UP.into()));
            trades.outbox.push(TradeMessage { step, ..*message });
        } else if stuck_for < PARKED_MAX || is_staging(message, host) {
            trades.inbox.park(heard);
        } else {
            trades.inbox.queues.leave(message.trade, slot, None);
        }
    }
    has_advanced
}

fn work_of(message: &TradeMessage) -> usize {
    match &message.step {
        TradeStep::Lent { marks, .. } => message.bytes() + marks.len() * KEY_WORK,
        _ => message.bytes(),
    }
}

/// Whether a message that has to wait has writes, for which the log is not ready.
fn is_staging(message: &TradeMessage, host: &dyn Host) -> bool {
    matches!(message.step, TradeStep::Prepare(_)) && is_served(message.slot, host)
}

fn is_served(slot: Slot, host: &dyn Host) -> bool {
    matches!(host.access(slot), Access::Open | Access::Restoring { .. })
}

/// Such a trade can no longer be decided.
fn has_lost_its_home(trade: TradeId, host: &dyn Host) -> bool {
    host.map().and_then(|map| owner_of(trade.home, map)) != Some(trade.log)
}

fn owner_of(slot: Slot, map: &ClusterMap) -> Option<LogId> {
    Some(map.owner(map.assignment_of(slot)?)?.log)
}

/// What has become of a message.
enum Handled {
    Done,
    /// It waits for the keys with these hashes.
    Behind(Vec<u64>),
    /// It waits for something that nobody announces.
    Later,
}

impl From<bool> for Handled {
    fn from(is_done: bool) -> Handled {
        match is_done {
            true => Handled::Done,
            false => Handled::Later,
        }
    }
}

fn handle(
    heard @ Heard { message, .. }: &Heard,
    now: Time,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Handled {
    let (trades, slot) = (&mut shared.trades, message.destination());
    let answer = |step| TradeMessage { step, ..*message };
    let final_above = match (&message.step, host.access(slot)) {
        (
            TradeStep::Lent { .. }
            | TradeStep::Yes(_)
            | TradeStep::No(_)
            | TradeStep::Without(_)
            | TradeStep::Crowded(_),
            _,
        ) => {
            let limits = (now, shared.config.jobs.limits.bytes);
            (trades.woken).extend(trades.attempts.hear(message, limits, &mut trades.outbox));
            return Handled::Done;
        }
        (TradeStep::Done, _) => {
            trades.doubts.note_done(message);
            return Handled::Done;
        }
        (_, Access::Open) => None,
        (_, Access::Restoring { final_above, .. }) => Some(final_above),
        (TradeStep::Borrow(_), Access::Unavailable(why)) => {
            trades
                .outbox
                .push(answer(TradeStep::No(Some(format!("UNAVAILABLE {why}")))));
            return Handled::Done;
        }
        // The sender may have a newer map.
        _ => return Handled::Later,
    };
    let handled = match &message.step {
        TradeStep::Borrow(it) => lender::lend(heard, it, final_above, now, host, shared),
        TradeStep::Prepare(it) => {
            lender::prepare(heard, it, final_above, now, host, shared).map(Handled::from)
        }
        TradeStep::Ask => Ok(settling::answer(message, final_above, host, trades)
            .is_some()
            .into()),
        _ => Ok(settling::apply(message, final_above, host, shared)
            .is_some()
            .into()),
    };
    if let Err(Stop::Refused(why)) = &handled {
        (shared.trades.outbox).push(answer(TradeStep::No(Some(why.to_string()))));
    }
    handled.unwrap_or(Handled::Done)
}

fn own_log(host: &dyn Host) -> LogId {
    host.myself().map(|it| it.log).unwrap_or_default()
}
