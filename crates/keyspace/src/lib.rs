//! Keys and collections, as one request sees them in the log.

pub mod hash;
pub mod outcome;
pub mod view;
