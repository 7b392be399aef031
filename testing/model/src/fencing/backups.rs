//! All the backups together: which heads name them, how many may restart, and what their faults add
//! up to.

use super::backup::{Backup, BackupStep, Disk, Peers};
use super::{BACKUPS_MAX, HeadId};
use std::hash::{Hash, Hasher};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backups([Backup; BACKUPS_MAX]);

impl Backups {
    pub fn named_in(heads: &[&[usize]]) -> Backups {
        Backups(std::array::from_fn(|index| {
            let is_named = |head: usize| heads.get(head).is_some_and(|it| it.contains(&index));
            Backup::new(std::array::from_fn(is_named))
        }))
    }

    pub fn of(&self, head: HeadId) -> impl Iterator<Item = &Backup> + Clone {
        self.0.iter().filter(move |it| it.is_named_in(head))
    }

    pub fn steps(&self, peers: Peers, offer: &mut impl FnMut(usize, BackupStep)) {
        let restarted = self.count(Backup::has_restarted);
        for (index, backup) in self.0.iter().enumerate().filter(|(_, it)| it.takes_part()) {
            let may_restart = backup.has_restarted() || restarted < peers.model.restarting;
            backup.steps(peers, may_restart, &mut |step| offer(index, step));
        }
    }

    pub fn take(&mut self, peers: Peers, index: usize, step: BackupStep) {
        self.0[index].take(peers, step);
    }

    /// A flawed master starts its lease now, on the strength of grants that were made earlier.
    pub fn pass_old_grants_for_answers(&mut self, head: HeadId) {
        for backup in &mut self.0 {
            backup.pass_old_grant_for_answer(head);
        }
    }

    /// The known limit: two old disks, and no sound one to contradict them, look like a shorter
    /// log.
    pub fn is_past_saving(&self, head: HeadId) -> bool {
        let disks = self.of(head).map(Backup::disk);
        disks.clone().filter(|&disk| disk != Disk::Intact).count() == 3
            && disks.filter(|&disk| disk == Disk::Old).count() >= 2
    }

    /// Either all backups but one ran without a break and have answered, or all have answered,
    /// after any restarts, and at most one had a bad disk.
    pub fn owe_proof(&self, confirm_disks: bool) -> bool {
        let failed = self.count(|backup| !backup.is_sealed() || backup.has_restarted());
        let silent = self.count(|backup| !backup.is_sealed());
        let bad_disks = self.count(|backup| backup.disk() != Disk::Intact);
        let outdated = self.count(|backup| backup.answer().is_some() && !backup.is_sealed());
        outdated == 0 && (failed <= 1 || (silent == 0 && bad_disks <= 1 && !confirm_disks))
    }

    fn count(&self, which: impl Fn(&Backup) -> bool) -> usize {
        let counts = |backup: &&Backup| backup.takes_part() && which(backup);
        self.0.iter().filter(counts).count()
    }
}

/// States that differ only in the numbering of the backups hash alike, so only one of them is
/// explored.
impl Hash for Backups {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut backups = self.0;
        backups.sort_unstable();
        for backup in backups.iter().filter(|backup| backup.takes_part()) {
            backup.hash(hasher);
        }
    }
}
