//! What every change to the store must respect.
//!
//! The proofs of a log's end and of fencing assume these. All parts propose their changes through
//! one function, which checks them here, so a mistake stops the coordinator before it is recorded.
//! No check walks through the members or the assignments.

use super::state::{Change, LogRecord, Process, State};
use scatterback_probes::Mutant;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::LogId;
use scatterback_protocol::map::{Assignment, MapChange, Member};

/// Panics unless `change` may be applied to `state`.
pub fn check(state: &State, change: &Change) {
    match change {
        &Change::Found {
            cluster,
            last_log,
            last_assignment,
        } => assert!(
            state.logs.is_empty()
                || cluster == state.cluster
                    && last_log >= state.last_log
                    && last_assignment >= state.last_assignment,
            "a cluster is founded only once, and its ids never go back"
        ),
        Change::Map(MapChange::Member(member)) => check_member(state, member),
        Change::Map(MapChange::Assignment(assignment)) => check_assignment(state, assignment),
        Change::Map(MapChange::FeatureLevel(level)) => assert!(
            *level >= state.map.feature_level || state.map.coordinator.is_none(),
            "the feature level never goes back"
        ),
        Change::Map(MapChange::Era(era)) => assert!(
            state.map.feature_level >= FeatureLevel::RELEASE_0_6
                && state.map.era.is_none_or(|it| it.number < era.number),
            "eras begin at feature level 9, and their numbers rise"
        ),
        Change::Map(MapChange::Losses(after, ..)) => {
            assert_eq!(*after, state.map.losses.count(), "losses are only added")
        }
        Change::Map(MapChange::Wound(after, _)) => {
            let count = state.map.losses.wounds().len();
            assert_eq!(*after as usize, count, "wounds are only added")
        }
        Change::Map(
            MapChange::Coordinator(_)
            | MapChange::Functions(_)
            | MapChange::FunctionsKept(_)
            | MapChange::ExpiryWatermark { .. }
            | MapChange::Calendar(_)
            | MapChange::ClockStep(_),
        )
        | Change::Time(_)
        | Change::Witness(..) => {}
        Change::Log(log, record) => check_log(state, *log, record),
        Change::DurableMark(log, mark) => assert!(
            *mark >= state.logs[log].durable_mark,
            "a durable mark never goes back"
        ),
        Change::Retire(log) => {
            assert!(state.live_log(*log).is_none(), "only a dead log is retired")
        }
    }
}

fn check_member(state: &State, member: &Member) {
    match state.map.members.get(&member.id) {
        Some(old) if old.log == member.log => {
            assert!(old.up || !member.up, "a dead log never lives again");
        }
        _ => assert!(member.log > state.last_log, "a log's id is never reused"),
    }
}

fn check_assignment(state: &State, assignment: &Assignment) {
    assert!(
        state.map.owner(assignment).is_some(),
        "slots go only to a live log"
    );
    if assignment.id > state.last_assignment {
        assert!(assignment.epoch <= assignment.id, "an epoch is an id");
    } else {
        let current = state.map.assignment_of(assignment.slots.first);
        let logs = |it: &Assignment| Vec::from_iter(it.sources.iter().map(|it| (it.log, it.epoch)));
        let keeps_the_later = |it: &Assignment| {
            (it.id, it.slots) == (assignment.id, assignment.slots)
                && it.sources.len() > assignment.sources.len()
                && logs(it).ends_with(&logs(assignment))
                && assignment.sources[0].is_complete
        };
        assert!(
            current.is_some_and(|it| {
                (it.log, it.epoch) == (assignment.log, assignment.epoch)
                    && (assignment.sources.is_empty() || keeps_the_later(it))
            }),
            "an assignment's id is used again only to drop its sources"
        );
    }
    assert!(
        !(assignment.awaits_copies && assignment.sources.is_empty()),
        "an owner without sources serves"
    );
    if assignment.is_return() {
        let (earlier, slots) = (assignment.sources[0].log, assignment.slots);
        let current = state.map.assignment_of(slots.first);
        assert!(
            state
                .logs
                .get(&earlier)
                .is_some_and(|it| it.node == assignment.node && it.valid_end().is_some())
                && current.is_some_and(|it| {
                    it.slots == slots
                        && it.epoch_of_return(earlier, assignment.log) == Some(assignment.epoch)
                }),
            "a slot epoch is used again only once, by the same node, after its earlier log has ended"
        );
    }
    for source in &assignment.sources {
        assert!(
            source.log != assignment.log
                && (source.epoch < assignment.epoch || assignment.is_return()),
            "a source is another log, and an earlier slot epoch"
        );
        assert!(
            !state.is_retired(source.log) || Mutant::RetireSources.is_on(),
            "a source is never retired"
        );
    }
}

fn check_log(state: &State, log: LogId, new: &LogRecord) {
    let Some(old) = state.logs.get(&log) else {
        return assert!(log > state.last_log, "a log's id is never reused");
    };
    assert_eq!(old.node, new.node, "a log has one master");
    assert!(
        new.min_open_segment >= old.min_open_segment && new.durable_mark >= old.durable_mark,
        "a log's min open segment and durable mark never go back"
    );
    if state.live_log(log).is_some() {
        assert!(
            new.end.is_none() && new.process != Process::Exited,
            "a log's death is recorded before its end, and before its process's exit"
        );
    } else {
        assert!(
            (new.min_open_segment, &new.read_only) == (old.min_open_segment, &old.read_only),
            "a dead log's min open segment never moves"
        );
    }
    // An operator who accepts the loss of an end has it marked as lost before another is recorded.
    if let (Some(old), Some(new)) = (old.valid_end(), &new.end) {
        assert_eq!(old.head, new.head, "every recovery of a log uses one end");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::End;
    use crate::testing::{self, member};
    use scatterback_protocol::SegmentId;
    use scatterback_protocol::segment::SegmentInfo;
    use std::time::Duration;

    #[test]
    fn changes_that_would_break_a_proof_are_refused() {
        let mut store = testing::store(4);
        let (live, dead) = (LogId(1), LogId(2));
        let first = store.draft().logs[&live].clone();
        let second = store.draft().logs[&dead].clone();
        let ended = |record: &LogRecord, length| LogRecord {
            end: Some(End {
                head: Some(SegmentInfo {
                    length,
                    ..SegmentInfo::default()
                }),
                lease: Duration::ZERO,
                given_up: Vec::new(),
                is_guess: false,
                salvaged: Vec::new(),
                scarred: Vec::new(),
            }),
            ..record.clone()
        };
        let raised = |record: &LogRecord| LogRecord {
            min_open_segment: SegmentId(9),
            ..record.clone()
        };
        testing::kill(&mut store, 2);
        store.propose(Change::Log(dead, ended(&second, 10)));
        let of_the_dead = store.draft().map.assignments().nth(1).unwrap().clone();

        for (change, is_allowed) in [
            (Change::Log(live, raised(&first)), true),
            (Change::Log(dead, raised(&second)), false),
            (Change::Log(live, ended(&first, 10)), false),
            (Change::Log(dead, ended(&second, 10)), true),
            (Change::Log(dead, ended(&second, 11)), false),
            (Change::Retire(dead), true),
            (Change::Retire(live), false),
            (Change::Map(MapChange::Member(member(2))), false),
            (Change::Map(MapChange::Member(member(5))), true),
            (Change::Map(MapChange::Assignment(of_the_dead)), false),
        ] {
            let outcome = std::panic::catch_unwind(|| check(store.draft(), &change));
            assert_eq!(outcome.is_ok(), is_allowed, "{change:?}");
        }
    }
}
