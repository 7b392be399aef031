//! Whether some of the cores that this process may use are wanted by nobody.
//!
//! A quiet computer answers that within milliseconds, by its count of runnable threads. But a
//! process that is confined to some cores does not care how busy the others are. So it also looks at
//! how much of the time its own have been idle, which the kernel tells only coarsely.

use rustix::thread::{CpuSet, sched_getaffinity};
use scatterback_protocol::Time;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const COUNT_INTERVAL: Duration = Duration::from_millis(5);
const COUNTS_AVERAGED: f32 = 4.0;
/// The rest are left free, so that a thread which wakes finds a core at once.
const BUSY_SHARE_MAX: f32 = 2.0 / 3.0;
/// The kernel counts idle time in hundredths of a second.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// A node with a replication thread has its cores to itself, and of four, three may be waiting awake.
const OWN_BUSY_SHARE_MAX: f32 = 0.9;
/// A waking doubles a read's time, and adds little to a write's. So the threads that only serve reads go on until
/// all others have gone to sleep, and some thread has to wait even so (journal/crowded-machine.md).
const READS_BUSY_SHARE_MAX: f32 = 1.125;

/// When a busy thread may take more of the processor than its work needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spinning {
    Never,
    OnSpareCores,
    /// The same for a process that does not share its cores, and so may use nearly all of them.
    OnOwnCores,
    Always,
}

pub struct Cores {
    are_always_spare: bool,
    busy_share_max: f32,
    /// How many this process may use, whichever they are.
    count: f32,
    /// Its control group allows it less processor time than its cores have.
    has_quota: bool,
    average_runnable: f32,
    next_count: Time,
    pub loadavg: Option<File>,
    /// None in tests, which make up their computer.
    own: Option<OwnCores>,
}

#[derive(Default)]
struct OwnCores {
    next_look: Time,
    ticks: Option<Ticks>,
    were_idle: bool,
}

/// Summed over some cores, since the computer started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl Default for Cores {
    fn default() -> Cores {
        Cores::new()
    }
}

impl Cores {
    pub fn new() -> Cores {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        let allowed = sched_getaffinity(None).map_or(0, |set| set.count() as usize);
        Cores {
            has_quota: count < allowed,
            own: Some(OwnCores::default()),
            ..Cores::with(allowed.max(count), File::open("/proc/loadavg").ok())
        }
    }

    /// For a proxy. Each read passes it twice, so it polls for as long as a node with cores of its own does.
    pub fn nearly_all() -> Cores {
        Cores {
            busy_share_max: OWN_BUSY_SHARE_MAX,
            ..Cores::new()
        }
    }

    pub fn for_spinning(spinning: Spinning) -> Option<Cores> {
        (spinning != Spinning::Never).then(|| Cores {
            are_always_spare: spinning == Spinning::Always,
            busy_share_max: match spinning {
                Spinning::OnOwnCores => OWN_BUSY_SHARE_MAX,
                _ => BUSY_SHARE_MAX,
            },
            ..Cores::new()
        })
    }

    /// For a port thread or an answering thread.
    pub(crate) fn for_reads(mut self) -> Cores {
        if self.busy_share_max == OWN_BUSY_SHARE_MAX {
            self.busy_share_max = READS_BUSY_SHARE_MAX;
        }
        self
    }

    pub fn with(count: usize, loadavg: Option<File>) -> Cores {
        Cores {
            are_always_spare: false,
            busy_share_max: BUSY_SHARE_MAX,
            count: count as f32,
            has_quota: false,
            average_runnable: count as f32,
            next_count: Time(0),
            loadavg,
            own: None,
        }
    }

    pub fn are_spare(&mut self, now: Time) -> bool {
        if now >= self.next_count && !self.are_always_spare {
            self.next_count = now + COUNT_INTERVAL;
            // The cap lets a storm be forgotten as soon as it is over.
            let runnable = self
                .runnable_threads()
                .unwrap_or(f32::MAX)
                .min(self.count * 2.0);
            self.average_runnable += (runnable - self.average_runnable) / COUNTS_AVERAGED;
            self.look_at_own_cores(now);
        }
        // A thread that waits awake uses up a whole core's quota, and then the process is stopped.
        let may_take_one = self.count >= 2.0 && !self.has_quota;
        let own_are_idle = self.own.as_ref().is_some_and(|own| own.were_idle);
        self.are_always_spare || may_take_one && (self.computer_is_quiet() || own_are_idle)
    }

