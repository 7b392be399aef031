//! Looking up, ahead of the replay, the keys that clients are waiting for.
//!
//! A look-up goes through the slot's sources, and asks each for whatever might be newer than the
//! best entry so far. A live source is asked for the key itself. In a dead one, the directories
//! name the blocks to ask for. When nothing is left to ask, the key is *settled* in the log.
//! Only a whole entry counts as the best. The patches that are met on the way to it are collected.

use super::Budget;
use bytes::Bytes;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_log::Log;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::Message;
use scatterback_protocol::takeover::{Fetch, FetchId, Ticket};
use scatterback_protocol::{
    Addr, AssignmentId, Average, Backoff, COPIES, LogId, Retry, Seq, Slot, Time, Timing,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const QUESTIONS_MAX: usize = 512;
/// For the keys that are being looked up, and again for those that were found to be unavailable.
const KEY_BYTES_MAX: usize = 4 << 20;
/// What a look-up takes besides its key.
const OVERHEAD_BYTES: usize = 200;

type Key = (Slot, Bytes);

/// The sources of all the slots that are being taken over.
pub trait Sources {
    /// Moves `cursor` on to where the key may have an entry that is above `best`, and says what is
    /// to be done there.
    fn search(&self, key: (Slot, &[u8]), best: Seq, at: &mut Cursor, budget: &mut Budget)
    -> Search;

    /// Whom to ask about the key at `at`, and how, after so many attempts that brought nothing.
    fn question(&self, key: &Key, at: Cursor, attempts: usize, ticket: Ticket) -> Option<Question>;
}

pub struct Question {
    pub to: Addr,
    pub message: Message,
    /// The slot epoch that an entry from there must have.
    pub epoch: AssignmentId,
    /// A guess at the time to an answer, for as long as there has been none.
    pub likely_time: Duration,
}

/// How far a look-up has come.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    /// Counted from the newest source.
    pub source: usize,
    pub place: Place,
    /// The block to ask for, if the source is dead.
    pub block: Option<u16>,
}

/// Within a dead log: the blocks of this segment before that one, and all later segments, are left.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub segment: usize,
    pub before_block: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Nothing newer can be there.
    Done,
    /// This block of a dead source is to be asked for.
    Block(u16),
    /// A live source is to be asked for the key.
    Live,
    /// A directory or a manifest has yet to come.
    Wait,
    /// The turn's budget is used up.
    Paused,
    /// Something newer may be in a segment that is lost.
    Lost,
}

pub struct Lookups {
    owner: LogId,
    timing: Timing,
    /// The key of each look-up, which is in exactly one of the next three.
    pending: Keys<FetchId>,
    runnable: VecDeque<Lookup>,
    /// Those that wait for news of their sources.
    parked: Vec<Lookup>,
    asking: BTreeMap<u64, Asking>,
    pending_ids: BTreeSet<FetchId>,
    /// The keys that may be in a lost segment.
    unavailable: Keys<()>,
    last_ticket: u64,
    /// How many have ended since the last poll.
    ended: u64,
    /// The moving average of the time to an answer.
    usual: Average<8>,
}

struct Lookup {
    key: Key,
    cursor: Cursor,
    /// The newest whole entry that a source has sent.
    best: Option<Bytes>,
    /// All patches that they have sent.
    patches: Vec<u8>,
    expires: Time,
}

struct Asking {
    lookup: Lookup,
    epoch: AssignmentId,
    first_sent: Time,
    retry: Retry,
}

struct Keys<T> {
    keys: BTreeMap<Key, T>,
    bytes: usize,
}

impl Place {
    pub fn end_of(segment: usize) -> Place {
        Place {
            segment,
            before_block: u16::MAX,
        }
    }
}

impl Cursor {
    pub fn start_of(source: usize) -> Cursor {
        Cursor {
            source,
            place: Place::end_of(0),
            block: None,
        }
    }

