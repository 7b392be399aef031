//! Every certificate that the cluster has had, so that those of a host or an operator that has left the
//! description can be revoked, even if they have been renewed since.

use crate::certs::Authorities;
use crate::private::write_private;
use anyhow::{Context, Result};
use scatterback_runtime::tls::{Realm, read_certificates, serial_number};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

pub const FILE: &str = "certificates.toml";

/// Clients do not ask whether a certificate is revoked.
pub const REALMS: [Realm; 2] = [Realm::Peer, Realm::Store];

pub struct Register {
    path: PathBuf,
    /// By serial number, in hex.
    entries: BTreeMap<String, Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Entry {
    holder: String,
    is_revoked: bool,
}

impl Register {
    pub fn open(home: &Path) -> Result<Register> {
        let path = home.join(FILE);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        let entries = (path.exists().then(read).transpose())
            .with_context(|| format!("in {}", path.display()))?
            .unwrap_or_default();
        Ok(Register { path, entries })
    }

    /// Enters the certificates in these authorities' folder. A holder that is `wanted` again after its own were
    /// revoked loses them, and so gets new ones.
    pub fn take_stock(
        &mut self,
        authorities: &Authorities,
        wanted: &BTreeSet<String>,
    ) -> Result<()> {
        for folder in fs::read_dir(&authorities.dir)? {
            let folder = folder?;
            let (holder, folder) = (
                folder.file_name().to_string_lossy().into_owned(),
                folder.path(),
            );
            // A host's folder without an address is from `scatterback certs`, for a process that is set up by hand.
            if !holder.contains('@') && !holder.starts_with("operator-") {
                continue;
            }
            let mut is_revoked = false;
            for path in REALMS
                .map(|it| it.certificate(&folder))
                .iter()
                .filter(|it| it.exists())
            {
                let serial = serial_number(&read_certificates(path)?[0]);
                let serial = serial.with_context(|| format!("cannot read {}", path.display()))?;
                let new = Entry {
                    holder: holder.clone(),
                    is_revoked: false,
                };
                is_revoked |= self
                    .entries
                    .entry(hex::encode(serial))
                    .or_insert(new)
                    .is_revoked;
            }
            if is_revoked && wanted.contains(&holder) {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(())
    }

    /// Revokes the certificates of all other holders, for good. Returns those holders that had valid ones.
    pub fn keep_only(&mut self, wanted: &BTreeSet<String>) -> BTreeSet<String> {
        let mut revoked = BTreeSet::new();
        for entry in self.entries.values_mut() {
            if !entry.is_revoked && !wanted.contains(&entry.holder) {
                entry.is_revoked = true;
                revoked.insert(entry.holder.clone());
            }
        }
        revoked
    }

    pub fn revoked(&self) -> Result<Vec<Vec<u8>>> {
        let revoked = self.entries.iter().filter(|(_, it)| it.is_revoked);
        let serials = revoked.map(|(serial, _)| hex::decode(serial));
        (serials.collect::<Result<_, _>>()).with_context(|| format!("in {}", self.path.display()))
    }

    pub fn save(&self) -> Result<()> {
        write_private(&self.path, toml::to_string(&self.entries)?)
    }
}
