//! A node: a master, a backup and a client port in one state machine.
//!
//! The backup lasts as long as the process. A master lasts for one *incarnation*, from joining the
//! cluster to being declared dead. Then its keys are dropped, and the node joins again with a new
//! log.
//!
//! [`Node`] hands each input to the part that it concerns. The parts keep their state to themselves:
//!
//! | module | what it owns |
//! |---|---|
//! | `joining`, `leaving` | asking to join the cluster, and stopping cleanly |
//! | `coordinator_link` | the node's copy of the map, and the fences, inquiries and gossip that decide its versions |
//! | `halves` | the way to the backup, which may run on a thread of its own |
//! | `host` | what commands see of the node |
//! | `expiry`, `cluster_time`, `clock_panel` | the wall clock by which keys expire |
//! | `offer` | the slots that the node could give away, and to whom |
//! | `indirect_probes` | probing a peer on the coordinator's behalf |
//! | `trade_routes` | the way round a cut link to another master |
//! | `report`, `traffic` | figures for the coordinator and for operators |

mod coordinator_link;
mod early_opens;
mod expiry;
#[cfg(test)]
mod fixtures;
mod halves;
mod host;
mod indirect_probes;
mod joining;
mod leaving;
mod neighbours;
mod node;
mod notice;
mod offer;
mod report;
mod steady_time;
mod trade_routes;
mod traffic;
mod wall_time;

pub use halves::BackupHalf;
pub use leaving::Bequest;
pub use node::Node;
pub use report::Report;

use scatterback_protocol::disk::Durability;
use scatterback_protocol::exit::Watch;
use scatterback_protocol::map::Profile;
use scatterback_protocol::{Addr, Timing};
use std::time::Duration;

/// A node's settings, which last as long as its process.
#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    pub coordinators: Vec<Addr>,
    pub segment_bytes: usize,
    /// Tests make it small, so that it is often reused.
    pub journal_bytes: usize,
    /// A head with more than this to write uses the disk's lane for large writes. Tests make it
    /// small, so that both lanes are used.
    pub small_write_bytes: usize,
    /// Bytes a second, reads and writes together. 0 is no limit.
    pub disk_rate: u64,
    /// Charged for each read or write that does not start where the last one ended.
    pub disk_seek: Duration,
    pub durability: Durability,
    pub timing: Timing,
    /// The time to aim for in which every replica is read and checked once.
    pub scrub_interval: Duration,
    /// How long a segment that has two copies left waits for its third backup to return.
    pub repair_delay: Duration,
    /// Only the simulator lowers it, so that large clusters have the juries of small ones.
    pub spares_max: usize,
    /// It shares its core with many others, so it has no pulse, and sends half as many beats.
    pub is_crowded: bool,
    /// Changes when the machine reboots.
    pub boot_id: u64,
    pub notes: scatterback_protocol::segment::EarlierNotes,
    /// Must be new for each process.
    pub seed: u64,
    pub watch: Watch,
    pub clients: scatterback_commands::Config,
}
