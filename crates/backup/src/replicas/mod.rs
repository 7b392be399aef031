//! Replicas as whole files: finding them at start-up, copying them here, reading them for others,
//! and checking that they still hold what they should.

pub mod contents;
pub mod copies;
pub mod kept;
pub mod reads;
pub mod scrub;
pub mod scrubber;
pub mod startup;
