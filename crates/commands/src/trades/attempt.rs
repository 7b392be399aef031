//! What a home says to the participants of one attempt at a trade. Each has one message under way at a time.

use super::convoy::{CROWD_MIN, Ticket};
use super::order::Needs;
use super::run::{Ran, Run};
use super::{
    BATCH_BYTES, FREED_A_TURN, KEY_WORK, MESSAGE_WORK, PATIENCE, PATIENCE_MAX, POLL, TIME_FOR_EACH,
    TURN_WORK,
};
use crate::jobs::KILLED;
use crate::written::{Timed, Written};
use scatterback_keyspace::borrowed::Borrowed;
use scatterback_log::{Write, WriteList};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::stamp::{LATE, Undated};
use scatterback_protocol::trade::{
    Borrow, Claim, Crowd, DatedClaim, LoanId, Prepare, Rider, TradeId, TradeMessage, TradeStep,
};
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A first attempt may make so many collections in each slot.
const NEW_IDS: u32 = 64;
const KEYS_AT_ONCE: usize = 256;
/// A participant is told of so many fields in one message. With more, any change of their keys counts.
const FIELDS_MAX: usize = 1 << 14;
/// A message that has writes tells for so many keys whether commands have named them.
const NAMED_AT_ONCE: usize = TURN_WORK / KEY_WORK;
/// A wide attempt locks nothing while the older ones of its home wait for so many slots.
const AWAITED_MAX: usize = 4096;
/// A few commands on deep trees need no more runs.
const FEW_RUNS: u32 = 16;
/// A large attempt waits for a quarter of its age, up to this. With a fixed bound, one that takes long enough would
/// always meet a longer silence, and never end ([why](../../../../journal/bugs/large-trade-never-ends.md)).
const LARGE_PATIENCE_MAX: Duration = Duration::from_secs(4);
/// About what a copy takes beyond its own bytes.
const COPY_BYTES: usize = 128;

#[derive(Default)]
pub struct Attempts {
    /// All but the one whose request is being run.
    pub held: BTreeMap<TradeId, Box<Attempt>>,
    pub spent_copies: SpentCopies,
    /// One has joined the queue since the last poll.
    pub has_newcomer: bool,
}

/// Copies that are no longer needed. They are too many to be freed in one turn.
#[derive(Default)]
pub struct SpentCopies(Vec<Box<dyn Iterator<Item = ()> + Send>>);

pub struct Attempt {
    pub id: TradeId,
    /// A convoy has none.
    pub client: Option<ClientId>,
    pub riders: usize,
    pub may_ride: bool,
    /// Which of its session's requests it is for.
    pub request: u64,
    pub ticket: Weak<Ticket>,
    /// Its place among the clients that have hung up.
    pub number: u64,
    pub stamp: Timed,
    /// Its client had sent it by then.
    pub sent_by: Time,
    pub terms: Terms,
    pub began: Time,
    /// When it was last known to be getting on.
    pub alive_at: Time,
    /// Its request is held for something that may be waiting for its keys, so its loans end with its deadline.
    pub gives_way: bool,
    /// Its request is run again then, unless a participant has been heard from.
    pub deadline: Time,
    pub next_hold: Time,
    /// Some slots for which the last attempt waited in vain. No other key is locked until they have lent.
    pub slow: BTreeSet<Slot>,
    pub progress: Progress,
}

/// What one attempt passes on to the next.
#[derive(Clone, Copy)]
pub struct Terms {
    pub needs: Needs,
    pub new_ids: u32,
    /// For [`Borrowed::new`].
    pub naming: u64,
    /// When the first attempt failed.
    pub failing_since: Option<Time>,
    /// For how long it waits for a participant.
    pub patience: Duration,
    /// It has met a crowd, and so waits for a convoy.
    pub has_met_crowd: bool,
    /// It has turned out to be unfit for one.
    pub goes_alone: bool,
}

