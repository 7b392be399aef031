use scatterback_model::caches::{Caches, FRESH, Flaw};
use stateright::{Checker, Model};

#[test]
fn no_copy_stays_stale() {
    let search = Caches { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        TellBeforeSaved,
        ReadBeforeRegistered,
        TellAheadOfReply,
        TakeAnyConfirmation,
        RegisterAnywhere,
        SilentMove,
        SilentEviction,
        UnconfirmedBeat,
        EndlessPatience,
        SilentLoss,
    ] {
        let search = Caches { flaw: Some(flaw) }.checker().spawn_bfs().join();
        println!(
            "{flaw:?}: {:?}",
            search.assert_any_discovery(FRESH).into_actions()
        );
    }
}
