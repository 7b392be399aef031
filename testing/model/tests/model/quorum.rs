use scatterback_model::quorum::{Flaw, NOTHING_LOST, Quorum, RECOVERS, THREE_VOTES};
use stateright::{Checker, HasDiscoveries, Model};

const TWO_LOST: Quorum = Quorum {
    empty_disks: 2,
    old_disks: 0,
    stay_away: 4,
    flaw: None,
};
const TWO_OLD_AND_ALL_RETURN: Quorum = Quorum {
    empty_disks: 0,
    old_disks: 2,
    stay_away: 0,
    flaw: None,
};
const ONE_OLD_AND_ONE_AWAY: Quorum = Quorum {
    empty_disks: 0,
    old_disks: 1,
    stay_away: 1,
    flaw: None,
};

fn check(model: Quorum) {
    let checker = model.checker().finish_when(HasDiscoveries::Any);
    let search = checker.spawn_bfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

fn counterexample(model: Quorum, property: &'static str) {
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{model:?}: {:?}", path.into_actions());
}

#[test]
fn any_two_members_may_be_lost_or_return_empty() {
    check(TWO_LOST);
}

#[test]
fn two_old_disks_are_harmless_when_all_members_return() {
    check(TWO_OLD_AND_ALL_RETURN);
}

#[test]
fn one_old_disk_is_harmless_when_four_members_return() {
    check(ONE_OLD_AND_ONE_AWAY);
}

/// This is the limit that docs/guarantees.md states.
#[test]
fn an_old_disk_and_two_absent_members_can_lose_a_commit() {
    counterexample(
        Quorum {
            stay_away: 2,
            ..ONE_OLD_AND_ONE_AWAY
        },
        NOTHING_LOST,
    );
}

#[test]
fn each_flaw_in_restarting_the_store_has_a_counterexample() {
    for (flaw, model, property) in [
        (Flaw::EmptyMemberVotes, TWO_LOST, NOTHING_LOST),
        (Flaw::EveryLogResumes, TWO_OLD_AND_ALL_RETURN, NOTHING_LOST),
        (Flaw::RejoinUnremoved, TWO_OLD_AND_ALL_RETURN, NOTHING_LOST),
        (Flaw::TrustOthersWait, TWO_OLD_AND_ALL_RETURN, NOTHING_LOST),
        (Flaw::RemoveTwo, TWO_LOST, THREE_VOTES),
        (Flaw::AwaitEveryone, TWO_LOST, RECOVERS),
    ] {
        counterexample(
            Quorum {
                flaw: Some(flaw),
                ..model
            },
            property,
        );
    }
}
