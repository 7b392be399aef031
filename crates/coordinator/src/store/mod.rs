//! The coordinator's copy of the store, and its writes to it (rule: store-before-acting).
//!
//! Decisions are checked against the *draft*, which includes all that has been proposed, so that
//! they do not contradict each other. Only what is *committed* is ever acted on. Whatever is
//! proposed while one write is under way goes together in the next.

mod invariants;
mod state;

pub use state::{Change, End, LogRecord, Process, Record, State, Witness};

use scatterback_probes::Mark;
use scatterback_protocol::history::History;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{Assignment, MapChange, Member, Source};
use scatterback_protocol::store::StoreRequest;
use scatterback_protocol::{AssignmentId, NodeId, SlotRange};

/// Every so many records the whole state is written, which bounds what a standby has to load.
const RECORDS_PER_SNAPSHOT: u64 = 64;
/// An assignment with so many sources gets no more, so that the map fits in a message
/// (rule: sources-are-bounded).
const SOURCES_MAX: usize = 64;

pub struct Store {
    committed: State,
    draft: State,
    /// What the next write will hold: changes, and additions to the history.
    proposed: Vec<Change>,
    news: History,
    /// The next write is due although it may hold nothing.
    is_touched: bool,
    /// The changes in the write that is under way.
    writing: Option<Vec<Change>>,
}

impl Store {
    /// Nothing acts on the history, so only the draft keeps it.
    pub fn new(state: State) -> Store {
        Store {
            draft: state.clone(),
            committed: State {
                history: Box::default(),
                ..state
            },
            proposed: Vec::new(),
            news: History::default(),
            is_touched: false,
            writing: None,
        }
    }

    pub fn committed(&self) -> &State {
        &self.committed
    }

    pub fn draft(&self) -> &State {
        &self.draft
    }

    /// Applies the change to the draft. Panics if it breaks one of the [`invariants`].
    pub fn propose(&mut self, change: Change) {
        invariants::check(&self.draft, &change);
        self.draft.apply(change.clone());
        self.proposed.push(change);
    }

    pub fn propose_member(&mut self, member: Member) {
        self.propose(Change::Map(MapChange::Member(member)));
    }

    /// The slot epoch for a group of assignments, of which the first is proposed next.
    pub fn next_epoch(&self) -> AssignmentId {
        self.draft.last_assignment.next()
    }

    /// Gives the slots to the node's present log. The assignment is a new one, so its entries
    /// cannot be mistaken for those of an earlier one (rule: entries-carry-their-epoch).
    pub fn propose_assignment(
        &mut self,
        slots: SlotRange,
        node: NodeId,
        epoch: AssignmentId,
        sources: Vec<Source>,
    ) {
        self.propose(Change::Map(MapChange::Assignment(Assignment {
            id: self.draft.last_assignment.next(),
            epoch,
            slots,
            node,
            log: self.draft.map.members[&node].log,
            awaits_copies: sources.len() >= SOURCES_MAX,
            sources,
        })));
    }

    pub fn propose_news(&mut self, news: History) {
        self.draft.history.merge(news.clone());
        self.news.merge(news);
    }

    /// Has the next write made even if nothing is proposed.
    pub fn touch(&mut self) {
        self.is_touched = true;
    }

    /// The changes that `write` would send now.
    pub fn next_write(&self) -> &[Change] {
        if self.is_writing() {
            &[]
        } else {
            &self.proposed
        }
    }

    /// The changes in the write that is under way.
    pub fn current_write(&self) -> &[Change] {
        self.writing.as_deref().unwrap_or_default()
    }

    pub fn uncommitted(&self) -> impl Iterator<Item = &Change> {
        self.current_write().iter().chain(&self.proposed)
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether someone has seen a write that this coordinator did not make.
    pub fn is_behind(&self, counter: u64) -> bool {
        counter > self.committed.counter
    }

    /// Sends what has been proposed to the store, unless a write is under way.
    pub fn write(&mut self, out: &mut Outbox) {
        let is_due = self.is_touched || !self.proposed.is_empty() || !self.news.is_empty();
        if self.is_writing() || !is_due {
            return;
        }
        self.is_touched = false;
        let changes = std::mem::take(&mut self.proposed);
        let news = std::mem::take(&mut self.news);
        assert_eq!(
            self.draft.counter, self.committed.counter,
            "one write at a time"
        );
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;
    use scatterback_protocol::message::{MESSAGE_BYTES_MAX, encode};
    use scatterback_protocol::slot::SLOT_COUNT;
    use scatterback_protocol::{FeatureLevels, LogId, Slot};

    #[test]
    fn what_is_proposed_during_a_write_waits_for_the_next() {
        let (mut store, mut out) = (testing::store(4), Outbox::default());
        let dead = |state: &State| Vec::from_iter(state.dead_logs().map(|(log, _)| log));
        testing::kill(&mut store, 1);
        store.write(&mut out);
        testing::kill(&mut store, 2);
        store.write(&mut out);
        assert_eq!(out.store.len(), 1);
        assert_eq!(dead(store.committed()), []);
        assert_eq!(dead(store.draft()), [LogId(1), LogId(2)]);

        store.commit();
        assert_eq!(dead(store.committed()), [LogId(1)]);
        store.write(&mut out);
        assert!(matches!(
            out.store[1],
            StoreRequest::Append { expected: 2, .. }
        ));
    }

    /// 1,000 nodes, with each slot an assignment of its own that has so many sources.
    fn map_bytes(sources: u64) -> usize {
        let mut map = testing::store(1000).committed().map.clone();
        for slot in 0..SLOT_COUNT {
            let (id, owner) = (
                AssignmentId(4_000_000_000 + slot as u32),
                testing::member(1000),
            );
            let source = |log| Source {
                log: LogId(4_000_000_000 + log),
                epoch: id,
                is_complete: true,
            };
            map.apply(MapChange::Assignment(Assignment {
                id,
                epoch: id,
                slots: SlotRange {
                    first: Slot::at(slot),
                    last: Slot::at(slot),
                },
                node: owner.id,
                log: owner.log,
                sources: (0..sources).map(source).collect(),
                awaits_copies: false,
            }));
        }
        encode(&map.to_changes()).len()
    }

    /// The store takes a state of any size, so the limit is that of the message with the map.
    #[test]
    fn a_thousand_nodes_may_all_crash_eighty_times_before_any_copying_ends() {
        assert!(map_bytes(80) + 1024 < MESSAGE_BYTES_MAX);
    }

    #[test]
    fn a_map_with_the_most_sources_fits_in_a_message() {
        assert!(
            map_bytes(SOURCES_MAX as u64)
                + scatterback_protocol::definitions::DEFINITIONS_BYTES_MAX
                + 1024
                < MESSAGE_BYTES_MAX
        );
    }

    #[test]
    fn a_store_that_lacks_its_first_record_is_not_loaded() {
        let (mut store, mut out) = (testing::store(4), Outbox::default());
        testing::kill(&mut store, 1);
        store.write(&mut out);
        let Some(StoreRequest::Append { record, .. }) = out.store.pop() else {
            panic!("the death is written");
        };
        let snapshot = State::record(1, store.committed().to_changes(), History::default());
        assert!(Record::may_be_first(&snapshot) && !Record::may_be_first(&record));
        let load = |records: &[_]| State::load(2, records, FeatureLevels::OF_THIS_BUILD);
        assert!(load(&[snapshot, record.clone()]).is_ok());
        assert!(load(&[record]).is_err_and(|why| why.contains("first record")));
    }
}
