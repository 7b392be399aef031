//! The figures of a run, and whether they meet the aims.

use super::WINDOW;
use super::pool::Tally;
use super::requests::Kind;
use std::fmt;
use std::ops::Range;

const SHARE_OF_PEAK_MIN: f64 = 0.8;
const BACK_SECONDS_MAX: f64 = 2.0;
/// A p99 counts as usual up to so many times the highest from before the surge. The cluster has a node less by then.
const USUAL_FACTOR: f64 = 1.5;
/// It must stay so for this many windows.
const CALM_WINDOWS: usize = 4;

#[derive(serde::Serialize)]
pub struct Report {
    pub runs: Vec<Run>,
}

#[derive(serde::Serialize)]
pub struct Run {
    kind: Kind,
    peak_per_second: f64,
    /// During the surge. It is less than was asked for if the generator could not keep up.
    offered_of_peak: f64,
    done_of_peak: f64,
    usual_p99_ms: f64,
    /// None if it was not back by the end of the run.
    back_after_seconds: Option<f64>,
    meets_aims: bool,
    windows: Vec<Window>,
}

/// The counts are for a second.
#[derive(serde::Serialize)]
struct Window {
    done: f64,
    refused: f64,
    timed_out: f64,
    unsent: f64,
    p50_ms: f64,
    p99_ms: f64,
}

impl Run {
    /// `surge` names some of the tallies.
    pub fn new(kind: Kind, peak_per_second: f64, tallies: &[Tally], surge: Range<usize>) -> Run {
        let windows = Vec::from_iter(tallies.iter().map(Window::new));
        let of_peak = |figure: fn(&Window) -> f64| {
            let sum: f64 = windows[surge.clone()].iter().map(figure).sum();
            sum / surge.len() as f64 / peak_per_second
        };
        // The first window opens the connections, and the last already meets the surge.
        let before = &windows[1..surge.start - 1];
        let usual_p99_ms = before.iter().map(|it| it.p99_ms).fold(0.0, f64::max);
        let is_usual = |it: &Window| {
            let failed = it.refused + it.timed_out + it.unsent;
            it.p99_ms <= usual_p99_ms * USUAL_FACTOR && failed <= it.done / 100.0
        };
        let is_calm = |it: &[Window]| it.iter().all(is_usual);
        let back = windows[surge.end..].windows(CALM_WINDOWS).position(is_calm);
        let back_after_seconds = back.map(|it| it as f64 * WINDOW.as_secs_f64());
        let done_of_peak = of_peak(|it| it.done);
        Run {
            kind,
            peak_per_second,
            offered_of_peak: of_peak(|it| it.done + it.refused + it.timed_out + it.unsent),
            done_of_peak,
            usual_p99_ms,
            back_after_seconds,
            meets_aims: done_of_peak >= SHARE_OF_PEAK_MIN
                && back_after_seconds.is_some_and(|it| it <= BACK_SECONDS_MAX),
            windows,
        }
    }
}

impl Window {
    fn new(tally: &Tally) -> Window {
        let rate = |count| count as f64 / WINDOW.as_secs_f64();
        let waits = tally.waits.percentiles();
        Window {
            done: rate(tally.done),
            refused: rate(tally.refused),
            timed_out: rate(tally.timed_out),
            unsent: rate(tally.unsent),
            p50_ms: waits.p50_us / 1000.0,
            p99_ms: waits.p99_us / 1000.0,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for run in &self.runs {
            writeln!(f, "{:?}, in requests a second:", run.kind)?;
            writeln!(
                f,
                "     s     done  refused too late   unsent   p50 ms   p99 ms"
            )?;
            for (index, it) in run.windows.iter().enumerate() {
                write!(f, "{:6.1}", index as f64 * WINDOW.as_secs_f64())?;
                for count in [it.done, it.refused, it.timed_out, it.unsent] {
                    write!(f, " {count:8.0}")?;
                }
                writeln!(f, " {:8.2} {:8.2}", it.p50_ms, it.p99_ms)?;
            }
            writeln!(f)?;
        }
        for run in &self.runs {
            let back = run.back_after_seconds;
            writeln!(
                f,
                "{:?}: the peak is {:.0} a second. Offered {:.0}% of that, it completes {:.0}%. \
                 The usual p99 of {:.1} ms is {}. {}",
                run.kind,
                run.peak_per_second,
                run.offered_of_peak * 100.0,
                run.done_of_peak * 100.0,
                run.usual_p99_ms,
                back.map_or("not back".into(), |it| format!("back after {it} s")),
                if run.meets_aims { "MET" } else { "MISSED" },
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::pool::Outcome;
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_calm_moment_is_not_yet_the_end_of_an_overload() {
        let tally = |ms| {
            let mut tally = Tally::default();
            tally.note(Outcome::Done(Duration::from_millis(ms)), WINDOW);
            tally
        };
        let run = |after: &[u64]| {
            let tallies = Vec::from_iter([9, 2, 9, 90].iter().chain(after).copied().map(tally));
            let run = Run::new(Kind::Plain, 2.0, &tallies, 3..4);
            (run.back_after_seconds, run.meets_aims)
        };
        assert_eq!(run(&[50, 2, 2, 2, 2]), (Some(0.5), true));
        assert_eq!(run(&[50, 2, 2, 2, 9, 2, 2, 2, 2]), (Some(2.5), false));
        assert_eq!(run(&[50, 2, 2, 2, 9]), (None, false));
    }
}
