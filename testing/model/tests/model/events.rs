use scatterback_model::events::{Flaw, IN_ORDER, Notifications, SAVED, WHOLE};
use stateright::{Checker, Model};

fn search(flaw: Option<Flaw>) -> impl Checker<Notifications> {
    Notifications(flaw).checker().spawn_bfs().join()
}

#[test]
fn a_subscriber_gets_the_events_of_all_saved_writes_in_order_or_is_closed() {
    let search = search(None);
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_of_notifications_has_a_counterexample() {
    for (flaw, broken) in [
        (Flaw::PublishUnsaved, SAVED),
        (Flaw::IgnoreVersions, IN_ORDER),
        (Flaw::PassPromise, IN_ORDER),
        (Flaw::IgnoreDeaths, WHOLE),
        (Flaw::EarlyFarewell, WHOLE),
        (Flaw::SettleSilently, WHOLE),
    ] {
        search(Some(flaw)).assert_any_discovery(broken);
    }
}
