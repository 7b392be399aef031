//! A lower bound on expiry. The check of linearizability lets an expiring value vanish at any time,
//! so this one demands that it has had its time first.
//!
//! Few keys happen to end just when a clock errs. So the nodes' times are checked too: a lifetime that any node could
//! have begun must not have ended early at any other.

use crate::world::Id;
use scatterback_history::{Action, Operation, Outcome};
use scatterback_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Wall clocks show whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

/// What may shorten a lifetime, besides that.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// Wall clocks count at feature level 8, and for the length of an outage in which machines have rebooted.
    pub counts_wall_clocks: bool,
    /// The machines' own clocks gain at most one part in so many. None while lifetimes do not run by them.
    pub gain: Option<u32>,
    /// For so long a node may have drifted from the others.
    pub unchecked: Duration,
    /// Clocks have stood still or leapt by so much. That excuses a node's time, until its jurors show it, but no key.
    pub hidden: Duration,
}

impl Allowance {
    fn of(self, lifetime: Duration) -> Duration {
        // The steady time is also paced and nudged, and nodes agree on it to within a round trip.
        let drift = |gain| (lifetime + self.unchecked) / gain + lifetime / 1333 + ROUNDING;
        ROUNDING + self.gain.map_or(Duration::ZERO, drift)
    }
}

/// A key, and one of its fields.
type Register = (usize, u8);

#[derive(Default)]
pub struct Lifetimes {
    /// Each operation, and how long the value that it wrote was meant to live.
    operations: BTreeMap<Register, Vec<(Operation, Option<Duration>)>>,
    /// The least and the greatest error that any wall clock has had.
    clock_errors_ms: (i64, i64),
    /// Each node's bounds of the steady time in milliseconds, whenever they have parted from the world's time anew.
    times: Vec<(Id, Time, [u64; 2])>,
    /// How far each node's were last ahead of that.
    leads: BTreeMap<Id, (Time, [i64; 2])>,
}

impl Lifetimes {
    pub fn record(&mut self, key: Register, operation: Operation, lifetime: Option<Duration>) {
        self.operations
            .entry(key)
            .or_default()
            .push((operation, lifetime));
    }

    pub fn note_clock_error(&mut self, error_ms: i64) {
        let (least, greatest) = self.clock_errors_ms;
        self.clock_errors_ms = (least.min(error_ms), greatest.max(error_ms));
    }

    pub fn note_times(&mut self, node: Id, at: Time, times: [u64; 2]) {
        let leads = times.map(|it| it as i64 - (at.0 / 1_000_000) as i64);
        let is_old = |(then, old): &(Time, [i64; 2])| {
            at <= *then || (0..2).all(|it| leads[it].abs_diff(old[it]) <= 1)
        };
        if !self.leads.get(&node).is_some_and(is_old) {
            self.leads.insert(node, (at, leads));
            self.times.push((node, at, times));
        }
    }

    /// Describes two times of nodes between which more has passed than in the world. This is to show what delays do, so it
    /// allows all that the crystals can have drifted since the world began.
    pub fn find_leap(&self, allowance: Allowance) -> Option<String> {
        allowance.gain?;
        let mut times = self.times.clone();
        times.sort_by_key(|it| it.1);
        let lead = |at: Time, ms: u64| i128::from(ms) * 1_000_000 - i128::from(at.0);
        let mut earliest = None;
        times.into_iter().find_map(|(node, at, [least_ms, latest_ms])| {
            let own = (lead(at, latest_ms), node, at);
            let (before, other, then) = *earliest.insert(own.min(earliest.unwrap_or(own)));
            let slack = self.slack(allowance, at - Time(0)) + allowance.hidden + ROUNDING * 2;
            let by = lead(at, least_ms) - before;
            (by > slack.as_nanos() as i128).then(|| {
                format!("what n{other} began at {then:?} has ended {by} ns early at n{node}, at {at:?}")
            })
        })
    }

    fn slack(&self, allowance: Allowance, lifetime: Duration) -> Duration {
        let (least, greatest) = self.clock_errors_ms;
        let wall_error = Duration::from_millis(greatest.abs_diff(least));
        allowance.of(lifetime) + wall_error * u32::from(allowance.counts_wall_clocks)
    }

    /// A key that was found absent too early, with the write before that and the operation that
    /// found it so.
    pub fn find_early_expiry(
        &self,
        allowance: Allowance,
    ) -> Option<(Register, Operation, Operation)> {
        let slack = |lifetime| self.slack(allowance, lifetime);
        self.operations.iter().find_map(|(&key, all)| {
            let found_absent = |(operation, _): &&(Operation, _)| {
                matches!(
                    operation.outcome,
                    Outcome::Value(None) | Outcome::Existed(false)
                )
            };
            all.iter().filter(found_absent).find_map(|(absence, _)| {
                let write = last_write_before(all, absence)?;
                let explains = |(other, lifetime): &(Operation, Option<Duration>)| {
                    let removes_after = match (other.action, other.outcome) {
                        (Action::Delete, Outcome::Existed(false)) => None,
                        (Action::Delete, _) => Some(Duration::ZERO),
                        _ => lifetime.map(|lifetime| lifetime.saturating_sub(slack(lifetime))),
                    };
                    let may_follow_write =
                        other.outcome == Outcome::Unknown || other.answered >= write.sent;
                    may_follow_write
                        && removes_after.is_some_and(|after| {
                            other.sent + after.as_nanos() as u64 <= absence.answered
                        })
                };
                (!all.iter().any(explains)).then_some((key, write, *absence))
            })
        })
    }
}

/// Of the writes that had been confirmed when `later` was sent, the one that was sent last.
fn last_write_before(
    all: &[(Operation, Option<Duration>)],
    later: &Operation,
) -> Option<Operation> {
    let operations = all.iter().map(|&(operation, _)| operation);
    operations
        .filter(|it| matches!(it.action, Action::Set(_) | Action::SetExpiring(_)))
        .filter(|it| it.outcome == Outcome::Done && it.answered < later.sent)
        .max_by_key(|it| it.sent)
}
