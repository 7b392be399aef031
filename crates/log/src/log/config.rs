//! The sizes of a log.

/// What is fixed for the life of a [`Log`](super::Log).
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most that entries, garbage and index may take together.
    pub memory_bytes: usize,
    /// The size of a buffer, which is also that of the largest record.
    pub segment_bytes: usize,
    /// It must be unknown to clients, so that they cannot choose keys that collide.
    pub hash_seed: [u64; 2],
}
