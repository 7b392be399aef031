use scatterback_model::trades::{Flaw, SERIAL, Trades};
use stateright::{Checker, Model};

#[test]
fn a_trade_counts_at_one_instant() {
    let search = Trades { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for flaw in [
        ReadPastLock,
        ReadPastPromise,
        VoteWithoutLoan,
        ReadersDoNotVote,
        RunningCountsAsAborted,
        ForgetVerdictEarly,
        VoteWhileOpen,
    ] {
        let search = Trades { flaw: Some(flaw) }.checker().spawn_bfs().join();
        println!(
            "{flaw:?}: {:?}",
            search.assert_any_discovery(SERIAL).into_actions()
        );
    }
}
