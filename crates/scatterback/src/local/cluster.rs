//! A local cluster whose processes are our children.

use super::monitoring::SCRAPE_CONFIG;
use super::plan::Plan;
use super::process::{self, find_running, pause_child, write_json, write_processes};
use super::proxy::with_proxy;
use super::{Credentials, Process, Role, Settings};
use crate::private::make_private_dir;
use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use scatterback_client::Options;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::map::Duty;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Addr, COPIES, LogId};
use scatterback_runtime::admin::Admin;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};
use tokio::net::TcpSocket;

/// How long a start may go without any progress.
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Dropping it kills its processes.
pub struct Cluster {
    dir: PathBuf,
    settings: Settings,
    processes: Vec<Process>,
    children: BTreeMap<String, Child>,
    admin: Admin,
}

/// How far a cluster is from being ready. Processes that were killed through [`Cluster::kill`] do
/// not count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub nodes: usize,
    pub nodes_up: usize,
    pub nodes_ready: usize,
    pub slots_served: usize,
    pub incomplete_logs: Vec<LogId>,
    /// All nodes have answered, and the store or some log waits only for an operator.
    pub awaits_confirmation: bool,
}

impl Cluster {
    /// Starts a cluster in `dir`, or the stopped one that is there, and waits until it is ready.
    /// `program` is the `scatterback` executable.
    pub fn start(program: &Path, dir: &Path, settings: &Settings) -> anyhow::Result<Cluster> {
        let mut cluster = Cluster::launch(program, dir, settings)?;
        cluster.wait_until_ready(|_| Ok(()))?;
        Ok(cluster)
    }

    /// Starts the processes, and does not wait for them.
    pub fn launch(program: &Path, dir: &Path, settings: &Settings) -> anyhow::Result<Cluster> {
        settings.check()?;
        make_private_dir(dir)?;
        let dir = dir.canonicalize()?;
        check_unclaimed(&dir)?;
        if let Ok(earlier) = process::read_processes(&dir) {
            let is_stopped = find_running(&earlier)?.is_empty();
            ensure!(
                is_stopped,
                "a cluster is running in {0}: `scatterback local down --dir {0}` stops it",
                dir.display()
            );
        }
        if let Some(flag) = saved_settings(&dir)?.and_then(|saved| saved.conflict_with(settings)) {
            bail!(
                "the cluster in {} was made with another {flag}: leave that out, or use a new --dir",
                dir.display()
            );
        }
        let plan = Plan {
            program: &std::path::absolute(program)?,
            dir: &dir,
            settings,
        };
        let processes = plan.processes();
        make_private_dir(&dir.join("logs"))?;
        Credentials(&dir).make(settings, &plan.store_hosts())?;
        check_ports(&processes)?;
        // So that `local down` can find the processes even if we are killed while starting them.
        write_processes(&dir, &processes)?;
        write_json(&dir.join("settings.json"), settings)?;

        let admin = process::admin(&dir, &processes)?;
        let mut cluster = Cluster {
            dir,
            settings: settings.clone(),
            processes,
            children: BTreeMap::new(),
            admin,
        };
        // The coordinators come last, so that a restarted cluster is recovered onto all its nodes.
        for role in [Role::Store, Role::Node, Role::Coordinator] {
            for process in cluster
                .processes
                .iter_mut()
                .filter(|process| process.role == role)
            {
                make_private_dir(&process.data_dir)?;
                cluster
                    .children
                    .insert(process.name.clone(), process.spawn()?);
            }
        }
        write_processes(&cluster.dir, &cluster.processes)?;
        Ok(cluster)
    }

    /// A handle on the running cluster in `dir`, whose processes are not our children.
    pub fn attach(dir: &Path) -> anyhow::Result<Cluster> {
        let processes = process::read_processes(dir)?;
        ensure!(
            !find_running(&processes)?.is_empty(),
            "the cluster in {} is not running",
            dir.display()
        );
        let settings = saved_settings(dir)?.context("the cluster's settings.json is missing")?;
        let admin = process::admin(dir, &processes)?;
        Ok(Cluster {
            dir: dir.canonicalize()?,
            settings,
            processes,
            children: BTreeMap::new(),
            admin,
        })
    }

