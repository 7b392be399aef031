//! Values and flags that several commands share.

use crate::local;
use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum};
use scatterback_protocol::Addr;
use scatterback_protocol::segment::SEGMENT_BYTES_MAX;
use scatterback_runtime::admin::Admin;
use serde::{Deserialize, Serialize};
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// A write is confirmed once three backups have synced it
    Disk,
    /// Once three backups have handed it to their kernels
    Memory,
}

/// Which cluster an operator's tool talks to.
#[derive(Args)]
pub struct Target {
    /// The coordinators of a real cluster
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = address)]
    #[arg(env = "SCATTERBACK_COORDINATORS")]
    coordinators: Vec<Addr>,
    /// The folder of a cluster that `local up` started [default: scatterback-data]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Target {
    pub fn admin(&self) -> anyhow::Result<Admin> {
        if self.dir.is_none() && !self.coordinators.is_empty() {
            return Ok(Admin::new(self.coordinators.clone()));
        }
        let processes = local::read_processes(self.dir.as_deref().unwrap_or(local::DEFAULT_DIR.as_ref()));
        Ok(local::admin(&processes.context("name a cluster with --dir or --coordinators")?))
    }
}

/// A name is looked up once, here. IPv4 comes first, so that `localhost` means the same to everyone.
pub fn address(text: &str) -> Result<Addr, String> {
    let found = text.to_socket_addrs().map_err(|error| format!("expected HOST:PORT ({error})"))?;
    found.min_by_key(|addr| (addr.is_ipv6(), *addr)).ok_or_else(|| "that host has no address".into())
}

pub fn on_or_off() -> impl TypedValueParser<Value = bool> {
    PossibleValuesParser::new(["on", "off"]).map(|word| word == "on")
}

pub fn size(text: &str) -> Result<u64, String> {
    text.parse().map(|ByteSize(bytes)| bytes).map_err(|_| "expected a size, such as 256MiB or 100MB".into())
}

pub fn segment_size(text: &str) -> Result<u64, String> {
    let fits = |bytes: &u64| (4 << 10..=SEGMENT_BYTES_MAX as u64).contains(bytes);
    Some(size(text)?).filter(fits).ok_or_else(|| "a segment has from 4KiB to 16MiB".into())
}

pub fn failure_timeout(text: &str) -> Result<Duration, String> {
    let fits = |timeout: &Duration| (Duration::from_millis(40)..=Duration::from_secs(600)).contains(timeout);
    let timeout = humantime::parse_duration(text).ok().filter(fits);
    timeout.ok_or_else(|| "expected a time from 40ms to 10m, such as 400ms".into())
}

/// A master needs room for a head, for the cleaner, and for something to keep.
pub fn check_memory(memory_bytes: u64, segment_bytes: u64) -> anyhow::Result<()> {
    const SEGMENTS_MIN: u64 = 8;
    let needed = ByteSize(SEGMENTS_MIN * segment_bytes);
    anyhow::ensure!(
        memory_bytes >= needed.0,
        "--memory must hold {SEGMENTS_MIN} segments: raise it to {needed}, or lower --segment-size"
    );
    Ok(())
}

/// The word by which a flag's value is given.
pub fn word(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
}
