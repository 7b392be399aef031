//! Brings the pages that the next few requests will need into the processor's cache.
//!
//! A descent is a chain of cache misses, each of which depends on the one before. The descents of
//! several requests do not depend on each other, so they are taken here level by level, and their
//! misses overlap. Nothing that is read here is checked or shown: it is only a guess.
//!
//! The guesses are kept as [`Hint`]s, which spare a request its own descent if they are right.

use crate::collection::Collection;
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::pages::{PageKey, Pages};
use crate::sorted_set::Score;
use crate::tree::Branch;
use scatterback_log::Log;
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

#[derive(Clone, Copy)]
struct Descent<'v> {
    slot: Slot,
    pages: Pages,
    number: u64,
    page: PageKey,
    /// None if the page is all that is wanted.
    towards: Option<SortKey<'v>>,
    /// The name to find in the leaf, in order to go on with its score in the tree of ranks.
    then_rank: Option<&'v [u8]>,
    needs_counts: bool,
}

/// Replaces the hints.
pub fn read_ahead(log: &Log, wanted: &[Wanted], hints: &mut Vec<Hint>) {
    hints.clear();
    if wanted.len() < 2 {
        return;
    }
    let keys: Vec<_> = wanted.iter().map(|it| (Slot::of(it.key), it.key)).collect();
    let (mut descents, mut next) = (Vec::new(), Vec::new());
    log.peek(keys.iter().copied(), |index, entry| {
        let Some((pages, by_name)) = Collection::pages_by_name(entry) else {
            return;
        };
        let (wanted, is_sorted_set) = (wanted[index], by_name > 0);
        let start = |root, towards| Descent::start(entry.slot, pages, root, towards);
        descents.push(Descent {
            then_rank: (wanted.needs_rank && is_sorted_set).then_some(wanted.name),
            ..start(by_name, Order::Hash.key(Item::named(wanted.name)))
        });
        if let Some(score) = wanted.new_score.filter(|_| is_sorted_set) {
            descents.push(start(0, Score::sort_key(score, wanted.name)).counting());
        }
    });
    for _ in 0..ROUNDS_MAX {
        if descents.is_empty() {
            return;
        }
        next.reserve(2 * descents.len());
        let pages = descents.iter().map(|it| (it.slot, &*it.page));
        log.peek(pages, |index, entry| {
            hints.extend(descents[index].hint(entry.value));
            descents[index].go_on(entry.value, &mut next)
        });
        std::mem::swap(&mut descents, &mut next);
        next.clear();
    }
}

impl<'v> Descent<'v> {
    fn start(slot: Slot, pages: Pages, root: u64, towards: SortKey<'v>) -> Self {
        Descent {
            slot,
            pages,
            number: root,
            page: pages.page_key(slot, root),
            towards: Some(towards),
            then_rank: None,
            needs_counts: false,
        }
    }

    fn counting(self) -> Self {
        Descent {
            needs_counts: true,
            ..self
        }
    }

    /// Only descents by name do without counts.
    fn hint(&self, page: &[u8]) -> Option<Hint> {
        let is_leaf_of_names = page.first() == Some(&0) && !self.needs_counts;
        self.towards.filter(|_| is_leaf_of_names).map(|key| Hint {
            collection: (self.slot, self.pages.id),
            name_hash: key.head,
            page: self.number,
        })
    }

    /// Adds the steps that follow from this one's page.
    fn go_on(&self, page: &'v [u8], next: &mut Vec<Self>) {
        match (page, self.towards, self.then_rank) {
            (_, None, _) | ([0, ..], _, None) => {}
            ([0, items @ ..], _, Some(name)) => {
                let found = Item::decode_all(items).find(|item| item.name == name);
                let start = |item| Descent::start(self.slot, self.pages, 0, Order::Value.key(item));
                next.extend(found.map(|item| start(item).counting()));
            }
            (branch, Some(key), _) => {
                let Ok(branch) = Branch::decode(branch, &[]) else {
                    return;
                };
                let child = branch.page(branch.child_with_key(key));
                next.push(Descent {
                    number: child,
                    page: self.pages.page_key(self.slot, child),
                    ..*self
                });
                // The tallies higher up are few, and so in the cache anyway.
                if self.needs_counts && branch.level == 2 {
                    next.push(Descent {
                        page: self.pages.tally_key(self.slot, child),
                        towards: None,
                        ..*self
                    });
                }
            }
        }
    }
}
