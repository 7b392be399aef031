//! Comparing what a backup says that it holds with what it is thought to hold (rule: free-only-when-told, and rule: replicas-are-rechecked).
//!
//! This is how a master learns of replicas that have rotted or been wiped, takes back those that a
//! restarted backup still has, and frees those whose `Free` message was lost.

use super::chain::Chain;
use super::copying::Copying;
use super::segments::Segments;
use crate::Turn;
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::segment::{Inventory, ReplicaState};
use scatterback_protocol::{COPIES, SegmentId};
use std::collections::BTreeMap;

/// What one backup's files of one segment amount to.
#[derive(Clone, Copy, Default)]
struct Listed {
    /// One of them holds the segment as it is in the log.
    is_sound: bool,
    /// One of them may have been written as a head, and so is evidence of where the log ends.
    is_head: bool,
}

pub fn reconcile(
    inventory: Inventory,
    chain: &Chain,
    segments: &mut Segments,
    copying: &mut Copying,
    turn: &mut Turn,
) {
    let Some(member) = turn.map.alive(inventory.backup, inventory.incarnation) else {
        return;
    };
    let backup = BackupId::of(member);
    let mut listed: BTreeMap<SegmentId, Listed> = BTreeMap::new();
    for replica in &inventory.replicas {
        let files = listed.entry(replica.segment.id).or_default();
        let segment = segments.get(replica.segment.id);
        files.is_sound |= segment.is_some_and(|segment| replica.covers(&segment.info));
        let is_too_new = chain.head().is_some_and(|it| it.id() < replica.segment.id);
        files.is_head |= match replica.state {
            ReplicaState::Damaged if Mutant::DamagedHeadIsFreed.is_on() => false,
            _ => replica.may_have_been_head() && !is_too_new,
        };
    }
    let shows = |id| listed.get(&id).is_some_and(|files| files.is_sound);
    segments.check_holder(backup, inventory.stamp, shows);

    // A later head that was closed with records shows that the log went on, as well as any earlier one would.
    let lasting = chain.lasting_unaided(turn).unwrap_or_default();
    let closed = (inventory.replicas.iter())
        .filter(|it| it.state == ReplicaState::Closed && it.segment.length > 0);
    let proof = closed.map(|it| it.segment.id).filter(|&it| it < lasting);
    let needed_from = proof.fold(chain.earliest_end(), SegmentId::max);

    let mut spare = Vec::new();
    for (id, Listed { is_sound, is_head }) in listed {
        let is_spare = match segments.get(id) {
            Some(segment) => {
                if is_sound {
                    copying.offer(segment, backup, turn.now);
                }
                segment.holders().len() >= COPIES && !copying.backups(segment).contains(&backup)
            }
            None => segments.is_forgotten(id) && chain.is_past(id),
        };
        // (rule: end-recorded-first) a head's file goes only when the min open segment is above it, or that proof.
        if is_spare && is_head && id >= needed_from {
            segments.want_min_open_segment(id.next());
        } else if is_spare {
            spare.push(id);
        }
    }
    if !spare.is_empty() {
        let free = ToBackup::Free {
            log: inventory.log,
            segments: spare,
            stamp: Some((inventory.incarnation, inventory.stamp)),
        };
        turn.out.send(backup.addr, free);
    }
}
