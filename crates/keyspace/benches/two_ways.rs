//! Two ways to store a large sorted set, on the same log: `cargo bench -p scatterback-keyspace`.
//!
//! One is the tree of pages. The other has an entry for each member, and keeps their order in
//! memory only, where it has to be built again after a crash.

#![expect(
    clippy::disallowed_methods,
    reason = "a benchmark needs the real clock"
)]

use bumpalo::Bump;
use fastrand::Rng;
use scatterback_keyspace::sorted_set::{Score, SortedSet};
use scatterback_keyspace::view::View;
use scatterback_log::{Config, Kind, Log, SlotState};
use scatterback_protocol::{AssignmentId, Slot, SlotRange};
use std::hint::black_box;
use std::time::Instant;

const MEMBERS: u32 = 1_000_000;
const KEY: &[u8] = b"season:2027";
const CHUNK_MAX: usize = 256;

trait Board: Default {
    fn add<'a>(&mut self, keys: &mut View<'a, '_>, member: &[u8], score: f64);
    fn score(&self, keys: &mut View, member: &[u8]) -> f64;
    fn rank(&self, keys: &mut View, member: &[u8]) -> u64;
    fn top_ten(&self, keys: &mut View) -> Vec<f64>;
    /// What it keeps outside the log.
    fn memory_bytes(&self) -> usize;
    /// Returns whether a rank needs the whole slot to be replayed.
    fn recover(&mut self, log: &Log) -> bool;
}

#[derive(Default)]
struct TreeOfPages;

/// The order is sorted chunks, with a Fenwick tree of their lengths.
#[derive(Default)]
struct EntryForEach {
    chunks: Vec<Vec<Member>>,
    counts: Vec<i64>,
}

type Member = (Score, Box<[u8]>);

impl Board for TreeOfPages {
    fn add<'a>(&mut self, keys: &mut View<'a, '_>, member: &[u8], score: f64) {
        SortedSet::open(keys, KEY)
            .unwrap()
            .put(keys, member, score)
            .unwrap();
    }

    fn score(&self, keys: &mut View, member: &[u8]) -> f64 {
        SortedSet::open(keys, KEY)
            .unwrap()
            .score(keys, member)
            .unwrap()
            .unwrap()
    }

    fn rank(&self, keys: &mut View, member: &[u8]) -> u64 {
        let set = SortedSet::open(keys, KEY).unwrap();
        let score = set.score(keys, member).unwrap().unwrap();
        set.rank(keys, member, score).unwrap()
    }

    fn top_ten(&self, keys: &mut View) -> Vec<f64> {
        let items = SortedSet::open(keys, KEY).unwrap().items;
        let top = items.range(keys, items.len() - 10..items.len()).unwrap();
        top.into_iter().map(Score::of).collect()
    }

    fn memory_bytes(&self) -> usize {
        0
    }

    fn recover(&mut self, _: &Log) -> bool {
        false
    }
}

impl EntryForEach {
    fn member_key<'a>(keys: &mut View<'a, '_>, member: &[u8]) -> &'a [u8] {
        keys.join(&[&keys.hidden_prefix(b'm'), &[1, 2, 3, 4], member])
    }

    fn stored_score(keys: &mut View, member: &[u8]) -> Option<f64> {
        keys.get(KEY).unwrap();
        let key = Self::member_key(keys, member);
        Some(f64::from_le_bytes(
            *keys.get(key).unwrap()?.bytes.first_chunk()?,
        ))
    }

    fn place(&self, score: f64, member: &[u8]) -> (usize, usize) {
        let is_below = |it: &Member| (it.0, &*it.1) < (Score::new(score), member);
        let chunk = self
            .chunks
            .partition_point(|it| it.last().is_none_or(is_below));
        let chunk = chunk.min(self.chunks.len() - 1);
        (chunk, self.chunks[chunk].partition_point(is_below))
    }

    fn count(&mut self, mut chunk: usize, gain: i64) {
        while chunk < self.counts.len() {
            self.counts[chunk] += gain;
            chunk |= chunk + 1;
        }
    }

    fn recount(&mut self) {
        self.counts = vec![0; self.chunks.len()];
        (0..self.chunks.len()).for_each(|it| self.count(it, self.chunks[it].len() as i64));
    }
}