    /// Starts more nodes, waits until they have joined, and returns them. They belong to the
    /// cluster for good.
    pub fn add_nodes(&mut self, program: &Path, count: usize) -> anyhow::Result<&[Process]> {
        let added = self.settings.nodes..self.settings.nodes.saturating_add(count);
        let settings = Settings {
            nodes: added.end,
            ..self.settings.clone()
        };
        settings.check()?;
        let plan = Plan {
            program: &std::path::absolute(program)?,
            dir: &self.dir,
            settings: &settings,
        };
        let nodes: Vec<Process> = plan.processes().drain(added.clone()).collect();
        check_ports(&nodes)?;
        write_json(&self.dir.join("settings.json"), &settings)?;
        self.settings = settings;
        self.processes.splice(added.start..added.start, nodes);
        for index in added.clone() {
            let node = self.processes[index].clone();
            make_private_dir(&node.data_dir)?;
            self.restart(&node.name)?;
        }
        let began = Instant::now();
        loop {
            let status = self.status()?;
            let joined = status.nodes.iter().filter(|node| node.health.is_some());
            let joined: BTreeSet<_> = joined.map(|node| &node.member.profile.name).collect();
            if self.processes[added.clone()]
                .iter()
                .all(|node| joined.contains(&node.name))
            {
                return Ok(&self.processes[added]);
            } else if let Some(death) = self.unasked_death() {
                bail!(death);
            }
            let logs = self.dir.join("logs");
            ensure!(
                began.elapsed() < START_TIMEOUT,
                "the new nodes do not join: see {}",
                logs.display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Stops a node or a coordinator cleanly, starts it with `program`, and waits until it has all its work back.
    pub fn roll(&mut self, name: &str, program: &Path) -> anyhow::Result<()> {
        let process = self.processes.iter().find(|it| it.name == name);
        let process = process
            .with_context(|| format!("there is no {name}"))?
            .clone();
        let log_in = |status: &Status| {
            let node = status
                .nodes
                .iter()
                .find(|it| it.member.profile.name == name);
            node.map(|it| it.member.log)
        };
        let earlier = log_in(&self.await_whole(|_| true)?);
        process::terminate(&process)?;
        self.children
            .remove(name)
            .map(|mut it| it.wait())
            .transpose()?;
        let program = std::path::absolute(program)?.display().to_string();
        self.restart_with(name, [&[program], &process.argv[1..]].concat())?;
        let is_back = |status: &Status| match process.role {
            Role::Node => log_in(status) != earlier,
            _ => std::net::TcpStream::connect(process.peer_addr).is_ok(),
        };
        self.await_whole(is_back).map(drop)
    }

    /// Waits until every node is up, and every segment has its copies, for as long as that comes closer.
    fn await_whole(&mut self, is_wanted: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let (mut last, mut changed) = (Vec::new(), Instant::now());
        loop {
            if let Some(death) = self.unasked_death() {
                bail!(death);
            }
            let status = self.status()?;
            let nodes = status
                .nodes
                .iter()
                .filter(|it| it.member.duty != Duty::Draining);
            let lacking = nodes.map(|it| {
                it.health
                    .filter(|_| it.member.up)
                    .map(|it| it.segments_short)
            });
            let lacking = Vec::from_iter(lacking);
            if lacking.iter().all(|&it| it == Some(0))
                && (status.slots_served, status.slots_moving) == (SLOT_COUNT, 0)
                && status.recoveries.iter().all(|it| it.copied.is_some())
                && is_wanted(&status)
            {
                return Ok(status);
            } else if lacking != last {
                (last, changed) = (lacking, Instant::now());
            }
            ensure!(
                changed.elapsed() < START_TIMEOUT,
                "the cluster is not whole: see `scatterback status --dir {}`",
                self.dir.display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits until every slot is served and, given enough machines, every node takes writes.
    /// An error from `watch` ends the wait.
    pub fn wait_until_ready(
        &mut self,
        mut watch: impl FnMut(&Progress) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut last, mut changed) = (Progress::default(), Instant::now());
        loop {
            if let Some(death) = self.unasked_death() {
                bail!(death);
            }
            let status = self.admin.status(Duration::ZERO);
            let progress = self.progress(status.as_ref().ok());
            watch(&progress)?;
            if progress.slots_served == SLOT_COUNT && progress.nodes_ready == progress.nodes {
                return Ok(());
            } else if progress != last {
                (last, changed) = (progress, Instant::now());
            } else if changed.elapsed() > START_TIMEOUT {
                let why = status.map_or_else(|error| error.to_string(), |_| progress.to_string());
                bail!(
                    "the cluster does not get ready: {why}; see {}",
                    self.dir.join("logs").display()
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// The nodes in order, then the coordinators, then the store's members.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    pub fn nodes(&self) -> &[Process] {
        &self.processes[..self.settings.nodes]
    }

    pub fn client_addrs(&self) -> Vec<Addr> {
        self.processes
            .iter()
            .filter_map(|process| process.client_addr)
            .collect()
    }

    /// With whatever it takes to get in.
    pub fn client_options(&self) -> anyhow::Result<Options> {
        Credentials(&self.dir).client_options(&self.settings)
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn admin(&mut self) -> &mut Admin {
        &mut self.admin
    }

    /// Waits some seconds for an active coordinator, if need be.
    pub fn status(&mut self) -> anyhow::Result<Status> {
        Ok(self.admin.status(Duration::from_secs(10))?)
    }

    /// Crashes these processes at one instant, as far as they can tell, and waits until they are
    /// gone.
    pub fn kill(&mut self, names: &[impl AsRef<str>]) -> anyhow::Result<()> {
        for signal in [Signal::STOP, Signal::KILL] {
            names
                .iter()
                .try_for_each(|name| self.signal(name.as_ref(), signal))?;
        }
        for mut child in names
            .iter()
            .filter_map(|name| self.children.remove(name.as_ref()))
        {
            child.wait()?;
        }
        Ok(())
    }

    /// Sends it SIGTERM, and waits until it has stopped.
    pub fn terminate(&mut self, name: &str) -> anyhow::Result<ExitStatus> {
        self.signal(name, Signal::TERM)?;
        Ok(self
            .children
            .remove(name)
            .context("a process that took a signal is running")?
            .wait()?)
    }

    /// Sends it SIGTERM, and does not wait. [`kill`](Self::kill) must follow, whether or not it has
    /// stopped.
    pub fn ask_to_stop(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::TERM)
    }

    /// The pid of the node's watcher, if it has one.
    pub fn watcher_of(&self, name: &str) -> Option<Pid> {
        let pid = self.nodes().iter().find(|node| node.name == name)?.pid;
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let children = read(format!("/proc/{pid}/task/{pid}/children"));
        let is_watcher = |child: &&str| read(format!("/proc/{child}/comm")) == "watcher\n";
        Pid::from_raw(children.split_whitespace().find(is_watcher)?.parse().ok()?)
    }

    /// Returns once it has stopped.
    pub fn pause(&self, name: &str) -> anyhow::Result<()> {
        Ok(pause_child(self.child(name)?)?)
    }

    pub fn pid_of(&self, name: &str) -> Option<Pid> {
        self.children.get(name).map(Pid::from_child)
    }

    pub fn resume(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Starts a process that was killed, on whatever its folder now holds.
    pub fn restart(&mut self, name: &str) -> anyhow::Result<()> {
        ensure!(!self.children.contains_key(name), "{name} is still running");
        let process = self
            .processes
            .iter_mut()
            .find(|process| process.name == name);
        let child = process
            .with_context(|| format!("there is no {name}"))?
            .spawn()?;
        self.children.insert(name.into(), child);
        write_processes(&self.dir, &self.processes)
    }

    /// Starts a stopped process with another command line, such as another build's, and keeps that.
    pub fn restart_with(&mut self, name: &str, argv: Vec<String>) -> anyhow::Result<()> {
        let process = self.processes.iter_mut().find(|it| it.name == name);
        process.with_context(|| format!("there is no {name}"))?.argv = argv;
        self.restart(name)
    }

    /// Tells of one process that has ended without [`kill`](Self::kill), once.
    pub fn unasked_death(&mut self) -> Option<String> {
        self.processes.iter().find_map(|process| {
            let status = self.children.get_mut(&process.name)?.try_wait().ok()??;
            self.children.remove(&process.name);
            Some(match status.code() {
                Some(1..) => format!("{} has stopped: {}", process.name, process.last_words()),
                _ => format!(
                    "{} has ended ({status}); its log is {}",
                    process.name,
                    process.log_path().display()
                ),
            })
        })
    }

    pub fn has_ended(&self) -> bool {
        // `local restart` replaces the children by processes of its own.
        self.children.is_empty() && !find_running(&self.processes).is_ok_and(|it| !it.is_empty())
    }

    /// Stops it cleanly. [`start`](Self::start) brings it back with its data.
    pub fn stop(self) -> anyhow::Result<()> {
        // Another process may have added nodes, and the folder may be gone.
        let processes =
            process::read_processes(&self.dir).unwrap_or_else(|_| self.processes.clone());
        process::stop(&find_running(&with_proxy(&self.dir, processes.clone()))?)?;
        process::end_keepers(&processes)
    }

    /// Leaves it running.
    pub fn detach(mut self) {
        self.children.clear();
    }

    fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(self.child(name)?, signal)?)
    }

    /// A child's pid cannot go to another process before we have waited for it.
    fn child(&self, name: &str) -> anyhow::Result<Pid> {
        self.pid_of(name)
            .with_context(|| format!("{name} is not running"))
    }

    fn store_awaits_only_an_operator(&self) -> bool {
        let replies = self.admin.ask_each(&AdminRequest::Store, POLL_INTERVAL);
        replies.into_iter().any(|(_, reply)| {
            matches!(reply, Ok(AdminReply::Store(store))
                if store.awaits_confirmation() && store.unheard.is_empty())
        })
    }

    fn progress(&self, status: Option<&Status>) -> Progress {
        let running = || {
            self.nodes()
                .iter()
                .filter(|node| self.children.contains_key(&node.name))
        };
        let nodes = running().count();
        let Some(status) = status else {
            return Progress {
                nodes,
                awaits_confirmation: self.store_awaits_only_an_operator(),
                ..Progress::default()
            };
        };
        let machines: BTreeSet<_> = running().map(|node| &node.machine).collect();
        let is_writable = machines.len() > COPIES;
        let (up, gone): (Vec<_>, Vec<_>) = (status.nodes.iter().filter(|node| node.member.up))
            .partition(|node| self.children.contains_key(&node.member.profile.name));
        let healths = up.iter().filter_map(|node| node.health);
        Progress {
            nodes,
            nodes_up: up.len(),
            nodes_ready: healths
                .filter(|health| health.takes_writes || !is_writable)
                .count(),
            // The coordinator may not have noticed a kill yet.
            slots_served: status
                .slots_served
                .saturating_sub(gone.iter().map(|node| node.slots).sum()),
            awaits_confirmation: (status.incomplete.iter())
                .any(|log| log.awaits_confirmation && log.silent_backups.is_empty()),
            incomplete_logs: status
                .incomplete
                .iter()
                .map(|incomplete| incomplete.log)
                .collect(),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.children
            .values_mut()
            .for_each(|child| drop(child.kill()));
        self.children
            .values_mut()
            .for_each(|child| drop(child.wait()));
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Progress {
            nodes,
            nodes_up,
            nodes_ready,
            slots_served,
            ..
        } = self;
        write!(
            f,
            "{nodes_up} of {nodes} nodes joined, {nodes_ready} ready, {slots_served} of {SLOT_COUNT} slots served"
        )
    }
}

pub fn saved_settings(dir: &Path) -> anyhow::Result<Option<Settings>> {
    let path = dir.join("settings.json");
    let text = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
}

/// Whether a server could listen there. It does not listen itself: a child that another thread is
/// starting has a copy of every socket for a moment, and would keep the port taken.
pub fn try_port(addr: Addr) -> std::io::Result<()> {
    let socket = if addr.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)
}

/// These files are written anew at each start. In a folder that has no cluster, they are somebody
/// else's.
fn check_unclaimed(dir: &Path) -> anyhow::Result<()> {
    let names = ["settings.json", "cluster.json", "proxy.json", SCRAPE_CONFIG];
    let mut paths = names.into_iter().map(|name| dir.join(name));
    match paths.find(|path| path.symlink_metadata().is_ok()) {
        Some(path) if !process::has_cluster(dir) => bail!(
            "{} is not a local cluster's, and would be overwritten: move it, or use a new --dir",
            path.display()
        ),
        _ => Ok(()),
    }
}

fn check_ports(processes: &[Process]) -> anyhow::Result<()> {
    processes
        .iter()
        .flat_map(|it| it.client_addr.into_iter().chain([it.peer_addr]))
        .try_for_each(check_free)
}

fn check_free(addr: Addr) -> anyhow::Result<()> {
    match try_port(addr) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            bail!(
                "port {} is taken: stop what uses it, or choose other ports with --base-port",
                addr.port()
            )
        }
        bound => bound.with_context(|| format!("cannot listen on {addr}")),
    }
}
