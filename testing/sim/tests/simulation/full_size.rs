//! The model of a large recovery, at sizes that take a moment. All times here are simulated ones.

use scatterback_sim::full_size::figures::{self, MB};
use scatterback_sim::full_size::{Fault, Layout, Outcome, Scenario};
use std::time::Duration;

/// A master of 6 GB among 41, so each disk has as much to read as at full size.
fn small() -> Scenario {
    let log = Layout::appended(6_000_000_000, figures::SEGMENT_BYTES, 66_000_000);
    Scenario {
        live_bytes: log.bytes(),
        layout: log.clone(),
        ..figures::customer(41, &log, 1.0)
    }
}

fn recover(scenario: &Scenario) -> Outcome {
    scenario.run(1).expect("every key comes back")
}

#[test]
fn the_model_is_within_a_fifth_of_the_measured_runs() {
    for measured in figures::measured() {
        let outcome = recover(&measured.scenario);
        for (simulated, real) in [
            (outcome.recent_keys, measured.recent_keys),
            (outcome.every_key, measured.every_key),
        ] {
            assert!(
                simulated.abs_diff(real) <= real / 5,
                "{}: {simulated:?} for {real:?}",
                measured.name
            );
        }
    }
}

#[test]
fn all_disks_read_and_recent_keys_come_first() {
    let two_dark = Scenario {
        failures: 2,
        fault: Fault::Dark,
        ..small()
    };
    for scenario in [
        small(),
        Scenario {
            slow_disks: (2, 10.0 * MB),
            ..small()
        },
        two_dark,
    ] {
        let outcome = recover(&scenario);
        let reading = outcome.every_key - outcome.declared;
        assert!(
            (scenario.floor()..scenario.floor().mul_f64(1.5)).contains(&reading),
            "{outcome:?}"
        );
        assert!(
            outcome.recent_keys - outcome.declared < reading / 4,
            "{outcome:?}"
        );
        assert_eq!(outcome, recover(&scenario));
    }
}

#[test]
fn nothing_is_read_again_for_masters_that_are_only_behind() {
    let scenario = Scenario {
        replay_rate: 20.0 * MB,
        ..small()
    };
    let outcome = recover(&scenario);
    assert!(outcome.every_key > scenario.floor() * 4);
    assert!(
        outcome.bytes_read < scenario.layout.bytes() / 20 * 21,
        "{outcome:?}"
    );
}

#[test]
fn nothing_is_read_again_for_links_that_are_only_slow() {
    let log = Layout::appended(300_000_000, figures::SEGMENT_BYTES, 1_000_000);
    let base = figures::customer(7, &log, 1.0);
    let scenario = Scenario {
        live_bytes: log.bytes(),
        layout: log,
        link_rate: 10.0 * MB,
        ..base
    };
    let outcome = recover(&scenario);
    assert!(outcome.every_key > scenario.floor() * 3);
    assert!(
        outcome.bytes_read < scenario.layout.bytes() / 20 * 21,
        "{outcome:?}"
    );
}

#[test]
fn a_slow_disk_does_not_hold_up_recent_keys() {
    // One read of a segment takes a tenth of a second. Waiting for a read to be overdue would take
    // four.
    let scenario = Scenario {
        fault: Fault::Dark,
        slow_disks: (4, 10.0 * MB),
        ..small()
    };
    let mut excused = 0;
    for seed in 0..10 {
        let outcome = scenario.run(seed).expect("every key comes back");
        excused += outcome.recent_only_on_slow;
        // Such a segment takes a whole second, whoever reads it.
        let unavoidable = Duration::from_secs(outcome.recent_only_on_slow as u64);
        let limit = Duration::from_millis(330).max(unavoidable + Duration::from_millis(100));
        assert!(
            outcome.recent_keys - outcome.declared < limit,
            "{outcome:?}"
        );
    }
    assert!(excused <= 1, "the bound was lifted for {excused} segments");
}

#[test]
fn recent_keys_do_not_queue_behind_all_that_fast_disks_can_read() {
    let log = Layout::appended(30_000_000_000, figures::SEGMENT_BYTES, 600_000_000);
    let base = Scenario {
        live_bytes: log.bytes(),
        layout: log.clone(),
        ..figures::customer(1000, &log, 1.0)
    };
    let outcome = recover(&Scenario {
        slow_disks: (20, 10.0 * MB),
        replay_rate: 400.0 * MB,
        ..base
    });
    assert!(outcome.recent_keys < outcome.every_key / 3, "{outcome:?}");
}
