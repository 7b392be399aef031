//! `cargo simulate --seeds 100000` sweeps; `cargo simulate --seed 7 --trace` shows one seed.

mod full_size;

use clap::{Parser, Subcommand};
use scatterback_probes::Mutant;
use scatterback_sim::{Findings, Summary, Sweep, is_quiet, run_seed, traced};
use std::process::ExitCode;

/// Runs Scatterback clusters in a simulated, hostile world. A seed and a commit replay a run
/// exactly.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    /// Run only this seed.
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    seed: Option<u64>,
    /// Print what happens: info (faults), debug (also clients and most messages) or trace (all).
    #[arg(long, requires = "seed", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<tracing::Level>,
    /// How many seeds to sweep.
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Break this rule on purpose, to see the checks notice.
    #[arg(long, value_parser = mutant)]
    mutant: Option<Mutant>,
}

#[derive(Subcommand)]
enum Command {
    /// Time the recovery of masters of 60 GB among 400 or 1,000, with modelled disks and links.
    FullSize(full_size::Options),
}

fn main() -> ExitCode {
    let options = Options::parse();
    let passed = match (&options.command, options.seed) {
        (Some(Command::FullSize(options)), _) => full_size::run(options),
        (None, Some(seed)) => one_seed(seed, &options),
        (None, None) => sweep(&options),
    };
    if passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn one_seed(seed: u64, options: &Options) -> bool {
    Mutant::activate(options.mutant);
    let result = options
        .trace
        .map_or_else(|| run_seed(seed), |level| traced(level, || run_seed(seed)));
    match &result {
        Ok(summary) => println!("seed {seed} passed: {summary:#?}"),
        Err(failure) => println!("seed {seed} failed: {failure}"),
    }
    result.is_ok()
}

fn sweep(options: &Options) -> bool {
    let sweep = Sweep {
        seeds: options.first..options.first + options.seeds,
        threads: options
            .threads
            .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)),
        mutant: options.mutant,
        failures_max: options.failures,
    };
    let findings = sweep.run(|seed, findings| match findings.failures.get(&seed) {
        Some(failure) => println!(
            "seed {seed} failed: {}",
            failure.to_string().lines().next().unwrap_or("")
        ),
        None if findings.passed.is_multiple_of(5000) => {
            println!("{} seeds passed", findings.passed)
        }
        None => {}
    });
    report(&findings);
    // Quiet stories are not meant to reach every rare path.
    let is_wide_enough = is_quiet(options.first) || findings.marks_missed().is_empty();
    findings.failures.is_empty() && is_wide_enough
}

fn report(findings: &Findings) {
    println!("\nSeeds that reached each rare path:");
    findings
        .marks
        .iter()
        .for_each(|(mark, seeds)| println!("{seeds:>9} {mark:?}"));
    findings
        .marks_missed()
        .iter()
        .for_each(|mark| println!("    NEVER {mark:?}"));
    let Summary {
        events,
        simulated,
        deaths,
        losses_accepted,
        known_limits_met,
        requests,
        ..
    } = findings.total;
    println!(
        "\n{events} events in {} simulated seconds",
        simulated.as_secs()
    );
    println!("{deaths} masters declared dead");
    println!(
        "{losses_accepted} logs incomplete for good, {known_limits_met} of them with only two disks harmed"
    );
    println!("{requests:?}");
    println!(
        "{} seeds passed, {} failed",
        findings.passed,
        findings.failures.len()
    );
}

fn mutant(name: &str) -> Result<Mutant, String> {
    let found = Mutant::ALL
        .iter()
        .find(|mutant| format!("{mutant:?}") == name);
    found
        .copied()
        .ok_or_else(|| format!("the mutants are {:?}", Mutant::ALL))
}
