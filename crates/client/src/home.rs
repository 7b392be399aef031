//! Keeps a client or a proxy to the cluster that its seeds belong to.
//!
//! Addresses are reused, so each new connection asks its node which cluster it is of. Nothing else
//! is sent or believed until the answer is the right one.

use crate::access::denied;
use crate::connect::{Network, Tcp};
use crate::crowds::{Crowds, Route};
use crate::witnesses::{Asking, Witnesses};
use crate::{Command, Reply, Slot};
use scatterback_names::{Host, addresses};
use scatterback_protocol::level::{FeatureLevel, FeatureLevels, OLDEST_PEER, UPGRADE_STEP};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

/// How a node from before release 0.2.0 answers.
const OUTDATED: &str = "ERR unknown subcommand or wrong number of arguments for '";

/// The cluster that a set of connections keeps to.
#[derive(Debug)]
pub struct Home {
    pub(crate) seeds: Vec<Host>,
    pub(crate) network: Arc<dyn Network>,
    /// What its connections for reads share.
    pub witnesses: Arc<Witnesses>,
    /// Where its requests across slots meet others that want the same keys.
    pub crowds: Arc<Crowds>,
    known: Arc<Mutex<Known>>,
}

#[derive(Debug, Default)]
struct Known {
    cluster: Option<Identity>,
    last_refusal: Option<String>,
    /// The highest that a node has named. It never falls.
    level: u64,
}

/// What a node answers to `CLIENT CLUSTER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Identity {
    Named(String),
    /// Redis or Valkey.
    OtherProduct,
}

impl Identity {
    pub fn of(reply: Reply) -> io::Result<Identity> {
        let lowest = i64::from(FeatureLevels::OF_THIS_BUILD.lowest.0);
        let outdated = || {
            let why = format!("it runs as before release {OLDEST_PEER}: {UPGRADE_STEP}");
            Err(io::Error::new(io::ErrorKind::Unsupported, why))
        };
        Ok(match reply {
            Reply::Array(fields) => match &fields[..] {
                // A node without a map names level 0.
                [_, Reply::Integer(level), ..] if (1..lowest).contains(level) => return outdated(),
                [Reply::Bytes(id), ..] => Identity::Named(id.escape_ascii().to_string()),
                _ => Identity::OtherProduct,
            },
            Reply::Error(text) if text.starts_with("NOAUTH ") => {
                return Err(denied("NOAUTH it wants a user and a password"));
            }
            Reply::Error(text) if text.starts_with(OUTDATED) => return outdated(),
            // It has not joined yet, or has no room for the connection.
            Reply::Error(text) if !text.contains("subcommand") && !text.starts_with("NOPERM ") => {
                return Err(io::Error::other(text));
            }
            _ => Identity::OtherProduct,
        })
    }
}

impl Home {
    /// It has no cluster until the seeds have been surveyed.
    pub fn new(seeds: &[Host]) -> Home {
        Home {
            seeds: seeds.to_vec(),
            network: Arc::new(Tcp),
            witnesses: Arc::default(),
            crowds: Arc::default(),
            known: Arc::default(),
        }
    }

    /// Its nodes are reached in this way.
    pub fn over(self, network: Arc<dyn Network>) -> Home {
        Home { network, ..self }
    }

    /// The same cluster, for connections on another runtime.
    pub fn for_another_thread(&self) -> Home {
        Home {
            seeds: self.seeds.clone(),
            network: self.network.clone(),
            witnesses: Arc::default(),
            crowds: self.crowds.clone(),
            known: self.known.clone(),
        }
    }

    /// The present addresses of the hosts that were given at the start. There may be none.
    pub fn seeds(&self) -> Vec<SocketAddr> {
        addresses(&self.seeds)
    }

    /// As far as the connections so far have shown. Some nodes may then be of release 0.5.0.
    pub fn is_below_level_9(&self) -> bool {
        !self.has_reached(FeatureLevel::RELEASE_0_6)
    }

    /// As far as the connections so far have shown.
    pub fn has_reached(&self, level: FeatureLevel) -> bool {
        self.known().level >= level.0.into()
    }

    /// For the first attempt at these commands across slots, under a name that only this process knows.
    pub fn route(&self, own: Slot, commands: &[Command]) -> Route {
        match self.known().level < FeatureLevel::HEAVY_LOADS.0.into() {
            true => Route::fixed(own),
            false => self.crowds.route(own, commands),
        }
    }

    /// A node has shown that the cluster has reached this level.
    pub fn note_level(&self, level: u64) {
        self.witnesses.note_level(level);
        let known = &mut self.known().level;
        *known = level.max(*known);
    }

    /// False for Redis or Valkey.
    pub fn is_scatterback(&self) -> bool {
        matches!(self.known().cluster, Some(Identity::Named(_)))
    }

    /// For a connection that has just been made, and will carry only reads. None if its node has no witnesses.
    pub fn asking<T>(&self) -> Option<Asking<T>> {
        (self.is_scatterback() && self.network.has_datagrams())
            .then(|| Asking::new(self.witnesses.clone()))
    }

    /// Why a node was last taken for one of another cluster, or why no cluster has been chosen yet.
    pub fn last_refusal(&self) -> Option<String> {
        self.known().last_refusal.clone()
    }

    pub(crate) fn note_refusal(&self, why: Option<String>) {
        self.known().last_refusal = why;
    }

    pub(crate) fn admit(&self, node: SocketAddr, theirs: Identity) -> io::Result<()> {
        let mut known = self.known();
        let ours = known.cluster.get_or_insert_with(|| theirs.clone());
        if *ours != theirs {
            let why = format!(
                "it belongs to {theirs}, and ours is {ours}; to change clusters, start anew"
            );
            known.last_refusal = Some(format!("{node}: {why}"));
            return Err(io::Error::other(why));
        }
        Ok(())
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Identity::Named(id) => write!(f, "cluster {id}"),
            Identity::OtherProduct => f.write_str("a server that is not Scatterback"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Identity::OtherProduct;

    fn named(id: &str) -> Identity {
        Identity::Named(id.into())
    }

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn only_nodes_of_the_first_cluster_are_admitted() {
        let home = Home::new(&[at(1).into()]);
        let answers = [named("a"), named("b"), OtherProduct, named("a")];
        let admitted = answers.map(|theirs| home.admit(at(1), theirs).is_ok());
        assert_eq!(admitted, [true, false, false, true]);
    }
}
