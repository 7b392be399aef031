//! Answers a master that asks to raise its log's min open segment.
//!
//! A dead log's min open segment never moves, because its end may have been chosen already
//! (rule: close-before-count).

use crate::store::{Change, LogRecord, State, Store};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::segment::ReadOnly;
use scatterback_protocol::{Addr, LogId, SegmentId};

#[derive(Debug, PartialEq, Eq)]
enum Answer {
    /// The store has this segment or a later one already.
    Confirm,
    /// The request goes into the next write, and is confirmed when that has succeeded.
    Record,
    /// The log's death is recorded.
    Refuse,
    /// A write that is under way will decide.
    Wait,
}

pub fn raise(
    master: Addr,
    log: LogId,
    min_open_segment: SegmentId,
    read_only: Option<ReadOnly>,
    store: &mut Store,
    out: &mut Outbox,
) {
    let confirmation = ToMaster::MinOpenSegmentRaised {
        log,
        min_open_segment,
        counter: store.committed().counter,
        heard_inquiry: Default::default(),
    };
    match decide(store.committed(), store.draft(), log, min_open_segment) {
        Answer::Confirm => out.send(master, confirmation),
        Answer::Record => {
            if Mutant::ActBeforeRecording.is_on() {
                out.send(master, confirmation);
            }
            let logs = &store.draft().logs;
            let disk_of = |it: &LogId| logs.get(it).and_then(|it| it.disk_since).unwrap_or(*it);
            let read_only = read_only.map(|it| ReadOnly {
                disks: it.incarnations.iter().map(disk_of).collect(),
                ..it
            });
            let record = LogRecord {
                min_open_segment,
                read_only,
                ..store.draft().logs[&log].clone()
            };
            store.propose(Change::Log(log, record));
        }
        Answer::Refuse => {
            Mark::DeadMinOpenSegmentRefused.hit();
            out.send(master, ToMaster::Sealed { log });
        }
        Answer::Wait => {}
    }
}

/// Tells a live log's master of the min open segment in a record that has just been committed.
pub fn confirm(log: LogId, record: &LogRecord, committed: &State, out: &mut Outbox) {
    let master = committed.map.alive(record.node, log);
    if let Some(master) = master.filter(|_| record.has_min_open_segment()) {
        let confirmation = ToMaster::MinOpenSegmentRaised {
            log,
            min_open_segment: record.min_open_segment,
            counter: committed.counter,
            heard_inquiry: Default::default(),
        };
        out.send(master.profile.peer_addr, confirmation);
    }
}

fn decide(committed: &State, draft: &State, log: LogId, wanted: SegmentId) -> Answer {
    let is_dead = log <= committed.last_log && committed.live_log(log).is_none();
    let is_recorded = |record: &LogRecord| {
        record.min_open_segment >= wanted || is_dead && Mutant::RaiseDeadMinOpenSegment.is_on()
    };
    let is_lower = |record: &LogRecord| record.min_open_segment < wanted;
    if committed.logs.get(&log).is_some_and(is_recorded) {
        Answer::Confirm
    } else if draft.live_log(log).is_some_and(is_lower) {
        Answer::Record
    } else if is_dead {
        Answer::Refuse
    } else {
        Answer::Wait
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::*;
    use super::*;
    use crate::testing::{self, addr};

    #[test]
    fn only_a_live_log_moves_and_only_what_is_committed_is_confirmed() {
        let (mut store, mut out) = (testing::store(4), Outbox::default());
        testing::kill(&mut store, 2);
        testing::commit(&mut store);
        testing::kill(&mut store, 3);
        raise(addr(4), LogId(4), SegmentId(2), None, &mut store, &mut out);
        assert!(out.messages.is_empty());

        for (case, log, segment, expected) in [
            ("it is recorded", 1, 1, Confirm),
            ("it is new", 1, 2, Record),
            ("it was recorded before the death", 2, 1, Confirm),
            ("the log is dead", 2, 2, Refuse),
            ("the death is being written", 3, 2, Wait),
            ("the request is being written", 4, 2, Wait),
            ("the log is unknown", 9, 1, Wait),
        ] {
            let (log, segment) = (LogId(log), SegmentId(segment));
            let answer = decide(store.committed(), store.draft(), log, segment);
            assert_eq!(answer, expected, "{case}");
        }
    }
}
