//! What a home says to the participants of one attempt at a trade. Each has one message under way at a time.

use super::run::{Ran, Run};
use super::{BATCH_BYTES, PATIENCE};
use scatterback_keyspace::borrowed::Borrowed;
use scatterback_log::{Write, WriteList};
use scatterback_protocol::late::Stamp;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::trade::{
    Borrow, Claim, LoanId, Prepare, TradeId, TradeMessage, TradeStep,
};
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

const KEYS_AT_ONCE: usize = 256;
/// About what a copy takes beyond its own bytes.
const COPY_BYTES: usize = 128;

#[derive(Default)]
pub struct Attempts(pub BTreeMap<TradeId, Box<Attempt>>);

pub struct Attempt {
    pub id: TradeId,
    pub client: ClientId,
    /// Which of its session's requests it is for.
    pub request: u64,
    pub ticket: Weak<TradeId>,
    /// Its place among the clients that have hung up.
    pub number: u64,
    pub stamp: Stamp,
    /// Its client had sent it by then.
    pub sent_by: Time,
    pub terms: Terms,
    /// Its request is run again then, unless a participant has been heard from.
    pub deadline: Time,
    pub next_hold: Time,
    /// The slots for which the last attempt waited in vain. No other key is locked until they have lent.
    pub slow: BTreeSet<Slot>,
    pub progress: Progress,
}

/// What one attempt passes on to the next.
#[derive(Clone, Copy)]
pub struct Terms {
    pub may_write: bool,
    pub needs_strings: bool,
    pub new_ids: u32,
    /// For how long it waits for a participant.
    pub patience: Duration,
}

#[derive(Default)]
pub struct Progress {
    pub parties: BTreeMap<Slot, Party>,
    pub awaited: BTreeSet<Slot>,
    /// Those that are sent writes.
    pub written: BTreeSet<Slot>,
    /// One slot of each master that has lent.
    lenders: BTreeMap<LogId, Slot>,
    pub borrowed: Option<Arc<Borrowed>>,
    pub bytes: usize,
    pub marks: BTreeMap<Vec<u8>, u64>,
    /// A participant has said no, perhaps with an error for the client.
    pub failure: Option<Option<String>>,
    pub runs: u32,
    /// What those have cost. Waits for faults and for other requests do not count.
    pub spent: Duration,
    pub last_run_began: Time,
    /// While its commands are running as a job.
    pub run: Option<Arc<Run>>,
    /// With the writes of the home's own record.
    pub result: Option<(Box<Ran>, WriteList)>,
}

#[derive(Default)]
pub struct Party {
    pub loan: Option<LoanId>,
    /// When its last keys arrived.
    heard_at: Time,
    /// It has lent keys since it was last asked anything.
    is_unjudged: bool,
    keys: Vec<Vec<u8>>,
    round: u32,
    pub wanted: VecDeque<Vec<u8>>,
    pub unsent: VecDeque<WriteList>,
}

impl Attempts {
    pub fn number_of(&self, trade: TradeId) -> Option<u64> {
        self.0.get(&trade).map(|it| it.number)
    }

    /// Takes in a participant's answer. Returns the client if its request can now go on. The copies of all
    /// attempts may take `bytes_max`.
    pub fn hear(
        &mut self,
        message: &TradeMessage,
        (now, bytes_max): (Time, usize),
        out: &mut Vec<TradeMessage>,
    ) -> Option<ClientId> {
        let own_bytes = self.0.get(&message.trade)?.progress.bytes;
        let older = self.0.range(..=message.trade).map(|it| it.1.progress.bytes);
        let is_crowded = own_bytes > BATCH_BYTES && older.sum::<usize>() > bytes_max;
        let attempt = self.0.get_mut(&message.trade)?;
        if is_crowded {
            let code = if own_bytes > bytes_max {
                "ERR"
            } else {
                "TRYAGAIN"
            };
            let why = "the request needs too much memory (--job-memory), and has had no effect";
            attempt.progress.failure = Some(Some(format!("{code} {why}")));
        } else if attempt.progress.hear(message, now)? {
            attempt.ask(message.slot, now, out);
        }
        attempt.deadline = now + attempt.terms.patience;
        let Progress {
            failure, awaited, ..
        } = &attempt.progress;
        (failure.is_some() || awaited.is_empty()).then_some(attempt.client)
    }

    /// Wakes those that have waited too long, prolongs the loans of the others, and ends those whose requests have
    /// gone. With a new map, a slot that is awaited may have another owner.
    pub fn poll(
        &mut self,
        now: Time,
        new_map: Option<&ClusterMap>,
        out: &mut Vec<TradeMessage>,
        woken: &mut Vec<ClientId>,
    ) {
        self.0.retain(|&trade, it| {
            let lender = |slot| it.progress.parties[slot].loan.map(|it| it.0);
            let has_moved = |map| {
                it.progress
                    .awaited
                    .iter()
                    .any(|it| lender(it) != super::owner_of(*it, map))
            };
            if new_map.is_some_and(has_moved) {
                it.deadline = it.deadline.min(now + PATIENCE);
            }
            if it.ticket.strong_count() == 0 || it.deadline + super::PARKED_MAX <= now {
                it.abort(out);
                return false;
            } else if it.deadline <= now {
                woken.push(it.client);
            } else if it.next_hold <= now {
                it.next_hold = now + it.terms.patience / 2;
                out.extend(it.progress.lenders.values().map(|&slot| TradeMessage {
                    trade,
                    slot,
                    step: TradeStep::Hold(it.terms.life_ms()),
                }));
            }
            true
        });
    }
}

