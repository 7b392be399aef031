//! The servers. A node and a coordinator are each a state machine, handed to the real driver.

mod container;
pub mod coordinator;
mod monitor;
pub mod node;
mod page;
pub mod proxy;
pub mod threads;
pub mod watcher;

use crate::flags;
use anyhow::Context;
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use scatterback_protocol::{Addr, FeatureLevel, FeatureLevels, Timing};
use scatterback_runtime::tls::PeerTls;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::Duration;

/// What nodes and coordinators have in common.
#[derive(Args)]
struct Common {
    /// This process's name. It must be unique in the cluster, and the same at every start [default:
    /// the hostname]
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Where to listen for nodes and coordinators
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    peer_addr: Addr,
    /// The address that other nodes and coordinators are told to call, if that differs from
    /// --peer-addr
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    advertise_peer_addr: Option<Addr>,
    /// How long a node may be silent before it is declared dead. If its pulse stops too, a seventh
    /// of this is enough. Give every node and coordinator the same value
    #[arg(long, value_name = "TIME", default_value = "350ms", value_parser = flags::failure_timeout)]
    failure_timeout: Duration,
    /// This process's folder of certificates, from `scatterback certs`. With it, every connection
    /// uses TLS, and peers need certificates
    #[arg(long, value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// Listen beyond loopback, although anyone who can connect can read and change everything
    #[arg(long)]
    allow_unauthenticated: bool,
    /// Act like an older build, which knows no formats above this feature level [default: no cap]
    #[arg(long, value_name = "LEVEL", value_parser = flags::feature_level)]
    feature_level_max: Option<FeatureLevel>,
    #[command(flatten)]
    monitor: monitor::Options,
}

impl Common {
    fn name(&self) -> String {
        self.name.clone().unwrap_or_else(hostname)
    }

    fn feature_levels(&self) -> FeatureLevels {
        self.feature_level_max
            .map_or(FeatureLevels::OF_THIS_BUILD, FeatureLevels::up_to)
    }

    fn timing(&self) -> Timing {
        Timing {
            failure_timeout: self.failure_timeout,
        }
    }

    fn public_peer_addr(&self) -> anyhow::Result<Addr> {
        flags::check_exposure(
            self.peer_addr,
            self.tls_dir.is_some() || self.allow_unauthenticated,
            "--tls-dir",
        )?;
        public_addr("peer-addr", self.peer_addr, self.advertise_peer_addr)
    }

    fn peer_tls(&self) -> anyhow::Result<Option<PeerTls>> {
        Ok(self.tls_dir.as_deref().map(PeerTls::load).transpose()?)
    }
}

/// The address that others are told.
fn public_addr(flag: &str, listen: Addr, advertised: Option<Addr>) -> anyhow::Result<Addr> {
    let is_reachable = |addr: &Addr| !addr.ip().is_unspecified() && addr.port() != 0;
    let addr = advertised.unwrap_or(listen);
    Some(addr)
        .filter(is_reachable)
        .with_context(|| format!("others cannot reach {addr}: give --advertise-{flag}"))
}

fn hostname() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

/// The standard library keys this hasher from the kernel's randomness.
fn random_seed() -> u64 {
    RandomState::new().hash_one(())
}