#[derive(Default)]
pub enum Phase {
    /// It runs its commands, and asks for the keys that they lack, by turns.
    #[default]
    Borrowing,
    /// It has asked nobody yet, and waits for older attempts.
    Queued,
    /// It has asked nobody, and wants these keys in a convoy.
    Joining(BTreeMap<Slot, WriteList>),
    /// Its commands are running as a job, or are held.
    Running(Arc<Run>),
    /// It has run, and takes back its leave to read. With each slot's writes.
    Closing(Box<Ran>, BTreeMap<Slot, VecDeque<WriteList>>),
    /// It sends the writes, and collects the votes. With the writes of the home's own record.
    Voting(Box<Ran>, WriteList),
    Ended,
}

#[derive(Default)]
pub struct Progress {
    pub phase: Phase,
    pub parties: BTreeMap<Slot, Party>,
    /// Those that are to be asked in a later turn.
    pub unasked: VecDeque<Slot>,
    pub awaited: BTreeSet<Slot>,
    /// Those that are sent writes.
    pub written: BTreeSet<Slot>,
    /// One slot of each master that has lent.
    lenders: BTreeMap<LogId, Slot>,
    pub borrowed: Option<Arc<Borrowed>>,
    pub bytes: usize,
    pub marks: Arc<BTreeMap<Vec<u8>, u64>>,
    /// A participant has said no, perhaps with an error for the client.
    pub failure: Option<Option<String>>,
    pub runs: u32,
    /// So many have lacked keys or pages since one has waited for them.
    runs_lacking_keys: u32,
    /// What those have cost. Waits for faults and for other requests do not count.
    pub spent: Duration,
    pub last_run_began: Time,
    /// When the time was read that its script keeps, and until when a key that it has borrowed since was written.
    pub time_kept_since: Option<Time>,
    pub written_until: Time,
    /// See [`Prepare::only_expiries`].
    pub only_expiries: Option<u64>,
    /// Another request has met one of its locks.
    pub is_wanted: bool,
    /// Its run is long, so short reads may come before it.
    pub lets_read: bool,
    /// The one with the lowest home that it has been told of.
    pub crowd: Option<Crowd>,
    /// Those that have said no with an error.
    pub refusers: BTreeSet<Slot>,
    /// The riders that participants have refused, by their numbers.
    pub left_out: BTreeMap<u32, String>,
}

#[derive(Default)]
pub struct Party {
    pub loan: Option<LoanId>,
    /// When its last keys arrived.
    heard_at: Time,
    /// It has lent keys since it was last asked anything.
    is_unjudged: bool,
    /// Those that it has lent, until it is told whether they are named.
    keys: WriteList,
    round: u32,
    pub wanted: WriteList,
    pub unsent: VecDeque<WriteList>,
    pub riders: Vec<Rider>,
}

impl Attempts {
    pub fn number_of(&self, trade: TradeId) -> Option<u64> {
        self.held.get(&trade).map(|it| it.number)
    }

    /// Whether it has all its keys, and is about to end.
    pub fn is_voting(&self, trade: TradeId) -> bool {
        (self.held.get(&trade)).is_some_and(|it| matches!(it.progress.phase, Phase::Voting(..)))
    }

    /// Whether some work waits only for the next turn.
    pub fn has_more(&self) -> bool {
        self.has_newcomer
            || !self.spent_copies.0.is_empty()
            || self.held.values().any(|it| it.progress.has_to_ask())
    }

    /// Returns their clients.
    pub fn kill_scripts(&mut self) -> impl Iterator<Item = ClientId> {
        let scripts = self
            .held
            .values_mut()
            .filter(|it| it.terms.needs.has_script);
        let running = scripts.filter(|it| match it.progress.phase {
            Phase::Borrowing | Phase::Queued => it.progress.has_run_often(),
            Phase::Running(_) => true,
            Phase::Joining(_) | Phase::Closing(..) | Phase::Voting(..) | Phase::Ended => false,
        });
        running.filter_map(|it| {
            it.progress.failure = Some(Some(KILLED.into()));
            it.client
        })
    }

