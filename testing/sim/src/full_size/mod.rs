//! One recovery at a size that no test machine could hold. `journal/full-size.md` has the results.
//!
//! The coordinator is the real one, and so is all that a recovery master does with directories and
//! look-ups. Disks, links and the replay of entries are models that speak the real messages. So
//! this says how long a recovery takes, and nothing about whether its answers are right.
//!
//! | file | concept |
//! |---|---|
//! | `figures` | all that was measured or assumed |
//! | `cluster` | the clients and the clock, and in `faults` what strikes |
//! | `network` | links, connections, and the queue of events |
//! | `thread` | a process's one thread, and what its turns cost |
//! | `dead_log` | the keys of a dead log, which are made up when they are needed |
//! | `wills` | what a master tells the coordinator and its standing heirs |
//! | `backup`, `recovery_master` | the two roles of a node |

mod backup;
mod cluster;
mod dead_log;
pub mod figures;
mod network;
mod recovery_master;
mod thread;
mod wills;

use std::collections::BTreeMap;
use std::time::Duration;

/// Sizes are in bytes, and rates in bytes a second.
#[derive(Clone)]
pub struct Scenario {
    pub nodes: usize,
    /// The memory that each survivor has to spare, and what each master that fails has in it.
    pub free_bytes: u64,
    pub live_bytes: u64,
    /// The log of each master that fails, garbage included.
    pub log_bytes: u64,
    pub segment_bytes: u32,
    /// The copysets for each node. With none, a segment may be on any three.
    pub rings: usize,
    pub entry_bytes: u32,
    pub has_racks: bool,
    /// Otherwise no master has a will, as below feature level 10.
    pub has_warm_heirs: bool,
    pub fault: Fault,
    /// Otherwise the run ends soon after all keys answer.
    pub awaits_replay: bool,
    /// Clients ask for so many of one dead master's keys a second, and for none twice.
    pub keys_per_second: u32,
    pub disk: Disk,
    /// How many disks are slow, and their rate.
    pub slow_disks: (usize, f64),
    pub link_rate: f64,
    pub one_way: Duration,
    pub store_write: Duration,
    /// The part of its time that a node's thread has for the recovery.
    pub thread_share: f64,
    /// Otherwise nodes are connected only to the coordinator when the fault strikes.
    pub all_are_connected: bool,
    pub has_tls: bool,
    pub replay_rate: f64,
    /// A clock of the CPU time used. With it the real code takes as long as it really does, and a
    /// seed no longer replays exactly. Without it that code takes no time.
    pub cpu_clock: Option<fn() -> Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// One process ends, and its watcher says so.
    Crash,
    /// One machine falls silent.
    Dark,
    /// All machines of a rack fall silent, or of a zone.
    Rack,
    Zone,
    /// Every process starts anew, at the same moment. No clients are modelled.
    Restart,
}

#[derive(Clone, Copy)]
pub struct Disk {
    pub rate: f64,
    pub seek: Duration,
    /// The least that one read takes.
    pub latency: Duration,
    /// The idle time that it can make up for. A rate limit on a fast disk has some, a real disk
    /// none.
    pub burst: Duration,
    /// The part of its time that goes to other masters' heads, which come first.
    pub head_share: f64,
}

/// Moments are counted from the fault, and each is the last of its kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The map shows the death, or after a restart the node's next incarnation.
    pub declared: Duration,
    pub manifest_came: Duration,
    pub first_answer: Duration,
    /// What all processes sent between the verdict and the first answer, by kind. The coordinator's exchanges
    /// after the first manifest are `aside`.
    pub messages: BTreeMap<&'static str, usize>,
    /// Every recovery master has all its directories, and the old lease has ended.
    pub answering: Duration,
    /// Every request that was made until then has been answered.
    pub every_key: Duration,
    /// The longest that a later request waited.
    pub later_wait: Duration,
    pub replayed: Duration,
    pub recovery_masters: usize,
    /// So many slots went to a node that was not their standing heir.
    pub cold_slots: usize,
    /// Chance has put all three of their replicas there.
    pub segments_only_on_slow_disks: usize,
    /// Those of repeated reads too.
    pub directory_bytes_read: u64,
    pub segment_bytes_read: u64,
    pub coordinator_busy: Duration,
    /// How long it took, and when it began.
    pub coordinator_longest_turn: (Duration, Duration),
    /// A node's own keys wait for this, too.
    pub node_longest_turn: Duration,
}

impl Scenario {
    /// None if the recovery has not ended within ten minutes.
    pub fn run(&self, seed: u64) -> Option<Outcome> {
        cluster::Cluster::new(self, seed).recover()
    }

    /// How long the disks would take to read the dead logs, if they did nothing else.
    pub fn floor(&self) -> Duration {
        let (slow, slow_rate) = self.slow_disks;
        let logs = match self.fault {
            Fault::Crash | Fault::Dark => 1,
            Fault::Rack => self.nodes / figures::RACKS,
            Fault::Zone => self.nodes / figures::ZONES,
            Fault::Restart => self.nodes,
        };
        let disks = self.nodes - logs % self.nodes;
        let rate = (disks - slow) as f64 * self.disk.rate + slow as f64 * slow_rate;
        time_for(self.log_bytes * logs as u64, rate)
    }
}

fn time_for(bytes: u64, rate: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate)
}