    /// The cursor after its question has been answered.
    fn passed(self, was_found: bool) -> Cursor {
        let Cursor { source, place, .. } = self;
        let place = match self.block {
            None => return Cursor::start_of(source + 1),
            Some(_) if was_found && Mutant::FirstHitWins.is_on() => Place::end_of(usize::MAX),
            // The segment's earlier entries of the key are older, but a later segment's need not be.
            Some(_) if was_found => Place::end_of(place.segment + 1),
            Some(before_block) => Place {
                before_block,
                ..place
            },
        };
        Cursor { place, ..self }
    }
}

impl Lookups {
    pub fn new(owner: LogId, timing: Timing) -> Lookups {
        Lookups {
            owner,
            timing,
            pending: Keys::new(),
            runnable: VecDeque::new(),
            parked: Vec::new(),
            asking: BTreeMap::new(),
            pending_ids: BTreeSet::new(),
            unavailable: Keys::new(),
            last_ticket: 0,
            ended: 0,
            usual: Average::default(),
        }
    }

    pub fn is_unavailable(&self, slot: Slot, key: &[u8]) -> bool {
        let keys = &self.unavailable.keys;
        !keys.is_empty() && keys.contains_key(&(slot, Bytes::copy_from_slice(key)))
    }

    /// Starts a look-up unless there is one, or too many. One that needs no question ends at once,
    /// as that of an absent key or of one that is replayed already usually does.
    pub fn start(
        &mut self,
        (slot, name): (Slot, &[u8]),
        sources: &impl Sources,
        log: &mut Log,
        budget: &mut Budget,
        now: Time,
    ) -> Fetch {
        let (key, mut cursor) = ((slot, Bytes::copy_from_slice(name)), Cursor::start_of(0));
        if let Some(&id) = self.pending.keys.get(&key) {
            return Fetch::UnderWay(id);
        }
        if self.pending.is_full() {
            return Fetch::Later;
        }
        if budget.probes > 0 {
            budget.spend_lookup();
            let best = log.seq_of(slot, name).unwrap_or_default();
            if sources.search((slot, name), best, &mut cursor, budget) == Search::Done {
                log.settle(slot, name, None);
                self.ended += 1;
                return Fetch::Ended;
            }
        }
        self.last_ticket += 1;
        let id = FetchId(self.last_ticket);
        self.pending.insert(key.clone(), id);
        self.pending_ids.insert(id);
        self.runnable.push_back(Lookup {
            key,
            cursor,
            best: None,
            patches: Vec::new(),
            expires: now + self.timing.lookup_kept(),
        });
        Fetch::Begun(id)
    }

    pub fn is_pending(&self, id: FetchId) -> bool {
        self.pending_ids.contains(&id)
    }

    /// How many are searching, or waiting to.
    pub fn count(&self) -> usize {
        self.runnable.len() + self.parked.len()
    }

    /// Whether no client is waiting for a key.
    pub fn is_idle(&self) -> bool {
        self.pending.keys.is_empty()
    }

    /// A directory has come or a segment is replayed, so parked look-ups may get further.
    pub fn wake(&mut self) {
        self.runnable.extend(self.parked.drain(..));
    }

    /// A lost segment may have been found, or given up.
    pub fn forget_unavailable(&mut self) {
        self.unavailable = Keys::new();
        self.wake();
    }

    /// The sources have changed, and cursors into them mean nothing any more.
    pub fn clear(&mut self) {
        *self = Lookups {
            last_ticket: self.last_ticket,
            ..Lookups::new(self.owner, self.timing)
        };
    }

    /// Takes the answer to a question, and returns what it was about if it is believed.
    pub fn found(&mut self, ticket: Ticket, entry: Bytes, now: Time) -> Option<(Slot, Cursor)> {
        let asking = self.asking_mut(ticket)?;
        let Some((whole, patches)) = asking.check(&entry) else {
            asking.fail(now);
            return None;
        };
        let seq = whole.map(Encoded::seq);
        let Asking {
            mut lookup,
            first_sent,
            ..
        } = self.asking.remove(&ticket.number)?;
        self.usual.add(now - first_sent);
        let asked = (lookup.key.0, lookup.cursor);
        lookup.cursor = lookup.cursor.passed(seq.is_some());
        if seq > lookup.best_entry().map(Encoded::seq) {
            lookup.best = Some(entry.clone());
        }
        if !Mutant::LookupSkipsPatches.is_on() {
            lookup.patches.extend_from_slice(patches);
        }
        self.runnable.push_front(lookup);
        Some(asked)
    }

