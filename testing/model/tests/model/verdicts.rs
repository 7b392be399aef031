use scatterback_model::verdicts::{Flaw, RIGHT, Verdicts};
use stateright::{Checker, Model};

#[test]
fn a_lost_verdict_undoes_no_confirmed_trade() {
    let search = Verdicts { flaw: None }.checker().spawn_bfs().join();
    search.assert_properties();
}

#[test]
fn each_flaw_has_a_counterexample() {
    for flaw in [
        Flaw::LostVerdictIsAbort,
        Flaw::ForgetEndedScar,
        Flaw::OnlyWithhold,
        Flaw::SnapshotIgnoresLoss,
    ] {
        let search = Verdicts { flaw: Some(flaw) }.checker().spawn_bfs().join();
        search.assert_any_discovery(RIGHT);
    }
}
