//! A log that is full to its capacity goes on for ever, within its memory.

use fastrand::Rng;
use scatterback_log::{
    AppendError, Config, Kind, Log, ReplayError, Revision, SlotState, Ties, Usage, Write,
};
use scatterback_protocol::{AssignmentId, Slot, SlotRange};

const SLOT: Slot = Slot::at(0);
/// Memory and segment: tiny, few and large, and mapped from the system.
const SHAPES: [(usize, usize); 3] = [
    (128 << 10, 4096),
    (1 << 20, 512 << 10),
    (8 << 20, 256 << 10),
];

/// A master whose backups answer at once.
struct Master {
    log: Log,
    config: Config,
    wall_ms: u64,
}

impl Master {
    fn new((memory_bytes, segment_bytes): (usize, usize)) -> Master {
        let config = Config {
            memory_bytes,
            segment_bytes,
            hash_seed: [3, 4],
        };
        let mut log = Log::new(config);
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        Master {
            log,
            config,
            wall_ms: 0,
        }
    }

    /// Cleans only when the write is held, which is the worst that can happen to the cleaner.
    fn write(
        &mut self,
        key: u32,
        value: Option<&[u8]>,
        expires_at_ms: Option<u64>,
    ) -> Result<(), AppendError> {
        let key = &key.to_le_bytes();
        let write = value.map_or(Write::tombstone(key), |value| Write {
            kind: Kind::String,
            expires_at_ms,
            key,
            value,
            ties: Ties::None,
            dates: Default::default(),
        });
        for _ in 0..100_000 {
            match self.log.append(SLOT, &[write]) {
                Err(AppendError::CleanerBehind) => self.poll(),
                outcome => return outcome.map(drop),
            }
        }
        panic!("the write is held for ever: {:?}", self.log.usage());
    }

    fn poll(&mut self) {
        self.wall_ms += 1;
        self.log.maintain(self.wall_ms, true);
        while let Some(appended) = self.log.take_appended(usize::MAX) {
            self.log.mark_saved(appended.last_seq);
        }
        while let Some(revision) = self.log.take_revision() {
            self.log.revision_done(revision.id);
        }
        assert!(
            self.log.usage().used_bytes as usize
                <= self.config.memory_bytes + self.config.segment_bytes / 2
        );
    }

    fn fill(&mut self, value: &[u8], expires_at_ms: Option<u64>) -> u32 {
        (0..)
            .find(|&key| self.write(key, Some(value), expires_at_ms).is_err())
            .unwrap()
    }

    fn rest(&mut self) -> Usage {
        (0..20_000).for_each(|_| self.poll());
        self.log.usage()
    }

    fn value(&self, key: u32) -> Option<&[u8]> {
        self.log
            .get(SLOT, &key.to_le_bytes())
            .filter(|entry| entry.kind.is_key())
            .map(|entry| entry.value)
    }
}

#[test]
fn overwrites_go_on_at_capacity() {
    for (shape, value_bytes) in SHAPES
        .into_iter()
        .flat_map(|shape| [1, 100, shape.1 / 4].map(|bytes| (shape, bytes)))
    {
        let (mut master, mut rng) = (Master::new(shape), Rng::with_seed(1));
        let mut bytes = vec![0; master.fill(&vec![0; value_bytes], None) as usize];
        for _ in 0..3 * bytes.len() {
            let key = rng.usize(..bytes.len());
            bytes[key] = rng.u8(..);
            assert_eq!(
                master.write(key as u32, Some(&vec![bytes[key]; value_bytes]), None),
                Ok(())
            );
        }
        for (key, &byte) in (0..).zip(&bytes) {
            assert_eq!(master.value(key), Some(&vec![byte; value_bytes][..]));
        }
    }
}

#[test]
fn tombstones_do_not_pile_up_among_cold_keys() {
    for shape in SHAPES {
        let (mut master, mut rng) = (Master::new(shape), Rng::with_seed(2));
        let mut keys: Vec<u32> = (0..master.fill(&[0; 20], None)).collect();
        let count = keys.len() as u32;
        for key in keys.split_off(keys.len() * 97 / 100) {
            master.write(key, None, None).unwrap();
        }
        for new_key in count..4 * count {
            let hot_or_any = keys.len() / if rng.u8(..10) == 0 { 1 } else { 50 };
            let old_key = std::mem::replace(&mut keys[rng.usize(..hot_or_any)], new_key);
            assert_eq!(master.write(old_key, None, None), Ok(()));
            assert_eq!(master.write(new_key, Some(&[0; 20]), None), Ok(()));
        }
        assert_eq!(master.log.usage().keys, keys.len() as u64);
    }
}

#[test]
fn expired_deleted_and_dropped_keys_give_their_memory_back() {
    for (shape, way) in SHAPES
        .into_iter()
        .flat_map(|shape| ["expire", "delete", "drop"].map(|way| (shape, way)))
    {
        let mut master = Master::new(shape);
        let count = master.fill(&[7; 50], (way == "expire").then_some(5000));
        match way {
            "delete" => (0..count).for_each(|key| master.write(key, None, None).unwrap()),
            "drop" => master.log.drop_slots(SlotRange::ALL),
            _ => assert!(master.value(0).is_some()),
        }
        let usage = master.rest();
        assert_eq!(usage.keys, 0, "{way}");
        assert!(
            usage.disk_bytes.max(usage.used_bytes) <= 4 * shape.1 as u64,
            "{way}: {usage:?}"
        );
    }
}

