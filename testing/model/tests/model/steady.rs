use scatterback_model::steady::{
    Agreement, Flaw, Handover, NARROWS, NOT_AHEAD, ONE_TIME, OUTAGE_COUNTS, Restart, WITHIN,
};
use stateright::{Checker, Model};
use std::fmt::Debug;
use std::hash::Hash;

const THREE_OF_SEVEN: Agreement = Agreement {
    machines: 7,
    wrong: 3,
    gives_up: false,
    flaw: None,
};
const GIVING_UP: Agreement = Agreement {
    wrong: 1,
    gives_up: true,
    ..THREE_OF_SEVEN
};
const RESTART: Restart = Restart {
    machines: 5,
    wrong_crystals: 1,
    may_be_blind: false,
    has_stalls: false,
    flaw: None,
};

/// The properties that it breaks.
fn broken<M>(model: M) -> Vec<&'static str>
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    let checker = model.checker().spawn_bfs().join();
    println!(
        "{:?}: {} states",
        checker.model(),
        checker.unique_state_count()
    );
    checker.discoveries().into_keys().collect()
}

#[test]
fn no_minority_that_stands_still_or_leaps_misleads_a_node() {
    let even = Agreement {
        machines: 6,
        wrong: 2,
        ..THREE_OF_SEVEN
    };
    for model in [THREE_OF_SEVEN, GIVING_UP, even] {
        assert_eq!(broken(model), [""; 0]);
    }
}

#[test]
fn a_restart_shortens_no_lifetime_and_counts_the_outage() {
    for machines in [4, 5] {
        assert_eq!(
            broken(Restart {
                machines,
                ..RESTART
            }),
            [""; 0]
        );
    }
}

#[test]
fn no_stall_begins_an_era_ahead() {
    let model = Restart {
        machines: 4,
        has_stalls: true,
        ..RESTART
    };
    assert_eq!(broken(model), [""; 0]);
    let flaw = Some(Flaw::ReportsTakeNoTime);
    assert_eq!(broken(Restart { flaw, ..model }), [NOT_AHEAD]);
}

#[test]
fn no_stall_takes_a_node_away_from_the_time_that_it_is_handed() {
    let handover = |machines, flaw| broken(Handover { machines, flaw });
    for machines in [4, 5] {
        assert_eq!(handover(machines, None), [""; 0]);
    }
    assert!(handover(4, Some(Flaw::TakeTheMiddle)).contains(&WITHIN));
    assert_eq!(handover(4, Some(Flaw::RoughVotesBlur)), [NARROWS]);
}

/// These are the limits that docs/guarantees.md states.
#[test]
fn wrong_clocks_decide_where_no_right_one_is_heard() {
    assert!(
        broken(Agreement {
            wrong: 2,
            ..GIVING_UP
        })
        .contains(&ONE_TIME)
    );
    assert_eq!(
        broken(Restart {
            may_be_blind: true,
            machines: 4,
            ..RESTART
        }),
        [NOT_AHEAD]
    );
}

#[test]
fn each_flaw_of_the_steady_time_has_a_counterexample() {
    for (flaw, model) in [
        (Flaw::LatestWins, GIVING_UP),
        (Flaw::EarliestWins, GIVING_UP),
        (Flaw::TwoSettleIt, GIVING_UP),
        (Flaw::GiveUpAtOnce, THREE_OF_SEVEN),
        (Flaw::NoDoubt, THREE_OF_SEVEN),
    ] {
        let flaw = Some(flaw);
        assert!(
            broken(Agreement { flaw, ..model }).contains(&ONE_TIME),
            "{flaw:?}"
        );
    }
    for (flaw, property) in [
        (Flaw::IgnoreAnchors, NOT_AHEAD),
        (Flaw::CountOnlyThoseUp, NOT_AHEAD),
        (Flaw::ForgetStep, NOT_AHEAD),
        (Flaw::IgnoreWalls, OUTAGE_COUNTS),
    ] {
        let flaw = Some(flaw);
        assert!(
            broken(Restart {
                flaw,
                machines: 4,
                ..RESTART
            })
            .contains(&property),
            "{flaw:?}"
        );
    }
}
