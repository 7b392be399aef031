//! Tests that start the real program. They need no privileges, and may run beside each other.

mod bench;
mod harness;
mod rust_client;
mod stores;
