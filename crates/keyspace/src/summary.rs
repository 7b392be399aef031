//! What a request has done, and what is kept of that if it takes effect later.

use crate::changes::Recorder;
#[cfg(doc)]
use crate::view::View;
use crate::view::notes::Notebook;
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_log::Write;
use scatterback_protocol::Seq;
use scatterback_protocol::events::{Classes, Events};

/// What a request has done, none of it to the log yet.
pub struct Effects<'a> {
    /// At most one for each key.
    pub writes: ArenaVec<'a, Write<'a>>,
    /// The same as commands, for the feed.
    pub changes: Option<Box<Recorder>>,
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
    /// None while keyspace notifications are off.
    pub notebook: Option<Box<Notebook<'a>>>,
    /// None unless a script has logged.
    pub logged: Option<Box<Logged>>,
}

/// What scripts have given to `redis.log`. A request may run several times, and only its last run is to be logged.
#[derive(Clone, Default)]
pub struct Logged {
    /// Each with its level, from 0 for `LOG_DEBUG` to 3 for `LOG_WARNING`.
    pub lines: Vec<(u8, Vec<u8>)>,
    /// How many more there were.
    pub dropped: u64,
}

impl Logged {
    /// No more than this can be logged at once.
    pub const LINES_MAX: usize = 100;

    /// Keeps the line, unless there are too many.
    pub fn add(&mut self, level: u8, text: &[u8]) {
        match self.lines.len() < Logged::LINES_MAX {
            true => self.lines.push((level, text.to_vec())),
            false => self.dropped += 1,
        }
    }
}

impl<'a> Effects<'a> {
    #[inline]
    pub(crate) fn new(arena: &'a Bump) -> Self {
        Effects {
            writes: ArenaVec::new_in(arena),
            changes: None,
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
            notebook: None,
            logged: None,
        }
    }
}

/// A job's or a trade's [`Effects`] other than its writes, away from its view.
pub struct Summary {
    /// See [`Effects::changes`]. None if the feed was off when it began.
    pub changes: Option<Box<Recorder>>,
    /// See [`Effects::only_removes`].
    pub only_removes: bool,
    /// See [`View::has_used_time`].
    pub has_used_time: bool,
    /// See [`View::passed_ms`].
    pub passed_ms: u64,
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
    /// Of the classes that were on when it ran.
    pub events: Events,
    pub(crate) logged: Option<Box<Logged>>,
}

impl Default for Summary {
    /// That of no request, to which others can be [added](Self::add).
    fn default() -> Summary {
        Summary {
            changes: None,
            only_removes: true,
            has_used_time: false,
            passed_ms: 0,
            has_met_later: false,
            work: 0,
            only_expiries: None,
            newest_seen: Seq(0),
            first_expiry_ms: None,
            awaited: Vec::new(),
            counts: [0; 3],
            events: Events::of(Classes::ALL),
            expired_fields: 0,
            logged: None,
        }
    }
}

impl Summary {
    /// For trades that have run, and take effect together.
    pub fn add(&mut self, other: &Summary) {
        self.only_removes &= other.only_removes;
        if let Some(later) = &other.changes {
            self.changes.get_or_insert_default().extend(later);
        }
        self.has_used_time |= other.has_used_time;
        self.passed_ms = self.passed_ms.max(other.passed_ms);
        let both = self
            .first_expiry_ms
            .into_iter()
            .chain(other.first_expiry_ms);
        self.first_expiry_ms = both.min();
        self.counts = std::array::from_fn(|at| self.counts[at] + other.counts[at]);
        self.expired_fields += other.expired_fields;
        self.events.append(&other.events);
        if let Some(more) = &other.logged {
            let logged = self.logged.get_or_insert_default();
            more.lines.iter().for_each(|it| logged.add(it.0, &it.1));
            logged.dropped += more.dropped;
        }
    }
}
