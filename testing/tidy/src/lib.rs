//! Checks that keep the repository easy to read, and that no compiler or linter makes.
//!
//! Each check takes the files of the repository and returns its complaints. `tests/tidy.rs` runs
//! them on the real files, and each module's own tests show that its check can fail. Two modules also
//! write a list that the documents would otherwise have to keep by hand.

pub mod impls;
pub mod known_issues;
pub mod lengths;
pub mod links;
pub mod metrics;
pub mod rules;
mod tree;

pub use tree::Tree;
