//! What a log owes to its next owner, and what a takeover may cost the log that makes it.

use scatterback_log::{
    AppendError, BufferId, Config, Kind, Log, ReplayError, SlotState, Ties, Write,
};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::BTreeMap;

const SLOT: Slot = Slot::at(0);

/// A master whose backups answer at once.
struct Master {
    log: Log,
    disk: BTreeMap<BufferId, Vec<u8>>,
    wall_ms: u64,
}

impl Master {
    fn new(memory_bytes: usize, segment_bytes: usize, state: SlotState) -> Master {
        let mut log = Log::new(Config {
            memory_bytes,
            segment_bytes,
            hash_seed: [3, 4],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), state);
        Master {
            log,
            disk: BTreeMap::new(),
            wall_ms: 0,
        }
    }

    fn poll(&mut self) {
        self.wall_ms += 1;
        let log = &mut self.log;
        log.maintain(self.wall_ms, true);
        while let Some(appended) = log.take_appended(usize::MAX) {
            let bytes = log.checked_bytes(appended.buffer, appended.range).unwrap();
            self.disk.entry(appended.buffer).or_default().extend(bytes);
            log.mark_saved(appended.last_seq);
        }
        while let Some(revision) = log.take_revision() {
            for side in revision.added {
                let bytes = log.bytes(side.buffer, 0..side.length).unwrap();
                self.disk.insert(side.buffer, bytes.to_vec());
            }
            self.disk.retain(|id, _| !revision.removed.contains(id));
            log.revision_done(revision.id);
        }
    }

    fn rest(&mut self) {
        (0..20_000).for_each(|_| self.poll());
    }

    fn append(&mut self, writes: &[Write]) -> Result<Seq, AppendError> {
        self.append_to(SLOT, writes)
    }

    fn append_to(&mut self, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
        for _ in 0..100_000 {
            match self.log.append(slot, writes) {
                Err(AppendError::CleanerBehind) => self.poll(),
                outcome => return outcome,
            }
        }
        panic!("the write is held for ever");
    }

    fn replay(&mut self, source: &Master) -> Result<(), ReplayError> {
        for mut bytes in source.disk.values().rev().map(Vec::as_slice) {
            while !bytes.is_empty() {
                match self.log.replay(bytes, usize::MAX) {
                    Err(ReplayError::CleanerBehind) => self.poll(),
                    consumed => bytes = &bytes[consumed?..],
                }
            }
        }
        Ok(())
    }
}

fn string<'a>(key: &'a [u8], value: &'a [u8]) -> Write<'a> {
    Write {
        kind: Kind::String,
        expires_at_ms: None,
        key,
        value,
        ties: Ties::None,
        dates: Default::default(),
    }
}

/// A master with 32 MiB in one slot, all of it saved.
fn large_master() -> Master {
    let mut master = Master::new(64 << 20, 1 << 20, SlotState::Owned);
    for key in 0..512u32 {
        (master.append(&[string(&key.to_le_bytes(), &[0; 64 << 10])])).unwrap();
    }
    master.poll();
    master
}

#[test]
fn a_slot_that_fills_its_master_fits_another_whatever_was_deleted_from_it() {
    let mut master = Master::new(8 << 20, 16 << 10, SlotState::Owned);
    let (mut keys, mut deleted) = (0u64, 0u32);
    // The tombstones are garbage of just under a fifth, spread evenly among the values.
    while (master.append(&[string(&keys.to_le_bytes(), &[0; 1000])])).is_ok() {
        keys += 1;
        let mut bytes = 0;
        while bytes < 170 {
            deleted += 1;
            let key = deleted.to_le_bytes();
            bytes += Write::tombstone(&key).encoded_bytes();
            master.append(&[Write::tombstone(&key)]).unwrap();
        }
        (0..10).for_each(|_| master.poll());
    }
    master.rest();
    assert!(master.log.usage().live_bytes > 7 << 20);

    let mut heir = Master::new(8 << 20, 16 << 10, SlotState::Replaying);
    assert_eq!(heir.replay(&master), Ok(()));
    assert_eq!(heir.log.key_count(SLOT), keys);
}

