//! Which keys were written lately, by whom and when. That decides whether a write is late
//! (rule: no-late-writes).
//!
//! A key counts as written if a write command has named it, even one that changed nothing, such as a
//! `DEL` of an absent key. So the log cannot serve for this. A prompt write only adds to a ring, which is
//! indexed when a stamp has expired.

use crate::arguments::{Args, Keyword};
use crate::table::Command;
use foldhash::fast::FixedState;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::late::{GRACE, Stamp};
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

/// So many take 3 MB, and a few milliseconds to index.
const ENTRIES_MAX: usize = 1 << 17;
/// This bit of a key's hash says that all of its value was replaced.
const OVERWRITTEN: u64 = 1;
/// Whatever a sender claims, a reading of the clock still fits a reply.
const LOST_NS_MAX: u64 = 1 << 60;

pub struct Written {
    /// The keys that the running request has named.
    named: Vec<u64>,
    ring: VecDeque<Entry>,
    /// How many entries have left the ring.
    dropped: usize,
    /// Any key may have been written before this.
    known_since: Time,
    index: foldhash::HashMap<u64, Writers>,
    /// The entries that the index covers, counted from the first that there ever was.
    indexed: Range<usize>,
    /// For how long senders have shown this node's clock to have stood still.
    lost_ns: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    key: u64,
    writer: u64,
    at: Time,
}

/// The last write of a key, and the time of the last by anyone else.
struct Writers {
    last: (u64, Time),
    other: Option<Time>,
}

/// How many arguments each key has, if this command replaces its keys whatever they hold.
pub fn overwrites(command: &Command, args: Args) -> Option<usize> {
    let is_expiry = |word| matches!(Keyword::new(word).as_str(), "ex" | "px" | "exat" | "pxat");
    match command.usage.as_bytes() {
        [b'S', b'E', b'T', b' ', ..] => {
            (args.len() == 3 || args.len() == 5 && is_expiry(args[3])).then(|| args.len() - 1)
        }
        _ => match command.name().as_str() {
            "setex" | "psetex" => Some(3),
            "mset" => (args.len() % 2 == 1).then_some(2),
            "del" | "unlink" => Some(1),
            _ => None,
        },
    }
}

fn hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key) & !OVERWRITTEN
}

impl Default for Written {
    fn default() -> Written {
        Written {
            named: Vec::new(),
            // Its pages are taken from the system only as they are used.
            ring: VecDeque::with_capacity(ENTRIES_MAX),
            dropped: 0,
            known_since: Time(0),
            index: Default::default(),
            indexed: 0..0,
            lost_ns: 0,
        }
    }
}

impl Written {
    /// The clock by which senders stamp their writes. It makes up for the pauses that are known.
    pub fn reading(&self, now: Time) -> Time {
        Time(now.0 + self.lost_ns)
    }

    /// Puts a sender's stamp on this node's own clock. One that was sent in the future shows a pause, in
    /// which the stamps before it have expired.
    #[inline]
    pub fn adopt(&mut self, mut stamp: Stamp, now: Time) -> Stamp {
        let ahead_ns = stamp.sent.0.saturating_sub(now.0);
        if ahead_ns > self.lost_ns {
            // The pause was longer by the write's time on the way. Too long a one costs only round trips.
            self.lost_ns = ahead_ns.min(LOST_NS_MAX) + GRACE.as_nanos() as u64;
        }
        if stamp.until != Time::NEVER {
            stamp.until = Time(stamp.until.0.saturating_sub(self.lost_ns));
        }
        stamp
    }

    #[inline]
    pub fn begin_request(&mut self) {
        self.named.clear();
    }

    #[inline]
    pub fn name(&mut self, key: &[u8], is_overwritten: bool) {
        self.named.push(hash(key) | u64::from(is_overwritten));
    }

    /// Whether the running request is a write.
    #[inline]
    pub fn has_named(&self) -> bool {
        !self.named.is_empty()
    }

