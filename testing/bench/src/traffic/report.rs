//! The figures of a run of traffic.

use super::snapshots::Taken;
use super::{Mix, Sample, Traffic};
use crate::harness::{Crew, Latencies, Percentiles};
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct Tally {
    reads: Latencies,
    writes: Latencies,
    lateness: Latencies,
    answered_in_time: u64,
    failed: u64,
}

#[derive(serde::Serialize)]
pub struct Report {
    mix: Mix,
    exactly_once: bool,
    threads: usize,
    offered_per_second: u32,
    answered_per_second: u64,
    failed: u64,
    reads: Percentiles,
    writes: Percentiles,
    /// How late requests began. It is part of their latency.
    generator_lag: Percentiles,
    bare_round_trip: Percentiles,
    bare_round_trip_spinning: Percentiles,
    /// It includes whatever the servers spend on spinning and on idle upkeep.
    server_cpu_us_per_request: Option<f64>,
    declared_dead: Option<usize>,
    pub with_snapshots: Option<WithSnapshots>,
}

/// The same traffic again, while snapshots were taken.
#[derive(serde::Serialize)]
pub struct WithSnapshots {
    reads: Percentiles,
    writes: Percentiles,
    failed: u64,
    taken: Taken,
}

impl WithSnapshots {
    pub fn new(tally: &Tally, taken: Taken) -> WithSnapshots {
        WithSnapshots {
            reads: tally.reads.percentiles(),
            writes: tally.writes.percentiles(),
            failed: tally.failed,
            taken,
        }
    }
}

impl Tally {
    pub fn count(&mut self, sample: &Sample, measured: Range<Instant>) {
        self.failed += u64::from(!sample.answered);
        self.answered_in_time += u64::from(sample.answered && measured.contains(&sample.ended));
        // By when it ended, so that an overloaded cluster's backlog from the warm-up counts too.
        if sample.ended >= measured.start {
            if sample.writes {
                &mut self.writes
            } else {
                &mut self.reads
            }
            .record(sample.ended - sample.due);
            self.lateness.record(sample.began - sample.due);
        }
    }

    pub fn sum(tallies: &[Tally]) -> Tally {
        let mut sum = Tally::default();
        for tally in tallies {
            sum.reads.add(&tally.reads);
            sum.writes.add(&tally.writes);
            sum.lateness.add(&tally.lateness);
            sum.answered_in_time += tally.answered_in_time;
            sum.failed += tally.failed;
        }
        sum
    }
}

impl Report {
    /// `bare` is the round trip of a blocking client, and that of a spinning one.
    pub fn new(
        flags: &Traffic,
        crew: &Crew,
        tally: &Tally,
        server_cpu: Option<Duration>,
        bare: [Percentiles; 2],
        declared_dead: Option<usize>,
    ) -> Report {
        let per_request = |cpu: Duration| {
            (cpu.as_secs_f64() * 1e7 / tally.answered_in_time as f64).round() / 10.0
        };
        Report {
            mix: flags.mix,
            exactly_once: crew.options.exactly_once,
            threads: crew.threads,
            offered_per_second: flags.rate,
            answered_per_second: tally.answered_in_time / flags.seconds,
            failed: tally.failed,
            reads: tally.reads.percentiles(),
            writes: tally.writes.percentiles(),
            generator_lag: tally.lateness.percentiles(),
            bare_round_trip: bare[0],
            bare_round_trip_spinning: bare[1],
            server_cpu_us_per_request: server_cpu.map(per_request),
            declared_dead,
            with_snapshots: None,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report {
            answered_per_second,
            offered_per_second,
            failed,
            ..
        } = self;
        writeln!(
            f,
            "{answered_per_second} requests a second of {offered_per_second} offered; {failed} failed, none wrong."
        )?;
        writeln!(f, "\n  {:<34}{}", "microseconds", Percentiles::HEADING)?;
        for (what, percentiles) in [
            ("reads", self.reads),
            (
                if self.exactly_once {
                    "writes, exactly once"
                } else {
                    "writes"
                },
                self.writes,
            ),
            ("of which the sender was late", self.generator_lag),
            ("bare round trip, blocking client", self.bare_round_trip),
            (
                "bare round trip, spinning client",
                self.bare_round_trip_spinning,
            ),
        ] {
            if percentiles.count > 0 {
                writeln!(f, "  {what:<34}{percentiles}")?;
            }
        }
        if let Some(with) = &self.with_snapshots {
            writeln!(f, "  {:<34}{}", "reads during snapshots", with.reads)?;
            writeln!(f, "  {:<34}{}", "writes during snapshots", with.writes)?;
            let (count, megabytes) = (with.taken.count, with.taken.bytes_per_second / 1_000_000);
            let (factor, failed) = (with.reads.p99_us / self.reads.p99_us, with.failed);
            writeln!(
                f,
                "\n{count} snapshots at {megabytes} MB/s multiplied the p99 of reads by {factor:.2}; {failed} failed."
            )?;
        }
        if let Some(cpu) = self.server_cpu_us_per_request {
            writeln!(f, "\nThe servers took {cpu} microseconds of CPU a request.")?;
        }
        match self.declared_dead {
            Some(count @ 1..) => writeln!(f, "{count} living nodes were declared dead."),
            _ => Ok(()),
        }
    }
}
