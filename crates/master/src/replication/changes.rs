//! When to change the head, and to which backups.
//!
//! This is all judgement. The [`Chain`](super::chain::Chain) is safe whatever is decided here, as long
//! as a head has at most three backups, on different machines.

use super::chain::Parts;
use super::earlier_heads::EarlierHeads;
use super::head::Head;
use super::hedging::Hedging;
use super::lateness::Trouble;
use super::lease::Lease;
use super::placement::Placement;
use crate::Turn;
use scatterback_log::Appended;
use scatterback_probes::Mark;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{COPIES, LogId, Time, Timing};
use std::collections::VecDeque;

/// When this many heads in a row have failed, the next must wait. Each costs its backups a file.
const QUICK_CHANGES_MAX: u32 = 3;
/// So many heads in a row may be left for a slow disk. Where most disks are slow, the master would
/// otherwise never get to write.
const SLOW_HEADS_LEFT_MAX: u32 = 2;

pub struct Changes {
    log: LogId,
    timing: Timing,
    pub hedging: Hedging,
    /// When the head was last changed.
    changed: Time,
    /// How often that has happened since a head last counted.
    in_a_row: u32,
    /// How many heads in a row have been left for a slow disk.
    slow_heads_left: u32,
    /// A disk of the head is too full for deletes, and the head is to be left for that.
    seeks_room_for_removals: bool,
    heads_abandoned: u64,
    /// Until then, a coordinator can be expected to record a min open segment.
    supervised_until: Time,
}

/// The chain, as far as these decisions look at it.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub head: Option<&'a Head>,
    pub counts: bool,
    pub earlier: &'a EarlierHeads,
    pub lease: &'a Lease,
    pub unsent: &'a VecDeque<Appended>,
    /// The next digest may have the cleaner's and the replay's revisions.
    pub may_publish: bool,
}

/// What the chain is to do in this turn.
pub enum Step {
    Append,
    /// The head is to be changed once what was sent to it is saved.
    Drain,
    Change {
        backups: Vec<BackupId>,
        after_trouble: bool,
    },
}

impl Changes {
    pub fn new(log: LogId, timing: Timing, now: Time) -> Changes {
        Changes {
            log,
            timing,
            hedging: Hedging::new(timing, now),
            changed: now,
            in_a_row: 0,
            slow_heads_left: 0,
            seeks_room_for_removals: false,
            heads_abandoned: 0,
            supervised_until: Time::NEVER,
        }
    }

    pub fn heads_abandoned(&self) -> u64 {
        self.heads_abandoned
    }

    pub fn seeks_room_for_removals(&self) -> bool {
        self.seeks_room_for_removals
    }

    pub fn set_supervised_until(&mut self, until: Time) {
        self.supervised_until = until;
    }

    /// The new head counts.
    pub fn note_done(&mut self, now: Time) {
        self.in_a_row = 0;
        self.hedging.note_change(now - self.changed);
    }

    /// Looks whether another head might take the deletes for which this one has no room.
    pub fn look_for_room(&mut self, chain: Situation, placement: &mut Placement, turn: &Turn) {
        let too_full = chain.head.filter(|head| !head.takes_removals());
        self.seeks_room_for_removals = too_full.is_some_and(|head| {
            let keep = head.backups_for_removals();
            let is_settled = |it| keep.contains(&it) || placement.is_too_full(it, turn.now);
            head.backups().all(is_settled)
                && !placement.has_room()
                && !self.needs_closes(chain, turn.now)
                && placement.may_find_room_for_removals(keep, turn)
        });
    }

