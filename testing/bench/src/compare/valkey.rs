//! A local Valkey Cluster, set up to do its best. Like ours, it is listed in a `cluster.json`.

use crate::harness::{Crew, block_on, info};
use anyhow::{Result, ensure};
use scatterback::local::{self, Process, Role};
use scatterback_client::{Command, Options};
use scatterback_protocol::slot::SLOT_COUNT;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

/// It serves other slots during a failover, never drops a replica, and spends nothing on its disk.
const SETTINGS: &str = "\
cluster-enabled yes
cluster-require-full-coverage no
cluster-allow-replica-migration no
client-output-buffer-limit replica 0 0 0
repl-diskless-sync-delay 0
save ''
protected-mode no
set-proc-title no
";

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Server `i` is a master if `i < masters`, and else a replica of `i % masters`. Each has a
/// loopback IP of its own, so that it can be cut off, and takes `port` and the next one there.
pub fn start(
    program: &Path,
    dir: &Path,
    port: u16,
    masters: u8,
    replicas: u8,
    timeout_ms: u32,
) -> Result<()> {
    let server = |index: u8| {
        let (name, ip) = (format!("valkey-{index}"), [127, 81, 0, index + 1]);
        let data_dir = dir.join(&name);
        Process {
            argv: [program, &data_dir.join("valkey.conf")]
                .map(|path| path.display().to_string())
                .into(),
            client_addr: Some((ip, port).into()),
            peer_addr: (ip, port + 1).into(),
            machine: name.clone(),
            rack: None,
            role: Role::Node,
            pid: 0,
            name,
            data_dir,
        }
    };
    let mut servers: Vec<Process> = (0..masters * (1 + replicas)).map(server).collect();
    let addrs: Vec<SocketAddr> = servers
        .iter()
        .filter_map(|server| server.client_addr)
        .collect();
    fs::create_dir(dir.join("logs"))?;
    local::write_processes(dir, &servers)?;
    for (server, addr) in servers.iter_mut().zip(&addrs) {
        let (ip, folder) = (addr.ip(), &server.data_dir);
        let place = format!(
            "port {port}\ncluster-port {}\nbind {ip}\nbind-source-addr {ip}\n",
            port + 1
        );
        let more = format!(
            "cluster-node-timeout {timeout_ms}\ndir '{}'\n",
            folder.display()
        );
        fs::create_dir(folder)?;
        fs::write(
            folder.join("valkey.conf"),
            format!("{SETTINGS}{place}{more}"),
        )?;
        fs::write(
            folder.join("nodes.conf"),
            members(&addrs, masters.into(), *addr),
        )?;
        server.spawn()?;
    }
    local::write_processes(dir, &servers)?;
    block_on(await_ready(Crew::new(addrs, Options::default())))
}

/// The file in which a server remembers its cluster. With it in place, nothing needs to be
/// introduced.
fn members(addrs: &[SocketAddr], masters: usize, reader: SocketAddr) -> String {
    let (id, first_slot) = (
        |index| format!("{:040}", index + 1),
        |master| master * SLOT_COUNT / masters,
    );
    let line = |(index, &addr): (usize, &SocketAddr)| {
        let (master, myself) = (index % masters, if addr == reader { "myself," } else { "" });
        let (role, slots) = if index == master {
            (
                "master -".into(),
                format!(" {}-{}", first_slot(master), first_slot(master + 1) - 1),
            )
        } else {
            (format!("slave {}", id(master)), String::new())
        };
        format!(
            "{} {addr}@{} {myself}{role} 0 0 {} connected{slots}\n",
            id(index),
            addr.port() + 1,
            master + 1
        )
    };
    addrs.iter().enumerate().map(line).collect::<String>()
        + &format!("vars currentEpoch {masters}\n")
}

async fn await_ready(crew: Crew) -> Result<()> {
    let (began, client) = (Instant::now(), crew.connect().await?);
    let is_ready = async |server| {
        let cluster = client
            .call_node(server, Command::keyless("CLUSTER").arg("INFO"))
            .await?
            .into_bytes();
        let has_link = info(&client, server)
            .await?
            .get("master_link_status")
            .is_none_or(|link| link == "up");
        anyhow::Ok(has_link && cluster.is_some_and(|text| text.starts_with(b"cluster_state:ok")))
    };
    for &server in &crew.seeds {
        while !is_ready(server).await.unwrap_or(false) {
            ensure!(
                began.elapsed() < START_TIMEOUT,
                "Valkey at {server} does not get ready"
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}
