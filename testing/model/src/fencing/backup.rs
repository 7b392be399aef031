//! A backup: it holds replicas, grants leases, seals, and restarts on any disk.
//!
//! Receiving, syncing and confirming are one step. That loses nothing as long as no confirmation
//! leaves after the seal: what was received and not synced either vanishes, as if it had never
//! come, or turns up on the disk, as if its confirmation had been lost.

use super::{Fencing, Flaw, HEADS_MAX, HeadId, State};

type Replicas = [Option<Replica>; HEADS_MAX];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Backup {
    pub named_in: [bool; HEADS_MAX],
    /// The most that it has ever confirmed, which is also what an intact disk holds.
    confirmed: Replicas,
    /// The replicas that this process opened.
    unbroken: [bool; HEADS_MAX],
    /// The Opens of heads below this one name an earlier incarnation.
    first_head_of_incarnation: HeadId,
    pub has_restarted: bool,
    /// In memory only.
    pub sealed: bool,
    /// Kept only until it has answered.
    granted_since_watched: bool,
    /// For each head.
    pub answered_watched: [bool; HEADS_MAX],
    /// What the coordinator has from it, however long ago.
    pub answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub length: u8,
    pub closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Answer {
    pub replicas: Replicas,
    pub unbroken: [bool; HEADS_MAX],
    pub granted_since_watched: bool,
    /// Noted only where it is used: by the backups of a head that takes no writes.
    pub came_after_watched: bool,
    /// Nobody in the protocol knows this.
    disk: Disk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    Intact,
    /// Some replicas are gone, perhaps all.
    Emptied,
    /// Some replica is as it was earlier: shorter, or not closed yet.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BackupStep {
    Open(HeadId),
    Append(HeadId),
    Close(HeadId),
    /// For all heads that it holds open. To answer for fewer could only shorten the lease.
    AnswerWatched,
    Restart,
    /// A replica from an earlier incarnation is never written again, so what the disk did to it can
    /// be chosen as late as this, when it is reported.
    Seal(Replicas, Disk),
}

impl Backup {
    pub fn takes_part(&self) -> bool {
        self.named_in.contains(&true)
    }

    pub fn confirmed(&self, head: HeadId) -> Option<Replica> {
        self.confirmed[usize::from(head)]
    }

    pub fn has_closed(&self, head: HeadId) -> bool {
        self.confirmed(head).is_some_and(|replica| replica.closed)
    }

    pub fn disk(&self) -> Disk {
        self.answer.map_or(Disk::Intact, |answer| answer.disk)
    }
}

impl Fencing {
    pub(super) fn backup_steps(
        &self,
        state: &State,
        backup: &Backup,
        offer: &mut impl FnMut(BackupStep),
    ) {
        self.request_steps(state, backup, offer);
        let restarted = state
            .backups
            .iter()
            .filter(|backup| backup.has_restarted)
            .count();
        if (backup.has_restarted || restarted < self.restarting)
            && self.restart_matters(state, backup)
        {
            offer(BackupStep::Restart);
        }
        // One answer each is enough: a coordinator that asks again is one whose first Seal came
        // late.
        if state.death.is_some() && backup.answer.is_none() {
            let believed = |head: usize| {
                backup.confirmed[head].filter(|_| self.believes(state, head as HeadId))
            };
            self.seal_steps(
                backup,
                0,
                std::array::from_fn(believed),
                Disk::Intact,
                offer,
            );
        }
    }

    pub(super) fn backup_takes(&self, backup: &mut Backup, state: &State, step: BackupStep) {
        let now = state.master.watched.is_some() && backup.answer.is_none();
        match step {
            BackupStep::Open(head) => {
                backup.confirmed[usize::from(head)].get_or_insert_default();
                backup.unbroken[usize::from(head)] = true;
                backup.granted_since_watched |= now && !self.has(Flaw::OpenIsNoGrant);
            }
            BackupStep::Append(head) => {
                backup.confirmed[usize::from(head)]
                    .get_or_insert_default()
                    .length += 1;
                backup.granted_since_watched = now;
            }
            BackupStep::Close(head) => {
                backup.confirmed[usize::from(head)]
                    .get_or_insert_default()
                    .closed = true
            }
            BackupStep::AnswerWatched => {
                for head in
                    (0..HEADS_MAX as HeadId).filter(|&head| Some(head) <= state.master.watched)
                {
                    backup.answered_watched[usize::from(head)] |=
                        self.usable(backup, head).is_some();
                }
                backup.granted_since_watched = now;
            }
            BackupStep::Restart => {
                backup.has_restarted = true;
                backup.sealed = false;
                backup.unbroken = [false; HEADS_MAX];
                // Maps come in order, so a master that hears of a later incarnation has heard of
                // its own death.
                let may_be_named =
                    state.death.is_none() || self.has(Flaw::NameIncarnationFromAfterDeath);
                backup.first_head_of_incarnation = if may_be_named {
                    state.master.current + 1
                } else {
                    self.heads.len() as HeadId
                };
                // It cannot know what it granted before, so it counts its start as a grant.
                backup.granted_since_watched = now && !self.has(Flaw::StartIsNoGrant);
            }
            BackupStep::Seal(replicas, disk) => {
                let Backup {
                    unbroken,
                    granted_since_watched,
                    ..
                } = *backup;
                let is_read_only =
                    |head: HeadId| backup.named_in[usize::from(head)] && !self.takes_writes(head);
                let came_after_watched = now && state.min_open_segment.is_some_and(is_read_only);
                backup.answer = Some(Answer {
                    replicas,
                    unbroken,
                    granted_since_watched,
                    came_after_watched,
                    disk,
                });
                backup.sealed = true;
                backup.granted_since_watched = false;
            }
        }
    }

    /// Once a backup has answered, all that a restart does is lift the seal. That is worth
    /// exploring only if it would then accept something, or a head still to come may name it.
    fn restart_matters(&self, state: &State, backup: &Backup) -> bool {
        let mut restarted = *backup;
        self.backup_takes(&mut restarted, state, BackupStep::Restart);
        let may_be_named = backup
            .named_in
            .iter()
            .skip(restarted.first_head_of_incarnation.into())
            .any(|&named| named);
        let mut matters = backup.answer.is_none() || may_be_named;
        self.request_steps(state, &restarted, &mut |_| matters = true);
        matters
    }

    fn request_steps(&self, state: &State, backup: &Backup, offer: &mut impl FnMut(BackupStep)) {
        for head in state
            .master
            .head_ids()
            .filter(|&head| backup.named_in[usize::from(head)])
        {
            self.head_steps(state, backup, head, offer);
        }
    }

    /// What the backup accepts from the master for one head.
    fn head_steps(
        &self,
        state: &State,
        backup: &Backup,
        head: HeadId,
        offer: &mut impl FnMut(BackupStep),
    ) {
        let unbroken = backup.unbroken[usize::from(head)];
        let unsealed_or = |flaw| !backup.sealed || self.has(flaw);
        let names_this_incarnation =
            head >= backup.first_head_of_incarnation || self.has(Flaw::OpenInAnyIncarnation);
        if !backup.sealed && !unbroken && names_this_incarnation {
            offer(BackupStep::Open(head));
        }
        let Some(replica) = self.usable(backup, head) else {
            return;
        };
        if unsealed_or(Flaw::ConfirmDataAfterSeal)
            && self.sent_record(state, head, replica.length + 1)
        {
            offer(BackupStep::Append(head));
        }
        if unsealed_or(Flaw::ConfirmCloseAfterSeal) && self.sent_close(state, head) {
            offer(BackupStep::Close(head));
        }
        if unsealed_or(Flaw::RenewAfterSeal) && state.master.watched >= Some(head) {
            offer(BackupStep::AnswerWatched);
        }
    }

    /// (rule: seal-survives-restart) only a replica that this process opened, so that a restart cannot undo a seal.
    fn usable(&self, backup: &Backup, head: HeadId) -> Option<Replica> {
        let is_own = backup.unbroken[usize::from(head)] || self.has(Flaw::ResumeAfterRestart);
        backup
            .confirmed(head)
            .filter(|replica| is_own && !replica.closed)
    }

    /// Offers every answer that the disk could give about the heads from `head` on. Each replica
    /// goes back in time by itself, which covers old snapshots, torn files and lost ones alike.
    fn seal_steps(
        &self,
        backup: &Backup,
        head: usize,
        mut found: Replicas,
        disk: Disk,
        offer: &mut impl FnMut(BackupStep),
    ) {
        if head == self.heads.len() {
            return offer(BackupStep::Seal(found, disk));
        }
        self.seal_steps(backup, head + 1, found, disk, offer);
        let Some(replica) = found[head].filter(|_| !backup.unbroken[head]) else {
            return;
        };
        for length in 0..replica.length + u8::from(replica.closed) {
            found[head] = Some(Replica {
                length,
                closed: false,
            });
            self.seal_steps(backup, head + 1, found, Disk::Old, offer);
        }
        found[head] = None;
        // (rule: end-recorded-first) the min open segment passes a head before any of its replicas is freed, so only a
        // fault removes one.
        let freed = replica.closed && self.has(Flaw::FreeAboveMinOpenSegment);
        self.seal_steps(
            backup,
            head + 1,
            found,
            if freed { disk } else { disk.max(Disk::Emptied) },
            offer,
        );
    }
}
