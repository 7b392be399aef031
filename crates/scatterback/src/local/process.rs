//! The processes in `cluster.json`: starting them, and finding and stopping whichever run now.

use super::Credentials;
use super::cluster::saved_settings;
use super::proxy::with_proxy;
use crate::config::ENV_PREFIX;
use crate::private::write_private;
use anyhow::{Context, bail, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use scatterback_protocol::Addr;
use scatterback_runtime::admin::Admin;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// Nodes sync their replicas before they exit.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub machine: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    pub pid: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_addr: Option<Addr>,
    pub peer_addr: Addr,
    pub data_dir: PathBuf,
    /// Runs it again, in the foreground.
    pub argv: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Coordinator,
    Store,
    /// It is not in `cluster.json`, since it is no part of the cluster.
    Proxy,
}

#[derive(Serialize, Deserialize)]
struct ClusterFile {
    processes: Vec<Process>,
}

/// A process that was seen to be one of ours. The handle stays with it even if its pid is used
/// again.
pub struct Running {
    role: Role,
    handle: OwnedFd,
}

pub fn read_processes(dir: &Path) -> anyhow::Result<Vec<Process>> {
    let path = dir.join("cluster.json");
    let text =
        fs::read(&path).with_context(|| format!("there is no cluster in {}", dir.display()))?;
    let file: ClusterFile =
        serde_json::from_slice(&text).with_context(|| path.display().to_string())?;
    if let Some(home) = file.processes.iter().find_map(|it| it.other_home(dir)) {
        bail!(
            "no cluster has been started in {0}, which is a copy of {1}: name that folder, or run \
             `scatterback local up --dir {0}`",
            dir.display(),
            home.display()
        );
    }
    Ok(file.processes)
}

/// Whether a local cluster has ever been started in this folder, or in the one that it is a copy of.
pub fn has_cluster(dir: &Path) -> bool {
    let text = fs::read(dir.join("cluster.json")).unwrap_or_default();
    serde_json::from_slice(&text).is_ok_and(|file: ClusterFile| !file.processes.is_empty())
}

pub fn write_processes(dir: &Path, processes: &[Process]) -> anyhow::Result<()> {
    write_json(
        &dir.join("cluster.json"),
        &ClusterFile {
            processes: processes.to_vec(),
        },
    )
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_private(path, serde_json::to_string_pretty(value)? + "\n")
}

pub fn admin(dir: &Path, processes: &[Process]) -> anyhow::Result<Admin> {
    let coordinators = processes
        .iter()
        .filter(|process| process.role == Role::Coordinator);
    let tls = Credentials(dir).operator(&saved_settings(dir)?.unwrap_or_default())?;
    Ok(Admin::new(coordinators.map(|process| process.peer_addr).collect()).with_tls(tls))
}

/// Goes by command lines and not by recorded pids: anyone may have restarted a process from its
/// argv.
pub fn find_running(processes: &[Process]) -> anyhow::Result<Vec<Running>> {
    // A node's exit helper and its keeper have the same command line.
    find(processes, |name| {
        name != "exit_helper\n" && name != "keeper\n"
    })
}

/// Ends the keepers that nodes have left behind by stopping singly.
pub fn end_keepers(processes: &[Process]) -> anyhow::Result<()> {
    stop(&find(processes, |name| name == "keeper\n")?)
}

fn find(processes: &[Process], is_wanted: fn(&str) -> bool) -> anyhow::Result<Vec<Running>> {
    let role_of = |pid: Pid| {
        let text = fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero())).ok()?;
        fs::read_to_string(format!("/proc/{}/comm", pid.as_raw_nonzero()))
            .ok()
            .filter(|name| is_wanted(name))?;
        let argv: Vec<&str> = text.split_terminator('\0').collect();
        processes
            .iter()
            .find(|process| process.runs_as(&argv))
            .map(|process| process.role)
    };
    let mut running = Vec::new();
    for entry in fs::read_dir("/proc")?.flatten() {
        let pid = entry
            .file_name()
            .to_str()
            .and_then(|name| Pid::from_raw(name.parse().ok()?));
        if let Some(pid) = pid.filter(|&pid| role_of(pid).is_some())
            && let Ok(handle) = pidfd_open(pid, PidfdFlags::empty())
            && let Some(role) = role_of(pid)
        {
            running.push(Running { role, handle });
        }
    }
    Ok(running)
}

/// Stops whatever runs of the cluster in `dir`, and says how many processes that was.
pub fn stop_in(dir: &Path) -> anyhow::Result<usize> {
    let running = find_running(&with_proxy(dir, read_processes(dir)?))?;
    stop(&running)?;
    end_keepers(&read_processes(dir)?).map(|()| running.len())
}

/// For a cluster whose data is of no further use.
pub fn kill_in(dir: &Path) -> anyhow::Result<()> {
    let running = find_running(&with_proxy(dir, read_processes(dir)?))?;
    ensure!(
        signal_and_wait(&Vec::from_iter(&running), Signal::KILL, STOP_TIMEOUT),
        "some processes do not end"
    );
    Ok(())
}

