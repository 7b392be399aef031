use scatterback_model::leases::{FRESH, Flaw, Leases};
use stateright::{Checker, Model};

#[test]
fn no_read_is_stale_whichever_clocks_stand_still() {
    let search = Leases { flaw: None }.checker().spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        OwnClock,
        SendersClock,
        CountsFromTheAnswer,
        EarlierQuestion,
        SealedBackupConfirms,
    ] {
        let search = Leases { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let path = search.assert_any_discovery(FRESH);
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
