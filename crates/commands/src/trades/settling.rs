//! Brings a trade's outcome to its participants. All of it goes by what is in the log, so whoever owns a slot
//! carries on with its promises and verdicts.

use super::{KEY_WORK, PATIENCE, PATIENCE_MAX, POLL, TIME_FOR_EACH, Trades, is_served};
use crate::announcing::announce;
use crate::commit::settled;
use crate::gate;
use crate::host::{Host, Writes};
use crate::shared::Shared;
use scatterback_keyspace::check::in_doubt;
use scatterback_log::feed;
use scatterback_log::{Gap, Kind, Log, Write, decision_key, hidden_tag};
use scatterback_probes::Mutant;
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::trade::{TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{FeatureLevel, Seq, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Doubts {
    /// By their slots and commits: since when each is known to be there, and when to ask about it.
    pub promises: BTreeMap<(Slot, u64), (Time, Reminder)>,
    /// By their keys: the participants that have yet to save it, and when to tell them.
    verdicts: BTreeMap<Vec<u8>, (BTreeSet<Slot>, Reminder)>,
    /// Until when these trades' homes need not be asked, since they have said that they are still at it.
    running: BTreeMap<TradeId, Time>,
    /// A pass over them all is too dear for every turn.
    next_pass: Time,
}

/// When to send a message again. The pauses grow, or repeats would crowd out the answers of a master that is busy.
#[derive(Clone, Copy, Default)]
pub struct Reminder {
    due: Time,
    pause: Duration,
}

impl Reminder {
    fn at(due: Time) -> Reminder {
        let pause = Duration::ZERO;
        Reminder { due, pause }
    }

    fn note_sent(&mut self, count: usize, now: Time) {
        self.pause = (self.pause * 5 / 4).clamp(PATIENCE, PATIENCE_MAX / 2);
        self.due = now + self.pause + TIME_FOR_EACH * count as u32;
    }
}

/// The value of a verdict is the list of the slots that have promised.
pub fn verdict_key(trade: TradeId) -> Vec<u8> {
    [&hidden_tag(trade.home)[..], b"v", &encode(&trade)].concat()
}

pub(crate) fn trade_of_verdict(key: &[u8]) -> Option<TradeId> {
    decode(key.get(4..)?).ok()
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.promises.is_empty() && self.verdicts.is_empty() && self.running.is_empty()
    }

    pub fn add(&mut self, slot: Slot, commit: u64, now: Time, ask_at: Time) {
        self.promises
            .insert((slot, commit), (now, Reminder::at(ask_at)));
    }

    pub fn note_running(&mut self, trade: TradeId, until: Time) {
        self.running.insert(trade, until);
    }

    /// A home may have been replaced, and its heir can say at once what has become of its trades.
    pub fn ask_anew(&mut self) {
        self.promises
            .values_mut()
            .for_each(|it| it.1 = Reminder::default());
        self.running.clear();
        self.next_pass = Time(0);
    }

    pub fn has_any(&self, log: &Log, slot: Slot, before: Time) -> bool {
        let mut promises = log.promises(SlotRange {
            first: slot,
            last: slot,
        });
        promises.any(|it| {
            log.outcome(slot, it.1).is_none()
                && self.promises.get(&it).is_none_or(|it| it.0 <= before)
        })
    }

    pub fn note_done(&mut self, message: &TradeMessage) {
        if let Some((left, reminder)) = self.verdicts.get_mut(&verdict_key(message.trade)) {
            left.remove(&message.slot);
            if left.is_empty() {
                *reminder = Reminder::default();
            }
        }
    }

    pub fn poll(&mut self, now: Time, host: &mut dyn Host, out: &mut Vec<TradeMessage>) {
        if now < self.next_pass {
            return;
        }
        self.next_pass = now + POLL + TIME_FOR_EACH * self.promises.len() as u32 / 16;
        self.running.retain(|_, until| now < *until);
        let known = std::mem::take(&mut self.promises);
        for place @ (slot, commit) in Vec::from_iter(host.log().promises(SlotRange::ALL)) {
            let (since, mut reminder) = known.get(&place).copied().unwrap_or_default();
            if reminder.due <= now
                && is_served(slot, host)
                && !host.log().is_lost(slot, &decision_key(slot, commit))
                && let Some(trade) = promised_to(host.log(), slot, commit)
            {
                if let Some(&until) = self.running.get(&trade) {
                    reminder.due = until;
                } else {
                    let step = TradeStep::Ask;
                    out.push(TradeMessage { trade, slot, step });
                    reminder.note_sent(0, now);
                }
            }
            self.promises.insert(place, (since, reminder));
        }
        let mut known = std::mem::take(&mut self.verdicts);
        for (home, key) in Vec::from_iter(host.log().verdicts().cloned()) {
            let listed = || decode(host.log().get(home, &key)?.value).ok();
            let Some((left, mut reminder)) = known
                .remove(&key)
                .or_else(|| Some(({ listed }()?, Reminder::at(now))))
            else {
                continue;
            };
            let may_tell = |host: &mut dyn Host| {
                is_served(home, host)
                    && (!host.log().is_unsaved(home, &key) || Mutant::TellCommitBeforeSaved.is_on())
            };
            if reminder.due <= now
                && may_tell(host)
                && let Some(trade) = trade_of_verdict(&key)
            {
                let step = || TradeStep::Commit;
                out.extend(left.iter().map(|&slot| TradeMessage {
                    trade,
                    slot,
                    step: step(),
                }));
                if left.is_empty() || Mutant::ForgetVerdictEarly.is_on() {
                    // If the log has no room for this now, it is tried again.
                    gate::append_note(home, &[Write::tombstone(&key)], true, host);
                }
                reminder.note_sent(left.len(), now);
            }
            self.verdicts.insert(key, (left, reminder));
        }
    }
}

/// Requests judge keys by the log's copy of the losses (rule: no-torn-transactions).
pub fn follow_losses(host: &mut dyn Host) {
    let known = host.log().losses().counts();
    if let Some(map) = host.map().filter(|it| it.losses.counts() != known) {
        let losses = map.losses.clone();
        host.log().set_losses(losses);
    }
}

/// The home has just appended the verdict for these participants.
pub fn tell_verdict(
    trade: TradeId,
    slots: BTreeSet<Slot>,
    now: Time,
    host: &mut dyn Host,
    trades: &mut Trades,
) {
    for &slot in &slots {
        let commit = TradeMessage {
            trade,
            slot,
            step: TradeStep::Commit,
        };
        match Mutant::TellCommitBeforeSaved.is_on() {
            true => trades.outbox.push(commit),
            false => trades.send_when_safe(commit, true, host),
        }
    }
    if !slots.is_empty() && !Mutant::ForgetVerdictEarly.is_on() {
        let mut reminder = Reminder::default();
        reminder.note_sent(slots.len(), now);
        (trades.doubts.verdicts).insert(verdict_key(trade), (slots, reminder));
    }
}

/// A trade that has no verdict can get one only while its home's own keys are lent to it.
pub fn answer(
    &TradeMessage { trade, slot, .. }: &TradeMessage,
    final_above: Option<Seq>,
    host: &mut dyn Host,
    trades: &mut Trades,
) -> Option<()> {
    let is_running = trades.loans.id_of(trade, trade.home).is_some();
    if is_running && !Mutant::RunningCountsAsAborted.is_on() {
        return Some(());
    }
    let step = match settled_kind(trade.home, &verdict_key(trade), final_above, host)? {
        Kind::Verdict => TradeStep::Commit,
        // (rule: no-torn-transactions)
        _ if host.log().losses().has_struck(trade.home, trade.losses) => TradeStep::Unknown,
        _ if may_have_lost_verdict(trade, host.log()) => TradeStep::Unknown,
        // The map that shows the loss may be yet to come.
        _ if matches!(
            host.log().gap(trade.home),
            Some(Gap::Accepted | Gap::Uncopied(_))
        ) =>
        {
            return None;
        }
        _ => TradeStep::Abort,
    };
    trades.send_when_safe(TradeMessage { trade, slot, step }, false, host);
    Some(())
}

/// No lost part has the verdict of a trade that began after its loss (rule: scars-refuse-what-is-lost).
fn may_have_lost_verdict(trade: TradeId, log: &Log) -> bool {
    let mut later = (log.losses()).wounds_of(trade.home, trade.wounds.map_or(0, u32::from));
    later.next().is_some()
        && log.is_lost(trade.home, &verdict_key(trade))
        && !Mutant::LostVerdictIsAbort.is_on()
}

/// As [`in_doubt`], but a key that the trade may have made is refused too.
fn in_doubt_or_lost(slot: Slot, current: Write) -> Write {
    match current.kind == Kind::Tombstone && !current.key.starts_with(&hidden_tag(slot)) {
        true => Write::lost(current.key),
        false => in_doubt(slot, current),
    }
}

/// Carries out what the home has said.
pub fn apply(
    &TradeMessage {
        trade,
        slot,
        ref step,
    }: &TradeMessage,
    final_above: Option<Seq>,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let (is_commit, log) = (*step == TradeStep::Commit, host.log());
    if !is_commit && shared.trades.loans.has_judged_riders(trade, slot) {
        shared.written.retract(trade);
    }
    shared.trades.loans.end(trade, slot);
    let is_its = |&(_, commit): &(Slot, u64)| promised_to(log, slot, commit) == Some(trade);
    let (found, mut has_written) = (
        log.promises(SlotRange {
            first: slot,
            last: slot,
        })
        .find(is_its),
        false,
    );
    if let Some((_, commit)) = found
        && let key = decision_key(slot, commit)
        // A replay may yet bring its outcome, and the home has then forgotten the trade.
        && settled_kind(slot, &key, final_above, host)? == Kind::Promise
    {
        // So may a lost segment.
        let is_lost = host.log().is_lost(slot, &key);
        if !is_commit && is_lost {
            return Some(());
        } else if is_lost && host.log().feed().is_on() {
            // Its readers have not waited for it.
            gate::enter(true, host).ok()??;
            feed::interrupt(host.log(), slot).ok()?;
        }
        if *step == TradeStep::Unknown {
            gate::enter(true, host).ok()??;
            let amend = match shared.feature_level >= Some(FeatureLevel::RELEASE_0_6) {
                true => in_doubt_or_lost,
                false => in_doubt,
            };
            (shared.notifier).note_outcome((slot, commit), false);
            return (host.log().give_up_promise(slot, commit, amend)).then_some(());
        }
        if !is_commit {
            shared.written.retract(trade);
        }
        let is_news = host.log().outcome(slot, commit).is_none();
        if is_news && matches!(host.writes(), Writes::Refused(_)) {
            host.log().note_outcome(slot, commit, is_commit);
            if is_commit {
                take_effect(slot, commit, host.log(), shared);
            }
            shared.trades.note_freed(slot);
        }
        let kind = if is_commit {
            Kind::Decision
        } else {
            Kind::Tombstone
        };
        // Its change came right after its promise, and may be yet to be replayed.
        let log = &*host.log();
        let change = (!is_commit && log.feed().is_on() && !Mutant::FeedKeepsAborted.is_on())
            .then(|| settled(log, slot, &key, final_above).ok().flatten())
            .flatten()
            .map(|promise| feed::change_key(slot, promise.seq.next()));
        let outcome = Write {
            kind,
            ..Write::tombstone(&key)
        };
        let record = [
            outcome,
            Write::tombstone(change.as_ref().map_or(&[], |it| it)),
        ];
        gate::append_note(slot, &record[..=usize::from(change.is_some())], true, host)?;
        if is_commit && is_news {
            take_effect(slot, commit, host.log(), shared);
        }
        // (rule: waiters-come-before-removals)
        (shared.trades.yielded).extend(shared.waiters.has_offers().then_some(slot));
        host.log().tidy_at_once(slot, commit);
        has_written = true;
    }
    // Until all of the slot is back, a promise that is not found may still come.
    if is_commit && (has_written || final_above.is_none()) {
        let step = TradeStep::Done;
        (shared.trades).send_when_safe(TradeMessage { trade, slot, step }, has_written, host);
    }
    Some(())
}

/// Tells those who listen that the promised writes count.
fn take_effect(slot: Slot, commit: u64, log: &mut Log, shared: &mut Shared) {
    shared.trades.work += announce(log, slot, commit, shared) * KEY_WORK;
    shared.notifier.note_outcome((slot, commit), true);
}

fn promised_to(log: &Log, slot: Slot, commit: u64) -> Option<TradeId> {
    decode(log.get(slot, &decision_key(slot, commit))?.value).ok()
}

/// None while the key is being fetched, or cannot be.
fn settled_kind(
    slot: Slot,
    key: &[u8],
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Option<Kind> {
    let kind = settled(host.log(), slot, key, final_above)
        .map(|it| it.map_or(Kind::Tombstone, |it| it.kind));
    kind.map_err(|_| _ = host.fetch(slot, key)).ok()
}
