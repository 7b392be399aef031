//! The keys and clients that weigh most on a node, or on the whole cluster.

use crate::blob;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

/// How many of each kind are reported.
pub const RANKS: usize = 5;
/// Heartbeats carry the names, so long ones are cut.
pub const NAME_BYTES_MAX: usize = 96;

/// Each list has the weightiest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Culprits {
    /// By requests a second.
    #[n(0)]
    pub hot_keys: Vec<Culprit>,
    /// By bytes of memory.
    #[n(1)]
    pub large_keys: Vec<Culprit>,
    /// By requests a second.
    #[n(2)]
    pub busy_clients: Vec<Culprit>,
    /// Clients must log in, so a page without a login may show none of this.
    #[n(3)]
    #[serde(skip)]
    pub needs_login: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Culprit {
    #[n(0)]
    pub name: Name,
    #[n(1)]
    pub amount: u64,
    /// The node that has reported most of that. The coordinator fills it in.
    #[n(2)]
    pub node: String,
}

/// Any bytes that a user has chosen. They are printed and serialized as plain ASCII, with escapes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Name {
    #[cbor(n(0), with = "blob")]
    start: Bytes,
    #[n(1)]
    is_cut: bool,
}

impl Culprits {
    /// Those of the cluster, from those of the named nodes.
    pub fn of_all<'a>(nodes: impl Iterator<Item = (&'a str, Culprits)>) -> Culprits {
        let mut all = Culprits::default();
        for (node, mut own) in nodes {
            all.needs_login |= own.needs_login;
            for (list, more) in all.lists().into_iter().zip(own.lists()) {
                more.iter_mut().for_each(|it| it.node = node.into());
                list.append(more);
            }
        }
        // After a move, one node's rate fades while another's grows. Sizes are not shared like that.
        add_up_namesakes(&mut all.hot_keys);
        add_up_namesakes(&mut all.busy_clients);
        all.lists().into_iter().for_each(keep_first);
        all
    }

    fn lists(&mut self) -> [&mut Vec<Culprit>; 3] {
        [
            &mut self.hot_keys,
            &mut self.large_keys,
            &mut self.busy_clients,
        ]
    }
}

fn add_up_namesakes(list: &mut Vec<Culprit>) {
    list.sort_by_key(|it| Reverse(it.amount));
    let mut by_name = BTreeMap::<_, Culprit>::new();
    for culprit in list.extract_if(.., |it| !it.name.is_cut) {
        (by_name.entry(culprit.name.clone()))
            .and_modify(|first| first.amount += culprit.amount)
            .or_insert(culprit);
    }
    list.extend(by_name.into_values());
}

fn keep_first(list: &mut Vec<Culprit>) {
    list.sort_by_key(|it| Reverse(it.amount));
    list.truncate(RANKS);
}

impl Culprit {
    pub fn new(name: Name, amount: u64) -> Culprit {
        let node = String::new();
        Culprit { name, amount, node }
    }
}

impl Name {
    pub fn new(whole: &[u8]) -> Name {
        Name {
            start: Bytes::copy_from_slice(&whole[..whole.len().min(NAME_BYTES_MAX)]),
            is_cut: whole.len() > NAME_BYTES_MAX,
        }
    }

    /// None if it was cut.
    pub fn whole(&self) -> Option<&[u8]> {
        (!self.is_cut).then_some(&self.start)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rest = if self.is_cut { "..." } else { "" };
        write!(f, "{}{rest}", self.start.escape_ascii())
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
