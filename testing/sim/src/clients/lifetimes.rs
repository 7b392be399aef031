//! A lower bound on expiry. The check of linearizability lets an expiring value vanish at any time,
//! so this one demands that it has had its time first.

use scatterback_history::{Action, Operation, Outcome};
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

    /// A key that was found absent too early, with the write before that and the operation that
    /// found it so.
    pub fn find_early_expiry(
        &self,
        allowance: Allowance,
    ) -> Option<(Register, Operation, Operation)> {
        let (least, greatest) = self.clock_errors_ms;
        let wall_error = Duration::from_millis(greatest.abs_diff(least));
        let slack = |lifetime| {
            allowance.of(lifetime) + wall_error * u32::from(allowance.counts_wall_clocks)
        };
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
