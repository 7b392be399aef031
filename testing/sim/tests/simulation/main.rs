//! A fixed share of the random seeds, and scripts for what chance would seldom arrange or cannot
//! judge.

mod bystanders;
mod calm;
mod circles;
mod clock_stage;
mod clock_steps;
mod clocks;
mod commits;
mod convoys;
mod coordinators_away;
mod copysets;
mod counting;
mod counts;
mod cut_links;
mod cuts;
mod dates;
mod dead_logs;
mod drains;
mod dropped_writes;
mod ends;
mod events;
mod exits;
mod failback;
mod failed_disks;
mod false_deaths;
mod fixtures;
mod forks;
mod full_size;
mod functions;
mod giving_way;
mod halves;
mod handovers;
mod hidden_pauses;
mod history;
mod jobs;
mod juries;
mod known_gaps;
mod known_waits;
mod late;
mod limits;
mod losses;
mod messages;
mod messages_kept;
mod mutants;
mod old_stores;
mod on_demand;
mod once;
mod overload;
mod patches;
mod proxies;
mod pulses;
mod races;
mod racks;
mod ranges;
mod rare_paths;
mod replacements;
mod restarts;
mod room;
mod salvage;
mod saturated;
mod scars;
mod second_ends;
mod side_ports;
mod slow_links;
mod slow_time;
mod stage;
mod standing_heirs;
mod steady_time;
mod stranded;
mod torn;
mod trade_limits;
mod trades;
mod trust;
mod unproven;
mod upgrades;
mod verdicts;
mod walks;
mod witnesses;
mod woken;

use scatterback_sim::{QUIET_SEEDS, Sweep, WIDE_SEEDS};

const SHARE: u64 = 2000;

#[test]
fn random_seeds_keep_every_promise_and_reach_every_rare_path() {
    let sweep = Sweep {
        seeds: 0..SHARE,
        threads: stage::threads(),
        mutant: None,
        failures_max: 1,
    };
    let findings = sweep.run(|_, _| ());
    if let Some((seed, failure)) = findings.failures.first_key_value() {
        panic!("{failure}\nTo see it: cargo simulate --seed {seed} --trace");
    }
    println!("seeds that reached each mark: {:?}", findings.marks);
    let mut missed = findings.marks_missed();
    missed.retain(|mark| rare_paths::SCRIPTED.iter().all(|it| it.0 != *mark));
    assert_eq!(missed, [], "these need a script in rare_paths.rs");
}

/// Here the masters are idle, and faults are set off by messages and not by the time.
#[test]
fn quiet_seeds_keep_every_promise() {
    let sweep = Sweep {
        seeds: QUIET_SEEDS..QUIET_SEEDS + SHARE / 2,
        threads: stage::threads(),
        mutant: None,
        failures_max: 1,
    };
    if let Some((seed, failure)) = sweep.run(|_, _| ()).failures.first_key_value() {
        panic!("{failure}\nTo see it: cargo simulate --seed {seed} --trace");
    }
}

/// Here clients also half-close and settle, and quiet stories have all the faults of a storm.
#[test]
fn wide_seeds_keep_every_promise() {
    for first in [WIDE_SEEDS, WIDE_SEEDS + QUIET_SEEDS] {
        let sweep = Sweep {
            seeds: first..first + SHARE / 10,
            threads: stage::threads(),
            mutant: None,
            failures_max: 1,
        };
        let findings = sweep.run(|_, _| ());
        if let Some((seed, failure)) = findings.failures.first_key_value() {
            panic!("{failure}\nTo see it: cargo simulate --seed {seed} --trace");
        }
        let tally = findings.total.requests;
        assert!(
            tally.after_half_close > 0 && tally.given_up > 0,
            "{tally:?}"
        );
        assert!(tally.settled > 0 || first != WIDE_SEEDS, "{tally:?}");
    }
}
