//! Dividing a dead master's slots among recovery masters, by bytes, entries and free memory.

use scatterback_protocol::NodeId;
use scatterback_protocol::segment::Size;
use std::cmp::Reverse;
use std::ops::Range;

/// A master takes in this much in 30 to 50 ms. More partitions than that only mean more, smaller
/// chunks.
const PARTITION_BYTES: u64 = 48 << 20;
/// On a slow machine that takes several times as long, so a small log is cut finer than that,
/// within these counts. Even the smallest master's requests are worth spreading. See
/// `journal/replay.md`.
const SMALL_PARTITION_BYTES: u64 = 12 << 20;
const SMALL_PARTITIONS_MIN: u128 = 4;
const SMALL_PARTITIONS_MAX: u128 = 8;
/// Indexing an entry takes about as long as receiving and copying this many bytes.
const ENTRY_COST_BYTES: u64 = 100;
/// If there are masters to spare, none gives up more than one part in this many of its free memory.
const MEMORY_SLACK: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub node: NodeId,
    pub free_bytes: u64,
}

/// Cuts `slots` into runs, at most one for each candidate, of whom there must be one at least.
pub fn divide(slots: &[Size], mut candidates: Vec<Candidate>) -> Vec<(Range<usize>, NodeId)> {
    let cost = |size: &Size| {
        u128::from(size.bytes) + u128::from(size.entries) * u128::from(ENTRY_COST_BYTES) + 1
    };
    let bytes = |run: &Range<usize>| {
        slots[run.clone()]
            .iter()
            .fold(0, |sum: u64, size| sum.saturating_add(size.bytes))
    };
    let (total_cost, total_bytes) = (
        slots.iter().map(cost).sum::<u128>(),
        bytes(&(0..slots.len())),
    );

    candidates.sort_by_key(|candidate| Reverse(candidate.free_bytes));
    let small = (total_cost / u128::from(SMALL_PARTITION_BYTES))
        .clamp(SMALL_PARTITIONS_MIN, SMALL_PARTITIONS_MAX);
    let for_speed = (total_cost / u128::from(PARTITION_BYTES)).max(small);
    let (mut count, mut room) = (0, 0);
    while count < candidates.len() && ((count as u128) < for_speed || room < total_bytes) {
        room = room.saturating_add(candidates[count].free_bytes / MEMORY_SLACK);
        count += 1;
    }
    candidates.truncate(count);

    // Shares are equal among those with plenty of memory, and follow free memory among the rest.
    let plenty = (total_bytes / count as u64).saturating_mul(MEMORY_SLACK);
    let weight = |candidate: &Candidate| u128::from(candidate.free_bytes.min(plenty)) + 1;
    let (mut weight_left, mut cost_left) =
        (candidates.iter().map(weight).sum::<u128>(), total_cost);
    let mut runs: Vec<Range<usize>> = Vec::new();
    for (place, candidate) in candidates.iter().enumerate() {
        let share = (cost_left as f64 * weight(candidate) as f64 / weight_left as f64) as u128;
        let start = runs.last().map_or(0, |run| run.end);
        let (mut end, mut taken) = (start, 0);
        // A slot goes where most of it falls, so a fat one ends up nearly alone.
        while end < slots.len()
            && (end == start || place + 1 == count || taken + cost(&slots[end]) / 2 < share)
        {
            taken += cost(&slots[end]);
            end += 1;
        }
        (weight_left, cost_left) = (weight_left - weight(candidate), cost_left - taken);
        runs.extend((end > start).then_some(start..end));
    }
    runs.sort_by_key(|run| Reverse(bytes(run)));
    runs.into_iter()
        .zip(candidates)
        .map(|(run, candidate)| (run, candidate.node))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// The megabytes that each candidate gets.
    fn shares(slot_mb: &[u64], free_mb: &[u64]) -> Vec<u64> {
        let slots: Vec<Size> = slot_mb
            .iter()
            .map(|mb| Size {
                bytes: mb * MB,
                entries: 0,
            })
            .collect();
        let candidates = (0..).zip(free_mb).map(|(node, mb)| Candidate {
            node: NodeId(node),
            free_bytes: mb * MB,
        });
        let parts = divide(&slots, candidates.collect());
        assert_eq!(
            parts.iter().map(|(run, _)| run.len()).sum::<usize>(),
            slots.len()
        );
        let mut shares = vec![0; free_mb.len()];
        parts
            .into_iter()
            .for_each(|(run, node)| shares[node.0 as usize] += slot_mb[run].iter().sum::<u64>());
        shares
    }

    #[test]
    fn masters_with_plenty_of_memory_get_equal_shares() {
        assert_eq!(shares(&[10; 40], &[9000, 2000, 3000, 4000]), [100; 4]);
    }

    #[test]
    fn a_larger_log_gets_more_recovery_masters() {
        let recovery_masters = |mb| {
            shares(&vec![1; mb], &[9000; 50])
                .iter()
                .filter(|&&share| share > 0)
                .count()
        };
        assert_eq!(
            [20, 80, 150, 400, 1000].map(recovery_masters),
            [4, 6, 8, 8, 19]
        );
    }

    #[test]
    fn a_full_master_gets_little() {
        let shares = shares(&[10; 40], &[1000, 40, 1000, 1000]);
        assert!(shares[1] <= 20, "{shares:?}");
    }

    #[test]
    fn a_fat_slot_goes_alone_to_the_emptiest_master() {
        assert_eq!(
            shares(&[10, 10, 900, 10, 10], &[5000, 5000, 6000, 5000])[2],
            900
        );
    }

    #[test]
    fn empty_slots_are_spread_too() {
        let candidates = (0..9)
            .map(|node| Candidate {
                node: NodeId(node),
                free_bytes: MB,
            })
            .collect();
        assert_eq!(divide(&[Size::default(); 100], candidates).len(), 4);
    }
}
