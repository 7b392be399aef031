//! What comes before [`Writer::finish`].

use super::compare::compare;
use super::{Store, Writer};
use anyhow::{bail, ensure};
use scatterback_protocol::SlotRange;
use std::cell::Cell;
use std::time::Duration;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const STILL_WRITTEN: &str =
    "the source is still being written. Stop its writers, and run the same command";

/// Whether the copy is to be finished without another look at its source, given the flags `--finish` and `--promote`.
pub async fn is_past_source(
    target: &Store,
    slots: SlotRange,
    finish: bool,
    promote: bool,
) -> anyhow::Result<bool> {
    let (copied, is_finishing) = Writer::survey(target, slots).await?;
    ensure!(
        !is_finishing || finish || promote,
        "a --finish was interrupted; run it again"
    );
    if is_finishing {
        tracing::warn!(
            "this ends an interrupted run, so the copy lacks whatever the source has been given since"
        );
    }
    let lacking = slots.count() - copied;
    if promote && !is_finishing && lacking > 0 {
        tracing::warn!(
            "{lacking} slots were not following the source, and may lack keys or parts of them"
        );
    }
    Ok(is_finishing || promote)
}

/// Compares all keys, and returns their number. The tool must go on meanwhile, and count in `writes` each change that
/// cannot be an expiry. That shows whether anyone still writes.
pub async fn verify(
    [source, target]: [&Store; 2],
    slots: SlotRange,
    writes: &Cell<u64>,
    drain: impl AsyncFn() -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    drain().await?;
    let before = writes.get();
    let written = async {
        while writes.get() == before {
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
    };
    tracing::info!("comparing all keys");
    let compared = tokio::select! {
        compared = compare(source, target, slots) => compared,
        () = written => bail!(STILL_WRITTEN),
    };
    drain().await?;
    ensure!(writes.get() == before, STILL_WRITTEN);
    compared
}
