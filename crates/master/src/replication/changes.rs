//! When to change the head, and to which backups.
//!
//! This is all judgement. The [`Chain`](super::chain::Chain) is safe whatever is decided here, as long
//! as a head has at most three backups, on different machines.

use super::chain::Parts;
use super::confirmation::Confirmations;
use super::earlier_heads::EarlierHeads;
use super::head::Head;
use super::hedging::Hedging;
use super::lateness::Trouble;
use super::lease::Lease;
use super::placement::Placement;
use super::racks::site_of;
use crate::Turn;
use scatterback_log::Appended;
use scatterback_probes::Mark;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::segment::SPARES_MAX;
use scatterback_protocol::{COPIES, LogId, Time, Timing};
use std::collections::VecDeque;
use std::time::Duration;

/// When this many heads in a row have failed, the next must wait. Each costs its backups a file.
const QUICK_CHANGES_MAX: u32 = 3;
/// So many heads in a row may be left for a slow disk. Where most disks are slow, the master would
/// otherwise never get to write.
const SLOW_HEADS_LEFT_MAX: u32 = 2;
/// A spare that leaves more briefs than this unanswered, which takes about a second, is replaced.
const UNANSWERED_BRIEFS_MAX: u32 = 3;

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
    /// The last revision of the placement in which further spares were sought for the head.
    spares_sought: u64,
    /// When to change the head for better ones.
    more_spares_at: Time,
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
    pub confirmations: &'a Confirmations,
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
        spares: Vec<BackupId>,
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
            spares_sought: 0,
            more_spares_at: Time::NEVER,
            supervised_until: Time::NEVER,
        }
    }

    pub fn heads_abandoned(&self) -> u64 {
        self.heads_abandoned
    }

    pub fn seeks_room_for_removals(&self) -> bool {
        self.seeks_room_for_removals
    }

    pub fn is_supervised(&self, now: Time) -> bool {
        now < self.supervised_until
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
            (Some(trouble), Some(head)) => {
                let prompt = self.blame(trouble, head, parts.placement, turn);
                to_keep((trouble, prompt), chain, head, parts.placement, turn)
            }
            _ if !self.is_outdated(chain, parts, turn) => return Step::Append,
            (_, Some(head)) if !head.is_drained() => return Step::Drain,
            (_, head) => {
                self.slow_heads_left = 0;
                let too_full = head.filter(|_| self.seeks_room_for_removals);
                too_full.map(Head::backups_for_removals).unwrap_or_default()
            }
        };
        for spare in chain.confirmations.silent_spares(UNANSWERED_BRIEFS_MAX) {
            parts.placement.note_slow(spare, turn);
        }
        // The spares were drawn at random, and as backups they can help to rule this head out.
        let spares = chain.head.into_iter().flat_map(|it| it.jury.spares());
        let spares = Vec::from_iter(spares.filter(|&it| !chain.is_silent(it)));
        let backups = self.next_backups(
            chain,
            (&keep, &spares),
            trouble.is_some(),
            parts.placement,
            turn,
        );
        let spares = parts.placement.spares(&backups, &spares, turn);
        (self.spares_sought, self.more_spares_at) = (parts.placement.revision(), Time::NEVER);
        if let Some(head) = chain.head {
            (self.hedging).note_lag(head.lateness().usual_lag(turn.now), turn.now);
        }
        (self.changed, self.seeks_room_for_removals) = (turn.now, false);
        self.in_a_row += u32::from(!backups.is_empty());
        Step::Change {
            backups,
            spares,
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
        let trouble = (trouble.or_else(|| self.foreseen_trouble(head, chain.unsent)))
            .or_else(|| self.lacks_jurors(chain, head, placement, turn))?;
        let must_rest = self.in_a_row >= QUICK_CHANGES_MAX
            && turn.now < self.changed + self.timing.head_change().first;
        let would_help = match &trouble {
            Trouble::Broken | Trouble::Uncounted => true,
            // The next head could count only once these very backups had closed this one.
            _ if self.needs_closes(chain, turn.now) => chain.can_do_without(|it| {
                let is_in_doubt = chain.is_silent(it) || placement.has_failed(it, turn);
                trouble.names(it)
                    || is_in_doubt
                        && head.backup_at(it.addr).is_none()
                        && !head.lateness().successors().contains(&it)
            }),
            // These backups still grant the lease, and their disks may return.
            _ if placement.have_all_disks_failed() => false,
            Trouble::Silent(_) | Trouble::Late(_) | Trouble::DiskFailed(_) => true,
            // A slow backup is better than none.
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

    /// An earlier head lacks closes and no coordinator rules it out, but its spares still could.
    fn lacks_jurors(
        &self,
        chain: Situation,
        head: &Head,
        placement: &Placement,
        turn: &Turn,
    ) -> Option<Trouble> {
        let mut wanted = (chain.earlier.ended_heads()).flat_map(|it| it.jury.wanted_spares());
        let is_unused = |it: BackupId| {
            head.backup_at(it.addr).is_none()
                && !chain.is_silent(it)
                && !placement.has_failed(it, turn)
                && placement.is_still_eligible(it)
        };
        let is_stuck = turn.now >= self.supervised_until
            && turn.now >= self.changed + self.hedging.wait_for_renewal(turn.now)
            && head.is_open()
            && chain.can_do_without(|_| false);
        (is_stuck && wanted.any(is_unused)).then_some(Trouble::Uncounted)
    }

    /// No coordinator is expected to help, but the present jurors can still do without one.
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
            Trouble::Broken | Trouble::Uncounted | Trouble::DiskFailed(_) => return Vec::new(),
            Trouble::Silent(silent) => silent,
            Trouble::Late(late) => {
                // The next wait doubles, however long it took to find a successor.
                let most = self.hedging.wait_for_one(Duration::ZERO, turn.now);
                (self.hedging).note_lag(head.lateness().waited(turn.now).min(most), turn.now);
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
    fn is_outdated(&mut self, chain: Situation, parts: &mut Parts, turn: &Turn) -> bool {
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
            let found = parts
                .placement
                .for_head((&[], &[]), one_will_do, turn)
                .len();
            return found == COPIES || has_rested && found > head.backups().count();
        }
        let is_eligible = |backup| parts.placement.is_still_eligible(backup);
        let has_revision = parts.segments.has_ready_revision(parts.log) && chain.may_publish;
        if !has_rested {
            return head.is_disk_low() && !head.backups().all(is_eligible)
                || has_revision
                    && (parts.log.is_too_long_on_disk()
                        || scatterback_log::dates::is_awaited(parts.log));
        }
        has_revision
            || !head.jury.all().all(is_eligible)
            || self.seeks_room_for_removals
            || self.could_be_in_more_racks(chain, head, parts.placement, turn)
            || self.could_have_better_spares(chain, head, parts.placement, turn)
    }

    fn could_have_better_spares(
        &mut self,
        chain: Situation,
        head: &Head,
        placement: &mut Placement,
        turn: &Turn,
    ) -> bool {
        if self.spares_sought != placement.revision() {
            let backups = Vec::from_iter(head.backups());
            let alive = head
                .jury
                .spares()
                .filter(|it| it.is_alive(turn.map))
                .count();
            let dead = head.jury.spares().count() - alive;
            // A recovery would need every one of the backups.
            if dead == SPARES_MAX {
                return true;
            }
            let has_more = dead > 0
                || alive < SPARES_MAX && alive < placement.spares(&backups, &[], turn).len();
            // Just after a death or a return, the disks have more urgent work.
            let due = self
                .more_spares_at
                .min(turn.now + self.timing.crowded_head());
            self.more_spares_at = if has_more { due } else { Time::NEVER };
            self.spares_sought = placement.revision();
        }
        if turn.now >= self.more_spares_at {
            return true;
        }
        let mut silent = chain.confirmations.silent_spares(UNANSWERED_BRIEFS_MAX);
        silent.next().is_some()
            && turn.now >= self.changed + self.timing.crowded_head()
            && placement.has_spare(head.jury.all(), turn)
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
        (prompt, spares): (&[BackupId], &[BackupId]),
        after_trouble: bool,
        placement: &mut Placement,
        turn: &Turn,
    ) -> Vec<BackupId> {
        // With no coordinator the map may name the dead, and a head that failed on one of those
        // could never be left. So a master then stays with the backups that it knows.
        let may_stay =
            |backup: BackupId| backup.is_alive(turn.map) && placement.is_still_eligible(backup);
        match chain
            .head
            .filter(|it| !(after_trouble && it.jury.has_spares()))
        {
            Some(head) if self.needs_closes(chain, turn.now) && head.backups().all(may_stay) => {
                head.backups().collect()
            }
            _ => placement.for_head(
                (prompt, spares),
                chain.lease.one_backup_will_do(turn.now),
                turn,
            ),
        }
    }
}

impl Situation<'_> {
    /// Whether this spare has left a brief unanswered.
    fn is_silent(self, spare: BackupId) -> bool {
        self.confirmations.silent_spares(0).any(|it| it == spare)
    }

    /// Whether one more head could count with no help from these jurors or from a coordinator.
    fn can_do_without(self, is_away: impl Fn(BackupId) -> bool) -> bool {
        self.head.is_some_and(|it| it.jury.can_do_without(&is_away))
            && (self.counts || self.earlier.can_do_without(&is_away) && !self.earlier.is_full())
    }
}

