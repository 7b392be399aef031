//! Five members of etcd crash, lose their disks and start again, and must keep every commit
//! (rule: store-never-goes-back).
//!
//! The members decide with the real [`decide`]. Raft is taken as given: any majority of the listed
//! members that are running may commit, and its leader then has the best log among them. A commit
//! is lost if that log is not the newest. A power cut is five crashes in a row.
//!
//! A member is silent while its wrapper becomes etcd. The others' wait for silent members is taken
//! to outlast that, and the real [`rule::delay`] says whether they wait.
//!
//! Left out are the order among logs that lack the newest commit, which here go by the members'
//! names, and a disk so old that it has an identity which the others have removed.

use scatterback_metastore::member::rule::{self, Decision, Delay, Log, Seen, decide};
use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "no commit is lost";
pub const THREE_VOTES: &str = "every commit takes three members";
pub const RECOVERS: &str = "while at most two members have failed, a quorum forms by itself";

const MEMBERS: usize = 5;
const NAMES: [&str; MEMBERS] = ["a", "b", "c", "d", "e"];

#[derive(Clone, Copy, Debug)]
pub struct Quorum {
    /// How many members may be without a log at once, because a disk was wiped.
    pub empty_disks: usize,
    /// How many members may have a disk that went back in time, at once.
    pub old_disks: usize,
    /// A member resumes only while no more than so many are down or without a log. The others
    /// return before its wait is over.
    pub stay_away: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A member without a log starts under its old identity.
    EmptyMemberVotes,
    /// Every member that has a log starts, although better ones are waiting.
    EveryLogResumes,
    /// A member joins a quorum under its old identity, without a commit that removes it.
    RejoinUnremoved,
    /// A member has itself removed while another has yet to be added again.
    RemoveTwo,
    /// A member waits for every other, however long that takes.
    AwaitEveryone,
    /// A member does not wait for silent ones if another is starting, which seems to have done so.
    TrustOthersWait,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct State {
    members: [Member; MEMBERS],
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Member {
    phase: Phase,
    disk: Disk,
    /// The cluster's configuration includes it.
    is_listed: bool,
    /// Its disk has gone back in time, and it has not had a commit since.
    is_old: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    Down,
    Waiting,
    /// It will start etcd, however much later.
    Decided,
    /// Its wrapper has ended, and etcd does not answer yet.
    Becoming,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Disk {
    Empty,
    Behind,
    Newest,
}

/// One bit for each member.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Crash(usize),
    Wipe(usize),
    RollBack(usize),
    Boot(usize),
    Decide(usize),
    Exec(usize),
    Start(usize),
    Commit(Set),
    /// These members commit the removal of that one, which sets its log aside.
    Remove(Set, usize),
    /// These members commit the addition of that one, under a new identity.
    Add(Set, usize),
    /// The same, for a member that does not ask for it, before another member is removed.
    Refill(Set, usize),
}

impl State {
    fn set(&self, matches: impl Fn(&Member) -> bool) -> Set {
        let indexes = (0..MEMBERS).filter(|&index| matches(&self.members[index]));
        indexes.map(|index| 1 << index).sum()
    }

    fn count(&self, matches: impl Fn(&Member) -> bool) -> usize {
        self.set(matches).count_ones() as usize
    }

    /// Every set of members that can commit now. The largest comes last.
    fn quorums(&self) -> impl Iterator<Item = Set> + use<> {
        let voters = self.set(|it| it.is_listed && it.phase == Phase::Running);
        let needed = rule::quorum(self.count(|it| it.is_listed));
        (1..=voters).filter(move |set| set & !voters == 0 && set.count_ones() as usize >= needed)
    }

    fn commit(&mut self, quorum: Set) {
        self.is_lost |= self.set(|it| it.disk == Disk::Newest) & quorum == 0;
        for (index, member) in self.members.iter_mut().enumerate() {
            if quorum >> index & 1 == 1 {
                (member.disk, member.is_old) = (Disk::Newest, false);
            } else {
                member.disk = member.disk.min(Disk::Behind);
            }
        }
    }

    fn seen_by(&self, me: usize) -> Vec<(&'static str, Seen)> {
        let others = (0..MEMBERS).filter(|&other| other != me);
        others
            .map(|it| (NAMES[it], self.members[it].seen()))
            .collect()
    }

    /// Members rejoin in the order of their names.
    fn next_to_join(&self) -> Option<usize> {
        self.members
            .iter()
            .position(|it| it.phase == Phase::Waiting)
    }

    fn after(mut self, step: Step) -> State {
        match step {
            Step::Crash(me) => self.members[me].phase = Phase::Down,
            Step::Wipe(me) => {
                (self.members[me].disk, self.members[me].is_old) = (Disk::Empty, false)
            }
            Step::RollBack(me) => {
                (self.members[me].disk, self.members[me].is_old) = (Disk::Behind, true)
            }
            Step::Boot(me) => self.members[me].phase = Phase::Waiting,
            Step::Decide(me) => self.members[me].phase = Phase::Decided,
            Step::Exec(me) => self.members[me].phase = Phase::Becoming,
            Step::Start(me) => self.members[me].phase = Phase::Running,
            Step::Commit(quorum) => self.commit(quorum),
            Step::Remove(quorum, me) => {
                self.commit(quorum);
                let member = &mut self.members[me];
                (member.disk, member.is_listed, member.is_old) = (Disk::Empty, false, false);
            }
            Step::Refill(quorum, absent) => {
                self.commit(quorum);
                self.members[absent].is_listed = true;
            }
            Step::Add(quorum, me) => {
                self.commit(quorum);
                (self.members[me].is_listed, self.members[me].phase) = (true, Phase::Decided);
            }
        }
        self
    }
}

impl Member {
    fn log(self) -> Log {
        match self.disk {
            Disk::Empty => Log::Empty,
            Disk::Behind => Log::Ends { term: 2, index: 1 },
            Disk::Newest => Log::Ends { term: 2, index: 2 },
        }
    }

    fn seen(self) -> Seen {
        match self.phase {
            Phase::Down | Phase::Becoming => Seen::Silent,
            Phase::Decided => Seen::Starting(self.log()),
            Phase::Waiting => Seen::Waiting(self.log()),
            Phase::Running => Seen::Running,
        }
    }

    /// A member that is joining anew counts as failed until it has the log.
    fn has_failed(&self) -> bool {
        self.phase == Phase::Down || self.disk == Disk::Empty
    }
}

impl Quorum {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_start(&self, state: &State, me: usize, stay_away: usize) -> bool {
        let (member, seen) = (state.members[me], state.seen_by(me));
        let decision = decide(NAMES[me], member.log(), &seen);
        let trusts_another = self.has(Flaw::TrustOthersWait)
            && seen.iter().any(|(_, it)| matches!(it, Seen::Starting(_)))
            && seen.iter().all(|(_, it)| !it.runs_etcd());
        let waits = rule::delay(decision, &seen) == Delay::ForSilent && !trusts_another;
        let is_time = state.count(Member::has_failed) <= stay_away
            && !(waits && state.count(|it| it.phase == Phase::Becoming) > 0);
        match decision {
            _ if member.phase != Phase::Waiting || !member.is_listed => false,
            Decision::Resume => is_time,
            Decision::ResumeWithoutSilent => is_time && !self.has(Flaw::AwaitEveryone),
            // All five disks are empty, and no setting of this model allows that.
            Decision::Found | Decision::ElectSurvivor => unreachable!("{state:?}"),
            Decision::Wait(_) if member.disk == Disk::Empty => self.has(Flaw::EmptyMemberVotes),
            Decision::Wait(_) => {
                self.has(Flaw::EveryLogResumes) && is_time
                    || self.has(Flaw::RejoinUnremoved) && state.quorums().next().is_some()
            }
        }
    }

    /// Whether a quorum forms if nothing more fails, and no member that is down ever returns.
    fn recovers(&self, mut state: State) -> bool {
        while state.quorums().next().is_none() {
            let goes_on = |&me: &usize| {
                matches!(state.members[me].phase, Phase::Decided | Phase::Becoming)
                    || self.may_start(&state, me, MEMBERS)
            };
            match (0..MEMBERS).find(goes_on) {
                Some(me) => state = state.after(Step::Start(me)),
                None => return false,
            }
        }
        true
    }
}

impl Model for Quorum {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let member = Member {
            phase: Phase::Running,
            disk: Disk::Newest,
            is_listed: true,
            is_old: false,
        };
        vec![State {
            members: [member; MEMBERS],
            is_lost: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_lost {
            return;
        }
        let may_wipe = state.count(|it| it.disk == Disk::Empty) < self.empty_disks;
        let may_roll_back = state.count(|it| it.is_old) < self.old_disks;
        for (me, member) in state.members.iter().enumerate() {
            if member.phase == Phase::Down {
                steps.push(Step::Boot(me));
                steps.extend(may_wipe.then_some(Step::Wipe(me)));
                let has_log = member.disk != Disk::Empty;
                steps.extend((may_roll_back && has_log).then_some(Step::RollBack(me)));
            } else {
                steps.push(Step::Crash(me));
                steps.extend((member.phase == Phase::Decided).then_some(Step::Exec(me)));
                steps.extend((member.phase == Phase::Becoming).then_some(Step::Start(me)));
                let may_start = self.may_start(state, me, self.stay_away);
                steps.extend(may_start.then_some(Step::Decide(me)));
            }
        }
        for quorum in state.quorums() {
            steps.push(Step::Commit(quorum));
            let unlisted = state.members.iter().position(|it| !it.is_listed);
            steps.extend(state.next_to_join().map(|me| match unlisted {
                Some(absent) if absent == me => Step::Add(quorum, me),
                Some(absent) if !self.has(Flaw::RemoveTwo) => Step::Refill(quorum, absent),
                _ => Step::Remove(quorum, me),
            }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(state.after(step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.is_lost),
            Property::always(THREE_VOTES, |_, state: &State| {
                state.quorums().all(|set| set.count_ones() >= 3)
            }),
            Property::always(RECOVERS, |model: &Quorum, state: &State| {
                state.count(Member::has_failed) > 2 || model.recovers(*state)
            }),
        ]
    }
}
