//! The types of collection, and how each uses the container. A new type is added here.

use crate::order::Order;
use crate::stream;
use crate::tree::Tree;
use scatterback_log::Kind;

/// The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Hash = 0,
    Set = 1,
    List = 2,
    SortedSet = 3,
    Stream = 4,
}

impl Type {
    const ALL: [Type; 5] = [
        Type::Hash,
        Type::Set,
        Type::List,
        Type::SortedSet,
        Type::Stream,
    ];

    /// None for a string, and for what is no key.
    pub fn of(kind: Kind, bytes: &[u8]) -> Option<Type> {
        let at = match kind {
            Kind::Collection => 0,
            Kind::Root => size_of::<u64>(),
            _ => return None,
        };
        Type::ALL.get(usize::from(*bytes.get(at)?)).copied()
    }

    /// What `TYPE` says of an entry.
    pub fn name_of(kind: Kind, bytes: &[u8]) -> &'static str {
        match Type::of(kind, bytes) {
            None => "string",
            Some(Type::Hash) => "hash",
            Some(Type::Set) => "set",
            Some(Type::List) => "list",
            Some(Type::SortedSet) => "zset",
            Some(Type::Stream) => "stream",
        }
    }

    /// The first tree gives the ranks. The last finds an item by its name, if it is sorted by hash.
    ///
    /// A change appends a whole leaf, and each leaf takes about 45 bytes of memory besides its
    /// items. A new score changes three leaves, so a sorted set's are the smallest.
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
            Type::List => const { &[tree(0, Order::Position, 1024)] },
            Type::SortedSet => const { &[tree(0, Order::Value, 176), tree(1, Order::Hash, 176)] },
            Type::Stream => const { &[tree(0, Order::Name, 1024)] },
        }
    }

    pub(crate) fn ranked(self) -> Tree {
        self.trees()[0]
    }

    pub(crate) fn by_name(self) -> Tree {
        let tree = self.trees()[self.trees().len() - 1];
        assert_eq!(tree.order, Order::Hash, "{self:?} has no named items");
        tree
    }

    /// Whether putting an item that is there already counts as a change, as it does in Valkey.
    pub(crate) fn is_touched_by_any_put(self) -> bool {
        self == Type::Hash
    }

    /// The note of a new collection. Every note of the type is as long. A collection with a note
    /// lives on when it has no items.
    pub(crate) fn blank_note(self) -> &'static [u8] {
        match self {
            Type::Stream => &[0; stream::NOTE_BYTES],
            _ => &[],
        }
    }
}
