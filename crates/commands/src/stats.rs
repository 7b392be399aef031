//! The counters that `INFO` shows, and `CONFIG RESETSTAT` clears.

use scatterback_protocol::LogId;
use scatterback_spec::Command;
use std::collections::BTreeMap;

/// Scripts can make up codes of their own without end.
const ERROR_CODES_MAX: usize = 128;
const ERROR_CODE_BYTES_MAX: usize = 32;
/// Requests are not timed. Their time is estimated from the work that they count.
const WORK_PER_MICROSECOND: u64 = 2000;

#[derive(Default)]
pub struct Stats {
    pub input_bytes: u64,
    pub output_bytes: u64,
    /// Of the keys that reading commands have looked up.
    pub hits: u64,
    pub misses: u64,
    /// Keys that a request has found expired.
    pub expired: u64,
    pub expired_fields: u64,
    pub evicted: u64,
    /// The log counts those that its sweeper finds, and is never reset. This is its count at the reset.
    pub swept_before: Option<(LogId, u64)>,
    pub errors: u64,
    pub hot_keys: crate::culprits::HotKeys,
    errors_by_code: BTreeMap<Vec<u8>, u64>,
    /// By [`Command::number`].
    commands: Vec<CommandStats>,
}

#[derive(Clone, Copy, Default)]
struct CommandStats {
    calls: u64,
    work: u64,
    rejected: u64,
    failed: u64,
}

impl Stats {
    /// A command has run, and given this reply.
    #[inline]
    pub fn count(&mut self, command: &Command, work: usize, reply: &[u8]) {
        let stats = self.of(command);
        stats.calls += 1;
        stats.work += work as u64;
        stats.failed += u64::from(reply.starts_with(b"-"));
    }

    /// A job of this command has done so much work, and its scripts have counted their own commands.
    pub fn add_job(&mut self, command: Option<&Command>, work: usize, of_scripts: &Stats) {
        if let Some(command) = command {
            self.of(command).work += work as u64;
        }
        for (command, more) in Command::all().zip(&of_scripts.commands) {
            let stats = self.of(command);
            stats.calls += more.calls;
            stats.failed += more.failed;
        }
    }

    pub fn add_answered(&mut self, answered: &scatterback_protocol::side::Answered) {
        self.hits += answered.hits;
        self.misses += answered.misses;
        self.input_bytes += answered.input_bytes;
        self.output_bytes += answered.output_bytes;
        (answered.samples.iter()).for_each(|(key, weight)| self.hot_keys.add(key, *weight));
        for run in &answered.runs {
            let stats = self.at(run.command);
            stats.calls += u64::from(run.requests);
            stats.work += run.work as u64;
        }
    }

    /// A command was refused, and had no effect.
    pub fn count_rejected(&mut self, command: &Command) {
        self.of(command).rejected += 1;
    }

    /// A client has got this error, without its `-`.
    #[cold]
    pub fn count_error(&mut self, error: &[u8]) {
        self.errors += 1;
        let code = error.iter().take(ERROR_CODE_BYTES_MAX);
        let code = &error[..code
            .take_while(|it| it.is_ascii_alphanumeric() || **it == b'_')
            .count()];
        if let Some(count) = self.errors_by_code.get_mut(code) {
            *count += 1;
        } else if self.errors_by_code.len() < ERROR_CODES_MAX {
            self.errors_by_code.insert(code.to_vec(), 1);
        }
    }

    pub fn command_lines(&self) -> Vec<(String, String)> {
        let line = |command: &Command| {
            let CommandStats {
                calls,
                work,
                rejected,
                failed,
            } = *self.commands.get(command.number)?;
            let us = work / WORK_PER_MICROSECOND;
            let mean = us as f64 / calls.max(1) as f64;
            let figures = format!(
                "calls={calls},usec={us},usec_per_call={mean:.2},rejected_calls={rejected},failed_calls={failed}"
            );
            (calls + rejected > 0)
                .then(|| (format!("cmdstat_{}", command.name().as_str()), figures))
        };
        Command::all().filter_map(line).collect()
    }

    pub fn error_lines(&self) -> Vec<(String, String)> {
        let line = |(code, count): (&Vec<u8>, _)| {
            (
                format!("errorstat_{}", code.escape_ascii()),
                format!("count={count}"),
            )
        };
        self.errors_by_code.iter().map(line).collect()
    }

    #[inline]
    fn of(&mut self, command: &Command) -> &mut CommandStats {
        self.at(command.number)
    }

    #[inline]
    fn at(&mut self, number: usize) -> &mut CommandStats {
        if self.commands.len() <= number {
            self.commands.resize(number + 1, CommandStats::default());
        }
        &mut self.commands[number]
    }
}
