//! `scatterback watcher`, which each node starts for itself.

use super::Common;
use clap::Args;
use scatterback_names::Host;
use scatterback_protocol::exit::Watch;
use scatterback_runtime::tls::PeerTls;
use scatterback_runtime::watcher::{self, Watcher};
use std::net::IpAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

#[derive(Args)]
pub struct Flags {
    #[arg(long)]
    folder: PathBuf,
    #[arg(long)]
    from: IpAddr,
    #[arg(long)]
    tell: Vec<Host>,
    #[arg(long)]
    certificates: Option<PathBuf>,
    #[arg(long)]
    timeout_ms: u64,
}

pub(super) fn start(node: &Common, data_dir: &Path, coordinators: &[Host]) -> Watch {
    // This path leads to the running program even if its file has been replaced by an upgrade.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("scatterback").arg("watcher");
    command.arg("--folder").arg(data_dir);
    command.arg(format!("--from={}", node.peer_addr.ip()));
    command.args(coordinators.iter().map(|addr| format!("--tell={addr}")));
    command.arg(format!("--timeout-ms={}", node.failure_timeout.as_millis()));
    if let Some(dir) = &node.tls_dir {
        command.arg("--certificates").arg(dir);
    }
    watcher::start(command, data_dir)
}

pub fn run(flags: Flags) -> anyhow::Result<()> {
    // Under the node's name, `pkill scatterback` would end the watcher together with it.
    rustix::thread::set_name(c"watcher").ok();
    let tls = flags.certificates.as_deref().map(PeerTls::load);
    let watcher = Watcher {
        data_dir: flags.folder,
        own_ip: flags.from,
        coordinators: flags.tell,
        tls: tls.transpose()?,
        timeout: Duration::from_millis(flags.timeout_ms),
    };
    Ok(watcher.run()?)
}