    /// The chain must then do as this says.
    pub fn decide(&mut self, chain: Situation, parts: &mut Parts, turn: &Turn) -> Step {
        let trouble = self.reason_to_leave(chain, parts.placement, turn);
        let keep = match (&trouble, chain.head) {
            (Some(trouble), Some(head)) => self.blame(trouble, head, parts.placement, turn),
            _ if !self.is_outdated(chain, parts, turn) => return Step::Append,
            (_, Some(head)) if !head.is_drained() => return Step::Drain,
            (_, head) => {
                self.slow_heads_left = 0;
                let too_full = head.filter(|_| self.seeks_room_for_removals);
                too_full.map(Head::backups_for_removals).unwrap_or_default()
            }
        };
        let backups = self.next_backups(chain, &keep, parts.placement, turn);
        if let Some(head) = chain.head {
            (self.hedging).note_lag(head.lateness().usual_lag(turn.now), turn.now);
        }
        (self.changed, self.seeks_room_for_removals) = (turn.now, false);
        self.in_a_row += u32::from(!backups.is_empty());
        Step::Change {
            backups,
            after_trouble: trouble.is_some(),
        }
    }

    /// What is wrong with the head, or else when to look again.
    pub fn trouble(&self, chain: Situation, now: Time) -> Result<Trouble, Time> {
        let head = chain.head.ok_or(Time::NEVER)?;
        let writes_wait = !(chain.unsent.is_empty() && head.is_drained());
        head.trouble(&self.hedging, writes_wait, now)
    }

    /// A master gives up on a backup without waiting for a verdict on it (rule: fixed-backups), but only if a
    /// new head can help.
    fn reason_to_leave(
        &self,
        chain: Situation,
        placement: &mut Placement,
        turn: &Turn,
    ) -> Option<Trouble> {
        let head = chain.head?;
        let trouble = match self.trouble(chain, turn.now).ok() {
            Some(Trouble::Broken) => Some(Trouble::Broken),
            trouble => failed_disks(head, placement, turn.map).or(trouble),
        };
        let trouble = trouble.or_else(|| self.foreseen_trouble(head, chain.unsent))?;
        let must_rest = self.in_a_row >= QUICK_CHANGES_MAX
            && turn.now < self.changed + self.timing.head_change().first;
        let would_help = match &trouble {
            Trouble::Broken => true,
            // The next head could count only once these very backups had closed this one.
            _ if self.needs_closes(chain, turn.now) => false,
            // These backups still grant the lease, and their disks may return.
            _ if placement.have_all_disks_failed() => false,
            Trouble::Silent(_) | Trouble::DiskFailed(_) => true,
            Trouble::Late(late)
                if late.len() == 1
                    && head.takes_writes()
                    && self
                        .hedging
                        .is_overdue(head.lateness().waited(turn.now), turn.now) =>
            {
                placement.find_any_spare(head.backups(), turn)
            }
            // A slow backup is better than none.
            Trouble::Late(late) => {
                late.len() == head.backups().count() || placement.has_spare(head.backups(), turn)
            }
            Trouble::Slow(_) => placement.has_spare(head.backups(), turn),
        };
        (would_help && !must_rest).then_some(trouble)
    }

    /// A slow disk is best left before the writes are sent to it.
    fn foreseen_trouble(&self, head: &Head, unsent: &VecDeque<Appended>) -> Option<Trouble> {
        if self.slow_heads_left >= SLOW_HEADS_LEFT_MAX || !head.takes_writes() {
            return None;
        }
        let length = head.sent_bytes() + unsent.iter().map(|it| it.range.len()).sum::<usize>();
        let slow = (head.lateness()).slow_backups(length, self.hedging.wait_for_slow_disk());
        (!slow.is_empty()).then_some(Trouble::Slow(slow))
    }

    /// No coordinator is expected to help, but the present backups can still do without one.
    fn needs_closes(&self, chain: Situation, now: Time) -> bool {
        // A master that fails with head after head may itself be cut off. It gives up its last way of
        // doing without a coordinator only when it has heard one since.
        let heard_since_change =
            self.supervised_until > self.changed + self.timing.coordinator_silence();
        (now >= self.supervised_until || chain.earlier.is_full() && !heard_since_change)
            && chain.head.is_some_and(Head::takes_writes)
            && (chain.counts || chain.earlier.closes_may_do())
    }

