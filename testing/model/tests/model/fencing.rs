//! The protocol holds in every state within small bounds, and stops holding when a rule is broken.
//! With `--nocapture`, these print the numbers of states and the counterexamples.

use scatterback_model::fencing::{Fencing, Flaw, ONE_OWNER, PROVABLE, WRITES_SURVIVE};
use stateright::{Checker, HasDiscoveries, Model};

type Heads = &'static [&'static [usize]];

const ONE_HEAD: Heads = &[&[0, 1, 2]];
const SAME_BACKUPS: Heads = &[&[0, 1, 2], &[0, 1, 2]];
const ONE_REPLACED: Heads = &[&[0, 1, 2], &[1, 2, 3]];
const ALL_REPLACED: Heads = &[&[0, 1, 2], &[3, 4, 5]];
const THREE_HEADS: Heads = &[&[0, 1, 2], &[0, 1, 2], &[0, 1, 2]];
const ABANDONED_ELSEWHERE: Heads = &[&[0, 1, 2], &[1, 2, 3], &[0, 1, 2]];
const FROM_READ_ONLY: Heads = &[&[0, 1], &[0, 1, 2]];
const TO_READ_ONLY: Heads = &[&[0, 1, 2], &[0, 1]];

fn writing(heads: Heads, restarting: usize) -> Fencing {
    Fencing {
        heads,
        writes: 1,
        watch_lease: false,
        restarting,
        watcher: false,
        confirm_disks: false,
        flaw: None,
    }
}

fn reading(heads: Heads, restarting: usize) -> Fencing {
    Fencing {
        heads,
        writes: 0,
        watch_lease: true,
        restarting,
        watcher: false,
        confirm_disks: false,
        flaw: None,
    }
}

fn holds(model: Fencing) {
    let search = model
        .checker()
        .finish_when(HasDiscoveries::Any)
        .spawn_dfs()
        .join();
    println!("{model:?}: {} states", search.unique_state_count());
    search.assert_properties();
}

fn breaks(flaw: Flaw, property: &'static str, model: Fencing) {
    let model = Fencing {
        flaw: Some(flaw),
        ..model
    };
    let search = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_dfs()
        .join();
    let Some(path) = search.discovery(property) else {
        panic!("with {flaw:?}, still {property}")
    };
    println!(
        "{flaw:?} ({} states): {:?}",
        search.unique_state_count(),
        path.into_actions()
    );
}

#[test]
fn one_head_holds_with_writes_leases_and_any_disks() {
    holds(Fencing {
        writes: 2,
        watch_lease: true,
        ..writing(ONE_HEAD, 3)
    });
}

#[test]
fn writes_survive_a_change_of_head_and_any_disks() {
    holds(writing(SAME_BACKUPS, 3));
}

#[test]
fn writes_survive_a_move_to_other_backups() {
    holds(writing(ONE_REPLACED, 2));
    holds(writing(ALL_REPLACED, 1));
}

#[test]
fn writes_survive_an_abandoned_head() {
    holds(writing(THREE_HEADS, 0));
}

#[test]
fn the_wait_may_start_at_the_last_grant_across_changes_of_head() {
    holds(reading(ONE_REPLACED, 1));
    holds(reading(ALL_REPLACED, 1));
    holds(reading(THREE_HEADS, 0));
}

#[test]
fn the_wait_may_start_at_the_last_grant_across_restarts() {
    holds(reading(SAME_BACKUPS, 3));
}

#[test]
fn a_head_without_writes_is_safe_and_provable() {
    for heads in [FROM_READ_ONLY, TO_READ_ONLY] {
        holds(writing(heads, 3));
        holds(reading(heads, 3));
    }
    breaks(
        Flaw::CountAfterClosingReadOnlyHead,
        WRITES_SURVIVE,
        writing(FROM_READ_ONLY, 2),
    );
    breaks(
        Flaw::ReadOnlyHeadNeedsBoth,
        PROVABLE,
        writing(TO_READ_ONLY, 3),
    );
    for flaw in [
        Flaw::NamesakeFences,
        Flaw::ImageFences,
        Flaw::ImageProvesEnd,
    ] {
        breaks(flaw, ONE_OWNER, reading(TO_READ_ONLY, 1));
    }
}

/// The backup answers that it has nothing, restarts, and only then becomes the head's one sound
/// disk.
#[test]
fn an_answer_from_before_a_head_began_must_not_count_for_it() {
    breaks(
        Flaw::NameIncarnationFromAfterDeath,
        WRITES_SURVIVE,
        writing(ONE_REPLACED, 3),
    );
}

