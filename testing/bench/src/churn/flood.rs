//! Overwrites as fast as the master takes them, on a half full and on a nearly full one.
//!
//! They take turns, so that whatever else the machine is doing falls on both alike.

use super::rig::{Rig, Turns, keys_taking};
use super::{Case, Churn};
use crate::harness::Keys;
use anyhow::{Result, ensure};
use std::fmt;
use std::time::{Duration, Instant};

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
    /// The log on disk over the live entries, at the end. The half full master has rested by then.
    disk_ratio: f64,
    turns: Turns,
    peak_resident_bytes: Option<u64>,
}

/// A master under way.
struct Flood<'a> {
    rig: &'a Rig,
    live_bytes: u64,
    /// The keys that are there, and those that were deleted to make room for them.
    keys: Keys,
    deleted: Option<Keys>,
    writes: u64,
    appended_bytes: u64,
    elapsed: Duration,
    written_before: f64,
}

pub fn compare(flags: &Churn, case: Case) -> Result<Comparison> {
    Rig::with(flags, flags.memory, |one| {
        Rig::with(flags, flags.memory, |other| {
            alternate(flags, case, one, other)
        })
    })
}

fn alternate(flags: &Churn, case: Case, one: &Rig, other: &Rig) -> Result<Comparison> {
    let skew = if let Case::SmallZipf | Case::LargeZipf | Case::ShiftZipf = case {
        0.99
    } else {
        0.0
    };
    let value_bytes = if let Case::LargeEven | Case::LargeZipf = case {
        1000
    } else {
        100
    };
    let load =
        |rig, percent| Flood::load(rig, flags.memory * u64::from(percent) / 100, value_bytes);
    let mut floods = [load(one, 50)?, load(other, flags.live)?];
    for time in 0..flags.times {
        for flood in &mut floods {
            let start = Instant::now();
            if matches!(case, Case::ShiftEven | Case::ShiftZipf) && time == flags.times / 2 {
                flood.shift()?;
            }
            flood.writes += flood.rig.overwrite(&flood.keys, skew, flags.memory)?;
            flood.appended_bytes += flags.memory;
            flood.elapsed += start.elapsed();
        }
    }
    let (full, half_full) = (floods[1].finish()?, floods[0].finish()?);
    Ok(Comparison {
        case,
        throughput_ratio: full.writes_per_second / half_full.writes_per_second,
        half_full,
        full,
    })
}

impl<'a> Flood<'a> {
    fn load(rig: &'a Rig, live_bytes: u64, value_bytes: usize) -> Result<Flood<'a>> {
        let keys = keys_taking("first", live_bytes, value_bytes);
        rig.crew.load(&keys)?;
        let (elapsed, written_before) = (Duration::ZERO, rig.disk_bytes_written()?);
        Ok(Flood {
            rig,
            live_bytes,
            keys,
            deleted: None,
            writes: 0,
            appended_bytes: 0,
            elapsed,
            written_before,
        })
    }

    /// Each large value takes the place of a few small ones from all over the log, so the master
    /// stays full.
    fn shift(&mut self) -> Result<()> {
        let (small, large) = (&self.keys, keys_taking("later", self.live_bytes, 1000));
        self.rig
            .crew
            .sweep("shifting", large.count(), async |client, id| {
                for old in (id..small.count()).step_by(large.count() as usize) {
                    ensure!(
                        client.delete(small.name(old)).await?,
                        "{} was lost",
                        small.name(old)
                    );
                }
                Ok(large.write(client, id).await?)
            })?;
        self.writes += u64::from(small.count() + large.count());
        self.appended_bytes += self.live_bytes;
        self.deleted = Some(std::mem::replace(&mut self.keys, large));
        Ok(())
    }

    fn finish(&self) -> Result<Run> {
        let (written, reading) = (
            self.rig.disk_bytes_written()? - self.written_before,
            self.rig.read_now()?,
        );
        self.rig.crew.check(&self.keys)?;
        if let Some(deleted) = &self.deleted {
            self.rig
                .crew
                .sweep("checking", deleted.count(), async |client, id| {
                    let name = deleted.name(id);
                    ensure!(
                        client.get(&name).await?.is_none(),
                        "{name} was deleted, and is back"
                    );
                    Ok(())
                })?;
        }
        Ok(Run {
            live_percent: 100.0 * reading.live,
            writes_per_second: self.writes as f64 / self.elapsed.as_secs_f64(),
            amplification: written / 3.0 / self.appended_bytes as f64,
            disk_ratio: reading.disk,
            turns: reading.turns,
            peak_resident_bytes: reading.resident_bytes,
        })
    }
}

impl Comparison {
    pub const HEADING: &str = "  case          live   writes/s   ratio   disk writes   disk log   turns under 1 ms   longest   peak memory";
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (run, ratio) in [(&self.half_full, 1.0), (&self.full, self.throughput_ratio)] {
            let Run {
                live_percent,
                writes_per_second,
                amplification,
                disk_ratio,
                turns,
                ..
            } = run;
            write!(
                f,
                "  {:<12}{live_percent:>5.1}%{writes_per_second:>11.0}{ratio:>8.2}",
                self.case
            )?;
            write!(
                f,
                "{amplification:>13.2}x{disk_ratio:>10.2}x{:>18.3}%",
                turns.percent_under_1_ms
            )?;
            write!(f, "{:>7.1} ms", turns.longest_us as f64 / 1e3)?;
            run.peak_resident_bytes
                .iter()
                .try_for_each(|bytes| write!(f, "{:>10} MiB", bytes >> 20))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
