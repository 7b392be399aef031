//! Parts of a source that are missing.

use crate::{Kind, Ties, Write};
use scatterback_protocol::Seq;

/// Why a slot that is being replayed may lack some of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// A segment cannot be found at present.
    Open,
    /// An operator has given up part of a source, and the keys are yet to be checked.
    Accepted,
    /// They are checked, but this log has no copies of the entries that it has inherited, which go
    /// up to this number. It may have read some of them from the part that was given up.
    Uncopied(Seq),
}

impl Gap {
    /// Whether a check after a loss could yet undo this write, or be misled by it. Its request `has_read` keys, and
    /// no source has an entry above `final_above`.
    pub fn bars(self, write: &Write, has_read: bool, final_above: Option<Seq>) -> bool {
        // A write that is made from a lost or older value would pass for its successor, and one with
        // ties might be withheld (rule: no-torn-transactions).
        let (must_wait, newest_at_risk) = match self {
            Gap::Open => (false, final_above),
            Gap::Accepted => (write.ties != Ties::None || has_read, final_above),
            Gap::Uncopied(inherited_up_to) => (write.ties != Ties::None, Some(inherited_up_to)),
        };
        // A large collection may have pages in a missing segment (rule: no-torn-collections). Its id is the
        // number of its first entry.
        let is_at_risk =
            |id: &[u8; 8]| Seq(u64::from_le_bytes(*id)) <= newest_at_risk.unwrap_or_default();
        must_wait || write.kind == Kind::Root && write.value.first_chunk().is_some_and(is_at_risk)
    }
}
