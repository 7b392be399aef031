//! Machines with right and wrong wall clocks crash, start and are paused, and each node must keep
//! the right time (rule: clocks-are-outvoted).
//!
//! The nodes count with the real [`Ballot`]. A node asks all machines that are up, or any panel of
//! them, and any of the answers may be lost. Times are errors in hours, and a round takes no time.
//! In a hidden pause a machine's clocks all stand still.
//!
//! Left out are clocks that drift or are slewed, and how a paused node comes to doubt its time.

use scatterback_protocol::clocks::{Ballot, Vote, is_most};
use scatterback_protocol::steady::median;
use stateright::{Model, Property};

pub const RIGHT_TIME: &str = "a node that is sure of the time has the right one";
pub const ALL_LEARN: &str = "once all machines answer, each node learns the right time";
pub const GOES_ON: &str = "half of the machines come by a time, if their clocks are right";

const HOUR_MS: i64 = 3_600_000;

#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub machines: usize,
    /// How many machines may have a wrong wall clock or a wrong time at once.
    pub wrong: usize,
    /// How many of those may have a time that a hidden pause has set back.
    pub paused: usize,
    /// Each node asks all machines, and while any is set back, one that is up is right in all ways.
    pub one_is_sound: bool,
    /// Once all nodes have the time, any number of clocks may step ahead (rule: steps-need-a-word). The step is
    /// recorded before the last node that knows better crashes.
    pub has_bad_server: bool,
    /// Any number may also step back, briefly, as long as one of their nodes keeps its time.
    pub steps_back: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The majority is counted among the machines that are up.
    CountOnlyThoseUp,
    /// Most of a panel passes for most of all machines.
    PanelDecides,
    /// A node that starts takes the time of any node that has one.
    TakeAnyKeptTime,
    /// A node that has no time is sure of its own clock.
    ServeWithoutTime,
    /// A node stays sure of its time through a pause.
    NoDoubtAfterPause,
    /// Machines that are missing are never given up.
    AwaitForEver,
    /// Once they are, the clocks of any three that are left decide.
    LetTheRestDecide,
    /// The time that most keep counts, whatever the others keep.
    IgnoreSplit,
    /// Most wall clocks set the time, even if they have stepped ahead.
    FollowAnyStep,
    /// They do once all nodes have restarted.
    ForgetStep,
    /// They do as soon as they have stepped back.
    FollowBriefStepBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    is_up: bool,
    wall: i8,
    kept: Option<i8>,
    is_sure: bool,
}

/// One bit for each machine.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Crash(usize),
    Start(usize),
    SetWall(usize, i8),
    Pause(usize),
    Vote {
        node: usize,
        asked: Set,
        answered: Set,
    },
}

fn up(state: &[Machine]) -> Set {
    (0..state.len())
        .map(|it| u8::from(state[it].is_up) << it)
        .sum()
}

impl Clocks {
    fn count(
        &self,
        state: &[Machine],
        node: usize,
        [asked, answered]: [Set; 2],
        are_given_up: bool,
        has_word: bool,
    ) -> Option<i8> {
        let (me, ms) = (state[node], |hours: i8| i64::from(hours) * HOUR_MS);
        let heard = (0..state.len())
            .filter(|it| answered >> it & 1 == 1)
            .map(|it| state[it]);
        let vote = |it: Machine| Vote {
            wall: ms(it.wall),
            kept: it.kept.map(ms),
        };
        let ballot = Ballot {
            votes: heard.clone().map(vote).collect(),
            asked: asked.count_ones() as usize,
            is_census: asked == up(state),
            machines: match self.flaw {
                Some(Flaw::CountOnlyThoseUp) => up(state).count_ones() as usize,
                Some(Flaw::PanelDecides) => asked.count_ones() as usize,
                _ => self.machines,
            },
            accepted: match self.flaw {
                Some(Flaw::FollowAnyStep) => Some(i64::MIN..=i64::MAX),
                _ => has_word.then_some(0..=0),
            },
            recorded_step: (self.has_bad_server && self.flaw != Some(Flaw::ForgetStep))
                .then_some(HOUR_MS),
            has_step_lasted: self.flaw == Some(Flaw::FollowBriefStepBack),
        };
        let are_given_up = are_given_up && self.flaw != Some(Flaw::AwaitForEver);
        let last_resort = || ballot.last_resort(are_given_up).filter(|_| !me.is_sure);
        let verdict = ballot.verdict(vote(me)).or_else(last_resort);
        let flawed = match self.flaw {
            Some(Flaw::TakeAnyKeptTime) => heard.filter_map(|it| it.kept).next(),
            Some(Flaw::ServeWithoutTime) => Some(me.wall),
            Some(Flaw::IgnoreSplit) => (-1..=1).find(|&time| {
                let keepers = heard.clone().filter(|it| it.kept == Some(time));
                is_most(keepers.count(), ballot.asked)
            }),
            Some(Flaw::LetTheRestDecide) if are_given_up && ballot.votes.len() >= 3 => {
                median(heard.map(|it| it.wall.into())).map(|it| it as i8)
            }
            _ => None,
        };
        (verdict.map(|it| (it / HOUR_MS) as i8)).or(flawed.filter(|_| me.kept.is_none()))
    }

