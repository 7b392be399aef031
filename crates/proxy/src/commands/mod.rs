//! The commands that the proxy cannot simply pass on to one node.
//!
//! Nothing here lists the commands on keys. Those are described in the server's table, so a new
//! data type works through the proxy as it is.

pub mod acl;
pub mod blocking;
pub mod connection;
pub mod definitions;
pub mod functions;
pub mod glance;
pub mod info;
pub mod latency;
pub mod monitor;
pub mod once;
pub mod plan;
pub mod pubsub;
pub mod queues;
pub mod scripts;
pub mod slowlog;
pub mod split;
pub mod tracking;
pub mod transit;
pub mod unfinished;
pub mod watch;
pub mod whole;