impl Terms {
    /// A loan outlasts its home's silence by so much.
    fn life_ms(self) -> u32 {
        2 * self.patience.as_millis() as u32
    }
}

impl Progress {
    /// Returns whether that participant is to be asked again. None if the answer is not the one that is awaited.
    fn hear(
        &mut self,
        &TradeMessage { slot, ref step, .. }: &TradeMessage,
        now: Time,
    ) -> Option<bool> {
        let party = (self.parties.get_mut(&slot)).filter(|_| self.awaited.contains(&slot))?;
        match *step {
            TradeStep::Lent {
                round,
                loan,
                ref entries,
                ref marks,
            } if round == party.round => {
                if *party.loan.get_or_insert(loan) != loan {
                    self.failure = Some(None);
                }
                party.heard_at = now;
                self.lenders.insert(loan.0, slot);
                self.bytes += entries.len() + marks.len() * COPY_BYTES;
                party.is_unjudged = party
                    .wanted
                    .iter()
                    .take(marks.len())
                    .any(|it| Slot::of(it) == slot);
                for (entry, &mark) in WriteList::checked(entries)?.iter().zip(marks) {
                    Arc::make_mut(self.borrowed.as_mut()?).add(slot, entry);
                    (self.marks).extend((mark != 0).then(|| (entry.key.into(), mark)));
                    let key = party.wanted.pop_front();
                    party.keys.extend(key.filter(|it| Slot::of(it) == slot));
                }
            }
            TradeStep::Yes(round) if round == party.round => {}
            TradeStep::No(ref refusal) => self.failure = Some(refusal.clone()),
            _ => return None,
        }
        self.awaited.remove(&slot);
        Some(self.failure.is_none() && party.wanted.len() + party.unsent.len() > 0)
    }
}

impl Attempt {
    /// Asks a participant for the next of the keys that are wanted, or once the commands have run, sends it the
    /// next of its writes.
    pub fn ask(&mut self, slot: Slot, now: Time, out: &mut Vec<TradeMessage>) {
        let (
            claim,
            Progress {
                parties, result, ..
            },
        ) = (self.claim(slot, now), &mut self.progress);
        let party = parties.get_mut(&slot).expect("it has been listed");
        party.round += 1;
        let step = match result {
            None => {
                let mut keys = WriteList::default();
                for key in party.wanted.iter().take(KEYS_AT_ONCE) {
                    (keys.bytes() < BATCH_BYTES).then(|| keys.push(Write::tombstone(key)));
                }
                TradeStep::Borrow(Borrow {
                    round: party.round,
                    keys: keys.into_bytes().into(),
                    may_write: self.terms.may_write,
                    needs_strings: self.terms.needs_strings,
                    new_ids: self.terms.new_ids,
                    life_ms: self.terms.life_ms(),
                    claim,
                })
            }
            Some((ran, _)) => {
                let writes = party.unsent.pop_front().unwrap_or_default();
                let is_last = party.unsent.is_empty();
                let named = party.keys.iter().filter(|it| is_last && ran.named.has(it));
                let named = WriteList::from_iter(named.map(|it| Write::tombstone(it)));
                TradeStep::Prepare(Prepare {
                    round: party.round,
                    loan: party.loan.expect("every party has lent"),
                    writes: writes.into_bytes().into(),
                    is_last,
                    named: named.into_bytes().into(),
                    only_removes: ran.summary.only_removes,
                    claim,
                })
            }
        };
        let trade = self.id;
        out.push(TradeMessage { trade, slot, step });
        self.progress.awaited.insert(slot);
        self.deadline = now + self.terms.patience;
    }

    /// For a run that takes long. An empty round has the participants judge the stamp while they still remember
    /// the writes of its time.
    pub fn have_judged(&mut self, now: Time, out: &mut Vec<TradeMessage>) {
        let parties = self.progress.parties.iter();
        let open = parties.filter(|(_, it)| it.is_unjudged && it.heard_at >= self.stamp.until);
        for slot in Vec::from_iter(open.map(|it| *it.0)) {
            self.ask(slot, now, out);
        }
    }

    /// The request's stamp, in a form that needs no other node's clock.
    pub fn claim(&self, slot: Slot, now: Time) -> Claim {
        let (stamp, heard_at) = (self.stamp, self.progress.parties[&slot].heard_at);
        Claim {
            writer: stamp.writer,
            overdue_ns: heard_at.0.checked_sub(stamp.until.0),
            age_ns: now.0 - self.sent_by.0,
            is_repeat: stamp.until >= stamp.sent && !stamp.waited.is_zero(),
        }
    }

    pub fn abort(&self, out: &mut Vec<TradeMessage>) {
        out.extend(self.progress.parties.keys().map(|&slot| TradeMessage {
            trade: self.id,
            slot,
            step: TradeStep::Abort,
        }));
    }
}
