use scatterback_model::clocks::{Clocks, Flaw, GOES_ON, RIGHT_TIME};
use stateright::{Checker, HasDiscoveries, Model};

const THREE_OF_SEVEN: Clocks = Clocks {
    machines: 7,
    wrong: 3,
    paused: 0,
    one_is_sound: false,
    has_bad_server: false,
    steps_back: false,
    flaw: None,
};
const BAD_SERVER: Clocks = Clocks {
    wrong: 0,
    has_bad_server: true,
    ..THREE_OF_SEVEN
};
const STEPS_BACK: Clocks = Clocks {
    machines: 5,
    steps_back: true,
    ..BAD_SERVER
};
const THREE_PAUSED: Clocks = Clocks {
    paused: 3,
    one_is_sound: true,
    ..THREE_OF_SEVEN
};
const TWO_OF_SIX: Clocks = Clocks {
    machines: 6,
    wrong: 2,
    ..THREE_OF_SEVEN
};
const ONE_PAUSED: Clocks = Clocks {
    wrong: 1,
    paused: 1,
    ..THREE_OF_SEVEN
};

fn check(model: Clocks) {
    let checker = model.checker().finish_when(HasDiscoveries::Any);
    let search = checker.spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

fn counterexample(model: Clocks, property: &'static str) {
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{model:?}: {:?}", path.into_actions());
}

#[test]
fn a_minority_of_wrong_clocks_misleads_no_node_whichever_machines_are_down() {
    check(THREE_OF_SEVEN);
    check(TWO_OF_SIX);
}

#[test]
fn a_machine_that_was_paused_unawares_misleads_no_node() {
    check(ONE_PAUSED);
}

#[test]
fn one_sound_machine_keeps_any_minority_that_was_paused_from_deciding() {
    check(THREE_PAUSED);
}

#[test]
fn a_step_ahead_of_any_number_of_clocks_misleads_no_node() {
    check(BAD_SERVER);
    check(Clocks {
        machines: 6,
        ..BAD_SERVER
    });
}

#[test]
fn a_brief_step_back_of_any_number_of_clocks_misleads_no_node() {
    check(STEPS_BACK);
}

/// This is the limit that docs/guarantees.md states.
#[test]
fn paused_machines_and_slow_clocks_can_decide_if_no_sound_machine_has_a_time() {
    let model = Clocks {
        paused: 1,
        ..THREE_OF_SEVEN
    };
    counterexample(model, RIGHT_TIME);
}

#[test]
fn each_flaw_in_counting_the_clocks_has_a_counterexample() {
    for (flaw, model, property) in [
        (Flaw::CountOnlyThoseUp, THREE_OF_SEVEN, RIGHT_TIME),
        (Flaw::PanelDecides, THREE_OF_SEVEN, RIGHT_TIME),
        (Flaw::ServeWithoutTime, THREE_OF_SEVEN, RIGHT_TIME),
        (Flaw::TakeAnyKeptTime, ONE_PAUSED, RIGHT_TIME),
        (Flaw::IgnoreSplit, THREE_PAUSED, RIGHT_TIME),
        (Flaw::NoDoubtAfterPause, ONE_PAUSED, RIGHT_TIME),
        (Flaw::FollowAnyStep, BAD_SERVER, RIGHT_TIME),
        (Flaw::ForgetStep, BAD_SERVER, RIGHT_TIME),
        (Flaw::FollowBriefStepBack, STEPS_BACK, RIGHT_TIME),
        (Flaw::AwaitForEver, TWO_OF_SIX, GOES_ON),
        (Flaw::LetTheRestDecide, THREE_OF_SEVEN, RIGHT_TIME),
    ] {
        let flaw = Some(flaw);
        counterexample(Clocks { flaw, ..model }, property);
    }
}
