//! Decides when a member of etcd may vote under its old identity (rule: store-never-goes-back).
//!
//! This is asked only while the other members have no quorum. The decision is a pure function, and
//! the exhaustive model in `testing/model` runs this very code.

use serde::{Deserialize, Serialize};

/// What a member has on its disk. A greater value has the better claim to a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Log {
    /// The disk holds nothing that a leader wrote.
    Empty,
    Damaged,
    /// The log ends here, but etcd keeps failing on this disk. It counts as damaged for a while.
    Withheld {
        term: u64,
        index: u64,
    },
    /// The log is empty or damaged, and an operator lets the member vote nevertheless.
    LossAccepted,
    /// The log's last entry. Raft, too, compares logs by term and then by index.
    Ends {
        term: u64,
        index: u64,
    },
}

impl Log {
    /// The term and the index of its last entry, whether or not it is withheld.
    pub fn end(self) -> Option<(u64, u64)> {
        match self {
            Log::Withheld { term, index } | Log::Ends { term, index } => Some((term, index)),
            Log::Empty | Log::Damaged | Log::LossAccepted => None,
        }
    }
}

/// What one member sees another doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seen {
    /// It has yet to start etcd.
    Waiting(Log),
    /// It has decided to start etcd, and may do so without looking at the others again.
    Starting(Log),
    /// It runs etcd, and has yet to hear of any quorum.
    Founding,
    /// It runs etcd otherwise.
    Running,
    Silent,
}

impl Seen {
    /// The member's log, which is known only until it runs etcd.
    pub fn log(self) -> Option<Log> {
        match self {
            Seen::Waiting(log) | Seen::Starting(log) => Some(log),
            Seen::Founding | Seen::Running | Seen::Silent => None,
        }
    }

