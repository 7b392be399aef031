//! The real driver: it gives a state machine sockets, a disk, a store and the time.
//!
//! One thread, the [`Driver`]'s, owns the machine and every socket. Whatever may block (files and
//! the store) runs on workers, which report back through the same event loop. A node with cores to
//! spare has a second driver, on its [`ReplicationThread`], for its backup half and its peers.
//! A busy one lends its clients' sockets to [`PortThreads`].

pub mod admin;
pub mod allocator;
mod answering;
mod arrivals;
mod clients;
pub mod clock;
mod cores;
pub mod crowding;
mod direct;
mod disk;
mod driver;
pub mod exit_helper;
pub mod hardware;
mod inspector;
pub mod keeper;
mod listener;
mod live;
pub mod lobby;
mod local_peer;
mod mailbox;
mod network;
mod notes;
mod outlet;
mod peers;
mod pulse;
mod readiness;
mod slicing;
pub mod spin;
mod stalls;
mod stream;
mod sync_marks;
mod sys;
pub mod tls;
mod trash;
pub mod watcher;
mod witness;
mod worker;

pub use answering::Shared;
pub use arrivals::{
    Almanac, Arrival, Portion, note_arrivals, peek_arrival, read_spare_with_arrival,
    read_with_arrival,
};
pub use clients::PortThreads;
pub use cores::Cores;
pub use disk::DataDir;
pub use driver::{Driver, ReplicationThread};
pub use inspector::Inspector;
pub use live::Live;
pub use local_peer::local_peer_reads;
pub use notes::Notes;
pub use sys::{
    Watched, check_hang_ups, glimpse, has_gone, has_hung_up, heard_after_data, keep_freed_memory,
    raise_file_limit, since_last_sent, take_short_turns, unacknowledged_bytes, unread_bytes,
};

use scatterback_protocol::Addr;
use std::io;
use std::path::PathBuf;

/// Why a process cannot start or go on, in one line for its operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {0}: {1}")]
    Listen(Addr, io::Error),
    #[error("cannot use the folder {0}: {1}")]
    Folder(PathBuf, io::Error),
    #[error("another process is using the folder {0}")]
    FolderInUse(PathBuf),
    #[error("cannot use {0}: {1}")]
    Credential(PathBuf, String),
    #[error("{0}")]
    Machine(String),
    #[error(transparent)]
    System(#[from] io::Error),
}
