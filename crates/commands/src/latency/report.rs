//! `LATENCY`. A proxy adds up the nodes' [`Record`]s, and answers from the sum as a node does from its own.

use crate::arguments::{Args, Keyword, excerpt};
use crate::families::server::help;
use crate::latency::Latencies;
use crate::outcome::{Outcome, error_from};
use crate::reply::Reply;
use crate::request::Request;
use crate::tuning::Tuning;
use scatterback_protocol::latency::{BOUNDS_US, Histogram};
use scatterback_resp::frames;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Requests whose replies could go out at once, and those whose replies waited for the backups.
pub const EVENTS: [&str; 2] = ["command", "replication"];
const ADVICE: [&str; 2] = [
    "Such requests ran for long, or were held. SLOWLOG GET names them.",
    "Such requests also waited for the backups. `scatterback status` names slow disks.",
];
const SECONDS_KEPT_MAX: usize = 160;
const BAR_WIDTH: u64 = 50;

/// For each of the [`EVENTS`], the longest time in milliseconds in each second that had a spike.
#[derive(Clone, Default)]
pub struct Spikes([BTreeMap<u64, u64>; 2]);

#[derive(Clone, Default)]
pub struct Record {
    spikes: Spikes,
    /// By the names of commands.
    histograms: BTreeMap<String, Histogram>,
}

pub fn latency(request: &mut Request) -> Outcome {
    let latencies = &mut request.shared.latencies;
    let record = Record::of(latencies);
    if Keyword::new(request.args[1]).as_str() == "reset" {
        named(&request.args[2..]).for_each(|it| latencies.spikes.0[it].clear());
    }
    request.tally.work += record.histograms.len() * crate::view::STEP_WORK;
    record.answer(request.args, request.reply)
}

/// The positions of these events, or of all if none is named.
fn named<'a>(names: Args<'a>) -> impl Iterator<Item = usize> + 'a {
    (0..EVENTS.len()).filter(|&it| names.is_empty() || names.contains(&EVENTS[it].as_bytes()))
}

impl Spikes {
    pub fn add(&mut self, event: usize, second: u64, ms: u64) {
        let history = &mut self.0[event];
        let longest = history.entry(second).or_default();
        *longest = ms.max(*longest);
        if history.len() > SECONDS_KEPT_MAX {
            history.pop_first();
        }
    }
}

impl Record {
    pub(crate) fn of(latencies: &Latencies) -> Record {
        let histograms = latencies.since_reset();
        Record {
            spikes: latencies.spikes.clone(),
            histograms: histograms
                .map(|it| (it.0.name().as_str().into(), it.1))
                .collect(),
        }
    }

    /// The lines of `INFO latencystats`.
    pub fn percentile_lines(&self, tuning: &Tuning) -> Vec<(String, String)> {
        let line = |(name, histogram): (_, &Histogram)| {
            let item =
                |it: &f64| format!("p{it}={}", histogram.quantile_us(it / 100.0).unwrap_or(0));
            let items = Vec::from_iter(tuning.percentiles.iter().map(item));
            (format!("latency_percentiles_usec_{name}"), items.join(","))
        };
        self.histograms.iter().map(line).collect()
    }

    pub fn add_time(&mut self, command: &str, time: Duration) {
        match self.histograms.get_mut(command) {
            Some(histogram) => histogram.record(time, 1),
            None => self
                .histograms
                .entry(command.into())
                .or_default()
                .record(time, 1),
        }
    }

    /// Takes in a node's reply to `LATENCY HISTORY`.
    pub fn add_history(&mut self, event: usize, reply: &[u8]) {
        for sample in frames::items(reply).into_iter().flatten() {
            if let [second, ms] = numbers(sample)[..] {
                self.spikes.add(event, second, ms);
            }
        }
    }

