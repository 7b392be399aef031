//! `scatterback-bench churn`: what it costs to run a master nearly full for ever.

mod flood;
mod rig;
mod steady;

use super::harness::print_report;
use anyhow::Result;
use clap::ValueEnum;
use scatterback::flags;
use scatterback::local::Durability;
use std::fmt;

/// Overwrite a nearly full master many times over, check every value, and print what cleaning costs
#[derive(clap::Args)]
pub struct Churn {
    /// What to run [default: everything]
    #[arg(long, value_enum, value_delimiter = ',')]
    cases: Vec<Case>,
    /// The master's memory
    #[arg(long, default_value = "256MiB", value_parser = flags::size)]
    memory: u64,
    /// The unit in which its log is scattered over backups
    #[arg(long, default_value = "8MiB", value_parser = flags::segment_size)]
    segment_size: u64,
    /// The share of the memory that log and index keep live, in percent
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u8).range(10..=94))]
    live: u8,
    /// How many times the memory is overwritten
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..))]
    times: u8,
    /// When a write counts as saved
    #[arg(long, value_enum, default_value_t = Durability::Memory)]
    durability: Durability,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// 100 B values, all keys alike
    SmallEven,
    /// 100 B values, Zipf 0.99
    SmallZipf,
    /// 1 kB values, all keys alike
    LargeEven,
    /// 1 kB values, Zipf 0.99
    LargeZipf,
    /// Half-way, the 100 B values are deleted and 1 kB ones take their place
    ShiftEven,
    /// The same, with Zipf 0.99
    ShiftZipf,
    /// Not flat out, but one server's share of a large game's traffic
    Steady,
}

#[derive(Default, serde::Serialize)]
struct Report {
    floods: Vec<flood::Comparison>,
    steady: Option<steady::Report>,
}

impl Churn {
    pub fn run(self) -> Result<()> {
        let mut report = Report::default();
        for &case in if self.cases.is_empty() {
            Case::value_variants()
        } else {
            &self.cases
        } {
            eprintln!("{case}");
            match case {
                Case::Steady => report.steady = Some(steady::run(&self)?),
                _ => report.floods.push(flood::compare(&self, case)?),
            }
        }
        print_report(&report, self.json)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(
            self.to_possible_value()
                .expect("no case is hidden")
                .get_name(),
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "No request failed, and every value was right.\n")?;
        if !self.floods.is_empty() {
            writeln!(f, "{}", flood::Comparison::HEADING)?;
            self.floods
                .iter()
                .try_for_each(|flood| write!(f, "{flood}"))?;
            writeln!(f)?;
        }
        self.steady
            .iter()
            .try_for_each(|steady| write!(f, "{steady}"))
    }
}