    /// The running request has taken effect.
    #[inline]
    pub fn end_request(&mut self, writer: u64, at: Time) {
        for &key in &self.named {
            if self.ring.len() == ENTRIES_MAX
                && let Some(oldest) = self.ring.pop_front()
            {
                self.dropped += 1;
                if !Mutant::ForgetOldWrites.is_on() {
                    self.known_since = self.known_since.max(Time(oldest.at.0 + 1));
                }
            }
            self.ring.push_back(Entry { key, writer, at });
        }
    }

    pub fn note_flush(&mut self, now: Time) {
        self.known_since = Time(now.0 + 1);
    }

    /// Whether anyone may have written any key since that time.
    pub fn has_any_since(&self, time: Time) -> bool {
        time < self.known_since || self.ring.back().is_some_and(|it| it.at >= time)
    }

    /// Whether another writer may have written a key of the running request since its stamp.
    pub fn conflicts(&mut self, stamp: Stamp) -> bool {
        if stamp.until < self.known_since {
            return true;
        }
        self.index_since(stamp.until);
        let both = |key: &u64| [key & !OVERWRITTEN, key | OVERWRITTEN];
        (self.named.iter().flat_map(both)).any(|key| self.has_other_writer(key, stamp))
    }

    /// Whether another writer is known to have replaced all of this key since the stamp.
    pub fn is_overwritten(&mut self, key: &[u8], stamp: Stamp) -> bool {
        self.index_since(stamp.until);
        self.has_other_writer(hash(key) | OVERWRITTEN, stamp)
    }

    fn has_other_writer(&self, key: u64, stamp: Stamp) -> bool {
        self.index.get(&key).is_some_and(|it| match it.last {
            (writer, _) if writer == stamp.writer => it.other >= Some(stamp.until),
            (_, at) => at >= stamp.until,
        })
    }

    fn index_since(&mut self, time: Time) {
        let first = self.dropped + self.ring.partition_point(|it| it.at < time);
        let end = self.dropped + self.ring.len();
        if self.indexed.end < first || self.index.len() > 2 * ENTRIES_MAX {
            (self.index, self.indexed) = (Default::default(), first..first);
        }
        for position in (first..self.indexed.start).chain(self.indexed.end..end) {
            let Entry { key, writer, at } = self.ring[position - self.dropped];
            let (last, other) = ((writer, at), None);
            (self.index.entry(key).or_insert(Writers { last, other })).add(writer, at);
        }
        self.indexed = self.indexed.start.min(first)..end;
    }
}

impl Writers {
    /// Writes may be added in any order.
    fn add(&mut self, writer: u64, at: Time) {
        if writer != self.last.0 {
            self.other = self.other.max(Some(at.min(self.last.1)));
        }
        if at > self.last.1 {
            self.last = (writer, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(written: &mut Written, key: usize, writer: u64, at: u64) {
        written.begin_request();
        written.name(&key.to_le_bytes(), false);
        written.end_request(writer, Time(at));
    }

    fn conflicts(written: &mut Written, key: usize, writer: u64, until: u64) -> bool {
        written.begin_request();
        written.name(&key.to_le_bytes(), true);
        written.conflicts(Stamp {
            until: Time(until),
            sent: Time(until),
            writer,
            finishes: false,
        })
    }

    #[test]
    fn the_index_agrees_with_a_search_of_all_writes() {
        let (mut rng, mut written) = (fastrand::Rng::with_seed(1), Written::default());
        let mut all = Vec::new();
        for now in (0..6000u64).map(|step| step / 3) {
            let (key, writer) = (rng.usize(..8), rng.u64(..3));
            if rng.u8(..8) == 0 {
                let until = now.saturating_sub(rng.u64(..12));
                let is_other = |&(k, w, at): &_| k == key && w != writer && at >= until;
                let found = conflicts(&mut written, key, writer, until);
                assert_eq!(found, all.iter().any(is_other));
            }
            write(&mut written, key, writer, now);
            all.push((key, writer, now));
        }
    }

    #[test]
    fn a_stamp_from_before_the_ring_conflicts_on_every_key() {
        let mut written = Written::default();
        (0..=ENTRIES_MAX).for_each(|key| write(&mut written, key, 1, key as u64));
        assert!(conflicts(&mut written, 0, 2, 0) && !conflicts(&mut written, 0, 2, 1));
    }
}
