//! A local cluster that lasts for one run, and what the benchmarks ask of any cluster's nodes.

use super::{Crew, Ports, block_on};
use anyhow::{Context, Result};
use scatterback::local::{self, Cluster, Settings};
use scatterback_client::{Client, Command};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;
use tempfile::TempDir;

/// Dropping it ends the processes, and then removes their folder.
pub struct Scratch {
    pub cluster: Cluster,
    folder: TempDir,
    _ports: Ports,
}

impl Scratch {
    /// It takes ports of its own, and never moves slots by itself.
    pub fn start(settings: Settings) -> Result<Scratch> {
        Scratch::start_with_room(
            Settings {
                rebalance: false,
                ..settings
            },
            0,
        )
    }

    /// The same with just these settings, and with ports for so many more nodes.
    pub fn start_with_room(settings: Settings, more_nodes: usize) -> Result<Scratch> {
        let folder = scratch_folder()?;
        let ports = Ports::claim(settings.nodes + more_nodes)?;
        let settings = Settings {
            base_port: ports.first,
            ..settings
        };
        let cluster = Cluster::start(&std::env::current_exe()?, folder.path(), &settings)?;
        Ok(Scratch {
            cluster,
            folder,
            _ports: ports,
        })
    }

    pub fn folder(&self) -> &std::path::Path {
        self.folder.path()
    }

    /// If the run failed, the folder stays and the error says where.
    pub fn finish<T>(mut self, result: Result<T>) -> Result<T> {
        keep_if_failed(&mut self.folder, result)
    }
}

pub fn keep_if_failed<T>(folder: &mut TempDir, result: Result<T>) -> Result<T> {
    folder.disable_cleanup(result.is_err());
    result.with_context(|| {
        format!(
            "the run failed (its logs and disks are kept in {})",
            folder.path().display()
        )
    })
}

/// If a signal ends the run, the cluster in this folder is stopped and the folder removed.
pub fn scratch_folder() -> Result<TempDir> {
    // /tmp is often memory, where a sync costs nothing.
    let parent = std::env::var_os("TMPDIR").map_or_else(|| "/var/tmp".into(), PathBuf::from);
    let folder = TempDir::with_prefix_in("scatterback-bench-", parent)?;
    clear_up_on_signal(folder.path().into())?;
    Ok(folder)
}

/// The CPU time that all the cluster's processes have taken.
pub fn cpu_time(cluster: &Cluster) -> Option<Duration> {
    let ticks_of = |pid: u32| -> Option<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        user_and_system.map(|ticks| ticks.parse::<u64>().ok()).sum()
    };
    let ticks: u64 = cluster
        .processes()
        .iter()
        .map(|process| ticks_of(process.pid))
        .sum::<Option<_>>()?;
    Some(Duration::from_secs_f64(
        ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
    ))
}

/// The lines of a node's `INFO`.
pub async fn info(client: &Client, node: SocketAddr) -> Result<HashMap<String, String>> {
    let text = client
        .call_node(node, Command::keyless("INFO"))
        .await?
        .into_bytes()
        .unwrap_or_default();
    let text = String::from_utf8(text)?;
    Ok(text
        .lines()
        .filter_map(|line| line.split_once(':'))
        .map(|(name, value)| (name.into(), value.into()))
        .collect())
}

pub async fn set_disk_rate(client: &Client, node: SocketAddr, bytes_per_second: u64) -> Result<()> {
    let command = Command::keyless("CONFIG")
        .arg("SET")
        .arg("disk-rate")
        .arg(bytes_per_second.to_string());
    client
        .call_node(node, command)
        .await
        .map(drop)
        .context("cannot set a node's disk rate")
}

/// Sets the disk rate of every node that the crew began with.
pub fn limit_disks(crew: &Crew, bytes_per_second: u64) -> Result<()> {
    block_on(async {
        let client = crew.connect().await?;
        for &node in &crew.seeds {
            set_disk_rate(&client, node, bytes_per_second).await?;
        }
        Ok(())
    })
}

/// The processes are in groups of their own, so Ctrl-C does not reach them. A run may start several
/// clusters.
fn clear_up_on_signal(folder: PathBuf) -> Result<()> {
    static FOLDERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
    let folders = || FOLDERS.lock().expect("nothing panics under this lock");
    folders().push(folder);
    if folders().len() > 1 {
        return Ok(());
    }
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            for folder in folders().iter().filter(|folder| folder.exists()) {
                if let Err(error) =
                    local::stop_in(folder).and_then(|_| Ok(std::fs::remove_dir_all(folder)?))
                {
                    eprintln!("error: {error:#}");
                }
            }
            std::process::exit(128 + signal);
        }
    });
    Ok(())
}
