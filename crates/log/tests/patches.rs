//! What small changes cost the disk, once the cleaner has settled.

use scatterback_log::{Config, Kind, Log, SlotState, Write};
use scatterback_protocol::{AssignmentId, Slot, SlotRange};

/// Changes 20 bytes of random values of this size, in a log that is 87% full, and lets the cleaner have a
/// turn after so many writes. Returns the most bytes that one replica gets for each change in any stretch,
/// and the most that the disk holds for each live byte.
fn cost_of_changes(value_bytes: usize, writes_per_turn: usize) -> (usize, f64) {
    let (memory_bytes, segment_bytes, slot) = (16 << 20, 64 << 10, Slot::at(0));
    let mut log = Log::new(Config {
        memory_bytes,
        segment_bytes,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    log.may_patch = true;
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
