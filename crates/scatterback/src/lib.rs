//! The production program: servers, a cluster on one machine, and an operator's tools.
//!
//! It is a library so that benchmarks and tests can start clusters through [`local::Cluster`].

// It comes first, so that its macros hide the standard ones in all that follow.
#[macro_use]
mod output;

mod accept_loss;
mod accept_time;
mod archive;
mod certs;
pub mod cli;
mod config;
mod confirm_disks;
mod copying;
mod core_dumps;
pub mod drain;
mod expiry;
pub mod flags;
mod following;
mod generate;
pub mod local;
mod logging;
mod mirror;
mod private;
mod raise_level;
mod server;
mod snapshots;
mod status;
mod store_member;
mod tail;
pub mod times;
pub mod users;
