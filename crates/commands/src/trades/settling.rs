//! Brings a trade's outcome to its participants. All of it goes by what is in the log, so whoever owns a slot
//! carries on with its promises and verdicts.

use super::{KEY_WORK, PATIENCE, PATIENCE_MAX, POLL, TIME_FOR_EACH, Trades, is_served};
use crate::announcing::announce;
use crate::commit::settled;
use crate::gate;
use crate::host::{Host, Writes};
use crate::shared::Shared;
use scatterback_keyspace::check::in_doubt;
use scatterback_keyspace::scars::dedup_watermark_key;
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
        _ if may_have_lost_verdict(trade, final_above, host)? => TradeStep::Unknown,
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

/// Whether a scar covers the verdict, or may have done so until it was ended (rule: scars-refuse-what-is-lost).
fn may_have_lost_verdict(
    trade: TradeId,
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Option<bool> {
    let (home, key) = (trade.home, dedup_watermark_key(trade.home));
    if !host.log().losses().have_wounded(trade) || Mutant::LostVerdictIsAbort.is_on() {
        return Some(false);
    }
    if host.log().is_lost(home, &verdict_key(trade)) {
        return Some(true);
    }
    settled_kind(home, &key, final_above, host)?;
    let log = &*host.log();
    let stored = log.unless_lost(home, &key, settled(log, home, &key, final_above).ok()?);
    let at_ms = stored.map_or(0, |it| {
        it.value.try_into().map_or(u64::MAX, u64::from_le_bytes)
    });
    let ended = (log.losses()).ended_until_ms(home, trade.wounds_before(), at_ms);
    Some(ended.is_some() && !Mutant::EndedScarSparesVerdicts.is_on())
}

/// Whether the slot has a promise that may yet turn out to have lost its verdict.
pub fn may_get_scar(log: &Log, slot: Slot) -> bool {
    let (first, last) = (slot, slot);
    log.promises(SlotRange { first, last }).any(|(_, commit)| {
        promised_to(log, slot, commit).is_some_and(|it| log.losses().have_wounded(it))
            && log.outcome(slot, commit).is_none()
            && !log.is_lost(slot, &decision_key(slot, commit))
    })
}

/// As [`in_doubt`], but a key that the trade may have made is refused too.
fn in_doubt_or_lost(slot: Slot, current: Write) -> Write {
    match current.kind == Kind::Tombstone && !current.key.starts_with(&hidden_tag(slot)) {
        true => Write::lost(current.key),
        false => in_doubt(slot, current),
    }
}

/// For a promise whose verdict may be lost. It gets a lost decision, which is a scar and leaves its intents as they
/// are (rule: scars-refuse-what-is-lost). If the operator has asked for older values, its keys are only withheld.
fn give_up(
    trade: TradeId,
    (slot, commit): (Slot, u64),
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Option<()> {
    let (losses, level) = (host.log().losses(), shared.feature_level);
    if level >= Some(FeatureLevel::RELEASE_0_7) && !Mutant::LostVerdictLeavesNoScar.is_on() {
        if losses.have_wounded(trade) {
            let key = decision_key(slot, commit);
            gate::append_note(slot, &[Write::lost(&key)], true, host)?;
            shared.trades.note_freed(slot);
            return Some(());
        }
        // It asks again, and the map will then show which kind of loss it was.
        if !losses.has_struck(trade.home, trade.losses) {
            return Some(());
        }
    }
    gate::enter(true, host).ok()??;
    let amend = match level >= Some(FeatureLevel::RELEASE_0_6) {
        true => in_doubt_or_lost,
        false => in_doubt,
    };
    (host.log().give_up_promise(slot, commit, amend)).then_some(())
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
        if !is_commit && host.log().is_lost(slot, &key) {
            return Some(());
        }
        let is_commit = match (step, host.log().outcome(slot, commit)) {
            (TradeStep::Unknown, None) => return give_up(trade, (slot, commit), host, shared),
            // It was told while it could not write, and readers have gone by that.
            (TradeStep::Unknown, Some(counts)) => counts,
            _ => is_commit,
        };
        if !is_commit {
            shared.written.retract(trade);
        }
        let is_news = host.log().outcome(slot, commit).is_none();
        if is_news && matches!(host.writes(), Writes::Refused(_)) {
            host.log().note_outcome(slot, commit, is_commit);
            if is_commit {
                shared.trades.work += announce(host.log(), slot, commit, shared) * KEY_WORK;
            }
            shared.trades.note_freed(slot);
        }
        let kind = if is_commit {
            Kind::Decision
        } else {
            Kind::Tombstone
        };
        let outcome = [Write {
            kind,
            ..Write::tombstone(&key)
        }];
        gate::append_note(slot, &outcome, true, host)?;
        if is_commit && is_news {
            shared.trades.work += announce(host.log(), slot, commit, shared) * KEY_WORK;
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
