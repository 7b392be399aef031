//! What `scatterback status` shows: one screen, whatever the cluster's size.

mod render;
mod store;
mod summary;

pub use render::{describe_incomplete, render};
pub use store::render_store;
pub use summary::Summary;