/// The backups to keep after trouble, the best first. A head on jurors of the earlier ones needs
/// no coordinator to count, which matters more than its racks.
fn to_keep(
    (trouble, mut prompt): (&Trouble, Vec<BackupId>),
    chain: Situation,
    head: &Head,
    placement: &Placement,
    turn: &Turn,
) -> Vec<BackupId> {
    if let Trouble::Late(_) = trouble {
        prompt.extend(head.lateness().successors());
    }
    if !head.jury.has_spares() {
        return prompt;
    }
    let heads = || chain.earlier.ended_heads().chain([head]);
    let has_failed = |it: &BackupId| placement.has_failed(*it, turn);
    let is_wanted = |it| {
        let mut ended = chain.earlier.ended_heads();
        ended.any(|head| head.jury.wanted_spares().any(|spare| spare == it))
    };
    // What has silenced one node may have silenced its whole rack, or its zone.
    let failed = heads().flat_map(Head::backups).filter(has_failed);
    let failed = Vec::from_iter(failed.map(|it| site_of(it.node, turn.map)));
    let mut jurors = Vec::from_iter(head.jury.all().filter(|it| !has_failed(it)));
    jurors.sort_by_key(|&it| {
        let site = site_of(it.node, turn.map);
        let suspicion = failed.iter().map(|failed| failed.crowding(site)).max();
        let is_kept = head.backup_at(it.addr).is_some() && *trouble != Trouble::Uncounted;
        (!is_kept, chain.is_silent(it), suspicion, !is_wanted(it))
    });
    [prompt, jurors].concat()
}

fn failed_disks(head: &Head, placement: &Placement, map: &ClusterMap) -> Option<Trouble> {
    let ineligible = head
        .backups()
        .filter(|it| !placement.is_still_eligible(*it));
    let failed = Vec::from_iter(ineligible.filter(|it| it.is_disk_failed(map)));
    (!failed.is_empty()).then_some(Trouble::DiskFailed(failed))
}
