//! The file that describes a cluster. `deploy/cluster.toml` is an example that explains each key.

use super::ranges::{check_name, expand, expand_all};
use crate::cli::has_setting;
use anyhow::{Context, Result, anyhow, ensure};
use scatterback_protocol::map::spelling;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::PathBuf;
use toml::Table;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Description {
    nodes: Vec<String>,
    coordinators: Vec<String>,
    store_members: Vec<String>,
    #[serde(default)]
    proxies: Vec<String>,
    #[serde(default)]
    pub operators: Vec<String>,
    #[serde(default)]
    pub metrics: bool,
    /// The folder of the authorities that sign, and of others that are trusted as well.
    pub certificates: Option<PathBuf>,
    pub also_trust: Option<PathBuf>,
    #[serde(default)]
    racks: BTreeMap<String, Vec<String>>,
    /// The hosts that are guests of each physical machine.
    #[serde(default)]
    machines: BTreeMap<String, Vec<String>>,
    /// No two hosts are guests of one.
    #[serde(default)]
    separate_machines: bool,
    #[serde(default)]
    addresses: BTreeMap<String, String>,
    /// The role of each.
    #[serde(default)]
    pub users: BTreeMap<String, String>,
    #[serde(default)]
    pub ports: Ports,
    #[serde(default)]
    pub settings: Table,
    #[serde(default)]
    exceptions: Vec<Exception>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Ports {
    pub client: u16,
    pub peer: u16,
    pub coordinator: u16,
    pub page: u16,
    pub store_client: u16,
    pub store_peer: u16,
    /// A node's. A coordinator has the next, and a proxy the one after that.
    pub metrics: u16,
}

/// Settings that only some hosts have.
#[derive(Deserialize)]
struct Exception {
    hosts: Vec<String>,
    #[serde(flatten)]
    settings: Table,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    StoreMember,
    Coordinator,
    Node,
    Proxy,
}

pub struct Host {
    pub name: String,
    pub ip: IpAddr,
    pub rack: Option<String>,
    /// None if the description does not say which hosts may fail together.
    pub machine: Option<String>,
    pub roles: BTreeSet<Role>,
    /// Later ones override earlier ones.
    pub exceptions: Vec<Table>,
}

impl Default for Ports {
    fn default() -> Ports {
        Ports {
            client: 7000,
            peer: 7100,
            coordinator: 7200,
            page: 7443,
            store_client: 2379,
            store_peer: 2380,
            metrics: 7300,
        }
    }
}

impl Role {
    pub const ALL: [Role; 4] = [
        Role::StoreMember,
        Role::Coordinator,
        Role::Node,
        Role::Proxy,
    ];

    /// The command that runs it, which also names its table of settings.
    pub fn command(self) -> &'static str {
        match self {
            Role::StoreMember => "store-member",
            Role::Coordinator => "coordinator",
            Role::Node => "node",
            Role::Proxy => "proxy",
        }
    }

    /// The key that lists its hosts.
    pub fn plural(self) -> &'static str {
        match self {
            Role::StoreMember => "store-members",
            Role::Coordinator => "coordinators",
            Role::Node => "nodes",
            Role::Proxy => "proxies",
        }
    }

    /// The name of its unit and of its folders.
    pub fn short(self) -> &'static str {
        match self {
            Role::StoreMember => "store",
            other => other.command(),
        }
    }
}

