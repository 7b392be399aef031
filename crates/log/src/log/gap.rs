//! Parts of a source that are missing.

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
