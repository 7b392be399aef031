//! `cargo simulate full-size` prints the tables of `journal/full-size.md`.

use rustix::time::{ClockId, clock_gettime};
use scatterback_sim::full_size::figures::{self, MB};
use scatterback_sim::full_size::{Fault, Outcome, Scenario};
use std::num::NonZeroU32;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Options {
    /// Runs of each case, side by side. One takes up to 3 GB of memory, and a restart 6 GB.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long, value_delimiter = ',', default_value = "400,1000")]
    nodes: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "590,150")]
    entry_bytes: Vec<u32>,
    /// Each case is one or more of these, joined by `+`.
    #[arg(long, value_delimiter = ',', default_value = "crash,dark,tls,seeks", long_help = CASES_HELP)]
    cases: Vec<String>,
    /// Instead, compare the model with measured runs.
    #[arg(long)]
    measured: bool,
}

const CASES_HELP: &str = "Each case is one or more of these words, joined by `+`: crash, dark, \
    rack, zone (one of 24 or of 3 falls silent), restart, cold (no heir stands by), racks (the nodes name theirs), freeze (stop \
    once all keys answer), GB=N (for each master), rate=N (of requests for its keys), nvme, tls, connected (all nodes have connections to each other), seeks (of 8 ms), garbage \
    (1.3 times the live data on disk), slow (two disks in a hundred do 10 MB/s), rings=N (of copysets, or \
    0 for any three nodes), 100GB (for each master, whose keys get 100,000 requests a second), \
    20GB (with disks of 1 GB/s, as in the largest measured run)";

/// Returns whether every recovery ended.
pub fn run(options: &Options) -> bool {
    println!("Everything is simulated. Times are in ms, one for each seed or else the worst.\n");
    if options.measured {
        return compare_with_measured(options).is_some();
    }
    println!(
        "| nodes | entry | case | declared | manifest | first answer | directories | every key | later wait \
         | in memory | floor | read | masters | cold slots | coordinator | its longest turn | a node's | messages to the first answer |\n{}|",
        "|---".repeat(18)
    );
    let mut all_ended = true;
    for &nodes in &options.nodes {
        for &entry_bytes in &options.entry_bytes {
            for case in &options.cases {
                let Some(scenario) = scenario(figures::customer(nodes, entry_bytes), case) else {
                    eprintln!("{CASES_HELP}");
                    return false;
                };
                let row = run_seeds(&scenario, options).map(|outcomes| row(&scenario, &outcomes));
                all_ended &= row.is_some();
                let row = row.as_deref().unwrap_or("never ended");
                println!("| {nodes} | {entry_bytes} | {case} | {row} |");
            }
        }
    }
    all_ended
}

fn scenario(mut scenario: Scenario, case: &str) -> Option<Scenario> {
    for word in case.split('+') {
        match word {
            "crash" => scenario.fault = Fault::Crash,
            "dark" => scenario.fault = Fault::Dark,
            "rack" => scenario.fault = Fault::Rack,
            "zone" => scenario.fault = Fault::Zone,
            "restart" => scenario.fault = Fault::Restart,
            "cold" => scenario.has_warm_heirs = false,
            "racks" => scenario.has_racks = true,
            "freeze" => scenario.awaits_replay = false,
            "nvme" => (scenario.disk.rate, scenario.disk.head_share) = (2000.0 * MB, 0.05),
            "tls" => scenario.has_tls = true,
            "connected" => scenario.all_are_connected = true,
            // Heads seek too.
            "seeks" => {
                (scenario.disk.seek, scenario.disk.head_share) = (Duration::from_millis(8), 0.5)
            }
            "100GB" => {
                (scenario.live_bytes, scenario.log_bytes) = (100_000_000_000, 100_000_000_000);
                (scenario.free_bytes, scenario.keys_per_second) = (30_000_000_000, 100_000);
            }
            "20GB" => {
                (scenario.live_bytes, scenario.log_bytes) = (20_000_000_000, 20_000_000_000);
                (scenario.disk.rate, scenario.disk.head_share) = (1000.0 * MB, 0.005);
                scenario.all_are_connected = true;
            }
            "garbage" => scenario.log_bytes = scenario.live_bytes / 10 * 13,
            "slow" => scenario.slow_disks = (scenario.nodes / 50, 10.0 * MB),
            _ => match word.split_once('=')? {
                ("rings", count) => scenario.rings = count.parse().ok()?,
                ("rate", rate) => scenario.keys_per_second = rate.parse::<NonZeroU32>().ok()?.get(),
                ("GB", size) => {
                    let bytes = size.parse::<f64>().ok().filter(|&it| it >= 0.1)? * 1e9;
                    (scenario.live_bytes, scenario.log_bytes) = (bytes as u64, bytes as u64);
                    scenario.free_bytes = scenario.free_bytes.max(bytes as u64 / 3);
                }
                _ => return None,
            },
        }
    }
    match scenario.fault {
        Fault::Crash | Fault::Dark => {}
        Fault::Rack | Fault::Zone => {
            (scenario.has_racks, scenario.awaits_replay) = (true, false);
            scenario.free_bytes = scenario.free_bytes.max(scenario.live_bytes / 10 * 7);
        }
        Fault::Restart => (scenario.disk.head_share, scenario.awaits_replay) = (0.0, false),
    }
    Some(scenario)
}