    /// A backup cannot read the block. That is not "the key is not there", so the next holder is
    /// asked.
    pub fn unreadable(&mut self, ticket: Ticket, now: Time) {
        if Mutant::UnreadableIsAbsent.is_on() {
            self.found(ticket, Bytes::new(), now);
        } else if let Some(asking) = self.asking_mut(ticket) {
            asking.fail(now);
        }
    }

    /// Moves look-ups along. Returns how many have ended, and when to be called again.
    pub fn poll(
        &mut self,
        sources: &impl Sources,
        log: &mut Log,
        budget: &mut Budget,
        now: Time,
        out: &mut Outbox,
    ) -> (u64, Time) {
        self.repeat_overdue(sources, now, out);
        while budget.probes > 0
            && self.asking.len() < QUESTIONS_MAX
            && let Some(mut lookup) = self.runnable.pop_front()
        {
            budget.spend_lookup();
            let (slot, key) = lookup.key.clone();
            let fetched = lookup.best_entry().map(Encoded::seq);
            let best = fetched.max(log.seq_of(slot, &key)).unwrap_or_default();
            match sources.search((slot, &key), best, &mut lookup.cursor, budget) {
                Search::Done => {
                    if !lookup.patches.is_empty() {
                        log.hold_found(&lookup.patches);
                    }
                    log.settle(slot, &key, lookup.best_entry())
                }
                Search::Lost => self.note_unavailable(lookup.key.clone()),
                _ if now >= lookup.expires => {}
                Search::Wait => {
                    self.parked.push(lookup);
                    continue;
                }
                Search::Paused => {
                    match budget.awaits_merge {
                        true => self.runnable.push_back(lookup),
                        false => self.runnable.push_front(lookup),
                    }
                    continue;
                }
                Search::Block(_) | Search::Live => {
                    self.ask(lookup, sources, now, out);
                    continue;
                }
            }
            let id = self.pending.remove(&lookup.key);
            self.pending_ids
                .remove(&id.expect("each look-up is pending"));
            self.ended += 1;
        }
        let is_unfinished = !self.runnable.is_empty() && self.asking.len() < QUESTIONS_MAX;
        let repeats = self.asking.values().map(|asking| asking.retry.due());
        let deadline = repeats.chain(is_unfinished.then_some(now)).min();
        (
            std::mem::take(&mut self.ended),
            deadline.unwrap_or(Time::NEVER),
        )
    }

    fn ask(&mut self, lookup: Lookup, sources: &impl Sources, now: Time, out: &mut Outbox) {
        self.last_ticket += 1;
        let ticket = self.ticket(self.last_ticket);
        let Some(question) = sources.question(&lookup.key, lookup.cursor, 0, ticket) else {
            return self.parked.push(lookup);
        };
        Mark::KeyFetchedOnDemand.hit();
        out.send(question.to, question.message);
        let mut retry = Retry::default();
        retry.fire(now, self.backoff(question.likely_time));
        let asking = Asking {
            lookup,
            epoch: question.epoch,
            first_sent: now,
            retry,
        };
        self.asking.insert(ticket.number, asking);
    }

    /// The ticket stays the same, so whichever holder answers first is believed.
    fn repeat_overdue(&mut self, sources: &impl Sources, now: Time, out: &mut Outbox) {
        let overdue = self.asking.extract_if(.., |_, it| it.retry.is_due(now));
        for (number, mut asking) in overdue.collect::<Vec<_>>() {
            let Lookup { key, cursor, .. } = &asking.lookup;
            match sources.question(key, *cursor, asking.attempts(), self.ticket(number)) {
                Some(question) if now < asking.lookup.expires => {
                    out.send(question.to, question.message);
                    asking.retry.fire(now, self.backoff(question.likely_time));
                    self.asking.insert(number, asking);
                }
                _ => self.runnable.push_back(asking.lookup),
            }
        }
    }

