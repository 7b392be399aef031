//! What `scatterback status` shows: one screen, whatever the cluster's size.

mod racks;
mod render;
mod store;
mod summary;

pub use racks::{Rack, Racks};
pub use render::{describe_incomplete, render};
pub use store::render_store;
pub use summary::Summary;
