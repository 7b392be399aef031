//! `scatterback-bench`: measurements and fault tests on real processes. All of them check every
//! answer.
//!
//! This program contains the production one, and starts copies of itself as servers. So one build
//! is enough, and it never measures a `scatterback` that was left over from older code.

mod chaos;
mod churn;
mod compare;
mod drill;
mod harness;
mod limits;
mod operations;
mod overload;
mod payments;
mod recovery;
mod sidecar;
mod traffic;
mod witness;
mod workload;

use clap::Parser;
use std::ffi::OsString;
use std::process::ExitCode;

/// Measures a recovery, steady traffic or operations, or tests with random faults.
#[derive(Parser)]
#[command(name = "scatterback-bench", version)]
enum Bench {
    Recovery(recovery::Recovery),
    Traffic(traffic::Traffic),
    Limits(limits::Limits),
    Churn(churn::Churn),
    Chaos(chaos::Chaos),
    Operations(operations::Operations),
    Overload(overload::Overload),
    Payments(payments::Payments),
    Witness(witness::Witness),
    #[command(subcommand)]
    Drill(drill::Drill),
    Compare(compare::Compare),
    Sidecar(sidecar::Proxy),
    /// Any other command is one of `scatterback`'s.
    #[command(external_subcommand)]
    Scatterback(#[expect(dead_code, reason = "it parses them itself")] Vec<OsString>),
}

fn main() -> ExitCode {
    let result = match Bench::parse() {
        Bench::Recovery(bench) => bench.run(),
        Bench::Traffic(bench) => bench.run(),
        Bench::Limits(bench) => bench.run(),
        Bench::Churn(bench) => bench.run(),
        Bench::Chaos(bench) => bench.run(),
        Bench::Operations(bench) => bench.run(),
        Bench::Overload(bench) => bench.run(),
        Bench::Payments(bench) => bench.run(),
        Bench::Witness(bench) => bench.run(),
        Bench::Drill(bench) => bench.run(),
        Bench::Compare(bench) => bench.run(),
        Bench::Sidecar(bench) => bench.run(),
        Bench::Scatterback(_) => return scatterback::cli::main(),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
