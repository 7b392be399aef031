//! The backup: it keeps other masters' segments on disk, grants their leases, seals their logs when
//! they die, and reads the segments back for recovery.
//!
//! [`Backup`] hands each message and each disk result to the part that it concerns. The parts keep
//! their state to themselves:
//!
//! | module | what it owns |
//! |---|---|
//! | `catalog` | which replica files there are, and what each holds |
//! | `seals`, `membership` | the logs that are sealed, and who this backup is |
//! | `seats` | what masters have told it as a juror |
//! | `heads`, `head` | the replicas that masters are still writing, and their leases |
//! | `batch`, `journal` | one sync for the small writes to all heads |
//! | `spares` | blank files for the next heads |
//! | `replicas` | whole files: start-up, copies, reads for peers, and scrubbing |
//! | `directories` | each replica's key directory, until it is written |
//! | `dead_logs` | the requests of the new owners of a dead log's slots |
//! | `inventory` | when to tell others what is here |
//! | `housekeeping` | checkpoints, deletions, the identity file, and the free space |
//! | `scheduler`, `pace`, `syncs` | the disk limit, who goes first, and how slow the disk is |
//! | `disk_watch` | whether the disk has failed |

mod backup;
mod batch;
mod catalog;
mod dead_logs;
mod directories;
mod disk_watch;
#[cfg(test)]
mod fixtures;
mod head;
mod heads;
mod housekeeping;
mod inventory;
mod journal;
mod membership;
mod pace;
mod replicas;
mod scheduler;
mod seals;
mod seats;
mod spares;
mod syncs;
mod throughput;

pub use backup::Backup;
pub use journal::{JOURNAL_BYTES_MAX, WRITE_BYTES_MAX as SMALL_WRITE_BYTES, is_journal_damaged};
pub use scatterback_format::replica::Identity;

use scatterback_protocol::Timing;
use scatterback_protocol::disk::Durability;
use scatterback_protocol::segment::EarlierNotes;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// Bytes a second, reads and writes together. 0 is no limit.
    pub disk_rate: u64,
    /// Charged for each read or write that does not start where the last one ended.
    pub disk_seek: Duration,
    pub durability: Durability,
    /// The segment size of this node's own master. Other masters' segments may differ.
    pub segment_bytes: usize,
    /// The memory of this node's own master. It bounds what is kept of dead logs.
    pub memory_bytes: usize,
    /// Tests make it small, so that it is often reused.
    pub journal_bytes: usize,
    /// A head with more than this to write uses the disk's lane for large writes. Tests make it
    /// small, so that both lanes are used.
    pub small_write_bytes: usize,
    /// Must be new for each process.
    pub seed: u64,
    pub timing: Timing,
    /// Changes when the machine reboots.
    pub boot_id: u64,
    pub notes: EarlierNotes,
    /// The time to aim for in which every replica is read and checked once.
    pub scrub_interval: Duration,
    /// Hundreds of other nodes use the same disk.
    pub is_crowded: bool,
}
