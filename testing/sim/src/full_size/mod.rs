//! One recovery at a size that no test machine could hold. `journal/full-size.md` has the results.
//!
//! The coordinator is the real one. The nodes are light models that speak the real messages, but
//! whose segments have only a length and a highest sequence number. So this says how long a
//! recovery takes, and nothing about whether its answers are right.
//!
//! | file | concept |
//! |---|---|
//! | `figures` | all that was measured or assumed |
//! | `layout` | the dead log's segments, as the real cleaner leaves them |
//! | `cluster` | the coordinator, the fault, and the clock |
//! | `network` | links, and the queue of events |
//! | `backup`, `master` | a node's disk, and its serving thread |

mod backup;
mod cluster;
pub mod figures;
mod layout;
mod master;
mod network;

pub use layout::Layout;
use std::time::Duration;

/// Sizes are in bytes, and rates in bytes a second.
#[derive(Clone)]
pub struct Scenario {
    pub nodes: usize,
    /// The memory that each survivor has to spare, and what each master that fails has in it.
    pub free_bytes: u64,
    pub live_bytes: u64,
    pub entry_bytes: u64,
    /// The log of each master that fails.
    pub layout: Layout,
    pub failures: usize,
    pub fault: Fault,
    pub disk: Disk,
    /// How many disks are slow, and their rate.
    pub slow_disks: (usize, f64),
    pub link_rate: f64,
    pub replay_rate: f64,
    /// A clock of the CPU time used. With it the coordinator's turns take as long as they really
    /// do, and a seed no longer replays exactly. Without it they take no time.
    pub cpu_clock: Option<fn() -> Duration>,
}

#[derive(Clone, Copy)]
pub enum Fault {
    /// The process ends, and its peers notice that much later.
    Crash(Duration),
    /// The machine falls silent.
    Dark,
}

#[derive(Clone, Copy)]
pub struct Disk {
    pub rate: f64,
    /// The idle time that it can make up for. A rate limit on a fast disk has some, a real disk
    /// none.
    pub burst: Duration,
    /// The part of its time that goes to other masters' heads, which come first.
    pub head_share: f64,
    /// How many classes of work wait behind recovery reads, each getting a chunk now and then.
    pub waiting_classes: u32,
}

/// Times are from the fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub declared: Duration,
    pub recent_keys: Duration,
    pub every_key: Duration,
    pub recovery_masters: usize,
    /// Closed segments with recent keys, of which chance has put all three replicas on slow disks.
    pub recent_only_on_slow: usize,
    /// Those of reads that were repeated or cancelled too.
    pub bytes_read: u64,
    pub coordinator_busy: Duration,
    pub longest_turn: Duration,
}

impl Scenario {
    /// None if some key is not back within a minute.
    pub fn run(&self, seed: u64) -> Option<Outcome> {
        cluster::Cluster::new(self, seed).recover()
    }

    /// How long the surviving disks would take to read the dead logs, if they did nothing else.
    pub fn floor(&self) -> Duration {
        let (slow, slow_rate) = self.slow_disks;
        let rate =
            (self.nodes - self.failures - slow) as f64 * self.disk.rate + slow as f64 * slow_rate;
        time_for(self.layout.bytes() * self.failures as u64, rate)
    }
}

fn time_for(bytes: u64, rate: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate)
}
