//! The log, through its public interface.

mod basics;
mod feed;
mod full;
mod model;
mod patches;
mod takeovers;
