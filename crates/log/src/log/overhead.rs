//! At the limit on growth, a request that adds no data still adds its *overhead*: a receipt, and across slots a
//! promise, a verdict and the old versions in its intents. All that goes again by itself, so it draws on an allowance.

use super::Log;
use super::size::check_size;
use crate::memory::{Allowance, AppendError, Purpose};
use scatterback_format::entry::{Entry, Kind, Write};
use scatterback_format::intent::Intent;
use scatterback_protocol::{AssignmentId, Seq, Slot};

/// Appends a record that has been refused as growth, if only its overhead is.
#[cold]
pub(super) fn append(log: &mut Log, slot: Slot, writes: &[Write]) -> Result<Seq, AppendError> {
    let (record_bytes, _) = check_size(log, slot, writes)?;
    let growth = record_bytes.saturating_sub(log.store.replaced_bytes(slot, writes));
    let is_small = is_small(writes, growth);
    if adds_data(log, slot, writes) || !(log.budget).allows(Allowance::Changes, growth, is_small) {
        return Err(AppendError::OutOfMemory);
    }
    let seq = log.append_record(slot, writes, Purpose::Exempt)?;
    log.budget.draw(Allowance::Changes, growth);
    Ok(seq)
}

/// Intents go within a moment, so only a receipt can be too large.
fn is_small(writes: &[Write], growth: usize) -> bool {
    Allowance::is_small(growth) || writes.iter().all(|it| it.kind != Kind::Receipts)
}

fn adds_data(log: &Log, slot: Slot, writes: &[Write]) -> bool {
    use Kind::{Decision, DedupWatermark, Promise, Receipts, Tombstone, Verdict};
    let (mut plain, mut before, mut after) = (Vec::new(), 0, 0);
    for &write in writes {
        match (write.kind, Intent::of(&entry_of(slot, write))) {
            (Receipts | DedupWatermark | Decision | Promise | Verdict, _) => {}
            (_, Some(intent)) => {
                before += data_bytes(intent.current(false));
                after += data_bytes(intent.current(true));
            }
            (kind, None) => {
                after += usize::from(kind != Tombstone) * write.encoded_bytes();
                plain.push(write);
            }
        }
    }
    after > before + log.store.replaced_bytes(slot, &plain)
}

pub(super) fn entry_of(slot: Slot, write: Write) -> Entry {
    Entry {
        slot,
        assignment: AssignmentId(0),
        seq: Seq(0),
        kind: write.kind,
        expires_at_ms: write.expires_at_ms,
        key: write.key,
        value: write.value,
        ties: write.ties,
        dates: write.dates,
    }
}

/// Without ties and dates, which an intent's new version cannot shed.
fn data_bytes(version: Entry) -> usize {
    let bare = Write {
        kind: version.kind,
        expires_at_ms: version.expires_at_ms,
        value: version.value,
        ..Write::tombstone(version.key)
    };
    usize::from(version.kind != Kind::Tombstone) * bare.encoded_bytes()
}
