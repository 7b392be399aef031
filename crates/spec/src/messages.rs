//! How a node and a proxy name subscriptions and published messages to each other.

use scatterback_protocol::{ClusterId, LogId, NodeId};
use scatterback_resp::reply::Reply;

pub const STAMP_BYTES: usize = 20;

/// The three kinds of subscription, whose names are apart from each other's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Channel,
    Pattern,
    Shard,
}

/// Names a message on every node that delivers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// Where it was published.
    pub node: NodeId,
    pub incarnation: LogId,
    /// It rises with each message of that incarnation.
    pub number: u64,
}

impl Scope {
    pub const ALL: [Scope; 3] = [Scope::Channel, Scope::Pattern, Scope::Shard];

    /// What the names of its commands and messages begin with.
    pub fn prefix(self) -> &'static str {
        ["", "p", "s"][self as usize]
    }

    /// Its name in `CLIENT SHARE`.
    pub fn word(self) -> &'static str {
        ["channel", "pattern", "shard"][self as usize]
    }

    /// Tells a proxy that one of its subscriptions has missed a message.
    /// With the message's origin, it can see whether it has had that from elsewhere.
    pub fn write_miss(self, name: &[u8], origin: Option<&[u8]>, reply: &mut Reply) {
        reply.push(2 + usize::from(origin.is_some()));
        reply.bulk([self.prefix(), "missed"].concat());
        reply.bulk(name);
        origin.into_iter().for_each(|it| reply.bulk(it));
    }
}

impl Stamp {
    /// Big-endian, so that one node's stamps can be compared as bytes. A cluster that is made anew
    /// numbers its nodes and logs from the start, so the cluster's id is part of the node's name.
    pub fn to_bytes(self, cluster: ClusterId) -> [u8; STAMP_BYTES] {
        let mut bytes = [0; STAMP_BYTES];
        bytes[..4].copy_from_slice(&(self.node.0 ^ cluster.0 as u32).to_be_bytes());
        bytes[4..12].copy_from_slice(&self.incarnation.0.to_be_bytes());
        bytes[12..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }

    /// The node's name keeps the cluster's id.
    pub fn from_bytes(bytes: &[u8; STAMP_BYTES]) -> Stamp {
        let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, &it| sum << 8 | u64::from(it));
        Stamp {
            node: NodeId(number(&bytes[..4]) as u32),
            incarnation: LogId(number(&bytes[4..12])),
            number: number(&bytes[12..]),
        }
    }
}
