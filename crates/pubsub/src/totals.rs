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

/// Every connection has one, and few requests count anything.
#[derive(Clone, Default)]
pub struct Totals(Option<Box<(Arc<Known>, Lacking)>>);

#[derive(Clone, Default)]
struct Known {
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
        let (known, lacking) = &mut **self.0.get_or_insert_default();
        if let Some(total) = known.totals.get(&poll) {
            return Ok(Some(total.clone()));
        }
        if !lacking.polls.contains(&poll) {
            let (had, size) = (known.size, lacking.size.with(&poll));
            if had.bytes + size.bytes > BYTES_MAX || had.lists + size.lists > LISTS_MAX {
                return Err(TooMany);
            }
            lacking.size = size;
            lacking.polls.insert(poll);
        }
        Ok(None)
    }

    /// A job hands back only this.
    pub fn take_lacking(&mut self) -> Option<Lacking> {
        self.0.as_mut().map(|it| std::mem::take(&mut it.1))
    }

    pub fn set_lacking(&mut self, lacking: Lacking) {
        self.0.get_or_insert_default().1 = lacking;
    }

    pub(crate) fn bytes(&self) -> usize {
        (self.0.as_ref()).map_or(0, |it| it.0.size.bytes + it.1.size.bytes)
    }

    /// Returns the bytes that its names take.
    pub(crate) fn learn(&mut self, poll: Poll, mut total: Total) -> usize {
        let known = Arc::make_mut(&mut self.0.get_or_insert_default().0);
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
