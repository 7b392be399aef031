//! What an operator sees of a cluster: the status screen, the web page, the metrics and the health
//! checks.

mod http;
pub mod monitor;
pub mod status;
pub mod web;
