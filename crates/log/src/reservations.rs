//! The keys that long requests have read or will write (rule: reserved-keys-stay).
//!
//! A key is reserved by at most one job, and that covers its pages. Nothing else may write it, and it does
//! not expire. Where two requests meet, the younger waits and the older *breaks* the younger's
//! reservations, so that none deadlocks or starves. A broken job has had no effect, and runs again.
//!
//! A job that comes to a key that a trade has *awaits* it, and no younger trade gets that key first.

use hashbrown::HashTable;
use scatterback_protocol::{Slot, Time};
use siphasher::sip::SipHasher13;

/// A job's keys are in so many tables, so that none takes long to grow.
const TABLES: usize = 64;

/// Names a request, and orders it by its age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// When it first ran.
    pub began: Time,
    /// Sets jobs apart. A request that is no job has the highest.
    pub number: u64,
}

/// All of one log.
pub struct Reservations {
    hasher: SipHasher13,
    holders: Vec<Holder>,
}

/// Why a job cannot have a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// An older job has it.
    Taken,
    /// The job has lost its other keys.
    Broken,
}

struct Holder {
    rank: Rank,
    slot: Slot,
    /// Keys with the same hash only wait for each other.
    hashes: [HashTable<u64>; TABLES],
    /// It has every key of the slot that no older job has.
    has_all: bool,
    awaited: Option<u64>,
    /// A trade has had to wait for it.
    is_wanted: bool,
}

impl Reservations {
    pub(crate) fn new([first, second]: [u64; 2]) -> Reservations {
        Reservations {
            hasher: SipHasher13::new_with_keys(first, second),
            holders: Vec::new(),
        }
    }

    /// Lets a job reserve keys of this slot, or gives it them all. It keeps those that it has.
    pub fn open(&mut self, rank: Rank, slot: Slot, has_all: bool) {
        if has_all {
            (self.holders).retain(|it| it.slot != slot || it.rank < rank);
        }
        if !self.is_open(rank) {
            self.holders.push(Holder {
                rank,
                slot,
                hashes: std::array::from_fn(|_| HashTable::new()),
                has_all,
                awaited: None,
                is_wanted: false,
            });
        }
    }

    /// Frees a job's keys.
    pub fn close(&mut self, rank: Rank) {
        self.holders.retain(|it| it.rank != rank);
    }

    /// Breaks every job.
    pub fn clear(&mut self) {
        self.holders.clear();
    }

    /// Whether the job still has every key that it was given.
    pub fn is_open(&self, rank: Rank) -> bool {
        self.holders.iter().any(|it| it.rank == rank)
    }

    /// Whether there is no job.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    /// Gives a job one more key.
    pub fn reserve(&mut self, rank: Rank, slot: Slot, key: &[u8]) -> Result<(), Denial> {
        if !self.is_open(rank) {
            return Err(Denial::Broken);
        }
        let hash = self.hasher.hash(key);
        match self.holder_of_hash(slot, hash) {
            Some(holder) if holder < rank => return Err(Denial::Taken),
            Some(holder) if holder == rank => return Ok(()),
            Some(younger) => self.close(younger),
            None => {}
        }
        for own in self.holders.iter_mut().filter(|it| it.rank == rank) {
            own.hashes[table_of(hash)].insert_unique(hash, hash, |&it| it);
        }
        Ok(())
    }

    /// Clears the way for a request that writes these keys at once, or names the job that it must wait for.
    pub fn admit<'k>(
        &mut self,
        rank: Rank,
        slot: Slot,
        keys: impl Iterator<Item = &'k [u8]>,
    ) -> Result<(), Rank> {
        let holders = Vec::from_iter(keys.filter_map(|key| self.holder(slot, key)));
        if let Some(&older) = holders.iter().filter(|&&it| it < rank).max() {
            return Err(older);
        }
        (self.holders).retain(|it| it.rank == rank || !holders.contains(&it.rank));
        Ok(())
    }

    /// The same for a trade, whose client had sent it by that time. Returns false if it must wait. It breaks only
    /// a younger job that awaits a key, since that may be one of its own.
    pub fn admit_trade<'k>(
        &mut self,
        sent_by: Time,
        slot: Slot,
        keys: impl Iterator<Item = &'k [u8]>,
    ) -> bool {
        if !self.holders.iter().any(|it| it.slot == slot) {
            return true;
        }
        let hashes = Vec::from_iter(keys.map(|it| self.hasher.hash(it)));
        let has_one = |it: &Holder| it.slot == slot && hashes.iter().any(|&hash| it.has(hash));
        let is_ahead = |it: &Holder| match it.awaited {
            None => has_one(it),
            Some(hash) => it.rank.began <= sent_by && (has_one(it) || hashes.contains(&hash)),
        };
        let mut may_pass = true;
        for holder in self.holders.iter_mut().filter(|it| is_ahead(it)) {
            (holder.is_wanted, may_pass) = (true, false);
        }
        self.holders.retain(|it| !(may_pass && has_one(it)));
        may_pass
    }

    /// Whether some trade has had to wait for this job's present run.
    pub fn is_wanted(&self, rank: Rank) -> bool {
        (self.holders.iter()).any(|it| it.rank == rank && it.is_wanted)
    }

    /// Says which key of a trade the job waits for, if any.
    pub fn set_awaited(&mut self, rank: Rank, key: Option<&[u8]>) {
        for own in self.holders.iter_mut().filter(|it| it.rank == rank) {
            own.awaited = key.map(|it| self.hasher.hash(it));
        }
    }

    /// The jobs that wait for trades, each with a number that stands for its key.
    pub fn awaited(&self) -> impl Iterator<Item = (Rank, u64)> {
        (self.holders.iter()).filter_map(|it| Some((it.rank, it.awaited?)))
    }

    /// The job that has this key.
    pub fn holder(&self, slot: Slot, key: &[u8]) -> Option<Rank> {
        self.holders.iter().find(|it| it.slot == slot)?;
        self.holder_of_hash(slot, self.hasher.hash(key))
    }

    fn holder_of_hash(&self, slot: Slot, hash: u64) -> Option<Rank> {
        let has_it = |it: &&Holder| it.slot == slot && it.has(hash);
        self.holders.iter().filter(has_it).map(|it| it.rank).min()
    }
}

impl Holder {
    fn has(&self, hash: u64) -> bool {
        self.has_all || (self.hashes[table_of(hash)].find(hash, |&it| it == hash)).is_some()
    }
}

/// A table goes by the lowest and the highest bits.
fn table_of(hash: u64) -> usize {
    (hash >> 32) as usize % TABLES
}
