//! The types of collection, and how each uses the container. A new type is added here.

use crate::order::Order;
use crate::tree::Tree;
use crate::{stream, string};
use scatterback_log::{FieldTimes, Kind};

/// What an entry takes beyond its key and value, with its place in the index.
pub const ENTRY_OVERHEAD_BYTES: u64 = 32;
const PAGE_KEY_BYTES: u64 = 10;

/// The type of a collection. The numbers are stored, so they must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    /// Fields with values, found by name.
    Hash = 0,
    /// Members without values, found by name.
    Set = 1,
    /// Elements that are found by their positions alone.
    List = 2,
    /// Members with scores, found by name and ranked by score.
    SortedSet = 3,
    /// Entries that are ranked by their ids.
    Stream = 4,
    /// The pieces of a long string. It needs feature level 6.
    Chunks = 5,
    /// A stream that has had a consumer group. It needs feature level 7.
    GroupedStream = 6,
}

impl Type {
    const ALL: [Type; 7] = [
        Type::Hash,
        Type::Set,
        Type::List,
        Type::SortedSet,
        Type::Stream,
        Type::Chunks,
        Type::GroupedStream,
    ];

    /// None for a string of one entry, and for what is no key.
    pub fn of(kind: Kind, bytes: &[u8]) -> Option<Type> {
        let at = match kind {
            Kind::Collection => 0,
            Kind::Root => size_of::<u64>(),
            _ => return None,
        };
        Type::ALL
            .get(usize::from(*bytes.get(at)? & FieldTimes::TYPE_BITS))
            .copied()
    }

    /// Whether clients write its items by name.
    pub(crate) fn has_fields(self) -> bool {
        matches!(self, Type::Hash | Type::Set | Type::SortedSet)
    }

    /// What `TYPE` says of an entry.
    pub fn name_of(kind: Kind, bytes: &[u8]) -> &'static str {
        match Type::of(kind, bytes) {
            None | Some(Type::Chunks) => "string",
            Some(Type::Hash) => "hash",
            Some(Type::Set) => "set",
            Some(Type::List) => "list",
            Some(Type::SortedSet) => "zset",
            Some(Type::Stream | Type::GroupedStream) => "stream",
        }
    }

    /// Whether it is a stream, with groups or without.
    pub fn is_stream(self) -> bool {
        matches!(self, Type::Stream | Type::GroupedStream)
    }

    /// The first tree gives the ranks. The last finds an item by its name, unless it goes by position.
    ///
    /// A change copies a whole leaf, and each leaf takes about 45 bytes of memory besides its items.
    /// A much smaller one could not be patched. See `journal/patches.md`.
    pub(crate) fn trees(self) -> &'static [Tree] {
        const fn tree(root: u64, order: Order, leaf_bytes_max: usize) -> Tree {
            Tree {
                root,
                order,
                leaf_bytes_max,
            }
        }
        match self {
            Type::Hash | Type::Set => const { &[tree(0, Order::Hash, 640)] },
            Type::List | Type::Chunks => const { &[tree(0, Order::Position, 1024)] },
            Type::SortedSet => const { &[tree(0, Order::Value, 512), tree(1, Order::Hash, 512)] },
            Type::Stream => const { &[tree(0, Order::Name, 1024)] },
            Type::GroupedStream => const { &[tree(0, Order::Name, 512)] },
        }
    }

    /// The least memory that so many items of so many bytes take in pages, which is when those are full.
    pub fn paged_bytes(self, item_bytes: u64, items: u64) -> u64 {
        let pages = self.pages_for(item_bytes, items);
        self.trees().len() as u64 * item_bytes + pages * (ENTRY_OVERHEAD_BYTES + PAGE_KEY_BYTES)
    }

    /// How many leaves they then take.
    pub(crate) fn pages_for(self, item_bytes: u64, items: u64) -> u64 {
        let leaves = |tree: &Tree| items.min(item_bytes / tree.leaf_bytes_max as u64);
        self.trees().iter().map(leaves).sum()
    }

    pub(crate) fn ranked(self) -> Tree {
        self.trees()[0]
    }

    pub(crate) fn by_name(self) -> Tree {
        let tree = self.trees()[self.trees().len() - 1];
        assert_ne!(tree.order, Order::Position, "{self:?} has no named items");
        tree
    }

    /// Whether putting an item that is there already counts as a change, as it does in Valkey.
    pub(crate) fn is_touched_by_any_put(self) -> bool {
        self == Type::Hash
    }

    /// The metadata of a new collection. Its length is fixed for the type. A collection with
    /// metadata lives on when it has no items.
    pub(crate) fn blank_metadata(self) -> &'static [u8] {
        match self {
            Type::Stream => &[0; stream::METADATA_BYTES],
            Type::GroupedStream => &[0; stream::GROUPED_METADATA_BYTES],
            Type::Chunks => &[0; string::METADATA_BYTES],
            _ => &[],
        }
    }
}
