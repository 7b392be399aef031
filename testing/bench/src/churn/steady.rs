//! One server's share of a large game's traffic, on a full master that has long been cleaning.
//!
//! A second master holds the same keys with memory to spare, and has no garbage worth cleaning yet.
//! The traffic goes to each in turn, so that whatever else the machine is doing falls on both
//! alike.

use super::Churn;
use super::rig::{Rig, Turns, keys_taking};
use crate::harness::{Keys, Latencies, Pace, Percentiles, Waiting, Zipf, block_on};
use anyhow::Result;
use fastrand::Rng;
use std::cell::Cell;
use std::fmt;
use std::time::{Duration, Instant};

const READS_PER_SECOND: f64 = 15_000.0;
const WRITES_PER_SECOND: f64 = 3_750.0;
const VALUE_BYTES: usize = 500;
const SKEW: f64 = 0.99;
const WINDOW: Duration = Duration::from_millis(500);
/// The full master gets more windows than the other, whose garbage must stay below the cleaner's
/// notice.
const WINDOWS_PER_ROUND: u32 = 4;
/// The new keys that one window can write, with a wide margin.
const NEW_BYTES_PER_WINDOW: u64 = 2 << 20;

#[derive(serde::Serialize)]
pub struct Report {
    live_percent: f64,
    backup_megabytes_per_second: f64,
    /// The log on disk over the live entries, sampled after each window.
    disk_ratio_mean: f64,
    disk_ratio_max: f64,
    reads_at_rest: Percentiles,
    reads_while_cleaning: Percentiles,
    reads_while_growing: Percentiles,
    /// Those of the master at rest, which should have had none of cleaning.
    turns_at_rest: Turns,
    /// Those of the full master, its warming up included.
    turns: Turns,
}

pub fn run(flags: &Churn) -> Result<Report> {
    Rig::with(flags, flags.memory, |full| {
        Rig::with(flags, 4 * flags.memory, |roomy| measure(flags, full, roomy))
    })
}

fn measure(flags: &Churn, full: &Rig, roomy: &Rig) -> Result<Report> {
    let live_bytes = flags.memory * u64::from(flags.live) / 100;
    let rounds = (live_bytes / 10_000_000).clamp(1, 24);
    let [full_keys, roomy_keys] = [(); 2].map(|()| keys_taking("match", live_bytes, VALUE_BYTES));
    let new_keys = keys_taking("fresh", rounds * NEW_BYTES_PER_WINDOW, VALUE_BYTES);
    full.crew.load(&full_keys)?;
    full.overwrite(&full_keys, SKEW, flags.memory * u64::from(flags.times))?;
    roomy.crew.load(&roomy_keys)?;

    let (ranks, next_new) = (Zipf::new(full_keys.count(), SKEW), Cell::new(0));
    let [mut at_rest, mut cleaning, mut growing] = [(); 3].map(|()| Latencies::default());
    let (written_before, mut disk_ratios) = (full.disk_bytes_written()?, Vec::new());
    block_on(async {
        let (to_full, to_roomy) = (full.crew.connect().await?, roomy.crew.connect().await?);
        for _ in 0..rounds {
            for _ in 0..WINDOWS_PER_ROUND {
                window(
                    &to_full,
                    &full_keys,
                    &ranks,
                    |id| (&full_keys, id),
                    &mut cleaning,
                )
                .await?;
                disk_ratios.push(full.read(&to_full).await?.disk);
            }
            window(
                &to_roomy,
                &roomy_keys,
                &ranks,
                |id| (&roomy_keys, id),
                &mut at_rest,
            )
            .await?;
            let new_key = |_| {
                (
                    &new_keys,
                    next_new.replace(next_new.get() + 1) % new_keys.count(),
                )
            };
            window(&to_roomy, &roomy_keys, &ranks, new_key, &mut growing).await?;
        }
        Ok(())
    })?;
    let written = full.disk_bytes_written()? - written_before;
    let reading = full.read_now()?;
    full.crew.check(&full_keys)?;
    roomy.crew.check(&roomy_keys)?;
    Ok(Report {
        live_percent: 100.0 * reading.live,
        backup_megabytes_per_second: written
            / 1e6
            / (WINDOW.as_secs_f64() * disk_ratios.len() as f64),
        disk_ratio_mean: disk_ratios.iter().sum::<f64>() / disk_ratios.len() as f64,
        disk_ratio_max: disk_ratios.iter().copied().fold(0.0, f64::max),
        reads_at_rest: at_rest.percentiles(),
        reads_while_cleaning: cleaning.percentiles(),
        reads_while_growing: growing.percentiles(),
        turns_at_rest: roomy.read_now()?.turns,
        turns: reading.turns,
    })
}

/// Reads `keys`, and writes wherever `written` sends the key that was drawn.
async fn window<'a>(
    client: &scatterback_client::Client,
    keys: &'a Keys,
    ranks: &Zipf,
    written: impl Fn(u32) -> (&'a Keys, u32),
    reads: &mut Latencies,
) -> Result<()> {
    let per_second = READS_PER_SECOND + WRITES_PER_SECOND;
    let begin = |due: Instant, rng: &mut Rng| {
        let id = ranks.draw(rng);
        let write = (rng.f64() * per_second < WRITES_PER_SECOND).then(|| written(id));
        async move {
            match write {
                Some((keys, id)) => Ok(keys.write(client, id).await.map(|()| None)?),
                None => Ok(keys.read(client, id).await.map(|()| Some(due.elapsed()))?),
            }
        }
    };
    let (pace, until) = (
        Pace {
            per_second,
            waiting: Waiting::Spin,
            rng: Rng::new(),
        },
        Instant::now() + WINDOW,
    );
    pace.run(
        |now| now < until,
        begin,
        |wait| wait.into_iter().for_each(|wait| reads.record(wait)),
    )
    .await
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report {
            live_percent,
            backup_megabytes_per_second,
            disk_ratio_mean,
            disk_ratio_max,
            turns,
            ..
        } = self;
        writeln!(
            f,
            "At {READS_PER_SECOND} reads and {WRITES_PER_SECOND} writes a second, {live_percent:.1}% live:"
        )?;
        writeln!(
            f,
            "  a backup writes {backup_megabytes_per_second:.1} MB/s, cleaning included"
        )?;
        writeln!(
            f,
            "  the log on disk is {disk_ratio_mean:.2} times the live entries, and {disk_ratio_max:.2} at most"
        )?;
        let longest_ms = turns.longest_us as f64 / 1e3;
        writeln!(
            f,
            "  {:.3}% of the turns took under 1 ms, the longest {longest_ms:.1} ms",
            turns.percent_under_1_ms
        )?;
        writeln!(
            f,
            "\n  {:<28}{}   p99 ratio",
            "reads, microseconds",
            Percentiles::HEADING
        )?;
        for (what, reads) in [
            ("at rest", self.reads_at_rest),
            ("while cleaning", self.reads_while_cleaning),
            ("while the index grows", self.reads_while_growing),
        ] {
            writeln!(
                f,
                "  {what:<28}{reads}{:>12.2}",
                reads.p99_us / self.reads_at_rest.p99_us
            )?;
        }
        Ok(())
    }
}
