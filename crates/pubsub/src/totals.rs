//! The numbers of subscribers that one request has asked for. They stay with it until it ends, so each of its runs
//! knows more than the last (rule: counts-come-first).

use scatterback_protocol::pubsub::{Name, Poll};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// For one request. That is some 200,000 channels with short names.
const BYTES_MAX: usize = 32 << 20;
/// For each list, every node goes through all of its names.
const LISTS_MAX: usize = 1024;
const OVERHEAD_BYTES: usize = 128;
const NAME_OVERHEAD_BYTES: usize = 48;

/// What all nodes have said.
#[derive(Clone, Default)]
pub struct Total {
    pub subscribers: u64,
    /// Those of a list, unless they are too many.
    pub names: Option<Arc<BTreeSet<Name>>>,
}

#[derive(Clone, Default)]
pub struct Totals {
    known: Option<Arc<Known>>,
    /// A job hands back only this.
    pub lacking: Option<Box<Lacking>>,
}

#[derive(Clone, Default)]
pub(crate) struct Known {
    totals: BTreeMap<Poll, Total>,
    size: Size,
}

#[derive(Clone, Default)]
pub struct Lacking {
    pub(crate) polls: BTreeSet<Poll>,
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    bytes: usize,
    lists: usize,
}

/// The request has asked for more than [`BYTES_MAX`] or [`LISTS_MAX`].
pub struct TooMany;

impl Totals {
    /// None if it has yet to be found out.
    pub fn ask(&mut self, poll: Poll) -> Result<Option<Total>, TooMany> {
        let known = self.known.as_deref();
        if let Some(total) = known.and_then(|it| it.totals.get(&poll)) {
            return Ok(Some(total.clone()));
        }
        let lacking = self.lacking.get_or_insert_default();
        if !lacking.polls.contains(&poll) {
            let (had, size) = (known.map(|it| it.size), lacking.size.with(&poll));
            let had = had.unwrap_or_default();
            if had.bytes + size.bytes > BYTES_MAX || had.lists + size.lists > LISTS_MAX {
                return Err(TooMany);
            }
            lacking.size = size;
            lacking.polls.insert(poll);
        }
        Ok(None)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.known.as_ref().map_or(0, |it| it.size.bytes)
            + self.lacking.as_ref().map_or(0, |it| it.size.bytes)
    }

    /// Returns the bytes that its names take.
    pub(crate) fn learn(&mut self, poll: Poll, mut total: Total) -> usize {
        let known = Arc::make_mut(self.known.get_or_insert_default());
        if known.totals.contains_key(&poll) {
            return 0;
        }
        let names = total.names.iter().flat_map(|it| it.iter());
        let mut bytes = names.map(bytes_of).sum();
        if known.size.bytes + bytes > BYTES_MAX {
            (total.names, bytes) = (None, 0);
        }
        known.size = known.size.with(&poll);
        known.size.bytes += bytes;
        known.totals.insert(poll, total);
        bytes
    }
}

impl Size {
    fn with(self, poll: &Poll) -> Size {
        Size {
            bytes: self.bytes + poll.channel.len() + OVERHEAD_BYTES,
            lists: self.lists + usize::from(poll.is_list),
        }
    }
}

pub(crate) fn bytes_of(name: &Name) -> usize {
    name.0.len() + NAME_OVERHEAD_BYTES
}
