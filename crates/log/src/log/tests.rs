//! Every way to an entry notices damage to it. The tests that need no access to the log's memory
//! are in the crate's `tests` directory.

use super::*;
use crate::store::damage::tests::assert_stops;
use crate::whole_records;
use scatterback_format::entry::SEQ_MAX;

const VICTIM: Write = Write {
    kind: Kind::Collection,
    expires_at_ms: Some(1 << 20),
    key: b"victim",
    value: b"precious",
    ties: crate::Ties::None,
    dates: crate::EntryDates::NONE,
};
const FIRST_BUFFER: BufferId = BufferId(1);

fn slot() -> Slot {
    Slot::at(5)
}

fn set(log: &mut Log, key: &[u8]) {
    let write = Write { key, ..VICTIM };
    log.append(slot(), &[write]).unwrap();
    while let Some(appended) = log.take_appended(usize::MAX) {
        log.mark_saved(appended.last_seq);
    }
}

/// A log whose first entry, the victim, has this bit flipped. Live and dead entries follow it.
fn damaged_log(bit: usize) -> Log {
    let mut log = Log::new(Config {
        memory_bytes: 1 << 20,
        segment_bytes: 4 << 10,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    for key in [VICTIM.key, b"garbage", b"garbage", b"neighbour"] {
        set(&mut log, key);
    }
    let buffer = log.store.buffers().find(FIRST_BUFFER).unwrap();
    log.store.buffers_mut()[buffer].flip(bit);
    log
}

/// Flips each bit of the victim in turn, and demands that `action` stops the process.
fn each_flip_stops(action: fn(&mut Log)) {
    for bit in 0..VICTIM.encoded_bytes() * 8 {
        let mut log = damaged_log(bit);
        assert_stops(bit, || action(&mut log));
    }
}

fn merge_first_buffer(log: &mut Log) {
    log.rewrite(FIRST_BUFFER);
    while log.maintain(1, false) {}
}

#[test]
fn a_damaged_entry_is_neither_read_nor_taken_for_absent() {
    each_flip_stops(|log| _ = log.get(slot(), VICTIM.key));
    each_flip_stops(|log| _ = log.get_saved(slot(), VICTIM.key, &mut 0));
    each_flip_stops(|log| _ = log.scan(slot(), 0, usize::MAX, |_| ()));
}

#[test]
fn a_damaged_entry_does_not_leave_the_master() {
    each_flip_stops(|log| _ = log.export(slot(), 0, usize::MAX, &mut Vec::new()));
    each_flip_stops(|log| _ = log.export_key(slot(), VICTIM.key));
    each_flip_stops(|log| _ = log.checked_bytes(FIRST_BUFFER, 0..VICTIM.encoded_bytes()));
}

#[test]
fn a_merge_neither_copies_nor_drops_a_damaged_entry() {
    each_flip_stops(merge_first_buffer);
}

/// An overwrite does not read the old value, and so books it by a header that may be wrong.
#[test]
fn overwriting_a_damaged_entry_does_not_cost_its_neighbours() {
    each_flip_stops(|log| {
        set(log, VICTIM.key);
        merge_first_buffer(log);
    });
}

#[test]
fn a_replayed_entry_does_not_win_over_a_damaged_one() {
    each_flip_stops(|log| {
        let mut newer = vec![0; VICTIM.encoded_bytes()];
        VICTIM.encode(slot(), AssignmentId(1), SEQ_MAX, true, &mut newer);
        assert_eq!(whole_records(&newer).0, newer.len());
        _ = log.replay(&newer, usize::MAX);
    });
}

/// A move asks this for each pull, so its cost must not grow with the unsaved records.
#[test]
fn the_unsaved_records_are_not_read_to_tell_which_slots_they_are_in() {
    let only = |index| SlotRange {
        first: Slot::at(index),
        last: Slot::at(index),
    };
    for bit in 0..VICTIM.encoded_bytes() * 8 {
        let mut log = Log::new(crate::fixture::SMALL);
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        assert!(!log.has_unsaved(SlotRange::ALL));
        let first = log.append(slot(), &[VICTIM]).unwrap();
        log.take_appended(usize::MAX);
        log.append(Slot::at(7), &[VICTIM]).unwrap();
        let buffer = log.store.buffers().find(FIRST_BUFFER).unwrap();
        log.store.buffers_mut()[buffer].flip(bit);
        let unsaved = |log: &Log| [5, 6, 7].map(|index| log.has_unsaved(only(index)));
        assert_eq!(unsaved(&log), [true, false, true]);
        log.mark_saved(first);
        assert_eq!(unsaved(&log), [false, false, true]);
    }
}

/// Its first buffer has the whole entry of a key whose last write is a patch, which is not saved.
fn patched_log() -> Log {
    let mut log = Log::new(Config {
        memory_bytes: 1 << 20,
        segment_bytes: 4 << 10,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    log.may_patch = true;
    let write = Write {
        value: &[7; 500],
        ..VICTIM
    };
    log.append(slot(), &[write]).unwrap();
    set(&mut log, b"neighbour");
    log.rewrite(FIRST_BUFFER);
    log.append(slot(), &[write]).unwrap();
    assert!(log.unsaved_bytes() < 50 && log.is_unsaved(slot(), VICTIM.key));
    log
}

#[test]
fn a_damaged_chain_unpins_nothing() {
    for bit in 0..13 * 8 {
        let mut log = patched_log();
        let composite = log.store.locate(slot(), VICTIM.key).unwrap();
        let (buffer, start) = (
            log.store.buffers().unpack(composite).0,
            log.store.entry(composite).len(),
        );
        log.store.buffers_mut()[buffer].flip(start * 8 + bit);
        assert_stops(bit, || set(&mut log, VICTIM.key));
    }
}

#[test]
fn a_composite_is_folded_only_once_it_is_saved() {
    let mut log = patched_log();
    merge_first_buffer(&mut log);
    assert_eq!(log.take_revision(), None);
    set(&mut log, b"other");
    merge_first_buffer(&mut log);
    assert!(log.take_revision().unwrap().added[0].length > 500);
}

#[test]
fn a_read_of_part_of_a_long_string_checks_all_that_it_may_use() {
    let write = Write {
        kind: Kind::String,
        value: &[7; 20_000],
        ties: crate::Ties::Listed(b"ties"),
        ..VICTIM
    };
    let (end, part) = (write.encoded_bytes(), 10_200..10_210);
    let start = end - write.ties.encoded_bytes() - write.value.len();
    let used = (0..start)
        .chain(start + part.start..start + part.end)
        .chain(start + 20_000..end);
    for bit in used.flat_map(|byte| 8 * byte..8 * byte + 8) {
        let mut log = Log::new(Config {
            memory_bytes: 1 << 20,
            segment_bytes: 128 << 10,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
        log.append(slot(), &[write]).unwrap();
        let checked = |log: &Log| log.get_part(slot(), VICTIM.key, part.clone()).unwrap().1;
        assert!(checked(&log) > end && checked(&log) <= 4096);
        let buffer = log.store.buffers().find(FIRST_BUFFER).unwrap();
        log.store.buffers_mut()[buffer].flip(bit);
        assert_stops(bit, || _ = checked(&log));
    }
}

#[test]
fn a_long_string_is_not_taken_for_damaged_when_its_number_comes_again() {
    let mut log = Log::new(Config {
        memory_bytes: 1 << 20,
        segment_bytes: 128 << 10,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    let long = |value| Write {
        kind: Kind::String,
        key: b"long",
        value,
        ..VICTIM
    };
    let first_byte = |log: &Log| log.get_part(slot(), b"long", 0..1).unwrap().0.value[0];
    log.append(slot(), &[long(&[7; 20_000]), VICTIM]).unwrap();
    set(&mut log, b"other");
    assert_eq!(first_byte(&log), 7);
    // The copy is a record by itself.
    merge_first_buffer(&mut log);
    assert_eq!(first_byte(&log), 7);

    let seq = log.append(slot(), &[long(&[8; 20_000])]).unwrap();
    assert_eq!(first_byte(&log), 8);
    Prefix::roll_back(&mut log, &[(SlotRange::ALL, AssignmentId(1))]);
    let of_heir = long(&[9; 20_000]);
    let mut bytes = vec![0; of_heir.encoded_bytes()];
    of_heir.encode(slot(), AssignmentId(2), seq, true, &mut bytes);
    log.replay(&bytes, usize::MAX).unwrap();
    assert_eq!(first_byte(&log), 9);
}

#[test]
fn a_collection_that_was_made_during_a_takeover_does_not_expire_once_it_is_handed_over() {
    for is_handed_over in [false, true] {
        let mut log = Log::new(Config {
            memory_bytes: 1 << 20,
            segment_bytes: 4 << 10,
            hash_seed: [1, 2],
        });
        log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Replaying);
        let (kind, value) = (Kind::Root, &log.new_collection_id(slot()).0.to_le_bytes());
        let seq = log
            .append(
                slot(),
                &[Write {
                    kind,
                    value,
                    ..VICTIM
                }],
            )
            .unwrap();
        log.take_appended(usize::MAX);
        log.mark_saved(seq);
        if is_handed_over {
            log.hand_over(SlotRange::ALL, AssignmentId(1));
        }
        (0..100).for_each(|turn| _ = log.maintain((2 << 20) + turn * 1000, true));
        assert_eq!(log.last_seq() == seq, is_handed_over);
    }
}
