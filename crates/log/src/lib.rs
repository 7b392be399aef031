//! A master's memory: every value is an entry in a log, and an index refers to the newest of each
//! key.
//!
//! The log knows nothing of backups. It is made of *buffers*, segments in memory, which reach the
//! log on disk in one of two ways:
//!
//! - Writes go to the head buffer, and leave in order through [`Log::take_appended`].
//! - Replayed entries and the cleaner's survivors go to side buffers, which a [`Revision`] adds
//!   whole.
//!
//! Position means nothing: of the entries for one key, the one with the highest sequence number
//! wins. So an overwrite needs no tombstone, and a delete's is kept while the disk has a value for
//! it to hide.
//!
//! A write that changes little of a value goes to the head as a *patch*. Memory still has the whole value,
//! as a *composite* in a buffer without replicas, so no reader meets a patch.
//!
//! [`Log`] is the only way in. It is made of parts, each with private state and tests of its own:
//!
//! | module | what it owns |
//! |---|---|
//! | `log` | the parts, and the order in which they are called: start here |
//! | `store` | the buffers and the index, and so which entries are live |
//! | `tail` | the head, sequence numbers, and the records that are not saved yet |
//! | `disk_log` | the size of the log on disk, and the revisions to it |
//! | `memory` | what counts as full, and which writes are refused or held |
//! | `replay` | entries that come from another master, and keys looked up ahead of them |
//! | `cleaner` | compaction of memory, merging on disk, and the choice of victims |
//! | `sweeper` | finding expired keys, and dropping tombstones |
//! | `observers` | snapshots of a slot, orphaned collections, and the indexes of receipts, commits and scars |
//! | `locks` | the keys that are lent to requests across slots |
//! | `reservations` | the keys that long requests are using |
//! | `turn` | the time limit on one step of background work |

#![warn(missing_docs)]

mod cleaner;
mod cut;
mod disk_bound;
mod disk_log;
mod far_ties;
#[cfg(test)]
mod fixture;
mod locks;
mod log;
mod memory;
mod observers;
mod remains;
mod replay;
mod reservations;
mod store;
mod sweeper;
mod tail;
mod turn;

pub use cut::{Cut, Cutter, Instant, Patch};
pub use disk_log::{Revision, RevisionId, Role, SideBuffer};
pub use far_ties::FarTies;
pub use locks::{Grip, Locks};
pub use log::{
    Config, Gap, Log, Outdated, Prefix, RunningCommit, Surveys, dates, drop_unsaved, image, lots,
};
pub use memory::{AppendError, Usage};
pub use observers::{
    CaptureStep, DueCursor, DueHashes, OrphanCandidate, OrphanCandidates, ReceiptCursor, SlotScars,
    decision_key, scar_key,
};
pub use remains::Remains;
pub use replay::{Lot, ReplayError, ReplayNeeds, Unsettled};
pub use reservations::{Denial, Rank, Reservations};
pub use scatterback_format::entry::{
    Date, Dates, Encoded, Entry, KEY_BYTES_MAX, Kind, Ties, Write, entries, whole_records,
};
pub use scatterback_format::fields::{FieldTimes, LaneTimes};
pub use scatterback_format::intent::{Intent, WriteList};
pub use scatterback_format::varint::Varint;
pub use store::{BufferId, PLACE_STEP, SlotState, hidden_tag, prefetch};
pub use sweeper::DATES_KEPT;
pub use tail::{Appended, Superseded};
