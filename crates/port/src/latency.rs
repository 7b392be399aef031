//! How long requests take, by command: from the turn that first runs one, until the end of the turn
//! that releases its reply. That includes being held and waiting for the backups.
//!
//! Reading a clock would be a large part of a pipelined `GET`. So requests that share a command, a
//! start and a fate are only counted, and the clock is read once for all of them, at the turn's
//! end.

use scatterback_probes::Stopwatch;
use scatterback_protocol::latency::Histogram;
use scatterback_protocol::{Seq, Time};
use scatterback_spec::{Command, Keys};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// While nothing is being saved, further requests go untimed.
const GATED_RUNS_MAX: usize = 1 << 16;

/// A histogram for each command, and the requests that are not timed yet.
#[derive(Default)]
pub struct Latencies {
    /// Their replies go out at the end of this turn.
    answered: Vec<Run>,
    /// Their replies wait until that number is saved. The numbers never fall.
    gated: VecDeque<(Seq, Run)>,
    /// By [`Command::number`].
    commands: BTreeMap<usize, CommandLatency>,
}

/// The times of one command's requests since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommandLatency {
    /// How many requests took how long.
    pub histogram: Histogram,
    /// The sum of their times, from which the mean follows.
    pub total: Duration,
}

#[derive(Clone, Copy)]
struct Run {
    command: usize,
    since: Time,
    requests: u32,
}

impl Latencies {
    /// A request has its reply, which is kept back until `gate` is saved.
    #[inline]
    pub fn note(&mut self, command: &Command, since: Time, gate: Option<Seq>) {
        let run = Run {
            command: command.number,
            since,
            requests: 1,
        };
        let is_alike = |last: &Run| (last.command, last.since) == (run.command, since);
        let Some(gate) = gate else {
            return match self.answered.last_mut() {
                Some(last) if is_alike(last) => last.requests += 1,
                _ => self.answered.push(run),
            };
        };
        // The writes of one turn are replicated together, so a run may wait for its last.
        let has_room = self.gated.len() < GATED_RUNS_MAX;
        let gate = self.gated.back().map_or(gate, |last| gate.max(last.0));
        match self.gated.back_mut() {
            Some((seq, last)) if is_alike(last) => {
                (*seq, last.requests) = (gate, last.requests + 1)
            }
            _ if has_room => self.gated.push_back((gate, run)),
            _ => {}
        }
    }

    /// Times the requests whose replies may now be sent. Where the program has lent no clock, a
    /// turn takes no time.
    pub fn end_turn(&mut self, began: Time, is_saved: impl Fn(Seq) -> bool) {
        while let Some((_, run)) = self.gated.pop_front_if(|(seq, _)| is_saved(*seq)) {
            self.answered.push(run);
        }
        if self.answered.is_empty() {
            return;
        }
        let now = Stopwatch::now().map_or(began, |reading| Time(0) + reading);
        while let Some(run) = self.answered.pop() {
            self.record(run.command, now - run.since, run.requests);
        }
    }

    /// So many requests, of the command with that number, took that long.
    pub fn record(&mut self, command: usize, took: Duration, requests: u32) {
        let command = self.commands.entry(command).or_default();
        command.histogram.record(took, requests.into());
        command.total += took * requests;
    }

    /// The log is dead, so the replies that wait for it will never be sent.
    pub fn abandon_unsaved(&mut self) {
        self.gated.clear();
    }

    /// The commands that have been used.
    pub fn by_command(&self) -> impl Iterator<Item = (&'static Command, CommandLatency)> {
        Command::all().filter_map(|command| Some((command, *self.commands.get(&command.number)?)))
    }

    /// All commands that read keys, and all that write them. A transaction counts as a write.
    pub fn reads_and_writes(&self) -> [Histogram; 2] {
        let mut sums = [Histogram::default(); 2];
        for (command, latency) in self.by_command() {
            let writes = command.writes || command.usage == "EXEC";
            if writes || !matches!(command.keys, Keys::None) {
                let sum = &mut sums[usize::from(writes)];
                *sum = sum.plus(latency.histogram);
            }
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_timed_until_it_is_saved_and_a_read_from_when_it_was_held() {
        let [get, set, ping] =
            ["GET", "SET", "PING"].map(|it| Command::named(it.as_bytes()).unwrap());
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut latencies = Latencies::default();
        latencies.note(get, at(0), None);
        latencies.note(ping, at(40), None);
        latencies.note(set, at(40), Some(Seq(1)));
        latencies.note(set, at(40), Some(Seq(2)));
        latencies.end_turn(at(40), |_| false);
        assert_eq!(latencies.reads_and_writes().map(|it| it.count()), [1, 0]);

        latencies.note(set, at(42), Some(Seq(3)));
        latencies.end_turn(at(42), |seq| seq <= Seq(2));
        latencies.abandon_unsaved();
        latencies.end_turn(at(900), |_| true);
        let slowest = latencies.reads_and_writes().map(|it| it.quantile_us(1.0));
        assert_eq!(slowest, [Some(50_000), Some(2500)]);
        let totals = latencies.by_command().map(|(_, it)| it.total.as_millis());
        assert_eq!(totals.collect::<Vec<_>>(), [40, 4, 0]);
    }
}
