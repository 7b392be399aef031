//! A backup: it holds replicas, grants leases, seals, and restarts on any disk.
//!
//! Receiving, syncing and confirming are one step. That loses nothing as long as no confirmation
//! leaves after the seal: what was received and not synced either vanishes, as if it had never
//! come, or turns up on the disk, as if its confirmation had been lost.

use super::coordinator::Coordinator;
use super::master::Master;
use super::{Fencing, Flaw, HEADS_MAX, HeadId};

type Replicas = [Option<Replica>; HEADS_MAX];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Backup {
    named_in: [bool; HEADS_MAX],
    /// The most that it has ever confirmed, which is also what an intact disk holds.
    confirmed: Replicas,
    /// The replicas that this process opened.
    unbroken: [bool; HEADS_MAX],
    /// The Opens of heads below this one name an earlier incarnation.
    first_head_of_incarnation: HeadId,
    has_restarted: bool,
    /// The seal is in memory only.
    sealed: bool,
    /// This is kept only until the backup has answered the seal.
    granted_since_watched: bool,
    /// For each head, whether the backup has answered the watched request.
    answered_watched: [bool; HEADS_MAX],
    /// What the coordinator has from it, however long ago.
    answer: Option<Answer>,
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
    /// The protocol knows only whether it is wholly empty.
    pub disk: Disk,
    /// Its stamp shows that it comes from another machine.
    pub has_moved: bool,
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
    /// Another machine answers the seal in its name, with an empty disk or with an image of this one's, which has
    /// these replicas. This one runs on, unsealed.
    NamesakeAnswers(Option<Replicas>),
}

/// What a backup reads to tell which messages may have been sent to it.
#[derive(Clone, Copy)]
pub struct Peers<'a> {
    pub model: &'a Fencing,
    pub master: &'a Master,
    pub coordinator: &'a Coordinator,
}

impl Backup {
    pub fn new(named_in: [bool; HEADS_MAX]) -> Backup {
        Backup {
            named_in,
            ..Backup::default()
        }
    }

    pub fn is_named_in(&self, head: HeadId) -> bool {
        self.named_in[usize::from(head)]
    }

    pub fn has_restarted(&self) -> bool {
        self.has_restarted
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed
    }

    pub fn answer(&self) -> Option<&Answer> {
        self.answer.as_ref()
    }

    pub fn has_answered_watched(&self, head: HeadId) -> bool {
        self.answered_watched[usize::from(head)]
    }

    pub fn pass_old_grant_for_answer(&mut self, head: HeadId) {
        self.answered_watched[usize::from(head)] = self.confirmed(head).is_some();
    }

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

    pub fn steps(&self, peers: Peers, may_restart: bool, offer: &mut impl FnMut(BackupStep)) {
        self.request_steps(peers, offer);
        if may_restart && self.restart_matters(peers) {
            offer(BackupStep::Restart);
        }
        // One answer each is enough: a coordinator that asks again is one whose first Seal came
        // late.
        if peers.coordinator.death().is_some() && self.answer.is_none() {
            let believed = |head: usize| {
                self.confirmed[head]
                    .filter(|_| peers.coordinator.believes(peers.model, head as HeadId))
            };
            self.seal_steps(peers, 0, std::array::from_fn(believed), Disk::Intact, offer);
            if may_restart && self.is_in_recorded_head(peers) {
                offer(BackupStep::NamesakeAnswers(None));
                offer(BackupStep::NamesakeAnswers(Some(std::array::from_fn(
                    believed,
                ))));
            }
        }
    }

    /// Whether the store names it as a backup of a head that takes no writes.
    fn is_in_recorded_head(&self, peers: Peers) -> bool {
        (peers.coordinator.min_open_segment())
            .is_some_and(|head| self.is_named_in(head) && !peers.model.takes_writes(head))
    }

