use scatterback_model::waiters::{Flaw, SPARED, Waiters};
use stateright::{Checker, Model};

#[test]
fn nothing_is_popped_for_a_client_that_closed_a_term_ago() {
    Waiters(None)
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for flaw in [
        Flaw::CountsFromArrival,
        Flaw::DoesNotLook,
        Flaw::ReadsClockLast,
    ] {
        let search = Waiters(Some(flaw)).checker().spawn_bfs().join();
        search.assert_any_discovery(SPARED);
    }
}