    /// Holds the trouble against those that caused it. Returns the other backups, if it names any.
    fn blame(
        &mut self,
        trouble: &Trouble,
        head: &Head,
        placement: &mut Placement,
        turn: &Turn,
    ) -> Vec<BackupId> {
        tracing::info!(log = %self.log, head = %head.id(), ?trouble, "leaving the head");
        Mark::HeadAbandoned.hit();
        let culprits = match trouble {
            Trouble::Broken | Trouble::DiskFailed(_) => return Vec::new(),
            Trouble::Silent(silent) => silent,
            Trouble::Late(late) => {
                let waited = head.lateness().waited(turn.now);
                self.hedging.note_hedge(late.len(), waited, turn.now);
                late
            }
            Trouble::Slow(slow) => {
                self.slow_heads_left += 1;
                slow
            }
        };
        for &backup in culprits {
            placement.penalize(backup, turn.now);
            placement.note_slow(backup, turn);
        }
        self.heads_abandoned += 1;
        head.backups().filter(|it| !culprits.contains(it)).collect()
    }

    /// Whether a sound head should give way to another, once what was sent to it is saved.
    fn is_outdated(&self, chain: Situation, parts: &mut Parts, turn: &Turn) -> bool {
        let Some(head) = chain.head else {
            return true;
        };
        if !chain.counts || parts.placement.have_all_disks_failed() {
            return false;
        }
        if let Some(((buffer, start), next)) = head.start().zip(chain.unsent.front()) {
            // A head mirrors one buffer, and the log has gone on to the next.
            if buffer != next.buffer {
                return true;
            }
            // A record that has been sent in part is finished first.
            if start + head.sent_bytes() > next.range.start {
                return false;
            }
        }
        // A change holds up writes for two trips to the disks, so those that can wait are spaced
        // out. One that lets writes resume cannot wait.
        let has_rested = turn.now >= self.changed + self.hedging.between_changes();
        if !head.takes_writes() {
            let one_will_do = chain.lease.one_backup_will_do(turn.now);
            let found = parts.placement.for_head(&[], one_will_do, turn).len();
            return found == COPIES || has_rested && found > head.backups().count();
        }
        if !has_rested {
            return false;
        }
        let is_eligible = |backup| parts.placement.is_still_eligible(backup);
        parts.segments.has_ready_revision(parts.log) && chain.may_publish
            || !head.backups().all(is_eligible)
            || self.seeks_room_for_removals
            || self.could_be_in_more_racks(chain, head, parts.placement, turn)
    }

    fn could_be_in_more_racks(
        &self,
        chain: Situation,
        head: &Head,
        placement: &mut Placement,
        turn: &Turn,
    ) -> bool {
        let is_new = turn.now < self.changed + self.timing.crowded_head();
        // Without a coordinator the next head would have the same backups.
        if is_new || self.needs_closes(chain, turn.now) {
            return false;
        }
        let backups: Vec<BackupId> = head.backups().collect();
        placement.misplaced(&backups, turn).is_some()
    }

    /// Backups that have just been `prompt` are kept: they are known to work, and are connected.
    fn next_backups(
        &self,
        chain: Situation,
        prompt: &[BackupId],
        placement: &mut Placement,
        turn: &Turn,
    ) -> Vec<BackupId> {
        // With no coordinator the map may name the dead, and a head that failed on one of those
        // could never be left. So a master then stays with the backups that it knows.
        let may_stay =
            |backup: BackupId| backup.is_alive(turn.map) && placement.is_still_eligible(backup);
        match chain.head {
            Some(head) if self.needs_closes(chain, turn.now) && head.backups().all(may_stay) => {
                head.backups().collect()
            }
            _ => placement.for_head(prompt, chain.lease.one_backup_will_do(turn.now), turn),
        }
    }
}

fn failed_disks(head: &Head, placement: &Placement, map: &ClusterMap) -> Option<Trouble> {
    let ineligible = head
        .backups()
        .filter(|it| !placement.is_still_eligible(*it));
    let failed = Vec::from_iter(ineligible.filter(|it| it.is_disk_failed(map)));
    (!failed.is_empty()).then_some(Trouble::DiskFailed(failed))
}