    /// It grows with the usual time, so that overloaded disks are not given more to do.
    fn backoff(&self, likely_time: Duration) -> Backoff {
        let first = (self.usual.get().unwrap_or(likely_time) * 3).max(self.timing.lookup_hedge());
        let longest = first.clamp(self.timing.failure_timeout, self.timing.heartbeat());
        Backoff { first, longest }
    }

    fn note_unavailable(&mut self, key: Key) {
        Mark::KeyMayBeLost.hit();
        if self.unavailable.is_full() {
            self.unavailable = Keys::new();
        }
        self.unavailable.insert(key, ());
    }

    fn asking_mut(&mut self, ticket: Ticket) -> Option<&mut Asking> {
        let is_ours = ticket.owner == self.owner;
        self.asking.get_mut(&ticket.number).filter(|_| is_ours)
    }

    fn ticket(&self, number: u64) -> Ticket {
        let owner = self.owner;
        Ticket { owner, number }
    }
}

impl Asking {
    /// The whole entry with which an answer may begin, and the patches that follow. Returns `None` unless
    /// all of it is about the very key (rule: hits-match-key-and-epoch).
    fn check<'a>(&self, answer: &'a [u8]) -> Option<(Option<Encoded<'a>>, &'a [u8])> {
        let ((slot, key), mut rest, mut whole) = (&self.lookup.key, answer, None);
        while !rest.is_empty() {
            let entry = Encoded::checked(rest).ok()?;
            let has_epoch = entry.assignment() == self.epoch || Mutant::HitOfAnyEpoch.is_on();
            let is_in_place = entry.kind() == Kind::Patch || rest.len() == answer.len();
            if !(has_epoch && is_in_place && entry.slot() == *slot && entry.key() == key) {
                return None;
            }
            whole = whole.or((entry.kind() != Kind::Patch).then_some(entry));
            rest = &rest[entry.len()..];
        }
        Some((whole, &answer[whole.map_or(0, Encoded::len)..]))
    }

    fn attempts(&self) -> usize {
        self.retry.tries() as usize
    }

    /// The next holder is asked at once, unless all have had their turn.
    fn fail(&mut self, now: Time) {
        if self.attempts() < COPIES {
            self.retry.hurry(now);
        }
    }
}

impl Lookup {
    fn best_entry(&self) -> Option<Encoded<'_>> {
        let entry = Encoded::parse(self.best.as_deref()?);
        Some(entry.expect("the entry was checked when it came"))
    }
}

impl<T> Keys<T> {
    fn new() -> Self {
        let keys = BTreeMap::new();
        Keys { keys, bytes: 0 }
    }

    fn is_full(&self) -> bool {
        self.bytes >= KEY_BYTES_MAX
    }

    fn insert(&mut self, key: Key, value: T) {
        let bytes = key.1.len() + OVERHEAD_BYTES;
        let is_new = self.keys.insert(key, value).is_none();
        self.bytes += if is_new { bytes } else { 0 };
    }

