//! What work on a collection costs, and so whether to edit it in place or to build it anew.

use crate::types::Type;

/// What sorting an item and building a tree around it costs, in bytes copied.
pub const BUILD_WORK: usize = 192;
/// A change to one item costs about as much as building a collection anew costs for this many
/// bytes.
pub const EDIT_IN_BYTES_BUILT: u64 = 256;
/// The same for items that are found by name, since those share their pages' writes.
const BATCHED_EDIT_IN_BYTES_BUILT: u64 = 64;
/// Up to this size, building anew is also worth it for the full pages that it leaves.
const SMALL_BYTES_MAX: u64 = 1 << 20;
/// Fewer changes than this are always made one by one.
pub const BATCH_MIN: u64 = 16;
/// What any command on a collection costs, however little it finds there.
pub const OPEN_WORK: usize = 1024;
/// What an edit costs besides its pages, and what hashing a byte costs, in bytes copied.
pub const EDIT_WORK: usize = 512;
pub const HASH_BYTE_WORK: usize = 2;

/// What the choice depends on.
#[derive(Clone, Copy)]
pub struct Size {
    pub of: Type,
    pub items: u64,
    pub item_bytes: u64,
}

impl Size {
    /// Whether to build the collection anew from `kept` neighbouring items, in place of removing
    /// the others. With one tree an edit removes a whole leaf's items, and with two only one item.
    pub fn is_cheaper_to_keep(self, kept: u64) -> bool {
        let removed = self.items.saturating_sub(kept);
        let edits = match self.of.trees() {
            [tree] => removed * self.average_item_bytes() / tree.leaf_bytes_max as u64,
            _ => removed,
        };
        kept == 0 || self.is_cheaper_to_build(edits, kept)
    }

    /// Whether to build the collection anew in place of so many edits.
    pub fn is_cheaper_to_rebuild(self, edits: usize) -> bool {
        self.is_cheaper_to_build(edits as u64, self.items)
    }

    fn is_cheaper_to_build(self, edits: u64, kept: u64) -> bool {
        let kept_bytes = kept * self.average_item_bytes().max(16);
        let has_names = !matches!(self.of, Type::List | Type::Stream);
        // The rows that one command of a group changes lie side by side, and share even more.
        let is_batched =
            self.of == Type::GroupedStream || has_names && kept_bytes > SMALL_BYTES_MAX;
        let each = match is_batched {
            true => BATCHED_EDIT_IN_BYTES_BUILT,
            false => EDIT_IN_BYTES_BUILT,
        };
        edits >= BATCH_MIN && kept_bytes <= edits * each
    }

    fn average_item_bytes(self) -> u64 {
        self.item_bytes / self.items.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(of: Type, items: u64) -> Size {
        Size {
            of,
            items,
            item_bytes: items * 32,
        }
    }

    #[test]
    fn many_edits_rebuild_a_collection_that_is_not_much_larger() {
        for (items, edits, rebuilds) in [
            (10, 15, false),
            (10, 16, true),
            (1_000, 124, false),
            (1_000, 125, true),
            (5_000_000, 1_000_000, false),
            (5_000_000, 2_500_000, true),
        ] {
            let found = size(Type::Hash, items).is_cheaper_to_rebuild(edits);
            assert_eq!(found, rebuilds, "{items} {edits}");
        }
    }

    #[test]
    fn a_list_is_trimmed_in_place_for_longer_than_a_sorted_set() {
        for (of, kept, rebuilds) in [
            (Type::List, 0, true),
            (Type::List, 100, true),
            (Type::List, 500, false),
            (Type::SortedSet, 500, true),
            (Type::SortedSet, 990, false),
        ] {
            let found = size(of, 1_000).is_cheaper_to_keep(kept);
            assert_eq!(found, rebuilds, "{of:?} {kept}");
        }
    }
}
