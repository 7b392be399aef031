//! What a node has heard from the coordinators.

pub mod fences;
pub mod gossip;
pub mod inquiries;
pub mod map;
