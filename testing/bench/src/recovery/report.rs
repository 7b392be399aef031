//! A recovery's figures.

use super::players::Request;
use super::{Crash, Data, Fault, Recovery};
use crate::harness::ms;
use bytesize::ByteSize;
use scatterback_protocol::admin::{RecoveryReport, Status};
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

/// Every time is in milliseconds, and counts from the fault unless it is a wait, a cost or a floor.
#[derive(serde::Serialize)]
pub struct Report {
    pub nodes: u16,
    pub dead_nodes: usize,
    pub fault: Fault,
    pub overwrite: bool,
    pub dead_keys: u32,
    pub dead_bytes: u64,
    pub disk_rate: u64,
    /// When a light sample of cold and absent keys had answered, and how many it has.
    pub sample_back_ms: f64,
    pub sample_keys: usize,
    /// The same for the burst that follows, which has such keys in every slot.
    pub all_back_ms: f64,
    pub burst_keys: usize,
    /// Of requests that were due from the fault on, to the end of the copying.
    pub others_worst_wait_ms: f64,
    /// How late any of them began, which is part of its wait. It shows a machine that is short of
    /// cores.
    pub sender_worst_lag_ms: f64,
    pub three_copies_ms: f64,
    /// The time that the surviving disks need to read the dead master's keys and values.
    pub floor_ms: f64,
    /// The same for its log, with headers and garbage.
    pub log_floor_ms: f64,
    pub sample_probe_cost_ms: f64,
    pub all_probe_cost_ms: f64,
    pub phases: Phases,
    pub log_bytes: u64,
    pub segments: usize,
    pub backups_read: usize,
    pub recovery_masters: usize,
    pub wrongly_declared_dead: usize,
    pub values_checked: u32,
    pub requests: usize,
    pub requests_unanswered: usize,
}

/// When each ended, by the coordinator.
#[derive(serde::Serialize)]
pub struct Phases {
    pub declared_ms: f64,
    pub proven_ms: f64,
    pub fenced_ms: f64,
    pub answering_ms: f64,
    pub replayed_ms: f64,
    pub copied_ms: f64,
}

impl Report {
    pub fn new(
        flags: &Recovery,
        data: &Data,
        crash: &Crash,
        requests: &[Request],
        status: &Status,
    ) -> Report {
        let recoveries = &crash.recoveries;
        // With several dead masters, a phase ends when it has ended for all of them.
        let ended = |phase: fn(&RecoveryReport) -> Option<Duration>| {
            let end = |report: &RecoveryReport| {
                let declared = UNIX_EPOCH + Duration::from_millis(report.declared_wall_ms);
                let declared = declared.duration_since(crash.wall).unwrap_or_default();
                declared + phase(report).unwrap_or_default()
            };
            ms(recoveries.iter().map(end).max().unwrap_or_default())
        };
        let most = |figure: fn(&RecoveryReport) -> usize| {
            recoveries.iter().map(figure).max().unwrap_or_default()
        };
        let log_bytes = recoveries.iter().map(|it| it.log_bytes).sum();
        let survivors = usize::from(flags.nodes) - recoveries.len();
        let disks_rate = survivors as f64 * flags.disk_rate as f64;
        let floor = |bytes: u64| ms(Duration::from_secs_f64(bytes as f64 / disks_rate));
        let others = requests
            .iter()
            .filter(|request| !request.doomed && request.ended >= crash.at);
        let worst =
            |wait: fn(&Request) -> Duration| ms(others.clone().map(wait).max().unwrap_or_default());
        Report {
            nodes: flags.nodes,
            dead_nodes: recoveries.len(),
            fault: flags.fault,
            overwrite: flags.overwrite,
            dead_keys: data.doomed.count(),
            dead_bytes: data.doomed.bytes(),
            disk_rate: flags.disk_rate,
            sample_back_ms: ms(crash.answered.sample),
            sample_keys: crash.probe_counts[0],
            all_back_ms: ms(crash.answered.burst),
            burst_keys: crash.probe_counts[1],
            others_worst_wait_ms: worst(|request| request.ended - request.due),
            sender_worst_lag_ms: worst(|request| request.began - request.due),
            three_copies_ms: ended(|it| it.copied).max(ms(crash.last_short)),
            floor_ms: floor(data.doomed.bytes()),
            log_floor_ms: floor(log_bytes),
            sample_probe_cost_ms: ms(crash.probe_cost.sample),
            all_probe_cost_ms: ms(crash.probe_cost.burst),
            phases: Phases {
                declared_ms: ended(|_| None),
                proven_ms: ended(|it| it.proven),
                fenced_ms: ended(|it| it.fenced),
                answering_ms: ended(|it| it.answering),
                replayed_ms: ended(|it| it.replayed),
                copied_ms: ended(|it| it.copied),
            },
            log_bytes,
            segments: recoveries.iter().map(|it| it.segments).sum(),
            backups_read: most(|it| it.backups_read),
            recovery_masters: most(|it| it.recovery_masters),
            wrongly_declared_dead: status
                .recoveries
                .iter()
                .filter(|other| recoveries.iter().all(|it| it.log != other.log))
                .count(),
            values_checked: data.doomed.count() + data.others.count(),
            requests: requests.len(),
            requests_unanswered: requests.iter().filter(|request| !request.answered).count(),
        }
    }

