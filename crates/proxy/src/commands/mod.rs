//! The commands that the proxy cannot simply pass on to one node.
//!
//! Nothing here lists the commands on keys. Those are described in the server's table, so a new
//! data type works through the proxy as it is.

pub mod bells;
pub mod blocking;
pub mod claims;
pub mod connection;
pub mod flush;
pub mod functions;
pub mod glance;
pub mod info;
pub mod once;
pub mod plan;
pub mod pubsub;
pub mod queues;
pub mod scripts;
pub mod settings;
pub mod slowlog;
pub mod waiters;
pub mod watch;
pub mod whole;
