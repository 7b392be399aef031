//! The one program: servers, a cluster on one machine, and an operator's tools.
//!
//! It is a library so that benchmarks and tests can start clusters through [`local::Cluster`].

mod accept_loss;
mod bench;
pub mod cli;
mod drain;
mod flags;
pub mod local;
mod server;
mod status;
mod store_member;