impl Description {
    /// In the order of their names. This looks up those that `[addresses]` does not have.
    pub fn hosts(&self) -> Result<Vec<Host>> {
        let addresses = self.addresses()?;
        let mut hosts = BTreeMap::new();
        let lists = [
            &self.store_members,
            &self.coordinators,
            &self.nodes,
            &self.proxies,
        ];
        for (role, patterns) in Role::ALL.into_iter().zip(lists) {
            for name in expand_all(patterns)? {
                if !hosts.contains_key(&name) {
                    let ip = addresses
                        .get(&name)
                        .copied()
                        .map_or_else(|| look_up(&name), Ok)?;
                    hosts.insert(name.clone(), Host::new(name.clone(), ip));
                }
                let is_new = find(&mut hosts, &name, role.plural())?.roles.insert(role);
                ensure!(is_new, "{name} is in {} twice", role.plural());
            }
        }
        for (rack, patterns) in &self.racks {
            rack.splitn(2, '/').try_for_each(check_name)?;
            for name in expand_all(patterns)? {
                let other = find(&mut hosts, &name, "[racks]")?
                    .rack
                    .replace(rack.clone());
                ensure!(other.is_none(), "{name} is in [racks] twice");
            }
        }
        for (machine, patterns) in &self.machines {
            check_name(machine)?;
            let (mut racks, mut members) = (BTreeSet::new(), 0);
            for name in expand_all(patterns)? {
                let host = find(&mut hosts, &name, "[machines]")?;
                let other = host.machine.replace(machine.clone());
                ensure!(other.is_none(), "{name} is in [machines] twice");
                racks.extend(host.rack.clone());
                members += usize::from(host.has(Role::StoreMember));
            }
            ensure!(
                racks.len() < 2,
                "the guests of {machine} are in several [racks]"
            );
            ensure!(
                members < 2 || members * 2 < expand_all(&self.store_members)?.len(),
                "most store-members are guests of {machine}, so the store would be lost with it"
            );
        }
        let are_stated =
            self.separate_machines || !self.machines.is_empty() || !self.racks.is_empty();
        // A cluster on loopback is a trial on one computer.
        for host in hosts
            .values_mut()
            .filter(|it| are_stated || it.ip.is_loopback())
        {
            host.machine.get_or_insert(host.name.clone());
        }
        for exception in &self.exceptions {
            let mut roles = BTreeSet::<Role>::new();
            for name in expand_all(&exception.hosts)? {
                let host = find(&mut hosts, &name, "[[exceptions]]")?;
                host.exceptions.push(exception.settings.clone());
                roles.extend(&host.roles);
            }
            for key in exception.settings.keys() {
                let is_for =
                    |role: &Role| role.command() == key || has_setting(role.command(), key);
                if let Some(role) = Role::ALL.into_iter().find(is_for) {
                    ensure!(
                        roles.iter().any(is_for),
                        "in [[exceptions]], {key} is for a {}, but {:?} runs none",
                        role.command(),
                        exception.hosts
                    );
                }
            }
        }
        let hosts: Vec<Host> = hosts.into_values().collect();
        self.check(&hosts)?;
        Ok(hosts)
    }

    fn addresses(&self) -> Result<BTreeMap<String, IpAddr>> {
        let mut all = BTreeMap::new();
        for (names, ips) in &self.addresses {
            let (hosts, ips) = (expand(names)?, expand(ips)?);
            let counts = (hosts.len(), ips.len());
            ensure!(
                counts.0 == counts.1,
                "{names} is {} hosts, but has {} addresses",
                counts.0,
                counts.1
            );
            for (name, ip) in hosts.into_iter().zip(ips) {
                let ip = ip.parse().with_context(|| format!("cannot read {ip}"))?;
                let other = all.insert(name.clone(), ip);
                ensure!(
                    other.is_none_or(|it| it == ip),
                    "{name} is in [addresses] twice"
                );
            }
        }
        Ok(all)
    }

    fn check(&self, hosts: &[Host]) -> Result<()> {
        let count = |role| hosts.iter().filter(|it| it.has(role)).count();
        ensure!(
            count(Role::Node) > 1,
            "nodes needs two hosts to read, and four to write"
        );
        ensure!(
            count(Role::Coordinator) > 0,
            "coordinators needs a host, or better three"
        );
        ensure!(
            count(Role::StoreMember) % 2 == 1,
            "store-members needs an odd number of hosts, usually five"
        );
        let host_names = Vec::from_iter(hosts.iter().map(|it| &it.name));
        for names in [
            host_names,
            self.racks.keys().collect(),
            self.machines.keys().collect(),
        ] {
            let mut spellings = BTreeMap::new();
            for name in names {
                if let Some(other) = spellings.insert(spelling::key(name), name) {
                    anyhow::bail!("{other} and {name} are one name: spell it in one way");
                }
            }
        }
        let mut names = BTreeMap::new();
        for host in hosts {
            if let Some(other) = names.insert(host.ip, &host.name) {
                anyhow::bail!("{other} and {} are both at {}", host.name, host.ip);
            }
            let needs_none = self.racks.is_empty() || host.roles.iter().eq([&Role::Proxy]);
            ensure!(
                host.rack.is_some() || needs_none,
                "{} is in none of the [racks]",
                host.name
            );
        }
        Ok(())
    }
}

impl Host {
    fn new(name: String, ip: IpAddr) -> Host {
        Host {
            name,
            ip,
            rack: None,
            machine: None,
            roles: BTreeSet::new(),
            exceptions: Vec::new(),
        }
    }

    pub fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }
}

fn find<'a>(
    hosts: &'a mut BTreeMap<String, Host>,
    name: &str,
    place: &str,
) -> Result<&'a mut Host> {
    let host = hosts.get_mut(name);
    host.with_context(|| format!("{place} has {name}, which runs nothing"))
}

/// Settings hold addresses, because a machine often takes its own name for a loopback address.
fn look_up(name: &str) -> Result<IpAddr> {
    if let Ok(ip) = name.parse() {
        return Ok(ip);
    }
    let found = (format!("{name}:1").parse().ok())
        .and_then(|host| Some(scatterback_names::first_addresses(&[host]).first()?.ip()))
        .ok_or(());
    let ip = found.map_err(|_| anyhow!("cannot look up {name}: see [addresses]"))?;
    ensure!(
        !ip.is_loopback(),
        "{name} is {ip} on this computer: see [addresses]"
    );
    Ok(ip)
}
