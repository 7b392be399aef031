//! Dividing a dead master's slots among recovery masters, by bytes, entries and free memory.
//!
//! Each recovery master usually gets one run of slots, and the runs take equally long to replay. If
//! memory is too short for that, the slots are packed one by one.

use scatterback_protocol::NodeId;
use scatterback_protocol::segment::Size;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

/// A master replays this much in a fraction of a second, for which hardly anybody waits. But each
/// recovery master has to ask every backup for its directories, and for that clients do wait.
const PARTITION_BYTES: u64 = 160 << 20;
/// On a slow machine the replay takes several times as long, so a small log is cut finer than that,
/// within these counts. Even the smallest master's requests are worth spreading. See
/// `journal/on-demand.md`.
const SMALL_PARTITION_BYTES: u64 = 24 << 20;
const SMALL_PARTITIONS_MIN: u128 = 4;
const SMALL_PARTITIONS_MAX: u128 = 8;
/// Clients that rewrite large values are held up by how fast one master can save them. Such a log
/// has small directories, and is cut finer still.
const LARGE_ENTRY_BYTES: u64 = 8 << 10;
const LARGE_ENTRY_PARTITIONS_MAX: u128 = 32;
/// Indexing an entry takes about as long as receiving and copying this many bytes.
const ENTRY_COST_BYTES: u64 = 100;
/// If there are masters to spare, none gives up more than one part in this many of its free memory.
const MEMORY_SLACK: u64 = 4;
/// When slots are packed, so many of the largest are placed before the others.
const LARGE_SLOTS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub node: NodeId,
    pub free_bytes: u64,
}

/// Ranges of places in a list of slots, and who gets them. A node may get several.
pub type Runs = Vec<(Range<usize>, NodeId)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    All,
    /// Some recovery masters can hold their shares. The slots that fit nowhere are with one other.
    Some,
    None,
}

/// Gives each slot to one of the candidates, of whom there must be one at least.
pub fn divide(slots: &[Size], mut candidates: Vec<Candidate>) -> (Runs, Fit) {
    candidates.sort_by_key(|candidate| Reverse(candidate.free_bytes));
    let needs: Vec<u64> = slots.iter().map(|size| size.memory_bytes()).collect();
    let runs = equal_runs(slots, candidates.clone());
    let fits = |((run, _), candidate): (&(Range<usize>, NodeId), &Candidate)| {
        has_margin(sum(&needs[run.clone()]), candidate.free_bytes)
    };
    if runs.iter().zip(&candidates).all(fits) {
        return (runs, Fit::All);
    }
    let attempts = [
        (12, Choice::Emptiest),
        (15, Choice::Emptiest),
        (16, Choice::Emptiest),
        (16, Choice::Tightest),
    ];
    let room = |sixteenths: u128| -> Vec<u64> {
        let room = |it: &Candidate| (u128::from(it.free_bytes) * sixteenths / 16) as u64;
        candidates.iter().map(room).collect()
    };
    let whole = attempts.into_iter().find_map(|(sixteenths, choice)| {
        let owners = pack(&needs, room(sixteenths), choice);
        owners.into_iter().collect::<Option<Vec<usize>>>()
    });
    if let Some(owners) = whole {
        return (runs_of(&owners, &candidates), Fit::All);
    }
    // A master cannot finish any of its slots once it is out of memory. So those that fit nowhere
    // all go to the candidate that has least to offer, and wait there to be handed on.
    let (mut room, last) = (room(16), candidates.len() - 1);
    room.truncate(last);
    let owners = pack(&needs, room, Choice::Tightest);
    let is_saved = |(owner, &need): (&Option<usize>, &u64)| owner.is_some() && need > 0;
    let fit = match owners.iter().zip(&needs).any(is_saved) {
        true => Fit::Some,
        false => Fit::None,
    };
    let owners: Vec<usize> = owners.iter().map(|it| it.unwrap_or(last)).collect();
    (runs_of(&owners, &candidates), fit)
}

