use scatterback_model::scars::{Flaw, HEALED, RIGHT, Scars};
use stateright::{Checker, Model};

#[test]
fn after_any_two_losses_a_key_is_right_or_refused_and_a_write_heals_it() {
    let search = Scars { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for (flaw, property) in [
        (Flaw::SpareAbsentKeys, RIGHT),
        (Flaw::DropTombstones, HEALED),
        (Flaw::ExpireUnderScar, RIGHT),
        (Flaw::RewriteUnderScar, RIGHT),
        (Flaw::ServeBeforeScars, RIGHT),
        (Flaw::ForgetLostScar, RIGHT),
    ] {
        let search = Scars { flaw: Some(flaw) }.checker().spawn_bfs().join();
        println!(
            "{flaw:?}: {:?}",
            search.assert_any_discovery(property).into_actions()
        );
    }
}
