//! What the benchmarks share: a cluster, keys whose values check themselves, and ways to send
//! requests.

mod cluster;
mod crew;
pub mod echo;
mod keys;
mod latency;
mod pace;
mod ports;
mod sidecar;
mod value;
mod zipf;

pub use cluster::{
    Scratch, cpu_time, info, keep_if_failed, limit_disks, scratch_folder, set_disk_rate,
};
pub use crew::{Crew, block_on};
pub use keys::{Failure, Keys, Strings};
pub use latency::{Latencies, Percentiles};
pub use pace::{Pace, Waiting};
pub use ports::Ports;
pub use sidecar::{Plain, Sidecar};
pub use value::{Sizes, check_value, make_value};
pub use zipf::Zipf;

use std::time::Duration;

/// For reports: milliseconds, to a tenth.
pub fn ms(duration: Duration) -> f64 {
    (duration.as_secs_f64() * 1e4).round() / 10.0
}

/// Prints a report to the standard output, for a person or for a program.
pub fn print_report(
    report: &(impl std::fmt::Display + serde::Serialize),
    json: bool,
) -> anyhow::Result<()> {
    let text = if json {
        serde_json::to_string_pretty(report)?
    } else {
        report.to_string()
    };
    println!("{}", text.trim_end());
    Ok(())
}