fn compare_with_measured(options: &Options) -> Option<()> {
    println!(
        "| workload | directories, measured | simulated | in memory, measured | simulated |\n{}|",
        "|---".repeat(5)
    );
    for measured in figures::measured()
        .into_iter()
        .chain(figures::measured_apart())
    {
        let outcomes = run_seeds(&measured.scenario, options)?;
        println!(
            "| {} | {} | {} | {} | {} |",
            measured.name,
            measured.answering.as_millis(),
            list(&outcomes, |outcome| outcome.answering - outcome.declared),
            measured.replayed.as_millis(),
            list(&outcomes, |outcome| outcome.replayed - outcome.declared),
        );
    }
    Some(())
}

fn run_seeds(scenario: &Scenario, options: &Options) -> Option<Vec<Outcome>> {
    let clock: fn() -> Duration = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.try_into().unwrap_or_default()
    };
    let scenario = &Scenario {
        cpu_clock: Some(clock),
        ..scenario.clone()
    };
    std::thread::scope(|scope| {
        let runs: Vec<_> = (0..options.seeds)
            .map(|seed| scope.spawn(move || scenario.run(seed)))
            .collect();
        runs.into_iter().map(|run| run.join().ok()?).collect()
    })
}

fn row(scenario: &Scenario, outcomes: &[Outcome]) -> String {
    let worst = |figure: fn(&Outcome) -> Duration| {
        let worst = outcomes.iter().map(figure).max();
        worst.unwrap_or_default().as_millis().to_string()
    };
    let read = outcomes.iter().map(|it| it.segment_bytes_read).max();
    let shown_if = |is_known: bool, text: String| if is_known { text } else { "-".into() };
    let (has_clients, is_replayed) = (scenario.fault != Fault::Restart, scenario.awaits_replay);
    let longest = outcomes.iter().map(|it| it.coordinator_longest_turn).max();
    let (turn, began) = longest.unwrap_or_default();
    let kinds = outcomes[0].messages.iter();
    let messages = Vec::from_iter(kinds.map(|(kind, count)| format!("{count} {kind}")));
    let columns = [
        worst(|it| it.declared),
        worst(|it| it.manifest_came),
        shown_if(has_clients, worst(|it| it.first_answer)),
        worst(|it| it.answering),
        list(outcomes, |it| it.every_key),
        shown_if(has_clients, worst(|it| it.later_wait)),
        shown_if(is_replayed, worst(|it| it.replayed)),
        scenario.floor().as_millis().to_string(),
        shown_if(
            is_replayed,
            format!(
                "{:.2}",
                read.unwrap_or(0) as f64 / scenario.log_bytes as f64
            ),
        ),
        outcomes[0].recovery_masters.to_string(),
        outcomes[0].cold_slots.to_string(),
        worst(|it| it.coordinator_busy),
        format!("{:.1} at {}", turn.as_secs_f64() * 1e3, began.as_millis()),
        worst(|it| it.node_longest_turn),
        shown_if(has_clients, messages.join(", ")),
    ];
    columns.join(" | ")
}

fn list(outcomes: &[Outcome], figure: fn(&Outcome) -> Duration) -> String {
    let times = outcomes.iter().map(|it| figure(it).as_millis().to_string());
    times.collect::<Vec<_>>().join(", ")
}
