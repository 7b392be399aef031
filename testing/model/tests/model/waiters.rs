use scatterback_model::waiters::{Flaw, IN_TURN, NOT_STUCK, SPARED, Waiters};
use stateright::{Checker, Model};

#[test]
fn waiters_are_served_in_turn_and_none_that_had_closed_before_the_push() {
    Waiters(None)
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::PopsAtOnce, SPARED),
        (Flaw::DoesNotLook, SPARED),
        (Flaw::RepeatIsNeverLate, SPARED),
        (Flaw::SetsNothingAside, IN_TURN),
        (Flaw::WakesNobody, NOT_STUCK),
    ] {
        let search = Waiters(Some(flaw)).checker().spawn_bfs().join();
        search.assert_any_discovery(property);
    }
}
