//! Which records are too large for the log.

use super::Log;
use crate::memory::AppendError;
use scatterback_format::entry::{Kind, Write};
use scatterback_protocol::Slot;
use std::borrow::Cow;

/// Returns the size of the record, and its writes in the order in which to append them.
///
/// A log with larger segments may have left entries here that are beyond this one's limits. So a
/// write may exceed those, if its value is no longer than its key's, or than one that the record
/// deletes. If the record then exceeds a segment, the largest write goes last, because every entry
/// must begin within a segment's length of the start of its buffer.
#[inline]
pub(super) fn check_size<'a, 'w>(
    log: &Log,
    slot: Slot,
    writes: &'a [Write<'w>],
) -> Result<(usize, Cow<'a, [Write<'w>]>), AppendError> {
    if let Ok(bytes) = log.budget.check_size(writes) {
        return Ok((bytes, Cow::Borrowed(writes)));
    }
    let old_bytes = |write: &Write| log.get(slot, write.key).map(|old| old.value.len());
    let tombstones = writes.iter().filter(|it| it.kind == Kind::Tombstone);
    let deleted_bytes = match log.are_sizes_checked {
        true => usize::MAX,
        false => tombstones.filter_map(old_bytes).max().unwrap_or(0),
    };
    let fits = |write: &Write| log.budget.check_size(&[*write]).is_ok();
    let is_inherited = |write: &Write| {
        let is_moved = (log.value_bytes_max() + 1..=deleted_bytes).contains(&write.value.len());
        old_bytes(write) >= Some(write.value.len())
            || is_moved && fits(&Write::tombstone(write.key))
    };
    let bytes = writes.iter().map(Write::encoded_bytes).sum();
    if !writes.iter().all(|it| fits(it) || is_inherited(it)) {
        return Err(AppendError::TooLarge);
    } else if bytes <= log.record_bytes_max() {
        return Ok((bytes, Cow::Borrowed(writes)));
    }
    let largest = (0..writes.len()).max_by_key(|&at| writes[at].encoded_bytes());
    let mut others = writes.to_vec();
    let large = others.remove(largest.expect("an empty record is not too large"));
    let is_beyond_limits = !fits(&large) || large.encoded_bytes() > log.record_bytes_max() / 2;
    if !(is_inherited(&large) && is_beyond_limits)
        || bytes - large.encoded_bytes() >= log.record_bytes_max()
        || others.iter().any(|it| it.key == large.key)
    {
        return Err(AppendError::TooLarge);
    }
    others.push(large);
    Ok((bytes, Cow::Owned(others)))
}
