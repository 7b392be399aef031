//! What operators see: the cluster's status, and its history. No decision rests on either.

mod culprits;
mod event_log;
mod status;

pub use culprits::Sightings;
pub use event_log::{EventLog, Severity};
pub use status::{Inputs, Standbys, status};