/// Whether a master can take so much, and still have room for its own clients.
pub fn has_margin(bytes: u64, free_bytes: u64) -> bool {
    bytes <= free_bytes / 4 * 3
}

/// Among how many masters a log of this size is best divided.
pub fn runs_wanted(total: Size) -> usize {
    let most = match total.bytes.checked_div(total.entries) {
        Some(LARGE_ENTRY_BYTES..) => LARGE_ENTRY_PARTITIONS_MAX,
        _ => SMALL_PARTITIONS_MAX,
    };
    let parts = |bytes: u64| cost(&total) / u128::from(bytes);
    let small = parts(SMALL_PARTITION_BYTES).clamp(SMALL_PARTITIONS_MIN, most);
    parts(PARTITION_BYTES).max(small) as usize
}

/// Whether a run is worth cutting in two, in a log that is to have so many. At twice its due, a log whose runs have
/// grown alike would be left with half as many.
pub fn is_too_heavy(run: Size, total: Size, runs: usize) -> bool {
    cost(&run) > (3 * cost(&total) / (2 * runs as u128)).max(SMALL_PARTITION_BYTES.into())
}

/// How long a replay takes, as a number of bytes.
fn cost(size: &Size) -> u128 {
    u128::from(size.bytes) + u128::from(size.entries) * u128::from(ENTRY_COST_BYTES) + 1
}

/// Which of the candidates that have room for a slot gets it.
#[derive(Clone, Copy)]
enum Choice {
    Emptiest,
    Tightest,
}

/// Returns for each slot its candidate's place in `room`, or None if none has room left for it. The
/// large slots go first. The others follow their neighbours while they can, to keep the map small.
fn pack(needs: &[u64], room: Vec<u64>, choice: Choice) -> Vec<Option<usize>> {
    let mut order: Vec<usize> = (0..needs.len()).collect();
    order.sort_by_key(|&slot| Reverse(needs[slot]));
    let filled = needs.iter().filter(|&&need| need > 0).count();
    let large = filled.min(LARGE_SLOTS);
    order[large..].sort_unstable();

    let mut by_room: BTreeSet<(u64, usize)> = room.iter().copied().zip(0..).collect();
    let (mut room, mut owners) = (room, vec![None; needs.len()]);
    for (rank, slot) in order.into_iter().enumerate() {
        let need = needs[slot];
        let neighbour = slot.checked_sub(1).and_then(|before| owners[before]);
        let neighbour = neighbour.filter(|&owner: &usize| rank >= large && room[owner] >= need);
        let mut roomy = by_room.range((need, 0)..).map(|&(_, owner)| owner);
        owners[slot] = neighbour.or_else(|| match choice {
            Choice::Emptiest => roomy.next_back(),
            Choice::Tightest => roomy.next(),
        });
        if let Some(owner) = owners[slot] {
            by_room.remove(&(room[owner], owner));
            room[owner] -= need;
            by_room.insert((room[owner], owner));
        }
    }
    owners
}

fn runs_of(owners: &[usize], candidates: &[Candidate]) -> Runs {
    let mut end = 0;
    let run = |stretch: &[usize]| {
        end += stretch.len();
        (end - stretch.len()..end, candidates[stretch[0]].node)
    };
    owners.chunk_by(usize::eq).map(run).collect()
}

fn sum(needs: &[u64]) -> u64 {
    needs.iter().copied().fold(0, u64::saturating_add)
}

