//! The latest writes of this master, by the hashes of what they have named.
//!
//! Each is linked to the one before it in its bucket, so a search meets only the writes since its stamp.

use super::Timed;
use scatterback_datatypes::named::{MARKS, hash};
use scatterback_protocol::Time;
use scatterback_protocol::stamp::{Undated, door_of};
use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;

/// So many take 8 MB.
pub const ENTRIES_MAX: usize = 1 << 17;
/// So many stay in the cache.
const BUCKETS: usize = 1 << 12;
/// So many of the latest entries do too. A write that repeats one of them takes its place in the bucket.
const NEAR_ENTRIES: u64 = 1024;
/// So many failed trades are remembered. The votes of earlier ones count as writes again.
const FAILED_MAX: usize = 1 << 12;

pub struct Ring {
    /// The same trades, the latest last.
    failed: (foldhash::HashSet<u64>, VecDeque<u64>),
    entries: VecDeque<Entry>,
    /// How many have left it, all of them from before `known_since`.
    dropped: u64,
    pub known_since: Time,
    /// Those from before this may have been undone, and are no rivals.
    trusted_since: Time,
    forgotten: Forgotten,
    /// The last of each, with the time at which it ran.
    buckets: Box<[(Link, Time); BUCKETS]>,
    /// It is odd, and decides which names share a bucket.
    secret: u64,
    /// How many entries its searches have met.
    steps: Cell<usize>,
}

/// What is remembered of a write.
#[derive(Clone, Copy)]
pub struct Deed {
    pub writer: u64,
    /// Its client had sent it by then, on this node's clock. That counts against other doors, whose clocks may differ.
    pub at: Time,
    /// On its door's clock. That counts against the door's other writes. `NEVER` if it has none.
    pub date: Time,
    /// The same as `at` on the cluster's clock, or zero. This node's own drifts from that, so an old stamp is judged by both.
    pub steady: Time,
    /// Its client may have closed before that date.
    pub is_vague: bool,
    /// Stands for the trade whose vote this is, which may yet fail. Zero for any other write.
    pub trade: u64,
}

/// One more than the number of all earlier entries, or zero for none.
type Link = u64;

struct Entry {
    name: u64,
    deed: Deed,
    ran_at: Time,
    previous: Link,
}

/// Who made the last entry that has left, and when the last by another writer and by another door ran.
#[derive(Default)]
struct Forgotten {
    writer: u64,
    other_writer_at: Time,
    other_door_at: Time,
}

impl Deed {
    /// Whether it is a later write than that of the stamp.
    #[inline]
    pub fn follows(&self, timed: &Timed) -> bool {
        let (stamp, since) = (&timed.stamp, timed.since);
        let is_same_door = door_of(self.writer) == door_of(stamp.writer);
        let is_first_attempt = stamp.seen <= stamp.date && !stamp.is_repeat;
        match stamp.undated {
            _ if self.writer == stamp.writer => false,
            None if is_same_door && self.date != Time::NEVER => self.date > stamp.seen,
            // A tie goes to the write that has run. But a repeat may name the very time of its refusal.
            None if self.at == since && is_first_attempt && !timed.is_before_clock => true,
            // This node's own clock dates both.
            None if door_of(stamp.writer) == 0 => self.at > since,
            None => self.at > since || self.steady > timed.steady(since),
            Some(Undated::Open) => self.at >= since,
            Some(_) => !is_same_door && self.at >= since,
        }
    }
}

impl Default for Ring {
    fn default() -> Ring {
        Ring {
            failed: Default::default(),
            // Its pages are taken from the system only as they are used.
            entries: VecDeque::with_capacity(ENTRIES_MAX),
            dropped: 0,
            known_since: Time(0),
            trusted_since: Time(0),
            forgotten: Forgotten::default(),
            buckets: Box::new([(0, Time(0)); BUCKETS]),
            secret: hash(0) | 1,
            steps: Cell::new(0),
        }
    }
}