#[test]
fn nothing_expires_while_its_slot_is_being_replayed() {
    let mut master = Master::new(SHAPES[0]);
    master.write(1, Some(b"stale"), Some(1)).unwrap();
    master.log.set_state(SlotRange::ALL, SlotState::Replaying);
    assert_eq!(master.rest().keys, 1);
    master.log.set_state(SlotRange::ALL, SlotState::Replayed);
    assert_eq!(master.rest().keys, 0);
}

#[test]
fn a_growth_limit_stops_only_growth() {
    let mut master = Master::new(SHAPES[0]);
    let count = master.fill(&[0; 50], None);
    master.log.set_growth_limit(Some(1000));
    assert_eq!(master.write(0, None, None), Ok(()));
    assert_eq!(master.write(1, Some(&[1; 50]), None), Ok(()));
    assert_eq!(
        master.write(count, Some(&[]), None),
        Err(AppendError::OutOfMemory)
    );
    master.log.set_growth_limit(None);
    assert_eq!(master.write(count, Some(&[]), None), Ok(()));
}

#[test]
fn slots_that_leave_make_no_room_for_growth() {
    let mut master = Master::new(SHAPES[0]);
    master.fill(&[0; 50], None);
    master.log.set_grown_bytes_max(master.log.grown_bytes());
    master
        .log
        .adopt(SlotRange::ALL, AssignmentId(2), SlotState::Owned);
    assert_eq!(master.rest().keys, 0);
    assert_eq!(
        master.write(0, Some(&[]), None),
        Err(AppendError::OutOfMemory)
    );
}

#[test]
fn tombstones_count_as_growth_while_their_slot_has_a_source() {
    let mut master = Master::new(SHAPES[0]);
    master.log.set_state(SlotRange::ALL, SlotState::Replayed);
    let count = master.fill(&[0; 200], None);
    for key in 0..count {
        assert_eq!(master.write(key, None, None), Ok(()));
        _ = master.write(count + key, Some(&[0; 200]), None);
        let usage = master.log.usage();
        // A new key's share of the index is not counted until it is written.
        assert!(usage.live_bytes <= usage.capacity_bytes + 50, "{usage:?}");
    }
}

#[test]
fn a_buffer_whose_replicas_are_lost_is_written_again() {
    let mut log = Master::new(SHAPES[0]).log;
    log.append(
        SLOT,
        &[Write {
            kind: Kind::String,
            expires_at_ms: None,
            key: b"k",
            value: b"v",
            ties: Ties::None,
            dates: Default::default(),
        }],
    )
    .unwrap();
    let appended = log.take_appended(usize::MAX).unwrap();
    log.mark_saved(appended.last_seq);
    log.rewrite(appended.buffer);
    while log.maintain(1, true) {}
    let revision = log.take_revision().unwrap();
    assert_eq!(
        (revision.removed, revision.added[0].length),
        (vec![appended.buffer], appended.range.len())
    );
}

#[test]
fn a_flood_of_writes_cannot_outrun_the_cleaning_of_the_disk() {
    let (mut master, mut rng) = (Master::new((64 << 20, 256 << 10)), Rng::with_seed(3));
    for number in 0..100_000 {
        master
            .write(rng.u32(..10_000), Some(&[0; 1000]), None)
            .unwrap();
        if number % 200 == 0 {
            master.poll();
            assert!(master.log.usage().disk_bytes < 15 << 20);
        }
    }
}

/// The backups copy a segment in the time in which clients would write five.
#[test]
fn a_flood_of_writes_cannot_outrun_the_copying_of_merges() {
    let (mut master, mut rng) = (Master::new((32 << 20, 64 << 10)), Rng::with_seed(3));
    let keys = 10_000;
    (0..keys).for_each(|key| master.write(key, Some(&[0; 1000]), None).unwrap());
    let (log, mut copying) = (&mut master.log, std::collections::VecDeque::new());
    let (mut copied, mut written) = (0, 0);
    for now_ms in 0..20_000 {
        let key = &rng.u32(..keys).to_le_bytes();
        let write = Write {
            kind: Kind::String,
            value: &[0; 1000],
            ..Write::tombstone(key)
        };
        written += u32::from(log.append(SLOT, &[write]).is_ok());
        log.maintain(now_ms / 10, true);
        while let Some(appended) = log.take_appended(usize::MAX) {
            log.mark_saved(appended.last_seq);
        }
        copying.extend(std::iter::from_fn(|| log.take_revision()));
        copied += if copying.is_empty() { 0 } else { 200 };
        let bytes = |it: &Revision| it.added.iter().map(|it| it.length).sum::<usize>();
        if let Some(revision) = copying.pop_front_if(|it| bytes(it) <= copied) {
            copied -= bytes(&revision);
            log.revision_done(revision.id);
        }
        let usage = log.usage();
        assert!(usage.disk_bytes <= usage.live_entry_bytes * 13 / 10);
    }
    assert!(written > 4000, "{written}");
}

/// The master asks for its slots to be handed on only if the replay says that memory has run out.
#[test]
fn a_replay_does_not_wait_for_room_that_no_cleaning_can_make() {
    let (mut master, mut source) = (Master::new(SHAPES[0]), Master::new(SHAPES[0]));
    let keys = master.fill(&[0; 700], None);
    // The index takes memory for each slot that is to come.
    for slot in 1..1000 {
        master.log.expect_entries(Slot::at(slot), 1);
    }
    assert!(master.log.usage().used_bytes as usize > master.config.memory_bytes);

    source.log.skip_past(master.log.last_seq());
    source.write(keys - 1, Some(b"smaller"), None).unwrap();
    let newer = source.log.take_appended(usize::MAX).unwrap();
    let entries = source.log.bytes(newer.buffer, newer.range).unwrap();
    let outcome = master.log.replay(entries, usize::MAX);
    assert_eq!(outcome, Err(ReplayError::OutOfMemory));
}
