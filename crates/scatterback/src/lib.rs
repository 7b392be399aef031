//! The production program: servers, a cluster on one machine, and an operator's tools.
//!
//! It is a library so that benchmarks and tests can start clusters through [`local::Cluster`].

// Unlike the standard ones, these do not panic when their reader has gone, as `head` does.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod accept_loss;
mod accept_time;
mod certs;
pub mod cli;
mod config;
mod confirm_disks;
mod core_dumps;
pub mod drain;
mod expiry;
pub mod flags;
mod generate;
pub mod local;
mod logging;
mod private;
mod raise_level;
mod server;
mod snapshots;
mod status;
mod store_member;
pub mod users;
