//! What `scatterback status` shows: one screen, whatever the cluster's size.

mod render;
mod summary;

pub use render::{describe_incomplete, render};
pub use summary::Summary;
