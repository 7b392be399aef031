use scatterback_model::glances::{Flaw, Glances, ONE_INSTANT};
use stateright::{Checker, Model};

#[test]
fn a_glance_shows_one_instant() {
    let search = Glances { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_of_a_glance_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        TakeAnyAnswers,
        CompareWithLaterReply,
        UnsavedCountsAsSaved,
        ForgetRemovals,
        IntentKeepsItsNumber,
        ReadPastPromise,
        IgnoreLog,
        IgnoreMap,
        IgnoreSources,
    ] {
        let search = Glances { flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(search.discovery(ONE_INSTANT).is_some(), "{flaw:?}");
    }
}
