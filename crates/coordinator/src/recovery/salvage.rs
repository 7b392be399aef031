//! The segments that a guessed end's digest does not name, and that are replayed all the same
//! (rule: guesses-keep-what-is-intact).
//!
//! Only the newest digests name what a takeover or the cleaner has added. When those are lost, the
//! backups' inventories are all that is left to go by.

use super::replica_map::ReplicaMap;
use crate::store::LogRecord;
use scatterback_protocol::SegmentId;
use scatterback_protocol::segment::{Digest, ReplicaState, SegmentInfo};
use std::collections::BTreeMap;

/// `end` is the guessed head, if any is left. If the guess has gone back to a head that was cut short,
/// `floor` is that of the digests that it has passed over.
pub fn salvage(
    replica_map: &ReplicaMap,
    record: &LogRecord,
    end: Option<(SegmentInfo, &Digest)>,
    floor: Option<SegmentId>,
) -> Vec<SegmentInfo> {
    let replicas = replica_map.replicas().map(|(_, it)| it);
    let sound = replicas.filter(|it| it.state != ReplicaState::Damaged && it.segment.length > 0);
    let mut sound = Vec::from_iter(sound.map(|it| it.segment));
    sound.sort_by_cached_key(|&it| (it.length, replica_map.holders(it).count()));
    let mut found = BTreeMap::new();
    found.extend(sound.into_iter().map(|it| (it.id, it)));
    let Some((head, digest)) = end else {
        return found.into_values().collect();
    };
    for named in digest.segments.iter().chain([&head]) {
        found.remove(&named.id);
    }
    // The cleaner has dropped these, and perhaps the tombstones of their values.
    if let Some(staged) = &digest.staged {
        found.retain(|id, _| *id > head.id || staged.binary_search(id).is_ok());
    }

    // If the digest still holds all that was saved by some moment, later entries would only tear that.
    let reached = record.durable_mark.head.max(record.min_open_segment);
    let highest_seq = digest.highest_seq(head);
    let is_later = |it: &SegmentInfo| it.highest_seq > highest_seq;
    let is_missing = |&it: &SegmentInfo| it.length > 0 && replica_map.holders(it).next().is_none();
    let is_outdated = digest.segments.iter().any(is_missing)
        || (found.range(..floor.unwrap_or(reached))).any(|(_, it)| is_later(it));
    found.retain(|&id, it| is_outdated || id < reached && !is_later(it));
    found.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};
    use crate::view::View;
    use scatterback_protocol::segment::{Inventory, Replica};
    use scatterback_protocol::{LogId, NodeId, Seq};
    use std::time::Duration;

    fn segment((id, seq): (u64, u64)) -> SegmentInfo {
        SegmentInfo {
            id: SegmentId(id),
            length: 100,
            checksum: 0,
            highest_seq: Seq(seq),
        }
    }

    /// The guess is head 5, whose numbers go up to 50. Its digest names segment 2, and has segment 4 as
    /// staged. The store knows that the log has `reached` some head.
    fn salvaged(held: &[(u64, u64)], reached: u64, floor: Option<u64>) -> Vec<u64> {
        let (store, mut driver) = (testing::store(4), Driver::new());
        let (detector, log) = (driver.detector(&store, healthy), LogId(4));
        let replica = |&it| Replica {
            segment: segment(it),
            state: ReplicaState::Copy,
            has_digest: false,
            is_replacement: false,
            is_made_as_copy: false,
        };
        let inventory = Inventory {
            log,
            backup: NodeId(1),
            incarnation: LogId(1),
            stamp: 1,
            sealed: Some(Duration::ZERO),
            since_lease: Duration::ZERO,
            last_word: None,
            seats: Vec::new(),
            disk_since: None,
            lacks_notes: None,
            process_since: None,
            lowest: None,
            directories: Vec::new(),
            replicas: held.iter().chain(&[(5, 50)]).map(replica).collect(),
        };
        let mut replica_map = ReplicaMap::new(log, driver.now, None);
        replica_map.take(inventory, View::new(&store, &detector), &driver.turn());
        let mut record = store.committed().logs[&log].clone();
        record.durable_mark.head = SegmentId(reached);
        let digest = Digest {
            segments: vec![segment((2, 20))],
            staged: Some(vec![SegmentId(4)]),
            ..Digest::default()
        };
        let end = Some((segment((5, 50)), &digest));
        let found = salvage(&replica_map, &record, end, floor.map(SegmentId));
        found.iter().map(|it| it.id.0).collect()
    }

    #[test]
    fn a_segment_that_the_cleaner_had_dropped_stays_out_and_a_staged_one_comes_in() {
        let held = [(2, 20), (3, 30), (4, 900), (6, 900)];
        assert_eq!(salvaged(&held, 7, None), [4, 6]);
    }

    #[test]
    fn a_merge_of_the_last_moments_is_taken_only_if_a_segment_is_missing() {
        assert_eq!(salvaged(&[(2, 20), (6, 40), (8, 70)], 7, None), [6]);
        assert_eq!(salvaged(&[(6, 40), (8, 70)], 7, None), [6, 8]);
    }

    #[test]
    fn the_heads_after_one_that_was_cut_short_are_taken_only_if_the_log_had_moved_on() {
        let held = [(2, 20), (6, 60), (7, 70), (8, 80)];
        assert_eq!(salvaged(&held, 8, Some(5)), [0; 0]);
        assert_eq!(salvaged(&held, 8, Some(7)), [6, 7, 8]);
    }
}
