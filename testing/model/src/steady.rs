//! The steady time under machines that stand still, leap, crash and reboot. Times are errors in hours.
//!
//! [`Agreement`] has running nodes count with the real [`Tally`] (rule: clocks-are-outvoted). A round takes no time, and
//! any answers may be lost. [`Restart`] has a coordinator weigh the real [`Evidence`] once no node has the time
//! (rule: time-is-carried). There, any ping or report may be an hour on its way. [`Handover`] has nodes learn the time from
//! answers that any stall may hold up. Left out are drift and panels, which the node's own tests cover.

mod handover;

pub use handover::{Handover, NARROWS, WITHIN};

use scatterback_protocol::steady::{
    Anchor, Bounds, Calendar, ClockId, Clocks, Evidence, Sighting, Tally, TimeRecord, Vote, Wait,
    Witness,
};
use scatterback_protocol::{LogId, Steady, Time};
use stateright::{Model, Property};
use std::time::Duration;

/// So no lifetime is shortened at any next owner, and the dates of writes are in order.
pub const ONE_TIME: &str = "every node that is sure of the time has the right one";
pub const ALL_LEARN: &str = "a node that hears all others becomes sure";
pub const NOT_AHEAD: &str = "a new era does not begin ahead of the right time";
pub const OUTAGE_COUNTS: &str = "with sound clocks, a new era begins at the right time";
pub const BEGINS: &str = "once the missing machines are given up, an era begins";

const HOUR: i64 = 3_600_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    pub machines: usize,
    /// So many clocks may be wrong at once. They stay fewer than the right ones that have a time.
    pub wrong: usize,
    /// A node may give up on machines that are up. Most of those must then have the right time.
    pub gives_up: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug)]
pub struct Restart {
    pub machines: usize,
    /// So many of the machines that have not rebooted may have stood still, or leapt.
    pub wrong_crystals: usize,
    /// Most wall clocks may be fast even if no sound machine that has kept running is heard.
    pub may_be_blind: bool,
    /// A machine or the coordinator may stall while a ping or a report is on its way.
    pub has_stalls: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Each node takes the latest time that it hears, which would do for dates alone.
    LatestWins,
    /// It takes the earliest.
    EarliestWins,
    /// The first answers decide, whatever the silent machines would say.
    GiveUpAtOnce,
    /// Of two machines that disagree, the earlier decides.
    TwoSettleIt,
    /// A node stays sure through a pause.
    NoDoubt,
    /// The wall clocks alone say how long an outage was.
    IgnoreAnchors,
    /// They have no say, so lifetimes rest while all machines are off.
    IgnoreWalls,
    /// Most of the machines that are back pass for most of all.
    CountOnlyThoseUp,
    /// A step of the wall clocks from before the outage is taken for part of it.
    ForgetStep,
    /// A report is taken for one that has just been sent.
    ReportsTakeNoTime,
    /// A node takes the middle of slow answers for the time.
    TakeTheMiddle,
    /// Nodes that have only bounds count like those that know better.
    RoughVotesBlur,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    is_up: bool,
    kept: Option<i8>,
    is_sure: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Crash(usize),
    Start(usize),
    /// Its clock stands still, or leaps.
    Err(usize, i8),
    /// With one bit for each node that answers.
    Count {
        node: usize,
        answered: u8,
        is_over: bool,
    },
}

impl Agreement {
    fn count(&self, all: &[Node], node: usize, answered: u8, is_over: bool) -> Node {
        let point = |hours: i8| Bounds {
            least: i64::from(hours) * HOUR,
            greatest: i64::from(hours) * HOUR,
        };
        let vote = |hours| Vote::within(point(hours), 0);
        let asked = (0..all.len()).filter(|&it| it != node && all[it].is_up);
        let heard = asked.clone().filter(|it| answered >> it & 1 == 1);
        let mut tally = Tally {
            own: all[node].kept.map(vote),
            heard: heard
                .clone()
                .filter_map(|it| all[it].kept)
                .map(vote)
                .collect(),
            timeless: heard.clone().filter(|&it| all[it].kept.is_none()).count(),
            silent: asked.count() - heard.count(),
        };
        let times = (tally.heard.iter().chain(&tally.own)).map(|it| it.bounds.least);
        let extreme = |time: Option<i64>| time.map(|it| point((it / HOUR) as i8));
        let middle = match self.flaw {
            Some(Flaw::LatestWins) => extreme(times.max()),
            Some(Flaw::EarliestWins) => extreme(times.min()),
            Some(Flaw::TwoSettleIt) if is_over => tally.middle_of_the_heard(Duration::MAX),
            Some(Flaw::GiveUpAtOnce) => {
                tally.silent = 0;
                tally.middle()
            }
            _ if is_over => tally.middle_of_the_heard(Duration::ZERO),
            _ => tally.middle(),
        };
        let Some(middle) = middle else {
            return all[node];
        };
        let is_settled = middle.width().is_zero();
        let kept = (tally.own.map(|it| it.bounds.least)).or(is_settled.then_some(middle.least));
        Node {
            is_up: true,
            kept: kept.map(|it| (it.clamp(middle.least, middle.greatest) / HOUR) as i8),
            is_sure: all[node].is_sure || is_settled,
        }
    }
}