    fn computer_is_quiet(&self) -> bool {
        self.average_runnable <= self.count * self.busy_share_max
    }

    fn look_at_own_cores(&mut self, now: Time) {
        let is_quiet = self.computer_is_quiet();
        let Some(own) = self.own.as_mut().filter(|own| now >= own.next_look) else {
            return;
        };
        own.next_look = now + IDLE_INTERVAL;
        // An operator may change the set while the process runs.
        let Ok(set) = sched_getaffinity(None) else {
            return;
        };
        self.count = set.count() as f32;
        let stat = (!is_quiet).then(|| std::fs::read_to_string("/proc/stat").ok());
        let ticks = stat
            .flatten()
            .and_then(|stat| Ticks::of_confined(&stat, &set));
        let before = std::mem::replace(&mut own.ticks, ticks);
        own.were_idle = before.zip(ticks).is_some_and(|(before, after)| {
            let idle = after.idle.saturating_sub(before.idle) as f32;
            let idle_share_min = 1.0 - self.busy_share_max.min(OWN_BUSY_SHARE_MAX);
            idle > after.all.saturating_sub(before.all) as f32 * idle_share_min
        });
    }

    /// At this instant and with this one, as in the 3 of "0.20 0.18 0.12 3/80 11206".
    fn runnable_threads(&self) -> Option<f32> {
        let mut line = [0; 64];
        let length = self.loadavg.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length])
            .ok()?
            .split([' ', '/'])
            .nth(3)?
            .parse()
            .ok()
    }
}

impl Ticks {
    /// Those of these cores, from the text of `/proc/stat`. None if they are all that there are.
    fn of_confined(stat: &str, set: &CpuSet) -> Option<Ticks> {
        let (mut ticks, mut has_others) = (Ticks::default(), false);
        // The first line is the sum of the rest.
        for line in stat.lines().skip(1).map_while(|it| it.strip_prefix("cpu")) {
            let numbers = line.split_ascii_whitespace().map(|it| it.parse().ok());
            let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
            let (&core, times) = numbers.split_first()?;
            if (core as usize) < CpuSet::MAX_CPU && set.is_set(core as usize) {
                // The fourth and fifth are idle time, without and with a thread that awaits a disk.
                ticks.idle += times.get(3..5)?.iter().sum::<u64>();
                ticks.all += times.iter().take(8).sum::<u64>();
            } else {
                has_others = true;
            }
        }
        has_others.then_some(ticks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_counts_at_least_this_thread() {
        assert!(Cores::new().runnable_threads() >= Some(1.0));
    }

    #[test]
    fn only_its_own_cores_count_for_a_confined_process() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 900 0 0 1 0 0 0 0 0 0\n\
                    cpu1 10 0 5 70 10 0 5 0 3 0\ncpu2 0 0 0 100 0 0 0 0 0 0\nintr 7 7\n";
        let mut set = CpuSet::new();
        set.set(1);
        set.set(2);
        let (idle, all) = (180, 200);
        assert_eq!(Ticks::of_confined(stat, &set), Some(Ticks { idle, all }));
        set.set(0);
        assert_eq!(Ticks::of_confined(stat, &set), None);
    }

    #[test]
    fn the_threads_of_reads_are_the_last_to_give_up_their_cores() {
        let are_spare = |cores: Cores, average_runnable| {
            let (count, has_quota, next_count) = (28.0, false, Time::NEVER);
            Cores {
                count,
                has_quota,
                average_runnable,
                next_count,
                ..cores
            }
            .are_spare(Time(0))
        };
        let own = || Cores::for_spinning(Spinning::OnOwnCores).unwrap();
        let both = |runnable| [own(), own().for_reads()].map(|it| are_spare(it, runnable));
        assert_eq!(
            [20.0, 28.0, 40.0].map(both),
            [[true, true], [false, true], [false, false]]
        );
    }

    #[test]
    fn a_quota_leaves_no_core_to_spare_unless_an_operator_says_so() {
        let are_spare = |has_quota, are_always_spare| {
            let cores = Cores::with(32, None);
            let (average_runnable, next_count) = (1.0, Time::NEVER);
            Cores {
                has_quota,
                are_always_spare,
                average_runnable,
                next_count,
                ..cores
            }
            .are_spare(Time(0))
        };
        assert!(are_spare(false, false) && !are_spare(true, false) && are_spare(true, true));
    }
}
