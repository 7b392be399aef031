//! Replayed entries wait for their copies, and the cleaner does not wait for those (rule: copies-come-in-lots).

use scatterback_log::ReplayError;
use scatterback_log::{AppendError, Config, Kind, Log, Lot, Role, SlotState, Ties, Write, lots};
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, Slot, SlotRange};

const SEGMENT_BYTES: usize = 4096;

fn log_of(memory_bytes: usize, state: SlotState) -> Log {
    let mut log = Log::new(Config {
        memory_bytes,
        segment_bytes: SEGMENT_BYTES,
        hash_seed: [5, 6],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), state);
    log
}

fn set(log: &mut Log, slot: usize, key: u32, value: &[u8]) -> Result<(), AppendError> {
    let write = Write {
        kind: Kind::String,
        expires_at_ms: None,
        key: &key.to_le_bytes(),
        value,
        ties: Ties::None,
        dates: Default::default(),
    };
    for turn in 0..1000 {
        match log.append(Slot::at(slot), &[write]) {
            Err(AppendError::CleanerBehind) => _ = log.maintain(turn, true),
            outcome => return outcome.map(drop),
        }
    }
    Err(AppendError::CleanerBehind)
}

/// Returns the records that were not saved before.
fn save(log: &mut Log) -> Vec<u8> {
    let mut records = Vec::new();
    while let Some(appended) = log.take_appended(usize::MAX) {
        records.extend(log.bytes(appended.buffer, appended.range).unwrap());
        log.mark_saved(appended.last_seq);
    }
    records
}

/// It has replayed so many keys of 200 bytes into each of two slots, each of which is a lot.
fn heir_of(keys: [u32; 2]) -> Log {
    let mut source = log_of(8 << 20, SlotState::Owned);
    for (slot, count) in keys.into_iter().enumerate() {
        (0..count).for_each(|key| set(&mut source, slot, key, &[1; 200]).unwrap());
    }
    let (entries, mut heir) = (save(&mut source), log_of(1 << 20, SlotState::Replaying));
    let range = |first| SlotRange { first, last: first };
    let each = [0, 1].map(|it| (range(Slot::at(it)), Lot(it as u64)));
    lots::set(&mut heir, each.into());
    assert_eq!(heir.replay(&entries, usize::MAX), Ok(entries.len()));
    heir.set_state(SlotRange::ALL, SlotState::Replayed);
    heir
}

#[test]
fn a_full_heir_takes_overwrites_although_no_copy_is_ever_made() {
    let overwrite = || {
        let mut heir = heir_of([3600, 0]);
        assert_eq!(lots::copy(&mut heir, Lot(0), 2), None);
        (0..3600).try_for_each(|key| {
            save(&mut heir);
            set(&mut heir, 0, key * 7 % 3600, &[2; 200])
        })
    };
    assert_eq!(overwrite(), Ok(()));
    Mutant::activate(Some(Mutant::ReplayedGarbageWaits));
    assert_eq!(overwrite(), Err(AppendError::CleanerBehind));
}

#[test]
fn a_lot_offers_a_few_buffers_at_a_time_and_none_of_another() {
    let (mut heir, mut copied) = (heir_of([100, 100]), Vec::new());
    let awaited = loop {
        if let Some(awaited) = lots::copy(&mut heir, Lot(1), 2) {
            break awaited;
        }
        let parts = Vec::from_iter(std::iter::from_fn(|| heir.take_revision()));
        assert!((1..=2).contains(&parts.len()));
        for part in parts {
            assert_eq!((part.role, part.added.len()), (Role::PartOf(Lot(1)), 1));
            copied.extend(
                heir.bytes(part.added[0].buffer, 0..part.added[0].length)
                    .unwrap(),
            );
            heir.revision_done(part.id);
        }
    };
    let slots = scatterback_log::entries(&copied).map(|it| it.unwrap().slot);
    assert_eq!(Vec::from_iter(slots), [Slot::at(1); 100]);
    let last = heir.take_revision().unwrap();
    assert!(last.role == Role::Completes(Lot(1)) && awaited.contains(&last.id));
}

/// The other lot has ended first, with the revision that follows each replay.
#[test]
fn a_lot_that_has_lost_all_to_unsaved_writes_still_ends_with_a_revision() {
    let awaited = || {
        let mut heir = heir_of([0, 1]);
        let first = lots::copy(&mut heir, Lot(0), 2).unwrap();
        first.into_iter().for_each(|it| heir.revision_done(it));
        set(&mut heir, 1, 0, b"unsaved").unwrap();
        lots::copy(&mut heir, Lot(1), 2).unwrap().len()
    };
    assert_eq!(awaited(), 1);
    Mutant::activate(Some(Mutant::DiscardAwaitsNoWrite));
    assert_eq!(awaited(), 0);
}

/// Each buffer is left with one live key. Only copies and merges can make those buffers fewer.
#[test]
fn a_replay_of_far_more_than_the_memory_does_not_run_out_of_buffers() {
    let (mut source, mut heir) = (log_of(64 << 20, SlotState::Owned), heir_of([0, 0]));
    heir.set_state(SlotRange::ALL, SlotState::Replaying);
    for key in 1..3000 {
        set(&mut source, 0, key, b"kept").unwrap();
        (0..4).for_each(|_| set(&mut source, 0, 0, &[3; 950]).unwrap());
        while source.take_revision().is_some() {}
        let (entries, mut at) = (save(&mut source), 0);
        for turn in 0.. {
            match heir.replay(&entries[at..], usize::MAX) {
                Ok(bytes) if at + bytes == entries.len() => break,
                Ok(bytes) => at += bytes,
                Err(error) => assert!(error == ReplayError::CleanerBehind && turn < 10_000),
            }
            heir.maintain(u64::from(key) + turn, true);
            while let Some(revision) = heir.take_revision() {
                heir.revision_done(revision.id);
            }
        }
    }
    assert_eq!(heir.usage().keys, 3000);
}
