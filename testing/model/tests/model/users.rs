use scatterback_model::users::{Flaw, HOLDS, Revocation};
use stateright::{Checker, Model};

fn search(flaw: Option<Flaw>) -> impl Checker<Revocation> {
    Revocation(flaw).checker().spawn_bfs().join()
}

#[test]
fn no_process_honours_a_right_whose_revocation_was_acknowledged() {
    let checker = search(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_revoked_right_is_honoured_without_any_part_of_the_rule() {
    for flaw in [
        Flaw::IgnoreTheDead,
        Flaw::DeathsNeedNotBeKnown,
        Flaw::CheckOnce,
        Flaw::KeylessUnconfirmed,
        Flaw::SidePortKeepsRights,
        Flaw::ProxyDecides,
    ] {
        assert!(search(Some(flaw)).discovery(HOLDS).is_some(), "{flaw:?}");
    }
}
