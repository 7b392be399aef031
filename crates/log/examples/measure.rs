//! Measures the log alone, with backups that answer at once. The figures are in
//! `journal/cleaning.md` and `journal/replay.md`.
//!
//! ```text
//! measure churn  MEMORY_MIB SEGMENT_KIB LIVE_PERCENT VALUE_BYTES ZIPF DELETE_PERCENT
//! measure replay MEMORY_MIB SEGMENT_KIB SLOTS VALUE_BYTES
//! measure inherit MEMORY_MIB SEGMENT_KIB LIVE_PERCENT VALUE_BYTES INHERITED_PERCENT
//! ```
#![allow(clippy::disallowed_methods)]

use fastrand::Rng;
use scatterback_log::{
    AppendError, BufferId, Config, Kind, Log, ReplayError, SlotState, Ties, Write,
};
use scatterback_protocol::pages::PageOrder;
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// As in a master's turn of replay.
const TURN_BYTES: usize = 512 << 10;
const ENTRY_BYTES_MAX: usize = 16 << 10;
const WRITES_PER_POLL: u64 = 16;
/// Ten seconds of a server's writes.
const RECENT_WRITES: u64 = 37_500;

struct Master {
    log: Log,
    first_slot: u64,
    slots: u64,
    start: Instant,
    /// The length and highest sequence number of each buffer on disk.
    disk: BTreeMap<BufferId, (usize, Seq)>,
    appended_bytes: usize,
    copied_bytes: usize,
    turns: Vec<Duration>,
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<f64> = arguments
        .iter()
        .skip(1)
        .map(|number| number.parse().expect("a number"))
        .collect();
    let config = |memory: f64, segment: f64| Config {
        memory_bytes: (memory as usize) << 20,
        segment_bytes: (segment as usize) << 10,
        hash_seed: [1, 2],
    };
    match (arguments.first().map(String::as_str), &numbers[..]) {
        (Some("churn"), &[memory, segment, live, value, zipf, deletes]) => churn(
            config(memory, segment),
            live / 100.0,
            &vec![1; value as usize],
            zipf,
            deletes / 100.0,
        ),
        (Some("replay"), &[memory, segment, slots, value]) => replay(
            config(memory, segment),
            slots as u64,
            &vec![1; value as usize],
        ),
        (Some("inherit"), &[memory, segment, live, value, inherited]) => inherit(
            config(memory, segment),
            live / 100.0,
            &vec![1; value as usize],
            inherited / 100.0,
        ),
        _ => eprintln!("see the top of measure.rs for the arguments"),
    }
}

/// Overwrites the memory four times to warm up, and four times to measure. A delete is followed by
/// the write of a new key, which takes the old one's place.
fn churn(config: Config, live: f64, value: &[u8], zipf: f64, deletes: f64) {
    let (mut master, mut rng) = (Master::new(config, 41), Rng::with_seed(1));
    let mut keys: Vec<u64> = (0..master.fill(live, value)).collect();
    rng.shuffle(&mut keys);
    let (mut next_key, count) = (keys.len() as u64, keys.len() as f64);
    let writes = (4.0 * count / live) as u64;
    let (mut start, mut disk, mut recent) = (Instant::now(), Vec::new(), Vec::new());
    for number in 0..2 * writes {
        if number == writes {
            (start, master.appended_bytes, master.copied_bytes) = (Instant::now(), 0, 0);
            master.turns.clear();
        }
        let key = &mut keys[draw_rank(&mut rng, count, zipf)];
        if rng.f64() < deletes {
            master.write(std::mem::replace(key, next_key), None);
            next_key += 1;
        }
        master.write(*key, Some(value));
        if number >= writes && number % 1024 == 0 {
            let entry_bytes = count * (47 + value.len()) as f64;
            disk.push(master.log.usage().disk_bytes as f64 / entry_bytes);
            let since = Seq(master.log.last_seq().0.saturating_sub(RECENT_WRITES));
            recent.push(
                master
                    .disk
                    .values()
                    .filter(|(_, seq)| *seq > since)
                    .map(|(bytes, _)| *bytes as f64)
                    .sum(),
            );
        }
    }
    let mean = |samples: &[f64]| samples.iter().sum::<f64>() / samples.len() as f64;
    master.turns.sort_unstable();
    let turn_us =
        |share: f64| master.turns[((master.turns.len() - 1) as f64 * share) as usize].as_micros();
    println!(
        "{:.0} ns a write, amplification {:.2}, disk {:.3} (most {:.3}), recent {:.1} MB, turns {}/{}/{} us",
        start.elapsed().as_nanos() as f64 / writes as f64,
        1.0 + master.copied_bytes as f64 / master.appended_bytes as f64,
        mean(&disk),
        disk.iter().copied().fold(0.0, f64::max),
        mean(&recent) / 1e6,
        turn_us(0.5),
        turn_us(0.999),
        turn_us(1.0),
    );
}

