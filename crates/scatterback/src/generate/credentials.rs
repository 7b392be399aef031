//! The cluster's name, certificates and passwords. They are made once, and kept from run to run.

use super::description::{Description, Host, Role};
use super::register::{self, Register};
use super::settings::PROXY_USER;
use super::tree::Tree;
use crate::certs::{Authorities, DEFAULT_DAYS, Holder};
use crate::private::{make_private_dir, write_private};
use crate::{flags, users};
use anyhow::{Context, Result, ensure};
use scatterback_commands::Role as UserRole;
use scatterback_runtime::tls::{Realm, read_text};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

pub struct Credentials {
    /// The first of these signs.
    authorities: Vec<Authorities>,
    passwords: PathBuf,
    users_file: String,
    register: Register,
    /// All that are to have certificates.
    holders: BTreeSet<String>,
    /// The list of revoked certificates for each realm that has one.
    revocations: Vec<(Realm, Vec<u8>)>,
    /// The holders that have left the description since the last run.
    pub newly_revoked: BTreeSet<String>,
}

/// It is drawn, since two descriptions are often copies of one. Under a second name, the cluster's proxies and
/// clients would refuse it, so a lost one is never drawn again.
pub fn cluster_name(home: &Path) -> Result<String> {
    let path = home.join("cluster-name");
    if !path.exists() {
        ensure!(
            !home.join(register::FILE).exists(),
            "{} is missing, although this cluster's files have been made before. Put the cluster-name from a \
             coordinator's scatterback.toml into it, or another name if you mean to rename the cluster",
            path.display()
        );
        let name = format!("{:016x}", getrandom::u64()?);
        write_private(&path, format!("{name}\n"))?;
        println!(
            "Drew the name {name} for the cluster. Keep {}.",
            path.display()
        );
    }
    let text = read_text(&path)?;
    let name = flags::cluster_name(String::from_utf8_lossy(&text).trim());
    (name.map_err(anyhow::Error::msg)).with_context(|| format!("in {}", path.display()))
}

impl Credentials {
    /// Makes the authorities and the passwords that are missing.
    pub fn open(home: &Path, description: &Description, hosts: &[Host]) -> Result<Credentials> {
        let signing = description.certificates.clone().unwrap_or("tls".into());
        let folders = [signing].into_iter().chain(description.also_trust.clone());
        let authorities = folders.map(|dir| {
            flags::check_path(&dir).map_err(anyhow::Error::msg)?;
            Authorities::open(&home.join(dir), DEFAULT_DAYS)
        });
        let mut roles = description.users.clone();
        let earlier = roles.insert(PROXY_USER.into(), UserRole::ReadOnly.name().into());
        ensure!(
            earlier.is_none(),
            "the user {PROXY_USER} is the proxies' own"
        );
        let passwords = home.join("passwords");
        make_private_dir(&passwords)?;
        let entry = |(name, role): (&String, &String)| {
            users::entry_for(name, role, &passwords).with_context(|| format!("the user {name}"))
        };
        let authorities = authorities.collect::<Result<Vec<_>>>()?;
        let of_host = |host: &Host| {
            Vec::from_iter(
                host.roles
                    .iter()
                    .filter_map(|&it| Some(holder(it)?.title(&title(host)))),
            )
        };
        let operators = description
            .operators
            .iter()
            .map(|it| Holder::Operator.title(it));
        let holders = hosts.iter().flat_map(of_host).chain(operators).collect();
        let mut register = Register::open(home)?;
        (authorities.iter()).try_for_each(|it| register.take_stock(it, &holders))?;
        let (newly_revoked, serials) = (register.keep_only(&holders), register.revoked()?);
        let list = |&realm| Ok((realm, authorities[0].revoke(realm, &serials)?));
        Ok(Credentials {
            revocations: register::REALMS.iter().map(list).collect::<Result<_>>()?,
            register,
            holders,
            newly_revoked,
            users_file: roles
                .iter()
                .map(entry)
                .collect::<Result<Vec<_>>>()?
                .join("\n"),
            authorities,
            passwords,
        })
    }

    /// Records which certificates have been made and revoked. A run that fails before this revokes nothing.
    pub fn save(&mut self) -> Result<()> {
        self.register
            .take_stock(&self.authorities[0], &self.holders)?;
        self.register.save()
    }

    /// Every authority of this realm that is to be trusted.
    pub fn trusted(&self, realm: Realm) -> Result<String> {
        self.authorities
            .iter()
            .map(|it| it.certificate(realm))
            .collect()
    }

    pub fn write_for_host(&self, host: &Host, etc: &Tree) -> Result<()> {
        if host.has(Role::Node) || host.has(Role::Coordinator) {
            etc.write("users.toml", &self.users_file)?;
        }
        host.roles
            .iter()
            .try_for_each(|&role| self.write_for_role(host, role, etc))
    }

    fn write_for_role(&self, host: &Host, role: Role, etc: &Tree) -> Result<()> {
        let Some(holder) = holder(role) else {
            let password = std::fs::read(self.passwords.join(PROXY_USER))?;
            etc.write(format!("{PROXY_USER}.password"), password)?;
            return etc.write("client-ca.pem", self.trusted(Realm::Client)?);
        };
        let mut names = vec![host.ip.to_string(), host.name.clone()];
        names.dedup();
        self.write(holder, &title(host), names, &etc.folder(role.short())?)
    }

    pub fn write(&self, holder: Holder, title: &str, names: Vec<String>, to: &Tree) -> Result<()> {
        let from = self.authorities[0].issue_for(holder, title, || Ok(names))?;
        for realm in Realm::ALL
            .into_iter()
            .filter(|realm| realm.key(&from).exists())
        {
            let here = Path::new("");
            to.write(realm.key(here), std::fs::read(realm.key(&from))?)?;
            to.write(
                realm.certificate(here),
                std::fs::read(realm.certificate(&from))?,
            )?;
            to.write(realm.authority(here), self.trusted(realm)?)?;
            if let Some((_, list)) = self.revocations.iter().find(|it| it.0 == realm) {
                to.write(realm.revocations(here), list)?;
            }
        }
        Ok(())
    }
}

/// A proxy has no certificate.
fn holder(role: Role) -> Option<Holder> {
    match role {
        Role::Node => Some(Holder::Node),
        Role::Coordinator => Some(Holder::Coordinator),
        Role::StoreMember => Some(Holder::Store),
        Role::Proxy => None,
    }
}

/// A host that moves to another address gets new certificates.
fn title(host: &Host) -> String {
    format!("{}@{}", host.name, host.ip)
}
