//! `cargo simulate full-size` prints the tables of `journal/full-size.md`.

use rustix::time::{ClockId, clock_gettime};
use scatterback_sim::full_size::figures::{self, GBIT, MB};
use scatterback_sim::full_size::{Fault, Outcome, Scenario};
use std::time::Duration;

/// The aims for one failure among 400. The second holds only without garbage or slow disks.
const RECENT_KEYS_AIM: Duration = Duration::from_millis(700);
const EVERY_KEY_AIM: Duration = Duration::from_secs(2);
/// Otherwise, every key is to be back this many floors after the detection.
const FLOORS_AIM: f64 = 1.3;

#[derive(clap::Args)]
pub struct Options {
    /// Runs of each case.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long, value_delimiter = ',', default_value = "400,1000")]
    nodes: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "25,10")]
    gbit: Vec<f64>,
    /// Only the cases whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
    /// How fast a recovery master replays, in MB/s.
    #[arg(long, default_value_t = figures::REPLAY_RATE / MB)]
    replay: f64,
    /// The part of each disk's time that heads take, if not what the customer's traffic needs.
    #[arg(long)]
    head_share: Option<f64>,
    /// Let the coordinator's turns take no time, so that a seed replays exactly.
    #[arg(long)]
    free_coordinator: bool,
}

/// A name, the bytes on disk for each live one, the failures, whether they are silent, and the slow
/// disks in a hundred.
const CASES: [(&str, f64, usize, bool, usize); 8] = [
    ("crash", 1.0, 1, false, 0),
    ("dark", 1.0, 1, true, 0),
    ("garbage", 1.3, 1, false, 0),
    ("slow disks", 1.0, 1, false, 2),
    ("dark, slow disks", 1.0, 1, true, 2),
    ("two crashes", 1.0, 2, false, 0),
    ("two dark", 1.0, 2, true, 0),
    ("all of it", 1.3, 2, true, 2),
];

/// Returns whether every recovery ended. A missed aim is only reported.
pub fn run(options: &Options) -> bool {
    println!("Everything is simulated. Times are in ms from the fault, one for each seed.\n");
    let log = figures::customer_log();
    let (count, bytes, recent) = (
        log.segments().count(),
        log.bytes() as f64,
        log.recent_bytes() as f64,
    );
    println!(
        "The cleaner left {count} segments, {:.0} MB. Recent keys need {:.0} MB.\n",
        bytes / MB,
        recent / MB
    );
    let mut all_ended = compare_with_measured(options).is_some();

    println!(
        "\n| nodes | Gbit/s | case | declared | recent keys | every key | aim | floor | read | coordinator | its longest turn |"
    );
    println!("{}|", "|---".repeat(11));
    for (&nodes, &gbit) in options
        .nodes
        .iter()
        .flat_map(|nodes| options.gbit.iter().map(move |gbit| (nodes, gbit)))
    {
        for (name, on_disk, failures, is_dark, slow) in CASES
            .into_iter()
            .filter(|case| case.0.contains(&options.only))
        {
            let mut scenario = figures::customer(nodes, &log, on_disk);
            (scenario.failures, scenario.slow_disks) = (failures, (nodes * slow / 100, 10.0 * MB));
            (scenario.link_rate, scenario.replay_rate) = (gbit * GBIT, options.replay * MB);
            scenario.fault = if is_dark { Fault::Dark } else { scenario.fault };
            scenario.disk.head_share = options.head_share.unwrap_or(scenario.disk.head_share);
            let row = run_seeds(&scenario, options).map(|outcomes| row(&scenario, &outcomes));
            all_ended &= row.is_some();
            println!(
                "| {nodes} | {gbit} | {name} | {} |",
                row.as_deref().unwrap_or("never ended")
            );
        }
    }
    all_ended
}

fn compare_with_measured(options: &Options) -> Option<()> {
    println!(
        "| workload | recent keys, measured | simulated | every key, measured | simulated |\n{}|",
        "|---".repeat(5)
    );
    for measured in figures::measured() {
        let outcomes = run_seeds(&measured.scenario, options)?;
        println!(
            "| {} | {} | {} | {} | {} |",
            measured.name,
            measured.recent_keys.as_millis(),
            list(&outcomes, |outcome| outcome.recent_keys),
            measured.every_key.as_millis(),
            list(&outcomes, |outcome| outcome.every_key),
        );
    }
    Some(())
}

fn run_seeds(scenario: &Scenario, options: &Options) -> Option<Vec<Outcome>> {
    let clock: fn() -> Duration = || {
        clock_gettime(ClockId::ThreadCPUTime)
            .try_into()
            .unwrap_or_default()
    };
    let scenario = &Scenario {
        cpu_clock: (!options.free_coordinator).then_some(clock),
        ..scenario.clone()
    };
    std::thread::scope(|scope| {
        let runs: Vec<_> = (0..options.seeds)
            .map(|seed| scope.spawn(move || scenario.run(seed)))
            .collect();
        runs.into_iter().map(|run| run.join().ok()?).collect()
    })
}

/// The columns that give one figure give the worst.
fn row(scenario: &Scenario, outcomes: &[Outcome]) -> String {
    let worst =
        |figure: fn(&Outcome) -> Duration| outcomes.iter().map(figure).max().unwrap_or_default();
    let is_one_of_400 = scenario.nodes == 400 && scenario.failures == 1;
    let is_plain = scenario.layout.bytes() <= scenario.live_bytes && scenario.slow_disks.0 == 0;
    let declared = worst(|outcome| outcome.declared);
    let aim = if is_one_of_400 && is_plain {
        EVERY_KEY_AIM
    } else {
        declared + scenario.floor().mul_f64(FLOORS_AIM)
    };
    let verdict = |is_met| if is_met { "" } else { " **missed**" };
    let read = outcomes
        .iter()
        .map(|outcome| outcome.bytes_read)
        .max()
        .unwrap_or_default();
    format!(
        "{} | {}{} | {}{} | {} | {} | {:.2} | {} | {}",
        declared.as_millis(),
        list(outcomes, |outcome| outcome.recent_keys),
        verdict(!is_one_of_400 || worst(|outcome| outcome.recent_keys) <= RECENT_KEYS_AIM),
        list(outcomes, |outcome| outcome.every_key),
        verdict(worst(|outcome| outcome.every_key) <= aim),
        aim.as_millis(),
        scenario.floor().as_millis(),
        read as f64 / (scenario.layout.bytes() * scenario.failures as u64) as f64,
        worst(|outcome| outcome.coordinator_busy).as_millis(),
        worst(|outcome| outcome.longest_turn).as_millis(),
    )
}

fn list(outcomes: &[Outcome], figure: fn(&Outcome) -> Duration) -> String {
    outcomes
        .iter()
        .map(|outcome| figure(outcome).as_millis().to_string())
        .collect::<Vec<_>>()
        .join(", ")
}
