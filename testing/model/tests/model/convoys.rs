use scatterback_model::convoys::{Convoys, Flaw, SERIAL_AND_ONCE};
use stateright::{Checker, Model};

#[test]
fn each_request_of_a_convoy_counts_once() {
    let search = Convoys { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        RiderSeesNoEarlierWrite,
        IgnoresReceipt,
        KeepsRefused,
        DropsOnlyTheReceipt,
        ReceiptsComeLater,
        RefusesArrived,
        MovesInDoubt,
        IgnoresLostKey,
    ] {
        let search = Convoys { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let steps = search.assert_any_discovery(SERIAL_AND_ONCE).into_actions();
        println!("{flaw:?}: {steps:?}");
    }
}
