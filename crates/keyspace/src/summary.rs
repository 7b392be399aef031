//! What is kept of a view whose request takes effect later.

#[cfg(doc)]
use crate::view::{Effects, View};
use scatterback_protocol::Seq;

/// A job's or a trade's [`Effects`] other than its writes, away from its view.
pub struct Summary {
    /// See [`Effects::only_removes`].
    pub only_removes: bool,
    /// See [`View::has_used_time`].
    pub has_used_time: bool,
    /// See [`Effects::work`].
    pub work: usize,
    /// See [`Effects::only_expiries`].
    pub only_expiries: Option<u64>,
    pub(crate) newest_seen: Seq,
    pub(crate) first_expiry_ms: Option<u64>,
    /// See [`Effects::awaited`].
    pub awaited: Vec<Vec<u8>>,
    /// Hits, misses and expired keys.
    pub(crate) counts: [u32; 3],
    pub(crate) expired_fields: u64,
}
