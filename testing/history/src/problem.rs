//! Simplifies a key's history without changing whether it is linearizable.
//!
//! A write of unknown outcome is concurrent with all that follows it, so each one would double a
//! plain search. But if its value was seen, it did happen, and before that read ended. And those
//! whose values nobody saw are all alike, so that only their number matters.

use crate::{Action, Operation, Outcome};
use std::collections::BTreeMap;

pub struct Problem {
    /// The operations that certainly took effect, by the time they were sent.
    pub steps: Vec<Step>,
    pub doubts: Vec<Doubts>,
    /// For each value that was written once and seen: how many steps must come before it is
    /// replaced.
    pub readers: Vec<u32>,
    /// The key is a counter that never goes down.
    pub only_grows: bool,
}

pub struct Step {
    /// Its place in the history.
    pub operation: usize,
    pub sent: u64,
    pub answered: u64,
    pub action: Action,
    pub outcome: Outcome,
}

/// Equal writes that may or may not have happened.
pub struct Doubts {
    pub action: Action,
    /// In order.
    pub sent: Vec<u64>,
}

/// Values are renamed: one that was seen, to its index in `readers`, and all others to this.
const UNSEEN: i64 = -1;

struct Seen {
    name: usize,
    first_answered: u64,
}

impl Problem {
    pub fn new(operations: &[Operation]) -> Problem {
        let (seen, readers) = sightings(operations);
        let unique = sightings_name_writes(operations, &seen);
        let (seen, readers) = if unique {
            (seen, readers)
        } else {
            Default::default()
        };
        let rename = |value| match seen.get(&value) {
            Some(seen) => seen.name as i64,
            None if unique => UNSEEN,
            None => value,
        };
        let mut steps = Vec::new();
        let mut doubts = BTreeMap::<Action, Vec<u64>>::new();
        for (
            operation,
            &Operation {
                sent,
                answered,
                action,
                outcome,
                ..
            },
        ) in operations.iter().enumerate()
        {
            let sighting = action.written().and_then(|value| seen.get(&value));
            let action = action
                .written()
                .map_or(action, |value| action.writing(rename(value)));
            let (answered, outcome) = match (outcome, sighting) {
                (Outcome::Unknown, Some(seen)) => (seen.first_answered.max(sent), Outcome::Done),
                (Outcome::Unknown, None) => {
                    if action != Action::Get {
                        doubts.entry(action).or_default().push(sent);
                    }
                    continue;
                }
                (Outcome::Value(value), _) => (answered, Outcome::Value(value.map(rename))),
                _ => (answered, outcome),
            };
            steps.push(Step {
                operation,
                sent,
                answered,
                action,
                outcome,
            });
        }
        steps.sort_by_key(|step| step.sent);
        doubts.values_mut().for_each(|sent| sent.sort_unstable());
        let doubts = doubts
            .into_iter()
            .map(|(action, sent)| Doubts { action, sent })
            .collect();
        let only_grows = operations
            .iter()
            .all(|each| matches!(each.action, Action::Get | Action::Add(0..)));
        Problem {
            steps,
            doubts,
            readers,
            only_grows,
        }
    }
}

/// Whether each value that was seen names one write. Others may be written any number of times, as
/// a retry does: no outcome tells them from each other, so they are all alike in any case.
fn sightings_name_writes(operations: &[Operation], seen: &BTreeMap<i64, Seen>) -> bool {
    let mut values: Vec<_> = operations
        .iter()
        .filter_map(|operation| operation.action.written())
        .filter(|value| seen.contains_key(value))
        .collect();
    values.sort_unstable();
    values.windows(2).all(|pair| pair[0] != pair[1])
        && !operations
            .iter()
            .any(|operation| matches!(operation.action, Action::Add(_)))
}

fn sightings(operations: &[Operation]) -> (BTreeMap<i64, Seen>, Vec<u32>) {
    let (mut seen, mut readers) = (BTreeMap::new(), Vec::new());
    for operation in operations {
        if let Outcome::Value(Some(value)) = operation.outcome {
            let entry = seen.entry(value).or_insert_with(|| {
                readers.push(0);
                Seen {
                    name: readers.len() - 1,
                    first_answered: u64::MAX,
                }
            });
            entry.first_answered = entry.first_answered.min(operation.answered);
            readers[entry.name] += 1;
        }
    }
    (seen, readers)
}
