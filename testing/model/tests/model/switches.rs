use scatterback_model::switches::{Flaw, KEPT, RECORDED, Switches, UNTOUCHED, WHOLE};
use scatterback_switchover::Goal;
use stateright::{Checker, HasDiscoveries, Model};

const USUAL: Switches = Switches {
    replaces: false,
    second_goal: Goal::Follow,
    migrates: false,
    faults: 2,
    flaw: None,
};

fn search(model: Switches) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let search = checker.spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

#[test]
fn two_processes_lose_nothing_while_the_source_fails_over() {
    search(USUAL);
}

#[test]
fn nor_with_replace_while_it_migrates() {
    search(Switches {
        replaces: true,
        migrates: true,
        ..USUAL
    });
}

#[test]
fn nor_if_the_second_promotes() {
    search(Switches {
        replaces: true,
        second_goal: Goal::Promote,
        ..USUAL
    });
}

#[test]
fn each_flaw_has_a_counterexample() {
    use Flaw::*;
    for (flaw, broken) in [
        (TakesAgainUnasked, UNTOUCHED),
        (ChecksBeforeTicket, UNTOUCHED),
        (ClaimsUnchecked, UNTOUCHED),
        (TrustsTheSourcesFence, UNTOUCHED),
        (StopOutlivesTake, WHOLE),
        (ForgetsHeirs, WHOLE),
        (TrustsRoles, WHOLE),
        (TrustsOffset, WHOLE),
        (RaisesOffRecord, RECORDED),
        (StrikesUnlifted, RECORDED),
        (LeavesLinesOpen, RECORDED),
        (LeavesLinesOpen, WHOLE),
        (OriginGoesWithPosition, KEPT),
    ] {
        let model = Switches {
            faults: 1,
            flaw: Some(flaw),
            ..USUAL
        };
        let search = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()));
        let path = search.spawn_bfs().join().assert_any_discovery(broken);
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