    pub fn runs_etcd(self) -> bool {
        matches!(self, Seen::Founding | Seen::Running)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Start a new cluster, together with the other members.
    Found,
    /// Start from the log on disk.
    Resume,
    /// Start from the log on disk once the silent members have had time to return. If this disk is
    /// older than it looks, they may have the only copies of a commit.
    ResumeWithoutSilent,
    /// Start empty, under the identity that the running members know, and so elect one of them.
    ElectSurvivor,
    /// Do nothing yet, for this reason.
    Wait(&'static str),
}

/// Decides for the member with this `name` and `log`.
///
/// Only as many members start as make a quorum, those with the best logs first. Each of them is
/// then needed for an election, so Raft elects the best log that there is, even if some disks have
/// gone back in time. More may start only if their logs are as good as the best.
pub fn decide(name: &str, log: Log, others: &[(&str, Seen)]) -> Decision {
    let any = |matches: fn(Seen) -> bool| others.iter().any(|&(_, seen)| matches(seen));
    let all = |matches: fn(Seen) -> bool| others.iter().all(|&(_, seen)| matches(seen));
    let is_ahead = |&&(other, seen): &&(&str, Seen)| match seen {
        Seen::Waiting(theirs) => (theirs, name) > (log, other),
        Seen::Starting(_) | Seen::Founding | Seen::Running => true,
        Seen::Silent => false,
    };
    let ahead = || others.iter().filter(is_ahead);
    let is_needed = ahead().count() < quorum(others.len() + 1);
    let is_best = ahead().all(|(_, seen)| seen.log() == Some(log));
    let is_next = ahead().all(|(_, seen)| seen.runs_etcd());
    let is_new = |seen: Seen| seen.log() == Some(Log::Empty) || seen == Seen::Founding;
    let has_survivor = any(|seen| seen == Seen::Running);
    match log {
        Log::Ends { .. } if !is_needed && !is_best => {
            Decision::Wait("members with better logs go first")
        }
        Log::Ends { .. } if any(|seen| seen == Seen::Silent) => Decision::ResumeWithoutSilent,
        Log::Ends { .. } => Decision::Resume,
        Log::Empty if all(is_new) => Decision::Found,
        Log::LossAccepted if is_needed && is_next && has_survivor => Decision::ElectSurvivor,
        Log::LossAccepted => Decision::Wait("the members that have logs go first"),
        Log::Empty | Log::Damaged | Log::Withheld { .. } => {
            Decision::Wait("a member without a log joins only a quorum, or all of a new cluster")
        }
    }
}

/// What must have passed before a decision to start is carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    None,
    /// A leader that has lost its quorum must first step down, and so forget what it thinks this
    /// member holds.
    StepDown,
    /// The silent members must also have had time to return, or to finish starting etcd.
    ForSilent,
}

/// Each member waits for the silent ones itself. Another that is starting may have decided when it
/// still saw them, since a member is also silent while it becomes etcd.
pub fn delay(decision: Decision, others: &[(&str, Seen)]) -> Delay {
    match decision {
        Decision::ResumeWithoutSilent | Decision::ElectSurvivor => Delay::ForSilent,
        Decision::Resume if others.iter().any(|(_, seen)| seen.runs_etcd()) => Delay::StepDown,
        Decision::Resume | Decision::Found | Decision::Wait(_) => Delay::None,
    }
}

/// Whether a quorum of this member and those that are there might lack a commit. `shown` is the log
/// that each of the `others` has last shown.
///
/// A commit is on three disks, and so on two if one has gone back. Two members whose logs are better
/// than all that can vote now must therefore be waited for, however long they take.
pub fn may_pass_over_a_commit(log: Log, others: &[(&str, Seen)], shown: &[Option<Log>]) -> bool {
    let votes = |(&(_, seen), &shown): (&(&str, Seen), &Option<Log>)| match seen {
        Seen::Silent => None,
        Seen::Waiting(log) | Seen::Starting(log) => Some(log),
        Seen::Founding | Seen::Running => shown,
    };
    let best = others.iter().zip(shown).filter_map(votes);
    let best = best.fold(log, Log::max);
    let better = shown.iter().flatten().filter(|it| it.end() > best.end());
    matches!(log, Log::Ends { .. }) && better.count() >= 2
}

/// Whether a member that starts now has enough others with logs to make a quorum with.
pub fn may_make_quorum(others: &[(&str, Seen)]) -> bool {
    let may_vote = |seen: Seen| seen.runs_etcd() || seen.log() >= Some(Log::LossAccepted);
    others.iter().filter(|it| may_vote(it.1)).count() + 1 >= quorum(others.len() + 1)
}

/// How many of so many members make a quorum.
pub fn quorum(members: usize) -> usize {
    members / 2 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNNING: Seen = Seen::Running;
    const SHORT: Log = Log::Ends { term: 3, index: 7 };
    const LONG: Log = Log::Ends { term: 3, index: 8 };

    fn decide_for_c(log: Log, [a, b, d, e]: [Seen; 4]) -> Decision {
        decide("c", log, &[("a", a), ("b", b), ("d", d), ("e", e)])
    }

    #[test]
    fn equal_logs_all_resume_and_a_fourth_best_does_not() {
        let others = [Seen::Waiting(LONG); 4];
        assert_eq!(
            decide("z", LONG, &others.map(|it| ("a", it))),
            Decision::Resume
        );
        assert!(matches!(decide_for_c(SHORT, others), Decision::Wait(_)));
    }

    #[test]
    fn only_two_better_logs_that_cannot_vote_are_waited_for() {
        let withheld = Log::Withheld { term: 3, index: 8 };
        let (silent, laggard) = ((Seen::Silent, Some(LONG)), (RUNNING, Some(SHORT)));
        let held_back = (Seen::Waiting(withheld), Some(withheld));
        let waits = |log, others: [(Seen, Option<Log>); 4]| {
            may_pass_over_a_commit(log, &others.map(|it| ("a", it.0)), &others.map(|it| it.1))
        };
        for absent in [silent, held_back] {
            assert!(waits(SHORT, [silent, absent, laggard, laggard]));
            assert!(!waits(LONG, [silent, absent, laggard, laggard]));
            for present in [RUNNING, Seen::Waiting(LONG)] {
                assert!(!waits(
                    SHORT,
                    [silent, absent, (present, Some(LONG)), laggard]
                ));
            }
            for other in [None, Some(Log::Empty), Some(SHORT)] {
                assert!(!waits(
                    SHORT,
                    [(Seen::Silent, other), absent, laggard, laggard]
                ));
            }
        }
    }

    #[test]
    fn a_member_without_a_log_votes_only_on_an_operators_word_and_only_if_needed() {
        let (silent, accepted) = (Seen::Silent, Seen::Waiting(Log::LossAccepted));
        let waits = |log, others| matches!(decide_for_c(log, others), Decision::Wait(_));
        assert!(waits(Log::Empty, [RUNNING, RUNNING, silent, silent]));
        assert!(waits(Log::Damaged, [Seen::Waiting(Log::Empty); 4]));
        assert_eq!(
            decide_for_c(Log::LossAccepted, [RUNNING, RUNNING, accepted, silent]),
            Decision::ElectSurvivor
        );
        // Two such votes could elect the survivor that has the shorter log.
        assert!(waits(
            Log::LossAccepted,
            [accepted, RUNNING, RUNNING, silent]
        ));
        assert!(waits(
            Log::LossAccepted,
            [RUNNING, RUNNING, RUNNING, silent]
        ));
        assert!(waits(
            Log::LossAccepted,
            [RUNNING, Seen::Waiting(LONG), silent, silent]
        ));
    }

    /// The three sound members all wait in this way, until an operator accepts the loss.
    #[test]
    #[should_panic(expected = "three sound members wait")]
    fn known_bug_the_store_waits_for_two_damaged_members_that_alone_have_the_last_write() {
        let waits_for_two_at = |index| {
            let damaged = Log::Withheld { term: 3, index };
            let logs = [SHORT, SHORT, damaged, damaged];
            may_pass_over_a_commit(
                SHORT,
                &logs.map(|it| ("a", Seen::Waiting(it))),
                &logs.map(Some),
            )
        };
        assert!(!waits_for_two_at(7));
        assert!(!waits_for_two_at(8), "three sound members wait");
    }
}
