use scatterback_model::woken::{DISKS, Flaw, READS, Woken};
use stateright::{Checker, Model};

#[test]
fn a_woken_master_serves_and_stores_what_clients_were_shown() {
    let search = Woken { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::KeepUnsaved, READS),
        (Flaw::SkipTheEnd, READS),
        (Flaw::NoDoubts, READS),
        (Flaw::HeirKeepsTombstones, READS),
        (Flaw::SkipTheHeir, READS),
        (Flaw::DropUnlinked, DISKS),
        (Flaw::SweepWithSources, READS),
        (Flaw::ReturnAfterLapse, DISKS),
        (Flaw::ReturnDespiteGap, READS),
        (Flaw::ImageOfUnsaved, READS),
        (Flaw::ImageLacksDeadKeys, DISKS),
        (Flaw::StaleImage, READS),
    ] {
        let search = Woken { flaw: Some(flaw) }.checker().spawn_bfs().join();
        println!(
            "{flaw:?}: {:?}",
            search.assert_any_discovery(property).into_actions()
        );
    }
}
