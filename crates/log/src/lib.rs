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
//! | file | concept |
//! |---|---|
//! | `log` | slots and reads: start here |
//! | `buffer`, `region` | where entries are |
//! | `index`, `table` | finding a key's newest entry |
//! | `append`, `unsaved` | writes, and their way to the backups |
//! | `saved` | reading a key as it was before its unsaved writes |
//! | `capture` | reading a whole slot as it was at one instant |
//! | `replay`, `export` | entries that come from another master, or go to one |
//! | `settled` | keys that were looked up ahead of a replay |
//! | `shedding` | dropping what was replayed, when its slots are handed on |
//! | `page_pool` | memory that another thread makes ready |
//! | `revision` | changing which buffers are on disk |
//! | `memory`, `overdraft` | what counts as full, and the exception after a crash |
//! | `cleaner`, `victims` | when to clean, and what |
//! | `compaction`, `merge` | cleaning memory alone, and the disk too |
//! | `sweeper`, `survey` | expiry, and dropping tombstones |
//! | `suspects`, `roster` | finding the hidden entries that commands clean up themselves |
//! | `damage` | entries that go bad in memory |
//! | `turn` | keeping background work short |

mod append;
mod buffer;
mod capture;
mod cleaner;
mod compaction;
mod damage;
mod export;
mod index;
mod log;
mod memory;
mod merge;
mod overdraft;
mod page_pool;
mod region;
mod replay;
mod revision;
mod roster;
mod saved;
mod settled;
mod shedding;
mod survey;
mod suspects;
mod sweeper;
mod table;
mod turn;
mod unsaved;
mod victims;

pub use append::AppendError;
pub use buffer::BufferId;
pub use capture::CaptureStep;
pub use index::{SlotState, hidden_tag};
pub use log::{Config, Log};
pub use memory::Usage;
pub use replay::{ReplayError, ReplayNeeds, Unsettled};
pub use revision::{Revision, RevisionId, SideBuffer};
pub use roster::RosterPlace;
pub use saved::Superseded;
pub use scatterback_format::entry::{
    Corrupt, Entry, FORMAT_VERSION, KEY_BYTES_MAX, Kind, RawEntry, Write,
};
pub use scatterback_format::entry::{entries, whole_records};
pub use suspects::{Suspect, Suspects};
pub use unsaved::Appended;