    fn remove(&mut self, key: &Key) -> Option<T> {
        let value = self.keys.remove(key)?;
        self.bytes -= key.1.len() + OVERHEAD_BYTES;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_format::entry::{Kind, Ties, Write};
    use scatterback_log::{Config, SlotState, Unsettled};
    use scatterback_protocol::SlotRange;
    use scatterback_protocol::message::ToMaster;

    const OWNER: LogId = LogId(9);
    const EPOCH: AssignmentId = AssignmentId(1);
    const KEY: &[u8] = b"key";

    /// One dead log. For each segment, newest first, it has the highest sequence number and what a
    /// search finds there. The port of a holder's address is the number of attempts before.
    struct Segments(Vec<(u64, Search)>);

    impl Sources for Segments {
        fn search(&self, _: (Slot, &[u8]), best: Seq, at: &mut Cursor, _: &mut Budget) -> Search {
            while let Some(&(highest, search)) = self.0.get(at.place.segment)
                && Seq(highest) > best
            {
                match search {
                    Search::Block(block) if block < at.place.before_block => {
                        at.block = Some(block);
                        return search;
                    }
                    Search::Block(_) | Search::Done => {
                        at.place = Place::end_of(at.place.segment + 1)
                    }
                    _ => return search,
                }
            }
            Search::Done
        }

        fn question(
            &self,
            _: &Key,
            _: Cursor,
            attempts: usize,
            ticket: Ticket,
        ) -> Option<Question> {
            let entry = Bytes::new();
            Some(Question {
                to: ([127, 0, 0, 1], attempts as u16).into(),
                message: ToMaster::Found { ticket, entry }.into(),
                epoch: EPOCH,
                likely_time: Duration::ZERO,
            })
        }
    }

    struct Rig {
        lookups: Lookups,
        segments: Segments,
        log: Log,
        now: Time,
    }

    impl Rig {
        /// The look-up of `KEY` has been started.
        fn new(segments: &[(u64, Search)]) -> Rig {
            let mut rig = Rig {
                lookups: Lookups::new(OWNER, Timing::default()),
                segments: Segments(segments.to_vec()),
                log: Log::new(Config {
                    memory_bytes: 1 << 20,
                    segment_bytes: 1 << 14,
                    hash_seed: [1, 2],
                }),
                now: Time(0),
            };
            rig.log
                .adopt(SlotRange::ALL, AssignmentId(2), SlotState::Replaying);
            assert!(matches!(rig.start(KEY), Fetch::Begun(_)));
            rig
        }

        fn start(&mut self, key: &[u8]) -> Fetch {
            let (key, budget) = ((Slot::at(0), key), &mut Budget::new());
            (self.lookups).start(key, &self.segments, &mut self.log, budget, self.now)
        }

        /// Returns each question's ticket and holder.
        fn poll(&mut self) -> Vec<(Ticket, u16)> {
            let (mut out, budget) = (Outbox::default(), &mut Budget::new());
            (self.lookups).poll(&self.segments, &mut self.log, budget, self.now, &mut out);
            let question = |(to, message): (Addr, Message)| match message {
                Message::Master(ToMaster::Found { ticket, .. }) => (ticket, to.port()),
                _ => unreachable!(),
            };
            out.messages.into_iter().map(question).collect()
        }

        fn answer_next(&mut self, entry: Bytes) {
            let [(ticket, _)] = self.poll()[..] else {
                panic!("one question is asked at a time")
            };
            self.lookups.found(ticket, entry, self.now);
        }

        /// The sequence number of the key's entry, as a client would get it.
        fn verdict(&self) -> Result<Option<u64>, Unsettled> {
            let (slot, log) = (Slot::at(0), &self.log);
            let entry = log.settled((slot, KEY), log.get(slot, KEY), Seq(u64::MAX))?;
            Ok(entry.map(|entry| entry.seq.0))
        }
    }

    fn entry_with(slot: usize, epoch: AssignmentId, key: &[u8], seq: u64) -> Bytes {
        let write = Write {
            kind: Kind::String,
            expires_at_ms: None,
            key,
            value: b"value",
            ties: Ties::None,
            dates: Default::default(),
        };
        let mut bytes = vec![0; write.encoded_bytes()];
        write.encode(Slot::at(slot), epoch, Seq(seq), true, &mut bytes);
        bytes.into()
    }

    fn entry(seq: u64) -> Bytes {
        entry_with(0, EPOCH, KEY, seq)
    }

    #[test]
    fn a_look_up_goes_on_past_collisions_and_hits_until_nothing_newer_is_left() {
        let mut rig = Rig::new(&[90, 80, 70, 60, 50].map(|seq| (seq, Search::Block(3))));
        for answer in [Bytes::new(), entry(5), entry(55), entry(6)] {
            rig.answer_next(answer);
            assert_eq!(rig.verdict(), Err(Unsettled));
        }
        assert_eq!((rig.poll(), rig.verdict()), (vec![], Ok(Some(55))));
    }

    #[test]
    fn a_key_is_absent_only_when_every_directory_has_come() {
        let mut rig = Rig::new(&[(90, Search::Done), (80, Search::Wait)]);
        assert_eq!((rig.poll(), rig.verdict()), (vec![], Err(Unsettled)));
        let Fetch::UnderWay(id) = rig.start(KEY) else {
            panic!("a key has one look-up at a time")
        };
        rig.segments.0[1].1 = Search::Done;
        rig.lookups.wake();
        assert!(rig.lookups.is_pending(id));
        assert_eq!((rig.poll(), rig.verdict()), (vec![], Ok(None)));
        assert!(!rig.lookups.is_pending(id));
        assert_eq!(rig.start(b"other"), Fetch::Ended);
    }

    #[test]
    fn a_wrong_or_damaged_entry_is_not_believed_and_the_next_holder_is_asked() {
        let mut damaged = entry(7).to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        for wrong in [
            entry_with(0, EPOCH, b"other", 7),
            entry_with(1, EPOCH, KEY, 7),
            entry_with(0, AssignmentId(0), KEY, 7),
            damaged.into(),
        ] {
            let mut rig = Rig::new(&[(90, Search::Block(0))]);
            rig.answer_next(wrong);
            assert!(matches!(rig.poll()[..], [(_, 1)]));
            assert_eq!(rig.verdict(), Err(Unsettled));
        }
    }

    #[test]
    fn an_unreadable_or_late_block_is_asked_of_each_holder_under_one_ticket() {
        let mut rig = Rig::new(&[(90, Search::Block(0))]);
        let (ticket, _) = rig.poll()[0];
        rig.lookups.unreadable(ticket, rig.now);
        assert_eq!((rig.poll(), rig.poll()), (vec![(ticket, 1)], vec![]));
        rig.now = rig.now + Timing::default().renewal();
        assert_eq!(
            (rig.poll(), rig.verdict()),
            (vec![(ticket, 2)], Err(Unsettled))
        );
        rig.lookups.found(ticket, entry(7), rig.now);
        assert_eq!((rig.poll(), rig.verdict()), (vec![], Ok(Some(7))));
    }

    #[test]
    fn an_answer_for_another_owner_or_from_before_the_sources_changed_is_ignored() {
        let mut rig = Rig::new(&[(90, Search::Block(0))]);
        let (old, _) = rig.poll()[0];
        rig.lookups.clear();
        rig.start(KEY);
        let (new, _) = rig.poll()[0];
        for ticket in [
            old,
            Ticket {
                owner: LogId(8),
                ..new
            },
        ] {
            assert!(rig.lookups.found(ticket, Bytes::new(), rig.now).is_none());
        }
        assert_eq!((rig.poll(), rig.verdict()), (vec![], Err(Unsettled)));
    }

    #[test]
    fn a_lost_segment_makes_a_key_unavailable_unless_a_newer_entry_is_found() {
        for (seq, verdict) in [(85, Ok(Some(85))), (75, Err(Unsettled))] {
            let mut rig = Rig::new(&[(90, Search::Block(0)), (80, Search::Lost)]);
            rig.answer_next(entry(seq));
            assert_eq!((rig.poll(), rig.verdict()), (vec![], verdict));
            assert_eq!(
                rig.lookups.is_unavailable(Slot::at(0), KEY),
                verdict.is_err()
            );
            rig.lookups.forget_unavailable();
            assert!(!rig.lookups.is_unavailable(Slot::at(0), KEY));
        }
    }

    #[test]
    fn keys_and_questions_are_bounded_and_a_look_up_that_gets_no_answer_is_given_up() {
        let mut rig = Rig::new(&[(90, Search::Block(0))]);
        let start = |key: &u32| rig.start(&key.to_le_bytes()) != Fetch::Later;
        assert!((0..100_000).filter(start).count() <= KEY_BYTES_MAX / OVERHEAD_BYTES);
        assert_eq!(
            (0..100).map(|_| rig.poll().len()).sum::<usize>(),
            QUESTIONS_MAX
        );
        rig.now = rig.now + Timing::default().lookup_kept();
        assert!((0..100).all(|_| rig.poll().is_empty()));
        assert_eq!(
            (rig.lookups.pending.bytes, rig.verdict()),
            (0, Err(Unsettled))
        );
    }
}
