//! The log's interface, one behaviour at a time.

use scatterback_format::entry::Encoded;
use scatterback_log::{
    AppendError, Config, Kind, Log, ReplayError, SlotState, Ties, Write, whole_records,
};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange, checksum::checksum};
use std::collections::BTreeSet;

const SLOT: Slot = Slot::at(5);

fn log(memory_bytes: usize, segment_bytes: usize) -> Log {
    let mut log = Log::new(Config {
        memory_bytes,
        segment_bytes,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    log
}

fn set<'a>(key: &'a [u8], value: &'a [u8]) -> Write<'a> {
    Write {
        kind: Kind::String,
        expires_at_ms: None,
        key,
        value,
        ties: Ties::None,
        dates: Default::default(),
    }
}

/// Saves all that was appended, and returns it in pages of at most `bytes_max`.
fn save(log: &mut Log, bytes_max: usize) -> Vec<Vec<u8>> {
    let take = || {
        let appended = log.take_appended(bytes_max)?;
        let bytes = log.bytes(appended.buffer, appended.range).unwrap().to_vec();
        assert_eq!(whole_records(&bytes), (bytes.len(), appended.last_seq));
        assert!(!log.is_saved(appended.last_seq));
        log.mark_saved(appended.last_seq);
        assert!(log.is_saved(appended.last_seq));
        Some(bytes)
    };
    std::iter::from_fn(take).collect()
}

#[test]
fn records_leave_whole_and_replay_in_any_order() {
    let mut old = log(1 << 20, 4096);
    for round in 0..200u32 {
        let value = round.to_le_bytes();
        old.append(
            SLOT,
            &[set(b"a", b"first"), set(b"a", &value), set(b"b", &value)],
        )
        .unwrap();
    }
    let last = old.append(SLOT, &[Write::tombstone(b"b")]).unwrap();
    let pages = save(&mut old, 200);
    assert_eq!(old.unsaved_bytes(), 0);

    let mut new = log(1 << 20, 4096);
    new.adopt(SlotRange::ALL, AssignmentId(2), SlotState::Replaying);
    for page in pages.iter().rev() {
        assert_eq!(new.replay(page, usize::MAX), Ok(page.len()));
    }
    let a = new.get(SLOT, b"a").unwrap();
    assert_eq!(
        (a.value, a.assignment),
        (&199u32.to_le_bytes()[..], AssignmentId(2))
    );
    assert_eq!(
        new.get(SLOT, b"b").map(|b| (b.kind, b.seq)),
        Some((Kind::Tombstone, last))
    );
    assert_eq!(new.append(SLOT, &[set(b"c", b"")]), Ok(Seq(last.0 + 1)));

    assert_eq!(new.take_revision(), None);
    let awaited = new.finish_replay();
    let revision = new.take_revision().unwrap();
    assert_eq!(awaited, [revision.id]);
    let side = revision.added[0];
    let bytes = new.bytes(side.buffer, 0..side.length).unwrap();
    assert_eq!(
        (whole_records(bytes), checksum(bytes)),
        ((side.length, last), side.checksum)
    );
    new.revision_done(revision.id);
    assert_eq!(new.finish_replay(), []);
}

#[test]
fn a_scan_meets_every_key_once_while_the_index_grows() {
    let mut log = log(64 << 30, 8 << 20);
    let mut keys = (0u32..).map(u32::to_le_bytes);
    let mut add = |log: &mut Log, count| {
        for key in keys.by_ref().take(count) {
            log.append(SLOT, &[set(&key, &key)]).unwrap();
        }
    };
    add(&mut log, 20_000);
    let (mut seen, mut cursor) = (BTreeSet::new(), Some(0));
    while let Some(from) = cursor {
        cursor = log.scan(SLOT, from, 100, |entry| {
            assert!(seen.insert(entry.key.to_vec()))
        });
        add(&mut log, 100);
    }
    assert!((0..20_000u32).all(|key| seen.contains(&key.to_le_bytes()[..])));
    for key in (0..log.key_count(SLOT) as u32).map(u32::to_le_bytes) {
        assert_eq!(log.get(SLOT, &key).unwrap().value, key);
    }
}

#[test]
fn a_wrong_guess_at_a_slots_size_loses_no_key_and_little_memory() {
    let mut old = log(64 << 20, 1 << 20);
    let keys = || (0..20_000u32).map(u32::to_le_bytes);
    keys().for_each(|key| _ = old.append(SLOT, &[set(&key, &key)]).unwrap());
    let entries = save(&mut old, usize::MAX).concat();
    for guess in [1, 3000, 20_000, 100_000, u64::MAX] {
        let mut new = log(64 << 20, 1 << 20);
        new.expect_entries(SLOT, guess);
        assert_eq!(
            (new.slot_sizes(), new.scan(SLOT, 0, 1, |_| panic!())),
            (Vec::new(), None)
        );
        assert_eq!(new.replay(&entries, usize::MAX), Ok(entries.len()));
        assert!(keys().all(|key| new.get(SLOT, &key).is_some_and(|entry| entry.value == key)));
        let mut seen = 0;
        assert_eq!(
            (new.scan(SLOT, 0, usize::MAX, |_| seen += 1), seen),
            (None, 20_000)
        );
        assert!(
            new.usage().used_bytes
                < old.usage().used_bytes * if guess <= 20_000 { 11 } else { 60 } / 10
        );
    }
}

#[test]
fn pages_from_the_driver_change_nothing_and_stay_within_the_free_memory() {
    let mut old = log(64 << 20, 256 << 10);
    (0..5000u32).for_each(|key| {
        _ = old
            .append(SLOT, &[set(&key.to_le_bytes(), &[7; 1000])])
            .unwrap()
    });
    let pages = save(&mut old, 100_000);
    let replay = |has_worker: bool| {
        let (mut new, mut filled) = (log(6 << 20, 256 << 10), 0);
        for page in &pages {
            for order in new.order_pages(1 << 30).filter(|_| has_worker) {
                filled += order.bytes;
                new.page_pool(order.fill());
            }
            assert_eq!(new.replay(page, usize::MAX), Ok(page.len()));
        }
        assert!(
            filled <= 6 << 20 && (filled > 4 << 20) == has_worker,
            "{filled}"
        );
        new.finish_replay();
        let sides: Vec<_> = std::iter::from_fn(|| new.take_revision())
            .flat_map(|it| it.added)
            .collect();
        sides
            .iter()
            .map(|side| new.bytes(side.buffer, 0..side.length).unwrap().to_vec())
            .collect::<Vec<_>>()
    };
    assert!(replay(true) == replay(false));
}

#[test]
fn a_log_with_time_to_spare_has_room_for_a_replay() {
    let mut log = log(4 << 20, 4096);
    let mut rng = fastrand::Rng::with_seed(1);
    for number in 0..80_000u32 {
        let key = if number < 25_000 {
            number
        } else {
            rng.u32(..25_000)
        };
        log.append(SLOT, &[set(&key.to_le_bytes(), &[0; 100])])
            .unwrap();
        save(&mut log, usize::MAX);
        while log.maintain(number.into(), true) {}
        std::iter::from_fn(|| log.take_revision())
            .collect::<Vec<_>>()
            .iter()
            .for_each(|it| log.revision_done(it.id));
    }
    let (usage, memory) = (log.usage(), 4 << 20);
    assert!(
        memory - usage.used_bytes > (memory - usage.live_bytes) * 2 / 5,
        "{usage:?}"
    );
}

#[test]
fn a_full_log_refuses_only_growth() {
    let mut log = log(256 << 10, 4096);
    let refused = (0u32..).find_map(|key| {
        log.append(SLOT, &[set(&key.to_le_bytes(), &[0; 100])])
            .err()
    });
    assert_eq!(refused, Some(AppendError::OutOfMemory));
    assert_eq!(
        log.append(SLOT, &[set(&[0; 4], &[0; 101])]),
        Err(AppendError::OutOfMemory)
    );
    assert!(log.append(SLOT, &[set(&[0; 4], &[1; 100])]).is_ok());
    assert!(log.append(SLOT, &[Write::tombstone(&[0; 4])]).is_ok());
    assert_eq!(
        log.append(SLOT, &[set(b"k", &[0; 1025])]),
        Err(AppendError::TooLarge)
    );
}

#[test]
fn an_entry_of_a_later_builds_kind_is_neither_damage_nor_skipped() {
    const KIND_AT: usize = 10;
    let mut old = log(1 << 20, 4096);
    for key in [b"a", b"b", b"c"] {
        old.append(SLOT, &[set(key, b"value")]).unwrap();
    }
    let mut bytes = save(&mut old, 4096).concat();
    let entry_bytes = bytes.len() / 3;
    // The stored checksum is the CRC of all from the kind on, xored with fields that stay the same.
    let second = &mut bytes[entry_bytes..2 * entry_bytes];
    let crc_before = checksum(&second[KIND_AT..]);
    second[KIND_AT] = 200;
    let change = (crc_before ^ checksum(&second[KIND_AT..])).to_le_bytes();
    (0..4).for_each(|byte| second[byte] ^= change[byte]);

    assert_eq!(whole_records(&bytes), (bytes.len(), Seq(3)));
    let mut new = log(1 << 20, 4096);
    assert_eq!(new.replay(&bytes, usize::MAX), Ok(entry_bytes));
    let rest = &mut bytes[entry_bytes..];
    assert_eq!(new.replay(rest, usize::MAX), Err(ReplayError::UnknownKind));
    rest[KIND_AT] = 201;
    assert_eq!(new.replay(rest, usize::MAX), Err(ReplayError::Corrupt));
}

#[test]
fn what_a_live_source_drops_after_sending_it_contradicts_no_look_up() {
    let hidden = |rest: &[u8]| [&scatterback_log::hidden_tag(SLOT)[..], rest].concat();
    let (anchor, page, receipts) = (
        hidden(b"a\x64\0\0\0\0\0\0\0"),
        hidden(b"p\x64\x01"),
        hidden(b"rme"),
    );
    let deleted_page = hidden(b"p\x64\x00");
    let writes = [
        Write {
            kind: Kind::Anchor,
            ..set(&anchor, b"no such key")
        },
        Write {
            kind: Kind::Page,
            ..set(&page, b"dead")
        },
        Write {
            kind: Kind::Receipts,
            ..set(&receipts, b"old")
        },
        Write {
            expires_at_ms: Some(1),
            ..set(b"expired", b"value")
        },
        Write::tombstone(b"deleted"),
        Write::tombstone(&deleted_page),
    ];
    // The source has made the collection during a takeover of its own, and hands the slot on.
    let (mut source, mut heir) = (log(1 << 20, 4096), log(1 << 20, 4096));
    source.set_state(SlotRange::ALL, SlotState::Replaying);
    heir.adopt(SlotRange::ALL, AssignmentId(2), SlotState::Replaying);
    source.append(SLOT, &writes).unwrap();
    save(&mut source, usize::MAX);
    let mut chunk = Vec::new();
    assert_eq!(source.export(SLOT, 0, 100, &mut chunk), None);
    (1..100).for_each(|hour| _ = source.maintain(hour * 3_600_000, true));

    for Write { key, .. } in writes {
        let answer = source.export_key(SLOT, key);
        assert_eq!(
            answer.is_none(),
            key == deleted_page,
            "{}",
            key.escape_ascii()
        );
        heir.settle(SLOT, key, answer.map(|it| Encoded::checked(it).unwrap()));
    }
    assert_eq!(heir.replay(&chunk, usize::MAX), Ok(chunk.len()));
    assert!(!heir.take_contradiction());

    // A tombstone that hides a value which has been served is still noticed.
    source.append(SLOT, &[Write::tombstone(&page)]).unwrap();
    heir.replay(&save(&mut source, usize::MAX).concat(), usize::MAX)
        .unwrap();
    assert!(heir.take_contradiction());
}
