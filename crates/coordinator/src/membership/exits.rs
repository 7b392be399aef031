//! Watchers' proofs that nodes' processes have exited (rule: wait-out-the-lease).
//!
//! The proof is also the detection. The death is recorded at once, without a probe or a witness,
//! and the record says that the log's new owners need not wait for its lease.

use crate::Ticks;
use crate::store::{LogRecord, Process, State};
use scatterback_protocol::LogId;
use scatterback_protocol::exit::ExitHash;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// This is enough for every node of a large cluster. Forgetting one costs only a lease's wait.
const EXITS_KEPT: usize = 4096;

/// The latest exits. Watchers tell the standbys too, since the active coordinator may have died
/// together with the node.
#[derive(Default)]
pub struct RecentExits(VecDeque<ExitHash>);

impl RecentExits {
    pub fn note(&mut self, exit: ExitHash) {
        if self.0.len() == EXITS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(exit);
    }

    pub fn all(&self) -> BTreeSet<ExitHash> {
        self.0.iter().copied().collect()
    }
}

/// The logs of these processes. A process that was declared dead and joined again has several.
pub fn logs_of(state: &State, exits: &BTreeSet<ExitHash>) -> Vec<LogId> {
    let has_exited = |record: &LogRecord| match record.process {
        Process::Watched(hash) => exits.contains(&hash),
        Process::Unwatched | Process::Exited => false,
    };
    let logs = state.logs.iter().filter(|(_, record)| has_exited(record));
    logs.map(|(&log, _)| log).collect()
}

/// Exits that were proven after their logs had been declared dead, and that await recording.
///
/// A refused connection often has a master declared dead a moment before its watcher is heard. A
/// write of its own for the exit would then hold up that of the log's end, without which nothing
/// can be served. So the exit goes with the end, unless that is slow to be found.
#[derive(Default)]
pub struct LateExits {
    since: BTreeMap<LogId, Ticks>,
}

impl LateExits {
    pub fn note(&mut self, log: LogId, ticks: Ticks) {
        self.since.entry(log).or_insert(ticks);
    }

    /// Returns the logs whose exits are to be recorded now.
    pub fn take_due(&mut self, draft: &State, ticks: Ticks) -> Vec<LogId> {
        self.since.retain(|log, _| draft.logs.contains_key(log));
        let is_due = |log: &LogId, since: &mut Ticks| {
            draft.logs[log].valid_end().is_some() || ticks > *since + 1
        };
        let due = self.since.extract_if(.., is_due);
        due.map(|(log, _)| log).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::End;
    use crate::testing;
    use std::time::Duration;

    #[test]
    fn a_late_exit_waits_a_tick_for_its_logs_end() {
        let (mut state, mut exits) = (testing::store(4).draft().clone(), LateExits::default());
        (1..=3).for_each(|log| exits.note(LogId(log), 10));
        state.logs.get_mut(&LogId(1)).unwrap().end = Some(End {
            head: None,
            lease: Duration::ZERO,
            given_up: Vec::new(),
            is_guess: false,
            salvaged: Vec::new(),
            scarred: Vec::new(),
        });
        state.logs.remove(&LogId(3));
        assert_eq!(exits.take_due(&state, 11), [LogId(1)]);
        assert_eq!(exits.take_due(&state, 12), [LogId(2)]);
    }
}
