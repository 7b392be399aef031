//! The feed's changes in a replay.

use crate::patches::{log_of, replay};
use scatterback_log::feed::{self, Change, Item, with_change};
use scatterback_log::{Kind, Log, ReplayError, SlotState, Write};
use scatterback_protocol::feed::FeedSetting;
use scatterback_protocol::{LogId, Seq, Slot, SlotRange};

const KEYS: u32 = 3000;

fn fed_log(memory_bytes: usize, state: SlotState) -> Log {
    let (mut log, run, memory_percent) = (log_of(memory_bytes, state), 1, 25);
    (log.feed_mut()).follow(
        LogId(1),
        Some(FeedSetting {
            run,
            memory_percent,
        }),
    );
    log
}

/// For each change from the start on, whether it is still there.
fn read_all(log: &mut Log) -> Vec<bool> {
    log.set_state(SlotRange::ALL, SlotState::Owned);
    let (mut after, mut found) = (Seq(0), Vec::new());
    loop {
        let batch = feed::read(log, SlotRange::ALL, Some(after), 100, true).unwrap();
        found.extend(batch.places.iter().map(|&it| Item::at(log, it).is_some()));
        if std::mem::replace(&mut after, batch.position) == after {
            return found;
        }
    }
}

/// Gives each key a value of 1,000 bytes, and returns what the backups get.
fn write(log: &mut Log, keys: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut stored = Vec::new();
    for key in keys.map(u32::to_le_bytes) {
        let (value, mut change) = (&[7; 1000], Change::default());
        change.push(&[b"SET", &key, value]);
        let write = Write {
            kind: Kind::String,
            value,
            ..Write::tombstone(&key)
        };
        with_change(log, Some(&mut change), |it| {
            it.append(Slot::at(0), &[write])
        })
        .unwrap();
        save(log, &mut stored);
    }
    stored
}

fn save(log: &mut Log, stored: &mut Vec<u8>) {
    while let Some(appended) = log.take_appended(usize::MAX) {
        stored.extend(log.bytes(appended.buffer, appended.range).unwrap());
        log.mark_saved(appended.last_seq);
    }
}

#[test]
fn changes_that_are_made_during_a_replay_give_way_to_it_once_their_floor_is_saved() {
    let stored = write(&mut fed_log(64 << 20, SlotState::Owned), 0..KEYS);
    let mut heir = fed_log(4 << 20, SlotState::Replaying);
    heir.skip_past(Seq(1 << 20));
    write(&mut heir, KEYS..KEYS + 560);
    for _ in 0..2 {
        assert_eq!(
            replay(&mut heir, &stored, 4 << 20),
            Err(ReplayError::OutOfMemory)
        );
        heir.maintain(0, true);
    }
    save(&mut heir, &mut Vec::new());
    while heir.maintain(0, true) && heir.feed().bytes() > 0 {}
    replay(&mut heir, &stored, 4 << 20).unwrap();
    assert_eq!(heir.key_count(Slot::at(0)), u64::from(KEYS) + 560);
    assert_eq!(read_all(&mut heir), [false]);
}

#[test]
fn values_that_fit_are_replayed_although_their_changes_do_not_and_readers_are_told() {
    let (stored, slot) = (
        write(&mut fed_log(64 << 20, SlotState::Owned), 0..KEYS),
        Slot::at(0),
    );
    let mut roomy = fed_log(8 << 20, SlotState::Replaying);
    replay(&mut roomy, &stored, 8 << 20).unwrap();
    assert_eq!(read_all(&mut roomy), [true; KEYS as usize]);

    let mut tight = fed_log(4 << 20, SlotState::Replaying);
    replay(&mut tight, &stored, 4 << 20).unwrap();
    assert_eq!(tight.key_count(slot), u64::from(KEYS));
    let found = read_all(&mut tight);
    assert!(!found[0] && found[1..].iter().all(|&it| it), "{found:?}");

    // The next owner has room, but only what this one has kept.
    let (mut kept, mut next) = (Vec::new(), fed_log(8 << 20, SlotState::Replaying));
    assert_eq!(tight.export(slot, 0, usize::MAX, &mut kept), None);
    replay(&mut next, &kept, 8 << 20).unwrap();
    assert_eq!(read_all(&mut next), found);
}
