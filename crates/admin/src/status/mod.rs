//! What `scatterback status` shows: one screen, whatever the cluster's size.

mod disks;
mod odds;
mod racks;
mod refusals;
mod render;
mod store;
mod summary;
mod versions;

pub use odds::LossOdds;
pub use racks::{Rack, Racks};
pub use refusals::Refusals;
pub use render::{describe_incomplete, render};
pub use store::render_store;
pub use summary::Summary;

pub(crate) use refusals::double_names;
pub(crate) use render::{State as NodeState, some_of};
pub(crate) use store::describe_store;
#[cfg(test)]
pub(crate) use summary::tests;
pub(crate) use versions::{Versions, build_of};
