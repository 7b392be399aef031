//! `scatterback certs`: a cluster's authorities, and a folder of certificates for each machine and
//! role.
//!
//! ```text
//! DIR/authority/          signs everything, and so stays off the servers
//! DIR/client-ca.pem       for applications
//! DIR/node-HOST/          peer port, and client port     DIR/store-HOST/      etcd
//! DIR/coordinator-HOST/   peer port, etcd, and web page  DIR/operator-NAME/   questions and orders to coordinators
//! ```

use crate::private::{make_folder, write_private};
use anyhow::{Context, Result, ensure};
use clap::Args;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use scatterback_runtime::tls::{MEMBER_DOMAIN, Realm};
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFE: Duration = DAY.saturating_mul(30 * 365);
pub const DEFAULT_DAYS: u32 = 5 * 365;

#[derive(Args)]
pub struct Flags {
    /// The folder for the certificates. The first run makes the cluster's certificate authorities
    /// there, and later runs use them
    dir: PathBuf,
    /// The nodes' machines, by the addresses at which clients reach them
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    nodes: Vec<String>,
    /// The coordinators' machines, by the names at which browsers reach their web page
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    coordinators: Vec<String>,
    /// The machines of etcd's members, by the addresses at which they listen
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    stores: Vec<String>,
    /// People or jobs that run `status` and the other tools
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    operators: Vec<String>,
    /// More names or addresses by which these nodes or members are called, such as one that all
    /// share
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    also_named: Vec<String>,
    /// For how many days the certificates are valid. To renew one, remove its folder and ask for it
    /// again
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u32).range(1..=20 * 365))]
    days: u32,
}

#[derive(Clone, Copy)]
pub enum Holder {
    Node,
    Coordinator,
    Store,
    Operator,
}

pub struct Authorities {
    pub dir: PathBuf,
    lifetime: Duration,
}

pub fn run(flags: &Flags) -> Result<()> {
    let authorities = Authorities::open(&flags.dir, flags.days)?;
    let wanted = [
        (Holder::Node, &flags.nodes),
        (Holder::Coordinator, &flags.coordinators),
        (Holder::Store, &flags.stores),
        (Holder::Operator, &flags.operators),
    ];
    for (holder, names) in wanted {
        for name in names {
            let is_new = authorities.issue(holder, name, &flags.also_named)?;
            println!(
                "{} {}",
                if is_new { "Made" } else { "Kept" },
                holder.folder(&flags.dir, name).display()
            );
        }
    }
    if wanted.iter().all(|(_, names)| names.is_empty()) {
        println!(
            "No certificate was asked for: see --nodes, --coordinators, --stores and --operators."
        );
    } else {
        println!("\nCopy each folder to its machine, and name it there with --tls-dir.");
    }
    println!(
        "Applications need only {}.",
        Realm::Client.authority(&flags.dir).display()
    );
    println!(
        "Keep {} safe, and off the servers.",
        flags.dir.join("authority").display()
    );
    Ok(())
}

impl Holder {
    pub fn folder(self, dir: &Path, name: &str) -> PathBuf {
        dir.join(self.title(name))
    }

    pub fn title(self, name: &str) -> String {
        match self {
            Holder::Node => format!("node-{name}"),
            Holder::Coordinator => format!("coordinator-{name}"),
            Holder::Store => format!("store-{name}"),
            Holder::Operator => format!("operator-{name}"),
        }
    }

    /// Its certificates, each with the names under which it may listen. One without names can only
    /// call.
    fn needs(
        self,
        names: impl FnOnce() -> Result<Vec<String>>,
    ) -> Result<Vec<(Realm, Vec<String>)>> {
        let member = (Realm::Peer, vec![format!("*.{MEMBER_DOMAIN}")]);
        Ok(match self {
            Holder::Node => vec![member, (Realm::Client, names()?)],
            Holder::Coordinator => vec![
                member,
                (Realm::Store, Vec::new()),
                (Realm::Client, names()?),
            ],
            // etcd wants a member's certificate to name the address that it calls from.
            Holder::Store => vec![(
                Realm::Store,
                [names()?, vec![Ipv4Addr::LOCALHOST.to_string()]].concat(),
            )],
            Holder::Operator => vec![(Realm::Peer, Vec::new())],
        })
    }
}

impl Authorities {
    /// Makes them, if `dir` has none.
    pub fn open(dir: &Path, days: u32) -> Result<Authorities> {
        let authorities = Authorities {
            dir: dir.into(),
            lifetime: DAY * days,
        };
        let is_used = Realm::Client.authority(dir).exists();
        ensure!(
            !is_used || authorities.home().exists(),
            "put {} back first",
            authorities.home().display()
        );
        make_folder(&authorities.home(), |draft| {
            Realm::ALL.into_iter().try_for_each(|realm| {
                let key = new_key(realm)?;
                write_private(
                    &realm.authority(draft),
                    authority(realm, &key)?.self_signed(&key)?.pem(),
                )?;
                write_private(&realm.key(draft), key.serialize_pem())
            })
        })?;
        if !is_used {
            std::fs::write(
                Realm::Client.authority(dir),
                read(&Realm::Client.authority(&authorities.home()))?,
            )?;
        }
        Ok(authorities)
    }

