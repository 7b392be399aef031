//! The addresses and command lines of a local cluster's processes.
//!
//! Each process has a loopback IP of its own, so that a firewall rule can cut it off, and so that
//! all can use one port. That port follows from the first client port, which no two running
//! clusters share.

use super::{Credentials, Process, Role, Settings, StoreKind};
use crate::flags::word;
use crate::server::threads::{CORES_FOR_ANSWERING_THREAD, CORES_FOR_REPLICATION_THREAD};
use scatterback_protocol::{Addr, FeatureLevel};
use scatterback_runtime::Cores;
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

/// With more nodes than this for each core, they yield. With fewer, that only delays their answers.
const NODES_PER_CORE_MAX: usize = 8;
/// So many nodes nap for this long for each that shares a core, if at least two do. Among so many that
/// they yield, naps did harm.
const NAPPING_NODES_MIN: usize = 64;
const NAP_PER_NODE_US: usize = 200;
/// More nodes than this poll only if each has two cores. Otherwise they leave none idle for their disks' workers, a proxy
/// or a recovery (journal/budget-of-cores.md).
const POLLING_ON_ONE_CORE_MAX: usize = 8;

const STORE_MEMBERS: usize = 5;
const ELECTION_TIMEOUT_MIN: Duration = Duration::from_millis(150);

// The second byte of each kind of address.
const NODE_NET: u8 = 77;
const COORDINATOR_NET: u8 = 78;
const STORE_CLIENT_NET: u8 = 79;
const STORE_PEER_NET: u8 = 80;

/// The cores for which a cluster is laid out: those that this process may use, unless the variable
/// `LOCAL_CLUSTER_CORES` gives another number.
pub fn cores() -> usize {
    let given = std::env::var("LOCAL_CLUSTER_CORES").ok();
    (given.and_then(|text| text.parse::<NonZeroUsize>().ok()))
        .map_or(Cores::of_this_process().count, usize::from)
}

pub struct Plan<'a> {
    pub program: &'a Path,
    pub dir: &'a Path,
    pub settings: &'a Settings,
}

