//! The segments of a dead log, and which of them stand between a recovery and the recent keys.

use super::figures::SEGMENT_BYTES;
use scatterback_log::{AppendError, BufferId, Config, Kind, Log, SlotState, Write};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{AssignmentId, SegmentId, Seq, Slot, SlotRange};

/// The real log is run at this fraction of the size, with as many segments and fewer entries in
/// each.
const SCALE: u64 = 1024;
const KEY_BYTES: usize = 8;
const VALUE: &[u8] = &[0; 33];
const ENTRY_BYTES: u64 = 64;
const ZIPF: f64 = 0.9;
/// The busy end of the keys moves on by one after this many writes, as players come and go.
const WRITES_PER_DRIFT: u64 = 10;

#[derive(Clone)]
pub struct Layout {
    /// Lengths and highest sequence numbers, oldest first. The last is the head.
    segments: Vec<(u32, Seq)>,
    /// Recent keys were written after this.
    pub recent_above: Seq,
}

/// A real log whose backups answer at once.
struct Miniature {
    log: Log,
    on_disk: Vec<(BufferId, u32, Seq)>,
    /// The head's place in `on_disk`, until a revision's new digest ends it.
    head: Option<usize>,
}

impl Layout {
    /// A log that has never been cleaned. The head is half full, and always counts as recent.
    pub fn appended(bytes: u64, segment_bytes: u32, recent_bytes: u64) -> Layout {
        let count = bytes / u64::from(segment_bytes);
        let full = (1..=count).map(|place| (segment_bytes, Seq(place)));
        Layout {
            segments: full.chain([(segment_bytes / 2, Seq(count + 1))]).collect(),
            recent_above: Seq(count.saturating_sub(recent_bytes / u64::from(segment_bytes))),
        }
    }

    /// What the real cleaner leaves after skewed writes of three times the live data. A survivor
    /// with one recent entry holds up the recent keys as a head does, so this is the worst moment
    /// of the last third.
    pub fn cleaned(live_bytes: u64, recent_bytes: u64) -> Layout {
        let (keys, recent_writes) = (
            live_bytes / SCALE / ENTRY_BYTES,
            recent_bytes / SCALE / ENTRY_BYTES,
        );
        let (mut master, mut rng) = (
            Miniature::new(live_bytes / SCALE),
            fastrand::Rng::with_seed(1),
        );
        let mut order: Vec<u64> = (0..keys).collect();
        order.iter().for_each(|&key| master.write(key));
        rng.shuffle(&mut order);
        let spread = (keys as f64).powf(1.0 - ZIPF) - 1.0;
        let mut moments = Vec::new();
        for number in 0..3 * keys {
            let rank = (rng.f64() * spread + 1.0).powf(1.0 / (1.0 - ZIPF)) as u64;
            master.write(order[((rank + number / WRITES_PER_DRIFT) % keys) as usize]);
            if number >= 2 * keys && number.is_multiple_of(recent_writes) {
                moments.push(master.layout(recent_writes));
            }
        }
        moments
            .into_iter()
            .max_by_key(Layout::recent_bytes)
            .expect("the writes outlast the recent ones")
    }

    /// The same newest segments, with old ones added or taken away.
    pub fn resized(&self, bytes: u64) -> Layout {
        let padding = std::iter::repeat((SEGMENT_BYTES, Seq(1)));
        let mut total = 0;
        let fits = |(length, _): &(u32, Seq)| {
            total += u64::from(*length);
            total <= bytes
        };
        let mut segments: Vec<_> = self
            .segments
            .iter()
            .rev()
            .copied()
            .chain(padding)
            .take_while(fits)
            .collect();
        segments.reverse();
        Layout {
            segments,
            recent_above: self.recent_above,
        }
    }

    pub fn segments(&self) -> impl Iterator<Item = SegmentInfo> {
        (1..)
            .zip(&self.segments)
            .map(|(id, &(length, highest_seq))| SegmentInfo {
                id: SegmentId(id),
                length,
                checksum: 0,
                highest_seq,
            })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes_above(Seq(0))
    }

    /// What must be replayed before every recent key is known to be final (rule 13).
    pub fn recent_bytes(&self) -> u64 {
        self.bytes_above(self.recent_above)
    }

    fn bytes_above(&self, seq: Seq) -> u64 {
        self.segments
            .iter()
            .filter(|(_, highest)| *highest > seq)
            .map(|(length, _)| u64::from(*length))
            .sum()
    }
}

impl Miniature {
    fn new(live_bytes: u64) -> Miniature {
        // Small entries need more index for each byte, so the memory is in proportion only with
        // that.
        let mut log = Log::new(Config {
            memory_bytes: (live_bytes * 3 / 2) as usize,
            segment_bytes: (u64::from(SEGMENT_BYTES) / SCALE) as usize,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        Miniature {
            log,
            on_disk: Vec::new(),
            head: None,
        }
    }

    fn write(&mut self, key: u64) {
        let bytes: [u8; KEY_BYTES] = key.to_le_bytes();
        let write = [Write {
            kind: Kind::String,
            expires_at_ms: None,
            key: &bytes,
            value: VALUE,
        }];
        while let Err(error) = self.log.append(Slot::at(key as usize % 41), &write) {
            assert_eq!(error, AppendError::CleanerBehind);
            self.poll();
        }
        self.poll();
    }

    fn poll(&mut self) {
        while let Some(appended) = self.log.take_appended(usize::MAX) {
            let head = self
                .head
                .filter(|&head| self.on_disk[head].0 == appended.buffer)
                .unwrap_or_else(|| {
                    self.on_disk.push((appended.buffer, 0, Seq(0)));
                    self.on_disk.len() - 1
                });
            let (_, length, highest_seq) = &mut self.on_disk[head];
            (*length, *highest_seq) = (*length + appended.range.len() as u32, appended.last_seq);
            self.head = Some(head);
            self.log.mark_saved(appended.last_seq);
        }
        self.log.maintain(self.log.last_seq().0 / 16, true);
        while let Some(revision) = self.log.take_revision() {
            self.on_disk
                .retain(|(buffer, ..)| !revision.removed.contains(buffer));
            let added = revision.added.iter();
            self.on_disk
                .extend(added.map(|side| (side.buffer, side.length as u32, side.highest_seq)));
            self.head = None;
            self.log.revision_done(revision.id);
        }
    }

    fn layout(&self, recent_writes: u64) -> Layout {
        let mut segments: Vec<(u32, Seq)> = self
            .on_disk
            .iter()
            .map(|&(_, length, seq)| (length * SCALE as u32, seq))
            .collect();
        segments.sort_by_key(|&(_, seq)| seq);
        Layout {
            segments,
            recent_above: Seq(self.log.last_seq().0 - recent_writes),
        }
    }
}
