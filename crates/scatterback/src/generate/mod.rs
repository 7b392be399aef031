//! `scatterback generate`: every machine's settings, certificates and units, from one file.
//!
//! ```text
//! cluster.toml                  the description, beside which the rest is put
//! tls/ passwords/ cluster-name  made once, and kept
//! certificates.toml             every certificate so far, and whether it is revoked
//! generated/hosts/HOST/         what that host gets, and the script that installs it
//! generated/lists/              the hosts of each role and of each rack, one a line
//! generated/operators/NAME/     the certificate and the settings for `status` and the other tools
//! generated/fleet               a script that acts on many hosts through ssh
//! ```

mod credentials;
mod description;
mod ranges;
mod register;
mod settings;
mod tree;

use crate::certs::Holder;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use credentials::Credentials;
use description::{Description, Host, Role};
use scatterback_runtime::tls::Realm;
use settings::{ETC, STATE, Settings};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use toml::{Table, toml};
use tree::Tree;

const OUTPUT: &str = "generated";
const HEADER: &str =
    "# Made by `scatterback generate`. Change the cluster's description, and not this file.\n\n";

#[derive(Args)]
pub struct Flags {
    /// The cluster's description, as in deploy/cluster.toml. The generated files are put in the
    /// same folder
    file: PathBuf,
}

/// Says what is wrong with this command's settings in this file.
pub type Check<'a> = &'a dyn Fn(&str, &Path) -> Result<()>;

struct Generator<'a> {
    settings: Settings<'a>,
    credentials: Credentials,
    check: Check<'a>,
    /// Where the files will be once they are whole.
    output: PathBuf,
}

pub fn run(flags: &Flags, check: Check) -> Result<()> {
    let read = || {
        let description: Description = toml::from_str(&std::fs::read_to_string(&flags.file)?)?;
        anyhow::Ok((description.hosts()?, description))
    };
    let (hosts, description) = read().with_context(|| format!("in {}", flags.file.display()))?;
    let file = std::path::absolute(&flags.file)?;
    let home = file.parent().expect("it is a file");
    let mut generator = Generator {
        credentials: Credentials::open(home, &description, &hosts)?,
        settings: Settings {
            description: &description,
            hosts: &hosts,
            cluster_name: credentials::cluster_name(home)?,
        },
        check,
        output: home.join(OUTPUT),
    };
    // A mistake leaves the earlier files as they were.
    let draft = tempfile::TempDir::with_prefix_in(format!("{OUTPUT}.new"), home)?;
    generator.write_all(&Tree(draft.path().into()))?;
    generator.credentials.save()?;
    if generator.output.join("hosts").exists() {
        std::fs::remove_dir_all(&generator.output)?;
    }
    let renamed = std::fs::rename(draft.path(), &generator.output);
    renamed.with_context(|| format!("cannot make {}", generator.output.display()))?;

    let count = |role: Role| {
        format!(
            "{} {}",
            hosts.iter().filter(|it| it.has(role)).count(),
            role.plural()
        )
    };
    println!(
        "Made the files of {} hosts: {}.",
        hosts.len(),
        Role::ALL.map(count).join(", ")
    );
    for holder in &generator.credentials.newly_revoked {
        println!("Revoked the certificates of {holder}, which is no longer in the description.");
    }
    let is_unplaced = |host: &Host| {
        let lacks = |key| generator.settings.get(host, Role::Node, key).is_none();
        host.has(Role::Node) && lacks("machine") && lacks("rack")
    };
    if hosts.iter().any(is_unplaced) {
        println!(
            "The nodes need bare metal. For virtual machines, give [machines], [racks] or separate-machines = true."
        );
    }
    println!(
        "`{} push all` installs them.",
        generator.output.join("fleet").display()
    );
    Ok(())
}

