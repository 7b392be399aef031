use scatterback_model::unlisted::{END_IS_WHOLE, Flaw, NOTHING_LOST, ROOM_COMES_BACK, Unlisted};
use stateright::{Checker, Model};

#[test]
fn a_dead_masters_unfinished_copies_are_freed_and_nothing_is_lost() {
    let search = Unlisted { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::FreeUnrecorded, END_IS_WHOLE),
        (Flaw::ForgetCounter, END_IS_WHOLE),
        (Flaw::ObeyOldOrder, END_IS_WHOLE),
        (Flaw::EarlierDigest, NOTHING_LOST),
        (Flaw::FreeBesideAGuess, NOTHING_LOST),
        (Flaw::IgnoreLaterHead, NOTHING_LOST),
        (Flaw::DropSourceUnlisted, NOTHING_LOST),
        (Flaw::PartsJoinOneByOne, ROOM_COMES_BACK),
        (Flaw::SupersedeUnrecorded, NOTHING_LOST),
        (Flaw::SupersedeByLastHead, NOTHING_LOST),
    ] {
        let search = Unlisted { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let found = search.discovery(property);
        let found = found.unwrap_or_else(|| panic!("{flaw:?} does no harm"));
        println!("{flaw:?}: {:?}", found.into_actions());
    }
}
