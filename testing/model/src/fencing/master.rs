//! The master: it changes head, decides when a head counts, says OK, and holds a lease.

use super::backup::Backup;
use super::backups::Backups;
use super::{Fencing, Flaw, HEADS_MAX, HeadId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Master {
    heads: [Head; HEADS_MAX],
    /// The newest head for which an Open was sent. All earlier ones have ended.
    current: HeadId,
    /// The writes up to this one got an OK.
    saved: u8,
    /// The newest head to whose backups the watched request went, once it has. It goes to those of
    /// the earlier heads too.
    watched: Option<HeadId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Head {
    /// The writes that its digest covers. Its own records are those that follow.
    digest: u8,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Opening,
    /// All three backups confirmed the Open. Data, closes and the min open segment are on their
    /// way.
    Open,
    /// Good for an OK and for a lease.
    Counting,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MasterStep {
    /// For any reason: the head is full, a backup stalled or refused, or the Open went unanswered.
    ChangeHead,
    SeeOpened,
    Count(HeadId),
    SayOk(HeadId),
    SendWatched(HeadId),
}

impl Master {
    pub fn head_ids(&self) -> impl Iterator<Item = HeadId> + use<> {
        0..=self.current
    }

    pub fn digest(&self, head: HeadId) -> u8 {
        self.heads[usize::from(head)].digest
    }

    pub fn current(&self) -> HeadId {
        self.current
    }

    pub fn saved(&self) -> u8 {
        self.saved
    }

    pub fn watched(&self) -> Option<HeadId> {
        self.watched
    }

    pub fn steps(
        &self,
        model: &Fencing,
        backups: &Backups,
        min_open_segment: Option<HeadId>,
        offer: &mut impl FnMut(MasterStep),
    ) {
        if usize::from(self.current) + 1 < model.heads.len() {
            offer(MasterStep::ChangeHead);
        }
        if self.phase(self.current) == Phase::Opening
            && backups
                .of(self.current)
                .all(|backup| backup.confirmed(self.current).is_some())
        {
            offer(MasterStep::SeeOpened);
        }
        for head in self.head_ids() {
            if self.phase(head) == Phase::Open
                && (min_open_segment >= Some(head)
                    || self.are_earlier_heads_closed(model, backups, head))
            {
                offer(MasterStep::Count(head));
            }
            // A head ends at its acknowledged length, and nothing more is asked of it
            // (rule: fixed-backups).
            let is_current = head == self.current;
            if (is_current || model.has(Flaw::OkFromEndedHead))
                && self.may_say_ok(model, backups, head)
            {
                offer(MasterStep::SayOk(head));
            }
            if (is_current || model.has(Flaw::RenewEndedHead))
                && model.watch_lease
                && self.watched.is_none()
            {
                offer(MasterStep::SendWatched(head));
            }
        }
    }

    pub fn take(&mut self, step: MasterStep) {
        match step {
            MasterStep::ChangeHead => {
                self.current += 1;
                self.heads[usize::from(self.current)].digest = self.saved;
            }
            MasterStep::SeeOpened => self.heads[usize::from(self.current)].phase = Phase::Open,
            MasterStep::Count(head) => self.heads[usize::from(head)].phase = Phase::Counting,
            MasterStep::SayOk(_) => self.saved += 1,
            MasterStep::SendWatched(head) => self.watched = Some(head),
        }
    }

    /// Whether the master holds, or can come to hold, a lease that starts with the watched request.
    /// It needs an answer or a close from each backup of each head since one that counted
    /// (rule: wait-out-the-lease).
    pub fn has_watched_lease(&self, model: &Fencing, backups: &Backups) -> bool {
        let Some(newest) = self.watched else {
            return false;
        };
        let has_granted = |head: HeadId| {
            all_say(model, backups, head, Flaw::LeaseFromTwo, |backup| {
                backup.has_answered_watched(head) || (head < newest && backup.has_closed(head))
            })
        };
        (0..=newest).any(|oldest| {
            let counts =
                self.phase(oldest) == Phase::Counting || model.has(Flaw::LeaseBeforeCounting);
            let is_joint = oldest < newest;
            counts
                && (oldest..=newest).all(|head| {
                    let is_left_out =
                        model.has(Flaw::LeaseSkipsAbandonedHead) && oldest < head && head < newest;
                    (has_granted(head) || is_left_out) && (!is_joint || model.takes_writes(head))
                })
        })
    }

    /// The writes that the digest does not cover go to this head, even if an earlier one has some
    /// too.
    pub fn sent_record(&self, model: &Fencing, head: HeadId, length: u8) -> bool {
        model.takes_writes(head)
            && (self.phase(head) != Phase::Opening || model.has(Flaw::DataBeforeOpen))
            && self.digest(head) + length <= model.writes
    }

    pub fn sent_close(&self, model: &Fencing, head: HeadId) -> bool {
        (head + 1..=self.current)
            .any(|later| self.phase(later) != Phase::Opening || model.has(Flaw::CloseBeforeOpen))
    }

    /// The real master asks only when it must. Here it always may.
    pub fn sent_raise_min_open_segment(&self, model: &Fencing, head: HeadId) -> bool {
        self.phase(head) != Phase::Opening || model.has(Flaw::MinOpenSegmentBeforeOpen)
    }

    /// A head counts only once no earlier one can prove the end (rule: close-before-count). That
    /// takes either these closes, or the min open segment.
    fn are_earlier_heads_closed(&self, model: &Fencing, backups: &Backups, head: HeadId) -> bool {
        let Some(previous) = head.checked_sub(1) else {
            return model.has(Flaw::FirstHeadNeedsNoMinOpenSegment);
        };
        // Two closes are too few: both could be undone by old disks.
        if !model.takes_writes(previous) && !model.has(Flaw::CountAfterClosingReadOnlyHead) {
            return false;
        }
        let counted = |head| self.phase(head) == Phase::Counting;
        let closed = |head| {
            all_say(model, backups, head, Flaw::CountAfterTwoCloses, |backup| {
                backup.has_closed(head)
            })
        };
        match model.flaw {
            Some(Flaw::CountAtOnce) => counted(previous),
            Some(Flaw::CountPastAbandonedHead) => {
                (0..head).rfind(|&head| counted(head)).is_some_and(closed)
            }
            Some(Flaw::CountAfterUncountedHead) => closed(previous),
            _ => (0..head).any(|oldest| {
                counted(oldest)
                    && (oldest..head)
                        .all(|head| closed(head) && (model.takes_writes(head) || head == previous))
            }),
        }
    }

    fn may_say_ok(&self, model: &Fencing, backups: &Backups, head: HeadId) -> bool {
        self.phase(head) == Phase::Counting
            && all_say(model, backups, head, Flaw::OkAfterTwo, |backup| {
                backup
                    .confirmed(head)
                    .is_some_and(|it| self.digest(head) + it.length > self.saved)
            })
    }

    fn phase(&self, head: HeadId) -> Phase {
        self.heads[usize::from(head)].phase
    }
}

/// With the flaw `two`, the master does without one of the head's backups.
fn all_say(
    model: &Fencing,
    backups: &Backups,
    head: HeadId,
    two: Flaw,
    said: impl Fn(&Backup) -> bool,
) -> bool {
    backups.of(head).filter(|backup| !said(backup)).count() <= usize::from(model.has(two))
}
