//! Whether the disks have room for a failure (rule: one-log-can-be-freed).

use super::summary::Heard;
use scatterback_protocol::COPIES;
use scatterback_protocol::copies::room_for_a_loss;
use std::cmp::Reverse;

/// What the other disks get if this node fails: its replicas, and new copies of its log before the old ones are freed.
fn burden((_, figures): &Heard) -> u64 {
    figures.replica_bytes + COPIES as u64 * figures.log_bytes
}

/// What so many disks keep from clients for a further loss, if they share these replicas evenly.
fn reserves(replica_bytes: u64, disks: usize) -> u64 {
    let disks = disks as u64;
    room_for_a_loss(replica_bytes, replica_bytes / (disks.max(2) - 1), disks)
}

/// Whether the other disks would go on taking writes if the nodes at these places failed. None if one does not say.
pub(super) fn have_room_without(heard: &[Heard], lost: &[usize]) -> Option<bool> {
    let meanwhile: u64 = lost.iter().map(|&it| burden(&heard[it])).sum();
    let all: u64 = heard.iter().map(|it| it.1.replica_bytes).sum();
    let repairs: u64 = lost.iter().map(|&it| heard[it].1.replica_bytes).sum();
    let left = heard.len() - lost.len();
    let kept = reserves(all, heard.len()) / heard.len().max(1) as u64 * left as u64;
    let needed = meanwhile.max((repairs + reserves(all, left)).saturating_sub(kept));
    let others = (0..).zip(heard).filter(|(place, (node, _))| {
        !lost.contains(place) && node.member.is_in_service() && !node.member.is_disk_failed
    });
    let rooms: Option<Vec<u64>> = others.map(|(_, it)| it.1.disk_room_bytes).collect();
    Some(rooms?.into_iter().fold(0, u64::saturating_add) >= needed)
}

/// How many nodes may fail at once with that room, up to `most`.
pub(super) fn failures_absorbed(heard: &[Heard], most: usize) -> Option<usize> {
    let mut places = Vec::from_iter(0..heard.len());
    places.sort_by_key(|&it| Reverse(burden(&heard[it])));
    for count in 1..=most.min(heard.len().saturating_sub(1)) {
        if !have_room_without(heard, &places[..count])? {
            return Some(count - 1);
        }
    }
    Some(most)
}
