use scatterback_model::margin::{CONFIRMED_STAYS, Flaw, Margins};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn a_confirmed_write_stays_whatever_the_clocks_show_within_their_bounds() {
    let search = Margins { flaw: None }.checker().spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn each_flaw_undoes_one_and_so_does_the_stated_limit() {
    use Flaw::*;
    for flaw in [
        NoMargin,
        DoorTakesLatest,
        HeirTrustsDates,
        ForgetError,
        NoLimitOfSharedPause,
    ] {
        let search = Margins { flaw: Some(flaw) }
            .checker()
            .finish_when(HasDiscoveries::Any)
            .spawn_dfs()
            .join();
        assert!(search.discovery(CONFIRMED_STAYS).is_some(), "{flaw:?}");
    }
}
