//! Writing to the store (rule: store-before-acting).
//!
//! Decisions are checked against the *draft*, which includes all that has been proposed, so that
//! they do not contradict each other. Only what is *committed* is ever acted on. Whatever is
//! proposed while one write is under way goes together in the next.

use crate::state::{Change, State};
use scatterback_probes::Mark;
use scatterback_protocol::history::History;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::store::StoreRequest;

/// Bounds what a standby has to load.
const RECORDS_PER_SNAPSHOT: u64 = 64;

pub struct Ledger {
    pub committed: State,
    pub draft: State,
    proposed: Vec<Change>,
    news: History,
    writing: Option<Vec<Change>>,
}

impl Ledger {
    /// Nothing acts on the history, so only the draft keeps it.
    pub fn new(state: State) -> Ledger {
        Ledger {
            draft: state.clone(),
            committed: State {
                history: Box::default(),
                ..state
            },
            proposed: Vec::new(),
            news: History::default(),
            writing: None,
        }
    }

    pub fn propose(&mut self, change: Change) {
        self.draft.apply(change.clone());
        self.proposed.push(change);
    }

    pub fn propose_news(&mut self, news: History) {
        self.draft.history.merge(news.clone());
        self.news.merge(news);
    }

    /// The changes that `write` would send now.
    pub fn next_write(&self) -> &[Change] {
        if self.is_writing() {
            &[]
        } else {
            &self.proposed
        }
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether someone has seen a write that this coordinator did not make.
    pub fn is_behind(&self, counter: u64) -> bool {
        counter > self.committed.counter
    }

    pub fn write(&mut self, out: &mut Outbox) {
        if self.is_writing() || self.proposed.is_empty() && self.news.is_empty() {
            return;
        }
        let changes = std::mem::take(&mut self.proposed);
        let news = std::mem::take(&mut self.news);
        self.draft.counter += 1;
        if changes
            .iter()
            .any(|change| matches!(change, Change::Map(_)))
        {
            self.draft.map.version = self.draft.counter;
        }
        let snapshot = self.draft.counter.is_multiple_of(RECORDS_PER_SNAPSHOT);
        let version = self.draft.map.version;
        let record = if snapshot {
            Mark::StoreSnapshot.hit();
            State::record(
                version,
                self.draft.to_changes(),
                *self.draft.history.clone(),
            )
        } else {
            State::record(version, changes.clone(), news)
        };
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
