use scatterback_model::late::{Flaw, Late, NEWER_STAYS, NONE_DROPPED, UNCONTESTED_RUNS};
use stateright::{Checker, Model};

#[test]
fn no_write_that_was_given_up_replaces_a_newer_one_and_no_other_is_dropped() {
    let search = Late { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::StampAtSending, NEWER_STAYS),
        (Flaw::TrustFullSocket, NEWER_STAYS),
        (Flaw::ClockFromAsking, NEWER_STAYS),
        (Flaw::ForgetOldWrites, NEWER_STAYS),
        (Flaw::IgnoreEarlierOwner, NEWER_STAYS),
        (Flaw::OnlyChangesCount, NEWER_STAYS),
        (Flaw::OnlyLaterTicks, NEWER_STAYS),
        (Flaw::GraceForRepeat, NEWER_STAYS),
        (Flaw::LaterReading, NEWER_STAYS),
        (Flaw::TrustTicks, NEWER_STAYS),
        (Flaw::DropWithoutLook, NONE_DROPPED),
    ] {
        let search = Late { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let steps = search.assert_any_discovery(property).into_actions();
        println!("{flaw:?}: {steps:?}");
    }
}

#[test]
fn a_deadline_alone_drops_writes_that_nobody_contests() {
    let flaw = Some(Flaw::DeadlineAlone);
    let search = Late { flaw }.checker().spawn_bfs().join();
    search.assert_no_discovery(UNCONTESTED_RUNS);
}
