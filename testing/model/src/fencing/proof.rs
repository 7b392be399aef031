//! What a coordinator may conclude from the answers to its seals: rule: proof-of-end, and rule: wait-out-the-lease.

use super::backup::{Answer, Replica};
use super::{Fencing, Flaw, HeadId, State};

pub struct End {
    /// The log consists of the writes up to this one.
    pub writes: u8,
    /// The new owner's wait starts after the watched request was sent.
    pub outwaits_watched: bool,
}

impl Fencing {
    /// A coordinator may choose any of these.
    pub(super) fn provable_ends(&self, state: &State) -> impl Iterator<Item = End> {
        // No head of a log without a min open segment has ever counted.
        let empty = state.death.filter(|death| death.min_open_segment.is_none());
        let empty = empty.map(|_| End {
            writes: 0,
            outwaits_watched: false,
        });
        let proven = |head| {
            [
                Self::unbroken_proof(state, head),
                self.restarted_proof(state, head),
            ]
        };
        state
            .master
            .head_ids()
            .flat_map(proven)
            .flatten()
            .chain(empty)
            .chain(self.recorded_proof(state))
    }

    /// Replicas below the min open segment are struck from each answer as it comes in.
    pub(super) fn believes(&self, state: &State, head: HeadId) -> bool {
        let min_open_segment = state.death.and_then(|death| death.min_open_segment);
        min_open_segment.is_some_and(|min_open_segment| {
            head >= min_open_segment || self.has(Flaw::IgnoreMinOpenSegment)
        })
    }

    /// A sealed backup that has run since it opened the head holds all that it confirmed, and will
    /// never confirm more, nor a close. So any one will do: take the shortest, and the earliest
    /// last grant.
    fn unbroken_proof(state: &State, head: HeadId) -> Option<End> {
        let witnesses = answers(state, head)
            .filter(|answer| answer.unbroken[usize::from(head)])
            .filter_map(|answer| Some((answer, open_length(answer, head)?)));
        Some(End {
            writes: state.master.digest(head)
                + witnesses.clone().map(|(_, length)| length).min()?,
            outwaits_watched: witnesses
                .into_iter()
                .all(|(answer, _)| answer.granted_since_watched),
        })
    }

    /// With a min open segment at a head that takes no writes, the store also records how far the
    /// log was saved. One seal stops that head's lease, whatever is on the disk, and then a whole
    /// lease is waited out.
    fn recorded_proof(&self, state: &State) -> Option<End> {
        let head = state
            .death?
            .min_open_segment
            .filter(|&head| !self.takes_writes(head))?;
        let outwaits_watched = answers(state, head)
            .map(|answer| answer.came_after_watched)
            .min()?;
        (!self.has(Flaw::ReadOnlyHeadNeedsBoth)).then_some(End {
            writes: state.master.digest(head),
            outwaits_watched,
        })
    }

    /// Any of the disks may be old, so all three are heard, in case just one is sound.
    fn restarted_proof(&self, state: &State, head: HeadId) -> Option<End> {
        let (answers_min, open_min) = match self.flaw {
            Some(Flaw::ReadOnlyHeadNeedsBoth) if !self.takes_writes(head) => (2, 2),
            // It is empty, and only the min open segment lets a later head count, so no disk can be
            // too old.
            _ if !self.takes_writes(head) => (1, 1),
            _ if self.confirm_disks => return None,
            Some(Flaw::RestartedProvesAlone) => (1, 1),
            Some(Flaw::ExitSparesProof) if state.watcher.waives_wait() => (1, 1),
            Some(Flaw::TwoAnswersSuffice) => (2, 2),
            Some(Flaw::OneOpenSuffices) => (3, 1),
            _ => (3, 2),
        };
        let answers = answers(state, head);
        let lengths = answers
            .clone()
            .filter_map(|answer| open_length(answer, head));
        let closed = answers
            .clone()
            .any(|answer| replica(answer, head).is_some_and(|replica| replica.closed));
        if answers.clone().count() < answers_min
            || lengths.clone().count() < open_min
            || (closed && !self.has(Flaw::IgnoreClosed))
            || (shows_later_data(state, head) && !self.has(Flaw::IgnoreLaterData))
        {
            return None;
        }
        let length = if self.has(Flaw::ShortestOfRestarted) {
            lengths.min()
        } else {
            lengths.max()
        }?;
        Some(End {
            writes: state.master.digest(head) + length,
            outwaits_watched: answers
                .into_iter()
                .any(|answer| answer.granted_since_watched),
        })
    }
}

fn answers(state: &State, head: HeadId) -> impl Iterator<Item = &Answer> + Clone {
    state
        .backups_of(head)
        .filter_map(|backup| backup.answer.as_ref())
}

fn replica(answer: &Answer, head: HeadId) -> Option<Replica> {
    answer.replicas[usize::from(head)]
}

fn open_length(answer: &Answer, head: HeadId) -> Option<u8> {
    replica(answer, head)
        .filter(|replica| !replica.closed)
        .map(|replica| replica.length)
}

fn shows_later_data(state: &State, head: HeadId) -> bool {
    (head + 1..=state.master.current).any(|later| {
        answers(state, later)
            .any(|answer| replica(answer, later).is_some_and(|replica| replica.length > 0))
    })
}