/// The limit on growth lets two masters fill half of their memory, since a third is empty.
#[test]
fn two_masters_fit_the_room_that_is_kept_for_them_whatever_was_deleted_from_their_slots() {
    let mut heir = Master::new(8 << 20, 16 << 10, SlotState::Replaying);
    let (room, mut keys) = (heir.log.usage().capacity_bytes / 2, 0u64);
    for first in [0, 64] {
        let mut master = Master::new(8 << 20, 16 << 10, SlotState::Owned);
        master.log.set_growth_limit(Some(room));
        // The tombstones are garbage of just under a fifth, spread evenly among values and slots.
        for slot in (first..first + 64).cycle().map(Slot::at) {
            let key = keys.to_le_bytes();
            if master.append_to(slot, &[string(&key, &[0; 1000])]).is_err() {
                break;
            }
            keys += 1;
            let mut bytes = 0;
            while bytes < 170 {
                let key = (keys as u32 * 170 + bytes).to_le_bytes();
                bytes += Write::tombstone(&key).encoded_bytes() as u32;
                master.append_to(slot, &[Write::tombstone(&key)]).unwrap();
            }
            (0..10).for_each(|_| master.poll());
        }
        master.rest();
        assert!(master.log.usage().live_bytes > room / 20 * 19);
        assert_eq!(heir.replay(&master), Ok(()));
    }
    assert_eq!(heir.log.usage().keys, keys);
}

#[test]
fn slots_that_go_home_uncopied_are_freed_a_little_in_each_turn() {
    let mut heir = Master::new(64 << 20, 1 << 20, SlotState::Replaying);
    heir.replay(&large_master()).unwrap();
    heir.log.drop_slots(SlotRange::ALL);
    scatterback_log::lots::discard_once_dropped(&mut heir.log);
    let mut used = heir.log.usage().used_bytes;
    assert!(used > 32 << 20);
    for _ in 0..1000 {
        heir.poll();
        let freed = used - heir.log.usage().used_bytes;
        assert!(freed <= 5 << 20, "one turn freed {freed} bytes");
        used -= freed;
    }
    assert_eq!((used, heir.disk.len()), (0, 0));
}

#[test]
fn a_log_that_has_ended_is_freed_a_little_in_each_turn() {
    let mut remains = large_master().log.into_remains();
    let turns = (0..100).take_while(|_| remains.free_some()).count();
    assert!((6..=9).contains(&turns), "it took {turns} turns");
}

#[test]
fn keys_from_a_log_with_larger_segments_can_be_given_an_expiry_and_deleted() {
    let (long_key, long_value) = ([1; 20_000], [2; 100_000]);
    let large = [string(&long_key, b"short"), string(b"short", &long_value)];
    let mut master = Master::new(64 << 20, 1 << 20, SlotState::Owned);
    master.append(&large).unwrap();
    master.poll();
    let mut heir = Master::new(8 << 20, 4 << 10, SlotState::Owned);
    heir.replay(&master).unwrap();
    heir.log.finish_replay();
    heir.poll();

    let receipt = string(b"receipt", b"done");
    for write in [
        string(b"short", &[2; 100_001]),
        string(b"new", &long_value),
        string(&long_key[1..], b""),
    ] {
        assert_eq!(heir.append(&[write, receipt]), Err(AppendError::TooLarge));
    }
    for write in large {
        let expires_at_ms = Some(1_000_000);
        let expiring = Write {
            expires_at_ms,
            ..write
        };
        heir.append(&[expiring, receipt]).unwrap();
        heir.rest();
        let entry = heir.log.get(SLOT, write.key).unwrap();
        assert_eq!(
            (entry.value, entry.expires_at_ms),
            (write.value, expires_at_ms)
        );
        assert_eq!(heir.log.get(SLOT, b"receipt").unwrap().value, b"done");
    }
    let mut next = Master::new(8 << 20, 4 << 10, SlotState::Owned);
    next.replay(&heir).unwrap();
    assert_eq!(next.log.usage().keys_expiring, 2);
    for write in large {
        next.append(&[Write::tombstone(write.key), receipt])
            .unwrap();
    }
    assert_eq!(next.log.key_count(SLOT), 1);
    heir.wall_ms = 2_000_000;
    heir.rest();
    assert_eq!(heir.log.key_count(SLOT), 1);
}