    /// Returns false if it has its folder already.
    pub fn issue(&self, holder: Holder, name: &str, also_named: &[String]) -> Result<bool> {
        let is_new = !holder.folder(&self.dir, name).exists();
        self.issue_for(holder, name, || Ok([&names_of(name)?, also_named].concat()))?;
        Ok(is_new)
    }

    pub fn certificate(&self, realm: Realm) -> Result<String> {
        read(&realm.authority(&self.home()))
    }

    /// Returns its folder. Unless that is there already, it is made for a host with these `names`.
    pub fn issue_for(
        &self,
        holder: Holder,
        name: &str,
        names: impl FnOnce() -> Result<Vec<String>>,
    ) -> Result<PathBuf> {
        let is_fit =
            |character: char| character.is_ascii_alphanumeric() || "-_.:@".contains(character);
        ensure!(
            !name.is_empty() && name.chars().all(is_fit),
            "'{name}' is not a host or a name"
        );
        let folder = holder.folder(&self.dir, name);
        make_folder(&folder, |draft| {
            let needs = holder.needs(names)?;
            needs
                .into_iter()
                .try_for_each(|(realm, names)| self.sign(realm, &holder.title(name), names, draft))
        })?;
        Ok(folder)
    }

    /// A list that revokes these serial numbers, in DER. Its dates are fixed, so that it changes only with them.
    pub fn revoke(&self, realm: Realm, serials: &[Vec<u8>]) -> Result<Vec<u8>> {
        let since = rcgen::date_time_ymd(2000, 1, 1);
        let entry = |serial: &Vec<u8>| rcgen::RevokedCertParams {
            serial_number: serial.clone().into(),
            revocation_time: since,
            reason_code: None,
            invalidity_date: None,
        };
        let list = rcgen::CertificateRevocationListParams {
            this_update: since,
            next_update: rcgen::date_time_ymd(2200, 1, 1),
            crl_number: (1 + serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: rcgen::KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.issuer(realm)?)?.der().to_vec())
    }

    fn issuer(&self, realm: Realm) -> Result<Issuer<'static, KeyPair>> {
        let signer = KeyPair::from_pem(&read(&realm.key(&self.home()))?)?;
        Ok(Issuer::new(authority(realm, &signer)?, signer))
    }

    fn sign(&self, realm: Realm, title: &str, names: Vec<String>, folder: &Path) -> Result<()> {
        let issuer = self.issuer(realm)?;
        let uses = match realm {
            Realm::Client => vec![ServerAuth],
            _ if names.is_empty() => vec![ClientAuth],
            _ => vec![ServerAuth, ClientAuth],
        };
        let (mut params, key) = (describe(title, names, self.lifetime)?, new_key(realm)?);
        (params.key_usages, params.extended_key_usages) =
            (vec![KeyUsagePurpose::DigitalSignature], uses);
        params.use_authority_key_identifier_extension = true;
        write_private(
            &realm.certificate(folder),
            params.signed_by(&key, &issuer)?.pem(),
        )?;
        write_private(&realm.key(folder), key.serialize_pem())?;
        write_private(
            &realm.authority(folder),
            read(&realm.authority(&self.home()))?,
        )
    }

    fn home(&self) -> PathBuf {
        self.dir.join("authority")
    }
}

/// Ed25519 makes a handshake between peers three times as cheap. Not every client library knows it.
fn new_key(realm: Realm) -> Result<KeyPair> {
    let kind = if realm == Realm::Peer {
        &rcgen::PKCS_ED25519
    } else {
        &rcgen::PKCS_ECDSA_P256_SHA256
    };
    Ok(KeyPair::generate_for(kind)?)
}

/// Its name follows from its key, so that no two clusters' are alike and no certificate need be
/// parsed.
fn authority(realm: Realm, key: &KeyPair) -> Result<CertificateParams> {
    let mark: String = hex::encode(key.public_key_raw())
        .chars()
        .rev()
        .take(12)
        .collect();
    let mut params = describe(
        &format!("Scatterback {} authority {mark}", realm.name()),
        Vec::new(),
        AUTHORITY_LIFE,
    )?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn describe(title: &str, names: Vec<String>, lifetime: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, title);
    let now = rcgen::date_time_ymd(1970, 1, 1) + SystemTime::now().duration_since(UNIX_EPOCH)?;
    // A machine's clock may be behind this one's.
    (params.not_before, params.not_after) = (now - DAY, now + lifetime);
    Ok(params)
}

/// The map names nodes by address, and most stock clients check that.
fn names_of(host: &str) -> Result<Vec<String>> {
    if host.parse::<IpAddr>().is_ok() {
        return Ok(vec![host.into()]);
    }
    let found = (host, 0).to_socket_addrs().inspect_err(|_| {
        println!(
            "{host} has no address here, so only those who call it by that name will accept it."
        )
    });
    Ok(found
        .into_iter()
        .flatten()
        .map(|addr| addr.ip().to_string())
        .chain([host.into()])
        .collect())
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