impl Plan<'_> {
    pub fn processes(&self) -> Vec<Process> {
        let nodes = (0..self.settings.nodes).map(|index| self.node(index));
        let coordinators = (0..self.settings.coordinators).map(|index| self.coordinator(index));
        let members = if self.settings.store == StoreKind::Etcd {
            STORE_MEMBERS
        } else {
            0
        };
        nodes
            .chain(coordinators)
            .chain((0..members).map(|index| self.store_member(index)))
            .collect()
    }

    /// The addresses at which each of the store's members listens, for other members and for
    /// clients.
    pub fn store_hosts(&self) -> Vec<[String; 2]> {
        let hosts = |index| {
            [STORE_PEER_NET, STORE_CLIENT_NET].map(|net| self.addr(net, index).ip().to_string())
        };
        (0..STORE_MEMBERS).map(hosts).collect()
    }

    fn node(&self, index: usize) -> Process {
        let settings = self.settings;
        let client_addr = Addr::new(
            Ipv4Addr::LOCALHOST.into(),
            settings.base_port + index as u16,
        );
        let mut node = self.process(Role::Node, index, NODE_NET);
        node.client_addr = Some(client_addr);
        node.machine = format!("m{}", index % settings.machine_count());
        node.flag("machine", node.machine.clone());
        node.rack = settings.rack_of(index % settings.machine_count());
        if let Some(rack) = node.rack.clone() {
            node.flag("rack", rack);
        }
        node.flag("client-addr", client_addr);
        node.flag("coordinators", self.coordinators());
        node.flag("memory", settings.memory_bytes);
        node.flag("segment-size", settings.segment_bytes);
        node.flag("disk-rate", settings.disk_rate);
        node.flag("disk-seek", format!("{:?}", settings.disk_seek));
        node.flag("durability", word(&settings.durability));
        node.flag("failure-timeout", format!("{:?}", settings.failure_timeout));
        if settings.auth {
            node.flag("users-file", Credentials(self.dir).users_file().display());
        }
        let cores = cores();
        if settings.nodes > cores.saturating_mul(NODES_PER_CORE_MAX) {
            node.argv.push("--yield-cpu".into());
        }
        // A node cannot tell that it shares its cores with others.
        let share = (cores / settings.nodes).max(1);
        // A cluster that is held below this level may roll back to a program that has no `--cores`.
        if (settings.feature_level_max).is_some_and(|it| it < FeatureLevel::RELEASE_0_7.0) {
            for (thread, least) in [
                ("replication-thread", CORES_FOR_REPLICATION_THREAD),
                ("answering-thread", CORES_FOR_ANSWERING_THREAD),
            ] {
                if share < least {
                    node.flag(thread, "off");
                }
            }
        } else {
            node.flag("cores", share);
        }
        let leaves_no_room = share == 1 && settings.nodes > POLLING_ON_ONE_CORE_MAX;
        if leaves_no_room || share * settings.nodes > Cores::of_this_process().count {
            node.flag("spin", "off");
        }
        if settings.nodes >= NAPPING_NODES_MIN
            && (2..NODES_PER_CORE_MAX).contains(&(settings.nodes / cores))
        {
            let nap_us = NAP_PER_NODE_US * settings.nodes / cores;
            node.flag("nap", format!("{nap_us}us"));
        }
        if settings.allow_flush {
            node.argv.push("--allow-flush".into());
        }
        if index >= settings.master_count() {
            node.argv.push("--start-empty".into());
        }
        node
    }

    fn coordinator(&self, index: usize) -> Process {
        let settings = self.settings;
        let mut coordinator = self.process(Role::Coordinator, index, COORDINATOR_NET);
        match settings.store {
            StoreKind::Embedded => {
                coordinator.flag("store-file", self.dir.join("store.db").display())
            }
            StoreKind::Etcd => {
                coordinator.flag(
                    "etcd",
                    list(STORE_MEMBERS, |index| self.addr(STORE_CLIENT_NET, index)),
                );
            }
        }
        coordinator.flag("initial-nodes", settings.nodes);
        coordinator.flag("absorb", settings.absorb);
        if settings.absorb_rack {
            coordinator.flag("absorb-rack", "on");
        }
        if settings.absorb_zone {
            coordinator.flag("absorb-zone", "on");
        }
        let coordinators = (0..settings.coordinators).map(|index| (COORDINATOR_NET, index));
        let members = (0..STORE_MEMBERS).map(|index| (STORE_CLIENT_NET, index));
        for (net, index) in coordinators.chain(members) {
            if let Some(rack) = settings.rack_of(index) {
                coordinator.flag(
                    "host-racks",
                    format!("{}={rack}", self.addr(net, index).ip()),
                );
            }
        }
        if settings.confirm_disks {
            coordinator.flag("confirm-disks", "on");
        } else if settings.believe_disks {
            coordinator.flag("confirm-disks", "off");
        }
        coordinator.flag("rebalance", if settings.rebalance { "on" } else { "off" });
        coordinator.flag("failure-timeout", format!("{:?}", settings.failure_timeout));
        coordinator
    }

    fn store_member(&self, index: usize) -> Process {
        let mut member = self.process(Role::Store, index, STORE_PEER_NET);
        for other in 0..STORE_MEMBERS {
            let (peer, client) = (
                self.addr(STORE_PEER_NET, other),
                self.addr(STORE_CLIENT_NET, other),
            );
            member.flag("member", format!("store-{other}={peer},{client}"));
        }
        let election_timeout = (self.settings.failure_timeout * 3 / 7).max(ELECTION_TIMEOUT_MIN);
        member.flag(
            "election-timeout",
            format!("{}ms", election_timeout.as_millis()),
        );
        member
    }

    fn coordinators(&self) -> String {
        list(self.settings.coordinators, |index| {
            self.addr(COORDINATOR_NET, index)
        })
    }

    fn process(&self, role: Role, index: usize, net: u8) -> Process {
        let (kind, command) = match role {
            Role::Node => ("node", "node"),
            Role::Coordinator => ("coordinator", "coordinator"),
            Role::Store => ("store", "store-member"),
            Role::Proxy => ("proxy", "proxy"),
        };
        let name = format!("{kind}-{index}");
        let (peer_addr, data_dir) = (self.addr(net, index), self.dir.join(&name));
        let argv = vec![self.program.display().to_string(), command.into()];
        let machine = name.clone();
        let mut process = Process {
            name,
            role,
            machine,
            rack: self.settings.rack_of(index),
            pid: 0,
            client_addr: None,
            peer_addr,
            data_dir,
            argv,
        };
        process.flag("name", process.name.clone());
        process.flag("data-dir", process.data_dir.clone().display());
        if self.settings.tls {
            process.flag("tls-dir", Credentials(self.dir).tls_dir(&process).display());
        }
        if role != Role::Store {
            process.flag("peer-addr", peer_addr);
            process.flag("metrics-addr", metrics_addr(peer_addr));
            if let Some(level) = self.settings.feature_level_max {
                process.flag("feature-level-max", level);
            }
        }
        process
    }

    /// The port stays below those that the kernel gives to outgoing connections.
    fn addr(&self, net: u8, index: usize) -> Addr {
        let ip = Ipv4Addr::new(127, net, (index / 250) as u8, (index % 250 + 1) as u8);
        Addr::new(ip.into(), 2000 + self.settings.base_port % 30_000)
    }
}

/// Where the process with this peer address serves its metrics, and a coordinator its web page.
/// Another cluster's port is never the next one, since a cluster has two nodes at least.
pub fn metrics_addr(peer_addr: Addr) -> Addr {
    Addr::new(peer_addr.ip(), peer_addr.port() + 1)
}

impl Process {
    fn flag(&mut self, name: &str, value: impl Display) {
        self.argv.extend([format!("--{name}"), value.to_string()]);
    }
}

fn list(count: usize, addr: impl Fn(usize) -> Addr) -> String {
    (0..count)
        .map(|index| addr(index).to_string())
        .collect::<Vec<_>>()
        .join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_that_can_roll_back_gets_no_budget_of_cores() {
        let has_budget = |feature_level_max| {
            let settings = &Settings {
                feature_level_max,
                ..Settings::default()
            };
            let (program, dir) = (Path::new("scatterback"), Path::new("cluster"));
            let plan = Plan {
                program,
                dir,
                settings,
            };
            plan.node(0).argv.iter().any(|it| it == "--cores")
        };
        assert_eq!(
            [Some(11), Some(12), None].map(has_budget),
            [false, true, true]
        );
    }
}
