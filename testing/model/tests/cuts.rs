use scatterback_model::cuts::{Cuts, Flaw, WHOLE};
use scatterback_model::meeting::{self, IN_ORDER, Meeting};
use stateright::{Checker, Model};

#[test]
fn a_snapshot_holds_no_half_of_a_trade() {
    let search = Cuts { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        StartAtCopies,
        EarlyRound,
        NoSecondRound,
        RoundsOverlap,
        StartAtSecondRound,
        NoMovingOn,
        MoveOnOnce,
        PromisesNeverCount,
        IgnoreNewOwner,
    ] {
        let search = Cuts { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let steps = search
            .discovery(WHOLE)
            .unwrap_or_else(|| panic!("{flaw:?} does no harm"));
        println!("{flaw:?}: {:?}", steps.into_actions());
    }
}

#[test]
fn the_parts_of_a_snapshot_keep_step_unless_any_flaw_is_planted() {
    use meeting::Flaw::*;
    let search = |flaw| Meeting { flaw }.checker().spawn_bfs().join();
    search(None).assert_properties();
    for flaw in [
        NoNewAttempt,
        KeepsItsStage,
        AnyAttemptCounts,
        NoWaitAt(2),
        NoWaitAt(3),
    ] {
        assert!(search(Some(flaw)).discovery(IN_ORDER).is_some(), "{flaw:?}");
    }
}
