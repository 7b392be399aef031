use scatterback_model::functions::{Changes, Flaw, MADE_ONCE, STAYS};
use stateright::{Checker, Model};

fn search(flaw: Option<Flaw>) -> impl Checker<Changes> {
    Changes(flaw).checker().spawn_bfs().join()
}

#[test]
fn each_change_is_made_once_and_undoes_no_later_one() {
    search(None).assert_properties();
}

#[test]
fn a_change_is_made_twice_without_its_receipt() {
    search(Some(Flaw::IgnoreOlderReceipts)).assert_any_discovery(MADE_ONCE);
}

#[test]
fn a_change_that_takes_no_revision_is_undone() {
    search(Some(Flaw::ConfirmWithoutRevision)).assert_any_discovery(STAYS);
}
