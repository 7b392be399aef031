//! The commands that need more than their keys. Replies and errors are Valkey's, down to the order of the checks.

pub(crate) mod acl;
pub mod auth;
pub(crate) mod capture;
pub mod channels;
pub mod client;
pub(crate) mod cluster;
pub mod feed;
pub mod functions;
pub(crate) mod info;
pub(crate) mod listing;
pub mod once;
pub(crate) mod quota;
pub(crate) mod scans;
pub(crate) mod scars;
pub(crate) mod scripts;
pub(crate) mod server;
pub(crate) mod session;
pub mod slowlog;
pub mod tools;
pub mod transactions;
pub mod witnesses;
