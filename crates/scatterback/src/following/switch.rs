//! `--compare` and `--switch`, on the side that asks. It chooses the horizons, and decides that the switch has happened.

use super::requests::{Asker, Counts, Task};
use crate::copying::{Store, record};
use anyhow::{Context, ensure};
use scatterback_protocol::SlotRange;
use std::time::Duration;
use tokio::time::Instant;

/// The last round stops the source's writes, and takes about as long as the one before it.
const QUICK_ROUND: Duration = Duration::from_millis(250);
/// How far ahead the horizon lies. If the switch fails and that passes, the slots must be copied again. But the
/// nearer it is, the fewer deadlines are left for the last round.
const MARGIN_FIRST: Duration = Duration::from_secs(60);
const MARGIN_MIN: Duration = Duration::from_secs(2);

pub async fn compare(target: &Store, slots: SlotRange) -> anyhow::Result<()> {
    let ask = async |asker: &mut Asker| asker.ask(Task::Compare).await;
    report(&Asker::with(target, slots, ask).await?);
    Ok(())
}

pub async fn switch(target: &Store, slots: SlotRange) -> anyhow::Result<()> {
    let switch = async |asker: &mut Asker| {
        let began = Instant::now();
        report(&asker.ask(Task::Prepare).await?);
        release_most(asker, target, began.elapsed()).await?;
        let stopped = Instant::now();
        let ranges = Vec::from_iter(asker.ask(Task::Stop).await?.iter().map(|it| it.0));
        let is_done = record::commit(target, &ranges, asker.name()).await?;
        ensure!(
            is_done,
            "a `scatterback follow` has given it up or been restarted"
        );
        Ok(stopped)
    };
    let stopped = Asker::with(target, slots, switch).await;
    let seconds = stopped
        .context("nothing was switched")?
        .elapsed()
        .as_secs_f64();
    println!(
        "Switched, after stopping the writes for {seconds:.2} s. The source now refuses them, and the cluster is ready for use."
    );
    Ok(())
}

/// `comparison` is how long that has taken to go through all keys.
async fn release_most(
    asker: &mut Asker<'_>,
    target: &Store,
    comparison: Duration,
) -> anyhow::Result<()> {
    let (mut margin, mut horizon_ms) = (MARGIN_FIRST + 4 * comparison, u64::MAX);
    let ms = |time: Duration| time.as_millis() as u64;
    for round in 0.. {
        horizon_ms = horizon_ms.min(target.time_ms().await? + ms(margin));
        let began = Instant::now();
        asker.ask(Task::Release(horizon_ms)).await?;
        let took = began.elapsed();
        let is_last_chance = target.time_ms().await? + ms(2 * took + MARGIN_MIN / 2) > horizon_ms;
        if took < QUICK_ROUND || is_last_chance {
            break;
        } else if round > 0 {
            margin = (margin / 4).max(MARGIN_MIN + 3 * took);
        }
    }
    Ok(())
}

fn report(answers: &[(SlotRange, Counts)]) {
    let sum = |of: fn(&Counts) -> u64| answers.iter().map(|it| of(&it.1)).sum::<u64>();
    println!(
        "All {} keys are the same on both sides.",
        sum(|it| it.compared)
    );
    if let outlined @ 1.. = sum(|it| it.outlined) {
        println!(
            "{outlined} of them are too large to be read whole, so only their lengths and deadlines were compared."
        );
    }
}