    /// An answer counts as a sign of life when it arrives, however long it then waits for its turn.
    pub fn note_arrival(&mut self, message: &TradeMessage, now: Time) {
        use TradeStep::{Busy, Lent, Waiting, Without, Yes};
        let attempt = self.held.get_mut(&message.trade);
        let Some(attempt) = attempt.filter(|it| it.progress.is_waiting()) else {
            return;
        };
        // With no key of its own, it is in nobody's way.
        if message.step == Waiting && attempt.progress.lenders.is_empty() {
            attempt.be_patient(now - attempt.began);
            attempt.deadline = now + attempt.terms.patience;
        } else if matches!(message.step, Lent { .. } | Yes(_) | Without(_) | Busy) {
            attempt.note_alive(now);
            let lenders = &mut attempt.progress.lenders;
            // Its loan has the life of when it was asked for, which may have been short.
            if let Lent { loan, .. } = message.step
                && lenders.insert(loan.0, message.slot).is_none()
            {
                attempt.next_hold = attempt.next_hold.min(now + PATIENCE / 2);
            }
        }
    }

    /// Takes in a participant's answer. Returns the client if its request can now go on. The copies of all
    /// attempts may take `bytes_max`.
    pub fn hear(
        &mut self,
        message: &TradeMessage,
        (now, bytes_max): (Time, usize),
        out: &mut Vec<TradeMessage>,
    ) -> Option<ClientId> {
        let own_bytes = self.held.get(&message.trade)?.progress.bytes;
        let older = self
            .held
            .range(..=message.trade)
            .map(|it| it.1.progress.bytes);
        let is_crowded = own_bytes > BATCH_BYTES && older.sum::<usize>() > bytes_max;
        let attempt = self.held.get_mut(&message.trade)?;
        if let TradeStep::Crowded(crowd) = message.step {
            let progress = &mut attempt.progress;
            let is_news = matches!(progress.phase, Phase::Borrowing)
                && attempt.may_ride
                && progress.crowd.is_none_or(|it| crowd.home < it.home);
            return is_news
                .then(|| progress.crowd = Some(crowd))
                .and(attempt.client);
        } else if is_crowded {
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
        attempt.note_alive(now);
        let progress = &attempt.progress;
        (attempt.client).filter(|_| progress.failure.is_some() || !progress.is_waiting())
    }

    /// Wakes those that have waited too long, prolongs the loans of the others, and ends those whose requests have
    /// gone. With a new map, a slot that is awaited may have another owner.
    pub fn poll(
        &mut self,
        now: Time,
        (new_map, may_let_read): (Option<&ClusterMap>, bool),
        written: &Written,
        out: &mut Vec<TradeMessage>,
        woken: &mut Vec<ClientId>,
    ) {
        self.spent_copies.free_some();
        self.has_newcomer = false;
        let (mut work, mut ahead) = (0, 0);
        self.held.retain(|&trade, it| {
            if it.progress.is_queued() {
                it.note_alive(now);
                if ahead < AWAITED_MAX {
                    it.progress.phase = Phase::Borrowing;
                }
                // It would turn out to be late only after most of its work.
                let is_late = it.terms.needs.may_write
                    && it.stamp.steady_seen().is_none()
                    && !it.stamp.is_hasty
                    && written.has_forgotten(it.stamp.since);
                if is_late && ahead < AWAITED_MAX {
                    it.progress.failure = Some(Some(LATE.into()));
                    woken.extend(it.client);
                }
            }
            if it.progress.bytes > BATCH_BYTES {
                let earned = ((now - it.began) / 4).min(LARGE_PATIENCE_MAX);
                it.terms.patience = it.terms.patience.max(earned);
            }
            it.follow_job();
            if may_let_read {
                it.let_read_if_long(now);
            }
            ahead += it.progress.awaited.len() + it.progress.unasked.len();
            it.ask_some(&mut work, now, out);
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
                it.abort(out, &mut self.spent_copies);
                return false;
            }
            woken.extend(it.client.filter(|_| it.deadline <= now));
            if it.next_hold <= now && (now < it.deadline || !it.gives_way) {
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

impl SpentCopies {
    fn free_some(&mut self) {
        let mut left = FREED_A_TURN;
        while let Some(copies) = self.0.last_mut().filter(|_| left > 0) {
            left -= copies.take(left).count();
            self.0.pop_if(|_| left > 0);
        }
    }
}

impl Default for Terms {
    fn default() -> Terms {
        Terms {
            needs: Needs::default(),
            new_ids: NEW_IDS,
            naming: 0,
            failing_since: None,
            patience: PATIENCE,
            has_met_crowd: false,
            goes_alone: false,
        }
    }
}

impl Terms {
    /// A loan outlasts its home's silence by so much.
    fn life_ms(self) -> u32 {
        2 * self.patience.as_millis() as u32
    }
}

impl Progress {
    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty() || !self.unasked.is_empty()
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.phase, Phase::Queued)
    }

    pub fn has_run_often(&self) -> bool {
        self.runs > FEW_RUNS
    }

    pub fn note_lack(&mut self, wanted: &BTreeMap<Slot, WriteList>) {
        self.runs_lacking_keys = (self.runs_lacking_keys + 1) * u32::from(!wanted.is_empty());
    }

    /// Whether a run that waits for its keys and pages is likely to pay. It costs as much as many others.
    pub fn keeps_lacking_keys(&self) -> bool {
        self.runs_lacking_keys > FEW_RUNS
    }

    /// No later phase needs the copies.
    pub fn end_borrowing(&mut self, next: Phase, SpentCopies(spent): &mut SpentCopies) {
        // If a job still has them, they are freed on its thread.
        self.phase = next;
        let copies = self.borrowed.take().and_then(Arc::into_inner);
        let marks = Arc::into_inner(std::mem::take(&mut self.marks)).unwrap_or_default();
        if let Some(copies) = copies {
            spent.push(Box::new(copies.free().chain(marks.into_iter().map(drop))));
        }
    }

    fn has_to_ask(&self) -> bool {
        !self.unasked.is_empty() && !self.is_queued() && self.failure.is_none()
    }

    /// Returns whether that participant is to be asked again. None if the answer is not the one that is awaited.
    fn hear(
        &mut self,
        &TradeMessage {
            trade,
            slot,
            ref step,
        }: &TradeMessage,
        now: Time,
    ) -> Option<bool> {
        // An older trade has taken its keys.
        let is_robbed = *step == TradeStep::No(None) && !matches!(self.phase, Phase::Voting(..));
        let party =
            (self.parties.get_mut(&slot)).filter(|_| is_robbed || self.awaited.contains(&slot))?;
        match *step {
            TradeStep::Lent {
                round,
                loan,
                ref entries,
                ref marks,
                written_ago_ns,
            } if round == party.round => {
                if *party.loan.get_or_insert(loan) != loan {
                    self.failure.get_or_insert(None);
                }
                party.heard_at = now;
                if let Some(ago_ns) = written_ago_ns {
                    // This node's own loans go by its own clock.
                    let written_at = match loan.0 == trade.log {
                        true => Time(now.0.saturating_sub(ago_ns)),
                        false => now.back_by(Duration::from_nanos(ago_ns)),
                    };
                    self.written_until = self.written_until.max(written_at);
                }
                self.bytes += entries.len() + marks.len() * COPY_BYTES;
                party.is_unjudged = false;
                for (entry, &mark) in WriteList::checked(entries)?.iter().zip(marks) {
                    Arc::make_mut(self.borrowed.as_mut()?).add(slot, entry);
                    if let Phase::Running(run) = &self.phase
                        && let Some(supply) = &run.supply
                    {
                        supply.add(slot, entry);
                    }
                    if mark != 0 {
                        Arc::make_mut(&mut self.marks).insert(entry.key.into(), mark);
                    }
                    party.wanted.drop_first(1);
                    if Slot::of(entry.key) == slot {
                        party.keys.push(Write::tombstone(entry.key));
                        party.is_unjudged = true;
                    }
                }
            }
            TradeStep::Yes(round) if round == party.round => {}
            TradeStep::Without(ref riders) => {
                self.left_out.extend(riders.iter().cloned());
                (party.keys, party.unsent) = Default::default();
            }
            TradeStep::No(ref refusal) => {
                self.refusers.extend(refusal.as_ref().map(|_| slot));
                self.failure = Some(self.failure.take().flatten().or(refusal.clone()))
            }
            _ => return None,
        }
        self.awaited.remove(&slot);
        // Only the answer to the last of its names is a vote, even if it has no writes.
        let has_names_left = matches!(self.phase, Phase::Voting(..)) && party.keys.bytes() > 0;
        let has_more = has_names_left || party.wanted.bytes() + party.unsent.len() > 0;
        Some(self.failure.is_none() && has_more)
    }
}

impl Attempt {
    /// The longer it has run, the more it has to lose.
    pub fn note_alive(&mut self, now: Time) {
        self.be_patient(now - self.began);
        (self.alive_at, self.deadline) = (now, now + self.terms.patience);
    }

    pub fn be_patient(&mut self, patience: Duration) {
        self.terms.patience = self.terms.patience.max(patience.min(PATIENCE_MAX));
    }

    /// Borrows the keys for which its job waits.
    fn follow_job(&mut self) {
        if let Phase::Running(run) = &self.progress.phase
            && !self.progress.is_waiting()
            && let Some(keys) = run.supply.as_ref().and_then(|it| it.take_wanted())
        {
            let mut wanted = BTreeMap::<_, WriteList>::new();
            for (slot, key) in BTreeSet::from_iter(keys) {
                wanted.entry(slot).or_default().push(Write::tombstone(&key));
            }
            self.borrow(wanted);
        }
    }

    /// That takes two more rounds, so the run must have cost far more than those.
    fn let_read_if_long(&mut self, now: Time) {
        let progress = &mut self.progress;
        let long = POLL + 8 * TIME_FOR_EACH * progress.parties.len() as u32;
        if matches!(progress.phase, Phase::Running(_))
            && self.terms.needs.may_write
            && !progress.lets_read
            && !progress.is_waiting()
            && progress.last_run_began + long <= now
        {
            progress.lets_read = true;
            progress.unasked = progress.parties.keys().copied().collect();
        }
    }

    /// Asks further participants, until the turn has done enough `work`.
    pub fn ask_some(&mut self, work: &mut usize, now: Time, out: &mut Vec<TradeMessage>) {
        if !self.progress.has_to_ask() {
            return;
        }
        while *work < TURN_WORK
            && let Some(slot) = self.progress.unasked.pop_front()
        {
            *work += self.ask(slot, now, out);
        }
        self.note_alive(now);
    }

    /// Asks a participant for the next of the keys that are wanted, or once the commands have run, sends it the
    /// next of its writes. Returns the work.
    fn ask(&mut self, slot: Slot, now: Time, out: &mut Vec<TradeMessage>) -> usize {
        let claim = self.claim(slot, now);
        let Progress { parties, phase, .. } = &mut self.progress;
        let party = parties.get_mut(&slot).expect("it has been listed");
        party.round += 1;
        let mut count = 0;
        let step = match phase {
            Phase::Queued | Phase::Joining(_) | Phase::Ended => unreachable!("it asks nobody"),
            Phase::Borrowing | Phase::Running(_) | Phase::Closing(..) => {
                let mut keys = WriteList::default();
                for key in party.wanted.iter().take(KEYS_AT_ONCE) {
                    (keys.bytes() < BATCH_BYTES).then(|| keys.push(key));
                    count += 1;
                }
                TradeStep::Borrow(Borrow {
                    round: party.round,
                    keys: keys.into_bytes().into(),
                    may_write: self.terms.needs.may_write,
                    needs_strings: self.terms.needs.strings,
                    new_ids: self.terms.new_ids,
                    life_ms: self.terms.life_ms(),
                    // The lender may take a while.
                    looks_back_ns: (self.progress.time_kept_since)
                        .map(|it| (now - it + PATIENCE_MAX).as_nanos() as u64),
                    claim,
                    is_crowd: self.riders >= CROWD_MIN,
                    lets_read: self.progress.lets_read,
                })
            }
            Phase::Voting(ran, own_writes) => {
                let (mut named, mut marks) = (WriteList::default(), Vec::new());
                let is_at_end = party.unsent.len() <= 1;
                let (mut keys, most) = (party.keys.iter(), NAMED_AT_ONCE);
                while is_at_end
                    && count.max(named.bytes() / KEY_WORK) < most
                    && let Some(key) = keys.next()
                {
                    marks.extend(ran.named.mark_of(key.key).inspect(|_| named.push(key)));
                    count += 1;
                }
                drop(keys);
                let fields = || named.iter().flat_map(|it| ran.named.fields_of(it.key));
                let are_few = claim.dated.is_some() && fields().nth(FIELDS_MAX).is_none();
                let fields = are_few.then(|| fields().copied().collect());
                party.keys.drop_first(count);
                // The last of the writes bring the promise, and so wait for the last of the names.
                let is_last = is_at_end && party.keys.bytes() == 0;
                let writes = party.unsent.pop_front_if(|_| is_last || !is_at_end);
                let writes = writes.unwrap_or_default();
                let riders = (self.riders > 0).then(|| std::mem::take(&mut party.riders));
                let may_have_expiries = writes.bytes() > 0 || own_writes.bytes() == 0;
                TradeStep::Prepare(Prepare {
                    round: party.round,
                    loan: party.loan.expect("every party has lent"),
                    writes: writes.into_bytes().into(),
                    is_last,
                    removal: named
                        .iter()
                        .filter_map(|it| ran.named.removal_from(it.key))
                        .max(),
                    named: named.into_bytes().into(),
                    marks: Some(marks),
                    fields,
                    only_removes: ran.summary.only_removes,
                    only_expiries: self
                        .progress
                        .only_expiries
                        .filter(|_| is_last && may_have_expiries),
                    claim,
                    riders,
                })
            }
        };
        let trade = self.id;
        self.progress.awaited.insert(slot);
        let message = out.push_mut(TradeMessage { trade, slot, step });
        MESSAGE_WORK / 4 + message.bytes() + count * KEY_WORK
    }

    /// For a run that takes long, if its stamp is undated. An empty round has the participants judge the stamp while they still remember
    /// the writes of its time.
    pub fn have_judged(&mut self) {
        let parties = self.progress.parties.iter();
        let since = self
            .stamp
            .steady_seen()
            .map_or(self.stamp.since, |_| Time::NEVER);
        let open = parties.filter(|(_, it)| it.is_unjudged && it.heard_at >= since);
        self.progress.unasked = open.map(|it| *it.0).collect();
    }

    /// The request's stamp, in a form that needs no other node's clock.
    pub fn claim(&self, slot: Slot, now: Time) -> Claim {
        let (timed, party) = (&self.stamp, self.progress.parties.get(&slot));
        let heard_at = party.map_or(now, |it| it.heard_at);
        let stamp = &timed.stamp;
        let dated = timed.to_steady.filter(|_| stamp.undated.is_none());
        Claim {
            writer: stamp.writer,
            overdue_ns: heard_at.0.checked_sub(timed.since.0),
            age_ns: now.0 - self.sent_by.0,
            is_repeat: stamp.is_repeat,
            yields: stamp.undated.filter(|&it| it != Undated::Open),
            dated: dated.map(|to_steady| DatedClaim {
                times: [stamp.date, stamp.seen, stamp.deadline, stamp.sent].map(|it| it.0),
                to_steady,
            }),
            only_adds: matches!(&self.progress.phase, Phase::Voting(ran, _) if ran.named.only_adds()),
        }
    }

    pub fn abort(&mut self, out: &mut Vec<TradeMessage>, spent: &mut SpentCopies) {
        self.progress.end_borrowing(Phase::Ended, spent);
        let asked = self.progress.parties.iter().filter(|it| it.1.round > 0);
        out.extend(asked.map(|(&slot, _)| TradeMessage {
            trade: self.id,
            slot,
            step: TradeStep::Abort,
        }));
    }
}
