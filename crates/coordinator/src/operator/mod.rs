//! What operators see: the cluster's status, and its history. No decision rests on either.

mod event_log;
mod status;

pub use event_log::{EventLog, Severity};
pub use status::{Inputs, Standbys, status};
