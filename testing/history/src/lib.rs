//! Records what clients sent and got back, and checks that each key was linearizable.
//!
//! A key is a register that starts absent and holds a number. To check strings, put a number in
//! each one, and never write the same number to a key twice: that makes the check both strict and
//! fast. To check a hash, treat each field as a key. A command that was refused without effect is
//! left out. [`check_transactions`] checks requests on several keys.
//!
//! ```
//! use scatterback_history::{Action, History, Operation, Outcome};
//!
//! let mut history = History::default();
//! let (client, action) = (0, Action::Set(7));
//! history.record("k", Operation { client, sent: 1, answered: 2, action, outcome: Outcome::Done });
//! let (action, outcome) = (Action::Get, Outcome::Value(None));
//! history.record("k", Operation { client, sent: 3, answered: 4, action, outcome });
//! assert!(history.check().is_err());
//! ```

mod model;
mod problem;
mod search;
mod transactions;

pub use model::{Action, Operation, Outcome};
pub use transactions::{Transaction, Version, check_transactions};

use std::collections::BTreeMap;
use std::fmt;

/// Operations by key, in any order.
#[derive(Clone, Debug)]
pub struct History<K> {
    keys: BTreeMap<K, Vec<Operation>>,
}

/// No order of a key's operations was found that explains their outcomes.
#[derive(Clone, Debug)]
pub struct Violation {
    /// False if the search gave up, so that an order might yet exist.
    pub certain: bool,
    /// The operation that no order got past.
    pub stuck_at: Operation,
    /// The operations around it, by the time they were sent.
    pub context: Vec<Operation>,
}

impl<K: Ord> History<K> {
    pub fn record(&mut self, key: K, operation: Operation) {
        self.keys.entry(key).or_default().push(operation);
    }

    /// For checking keys in parallel, with [`check_key`].
    pub fn keys(&self) -> impl Iterator<Item = (&K, &[Operation])> {
        self.keys
            .iter()
            .map(|(key, operations)| (key, operations.as_slice()))
    }

    pub fn check(&self) -> Result<(), (&K, Violation)> {
        self.keys()
            .try_for_each(|(key, operations)| check_key(operations).map_err(|found| (key, found)))
    }
}

/// Takes about linear time on a correct history. Additions of unknown outcome are the exception:
/// with many different amounts on one key, explaining a total is the subset-sum problem.
pub fn check_key(operations: &[Operation]) -> Result<(), Violation> {
    search::run(&problem::Problem::new(operations)).map_err(|stuck| {
        let stuck_at = operations[stuck.operation];
        Violation {
            certain: stuck.certain,
            stuck_at,
            context: context(operations, &stuck_at),
        }
    })
}

/// The last operations sent before this one was answered, and any write of the value that it saw.
fn context(operations: &[Operation], stuck_at: &Operation) -> Vec<Operation> {
    const SHOWN: usize = 24;
    let mut sorted = operations.to_vec();
    sorted.sort_by_key(|operation| operation.sent);
    let end = sorted.partition_point(|operation| operation.sent <= stuck_at.answered);
    let is_cause = |operation: &Operation| {
        operation
            .action
            .written()
            .is_some_and(|value| stuck_at.outcome == Outcome::Value(Some(value)))
    };
    let shown = |(index, operation): &(usize, Operation)| {
        (end.saturating_sub(SHOWN)..end).contains(index) || is_cause(operation)
    };
    sorted
        .into_iter()
        .enumerate()
        .filter(shown)
        .map(|(_, operation)| operation)
        .collect()
}

impl<K> Default for History<K> {
    fn default() -> Self {
        History {
            keys: BTreeMap::new(),
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.certain {
            "no order explains"
        } else {
            "gave up on explaining"
        };
        write!(f, "{verdict} {}, among:", self.stuck_at)?;
        self.context
            .iter()
            .try_for_each(|operation| write!(f, "\n  {operation}"))
    }
}

impl std::error::Error for Violation {}
