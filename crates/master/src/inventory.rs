//! Comparing what a backup says that it holds with what it is thought to hold (rules 14 and 15).
//!
//! This is how a master learns of replicas that have rotted or been wiped, takes back those that a
//! restarted backup still has, and frees those whose `Free` message was lost.

use crate::copying::Holder;
use crate::placement::BackupId;
use crate::{Master, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::map::Member;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::segment::{Inventory, ReplicaState};
use scatterback_protocol::{COPIES, SegmentId};
use std::collections::BTreeMap;

/// What one backup's files of one segment amount to.
#[derive(Clone, Copy, Default)]
struct Listed {
    /// One of them holds the segment as it is in the log.
    is_sound: bool,
    /// One of them was written as a head, and so is evidence of where the log ends.
    is_head: bool,
}

impl Master {
    pub(crate) fn reconcile(&mut self, inventory: Inventory, turn: &mut Turn) {
        let Some(member) = turn.map.alive(inventory.backup, inventory.incarnation) else {
            return;
        };
        let backup = BackupId::of(member);
        let mut listed: BTreeMap<SegmentId, Listed> = BTreeMap::new();
        for replica in &inventory.replicas {
            let files = listed.entry(replica.segment.id).or_default();
            let segment = self.segments.all.get(&replica.segment.id);
            files.is_sound |= segment.is_some_and(|segment| replica.covers(&segment.info));
            files.is_head |= matches!(replica.state, ReplicaState::Open(_) | ReplicaState::Closed);
        }

        let should_show =
            |holder: &Holder| holder.backup == backup && holder.since_stamp < inventory.stamp;
        let expected = self
            .segments
            .all
            .iter()
            .filter(|(_, segment)| segment.holders.iter().any(should_show));
        let lost = expected
            .map(|(id, _)| *id)
            .filter(|id| !listed.get(id).is_some_and(|files| files.is_sound));
        for id in lost.collect::<Vec<_>>() {
            Mark::ReplicaFoundMissing.hit();
            self.lose_holders(id, should_show);
        }

        let mut spare = Vec::new();
        for (id, Listed { is_sound, is_head }) in listed {
            if is_sound {
                self.adopt_if_needed(id, member, turn);
            }
            // Rule 5: a head's file goes only when the min open segment is above it.
            if self.is_spare(id, backup)
                && (!is_head || self.chain.require_min_open_segment(id.next()))
            {
                spare.push(id);
            }
        }
        if !spare.is_empty() {
            let stamp = Some((inventory.incarnation, inventory.stamp));
            turn.out.send(
                backup.addr,
                ToBackup::Free {
                    log: self.me.log,
                    segments: spare,
                    stamp,
                },
            );
        }
    }

    /// The replica is ordered like any copy, and the backup finds that it need only check it.
    fn adopt_if_needed(&mut self, id: SegmentId, member: &Member, turn: &Turn) {
        let Some(segment) = self.segments.all.get_mut(&id) else {
            return;
        };
        let (backup, others) = (BackupId::of(member), segment.backups());
        if !others.contains(&backup)
            && others.len() < COPIES
            && self.placement.may_join(turn.map, member, &others)
        {
            Mark::OldReplicaAdopted.hit();
            self.copying
                .start_now(segment, backup, self.me.profile.peer_addr, turn.now);
        }
    }

    fn is_spare(&self, id: SegmentId, backup: BackupId) -> bool {
        match self.segments.all.get(&id) {
            Some(segment) => {
                segment.holders.len() >= COPIES && !segment.backups().contains(&backup)
            }
            None => {
                self.segments.is_forgotten(id)
                    && self.chain.head.as_ref().is_some_and(|head| head.id() != id)
            }
        }
    }
}
