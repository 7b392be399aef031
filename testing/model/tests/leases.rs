use scatterback_model::leases::{FRESH, Flaw, Judge, Leases};
use stateright::{Checker, HasDiscoveries, Model};

const THREADS: usize = 4;

#[test]
fn no_read_is_stale_while_the_masters_clock_stands_still() {
    for judge in [Judge::Nobody, Judge::Sender, Judge::Witness] {
        let search = Leases { judge, flaw: None }
            .checker()
            .threads(THREADS)
            .spawn_dfs()
            .join();
        println!("{judge:?}: {} states", search.unique_state_count());
        search.assert_properties();
    }
}

#[test]
fn each_flaw_has_a_counterexample() {
    use {Flaw::*, Judge::*};
    for (judge, flaw) in [
        (Nobody, OwnClock),
        (Nobody, EarlierQuestion),
        (Nobody, SealedBackupConfirms),
        (Nobody, LeaseFromTheAnswer),
        (Sender, PausedTogether),
        (Sender, AnySample),
        (Sender, SampleAsOldAsTheLease),
        (Sender, LeaseFromTheAnswer),
        (Sender, ShortWait),
        (Sender, ConfirmationRenews),
        (Witness, PausedTogether),
        (Witness, AnySample),
        (Witness, SampleAsOldAsTheLease),
        (Witness, EarlierQuestion),
    ] {
        let model = Leases {
            judge,
            flaw: Some(flaw),
        };
        let search = model.checker().finish_when(HasDiscoveries::AnyFailures);
        let path = search
            .threads(THREADS)
            .spawn_bfs()
            .join()
            .assert_any_discovery(FRESH);
        println!("{judge:?}, {flaw:?}: {:?}", path.into_actions());
    }
}