    pub fn headline(&self) -> String {
        let verb = if self.fault == Fault::Kill {
            "killed"
        } else {
            "frozen"
        };
        let count = match self.dead_nodes {
            1 => "One".into(),
            count => format!("A rack with {count}"),
        };
        format!(
            "{count} of {} nodes {verb}, holding {}",
            self.nodes,
            ByteSize(self.dead_bytes).display().si()
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes| ByteSize(bytes).display().si();
        let row = |f: &mut fmt::Formatter<'_>, what: &str, ms: f64, note: fmt::Arguments<'_>| {
            writeln!(
                f,
                "{}",
                format!("  {what:<28}{ms:>6.0} ms   {note}").trim_end()
            )
        };
        let Report {
            sample_keys,
            burst_keys,
            backups_read,
            recovery_masters,
            ..
        } = self;
        writeln!(
            f,
            "{} in {} keys.\n\nAs clients saw it, from the fault:",
            self.headline(),
            self.dead_keys
        )?;
        let note = format_args!("a sample of {sample_keys} cold and absent keys, with writes");
        row(f, "any key answers", self.sample_back_ms, note)?;
        let note = format_args!("a burst of {burst_keys} more, in every slot");
        row(f, "thousands have answered", self.all_back_ms, note)?;
        let note = format_args!(
            "the sender itself was up to {:.0} ms late",
            self.sender_worst_lag_ms
        );
        row(
            f,
            "worst wait of other keys",
            self.others_worst_wait_ms,
            note,
        )?;
        writeln!(f, "\nPhases, each until:")?;
        row(
            f,
            "death declared",
            self.phases.declared_ms,
            format_args!(""),
        )?;
        let note = format_args!(
            "{} in {} segments; floor {:.0} ms",
            size(self.log_bytes),
            self.segments,
            self.log_floor_ms
        );
        row(f, "log proven complete", self.phases.proven_ms, note)?;
        row(
            f,
            "old master fenced",
            self.phases.fenced_ms,
            format_args!(""),
        )?;
        let answering_ms = self.phases.answering_ms;
        row(f, "directories loaded", answering_ms, format_args!(""))?;
        let note = format_args!(
            "from {backups_read} backups, by {recovery_masters} new owners; disk floor {:.0} ms at {}/s",
            self.floor_ms,
            size(self.disk_rate)
        );
        row(f, "all in memory", self.phases.replayed_ms, note)?;
        row(
            f,
            "three copies of everything",
            self.three_copies_ms,
            format_args!(""),
        )?;
        writeln!(
            f,
            "\nAll {} values are right. Of {} requests, {} failed and none got a wrong answer.",
            self.values_checked, self.requests, self.requests_unanswered
        )?;
        writeln!(
            f,
            "The first two times include their probes, which take {:.0} and {:.0} ms on a healthy cluster.",
            self.sample_probe_cost_ms, self.all_probe_cost_ms
        )?;
        if self.wrongly_declared_dead > 0 {
            writeln!(
                f,
                "Besides, {} living nodes were declared dead.",
                self.wrongly_declared_dead
            )?;
        }
        Ok(())
    }
}
