//! How far a copy is on its way to being a store of its own. One hash of the target has that for each range of slots,
//! so one write can end the copies of all ranges. A range that is only being followed has no stage.

use super::batch::position_key;
use super::{Store, Writer, each_slot, own_key};
use crate::snapshots::take::slot_range;
use anyhow::{Context, bail, ensure};
use scatterback_client::{Command, Reply, Slot};
use scatterback_protocol::SlotRange;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Some deadlines are true ones. Nothing expires by them before this time of the target's.
    Released(u64),
    /// The same, and the source takes no writes, the copy has all that it took, and no deadline is held.
    Stopped(u64),
    /// All deadlines are being released, whatever the source does.
    Promoting,
    /// The copy may be in use. Nothing undoes this.
    Done,
}

impl Stage {
    fn text(self) -> String {
        match self {
            Stage::Released(until_ms) => format!("released {until_ms}"),
            Stage::Stopped(until_ms) => format!("stopped {until_ms}"),
            Stage::Promoting => "promoting".into(),
            Stage::Done => "done".into(),
        }
    }

    fn parse(text: &str) -> Option<Stage> {
        Some(match text.split_once(' ').unwrap_or((text, "")) {
            ("released", until_ms) => Stage::Released(until_ms.parse().ok()?),
            ("stopped", until_ms) => Stage::Stopped(until_ms.parse().ok()?),
            ("promoting", "") => Stage::Promoting,
            ("done", "") => Stage::Done,
            _ => return None,
        })
    }
}

fn stages_key() -> String {
    own_key(Slot::at(0), "stages")
}

pub async fn read(target: &Store, slots: SlotRange) -> anyhow::Result<Option<Stage>> {
    for (range, stage) in target.texts_of_hash(&stages_key()).await? {
        let unknown = || format!("the key {} has something unknown", stages_key());
        let range = slot_range(&range).ok().with_context(unknown)?;
        if range.overlaps(slots) {
            ensure!(
                range == slots,
                "a switch of other slots has not ended. Run the same command with --slots {range} first"
            );
            return Stage::parse(&stage).with_context(unknown).map(Some);
        }
    }
    Ok(None)
}

/// Returns whether the writer's slots are [done](Stage::Done), in which case they stay so.
pub async fn set(writer: &Writer, stage: Option<Stage>) -> anyhow::Result<bool> {
    let (slots, position) = (writer.slots(), position_key(writer.slots().first));
    let script = Command::write("EVAL", include_str!("stage.lua")).routed_by(&position);
    let script = script.number(2).arg(position).arg(stages_key());
    let script = script.arg(writer.stamp_start()).arg(slots.to_string());
    let script = script.arg(stage.map(Stage::text).unwrap_or_default());
    match writer.store().call(script).await?.into_bytes() {
        Some(stage) => Ok(stage == Stage::Done.text().as_bytes()),
        None => bail!(
            "another process has taken over the copy in slot {}",
            slots.first
        ),
    }
}

/// Makes all these ranges done, if all are stopped. `attempt` is a name that no other call has.
pub async fn commit(target: &Store, ranges: &[SlotRange], attempt: &str) -> anyhow::Result<bool> {
    let receipt = own_key(Slot::at(0), "receipt");
    let script = Command::write("EVAL", include_str!("commit.lua")).routed_by(&receipt);
    let script = script
        .number(2)
        .arg(stages_key())
        .arg(&receipt)
        .arg(attempt);
    let script = (ranges.iter().map(SlotRange::to_string)).fold(script, Command::arg);
    let is_done = target.call(script).await? == Reply::Integer(1);
    // It is only tidy, and the application's writes are waiting.
    drop(target.client.try_call(Command::write("DEL", receipt)).await);
    Ok(is_done)
}

/// Removes what a copy that is done has left in the target.
pub async fn clean_up(target: &Store, slots: SlotRange) -> anyhow::Result<()> {
    let forget = async |slot| {
        Ok(target
            .call(Command::write("DEL", position_key(slot)))
            .await?)
    };
    each_slot(slots.iter().collect(), forget).await?;
    let forget = Command::write("HDEL", stages_key()).arg(slots.to_string());
    Ok(target.call(forget).await.map(drop)?)
}
