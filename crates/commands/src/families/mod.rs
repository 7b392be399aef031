//! The commands themselves. Replies and errors are Valkey's, down to the order of the checks.

pub mod algebra;
pub mod auth;
pub mod cluster;
pub mod collections;
pub mod expiry;
pub mod hashes;
pub mod keys;
pub mod lcs;
pub mod lists;
pub mod once;
pub mod ranges;
pub mod scans;
pub mod server;
pub mod session;
pub mod sets;
pub mod slowlog;
pub mod sort;
pub mod sorted_sets;
pub mod streams;
pub mod strings;
pub mod transactions;
