//! The formats of stored data. Nothing here does I/O.
//!
//! | module | what it describes |
//! |---|---|
//! | [`entry`] | one entry of a log, which is the same in memory, on the wire and on disk |
//! | [`replica`] | the file in which a backup keeps one segment |

pub mod entry;
pub mod replica;
