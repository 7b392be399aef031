use scatterback_model::will::{Flaw, KEPT, RIGHT, Will};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn whatever_a_standing_heir_has_loaded_it_answers_by_the_recorded_end() {
    let search = Will { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::TrustList, RIGHT),
        (Flaw::KeepDropped, RIGHT),
        (Flaw::MatchById, RIGHT),
        (Flaw::ColdIsEmpty, RIGHT),
        (Flaw::AnySlot, RIGHT),
        (Flaw::HintIsProof, RIGHT),
        (Flaw::FreeOnOpen, KEPT),
    ] {
        let checker = Will { flaw: Some(flaw) }.checker();
        let search = checker
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let steps = search.assert_any_discovery(property).into_actions();
        println!("{flaw:?}: {steps:?}");
    }
}
