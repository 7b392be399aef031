//! What a job's view reads in place of the log: copies, each made when its key is first read.
//!
//! The job's thread borrows the log between the node's turns. It reserves a key in the same step in which
//! it copies it, so all its copies stay true until it commits (rule: reserved-keys-stay).

use crate::borrowed::Borrowed;
use crate::outcome::{Cause, Outcome, Stop};
use crate::reader::Reader;
use bumpalo::Bump;
use hashbrown::HashTable;
use scatterback_log::{Denial, Entry, Gap, Log, Rank, Ties, hidden_tag};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::{AssignmentId, Seq, Slot};
use scatterback_workers::{self as workers, Borrower, Lendable};
use siphasher::sip::SipHasher13;
use std::cell::Cell;

/// The job has lost its keys or its slot, or has been told to stop.
pub const CALLED_IN: Stop = Stop::Unfinished;

/// One run of a job on one slot.
#[derive(Clone)]
pub struct Loan {
    log: Borrower<Log>,
    pub(crate) terms: Terms,
    pub(crate) value_bytes_max: usize,
    pub(crate) losses: Losses,
    pub(crate) is_fed: bool,
    /// Of the collections that it has made, in order.
    pub(crate) new_ids: Vec<u64>,
    /// The log's last entry when the job's time was read.
    timed_at: Seq,
    /// It has come to a key that was written after that.
    pub(crate) has_met_later: Cell<bool>,
}

/// What must stay true for a job's copies to be right.
#[derive(Clone, Copy)]
pub struct Terms {
    rank: Rank,
    slot: Slot,
    pub(crate) assignment: Option<AssignmentId>,
    pub(crate) gap: Option<Gap>,
}

/// By their keys' hashes. A key without an entry has a copy too.
#[derive(Default)]
pub(crate) struct Copies<'a>(HashTable<(u64, &'a [u8], Option<&'a Entry<'a>>)>);

impl Terms {
    /// Whether all that the job has read so far is still so.
    pub fn hold(self, log: &Log) -> bool {
        log.reservations.is_open(self.rank)
            && log.assignment(self.slot) == self.assignment
            && log.gap(self.slot) == self.gap
    }
}

impl Loan {
    /// The caller has opened the job's reservations, and must close them.
    pub fn open(log: &mut Lendable<Log>, rank: Rank, slot: Slot, timed_at: Seq) -> (Loan, Terms) {
        let terms = Terms {
            rank,
            slot,
            assignment: log.assignment(slot),
            gap: log.gap(slot),
        };
        let loan = Loan {
            log: log.borrower(),
            terms,
            value_bytes_max: log.value_bytes_max(),
            losses: log.losses().clone(),
            is_fed: log.feed().is_on(),
            new_ids: Vec::new(),
            timed_at,
            has_met_later: Cell::new(false),
        };
        (loan, terms)
    }

    /// The node waits for `use_it`, which must be short.
    pub(crate) fn with_log<T>(&self, use_it: impl FnOnce(&mut Log) -> T) -> Outcome<T> {
        let attempt = self
            .log
            .with(|log| self.terms.hold(log).then(|| use_it(log)));
        attempt.flatten().ok_or(CALLED_IN)
    }

    /// The same with a client's key, which is reserved first. It waits for an older job that has the key, and for
    /// a trade that has locked or promised it.
    pub(crate) fn with_key<T>(
        &self,
        key: &[u8],
        is_written: bool,
        mut use_it: impl FnMut(&mut Log) -> Outcome<T>,
    ) -> Outcome<T> {
        let Terms { rank, slot, .. } = self.terms;
        loop {
            let attempt = self.with_log(|log| {
                // If it reserved the key, the trade could not write it.
                let attempt = match log.locks.forbid(key, is_written) {
                    true => Ok(Err(Stop::Held(slot, Cause::Locked))),
                    false => (log.reservations.reserve(rank, slot, key)).map(|()| use_it(log)),
                };
                let is_locked = matches!(attempt, Ok(Err(Stop::Held(_, Cause::Locked))));
                if (log.get_part(slot, key, 0..0)).is_some_and(|it| it.0.seq > self.timed_at) {
                    self.has_met_later.set(true);
                }
                log.reservations.set_awaited(rank, is_locked.then_some(key));
                if is_locked {
                    Err(Denial::Taken)
                } else {
                    attempt
                }
            })?;
            match attempt {
                Ok(outcome) => return outcome,
                Err(Denial::Taken) => workers::park(),
                Err(Denial::Broken) => return Err(CALLED_IN),
            }
        }
    }

