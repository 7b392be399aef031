//! The model of a large recovery, at sizes that take a moment. All times here are simulated ones,
//! and in them the real code takes no time.

use scatterback_protocol::Timing;
use scatterback_sim::full_size::figures::{self, MB};
use scatterback_sim::full_size::{Fault, Outcome, Scenario};
use std::time::Duration;

/// A master of 6 GB among 41, so each disk has as much to read as at full size. Its entries are
/// large, since making up their directories is most of the model's work.
fn small() -> Scenario {
    Scenario {
        live_bytes: 6_000_000_000,
        log_bytes: 6_000_000_000,
        entry_bytes: 2000,
        keys_per_second: 2000,
        ..figures::customer(41, 590)
    }
}

fn warm_and_cold(scenario: Scenario) -> [Scenario; 2] {
    [true, false].map(|has_warm_heirs| Scenario {
        has_warm_heirs,
        ..scenario.clone()
    })
}

fn recover(scenario: &Scenario) -> Outcome {
    scenario.run(1).expect("the recovery ends")
}

fn assert_segments_are_read_once(scenario: &Scenario, outcome: &Outcome) {
    let bytes_max = scenario.log_bytes / 20 * 21;
    assert!(outcome.segment_bytes_read < bytes_max, "{outcome:?}");
}

/// The model has a core for each process, and the measured clusters did not. That costs them some
/// tens of milliseconds, which show only in the time for the directories.
#[test]
fn the_model_is_close_to_the_measured_runs() {
    for measured in figures::measured() {
        let outcome = recover(&measured.scenario);
        let error = |simulated: Duration, real| (simulated - outcome.declared).abs_diff(real);
        assert!(
            error(outcome.replayed, measured.replayed) <= measured.replayed / 5
                && error(outcome.answering, measured.answering) <= measured.answering * 4 / 5,
            "{}: {outcome:?}",
            measured.name
        );
    }
}

#[test]
fn every_key_answers_long_before_the_replay_ends_for_which_all_disks_read() {
    let dark = Scenario {
        fault: Fault::Dark,
        ..small()
    };
    let slow_disks = Scenario {
        slow_disks: (2, 10.0 * MB),
        ..small()
    };
    for scenario in [small(), dark, slow_disks].map(warm_and_cold).concat() {
        let (outcome, floor) = (recover(&scenario), scenario.floor());
        let reading = outcome.replayed - outcome.answering - Timing::default().replay_pause();
        assert!(
            (floor..floor.mul_f64(1.5)).contains(&reading),
            "{outcome:?}"
        );
        let wait = outcome.later_wait.max(outcome.every_key - outcome.declared);
        assert!(wait < floor / 10, "{outcome:?}");
        assert_eq!(outcome, recover(&scenario));
    }
}

#[test]
fn nothing_is_read_again_for_masters_that_are_only_behind() {
    let scenario = Scenario {
        replay_rate: 20.0 * MB,
        has_warm_heirs: false,
        ..small()
    };
    let outcome = recover(&scenario);
    assert!(outcome.replayed > scenario.floor() * 4);
    assert_segments_are_read_once(&scenario, &outcome);
}

#[test]
#[should_panic(expected = "Outcome")]
fn known_bug_segments_are_read_again_for_warm_heirs_that_are_only_behind() {
    let scenario = Scenario {
        replay_rate: 5.0 * MB,
        ..small()
    };
    for seed in 0..8 {
        assert_segments_are_read_once(&scenario, &scenario.run(seed).unwrap());
    }
}

#[test]
fn nothing_is_read_again_for_links_that_are_only_slow() {
    let scenario = Scenario {
        live_bytes: 300_000_000,
        log_bytes: 300_000_000,
        link_rate: 10.0 * MB,
        ..figures::customer(7, 590)
    };
    for scenario in warm_and_cold(scenario) {
        let outcome = recover(&scenario);
        assert!(outcome.replayed > scenario.floor() * 3);
        assert_segments_are_read_once(&scenario, &outcome);
    }
}

#[test]
fn after_a_restart_of_all_nodes_any_key_answers_long_before_the_disks_could_be_read() {
    let scenario = Scenario {
        fault: Fault::Restart,
        awaits_replay: false,
        ..small()
    };
    let outcome = recover(&scenario);
    assert_eq!(outcome.recovery_masters, scenario.nodes);
    assert!(outcome.answering < scenario.floor() / 10, "{outcome:?}");
}

#[test]
fn a_rack_or_a_zone_answers_long_before_the_disks_could_be_read() {
    for fault in [Fault::Rack, Fault::Zone] {
        let scenario = Scenario {
            nodes: 72,
            has_racks: true,
            fault,
            awaits_replay: false,
            ..small()
        };
        let outcome = recover(&scenario);
        assert!(outcome.every_key < scenario.floor() / 4, "{outcome:?}");
        assert!(outcome.first_answer > outcome.declared, "{outcome:?}");
        // Each head had a backup in the zone, and none in its master's rack.
        let ends_were_copied = outcome.messages.contains_key("copy");
        assert_eq!(ends_were_copied, fault == Fault::Zone, "{outcome:?}");
    }
}

/// Look-ups go by the requests that have piled up, and nobody waits for what the coordinator does aside.
/// Chance decides how many masters have lost a juror, and how many jurors are heirs too.
#[test]
fn the_messages_up_to_the_first_answer_grow_with_neither_the_nodes_nor_the_segments() {
    let count = |nodes, segments: u32, has_warm_heirs| -> usize {
        let outcome = recover(&Scenario {
            nodes,
            segment_bytes: 820_000_000 / segments,
            live_bytes: 820_000_000,
            log_bytes: 820_000_000,
            awaits_replay: false,
            has_warm_heirs,
            ..small()
        });
        let on_the_path = |it: &(&str, usize)| !["look-up", "aside"].contains(&it.0);
        outcome
            .messages
            .into_iter()
            .filter(on_the_path)
            .map(|it| it.1)
            .sum()
    };
    let few = count(50, 100, true);
    for (nodes, segments) in [(50, 12_500), (1000, 100), (1000, 12_500)] {
        let many = count(nodes, segments, true);
        assert!(
            many.abs_diff(few) <= 10,
            "{few}, and {many} for {nodes} and {segments}"
        );
    }
    assert!(count(50, 12_500, false) > few * 100);
}
