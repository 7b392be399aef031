//! What Scatterback's parts say to each other, and to the drivers that run them.
//!
//! Nodes and coordinators are state machines without I/O, clocks or threads. [`machine`] is their
//! contract with a driver; [`message`] is what they send each other; the rest is vocabulary.

pub mod admin;
mod average;
pub mod blob;
mod build;
pub mod checksum;
pub mod clocks;
pub mod copies;
pub mod culprits;
pub mod definitions;
pub mod detour;
pub mod disk;
pub mod door;
pub mod events;
pub mod exit;
pub mod feed;
pub mod fence;
pub mod functions;
pub mod halves;
pub mod health;
pub mod history;
pub mod ids;
pub mod image;
pub mod latency;
pub mod lease;
pub mod level;
pub mod losses;
pub mod machine;
pub mod manifest_reader;
pub mod map;
pub mod message;
pub mod pages;
pub mod probes;
pub mod pubsub;
pub mod pulse;
mod retry;
pub mod room;
pub mod segment;
pub mod side;
mod slot_set;
pub mod stamp;
pub mod steady;
pub mod store;
pub mod takeover;
pub mod time;
mod timeouts;
pub mod trade;
pub mod trail;
pub mod will;
pub mod witness;

pub use average::{Average, Peak};
pub use build::Build;
pub use ids::{AssignmentId, ClusterId, LogId, NodeId, SegmentId, Seq};
pub use level::{FeatureLevel, FeatureLevels};
pub use retry::{ALONE, Backoff, DISKS_FULL, Penalties, Retry};
pub use scatterback_resp::slot::{self, Slot, SlotRange};
pub use slot_set::SlotSet;
pub use steady::{Steady, SteadyClock};
pub use time::{Clock, Time};
pub use timeouts::Timing;

/// How many backups hold each write, on as many machines.
pub const COPIES: usize = 3;

/// The address on which a node or coordinator listens for its peers.
pub type Addr = std::net::SocketAddr;
