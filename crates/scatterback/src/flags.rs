//! Values and flags that several commands share.

use crate::config::PASSWORD_ENV;
use crate::{expiry, local, users};
use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum};
use jiff::SpanRelativeTo;
use jiff::fmt::friendly::SpanParser;
use scatterback_client::{Login, Options, Tls};
use scatterback_commands::sizes;
use scatterback_names::{Host, first_addresses};
use scatterback_protocol::segment::SEGMENT_BYTES_MAX;
use scatterback_protocol::{Addr, FeatureLevel, FeatureLevels};
use scatterback_runtime::admin::Admin;
use scatterback_runtime::tls::PeerTls;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use sizes::rate;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Synced it to disk
    Disk,
    /// Handed it to their kernels. A power cut can then lose the newest writes
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Choice {
    Auto,
    On,
    Off,
}

/// Which cluster an operator's tool talks to.
#[derive(Args)]
pub struct Target {
    /// The coordinators' peer addresses, for a cluster that `local up` did not start
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    coordinators: Vec<Host>,
    /// An operator's folder from `scatterback certs`, if the cluster has TLS
    #[arg(long, value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// The folder of a cluster that `local up` started [default: scatterback-data]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// How a proxy or a benchmark gets into the client ports of a running cluster.
#[derive(Args, Clone)]
pub struct ClientAccess {
    /// Join only the cluster whose coordinators have this --cluster-name. Without it, every address
    /// of --cluster must be that of a node, dead or alive
    #[arg(long, value_name = "NAME", requires = "cluster", value_parser = cluster_name)]
    cluster_name: Option<String>,
    /// Use TLS with --cluster, and trust this authority, such as its client-ca.pem
    #[arg(long, value_name = "FILE", requires = "cluster")]
    ca_file: Option<PathBuf>,
    /// Authenticate to --cluster as this user
    #[arg(long, requires = "cluster")]
    user: Option<String>,
    /// A file that holds the password of --user [default: the variable SCATTERBACK_PASSWORD]
    #[arg(long, value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
}

impl ClientAccess {
    pub fn files(&self) -> Vec<PathBuf> {
        self.ca_file
            .iter()
            .chain(&self.password_file)
            .cloned()
            .collect()
    }

    pub fn options(&self) -> anyhow::Result<Options> {
        let mut options = Options {
            cluster_name: self.cluster_name.clone(),
            ..Options::default()
        };
        if let Some(path) = &self.ca_file {
            let pem = scatterback_runtime::tls::read_text(path)?;
            options.tls = Some(Tls::trusting(&pem)?);
        }
        if let Some(user) = self.user.clone() {
            let password = match &self.password_file {
                Some(path) => users::read_password(path)?,
                None => std::env::var_os(PASSWORD_ENV)
                    .with_context(|| format!("give --password-file, or set {PASSWORD_ENV}"))?
                    .into_encoded_bytes(),
            };
            options.login = Some(Login { user, password });
        }
        Ok(options)
    }
}

impl Target {
    pub fn admin(&self) -> anyhow::Result<Admin> {
        if self.dir.is_none() && !self.coordinators.is_empty() {
            self.tls_dir
                .as_deref()
                .inspect(|dir| expiry::warn_if_near(dir));
            let tls = self.tls_dir.as_deref().map(PeerTls::load).transpose()?;
            let admin = Admin::new(some_addresses(&self.coordinators)?).with_tls(tls);
            admin.survey().map_err(anyhow::Error::msg)?;
            return Ok(admin);
        }
        let dir = self.dir.as_deref().unwrap_or(local::DEFAULT_DIR.as_ref());
        let processes =
            local::read_processes(dir).context("name a cluster with --dir or --coordinators")?;
        // Another local cluster may have taken the addresses of one that is stopped.
        anyhow::ensure!(
            !local::find_running(&processes)?.is_empty(),
            "no active coordinator answers (the cluster in {} is stopped)",
            dir.display()
        );
        let admin = local::admin(dir, &processes)?;
        admin.survey().map_err(anyhow::Error::msg)?;
        Ok(admin)
    }
}

/// Refuses an open port beyond loopback, unless that was asked for. `guard` is the flag that would
/// close it.
pub fn check_exposure(listen: Addr, is_allowed: bool, guard: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        is_allowed || listen.ip().is_loopback(),
        "listening on {listen} lets in anyone on that network: give {guard}, or else --allow-unauthenticated"
    );
    Ok(())
}

/// For an address of this process, which is looked up only once.
pub fn address(text: &str) -> Result<Addr, String> {
    own_address(text.parse()?)
}

/// A container's name can take some seconds to get its address.
pub fn own_address(host: Host) -> Result<Addr, String> {
    if first_addresses(&[host]).is_empty() {
        eprintln!("waiting for {host} to get an address");
    }
    host.await_address(Duration::from_secs(60))
}

