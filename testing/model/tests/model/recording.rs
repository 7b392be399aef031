use scatterback_model::recording::{Flaw, LEASE_OVER, ONE_END, Recording, THREE_COPIES};
use stateright::{Checker, Model};

#[test]
fn racing_coordinators_serve_one_end() {
    let search = Recording { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::ServeUnrecorded, ONE_END),
        (Flaw::OverwriteRecord, ONE_END),
        (Flaw::RecordUncopied, THREE_COPIES),
        (Flaw::CopyShortens, THREE_COPIES),
        (Flaw::TakeOverWithoutWait, LEASE_OVER),
    ] {
        let search = Recording { flaw: Some(flaw) }.checker().spawn_bfs().join();
        println!(
            "{flaw:?}: {:?}",
            search.assert_any_discovery(property).into_actions()
        );
    }
}
