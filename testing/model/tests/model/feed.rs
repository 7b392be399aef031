use scatterback_model::feed::times::{self, CONSISTENT, Times};
use scatterback_model::feed::{Feed, Flaw, NOTHING_PASSED, ONLY_WHAT_COUNTS};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn a_reader_gets_each_write_once_and_in_order_or_is_told() {
    let search = Feed { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for (flaw, broken) in [
        (ShowUnsaved, ONLY_WHAT_COUNTS),
        (ShowPromised, ONLY_WHAT_COUNTS),
        (KeepAborted, ONLY_WHAT_COUNTS),
        (SkipPromised, NOTHING_PASSED),
        (DropBeforeFloorIsSaved, NOTHING_PASSED),
        (IgnoreFloor, NOTHING_PASSED),
        (GiveInheritedNumber, NOTHING_PASSED),
        (ForgetNumbers, NOTHING_PASSED),
    ] {
        let search = Feed { flaw: Some(flaw) }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join();
        let steps = (search.discovery(broken)).unwrap_or_else(|| panic!("{flaw:?} does no harm"));
        println!("{flaw:?}: {:?}", steps.into_actions());
    }
}

#[test]
fn the_changes_up_to_any_time_are_consistent_unless_there_is_a_flaw() {
    use times::Flaw::*;
    let flaws = [OwnTimes, HomesTime, ClockStays, IgnoreLoans].map(Some);
    for flaw in flaws.into_iter().chain([None]) {
        let search = Times { flaw }.checker().spawn_bfs().join();
        println!("{flaw:?}: {} states", search.unique_state_count());
        assert_eq!(
            search.discovery(CONSISTENT).is_some(),
            flaw.is_some(),
            "{flaw:?}"
        );
    }
}