    /// A sequence number that no entry gets. All that the job writes will have higher ones.
    pub(crate) fn take_id(&mut self) -> Seq {
        let taken = self.with_log(|log| log.new_collection_id(self.terms.slot));
        // Without the log it cannot commit, and needs only a number that it does not use otherwise.
        let id = taken.unwrap_or(Seq((1 << 56) - 1 - self.new_ids.len() as u64));
        self.new_ids.push(id.0);
        id
    }
}

impl<'a> Copies<'a> {
    /// Makes the copy if there is none yet. `seed` must be unknown to clients.
    #[inline(never)]
    pub fn find(
        &mut self,
        loan: &Loan,
        mut reader: Reader<'_, 'a>,
        seed: u64,
        key: &'a [u8],
    ) -> Outcome<Option<Entry<'a>>> {
        let arena = reader.effects.writes.bump();
        // A page is reached only through its collection's key, which is written with every change.
        let is_hidden = key.starts_with(&hidden_tag(reader.slot));
        let find = |log: &mut Log| Ok(reader.find(log, key)?.map(|it| copy(it, key, arena)));
        self.find_or_make(seed, key, || match is_hidden {
            true => loan.with_log(find)?,
            false => loan.with_key(key, false, find),
        })
    }

    /// The same for a trade, which is held if it has yet to borrow the key.
    #[inline(never)]
    pub fn find_borrowed(
        &mut self,
        borrowed: &Borrowed,
        reader: Reader<'_, 'a>,
        seed: u64,
        key: &'a [u8],
    ) -> Outcome<Option<Entry<'a>>> {
        self.find_or_make(seed, key, || {
            let Some(entry) = borrowed.find(key) else {
                reader.effects.awaited.push(key);
                return Err(Stop::Held(reader.slot, Cause::Trading));
            };
            Ok(Some(copy(entry, key, reader.effects.writes.bump())))
        })
    }

    fn find_or_make(
        &mut self,
        seed: u64,
        key: &'a [u8],
        make: impl FnOnce() -> Outcome<Option<&'a Entry<'a>>>,
    ) -> Outcome<Option<Entry<'a>>> {
        let hash = SipHasher13::new_with_keys(seed, 0).hash(key);
        if let Some((_, _, copy)) = self.0.find(hash, |it| it.1 == key) {
            return Ok(copy.copied());
        }
        let copy = make()?;
        self.0.insert_unique(hash, (hash, key, copy), |it| it.0);
        Ok(copy.copied())
    }
}

/// `key` is the entry's.
pub(crate) fn copy<'a>(entry: Entry, key: &'a [u8], arena: &'a Bump) -> &'a Entry<'a> {
    arena.alloc(Entry {
        slot: entry.slot,
        assignment: entry.assignment,
        seq: entry.seq,
        kind: entry.kind,
        expires_at_ms: entry.expires_at_ms,
        key,
        value: arena.alloc_slice_copy(entry.value),
        ties: copy_ties(entry.ties, arena),
        dates: entry.dates.key.into(),
    })
}

pub(crate) fn copy_ties<'a>(ties: Ties, arena: &'a Bump) -> Ties<'a> {
    match ties {
        Ties::Listed(list) => Ties::Listed(arena.alloc_slice_copy(list)),
        Ties::None => Ties::None,
        Ties::Unlisted => Ties::Unlisted,
        Ties::Broken => Ties::Broken,
    }
}
