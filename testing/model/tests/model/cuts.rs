use scatterback_model::cuts::{Cuts, Flaw, WHOLE};
use scatterback_model::instants::{self, Instants, ONE_INSTANT};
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
fn a_snapshot_is_of_one_instant_only_if_all_masters_repeat_their_answers() {
    let search = |flaw| Instants { flaw }.checker().spawn_bfs().join();
    search(None).assert_properties();
    for flaw in [instants::Flaw::TrustHolds, instants::Flaw::RoundsOverlap] {
        search(Some(flaw)).assert_any_discovery(ONE_INSTANT);
    }
}
