//! Turning the entries of a captured slot back into values, away from the log.

use crate::collection::deadlines::{self, Deadlines};
use crate::collection::{Collection, Hash, Type};
use crate::contents::Contents;
use crate::item::Item;
use crate::outcome::{CORRUPT, LOST, Outcome};
use crate::pages::parse_key;
use crate::sorted_set::Score;
use crate::stream::{History, StreamEntry, rows};
use crate::string::Layout;
use crate::tree::Branch;
use crate::view::Value;
use scatterback_log::{Entry, FieldTimes, Kind};
use std::collections::BTreeMap;

/// The pages of one slot, by their collection's id and their number.
#[derive(Default)]
pub struct CapturedPages {
    pages: BTreeMap<(u64, u64), Box<[u8]>>,
    /// The slot has scars, and the pages that they cover are left out.
    pub is_scarred: bool,
}

impl CapturedPages {
    /// Keeps an entry of [`Kind::Page`]. A tally is not needed to list items, and is left out.
    pub fn add(&mut self, page: Entry) {
        self.pages
            .extend(parse_key(page.key).map(|name| (name, page.value.into())));
    }

    /// The value of a key. For one of [`Kind::Root`], all pages must have been added. Only an
    /// accepted loss can leave a collection without items, and its key then counts as absent.
    pub fn contents<'v>(&'v self, entry: Entry<'v>) -> Outcome<Option<Contents<'v>>> {
        if entry.kind == Kind::String {
            return Ok(Some(Contents::String(entry.value.into())));
        }
        let of = Type::of(entry.kind, entry.value).ok_or(CORRUPT)?;
        let value = Value {
            kind: entry.kind,
            expires_at_ms: entry.expires_at_ms,
            bytes: entry.value,
        };
        let collection = Collection::decode(entry.key, of, value).ok_or(CORRUPT)?;
        let leaves = match collection.items_or_id() {
            Ok(items) => vec![items],
            Err(id) => self.leaves(id, 0)?,
        };
        let stored = leaves.into_iter().flat_map(Item::decode_all).collect();
        let mut items = collection.ends().around(stored).peekable();
        Ok(Some(match of {
            Type::Stream | Type::GroupedStream => {
                let rows = Vec::from_iter(std::iter::from_fn(|| items.next_if(rows::is_row)));
                let (entries, history) = (
                    items.map(StreamEntry::decode),
                    History::decode(collection.metadata()),
                );
                Contents::Stream(entries.collect(), history, rows::whole_groups(&rows)?)
            }
            Type::Chunks => {
                Contents::String(Layout::decode(collection.metadata())?.join(items).into())
            }
            _ if items.peek().is_none() => return Ok(None),
            Type::Hash => {
                let leaves = match collection.items_or_id() {
                    Ok(_) => vec![collection.inline_deadlines()],
                    Err(_) if FieldTimes::of(entry.kind, entry.value).is_none() => Vec::new(),
                    Err(id) => self.leaves(id, deadlines::TREE.root)?,
                };
                let deadlines = leaves.into_iter().flat_map(Item::decode_all);
                let deadlines = deadlines.filter_map(Deadlines::decode).collect();
                Contents::of_hash(Hash { items: collection }.join(entry.seq.0, items, deadlines))
            }
            Type::Set => Contents::Set(items.map(|item| item.name).collect()),
            Type::List => Contents::List(items.map(|item| item.name).collect()),
            Type::SortedSet => {
                Contents::SortedSet(items.map(|item| (item.name, Score::of(item))).collect())
            }
        }))
    }

    /// The leaves of one of a collection's trees, in order. A page that is absent counts as empty, as
    /// it does for a request, unless a scar may cover it.
    fn leaves(&self, id: u64, root: u64) -> Outcome<Vec<&[u8]>> {
        let (mut leaves, mut unvisited) = (Vec::new(), vec![root]);
        // No page is visited twice in a tree, so this bounds the walk of one that is corrupt.
        let mut pages_left = self.pages.len();
        while let Some(number) = unvisited.pop() {
            match self.pages.get(&(id, number)).map(|page| &**page) {
                None if self.is_scarred => return Err(LOST),
                None | Some([]) => continue,
                Some([0, items @ ..]) => leaves.push(items),
                Some(branch) => {
                    let branch = Branch::decode(branch, &[])?;
                    unvisited.extend((0..branch.len()).rev().map(|child| branch.page(child)));
                }
            }
            pages_left = pages_left.checked_sub(1).ok_or(CORRUPT)?;
        }
        Ok(leaves)
    }
}
