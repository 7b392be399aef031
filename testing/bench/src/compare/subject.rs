//! The cluster that is measured. It is known only from outside, so any version of the program can
//! be its servers.

use super::valkey;
use crate::harness::{Crew, Ports, keep_if_failed, scratch_folder};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use scatterback::flags::{Durability, word};
use scatterback::local::{self, Process};
use scatterback_client::Options;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

/// With their replicas they must not outnumber the last byte of an address.
const MASTERS_MAX: u8 = 80;

#[derive(clap::Args)]
pub struct Choice {
    /// Measure this build of Scatterback, and not the one that is running
    #[arg(long, global = true, value_name = "PATH", conflicts_with = "valkey")]
    scatterback: Option<PathBuf>,
    /// Measure a cluster of this valkey-server
    #[arg(long, global = true, value_name = "PATH")]
    valkey: Option<PathBuf>,
    /// Replicas of each Valkey master
    #[arg(long, global = true, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=2))]
    replicas: u8,
    /// Valkey's cluster-node-timeout; its own default is 15000
    #[arg(long, global = true, value_name = "MS", default_value_t = 500)]
    node_timeout: u32,
}

/// Dropping it kills the processes, and then removes their folder.
pub struct Subject {
    /// The first is the master that is measured.
    pub processes: Vec<Process>,
    pub crew: Crew,
    pub has_disks: bool,
    folder: TempDir,
    _ports: Ports,
}

impl Choice {
    /// Each master has room for `bytes` of keys and values, and disks are not limited.
    pub fn start(&self, masters: u8, bytes: u64, durability: Durability) -> Result<Subject> {
        ensure!(
            masters <= MASTERS_MAX,
            "there may be at most {MASTERS_MAX} masters"
        );
        let (folder, ports) = (scratch_folder()?, Ports::claim(masters.into())?);
        let port = ports.first;
        let crew = Crew::new(Vec::new(), Options::default());
        let mut subject = Subject {
            processes: Vec::new(),
            crew,
            has_disks: self.valkey.is_none(),
            folder,
            _ports: ports,
        };
        let dir = subject.folder.path();
        if let Some(program) = &self.valkey {
            valkey::start(
                program,
                dir,
                port,
                masters,
                self.replicas,
                self.node_timeout,
            )?;
        } else {
            let (memory, durability) = ((bytes * 3 / 2).max(4 << 30), word(&durability));
            let flags = format!(
                "--nodes {masters} --base-port {port} --memory {memory} --durability {durability}"
            );
            local_up(
                &self
                    .scatterback
                    .clone()
                    .map_or_else(std::env::current_exe, Ok)?,
                dir,
                &flags,
            )?;
        }
        subject.processes = local::read_processes(dir)?;
        subject.crew.seeds = subject
            .processes
            .iter()
            .filter_map(|process| process.client_addr)
            .collect();
        Ok(subject)
    }
}

impl Subject {
    /// With two replicas, and the node timeout that Valkey comes with.
    pub fn valkey(program: &Path, masters: u8) -> Result<Subject> {
        Choice {
            scatterback: None,
            valkey: Some(program.into()),
            replicas: 2,
            node_timeout: 15_000,
        }
        .start(masters, 0, Durability::Memory)
    }

    /// If the measurement fails, the folder stays and the error says where.
    pub fn measure(mut self, row: impl FnOnce(&Subject) -> Result<()>) -> Result<()> {
        let result = row(&self);
        keep_if_failed(&mut self.folder, result)
    }

    pub fn master(&self) -> SocketAddr {
        self.crew.seeds[0]
    }

    pub fn signal_master(&self, signal: Signal) -> Result<()> {
        let pid =
            Pid::from_raw(self.processes[0].pid.try_into()?).context("the master has no pid")?;
        Ok(kill_process(pid, signal)?)
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        if let Err(error) = local::kill_in(self.folder.path()) {
            eprintln!("error: {error:#}");
        }
    }
}

fn local_up(program: &Path, dir: &Path, flags: &str) -> Result<()> {
    let mut command = Command::new(program);
    command.args("local up --detach --rebalance off --segment-size 8MiB --disk-rate 0".split(' '));
    command.args(flags.split(' ')).arg("--dir").arg(dir);
    let output = command
        .output()
        .with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(
        output.status.success(),
        "local up: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
