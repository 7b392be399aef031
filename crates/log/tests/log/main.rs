//! The log, through its public interface.

mod basics;
mod full;
mod lots;
mod model;
mod patches;
mod takeovers;
