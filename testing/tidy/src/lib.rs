//! Checks that keep the repository easy to read, and that no compiler or linter makes.
//!
//! Each check takes the files of the repository and returns its complaints. `tests/tidy.rs` runs
//! them on the real files, and each module's own tests show that its check can fail.

pub mod impls;
pub mod lengths;
pub mod links;
pub mod rules;
mod tree;

pub use tree::Tree;