impl Ring {
    /// `seed` must be unknown to clients, who could otherwise put all their writes in one bucket.
    #[inline]
    pub fn seed_if_empty(&mut self, seed: impl FnOnce() -> u64) {
        if self.entries.is_empty() {
            self.secret = hash(seed()) | 1;
        }
    }

    /// A name's marks stay in one line of the cache.
    #[inline]
    fn bucket_of(&self, name: u64) -> usize {
        let mixed = (name >> MARKS.count_ones()).wrapping_mul(self.secret);
        (mixed >> (u64::BITS - BUCKETS.ilog2()) & !MARKS | name & MARKS) as usize
    }

    #[inline]
    pub fn take_steps(&self) -> usize {
        self.steps.take()
    }

    #[inline]
    fn step(&self) {
        self.steps.set(self.steps.get() + 1);
    }

    #[inline]
    pub fn add(&mut self, name: u64, mut deed: Deed, ran_at: Time) {
        if self.entries.len() == ENTRIES_MAX {
            self.forget_oldest();
        }
        let link = self.dropped + self.entries.len() as u64 + 1;
        let bucket = self.bucket_of(name);
        let bucket = &mut self.buckets[bucket];
        let mut previous = std::mem::replace(bucket, (link, ran_at)).0;
        if link - previous <= NEAR_ENTRIES
            && let Some(last) = self.entry(previous)
            && (last.name, last.deed.trade) == (name, deed.trade)
            && (last.deed.writer == deed.writer
                || door_of(last.deed.writer) == door_of(deed.writer)
                    && (last.deed.date..Time::NEVER).contains(&deed.date)
                    && !deed.is_vague)
        {
            (deed.at, deed.date) = (deed.at.max(last.deed.at), deed.date.max(last.deed.date));
            deed.steady = deed.steady.max(last.deed.steady);
            previous = last.previous;
        }
        self.entries.push_back(Entry {
            name,
            deed,
            ran_at,
            previous,
        });
    }

    #[inline]
    fn forget_oldest(&mut self) {
        let oldest = self.entries.pop_front().expect("it is full");
        let (writer, forgotten) = (oldest.deed.writer, &mut self.forgotten);
        if writer != forgotten.writer {
            forgotten.other_writer_at = self.known_since;
        }
        if door_of(writer) != door_of(forgotten.writer) {
            forgotten.other_door_at = self.known_since;
        }
        forgotten.writer = writer;
        self.dropped += 1;
        self.known_since = self.known_since.max(Time(oldest.ran_at.0 + 1));
    }

    /// All writes so far count as forgotten.
    pub fn distrust(&mut self) {
        let since = self.last_write().map_or(Time(0), |it| Time(it.0 + 1));
        (self.known_since, self.trusted_since) = (since, since);
        (self.forgotten.other_writer_at, self.forgotten.other_door_at) = (since, since);
    }

    #[inline]
    fn entry(&self, link: Link) -> Option<&Entry> {
        self.entries
            .get(link.checked_sub(self.dropped + 1)? as usize)
    }

    /// The writes of this name that have run since then, the latest first, with their times.
    #[inline]
    pub fn since(&self, name: u64, time: Time) -> impl Iterator<Item = (&Deed, Time)> {
        let (last, ran_at) = self.buckets[self.bucket_of(name)];
        let last = (ran_at >= time).then(|| self.entry(last)).flatten();
        std::iter::successors(last, |it| self.entry(it.previous))
            .take_while(move |it| it.ran_at >= time)
            .inspect(|_| self.step())
            .filter(move |it| it.name == name)
            .map(|it| (&it.deed, it.ran_at))
    }

