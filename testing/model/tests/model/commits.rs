use scatterback_model::commits::{Commits, Flaw, KEPT, ONCE, WHOLE};
use stateright::{Checker, Model};

#[test]
fn a_request_of_many_records_is_whole_or_undone() {
    let search = Commits { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::DecideEarly, WHOLE),
        (Flaw::IgnoreReplacedIntent, WHOLE),
        (Flaw::UnfetchedIsAbsent, WHOLE),
        (Flaw::DropDecisionEarly, KEPT),
        (Flaw::TidyDuringReplay, WHOLE),
        (Flaw::ReceiptApart, ONCE),
        (Flaw::ReplyUnsaved, KEPT),
    ] {
        let enough = stateright::HasDiscoveries::AnyOf([property].into());
        let search = Commits { flaw: Some(flaw) }.checker().finish_when(enough);
        let path = search.spawn_bfs().join().assert_any_discovery(property);
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
