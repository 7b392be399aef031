//! Reclaims the memory and the disk space that garbage takes.
//!
//! Memory is short long before the disk's garbage matters, and copying within memory is far cheaper
//! than copying to three backups. So there are two levels, as in RAMCloud, each with a part that
//! decides when to clean and a job that does it:
//!
//! | level | runs when | decides | job |
//! |---|---|---|---|
//! | compaction | memory is nearly used up | [`Compactor`] | [`compaction`] |
//! | merging | a recovery would have too much to read | [`Merger`] | [`merge`] |
//!
//! Both choose their buffers through [`Candidates`].

mod compaction;
mod compactor;
mod merge;
mod merger;
mod victims;

pub(crate) use compactor::Compactor;
pub(crate) use merger::Merger;
pub(crate) use victims::Candidates;

/// A batch of large entries ends after this many bytes.
const BATCH_BYTES: usize = 32 << 10;
