//! What an operator sees of a cluster: the status screen, the metrics and the health checks.

pub mod monitor;
pub mod status;