impl Board for EntryForEach {
    fn add<'a>(&mut self, keys: &mut View<'a, '_>, member: &[u8], score: f64) {
        if let Some(old) = Self::stored_score(keys, member) {
            let (chunk, index) = self.place(old, member);
            self.chunks[chunk].remove(index);
            self.count(chunk, -1);
            if self.chunks[chunk].is_empty() {
                self.chunks.remove(chunk);
                self.recount();
            }
        }
        if self.chunks.is_empty() {
            (self.chunks, self.counts) = (vec![Vec::new()], vec![0]);
        }
        let (chunk, index) = self.place(score, member);
        self.chunks[chunk].insert(index, (Score::new(score), member.into()));
        self.count(chunk, 1);
        if self.chunks[chunk].len() == CHUNK_MAX {
            let upper = self.chunks[chunk].split_off(CHUNK_MAX / 2);
            self.chunks.insert(chunk + 1, upper);
            self.recount();
        }
        let (key, value) = (
            Self::member_key(keys, member),
            keys.keep(&score.to_le_bytes()),
        );
        keys.put(key, Kind::Page, None, value);
        keys.put(KEY, Kind::Root, None, &[0; 12]);
    }

    fn score(&self, keys: &mut View, member: &[u8]) -> f64 {
        Self::stored_score(keys, member).unwrap()
    }

    fn rank(&self, keys: &mut View, member: &[u8]) -> u64 {
        let (mut chunk, index) = self.place(self.score(keys, member), member);
        let mut rank = index as i64;
        while chunk > 0 {
            rank += self.counts[chunk - 1];
            chunk &= chunk - 1;
        }
        rank as u64
    }

    fn top_ten(&self, keys: &mut View) -> Vec<f64> {
        keys.get(KEY).unwrap();
        let top = self.chunks.iter().flatten().rev().take(10);
        let mut top: Vec<_> = top
            .map(|(score, name)| Score::of(score.item(name)))
            .collect();
        top.reverse();
        top
    }

    /// The allocator rounds a name up to 32 bytes.
    fn memory_bytes(&self) -> usize {
        let bytes = |chunk: &Vec<Member>| chunk.capacity() * size_of::<Member>() + chunk.len() * 32;
        self.chunks.iter().map(bytes).sum()
    }

    fn recover(&mut self, log: &Log) -> bool {
        let mut all = Vec::<Member>::new();
        log.scan(Slot::of(KEY), 0, usize::MAX, |entry| {
            if entry.kind == Kind::Page {
                let score = f64::from_le_bytes(*entry.value.first_chunk().unwrap());
                all.push((Score::new(score), entry.key[8..].into()));
            }
        });
        all.sort_unstable();
        let mut all = all.into_iter().peekable();
        while all.peek().is_some() {
            self.chunks
                .push(all.by_ref().take(CHUNK_MAX * 3 / 4).collect());
        }
        self.recount();
        true
    }
}

fn main() {
    let answers = [
        measure::<TreeOfPages>("a tree of pages"),
        measure::<EntryForEach>("an entry for each member"),
    ];
    assert_eq!(answers[0], answers[1]);
}

/// Returns some of its answers.
fn measure<B: Board>(title: &str) -> (u64, Vec<f64>) {
    println!("{title}");
    let (mut board, mut log, mut rng) = (B::default(), new_log(), Rng::with_seed(1));
    let name = |id: u32| format!("player:{id}").into_bytes();
    let in_order: Vec<_> = (0..MEMBERS).map(name).collect();
    let shuffled: Vec<_> = (0..MEMBERS).map(|_| name(rng.u32(..MEMBERS))).collect();
    for (what, members) in [
        ("ZADD of a new member", &in_order),
        ("ZADD of a new score", &shuffled),
    ] {
        time(what, &mut log, members, |keys, it| {
            board.add(keys, it, rng.u32(..MEMBERS).into())
        });
    }
    time("ZSCORE", &mut log, &shuffled, |keys, it| {
        board.score(keys, it)
    });
    time("ZRANK", &mut log, &shuffled, |keys, it| {
        board.rank(keys, it)
    });
    time("top ten", &mut log, &shuffled, |keys, _| {
        board.top_ten(keys)
    });

    let mut entries = Vec::new();
    let mut count = 0;
    log.scan(Slot::of(KEY), 0, usize::MAX, |entry| {
        if entry.kind != Kind::Tombstone {
            count += 1;
            entries.extend_from_slice(log.export_key(entry.slot, entry.key).unwrap());
        }
    });
    let memory = entries.len() + 11 * count + board.memory_bytes();
    println!(
        "  {count} entries, {} bytes of memory a member",
        memory / MEMBERS as usize
    );

    let (mut board, mut log, began) = (B::default(), new_log(), Instant::now());
    assert_eq!(log.replay(&entries, usize::MAX), Ok(entries.len()));
    let (replayed, began) = (began.elapsed(), Instant::now());
    let is_needed = board.recover(&log);
    println!(
        "  replay {replayed:.0?}, then {:.0?}; a rank waits for both: {is_needed}",
        began.elapsed()
    );
    let arena = Bump::new();
    let keys = &mut View::new(&log, Slot::of(KEY), None, 0, 0, &arena);
    (board.rank(keys, &name(7)), board.top_ten(keys))
}

fn new_log() -> Log {
    let mut log = Log::new(Config {
        memory_bytes: 4 << 30,
        segment_bytes: 8 << 20,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    log
}

fn time<T>(
    what: &str,
    log: &mut Log,
    members: &[Vec<u8>],
    mut request: impl FnMut(&mut View, &[u8]) -> T,
) {
    let (mut arena, mut bytes, began, slot) = (Bump::new(), 0, Instant::now(), Slot::of(KEY));
    for member in members {
        arena.reset();
        let mut keys = View::new(log, slot, None, 0, 0, &arena);
        black_box(request(&mut keys, member));
        let effects = keys.into_effects();
        log.append(slot, &effects.writes).unwrap();
        while let Some(appended) = log.take_appended(usize::MAX) {
            bytes += appended.range.len();
            log.mark_saved(appended.last_seq);
        }
    }
    let each = began.elapsed() / members.len() as u32;
    println!("  {what}: {each:?}, {} bytes", bytes / members.len());
}
