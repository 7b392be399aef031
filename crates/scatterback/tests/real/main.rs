//! Tests that start the real program. They need no privileges, and may run beside each other.

mod bench;
mod faults;
mod fixture;
mod harness;
mod program;
mod rust_client;
mod stores;
mod traffic;