    /// Tells which names a later write than the stamp's has had. It is to be asked about so many.
    /// All its answers together take at most three passes over the ring.
    #[inline]
    pub fn rivals(&self, timed: &Timed, count: usize) -> impl Fn(u64) -> bool {
        // Since then, this node's clock may have gained a 64th on the cluster's.
        let from = (timed.since).back_by((timed.arrived - timed.since) / 64);
        let from = from.max(self.trusted_since);
        let (listed, steps_max) = (OnceCell::new(), self.steps.get() + ENTRIES_MAX);
        let list = move || {
            let latest = self.entries.iter().rev().take_while(|it| it.ran_at >= from);
            let rivals =
                (latest.inspect(|_| self.step())).filter(|it| self.is_rival(&it.deed, timed));
            foldhash::HashSet::from_iter(rivals.map(|it| it.name))
        };
        move |name| match count > BUCKETS / 4 || self.steps.get() >= steps_max {
            false => (self.since(name, from)).any(|it| self.is_rival(it.0, timed)),
            true => listed.get_or_init(list).contains(&name),
        }
    }

    #[inline]
    fn is_rival(&self, deed: &Deed, timed: &Timed) -> bool {
        deed.follows(timed) && (deed.trade == 0 || !self.failed.0.contains(&deed.trade))
    }

    /// This trade has written nothing after all.
    pub fn retract(&mut self, trade: u64) {
        let (set, queue) = &mut self.failed;
        queue.extend(set.insert(trade).then_some(trade));
        if queue.len() > FAILED_MAX {
            set.remove(&queue.pop_front().expect("it is full"));
        }
    }

    pub fn last_write(&self) -> Option<Time> {
        self.entries.back().map(|it| it.ran_at)
    }