fn draw_rank(rng: &mut Rng, count: f64, zipf: f64) -> usize {
    let spread = (count + 1.0).powf(1.0 - zipf) - 1.0;
    let rank = (rng.f64() * spread + 1.0).powf(1.0 / (1.0 - zipf)) as usize - 1;
    rank.min(count as usize - 1)
}

/// Replays one slot into a master that has run for long enough to fill its memory with garbage.
fn inherit(config: Config, live: f64, value: &[u8], inherited: f64) {
    let (mut old, mut recovery_master, mut rng) = (
        Master::new(config, 1),
        Master::new(config, 41),
        Rng::with_seed(1),
    );
    old.first_slot = 41;
    old.fill(inherited, value);
    let mut keys: Vec<u64> = (0..recovery_master.fill(live, value)).collect();
    rng.shuffle(&mut keys);
    for _ in 0..keys.len() / 2 {
        recovery_master.write(
            keys[draw_rank(&mut rng, keys.len() as f64, 0.7)],
            Some(value),
        );
        // At a server's usual load, the cleaner has all the turns that it wants.
        while recovery_master.poll() {}
    }
    let cleaning = recovery_master.turns.iter().sum::<Duration>() / (keys.len() / 2) as u32;
    let free =
        100.0 - recovery_master.log.usage().used_bytes as f64 / config.memory_bytes as f64 * 100.0;
    println!(
        "{}, {free:.1}% was free, cleaning took {cleaning:?} a write",
        recovery_master.take_in(&old)
    );
}

fn replay(config: Config, slots: u64, value: &[u8]) {
    let (mut old, mut new) = (Master::new(config, slots), Master::new(config, slots));
    let count = old.fill(0.9, value);
    let speed = new.take_in(&old);
    let (start, mut rng) = (Instant::now(), Rng::with_seed(1));
    for _ in 0..1_000_000 {
        let (slot, key) = new.key(rng.u64(..count));
        assert_eq!(
            new.log.get(slot, &key).map(|entry| entry.value),
            Some(value)
        );
    }
    println!(
        "{speed}, {} ns a read, {:.1} bytes a key",
        start.elapsed().as_millis(),
        new.log.usage().used_bytes as f64 / count as f64 - (24 + value.len()) as f64,
    );
}

impl Master {
    fn new(config: Config, slots: u64) -> Master {
        let mut log = Log::new(config);
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        let (start, disk) = (Instant::now(), BTreeMap::new());
        Master {
            log,
            first_slot: 0,
            slots,
            start,
            disk,
            appended_bytes: 0,
            copied_bytes: 0,
            turns: Vec::new(),
        }
    }

    fn fill(&mut self, live: f64, value: &[u8]) -> u64 {
        let goal = (self.log.usage().capacity_bytes as f64 / 0.95 * live) as u64;
        let mut count = 0;
        while self.log.usage().live_bytes < goal {
            self.write(count, Some(value));
            count += 1;
        }
        self.poll();
        count
    }

