//! Overwrites as fast as the master takes them, once half full and once nearly full.

use super::rig::{Rig, Turns, keys_taking};
use super::{Case, Churn};
use crate::bench::harness::Keys;
use anyhow::{Result, ensure};
use std::fmt;
use std::time::Instant;

#[derive(serde::Serialize)]
pub struct Comparison {
    case: Case,
    half_full: Run,
    full: Run,
    throughput_ratio: f64,
}

#[derive(serde::Serialize)]
struct Run {
    live_percent: f64,
    writes_per_second: f64,
    /// What the backups wrote, over three copies of what was appended.
    amplification: f64,
    /// The log on disk over the live entries, at the end.
    disk_ratio: f64,
    turns: Turns,
    peak_resident_bytes: Option<u64>,
}

pub fn compare(flags: &Churn, case: Case) -> Result<Comparison> {
    let at = |live| Rig::with(flags, flags.memory, |rig| run(flags, case, live, rig));
    let (half_full, full) = (at(50)?, at(flags.live)?);
    Ok(Comparison {
        case,
        throughput_ratio: full.writes_per_second / half_full.writes_per_second,
        half_full,
        full,
    })
}

fn run(flags: &Churn, case: Case, live_percent: u8, rig: &Rig) -> Result<Run> {
    let live_bytes = flags.memory * u64::from(live_percent) / 100;
    let (small, large) = (keys_taking("small", live_bytes, 100), keys_taking("large", live_bytes, 1000));
    let skew = if let Case::SmallZipf | Case::LargeZipf | Case::ShiftZipf = case { 0.99 } else { 0.0 };
    let first = if let Case::LargeEven | Case::LargeZipf = case { &large } else { &small };
    let shifts = matches!(case, Case::ShiftEven | Case::ShiftZipf);
    let bytes = flags.memory * u64::from(flags.times);

    rig.crew.load(first)?;
    let (start, written_before) = (Instant::now(), rig.disk_bytes_written()?);
    let writes = if shifts {
        rig.overwrite(&small, skew, bytes / 2)?
            + shift(rig, &small, &large)?
            + rig.overwrite(&large, skew, bytes / 2)?
    } else {
        rig.overwrite(first, skew, bytes)?
    };
    let (seconds, written) = (start.elapsed().as_secs_f64(), rig.disk_bytes_written()? - written_before);
    let reading = rig.read_now()?;

    rig.crew.check(if shifts { &large } else { first })?;
    if shifts {
        rig.crew.sweep("checking", small.count(), async |client, id| {
            ensure!(
                client.get(small.name(id)).await?.is_none(),
                "{} was deleted, and is back",
                small.name(id)
            );
            Ok(())
        })?;
    }
    Ok(Run {
        live_percent: 100.0 * reading.live,
        writes_per_second: writes as f64 / seconds,
        amplification: written / 3.0 / (bytes + if shifts { live_bytes } else { 0 }) as f64,
        disk_ratio: reading.disk,
        turns: reading.turns,
        peak_resident_bytes: reading.resident_bytes,
    })
}

/// Each large value takes the place of a few small ones from all over the log, so the master stays full.
/// Returns how many writes that was.
fn shift(rig: &Rig, small: &Keys, large: &Keys) -> Result<u64> {
    rig.crew.sweep("shifting", large.count(), async |client, id| {
        for old in (id..small.count()).step_by(large.count() as usize) {
            ensure!(client.delete(small.name(old)).await?, "{} was lost", small.name(old));
        }
        Ok(large.write(client, id).await?)
    })?;
    Ok((small.count() + large.count()).into())
}

impl Comparison {
    pub const HEADING: &str = "  case          live   writes/s   ratio   disk writes   disk log   turns under 1 ms   longest   peak memory";
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (run, ratio) in [(&self.half_full, 1.0), (&self.full, self.throughput_ratio)] {
            let Run { live_percent, writes_per_second, amplification, disk_ratio, turns, .. } = run;
            write!(f, "  {:<12}{live_percent:>5.1}%{writes_per_second:>11.0}{ratio:>8.2}", self.case)?;
            write!(f, "{amplification:>13.2}x{disk_ratio:>10.2}x{:>18.3}%", turns.percent_under_1_ms)?;
            write!(f, "{:>7.1} ms", turns.longest_us as f64 / 1e3)?;
            run.peak_resident_bytes.iter().try_for_each(|bytes| write!(f, "{:>10} MiB", bytes >> 20))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
