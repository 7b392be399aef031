//! `scatterback-bench sidecar`: what the proxy hides, and what it costs.

mod clients;
mod speed;

use anyhow::Result;

/// Measure the proxy
#[derive(clap::Args)]
pub struct Proxy {
    #[command(subcommand)]
    subject: Subject,
}

#[derive(clap::Subcommand)]
enum Subject {
    Clients(clients::Clients),
    Speed(speed::Speed),
}

impl Proxy {
    pub fn run(self) -> Result<()> {
        match self.subject {
            Subject::Clients(bench) => bench.run(),
            Subject::Speed(bench) => bench.run(),
        }
    }
}
