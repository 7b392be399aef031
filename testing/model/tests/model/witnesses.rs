use scatterback_model::witnesses::{EXPIRED, FRESH, Flaw, Hazard, Reads};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn no_witnessed_read_is_stale() {
    for hazard in [
        Hazard::Jurors,
        Hazard::Change,
        Hazard::Clock,
        Hazard::ShortPause,
    ] {
        let search = (Reads { hazard, flaw: None }.checker().spawn_dfs()).join();
        println!("{hazard:?}: {} states", search.unique_state_count());
        search.assert_properties();
    }
}

#[test]
fn each_flaw_of_the_witnesses_shows() {
    use Flaw::*;
    let of_jurors = [
        TwoAnswersDo,
        AnEarlierQuestionDoes,
        MasterChecksNoWitnesses,
        MasterChecksOnlyTheNewestHead,
        MasterChecksOnlyTheOldestHead,
        ReaderNamesNoLog,
        SealedWitnessAnswers,
        SealIsReportedBeforeItHolds,
        AnyProcessAnswers,
        NamesakeSeals,
        RecoveryLacksOneSeal,
        RecoveryCountsTheFirstHeadsSeals,
        RefusedConnectionCountsAsExit,
        ConsentLasts,
    ];
    let others = [
        (ChangeIgnoresTheDead, Hazard::Change, FRESH),
        (ClocksAreNotCompared, Hazard::Clock, EXPIRED),
        (ConfirmationIgnoresCorrection, Hazard::Clock, EXPIRED),
        (LeewayIgnoresDeadlines, Hazard::ShortPause, EXPIRED),
    ];
    let of_jurors = of_jurors.map(|it| (it, Hazard::Jurors, FRESH));
    for (flaw, hazard, broken) in of_jurors.into_iter().chain(others) {
        let flaw = Some(flaw);
        let search = Reads { hazard, flaw }.checker();
        let search = search.finish_when(HasDiscoveries::AnyFailures);
        assert!(
            search.spawn_dfs().join().discovery(broken).is_some(),
            "{flaw:?}"
        );
    }
}
