use scatterback_model::messages::{Flaw, Messages, TOLD};
use stateright::{Checker, Model};

#[test]
fn a_subscriber_gets_every_confirmed_message_or_is_closed() {
    let search = Messages(None).checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for flaw in [
        Flaw::NoWitness,
        Flaw::TakesAnyBatch,
        Flaw::NoRollCall,
        Flaw::RollIgnoresDebts,
        Flaw::RollSurvivesDeath,
        Flaw::PassesEarly,
        Flaw::DropsEarly,
    ] {
        let search = Messages(Some(flaw)).checker().spawn_bfs().join();
        assert!(search.discovery(TOLD).is_some(), "{flaw:?}");
    }
}
