//! What a coordinator may conclude from the answers to its seals: where the log ends
//! (rule: proof-of-end), and when its lease does (rule: wait-out-the-lease).

use super::backup::{Answer, Disk, Replica};
use super::backups::Backups;
use super::coordinator::Coordinator;
use super::master::Master;
use super::{Fencing, Flaw, HeadId};

pub struct End {
    /// The log consists of the writes up to this one.
    pub writes: u8,
    /// The new owner's wait starts after the watched request was sent.
    pub outwaits_watched: bool,
}

/// The answers that the coordinator has. The master is consulted only for its heads' digests, which
/// those answers would carry.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    model: &'a Fencing,
    master: &'a Master,
    backups: &'a Backups,
    coordinator: &'a Coordinator,
}

impl<'a> Evidence<'a> {
    pub fn new(
        model: &'a Fencing,
        master: &'a Master,
        backups: &'a Backups,
        coordinator: &'a Coordinator,
    ) -> Evidence<'a> {
        Evidence {
            model,
            master,
            backups,
            coordinator,
        }
    }

    /// A coordinator may choose any of these.
    pub fn provable_ends(self) -> impl Iterator<Item = End> {
        // No head of a log without a min open segment has ever counted.
        let empty = self
            .coordinator
            .death()
            .filter(|death| death.min_open_segment.is_none());
        let empty = empty.map(|_| End {
            writes: 0,
            outwaits_watched: false,
        });
        let proven = move |head| [self.unbroken_proof(head), self.restarted_proof(head)];
        self.master
            .head_ids()
            .flat_map(proven)
            .flatten()
            .chain(empty)
            .chain(self.recorded_proof())
    }

    /// A sealed backup that has run since it opened the head holds all that it confirmed, and will
    /// never confirm more, nor a close. So any one will do: take the shortest, and the earliest
    /// last grant.
    fn unbroken_proof(self, head: HeadId) -> Option<End> {
        let witnesses = self
            .answers(head)
            .filter(|answer| answer.unbroken[usize::from(head)])
            .filter_map(|answer| Some((answer, open_length(answer, head)?)));
        Some(End {
            writes: self.master.digest(head) + witnesses.clone().map(|(_, length)| length).min()?,
            outwaits_watched: witnesses
                .into_iter()
                .all(|(answer, _)| answer.granted_since_watched),
        })
    }

    /// With a min open segment at a head that takes no writes, the store also records how far the
    /// log was saved. One seal stops that head's lease, and then a whole lease is waited out. But an
    /// empty disk may be another machine's, and so may an image (rule: copies-are-not-originals).
    fn recorded_proof(self) -> Option<End> {
        let head = self
            .coordinator
            .death()?
            .min_open_segment
            .filter(|&head| !self.model.takes_writes(head))?;
        let outwaits_watched = self
            .answers(head)
            .filter(|answer| answer.disk != Disk::Emptied || self.model.has(Flaw::NamesakeFences))
            .filter(|answer| !answer.has_moved || self.model.has(Flaw::ImageFences))
            .map(|answer| answer.came_after_watched)
            .min()?;
        (!self.model.has(Flaw::ReadOnlyHeadNeedsBoth)).then_some(End {
            writes: self.master.digest(head),
            outwaits_watched,
        })
    }

    /// Any of the disks may be old, so all three are heard, in case just one is sound.
    fn restarted_proof(self, head: HeadId) -> Option<End> {
        let (answers_min, open_min) = match self.model.flaw {
            Some(Flaw::ReadOnlyHeadNeedsBoth) if !self.model.takes_writes(head) => (2, 2),
            // It is empty, and only the min open segment lets a later head count, so no disk can be
            // too old.
            _ if !self.model.takes_writes(head) => (1, 1),
            _ if self.model.confirm_disks => return None,
            Some(Flaw::RestartedProvesAlone) => (1, 1),
            Some(Flaw::ExitSparesProof) if self.coordinator.waives_wait() => (1, 1),
            Some(Flaw::TwoAnswersSuffice) => (2, 2),
            Some(Flaw::OneOpenSuffices) => (3, 1),
            _ => (3, 2),
        };
        let answers = (self.answers(head))
            .filter(move |it| !it.has_moved || self.model.has(Flaw::ImageProvesEnd));
        let lengths = answers
            .clone()
            .filter_map(|answer| open_length(answer, head));
        let closed = answers
            .clone()
            .any(|answer| replica(answer, head).is_some_and(|replica| replica.closed));
        if answers.clone().count() < answers_min
            || lengths.clone().count() < open_min
            || (closed && !self.model.has(Flaw::IgnoreClosed))
            || (self.shows_later_data(head) && !self.model.has(Flaw::IgnoreLaterData))
        {
            return None;
        }
        let length = if self.model.has(Flaw::ShortestOfRestarted) {
            lengths.min()
        } else {
            lengths.max()
        }?;
        Some(End {
            writes: self.master.digest(head) + length,
            outwaits_watched: answers
                .into_iter()
                .any(|answer| answer.granted_since_watched),
        })
    }

    fn answers(self, head: HeadId) -> impl Iterator<Item = &'a Answer> + Clone {
        self.backups.of(head).filter_map(|backup| backup.answer())
    }

    fn shows_later_data(self, head: HeadId) -> bool {
        (head + 1..=self.master.current()).any(|later| {
            self.answers(later)
                .any(|answer| replica(answer, later).is_some_and(|it| it.length > 0))
        })
    }
}

fn replica(answer: &Answer, head: HeadId) -> Option<Replica> {
    answer.replicas[usize::from(head)]
}

fn open_length(answer: &Answer, head: HeadId) -> Option<u8> {
    replica(answer, head)
        .filter(|replica| !replica.closed)
        .map(|replica| replica.length)
}