/// The coordinators go first, or they would take the nodes' leaving for failures and start
/// recoveries.
pub fn stop(running: &[Running]) -> anyhow::Result<()> {
    // etcd loses nothing to SIGKILL, and on SIGTERM spends seconds looking for a successor.
    for (role, signal) in [
        (Role::Proxy, Signal::TERM),
        (Role::Coordinator, Signal::TERM),
        (Role::Node, Signal::TERM),
        (Role::Store, Signal::KILL),
    ] {
        let group: Vec<_> = running
            .iter()
            .filter(|process| process.role == role)
            .collect();
        let ends = |signal| signal_and_wait(&group, signal, STOP_TIMEOUT);
        if !ends(signal) && !ends(Signal::KILL) {
            bail!("some processes do not end, even when killed");
        }
    }
    Ok(())
}

/// Stops one process cleanly, if it runs. A node gives up by itself if its slots find no taker.
pub fn terminate(process: &Process) -> anyhow::Result<()> {
    let running = find_running(std::slice::from_ref(process))?;
    signal_and_wait(&Vec::from_iter(&running), Signal::TERM, Duration::MAX);
    Ok(())
}

/// Pauses a child of ours, and waits until all of its threads have stopped or it has ended. The signal
/// alone stops none of them before the first has run, and the others go on answering meanwhile.
pub fn pause_child(pid: Pid) -> std::io::Result<()> {
    kill_process(pid, Signal::STOP)?;
    // `waitid` would wait for ever if a debugger holds one of them.
    for thread in fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()))? {
        let path = thread?.path().join("stat");
        let is_running = |stat: String| {
            (stat.rsplit_once(") ")).is_some_and(|it| it.1.starts_with(['R', 'S', 'D']))
        };
        while fs::read_to_string(&path).is_ok_and(is_running) {
            std::thread::sleep(Duration::from_micros(100));
        }
    }
    Ok(())
}

/// Returns whether all have ended.
fn signal_and_wait(group: &[&Running], signal: Signal, patience: Duration) -> bool {
    for process in group {
        // A paused one must wake to stop. One that has ended needs no signal.
        for signal in [signal, Signal::CONT] {
            pidfd_send_signal(&process.handle, signal).ok();
        }
    }
    let (began, interval) = (
        Instant::now(),
        Timespec {
            tv_sec: 0,
            tv_nsec: 100_000_000,
        },
    );
    group.iter().all(|process| {
        while poll(
            &mut [PollFd::new(&process.handle, PollFlags::IN)],
            Some(&interval),
        ) != Ok(1)
        {
            if began.elapsed() > patience {
                return false;
            }
        }
        true
    })
}

impl Process {
    /// Outside its data folder, which may be wiped.
    pub fn log_path(&self) -> PathBuf {
        self.data_dir
            .with_file_name("logs")
            .join(format!("{}.log", self.name))
    }

    /// The folder in which it runs, if `dir` is only a copy of that. A folder that was moved leaves
    /// none behind.
    pub(super) fn other_home(&self, dir: &Path) -> Option<&Path> {
        let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let home = self.data_dir.parent()?;
        let is_other = home.join("cluster.json").exists() && identity(home) != identity(dir);
        is_other.then_some(home)
    }

    pub fn spawn(&mut self) -> anyhow::Result<Child> {
        let log = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(self.log_path())?;
        let mut command = Command::new(&self.argv[0]);
        command
            .args(&self.argv[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // Settings meant for a real cluster must not reach this one. How to log may.
        for (name, _) in std::env::vars_os() {
            if name
                .to_string_lossy()
                .strip_prefix(ENV_PREFIX)
                .is_some_and(|rest| !rest.starts_with("LOG"))
            {
                command.env_remove(name);
            }
        }
        if self.argv.iter().any(|it| it == "--yield-cpu") {
            // The pages are shared, and are more easily joined before a thousand processes have them.
            static JOINED: std::sync::Once = std::sync::Once::new();
            JOINED.call_once(scatterback_runtime::crowding::map_code_in_huge_pages);
            scatterback_runtime::crowding::use_fixed_addresses(&mut command);
        }
        // Ctrl-C must reach only us, so that the cluster stops in the right order.
        let child = command
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", self.name))?;
        self.pid = child.id();
        Ok(child)
    }

    /// The last line of its log, which says why it ended.
    pub(super) fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log_path()).unwrap_or_default();
        log.lines()
            .next_back()
            .unwrap_or("its log is empty")
            .trim_start_matches("error: ")
            .into()
    }

    fn runs_as(&self, argv: &[&str]) -> bool {
        match argv {
            ["etcd", "--data-dir", data_dir, ..] => {
                self.role == Role::Store && Path::new(data_dir).starts_with(&self.data_dir)
            }
            [_, arguments @ ..] => self.argv.get(1..).is_some_and(|ours| ours == arguments),
            [] => false,
        }
    }
}