#[test]
fn a_flawed_master_loses_writes() {
    for (flaw, model) in [
        (Flaw::OkAfterTwo, writing(ONE_HEAD, 0)),
        (Flaw::FirstHeadNeedsNoMinOpenSegment, writing(ONE_HEAD, 0)),
        (Flaw::OkFromEndedHead, writing(SAME_BACKUPS, 0)),
        (Flaw::CountAtOnce, writing(SAME_BACKUPS, 0)),
        (Flaw::CountAfterTwoCloses, writing(SAME_BACKUPS, 0)),
        (Flaw::CountPastAbandonedHead, writing(THREE_HEADS, 0)),
        (Flaw::CountAfterUncountedHead, writing(THREE_HEADS, 0)),
        (Flaw::FreeAboveMinOpenSegment, writing(SAME_BACKUPS, 3)),
    ] {
        breaks(flaw, WRITES_SURVIVE, model);
    }
}

#[test]
fn a_flawed_backup_loses_writes() {
    for (flaw, model) in [
        (Flaw::ConfirmDataAfterSeal, writing(ONE_HEAD, 0)),
        (Flaw::ConfirmCloseAfterSeal, writing(ONE_REPLACED, 0)),
        (Flaw::ResumeAfterRestart, writing(ONE_HEAD, 1)),
        (Flaw::OpenInAnyIncarnation, writing(ONE_HEAD, 1)),
    ] {
        breaks(flaw, WRITES_SURVIVE, model);
    }
}

#[test]
fn a_flawed_coordinator_loses_writes() {
    for (flaw, model) in [
        (Flaw::MinOpenSegmentMovesAfterDeath, writing(ONE_HEAD, 0)),
        (Flaw::IgnoreMinOpenSegment, writing(SAME_BACKUPS, 0)),
        (Flaw::RestartedProvesAlone, writing(ONE_HEAD, 1)),
        (Flaw::TwoAnswersSuffice, writing(ONE_HEAD, 2)),
        (Flaw::OneOpenSuffices, writing(ONE_HEAD, 3)),
        (Flaw::ShortestOfRestarted, writing(ONE_HEAD, 1)),
        (Flaw::IgnoreClosed, writing(SAME_BACKUPS, 3)),
    ] {
        breaks(flaw, WRITES_SURVIVE, model);
    }
}

#[test]
fn a_flawed_lease_outlasts_the_wait() {
    for (flaw, model) in [
        (Flaw::LeaseFromTwo, reading(ONE_HEAD, 0)),
        (Flaw::LeaseFromAnswer, reading(ONE_HEAD, 0)),
        (Flaw::RenewAfterSeal, reading(ONE_HEAD, 0)),
        (Flaw::StartIsNoGrant, reading(ONE_HEAD, 3)),
        (Flaw::LeaseBeforeCounting, reading(ONE_REPLACED, 0)),
        (Flaw::RenewEndedHead, reading(ONE_REPLACED, 0)),
        (
            Flaw::LeaseSkipsAbandonedHead,
            reading(ABANDONED_ELSEWHERE, 0),
        ),
        (Flaw::OpenIsNoGrant, reading(ONE_REPLACED, 0)),
    ] {
        breaks(flaw, ONE_OWNER, model);
    }
}

#[test]
fn a_hasty_change_of_head_leaves_no_provable_end() {
    for (flaw, model) in [
        (Flaw::MinOpenSegmentBeforeOpen, writing(ONE_HEAD, 0)),
        (Flaw::CloseBeforeOpen, writing(SAME_BACKUPS, 0)),
        (Flaw::DataBeforeOpen, writing(SAME_BACKUPS, 3)),
    ] {
        breaks(flaw, PROVABLE, model);
    }
}

#[test]
fn only_the_masters_own_secret_may_end_the_wait() {
    let watched = |model| Fencing {
        watcher: true,
        ..model
    };
    holds(watched(Fencing {
        watch_lease: true,
        ..writing(ONE_HEAD, 3)
    }));
    holds(watched(reading(ONE_REPLACED, 1)));
    holds(watched(writing(ONE_REPLACED, 1)));
    for flaw in [
        Flaw::RefusalProvesExit,
        Flaw::SecretIsReused,
        Flaw::RevealOnSilence,
    ] {
        breaks(flaw, ONE_OWNER, watched(reading(ONE_HEAD, 0)));
    }
    breaks(
        Flaw::ExitSparesProof,
        WRITES_SURVIVE,
        watched(writing(ONE_HEAD, 1)),
    );
}

#[test]
fn no_disks_can_lose_a_write_while_restarted_backups_await_confirmation() {
    for heads in [ONE_HEAD, SAME_BACKUPS, TO_READ_ONLY] {
        holds(Fencing {
            confirm_disks: true,
            ..writing(heads, 3)
        });
    }
}

#[test]
fn three_bad_disks_are_past_saving() {
    breaks(Flaw::ThreeBadDisks, WRITES_SURVIVE, writing(ONE_HEAD, 3));
}

/// It helps only past the known limit, and only if the right backup happens to have answered.
#[test]
fn later_data_is_only_a_second_guard() {
    holds(Fencing {
        flaw: Some(Flaw::IgnoreLaterData),
        ..writing(SAME_BACKUPS, 3)
    });
}
