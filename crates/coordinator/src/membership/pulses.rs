//! What nodes have reported of each other's [pulses](scatterback_protocol::pulse).
//!
//! A node is a *suspect* once two living nodes miss it. Its pulse has *stopped* if they still do at
//! their limits, and it has not answered this coordinator either. Standbys keep track of this too,
//! since the active coordinator may have failed together with the node.
//!
//! A suspect that has come back twice, or from beyond its limit, gets longer the next time. All others do only if a good part of the cluster has been away
//! for longer than was its habit, so that a few noisy machines delay no other's verdict. See `journal/freeze-at-the-peak.md`.

use crate::store::State;
use scatterback_probes::Mutant;
use scatterback_protocol::admin::PulseStatus;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::pulse::{Missed, PulseMessage, Standing, first_report};
use scatterback_protocol::{Addr, LogId, Peak, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// One observer alone may have a bad link, or be deaf.
const OBSERVERS_MIN: usize = 2;
/// When so many nodes have lately come back, and one node in so many, all get twice as long as those were away.
const COMEBACKS_MIN: usize = 3;
const NODES_PER_COMEBACK: usize = 12;

pub struct Pulses {
    /// What this coordinator's own pulse last said.
    pub standing: Standing,
    timing: Timing,
    cases: BTreeMap<LogId, Case>,
    /// The last absence of each node that its own patience did not foresee, and when that ended.
    comebacks: BTreeMap<Addr, (Duration, Time)>,
    nodes: usize,
    patience: Peak,
    /// By address, since a node that was declared dead returns with another log.
    own_patience: BTreeMap<Addr, Peak>,
    counts: PulseStatus,
}

#[derive(Default)]
struct Case {
    addr: Option<Addr>,
    observers: BTreeMap<LogId, Silence>,
    silent_since: Time,
    first_checked: Time,
    last_checked: Time,
    answered: Option<Time>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Silence {
    Short,
    /// It is past the observer's limit, but within the cluster's patience.
    Excused,
    /// Only the node's own patience excuses it, which does not hold if its rack has fallen silent too.
    Habitual,
    TooLong,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Reported,
    Suspect,
    /// Since then it has waited only for other suspects, so that a rack's deaths are one event.
    Overdue(Time),
    Stopped,
}

impl Pulses {
    pub fn new(timing: Timing) -> Pulses {
        Pulses {
            standing: Standing::default(),
            timing,
            cases: BTreeMap::new(),
            comebacks: BTreeMap::new(),
            nodes: 0,
            patience: Peak::default(),
            own_patience: BTreeMap::new(),
            counts: PulseStatus::default(),
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = LogId> {
        (self.cases.keys().copied()).filter(|&log| self.is_suspect(log))
    }

    pub fn is_suspect(&self, log: LogId) -> bool {
        (self.cases.get(&log)).is_some_and(|it| it.stage >= Stage::Suspect)
    }

    pub fn has_stopped(&self, log: LogId) -> bool {
        (self.cases.get(&log)).is_some_and(|it| it.stage == Stage::Stopped)
    }

    pub fn status(&self, now: Time) -> PulseStatus {
        PulseStatus {
            patience: self.patience(now),
            is_heard: self.standing.hears_nodes,
            ..self.counts
        }
    }

    pub fn handle(&mut self, now: Time, message: PulseMessage, out: &mut Outbox) {
        match message {
            PulseMessage::Missed(missed) => self.missed(now, missed, out),
            PulseMessage::Alive(log) => self.answered(now, log),
            PulseMessage::Beat(_) | PulseMessage::Check(_) => {}
        }
    }

    /// The node has answered this coordinator, by a datagram or over a connection.
    pub fn answered(&mut self, now: Time, log: LogId) {
        let Some(case) = (self.cases.get_mut(&log)).filter(|_| !Mutant::ConvictUnheard.is_on())
        else {
            return;
        };
        let observers = std::mem::take(&mut case.observers).into_values();
        let was_past_limit = observers.filter(|&it| it > Silence::Short).count() >= OBSERVERS_MIN;
        case.answered = Some(now);
        let (stage, absence) = (std::mem::take(&mut case.stage), now - case.silent_since);
        // No patience would have saved a node that was away for longer.
        if stage == Stage::Reported || absence > self.timing.failure_timeout {
            return;
        }
        let has_stopped = stage == Stage::Stopped;
        tracing::info!(%log, absence_ms = absence.as_millis(), has_stopped, "its pulse is back");
        self.counts.returned += u64::from(has_stopped);
        let Some(addr) = case.addr else { return };
        // Any machine has a short stall now and then. A second one foretells a longer.
        let is_warning = was_past_limit || self.own_patience.contains_key(&addr);
        let own = self.own_patience.entry(addr).or_default();
        let was_foreseen = absence <= own.get(now, self.timing.absence_half_life());
        if !Mutant::NoOwnPatience.is_on() {
            let allowance = if is_warning { absence * 2 } else { absence };
            own.add(allowance, now, self.timing.absence_half_life());
        }
        if was_foreseen {
            return;
        }
        let half_life = self.timing.pulse_half_life();
        self.comebacks.retain(|_, it| now < it.1 + half_life);
        self.comebacks.insert(addr, (absence, now));
        let mut absences = Vec::from_iter(self.comebacks.values().map(|it| it.0));
        absences.sort_unstable();
        let needed = COMEBACKS_MIN.max(self.nodes / NODES_PER_COMEBACK);
        if let Some(absence) = absences.into_iter().nth_back(needed - 1)
            && !Mutant::NeverPatient.is_on()
        {
            self.patience.add(absence * 2, now, half_life);
        }
    }

    /// Moves each case on, by what the nodes that are alive in this state have said.
    pub fn review(&mut self, now: Time, state: &State) {
        self.nodes = state.map.members.len();
        let rack_of = |log| {
            state.map.members[&state.logs.get(&log)?.node]
                .profile
                .rack
                .as_ref()
        };
        let overdue = self.cases.iter().filter(|it| it.1.stage > Stage::Suspect);
        let silent_racks = BTreeSet::from_iter(overdue.filter_map(|(&log, _)| rack_of(log)));
        for (&log, case) in &mut self.cases {
            let is_alive = |log| state.live_log(log).is_some();
            let observers = || case.observers.iter().filter(|it| is_alive(*it.0));
            if case.stage == Stage::Reported
                && is_alive(log)
                && observers().count() >= OBSERVERS_MIN
            {
                case.stage = Stage::Suspect;
                self.counts.missed += 1;
            }
            let too_long = || match rack_of(log).is_some_and(|it| silent_racks.contains(it)) {
                true => Silence::Habitual,
                false => Silence::TooLong,
            };
            if case.stage == Stage::Suspect
                && observers().filter(|it| *it.1 >= too_long()).count() >= OBSERVERS_MIN
            {
                case.stage = Stage::Overdue(now);
            }
        }
        if self.is_on_smaller_side(state) {
            return;
        }
        let is_awaited =
            |(&log, it): (_, &Case)| it.stage == Stage::Suspect && state.live_log(log).is_some();
        let awaits_others = self.cases.iter().any(is_awaited);
        for (log, case) in &mut self.cases {
            if let Stage::Overdue(since) = case.stage
                && (!awaits_others || now >= since + self.timing.pulse() * 2)
            {
                let silence_ms = (now - case.silent_since).as_millis();
                tracing::info!(%log, silence_ms, "its pulse has stopped");
                case.stage = Stage::Stopped;
                self.counts.stopped += 1;
            }
        }
    }

    pub fn forget_old_cases(&mut self, now: Time) {
        (self.cases).retain(|_, it| now < it.last_checked + self.timing.failure_timeout);
        let (half_life, pulse) = (self.timing.absence_half_life(), self.timing.pulse());
        (self.own_patience).retain(|_, it| it.get(now, half_life) > pulse);
    }

    /// More nodes are missed than miss them. It is then likelier that those few are cut off, and this
    /// coordinator with them.
    fn is_on_smaller_side(&self, state: &State) -> bool {
        let is_alive = |log: &&LogId| state.live_log(**log).is_some();
        let (mut missed, mut observers) = (0, BTreeSet::<&LogId>::new());
        for (_, case) in self.cases.iter().filter(|it| is_alive(&it.0)) {
            let mut living = case.observers.keys().filter(is_alive).peekable();
            missed += usize::from(living.peek().is_some());
            observers.extend(living);
        }
        missed > observers.len()
    }

    fn missed(&mut self, now: Time, missed: Missed, out: &mut Outbox) {
        let limit = missed.limit.min(self.timing.failure_timeout);
        let own = self
            .own_patience
            .get(&missed.addr)
            .copied()
            .unwrap_or_default();
        let own = own.get(now, self.timing.absence_half_life());
        let (patience, own) = (self.patience(now), own.min(self.timing.failure_timeout));
        let case = self.cases.entry(missed.log).or_default();
        case.addr = Some(missed.addr);
        if case.observers.is_empty() || now >= case.last_checked + self.timing.pulse() / 4 {
            case.last_checked = now;
            out.send(missed.addr, PulseMessage::Check(missed.log));
        }
        let silence = (case.answered).map_or(missed.silence, |at| missed.silence.min(now - at));
        if silence < first_report(limit) {
            return;
        }
        if case.observers.is_empty() {
            (case.first_checked, case.silent_since) = (now, now.back_by(silence));
        }
        // Reports may have waited here, or on the way. Only one that comes well after the check shows
        // that the node has had time to answer.
        let has_had_time = now - case.first_checked >= first_report(limit) / 2
            || Mutant::ConvictOnOldReports.is_on();
        let silence = match silence {
            _ if !has_had_time || silence < limit => Silence::Short,
            _ if silence < patience => Silence::Excused,
            _ if silence < own => Silence::Habitual,
            _ => Silence::TooLong,
        };
        case.observers.insert(missed.observer, silence);
    }

    fn patience(&self, now: Time) -> Duration {
        (self.patience.get(now, self.timing.pulse_half_life())).min(self.timing.failure_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;

    const MS: Duration = Duration::from_millis(1);

    /// Two nodes report one that has been silent for so long.
    fn report(pulses: &mut Pulses, node: u32, silence: Duration, now: Time, state: &State) {
        for observer in [LogId(1), LogId(2)] {
            let missed = Missed {
                log: LogId(node.into()),
                addr: testing::addr(node),
                observer,
                silence,
                limit: MS * 50,
            };
            pulses.handle(now, PulseMessage::Missed(missed), &mut Outbox::default());
        }
        pulses.review(now, state);
    }

    /// The whole cluster's, after so many nodes were each away for 80 ms.
    fn patience_after(comebacks: u32, nodes: u32) -> Duration {
        let (store, mut pulses) = (testing::store(nodes), Pulses::new(Timing::default()));
        let mut now = Time(0);
        for node in 3..3 + comebacks {
            now = now + MS * 100;
            report(&mut pulses, node, MS * 30, now, store.committed());
            now = now + MS * 50;
            pulses.answered(now, LogId(node.into()));
        }
        pulses.status(now).patience
    }

    #[test]
    fn stalls_that_are_the_habit_of_a_few_nodes_leave_the_cluster_quick() {
        let (store, mut pulses) = (testing::store(24), Pulses::new(Timing::default()));
        let mut now = Time(0);
        for node in (3..7).cycle().take(120) {
            now = now + MS * 450;
            report(&mut pulses, node, MS * 30, now, store.committed());
            now = now + MS * 50;
            pulses.answered(now, LogId(node.into()));
        }
        assert!(pulses.status(now).patience < MS);
    }

    #[test]
    fn two_stalls_that_were_too_short_for_a_verdict_are_a_warning_of_a_longer_one() {
        let verdict_after = |stalls| {
            let (store, mut pulses) = (testing::store(24), Pulses::new(Timing::default()));
            let (state, at) = (store.committed(), |ms| Time(0) + MS * ms);
            for second in 1..=stalls {
                report(&mut pulses, 3, MS * 30, at(second * 1000), state);
                pulses.answered(at(second * 1000 + 15), LogId(3));
            }
            [30, 50, 70, 90].into_iter().find(|&ms| {
                report(&mut pulses, 3, MS * ms, at(3000 + ms), state);
                pulses.has_stopped(LogId(3))
            })
        };
        assert_eq!([0, 1, 2].map(verdict_after), [Some(50), Some(50), Some(90)]);
    }

    #[test]
    fn a_large_cluster_grows_patient_only_when_more_of_its_nodes_come_back() {
        let cases = [(2, 24), (3, 24), (19, 240), (20, 240)];
        let ms = cases.map(|(comebacks, nodes)| patience_after(comebacks, nodes).as_millis());
        assert!(matches!(ms, [0, 158..=160, 0, 158..=160]), "{ms:?}");
    }
}