/// For a tool, which goes on if any of them has an address.
pub fn some_addresses(hosts: &[Host]) -> anyhow::Result<Vec<Addr>> {
    let found = first_addresses(hosts);
    anyhow::ensure!(!found.is_empty(), "none of {hosts:?} has an address");
    Ok(found)
}

/// Fails unless the operator types this word, or has given `--yes`.
pub fn demand_word(is_given: bool, word: &str) -> anyhow::Result<()> {
    if !is_given {
        print!("Type \"{word}\" to go on: ");
        std::io::Write::flush(&mut std::io::stdout())?;
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        anyhow::ensure!(answer.trim() == word, "not confirmed, so nothing was done");
    }
    Ok(())
}

pub fn on_or_off() -> impl TypedValueParser<Value = bool> {
    PossibleValuesParser::new(["on", "off"]).map(|word| word == "on")
}

pub fn cluster_name(text: &str) -> Result<String, &'static str> {
    let is_fit = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    ((1..=255).contains(&text.len()) && text.chars().all(is_fit))
        .then(|| text.into())
        .ok_or("a name has from 1 to 255 letters, digits, dots, - and _")
}

pub fn size(text: &str) -> Result<u64, String> {
    sizes::size(text, 4 << 10..=sizes::BYTES_MAX)
}

pub fn segment_size(text: &str) -> Result<u64, String> {
    sizes::size(text, 4 << 10..=SEGMENT_BYTES_MAX as u64)
}

/// A node writes 2 MB before it serves, which takes 20 s at the least rate.
pub fn disk_rate(text: &str) -> Result<u64, String> {
    sizes::rate_from(text, 100_000)
}

pub fn job_memory(text: &str) -> Result<u64, String> {
    sizes::size(text, 16 << 20..=1 << 40)
}

pub fn buffer_memory(text: &str) -> Result<u64, String> {
    sizes::size(text, 1 << 20..=sizes::BYTES_MAX)
}

/// A shell expands `~` and variables only in some places, and a file of settings has no shell.
pub fn check_path(path: &Path) -> Result<(), String> {
    match path.as_os_str().as_encoded_bytes() {
        [sign @ (b'~' | b'$'), ..] => Err(format!(
            "the {} in {} would be taken as it stands: write the whole path",
            *sign as char,
            path.display()
        )),
        _ => Ok(()),
    }
}

/// A length of time. Months and years have no fixed length, and `10M` is more likely a slip for `10m`.
pub fn time(text: &str) -> Result<Duration, String> {
    let text = match text.trim() {
        "0" => "0s",
        text => text,
    };
    if (text.as_bytes().windows(2)).any(|it| it[0].is_ascii_digit() && it[1] == b',') {
        return Err("a comma in a number can be read in two ways: write 1500ms or 1.5s".into());
    }
    (SpanParser::new().parse_span(text))
        .and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()))
        .and_then(Duration::try_from)
        .map_err(|_| "expected a time such as 350ms, 1.5s, 10m, 2h 30m or 7d".into())
}

pub fn disk_seek(text: &str) -> anyhow::Result<Duration> {
    let seek = time(text).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(
        seek <= Duration::from_millis(100),
        "it must be at most 100ms"
    );
    Ok(seek)
}

pub fn failure_timeout(text: &str) -> Result<Duration, String> {
    let fits = |timeout: &Duration| {
        (Duration::from_millis(40)..=Duration::from_secs(600)).contains(timeout)
    };
    let timeout = time(text).ok().filter(fits);
    timeout.ok_or_else(|| "expected a time from 40ms to 10m, such as 350ms".into())
}

/// An alias, since clap would take a plain `Option` for a flag without a default.
pub type TimeOrNever = Option<Duration>;

pub fn time_or_never(text: &str) -> Result<TimeOrNever, String> {
    let time = (text != "never").then(|| time(text));
    (time.transpose()).map_err(|_| "expected a time such as 24h, or never".into())
}

pub fn feature_level(text: &str) -> Result<FeatureLevel, String> {
    let ours = FeatureLevels::OF_THIS_BUILD;
    let level = text.parse().ok().map(FeatureLevel);
    level
        .filter(|&level| ours.contains(level))
        .ok_or_else(|| format!("this build supports {ours}"))
}

/// A master needs room for a head, for the cleaner, and for something to keep.
pub fn check_memory(memory_bytes: u64, segment_bytes: u64) -> anyhow::Result<()> {
    const SEGMENTS_MIN: u64 = 8;
    let needed = ByteSize(SEGMENTS_MIN * segment_bytes);
    anyhow::ensure!(
        memory_bytes >= needed.0,
        "--memory must hold {SEGMENTS_MIN} segments, but is {}: raise it to {needed}, or lower --segment-size",
        ByteSize(memory_bytes)
    );
    Ok(())
}

/// The word by which a flag's value is given.
pub fn word(value: &impl ValueEnum) -> String {
    value
        .to_possible_value()
        .map(|value| value.get_name().into())
        .unwrap_or_default()
}
