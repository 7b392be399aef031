//! The commands themselves. Replies and errors are Valkey's, down to the order of the checks.

pub mod auth;
pub mod cluster;
pub mod expiry;
pub mod hashes;
pub mod keys;
pub mod lcs;
pub mod once;
pub mod scans;
pub mod server;
pub mod session;
pub mod slowlog;
pub mod strings;
pub mod transactions;