    pub fn take(&mut self, peers: Peers, step: BackupStep) {
        let now = peers.master.watched().is_some() && self.answer.is_none();
        match step {
            BackupStep::Open(head) => {
                self.confirmed[usize::from(head)].get_or_insert_default();
                self.unbroken[usize::from(head)] = true;
                self.granted_since_watched |= now && !peers.model.has(Flaw::OpenIsNoGrant);
            }
            BackupStep::Append(head) => {
                self.confirmed[usize::from(head)]
                    .get_or_insert_default()
                    .length += 1;
                self.granted_since_watched = now;
            }
            BackupStep::Close(head) => {
                self.confirmed[usize::from(head)]
                    .get_or_insert_default()
                    .closed = true
            }
            BackupStep::AnswerWatched => {
                for head in
                    (0..HEADS_MAX as HeadId).filter(|&head| Some(head) <= peers.master.watched())
                {
                    self.answered_watched[usize::from(head)] |= self.usable(peers, head).is_some();
                }
                self.granted_since_watched = now;
            }
            BackupStep::Restart => {
                self.has_restarted = true;
                self.sealed = false;
                self.unbroken = [false; HEADS_MAX];
                // Maps come in order, so a master that hears of a later incarnation has heard of
                // its own death.
                let may_be_named = peers.coordinator.death().is_none()
                    || peers.model.has(Flaw::NameIncarnationFromAfterDeath);
                self.first_head_of_incarnation = if may_be_named {
                    peers.master.current() + 1
                } else {
                    peers.model.heads.len() as HeadId
                };
                // It cannot know what it granted before, so it counts its start as a grant.
                self.granted_since_watched = now && !peers.model.has(Flaw::StartIsNoGrant);
            }
            BackupStep::Seal(replicas, disk) => {
                let Backup {
                    unbroken,
                    granted_since_watched,
                    ..
                } = *self;
                let came_after_watched = now && self.is_in_recorded_head(peers);
                self.answer = Some(Answer {
                    replicas,
                    unbroken,
                    granted_since_watched,
                    came_after_watched,
                    disk,
                    has_moved: false,
                });
                self.sealed = true;
                self.granted_since_watched = false;
            }
            BackupStep::NamesakeAnswers(image) => {
                self.has_restarted = true;
                self.answer = Some(Answer {
                    replicas: image.unwrap_or_default(),
                    unbroken: [false; HEADS_MAX],
                    granted_since_watched: now,
                    came_after_watched: now,
                    disk: image.map_or(Disk::Emptied, |_| Disk::Intact),
                    has_moved: image.is_some(),
                });
            }
        }
    }

    /// Once a backup has answered, all that a restart does is lift the seal. That is worth
    /// exploring only if it would then accept something, or a head still to come may name it.
    fn restart_matters(&self, peers: Peers) -> bool {
        let mut restarted = *self;
        restarted.take(peers, BackupStep::Restart);
        let may_be_named = self
            .named_in
            .iter()
            .skip(restarted.first_head_of_incarnation.into())
            .any(|&named| named);
        let mut matters = self.answer.is_none() || may_be_named;
        restarted.request_steps(peers, &mut |_| matters = true);
        matters
    }

    fn request_steps(&self, peers: Peers, offer: &mut impl FnMut(BackupStep)) {
        for head in peers
            .master
            .head_ids()
            .filter(|&head| self.is_named_in(head))
        {
            self.head_steps(peers, head, offer);
        }
    }

    /// What the backup accepts from the master for one head.
    fn head_steps(&self, peers: Peers, head: HeadId, offer: &mut impl FnMut(BackupStep)) {
        let unbroken = self.unbroken[usize::from(head)];
        let unsealed_or = |flaw| !self.sealed || peers.model.has(flaw);
        let names_this_incarnation =
            head >= self.first_head_of_incarnation || peers.model.has(Flaw::OpenInAnyIncarnation);
        if !self.sealed && !unbroken && names_this_incarnation {
            offer(BackupStep::Open(head));
        }
        let Some(replica) = self.usable(peers, head) else {
            return;
        };
        if unsealed_or(Flaw::ConfirmDataAfterSeal)
            && peers
                .master
                .sent_record(peers.model, head, replica.length + 1)
        {
            offer(BackupStep::Append(head));
        }
        if unsealed_or(Flaw::ConfirmCloseAfterSeal) && peers.master.sent_close(peers.model, head) {
            offer(BackupStep::Close(head));
        }
        if unsealed_or(Flaw::RenewAfterSeal) && peers.master.watched() >= Some(head) {
            offer(BackupStep::AnswerWatched);
        }
    }

    /// A backup uses only a replica that this process opened, so that a restart cannot undo a seal
    /// (rule: seal-survives-restart).
    fn usable(&self, peers: Peers, head: HeadId) -> Option<Replica> {
        let is_own = self.unbroken[usize::from(head)] || peers.model.has(Flaw::ResumeAfterRestart);
        self.confirmed(head)
            .filter(|replica| is_own && !replica.closed)
    }

    /// Offers every answer that the disk could give about the heads from `head` on. Each replica
    /// goes back in time by itself, which covers old snapshots, torn files and lost ones alike.
    fn seal_steps(
        &self,
        peers: Peers,
        head: usize,
        mut found: Replicas,
        disk: Disk,
        offer: &mut impl FnMut(BackupStep),
    ) {
        if head == peers.model.heads.len() {
            return offer(BackupStep::Seal(found, disk));
        }
        self.seal_steps(peers, head + 1, found, disk, offer);
        let Some(replica) = found[head].filter(|_| !self.unbroken[head]) else {
            return;
        };
        for length in 0..replica.length + u8::from(replica.closed) {
            found[head] = Some(Replica {
                length,
                closed: false,
            });
            self.seal_steps(peers, head + 1, found, Disk::Old, offer);
        }
        found[head] = None;
        // The min open segment passes a head before any of its replicas is freed, so only a fault
        // removes one (rule: end-recorded-first).
        let freed = replica.closed && peers.model.has(Flaw::FreeAboveMinOpenSegment);
        self.seal_steps(
            peers,
            head + 1,
            found,
            if freed { disk } else { disk.max(Disk::Emptied) },
            offer,
        );
    }
}