impl Model for Agreement {
    type State = Vec<Node>;
    type Action = Step;

    fn init_states(&self) -> Vec<Vec<Node>> {
        let (is_up, kept, is_sure) = (true, Some(0), true);
        vec![vec![
            Node {
                is_up,
                kept,
                is_sure
            };
            self.machines
        ]]
    }

    fn actions(&self, all: &Vec<Node>, steps: &mut Vec<Step>) {
        for (node, it) in all.iter().enumerate() {
            if !it.is_up {
                steps.push(Step::Start(node));
                continue;
            }
            steps.extend([Step::Crash(node), Step::Err(node, -1), Step::Err(node, 1)]);
            for answered in 0..1 << all.len() {
                for is_over in [false, self.gives_up] {
                    steps.push(Step::Count {
                        node,
                        answered,
                        is_over,
                    });
                }
            }
        }
    }

    fn next_state(&self, before: &Vec<Node>, step: Step) -> Option<Vec<Node>> {
        let mut all = before.clone();
        match step {
            Step::Crash(node) => {
                (all[node].is_up, all[node].kept, all[node].is_sure) = (false, None, false)
            }
            Step::Start(node) => all[node].is_up = true,
            Step::Err(node, by) => {
                all[node].kept = Some(all[node].kept.filter(|&it| it == 0)? + by);
                all[node].is_sure &= self.flaw == Some(Flaw::NoDoubt);
            }
            Step::Count {
                node,
                answered,
                is_over,
            } => all[node] = self.count(before, node, answered, is_over),
        }
        let keepers = all.iter().filter_map(|it| it.kept);
        let wrong = keepers.clone().filter(|&it| it != 0).count();
        let is_allowed = wrong <= self.wrong && wrong * 2 < keepers.clone().count();
        let up = all.iter().filter(|it| it.is_up).count();
        let is_allowed =
            is_allowed && !(self.gives_up && wrong > 0 && (keepers.count() - wrong) * 2 <= up);
        all.sort_unstable();
        (is_allowed || matches!(step, Step::Count { .. })).then_some(all)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_TIME, |_, all: &Vec<Node>| {
                all.iter().all(|it| !it.is_sure || it.kept == Some(0))
            }),
            Property::always(ALL_LEARN, |model: &Self, all: &Vec<Node>| {
                let mut up = (0..all.len()).filter(|&it| all[it].is_up);
                up.all(|it| model.count(all, it, u8::MAX, false).is_sure)
            }),
        ]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    is_back: bool,
    /// None if it has rebooted.
    crystal: Option<i8>,
    wall: i8,
    /// For how long the ping was on its way, and the report.
    delays: [i8; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outage {
    machines: Vec<Machine>,
    /// Most wall clocks were an hour fast when the last node stopped.
    had_stepped: bool,
}

/// The outage has lasted from this hour of the steady time to that one. Each machine's own clock shows the same.
const STOPPED: i64 = 10;
const NOW: i64 = 13;

impl Restart {
    /// The error of the new era's time, in hours.
    fn found(&self, outage: &Outage, wait: Wait) -> Option<i64> {
        let back = outage.machines.iter().zip(0..).filter(|it| it.0.is_back);
        let witness = |(it, id): (&Machine, u64)| {
            let [there, back] = it.delays.map(i64::from);
            let own = (NOW - back + i64::from(it.crystal.unwrap_or(0))) * HOUR;
            let wall = if self.flaw == Some(Flaw::IgnoreWalls) {
                0
            } else {
                NOW - back + i64::from(it.wall)
            };
            let sighting = Sighting {
                clock: ClockId(999),
                reading: ((NOW - back - there) * HOUR) as u64,
                at: own as u64,
            };
            let clocks = Clocks {
                id: ClockId(id + 100 * u64::from(it.crystal.is_none())),
                own: own as u64,
                wall: wall * HOUR - own,
                sighting: Some(sighting).filter(|_| self.flaw != Some(Flaw::ReportsTakeNoTime)),
                ..Clocks::default()
            };
            let now = Time((NOW * HOUR) as u64);
            Witness::new(Some(LogId(id)), clocks, sighting.clock, now)
        };
        let witnesses = Vec::from_iter(back.map(witness));
        let at = Steady((STOPPED * HOUR) as u64);
        let anchored = (0..self.machines as u64).filter(|_| self.flaw != Some(Flaw::IgnoreAnchors));
        let has_step = outage.had_stepped && self.flaw != Some(Flaw::ForgetStep);
        let record = TimeRecord {
            at,
            wall_lead_ms: i64::from(has_step) * HOUR / 1_000_000,
            anchors: Vec::from_iter(anchored.map(|id| Anchor {
                clock: ClockId(id),
                offset: 0,
                at,
                slack: None,
            })),
            probation: None,
        };
        let evidence = Evidence {
            record: &record,
            calendar: Calendar::default(),
            witnesses: &witnesses,
            machines: match self.flaw {
                Some(Flaw::CountOnlyThoseUp) => witnesses.len(),
                _ => self.machines,
            },
            wait,
            word_ms: None,
        };
        let founding = evidence.found()?;
        let own = NOW
            + i64::from(
                outage.machines[founding.founder.0 as usize]
                    .crystal
                    .unwrap_or(0),
            );
        // The wall clocks may have slewed it by seconds.
        Some((own * HOUR + founding.offset + HOUR / 2) / HOUR - NOW)
    }

    fn errors(&self, outage: &Outage) -> impl Iterator<Item = i64> {
        [Wait::Brief, Wait::Heard, Wait::Over]
            .map(|it| self.found(outage, it))
            .into_iter()
            .flatten()
    }

    /// Whether anything that the coordinator hears could show that the time is not as late as some say.
    fn is_in_the_fault_model(&self, outage: &Outage) -> bool {
        let count = |is_it: &dyn Fn(&Machine) -> bool| {
            outage.machines.iter().filter(|it| is_it(it)).count()
        };
        let are_fast = count(&|it| it.wall > i8::from(outage.had_stepped)) * 2 >= self.machines;
        let carriers = count(&|it| it.is_back && it.crystal.is_some());
        let leapt = count(&|it| it.is_back && it.crystal > Some(0));
        // Fast wall clocks and a clock that has leapt bear each other out.
        count(&|it| it.crystal.is_some_and(|it| it != 0)) <= self.wrong_crystals
            && (leapt == 0 || leapt < carriers && !are_fast)
            && (self.may_be_blind || !are_fast || carriers > 0)
    }
}

impl Model for Restart {
    type State = Outage;
    /// One machine changes.
    type Action = (usize, Machine);

    fn init_states(&self) -> Vec<Outage> {
        let (is_back, crystal, wall) = (false, Some(0), 0);
        let machines = vec![
            Machine {
                is_back,
                crystal,
                wall,
                delays: [0, 0],
            };
            self.machines
        ];
        let outage = |had_stepped| Outage {
            machines: machines.clone(),
            had_stepped,
        };
        vec![outage(false), outage(true)]
    }

    fn actions(&self, outage: &Outage, steps: &mut Vec<(usize, Machine)>) {
        for (place, &it) in outage
            .machines
            .iter()
            .enumerate()
            .filter(|it| !it.1.is_back)
        {
            steps.push((
                place,
                Machine {
                    is_back: true,
                    ..it
                },
            ));
            steps.extend([-1, 1, 2].map(|wall| (place, Machine { wall, ..it })));
            if self.has_stalls {
                steps.extend([[1, 0], [0, 1]].map(|delays| (place, Machine { delays, ..it })));
            }
            if it.crystal == Some(0) {
                steps.extend(
                    [None, Some(-1), Some(1)].map(|crystal| (place, Machine { crystal, ..it })),
                );
            }
        }
    }

    fn next_state(&self, before: &Outage, (place, machine): (usize, Machine)) -> Option<Outage> {
        let mut outage = before.clone();
        outage.machines[place] = machine;
        outage.machines.sort_unstable();
        let wrong = outage
            .machines
            .iter()
            .filter(|it| it.crystal.is_some_and(|it| it != 0));
        (wrong.count() <= self.wrong_crystals).then_some(outage)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_AHEAD, |model: &Self, it| {
                !model.is_in_the_fault_model(it) || model.errors(it).all(|it| it <= 0)
            }),
            Property::always(OUTAGE_COUNTS, |model: &Self, outage: &Outage| {
                let is_sound =
                    |it: &&Machine| it.is_back && it.wall == i8::from(outage.had_stepped);
                let are_right = outage.machines.iter().filter(is_sound).count() * 2
                    > model.machines
                    && outage
                        .machines
                        .iter()
                        .all(|it| it.crystal.is_none_or(|it| it == 0) && it.delays == [0, 0]);
                !are_right || model.errors(outage).all(|it| it == 0)
            }),
            Property::always(BEGINS, |model: &Self, outage: &Outage| {
                outage.machines.iter().all(|it| !it.is_back)
                    || model.found(outage, Wait::Over).is_some()
            }),
        ]
    }
}
