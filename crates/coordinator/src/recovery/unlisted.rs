//! Gives back the side segments that a dead master had copied, and that had yet to join its log
//! (rule: free-only-when-told).
//!
//! No recovery reads them. What they hold is in the log's sources, or in the segments that they were to replace.

use super::replica_map::ReplicaMap;
use crate::Turn;
use crate::store::End;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::segment::Digest;
use scatterback_protocol::{Addr, SegmentId};
use std::collections::BTreeMap;

/// `end` must be in the store, whose state has this `counter`, and `digest` must be its head's.
pub fn give_back(
    (end, digest): (&End, &Digest),
    counter: u64,
    replica_map: &ReplicaMap,
    turn: &mut Turn,
) {
    // A guess keeps whatever is intact (rule: guesses-keep-what-is-intact).
    let Some(head) = end
        .head
        .filter(|_| !end.has_gap() || Mutant::FreeBesideAGuess.is_on())
    else {
        return;
    };
    let later = || (replica_map.replicas()).take_while(|it| it.1.segment.id > head.id);
    // If the end is ever lost, a later head may be the best guess, and its digest may list them.
    if later().any(|it| it.1.has_digest) {
        return;
    }
    let staged = digest.staged.iter().flatten().filter(|&&it| it < head.id);
    let listed = (digest.segments.iter().map(|it| &it.id)).filter(|_| Mutant::FreeListed.is_on());
    let earlier = staged
        .chain(listed)
        .flat_map(|&it| replica_map.replicas_of(it));
    let mut unlisted: BTreeMap<Addr, Vec<SegmentId>> = BTreeMap::new();
    for (backup, replica) in later().chain(earlier) {
        let id = replica.segment.id;
        let is_listed = digest
            .segments
            .binary_search_by_key(&id, |it| it.id)
            .is_ok();
        if replica.is_side_copy() && (!is_listed || Mutant::FreeListed.is_on()) {
            unlisted.entry(backup.addr).or_default().push(id);
        }
    }
    for (backup, segments) in unlisted {
        Mark::UnlistedCopiesGivenBack.hit();
        let order = ToBackup::FreeUnlisted {
            log: replica_map.log(),
            segments,
            counter,
            heard_inquiry: Default::default(),
        };
        turn.out.send(backup, order);
    }
}
