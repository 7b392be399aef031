use scatterback_model::cuts::{Cuts, Flaw, WHOLE};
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