/// Cuts `slots` into at most one run for each candidate. Both the candidates and the runs have the
/// largest first.
fn equal_runs(slots: &[Size], mut candidates: Vec<Candidate>) -> Runs {
    let bytes = |run: &Range<usize>| {
        slots[run.clone()]
            .iter()
            .fold(0, |sum: u64, size| sum.saturating_add(size.bytes))
    };
    let (total_cost, total_bytes) = (
        slots.iter().map(cost).sum::<u128>(),
        bytes(&(0..slots.len())),
    );

    let mut total = Size::default();
    slots.iter().for_each(|&size| total += size);
    let for_speed = runs_wanted(total);
    let (mut count, mut room) = (0, 0);
    while count < candidates.len() && (count < for_speed || room < total_bytes) {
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
    use scatterback_protocol::health::Health;
    use scatterback_protocol::room::{self, SLOTS_REPORTED};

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
        let (parts, _) = divide(&slots, candidates.collect());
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
            [20, 160, 300, 1000, 3000].map(recovery_masters),
            [4, 6, 8, 8, 17]
        );
    }

    #[test]
    fn a_log_of_large_values_gets_more_still() {
        let recovery_masters = |entries| {
            let candidates = (0..50).map(|node| Candidate {
                node: NodeId(node),
                free_bytes: 9000 * MB,
            });
            let slots = [Size { bytes: MB, entries }; 1000];
            divide(&slots, candidates.collect()).0.len()
        };
        assert_eq!([1000, 30].map(recovery_masters), [8, 32]);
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

    fn fits(shares: &[u64], free_mb: &[u64]) -> bool {
        shares
            .iter()
            .zip(free_mb)
            .all(|(share, free)| share <= free)
    }

    #[test]
    fn a_slot_may_take_nearly_all_of_a_masters_free_memory() {
        let free = [45, 45, 81, 45];
        assert_eq!(shares(&[2, 80, 2, 2], &free)[2], 80);
    }

    #[test]
    fn slots_are_packed_one_by_one_if_no_runs_would_fit() {
        let free = [10, 10, 10];
        assert!(fits(&shares(&[6, 6, 6, 4, 4, 4], &free), &free));
        let free = [6, 4];
        assert!(fits(&shares(&[3, 4, 3], &free), &free));
    }

    #[test]
    fn a_slot_that_fits_nowhere_holds_up_no_other() {
        assert_eq!(shares(&[5, 5, 80, 5, 5], &[45, 40, 30]), [0, 20, 80]);
    }

    /// What `status` and the limit on growth count as room is room in which a division is found.
    #[test]
    fn whatever_is_counted_as_room_can_be_used() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut tight = 0;
        for _ in 0..20_000 {
            let most = rng.u64(2..40);
            let slot_mb: Vec<u64> = (0..rng.usize(1..60))
                .map(|_| {
                    if rng.u8(..20) == 0 {
                        rng.u64(..200)
                    } else {
                        rng.u64(..most)
                    }
                })
                .collect();
            let free_mb: Vec<u64> = (0..rng.usize(1..12)).map(|_| rng.u64(..250)).collect();
            let mut largest = [&slot_mb[..], &[0; SLOTS_REPORTED]].concat();
            largest.sort_by_key(|&mb| Reverse(mb));
            let dead = Health {
                live_bytes: sum(&slot_mb),
                largest_slots: std::array::from_fn(|rank| largest[rank]),
                ..Health::default()
            };
            let survivor = |&capacity_bytes: &u64| Health {
                capacity_bytes,
                ..Health::default()
            };
            let nodes: Vec<_> = [dead]
                .into_iter()
                .chain(free_mb.iter().map(survivor))
                .collect();
            if room::failures_absorbed(&nodes) > 0 {
                tight += usize::from(dead.live_bytes > sum(&free_mb) / 4 * 3);
                let shares = shares(&slot_mb, &free_mb);
                assert!(fits(&shares, &free_mb), "{slot_mb:?} in {free_mb:?}");
            }
        }
        assert!(tight > 100);
    }

    #[test]
    fn empty_slots_are_spread_too() {
        let candidates = (0..9)
            .map(|node| Candidate {
                node: NodeId(node),
                free_bytes: MB,
            })
            .collect();
        assert_eq!(divide(&[Size::default(); 100], candidates).0.len(), 4);
    }
}
