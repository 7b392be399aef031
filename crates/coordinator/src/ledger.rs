//! Writing to the store (rule 10).
//!
//! Decisions are checked against the *draft*, which includes all that has been proposed, so that
//! they do not contradict each other. Only what is *committed* is ever acted on. Whatever is
//! proposed while one write is under way goes together in the next.

use crate::state::{Change, State};
use scatterback_probes::Mark;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::store::StoreRequest;

/// Bounds what a standby has to load.
const RECORDS_PER_SNAPSHOT: u64 = 64;

pub struct Ledger {
    pub committed: State,
    pub draft: State,
    proposed: Vec<Change>,
    writing: Option<Vec<Change>>,
}

impl Ledger {
    pub fn new(state: State) -> Ledger {
        Ledger {
            draft: state.clone(),
            committed: state,
            proposed: Vec::new(),
            writing: None,
        }
    }

    pub fn propose(&mut self, change: Change) {
        self.draft.apply(change.clone());
        self.proposed.push(change);
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether someone has seen a write that this coordinator did not make.
    pub fn is_behind(&self, counter: u64) -> bool {
        counter > self.committed.counter
    }

    pub fn write(&mut self, out: &mut Outbox) {
        if self.is_writing() || self.proposed.is_empty() {
            return;
        }
        let changes = std::mem::take(&mut self.proposed);
        self.draft.counter += 1;
        if changes
            .iter()
            .any(|change| matches!(change, Change::Map(_)))
        {
            self.draft.map.version = self.draft.counter;
        }
        let snapshot = self.draft.counter.is_multiple_of(RECORDS_PER_SNAPSHOT);
        if snapshot {
            Mark::StoreSnapshot.hit();
        }
        let record = State::record(
            self.draft.map.version,
            if snapshot {
                self.draft.to_changes()
            } else {
                changes.clone()
            },
        );
        out.store.push(StoreRequest::Append {
            expected: self.committed.counter,
            record,
            snapshot,
        });
        self.writing = Some(changes);
    }

    /// The write has succeeded. Returns what was in it.
    pub fn commit(&mut self) -> Vec<Change> {
        let changes = self
            .writing
            .take()
            .expect("the store answers only what it was asked");
        changes
            .iter()
            .for_each(|change| self.committed.apply(change.clone()));
        (self.committed.counter, self.committed.map.version) =
            (self.draft.counter, self.draft.map.version);
        changes
    }
}