    fn key(&self, number: u64) -> (Slot, [u8; 24]) {
        let mut key = [0; 24];
        key[..8].copy_from_slice(&number.to_le_bytes());
        (
            Slot::at((self.first_slot + number % self.slots) as usize),
            key,
        )
    }

    fn write(&mut self, number: u64, value: Option<&[u8]>) {
        let (slot, key) = &self.key(number);
        let set = |value| Write {
            kind: Kind::String,
            expires_at_ms: None,
            key,
            value,
            ties: Ties::None,
            dates: Default::default(),
        };
        loop {
            match self
                .log
                .append(*slot, &[value.map_or(Write::tombstone(key), set)])
            {
                Ok(seq) if seq.0 % WRITES_PER_POLL == 0 => break,
                Ok(_) => return,
                Err(AppendError::CleanerBehind) => _ = self.poll(),
                Err(error) => panic!("{error}"),
            }
        }
        self.poll();
    }

    /// Replays the other's log, newest first, and says how fast that was.
    fn take_in(&mut self, old: &Master) -> String {
        // The test machine's host takes back memory that has been free for a while, as after a
        // quiet spell.
        std::thread::sleep(Duration::from_secs(4));
        let (mut turns, mut received, mut left) = (Vec::new(), Vec::new(), old.appended_bytes);
        let ((order, orders), (deliver, delivered)) = (channel(), channel());
        if std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1) {
            std::thread::spawn(move || {
                orders
                    .iter()
                    .map(PageOrder::fill)
                    .try_for_each(|it| deliver.send(it))
            });
        }
        old.log
            .slot_sizes()
            .into_iter()
            .for_each(|(slot, size)| self.log.expect_entries(slot, size.entries));
        for (&buffer, &(length, _)) in old.disk.iter().rev() {
            let mut unsent = old
                .log
                .bytes(buffer, 0..length)
                .expect("nothing was cleaned");
            while !(unsent.is_empty() && received.is_empty()) {
                // Not timed: it stands for the read from a socket, which leaves the bytes in the
                // cache.
                let more = unsent
                    .len()
                    .min(TURN_BYTES + ENTRY_BYTES_MAX - received.len());
                received.extend_from_slice(unsent.split_off(..more).expect("there is that much"));
                let start = Instant::now();
                delivered
                    .try_iter()
                    .for_each(|pages| self.log.page_pool(pages));
                self.log
                    .order_pages(left as u64)
                    .for_each(|pages| _ = order.send(pages));
                let consumed = match self.log.replay(&received, TURN_BYTES) {
                    Err(ReplayError::CleanerBehind) => 0,
                    other => other.expect("it fits"),
                };
                self.poll();
                turns.push(start.elapsed());
                received.drain(..consumed);
                left -= consumed;
            }
        }
        let rate = old.appended_bytes as u128 / turns.iter().sum::<Duration>().as_micros();
        turns.sort_unstable();
        let (median, worst) = (
            turns[turns.len() / 2].as_micros(),
            turns[turns.len() - 1].as_micros(),
        );
        format!("replay {rate} MB/s (turns {median}/{worst} us)")
    }

    /// Returns whether the cleaner has more to do.
    fn poll(&mut self) -> bool {
        while let Some(appended) = self.log.take_appended(usize::MAX) {
            self.appended_bytes += appended.range.len();
            self.disk
                .insert(appended.buffer, (appended.range.end, appended.last_seq));
            self.log.mark_saved(appended.last_seq);
        }
        let start = Instant::now();
        let has_more = self
            .log
            .maintain((start - self.start).as_millis() as u64, true);
        if has_more {
            self.turns.push(start.elapsed());
        }
        while let Some(revision) = self.log.take_revision() {
            for side in revision.added {
                self.copied_bytes += side.length;
                self.disk
                    .insert(side.buffer, (side.length, side.highest_seq));
            }
            revision
                .removed
                .iter()
                .for_each(|buffer| _ = self.disk.remove(buffer));
            self.log.revision_done(revision.id);
        }
        has_more
    }
}
