//! Acting on a watcher's proof that a node's process has exited (rule: wait-out-the-lease).
//!
//! The proof is also the detection. The death is recorded at once, without a probe or a witness,
//! and the record says that the log's new owners need not wait for its lease.

use crate::active::Active;
use crate::state::{Change, LogRecord, Process, State};
use crate::{Ticks, Turn};
use scatterback_probes::Mark;
use scatterback_protocol::exit::ExitHash;
use scatterback_protocol::{Addr, LogId};
use std::collections::{BTreeSet, VecDeque};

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
fn logs_of(state: &State, exits: &BTreeSet<ExitHash>) -> Vec<LogId> {
    let has_exited = |record: &LogRecord| match record.process {
        Process::Watched(hash) => exits.contains(&hash),
        Process::Unwatched | Process::Exited => false,
    };
    let logs = state.logs.iter().filter(|(_, record)| has_exited(record));
    logs.map(|(&log, _)| log).collect()
}

impl Active {
    pub fn record_exits(&mut self, exits: &BTreeSet<ExitHash>, turn: &Turn) {
        for log in logs_of(&self.ledger.draft, exits) {
            Mark::ExitProven.hit();
            tracing::info!(%log, "its watcher has proven that its master's process has exited");
            if self.ledger.draft.live_log(log).is_some() {
                self.record_exit(log);
            } else {
                self.late_exits.entry(log).or_insert(turn.ticks);
            }
        }
    }

    /// A refused connection often has a master declared dead a moment before its watcher is heard.
    /// A write of its own for the exit would then hold up that of the log's end, without which
    /// nothing can be served. So the exit goes with the end, unless that is slow to be found.
    pub fn record_late_exits(&mut self, turn: &Turn) {
        let logs = &self.ledger.draft.logs;
        self.late_exits.retain(|log, _| logs.contains_key(log));
        let is_due =
            |log: &LogId, since: &mut Ticks| logs[log].end.is_some() || turn.ticks > *since + 1;
        let due: Vec<_> = self.late_exits.extract_if(.., is_due).collect();
        due.into_iter().for_each(|(log, _)| self.record_exit(log));
    }

    /// Only mutants call this. It takes whichever process now has this address to have exited.
    pub fn presume_exit(&mut self, addr: Addr) {
        let mut up = self.ledger.draft.map.up();
        let found = up.find(|member| member.profile.peer_addr == addr);
        drop(up);
        if let Some(log) = found.map(|member| member.log) {
            self.record_exit(log);
        }
    }

    fn record_exit(&mut self, log: LogId) {
        self.declare_dead(log);
        let record = LogRecord {
            process: Process::Exited,
            ..self.ledger.draft.logs[&log].clone()
        };
        self.ledger.propose(Change::Log(log, record));
    }
}