    /// Takes in a node's reply to `LATENCY HISTOGRAM`, in RESP2.
    pub fn add_histograms(&mut self, reply: &[u8]) -> Option<()> {
        let mut items = frames::items(reply)?;
        while let Some(name) = items.next() {
            let name = String::from_utf8_lossy(frames::string(name)?);
            let histogram = self.histograms.entry(name.into()).or_default();
            let mut fields = frames::items(items.next()?)?;
            let (calls, mut before) = (frames::integer(fields.nth(1)?)? as u64, 0);
            let sums = [numbers(fields.nth(1)?), vec![u64::MAX, calls]].concat();
            for &[bound, sum] in sums.as_chunks().0 {
                let bucket = BOUNDS_US.partition_point(|&it| it < bound);
                histogram.0[bucket] += sum.checked_sub(std::mem::replace(&mut before, sum))?;
            }
        }
        Some(())
    }

    pub fn answer(mut self, args: Args, reply: &mut Reply) -> Outcome {
        let histories = &self.spikes.0;
        let with_spikes =
            |names| Vec::from_iter(named(names).filter(|&it| !histories[it].is_empty()));
        let longest = |event: usize| histories[event].values().copied().max().unwrap_or(0);
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("latest", []) => {
                reply.array(with_spikes(&[]).len());
                for (event, history) in histories.iter().enumerate() {
                    if let Some((&second, &ms)) = history.last_key_value() {
                        reply.array(4);
                        reply.bulk(EVENTS[event]);
                        [second, ms, longest(event)]
                            .into_iter()
                            .for_each(|it| reply.integer(it));
                    }
                }
            }
            ("history", name @ [_]) => {
                let samples = Vec::from_iter(named(name).flat_map(|it| &histories[it]));
                reply.array(samples.len());
                for (&second, &ms) in samples {
                    reply.array(2);
                    reply.integer(second);
                    reply.integer(ms);
                }
            }
            ("reset", names) => reply.integer(with_spikes(names).len()),
            ("graph", name @ [_]) => {
                let event = with_spikes(name).pop().ok_or_else(|| {
                    error_from(format!(
                        "ERR No samples available for event '{}'",
                        excerpt(name[0])
                    ))
                })?;
                let bar = |(second, ms): (_, &u64)| {
                    let bar = "#".repeat((ms * BAR_WIDTH).div_ceil(longest(event).max(1)) as usize);
                    format!("{second} {bar} {ms} ms\n")
                };
                reply.text(&String::from_iter(histories[event].iter().map(bar)));
            }
            ("doctor", []) if with_spikes(&[]).is_empty() => {
                reply.text("No request has reached latency-monitor-threshold.\n")
            }
            ("doctor", []) => {
                let describe = |event: usize| {
                    let (name, seconds, ms) =
                        (EVENTS[event], histories[event].len(), longest(event));
                    format!(
                        "{name}: {seconds} seconds had spikes, of up to {ms} ms. {}\n",
                        ADVICE[event]
                    )
                };
                reply.text(&String::from_iter(
                    with_spikes(&[]).into_iter().map(describe),
                ));
            }
            ("histogram", names) => {
                let names =
                    BTreeSet::from_iter(names.iter().map(|it| Keyword::new(it).as_number()));
                let is_named =
                    |name: &str| names.contains(&Keyword::new(name.as_bytes()).as_number());
                (self.histograms).retain(|name, _| names.is_empty() || is_named(name));
                reply.map(self.histograms.len());
                for (name, histogram) in self.histograms {
                    write_histogram(histogram, reply.field(&name));
                }
            }
            _ => return help(args, reply),
        }
        Ok(())
    }
}

/// For each bucket that is used, it says how many requests took at most so many microseconds.
fn write_histogram(histogram: Histogram, reply: &mut Reply) {
    let used = || (0..BOUNDS_US.len()).filter(|&it| histogram.0[it] > 0);
    reply.map(2);
    reply.field("calls").integer(histogram.count());
    reply.field("histogram_usec").map(used().count());
    for bucket in used() {
        reply.integer(BOUNDS_US[bucket]);
        reply.integer(histogram.0[..=bucket].iter().sum::<u64>());
    }
}

fn numbers(array: &[u8]) -> Vec<u64> {
    let items = frames::items(array).into_iter().flatten();
    Vec::from_iter(items.filter_map(|it| frames::integer(it)?.try_into().ok()))
}
