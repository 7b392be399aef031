//! What each host's file of settings says.

use super::description::{Description, Host, Role};
use scatterback_protocol::Addr;
use std::collections::BTreeSet;
use toml::{Table, Value, toml};

/// Where a host keeps its files. The units name this folder too.
pub const ETC: &str = "/etc/scatterback";
pub const STATE: &str = "/var/lib/scatterback";
/// The user as whom proxies read the map.
pub const PROXY_USER: &str = "proxy";
const PROXY_SEEDS: usize = 8;

pub struct Settings<'a> {
    pub description: &'a Description,
    pub hosts: &'a [Host],
    pub cluster_name: String,
}

impl Settings<'_> {
    /// One table for each of these roles. `[settings]` overrides what is made here, and each exception
    /// overrides all before it. Within one of those, a role's own key overrides a general one.
    pub fn of(&self, host: &Host, roles: impl Iterator<Item = Role>) -> Table {
        let mut file = Table::new();
        for role in roles {
            let mut table = self.made_for(host, role);
            for layer in self.layers(host) {
                for (key, value) in layer.iter().filter(|(_, value)| !value.is_table()) {
                    table.remove(key);
                    file.insert(key.clone(), value.clone());
                }
                let own = layer.get(role.command()).and_then(Value::as_table);
                table.extend(own.cloned().unwrap_or_default());
            }
            file.insert(role.command().into(), table.into());
        }
        file
    }

    /// What the role's process on this host takes for the key, unless that is its default.
    pub fn get(&self, host: &Host, role: Role, key: &str) -> Option<Value> {
        let file = self.of(host, [role].into_iter());
        file[role.command()].get(key).or(file.get(key)).cloned()
    }

    pub fn cluster_names(&self) -> BTreeSet<String> {
        let of = |role| {
            self.with(role)
                .filter_map(move |it| self.get(it, role, "cluster-name"))
        };
        let names = of(Role::Coordinator).chain(of(Role::Proxy));
        names
            .map(|it| it.as_str().map_or_else(|| it.to_string(), String::from))
            .collect()
    }

    fn layers<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = &'a Table> {
        [&self.description.settings]
            .into_iter()
            .chain(&host.exceptions)
    }

    /// Tables of the description's settings that no role would ever read.
    pub fn unknown_table<'a>(&'a self, host: &'a Host) -> Option<&'a String> {
        let mut tables = self
            .layers(host)
            .flatten()
            .filter(|(_, value)| value.is_table());
        let is_known = |key: &str| Role::ALL.iter().any(|role| role.command() == key);
        tables.find(|(key, _)| !is_known(key)).map(|(key, _)| key)
    }

    pub fn addrs(&self, role: Role, port: u16) -> Vec<String> {
        self.with(role).map(|host| addr(host, port)).collect()
    }

    /// None if it serves no metrics.
    pub fn metrics_addr(&self, host: &Host, role: Role) -> Option<String> {
        let roles = [Role::Node, Role::Coordinator, Role::Proxy];
        let offset = roles.iter().position(|&other| other == role)?;
        let port = self.description.ports.metrics.checked_add(offset as u16)?;
        self.description.metrics.then(|| addr(host, port))
    }

    fn made_for(&self, host: &Host, role: Role) -> Table {
        let (ports, name, short) = (&self.description.ports, host.name.clone(), role.short());
        let (tls_dir, data_dir) = (format!("{ETC}/{short}"), format!("{STATE}/{short}"));
        let mut table = match role {
            Role::Node => toml! {
                name = name
                client-addr = (addr(host, ports.client))
                peer-addr = (addr(host, ports.peer))
                coordinators = (self.addrs(Role::Coordinator, ports.coordinator))
                data-dir = data_dir
                tls-dir = tls_dir
                users-file = (format!("{ETC}/users.toml"))
            },
            Role::Coordinator => toml! {
                name = name
                cluster-name = (self.cluster_name.clone())
                peer-addr = (addr(host, ports.coordinator))
                etcd = (self.addrs(Role::StoreMember, ports.store_client))
                initial-nodes = (self.with(Role::Node).count() as i64)
                page-addr = (addr(host, ports.page))
                users-file = (format!("{ETC}/users.toml"))
                host-racks = (self.control_racks())
                tls-dir = tls_dir
            },
            Role::StoreMember => toml! {
                name = name
                member = (self.members())
                data-dir = data_dir
                tls-dir = tls_dir
            },
            Role::Proxy => toml! {
                cluster = (self.seeds())
                cluster-name = (self.cluster_name.clone())
                ca-file = (format!("{ETC}/client-ca.pem"))
                user = PROXY_USER
                password-file = (format!("{ETC}/{PROXY_USER}.password"))
            },
        };
        if role == Role::Proxy && self.has_plain_clients() {
            table.remove("ca-file");
        }
        for (key, name) in [("machine", &host.machine), ("rack", &host.rack)] {
            let name = name.clone().filter(|_| role == Role::Node);
            table.extend(name.map(|it| (key.into(), it.into())));
        }
        if let Some(addr) = self.metrics_addr(host, role) {
            table.insert("metrics-addr".into(), addr.into());
            table.insert("public-metrics".into(), Value::Boolean(true));
        }
        table
    }

    fn has_plain_clients(&self) -> bool {
        let setting = |host| self.get(host, Role::Node, "plain-clients");
        self.with(Role::Node)
            .all(|host| setting(host) == Some(true.into()))
    }

    fn with(&self, role: Role) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(move |host| host.has(role))
    }

    fn members(&self) -> Vec<String> {
        let ports = &self.description.ports;
        let member = |host: &Host| {
            let (peer, client) = (addr(host, ports.store_peer), addr(host, ports.store_client));
            format!("{}={peer},{client}", host.name)
        };
        self.with(Role::StoreMember).map(member).collect()
    }

    fn control_racks(&self) -> Vec<String> {
        let hosts = self.hosts.iter();
        let control = hosts.filter(|it| it.has(Role::Coordinator) || it.has(Role::StoreMember));
        let rack = |host: &Host| Some(format!("{}={}", host.ip, host.rack.as_ref()?));
        control.filter_map(rack).collect()
    }

    /// A few nodes from all over the racks.
    fn seeds(&self) -> Vec<String> {
        let mut nodes: Vec<&Host> = self.with(Role::Node).collect();
        nodes.sort_by_key(|host| &host.rack);
        let seeds = nodes.iter().step_by(nodes.len().div_ceil(PROXY_SEEDS));
        seeds
            .map(|host| addr(host, self.description.ports.client))
            .collect()
    }
}

fn addr(host: &Host, port: u16) -> String {
    Addr::new(host.ip, port).to_string()
}