impl Generator<'_> {
    fn write_all(&self, top: &Tree) -> Result<()> {
        let names = self.settings.cluster_names();
        ensure!(
            names.len() == 1,
            "all coordinators and proxies need one cluster-name, but have {names:?}: set it under [settings]"
        );
        for host in self.settings.hosts {
            let folder = top.folder(format!("hosts/{}", host.name))?;
            let written = self.write_host(host, &folder);
            written.with_context(|| format!("for {}", host.name))?;
        }
        for name in &self.settings.description.operators {
            self.write_operator(name, top)?;
        }
        self.write_lists(&top.folder("lists")?)?;
        self.write_targets(top)?;
        top.write("client-ca.pem", self.credentials.trusted(Realm::Client)?)?;
        top.write_script("fleet", include_str!("../../../../deploy/fleet"))
    }

    fn write_host(&self, host: &Host, folder: &Tree) -> Result<()> {
        if let Some(table) = self.settings.unknown_table(host) {
            bail!(
                "unknown table {table}: the tables are node, coordinator, store-member and proxy"
            );
        }
        let folder_of = |role| {
            let dir = self.settings.get(host, role, "data-dir")?;
            Some(PathBuf::from(dir.as_str()?)).filter(|_| host.has(role))
        };
        let [node, coordinator, store] =
            [Role::Node, Role::Coordinator, Role::StoreMember].map(folder_of);
        // The store's user is given all that is in its folder.
        let is_in_store = |dir: &PathBuf| store.as_ref().is_some_and(|it| dir.starts_with(it));
        ensure!(
            (node.is_none() || node != coordinator)
                && !node.iter().chain(&coordinator).any(is_in_store),
            "two roles share a data-dir: give each its own, as in node.data-dir"
        );
        let (etc, units) = (
            folder.folder(&ETC[1..])?,
            folder.folder("etc/systemd/system")?,
        );
        let (proxy, servers) = host.roles.iter().partition(|&&role| role == Role::Proxy);
        let files: [(_, Vec<Role>); 2] = [("scatterback.toml", servers), ("proxy.toml", proxy)];
        for (name, roles) in files.into_iter().filter(|(_, roles)| !roles.is_empty()) {
            let settings = self.settings.of(host, roles.iter().copied());
            etc.write(name, format!("{HEADER}{settings}"))?;
            for role in roles {
                (self.check)(role.command(), &etc.0.join(name))?;
                units.write(
                    format!("scatterback-{}.service", role.short()),
                    unit(role, &settings)?,
                )?;
            }
        }
        self.credentials.write_for_host(host, &etc)?;
        folder.write_script("install", include_str!("../../../../deploy/install"))
    }

    fn write_operator(&self, name: &str, top: &Tree) -> Result<()> {
        ranges::check_name(name)?;
        let path = Path::new("operators").join(name);
        let folder = top.folder(&path)?;
        self.credentials
            .write(Holder::Operator, name, Vec::new(), &folder)?;
        let port = self.settings.description.ports.coordinator;
        let settings = toml! {
            coordinators = (self.settings.addrs(Role::Coordinator, port))
            tls-dir = (self.output.join(path).display().to_string())
        };
        folder.write("scatterback.toml", format!("{HEADER}{settings}"))
    }

    fn write_lists(&self, lists: &Tree) -> Result<()> {
        let write = |name: &str, is_in: &dyn Fn(&Host) -> bool| {
            let hosts = self.settings.hosts.iter().filter(|host| is_in(host));
            lists.write_lines(name, hosts.map(|host| host.name.as_str()))
        };
        write("all", &|_| true)?;
        for role in Role::ALL {
            write(role.plural(), &|host| host.has(role))?;
        }
        let nodes = self.settings.hosts.iter().filter(|it| it.has(Role::Node));
        for rack in BTreeSet::from_iter(nodes.filter_map(|host| host.rack.as_ref())) {
            let is_in = |host: &Host| host.has(Role::Node) && host.rack.as_ref() == Some(rack);
            write(&format!("rack-{}", rack.replace('/', "+")), &is_in)?;
        }
        Ok(())
    }

    /// For Prometheus's `file_sd_configs`.
    fn write_targets(&self, top: &Tree) -> Result<()> {
        let mut groups = Vec::new();
        for host in self.settings.hosts {
            groups.extend(host.roles.iter().filter_map(|&role| {
                let addr = self.settings.metrics_addr(host, role)?;
                let rack = host.rack.as_deref().unwrap_or_default();
                let labels = serde_json::json!({ "host": host.name, "rack": rack });
                Some(serde_json::json!({ "targets": [addr], "labels": labels }))
            }));
        }
        top.write(
            "prometheus-targets.json",
            serde_json::to_string_pretty(&groups)?,
        )
    }
}

/// The unit from `deploy/`, with leave to write to a data folder that is not in the usual place. It
/// then also waits for that folder's disk to be mounted.
fn unit(role: Role, settings: &Table) -> Result<String> {
    let text = match role {
        Role::StoreMember => include_str!("../../../../deploy/scatterback-store.service"),
        Role::Coordinator => include_str!("../../../../deploy/scatterback-coordinator.service"),
        Role::Node => include_str!("../../../../deploy/scatterback-node.service"),
        Role::Proxy => include_str!("../../../../deploy/scatterback-proxy.service"),
    };
    let data_dir = settings[role.command()]
        .get("data-dir")
        .or(settings.get("data-dir"));
    let is_unusual =
        |dir: &&str| role != Role::Proxy && *dir != format!("{STATE}/{}", role.short());
    let Some(dir) = data_dir.and_then(|dir| dir.as_str()).filter(is_unusual) else {
        return Ok(text.into());
    };
    ensure!(dir.starts_with('/'), "the data-dir {dir} must begin with /");
    if dir.contains(|it: char| it.is_whitespace() || "%$\"'\\".contains(it)) {
        bail!("systemd would misread the data-dir {dir}: use no spaces, quotes, \\, $ or % in it");
    }
    Ok(text
        .replace("\nUMask=", &format!("\nReadWritePaths={dir}\nUMask="))
        .replacen("\nAfter=", &format!("\nRequiresMountsFor={dir}\nAfter="), 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_role_runs_as_a_user_of_its_own() {
        for more in ["", "data-dir = '/mnt/kv'"] {
            let users = Role::ALL.map(|role| {
                let settings = format!("[{}]\n{more}", role.command()).parse().unwrap();
                let text = unit(role, &settings).unwrap();
                text.lines()
                    .find(|it| it.starts_with("User="))
                    .unwrap()
                    .to_owned()
            });
            assert_eq!(BTreeSet::from(users).len(), Role::ALL.len());
        }
    }

    #[test]
    fn a_data_folder_that_systemd_would_misread_is_refused() {
        let is_taken = |dir| {
            let settings = format!("[node]\ndata-dir = '{dir}'").parse().unwrap();
            unit(Role::Node, &settings).is_ok()
        };
        let dirs = ["/mnt/nvme-1/kv", "/mnt/fast disk", "/mnt/50%full", "kv"];
        assert_eq!(dirs.map(is_taken), [true, false, false, false]);
    }
}
