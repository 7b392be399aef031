use scatterback_model::caches::{Caches, FRESH, Flaw};
use stateright::{Checker, Model};

fn search(flaw: Option<Flaw>) -> impl Checker<Caches> {
    Caches(flaw).checker().spawn_bfs().join()
}

#[test]
fn a_cache_behind_a_proxy_keeps_no_value_that_has_been_replaced() {
    let search = search(None);
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_of_tracking_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        ReadBeforeNoted,
        AnswerBeforeSaved,
        Overtake,
        MoveSilently,
        LoseLinkSilently,
    ] {
        search(Some(flaw)).assert_any_discovery(FRESH);
    }
}