    /// What each node that is up would find if all that are up answered it. A clock that is put right after a
    /// pause looks like one that has stepped, so that may take an operator's word.
    fn censuses(&self, state: &[Machine], are_given_up: bool) -> Vec<(Machine, Option<i8>)> {
        let nodes = (0..state.len()).filter(|&it| state[it].is_up);
        let keepers = |time| state.iter().filter(|it| it.kept == Some(time)).count();
        let has_word = keepers(-1) > keepers(0);
        Vec::from_iter(nodes.map(|it| {
            (
                state[it],
                self.count(state, it, [up(state); 2], are_given_up, has_word),
            )
        }))
    }
}

impl Model for Clocks {
    /// The machines are all alike, so they are kept in order.
    type State = Vec<Machine>;
    type Action = Step;

    fn init_states(&self) -> Vec<Vec<Machine>> {
        let machine = Machine {
            is_up: self.has_bad_server,
            wall: 0,
            kept: self.has_bad_server.then_some(0),
            is_sure: self.has_bad_server,
        };
        vec![vec![machine; self.machines]]
    }

    fn actions(&self, state: &Vec<Machine>, steps: &mut Vec<Step>) {
        let subsets =
            |of: Set, node: usize| (0..=of).filter(move |it| it & !of == 0 && it >> node & 1 == 1);
        for (node, machine) in state.iter().enumerate() {
            steps.extend([-1, 0, 1].map(|wall| Step::SetWall(node, wall)));
            if !machine.is_up {
                steps.push(Step::Start(node));
                continue;
            }
            steps.push(Step::Crash(node));
            if machine.kept == Some(0) && machine.wall >= 0 {
                steps.push(Step::Pause(node));
            }
            // A panel is a census unless it has several seats.
            let is_panel = |it: Set| it.count_ones() > 3 && !self.one_is_sound;
            for asked in subsets(up(state), node).filter(|&it| it == up(state) || is_panel(it)) {
                steps.extend(subsets(asked, node).map(|answered| Step::Vote {
                    node,
                    asked,
                    answered,
                }));
            }
        }
    }

    fn next_state(&self, state: &Vec<Machine>, step: Step) -> Option<Vec<Machine>> {
        let mut next = state.clone();
        match step {
            Step::Crash(it) => {
                (next[it].is_up, next[it].kept, next[it].is_sure) = (false, None, false)
            }
            Step::Start(it) => next[it].is_up = true,
            Step::SetWall(it, wall) => (next[it].wall, next[it].is_sure) = (wall, false),
            Step::Pause(it) => {
                (next[it].wall, next[it].kept) = (next[it].wall - 1, Some(-1));
                next[it].is_sure &= self.flaw == Some(Flaw::NoDoubtAfterPause);
            }
            Step::Vote {
                node,
                asked,
                answered,
            } => {
                // To give up the missing machines only adds verdicts, so they always are.
                let time = self.count(state, node, [asked, answered], true, false)?;
                (next[node].kept, next[node].is_sure) = (Some(time), true);
            }
        }
        next.sort_unstable();
        let is_paused = |it: &&Machine| it.kept == Some(-1) && !it.is_sure;
        let is_held = self.steps_back && next.iter().any(|it| it.wall < 0 && it.kept.is_some());
        let wrong = next
            .iter()
            .filter(|it| {
                it.wall < 0 && !is_held || it.wall > 0 && !self.has_bad_server || is_paused(it)
            })
            .count();
        let paused = next.iter().filter(is_paused).count();
        let has_sound = next.iter().any(|it| it.wall == 0 && it.kept == Some(0));
        let is_allowed = paused == 0 || has_sound || !self.one_is_sound;
        (wrong <= self.wrong && paused <= self.paused && is_allowed).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT_TIME, |_, state: &Vec<Machine>| {
                state.iter().all(|it| !it.is_sure || it.kept == Some(0))
            }),
            Property::always(ALL_LEARN, |model: &Clocks, state: &Vec<Machine>| {
                let found = model.censuses(state, false);
                let knowing = found.iter().filter(|it| it.0.kept.is_some()).count();
                let may_wait = model.has_bad_server && !is_most(knowing, model.machines);
                found.len() < model.machines || may_wait || found.iter().all(|it| it.1 == Some(0))
            }),
            Property::always(GOES_ON, |model: &Clocks, state: &Vec<Machine>| {
                let found = model.censuses(state, true);
                let right = found.iter().filter(|it| it.0.wall == 0).count();
                right * 2 < model.machines || found.iter().all(|it| it.0.is_sure || it.1.is_some())
            }),
        ]
    }
}
