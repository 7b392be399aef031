//! Keeps a client or a proxy to the cluster that it first met.
//!
//! Addresses are reused, so each new connection asks its node which cluster it is of. Nothing else
//! is sent or believed until the answer is the right one.

use crate::Reply;
use crate::access::denied;
use scatterback_protocol::FeatureLevel;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::{fmt, io};

/// The cluster that a set of connections keeps to.
#[derive(Debug)]
pub struct Home {
    seeds: Vec<SocketAddr>,
    /// Whether it may miss a whole upgrade. A proxy follows every map, so a node at the new feature
    /// level, after none but nodes of release 0.1.0, is not one of its own.
    may_sleep: bool,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    cluster: Option<Identity>,
    /// The seeds that the last map does not list. Nothing vouches for whoever has their addresses.
    unlisted: Vec<SocketAddr>,
    last_refusal: Option<String>,
}

/// What a node answers to `CLIENT CLUSTER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Identity {
    /// `is_told_by_all` once the feature level admits no node of release 0.1.0.
    Named { id: String, is_told_by_all: bool },
    /// A node of release 0.1.0, which does not say.
    Unnamed,
    /// Redis or Valkey.
    OtherProduct,
}

impl Identity {
    pub fn of(reply: Reply) -> io::Result<Identity> {
        Ok(match reply {
            Reply::Array(fields) => match &fields[..] {
                [Reply::Bytes(id), Reply::Integer(level), ..] => Identity::Named {
                    id: id.escape_ascii().to_string(),
                    is_told_by_all: *level >= FeatureLevel::RELEASE_0_2.0.into(),
                },
                _ => Identity::OtherProduct,
            },
            Reply::Error(text) if text.starts_with("NOAUTH ") => {
                return Err(denied("NOAUTH it wants a user and a password"));
            }
            Reply::Error(text) if text.starts_with("ERR unknown subcommand or wrong") => {
                Identity::Unnamed
            }
            // It has not joined yet, or has no room for the connection.
            Reply::Error(text) if !text.contains("subcommand") && !text.starts_with("NOPERM ") => {
                return Err(io::Error::other(text));
            }
            _ => Identity::OtherProduct,
        })
    }

    /// None if the two may be of one cluster, but do not prove it.
    fn is_same_as(&self, other: &Identity) -> Option<bool> {
        use Identity::{Named, OtherProduct, Unnamed};
        match (self, other) {
            (Named { id, .. }, Named { id: other, .. }) => Some(id == other),
            (OtherProduct, _) | (_, OtherProduct) => Some(self == other),
            (Named { is_told_by_all, .. }, Unnamed) if *is_told_by_all => Some(false),
            _ => None,
        }
    }
}

impl Home {
    /// It becomes the cluster of the first node that answers.
    pub fn new(seeds: &[SocketAddr]) -> Home {
        Home {
            seeds: seeds.to_vec(),
            may_sleep: false,
            known: Mutex::default(),
        }
    }

    /// For a client, which reads the map only while it has requests.
    pub(crate) fn that_may_sleep(mut self) -> Home {
        self.may_sleep = true;
        self
    }

    /// The addresses that were given at the start.
    pub fn seeds(&self) -> &[SocketAddr] {
        &self.seeds
    }

    /// To be called for each map that is adopted.
    pub fn note_map(&self, is_listed: impl Fn(SocketAddr) -> bool) {
        let seeds = self.seeds.iter().copied();
        self.known().unlisted = seeds.filter(|&seed| !is_listed(seed)).collect();
    }

    /// Why a node was last taken for one of another cluster.
    pub fn last_refusal(&self) -> Option<String> {
        self.known().last_refusal.clone()
    }

    pub(crate) fn admit(&self, node: SocketAddr, theirs: Identity) -> io::Result<()> {
        let mut known = self.known();
        let is_listed = !known.unlisted.contains(&node);
        let ours = known.cluster.get_or_insert_with(|| theirs.clone());
        let is_leap = !self.may_sleep && theirs.is_same_as(ours) == Some(false);
        if is_leap || !ours.is_same_as(&theirs).unwrap_or(is_listed) {
            let why = format!(
                "it belongs to {theirs}, and ours is {ours}; to change clusters, start anew"
            );
            known.last_refusal = Some(format!("{node}: {why}"));
            return Err(io::Error::other(why));
        }
        let says_more = matches!(theirs, Identity::Named { is_told_by_all, .. } if is_told_by_all);
        if *ours == Identity::Unnamed || says_more {
            *ours = theirs;
        }
        Ok(())
    }

    /// Fails if these answers of the seeds are of more than one cluster.
    pub(crate) fn settle(&self, answers: Vec<(SocketAddr, Identity)>) -> Result<(), String> {
        let mut kinds: Vec<&(SocketAddr, Identity)> = Vec::new();
        for answer @ (seed, theirs) in &answers {
            for (first, ours) in &kinds {
                if [ours.is_same_as(theirs), theirs.is_same_as(ours)].contains(&Some(false)) {
                    return Err(format!(
                        "the addresses name two clusters: {first} belongs to {ours}, and {seed} to {theirs}"
                    ));
                }
            }
            if kinds.iter().all(|(_, ours)| ours != theirs) {
                kinds.push(answer);
            }
        }
        let admit = |(seed, theirs)| self.admit(seed, theirs).map_err(|why| why.to_string());
        answers.into_iter().try_for_each(admit)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Identity::Named { id, .. } => write!(f, "cluster {id}"),
            Identity::Unnamed => f.write_str("a cluster of release 0.1.0"),
            Identity::OtherProduct => f.write_str("a server that is not Scatterback"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Identity::{OtherProduct, Unnamed};

    fn named(id: &str, is_told_by_all: bool) -> Identity {
        let id = id.into();
        Identity::Named { id, is_told_by_all }
    }

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn a_roll_and_its_reversal_are_followed_until_the_level_is_raised() {
        let (listed, unlisted) = (1, 2);
        let home = Home::new(&[at(listed), at(unlisted)]);
        home.note_map(|addr| addr == at(listed));
        let steps = [
            (listed, Unnamed, true),
            (unlisted, Unnamed, false),
            (unlisted, named("b", true), false),
            (listed, named("b", true), false),
            (listed, OtherProduct, false),
            (listed, named("a", false), true),
            (listed, named("b", false), false),
            (listed, Unnamed, true),
            (unlisted, Unnamed, false),
            (unlisted, named("a", true), true),
            (listed, named("a", false), true),
            (listed, Unnamed, false),
        ];
        for (step, (port, theirs, is_admitted)) in steps.into_iter().enumerate() {
            assert_eq!(home.admit(at(port), theirs).is_ok(), is_admitted, "{step}");
        }
    }

    #[test]
    fn an_idle_client_may_miss_a_whole_upgrade() {
        let home = Home::new(&[at(1)]).that_may_sleep();
        for theirs in [Unnamed, named("a", true)] {
            home.admit(at(1), theirs).unwrap();
        }
    }

    #[test]
    fn seeds_of_two_clusters_are_refused_in_either_order() {
        for (one, other, agree) in [
            (named("a", true), named("a", false), true),
            (named("a", false), Unnamed, true),
            (named("a", true), Unnamed, false),
            (named("a", true), named("b", true), false),
            (Unnamed, OtherProduct, false),
        ] {
            let mut answers = vec![(at(1), one), (at(2), other)];
            for _ in 0..2 {
                assert_eq!(Home::new(&[]).settle(answers.clone()).is_ok(), agree);
                answers.reverse();
            }
        }
    }
}