    /// Whether it has forgotten a write that could be a rival of the stamp's.
    pub fn may_have_lost_rival(&self, timed: &Timed) -> bool {
        let (writer, forgotten) = (timed.stamp.writer, &self.forgotten);
        let until = match timed.stamp.undated {
            None if writer == forgotten.writer => forgotten.other_writer_at,
            None | Some(Undated::Open) => self.known_since,
            Some(_) if door_of(writer) == door_of(forgotten.writer) => forgotten.other_door_at,
            Some(_) => self.known_since,
        };
        timed.since < until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::stamp::Stamp;

    impl Ring {
        fn neighbour_of(&self, name: u64) -> u64 {
            let is_neighbour = |it: &u64| self.bucket_of(*it) == self.bucket_of(name);
            (name + 1..).find(is_neighbour).unwrap()
        }
    }

    #[test]
    fn names_that_share_a_bucket_under_one_seed_do_not_under_another() {
        let [one, other] = [1, 2].map(|seed| {
            let mut ring = Ring::default();
            ring.seed_if_empty(|| seed);
            ring
        });
        let neighbour = one.neighbour_of(4);
        assert_ne!(other.bucket_of(4), other.bucket_of(neighbour));
    }

    #[test]
    fn a_bucket_that_has_all_entries_is_not_searched_for_each_name() {
        let (mut ring, old) = (Ring::default(), timed(1, 5, None));
        let names = [4, ring.neighbour_of(4)];
        for &name in names.iter().cycle().take(ENTRIES_MAX) {
            ring.add(name, old.deed(Time(9)), Time(9));
        }
        assert!(!(names.into_iter().cycle().take(1024)).any(ring.rivals(&old, 1024)));
        assert!((ENTRIES_MAX..=3 * ENTRIES_MAX).contains(&ring.take_steps()));
    }

    fn timed(writer: u64, seen: u64, undated: Option<Undated>) -> Timed {
        let stamp = Stamp {
            undated,
            ..Stamp::fresh(Time(seen), writer)
        };
        Timed::local(stamp)
    }

    #[test]
    fn the_buckets_agree_with_a_search_of_all_writes() {
        for undated in [None, Some(Undated::Open), Some(Undated::Closed)] {
            let (mut rng, mut ring) = (fastrand::Rng::with_seed(1), Ring::default());
            let neighbour = ring.neighbour_of(0);
            let mut all = Vec::<(u64, Deed, Time)>::new();
            let mut last_seen = std::collections::BTreeMap::new();
            for now in (0..6000u64).map(|step| 12 + step / 3) {
                let name = rng.u64(..4) + rng.u64(..2) * neighbour;
                let writer = rng.u64(..3) << 32 | rng.u64(..2);
                let seen = last_seen.entry(writer).or_insert(0);
                *seen = (now - rng.u64(..12)).max(*seen);
                let timed = timed(writer, *seen, undated);
                // A vague date may lie ahead, but what ran before a write was sent is not later than it.
                let is_rival = |it: &(u64, Deed, Time)| {
                    it.0 == name && it.2 >= timed.since && it.1.follows(&timed)
                };
                let expected = all.iter().rev().take(60).any(is_rival);
                assert_eq!(
                    [1, BUCKETS].map(|it| ring.rivals(&timed, it)(name)),
                    [expected; 2]
                );
                let date = undated.map_or(timed.stamp.date, |_| Time::NEVER);
                let at = Time(now - rng.u64(..3));
                let is_vague = rng.u8(..8) == 0;
                let date = date + std::time::Duration::from_nanos(3 * u64::from(is_vague));
                let deed = Deed {
                    trade: 0,
                    writer,
                    at,
                    date,
                    steady: Time(0),
                    is_vague,
                };
                all.push((name, deed, Time(now)));
                ring.add(name, deed, Time(now));
            }
        }
    }

    /// The node's crystal gains 25 ms in the 2 s for which the stamp is held up.
    #[test]
    fn a_rival_counts_although_the_nodes_clock_has_since_run_ahead() {
        let ms = |it: u64| Time(it * 1_000_000);
        let at_node = |writer: u64, date: u64, arrived: u64, gained: u64| Timed {
            date: ms(date + gained),
            since: ms(date + gained),
            arrived: ms(arrived + gained),
            to_steady: Some(0),
            offset: -(ms(gained).0 as i64),
            ..timed(writer, ms(date).0, None)
        };
        let mut ring = Ring::default();
        ring.add(7, at_node(1 << 48, 1000, 1001, 0).deed(ms(1001)), ms(1001));
        for (seen, is_late) in [(995, true), (1005, false)] {
            let held = at_node(2 << 48, seen, 3000, 25);
            assert_eq!(
                [1, BUCKETS].map(|it| ring.rivals(&held, it)(7)),
                [is_late; 2]
            );
        }
    }

    #[test]
    fn it_knows_whose_writes_it_has_forgotten() {
        let (mut ring, writer, date) = (Ring::default(), 1 << 32, Time::NEVER);
        for at in (0..=ENTRIES_MAX as u64).map(Time) {
            let is_vague = false;
            ring.add(
                at.0,
                Deed {
                    trade: 0,
                    writer,
                    at,
                    date,
                    steady: Time(0),
                    is_vague,
                },
                at,
            );
        }
        for (asker, seen, undated, is_lost) in [
            (writer, 0, None, false),
            (writer + 1, 0, None, true),
            (writer + 1, 1, None, false),
            (writer + 1, 0, Some(Undated::Closed), false),
            (2 * writer, 0, Some(Undated::Closed), true),
        ] {
            assert_eq!(
                ring.may_have_lost_rival(&timed(asker, seen, undated)),
                is_lost
            );
        }
    }

    #[test]
    fn a_failed_trade_is_no_rival_and_hides_none() {
        let (mut ring, older) = (Ring::default(), timed(1, 5, None));
        let deed = |trade| Deed {
            writer: 2,
            at: Time(9),
            date: Time(9),
            steady: Time(0),
            is_vague: false,
            trade,
        };
        for (name, trade) in [(10, 7), (11, 0), (11, 7), (12, 8)] {
            ring.add(name, deed(trade), Time(9));
        }
        let rivals = |ring: &Ring, count| [10, 11, 12].map(ring.rivals(&older, count));
        assert_eq!(rivals(&ring, 3), [true; 3]);
        ring.retract(7);
        for count in [3, BUCKETS] {
            assert_eq!(rivals(&ring, count), [false, true, true]);
        }
    }
}
