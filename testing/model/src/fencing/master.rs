//! The master: it changes head, decides when a head counts, says OK, and holds a lease.

use super::backup::Backup;
use super::{Fencing, Flaw, HEADS_MAX, HeadId, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Master {
    heads: [Head; HEADS_MAX],
    /// The newest head for which an Open was sent. All earlier ones have ended.
    pub current: HeadId,
    /// The writes up to this one got an OK.
    pub saved: u8,
    /// The newest head to whose backups the watched request went, once it has. It goes to those of
    /// the earlier heads too.
    pub watched: Option<HeadId>,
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

    fn phase(&self, head: HeadId) -> Phase {
        self.heads[usize::from(head)].phase
    }
}

impl Fencing {
    pub(super) fn master_steps(&self, state: &State, offer: &mut impl FnMut(MasterStep)) {
        let master = &state.master;
        if usize::from(master.current) + 1 < self.heads.len() {
            offer(MasterStep::ChangeHead);
        }
        if master.phase(master.current) == Phase::Opening
            && state
                .backups_of(master.current)
                .all(|backup| backup.confirmed(master.current).is_some())
        {
            offer(MasterStep::SeeOpened);
        }
        for head in master.head_ids() {
            if master.phase(head) == Phase::Open && self.may_count(state, head) {
                offer(MasterStep::Count(head));
            }
            // (rule: fixed-backups) a head ends at its acknowledged length, and nothing more is asked of it.
            let is_current = head == master.current;
            if (is_current || self.has(Flaw::OkFromEndedHead)) && self.may_say_ok(state, head) {
                offer(MasterStep::SayOk(head));
            }
            if (is_current || self.has(Flaw::RenewEndedHead))
                && self.watch_lease
                && master.watched.is_none()
            {
                offer(MasterStep::SendWatched(head));
            }
        }
    }

    pub(super) fn master_takes(&self, state: &mut State, step: MasterStep) {
        let master = &mut state.master;
        match step {
            MasterStep::ChangeHead => {
                master.current += 1;
                master.heads[usize::from(master.current)].digest = master.saved;
            }
            MasterStep::SeeOpened => master.heads[usize::from(master.current)].phase = Phase::Open,
            MasterStep::Count(head) => master.heads[usize::from(head)].phase = Phase::Counting,
            MasterStep::SayOk(_) => master.saved += 1,
            MasterStep::SendWatched(head) => {
                master.watched = Some(head);
                if self.has(Flaw::LeaseFromAnswer) {
                    // The lease starts now, on the strength of grants made earlier.
                    for backup in &mut state.backups {
                        backup.answered_watched[usize::from(head)] =
                            backup.confirmed(head).is_some();
                    }
                }
            }
        }
    }

    /// Whether the master holds, or can come to hold, a lease that starts with the watched request.
    /// (rule: wait-out-the-lease) it needs an answer or a close from each backup of each head since one that counted.
    pub(super) fn has_watched_lease(&self, state: &State) -> bool {
        let Some(newest) = state.master.watched else {
            return false;
        };
        let has_granted = |head: HeadId| {
            self.all_backups(state, head, Flaw::LeaseFromTwo, |backup| {
                backup.answered_watched[usize::from(head)]
                    || (head < newest && backup.has_closed(head))
            })
        };
        (0..=newest).any(|oldest| {
            let counts = state.master.phase(oldest) == Phase::Counting
                || self.has(Flaw::LeaseBeforeCounting);
            let is_joint = oldest < newest;
            counts
                && (oldest..=newest).all(|head| {
                    let is_left_out =
                        self.has(Flaw::LeaseSkipsAbandonedHead) && oldest < head && head < newest;
                    (has_granted(head) || is_left_out) && (!is_joint || self.takes_writes(head))
                })
        })
    }

    /// The writes that the digest does not cover go to this head, even if an earlier one has some
    /// too.
    pub(super) fn sent_record(&self, state: &State, head: HeadId, length: u8) -> bool {
        self.takes_writes(head)
            && (state.master.phase(head) != Phase::Opening || self.has(Flaw::DataBeforeOpen))
            && state.master.digest(head) + length <= self.writes
    }

    pub(super) fn sent_close(&self, state: &State, head: HeadId) -> bool {
        (head + 1..=state.master.current).any(|later| {
            state.master.phase(later) != Phase::Opening || self.has(Flaw::CloseBeforeOpen)
        })
    }

    /// The real master asks only when it must. Here it always may.
    pub(super) fn sent_raise_min_open_segment(&self, state: &State, head: HeadId) -> bool {
        state.master.phase(head) != Phase::Opening || self.has(Flaw::MinOpenSegmentBeforeOpen)
    }

    /// (rule: close-before-count) no earlier head may be provable any more.
    fn may_count(&self, state: &State, head: HeadId) -> bool {
        if state.min_open_segment >= Some(head) {
            return true;
        }
        let Some(previous) = head.checked_sub(1) else {
            return self.has(Flaw::FirstHeadNeedsNoMinOpenSegment);
        };
        // Two closes are too few: both could be undone by old disks.
        if !self.takes_writes(previous) && !self.has(Flaw::CountAfterClosingReadOnlyHead) {
            return false;
        }
        let counted = |head| state.master.phase(head) == Phase::Counting;
        let closed = |head| {
            self.all_backups(state, head, Flaw::CountAfterTwoCloses, |backup| {
                backup.has_closed(head)
            })
        };
        match self.flaw {
            Some(Flaw::CountAtOnce) => counted(previous),
            Some(Flaw::CountPastAbandonedHead) => {
                (0..head).rfind(|&head| counted(head)).is_some_and(closed)
            }
            Some(Flaw::CountAfterUncountedHead) => closed(previous),
            _ => (0..head).any(|oldest| {
                counted(oldest)
                    && (oldest..head)
                        .all(|head| closed(head) && (self.takes_writes(head) || head == previous))
            }),
        }
    }

    fn may_say_ok(&self, state: &State, head: HeadId) -> bool {
        let master = &state.master;
        master.phase(head) == Phase::Counting
            && self.all_backups(state, head, Flaw::OkAfterTwo, |backup| {
                backup
                    .confirmed(head)
                    .is_some_and(|it| master.digest(head) + it.length > master.saved)
            })
    }

    fn all_backups(
        &self,
        state: &State,
        head: HeadId,
        two: Flaw,
        said: impl Fn(&Backup) -> bool,
    ) -> bool {
        state.backups_of(head).filter(|backup| said(backup)).count() + usize::from(self.has(two))
            >= self.heads[usize::from(head)].len()
    }
}
