//! The proxy that `local up` starts, so that a plain `redis-cli` works.

use super::process::{self, find_running, write_json};
use super::{Cluster, Credentials, Process, Role, Settings, monitoring, try_port};
use crate::private::write_private;
use anyhow::{Context, Result, bail};
use scatterback_commands::Role as UserRole;
use scatterback_protocol::Addr;
use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

const REDIS_PORT: u16 = 6379;
const SEEDS_MAX: usize = 8;
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// It listens on Redis's port, or below the nodes' ports if those were chosen or Redis's is taken.
pub fn start(cluster: &Cluster, settings: &Settings, is_port_given: bool) -> Result<Addr> {
    let (dir, credentials) = (cluster.dir(), Credentials(cluster.dir()));
    // The last cluster in this folder may have been killed, and its proxy spared.
    process::stop(&find_running(&with_proxy(dir, Vec::new()))?)?;
    let ports = [REDIS_PORT, settings.base_port - 1]
        .into_iter()
        .skip(is_port_given.into());
    let mut addrs = ports.map(|port| Addr::from((Ipv4Addr::LOCALHOST, port)));
    let addr = addrs.find(|&addr| try_port(addr).is_ok());
    let addr = addr.with_context(|| format!("port {} is taken", settings.base_port - 1))?;

    // The file's path also tells this proxy from any other with the same flags.
    let config = dir.join("proxy.toml");
    if !config.exists() {
        write_private(&config, "[proxy]\n")?;
    }
    let mut proxy = Process {
        name: "proxy".into(),
        role: Role::Proxy,
        machine: String::new(),
        rack: None,
        pid: 0,
        client_addr: Some(addr),
        peer_addr: addr,
        data_dir: dir.join("proxy"),
        argv: vec![
            std::env::current_exe()?.display().to_string(),
            "proxy".into(),
        ],
    };
    let seeds = cluster.client_addrs().into_iter().take(SEEDS_MAX);
    let mut flags = vec![
        format!("--listen={addr}"),
        format!("--config={}", config.display()),
        format!("--metrics-addr={}", monitoring::proxy_addr(cluster)),
    ];
    flags.extend(seeds.map(|seed| format!("--cluster={seed}")));
    if settings.tls {
        flags.push(format!(
            "--tls-dir={}",
            credentials.tls_dir(&proxy).display()
        ));
        flags.push(format!(
            "--ca-file={}",
            credentials.client_authority().display()
        ));
    }
    if settings.auth {
        let user = UserRole::ReadOnly.name();
        flags.push(format!("--user={user}"));
        flags.push(format!(
            "--password-file={}",
            credentials.password_file(user).display()
        ));
    }
    proxy.argv.extend(flags);
    launch(dir, proxy).map(|()| addr)
}

/// Stops it cleanly if it is running, and starts it with `program`.
pub fn restart(dir: &Path, mut proxy: Process, program: &Path) -> Result<()> {
    process::stop(&find_running(std::slice::from_ref(&proxy))?)?;
    proxy.argv[0] = program.display().to_string();
    launch(dir, proxy)
}

/// Starts it again if it has ended, and then returns its name.
pub fn revive(dir: &Path) -> Result<Option<String>> {
    match &with_proxy(dir, Vec::new())[..] {
        all @ [proxy] if find_running(all)?.is_empty() => {
            launch(dir, proxy.clone()).map(|()| Some(proxy.name.clone()))
        }
        _ => Ok(None),
    }
}

fn launch(dir: &Path, mut proxy: Process) -> Result<()> {
    write_json(&dir.join("proxy.json"), &proxy)?;
    let (mut child, began) = (proxy.spawn()?, Instant::now());
    write_json(&dir.join("proxy.json"), &proxy)?;
    while TcpStream::connect(proxy.peer_addr).is_err() {
        if child.try_wait()?.is_some() || began.elapsed() > START_TIMEOUT {
            bail!("{}", proxy.last_words());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Adds the folder's proxy, if it has had one.
pub fn with_proxy(dir: &Path, mut processes: Vec<Process>) -> Vec<Process> {
    let text = std::fs::read(dir.join("proxy.json")).unwrap_or_default();
    let proxy = serde_json::from_slice::<Process>(&text).ok();
    processes.extend(proxy.filter(|it| it.other_home(dir).is_none()));
    processes
}
