//! What a request has done, and what is kept of that if it takes effect later.

#[cfg(doc)]
use crate::view::View;
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_log::Write;
use scatterback_protocol::Seq;

/// What a request has done, none of it to the log yet.
pub struct Effects<'a> {
    /// At most one for each key.
    pub writes: ArenaVec<'a, Write<'a>>,
    /// If all that it has written is tombstones for expired keys: when the last of those expired.
    pub only_expiries: Option<u64>,
    /// Whether all that it has written takes items out of collections, or deletes keys.
    pub only_removes: bool,
    /// The highest number among the unsaved entries that it has read.
    pub newest_seen: Seq,
    /// The same among the values of keys, saved or not.
    pub newest_key: Seq,
    /// When the first of the values that it has read or written expires.
    pub first_expiry_ms: Option<u64>,
    /// The keys that were not settled, and have to be fetched.
    pub awaited: ArenaVec<'a, &'a [u8]>,
    /// The keys whose values a job or a trade has found to be beyond the log's limit, with their lengths.
    pub(crate) oversized: ArenaVec<'a, (&'a [u8], usize)>,
    /// Those among them that are pages of a collection which has been moved.
    pub(crate) left_behind: ArenaVec<'a, &'a [u8]>,
    /// The writes have passed [`View::check_sizes`].
    pub are_sizes_checked: bool,
    /// What it has cost so far, in bytes copied.
    pub work: usize,
    /// How many of the keys that it looked up were there.
    pub hits: u32,
    /// How many of them were not there.
    pub misses: u32,
    /// How many of those were not there because they had just expired.
    pub expired: u32,
    /// How many fields of hashes it has found expired.
    pub expired_fields: u64,
}

impl<'a> Effects<'a> {
    #[inline]
    pub(crate) fn new(arena: &'a Bump) -> Self {
        Effects {
            writes: ArenaVec::new_in(arena),
            only_expiries: None,
            only_removes: true,
            newest_seen: Seq(0),
            newest_key: Seq(0),
            first_expiry_ms: None,
            awaited: ArenaVec::new_in(arena),
            oversized: ArenaVec::new_in(arena),
            left_behind: ArenaVec::new_in(arena),
            are_sizes_checked: false,
            work: 0,
            hits: 0,
            misses: 0,
            expired: 0,
            expired_fields: 0,
        }
    }
}

/// A job's or a trade's [`Effects`] other than its writes, away from its view.
pub struct Summary {
    /// See [`Effects::only_removes`].
    pub only_removes: bool,
    /// See [`View::has_used_time`].
    pub has_used_time: bool,
    /// See [`View::passed_ms`].
    pub passed_ms: u64,
    /// No `TIME` in it has shown a later microsecond.
    pub shown_us: u64,
    /// A job has come to a key that was written after its time was read.
    pub has_met_later: bool,
    /// See [`Effects::work`].
    pub work: usize,
    /// See [`Effects::only_expiries`].
    pub only_expiries: Option<u64>,
    pub(crate) newest_seen: Seq,
    /// See [`Effects::first_expiry_ms`].
    pub first_expiry_ms: Option<u64>,
    /// See [`Effects::awaited`].
    pub awaited: Vec<Vec<u8>>,
    /// Hits, misses and expired keys.
    pub(crate) counts: [u32; 3],
    pub(crate) expired_fields: u64,
}

impl Default for Summary {
    /// That of no request, to which others can be [added](Self::add).
    fn default() -> Summary {
        Summary {
            only_removes: true,
            has_used_time: false,
            passed_ms: 0,
            shown_us: 0,
            has_met_later: false,
            work: 0,
            only_expiries: None,
            newest_seen: Seq(0),
            first_expiry_ms: None,
            awaited: Vec::new(),
            counts: [0; 3],
            expired_fields: 0,
        }
    }
}

impl Summary {
    /// For trades that have run, and take effect together.
    pub fn add(&mut self, other: &Summary) {
        self.only_removes &= other.only_removes;
        self.has_used_time |= other.has_used_time;
        self.passed_ms = self.passed_ms.max(other.passed_ms);
        self.shown_us = self.shown_us.max(other.shown_us);
        let both = self
            .first_expiry_ms
            .into_iter()
            .chain(other.first_expiry_ms);
        self.first_expiry_ms = both.min();
        self.counts = std::array::from_fn(|at| self.counts[at] + other.counts[at]);
        self.expired_fields += other.expired_fields;
    }
}
