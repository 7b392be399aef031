//! Tests that start the real program. They need no privileges, and may run beside each other.

mod browser;
mod damaged_memory;
mod deployment;
mod differential;
mod examples;
mod faults;
mod fixture;
mod hanging_up;
mod harness;
mod intruders;
mod monitoring;
mod operations;
mod overload;
mod page;
mod program;
mod proxy;
mod rust_client;
mod secure;
mod settings;
mod snapshots;
mod stores;
mod threads;
mod traffic;
mod upgrades;
mod users;
mod watcher;
