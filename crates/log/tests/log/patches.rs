//! What small changes cost the disk, once the cleaner has settled, and what they cost a replay.

use scatterback_format::entry::Encoded;
use scatterback_log::{Config, Kind, Log, ReplayError, SlotState, Write};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};

/// Changes 20 bytes of random values of this size, in a log that is 87% full, and lets the cleaner have a
/// turn after so many writes. Returns the most bytes that one replica gets for each change in any stretch,
/// and the most that the disk holds for each live byte.
fn cost_of_changes(value_bytes: usize, writes_per_turn: usize) -> (usize, f64) {
    let (memory_bytes, slot) = (16 << 20, Slot::at(0));
    let mut log = log_of(memory_bytes, SlotState::Owned);
    let (keys, mut rng) = (
        memory_bytes * 87 / 100 / (value_bytes + 48),
        fastrand::Rng::with_seed(1),
    );
    let (stretch, mut written, mut most, mut longest) = (10_000, 0, 0, 0.0f64);
    for step in 0..keys + 20 * stretch {
        let key = format!("{:014}", if step < keys { step } else { rng.usize(..keys) });
        let old = log.get(slot, key.as_bytes());
        let mut value = old.map_or(vec![0; value_bytes], |it| it.value.to_vec());
        let at = rng.usize(..value_bytes - 20);
        rng.fill(&mut value[at..at + 20]);
        let write = Write {
            kind: Kind::String,
            value: &value,
            ..Write::tombstone(key.as_bytes())
        };
        let mut is_appended = false;
        while !is_appended {
            is_appended = log.append(slot, &[write]).is_ok();
            while let Some(appended) = log.take_appended(usize::MAX) {
                written += appended.range.len();
                log.mark_saved(appended.last_seq);
            }
            if !is_appended || step % writes_per_turn == 0 {
                log.maintain(step as u64 / 4, true);
            }
            while let Some(revision) = log.take_revision() {
                written += revision.added.iter().map(|it| it.length).sum::<usize>();
                log.revision_done(revision.id);
            }
        }
        let usage = log.usage();
        longest = longest.max(usage.disk_bytes as f64 / usage.live_entry_bytes as f64);
        if step % stretch == 0 {
            let is_settled = step > keys + 10 * stretch;
            most = most.max(usize::from(is_settled) * std::mem::take(&mut written) / stretch);
        }
    }
    (most, longest)
}

#[test]
fn a_change_costs_the_disk_the_same_in_a_value_of_any_size_and_at_any_time() {
    for (value_bytes, writes_per_turn, longest_max) in
        [(900, 1, 1.25), (4000, 1, 1.25), (2000, 500, 1.35)]
    {
        let (bytes, longest) = cost_of_changes(value_bytes, writes_per_turn);
        println!("{value_bytes} bytes: {bytes} for each change, and {longest:.2} on disk");
        assert!(bytes < 600 && longest < longest_max);
    }
}

pub fn log_of(memory_bytes: usize, state: SlotState) -> Log {
    let mut log = Log::new(Config {
        memory_bytes,
        segment_bytes: 64 << 10,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), state);
    log.may_patch = true;
    log
}

/// The entries of 3,500 values of 1,000 bytes, and then those of four changes to each.
fn bases_and_patches() -> [Vec<u8>; 2] {
    let (mut log, mut stored) = (log_of(64 << 20, SlotState::Owned), [Vec::new(), Vec::new()]);
    for (version, key) in (0..5).flat_map(|version| (0..3500u32).map(move |key| (version, key))) {
        let (key, mut value) = (key.to_le_bytes(), [0; 1000]);
        value[..60].fill(version);
        let write = Write {
            kind: Kind::String,
            value: &value,
            ..Write::tombstone(&key)
        };
        log.append(Slot::at(0), &[write]).unwrap();
        while let Some(appended) = log.take_appended(usize::MAX) {
            stored[usize::from(version > 0)]
                .extend(log.bytes(appended.buffer, appended.range).unwrap());
            log.mark_saved(appended.last_seq);
        }
    }
    stored
}

/// Replays and applies all, within the log's memory. Returns how much of that is used in the end.
pub fn replay(
    log: &mut Log,
    mut entries: &[u8],
    memory_bytes: usize,
) -> Result<usize, ReplayError> {
    for wall_ms in 0..100_000 {
        let is_done = match entries {
            [] => log.apply_patches(&mut 4096),
            _ => log
                .replay(entries, 4096)
                .map(|it| entries = &entries[it..])
                .map(|()| false),
        };
        let used_bytes = log.usage().used_bytes as usize;
        assert!(used_bytes <= memory_bytes);
        if is_done != Err(ReplayError::CleanerBehind) && is_done? {
            return Ok(used_bytes);
        }
        log.maintain(wall_ms, true);
        while let Some(revision) = log.take_revision() {
            log.revision_done(revision.id);
        }
    }
    panic!(
        "the replay is stuck with {} bytes to go: {:?}",
        entries.len(),
        log.usage()
    );
}

#[test]
fn patches_that_wait_for_their_bases_count_as_memory() {
    let [_, patches] = bases_and_patches();
    let mut log = log_of(4 << 20, SlotState::Replaying);
    assert!(replay(&mut log, &patches, 4 << 20).unwrap() > patches.len());
    log.drop_slots(SlotRange::ALL);
    assert_eq!(
        log.usage().used_bytes,
        log_of(4 << 20, SlotState::Replaying).usage().used_bytes
    );
    let small = replay(
        &mut log_of(1 << 20, SlotState::Replaying),
        &patches,
        1 << 20,
    );
    assert_eq!(small, Err(ReplayError::OutOfMemory));
}

#[test]
fn values_that_fit_are_replayed_in_any_order_although_their_patches_would_not_fit_beside_them() {
    let [bases, patches] = bases_and_patches();
    assert!(bases.len() + patches.len() > 4 << 20);
    for entries in [[&bases[..], &patches], [&patches, &bases]] {
        let mut log = log_of(4 << 20, SlotState::Replaying);
        replay(&mut log, &entries.concat(), 4 << 20).unwrap();
        for key in 0..3500u32 {
            assert_eq!(
                log.get(Slot::at(0), &key.to_le_bytes()).unwrap().value[0],
                4
            );
        }
    }
}

fn walk(mut bytes: &[u8]) -> impl Iterator<Item = Encoded<'_>> {
    std::iter::from_fn(move || {
        Encoded::parse(bytes)
            .ok()
            .inspect(|it| bytes = &bytes[it.len()..])
    })
}

#[test]
fn a_look_up_gets_its_patches_applied_although_memory_has_run_out() {
    let [bases, patches] = bases_and_patches();
    let mut log = log_of(1 << 20, SlotState::Replaying);
    assert_eq!(
        replay(&mut log, &bases, 1 << 20),
        Err(ReplayError::OutOfMemory)
    );
    let (slot, base) = (Slot::at(0), walk(&bases).last().unwrap());
    let own = walk(&patches).filter(|it| it.key() == base.key());
    log.hold_found(&Vec::from_iter(own.map(|it| it.bytes())).concat());
    log.settle(slot, base.key(), Some(base));
    let settled = log.settled((slot, base.key()), None, Seq(u64::MAX));
    assert_eq!(settled.ok().flatten().unwrap().value[0], 4);
}
