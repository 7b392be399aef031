//! Partitions, made with nftables. Each node and coordinator talks to its peers from a loopback IP
//! of its own.

use super::plan::{Fault, Target};
use anyhow::{Context, Result, ensure};
use scatterback::local::Process;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

const TABLE: &str = "ip scatterback_chaos";

/// Rules lapse by themselves, so that a run which is interrupted leaves no cut behind.
const RULE_LIFE: Duration = Duration::from_secs(60);

/// Its rules go when it is dropped.
pub struct Firewall(());

impl Firewall {
    /// Packets are dropped as they arrive, so that their sender notices nothing.
    pub fn install() -> Result<Firewall> {
        nft(&format!(
            "add table {TABLE}; add chain {TABLE} cuts {{ type filter hook input priority 0; }}"
        ))
        .context("cutting the network needs nft, and the right to use it")?;
        Ok(Firewall(()))
    }

    /// Cuts a node off from its peers and its clients alike, as if its machine had lost power.
    pub fn darken(&self, node: &Process) -> Result<()> {
        let (ip, port) = (
            node.peer_addr.ip(),
            node.client_addr.context("it is no node")?.port(),
        );
        let until = (UNIX_EPOCH.elapsed()? + RULE_LIFE).as_secs();
        let packets = [
            format!("ip saddr {ip}"),
            format!("ip daddr {ip}"),
            format!("tcp sport {port}"),
            format!("tcp dport {port}"),
        ];
        nft(&packets
            .map(|it| format!("add rule {TABLE} cuts meta time < {until} {it} drop"))
            .join("; "))
    }

    /// Makes the rules match the cuts among these faults, in one step.
    pub fn enforce(&self, faults: &[&Fault], processes: &[Process]) -> Result<()> {
        let ips = |targets: &[Target]| {
            targets
                .iter()
                .map(|&target| processes[target].peer_addr.ip().to_string())
                .collect::<Vec<_>>()
                .join(",")
        };
        let rule_start = format!(
            "add rule {TABLE} cuts meta time < {}",
            (UNIX_EPOCH.elapsed()? + RULE_LIFE).as_secs()
        );
        let rule = |from, to| {
            format!(
                "; {rule_start} ip saddr {{ {} }} ip daddr {{ {} }} drop",
                ips(from),
                ips(to)
            )
        };
        let mut script = format!("flush chain {TABLE} cuts");
        for fault in faults {
            match fault {
                Fault::Cut { from, to, .. } if from.is_empty() || to.is_empty() => {}
                Fault::Cut {
                    from,
                    to,
                    both_ways: true,
                } => script += &(rule(from, to) + &rule(to, from)),
                Fault::Cut {
                    from,
                    to,
                    both_ways: false,
                } => script += &rule(from, to),
                _ => {}
            }
        }
        nft(&script)
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        if let Err(error) = nft(&format!("delete table {TABLE}")) {
            eprintln!("the nftables table {TABLE} is left behind: {error:#}");
        }
    }
}

fn nft(script: &str) -> Result<()> {
    let output = Command::new("nft").arg(script).output()?;
    ensure!(
        output.status.success(),
        "nft: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
