//! The production program: servers, a cluster on one machine, and an operator's tools.
//!
//! It is a library so that benchmarks and tests can start clusters through [`local::Cluster`].

mod accept_loss;
mod certs;
pub mod cli;
mod config;
mod confirm_disks;
pub mod drain;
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
mod users;
