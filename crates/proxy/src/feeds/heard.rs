//! Which messages a topic has passed on, so that each goes out once, whichever feed shows it first.

use scatterback_protocol::{LogId, NodeId};
use scatterback_spec::messages::Stamp;
use std::collections::{BTreeMap, BTreeSet};

/// Beyond these, the oldest are forgotten. No node sends those again.
const ORIGINS_MAX: usize = 512;
const RESENT_MAX: usize = 1 << 14;

#[derive(Default)]
pub struct Heard {
    /// The last message from each node. A feed shows a node's messages in order, and skips none.
    stamps: BTreeMap<NodeId, Stamp>,
    /// The last origin that each master has sent itself.
    origins: BTreeMap<LogId, u64>,
    /// The origins that heirs have sent from receipts.
    resent: BTreeSet<(LogId, u64)>,
}

/// What a node appends to a message.
#[derive(Clone, Copy)]
pub struct Label {
    stamp: Stamp,
    origin: Option<Stamp>,
}

impl Label {
    pub fn parse(bytes: &[u8]) -> Option<Label> {
        let mut stamps = bytes.as_chunks().0.iter().map(Stamp::from_bytes);
        let (stamp, origin) = (stamps.next()?, stamps.next());
        Some(Label { stamp, origin })
    }
}

impl Heard {
    pub fn has(&self, label: Label) -> bool {
        self.stamps.get(&label.stamp.node) >= Some(&label.stamp)
            || label.origin.is_some_and(|it| self.has_origin(it))
    }

    pub fn has_origin(&self, origin: Stamp) -> bool {
        self.origins.get(&origin.incarnation) >= Some(&origin.number)
            || self.resent.contains(&(origin.incarnation, origin.number))
    }

    /// Returns whether the message is news.
    pub fn note(&mut self, label: Label) -> bool {
        if self.has(label) {
            return false;
        }
        self.stamps.insert(label.stamp.node, label.stamp);
        match label.origin {
            Some(origin) if origin.incarnation == label.stamp.incarnation => {
                self.origins.insert(origin.incarnation, origin.number);
                if self.origins.len() > ORIGINS_MAX {
                    self.origins.pop_first();
                }
            }
            Some(origin) => {
                self.resent.insert((origin.incarnation, origin.number));
                if self.resent.len() > RESENT_MAX {
                    self.resent.pop_first();
                }
            }
            None => {}
        }
        true
    }
}
