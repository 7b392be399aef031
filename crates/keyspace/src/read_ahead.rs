//! Brings the pages that the next few requests will need into the processor's cache.
//!
//! A descent is a chain of cache misses, each of which depends on the one before. The descents of
//! several requests do not depend on each other, so they are taken here level by level, and their
//! misses overlap. A page that several need is looked up once. Nothing that is read here is checked or shown: it is only a guess.
//!
//! The guesses are kept as [`Hint`]s, which spare a request its own descent if they are right.

use crate::collection::header::{Header, Shape};
use crate::collection::names::find;
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::pages::{self, PageKey};
use crate::sorted_set::Score;
use crate::tree::Branch;
use crate::types::Type;
use scatterback_log::{Encoded, Kind, Log};
use scatterback_protocol::Slot;

/// No tree is deeper, unless its boundaries are huge.
const ROUNDS_MAX: usize = 16;

/// The item that a request names.
#[derive(Clone, Copy)]
pub struct Wanted<'v> {
    /// The key of the collection.
    pub key: &'v [u8],
    /// The field or the member within it.
    pub name: &'v [u8],
    /// In a sorted set, the request needs the member's rank or moves it.
    pub needs_rank: bool,
    /// The score that the request gives to the member, if it is known beforehand.
    pub new_score: Option<f64>,
}

/// The leaf in which a name probably is.
#[derive(Clone, Copy)]
pub struct Hint {
    /// A collection's id is unique only within its slot.
    pub(crate) collection: (Slot, u64),
    pub(crate) name_hash: u64,
    pub(crate) page: u64,
}

/// A page that some descents are to visit next.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stop {
    number: u64,
    collection: (Slot, u64),
    is_tally: bool,
}

#[derive(Clone, Copy)]
struct Descent<'v> {
    /// The position of its next page among the stops.
    stop: usize,
    towards: SortKey<'v>,
    /// The name to find in the leaf, in order to go on with its score in the tree of ranks.
    then_rank: Option<&'v [u8]>,
    is_by_name: bool,
}

/// One step of all descents.
struct Round<'v> {
    stops: Vec<Stop>,
    descents: Vec<Descent<'v>>,
}

/// Replaces the hints. It also does for the collections' keys what [`Log::prefetch`] does.
pub fn read_ahead(log: &Log, wanted: &[Wanted], hints: &mut Vec<Hint>) {
    hints.clear();
    if wanted.is_empty() {
        return;
    }
    let (mut round, mut next) = (Round::for_requests(0), Round::for_requests(0));
    let runs = Vec::from_iter(wanted.chunk_by(|a, b| a.key == b.key));
    let keys = runs.iter().map(|it| (Slot::of(it[0].key), it[0].key));
    log.peek(keys, |index, entry| {
        if let Some((id, by_name)) = tree_of_names(entry).filter(|_| wanted.len() > 1) {
            if round.stops.is_empty() {
                [round, next] = [wanted.len(); 2].map(Round::for_requests);
            }
            (runs[index].iter()).for_each(|it| round.begin(it, (entry.slot(), id), by_name));
        }
    });
    let mut pages = Vec::with_capacity(round.stops.capacity());
    for _ in 0..ROUNDS_MAX {
        if round.stops.is_empty() {
            return;
        }
        let keys = Vec::from_iter(round.stops.iter().map(|it| (it.collection.0, it.key())));
        pages.clear();
        pages.resize(keys.len(), &[][..]);
        let keys = keys.iter().map(|(slot, key)| (*slot, &**key));
        log.peek(keys, |index, entry| pages[index] = entry.value());
        let mut branch = (usize::MAX, None);
        for descent in round.descents.drain(..) {
            let stop = round.stops[descent.stop];
            if let [0, items @ ..] = pages[descent.stop] {
                next.leave(descent, stop, items, hints);
                continue;
            }
            if branch.0 != descent.stop {
                branch = (descent.stop, Branch::decode(pages[descent.stop], &[]).ok());
            }
            (branch.1.as_ref()).inspect(|it| next.descend(descent, stop, it));
        }
        round.stops.clear();
        std::mem::swap(&mut round, &mut next);
    }
}

/// If this is the key of a paged collection with named items: its id, and the root of the tree that finds them.
fn tree_of_names(entry: Encoded) -> Option<(u64, u64)> {
    let value = (entry.kind() == Kind::Root).then(|| entry.value())?;
    let of = Type::of(Kind::Root, value)?;
    let tree = of.trees().last().filter(|it| it.order == Order::Hash)?;
    match Header::decode(of, Kind::Root, value)?.shape {
        Shape::Whole(_) => None,
        Shape::Paged(paged) => Some((paged.pages.id, tree.root)),
    }
}

impl Stop {
    fn key(self) -> PageKey {
        pages::key_of(self.collection, self.number, self.is_tally)
    }
}

impl<'v> Round<'v> {
    fn for_requests(count: usize) -> Self {
        Round {
            stops: Vec::with_capacity(3 * count),
            descents: Vec::with_capacity(2 * count),
        }
    }

    fn begin(&mut self, wanted: &Wanted<'v>, collection: (Slot, u64), by_name: u64) {
        let is_sorted_set = by_name > 0;
        let descent = Descent {
            stop: self.stop_at(collection, by_name, true),
            towards: Order::Hash.key(Item::named(wanted.name)),
            then_rank: (wanted.needs_rank && is_sorted_set).then_some(wanted.name),
            is_by_name: true,
        };
        self.descents.push(descent);
        if let Some(score) = wanted.new_score.filter(|_| is_sorted_set) {
            self.begin_ranking(collection, Score::sort_key(score, wanted.name));
        }
    }

    fn begin_ranking(&mut self, collection: (Slot, u64), towards: SortKey<'v>) {
        let descent = Descent {
            stop: self.stop_at(collection, 0, true),
            towards,
            then_rank: None,
            is_by_name: false,
        };
        self.descents.push(descent);
    }

    #[inline]
    fn descend(&mut self, descent: Descent<'v>, at: Stop, branch: &Branch) {
        let child = branch.page(branch.child_with_key(descent.towards));
        let stop = self.stop_at(at.collection, child, branch.level > 2);
        self.descents.push(Descent { stop, ..descent });
        // The tallies higher up are few, and so in the cache anyway.
        if !descent.is_by_name && branch.level == 2 {
            self.stops.push(Stop {
                is_tally: true,
                ..self.stops[stop]
            });
        }
    }

    /// The descent has come to a leaf.
    #[inline]
    fn leave(&mut self, descent: Descent<'v>, at: Stop, items: &'v [u8], hints: &mut Vec<Hint>) {
        hints.extend(descent.is_by_name.then_some(Hint {
            collection: at.collection,
            name_hash: descent.towards.head,
            page: at.number,
        }));
        if let Some((_, item)) = descent.then_rank.and_then(|name| find(items, name)) {
            self.begin_ranking(at.collection, Order::Value.key(item));
        }
    }

    /// Pages are only worth searching for if they are high up, and so `may_be_shared`.
    #[inline]
    fn stop_at(&mut self, collection: (Slot, u64), number: u64, may_be_shared: bool) -> usize {
        let stop = Stop {
            number,
            collection,
            is_tally: false,
        };
        let known = may_be_shared.then(|| self.stops.iter().position(|&it| it == stop));
        known.flatten().unwrap_or_else(|| {
            self.stops.push(stop);
            self.stops.len() - 1
        })
    }
}
