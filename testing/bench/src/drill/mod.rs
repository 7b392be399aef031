//! `scatterback-bench drill`: a campaign of faults on a cluster of any size, seen from beside its
//! proxies.
//!
//! `drill load` runs on one or more machines while someone else makes the faults. It checks every
//! answer, and writes a [record] of the requests that were slow and of who owned each slot.
//! `drill report` joins those records with a list of the faults and with the coordinators' logs.
//! [`freeze`] defines the figures.

mod faults;
mod freeze;
mod load;
mod owners;
mod pool;
mod record;
mod report;
mod traffic;

/// Load a cluster through its proxies while you break it, and report each fault by class of key
#[derive(clap::Subcommand)]
pub enum Drill {
    Load(load::Load),
    Report(report::Report),
}

impl Drill {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Drill::Load(load) => load.run(),
            Drill::Report(report) => report.run(),
        }
    }
}
